//! Encodes rows as an Arrow IPC stream.

use std::collections::HashMap;
use std::sync::Arc;

use arrow_array::{
    Array, ArrayRef, Float64Array, Int64Array, RecordBatch, StringArray, UInt64Array,
};
use arrow_ipc::reader::StreamDecoder;
use arrow_ipc::writer::StreamWriter;
use arrow_schema::{ArrowError, DataType, Field, SchemaRef};
use arrow_select::interleave::interleave;
use bytes::Bytes;
use stagedex_core::{Error, ErrorKind, Key, Result, Schema, memory, split_by_bytes};
use stagedex_index::{Hit, get_arrow_type};
use stagedex_rows::replace_view_types;

use super::json::{count_json_bytes, write_json};
use super::rows::{ResponseRows, Summary, ValueField};
use crate::result_limit::count_key_bytes;

/// The key of the schema metadata that holds the other fields of the response, as JSON.
const METADATA_KEY: &str = "stagedex";
/// Arrow's encoder of metadata panics once its buffer doubles beyond 2 GiB.
const MAX_METADATA_BYTES: usize = 1 << 30;
/// The encoder holds the metadata in a buffer that has doubled, and in a message.
const METADATA_COPY_COUNT: u64 = 3;
const BATCH_ROW_COUNT: usize = 2048;
const BATCH_BYTES: u64 = 8 << 20;

/// Returns the `content` of [`super::EncodedRows`].
pub(super) fn encode_columns(names: &[String], arrays: Vec<ArrayRef>) -> Result<Bytes> {
    let write_stream = || {
        let mut columns = Vec::new();
        for (name, array) in names.iter().zip(arrays) {
            let array = arrow_cast::cast(&array, &replace_view_types(array.data_type()))?;
            columns.push((name, array));
        }
        let batch = RecordBatch::try_from_iter(columns)?;
        let buffer = Vec::with_capacity(batch.get_array_memory_size());
        let mut writer = StreamWriter::try_new(buffer, batch.schema_ref())?;
        writer.write(&batch)?;
        writer.into_inner()
    };
    let stream = write_stream().map_err(Error::internal)?;
    // A buffer that has doubled would keep its spare capacity resident until the response exists.
    Ok(if stream.capacity() - stream.len() > stream.len() / 8 {
        Bytes::copy_from_slice(&stream)
    } else {
        stream.into()
    })
}

pub(super) fn encode_response(
    schema: &Schema,
    summary: &Summary,
    rows: &ResponseRows<'_>,
) -> Result<Bytes> {
    let create_field = |name: &String| {
        let data_type = get_arrow_type(&schema.find_column(name)?.1.column_type)?;
        Ok(Field::new(name, replace_view_types(&data_type), true))
    };
    let key_field = (!schema.columns.is_empty()).then(|| create_field(&schema.key));
    let value_field = rows.value_field.map(|field| {
        let data_type = match field {
            ValueField::Distance => DataType::Float64,
            ValueField::Score => DataType::Float32,
        };
        Ok(Field::new(field.get_name(), data_type, true))
    });
    let fields = key_field
        .into_iter()
        .chain(value_field)
        .chain(rows.columns.iter().map(create_field));
    let fields = fields.collect::<Result<Vec<_>>>()?;
    let summary = encode_summary(summary)?;
    let summary_bytes = summary.len() as u64;
    let metadata = HashMap::from([(METADATA_KEY.to_owned(), summary)]);
    let schema = Arc::new(arrow_schema::Schema::new_with_metadata(fields, metadata));
    let (mut parts, mut size_bytes) = (Vec::new(), count_key_bytes(rows.hits));
    for part in rows.parts {
        // The arrays share `content`, apart from buffers that a peer's message has misaligned.
        let batch = StreamDecoder::new().decode(&mut part.content.clone().into());
        parts.extend(batch.map_err(Error::internal)?);
        size_bytes += part.content.len() as u64;
        memory::check_growth()?;
    }
    memory::try_grow(
        size_bytes + 2 * size_bytes.min(BATCH_BYTES) + METADATA_COPY_COUNT * summary_bytes,
    )?;
    write_batches(&schema, rows, &parts, &rows.locate_hits()?).map_err(Error::internal)
}

fn encode_summary(summary: &Summary) -> Result<String> {
    let length = count_json_bytes(summary);
    if length > MAX_METADATA_BYTES {
        let message = format!(
            "facets and highlights hold {length} bytes; the limit in Arrow is {MAX_METADATA_BYTES}"
        );
        return Err(Error::new(ErrorKind::TooLarge, message));
    }
    let mut text = memory::try_allocate(length)?;
    write_json(&mut text, summary);
    String::from_utf8(text).map_err(Error::internal)
}

fn write_batches(
    schema: &SchemaRef,
    rows: &ResponseRows<'_>,
    parts: &[RecordBatch],
    locations: &[(usize, usize)],
) -> Result<Bytes, ArrowError> {
    let mut row_sizes = Vec::from_iter(rows.hits.iter().map(|hit| 16 + count_key_bytes([hit])));
    for (row_bytes, &(index, _)) in row_sizes.iter_mut().zip(locations) {
        let part = &rows.parts[index];
        *row_bytes += part.content.len().div_ceil(part.addresses.len()) as u64;
    }
    let mut writer = StreamWriter::try_new(Vec::new(), schema)?;
    // The spare capacity is for the headers of the batches.
    let size_bytes = row_sizes.iter().sum::<u64>() as usize;
    writer.get_mut().reserve(size_bytes + size_bytes / 64);
    let batches = row_sizes
        .chunks(BATCH_ROW_COUNT)
        .flat_map(|sizes| split_by_bytes(sizes, BATCH_BYTES, |&row_bytes| row_bytes));
    let mut start = 0;
    for batch in batches {
        let hits = &rows.hits[start..start + batch.len()];
        let mut columns = vec![create_key_array(hits, schema.field(0).data_type())?];
        if rows.value_field.is_some() {
            let values = Float64Array::from_iter_values(hits.iter().map(|hit| hit.value));
            columns.push(arrow_cast::cast(&values, schema.field(1).data_type())?);
        }
        for index in 0..rows.columns.len() {
            let arrays: Vec<&dyn Array> = parts.iter().map(|part| &**part.column(index)).collect();
            columns.push(interleave(&arrays, &locations[start..start + hits.len()])?);
        }
        writer.write(&RecordBatch::try_new(schema.clone(), columns)?)?;
        start += hits.len();
    }
    Ok(writer.into_inner()?.into())
}

fn create_key_array(hits: &[Hit], key_type: &DataType) -> Result<ArrayRef, ArrowError> {
    let (mut signed, mut unsigned, mut texts) = (Vec::new(), Vec::new(), Vec::new());
    for hit in hits {
        match &hit.key {
            Key::Signed(key) => signed.push(*key),
            Key::Unsigned(key) => unsigned.push(*key),
            Key::Text(key) => texts.push(key.as_str()),
        }
    }
    let keys: ArrayRef = match key_type {
        _ if key_type.is_signed_integer() => Arc::new(Int64Array::from(signed)),
        _ if key_type.is_unsigned_integer() => Arc::new(UInt64Array::from(unsigned)),
        _ => Arc::new(StringArray::from(texts)),
    };
    arrow_cast::cast(&keys, key_type)
}
