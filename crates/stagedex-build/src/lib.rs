//! Leader election, the task scheduler, the build log and the worker loop.
//!
//! A [`Coordinator`] competes for the leader's lease. While it leads, it runs one driver for each
//! open build. A driver plans jobs, appends the [`scheduler`]'s decisions to the build's
//! log, and commits the result. A [`Worker`] runs the attempts that the scheduler leases to it.
//! Index types, task execution and the network are injected, so all of it runs under simulation.

mod announcer;
mod auto_index;
mod build_kind;
mod build_state;
mod carried_deletions;
mod catch_up;
mod catch_up_schedule;
mod cleanup;
mod cleanup_failures;
mod commit;
mod compaction;
mod compaction_order;
mod compaction_policy;
mod coordinator;
mod coverage;
mod description;
mod dispatcher;
mod driver;
mod election;
mod endpoint_loss;
mod erasure;
mod fallback_worker;
mod final_files;
mod format_1;
mod import;
mod index_build;
mod index_definition;
mod job;
mod job_plan;
mod join_plan;
mod key_lookups;
mod key_shuffle;
mod leader_lease;
mod lifecycle;
mod log;
mod lookup;
mod measurements;
mod merge_policy;
mod options;
mod planner;
mod planning;
mod progress;
mod protocol;
mod query_sample;
mod reachability;
mod replacement;
mod request;
mod resolution;
mod resolution_tasks;
mod resolved_rows;
mod retry;
mod row_match;
mod row_segments;
mod row_selection;
pub mod scheduler;
mod sharding;
mod staging;
mod statistics;
mod status;
mod submission;
mod supervisor;
mod term;
mod unlogged_job;
mod upsert;
mod upsert_deletions;
mod verification;
mod worker;

pub use build_state::{LogEntry, LoggedBuild};
pub use cleanup::TableCleanup;
pub use coordinator::Coordinator;
pub use final_files::run_file_check;
pub use index_definition::IndexDefinition;
pub use job::AcceptedAttempt;
pub use job_plan::{JobInput, JobPlan, JobShard};
pub use join_plan::MATCHED_ROW_BYTES;
pub use leader_lease::{LeaderRecord, read_leader};
pub use log::LogRecord;
pub use measurements::{FinishedBuild, MeasurementEncoder};
pub use options::CoordinatorOptions;
pub use planner::{FieldPath, ImportPlanner, RoundOutputs, SegmentPlanner};
pub use progress::{AttemptCounters, BuildProgress, StageStatus};
pub use protocol::{
    AttemptId, AttemptProgress, BuildScope, COLUMN_CHECK_STAGE, Connection, ConnectionToLeader,
    ConnectionToWorker, INTERMEDIATE_FILE_PREFIX, KEY_LOOKUP_STAGE, LeaderMessage, Lease, LeaseId,
    ProcessHealth, TaskId, WorkerCapacity, WorkerDescription, WorkerMessage,
};
pub use reachability::ReachabilityReporter;
pub use request::{BuildRequest, ImportMode, ImportRequest, PublishMode, SourceFormat};
pub use resolution_tasks::{
    Deletes, FILTER_STAGE, FilterParameters, HISTORY_STAGE, HistoryOutput, HistoryParameters,
    KeyPartition, KeySelection, PARTITION_STAGE, PartitionLengths, PartitionParameters,
    RESOLUTION_STAGE, ResolutionParameters, ResolvedKeys, ResolvedRows, WidenableFilter,
    extend_columns,
};
pub use resolved_rows::decode_comparison_message;
pub use row_match::{MatchOutput, MatchParameters, MatchedRows, ROW_MATCH_STAGE, Recheck, RowSet};
pub use row_selection::{REWRITE_STAGE, SELECTION_STAGE};
pub use statistics::{AttemptTotals, LeaderStatistics, TableStatistics};
pub use status::{
    AttemptOutcome, AttemptRecord, AttemptTimes, BuildState, BuildStatus, BuildTimeline,
    WorkerStatus, WorkerTask,
};
pub use verification::VerifyJob;
pub use worker::{AttemptControl, LeaderConnector, TaskExecutor, Worker};
