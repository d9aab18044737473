//! Which segments `auto_index` merges, with each other and with uncovered fragments.

use std::collections::BTreeMap;
use std::sync::Arc;

use stagedex_core::{Fragment, Segment};
use stagedex_table::{
    Index, MAX_MERGED_SEGMENT_ROW_COUNT, MERGE_FACTOR, Manifest, compute_merge_tier,
};

use crate::sharding::{ShardFragments, ShardMap, count_live_bytes, fold_shards};

/// For [`find_size_limit`], in decoded bytes of a segment's rows.
const MAX_FREE_SEGMENT_BYTES: u64 = 4 << 20;

/// Returns the largest of `sizes` that a merge of them may include. An item of over `max_free_bytes`
/// needs at least as many other bytes, or every few appended rows would leave a retained copy of it.
pub(crate) fn find_size_limit(sizes: impl Iterator<Item = u64>, max_free_bytes: u64) -> u64 {
    let mut sizes = Vec::from_iter(sizes);
    sizes.sort_unstable();
    let (mut limit_bytes, mut smaller_bytes) = (max_free_bytes, 0);
    for bytes in sizes {
        if bytes <= smaller_bytes {
            limit_bytes = limit_bytes.max(bytes);
        }
        smaller_bytes += bytes;
    }
    limit_bytes
}

/// Returns the segments of the lowest tier that are too large for a merge with the others of their shard.
pub(crate) fn list_dominant_segments<'a>(
    manifest: &Manifest,
    index: &'a Index,
) -> Vec<&'a Segment> {
    let mut shards = BTreeMap::<u32, Vec<(&Segment, u64)>>::new();
    for (segment, row_count) in count_segment_rows(manifest, index) {
        if is_lowest_tier(row_count) {
            let sizes = iterate_live_fragments(manifest, segment).map(|it| count_live_bytes(it));
            let segments = shards.entry(segment.shard_index).or_default();
            segments.push((segment, sizes.sum()));
        }
    }
    let select_dominant = |segments: Vec<(&'a Segment, u64)>| {
        let limit_bytes = find_size_limit(
            segments.iter().map(|&(_, bytes)| bytes),
            MAX_FREE_SEGMENT_BYTES,
        );
        let segments = segments.into_iter();
        segments.filter_map(move |(segment, bytes)| (bytes > limit_bytes).then_some(segment))
    };
    shards.into_values().flat_map(select_dominant).collect()
}

pub(crate) fn is_lowest_tier(row_count: u64) -> bool {
    compute_merge_tier(row_count) == 0
}

/// Returns the positions in `row_counts` of the segments to merge with each other and with
/// `new_row_count` uncovered rows.
fn select_merged_segments(mut new_row_count: u64, row_counts: &[u64]) -> Vec<usize> {
    let (mut merged, mut smaller) = (Vec::new(), Vec::new());
    for tier in 0..=compute_merge_tier(MAX_MERGED_SEGMENT_ROW_COUNT) {
        let is_peer = |position: &usize| {
            let row_count = row_counts[*position];
            row_count <= MAX_MERGED_SEGMENT_ROW_COUNT && compute_merge_tier(row_count) == tier
        };
        let peers: Vec<usize> = (0..row_counts.len()).filter(is_peer).collect();
        let has_new_segment = new_row_count > 0 && compute_merge_tier(new_row_count) >= tier;
        let is_full = peers.len() + usize::from(has_new_segment) >= MERGE_FACTOR;
        smaller.extend(peers);
        if is_full {
            new_row_count += smaller.iter().map(|&peer| row_counts[peer]).sum::<u64>();
            merged.append(&mut smaller);
        }
    }
    merged
}

pub(crate) fn iterate_live_fragments<'a>(
    manifest: &'a Manifest,
    segment: &'a Segment,
) -> impl Iterator<Item = &'a Arc<Fragment>> {
    segment
        .fragment_ids
        .iter()
        .filter_map(|id| manifest.find_fragment(id))
}

/// Returns each segment of `index`, which is one of `manifest`, with its live row count.
pub(crate) fn count_segment_rows<'a>(
    manifest: &Manifest,
    index: &'a Index,
) -> Vec<(&'a Segment, u64)> {
    let layout = manifest.compute_layout();
    let row_counts = layout.count_segment_rows(manifest.locate_index(index));
    index
        .segments
        .iter()
        .map(|entry| &*entry.segment)
        .zip(row_counts)
        .collect()
}

/// Returns the fragments of the next segment of `index`, for each shard that needs one.
/// `shard_count` is that of the committed index.
pub(crate) fn select_fragments(
    manifest: &Manifest,
    index: &Index,
    shard_count: u32,
    shard_map: &mut ShardMap,
) -> Vec<ShardFragments> {
    let mut shards = BTreeMap::<u32, (Vec<Arc<Fragment>>, Vec<(&Segment, u64)>)>::new();
    let uncovered = manifest.list_uncovered_fragments(index);
    for group in fold_shards(shard_map.group_fragments(&uncovered), shard_count) {
        shards.insert(group.shard_index, (group.fragments, Vec::new()));
    }
    let dominant_segments = list_dominant_segments(manifest, index);
    for (segment, row_count) in count_segment_rows(manifest, index) {
        if !dominant_segments
            .iter()
            .any(|it| std::ptr::eq(*it, segment))
        {
            let (_, segments) = shards.entry(segment.shard_index).or_default();
            segments.push((segment, row_count));
        }
    }
    let mut selection = Vec::new();
    for (shard_index, (mut fragments, segments)) in shards {
        let uncovered_row_count = fragments.iter().map(|f| f.count_live_rows()).sum();
        let row_counts = Vec::from_iter(segments.iter().map(|&(_, row_count)| row_count));
        for position in select_merged_segments(uncovered_row_count, &row_counts) {
            fragments.extend(iterate_live_fragments(manifest, segments[position].0).cloned());
        }
        if !fragments.is_empty() {
            fragments.sort_unstable_by_key(|fragment| fragment.id);
            selection.push(ShardFragments {
                shard_index,
                fragments,
            });
        }
    }
    selection
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn merging_bounds_segments_and_repeated_work() {
        let (append_count, append_row_count) = (10_000, 1000);
        for has_own_segments in [false, true] {
            let mut row_counts = vec![100_000_000];
            let mut indexed_row_count = 0;
            for _ in 0..append_count {
                let mut row_count = append_row_count;
                if has_own_segments {
                    row_counts.push(std::mem::take(&mut row_count));
                }
                let mut merged = select_merged_segments(row_count, &row_counts);
                merged.sort_unstable();
                for position in merged.into_iter().rev() {
                    row_count += row_counts.remove(position);
                }
                indexed_row_count += row_count;
                row_counts.extend((row_count > 0).then_some(row_count));
                assert!(row_counts.len() <= 20, "{row_counts:?}");
                assert!(
                    select_merged_segments(0, &row_counts).is_empty(),
                    "{row_counts:?}"
                );
            }
            assert_eq!(row_counts[0], 100_000_000);
            assert!(indexed_row_count <= 10 * append_count * append_row_count);
        }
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
}
