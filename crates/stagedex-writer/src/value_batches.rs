//! Reads stored values in batches whose decoded size is bounded, however uneven the rows are.

use std::ops::Deref;

use arrow_array::{ArrayRef, RecordBatch};
use stagedex_core::{FileSource, Result, RowAddress};
use stagedex_rows::{RowReader, measure_array};
use stagedex_table::Manifest;

use crate::row_search::find_fragments;

/// Only a batch of one row can be larger.
const MAX_BATCH_BYTES: u64 = 16 << 20;
/// Bounds the addresses and the plans of a batch of narrow rows.
const MAX_ROW_COUNT: usize = 1 << 20;
/// After a batch that was too large, the next has this fraction of its rows.
const SHRINK_DIVISOR: usize = 4;

pub(crate) fn measure_batch(batch: &RecordBatch) -> u64 {
    measure_columns(batch.columns())
}

pub(crate) fn measure_row(batch: &RecordBatch, index: u32) -> u64 {
    measure_batch(&batch.slice(index as usize, 1))
}

fn measure_columns(columns: &[ArrayRef]) -> u64 {
    columns.iter().map(|it| measure_array(it)).sum()
}

pub(crate) struct ValueBatches<'a, F> {
    rows: &'a RowReader<F>,
    manifest: &'a Manifest,
    /// Follows the size of the last rows.
    max_row_count: usize,
}

impl<'a, F: Deref<Target: FileSource> + Send + Sync> ValueBatches<'a, F> {
    pub fn new(rows: &'a RowReader<F>, manifest: &'a Manifest) -> Self {
        Self {
            rows,
            manifest,
            max_row_count: MAX_ROW_COUNT,
        }
    }

    /// Removes at least one row from the start of `addresses`, and returns those with their columns `names`.
    pub fn read_next<'b>(
        &mut self,
        addresses: &mut &'b [RowAddress],
        names: &[&str],
    ) -> Result<(&'b [RowAddress], Vec<ArrayRef>)> {
        loop {
            let (batch, remainder) = addresses.split_at(self.max_row_count.min(addresses.len()));
            let (fragments, max_bytes) = (
                find_fragments(self.manifest, batch),
                (batch.len() > 1).then_some(MAX_BATCH_BYTES),
            );
            let Some(columns) = self
                .rows
                .take_limited_rows(&fragments, batch, names, max_bytes)?
            else {
                self.max_row_count = batch.len().div_ceil(SHRINK_DIVISOR);
                continue;
            };
            if batch.len() == self.max_row_count && measure_columns(&columns) < MAX_BATCH_BYTES / 3
            {
                self.max_row_count = MAX_ROW_COUNT.min(2 * self.max_row_count);
            }
            *addresses = remainder;
            return Ok((batch, columns));
        }
    }
}
