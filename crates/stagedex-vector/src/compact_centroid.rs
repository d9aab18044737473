//! A centroid of a model with a projection.
//!
//! Any point near the mean serves as a centroid, so it is defined by its 8-bit code. The record is
//! the `f32` steps of the centroid and of its projection, and then the two codes.

use bytemuck::{bytes_of, cast_slice, cast_slice_mut, pod_read_unaligned};

use crate::simd::Kernels;
use crate::transform::ZEROS;

const STEP_BYTES: usize = size_of::<[f32; 2]>();

/// The vector `step * code`.
#[derive(Clone, Copy)]
pub struct CompactVector<'a> {
    pub step: f32,
    pub code: &'a [i8],
}

impl CompactVector<'_> {
    #[inline]
    pub fn compute_distance(self, kernels: Kernels, vector: &[f32]) -> f32 {
        kernels.compute_centered_code_distance(vector, self.code, self.step)
    }

    #[inline]
    pub fn append_values(self, kernels: Kernels, values: &mut Vec<f32>) {
        kernels.append_difference(&ZEROS, self.code, self.step, values);
    }
}

#[derive(Clone, Copy)]
pub struct CompactCentroid<'a> {
    pub full: CompactVector<'a>,
    pub projected: CompactVector<'a>,
}

impl<'a> CompactCentroid<'a> {
    #[inline]
    pub fn get_record_bytes(padded_dimension: usize, scan_dimension: usize) -> usize {
        STEP_BYTES + padded_dimension + scan_dimension
    }

    /// Appends the record of a centroid, given as itself and as its projection.
    pub fn append_record(kernels: Kernels, vectors: [&[f32]; 2], records: &mut Vec<u8>) {
        let start = records.len();
        records.resize(start + STEP_BYTES, 0);
        let steps = vectors.map(|vector| {
            let start = records.len();
            records.resize(start + vector.len(), 0);
            let code = cast_slice_mut(&mut records[start..]);
            kernels.encode_difference(vector, &ZEROS, code).step
        });
        records[start..][..STEP_BYTES].copy_from_slice(bytes_of(&steps));
    }

    #[inline]
    pub fn parse(record: &'a [u8], scan_dimension: usize) -> Self {
        let (steps, codes) = record.split_at(STEP_BYTES);
        let [full_step, projected_step] = pod_read_unaligned(steps);
        let (full, projected) = cast_slice(codes).split_at(codes.len() - scan_dimension);
        Self {
            full: CompactVector {
                step: full_step,
                code: full,
            },
            projected: CompactVector {
                step: projected_step,
                code: projected,
            },
        }
    }
}
