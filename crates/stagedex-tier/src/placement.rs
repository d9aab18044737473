//! The pure function that gives shards their owners, and moves as few as it can.
//!
//! In order of importance: every shard has an owner, every shard has its table's `replica_count` in
//! different zones, and every node has a shard of every table, so that all cores serve it.
//!
//! A replica is added only with room to spare and
//! removed only from a full node, so sizes that vary move nothing.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use self::resharding::{LayoutRole, find_role, place_successors};
use crate::assignment::{AssignedShard, AssignedTable, ShardSize};
use crate::ownership::iterate_shards;
use crate::protocol::{Capacity, NodeKey, ShardKey};

mod resharding;
mod zones;

/// The fill, in thousandths, up to which a node takes a replica that `replica_count` requires.
pub(crate) const MAX_REPLICA_FILL: u64 = 900;
/// The same for further replicas, which must leave room for a rebuild.
const MAX_SPREAD_FILL: u64 = 450;
const FULL: u64 = 1000;

#[derive(Clone)]
pub(crate) struct Member {
    pub capacity: Capacity,
    /// A node that is down or leaving may return, so it keeps the shards that have another owner.
    pub is_available: bool,
    /// Such a node keeps its shards, but does not count as their replica.
    pub needs_substitute: bool,
    /// Whether it is degraded, but serves its shards.
    pub is_only_slow: bool,
    pub zone: Option<Arc<str>>,
    /// The shards whose searches need no store on it.
    pub loaded_shards: BTreeSet<ShardKey>,
}

impl Member {
    fn is_eligible(&self) -> bool {
        self.is_available && !self.needs_substitute
    }
}

/// Returns the thousandths of `capacity` that `size` takes.
pub(crate) fn compute_fill(size: ShardSize, capacity: Capacity) -> u64 {
    let total_bytes = size.memory_bytes + size.range_bytes;
    let memory_fill = (size.memory_bytes - size.staged_bytes) * FULL / capacity.memory_bytes.max(1);
    memory_fill.max(total_bytes * FULL / (capacity.memory_bytes + capacity.disk_bytes).max(1))
}

/// Changes the owners in `tables`, which are in order of priority, to fit `members`.
pub(crate) fn place_shards(tables: &mut [AssignedTable], members: &BTreeMap<NodeKey, Member>) {
    let mut members = members.clone();
    if !members.values().any(Member::is_eligible) {
        for member in members.values_mut() {
            member.needs_substitute = false;
        }
    }
    place_successors(tables, &members);
    Placement::new(tables, &members, find_role).assign_owners();
}

struct Shard<'a> {
    assigned: &'a mut AssignedShard,
    key: ShardKey,
    layout_index: usize,
    replica_count: usize,
    role: LayoutRole,
    /// The owners of the served shard from which a rebuild takes most of this one's fragments.
    parent_owners: BTreeSet<NodeKey>,
    /// Whether it needs an owner even without room, since a partly loaded shard is better than none.
    is_required: bool,
}

#[derive(Clone, Copy, Default)]
struct Load {
    size: ShardSize,
    shard_count: usize,
}

struct Placement<'a> {
    members: &'a BTreeMap<NodeKey, Member>,
    loads: BTreeMap<NodeKey, Load>,
    shards: Vec<Shard<'a>>,
    /// Ranges of `shards`.
    layouts: Vec<Range<usize>>,
}

impl<'a> Placement<'a> {
    fn new(
        tables: &'a mut [AssignedTable],
        members: &'a BTreeMap<NodeKey, Member>,
        find_role: fn(&AssignedTable, &[AssignedShard]) -> Option<LayoutRole>,
    ) -> Self {
        let mut placement = Self {
            members,
            loads: members.keys().map(|&key| (key, Load::default())).collect(),
            shards: Vec::new(),
            layouts: Vec::new(),
        };
        let is_available = |key: &NodeKey| members.get(key).is_some_and(|it| it.is_available);
        for (table_index, table) in tables.iter_mut().enumerate() {
            let roles = Vec::from_iter(table.layouts.iter().map(|it| find_role(table, it)));
            let parents = table
                .resharding
                .and_then(|it| table.find_layout(it.served_shard_count));
            let parents = parents.unwrap_or_default().to_vec();
            for (layout, role) in table.layouts.iter_mut().zip(roles) {
                let Some(role) = role else { continue };
                let mut parents = parents.iter().cycle();
                let start = placement.shards.len();
                let keys = iterate_shards(&table.name, layout.len() as u32);
                for (assigned, key) in layout.iter_mut().zip(keys) {
                    let owners = std::mem::take(&mut assigned.owners);
                    let index = placement.shards.len();
                    placement.shards.push(Shard {
                        assigned,
                        key,
                        layout_index: placement.layouts.len(),
                        replica_count: if role == LayoutRole::Superseded {
                            1
                        } else {
                            table.replica_count
                        },
                        role,
                        parent_owners: parents
                            .next()
                            .map(|it| it.owners.clone())
                            .unwrap_or_default(),
                        is_required: table.is_queried || table_index == 0,
                    });
                    if owners.iter().any(is_available) {
                        let kept_owners = owners.iter().filter(|key| members.contains_key(key));
                        kept_owners.for_each(|&node| placement.add_owner(index, node));
                    }
                }
                placement.layouts.push(start..placement.shards.len());
            }
        }
        placement
    }

    fn assign_owners(&mut self) {
        self.add_replicas(1);
        for index in 0..self.shards.len() {
            if self.shards[index].assigned.owners.is_empty() {
                self.overcommit_shard(index);
            }
        }
        self.shed_all_replicas();
        let max_replica_count = self
            .shards
            .iter()
            .map(|it| it.replica_count)
            .max()
            .unwrap_or(0);
        let mut layouts = self.layouts.clone();
        layouts.retain(|layout| self.shards[layout.start].role == LayoutRole::Regular);
        let mut has_changed = true;
        // A move can free the room that another replica needs.
        while std::mem::take(&mut has_changed) {
            (1..=max_replica_count).for_each(|count| self.add_replicas(count));
            for layout in &layouts {
                self.spread_layout(layout);
                if self.has_impaired_owner(layout) {
                    continue;
                }
                while self
                    .improve_balance(layout)
                    .or_else(|| self.improve_zones(layout))
                    .is_some()
                {
                    has_changed = true;
                }
            }
        }
    }

    /// Such a layout gets substitutes only in free room. A move would unload a serving replica just
    /// when the others carry more, and would be undone once the owner recovers.
    fn has_impaired_owner(&self, layout: &Range<usize>) -> bool {
        let mut owners = self.shards[layout.clone()]
            .iter()
            .flat_map(|it| &it.assigned.owners);
        owners.any(|owner| self.members[owner].needs_substitute)
    }

    /// Adds an owner to each shard that has one fewer than `count`, if a node has room.
    fn add_replicas(&mut self, count: usize) {
        for index in 0..self.shards.len() {
            if self.count_owners(index) + 1 == count
                && count <= self.shards[index].replica_count
                && let Some(node) = self
                    .find_node_with_room(index)
                    .or_else(|| self.free_node(index))
            {
                self.add_owner(index, node);
            }
        }
    }

    /// If only owners of a shard have room, moves another shard to one of them, and returns the node
    /// that then has room.
    fn free_node(&mut self, index: usize) -> Option<NodeKey> {
        let layout = self.layouts[self.shards[index].layout_index].clone();
        if self.has_impaired_owner(&layout) {
            return None;
        }
        let (owners, sources): (Vec<_>, Vec<_>) = self
            .iterate_eligible()
            .partition(|it| self.shards[index].assigned.owners.contains(it));
        let target = owners
            .into_iter()
            .find(|&it| self.predict_fill(it, index) <= MAX_REPLICA_FILL)?;
        for source in sources {
            for other in Vec::from_iter(self.iterate_owned(source, &layout)) {
                if self.loads[&source].shard_count > 1
                    && self.has_room(target, other, MAX_REPLICA_FILL)
                    && self.keeps_zones(other, source, Some(target))
                {
                    self.remove_owner(other, source);
                    let has_room = self.has_room(source, index, MAX_REPLICA_FILL);
                    self.add_owner(other, if has_room { target } else { source });
                    if has_room {
                        return Some(source);
                    }
                }
            }
        }
        None
    }

    /// Gives a shard without an owner one that must then shed other replicas.
    fn overcommit_shard(&mut self, index: usize) {
        let get_order = |node: NodeKey| {
            let sole_indexes = self.list_sole_shards(node);
            let predict_fill = |includes_optional: bool| {
                let others = sole_indexes.iter().map(|&other| &self.shards[other]);
                let others = others.filter(|other| includes_optional || other.is_required);
                let size = self.shards[index].assigned.size;
                let size = others.fold(size, |sum, other| sum + other.assigned.size);
                compute_fill(size, self.members[&node].capacity)
            };
            let displaces_table = predict_fill(true) > MAX_REPLICA_FILL;
            let priority = Reverse(sole_indexes.first().copied().unwrap_or(usize::MAX));
            (displaces_table, predict_fill(false), priority, node)
        };
        if let Some((displaces_table, .., node)) = self.iterate_eligible().map(get_order).min()
            && (self.shards[index].is_required || !displaces_table)
        {
            self.add_owner(index, node);
            self.shed_replicas(node);
        }
    }

    fn is_overfull(&self, node: NodeKey) -> bool {
        self.loads[&node].shard_count > 1
            && compute_fill(self.loads[&node].size, self.members[&node].capacity) > FULL
    }

    /// The node that is the sole owner of most shards has the least choice, so it sheds first.
    fn shed_all_replicas(&mut self) {
        let mut nodes = Vec::from_iter(
            self.members
                .keys()
                .copied()
                .filter(|&it| self.is_overfull(it)),
        );
        while let Some(index) =
            (0..nodes.len()).min_by_key(|&it| Reverse(self.list_sole_shards(nodes[it]).len()))
        {
            self.shed_replicas(nodes.remove(index));
        }
    }

    fn list_sole_shards(&self, node: NodeKey) -> Vec<usize> {
        let owned = self.iterate_owned(node, &(0..self.shards.len()));
        owned
            .filter(|&it| self.count_eligible_owners(it) == 1)
            .collect()
    }

    /// Removes the least needed replicas from a node that is too full.
    fn shed_replicas(&mut self, node: NodeKey) {
        let capacity = self.members[&node].capacity;
        while self.is_overfull(node) {
            let mut oversized = self.list_sole_shards(node);
            oversized.retain(|&it| compute_fill(self.shards[it].assigned.size, capacity) > FULL);
            let can_remove = |&index: &usize| {
                // No room would let the node serve such a shard, so it takes none from a queried table.
                let Shard {
                    key, is_required, ..
                } = &self.shards[index];
                let is_of_other_table = |&it: &usize| self.shards[it].key.table != key.table;
                if *is_required && !oversized.is_empty() && oversized.iter().all(is_of_other_table)
                {
                    return false;
                }
                let owners = &self.shards[index].assigned.owners;
                let is_substitute = |key: &NodeKey| *key != node && self.members[key].is_eligible();
                owners.iter().any(is_substitute)
                    || !self.shards[index].is_required
                    || self.find_node_with_room(index).is_some()
            };
            let owned = self.iterate_owned(node, &(0..self.shards.len()));
            let removable = owned.filter(can_remove);
            let get_order = |&index: &usize| {
                let count = self.count_eligible_owners(index);
                let is_superseded = self.shards[index].role == LayoutRole::Superseded;
                // The last owner of a served shard keeps it, since a move would load it again.
                let is_loaded = self.members[&node]
                    .loaded_shards
                    .contains(&self.shards[index].key);
                (count > 1, is_superseded == (count > 1), count, !is_loaded)
            };
            let Some(index) = removable.max_by_key(get_order) else {
                return;
            };
            if self.count_eligible_owners(index) <= 1
                && let Some(other_node) = self.find_node_with_room(index)
            {
                self.add_owner(index, other_node);
            }
            self.remove_owner(index, node);
        }
    }

    fn spread_layout(&mut self, layout: &Range<usize>) {
        for node in Vec::from_iter(self.iterate_eligible()) {
            let count_dedicated_owners = |index: usize| {
                let owners = self.shards[index].assigned.owners.iter();
                owners
                    .filter(|&&it| self.count_owned(it, layout) == 1)
                    .count()
            };
            let index = layout.clone().min_by_key(|&i| {
                (
                    self.count_owners(i),
                    count_dedicated_owners(i),
                    self.count_zone_owners(i, node),
                    !self.shards[i].parent_owners.contains(&node),
                )
            });
            if let Some(index) = index
                && self.count_owned(node, layout) == 0
                && self.has_room(node, index, MAX_SPREAD_FILL)
            {
                self.add_owner(index, node);
            }
        }
    }

    /// Makes one change that evens out the shards of nodes, or the owners of shards.
    fn improve_balance(&mut self, layout: &Range<usize>) -> Option<()> {
        let mut nodes = Vec::from_iter(self.iterate_eligible());
        nodes.sort_by_cached_key(|&node| Reverse(self.count_owned(node, layout)));
        let scarcest = layout.clone().min_by_key(|&i| self.count_owners(i))?;
        for &node in &nodes {
            let mut owned = Vec::from_iter(self.iterate_owned(node, layout));
            owned.sort_by_key(|&index| Reverse(self.count_owners(index)));
            for &index in &owned {
                let owner_count = self.count_eligible_owners(index);
                if owned.len() > 1 && self.is_spare_owner(index, node) {
                    self.remove_owner(index, node);
                    return Some(());
                }
                let can_take_over = |&&other: &&NodeKey| {
                    self.count_owned(other, layout) + 1 < owned.len()
                        && self.has_room(other, index, MAX_REPLICA_FILL)
                        && self.keeps_zones(index, node, Some(other))
                };
                if let Some(&other_node) = nodes.iter().rfind(can_take_over) {
                    self.remove_owner(index, node);
                    self.add_owner(index, other_node);
                    return Some(());
                }
                if owner_count > self.count_owners(scarcest) + 1
                    && self.keeps_zones(index, node, None)
                {
                    self.remove_owner(index, node);
                    let has_room = self.has_room(node, scarcest, MAX_REPLICA_FILL);
                    self.add_owner(if has_room { scarcest } else { index }, node);
                    if has_room {
                        return Some(());
                    }
                }
            }
        }
        self.reassign_spare_owner(layout, &nodes)
    }

    /// Moves a shard from a node that has several to one whose only shard has a spare replica.
    /// `nodes` are in descending order of their shard count in `layout`.
    fn reassign_spare_owner(&mut self, layout: &Range<usize>, nodes: &[NodeKey]) -> Option<()> {
        let source_node = *nodes.first()?;
        let moved_index = self.iterate_owned(source_node, layout).nth(1)?;
        for &node in nodes {
            if let [index] = Vec::from_iter(self.iterate_owned(node, layout))[..]
                && self.is_spare_owner(index, node)
                && self.keeps_zones(moved_index, source_node, Some(node))
            {
                self.remove_owner(index, node);
                if self.has_room(node, moved_index, MAX_REPLICA_FILL) {
                    self.remove_owner(moved_index, source_node);
                    self.add_owner(moved_index, node);
                    return Some(());
                }
                self.add_owner(index, node);
            }
        }
        None
    }

    fn is_spare_owner(&self, index: usize, node: NodeKey) -> bool {
        self.count_eligible_owners(index) > self.shards[index].replica_count
            && self.keeps_zones(index, node, None)
    }

    fn find_node_with_room(&self, index: usize) -> Option<NodeKey> {
        let shard = &self.shards[index];
        let layout = &self.layouts[shard.layout_index];
        let owners = shard.assigned.owners.iter().map(|key| &self.members[key]);
        let serving_owners = owners.filter(|it| !it.needs_substitute || it.is_only_slow);
        let max_fill = if shard.role == LayoutRole::Successor {
            FULL
        } else if self.count_owners(index) < shard.replica_count
            && serving_owners.count() >= shard.replica_count
        {
            // A slow owner still serves, so its substitute is a further replica.
            MAX_SPREAD_FILL
        } else {
            MAX_REPLICA_FILL
        };
        self.iterate_eligible()
            .filter(|&node| self.has_room(node, index, max_fill))
            .min_by_key(|&node| {
                (
                    self.count_zone_owners(index, node),
                    self.count_owned(node, layout),
                    !shard.parent_owners.contains(&node),
                    self.predict_fill(node, index),
                )
            })
    }

    /// An empty node has room for any shard.
    fn has_room(&self, node: NodeKey, index: usize, max_fill: u64) -> bool {
        !self.shards[index].assigned.owners.contains(&node)
            && (self.loads[&node].shard_count == 0 || self.predict_fill(node, index) <= max_fill)
    }

    fn predict_fill(&self, node: NodeKey, index: usize) -> u64 {
        let size = self.loads[&node].size + self.shards[index].assigned.size;
        compute_fill(size, self.members[&node].capacity)
    }

    fn iterate_eligible(&self) -> impl Iterator<Item = NodeKey> {
        let eligible = self.members.iter().filter(|(_, it)| it.is_eligible());
        eligible.map(|(&key, _)| key)
    }

    fn iterate_owned(
        &self,
        node: NodeKey,
        indexes: &Range<usize>,
    ) -> impl Iterator<Item = usize> + use<'_, 'a> {
        let is_owned = move |&index: &usize| self.shards[index].assigned.owners.contains(&node);
        indexes.clone().filter(is_owned)
    }

    fn count_owned(&self, node: NodeKey, layout: &Range<usize>) -> usize {
        self.iterate_owned(node, layout).count()
    }

    fn count_owners(&self, index: usize) -> usize {
        self.iterate_replicas(index).count()
    }

    fn count_eligible_owners(&self, index: usize) -> usize {
        let owners = self.shards[index].assigned.owners.iter();
        owners.filter(|key| self.members[key].is_eligible()).count()
    }

    fn add_owner(&mut self, index: usize, node: NodeKey) {
        let (shard, load) = (&mut self.shards[index], self.loads.entry(node).or_default());
        shard.assigned.owners.insert(node);
        load.size = load.size + shard.assigned.size;
        load.shard_count += 1;
    }

    fn remove_owner(&mut self, index: usize, node: NodeKey) {
        let (shard, load) = (&mut self.shards[index], self.loads.entry(node).or_default());
        shard.assigned.owners.remove(&node);
        load.size = load.size - shard.assigned.size;
        load.shard_count -= 1;
    }
}

#[cfg(test)]
mod tests;
