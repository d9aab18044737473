//! Exact nearest distances in `f64`, computed without any of the index's code.

use ndarray::{Array2, ArrayView2, Axis};
use rayon::prelude::*;
use stagedex_core::Metric;

use crate::sampler::{Matrix, get_row};
use crate::selection::Selection;

const BLOCK_ROW_COUNT: usize = 1024;
/// Bounds the rounding error of a matrix product, relative to the product of the norms.
const MAX_RELATIVE_ERROR: f64 = 1e-13;

/// Returns the squared Euclidean distance, `1 - cosine`, or minus the inner product.
pub fn compute_distance(metric: Metric, query: &[f32], row: &[f32]) -> f64 {
    let pairs = query
        .iter()
        .zip(row)
        .map(|(&a, &b)| (f64::from(a), f64::from(b)));
    match metric {
        Metric::L2 => pairs.map(|(a, b)| (a - b) * (a - b)).sum(),
        Metric::Dot => pairs.map(|(a, b)| -a * b).sum(),
        Metric::Cosine => {
            let [product, query_square, row_square] = pairs.fold([0.0; 3], |sums, (a, b)| {
                [sums[0] + a * b, sums[1] + a * a, sums[2] + b * b]
            });
            1.0 - product / (query_square * row_square).sqrt()
        }
    }
}

/// Returns the largest distance that ties with `distance` but for rounding in `f64`.
pub fn compute_tie_bound(metric: Metric, distance: f64) -> f64 {
    let magnitude = if metric == Metric::Cosine {
        1.0
    } else {
        distance.abs()
    };
    distance + MAX_RELATIVE_ERROR * magnitude
}

fn compute_lower_bound(metric: Metric, product: f64, query_norm: f64, row_norm: f64) -> f64 {
    let product = product + MAX_RELATIVE_ERROR * query_norm * row_norm;
    match metric {
        Metric::L2 => {
            (query_norm.powi(2) + row_norm.powi(2)) * (1.0 - MAX_RELATIVE_ERROR) - 2.0 * product
        }
        Metric::Cosine => 1.0 - product / (query_norm * row_norm),
        Metric::Dot => -product,
    }
}

/// Returns the vectors as `f64`, and their norms.
fn widen_vectors(vectors: ArrayView2<'_, f32>) -> (Array2<f64>, Vec<f64>) {
    let vectors = vectors.mapv(f64::from);
    let norms = vectors.outer_iter().map(|it| it.dot(&it).sqrt()).collect();
    (vectors, norms)
}

/// Returns the `limit` lowest distances in ascending order, by query and then by selection.
pub fn find_nearest_distances(
    metric: Metric,
    rows: &Matrix,
    queries: &Matrix,
    selections: &[Selection],
    limit: usize,
) -> Array2<Vec<f64>> {
    let (wide_queries, query_norms) = widen_vectors(queries.view());
    let create_lists = || Array2::<Vec<f64>>::default((queries.nrows(), selections.len()));
    let insert_distance = |list: &mut Vec<f64>, distance: f64| {
        list.insert(list.partition_point(|&it| it <= distance), distance);
        list.truncate(limit);
    };
    let add_block = |mut lists: Array2<Vec<f64>>, (block_index, block)| {
        let (block, row_norms) = widen_vectors(block);
        let products = wide_queries.dot(&block.t());
        let first_row = block_index * BLOCK_ROW_COUNT;
        let selected_offsets = Vec::from_iter(selections.iter().map(|selection| {
            Vec::from_iter((0..block.nrows()).filter(|it| selection.is_selected[first_row + it]))
        }));
        for ((query, selection), list) in lists.indexed_iter_mut() {
            let products = products.row(query);
            for &offset in &selected_offsets[selection] {
                let (row, product, row_norm) =
                    (first_row + offset, products[offset], row_norms[offset]);
                // The product loses small differences between long vectors, so it only rejects rows.
                let lower_bound =
                    compute_lower_bound(metric, product, query_norms[query], row_norm);
                if list.get(limit - 1).is_none_or(|&last| lower_bound < last) {
                    insert_distance(
                        list,
                        compute_distance(metric, get_row(queries, query), get_row(rows, row)),
                    );
                }
            }
        }
        lists
    };
    let blocks = Vec::from_iter(rows.axis_chunks_iter(Axis(0), BLOCK_ROW_COUNT).enumerate());
    let partial_lists = blocks
        .into_par_iter()
        .with_min_len(32)
        .fold(create_lists, add_block);
    partial_lists.reduce(create_lists, |mut lists, others| {
        lists.zip_mut_with(&others, |list, other| {
            other.iter().for_each(|&it| insert_distance(list, it))
        });
        lists
    })
}
