//! The rows of an upsert that commits alone, and the stored rows that they replace.

use std::sync::Arc;

use futures::future::try_join;
use stagedex_core::{Result, Schema};
use stagedex_table::NewRows;

use crate::deletion_files::{RowOffsets, collect_stored_rows, contains_row, insert_row};
use crate::excluded_rows::SelectedRows;
use crate::fragment_upload::UploadedRows;
use crate::key_budget::KeyBudget;
use crate::key_set::{KeyMatch, KeySet};
use crate::omitted_values::{OmittedValues, check_omitted_values};
use crate::order_column::OrderColumn;
use crate::row_search::RowSearch;
use crate::run_blocking;
use crate::transaction::WriteTransaction;

pub(crate) struct UpsertInput {
    keys: KeySet,
    schema: Arc<Schema>,
    omitted_values: Vec<OmittedValues>,
    pub order: Option<OrderColumn>,
    /// The rows that another row of the request supersedes, by the position of their fragment.
    pub repeated_rows: RowOffsets,
    _key_budget: KeyBudget,
}

/// The live stored rows that have the keys of an upsert with `if_greater`.
#[derive(Default)]
pub(crate) struct ComparedRows {
    lesser: Vec<KeyMatch>,
    /// Each makes the upsert skip its key, until a later commit deletes it.
    not_lesser: Vec<KeyMatch>,
}

impl WriteTransaction<'_> {
    pub async fn upload_upsert(
        &self,
        selected: &SelectedRows,
        if_greater: Option<&str>,
    ) -> Result<(UpsertInput, NewRows)> {
        let (input, schema) = (&selected.input, selected.schema.clone());
        let upload = |budget: KeyBudget| {
            let order_values = self.read_order_values(input, &schema, if_greater, budget.clone());
            try_join(
                self.upload_input(input, 0, &schema, Some(budget)),
                order_values,
            )
        };
        let ((uploaded, order_values), key_budget) =
            selected.key_memory.collect_keys(upload).await?;
        let UploadedRows {
            rows,
            keys,
            omitted_values,
        } = uploaded;
        let order = if_greater
            .zip(order_values)
            .map(|(name, values)| OrderColumn::new(name, values, &keys));
        run_blocking(move || {
            let mut repeated_rows = RowOffsets::new();
            let keys = KeySet::new(&keys, order.as_ref(), |_, ignored, _| {
                insert_row(&mut repeated_rows, ignored);
                Ok(())
            })?;
            let upsert = UpsertInput {
                keys,
                schema,
                omitted_values,
                order,
                repeated_rows,
                _key_budget: key_budget,
            };
            Ok((upsert, rows))
        })
        .await
    }
}

impl UpsertInput {
    /// Returns the rows that the upsert replaces in the fragments of `search`.
    pub fn find_replaced_rows(&self, search: &RowSearch<'_>) -> Result<RowOffsets> {
        self.check_matches(search, &search.match_keys(&self.keys)?)
    }

    /// Adds the fragments of `search` to `compared`. Returns the replaced rows of the whole table, and
    /// the discarded rows of the request.
    pub fn compare_rows(
        &self,
        search: &RowSearch<'_>,
        compared: &mut ComparedRows,
    ) -> Result<(RowOffsets, RowOffsets)> {
        search.retain_live_matches(&mut compared.lesser)?;
        search.retain_live_matches(&mut compared.not_lesser)?;
        let mut matches = search.match_keys(&self.keys)?;
        if let Some(order) = &self.order {
            compared.not_lesser.extend(search.extract_skipped_matches(
                &mut matches,
                order,
                &self.schema,
            )?);
        }
        compared.lesser.extend(matches);
        let mut discarded_rows = self.repeated_rows.clone();
        for found in &compared.not_lesser {
            insert_row(&mut discarded_rows, found.input);
        }
        let mut replaced = compared.lesser.clone();
        replaced.retain(|found| !contains_row(&discarded_rows, found.input));
        Ok((self.check_matches(search, &replaced)?, discarded_rows))
    }

    fn check_matches(&self, search: &RowSearch<'_>, matches: &[KeyMatch]) -> Result<RowOffsets> {
        check_omitted_values(
            &self.schema,
            &self.omitted_values,
            matches,
            search.manifest,
            &search.rows,
        )?;
        Ok(collect_stored_rows(matches))
    }
}
