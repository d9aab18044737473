//! Adding and removing builds, and the exchange of entries with their logs.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use stagedex_core::Error;

use super::{Build, BuildKey, Effect, Scheduler, TaskKey};
use crate::build_state::RunnableChange;
use crate::{AttemptCounters, AttemptOutcome, BuildScope, BuildTimeline, LogEntry, LoggedBuild};

const MAX_REMOVED_BUILD_COUNT: usize = 256;

/// A new or resumed build.
pub struct NewBuild {
    pub scope: Arc<BuildScope>,
    pub logged: LoggedBuild,
    pub counters: AttemptCounters,
    /// Whether the build's tasks run before those of all requested builds.
    pub is_auto_index: bool,
    /// The indexes that the commit creates or replaces. Builds that share one conflict.
    pub replaced_index_names: Vec<String>,
    /// The time since submission.
    pub age: Duration,
}

impl Scheduler {
    pub fn add_build(&mut self, now: Duration, build: NewBuild) -> BuildKey {
        self.now = now;
        if self.builds.is_empty() {
            // Ticks are rare without builds, and the gap must not look like a pause of the leader.
            self.last_tick_at = now;
            self.beaten_backup_count = 0;
        }
        let key = self.next_build_key;
        self.next_build_key += 1;
        let build = Build {
            scope: build.scope,
            logged: build.logged,
            is_auto_index: build.is_auto_index,
            replaced_index_names: build.replaced_index_names,
            is_deferred: false,
            is_publishing: false,
            is_staged: false,
            added_at: now,
            initial_age: build.age,
            progressed_at: now,
            retried_error: None,
            unlogged_entries: Vec::new(),
            failure: None,
            counters: build.counters,
            started_tasks: BTreeMap::new(),
            invalidations: BTreeMap::new(),
            timeline: VecDeque::new(),
            omitted_attempt_count: 0,
        };
        self.builds.insert(key, build);
        self.update_deferrals();
        self.requeue_build(key);
        self.dispatch_tasks();
        key
    }

    /// Cancels the build's attempts and forgets all but its progress. Returns its timeline.
    pub fn remove_build(&mut self, now: Duration, key: BuildKey) -> Option<BuildTimeline> {
        self.now = now;
        self.revoke_started_tasks(key, true);
        let timeline = self.get_timeline(key)?;
        self.removed_builds.insert(key, self.get_progress(key)?);
        if self.removed_builds.len() > MAX_REMOVED_BUILD_COUNT {
            self.removed_builds.pop_first();
        }
        self.builds.remove(&key);
        self.update_deferrals();
        self.dispatch_tasks();
        Some(timeline)
    }

    /// Defers each build that conflicts with an earlier one, since it commits only if that fails.
    fn update_deferrals(&mut self) {
        let has_changed = |build: &Build| {
            let mut earlier_builds = self
                .builds
                .values()
                .filter(|other| other.scope < build.scope && !other.is_staged);
            build.is_deferred != earlier_builds.any(|other| build.conflicts_with(other))
        };
        let changed_builds = self.builds.iter().filter(|(_, build)| has_changed(build));
        for key in changed_builds.map(|(&key, _)| key).collect::<Vec<_>>() {
            self.builds
                .entry(key)
                .and_modify(|build| build.is_deferred = !build.is_deferred);
            for tasks in &mut self.ready_tasks {
                tasks.remove_build(key);
            }
            self.requeue_build(key);
        }
    }

    /// Gives the build, whose tasks are complete, the turn to have the query tier load its indexes
    /// and to commit. Returns false while a conflicting build has that turn.
    pub fn start_publishing(&mut self, key: BuildKey) -> bool {
        let is_first = !self.has_publishing_conflict(key);
        if let Some(build) = self.builds.get_mut(&key) {
            build.is_publishing = is_first;
        }
        is_first
    }

    pub fn set_staged(&mut self, now: Duration, key: BuildKey, is_staged: bool) {
        self.now = now;
        if let Some(build) = self.builds.get_mut(&key) {
            (build.is_staged, build.progressed_at) = (is_staged, now);
        }
        self.update_deferrals();
        self.dispatch_tasks();
    }

    pub fn stop_publishing(&mut self, key: BuildKey) {
        if let Some(build) = self.builds.get_mut(&key) {
            build.is_publishing = false;
        }
    }

    /// Whether another build is expected to commit first, and to end this one in a conflict.
    pub fn is_expected_to_lose(&self, key: BuildKey) -> bool {
        let is_waiting = |build: &Build| build.is_deferred && !build.is_publishing;
        self.builds.get(&key).is_some_and(is_waiting) || self.has_publishing_conflict(key)
    }

    fn has_publishing_conflict(&self, key: BuildKey) -> bool {
        self.builds.get(&key).is_some_and(|build| {
            self.builds
                .values()
                .any(|other| other.is_publishing && build.conflicts_with(other))
        })
    }

    /// Queues `entry` for the build's log.
    pub fn propose_entry(&mut self, key: BuildKey, entry: LogEntry) {
        if let Some(build) = self.builds.get_mut(&key) {
            build.unlogged_entries.push(entry);
            if build.unlogged_entries.len() == 1 {
                self.effects.push(Effect::WakeBuild(key));
            }
        }
    }

    /// Returns the entries to append to the build's log, and the counters to store with them.
    pub fn take_log_entries(&mut self, key: BuildKey) -> Option<(Vec<LogEntry>, AttemptCounters)> {
        let build = self.builds.get_mut(&key)?;
        let entries = std::mem::take(&mut build.unlogged_entries);
        (!entries.is_empty()).then_some((entries, build.counters))
    }

    /// Applies `entries`, which are now durable, and leases the tasks that they release.
    pub fn apply_log_entries(&mut self, now: Duration, key: BuildKey, entries: Vec<LogEntry>) {
        self.now = now;
        let mut is_restructured = false;
        for entry in entries {
            let Some(build) = self.builds.get_mut(&key) else {
                return;
            };
            (build.progressed_at, build.retried_error) = (now, None);
            if let LogEntry::Accept(accepted) = &entry
                && build.logged.is_acceptable(&accepted.attempt)
            {
                build.started_tasks.remove(&accepted.attempt.task);
            }
            match build.logged.apply_entry(entry) {
                RunnableChange::Released(tasks) => {
                    for task in tasks {
                        self.enqueue_task(TaskKey { build: key, task });
                    }
                }
                RunnableChange::Restructured => is_restructured = true,
            }
        }
        // This visits every task, so it runs once for all entries.
        if is_restructured {
            self.requeue_build(key);
        }
        self.effects.push(Effect::WakeBuild(key));
        self.dispatch_tasks();
    }

    /// Records the first cause of the build's failure, and stops its tasks.
    pub(super) fn fail_build(&mut self, key: BuildKey, cause: Error) {
        let Some(build) = self.builds.get_mut(&key) else {
            return;
        };
        build.failure.get_or_insert(cause);
        self.effects.push(Effect::WakeBuild(key));
        self.revoke_started_tasks(key, true);
        // The build explains the workers' recent failures, so they must not delay the next build.
        let workers = self.fleet.list_workers();
        let workers = workers.filter(|(_, worker)| worker.failure_count > 0);
        for id in workers.map(|(id, _)| id).collect::<Vec<_>>() {
            self.record_worker_success(id);
        }
    }

    /// Cancels the attempts of superseded generations, and queues all runnable tasks.
    fn requeue_build(&mut self, key: BuildKey) {
        self.revoke_started_tasks(key, false);
        let build = self.builds.get_mut(&key);
        let tasks = build.map(|build| build.logged.restart_tracking());
        for task in tasks.unwrap_or_default() {
            self.enqueue_task(TaskKey { build: key, task });
        }
    }

    /// Revokes the leases of, and forgets, the started tasks of a generation that is not current.
    /// With `includes_current`, it does so for all started tasks.
    fn revoke_started_tasks(&mut self, key: BuildKey, includes_current: bool) {
        let Some(build) = self.builds.get_mut(&key) else {
            return;
        };
        let obsolete_tasks = build.started_tasks.extract_if(.., |&task, started| {
            includes_current
                || build.logged.get_runnable_generation(task) != Some(started.generation)
        });
        let leases: Vec<_> = obsolete_tasks.flat_map(|(_, task)| task.leases).collect();
        for lease in leases {
            self.revoke_lease(lease, AttemptOutcome::Cancelled);
        }
    }
}
