//! Random access to a set of documents. It has no cursor, so lookups need no order.
//!
//! Invalid content gives arbitrary documents and ranks, but no panic and no unbounded work.

use std::hint::select_unpredictable;
use std::ops::Range;

use super::bit_packing::{
    LANE_COUNT, WORD_BITS, append_low_bits, create_mask, read_bits, unpack_sum, unpack_value,
};
use super::bit_scan::{
    SPARE_VALUE_COUNT, ZERO_BIT_COUNTS, count_ones_before_zeros, count_zeros_before_ones,
    list_common_bits,
};
use super::list_layout::{BITMAP_SAMPLE_SHIFT, BUCKET_SAMPLE_SHIFT, ListLayout};
use super::list_matching::{Buckets, select_indexes, test_bitmap, test_each};
use crate::instruction_set::return_if_supported;
use crate::memory::{prefetch_bytes, prefetch_offset, reserve_values};

/// A lookup costs about as much as scanning the upper bits of this many postings.
const LOOKUP_COST: u32 = 50;

/// The lower bits that are prefetched while upper bits are scanned.
const MAX_PREFETCH_BYTES: usize = 4096;

/// Returns the offset of the set bit of `word` that has `rank` set bits before it.
#[inline(always)]
fn select_bit(word: u64, rank: u32) -> u32 {
    return_if_supported!(512, self::deposit_bit(word, rank));
    const ONES: u64 = u64::from_le_bytes([1; 8]);
    let pairs = word - (word >> 1 & (0x55 * ONES));
    let nibbles = (pairs & (0x33 * ONES)) + (pairs >> 2 & (0x33 * ONES));
    let sums = ((nibbles + (nibbles >> 4)) & (0x0F * ONES)).wrapping_mul(ONES);
    let earlier_bytes = ((u64::from(rank) | 0x80) * ONES - sums) & (0x80 * ONES);
    let shift = earlier_bytes.count_ones() % 8 * 8;
    let byte_rank = rank - u32::from((sums << 8 >> shift) as u8);
    let zero_counts = &ZERO_BIT_COUNTS[usize::from((word >> shift) as u8)];
    shift + byte_rank + u32::from(zero_counts[byte_rank as usize % 8])
}

/// Some processors without AVX-512 take hundreds of cycles for this instruction.
#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "bmi1,bmi2")]
#[inline]
fn deposit_bit(word: u64, rank: u32) -> u32 {
    std::arch::x86_64::_pdep_u64(1 << rank, word).trailing_zeros()
}

#[derive(Clone, Copy)]
pub struct DocumentList<'a> {
    /// The list, and any bytes after it.
    bytes: &'a [u8],
    layout: ListLayout,
}

impl<'a> DocumentList<'a> {
    /// Opens the list of `length` documents at the start of `input`, and advances `input`.
    #[inline(always)]
    pub fn read_list(input: &mut &'a [u8], length: u32, document_count: u32) -> Option<Self> {
        (1..=document_count).contains(&length).then_some(())?;
        let (bytes, layout) = (*input, ListLayout::new(length, document_count));
        *input = input.get(layout.size_bytes as usize..)?;
        Some(Self { bytes, layout })
    }

    #[inline(always)]
    pub fn length(&self) -> u32 {
        self.layout.length
    }

    #[inline(always)]
    pub fn as_bitmap(&self) -> Option<Bitmap<'a>> {
        (self.layout.lower_width == 0).then_some(Bitmap(self.get_upper_bits()))
    }

    #[inline(always)]
    fn get_upper_bits(&self) -> &'a [u8] {
        &self.bytes[self.layout.upper_offset as usize..]
    }

    #[inline(always)]
    fn get_lower_bits(&self) -> &'a [u8] {
        &self.bytes[self.layout.lower_offset as usize..]
    }

    /// Returns the number of documents before the sample interval of `document`.
    #[inline(always)]
    fn read_sample(&self, document: u32) -> u32 {
        unpack_sum(
            self.bytes,
            self.layout.sample_width,
            document >> self.layout.sample_shift,
        )
    }

    /// Returns the offsets of the upper and of the lower bits of the sample interval of `document`.
    #[inline(always)]
    fn find_interval_offsets(&self, document: u32) -> [usize; 2] {
        let ListLayout {
            upper_offset,
            lower_offset,
            lower_width,
            ..
        } = self.layout;
        let rank = if lower_width == 0 {
            0
        } else {
            self.read_sample(document) as usize
        };
        [
            upper_offset as usize + ((document >> lower_width) as usize + rank) / 8,
            lower_offset as usize + rank * usize::from(lower_width) / 8,
        ]
    }

    /// Starts the cache misses of a lookup of `document`.
    #[inline(always)]
    pub fn prefetch_document(&self, document: u32) {
        let [upper, lower] = self.find_interval_offsets(document);
        let sample = (document >> self.layout.sample_shift).saturating_sub(1) as usize;
        prefetch_offset(
            self.bytes,
            sample * usize::from(self.layout.sample_width) / 8,
        );
        prefetch_offset(self.bytes, upper);
        prefetch_offset(self.bytes, lower + usize::from(self.layout.lower_width));
    }

    /// Starts to load at most `max_bytes` from the start of each array.
    #[inline(always)]
    pub fn prefetch_start(&self, max_bytes: usize) {
        let ListLayout {
            upper_offset,
            lower_offset,
            size_bytes,
            ..
        } = self.layout;
        if size_bytes as usize <= max_bytes {
            return prefetch_bytes(self.bytes, 0, size_bytes as usize);
        }
        for &[start, end] in [0, upper_offset, lower_offset, size_bytes].array_windows() {
            prefetch_bytes(
                self.bytes,
                start as usize,
                max_bytes.min((end - start) as usize),
            );
        }
    }

    /// Returns the number of smaller documents in the list, and whether it contains `document`.
    #[inline(always)]
    pub fn locate_document(&self, document: u32) -> (u32, bool) {
        if let Some(bitmap) = self.as_bitmap() {
            let rank = self.read_sample(document) + bitmap.count_in_interval(document);
            return (rank, bitmap.contains(document));
        }
        let (lower, width) = (self.get_lower_bits(), self.layout.lower_width);
        let mask = create_mask(width.into()) as u32;
        let (rank, bucket_length) = self.find_bucket(document);
        let expected = document & mask;
        if bucket_length > 2 {
            return search_bucket(lower, width, rank..rank + bucket_length, expected);
        }
        // Most buckets are this short, and need no branch.
        let bits = read_bits(lower, rank as usize * usize::from(width));
        let first = bits as u32 & mask | u32::from(bucket_length < 1).wrapping_neg();
        let second = (bits >> width) as u32 & mask | u32::from(bucket_length < 2).wrapping_neg();
        (
            rank + u32::from(first < expected) + u32::from(second < expected),
            (first == expected) | (second == expected),
        )
    }

    /// Returns the rank of the first document with the upper bits of `document`, and their count.
    #[inline(always)]
    fn find_bucket(&self, document: u32) -> (u32, u32) {
        // Bits beyond this slice read as zero, which ends both loops.
        let upper = &self.bytes[self.layout.upper_offset as usize
            ..self.bytes.len().min(self.layout.lower_offset as usize + 8)];
        let bucket = (document >> self.layout.lower_width) as usize;
        let mut remaining = bucket as u32 % (1 << BUCKET_SAMPLE_SHIFT);
        let mut position = bucket - remaining as usize + self.read_sample(document) as usize;
        // A sample interval often has a second word, and rarely a third.
        let zero_count = (!read_bits(upper, position) & create_mask(WORD_BITS)).count_ones();
        let is_later = zero_count < remaining;
        remaining -= select_unpredictable(is_later, zero_count, 0);
        position += select_unpredictable(is_later, WORD_BITS as usize, 0);
        loop {
            let zeros = !read_bits(upper, position) & create_mask(WORD_BITS);
            if zeros.count_ones() >= remaining {
                position += select_bit(zeros << 1 | 1, remaining) as usize;
                break;
            }
            remaining -= zeros.count_ones();
            position += WORD_BITS as usize;
        }
        let mut length = 0;
        loop {
            let one_count = read_bits(upper, position + length as usize).trailing_ones();
            length += one_count;
            if one_count < WORD_BITS {
                return ((position - bucket) as u32, length);
            }
        }
    }

    /// Decodes the documents in `range`, which is not empty, into the start of `buffer`. Returns
    /// their ranks.
    #[inline(always)]
    pub fn decode_range(&self, range: Range<u32>, buffer: &mut Vec<u32>) -> Range<u32> {
        let first_rank = if range.start == 0 {
            0
        } else {
            self.locate_document(range.start).0
        };
        if let Some(bitmap) = self.as_bitmap() {
            return first_rank
                ..first_rank + bitmap.decode_intersection(bitmap, range, buffer) as u32;
        }
        let end_rank = if range.end == self.layout.document_count {
            self.length()
        } else {
            self.length().min(self.locate_document(range.end).0)
        };
        let count = end_rank.saturating_sub(first_rank) as usize;
        if count == 0 {
            return first_rank..first_rank;
        }
        let (upper, width) = (self.get_upper_bits(), self.layout.lower_width);
        let output = reserve_values(buffer, count + SPARE_VALUE_COUNT);
        let first_bucket = range.start >> width;
        let bits = first_bucket + first_rank..((range.end - 1) >> width) + end_rank;
        count_zeros_before_ones(upper, bits, first_bucket, output);
        let groups = output[..count.next_multiple_of(LANE_COUNT)]
            .as_chunks_mut()
            .0;
        append_low_bits(self.get_lower_bits(), width, first_rank, groups);
        first_rank..end_rank
    }

    /// Writes the index of each of `documents` that the list contains to `matches`, and returns their
    /// count. They ascend, and there is at least one. `buffer` is scratch space.
    #[inline(always)]
    pub fn match_documents(
        self,
        documents: &[u32],
        buffer: &mut Vec<u16>,
        matches: &mut [u32],
    ) -> usize {
        if let Some(bitmap) = self.as_bitmap() {
            return select_indexes(
                documents,
                matches,
                #[inline(always)]
                |group| test_bitmap(bitmap.0, group),
            );
        }
        let ListLayout {
            lower_width,
            sample_shift,
            document_count,
            ..
        } = self.layout;
        // Only an invalid list provides documents outside the part.
        let last = documents[documents.len() - 1].min(document_count - 1);
        let (start, end) = (
            documents[0].min(last) >> sample_shift << sample_shift,
            ((last >> sample_shift) + 1) << sample_shift,
        );
        let first_rank = self.read_sample(start);
        let end_rank = if end < document_count {
            self.read_sample(end)
        } else {
            self.length()
        };
        let posting_count = end_rank.wrapping_sub(first_rank);
        if posting_count > u16::MAX.into() || documents.len() as u32 <= posting_count / LOOKUP_COST
        {
            for &document in documents {
                self.prefetch_document(document);
            }
            return select_indexes(
                documents,
                matches,
                #[inline(always)]
                |group| {
                    test_each(
                        group,
                        #[inline(always)]
                        |document| self.locate_document(document).1,
                    )
                },
            );
        }
        let (lower, width) = (self.get_lower_bits(), u32::from(lower_width));
        let first_bit = first_rank as usize * width as usize;
        let (first_bucket, last_bucket) = (start >> width, last >> width);
        let bucket_count = (last_bucket - first_bucket) as usize + 1;
        let ranks = reserve_values(buffer, 1 + bucket_count + SPARE_VALUE_COUNT);
        let bits = first_bucket + first_rank..last_bucket + 1 + end_rank;
        prefetch_bytes(
            lower,
            first_bit / 8,
            ((posting_count * width / 8) as usize).min(MAX_PREFETCH_BYTES),
        );
        ranks[0] = 0;
        count_ones_before_zeros(self.get_upper_bits(), bits, &mut ranks[1..]);
        let buckets = Buckets {
            first_bucket,
            ranks,
            lower_bits: lower,
            first_bit,
            lower_width: width,
        };
        let is_match = |document| self.locate_document(document).1;
        select_indexes(
            documents,
            matches,
            #[inline(always)]
            |group| buckets.test_documents(group, &is_match),
        )
    }
}

/// A binary search for `expected` among the lower bits of `ranks`, which is not empty.
#[inline(always)]
fn search_bucket(lower: &[u8], width: u8, ranks: Range<u32>, expected: u32) -> (u32, bool) {
    let (mut rank, mut length) = (ranks.start, ranks.end - ranks.start);
    while length > 1 {
        let half = length / 2;
        rank += half * u32::from(unpack_value(lower, width, rank + half) <= expected);
        length -= half;
    }
    let value = unpack_value(lower, width, rank);
    (rank + u32::from(value < expected), value == expected)
}

#[derive(Clone, Copy)]
pub struct Bitmap<'a>(&'a [u8]);

impl<'a> Bitmap<'a> {
    /// Returns the bits, and any bytes after them.
    #[inline(always)]
    pub fn as_bytes(self) -> &'a [u8] {
        self.0
    }

    #[inline(always)]
    pub fn contains(self, document: u32) -> bool {
        self.0.get(document as usize / 8).unwrap_or(&0) >> (document % 8) & 1 == 1
    }

    /// Counts the smaller documents in the sample interval of `document`.
    #[inline(always)]
    fn count_in_interval(self, document: u32) -> u32 {
        let bit_count = document % (1 << BITMAP_SAMPLE_SHIFT);
        let first_bit = (document - bit_count) as usize;
        let mut counts = [0; 1 << BITMAP_SAMPLE_SHIFT >> 6];
        for index in 1..counts.len() {
            counts[index] =
                counts[index - 1] + read_bits(self.0, first_bit + (index - 1) * 64).count_ones();
        }
        let word = read_bits(self.0, document as usize & !63) & create_mask(document % 64);
        counts[bit_count as usize / 64] + word.count_ones()
    }

    /// Decodes the documents in `range` that both bitmaps contain into the start of `buffer`, and
    /// returns their count.
    #[inline(always)]
    pub fn decode_intersection(
        self,
        other: Bitmap<'_>,
        range: Range<u32>,
        buffer: &mut Vec<u32>,
    ) -> usize {
        let output = reserve_values(buffer, range.len() + SPARE_VALUE_COUNT);
        list_common_bits([self.0, other.0], range, output)
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;
    use crate::format::byte_coding::ByteWriter;
    use crate::format::list_layout::ListEncoder;
    use crate::instruction_set::test_instruction_sets;

    #[test]
    fn lookups_and_ranges_equal_those_of_a_sorted_vector() {
        test_instruction_sets(compare_random_lists);
    }

    fn compare_random_lists() {
        let (random, buffer) = (&mut StdRng::seed_from_u64(1), &mut Vec::new());
        for _ in 0..2000 {
            let document_count =
                1 + random.random_range(0..100_000u32) / (1 << random.random_range(0..17));
            // A narrow span gives long buckets, and many empty ones.
            let span = (document_count >> random.random_range(0..8)).max(1);
            let first = random.random_range(0..=document_count - span);
            let draws = 0..=span >> random.random_range(0..12);
            let mut documents = Vec::from_iter(draws.map(|_| first + random.random_range(0..span)));
            documents.sort_unstable();
            documents.dedup();
            let mut writer = ByteWriter::default();
            let padded = [&documents[..], &[u32::MAX; 16]].concat();
            ListEncoder::new(document_count).encode_list(&padded, documents.len(), &mut writer);
            writer.write_bytes(&[0xFF; 64][..random.random_range(8..64)]);
            let list = DocumentList::read_list(
                &mut writer.as_bytes(),
                documents.len() as u32,
                document_count,
            )
            .unwrap();
            let mut others = Vec::new();
            for _ in 0..1 << random.random_range(0..8) {
                others.push(*documents.choose(random).unwrap());
                others.push(first + random.random_range(0..span));
                others.push(random.random_range(0..document_count));
            }
            others.sort_unstable();
            others.dedup();
            let is_match = |&index: &u32| documents.binary_search(&others[index as usize]).is_ok();
            let mut matches = vec![0; others.len()];
            let count = list.match_documents(&others, &mut vec![7; 100], &mut matches);
            assert_eq!(
                matches[..count],
                Vec::from_iter((0..others.len() as u32).filter(is_match))
            );
            for _ in 0..20 {
                let mut bounds = [
                    *documents.choose(random).unwrap(),
                    random.random_range(0..document_count),
                ];
                bounds.sort_unstable();
                for document in bounds {
                    let expected = documents.binary_search(&document);
                    let rank = expected.unwrap_or_else(|rank| rank) as u32;
                    assert_eq!(list.locate_document(document), (rank, expected.is_ok()));
                }
                let range = bounds[0]..bounds[1] + 1;
                let [start, end] = [range.start, range.end]
                    .map(|bound| documents.partition_point(|&other| other < bound));
                assert_eq!(list.decode_range(range, buffer), start as u32..end as u32);
                assert_eq!(buffer[..end - start], documents[start..end]);
            }
        }
    }
}
