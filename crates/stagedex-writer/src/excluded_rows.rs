//! Keeps the rows that an upsert or an update does not apply from changing the table's types.
//!
//! A wider type changes how stored values are read, such as a date as a timestamp. So a write that would
//! change the schema first finds the rows that another of its rows supersedes, that `if_greater` skips,
//! or whose key an update does not find. If the other rows need another schema, it writes only them. It
//! starts over if a concurrent commit makes an excluded row apply, or supersedes another.

use std::sync::Arc;

use roaring::RoaringTreemap;
use stagedex_core::{ErrorKind, FragmentId, Result, RowAddress, Schema};
use stagedex_rows::Input;
use stagedex_table::{Manifest, Operation};

use crate::deletion_files::{RowOffsets, contains_row, insert_row};
use crate::key_budget::{KeyBudget, KeyMemory};
use crate::key_set::{KeyMatch, KeySet};
use crate::order_column::OrderColumn;
use crate::row_merge::UpdateInput;
use crate::row_search::RowSearch;
use crate::run_blocking;
use crate::transaction::WriteTransaction;

/// The rows of a request that its edit writes.
pub(crate) struct SelectedRows {
    pub input: Input,
    /// The table's schema, widened for `input`.
    pub schema: Arc<Schema>,
    /// For the keys of `input`.
    pub key_memory: KeyMemory,
}

/// Keys of a request, each with the row that would apply.
pub(crate) struct RequestKeys {
    operation: Operation,
    keys: Arc<KeySet>,
    order: Option<Arc<OrderColumn>>,
    /// Holds all rows of the request.
    schema: Arc<Schema>,
    /// The live stored rows that `order` keeps.
    not_lesser: Vec<KeyMatch>,
    /// Charged for all keys of the request, so it also covers those of its [`SelectedRows`].
    _key_budget: KeyBudget,
}

impl RequestKeys {
    /// Adds the fragments of `search`, and returns the rows that apply. For an update, it omits those
    /// that only earlier searches matched.
    fn find_applied_rows(&mut self, search: &RowSearch<'_>) -> Result<RowOffsets> {
        if self.operation == Operation::Upsert && self.order.is_none() {
            return Ok(collect_rows(self.keys.rows.iter().copied()));
        }
        let mut matches = search.match_keys(&self.keys)?;
        let skipped = match &self.order {
            Some(order) => search.extract_skipped_matches(&mut matches, order, &self.schema)?,
            None => Vec::new(),
        };
        if self.operation == Operation::Update {
            return Ok(collect_rows(matches.iter().map(|found| found.input)));
        }
        search.retain_live_matches(&mut self.not_lesser)?;
        self.not_lesser.extend(skipped);
        let skipped_rows = collect_rows(self.not_lesser.iter().map(|found| found.input));
        let rows = self.keys.rows.iter().copied();
        Ok(collect_rows(
            rows.filter(|&row| !contains_row(&skipped_rows, row)),
        ))
    }

    fn remove_rows(&mut self, rows: &RowOffsets) {
        let keys = Arc::get_mut(&mut self.keys).expect("no search shares the keys");
        let mut are_kept = keys.rows.iter().map(|&row| !contains_row(rows, row));
        keys.keys.retain(|_| are_kept.next() == Some(true));
        keys.rows.retain(|&row| !contains_row(rows, row));
        keys.keys.shrink_to_fit();
        keys.rows.shrink_to_fit();
    }
}

fn collect_rows(addresses: impl Iterator<Item = RowAddress>) -> RowOffsets {
    let mut rows = RowOffsets::new();
    addresses.for_each(|address| insert_row(&mut rows, address));
    rows
}

impl WriteTransaction<'_> {
    /// Returns the rows of `input` to write after `manifest`, and the keys of the others, if any are
    /// excluded. `operation` is an upsert or an update.
    pub async fn select_rows(
        &self,
        operation: Operation,
        input: &Input,
        if_greater: Option<&str>,
        manifest: &Arc<Manifest>,
    ) -> Result<(SelectedRows, Option<RequestKeys>)> {
        let (input, table_schema) = match operation {
            // An update keeps every value that its rows omit.
            Operation::Update => (input.without_partitions(), &manifest.schema),
            _ => (input.clone(), self.get_schema()?),
        };
        let all_rows = SelectedRows {
            schema: self.adapt_schema(table_schema.clone(), &input).await?,
            input,
            key_memory: self.limits.key_memory.clone(),
        };
        if table_schema.columns.is_empty() || all_rows.schema == *table_schema {
            return Ok((all_rows, None));
        }
        let UpdateInput {
            parts,
            keys,
            order,
            row_count,
            key_budget,
            ..
        } = self.read_keys(operation, &all_rows, if_greater).await?;
        let applies_all_keys = operation == Operation::Upsert && order.is_none();
        if applies_all_keys && keys.rows.len() as u64 == row_count {
            return Ok((all_rows, None));
        }
        let keys = RequestKeys {
            operation,
            keys,
            order,
            schema: all_rows.schema.clone(),
            not_lesser: Vec::new(),
            _key_budget: key_budget,
        };
        let (mut keys, applied_rows) = self.search_applied_rows(keys, manifest, 0).await?;
        let (keys, excluded_rows, parts) = run_blocking(move || {
            keys.remove_rows(&applied_rows);
            let mut excluded_rows = RoaringTreemap::new();
            excluded_rows.insert_range(0..row_count);
            for (&index, offsets) in &applied_rows {
                for offset in offsets {
                    excluded_rows.remove(parts[index as usize].first_row() + u64::from(offset));
                }
            }
            Ok((keys, excluded_rows, parts))
        })
        .await?;
        if excluded_rows.is_empty() {
            return Ok((all_rows, None));
        }
        let input = all_rows.input.without_rows(excluded_rows);
        let selected = match self.adapt_schema(table_schema.clone(), &input).await {
            // All rows together are valid.
            Err(error) if error.kind == ErrorKind::InvalidInput => return Ok((all_rows, None)),
            result => result?,
        };
        let widened = all_rows.schema.clone();
        let narrow = move |input: &Input| input.narrow_schema(&parts, &selected, &widened);
        let schema = Arc::new(self.inspect_input(&input, narrow).await?);
        if schema == all_rows.schema {
            return Ok((all_rows, None));
        }
        let selected = SelectedRows {
            input,
            schema,
            key_memory: all_rows.key_memory.create_unshared(),
        };
        Ok((selected, Some(keys)))
    }

    /// Searches the fragments from `first_id` on; see [`RequestKeys::find_applied_rows`].
    pub async fn search_applied_rows(
        &self,
        mut keys: RequestKeys,
        manifest: &Arc<Manifest>,
        first_id: FragmentId,
    ) -> Result<(RequestKeys, RowOffsets)> {
        if first_id == 0 {
            keys.not_lesser.clear();
        }
        let search = self.search_rows(manifest, first_id, move |search| {
            let rows = keys.find_applied_rows(search)?;
            Ok((keys, rows))
        });
        search.await
    }
}
