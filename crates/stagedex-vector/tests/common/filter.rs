//! A filter with the structures that a scalar index gives it.

use std::ops::Range;

use stagedex_core::{Result, RowAddress};
use stagedex_index::{IndexType, Prefilter, RowFilter};
use stagedex_vector::VectorIndex;

use super::search::get_address;
use super::{TestIndex, get_row_number};

pub struct IndexedFilter {
    is_match: Vec<bool>,
    addresses: Vec<RowAddress>,
    /// For each file of the segment, one bit for each position, and a word of padding.
    file_words: Vec<Vec<u64>>,
}

impl IndexedFilter {
    pub fn new(index: &TestIndex, predicate: impl Fn(usize) -> bool) -> Self {
        let rows = 0..index.table.create_row_space().row_count() as usize;
        let is_match: Vec<_> = rows.clone().map(predicate).collect();
        let create_words = |file| {
            let mut addresses = Vec::new();
            VectorIndex
                .visit_addresses(&index.segment, file, &index.context, &mut |it| {
                    addresses.extend_from_slice(it)
                })
                .unwrap();
            let mut words = vec![0; addresses.len() / 64 + 2];
            for (position, address) in addresses.into_iter().enumerate() {
                words[position / 64] |=
                    u64::from(is_match[get_row_number(address)]) << (position % 64);
            }
            words
        };
        Self {
            addresses: rows.filter(|&row| is_match[row]).map(get_address).collect(),
            file_words: (0..index.segment.files.len()).map(create_words).collect(),
            is_match,
        }
    }
}

impl RowFilter for IndexedFilter {
    fn contains(&self, address: RowAddress) -> bool {
        self.is_match[get_row_number(address)]
    }

    fn selectivity(&self) -> f64 {
        self.addresses.len() as f64 / self.is_match.len() as f64
    }

    fn count_candidates(&self) -> Option<u64> {
        Some(self.addresses.len() as u64)
    }

    fn list_rows(&self) -> Result<Vec<RowAddress>> {
        Ok(self.addresses.clone())
    }

    fn open_prefilter(&self, file_index: usize) -> Option<Box<dyn Prefilter + '_>> {
        Some(Box::new(PositionBits(&self.file_words[file_index])))
    }
}

struct PositionBits<'a>(&'a [u64]);

impl Prefilter for PositionBits<'_> {
    fn select_positions(&self, positions: Range<usize>, words: &mut [u64]) {
        for (word, start) in words.iter_mut().zip(positions.clone().step_by(64)) {
            let pair = u128::from(self.0[start / 64]) | u128::from(self.0[start / 64 + 1]) << 64;
            let until_end = u64::MAX >> (start + 64).saturating_sub(positions.end);
            *word = (pair >> (start % 64)) as u64 & until_end;
        }
    }
}
