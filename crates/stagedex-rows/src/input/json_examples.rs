//! The names that the files of an export have together. Exports omit nulls from their objects, so the
//! first file may lack a column, or a field of a struct.

use std::mem::discriminant;

use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};
use stagedex_core::Result;

use super::descriptor::Input;
use super::json_inference::JsonType;
use super::json_lines::BATCH_VALUE_COUNT;
use super::json_numbers::RawEntries;
use super::line_chunks::{LineChunk, LineChunkReader, map_chunks};
use super::schema_checks::check_column_count;

/// No timestamp is longer, so any longer text may be replaced by another.
const MAX_TEXT_BYTES: usize = 80;

/// Has every column of some rows. One that holds objects has the value of the widest type of each of
/// their fields, and the others are null.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct ExampleRow(pub Map<String, Value>);

impl ExampleRow {
    pub(super) fn from_input(input: &Input) -> Result<Self> {
        let (mut reader, mut row) = (
            LineChunkReader::new(input, BATCH_VALUE_COUNT)?,
            Self::default(),
        );
        loop {
            let chunks = reader.read_group()?;
            if chunks.is_empty() {
                return Ok(row);
            }
            for other in map_chunks(&chunks, Self::from_chunk) {
                row.merge_row(other);
            }
            // An object that stands for a map has ever more names.
            check_column_count(row.0.values().map(count_names).sum::<usize>() + row.0.len())?;
        }
    }

    fn from_chunk(chunk: &LineChunk) -> Self {
        let mut row = Self::default();
        for (_, range) in &chunk.lines {
            let entries: RawEntries<'_> =
                serde_json::from_slice(&chunk.text[range.clone()]).unwrap_or_default();
            for (name, text) in entries {
                let (example, text) = (row.0.entry(name).or_insert(Value::Null), text.get());
                if text.trim_start_matches(['[', ' ']).starts_with('{') {
                    merge_value(example, serde_json::from_str(text).unwrap_or_default());
                }
            }
        }
        row
    }

    pub fn merge_row(&mut self, later: Self) {
        merge_entries(&mut self.0, later.0);
    }

    /// Returns the columns with objects to which `later` adds a field or its first value, with those alone.
    pub fn find_added_fields(&self, later: &Self) -> Self {
        let mut added = subtract_entries(&later.0, &self.0);
        added.retain(|_, value| !value.is_null());
        Self(added)
    }
}

fn count_names(value: &Value) -> usize {
    match value {
        Value::Object(entries) => entries.len() + entries.values().map(count_names).sum::<usize>(),
        Value::Array(items) => items.iter().map(count_names).sum(),
        _ => 0,
    }
}

fn merge_entries(example: &mut Map<String, Value>, entries: Map<String, Value>) {
    for (name, value) in entries {
        merge_value(example.entry(name).or_insert(Value::Null), value);
    }
}

/// Gives `example` what it lacks of `value`. A list keeps one item.
fn merge_value(example: &mut Value, value: Value) {
    if example.is_null() || has_wider_type(&value, example) {
        *example = match &value {
            Value::Object(_) => Map::new().into(),
            Value::Array(_) => vec![Value::Null].into(),
            Value::String(text) if text.len() > MAX_TEXT_BYTES => "text".into(),
            other => other.clone(),
        };
    }
    match (example, value) {
        (Value::Object(example), Value::Object(entries)) => merge_entries(example, entries),
        (Value::Array(example), Value::Array(items)) => {
            items
                .into_iter()
                .for_each(|item| merge_value(&mut example[0], item));
        }
        _ => {}
    }
}

/// Whether both are numbers or both are strings, and `value` needs a type that `example` does not.
fn has_wider_type(value: &Value, example: &Value) -> bool {
    if !(value.is_number() || value.is_string()) || discriminant(value) != discriminant(example) {
        return false;
    }
    let mut narrow = JsonType::default();
    _ = narrow.add_value(example, &mut 0);
    let mut wide = narrow.clone();
    wide.add_value(value, &mut 0).is_ok() && wide != narrow
}

fn subtract_entries(
    entries: &Map<String, Value>,
    known: &Map<String, Value>,
) -> Map<String, Value> {
    let subtract = |(name, value): (&String, &Value)| {
        let added = known
            .get(name)
            .map_or_else(|| Some(value.clone()), |it| subtract_value(value, it));
        Some((name.clone(), added?))
    };
    entries.iter().filter_map(subtract).collect()
}

fn subtract_value(value: &Value, known: &Value) -> Option<Value> {
    match (value, known) {
        (Value::Object(entries), Value::Object(known)) => Some(subtract_entries(entries, known))
            .filter(|it| !it.is_empty())
            .map(Value::Object),
        (Value::Array(items), Value::Array(known)) => {
            Some(vec![subtract_value(items.first()?, known.first()?)?].into())
        }
        _ => (known.is_null() && !value.is_null()).then(|| value.clone()),
    }
}
