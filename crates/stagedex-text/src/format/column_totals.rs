//! The totals of a column from which BM25 takes its row count and average length.

use std::ops::{AddAssign, SubAssign};

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ColumnTotals {
    /// The number of rows that have a token in the column.
    pub row_count: u64,
    pub token_count: u64,
}

impl ColumnTotals {
    /// Pairs the counts of each column.
    pub fn from_counts(row_counts: &[u64], token_counts: &[u64]) -> Vec<Self> {
        let create_totals = |(&row_count, &token_count)| Self {
            row_count,
            token_count,
        };
        let counts = row_counts.iter().zip(token_counts);
        counts.map(create_totals).collect()
    }

    /// Adds a value of `length` tokens.
    pub fn add_length(&mut self, length: u32) {
        self.row_count += u64::from(length > 0);
        self.token_count += u64::from(length);
    }

    /// It is positive, because a column without counted tokens may have postings of deleted rows, whose
    /// scores divide by it.
    pub fn compute_average_length(&self) -> f32 {
        self.token_count.max(1) as f32 / self.row_count.max(1) as f32
    }
}

/// Only an invalid file saturates a count.
impl AddAssign for ColumnTotals {
    fn add_assign(&mut self, other: Self) {
        self.row_count = self.row_count.saturating_add(other.row_count);
        self.token_count = self.token_count.saturating_add(other.token_count);
    }
}

impl SubAssign for ColumnTotals {
    fn sub_assign(&mut self, other: Self) {
        self.row_count = self.row_count.saturating_sub(other.row_count);
        self.token_count = self.token_count.saturating_sub(other.token_count);
    }
}
