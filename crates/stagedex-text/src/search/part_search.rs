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
use super::match_set::MatchSet;
use super::open_part::OpenPart;
use super::request::{TextHit, TextRequest};
use super::scorer::BatchScorer;
use super::source::SelectiveFilter;
use super::tie_class::{ClassCounter, collect_possible_matches, find_class_documents};
use crate::format::part::TextPart;
use crate::instruction_set::run_kernel;

/// A batch of exact scores makes at most about this many lookups.
const MAX_BATCH_LOOKUP_COUNT: usize = 8192;

/// The lookups of a document in a query of words. Further lists are short, and cost little.
const WORD_LOOKUP_COUNT: usize = 16;

/// Clearing a set takes time for all of its capacity, so a larger one is freed.
const MAX_CLEARED_COUNT: usize = 2048;

/// A thread frees larger [`ScoreBuffers`] after its search. Between searches they belong to no job, so
/// the memory pool could neither reclaim them nor wait for them.
const MAX_RETAINED_BUFFER_BYTES: usize = 1 << 20;

thread_local! {
    /// Allocating and clearing them takes longer than a typical search of a small table.
    static BUFFERS: Cell<Option<(BoundBuffers, ScoreBuffers)>> = const { Cell::new(None) };
}

pub struct PartSearch<'a> {
    pub(super) request: &'a TextRequest,
    pub(super) weights: &'a Weights,
    pub(super) context: &'a dyn SearchContext,
    bounds: BoundSearch<'a>,
    boost: Option<&'a dyn RowBoost>,
    pub(super) collector: HitCollector<'a>,
    buffers: ScoreBuffers,
}

#[derive(Default)]
struct ScoreBuffers {
    scorer: BatchScorer,
    clause_matcher: ClauseMatcher,
    class_counter: ClassCounter,
    /// The bound and the document of each candidate that has no exact score yet.
    candidates: Vec<(u32, u32)>,
    /// The documents of the current part that have been scored.
    scored_documents: HashSet<u32>,
    /// The current batch.
    documents: Vec<u32>,
    addresses: Vec<RowAddress>,
    filter_results: Vec<bool>,
}

impl ScoreBuffers {
    /// Omits the buffers whose size a window or a batch bounds.
    fn count_bytes(&self) -> usize {
        size_of::<u32>() * (self.scored_documents.capacity() + self.documents.capacity())
            + size_of::<(u32, u32)>() * self.candidates.capacity()
            + self.scorer.count_buffer_bytes()
            + self.clause_matcher.count_buffer_bytes()
    }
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
    pub fn finish_search(mut self) -> (Vec<TextHit>, f32) {
        if self.buffers.count_bytes() > MAX_RETAINED_BUFFER_BYTES {
            self.buffers = ScoreBuffers::default();
        }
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
        let Some((prefilter, selectivity)) = part.choose_prefilter() else {
            return Ok(());
        };
        let (header, prefilter) = (part.header, prefilter.as_deref());
        let row_filter = prefilter.map(|prefilter| SelectiveFilter {
            prefilter,
            selectivity,
            matches: None,
        });
        // Every candidate is in this set, so scoring need not test for the required tokens.
        let (query, mut matches) = (&self.request.query, None);
        if !query.required_tokens.is_empty() {
            let matcher = &mut self.buffers.clause_matcher;
            let documents = matcher.find_documents(query, &query.required_tokens, part, clauses)?;
            if matches
                .insert(documents.apply_prefilter(prefilter))
                .is_empty()
            {
                return Ok(());
            }
        }
        self.bounds
            .start_part(header, clauses, self.collector.get_min_score());
        self.buffers.candidates.clear();
        self.buffers.scored_documents.clear();
        self.buffers.scored_documents.shrink_to(MAX_CLEARED_COUNT);
        // The keys of a part that is not loaded would have to be read.
        (self.buffers.class_counter).start_part(self.request.limit, part.loaded.is_some());
        while !matches.as_ref().is_some_and(MatchSet::is_empty)
            && self.bounds.find_candidates(
                header,
                clauses,
                self.collector.get_min_score(),
                matches.as_ref().map(MatchSet::as_filter).or(row_filter),
                &mut self.buffers.candidates,
            )
        {
            self.context.check_cancellation()?;
            self.lower_bounds(part)?;
            // The scores of the candidates with the highest bounds exclude most others.
            let mut batch_length =
                (self.request.limit as f64 * 1.5 / selectivity.clamp(1e-6, 1.0)) as usize + 1;
            while !self.buffers.candidates.is_empty() {
                self.score_best_candidates((parts, part_index), clauses, batch_length)?;
                self.separate_classes((parts, part_index), clauses, prefilter, &mut matches)?;
                let min_bound = self.get_min_bound();
                (self.buffers.candidates).retain(|&(bound, _)| bound >= min_bound.into());
                batch_length = batch_length.saturating_mul(4);
            }
        }
        Ok(())
    }

    /// Searches each class that has turned out to be large, and removes its documents from the candidates
    /// and from `matches`.
    fn separate_classes(
        &mut self,
        (parts, part_index): (&[OpenPart<'_>], usize),
        clauses: &PartClauses<'_>,
        prefilter: Option<&dyn Prefilter>,
        matches: &mut Option<MatchSet>,
    ) -> Result<()> {
        let part = &parts[part_index];
        while let Some(class) = self.buffers.class_counter.large_classes.pop() {
            self.context.check_cancellation()?;
            let remaining = matches.take().unwrap_or_else(|| {
                MatchSet::from(collect_possible_matches(part.header, clauses))
                    .apply_prefilter(prefilter)
            });
            let mut remaining = remaining.into_bitmap();
            let mut tied = find_class_documents(part.header, clauses, &class)
                .ok_or_else(|| part.location.create_error())?;
            tied.intersect_words(remaining.as_words().iter().copied());
            remaining.remove_set(&tied);
            if matches.insert(remaining.into()).as_list().is_some() {
                self.bounds.abandon_driver();
            }
            (self.buffers.candidates).retain(|&(_, document)| !tied.contains(document));
            self.search_class((parts, part_index), clauses, &class, &tied)?;
        }
        Ok(())
    }

    pub(super) fn is_scored(&self, document: u32) -> bool {
        self.buffers.scored_documents.contains(&document)
    }

    /// Returns at least the factor of each of `documents`, or nothing without a boost.
    pub(super) fn bound_factors(
        &self,
        part: &OpenPart<'_>,
        loaded: &TextPart,
        documents: impl Iterator<Item = u32>,
    ) -> Result<Vec<f32>> {
        let Some(boost) = self.boost else {
            return Ok(Vec::new());
        };
        let filter = part.location.segment.filter;
        let addresses = documents.map(|it| filter.get_table_address(loaded.get_address(it)));
        boost.bound_factors(&Vec::from_iter(addresses))
    }

    /// The threshold of the bounds assumes the greatest factor. This scales each candidate's bound by its
    /// own, which costs far less than its exact score, and removes those that then fall short.
    fn lower_bounds(&mut self, part: &OpenPart<'_>) -> Result<()> {
        let Some(loaded) = part.loaded.filter(|_| self.boost.is_some()) else {
            return Ok(());
        };
        let documents = self.buffers.candidates.iter().map(|&(_, it)| it);
        let factors = self.bound_factors(part, loaded, documents)?;
        let (min_bound, scale) = (self.get_min_bound(), 1.0 / self.request.max_factor);
        for ((bound, _), factor) in self.buffers.candidates.iter_mut().zip(factors) {
            // A greater bound may be saturated.
            if *bound < u16::MAX.into() {
                *bound = (*bound as f32 * factor * scale) as u32 + 2;
            }
        }
        (self.buffers.candidates).retain(|&(bound, _)| bound >= min_bound.into());
        Ok(())
    }

    /// Removes the `batch_length` candidates with the highest bounds, and scores those without a score.
    fn score_best_candidates(
        &mut self,
        location: (&[OpenPart<'_>], usize),
        clauses: &PartClauses<'_>,
        batch_length: usize,
    ) -> Result<()> {
        let mut candidates = std::mem::take(&mut self.buffers.candidates);
        let later_count = candidates.len().saturating_sub(batch_length);
        if later_count > 0 {
            self.context.check_cancellation()?;
            candidates.select_nth_unstable(later_count);
        }
        let documents = candidates.drain(later_count..).map(|(_, it)| it);
        let result = self.score_documents(location, clauses, documents);
        self.buffers.candidates = candidates;
        result
    }

    /// Offers those of `documents` that pass the filter and have no score yet to the collector.
    pub(super) fn score_documents(
        &mut self,
        (parts, part_index): (&[OpenPart<'_>], usize),
        clauses: &PartClauses<'_>,
        documents: impl Iterator<Item = u32>,
    ) -> Result<()> {
        let buffers = &mut self.buffers;
        buffers.documents.clear();
        (buffers.documents).extend(documents.filter(|&it| buffers.scored_documents.insert(it)));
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
            let header = parts[part_index].header;
            (self.buffers.class_counter).count_document(header, clauses, matches.clone());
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
