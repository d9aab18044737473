//! The one rule that ends a search.
//!
//! The calibrated minimum is scanned, and the last doublings of the work found only a small share of the
//! nearest rows. The rows that are still missing are then about as few, whatever the query, the filter and
//! the limit are, because [`super::rounds`] makes each round a larger sample of the selected rows.
//! `journal/vector-search-cost.md` has the measurements.

use super::open_segment::{OpenSegment, count_copies};
use super::pool::Pool;
use super::search_width::get_min_fraction;

/// The rule follows twice the hits and this many rows, because the hits alone are too few for a stable share.
const EXTRA_NEAR_ROW_COUNT: usize = 40;
/// The largest share of those rows that the last doubling may find, relative to the allowed loss.
const RECENT_SHARE_PER_LOSS: f32 = 1.8;
/// The last two doublings may find this many times that share. One alone can find little by chance.
const TWO_DOUBLINGS_SHARE_FACTOR: f32 = 3.0;
/// A shard's nearest rows are farther than the table's, and are found later, so that share grows with this
/// power of the shard count.
const SHARD_EXPONENT: f32 = 0.22;
/// The share for a query that is unlike the calibrated ones or converges slowly. Each doubling then finds
/// nearly as much as the one before.
const STRICT_RECENT_SHARE_PER_LOSS: f32 = 0.6;
/// A search converges slowly if it needs this many times the expected work. The lower value applies if
/// the held-out rows needed less than the fixed minimum, which then overstates the expected work.
const SLOW_CONVERGENCE_EXCESSES: [f32; 2] = [2.5, 12.0];
/// A slow search that found this share of its nearest rows after the expected work has a diffuse query.
/// Its finds are irregular, so the rule counts more rounds.
const MIN_DIFFUSE_LATE_SHARE: f32 = 0.3;
/// The held-out rows lie in dense clusters if they need at most this many times the fixed minimum. It
/// exceeds 1 because of shards of unequal size.
const MAX_DENSE_FRACTION_RATIO: f32 = 1.3;

/// Returns the number of nearest rows that the rule follows.
pub fn count_near_rows(limit: usize) -> usize {
    2 * limit + EXTRA_NEAR_ROW_COUNT
}

pub struct StoppingRule {
    /// The fraction of the leaves that the search scans at least.
    pub min_fraction: f32,
    /// The same without the widening by sampled queries, which must not make their searches count as slow later.
    pub usual_fraction: f32,
    /// Whether the held-out rows found their hits within the fixed minimum.
    pub has_dense_clusters: bool,
    recent_share: f32,
    strict_recent_share: f32,
    slow_excess: f32,
}

impl StoppingRule {
    /// `segments` have `row_fraction` of the table's rows.
    pub fn new(segments: &[OpenSegment<'_>], limit: usize, row_fraction: f32) -> Self {
        // A shard that has more of the hits than in the calibration must find farther rows.
        let get_calibrated_fraction = |segment: &OpenSegment<'_>| {
            let calibration = &segment.metadata.calibration;
            calibration.scanned_fraction
                * (row_fraction * calibration.shard_count as f32)
                    .max(1.0)
                    .sqrt()
        };
        let fixed_fraction = get_min_fraction(
            segments[0].model.shape,
            limit,
            count_copies(segments),
            row_fraction,
        );
        let get_held_out_fraction = |segment: &OpenSegment<'_>| {
            let widening = segment.metadata.calibration.get_widening();
            get_calibrated_fraction(segment) / widening.unwrap_or(1.0)
        };
        let min_fraction = segments
            .iter()
            .map(get_calibrated_fraction)
            .fold(fixed_fraction, f32::max);
        let usual_fraction = segments
            .iter()
            .map(get_held_out_fraction)
            .fold(fixed_fraction, f32::max);
        let (allowed_loss, [low, high]) = (
            segments[0].metadata.calibration.get_allowed_loss(),
            SLOW_CONVERGENCE_EXCESSES,
        );
        Self {
            min_fraction,
            usual_fraction,
            has_dense_clusters: usual_fraction <= MAX_DENSE_FRACTION_RATIO * fixed_fraction,
            recent_share: RECENT_SHARE_PER_LOSS * allowed_loss * row_fraction.powf(-SHARD_EXPONENT),
            strict_recent_share: STRICT_RECENT_SHARE_PER_LOSS * allowed_loss,
            slow_excess: (low * (usual_fraction / fixed_fraction).powi(2)).min(high),
        }
    }

    /// Returns whether the rounds of `pool` since `first_round` suffice. Two rounds double the work, and all
    /// did `excess` times the expected work.
    pub fn finish_round(
        &self,
        pool: &mut Pool,
        first_round: u32,
        excess: f32,
        is_unusual: bool,
    ) -> bool {
        pool.round += 1;
        let is_slow = excess > self.slow_excess;
        let max_share = if is_slow || is_unusual {
            self.strict_recent_share
        } else {
            self.recent_share
        };
        let late_round_count = (2.0 * excess.log2()).round() as u32;

        let is_diffuse =
            is_slow && pool.measure_recent_share(late_round_count) >= MIN_DIFFUSE_LATE_SHARE;
        let recent_round_count = if is_diffuse { 5 } else { 2 };
        let round_count = pool.round - first_round;
        round_count > recent_round_count
            && pool.bound.is_finite()
            && pool.measure_recent_share(recent_round_count) < max_share
            && (round_count <= 4
                || pool.measure_recent_share(4) < TWO_DOUBLINGS_SHARE_FACTOR * max_share)
    }
}
