//! Pages of a ranking that depends on its `candidate_count`: an approximate or a fused one.
//!
//! The pages are slices of one list, which a fixed sequence of searches, the windows, defines. The
//! first window is the search of the first page. Each later one is larger, and extends the list to its
//! own length with the rows that the list lacks. A request repeats the windows up to its page, so no
//! node keeps state. `journal/pages.md` has the alternatives.

use foldhash::HashSet;
use stagedex_core::RowAddress;
use stagedex_index::Hit;

use crate::api::{MAX_CANDIDATE_COUNT, QueryRequest};
use crate::plan::{MIN_FUSED_ROW_COUNT, Plan};

/// The ratio of the lengths of consecutive windows.
const WINDOW_GROWTH_FACTOR: usize = 4;

pub(crate) struct PageWindows {
    offset: usize,
    page_end: usize,
    min_candidate_count: usize,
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
        let min_candidate_count = match (plan.vector.as_ref()?.index_position, &plan.text) {
            (_, Some(_)) => MIN_FUSED_ROW_COUNT.max(plan.limit),
            (Some(_), None) => plan.limit,
            (None, None) => return None,
        };
        let window_length = min_candidate_count / plan.limit * plan.limit;
        let needs_windows = request.candidate_count.is_none()
            && plan.offset.is_multiple_of(plan.limit)
            && plan.offset >= window_length;
        needs_windows.then(|| Self {
            offset: plan.offset,
            page_end: plan.offset + plan.limit,
            min_candidate_count,
            window_length,
            listed_addresses: HashSet::default(),
            page: Vec::new(),
        })
    }

    /// Returns the search of the current window of the page `request`.
    pub fn create_request(&self, request: &QueryRequest) -> QueryRequest {
        QueryRequest {
            candidate_count: Some(self.window_length.max(self.min_candidate_count) as u32),
            limit: Some(self.get_list_length() as u32),
            offset: None,
            columns: None,
            ..request.clone()
        }
    }

    /// Takes the hits of [`Self::create_request`]. Returns the page, or `None` if it needs the next
    /// window.
    pub fn add_window(&mut self, hits: Vec<Hit>) -> Option<Vec<Hit>> {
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
