//! Encodes one band of a query's residual from a centroid.

use bytemuck::cast;

use crate::simd::{
    LANE_COUNT, Lanes, ROUNDING_OFFSET, Simd, as_lanes, as_lanes_mut, define_kernel,
};

/// One band of a query's residual, whose code is its values divided by `step`.
#[derive(Clone, Copy, Debug, Default)]
pub struct QueryBand {
    pub step: f32,
    /// That of the code.
    pub sum: f32,
    pub squared_norm: f32,
}

#[derive(Clone, Copy)]
pub enum CentroidValues<'a> {
    Bytes(&'a [i8]),
    Floats(&'a [f32]),
}

/// The values `query + origin_factor * origin - centroid_factor * centroid`.
#[derive(Clone, Copy)]
pub struct Residual<'a> {
    pub query: &'a [f32],
    pub origin: &'a [f32],
    pub origin_factor: f32,
    pub centroid: CentroidValues<'a>,
    pub centroid_factor: f32,
}

impl Residual<'_> {
    pub fn compute_values(&self) -> Vec<f32> {
        let compute_value = |index: usize| {
            let centroid = match self.centroid {
                CentroidValues::Bytes(values) => values[index].into(),
                CentroidValues::Floats(values) => values[index],
            };
            self.query[index] + self.origin_factor * self.origin[index]
                - self.centroid_factor * centroid
        };
        (0..self.query.len()).map(compute_value).collect()
    }
}

trait CentroidValue: Copy {
    fn widen_lanes<S: Simd>(simd: S, values: [Self; LANE_COUNT]) -> S::Floats;
}

impl CentroidValue for i8 {
    #[inline(always)]
    fn widen_lanes<S: Simd>(simd: S, values: [i8; LANE_COUNT]) -> S::Floats {
        simd.widen_bytes(values)
    }
}

impl CentroidValue for f32 {
    #[inline(always)]
    fn widen_lanes<S: Simd>(_: S, values: [f32; LANE_COUNT]) -> S::Floats {
        cast(values)
    }
}

/// Only the first `length` values of the operands count.
#[inline(always)]
fn quantize_values<S: Simd, T: CentroidValue, const HAS_ORIGIN: bool>(
    simd: S,
    residual: &Residual<'_>,
    centroid: &[T],
    code: &mut [i8],
    length: usize,
) -> QueryBand {
    let (query, origin) = (
        as_lanes(&residual.query[..length]),
        as_lanes(&residual.origin[..length]),
    );
    let (centroid, code) = (
        as_lanes(&centroid[..length]),
        as_lanes_mut(&mut code[..length]),
    );
    let factors = [
        simd.splat(residual.origin_factor),
        simd.splat(-residual.centroid_factor),
    ];
    let (mut squares, mut sums, mut maxima) = (simd.splat(0.0), simd.splat(0.0), simd.splat(1e-30));
    for index in 0..code.len() {
        let values = compute_lanes::<S, T, HAS_ORIGIN>(
            simd,
            factors,
            &query[index],
            &origin[index],
            centroid[index],
        );
        squares = simd.multiply_add(values, values, squares);
        maxima = simd.maximum(simd.absolute(values), maxima);
    }
    let step = simd.reduce_maximum(maxima) * (1.0 / 63.0);
    let (inverse_step, rounding) = (simd.splat(step.recip()), simd.splat(ROUNDING_OFFSET));
    for index in 0..code.len() {
        let values = compute_lanes::<S, T, HAS_ORIGIN>(
            simd,
            factors,
            &query[index],
            &origin[index],
            centroid[index],
        );
        let levels = simd.subtract(simd.multiply_add(values, inverse_step, rounding), rounding);
        (code[index], sums) = (simd.round_to_bytes(levels), simd.add(sums, levels));
    }
    QueryBand {
        step,
        sum: simd.reduce_sum(sums),
        squared_norm: simd.reduce_sum(squares),
    }
}

#[inline(always)]
fn compute_lanes<S: Simd, T: CentroidValue, const HAS_ORIGIN: bool>(
    simd: S,
    [origin_factor, centroid_factor]: [S::Floats; 2],
    query: &Lanes,
    origin: &Lanes,
    centroid: [T; LANE_COUNT],
) -> S::Floats {
    let mut values = cast(*query);
    if HAS_ORIGIN {
        values = simd.multiply_add(cast(*origin), origin_factor, values);
    }
    simd.multiply_add(T::widen_lanes(simd, centroid), centroid_factor, values)
}

/// The constant lengths unroll the loops, which then compute each value once.
#[inline(always)]
fn quantize_band<S: Simd, T: CentroidValue>(
    simd: S,
    residual: &Residual<'_>,
    centroid: &[T],
    code: &mut [i8],
) -> QueryBand {
    match (residual.origin_factor != 0.0, code.len()) {
        (false, 64) => quantize_values::<S, T, false>(simd, residual, centroid, code, 64),
        (false, 128) => quantize_values::<S, T, false>(simd, residual, centroid, code, 128),
        (_, length) => quantize_values::<S, T, true>(simd, residual, centroid, code, length),
    }
}

define_kernel! {
    /// Encodes `residual` with the values that [`crate::simd::Simd::dot_bytes`] accepts.
    fn quantize_query(simd, residual: &Residual<'_>, code: &mut [i8]) -> QueryBand {
        match residual.centroid {
            CentroidValues::Bytes(centroid) => quantize_band(simd, residual, centroid, code),
            CentroidValues::Floats(centroid) => quantize_band(simd, residual, centroid, code),
        }
    }
}
