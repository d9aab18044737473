//! Decides which nodes hold a segment's files, and in which order a query asks them.
//!
//! An index is held by [replica sets](super::replica_sets) if the tier has two nodes for each set,
//! and otherwise by [two groups](super::placement), which need less memory.

use std::sync::Arc;

use stagedex_core::{FileRef, Result};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::placement::{FileRole, Owner, Owners, Placement};
use super::protocol::{FilePosition, ShardItem};
use super::replica_sets::ReplicaSets;
use crate::cache::compute_object_key;
use crate::context::Context;

/// The nodes that may do the work in one file.
#[derive(Clone, Copy)]
pub(super) struct Route {
    /// In order of preference. The last two are owners under the placement that is not in effect,
    /// since they hold the file for a while after a change of the members has switched placements.
    pub candidates: [Owner; 6],
    /// The node that reads the file from the store if no candidate has it.
    pub primary: Owner,
}

impl Route {
    fn new(owners: Owners, earlier_owners: Owners, primary: Owner) -> Self {
        let get_candidate = |rank: usize| match owners.0.get(rank) {
            Some(&owner) => owner,
            None => earlier_owners.0[rank - owners.0.len()],
        };
        Self {
            candidates: std::array::from_fn(get_candidate),
            primary,
        }
    }
}

/// The owners of each file of a segment.
pub(crate) struct SegmentPlacement {
    group_owners: Vec<Owners>,
    /// The sets, and the set of each file. It is `None` if there are fewer nodes than sets.
    sets: Option<(ReplicaSets, Vec<usize>)>,
}

impl SegmentPlacement {
    pub fn get_local_role(&self, file_index: usize) -> Option<FileRole> {
        match &self.sets {
            Some((sets, file_sets)) if sets.is_redundant() => {
                (sets.has_local_node(file_sets[file_index])).then_some(FileRole::Primary)
            }
            _ => self.group_owners[file_index].get_local_role(),
        }
    }
}

impl Placement {
    /// Places the `files` of a segment whose index needs `set_count` replica sets.
    pub fn place_segment(&self, files: &[FileRef], set_count: usize) -> SegmentPlacement {
        SegmentPlacement {
            group_owners: self.place_files(files),
            sets: ReplicaSets::new(&self.seeds, set_count).map(|sets| {
                let file_sets = sets.place_files(files);
                (sets, file_sets)
            }),
        }
    }

    /// Returns those of an unfinished segment's `files` that will probably be primaries of this node.
    pub fn predict_local_files<'f>(
        &self,
        files: &'f [FileRef],
        set_count: usize,
    ) -> Vec<&'f FileRef> {
        let sets = ReplicaSets::new(&self.seeds, set_count).filter(ReplicaSets::is_redundant);
        let is_local = |file: &&FileRef| match &sets {
            Some(sets) => sets.has_local_node(sets.choose_set(file, |_| 0)),
            None => self.find_owners(file).get_local_role() == Some(FileRole::Primary),
        };
        files.iter().filter(is_local).collect()
    }

    /// Returns the fewest nodes that share a search of an index that needs `set_count` sets.
    pub(super) fn count_searching_nodes(&self, set_count: usize) -> usize {
        set_count.min(self.seeds.len() / 2).max(1)
    }

    /// Ranks this node first, and then the peers that should answer soonest. A random factor of 1
    /// to 1.25, from `random_seed`, spreads the requests over similar peers.
    fn rank_replicas(&self, nodes: &[Owner], random_seed: u64) -> Owners {
        let mut ranking = nodes.to_vec();
        ranking.sort_by_cached_key(|owner| match *owner {
            Owner::Local => None,
            Owner::Peer(index) => {
                let percent = 100 + xxh3_64_with_seed(&index.to_le_bytes(), random_seed) % 25;
                Some(self.peers[index as usize].estimate_delay_microseconds() * percent)
            }
        });
        Owners::from_ranking(&ranking)
    }
}

/// A segment's placement, with the order in which one fan-out asks the nodes of each set.
struct RoutedSegment {
    position: (u32, u32),
    placement: Arc<SegmentPlacement>,
    set_owners: Vec<Owners>,
}

impl RoutedSegment {
    fn get_route(&self, placement: &Placement, file_index: usize) -> Route {
        let ranked_owners = self.placement.group_owners[file_index];
        let (primary, owners) = (
            ranked_owners.0[0],
            placement.prefer_local_group(ranked_owners),
        );
        let Some((sets, file_sets)) = &self.placement.sets else {
            return Route::new(owners, owners, primary);
        };
        let set_owners = self.set_owners[file_sets[file_index]];
        match sets.is_redundant() {
            true => Route::new(set_owners, owners, set_owners.0[0]),
            false => Route::new(owners, set_owners, primary),
        }
    }
}

impl Context<'_> {
    /// Returns the route of each of `items`. Rows go to the replica in this node's group if
    /// `are_rows_replicated`.
    pub(super) fn route_items(
        &self,
        placement: &Placement,
        items: &[ShardItem],
        are_rows_replicated: bool,
    ) -> Result<Vec<Route>> {
        let random_seed = self.node.environment().generate_random();
        let mut last_segment: Option<RoutedSegment> = None;
        let route_item = |item: &ShardItem| {
            let file = item.find_file(&self.snapshot)?;
            let &ShardItem::IndexFile { position, .. } = item else {
                let owners = match are_rows_replicated {
                    true => placement.prefer_local_group(placement.find_owners(file)),
                    false => placement.find_owners(file),
                };
                return Ok(Route::new(owners, owners, owners.0[0]));
            };
            let segment = match last_segment.take() {
                Some(last) if last.position == (position.index, position.segment) => last,
                _ => self.route_segment(placement, position, random_seed)?,
            };
            Ok((last_segment.insert(segment)).get_route(placement, position.file as usize))
        };
        items.iter().map(route_item).collect()
    }

    fn route_segment(
        &self,
        placement: &Placement,
        position: FilePosition,
        random_seed: u64,
    ) -> Result<RoutedSegment> {
        let view = &self.snapshot.indexes[position.index as usize];
        let entry = &view.index.segments[position.segment as usize];
        let (table, set_count) = (&self.snapshot.version.table, self.count_replica_sets(view));
        let key = compute_object_key((placement.key, table, entry.id, set_count));
        let placed = self.node.version_cache.get_object(key, || {
            let files = &entry.segment.files;
            let size_bytes = (files.len() * size_of::<(Owners, usize)>()) as u64;
            Ok((placement.place_segment(files, set_count), size_bytes))
        })?;
        let sets = placed.sets.iter().flat_map(|(sets, _)| &sets.nodes);
        Ok(RoutedSegment {
            position: (position.index, position.segment),
            set_owners: (sets.map(|nodes| placement.rank_replicas(nodes, random_seed))).collect(),
            placement: placed,
        })
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::Peer;

    #[test]
    fn slow_replica_is_avoided_until_its_response_times_expire() {
        let peers = ["b", "c", "d"].map(|url| Arc::new(Peer::new(url)));
        let placement = Placement::new("a", peers.to_vec());
        let count_choices = || {
            let (mut counts, nodes) = ([0; 3], [0, 1, 2].map(Owner::Peer));
            for seed in 0..300 {
                counts[placement.get_index(placement.rank_replicas(&nodes, seed).0[0])] += 1;
            }
            counts
        };
        for (peer, milliseconds) in peers.iter().zip([2, 2, 5]) {
            (0..50).for_each(|_| peer.record_response_time(Duration::from_millis(milliseconds)));
        }
        assert!(matches!(count_choices(), [100..200, 100..200, 0]));
        (0..15).for_each(|_| peers[2].expire_observations());
        assert!(count_choices()[2] > 0);
    }
}
