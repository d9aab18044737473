//! Trains the [`OutlierTest`] of a model.

use ndarray::Array2;
use stagedex_core::Result;

use super::assign::Assigner;
use super::principal_axes::compute_covariance;
use super::step::{Step, convert_to_bytes};
use crate::kernels::QuantizedRows;
use crate::matrix::{Matrix, find_quantile};
use crate::model::{ModelHeader, VectorModel};
use crate::outlier_test::{OutlierParameters, OutlierTest, ScoreLimits, get_whitened_dimension};
use crate::transform::ZEROS;

/// This fraction of the mean variance is added along every axis, so that a residual is unusual only if
/// a noticeable share of it is.
const RIDGE_FRACTION: f32 = 0.05;
/// A limit exceeds the median score by this power of the upper quartile's ratio to it. Of log-normal
/// scores, 2% are then outliers as rows and 0.3% as queries. An extra copy costs little, and a query's
/// neighbors are often less unusual than the query.
const ROW_EXPONENT: i32 = 3;
const QUERY_EXPONENT: i32 = 4;
/// The quartile's ratio is clamped to this range, so that a mixture of norms still has outliers.
const QUARTILE_RATIOS: [f32; 2] = [1.07, 1.7];

/// The partitions of this share of the rows have a usual radius.
const USUAL_ROW_SHARE: f32 = 0.9;

/// The residuals of some rows from their nearest centroids.
struct Residuals {
    leading_values: Vec<f32>,
    squared_norms: Vec<f32>,
    partitions: Vec<u32>,
}

/// `rows` are in the model's space.
fn compute_residuals(model: &VectorModel, rows: Matrix<'_>) -> Residuals {
    let projected = model
        .projection
        .as_ref()
        .map(|it| it.project_for_routing(rows));
    let vectors = Matrix::new(
        projected.as_deref().unwrap_or(rows.values),
        model.shape.get_routing_dimension(),
    );
    let mut quantized = QuantizedRows::default();
    quantized.assign(model.kernels, vectors.rows(), &ZEROS[..vectors.dimension]);
    let partitions = Vec::from_iter(
        Assigner::new(model)
            .assign_rows(vectors, &quantized)
            .iter()
            .map(|it| it.nearest),
    );
    let (mut leading_values, mut squared_norms, mut buffer) = (Vec::new(), Vec::new(), Vec::new());
    for ((row, vector), &partition) in rows.rows().zip(vectors.rows()).zip(&partitions) {
        let pairs = vector[..get_whitened_dimension(model.shape)]
            .iter()
            .zip(model.get_code_centroid(partition as usize, &mut buffer));
        leading_values.extend(pairs.map(|(value, origin)| value - origin));
        squared_norms.push(model.compute_centroid_distance(row, partition as usize));
    }
    Residuals {
        leading_values,
        squared_norms,
        partitions,
    }
}

/// Returns the whitening of the directions of the residuals of `rows`, without a limit for the score.
pub fn train_whitening(
    step: Step<'_>,
    model: &VectorModel,
    rows: Matrix<'_>,
) -> Result<OutlierParameters> {
    let Residuals {
        mut leading_values,
        squared_norms,
        ..
    } = compute_residuals(model, rows);
    let dimension = get_whitened_dimension(model.shape);
    for (values, squared_norm) in leading_values
        .chunks_exact_mut(dimension)
        .zip(&squared_norms)
    {
        let factor = squared_norm
            .max(model.kernels.compute_dot(values, values))
            .max(1e-30)
            .sqrt()
            .recip();
        values.iter_mut().for_each(|value| *value *= factor);
    }
    let mut covariance = compute_covariance(step, Matrix::new(&leading_values, dimension))?;
    let ridge = RIDGE_FRACTION / model.shape.dimension as f32;
    let rest_variance = (1.0 - covariance.diag().sum()).max(0.0)
        / (model.shape.dimension - dimension).max(1) as f32;
    covariance
        .diag_mut()
        .map_inplace(|variance| *variance += ridge);
    Ok(OutlierParameters {
        whitening: convert_to_bytes(invert_cholesky_factor(&covariance)),
        rest_weight: if dimension < model.shape.dimension {
            (rest_variance + ridge).recip()
        } else {
            0.0
        },
        limits: ScoreLimits::NONE,
    })
}

/// Returns [`ModelHeader::usual_squared_radii`]. Partitions of duplicates do not count.
pub fn find_usual_radii(header: &ModelHeader) -> [f32; 2] {
    let partitions = header.squared_radii.iter().zip(&header.partition_weights);
    let mut partitions = Vec::from_iter(partitions.filter(|(radius, _)| **radius > 0.0));
    partitions.sort_by(|a, b| a.0.total_cmp(b.0));
    let total_weight: f64 = partitions.iter().map(|it| f64::from(*it.1)).sum();
    [0.5, USUAL_ROW_SHARE].map(|share| {
        let mut weight = 0.0;
        let partition = partitions.iter().find(|it| {
            weight += f64::from(*it.1);
            weight >= f64::from(share) * total_weight
        });
        partition.map_or(0.0, |it| *it.0)
    })
}

/// Training must not have seen `rows`.
pub fn choose_score_limits(
    model: &VectorModel,
    test: &OutlierTest,
    rows: Matrix<'_>,
) -> ScoreLimits {
    let Residuals {
        leading_values,
        squared_norms,
        partitions,
    } = compute_residuals(model, rows);
    let mut scores = test.score_residuals(
        Matrix::new(&leading_values, get_whitened_dimension(model.shape)),
        &squared_norms,
    );
    for (score, &partition) in scores.iter_mut().zip(&partitions) {
        *score /= model.get_usual_squared_radius(partition);
    }
    scores.retain(|score| score.is_normal());
    let [median, quartile] = [0.5, 0.75].map(|fraction| find_quantile(&mut scores, fraction));
    if scores.is_empty() {
        return ScoreLimits::NONE;
    }
    let ratio = (quartile / median).clamp(QUARTILE_RATIOS[0], QUARTILE_RATIOS[1]);
    ScoreLimits {
        row: median * ratio.powi(ROW_EXPONENT),
        query: median * ratio.powi(QUERY_EXPONENT),
    }
}

/// Returns the rows of the inverse of the lower triangular `L` for which `covariance = L * L^T`.
fn invert_cholesky_factor(covariance: &Array2<f32>) -> Vec<f32> {
    let size = covariance.nrows();
    let (mut factor, mut inverse) = (Array2::<f32>::zeros((size, size)), Array2::<f32>::eye(size));
    for row in 0..size {
        for column in 0..=row {
            let rest = covariance[[row, column]] - factor.row(row).dot(&factor.row(column));
            factor[[row, column]] = if row == column {
                rest.max(1e-12).sqrt()
            } else {
                rest / factor[[column, column]]
            };
        }
        let mut values = inverse.row(row).to_owned();
        (0..row)
            .for_each(|earlier| values.scaled_add(-factor[[row, earlier]], &inverse.row(earlier)));
        inverse.row_mut(row).assign(&(values / factor[[row, row]]));
    }
    inverse.into_iter().collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn whitening_gives_the_identity_covariance() {
        let covariance = ndarray::arr2(&[[4.0, 2.0, -1.0], [2.0, 3.0, 0.5], [-1.0, 0.5, 2.0]]);
        let whitening =
            Array2::from_shape_vec((3, 3), invert_cholesky_factor(&covariance)).unwrap();
        let errors = whitening.dot(&covariance).dot(&whitening.t()) - Array2::<f32>::eye(3);
        assert!(errors.iter().all(|error| error.abs() < 1e-5), "{errors}");
    }
}
