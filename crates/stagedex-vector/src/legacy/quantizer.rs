//! The 4-bit quantizer of residual directions.
//!
//! Its codewords are RaBitQ's fixed grid. Only a model of format 1 may have trained ones (PQ).

use serde::{Deserialize, Serialize};
use stagedex_core::QuantizerKind;

use crate::legacy::kernels::{Grid, LookupTable, SIGN_SUBSPACE_DIMENSION, get_extension_bytes};
use crate::simd::{Kernels, Lanes};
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
    /// Returns whether a decoded quantizer gives codes of `shape`.
    pub fn has_shape(&self, shape: CodeShape) -> bool {
        self.codewords.len() == shape.scan_dimension
            && self.subspace_dimension == shape.get_subspace_dimension()
    }

    /// Returns about the norm of an encoded residual, divided by the scale of its code.
    pub fn estimate_norm_per_scale(&self) -> f32 {
        1.0 - Grid::new(self.codewords.len(), self.subspace_dimension).get_distortion()
    }

    pub fn create_lookup_table(&self, kernels: Kernels, query: &[f32]) -> LookupTable {
        kernels.create_lookup_table(&self.codewords, self.subspace_dimension, query)
    }
}
