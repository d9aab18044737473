//! The engine of a query node. It joins three crates that do not know each other's concerns:
//!
//! | Crate | Job |
//! | --- | --- |
//! | `stagedex-cache` | Verified bytes in memory and on disk, within a budget |
//! | `stagedex-search` | One task on some shards, and the merge of results |
//! | `stagedex-tier` | Assignment, loading, admission and fan-out |

mod backend;
mod engine;
mod error;
mod load_cores;
mod options;
mod store_files;
mod thread_pools;
mod verify;

pub use engine::QueryEngine;
pub use error::{CheckedVersion, QueryError};
pub use options::QueryEngineOptions;
pub use verify::VerifyWorkers;
