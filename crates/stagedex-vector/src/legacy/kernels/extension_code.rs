//! Four-bit codes of projected residuals: a sign, which the scan reads, and a three-bit extension.
//!
//! A value is rounded to a multiple `m` of a step, from -7 to 7. Its sign stands for 3.5 steps or
//! -3.5, and its level, which is `m` or `m + 7`, for `level - 3.5` more. The extension thus corrects
//! the scan's estimate without the signs, which are spread over a block.
//!
//! Each 256 values take 96 bytes. Bits `2k` and `2k + 1` of byte `j` of the first 64 are the upper
//! two bits of level `64k + j`. Bit `k` of byte `j` of the last 32 is the low bit of level `32k + j`.
//! A row ends with a `u32` of two `bfloat16`: its bias (low) and its tail norm (high).

use bytemuck::{cast, pod_read_unaligned};

use super::Grid;
use crate::simd::{Kernels, ROUNDING_OFFSET, define_kernel};

/// The number of signs in one nibble of a scan code.
pub const SIGN_SUBSPACE_DIMENSION: usize = 4;
/// The norm of the error of a four-bit code, divided by the row's scale.
pub const EXTENSION_DEVIATION: f32 = 0.075;

const PART_DIMENSION: usize = 256;
const PART_BYTES: usize = 96;
const FACTOR_BYTES: usize = size_of::<u32>();
const MAX_LEVEL: f32 = 7.0;
const MAX_QUERY_CODE: f32 = 63.0;

pub fn get_extension_bytes(dimension: usize) -> usize {
    dimension / PART_DIMENSION * PART_BYTES + FACTOR_BYTES
}

/// Returns the step of a row whose scale is 1.
#[inline(always)]
fn get_unit_step(dimension: usize) -> f32 {
    Grid::new(dimension, SIGN_SUBSPACE_DIMENSION).step / MAX_LEVEL
}

/// The end of a row's extension.
#[derive(Clone, Copy, Debug)]
pub struct ExtensionFactors {
    /// With `w` and `scale` as in the scan, the corrected distance is
    /// `estimate + bias - w * scale * product`, for the product of [`ExtensionQuery`].
    pub bias: f32,
    /// The norm of the part of the residual that the projection drops.
    pub tail_norm: f32,
}

impl ExtensionFactors {
    #[inline]
    pub fn read(extension: &[u8]) -> Self {
        let halves: u32 = pod_read_unaligned(&extension[extension.len() - FACTOR_BYTES..]);
        Self {
            bias: f32::from_bits(halves << 16),
            tail_norm: f32::from_bits(halves >> 16 << 16),
        }
    }
}

/// A projected query, as bytes.
pub struct ExtensionQuery {
    kernels: Kernels,
    code: Vec<i8>,
    /// A product is `factor * sum + offset`, for the sum of the products of `code` and the levels.
    factor: f32,
    offset: f32,
}

impl ExtensionQuery {
    pub fn new(kernels: Kernels, query: &[f32]) -> Self {
        let step = query.iter().fold(1e-30, |max, it| it.abs().max(max)) / MAX_QUERY_CODE;
        let round_value = |value: &f32| (value / step + ROUNDING_OFFSET - ROUNDING_OFFSET) as i8;
        let code: Vec<_> = query.iter().map(round_value).collect();
        let code_sum: i32 = code.iter().copied().map(i32::from).sum();
        let factor = step * get_unit_step(query.len());
        Self {
            kernels,
            code,
            factor,
            offset: -0.5 * MAX_LEVEL * factor * code_sum as f32,
        }
    }

    /// Returns the query's inner product with the decoded levels of a row whose scale is 1.
    #[inline]
    pub fn compute_product(&self, extension: &[u8]) -> f32 {
        self.factor * self.kernels.multiply_levels(&self.code, extension) + self.offset
    }
}

define_kernel! {
    fn multiply_levels(simd, query: &[i8], extension: &[u8]) -> f32 {
        let (upper_mask, low_mask) = (simd.splat_integer(0x0303_0303), simd.splat_integer(0x0101_0101));
        let mut sums = simd.splat_integer(0);
        for (query, extension) in query.as_chunks::<PART_DIMENSION>().0.iter().zip(extension.as_chunks::<PART_BYTES>().0) {
            let mut upper: S::Integers = pod_read_unaligned(&extension[..64]);
            let [a, b, c, d]: [u64; 4] = pod_read_unaligned(&extension[64..]);
            let mut low: S::Integers = cast([a, b, c, d, a >> 1, b >> 1, c >> 1, d >> 1]);
            for &query in query.as_chunks::<64>().0 {
                let levels = simd.add_integers(simd.shift_left(simd.and_integers(upper, upper_mask), 1), simd.and_integers(low, low_mask));
                sums = simd.dot_bytes(sums, levels, cast(query));
                (upper, low) = (simd.shift_right(upper, 2), simd.shift_right(low, 2));
            }
        }
        simd.reduce_sum(simd.convert_to_floats(sums))
    }
}
