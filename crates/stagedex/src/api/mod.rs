//! The bodies of the HTTP API's requests and responses.

mod build_plan;
mod builds;
mod cluster;
mod error;
mod query_history;
mod repair;
mod rows;
mod tables;

pub use stagedex_build::{
    AttemptOutcome, AttemptRecord, AttemptTimes, BuildState, BuildStatus, BuildTimeline,
    ImportMode, ImportRequest, IndexDefinition, PublishMode, SourceFormat, StageStatus,
    WorkerStatus, WorkerTask,
};
pub use stagedex_rows::InputFormat as RowFormat;
pub use stagedex_search::{
    BoostRequest, ColumnDescription, Consistency, FacetCount, FacetRequest, IndexDescription,
    QueryProfile, QueryRequest, QueryResponse, SortColumn, TableDescription, TextCombination,
    TextOperator, VerifyRequest, VerifyResponse,
};
pub use stagedex_writer::{PartResult, WriteResult};

pub use self::build_plan::{
    Bottleneck, BuildPlan, Fleet, QueryTierFit, QueryTierPlan, ReferenceBuild, StagePlan,
    StoreLimits, StoreTraffic,
};
pub use self::builds::{BuildList, BuildRequest, DropIndexResponse};
pub use self::cluster::{
    CleanupRequest, CleanupResponse, ClusterStatus, GarbageObject, NodeHealth, ProcessUsage,
    QueryNodeDescription, ShardDescription, ShardLoadState, TableCleanup,
};
pub use self::error::{ErrorCode, ErrorDetail, ErrorResponse};
pub use self::query_history::{QueryHistory, QueryInterval};
pub use self::repair::{ManifestCandidate, RepairRequest, RepairResponse};
pub use self::rows::{CommitTransactionRequest, DeleteRequest, TransactionResponse};
pub use self::tables::{
    AddColumnResponse, CreateTableRequest, DamagedTable, FileDescription, FileList,
    InlineDeletions, RestoreRequest, RestoreResponse, TableList, VersionDescription, VersionList,
};

pub const IDEMPOTENCY_KEY_HEADER: &str = "idempotency-key";

pub(crate) fn generate_idempotency_key() -> String {
    format!("{:032x}", rand::random::<u128>())
}

fn get_true() -> bool {
    true
}
