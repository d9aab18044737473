//! The principal subspace in which long vectors are assigned and scanned.

use bytemuck::pod_collect_to_vec;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::legacy::kernels::{CentroidMatrix, DistanceScratch};
use crate::legacy::quantizer::CodeShape;
use crate::matrix::Matrix;
use crate::simd::Kernels;
use crate::transform::ZEROS;

/// Returns the codes of vectors of `padded_dimension`. Short vectors are never projected.
pub fn get_code_shape(padded_dimension: usize, may_project: bool) -> CodeShape {
    let scan_dimension = match padded_dimension {
        257..=1024 if may_project => 256,
        1025.. if may_project => 512,
        _ => padded_dimension,
    };
    CodeShape {
        scan_dimension,
        is_projected: scan_dimension < padded_dimension,
    }
}

/// A projection as a model file stores it. A vector's tail is what the projection drops.
#[derive(Clone, Serialize, Deserialize)]
pub struct ProjectionParameters {
    /// Orthonormal rows of `f32`, along each of which the sample had the same variance.
    pub axes: Bytes,
    /// The root mean square of the cosine between the tails of two unrelated residuals.
    pub tail_deviation: f32,
    /// The typical norm of a residual's tail, divided by the scale of its code.
    pub tail_ratio: f32,
}

pub struct Projection {
    pub parameters: ProjectionParameters,
    matrix: CentroidMatrix,
}

impl Projection {
    /// Returns `None` if `parameters` do not fit `padded_dimension`.
    pub fn new(parameters: ProjectionParameters, padded_dimension: usize) -> Option<Self> {
        let axes: Vec<f32> = pod_collect_to_vec(&parameters.axes);
        let shape = get_code_shape(padded_dimension, true);
        if !shape.is_projected || axes.len() != shape.scan_dimension * padded_dimension {
            return None;
        }
        let (axes, origin) = (
            Matrix::new(&axes, padded_dimension),
            &ZEROS[..padded_dimension],
        );
        let matrix = CentroidMatrix::with_origin(Kernels::detect(), axes, origin);
        Some(Self { parameters, matrix })
    }

    /// Appends the projection of each of `vectors` to `projected`.
    pub fn append_rows(&self, vectors: Matrix<'_>, projected: &mut Vec<f32>) {
        self.matrix.append_products(vectors, projected);
    }

    /// For one vector, this is faster and more precise than [`Self::append_rows`].
    pub fn project_query(&self, query: &[f32]) -> Vec<f32> {
        let mut scratch = DistanceScratch::default();
        let (negated, _) = self.matrix.compute_negated_dots(query, &mut scratch);
        negated.iter().map(|value| -value).collect()
    }
}
