//! Under dot, all rows tie for the zero vector, so its hits are the smallest keys that have a vector.

use stagedex_core::{Metric, Result};
use stagedex_index::{AllRows, Hit, RowSource};
use stagedex_vector::ExactSearch;

use super::scan_uncovered_rows;
use crate::hit_list::list_sorted_addresses;
use crate::plan::VectorPlan;
use crate::row_slices::cover_addresses;
use crate::shard::key_order::list_smallest_keys;
use crate::shard::selection::ShardSelection;
use crate::shard::task_context::TaskContext;

/// Each attempt lists this many times the keys of the one before.
const KEY_COUNT_GROWTH: usize = 8;
/// Bounds the keys that are held because their rows have a null vector. Beyond it, the shard is scanned.
const MAX_EXTRA_KEY_COUNT: usize = 1 << 16;

/// Returns `None` for any other query.
pub(super) fn list_zero_product_hits(
    context: &TaskContext<'_>,
    shard: &ShardSelection<'_>,
    plan: &VectorPlan,
) -> Result<Option<Vec<Hit>>> {
    let query = &plan.query;
    if plan.metric != Metric::Dot || plan.index_position.is_none() || !query.is_zero_vector() {
        return Ok(None);
    }
    let (manifest, mut key_count) = (context.snapshot.manifest(), query.limit.max(1));
    let max_key_count = query.limit + MAX_EXTRA_KEY_COUNT;
    loop {
        let rows = list_smallest_keys(context, std::slice::from_ref(shard), key_count)?;
        let slices = cover_addresses(manifest, &list_sorted_addresses(&rows));
        let mut search = ExactSearch::new(&query.vector, plan.metric, query.limit)?;
        let columns = [plan.column.as_str(), &manifest.schema.key];
        context
            .point_rows
            .scan_rows(&slices, &columns, &mut |batch| {
                search.add_batch(&batch, &AllRows)
            })?;
        let hits = search.finish();
        if hits.len() == query.limit || rows.len() < key_count {
            return Ok(Some(hits));
        }
        if key_count == max_key_count {
            return scan_uncovered_rows(context, shard, plan, None, query.limit).map(Some);
        }
        key_count = max_key_count.min(key_count * KEY_COUNT_GROWTH);
    }
}
