//! Vectors in the form in which a `CentroidMatrix` multiplies them.

use bytemuck::{cast, cast_slice, cast_slice_mut};

use super::scalar_code::{MAX_HALF_NORM, Quantization, quantize};
use crate::simd::{Kernels, as_lanes, as_lanes_mut, define_kernel};

pub(super) const WORD_BYTES: usize = 4;

/// Differences from an origin, as bytes with an offset of 128.
#[derive(Default, Clone)]
pub struct QuantizedRows {
    word_count: usize,
    words: Vec<i32>,
    pub(super) quantizations: Vec<Quantization>,
}

impl QuantizedRows {
    /// Replaces the rows with `vectors`.
    #[inline]
    pub fn assign<'a>(
        &mut self,
        kernels: Kernels,
        vectors: impl ExactSizeIterator<Item = &'a [f32]>,
        origin: &[f32],
    ) {
        self.assign_bounded(kernels, vectors, origin, MAX_HALF_NORM);
    }

    pub fn clear(&mut self) {
        self.words.clear();
        self.quantizations.clear();
    }

    pub fn row_count(&self) -> usize {
        self.quantizations.len()
    }

    /// Adds a row. All rows have one `origin`.
    #[inline]
    pub fn push_row(&mut self, kernels: Kernels, vector: &[f32], origin: &[f32]) {
        let start = self.words.len();
        self.word_count = origin.len() / WORD_BYTES;
        self.words.resize(start + self.word_count, 0);
        let words = &mut self.words[start..];
        self.quantizations
            .push(kernels.quantize_row(vector, origin, MAX_HALF_NORM, words));
    }

    /// Replaces the rows with `vector`, at a precision whose products need 32-bit sums.
    pub(super) fn assign_query(&mut self, kernels: Kernels, vector: &[f32], origin: &[f32]) {
        self.assign_bounded(kernels, [vector].into_iter(), origin, f32::INFINITY);
    }

    #[inline]
    fn assign_bounded<'a>(
        &mut self,
        kernels: Kernels,
        vectors: impl ExactSizeIterator<Item = &'a [f32]>,
        origin: &[f32],
        max_half_norm: f32,
    ) {
        self.word_count = origin.len() / WORD_BYTES;
        self.words.resize(vectors.len() * self.word_count, 0);
        self.quantizations.clear();
        let rows = vectors.zip(self.words.chunks_exact_mut(self.word_count));
        self.quantizations.extend(
            rows.map(|(vector, words)| kernels.quantize_row(vector, origin, max_half_norm, words)),
        );
    }

    /// Returns the squared distance of `row` from the origin.
    #[inline]
    pub fn get_squared_norm(&self, row: usize) -> f32 {
        self.quantizations[row].squared_norm
    }

    #[inline]
    pub fn get_value(&self, row: usize, axis: usize) -> f32 {
        let code = cast_slice::<_, i8>(self.get_words(row))[axis] ^ i8::MIN;
        self.quantizations[row].step * f32::from(code)
    }

    #[inline(always)]
    pub(super) fn get_words(&self, row: usize) -> &[i32] {
        &self.words[row * self.word_count..][..self.word_count]
    }
}

define_kernel! {
    fn quantize_row(simd, vector: &[f32], origin: &[f32], max_half_norm: f32, words: &mut [i32]) -> Quantization {
        let code = cast_slice_mut::<_, i8>(words);
        let quantization = quantize(simd, [vector, origin], 127.0, max_half_norm, code);
        for bytes in as_lanes_mut(code) {
            *bytes = bytes.map(|byte| byte ^ i8::MIN);
        }
        quantization
    }
}

define_kernel! {
    /// Adds the decoded `row` of `rows`, times `weight`, to `sums`.
    fn add_row(simd, rows: &QuantizedRows, row: usize, weight: f32, sums: &mut [f32]) {
        let step = simd.splat(weight * rows.quantizations[row].step);
        let codes = as_lanes(cast_slice::<_, i8>(rows.get_words(row)));
        for (sum, bytes) in as_lanes_mut(sums).iter_mut().zip(codes) {
            let values = simd.widen_bytes(bytes.map(|byte| byte ^ i8::MIN));
            *sum = cast(simd.multiply_add(values, step, cast(*sum)));
        }
    }
}
