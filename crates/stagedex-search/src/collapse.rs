//! `collapse`: the first row of each value of a column.
//!
//! Like [`crate::pages`], it builds one list from a sequence of growing searches, the windows. Each
//! excludes the values that the list has, so one value with many rows costs at most one window. A sort
//! with a vector excludes them only from the matches of the text, since the nearest rows must not change.
//!
//! A fused score depends on the ranks of the excluded rows too. Its windows therefore exclude nothing, and
//! each adds only whole pages, so that a page is chosen from one ranking. If a long window adds no page, few
//! values have most rows. Later windows then exclude them, and continue the ranks after that window's last.

use foldhash::{HashMap, HashSet};
use stagedex_core::{Error, Result, RowAddress, memory, record_steps};
use stagedex_index::Hit;
use stagedex_scalar::{Value, ValueType};
use stagedex_table::Manifest;

use crate::api::{MAX_CANDIDATE_COUNT, QueryRequest};
use crate::collector::count_value_bytes;
use crate::pages::WINDOW_GROWTH_FACTOR;
use crate::plan::{LookupResults, Plan};

/// The shortest window after which a fused ranking may exclude values.
const MIN_EXACT_RANK_COUNT: usize = 6400;

pub(crate) struct CollapseWindows {
    pub column: String,
    offset: usize,
    page_end: usize,
    window_length: usize,
    is_first: bool,
    /// Set if the matches are those of one vector search, which every window repeats.
    fixed_candidate_count: Option<usize>,
    /// Whether scores depend on ranks.
    is_fused: bool,
    /// For a fused ranking, 0 until its windows exclude values.
    skipped_rank_count: u64,
    listed_values: HashSet<Value<'static>>,
    listed_null_rows: HashSet<RowAddress>,
    list: Vec<Hit>,
}

impl CollapseWindows {
    /// Returns `None` if the one search of `plan` gives the page.
    pub fn new(manifest: &Manifest, plan: &Plan, request: &QueryRequest) -> Result<Option<Self>> {
        let Some(column) = request.collapse.clone() else {
            return Ok(None);
        };
        ValueType::for_scalar_column(&manifest.schema, &column)
            .map_err(|error| error.with_context("collapse"))?;
        let (has_vector, candidate_count) =
            (plan.source.vector.is_some(), plan.source.candidate_count);
        let is_fixed =
            has_vector && (request.candidate_count.is_some() || plan.collectors.has_order());
        let page_end = plan.fetch.offset + plan.fetch.limit;
        // The windows of an approximate ranking must be the same for every page.
        let window_length = if has_vector {
            candidate_count
        } else {
            2 * page_end
        };
        Ok((plan.fetch.limit > 0).then(|| Self {
            column,
            offset: plan.fetch.offset,
            page_end,
            window_length: window_length.min(MAX_CANDIDATE_COUNT as usize),
            is_first: true,
            fixed_candidate_count: is_fixed.then_some(candidate_count),
            is_fused: has_vector
                && !is_fixed
                && (plan.source.text.is_some() || request.has_boosts()),
            skipped_rank_count: 0,
            listed_values: HashSet::default(),
            listed_null_rows: HashSet::default(),
            list: Vec::new(),
        }))
    }

    /// Plans the current window of the page `request`.
    pub fn create_plan(
        &self,
        manifest: &Manifest,
        request: &QueryRequest,
        lookups: &LookupResults,
    ) -> Result<Plan> {
        let candidate_count = self.fixed_candidate_count.unwrap_or(self.window_length);
        let request = request.create_window(candidate_count, self.count_rows(), self.is_first);
        let mut plan = Plan::new(manifest, &request, lookups)?;
        plan.source.skipped_rank_count = self.skipped_rank_count;
        if self.fixed_candidate_count.is_none()
            && !self.has_exact_ranks()
            && !self.listed_values.is_empty()
        {
            // Each value becomes the start and the end of a range.
            let value_bytes: usize = self.listed_values.iter().map(count_value_bytes).sum();
            memory::try_grow(3 * value_bytes as u64)?;
            let filter = plan.source.filter.get_or_insert_default();
            filter.exclude_values(&self.column, self.listed_values.iter().cloned());
        } else if plan.collectors.has_order()
            && plan.source.text.is_some()
            && !self.listed_values.is_empty()
        {
            let mut filter = plan.source.filter.clone().unwrap_or_default();
            filter.exclude_values(&self.column, self.listed_values.iter().cloned());
            plan.source.collected_filter = Some(filter);
        }
        Ok(plan)
    }

    fn has_exact_ranks(&self) -> bool {
        self.is_fused && self.skipped_rank_count == 0
    }

    /// Returns the limit of the current window. Ranks can continue only after all rows of both rankings.
    fn count_rows(&self) -> usize {
        let may_skip_ranks = self.is_fused && self.window_length >= MIN_EXACT_RANK_COUNT;
        (self.window_length << u32::from(may_skip_ranks)).min(MAX_CANDIDATE_COUNT as usize)
    }

    /// Takes the hits of [`Self::create_plan`], and their values that are not null. Returns the page, or
    /// `None` if it needs the next window.
    pub fn add_window(
        &mut self,
        hits: Vec<Hit>,
        values: Vec<(RowAddress, Value<'static>)>,
    ) -> Result<Option<Vec<Hit>>> {
        let (is_exhausted, mut values) =
            (hits.len() < self.window_length, HashMap::from_iter(values));
        let previous_length = self.list.len();
        for hit in hits {
            let value = values.get(&hit.address);
            record_steps(value.map_or(1, count_value_bytes))?;
            let is_first_row = match value {
                Some(value) if self.listed_values.contains(value) => false,
                Some(value) => self.listed_values.insert(value.clone()),
                None => self.listed_null_rows.insert(hit.address),
            };
            if is_first_row {
                self.list.push(hit);
            }
        }
        if is_exhausted || self.list.len() >= self.page_end {
            let list = self.list.drain(..).take(self.page_end);
            let mut page = Vec::from_iter(list.skip(self.offset));
            if self.is_fused {
                page.sort_by(Hit::compare_descending);
            }
            return Ok(Some(page));
        }
        self.is_first = false;
        let limit = self.page_end - self.offset;
        let whole_page_length = self.list.len() / limit * limit;
        if self.has_exact_ranks()
            && (whole_page_length > previous_length || self.window_length < MIN_EXACT_RANK_COUNT)
        {
            for hit in self.list.drain(whole_page_length..) {
                match values.remove(&hit.address) {
                    Some(value) => self.listed_values.remove(&value),
                    None => self.listed_null_rows.remove(&hit.address),
                };
            }
        } else if self.has_exact_ranks() || (self.is_fused && self.list.len() > previous_length) {
            self.skipped_rank_count += self.window_length as u64;
            return Ok(None);
        } else if self.window_length == MAX_CANDIDATE_COUNT as usize
            && self.list.len() == previous_length
        {
            return Err(Error::invalid_input(format!(
                "collapse: the first {MAX_CANDIDATE_COUNT} matches have too few values of column {:?} for this page",
                self.column
            )));
        }
        self.window_length =
            (self.window_length * WINDOW_GROWTH_FACTOR).min(MAX_CANDIDATE_COUNT as usize);
        Ok(None)
    }
}
