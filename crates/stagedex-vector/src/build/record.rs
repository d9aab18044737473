//! The form in which encoded rows travel from shuffle tasks to partition tasks.
//!
//! A section of an exchange is a sequence of chunks. A chunk is the lengths of its records and of
//! its keys as two `u64`, the records, and a `KeyColumn`. A record is a [`RecordHeader`], the 4-bit
//! code and the 8-bit residual.

use bytemuck::{Pod, Zeroable, bytes_of, cast_slice_mut, pod_read_unaligned};
use bytes::{Buf, Bytes};
use stagedex_core::{Error, Metric, Result, RowAddress};
use stagedex_index::KeyColumn;

use super::step::convert_to_bytes;
use crate::kernels::truncate_scale;
use crate::model::VectorModel;
use crate::partition_file::RowDetails;
use crate::quantizer::{Encoder, get_code_bytes};

/// Bounds a row's scale if its decoded direction is nearly orthogonal to the true one.
const MIN_ALIGNMENT: f32 = 0.05;

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub struct RecordHeader {
    pub details: RowDetails,
    pub partition: u32,
    /// The distance from the centroid.
    pub radius: f32,
    /// With `u` the decoded direction and `d` the query's distance from the centroid, the row's
    /// distance is about `d + bias - scale * w * query.u`; `w` is 1 under dot and 2 otherwise.
    pub scale: f32,
    pub bias: f32,
}

pub fn get_record_bytes(padded_dimension: usize) -> usize {
    size_of::<RecordHeader>() + get_code_bytes(padded_dimension) + padded_dimension
}

#[inline]
pub fn read_header(record: &[u8]) -> RecordHeader {
    pod_read_unaligned(&record[..size_of::<RecordHeader>()])
}

/// Returns the 4-bit code and the 8-bit residual.
#[inline]
pub fn split_codes(record: &[u8], padded_dimension: usize) -> (&[u8], &[u8]) {
    let codes = &record[size_of::<RecordHeader>()..];
    codes.split_at(codes.len() - padded_dimension)
}

pub struct RecordEncoder<'a> {
    model: &'a VectorModel,
    encoder: Encoder,
    record: Vec<u8>,
}

impl<'a> RecordEncoder<'a> {
    pub fn new(model: &'a VectorModel) -> Self {
        let record = vec![0; get_record_bytes(model.padded_dimension())];
        Self {
            model,
            encoder: model.quantizer().create_encoder(),
            record,
        }
    }

    /// Returns the record of `vector`, which is in the model's space.
    pub fn encode_row(&mut self, vector: &[f32], partition: u32, address: RowAddress) -> &[u8] {
        let (kernels, centroid) = (
            self.model.kernels,
            self.model.centroids().get_row(partition as usize),
        );
        let (header_bytes, codes) = self.record.split_at_mut(size_of::<RecordHeader>());
        let (code, residual) = codes.split_at_mut(codes.len() - vector.len());
        let residual = cast_slice_mut(residual);
        let quantization = kernels.encode_difference(vector, centroid, residual);
        let radius = quantization.squared_norm.sqrt();
        let products = self.encoder.encode_direction(
            kernels,
            [vector, centroid],
            radius.max(1e-30).recip(),
            code,
        );
        // Dividing by the alignment makes the estimated inner product unbiased.
        let scale = truncate_scale(radius / products.with_direction.max(MIN_ALIGNMENT));
        let bias = match self.model.metric() {
            Metric::Dot => 0.0,
            _ => quantization.squared_norm + 2.0 * scale * products.with_origin,
        };
        let details = RowDetails {
            address: address.0,
            step: quantization.step,
            squared_error: kernels.compute_code_distance(
                vector,
                centroid,
                residual,
                quantization.step,
            ),
        };
        header_bytes.copy_from_slice(bytes_of(&RecordHeader {
            details,
            partition,
            radius,
            scale,
            bias,
        }));
        &self.record
    }
}

pub struct Chunk {
    pub records: Bytes,
    pub keys: KeyColumn,
}

impl Chunk {
    pub fn into_buffers(self) -> Vec<Bytes> {
        let keys = self.keys.as_bytes().clone();
        let lengths = vec![self.records.len() as u64, keys.len() as u64];
        vec![convert_to_bytes(lengths), self.records, keys]
    }

    /// Removes the first chunk from `content`.
    pub fn split_from(content: &mut Bytes) -> Result<Self> {
        let truncated = || Error::internal("a chunk of shuffled rows is truncated");
        let mut read_length = || {
            content
                .try_get_u64_le()
                .map(|length| length as usize)
                .map_err(|_| truncated())
        };
        let (record_length, key_length) = (read_length()?, read_length()?);
        if record_length.saturating_add(key_length) > content.len() {
            return Err(truncated());
        }
        Ok(Self {
            records: content.split_to(record_length),
            keys: KeyColumn::open(content.split_to(key_length))?,
        })
    }
}
