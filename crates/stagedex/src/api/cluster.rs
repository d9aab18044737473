//! The state and maintenance of the whole cluster.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use stagedex_storage::StoreCounters;
use utoipa::ToSchema;

use super::WorkerStatus;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct QueryNodeDescription {
    pub url: String,
    #[serde(default)]
    pub release: String,
    /// The node's `--zone`.
    pub zone: Option<String>,
    #[serde(default)]
    pub health: NodeHealth,
    /// Why it is degraded: `slow`, `errors`, `store`, `loading`, `disk_write` or `disk_read`.
    #[serde(default)]
    pub impairments: Vec<String>,
    /// For a node that is down, those that it last reported.
    #[serde(default)]
    pub shards: Vec<ShardDescription>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum NodeHealth {
    #[default]
    Healthy,
    Degraded,
    Down,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ShardDescription {
    pub table: String,
    /// From 0 to `shard_count` - 1.
    pub index: u32,
    pub shard_count: u32,
    pub state: ShardLoadState,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ShardLoadState {
    Loading,
    Loaded,
    /// Some files have failed to load or have no room, so searches read the store.
    PartlyLoaded,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ClusterStatus {
    /// The leader's URL; null while no leader answers.
    pub leader: Option<String>,
    /// Null while `leader` is.
    pub leader_release: Option<String>,
    pub workers: Vec<WorkerStatus>,
    pub query_nodes: Vec<QueryNodeDescription>,
}

impl ClusterStatus {
    /// Iterates over the query nodes that are not down.
    pub fn iterate_live_query_nodes(&self) -> impl Iterator<Item = &QueryNodeDescription> {
        self.query_nodes
            .iter()
            .filter(|node| node.health != NodeHealth::Down)
    }
}

/// The totals of one process since it started.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ProcessUsage {
    pub cpu_seconds: f64,
    pub peak_memory_bytes: u64,
    /// The store requests that the process sent or, for a file store, served.
    #[schema(value_type = BTreeMap<String, Value>)]
    pub store: StoreCounters,
    /// For a worker, the part of `store` that the tasks of each stage sent.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    #[schema(value_type = BTreeMap<String, BTreeMap<String, Value>>)]
    pub stages: BTreeMap<String, StoreCounters>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct CleanupRequest {
    /// Reports what a pass would remove, and changes nothing.
    #[serde(default)]
    pub dry_run: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct CleanupResponse {
    pub dry_run: bool,
    pub tables: Vec<TableCleanup>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TableCleanup {
    pub table: String,
    pub expired_versions: Vec<u64>,
    /// Transactions whose writers were inactive for the orphan timeout.
    pub aborted_transactions: Vec<String>,
    pub objects: Vec<GarbageObject>,
    /// Why the pass over this table stopped early, or left objects that the store did not delete.
    pub error: Option<String>,
}

impl From<stagedex_build::TableCleanup> for TableCleanup {
    fn from(cleanup: stagedex_build::TableCleanup) -> Self {
        let error = cleanup.result.as_ref().err().map(ToString::to_string);
        let report = cleanup.result.unwrap_or_default();
        let objects = report.garbage.into_iter().map(|garbage| GarbageObject {
            path: garbage.path,
            size_bytes: garbage.size_bytes,
            reason: garbage.reason,
        });
        Self {
            table: cleanup.table,
            expired_versions: report.expired_versions.iter().map(|id| id.number).collect(),
            aborted_transactions: report
                .aborted_transactions
                .iter()
                .map(ToString::to_string)
                .collect(),
            objects: objects.collect(),
            error: error.or(report.deletion_error.map(|error| error.message)),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct GarbageObject {
    pub path: String,
    pub size_bytes: u64,
    pub reason: String,
}
