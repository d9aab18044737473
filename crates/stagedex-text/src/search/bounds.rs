//! Finds the documents whose score bound reaches the threshold: MaxScore, a list at a time.
//!
//! Lists are optional while their bounds sum to less than the threshold: a row that is only in
//! those cannot be a hit. The other, essential lists provide candidates, and each unread list is
//! then added to the candidates that can still reach the threshold. With few essential postings,
//! one list at a time is the **driver**, whose documents are the candidates. With many, the lists
//! are summed for all documents of a window. See `journal/text-search-speed.md`.

use std::ops::Range;

use smallvec::SmallVec;

use super::bm25::Weights;
use super::bound_units::BoundUnits;
use super::candidates::Candidates;
use super::clause::PartClauses;
use super::document_set::append_set_bits;
use super::factors::PartFactors;
use super::match_set::{MatchSet, slice_documents};
use super::request::TextRequest;
use super::selection::Selection;
use super::source::{SelectiveFilter, Source, SourceChooser};
use super::step::{ListBound, ListKind, Step};
use super::window_sums::{MAX_WINDOW_LENGTH, WindowSums};
use crate::format::part::PartHeader;
use crate::memory::reserve_values;

/// A window has at most about this many postings, which fit in the L2 cache.
const MAX_WINDOW_POSTING_COUNT: u64 = 24_576;

/// Likewise for a driver, whose candidates are read once for each other list.
const MAX_DRIVER_POSTING_COUNT: u64 = 4096;

/// The first window of a search has no threshold, and about this many postings of each list.
const MIN_LIST_POSTING_COUNT: u64 = 128;

/// Each window has at most this many times the postings of all before it.
const WINDOW_GROWTH: u64 = 4;

/// The buffers of a search, which a thread keeps for its next one.
#[derive(Default)]
pub struct BoundBuffers {
    factors: PartFactors,
    /// The lists of the current part, without those of earlier drivers, in the order in which they
    /// become optional.
    steps: Vec<Step>,
    candidates: Candidates,
    selection: Selection,
    sums: WindowSums,
    /// The document and the bound of each posting of merged drivers.
    postings: Vec<u64>,
    filter_words: Vec<u64>,
    filtered_documents: Vec<u32>,
}

pub struct BoundSearch<'a> {
    weights: &'a Weights,
    /// The part's index of each of the query's columns.
    columns: &'a [usize],
    /// A boost needs the bounds of the documents up to this multiple of the threshold.
    max_factor: f32,
    pub units: BoundUnits,
    /// The documents of the current part that are not searched for all lists yet.
    rest: Range<u32>,
    /// The start of the next window of the current driver, if there is one.
    driver_start: Option<u32>,
    /// The postings of all earlier windows of the search.
    searched_count: u64,
    chooser: SourceChooser,
    pub buffers: BoundBuffers,
}

impl<'a> BoundSearch<'a> {
    pub fn new(weights: &'a Weights, request: &'a TextRequest, mut buffers: BoundBuffers) -> Self {
        let query = &request.query;
        buffers.factors.start_search(weights);
        Self {
            weights,
            columns: &query.columns,
            max_factor: request.max_factor,
            units: BoundUnits::default(),
            rest: 0..0,
            driver_start: None,
            searched_count: 0,
            chooser: SourceChooser::new(!query.phrases.is_empty()),
            buffers,
        }
    }

    #[inline(always)]
    pub fn start_part(&mut self, header: &PartHeader, clauses: &PartClauses<'_>, min_score: f64) {
        let BoundBuffers { factors, steps, .. } = &mut self.buffers;
        factors.start_part(header, self.columns, self.weights);
        self.units.adapt_scale(self.weights, min_score);
        Step::list_steps(clauses, (self.weights, &self.units, factors), steps);
        (self.rest, self.driver_start) = (0..header.document_count, None);
    }

    /// Lets the next window choose its source, although the current driver has not reached its end.
    pub fn abandon_driver(&mut self) {
        self.driver_start = None;
    }

    /// Appends the bound and the document of each candidate of the next window to `output`. A
    /// document may recur in later windows. Returns `false` if the part has no further candidates.
    #[inline(always)]
    pub fn find_candidates(
        &mut self,
        header: &PartHeader,
        clauses: &PartClauses<'_>,
        min_score: f64,
        filter: Option<SelectiveFilter<'_>>,
        output: &mut Vec<(u32, u32)>,
    ) -> bool {
        if self.units.adapt_scale(self.weights, min_score) {
            for step in &mut self.buffers.steps {
                step.set_units(clauses, &self.units, &self.buffers.factors);
            }
            self.share_group_bounds(clauses);
        }
        let min_bound = self.units.compute_min_bound(min_score);
        let BoundBuffers { factors, steps, .. } = &self.buffers;
        let source = match self.driver_start {
            Some(_) => Some(Source::Driver),
            None => self
                .chooser
                .choose_source(steps, factors, &self.rest, min_bound, filter),
        };
        let Some(source) = source else {
            return false;
        };
        self.buffers
            .factors
            .prepare_granules(header, self.columns, self.weights);
        let unread_count = match source {
            Source::Driver => self.read_driver(clauses, min_bound),
            Source::Sums { first_step } => {
                let selected_words = filter.and_then(|it| it.matches?.as_words());
                self.sum_lists(clauses, min_bound, first_step, selected_words)
            }
            Source::MergedDrivers { first_step } => self.merge_lists(clauses, first_step),
            Source::Filter(filter) => self.read_filter(filter),
        };
        self.add_unread_lists(clauses, min_bound, (source, unread_count), filter);
        let Candidates {
            documents,
            sums,
            count,
            ..
        } = &self.buffers.candidates;
        // A filter's document may be in no list, and that of an invalid list outside the part.
        let found = sums[..*count]
            .iter()
            .copied()
            .zip(documents.iter().copied());
        output.extend(found.filter(|&(sum, document)| sum > 0 && document < self.rest.end));
        if self.driver_start == Some(self.rest.end) {
            self.remove_drivers(unread_count);
            self.share_group_bounds(clauses);
        }
        true
    }

    #[inline(always)]
    fn share_group_bounds(&mut self, clauses: &PartClauses<'_>) {
        let BoundBuffers { factors, steps, .. } = &mut self.buffers;
        Step::share_group_bounds(steps, clauses, (self.weights, &self.units, factors));
    }

    /// Keeps the candidates of `source` that pass `filter` and reach `min_bound`.
    #[inline(always)]
    fn add_unread_lists(
        &mut self,
        clauses: &PartClauses<'_>,
        min_bound: u16,
        (source, unread_count): (Source<'_>, usize),
        filter: Option<SelectiveFilter<'_>>,
    ) {
        let BoundBuffers {
            factors,
            steps,
            candidates,
            selection,
            filtered_documents,
            ..
        } = &mut self.buffers;
        let (mut remaining, mut read_clause) = (ListBound::sum_steps(&steps[..unread_count]), None);
        // The repeats of a clause are among its documents, so that list needs no test.
        if let (Source::Driver, [earlier @ .., driver]) = (source, &steps[..])
            && driver.kind == ListKind::Repeats
            && let Some(step) = earlier.iter().rfind(|step| step.clause == driver.clause)
        {
            selection.add_to_all(step, factors, candidates);
            remaining -= step.bound;
            read_clause = Some(step.clause);
        }
        candidates.load_factors(factors);
        candidates.retain_passing(remaining.create_test(min_bound));
        if let Some(filter) = filter.filter(|_| !matches!(source, Source::Filter(_))) {
            candidates.documents[..candidates.count].clone_into(filtered_documents);
            filter.prefilter.retain_positions(filtered_documents);
            candidates.retain_documents(filtered_documents);
        }
        for step in steps[..unread_count].iter().rev() {
            if candidates.count == 0 {
                break;
            }
            if read_clause == Some(step.clause) {
                continue;
            }
            selection.add_to_candidates(step.with_terms(clauses), factors, candidates);
            remaining -= step.bound;
            candidates.retain_passing(remaining.create_test(min_bound));
        }
    }

    /// Returns the start of `documents` that has the postings of one window. `list_count` lists
    /// have `posting_count` postings in the whole part.
    #[inline(always)]
    fn plan_window(
        &mut self,
        documents: Range<u32>,
        posting_count: u64,
        list_count: usize,
        max_count: u64,
    ) -> Range<u32> {
        let count = (WINDOW_GROWTH * self.searched_count)
            .min(max_count)
            .max(MIN_LIST_POSTING_COUNT * list_count as u64);
        let mut length = (count * u64::from(self.rest.end)).div_ceil(posting_count.max(1));
        // A short remainder is not worth a window of its own.
        if length * 3 / 2 >= documents.len() as u64 {
            length = documents.len() as u64;
        }
        self.searched_count += length * posting_count / u64::from(self.rest.end);
        documents.start..documents.start + length as u32
    }

    /// Each source writes the candidates, and returns the number of steps that it has not read.
    #[inline(always)]
    fn read_driver(&mut self, clauses: &PartClauses<'_>, min_bound: u16) -> usize {
        let BoundBuffers { factors, steps, .. } = &self.buffers;
        let (bound, index) = (ListBound::sum_steps(steps), steps.len() - 1);
        let (driver, start) = (steps[index], self.driver_start.unwrap_or(self.rest.start));
        let end = factors
            .find_end(|pair| bound.evaluate_pair(pair) >= min_bound.into())
            .max(start);
        let window = self.plan_window(
            start..end,
            driver.posting_count.into(),
            1,
            MAX_DRIVER_POSTING_COUNT,
        );
        self.driver_start = Some(if window.end == end {
            self.rest.end
        } else {
            window.end
        });
        let BoundBuffers {
            factors,
            candidates,
            selection,
            ..
        } = &mut self.buffers;
        candidates.count = 0;
        if !window.is_empty() {
            selection.select_window(driver.with_terms(clauses), &window, factors, candidates);
        }
        index
    }

    /// Makes one driver of several lists.
    #[inline(always)]
    fn merge_lists(&mut self, clauses: &PartClauses<'_>, first_step: usize) -> usize {
        self.driver_start = Some(self.rest.end);
        let BoundBuffers {
            factors,
            steps,
            candidates,
            selection,
            postings,
            ..
        } = &mut self.buffers;
        postings.clear();
        for step in &steps[first_step..] {
            selection.select_window(step.with_terms(clauses), &self.rest, factors, candidates);
            let found = candidates.documents[..candidates.count]
                .iter()
                .zip(&candidates.sums);
            postings.extend(
                found.map(|(&document, &bound)| u64::from(document) << 32 | u64::from(bound)),
            );
        }
        postings.sort_unstable();
        let documents = reserve_values(&mut candidates.documents, postings.len());
        let sums = reserve_values(&mut candidates.sums, postings.len());
        candidates.count = 0;
        for group in postings.chunk_by(|left, right| left >> 32 == right >> 32) {
            documents[candidates.count] = (group[0] >> 32) as u32;
            sums[candidates.count] = group.iter().map(|&posting| posting as u32).sum();
            candidates.count += 1;
        }
        first_step
    }

    /// Removes the steps from `first_step`. With a list of documents, its repeats are searched too.
    #[inline(always)]
    fn remove_drivers(&mut self, first_step: usize) {
        self.driver_start = None;
        let steps = &mut self.buffers.steps;
        let (unread, drivers) = steps.split_at_mut(first_step);
        let mut count = 0;
        for index in 0..unread.len() {
            let step = unread[index];
            unread[count] = step;
            let is_searched =
                step.kind == ListKind::Repeats && drivers.iter().any(|it| it.clause == step.clause);
            count += usize::from(!is_searched);
        }
        steps.truncate(count);
    }

    #[inline(always)]
    fn sum_lists(
        &mut self,
        clauses: &PartClauses<'_>,
        min_bound: u16,
        first_step: usize,
        selected_words: Option<&[u64]>,
    ) -> usize {
        let steps = &self.buffers.steps[first_step..];
        let posting_count = Step::compute_sum_cost(steps);
        let window = self.plan_window(
            self.rest.start..self.rest.end.min(self.rest.start + MAX_WINDOW_LENGTH),
            posting_count,
            steps.len(),
            MAX_WINDOW_POSTING_COUNT,
        );
        let BoundBuffers {
            factors,
            steps,
            candidates,
            selection,
            sums,
            ..
        } = &mut self.buffers;
        let max_bound = match min_bound {
            0 => ListBound::sum_steps(steps).evaluate_pair(factors.get_suffix_pair(window.start)),
            _ => f32::from(min_bound) * self.max_factor,
        };
        sums.start_window(window.clone(), max_bound);
        let (mut bitmap_steps, mut bitmaps) =
            (SmallVec::<[_; 16]>::new(), SmallVec::<[_; 16]>::new());
        for step in &steps[first_step..] {
            if let (ListKind::Documents, [term]) = (step.kind, step.with_terms(clauses).1)
                && let Some(bitmap) = term.postings.documents.as_bitmap()
            {
                bitmap_steps.push(step);
                bitmaps.push(bitmap.as_bytes());
            } else {
                selection.select_window(step.with_terms(clauses), &window, factors, candidates);
                sums.add_list(&candidates.documents[..candidates.count], &candidates.sums);
            }
        }
        let remaining = ListBound::sum_steps(&steps[..first_step]);
        self.rest.start = sums.take_candidates(
            factors,
            (&bitmap_steps, &bitmaps),
            (remaining, min_bound),
            selected_words,
            candidates,
        );
        first_step
    }

    fn read_filter(&mut self, filter: SelectiveFilter<'_>) -> usize {
        let row_count = (f64::from(self.rest.end) * filter.selectivity) as u64;
        let window = self.plan_window(self.rest.clone(), row_count, 1, MAX_DRIVER_POSTING_COUNT);
        self.rest.start = window.end;
        let BoundBuffers {
            candidates,
            filter_words,
            ..
        } = &mut self.buffers;
        candidates.documents.clear();
        if let Some(documents) = filter.matches.and_then(MatchSet::as_list) {
            (candidates.documents).extend_from_slice(slice_documents(documents, window));
        } else {
            let words = reserve_values(filter_words, window.len().div_ceil(64));
            filter
                .prefilter
                .select_positions(window.start as usize..window.end as usize, words);
            append_set_bits(words, window.start, &mut candidates.documents);
        }
        candidates.count = candidates.documents.len();
        reserve_values(&mut candidates.sums, candidates.count).fill(0);
        self.buffers.steps.len()
    }
}
