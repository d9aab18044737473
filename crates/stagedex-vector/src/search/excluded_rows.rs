//! Remembers rows whose records have excluded them, so that their second copies are not rescored.
//!
//! It may forget a row, which costs time and changes no result.

use super::pool::Candidate;
use crate::shape::CodeShape;

/// A search rescores about 200 rows for each hit at a limit of 10, and 100 at a limit of 100.
const SLOTS_PER_HIT: usize = 256;
const MAX_SLOT_COUNT: usize = 1 << 14;

/// A direct-mapped cache of the row numbers of the largest segment, each plus one.
pub struct ExcludedRows(Vec<u32>);

impl ExcludedRows {
    pub fn new(shape: CodeShape, limit: usize) -> Self {
        let slot_count = match shape.get_copy_count() {
            1 => 1,
            _ => SLOTS_PER_HIT.saturating_mul(limit).min(MAX_SLOT_COUNT),
        };
        Self(vec![0; slot_count.next_power_of_two()])
    }

    #[inline]
    fn get_slot_index(&self, candidate: &Candidate) -> usize {
        candidate.row as usize & (self.0.len() - 1)
    }

    #[inline]
    pub fn insert(&mut self, candidate: &Candidate) {
        if candidate.segment == 0 {
            let index = self.get_slot_index(candidate);
            self.0[index] = candidate.row.saturating_add(1);
        }
    }

    #[inline]
    pub fn contains(&self, candidate: &Candidate) -> bool {
        self.0[self.get_slot_index(candidate)] == candidate.row.saturating_add(1)
            && candidate.segment == 0
    }
}
