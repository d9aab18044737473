//! Searches parts one after another, with one threshold: bounds, then the filter, then exact scores.

use std::cell::Cell;

use foldhash::HashSet;
use stagedex_core::{Result, RowAddress};
use stagedex_index::{Prefilter, SearchContext};

use super::bm25::{RowMatches, Weights};
use super::boost::RowBoost;
use super::bounds::{BoundBuffers, BoundSearch};
use super::clause::PartClauses;
use super::clause_matching::ClauseMatcher;
use super::collector::{HitCollector, ScoredDocument};
use super::open_part::OpenPart;
use super::request::{TextHit, TextRequest};
use super::scorer::BatchScorer;
use super::source::SelectiveFilter;
use crate::instruction_set::run_kernel;

/// A batch of exact scores makes at most about this many lookups.
const MAX_BATCH_LOOKUP_COUNT: usize = 8192;

/// The lookups of a document in a query of words. Further lists are short, and cost little.
const WORD_LOOKUP_COUNT: usize = 16;

/// A filter that passes more rows is applied only to the candidates with the highest bounds.
const MAX_PREFILTER_SELECTIVITY: f64 = 0.25;

/// Clearing a set takes time for all of its capacity, so a larger one is freed.
const MAX_CLEARED_COUNT: usize = 2048;

thread_local! {
    /// Allocating and clearing them takes longer than a typical search of a small table.
    static BUFFERS: Cell<Option<(BoundBuffers, ScoreBuffers)>> = const { Cell::new(None) };
}

pub struct PartSearch<'a> {
    request: &'a TextRequest,
    weights: &'a Weights,
    context: &'a dyn SearchContext,
    bounds: BoundSearch<'a>,
    boost: Option<&'a dyn RowBoost>,
    collector: HitCollector<'a>,
    buffers: ScoreBuffers,
}

#[derive(Default)]
struct ScoreBuffers {
    scorer: BatchScorer,
    clause_matcher: ClauseMatcher,
    /// The bound and the document of each candidate that has no exact score yet.
    candidates: Vec<(u32, u32)>,
    /// The documents of the current part that have been scored.
    scored_documents: HashSet<u32>,
    /// The current batch.
    documents: Vec<u32>,
    addresses: Vec<RowAddress>,
    filter_results: Vec<bool>,
}

impl<'a> PartSearch<'a> {
    pub fn new(
        request: &'a TextRequest,
        weights: &'a Weights,
        hit_count: Option<usize>,
        boost: Option<&'a dyn RowBoost>,
        context: &'a dyn SearchContext,
    ) -> Self {
        let (bound_buffers, buffers) = BUFFERS.take().unwrap_or_default();
        Self {
            request,
            weights,
            context,
            bounds: BoundSearch::new(weights, request, bound_buffers),
            boost,
            collector: HitCollector::new(request, hit_count, boost),
            buffers,
        }
    }

    /// Returns the hits, and the highest score of an omitted row.
    pub fn finish_search(self) -> (Vec<TextHit>, f32) {
        BUFFERS.set(Some((self.bounds.buffers, self.buffers)));
        self.collector.into_hits()
    }

    /// `parts` are either all loaded, or all stored and have one context.
    pub fn search_parts(&mut self, parts: &[OpenPart<'_>]) -> Result<()> {
        let [mut current, mut next] = [&self.request.query; 2].map(PartClauses::new);
        // The lists of the next part are prefetched while the current one is searched.
        for index in 0..=parts.len() {
            if let Some(part) = parts.get(index) {
                let result = run_kernel(
                    #[inline(always)]
                    || next.load_part(&self.request.query, part),
                );
                result.ok_or_else(|| part.location.create_error())?;
            }
            if !current.clauses.is_empty() {
                run_kernel(
                    #[inline(always)]
                    || self.search_part(parts, index - 1, &current),
                )?;
            }
            std::mem::swap(&mut current, &mut next);
        }
        self.collector.finish_group(parts)
    }

    #[inline(always)]
    fn get_min_bound(&self) -> u16 {
        self.bounds
            .units
            .compute_min_bound(self.collector.get_min_score())
    }

    #[inline(always)]
    fn search_part(
        &mut self,
        parts: &[OpenPart<'_>],
        part_index: usize,
        clauses: &PartClauses<'_>,
    ) -> Result<()> {
        let part = &parts[part_index];
        let (header, filter) = (part.header, part.location.segment.filter);
        if filter.count_candidates() == Some(0) {
            return Ok(());
        }
        let prefilter = part.open_prefilter();
        let max_selectivity = prefilter
            .as_ref()
            .map_or(1.0, |it| it.compute_max_selectivity());
        if max_selectivity == 0.0 {
            return Ok(());
        }
        let selectivity = filter.selectivity().min(max_selectivity);
        let prefilter = prefilter.filter(|_| selectivity < MAX_PREFILTER_SELECTIVITY);
        let mut filter = prefilter.as_deref().map(|prefilter| SelectiveFilter {
            prefilter,
            selectivity,
        });
        let mut matches;
        if !self.request.query.required_tokens.is_empty() {
            let matcher = &mut self.buffers.clause_matcher;
            matches = matcher.find_documents(&self.request.query, part, clauses)?;
            if let Some(prefilter) = prefilter.as_deref() {
                matches.apply_prefilter(prefilter);
            }
            let selectivity = matches.compute_max_selectivity();
            if selectivity == 0.0 {
                return Ok(());
            }
            // Every candidate passes this filter, so scoring need not test for the required tokens.
            filter = Some(SelectiveFilter {
                prefilter: &matches,
                selectivity,
            });
        }
        self.bounds
            .start_part(header, clauses, self.collector.get_min_score());
        self.buffers.scored_documents.clear();
        self.buffers.scored_documents.shrink_to(MAX_CLEARED_COUNT);
        while self.bounds.find_candidates(
            header,
            clauses,
            self.collector.get_min_score(),
            filter,
            &mut self.buffers.candidates,
        ) {
            self.context.check_cancellation()?;
            if let Some(boost) = self.boost {
                self.lower_bounds(part, boost)?;
            }
            self.buffers
                .candidates
                .retain(|(_, document)| !self.buffers.scored_documents.contains(document));
            self.score_candidates(parts, part_index, clauses, selectivity)?;
        }
        Ok(())
    }

    /// The threshold of the bounds assumes the greatest factor. This scales each candidate's bound by its
    /// own, which costs far less than its exact score, and removes those that then fall short.
    fn lower_bounds(&mut self, part: &OpenPart<'_>, boost: &dyn RowBoost) -> Result<()> {
        let Some(loaded) = part.loaded else {
            return Ok(());
        };
        let (min_bound, filter) = (self.get_min_bound(), part.location.segment.filter);
        let ScoreBuffers {
            candidates,
            addresses,
            ..
        } = &mut self.buffers;
        addresses.clear();
        addresses.extend(
            candidates
                .iter()
                .map(|&(_, document)| filter.get_table_address(loaded.get_address(document))),
        );
        let scale = 1.0 / self.request.max_factor;
        for ((bound, _), factor) in candidates.iter_mut().zip(boost.bound_factors(addresses)?) {
            // A greater bound may be saturated.
            if *bound < u16::MAX.into() {
                *bound = (*bound as f32 * factor * scale) as u32 + 2;
            }
        }
        candidates.retain(|&(bound, _)| bound >= min_bound.into());
        Ok(())
    }

    /// Scores the candidates with the highest bounds first, since their scores exclude most others.
    fn score_candidates(
        &mut self,
        parts: &[OpenPart<'_>],
        part_index: usize,
        clauses: &PartClauses<'_>,
        selectivity: f64,
    ) -> Result<()> {
        let mut batch_length =
            (self.request.limit as f64 * 1.5 / selectivity.clamp(1e-6, 1.0)) as usize + 1;
        while !self.buffers.candidates.is_empty() {
            let later_count = self.buffers.candidates.len().saturating_sub(batch_length);
            if later_count > 0 {
                self.context.check_cancellation()?;
                self.buffers.candidates.select_nth_unstable(later_count);
            }
            self.buffers.documents.clear();
            self.buffers.documents.extend(
                self.buffers
                    .candidates
                    .drain(later_count..)
                    .map(|(_, document)| document),
            );
            self.buffers
                .scored_documents
                .extend(&self.buffers.documents);
            self.filter_batch(&parts[part_index]);
            let mut documents = std::mem::take(&mut self.buffers.documents);
            documents.sort_unstable();
            let phrase = self.request.query.phrases.first();
            let lookup_count = phrase.map_or(WORD_LOOKUP_COUNT, |tokens| {
                tokens.len() * clauses.clauses.len()
            });
            for chunk in documents.chunks(MAX_BATCH_LOOKUP_COUNT.div_ceil(lookup_count)) {
                self.context.check_cancellation()?;
                run_kernel(
                    #[inline(always)]
                    || self.score_batch(parts, part_index, clauses, chunk),
                )?;
            }
            self.buffers.documents = documents;
            let min_bound = self.get_min_bound();
            self.buffers
                .candidates
                .retain(|&(bound, _)| bound >= min_bound.into());
            batch_length = batch_length.saturating_mul(4);
        }
        Ok(())
    }

    /// The collector filters the documents of a part that is not loaded.
    fn filter_batch(&mut self, part: &OpenPart<'_>) {
        let Some(loaded) = part.loaded else { return };
        self.buffers
            .documents
            .iter()
            .for_each(|&document| loaded.prefetch_row(document));
        part.header.addresses.prefetch_ranges();
        self.buffers.addresses.clear();
        self.buffers.addresses.extend(
            self.buffers
                .documents
                .iter()
                .map(|&document| loaded.get_address(document)),
        );
        self.buffers
            .filter_results
            .resize(self.buffers.addresses.len(), false);
        part.location
            .segment
            .filter
            .test_rows(&self.buffers.addresses, &mut self.buffers.filter_results);
        let mut results = self.buffers.filter_results.iter();
        self.buffers
            .documents
            .retain(|_| results.next() == Some(&true));
    }

    #[inline(always)]
    fn score_batch(
        &mut self,
        parts: &[OpenPart<'_>],
        part_index: usize,
        clauses: &PartClauses<'_>,
        documents: &[u32],
    ) -> Result<()> {
        self.buffers
            .scorer
            .find_matches(&parts[part_index], clauses, documents)?;
        for (index, matches) in self.buffers.scorer.iterate_results() {
            let document = documents[index];
            let score = self.weights.score_row(matches.clone());
            let matches = if self.collector.is_estimated {
                matches.collect()
            } else {
                RowMatches::new()
            };
            self.collector.offer_document(
                parts,
                ScoredDocument {
                    part_index,
                    document,
                    score,
                    factor: 1.0,
                    matches,
                },
            )?;
        }
        Ok(())
    }
}
