//! Reads the schema of a Parquet file after checking its size and depth.
//!
//! The `parquet` crate builds the schema tree recursively, so a deep one would overflow the stack,
//! which aborts the process. The footer lists the tree flat, in Thrift's compact protocol.

use parquet::errors::{ParquetError, Result};
use parquet::file::FOOTER_SIZE;
use parquet::file::metadata::{ColumnChunkMetaData, FooterTail, ParquetMetaDataReader};
use parquet::schema::types::SchemaDescPtr;

use super::source::Source;
use super::thrift_cursor::{I32_TYPE, I64_TYPE, LIST_TYPE, ThriftCursor};
use crate::column_type::MAX_NESTING_DEPTH;

/// A list or a map takes two levels of a Parquet schema.
const MAX_SCHEMA_DEPTH: usize = 2 * MAX_NESTING_DEPTH + 2;
const MAX_ELEMENT_COUNT: u64 = stagedex_core::MAX_LEAF_COUNT as u64;
const MAX_FOOTER_BYTES: usize = 256 << 20;
/// A lower bound on what the footer stores for one column of a row group.
const MIN_CHUNK_FOOTER_BYTES: u64 = 16;

const VERSION_FIELD: u64 = 1;
const SCHEMA_FIELD: u64 = 2;
const ROW_COUNT_FIELD: u64 = 3;
const ROW_GROUPS_FIELD: u64 = 4;
const CHILD_COUNT_FIELD: u64 = 5;

/// Also returns an estimate of the memory of the whole footer, once it is decoded.
pub(super) fn read_schema(source: &Source) -> Result<(SchemaDescPtr, u64)> {
    let tail_offset = source.len().saturating_sub(FOOTER_SIZE as u64);
    let tail = FooterTail::try_from(&source.read_bytes(tail_offset, FOOTER_SIZE)?[..])?;
    let length = tail.metadata_length();
    if length > MAX_FOOTER_BYTES {
        let message = format!("its footer has {length} bytes; the limit is {MAX_FOOTER_BYTES}");
        return Err(ParquetError::General(message));
    }
    if let Source::Remote(file) = source {
        // The pieces of a footer are joined in a copy.
        file.reader.require_memory(2 * length as u64)?;
    }
    let footer = source.read_bytes(tail_offset.saturating_sub(length as u64), length)?;
    let mut cursor = ThriftCursor(&footer);
    skip_schema(&mut cursor).ok_or_else(|| {
        ParquetError::General(format!(
            "its schema is corrupt, has more than {MAX_ELEMENT_COUNT} elements, \
             or is nested more than {MAX_NESTING_DEPTH} levels deep"
        ))
    })?;
    let schema = ParquetMetaDataReader::decode_schema(&footer[..length - cursor.0.len()])?;
    let chunk_count = read_row_group_count(&mut cursor)
        .unwrap_or(u64::MAX)
        .saturating_mul(schema.num_columns() as u64)
        .min(length as u64 / MIN_CHUNK_FOOTER_BYTES);
    let chunk_bytes = size_of::<ColumnChunkMetaData>() as u64;
    Ok((schema, length as u64 + chunk_count * chunk_bytes))
}

/// `cursor` is at the end of the list of schema elements.
fn read_row_group_count(cursor: &mut ThriftCursor<'_>) -> Option<u64> {
    (cursor.read_field_header(SCHEMA_FIELD)? == (ROW_COUNT_FIELD, I64_TYPE)).then_some(())?;
    cursor.read_varint()?;
    (cursor.read_field_header(ROW_COUNT_FIELD)? == (ROW_GROUPS_FIELD, LIST_TYPE)).then_some(())?;
    cursor.read_list_length()
}

/// Skips the start of `FileMetaData`, up to the end of its list of schema elements.
fn skip_schema(cursor: &mut ThriftCursor<'_>) -> Option<()> {
    (cursor.read_field_header(0)? == (VERSION_FIELD, I32_TYPE)).then_some(())?;
    cursor.read_varint()?;
    (cursor.read_field_header(VERSION_FIELD)? == (SCHEMA_FIELD, LIST_TYPE)).then_some(())?;
    let element_count = cursor
        .read_list_length()
        .filter(|count| *count <= MAX_ELEMENT_COUNT)?;
    // The number of unread children of each enclosing group.
    let mut groups: Vec<u64> = Vec::new();
    for _ in 0..element_count {
        let child_count = cursor.skip_struct(Some(CHILD_COUNT_FIELD), 0)?;
        if let Some(siblings) = groups.last_mut() {
            *siblings -= 1;
        }
        groups.push(child_count);
        (groups.len() <= MAX_SCHEMA_DEPTH && child_count < element_count).then_some(())?;
        while groups.pop_if(|children| *children == 0).is_some() {}
    }
    Some(())
}
