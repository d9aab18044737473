//! Append, upsert, update and delete.
//!
//! A [`Writer`] runs on any node. It sends rows straight to the store, and only the opening and the
//! commit of their transaction to the leader. While a table's writes contend, it forwards the small
//! ones to the leader's [`GroupOwner`], which commits them in groups. A request that fails changes nothing.

mod block_cache;
mod body;
mod commit;
mod deletion_files;
mod edit_queues;
mod excluded_rows;
mod forwarding;
mod fragment_upload;
mod group;
mod index_restore;
mod jobs;
mod key_budget;
mod key_cache;
mod key_lookup_plan;
mod key_lookups;
mod key_set;
mod limits;
mod model_cache;
mod multipart;
mod omitted_values;
mod order_column;
mod part_seals;
mod row_merge;
mod row_search;
mod row_segments;
mod row_update;
mod segment_upload;
mod slots;
mod small_write;
mod stored_columns;
mod table_states;
mod text_order;
mod transaction;
mod upsert_input;
mod value_batches;
mod writer;

pub use body::RowBody;
pub use fragment_upload::{compute_part_bytes, finish_fragment, fix_text_columns};
pub use group::GroupOwner;
pub use key_lookup_plan::{plan_build_lookups, plan_lookup_merges};
pub use limits::{FRAGMENT_BYTES, WriterOptions};
pub use multipart::PartResult;
pub use order_column::{compare_order_values, find_invalid_order_value, find_order_column};
pub use row_search::{list_possible_keys, parse_filter};
pub use small_write::{GroupClient, GroupOutcome, GroupReply, MAX_GROUPED_BODY_BYTES, SmallWrite};
pub use stored_columns::StoredColumns;
pub use writer::{WriteResult, Writer};

use stagedex_core::{Error, Result};

/// Runs `work` where it cannot stall the async runtime, as part of the current job.
async fn run_blocking<T: Send + 'static>(
    work: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<T> {
    let (work, _guard) = jobs::bind_work(work);
    let result = tokio::task::spawn_blocking(work).await;
    result.map_err(Error::internal)?
}
