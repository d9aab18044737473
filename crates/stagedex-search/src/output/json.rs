//! Encodes rows as JSON.

use arrow_array::ArrayRef;
use bytes::Bytes;
use serde::Serialize;
use serde_json::value::RawValue;
use stagedex_core::{Error, Key, Result, memory};
use stagedex_index::Hit;
use stagedex_rows::{JsonColumn, count_escaped_bytes};

use super::rows::{ResponseRows, ValueField};
use crate::api::QueryResponse;
use crate::result_limit::count_key_bytes;

impl QueryResponse {
    /// Returns the body of the response. [`reserve_body`] has reserved its memory.
    pub fn encode_json(mut self) -> Bytes {
        if self.facets.is_some() || self.highlights.is_some() {
            let mut body = Vec::with_capacity(count_json_bytes(&self));
            write_json(&mut body, &self);
            return body.into();
        }
        // The other fields are written around the rows, in their buffer, which saves a copy of those.
        let rows = std::mem::take(&mut self.rows);
        let summary = serde_json::to_string(&self).expect("a response has a JSON form");
        // No earlier field is null, and quotes within strings are escaped.
        let (prefix, suffix) = summary
            .split_once(r#""rows":null"#)
            .expect("the default of `rows` is null");
        let mut body = String::from(Box::<str>::from(rows));
        body.reserve_exact(summary.len());
        body.insert_str(0, &format!(r#"{prefix}"rows":"#));
        body.push_str(suffix);
        body.into()
    }
}

/// Reserves what [`QueryResponse::encode_json`] allocates beyond `freed_bytes`.
pub(super) fn reserve_body(response: &QueryResponse, freed_bytes: usize) -> Result<()> {
    if response.facets.is_none() && response.highlights.is_none() {
        return Ok(());
    }
    memory::try_grow(count_json_bytes(response).saturating_sub(freed_bytes) as u64)
}

/// Returns the length of the JSON text of `value`.
pub(super) fn count_json_bytes(value: &impl Serialize) -> usize {
    struct ByteCounter(usize);

    impl std::io::Write for ByteCounter {
        fn write(&mut self, bytes: &[u8]) -> std::io::Result<usize> {
            self.0 += bytes.len();
            Ok(bytes.len())
        }

        fn flush(&mut self) -> std::io::Result<()> {
            Ok(())
        }
    }

    let mut counter = ByteCounter(0);
    serde_json::to_writer(&mut counter, value).expect("a response has a JSON form");
    counter.0
}

/// Returns the `content` and the `offsets` of [`super::EncodedRows`].
pub(super) fn encode_fields(
    names: &[String],
    arrays: &[ArrayRef],
    row_count: usize,
) -> Result<(Bytes, Vec<usize>)> {
    let (mut columns, mut length) = (Vec::new(), 0);
    for (name, array) in names.iter().zip(arrays) {
        let (label, column) = (format_label(b',', name), JsonColumn::encode(array)?);
        length += row_count * label.len() + column.count_bytes();
        columns.push((label, column));
    }
    let (mut text, mut offsets) = (memory::try_allocate(length)?, vec![0]);
    for row in 0..row_count {
        for (label, column) in &columns {
            text.extend_from_slice(label);
            text.extend_from_slice(column.get_text(row));
        }
        offsets.push(text.len());
    }
    Ok((text.into(), offsets))
}

/// Returns an array with one object for each hit.
pub(super) fn encode_objects(key_name: &str, rows: &ResponseRows<'_>) -> Result<Box<RawValue>> {
    let key_label = format_label(b'{', key_name);
    let value_label = rows
        .value_field
        .map(|field| (field, format_label(b',', field.get_name())));
    let column_bytes: usize = rows.parts.iter().map(|part| part.content.len()).sum();
    let key_bytes = (count_key_bytes(rows.hits) + count_escape_bytes(rows.hits)) as usize;
    let capacity = column_bytes + key_bytes + (64 + key_label.len()) * rows.hits.len();
    memory::try_grow(capacity as u64)?;
    let mut text = Vec::with_capacity(capacity);
    let mut locations = rows.locate_hits()?.into_iter();
    text.push(b'[');
    for hit in rows.hits {
        text.extend_from_slice(&key_label);
        match &hit.key {
            Key::Signed(key) => write_json(&mut text, key),
            Key::Unsigned(key) => write_json(&mut text, key),
            Key::Text(key) => write_json(&mut text, key),
        }
        if let Some((field, label)) = &value_label {
            text.extend_from_slice(label);
            match field {
                ValueField::Distance => write_json(&mut text, &hit.value),
                ValueField::Score => write_json(&mut text, &(hit.value as f32)),
            }
        }
        if let Some((index, row)) = locations.next() {
            let part = &rows.parts[index];
            text.extend_from_slice(&part.content[part.offsets[row]..part.offsets[row + 1]]);
        }
        text.extend_from_slice(b"},");
    }
    text.pop_if(|byte| *byte == b',');
    text.push(b']');
    RawValue::from_string(String::from_utf8(text).map_err(Error::internal)?)
        .map_err(Error::internal)
}

/// Returns the number of bytes that escape sequences add to the keys of `hits`.
fn count_escape_bytes(hits: &[Hit]) -> u64 {
    let sizes = hits.iter().map(|hit| match &hit.key {
        Key::Text(key) => (count_escaped_bytes(key) - key.len()) as u64,
        Key::Signed(_) | Key::Unsigned(_) => 0,
    });
    sizes.sum()
}

pub(crate) fn write_json(output: &mut Vec<u8>, value: &(impl Serialize + ?Sized)) {
    serde_json::to_writer(output, value).expect("the value has a JSON form");
}

/// Returns `"NAME":` after the character `prefix`.
fn format_label(prefix: u8, name: &str) -> Vec<u8> {
    let mut label = vec![prefix];
    write_json(&mut label, name);
    label.push(b':');
    label
}
