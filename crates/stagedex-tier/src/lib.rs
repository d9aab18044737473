//! The query tier: which node holds which shard, and how a query or a commit reaches those nodes.
//!
//! | Job | Module |
//! | --- | --- |
//! | Find the nodes, and detect their failures | `peer`, `peers`, `description` |
//! | Decide whether this node is healthy | `health`, `usage` |
//! | Map shards to nodes | `shard_count`, `assignment`, `placement`, `assigner` |
//! | Follow versions and announcements, and load this node's share | `catalog`, `ownership`, `switchover`, `resource_group`, `load_plan`, `settled_set`, `loader`, `load_limit`, `pacing` |
//! | Find room for a rebuild that the load can spare | `displacement`, `eviction`, `read_columns` |
//! | Admit or refuse whole queries | `query_limit` |
//! | Queue the jobs of one node | `admission` |
//! | Send a task to one replica of each shard | `routing`, `session`, `failover`, `hedging` |
//! | Delay a commit until its files are loaded | `publisher`, `readiness` |
//! | Sample query vectors for the next build | `query_sample` |
//! | End the service of a dropped table | `invalidation` |
//!
//! Assignment and readiness are hints: any node can answer any task from the store. The tier knows
//! index formats only through a [`Backend`], and takes time and the network from an `Environment`
//! and a [`Transport`], so the deterministic simulation runs it.

mod admission;
mod assigner;
mod assignment;
mod backend;
mod catalog;
mod description;
mod displacement;
mod eviction;
mod failover;
mod health;
mod hedging;
mod invalidation;
mod load_limit;
mod load_plan;
mod load_queue;
mod loader;
mod metrics;
mod node;
mod ownership;
mod pacing;
mod peer;
mod peers;
mod placement;
mod protocol;
mod publisher;
mod query_limit;
mod query_sample;
mod read_columns;
mod readiness;
mod registration;
mod resource_group;
mod routing;
mod server;
mod session;
mod settled_set;
mod shard_count;
mod switchover;
mod tier;
mod usage;

pub use admission::{Admission, COLD_SLOT_COUNT, Cost, JobClass, MAX_SUSPENDED_JOB_COUNT, Permit};
pub use backend::{Backend, DiskDelays, Placement, Resource, ResourceKind};
pub use description::NodeDescription;
pub use health::{Health, Impairment};
pub use load_limit::MAX_RUNNING_LOAD_COUNT;
pub use metrics::TierMetrics;
pub use peer::Transport;
pub use peers::{DEFAULT_TIER_DIRECTORY, Peers};
pub use protocol::{Capacity, ShardKey, ShardState};
pub use publisher::TierPublisher;
pub use read_columns::compute_column_key;
pub use resource_group::ResourceList;
pub use session::{Session, SessionTimes};
pub use shard_count::{ShardPlan, TierFit};
pub use tier::{Tier, TierOptions};
