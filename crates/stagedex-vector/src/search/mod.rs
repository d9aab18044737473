//! Searches all segments of an index that one node holds, in one blocking call.

mod centroid_queue;
mod cost;
mod exact;
mod group_search;
mod open_segment;
mod packed_partitions;
mod partition_order;
mod pool;
mod prepared_query;
mod priority_queue;
mod probe_rule;
mod ranking;
mod refine;
mod request;
mod route;
mod router;
mod row_positions;
mod scanner;
mod sublist_queue;
mod survey;
mod uncertainty;

use std::cmp::Reverse;

use stagedex_core::{Metric, Result};
use stagedex_index::SearchContext;

use self::open_segment::OpenSegment;
use self::ranking::Ranking;
pub(crate) use self::ranking::is_small_product_imprecise;
use crate::calibration::Calibration;
use crate::directory::{MODEL_FILE_INDEX, SegmentMetadata};

pub use cost::{SearchCost, estimate_exact_nanoseconds, estimate_search_cost};
pub use exact::ExactSearch;
pub use request::{
    SearchResult, SearchScope, SearchStatistics, SearchedSegment, SegmentRows, VectorQuery,
    check_query,
};
pub use route::Route;
pub use row_positions::RowPositions;
pub use uncertainty::{RepeatOptions, ShardEstimates};

pub(crate) use open_segment::OpenFile;
pub(crate) use prepared_query::{Estimate, PreparedQuery};
pub(crate) use probe_rule::{Cluster, MARGIN_WEIGHT, ProbeRule, compute_excess, compute_score};
pub(crate) use refine::measure_tail_error;
pub(crate) use survey::{ListSize, Survey, SurveyedRow, Surveyor};
pub(crate) use uncertainty::{ValueEstimate, is_order_uncertain};

/// Returns the nearest selected rows of all segments of `scope`.
pub fn search_segments(
    query: &VectorQuery,
    scope: &SearchScope<'_>,
    context: &dyn SearchContext,
) -> Result<SearchResult> {
    let mut segments = Vec::with_capacity(scope.segments.len());
    for (index, &searched) in scope.segments.iter().enumerate() {
        let SearchedSegment {
            segment,
            metadata,
            rows,
        } = searched;
        check_query(query, metadata.metric, metadata.dimension)?;
        if query.limit > 0 && rows.count_candidates() != Some(0) {
            segments.extend(OpenSegment::open(index, segment, metadata, rows, context)?);
        }
    }
    for segment in &mut segments {
        segment.uses_prefilter = !query.is_repeatable;
    }
    let Some(first) = segments.first() else {
        return Ok(SearchResult::default());
    };
    let mut ranking = Ranking::new(query, scope, first.metadata.metric, context);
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
    ranking.finish()
}

/// Returns whether a segment is searched with `calibration`, that of a larger one of its model. One
/// without a measurement of its own is, because it may have been built before that existed. Under
/// dot it is short and searched exhaustively, because there the probing rule does not follow drift.
fn can_use_calibration(metadata: &SegmentMetadata, calibration: &Calibration) -> bool {
    metadata.calibration.parameters == calibration.parameters
        || metadata.calibration.recall.is_none() && metadata.metric != Metric::Dot
}
