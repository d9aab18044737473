//! The result of a build's dry run.

use std::num::NonZero;
use std::ops::AddAssign;

use serde::{Deserialize, Serialize};
use stagedex_tier::{ShardPlan, TierFit};
use utoipa::ToSchema;

/// The workers and the store that a dry run assumes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Fleet {
    /// The threads of all workers. The default is that of the connected workers, or else 16.
    #[schema(value_type = Option<u32>, minimum = 1)]
    pub thread_count: Option<NonZero<u32>>,
    /// The workers' memory for each thread. The default is that of the smallest connected worker,
    /// or else 256 MiB.
    #[schema(value_type = Option<u64>, minimum = 1)]
    pub thread_memory_bytes: Option<NonZero<u64>>,
    /// The store's throughput, reads and writes together. It replaces the cloud provider's default
    /// bandwidth limits. A custom endpoint has no default limits.
    #[schema(value_type = Option<u64>, minimum = 1)]
    pub store_bytes_per_second: Option<NonZero<u64>>,
    /// The store's limit on GET requests. The default is the cloud provider's.
    #[schema(value_type = Option<u64>, minimum = 1)]
    pub store_gets_per_second: Option<NonZero<u64>>,
    /// The store's limit on PUT requests. The default is the cloud provider's.
    #[schema(value_type = Option<u64>, minimum = 1)]
    pub store_puts_per_second: Option<NonZero<u64>>,
    /// The query nodes that serve the table, and load its new indexes before the commit. The default
    /// is that of the reference build, or else none.
    #[schema(value_type = Option<u32>, minimum = 1)]
    pub query_node_count: Option<NonZero<u32>>,
    /// The rows that are appended during the build, which indexes them before it commits. The
    /// default is that of the reference build, or else 0.
    pub appended_row_count: Option<u64>,
}

/// Task counts and memory are the planner's own. Traffic and times are estimates.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct BuildPlan {
    /// Live rows.
    pub row_count: u64,
    pub thread_count: u32,
    /// The upper limit on a task's memory that the planner was given.
    pub task_memory_limit_bytes: u64,
    pub stages: Vec<StagePlan>,
    pub task_count: u64,
    pub traffic: StoreTraffic,
    pub cpu_seconds: f64,
    /// From submission to commit. Stages of different indexes overlap.
    pub estimated_seconds: f64,
    pub bottleneck: Bottleneck,
    pub store_limits: StoreLimits,
    /// Null if the table has no comparable build. The times then use built-in rates.
    pub reference_build: Option<ReferenceBuild>,
    /// Null if no query node runs, and `fleet` has no `query_node_count`.
    pub query_tier: Option<QueryTierPlan>,
}

/// How the query nodes would hold the table after the build. Other tables are not counted.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct QueryTierPlan {
    pub node_count: u32,
    pub shard_count: u32,
    pub fit: QueryTierFit,
    /// The fewest nodes of this size that give `rebuild_in_memory`.
    pub needed_node_count: u32,
}

/// What fits on the query nodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum QueryTierFit {
    /// All replicas of the indexes and of a rebuild, in memory.
    RebuildInMemory,
    /// All replicas of the indexes in memory, and of a rebuild in `--cache-dir`.
    RebuildOnDisk,
    /// All replicas of the indexes. A rebuild displaces some of them.
    ReplicasOnly,
    /// Not all replicas of the indexes.
    Insufficient,
}

impl From<ShardPlan> for QueryTierPlan {
    fn from(plan: ShardPlan) -> Self {
        Self {
            node_count: plan.node_count,
            shard_count: plan.shard_count,
            fit: match plan.fit {
                TierFit::RebuildInMemory => QueryTierFit::RebuildInMemory,
                TierFit::RebuildOnDisk => QueryTierFit::RebuildOnDisk,
                TierFit::ReplicasOnly => QueryTierFit::ReplicasOnly,
                TierFit::Insufficient => QueryTierFit::Insufficient,
            },
            needed_node_count: plan.needed_node_count,
        }
    }
}

/// The committed build of the table whose measured rates an estimate uses.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ReferenceBuild {
    pub build_id: String,
    pub row_count: u64,
    /// The mean number of threads of the connected workers.
    pub thread_count: u32,
    /// From the start of its first task to its commit.
    pub seconds: f64,
}

/// The limit that sets the largest part of an estimated time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Bottleneck {
    #[default]
    Workers,
    QueryNodes,
    StoreGetRate,
    StorePutRate,
    StoreRequestRate,
    StoreThroughput,
}

/// The limits of the store that an estimate assumes. Null means no limit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct StoreLimits {
    pub gets_per_second: Option<u64>,
    pub puts_per_second: Option<u64>,
    /// GET and PUT requests together.
    pub requests_per_second: Option<u64>,
    pub read_bytes_per_second: Option<u64>,
    pub written_bytes_per_second: Option<u64>,
    /// Reads and writes together.
    pub bytes_per_second: Option<u64>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct StagePlan {
    pub index: String,
    pub name: String,
    pub task_count: u64,
    /// The memory that the largest task reserves.
    pub task_memory_bytes: u64,
    pub traffic: StoreTraffic,
    pub cpu_seconds: f64,
    /// The duration if the stage has the fleet to itself.
    pub estimated_seconds: f64,
    pub bottleneck: Bottleneck,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct StoreTraffic {
    pub read_bytes: u64,
    pub written_bytes: u64,
    pub read_request_count: u64,
    pub write_request_count: u64,
}

impl AddAssign for StoreTraffic {
    fn add_assign(&mut self, other: Self) {
        self.read_bytes += other.read_bytes;
        self.written_bytes += other.written_bytes;
        self.read_request_count += other.read_request_count;
        self.write_request_count += other.write_request_count;
    }
}
