//! Merges the rows of all segments, and ranks them with their original vectors if the index's codes
//! cannot.

use std::cmp::Ordering;

use stagedex_core::{Error, Key, Metric, Result, RowAddress};
use stagedex_index::{AllRows, Hit, SearchContext};

use super::exact::ExactSearch;
use super::query_vector::{Estimate, MAX_PRECISE_DISTANCE, QueryVector};
use super::request::{SearchResult, SearchScope, SearchStatistics, VectorQuery};
use super::uncertainty::{
    CROWDING_DEVIATION_COUNT, MAX_RELATIVE_DEVIATION, MIN_DOT_DEVIATION, ShardEstimates,
    ValueEstimate, compute_hit_bound, count_shard_hits, is_order_uncertain,
};
use crate::calibration::CALIBRATED_LIMIT;

/// Bounds the reads that check a uniform list whose first rows are equal.
const MAX_CHECKED_COPY_COUNT: u32 = 4096;
/// Bounds the keys that one scan adds: this many for each hit, and `MAX_EXTRA_KEY_COUNT` more.
const MAX_KEYS_PER_HIT: usize = 4;
const MAX_EXTRA_KEY_COUNT: usize = 2048;

/// Returns whether an inner product with `deviation` may be ranked exactly if it is near zero.
pub fn is_small_product_imprecise(deviation: f64) -> bool {
    // The larger of the product and `1 - dot` is at least 0.5.
    !(MIN_DOT_DEVIATION..=MAX_RELATIVE_DEVIATION * 0.5).contains(&deviation)
}

/// The index of a segment in [`SearchScope::segments`], and an address in it.
pub type RowLocation = (usize, RowAddress);

struct RankedRow {
    segment_index: usize,
    hit: Hit,
    table_address: RowAddress,
    /// The standard deviation of the hit's value.
    deviation: f64,
    is_exact: bool,
}

impl RankedRow {
    fn get_estimate(&self) -> ValueEstimate {
        ValueEstimate {
            value: self.hit.value,
            deviation: self.deviation,
        }
    }
}

pub struct Ranking<'a> {
    request: &'a VectorQuery,
    pub scope: &'a SearchScope<'a>,
    pub context: &'a dyn SearchContext,
    pub metric: Metric,
    /// The request's limit, or the calibrated one if that is larger.
    pub limit: usize,
    /// The estimated value of the last hit so far.
    pub bound: f64,
    /// The smallest share of the table's hits for which a search probed.
    pub hit_share: f32,
    rows: Vec<RankedRow>,
    /// See [`ShardEstimates::replaced_values`].
    replaced_values: Vec<f64>,
    /// Whether some near-duplicates got exact values. The others then need those too.
    has_near_duplicates: bool,
    /// Reading more original vectors fails, and sets `is_abandoned`.
    pub max_exact_row_count: u64,
    pub is_abandoned: bool,
    pub statistics: SearchStatistics,
}

impl<'a> Ranking<'a> {
    pub fn new(
        request: &'a VectorQuery,
        scope: &'a SearchScope<'a>,
        metric: Metric,
        context: &'a dyn SearchContext,
    ) -> Self {
        Self {
            request,
            scope,
            context,
            metric,
            bound: f64::INFINITY,
            hit_share: 1.0,
            limit: request.limit.max(CALIBRATED_LIMIT),
            rows: Vec::new(),
            replaced_values: Vec::new(),
            has_near_duplicates: false,
            max_exact_row_count: u64::MAX,
            is_abandoned: false,
            statistics: SearchStatistics::default(),
        }
    }

    /// Adds `rows`, whose distances are from 8-bit codes.
    pub fn add_estimated_rows<T>(
        &mut self,
        query: &QueryVector<'_>,
        mut rows: Vec<T>,
        describe_row: impl Fn(&T) -> (RowLocation, Estimate),
        read_keys: impl FnOnce(&[T]) -> Result<Vec<Key>>,
    ) -> Result<()> {
        let is_undecided = |row: &mut T| {
            let ((segment_index, _), distance) = describe_row(row);
            let typical_distance = self.scope.segments[segment_index]
                .metadata
                .centroid_distance;
            // The code of a row far from its centroid is also that of rows at a typical distance.
            let is_coarse_copy = !query.is_dot
                && distance.value == 0.0
                && typical_distance > 0.0
                && distance.deviation > MAX_RELATIVE_DEVIATION as f32 * typical_distance;
            is_coarse_copy || distance.value > MAX_PRECISE_DISTANCE
        };
        let mut exact_rows = Vec::from_iter(rows.extract_if(.., is_undecided));
        let max_key_count = MAX_KEYS_PER_HIT * self.limit + MAX_EXTRA_KEY_COUNT;
        if rows.len() > max_key_count {
            // So many rows need exact values in any case, and an exact search keeps only `limit` keys.
            self.has_near_duplicates = true;
            exact_rows.append(&mut rows);
        }
        let get_value = |row| query.convert_to_value(describe_row(row).1.value);
        self.record_replaced_values(exact_rows.iter().map(get_value));
        self.rank_exactly(exact_rows.iter().map(|row| describe_row(row).0).collect())?;
        for (row, key) in rows.iter().zip(read_keys(&rows)?) {
            let ((segment_index, address), distance) = describe_row(row);
            self.rows.push(RankedRow {
                segment_index,
                hit: Hit {
                    address,
                    key,
                    value: query.convert_to_value(distance.value),
                },
                table_address: self.scope.segments[segment_index]
                    .rows
                    .get_table_address(address),
                deviation: query.value_factor * f64::from(distance.deviation),
                is_exact: false,
            });
        }
        Ok(())
    }

    /// The `row_count` rows of a uniform list have equal codes and one `distance`, but may be
    /// near-duplicates. Returns whether the original vectors of `first_rows` show copies. Otherwise the
    /// caller must pass the whole list to [`Self::add_exact_rows`].
    pub fn check_copies(
        &mut self,
        query: &QueryVector<'_>,
        segment_index: usize,
        first_rows: Vec<RowAddress>,
        distance: Estimate,
        row_count: u32,
    ) -> Result<bool> {
        let hits = self.find_exact_hits(segment_index, first_rows)?;
        let value = hits.first().map_or(0.0, |hit| hit.value);
        let deviation = query.value_factor * f64::from(distance.deviation);
        // A later row may equal a query that is this near, unless the first ones do.
        let may_have_query = !query.is_dot && value > 0.0 && value < deviation;
        let has_near_duplicates = hits.iter().any(|hit| hit.value != value)
            || may_have_query && row_count <= MAX_CHECKED_COPY_COUNT;
        if has_near_duplicates {
            self.has_near_duplicates = true;
            self.record_replaced_values([query.convert_to_value(distance.value)]);
        }
        Ok(!has_near_duplicates)
    }

    /// Adds the nearest of `addresses` by their original vectors.
    pub fn add_exact_rows(
        &mut self,
        segment_index: usize,
        addresses: Vec<RowAddress>,
    ) -> Result<()> {
        let rows = self.scope.segments[segment_index].rows;
        let create_row = |hit: Hit| RankedRow {
            segment_index,
            table_address: rows.get_table_address(hit.address),
            hit,
            deviation: 0.0,
            is_exact: true,
        };
        let hits = self.find_exact_hits(segment_index, addresses)?;
        if !hits.is_empty() {
            self.rows.extend(hits.into_iter().map(create_row));
            self.sort_rows();
            // The result and its estimates have at most this many rows.
            let mut remaining_counts = (0..2 * self.limit).rev();
            self.rows
                .retain(|row| !row.is_exact || remaining_counts.next().is_some());
        }
        Ok(())
    }

    fn find_exact_hits(
        &mut self,
        segment_index: usize,
        mut addresses: Vec<RowAddress>,
    ) -> Result<Vec<Hit>> {
        if addresses.is_empty() {
            return Ok(Vec::new());
        }
        addresses.sort_unstable();
        self.statistics.exact_row_count += addresses.len() as u64;
        if self.statistics.exact_row_count > self.max_exact_row_count {
            self.is_abandoned = true;
            return Err(Error::internal(format!(
                "the search needs over max_exact_row_count = {} original vectors",
                self.max_exact_row_count
            )));
        }
        let mut search = ExactSearch::new(&self.request.vector, self.metric, self.limit)?;
        let rows = self.scope.segments[segment_index].rows;
        rows.read_vectors(&addresses, &mut |batch| {
            self.context.check_cancellation()?;
            search.add_batch(&batch, &AllRows)
        })?;
        Ok(search.finish())
    }

    /// Forgets the rows of a segment, which the caller then searches again.
    pub fn remove_segment(&mut self, segment_index: usize) {
        self.rows.retain(|row| row.segment_index != segment_index);
    }

    /// Returns the nearest `limit` rows so far.
    pub fn list_hits(&mut self) -> Vec<RowLocation> {
        self.sort_rows();
        let hits = self.rows.iter().take(self.limit);
        hits.map(|row| (row.segment_index, row.hit.address))
            .collect()
    }

    pub fn finish(&mut self) -> Result<SearchResult> {
        // A row that was ranked exactly with its list may also have an estimate from another copy.
        self.rows
            .sort_by_key(|row| (row.segment_index, row.hit.address, !row.is_exact));
        self.rows
            .dedup_by_key(|row| (row.segment_index, row.hit.address));
        self.sort_rows();
        let estimates: Vec<_> = self.rows.iter().map(RankedRow::get_estimate).collect();
        // The merge tests the order of the rows of several shards.
        let has_all_rows = self.scope.row_fraction >= 1.0;
        let is_uncertain = self.has_near_duplicates
            || self.is_crowded()
            || has_all_rows && is_order_uncertain(&estimates, self.limit);
        let hit_bound = compute_hit_bound(&estimates, self.limit);
        let max_exact_value = match self.scope.exact_ranking_bound {
            _ if is_uncertain => hit_bound,
            Some(bound) => bound.min(hit_bound),
            None => f64::NEG_INFINITY,
        };
        let needs_exact_value = |row: &mut RankedRow| {
            let (value, deviation, estimate) = (row.hit.value, row.deviation, row.get_estimate());
            let is_imprecise = !estimate.is_precise(self.metric)
                && (self.metric == Metric::Dot || !estimate.may_be_copy());
            let min_value = value - f64::from(CROWDING_DEVIATION_COUNT) * deviation;
            !row.is_exact
                && (min_value <= max_exact_value || is_imprecise && min_value <= hit_bound)
        };
        let uncertain = self.rows.extract_if(.., needs_exact_value);
        let (uncertain, values): (_, Vec<_>) = uncertain
            .map(|row| ((row.segment_index, row.hit.address), row.hit.value))
            .unzip();
        self.record_replaced_values(values);
        self.rank_exactly(uncertain)?;
        self.sort_rows();
        // A filter reports a failed test this way.
        self.context.check_cancellation()?;
        let estimates = self
            .rows
            .iter()
            .take(2 * self.limit)
            .map(RankedRow::get_estimate);
        let mut estimates = ShardEstimates::new(estimates.collect(), self.hit_share);
        estimates.replaced_values = std::mem::take(&mut self.replaced_values);
        let hits = self.rows.drain(..).take(self.request.limit);
        Ok(SearchResult {
            hits: hits.map(|row| (row.segment_index, row.hit)).collect(),
            estimates,
            statistics: self.statistics,
            is_abandoned: false,
        })
    }

    /// Returns whether more rows closely follow the last hit than their segments' calibrations allow,
    /// as when the nearest rows are deleted. Copies of one vector count once.
    fn is_crowded(&self) -> bool {
        let get_max_crowding = |row: &RankedRow| {
            let metadata = &self.scope.segments[row.segment_index].metadata;
            metadata.calibration.max_crowding
        };
        // The hits of a shard may be crowded by those of others.
        let mut hits = self.rows.iter().take(self.limit);
        if self.scope.row_fraction < 1.0 && hits.any(|row| get_max_crowding(row) == 0.0) {
            return true;
        }
        let Some(rows @ [last, ..]) = self
            .rows
            .get(count_shard_hits(self.limit, self.hit_share) - 1..)
        else {
            return false;
        };
        let is_close = |row: &&RankedRow| {
            let deviation = row.deviation.max(last.deviation);
            row.hit.value - last.hit.value < f64::from(CROWDING_DEVIATION_COUNT) * deviation
        };
        let distinct = rows.chunk_by(|a, b| a.hit.value == b.hit.value).skip(1);
        let close_rows = distinct.map(|copies| &copies[0]).filter(is_close);
        close_rows
            .map(|row| get_max_crowding(row).recip())
            .sum::<f32>()
            > self.limit as f32
    }

    /// Like [`Self::add_exact_rows`], for rows of any segments.
    pub fn rank_exactly(&mut self, mut rows: Vec<RowLocation>) -> Result<()> {
        rows.sort_unstable();
        for rows in rows.chunk_by(|a, b| a.0 == b.0) {
            self.add_exact_rows(rows[0].0, rows.iter().map(|row| row.1).collect())?;
        }
        Ok(())
    }

    fn record_replaced_values(&mut self, values: impl IntoIterator<Item = f64>) {
        self.replaced_values.extend(values);
        self.replaced_values.sort_by(f64::total_cmp);
        self.replaced_values.dedup();
        self.replaced_values.truncate(2 * self.limit);
    }

    /// Also removes the repeats of a row that was ranked exactly twice.
    fn sort_rows(&mut self) {
        self.rows.sort_by(compare_rows);
        self.rows.dedup_by(|a, b| compare_rows(a, b).is_eq());
    }
}

fn compare_rows(a: &RankedRow, b: &RankedRow) -> Ordering {
    let [first, second] = [a, b].map(|row| (&row.hit.key, row.table_address, row.segment_index));
    a.hit
        .value
        .total_cmp(&b.hit.value)
        .then_with(|| first.cmp(&second))
}
