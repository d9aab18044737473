//! Merges the shards' candidates into the rows of a response.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use stagedex_core::{Metric, Result, RowAddress};
use stagedex_index::Hit;
use stagedex_text::TextRequest;
use stagedex_vector::{RepeatOptions, ShardEstimates};

use crate::plan::Plan;
use crate::text_ranking::{TextCandidates, TextRanking};

const RANK_OFFSET: f64 = 60.0;

/// The best rows of some shards. Addresses hold fragment ids.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Candidates {
    /// The nearest rows, or those with the smallest keys if nothing ranks the query.
    pub hits: Vec<Hit>,
    /// With the index of each shard, if a vector index was searched.
    pub estimates: Vec<(u32, ShardEstimates)>,
    pub text: TextCandidates,
}

/// A search that must run again, because the merged results of the shards do not decide the hits.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum RepeatedRequest {
    Vector(RepeatOptions),
    /// The request of each source, with exact statistics.
    Text(Vec<TextRequest>),
}

#[derive(Default)]
pub(crate) struct Ranking {
    hits: Vec<Hit>,
    text: TextCandidates,
    vector_options: RepeatOptions,
    pub repeated_request: Option<RepeatedRequest>,
}

impl Ranking {
    /// Takes the candidates of all shards. Returns the rows of the response, with the values that it
    /// shows, or `None` if [`Self::repeated_request`] must run first.
    pub fn merge_candidates(
        &mut self,
        plan: &Plan,
        shards: Vec<Candidates>,
    ) -> Result<Option<Vec<Hit>>> {
        let mut estimates = Vec::new();
        for candidates in shards {
            self.hits.extend(candidates.hits);
            estimates.extend(candidates.estimates);
            self.text.add_candidates(candidates.text);
        }
        if let Some(options) = self
            .vector_options
            .find_next(&estimates, plan.candidate_count)
        {
            self.hits.clear();
            self.vector_options = options.clone();
            self.repeated_request = Some(RepeatedRequest::Vector(options));
            return Ok(None);
        }
        let mut text_hits = None;
        if let Some(text) = &plan.text {
            match std::mem::take(&mut self.text).rank_rows(text, plan.candidate_count)? {
                TextRanking::Hits(hits) => text_hits = Some(hits),
                TextRanking::Repeat(requests) => {
                    self.repeated_request = Some(RepeatedRequest::Text(requests));
                    return Ok(None);
                }
            }
        }
        let mut hits = std::mem::take(&mut self.hits);
        keep_lowest_hits(&mut hits, plan.candidate_count);
        match (&plan.vector, text_hits) {
            (Some(_), Some(text_hits)) => hits = fuse_rankings([hits, text_hits]),
            (None, Some(text_hits)) => hits = text_hits,
            // Ranking by minus the inner product keeps small products apart.
            (Some(vector), None) if vector.metric == Metric::Dot => {
                hits.iter_mut().for_each(|hit| hit.value += 1.0);
            }
            (_, None) => {}
        }
        Ok(Some(
            hits.into_iter()
                .skip(plan.offset)
                .take(plan.limit)
                .collect(),
        ))
    }
}

/// Sorts `hits` by ascending value, then by key and address, and keeps the first `limit`.
pub(crate) fn keep_lowest_hits(hits: &mut Vec<Hit>, limit: usize) {
    hits.sort_by(|a, b| {
        let by_key = || (&a.key, a.address).cmp(&(&b.key, b.address));
        a.value.total_cmp(&b.value).then_with(by_key)
    });
    hits.truncate(limit);
}

pub(crate) fn list_sorted_addresses(hits: &[Hit]) -> Vec<RowAddress> {
    let mut addresses: Vec<_> = hits.iter().map(|hit| hit.address).collect();
    addresses.sort_unstable();
    addresses
}

/// Scores each row by the sum of `1 / (60 + rank)` over the rankings, with ranks from 1.
fn fuse_rankings(rankings: [Vec<Hit>; 2]) -> Vec<Hit> {
    let mut fused = BTreeMap::new();
    for ranking in rankings {
        for (rank, hit) in (1..).zip(ranking) {
            let entry = fused
                .entry(hit.address)
                .or_insert(Hit { value: 0.0, ..hit });
            entry.value += 1.0 / (RANK_OFFSET + f64::from(rank));
        }
    }
    let mut hits: Vec<_> = fused.into_values().collect();
    // Sums that are equal as fractions may differ in their last bits. Rows tie if their scores in the
    // response do.
    hits.iter_mut()
        .for_each(|hit| hit.value = -f64::from(hit.value as f32));
    keep_lowest_hits(&mut hits, usize::MAX);
    hits.iter_mut().for_each(|hit| hit.value = -hit.value);
    hits
}
