//! A list: scan codes under one centroid, as a partition file stores them.
//!
//! Each [`LEAF_ROW_COUNT`] consecutive rows are a leaf of rows that are near each other. A list is the
//! tiles of its leaves' codes, and then the tiles of its rows' codes.

use std::ops::Range;

use bytemuck::{Pod, Zeroable};
use serde::{Deserialize, Serialize};

use crate::kernels::{TILE_PADDING_BYTES, TileFormat};
use crate::shape::CodeShape;
use crate::simd::LANE_COUNT;

pub const LEAF_ROW_COUNT: u32 = 2 * LANE_COUNT as u32;
/// Marks the row number in every copy of a row but the one under its nearest centroid.
pub const EXTRA_COPY_BIT: u32 = 1 << 31;

/// A large partition has several lists.
#[derive(Clone, Copy, Debug, Pod, Zeroable, Serialize, Deserialize)]
#[repr(C)]
pub struct List {
    /// A partition or, for outliers, the centroid of a group.
    pub centroid: u32,
    /// Counts partition files only.
    pub file: u32,
    pub byte_offset: u32,
    /// The number of rows in the file's earlier lists.
    pub first_position: u32,
    pub row_count: u32,
    /// The largest distance of a row from the centroid.
    pub max_radius: f32,
    /// 1 if all rows have the same codes, as copies of one vector do. They are then in order of key,
    /// and have no leaves.
    pub is_uniform: u32,
}

impl List {
    #[inline]
    pub fn count_leaves(&self) -> u32 {
        if self.is_uniform != 0 {
            0
        } else {
            self.row_count.div_ceil(LEAF_ROW_COUNT)
        }
    }

    #[inline]
    pub fn get_leaf_rows(&self, leaf: u32) -> Range<u32> {
        leaf * LEAF_ROW_COUNT..self.row_count.min((leaf + 1) * LEAF_ROW_COUNT)
    }
}

/// The records of a model's lists.
#[derive(Clone, Copy)]
pub struct ListFormat {
    pub leaves: TileFormat,
    /// Each record ends with a row number.
    pub rows: TileFormat,
}

impl ListFormat {
    pub fn new(shape: CodeShape, is_dot: bool) -> Self {
        Self {
            leaves: TileFormat::new(shape.get_leaf_bands(), is_dot, false),
            rows: TileFormat::new(shape.get_scan_bands(), is_dot, true),
        }
    }

    /// Returns the byte range of the leaves' codes, and of the padding that scoring them reads.
    #[inline]
    pub fn locate_leaves(&self, list: &List) -> Range<u64> {
        let start = u64::from(list.byte_offset);
        start
            ..start
                + u64::from(list.count_leaves()) * self.leaves.record_bytes as u64
                + TILE_PADDING_BYTES as u64
    }

    /// Like [`Self::locate_leaves`], for `rows` that are whole tiles.
    #[inline]
    pub fn locate_rows(&self, list: &List, rows: Range<u32>) -> Range<u64> {
        let start = self.locate_leaves(list).end - TILE_PADDING_BYTES as u64;
        let get_offset = |row| start + u64::from(row) * self.rows.record_bytes as u64;
        get_offset(rows.start)..get_offset(rows.end) + TILE_PADDING_BYTES as u64
    }

    /// Returns the tiles in a range from [`Self::locate_rows`].
    #[inline]
    pub fn iterate_row_tiles<'a>(
        &self,
        content: &'a [u8],
    ) -> impl Iterator<Item = RowTile<'a>> + use<'a> {
        let record_bytes = self.rows.record_bytes;
        let tiles = content[..content.len() - TILE_PADDING_BYTES].chunks(LANE_COUNT * record_bytes);
        tiles.map(move |tile| {
            let (words, row_count) = (tile.as_chunks().0, tile.len() / record_bytes);
            let (factors, rows) = words[words.len() - 2 * row_count..].split_at(row_count);
            RowTile {
                first_words: &words[..row_count],
                factors,
                rows,
            }
        })
    }

    /// Returns the row number, with its [`EXTRA_COPY_BIT`], at `index` of a range from [`Self::locate_rows`].
    #[inline]
    pub fn get_row_word(&self, content: &[u8], index: usize) -> u32 {
        let tile_start = index / LANE_COUNT * LANE_COUNT * self.rows.record_bytes;
        let word = self.iterate_row_tiles(&content[tile_start..]).next();
        word.map_or(0, |tile| u32::from_le_bytes(tile.rows[index % LANE_COUNT]))
    }

    /// Returns the row numbers, with their [`EXTRA_COPY_BIT`], in a range from [`Self::locate_rows`].
    pub fn iterate_row_words<'a>(&self, content: &'a [u8]) -> impl Iterator<Item = u32> + use<'a> {
        let words = self.iterate_row_tiles(content).flat_map(|tile| tile.rows);
        words.map(|&word| u32::from_le_bytes(word))
    }
}

/// Three words of each entry of a tile.
#[derive(Clone, Copy)]
pub struct RowTile<'a> {
    first_words: &'a [[u8; 4]],
    pub factors: &'a [[u8; 4]],
    /// With their [`EXTRA_COPY_BIT`].
    pub rows: &'a [[u8; 4]],
}

impl RowTile<'_> {
    /// Returns the first word and the factors of each entry, and its row word.
    pub fn iterate_entries(self) -> impl Iterator<Item = ([u32; 2], u32)> {
        (0..self.rows.len()).map(move |lane| {
            let words = [self.first_words[lane], self.factors[lane]];
            (
                words.map(u32::from_le_bytes),
                u32::from_le_bytes(self.rows[lane]),
            )
        })
    }
}
