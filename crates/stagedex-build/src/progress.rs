//! How far a build has come.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The progress of all stages of one name, over the indexes and rounds of a build.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct StageStatus {
    pub name: String,
    pub task_count: u64,
    pub completed_task_count: u64,
    /// When the earliest accepted attempt started, in milliseconds since submission.
    pub start_ms: Option<u64>,
    /// When the last task completed, in milliseconds since submission.
    pub end_ms: Option<u64>,
    /// The summed duration of the accepted attempts, in milliseconds.
    pub task_time_ms: u64,
}

/// The part of a build's status that the scheduler tracks.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BuildProgress {
    pub stages: Vec<StageStatus>,
    pub counters: AttemptCounters,
    /// Empty, except in the outcome of a build of indexes that reached its commit.
    #[serde(default)]
    pub measurements: Bytes,
    /// Set only in the outcome of an import that reached its commit.
    #[serde(default)]
    pub discarded_row_count: Option<u64>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AttemptCounters {
    pub granted_count: u64,
    pub rejected_count: u64,
    /// The threads of the fleet, summed over the granted leases.
    #[serde(default)]
    pub thread_count_sum: u64,
}
