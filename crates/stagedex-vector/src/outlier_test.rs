//! Tells the rows and queries that a model's centroids do not describe.
//!
//! Two such vectors can be neighbors although their partitions are far apart, because most of what
//! they share is in their residuals. The test is the Mahalanobis norm of a residual, which is large if
//! the residual is long, or points where the rows hardly vary.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::kernels::CentroidMatrix;
use crate::matrix::Matrix;
use crate::projection::create_product_matrix;
use crate::shape::CodeShape;
use crate::simd::Kernels;

const MAX_WHITENED_DIMENSION: usize = 256;

#[derive(Clone, Serialize, Deserialize)]
pub struct OutlierParameters {
    /// A square matrix of `f32` that whitens the leading values of a residual.
    pub whitening: Bytes,
    /// The inverse variance of each of the other dimensions.
    pub rest_weight: f32,
    pub limits: ScoreLimits,
}

/// The largest ordinary scores, divided by the typical squared radius of the nearest partition.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct ScoreLimits {
    pub row: f32,
    pub query: f32,
}

impl ScoreLimits {
    pub const NONE: Self = Self {
        row: f32::INFINITY,
        query: f32::INFINITY,
    };
}

pub struct OutlierTest {
    pub limits: ScoreLimits,
    rest_weight: f32,
    matrix: CentroidMatrix,
}

/// Returns the number of leading values of the code space that are whitened.
pub fn get_whitened_dimension(shape: CodeShape) -> usize {
    shape.get_routing_dimension().min(MAX_WHITENED_DIMENSION)
}

impl OutlierTest {
    /// Returns `None` if `parameters` do not fit `shape`.
    pub fn new(parameters: &OutlierParameters, shape: CodeShape) -> Option<Self> {
        let dimension = get_whitened_dimension(shape);
        (parameters.whitening.len() == dimension * dimension * size_of::<f32>()).then(|| Self {
            limits: parameters.limits,
            rest_weight: parameters.rest_weight,
            matrix: create_product_matrix(&parameters.whitening, dimension),
        })
    }

    /// Returns the whitened squared norm of each residual, given its leading values and the squared
    /// norm of all of it.
    pub fn score_residuals(&self, leading_values: Matrix<'_>, squared_norms: &[f32]) -> Vec<f32> {
        let (kernels, mut products) = (Kernels::detect(), Vec::new());
        self.matrix.append_products(leading_values, &mut products);
        let whitened = products.chunks_exact(products.len() / squared_norms.len());
        let compute_score = |((values, whitened), squared_norm): ((_, _), &f32)| {
            let rest = (squared_norm - kernels.compute_dot(values, values)).max(0.0);
            kernels.compute_dot(whitened, whitened) + self.rest_weight * rest
        };
        leading_values
            .rows()
            .zip(whitened)
            .zip(squared_norms)
            .map(compute_score)
            .collect()
    }
}
