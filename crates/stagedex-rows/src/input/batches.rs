//! The units in which an input is decoded.

use std::ops::Range;

use arrow_array::RecordBatch;
use serde::{Deserialize, Serialize};
use stagedex_core::{Error, ErrorKind, Result};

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

pub(super) fn check_row_size(bytes: u64) -> Result<()> {
    if bytes > MAX_ROW_BYTES {
        let message = format!("the row has {bytes} bytes; the limit is {MAX_ROW_BYTES}");
        return Err(Error::new(ErrorKind::TooLarge, message));
    }
    Ok(())
}
