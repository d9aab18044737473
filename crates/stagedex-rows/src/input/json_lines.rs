//! Reads JSON Lines: one object a line, in any key order, with missing keys as nulls.

use std::collections::BTreeMap;
use std::iter::{from_fn, once};
use std::sync::Arc;

use arrow_array::RecordBatch;
use arrow_schema::{DataType, SchemaRef};
use serde_json::Value;
use stagedex_core::{Error, ErrorKind, Result, Schema};

use super::batches::{MAX_BATCH_BYTES, RawBatch, RawBatches, check_row_size};
use super::csv::{FieldKind, JsonLineReader};
use super::descriptor::Input;
use super::format::InputFormat;
use super::json_numbers::{
    RawEntries, check_floats, has_exact_floats, has_float_lists, may_lose_digits, needs_text,
    parse_again, restore_numbers,
};
use super::json_parser::parse_object;
use super::json_values::{check_value, create_array};
use super::line_chunks::{LineChunk, MAX_LINE_BYTES, map_chunks};
use super::omissions::{Omissions, add_omitted_fields};
use super::value_errors::{ValueError, format_location};
use crate::array_size::measure_null;
use crate::column_type::get_entry_type;
use crate::create_arrow_schema;

pub(super) const BATCH_VALUE_COUNT: usize = 1 << 16;
/// A struct has a slot for each field, however few an object has. A chunk whose structs take more than
/// this is not decoded in parallel with others, but in several batches, one at a time.
const MAX_PARALLEL_STRUCT_BYTES: u64 = 1 << 20;
/// An error quotes this much of the line on each side of its position.
const EXCERPT_BYTES: usize = 12;

pub(super) struct JsonRow {
    pub index: u64,
    pub line_number: u64,
    pub entries: BTreeMap<String, Value>,
}

impl JsonRow {
    pub fn locate_error(&self, column: Option<&str>, error: Error) -> Error {
        error.with_context(format_location(self.index, Some(self.line_number), column))
    }
}

pub(super) fn parse_rows(chunk: &LineChunk) -> impl Iterator<Item = Result<JsonRow>> {
    parse_rows_from(chunk, 0)
}

fn parse_rows_from(chunk: &LineChunk, start: usize) -> impl Iterator<Item = Result<JsonRow>> {
    let lines = (chunk.first_row + start as u64..).zip(&chunk.lines[start..]);
    lines.map(|(index, (number, range))| parse_row(index, *number, &chunk.text[range.clone()]))
}

fn parse_row(index: u64, line_number: u64, line: &[u8]) -> Result<JsonRow> {
    let row = JsonRow {
        index,
        line_number,
        entries: BTreeMap::new(),
    };
    if line.len() as u64 > MAX_LINE_BYTES {
        let message = format!("the line is longer than the limit of {MAX_LINE_BYTES} bytes");
        return Err(row.locate_error(None, Error::new(ErrorKind::TooLarge, message)));
    }
    let mut column = None;
    match parse_object(line.trim_ascii_end(), &mut column) {
        Ok(entries) => Ok(JsonRow { entries, ..row }),
        Err(error) => {
            // The parser's own position is relative to this line.
            let text = error.to_string();
            let cause = text
                .rsplit_once(" at line ")
                .map_or(&*text, |(cause, _)| cause);
            let offset = error.column();
            let end = line.len().min(offset + EXCERPT_BYTES);
            let excerpt = String::from_utf8_lossy(&line[offset.saturating_sub(EXCERPT_BYTES)..end]);
            let message = format!("invalid JSON Lines at byte {offset}, near {excerpt:?}: {cause}");
            Err(row.locate_error(column.as_deref(), Error::invalid_input(message)))
        }
    }
}

pub(super) fn read_batches(input: &Input, schema: &Schema) -> Result<RawBatches> {
    let max_row_count = BATCH_VALUE_COUNT.div_ceil(schema.columns.len().max(1));
    let mut reader = JsonLineReader::open(input, max_row_count, |name| {
        Some(FieldKind::from_schema(schema, name))
    })?;
    reader.check_header(schema)?;
    let format = input.format;
    let (schema, arrow_schema) = (Arc::new(schema.clone()), create_arrow_schema(schema)?);
    let read_group = move || -> Option<Vec<RawBatches>> {
        let chunks = match reader.read_group() {
            Ok(chunks) if chunks.is_empty() => return None,
            Ok(chunks) => chunks,
            Err(error) => return Some(vec![Box::new(once(Err(error)))]),
        };
        let batches = map_chunks(&chunks, |chunk| {
            let rows = check_rows(
                chunk,
                0,
                MAX_PARALLEL_STRUCT_BYTES,
                &schema,
                &arrow_schema,
                format,
            )?;
            let is_small = rows.struct_bytes <= MAX_PARALLEL_STRUCT_BYTES;
            is_small
                .then(|| create_batch(rows, &arrow_schema))
                .transpose()
        });
        let complete = |(chunk, batch): (_, Result<_>)| match batch.transpose() {
            Some(batch) => Box::new(once(batch)) as RawBatches,
            None => split_chunk(chunk, schema.clone(), arrow_schema.clone(), format),
        };
        Some(chunks.into_iter().zip(batches).map(complete).collect())
    };
    Ok(Box::new(from_fn(read_group).flatten().flatten()))
}

/// Decodes `chunk` on demand, in batches of bounded size. The iterator ends after an error.
fn split_chunk(
    chunk: LineChunk,
    schema: Arc<Schema>,
    arrow_schema: SchemaRef,
    format: InputFormat,
) -> RawBatches {
    let mut start = 0;
    Box::new(from_fn(move || {
        (start < chunk.lines.len()).then(|| {
            let first = std::mem::replace(&mut start, chunk.lines.len());
            let checked = check_rows(
                &chunk,
                first,
                MAX_BATCH_BYTES / 2,
                &schema,
                &arrow_schema,
                format,
            )?;
            let batch = create_batch(checked, &arrow_schema)?;
            start = first + batch.rows.num_rows();
            Ok(batch)
        })
    }))
}

/// Returns the bytes of the slots that the structs in `value` have once they are decoded. Those of
/// `data_type` itself, which even a null has, are excluded.
fn measure_nested_structs(value: &Value, data_type: &DataType) -> u64 {
    let measure_items = |items: &mut dyn Iterator<Item = &Value>, item_type: &DataType| {
        if !item_type.is_nested() {
            return 0;
        }
        let slot_bytes = measure_null(item_type);
        let sizes = items.map(|item| slot_bytes + measure_nested_structs(item, item_type));
        sizes.sum()
    };
    match (value, data_type) {
        (Value::Array(items), DataType::List(item)) => {
            measure_items(&mut items.iter(), item.data_type())
        }
        (Value::Object(entries), DataType::Map(..)) => get_entry_type(data_type, "")
            .map_or(0, |item_type| {
                measure_items(&mut entries.values(), item_type)
            }),
        (Value::Object(entries), _) => entries
            .iter()
            .filter(|(_, value)| value.is_array() || value.is_object())
            .filter_map(|(name, value)| {
                Some(measure_nested_structs(
                    value,
                    get_entry_type(data_type, name)?,
                ))
            })
            .sum(),
        _ => 0,
    }
}

/// Parsed rows whose values fit their columns.
struct CheckedRows {
    /// Their entries have moved to `columns`.
    rows: Vec<JsonRow>,
    columns: Vec<Vec<Value>>,
    omitted_flags: Vec<Vec<bool>>,
    struct_bytes: u64,
}

/// Parses the lines of `chunk` from `start` on, up to the one that exceeds `max_struct_bytes`.
fn check_rows(
    chunk: &LineChunk,
    start: usize,
    max_struct_bytes: u64,
    schema: &Schema,
    arrow_schema: &SchemaRef,
    format: InputFormat,
) -> Result<CheckedRows> {
    let fields = arrow_schema.fields();
    let have_floats = Vec::from_iter(fields.iter().map(|it| has_exact_floats(it.data_type())));
    let has_floats = have_floats.contains(&true);
    let has_lists = fields.iter().any(|it| has_float_lists(it.data_type()));
    let mut columns = vec![Vec::new(); fields.len()];
    let mut omitted_flags = vec![Vec::new(); fields.len()];
    let types = fields.iter().map(|field| field.data_type());
    let structs = types.filter(|data_type| matches!(data_type, DataType::Struct(_)));
    let column_struct_bytes: u64 = structs.map(measure_null).sum();
    let (mut rows, mut struct_bytes) = (Vec::new(), 0);
    for (row, (_, range)) in parse_rows_from(chunk, start).zip(&chunk.lines[start..]) {
        let (mut row, mut row_bytes) = (row?, column_struct_bytes);
        let mut raw_entries: Option<RawEntries<'_>> = None;
        let line = chunk.text[range.clone()].trim_ascii_end();
        let is_suspect = has_floats && may_lose_digits(line, has_lists, format);
        let outputs = columns.iter_mut().zip(&mut omitted_flags);
        for ((field, &has_floats), (values, is_omitted)) in
            fields.iter().zip(&have_floats).zip(outputs)
        {
            let value = row.entries.remove(field.name());
            is_omitted.push(value.is_none());
            let mut value = value.unwrap_or_default();
            let locate_error = |error| row.locate_error(Some(field.name()), error);
            let needs_check = is_suspect && has_floats && !value.is_null();
            if needs_check || needs_text(&value, field.data_type()) {
                let raw_entries = match &raw_entries {
                    Some(entries) => entries,
                    None => raw_entries.insert(parse_again(line)?),
                };
                let raw = raw_entries[field.name()];
                if needs_check {
                    check_floats(&value, raw, field.data_type(), format).map_err(locate_error)?;
                }
                restore_numbers(&mut value, raw, field.data_type()).map_err(locate_error)?;
            }
            check_value(&value, field.data_type()).map_err(locate_error)?;
            row_bytes += measure_nested_structs(&value, field.data_type());
            values.push(value);
        }
        for unknown_name in row.entries.keys() {
            schema
                .find_column(unknown_name)
                .map_err(|error| row.locate_error(None, error))?;
        }
        check_row_size(row_bytes).map_err(|error| row.locate_error(None, error))?;
        rows.push(row);
        struct_bytes += row_bytes;
        if struct_bytes > max_struct_bytes {
            break;
        }
    }
    Ok(CheckedRows {
        rows,
        columns,
        omitted_flags,
        struct_bytes,
    })
}

fn create_batch(checked: CheckedRows, arrow_schema: &SchemaRef) -> Result<RawBatch> {
    let CheckedRows {
        rows,
        columns,
        omitted_flags,
        ..
    } = checked;
    let fields = arrow_schema.fields();
    let arrays = fields.iter().zip(&columns).map(|(field, values)| {
        let array =
            create_array(field.data_type(), values).map_err(|ValueError { row, message }| {
                rows[row].locate_error(Some(field.name()), Error::invalid_input(message))
            })?;
        Ok((field.name(), array, true))
    });
    let arrays = arrays.collect::<Result<Vec<_>>>()?;
    let mut omissions = Omissions::new();
    for ((field, values), is_omitted) in fields.iter().zip(&columns).zip(omitted_flags) {
        let path = vec![field.name().clone()];
        add_omitted_fields(&mut omissions, &path, field.data_type(), &mut values.iter());
        omissions.insert(path, is_omitted.into());
    }
    Ok(RawBatch {
        omissions,
        rows: RecordBatch::try_from_iter_with_nullable(arrays).map_err(Error::internal)?,
        row_indexes: Vec::new(),
        line_numbers: rows.iter().map(|row| row.line_number).collect(),
    })
}
