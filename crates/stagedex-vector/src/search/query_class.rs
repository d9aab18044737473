//! Recognizes the queries that are unlike those of the calibration, although they are no outliers.
//!
//! - A **distant** query has farther hits than the calibrated ones. If those lie in dense clusters, the
//!   rounds converge within the query's cluster, while rows of any partition are near enough to be hits.
//! - A **central** query is far nearer to a centroid than the partition's rows are. Its hits are the rows
//!   with short residuals, in any partition. All such queries share them, and so also share each miss.
//!
//! `journal/vector-query-classes.md` has the measurements.

use super::open_segment::OpenSegment;
use super::pool::Pool;
use super::prepared_query::PreparedQuery;
use super::stopping_rule::StoppingRule;
use crate::calibration::CALIBRATED_LIMIT;

/// A central query's squared distance from its first centroid is below this share of the squared radius,
const MAX_CENTRAL_RATIO: f32 = 0.6;
/// and that of its last hit is over this many times as large.
const MIN_CENTRAL_HIT_RATIO: f32 = 1.25;
/// Widens the scan's lower bounds for a query that may be central.
const CENTRAL_MARGIN_FACTOR: f32 = 1.4;
/// The earlier rounds have not yet found most hits of an ordinary query.
const MIN_ROUND_COUNT: u32 = 2;
/// Rows that share more of their residual with the query are outliers, which have lists of their own.
const MAX_SHARED_COSINE: f32 = 0.65;
/// Under a more selective filter, the rank is that of this one. Fewer near rows do not show that a query is
/// ordinary, because the filter may have kept all of the few rows that are like a distant query.
const MIN_RANK_SELECTIVITY: f64 = 0.5;
/// These last probed partitions stand for the next ones.
const TESTED_PARTITION_COUNT: usize = 4;

/// The default is an ordinary query.
#[derive(Default)]
pub struct QueryClass {
    /// The query is central while the bound exceeds this.
    central_bound: Option<f32>,
    /// The query is distant if the selected row of this rank, from 1, exceeds this distance.
    distant_limit: Option<(usize, f32)>,
    is_distant: bool,
}

impl QueryClass {
    /// `segment` is the largest of those that have `row_fraction` of the table's rows.
    pub fn new(
        query: &PreparedQuery<'_>,
        first_partition: u32,
        segment: &OpenSegment<'_>,
        rule: &StoppingRule,
        row_fraction: f64,
    ) -> Self {
        let distance = query.compute_centroid_distance(first_partition);
        let squared_radius = query.model.header.squared_radii[first_partition as usize];
        let is_central = !query.is_dot && distance < MAX_CENTRAL_RATIO * squared_radius;
        // The selected row of this rank is about as far as the table's last hit without a filter.
        let selectivity = segment.selectivity.max(MIN_RANK_SELECTIVITY);
        let rank = (CALIBRATED_LIMIT as f64 * row_fraction * selectivity).round() as usize;
        let max_distance = segment.metadata.calibration.max_usual_hit_distance;
        Self {
            central_bound: is_central.then_some(MIN_CENTRAL_HIT_RATIO * distance),
            distant_limit: max_distance
                .filter(|_| rank > 0 && rule.has_dense_clusters)
                .map(|distance| (rank, distance)),
            is_distant: false,
        }
    }

    pub fn get_margin_factor(&self) -> f32 {
        self.central_bound.map_or(1.0, |_| CENTRAL_MARGIN_FACTOR)
    }

    pub fn is_central(&self, pool: &Pool) -> bool {
        self.central_bound.is_some_and(|bound| pool.bound > bound)
    }

    pub fn is_distant(&self) -> bool {
        self.is_distant
    }

    /// Decides once whether the query is distant. The rows that a wider search then finds must not undo that.
    pub fn record_round(&mut self, query: &PreparedQuery<'_>, pool: &Pool, probed: &[u32]) {
        let limit = self
            .distant_limit
            .take_if(|_| pool.round >= MIN_ROUND_COUNT);
        if let Some((rank, max_distance)) = limit {
            let mut last_partitions = probed.iter().rev().take(TESTED_PARTITION_COUNT);
            self.is_distant = pool.bound > max_distance
                && pool.count_near_rows_within(max_distance) < rank
                && last_partitions.any(|&it| may_have_hit(query, it, pool.bound));
        }
    }
}

/// Returns whether a row of `partition` whose residual has [`MAX_SHARED_COSINE`] with the query's is within `bound`.
fn may_have_hit(query: &PreparedQuery<'_>, partition: u32, bound: f32) -> bool {
    let distance = query.compute_centroid_distance(partition);
    let squared_radius = query.model.header.squared_radii[partition as usize];
    let row_distance = if query.is_dot {
        distance - MAX_SHARED_COSINE * squared_radius.sqrt()
    } else {
        distance + squared_radius - 2.0 * MAX_SHARED_COSINE * (distance * squared_radius).sqrt()
    };
    row_distance < bound
}
