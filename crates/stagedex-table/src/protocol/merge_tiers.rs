//! Which segments of a shard merge, by their sizes. See `journal/appended-segments.md`.

use std::collections::BTreeMap;

use crate::Manifest;

/// A merge starts once a shard has this many segments besides a largest one that it would keep. Each
/// tier's segments have this many times more rows.
pub const MERGE_FACTOR: usize = 4;

/// The lowest tier holds the segments below `MERGE_FACTOR` times this row count.
const MIN_TIER_ROW_COUNT: u64 = 4096;

/// Larger segments are never merged: new rows would wait too long, and a rebuild retrains too.
pub const MAX_MERGED_SEGMENT_ROW_COUNT: u64 = 16 << 20;

/// Each fragment costs a merge two requests or more, which take as long as indexing this many rows.
const FRAGMENT_ROW_COUNT: u64 = 1024;

/// Of a segment, or of the uncovered fragments of a shard.
#[derive(Clone, Copy, Default)]
pub struct SegmentSize {
    /// Without deleted rows.
    pub row_count: u64,
    pub fragment_count: u64,
}

impl SegmentSize {
    /// In rows.
    pub fn compute_merge_cost(self) -> u64 {
        let fragment_count = self.fragment_count.min(self.row_count);
        self.row_count.max(fragment_count * FRAGMENT_ROW_COUNT)
    }
}

pub fn compute_merge_tier(row_count: u64) -> u32 {
    (row_count / MIN_TIER_ROW_COUNT)
        .max(1)
        .ilog(MERGE_FACTOR as u64)
}

pub fn is_lowest_tier(row_count: u64) -> bool {
    compute_merge_tier(row_count) == 0
}

/// Returns the largest of `sizes` that a merge of them may include. An item of over `max_free_size`
/// needs smaller ones of at least its size in total, or every few appended rows would leave a copy of it.
pub fn find_size_limit(sizes: impl Iterator<Item = u64>, max_free_size: u64) -> u64 {
    let mut sizes = Vec::from_iter(sizes);
    sizes.sort_unstable();
    let (mut limit, mut smaller_size) = (max_free_size, 0);
    for size in sizes {
        if size <= smaller_size {
            limit = limit.max(size);
        }
        smaller_size += size;
    }
    limit
}

/// Returns the indexes in `row_counts` of the segments of one shard to merge with each other and with
/// `new_row_count` uncovered rows.
///
/// Above the lowest tier, a merge at least doubles the size of a row's segment. That bounds both the
/// repeated work and the remaining segments by the logarithm of the appended rows.
fn select_merged_segments(new_row_count: u64, row_counts: &[u64]) -> Vec<usize> {
    let new_size = (new_row_count > 0).then_some(new_row_count);
    let sizes = || row_counts.iter().copied().chain(new_size);
    let lowest_sizes = || sizes().filter(|&size| is_lowest_tier(size));
    let max_free_size = lowest_sizes()
        .max()
        .filter(|_| lowest_sizes().count() >= MERGE_FACTOR);
    let limit = find_size_limit(
        sizes().filter(|&size| size <= MAX_MERGED_SEGMENT_ROW_COUNT),
        max_free_size.unwrap_or(0),
    );
    let keeps_largest = row_counts.iter().any(|&size| size > limit);
    if sizes().count() < MERGE_FACTOR + usize::from(keeps_largest)
        || sizes().filter(|&size| size <= limit).count() < 2
    {
        return Vec::new();
    }
    Vec::from_iter((0..row_counts.len()).filter(|&index| row_counts[index] <= limit))
}

/// Returns the indexes in `segments`, which are those of one shard, to merge with each other and with
/// the `uncovered` fragments.
///
/// It applies [`select_merged_segments`] to their rows, and again to the cost of the selected ones. No
/// compaction runs during a build, so a segment of few rows may have any number of fragments.
pub fn select_shard_merge(uncovered: Option<SegmentSize>, segments: &[SegmentSize]) -> Vec<usize> {
    let row_counts = Vec::from_iter(segments.iter().map(|it| it.row_count));
    let mut costs = vec![u64::MAX; segments.len()];
    for index in select_merged_segments(uncovered.map_or(0, |it| it.row_count), &row_counts) {
        costs[index] = segments[index].compute_merge_cost();
    }
    select_merged_segments(uncovered.map_or(0, SegmentSize::compute_merge_cost), &costs)
}

impl Manifest {
    /// Returns the most segments that one shard of an index has beyond those that merges may leave.
    pub fn count_unmerged_segments(&self) -> u32 {
        let (layout, mut shards) = (self.compute_layout(), BTreeMap::<_, Vec<_>>::new());
        for (position, index) in self.indexes.iter().enumerate() {
            let segments = index.segments.iter().map(|entry| &entry.segment);
            for (segment, row_count) in segments.zip(layout.count_segment_rows(position)) {
                let key = (position, segment.shard_index);
                let size = SegmentSize {
                    row_count,
                    fragment_count: segment.fragment_ids.len(),
                };
                shards.entry(key).or_default().push(size);
            }
        }
        let counts = shards.values().map(|it| select_shard_merge(None, it).len());
        counts.max().unwrap_or(0).saturating_sub(MERGE_FACTOR - 1) as u32
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BASE_ROW_COUNT: u64 = 28_000_000;

    /// Merges after each append to one shard. Returns the most segments that remained besides the
    /// first, and how often the mean row was indexed again.
    fn simulate_appends(append_sizes: &[u64], has_own_segments: bool) -> (usize, f64) {
        let (mut row_counts, mut max_count, mut indexed_row_count) = (vec![BASE_ROW_COUNT], 0, 0);
        for mut row_count in append_sizes.iter().copied() {
            if has_own_segments {
                row_counts.push(std::mem::take(&mut row_count));
            }
            for index in select_merged_segments(row_count, &row_counts)
                .into_iter()
                .rev()
            {
                row_count += row_counts.remove(index);
            }
            indexed_row_count += row_count;
            row_counts.extend((row_count > 0).then_some(row_count));
            max_count = max_count.max(row_counts.len() - 1);
            assert!(
                select_merged_segments(0, &row_counts).is_empty(),
                "{row_counts:?}"
            );
        }
        assert_eq!(row_counts[0], BASE_ROW_COUNT);
        let appended_row_count: u64 = append_sizes.iter().sum();
        (
            max_count,
            indexed_row_count as f64 / appended_row_count as f64,
        )
    }

    #[test]
    fn merging_bounds_segments_and_repeated_work() {
        for has_own_segments in [false, true] {
            let (segment_count, repeat_count) = simulate_appends(&[1000; 10_000], has_own_segments);
            println!("{segment_count} {repeat_count}");
            assert!(segment_count <= 14 && repeat_count <= 10.0);
        }
    }

    #[test]
    fn appends_during_one_rebuild_leave_three_segments() {
        let mut append_sizes = [25_000, 25_000, 11_875].repeat(4);
        append_sizes.insert(8, 208_000);
        let (segment_count, repeat_count) = simulate_appends(&append_sizes, true);
        println!("{segment_count} {repeat_count}");
        assert!(segment_count <= 3 && repeat_count <= 3.0);
    }

    #[test]
    fn large_item_is_merged_only_with_as_many_other_bytes() {
        const LARGE: u64 = 40;
        let find_limit = |sizes: &[u64]| find_size_limit(sizes.iter().copied(), 10);
        assert_eq!(find_limit(&[LARGE, 1, 1, 1]), 10);
        assert_eq!(find_limit(&[LARGE, LARGE / 2, LARGE / 2]), LARGE);
        assert_eq!(find_limit(&[4 * LARGE, LARGE, LARGE]), LARGE);
    }

    #[test]
    fn small_segments_do_not_rewrite_a_large_one() {
        assert!(select_merged_segments(0, &[1_000_000, 1, 1, 1]).is_empty());
        assert_eq!(
            select_merged_segments(0, &[1_000_000, 1, 1, 1, 1]),
            [1, 2, 3, 4]
        );
    }

    #[test]
    fn many_fragments_exclude_their_segment_and_include_no_other() {
        let select_merge = |sizes: &[(u64, u64)]| {
            let sizes = sizes
                .iter()
                .map(|&(row_count, fragment_count)| SegmentSize {
                    row_count,
                    fragment_count,
                });
            select_shard_merge(None, &Vec::from_iter(sizes))
        };
        assert_eq!(
            select_merge(&[(17_000, 1), (15, 15), (1, 1), (1, 1), (1, 1)]),
            [1, 2, 3, 4]
        );
        assert_eq!(
            select_merge(&[(17_000, 1), (99, 99), (1, 1), (1, 1), (1, 1)]),
            [2, 3, 4]
        );
    }

    #[test]
    fn single_segment_is_not_merged_with_itself() {
        assert!(select_merged_segments(0, &[0, 20_000, 50_000, 100_000, 200_000]).is_empty());
    }
}
