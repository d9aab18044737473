//! Eight-bit codes of the difference between a vector and an origin, with one step for each vector.

use bytemuck::cast;

use crate::simd::{LANE_COUNT, Lanes, Simd, as_lanes, as_lanes_mut, define_kernel};

/// The decoded difference is `step * code`.
#[derive(Clone, Copy, Debug, Default)]
pub struct Quantization {
    pub step: f32,
    /// The squared norm of the exact difference.
    pub squared_norm: f32,
}

/// The number of values whose products a matrix sums in 16 bits, before it widens the sums.
pub(super) const SEGMENT_LENGTH: usize = 128;
/// One 16-bit sum takes two of every four values of a segment. If that half of each of two codes has
/// at most this norm, plus 4 for rounding, their inner product is at most `181 * 181`, which fits.
pub(super) const MAX_HALF_NORM: f32 = 177.0;

/// Writes `round((vector - origin) / step)` to `code`. The step is the smallest at which the values
/// are in `-max_code..=max_code`, and no half of a segment has a norm above `max_half_norm`.
#[inline(always)]
pub fn quantize<S: Simd>(
    simd: S,
    [vector, origin]: [&[f32]; 2],
    max_code: f32,
    max_half_norm: f32,
    code: &mut [i8],
) -> Quantization {
    let zeros = simd.splat(0.0);
    let (mut squares, mut half_squares, mut maxima) = (zeros, zeros, simd.splat(1e-30));
    let segments = vector.chunks(SEGMENT_LENGTH);
    for (vector, origin) in segments.zip(origin.chunks(SEGMENT_LENGTH)) {
        let mut sums = zeros;
        for (&vector, &origin) in as_lanes(vector).iter().zip(as_lanes(origin)) {
            let difference = simd.subtract(cast(vector), cast(origin));
            sums = simd.multiply_add(difference, difference, sums);
            maxima = simd.maximum(simd.absolute(difference), maxima);
        }
        let sums = simd.add(sums, simd.swap_lanes::<8>(sums));
        let sums = simd.add(sums, simd.swap_lanes::<4>(sums));
        let sums = simd.add(sums, simd.swap_lanes::<1>(sums));
        squares = simd.add(squares, sums);
        half_squares = simd.maximum(sums, half_squares);
    }
    let (squares, half_squares): (Lanes, Lanes) = (cast(squares), cast(half_squares));
    let maximum = simd.reduce_maximum(maxima);
    let mut step = maximum * (1.0 / max_code);
    if max_half_norm.is_finite() {
        // The second bound applies if the squares overflow.
        let half_norm = half_squares[0]
            .max(half_squares[2])
            .sqrt()
            .min(maximum * (SEGMENT_LENGTH as f32 / 2.0).sqrt());
        step = step.max(half_norm * (1.0 / max_half_norm));
    }
    let inverse_step = simd.splat(step.recip());
    let pairs = as_lanes(vector).iter().zip(as_lanes(origin));
    for ((&vector, &origin), code) in pairs.zip(as_lanes_mut(code)) {
        let difference = simd.subtract(cast(vector), cast(origin));
        *code = simd.round_to_bytes(simd.multiply(difference, inverse_step));
    }
    Quantization {
        step,
        squared_norm: squares[0] + squares[2],
    }
}

define_kernel! {
    /// Encodes `vector - origin` with values in `-127..=127`.
    fn encode_difference(simd, vector: &[f32], origin: &[f32], code: &mut [i8]) -> Quantization {
        quantize(simd, [vector, origin], 127.0, f32::INFINITY, code)
    }
}

/// The vectors of lanes in one iteration of [`sum_code_errors`].
const UNROLLED_LANES_COUNT: usize = 4;

/// Adds the squares of `vector - origin - step * code` to `sums`, by turns.
#[inline(always)]
fn add_code_errors<S: Simd>(
    simd: S,
    (vector, origin, code): (&[Lanes], Option<&[Lanes]>, &[[i8; LANE_COUNT]]),
    negated_step: S::Floats,
    sums: &mut [S::Floats; 2],
) {
    for (index, &code) in code.iter().enumerate() {
        let mut difference = cast(vector[index]);
        if let Some(origin) = origin {
            difference = simd.subtract(difference, cast(origin[index]));
        }
        let error = simd.multiply_add(simd.widen_bytes(code), negated_step, difference);
        *sums = [sums[1], simd.multiply_add(error, error, sums[0])];
    }
}

#[inline(always)]
fn sum_code_errors<S: Simd>(
    simd: S,
    vector: &[f32],
    origin: Option<&[f32]>,
    code: &[i8],
    step: f32,
) -> f32 {
    let (mut sums, factor) = ([simd.splat(0.0); 2], simd.splat(-step));
    let length = code.len().min(vector.len());
    let (codes, last_codes) = as_lanes(&code[..length]).as_chunks::<UNROLLED_LANES_COUNT>();
    let (vectors, last_vectors) = as_lanes(&vector[..length]).as_chunks::<UNROLLED_LANES_COUNT>();
    let origins = origin.map(|it| as_lanes(&it[..length]).as_chunks::<UNROLLED_LANES_COUNT>());
    for (index, (vector, code)) in vectors.iter().zip(codes).enumerate() {
        let origin = origins.map(|it| &it.0[index][..]);
        add_code_errors(simd, (vector, origin, code), factor, &mut sums);
    }
    add_code_errors(
        simd,
        (last_vectors, origins.map(|it| it.1), last_codes),
        factor,
        &mut sums,
    );
    simd.reduce_sum(simd.add(sums[0], sums[1]))
}

define_kernel! {
    /// Returns the squared distance between `vector - origin` and `step * code`.
    fn compute_code_distance(simd, vector: &[f32], origin: &[f32], code: &[i8], step: f32) -> f32 {
        sum_code_errors(simd, vector, Some(origin), code, step)
    }
}

define_kernel! {
    /// Returns the squared distance between `vector` and `step * code`.
    fn compute_centered_code_distance(simd, vector: &[f32], code: &[i8], step: f32) -> f32 {
        sum_code_errors(simd, vector, None, code, step)
    }
}

define_kernel! {
    /// Returns the inner product of `vector` and `code`.
    fn compute_code_dot(simd, vector: &[f32], code: &[i8]) -> f32 {
        let mut sums = [simd.splat(0.0); 2];
        for (&vector, &code) in as_lanes(vector).iter().zip(as_lanes(code)) {
            sums = [sums[1], simd.multiply_add(simd.widen_bytes(code), cast(vector), sums[0])];
        }
        simd.reduce_sum(simd.add(sums[0], sums[1]))
    }
}

define_kernel! {
    /// Writes `origin + step * code` to `vector`.
    fn decode_difference(simd, origin: &[f32], code: &[i8], step: f32, vector: &mut [f32]) {
        let pairs = as_lanes(origin).iter().zip(as_lanes(code));
        for ((&origin, &code), vector) in pairs.zip(as_lanes_mut(vector)) {
            *vector = cast(simd.multiply_add(simd.widen_bytes(code), simd.splat(step), cast(origin)));
        }
    }
}

define_kernel! {
    /// Appends `origin + step * code` to `values`.
    fn append_difference(simd, origin: &[f32], code: &[i8], step: f32, values: &mut Vec<f32>) {
        values.reserve(code.len());
        let mut length = values.len();
        let pairs = as_lanes(origin).iter().zip(as_lanes(code));
        for ((&origin, &code), output) in pairs.zip(as_lanes_mut(values.spare_capacity_mut())) {
            let lanes: Lanes = cast(simd.multiply_add(simd.widen_bytes(code), simd.splat(step), cast(origin)));
            output.write_copy_of_slice(&lanes);
            length += lanes.len();
        }
        // SAFETY: the loop has initialized the values up to `length`.
        unsafe { values.set_len(length) }
    }
}
