//! Tests whether the tails of a sample are independent, as the estimates of a projection assume.
//!
//! Two rows that share a rare word or category have aligned tails. Their estimated distance is then
//! many deviations too far, and a bound that holds for them excludes almost no row.

use ndarray::{Array2, ArrayView2, Axis};
use stagedex_core::Result;

use super::step::Step;
use crate::calibration::{CALIBRATED_LIMIT, MIN_EXTENSION_DEVIATIONS};

const CHUNK_ROW_COUNT: usize = 256;
/// A cosine of this many times the root mean square occurs in 0.006% of the pairs of independent tails.
const ALIGNED_DEVIATION_COUNT: f32 = 4.0;
/// With more aligned pairs, the projection may lose only `MAX_LOSS_SHARE` of what the target allows.
const MAX_ALIGNED_FRACTION: f32 = 0.0025;
const MAX_LOSS_SHARE: f32 = 0.2;
/// Otherwise it may lose this many neighbors. The rows of one cluster have aligned tails only in the
/// sample, because a search subtracts their centroid.
const MAX_CLUSTER_LOSS: f32 = 0.05;

/// Returns the largest fraction of the sample's neighbors that the projection may lose. `products`
/// has the inner products of the tails of unrelated residuals.
pub fn compute_max_loss(products: &Array2<f32>, target_recall: f32) -> f32 {
    let squares = products.diag();
    let pairs = products.indexed_iter().filter(|((a, b), _)| a < b);
    let squared_cosines: Vec<_> = pairs
        .map(|((a, b), product)| product.powi(2) / (squares[a] * squares[b]).max(1e-12))
        .collect();
    let pair_count = squared_cosines.len() as f32;
    let max_square =
        ALIGNED_DEVIATION_COUNT.powi(2) * squared_cosines.iter().sum::<f32>() / pair_count;
    let aligned = squared_cosines.iter().filter(|&&it| it > max_square);
    if aligned.count() as f32 > MAX_ALIGNED_FRACTION * pair_count {
        MAX_LOSS_SHARE * (1.0 - target_recall)
    } else {
        MAX_CLUSTER_LOSS
    }
}

/// Returns the fraction of the exact neighbors of `queries` among `rows` that a search rejects if it
/// takes the cosine of two tails for zero, with the standard deviation `tail_deviation`.
pub fn measure_loss(
    step: Step<'_>,
    axes: &Array2<f32>,
    tail_deviation: f32,
    rows: ArrayView2<'_, f32>,
    queries: ArrayView2<'_, f32>,
) -> Result<f32> {
    let queries = ProjectedRows::new(queries, axes);
    // For each query, the nearest rows by exact distance and by estimate, each with its lower bound.
    let mut nearest = vec![[Vec::new(), Vec::new()]; queries.squares.len()];
    for chunk in rows.axis_chunks_iter(Axis(0), CHUNK_ROW_COUNT) {
        step.context.report_progress()?;
        let rows = ProjectedRows::new(chunk, axes);
        let projected_products = queries.projected.dot(&rows.projected.t());
        for ((query, row), product) in queries.full.dot(&rows.full.t()).indexed_iter() {
            let square_sum = queries.squares[query] + rows.squares[row];
            let estimate = square_sum - 2.0 * projected_products[[query, row]];
            let deviation = 2.0 * tail_deviation * queries.tail_norms[query] * rows.tail_norms[row];
            let lower_bound = estimate - MIN_EXTENSION_DEVIATIONS * deviation;
            let [exact_rows, estimated_rows] = &mut nearest[query];
            keep_nearest(exact_rows, square_sum - 2.0 * product, lower_bound);
            keep_nearest(estimated_rows, estimate, lower_bound);
        }
    }
    let count_lost_rows = |[exact_rows, estimated_rows]: &[Vec<(f32, f32)>; 2]| {
        let bound = estimated_rows.last().map_or(f32::INFINITY, |row| row.0);
        exact_rows.iter().filter(|row| row.1 > bound).count()
    };
    let lost_count: usize = nearest.iter().map(count_lost_rows).sum();
    Ok(lost_count as f32 / (CALIBRATED_LIMIT * nearest.len()) as f32)
}

struct ProjectedRows<'a> {
    full: ArrayView2<'a, f32>,
    projected: Array2<f32>,
    /// The squared norm of each of `full`.
    squares: Vec<f32>,
    tail_norms: Vec<f32>,
}

impl<'a> ProjectedRows<'a> {
    fn new(full: ArrayView2<'a, f32>, axes: &Array2<f32>) -> Self {
        let projected = full.dot(&axes.t());
        let squares: Vec<_> = full.outer_iter().map(|row| row.dot(&row)).collect();
        let tail_norms = (projected.outer_iter().zip(&squares))
            .map(|(row, square)| (square - row.dot(&row)).max(0.0).sqrt())
            .collect();
        Self {
            full,
            projected,
            squares,
            tail_norms,
        }
    }
}

/// `rows` has at most [`CALIBRATED_LIMIT`] distances in ascending order, each with a lower bound.
fn keep_nearest(rows: &mut Vec<(f32, f32)>, distance: f32, lower_bound: f32) {
    if rows.len() < CALIBRATED_LIMIT || distance < rows[CALIBRATED_LIMIT - 1].0 {
        let index = rows.partition_point(|row| row.0 <= distance);
        rows.insert(index, (distance, lower_bound));
        rows.truncate(CALIBRATED_LIMIT);
    }
}
