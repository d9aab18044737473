//! Spreads the owners of each shard over the zones.

use std::collections::BTreeSet;
use std::ops::Range;

use super::{MAX_REPLICA_FILL, Placement};
use crate::protocol::NodeKey;

impl Placement<'_> {
    /// Makes one change that spreads a shard of `layout` over the zones more evenly.
    pub(super) fn improve_zones(&mut self, layout: &Range<usize>) -> Option<()> {
        let nodes = Vec::from_iter(self.iterate_eligible());
        let first_zone = &self.members[nodes.first()?].zone;
        if nodes
            .iter()
            .all(|node| self.members[node].zone == *first_zone)
        {
            return None;
        }
        for index in layout.clone() {
            let counts = Vec::from_iter(
                nodes
                    .iter()
                    .map(|&it| (it, self.count_zone_owners(index, it))),
            );
            let owners = &self.shards[index].assigned.owners;
            let (sources, targets): (Vec<_>, Vec<_>) = counts
                .into_iter()
                .partition(|(node, _)| owners.contains(node));
            let mut moves = Vec::new();
            for (source, source_count) in sources {
                let targets = targets.iter().filter(|(_, count)| count + 1 < source_count);
                moves.extend(targets.map(|&(target, _)| (source, target)));
            }
            if moves
                .iter()
                .any(|&(source, target)| self.try_exchange(index, source, target, layout))
            {
                return Some(());
            }
            // Unlike an exchange, a move unbalances the nodes, so only `replica_count` justifies it.
            let lacks_zone =
                self.count_zones(self.iterate_replicas(index)) < self.shards[index].replica_count;
            moves.retain(|&(_, target)| {
                lacks_zone
                    && self.count_zone_owners(index, target) == 0
                    && self.has_room(target, index, MAX_REPLICA_FILL)
            });
            if let Some(&(source, target)) =
                moves.iter().min_by_key(|it| self.count_owned(it.1, layout))
            {
                self.remove_owner(index, source);
                self.add_owner(index, target);
                return Some(());
            }
        }
        None
    }

    /// Returns the number of a shard's replicas in the zone of `node`.
    pub(super) fn count_zone_owners(&self, index: usize, node: NodeKey) -> usize {
        let zone = &self.members[&node].zone;
        self.iterate_replicas(index)
            .filter(|owner| self.members[owner].zone == *zone)
            .count()
    }

    /// Whether a shard keeps the zones that its `replica_count` needs, if `target` replaces `source`.
    pub(super) fn keeps_zones(
        &self,
        index: usize,
        source: NodeKey,
        target: Option<NodeKey>,
    ) -> bool {
        let remaining = self.iterate_replicas(index).filter(|&it| it != source);
        let current_count = self.count_zones(self.iterate_replicas(index));
        let new_count = self.count_zones(remaining.chain(target));
        new_count >= current_count.min(self.shards[index].replica_count)
    }

    /// Moves a shard from `source` to `target`, and another back, if the two then have fewer pairs
    /// of replicas in one zone.
    fn try_exchange(
        &mut self,
        index: usize,
        source: NodeKey,
        target: NodeKey,
        layout: &Range<usize>,
    ) -> bool {
        for other in Vec::from_iter(self.iterate_owned(target, layout)) {
            let old_pair_count =
                self.count_zone_owners(index, source) + self.count_zone_owners(other, target) - 2;
            let new_pair_count =
                self.count_zone_owners(index, target) + self.count_zone_owners(other, source);
            if new_pair_count >= old_pair_count || !self.keeps_zones(other, target, Some(source)) {
                continue;
            }
            self.remove_owner(index, source);
            self.remove_owner(other, target);
            let has_room = self.has_room(target, index, MAX_REPLICA_FILL)
                && self.has_room(source, other, MAX_REPLICA_FILL);
            self.add_owner(index, if has_room { target } else { source });
            self.add_owner(other, if has_room { source } else { target });
            if has_room {
                return true;
            }
        }
        false
    }

    /// Iterates over the owners that count towards `replica_count`.
    pub(super) fn iterate_replicas(&self, index: usize) -> impl Iterator<Item = NodeKey> {
        let owners = self.shards[index].assigned.owners.iter().copied();
        owners.filter(|owner| !self.members[owner].needs_substitute)
    }

    fn count_zones(&self, nodes: impl Iterator<Item = NodeKey>) -> usize {
        BTreeSet::from_iter(nodes.map(|node| &self.members[&node].zone)).len()
    }
}
