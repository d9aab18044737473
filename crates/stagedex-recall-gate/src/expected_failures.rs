//! The recall that every case must reach, and the cases in which the index does not.

use anyhow::{Result, ensure};

use crate::case::Case;
use crate::measurement::Measurement;

const MIN_RECALL: f64 = 0.95;

/// These fail with the default options.
const EXPECTED_FAILURES: &[&str] = &[
    "append_scaled_0.1_manifold_l2",
    "families_0.1%_dot",
    "families_0.1%_l2",
    "families_0.75%_dot",
    "families_across_appends_dot",
    "families_across_appends_l2",
    "families_aligned_0.8_dot",
    "families_in_manifold_0.9_cosine",
    "families_of_30_dot",
    "minilm_catalog_dot",
    "scattered_brands_dot",
    "scattered_neighbors_8_shards_l2",
    "scattered_neighbors_cosine",
    "scattered_neighbors_dot",
    "scattered_neighbors_l2",
];

impl Case {
    pub fn is_expected_failure(&self) -> bool {
        EXPECTED_FAILURES.contains(&self.name.as_str())
    }
}

pub fn check_recall(measurements: &[Measurement]) -> Result<()> {
    for measurement in measurements {
        let recall = measurement.compute_recall();
        ensure!(
            recall >= MIN_RECALL,
            "recall of {} queries ({}) is {recall:.4}, expected at least {MIN_RECALL}",
            measurement.query_kind,
            measurement.selection_name
        );
    }
    Ok(())
}
