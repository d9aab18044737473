//! Encodes one band of a query's residual from a centroid.

use bytemuck::cast;

use crate::simd::{LANE_COUNT, ROUNDING_OFFSET, Simd, as_lanes, as_lanes_mut, define_kernel};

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

#[inline(always)]
fn compute_lanes<S: Simd, T: CentroidValue>(
    simd: S,
    residual: &Residual<'_>,
    ((&query, &origin), &centroid): ((&[f32; LANE_COUNT], &[f32; LANE_COUNT]), &[T; LANE_COUNT]),
) -> S::Floats {
    let shifted = simd.multiply_add(
        cast(origin),
        simd.splat(residual.origin_factor),
        cast(query),
    );
    simd.multiply_add(
        T::widen_lanes(simd, centroid),
        simd.splat(-residual.centroid_factor),
        shifted,
    )
}

#[inline(always)]
fn quantize_values<S: Simd, T: CentroidValue>(
    simd: S,
    residual: &Residual<'_>,
    centroid: &[T],
    code: &mut [i8],
) -> QueryBand {
    let (mut squares, mut sums, mut maxima) = (simd.splat(0.0), simd.splat(0.0), simd.splat(1e-30));
    let operands = as_lanes(residual.query)
        .iter()
        .zip(as_lanes(residual.origin))
        .zip(as_lanes(centroid));
    for operands in operands.clone() {
        let values = compute_lanes(simd, residual, operands);
        squares = simd.multiply_add(values, values, squares);
        maxima = simd.maximum(simd.absolute(values), maxima);
    }
    let step = simd.reduce_maximum(maxima) * (1.0 / 63.0);
    let (inverse_step, rounding) = (simd.splat(step.recip()), simd.splat(ROUNDING_OFFSET));
    for (operands, code) in operands.zip(as_lanes_mut(code)) {
        let values = compute_lanes(simd, residual, operands);
        let levels = simd.subtract(simd.multiply_add(values, inverse_step, rounding), rounding);
        (*code, sums) = (simd.round_to_bytes(levels), simd.add(sums, levels));
    }
    QueryBand {
        step,
        sum: simd.reduce_sum(sums),
        squared_norm: simd.reduce_sum(squares),
    }
}

define_kernel! {
    /// Encodes `residual` with the values that [`crate::simd::Simd::dot_bytes`] accepts.
    fn quantize_query(simd, residual: &Residual<'_>, code: &mut [i8]) -> QueryBand {
        match residual.centroid {
            CentroidValues::Bytes(centroid) => quantize_values(simd, residual, centroid, code),
            CentroidValues::Floats(centroid) => quantize_values(simd, residual, centroid, code),
        }
    }
}
