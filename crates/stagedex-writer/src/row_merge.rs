//! The rows of an update: each stored row with the values that the request gives for its key.
//!
//! The input is decoded twice, first for its keys and then for its values, so that memory holds
//! only a batch of rows.

use std::sync::Arc;

use arrow_array::cast::AsArray;
use arrow_array::{ArrayRef, BooleanArray, RecordBatch, StructArray, UInt32Array};
use arrow_select::take::take_record_batch;
use arrow_select::zip::zip;
use futures::future::try_join;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use stagedex_core::{Error, Key, Result, RowAddress, Schema, check_job, split_by_bytes};
use stagedex_index::KeyColumnBuilder;
use stagedex_rows::{
    FieldPath, Input, InputPart, Omissions, PartialRows, RowReader, check_row_size,
};
use stagedex_storage::StoreFileSource;
use stagedex_table::{Manifest, NewRows, Operation};
use tokio::runtime::Handle;

use crate::excluded_rows::SelectedRows;
use crate::fragment_upload::compute_part_bytes;
use crate::key_budget::KeyBudget;
use crate::key_set::{KeyMatch, KeySet};
use crate::omitted_values::OmittedValues;
use crate::order_column::{OrderColumn, read_order_values};
use crate::run_blocking;
use crate::transaction::WriteTransaction;
use crate::value_batches::{ValueBatches, measure_batch, measure_row};

/// The most that a batch of merged rows takes for repeated rows of the input, and the size of stored
/// rows that it aims for.
const BATCH_BYTES: u64 = 8 << 20;

/// The validated input of an update.
pub(crate) struct UpdateInput {
    input: Input,
    pub parts: Vec<InputPart>,
    pub row_count: u64,
    pub schema: Arc<Schema>,
    /// The fragment id of each of its rows is an index in `parts`.
    pub keys: Arc<KeySet>,
    pub order: Option<Arc<OrderColumn>>,
    pub key_budget: KeyBudget,
}

impl WriteTransaction<'_> {
    /// `operation` is an update, or an upsert whose rows are compared before they are uploaded.
    pub async fn read_keys(
        &self,
        operation: Operation,
        rows: &SelectedRows,
        if_greater: Option<&str>,
    ) -> Result<UpdateInput> {
        let (input, schema, options) = (&rows.input, rows.schema.clone(), &self.limits.options);
        let part_bytes = compute_part_bytes(options.fragment_bytes);
        let parts = self
            .inspect_input(input, move |input| input.split_parts(part_bytes))
            .await?;
        let read_part = |part: InputPart, budget: KeyBudget| {
            let schema = schema.clone();
            self.inspect_input(input, move |input| {
                let (mut keys, mut omitted_values, mut offset) =
                    (KeyColumnBuilder::default(), OmittedValues::default(), 0);
                for batch in input.read_partial_rows(&part, &schema)? {
                    check_job()?;
                    let PartialRows { rows, omissions } = batch?;
                    let key_array = rows.column(schema.find_column(&schema.key)?.0);
                    budget.charge_keys(key_array)?;
                    keys.extend_from_array(key_array)?;
                    omitted_values.add_batch(offset, omissions);
                    offset += rows.num_rows() as u32;
                }
                Ok((keys.build(), omitted_values))
            })
        };
        let collect = |budget: KeyBudget| {
            let order_values = self.read_order_values(input, &schema, if_greater, budget.clone());
            let reads =
                stream::iter(parts.clone()).map(move |part| read_part(part, budget.clone()));
            try_join(
                reads.buffered(options.parallelism).try_collect().boxed(),
                order_values,
            )
        };
        let (((keys, omitted_values), order_values), key_budget): (((Vec<_>, Vec<_>), _), _) =
            rows.key_memory.collect_keys(collect).await?;
        let row_count = keys.iter().map(|it| it.row_count() as u64).sum();
        let order = if_greater
            .zip(order_values)
            .map(|(name, values)| Arc::new(OrderColumn::new(name, values, &keys)));
        let (shared_order, shared_budget) = (order.clone(), key_budget.clone());
        let keys = run_blocking(move || {
            let _key_budget = shared_budget;
            let check = |key: &Key, ignored, kept| match operation {
                Operation::Update => check_repeat(&omitted_values, key, ignored, kept),
                _ => Ok(()),
            };
            KeySet::new(&keys, shared_order.as_deref(), check).map(Arc::new)
        });
        Ok(UpdateInput {
            input: input.clone(),
            parts,
            schema,
            keys: keys.await?,
            order,
            row_count,
            key_budget,
        })
    }

    /// Returns the column `if_greater` of `input`, unless there is no such option or no schema.
    pub async fn read_order_values(
        &self,
        input: &Input,
        schema: &Arc<Schema>,
        if_greater: Option<&str>,
        budget: KeyBudget,
    ) -> Result<Option<ArrayRef>> {
        let Some(name) = if_greater.filter(|_| !schema.columns.is_empty()) else {
            return Ok(None);
        };
        let (schema, name) = (schema.clone(), name.to_owned());
        let read = move |input: &Input| read_order_values(input, &schema, &name, &budget);
        self.inspect_input(input, read).await.map(Some)
    }

    /// Adds a merged row to `rows` for each of `matches`. Returns the stored row of each, in order.
    pub async fn merge_rows(
        &self,
        update: &UpdateInput,
        manifest: &Arc<Manifest>,
        mut matches: Vec<KeyMatch>,
        rows: &mut NewRows,
    ) -> Result<Vec<RowAddress>> {
        let key_budget = update.key_budget.clone();
        let matches = run_blocking(move || {
            let _key_budget = key_budget;
            matches.sort_unstable_by_key(|found| (found.input, found.stored));
            Ok(matches)
        })
        .await?;
        let targets = Arc::new(self.create_index_targets(manifest.clone()));
        let mut uploads = Vec::new();
        // A small input can change many wide rows. Each chunk decodes its part again, so they are few.
        let (options, get_bytes) = (&self.limits.options, |found: &KeyMatch| {
            estimate_row_bytes(manifest, found)
        });
        let thread_bytes = matches
            .iter()
            .map(get_bytes)
            .sum::<u64>()
            .div_ceil(options.parallelism as u64);
        let chunk_bytes = thread_bytes
            .max(1)
            .next_multiple_of(compute_part_bytes(options.fragment_bytes).max(1));
        let parts =
            matches.chunk_by(|left, right| left.input.fragment_id() == right.input.fragment_id());
        for matches in parts.flat_map(|matches| split_by_bytes(matches, chunk_bytes, get_bytes)) {
            let encoder = self.create_encoder(
                &update.schema,
                &targets,
                rows.fragments.len() + uploads.len(),
                None,
            );
            let stored_bytes: u64 = matches.iter().map(get_bytes).sum();
            let files = Arc::new(self.writer.store.create_file_source(Handle::current()));
            let stored = StoredRows {
                manifest: manifest.clone(),
                reader: RowReader::new(update.schema.clone(), files, self.writer.cache.clone()),
            };
            let part = update.parts[matches[0].input.fragment_id() as usize].clone();
            let (input, schema, matches) = (
                update.input.clone(),
                update.schema.clone(),
                matches.to_vec(),
            );
            let key_budget = update.key_budget.clone();
            uploads.push(self.upload_part(
                encoder,
                input.work_bytes() + stored_bytes,
                move |encoder, outputs| {
                    let _key_budget = &key_budget;
                    encoder.encode_fragments(
                        stored.merge_batches(input.read_partial_rows(&part, &schema)?, &matches),
                        outputs,
                    )
                },
            ));
        }
        let mut uploads = stream::iter(uploads).buffered(self.limits.options.parallelism);
        while let Some(uploaded) = uploads.try_next().await? {
            rows.extend_rows(uploaded.rows.fragments, uploaded.rows.segments);
        }
        Ok(matches.iter().map(|found| found.stored).collect())
    }
}

/// Only the last row of a key is applied, so it must not omit a value that an earlier one gives.
pub(crate) fn check_repeat(
    omitted_values: &[OmittedValues],
    key: &Key,
    earlier: RowAddress,
    later: RowAddress,
) -> Result<()> {
    let iterate_omitted =
        |row: RowAddress| omitted_values[row.fragment_id() as usize].iterate_paths(row.offset());
    // A row that omits a struct omits its fields too.
    let is_given_earlier =
        |path: &&FieldPath| !iterate_omitted(earlier).any(|other| path.starts_with(other));
    let Some(path) = iterate_omitted(later).find(is_given_earlier) else {
        return Ok(());
    };
    let name = path.join(".");
    let key = match key {
        Key::Signed(key) => key.to_string(),
        Key::Unsigned(key) => key.to_string(),
        Key::Text(key) => format!("{key:?}"),
    };
    Err(Error::invalid_input(format!(
        "the update repeats key {key}, and omits column {name:?} only in the later row; combine those rows into one"
    )))
}

fn estimate_row_bytes(manifest: &Manifest, found: &KeyMatch) -> u64 {
    let fragment = manifest.find_fragment(found.stored.fragment_id());
    fragment.map_or(0, |fragment| {
        fragment.column_bytes.iter().sum::<u64>() / u64::from(fragment.row_count)
    })
}

/// Returns `values`, with the nested field `field_names` taken from `stored` in the rows `is_kept`.
fn keep_stored_values(
    is_kept: &BooleanArray,
    stored: &ArrayRef,
    values: &ArrayRef,
    field_names: &[String],
) -> Result<ArrayRef> {
    let Some((name, inner_names)) = field_names.split_first() else {
        return zip(is_kept, stored, values).map_err(Error::internal);
    };
    let (fields, mut children, nulls) = values.as_struct().clone().into_parts();
    let (index, _) = fields.find(name).expect("omissions name existing fields");
    let stored_child = stored.as_struct().column(index);
    children[index] = keep_stored_values(is_kept, stored_child, &children[index], inner_names)?;
    Ok(Arc::new(StructArray::new(fields, children, nulls)))
}

struct StoredRows {
    manifest: Arc<Manifest>,
    reader: RowReader<Arc<StoreFileSource>>,
}

impl StoredRows {
    /// `matches` are in the order of their rows in `batches`.
    fn merge_batches<'a>(
        &'a self,
        mut batches: impl Iterator<Item = Result<PartialRows>> + 'a,
        mut matches: &'a [KeyMatch],
    ) -> impl Iterator<Item = Result<PartialRows>> + 'a {
        let mut values = ValueBatches::new(&self.reader, &self.manifest);
        // With the offset of its first row.
        let mut current: Option<(PartialRows, u32)> = None;
        let mut merge_next = move || {
            let mut end = current
                .as_ref()
                .map_or(0, |(it, start)| start + it.rows.num_rows() as u32);
            while matches
                .first()
                .is_some_and(|found| found.input.offset() >= end)
            {
                let missing =
                    || Error::internal("the input of the update has fewer rows than before");
                let batch = batches.next().ok_or_else(missing)??;
                let start = end;
                end += batch.rows.num_rows() as u32;
                current = Some((batch, start));
                check_job()?;
            }
            let Some((batch, start)) = current.as_ref().filter(|_| !matches.is_empty()) else {
                return Ok(None);
            };
            let candidates =
                &matches[..matches.partition_point(|found| found.input.offset() < end)];
            let rows = self.merge_values(&mut values, batch, *start, candidates)?;
            matches = &matches[rows.num_rows()..];
            let omissions = Omissions::new();
            Ok(Some(PartialRows { rows, omissions }))
        };
        std::iter::from_fn(move || merge_next().transpose())
    }

    /// Returns the merged rows of as many of the first `matches` as fit in one batch.
    fn merge_values(
        &self,
        values: &mut ValueBatches<'_, Arc<StoreFileSource>>,
        batch: &PartialRows,
        first_offset: u32,
        matches: &[KeyMatch],
    ) -> Result<RecordBatch> {
        let indexes = matches
            .iter()
            .map(|found| found.input.offset() - first_offset);
        let (mut addresses, mut size_bytes) = (Vec::new(), 0);
        for (found, repeat_bytes) in matches
            .iter()
            .zip(iterate_repeat_bytes(&batch.rows, indexes.clone()))
        {
            size_bytes += repeat_bytes + estimate_row_bytes(&self.manifest, found);
            if size_bytes > BATCH_BYTES && !addresses.is_empty() {
                break;
            }
            addresses.push(found.stored);
        }
        let (addresses, stored) =
            values.read_next(&mut &*addresses, &list_omitted_columns(batch))?;
        let indexes = UInt32Array::from_iter_values(indexes.take(addresses.len()));
        fill_omitted_values(batch, &indexes, |_| Ok(stored))
    }
}

/// Returns the rows of `batch` at `indexes`. `read_stored` returns columns of the row that each replaces.
pub(crate) fn fill_omitted_values(
    batch: &PartialRows,
    indexes: &UInt32Array,
    read_stored: impl FnOnce(&[&str]) -> Result<Vec<ArrayRef>>,
) -> Result<RecordBatch> {
    let rows = take_record_batch(&batch.rows, indexes).map_err(Error::internal)?;
    let (schema, mut columns, _) = rows.into_parts();
    let names = list_omitted_columns(batch);
    let stored_columns = read_stored(&names)?;
    for (path, is_omitted) in &batch.omissions {
        let name = path[0].as_str();
        let stored_values = &stored_columns[names.partition_point(|&other| other < name)];
        let is_kept = BooleanArray::from_unary(indexes, |index| is_omitted.value(index as usize));
        let values = &mut columns[schema.index_of(name).map_err(Error::internal)?];
        *values = keep_stored_values(&is_kept, stored_values, values, &path[1..])?;
    }
    let rows = RecordBatch::try_new(schema, columns).map_err(Error::internal)?;
    if check_row_size(measure_batch(&rows)).is_err() {
        for index in 0..rows.num_rows() as u32 {
            check_row_size(measure_row(&rows, index))
                .map_err(|it| it.with_context("after the update"))?;
        }
    }
    Ok(rows)
}

fn list_omitted_columns(batch: &PartialRows) -> Vec<&str> {
    let mut names = Vec::from_iter(batch.omissions.keys().map(|path| path[0].as_str()));
    names.dedup();
    names
}

/// For each of the ascending `indexes`, the size of its row in `rows` if it equals the previous one,
/// and otherwise 0.
pub(crate) fn iterate_repeat_bytes(
    rows: &RecordBatch,
    indexes: impl Iterator<Item = u32>,
) -> impl Iterator<Item = u64> {
    let (mut previous_index, mut row_bytes) = (None, None);
    indexes.map(move |index| {
        if previous_index.replace(index) != Some(index) {
            row_bytes = None;
            return 0;
        }
        *row_bytes.get_or_insert_with(|| measure_row(rows, index))
    })
}
