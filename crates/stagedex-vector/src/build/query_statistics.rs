//! Summarizes the hits of the held-out rows.

use stagedex_core::{Metric, Result};

use super::query_report::QueryReport;
use super::step::Step;
use crate::calibration::CALIBRATED_LIMIT;
use crate::directory::QueryStatistics;
use crate::model::VectorModel;
use crate::search::{
    PreparedQuery, SurveyedRow, ValueEstimate, is_order_uncertain, is_small_product_imprecise,
    measure_tail_error,
};

/// If fewer queries need the original vectors, those are not worth their room in a node's cache.
const MIN_UNDECIDED_FRACTION: f32 = 0.01;
/// A survey finds only some of the hits with aligned tails, so a few queries stand for many.
/// Independent tails give one such query in about 40 builds.
const MIN_ALIGNED_QUERY_COUNT: usize = 2;

pub fn measure_queries(
    step: Step<'_>,
    model: &VectorModel,
    queries: &[QueryReport],
) -> Result<QueryStatistics> {
    let dot_queries = match model.metric() {
        Metric::Dot => step.read_held_out_rows()?,
        _ => Vec::new(),
    };
    let (mut hit_distances, mut undecided_count) = (Vec::new(), 0);
    let mut tail_errors = Vec::new();
    for (index, query) in queries.iter().enumerate() {
        let get_estimate = |row: &SurveyedRow| ValueEstimate {
            value: row.distance.value.into(),
            deviation: row.distance.deviation.into(),
        };
        let survey = query.merge_shards();
        tail_errors.extend(find_tail_error(&survey.rows));
        let mut rows: Vec<_> = survey.rows.iter().map(get_estimate).collect();
        rows.sort_by(|a, b| a.value.total_cmp(&b.value));
        hit_distances.extend(rows.get(CALIBRATED_LIMIT - 1).map(|row| row.value as f32));
        let mut hits = rows.iter().take(CALIBRATED_LIMIT);
        let has_imprecise_hit = match dot_queries.get(index) {
            // Under a selective filter, rows that are nearly orthogonal to the query are hits.
            Some(row) => {
                let value_factor = PreparedQuery::new(model, &row.vector).value_factor;
                hits.any(|row| is_small_product_imprecise(value_factor * row.deviation))
            }
            None => hits.any(|row| row.is_imprecise(row.value)),
        };
        undecided_count +=
            u32::from(has_imprecise_hit || is_order_uncertain(&rows, CALIBRATED_LIMIT));
    }
    hit_distances.sort_by(f32::total_cmp);
    tail_errors.sort_by(f32::total_cmp);
    let is_aligned = tail_errors.len() >= MIN_ALIGNED_QUERY_COUNT;
    Ok(QueryStatistics {
        hit_distance: hit_distances
            .get(hit_distances.len() / 2)
            .copied()
            .unwrap_or(0.0),
        has_undecided_queries: undecided_count as f32
            > MIN_UNDECIDED_FRACTION * queries.len() as f32,
        tail_error: if is_aligned {
            tail_errors[tail_errors.len() / 2]
        } else {
            0.0
        },
    })
}

/// Returns the largest error from an aligned tail. `rows` are in order of their rescored distances.
fn find_tail_error(rows: &[SurveyedRow]) -> Option<f32> {
    let bound = rows.get(CALIBRATED_LIMIT - 1)?.rescored.add_deviations(1.0);
    let errors = rows
        .iter()
        .map(|row| measure_tail_error(row.rescored, row.distance, bound));
    errors.filter(|&error| error > 0.0).reduce(f32::max)
}
