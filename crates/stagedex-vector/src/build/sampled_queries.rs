//! Reads the users' queries for which a build calibrates beside its held-out rows.

use bytemuck::pod_collect_to_vec;
use bytes::Bytes;
use stagedex_core::{Metric, Result};

use super::plan::SAMPLED_QUERY_COUNT;
use super::step::Step;

/// Returns the sampled queries that fit the index, or none if their file cannot be read.
pub fn read_sampled_queries(step: Step<'_>) -> Result<Vec<Vec<f32>>> {
    let plan = step.plan;
    let contents = plan
        .query_sample
        .as_ref()
        .and_then(|file| step.read_value::<Vec<Bytes>>(file).ok());
    // The read may have failed because the task was cancelled.
    step.context.report_progress()?;
    let is_valid = |vector: &Vec<f32>| {
        vector.len() == plan.dimension
            && vector.iter().all(|value| value.is_finite())
            && (plan.metric == Metric::L2 || vector.iter().any(|&value| value != 0.0))
    };
    let vectors = contents
        .iter()
        .flatten()
        .map(|content| pod_collect_to_vec(content));
    Ok(vectors.filter(is_valid).take(SAMPLED_QUERY_COUNT).collect())
}
