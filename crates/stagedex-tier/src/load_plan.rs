//! Decides which resources of a node's shards go to memory, to local disk, or nowhere.
//!
//! What searches of the committed version need comes first, so loading a change evicts it only
//! where other owners keep serving it; see [`Demand::may_evict_shard`].

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

use foldhash::fast::FixedState;

use crate::backend::{Placement, Resource, ResourceKind};
use crate::protocol::{Capacity, ShardKey};
use crate::resource_group::ResourceGroups;

/// By the resource's id. The fixed seed keeps the order of iteration deterministic.
pub(crate) type ResourceMap<T> = HashMap<u128, T, FixedState>;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct DemandKey {
    pub shard: ShardKey,
    /// The revision of an announcement, or `None` for the latest version.
    pub revision: Option<u64>,
}

/// The resources of one shard in one view.
pub(crate) struct Demand<S> {
    pub key: DemandKey,
    pub groups: ResourceGroups<S>,
    /// The part of `groups` that is needed and not settled, in load order. [`crate::settled_set`] sets it.
    pub resources: Vec<Arc<Resource<S>>>,
    pub includes_columns: bool,
    /// Whether the shard is of the committed layout, and the node has loaded all that its searches
    /// need, in some version.
    pub is_served: bool,
    /// Whether its new files came with the announcement.
    pub is_attached: bool,
    /// Whether it may take the room of the other views of its shard, if it fits only without them.
    pub may_evict_shard: bool,
    /// Whether it gets only the room that all other demands leave, columns included.
    pub is_staged: bool,
    /// Whether it gets no room that would displace one of the `read_columns` of a served shard.
    pub spares_read_columns: bool,
    /// The `column_key`s that queries read. They are known only during a rebuild.
    pub read_columns: Option<Arc<BTreeSet<u64>>>,
}

impl<S> Demand<S> {
    fn is_committed(&self) -> bool {
        self.key.revision.is_none()
    }

    /// Whether it is of an announcement, and needs exactly what `other` needs of the latest version.
    pub fn is_duplicate_of(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.groups, &other.groups)
            && (self.key.revision.is_some() && other.key.revision.is_none())
            && self.includes_columns == other.includes_columns
            && !self.may_evict_shard
    }

    /// What belongs to no single column, such as the hashes of keys, counts as read.
    fn is_read_column(&self, resource: &Resource<S>) -> bool {
        let is_read =
            |keys: &Arc<BTreeSet<_>>| resource.column_key.is_none_or(|key| keys.contains(&key));
        resource.kind == ResourceKind::Column && self.read_columns.as_ref().is_some_and(is_read)
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Footprint {
    pub memory_bytes: u64,
    pub disk_bytes: u64,
}

impl Footprint {
    /// Returns `None` if `placement` is not possible.
    pub fn estimate<S>(resource: &Resource<S>, placement: Placement) -> Option<Self> {
        let (memory_bytes, disk_bytes) = match placement {
            Placement::Memory => (resource.memory_bytes + resource.range_bytes, 0),
            Placement::Disk if resource.range_bytes == 0 => return None,
            Placement::Disk => (resource.memory_bytes, resource.range_bytes),
            Placement::Spilled => (0, resource.spill_bytes?),
        };
        Some(Self {
            memory_bytes,
            disk_bytes,
        })
    }

    /// Replaces the estimate with the measured `memory_bytes`, unless all content is on disk. Its
    /// bookkeeping and shared footer must not cost it its placement once index files fill the memory.
    pub fn record_memory(&mut self, memory_bytes: u64) {
        if self.memory_bytes > 0 || self.disk_bytes == 0 {
            self.memory_bytes = memory_bytes;
        }
    }

    pub fn count_bytes(self) -> u64 {
        self.memory_bytes + self.disk_bytes
    }

    pub fn add_footprint(&mut self, other: Self) {
        self.memory_bytes += other.memory_bytes;
        self.disk_bytes += other.disk_bytes;
    }

    /// Subtracts `other`, unless it does not fit. Returns whether it did.
    pub fn try_subtract(&mut self, other: Self) -> bool {
        let has_room =
            other.memory_bytes <= self.memory_bytes && other.disk_bytes <= self.disk_bytes;
        if has_room {
            self.memory_bytes -= other.memory_bytes;
            self.disk_bytes -= other.disk_bytes;
        }
        has_room
    }
}

/// The order in which the resources that searches need get memory.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Priority {
    /// Small objects that cannot be on disk, such as deletions and footers.
    Unspillable,
    IndexFile,
    /// Without a disk, memory for these would send unfiltered searches to the store.
    Derived,
    Ranges,
}

impl Priority {
    fn new<S>(resource: &Resource<S>, capacity: Capacity) -> Self {
        if resource.spill_bytes.is_some() {
            Self::IndexFile
        } else if resource.is_derived && capacity.disk_bytes == 0 {
            Self::Derived
        } else if resource.memory_bytes > 0 {
            Self::Unspillable
        } else {
            Self::Ranges
        }
    }
}

pub(crate) struct LoadPlan {
    /// `None` for a resource without room.
    pub placements: ResourceMap<Option<Placement>>,
    /// The ids in the order of their placement, each with its footprint, or its size if it has no room.
    pub order: Vec<(u128, Footprint)>,
    pub free: Footprint,
}

type FindCurrent<'a> = &'a dyn Fn(u128) -> Option<(Placement, Footprint)>;

impl LoadPlan {
    /// `demands` are in order of priority. `find_current` returns the placement that a resource
    /// last had, and what it took there.
    pub fn new<S>(
        demands: &[Demand<S>],
        capacity: Capacity,
        find_current: FindCurrent<'_>,
    ) -> Self {
        let place = |is_first: &dyn Fn(&Demand<S>) -> bool| {
            let has_priority = |it: &Demand<S>| it.is_committed() && is_first(it);
            let spares_columns = |it: &Demand<S>| it.spares_read_columns;
            Self::place_by_priority(
                demands,
                capacity,
                find_current,
                has_priority,
                spares_columns,
            )
        };
        let mut plan = place(&|_| true);
        let committed = Vec::from_iter(demands.iter().filter(|it| it.is_committed()));
        // A further shard or table without room must not displace a part of one that the node can serve.
        let mut first_tables = None;
        if !committed.iter().all(|it| plan.has_room(it)) {
            let tables = Self::select_fitting_tables(&committed, capacity, find_current);
            let has_served = committed.iter().any(|it| it.is_served);
            first_tables = (has_served || !tables.is_empty()).then_some(tables);
        }
        let is_first = |demand: &Demand<S>| {
            let table = &*demand.key.shard.table;
            demand.is_served || first_tables.as_ref().is_none_or(|it| it.contains(table))
        };
        if !committed.iter().all(|it| is_first(it)) {
            plan = place(&is_first);
        }
        let needs_eviction = |it: &Demand<S>| it.may_evict_shard && !plan.has_room(it);
        let evicting_demands = demands.iter().filter(|it| needs_eviction(it));
        let evicted_shards = Vec::from_iter(evicting_demands.map(|it| &it.key.shard));
        if evicted_shards.is_empty() {
            return plan;
        }
        let has_priority = |demand: &Demand<S>| {
            if evicted_shards.contains(&&demand.key.shard) {
                demand.may_evict_shard
            } else {
                demand.is_committed() && is_first(demand)
            }
        };
        let spares_columns =
            |it: &Demand<S>| it.spares_read_columns || evicted_shards.contains(&&it.key.shard);
        let evicting_plan = Self::place_by_priority(
            demands,
            capacity,
            find_current,
            has_priority,
            spares_columns,
        );
        let mut first_demands = demands.iter().filter(|it| has_priority(it));
        if first_demands.all(|it| evicting_plan.has_room(it)) {
            evicting_plan
        } else {
            plan
        }
    }

    /// Returns the smallest tables whose further shards all fit beside the served ones of `demands`.
    fn select_fitting_tables<'a, S>(
        demands: &[&'a Demand<S>],
        capacity: Capacity,
        find_current: FindCurrent<'_>,
    ) -> BTreeSet<&'a str> {
        let mut sizes = BTreeMap::<&str, u64>::new();
        for demand in demands.iter().filter(|it| !it.is_served) {
            let resources = demand
                .resources
                .iter()
                .filter(|it| it.kind != ResourceKind::Column);
            let size_bytes: u64 = resources.map(|it| it.memory_bytes + it.range_bytes).sum();
            *sizes.entry(&demand.key.shard.table).or_default() += size_bytes;
        }
        let mut tables = Vec::from_iter(sizes.iter().map(|(&table, &size)| (size, table)));
        tables.sort_unstable();
        // All tables together are known not to fit.
        tables.pop();
        let count = tables.partition_point(|&last| {
            let mut selected = demands.to_vec();
            selected.retain(|it| {
                let table = &*it.key.shard.table;
                it.is_served || (sizes[table], table) <= last
            });
            let plan = Self::place_demands(&selected, capacity, find_current, |_| true);
            selected.iter().all(|it| plan.has_room(it))
        });
        tables[..count].iter().map(|&(_, table)| table).collect()
    }

    /// Iterates over the part of `order` that has no room, or is spilled.
    pub fn iterate_displaced(&self) -> impl Iterator<Item = (u128, Footprint)> {
        let order = self.order.iter().copied();
        order.filter(|(id, _)| matches!(self.placements[id], None | Some(Placement::Spilled)))
    }

    /// Whether searches of `demand` need no store.
    fn has_room<S>(&self, demand: &Demand<S>) -> bool {
        let is_optional = |it: &Resource<S>| it.kind == ResourceKind::Column || it.is_derived;
        let mut resources = demand.resources.iter();
        resources.all(|it| is_optional(it) || self.placements[&it.id].is_some())
    }

    /// Returns the ids of the placed resources of the read columns of `demands`. Queries of a column that
    /// is mostly without room already read the store, so it is omitted.
    fn list_read_resources<S>(&self, demands: &[&Demand<S>]) -> Vec<u128> {
        let mut columns = BTreeMap::<_, (Vec<u128>, i64)>::new();
        for demand in demands {
            for resource in demand
                .resources
                .iter()
                .filter(|it| demand.is_read_column(it))
            {
                let (ids, surplus_bytes) = columns.entry(resource.column_key).or_default();
                let size_bytes = (resource.memory_bytes + resource.range_bytes) as i64;
                let is_placed = self.placements[&resource.id].is_some();
                ids.extend(is_placed.then_some(resource.id));
                *surplus_bytes += if is_placed { size_bytes } else { -size_bytes };
            }
        }
        let columns = columns
            .into_values()
            .filter(|&(_, surplus_bytes)| surplus_bytes >= 0);
        columns.flat_map(|(ids, _)| ids).collect()
    }

    /// A part of a demand serves no query, so one without priority displaces columns only if it fits.
    fn place_by_priority<S>(
        demands: &[Demand<S>],
        capacity: Capacity,
        find_current: FindCurrent<'_>,
        has_priority: impl Fn(&Demand<S>) -> bool,
        spares_columns: impl Fn(&Demand<S>) -> bool,
    ) -> Self {
        let place = |demands: &[&Demand<S>]| {
            Self::place_demands(demands, capacity, find_current, &has_priority)
        };
        let mut plan = place(&Vec::from_iter(demands));
        let (mut fitting, mut deferred) = (Vec::from_iter(demands), Vec::new());
        // A rebuild or a further shard without room must not take that of an append.
        for includes_changes in [false, true] {
            let is_deferred = |it: &mut &Demand<S>| {
                let is_change =
                    !it.is_committed() && it.is_served && !it.is_staged && !spares_columns(it);
                !has_priority(it)
                    && (includes_changes || !is_change)
                    && (it.is_staged || !plan.has_room(it))
            };
            let removed = Vec::from_iter(fitting.extract_if(.., is_deferred));
            if !removed.is_empty() {
                plan = place(&fitting);
            }
            deferred.extend(removed);
        }
        let is_yielding = |it: &&Demand<S>| !has_priority(it) && spares_columns(it);
        if fitting.iter().any(is_yielding) && plan.iterate_displaced().next().is_some() {
            let others = Vec::from_iter(fitting.iter().copied().filter(|it| !is_yielding(it)));
            let read_ids = place(&others).list_read_resources(&others);
            while read_ids.iter().any(|id| plan.placements[id].is_none())
                && let Some(index) = fitting.iter().rposition(is_yielding)
            {
                deferred.insert(0, fitting.remove(index));
                plan = place(&fitting);
            }
        }
        for demand in deferred {
            let mut resources = Vec::from_iter(demand.resources.iter().map(Arc::as_ref));
            resources
                .sort_by_key(|it| (it.kind == ResourceKind::Column, Priority::new(it, capacity)));
            plan.place_resources(resources, find_current);
        }
        plan
    }

    fn place_demands<S>(
        demands: &[&Demand<S>],
        capacity: Capacity,
        find_current: FindCurrent<'_>,
        has_priority: impl Fn(&Demand<S>) -> bool,
    ) -> Self {
        let resource_count = demands.iter().map(|it| it.resources.len()).sum();
        let mut plan = Self {
            placements: ResourceMap::with_capacity_and_hasher(
                resource_count,
                FixedState::default(),
            ),
            order: Vec::with_capacity(resource_count),
            free: Footprint {
                memory_bytes: capacity.memory_bytes,
                disk_bytes: capacity.disk_bytes,
            },
        };
        let mut columns = Vec::new();
        for is_first in [true, false] {
            let (mut resources, more_columns): (Vec<_>, Vec<_>) = demands
                .iter()
                .filter(|demand| has_priority(demand) == is_first)
                .flat_map(|demand| demand.resources.iter().map(Arc::as_ref))
                .partition(|resource| resource.kind != ResourceKind::Column);
            columns.push(more_columns);
            resources.sort_by_key(|resource| Priority::new(resource, capacity));
            plan.place_resources(resources, find_current);
        }
        // No room is kept for the next rebuild: its files displace columns once they are announced.
        // Vectors get only the room that the other columns of all demands leave.
        let (vector_columns, other_columns): (Vec<Vec<_>>, Vec<Vec<_>>) = columns
            .into_iter()
            .map(|resources| resources.into_iter().partition(|it| it.is_vector_column))
            .unzip();
        for mut resources in other_columns.into_iter().chain(vector_columns) {
            resources.sort_by_key(|resource| {
                (
                    !demands[0].is_read_column(resource),
                    resource.is_derived,
                    resource.memory_bytes + resource.range_bytes,
                )
            });
            plan.place_resources(resources, find_current);
        }
        plan
    }

    fn place_resources<S>(&mut self, resources: Vec<&Resource<S>>, find_current: FindCurrent<'_>) {
        let mut is_memory_short = false;
        for resource in resources {
            let placement = self.placements.entry(resource.id).or_insert_with(|| {
                let size = Footprint {
                    memory_bytes: resource.memory_bytes,
                    disk_bytes: resource.range_bytes,
                };
                let (_, footprint) = self.order.push_mut((resource.id, size));
                if resource.is_derived && is_memory_short {
                    return None;
                }
                let current = find_current(resource.id);
                let get_option = |placement| match current {
                    Some((current, footprint)) if current == placement => {
                        Some((current, footprint))
                    }
                    _ => Some((placement, Footprint::estimate(resource, placement)?)),
                };
                let others = [Placement::Disk, Placement::Memory, Placement::Spilled];
                let placement;
                (placement, *footprint) = current
                    .filter(|(placement, _)| *placement != Placement::Spilled)
                    .into_iter()
                    .chain(others.into_iter().filter_map(get_option))
                    .find(|(_, footprint)| self.free.try_subtract(*footprint))?;
                Some(placement)
            });
            is_memory_short |= placement.is_none();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::Placement::{Disk, Memory, Spilled};
    use super::ResourceKind::{Column, Index, Rows};
    use super::*;

    /// In the order of the resources' ids.
    fn list_placements(plan: LoadPlan) -> Vec<Option<Placement>> {
        let placements = std::collections::BTreeMap::from_iter(plan.placements);
        placements.into_values().collect()
    }

    /// Plans a shard with an index, refine codes and two columns, and its rebuild, after loading.
    fn plan_rebuild(memory_bytes: u64, disk_bytes: u64) -> Vec<Option<Placement>> {
        let create_resource = |(id, kind, memory_bytes, range_bytes)| Resource {
            id,
            kind,
            memory_bytes,
            range_bytes,
            spill_bytes: (memory_bytes > 0).then_some(memory_bytes),
            is_derived: false,
            is_vector_column: false,
            column_key: None,
            load_order: 0,
            source: (),
        };
        let create_demand = |(index_id, revision)| {
            let shard = ShardKey {
                table: "table".into(),
                shard_count: 1,
                index: 0,
            };
            let resources = [
                (4, Column, 0, 200),
                (3, Column, 0, 10),
                (2, Rows, 0, 300),
                (index_id, Index, 100, 0),
            ];
            Demand {
                key: DemandKey { shard, revision },
                groups: Arc::default(),
                resources: resources.map(create_resource).map(Arc::new).into(),
                includes_columns: true,
                is_attached: false,
                may_evict_shard: false,
                is_staged: false,
                is_served: true,
                spares_read_columns: false,
                read_columns: None,
            }
        };
        let capacity = Capacity {
            memory_bytes,
            disk_bytes,
            thread_count: 1,
        };
        let demands = [(1, Some(7)), (0, None)].map(create_demand);
        let first_plan = LoadPlan::new(&demands, capacity, &|_| None);
        let find_loaded = |id| {
            let mut resources = demands.iter().flat_map(|it| it.resources.iter());
            let placement = first_plan.placements[&id]?;
            let mut footprint = Footprint::estimate(resources.find(|it| it.id == id)?, placement)?;
            footprint.record_memory(footprint.memory_bytes.max(1));
            Some((placement, footprint))
        };
        let plan = LoadPlan::new(&demands, capacity, &find_loaded);
        list_placements(plan)
    }

    #[test]
    fn served_version_comes_before_its_rebuild_and_that_before_columns() {
        let memory = Some(Memory);
        assert_eq!(plan_rebuild(710, 0), [memory; 5]);
        assert_eq!(plan_rebuild(700, 0), [memory, memory, memory, memory, None]);
        assert_eq!(plan_rebuild(450, 0), [memory, None, memory, memory, None]);
    }

    #[test]
    fn spilled_index_keeps_its_derived_resources_and_footers_in_memory() {
        let create_resource = |id, memory_bytes, range_bytes| Resource {
            id,
            kind: Index,
            memory_bytes,
            range_bytes,
            spill_bytes: (id < 2).then_some(memory_bytes),
            is_derived: id == 2,
            is_vector_column: false,
            column_key: None,
            load_order: 0,
            source: (),
        };
        let sizes = [(50, 0), (50, 0), (10, 0), (5, 20)];
        let resources = (0..)
            .zip(sizes)
            .map(|(id, sizes)| create_resource(id, sizes.0, sizes.1));
        let shard = ShardKey {
            table: "table".into(),
            shard_count: 1,
            index: 0,
        };
        let demands = [Demand {
            key: DemandKey {
                shard,
                revision: None,
            },
            groups: Arc::default(),
            resources: resources.map(Arc::new).collect(),
            includes_columns: true,
            is_attached: false,
            may_evict_shard: false,
            is_staged: false,
            is_served: true,
            spares_read_columns: false,
            read_columns: None,
        }];
        let plan = |disk_bytes| {
            let capacity = Capacity {
                memory_bytes: 105,
                disk_bytes,
                thread_count: 1,
            };
            list_placements(LoadPlan::new(&demands, capacity, &|_| None))
        };
        assert_eq!(plan(1000), [Memory, Spilled, Memory, Disk].map(Some));
        assert_eq!(plan(0), [Some(Memory), None, None, Some(Memory)]);
    }

    #[test]
    fn further_shard_displaces_no_part_of_a_served_one() {
        let create_demand = |index: u32| {
            let create_resource = |(offset, memory_bytes, range_bytes): (u32, u64, u64)| Resource {
                id: (2 * index + offset).into(),
                kind: Index,
                memory_bytes,
                range_bytes,
                spill_bytes: (memory_bytes > 0).then_some(memory_bytes),
                is_derived: false,
                is_vector_column: false,
                column_key: None,
                load_order: 0,
                source: (),
            };
            let shard = ShardKey {
                table: "table".into(),
                shard_count: 2,
                index,
            };
            Demand {
                key: DemandKey {
                    shard,
                    revision: None,
                },
                groups: Arc::default(),
                resources: [(0, 100, 0), (1, 0, 200)]
                    .map(create_resource)
                    .map(Arc::new)
                    .into(),
                includes_columns: true,
                is_served: index == 0,
                is_attached: false,
                may_evict_shard: false,
                is_staged: false,
                spares_read_columns: false,
                read_columns: None,
            }
        };
        let capacity = Capacity {
            memory_bytes: 100,
            disk_bytes: 200,
            thread_count: 1,
        };
        let plan = LoadPlan::new(&[0, 1].map(create_demand), capacity, &|_| None);
        assert_eq!(
            list_placements(plan),
            [Some(Memory), Some(Disk), None, None]
        );
    }

    #[test]
    fn ranges_go_to_disk_and_so_does_an_index_without_memory() {
        let expected = [Memory, Spilled, Disk, Disk, Disk].map(Some);
        assert_eq!(plan_rebuild(125, 1000), expected);
        assert_eq!(plan_rebuild(100, 1000), expected);
    }
}
