//! Lists the selected rows with the smallest keys, for a query that ranks nothing.

use std::sync::Arc;

use stagedex_core::{Fragment, FragmentSlice, Key, Result, RowAddress};
use stagedex_index::{Hit, KeyColumnBuilder, RowSource, scan_in_parallel};
use stagedex_scalar::FirstMatches;

use super::selection::{ShardSelection, cover_matches};
use super::task_context::{StepCounts, TaskContext};
use crate::plan::Plan;
use crate::ranking::keep_lowest_hits;

/// Each round reads twice as many fragments as the last, up to this many.
const MAX_ROUND_FRAGMENT_COUNT: usize = 256;
const KEY_NANOSECONDS: f64 = 5.0;

pub(super) fn list_smallest_keys(
    context: &TaskContext<'_>,
    shards: &[ShardSelection<'_>],
    plan: &Plan,
) -> Result<Vec<Hit>> {
    let step = context.start_step();
    let (mut hits, mut scanned_row_count) = (Vec::new(), 0);
    for shard in shards {
        scanned_row_count += add_shard_keys(context, shard, plan, &mut hits)?;
    }
    context.finish_step(step, "key_order", || StepCounts {
        scanned_row_count,
        ..StepCounts::from_rows(hits.len())
    });
    Ok(hits)
}

/// Visits fragments by ascending lower bound of their keys, until that exceeds the last of `hits`.
/// Returns the number of keys that it read.
fn add_shard_keys(
    context: &TaskContext<'_>,
    shard: &ShardSelection<'_>,
    plan: &Plan,
    hits: &mut Vec<Hit>,
) -> Result<u64> {
    let limit = plan.candidate_count;
    let mut fragments = shard.matcher.iterate_fragments_by_key()?;
    let (mut round_length, mut key_count) = (1, 0);
    loop {
        let max_key = hits.get(limit - 1).map(|hit| hit.key.clone());
        let may_have_hit = |fragment: &&Arc<Fragment>| match (&fragment.key_range, &max_key) {
            (Some((min_key, _)), Some(max_key)) => min_key <= max_key,
            _ => true,
        };
        let round: Vec<_> = fragments
            .by_ref()
            .take(round_length)
            .take_while(may_have_hit)
            .collect();
        if round.is_empty() {
            return Ok(key_count);
        }
        round_length = MAX_ROUND_FRAGMENT_COUNT.min(2 * round_length);
        let selection = FirstMatches {
            limit,
            max_key: max_key.as_ref(),
            is_live: &|address| shard.is_live(address),
        };
        let matches = shard.matcher.find_first_matches(&round, selection)?;
        let slices = cover_matches(&round, Some(&matches));
        key_count += slices
            .iter()
            .map(|slice| slice.offsets.len() as u64)
            .sum::<u64>();
        let is_selected = |address| matches.contains(address) && shard.is_live(address);
        let estimate = |slice: &FragmentSlice| slice.offsets.len() as f64 * KEY_NANOSECONDS;
        let scan_chunk =
            |slices: &[_]| scan_keys(context, slices, &is_selected, limit, max_key.clone());
        hits.extend(
            scan_in_parallel(&slices, context.thread_count, estimate, scan_chunk)?
                .into_iter()
                .flatten(),
        );
        keep_lowest_hits(hits, limit);
    }
}

/// Returns at least the `limit` selected rows of `slices` with the smallest keys up to `max_key`.
fn scan_keys(
    context: &TaskContext<'_>,
    slices: &[FragmentSlice],
    is_selected: &dyn Fn(RowAddress) -> bool,
    limit: usize,
    mut max_key: Option<Key>,
) -> Result<Vec<Hit>> {
    let (mut hits, columns) = (Vec::new(), [context.snapshot.schema().key.as_str()]);
    context
        .scanned_rows
        .scan_rows(slices, &columns, &mut |batch| {
            let mut keys = KeyColumnBuilder::default();
            keys.extend_from_array(&batch.columns[0])?;
            let keys = keys.build();
            for (row, &address) in batch.addresses.iter().enumerate() {
                let key = keys.get_key(row);
                if max_key.as_ref().is_none_or(|max_key| key <= *max_key) && is_selected(address) {
                    hits.push(Hit {
                        address,
                        key,
                        value: 0.0,
                    });
                    if hits.len() == 2 * limit {
                        keep_lowest_hits(&mut hits, limit);
                        max_key = hits.last().map(|hit| hit.key.clone());
                    }
                }
            }
            Ok(())
        })?;
    Ok(hits)
}
