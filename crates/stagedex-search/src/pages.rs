//! Pages of a ranking that depends on its `candidate_count`: an approximate or a fused one.
//!
//! The pages are slices of one list, which a fixed sequence of searches, the windows, defines. The
//! first window is the search of the first page. Each later one is larger, and extends the list to its
//! own length with the rows that the list lacks. A request repeats the windows up to its page, so no
//! node keeps state. `journal/pages.md` has the alternatives.

use foldhash::HashSet;
use stagedex_core::{Result, RowAddress};
use stagedex_index::Hit;
use stagedex_table::Manifest;

use crate::api::{MAX_CANDIDATE_COUNT, QueryRequest};
use crate::plan::{FetchPlan, LookupResults, MIN_FUSED_ROW_COUNT, Plan};

/// The ratio of the lengths of consecutive windows.
pub(crate) const WINDOW_GROWTH_FACTOR: usize = 4;

pub(crate) struct PageWindows {
    offset: usize,
    page_end: usize,
    min_candidate_count: usize,
    /// Set until a search that gives only the totals has run. A plain vector query would otherwise have
    /// another list with totals than without, and a client may ask for them on its first page alone.
    totals_candidate_count: Option<usize>,
    has_totals: bool,
    /// The length of the list after the current window. Below [`MAX_CANDIDATE_COUNT`] it is a multiple
    /// of `limit`, so one window ranks all rows of a page.
    window_length: usize,
    listed_addresses: HashSet<RowAddress>,
    /// The list from `offset` on.
    page: Vec<Hit>,
}

impl PageWindows {
    /// Returns `None` if the one search of `plan` gives the page.
    pub fn new(plan: &Plan, request: &QueryRequest) -> Option<Self> {
        let (vector, FetchPlan { offset, limit, .. }) = (plan.source.vector.as_ref()?, &plan.fetch);
        // Totals and boosts are those of the first window at any offset.
        let has_fixed_matches = request.has_totals() || request.has_boosts();
        let min_candidate_count = match (vector.index_position, &plan.source.text) {
            _ if request.candidate_count.is_some() || !plan.needs_ranking() => return None,
            (None, None) if !has_fixed_matches => return None,
            (Some(_), None) if !request.has_boosts() && offset.is_multiple_of(*limit) => *limit,
            (Some(_), None) if !request.has_boosts() => offset + limit,
            _ => MIN_FUSED_ROW_COUNT.max(*limit),
        };
        let window_length = if min_candidate_count == offset + limit {
            min_candidate_count
        } else {
            min_candidate_count / limit * limit
        };
        let totals_candidate_count = Some(plan.source.candidate_count)
            .filter(|&count| request.has_totals() && count != min_candidate_count);
        let needs_windows = totals_candidate_count.is_some()
            || offset + limit > window_length
                && (offset.is_multiple_of(*limit) || has_fixed_matches);
        needs_windows.then(|| Self {
            offset: plan.fetch.offset,
            page_end: plan.fetch.offset + plan.fetch.limit,
            min_candidate_count,
            totals_candidate_count,
            has_totals: false,
            window_length,
            listed_addresses: HashSet::default(),
            page: Vec::new(),
        })
    }

    /// Plans the current window of the page `request`.
    pub fn create_plan(
        &self,
        manifest: &Manifest,
        request: &QueryRequest,
        lookups: &LookupResults,
    ) -> Result<Plan> {
        let candidate_count = self.window_length.max(self.min_candidate_count);
        let candidate_count = self.totals_candidate_count.unwrap_or(candidate_count);
        Plan::new(
            manifest,
            &request.create_window(candidate_count, self.get_list_length(), !self.has_totals),
            lookups,
        )
    }

    /// Takes the hits of [`Self::create_plan`]. Returns the page, or `None` if it needs the next
    /// window.
    pub fn add_window(&mut self, hits: Vec<Hit>) -> Option<Vec<Hit>> {
        self.has_totals = true;
        if self.totals_candidate_count.take().is_some() {
            return None;
        }
        let list_length = self.get_list_length();
        let is_exhausted = hits.len() < list_length;
        for hit in hits {
            let position = self.listed_addresses.len();
            if position < list_length
                && self.listed_addresses.insert(hit.address)
                && position >= self.offset
            {
                self.page.push(hit);
            }
        }
        if is_exhausted || list_length == self.page_end {
            return Some(std::mem::take(&mut self.page));
        }
        self.window_length =
            (self.window_length * WINDOW_GROWTH_FACTOR).min(MAX_CANDIDATE_COUNT as usize);
        None
    }

    /// Returns the number of rows of the list that the page needs after the current window.
    fn get_list_length(&self) -> usize {
        self.window_length.min(self.page_end)
    }
}
