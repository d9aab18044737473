//! The recall that every case must reach.

use anyhow::{Result, ensure};

use crate::measurement::Measurement;

const MIN_RECALL: f64 = 0.95;
/// The share of all queries that may get none of their true hits.
const MAX_NO_HIT_SHARE: f64 = 0.01;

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
    let shares = measurements.iter().map(Measurement::compute_no_hit_share);
    let share = shares.sum::<f64>() / measurements.len() as f64;
    ensure!(
        share < MAX_NO_HIT_SHARE,
        "{share:.4} of the queries have no true hit, expected under {MAX_NO_HIT_SHARE}"
    );
    Ok(())
}
