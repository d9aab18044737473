//! Finds the few rows of a list that may pass a filter, without reading their codes or addresses.
//!
//! See `journal/query-filters.md`.

use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use wide::u8x16;

use crate::simd::prefetch;

const CHUNK_LENGTH: usize = 64;
/// The processor's own prefetcher takes over after about this much of a list.
const PREFETCH_BYTES: usize = 512;

pub trait RowPreselection: Sync {
    /// Returns, in ascending order, a superset of those `rows` of the `file_index`-th partition file
    /// that pass the filter, or `None` if they are not known.
    fn select_rows(&self, file_index: usize, rows: Range<usize>) -> Option<Vec<u32>>;

    /// Announces a call of [`Self::select_rows`].
    fn prefetch_rows(&self, _file_index: usize, _rows: Range<usize>) {}
}

/// The rows whose bucket, a byte that the filtered column determines, is in a range.
pub struct SelectedBuckets {
    /// The bucket of each row of each partition file, where known.
    pub files: Vec<Option<Arc<Vec<u8>>>>,
    pub buckets: RangeInclusive<u8>,
}

impl SelectedBuckets {
    fn get_buckets(&self, file_index: usize, rows: Range<usize>) -> Option<&[u8]> {
        self.files.get(file_index)?.as_ref()?.get(rows)
    }
}

impl RowPreselection for SelectedBuckets {
    fn select_rows(&self, file_index: usize, rows: Range<usize>) -> Option<Vec<u32>> {
        let (chunks, remainder) = self.get_buckets(file_index, rows.clone())?.as_chunks();
        let (first, last) = (*self.buckets.start(), *self.buckets.end());
        let compare_chunk = |chunk: &[u8; CHUNK_LENGTH]| {
            (chunk.as_chunks().0.iter().rev()).fold(0, |word, &values| {
                let values = u8x16::from_array(values);
                let clamped = values.max(u8x16::splat(first)).min(u8x16::splat(last));
                word << 16 | u64::from(clamped.simd_eq(values).to_bitmask())
            })
        };
        let mut selected = Vec::with_capacity(CHUNK_LENGTH);
        for (chunk, first_row) in chunks.iter().zip(rows.clone().step_by(CHUNK_LENGTH)) {
            push_bits(compare_chunk(chunk), first_row, &mut selected);
        }
        let mut last_chunk = [0; CHUNK_LENGTH];
        last_chunk[..remainder.len()].copy_from_slice(remainder);
        let word = compare_chunk(&last_chunk) & ((1 << remainder.len()) - 1);
        push_bits(word, rows.end - remainder.len(), &mut selected);
        Some(selected)
    }

    fn prefetch_rows(&self, file_index: usize, rows: Range<usize>) {
        let buckets = self.get_buckets(file_index, rows).unwrap_or_default();
        prefetch(&buckets[..buckets.len().min(PREFETCH_BYTES)]);
    }
}

/// Appends the index of each set bit of `word`, plus `offset` modulo the size of a `usize`.
#[inline]
pub(super) fn push_bits(mut word: u64, offset: usize, rows: &mut Vec<u32>) {
    while word != 0 {
        rows.push(offset.wrapping_add(word.trailing_zeros() as usize) as u32);
        word &= word - 1;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn selected_rows_are_those_whose_bucket_is_in_the_range() {
        let values = Arc::new(Vec::from_iter((0..1000).map(|row| (row * 37 % 256) as u8)));
        for buckets in [0..=0, 100..=140, 200..=255, 0..=255] {
            let files = vec![None, Some(values.clone())];
            let selection = SelectedBuckets { files, buckets };
            for rows in [0..1000, 3..4, 70..198, 5..900] {
                let expected = rows
                    .clone()
                    .filter(|&row| selection.buckets.contains(&values[row]));
                let expected = expected.map(|row| row as u32).collect();
                assert_eq!(selection.select_rows(1, rows.clone()), Some(expected));
                assert_eq!(selection.select_rows(0, rows), None);
            }
        }
    }
}
