//! Finds the principal axes of a sample, and decides whether the rows suit a projection.

use ndarray::linalg::general_mat_mul;
use ndarray::{Array2, ArrayView2, s};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use stagedex_core::{Error, Result};

use super::step::Step;
use crate::kernels::{CentroidMatrix, DistanceScratch, QuantizedRows};
use crate::matrix::Matrix;
use crate::rotation::Rotation;
use crate::shape::CodeShape;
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
const MIN_KEPT_FRACTION: f32 = 0.5;
/// The recall that refine codes cost a query whose norm equals the distance to its nearest sampled
/// row. The cost grows with their ratio. See `journal/vector-refine-codes.md`.
const UNIT_RECALL_LOSS: f32 = 0.006;
const MAX_RECALL_LOSS: f32 = 0.016;

/// Returns the memory that [`train_axes`] needs: a covariance matrix, and copies of the axes.
pub fn get_axis_training_bytes(padded_dimension: usize) -> u64 {
    let axis_count = CodeShape::new(padded_dimension, true).get_code_dimension();
    ((padded_dimension + 4 * axis_count) * padded_dimension * size_of::<f32>()) as u64
}

/// Orthonormal rows in the model's space.
#[derive(Default)]
pub struct TrainedAxes {
    /// Those of the code space, or `None` if a projection or refine codes would cost searches too much.
    pub projection: Option<Vec<f32>>,
    /// See [`super::sample::HeldOutRows::planting_axes`].
    pub planting: Vec<f32>,
}

/// `rows` and `queries` are disjoint samples, in the space of `transform`.
pub fn train_axes(
    step: Step<'_>,
    transform: &Transform,
    rows: Matrix<'_>,
    queries: Matrix<'_>,
) -> Result<TrainedAxes> {
    let queries = queries.slice_rows(0..queries.row_count().min(MAX_QUERY_COUNT));
    if queries.row_count() < MIN_QUERY_COUNT || rows.values.is_empty() {
        return Ok(TrainedAxes::default());
    }
    // No outlier dominates the covariance of the directions from the center.
    let (shape, dimension, mut directions) =
        (step.plan.get_code_shape(), rows.dimension, Vec::new());
    for row in rows
        .rows()
        .step_by((rows.row_count() / AXIS_SAMPLE_COUNT).max(1))
    {
        append_direction(row.iter().copied(), &mut directions);
    }
    let mut covariance = compute_covariance(step, Matrix::new(&directions, dimension))?;
    drop(directions);
    covariance
        .diag_mut()
        .map_inplace(|variance| *variance += RIDGE_FRACTION / dimension as f32);
    if !shape.is_projected {
        return Ok(TrainedAxes {
            projection: None,
            planting: find_axes(step, &covariance, dimension / 2)?,
        });
    }
    let axes = find_axes(step, &covariance, shape.get_routing_dimension())?;
    let planting = axes[..shape.get_head_dimension() * dimension].to_vec();
    let is_suitable = suits_projection(
        step,
        transform,
        Matrix::new(&axes, dimension),
        rows,
        queries,
    )?;
    Ok(TrainedAxes {
        projection: is_suitable.then(|| create_code_axes(step, shape, axes)),
        planting,
    })
}

fn suits_projection(
    step: Step<'_>,
    transform: &Transform,
    axes: Matrix<'_>,
    rows: Matrix<'_>,
    queries: Matrix<'_>,
) -> Result<bool> {
    let kernels = Kernels::detect();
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
    let directions = view_matrix(Matrix::new(&directions, rows.dimension))?;
    let kept_square = directions.dot(&view_matrix(axes)?.t()).pow2().sum();
    Ok(total_loss <= MAX_RECALL_LOSS * queries.row_count() as f32
        && directions.nrows() >= MIN_QUERY_COUNT / 2
        && kept_square >= MIN_KEPT_FRACTION * directions.nrows() as f32)
}

/// Completes the principal `axes` to those of the code space.
fn create_code_axes(step: Step<'_>, shape: CodeShape, mut axes: Vec<f32>) -> Vec<f32> {
    let (kernels, dimension, head) = (
        Kernels::detect(),
        shape.dimension,
        shape.get_head_dimension(),
    );
    let (mut random, rotation) = (step.create_random(), Rotation::new(head));
    // A band's code is best if all of its axes have the same variance.
    for band in axes.chunks_exact_mut(head * dimension) {
        for column in 0..dimension {
            let mut values = Vec::from_iter(band[column..].iter().step_by(dimension).copied());
            // After one transform, a dominant axis would add the same magnitude to every value.
            rotation.rotate_vector(kernels, &mut values);
            rotation.rotate_vector(kernels, &mut values);
            band[column..]
                .iter_mut()
                .step_by(dimension)
                .zip(values)
                .for_each(|(axis, value)| *axis = value);
        }
    }
    for band in [shape.get_rescore_bands()[2], shape.get_scan_bands()[1]] {
        let start = (dimension - band.dimension) * dimension;
        let mut values = axes[..start].to_vec();
        values.resize_with(start + band.length * dimension, || {
            random.random_range(-1.0..1.0)
        });
        orthonormalize_rows(kernels, &mut values, dimension, start);
        axes.extend_from_slice(&values[start..]);
    }
    axes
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

/// Returns the mean outer product of `rows`.
pub fn compute_covariance(step: Step<'_>, rows: Matrix<'_>) -> Result<Array2<f32>> {
    let mut covariance = Array2::zeros((rows.dimension, rows.dimension));
    let weight = (rows.row_count() as f32).recip();
    for chunk in rows.split_rows(CHUNK_ROW_COUNT) {
        step.context.report_progress()?;
        let chunk = view_matrix(chunk)?;
        for start in (0..rows.dimension).step_by(BAND_ROW_COUNT) {
            let end = rows.dimension.min(start + BAND_ROW_COUNT);
            let (left, right) = (chunk.slice(s![.., start..end]), chunk.slice(s![.., ..end]));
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

/// Finds the first `axis_count` principal axes by orthogonal iteration.
fn find_axes(step: Step<'_>, covariance: &Array2<f32>, axis_count: usize) -> Result<Vec<f32>> {
    // The random axes of the code space must be independent of this start.
    let (dimension, mut random) = (covariance.ncols(), SmallRng::seed_from_u64(u64::MAX));
    let mut axes =
        Vec::from_iter((0..axis_count * dimension).map(|_| random.random_range(-1.0..1.0)));
    for _ in 0..ITERATION_COUNT {
        step.context.report_progress()?;
        axes = view_matrix(Matrix::new(&axes, dimension))?
            .dot(covariance)
            .into_iter()
            .collect();
        orthonormalize_rows(Kernels::detect(), &mut axes, dimension, 0);
    }
    Ok(axes)
}

/// The rows before `values[first_value]` are orthonormal already.
fn orthonormalize_rows(kernels: Kernels, values: &mut [f32], dimension: usize, first_value: usize) {
    for start in (first_value..values.len()).step_by(dimension) {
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
