//! Keeps the resources whose placement is settled out of later plans, so that a plan takes time
//! only for what has changed. See `journal/incremental-load-plan.md`.
//!
//! A **full plan** places all resources. An **incremental plan** places the others in the room that
//! the settled ones leave. The **margin** of a full plan, which is the last resources that it placed
//! and the first that it did not, never settles. So new resources displace the same ones in both
//! plans, and freed room goes to the same ones, until the margin is used up.

use std::collections::hash_map::Entry;
use std::sync::Arc;

use foldhash::{HashMap, HashSet};

use crate::backend::{Placement, Resource, ResourceKind};
use crate::load_plan::{Demand, Footprint, LoadPlan, ResourceMap};
use crate::protocol::Capacity;
use crate::resource_group::ResourceGroup;

/// The margin is the capacity divided by this.
const MARGIN_DIVISOR: u64 = 128;

/// The state in which a resource has settled.
#[derive(Clone, Copy)]
pub(crate) struct Settlement {
    /// `None` for a column without room.
    pub footprint: Option<Footprint>,
    /// What it adds to the progress of a demand.
    pub size_bytes: u64,
}

#[derive(Clone, Copy, Default)]
pub(crate) struct SettledBytes {
    pub loaded_bytes: u64,
    pub missing_bytes: u64,
}

struct SettledResource<T> {
    entry: T,
    settlement: Settlement,
    /// The number of groups that have it, and of those in which it is no column.
    group_count: u32,
    search_group_count: u32,
}

struct DemandedGroup<S> {
    group: Arc<ResourceGroup<S>>,
    demand_indexes: Vec<usize>,
    unsettled: Vec<Arc<Resource<S>>>,
    settled_bytes: SettledBytes,
}

/// What incremental plans need to know of the last full plan.
#[derive(Default)]
struct FullPlan {
    margin_ids: HashSet<u128>,
    /// The size of the margin's placed resources.
    margin_bytes: u64,
    /// The resources that had no room, or were spilled.
    displaced_ids: HashSet<u128>,
    free: Footprint,
}

/// `T` is the loader's state of a resource.
pub(crate) struct SettledSet<S, T> {
    capacity: Capacity,
    /// In the order of the demands.
    groups: Vec<DemandedGroup<S>>,
    resources: ResourceMap<SettledResource<T>>,
    /// What `resources` leave of the capacity.
    free: Footprint,
    missing_count: usize,
    full_plan: FullPlan,
    /// The size of the settled resources that have become columns since the full plan.
    demoted_bytes: u64,
    /// Whether searches have come to need a settled resource that has no room.
    has_promoted_resource: bool,
}

impl<S, T> SettledSet<S, T> {
    pub fn new(capacity: Capacity) -> Self {
        Self {
            capacity,
            groups: Vec::new(),
            resources: ResourceMap::default(),
            free: Footprint {
                memory_bytes: capacity.memory_bytes,
                disk_bytes: capacity.disk_bytes,
            },
            missing_count: 0,
            full_plan: FullPlan::default(),
            demoted_bytes: 0,
            has_promoted_resource: false,
        }
    }

    /// Returns a plan for [`Demand::resources`], which it sets. It moves each resource that is no
    /// longer settled to `entries`. `get_current` returns an entry's last placement and footprint.
    pub fn create_plan(
        &mut self,
        demands: &mut [Demand<S>],
        entries: &mut ResourceMap<T>,
        get_current: impl Fn(&T) -> Option<(Placement, Footprint)>,
    ) -> LoadPlan {
        loop {
            self.update_groups(demands, entries);
            self.list_unsettled_resources(demands);
            let capacity = Capacity {
                memory_bytes: self.free.memory_bytes,
                // A capacity of 0 means that the node has no disk. No footprint is as small as 1 byte.
                disk_bytes: self.free.disk_bytes.max(self.capacity.disk_bytes.min(1)),
                ..self.capacity
            };
            let find_current = |id| get_current(entries.get(&id)?);
            let plan = LoadPlan::new(demands, capacity, &find_current);
            if self.resources.is_empty() {
                self.record_full_plan(&plan);
                return plan;
            }
            if self.is_within_margin(&plan, demands) {
                return plan;
            }
            self.unsettle_resources(entries);
        }
    }

    /// Moves all resources to `entries`, so that the next plan is a full one.
    pub fn unsettle_resources(&mut self, entries: &mut ResourceMap<T>) {
        let settled = std::mem::replace(self, Self::new(self.capacity)).resources;
        entries.extend(settled.into_iter().map(|(id, it)| (id, it.entry)));
    }

    /// Takes those of `entries` that may settle. They must be in the state of the last plan.
    pub fn settle_resources(
        &mut self,
        entries: &mut ResourceMap<T>,
        find_settlement: impl Fn(&T) -> Option<Settlement>,
    ) {
        let plan = &self.full_plan;
        let may_settle = |id: &u128, entry: &mut T| {
            find_settlement(entry).is_some_and(|it| {
                !plan.margin_ids.contains(id)
                    && (it.footprint.is_some() || plan.displaced_ids.contains(id))
            })
        };
        for (id, entry) in entries.extract_if(may_settle) {
            let settlement = find_settlement(&entry).expect("may_settle has accepted the entry");
            match settlement.footprint {
                Some(footprint) => _ = self.free.try_subtract(footprint),
                None => self.missing_count += 1,
            }
            let resource = SettledResource {
                entry,
                settlement,
                group_count: 0,
                search_group_count: 0,
            };
            self.resources.insert(id, resource);
        }
        // Each plan visits the whole allocation.
        entries.shrink_to(2 * entries.len());
        let mut groups = std::mem::take(&mut self.groups);
        groups.iter_mut().for_each(|it| self.attach_resources(it));
        self.groups = groups;
    }

    /// Calls `visit` with a demand's index and the settled part of each of its groups.
    pub fn visit_settled_bytes(&self, mut visit: impl FnMut(usize, SettledBytes)) {
        for group in &self.groups {
            for &demand_index in &group.demand_indexes {
                visit(demand_index, group.settled_bytes);
            }
        }
    }

    fn update_groups(&mut self, demands: &[Demand<S>], entries: &mut ResourceMap<T>) {
        let mut old_groups = Vec::from_iter(self.groups.drain(..).map(Some));
        let addresses = old_groups.iter().flatten().map(|it| Arc::as_ptr(&it.group));
        let old_indexes: HashMap<_, usize> = addresses.zip(0..).collect();
        let mut indexes = HashMap::default();
        for (demand_index, demand) in demands.iter().enumerate() {
            let groups = demand.groups.iter();
            for group in groups.filter(|it| demand.includes_columns || !it.is_column) {
                let address = Arc::as_ptr(group);
                let index = *indexes.entry(address).or_insert_with(|| {
                    let old = old_indexes.get(&address);
                    let old = old.and_then(|&index| old_groups[index].take());
                    let mut demanded = old.unwrap_or_else(|| self.add_group(group));
                    demanded.demand_indexes.clear();
                    self.groups.push(demanded);
                    self.groups.len() - 1
                });
                self.groups[index].demand_indexes.push(demand_index);
            }
        }
        for removed in old_groups.into_iter().flatten() {
            self.remove_group(&removed.group, entries);
        }
    }

    fn add_group(&mut self, group: &Arc<ResourceGroup<S>>) -> DemandedGroup<S> {
        let mut demanded = DemandedGroup {
            group: group.clone(),
            demand_indexes: Vec::new(),
            unsettled: group.resources.clone(),
            settled_bytes: SettledBytes::default(),
        };
        self.attach_resources(&mut demanded);
        demanded
    }

    /// Removes the settled resources from `demanded.unsettled`, and counts its references to them.
    fn attach_resources(&mut self, demanded: &mut DemandedGroup<S>) {
        let (is_searched, bytes) = (!demanded.group.is_column, &mut demanded.settled_bytes);
        demanded.unsettled.retain(|resource| {
            let Some(settled) = self.resources.get_mut(&resource.id) else {
                return true;
            };
            settled.group_count += 1;
            settled.search_group_count += u32::from(is_searched);
            if settled.settlement.footprint.is_some() {
                bytes.loaded_bytes += settled.settlement.size_bytes;
            } else {
                bytes.missing_bytes += settled.settlement.size_bytes;
                self.has_promoted_resource |= is_searched;
            }
            false
        });
    }

    fn remove_group(&mut self, group: &ResourceGroup<S>, entries: &mut ResourceMap<T>) {
        for resource in &group.resources {
            let Entry::Occupied(mut occupied) = self.resources.entry(resource.id) else {
                continue;
            };
            let settled = occupied.get_mut();
            settled.group_count -= 1;
            settled.search_group_count -= u32::from(!group.is_column);
            if settled.group_count == 0 {
                let settled = occupied.remove();
                match settled.settlement.footprint {
                    Some(footprint) => self.free.add_footprint(footprint),
                    None => self.missing_count -= 1,
                }
                entries.insert(resource.id, settled.entry);
            } else if !group.is_column && settled.search_group_count == 0 {
                self.demoted_bytes += settled.settlement.size_bytes;
            }
        }
    }

    fn list_unsettled_resources(&self, demands: &mut [Demand<S>]) {
        demands.iter_mut().for_each(|it| it.resources = Vec::new());
        let groups = self.groups.iter().filter(|it| !it.unsettled.is_empty());
        let unsettled: HashMap<_, _> = groups
            .map(|it| (Arc::as_ptr(&it.group), &it.unsettled))
            .collect();
        for demand in demands {
            let groups = demand.groups.iter();
            let groups = groups.filter(|it| demand.includes_columns || !it.is_column);
            let lists = groups.filter_map(|group| unsettled.get(&Arc::as_ptr(group)).copied());
            let mut ids = HashSet::default();
            let resources = lists.flatten().filter(|it| ids.insert(it.id));
            demand.resources.extend(resources.cloned());
            demand.resources.sort_by_key(|it| it.load_order);
        }
    }

    fn get_margin(&self) -> Footprint {
        Footprint {
            memory_bytes: self.capacity.memory_bytes / MARGIN_DIVISOR,
            disk_bytes: self.capacity.disk_bytes / MARGIN_DIVISOR,
        }
    }

    fn record_full_plan(&mut self, plan: &LoadPlan) {
        let (margin, mut available) = (self.get_margin(), plan.free);
        let mut full_plan = FullPlan {
            free: plan.free,
            ..FullPlan::default()
        };
        for (id, footprint) in plan.order.iter().rev() {
            let is_required = (footprint.memory_bytes > 0
                && available.memory_bytes <= margin.memory_bytes)
                || (footprint.disk_bytes > 0 && available.disk_bytes <= margin.disk_bytes);
            if is_required && plan.placements[id].is_some() {
                available.add_footprint(*footprint);
                full_plan.margin_bytes += footprint.count_bytes();
                full_plan.margin_ids.insert(*id);
            }
        }
        let mut displaced_bytes = 0;
        for (id, footprint) in plan.iterate_displaced() {
            full_plan.displaced_ids.insert(id);
            if displaced_bytes <= margin.count_bytes() {
                displaced_bytes += footprint.count_bytes();
                full_plan.margin_ids.insert(id);
            }
        }
        (self.full_plan, self.demoted_bytes) = (full_plan, 0);
        self.has_promoted_resource = false;
    }

    /// Whether a full plan would differ from the incremental `plan` by less than the margin, and would
    /// give searches nothing more.
    fn is_within_margin(&self, plan: &LoadPlan, demands: &[Demand<S>]) -> bool {
        let (full_plan, margin) = (&self.full_plan, self.get_margin());
        let displaced = plan.iterate_displaced();
        let displaced = displaced.filter(|(id, _)| !full_plan.displaced_ids.contains(id));
        let displaced_bytes: u64 = displaced.map(|(_, it)| it.count_bytes()).sum();
        let has_unused_room = self.demoted_bytes > margin.count_bytes()
            || plan.free.memory_bytes > full_plan.free.memory_bytes + margin.memory_bytes
            || plan.free.disk_bytes > full_plan.free.disk_bytes + margin.disk_bytes;
        let is_missing = |it: &Arc<Resource<S>>| {
            it.kind != ResourceKind::Column && !it.is_derived && plan.placements[&it.id].is_none()
        };
        let needs_full_plan = displaced_bytes > full_plan.margin_bytes / 2
            || self.has_promoted_resource
            || (has_unused_room && self.missing_count > 0)
            || demands.iter().flat_map(|it| &it.resources).any(is_missing);
        !needs_full_plan
    }
}

#[cfg(test)]
mod tests;
