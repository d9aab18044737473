//! Row shards: the parts into which the query tier divides a version.
//!
//! A fragment's shard is that of its segment in the index with the most shards, and among those in
//! the oldest. A fragment that no segment covers is assigned by a hash of its path, which unlike
//! its id is known before the commit.

use std::cmp::Reverse;
use std::fmt;
use std::hash::{Hash, Hasher};
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use roaring::RoaringBitmap;
use stagedex_core::{Fragment, FragmentId};
use twox_hash::XxHash3_64;

use crate::{FragmentChange, FragmentList, FragmentTotals, Index, IndexSegment, Manifest};

/// A table without segments is divided into shards of at most this many decoded bytes.
const UNINDEXED_SHARD_BYTES: u64 = 4 << 30;
const MAX_UNINDEXED_SHARD_COUNT: u64 = 64;

/// A set of fragments, and the segments that cover them. It may be empty.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Shard {
    pub totals: FragmentTotals,
    pub fragments: FragmentList,
    /// For each index of the manifest, the segments that cover one of `fragments`. A segment may
    /// also cover fragments of other shards, whose rows a search of this shard must mask.
    pub segments: Vec<Vec<IndexSegment>>,
    fragment_ids: RoaringBitmap,
}

/// The shards of one manifest.
#[derive(Default)]
pub struct ShardLayout {
    fragments: FragmentList,
    fragment_ids: RoaringBitmap,
    indexes: Vec<IndexLayout>,
    /// Positions in `indexes`, in the order in which they assign fragments.
    precedence: Vec<usize>,
    shards: Vec<Arc<Shard>>,
}

#[derive(Default)]
struct IndexLayout {
    coverage: RoaringBitmap,
    segments: Vec<SegmentLayout>,
}

#[derive(Clone)]
struct SegmentLayout {
    entry: IndexSegment,
    /// The shards that have one of the segment's fragments, unless they must be searched again.
    shard_indexes: Option<Arc<[usize]>>,
    live_row_count: OnceLock<u64>,
}

/// The last layout of a family of manifests, from which the next one is derived.
/// It is no part of a manifest's value.
#[derive(Clone, Default)]
pub struct LayoutCache(Arc<Mutex<Arc<ShardLayout>>>);

impl PartialEq for LayoutCache {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl Eq for LayoutCache {}

impl Hash for LayoutCache {
    fn hash<H: Hasher>(&self, _: &mut H) {}
}

impl fmt::Debug for LayoutCache {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("LayoutCache")
    }
}

impl Index {
    /// Returns the largest `shard_index` plus one, or 0 for an index without segments.
    pub fn count_shards(&self) -> u32 {
        let segments = self.segments.iter();
        segments
            .map(|entry| entry.segment.shard_index + 1)
            .max()
            .unwrap_or(0)
    }
}

impl Manifest {
    /// Returns at least 1. Without segments, the count is a power of two that follows from the
    /// table's size, so that appends rarely change it.
    pub fn count_shards(&self) -> u32 {
        let indexed_count = self.indexes.iter().map(Index::count_shards).max();
        indexed_count.filter(|&count| count > 0).unwrap_or_else(|| {
            let bytes = self.fragments.compute_totals().decoded_bytes;
            let count = bytes.div_ceil(UNINDEXED_SHARD_BYTES).next_power_of_two();
            count.min(MAX_UNINDEXED_SHARD_COUNT) as u32
        })
    }

    /// Visits each segment, but only the fragments that differ from the last layout in `layout_cache`.
    pub fn compute_layout(&self) -> Arc<ShardLayout> {
        let previous = self.layout_cache.0.lock().clone();
        if previous.is_layout_of(self) {
            return previous;
        }
        let layout = Arc::new(previous.derive_layout(self));
        *self.layout_cache.0.lock() = layout.clone();
        layout
    }

    /// Returns the shard index of each of `fragments`.
    pub fn assign_shards(&self) -> Vec<u32> {
        let mut assignments = Vec::with_capacity(self.fragments.len());
        for (shard_index, shard) in (0..).zip(self.compute_layout().shards()) {
            assignments.extend(shard.fragment_ids.iter().map(|id| (id, shard_index)));
        }
        assignments.sort_by_key(|&(id, _)| id);
        assignments.into_iter().map(|(_, index)| index).collect()
    }
}

impl ShardLayout {
    pub fn shards(&self) -> &[Arc<Shard>] {
        &self.shards
    }

    pub fn find_shard_index(&self, id: FragmentId) -> Option<u32> {
        let mut shards = self.shards.iter();
        Some(shards.position(|shard| shard.fragment_ids.contains(id))? as u32)
    }

    /// Returns the fragments that no segment of the index at `index_position` covers.
    pub fn collect_uncovered_ids(&self, index_position: usize) -> RoaringBitmap {
        &self.fragment_ids - &self.indexes[index_position].coverage
    }

    /// Iterates over the live row count of each segment of the index at `index_position`.
    pub fn count_segment_rows(&self, index_position: usize) -> impl Iterator<Item = u64> {
        self.indexes[index_position].segments.iter().map(|it| {
            let count_rows = || {
                let ids = it.entry.segment.fragment_ids.iter();
                ids.map(|id| count_live_rows(self.fragments.find(id))).sum()
            };
            *it.live_row_count.get_or_init(count_rows)
        })
    }

    fn is_layout_of(&self, manifest: &Manifest) -> bool {
        let mut indexes = self.indexes.iter().zip(&manifest.indexes);
        self.is_compatible(manifest)
            && indexes
                .all(|(own, other)| own.segments.iter().map(|it| &it.entry).eq(&other.segments))
            && self.fragments == manifest.fragments
    }

    /// Whether a fragment keeps its shard in `manifest` if the shards of its segments are unchanged.
    fn is_compatible(&self, manifest: &Manifest) -> bool {
        self.shards.len() == manifest.count_shards() as usize
            && self.precedence == compute_precedence(manifest)
    }

    fn derive_layout(&self, manifest: &Manifest) -> Self {
        if !self.is_compatible(manifest) {
            let empty = Self {
                indexes: manifest
                    .indexes
                    .iter()
                    .map(|_| IndexLayout::default())
                    .collect(),
                precedence: compute_precedence(manifest),
                shards: vec![Arc::<Shard>::default(); manifest.count_shards() as usize],
                ..Self::default()
            };
            return empty.derive_layout(manifest);
        }
        let changes = manifest.fragments.list_changes(&self.fragments);
        let mut changed_ids = RoaringBitmap::from_iter(changes.iter().map(|change| change.id));
        let mut next = Self {
            fragments: manifest.fragments.clone(),
            fragment_ids: self.fragment_ids.clone(),
            indexes: Vec::new(),
            precedence: self.precedence.clone(),
            shards: self.shards.clone(),
        };
        toggle_ids(&mut next.fragment_ids, &changes);
        for (old, index) in self.indexes.iter().zip(&manifest.indexes) {
            next.indexes
                .push(old.derive_layout(index, self.shards.len(), &mut changed_ids));
        }
        let shard_changes = self.list_shard_changes(&next, manifest, &changed_ids);
        let mut moved_ids = RoaringBitmap::new();
        for (shard, changes) in next.shards.iter_mut().zip(&shard_changes) {
            if !changes.is_empty() {
                moved_ids |= Arc::make_mut(shard).apply_changes(changes);
            }
        }
        for segment in next.indexes.iter_mut().flat_map(|it| &mut it.segments) {
            segment.apply_changes(&shard_changes, &moved_ids);
        }
        next.distribute_segments();
        next
    }

    /// Returns how each shard differs in `next`, the layout of `manifest`. Only `ids` can differ.
    fn list_shard_changes<'a>(
        &'a self,
        next: &Self,
        manifest: &'a Manifest,
        ids: &RoaringBitmap,
    ) -> Vec<Vec<FragmentChange<'a>>> {
        let list_changes = |(old_ids, new_ids): (RoaringBitmap, RoaringBitmap)| {
            let changes = (&old_ids | &new_ids).into_iter().map(|id| FragmentChange {
                id,
                old: self.fragments.find(id).filter(|_| old_ids.contains(id)),
                new: manifest.fragments.find(id).filter(|_| new_ids.contains(id)),
            });
            changes.filter(|change| change.old != change.new).collect()
        };
        let groups = self.group_ids(ids).into_iter().zip(next.group_ids(ids));
        groups.map(list_changes).collect()
    }

    /// Returns those of `ids` that belong to each shard. It does not read the content of `shards`.
    fn group_ids(&self, ids: &RoaringBitmap) -> Vec<RoaringBitmap> {
        let mut groups = vec![RoaringBitmap::new(); self.shards.len()];
        let mut remaining_ids = ids & &self.fragment_ids;
        for index in self
            .precedence
            .iter()
            .map(|&position| &self.indexes[position])
        {
            for segment in index.segments.iter().map(|it| &it.entry.segment) {
                if have_overlapping_ranges(&remaining_ids, &segment.fragment_ids) {
                    groups[segment.shard_index as usize] |= &remaining_ids & &segment.fragment_ids;
                }
            }
            remaining_ids -= &index.coverage;
        }
        for fragment in remaining_ids
            .iter()
            .filter_map(|id| self.fragments.find(id))
        {
            let hash = XxHash3_64::oneshot(fragment.file.path.as_bytes());
            groups[(hash % self.shards.len() as u64) as usize].insert(fragment.id);
        }
        groups
    }

    /// Sets each missing [`SegmentLayout::shard_indexes`], and [`Shard::segments`].
    fn distribute_segments(&mut self) {
        let mut lists = vec![vec![Vec::new(); self.indexes.len()]; self.shards.len()];
        for (position, index) in self.indexes.iter_mut().enumerate() {
            for SegmentLayout {
                entry,
                shard_indexes,
                ..
            } in &mut index.segments
            {
                let (ids, own_index) = (
                    &entry.segment.fragment_ids,
                    entry.segment.shard_index as usize,
                );
                let find_shards = || {
                    let mut missing_count = ids.intersection_len(&self.fragment_ids);
                    let mut found = Vec::new();
                    for index in (own_index..self.shards.len()).chain(0..own_index) {
                        if missing_count > 0
                            && let count @ 1.. =
                                ids.intersection_len(&self.shards[index].fragment_ids)
                        {
                            missing_count -= count;
                            found.push(index);
                        }
                    }
                    found.into()
                };
                for &shard_index in shard_indexes.get_or_insert_with(find_shards).iter() {
                    lists[shard_index][position].push(entry.clone());
                }
            }
        }
        for (shard, segments) in self.shards.iter_mut().zip(lists) {
            if shard.segments != segments {
                Arc::make_mut(shard).segments = segments;
            }
        }
    }
}

impl Shard {
    /// Returns the ids that it added or removed.
    fn apply_changes(&mut self, changes: &[FragmentChange<'_>]) -> RoaringBitmap {
        for change in changes {
            match change.new {
                Some(fragment) => self.fragments.insert(fragment.clone()),
                None => self.fragments.remove(change.id),
            }
        }
        self.totals = self.fragments.compute_totals();
        toggle_ids(&mut self.fragment_ids, changes)
    }
}

impl IndexLayout {
    /// Adds to `changed_ids` each id that `index` assigns to another shard than `self` does.
    fn derive_layout(
        &self,
        index: &Index,
        shard_count: usize,
        changed_ids: &mut RoaringBitmap,
    ) -> Self {
        // The segments of an index are disjoint, so an id that keeps its shard is toggled twice.
        let mut toggled_ids = vec![RoaringBitmap::new(); shard_count];
        let mut toggle_segment = |IndexSegment { segment, .. }: &IndexSegment| {
            toggled_ids[segment.shard_index as usize] ^= &segment.fragment_ids;
        };
        let mut entries = index.segments.iter().peekable();
        let mut segments = Vec::with_capacity(index.segments.len());
        for old in &self.segments {
            match entries.next_if_eq(&&old.entry) {
                Some(entry) => segments.push(SegmentLayout {
                    entry: entry.clone(),
                    ..old.clone()
                }),
                None => toggle_segment(&old.entry),
            }
        }
        for entry in entries {
            toggle_segment(entry);
            segments.push(SegmentLayout {
                entry: entry.clone(),
                shard_indexes: None,
                live_row_count: OnceLock::new(),
            });
        }
        let mut coverage = self.coverage.clone();
        for ids in toggled_ids.iter().filter(|ids| !ids.is_empty()) {
            coverage ^= ids;
            *changed_ids |= ids;
        }
        Self { coverage, segments }
    }
}

impl SegmentLayout {
    /// `moved_ids` are the fragments that a shard has gained or lost.
    fn apply_changes(
        &mut self,
        shard_changes: &[Vec<FragmentChange<'_>>],
        moved_ids: &RoaringBitmap,
    ) {
        let ids = &self.entry.segment.fragment_ids;
        if have_overlapping_ranges(ids, moved_ids) && !ids.is_disjoint(moved_ids) {
            (self.shard_indexes, self.live_row_count) = (None, OnceLock::new());
        }
        if let (Some(shard_indexes), Some(row_count)) =
            (&self.shard_indexes, self.live_row_count.get_mut())
        {
            let changes = shard_indexes
                .iter()
                .flat_map(|&index| &shard_changes[index]);
            for change in changes.filter(|change| ids.contains(change.id)) {
                *row_count = *row_count + count_live_rows(change.new) - count_live_rows(change.old);
            }
        }
    }
}

fn compute_precedence(manifest: &Manifest) -> Vec<usize> {
    let mut positions = Vec::from_iter(0..manifest.indexes.len());
    positions.sort_by_cached_key(|&position| {
        let index = &manifest.indexes[position];
        (Reverse(index.count_shards()), index.creation_version)
    });
    positions
}

/// Applies the additions and removals of `changes` to `ids`, and returns their ids.
fn toggle_ids(ids: &mut RoaringBitmap, changes: &[FragmentChange<'_>]) -> RoaringBitmap {
    let toggles = changes
        .iter()
        .filter(|it| it.old.is_some() != it.new.is_some());
    let toggled_ids = RoaringBitmap::from_iter(toggles.map(|change| change.id));
    *ids ^= &toggled_ids;
    toggled_ids
}

/// Spares most intersections with the few ids that an append changes.
fn have_overlapping_ranges(left: &RoaringBitmap, right: &RoaringBitmap) -> bool {
    left.min() <= right.max() && right.min() <= left.max()
}

fn count_live_rows(fragment: Option<&Arc<Fragment>>) -> u64 {
    fragment.map_or(0, |fragment| fragment.count_live_rows())
}

#[cfg(test)]
mod tests;
