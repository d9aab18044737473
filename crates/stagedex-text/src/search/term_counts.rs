//! The BM25 statistics of a set of rows, for all of their terms.

use foldhash::HashMap;
use smallvec::SmallVec;
use stagedex_core::{Result, memory, record_steps};

use crate::format::column_totals::ColumnTotals;

/// Most terms need no allocation.
pub(super) type Term = SmallVec<[u8; 15]>;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct ColumnCounts {
    pub totals: ColumnTotals,
    document_frequencies: HashMap<Term, u32>,
    /// The length of the terms that have an allocation.
    long_term_bytes: usize,
}

impl ColumnCounts {
    #[inline]
    pub fn get_frequency(&self, term: &[u8]) -> u32 {
        self.document_frequencies.get(term).copied().unwrap_or(0)
    }

    #[inline]
    pub fn add_frequency(&mut self, term: &[u8], row_count: u32) -> Result<()> {
        if let Some(frequency) = self.document_frequencies.get_mut(term) {
            *frequency = frequency.saturating_add(row_count);
            return Ok(());
        }
        let frequencies = &self.document_frequencies;
        reserve_entry::<(Term, u32)>(frequencies.len(), frequencies.capacity())?;
        let term = Term::from_slice(term);
        self.long_term_bytes += if term.spilled() { term.len() } else { 0 };
        self.document_frequencies.insert(term, row_count);
        Ok(())
    }
}

/// Reserves the table that a hash map of `T` with `length` and `capacity` allocates for a new entry.
#[inline]
pub(super) fn reserve_entry<T>(length: usize, capacity: usize) -> Result<()> {
    if length < capacity {
        return Ok(());
    }
    memory::try_grow((capacity * 16 / 7 * (size_of::<T>() + 1)) as u64)
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TermCounts {
    pub(super) row_count: u64,
    /// For each column of the index.
    pub(super) columns: Vec<ColumnCounts>,
}

impl TermCounts {
    pub(super) fn new(column_count: usize) -> Self {
        Self {
            row_count: 0,
            columns: vec![ColumnCounts::default(); column_count],
        }
    }

    pub fn is_empty(&self) -> bool {
        self.row_count == 0
    }

    /// Estimates [`Self::count_bytes`] for rows with `text_bytes` of ordinary text, by Heaps' law.
    pub fn estimate_bytes(text_bytes: u64) -> u64 {
        (8 * text_bytes).min(1000 * text_bytes.isqrt())
    }

    pub fn count_bytes(&self) -> u64 {
        let count_column_bytes = |column: &ColumnCounts| {
            let slot_count = column.document_frequencies.capacity() * 8 / 7;
            size_of_val(column)
                + slot_count * (size_of::<(Term, u32)>() + 1)
                + column.long_term_bytes
        };
        self.columns.iter().map(count_column_bytes).sum::<usize>() as u64
    }

    /// Adds the counts of other rows.
    pub fn add_counts(&mut self, other: &Self) -> Result<()> {
        self.row_count += other.row_count;
        for (column, other) in self.columns.iter_mut().zip(&other.columns) {
            column.totals += other.totals;
            for (term, &row_count) in &other.document_frequencies {
                record_steps(size_of::<Term>())?;
                column.add_frequency(term, row_count)?;
            }
        }
        Ok(())
    }
}
