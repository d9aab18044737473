//! A Bloom filter of 64 bits for the elements of each row's list.
//!
//! Each bit of all rows is stored as one bit set, a plane, so that a test reads only the bits of its value.

use std::hash::BuildHasher;
use std::ops::Range;
use std::sync::Arc;

use arrow_array::Array;
use foldhash::quality::FixedState;
use stagedex_core::Result;

use super::position_test::{PositionTest, WORD_LENGTH, iterate_bits, prefetch_lines, retain_bits};
use super::segment_column::{SegmentColumn, SpecialCodes};
use crate::value::{Value, cast_lists, visit_values};

const PLANE_COUNT: usize = u64::BITS as usize;
/// More bits for an element cost more to read than the rows that they reject.
const MAX_ELEMENT_BIT_COUNT: usize = 4;

pub(super) struct ListSignatures {
    element_bit_count: u32,
    /// The planes of each file, one after another. Each ends with a word of padding.
    files: Vec<Vec<u64>>,
    /// The fraction of set bits in each plane.
    densities: [f64; PLANE_COUNT],
}

/// Returns `bit_count` distinct bits.
#[inline]
fn compute_signature(value: &Value<'_>, bit_count: u32) -> u64 {
    let (mut hash, mut signature) = (FixedState::default().hash_one(value), 0u64);
    for _ in 0..bit_count {
        let start = hash as u32 % u64::BITS;
        signature |= 1u64.rotate_left(start + signature.rotate_right(start).trailing_ones());
        hash >>= 8;
    }
    signature
}

impl ListSignatures {
    pub fn estimate_bytes(row_count: u64) -> u64 {
        row_count * size_of::<u64>() as u64 + size_of::<Self>() as u64
    }

    pub fn compute(source: &SegmentColumn<'_>) -> Result<Self> {
        let element_bit_count = choose_bit_count(source)?;
        let encode = |array: &_, signatures: &mut Vec<u64>| {
            let (lists, mut elements) = (cast_lists(array)?, Vec::new());
            visit_values(lists.values(), |value| {
                elements
                    .push(value.map_or(0, |value| compute_signature(&value, element_bit_count)));
            })?;
            signatures.extend(lists.offsets().windows(2).map(|bounds| {
                let elements = elements[bounds[0] as usize..bounds[1] as usize].iter();
                elements.fold(0, |signature, element| signature | element)
            }));
            Ok(())
        };
        let create_planes = |signatures: &[u64]| {
            let mut bit_counts = [0u64; PLANE_COUNT];
            let plane_length = signatures.len().div_ceil(WORD_LENGTH) + 1;
            let mut words = vec![0; PLANE_COUNT * plane_length];
            for (row, &signature) in signatures.iter().enumerate() {
                for plane in iterate_bits(signature) {
                    words[plane * plane_length + row / WORD_LENGTH] |= 1 << (row % WORD_LENGTH);
                    bit_counts[plane] += 1;
                }
            }
            (words, bit_counts, signatures.len())
        };
        let special_codes = SpecialCodes {
            empty: 0,
            unknown: u64::MAX,
        };
        let files = source.encode_files(special_codes, encode, create_planes)?;
        let row_count: usize = files.iter().map(|(_, _, row_count)| row_count).sum();
        let count_bits = |plane: usize| {
            files
                .iter()
                .map(|(_, counts, _)| counts[plane])
                .sum::<u64>()
        };
        Ok(Self {
            element_bit_count,
            densities: std::array::from_fn(|it| count_bits(it) as f64 / row_count.max(1) as f64),
            files: files.into_iter().map(|(words, ..)| words).collect(),
        })
    }

    pub fn count_bytes(&self) -> u64 {
        let sizes = self.files.iter().map(|words| size_of_val(&words[..]));
        (size_of::<Self>() + sizes.sum::<usize>()) as u64
    }

    /// Returns the test of the lists that may have `value`, and the fraction of the rows that pass it.
    pub fn create_test(self: &Arc<Self>, value: &Value<'_>) -> (SignatureTest, f64) {
        let signature = compute_signature(value, self.element_bit_count);
        let densities = iterate_bits(signature).map(|plane| self.densities[plane]);
        let signatures = self.clone();
        (
            SignatureTest {
                signatures,
                signature,
            },
            densities.product(),
        )
    }
}

/// Returns the number of bits for each element that sets at most about half of a typical list's.
fn choose_bit_count(source: &SegmentColumn<'_>) -> Result<u32> {
    let (mut list_count, mut element_count) = (0, 0);
    source.sample_rows(|array| {
        list_count += array.len();
        element_count += cast_lists(array)?.offsets().lengths().sum::<usize>();
        Ok(())
    })?;
    let bit_count = 2 * PLANE_COUNT * list_count / (3 * element_count).max(1);
    Ok(bit_count.clamp(1, MAX_ELEMENT_BIT_COUNT) as u32)
}

pub(super) struct SignatureTest {
    signatures: Arc<ListSignatures>,
    signature: u64,
}

impl SignatureTest {
    #[inline]
    fn iterate_planes(&self, file_index: usize) -> impl Iterator<Item = &[u64]> {
        let words = &self.signatures.files[file_index];
        let length = words.len() / PLANE_COUNT;
        iterate_bits(self.signature).map(move |plane| &words[plane * length..][..length])
    }
}

impl PositionTest for SignatureTest {
    fn retain_range(&self, file_index: usize, start: usize, words: &mut [u64]) {
        let shift = start % WORD_LENGTH;
        for plane in self.iterate_planes(file_index) {
            let plane = &plane[start / WORD_LENGTH..][..=words.len()];
            for (word, (low, high)) in words.iter_mut().zip(plane.iter().zip(&plane[1..])) {
                *word &= low >> shift | high << 1 << (WORD_LENGTH - 1 - shift);
            }
        }
    }

    fn retain_rows(&self, file_index: usize, positions: &[u32], word: u64) -> u64 {
        self.iterate_planes(file_index).fold(word, |word, plane| {
            retain_bits(word, |index| {
                let position = positions[index] as usize;
                plane[position / WORD_LENGTH] >> (position % WORD_LENGTH) & 1 == 1
            })
        })
    }

    fn prefetch_range(&self, file_index: usize, positions: Range<usize>) {
        for plane in self.iterate_planes(file_index) {
            prefetch_lines(&plane[positions.start / WORD_LENGTH..=positions.end / WORD_LENGTH]);
        }
    }
}
