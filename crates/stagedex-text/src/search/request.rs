//! The inputs and the result of a search on one node.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use stagedex_core::{FileRef, FragmentId, Segment};
use stagedex_index::{Hit, RowFilter, SearchContext};

use super::bm25::RowMatches;
use super::deleted_rows::DeletedRows;
use super::index_sums::MAX_LISTED_COUNT;
use super::query::TextQuery;
use super::row_subset::RowSubset;
use super::statistics::TextStatistics;
use super::term_counts::TermCounts;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TextRequest {
    pub(super) query: TextQuery,
    pub(super) limit: usize,
    /// The greatest factor of a [`super::RowBoost`].
    pub(super) max_factor: f32,
    /// Those of the whole version, in a repeated request.
    pub(super) statistics: Option<TextStatistics>,
    /// Rows with a lower score are omitted. Like `rows`, it needs `statistics`, and stays on one node.
    #[serde(skip)]
    pub(super) min_score: f32,
    /// If it is set, other rows are omitted.
    #[serde(skip)]
    pub(super) rows: Option<Arc<RowSubset>>,
}

impl TextRequest {
    /// With a `limit` of 0, a search only collects statistics.
    pub fn new(query: TextQuery, limit: usize) -> Self {
        Self {
            query,
            limit,
            max_factor: 1.0,
            statistics: None,
            min_score: 0.0,
            rows: None,
        }
    }

    /// Each search for this request must get a [`super::RowBoost`] with factors up to `max_factor`.
    #[must_use]
    pub fn with_max_factor(self, max_factor: f32) -> Self {
        Self { max_factor, ..self }
    }

    pub fn query(&self) -> &TextQuery {
        &self.query
    }

    /// Returns a request with exact statistics. `results` must together cover every segment of the
    /// version.
    #[must_use]
    pub fn with_statistics(&self, results: &[TextResult], limit: usize) -> Self {
        Self {
            limit,
            statistics: Some(self.sum_counts(results)),
            ..self.clone()
        }
    }

    pub(super) fn sum_counts(&self, results: &[TextResult]) -> TextStatistics {
        let mut statistics = TextStatistics::new(&self.query);
        results
            .iter()
            .for_each(|result| statistics += &result.counts);
        statistics
    }

    /// Whether a search needs a segment of only the fragment `id`.
    pub fn needs_fragment(&self, id: FragmentId) -> bool {
        self.rows
            .as_ref()
            .is_none_or(|rows| rows.overlaps_fragment(id))
    }
}

/// A segment that was built with the definition that the query was created for.
#[derive(Clone, Copy)]
pub struct TextSegment<'a> {
    pub segment: &'a Segment,
    pub filter: &'a dyn RowFilter,
    /// Provides the files of `segment`.
    pub context: &'a dyn SearchContext,
    /// Whether this call adds the segment to the statistics. Exactly one call of a request must
    /// count each live row.
    pub is_counted: bool,
    /// Rows that the statistics omit. `filter` must reject them. It must be `None` for a segment of
    /// format 1, and unless `is_counted`.
    pub deleted_rows: Option<&'a dyn DeletedRows>,
}

impl<'a> TextSegment<'a> {
    pub(super) fn get_deleted_terms(&self) -> Option<&'a [Arc<TermCounts>]> {
        self.deleted_rows?.get_term_counts()
    }
}

/// The relation of a call's segments to the table version.
#[derive(Clone, Copy)]
pub enum TextScope<'a> {
    WholeVersion,
    /// `replicated_files` lists the replicated files of all segments of the index.
    Partial {
        replicated_files: &'a [FileRef],
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TextHit {
    pub segment_index: usize,
    pub hit: Hit,
    /// The inputs of the score. It is empty if the statistics were exact.
    pub matches: RowMatches,
    /// The row's boost, which the score includes.
    pub factor: f32,
}

/// Sorts `hits` by descending score, then key, then address, and keeps the first `limit`.
pub fn keep_best_hits(hits: &mut Vec<Hit>, limit: usize) {
    hits.sort_unstable_by(Hit::compare_descending);
    hits.truncate(limit);
}

/// Describes a search that used estimated statistics.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Estimate {
    pub statistics: TextStatistics,
    /// A row that the result omits has at most this estimated score, or else `limit` rows with smaller keys
    /// have at least its score under any statistics.
    pub max_omitted_score: f32,
    /// For each clause, whether an omitted row may match it.
    pub has_clauses: Vec<bool>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TextResult {
    /// The exact statistics of the counted segments, unless the request had statistics.
    pub(super) counts: TextStatistics,
    pub(super) hits: Vec<TextHit>,
    pub(super) estimate: Option<Estimate>,
}

impl TextResult {
    /// Returns each hit with the index of its segment.
    pub fn iterate_hits_mut(&mut self) -> impl Iterator<Item = (usize, &mut Hit)> {
        self.hits
            .iter_mut()
            .map(|hit| (hit.segment_index, &mut hit.hit))
    }
}

pub struct TextCost {
    pub cpu_time: Duration,
    pub memory_bytes: u64,
}

/// Estimates the cost of searching `row_count` loaded rows for words of ordinary frequencies.
pub fn estimate_text_cost(request: &TextRequest, row_count: u64) -> TextCost {
    let list_count = request.query.count_lookups() as u64;
    let limit = request.limit as u64;
    TextCost {
        cpu_time: Duration::from_nanos(
            10_000 + limit * list_count * 500 + row_count * list_count * list_count.min(250) / 1000,
        ),
        memory_bytes: (3 << 20) + list_count * 4096 + limit * 512,
    }
}

/// Like [`estimate_text_cost`], for the share of one index in a search for the best sums of several.
pub fn estimate_sum_cost(request: &TextRequest, row_count: u64) -> TextCost {
    let cost = estimate_text_cost(request, row_count);
    TextCost {
        cpu_time: 4 * cost.cpu_time + Duration::from_nanos(2 * row_count),
        memory_bytes: cost.memory_bytes + row_count.min(MAX_LISTED_COUNT as u64) * 512,
    }
}
