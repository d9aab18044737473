//! The lookup tables of a query for a 4-bit product quantizer.
//!
//! A vector is cut into groups of `16 * subspace_dimension` values. Subspace `lane` of a group
//! consists of its values `lane`, `lane + 16`, and so on, so that one SIMD lane encodes one
//! subspace. A group's 16 codes take 8 bytes: byte `i` has lane `i` low and lane `i + 8` high.
//!
//! `codewords` holds one array for each dimension: that coordinate of the 16 codewords of the
//! dimension's subspace.

use bytemuck::cast;

use crate::simd::{LANE_COUNT, Lanes, define_kernel};

pub const CODEWORD_COUNT: usize = 16;
pub(super) const GROUP_CODE_BYTES: usize = LANE_COUNT / 2;

/// The inner products of a query with every codeword, rounded to 7 bits or fewer.
///
/// The query's inner product with a decoded vector is `step * (sum of its entries - zero_sum)`.
pub struct LookupTable {
    /// For each byte of a code, the entries of its low and of its high nibble.
    pub entries: Vec<[[i8; CODEWORD_COUNT]; 2]>,
    pub step: f32,
    pub zero_sum: f32,
}

impl LookupTable {
    /// Returns the standard deviation of the rounding error of an inner product.
    pub fn get_rounding_deviation(&self) -> f32 {
        self.step * (2.0 * self.entries.len() as f32 / 12.0).sqrt()
    }
}

define_kernel! {
    fn create_lookup_table(simd, codewords: &[Lanes], subspace_dimension: usize, query: &[f32]) -> LookupTable {
        let subspace_count = query.len() / subspace_dimension;
        let mut products = vec![[0.0f32; CODEWORD_COUNT]; subspace_count];
        let mut maxima = simd.splat(1e-30);
        for (subspace, products) in products.iter_mut().enumerate() {
            let first = subspace / LANE_COUNT * LANE_COUNT * subspace_dimension + subspace % LANE_COUNT;
            let mut sums = simd.splat(0.0);
            for index in 0..subspace_dimension {
                let dimension = first + index * LANE_COUNT;
                sums = simd.multiply_add(simd.splat(query[dimension]), cast(codewords[dimension]), sums);
            }
            maxima = simd.maximum(simd.absolute(sums), maxima);
            *products = cast(sums);
        }
        // The scan adds two entries in 8 bits, and all entries of a row in 16 bits.
        let zero_entry = (usize::from(u16::MAX) / subspace_count / 2).min(63) as f32;
        let step = simd.reduce_maximum(maxima) / zero_entry;
        let (inverse_step, zero) = (simd.splat(1.0 / step), simd.splat(zero_entry));
        let mut entries = vec![[[0; CODEWORD_COUNT]; 2]; subspace_count / 2];
        for (subspace, &products) in products.iter().enumerate() {
            let (group, lane) = (subspace / LANE_COUNT, subspace % LANE_COUNT);
            entries[group * GROUP_CODE_BYTES + lane % GROUP_CODE_BYTES][lane / GROUP_CODE_BYTES] =
                simd.round_to_bytes(simd.multiply_add(cast(products), inverse_step, zero));
        }
        LookupTable { entries, step, zero_sum: zero_entry * subspace_count as f32 }
    }
}
