//! Merges the shards' candidates into the rows of a response.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use foldhash::HashMap;
use serde::{Deserialize, Serialize};
use stagedex_core::{Error, Metric, Result, RowAddress, record_steps};
use stagedex_index::Hit;
use stagedex_text::TextRequest;
use stagedex_vector::{CodeFilter, HitCode, RepeatOptions, ShardEstimates, tie_scanned_copies};

use crate::collector::Collected;
use crate::copy_lookup::CopyLookup;
use crate::hit_list::{keep_lowest_hits, list_sorted_addresses};
use crate::plan::{Plan, SourcePlan};
use crate::snapshot::Snapshot;
use crate::text_ranking::{TextCandidates, TextRanking};

const RANK_OFFSET: f64 = 60.0;
/// The work to sort or fuse one hit.
const HIT_STEP_COUNT: usize = 64;

/// The best rows of some shards. Addresses hold fragment ids.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Candidates {
    /// The nearest rows. Without a vector and text, those with the greatest boosts and then smallest keys.
    pub hits: Vec<Hit>,
    /// With the index of each shard, if a vector index was searched.
    pub estimates: Vec<(u32, ShardEstimates)>,
    /// Those of `hits` that may have a copy which a shard missed.
    pub hit_codes: Vec<(RowAddress, HitCode)>,
    /// Some of those of [`CopyLookup::filter_keys`].
    pub code_filters: Vec<(u128, Arc<CodeFilter>)>,
    pub text: TextCandidates,
    pub collected: Collected,
    /// The boosts of the hits of both rankings, if the query has a vector.
    pub factors: Vec<(RowAddress, f32)>,
}

/// A search that must follow, because the merged results of the shards do not decide the response.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum RepeatedRequest {
    Vector(RepeatOptions),
    Copies(CopyLookup),
    /// The request of each source, with exact statistics.
    Text(Vec<TextRequest>),
    /// The collectors of a query with a vector need its nearest rows, here in ascending order.
    Collect(Vec<RowAddress>),
}

impl RepeatedRequest {
    /// Returns `None` for all shards.
    pub fn get_shards(&self) -> Option<&[u32]> {
        match self {
            Self::Vector(options) => options.get_repeated_shards(),
            Self::Copies(lookup) => Some(&lookup.shard_indexes),
            Self::Text(_) | Self::Collect(_) => None,
        }
    }
}

#[derive(Default)]
pub(crate) struct Ranking {
    hits: Vec<Hit>,
    text: TextCandidates,
    text_hits: Option<Vec<Hit>>,
    factors: HashMap<RowAddress, f32>,
    /// Those of the hits whose copies were not looked up yet.
    hit_codes: HashMap<RowAddress, HitCode>,
    vector_options: RepeatOptions,
    /// Those of the shards that a repeated vector search omits.
    kept_estimates: Vec<(u32, ShardEstimates)>,
    /// It is finished once the hits are known.
    pub collected: Collected,
    pub repeated_request: Option<RepeatedRequest>,
}

impl Ranking {
    /// Takes the candidates of all shards. Returns the rows of the response, with the values that it
    /// shows, or `None` if [`Self::repeated_request`] must run first.
    pub fn merge_candidates(
        &mut self,
        snapshot: &Snapshot,
        plan: &Plan,
        mut shards: Vec<Candidates>,
    ) -> Result<Option<Vec<Hit>>> {
        let mut estimates = std::mem::take(&mut self.kept_estimates);
        if matches!(self.repeated_request, Some(RepeatedRequest::Copies(_))) {
            let known = BTreeSet::from_iter(self.hits.iter().map(|hit| hit.address));
            for candidates in &mut shards {
                candidates.hits.retain(|hit| !known.contains(&hit.address));
            }
        }
        for candidates in shards {
            self.hits.extend(candidates.hits);
            self.hit_codes.extend(candidates.hit_codes);
            self.factors.extend(candidates.factors);
            estimates.extend(candidates.estimates);
            self.collected.add_results(candidates.collected)?;
            self.text.add_candidates(candidates.text);
        }
        record_steps(self.hits.len() * HIT_STEP_COUNT)?;
        if let Some(options) = self
            .vector_options
            .find_next(&estimates, plan.source.candidate_count)
        {
            let is_kept = |index: u32| {
                let repeated = options.get_repeated_shards();
                repeated.is_some_and(|it| !it.contains(&index))
            };
            estimates.retain(|(index, _)| is_kept(*index));
            self.kept_estimates = estimates;
            // A shard's second search may rank by other values, so none of its first results stays.
            let is_row_kept = |address: RowAddress| {
                let index = snapshot.find_shard_index(address.fragment_id());
                index.is_some_and(is_kept)
            };
            // The hits beyond the limit depend on which shards shared a task.
            keep_lowest_hits(&mut self.hits, plan.source.candidate_count);
            self.hits.retain(|hit| is_row_kept(hit.address));
            self.hit_codes.retain(|&address, _| is_row_kept(address));
            self.vector_options = options.clone();
            self.repeated_request = Some(RepeatedRequest::Vector(options));
            return Ok(None);
        }
        let scanned_count: usize = estimates.iter().map(|it| it.1.scanned_hits.len()).sum();
        if scanned_count > 0 {
            record_steps((self.hits.len() + scanned_count) * HIT_STEP_COUNT)?;
            keep_lowest_hits(&mut self.hits, plan.source.candidate_count);
            let codes = tie_scanned_copies(&mut self.hits, &estimates, needs_ties(&plan.source));
            self.hit_codes.extend(codes);
        }
        if let Some(text) = plan.find_ranked_text().filter(|_| self.text_hits.is_none()) {
            match std::mem::take(&mut self.text).rank_rows(text, plan.source.candidate_count)? {
                TextRanking::Hits(hits) => self.text_hits = Some(hits),
                TextRanking::Repeat(requests) => {
                    self.repeated_request = Some(RepeatedRequest::Text(requests));
                    return Ok(None);
                }
            }
        }
        record_steps(self.hits.len() * HIT_STEP_COUNT)?;
        keep_lowest_hits(&mut self.hits, plan.source.candidate_count);
        if let Some((vector, max_distance)) =
            plan.source.vector.as_ref().zip(plan.source.max_distance)
        {
            self.hits
                .retain(|hit| get_distance(vector.metric, hit) <= max_distance);
        }
        record_steps(self.hits.len() * HIT_STEP_COUNT)?;
        let coded_hits = self.take_coded_hits();
        if !coded_hits.is_empty() {
            self.repeated_request = Some(RepeatedRequest::Copies(CopyLookup {
                hits: coded_hits,
                ..CopyLookup::default()
            }));
            return Ok(None);
        }
        if plan.source.vector.is_some()
            && !plan.collectors.is_empty()
            && !matches!(self.repeated_request, Some(RepeatedRequest::Collect(_)))
        {
            self.repeated_request =
                Some(RepeatedRequest::Collect(list_sorted_addresses(&self.hits)));
            return Ok(None);
        }
        self.finish_ranking(plan).map(Some)
    }

    /// Returns the hits whose copies must be looked up. A hit that ties with one of those is included, so
    /// that no shard returns it again.
    fn take_coded_hits(&mut self) -> Vec<(Hit, HitCode)> {
        let (codes, mut coded_hits) = (std::mem::take(&mut self.hit_codes), Vec::new());
        let get_code = |hit: &Hit| codes.get(&hit.address).copied();
        for ties in self.hits.chunk_by(|a, b| a.value == b.value) {
            if let Some(first_code) = ties.iter().find_map(get_code) {
                let add_code = |hit: &Hit| (hit.clone(), get_code(hit).unwrap_or(first_code));
                coded_hits.extend(ties.iter().map(add_code));
            }
        }
        coded_hits
    }

    fn finish_ranking(&mut self, plan: &Plan) -> Result<Vec<Hit>> {
        let mut hits = std::mem::take(&mut self.hits);
        let has_boosts = !plan.source.boosts.is_empty() && plan.needs_ranking();
        match (&plan.source.vector, self.text_hits.take()) {
            (Some(vector), None) if !has_boosts => {
                hits.iter_mut()
                    .for_each(|hit| hit.value = get_distance(vector.metric, hit));
            }
            (Some(_), text_hits) => {
                let rankings = [
                    (hits, plan.source.vector_weight),
                    (text_hits.unwrap_or_default(), 1.0),
                ];
                hits = fuse_rankings(rankings, plan.source.skipped_rank_count + 1)?;
                for hit in hits.iter_mut().filter(|_| has_boosts) {
                    let factor = self.factors.get(&hit.address).ok_or_else(|| {
                        Error::internal("the shards' results omit the boost of a row")
                    })?;
                    hit.value = (hit.value as f32 * factor).into();
                }
                record_steps(hits.len() * HIT_STEP_COUNT)?;
                hits.sort_by(Hit::compare_descending);
            }
            (None, Some(text_hits)) => hits = text_hits,
            (None, None) => hits.iter_mut().for_each(|hit| hit.value = hit.value.abs()),
        }
        record_steps(hits.len() * HIT_STEP_COUNT)?;
        if let Some(sorted_hits) = plan.collectors.finish_results(&mut self.collected)? {
            let values = BTreeMap::from_iter(hits.iter().map(|hit| (hit.address, hit.value)));
            hits = sorted_hits;
            for hit in &mut hits {
                hit.value = values.get(&hit.address).copied().unwrap_or_default();
            }
        }
        Ok(hits
            .into_iter()
            .skip(plan.fetch.offset)
            .take(plan.fetch.limit)
            .collect())
    }
}

/// Returns whether a query looks up the copies that its search missed. Fusion and boosts give copies
/// different scores.
pub(crate) fn needs_ties(source: &SourcePlan) -> bool {
    source.text.is_none() && source.boosts.is_empty()
}

/// Ranking by minus the inner product, instead of its distance, keeps small products apart.
fn get_distance(metric: Metric, hit: &Hit) -> f64 {
    if metric == Metric::Dot {
        hit.value + 1.0
    } else {
        hit.value
    }
}

/// Scores each row by the sum of `weight / (60 + rank)` over the rankings, with ranks from `first_rank`.
/// The result is not sorted.
fn fuse_rankings(rankings: [(Vec<Hit>, f64); 2], first_rank: u64) -> Result<Vec<Hit>> {
    let mut fused = BTreeMap::new();
    for (ranking, weight) in rankings {
        for (rank, hit) in (first_rank..).zip(ranking) {
            record_steps(HIT_STEP_COUNT)?;
            let entry = fused
                .entry(hit.address)
                .or_insert(Hit { value: 0.0, ..hit });
            entry.value += weight / (RANK_OFFSET + rank as f64);
        }
    }
    let mut hits: Vec<_> = fused.into_values().collect();
    // Sums that are equal as fractions may differ in their last bits. Rows tie if their scores in the
    // response do.
    hits.iter_mut()
        .for_each(|hit| hit.value = f64::from(hit.value as f32));
    Ok(hits)
}
