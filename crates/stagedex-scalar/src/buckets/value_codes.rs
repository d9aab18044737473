//! The bucket and the sub-bucket of each row's value, and their tests.
//!
//! They are stored apart, because a search compares the buckets of all rows that it visits, and then the
//! sub-buckets of few.

use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use stagedex_core::{Result, prefetch_value};
use wide::u8x16;

use super::encoder::{NULL_BUCKET, UNKNOWN_BUCKET, ValueEncoder};
use super::position_test::{
    PositionTest, WORD_LENGTH, find_nonzero_words, iterate_bits, prefetch_lines, retain_bits,
};
use super::segment_column::{SegmentColumn, SpecialCodes};
use crate::filter::Test;
use crate::value::{Value, ValueSet, visit_values};

/// With more ranges of buckets than this, a table lookup for each row is faster than SIMD.
const MAX_COMPARED_RANGE_COUNT: usize = 12;

pub(super) struct ValueCodes {
    encoder: ValueEncoder,
    /// One for each file of the segment.
    files: Vec<FileCodes>,
    histogram: Histogram,
}

struct FileCodes {
    /// One for each position, and `WORD_LENGTH` more.
    buckets: Box<[u8]>,
    sub_buckets: Box<[u8]>,
    histogram: Box<Histogram>,
}

/// The number of rows below each bucket, and then that of all rows.
struct Histogram([u64; 257]);

impl Histogram {
    fn from_buckets(buckets: impl Iterator<Item = u8>) -> Self {
        let mut counts = [0; 257];
        buckets.for_each(|bucket| counts[usize::from(bucket) + 1] += 1);
        (1..counts.len()).for_each(|bucket| counts[bucket] += counts[bucket - 1]);
        Self(counts)
    }

    /// Returns the fraction of the rows that have a bucket in the disjoint `ranges`.
    fn compute_fraction(&self, ranges: &[RangeInclusive<u8>]) -> f64 {
        let count_rows = |range: &RangeInclusive<u8>| {
            self.0[usize::from(*range.end()) + 1] - self.0[usize::from(*range.start())]
        };
        let row_count: u64 = ranges.iter().map(count_rows).sum();
        row_count as f64 / self.0[256].max(1) as f64
    }
}

impl ValueCodes {
    pub fn estimate_bytes(row_count: u64) -> u64 {
        2 * row_count + size_of::<Self>() as u64
    }

    pub fn compute(source: &SegmentColumn<'_>) -> Result<Self> {
        let mut samples = Vec::new();
        source.sample_rows(|array| {
            visit_values(array, |value| samples.extend(value.map(Value::into_owned)))
        })?;
        let (encoder, mut histogram) = (ValueEncoder::from_samples(samples), Histogram([0; 257]));
        let special_codes = SpecialCodes {
            empty: [NULL_BUCKET, 0],
            unknown: [UNKNOWN_BUCKET, 0],
        };
        let encode = |array: &_, codes: &mut _| encoder.encode_array(array, codes);
        let files = source.encode_files(special_codes, encode, |codes| {
            let buckets = codes.iter().map(|&[bucket, _]| bucket);
            FileCodes {
                histogram: Histogram::from_buckets(buckets.clone()).into(),
                buckets: buckets.chain([0; WORD_LENGTH]).collect(),
                sub_buckets: codes.iter().map(|&[_, sub_bucket]| sub_bucket).collect(),
            }
        })?;
        for file in &files {
            std::iter::zip(&mut histogram.0, file.histogram.0)
                .for_each(|(total, count)| *total += count);
        }
        Ok(Self {
            encoder,
            files,
            histogram,
        })
    }

    pub fn count_bytes(&self) -> u64 {
        let sizes = self.files.iter().map(|file| {
            size_of::<(FileCodes, Histogram)>() + file.buckets.len() + file.sub_buckets.len()
        });
        (size_of::<Self>() + self.encoder.count_bytes() + sizes.sum::<usize>()) as u64
    }
}

pub(super) struct BucketTest {
    codes: Arc<ValueCodes>,
    /// The selected buckets, ascending and disjoint.
    ranges: Vec<RangeInclusive<u8>>,
    /// The start of each of `ranges`, and the distance from that to its end.
    range_vectors: Vec<[u8x16; 2]>,
    is_selected: [bool; 256],
}

impl BucketTest {
    /// Also returns the fraction of the rows that pass.
    pub fn new(test: &Test, codes: &Arc<ValueCodes>) -> (Self, f64) {
        let mut is_selected = [false; 256];
        let mut select_buckets =
            |first: u8, last: u8| is_selected[first.into()..usize::from(last) + 1].fill(true);
        match test {
            Test::In(values) => {
                for [[first, _], [last, _]] in codes.encoder.encode_ranges(values) {
                    select_buckets(first, last);
                }
            }
            Test::IsNull => select_buckets(NULL_BUCKET, NULL_BUCKET),
            _ => select_buckets(0, NULL_BUCKET - 1),
        }
        is_selected[usize::from(UNKNOWN_BUCKET)] = codes
            .histogram
            .compute_fraction(&[UNKNOWN_BUCKET..=UNKNOWN_BUCKET])
            > 0.0;
        let (mut ranges, mut first) = (Vec::new(), 0);
        for run in is_selected.chunk_by(PartialEq::eq) {
            ranges.extend(run[0].then(|| first as u8..=(first + run.len() - 1) as u8));
            first += run.len();
        }
        let create_vectors = |range: &RangeInclusive<u8>| {
            [*range.start(), range.end() - range.start()].map(u8x16::splat)
        };
        let fraction = codes.histogram.compute_fraction(&ranges);
        let test = Self {
            codes: codes.clone(),
            range_vectors: ranges.iter().map(create_vectors).collect(),
            ranges,
            is_selected,
        };
        (test, fraction)
    }
}

/// Clears the bits in `words` of the `buckets` that are in none of `range_vectors`.
#[inline(always)]
fn compare_buckets(buckets: &[u8], range_vectors: &[[u8x16; 2]], words: &mut [u64]) {
    let chunks = buckets.as_chunks::<WORD_LENGTH>().0;
    for index in iterate_bits(find_nonzero_words(words)) {
        let mut word = 0;
        for (lane, &buckets) in chunks[index].as_chunks().0.iter().enumerate() {
            let mut matches = u8x16::ZERO;
            for &[start, max_distance] in range_vectors {
                let distances = u8x16::from_array(buckets) - start;
                matches |= distances.min(max_distance).simd_eq(distances);
            }
            word |= u64::from(matches.to_bitmask()) << (16 * lane);
        }
        words[index] &= word;
    }
}

impl PositionTest for BucketTest {
    fn retain_range(&self, file_index: usize, start: usize, words: &mut [u64]) {
        let buckets = &self.codes.files[file_index].buckets[start..];
        if let [range] = self.range_vectors[..] {
            compare_buckets(buckets, &[range], words);
        } else if self.range_vectors.len() <= MAX_COMPARED_RANGE_COUNT {
            compare_buckets(buckets, &self.range_vectors, words);
        } else {
            for (word, chunk) in words.iter_mut().zip(buckets.as_chunks::<WORD_LENGTH>().0) {
                *word = retain_bits(*word, |row| self.is_selected[usize::from(chunk[row])]);
            }
        }
    }

    fn retain_rows(&self, file_index: usize, positions: &[u32], word: u64) -> u64 {
        let buckets = &self.codes.files[file_index].buckets;
        retain_bits(word, |index| {
            self.is_selected[usize::from(buckets[positions[index] as usize])]
        })
    }

    fn prefetch_range(&self, file_index: usize, positions: Range<usize>) {
        prefetch_lines(&self.codes.files[file_index].buckets[positions]);
    }

    fn prefetch_rows(&self, file_index: usize, positions: &[u32]) {
        let buckets = &self.codes.files[file_index].buckets;
        for &position in positions {
            prefetch_value(&buckets[position as usize]);
        }
    }

    fn compute_max_fraction(&self, file_index: usize) -> f64 {
        self.codes.files[file_index]
            .histogram
            .compute_fraction(&self.ranges)
    }
}

/// Rejects most of the other rows in the buckets that a [`BucketTest`] selects.
pub(super) struct SubBucketTest {
    codes: Arc<ValueCodes>,
    /// For each bucket, a bit set of its selected sub-buckets.
    selected_bits: Box<[[u64; 4]; 256]>,
}

impl SubBucketTest {
    /// Also returns the fraction of all rows that pass, if those of a bucket are spread evenly.
    pub fn new(values: &ValueSet, codes: &Arc<ValueCodes>) -> (Self, f64) {
        let (mut selected_bits, mut fraction) = (Box::new([[0; 4]; 256]), 0.0);
        selected_bits[usize::from(UNKNOWN_BUCKET)] = [u64::MAX; 4];
        for [first, last] in codes.encoder.encode_ranges(values) {
            let [start, end] = [first, last].map(|code| usize::from(u16::from_be_bytes(code)));
            let words = selected_bits.as_flattened_mut().iter_mut().enumerate();
            for (index, word) in words.take(end / WORD_LENGTH + 1).skip(start / WORD_LENGTH) {
                let from_start = u64::MAX << start.saturating_sub(index * WORD_LENGTH);
                *word |=
                    from_start & u64::MAX >> ((index + 1) * WORD_LENGTH - 1).saturating_sub(end);
            }
            fraction += Self::estimate_fraction(codes, first, last);
        }
        let codes = codes.clone();
        (
            Self {
                codes,
                selected_bits,
            },
            fraction,
        )
    }

    /// Estimates the fraction of the rows whose codes are from `first` to `last`.
    fn estimate_fraction(codes: &ValueCodes, first: [u8; 2], last: [u8; 2]) -> f64 {
        let estimate_rank = |bucket: u8, sub_bucket: f64| {
            let counts = &codes.histogram.0[usize::from(bucket)..];
            let share = (sub_bucket / codes.encoder.count_sub_buckets(bucket)).min(1.0);
            counts[0] as f64 + share * (counts[1] - counts[0]) as f64
        };
        let row_count = estimate_rank(last[0], f64::from(last[1]) + 1.0)
            - estimate_rank(first[0], first[1].into());
        row_count / codes.histogram.0[256].max(1) as f64
    }

    #[inline]
    fn is_selected(&self, file: &FileCodes, position: usize) -> bool {
        let sub_bucket = usize::from(file.sub_buckets[position]);
        let bits = &self.selected_bits[usize::from(file.buckets[position])];
        bits[sub_bucket / WORD_LENGTH] >> (sub_bucket % WORD_LENGTH) & 1 == 1
    }
}

impl PositionTest for SubBucketTest {
    fn prefetch_range(&self, file_index: usize, positions: Range<usize>) {
        prefetch_lines(&self.codes.files[file_index].sub_buckets[positions]);
    }

    fn retain_range(&self, file_index: usize, start: usize, words: &mut [u64]) {
        let file = &self.codes.files[file_index];
        for index in iterate_bits(find_nonzero_words(words)) {
            let start = start + index * WORD_LENGTH;
            words[index] = retain_bits(words[index], |row| self.is_selected(file, start + row));
        }
    }

    fn retain_rows(&self, file_index: usize, positions: &[u32], word: u64) -> u64 {
        let file = &self.codes.files[file_index];
        retain_bits(word, |index| {
            self.is_selected(file, positions[index] as usize)
        })
    }
}
