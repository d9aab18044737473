//! The linear map from a model's space to the code space of long vectors.

use std::sync::OnceLock;

use bytemuck::pod_collect_to_vec;
use bytes::Bytes;

use crate::kernels::{CentroidMatrix, DistanceScratch};
use crate::matrix::Matrix;
use crate::shape::CodeShape;
use crate::simd::Kernels;
use crate::transform::ZEROS;

pub struct Projection {
    /// One row of `f32` for each value of the code space.
    axes: Bytes,
    shape: CodeShape,
    matrix: CentroidMatrix,
    /// Has only the axes of the routing space.
    routing_matrix: OnceLock<CentroidMatrix>,
}

/// Returns the matrix whose products with a vector of `dimension` are those of the `f32` `rows`.
pub fn create_product_matrix(rows: &[u8], dimension: usize) -> CentroidMatrix {
    let rows: Vec<f32> = pod_collect_to_vec(rows);
    CentroidMatrix::with_origin(
        Kernels::detect(),
        Matrix::new(&rows, dimension),
        &ZEROS[..dimension],
    )
}

impl Projection {
    /// Returns `None` if `axes` do not fit `padded_dimension`.
    pub fn new(axes: Bytes, padded_dimension: usize) -> Option<Self> {
        let shape = CodeShape::new(padded_dimension, true);
        let axis_bytes = shape.get_code_dimension() * padded_dimension * size_of::<f32>();
        (shape.is_projected && axes.len() == axis_bytes).then(|| Self {
            matrix: create_product_matrix(&axes, padded_dimension),
            axes,
            shape,
            routing_matrix: OnceLock::new(),
        })
    }

    /// Appends each of `vectors`, in the code space, to `projected`.
    pub fn append_rows(&self, vectors: Matrix<'_>, projected: &mut Vec<f32>) {
        self.matrix.append_products(vectors, projected);
    }

    /// Returns `vectors` in the routing space.
    pub fn project_for_routing(&self, vectors: Matrix<'_>) -> Vec<f32> {
        let (dimension, mut projected) = (self.shape.dimension, Vec::new());
        let axis_bytes = self.shape.get_routing_dimension() * dimension * size_of::<f32>();
        let create_matrix = || create_product_matrix(&self.axes[..axis_bytes], dimension);
        self.routing_matrix
            .get_or_init(create_matrix)
            .append_products(vectors, &mut projected);
        projected
    }

    /// For one vector, this is faster and more precise than [`Self::append_rows`].
    pub fn project_query(&self, query: &[f32]) -> Vec<f32> {
        let mut scratch = DistanceScratch::default();
        let (negated, _) = self.matrix.compute_negated_dots(query, &mut scratch);
        negated.iter().map(|value| -value).collect()
    }
}
