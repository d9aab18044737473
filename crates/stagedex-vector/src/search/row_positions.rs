//! Maps row addresses to positions in a segment's files.
//!
//! A search with a selective filter then visits only the matching rows of each list, and reads
//! neither the codes nor the addresses of the others. See `journal/query-filters.md`.

use std::ops::Range;
use std::sync::Arc;

use stagedex_core::{FragmentId, RowAddress, Segment};

use super::preselection::{RowPreselection, push_bits};
use crate::partition_file::PartitionFile;

/// The position of a row that the segment lacks.
const NO_POSITION: u32 = u32::MAX;
const WORD_BITS: usize = u64::BITS as usize;

/// A position counts the rows of all partition files in order.
pub struct RowPositions {
    first_fragment_id: FragmentId,
    /// The position of each row of each fragment id from the first.
    fragments: Vec<Vec<u32>>,
    /// The first position of each file, followed by the row count.
    file_starts: Arc<[u32]>,
}

impl RowPositions {
    /// `files` are all partition files of `segment`, and have fewer than `u32::MAX` rows in total.
    pub fn new(segment: &Segment, files: &[Arc<PartitionFile>]) -> Self {
        let ids = &segment.fragment_ids;
        let first_fragment_id = ids.min().unwrap_or(0);
        let id_count = ids.max().map_or(0, |id| id - first_fragment_id + 1);
        let (mut fragments, mut file_starts) = (vec![Vec::new(); id_count as usize], vec![0]);
        for file in files {
            let start = file_starts[file_starts.len() - 1];
            for (details, position) in file.details().iter().zip(start..) {
                let address = RowAddress(details.address);
                let index = address.fragment_id().wrapping_sub(first_fragment_id);
                if let Some(positions) = fragments.get_mut(index as usize) {
                    let offset = address.offset() as usize;
                    positions.resize(positions.len().max(offset + 1), NO_POSITION);
                    positions[offset] = position;
                }
            }
            file_starts.push(start + file.row_count() as u32);
        }
        fragments.iter_mut().for_each(Vec::shrink_to_fit);
        Self {
            first_fragment_id,
            fragments,
            file_starts: file_starts.into(),
        }
    }

    /// Returns the positions of the rows at the given offsets of each fragment.
    pub fn select_rows(
        &self,
        fragments: impl Iterator<Item = (FragmentId, Vec<u32>)>,
    ) -> SelectedPositions {
        let row_count = self.file_starts[self.file_starts.len() - 1] as usize;
        let mut words = vec![0; row_count.div_ceil(WORD_BITS)];
        for (fragment_id, mut rows) in fragments {
            let index = fragment_id.wrapping_sub(self.first_fragment_id);
            let Some(positions) = self.fragments.get(index as usize) else {
                continue;
            };
            // In loops of their own, the cache misses of each step overlap.
            for row in &mut rows {
                *row = positions.get(*row as usize).map_or(NO_POSITION, |&p| p);
            }
            for position in rows.into_iter().filter(|&position| position != NO_POSITION) {
                words[position as usize / WORD_BITS] |= 1 << (position as usize % WORD_BITS);
            }
        }
        SelectedPositions {
            words,
            file_starts: self.file_starts.clone(),
        }
    }
}

/// A subset of the rows of one segment.
pub struct SelectedPositions {
    words: Vec<u64>,
    file_starts: Arc<[u32]>,
}

impl RowPreselection for SelectedPositions {
    fn select_rows(&self, file_index: usize, rows: Range<usize>) -> Option<Vec<u32>> {
        let (first_position, mut selected) = (self.file_starts[file_index] as usize, Vec::new());
        let (start, end) = (first_position + rows.start, first_position + rows.end);
        for index in start / WORD_BITS..end.div_ceil(WORD_BITS) {
            let position = index * WORD_BITS;
            let from_start = u64::MAX << start.saturating_sub(position);
            let until_end = u64::MAX >> (position + WORD_BITS).saturating_sub(end);
            let word = self.words[index] & from_start & until_end;
            push_bits(word, position.wrapping_sub(first_position), &mut selected);
        }
        Some(selected)
    }
}
