//! Chooses the owners that unload the served version of a shard, if its rebuild has no other room.
//! See `journal/rebuild-under-load.md`.
//!
//! Half of a shard's owners, its **keepers**, serve it until the commit. The others load the rebuild in
//! its place, and serve it after the commit.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use crate::backend::Backend;
use crate::ownership::{TierView, iterate_shards};
use crate::protocol::{NodeKey, NodeStatus, ShardKey, ShardState};

/// Returns the keepers of each shard, from its live `owners`. No node keeps more shards than it must,
/// so nodes that own several shards all stay in use.
pub(crate) fn select_keepers(owners: &[BTreeSet<NodeKey>]) -> Vec<BTreeSet<NodeKey>> {
    let mut keepers = vec![BTreeSet::new(); owners.len()];
    let mut kept_shards = BTreeMap::<NodeKey, BTreeSet<usize>>::new();
    let slots = (0..owners.len()).flat_map(|index| vec![index; owners[index].len() / 2]);
    for shard_index in slots {
        // A search for an augmenting path: each node can take a shard from the node before it.
        let mut steps = BTreeMap::new();
        let mut queue = VecDeque::from([(shard_index, None)]);
        let mut best: Option<(usize, NodeKey)> = None;
        while let Some((index, previous_node)) = queue.pop_front()
            && best.is_none_or(|(kept_count, _)| kept_count > 0)
        {
            for &node in owners[index].difference(&keepers[index]) {
                if steps.contains_key(&node) {
                    continue;
                }
                steps.insert(node, (index, previous_node));
                let kept = kept_shards.entry(node).or_default();
                queue.extend(kept.iter().map(|&index| (index, Some(node))));
                if best.is_none_or(|(kept_count, _)| kept.len() < kept_count) {
                    best = Some((kept.len(), node));
                }
            }
        }
        let mut next_node = best.map(|(_, node)| node);
        while let Some(node) = next_node {
            let (index, previous_node) = steps[&node];
            keepers[index].insert(node);
            kept_shards.entry(node).or_default().insert(index);
            if let Some(previous_node) = previous_node {
                keepers[index].remove(&previous_node);
                kept_shards.entry(previous_node).or_default().remove(&index);
            }
            next_node = previous_node;
        }
    }
    keepers
}

/// This node's part in the switch of a shard to its rebuild.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum EvictionRole {
    Keeper,
    /// It will evict the served version once the keepers have loaded their latest commit.
    Pending,
    Evictor,
}

pub(crate) type EvictionRoles = BTreeMap<ShardKey, EvictionRole>;

/// An eviction starts when the rebuild is final. It continues during catch-up rounds, which make the
/// announcement partial, and while the keepers briefly lag behind a commit.
/// A node that cannot read the head probably cannot load the rebuild, so it starts no eviction.
pub(crate) fn assign_roles<B: Backend>(
    tier: &TierView<B>,
    previous_roles: &EvictionRoles,
) -> EvictionRoles {
    let mut roles = EvictionRoles::new();
    for (table, views) in &tier.tables {
        let announced = views.announced.values();
        let rebuilds = announced.filter(|view| views.is_rebuild_in_place(view) && !view.is_staged);
        for view in rebuilds {
            let shards = Vec::from_iter(iterate_shards(table, view.shard_count));
            let is_started = shards.iter().any(|it| previous_roles.contains_key(it));
            if !view.is_final() && !is_started {
                continue;
            }
            let list_live_owners = |shard| {
                let owners = tier.assignment.find_owners(shard).into_iter().flatten();
                let live_owners = owners.filter(|key| tier.statuses.contains_key(key));
                live_owners.copied().collect::<BTreeSet<_>>()
            };
            let owners = Vec::from_iter(shards.iter().map(list_live_owners));
            for ((shard, keepers), owners) in
                shards.into_iter().zip(select_keepers(&owners)).zip(&owners)
            {
                if keepers.is_empty() || !owners.contains(&tier.own_key) {
                    continue;
                }
                let was_evictor = previous_roles.get(&shard) == Some(&EvictionRole::Evictor);
                let find_role = |status: &NodeStatus| match status.served_shards.get(&shard) {
                    Some(ShardState::PartlyLoaded) => None,
                    Some(_) => Some(EvictionRole::Evictor),
                    None if was_evictor && status.is_ready => Some(EvictionRole::Evictor),
                    None => Some(EvictionRole::Pending),
                };
                let role = if keepers.contains(&tier.own_key) {
                    Some(EvictionRole::Keeper)
                } else if views.is_stale && !was_evictor {
                    None
                } else {
                    let roles = keepers.iter().map(|key| find_role(&tier.statuses[key]));
                    roles.min().flatten()
                };
                roles.extend(role.map(|role| (shard, role)));
            }
        }
    }
    roles
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the most shards that one node keeps, after it has checked the count of each shard.
    fn count_most_kept(owners: &[&[u64]]) -> usize {
        let convert = |keys: &&[u64]| BTreeSet::from_iter(keys.iter().copied().map(NodeKey));
        let owners = Vec::from_iter(owners.iter().map(convert));
        let mut counts = BTreeMap::<_, usize>::new();
        for (keepers, owners) in select_keepers(&owners).iter().zip(&owners) {
            assert!(keepers.is_subset(owners) && keepers.len() == owners.len() / 2);
            for &key in keepers {
                *counts.entry(key).or_default() += 1;
            }
        }
        counts.into_values().max().unwrap_or(0)
    }

    #[test]
    fn kept_shards_are_spread_over_all_nodes() {
        assert_eq!(count_most_kept(&[&[0, 1], &[0, 2], &[1, 2]]), 1);
        // The first choice for each shard in turn would give one node two.
        assert_eq!(count_most_kept(&[&[0, 1], &[2, 3], &[0, 2], &[1, 3]]), 1);
        assert_eq!(count_most_kept(&[&[0, 1, 2, 3][..]; 4]), 2);
        assert_eq!(count_most_kept(&[&[0], &[]]), 0);
    }
}
