//! Excludes most pairs of a row and a query as neighbors, by an upper bound on their inner product.
//!
//! The bound is the int8 product of their routing vectors, plus the product of the norms that those
//! leave out. With a projection that takes a third of the multiplications of the whole vectors, which
//! are multiplied only if it passes too many pairs.

use crate::kernels::{CentroidMatrix, QuantizedRows};
use crate::matrix::Matrix;
use crate::model::VectorModel;
use crate::simd::{Kernels, LANE_COUNT};
use crate::transform::ZEROS;

/// An exact distance costs about as much as this many int8 products of the whole vectors.
const EXACT_DISTANCE_COST: usize = 16;

/// A few rows.
#[derive(Clone, Copy)]
pub struct RowTile<'a> {
    /// In the model's space.
    pub vectors: Matrix<'a>,
    pub squared_norms: &'a [f32],
    /// Ends with their routing vectors.
    pub routing_rows: &'a QuantizedRows,
}

/// The queries in a subspace of the model's space.
struct Subspace {
    matrix: CentroidMatrix,
    is_whole: bool,
    /// The norm of each query outside it, and padding.
    tail_norms: Vec<f32>,
}

impl Subspace {
    /// `norms` are those of the whole queries, and padding.
    fn new(kernels: Kernels, queries: Matrix<'_>, norms: &[f32], is_whole: bool) -> Self {
        let mut subspace = Self {
            matrix: CentroidMatrix::with_origin(kernels, queries, &ZEROS[..queries.dimension]),
            is_whole,
            tail_norms: vec![0.0; norms.len()],
        };
        for (index, (query, norm)) in queries.rows().zip(norms).enumerate() {
            subspace.tail_norms[index] =
                subspace.bound_tail_norm(norm.powi(2), kernels.compute_dot(query, query));
        }
        subspace
    }

    /// The added error also covers that of the projection, in a product of two such norms.
    fn bound_tail_norm(&self, squared_norm: f32, head_squared_norm: f32) -> f32 {
        if self.is_whole {
            return 0.0;
        }
        let error = self.matrix.get_relative_error() * squared_norm;
        ((squared_norm - head_squared_norm).max(0.0) + error).sqrt()
    }
}

pub struct NeighborFilter {
    kernels: Kernels,
    /// The routing space if the model has a projection, and the model's space.
    subspaces: Vec<Subspace>,
    /// The share of a row's squared norm that is added to the thresholds.
    norm_weight: f32,
    /// Those of the queries, and padding.
    norms: Vec<f32>,
    /// A row of norm zero passes for a query if their inner product may exceed this.
    pub thresholds: Vec<f32>,
    products: Vec<f32>,
    pairs: Vec<usize>,
}

impl NeighborFilter {
    /// `queries` are in the model's space. No pair passes until its threshold is lowered.
    pub fn new(model: &VectorModel, queries: Matrix<'_>, is_dot: bool) -> Self {
        let kernels = model.kernels;
        let mut norms = Vec::from_iter(queries.rows().map(|it| kernels.compute_dot(it, it).sqrt()));
        norms.resize(norms.len().next_multiple_of(LANE_COUNT), 0.0);
        let routing = model.projection.as_ref().map(|projection| {
            let values = projection.project_for_routing(queries);
            let queries = Matrix::new(&values, model.shape.get_routing_dimension());
            Subspace::new(kernels, queries, &norms, false)
        });
        let whole = Subspace::new(kernels, queries, &norms, true);
        Self {
            kernels,
            subspaces: routing.into_iter().chain([whole]).collect(),
            norm_weight: if is_dot { 0.0 } else { 0.5 },
            thresholds: vec![f32::INFINITY; norms.len()],
            norms,
            products: Vec::new(),
            pairs: Vec::new(),
        }
    }

    /// Appends the row's and the query's index of each pair that passes to `pairs`.
    pub fn find_pairs(&mut self, tile: RowTile<'_>, pairs: &mut Vec<(usize, usize)>) {
        let (row_count, query_count) = (tile.squared_norms.len(), self.norms.len());
        let rows = tile.routing_rows.row_count() - row_count..tile.routing_rows.row_count();
        for (level, subspace) in self.subspaces.iter().enumerate() {
            let (matrix, products) = (&subspace.matrix, &mut self.products);
            products.clear();
            self.pairs.clear();
            match level {
                0 => matrix.append_quantized_products(tile.routing_rows, rows.clone(), products),
                _ => matrix.append_products(tile.vectors, products),
            }
            let row_products = products.chunks_exact(products.len() / row_count);
            for (row, (products, &squared_norm)) in row_products.zip(tile.squared_norms).enumerate()
            {
                let error = 0.5 * matrix.get_relative_error() * squared_norm.sqrt();
                let head_squared_norm = tile.routing_rows.get_squared_norm(rows.start + row);
                let tail_norm = subspace.bound_tail_norm(squared_norm, head_squared_norm);
                self.kernels.find_large_products(
                    products,
                    [(&self.norms, error), (&subspace.tail_norms, tail_norm)],
                    &self.thresholds,
                    self.norm_weight * squared_norm,
                    row * query_count,
                    &mut self.pairs,
                );
            }
            if self.pairs.len() * EXACT_DISTANCE_COST <= row_count * query_count {
                break;
            }
        }
        pairs.extend(
            self.pairs
                .iter()
                .map(|it| (it / query_count, it % query_count)),
        );
    }
}
