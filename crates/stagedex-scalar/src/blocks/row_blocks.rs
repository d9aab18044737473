//! Divides consecutive fragments into blocks.
//!
//! The hash of a fragment's file decides whether it ends a block, so adding or removing a fragment
//! leaves the other blocks unchanged. Each fragment after the last such end is a block of its own.

use std::ops::Range;
use std::sync::Arc;

use stagedex_core::{Fragment, FragmentSlice};
use stagedex_index::{FragmentSet, compute_object_key, get_deletion_key, get_file_key};

use crate::key_order::KeyOrder;

const MEAN_ROW_COUNT: u64 = 1 << 20;
/// A block ends with the fragment that reaches this.
const MAX_ROW_COUNT: u64 = 2 * MEAN_ROW_COUNT;
/// A smaller fragment counts as this many rows.
const MIN_FRAGMENT_WEIGHT: u64 = MEAN_ROW_COUNT / 256;

/// Its rows are numbered from 0, in the order of their addresses, deleted rows included.
#[derive(Clone)]
pub struct RowBlock {
    /// Identifies the files of the fragments.
    pub key: u128,
    /// Identifies those and their deletions, if there are any.
    pub deletion_key: Option<u128>,
    /// The positions of `fragments` in their [`FragmentSet`].
    pub positions: Range<usize>,
    pub fragments: Arc<[Arc<Fragment>]>,
    pub row_count: u64,
    /// Whether key ranges are unlikely to tell which of the fragments has a key.
    pub has_scattered_keys: bool,
}

pub struct RowBlocks {
    blocks: Vec<RowBlock>,
    /// By the fragment's position, the index of its block and the number of its first row.
    locations: Vec<(u32, u32)>,
    has_scattered_keys: bool,
}

impl RowBlock {
    pub fn create_slices(&self) -> Vec<FragmentSlice> {
        self.fragments.iter().cloned().map(Into::into).collect()
    }
}

impl RowBlocks {
    pub(crate) fn new(set: &FragmentSet) -> Self {
        let fragments = set.fragments();
        let file_keys = Vec::from_iter(fragments.iter().map(|it| get_file_key(&it.file)));
        let (mut ends, mut block_weight) = (vec![0], 0);
        for (position, fragment) in fragments.iter().enumerate() {
            let weight = MIN_FRAGMENT_WEIGHT.max(fragment.row_count.into());
            block_weight += weight;
            if file_keys[position] as u64 % MEAN_ROW_COUNT < weight || block_weight >= MAX_ROW_COUNT
            {
                ends.push(position + 1);
                block_weight = 0;
            }
        }
        ends.extend(ends[ends.len() - 1] + 1..=fragments.len());
        let (mut blocks, mut locations) = (Vec::new(), Vec::new());
        for &[start, end] in ends.array_windows() {
            let (mut row_count, mut unsorted_count) = (0, 0);
            for fragment in &fragments[start..end] {
                locations.push((blocks.len() as u32, row_count as u32));
                row_count += u64::from(fragment.row_count);
                if !KeyOrder::is_likely_sorted(fragment) {
                    unsorted_count += u64::from(fragment.row_count);
                }
            }
            let key = compute_object_key(&file_keys[start..end]);
            let deletions = fragments[start..end].iter().map(|it| it.deletions.as_ref());
            let deletion_keys = Vec::from_iter(deletions.map(|it| it.map(get_deletion_key)));
            let has_deletions = deletion_keys.iter().any(Option::is_some);
            blocks.push(RowBlock {
                key,
                deletion_key: has_deletions.then(|| compute_object_key((key, deletion_keys))),
                positions: start..end,
                fragments: fragments[start..end].into(),
                row_count,
                has_scattered_keys: 2 * unsorted_count > row_count,
            });
        }
        let scattered_blocks = blocks.iter().filter(|block| block.has_scattered_keys);
        let scattered_count: u64 = scattered_blocks.map(|block| block.row_count).sum();
        Self {
            blocks,
            locations,
            has_scattered_keys: scattered_count > set.row_count() / 8,
        }
    }

    /// Whether enough blocks have scattered keys that a search by key ranges visits many fragments.
    pub(crate) fn has_scattered_keys(&self) -> bool {
        self.has_scattered_keys
    }

    pub fn blocks(&self) -> &[RowBlock] {
        &self.blocks
    }

    /// Returns the index of the block of the fragment at `position`, and the number of its first row.
    #[inline]
    pub fn locate_fragment(&self, position: usize) -> (usize, u32) {
        let (block_index, first_row) = self.locations[position];
        (block_index as usize, first_row)
    }

    /// Returns the position of the fragment of `row`, and the row's offset.
    pub fn locate_row(&self, block: &RowBlock, row: u32) -> (usize, u32) {
        let locations = &self.locations[block.positions.clone()];
        let index = locations.partition_point(|&(_, first_row)| first_row <= row) - 1;
        (block.positions.start + index, row - locations[index].1)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use stagedex_core::MemoryFiles;

    use super::*;

    fn list_block_keys(ids: impl Iterator<Item = u32>) -> BTreeSet<u128> {
        let create_fragment = |id: u32| Fragment {
            id,
            file: MemoryFiles::default().insert(&id.to_string(), &[]),
            row_count: 25_000,
            column_bytes: Vec::new(),
            deletions: None,
            key_range: None,
            has_sorted_keys: false,
            derived_files: Vec::new(),
        };
        let blocks = RowBlocks::new(&FragmentSet::new(
            ids.map(create_fragment).map(Arc::new).collect(),
        ));
        blocks.blocks.iter().map(|block| block.key).collect()
    }

    #[test]
    fn changed_fragment_changes_few_blocks() {
        let keys = list_block_keys(0..4000);
        assert!((50..250).contains(&keys.len()), "{} blocks", keys.len());
        assert_eq!(list_block_keys(0..4001).difference(&keys).count(), 1);
        for removed_id in (0..4000).step_by(500) {
            let other_keys = list_block_keys((0..4000).filter(|&id| id != removed_id));
            assert!(other_keys.difference(&keys).count() <= 3);
        }
    }
}
