//! The names that the files of an export have together. Exports omit nulls from their objects, so the
//! first file may lack a column, or a field of a struct.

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
/// For the parameters `example_row` and `column_names` together. A URL has at most 64 KiB.
const MAX_URL_BYTES: usize = 48 << 10;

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

    /// Removes the largest columns until the row fits into a URL beside `column_names`. The first input
    /// with values in such a column then decides its type.
    pub fn truncate_for_url(&mut self, column_names: &[String]) {
        let mut sizes = Vec::from_iter(self.0.iter().map(|(name, value)| {
            (
                count_url_bytes(&serde_json::json!({ name: value })),
                name.clone(),
            )
        }));
        sizes.sort();
        let mut total_bytes = count_url_bytes(&column_names.into());
        for (byte_count, name) in sizes {
            total_bytes += byte_count;
            if total_bytes > MAX_URL_BYTES {
                self.0.remove(&name);
            }
        }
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
    if let Some(wider) = find_wider_example(&value, example) {
        *example = wider;
    } else if example.is_null() {
        *example = match &value {
            Value::Object(_) => Map::new().into(),
            Value::Array(_) => vec![Value::Null].into(),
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

/// Returns a short value of the type that `value` and `example` need together, if `value` is a number or
/// a string and `example` alone has another type.
fn find_wider_example(value: &Value, example: &Value) -> Option<Value> {
    if !(value.is_number() || value.is_string()) {
        return None;
    }
    let mut narrow = JsonType::default();
    _ = narrow.add_value(example, &mut 0);
    let mut wide = narrow.clone();
    wide.add_value(value, &mut 0).ok()?;
    match (&wide, value) {
        _ if wide == narrow => None,
        // Neither `"NaN"` nor an integer is a float by itself.
        (
            JsonType::Number {
                has_float: true, ..
            },
            _,
        ) => Some(0.5.into()),
        (JsonType::Text(None), _) => Some("text".into()),
        (_, Value::String(text)) if text.len() > MAX_TEXT_BYTES => Some("text".into()),
        _ => Some(value.clone()),
    }
}

/// Returns an upper bound of the length of `value` as percent-encoded JSON.
fn count_url_bytes(value: &Value) -> usize {
    let get_length = |byte: u8| {
        if byte.is_ascii_alphanumeric() || byte == b'_' {
            1
        } else {
            3
        }
    };
    value.to_string().bytes().map(get_length).sum()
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
