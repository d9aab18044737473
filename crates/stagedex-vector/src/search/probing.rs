//! Decides how much of the segments of one model a search scans.
//!
//! A search runs in rounds. Each opens more partitions, and scans the best of all open leaves, until
//! the [`StoppingRule`] holds.

use std::f32::consts::SQRT_2;

use stagedex_core::Result;
use stagedex_index::get_file_key;

use super::anchors::Anchors;
use super::appended_rows::{needs_wider_search, probe_appended_rows, scan_small_segments};
use super::leaf_queue::LeafQueue;
use super::near_partitions::NearPartitions;
use super::open_segment::OpenSegment;
use super::partition_order::PartitionOrder;
use super::pool::{Candidate, Pool};
use super::prepared_query::PreparedQuery;
use super::query_class::QueryClass;
use super::query_vector::MAX_PRECISE_DISTANCE;
use super::ranking::Ranking;
use super::request::VectorQuery;
use super::rescore::Rescorer;
use super::rounds::{scan_leaf_round, scan_list_round};
use super::scan::scan_best_leaves;
use super::search_width::{
    choose_leaf_share, count_probes, estimate_widening, get_first_route_length, get_listed_share,
};
use super::selected_rows::{SelectedRows, rank_all_rows, rank_unencoded_rows};
use super::stopping_rule::{StoppingRule, count_near_rows};
use super::uncertainty::{CROWDING_DEVIATION_COUNT, count_shard_hits};
use super::wide_lists::probe_wide_lists;
use crate::item::Item;
use crate::list::List;
use crate::segment_files::MODEL_FILE_INDEX;

/// These nearest partitions are scanned whole, because a leaf's score hides a row that is far nearer
/// than its other rows, such as a copy of the query.
const WHOLE_PARTITION_COUNT: usize = 2;
/// A search that lists its rows rescores at least this many for each hit.
const MIN_LISTED_ROWS_PER_HIT: f32 = 32.0;
/// Calibration saw no outlier query and few distant ones, so their minimum is this many times as large.
pub const OUTLIER_QUERY_WIDENING: f32 = 4.0;
/// The outliers that a search scans at least, relative to the other rows, if the query is an outlier
/// or distant.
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
    if is_biased || search.rescorer.pool.has_low_bound(hit_distance) {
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
    rule: StoppingRule,
    class: QueryClass,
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
        let rule = StoppingRule::new(segments, ranking.limit, ranking.scope.row_fraction as f32);
        if request.nprobes.is_none() && rule.min_fraction < 1.0 {
            ranking.hit_share = ranking.hit_share.min(ranking.scope.row_fraction as f32);
        }
        let pool = Pool::new(
            count_shard_hits(ranking.limit, ranking.hit_share),
            count_near_rows(ranking.limit),
            bounds,
            pool_deviation_count,
            segments.len(),
        );
        let anchors = Anchors::new(
            query,
            margin_factor * deviation_count,
            (2 * first_length).min(segments[0].directory.lists.len()),
        );
        Self {
            request,
            order: PartitionOrder::new(
                query,
                first_length,
                route.map_or_else(Vec::new, |it| it.partitions.clone()),
            ),
            class: QueryClass::default(),
            rescorer: Rescorer::new(query, segments, ranking, anchors, pool),
            queue: LeafQueue::default(),
            probe_count: 0,
            rule,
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
        while !self.search_listed_rows(probe_count as f64 / partition_count as f64)? {
            let lists = self.find_lists(probe_count);
            self.queue.open_lists(&lists, &mut self.rescorer)?;
            scan_best_leaves(&mut self.queue, usize::MAX, &mut self.rescorer)?;
            if self.rescorer.pool.bound.is_finite() || probe_count >= partition_count {
                break;
            }
            probe_count *= 2;
        }
        Ok(())
    }

    /// A `fraction` is that of the leaves which a search without a filter scans in the same partitions.
    fn probe_partitions(&mut self) -> Result<()> {
        let (segments, limit, min_fraction) = (
            self.rescorer.segments,
            self.rescorer.ranking.limit,
            self.rule.min_fraction,
        );
        let (metadata, shape, selectivity) = (
            segments[0].metadata,
            segments[0].model.shape,
            segments[0].selectivity,
        );
        let leaf_share = choose_leaf_share(shape, selectivity);
        let leaf_count = segments
            .iter()
            .map(|it| it.directory.leaf_count)
            .sum::<u64>() as f32
            * leaf_share
            / shape.get_leaf_share();
        let [plain_widening, widening] =
            [1.0, selectivity].map(|it| estimate_widening(shape, limit, it) as f32);
        let expected_fraction = min_fraction * widening;
        // A filter's widening is uncertain, and a slow search that counts as ordinary ends too early.
        let usual_fraction = self.rule.usual_fraction * (plain_widening * widening).sqrt();
        // The rule first applies after two doublings.
        let mut fraction = if min_fraction >= 1.0 {
            1.0
        } else {
            min_fraction / 4.0
        };
        if fraction < 1.0 {
            let count_rows = |it: &OpenSegment<'_>| it.selectivity * it.metadata.copy_count as f64;
            let row_count = segments.iter().map(count_rows).sum::<f64>() as f32;
            self.queue = LeafQueue::new(fraction / shape.get_leaf_share() * row_count, leaf_share);
            if leaf_share < 1.0 {
                let fraction = 2.0 * min_fraction;
                self.queue.reserve_leaves(
                    (fraction * leaf_count / leaf_share) as usize,
                    count_probes(metadata, fraction.into()) * segments.len(),
                );
            }
        }
        while !self.search_listed_rows(expected_fraction.max(SQRT_2 * fraction).into())? {
            if self.probe_count == 0 {
                self.classify_query();
            }
            if self.probe_count == 0 && fraction < 1.0 {
                self.follow_near_partitions();
                let lists = self.find_lists(WHOLE_PARTITION_COUNT);
                self.queue.open_lists(&lists, &mut self.rescorer)?;
                scan_best_leaves(&mut self.queue, usize::MAX, &mut self.rescorer)?;
                fraction = fraction.max(self.queue.taken_count as f32 / leaf_count);
            }
            let lists = self.find_lists(count_probes(metadata, fraction.into()));
            let is_round = if leaf_share >= 1.0 {
                scan_list_round(&mut self.queue, &lists, &mut self.rescorer)?
            } else {
                let count = if fraction < 1.0 {
                    (fraction * leaf_count).ceil() as usize
                } else {
                    usize::MAX
                };
                let has_later_lists = self.probe_count < metadata.partition_count;
                scan_leaf_round(
                    &mut self.queue,
                    &lists,
                    has_later_lists,
                    count,
                    &mut self.rescorer,
                )?
            };
            if self.probe_count == metadata.partition_count
                && self.queue.taken_count == self.queue.leaf_count
            {
                break;
            }
            if is_round {
                let probed = self.order.get_nearest(self.probe_count);
                self.class
                    .record_round(self.rescorer.query, &self.rescorer.pool, probed);
            }
            let required_fraction = if self.is_outlier_query() {
                OUTLIER_QUERY_WIDENING * min_fraction
            } else if self.class.is_distant() {
                min_fraction.max(OUTLIER_QUERY_WIDENING * self.rule.usual_fraction)
            } else {
                min_fraction
            };
            if is_round
                && self.finish_round(0, fraction / usual_fraction)
                && 1.01 * fraction >= required_fraction
            {
                self.scan_misranked_rows(leaf_share)?;
                return self.probe_outliers(fraction * leaf_count);
            }
            fraction *= SQRT_2;
        }
        Ok(())
    }

    /// Scans the rows about which the rounds are no evidence, after the stopping rule holds.
    fn scan_misranked_rows(&mut self, leaf_share: f32) -> Result<()> {
        let rescorer = &mut self.rescorer;
        let is_minority =
            needs_wider_search(self.queue.scanned_rows.get_appended_share(), rescorer);
        scan_small_segments(&mut self.queue, rescorer)?;
        if is_minority {
            probe_appended_rows(&mut self.order, self.probe_count, rescorer)?;
        }
        if rescorer.query.is_dot {
            probe_wide_lists(
                self.order.get_nearest(self.probe_count),
                leaf_share,
                rescorer,
            )?;
        }
        Ok(())
    }

    /// Searches the extra copies of the outliers by the same rule, after about `scanned_count` other leaves.
    fn probe_outliers(&mut self, scanned_count: f32) -> Result<()> {
        let (query, segments) = (self.rescorer.query, self.rescorer.segments);
        let work_ratio = match self.is_outlier_query() || self.class.is_distant() {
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
        let (mut queue, first_round) = (
            LeafQueue::new(
                self.queue.opened_rows.get_estimate() * work_ratio / 2.0,
                query.model.shape.get_leaf_share(),
            ),
            self.rescorer.pool.round,
        );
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
            let (count, rescorer) = (leaf_count as usize, &mut self.rescorer);
            let is_round = scan_leaf_round(&mut queue, opened, !later.is_empty(), count, rescorer)?;
            if later.is_empty() && queue.taken_count == queue.leaf_count
                || is_round && self.finish_round(first_round, 1.0)
            {
                return Ok(());
            }
            (lists, leaf_count) = (later, leaf_count * SQRT_2);
        }
    }

    /// It must precede the first scan. A search that lists its rows needs no order of the partitions.
    fn classify_query(&mut self) {
        let rescorer = &mut self.rescorer;
        self.class = QueryClass::new(
            rescorer.query,
            self.order.get_nearest(1)[0],
            &rescorer.segments[0],
            &self.rule,
            rescorer.ranking.scope.row_fraction,
        );
        rescorer
            .anchors
            .widen_bounds(self.class.get_margin_factor());
    }

    /// Only a search that the stopping rule ends needs this.
    fn follow_near_partitions(&mut self) {
        let (query, pool) = (self.rescorer.query, &mut self.rescorer.pool);
        pool.near_partitions = NearPartitions::new(query, self.order.get_nearest(1)[0]);
        pool.near_partitions.apply_bound(pool.bound);
    }

    fn is_outlier_query(&mut self) -> bool {
        *self.is_outlier.get_or_insert_with(|| {
            let nearest = self
                .queue
                .nearest_centroid
                .map_or_else(|| self.order.get_nearest(1)[0], Item::id);
            let anchors = &mut self.rescorer.anchors;
            let index = anchors.find_indexes([nearest].into_iter())[0];
            anchors.is_outlier(index)
        })
    }

    fn finish_round(&mut self, first_round: u32, excess: f32) -> bool {
        let is_unusual = self.is_outlier_query()
            || self.class.is_distant()
            || self.class.is_central(&self.rescorer.pool);
        self.rule
            .finish_round(&mut self.rescorer.pool, first_round, excess, is_unusual)
    }

    /// Lists the selected rows if that is faster than probing `fraction`, and returns whether it did. The
    /// same rule ends their rescoring, in order of their partitions' scores.
    fn search_listed_rows(&mut self, fraction: f64) -> Result<bool> {
        let Some(rows) = self
            .selected_rows
            .list_if_cheaper(fraction, &self.rescorer)?
        else {
            return Ok(false);
        };
        let share = get_listed_share(self.rescorer.segments[0].metadata, fraction) as f32;
        let min_count = (share * rows.len() as f32)
            .max(MIN_LISTED_ROWS_PER_HIT * self.rescorer.ranking.limit as f32);
        if 1.5 * min_count >= rows.len() as f32
            || self.request.nprobes.is_some()
            || self.is_outlier_query()
        {
            return self.rescorer.rescore_candidates(&rows).map(|()| true);
        }
        if self.probe_count == 0 {
            self.follow_near_partitions();
        }
        let scores = self.rescorer.score_partitions(&rows)?;
        let mut orders = [0, 1].map(|kind| {
            Vec::from_iter(
                scores
                    .iter()
                    .zip(0..)
                    .map(|(it, index)| Item::new(it[kind], index)),
            )
        });
        let (first_round, mut is_taken) = (self.rescorer.pool.round, vec![false; rows.len()]);
        // The rows that probing has scanned would give rounds that find nothing.
        let scanned_count = self.queue.scanned_rows.get_estimate();
        let (mut start, mut count) = (0, scanned_count.max(min_count / 2.0));
        loop {
            let (end, mut batch) = (rows.len().min(count as usize), Vec::new());
            for order in &mut orders {
                order[start..].select_nth_unstable(end - start - 1);
                let indexes = order[start..end].iter().map(|it| it.id() as usize);
                let indexes = indexes.filter(|&it| !std::mem::replace(&mut is_taken[it], true));
                batch.extend(indexes.map(|it| rows[it]));
            }
            self.rescorer.rescore_candidates(&batch)?;
            if end == rows.len() {
                return Ok(true);
            }
            if self.finish_round(first_round, count / min_count) {
                let (segments, row_count) = (self.rescorer.segments, rows.len());
                let is_appended = |it: &Candidate| segments[it.segment as usize].is_appended();
                let appended = Vec::from_iter(rows.into_iter().filter(is_appended));
                if needs_wider_search(appended.len() as f32 / row_count as f32, &self.rescorer) {
                    self.rescorer.rescore_candidates(&appended)?;
                }
                return Ok(true);
            }
            (start, count) = (end, count * SQRT_2);
        }
    }

    /// Returns the new lists among those of the first `probe_count` partitions, each after the index of its
    /// segment.
    fn find_lists(&mut self, probe_count: usize) -> Vec<(u32, &'a List)> {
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
            let partitions = &self.order.get_nearest(probe_count)[start..];
            lists.reserve(partitions.len());
            directory.visit_lists(partitions, |list| lists.push((index, list)));
        }
        lists
    }
}
