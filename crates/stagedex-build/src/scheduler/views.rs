//! Read-only views of the scheduler's state.

use std::sync::Arc;
use std::time::Duration;

use stagedex_core::Error;

use super::fleet::{Liveness, Worker};
use super::{Attempt, BuildKey, Scheduler};
use crate::{
    AttemptOutcome, AttemptRecord, AttemptTotals, BuildProgress, BuildScope, BuildTimeline,
    LoggedBuild, WorkerCapacity, WorkerStatus, WorkerTask,
};

const MIB: u64 = 1 << 20;

/// The capacity that plans assume while no worker is connected. Any worker can run such a plan.
const DEFAULT_FLEET: FleetSummary = FleetSummary {
    parallelism: 16,
    task_memory_bytes: MIN_TASK_MEMORY_BYTES,
};

/// Below this size, a worker with many threads runs fewer tasks at once instead of smaller ones.
const MIN_TASK_MEMORY_BYTES: u64 = 128 * MIB;

const MAX_TASK_MEMORY_BYTES: u64 = 2048 * MIB;

/// What a planner needs to know about the fleet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FleetSummary {
    pub parallelism: u32,
    /// The size of which two tasks for each thread fit on every worker.
    pub task_memory_bytes: u64,
}

impl FleetSummary {
    /// Returns the `task_memory_bytes` of an assumed fleet. Like every real worker, each of its
    /// workers has room for the smallest task size.
    pub fn estimate_task_memory(thread_memory_bytes: u64) -> u64 {
        Self::compute_task_memory(WorkerCapacity {
            thread_count: 1,
            memory_bytes: thread_memory_bytes.max(MIN_TASK_MEMORY_BYTES),
        })
    }

    /// Returns the `task_memory_bytes` of a fleet whose smallest worker has `capacity`.
    fn compute_task_memory(capacity: WorkerCapacity) -> u64 {
        (capacity.memory_bytes / (2 * u64::from(capacity.thread_count)))
            .clamp(MIN_TASK_MEMORY_BYTES, MAX_TASK_MEMORY_BYTES)
            .min(capacity.memory_bytes)
    }
}

impl Scheduler {
    pub fn get_logged_build(&self, key: BuildKey) -> Option<&LoggedBuild> {
        self.builds.get(&key).map(|build| &build.logged)
    }

    /// Whether only one of two builds can commit.
    pub fn has_conflict(&self, key: BuildKey, other_key: BuildKey) -> bool {
        let builds = self.builds.get(&key).zip(self.builds.get(&other_key));
        builds.is_some_and(|(build, other)| build.conflicts_with(other))
    }

    /// Returns the reason why the build cannot complete, if there is one.
    pub fn get_failure(&self, key: BuildKey) -> Option<&Error> {
        self.builds.get(&key)?.failure.as_ref()
    }

    /// Returns the latest error that a task was repeated for, unless the build has progressed since.
    pub fn get_retried_error(&self, key: BuildKey) -> Option<&Error> {
        self.builds.get(&key)?.retried_error.as_ref()
    }

    /// Returns the progress of a current or recently removed build.
    pub fn get_progress(&self, key: BuildKey) -> Option<BuildProgress> {
        let Some(build) = self.builds.get(&key) else {
            return self.removed_builds.get(&key).cloned();
        };
        Some(BuildProgress {
            stages: build.logged.summarize_stages(),
            counters: build.counters,
            ..BuildProgress::default()
        })
    }

    /// Returns the time from the submission of a current build until `now`.
    pub fn get_build_age(&self, key: BuildKey, now: Duration) -> Duration {
        Duration::from_micros(
            self.builds
                .get(&key)
                .map_or(0, |build| build.get_age_us(now)),
        )
    }

    pub fn get_timeline(&self, key: BuildKey) -> Option<BuildTimeline> {
        let build = self.builds.get(&key)?;
        let leases = build.started_tasks.values().flat_map(|task| &task.leases);
        let running = leases
            .map(|lease| self.describe_attempt(&self.attempts[lease], AttemptOutcome::Running));
        Some(BuildTimeline {
            attempts: build.timeline.iter().cloned().chain(running).collect(),
            omitted_attempt_count: build.omitted_attempt_count,
            elapsed_ms: build.get_age_us(self.now) / 1000,
        })
    }

    /// Returns, for each build, its scope and the time at which it last logged an entry.
    pub fn list_progress_times(&self) -> Vec<(Arc<BuildScope>, Duration)> {
        let builds = self.builds.values().filter(|build| !build.is_staged);
        builds
            .map(|build| (build.scope.clone(), build.progressed_at))
            .collect()
    }

    pub fn get_attempt_totals(&self) -> AttemptTotals {
        self.attempt_totals
    }

    /// Returns the workers that sent a message within the lease timeout.
    pub fn list_workers(&self) -> Vec<WorkerStatus> {
        let workers = self.fleet.list_regular_workers();
        let workers = workers.filter(|worker| worker.liveness != Liveness::Expired);
        workers.map(|worker| self.describe_worker(worker)).collect()
    }

    pub fn count_workers(&self) -> usize {
        self.fleet.count_responsive_workers()
    }

    pub fn has_workers(&self) -> bool {
        self.count_workers() > 0
    }

    pub fn can_run_auto_index(&self) -> bool {
        self.has_workers() || self.fleet.find_fallback().is_some()
    }

    /// Whether a responsive worker has neither stalled nor been sidelined since its last success.
    pub fn has_healthy_workers(&self) -> bool {
        self.fleet.has_healthy_workers()
    }

    /// Whether the build of `scope` has attempts, and none has progressed for a lease timeout.
    pub fn is_stalled(&self, scope: &BuildScope) -> bool {
        let builds = self.builds.values().filter(|build| *build.scope == *scope);
        let tasks = builds.flat_map(|build| build.started_tasks.values());
        let leases = tasks.flat_map(|task| &task.leases);
        let progressed_at = leases.map(|lease| self.attempts[lease].progressed_at).max();
        progressed_at.is_some_and(|time| self.now >= time + self.lease_timeout)
    }

    /// Returns when a current build was added or last logged an entry.
    pub fn get_progress_time(&self, key: BuildKey) -> Option<Duration> {
        self.builds.get(&key).map(|build| build.progressed_at)
    }

    /// Like [`Self::get_progress_time`], but includes the progress of each attempt that started within
    /// `timeout` of that time. Later attempts may be endless repeats.
    pub fn get_activity_time(&self, key: BuildKey, timeout: Duration) -> Option<Duration> {
        let build = self.builds.get(&key)?;
        let leases = build.started_tasks.values().flat_map(|task| &task.leases);
        let attempts = leases.map(|lease| &self.attempts[lease]).filter(|attempt| {
            attempt.progress.counter > 0 && attempt.started_at < build.progressed_at + timeout
        });
        Some(attempts.fold(build.progressed_at, |time, it| time.max(it.progressed_at)))
    }

    pub fn summarize_fleet(&self) -> FleetSummary {
        let workers = self.fleet.list_regular_workers();
        let smallest_bytes = workers
            .filter(|worker| worker.liveness == Liveness::Responsive)
            .map(|worker| FleetSummary::compute_task_memory(worker.description.capacity))
            .min();
        smallest_bytes.map_or(DEFAULT_FLEET, |task_memory_bytes| FleetSummary {
            parallelism: self.fleet.count_threads().try_into().unwrap_or(u32::MAX),
            task_memory_bytes,
        })
    }

    fn describe_worker(&self, worker: &Worker) -> WorkerStatus {
        let attempts = worker.leases.iter().map(|lease| &self.attempts[lease]);
        let describe_task = |attempt: &Attempt| WorkerTask {
            build_id: self.builds[&attempt.build].scope.transaction.to_string(),
            stage: attempt.stage.clone(),
        };
        let valid_attempts = attempts.filter(|attempt| !attempt.is_revoked);
        WorkerStatus {
            id: worker.description.id.clone(),
            host: worker.description.host.clone(),
            pid: worker.description.pid,
            release: worker.description.release.clone(),
            thread_count: worker.description.capacity.thread_count,
            is_sidelined: worker.sidelined_until.is_some(),
            tasks: valid_attempts.map(describe_task).collect(),
        }
    }

    pub(super) fn describe_attempt(
        &self,
        attempt: &Attempt,
        outcome: AttemptOutcome,
    ) -> AttemptRecord {
        let build = &self.builds[&attempt.build];
        let worker = self.fleet.get_worker(attempt.worker);
        let worker = worker.expect("removing a worker removes its attempts");
        let is_lost =
            outcome == AttemptOutcome::Cancelled && worker.liveness != Liveness::Responsive;
        let job = build.logged.get_job(attempt.id.task.job);
        AttemptRecord {
            worker: worker.description.id.clone(),
            worker_name: format!("{}:{}", worker.description.host, worker.description.pid),
            stage: attempt.stage.clone(),
            task_id: attempt.id.task.to_string(),
            is_catch_up: job.is_some_and(|job| job.plan.is_catch_up),
            start_ms: build.get_age_us(attempt.started_at) / 1000,
            end_ms: (outcome != AttemptOutcome::Running).then(|| build.get_age_us(self.now) / 1000),
            outcome: if is_lost {
                AttemptOutcome::Lost
            } else {
                outcome
            },
            times: attempt.times,
        }
    }
}
