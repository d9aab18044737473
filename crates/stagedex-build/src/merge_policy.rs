//! Which segments `auto_index` merges, with each other and with uncovered fragments.

use std::collections::BTreeMap;
use std::sync::Arc;

use stagedex_core::{Fragment, Segment};
use stagedex_table::{
    Index, Manifest, SegmentSize, find_size_limit, is_lowest_tier, select_shard_merge,
};

use crate::sharding::{ShardFragments, ShardMap, count_live_bytes, fold_shards};

/// For [`find_size_limit`], in decoded bytes of a segment's rows.
const MAX_FREE_SEGMENT_BYTES: u64 = 4 << 20;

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
        let uncovered = SegmentSize {
            row_count: fragments.iter().map(|f| f.count_live_rows()).sum(),
            fragment_count: fragments.len() as u64,
        };
        let sizes = Vec::from_iter(segments.iter().map(|&(segment, row_count)| SegmentSize {
            row_count,
            fragment_count: segment.fragment_ids.len(),
        }));
        for position in select_shard_merge(Some(uncovered), &sizes) {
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
