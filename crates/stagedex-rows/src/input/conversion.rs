//! Converts an input column to the type of a table's column, without changing any value.

use std::sync::Arc;

use arrow_array::cast::AsArray;
use arrow_array::types::Float64Type;
use arrow_array::{Array, ArrayRef, MapArray, UInt32Array, new_null_array};
use arrow_cast::display::array_value_to_string;
use arrow_cast::{CastOptions, cast, cast_with_options};
use arrow_schema::{ArrowError, DataType, Field, FieldRef};

use super::ValueError;
use super::vectors::convert_vectors;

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
        (Struct(source), Struct(target)) => {
            source.len() == target.len()
                && source.iter().zip(target).all(|(source, target)| {
                    source.name() == target.name()
                        && is_convertible(source.data_type(), target.data_type())
                })
        }
        (Timestamp(_, source), Timestamp(_, target)) => source.is_some() == target.is_some(),
        (Date32 | Date64, Date32 | Date64)
        | (Time32(_) | Time64(_), Time32(_) | Time64(_))
        | (Duration(_), Duration(_)) => true,
        _ => source == target || (source.is_numeric() && target.is_numeric()),
    }
}

/// `canonical_type` is that of `array`, and is convertible to `target`.
pub(super) fn convert_column(
    array: &ArrayRef,
    canonical_type: &DataType,
    target: &DataType,
) -> Result<ArrayRef, ValueError> {
    if *canonical_type == DataType::Null {
        return Ok(new_null_array(target, array.len()));
    }
    if let DataType::FixedSizeList(item, dimension) = target {
        return convert_vectors(array, item, *dimension as usize);
    }
    convert_exactly(array, canonical_type, target).map_err(|error| {
        let fails =
            |&row: &usize| convert_exactly(&array.slice(row, 1), canonical_type, target).is_err();
        let Some(row) = (0..array.len()).find(fails) else {
            return ValueError {
                row: 0,
                message: error.to_string(),
            };
        };
        let value = array_value_to_string(array, row).unwrap_or_default();
        ValueError {
            row,
            message: format!("{value:.80} cannot be stored exactly as {target}"),
        }
    })
}

fn convert_exactly(
    array: &ArrayRef,
    canonical_type: &DataType,
    target: &DataType,
) -> Result<ArrayRef, ArrowError> {
    let strict = CastOptions {
        safe: false,
        ..CastOptions::default()
    };
    let array = clear_sorted_flag(compact_array(array)?);
    let canonical = cast_with_options(&array, canonical_type, &strict)?;
    if canonical_type == target {
        return Ok(canonical);
    }
    let converted = cast_with_options(&canonical, target, &strict)?;
    let is_exact = if canonical_type.is_floating() && target.is_floating() {
        // Rounding to the column's precision is expected; overflow is not.
        count_infinities(&converted)? == count_infinities(&canonical)?
    } else {
        let source_type = fill_null_types(canonical_type, target);
        *cast(&converted, &source_type)? == *cast(&canonical, &source_type)?
    };
    match is_exact {
        true => Ok(converted),
        false => Err(ArrowError::CastError("a value would change".into())),
    }
}

/// Replaces each `Null` in `source`, to which nothing can be cast, by its counterpart in `target`.
fn fill_null_types(source: &DataType, target: &DataType) -> DataType {
    let fill_field = |(source, target): (&FieldRef, &FieldRef)| {
        let data_type = fill_null_types(source.data_type(), target.data_type());
        Field::new(source.name(), data_type, source.is_nullable())
    };
    match (source, target) {
        (DataType::Null, _) => target.clone(),
        (DataType::List(source), DataType::List(target)) => {
            DataType::List(fill_field((source, target)).into())
        }
        (DataType::Map(source, _), DataType::Map(target, _)) => {
            DataType::Map(fill_field((source, target)).into(), false)
        }
        (DataType::Struct(source), DataType::Struct(target)) => {
            DataType::Struct(source.iter().zip(target).map(fill_field).collect())
        }
        _ => source.clone(),
    }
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

fn count_infinities(floats: &dyn Array) -> Result<usize, ArrowError> {
    let floats = cast(floats, &DataType::Float64)?;
    let values = floats.as_primitive::<Float64Type>().iter().flatten();
    Ok(values.filter(|value| value.is_infinite()).count())
}
