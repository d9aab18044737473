//! Workers' connections and heartbeats, and everything that happens as time passes.

use std::time::Duration;

use super::fleet::{Liveness, SIDELINE_FAILURE_COUNT, Worker};
use super::{Effect, Scheduler, WorkerId};
use crate::{
    AttemptOutcome, LeaderMessage, LeaseId, ProcessHealth, WorkerDescription, WorkerMessage,
};

const MIN_HEARTBEAT_INTERVAL: Duration = Duration::from_millis(100);

/// Bounds the heartbeats of a large fleet to 20,000 a second.
const HEARTBEAT_INTERVAL_PER_WORKER: Duration = Duration::from_micros(50);

/// The number of missing heartbeats after which a worker's tasks get backups.
const SUSPICION_HEARTBEAT_COUNT: u32 = 4;

/// The number of lease timeouts after which an unresponsive connection is closed. Until then, the late
/// completions of a paused worker still arrive and are counted.
const DISCONNECT_TIMEOUT_COUNT: u32 = 30;

impl Worker {
    /// Returns when the worker becomes suspected if it sends no message after `now`.
    pub fn compute_deadline(&self, now: Duration) -> Duration {
        if self.leases.is_empty() {
            Duration::MAX
        } else {
            now + self.heartbeat_interval * SUSPICION_HEARTBEAT_COUNT
        }
    }
}

impl Scheduler {
    pub fn connect_worker(
        &mut self,
        now: Duration,
        mut description: WorkerDescription,
    ) -> WorkerId {
        self.now = now;
        let id = self.next_worker_id;
        self.next_worker_id += 1;
        description.capacity.thread_count = description.capacity.thread_count.max(1);
        self.fleet.add_worker(id, Worker::new(description, now));
        self.send_heartbeat(id);
        self.dispatch_tasks();
        id
    }

    /// Ends the leases of a worker whose connection closed.
    pub fn disconnect_worker(&mut self, now: Duration, id: WorkerId) {
        self.now = now;
        self.abandon_attempts(id);
        self.fleet.remove_worker(id);
        self.dispatch_tasks();
    }

    pub fn handle_message(&mut self, now: Duration, id: WorkerId, message: WorkerMessage) {
        self.now = now;
        let needs_heartbeat = self.fleet.update_worker(id, |worker| {
            worker.liveness = Liveness::Responsive;
            worker.last_received_at = now;
            worker.suspect_at = worker.compute_deadline(now);
            let needs_heartbeat = now >= worker.last_sent_at + self.lease_timeout / 8;
            if needs_heartbeat {
                worker.last_sent_at = now;
            }
            needs_heartbeat
        });
        if needs_heartbeat == Some(true) {
            self.send_heartbeat(id);
        }
        match message {
            WorkerMessage::Register(_) => {}
            WorkerMessage::Heartbeat { progress } => {
                for (lease, progress) in progress {
                    if let Some(attempt) = self.attempts.get_mut(&lease) {
                        if attempt.progress.counter < progress.counter {
                            attempt.progressed_at = now;
                        }
                        attempt.progress = progress;
                    }
                }
            }
            WorkerMessage::Finish {
                lease,
                result,
                times,
            } => self.finish_attempt(id, lease, result, times),
            WorkerMessage::Health(health) => {
                self.fleet
                    .update_worker(id, |worker| worker.health = health);
                if health == ProcessHealth::Aborting {
                    self.disconnect_worker(now, id);
                    self.effects.push(Effect::Disconnect(id));
                }
            }
        }
        self.dispatch_tasks();
    }

    fn send_heartbeat(&mut self, id: WorkerId) {
        let worker_count = self.fleet.count_responsive_workers() as u32;
        let message = LeaderMessage::Heartbeat { worker_count };
        self.effects.push(Effect::Send(id, message));
    }

    pub(super) fn get_heartbeat_interval(&self) -> Duration {
        let worker_count = self.fleet.count_responsive_workers() as u32;
        (HEARTBEAT_INTERVAL_PER_WORKER * worker_count)
            .max(MIN_HEARTBEAT_INTERVAL)
            .min(self.lease_timeout / 4)
    }

    /// Returns the time from one [`Self::handle_tick`] to the next. Adding a build shortens it.
    pub fn get_tick_interval(&self) -> Duration {
        if self.builds.is_empty() {
            self.lease_timeout / 4
        } else {
            self.get_heartbeat_interval() / 2
        }
    }

    /// Applies all timeouts. Its cost is linear in the number of workers and leases.
    pub fn handle_tick(&mut self, now: Duration) {
        self.now = now;
        let gap = now.saturating_sub(std::mem::replace(&mut self.last_tick_at, now));
        // After a pause of the leader, the workers' heartbeats are still unread.
        let was_paused = gap > self.get_tick_interval() * 4;
        if !was_paused {
            self.check_workers();
            self.judge_losses();
            self.review_isolations();
        }
        while let Some(&(_, key)) = self.delayed_tasks.first().filter(|(time, _)| *time <= now) {
            self.delayed_tasks.pop_first();
            self.enqueue_task(key);
        }
        self.dispatch_tasks();
        if !was_paused {
            self.dispatch_backups();
        }
    }

    fn check_workers(&mut self) {
        let mut unresponsive_workers = Vec::new();
        let mut recovered_workers = Vec::new();
        let mut timed_out_workers = Vec::new();
        let mut stalled_workers = Vec::new();
        for (id, worker) in self.fleet.list_workers() {
            let idle_time = self.now.saturating_sub(worker.last_received_at);
            let is_overdue = self.now >= worker.suspect_at;
            if idle_time >= self.lease_timeout * DISCONNECT_TIMEOUT_COUNT {
                timed_out_workers.push(id);
            } else if idle_time >= self.lease_timeout && worker.liveness != Liveness::Expired {
                unresponsive_workers.push((id, Liveness::Expired));
            } else if is_overdue && worker.liveness == Liveness::Responsive {
                unresponsive_workers.push((id, Liveness::Suspected));
            }
            if worker.sidelined_until.is_some_and(|time| time <= self.now) {
                recovered_workers.push(id);
            }
            let attempts = worker.leases.iter().map(|lease| &self.attempts[lease]);
            let progressed_at = attempts.map(|attempt| attempt.progressed_at).max();
            if worker.liveness == Liveness::Responsive
                && worker.failure_count < SIDELINE_FAILURE_COUNT
                && progressed_at.is_some_and(|time| self.now >= time + self.lease_timeout)
            {
                stalled_workers.push(id);
            }
        }
        // Such a worker has probably lost the store, although it reaches the leader.
        for id in stalled_workers {
            self.fleet
                .update_worker(id, |worker| worker.failure_count = SIDELINE_FAILURE_COUNT);
        }
        for (id, liveness) in unresponsive_workers {
            self.mark_unresponsive(id, liveness);
        }
        for id in recovered_workers {
            self.fleet
                .update_worker(id, |worker| worker.sidelined_until = None);
        }
        for id in timed_out_workers {
            self.disconnect_worker(self.now, id);
            self.effects.push(Effect::Disconnect(id));
        }
    }

    fn mark_unresponsive(&mut self, id: WorkerId, liveness: Liveness) {
        self.fleet
            .update_worker(id, |worker| worker.liveness = liveness);
        for lease in self.list_leases(id) {
            if liveness == Liveness::Expired {
                self.revoke_lease(lease, AttemptOutcome::Lost);
            }
            self.enqueue_task(self.attempts[&lease].get_task_key());
        }
    }

    fn list_leases(&self, id: WorkerId) -> Vec<LeaseId> {
        let worker = self.fleet.get_worker(id);
        worker.map_or_else(Vec::new, |worker| worker.leases.iter().copied().collect())
    }
}
