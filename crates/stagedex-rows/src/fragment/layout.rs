//! The layout section of a fragment, which maps rows to the bytes of their values.

use std::ops::Range;

use arrow_schema::{DataType, TimeUnit};
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};
use stagedex_core::Column;

use crate::column_type::is_instant_type;

/// The upper limit on the values in a page of fixed-width values, in bytes.
const FIXED_WIDTH_PAGE_BYTES: usize = 1 << 20;
/// A point read decodes one whole page. See `journal/fragment-compression.md`.
pub(super) const TEXT_PAGE_BYTES: usize = 8 << 10;

/// How the values of a plain column are stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum PlainKind {
    /// A little-endian `u32` length before each string.
    Text,
    /// The bytes of the Arrow array.
    FixedWidth { value_bytes: usize },
}

impl PlainKind {
    /// Returns `None` for types whose Parquet representation differs from Arrow's.
    pub fn from_type(data_type: &DataType) -> Option<Self> {
        use DataType::*;
        let value_bytes = match data_type {
            Utf8View => return Some(Self::Text),
            FixedSizeList(_, dimension) => *dimension as usize * size_of::<f32>(),
            Int32 | UInt32 | Float32 | Date32 => 4,
            Int64 | UInt64 | Float64 | Timestamp(..) => 8,
            _ => return None,
        };
        Some(Self::FixedWidth { value_bytes })
    }

    /// Returns the upper limit on the rows of a page. It is a power of two, so batches of a
    /// smaller power of two never straddle fixed-width pages.
    pub fn get_page_row_limit(self) -> u32 {
        match self {
            Self::Text => 1 << 12,
            Self::FixedWidth { value_bytes } => {
                1 << (FIXED_WIDTH_PAGE_BYTES / value_bytes).max(1).ilog2()
            }
        }
    }
}

/// The values of one Parquet data page, without its header and levels.
/// Of a compressed page, it is all but the header.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct PageValues {
    /// The number of non-null values in this page and all earlier ones.
    pub value_end: u32,
    pub offset: u32,
    pub length: u32,
    /// The length after decompression.
    pub decoded_length: u32,
}

/// What a reader must know about stored values beyond the type that their column has now.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum ValueEncoding {
    /// Pages of text are compressed.
    Zstd,
    /// The elements of vectors have 2 bytes.
    Float16,
    /// The column may since have been widened to `Float64`.
    Int64,
    Float64,
    /// The column may since have been widened to a timestamp.
    Days,
    /// The column may since have been widened to nanoseconds.
    Microseconds,
    Nanoseconds,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct PlainColumn {
    pub kind: PlainKind,
    pub encoding: Option<ValueEncoding>,
    pub null_rows: RoaringBitmap,
    /// Pages without values are omitted.
    #[serde(with = "super::layout_encoding")]
    pub pages: Vec<PageValues>,
}

impl PlainColumn {
    /// Whether this is text without a value in `data_type`, which `column` may since have taken.
    pub fn is_null_as(&self, column: &Column, data_type: &DataType) -> bool {
        let has_nulled_fields =
            column.widening_limits.has_only_empty_fields && *data_type != DataType::Utf8View;
        self.kind == PlainKind::Text && (self.pages.is_empty() || has_nulled_fields)
    }

    pub fn is_readable_as(&self, data_type: &DataType) -> bool {
        let has_kind = Some(self.kind) == PlainKind::from_type(data_type);
        match (self.encoding, data_type) {
            (Some(ValueEncoding::Float16), &DataType::FixedSizeList(_, dimension)) => {
                let value_bytes = dimension as usize * size_of::<half::f16>();
                self.kind == PlainKind::FixedWidth { value_bytes }
            }
            (
                Some(ValueEncoding::Days),
                DataType::Timestamp(TimeUnit::Microsecond | TimeUnit::Nanosecond, _),
            ) => Some(self.kind) == PlainKind::from_type(&DataType::Date32),
            _ if self.kind == PlainKind::Text && is_instant_type(data_type) => true,
            (None, _)
            | (Some(ValueEncoding::Days), DataType::Date32)
            | (
                Some(ValueEncoding::Microseconds),
                DataType::Timestamp(TimeUnit::Microsecond | TimeUnit::Nanosecond, _),
            )
            | (Some(ValueEncoding::Nanoseconds), DataType::Timestamp(TimeUnit::Nanosecond, _))
            | (Some(ValueEncoding::Zstd), DataType::Utf8View)
            | (Some(ValueEncoding::Int64), DataType::Int64 | DataType::Float64)
            | (Some(ValueEncoding::Float64), DataType::Float64) => has_kind,
            _ => false,
        }
    }

    /// Returns the indexes, among the column's non-null values, of the values of `rows`.
    #[inline]
    pub fn get_value_range(&self, rows: &Range<u32>) -> Range<u32> {
        if self.null_rows.is_empty() {
            return rows.clone();
        }
        let count_values = |end: u32| end - self.null_rows.range_cardinality(..end) as u32;
        count_values(rows.start)..count_values(rows.end)
    }

    /// Whether the pages hold exactly the non-null values of `row_count` rows.
    fn is_consistent(&self, row_count: u32) -> bool {
        let mut value_start = 0;
        for page in &self.pages {
            let value_count = page.value_end.saturating_sub(value_start) as usize;
            let has_valid_length = match self.kind {
                PlainKind::Text => true,
                PlainKind::FixedWidth { value_bytes } => {
                    value_count.checked_mul(value_bytes) == Some(page.length as usize)
                }
            };
            if value_count == 0 || !has_valid_length {
                return false;
            }
            value_start = page.value_end;
        }
        self.null_rows.max().is_none_or(|row| row < row_count)
            && u64::from(value_start) + self.null_rows.len() == u64::from(row_count)
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct ColumnLayout {
    pub name: String,
    /// `None` for a column that the `parquet` crate encodes and decodes.
    pub plain: Option<PlainColumn>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Layout {
    /// In the order of the Parquet schema, which may differ from that of the table's.
    pub columns: Vec<ColumnLayout>,
}

impl Layout {
    /// Returns the index of `column`, or `None` if the fragment was written without it. It is
    /// found by name, because the commit of a first append assigns the ids after the file is written.
    pub fn find_column(&self, column: &Column) -> Option<usize> {
        self.columns
            .iter()
            .position(|stored| stored.name == column.name)
    }

    pub fn get_plain_columns(&self) -> impl Iterator<Item = &PlainColumn> {
        self.columns
            .iter()
            .filter_map(|column| column.plain.as_ref())
    }

    pub fn is_consistent(&self, row_count: u32) -> bool {
        self.get_plain_columns()
            .all(|column| column.is_consistent(row_count))
    }
}

/// The last bytes before the Parquet footer: two little-endian `u64` offsets.
pub(super) struct Trailer {
    /// The start of Parquet's offset indexes, which the layout follows. It may equal
    /// `layout_offset` if every column is plain, because the reader then needs none.
    pub page_index_offset: u64,
    pub layout_offset: u64,
}

impl Trailer {
    pub const SIZE_BYTES: usize = 16;

    pub fn encode(&self) -> [u8; Self::SIZE_BYTES] {
        (u128::from(self.layout_offset) << 64 | u128::from(self.page_index_offset)).to_le_bytes()
    }

    pub fn decode(bytes: [u8; Self::SIZE_BYTES]) -> Self {
        let offsets = u128::from_le_bytes(bytes);
        Self {
            page_index_offset: offsets as u64,
            layout_offset: (offsets >> 64) as u64,
        }
    }
}
