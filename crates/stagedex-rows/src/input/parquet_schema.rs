//! Reads the schema of a Parquet file after checking its size and depth.
//!
//! The `parquet` crate builds the schema tree recursively, so a deep one would overflow the stack,
//! which aborts the process. The footer lists the tree flat, in Thrift's compact protocol.

use parquet::errors::{ParquetError, Result};
use parquet::file::FOOTER_SIZE;
use parquet::file::metadata::{FooterTail, ParquetMetaDataReader};
use parquet::schema::types::SchemaDescPtr;

use super::source::Source;
use super::thrift_cursor::{I32_TYPE, LIST_TYPE, ThriftCursor};
use crate::column_type::MAX_NESTING_DEPTH;

/// A list or a map takes two levels of a Parquet schema.
const MAX_SCHEMA_DEPTH: usize = 2 * MAX_NESTING_DEPTH + 2;
const MAX_ELEMENT_COUNT: u64 = 16_384;
const MAX_FOOTER_BYTES: usize = 256 << 20;

const VERSION_FIELD: u64 = 1;
const SCHEMA_FIELD: u64 = 2;
const CHILD_COUNT_FIELD: u64 = 5;

pub(super) fn read_schema(source: &Source) -> Result<SchemaDescPtr> {
    let tail_offset = source.len().saturating_sub(FOOTER_SIZE as u64);
    let tail = FooterTail::try_from(&source.read_bytes(tail_offset, FOOTER_SIZE)?[..])?;
    let length = tail.metadata_length();
    if length > MAX_FOOTER_BYTES {
        let message = format!("its footer has {length} bytes; the limit is {MAX_FOOTER_BYTES}");
        return Err(ParquetError::General(message));
    }
    let footer = source.read_bytes(tail_offset.saturating_sub(length as u64), length)?;
    let mut cursor = ThriftCursor(&footer);
    skip_schema(&mut cursor).ok_or_else(|| {
        ParquetError::General(format!(
            "its schema is corrupt, has more than {MAX_ELEMENT_COUNT} elements, \
             or is nested more than {MAX_NESTING_DEPTH} levels deep"
        ))
    })?;
    ParquetMetaDataReader::decode_schema(&footer[..length - cursor.0.len()])
}

/// Skips the start of `FileMetaData`, up to the end of its list of schema elements.
fn skip_schema(cursor: &mut ThriftCursor<'_>) -> Option<()> {
    (cursor.read_field_header(0)? == (VERSION_FIELD, I32_TYPE)).then_some(())?;
    cursor.read_varint()?;
    (cursor.read_field_header(VERSION_FIELD)? == (SCHEMA_FIELD, LIST_TYPE)).then_some(())?;
    let element_count = match cursor.read_byte()? >> 4 {
        15 => cursor
            .read_varint()
            .filter(|count| *count <= MAX_ELEMENT_COUNT)?,
        count => count.into(),
    };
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
