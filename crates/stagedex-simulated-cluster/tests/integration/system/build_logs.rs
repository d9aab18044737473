//! Follows the logs of open builds, and checks that no successor repeats an accepted task.

use std::collections::BTreeMap;
use std::time::Duration;

use stagedex_build::{AttemptId, LogEntry, LogRecord, LoggedBuild, TaskId};
use stagedex_simulated_cluster::StartedAttempt;
use stagedex_simulation::SimulationHandle;
use stagedex_table::TransactionId;

#[derive(Default)]
struct Log {
    entries: Vec<LogEntry>,
    /// The epoch that accepted each task and generation.
    accepting_epochs: BTreeMap<(TaskId, u32), u64>,
    last_epoch: u64,
    /// When each record with entries was stored.
    record_times: Vec<Duration>,
    is_damaged: bool,
}

pub struct BuildLogs {
    simulation: SimulationHandle,
    logs: BTreeMap<TransactionId, Log>,
}

impl BuildLogs {
    pub fn new(simulation: SimulationHandle) -> Self {
        let logs = BTreeMap::new();
        Self { simulation, logs }
    }

    pub fn record_damage(&mut self, build: TransactionId) {
        self.logs.entry(build).or_default().is_damaged = true;
    }

    pub fn has_any_damage(&self) -> bool {
        self.logs.values().any(|log| log.is_damaged)
    }

    pub fn is_damaged(&self, build: TransactionId) -> bool {
        self.logs.get(&build).is_some_and(|log| log.is_damaged)
    }

    /// Whether the leader's check of the final files is certain to be in the future, and can still
    /// recompute the outputs of `task`.
    pub fn can_recompute_task(&self, build: TransactionId, task: TaskId) -> bool {
        let log = self.logs.get(&build).filter(|log| !log.is_damaged);
        log.is_some_and(|log| {
            let logged = LoggedBuild::from_entries(log.entries.iter().cloned());
            !logged.is_complete() && !logged.is_job_sealed(task.job)
        })
    }

    /// Whether a seal follows the acceptance of `attempt`, even if the build was unsealed since.
    pub fn was_sealed(&self, build: TransactionId, attempt: &AttemptId) -> bool {
        let entries = self
            .logs
            .get(&build)
            .into_iter()
            .flat_map(|log| &log.entries);
        entries
            .skip_while(|entry| !matches!(entry, LogEntry::Accept(it) if it.attempt == *attempt))
            .any(|entry| *entry == LogEntry::Seal)
    }

    pub fn has_seal(&self, build: TransactionId) -> bool {
        let log = self.logs.get(&build);
        log.is_some_and(|log| log.entries.contains(&LogEntry::Seal))
    }

    /// Returns a time at or after which the leader saw `build` progress. It writes one record at a
    /// time, so only the last can be unacknowledged.
    pub fn get_progress_time(&self, build: TransactionId) -> Option<Duration> {
        let record_times = &self.logs.get(&build)?.record_times;
        record_times.iter().nth_back(1).copied()
    }

    pub fn observe_record(&mut self, build: TransactionId, record: LogRecord) {
        let log = self.logs.entry(build).or_default();
        let last_epoch = std::mem::replace(&mut log.last_epoch, record.epoch);
        assert!(
            record.epoch >= last_epoch || log.is_damaged,
            "epoch {} passed a fence",
            record.epoch
        );
        if record.entries.is_empty() {
            self.simulation.add_mark(match log.entries.last() {
                None => "build resumed before its plan",
                Some(LogEntry::Seal) => "build resumed after its seal",
                Some(_) => "build resumed from its log",
            });
        } else {
            log.record_times.push(self.simulation.now());
        }
        for entry in record.entries {
            match &entry {
                LogEntry::Plan(plans) if plans.iter().any(|plan| plan.is_catch_up) => {
                    let logged = LoggedBuild::from_entries(log.entries.iter().cloned());
                    self.simulation.add_mark(if logged.is_sealed() {
                        "catch-up round planned after a seal"
                    } else if logged.is_complete() {
                        "catch-up round planned"
                    } else {
                        "catch-up round planned beside other jobs"
                    });
                }
                LogEntry::Invalidate(_) => self.simulation.add_mark("output invalidated"),
                LogEntry::Accept(accepted) => {
                    let key = (accepted.attempt.task, accepted.attempt.generation);
                    let is_first = log.accepting_epochs.insert(key, record.epoch).is_none();
                    assert!(
                        is_first || log.is_damaged,
                        "{key:?} of build {build} was accepted twice"
                    );
                }
                _ => {}
            }
            log.entries.push(entry);
        }
    }

    pub fn observe_attempt(&self, attempt: &StartedAttempt) {
        let StartedAttempt { build_id, id, .. } = attempt;
        self.simulation.add_mark("attempt started");
        let log = self.logs.get(build_id).filter(|log| !log.is_damaged);
        if let Some(&epoch) =
            log.and_then(|log| log.accepting_epochs.get(&(id.task, id.generation)))
        {
            assert!(
                id.epoch <= epoch,
                "{id} of build {build_id} repeats an accepted task"
            );
        }
    }
}
