//! Applies the writes of a group in order, in memory. A write that fails has no effect.

use std::collections::HashMap;
use std::sync::Arc;

use arrow_array::{Array, ArrayRef, RecordBatch, UInt32Array};
use arrow_select::interleave::{interleave, interleave_record_batch};
use roaring::RoaringBitmap;
use stagedex_core::{Error, Key, Result, RowAddress, Schema};

use super::decoding::{Action, DecodedWrite, EditRows, MAX_GROUP_BYTES, check_write_size};
use super::member::Decision;
use super::stored_rows::StoredRows;
use crate::deletion_files::{RowOffsets, contains_row, insert_row};
use crate::omitted_values::find_non_null_row;
use crate::order_column::{compare_order_values, find_order_column};
use crate::row_merge::{fill_omitted_values, iterate_repeat_bytes};
use crate::value_batches::measure_batch;

/// The rows of each batch that the fragment's encoder receives.
const BATCH_ROW_COUNT: usize = 2048;

/// The combined effect of the applied writes.
pub(super) struct GroupEffect {
    /// One for each write.
    pub decisions: Vec<Decision>,
    /// Without those that a later write replaced or deleted.
    pub new_rows: Vec<RecordBatch>,
    pub deleted_rows: RowOffsets,
    /// See [`stagedex_table::WriteDetails::unraised_columns`].
    pub unraised_columns: Vec<String>,
}

#[derive(Clone, Copy)]
enum Row {
    Stored(RowAddress),
    /// An index in [`Evaluation::batches`], and an offset.
    New(usize, u32),
}

/// A live row, and the row of a write that has its key.
#[derive(Clone, Copy)]
struct RowPair<'a> {
    key: &'a Key,
    current: Row,
    input: RowAddress,
}

struct Evaluation<'a> {
    schema: &'a Schema,
    stored: &'a StoredRows,
    /// For every key that a write lists.
    live_rows: HashMap<&'a Key, Vec<Row>>,
    /// Each with the offsets of its live rows.
    batches: Vec<(RecordBatch, RoaringBitmap)>,
    deleted_rows: RowOffsets,
    /// The batch index and the offset of each new row that a later write replaced, and of its successor.
    replaced_rows: Vec<[(usize, usize); 2]>,
    /// The size of the rows that updates have produced.
    merged_bytes: u64,
}

/// All `writes` have `schema`. The deletes by filter must come first, since they see only stored rows.
pub(super) fn evaluate_writes(
    schema: &Schema,
    writes: &[Arc<DecodedWrite>],
    stored: &StoredRows,
) -> Result<GroupEffect> {
    let list_rows = |rows: &[RowAddress]| rows.iter().copied().map(Row::Stored).collect();
    let mut evaluation = Evaluation {
        schema,
        stored,
        live_rows: stored
            .rows_by_key
            .iter()
            .map(|(key, rows)| (key, list_rows(rows)))
            .collect(),
        batches: Vec::new(),
        deleted_rows: RowOffsets::new(),
        replaced_rows: Vec::new(),
        merged_bytes: 0,
    };
    let mut decisions = Vec::new();
    for (index, write) in writes.iter().enumerate() {
        decisions.push(match stored.excluded_writes.get(&index) {
            Some(&decision) => decision,
            None if evaluation.merged_bytes > MAX_GROUP_BYTES => Decision::Deferred,
            None => match evaluation.apply_action(index, &write.action) {
                Ok(row_count) => Decision::Applied(row_count.try_into().map_err(Error::internal)?),
                Err(_) => Decision::Declined,
            },
        });
    }
    Ok(GroupEffect {
        decisions,
        new_rows: evaluation.collect_new_rows()?,
        unraised_columns: evaluation.list_unraised_columns()?,
        deleted_rows: evaluation.deleted_rows,
    })
}

impl<'a> Evaluation<'a> {
    /// Returns the `row_count` of the response to the write at `index`.
    fn apply_action(&mut self, index: usize, action: &'a Action) -> Result<usize> {
        match action {
            Action::Append(rows, keys) => {
                let keys = Vec::from_iter((0..rows.num_rows()).map(|row| keys.get_key(row)));
                Ok(self.add_rows(rows.clone(), keys.iter().zip(0..)))
            }
            Action::Upsert(edit) => self.apply_upsert(edit),
            Action::Update(edit) => self.apply_update(edit),
            Action::DeleteKeys(keys) => {
                let rows = Vec::from_iter(keys.iter().flat_map(|key| self.list_live_rows(key)));
                rows.iter().for_each(|&row| self.delete_row(row));
                Ok(rows.len())
            }
            Action::DeleteMatches(_) => {
                let mut row_count = 0;
                for (&id, offsets) in &self.stored.filter_matches[&index] {
                    let deleted = self.deleted_rows.entry(id).or_default();
                    row_count += offsets.difference_len(deleted) as usize;
                    *deleted |= offsets;
                }
                Ok(row_count)
            }
        }
    }

    fn apply_upsert(&mut self, edit: &'a EditRows) -> Result<usize> {
        let (mut replaced, kept) = self.match_rows(edit)?;
        let skipped_offsets = RoaringBitmap::from_iter(kept.iter().map(|it| it.input.offset()));
        replaced.retain(|pair| !skipped_offsets.contains(pair.input.offset()));
        for (path, is_omitted) in &edit.batch.omissions {
            let pairs = replaced
                .iter()
                .filter(|it| is_omitted.value(it.input.offset() as usize));
            let pairs = Vec::from_iter(pairs.copied());
            if !pairs.is_empty()
                && find_non_null_row(&self.read_values(&path[0], &pairs)?, path).is_some()
            {
                return Err(Error::invalid_input(format!(
                    "the upsert omits the stored value of {path:?}"
                )));
            }
        }
        for pair in replaced {
            self.replace_row(pair.current, pair.input.offset() as usize);
        }
        let rows = edit
            .keys
            .keys
            .iter()
            .zip(edit.keys.rows.iter().map(|row| row.offset()));
        let rows = rows.filter(|&(_, offset)| !skipped_offsets.contains(offset));
        Ok(self.add_rows(edit.batch.rows.clone(), rows))
    }

    fn apply_update(&mut self, edit: &'a EditRows) -> Result<usize> {
        let (mut pairs, _) = self.match_rows(edit)?;
        if pairs.is_empty() {
            return Ok(0);
        }
        pairs.sort_by_key(|pair| pair.input);
        let repeats =
            iterate_repeat_bytes(&edit.batch.rows, pairs.iter().map(|it| it.input.offset()));
        check_write_size(pairs.len(), repeats.sum())?;
        let indexes = UInt32Array::from_iter_values(pairs.iter().map(|it| it.input.offset()));
        let merged = fill_omitted_values(&edit.batch, &indexes, |names| {
            names
                .iter()
                .map(|name| self.read_values(name, &pairs))
                .collect()
        })?;
        let merged_bytes = measure_batch(&merged);
        // The input and the stored values may each have the size of a write.
        check_write_size(0, merged_bytes / 2)?;
        self.merged_bytes += merged_bytes;
        for (offset, pair) in pairs.iter().enumerate() {
            self.replace_row(pair.current, offset);
        }
        Ok(self.add_rows(merged, pairs.iter().map(|pair| pair.key).zip(0..)))
    }

    /// Returns the live rows with the keys of `edit`: those that it may replace, and the others.
    fn match_rows(&mut self, edit: &'a EditRows) -> Result<(Vec<RowPair<'a>>, Vec<RowPair<'a>>)> {
        let mut pairs = Vec::new();
        for (key, &input) in edit.keys.keys.iter().zip(&edit.keys.rows) {
            let rows = self.list_live_rows(key).into_iter();
            pairs.extend(rows.map(|current| RowPair {
                key,
                current,
                input,
            }));
        }
        let Some(order) = edit.order.as_ref().filter(|_| !pairs.is_empty()) else {
            return Ok((pairs, Vec::new()));
        };
        let is_greater = order.compare_with(&self.read_values(&order.name, &pairs)?)?;
        let mut indexes = 0..;
        let is_replaced = |pair: &RowPair<'_>| {
            indexes
                .next()
                .is_some_and(|index| is_greater(pair.input, index))
        };
        Ok(pairs.into_iter().partition(is_replaced))
    }

    fn list_live_rows(&mut self, key: &Key) -> Vec<Row> {
        let rows = self
            .live_rows
            .get_mut(key)
            .expect("every listed key was searched");
        rows.retain(|&row| match row {
            Row::Stored(address) => !contains_row(&self.deleted_rows, address),
            Row::New(batch_index, offset) => self.batches[batch_index].1.contains(offset),
        });
        rows.clone()
    }

    /// Returns the column `name` of the current row of each of `pairs`, which is not empty.
    fn read_values(&self, name: &str, pairs: &[RowPair<'_>]) -> Result<ArrayRef> {
        let (column_index, _) = self.schema.find_column(name)?;
        let (mut arrays, mut indexes) = (Vec::<&dyn Array>::new(), Vec::new());
        for pair in pairs {
            let (array, offset) = match pair.current {
                Row::Stored(address) => self.stored.locate_value(column_index, address)?,
                Row::New(index, offset) => (
                    &**self.batches[index].0.column(column_index),
                    offset as usize,
                ),
            };
            if arrays
                .last()
                .is_none_or(|&last| !std::ptr::addr_eq(last, array))
            {
                arrays.push(array);
            }
            indexes.push((arrays.len() - 1, offset));
        }
        interleave(&arrays, &indexes).map_err(Error::internal)
    }

    /// Deletes `row` in favour of the one at `offset` of the next batch.
    fn replace_row(&mut self, row: Row, offset: usize) {
        if let Row::New(batch_index, old_offset) = row {
            let successor = (self.batches.len(), offset);
            (self.replaced_rows).push([(batch_index, old_offset as usize), successor]);
        }
        self.delete_row(row);
    }

    fn list_unraised_columns(&self) -> Result<Vec<String>> {
        let rows = [0, 1].map(|side| Vec::from_iter(self.replaced_rows.iter().map(|it| it[side])));
        let mut names = Vec::new();
        for (index, column) in self.schema.columns.iter().enumerate() {
            if self.replaced_rows.is_empty()
                || find_order_column(self.schema, &column.name).is_err()
            {
                continue;
            }
            let arrays = Vec::from_iter(self.batches.iter().map(|(it, _)| &**it.column(index)));
            let collect = |side: usize| interleave(&arrays, &rows[side]).map_err(Error::internal);
            let compare = compare_order_values(&collect(0)?, &collect(1)?)?;
            if (0..self.replaced_rows.len()).any(|row| compare(row, row).is_ge()) {
                names.push(column.name.clone());
            }
        }
        Ok(names)
    }

    fn delete_row(&mut self, row: Row) {
        match row {
            Row::Stored(address) => insert_row(&mut self.deleted_rows, address),
            Row::New(batch_index, offset) => _ = self.batches[batch_index].1.remove(offset),
        }
    }

    /// Adds the `rows` of `batch`, each given by its key and its offset, and returns their number.
    fn add_rows<'k>(
        &mut self,
        batch: RecordBatch,
        rows: impl Iterator<Item = (&'k Key, u32)>,
    ) -> usize {
        let mut offsets = RoaringBitmap::new();
        for (key, offset) in rows {
            offsets.insert(offset);
            if let Some(rows) = self.live_rows.get_mut(key) {
                rows.push(Row::New(self.batches.len(), offset));
            }
        }
        let row_count = offsets.len() as usize;
        self.batches.push((batch, offsets));
        row_count
    }

    fn collect_new_rows(&self) -> Result<Vec<RecordBatch>> {
        let mut rows = Vec::new();
        for (index, (_, offsets)) in self.batches.iter().enumerate() {
            rows.extend(offsets.iter().map(|offset| (index, offset as usize)));
        }
        let batches = Vec::from_iter(self.batches.iter().map(|(batch, _)| batch));
        let collect = |rows| interleave_record_batch(&batches, rows).map_err(Error::internal);
        rows.chunks(BATCH_ROW_COUNT).map(collect).collect()
    }
}
