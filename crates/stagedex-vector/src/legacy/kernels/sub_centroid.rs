//! Short codes of the means of sublists, of which a search scores 16 at a time.
//!
//! A record is 32-bit words: the code, an `f32` scale, and two `bfloat16`, the bias (low) and the mean
//! squared radius (high). The records of a list form tiles of 16, and the last tile has the rest. A
//! tile has the first words of its records, then the second words, and so on.
//!
//! With `b` bits a level, level `4 * (8 / b * w + g) + j` is at bit `b * g` of byte `j` of word `w`.

use bytemuck::{cast, cast_slice, cast_slice_mut, pod_read_unaligned};

use crate::kernels::quantize;
use crate::simd::{LANE_COUNT, Lanes, Simd, define_kernel};

const WORD_BYTES: usize = size_of::<u32>();
const FACTOR_WORD_COUNT: usize = 2;
/// Scoring a list reads up to this many bytes after its last record.
pub const SUB_CENTROID_PADDING_BYTES: usize = LANE_COUNT * WORD_BYTES;

#[inline(always)]
fn get_bit_count(dimension: usize) -> usize {
    match dimension {
        ..=32 => 8,
        33..=128 => 4,
        _ => 2,
    }
}

#[inline(always)]
pub fn get_sub_centroid_bytes(dimension: usize) -> usize {
    dimension * get_bit_count(dimension) / 8 + FACTOR_WORD_COUNT * WORD_BYTES
}

/// A query in the scan space, as the sub-centroids of one list need it.
pub struct SubCentroidQuery<'a> {
    /// Means are multiplied by `vector - origin`, so that the error shrinks with that difference.
    pub vector: &'a [f32],
    pub origin: &'a [f32],
    pub product_weight: f32,
    pub centroid_distance: f32,
}

/// The distances of sub-centroids from a query, and the mean squared radii of their sublists.
#[derive(Default)]
pub struct SublistScores {
    pub distances: Vec<f32>,
    pub squared_radii: Vec<f32>,
    query_code: Vec<i32>,
}

#[inline(always)]
fn read_words<S: Simd>(tile: &[u8], start: usize) -> S::Integers {
    pod_read_unaligned(&tile[start..][..LANE_COUNT * WORD_BYTES])
}

/// Returns the inner products of `query` with the levels of a tile whose words are `stride` bytes apart.
#[inline(always)]
fn multiply_tile<S: Simd, const GROUP_COUNT: usize>(
    simd: S,
    query: &[i32],
    tile: &[u8],
    stride: usize,
) -> S::Integers {
    let bit_count = 8 / GROUP_COUNT as i32;
    let mask = simd.splat_integer(cast([u8::MAX >> (8 - bit_count); WORD_BYTES]));
    let mut sums = [simd.splat_integer(0); GROUP_COUNT];
    for (index, query) in query.as_chunks::<GROUP_COUNT>().0.iter().enumerate() {
        let mut words = read_words::<S>(tile, index * stride);
        for (sum, &query) in sums.iter_mut().zip(query) {
            let levels = simd.and_integers(words, mask);
            *sum = simd.dot_bytes(*sum, levels, simd.splat_integer(query));
            words = simd.shift_right(words, bit_count);
        }
    }
    let mut total = sums[0];
    for &sum in &sums[1..] {
        total = simd.add_integers(total, sum);
    }
    total
}

define_kernel! {
    /// Appends the scores of the `count` sub-centroids of a list. `content` has their tiles, and then
    /// [`SUB_CENTROID_PADDING_BYTES`] of anything.
    fn score_sub_centroids(simd, query: &SubCentroidQuery<'_>, content: &[u8], count: usize, scores: &mut SublistScores) {
        let (dimension, SublistScores { distances, squared_radii, query_code }) = (query.vector.len(), scores);
        let (bit_count, record_bytes) = (get_bit_count(dimension), get_sub_centroid_bytes(dimension));
        query_code.resize(dimension / WORD_BYTES, 0);
        let step = quantize(simd, [query.vector, query.origin], 63.0, f32::INFINITY, cast_slice_mut(query_code)).step;
        let mut code_sums = simd.splat(0.0);
        for &code in cast_slice(query_code) {
            code_sums = simd.add(code_sums, simd.widen_bytes(code));
        }
        let factor = -query.product_weight * step;
        let offset = -factor * simd.reduce_sum(code_sums) * ((1 << bit_count) - 1) as f32 / 2.0;
        let (length, scale_index) = (distances.len() + count, record_bytes / WORD_BYTES - FACTOR_WORD_COUNT);
        for first in (0..count).step_by(LANE_COUNT) {
            let (tile, stride) = (&content[first * record_bytes..], (count - first).min(LANE_COUNT) * WORD_BYTES);
            let sums = match bit_count {
                8 => multiply_tile::<S, 1>(simd, query_code, tile, stride),
                4 => multiply_tile::<S, 2>(simd, query_code, tile, stride),
                _ => multiply_tile::<S, 4>(simd, query_code, tile, stride),
            };
            let products = simd.multiply_add(simd.convert_to_floats(sums), simd.splat(factor), simd.splat(offset));
            let (scales, halves) = (read_words::<S>(tile, scale_index * stride), read_words::<S>(tile, (scale_index + 1) * stride));
            let biases = simd.add(cast(simd.shift_left(halves, 16)), simd.splat(query.centroid_distance));
            distances.extend_from_slice(&cast::<_, Lanes>(simd.multiply_add(products, cast(scales), biases)));
            squared_radii.extend_from_slice(&cast::<_, Lanes>(simd.shift_left(simd.shift_right(halves, 16), 16)));
        }
        distances.truncate(length);
        squared_radii.truncate(length);
    }
}
