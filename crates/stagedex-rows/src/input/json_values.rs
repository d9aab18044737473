//! Turns JSON values into Arrow arrays of their own kinds, which [`convert_values`] then converts.

use std::collections::HashMap;
use std::sync::Arc;

use arrow_array::builder::{Float64Builder, ListBuilder};
use arrow_array::{
    ArrayRef, BinaryViewArray, BooleanArray, Float64Array, Int64Array, ListArray, StringViewArray,
    StructArray, UInt64Array, new_null_array,
};
use arrow_buffer::{NullBuffer, OffsetBuffer};
use arrow_schema::{DataType, Field, TimeUnit};
use serde_json::Value;
use stagedex_core::{Error, Result};
use stagedex_index::time_text::{is_repeated_time, parse_instant};

use super::conversion::convert_values;
use super::extra_casts::{check_map_keys, create_map};
use super::json_numbers::restore_numbers;
use super::json_times::{exceeds_nanosecond_range, has_offset, is_nonexistent_time};
use super::local_times::cast_strictly;
use super::number_text::may_be_rounded_integer;
use super::text_values::{is_non_finite_word, lacks_zone};
use super::value_errors::{ValueError, report_unexpected};
use super::vectors::is_exact_element;
use crate::column_type::{get_entry_type, is_instant_type};
use crate::leaves::list_child_types;

/// Fails unless `data_type` takes the kind of `value`, such as a string, at every depth. `value` has
/// passed [`restore_numbers`].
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
                check_value(value, get_entry_type(data_type, name).ok_or_else(missing)?)
            });
        }
        (Value::Number(_), _) => data_type.is_numeric() || is_time_of_day(data_type),
        (Value::String(_), _) => !(data_type.is_nested() || *data_type == DataType::Boolean),
        _ => false,
    };
    if is_valid {
        return Ok(());
    }
    Err(report_wrong_type(value, data_type))
}

fn is_time_of_day(data_type: &DataType) -> bool {
    matches!(data_type, DataType::Time32(_) | DataType::Time64(_))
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
        None if matches!(data_type, DataType::Duration(_)) => {
            r#"send seconds in a string such as "PT90S", in the column's unit"#
        }
        None if is_time_of_day(data_type) => {
            r#"send a time of day such as "09:30:00", in the column's unit"#
        }
        None if data_type.is_integer()
            && value
                .as_str()
                .is_some_and(|text| may_be_rounded_integer(text.trim())) =>
        {
            "this notation omits digits, which a spreadsheet may have rounded away, so export all of them"
        }
        None => "change the value",
    };
    let expected = format!(
        "{expected}; {remedy}, or create the table with a schema that declares another type"
    );
    report_unexpected(value, &expected)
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

/// `values` have passed [`check_value`]. Vectors become lists, which are validated later.
pub(super) fn create_array(data_type: &DataType, values: &[Value]) -> Result<ArrayRef, ValueError> {
    decode_values(data_type, &Vec::from_iter(values)).map_err(|error| {
        let mut rows = values.iter().enumerate();
        let failure =
            rows.find_map(|(row, value)| Some((row, decode_values(data_type, &[value]).err()?)));
        let (row, error) = failure.unwrap_or((0, error));
        ValueError {
            row,
            message: error.message,
        }
    })
}

fn decode_values(data_type: &DataType, values: &[&Value]) -> Result<ArrayRef> {
    let nulls = || Some(NullBuffer::from_iter(values.iter().map(|it| !it.is_null())));
    let array: ArrayRef = match data_type {
        DataType::FixedSizeList(..) => {
            let mut lists = ListBuilder::new(Float64Builder::new());
            for items in values.iter().map(|value| value.as_array()) {
                lists.append_option(items.map(|items| items.iter().map(Value::as_f64)));
            }
            Arc::new(lists.finish())
        }
        DataType::List(item) => {
            let lists = values.iter().map(|value| value.as_array());
            let offsets =
                OffsetBuffer::from_lengths(lists.clone().map(|it| it.map_or(0, Vec::len)));
            let items =
                decode_values(item.data_type(), &Vec::from_iter(lists.flatten().flatten()))?;
            Arc::new(ListArray::new(item.clone(), offsets, items, nulls()))
        }
        DataType::Struct(fields) => {
            // An object may have few of many fields.
            let names = fields.iter().map(|field| field.name());
            let indexes: HashMap<&String, usize> = names.zip(0..).collect();
            let mut columns = vec![Vec::new(); fields.len()];
            for (row, value) in values.iter().enumerate() {
                for (name, value) in value.as_object().into_iter().flatten() {
                    columns[indexes[name]].push((row, value));
                }
            }
            let children = fields.iter().zip(columns).map(|(field, entries)| {
                let mut column = vec![&Value::Null; values.len()];
                for (row, value) in entries {
                    column[row] = value;
                }
                decode_values(field.data_type(), &column)
            });
            let children = children.collect::<Result<_>>()?;
            Arc::new(StructArray::new(fields.clone(), children, nulls()))
        }
        DataType::Map(pair, _) => {
            let [key_type, value_type] = [0, 1].map(|index| {
                let child_type = list_child_types(pair.data_type()).nth(index);
                child_type.expect("a map has keys and values")
            });
            let objects = values.iter().map(|value| value.as_object());
            let lengths = objects
                .clone()
                .map(|it| it.map_or(0, |entries| entries.len()));
            let entries = objects.flatten().flatten();
            let keys = entries.clone().map(|(name, _)| parse_key(name, key_type));
            let keys = decode_values(
                key_type,
                &Vec::from_iter(&keys.collect::<Result<Vec<_>>>()?),
            )?;
            let items = decode_values(value_type, &Vec::from_iter(entries.map(|(_, it)| it)))?;
            let fields = [("key", key_type), ("value", value_type)]
                .map(|(name, data_type)| Field::new(name, data_type.clone(), true));
            let entries = StructArray::new(fields.to_vec().into(), vec![keys, items], None);
            let map = create_map(OffsetBuffer::from_lengths(lengths), entries, nulls());
            let map = map.map_err(Error::invalid_input)?;
            // A key can have several spellings, such as `1.0` and `1.00`.
            if !key_type.is_integer() && *key_type != DataType::Utf8View {
                check_map_keys(&map).map_err(Error::invalid_input)?;
            }
            Arc::new(map)
        }
        _ => decode_leaves(data_type, values).ok_or_else(|| {
            let fails = |value: &&&Value| decode_leaves(data_type, &[value]).is_none();
            let value = values.iter().find(fails).unwrap_or(&&Value::Null);
            report_wrong_type(value, data_type)
        })?,
    };
    Ok(array)
}

/// Returns the value that results spell as the name of an object's entry.
fn parse_key(name: &str, key_type: &DataType) -> Result<Value> {
    let is_number = key_type.is_floating() && !is_non_finite_word(name);
    if !(key_type.is_nested() || is_number || *key_type == DataType::Boolean) {
        return Ok(name.into());
    }
    let expected = format!("a key of type {key_type}");
    let reject = |_| report_unexpected(&Value::from(name), &expected);
    let mut key = serde_json::from_str(name).map_err(reject)?;
    restore_numbers(
        &mut key,
        serde_json::from_str(name).map_err(reject)?,
        key_type,
    )?;
    check_value(&key, key_type).map(|()| key)
}

/// Returns `None` if `data_type`, which is not nested, cannot hold one of `values`.
fn decode_leaves(data_type: &DataType, values: &[&Value]) -> Option<ArrayRef> {
    /// Returns `None` if `parse` does for a value other than null.
    fn parse_all<'a, T, A: FromIterator<Option<T>> + arrow_array::Array + 'static>(
        values: &[&'a Value],
        parse: impl Fn(&'a Value) -> Option<T>,
    ) -> Option<ArrayRef> {
        let parsed = values.iter().map(|value| match value {
            Value::Null => Some(None),
            _ => parse(value).map(Some),
        });
        let parsed: Vec<_> = parsed.collect::<Option<_>>()?;
        Some(Arc::new(A::from_iter(parsed)))
    }
    if values.iter().all(|value| value.is_null()) {
        return Some(new_null_array(data_type, values.len()));
    }
    let has_numbers = values.iter().any(|value| value.is_number());
    if has_numbers && values.iter().any(|value| value.is_string()) {
        // An array has one kind.
        let [numbers, texts] = [true, false].map(|is_number| {
            let selected = values.iter().filter(|it| it.is_number() == is_number);
            decode_leaves(data_type, &Vec::from_iter(selected.copied()))
        });
        let mut counts = [0, 0];
        let indexes = values.iter().map(|value| {
            let kind = usize::from(!value.is_number());
            counts[kind] += 1;
            (kind, counts[kind] - 1)
        });
        let indexes = Vec::from_iter(indexes);
        return arrow_select::interleave::interleave(&[&numbers?, &texts?], &indexes).ok();
    }
    let array = match data_type {
        DataType::Utf8View => return parse_all::<_, StringViewArray>(values, Value::as_str),
        DataType::Boolean => return parse_all::<_, BooleanArray>(values, Value::as_bool),
        DataType::BinaryView | DataType::FixedSizeBinary(_) => {
            parse_all::<_, BinaryViewArray>(values, |value| hex::decode(value.as_str()?).ok())?
        }
        _ if !has_numbers => parse_all::<_, StringViewArray>(values, Value::as_str)?,
        _ if data_type.is_floating() => parse_all::<_, Float64Array>(values, Value::as_f64)?,
        _ if data_type.is_decimal() => {
            parse_all::<_, StringViewArray>(values, |value| Some(value.to_string()))?
        }
        DataType::UInt64 => parse_all::<_, UInt64Array>(values, Value::as_u64)?,
        _ => {
            let integers = parse_all::<_, Int64Array>(values, Value::as_i64)?;
            match data_type {
                DataType::Time32(_) => {
                    let integers = cast_strictly(&integers, &DataType::Int32).ok()?;
                    cast_strictly(&integers, data_type).ok()?
                }
                DataType::Time64(_) => cast_strictly(&integers, data_type).ok()?,
                _ => integers,
            }
        }
    };
    convert_values(&array, array.data_type(), data_type).ok()
}
