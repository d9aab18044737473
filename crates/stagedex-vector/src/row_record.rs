//! The record by which a search rescores a row: its residual from its nearest centroid.
//!
//! A record is the `u24` partition, factors and a code. With a projection, the factors are
//! [`BandFactors`], and the code is the bit planes of the rescore bands. Without one, they are
//! [`CodeFactors`] and an 8-bit code, which is precise enough to rank the hits.

use bytemuck::{Pod, Zeroable, pod_read_unaligned};

use crate::refine_file::CodeFactors;
use crate::shape::{Band, CodeShape};

pub const PARTITION_BYTES: usize = 3;

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed)]
pub struct BandFactors {
    /// The squared norm of the residual or, under dot, its component along the uncentered centroid.
    pub bias: f32,
    /// For each band, about its norm, as a `bfloat16`; see [`Band::get_unit_scale`].
    scales: [u16; 3],
}

impl BandFactors {
    pub fn new(bias: f32, scales: [f32; 3]) -> Self {
        let scales = scales.map(|scale| (scale.to_bits().saturating_add(1 << 15) >> 16) as u16);
        Self { bias, scales }
    }

    #[inline(always)]
    pub fn get_scales(self) -> [f32; 3] {
        { self.scales }.map(|half| f32::from_bits(u32::from(half) << 16))
    }
}

pub fn get_record_bytes(shape: CodeShape) -> usize {
    if !shape.is_projected {
        return PARTITION_BYTES + size_of::<CodeFactors>() + shape.dimension;
    }
    let word_count: usize = shape
        .get_rescore_bands()
        .map(Band::count_words)
        .iter()
        .sum();
    PARTITION_BYTES + size_of::<BandFactors>() + word_count * size_of::<u32>()
}

#[inline]
pub fn read_partition(record: &[u8]) -> u32 {
    u32::from_le_bytes([record[0], record[1], record[2], 0])
}

/// Returns the factors and the code.
#[inline]
pub fn split_record<Factors: Pod>(record: &[u8]) -> (Factors, &[u8]) {
    let (factors, code) = record[PARTITION_BYTES..].split_at(size_of::<Factors>());
    (pod_read_unaligned(factors), code)
}
