//! How much of a segment a search scans at least, how much it is expected to, and what that costs.

use stagedex_core::Metric;

use super::request::VectorQuery;
use crate::calibration::CALIBRATED_LIMIT;
use crate::list::{LEAF_ROW_COUNT, ListFormat};
use crate::metadata::SegmentMetadata;
use crate::model::get_centroid_bytes;
use crate::row_record::get_record_bytes;
use crate::shape::CodeShape;
use crate::simd::LANE_COUNT;

/// A query scans at least this many codes in the whole table, for each copy that rows have. Held-out
/// rows with near-duplicates need only a few leaves, but other queries need enough for the probing rule.
pub const MIN_SCANNED_ROW_COUNT: f32 = 16_384.0;
/// The same for each hit.
const MIN_SCANNED_ROWS_PER_HIT: f32 = 16.0;
/// The scanned rows grow with about this power of the last hit's rank among all rows.
const RANK_EXPONENT: f64 = 0.4;
/// With a larger share of the leaves, the probed partitions shrink with about this power of it.
const PROBE_EXPONENT: f64 = 0.7;
/// Below this selectivity, times the usual share of the leaves, a search scans whole lists.
const WHOLE_LIST_SELECTIVITY: f32 = 0.16;
const LEAF_SHARE_EXPONENT: f32 = 0.3;
/// Only the shards know a filter's selectivity, so its route is sized for this one. Rarer rows are listed.
const ASSUMED_SELECTIVITY: f64 = 0.002;
/// A route covers this many times the expected work, because each shard that outruns it computes it again.
const ROUTE_MARGIN: f64 = 3.0;
/// Bounds the time to compute a route, and the size of the requests that carry it.
const MAX_ROUTE_LENGTH: usize = 4096;
/// The time to compare a byte of codes or centroids with a query. Memory bandwidth limits it.
const BYTE_NANOSECONDS: f64 = 0.1;
/// Finding the next partition of a route, and its lists.
const ORDER_NANOSECONDS: f64 = 150.0;
/// Locating a record or a centroid, and the cache miss of its first line.
const RANDOM_ACCESS_NANOSECONDS: f64 = 50.0;

/// Returns the fraction of `copy_count` codes that a search for `hit_share` of the table's hits scans
/// at least, whatever was calibrated.
pub fn get_min_fraction(shape: CodeShape, limit: usize, copy_count: u64, hit_share: f32) -> f32 {
    (hit_share * shape.get_copy_count() as f32 * MIN_SCANNED_ROW_COUNT)
        .max(MIN_SCANNED_ROWS_PER_HIT * limit as f32)
        / copy_count.max(1) as f32
}

/// Returns the share of the leaves of its partitions that a search scans. Under a filter, a leaf costs
/// less, and its score says less about its few selected rows.
pub fn choose_leaf_share(shape: CodeShape, selectivity: f64) -> f32 {
    let (share, selectivity) = (shape.get_leaf_share(), selectivity as f32);
    if selectivity < WHOLE_LIST_SELECTIVITY * share {
        1.0
    } else {
        share * selectivity.powf(-LEAF_SHARE_EXPONENT)
    }
}

/// Returns by what factor a limit and a filter multiply the probed partitions.
pub fn estimate_widening(shape: CodeShape, limit: usize, selectivity: f64) -> f64 {
    let rank_factor = (limit as f64 / CALIBRATED_LIMIT as f64).max(1.0) / selectivity.max(1e-12);
    let leaf_factor = choose_leaf_share(shape, selectivity) / shape.get_leaf_share();
    rank_factor.powf(RANK_EXPONENT) / f64::from(leaf_factor).powf(PROBE_EXPONENT)
}

/// Returns the fraction that a plain query scans at least. It is the same for all shards of a build.
pub fn get_usual_fraction(metadata: &SegmentMetadata) -> f64 {
    let copy_count = metadata
        .model_row_count
        .saturating_mul(metadata.get_shape().get_copy_count() as u64);
    get_min_fraction(metadata.get_shape(), CALIBRATED_LIMIT, copy_count, 1.0)
        .max(metadata.calibration.scanned_fraction)
        .into()
}

/// Returns the number of partitions among whose leaves a search that scans `fraction` chooses.
pub fn count_probes(metadata: &SegmentMetadata, fraction: f64) -> usize {
    let share = fraction / f64::from(metadata.get_shape().get_leaf_share());
    ((share * metadata.partition_count as f64).ceil() as usize).min(metadata.partition_count)
}

pub fn get_first_route_length(metadata: &SegmentMetadata) -> usize {
    (count_probes(metadata, 2.0 * get_usual_fraction(metadata)) + 32).min(MAX_ROUTE_LENGTH)
}

pub fn choose_route_length(
    query: &VectorQuery,
    metadata: &SegmentMetadata,
    is_filtered: bool,
) -> usize {
    let widening = estimate_widening(
        metadata.get_shape(),
        query.limit,
        if is_filtered {
            ASSUMED_SELECTIVITY
        } else {
            1.0
        },
    );
    let default_count = count_probes(
        metadata,
        ROUTE_MARGIN * widening * get_usual_fraction(metadata),
    );
    query
        .nprobes
        .map_or(default_count, |it| it as usize)
        .min(MAX_ROUTE_LENGTH)
}

fn estimate_centroid_nanoseconds(metadata: &SegmentMetadata) -> f64 {
    2.0 * (RANDOM_ACCESS_NANOSECONDS
        + BYTE_NANOSECONDS * get_centroid_bytes(metadata.get_shape()) as f64)
}

/// Estimates the time to probe the partitions of `fraction`, of `copy_count` codes that have a prefilter.
pub fn estimate_probing_nanoseconds(
    metadata: &SegmentMetadata,
    copy_count: u64,
    fraction: f64,
    selectivity: f64,
) -> f64 {
    let (format, probe_count) = (
        ListFormat::new(metadata.get_shape(), false),
        count_probes(metadata, fraction) as f64,
    );
    let opened_count = copy_count as f64 * probe_count / metadata.partition_count.max(1) as f64;
    let leaf_bytes = opened_count / f64::from(LEAF_ROW_COUNT) * format.leaves.record_bytes as f64;
    let leaf_share =
        f64::from(choose_leaf_share(metadata.get_shape(), selectivity)).max(fraction.min(1.0));
    let tile_share = 1.0 - (1.0 - selectivity).powi(LANE_COUNT as i32);
    let row_bytes = opened_count * leaf_share * tile_share * format.rows.record_bytes as f64;
    BYTE_NANOSECONDS * (leaf_bytes + row_bytes)
        + probe_count * ORDER_NANOSECONDS
        + probe_count.min(selectivity * opened_count) * estimate_centroid_nanoseconds(metadata)
}

/// Returns the share of listed rows, in order of their partitions, that stands for probing `fraction`.
/// It is larger than that of the partitions, because a record names only one of a row's two.
pub fn get_listed_share(metadata: &SegmentMetadata, fraction: f64) -> f64 {
    // Under dot, the rows with long residuals can be hits in any partition.
    if !metadata.is_projected || metadata.metric == Metric::Dot {
        return 1.0;
    }
    (2.0 * fraction / f64::from(metadata.get_shape().get_leaf_share())).min(1.0)
}

/// Estimates the time to search `row_count` listed rows in place of probing `fraction`.
pub fn estimate_rescoring_nanoseconds(
    metadata: &SegmentMetadata,
    row_count: f64,
    fraction: f64,
) -> f64 {
    let record_nanoseconds = RANDOM_ACCESS_NANOSECONDS
        + BYTE_NANOSECONDS
            * (get_record_bytes(metadata.get_shape())
                + metadata.get_shape().get_routing_dimension()) as f64;
    let rescored_count = row_count * get_listed_share(metadata, fraction);
    row_count * record_nanoseconds
        + rescored_count.min(metadata.partition_count as f64)
            * estimate_centroid_nanoseconds(metadata)
}
