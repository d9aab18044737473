//! Lists the selected rows with the smallest keys, for a query that ranks nothing.

use stagedex_core::Result;
use stagedex_index::Hit;
use stagedex_scalar::FirstMatches;

use super::selection::ShardSelection;
use super::task_context::{StepCounts, TaskContext};
use crate::collector::add_smallest_keys;

pub(super) fn list_smallest_keys(
    context: &TaskContext<'_>,
    shards: &[ShardSelection<'_>],
    limit: usize,
) -> Result<Vec<Hit>> {
    let step = context.start_step();
    let (mut hits, mut scanned_row_count) = (Vec::new(), 0);
    for shard in shards {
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
