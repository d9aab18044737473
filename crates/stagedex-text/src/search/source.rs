//! Chooses the cheapest source of the next candidates. Costs are roughly in processor cycles.

use std::ops::Range;

use stagedex_index::Prefilter;

use super::factors::PartFactors;
use super::match_set::MatchSet;
use super::step::{ListBound, Step};

/// Decoding and bounding one posting of a driver, and applying a prefilter to it.
const DRIVER_POSTING_COST: f32 = 2.0;
const PREFILTER_POSTING_COST: f32 = 4.0;

/// Testing one list against a driver, and against each of its postings.
const LIST_TEST_COST: f32 = 40.0;
const POSTING_TEST_COST: f32 = 1.5;

/// Summing one essential posting, and scanning the sum of one document.
const SUM_POSTING_COST: f32 = 4.0;
const SUM_DOCUMENT_COST: f32 = 0.05;

/// A search starts with drivers until they have cost this fraction of one part's sums, since the
/// rarest lists give the first threshold cheaply.
const INITIAL_DRIVER_FRACTION: f32 = 1.0 / 32.0;

/// A prefilter tests one of consecutive documents in the time of this many postings.
const FILTER_DOCUMENT_POSTING_COUNT: f32 = 0.02;

/// Each document that it accepts then takes the time of this many postings for each list.
const FILTER_MATCH_POSTING_COUNT: f32 = 2.5;

/// Sorting this many postings costs less than testing all other lists once more.
const MAX_MERGED_POSTING_COUNT: u64 = 128;

/// A prefilter that rejects most rows, and so is applied before any unread list.
#[derive(Clone, Copy)]
pub struct SelectiveFilter<'a> {
    pub prefilter: &'a dyn Prefilter,
    pub selectivity: f64,
    /// Set if it is the prefilter.
    pub matches: Option<&'a MatchSet>,
}

#[derive(Clone, Copy)]
pub enum Source<'a> {
    /// The last of the steps.
    Driver,
    /// The steps from this index, which have few postings, as one driver.
    MergedDrivers {
        first_step: usize,
    },
    /// The sums of the steps from this index.
    Sums {
        first_step: usize,
    },
    Filter(SelectiveFilter<'a>),
}

pub struct SourceChooser {
    /// The postings of a phrase are far fewer than estimated, and so are never summed.
    is_phrase: bool,
    /// The estimated cost of all earlier sources of the search.
    spent_cost: f32,
}

impl SourceChooser {
    pub fn new(is_phrase: bool) -> Self {
        Self {
            is_phrase,
            spent_cost: 0.0,
        }
    }

    /// `documents` extends to the end of the part. Returns `None` if no list is essential there.
    #[inline(always)]
    pub fn choose_source<'a>(
        &mut self,
        steps: &[Step],
        factors: &PartFactors,
        documents: &Range<u32>,
        min_bound: u16,
        filter: Option<SelectiveFilter<'a>>,
    ) -> Option<Source<'a>> {
        let selectivity = filter.map_or(1.0, |filter| filter.selectivity as f32);
        let posting_cost = DRIVER_POSTING_COST + filter.map_or(0.0, |_| PREFILTER_POSTING_COST);
        let (mut bound, mut first_step, mut end) = (ListBound::default(), 0, documents.start);
        let (mut driver_cost, mut total_driver_cost, mut summed_count) = (0.0, 0.0, 0.0);
        let mut posting_count = 0.0;
        for (index, step) in steps.iter().enumerate() {
            bound += step.bound;
            let is_sufficient = |pair| bound.evaluate_pair(pair) >= min_bound.into();
            if end < documents.end && is_sufficient(factors.get_suffix_pair(end)) {
                end = factors.find_end(is_sufficient);
            }
            if end == documents.start {
                first_step = index + 1;
                continue;
            }
            let fraction = (end - documents.start) as f32 / documents.end as f32;
            let count = step.posting_count as f32 * fraction;
            let test_cost = LIST_TEST_COST + count * selectivity * POSTING_TEST_COST;
            driver_cost = count * posting_cost + index as f32 * test_cost;
            total_driver_cost += driver_cost;
            posting_count += count;
            summed_count += step.sum_cost as f32 * fraction;
        }
        let (optional, essential) = steps.split_at(first_step);
        if essential.is_empty() {
            return None;
        }
        let document_count = (end - documents.start) as f32;
        let match_cost = selectivity * FILTER_MATCH_POSTING_COUNT * essential.len() as f32;
        if let Some(filter) = filter {
            // A list of matches needs no scan. Neither does it mask the sums, so without a threshold each
            // posting would become a candidate.
            let (scan_cost, list_cost) = match filter.matches.and_then(MatchSet::as_list) {
                Some(_) => (0.0, posting_count),
                None => (FILTER_DOCUMENT_POSTING_COUNT, summed_count),
            };
            if document_count * (scan_cost + match_cost) < list_cost {
                return Some(Source::Filter(filter));
            }
        }
        let sum_cost = summed_count * SUM_POSTING_COST + document_count * SUM_DOCUMENT_COST;
        self.spent_cost += driver_cost;
        let is_initial = self.spent_cost < sum_cost * INITIAL_DRIVER_FRACTION;
        if self.is_phrase || is_initial || total_driver_cost < sum_cost {
            return Some(
                match count_last_steps(essential, MAX_MERGED_POSTING_COUNT, |it| it.posting_count) {
                    0 | 1 => Source::Driver,
                    count => Source::MergedDrivers {
                        first_step: steps.len() - count,
                    },
                },
            );
        }
        self.spent_cost += sum_cost;
        // Summing the shortest optional lists costs less than the candidates that they exclude.
        first_step -= count_last_steps(optional, Step::compute_sum_cost(essential), |it| {
            it.sum_cost
        });
        Some(Source::Sums { first_step })
    }
}

/// Returns the length of the longest suffix of `steps` whose costs sum to at most `max_cost`.
#[inline(always)]
fn count_last_steps(steps: &[Step], max_cost: u64, get_cost: impl Fn(&Step) -> u32) -> usize {
    let mut cost = 0;
    let fitting = steps.iter().rev().take_while(|step| {
        cost += u64::from(get_cost(step));
        cost <= max_cost
    });
    fitting.count()
}
