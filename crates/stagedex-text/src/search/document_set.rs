//! A bitmap of the documents, or of the rows, of one part.

use std::ops::Range;

use stagedex_index::Prefilter;

use crate::format::bit_packing::read_bits;
use crate::format::bit_scan::{SPARE_VALUE_COUNT, list_common_bits};
use crate::format::document_list::DocumentList;
use crate::instruction_set::run_kernel;
use crate::memory::reserve_values;

/// The number of documents of a list that are decoded at once, on average.
const WINDOW_POSTING_COUNT: u32 = 4096;

#[derive(Clone, Default)]
pub struct DocumentSet {
    /// The bits from `capacity` on are zero.
    words: Vec<u64>,
    capacity: u32,
}

/// Splits `0..document_count` into ranges that each have a few thousand of `posting_count` documents.
pub fn split_windows(document_count: u32, posting_count: u32) -> impl Iterator<Item = Range<u32>> {
    let length = document_count.div_ceil(posting_count / WINDOW_POSTING_COUNT + 1);
    let starts = (0..document_count).step_by(length.max(1) as usize);
    starts.map(move |start| start..document_count.min(start + length))
}

/// Appends the offset of each set bit of `words`, plus `start`, to `output`.
pub fn append_set_bits(words: &[u64], start: u32, output: &mut Vec<u32>) {
    for (&(mut word), start) in words.iter().zip((start..).step_by(64)) {
        while word != 0 {
            output.push(start + word.trailing_zeros());
            word &= word - 1;
        }
    }
}

impl DocumentSet {
    /// Returns an empty set for the documents below `capacity`.
    pub fn new(capacity: u32) -> Self {
        Self {
            words: vec![0; capacity.div_ceil(64) as usize],
            capacity,
        }
    }

    pub fn from_documents(capacity: u32, documents: impl IntoIterator<Item = u32>) -> Self {
        let mut set = Self::new(capacity);
        set.insert_documents(documents);
        set
    }

    pub fn as_words(&self) -> &[u64] {
        &self.words
    }

    pub fn capacity(&self) -> u32 {
        self.capacity
    }

    /// `documents` must be within the capacity.
    pub fn insert_range(&mut self, documents: Range<u32>) {
        if documents.is_empty() {
            return;
        }
        let (first, last) = (documents.start as usize, documents.end as usize - 1);
        let (first_mask, last_mask) = (u64::MAX << (first % 64), u64::MAX >> (63 - last % 64));
        match &mut self.words[first / 64..=last / 64] {
            [first_word, words @ .., last_word] => {
                *first_word |= first_mask;
                words.fill(u64::MAX);
                *last_word |= last_mask;
            }
            words => words[0] |= first_mask & last_mask,
        }
    }

    pub fn insert_set(&mut self, other: &Self) {
        for (word, other) in self.words.iter_mut().zip(&other.words) {
            *word |= other;
        }
    }

    pub fn remove_set(&mut self, other: &Self) {
        self.intersect_words(other.words.iter().map(|word| !word));
    }

    /// Appends the documents in `range`, whose start is a multiple of 64, to `output`. `range` ends at such a
    /// multiple or at the capacity.
    pub fn append_documents(&self, range: Range<u32>, output: &mut Vec<u32>) {
        let words = &self.words[range.start as usize / 64..range.end.div_ceil(64) as usize];
        append_set_bits(words, range.start, output);
    }

    /// Ignores a document outside the part, which only an invalid list provides.
    #[inline(always)]
    pub fn insert_documents(&mut self, documents: impl IntoIterator<Item = u32>) {
        for document in documents {
            if document < self.capacity {
                self.words[document as usize / 64] |= 1 << (document % 64);
            }
        }
    }

    /// `buffer` is scratch space.
    pub fn insert_list(&mut self, list: &DocumentList<'_>, buffer: &mut Vec<u32>) {
        run_kernel(
            #[inline(always)]
            || {
                let Some(bitmap) = list.as_bitmap() else {
                    for window in split_windows(self.capacity, list.length()) {
                        let count = list.decode_range(window, buffer).len();
                        self.insert_documents(buffer[..count].iter().copied());
                    }
                    return;
                };
                let Some((last_word, words)) = self.words.split_last_mut() else {
                    return;
                };
                let last_mask = u64::MAX >> (self.capacity.wrapping_neg() % 64);
                *last_word |= read_bits(bitmap.as_bytes(), words.len() * 64) & last_mask;
                for (word, &bytes) in words.iter_mut().zip(bitmap.as_bytes().as_chunks().0) {
                    *word |= u64::from_le_bytes(bytes);
                }
            },
        );
    }

    pub fn clear(&mut self) {
        self.words.fill(0);
    }

    /// Keeps the documents whose bits are set in `words`.
    pub fn intersect_words(&mut self, words: impl IntoIterator<Item = u64>) {
        for (word, other) in self.words.iter_mut().zip(words) {
            *word &= other;
        }
    }

    pub fn apply_prefilter(&mut self, prefilter: &dyn Prefilter) {
        /// Testing one position costs about as much as selecting among this many consecutive ones.
        const POSITION_TEST_COST: u32 = 64;
        if self.count_documents() < self.capacity / POSITION_TEST_COST {
            let mut documents = self.list_documents();
            prefilter.retain_positions(&mut documents);
            self.clear();
            self.insert_documents(documents);
        } else {
            let mut words = vec![0; self.words.len()];
            prefilter.select_positions(0..self.capacity as usize, &mut words);
            self.intersect_words(words);
        }
    }

    #[inline(always)]
    pub fn contains(&self, document: u32) -> bool {
        self.words.get(document as usize / 64).unwrap_or(&0) >> (document % 64) & 1 == 1
    }

    pub fn count_documents(&self) -> u32 {
        run_kernel(
            #[inline(always)]
            || {
                let mut count = 0;
                for word in &self.words {
                    count += u64::from(word.count_ones());
                }
                count as u32
            },
        )
    }

    /// Returns the documents in ascending order.
    pub fn list_documents(&self) -> Vec<u32> {
        let (count, mut documents) = (self.count_documents() as usize, Vec::new());
        if count > 0 {
            let output = reserve_values(&mut documents, count + SPARE_VALUE_COUNT);
            let bytes: &[u8] = bytemuck::cast_slice(&self.words);
            run_kernel(
                #[inline(always)]
                || list_common_bits([bytes; 2], 0..self.capacity, output),
            );
        }
        documents.truncate(count);
        documents
    }
}

impl Prefilter for DocumentSet {
    fn select_positions(&self, positions: Range<usize>, words: &mut [u64]) {
        let get_word = |index: usize| self.words.get(index).map_or(0, |&it| u128::from(it));
        for (word, start) in words.iter_mut().zip(positions.clone().step_by(64)) {
            let bits = (get_word(start / 64 + 1) << 64 | get_word(start / 64)) >> (start % 64);
            *word = (bits & ((1 << (positions.end - start).min(64)) - 1)) as u64;
        }
    }

    fn may_contain(&self, position: usize) -> bool {
        self.contains(position as u32)
    }

    fn compute_max_selectivity(&self) -> f64 {
        f64::from(self.count_documents()) / f64::from(self.capacity.max(1))
    }
}
