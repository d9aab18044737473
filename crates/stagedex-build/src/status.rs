//! The responses of the coordinator's API.

use serde::{Deserialize, Serialize};
use stagedex_core::codec;
use stagedex_table::{Operation, Rejection, TransactionState};
use utoipa::ToSchema;

use crate::description::BuildDescription;
use crate::{BuildProgress, BuildRequest, ImportRequest, StageStatus, format_1};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum BuildState {
    Running,
    Committed,
    Conflict,
    Aborted,
    Failed,
    /// Complete and loaded, but invisible until it is published.
    Staged,
}

impl BuildState {
    /// Returns the name in the HTTP API.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Running => "running",
            Self::Committed => "committed",
            Self::Conflict => "conflict",
            Self::Aborted => "aborted",
            Self::Failed => "failed",
            Self::Staged => "staged",
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct BuildStatus {
    pub build_id: String,
    pub state: BuildState,
    pub base_version: u64,
    pub committed_version: Option<u64>,
    pub error: Option<String>,
    pub stages: Vec<StageStatus>,
    /// The number of leases granted.
    pub attempt_count: u64,
    /// The number of completions refused as stale or duplicate.
    pub rejected_attempt_count: u64,
    /// The location that an import reads; null for a build of indexes.
    pub source: Option<String>,
    /// The number of rows that a committed import wrote; otherwise null.
    pub row_count: Option<u64>,
    /// The number of source rows that a committed import omitted: for `if_greater`, for a later delete,
    /// or as repeats of a key in an upsert. Otherwise null.
    #[serde(default)]
    pub discarded_row_count: Option<u64>,
    /// The leader's clock at the submission, in milliseconds since the Unix epoch.
    pub submission_time_ms: Option<u64>,
    /// The leader's clock when the build was first staged; null unless it was.
    pub staging_time_ms: Option<u64>,
    /// Set while the query tier lacks the capacity to load the build, or while the build makes no
    /// progress and repeats a task after an error, such as the store's.
    #[serde(default)]
    pub wait_reason: Option<String>,
}

impl BuildStatus {
    /// Without `progress`, a closed build reports the summary in its outcome.
    pub(crate) fn new(state: &TransactionState, progress: Option<BuildProgress>) -> Self {
        let outcome = match state {
            TransactionState::Open(_) => None,
            TransactionState::Closed(outcome) => Some(outcome),
        };
        let transaction = state.transaction();
        let decode = codec::decode_versioned::<format_1::BuildProgress, _>;
        let summary = outcome.and_then(|it| decode(transaction.format_version, &it.summary).ok());
        let discarded_row_count = summary
            .as_ref()
            .and_then(|it: &BuildProgress| it.discarded_row_count);
        let progress = progress.or(summary).unwrap_or_default();
        let result = outcome.map(|outcome| &outcome.result);
        let (build_state, error) = match result {
            None if transaction.is_staged() => (BuildState::Staged, None),
            None => (BuildState::Running, None),
            Some(Ok(_)) => (BuildState::Committed, None),
            Some(Err(Rejection::Conflict(cause))) => (BuildState::Conflict, Some(cause.clone())),
            Some(Err(Rejection::Aborted(cause))) => (BuildState::Aborted, Some(cause.clone())),
            Some(Err(Rejection::Failed(error))) => (BuildState::Failed, Some(error.to_string())),
        };
        let committed = result.and_then(|result| result.as_ref().ok());
        let import = (transaction.operation == Operation::Import)
            .then(|| BuildDescription::<ImportRequest>::decode(transaction).ok())
            .flatten();
        let decode_build = || BuildDescription::<BuildRequest>::decode(transaction).ok();
        let import_time = import.as_ref().map(|description| description.submitted_at);
        let submission_time = import_time.or_else(|| Some(decode_build()?.submitted_at));
        Self {
            submission_time_ms: submission_time.map(|time| time.as_millis() as u64),
            staging_time_ms: transaction.staging.as_ref().map(|it| it.timestamp_ms),
            row_count: import
                .as_ref()
                .and(committed)
                .map(|committed| committed.row_count),
            discarded_row_count: committed.and(discarded_row_count),
            source: import.map(|description| description.request.source),
            build_id: transaction.id.to_string(),
            state: build_state,
            base_version: transaction.base.map_or(0, |base| base.id.number),
            committed_version: committed.map(|committed| committed.version.number),
            error,
            wait_reason: None,
            stages: progress.stages,
            attempt_count: progress.counters.granted_count,
            rejected_attempt_count: progress.counters.rejected_count,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum AttemptOutcome {
    Running,
    Accepted,
    /// Another attempt won, the task was invalidated, or the build ended.
    Cancelled,
    /// The worker's connection closed or its heartbeats stopped.
    Lost,
    Failed,
}

/// How the thread of an attempt spent its time, in microseconds. It omits the threads that
/// prefetch and upload meanwhile.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AttemptTimes {
    pub cpu_us: u64,
    /// For other attempts to free memory, before it started.
    pub memory_wait_us: u64,
    /// For one of the worker's `--threads`.
    pub thread_wait_us: u64,
    /// For reads of the store, or of the source of an import.
    pub read_wait_us: u64,
    pub write_wait_us: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AttemptRecord {
    /// The worker's `id` in the cluster view.
    pub worker: String,
    /// The worker's `HOST:PID`, which the cluster view no longer has once the worker is gone.
    #[serde(default)]
    pub worker_name: String,
    pub stage: String,
    /// All attempts of a task have the same.
    #[serde(default)]
    pub task_id: String,
    /// Whether the task indexes rows that were written during the build.
    #[serde(default)]
    pub is_catch_up: bool,
    /// Milliseconds since submission.
    pub start_ms: u64,
    /// Milliseconds since submission; null while the attempt runs.
    pub end_ms: Option<u64>,
    pub outcome: AttemptOutcome,
    /// Null unless the attempt was accepted or failed.
    pub times: Option<AttemptTimes>,
}

/// The attempts that the latest leader of a build granted.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct BuildTimeline {
    pub attempts: Vec<AttemptRecord>,
    /// The number of older attempts that were dropped to bound the timeline's size.
    pub omitted_attempt_count: u64,
    /// Milliseconds from submission until now, or until the build ended.
    pub elapsed_ms: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct WorkerStatus {
    pub id: String,
    pub host: String,
    pub pid: u32,
    #[serde(default)]
    pub release: String,
    pub thread_count: u32,
    /// Whether the worker receives no tasks for now, because its latest tasks all failed.
    pub is_sidelined: bool,
    pub tasks: Vec<WorkerTask>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct WorkerTask {
    pub build_id: String,
    pub stage: String,
}
