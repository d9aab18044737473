//! The 4-bit quantizer of residual directions.
//!
//! Its codewords are RaBitQ's fixed grid. Only a model of format 1 may have trained ones (PQ).

use serde::{Deserialize, Serialize};
use stagedex_core::QuantizerKind;

use crate::kernels::{
    CodeProducts, EncodingTable, Grid, LookupTable, SIGN_SUBSPACE_DIMENSION, get_extension_bytes,
};
use crate::simd::{Kernels, LANE_COUNT, Lanes};
use crate::transform::get_subspace_dimension;

/// Sixteen codewords for each subspace.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Quantizer {
    kind: QuantizerKind,
    subspace_dimension: usize,
    codewords: Vec<Lanes>,
    /// The standard deviation of a decoded direction along any axis orthogonal to the direction.
    pub deviation: f32,
}

/// Finds the nearest codewords of a [`Quantizer`].
pub enum Encoder {
    Table(EncodingTable),
    Grid(Grid),
}

impl Encoder {
    /// Writes the code of the direction `(vector - origin) * inverse_norm`.
    #[inline]
    pub fn encode_direction(
        &self,
        kernels: Kernels,
        [vector, origin]: [&[f32]; 2],
        inverse_norm: f32,
        code: &mut [u8],
    ) -> CodeProducts {
        match self {
            Self::Table(table) => {
                kernels.encode_direction(table, vector, origin, inverse_norm, code)
            }
            Self::Grid(grid) => kernels.encode_on_grid(*grid, vector, origin, inverse_norm, code),
        }
    }
}

/// The sizes of a row's codes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CodeShape {
    /// The dimension of the projection or, without one, of the model's space.
    pub scan_dimension: usize,
    pub is_projected: bool,
}

impl CodeShape {
    #[inline]
    fn get_subspace_dimension(self) -> usize {
        if self.is_projected {
            SIGN_SUBSPACE_DIMENSION
        } else {
            get_subspace_dimension(self.scan_dimension)
        }
    }

    /// Returns the size of the code that a scan reads.
    #[inline]
    pub fn get_scan_bytes(self) -> usize {
        self.scan_dimension >> (2 * self.get_subspace_dimension()).trailing_zeros()
    }

    /// Returns the size of the extension or, without a projection, of the 8-bit residual.
    #[inline]
    pub fn get_residual_bytes(self) -> usize {
        if self.is_projected {
            get_extension_bytes(self.scan_dimension)
        } else {
            self.scan_dimension
        }
    }
}

impl Quantizer {
    pub fn new(shape: CodeShape) -> Self {
        let (dimension, subspace_dimension) =
            (shape.scan_dimension, shape.get_subspace_dimension());
        let grid = Grid::new(dimension, subspace_dimension);
        let get_codewords = |column| grid.get_coordinates(column / LANE_COUNT % subspace_dimension);
        let distortion = grid.get_distortion();
        Self {
            kind: QuantizerKind::Rabitq,
            subspace_dimension,
            codewords: (0..dimension).map(get_codewords).collect(),
            deviation: (distortion * (1.0 - distortion) / dimension as f32).sqrt(),
        }
    }

    /// Returns whether a decoded quantizer gives codes of `shape`.
    pub fn has_shape(&self, shape: CodeShape) -> bool {
        self.codewords.len() == shape.scan_dimension
            && self.subspace_dimension == shape.get_subspace_dimension()
    }

    /// Returns about the norm of an encoded residual, divided by the scale of its code.
    pub fn estimate_norm_per_scale(&self) -> f32 {
        1.0 - Grid::new(self.codewords.len(), self.subspace_dimension).get_distortion()
    }

    pub fn create_encoder(&self) -> Encoder {
        let (codewords, subspace_dimension) = (&self.codewords, self.subspace_dimension);
        match self.kind {
            QuantizerKind::Pq => Encoder::Table(EncodingTable::new(codewords, subspace_dimension)),
            QuantizerKind::Rabitq => Encoder::Grid(Grid::new(codewords.len(), subspace_dimension)),
        }
    }

    pub fn create_lookup_table(&self, kernels: Kernels, query: &[f32]) -> LookupTable {
        kernels.create_lookup_table(&self.codewords, self.subspace_dimension, query)
    }
}
