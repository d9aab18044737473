//! Searches the segments that share a model and a calibration.
//!
//! A search runs in rounds of growing size. The probing rule picks the lists that can still improve
//! the result, and their hits tighten the rule for the next round. If a filter has so few rows that
//! scoring all of them costs less, the search does that instead.

use stagedex_core::{Result, prefetch_value};
use stagedex_index::SearchContext;

use super::cost::{BYTE_NANOSECONDS, estimate_scan_nanoseconds};
use super::open_segment::OpenSegment;
use super::pool::{Neighbor, add_slack};
use super::prepared_query::PreparedQuery;
use super::probe_rule::{MIN_RANK_RATIO, ProbeRule};
use super::ranking::ListRanking;
use super::refine::refine_neighbors;
use super::router::{RoutedList, Router};
use super::row_positions::{RowPositions, scan_for_rows};
use super::scanner::{RANDOM_ACCESS_BYTES, Scanner, get_sparse_row_bytes};
use super::sublist_queue::SublistQueue;
use crate::legacy::calibration::{
    CALIBRATED_LIMIT, MIN_EXTENSION_DEVIATIONS, SearchParameters, Thresholds,
};
use crate::legacy::directory::List;
use crate::search::request::VectorQuery;

/// The first round probes this many partitions whatever the bound is.
const FIRST_ROUND_PARTITION_COUNT: f32 = 3.0;
const ROUND_GROWTH: f32 = 2.0;
/// Bounds the work of a round, before which the search checks its cancellation and its cost.
const MAX_ROUND_PARTITION_COUNT: f32 = 512.0;
/// Scanning this many rows costs less than routing.
const MAX_UNROUTED_ROW_COUNT: u64 = 512;
/// The time to locate a listed row and to score it, apart from its code's bytes.
const LISTED_ROW_NANOSECONDS: f64 = 30.0;
/// The time that a filter takes for one candidate while it lists its rows.
const CANDIDATE_NANOSECONDS: f64 = 10.0;
/// The time that it takes to test one row.
const TESTED_ROW_NANOSECONDS: f64 = 25.0;
/// How many lists or listed rows ahead a centroid is loaded.
const PREFETCH_COUNT: usize = 4;
const FIRST_ROUND_SUBLIST_COUNT: usize = 8;
/// While partitions are still being added, a round probes at most one in this many known sublists.
const EARLY_SUBLIST_DIVISOR: usize = 12;
/// For each factor of 10 by which a filter keeps less than a fifth of the rows.
const NARROWING_PER_DECADE: f32 = 0.4;
const MAX_NARROWING: f32 = 1.0;
/// The time of a search apart from its scans.
const FIXED_NANOSECONDS: f64 = 50_000.0;
/// Hits are dense if their centroids are this many times as far, relative to them, as is typical,
const DENSE_DISTANCE_FACTOR: f32 = 3.0;
/// or this many times as far as they are,
const DENSE_DISTANCE_RATIO: f32 = 10.0;
/// or if the scan passes this share of the rows, and this many for each hit.
const DENSE_CANDIDATE_SHARE: f64 = 0.25;
const DENSE_CANDIDATES_PER_HIT: f64 = 20.0;
/// A rotated vector of few dimensions repeats its values, so the rounding errors of a lookup add up.
const DENSE_SCAN_DEVIATIONS: f32 = 8.0;
/// The lowest of many estimates are too low, so a bound among dense rows adds this many deviations.
const DENSE_BOUND_DEVIATION_COUNT: f32 = 3.0;
/// What the projection drops of a query and a row of one cluster is aligned, which makes the row's
/// estimate too far. Calibration misses that if all neighbors of its queries have the same bias.
const MIN_PROJECTED_SCAN_DEVIATIONS: f32 = 2.3;
/// The share of the error from aligned tails that a bound adds. The deviations cover the rest.
const TAIL_SLACK_SHARE: f32 = 0.8;
/// Under dot, the deviations cover less of it.
const DOT_TAIL_SLACK_SHARE: f32 = 1.1;
/// A search of at most this many rows creates and caches missing row positions. They take 4 bytes a row
/// outside the query's memory budget, so a larger search scans the addresses, with the same result.
const MAX_CREATED_POSITION_COUNT: u64 = 8_000_000;
/// Aligned tails can make up all of a hit's inner product.
const MAX_DOT_SLACK_RATIO: f32 = 1.0;
/// The centroids say less about the neighbors of a drifted query, so its probing widens.
const SCORE_PER_DRIFT: f32 = 2.0;
/// The neighbors of a remote query are at the edges of many clusters. A few outliers in its first
/// partitions would hide that, so it probes this many before the ranks of its hits count.
const MIN_REMOTE_PARTITION_COUNT: f32 = 128.0;
const MIN_REMOTE_SUBLIST_COUNT: f32 = 512.0;
/// A query is an outlier if its residual is this many times as long as the median row's.
const OUTLIER_QUERY_RATIO: f32 = 1.6;
/// A row that shares the residual of such a query has at least this fraction of its length.
const OUTLIER_LIST_RATIO: f32 = 0.8;
/// Under dot a query's length is arbitrary, so that limit is this multiple of the lists' mean radius.
const DOT_OUTLIER_LIST_RATIO: f32 = 1.25;

struct GroupSearch<'a, 'b> {
    request: &'a VectorQuery,
    query: &'a PreparedQuery<'a>,
    segments: &'a [OpenSegment<'b>],
    context: &'a dyn SearchContext,
    parameters: &'a SearchParameters,
    row_fraction: f32,

    /// Whether an earlier search found the neighbors closer together than the codes resolve. Their
    /// errors are then correlated, and the calibrated thresholds do not apply.
    is_dense: bool,
    scanner: Scanner<'a>,
}

/// Adds the nearest rows of `segments` to `ranking`.
pub fn search_group(
    request: &VectorQuery,
    segments: &[OpenSegment<'_>],
    min_tail_error: f32,
    ranking: &mut ListRanking<'_, '_>,
    context: &dyn SearchContext,
) -> Result<()> {
    let query = &PreparedQuery::new(&segments[0].model, &request.vector);
    if query.is_out_of_range() {
        ranking.needs_exact_search = true;
        return Ok(());
    }
    for segment in segments {
        ranking.add_unbounded_lists(query, segment)?;
    }
    let tail_errors = segments
        .iter()
        .map(|it| it.metadata.query_statistics.tail_error);
    let usual_tail_error = tail_errors.fold(min_tail_error, f32::max);
    let create_search = |ranking: &ListRanking<'_, '_>, is_dense, tail_error| GroupSearch {
        request,
        query,
        segments,
        context,
        parameters: &segments[0].metadata.calibration.parameters,
        row_fraction: ranking.scope.row_fraction as f32,

        is_dense,
        scanner: create_scanner(query, tail_error, ranking, context),
    };
    let mut search = create_search(ranking, false, usual_tail_error);
    // The cost of probing depends on how far the filter's rows are, which only probing shows.
    let is_listed = search.is_listing_cheaper(2.0 * search.estimate_unfiltered_nanoseconds());
    let is_listed = search.scan_rows(is_listed, ranking)?;
    let has_dense_hits = search.has_dense_hits();
    let mut rows = refine_neighbors(&mut search.scanner, ranking.scope)?;
    let is_dense = has_dense_hits || rows.is_bound_uncertain(ranking.limit);
    if is_dense || TAIL_SLACK_SHARE * rows.tail_error > usual_tail_error {
        ranking.statistics += search.scanner.statistics;
        search = create_search(ranking, is_dense, rows.tail_error.max(usual_tail_error));
        if is_dense {
            search.scanner.pool.bound_deviation_count = DENSE_BOUND_DEVIATION_COUNT;
        }
        search.scan_rows(is_listed, ranking)?;
        rows = refine_neighbors(&mut search.scanner, ranking.scope)?;
    }
    ranking.add_neighbors(query, &search.scanner, rows)
}

/// Like [`search_group`], for small segments whose tail error is unknown. It scans all their lists,
/// and rejects only rows that would be no hits even if their tails were parallel to the query's.
pub fn search_unmeasured_group(
    request: &VectorQuery,
    segments: &[OpenSegment<'_>],
    ranking: &mut ListRanking<'_, '_>,
    context: &dyn SearchContext,
) -> Result<()> {
    let query = &PreparedQuery::new(&segments[0].model, &request.vector);
    if query.is_out_of_range() {
        ranking.needs_exact_search = true;
        return Ok(());
    }
    let mut scanner = create_scanner(query, 0.0, ranking, context);
    scanner.assumes_parallel_tails = true;
    // There is no second pass, so the bounds are those for dense hits.
    scanner.pool.bound_deviation_count = DENSE_BOUND_DEVIATION_COUNT;
    scanner.set_thresholds(&Thresholds::EXHAUSTIVE);
    for segment in segments {
        ranking.add_unbounded_lists(query, segment)?;
        queue_lists(&mut scanner, segment, &segment.directory.lists)?;
    }
    scanner.scan_queued_rows()?;

    let rows = refine_neighbors(&mut scanner, ranking.scope)?;
    ranking.add_neighbors(query, &scanner, rows)
}

/// Queues those of `lists` that their radius does not exclude.
fn queue_lists<'a>(
    scanner: &mut Scanner<'a>,
    segment: &'a OpenSegment<'_>,
    lists: impl IntoIterator<Item = &'a List>,
) -> Result<()> {
    let query = scanner.query;
    for list in lists.into_iter().filter(|list| !query.is_unbounded(list)) {
        let index = scanner.open_list(segment.get_file(list.file)?, list, 1.0, None);
        if scanner.can_have_hits(index) {
            scanner.queue_list(index)?;
        }
    }
    Ok(())
}

/// Scans the lists that the searches of `segments` skipped in the partitions of the hits. A copy of a
/// hit is in the same partition, and may have a smaller key.
pub fn search_hit_partitions(
    request: &VectorQuery,
    segments: &[OpenSegment<'_>],
    ranking: &mut ListRanking<'_, '_>,
    context: &dyn SearchContext,
) -> Result<()> {
    for (segment, lists) in ranking.list_skipped_lists(segments) {
        let query = &PreparedQuery::new(&segment.model, &request.vector);
        let tail_error = segment.metadata.query_statistics.tail_error;
        let mut scanner = create_scanner(query, tail_error, ranking, context);
        scanner.set_thresholds(&Thresholds::EXHAUSTIVE);
        queue_lists(&mut scanner, segment, lists)?;
        scanner.scan_queued_rows()?;

        let rows = refine_neighbors(&mut scanner, ranking.scope)?;
        ranking.add_neighbors(query, &scanner, rows)?;
    }
    Ok(())
}

fn create_scanner<'a>(
    query: &'a PreparedQuery<'a>,
    tail_error: f32,
    ranking: &ListRanking<'_, '_>,
    context: &'a dyn SearchContext,
) -> Scanner<'a> {
    let bound = query.convert_to_bound(ranking.bound);
    let mut scanner = Scanner::new(query, ranking.limit, bound, context);

    scanner.pool.slack = TAIL_SLACK_SHARE * tail_error;
    if query.is_dot {
        scanner.pool.slack = DOT_TAIL_SLACK_SHARE * tail_error;
        scanner.pool.max_slack_ratio = MAX_DOT_SLACK_RATIO;
    }
    scanner
}

impl GroupSearch<'_, '_> {
    /// Fills the pool. Returns whether it listed the filter's rows, as it does if `is_listed`.
    fn scan_rows(&mut self, is_listed: bool, ranking: &mut ListRanking<'_, '_>) -> Result<bool> {
        self.set_thresholds(self.parameters.table);
        let is_listed = is_listed || !self.probe_lists()?;
        if is_listed {
            self.score_listed_rows()?;
        } else {
            ranking.hit_share = ranking.hit_share.min(self.estimate_hit_share());
        }
        ranking.record_probed_lists(self.segments, (!is_listed).then_some(&self.scanner));

        Ok(is_listed)
    }

    /// Widens the calibrated deviations where they hold only for queries like the calibration's.
    fn set_thresholds(&mut self, mut thresholds: Thresholds) {
        let (calibrated_count, table) = (thresholds.extension_deviations, self.parameters.table);
        if self.query.model.shape.is_projected {
            thresholds.scan_deviations +=
                (MIN_PROJECTED_SCAN_DEVIATIONS - table.scan_deviations).max(0.0);
            thresholds.extension_deviations +=
                (MIN_EXTENSION_DEVIATIONS - table.extension_deviations).max(0.0);
        }
        if self.is_dense {
            thresholds = thresholds.combine_with(Thresholds::EXHAUSTIVE, f32::max);
            thresholds.scan_deviations = thresholds.scan_deviations.max(DENSE_SCAN_DEVIATIONS);
        }
        self.scanner.alignment_weight = calibrated_count / thresholds.extension_deviations;
        self.scanner.set_thresholds(&thresholds);
    }

    fn has_dense_hits(&mut self) -> bool {
        let selectivities = self.segments.iter().map(|it| it.filter.selectivity());
        let Scanner {
            pool,
            lists,
            bounded_counts,
            ..
        } = &mut self.scanner;
        let match_count = bounded_counts.candidate_count as f64 * selectivities.fold(0.0, f64::max);
        // A projected scan passes as many rows if the query has a long tail.
        let has_many_candidates = !self.query.model.shape.is_projected
            && bounded_counts.compute_share() > DENSE_CANDIDATE_SHARE
            && match_count > DENSE_CANDIDATES_PER_HIT * pool.limit as f64;
        let ratio =
            DENSE_DISTANCE_RATIO.min(DENSE_DISTANCE_FACTOR * (1.0 - self.parameters.min_excess));
        let max_distance = ratio.powi(2) * pool.bound;
        let is_far =
            |hit: &Neighbor| lists[hit.candidate.list as usize].centroid_distance > max_distance;
        has_many_candidates || !self.query.is_dot && pool.select_hits().iter().any(is_far)
    }

    fn estimate_unfiltered_nanoseconds(&self) -> f64 {
        let estimate = |segment: &OpenSegment<'_>| {
            estimate_scan_nanoseconds(self.request, &segment.metadata, segment.directory.row_count)
        };
        FIXED_NANOSECONDS + self.segments.iter().map(estimate).sum::<f64>()
    }

    /// Returns whether the filters can list their rows, and scoring all takes under `max_nanoseconds`.
    fn is_listing_cheaper(&self, max_nanoseconds: f64) -> bool {
        let mut nanoseconds = 0.0;
        for segment in self.segments {
            let Some(candidate_count) = segment.filter.count_candidates().map(|it| it as f64)
            else {
                return false;
            };
            let row_count = candidate_count
                .min(segment.filter.selectivity() * segment.directory.row_count as f64);
            nanoseconds += candidate_count * CANDIDATE_NANOSECONDS;

            let list_count = row_count.min(segment.directory.lists.len() as f64);
            let bytes = row_count * (get_sparse_row_bytes(self.query.model.shape) as f64)
                + list_count * self.query.model.centroid_bytes as f64;
            nanoseconds += row_count * LISTED_ROW_NANOSECONDS + bytes * BYTE_NANOSECONDS;
        }
        nanoseconds < max_nanoseconds
    }

    /// Replaces the rows found so far.
    fn score_listed_rows(&mut self) -> Result<()> {
        self.scanner.clear_rows();
        self.set_thresholds(
            self.parameters
                .table
                .combine_with(self.parameters.shard, f32::max),
        );
        let row_count: u64 = self.segments.iter().map(|it| it.directory.row_count).sum();
        let creates_positions = row_count <= MAX_CREATED_POSITION_COUNT;
        for segment in self.segments {
            let key = RowPositions::get_key(segment.segment);
            let positions = self.context.find_typed_object::<RowPositions>(key);
            let addresses = segment.filter.list_rows()?;
            let positions = match positions {
                None if creates_positions && !addresses.is_empty() => {
                    Some(RowPositions::get_or_create(segment.segment, self.context)?)
                }
                positions => positions,
            };
            let (lists, rows) = match positions.filter(|it| it.is_usable()) {
                Some(positions) => positions.locate_rows(&segment.directory, &addresses),
                None => scan_for_rows(segment, &addresses, self.context)?,
            };
            let mut start = 0;
            for run in lists.chunk_by(u32::eq) {
                let (list, rows) = (
                    &segment.directory.lists[run[0] as usize],
                    &rows[start..][..run.len()],
                );
                start += run.len();
                if let Some(&upcoming) = lists.get(start + PREFETCH_COUNT) {
                    self.query.model.prefetch_centroid(
                        segment.directory.lists[upcoming as usize].partition as usize,
                    );
                }
                if self.query.is_unbounded(list) {
                    continue;
                }
                let list = self
                    .scanner
                    .open_list(segment.get_file(list.file)?, list, 1.0, None);
                self.scanner.queue_listed_rows(list, rows);
            }
        }
        self.scanner.scan_queued_rows()
    }

    /// Returns `false` if it stopped because it had taken as long as listing does.
    fn probe_lists(&mut self) -> Result<bool> {
        let row_count: u64 = self.segments.iter().map(|it| it.directory.row_count).sum();
        if row_count <= MAX_UNROUTED_ROW_COUNT && self.request.nprobes.is_none() {
            return self.scan_all_lists().map(|()| true);
        }
        self.scanner.reserve_buffers();
        let directories = self.segments.iter().map(|segment| &*segment.directory);
        let mut router = Router::new(self.query, directories.collect(), self.parameters);
        let mut rules = [ProbeRule::new(
            self.query.is_dot,
            self.parameters.min_excess,
            f32::INFINITY,
            self.scanner.pool.bound,
            [],
        ); 2];
        let kernels = self.query.model.kernels;
        let mut sublists = SublistQueue::new(kernels, self.parameters.radius_weight, rules[1]);
        let nprobes = self.request.nprobes.map(|nprobes| nprobes as f32);
        let uses_sublists = nprobes.is_none()
            && self.choose_thresholds().1.sublist_score < Thresholds::EXHAUSTIVE.sublist_score;
        let mut partition_count = nprobes.unwrap_or(FIRST_ROUND_PARTITION_COUNT);
        let (mut lists, mut probed_sublist_count) = (Vec::new(), 0);
        let mut is_remote = false;
        loop {
            let has_partitions = router.route_round(&rules[0], partition_count, &mut lists);
            self.open_lists(&lists, uses_sublists.then_some(&mut sublists))?;
            lists.clear();
            let mut max_count = sublists.count_sublists() / EARLY_SUBLIST_DIVISOR;
            if !has_partitions {
                max_count = max_count.max(probed_sublist_count);
            }
            let max_count = max_count
                .min(3 * probed_sublist_count)
                .max(FIRST_ROUND_SUBLIST_COUNT);
            let sublist_count = sublists.queue_round(&mut self.scanner, &rules[1], max_count);
            if !has_partitions && sublist_count == 0 {
                // An earlier bound would make ordinary queries look remote.
                if is_remote || nprobes.is_some() || !self.is_remote(&router) {
                    break;
                }
                is_remote = true;
                if self.query.is_dot {
                    let bound = self.scanner.pool.bound;
                    router.route_parallel_rows(bound, MIN_REMOTE_PARTITION_COUNT, &mut lists);
                    self.open_lists(&lists, None)?;
                    lists.clear();
                }
            }
            let earlier_counts = self.scanner.bounded_counts;
            self.scanner.scan_queued_rows()?;
            let round_counts = self.scanner.bounded_counts.subtract(earlier_counts);
            // Without enough hits yet, most of the probing is still to come.
            let factor = if self.scanner.pool.bound.is_finite() {
                1.0
            } else {
                MIN_RANK_RATIO
            };
            if self.is_listing_cheaper(f64::from(factor) * self.estimate_elapsed_nanoseconds()) {
                return Ok(false);
            }
            rules = self.create_rules(&sublists, router.get_nearest_distance(), is_remote);
            // Sub-centroids do not resolve rows that the scan does not, so such rows may be in any sublist.
            if self.is_dense
                && (sublist_count == 0
                    || round_counts.compute_share() > DENSE_CANDIDATE_SHARE / 4.0)
            {
                rules[1].hit_distance = f32::INFINITY;
            }
            // Nor do their products with a remote query show a row that is parallel to it.
            if is_remote && self.query.is_dot {
                rules[1].hit_distance = f32::INFINITY;
            }
            probed_sublist_count += sublist_count;
            partition_count = (ROUND_GROWTH * partition_count).min(MAX_ROUND_PARTITION_COUNT);
        }
        self.scanner.statistics.scanned_bytes += router.count_compared_bytes() as u64;
        if nprobes.is_none()
            && let Some(min_radius) = self.find_outlier_radius(&router)?
        {
            let lists = router.route_outlier_lists(min_radius, self.scanner.pool.bound);
            self.open_lists(&lists, None)?;
            self.scanner.scan_queued_rows()?;
        }
        Ok(true)
    }

    /// If the query is an outlier, returns the radius beyond which a row may share its residual.
    /// Calibration saw no such pairs, and they need not have near centroids.
    fn find_outlier_radius(&self, router: &Router<'_>) -> Result<Option<f32>> {
        let (segment, query_radius) = (&self.segments[0], router.get_query_radius());
        let max_usual_radius = query_radius / OUTLIER_QUERY_RATIO;
        let (is_outlier, min_radius) = if self.query.is_dot {
            (
                query_radius > router.mean_list_radius,
                DOT_OUTLIER_LIST_RATIO * router.mean_list_radius,
            )
        } else {
            let usual_radius = segment.metadata.calibration.centroid_distance.sqrt();
            (
                usual_radius < max_usual_radius,
                OUTLIER_LIST_RATIO * query_radius,
            )
        };
        // A row of a wide cluster is far from its centroid too, but so are the other rows there. A
        // list of under half the mean length may consist of outliers.
        let min_row_count =
            segment.directory.row_count / (2 * self.query.model.partition_count() as u64);
        let is_outlier =
            is_outlier && self.scanner.estimate_median_radius(min_row_count)? < max_usual_radius;
        Ok(is_outlier.then_some(min_radius))
    }

    fn is_remote(&mut self, router: &Router<'_>) -> bool {
        let hit_count = self.choose_thresholds().0;
        let (_, bound) = self.scanner.pool.select_first_hits(hit_count);
        let metadata = &self.segments[0].metadata;
        let usual_distance = metadata.query_statistics.hit_distance;
        let nearest_distance = router.get_nearest_distance();
        let calibration = &metadata.calibration;
        if self.query.is_dot {
            // Format 1 stores no products to compare with, so any query may be remote.
            calibration.is_remote_under_dot(nearest_distance, bound, usual_distance)
                || calibration.centroid_distance == 0.0 && calibration.recall.is_some()
        } else {
            calibration.is_remote(nearest_distance, bound, usual_distance)
        }
    }

    fn estimate_elapsed_nanoseconds(&self) -> f64 {
        let statistics = self.scanner.statistics;
        let bytes =
            statistics.scanned_bytes + statistics.refined_row_count * RANDOM_ACCESS_BYTES as u64;
        // A test also needs the row's address.
        BYTE_NANOSECONDS * bytes as f64
            + 2.0 * TESTED_ROW_NANOSECONDS * self.scanner.tested_row_count as f64
    }

    /// Returns this search's share of the table's hits. That is its share of the rows, unless its hits
    /// are concentrated in few fragments, as when the table is ordered by topic or a filter selects a
    /// range of it.
    fn estimate_hit_share(&mut self) -> f32 {
        if self.row_fraction >= 1.0 {
            return 1.0;
        }
        let hits = self.scanner.pool.select_hits().iter();
        let mut fragments: Vec<_> = hits.map(|hit| hit.address.fragment_id()).collect();
        fragments.sort_unstable();
        let count_pairs = |hits: &[u32]| (hits.len() * hits.len().saturating_sub(1)) as f32;
        let shared_count: f32 = fragments.chunk_by(u32::eq).map(count_pairs).sum();
        (shared_count / count_pairs(&fragments)).max(self.row_fraction)
    }

    /// Returns the number of hits that the probing rules follow, and the thresholds for those. The
    /// hits beyond this search's share of a large limit are rarely among the table's.
    fn choose_thresholds(&mut self) -> (usize, Thresholds) {
        let (limit, hit_share) = (self.scanner.pool.limit as f32, self.estimate_hit_share());
        let hit_count = (hit_share * limit).ceil().max(CALIBRATED_LIMIT as f32);
        let interpolate = |share| {
            let probing = self
                .parameters
                .interpolate_thresholds(share * limit / hit_count);
            Thresholds {
                partition_score: probing.partition_score,
                sublist_score: probing.sublist_score,
                ..self.parameters.interpolate_thresholds(share)
            }
        };
        let thresholds =
            interpolate(self.row_fraction).combine_with(interpolate(hit_share), f32::max);
        (hit_count as usize, thresholds)
    }

    /// The probing rule widens enough for deleted neighbors, which is more than a selective filter
    /// needs. Returns what is taken off its thresholds again.
    fn compute_filter_narrowing(&self) -> f32 {
        let selectivities = self
            .segments
            .iter()
            .map(|it| it.filter.selectivity() as f32);
        let decade_count = -(5.0 * selectivities.fold(0.0, f32::max)).log10();
        (NARROWING_PER_DECADE * decade_count).clamp(0.0, MAX_NARROWING)
    }

    /// Returns the rules for partitions and for sublists. `nearest_distance` is that of a centroid.
    fn create_rules(
        &mut self,
        sublists: &SublistQueue,
        nearest_distance: f32,
        is_remote: bool,
    ) -> [ProbeRule; 2] {
        let (hit_count, mut thresholds) = self.choose_thresholds();
        let calibration = &self.segments[0].metadata.calibration;
        let drift = if self.query.is_dot {
            0.0
        } else {
            calibration.measure_drift(nearest_distance, self.scanner.pool.bound)
        };
        let narrowing = self.compute_filter_narrowing() - SCORE_PER_DRIFT * drift;
        thresholds.partition_score -= narrowing;
        thresholds.sublist_score -= narrowing;
        if self.request.nprobes.is_some() {
            thresholds.partition_score = f32::NEG_INFINITY;
        }
        self.set_thresholds(thresholds);
        let Scanner { pool, lists, .. } = &mut self.scanner;
        let (slack, max_slack_ratio) = (pool.slack, pool.max_slack_ratio);
        let (is_dot, (hits, bound)) = (self.query.is_dot, pool.select_first_hits(hit_count));
        // Rows are assigned to clusters by their projections, which are up to `slack` farther.
        let bound = add_slack(bound, slack, max_slack_ratio);
        let remote_factor = f32::from(is_remote);
        let hits = hits.iter();
        let get_list = |hit: &Neighbor| &lists[hit.candidate.list as usize];
        let partitions = hits
            .clone()
            .map(|hit| (hit.distance.value, get_list(hit).partition_rank));
        let sublists = hits.filter_map(|hit| {
            let rank = sublists.find_rank(&hit.candidate, &get_list(hit).list)?;
            Some((hit.distance.value, rank))
        });
        [
            ProbeRule::new(
                is_dot,
                self.parameters.min_excess,
                thresholds.partition_score,
                bound,
                partitions,
            )
            .raise_min_rank(remote_factor * MIN_REMOTE_PARTITION_COUNT)
            .narrow_from(self.parameters.table.partition_score),
            ProbeRule::new(
                is_dot,
                self.parameters.min_excess,
                thresholds.sublist_score,
                bound,
                sublists,
            )
            .raise_min_rank(remote_factor * MIN_REMOTE_SUBLIST_COUNT)
            .narrow_from(self.parameters.table.sublist_score),
        ]
    }

    fn scan_all_lists(&mut self) -> Result<()> {
        let mut lists = Vec::new();
        for (opened, segment) in self.segments.iter().zip(0..) {
            let create_list = |list| RoutedList {
                segment,
                list,
                rank: 1.0,
                partition: None,
            };
            lists.extend((0..opened.directory.lists.len() as u32).map(create_list));
        }
        self.open_lists(&lists, None)?;
        self.scanner.scan_queued_rows()
    }

    /// Adds the sublists of `routed_lists` to `sublists`, and queues the other lists whole.
    fn open_lists(
        &mut self,
        routed_lists: &[RoutedList],
        mut sublists: Option<&mut SublistQueue>,
    ) -> Result<()> {
        let segments = self.segments;
        for routed_lists in routed_lists.chunks(MAX_ROUND_PARTITION_COUNT as usize) {
            self.context.check_cancellation()?;
            self.scanner.scan_queued_rows()?;
            let (mut lists, mut clustered) = (
                Vec::with_capacity(routed_lists.len()),
                Vec::with_capacity(routed_lists.len()),
            );
            for routed in routed_lists {
                prefetch_value(
                    &segments[routed.segment as usize].directory.lists[routed.list as usize],
                );
            }
            for routed in routed_lists {
                let segment = &segments[routed.segment as usize];
                let list = &segment.directory.lists[routed.list as usize];
                lists.push((segment.get_file(list.file)?, list, routed));
            }
            let mut upcoming = lists.iter();
            for (position, &(file, list, routed)) in lists.iter().enumerate() {
                let count = if position == 0 { PREFETCH_COUNT } else { 1 };
                for &(_, list, routed) in upcoming.by_ref().take(count) {
                    if routed.partition.is_none() || !self.query.model.shape.is_projected {
                        self.query.model.prefetch_centroid(list.partition as usize);
                    }
                }
                let is_clustered = sublists.is_some() && list.sublist_count > 0;
                if self.query.is_unbounded(list) {
                    continue;
                }
                let index = self
                    .scanner
                    .open_list(file, list, routed.rank, routed.partition);
                if !self.scanner.can_have_hits(index) {
                    continue;
                }
                if is_clustered {
                    clustered.push(index);
                } else {
                    self.scanner.queue_list(index)?;
                }
            }
            if let Some(sublists) = &mut sublists {
                sublists.add_lists(&mut self.scanner, &clustered)?;
            }
        }
        Ok(())
    }
}
