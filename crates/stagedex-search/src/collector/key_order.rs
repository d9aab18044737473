//! Finds the rows with the smallest keys among some rows of a shard.

use std::sync::Arc;

use stagedex_core::{Fragment, FragmentSlice, Key, Result, RowAddress};
use stagedex_index::{Hit, KeyColumnBuilder, scan_in_parallel};
use stagedex_scalar::{FirstMatches, RowSet};

use super::row_collector::ShardRows;
use crate::hit_list::keep_lowest_hits;
use crate::row_slices::cover_matches;

/// Each round reads twice as many fragments as the last, up to this many.
const MAX_ROUND_FRAGMENT_COUNT: usize = 256;
const KEY_NANOSECONDS: f64 = 5.0;

/// Returns the `limit` of `rows` with the smallest keys, in order. All of `rows` are live.
pub(super) fn find_smallest_keys(
    shard: ShardRows<'_>,
    rows: &RowSet,
    limit: usize,
) -> Result<Vec<Hit>> {
    let (scope, mut hits) = (&shard.view.filter_scope, Vec::new());
    if limit == 0 {
        return Ok(hits);
    }
    let positions = scope.sort_fragments_by_key(rows).into_iter();
    let fragments = positions.map(|position| &shard.view.fragments.fragments()[position]);
    let selection = FirstMatches {
        limit,
        max_key: None,
        is_live: &|_| true,
    };
    add_smallest_keys(
        shard,
        fragments,
        selection,
        &mut hits,
        |round, selection| {
            let mut matches = RowSet::default();
            for fragment in round {
                shard.cache.check_cancellation()?;
                if let Some(offsets) = rows.get_offsets(fragment.id) {
                    matches.insert_offsets(
                        fragment.id,
                        selection.narrow_offsets(fragment, offsets, scope, shard.cache),
                    );
                }
            }
            Ok(matches)
        },
    )?;
    Ok(hits)
}

/// Adds the rows of `selection` to `hits`. It visits `fragments`, which ascend by the lower bound of
/// their keys, until that exceeds the last of `hits`. Returns the number of keys that it read.
pub(crate) fn add_smallest_keys<'a>(
    shard: ShardRows<'_>,
    mut fragments: impl Iterator<Item = &'a Arc<Fragment>>,
    selection: FirstMatches<'_>,
    hits: &mut Vec<Hit>,
    find_matches: impl Fn(&[&Arc<Fragment>], FirstMatches<'_>) -> Result<RowSet>,
) -> Result<u64> {
    let FirstMatches { limit, is_live, .. } = selection;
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
            is_live,
        };
        let matches = find_matches(&round, selection)?;
        let slices = cover_matches(&round, Some(&matches));
        key_count += slices
            .iter()
            .map(|slice| slice.offsets.len() as u64)
            .sum::<u64>();
        let is_selected = |address| matches.contains(address) && is_live(address);
        let estimate = |slice: &FragmentSlice| slice.offsets.len() as f64 * KEY_NANOSECONDS;
        let scan_chunk =
            |slices: &[_]| scan_keys(shard, slices, &is_selected, limit, max_key.clone());
        hits.extend(
            scan_in_parallel(&slices, shard.thread_count, estimate, scan_chunk)?
                .into_iter()
                .flatten(),
        );
        keep_lowest_hits(hits, limit);
    }
}

/// Returns at least the `limit` selected rows of `slices` with the smallest keys up to `max_key`.
fn scan_keys(
    shard: ShardRows<'_>,
    slices: &[FragmentSlice],
    is_selected: &dyn Fn(RowAddress) -> bool,
    limit: usize,
    mut max_key: Option<Key>,
) -> Result<Vec<Hit>> {
    let (mut hits, columns) = (Vec::new(), [shard.schema.key.as_str()]);
    shard.rows.scan_rows(slices, &columns, &mut |batch| {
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
