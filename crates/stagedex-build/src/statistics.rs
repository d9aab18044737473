//! What the leader reports to monitoring.

use std::sync::Arc;
use std::time::Duration;

use stagedex_table::{Manifest, Operation, Rejection, TransactionState};

use crate::staging::EXPIRY_CAUSE;

#[derive(Clone, Debug)]
pub struct LeaderStatistics {
    pub tables: Vec<TableStatistics>,
    pub attempts: AttemptTotals,
}

#[derive(Clone, Debug)]
pub struct TableStatistics {
    pub name: String,
    /// The latest version; `None` for a dropped table, which is still cleaned up.
    pub manifest: Option<Arc<Manifest>>,
    /// For each running build, `auto_index` included, the time since it last logged an entry.
    pub build_idle_times: Vec<Duration>,
    /// See [`has_last_failed`].
    pub has_build_failed: Option<bool>,
    pub has_import_failed: Option<bool>,
    /// The time since the last complete cleanup pass began, or since this leader took over.
    /// No object has been garbage for longer under this leader.
    pub max_orphan_age: Duration,
    /// The objects that the store did not delete in the last cleanup pass.
    pub undeleted_orphan_count: u64,
}

/// Whether the newest of `builds` with `operation` that committed or failed has failed. A build that has
/// expired while staged counts as failed, and so does an import in conflict, whose rows are missing. A
/// client's abort does not count, nor does a build of indexes that has lost to another change of them.
pub(crate) fn has_last_failed(builds: &[TransactionState], operation: Operation) -> Option<bool> {
    builds.iter().rev().find_map(|build| match build {
        TransactionState::Closed(outcome) if outcome.transaction.operation == operation => {
            match &outcome.result {
                Ok(_) => Some(false),
                Err(Rejection::Failed(_)) => Some(true),
                Err(Rejection::Conflict(_)) if operation == Operation::Import => Some(true),
                Err(Rejection::Aborted(cause)) if cause.starts_with(EXPIRY_CAUSE) => Some(true),
                Err(Rejection::Conflict(_) | Rejection::Aborted(_)) => None,
            }
        }
        _ => None,
    })
}

/// The attempts that ended under this leader, by outcome.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct AttemptTotals {
    pub accepted_count: u64,
    pub cancelled_count: u64,
    pub lost_count: u64,
    pub failed_count: u64,
}
