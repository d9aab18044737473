//! The fragments of a version, in blocks that versions share.

use std::cmp::Ordering;
use std::hash::{Hash, Hasher};
use std::sync::{Arc, OnceLock};
use std::{fmt, iter, ops, slice};

use stagedex_core::{Fragment, FragmentId};

/// About the square root of a large table's fragment count: a clone copies one pointer for each
/// block, and a change copies one block.
const MAX_BLOCK_LENGTH: usize = 256;

/// Sums over a list of fragments.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct FragmentTotals {
    /// Deleted rows included.
    pub row_count: u64,
    pub live_row_count: u64,
    /// The sum of [`Fragment::column_bytes`].
    pub decoded_bytes: u64,
    /// The `hash_sum` of all deleted rows.
    pub deletion_hash: u64,
}

impl iter::Sum for FragmentTotals {
    fn sum<I: Iterator<Item = Self>>(totals: I) -> Self {
        totals.fold(Self::default(), |left, right| Self {
            row_count: left.row_count + right.row_count,
            live_row_count: left.live_row_count + right.live_row_count,
            decoded_bytes: left.decoded_bytes + right.decoded_bytes,
            deletion_hash: left.deletion_hash.wrapping_add(right.deletion_hash),
        })
    }
}

/// Consecutive entries of a [`FragmentList`]. It is never empty.
#[derive(Clone, Default)]
pub struct Block {
    /// A search among these follows no pointers.
    ids: Vec<FragmentId>,
    fragments: Vec<Arc<Fragment>>,
    totals: OnceLock<FragmentTotals>,
}

impl Block {
    fn get_totals(&self) -> FragmentTotals {
        let totals = self.fragments.iter().map(|fragment| FragmentTotals {
            row_count: fragment.row_count.into(),
            live_row_count: fragment.count_live_rows(),
            decoded_bytes: fragment.column_bytes.iter().sum(),
            deletion_hash: fragment.deletions.as_ref().map_or(0, |it| it.rows.hash_sum),
        });
        *self.totals.get_or_init(|| totals.sum())
    }
}

/// A fragment that two lists do not share.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FragmentChange<'a> {
    pub id: FragmentId,
    pub old: Option<&'a Arc<Fragment>>,
    pub new: Option<&'a Arc<Fragment>>,
}

/// Fragments in ascending order of id. Clones share the blocks that neither has changed.
#[derive(Clone, Default)]
pub struct FragmentList {
    /// Each with a bound on its ids, which is below those of the next block.
    blocks: Vec<(FragmentId, Arc<Block>)>,
    length: usize,
}

type Iter<'a> = iter::FlatMap<
    slice::Iter<'a, (FragmentId, Arc<Block>)>,
    &'a [Arc<Fragment>],
    fn(&'a (FragmentId, Arc<Block>)) -> &'a [Arc<Fragment>],
>;

impl FragmentList {
    pub fn len(&self) -> usize {
        self.length
    }

    pub fn is_empty(&self) -> bool {
        self.length == 0
    }

    pub fn iter(&self) -> Iter<'_> {
        self.blocks.iter().flat_map(|(_, block)| &block.fragments)
    }

    pub fn iterate_range(
        &self,
        ids: ops::Range<FragmentId>,
    ) -> impl DoubleEndedIterator<Item = &Arc<Fragment>> + Clone {
        let bounds = [ids.start, ids.end.max(ids.start)];
        let [first, last] =
            bounds.map(|id| self.blocks.partition_point(|&(max_id, _)| max_id < id));
        let blocks = &self.blocks[first..self.blocks.len().min(last + 1)];
        blocks.iter().flat_map(move |(_, block)| {
            let [start, end] = bounds.map(|bound| block.ids.partition_point(|&id| id < bound));
            &block.fragments[start..end]
        })
    }

    pub fn to_vec(&self) -> Vec<Arc<Fragment>> {
        let mut fragments = Vec::with_capacity(self.length);
        fragments.extend(self.iter().cloned());
        fragments
    }

    pub fn compute_totals(&self) -> FragmentTotals {
        self.blocks
            .iter()
            .map(|(_, block)| block.get_totals())
            .sum()
    }

    pub fn find(&self, id: FragmentId) -> Option<&Arc<Fragment>> {
        let (block_index, index) = self.locate_entry(id)?;
        Some(&self.blocks[block_index].1.fragments[index])
    }

    pub fn find_position(&self, id: FragmentId) -> Option<usize> {
        let (block_index, index) = self.locate_entry(id)?;
        let preceding = self.blocks[..block_index].iter();
        Some(index + preceding.map(|(_, block)| block.ids.len()).sum::<usize>())
    }

    /// The caller must not change the fragment's id.
    pub fn find_mut(&mut self, id: FragmentId) -> Option<&mut Fragment> {
        let (block_index, index) = self.locate_entry(id)?;
        Some(Arc::make_mut(
            &mut self.get_block_mut(block_index).fragments[index],
        ))
    }

    /// Adds `fragment`, or replaces the one with its id.
    pub fn insert(&mut self, fragment: Arc<Fragment>) {
        let id = fragment.id;
        let mut block_index = self.blocks.partition_point(|&(max_id, _)| max_id < id);
        if block_index == self.blocks.len() {
            match self.blocks.last_mut() {
                Some((max_id, block)) if block.ids.len() < MAX_BLOCK_LENGTH => {
                    *max_id = id;
                    block_index -= 1;
                }
                _ => self.blocks.push((id, Arc::default())),
            }
        }
        let block = self.get_block_mut(block_index);
        match block.ids.binary_search(&id) {
            Ok(index) => block.fragments[index] = fragment,
            Err(index) => {
                block.ids.insert(index, id);
                block.fragments.insert(index, fragment);
                if block.ids.len() > MAX_BLOCK_LENGTH {
                    self.split_block(block_index);
                }
                self.length += 1;
            }
        }
    }

    pub fn remove(&mut self, id: FragmentId) {
        let Some((block_index, index)) = self.locate_entry(id) else {
            return;
        };
        self.length -= 1;
        let block = self.get_block_mut(block_index);
        block.ids.remove(index);
        block.fragments.remove(index);
        // The remaining fragments join a neighbor, so that the block count follows the length.
        if block.ids.len() < MAX_BLOCK_LENGTH / 8 {
            let (_, block) = self.blocks.remove(block_index);
            self.length -= block.ids.len();
            self.extend(Arc::unwrap_or_clone(block).fragments);
        }
    }

    /// Calls `update` for each fragment that `is_selected`. It must not change the id.
    pub fn update_fragments(
        &mut self,
        is_selected: impl Fn(&Fragment) -> bool,
        mut update: impl FnMut(&mut Fragment),
    ) {
        let ids = Vec::from_iter(self.iter().filter(|it| is_selected(it)).map(|it| it.id));
        for id in ids {
            self.find_mut(id).into_iter().for_each(&mut update);
        }
    }

    /// Returns the differences from `old` in ascending order of id. It skips the shared blocks.
    pub fn list_changes<'a>(&'a self, old: &'a Self) -> Vec<FragmentChange<'a>> {
        let mut changes = Vec::new();
        let [mut old, mut new] = [old, self].map(|list| Cursor {
            blocks: &list.blocks,
            index: 0,
        });
        loop {
            if let ([(_, left), old_rest @ ..], [(_, right), new_rest @ ..]) =
                (old.blocks, new.blocks)
                && Arc::ptr_eq(left, right)
                && (old.index, new.index) == (0, 0)
            {
                (old.blocks, new.blocks) = (old_rest, new_rest);
                continue;
            }
            let (id, order) = match (old.peek_id(), new.peek_id()) {
                (Some(old_id), Some(new_id)) => (old_id.min(new_id), old_id.cmp(&new_id)),
                (Some(id), None) => (id, Ordering::Less),
                (None, Some(id)) => (id, Ordering::Greater),
                (None, None) => return changes,
            };
            let old = order.is_le().then(|| old.take_fragment());
            let new = order.is_ge().then(|| new.take_fragment());
            if old != new {
                changes.push(FragmentChange { id, old, new });
            }
        }
    }

    /// Returns the index of the block with the fragment `id`, and the fragment's index in it.
    fn locate_entry(&self, id: FragmentId) -> Option<(usize, usize)> {
        let block_index = self.blocks.partition_point(|&(max_id, _)| max_id < id);
        let (_, block) = self.blocks.get(block_index)?;
        Some((block_index, block.ids.binary_search(&id).ok()?))
    }

    fn get_block_mut(&mut self, block_index: usize) -> &mut Block {
        let block = Arc::make_mut(&mut self.blocks[block_index].1);
        block.totals.take();
        block
    }

    fn split_block(&mut self, block_index: usize) {
        let (block, length) = (self.get_block_mut(block_index), MAX_BLOCK_LENGTH / 2);
        let first = Block {
            ids: block.ids.drain(..length).collect(),
            fragments: block.fragments.drain(..length).collect(),
            totals: OnceLock::new(),
        };
        self.blocks
            .insert(block_index, (first.ids[length - 1], Arc::new(first)));
    }
}

struct Cursor<'a> {
    blocks: &'a [(FragmentId, Arc<Block>)],
    /// In the first of `blocks`.
    index: usize,
}

impl<'a> Cursor<'a> {
    fn peek_id(&self) -> Option<FragmentId> {
        Some(self.blocks.first()?.1.ids[self.index])
    }

    fn take_fragment(&mut self) -> &'a Arc<Fragment> {
        let fragments = &self.blocks[0].1.fragments;
        let fragment = &fragments[self.index];
        self.index += 1;
        if self.index == fragments.len() {
            (self.blocks, self.index) = (&self.blocks[1..], 0);
        }
        fragment
    }
}

impl<'a> IntoIterator for &'a FragmentList {
    type Item = &'a Arc<Fragment>;
    type IntoIter = Iter<'a>;

    fn into_iter(self) -> Iter<'a> {
        self.iter()
    }
}

impl Extend<Arc<Fragment>> for FragmentList {
    fn extend<I: IntoIterator<Item = Arc<Fragment>>>(&mut self, fragments: I) {
        fragments.into_iter().for_each(|it| self.insert(it));
    }
}

impl FromIterator<Arc<Fragment>> for FragmentList {
    fn from_iter<I: IntoIterator<Item = Arc<Fragment>>>(fragments: I) -> Self {
        let mut list = Self::default();
        list.extend(fragments);
        list
    }
}

/// Visits each block before `position`.
impl ops::Index<usize> for FragmentList {
    type Output = Arc<Fragment>;

    fn index(&self, position: usize) -> &Arc<Fragment> {
        self.iter()
            .nth(position)
            .expect("position is below the length")
    }
}

impl PartialEq for FragmentList {
    fn eq(&self, other: &Self) -> bool {
        self.length == other.length && self.list_changes(other).is_empty()
    }
}

impl Eq for FragmentList {}

impl Hash for FragmentList {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.length.hash(state);
        self.iter().for_each(|fragment| fragment.hash(state));
    }
}

impl fmt::Debug for FragmentList {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_list().entries(self).finish()
    }
}

#[cfg(test)]
pub(super) mod tests {
    use std::collections::{BTreeMap, BTreeSet};

    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};
    use stagedex_core::MemoryFiles;

    use super::*;

    pub fn create_fragment(id: FragmentId, row_count: u32) -> Arc<Fragment> {
        Arc::new(Fragment {
            id,
            file: MemoryFiles::default().insert(&format!("fragment-{id}"), &[]),
            row_count,
            column_bytes: vec![8],
            deletions: None,
            key_range: None,
            has_sorted_keys: false,
            derived_files: Vec::new(),
        })
    }

    #[test]
    fn list_equals_a_map_after_random_edits() {
        let random = &mut StdRng::seed_from_u64(1);
        let (mut list, mut map) = (FragmentList::default(), BTreeMap::new());
        for step in 0..200 {
            let (old_list, old_map) = (list.clone(), map.clone());
            let (first_id, is_removal) = (random.random_range(0..3000), random.random_bool(0.4));
            for id in first_id..first_id + random.random_range(1..600) {
                if random.random_bool(0.05) != is_removal {
                    list.remove(id);
                    map.remove(&id);
                } else {
                    list.insert(create_fragment(id, step));
                    map.insert(id, create_fragment(id, step));
                }
            }
            assert!(list.iter().eq(map.values()) && old_list.iter().eq(old_map.values()));
            assert_eq!(list.len(), map.len());
            assert!(list.blocks.len() <= 1 + list.len() / (MAX_BLOCK_LENGTH / 8));
            assert_eq!(
                list.find_position(first_id).map(|it| &list[it]),
                map.get(&first_id)
            );
            let range = first_id..first_id + 400;
            assert!(
                list.iterate_range(range.clone())
                    .eq(map.range(range).map(|it| it.1))
            );
            let row_count: u64 = map.values().map(|it| u64::from(it.row_count)).sum();
            assert_eq!(list.compute_totals().row_count, row_count);
            let ids = BTreeSet::from_iter(map.keys().chain(old_map.keys()));
            let changes = ids.into_iter().map(|&id| FragmentChange {
                id,
                old: old_map.get(&id),
                new: map.get(&id),
            });
            let expected = Vec::from_iter(changes.filter(|it| it.old != it.new));
            assert_eq!(list.list_changes(&old_list), expected);
        }
    }
}
