//! Estimates what a task costs on one shard, without I/O.

use std::time::Duration;

use stagedex_core::{Result, RowAddress};
use stagedex_text::{estimate_sum_cost, estimate_text_cost};
use stagedex_vector::{CodeFilter, estimate_exact_nanoseconds, estimate_search_cost};

use crate::boost::Signal;
use crate::copy_lookup::CopyLookup;
use crate::plan::{Plan, VectorPlan};
use crate::result_limit::{MAX_COLUMN_BYTES, check_column_bytes};
use crate::snapshot::{ShardView, Snapshot, sum_column_bytes};
use crate::text_plan::TextPlan;

/// A hit without the text of its key.
const HIT_BYTES: u64 = 64;
const HIT_NANOSECONDS: f64 = 300.0;
/// About the rows that a search tests against a filter, and the time of each of the filter's tests.
const TESTED_ROWS_PER_HIT: u64 = 100;
const TEST_NANOSECONDS: f64 = 10.0;
/// The fraction of the rows that is assumed to match a filter or a text.
const MATCHED_FRACTION: f64 = 1.0 / 32.0;
/// The time to compute one boost of one row.
const BOOST_NANOSECONDS: f64 = 15.0;
/// The time to look up one key, or the alternatives of one term, in a cached vocabulary.
const LOOKUP_NANOSECONDS: f64 = 200_000.0;
/// The time to compare a hit with the lists of one partition.
const COPY_LOOKUP_NANOSECONDS: f64 = 5000.0;
/// The time to add a row to a code filter.
const CODE_FILTER_NANOSECONDS: f64 = 20.0;
const POINT_READ_NANOSECONDS: f64 = 2000.0;
/// A returned value is held as read, assembled, and encoded as JSON, which is longer.
const COLUMN_COPY_COUNT: u64 = 6;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Cost {
    pub cpu_time: Duration,
    pub result_bytes: u64,
}

impl Cost {
    /// Returns the cost of searching the largest shard.
    pub(crate) fn for_search(snapshot: &Snapshot, plan: &Plan) -> Result<Self> {
        let view = snapshot.get_largest_view();
        let mut cost = Self::default();
        let hit_count = view.live_row_count.min(plan.source.candidate_count as u64);
        cost.add_rows(hit_count, HIT_NANOSECONDS);
        let schema = snapshot.schema();
        let key_bytes = sum_column_bytes(schema, &view.column_bytes, &[&schema.key]);
        let mean_key_bytes = key_bytes / view.fragments.row_count().max(1);
        cost.result_bytes = hit_count * (HIT_BYTES + mean_key_bytes);
        cost.add_nanoseconds((hit_count * mean_key_bytes) as f64);
        if let Some(vector) = &plan.source.vector {
            cost.add_vector_search(view, vector)?;
        }
        if let Some(text) = &plan.source.text {
            cost.add_text_search(view, text);
        }
        for text in &plan.source.text_matches {
            cost.add_text_search(view, text);
        }
        let matched_fraction = match (&plan.source.vector, &plan.source.text, &plan.source.filter) {
            (Some(_), None, _) => 0.0,
            (None, None, None) => 1.0,
            _ => MATCHED_FRACTION,
        };
        let match_count = view.live_row_count as f64 * matched_fraction;
        cost.add_nanoseconds(match_count * plan.collectors.estimate_match_nanoseconds());
        for boost in &plan.source.boosts {
            let row_count = plan
                .source
                .vector
                .as_ref()
                .map_or(match_count, |_| hit_count as f64);
            cost.add_nanoseconds(row_count * BOOST_NANOSECONDS);
            if let Signal::Filter(_, text_matches) = &boost.signal {
                text_matches
                    .iter()
                    .for_each(|text| cost.add_text_search(view, text));
            }
        }
        cost.add_filter(snapshot, view, plan);
        // A task that has all shards also reads the columns.
        let row_count = snapshot.count_live_rows().min(plan.fetch.limit as u64);
        let columns = plan.fetch.projection.list_read_columns();
        let shard_bytes = sum_column_bytes(snapshot.schema(), &view.column_bytes, &columns);
        let column_bytes = shard_bytes / view.fragments.row_count().max(1) * row_count;
        cost.add_columns(
            row_count * columns.len() as u64,
            column_bytes.min(MAX_COLUMN_BYTES),
        );
        Ok(cost)
    }

    /// Returns the cost of finding the copies of some hits in the largest shard.
    pub(crate) fn for_copies(snapshot: &Snapshot, plan: &Plan, lookup: &CopyLookup) -> Self {
        let (mut cost, view) = (Self::default(), snapshot.get_largest_view());
        cost.add_rows(lookup.hits.len() as u64, COPY_LOOKUP_NANOSECONDS);
        cost.add_rows(lookup.filter_row_count, CODE_FILTER_NANOSECONDS);
        cost.result_bytes = plan.source.candidate_count as u64 * HIT_BYTES
            + CodeFilter::estimate_bytes(lookup.filter_row_count);
        for text in &plan.source.text_matches {
            cost.add_text_search(view, text);
        }
        cost
    }

    /// Returns the cost of `lookup_count` lookups that precede a search, each for `entry_count` results.
    pub(crate) fn for_lookups(lookup_count: usize, entry_count: usize) -> Self {
        let (mut cost, entry_count) = (
            Self::default(),
            lookup_count.saturating_mul(entry_count) as u64,
        );
        cost.add_rows(lookup_count as u64, LOOKUP_NANOSECONDS);
        cost.add_rows(entry_count, HIT_NANOSECONDS);
        cost.result_bytes = entry_count.saturating_mul(HIT_BYTES);
        cost
    }

    /// Returns the cost of listing `entry_count` completions in the rows that `plan` selects. Their lists are
    /// together about as long as those of its text search.
    pub(crate) fn for_completions(snapshot: &Snapshot, plan: &Plan, entry_count: usize) -> Self {
        let (mut cost, view) = (
            Self::for_lookups(1, entry_count),
            snapshot.get_largest_view(),
        );
        for text in plan.source.text.iter().chain(&plan.source.text_matches) {
            cost.add_text_search(view, text);
        }
        cost.add_filter(snapshot, view, plan);
        cost
    }

    /// Returns the cost of reading `columns` at `addresses`, by the mean row of each fragment. Fails
    /// if they are too large for a response.
    pub(crate) fn for_columns(
        snapshot: &Snapshot,
        columns: &[String],
        addresses: &[RowAddress],
    ) -> Result<Self> {
        let (manifest, mut column_bytes) = (snapshot.manifest(), 0);
        for group in addresses.chunk_by(|a, b| a.fragment_id() == b.fragment_id()) {
            if let Some(fragment) = manifest.find_fragment(group[0].fragment_id()) {
                let bytes = sum_column_bytes(&manifest.schema, &fragment.column_bytes, columns);
                column_bytes += bytes / u64::from(fragment.row_count) * group.len() as u64;
            }
        }
        check_column_bytes(column_bytes, addresses.len())?;
        let mut cost = Self::default();
        cost.add_columns((addresses.len() * columns.len()) as u64, column_bytes);
        Ok(cost)
    }

    fn add_vector_search(&mut self, view: &ShardView, plan: &VectorPlan) -> Result<()> {
        let mut scanned_row_count = view.fragments.row_count();
        if let Some(position) = plan.index_position {
            let index = &view.indexes[position];
            let segments = index.segments.iter();
            let segments = segments.map(|view| view.get_vector_metadata());
            self.cpu_time +=
                estimate_search_cost(&plan.query, &segments.collect::<Result<Vec<_>>>()?, 1.0);
            scanned_row_count = index.coverage.uncovered_row_count();
        }
        let dimension = plan.query.vector.len();
        self.add_nanoseconds(estimate_exact_nanoseconds(dimension, scanned_row_count));
        Ok(())
    }

    fn add_text_search(&mut self, view: &ShardView, plan: &TextPlan) {
        let row_count = view.fragments.row_count();
        for source in &plan.sources {
            let cost = match plan.sources.len() {
                1 => estimate_text_cost(&source.request, row_count),
                _ => estimate_sum_cost(&source.request, row_count),
            };
            self.cpu_time += cost.cpu_time;
        }
    }

    /// The selectivity is not known here. A filter without any index is charged for its worst case,
    /// a scan.
    fn add_filter(&mut self, snapshot: &Snapshot, view: &ShardView, plan: &Plan) {
        let Some(filter) = &plan.source.filter else {
            return;
        };
        let (schema, row_count) = (snapshot.schema(), view.fragments.row_count());
        let tested_row_count =
            row_count.min(TESTED_ROWS_PER_HIT * plan.source.candidate_count as u64);
        self.add_nanoseconds(
            (tested_row_count * filter.count_tests() as u64) as f64 * TEST_NANOSECONDS,
        );
        let columns = plan.list_filter_indexes(snapshot.manifest());
        let is_unindexed =
            |(name, indexes): &(&str, Vec<_>)| indexes.is_empty() && *name != schema.key;
        if !columns.is_empty() && columns.iter().all(is_unindexed) {
            self.add_nanoseconds(row_count as f64 * filter.estimate_row_nanoseconds());
        }
    }

    fn add_columns(&mut self, value_count: u64, column_bytes: u64) {
        self.result_bytes += column_bytes;
        self.add_rows(value_count, POINT_READ_NANOSECONDS);
        self.add_nanoseconds((COLUMN_COPY_COUNT * column_bytes) as f64);
    }

    fn add_rows(&mut self, row_count: u64, row_nanoseconds: f64) {
        self.add_nanoseconds(row_count as f64 * row_nanoseconds);
    }

    fn add_nanoseconds(&mut self, nanoseconds: f64) {
        self.cpu_time += Duration::from_nanos(nanoseconds as u64);
    }
}
