//! The search of all segments of one node: first their statistics, then their best rows.

use std::sync::Arc;

use foldhash::HashSet;
use stagedex_core::{FileRef, Result};
use stagedex_index::SearchContext;

use super::bm25::Weights;
use super::boost::RowBoost;
use super::merge::choose_hit_count;
use super::part_search::PartSearch;
use super::part_set::PartSet;
use super::request::{Estimate, TextRequest, TextResult, TextScope, TextSegment};
use super::row_subset::SubsetFilter;
use super::statistics::TextStatistics;
use crate::format::frequency_table::FrequencyTable;

/// Searches `segments`. `context` provides the replicated files, the cache of deleted documents and
/// the cancellation signal.
pub fn search_text(
    request: &TextRequest,
    segments: &[TextSegment<'_>],
    scope: TextScope<'_>,
    boost: Option<&dyn RowBoost>,
    context: &dyn SearchContext,
) -> Result<TextResult> {
    let query = &request.query;
    if query.terms.is_empty() {
        return Ok(TextResult::default());
    }
    let filters = request.rows.iter().flat_map(|subset| {
        segments
            .iter()
            .map(|&segment| SubsetFilter { subset, segment })
    });
    let filters = Vec::from_iter(filters);
    let restricted = Vec::from_iter(filters.iter().map(|filter| TextSegment {
        filter,
        ..filter.segment
    }));
    let segments = if request.rows.is_some() {
        &restricted
    } else {
        segments
    };
    let parts = PartSet::open(query, segments)?;
    let payloads = parts.find_loaded_payloads();
    let loaded_parts = parts.open_loaded_parts(&payloads);
    let [counts, mut statistics] = match &request.statistics {
        Some(exact) => [TextStatistics::default(), exact.clone()],
        None => parts.collect_statistics(&loaded_parts, context)?,
    };
    if request.limit == 0 {
        return Ok(TextResult {
            counts,
            ..TextResult::default()
        });
    }
    let (mut match_counts, mut hit_count) = (None, None);
    if let (TextScope::Partial { replicated_files }, None) = (scope, &request.statistics) {
        match_counts = Some(statistics.bound_match_counts(query));
        let tables = find_remote_tables(replicated_files, segments, context);
        let total =
            statistics.estimate_total(query, &Vec::from_iter(tables.iter().map(Arc::as_ref)));
        hit_count = Some(choose_hit_count(request, &statistics, &total));
        statistics = total;
    }
    let weights = Weights::new(query, &statistics)?;
    let mut search = PartSearch::new(request, &weights, hit_count, boost, context);
    parts.visit_parts(&loaded_parts, |parts| search.search_parts(parts))?;
    // This also reports a failed test of a filter.
    context.check_cancellation()?;
    let (hits, max_omitted_score) = search.finish_search();
    let estimate = match_counts.map(|mut counts| {
        for clause_match in hits.iter().flat_map(|hit| &hit.matches) {
            let count = &mut counts[clause_match.clause_index as usize];
            *count = count.saturating_sub(1);
        }
        Estimate {
            statistics,
            max_omitted_score,
            has_clauses: counts.iter().map(|&count| count > 0).collect(),
        }
    });
    Ok(TextResult {
        counts,
        hits,
        estimate,
    })
}

/// Returns those of `files` that are loaded and belong to none of `segments`.
fn find_remote_tables(
    files: &[FileRef],
    segments: &[TextSegment<'_>],
    context: &dyn SearchContext,
) -> Vec<Arc<FrequencyTable>> {
    let last_files = segments
        .iter()
        .filter_map(|segment| segment.segment.files.last());
    let local_paths: HashSet<_> = last_files.map(|file| &file.path).collect();
    let remote_files = files
        .iter()
        .filter(|file| !local_paths.contains(&file.path));
    remote_files
        .filter_map(|file| context.find_open_file(file))
        .collect()
}
