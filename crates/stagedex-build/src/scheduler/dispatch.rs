//! Granting leases: the order of ready tasks, the choice of workers, and backup attempts.

use std::time::Duration;

use super::fleet::{Demand, Liveness, Placement, Vacancy};
use super::merge_share::get_task_priority;
use super::ready_queue::{ReadyTask, Source};
use super::{
    Attempt, Build, DEFERRED_PRIORITY, EXCESS_MERGE_PRIORITY, Effect, PRIORITY_COUNT, Scheduler,
    StartedTask, TaskKey, URGENT_PRIORITY, WorkerId,
};
use crate::protocol::FILE_CHECK_STAGE;
use crate::{AttemptId, AttemptProgress, LeaderMessage, Lease, LeaseId};

/// An attempt is slow once it has taken twice the mean of its stage plus this margin.
const SLOW_ATTEMPT_MARGIN: Duration = Duration::from_millis(250);

/// An attempt is stalled once it has reported no progress for this long, and for four heartbeats.
const STALL_TIMEOUT: Duration = Duration::from_millis(750);

/// The upper limit on the concurrent attempts of a task on responsive workers.
const MAX_CONCURRENT_ATTEMPT_COUNT: usize = 3;

/// Backups and deferred builds are speculative. Each kind takes at most this fraction of the
/// fleet's threads, or `MIN_SPECULATION_LIMIT`, because it adds to the load of the store.
const SPECULATION_THREAD_DIVISOR: u64 = 10;
const MIN_SPECULATION_LIMIT: u64 = 4;

/// A backup repeats its task's reads and uploads, which report no progress and are slow whenever the
/// store is busy. An attempt that is in one gets a backup only below this smaller fraction.
/// Such backups rarely win if a server is slow, and then slow it further. So each that loses halves
/// their number, down to one, until one wins.
const TRANSFER_BACKUP_THREAD_DIVISOR: u64 = 50;

/// A deferred build runs only while no conflicting build has progressed for this long. Its work is
/// lost if one commits, and meanwhile takes the store's bandwidth from that one.
const DEFERRAL_TIMEOUT: Duration = Duration::from_secs(2);

impl Scheduler {
    /// Queues the task, if its job still exists. Dispatch decides whether it needs a lease.
    pub(super) fn enqueue_task(&mut self, key: TaskKey) {
        let Some(build) = self.builds.get(&key.build) else {
            return;
        };
        let Some(job) = build.logged.get_job(key.task.job) else {
            return;
        };
        let stage = &job.plan.graph.stages[job.get_stage_index(key.task.task)];
        let priority = if build.is_auto_index {
            URGENT_PRIORITY
        } else if build.is_deferred && !build.is_publishing {
            DEFERRED_PRIORITY
        } else if job.plan.is_catch_up {
            // It is a chain of few tasks, which would otherwise run alone after all others.
            PRIORITY_COUNT - 2
        } else {
            (usize::from(stage.priority) + EXCESS_MERGE_PRIORITY + 1).min(PRIORITY_COUNT - 2)
        };
        let source = Source::new(key, job, self.select_endpoint.as_ref());
        let task = ReadyTask {
            shard_position: job.shard_positions[key.task.task as usize],
            task: key.task,
        };
        self.ready_tasks[priority].insert_task(source, task);
    }

    /// Leases ready tasks, in order of priority, until no worker has a vacancy for them.
    pub(super) fn dispatch_tasks(&mut self) {
        let mut reserved_memory_bytes = self.dispatch_isolated_task();
        for priority in (0..PRIORITY_COUNT).rev() {
            let (queue, mut min_build) = (get_task_priority(priority), 0);
            while let Some((build, task)) = self.ready_tasks[queue].get_first_task(min_build) {
                if priority == URGENT_PRIORITY && !self.can_run_urgent_merge() {
                    break;
                }
                if self.isolations.contains_key(&build) {
                    min_build = build + 1;
                    continue;
                }
                let key = TaskKey { build, task };
                let worker = match self.place_ready_task(key, priority, reserved_memory_bytes) {
                    None => None,
                    Some(Placement::Found(worker)) => Some(worker),
                    Some(Placement::Excluded) => {
                        self.delayed_tasks.insert((self.now, key));
                        None
                    }
                    Some(Placement::NoVacancy) => break,
                    // Later tasks would keep taking the memory that this one awaits, so they get
                    // only the workers that are too small for it.
                    Some(Placement::NoMemory(memory_bytes)) => {
                        reserved_memory_bytes = reserved_memory_bytes.min(memory_bytes);
                        if !self.fleet.has_smaller_worker(reserved_memory_bytes) {
                            return;
                        }
                        min_build = build + 1;
                        continue;
                    }
                };
                // A lease changes which task is first.
                self.ready_tasks[queue].remove_first_task(min_build);
                if let Some(worker) = worker {
                    self.grant_lease(key, priority, worker);
                }
            }
        }
    }

    /// Returns where the task can run, or `None` if it needs no lease.
    pub(super) fn place_ready_task(
        &self,
        key: TaskKey,
        priority: usize,
        reserved_memory_bytes: u64,
    ) -> Option<Placement> {
        let build = self.builds.get(&key.build)?;
        let job = build.logged.get_job(key.task.job)?;
        let started = build.started_tasks.get(&key.task);
        let is_served = |task: &StartedTask| {
            task.has_winner || self.list_responsive_attempts(task).next().is_some()
        };
        if build.failure.is_some()
            || !job.is_runnable(key.task.task)
            || started.is_some_and(is_served)
        {
            return None;
        }
        if priority == DEFERRED_PRIORITY && !self.can_run_deferred_task(build) {
            return Some(Placement::NoVacancy);
        }
        let task_bytes = job.plan.graph.tasks[key.task.task as usize].memory_bytes;
        // Neither a merge nor the publication of a staged build may need a fleet.
        let is_file_check = || job.plan.get_first_stage() == FILE_CHECK_STAGE;
        // But an isolated task may end the leader too.
        if !self.has_workers() && (build.is_auto_index || is_file_check()) && !self.is_isolated(key)
        {
            return Some(self.fleet.find_fallback_vacancy(task_bytes));
        }
        let memory_bytes = self.fleet.limit_memory(
            if self.is_isolated(key) {
                u64::MAX
            } else {
                task_bytes
            },
            started.is_some_and(|task| task.needs_largest_worker),
        );
        let failed_workers = started.map_or(&[][..], |task| &task.failed_workers);
        // A retry avoids the workers that failed, unless no other is large enough.
        let mut candidates = self.fleet.list_large_workers(memory_bytes);
        let excluded_workers = if candidates.any(|(id, _)| !failed_workers.contains(&id)) {
            failed_workers
        } else {
            &[]
        };
        let mut candidates = self.fleet.list_large_workers(memory_bytes);
        let needs_reliable_worker = !failed_workers.is_empty()
            && candidates
                .any(|(id, worker)| worker.failure_count == 0 && !excluded_workers.contains(&id));
        // A task that shares a thread could instead start on the next idle one. That costs time
        // only near the end of the queue.
        let later_count =
            (self.ready_tasks[get_task_priority(priority)].count_tasks() as u64).saturating_sub(1);
        let backlog_per_thread = later_count / self.fleet.count_threads().max(1);
        // It would compute before the build's task whose thread it shares.
        let delays_build =
            priority == EXCESS_MERGE_PRIORITY && self.slot_counts.has_build_attempts();
        Some(self.fleet.find_worker(&Demand {
            priority,
            memory_bytes,
            reserved_memory_bytes,
            worst_vacancy: if backlog_per_thread > 0 && !build.is_deferred && !delays_build {
                Vacancy::Shared(backlog_per_thread as u32)
            } else {
                Vacancy::Preempted
            },
            excluded_workers,
            needs_reliable_worker,
            prefers_newest_worker: started.is_some_and(|task| task.losses.prefers_newest_worker()),
        }))
    }

    fn can_run_deferred_task(&self, build: &Build) -> bool {
        let is_ahead = |other: &Build| {
            other.scope < build.scope
                && !other.is_staged
                && build.conflicts_with(other)
                && self.now < other.progressed_at + DEFERRAL_TIMEOUT
        };
        self.slot_counts.count_deferred_attempts()
            < self.get_speculation_limit(SPECULATION_THREAD_DIVISOR)
            && !self.builds.values().any(is_ahead)
    }

    fn get_speculation_limit(&self, thread_divisor: u64) -> u64 {
        MIN_SPECULATION_LIMIT.max(self.fleet.count_threads() / thread_divisor)
    }

    fn is_responsive(&self, worker: WorkerId) -> bool {
        let worker = self.fleet.get_worker(worker);
        worker.is_some_and(|worker| worker.liveness == Liveness::Responsive)
    }

    fn list_responsive_attempts(&self, task: &StartedTask) -> impl Iterator<Item = &Attempt> {
        let attempts = task.leases.iter().map(|lease| &self.attempts[lease]);
        attempts.filter(|attempt| self.is_responsive(attempt.worker))
    }

    /// Leases the runnable task `key` to `worker`.
    pub(super) fn grant_lease(&mut self, key: TaskKey, slot_priority: usize, worker: WorkerId) {
        let priority = get_task_priority(slot_priority);
        let heartbeat_interval = self.get_heartbeat_interval();
        // An attempt runs alone if it occupies all memory of its worker.
        let isolated_worker = self
            .fleet
            .get_worker(worker)
            .filter(|_| self.is_isolated(key));
        let isolated_bytes = isolated_worker.map_or(0, |it| it.description.capacity.memory_bytes);
        let has_idle_alternative = self.has_idle_alternative(key, worker);
        let build = self.builds.get_mut(&key.build).expect("the build exists");
        let generation = build.logged.get_runnable_generation(key.task);
        let id = AttemptId {
            task: key.task,
            generation: generation.expect("the task is runnable"),
            epoch: self.epoch,
            lease: self.next_lease_id,
        };
        self.next_lease_id += 1;
        build.counters.granted_count += 1;
        build.counters.thread_count_sum += self.fleet.count_threads();
        let started = build.started_tasks.entry(key.task).or_default();
        started.generation = id.generation;
        started.leases.push(id.lease);
        let job = build.logged.get_job(key.task.job).expect("the job exists");
        let lease = Lease {
            scope: build.scope.clone(),
            attempt: id,
            stage: job.plan.graph.stages[job.get_stage_index(key.task.task)]
                .name
                .clone(),
            priority: priority as u8,
            heartbeat_interval,
            assignment: build.logged.create_assignment(key.task),
        };
        let attempt = Attempt {
            build: key.build,
            id,
            worker,
            stage: lease.stage.clone(),
            priority,
            slot_priority,
            source: Source::new(key, job, self.select_endpoint.as_ref()),
            memory_bytes: lease.assignment.task.memory_bytes.max(isolated_bytes),
            started_at: self.now,
            progress: AttemptProgress::default(),
            progressed_at: self.now,
            times: None,
            is_revoked: false,
            is_transfer_backup: false,
            initial_counts: self.disconnect_counts,
            has_idle_alternative,
        };
        self.occupy_slot(&attempt, heartbeat_interval);
        self.attempts.insert(id.lease, attempt);
        let message = LeaderMessage::Assign(Box::new(lease));
        self.effects.push(Effect::Send(worker, message));
    }

    /// Starts a backup of each task whose attempts are all slow or stalled, if there is room.
    pub(super) fn dispatch_backups(&mut self) {
        let limit = self.get_speculation_limit(SPECULATION_THREAD_DIVISOR);
        let transfer_limit = self.get_speculation_limit(TRANSFER_BACKUP_THREAD_DIVISOR);
        let tasks = self
            .builds
            .values()
            .flat_map(|build| build.started_tasks.values());
        let mut backup_count: usize = tasks
            .filter(|task| task.leases.len() > 1)
            .map(|task| self.list_responsive_attempts(task).skip(1).count())
            .sum();
        let attempts = self.attempts.values();
        let mut transfer_backup_count = attempts
            .filter(|it| it.is_transfer_backup && !it.is_revoked && self.is_responsive(it.worker))
            .count() as u64;
        let max_transfer_backup_count = transfer_limit
            .unbounded_shr(self.beaten_backup_count)
            .max(1);
        let leases: Vec<LeaseId> = self.attempts.keys().copied().collect();
        for lease in leases {
            if backup_count as u64 >= limit {
                return;
            }
            let attempt = &self.attempts[&lease];
            let is_transferring = attempt.progress.is_transferring;
            if is_transferring
                && (backup_count as u64 >= transfer_limit
                    || transfer_backup_count >= max_transfer_backup_count)
            {
                continue;
            }
            if let Some(Placement::Found(worker)) = self.place_backup(attempt) {
                let backup_lease = self.next_lease_id;
                self.grant_lease(attempt.get_task_key(), attempt.priority, worker);
                self.attempts
                    .entry(backup_lease)
                    .and_modify(|backup| backup.is_transfer_backup = is_transferring);
                transfer_backup_count += u64::from(is_transferring);
                backup_count += 1;
            }
        }
    }

    fn place_backup(&self, attempt: &Attempt) -> Option<Placement> {
        let elapsed = self.now.saturating_sub(attempt.started_at);
        if attempt.is_revoked
            || self.isolations.contains_key(&attempt.build)
            || elapsed < SLOW_ATTEMPT_MARGIN
            || self.ready_tasks[attempt.priority].count_tasks() > 0
        {
            return None;
        }
        let build = &self.builds[&attempt.build];
        let job = build.logged.get_job(attempt.id.task.job)?;
        let stage = &job.stages[job.get_stage_index(attempt.id.task.task)];
        let mean_us = stage.task_time_us.checked_div(stage.completed_task_count);
        let mean = mean_us.map(Duration::from_micros);
        let stall_timeout = STALL_TIMEOUT
            .max(self.get_heartbeat_interval() * 4)
            .max(mean.unwrap_or_default());
        let is_stalled = |attempt: &Attempt| self.now >= attempt.progressed_at + stall_timeout;
        let is_slow = mean.is_some_and(|mean| elapsed >= mean * 2 + SLOW_ATTEMPT_MARGIN);
        if !is_slow && !is_stalled(attempt) {
            return None;
        }
        let started = &build.started_tasks[&attempt.id.task];
        let live_attempts: Vec<&Attempt> = self.list_responsive_attempts(started).collect();
        // A slow task may only be large, so its backup takes no thread from another task.
        let worst_vacancy = match live_attempts.len() {
            MAX_CONCURRENT_ATTEMPT_COUNT.. => return None,
            _ if live_attempts.iter().copied().all(is_stalled) => Vacancy::Preempted,
            1 if is_slow && live_attempts[0].id == attempt.id => Vacancy::Idle,
            _ => return None,
        };
        let mut excluded_workers = started.failed_workers.clone();
        excluded_workers.extend(live_attempts.iter().map(|other| other.worker));
        Some(
            self.fleet.find_worker(&Demand {
                priority: attempt.priority,
                memory_bytes: self
                    .fleet
                    .limit_memory(attempt.memory_bytes, started.needs_largest_worker),
                reserved_memory_bytes: u64::MAX,
                worst_vacancy,
                excluded_workers: &excluded_workers,
                needs_reliable_worker: false,
                prefers_newest_worker: false,
            }),
        )
    }
}
