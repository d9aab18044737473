//! Converts JSON values to the type of a table's column, without changing any value.

use std::sync::Arc;

use arrow_array::builder::{Float64Builder, ListBuilder};
use arrow_array::temporal_conversions::NANOSECONDS_IN_DAY;
use arrow_array::{ArrayRef, StringViewArray};
use arrow_cast::parse::string_to_time_nanoseconds;
use arrow_schema::{ArrowError, DataType, FieldRef, TimeUnit};
use serde_json::{Number, Value};
use stagedex_core::{Error, Result};
use stagedex_index::time_text::{
    has_invalid_offset, is_repeated_time, normalize_spelling, parse_instant,
};

use super::extra_casts::check_decoded_keys;
use super::json_times::{
    exceeds_nanosecond_range, exceeds_nanoseconds, has_offset, is_nonexistent_time,
};
use super::local_times::{cast_strictly, has_timestamp};
use super::precision::{count_nanosecond_digits, get_decimal_scale, keeps_digits, parse_decimal};
use super::value_errors::{ValueError, report_unexpected};
use super::vectors::is_exact_element;
use crate::column_type::{get_entry_type, is_instant_type};
use crate::leaves::{list_child_types, map_leaf_types};

/// Refuses what `arrow_json` would convert silently, such as "1" in an integer column. `value` has
/// passed [`super::json_numbers::restore_numbers`].
pub(super) fn check_value(value: &Value, data_type: &DataType) -> Result<()> {
    let is_valid = match (value, data_type) {
        (Value::Null, _) | (Value::Bool(_), DataType::Boolean) => true,
        (Value::Array(items), DataType::FixedSizeList(..)) => return check_vector(items),
        (Value::Array(items), DataType::List(item)) => {
            return items
                .iter()
                .try_for_each(|value| check_value(value, item.data_type()));
        }
        (Value::Object(entries), DataType::Struct(_) | DataType::Map(..)) => {
            return entries.iter().try_for_each(|(name, value)| {
                let missing =
                    || Error::invalid_input(format!("field {name:?} is not in {data_type}"));
                check_map_key(name, data_type)?;
                check_value(value, get_entry_type(data_type, name).ok_or_else(missing)?)
            });
        }
        (Value::Number(_), _) if is_instant_type(data_type) => false,
        (Value::Number(number), _) => is_valid_number(number, data_type),
        (Value::String(text), _) => is_valid_text(text, data_type),
        _ => false,
    };
    if is_valid {
        return Ok(());
    }
    Err(report_wrong_type(value, data_type))
}

/// Returns the error for a `value` that `data_type` cannot hold, with its remedy.
fn report_wrong_type(value: &Value, data_type: &DataType) -> Error {
    let expected = match data_type {
        DataType::Utf8View => "a string".into(),
        DataType::FixedSizeList(..) => "an array of numbers".into(),
        DataType::BinaryView => "two hexadecimal digits for each byte".into(),
        _ => format!("a value of type {data_type}"),
    };
    let has_nanoseconds = matches!(data_type, DataType::Timestamp(TimeUnit::Nanosecond, _));
    let remedy = match value.as_str().filter(|_| is_instant_type(data_type)) {
        Some(text) if parse_instant(text).is_none() => "send an RFC 3339 time or null",
        Some(text) if is_nonexistent_time(text, data_type) => {
            "send a time that is no leap second and that its zone does not skip"
        }
        Some(text) if is_repeated_time(text) => {
            "this local time occurs twice in its zone, so send it in UTC or with an offset"
        }
        Some(text) if has_nanoseconds && exceeds_nanosecond_range(text) => {
            "nanoseconds cover only the years 1678 to 2261, so send null for this time"
        }
        Some(text) if has_offset(text) && lacks_zone(data_type) => {
            "the column has no zone, so send the time without an offset"
        }
        Some(_) => "round the time to the column's unit",
        None if is_instant_type(data_type) => {
            r#"send an ISO 8601 string such as "2024-01-31" or "2024-01-31T14:00:00Z""#
        }
        None if matches!(data_type, DataType::Time32(_) | DataType::Time64(_)) => {
            r#"send a time of day such as "09:30:00", in the column's unit"#
        }
        None => "change the value",
    };
    let expected = format!(
        "{expected}; {remedy}, or create the table with a schema that declares another type"
    );
    report_unexpected(value, &expected)
}

/// An integer key has one spelling, so that no two names of an object are the same key.
fn check_map_key(name: &str, data_type: &DataType) -> Result<()> {
    let DataType::Map(pair, _) = data_type else {
        return Ok(());
    };
    let key_type = list_child_types(pair.data_type())
        .next()
        .expect("a map has keys");
    let is_valid = if key_type.is_integer() {
        name.parse::<i128>()
            .is_ok_and(|key| key.to_string() == name)
    } else {
        // The decoder reads a duration only as a number, whose unit is unknown.
        !matches!(key_type, DataType::Duration(_)) && is_valid_text(name, key_type)
    };
    if !is_valid {
        return Err(report_unexpected(
            &Value::from(name),
            &format!("a key of type {key_type}"),
        ));
    }
    Ok(())
}

fn check_vector(items: &[Value]) -> Result<()> {
    if let Some(item) = items.iter().find(|item| !item.is_number()) {
        return Err(report_unexpected(item, "a number in the vector"));
    }
    // An array of only integers may be a list of ids that the first append took for a vector.
    if items.iter().any(Value::is_f64) {
        return Ok(());
    }
    let is_rounded = |item: &&Value| !item.as_f64().is_some_and(is_exact_element);
    match items.iter().find(is_rounded) {
        Some(item) => Err(report_unexpected(
            item,
            "an integer that float32 holds exactly",
        )),
        None => Ok(()),
    }
}

fn is_valid_number(number: &Number, data_type: &DataType) -> bool {
    let float = number.as_f64().unwrap_or_default();
    if let Some(scale) = get_decimal_scale(data_type) {
        return parse_decimal(&number.to_string(), scale).is_some();
    }
    match data_type {
        DataType::Float16 => keeps_digits(float, half::f16::from_f64(float).into()),
        DataType::Float32 => keeps_digits(float, (float as f32).into()),
        DataType::Float64 => true,
        DataType::Time32(unit) | DataType::Time64(unit) => {
            let unit_count = NANOSECONDS_IN_DAY / 10i64.pow(count_nanosecond_digits(*unit));
            (0.0..unit_count as f64).contains(&float)
        }
        _ => data_type.is_integer() || data_type.is_temporal(),
    }
}

/// Text that is not a date or a timestamp at all passes here, and fails in [`create_array`].
pub(super) fn is_valid_text(text: &str, data_type: &DataType) -> bool {
    if let Some(scale) = get_decimal_scale(data_type) {
        return parse_decimal(text, scale).is_some();
    }
    // The parsers of times skip the whitespace around them.
    let text = if data_type.is_temporal() {
        &*normalize_spelling(text.trim())
    } else {
        text
    };
    let has_precision =
        |unit| parse_instant(text).is_none_or(|nanoseconds| is_whole_units(nanoseconds, unit));
    match data_type {
        _ if data_type.is_temporal() && exceeds_nanoseconds(text) => false,
        _ if data_type.is_temporal() && is_nonexistent_time(text, data_type) => false,
        _ if is_instant_type(data_type) && has_invalid_offset(text) => false,
        _ if is_instant_type(data_type) && is_repeated_time(text) => false,
        _ if lacks_zone(data_type) && has_offset(text) => false,
        DataType::Timestamp(unit, _) => has_precision(*unit),
        DataType::Date64 => has_precision(TimeUnit::Millisecond),
        DataType::Date32 => parse_instant(text)
            .is_none_or(|nanoseconds| nanoseconds % i128::from(NANOSECONDS_IN_DAY) == 0),
        DataType::Time32(unit) | DataType::Time64(unit) => {
            // The decoders would take digits such as `0930` for a count of units.
            string_to_time_nanoseconds(text)
                .is_ok_and(|nanoseconds| is_whole_units(nanoseconds.into(), *unit))
        }
        DataType::Boolean => false,
        // The decoder would take a last, single hexadecimal digit for a byte.
        DataType::BinaryView | DataType::FixedSizeBinary(_) => text.len().is_multiple_of(2),
        _ => !(data_type.is_numeric() || data_type.is_nested()),
    }
}

fn lacks_zone(data_type: &DataType) -> bool {
    is_instant_type(data_type) && !matches!(data_type, DataType::Timestamp(_, Some(_)))
}

fn is_whole_units(nanoseconds: i128, unit: TimeUnit) -> bool {
    nanoseconds % 10i128.pow(count_nanosecond_digits(unit)) == 0
}

/// `values` have passed [`check_value`]. Vectors become lists, which are validated later.
pub(super) fn create_array(field: &FieldRef, values: &[Value]) -> Result<ArrayRef, ValueError> {
    match field.data_type() {
        DataType::Utf8View => Ok(Arc::new(StringViewArray::from_iter(
            values.iter().map(Value::as_str),
        ))),
        DataType::FixedSizeList(..) => {
            let mut lists = ListBuilder::new(Float64Builder::new());
            for value in values {
                lists.append_option(
                    value
                        .as_array()
                        .map(|items| items.iter().map(Value::as_f64)),
                );
            }
            Ok(Arc::new(lists.finish()))
        }
        data_type => decode_values(field, values).map_err(|error| {
            let fails = |&row: &usize| decode_values(field, &values[row..=row]).is_err();
            let Some(row) = (0..values.len()).find(fails) else {
                return ValueError {
                    row: 0,
                    message: error.to_string(),
                };
            };
            let error = report_wrong_type(&values[row], data_type);
            ValueError {
                row,
                message: error.message,
            }
        }),
    }
}

fn decode_values(field: &FieldRef, values: &[Value]) -> Result<ArrayRef, ArrowError> {
    if has_timestamp(field.data_type()) {
        let text_type = map_leaf_types(field.data_type(), &mut |leaf| match leaf {
            DataType::Timestamp(..) => DataType::Utf8View,
            _ => leaf.clone(),
        });
        let text_field = Arc::new(field.as_ref().clone().with_data_type(text_type));
        let array = cast_strictly(&decode_values(&text_field, values)?, field.data_type())?;
        check_decoded_keys(&array)?;
        return Ok(array);
    }
    let mut decoder = arrow_json::ReaderBuilder::new_with_field(field.clone()).build_decoder()?;
    decoder.serialize(values)?;
    let batch = decoder
        .flush()?
        .ok_or_else(|| ArrowError::JsonError("no rows".into()))?;
    check_decoded_keys(batch.column(0))?;
    Ok(batch.column(0).clone())
}
