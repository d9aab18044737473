//! Searches the segments of formats 1 and 2 among those of one shard.

mod centroid_queue;
pub mod cost;
mod group_search;
mod open_segment;
mod partition_order;
mod pool;
mod prepared_query;
mod priority_queue;
mod probe_rule;
mod ranking;
mod refine;
mod router;
pub mod row_positions;
mod scanner;
mod sublist_queue;

use std::cmp::Reverse;

use stagedex_core::{Metric, Result};

use self::open_segment::OpenSegment;
use self::ranking::ListRanking;
use super::calibration::Calibration;
use super::directory::{MODEL_FILE_INDEX, SegmentMetadata};
use crate::search::ranking::Ranking;
use crate::search::request::VectorQuery;

/// Adds the nearest selected rows of those segments to `ranking`.
pub fn search_segments(query: &VectorQuery, ranking: &mut Ranking<'_>) -> Result<()> {
    let (mut segments, context) = (Vec::new(), ranking.context);
    for (index, searched) in ranking.scope.segments.iter().enumerate() {
        if let Some(metadata) = searched.metadata.legacy
            && searched.rows.count_candidates() != Some(0)
        {
            segments.extend(OpenSegment::open(
                index,
                searched.segment,
                metadata,
                searched.rows,
                context,
            )?);
        }
    }
    let mut ranking = ListRanking::new(ranking);
    // The hits of the largest segment bound the search of the others most tightly.
    segments.sort_by_key(|segment| Reverse(segment.directory.row_count));
    let is_unmeasured = |segment: &OpenSegment<'_>| {
        query.nprobes.is_none() && segment.metadata.has_unmeasured_tails()
    };
    let mut searched = Vec::with_capacity(segments.len());
    while !segments.is_empty() {
        let (first, start) = (segments.remove(0), searched.len());
        let model_file = &first.segment.files[MODEL_FILE_INDEX];
        let (calibration, is_group_unmeasured) =
            (first.metadata.calibration, is_unmeasured(&first));
        searched.push(first);
        searched.extend(segments.extract_if(.., |other| {
            other.segment.files[MODEL_FILE_INDEX] == *model_file
                && is_unmeasured(other) == is_group_unmeasured
                && can_use_calibration(&other.metadata, &calibration)
        }));
        if ranking.needs_exact_search {
            continue;
        }
        if is_group_unmeasured {
            group_search::search_unmeasured_group(
                query,
                &searched[start..],
                &mut ranking,
                context,
            )?;
        } else {
            // A family that a small segment has measured can have rows in this group too.
            let min_tail_error = (searched.iter().chain(&segments))
                .filter(|it| is_unmeasured(it) && it.segment.files[MODEL_FILE_INDEX] == *model_file)
                .filter(|it| can_use_calibration(&it.metadata, &calibration))
                .map(|it| it.metadata.query_statistics.tail_error)
                .fold(0.0, f32::max);
            let group = &searched[start..];
            group_search::search_group(query, group, min_tail_error, &mut ranking, context)?;
        }
    }
    group_search::search_hit_partitions(query, &searched, &mut ranking, context)?;
    if ranking.needs_exact_search {
        ranking.search_exactly(&searched)?;
    }
    Ok(())
}

/// Returns whether a segment is searched with `calibration`, that of a larger one of its model. One
/// without a measurement of its own is, because it may have been built before that existed. Under
/// dot it is short and searched exhaustively, because there the probing rule does not follow drift.
fn can_use_calibration(metadata: &SegmentMetadata, calibration: &Calibration) -> bool {
    metadata.calibration.parameters == calibration.parameters
        || metadata.calibration.recall.is_none() && metadata.metric != Metric::Dot
}
