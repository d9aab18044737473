//! The default search parameters of a segment, which its build measured.

use serde::{Deserialize, Serialize};
use stagedex_core::Metric;

/// The limit at which recall is measured.
pub const CALIBRATED_LIMIT: usize = 10;
/// Smaller segments are searched exhaustively, which costs less than routing does.
pub const MIN_CALIBRATED_ROW_COUNT: u64 = 4096;
pub const DEFAULT_TARGET_RECALL: f32 = 0.95;
/// The 8-bit codes lose up to about 0.03 of recall below this.
pub const DEFAULT_MAX_CROWDING: f32 = 1.2;
/// A projected search uses at least this [`Thresholds::extension_deviations`].
pub(crate) const MIN_EXTENSION_DEVIATIONS: f32 = 3.5;

/// A query whose distances are between these multiples of [`Calibration::centroid_distance`] is like
/// the held-out rows.
const MIN_USUAL_DISTANCE_RATIO: f32 = 0.25;
const MAX_USUAL_DISTANCE_RATIO: f32 = 1.5;
/// Two unrelated rows of one partition are this many times as far from each other as from its centroid.
const MAX_USUAL_HIT_RATIO: f32 = 2.0;
/// Under dot, a query whose products are below this fraction of the held-out rows' is unlike them.
const MIN_USUAL_PRODUCT_RATIO: f32 = 0.5;
/// The partitions of a dense region still follow its rows, so its drift is limited.
const MAX_DENSE_RATIO: f32 = 3.0;

/// How much each stage of a search passes on to the next.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Thresholds {
    /// The largest score of a probed partition; see `search::probe_rule`.
    pub partition_score: f32,
    pub sublist_score: f32,
    /// A row is rescored if its scan's estimate is within this many standard deviations of the hits.
    pub scan_deviations: f32,
    /// The same for reading a projected row's refine code, and the estimate from its extension.
    pub extension_deviations: f32,
}

impl Thresholds {
    /// Probing skips only lists that their radius excludes.
    pub(crate) const EXHAUSTIVE: Self = Self {
        partition_score: 1e9,
        sublist_score: 1e9,
        scan_deviations: 4.0,
        extension_deviations: 4.0,
    };

    pub(crate) fn combine_with(self, other: Self, combine: impl Fn(f32, f32) -> f32) -> Self {
        Self {
            partition_score: combine(self.partition_score, other.partition_score),
            sublist_score: combine(self.sublist_score, other.sublist_score),
            scan_deviations: combine(self.scan_deviations, other.scan_deviations),
            extension_deviations: combine(self.extension_deviations, other.extension_deviations),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct SearchParameters {
    /// For one search of all shards.
    pub table: Thresholds,
    /// For a search of one shard, which must find only its share of the table's hits.
    pub shard: Thresholds,
    pub shard_count: u32,
    /// The share of a sublist's mean squared radius that is added to its distance.
    pub radius_weight: f32,
    /// The lower limit of the excess in `search::probe_rule`, at most zero.
    pub min_excess: f32,
    /// If more rows than this many times the limit are too near the last hit for the 8-bit codes,
    /// the original vectors rank them.
    pub max_crowding: f32,
    pub target_recall: f32,
}

impl SearchParameters {
    /// Returns the thresholds of a search that expects `hit_fraction` of the table's hits.
    pub(crate) fn interpolate_thresholds(&self, hit_fraction: f32) -> Thresholds {
        if self.shard_count <= 1 || hit_fraction >= 1.0 {
            return self.table;
        }
        let weight = hit_fraction.recip().log(self.shard_count as f32).min(1.0);
        let interpolate = |table, shard| (1.0 - weight) * table + weight * shard;
        self.table.combine_with(self.shard, interpolate)
    }

    /// Returns how many groups a search compares for each one up to the last that it probes.
    pub(crate) fn get_group_factor(&self) -> f32 {
        1.0 + ((1.0 - DEFAULT_TARGET_RECALL) / (1.0 - self.target_recall)).sqrt()
    }
}

/// The default search parameters of a segment, and what they achieved.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Calibration {
    pub parameters: SearchParameters,
    /// The mean fraction of the rows that a query scanned.
    pub scanned_fraction: f32,
    /// The number of partitions that nine in ten searches of the whole table stayed within, or zero
    /// if it is unknown.
    #[serde(default)]
    pub probed_partition_count: u32,
    /// The median distance from a held-out row to its nearest centroid, or zero if it is unknown.
    pub centroid_distance: f32,
    /// Recall@10 of held-out rows, with the expected loss from the 8-bit codes. It is `None` if the
    /// parameters were inherited or are exhaustive.
    pub recall: Option<f32>,
}

impl Calibration {
    /// Returns the logarithm of how much sparser or denser the region of a query is than that of the
    /// held-out rows, or zero if it resembles them. It takes the squared Euclidean distances of the
    /// query's nearest centroid and of its last hit.
    pub(crate) fn measure_drift(&self, centroid_distance: f32, hit_distance: f32) -> f32 {
        if self.centroid_distance <= 0.0 {
            return 0.0;
        }
        let sparse_ratio = centroid_distance / (MAX_USUAL_DISTANCE_RATIO * self.centroid_distance);
        let dense_ratio =
            MIN_USUAL_DISTANCE_RATIO * self.centroid_distance / centroid_distance.max(hit_distance);
        sparse_ratio
            .min(f32::MAX)
            .max(dense_ratio.min(MAX_DENSE_RATIO))
            .max(1.0)
            .ln()
    }

    /// Returns whether a query is outside the regions of the held-out rows, whose last hits were
    /// at `usual_hit_distance`. The other distances are those of [`Self::measure_drift`].
    pub(crate) fn is_remote(
        &self,
        centroid_distance: f32,
        hit_distance: f32,
        usual_hit_distance: f32,
    ) -> bool {
        let max_hit_distance = (MAX_USUAL_DISTANCE_RATIO * usual_hit_distance)
            .max(MAX_USUAL_HIT_RATIO * self.centroid_distance);
        self.centroid_distance > 0.0
            && (centroid_distance > MAX_USUAL_DISTANCE_RATIO * self.centroid_distance
                || hit_distance > max_hit_distance)
    }

    /// Like [`Self::is_remote`], for distances that are negated inner products.
    pub(crate) fn is_remote_under_dot(
        &self,
        centroid_distance: f32,
        hit_distance: f32,
        usual_hit_distance: f32,
    ) -> bool {
        let is_small =
            |distance, usual: f32| usual < 0.0 && distance > MIN_USUAL_PRODUCT_RATIO * usual;
        is_small(centroid_distance, self.centroid_distance)
            || is_small(hit_distance, usual_hit_distance)
    }

    pub(crate) fn create_exhaustive(target_recall: f32) -> Self {
        Self {
            parameters: SearchParameters {
                table: Thresholds::EXHAUSTIVE,
                shard: Thresholds::EXHAUSTIVE,
                shard_count: 1,
                radius_weight: 0.0,
                min_excess: 0.0,
                max_crowding: if target_recall > DEFAULT_TARGET_RECALL {
                    0.0
                } else {
                    DEFAULT_MAX_CROWDING
                },
                target_recall,
            },
            scanned_fraction: 1.0,
            probed_partition_count: 0,
            centroid_distance: 0.0,
            recall: None,
        }
    }
}

#[derive(Deserialize)]
pub struct Format1Calibration {
    /// The limit of `margin + 0.06 * ln(rank)` or, under dot, of `margin + 0.1 * ln(rank)`.
    probe_threshold: f32,
    /// A search widened if its last hit was more than this many times as far as its first centroid.
    typical_distance_ratio: f32,
    rerank_deviations: f32,
    scanned_fraction: f32,
    recall: Option<f32>,
}

impl Format1Calibration {
    /// The threshold was measured for another rule, so its conversion has a safety margin.
    pub fn convert_calibration(self, metric: Metric) -> Calibration {
        let partition_score = if metric == Metric::Dot {
            16.0 * self.probe_threshold - 1.0
        } else {
            let widening = 10.0 * (1.0 - self.typical_distance_ratio).max(0.0);
            self.probe_threshold / 0.06 - 0.5 + widening
        };
        let mut parameters = Calibration::create_exhaustive(DEFAULT_TARGET_RECALL).parameters;
        parameters.table.partition_score = partition_score;
        parameters.table.scan_deviations = self.rerank_deviations;
        Calibration {
            parameters,
            scanned_fraction: self.scanned_fraction,
            probed_partition_count: 0,
            centroid_distance: 0.0,
            recall: self.recall,
        }
    }
}
