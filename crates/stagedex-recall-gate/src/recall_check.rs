//! The recall that every case must reach.

use anyhow::{Result, ensure};

use crate::measurement::Measurement;

const MIN_RECALL: f64 = 0.95;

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
