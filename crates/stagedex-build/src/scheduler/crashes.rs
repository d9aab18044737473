//! Tells a task that ends its workers' processes from one whose workers are restarted or preempted.
//!
//! Restarts can produce any sequence of closed connections. So a loss is a crash only if the worker had
//! reported an abort or an excess of memory: see [`ProcessHealth`]. And no loss counts against a task
//! if many other workers disconnected during the attempt. But a restart ends each worker once, and idle
//! ones too, so a task also fails if it loses more workers than the fleet has while idle ones survive.
//! See `journal/worker-crashes.md`.

use std::collections::BTreeSet;
use std::time::Duration;

use stagedex_core::Error;

use super::{Scheduler, TaskKey, WorkerId};
use crate::{AttemptOutcome, LeaseId, ProcessHealth};

/// The number of processes that must crash in a row with one task, without another cause, before it is
/// [isolated](super::isolation). The first loss of a task is not judged.
const ISOLATION_CRASH_COUNT: usize = 3;

/// The number of isolated attempts that must then end their processes to fail the build.
const MAX_ISOLATED_CRASH_COUNT: usize = 2;

/// The limit on closed connections in a row, with or without a report of a crash. A lease that no worker
/// can decode closes each, and the kernel may kill a process before it reports its memory.
const MAX_DISCONNECT_COUNT: u32 = 32;

/// The least number of losses in a row, each beside a surviving idle worker, that fails a build without
/// a report. Random kills cause each with a probability of at most a half.
const MIN_SELECTIVE_LOSS_COUNT: usize = 10;

/// Disconnects within this time count as one for [`MAX_DISCONNECT_COUNT`].
const DISCONNECT_WINDOW: Duration = Duration::from_secs(1);

/// A loss has another cause if this fraction of the fleet, and at least one further worker,
/// disconnected during the attempt. It is also about the chance that a preemption counts as a crash.
const PREEMPTED_FLEET_DIVISOR: u64 = 16;

/// The time until a loss is judged and its task is retried. Connections that close at once, as after
/// a pause of the leader, are all reported within it.
const JUDGMENT_DELAY: Duration = Duration::from_millis(250);

/// A task with this many losses is a suspect, as is each of a build that has an isolated task. The
/// disconnect of a worker that has only suspects clears no task, or they would clear each other.
const SUSPECT_LOSS_COUNT: u32 = 1;

const MAX_NAMED_INPUT_COUNT: usize = 8;

/// The numbers of connections that have closed.
#[derive(Clone, Copy, Default)]
pub(super) struct DisconnectCounts {
    total: u64,
    /// Those of workers that were idle, or had a task that is no suspect.
    pub unrelated: u64,
}

impl DisconnectCounts {
    fn add_disconnect(mut self, is_unrelated: bool) -> Self {
        self.total += 1;
        self.unrelated += u64::from(is_unrelated);
        self
    }
}

/// The connections that closed while they held a lease on one task.
#[derive(Default)]
pub(super) struct LossHistory {
    loss_count: u32,
    next_counted_loss_at: Duration,
    /// Those since the last loss that had another cause, one for each [`DISCONNECT_WINDOW`].
    unexplained_count: u32,
    /// All since that loss.
    consecutive_count: usize,
    /// How many of the latest were selective: another worker was idle, and no unrelated one disconnected.
    selective_count: usize,
    /// The most workers that were connected at any loss.
    max_fleet_size: usize,
    /// The processes that crashed since that loss.
    process_ids: BTreeSet<String>,
    /// How many of them ran an isolated attempt.
    isolated_count: usize,
    pub max_attempt_duration: Duration,
    /// That of the latest lost attempt.
    pub priority: usize,
}

impl LossHistory {
    /// A rolling restart takes the oldest workers first, and a host that keeps failing has the newest.
    /// Neither ends each attempt if they alternate.
    pub fn prefers_newest_worker(&self) -> bool {
        self.loss_count > 0 && self.loss_count.is_multiple_of(2)
    }

    fn get_selective_loss_limit(&self) -> usize {
        MIN_SELECTIVE_LOSS_COUNT.max(self.max_fleet_size + 1)
    }

    pub fn needs_isolation(&self) -> bool {
        self.process_ids.len() >= ISOLATION_CRASH_COUNT
            || self.unexplained_count + 2 >= MAX_DISCONNECT_COUNT
            || self.consecutive_count + 2 >= self.get_selective_loss_limit()
    }

    pub fn forget_crashes(&mut self) {
        (self.unexplained_count, self.isolated_count) = (0, 0);
        (self.consecutive_count, self.selective_count) = (0, 0);
        self.process_ids.clear();
    }
}

/// A lost attempt that awaits [`JUDGMENT_DELAY`].
pub(super) struct PendingLoss {
    due_at: Duration,
    pub key: TaskKey,
    stage: String,
    process_id: String,
    has_crashed: bool,
    /// Whether the loss is the first of its [`DISCONNECT_WINDOW`].
    is_counted: bool,
    was_isolated: bool,
    had_idle_alternative: bool,
    /// What [`Scheduler::disconnect_counts`] would be if no other worker had disconnected.
    initial_counts: DisconnectCounts,
}

impl Scheduler {
    /// Ends the leases of a worker whose connection closed, and queues their tasks.
    pub(super) fn abandon_attempts(&mut self, id: WorkerId) {
        let Some(worker) = self.fleet.get_worker(id) else {
            return;
        };
        let (leases, process_id) = (worker.leases.clone(), worker.description.id.clone());
        let (now, has_crashed) = (self.now, worker.health != ProcessHealth::Healthy);
        let fleet_size = self.fleet.count_responsive_workers();
        let is_unrelated = leases.is_empty() || !leases.iter().all(|it| self.is_suspect(*it));
        self.disconnect_counts = self.disconnect_counts.add_disconnect(is_unrelated);
        for &lease in &leases {
            let attempt = &self.attempts[&lease];
            let mut loss = PendingLoss {
                due_at: self.now + JUDGMENT_DELAY,
                key: attempt.get_task_key(),
                stage: attempt.stage.clone(),
                process_id: process_id.clone(),
                has_crashed,
                is_counted: false,
                was_isolated: leases.len() == 1 && self.is_isolated(attempt.get_task_key()),
                had_idle_alternative: attempt.has_idle_alternative,
                initial_counts: attempt.initial_counts.add_disconnect(is_unrelated),
            };
            let (duration, priority) = (
                self.now.saturating_sub(attempt.started_at),
                attempt.priority,
            );
            if self.end_lease(lease, AttemptOutcome::Lost) {
                let task = self.get_started_task(loss.key);
                let losses = &mut task.expect("the lease was valid").losses;
                losses.max_attempt_duration = losses.max_attempt_duration.max(duration);
                losses.max_fleet_size = losses.max_fleet_size.max(fleet_size);
                losses.priority = priority;
                losses.loss_count += 1;
                loss.is_counted = now >= losses.next_counted_loss_at;
                if loss.is_counted {
                    losses.next_counted_loss_at = now + DISCONNECT_WINDOW;
                }
                if losses.loss_count == 1 {
                    self.enqueue_task(loss.key);
                } else {
                    self.pending_losses.push_back(loss);
                }
            }
            self.release_slot(lease);
        }
    }

    /// Whether `key` has lost a worker, and an idle one other than `chosen` could run it too.
    pub(super) fn has_idle_alternative(&self, key: TaskKey, chosen: WorkerId) -> bool {
        let task = self.builds[&key.build].started_tasks.get(&key.task);
        let task = task.filter(|task| task.losses.loss_count > 0);
        let (Some(task), Some(worker)) = (task, self.fleet.get_worker(chosen)) else {
            return false;
        };
        let memory_bytes = worker.description.capacity.memory_bytes;
        (self.fleet.list_large_workers(memory_bytes)).any(|(id, worker)| {
            let has_failed = worker.failure_count > 0 || task.failed_workers.contains(&id);
            id != chosen && worker.leases.is_empty() && !has_failed
        })
    }

    fn is_suspect(&self, lease: LeaseId) -> bool {
        let key = self.attempts[&lease].get_task_key();
        let build = self.builds.get(&key.build);
        let task = build.and_then(|build| build.started_tasks.get(&key.task));
        self.isolations.contains_key(&key.build)
            || task.is_some_and(|task| task.losses.loss_count >= SUSPECT_LOSS_COUNT)
    }

    /// Queues the tasks of the losses that are due, or fails their builds.
    pub(super) fn judge_losses(&mut self) {
        let now = self.now;
        while let Some(loss) = self.pending_losses.pop_front_if(|loss| loss.due_at <= now) {
            match self.record_loss(&loss) {
                None => {
                    if (self.get_started_task(loss.key))
                        .is_some_and(|it| it.losses.needs_isolation())
                    {
                        self.request_isolation(loss.key);
                    }
                    self.enqueue_task(loss.key);
                }
                Some(cause) => {
                    let (stage, input) = (&loss.stage, self.describe_input(loss.key));
                    let message = format!(
                        "{cause} in a row while they ran the task of stage {stage} that reads \
                         {input}; check their logs, and whether they ran out of memory"
                    );
                    self.fail_build(loss.key.build, Error::internal(message));
                }
            }
        }
    }

    /// Whether `other_count` disconnects explain a further one.
    pub(super) fn is_preemption(&self, other_count: u64) -> bool {
        let fleet_size = self.fleet.count_responsive_workers() as u64 + other_count;
        other_count >= (fleet_size / PREEMPTED_FLEET_DIVISOR).max(1)
    }

    /// Returns what the task did, if that fails its build.
    fn record_loss(&mut self, loss: &PendingLoss) -> Option<String> {
        let (counts, initial) = (self.disconnect_counts, loss.initial_counts);
        let is_preempted = self.is_preemption(counts.unrelated - initial.unrelated);
        let is_inconclusive = loss.was_isolated && self.is_preemption(counts.total - initial.total);
        let build = self.builds.get_mut(&loss.key.build)?;
        let task = build.started_tasks.get_mut(&loss.key.task);
        let losses = &mut task.filter(|task| !task.has_winner)?.losses;
        if is_preempted {
            losses.forget_crashes();
        }
        if is_preempted || is_inconclusive {
            return None;
        }
        losses.unexplained_count += u32::from(loss.is_counted);
        losses.consecutive_count += 1;
        if loss.had_idle_alternative && counts.unrelated == initial.unrelated {
            losses.selective_count += 1;
        } else {
            losses.selective_count = 0;
        }
        if loss.has_crashed {
            losses.process_ids.insert(loss.process_id.clone());
        }
        if losses.needs_isolation() {
            // A process that has connected again lost only its connection.
            for (_, worker) in self.fleet.list_workers() {
                losses.process_ids.remove(&worker.description.id);
            }
        }
        if !loss.was_isolated {
            return None;
        }
        losses.isolated_count += usize::from(loss.has_crashed);
        if losses.isolated_count >= MAX_ISOLATED_CRASH_COUNT
            && losses.process_ids.len() >= ISOLATION_CRASH_COUNT + MAX_ISOLATED_CRASH_COUNT
        {
            return Some(format!("{} workers crashed", losses.process_ids.len()));
        }
        if losses.selective_count >= losses.get_selective_loss_limit() {
            let count = losses.selective_count;
            return Some(format!("workers disconnected {count} times"));
        }
        (losses.unexplained_count + 1 >= MAX_DISCONNECT_COUNT)
            .then(|| format!("workers disconnected {MAX_DISCONNECT_COUNT} times"))
    }

    fn describe_input(&self, key: TaskKey) -> String {
        let assignment = self.builds[&key.build].logged.create_assignment(key.task);
        let slices = assignment.slices.iter();
        let mut names = Vec::from_iter(slices.map(|slice| slice.fragment.file.path.to_string()));
        if names.is_empty() && !assignment.spec.name.is_empty() {
            return format!("the intermediate files of index {:?}", assignment.spec.name);
        }
        if let Some(planner) = self.import_planner.as_ref().filter(|_| names.is_empty()) {
            names = planner.list_inputs(&assignment);
        }
        names.dedup();
        match names.len().checked_sub(MAX_NAMED_INPUT_COUNT) {
            _ if names.is_empty() => "the outputs of earlier tasks".into(),
            None | Some(0) => names.join(", "),
            Some(omitted_count) => {
                let names = names[..MAX_NAMED_INPUT_COUNT].join(", ");
                format!("{names} and {omitted_count} more files")
            }
        }
    }
}
