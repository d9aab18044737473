//! Merges the rows of all segments, and ranks them with their original vectors if the index's codes
//! cannot.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};

use stagedex_core::{Key, Metric, Result, RowAddress};
use stagedex_index::{AllRows, Hit, SearchContext, StoredKeyColumn, read_stored_keys};

use super::exact::ExactSearch;
use super::open_segment::{OpenFile, OpenSegment};
use super::pool::{CROWDING_DEVIATION_COUNT, Neighbor};
use super::prepared_query::{MAX_PRECISE_DISTANCE, PreparedQuery};
use super::refine::RefinedRows;
use super::request::{SearchResult, SearchScope, SearchStatistics, VectorQuery};
use super::scanner::Scanner;
use super::uncertainty::{
    MAX_RELATIVE_DEVIATION, ShardEstimates, ValueEstimate, compute_hit_bound, is_order_uncertain,
};
use crate::calibration::CALIBRATED_LIMIT;
use crate::directory::{List, MODEL_FILE_INDEX};
use crate::transform::MAX_NORM;

/// `1 - dot` may round estimates with a smaller deviation to one distance, which then looks like a tie.
const MIN_DOT_DEVIATION: f64 = 1e-12;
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

struct RankedRow {
    segment_index: usize,
    hit: Hit,
    table_address: RowAddress,
    /// The standard deviation of the hit's value.
    deviation: f64,
    /// `None` if the value is exact.
    partition: Option<u32>,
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
    context: &'a dyn SearchContext,
    metric: Metric,
    /// The request's limit, or the calibrated one if that is larger.
    pub limit: usize,
    /// The estimated value of the last hit so far.
    pub bound: f64,
    /// The smallest share of the table's hits for which a search probed.
    pub hit_share: f32,
    rows: Vec<RankedRow>,
    /// The file and the first row of each list that was probed, by the index of its segment. A segment
    /// whose selected rows were all scored has no entry.
    probed_lists: BTreeMap<usize, Vec<(u32, u32)>>,
    /// Whether the distance of a hit was out of range, or more rows may be hits than a pool holds.
    pub needs_exact_search: bool,
    /// Whether some near-duplicates got exact values. The others then need those too.
    has_near_duplicates: bool,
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
            probed_lists: BTreeMap::new(),
            needs_exact_search: false,
            has_near_duplicates: false,
            statistics: SearchStatistics::default(),
        }
    }

    pub fn add_neighbors(
        &mut self,
        query: &PreparedQuery<'_>,
        scanner: &Scanner<'_>,
        rows: RefinedRows,
    ) -> Result<()> {
        let (mut neighbors, bound) = (rows.neighbors, rows.bound);
        let is_precise = |distance: f32| distance <= MAX_PRECISE_DISTANCE;
        self.needs_exact_search |= bound.is_finite() && !is_precise(bound)
            || query.has_underflow(bound)
            || scanner.pool.has_overflowed();
        if self.needs_exact_search {
            self.statistics += scanner.statistics;
            return Ok(());
        }
        self.bound = self.bound.min(query.convert_to_value(bound));
        self.rank_exactly(rows.missing_rows)?;
        self.check_truncated_lists(query, scanner, &mut neighbors)?;
        let get_list = |neighbor: &Neighbor| &scanner.lists[neighbor.candidate.list as usize];
        let is_undecided = |neighbor: &mut Neighbor| {
            let metadata = &self.scope.segments[get_list(neighbor).file.segment_index].metadata;
            let (distance, typical_distance) =
                (neighbor.distance, metadata.calibration.centroid_distance);
            // The code of a row far from its centroid is also that of rows at a typical distance.
            let is_coarse_copy = !query.is_dot
                && distance.value == 0.0
                && typical_distance > 0.0
                && distance.deviation > MAX_RELATIVE_DEVIATION as f32 * typical_distance;
            is_coarse_copy || !is_precise(distance.value)
        };
        let undecided = neighbors.extract_if(.., is_undecided);
        let locate_row = |it: &Neighbor| (get_list(it).file.segment_index, it.address);
        self.rank_exactly(undecided.map(|it| locate_row(&it)).collect())?;
        let max_key_count = MAX_KEYS_PER_HIT * self.limit + MAX_EXTRA_KEY_COUNT;
        if neighbors.len() > max_key_count {
            // So many rows need exact values in any case, and an exact search keeps only `limit` keys.
            neighbors.select_nth_unstable_by(max_key_count, |a, b| {
                let by_value = a.distance.value.total_cmp(&b.distance.value);
                by_value.then_with(|| locate_row(a).cmp(&locate_row(b)))
            });
            let excess_rows = neighbors[max_key_count..].iter().map(locate_row).collect();
            neighbors.truncate(max_key_count);
            neighbors.shrink_to_fit();
            self.has_near_duplicates = true;
            self.rank_exactly(excess_rows)?;
        }
        let rows = neighbors
            .iter()
            .map(|it| (get_list(it).file, it.candidate.row as usize));
        let keys = read_keys(&rows.collect::<Vec<_>>(), self.context)?;
        for (neighbor, key) in neighbors.iter().zip(keys) {
            let list = get_list(neighbor);
            self.rows.push(RankedRow {
                segment_index: list.file.segment_index,
                hit: Hit {
                    address: neighbor.address,
                    key,
                    value: query.convert_to_value(neighbor.distance.value),
                },
                table_address: list.file.filter.get_table_address(neighbor.address),
                deviation: query.value_factor * f64::from(neighbor.distance.deviation),
                partition: Some(list.list.partition),
            });
        }
        self.statistics += scanner.statistics;
        Ok(())
    }

    /// The rows of a uniform list have equal codes, but may be near-duplicates. Unless the original
    /// vectors of its `neighbors` show copies, this replaces those with the list's nearest rows.
    fn check_truncated_lists(
        &mut self,
        query: &PreparedQuery<'_>,
        scanner: &Scanner<'_>,
        neighbors: &mut Vec<Neighbor>,
    ) -> Result<()> {
        for &index in &scanner.truncated_lists {
            let is_in_list = |neighbor: &Neighbor| neighbor.candidate.list == index;
            let Some(first) = neighbors.iter().find(|it| is_in_list(it)) else {
                continue;
            };
            let (file, list) = (scanner.get_file(index), &scanner.lists[index as usize].list);
            let deviation = query.value_factor * f64::from(first.distance.deviation);
            let addresses = neighbors
                .iter()
                .filter(|it| is_in_list(it))
                .map(|it| it.address);
            let hits = self.find_exact_hits(file.segment_index, addresses.collect())?;
            let value = hits.first().map_or(0.0, |hit| hit.value);
            // A later row may equal a query that is this near, unless the first ones do.
            let may_have_query = !query.is_dot && value > 0.0 && value < deviation;
            if hits.iter().any(|hit| hit.value != value)
                || may_have_query && list.row_count <= MAX_CHECKED_COPY_COUNT
            {
                neighbors.retain(|neighbor| !is_in_list(neighbor));
                self.has_near_duplicates = true;
                self.add_exact_list(file, list)?;
            }
        }
        Ok(())
    }

    /// Adds the lists of `segment` for which [`PreparedQuery::is_unbounded`] holds.
    pub fn add_unbounded_lists(
        &mut self,
        query: &PreparedQuery<'_>,
        segment: &OpenSegment<'_>,
    ) -> Result<()> {
        let directory = &segment.directory;
        if query.is_dot
            && query.model.get_centroid_norms().1 + directory.max_radius >= MAX_NORM / 2.0
        {
            for list in directory.lists.iter().filter(|it| query.is_unbounded(it)) {
                self.add_exact_list(segment.get_file(list.file)?, list)?;
            }
        }
        Ok(())
    }

    fn add_exact_list(&mut self, file: &OpenFile<'_>, list: &List) -> Result<()> {
        let addresses = file.select_addresses(list.rows(), self.context.files())?;
        self.add_exact_rows(file.segment_index, addresses)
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
            partition: None,
        };
        let hits = self.find_exact_hits(segment_index, addresses)?;
        self.rows.extend(hits.into_iter().map(create_row));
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
        let mut search = ExactSearch::new(&self.request.vector, self.metric, self.limit)?;
        let rows = self.scope.segments[segment_index].rows;
        rows.read_vectors(&addresses, &mut |batch| {
            self.context.check_cancellation()?;
            search.add_batch(&batch, &AllRows)
        })?;
        Ok(search.finish())
    }

    /// Replaces the rows with the result of an exact search of `segments`.
    pub fn search_exactly(&mut self, segments: &[OpenSegment<'_>]) -> Result<()> {
        self.rows.clear();
        self.hit_share = 1.0;
        for segment in segments {
            for file_number in 0..segment.file_count() {
                let file = segment.get_file(file_number)?;
                let addresses =
                    file.select_addresses(0..file.layout.row_count, self.context.files())?;
                self.add_exact_rows(segment.index, addresses)?;
                self.sort_rows();
                self.rows.truncate(self.limit);
            }
        }
        Ok(())
    }

    /// `scanner` is `None` if all selected rows of `segments` were scored.
    pub fn record_probed_lists(
        &mut self,
        segments: &[OpenSegment<'_>],
        scanner: Option<&Scanner<'_>>,
    ) {
        for segment in segments {
            self.probed_lists.remove(&segment.index);
        }
        // One Euclidean search probes a partition in all of its segments.
        let has_other_searches = segments.len() < self.scope.segments.len()
            || segments.len() > 1 && self.metric == Metric::Dot;
        if let Some(scanner) = scanner.filter(|_| has_other_searches) {
            self.probed_lists
                .extend(segments.iter().map(|it| (it.index, Vec::new())));
            for it in &scanner.lists {
                let lists = self.probed_lists.entry(it.file.segment_index).or_default();
                lists.push((it.list.file, it.list.first_row));
            }
        }
    }

    /// Returns the lists that were not probed, although another segment has a hit in their partition.
    pub fn list_skipped_lists<'b, 'c>(
        &mut self,
        segments: &'b [OpenSegment<'c>],
    ) -> Vec<(&'b OpenSegment<'c>, Vec<&'b List>)> {
        if self.probed_lists.is_empty() || self.needs_exact_search {
            return Vec::new();
        }
        self.sort_rows();
        let get_model_file =
            |index: usize| &self.scope.segments[index].segment.files[MODEL_FILE_INDEX];
        let mut skipped = Vec::new();
        for segment in segments {
            let Some(probed_lists) = self.probed_lists.get_mut(&segment.index) else {
                continue;
            };
            probed_lists.sort_unstable();
            let hits = self.rows.iter().take(self.limit).filter(|row| {
                row.segment_index != segment.index
                    && get_model_file(row.segment_index) == get_model_file(segment.index)
            });
            let partitions: BTreeSet<_> = hits.filter_map(|row| row.partition).collect();
            let lists: Vec<_> = partitions
                .into_iter()
                .flat_map(|partition| segment.directory.find_list_indexes(partition))
                .map(|index| &segment.directory.lists[index as usize])
                .filter(|list| {
                    probed_lists
                        .binary_search(&(list.file, list.first_row))
                        .is_err()
                })
                .collect();
            skipped.extend((!lists.is_empty()).then_some((segment, lists)));
        }
        skipped
    }

    pub fn finish(mut self) -> Result<SearchResult> {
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
        // Either the product or `1 - dot` can be arbitrarily near zero.
        let get_magnitude = |value: f64| value.abs().max((1.0 + value).abs());
        let needs_exact_value = |row: &mut RankedRow| {
            let (value, deviation, estimate) = (row.hit.value, row.deviation, row.get_estimate());
            let is_imprecise = match self.metric {
                Metric::Dot => {
                    estimate.is_imprecise(get_magnitude(value)) || deviation < MIN_DOT_DEVIATION
                }
                _ => estimate.is_imprecise(value) && !estimate.may_be_copy(),
            };
            let min_value = value - f64::from(CROWDING_DEVIATION_COUNT) * deviation;
            row.partition.is_some()
                && (min_value <= max_exact_value || is_imprecise && min_value <= hit_bound)
        };
        let uncertain = self.rows.extract_if(.., needs_exact_value);
        let uncertain = uncertain
            .map(|row| (row.segment_index, row.hit.address))
            .collect();
        self.rank_exactly(uncertain)?;
        self.sort_rows();
        // A filter reports a failed test this way.
        self.context.check_cancellation()?;
        let estimates = self
            .rows
            .iter()
            .take(2 * self.limit)
            .map(RankedRow::get_estimate);
        let estimates = ShardEstimates::new(estimates.collect(), self.hit_share);
        let hits = self.rows.into_iter().take(self.request.limit);
        Ok(SearchResult {
            hits: hits.map(|row| (row.segment_index, row.hit)).collect(),
            estimates,
            statistics: self.statistics,
        })
    }

    /// Returns whether more rows closely follow the last hit than their segments' calibrations allow,
    /// as when the nearest rows are deleted. Copies of one vector count once.
    fn is_crowded(&self) -> bool {
        let get_max_crowding = |row: &RankedRow| {
            let metadata = &self.scope.segments[row.segment_index].metadata;
            metadata.calibration.parameters.max_crowding
        };
        // The hits of a shard may be crowded by those of others.
        let mut hits = self.rows.iter().take(self.limit);
        if self.scope.row_fraction < 1.0 && hits.any(|row| get_max_crowding(row) == 0.0) {
            return true;
        }
        let Some(rows @ [last, ..]) = self.rows.get(self.limit - 1..) else {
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
    fn rank_exactly(&mut self, mut rows: Vec<(usize, RowAddress)>) -> Result<()> {
        rows.sort_unstable();
        for rows in rows.chunk_by(|a, b| a.0 == b.0) {
            self.add_exact_rows(rows[0].0, rows.iter().map(|row| row.1).collect())?;
        }
        Ok(())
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

fn read_keys(rows: &[(&OpenFile<'_>, usize)], context: &dyn SearchContext) -> Result<Vec<Key>> {
    let missing = rows.iter().filter(|(file, _)| file.loaded.is_none());
    let create_column = |&(file, row): &(&OpenFile<'_>, usize)| {
        let column = StoredKeyColumn {
            file: file.file.clone(),
            offset: file.layout.get_keys_offset(),
            row_count: file.layout.row_count as usize,
        };
        (column, row)
    };
    let columns: Vec<_> = missing.map(create_column).collect();
    let requests: Vec<_> = columns.iter().map(|(column, row)| (column, *row)).collect();
    let mut read_keys = read_stored_keys(&requests, context.files())?.into_iter();
    let get_key = |&(file, row): &(&OpenFile<'_>, usize)| match &file.loaded {
        Some(loaded) => Some(loaded.keys.get_key(row)),
        None => read_keys.next(),
    };
    Ok(rows.iter().filter_map(get_key).collect())
}
