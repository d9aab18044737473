//! Encodes rows as JSON.

use arrow_array::ArrayRef;
use bytes::Bytes;
use serde::Serialize;
use serde_json::value::RawValue;
use stagedex_core::{Error, Key, Result, memory};
use stagedex_index::Hit;
use stagedex_rows::JsonColumn;

use super::rows::{ResponseRows, ValueField};
use crate::result_limit::count_key_bytes;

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
    let (mut text, mut offsets) = (Vec::with_capacity(length), vec![0]);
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
    let count_added_bytes = |byte| match byte {
        b'"' | b'\\' | b'\x08' | b'\t' | b'\n' | b'\x0c' | b'\r' => 1,
        0..0x20 => 5,
        _ => 0,
    };
    let sizes = hits.iter().map(|hit| match &hit.key {
        Key::Text(key) => key.bytes().map(count_added_bytes).sum::<u64>(),
        Key::Signed(_) | Key::Unsigned(_) => 0,
    });
    sizes.sum()
}

fn write_json(output: &mut Vec<u8>, value: &(impl Serialize + ?Sized)) {
    serde_json::to_writer(output, value).expect("numbers and strings have a JSON form");
}

/// Returns `"NAME":` after the character `prefix`.
fn format_label(prefix: u8, name: &str) -> Vec<u8> {
    let mut label = vec![prefix];
    write_json(&mut label, name);
    label.push(b':');
    label
}
