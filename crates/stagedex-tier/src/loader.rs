//! Loads what the node's shards need, and unloads the rest. Nothing else loads ahead of queries.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{OptionFuture, RemoteHandle};
use parking_lot::Mutex;
use stagedex_core::{Error, ErrorKind, Result, SharedEnvironment};
use tokio::sync::Notify;

use crate::backend::{Backend, Placement, Resource, ResourceKind};
use crate::load_limit::{DemandClass, count_allowed_loads};
use crate::load_plan::{Demand, DemandKey, Footprint, LoadPlan, ResourceMap};
use crate::load_queue::{Load, LoadQueue};
use crate::protocol::{Capacity, ShardKey};
use crate::settled_set::{SettledSet, Settlement};
use crate::usage::StallDetector;

/// If there is room, a resource stays this long after its last use, for queries of older versions.
pub(crate) const UNLOAD_DELAY: Duration = Duration::from_secs(10);
const RETRY_DELAY: Duration = Duration::from_secs(1);
const FAILURE_RETRY_DELAY: Duration = Duration::from_secs(30);
/// How often the plan follows measured sizes and timers, if the demands have not changed.
const REPLAN_INTERVAL: Duration = Duration::from_secs(2);
/// The plan follows at once if loads that took over twice their estimate exceed it by this in total.
const MAX_UNPLANNED_BYTES: u64 = 16 << 20;
/// Smaller loads take about one round trip, so more of them run at once.
const MAX_SMALL_RESOURCE_BYTES: u64 = 1 << 20;
pub(crate) const MAX_LARGE_LOAD_COUNT: usize = 16;
/// A demand that lacks less than this, such as an append's, does not queue behind a rebuild.
const MAX_SMALL_DEMAND_BYTES: u64 = 64 << 20;
/// Converts the CPU time of loads into progress. Filter codes take a busy node a minute, without reads.
const BYTES_PER_CPU_SECOND: f64 = 100e6;

#[derive(Clone, Debug, Default)]
pub(crate) struct DemandProgress {
    pub loading_count: usize,
    /// Those of the loading resources that no committed version needs.
    pub loading_new_count: usize,
    pub loading_new_bytes: u64,
    /// The part of `loading_new_count` that is derived.
    pub loading_new_derived_count: usize,
    /// Those of the loading resources that searches read, and from which others are derived.
    pub loading_source_count: usize,
    pub loading_column_count: usize,
    pub loading_bytes: u64,
    pub loaded_bytes: u64,
    /// The resources that have failed or have no room.
    pub missing_bytes: u64,
    pub is_search_resource_missing: bool,
    /// Whether a resource has room, but its load has failed with a retryable error.
    pub has_interrupted_load: bool,
    /// Whether a resource is [`Placement::Spilled`].
    pub is_spilled: bool,
    /// Damage in a file that no committed version needs.
    pub damage: Option<Error>,
}

impl DemandProgress {
    /// Whether a commit of this announcement need not wait. A derived resource cannot be made while
    /// `committed`, the latest version of the shard, lacks its sources, and would speed up no query.
    pub fn has_change(&self, committed: Option<&Self>) -> bool {
        let lacks_sources = committed.is_some_and(|it| it.loading_source_count > 0);
        self.loading_new_count == usize::from(lacks_sources) * self.loading_new_derived_count
    }
}

struct Entry<B: Backend> {
    resource: Arc<Resource<B::Source>>,
    resource_index: usize,
    demand_indexes: Vec<usize>,
    is_committed: bool,
    /// Whether it is no [`ResourceKind::Column`] in some demand.
    is_searched: bool,
    demand_time: Duration,
    placement: Option<Placement>,
    /// The last placement that was started, and what it takes.
    footprint: Option<(Placement, Footprint)>,
    /// By how much a measurement has exceeded the resource's `memory_bytes`.
    excess_bytes: u64,
    /// When the first attempt since the last success began.
    start_time: Option<Duration>,
    /// Dropping it cancels the load.
    load: Option<RemoteHandle<()>>,
    loaded: Option<(Placement, B::Loaded)>,
    /// With the time at which the placement may be tried again.
    failure: Option<(Error, Placement, Duration)>,
}

impl<B: Backend> Entry<B> {
    fn resource(&self) -> &Resource<B::Source> {
        &self.resource
    }

    fn count_bytes(&self) -> u64 {
        self.resource().memory_bytes + self.excess_bytes + self.resource().range_bytes
    }

    /// Whether loading it takes much of the network.
    fn is_large(&self) -> bool {
        self.count_bytes() > MAX_SMALL_RESOURCE_BYTES && !self.resource().is_derived
    }

    fn is_source(&self) -> bool {
        !self.resource().is_derived && self.resource().kind != ResourceKind::Column
    }

    fn is_new_and_derived(&self) -> bool {
        !self.is_committed && self.resource().is_derived
    }

    fn is_loading(&self) -> bool {
        self.placement.is_some() && self.loaded.is_none() && self.failure.is_none()
    }

    fn needs_load(&self, now: Duration) -> bool {
        self.load.is_none()
            && self.placement.is_some()
            && self.placement != self.loaded.as_ref().map(|(placement, _)| *placement)
            && self.failure.as_ref().is_none_or(|&(_, placement, time)| {
                now >= time || self.placement != Some(placement)
            })
    }

    /// Returns `None` unless it is loaded as planned, or is a column that no demand has room for.
    fn find_settlement(&self) -> Option<Settlement> {
        let footprint = match (self.placement, &self.loaded) {
            _ if self.demand_indexes.is_empty() || self.failure.is_some() => return None,
            (None, _) if !self.is_searched => None,
            (Some(planned), Some((loaded, _)))
                if planned == *loaded && planned != Placement::Spilled =>
            {
                Some(self.footprint.filter(|it| it.0 == planned)?.1)
            }
            _ => return None,
        };
        Some(Settlement {
            footprint,
            size_bytes: self.count_bytes(),
        })
    }

    fn add_to_progress(&self, all_progress: &mut [DemandProgress]) {
        for &index in &self.demand_indexes {
            let progress = &mut all_progress[index];
            if self.is_loading() {
                progress.loading_count += 1;
                progress.loading_column_count +=
                    usize::from(self.resource().kind == ResourceKind::Column);
                progress.loading_new_count += usize::from(!self.is_committed);
                progress.loading_new_bytes += u64::from(!self.is_committed) * self.count_bytes();
                progress.loading_new_derived_count += usize::from(self.is_new_and_derived());
                progress.loading_source_count += usize::from(self.is_source());
                progress.loading_bytes += self.count_bytes();
            } else if self.loaded.is_some() {
                progress.loaded_bytes += self.count_bytes();
                progress.is_spilled |= self.placement == Some(Placement::Spilled);
            } else {
                progress.missing_bytes += self.count_bytes();
                progress.is_search_resource_missing |= self.resource().kind != ResourceKind::Column;
                progress.has_interrupted_load |= self.placement.is_some()
                    && (self.failure.as_ref()).is_some_and(|(error, ..)| error.is_retryable());
                if let Some((error, ..)) = &self.failure
                    && matches!(error.kind, ErrorKind::DamagedFile { .. })
                    && !self.is_committed
                {
                    progress.damage = Some(error.clone());
                }
            }
        }
    }

    /// Undoes [`Self::add_to_progress`] for an entry that is loading.
    fn remove_from_progress(&self, all_progress: &mut [DemandProgress]) {
        for &index in &self.demand_indexes {
            let progress = &mut all_progress[index];
            progress.loading_count -= 1;
            progress.loading_column_count -=
                usize::from(self.resource().kind == ResourceKind::Column);
            progress.loading_new_count -= usize::from(!self.is_committed);
            progress.loading_new_bytes -= u64::from(!self.is_committed) * self.count_bytes();
            progress.loading_new_derived_count -= usize::from(self.is_new_and_derived());
            progress.loading_source_count -= usize::from(self.is_source());
            progress.loading_bytes -= self.count_bytes();
        }
    }
}

struct State<B: Backend> {
    /// Without duplicates, so that a change costs nothing for the shards that it leaves unchanged.
    demands: Vec<Demand<B::Source>>,
    /// The index in `demands` and `progress` of each demand, or of the one that it duplicates.
    demand_indexes: BTreeMap<DemandKey, usize>,
    progress: Vec<DemandProgress>,
    /// Without the settled resources.
    entries: ResourceMap<Entry<B>>,
    settled: SettledSet<B::Source, Entry<B>>,
    queue: LoadQueue,
    utilization: f64,
    replan_time: Option<Duration>,
    /// See [`MAX_UNPLANNED_BYTES`].
    unplanned_bytes: u64,
    completed_bytes: u64,
    stall_detector: StallDetector,
}

impl<B: Backend> State<B> {
    fn has_demands(&self, demands: &[Demand<B::Source>]) -> bool {
        let get_identity = |demand: &Demand<_>| {
            let resources = Arc::as_ptr(&demand.groups).addr();
            let flags = (
                demand.includes_columns,
                demand.may_evict_shard,
                demand.is_served,
                demand.spares_read_columns,
                demand.read_columns.clone(),
            );
            (demand.key.clone(), resources, flags)
        };
        let own = self.demands.iter().map(get_identity);
        own.eq(demands.iter().map(get_identity))
    }

    /// Gives each demanded resource an entry with its placement.
    fn apply_plan(&mut self, plan: &LoadPlan, now: Duration) {
        for entry in self.entries.values_mut() {
            if !entry.demand_indexes.is_empty() {
                entry.demand_indexes.clear();
                entry.demand_time = now;
            }
            (entry.placement, entry.is_committed, entry.is_searched) = (None, false, false);
        }
        for (demand_index, demand) in self.demands.iter().enumerate() {
            for (resource_index, resource) in demand.resources.iter().enumerate() {
                let entry = self.entries.entry(resource.id).or_insert_with(|| Entry {
                    resource: resource.clone(),
                    resource_index,
                    demand_indexes: Vec::new(),
                    is_committed: false,
                    is_searched: false,
                    demand_time: now,
                    placement: None,
                    footprint: None,
                    excess_bytes: 0,
                    start_time: None,
                    load: None,
                    loaded: None,
                    failure: None,
                });
                // The source of an older version may refer to files that cleanup deletes.
                (entry.resource, entry.resource_index) = (resource.clone(), resource_index);
                entry.is_searched |= resource.kind != ResourceKind::Column;
                entry.demand_indexes.push(demand_index);
                entry.is_committed |= demand.key.revision.is_none();
                entry.placement = plan.placements[&resource.id];
            }
        }
    }

    /// Unloads what has no placement. Recently needed resources stay if they fit in `free`.
    fn unload_resources(&mut self, mut free: Footprint, now: Duration) {
        self.entries.retain(|id, entry| {
            let (started_placement, footprint) = entry.footprint.unzip();
            if entry.placement != started_placement {
                (entry.load, entry.start_time) = (None, None);
                self.queue.running.remove(id);
            }
            let is_demanded = !entry.demand_indexes.is_empty();
            if is_demanded && entry.placement.is_none() {
                entry.loaded = None;
            }
            is_demanded
                || (entry.loaded.is_some()
                    && now < entry.demand_time + UNLOAD_DELAY
                    && free.try_subtract(footprint.unwrap_or_default()))
        });
    }

    fn rebuild_queue(&mut self, backend: &B, now: Duration) {
        self.progress = vec![DemandProgress::default(); self.demands.len()];
        self.settled.visit_settled_bytes(|index, bytes| {
            self.progress[index].loaded_bytes += bytes.loaded_bytes;
            self.progress[index].missing_bytes += bytes.missing_bytes;
        });
        for entry in self.entries.values() {
            entry.add_to_progress(&mut self.progress);
        }
        let lacks_sources = |&index: &usize| {
            let (shard, revision) = (self.demands[index].key.shard.clone(), None);
            let committed = self.demand_indexes.get(&DemandKey { shard, revision });
            committed.is_some_and(|&it| self.progress[it].loading_source_count > 0)
        };
        let get_priority = |entry: &Entry<B>| {
            let indexes = entry.demand_indexes.iter();
            let awaits_sources = entry.is_new_and_derived() && indexes.clone().all(lacks_sources);
            // A commit waits only for what it adds, also while the node loads the rest of the shard.
            let count_bytes = |progress: &DemandProgress| match entry.is_committed {
                true => progress.loading_bytes,
                // It would hold a slot until they are loaded; see `DemandProgress::has_change`.
                false if awaits_sources => u64::MAX,
                false => progress.loading_new_bytes,
            };
            let first_demand = indexes.map(|&i| (count_bytes(&self.progress[i]), i)).min();
            let demand_class = match first_demand {
                Some((bytes, _)) if bytes > MAX_SMALL_DEMAND_BYTES => DemandClass::Large,
                Some((_, index)) if self.demands[index].is_attached && !entry.is_committed => {
                    DemandClass::Attached
                }
                _ => DemandClass::Small,
            };
            let is_column = entry.resource().kind == ResourceKind::Column;
            let class = (
                demand_class,
                is_column && entry.is_committed,
                !entry.is_committed,
            );
            (class, first_demand, is_column, entry.resource_index)
        };
        let mut queue = Vec::from_iter(self.entries.iter().filter(|(_, it)| it.needs_load(now)));
        queue.sort_by_cached_key(|(_, entry)| get_priority(entry));
        let describe_entry = |(&id, entry): (_, &Entry<B>)| {
            let ((demand_class, ..), ..) = get_priority(entry);
            Load {
                id,
                demand_class,
                is_large: entry.is_large(),
                endpoint_index: backend.find_endpoint(&entry.resource().source),
            }
        };
        self.queue.pending = queue.into_iter().map(describe_entry).collect();
    }
}

pub(crate) struct Loader<B: Backend> {
    /// Notified when the demands change, and when one has finished loading or found damage.
    pub progressed: Notify,
    backend: Arc<B>,
    environment: SharedEnvironment,
    capacity: Capacity,
    is_store_healthy: AtomicBool,
    state: Mutex<State<B>>,
}

impl<B: Backend> Loader<B> {
    pub fn new(backend: Arc<B>, environment: SharedEnvironment, capacity: Capacity) -> Self {
        let queue = LoadQueue::new(backend.count_endpoints());
        Self {
            progressed: Notify::new(),
            backend,
            environment,
            capacity,
            is_store_healthy: AtomicBool::new(false),
            state: Mutex::new(State {
                demands: Vec::new(),
                demand_indexes: BTreeMap::new(),
                progress: Vec::new(),
                entries: ResourceMap::default(),
                settled: SettledSet::new(capacity),
                queue,
                utilization: 0.0,
                replan_time: None,
                unplanned_bytes: 0,
                completed_bytes: 0,
                stall_detector: StallDetector::default(),
            }),
        }
    }

    /// `demands` are in order of priority.
    pub fn set_demands(self: &Arc<Self>, demands: Vec<Demand<B::Source>>) {
        let (mut state, now) = (self.state.lock(), self.environment.now());
        let mut distinct_demands = Vec::new();
        state.demand_indexes.clear();
        for demand in demands {
            let index = distinct_demands
                .iter()
                .position(|it| demand.is_duplicate_of(it));
            let key = demand.key.clone();
            state
                .demand_indexes
                .insert(key, index.unwrap_or(distinct_demands.len()));
            distinct_demands.extend(index.is_none().then_some(demand));
        }
        if state.has_demands(&distinct_demands) && state.replan_time.is_none_or(|time| now < time) {
            return;
        }
        let get_read_columns = |demands: &[Demand<_>]| demands.first()?.read_columns.clone();
        if get_read_columns(&state.demands) != get_read_columns(&distinct_demands) {
            let State {
                settled, entries, ..
            } = &mut *state;
            settled.unsettle_resources(entries);
        }
        state.demands = distinct_demands;
        self.update_plan(&mut state, now);
    }

    fn update_plan(self: &Arc<Self>, state: &mut State<B>, now: Duration) {
        state.unplanned_bytes = 0;
        let (demands, entries) = (&mut state.demands, &mut state.entries);
        let plan = state
            .settled
            .create_plan(demands, entries, |it| it.footprint);
        state.apply_plan(&plan, now);
        state.unload_resources(plan.free, now);
        state
            .settled
            .settle_resources(&mut state.entries, Entry::find_settlement);
        state.rebuild_queue(&self.backend, now);
        let has_timer = |it: &Entry<B>| it.demand_indexes.is_empty() || it.failure.is_some();
        let has_timers = state.entries.values().any(has_timer);
        state.replan_time = has_timers.then_some(now + REPLAN_INTERVAL);
        self.start_loads(state);
        self.progressed.notify_waiters();
    }

    pub fn get_progress(&self) -> BTreeMap<DemandKey, DemandProgress> {
        let state = self.state.lock();
        let indexes = state.demand_indexes.iter();
        indexes
            .map(|(key, &index)| (key.clone(), state.progress[index].clone()))
            .collect()
    }

    /// Whether loading has ended for the view `revision` of all `shards`, and no rebuild competes
    /// with it for room.
    pub fn has_loaded(&self, shards: &[ShardKey], revision: Option<u64>) -> bool {
        let state = self.state.lock();
        shards.iter().all(|shard| {
            let key = DemandKey {
                shard: shard.clone(),
                revision,
            };
            let index = state.demand_indexes.get(&key);
            let may_evict = |it: &Demand<_>| it.may_evict_shard && it.key.shard == *shard;
            let is_switching = || revision.is_some() || state.demands.iter().any(may_evict);
            index
                .map(|&index| &state.progress[index])
                .is_some_and(|it| {
                    it.loading_count == 0 && !(it.is_search_resource_missing && is_switching())
                })
        })
    }

    /// Returns the number of large loads that are running.
    pub fn limit_large_loads(self: &Arc<Self>, max_count: usize) -> usize {
        let mut state = self.state.lock();
        state.queue.max_large_count = max_count;
        self.start_loads(&mut state);
        state.queue.count_large_loads()
    }

    /// Loads outlast an outage of the store. On a healthy store, they fail after their retries.
    pub fn record_store_health(&self, is_healthy: bool) {
        self.is_store_healthy.store(is_healthy, Relaxed);
    }

    pub fn record_utilization(self: &Arc<Self>, utilization: f64) {
        let mut state = self.state.lock();
        state.utilization = utilization;
        self.start_loads(&mut state);
    }

    /// Returns a number that increases while loading progresses.
    pub fn count_loaded_bytes(&self) -> u64 {
        let computed_bytes =
            self.backend.measure_load_cpu_time().as_secs_f64() * BYTES_PER_CPU_SECOND;
        self.state.lock().completed_bytes + self.backend.count_read_bytes() + computed_bytes as u64
    }

    /// Whether a load has been pending for `interval`, in which the node has loaded almost nothing.
    pub fn is_stalled(&self, interval: Duration) -> bool {
        let loaded_bytes = self.count_loaded_bytes();
        let (state, now) = (&mut *self.state.lock(), self.environment.now());
        let running = state.queue.running.keys();
        let start_time = running
            .filter_map(|id| state.entries.get(id)?.start_time)
            .min();
        state
            .stall_detector
            .detect_stall(loaded_bytes, interval, now)
            && start_time.is_some_and(|time| now >= time + interval)
    }

    fn start_loads(self: &Arc<Self>, state: &mut State<B>) -> Option<()> {
        loop {
            let (thread_count, utilization) = (self.capacity.thread_count, state.utilization);
            let count_slots = |class| count_allowed_loads(thread_count, utilization, class);
            let index = state.queue.find_next(count_slots)?;
            let load = state.queue.pending[index];
            let entry = state.entries.get_mut(&load.id)?;
            let placement = entry.placement?;
            if entry.footprint.is_none_or(|(last, _)| last != placement) {
                let footprint = Footprint::estimate(entry.resource(), placement)?;
                entry.footprint = Some((placement, footprint));
            }
            entry.start_time.get_or_insert(self.environment.now());
            entry.load = Some(self.spawn_load(entry, placement));
            state.queue.running.insert(load.id, load);
            state.queue.pending.remove(index);
        }
    }

    fn spawn_load(self: &Arc<Self>, entry: &Entry<B>, placement: Placement) -> RemoteHandle<()> {
        let resource = entry.resource.clone();
        let (backend, environment) = (self.backend.clone(), self.environment.clone());
        let loader = Arc::downgrade(self);
        let is_measured = entry.excess_bytes > 0;
        let load = async move {
            let Resource {
                id,
                source,
                memory_bytes,
                ..
            } = &*resource;
            let result = loop {
                let measurement = (!is_measured).then(|| backend.measure_resource(source));
                let result = match OptionFuture::from(measurement.flatten()).await {
                    Some(Ok(measured_bytes)) if measured_bytes > *memory_bytes => {
                        if let Some(loader) = loader.upgrade() {
                            loader.requeue_load(*id, placement, measured_bytes);
                        }
                        return;
                    }
                    Some(Err(error)) => Err(error),
                    _ => backend.load_resource(source, placement).await,
                };
                let is_store_healthy = loader
                    .upgrade()
                    .is_some_and(|it| it.is_store_healthy.load(Relaxed));
                if is_store_healthy || !result.as_ref().is_err_and(Error::is_retryable) {
                    break result;
                }
                environment.sleep(RETRY_DELAY).await;
            };
            if let Some(loader) = loader.upgrade() {
                loader.finish_load(*id, placement, result);
            }
        };
        let (task, handle) = load.remote_handle();
        self.environment.spawn(Box::pin(task));
        handle
    }

    /// Ends a load that needs `memory_bytes`, more than its estimate. It restarts if that has room.
    fn requeue_load(self: &Arc<Self>, id: u128, placement: Placement, memory_bytes: u64) {
        let state = &mut *self.state.lock();
        let is_current = |it: &&mut Entry<B>| it.load.is_some() && it.placement == Some(placement);
        let Some(entry) = state.entries.get_mut(&id).filter(is_current) else {
            return;
        };
        entry.excess_bytes = memory_bytes.saturating_sub(entry.resource().memory_bytes);
        if let Some((_, footprint)) = &mut entry.footprint {
            footprint.record_memory(memory_bytes);
        }
        entry.load = None;
        state.queue.running.remove(&id);
        self.update_plan(state, self.environment.now());
    }

    fn finish_load(
        self: &Arc<Self>,
        id: u128,
        placement: Placement,
        result: Result<(B::Loaded, u64)>,
    ) {
        let (state, now) = (&mut *self.state.lock(), self.environment.now());
        // The load may have been cancelled after it ended.
        let is_current = |it: &&mut Entry<B>| it.load.is_some() && it.placement == Some(placement);
        let Some(entry) = state.entries.get_mut(&id).filter(is_current) else {
            return;
        };
        let was_loading = entry.is_loading();
        let has_failed = result.is_err();
        match result {
            Ok((loaded, memory_bytes)) => {
                (entry.loaded, entry.failure) = (Some((placement, loaded)), None);
                entry.start_time = None;
                if let Some((_, footprint)) = &mut entry.footprint {
                    footprint.record_memory(memory_bytes);
                }
                if memory_bytes > 2 * entry.count_bytes() {
                    state.unplanned_bytes += memory_bytes - entry.count_bytes();
                }
                state.completed_bytes += entry.count_bytes();
            }
            Err(error) => {
                tracing::warn!(%error, "cannot load part of a shard");
                if placement == Placement::Disk && error.kind == ErrorKind::Internal {
                    // The disk may be unwritable. A plan prefers the last placement, if that has room.
                    let footprint = Footprint::estimate(entry.resource(), Placement::Memory);
                    entry.footprint = footprint.map(|footprint| (Placement::Memory, footprint));
                }
                let delay = if error.is_retryable() {
                    RETRY_DELAY
                } else {
                    // The store has answered, so the pause until the next attempt is no stall.
                    entry.start_time = None;
                    FAILURE_RETRY_DELAY
                };
                entry.failure = Some((error, placement, now + delay));
            }
        }
        if was_loading {
            entry.remove_from_progress(&mut state.progress);
            entry.add_to_progress(&mut state.progress);
        }
        let is_finished = |&index: &usize| {
            let progress = &state.progress[index];
            let has_new_files = progress.loading_new_count == progress.loading_new_derived_count;
            progress.loading_count == 0 || (!entry.is_committed && has_new_files)
        };
        if has_failed || entry.demand_indexes.iter().any(is_finished) {
            self.progressed.notify_waiters();
        }
        entry.load = None;
        state.queue.running.remove(&id);
        if state.unplanned_bytes > MAX_UNPLANNED_BYTES {
            return self.update_plan(state, now);
        }
        state.replan_time.get_or_insert(now + REPLAN_INTERVAL);
        self.start_loads(state);
    }
}
