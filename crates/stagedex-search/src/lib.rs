//! Query plans, the search of a shard, and the merge of results. The crate knows nothing of peers or
//! placement, and all of it blocks.
//!
//! | Step | Module |
//! | --- | --- |
//! | Prepare what all queries of a version share | `snapshot` |
//! | List and load what a shard's queries need | `resource_list`, `resource`, `deleted_terms` |
//! | Check a request, choose its indexes and estimate its cost | `api`, `plan`, `text_plan`, `boost`, `projection`, `cost` |
//! | Look up what a plan depends on | `preparation`, `vector_key` |
//! | Search some shards, or read their rows | `task`, `shard` |
//! | Count, facet and sort all matches | `collector` |
//! | Merge the shards' results and encode the response | `query`, `ranking`, `text_ranking`, `pages`, `collapse`, `output` |

pub mod api;
mod block_deletions;
mod boost;
mod collapse;
mod collector;
mod collector_api;
mod context;
mod copy_lookup;
mod cost;
mod deleted_terms;
mod describe;
mod hit_list;
mod local_segment;
mod output;
mod pages;
mod plan;
mod preparation;
mod profile;
mod projection;
mod query;
mod ranking;
mod resource;
mod resource_list;
mod result_limit;
mod routing;
mod row_slices;
mod searcher;
mod shard;
mod snapshot;
mod task;
mod task_columns;
mod text_plan;
mod text_ranking;
mod vector_key;

pub use api::*;
pub use collector_api::parse_facet_bound;
pub use cost::Cost;
pub use describe::{describe_column, describe_manifest, find_calibration, get_indexed_columns};
pub use output::{OutputFormat, QueryOutput};
pub use query::{Query, Step};
pub use resource::{Resource, ResourceKind};
pub use resource_list::visit_resource_groups;
pub use searcher::Searcher;
pub use snapshot::{Snapshot, get_index_type};
pub use task::{Job, ShardResult, ShardTask};
