//! Recovers, from a line's text, the numbers that the JSON parser may have rounded to `f64`.
//!
//! Vectors, short floats and 64-bit integers need no text, so a line with only those is parsed once.

use std::collections::BTreeMap;

use arrow_schema::{DataType, TimeUnit};
use bigdecimal::{BigDecimal, ToPrimitive};
use serde::Deserialize;
use serde_json::value::RawValue;
use serde_json::{Number, Value};
use stagedex_core::{Error, Result};

use super::format::InputFormat;
use super::number_text::{is_float, keeps_float_digits, list_significant_digits};
use super::precision::{count_nanosecond_digits, get_decimal_scale, parse_decimal};
use super::value_errors::report_unexpected;
use crate::column_type::{get_entry_type, is_instant_type};
use crate::leaves::list_child_types;

/// Every integer below it is an `f64`.
pub(super) const MAX_EXACT_INTEGER: f64 = (1u64 << f64::MANTISSA_DIGITS) as f64;

/// The digits that identify every `f64`.
const ROUND_TRIP_DIGIT_COUNT: usize = 17;

pub(super) type RawEntries<'a> = BTreeMap<String, &'a RawValue>;

/// Whether `value` has a number whose rounding would matter in a column of `data_type`.
pub(super) fn needs_text(value: &Value, data_type: &DataType) -> bool {
    match (value, data_type) {
        (Value::Number(number), DataType::Float32 | DataType::Float64) => is_large(number),
        // `check_value` refuses every number for a date, a timestamp or a duration.
        (Value::Number(_), _) if is_instant_type(data_type) => false,
        (Value::Number(_), DataType::Duration(_)) => false,
        (Value::Number(number), _) => number.is_f64() && is_exact_type(data_type),
        (Value::Array(items), DataType::List(item)) => items
            .iter()
            .any(|value| needs_text(value, item.data_type())),
        // Integers beyond 64 bits look like floats, so a list of them would pass for a vector.
        (Value::Array(items), DataType::FixedSizeList(..)) => {
            let first_float = items.iter().find(|item| item.is_f64());
            first_float.and_then(Value::as_number).is_some_and(is_large)
        }
        (Value::Object(entries), _) => entries.iter().any(|(name, value)| {
            get_entry_type(data_type, name).is_some_and(|entry| needs_text(value, entry))
        }),
        _ => false,
    }
}

fn is_large(number: &Number) -> bool {
    number
        .as_f64()
        .is_some_and(|float| float.abs() >= MAX_EXACT_INTEGER)
}

fn is_exact_type(data_type: &DataType) -> bool {
    data_type.is_temporal() || (data_type.is_numeric() && !data_type.is_floating())
}

/// Parses text that is known to be valid.
pub(super) fn parse_again<'a, T: Deserialize<'a>>(text: &'a [u8]) -> Result<T> {
    serde_json::from_slice(text).map_err(Error::internal)
}

/// Replaces each part of `value` that [`needs_text`] by what `raw`, its text, says. Fails if
/// a column of `data_type` cannot hold that.
pub(super) fn restore_numbers(
    value: &mut Value,
    raw: &RawValue,
    data_type: &DataType,
) -> Result<()> {
    if !needs_text(value, data_type) {
        return Ok(());
    }
    let text = raw.get();
    match value {
        Value::Array(items) => {
            let item_type = match data_type {
                DataType::List(item) => item.data_type(),
                _ => &DataType::Float64,
            };
            let raw_items: Vec<&RawValue> = parse_again(text.as_bytes())?;
            items
                .iter_mut()
                .zip(raw_items)
                .try_for_each(|(item, raw)| restore_numbers(item, raw, item_type))
        }
        Value::Object(entries) => {
            let raw_entries: RawEntries<'_> = parse_again(text.as_bytes())?;
            entries.iter_mut().try_for_each(|(name, value)| {
                let Some(entry_type) = get_entry_type(data_type, name) else {
                    return Ok(());
                };
                restore_numbers(value, raw_entries[name], entry_type)
            })
        }
        _ => {
            let (exact, expected) = match data_type {
                DataType::Float32 | DataType::Float64 => (
                    keeps_integer(text, value).then(|| value.clone()),
                    format!(
                        "an integer that {} holds exactly; write it as a string",
                        data_type.to_string().to_lowercase()
                    ),
                ),
                _ => (
                    parse_exact_number(text, data_type),
                    format!("a value of type {data_type}"),
                ),
            };
            *value = exact.ok_or_else(|| report_unexpected(&text, &expected))?;
            Ok(())
        }
    }
}

/// Whether `data_type` has floats other than the elements of a vector, which are rounded by design.
pub(super) fn has_exact_floats(data_type: &DataType) -> bool {
    !matches!(data_type, DataType::FixedSizeList(..))
        && (data_type.is_floating() || list_child_types(data_type).any(has_exact_floats))
}

/// Whether a list within `data_type` has such floats.
pub(super) fn has_float_lists(data_type: &DataType) -> bool {
    match data_type {
        DataType::List(_) => has_exact_floats(data_type),
        _ => list_child_types(data_type).any(has_float_lists),
    }
}

/// Whether `line` may have a number that [`check_floats`] refuses. It looks at what follows each colon,
/// and with `has_lists` also at the items of arrays.
pub(super) fn may_lose_digits(line: &[u8], has_lists: bool, format: InputFormat) -> bool {
    let loses_digits = |separator: usize| {
        let rest = line[separator + 1..].trim_ascii_start();
        let is_other = |byte| !matches!(byte, b'0'..=b'9' | b'.' | b'-' | b'+' | b'e' | b'E');
        let length = rest
            .iter()
            .copied()
            .position(is_other)
            .unwrap_or(rest.len());
        length >= "1e-400".len()
            && std::str::from_utf8(&rest[..length]).is_ok_and(|text| !is_exact_float(text, format))
    };
    let is_separator = |byte: u8| byte == b':' || (has_lists && matches!(byte, b',' | b'['));
    let mut bytes = line.iter().enumerate();
    bytes.any(|(index, &byte)| is_separator(byte) && loses_digits(index))
}

/// Integers are left to [`keeps_integer`].
fn is_exact_float(text: &str, format: InputFormat) -> bool {
    // Common writers of JSON, such as Grisu2, give a float 17 digits that are not the nearest.
    let is_printed_float = || {
        format == InputFormat::JsonLines
            && list_significant_digits(text).count() == ROUND_TRIP_DIGIT_COUNT
            && text.parse().is_ok_and(f64::is_normal)
    };
    !is_float(text) || is_printed_float() || keeps_float_digits(text)
}

/// Fails if `value`, whose text is `raw`, has lost digits of a number for a float of `data_type`.
pub(super) fn check_floats(
    value: &Value,
    raw: &RawValue,
    data_type: &DataType,
    format: InputFormat,
) -> Result<()> {
    let text = raw.get();
    match (value, data_type) {
        (Value::Array(items), DataType::List(item)) => {
            let raw_items: Vec<&RawValue> = parse_again(text.as_bytes())?;
            let mut pairs = items.iter().zip(raw_items);
            pairs.try_for_each(|(value, raw)| check_floats(value, raw, item.data_type(), format))
        }
        (Value::Object(entries), _) => {
            let raw_entries: RawEntries<'_> = parse_again(text.as_bytes())?;
            entries.iter().try_for_each(|(name, value)| {
                get_entry_type(data_type, name).map_or(Ok(()), |entry_type| {
                    check_floats(value, raw_entries[name], entry_type, format)
                })
            })
        }
        (Value::Number(_), _) if data_type.is_floating() && !is_exact_float(text, format) => {
            let expected = format!(
                "a number whose digits {data_type} keeps; round it, or create the table with a \
                 schema that declares a decimal or a string"
            );
            Err(report_unexpected(&text, &expected))
        }
        _ => Ok(()),
    }
}

/// Parses a duration as results spell it, `PT1.5S`, `-PT2S` or `P0D`, into a number of `unit`.
pub(super) fn parse_duration(text: &str, unit: TimeUnit) -> Option<BigDecimal> {
    let scale = 9 - count_nanosecond_digits(unit);
    let (sign, text) = text.strip_prefix('-').map_or((1, text), |rest| (-1, rest));
    let seconds = match text {
        "P0D" => "0",
        _ => text.strip_prefix("PT")?.strip_suffix('S')?,
    };
    let is_plain = seconds
        .bytes()
        .all(|byte| byte.is_ascii_digit() || byte == b'.');
    let seconds = parse_decimal(seconds, scale as i8).filter(|_| is_plain)?;
    Some(seconds * (sign * 10i64.pow(scale)))
}

/// Returns a decimal as a string, and any other number as a 64-bit integer.
fn parse_exact_number(text: &str, data_type: &DataType) -> Option<Value> {
    if let Some(scale) = get_decimal_scale(data_type) {
        return Some(parse_decimal(text, scale)?.to_plain_string().into());
    }
    Number::from_i128(parse_decimal(text, 0)?.to_i128()?).map(Value::Number)
}

/// Whether `text` is a float, which may be rounded, or an integer that `value` preserves. JavaScript
/// and Go write a large float as an integer: its shortest digits, padded with zeros.
pub(super) fn keeps_integer(text: &str, value: &Value) -> bool {
    let float = value.as_f64().unwrap_or_default();
    text.contains(['.', 'e', 'E'])
        || text == float.to_string()
        || BigDecimal::try_from(float).ok() == text.parse().ok()
}
