//! A query in a model's space.

use std::cell::OnceCell;

use serde::{Deserialize, Serialize};
use stagedex_core::Metric;

use super::exact::compute_exact_dot;
use crate::directory::List;
use crate::model::VectorModel;
use crate::transform::MAX_NORM;

const MIN_PRECISE_VALUE: f32 = 1e-16;
/// Bounds the error that `f32` arithmetic adds to a vector, relative to its norm.
const ROUNDING_ERROR: f32 = 4.0 * f32::EPSILON;
/// The typical error of a refine code, relative to the norm of its vector.
const REFINE_ERROR: f32 = 0.008;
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
pub struct PreparedQuery<'a> {
    pub model: &'a VectorModel,
    pub vector: Vec<f32>,
    projected: OnceCell<Vec<f32>>,
    pub is_dot: bool,
    /// A hit's value is `value_factor * distance + value_offset`.
    pub value_factor: f64,
    value_offset: f64,
    /// The norm of `vector`.
    norm: f32,
    /// The norm of what a refine code holds of `vector` or, under dot, of the zero vector's image.
    refine_norm: f32,
    /// The number of independent rounding errors in a code. The rotation of a vector of few dimensions
    /// repeats its values, with a period that is a power of two.
    error_dimension: f32,
}

impl<'a> PreparedQuery<'a> {
    pub fn new(model: &'a VectorModel, query: &[f32]) -> Self {
        let (kernels, transform) = (model.kernels, &model.header.transform);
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
        let origin = &model.refine_origin;
        let refine_square = match transform.metric {
            Metric::Dot => kernels.compute_dot(origin, origin),
            _ => kernels.compute_squared_distance(&vector, origin),
        };
        Self {
            norm: kernels.compute_dot(&vector, &vector).sqrt(),
            refine_norm: refine_square.sqrt(),
            error_dimension: query.len().next_power_of_two().min(vector.len()) as f32,
            model,
            vector,
            projected: OnceCell::new(),
            is_dot: transform.metric == Metric::Dot,
            value_factor,
            value_offset,
        }
    }

    /// The query in the scan space.
    #[inline]
    pub fn scan_vector(&self) -> &[f32] {
        match self.model.projection() {
            Some(projection) => self
                .projected
                .get_or_init(|| projection.project_query(&self.vector)),
            None => &self.vector,
        }
    }

    /// Returns the squared Euclidean distance to a centroid in the scan space.
    #[inline]
    pub fn compute_scan_distance(&self, partition: u32) -> f32 {
        match self.model.get_compact_centroid(partition as usize) {
            Some(centroid) => centroid
                .projected
                .compute_distance(self.model.kernels, self.scan_vector()),
            None => self
                .model
                .compute_centroid_distance(&self.vector, partition as usize),
        }
    }

    #[inline]
    pub fn compute_centroid_distance(&self, partition: u32) -> f32 {
        if self.is_dot {
            -self
                .model
                .compute_centroid_dot(&self.vector, partition as usize)
        } else {
            self.model
                .compute_centroid_distance(&self.vector, partition as usize)
        }
    }

    /// Returns the largest norm of a row of `list` in the model's space.
    #[inline]
    pub fn get_max_row_norm(&self, list: &List) -> f32 {
        self.model.get_centroid_norms().0[list.partition as usize] + list.max_radius.min(f32::MAX)
    }

    /// Returns whether the codes of `list` bound no inner product, because a row may be shortened.
    #[inline]
    pub fn is_unbounded(&self, list: &List) -> bool {
        self.is_dot && self.get_max_row_norm(list) >= MAX_NORM / 2.0
    }

    /// Returns the length of the error that rounding adds to a row near the query or, under dot, to
    /// one whose centroid has `centroid_norm`.
    #[inline]
    fn get_rounding_error(&self, centroid_norm: f32) -> f32 {
        let mut norm = if self.is_dot {
            centroid_norm
        } else {
            self.norm
        };
        // Normalization and refine codes round a vector before the center is subtracted.
        if self.model.shape.is_projected || self.model.metric() == Metric::Cosine {
            norm += self.refine_norm;
        }
        (ROUNDING_ERROR * norm).max(MIN_PRECISE_VALUE)
    }

    /// Returns the standard deviation of `distance` if the row's vector has `squared_error` from its
    /// code and `rounding_error`.
    #[inline]
    fn compute_deviation(&self, distance: f32, squared_error: f32, rounding_error: f32) -> f32 {
        let squared_error = squared_error + rounding_error.powi(2);
        let deviation = (squared_error / self.error_dimension).sqrt();
        if self.is_dot {
            return deviation.max(rounding_error);
        }
        // A row that is about as near as its error is long may be anywhere within that length.
        (2.0 * distance.max(0.0).sqrt() * deviation).max(squared_error)
    }

    /// Returns the standard deviation that the scan codes and extensions of `list` inherit from the
    /// vectors that they encode, which are rounded and perhaps decoded from refine codes.
    pub fn compute_input_deviation(&self, list: &List, centroid_distance: f32) -> f32 {
        let row_norm = if self.is_dot {
            self.get_max_row_norm(list)
        } else {
            0.0
        };
        let mut squared_error = 0.0;
        if self.model.shape.is_projected {
            squared_error = (REFINE_ERROR * (self.refine_norm + row_norm)).powi(2);
        }
        self.compute_deviation(
            2.0 * centroid_distance,
            squared_error,
            self.get_rounding_error(row_norm),
        )
    }

    /// Completes the distance from an 8-bit code with `squared_error`. A Euclidean one is without the
    /// row's own rounding error, so that the remaining error shrinks with the distance. It is zero
    /// only if the row may be a copy of the query. `partition` is that of a residual's centroid.
    #[inline]
    pub fn finish_distance(
        &self,
        distance: f32,
        squared_error: f32,
        partition: Option<u32>,
    ) -> Estimate {
        let get_norm = |partition| self.model.get_centroid_norms().0[partition as usize];
        let centroid_norm = partition.filter(|_| self.is_dot).map_or(0.0, get_norm);
        let deviation = self.compute_deviation(
            distance,
            squared_error,
            self.get_rounding_error(centroid_norm),
        );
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
