//! The positions and encodings of the sections of a partition file.

use std::ops::Range;

use bytemuck::{Pod, Zeroable, pod_read_unaligned};
use serde::{Deserialize, Serialize};
use stagedex_core::{BUFFER_ALIGNMENT, RowAddress};
use stagedex_index::IntegerPacking;

use crate::legacy::kernels::{
    SUB_CENTROID_PADDING_BYTES, get_block_bytes, get_block_range, get_sub_centroid_bytes,
};
use crate::legacy::quantizer::CodeShape;
use crate::refine_file::CodeFactors;
use crate::transform::MAX_DIMENSION;

/// A row's address and, unless the file is projected, the factors of its 8-bit residual.
#[derive(Clone, Copy, Debug, Pod, Zeroable)]
#[repr(C)]
pub struct RowDetails {
    pub address: u64,
    /// The decoded residual is `step * code`.
    pub step: f32,
    /// The squared distance between the residual and its decoded form.
    pub squared_error: f32,
}

/// The values of [`Layout::row_encoding`]. Format 1 stored plain [`RowDetails`].
const PLAIN_ROWS: u8 = 0;
const PACKED_ROWS: u8 = 1;
const PROJECTED_ROWS: u8 = 2;

/// The file's header, from which the positions of all sections follow. In format 1, all fields but
/// the first two are zero.
#[derive(Clone, Copy, Debug, Default, PartialEq, Pod, Zeroable, Serialize, Deserialize)]
#[repr(C)]
pub struct Layout {
    pub row_count: u32,
    scan_dimension: u32,
    pub sublist_count: u32,
    /// A packed address is `(fragment - min_fragment) << offset_bit_count | offset`.
    min_fragment: u32,
    offset_bit_count: u16,
    address_bytes: u8,
    row_encoding: u8,
}

impl Layout {
    /// Returns a layout of format 1, whose dimension [`Self::match_shape`] supplies.
    pub fn for_format_1(row_count: u32) -> Self {
        Self {
            row_count,
            ..Self::default()
        }
    }

    /// Returns `None` unless this is the valid layout of a file whose model gives codes of `shape`.
    pub fn match_shape(mut self, shape: CodeShape) -> Option<Self> {
        if self.row_encoding == PLAIN_ROWS {
            self.scan_dimension = shape.scan_dimension as u32;
        }
        (self.is_valid() && self.shape() == shape).then_some(self)
    }

    /// Returns whether the other methods accept this decoded layout.
    pub fn is_valid(self) -> bool {
        let is_packed = matches!(self.row_encoding, PACKED_ROWS | PROJECTED_ROWS);
        self.scan_dimension as usize <= MAX_DIMENSION
            && u32::from(self.offset_bit_count) <= u32::BITS
            && (self.row_encoding == PLAIN_ROWS
                || is_packed && (1..=8).contains(&self.address_bytes))
    }

    #[inline]
    pub fn shape(self) -> CodeShape {
        CodeShape {
            scan_dimension: self.scan_dimension as usize,
            is_projected: self.row_encoding == PROJECTED_ROWS,
        }
    }

    pub fn locate_sections(self) -> Sections {
        Sections {
            blocks: self.locate_blocks(),
            residuals: self.locate_residuals(),
            details: self.locate_details(),
        }
    }

    #[inline]
    fn locate_blocks(self) -> Section {
        let block_bytes = get_block_bytes(self.shape().get_scan_bytes());
        Section::new(BUFFER_ALIGNMENT as u64, block_bytes)
    }

    /// Returns the section of the 8-bit residuals or, in a projected file, of the extensions.
    #[inline]
    pub fn locate_residuals(self) -> Section {
        let start = self.find_blocks(&self.all_rows()).end;
        Section::new(start, self.shape().get_residual_bytes())
    }

    #[inline]
    pub fn locate_details(self) -> Section {
        let start = self.find_sub_centroids(&self.all_sublists()).end;
        Section::new(start, self.get_details_bytes())
    }

    /// Returns the byte range of the blocks that hold `rows`.
    #[inline]
    pub fn find_blocks(self, rows: &Range<usize>) -> Range<u64> {
        self.locate_blocks().find_items(&get_block_range(rows))
    }

    #[inline]
    pub fn find_residuals(self, rows: &Range<usize>) -> Range<u64> {
        self.locate_residuals().find_items(rows)
    }

    /// Returns the byte range of the sub-centroids of whole lists, and of the padding that scoring
    /// them reads.
    #[inline]
    pub fn find_sub_centroids(self, sublists: &Range<usize>) -> Range<u64> {
        let mut start = self.find_residuals(&self.all_rows()).end;
        // Format 1 has no padding after the residuals.
        if self.row_encoding != PLAIN_ROWS {
            start = start.next_multiple_of(BUFFER_ALIGNMENT as u64);
        }
        let record_bytes = get_sub_centroid_bytes(self.scan_dimension as usize);
        let mut range = Section::new(start, record_bytes).find_items(sublists);
        if !sublists.is_empty() {
            range.end += SUB_CENTROID_PADDING_BYTES as u64;
        }
        range
    }

    #[inline]
    pub fn find_details(self, rows: &Range<usize>) -> Range<u64> {
        self.locate_details().find_items(rows)
    }

    pub fn get_keys_offset(self) -> u64 {
        self.find_details(&self.all_rows()).end
    }

    #[inline]
    pub fn all_rows(self) -> Range<usize> {
        0..self.row_count as usize
    }

    #[inline]
    pub fn all_sublists(self) -> Range<usize> {
        0..self.sublist_count as usize
    }

    /// Returns the size of one row's details, which is at least 1.
    #[inline]
    pub fn get_details_bytes(self) -> usize {
        match self.row_encoding {
            PLAIN_ROWS => size_of::<RowDetails>(),
            PACKED_ROWS => usize::from(self.address_bytes) + size_of::<CodeFactors>(),
            _ => usize::from(self.address_bytes),
        }
    }

    /// Decodes the address of the row whose details `bytes` start with.
    #[inline]
    pub fn decode_address(self, bytes: &[u8]) -> RowAddress {
        if self.row_encoding == PLAIN_ROWS {
            return RowAddress(IntegerPacking::PLAIN.get_value(bytes, 0));
        }
        let packing = IntegerPacking {
            minimum: 0,
            width: self.address_bytes,
        };
        let packed = packing.get_value(bytes, 0);
        let fragment = self
            .min_fragment
            .wrapping_add((packed >> self.offset_bit_count) as u32);
        RowAddress::new(
            fragment,
            (packed & !(u64::MAX << self.offset_bit_count)) as u32,
        )
    }

    /// Decodes the details that `bytes` start with. The file must not be projected.
    #[inline]
    pub fn decode_details(self, bytes: &[u8]) -> RowDetails {
        if self.row_encoding == PLAIN_ROWS {
            return pod_read_unaligned(&bytes[..size_of::<RowDetails>()]);
        }
        let factors = &bytes[usize::from(self.address_bytes)..][..size_of::<CodeFactors>()];
        let factors: CodeFactors = pod_read_unaligned(factors);
        let step = factors.get_step();
        RowDetails {
            address: self.decode_address(bytes).0,
            step,
            squared_error: factors.get_squared_error(step, self.scan_dimension as usize),
        }
    }
}

/// Consecutive items of one size.
#[derive(Clone, Copy)]
pub struct Section {
    start: u64,
    item_bytes: usize,
}

impl Section {
    #[inline]
    fn new(start: u64, item_bytes: usize) -> Self {
        Self { start, item_bytes }
    }

    #[inline]
    pub fn find_item(self, index: u32) -> Range<u64> {
        self.find_items(&(index as usize..index as usize + 1))
    }

    #[inline]
    pub fn find_items(self, items: &Range<usize>) -> Range<u64> {
        let get_offset = |index| self.start + (index * self.item_bytes) as u64;
        get_offset(items.start)..get_offset(items.end)
    }
}

/// The sections in which a search locates single items, computed once for a file.
#[derive(Clone, Copy)]
pub struct Sections {
    pub blocks: Section,
    pub residuals: Section,
    pub details: Section,
}
