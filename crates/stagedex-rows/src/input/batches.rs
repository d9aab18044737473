//! The units in which an input is decoded.

use std::ops::Range;

use arrow_array::{BooleanArray, RecordBatch};
use arrow_select::filter::filter_record_batch;
use serde::{Deserialize, Serialize};
use stagedex_core::{Error, ErrorKind, Result};

use super::descriptor::Input;
use super::omissions::{self, Omissions};

pub(super) const MAX_BATCH_BYTES: u64 = 8 << 20;
const MAX_ROW_BYTES: u64 = 32 << 20;

/// Consecutive rows of an input that can be decoded independently of the others.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct InputPart {
    pub(super) first_row: u64,
    pub(super) stored_bytes: u64,
    pub(super) buffer_bytes: u64,
    /// Used for Parquet only; the other formats have one part.
    pub(super) row_groups: Range<usize>,
}

impl InputPart {
    /// The index in the input of the part's first row.
    pub fn first_row(&self) -> u64 {
        self.first_row
    }

    pub fn stored_bytes(&self) -> u64 {
        self.stored_bytes
    }

    /// The buffer of an [`super::InputReader`] with which a read of this part averages over 2 MiB.
    pub fn buffer_bytes(&self) -> u64 {
        self.buffer_bytes
    }
}

/// Decoded rows that are not yet validated.
pub(super) struct RawBatch {
    pub(super) rows: RecordBatch,
    /// The line of each row of JSON Lines; otherwise empty.
    pub(super) line_numbers: Vec<u64>,
    /// The index of each row in a file that also has deleted ones; otherwise empty.
    pub(super) row_indexes: Vec<u64>,
    pub(super) omissions: Omissions,
}

impl From<RecordBatch> for RawBatch {
    fn from(mut rows: RecordBatch) -> Self {
        Self {
            omissions: omissions::extract_markers(&mut rows),
            rows,
            line_numbers: Vec::new(),
            row_indexes: Vec::new(),
        }
    }
}

pub(super) type RawBatches = Box<dyn Iterator<Item = Result<RawBatch>>>;

/// Removes the excluded rows of `input`, which is Parquet or Arrow, from its `batches`, and applies its
/// cancellation. They start at `first_row`.
pub(super) fn exclude_rows(
    mut batches: RawBatches,
    input: &Input,
    mut first_row: u64,
) -> RawBatches {
    if let Some(cancellation) = input.cancellation.clone() {
        batches = Box::new(batches.map(move |batch| cancellation.check().and(batch)));
    }
    let excluded_rows = input.excluded_rows.clone();
    if excluded_rows.is_empty() {
        return batches;
    }
    Box::new(batches.map(move |batch| {
        let mut batch = batch?;
        let indexes = first_row..first_row + batch.rows.num_rows() as u64;
        first_row = indexes.end;
        let are_kept = Vec::from_iter(indexes.map(|index| !excluded_rows.contains(index)));
        for is_omitted in batch.omissions.values_mut() {
            let bits = is_omitted.iter().zip(&are_kept);
            *is_omitted = bits
                .filter_map(|(bit, is_kept)| is_kept.then_some(bit))
                .collect();
        }
        let mut is_kept = are_kept.iter();
        batch.row_indexes.retain(|_| is_kept.next() == Some(&true));
        batch.rows = filter_record_batch(&batch.rows, &BooleanArray::from(are_kept))
            .map_err(Error::invalid_input)?;
        Ok(batch)
    }))
}

/// Fails if a row of `bytes` exceeds the limit.
pub fn check_row_size(bytes: u64) -> Result<()> {
    if bytes > MAX_ROW_BYTES {
        let message = format!("the row has {bytes} bytes; the limit is {MAX_ROW_BYTES}");
        return Err(Error::new(ErrorKind::TooLarge, message));
    }
    Ok(())
}
