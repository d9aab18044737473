//! Which fragments a rebuild and `auto_index` rewrite. See `journal/compaction.md`.

use std::sync::Arc;

use roaring::MultiOps;
use stagedex_core::{Fragment, FragmentId, split_by_bytes};
use stagedex_table::{Manifest, find_size_limit, is_lowest_tier};

use crate::merge_policy::{count_segment_rows, list_dominant_segments};
use crate::sharding::{ShardMap, count_live_bytes};

/// In decoded bytes. Writers produce up to 120 MiB. Fragments only shrink afterwards, so with that
/// limit their mean size would be far lower.
const MAX_GROUP_BYTES: u64 = 160 << 20;
const SMALL_FRAGMENT_BYTES: u64 = 32 << 20;
/// Rewriting a larger fragment costs more than its requests do in many rebuilds. One rebuild merges
/// such fragments up to the size that it erases from, or up to `MIN_MERGE_BUDGET_BYTES`.
const TINY_FRAGMENT_BYTES: u64 = 4 << 20;
const MIN_MERGE_BUDGET_BYTES: u64 = 1 << 30;
/// Each source costs a task two requests or more.
const MAX_GROUP_FRAGMENT_COUNT: usize = 256;

/// A fragment that has lost this fraction of its rows is rewritten at once.
const DELETED_ROW_DIVISOR: u64 = 8;

/// Each rebuild also rewrites the oldest fragments with deleted rows, up to this fraction of the
/// table. A rewritten fragment becomes the newest, so no deleted row survives more rebuilds than this.
const ERASURE_REBUILD_COUNT: u64 = 16;

/// Compaction delays the vector index by one task. Merging alone is worth that if it removes this fraction
/// of the fragments, and at least this many.
const MERGE_GAIN_DIVISOR: usize = 4;

/// `auto_index` merges this many tiny fragments of a shard.
const MIN_TINY_FRAGMENT_COUNT: usize = 8;
/// For [`find_size_limit`].
const MAX_FREE_FRAGMENT_BYTES: u64 = 256 << 10;

/// Fragments of one shard, in ascending order of id, whose live rows one task rewrites.
pub(crate) type SourceGroup = Vec<Arc<Fragment>>;

/// With `purge`, the groups have every fragment with a deleted row.
pub(crate) fn select_rebuild_groups(
    fragments: &[Arc<Fragment>],
    shard_map: &mut ShardMap,
    purge: bool,
) -> Vec<SourceGroup> {
    let table_bytes: u64 = fragments.iter().map(|f| count_live_bytes(f)).sum();
    let mut budget_bytes = table_bytes.div_ceil(ERASURE_REBUILD_COUNT);
    let mut merge_budget_bytes = budget_bytes.max(MIN_MERGE_BUDGET_BYTES);
    let mut sources = Vec::new();
    for fragment in fragments {
        let (bytes, row_count) = (count_live_bytes(fragment), u64::from(fragment.row_count));
        let deleted_count = row_count - fragment.count_live_rows();
        let is_due = purge || budget_bytes > 0 || deleted_count * DELETED_ROW_DIVISOR >= row_count;
        if deleted_count > 0 {
            budget_bytes = budget_bytes.saturating_sub(bytes);
        }
        if bytes < TINY_FRAGMENT_BYTES || (deleted_count > 0 && is_due) {
            sources.push(fragment.clone());
        } else if bytes < SMALL_FRAGMENT_BYTES.min(merge_budget_bytes) {
            merge_budget_bytes -= bytes;
            sources.push(fragment.clone());
        }
    }
    let has_deletions = |group: &SourceGroup| group.iter().any(|f| f.deletions.is_some());
    let mut groups = group_sources(&sources, shard_map);
    groups.retain(|group| group.len() > 1 || has_deletions(group));
    let removed_count: usize = groups.iter().map(|group| group.len() - 1).sum();
    let min_removed_count = MERGE_GAIN_DIVISOR.max(fragments.len() / MERGE_GAIN_DIVISOR);
    if removed_count < min_removed_count && !groups.iter().any(has_deletions) {
        groups.clear();
    }
    groups
}

/// Selects only fragments whose segments are all of the lowest tier, which `auto_index` builds again
/// every few appends anyway, and whose ids are at least `first_id`.
pub(crate) fn select_tiny_groups(manifest: &Manifest, first_id: FragmentId) -> Vec<SourceGroup> {
    let layout = manifest.compute_layout();
    let collect_candidates = |(position, index)| {
        let mut ids = layout.collect_uncovered_ids(position);
        for (segment, row_count) in count_segment_rows(manifest, index) {
            if is_lowest_tier(row_count) {
                ids |= &segment.fragment_ids;
            }
        }
        for segment in list_dominant_segments(manifest, index) {
            ids -= &segment.fragment_ids;
        }
        ids
    };
    let ids = manifest
        .indexes
        .iter()
        .enumerate()
        .map(collect_candidates)
        .intersection();
    let fragments = ids
        .range(first_id..)
        .filter_map(|id| manifest.find_fragment(id));
    let sources = Vec::from_iter(
        fragments
            .filter(|it| is_lowest_tier(it.count_live_rows()))
            .cloned(),
    );
    let mut shard_map = ShardMap::new(manifest.count_shards());
    for source in &sources {
        shard_map.insert_fragment(source, layout.find_shard_index(source.id).unwrap_or(0));
    }
    let mut groups = group_sources(&sources, &mut shard_map);
    for group in &mut groups {
        let limit_bytes = find_size_limit(
            group.iter().map(|it| count_live_bytes(it)),
            MAX_FREE_FRAGMENT_BYTES,
        );
        group.retain(|fragment| count_live_bytes(fragment) <= limit_bytes);
    }
    groups.retain(|group| group.len() >= MIN_TINY_FRAGMENT_COUNT);
    groups
}

fn group_sources(sources: &[Arc<Fragment>], shard_map: &mut ShardMap) -> Vec<SourceGroup> {
    let shards = shard_map.group_fragments(sources);
    let chunks = shards
        .iter()
        .flat_map(|shard| shard.fragments.chunks(MAX_GROUP_FRAGMENT_COUNT));
    let groups =
        chunks.flat_map(|chunk| split_by_bytes(chunk, MAX_GROUP_BYTES, |f| count_live_bytes(f)));
    groups.map(<[_]>::to_vec).collect()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use stagedex_core::{DeletionFile, MemoryFiles, RowChecksum};

    use super::*;

    const ROW_BYTES: u64 = 1 << 10;
    const FULL_ROW_COUNT: u32 = 100_000;

    #[derive(Default)]
    struct Table {
        fragments: Vec<Arc<Fragment>>,
        next_id: u32,
    }

    impl Table {
        fn append_fragments(&mut self, count: usize, row_count: u32) {
            for _ in 0..count {
                self.fragments.push(Arc::new(Fragment {
                    id: self.next_id,
                    file: MemoryFiles::default().insert("data", &[]),
                    row_count,
                    column_bytes: vec![u64::from(row_count) * ROW_BYTES],
                    deletions: None,
                    key_range: None,
                    has_sorted_keys: false,
                    derived_files: Vec::new(),
                }));
                self.next_id += 1;
            }
        }

        fn delete_rows(&mut self, index: usize, row_count: u64) {
            let fragment = Arc::make_mut(&mut self.fragments[index]);
            let (file, rows) = (fragment.file.clone(), RowChecksum::default());
            fragment
                .deletions
                .get_or_insert(DeletionFile::new(file, rows))
                .rows
                .row_count += row_count;
        }

        /// Returns the number of rewritten rows.
        fn rebuild(&mut self, purge: bool) -> u64 {
            let mut rewritten_count = 0;
            for group in select_rebuild_groups(&self.fragments, &mut ShardMap::new(1), purge) {
                let row_count: u64 = group.iter().map(|f| f.count_live_rows()).sum();
                self.fragments
                    .retain(|fragment| group.iter().all(|source| source.id != fragment.id));
                self.append_fragments(1, row_count as u32);
                rewritten_count += row_count;
            }
            rewritten_count
        }
    }

    #[test]
    fn year_of_rebuilds_bounds_the_size_the_nightly_work_and_the_age_of_deleted_rows() {
        let mut table = Table::default();
        table.append_fragments(400, FULL_ROW_COUNT);
        let mut first_deletion_nights = BTreeMap::new();
        let mut maximums = [0.0_f64; 4];
        for night in 0..365 {
            table.append_fragments(100, 2000);
            for index in 0..table.fragments.len() {
                table.delete_rows(index, table.fragments[index].count_live_rows() / 250);
                first_deletion_nights
                    .entry(table.fragments[index].id)
                    .or_insert(night);
            }
            let rewritten_count = table.rebuild(false);
            let fragments = &table.fragments;
            let live_count = fragments.iter().map(|f| f.count_live_rows()).sum::<u64>() as f64;
            let stored_count: f64 = fragments.iter().map(|f| f64::from(f.row_count)).sum();
            let oldest = fragments
                .iter()
                .filter_map(|f| first_deletion_nights.get(&f.id))
                .min();
            let figures = [
                stored_count / live_count,
                fragments.len() as f64 / (live_count / f64::from(FULL_ROW_COUNT)),
                rewritten_count as f64 / live_count,
                f64::from(night + 1 - oldest.unwrap()),
            ];
            maximums = std::array::from_fn(|index| maximums[index].max(figures[index]));
        }
        println!("{maximums:?}");
        let [
            byte_ratio,
            fragment_ratio,
            rewritten_fraction,
            survived_rebuild_count,
        ] = maximums;
        assert!(byte_ratio < 1.1 && fragment_ratio < 1.3 && rewritten_fraction < 0.08);
        assert!(survived_rebuild_count < ERASURE_REBUILD_COUNT as f64);
    }

    #[test]
    fn purge_and_many_deletions_exceed_the_nightly_share() {
        for (purge, deleted_count, expected_count) in [
            (false, 1, 2),
            (true, 1, 32),
            (false, 20_000, 32),
            (true, 0, 0),
        ] {
            let mut table = Table::default();
            table.append_fragments(32, FULL_ROW_COUNT);
            for index in (0..32).filter(|_| deleted_count > 0) {
                table.delete_rows(index, deleted_count);
            }
            assert_eq!(
                table.rebuild(purge),
                expected_count * (u64::from(FULL_ROW_COUNT) - deleted_count)
            );
        }
    }

    #[test]
    fn only_a_table_of_tiny_fragments_is_rewritten_whole() {
        for (row_count, expected_count) in [(12_000, 0), (1000, 2_000_000)] {
            let mut table = Table::default();
            table.append_fragments(2000, row_count);
            assert_eq!(table.rebuild(false), expected_count);
        }
    }

    #[test]
    fn few_small_fragments_do_not_delay_a_rebuild() {
        let mut table = Table::default();
        table.append_fragments(100, FULL_ROW_COUNT);
        table.append_fragments(30, 10);
        assert_eq!(table.rebuild(false), 0);
        table.append_fragments(30, 10);
        assert_eq!(table.rebuild(false), 600);
        assert_eq!(table.fragments.len(), 101);
    }
}
