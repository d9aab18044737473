//! The size classes in which `auto_index` merges segments.

use std::collections::BTreeMap;

use crate::Manifest;

/// This many segments of one tier merge into one, and each tier's segments have this many times
/// more rows. A row is therefore indexed again about once for each tier.
pub const MERGE_FACTOR: usize = 4;

/// The lowest tier holds the segments below `MERGE_FACTOR` times this row count.
const MIN_TIER_ROW_COUNT: u64 = 4096;

/// Larger segments are never merged: new rows would wait too long, and a rebuild retrains too.
pub const MAX_MERGED_SEGMENT_ROW_COUNT: u64 = 16 << 20;

pub fn compute_merge_tier(row_count: u64) -> u32 {
    (row_count / MIN_TIER_ROW_COUNT)
        .max(1)
        .ilog(MERGE_FACTOR as u64)
}

impl Manifest {
    /// Returns the most segments that one shard of an index has beyond those that merges may leave.
    pub fn count_unmerged_segments(&self) -> u32 {
        let (layout, mut max_count) = (self.compute_layout(), 0);
        for (position, index) in self.indexes.iter().enumerate() {
            let mut tier_counts = BTreeMap::<(u32, u32), usize>::new();
            let mut unmerged_counts = BTreeMap::<u32, u32>::new();
            let segments = index.segments.iter().map(|entry| &entry.segment);
            for (segment, row_count) in segments.zip(layout.count_segment_rows(position)) {
                let key = (segment.shard_index, compute_merge_tier(row_count));
                let tier_count = tier_counts.entry(key).or_default();
                *tier_count += usize::from(row_count <= MAX_MERGED_SEGMENT_ROW_COUNT);
                if *tier_count >= MERGE_FACTOR {
                    let count = unmerged_counts.entry(segment.shard_index).or_default();
                    *count += 1;
                    max_count = max_count.max(*count);
                }
            }
        }
        max_count
    }
}
