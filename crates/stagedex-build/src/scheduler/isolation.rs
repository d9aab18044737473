//! Runs a task that may end its workers alone: on a worker of its own, while its build starts no other.
//!
//! Only such attempts fail a build. Otherwise a task could be blamed for another one on its worker, and
//! a fleet of preempted workers could not be told from a stage whose tasks all crash.

use std::time::Duration;

use super::crashes::DisconnectCounts;
use super::fleet::Placement;
use super::{BuildKey, Scheduler, TaskKey};
use crate::TaskId;

/// An isolated attempt clears its task once it has run twice as long as each lost one, plus this.
const SURVIVAL_MARGIN: Duration = Duration::from_secs(1);

pub(super) struct Isolation {
    task: TaskId,
    /// Whether the task awaits a worker.
    is_ready: bool,
    initial_counts: DisconnectCounts,
}

impl Scheduler {
    pub(super) fn is_isolated(&self, key: TaskKey) -> bool {
        let isolation = self.isolations.get(&key.build);
        isolation.is_some_and(|isolation| isolation.task == key.task)
    }

    /// Gives the task an isolated attempt, unless another task of its build has its turn.
    pub(super) fn request_isolation(&mut self, key: TaskKey) {
        let isolation = self.isolations.entry(key.build).or_insert(Isolation {
            task: key.task,
            is_ready: true,
            initial_counts: self.disconnect_counts,
        });
        isolation.is_ready |= isolation.task == key.task;
    }

    /// Builds take turns, or each one's crashes would leave those of the others unjudged. Returns the
    /// memory of the workers that must drain for the task, or `u64::MAX`.
    pub(super) fn dispatch_isolated_task(&mut self) -> u64 {
        let first = self.isolations.first_key_value();
        let Some((&build, &Isolation { task, .. })) = first.filter(|(_, it)| it.is_ready) else {
            return u64::MAX;
        };
        let key = TaskKey { build, task };
        let priority = self
            .get_started_task(key)
            .map_or(0, |it| it.losses.priority);
        match self.place_ready_task(key, priority, u64::MAX) {
            Some(Placement::Found(worker)) => self.grant_lease(key, priority, worker),
            Some(Placement::NoMemory(memory_bytes)) => return memory_bytes,
            Some(Placement::NoVacancy | Placement::Excluded) => return u64::MAX,
            None => {}
        }
        self.isolations
            .entry(build)
            .and_modify(|it| it.is_ready = false);
        u64::MAX
    }

    /// Ends the isolations that have shown no crash, and starts the next ones.
    pub(super) fn review_isolations(&mut self) {
        for build in Vec::from_iter(self.isolations.keys().copied()) {
            let isolation = &self.isolations[&build];
            let key = TaskKey {
                build,
                task: isolation.task,
            };
            // The pause of the build leaves workers idle, and no task ends those.
            let other_count = self.disconnect_counts.unrelated - isolation.initial_counts.unrelated;
            let is_preempted = self.is_preemption(other_count);
            if is_preempted || !self.is_isolation_open(key, isolation) {
                self.isolations.remove(&build);
                self.clear_tasks(build, |task| is_preempted || task == key.task);
            }
        }
    }

    fn is_isolation_open(&self, key: TaskKey, isolation: &Isolation) -> bool {
        let build = self.builds.get(&key.build);
        let task = build.and_then(|build| build.started_tasks.get(&key.task));
        let Some(task) = task.filter(|task| !task.has_winner && task.losses.needs_isolation())
        else {
            return false;
        };
        let timeout = task.losses.max_attempt_duration * 2 + SURVIVAL_MARGIN;
        let mut attempts = task.leases.iter().map(|lease| &self.attempts[lease]);
        isolation.is_ready
            || attempts.any(|attempt| self.now < attempt.started_at + timeout)
            || self.pending_losses.iter().any(|loss| loss.key == key)
    }

    /// Forgets the crashes of the tasks that `is_cleared` accepts, and isolates the next other one.
    fn clear_tasks(&mut self, build: BuildKey, is_cleared: impl Fn(TaskId) -> bool) {
        let tasks = self.builds.get_mut(&build).into_iter();
        let mut next_task = None;
        for (&task, started) in tasks.flat_map(|build| &mut build.started_tasks) {
            if is_cleared(task) {
                started.losses.forget_crashes();
            } else if started.losses.needs_isolation() {
                next_task.get_or_insert(task);
            }
        }
        if let Some(task) = next_task {
            self.request_isolation(TaskKey { build, task });
        }
    }
}
