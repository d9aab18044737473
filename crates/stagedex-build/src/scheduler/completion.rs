//! The end of an attempt: acceptance, rejection, failure and revocation.

use std::sync::Arc;
use std::time::Duration;

use stagedex_core::{Error, ErrorKind, Result, TaskOutput};

use super::fleet::SIDELINE_FAILURE_COUNT;
use super::{Attempt, Effect, Scheduler, TaskKey, WorkerId};
use crate::{
    AcceptedAttempt, AttemptId, AttemptOutcome, AttemptRecord, AttemptTimes, BuildScope,
    LeaderMessage, LeaseId, LogEntry,
};

/// The number of failed attempts of a task that fails its build. Each runs on another worker,
/// unless the fleet is too small.
const MAX_FAILURE_COUNT: usize = 4;

/// The first period for which a worker is sidelined. It doubles up to the lease timeout.
const MIN_SIDELINE_DURATION: Duration = Duration::from_millis(250);

const RETRY_DELAY: Duration = Duration::from_millis(50);

/// The upper limit on the finished attempts in a build's timeline.
const MAX_TIMELINE_LENGTH: usize = 50_000;

fn log_attempt(scope: &BuildScope, id: AttemptId, record: &AttemptRecord) {
    let (table, stage, worker) = (&scope.table, &record.stage, &record.worker);
    match record.outcome {
        AttemptOutcome::Lost => tracing::info!(table, build_id = %scope.transaction,
            task_id = %id.task, attempt_id = %id, stage, worker, "a lease was lost"),
        outcome => tracing::debug!(table, build_id = %scope.transaction,
            task_id = %id.task, attempt_id = %id, stage, worker, ?outcome, "an attempt ended"),
    }
}

impl Scheduler {
    /// Handles the result that `worker` reported for `lease`.
    pub(super) fn finish_attempt(
        &mut self,
        worker: WorkerId,
        lease: LeaseId,
        result: Result<TaskOutput>,
        times: AttemptTimes,
    ) {
        let attempt = self.attempts.get_mut(&lease);
        let Some(attempt) = attempt.filter(|attempt| attempt.worker == worker) else {
            return;
        };
        attempt.times = Some(times);
        let key = attempt.get_task_key();
        match result {
            Ok(_) if attempt.is_revoked => self.count_rejection(key),
            Err(_) if attempt.is_revoked => {}
            Ok(output) => {
                self.record_worker_success(worker);
                self.choose_winner(lease, output);
            }
            Err(error) => self.handle_failure(lease, error),
        }
        self.release_slot(lease);
    }

    fn count_rejection(&mut self, key: TaskKey) {
        if let Some(build) = self.builds.get_mut(&key.build) {
            build.counters.rejected_count += 1;
        } else if let Some(progress) = self.removed_builds.get_mut(&key.build) {
            progress.counters.rejected_count += 1;
        }
    }

    /// Proposes to accept `lease`, and revokes the other leases of its task.
    fn choose_winner(&mut self, lease: LeaseId, output: TaskOutput) {
        self.end_lease(lease, AttemptOutcome::Accepted);
        let attempt = &self.attempts[&lease];
        let (key, is_transfer_backup) = (attempt.get_task_key(), attempt.is_transfer_backup);
        let build = &self.builds[&key.build];
        let accepted = AcceptedAttempt {
            attempt: attempt.id,
            output: Arc::new(output),
            start_us: build.get_age_us(attempt.started_at),
            end_us: build.get_age_us(self.now.max(attempt.started_at)),
        };
        self.propose_entry(key.build, LogEntry::Accept(accepted));
        let task = self.get_started_task(key).expect("the lease was valid");
        task.has_winner = true;
        for loser in task.leases.clone() {
            self.beaten_backup_count += u32::from(self.attempts[&loser].is_transfer_backup);
            self.revoke_lease(loser, AttemptOutcome::Cancelled);
        }
        if is_transfer_backup {
            self.beaten_backup_count = 0;
        }
    }

    fn handle_failure(&mut self, lease: LeaseId, error: Error) {
        self.end_lease(lease, AttemptOutcome::Failed);
        let attempt = &self.attempts[&lease];
        let (key, worker, stage) = (
            attempt.get_task_key(),
            attempt.worker,
            attempt.stage.clone(),
        );
        tracing::warn!(build_id = %self.builds[&key.build].scope.transaction,
            task_id = %key.task, attempt_id = %attempt.id, stage, %error, "an attempt failed");
        let is_too_large = error.kind == ErrorKind::TooLarge;
        if is_too_large && self.fleet.has_larger_worker(worker) {
            let task = self.get_started_task(key).expect("the lease was valid");
            if !std::mem::replace(&mut task.needs_largest_worker, true) {
                return self.enqueue_task(key);
            }
        }
        let task = self.get_started_task(key).expect("the lease was valid");
        let is_next_attempt_last =
            task.failed_workers.len() + 2 == MAX_FAILURE_COUNT && !error.is_retryable();
        // No connected worker is large enough, but one may be restarting or reconnecting.
        let delay = if is_too_large {
            self.lease_timeout
        } else if is_next_attempt_last {
            // A fault of a few seconds, such as a denied source of an import, must not fail all attempts.
            self.lease_timeout / 2
        } else {
            RETRY_DELAY
        };
        self.delayed_tasks.insert((self.now + delay, key));
        if error.kind == ErrorKind::Cancelled || self.report_damage(key.build, &error) {
            return;
        }
        // These errors describe the task's input, so every worker would repeat them.
        if let ErrorKind::InvalidInput | ErrorKind::Conflict = error.kind {
            return self.fail_build(key.build, error);
        }
        if !is_too_large {
            self.record_worker_failure(worker);
        }
        if error.is_retryable() {
            let build = self.builds.get_mut(&key.build);
            build.expect("the lease was valid").retried_error = Some(error);
            return;
        }
        let task = self.get_started_task(key).expect("the lease was valid");
        task.failed_workers.push(worker);
        if task.failed_workers.len() >= MAX_FAILURE_COUNT {
            let context = format!("a task of stage {stage} failed {MAX_FAILURE_COUNT} times");
            self.fail_build(key.build, error.with_context(context));
        }
    }

    /// Ends `lease` and tells its worker to stop. The attempt keeps its slot until it finishes.
    pub(super) fn revoke_lease(&mut self, lease: LeaseId, outcome: AttemptOutcome) {
        if self.end_lease(lease, outcome) {
            let worker = self.attempts[&lease].worker;
            let message = LeaderMessage::Cancel(lease);
            self.effects.push(Effect::Send(worker, message));
        }
    }

    /// Ends `lease` and records it in the timeline. Returns false if it had already ended.
    pub(super) fn end_lease(&mut self, lease: LeaseId, outcome: AttemptOutcome) -> bool {
        let attempt = self.attempts.get_mut(&lease).expect("the attempt exists");
        if std::mem::replace(&mut attempt.is_revoked, true) {
            return false;
        }
        let attempt = &self.attempts[&lease];
        let record = self.describe_attempt(attempt, outcome);
        let build = self.builds.get_mut(&attempt.build);
        let build = build.expect("removing a build ends its leases");
        log_attempt(&build.scope, attempt.id, &record);
        let totals = &mut self.attempt_totals;
        match record.outcome {
            AttemptOutcome::Accepted => totals.accepted_count += 1,
            AttemptOutcome::Cancelled => totals.cancelled_count += 1,
            AttemptOutcome::Lost => totals.lost_count += 1,
            AttemptOutcome::Failed => totals.failed_count += 1,
            AttemptOutcome::Running => {}
        }
        if let Some(task) = build.started_tasks.get_mut(&attempt.id.task) {
            task.leases.retain(|&other| other != lease);
        }
        build.timeline.push_back(record);
        if build.timeline.len() > MAX_TIMELINE_LENGTH {
            build.timeline.pop_front();
            build.omitted_attempt_count += 1;
        }
        true
    }

    pub(super) fn occupy_slot(&mut self, attempt: &Attempt, heartbeat_interval: Duration) {
        self.ready_tasks[attempt.priority].add_attempt(attempt.source);
        self.slot_counts.add_attempt(attempt.slot_priority);
        self.fleet.update_worker(attempt.worker, |worker| {
            worker.leases.insert(attempt.id.lease);
            worker.lease_counts_by_priority[attempt.slot_priority] += 1;
            worker.used_memory_bytes += attempt.memory_bytes;
            worker.heartbeat_interval = heartbeat_interval;
            worker.suspect_at = worker.suspect_at.min(worker.compute_deadline(self.now));
        });
    }

    pub(super) fn release_slot(&mut self, lease: LeaseId) {
        let attempt = self.attempts.remove(&lease).expect("the attempt exists");
        self.ready_tasks[attempt.priority].remove_attempt(attempt.source);
        self.slot_counts.remove_attempt(attempt.slot_priority);
        self.fleet.update_worker(attempt.worker, |worker| {
            worker.leases.remove(&lease);
            worker.lease_counts_by_priority[attempt.slot_priority] -= 1;
            worker.used_memory_bytes -= attempt.memory_bytes;
            worker.suspect_at = worker.compute_deadline(self.now);
        });
    }

    pub(super) fn record_worker_success(&mut self, worker: WorkerId) {
        self.fleet.update_worker(worker, |worker| {
            worker.failure_count = 0;
            worker.sidelined_until = None;
        });
    }

    fn record_worker_failure(&mut self, worker: WorkerId) {
        self.fleet.update_worker(worker, |worker| {
            if worker.sidelined_until.is_some() {
                return;
            }
            worker.failure_count += 1;
            if let Some(exponent) = worker.failure_count.checked_sub(SIDELINE_FAILURE_COUNT) {
                let duration = MIN_SIDELINE_DURATION * (1 << exponent.min(16));
                worker.sidelined_until = Some(self.now + duration.min(self.lease_timeout));
            }
        });
    }
}
