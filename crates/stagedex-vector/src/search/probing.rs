//! Decides how much of the segments of one model a search scans.
//!
//! A search runs in rounds. Each opens more partitions, and scans the best of all open leaves. There
//! is one rule for stopping: the calibrated minimum is scanned, and the last doubling of the work
//! found only a small share of the nearest rows. The rows that are still missing are then about as
//! few, whatever the query, the filter and the limit are. `journal/vector-format-3.md` has the
//! measurements.

use std::f32::consts::SQRT_2;

use stagedex_core::Result;
use stagedex_index::get_file_key;

use super::anchors::Anchors;
use super::leaf_queue::LeafQueue;
use super::open_segment::{OpenSegment, count_copies};
use super::partition_order::PartitionOrder;
use super::pool::Pool;
use super::prepared_query::PreparedQuery;
use super::query_vector::MAX_PRECISE_DISTANCE;
use super::ranking::Ranking;
use super::request::VectorQuery;
use super::rescore::Rescorer;
use super::scan::scan_best_leaves;
use super::search_width::{
    count_probes, estimate_widening, get_first_route_length, get_min_fraction,
};
use super::selected_rows::{SelectedRows, rank_all_rows, rank_unencoded_rows};
use super::uncertainty::CROWDING_DEVIATION_COUNT;
use crate::segment_files::MODEL_FILE_INDEX;

/// The rule follows this many rows for each hit, because the hits alone are too few for a stable share.
const NEAR_ROWS_PER_HIT: f32 = 6.0;
/// The largest share of those rows that the last doubling may find, relative to the allowed loss.
const RECENT_SHARE_PER_LOSS: f32 = 1.6;
/// The same for a query that is an outlier or converges slowly. Each doubling then finds nearly as much
/// as the one before.
const STRICT_RECENT_SHARE_PER_LOSS: f32 = 0.6;
/// A search converges slowly if it needs this many times the expected work. The rule then counts its
/// last two doublings.
const SLOW_CONVERGENCE_EXCESS: f32 = 2.5;
/// These nearest partitions are scanned whole, because a leaf's score hides a row that is far nearer
/// than its other rows, such as a copy of the query.
const WHOLE_PARTITION_COUNT: usize = 4;
/// Calibration saw no outlier query, so its minimum is this many times as large.
const OUTLIER_QUERY_WIDENING: f32 = 4.0;
/// The outliers that a search scans at least, relative to the other rows, if the query is an outlier.
const OUTLIER_QUERY_WORK_RATIO: f32 = 1.0;
/// The same for other queries under dot, whose hits may be the longest rows.
const DOT_WORK_RATIO: f32 = 0.125;
/// Widens the lower bounds of a search that is repeated because its scan was biased.
const BIASED_MARGIN_FACTOR: f32 = 3.0;

/// Adds the nearest selected rows of `segments`, which share a model, to `ranking`. The first segment
/// is the largest.
pub fn search_model(
    request: &VectorQuery,
    segments: &[OpenSegment<'_>],
    ranking: &mut Ranking<'_>,
) -> Result<()> {
    let query = &PreparedQuery::new(&segments[0].model, &request.vector);
    if query.is_out_of_range() {
        return rank_all_rows(segments, ranking);
    }
    let max_bound = query.convert_to_bound(ranking.bound);
    let mut search = ModelSearch::new(
        request,
        query,
        segments,
        ranking,
        [f32::NEG_INFINITY, max_bound],
        1.0,
    );
    let mut hit_distance = search.find_neighbors()?.min(max_bound);
    let is_biased = search.rescorer.pool.has_biased_scan();
    // Among rows that the records do not resolve, the lowest estimates are mostly error, and give too low
    // a bound.
    if is_biased || hit_distance > search.rescorer.pool.bound {
        segments
            .iter()
            .for_each(|segment| ranking.remove_segment(segment.index));
        search = ModelSearch::new(
            request,
            query,
            segments,
            ranking,
            [hit_distance, max_bound],
            if is_biased { BIASED_MARGIN_FACTOR } else { 1.0 },
        );
        hit_distance = search.find_neighbors()?.min(max_bound);
    }
    search.rescorer.rank_neighbors()?;
    if query.has_underflow(hit_distance) {
        return rank_all_rows(segments, ranking);
    }
    ranking.bound = ranking.bound.min(query.convert_to_value(hit_distance));
    if query.is_dot || hit_distance > MAX_PRECISE_DISTANCE {
        rank_unencoded_rows(segments, ranking)?;
    }
    Ok(())
}

struct ModelSearch<'a, 'b, 'c> {
    request: &'a VectorQuery,
    rescorer: Rescorer<'a, 'b, 'c>,
    order: PartitionOrder<'a>,
    queue: LeafQueue<'a>,
    probe_count: usize,
    selected_rows: SelectedRows,
    is_outlier: Option<bool>,
}

impl<'a, 'b, 'c> ModelSearch<'a, 'b, 'c> {
    /// The distance of the last hit is within `bounds`. `margin_factor` widens the scan's lower bounds.
    fn new(
        request: &'a VectorQuery,
        query: &'a PreparedQuery<'a>,
        segments: &'a [OpenSegment<'b>],
        ranking: &'a mut Ranking<'c>,
        bounds: [f32; 2],
        margin_factor: f32,
    ) -> Self {
        let (metadata, model_file) = (
            segments[0].metadata,
            &segments[0].segment.files[MODEL_FILE_INDEX],
        );
        let first_length = get_first_route_length(metadata);
        let route = ranking.scope.route.filter(|it| {
            (it.first_length, it.model_key) == (first_length, get_file_key(model_file))
        });
        let deviation_count = metadata
            .calibration
            .get_deviation_count(metadata.is_projected);
        // Without a projection, the ranking gets the estimates of the pool, and counts the close ones.
        let pool_deviation_count = if metadata.is_projected {
            deviation_count
        } else {
            CROWDING_DEVIATION_COUNT
        };
        let near_row_count = (NEAR_ROWS_PER_HIT * ranking.limit as f32) as usize;
        let pool = Pool::new(
            ranking.limit,
            near_row_count,
            bounds,
            pool_deviation_count,
            segments.len(),
        );
        let anchors = Anchors::new(
            query,
            margin_factor * deviation_count,
            first_length.min(segments[0].directory.lists.len()),
        );
        Self {
            request,
            order: PartitionOrder::new(
                query,
                first_length,
                route.map_or_else(Vec::new, |it| it.partitions.clone()),
            ),
            rescorer: Rescorer::new(query, segments, ranking, anchors, pool),
            queue: LeafQueue::default(),
            probe_count: 0,
            selected_rows: SelectedRows::default(),
            is_outlier: None,
        }
    }

    /// Returns the distance of the last hit, or infinity if there are too few.
    fn find_neighbors(&mut self) -> Result<f32> {
        match self.request.nprobes {
            Some(nprobes) => self.scan_partitions(nprobes as usize)?,
            None => self.probe_partitions()?,
        }
        self.rescorer.ranking.statistics.scanned_bytes += self.order.count_compared_bytes() as u64;
        self.rescorer.refine_neighbors()
    }

    /// Scans all leaves of the first `probe_count` partitions, and more only to fill the limit.
    fn scan_partitions(&mut self, mut probe_count: usize) -> Result<()> {
        let partition_count = self.rescorer.query.model.partition_count();
        while !self.rescore_selected_rows(probe_count as f64 / partition_count as f64)? {
            self.open_partitions(probe_count)?;
            scan_best_leaves(&mut self.queue, usize::MAX, &mut self.rescorer)?;
            if self.rescorer.pool.bound.is_finite() || probe_count >= partition_count {
                break;
            }
            probe_count *= 2;
        }
        Ok(())
    }

    fn probe_partitions(&mut self) -> Result<()> {
        let (segments, ranking) = (self.rescorer.segments, &mut *self.rescorer.ranking);
        let (metadata, hit_share) = (segments[0].metadata, ranking.scope.row_fraction as f32);
        let leaf_count = segments
            .iter()
            .map(|it| it.directory.leaf_count)
            .sum::<u64>() as f32;
        let get_calibrated_fraction = |segment: &OpenSegment<'_>| {
            let calibration = &segment.metadata.calibration;
            calibration.scanned_fraction * (hit_share * calibration.shard_count as f32).max(1.0)
        };
        let min_fraction = get_min_fraction(
            metadata.get_shape(),
            ranking.limit,
            count_copies(segments),
            hit_share,
        );
        let min_fraction = segments
            .iter()
            .map(get_calibrated_fraction)
            .fold(min_fraction, f32::max);
        let expected_fraction =
            f64::from(min_fraction) * estimate_widening(ranking.limit, segments[0].selectivity);
        // The rule first applies after a doubling.
        let mut fraction = if min_fraction >= 1.0 {
            1.0
        } else {
            min_fraction / 2.0
        };
        let mut whole_leaf_count = 0;
        while !self.rescore_selected_rows(expected_fraction.max(f64::from(SQRT_2 * fraction)))? {
            if self.probe_count == 0 && fraction < 1.0 {
                self.open_partitions(WHOLE_PARTITION_COUNT)?;
                scan_best_leaves(&mut self.queue, usize::MAX, &mut self.rescorer)?;
                whole_leaf_count = self.queue.taken_count;
            }
            self.open_partitions(count_probes(metadata, fraction.into()))?;
            if fraction >= 1.0 {
                return scan_best_leaves(&mut self.queue, usize::MAX, &mut self.rescorer);
            }
            scan_best_leaves(
                &mut self.queue,
                whole_leaf_count + (fraction * leaf_count).ceil() as usize,
                &mut self.rescorer,
            )?;
            let widening = if self.is_outlier_query() {
                OUTLIER_QUERY_WIDENING
            } else {
                1.0
            };
            if self.finish_round(0, fraction / expected_fraction as f32)
                && 1.01 * fraction >= widening * min_fraction
            {
                self.rescorer.ranking.hit_share = self.rescorer.ranking.hit_share.min(hit_share);
                return self.probe_outliers(fraction * leaf_count);
            }
            fraction *= SQRT_2;
        }
        Ok(())
    }

    /// Searches the extra copies of the outliers by the same rule, after about `scanned_count` other leaves.
    fn probe_outliers(&mut self, scanned_count: f32) -> Result<()> {
        let (query, segments) = (self.rescorer.query, self.rescorer.segments);
        let work_ratio = match self.is_outlier_query() {
            true => OUTLIER_QUERY_WORK_RATIO,
            false if query.is_dot => DOT_WORK_RATIO,
            false => return Ok(()),
        };
        let mut lists = Vec::new();
        for (index, segment) in (0..).zip(segments) {
            let outlier_lists = segment
                .directory
                .get_outlier_lists(query.model.partition_count());
            lists.extend(outlier_lists.iter().map(|list| (index, list)));
        }
        self.rescorer.anchors.sort_lists(&mut lists);
        let (mut queue, first_round) = (LeafQueue::default(), self.rescorer.pool.round);
        let (mut lists, mut leaf_count) = (&lists[..], (work_ratio * scanned_count / 2.0).max(1.0));
        loop {
            let mut missing_count =
                leaf_count / query.model.shape.get_leaf_share() - queue.leaf_count as f32;
            let opened = lists.iter().take_while(|(_, list)| {
                let is_needed = missing_count > 0.0;
                missing_count -= list.count_leaves() as f32;
                is_needed
            });
            let (opened, later) = lists.split_at(opened.count());
            queue.open_lists(opened, &mut self.rescorer)?;
            scan_best_leaves(&mut queue, leaf_count as usize, &mut self.rescorer)?;
            if later.is_empty() && queue.taken_count == queue.leaf_count
                || self.finish_round(first_round, 1.0)
            {
                return Ok(());
            }
            (lists, leaf_count) = (later, leaf_count * SQRT_2);
        }
    }

    /// The query's nearest partitions must be open.
    fn is_outlier_query(&mut self) -> bool {
        *self.is_outlier.get_or_insert_with(|| {
            let anchors = &mut self.rescorer.anchors;
            let nearest =
                anchors.find_indexes(self.queue.nearest_centroid.iter().map(|it| it.id()));
            nearest.iter().all(|&it| anchors.is_outlier(it))
        })
    }

    /// Returns whether the rounds since `first_round` suffice. They scanned `excess` times the expected
    /// fraction.
    fn finish_round(&mut self, first_round: u32, excess: f32) -> bool {
        let is_slow = excess > SLOW_CONVERGENCE_EXCESS;
        let share_per_loss = if is_slow || self.is_outlier_query() {
            STRICT_RECENT_SHARE_PER_LOSS
        } else {
            RECENT_SHARE_PER_LOSS
        };
        let (pool, calibration) = (
            &mut self.rescorer.pool,
            &self.rescorer.segments[0].metadata.calibration,
        );
        let recent_round_count = if is_slow { 4 } else { 2 };
        pool.round += 1;
        pool.round > first_round + recent_round_count
            && pool.bound.is_finite()
            && pool.measure_recent_share(pool.round - recent_round_count)
                < share_per_loss * calibration.get_allowed_loss()
    }

    fn rescore_selected_rows(&mut self, fraction: f64) -> Result<bool> {
        self.selected_rows
            .rescore_if_cheaper(fraction, &mut self.rescorer)
    }

    /// Opens the lists of the first `probe_count` partitions.
    fn open_partitions(&mut self, probe_count: usize) -> Result<()> {
        let (segments, partition_count) = (
            self.rescorer.segments,
            self.rescorer.query.model.partition_count(),
        );
        let (start, mut lists) = (self.probe_count, Vec::new());
        self.probe_count = probe_count.clamp(start, partition_count);
        for (index, segment) in (0..).zip(segments).filter(|_| start < self.probe_count) {
            let directory = &*segment.directory;
            if self.probe_count - start == partition_count {
                let all_lists = directory
                    .lists
                    .iter()
                    .take_while(|list| (list.centroid as usize) < partition_count);
                lists.extend(all_lists.map(|list| (index, list)));
                continue;
            }
            for &partition in &self.order.get_nearest(probe_count)[start..] {
                lists.extend(directory.find_lists(partition).map(|list| (index, list)));
            }
        }
        self.queue.open_lists(&lists, &mut self.rescorer)
    }
}
