//! The inverse of a scalar segment: the position of each row in the segment's order of values.
//!
//! The rows that pass a test are ranges of positions. A search can therefore test a row at once,
//! and never pays for the matches that it does not visit.
//!
//! A row's bucket is a coarse form of its value, in one byte. All parts share the boundaries of the
//! buckets, so the rows that pass a selective test are in few buckets.

use std::ops::{Range, RangeInclusive};

use stagedex_core::{FileSource, FragmentId, Result, RowAddress, Segment};

use crate::Filter;
use crate::filter::{Predicate, Test};
use crate::index::Part;
use crate::value::Value;

/// The rank of a row that the segment lacks.
const NO_RANK: u32 = u32::MAX;
/// The last bucket holds the null rows.
const BUCKET_COUNT: usize = 256;
const SAMPLES_PER_BUCKET: usize = 16;

pub struct SegmentRanks {
    first_fragment_id: FragmentId,
    /// The rank of each row of each fragment id from the first, up to the last indexed row.
    fragments: Vec<Vec<u32>>,
    /// The first rank of each bucket of each part, followed by the row count.
    bucket_starts: Vec<u32>,
}

impl SegmentRanks {
    /// `segment` must have fewer than `u32::MAX` rows.
    pub fn compute(segment: &Segment, files: &dyn FileSource) -> Result<Self> {
        let (ids, parts) = (
            &segment.fragment_ids,
            Part::open_all(&segment.files, files)?,
        );
        let first_fragment_id = ids.min().unwrap_or(0);
        let id_count = ids.max().map_or(0, |id| id - first_fragment_id + 1);
        let mut fragments = vec![Vec::new(); id_count as usize];
        let (boundaries, mut bucket_starts) = (choose_boundaries(&parts)?, vec![0]);
        for part in &parts {
            let first_rank = bucket_starts[bucket_starts.len() - 1];
            part.visit_span_ranks(first_rank, NO_RANK, |id, offset, span_ranks| {
                if let Some(ranks) = fragments.get_mut(id.wrapping_sub(first_fragment_id) as usize)
                {
                    ranks.resize(ranks.len().max(offset + span_ranks.len()), NO_RANK);
                    ranks[offset..][..span_ranks.len()].copy_from_slice(span_ranks);
                }
            })?;
            let mut start = 0;
            for index in 0..BUCKET_COUNT - 1 {
                start = part.count_rows_below(boundaries.get(index))?.max(start);
                bucket_starts.push(first_rank + start);
            }
            bucket_starts.push(first_rank + part.row_count());
        }
        fragments.iter_mut().for_each(Vec::shrink_to_fit);
        Ok(Self {
            first_fragment_id,
            fragments,
            bucket_starts,
        })
    }

    pub fn row_count(&self) -> u32 {
        self.bucket_starts[self.bucket_starts.len() - 1]
    }

    pub fn heap_bytes(&self) -> usize {
        let lists = self.fragments.iter().chain([&self.bucket_starts]);
        lists
            .map(|list| size_of_val(list) + size_of_val(&list[..]))
            .sum()
    }

    /// Returns the rank of a row, which is in no range of ranks if the segment lacks the row.
    #[inline]
    pub fn get_rank(&self, address: RowAddress) -> u32 {
        let index = address.fragment_id().wrapping_sub(self.first_fragment_id);
        let ranks = self.fragments.get(index as usize);
        *ranks
            .and_then(|ranks| ranks.get(address.offset() as usize))
            .unwrap_or(&NO_RANK)
    }

    fn get_bucket(&self, rank: u32) -> u8 {
        (self.bucket_starts.partition_point(|&start| start <= rank) - 1) as u8
    }

    /// Returns the bucket of each row. That of a row which the segment lacks is arbitrary.
    pub fn list_buckets(&self, addresses: impl Iterator<Item = RowAddress>) -> Vec<u8> {
        // In a loop of their own, the cache misses overlap.
        let ranks = Vec::from_iter(addresses.map(|address| self.get_rank(address)));
        ranks.iter().map(|&rank| self.get_bucket(rank)).collect()
    }

    /// Returns buckets that hold all of `ranges`, which are from [`ColumnTest::find_ranks`], and the
    /// number of rows in them.
    pub fn find_buckets(&self, ranges: &[Range<u32>]) -> (RangeInclusive<u8>, u32) {
        let (mut first, mut last) = (u8::MAX, 0);
        for range in ranges.iter().filter(|range| !range.is_empty()) {
            first = first.min(self.get_bucket(range.start));
            last = last.max(self.get_bucket(range.end - 1));
        }
        let parts = self
            .bucket_starts
            .windows(BUCKET_COUNT + 1)
            .step_by(BUCKET_COUNT);
        let counts = parts
            .map(|starts| starts[usize::from(last) + 1].saturating_sub(starts[usize::from(first)]));
        (first..=last, counts.sum())
    }
}

/// Returns the smallest value of each bucket but the first and the last, for about equal sizes.
fn choose_boundaries<'p>(parts: &'p [Part<'_>]) -> Result<Vec<Value<'p>>> {
    let row_count: usize = parts.iter().map(|part| part.row_count() as usize).sum();
    let stride = (row_count / (BUCKET_COUNT * SAMPLES_PER_BUCKET)).max(1);
    let mut samples = Vec::new();
    for part in parts {
        for position in (0..part.row_count()).step_by(stride) {
            samples.extend(part.find_value_at(position)?);
        }
    }
    samples.sort_unstable();
    let get_sample = |bucket| {
        samples
            .get(bucket * samples.len() / (BUCKET_COUNT - 1))
            .cloned()
    };
    Ok((1..BUCKET_COUNT - 1).filter_map(get_sample).collect())
}

/// A filter that is one test of one column.
pub struct ColumnTest<'a> {
    pub column: &'a str,
    test: &'a Test,
}

impl Filter {
    pub fn to_column_test(&self) -> Option<ColumnTest<'_>> {
        let mut predicate = &self.root;
        while let Predicate::All(operands) | Predicate::Any(operands) = predicate
            && let [operand] = &operands[..]
        {
            predicate = operand;
        }
        let Predicate::Column(index, test) = predicate else {
            return None;
        };
        let column = self.columns()[*index];
        Some(ColumnTest { column, test })
    }
}

impl ColumnTest<'_> {
    /// Returns the ranks of the rows that pass, as ascending and disjoint ranges.
    pub fn find_ranks(&self, segment: &Segment, files: &dyn FileSource) -> Result<Vec<Range<u32>>> {
        let (mut ranges, mut first_rank) = (Vec::new(), 0);
        for part in Part::open_without_rows(&segment.files, files)? {
            let shift = |range: Range<u32>| first_rank + range.start..first_rank + range.end;
            ranges.extend(part.find_positions(self.test)?.into_iter().map(shift));
            first_rank += part.row_count();
        }
        Ok(ranges)
    }
}
