//! A query in a model's space, and the errors of distances from 8-bit codes.

use serde::{Deserialize, Serialize};
use stagedex_core::Metric;

use super::exact::compute_exact_dot;
use crate::refine_file::RefineCode;
use crate::simd::Kernels;
use crate::transform::{MAX_NORM, Transform};

const MIN_PRECISE_VALUE: f32 = 1e-16;
/// Bounds the error that `f32` arithmetic adds to a vector, relative to its norm.
const ROUNDING_ERROR: f32 = 4.0 * f32::EPSILON;
/// The typical error of a refine code, relative to the norm of its vector.
pub const REFINE_ERROR: f32 = 0.008;
/// The estimate of a copy of the query is within this fraction of the code's squared error of zero.
const MAX_COPY_DISTANCE: f32 = 0.01;
/// A larger squared distance may be that of a row which was shortened to [`MAX_NORM`].
pub const MAX_PRECISE_DISTANCE: f32 = MAX_NORM * MAX_NORM / 16.0;

/// A distance, and the standard deviation of its error.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Estimate {
    pub value: f32,
    pub deviation: f32,
}

impl Estimate {
    /// No bound excludes such a row, and it tightens none.
    const UNKNOWN: Self = Self {
        value: f32::MAX,
        deviation: f32::MAX,
    };

    /// Replaces the infinity or NaN that an overflow gives.
    #[inline]
    pub fn new(value: f32, deviation: f32) -> Self {
        if (value + deviation).is_finite() {
            Self { value, deviation }
        } else {
            Self::UNKNOWN
        }
    }

    #[inline]
    pub fn add_deviations(self, count: f32) -> f32 {
        self.value + count * self.deviation
    }
}

/// Inside a search, a distance is the squared Euclidean distance between transformed vectors or,
/// under dot, minus the inner product of the query's direction with a transformed row.
pub struct QueryVector<'a> {
    kernels: Kernels,
    transform: &'a Transform,
    /// The result of [`Transform::compute_origin`].
    origin: &'a [f32],
    pub vector: Vec<f32>,
    pub is_dot: bool,
    /// A hit's value is `value_factor * distance + value_offset`.
    pub value_factor: f64,
    value_offset: f64,
    /// The norm of `vector`.
    pub norm: f32,
    /// The inner product of `vector` and `origin`.
    pub origin_product: f32,
    /// The norm of what a refine code holds of `vector` or, under dot, of `origin`.
    pub refine_norm: f32,
    /// Normalization and refine codes round a vector before the center is subtracted.
    is_rounded_uncentered: bool,
    /// The number of independent rounding errors in a code. The rotation of a vector of few dimensions
    /// repeats its values, with a period that is a power of two.
    pub error_dimension: f32,
}

impl<'a> QueryVector<'a> {
    pub fn new(
        transform: &'a Transform,
        origin: &'a [f32],
        is_projected: bool,
        query: &[f32],
    ) -> Self {
        let kernels = Kernels::detect();
        let mut vector = Vec::with_capacity(transform.padded_dimension());
        let (mut value_factor, mut value_offset) = (f64::from(transform.scale).recip(), 0.0);
        if transform.metric == Metric::Dot {
            let inverse_norm = compute_exact_dot(query, query).sqrt().max(1e-100).recip();
            value_factor /= inverse_norm;
            value_offset -= compute_exact_dot(query, &transform.center);
            let normalize_value = |&value: &f32| (f64::from(value) * inverse_norm) as f32;
            vector.extend(query.iter().map(normalize_value));
            transform.rotate_suffix(kernels, &mut vector, 0);
        } else {
            value_factor *= value_factor;
            transform.append_row(kernels, query, &mut vector);
        }
        if transform.metric == Metric::Cosine {
            value_factor *= 0.5;
        }
        let refine_square = match transform.metric {
            Metric::Dot => kernels.compute_dot(origin, origin),
            _ => kernels.compute_squared_distance(&vector, origin),
        };
        Self {
            kernels,
            transform,
            origin,
            norm: kernels.compute_dot(&vector, &vector).sqrt(),
            origin_product: kernels.compute_dot(&vector, origin),
            refine_norm: refine_square.sqrt(),
            is_rounded_uncentered: is_projected || transform.metric == Metric::Cosine,
            error_dimension: query.len().next_power_of_two().min(vector.len()) as f32,
            vector,
            is_dot: transform.metric == Metric::Dot,
            value_factor,
            value_offset,
        }
    }

    /// Returns the standard deviation of `distance` if the row's vector has `squared_error` from its
    /// code. Under dot, `row_norm` is about that of the row or of the centroid in its code.
    #[inline]
    pub fn compute_deviation(&self, distance: f32, squared_error: f32, row_norm: f32) -> f32 {
        let mut norm = if self.is_dot { row_norm } else { self.norm };
        if self.is_rounded_uncentered {
            norm += self.refine_norm;
        }
        let rounding_error = (ROUNDING_ERROR * norm).max(MIN_PRECISE_VALUE);
        let squared_error = squared_error + rounding_error.powi(2);
        let deviation = (squared_error / self.error_dimension).sqrt();
        if self.is_dot {
            return deviation.max(rounding_error);
        }
        // A row that is about as near as its error is long may be anywhere within that length.
        (2.0 * distance.max(0.0).sqrt() * deviation).max(squared_error)
    }

    /// Completes the distance from an 8-bit code with `squared_error`. A Euclidean one is without the
    /// row's own rounding error, so that the remaining error shrinks with the distance. It is zero
    /// only if the row may be a copy of the query.
    #[inline]
    pub fn create_estimate(&self, distance: f32, squared_error: f32, row_norm: f32) -> Estimate {
        let deviation = self.compute_deviation(distance, squared_error, row_norm);
        if self.is_dot {
            Estimate::new(distance, deviation)
        } else if !(distance + deviation).is_finite() {
            // The query is in range, so the row is beyond every row that is.
            Estimate::new(f32::MAX, 0.0)
        } else if distance.abs() <= MAX_COPY_DISTANCE * deviation {
            Estimate::new(0.0, deviation)
        } else {
            Estimate::new(distance.max(MAX_COPY_DISTANCE * deviation), deviation)
        }
    }

    /// Returns the distance of a refine record, or `None` if that has no searchable vector.
    #[inline]
    pub fn score_refine_record(&self, record: &[u8]) -> Option<Estimate> {
        let (kernels, row) = (self.kernels, RefineCode::decode(record, self.transform)?);
        let distance = if self.is_dot {
            -self.origin_product - row.step * kernels.compute_code_dot(&self.vector, row.code)
        } else {
            kernels.compute_code_distance(&self.vector, self.origin, row.code, row.step)
                - row.squared_error
        };
        Some(self.create_estimate(distance, row.squared_error, 0.0))
    }

    /// Returns whether the query is so far from the model's center that no estimate holds.
    pub fn is_out_of_range(&self) -> bool {
        self.norm.powi(2).min(f32::MAX) > MAX_PRECISE_DISTANCE
    }

    /// Returns the factor of the inner product of query and residual in a distance.
    #[inline]
    pub fn get_product_weight(&self) -> f32 {
        if self.is_dot { 1.0 } else { 2.0 }
    }

    /// Returns whether the query and the rows within `distance` are so much smaller than the model's
    /// typical row that their squares underflow.
    pub fn has_underflow(&self, distance: f32) -> bool {
        distance.abs() < MIN_PRECISE_VALUE.powi(2)
            && self
                .vector
                .iter()
                .all(|value| value.abs() < MIN_PRECISE_VALUE)
            && self.vector.iter().any(|&value| value != 0.0)
    }

    pub fn convert_to_value(&self, distance: f32) -> f64 {
        self.value_factor * f64::from(distance) + self.value_offset
    }

    /// Returns a distance that no row with at most `value` exceeds.
    pub fn convert_to_bound(&self, value: f64) -> f32 {
        (((value - self.value_offset) / self.value_factor) as f32).next_up()
    }
}
