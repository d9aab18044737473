//! Detects a leader that keeps its lease, while few nodes reach it.
//!
//! A leader cannot tell a partition from a fleet that is paused or gone. So the nodes that fail to
//! reach it say so in the store, and a leader resigns if they outnumber its workers.
//! See `journal/leader-reachability.md`.

use std::collections::BTreeSet;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use stagedex_core::Result;
use stagedex_storage::{Store, WriteOutcome};

use crate::LeaderRecord;
use crate::scheduler::Scheduler;
use crate::term::Term;

const REPORT_PATH: &str = "cluster/unreachable-leader-report";
const MAX_REPORTER_COUNT: usize = 16;
const MAX_WRITE_ATTEMPT_COUNT: usize = 4;

const CHECKS_PER_LEASE_TIMEOUT: u32 = 8;

#[derive(Default, Serialize, Deserialize)]
struct Report {
    /// Of the leader that could not be reached.
    epoch: u64,
    reporter_ids: BTreeSet<u64>,
}

/// Reports a leader that a node keeps failing to reach.
pub struct ReachabilityReporter {
    store: Store,
    /// Random.
    id: u64,
    /// The epoch of the last failure, and the time from which a failure is reported.
    next_report: Mutex<(u64, Duration)>,
}

impl ReachabilityReporter {
    pub fn new(store: &Store) -> Self {
        Self {
            store: store.with_retry_timeout(Duration::ZERO),
            id: store.environment().generate_random(),
            next_report: Mutex::default(),
        }
    }

    /// Records that a request to `leader` failed or is slow. From half a lease timeout after the
    /// first call, and at most that often, it reports the leader unless `is_reachable` says so.
    pub fn record_failure(
        &self,
        leader: &LeaderRecord,
        is_reachable: impl Future<Output = bool> + Send + 'static,
    ) {
        let environment = self.store.environment();
        let (epoch, interval) = (leader.epoch, leader.settings.lease_timeout / 2);
        let mut next_report = self.next_report.lock();
        let (last_epoch, report_time) = *next_report;
        if last_epoch == epoch && environment.now() < report_time {
            return;
        }
        *next_report = (epoch, environment.now() + interval);
        if last_epoch == epoch {
            let (store, id) = (self.store.clone(), self.id);
            environment.spawn(Box::pin(async move {
                if !is_reachable.await
                    && let Err(error) = write_report(&store, epoch, id).await
                {
                    tracing::debug!(%error, "cannot report the unreachable leader");
                }
            }));
        }
    }
}

/// Reads first, so that a fleet does not write one object thousands of times.
async fn write_report(store: &Store, epoch: u64, reporter_id: u64) -> Result<()> {
    for _ in 0..MAX_WRITE_ATTEMPT_COUNT {
        let record = match store.read_record::<Report>(REPORT_PATH).await {
            Err(error) if !error.is_retryable() => return store.delete(&[REPORT_PATH]).await,
            result => result?,
        };
        let (report, version) = record.map(|it| (it.value, it.version)).unzip();
        let mut report = report.filter(|it| it.epoch == epoch).unwrap_or_default();
        report.epoch = epoch;
        let reporter_ids = &mut report.reporter_ids;
        if reporter_ids.len() >= MAX_REPORTER_COUNT || !reporter_ids.insert(reporter_id) {
            break;
        }
        let outcome = match &version {
            Some(version) => store.update_record(REPORT_PATH, &report, version).await?,
            None => store.create_record(REPORT_PATH, &report).await?,
        };
        if matches!(outcome, WriteOutcome::Applied(_)) {
            break;
        }
    }
    Ok(())
}

async fn count_reporters(store: &Store, epoch: u64) -> usize {
    match store.read_record::<Report>(REPORT_PATH).await {
        Ok(Some(record)) if record.value.epoch == epoch => record.value.reporter_ids.len(),
        _ => 0,
    }
}

/// Decides when a coordinator resigns. Each resignation doubles the wait for the next of its
/// kind, because resigning does not help if all coordinators have the fault.
#[derive(Default)]
pub(crate) struct IsolationDetector {
    /// Since a worker was last connected.
    isolation_count: u32,
    /// Since the start of the process.
    minority_count: u32,
}

impl IsolationDetector {
    /// Returns the reason to resign.
    pub async fn wait_for_isolation(&mut self, term: &Term) -> String {
        tokio::select! {
            biased;
            () = wait_for_unreachability(term, &mut self.isolation_count) => {}
            () = wait_for_minority(term, &mut self.minority_count) => {}
        }
        "nodes cannot reach its --advertise URL".into()
    }
}

/// Returns once `term` has no worker, and a node has reported it since the last one left.
async fn wait_for_unreachability(term: &Term, resignation_count: &mut u32) {
    let store = term.store.with_retry_timeout(Duration::ZERO);
    let interval = term.options.settings.lease_timeout / CHECKS_PER_LEASE_TIMEOUT;
    // Checks are counted, rather than time, so that a pause does not look like a partition.
    let (mut check_count, mut may_have_old_report) = (0_u64, true);
    loop {
        term.environment.sleep(interval).await;
        let has_workers = || term.dispatcher.inspect(Scheduler::has_workers);
        if has_workers() {
            (check_count, may_have_old_report) = (0, true);
            *resignation_count = 0;
            continue;
        }
        check_count += 1;
        let min_check_count = u64::from(CHECKS_PER_LEASE_TIMEOUT) << *resignation_count;
        if count_reporters(&store, term.epoch).await == 0 {
            may_have_old_report = false;
        } else if may_have_old_report {
            // A node that still cannot reach this leader writes the report again.
            may_have_old_report = store.delete(&[REPORT_PATH]).await.is_err();
        } else if check_count >= min_check_count && !has_workers() {
            *resignation_count += 1;
            return;
        }
    }
}

/// Returns once, in successive lease timeouts, more nodes have reported `term` than it has workers.
async fn wait_for_minority(term: &Term, resignation_count: &mut u32) {
    let store = term.store.with_retry_timeout(Duration::ZERO);
    let mut outnumbered_count = 0_u64;
    while outnumbered_count < 2 << *resignation_count {
        term.environment
            .sleep(term.options.settings.lease_timeout)
            .await;
        let previous_count = std::mem::take(&mut outnumbered_count);
        let worker_count = term.dispatcher.inspect(Scheduler::count_workers);
        if (1..MAX_REPORTER_COUNT).contains(&worker_count) {
            let reporter_count = count_reporters(&store, term.epoch).await;
            // The next check counts only the nodes that write the report again.
            if reporter_count > worker_count && store.delete(&[REPORT_PATH]).await.is_ok() {
                outnumbered_count = previous_count + 1;
            }
        }
    }
    *resignation_count += 1;
}
