//! Assigns files to nodes by rendezvous hashing, with a bound on each node's share of a segment.
//!
//! The nodes form two replica groups, and a file's two replicas are in different groups. Where the
//! secondary replicas fit in memory, each group holds every file, and a query stays in the group of
//! the node that received it. See `journal/query-placement.md`.

use std::cmp::Reverse;
use std::sync::Arc;

use stagedex_core::FileRef;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::peer::Peer;
use crate::cache::{CacheKey, compute_object_key};

/// A node takes no file that would exceed its even share by more than one part in this many,
/// unless no node has room.
const SHARE_SLACK_DIVISOR: u64 = 32;

/// Queries go to a file's primary unless its secondary has it, so only primaries must fit in memory.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum FileRole {
    Primary,
    Secondary,
}

/// This node, or an index into [`Placement::peers`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Owner {
    Local,
    Peer(u32),
}

/// A file's primary and secondary, then the nodes most likely to hold it from before a change of
/// the members. A small tier fills the rest with the primary.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Owners(pub(super) [Owner; 4]);

impl Owners {
    pub(super) fn from_ranking(ranking: &[Owner]) -> Self {
        Self(std::array::from_fn(|rank| {
            *ranking.get(rank).unwrap_or(&ranking[0])
        }))
    }

    pub fn get_local_role(self) -> Option<FileRole> {
        match self.0 {
            [Owner::Local, ..] => Some(FileRole::Primary),
            [_, Owner::Local, ..] => Some(FileRole::Secondary),
            _ => None,
        }
    }
}

pub(crate) struct Placement {
    /// Identifies the members and their order.
    pub(super) key: CacheKey,
    pub(super) peers: Vec<Arc<Peer>>,
    /// The peers, then this node.
    pub(super) seeds: Vec<(Owner, u64)>,
    /// Nodes with a smaller seed form the first replica group. A change of one member therefore
    /// moves at most one other to the other group.
    median_seed: u64,
}

impl Placement {
    pub(super) fn new(local_url: &str, peers: Vec<Arc<Peer>>) -> Self {
        let urls = (0..).map(Owner::Peer).zip(peers.iter().map(|p| &*p.url));
        let urls = urls.chain([(Owner::Local, local_url)]);
        let seeds: Vec<_> = urls
            .map(|(owner, url)| (owner, xxh3_64(url.as_bytes())))
            .collect();
        let mut sorted_seeds = Vec::from_iter(seeds.iter().map(|&(_, seed)| seed));
        sorted_seeds.sort_unstable();
        Self {
            median_seed: sorted_seeds[seeds.len() / 2],
            key: compute_object_key(Vec::from_iter(seeds.iter().map(|&(_, seed)| seed))),
            seeds,
            peers,
        }
    }

    /// Returns `owners` with the replica in this node's group first.
    pub(super) fn prefer_local_group(&self, mut owners: Owners) -> Owners {
        if !self.is_in_local_group(owners.0[0]) {
            owners.0.swap(0, 1);
        }
        owners
    }

    fn is_in_local_group(&self, owner: Owner) -> bool {
        self.get_group(owner) == self.get_group(Owner::Local)
    }

    /// Returns the owners of a file without a bound, as for fragments, which are many.
    pub fn find_owners(&self, file: &FileRef) -> Owners {
        self.choose_owners(file, |_, _| 0)
    }

    /// Returns the owners of each of a segment's `files`. A segment has too few files for hashing
    /// alone to spread them evenly, and the fullest node limits the whole tier.
    pub(super) fn place_files(&self, files: &[FileRef]) -> Vec<Owners> {
        let total_bytes: u64 = files.iter().map(|file| file.content_length).sum();
        let get_max_bytes = |node_count: usize| {
            let even_bytes = total_bytes / node_count.max(1) as u64;
            even_bytes + even_bytes / SHARE_SLACK_DIVISOR
        };
        let mut order: Vec<_> = files.iter().enumerate().collect();
        order.sort_by_key(|(_, file)| Reverse(file.content_length));
        let mut assigned_bytes = vec![0; self.seeds.len()];
        let mut owners = vec![Owners([Owner::Local; 4]); files.len()];
        for role in [FileRole::Primary, FileRole::Secondary] {
            for &(file_index, file) in &order {
                let primary = owners[file_index].0[0];
                // A secondary's bound counts both roles, since queries use them alike.
                let get_cost = |chosen_role, owner| match (role, chosen_role) {
                    (FileRole::Secondary, FileRole::Primary) => u64::from(owner != primary),
                    _ => {
                        let node_count = match role {
                            FileRole::Primary => self.seeds.len(),
                            FileRole::Secondary => self.count_group_nodes(owner),
                        };
                        let bytes = assigned_bytes[self.get_index(owner)] + file.content_length;
                        bytes.max(get_max_bytes(node_count))
                    }
                };
                owners[file_index] = self.choose_owners(file, get_cost);
                let owner = owners[file_index].0[role as usize];
                assigned_bytes[self.get_index(owner)] += file.content_length;
            }
        }
        owners
    }

    /// Gives each role to the highest-ranked of the nodes with the lowest cost. The secondary is in
    /// another group than the primary.
    fn choose_owners(&self, file: &FileRef, get_cost: impl Fn(FileRole, Owner) -> u64) -> Owners {
        let mut ranking = self.rank_nodes(file);
        for (rank, role) in (0..ranking.len()).zip([FileRole::Primary, FileRole::Secondary]) {
            let primary_group = (rank > 0).then(|| self.get_group(ranking[0]));
            let candidates = (rank..ranking.len())
                .filter(|&index| Some(self.get_group(ranking[index])) != primary_group);
            let chosen = candidates.min_by_key(|&index| get_cost(role, ranking[index]));
            ranking[rank..=chosen.unwrap_or(rank)].rotate_right(1);
        }
        Owners::from_ranking(&ranking)
    }

    pub(super) fn get_index(&self, owner: Owner) -> usize {
        match owner {
            Owner::Peer(index) => index as usize,
            Owner::Local => self.peers.len(),
        }
    }

    fn get_group(&self, owner: Owner) -> usize {
        usize::from(self.seeds[self.get_index(owner)].1 >= self.median_seed)
    }

    fn count_group_nodes(&self, owner: Owner) -> usize {
        (self.seeds.len() + self.get_group(owner)) / 2
    }

    fn rank_nodes(&self, file: &FileRef) -> Vec<Owner> {
        let file_hash = xxh3_64(file.path.as_bytes()).to_le_bytes();
        let weigh = |&(owner, seed): &(Owner, u64)| (xxh3_64_with_seed(&file_hash, seed), owner);
        let mut weights: Vec<_> = self.seeds.iter().map(weigh).collect();
        weights.sort_unstable_by_key(|&(weight, _)| Reverse(weight));
        weights.into_iter().map(|(_, owner)| owner).collect()
    }
}

#[cfg(test)]
mod tests {
    use stagedex_core::MemoryFiles;

    use super::*;

    const FILE_COUNT: usize = 48;

    /// Returns the owners of each file as the first of `urls` computes them.
    fn place_files(urls: &str, seed: u32) -> Vec<[char; 4]> {
        let urls: Vec<_> = urls.chars().collect();
        let peers = urls[1..].iter().map(|url| Peer::new(&url.to_string()));
        let placement = Placement::new(&urls[0].to_string(), peers.map(Arc::new).collect());
        let create_file = |index| MemoryFiles::default().insert(&format!("{seed}/{index}"), &[]);
        let resize = |file| FileRef {
            content_length: 1000,
            ..file
        };
        let files: Vec<_> = (0..FILE_COUNT).map(create_file).map(resize).collect();
        let get_url = |owner| match owner {
            Owner::Local => urls[0],
            Owner::Peer(index) => urls[index as usize + 1],
        };
        let owners = placement.place_files(&files).into_iter();
        owners.map(|owners| owners.0.map(get_url)).collect()
    }

    #[test]
    fn nodes_agree_and_share_evenly() {
        for seed in 0..20 {
            let owners = place_files("abcdefgh", seed);
            assert_eq!(owners, place_files("hgfedcba", seed));
            assert!(owners.iter().all(|owners| owners[0] != owners[1]));
            for url in 'a'..='h' {
                let primary_count = owners.iter().filter(|owners| owners[0] == url).count();
                assert_eq!(primary_count, FILE_COUNT / 8);
            }
        }
    }

    #[test]
    fn each_group_holds_every_file_in_even_shares() {
        let peers = ["b", "c", "d", "e", "f", "g", "h"].map(|url| Arc::new(Peer::new(url)));
        let placement = Placement::new("a", peers.into());
        let members = (placement.seeds.iter()).zip("bcdefgha".chars());
        let members = members.filter(|((owner, _), _)| placement.is_in_local_group(*owner));
        let group: Vec<char> = members.map(|(_, url)| url).collect();
        assert_eq!(group.len(), 4);
        for seed in 0..20 {
            let owners = place_files("abcdefgh", seed);
            let is_split =
                |owners: &[char; 4]| group.contains(&owners[0]) != group.contains(&owners[1]);
            assert!(owners.iter().all(is_split));
            for url in 'a'..='h' {
                let file_count = owners.iter().filter(|o| o[..2].contains(&url)).count();
                assert_eq!(file_count, FILE_COUNT / 4);
            }
        }
    }

    #[test]
    fn earlier_replicas_are_found_after_a_node_leaves() {
        let mut lost_count = 0;
        for seed in 0..20 {
            let (before, after) = (place_files("abcdefgh", seed), place_files("abcdefg", seed));
            let is_lost = |(before, after): &([char; 4], [char; 4])| {
                !before[..2].iter().any(|replica| after.contains(replica))
            };
            lost_count += before.into_iter().zip(after).filter(is_lost).count();
        }
        assert!(lost_count * 50 < 20 * FILE_COUNT, "{lost_count}");
    }
}
