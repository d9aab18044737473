//! Append, upsert, update and delete.
//!
//! A [`Writer`] runs on any node. It sends rows straight to the store, and only the opening and
//! the commit of a transaction to the leader. A request that fails changes nothing.

mod body;
mod commit;
mod deletion_files;
mod edit_queues;
mod fragment_upload;
mod index_restore;
mod key_budget;
mod key_lookups;
mod key_set;
mod limits;
mod model_cache;
mod multipart;
mod omitted_values;
mod part_seals;
mod row_merge;
mod row_search;
mod row_segments;
mod row_update;
mod segment_upload;
mod slots;
mod stored_columns;
mod transaction;
mod writer;

pub use body::RowBody;
pub use fragment_upload::{compute_part_bytes, finish_fragment, fix_text_columns};
pub use key_lookups::plan_build_lookups;
pub use limits::{FRAGMENT_BYTES, WriterOptions};
pub use multipart::PartResult;
pub use stored_columns::StoredColumns;
pub use writer::{WriteResult, Writer};

use stagedex_core::{Error, Result};

/// Runs `work` where it cannot stall the async runtime.
async fn run_blocking<T: Send + 'static>(
    work: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<T> {
    let result = tokio::task::spawn_blocking(work).await;
    result.map_err(Error::internal)?
}
