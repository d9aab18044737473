//! Reads JSON Lines: one object a line, in any key order, with missing keys as nulls.

use std::collections::BTreeMap;
use std::io::{BufRead, BufReader, Read};

use arrow_array::RecordBatch;
use arrow_schema::SchemaRef;
use encoding_rs_io::DecodeReaderBytesBuilder;
use serde::Deserializer;
use serde::de::{MapAccess, Visitor};
use serde_json::Value;
use stagedex_core::{Error, ErrorKind, Result, Schema};

use super::json_values::{check_value, create_array};
use super::source::Source;
use super::{RawBatch, RawBatches, ValueError, format_location};
use crate::create_arrow_schema;

const MAX_LINE_BYTES: u64 = 16 << 20;
const BATCH_TEXT_BYTES: usize = 1 << 20;
const BATCH_VALUE_COUNT: usize = 1 << 16;

pub(super) struct JsonRow {
    pub index: u64,
    pub line_number: u64,
    pub entries: BTreeMap<String, Value>,
    text_bytes: usize,
}

impl JsonRow {
    pub fn locate_error(&self, column: Option<&str>, error: Error) -> Error {
        error.with_context(format_location(self.index, Some(self.line_number), column))
    }
}

pub(super) struct JsonRowReader {
    lines: BufReader<Box<dyn Read>>,
    line: Vec<u8>,
    line_count: u64,
    row_count: u64,
}

impl JsonRowReader {
    pub fn new(source: &Source) -> Self {
        // Honours and removes a byte order mark. The JSON parser validates UTF-8.
        let text = DecodeReaderBytesBuilder::new()
            .utf8_passthru(true)
            .strip_bom(true)
            .build(source.create_reader(0));
        Self {
            lines: BufReader::with_capacity(256 << 10, Box::new(text)),
            line: Vec::new(),
            line_count: 0,
            row_count: 0,
        }
    }

    pub fn read_row(&mut self) -> Result<Option<JsonRow>> {
        loop {
            self.line.clear();
            let mut lines = (&mut self.lines).take(MAX_LINE_BYTES + 1);
            if lines
                .read_until(b'\n', &mut self.line)
                .map_err(Error::internal)?
                == 0
            {
                return Ok(None);
            }
            self.line_count += 1;
            if !self.line.trim_ascii().is_empty() {
                return self.parse_line().map(Some);
            }
        }
    }

    fn parse_line(&mut self) -> Result<JsonRow> {
        let mut row = JsonRow {
            index: self.row_count,
            line_number: self.line_count,
            entries: BTreeMap::new(),
            text_bytes: self.line.len(),
        };
        self.row_count += 1;
        if self.line.len() as u64 > MAX_LINE_BYTES {
            let message = format!("the line is longer than the limit of {MAX_LINE_BYTES} bytes");
            return Err(row.locate_error(None, Error::new(ErrorKind::TooLarge, message)));
        }
        let mut parser = serde_json::Deserializer::from_slice(self.line.trim_ascii_end());
        let mut column = None;
        let visitor = RowVisitor {
            entries: &mut row.entries,
            column: &mut column,
        };
        match parser.deserialize_map(visitor).and_then(|()| parser.end()) {
            Ok(()) => Ok(row),
            Err(error) => {
                // The parser's own position is relative to this line.
                let text = error.to_string();
                let cause = text
                    .rsplit_once(" at line ")
                    .map_or(&*text, |(cause, _)| cause);
                let message = format!("invalid JSON Lines at byte {}: {cause}", error.column());
                Err(row.locate_error(column.as_deref(), Error::invalid_input(message)))
            }
        }
    }
}

/// Parses an object, and leaves in `column` the key whose value failed to parse.
struct RowVisitor<'a> {
    entries: &'a mut BTreeMap<String, Value>,
    column: &'a mut Option<String>,
}

impl<'de> Visitor<'de> for RowVisitor<'_> {
    type Value = ();

    fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str("one JSON object on each line")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<(), A::Error> {
        while let Some(name) = map.next_key::<String>()? {
            if self.entries.contains_key(self.column.insert(name)) {
                return Err(serde::de::Error::custom(
                    "the name occurs twice in the object",
                ));
            }
            let value = map.next_value()?;
            self.entries
                .extend(self.column.take().map(|name| (name, value)));
        }
        Ok(())
    }
}

pub(super) fn read_batches(source: &Source, schema: &Schema) -> Result<RawBatches> {
    let mut reader = JsonRowReader::new(source);
    let (schema, arrow_schema) = (schema.clone(), create_arrow_schema(schema)?);
    let batches = move || read_batch(&mut reader, &schema, &arrow_schema).transpose();
    Ok(Box::new(std::iter::from_fn(batches)))
}

fn read_batch(
    reader: &mut JsonRowReader,
    schema: &Schema,
    arrow_schema: &SchemaRef,
) -> Result<Option<RawBatch>> {
    let fields = arrow_schema.fields();
    let mut columns = vec![Vec::new(); fields.len()];
    let (mut rows, mut text_bytes) = (Vec::new(), 0);
    while text_bytes < BATCH_TEXT_BYTES && rows.len() * fields.len() < BATCH_VALUE_COUNT {
        let Some(mut row) = reader.read_row()? else {
            break;
        };
        for (field, values) in fields.iter().zip(&mut columns) {
            let value = row.entries.remove(field.name()).unwrap_or_default();
            let checked = check_value(&value, field.data_type());
            checked.map_err(|error| row.locate_error(Some(field.name()), error))?;
            values.push(value);
        }
        for unknown_name in row.entries.keys() {
            schema
                .find_column(unknown_name)
                .map_err(|error| row.locate_error(None, error))?;
        }
        text_bytes += row.text_bytes;
        rows.push(row);
    }
    if rows.is_empty() {
        return Ok(None);
    }
    let arrays = fields.iter().zip(&columns).map(|(field, values)| {
        let array = create_array(field, values).map_err(|ValueError { row, message }| {
            rows[row].locate_error(Some(field.name()), Error::invalid_input(message))
        })?;
        Ok((field.name(), array, true))
    });
    let arrays = arrays.collect::<Result<Vec<_>>>()?;
    Ok(Some(RawBatch {
        rows: RecordBatch::try_from_iter_with_nullable(arrays).map_err(Error::internal)?,
        line_numbers: rows.iter().map(|row| row.line_number).collect(),
    }))
}
