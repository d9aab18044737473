//! Lists the selected rows with the smallest keys, for a query that ranks nothing.

use stagedex_core::{Result, memory};
use stagedex_index::Hit;
use stagedex_scalar::FirstMatches;

use super::selection::ShardSelection;
use super::task_context::{StepCounts, TaskContext};
use crate::collector::add_smallest_keys;
use crate::snapshot::sum_column_bytes;

pub(super) fn list_smallest_keys(
    context: &TaskContext<'_>,
    shards: &[ShardSelection<'_>],
    limit: usize,
) -> Result<Vec<Hit>> {
    let step = context.start_step();
    let (mut hits, mut scanned_row_count) = (Vec::new(), 0);
    for shard in shards {
        if shard.filter.is_none() {
            reserve_keys(context, shard, limit.saturating_sub(hits.len()))?;
        }
        let (rows, is_live) = (context.get_shard_rows(shard.view), &|address| {
            shard.is_live(address)
        });
        let fragments = shard.matcher.iterate_fragments_by_key()?;
        let selection = FirstMatches {
            limit,
            max_key: None,
            is_live,
        };
        scanned_row_count +=
            add_smallest_keys(rows, fragments, selection, &mut hits, |round, selection| {
                shard.matcher.find_first_matches(round, selection)
            })?;
    }
    context.finish_step(step, "key_order", || StepCounts {
        scanned_row_count,
        ..StepCounts::from_rows(hits.len())
    });
    Ok(hits)
}

/// Reserves the keys of the first fragments with up to `row_count` rows in total. Without a filter all
/// of them become hits, so a list that cannot fit is refused before it reads anything.
fn reserve_keys(
    context: &TaskContext<'_>,
    shard: &ShardSelection<'_>,
    row_count: usize,
) -> Result<()> {
    let (schema, mut remaining_count) = (context.snapshot.schema(), row_count as u64);
    let key_sizes = shard
        .matcher
        .iterate_fragments_by_key()?
        .map_while(|fragment| {
            let live_row_count = fragment.count_live_rows();
            remaining_count = remaining_count.checked_sub(live_row_count.max(1))?;
            let key_bytes = sum_column_bytes(schema, &fragment.column_bytes, &[&schema.key]);
            // The keys of deleted rows may be the long ones.
            Some(if fragment.deletions.is_some() {
                0
            } else {
                key_bytes
            })
        });
    memory::try_grow(key_sizes.sum())
}
