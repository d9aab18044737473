//! Searches all segments of an index that one shard has, in one blocking call.
//!
//! The segments of one model are searched together. [`probing`] chooses their lists and leaves,
//! [`scan`] bounds the distances of those rows, [`rescore`] estimates the candidates from their
//! records, [`refine`] reads the 8-bit codes of the best, and [`ranking`] orders the hits.

mod anchors;
mod appended_rows;
mod band_model;
pub mod code_filter;
pub mod copies;
pub mod cost;
pub mod exact;
mod excluded_rows;
pub mod keys;
mod leaf_queue;
mod near_partitions;
mod open_segment;
pub mod partition_order;
mod pool;
pub mod prepared_query;
mod probing;
mod query_class;
pub mod query_vector;
pub mod ranking;
mod refine;
pub mod request;
mod rescore;
pub mod round_trips;
mod rounds;
mod scan;
pub mod scanned_hits;
mod search_width;
mod selected_count;
mod selected_rows;
mod smallest_items;
mod smallest_values;
mod stopping_rule;
pub mod uncertainty;
mod wide_lists;

use std::cmp::Reverse;

use stagedex_core::{Result, Segment};
use stagedex_index::{SearchContext, get_file_key};

pub use self::anchors::{Anchors, score_list_leaves};
use self::open_segment::OpenSegment;
use self::partition_order::PartitionOrder;
use self::prepared_query::PreparedQuery;
pub use self::probing::OUTLIER_QUERY_WIDENING;
use self::ranking::Ranking;
use self::request::{SearchResult, SearchScope, SearchedSegment, VectorQuery, check_query};
pub use self::search_width::MIN_SCANNED_ROW_COUNT;
use crate::legacy;
use crate::metadata::SegmentMetadata;
use crate::model::VectorModel;
use crate::route::Route;
use crate::segment_files::MODEL_FILE_INDEX;

/// A scan reads this many original vectors in at most half the time that a search takes for one.
const SCANNED_ROWS_PER_EXACT_ROW: f64 = 32.0;
/// A search may always read this many original vectors, and this many more for each hit.
const MIN_EXACT_ROW_COUNT: usize = 4096;
const MIN_EXACT_ROWS_PER_HIT: usize = 4;

/// Returns the nearest selected rows of all segments of `scope`. They do not depend on what the
/// cache holds.
pub fn search_segments(
    query: &VectorQuery,
    scope: &SearchScope<'_>,
    context: &dyn SearchContext,
) -> Result<SearchResult> {
    search_with_limit(query, scope, context, u64::MAX)
}

/// Like [`search_segments`], but abandons the search once a scan of the selected rows is faster. That is so if
/// the codes cannot tell most rows apart, as for the zero vector among rows of one length.
pub fn search_unless_scan_is_faster(
    query: &VectorQuery,
    scope: &SearchScope<'_>,
    context: &dyn SearchContext,
) -> Result<SearchResult> {
    let count_rows =
        |it: &SearchedSegment<'_>| it.rows.selectivity() * it.metadata.row_count as f64;
    let row_count: f64 = scope.segments.iter().map(count_rows).sum();
    let min_count = MIN_EXACT_ROW_COUNT + MIN_EXACT_ROWS_PER_HIT * query.limit;
    let max_count = min_count as u64 + (row_count / SCANNED_ROWS_PER_EXACT_ROW) as u64;
    search_with_limit(query, scope, context, max_count)
}

/// Abandons a search that needs over `max_exact_row_count` original vectors.
fn search_with_limit(
    query: &VectorQuery,
    scope: &SearchScope<'_>,
    context: &dyn SearchContext,
    max_exact_row_count: u64,
) -> Result<SearchResult> {
    for searched in scope.segments {
        check_query(query, searched.metadata.metric, searched.metadata.dimension)?;
    }
    let Some(first) = scope.segments.first().filter(|_| query.limit > 0) else {
        return Ok(SearchResult::default());
    };
    let mut ranking = Ranking::new(query, scope, first.metadata.metric, context);
    ranking.max_exact_row_count = max_exact_row_count;
    match rank_segments(query, &mut ranking) {
        _ if ranking.is_abandoned => Ok(SearchResult {
            is_abandoned: true,
            statistics: ranking.statistics,
            ..SearchResult::default()
        }),
        result => result,
    }
}

fn rank_segments(query: &VectorQuery, ranking: &mut Ranking<'_>) -> Result<SearchResult> {
    let (scope, context) = (ranking.scope, ranking.context);
    legacy::search_segments(query, ranking)?;

    let mut segments = Vec::with_capacity(scope.segments.len());
    for (index, searched) in scope.segments.iter().enumerate() {
        if !searched.metadata.is_legacy() {
            segments.extend(OpenSegment::open(index, searched, context)?);
        }
    }
    // The hits of the largest segment bound the search of the others most tightly.
    segments.sort_by_key(|segment| Reverse(segment.metadata.row_count));
    while let Some(largest) = segments.first() {
        let model_file = &largest.segment.files[MODEL_FILE_INDEX];
        let has_model =
            |it: &mut OpenSegment<'_>| it.segment.files[MODEL_FILE_INDEX] == *model_file;
        probing::search_model(
            query,
            &Vec::from_iter(segments.extract_if(.., has_model)),
            ranking,
        )?;
    }
    ranking.finish()
}

/// Returns the route of `query` through the model of `segment`. It reads no file, and returns `None`
/// if the model is not loaded or the query is invalid.
pub fn compute_route(
    query: &VectorQuery,
    segment: &Segment,
    metadata: &SegmentMetadata,
    is_filtered: bool,
    context: &dyn SearchContext,
) -> Option<Route> {
    let model_file = segment.files.get(MODEL_FILE_INDEX)?;
    let model = &context.find_open_file::<VectorModel>(model_file)?;
    check_query(query, model.metric(), model.header.transform.dimension()).ok()?;
    let (prepared, first_length) = (
        &PreparedQuery::new(model, &query.vector),
        search_width::get_first_route_length(metadata),
    );
    let mut order = PartitionOrder::new(prepared, first_length, Vec::new());
    order.get_nearest(search_width::choose_route_length(
        query,
        metadata,
        is_filtered,
    ));
    Some(Route {
        model_key: get_file_key(model_file),
        first_length,
        partitions: order.into_partitions(),
    })
}
