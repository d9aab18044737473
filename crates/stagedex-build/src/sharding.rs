//! The choice of each fragment's shard.

use std::collections::BTreeMap;
use std::sync::Arc;

use stagedex_core::{Fragment, FragmentId};
use stagedex_table::Manifest;

/// A rebuild keeps the shards until one exceeds the mean by this fraction and by a fragment, or until
/// the query tier asks for this fraction more of them. Query nodes load a moved fragment again.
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

    /// Whether a rebuild for `shard_count` shards should keep this map. Unless `is_exact`, a similar
    /// count is good enough.
    pub fn is_suitable(&self, shard_count: u32, is_exact: bool) -> bool {
        let (current_count, count) = (self.shard_bytes.len() as u64, u64::from(shard_count));
        let similar_counts =
            current_count / 2 + 1..=current_count + current_count / TOLERANCE_DIVISOR;
        let has_count = count == current_count || (!is_exact && similar_counts.contains(&count));
        let mean_bytes = self.shard_bytes.iter().sum::<u64>() / current_count;
        let max_bytes = mean_bytes + (mean_bytes / TOLERANCE_DIVISOR).max(self.max_fragment_bytes);
        has_count && self.shard_bytes.iter().all(|&bytes| bytes <= max_bytes)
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
