//! Finds the projection of a model, and decides whether the rows suit one.

use ndarray::linalg::general_mat_mul;
use ndarray::{Array2, ArrayView2, s};
use rand::Rng;
use stagedex_core::{Error, Result};

use super::step::{Step, convert_to_bytes};
use super::tail_alignment::{compute_max_loss, measure_loss};
use crate::kernels::{CentroidMatrix, DistanceScratch, QuantizedRows};
use crate::matrix::Matrix;
use crate::projection::{Projection, ProjectionParameters, get_code_shape};
use crate::rotation::Rotation;
use crate::simd::Kernels;
use crate::transform::{Transform, ZEROS};
use crate::vectors::normalize;

/// The number of sampled rows from which the axes are estimated.
pub const AXIS_SAMPLE_COUNT: usize = 8192;
const MIN_QUERY_COUNT: usize = 64;
const MAX_QUERY_COUNT: usize = 256;
const CHUNK_ROW_COUNT: usize = 256;
/// The covariance matrix is symmetric, so only bands of this height up to its diagonal are computed.
const BAND_ROW_COUNT: usize = 128;
const ITERATION_COUNT: usize = 4;
/// This fraction of the mean variance is added along every axis, so that rows of a low rank still
/// give independent axes.
const RIDGE_FRACTION: f32 = 0.01;
/// The projection must keep this fraction of the squared distance between neighbors. A flat spectrum
/// of 768 dimensions keeps a third.
const MIN_KEPT_FRACTION: f32 = 0.6;
/// The recall that refine codes cost a query whose norm equals the distance to its nearest sampled
/// row. The cost grows with their ratio. See `journal/vector-refine-codes.md`.
const UNIT_RECALL_LOSS: f32 = 0.006;
const MAX_RECALL_LOSS: f32 = 0.016;

/// Returns the memory that [`train_projection`] needs: a covariance matrix, and copies of the axes.
pub fn get_axis_training_bytes(padded_dimension: usize) -> u64 {
    let axis_count = get_code_shape(padded_dimension, true).scan_dimension;
    ((padded_dimension + 4 * axis_count) * padded_dimension * size_of::<f32>()) as u64
}

/// Returns `None` if a projection or refine codes would cost the search too much. `rows` and
/// `queries` are disjoint samples, in the space of `transform`.
pub fn train_projection(
    step: Step<'_>,
    transform: &Transform,
    rows: Matrix<'_>,
    queries: Matrix<'_>,
) -> Result<Option<Projection>> {
    let queries = queries.slice_rows(0..queries.row_count().min(MAX_QUERY_COUNT));
    if queries.row_count() < MIN_QUERY_COUNT || rows.values.is_empty() {
        return Ok(None);
    }
    let (kernels, dimension) = (Kernels::detect(), rows.dimension);
    let origin = transform.compute_origin(kernels);
    let (mut directions, mut total_loss) = (Vec::new(), 0.0);
    for (query, nearest) in queries.rows().zip(find_nearest_rows(step, rows, queries)?) {
        let distance = kernels.compute_squared_distance(query, nearest);
        // Copies of one vector have equal codes, and so need no precision.
        if distance > 0.0 {
            let ratio = (kernels.compute_squared_distance(query, &origin) / distance).sqrt();
            total_loss += (UNIT_RECALL_LOSS * ratio).min(1.0);
            append_direction(
                query.iter().zip(nearest).map(|(a, b)| a - b),
                &mut directions,
            );
        }
    }
    let directions = Matrix::new(&directions, dimension);
    if total_loss > MAX_RECALL_LOSS * queries.row_count() as f32
        || directions.row_count() < MIN_QUERY_COUNT / 2
    {
        return Ok(None);
    }
    let axes = find_axes(step, &compute_covariance(step, rows)?)?;
    let directions = view_matrix(directions)?;
    let tails = &directions - directions.dot(&axes.t()).dot(&axes);
    let products = tails.dot(&tails.t());
    let (count, diagonal) = (products.nrows() as f32, products.diag());
    let tail_fraction = (diagonal.sum() / count).max(1e-6);
    if 1.0 - tail_fraction < MIN_KEPT_FRACTION {
        return Ok(None);
    }
    let mean_square =
        (products.pow2().sum() - diagonal.pow2().sum()).max(0.0) / (count * (count - 1.0));
    let tail_deviation = mean_square.sqrt() / tail_fraction;
    let stride = (rows.row_count() / AXIS_SAMPLE_COUNT).max(1);
    let sample = view_matrix(rows)?.slice_move(s![..;stride, ..]);
    let loss = measure_loss(step, &axes, tail_deviation, sample, view_matrix(queries)?)?;
    if loss > compute_max_loss(&products, step.plan.target_recall) {
        return Ok(None);
    }
    let parameters = ProjectionParameters {
        axes: convert_to_bytes(axes.into_iter().collect()),
        tail_deviation,
        tail_ratio: std::f32::consts::FRAC_2_PI * (tail_fraction / (1.0 - tail_fraction)).sqrt(),
    };
    Ok(Projection::new(parameters, dimension))
}

fn view_matrix(matrix: Matrix<'_>) -> Result<ArrayView2<'_, f32>> {
    ArrayView2::from_shape((matrix.row_count(), matrix.dimension), matrix.values)
        .map_err(Error::internal)
}

/// Appends `vector` with unit length, unless it has no direction.
fn append_direction(vector: impl Iterator<Item = f32>, directions: &mut Vec<f32>) {
    let start = directions.len();
    directions.extend(vector);
    if !normalize(Kernels::detect(), &mut directions[start..]).is_normal() {
        directions.truncate(start);
    }
}

fn find_nearest_rows<'a>(
    step: Step<'_>,
    rows: Matrix<'a>,
    queries: Matrix<'_>,
) -> Result<Vec<&'a [f32]>> {
    let (kernels, center) = (Kernels::detect(), &ZEROS[..rows.dimension]);
    let matrix = CentroidMatrix::with_origin(kernels, queries, center);
    let (mut quantized, mut scratch) = (QuantizedRows::default(), DistanceScratch::default());
    let mut nearest = vec![(f32::INFINITY, rows.get_row(0)); queries.row_count()];
    for chunk in rows.split_rows(CHUNK_ROW_COUNT) {
        step.context.report_progress()?;
        quantized.assign(kernels, chunk.rows(), center);
        matrix.visit_distances(
            &quantized,
            &chunk.list_row_indexes(),
            &mut scratch,
            |row, distances| {
                for (nearest, &mut distance) in nearest.iter_mut().zip(distances) {
                    if distance < nearest.0 {
                        *nearest = (distance, chunk.get_row(row as usize));
                    }
                }
            },
        );
    }
    Ok(nearest.into_iter().map(|(_, row)| row).collect())
}

/// Returns the covariance of the rows' directions from the center, which no outlier dominates.
fn compute_covariance(step: Step<'_>, rows: Matrix<'_>) -> Result<Array2<f32>> {
    let stride = (rows.row_count() / AXIS_SAMPLE_COUNT).max(1);
    let sample: Vec<_> = rows.rows().step_by(stride).collect();
    let mut covariance = Array2::eye(rows.dimension) * (RIDGE_FRACTION / rows.dimension as f32);
    for chunk in sample.chunks(CHUNK_ROW_COUNT) {
        step.context.report_progress()?;
        let mut directions = Vec::with_capacity(chunk.len() * rows.dimension);
        for row in chunk {
            append_direction(row.iter().copied(), &mut directions);
        }
        let directions = view_matrix(Matrix::new(&directions, rows.dimension))?;
        let weight = (sample.len() as f32).recip();
        for start in (0..rows.dimension).step_by(BAND_ROW_COUNT) {
            let end = rows.dimension.min(start + BAND_ROW_COUNT);
            let (left, right) = (
                directions.slice(s![.., start..end]),
                directions.slice(s![.., ..end]),
            );
            general_mat_mul(
                weight,
                &left.t(),
                &right,
                1.0,
                &mut covariance.slice_mut(s![start..end, ..end]),
            );
        }
    }
    for row in 0..rows.dimension {
        (0..row).for_each(|column| covariance[[column, row]] = covariance[[row, column]]);
    }
    Ok(covariance)
}

/// Finds the principal subspace by orthogonal iteration, and rotates within it, so that all axes
/// have the same variance.
fn find_axes(step: Step<'_>, covariance: &Array2<f32>) -> Result<Array2<f32>> {
    let (kernels, mut random) = (Kernels::detect(), step.create_random());
    let shape = (
        step.plan.get_code_shape().scan_dimension,
        covariance.ncols(),
    );
    let mut axes = Array2::from_shape_simple_fn(shape, || random.random_range(-1.0..1.0));
    for _ in 0..ITERATION_COUNT {
        step.context.report_progress()?;
        let mut values: Vec<f32> = axes.dot(covariance).into_iter().collect();
        orthonormalize_rows(kernels, &mut values, shape.1);
        axes = Array2::from_shape_vec(shape, values).map_err(Error::internal)?;
    }
    let rotation = Rotation::new(shape.0);
    for mut column in axes.columns_mut() {
        let mut values = column.to_vec();
        // After one transform, a dominant axis would add the same magnitude to every value.
        rotation.rotate_vector(kernels, &mut values);
        rotation.rotate_vector(kernels, &mut values);
        column.assign(&ndarray::aview1(&values));
    }
    Ok(axes)
}

fn orthonormalize_rows(kernels: Kernels, values: &mut [f32], dimension: usize) {
    for start in (0..values.len()).step_by(dimension) {
        let (earlier_rows, row) = values[..start + dimension].split_at_mut(start);
        for earlier in earlier_rows.chunks_exact(dimension) {
            let product = kernels.compute_dot(row, earlier);
            for (value, earlier) in row.iter_mut().zip(earlier) {
                *value -= product * earlier;
            }
        }
        normalize(kernels, row);
    }
}
