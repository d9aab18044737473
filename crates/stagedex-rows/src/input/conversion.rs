//! Converts an input column to the type of a table's column, without changing any value.

use std::sync::Arc;

use arrow_array::cast::AsArray;
use arrow_array::temporal_conversions::NANOSECONDS_IN_DAY;
use arrow_array::types::{
    Decimal32Type, Decimal64Type, Decimal128Type, Decimal256Type, DecimalType, Float64Type,
    Int64Type,
};
use arrow_array::{Array, ArrayRef, BooleanArray, MapArray, UInt32Array, new_null_array};
use arrow_cast::cast;
use arrow_cast::display::array_value_to_string;
use arrow_schema::{ArrowError, DataType, TimeUnit};
use bigdecimal::BigDecimal;
use serde_json::Value;

use super::extra_casts::{apply_extra_casts, check_unique_keys, list_children, replace_children};
use super::local_times::cast_strictly;
use super::precision::{count_nanosecond_digits, is_64_bit_integer, keeps_digits};
use super::spark_vectors::is_spark_vector;
use super::text_values::is_exact_text;
use super::value_errors::ValueError;
use super::vectors::{ConversionRules, convert_vectors};
use crate::convert_to_json;
use crate::leaves::{count_leaves, has_struct, map_leaf_types, visit_leaves};

/// Whether values of the canonical type `source` may be stored in a column of type `target`.
/// Tools disagree on widths and units: pandas reads integers with nulls as floats, for example.
pub(super) fn is_convertible(source: &DataType, target: &DataType) -> bool {
    use DataType::*;
    match (source, target) {
        (Null, _) => true,
        (List(source), List(target) | FixedSizeList(target, _))
        | (Map(source, _), Map(target, _)) => {
            is_convertible(source.data_type(), target.data_type())
        }
        (List(source), Map(target, _)) => {
            !source.data_type().is_null() && is_convertible(source.data_type(), target.data_type())
        }
        (Struct(source), Struct(target)) => {
            source.len() == target.len()
                && source.iter().zip(target).all(|(source, target)| {
                    source.name() == target.name()
                        && is_convertible(source.data_type(), target.data_type())
                })
        }
        (Timestamp(_, source), Timestamp(_, target)) => source.is_some() == target.is_some(),
        (Date32, Timestamp(_, zone)) => matches!(zone.as_deref(), None | Some("UTC")),
        (Utf8View, Timestamp(..))
        | (Utf8View | Date32 | Date64, Date32 | Date64)
        | (Timestamp(_, None), Date64)
        | (Utf8View | Time32(_) | Time64(_), Time32(_) | Time64(_))
        | (Utf8View | Duration(_), Duration(_))
        | (BinaryView, FixedSizeBinary(_)) => true,
        (Utf8View, _) if target.is_numeric() => true,
        (_, FixedSizeList(..)) => is_spark_vector(source),
        _ => source == target || (source.is_numeric() && target.is_numeric()),
    }
}

/// `canonical_type` is that of `array`, and is convertible to `target`.
pub(super) fn convert_column(
    array: &ArrayRef,
    canonical_type: &DataType,
    target: &DataType,
    rules: ConversionRules,
) -> Result<ArrayRef, ValueError> {
    if *canonical_type == DataType::Null {
        return Ok(new_null_array(target, array.len()));
    }
    if let DataType::FixedSizeList(item, dimension) = target {
        return convert_vectors(array, item, *dimension as usize, rules);
    }
    let convert = |array: &ArrayRef| convert_values(array, canonical_type, target);
    convert(array).map_err(|error| {
        let fails = |&row: &usize| convert(&array.slice(row, 1)).is_err();
        let row = (0..array.len()).find(fails);
        let message = match row {
            _ if !rules.quotes_values => format!("the value cannot be stored exactly as {target}"),
            Some(row) => {
                let value = format_value(array, row).unwrap_or_default();
                format!("{value:.80} cannot be stored exactly as {target}")
            }
            None => error.to_string(),
        };
        ValueError {
            row: row.unwrap_or(0),
            message,
        }
    })
}

/// Arrow's formatter panics on some times, and JSON has no NaN.
fn format_value(array: &dyn Array, row: usize) -> Option<String> {
    if array.data_type().is_numeric() {
        return array_value_to_string(array, row).ok();
    }
    Some(match convert_to_json(&array.slice(row, 1)).ok()?.pop()? {
        Value::String(text) => text,
        value => value.to_string(),
    })
}

/// No reader checks that a decimal has at most the digits of its type, and a fragment stores only
/// as many bytes as those need. Nor does one check that a time is within a day, as Arrow requires.
fn check_precision(array: ArrayRef) -> Result<ArrayRef, ArrowError> {
    fn check_leaf<T: DecimalType>(values: &dyn Array, precision: u8) -> Result<(), ArrowError> {
        values
            .as_primitive::<T>()
            .validate_decimal_precision(precision)
    }
    let mut result = Ok(());
    visit_leaves(&array, array.data_type(), 0, &mut |_, values| {
        if result.is_ok() {
            result = match *values.data_type() {
                DataType::Decimal32(digits, _) => check_leaf::<Decimal32Type>(values, digits),
                DataType::Decimal64(digits, _) => check_leaf::<Decimal64Type>(values, digits),
                DataType::Decimal128(digits, _) => check_leaf::<Decimal128Type>(values, digits),
                DataType::Decimal256(digits, _) => check_leaf::<Decimal256Type>(values, digits),
                DataType::Time32(unit) | DataType::Time64(unit) => {
                    check_times(values, unit).or_else(|_| check_used_times(&array))
                }
                _ => Ok(()),
            };
        }
    });
    result.map(|()| array)
}

/// Checks the times in `array`, except the unused slots below its nulls. It copies the other rows.
fn check_used_times(array: &dyn Array) -> Result<(), ArrowError> {
    match *array.data_type() {
        DataType::Time32(unit) | DataType::Time64(unit) => check_times(array, unit),
        _ => {
            let rows = (0..array.len() as u32).filter(|&row| array.is_valid(row as usize));
            let rows = UInt32Array::from_iter_values(rows);
            let data = arrow_select::take::take(array, &rows, None)?.to_data();
            let mut children = data.child_data().iter().cloned();
            children.try_for_each(|child| check_used_times(&arrow_array::make_array(child)))
        }
    }
}

fn check_times(times: &dyn Array, unit: TimeUnit) -> Result<(), ArrowError> {
    let day = 0..NANOSECONDS_IN_DAY / 10i64.pow(count_nanosecond_digits(unit));
    let times = cast(times, &DataType::Int64)?;
    let mut times = times.as_primitive::<Int64Type>().iter().flatten();
    if times.all(|time| day.contains(&time)) {
        return Ok(());
    }
    Err(ArrowError::CastError("a time is outside the day".into()))
}

/// The one conversion of the values of every format, other than vectors. It fails unless `target`
/// holds each value of `array` unchanged. `canonical_type` is that of `array`.
pub(crate) fn convert_values(
    array: &ArrayRef,
    canonical_type: &DataType,
    target: &DataType,
) -> Result<ArrayRef, ArrowError> {
    check_precision(convert_exactly(array, canonical_type, target)?)
}

/// Makes each field of a null struct null. Writers leave any value there, such as an empty string.
fn clear_unused_slots(array: &ArrayRef) -> Result<ArrayRef, ArrowError> {
    if !has_struct(array.data_type()) {
        return Ok(array.clone());
    }
    let mut children = list_children(array);
    if let (Some(structs), Some(nulls)) = (array.as_struct_opt(), array.nulls()) {
        let is_null = BooleanArray::new(!nulls.inner(), None);
        let clear_child = |child: &ArrayRef| match child.data_type() {
            DataType::Null => Ok(child.clone()),
            _ => compact_array(&arrow_select::nullif::nullif(child, &is_null)?),
        };
        children = structs
            .columns()
            .iter()
            .map(clear_child)
            .collect::<Result<_, _>>()?;
    }
    let children = children.iter().map(clear_unused_slots);
    replace_children(array, &children.collect::<Result<Vec<_>, _>>()?)
}

fn convert_exactly(
    array: &ArrayRef,
    canonical_type: &DataType,
    target: &DataType,
) -> Result<ArrayRef, ArrowError> {
    let array = clear_sorted_flag(compact_array(array)?);
    let canonical = clear_unused_slots(&cast_strictly(&array, canonical_type)?)?;
    if canonical_type == target {
        return Ok(canonical);
    }
    let canonical = apply_extra_casts(&canonical, target)?;
    let converted = cast_strictly(&canonical, &choose_text_leaves(&canonical, target))?;
    let converted = cast_strictly(&converted, target)?;
    let (mut leaves, mut is_exact) = (Vec::new(), true);
    visit_leaves(&converted, target, 0, &mut |_, values| {
        leaves.push(values.slice(0, values.len()))
    });
    visit_leaves(&canonical, target, 0, &mut |index, values| {
        is_exact &= has_same_values(values, &leaves[index]).unwrap_or(false);
    });
    if !is_exact {
        return Err(ArrowError::CastError("a value would change".into()));
    }
    check_unique_keys(&converted, canonical_type)?;
    Ok(converted)
}

/// Returns `target` with text for each leaf that turns floats into decimals, or decimals into floats. A
/// direct cast scales in `f64`, which invents digits.
fn choose_text_leaves(array: &dyn Array, target: &DataType) -> DataType {
    let mut sources = vec![DataType::Null; count_leaves(target)];
    visit_leaves(array, target, 0, &mut |index, values| {
        sources[index] = values.data_type().clone();
    });
    let mut sources = sources.into_iter();
    map_leaf_types(target, &mut |leaf| match sources.next() {
        Some(source) if source.is_floating() && leaf.is_decimal() => DataType::Utf8View,
        Some(source) if source.is_decimal() && leaf.is_floating() => DataType::Utf8View,
        _ => leaf.clone(),
    })
}

/// Whether each of `decimals` has the shortest digits of its float, and equals it if that is an
/// integer of up to 64 bits.
fn has_same_digits(floats: &dyn Array, decimals: &dyn Array) -> Result<bool, ArrowError> {
    let wide_floats = cast(floats, &DataType::Float64)?;
    let mut rows = wide_floats.as_primitive::<Float64Type>().iter().enumerate();
    let parse = |array, row| {
        array_value_to_string(array, row)
            .ok()?
            .parse::<BigDecimal>()
            .ok()
    };
    Ok(rows.all(|(row, float)| match float {
        None => true,
        Some(float) if is_64_bit_integer(float) => parse(decimals, row) == float.try_into().ok(),
        Some(_) => parse(decimals, row) == parse(floats, row),
    }))
}

/// `converted` is the result of casting `original`, and neither is nested.
fn has_same_values(original: &dyn Array, converted: &dyn Array) -> Result<bool, ArrowError> {
    let (source, target) = (original.data_type(), converted.data_type());
    if source == target || source.is_null() {
        return Ok(true);
    }
    if let Some(texts) = original.as_string_view_opt() {
        return Ok(texts
            .iter()
            .flatten()
            .all(|text| is_exact_text(text, target)));
    }
    if source.is_floating() && target.is_decimal() {
        return has_same_digits(original, converted);
    }
    if source.is_decimal() && target.is_floating() && has_same_digits(converted, original)? {
        return Ok(true);
    }
    if !(source.is_floating() && target.is_floating()) {
        return Ok(*cast(converted, source)? == *original);
    }
    let original = cast(original, &DataType::Float64)?;
    let converted = cast(converted, &DataType::Float64)?;
    let [original, converted] =
        [&original, &converted].map(|array| array.as_primitive::<Float64Type>().iter().flatten());
    Ok(original
        .zip(converted)
        .all(|(original, rounded)| keeps_digits(original, rounded)))
}

/// Casting a slice of a list would cast all elements of the list that it was cut from.
fn compact_array(array: &ArrayRef) -> Result<ArrayRef, ArrowError> {
    if !array.data_type().is_nested() {
        return Ok(array.clone());
    }
    arrow_select::take::take(
        array,
        &UInt32Array::from_iter_values(0..array.len() as u32),
        None,
    )
}

/// A cast refuses to change whether a map declares its keys sorted.
fn clear_sorted_flag(array: ArrayRef) -> ArrayRef {
    let Some(map) = array.as_map_opt() else {
        return array;
    };
    let (field, offsets, entries, nulls, _) = map.clone().into_parts();
    Arc::new(MapArray::new(field, offsets, entries, nulls, false))
}
