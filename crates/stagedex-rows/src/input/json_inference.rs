//! Derives a schema from every line of a JSON Lines input.
//!
//! The key column comes first and the others follow by name, whatever the order of keys. The
//! columns of CSV have the order of its header.

use std::collections::BTreeMap;

use arrow_schema::{DataType, Field};
use serde_json::Value;
use stagedex_core::{ColumnType, Error, Result, Schema, VectorElementType};

use super::csv::{FieldKind, JsonLineReader};
use super::descriptor::Input;
use super::embeddings::{ListSample, create_vector_type};
use super::json_lines::{BATCH_VALUE_COUNT, parse_rows};
use super::json_times::TimeParts;
use super::line_chunks::{LineChunk, map_chunks};
use super::schema_checks::{check_column_count, create_schema};
use super::schema_inference::{create_column_type, has_wider_type};
use super::text_values::is_non_finite_word;
use super::value_errors::report_unexpected;

/// What the values seen so far have in common.
#[derive(Clone, Default, PartialEq)]
pub(super) enum JsonType {
    #[default]
    Null,
    Boolean,
    Number {
        has_float: bool,
        needs_unsigned: bool,
    },
    /// Only strings such as `"NaN"`, which are floats beside a number, and otherwise text.
    NonFinite(Option<TimeParts>),
    /// `None` if a string is ordinary text.
    Text(Option<TimeParts>),
    List(Box<JsonType>),
    Object(BTreeMap<String, JsonType>),
}

impl JsonType {
    /// `field_count` counts the columns and nested fields of the whole schema.
    pub fn add_value(&mut self, value: &Value, field_count: &mut usize) -> Result<()> {
        if let Self::Null = self {
            *self = match value {
                Value::Null => Self::Null,
                Value::Bool(_) => Self::Boolean,
                Value::Number(_) => Self::Number {
                    has_float: false,

                    needs_unsigned: false,
                },
                Value::String(text) if is_non_finite_word(text) => {
                    Self::NonFinite(Some(TimeParts::default()))
                }
                Value::String(_) => Self::Text(Some(TimeParts::default())),
                Value::Array(_) => Self::List(Box::default()),
                Value::Object(_) => Self::Object(BTreeMap::new()),
            };
        }
        match (&*self, value) {
            (Self::NonFinite(_), Value::Number(_)) => {
                *self = Self::Number {
                    has_float: true,
                    needs_unsigned: false,
                };
            }
            (Self::NonFinite(parts), Value::String(text)) if !is_non_finite_word(text) => {
                *self = Self::Text(*parts);
            }
            _ => {}
        }
        match (self, value) {
            (_, Value::Null) | (Self::Boolean, Value::Bool(_)) => {}
            (Self::Number { has_float, .. }, Value::String(text)) if is_non_finite_word(text) => {
                *has_float = true;
            }
            (Self::Text(parts) | Self::NonFinite(parts), Value::String(text)) => {
                *parts = parts.and_then(|parts| parts.add_text(text));
            }
            (
                Self::Number {
                    has_float,
                    needs_unsigned,
                },
                Value::Number(number),
            ) => {
                *has_float |= number.is_f64();
                *needs_unsigned |= number.is_u64() && !number.is_i64();
            }
            (Self::List(item), Value::Array(items)) => {
                items
                    .iter()
                    .try_for_each(|value| item.add_value(value, field_count))?;
            }
            (Self::Object(fields), Value::Object(entries)) => {
                for (name, value) in entries {
                    add_entry(fields, name, value, field_count)?;
                }
            }
            (earlier, _) => {
                let expected = format!("{}, as in earlier values", earlier.get_description());
                return Err(report_unexpected(value, &expected));
            }
        }
        Ok(())
    }

    /// Whether every value is null, an empty list, an empty string or a date.
    pub fn is_untyped(&self) -> bool {
        match self {
            Self::Text(Some(parts)) => !(parts.has_time || parts.has_placeholder),
            Self::List(item) => **item == Self::Null,
            other => *other == Self::Null,
        }
    }

    fn check_empty_texts(&self, name: &str) -> Result<()> {
        match self {
            Self::Text(Some(parts)) => parts.check_empty_text(name),
            Self::List(item) => item.check_empty_texts(name),
            Self::Object(fields) => fields
                .values()
                .try_for_each(|field| field.check_empty_texts(name)),
            _ => Ok(()),
        }
    }

    fn get_description(&self) -> &'static str {
        match self {
            Self::Null => "null",
            Self::Boolean => "a boolean",
            Self::Number { .. } => "a number",
            Self::Text(_) | Self::NonFinite(_) => "a string",
            Self::List(_) => "an array",
            Self::Object(_) => "an object",
        }
    }

    fn get_arrow_type(&self) -> DataType {
        match self {
            Self::Null => DataType::Null,
            Self::Boolean => DataType::Boolean,
            Self::Number {
                has_float: true, ..
            } => DataType::Float64,
            Self::Number {
                needs_unsigned: true,
                ..
            } => DataType::UInt64,
            Self::Number { .. } => DataType::Int64,
            Self::NonFinite(_) => DataType::Utf8View,
            Self::Text(parts) => parts.map_or(DataType::Utf8View, TimeParts::get_arrow_type),
            Self::List(item) => DataType::new_list(item.get_arrow_type(), true),
            Self::Object(fields) => {
                let fields = fields.iter();
                DataType::Struct(
                    fields
                        .map(|(name, t)| Field::new(name, t.get_arrow_type(), true))
                        .collect(),
                )
            }
        }
    }

    pub fn get_column_type(
        &self,
        name: &str,
        is_key: bool,
        sample: Option<&ListSample>,
    ) -> Result<ColumnType> {
        let dimension = sample.and_then(|sample| sample.find_dimension(name, false));
        if let (Self::List(item), Some(dimension)) = (self, dimension)
            && matches!(**item, Self::Number { .. })
        {
            return create_vector_type(dimension, VectorElementType::Float32)
                .map_err(|error| error.with_context(format!("column {name:?}")));
        }
        match self {
            Self::Text(_) if is_key => Ok(ColumnType::Text),
            // A key such as 7.0 is an integer; decoding reports the row of any other float.
            Self::Number {
                has_float: true, ..
            } if is_key => create_column_type(name, &DataType::Int64),
            _ => {
                self.check_empty_texts(name)?;
                create_column_type(name, &self.get_arrow_type())
            }
        }
    }
}

fn add_entry(
    fields: &mut BTreeMap<String, JsonType>,
    name: &str,
    value: &Value,
    field_count: &mut usize,
) -> Result<()> {
    if let Some(field) = fields.get_mut(name) {
        return field.add_value(value, field_count);
    }
    *field_count += 1;
    check_column_count(*field_count)?;
    fields
        .entry(name.into())
        .or_default()
        .add_value(value, field_count)
}

/// The columns of the rows so far.
#[derive(Clone, Default, PartialEq)]
struct Columns {
    fields: BTreeMap<String, JsonType>,
    field_count: usize,
    /// For each column of arrays.
    samples: BTreeMap<String, ListSample>,
}

impl Columns {
    fn add_chunk(&mut self, chunk: &LineChunk, key: &str) -> Result<()> {
        for row in parse_rows(chunk) {
            let row = row?;
            if row.entries.get(key).is_none_or(Value::is_null) {
                let error = Error::invalid_input("the key is null or missing");
                return Err(row.locate_error(Some(key), error));
            }
            for (name, value) in &row.entries {
                let added = add_entry(&mut self.fields, name, value, &mut self.field_count);
                added.map_err(|error| row.locate_error(Some(name), error))?;
                if let Value::Array(items) = value
                    && self
                        .samples
                        .get(name)
                        .is_none_or(|sample| sample.needs_lists(name, false))
                {
                    let sample = self.samples.entry(name.clone()).or_default();
                    sample.add_list(items.iter().map(Value::as_f64));
                }
            }
        }
        Ok(())
    }

    /// Returns whether adding `chunk` would neither fail nor change a type, now or after any others.
    fn covers_chunk(&self, chunk: &LineChunk, key: &str) -> bool {
        let mut columns = self.clone();
        !self.fields.is_empty() && columns.add_chunk(chunk, key).is_ok() && columns == *self
    }
}

pub(super) fn infer_schema(input: &Input, key: &str) -> Result<Option<Schema>> {
    let is_string = |name: &str| input.string_column_names.iter().any(|it| it == name);
    let get_kind = |name: &str| is_string(name).then_some(FieldKind::Text);
    let mut reader = JsonLineReader::open_with_key(input, BATCH_VALUE_COUNT, Some(key), get_kind)?;
    let mut columns = Columns::default();
    loop {
        let chunks = reader.read_group()?;
        if chunks.is_empty() {
            break;
        }
        // Few chunks change a type. Those are parsed again, in order.
        let are_covered = map_chunks(&chunks, |chunk| columns.covers_chunk(chunk, key));
        for (chunk, _) in chunks
            .iter()
            .zip(are_covered)
            .filter(|(_, is_covered)| !is_covered)
        {
            columns.add_chunk(chunk, key)?;
        }
    }
    let mut fields = columns.fields;
    let Some(key_field) = fields.remove_entry(key) else {
        return Ok(None);
    };
    for name in input.column_names.iter().filter(|name| *name != key) {
        fields.entry(name.clone()).or_default();
    }
    for (name, value) in input.example_row.0.iter().filter(|(name, _)| *name != key) {
        add_entry(&mut fields, name, value, &mut columns.field_count)
            .map_err(|error| error.with_context(format!("example_row, column {name:?}")))?;
    }
    let mut fields: Vec<_> = [key_field].into_iter().chain(fields).collect();
    fields.sort_by_key(|(name, _)| reader.find_header_index(name).unwrap_or(usize::MAX));
    let types = fields.iter().map(|(name, json_type)| {
        if is_string(name) && matches!(json_type, JsonType::Text(_)) {
            return Ok((name.clone(), ColumnType::Text));
        }
        let column_type =
            json_type.get_column_type(name, name == key, columns.samples.get(name))?;
        Ok((name.clone(), column_type))
    });
    let mut schema = create_schema(types.collect::<Result<_>>()?, key)?;
    for (column, (name, json_type)) in schema.columns.iter_mut().zip(&fields) {
        column.can_widen =
            name != key && (json_type.is_untyped() || has_wider_type(&column.column_type)?);
    }
    Ok(Some(schema))
}
