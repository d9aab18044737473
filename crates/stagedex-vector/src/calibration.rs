//! The search parameters of a segment, which its build measured.

use serde::{Deserialize, Serialize};

/// The limit at which recall is measured.
pub const CALIBRATED_LIMIT: usize = 10;
/// A smaller segment has too few rows to hold some out, and a search scans all of it.
pub const MIN_CALIBRATED_ROW_COUNT: u64 = 4096;
pub const DEFAULT_TARGET_RECALL: f32 = 0.95;
/// The 8-bit codes lose up to about 0.03 of recall below this.
pub const DEFAULT_MAX_CROWDING: f32 = 1.2;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Calibration {
    pub target_recall: f32,
    /// A search scans at least this fraction of the leaves. It is zero if nothing was measured.
    pub scanned_fraction: f32,
    /// The number of shards over which the measured neighbors were spread.
    pub shard_count: u32,
    /// If more rows than this many times the limit are too near the last hit for the 8-bit codes,
    /// the original vectors rank them.
    pub max_crowding: f32,
    /// Whether the codes did not decide the hits of several held-out rows.
    pub has_undecided_queries: bool,
    /// Recall@10 of held-out rows at `scanned_fraction`, with the expected loss from the codes. It is
    /// `None` if the parameters were inherited.
    pub recall: Option<f32>,
    /// The result for the users' queries, if the build of the model had a sample of them.
    pub sampled_queries: Option<QueryCalibration>,
    /// The widening of the replaced index, which applies if the build had no sampled queries.
    #[serde(default)]
    pub inherited_widening: Option<f32>,
    /// The distance, in the model's space, that the last hit of few measured queries exceeded.
    #[serde(default)]
    pub max_usual_hit_distance: Option<f32>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct QueryCalibration {
    /// The factor by which the scanned fraction exceeds what held-out rows need.
    pub widening: f32,
    pub recall: f32,
}

impl Calibration {
    pub(crate) fn create_unmeasured(target_recall: f32) -> Self {
        Self {
            target_recall,
            scanned_fraction: 0.0,
            shard_count: 1,
            max_crowding: if target_recall > DEFAULT_TARGET_RECALL {
                0.0
            } else {
                DEFAULT_MAX_CROWDING
            },
            has_undecided_queries: false,
            recall: None,
            sampled_queries: None,
            inherited_widening: None,
            max_usual_hit_distance: None,
        }
    }

    /// Returns the factor by which sampled queries have raised `scanned_fraction`, in any build.
    pub fn get_widening(&self) -> Option<f32> {
        let measured = self.sampled_queries.map(|it| it.widening);
        measured.or(self.inherited_widening)
    }

    /// Returns the fraction of the neighbors that all steps of a search together may lose.
    pub(crate) fn get_allowed_loss(&self) -> f32 {
        (1.0 - self.target_recall).max(0.0)
    }

    /// Returns by how many standard deviations a lower bound is below its estimate. A row at the last
    /// hit's distance then fails it with a probability of under half of the allowed loss.
    pub(crate) fn get_deviation_count(&self, is_projected: bool) -> f32 {
        // Without a projection, a candidate needs no refine code, so a wider bound costs little.
        let offset = if is_projected { -0.3 } else { 0.3 };
        (-2.0 * self.get_allowed_loss().clamp(1e-6, 0.2).ln()).sqrt() + offset
    }
}
