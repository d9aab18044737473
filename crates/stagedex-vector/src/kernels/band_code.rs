//! RaBitQ codes of one band, as bit planes.
//!
//! A plane is 32-bit words, and the plane of the lowest bit comes first. Bit `8 * j + g` of word `w`
//! belongs to value `32 * w + 4 * g + j`, so that a shift and a mask give four consecutive values as
//! bytes.

use bytemuck::cast;

use crate::shape::Band;
use crate::simd::{Lanes, ROUNDING_OFFSET, Simd, as_lanes, define_kernel};

/// The lowest bit of each byte.
pub(super) const LOW_BITS: u32 = 0x0101_0101;

/// What encoding found out about the stored values of a band.
#[derive(Clone, Copy, Debug, Default)]
pub struct BandSums {
    pub squared_norm: f32,
    /// Their inner product with their centered levels.
    level_product: f32,
}

impl BandSums {
    /// Returns the scale of the code of `band`, whose whole subspace has `squared_norm`. With it, an
    /// inner product is unbiased, and exact for a query that is parallel to the band.
    #[inline]
    pub fn compute_scale(self, band: Band, squared_norm: f32) -> f32 {
        if self.level_product <= 0.0 {
            return 0.0;
        }
        squared_norm.max(self.squared_norm) / (self.level_product * band.get_unit_scale())
    }
}

/// With `sum` the inner product of a query's bytes and a band's levels, a code of scale `s` takes
/// `s * (factor * sum + offset)` off the distance, and adds `s * s * variance` to its variance.
#[derive(Clone, Copy, Debug, Default)]
pub struct BandTerms {
    pub factor: f32,
    pub offset: f32,
    pub variance: f32,
}

/// For each mask of the first eight values of a word, their bits in it.
const WORD_BITS: [u32; 256] = {
    let (mut table, mut mask) = ([0; 256], 1usize);
    while mask < table.len() {
        let value = mask.trailing_zeros();
        table[mask] = table[mask & (mask - 1)] | 1 << (value % 4 * 8 + value / 4);
        mask += 1;
    }
    table
};

/// Returns the bits in a word of its first sixteen values, given one bit for each in order.
#[inline(always)]
fn interleave_mask(mask: u16) -> u32 {
    WORD_BITS[usize::from(mask & 0xFF)] | WORD_BITS[usize::from(mask >> 8)] << 2
}

/// Writes the `BIT_COUNT` planes of `vector - origin` to `words`.
#[inline(always)]
fn encode_planes<S: Simd, const BIT_COUNT: usize>(
    simd: S,
    band: Band,
    [vector, origin]: [&[Lanes]; 2],
    words: &mut [u32],
) -> BandSums {
    let zeros = simd.splat(0.0);
    let (mut squares, mut products) = (zeros, [zeros; 2]);
    for (&vector, &origin) in vector.iter().zip(origin) {
        let difference = simd.subtract(cast(vector), cast(origin));
        squares = simd.multiply_add(difference, difference, squares);
    }
    let squared_norm = simd.reduce_sum(squares);
    let step = band.get_unit_step() * (squared_norm / band.length as f32).sqrt();
    let inverse_step = simd.splat(step.max(1e-30).recip());
    let (middle, rounding) = (
        simd.splat(band.get_middle_level()),
        simd.splat(ROUNDING_OFFSET),
    );
    let (max_level, word_count) = (simd.add(middle, middle), band.count_plane_words());
    for word in 0..word_count {
        let mut planes = [0; BIT_COUNT];
        for (half, products) in products.iter_mut().enumerate() {
            let Some(&vector) = vector.get(2 * word + half) else {
                break;
            };
            let difference = simd.subtract(cast(vector), cast(origin[2 * word + half]));
            // A sign does not depend on the step, and so does not wait for it.
            if BIT_COUNT == 1 {
                *products = simd.multiply_add(middle, simd.absolute(difference), *products);
                planes[0] |= interleave_mask(simd.compare_less(zeros, difference)) << (4 * half);
                continue;
            }
            let levels = simd.multiply_add(difference, inverse_step, middle);
            // The low bits of this sum are the level.
            let levels = simd.add(
                simd.minimum(simd.maximum(levels, zeros), max_level),
                rounding,
            );
            let centered = simd.subtract(simd.subtract(levels, rounding), middle);
            *products = simd.multiply_add(centered, difference, *products);
            for (plane, bits) in planes.iter_mut().enumerate() {
                let mask = simd.splat_integer(ROUNDING_OFFSET.to_bits() as i32 | 1 << plane);
                let masked = cast(simd.and_integers(cast(levels), mask));
                *bits |= interleave_mask(simd.compare_less(rounding, masked)) << (4 * half);
            }
        }
        for (plane, bits) in planes.into_iter().enumerate() {
            words[plane * word_count + word] = bits;
        }
    }
    BandSums {
        squared_norm,
        level_product: simd.reduce_sum(simd.add(products[0], products[1])),
    }
}

define_kernel! {
    /// Appends the planes of `band` of `vector - origin` to `words`.
    fn encode_band(simd, band: Band, vector: &[f32], origin: &[f32], words: &mut Vec<u32>) -> BandSums {
        let (pair, start) = ([as_lanes(&vector[band.values()]), as_lanes(&origin[band.values()])], words.len());
        words.resize(start + band.count_words(), 0);
        let words = &mut words[start..];
        match band.bit_count {
            1 => encode_planes::<S, 1>(simd, band, pair, words),
            2 => encode_planes::<S, 2>(simd, band, pair, words),
            3 => encode_planes::<S, 3>(simd, band, pair, words),
            _ => encode_planes::<S, 4>(simd, band, pair, words),
        }
    }
}
