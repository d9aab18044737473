//! Eight-bit codes of a fragment's vectors, which depend on neither a model nor a metric.
//!
//! A file has one record for each of its rows, deleted ones included: the code of the rotated unit
//! vector, its [`CodeFactors`], and the root mean square of the padded vector as an `f32`.

use std::ops::Range;

use bytemuck::{Pod, Zeroable, bytes_of, cast_slice, cast_slice_mut, pod_read_unaligned};
use stagedex_core::{DerivedFile, Fragment, Metric, RangeRequest};

use crate::rotation::Rotation;
use crate::simd::Kernels;
use crate::transform::{MAX_NORM, Transform, ZEROS};
use crate::vectors::normalize;

/// The [`DerivedFile::encoding`] of refine files.
pub const REFINE_ENCODING: &str = "rotated-int8";

const NULL_MAGNITUDE: f32 = -1.0;
const ERROR_BIT_COUNT: u32 = 10;
const MAX_ERROR_UNITS: u32 = (1 << ERROR_BIT_COUNT) - 1;
/// No value is more than half a step from its code.
const ERROR_UNIT: f32 = 0.25 / MAX_ERROR_UNITS as f32;

/// The upper 22 bits of an 8-bit code's step, without its sign, and then the mean squared rounding
/// error in steps, rounded up.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(transparent)]
pub struct CodeFactors(pub u32);

impl CodeFactors {
    /// Writes the code of `vector - origin`.
    #[inline]
    pub fn encode(kernels: Kernels, vector: &[f32], origin: &[f32], code: &mut [i8]) -> Self {
        let quantization = kernels.encode_difference(vector, origin, code);
        let step_bits = (quantization.step.to_bits() << 1).saturating_add(MAX_ERROR_UNITS / 2);
        let step_bits = step_bits & !MAX_ERROR_UNITS;
        let step = Self(step_bits).get_step();
        let squared_error = kernels.compute_code_distance(vector, origin, code, step);
        let units = squared_error / (step * step * code.len() as f32 * ERROR_UNIT);
        let units = (units as u32).min(MAX_ERROR_UNITS - 1) + 1;
        Self(step_bits | units)
    }

    /// The decoded difference is `step * code`.
    #[inline]
    pub fn get_step(self) -> f32 {
        f32::from_bits((self.0 & !MAX_ERROR_UNITS) >> 1)
    }

    /// Returns the squared error of a code of `dimension` values that is decoded with `step`.
    #[inline]
    pub fn get_squared_error(self, step: f32, dimension: usize) -> f32 {
        (self.0 & MAX_ERROR_UNITS) as f32 * ERROR_UNIT * dimension as f32 * step * step
    }
}

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Trailer {
    factors: CodeFactors,
    magnitude: f32,
}

pub fn get_refine_bytes(padded_dimension: usize) -> usize {
    padded_dimension + size_of::<Trailer>()
}

/// A fragment has refine codes of all of its rows, or of none.
pub fn has_refine_files(fragment: &Fragment, column_id: u32) -> bool {
    find_refine_file(&fragment.derived_files, column_id, 0).is_some()
}

/// Returns the refine file among a fragment's `derived_files` that has the row at `offset`.
#[inline]
pub fn find_refine_file(
    derived_files: &[DerivedFile],
    column_id: u32,
    offset: u32,
) -> Option<&DerivedFile> {
    derived_files.iter().find(|file| {
        file.offsets.contains(&offset)
            && file.column_id == column_id
            && file.encoding == REFINE_ENCODING
    })
}

/// Returns the request for the records of `offsets`, which `file` must have.
#[inline]
pub fn create_refine_request(
    file: &DerivedFile,
    padded_dimension: usize,
    offsets: Range<u32>,
) -> RangeRequest<'_> {
    let record_bytes = get_refine_bytes(padded_dimension) as u64;
    let get_position = |offset: u32| u64::from(offset - file.offsets.start) * record_bytes;
    (
        &file.file,
        get_position(offsets.start)..get_position(offsets.end),
    )
}

/// A row in a model's space: [`Transform::compute_origin`] plus `step * code`.
#[derive(Clone, Copy)]
pub struct RefineCode<'a> {
    pub code: &'a [i8],
    pub step: f32,
    pub squared_error: f32,
}

impl<'a> RefineCode<'a> {
    /// Appends the row to `vectors`, in the space of a model with `origin`.
    #[inline]
    pub fn append_vector(self, origin: &[f32], vectors: &mut Vec<f32>) {
        Kernels::detect().append_difference(origin, self.code, self.step, vectors);
    }

    /// Returns `None` for a null and, under cosine, for a zero vector.
    #[inline]
    pub fn decode(record: &'a [u8], transform: &Transform) -> Option<Self> {
        let (code, trailer) = record.split_at(record.len() - size_of::<Trailer>());
        let Trailer { factors, magnitude } = pod_read_unaligned(trailer);
        let norm = if transform.metric == Metric::Cosine {
            // The magnitude of a subnormal vector may be zero too, but its factors are not.
            (magnitude >= 0.0 && factors.0 != 0).then_some(transform.scale)
        } else {
            (magnitude >= 0.0).then_some(magnitude * transform.scale * (code.len() as f32).sqrt())
        };
        let step = norm?.min(MAX_NORM) * factors.get_step();
        let mut squared_error = factors.get_squared_error(step, code.len());
        if magnitude < f32::MIN_POSITIVE && transform.metric != Metric::Cosine {
            // A subnormal magnitude is rounded to a multiple of the smallest one.
            squared_error += (f32::from_bits(1) * transform.scale * code.len() as f32).powi(2);
        }
        Some(Self {
            code: cast_slice(code),
            step,
            squared_error,
        })
    }
}

pub struct RefineEncoder {
    kernels: Kernels,
    rotation: Rotation,
    direction: Vec<f32>,
}

impl RefineEncoder {
    pub fn new(padded_dimension: usize) -> Self {
        Self {
            kernels: Kernels::detect(),
            rotation: Rotation::new(padded_dimension),
            direction: vec![0.0; padded_dimension],
        }
    }

    /// Appends the record of `vector`, which is `None` for a null.
    pub fn append_record(&mut self, vector: Option<&[f32]>, records: &mut Vec<u8>) {
        let (start, dimension) = (records.len(), self.direction.len());
        records.resize(start + dimension, 0);
        let mut trailer = Trailer::zeroed();
        match vector {
            None => trailer.magnitude = NULL_MAGNITUDE,
            Some(vector) if vector.iter().all(|&value| value == 0.0) => {}
            Some(vector) => {
                let (kernels, direction) = (self.kernels, &mut self.direction[..]);
                direction[..vector.len()].copy_from_slice(vector);
                direction[vector.len()..].fill(0.0);
                trailer.magnitude =
                    (normalize(kernels, direction) / (dimension as f64).sqrt()) as f32;
                self.rotation.rotate_vector(kernels, direction);
                let code = cast_slice_mut(&mut records[start..]);
                trailer.factors =
                    CodeFactors::encode(kernels, direction, &ZEROS[..dimension], code);
            }
        }
        records.extend_from_slice(bytes_of(&trailer));
    }
}
