//! The connected workers, indexed so that choosing one for a task takes logarithmic time.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::{PRIORITY_COUNT, WorkerId};
use crate::{LeaseId, ProcessHealth, WorkerDescription};

/// The number of workers without enough free memory that a search examines before it falls back
/// to the worker with the most free memory.
const MAX_MEMORY_MISS_COUNT: usize = 8;

/// Tasks wait for the store for most of their time, and its servers are all busy only while each has
/// several requests. A thread has one more slot, for a task of higher priority.
const MAX_SHARING_TASK_COUNT: u32 = 4;

/// The number of consecutive failures that sidelines a worker.
pub(super) const SIDELINE_FAILURE_COUNT: u32 = 3;

/// The thread that a further task of some priority would get on a worker, from best to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Vacancy {
    Idle,
    /// A thread that now runs a task of lower priority.
    Preempted,
    /// A thread while the tasks that it has, which are this many, wait for I/O.
    Shared(u32),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Liveness {
    Responsive,
    /// Several heartbeats are missing: the worker gets no tasks, and its tasks get backups.
    Suspected,
    /// The worker sent no message for the lease timeout and lost its leases.
    Expired,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Rank {
    vacancy: Vacancy,
    has_failures: bool,
    /// Leases for each thread, in units of 1/1024.
    load: u32,
}

pub(super) struct Worker {
    pub description: WorkerDescription,
    pub liveness: Liveness,
    pub health: ProcessHealth,
    /// Revoked leases stay until the worker finishes them, because they still occupy slots.
    pub leases: BTreeSet<LeaseId>,
    pub lease_counts_by_priority: [u32; PRIORITY_COUNT],
    pub used_memory_bytes: u64,
    pub last_received_at: Duration,
    pub last_sent_at: Duration,
    /// When the worker becomes suspected unless it sends a message.
    pub suspect_at: Duration,
    pub heartbeat_interval: Duration,
    /// Failures since the last success, not counting those while sidelined. A stall raises it to
    /// [`SIDELINE_FAILURE_COUNT`].
    pub failure_count: u32,
    pub sidelined_until: Option<Duration>,
    /// The keys under which the worker is in the fleet's indexes.
    ranks: [Option<Rank>; PRIORITY_COUNT],
    indexed_free_memory_bytes: Option<u64>,
    indexed_healthy_memory_bytes: Option<u64>,
}

impl Worker {
    pub fn new(description: WorkerDescription, now: Duration) -> Self {
        Self {
            description,
            liveness: Liveness::Responsive,
            health: ProcessHealth::Healthy,
            leases: BTreeSet::new(),
            lease_counts_by_priority: [0; PRIORITY_COUNT],
            used_memory_bytes: 0,
            last_received_at: now,
            last_sent_at: now,
            suspect_at: Duration::MAX,
            heartbeat_interval: Duration::ZERO,
            failure_count: 0,
            sidelined_until: None,
            ranks: [None; PRIORITY_COUNT],
            indexed_free_memory_bytes: None,
            indexed_healthy_memory_bytes: None,
        }
    }

    fn is_responsive(&self) -> bool {
        self.liveness == Liveness::Responsive
    }

    fn get_free_memory_bytes(&self) -> u64 {
        let memory_bytes = self.description.capacity.memory_bytes;
        memory_bytes.saturating_sub(self.used_memory_bytes)
    }

    fn compute_rank(&self, priority: usize) -> Option<Rank> {
        let capacity = self.description.capacity;
        let lease_count = self.leases.len() as u32;
        let competing_count: u32 = self.lease_counts_by_priority[priority..].iter().sum();
        let is_available = self.is_responsive() && self.sidelined_until.is_none();
        let sharing_count = lease_count / capacity.thread_count;
        // Plans let two tasks share a thread. Further ones leave memory for a higher priority, and
        // do not queue behind a task that has it, where they would delay their dependents.
        let higher_count = competing_count - self.lease_counts_by_priority[priority];
        let reserved_count = higher_count * (MAX_SHARING_TASK_COUNT - 2);
        let can_share = sharing_count < 2
            || (lease_count + reserved_count) / capacity.thread_count < MAX_SHARING_TASK_COUNT
                && self.used_memory_bytes <= capacity.memory_bytes / 2;
        let vacancy = if !is_available || sharing_count > MAX_SHARING_TASK_COUNT {
            return None;
        } else if lease_count < capacity.thread_count {
            Vacancy::Idle
        } else if competing_count < capacity.thread_count {
            Vacancy::Preempted
        } else if can_share {
            Vacancy::Shared(sharing_count)
        } else {
            return None;
        };
        Some(Rank {
            vacancy,
            has_failures: self.failure_count > 0,
            load: lease_count * 1024 / capacity.thread_count,
        })
    }
}

/// What a task needs from a worker.
pub(super) struct Demand<'a> {
    pub priority: usize,
    /// A result of [`Fleet::limit_memory`].
    pub memory_bytes: u64,
    /// Workers with at least this much memory are reserved for a task that is waiting for it.
    pub reserved_memory_bytes: u64,
    pub worst_vacancy: Vacancy,
    pub excluded_workers: &'a [WorkerId],
    pub needs_reliable_worker: bool,
    /// Whether the latest connection is chosen among equally loaded workers, instead of the earliest.
    pub prefers_newest_worker: bool,
}

pub(super) enum Placement {
    Found(WorkerId),
    NoVacancy,
    /// No worker with a vacancy has this many bytes free.
    NoMemory(u64),
    /// The workers with a vacancy are all excluded.
    Excluded,
}

#[derive(Default)]
pub(super) struct Fleet {
    workers: BTreeMap<WorkerId, Worker>,
    by_rank: [BTreeSet<(Rank, WorkerId)>; PRIORITY_COUNT],
    /// The workers with a vacancy for some priority.
    by_free_memory: BTreeSet<(u64, WorkerId)>,
    /// The responsive workers.
    by_memory: BTreeSet<(u64, WorkerId)>,
    /// Those of them that have not been sidelined or stalled since their last success.
    healthy_by_memory: BTreeSet<(u64, WorkerId)>,
    thread_count: u64,
}

impl Fleet {
    pub fn get_worker(&self, id: WorkerId) -> Option<&Worker> {
        self.workers.get(&id)
    }

    pub fn list_workers(&self) -> impl Iterator<Item = (WorkerId, &Worker)> {
        self.workers.iter().map(|(&id, worker)| (id, worker))
    }

    /// Omits the fallback worker, which also is in no index and no count.
    pub fn list_regular_workers(&self) -> impl Iterator<Item = &Worker> {
        self.workers
            .values()
            .filter(|worker| !worker.description.is_fallback)
    }

    pub fn find_fallback(&self) -> Option<(WorkerId, &Worker)> {
        self.list_workers()
            .find(|(_, worker)| worker.description.is_fallback && worker.is_responsive())
    }

    /// Returns the fallback worker if it can start a task of `memory_bytes`. One that is too large runs alone.
    pub fn find_fallback_vacancy(&self, memory_bytes: u64) -> Placement {
        let fallback = self.find_fallback().filter(|(_, worker)| {
            worker.compute_rank(PRIORITY_COUNT - 1).is_some()
                && (worker.leases.is_empty() || worker.get_free_memory_bytes() >= memory_bytes)
        });
        fallback.map_or(Placement::NoVacancy, |(id, _)| Placement::Found(id))
    }

    pub fn count_responsive_workers(&self) -> usize {
        self.by_memory.len()
    }

    pub fn has_healthy_workers(&self) -> bool {
        !self.healthy_by_memory.is_empty()
    }

    /// Returns the number of threads of the responsive workers.
    pub fn count_threads(&self) -> u64 {
        self.thread_count
    }

    /// A task that is too large for every healthy worker runs alone on one of the largest of them.
    /// With `needs_largest_worker`, unhealthy workers count too.
    pub fn limit_memory(&self, memory_bytes: u64, needs_largest_worker: bool) -> u64 {
        let healthy = self.healthy_by_memory.last();
        let largest = healthy.filter(|_| !needs_largest_worker);
        let largest = largest.or(self.by_memory.last());
        memory_bytes.min(largest.map_or(0, |&(bytes, _)| bytes))
    }

    /// Whether a responsive worker has less than `memory_bytes`.
    pub fn has_smaller_worker(&self, memory_bytes: u64) -> bool {
        self.by_memory.range(..(memory_bytes, 0)).next().is_some()
    }

    /// Whether a responsive worker has more memory than the worker `id`.
    pub fn has_larger_worker(&self, id: WorkerId) -> bool {
        let memory_bytes = self.workers[&id].description.capacity.memory_bytes;
        self.list_large_workers(memory_bytes + 1).next().is_some()
    }

    /// Returns the responsive workers that have at least `memory_bytes`.
    pub fn list_large_workers(
        &self,
        memory_bytes: u64,
    ) -> impl Iterator<Item = (WorkerId, &Worker)> {
        let workers = self.by_memory.range((memory_bytes, 0)..);
        workers.map(|&(_, id)| (id, &self.workers[&id]))
    }

    pub fn add_worker(&mut self, id: WorkerId, mut worker: Worker) {
        let liveness = std::mem::replace(&mut worker.liveness, Liveness::Expired);
        self.workers.insert(id, worker);
        self.update_worker(id, |worker| worker.liveness = liveness);
    }

    pub fn remove_worker(&mut self, id: WorkerId) -> Option<Worker> {
        self.update_worker(id, |worker| worker.liveness = Liveness::Expired);
        self.workers.remove(&id)
    }

    /// Applies `update` to the worker, if it is connected, and updates the indexes.
    pub fn update_worker<T>(
        &mut self,
        id: WorkerId,
        update: impl FnOnce(&mut Worker) -> T,
    ) -> Option<T> {
        let worker = self.workers.get_mut(&id)?;
        let was_responsive = worker.is_responsive();
        let output = update(worker);
        if worker.description.is_fallback {
            return Some(output);
        }
        let capacity = worker.description.capacity;
        if worker.is_responsive() && !was_responsive {
            self.thread_count += u64::from(capacity.thread_count);
            self.by_memory.insert((capacity.memory_bytes, id));
        } else if !worker.is_responsive() && was_responsive {
            self.thread_count -= u64::from(capacity.thread_count);
            self.by_memory.remove(&(capacity.memory_bytes, id));
        }
        let is_healthy = worker.is_responsive() && worker.failure_count < SIDELINE_FAILURE_COUNT;
        let healthy_bytes = is_healthy.then_some(capacity.memory_bytes);
        let indexed_bytes = &mut worker.indexed_healthy_memory_bytes;
        move_key(
            &mut self.healthy_by_memory,
            id,
            indexed_bytes,
            healthy_bytes,
        );
        for (priority, index) in self.by_rank.iter_mut().enumerate() {
            let rank = worker.compute_rank(priority);
            move_key(index, id, &mut worker.ranks[priority], rank);
        }
        let free_bytes = worker.ranks[PRIORITY_COUNT - 1].map(|_| worker.get_free_memory_bytes());
        let indexed_bytes = &mut worker.indexed_free_memory_bytes;
        move_key(&mut self.by_free_memory, id, indexed_bytes, free_bytes);
        Some(output)
    }

    /// Returns the least loaded worker that satisfies `demand`.
    pub fn find_worker(&self, demand: &Demand<'_>) -> Placement {
        let memory_bytes = demand.memory_bytes;
        if memory_bytes >= demand.reserved_memory_bytes {
            return Placement::NoMemory(memory_bytes);
        }
        let is_unreserved = |id: &WorkerId| {
            self.workers[id].description.capacity.memory_bytes < demand.reserved_memory_bytes
        };
        let is_vacant = |rank: Rank| rank.vacancy <= demand.worst_vacancy;
        let is_allowed = |rank: Rank, id: WorkerId| {
            let is_unreliable = demand.needs_reliable_worker && rank.has_failures;
            !is_unreliable && !demand.excluded_workers.contains(&id)
        };
        let has_memory = |id: WorkerId| self.workers[&id].get_free_memory_bytes() >= memory_bytes;
        let mut placement = Placement::NoVacancy;
        let mut miss_count = 0;
        let ranked_workers = self.by_rank[demand.priority].iter();
        let vacant_workers = ranked_workers.take_while(|(rank, _)| is_vacant(*rank));
        for &(rank, id) in vacant_workers.filter(|(_, id)| is_unreserved(id)) {
            if !is_allowed(rank, id) {
                placement = Placement::Excluded;
            } else if has_memory(id) {
                let last_id = if demand.prefers_newest_worker {
                    WorkerId::MAX
                } else {
                    id
                };
                let equal_workers =
                    self.by_rank[demand.priority].range((rank, id)..=(rank, last_id));
                let mut candidates = equal_workers.rev().map(|&(_, id)| id).filter(is_unreserved);
                let newest = candidates.find(|&id| is_allowed(rank, id) && has_memory(id));
                return Placement::Found(newest.unwrap_or(id));
            } else if miss_count == MAX_MEMORY_MISS_COUNT {
                break;
            } else {
                miss_count += 1;
            }
        }
        if miss_count == 0 {
            return placement;
        }
        let is_suitable = |id: &WorkerId| {
            let rank = self.workers[id].ranks[demand.priority];
            rank.is_some_and(|rank| is_vacant(rank) && is_allowed(rank, *id))
        };
        let fitting_workers = self.by_free_memory.range((memory_bytes, 0)..).rev();
        let mut candidates = fitting_workers
            .map(|&(_, id)| id)
            .filter(is_unreserved)
            .take(MAX_MEMORY_MISS_COUNT);
        candidates
            .find(is_suitable)
            .map_or(Placement::NoMemory(memory_bytes), Placement::Found)
    }
}

/// Changes the key of worker `id` in `index` from `current` to `new`.
fn move_key<K: Ord + Copy>(
    index: &mut BTreeSet<(K, WorkerId)>,
    id: WorkerId,
    current: &mut Option<K>,
    new: Option<K>,
) {
    if *current != new {
        if let Some(key) = std::mem::replace(current, new) {
            index.remove(&(key, id));
        }
        index.extend(new.map(|key| (key, id)));
    }
}
