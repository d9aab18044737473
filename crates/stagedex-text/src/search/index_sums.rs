//! Finds the rows with the highest sums of their scores in several indexes.
//!
//! Each index orders its documents differently, so their lists cannot be read together. Instead:
//!
//! 1. The best rows of each index, scored in all others, give a sum that a hit must reach.
//! 2. That sum is divided among the indexes. A row that reaches it reaches its share in at least one,
//!    so each index lists the rows with its share, and the others score them.

use std::ops::Range;
use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use stagedex_core::Result;
use stagedex_index::Hit;

use super::merge::ROUNDING_FACTOR;
use super::request::{TextRequest, TextResult, keep_best_hits};
use super::row_subset::RowSubset;

/// Bounds the memory of step 2, which splits a range of addresses in which an index lists this many rows.
pub(super) const MAX_LISTED_COUNT: usize = 1 << 16;
const SPLIT_RANGE_COUNT: usize = 8;

/// Searches all segments of the index at a position of `requests`.
pub type SearchIndex<'a> = &'a dyn Fn(usize, &TextRequest) -> Result<Vec<TextResult>>;

/// `requests` has one request for each index, with exact statistics and the same limit. The hits are
/// by descending sum, then key, then address.
pub fn find_best_sums(requests: &[TextRequest], search_index: SearchIndex<'_>) -> Result<Vec<Hit>> {
    let (limit, search) = (
        requests[0].limit,
        SumSearch {
            requests,
            search_index,
        },
    );
    let lists = (0..requests.len()).map(|index| search.list_hits(index, limit, 0.0, None));
    let lists = lists.collect::<Result<Vec<_>>>()?;
    // For each index, a bound on the score of a row that it did not list.
    let max_scores = Vec::from_iter(lists.iter().map(|hits| get_last_score(hits, limit)));
    if lists.iter().filter(|hits| !hits.is_empty()).count() <= 1 {
        return Ok(lists.into_iter().flatten().collect());
    }
    let mut best = search.sum_scores(lists, |index| max_scores[index] > 0.0)?;
    let scored_addresses: HashSet<_> = best.iter().map(|hit| hit.address).collect();
    keep_best_hits(&mut best, limit);
    let min_sum = get_last_score(&best, limit) / ROUNDING_FACTOR;
    let max_sum: f64 = max_scores.iter().sum();
    let mut ranges = Vec::from_iter((max_sum > min_sum).then_some(0..u64::MAX));
    'ranges: while let Some(range) = ranges.pop() {
        let share = get_last_score(&best, limit) / ROUNDING_FACTOR / max_sum;
        let mut lists = vec![Vec::new(); requests.len()];
        for (index, &max_score) in max_scores.iter().enumerate().filter(|(_, it)| **it > 0.0) {
            let (min_score, rows) = (max_score * share, RowSubset(vec![range.clone()]));
            lists[index] = search.list_hits(index, MAX_LISTED_COUNT, min_score, Some(rows))?;
            if lists[index].len() == MAX_LISTED_COUNT {
                ranges.extend(split_range(range, &lists[index]));
                continue 'ranges;
            }
            lists[index].retain(|hit| !scored_addresses.contains(&hit.address));
        }
        best.extend(search.sum_scores(lists, |index| max_scores[index] > 0.0)?);
        keep_best_hits(&mut best, limit);
    }
    Ok(best)
}

/// Returns the score of rank `limit` among the sorted `hits`, or 0 if there are fewer.
fn get_last_score(hits: &[Hit], limit: usize) -> f64 {
    hits.get(limit - 1).map_or(0.0, |hit| hit.value)
}

/// Splits `range` into ranges with equal numbers of `hits`.
fn split_range(range: Range<u64>, hits: &[Hit]) -> Vec<Range<u64>> {
    let mut addresses = Vec::from_iter(hits.iter().map(|hit| hit.address.0));
    addresses.sort_unstable();
    let inner_bounds = addresses
        .into_iter()
        .step_by(hits.len() / SPLIT_RANGE_COUNT)
        .skip(1);
    let bounds = Vec::from_iter(
        [range.start]
            .into_iter()
            .chain(inner_bounds)
            .chain([range.end]),
    );
    bounds
        .array_windows()
        .map(|&[start, end]| start..end)
        .collect()
}

struct SumSearch<'a> {
    requests: &'a [TextRequest],
    search_index: SearchIndex<'a>,
}

impl SumSearch<'_> {
    /// Returns the best `limit` of `rows` that have at least `min_score` in one index.
    fn list_hits(
        &self,
        index: usize,
        limit: usize,
        min_score: f64,
        rows: Option<RowSubset>,
    ) -> Result<Vec<Hit>> {
        let request = TextRequest {
            limit,
            min_score: min_score as f32,
            rows: rows.map(Arc::new),
            ..self.requests[index].clone()
        };
        let results = (self.search_index)(index, &request)?.into_iter();
        let mut hits = results.flat_map(|it| it.hits).map(|it| it.hit).collect();
        keep_best_hits(&mut hits, limit);
        Ok(hits)
    }

    /// Returns each row of `lists`, which has the hits of each index, with its sum. An index scores the
    /// rows that only others list if it `has_unlisted_matches`.
    fn sum_scores(
        &self,
        lists: Vec<Vec<Hit>>,
        has_unlisted_matches: impl Fn(usize) -> bool,
    ) -> Result<Vec<Hit>> {
        let mut addresses = Vec::from_iter(lists.iter().flatten().map(|hit| hit.address));
        addresses.sort_unstable();
        addresses.dedup();
        let mut sums: HashMap<_, Hit> = HashMap::default();
        for (index, mut hits) in lists.into_iter().enumerate() {
            if hits.len() < addresses.len() && has_unlisted_matches(index) {
                let listed: HashSet<_> = hits.iter().map(|hit| hit.address).collect();
                let unlisted = addresses.iter().filter(|address| !listed.contains(address));
                let rows = RowSubset(unlisted.map(|it| it.0..it.0 + 1).collect());
                hits.extend(self.list_hits(index, rows.0.len(), 0.0, Some(rows))?);
            }
            for hit in hits {
                let entry = sums.entry(hit.address);
                entry
                    .and_modify(|sum| sum.value += hit.value)
                    .or_insert(hit);
            }
        }
        // Rows tie if their scores in the response do.
        let round_score = |hit: Hit| Hit {
            value: (hit.value as f32).into(),
            ..hit
        };
        Ok(sums.into_values().map(round_score).collect())
    }
}
