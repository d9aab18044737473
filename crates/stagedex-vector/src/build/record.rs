//! The form in which the copies of rows travel from shuffle tasks to partition tasks.
//!
//! A section of an exchange is a sequence of chunks. A chunk is the lengths of its three parts as
//! `u64`, the copies, their encoded [`RowLabels`] and a `KeyColumn`. A copy is its record in a tile, a
//! [`CopyDetails`], and four bits for each value of the head of its residual, by which the partition
//! task forms leaves.

use bytemuck::{Pod, Zeroable, pod_read_unaligned};
use bytes::{Buf, Bytes};
use stagedex_core::{Error, Result, RowAddress, codec};
use stagedex_index::KeyColumn;

use super::step::convert_to_bytes;
use crate::kernels::{RecordFactors, TileFormat};
use crate::list::ListFormat;
use crate::shape::CodeShape;

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub struct CopyDetails {
    /// A hash of the row's 8-bit code.
    pub code_hash: u32,
    /// That of the 8-bit code whose upper halves [`append_halves`] keeps.
    pub head_step: f32,
}

pub fn get_copy_bytes(shape: CodeShape) -> usize {
    ListFormat::new(shape, false).rows.record_bytes
        + size_of::<CopyDetails>()
        + shape.get_head_dimension() / 2
}

/// Appends the upper four bits of each value of `code`.
#[inline]
pub fn append_halves(code: &[i8], copy: &mut Vec<u8>) {
    let (low, high) = code.split_at(code.len() / 2);
    copy.extend(
        low.iter()
            .zip(high)
            .map(|(&low, &high)| low as u8 >> 4 | high as u8 & 0xF0),
    );
}

#[derive(Clone, Copy)]
pub struct ShuffledCopy<'a> {
    pub format: &'a TileFormat,
    pub content: &'a [u8],
}

impl<'a> ShuffledCopy<'a> {
    #[inline]
    fn get_word(self, index: usize) -> u32 {
        u32::from_le_bytes(self.content.as_chunks().0[index])
    }

    #[inline]
    pub fn get_factors(self) -> RecordFactors {
        self.format
            .decode_factors(self.get_word(self.format.factor_index))
    }

    /// Returns the row number with its [`crate::list::EXTRA_COPY_BIT`].
    #[inline]
    pub fn get_row_word(self) -> u32 {
        self.get_word(self.format.factor_index + 1)
    }

    /// Returns the first word of the scan code, and its factors.
    pub fn get_entry_words(self) -> [u32; 2] {
        [0, self.format.factor_index].map(|index| self.get_word(index))
    }

    /// Returns the scan code with its factors.
    pub fn get_scan_code(self) -> &'a [u8] {
        &self.content[..self.format.record_bytes - size_of::<u32>()]
    }

    #[inline]
    pub fn get_details(self) -> CopyDetails {
        pod_read_unaligned(&self.content[self.format.record_bytes..][..size_of::<CopyDetails>()])
    }

    /// Writes the middle of the range of each value that [`append_halves`] shortened.
    #[inline]
    pub fn decode_head(self, code: &mut [i8]) {
        let (low, high) = code.split_at_mut(code.len() / 2);
        let halves = &self.content[self.format.record_bytes + size_of::<CopyDetails>()..];
        for ((low, high), halves) in low.iter_mut().zip(high).zip(halves) {
            (*low, *high) = ((halves << 4 | 8) as i8, (halves & 0xF0 | 7) as i8);
        }
    }
}

/// The typical size of one row's address and partition in an exchange.
pub const LABEL_BYTES: usize = 4;

/// The addresses and partitions of a chunk's rows. Each is the difference from the previous row's,
/// which a variable-length integer holds in one or two bytes.
#[derive(Default)]
pub struct RowLabels {
    differences: Vec<(u64, i32)>,
    last: (u64, u32),
}

impl RowLabels {
    pub const ROW_MEMORY_BYTES: usize = size_of::<(u64, i32)>();

    #[inline]
    pub fn push_row(&mut self, address: RowAddress, partition: u32) {
        let last = std::mem::replace(&mut self.last, (address.0, partition));
        let partition_difference = partition.wrapping_sub(last.1).cast_signed();
        self.differences
            .push((address.0.wrapping_sub(last.0), partition_difference));
    }

    pub fn encode(&self) -> Bytes {
        codec::encode(&self.differences)
    }

    pub fn decode(content: &Bytes) -> Result<impl Iterator<Item = (RowAddress, u32)>> {
        let differences: Vec<(u64, i32)> = codec::decode(content)?;
        let (mut address, mut partition) = (0u64, 0u32);
        Ok(differences.into_iter().map(move |difference| {
            address = address.wrapping_add(difference.0);
            partition = partition.wrapping_add_signed(difference.1);
            (RowAddress(address), partition)
        }))
    }
}

pub struct Chunk {
    pub records: Bytes,
    pub labels: Bytes,
    pub keys: KeyColumn,
}

impl Chunk {
    pub fn into_buffers(self) -> Vec<Bytes> {
        let keys = self.keys.as_bytes().clone();
        let parts = [self.records, self.labels, keys];
        let lengths = Vec::from_iter(parts.iter().map(|part| part.len() as u64));
        [convert_to_bytes(lengths)]
            .into_iter()
            .chain(parts)
            .collect()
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
        let lengths = [read_length()?, read_length()?, read_length()?];
        if lengths.into_iter().fold(0, usize::saturating_add) > content.len() {
            return Err(truncated());
        }
        let [record_length, label_length, key_length] = lengths;
        Ok(Self {
            records: content.split_to(record_length),
            labels: content.split_to(label_length),
            keys: KeyColumn::open(content.split_to(key_length))?,
        })
    }
}
