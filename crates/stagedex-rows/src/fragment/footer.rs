//! What a reader must know about a fragment's file before it reads values.

use std::ops::Range;
use std::sync::Arc;

use arrow_schema::{DataType, Fields};
use bytes::Bytes;
use parquet::DecodeResult;
use parquet::arrow::arrow_reader::{ArrowReaderMetadata, ArrowReaderOptions};
use parquet::errors::ParquetError;
use parquet::file::metadata::{PageIndexPolicy, ParquetMetaDataPushDecoder};
use stagedex_core::{Column, Error, FileRef, FileSource, Fragment, RangeRequest, Result, codec};

use super::layout::{Layout, PageValues, PlainKind, TEXT_PAGE_BYTES, Trailer};
use super::layout_encoding::Format1Layout;

/// The bytes before the Parquet footer that the first read covers.
const TAIL_READ_BYTES: u64 = 64 << 10;
/// The memory of one column of a layout, without its pages and null rows.
const COLUMN_BYTES: usize = 256;

/// The parsed metadata of a fragment's file. It depends on neither the fragment's id nor the
/// table's schema, and holds no fetched buffer.
pub struct FragmentFooter {
    pub(super) layout: Layout,
    /// Parsed only if some column is not plain.
    pub(super) parquet: Option<ArrowReaderMetadata>,
}

impl FragmentFooter {
    /// Returns the footer of each fragment, in at most two rounds of concurrent reads.
    pub fn read_footers(fragments: &[&Fragment], files: &dyn FileSource) -> Result<Vec<Self>> {
        let mut tails: Vec<_> = fragments.iter().map(|f| Tail::new(f)).collect();
        let mut footers: Vec<_> = fragments.iter().map(|_| None).collect();
        loop {
            let pending = (0..tails.len()).filter(|&index| footers[index].is_none());
            let pending: Vec<_> = pending.collect();
            if pending.is_empty() {
                return Ok(footers.into_iter().flatten().collect());
            }
            let requests: Vec<_> = pending.iter().map(|&i| tails[i].get_request()).collect();
            for (index, bytes) in pending.into_iter().zip(files.read_ranges(&requests)?) {
                footers[index] = tails[index].parse_footer(bytes)?;
            }
        }
    }

    /// Estimates [`Self::count_bytes`] without I/O.
    pub fn estimate_bytes(fragment: &Fragment) -> u64 {
        let page_count = fragment.column_bytes.iter().sum::<u64>() / TEXT_PAGE_BYTES as u64;
        (fragment.column_bytes.len() * COLUMN_BYTES) as u64
            + page_count * size_of::<PageValues>() as u64
    }

    /// Returns the memory that the footer holds.
    pub fn count_bytes(&self) -> u64 {
        let plain = self.layout.get_plain_columns().map(|column| {
            COLUMN_BYTES + size_of_val(&column.pages[..]) + column.null_rows.serialized_size()
        });
        let parquet = self.parquet.iter().map(|p| p.metadata().memory_size());
        plain.chain(parquet).sum::<usize>() as u64
    }

    /// Returns the offsets of the nulls of the string column `column`, if the footer has them.
    pub fn find_null_rows(&self, column: &Column) -> Option<&roaring::RoaringBitmap> {
        let plain = self.layout.columns[self.layout.find_column(column)?]
            .plain
            .as_ref()?;
        (column.column_type == stagedex_core::ColumnType::Text).then_some(&plain.null_rows)
    }

    /// Returns the range of the file's content that contains every read of `column`, or `None` if
    /// reading it needs no bytes.
    pub fn get_column_range(&self, column: &Column) -> Option<Range<u64>> {
        let layout_index = self.layout.find_column(column)?;
        if let Some(plain) = &self.layout.columns[layout_index].plain {
            let (first, last) = (plain.pages.first()?, plain.pages.last()?);
            return Some(first.offset.into()..u64::from(last.offset) + u64::from(last.length));
        }
        let parquet = self.parquet.as_ref()?;
        let row_group = parquet.metadata().row_groups().first()?;
        let chunks = list_leaves(parquet, layout_index).map(|leaf| {
            let (start, length) = row_group.column(leaf).byte_range();
            start..start + length
        });
        chunks.reduce(|first, last| first.start..last.end)
    }
}

/// Returns the indexes of the Parquet leaf columns of the column `layout_index`.
pub(super) fn list_leaves(
    parquet: &ArrowReaderMetadata,
    layout_index: usize,
) -> impl Iterator<Item = usize> {
    let schema = parquet.parquet_schema();
    (0..schema.num_columns()).filter(move |&leaf| schema.get_column_root_idx(leaf) == layout_index)
}

/// Whether `layout` has one column for each of the file's `fields`, and leaves none of a plain type
/// to the `parquet` crate, which can loop forever on damaged pages.
fn matches_fields(layout: &Layout, fields: &Fields) -> bool {
    let is_plain_type = |data_type: &DataType| match data_type {
        DataType::Utf8 => true,
        // Only the elements of a vector are not nullable.
        DataType::List(item) => !item.is_nullable(),
        other => PlainKind::from_type(other).is_some(),
    };
    let mut columns = layout.columns.iter().zip(fields);
    layout.columns.len() == fields.len()
        && columns
            .all(|(column, field)| column.plain.is_some() || !is_plain_type(field.data_type()))
}

/// The end of a fragment's content, from `start`, which moves back until the footer is covered.
struct Tail<'a> {
    file: &'a FileRef,
    row_count: u32,
    start: u64,
}

impl<'a> Tail<'a> {
    fn new(fragment: &'a Fragment) -> Self {
        Self {
            file: &fragment.file,
            row_count: fragment.row_count,
            start: fragment
                .file
                .checksum_offset
                .saturating_sub(TAIL_READ_BYTES),
        }
    }

    fn get_request(&self) -> RangeRequest<'a> {
        (self.file, self.start..self.file.content_length)
    }

    /// Returns `None`, and moves `start` back, if `bytes` lacks part of the footer.
    fn parse_footer(&mut self, bytes: Bytes) -> Result<Option<FragmentFooter>> {
        let damaged = |cause: &dyn std::fmt::Display| Error::damaged_file(&self.file.path, cause);
        let before_footer = bytes.get(..(self.file.checksum_offset - self.start) as usize);
        let (before_trailer, trailer) = before_footer
            .and_then(<[u8]>::split_last_chunk)
            .ok_or_else(|| damaged(&"it has no layout"))?;
        let trailer = Trailer::decode(*trailer);
        if trailer.layout_offset >= self.start {
            let encoded = before_trailer.get((trailer.layout_offset - self.start) as usize..);
            let layout: Layout = codec::decode_versioned::<Format1Layout, _>(
                self.file.format_version,
                encoded.unwrap_or_default(),
            )
            .map_err(|error| damaged(&error))?;
            if !layout.is_consistent(self.row_count) {
                return Err(damaged(&"its layout does not match its row count"));
            }
            if layout.get_plain_columns().count() == layout.columns.len() {
                return Ok(Some(FragmentFooter {
                    layout,
                    parquet: None,
                }));
            }
            if trailer.page_index_offset >= self.start {
                let parquet = self
                    .parse_parquet_footer(bytes)
                    .map_err(|error| damaged(&error))?;
                if !matches_fields(&layout, parquet.schema().fields()) {
                    return Err(damaged(&"its layout does not match its Parquet schema"));
                }
                return Ok(Some(FragmentFooter {
                    layout,
                    parquet: Some(parquet),
                }));
            }
        }
        self.start = trailer.page_index_offset.min(trailer.layout_offset);
        Ok(None)
    }

    fn parse_parquet_footer(&self, bytes: Bytes) -> Result<ArrowReaderMetadata, ParquetError> {
        let mut decoder = ParquetMetaDataPushDecoder::try_new(self.file.content_length)?
            .with_column_index_policy(PageIndexPolicy::Skip)
            .with_offset_index_policy(PageIndexPolicy::Required);
        decoder.push_range(self.start..self.file.content_length, bytes)?;
        let DecodeResult::Data(metadata) = decoder.try_decode()? else {
            return Err(ParquetError::General(
                "the offset index is misplaced".into(),
            ));
        };
        ArrowReaderMetadata::try_new(Arc::new(metadata), ArrowReaderOptions::new())
    }
}
