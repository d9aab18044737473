//! Splits an index into a few shards, each of which a replica set of nodes holds.
//!
//! A query asks one node of each set. The number of sets depends only on the size of the index, so
//! further nodes add replicas and do not widen the fan-out. See `journal/query-replica-sets.md`.

use std::cmp::Reverse;

use stagedex_core::FileRef;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::placement::Owner;

/// A set takes no file that would exceed its even share by more than one part in this many, unless
/// no set has room. Each file that this bound moves is loaded only once its segment is finished.
const SHARE_SLACK_DIVISOR: u64 = 8;

pub(super) struct ReplicaSets {
    /// The members of each set.
    pub nodes: Vec<Vec<Owner>>,
}

fn compute_weight(set: usize, seed: u64) -> u64 {
    xxh3_64_with_seed(&(set as u64).to_le_bytes(), seed)
}

impl ReplicaSets {
    /// Divides `nodes`, each with its seed, evenly. A change of one member moves few others.
    /// Returns `None` if a set would be empty.
    pub fn new(nodes: &[(Owner, u64)], set_count: usize) -> Option<Self> {
        let min_size = nodes
            .len()
            .checked_div(set_count)
            .filter(|&size| size > 0)?;
        let mut spare_node_count = nodes.len() % set_count;
        let pairs = (0..nodes.len()).flat_map(|node| (0..set_count).map(move |set| (node, set)));
        let mut pairs: Vec<_> = pairs.collect();
        pairs.sort_by_cached_key(|&(node, set)| Reverse(compute_weight(set, nodes[node].1)));
        let (mut sets, mut is_assigned) = (vec![Vec::new(); set_count], vec![false; nodes.len()]);
        for (node, set) in pairs {
            let is_spare = sets[set].len() == min_size && spare_node_count > 0;
            if !is_assigned[node] && (sets[set].len() < min_size || is_spare) {
                is_assigned[node] = true;
                spare_node_count -= usize::from(is_spare);
                sets[set].push(nodes[node].0);
            }
        }
        Some(Self { nodes: sets })
    }

    /// Whether every set survives the loss of a node.
    pub fn is_redundant(&self) -> bool {
        self.nodes.iter().all(|nodes| nodes.len() >= 2)
    }

    pub fn has_local_node(&self, set: usize) -> bool {
        self.nodes[set].contains(&Owner::Local)
    }

    /// Returns the highest-ranked of the sets with the lowest cost for `file`.
    pub fn choose_set(&self, file: &FileRef, get_cost: impl Fn(usize) -> u64) -> usize {
        let seed = xxh3_64(file.path.as_bytes());
        let sets = 0..self.nodes.len();
        let set = sets.min_by_key(|&set| (get_cost(set), compute_weight(set, seed)));
        set.unwrap_or(0)
    }

    /// Returns the set of each of a segment's `files`.
    pub fn place_files(&self, files: &[FileRef]) -> Vec<usize> {
        let total_bytes: u64 = files.iter().map(|file| file.content_length).sum();
        let even_bytes = total_bytes / self.nodes.len() as u64;
        let max_bytes = even_bytes + even_bytes / SHARE_SLACK_DIVISOR;
        let mut order: Vec<_> = files.iter().enumerate().collect();
        order.sort_by_key(|(_, file)| Reverse(file.content_length));
        let (mut assigned_bytes, mut sets) = (vec![0; self.nodes.len()], vec![0; files.len()]);
        for (index, file) in order {
            let get_cost = |set: usize| max_bytes.max(assigned_bytes[set] + file.content_length);
            sets[index] = self.choose_set(file, get_cost);
            assigned_bytes[sets[index]] += file.content_length;
        }
        sets
    }
}

#[cfg(test)]
mod tests {
    use stagedex_core::MemoryFiles;

    use super::*;

    fn create_sets(nodes: impl Iterator<Item = u32>, seed: u64, set_count: usize) -> ReplicaSets {
        let get_seed = |node: u32| xxh3_64_with_seed(&node.to_le_bytes(), seed);
        let nodes = Vec::from_iter(nodes.map(|node| (Owner::Peer(node), get_seed(node))));
        ReplicaSets::new(&nodes, set_count).unwrap()
    }

    #[test]
    fn nodes_agree_on_even_sets() {
        for (node_count, set_count) in [(12, 6), (16, 3), (23, 6), (5, 1), (4, 4)] {
            let sets = create_sets(0..node_count, 1, set_count).nodes;
            assert_eq!(sets, create_sets((0..node_count).rev(), 1, set_count).nodes);
            let min_size = node_count as usize / set_count;
            assert!(sets.iter().all(|set| set.len() - min_size <= 1));
            assert_eq!(sets.concat().len(), node_count as usize);
        }
        assert!(ReplicaSets::new(&[(Owner::Local, 0)], 2).is_none());
    }

    #[test]
    fn each_set_keeps_a_member_after_a_node_leaves() {
        let mut moved_count = 0;
        for seed in 0..100 {
            let (before, after) = (create_sets(0..24, seed, 6), create_sets(0..23, seed, 6));
            for (before, after) in before.nodes.iter().zip(&after.nodes) {
                let new_count = after.iter().filter(|node| !before.contains(node)).count();
                assert!(new_count < after.len());
                moved_count += new_count;
            }
        }
        assert!(moved_count < 200, "{moved_count}");
    }

    #[test]
    fn bound_evens_the_shares_and_moves_few_files() {
        let create_file = |index| FileRef {
            content_length: 1000,
            ..MemoryFiles::default().insert(&format!("{index}"), &[])
        };
        let (files, sets) = (
            Vec::from_iter((0..160).map(create_file)),
            create_sets(0..12, 1, 4),
        );
        let placed = sets.place_files(&files);
        assert!((0..4).all(|set| placed.iter().filter(|&&other| other == set).count() <= 45));
        let predicted = files.iter().map(|file| sets.choose_set(file, |_| 0));
        let moved = predicted
            .zip(placed)
            .filter(|(predicted, placed)| predicted != placed);
        assert!(moved.count() <= 16);
    }
}
