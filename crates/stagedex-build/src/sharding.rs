//! The choice of each fragment's shard.

use std::collections::BTreeMap;
use std::sync::Arc;

use stagedex_core::{Fragment, FragmentId};
use stagedex_table::Manifest;

/// A rebuild keeps the shards until one exceeds the mean by this fraction and by a fragment, because
/// query nodes load a moved fragment again.
const TOLERANCE_DIVISOR: u64 = 4;

/// The fragments of one segment.
#[derive(Clone, Debug)]
pub(crate) struct ShardFragments {
    pub shard_index: u32,
    /// In ascending order of id.
    pub fragments: Vec<Arc<Fragment>>,
}

impl ShardFragments {
    /// Counts deleted rows too.
    pub fn count_rows(&self) -> u64 {
        self.fragments.iter().map(|f| u64::from(f.row_count)).sum()
    }
}

/// Merges `shards` into those of an index that has `shard_count`, unless it has none. With more, that
/// index could become the one that assigns all fragments to shards.
pub(crate) fn fold_shards(shards: Vec<ShardFragments>, shard_count: u32) -> Vec<ShardFragments> {
    let mut groups = BTreeMap::<u32, Vec<Arc<Fragment>>>::new();
    for ShardFragments {
        shard_index,
        fragments,
    } in shards
    {
        let shard_index = shard_index.checked_rem(shard_count).unwrap_or(shard_index);
        groups.entry(shard_index).or_default().extend(fragments);
    }
    let create_shard = |(shard_index, mut fragments): (u32, Vec<Arc<Fragment>>)| {
        fragments.sort_by_key(|fragment| fragment.id);
        ShardFragments {
            shard_index,
            fragments,
        }
    };
    groups.into_iter().map(create_shard).collect()
}

/// Returns the decoded size of the live rows of `fragment`.
pub(crate) fn count_live_bytes(fragment: &Fragment) -> u64 {
    let bytes: u64 = fragment.column_bytes.iter().sum();
    let live_fraction = fragment.count_live_rows() as f64 / f64::from(fragment.row_count);
    (bytes as f64 * live_fraction).ceil() as u64
}

pub(crate) struct ShardMap {
    shard_indexes: BTreeMap<FragmentId, u32>,
    shard_bytes: Vec<u64>,
    max_fragment_bytes: u64,
}

impl ShardMap {
    /// Returns a map without fragments.
    pub fn new(shard_count: u32) -> Self {
        Self {
            shard_indexes: BTreeMap::new(),
            shard_bytes: vec![0; shard_count.max(1) as usize],
            max_fragment_bytes: 0,
        }
    }

    /// Returns the shards by which query nodes hold `manifest`.
    pub fn from_manifest(manifest: &Manifest) -> Self {
        let mut map = Self::new(manifest.count_shards());
        for (fragment, shard_index) in manifest.fragments.iter().zip(manifest.assign_shards()) {
            map.insert_fragment(fragment, shard_index);
        }
        map
    }

    /// Keeps only the shards' sizes, for fragments whose ids are from another range.
    pub fn without_fragments(mut self) -> Self {
        self.shard_indexes.clear();
        self
    }

    /// Whether a rebuild for `shard_count` shards should keep this map. Unless `is_exact`, up to
    /// twice as many are good enough.
    pub fn is_suitable(&self, shard_count: u32, is_exact: bool) -> bool {
        let (current_count, count) = (self.shard_bytes.len() as u64, u64::from(shard_count));
        let similar_counts = current_count / 2 + 1..=current_count;
        let has_count = count == current_count || (!is_exact && similar_counts.contains(&count));
        let mean_bytes = self.shard_bytes.iter().sum::<u64>() / current_count;
        let max_bytes = mean_bytes + (mean_bytes / TOLERANCE_DIVISOR).max(self.max_fragment_bytes);
        has_count && self.shard_bytes.iter().all(|&bytes| bytes <= max_bytes)
    }

    pub fn count_shards(&self) -> u32 {
        self.shard_bytes.len() as u32
    }

    /// Divides `fragments`, which are those of this map, into `shard_count` equal shards, and moves
    /// few of them to other nodes: the query tier gives shard `i` to the owners of the current shard
    /// `i % self.count_shards()`. Each shard is still a sample of the table.
    pub fn reshard_fragments(&self, fragments: &[Arc<Fragment>], shard_count: u32) -> Self {
        let mut map = Self::new(shard_count);
        let shard_count = map.count_shards();
        let target_bytes = self
            .shard_bytes
            .iter()
            .sum::<u64>()
            .div_ceil(shard_count.into());
        let mut visited_bytes = vec![0; self.shard_bytes.len()];
        for fragment in fragments {
            let parent = self.shard_indexes[&fragment.id] as usize;
            let bytes = count_live_bytes(fragment).max(1);
            visited_bytes[parent] += bytes;
            let progress = visited_bytes[parent] as f64 / self.shard_bytes[parent] as f64;
            let children = map
                .shard_bytes
                .iter()
                .zip(0..)
                .skip(parent % shard_count as usize);
            if let Some((&child_bytes, child)) = children.step_by(self.shard_bytes.len()).min()
                && (child_bytes as f64) < progress * target_bytes as f64
                && child_bytes + bytes <= target_bytes
            {
                map.insert_fragment(fragment, child);
            }
        }
        map.group_fragments(fragments);
        // Fragments of very different sizes can leave a shard empty.
        if map.shard_bytes.contains(&0) {
            map = Self::new(shard_count);
            map.group_fragments(fragments);
        }
        map
    }

    pub fn find_shard(&self, id: FragmentId) -> Option<u32> {
        self.shard_indexes.get(&id).copied()
    }

    /// Whether the maps have the same shards, and each fragment that both have in the same one.
    pub fn agrees_with(&self, other: &Self) -> bool {
        let mut entries = self.shard_indexes.iter();
        self.shard_bytes.len() == other.shard_bytes.len()
            && entries.all(|(&id, &shard_index)| {
                other
                    .find_shard(id)
                    .is_none_or(|index| index == shard_index)
            })
    }

    /// Puts `fragment` in the shard `shard_index`, unless it has a shard.
    pub fn insert_fragment(&mut self, fragment: &Fragment, shard_index: u32) {
        if self.shard_indexes.contains_key(&fragment.id) {
            return;
        }
        self.shard_indexes.insert(fragment.id, shard_index);
        self.add_size(fragment, shard_index);
    }

    /// Counts the bytes of a fragment that has no id yet.
    pub fn add_size(&mut self, fragment: &Fragment, shard_index: u32) {
        let shard_count = self.shard_bytes.len().max(shard_index as usize + 1);
        self.shard_bytes.resize(shard_count, 0);
        let bytes = count_live_bytes(fragment).max(1);
        self.shard_bytes[shard_index as usize] += bytes;
        self.max_fragment_bytes = self.max_fragment_bytes.max(bytes);
    }

    /// Groups `fragments`, which are in ascending order of id, by shard. One that has no shard yet
    /// goes to the smallest, which stripes a series of them: each shard is a sample of the table.
    pub fn group_fragments(&mut self, fragments: &[Arc<Fragment>]) -> Vec<ShardFragments> {
        let mut groups = BTreeMap::<u32, Vec<Arc<Fragment>>>::new();
        for fragment in fragments {
            let shard_index = self
                .find_shard(fragment.id)
                .unwrap_or_else(|| self.find_smallest_shard());
            self.insert_fragment(fragment, shard_index);
            groups
                .entry(shard_index)
                .or_default()
                .push(fragment.clone());
        }
        let create_group = |(shard_index, fragments)| ShardFragments {
            shard_index,
            fragments,
        };
        groups.into_iter().map(create_group).collect()
    }

    fn find_smallest_shard(&self) -> u32 {
        let smallest = self.shard_bytes.iter().zip(0..).min();
        smallest.map_or(0, |(_, shard_index)| shard_index)
    }
}

#[cfg(test)]
mod tests {
    use stagedex_core::MemoryFiles;

    use super::*;

    /// Returns the maps before and after the change to `new_count` shards.
    fn reshard_sizes(sizes: &[u64], old_count: u32, new_count: u32) -> (ShardMap, ShardMap) {
        let create_fragment = |(id, &bytes)| {
            Arc::new(Fragment {
                id,
                file: MemoryFiles::default().insert("fragment", &[]),
                row_count: 1,
                column_bytes: vec![bytes],
                deletions: None,
                key_range: None,
                has_sorted_keys: false,
                derived_files: Vec::new(),
            })
        };
        let fragments = Vec::from_iter((0..).zip(sizes).map(create_fragment));
        let mut old = ShardMap::new(old_count);
        old.group_fragments(&fragments);
        let new = old.reshard_fragments(&fragments, new_count);
        (old, new)
    }

    #[test]
    fn resharding_moves_few_fragments_and_keeps_each_shard_a_sample() {
        let sizes = Vec::from_iter((0..8000).map(|id| 900 + id * 7919 % 200));
        for (old_count, new_count, max_moved_percent) in
            [(12, 24, 1), (12, 6, 1), (12, 13, 9), (60, 64, 8)]
        {
            let (old, new) = reshard_sizes(&sizes, old_count, new_count);
            assert!(new.is_suitable(new_count, true));
            let pairs = old.shard_indexes.values().zip(new.shard_indexes.values());
            let moved_count = pairs
                .filter(|&(old, new)| old % new_count != new % old_count)
                .count();
            assert!(
                100 * moved_count <= max_moved_percent * sizes.len(),
                "{new_count}: {moved_count}"
            );
            for shard_index in 0..new_count {
                let entries = new.shard_indexes.iter().filter(|it| *it.1 == shard_index);
                let (early, late): (Vec<_>, Vec<_>) = entries.partition(|it| *it.0 < 4000);
                assert!(
                    early.len().abs_diff(late.len()) < early.len().min(late.len()),
                    "{new_count}"
                );
            }
        }
    }

    #[test]
    fn resharding_leaves_no_shard_empty() {
        let (_, new) = reshard_sizes(&[1000, 1, 1, 1, 1], 3, 5);
        assert!(!new.shard_bytes.contains(&0));
    }
}
