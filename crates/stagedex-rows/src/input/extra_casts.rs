//! The conversions for which Arrow has no cast: binary views to a fixed size, text to durations, empty
//! text to a null time, timestamps to `Date64`, and lists of entries to maps.

use std::collections::HashSet;
use std::sync::Arc;

use arrow_array::cast::AsArray;
use arrow_array::{
    Array, ArrayRef, Int64Array, MapArray, StringViewArray, StructArray, make_array,
};
use arrow_buffer::{NullBuffer, OffsetBuffer};
use arrow_schema::{ArrowError, DataType, Field, FieldRef, TimeUnit};
use bigdecimal::ToPrimitive;

use super::json_numbers::parse_duration;
use super::local_times::cast_strictly;
use crate::JsonColumn;
use crate::column_type::is_instant_type;
use crate::leaves::list_child_types;

/// Applies those conversions at any depth of `array`, which is canonical and convertible to `target`.
pub(super) fn apply_extra_casts(
    array: &ArrayRef,
    target: &DataType,
) -> Result<ArrayRef, ArrowError> {
    match (array.data_type(), target) {
        (DataType::BinaryView, DataType::FixedSizeBinary(_)) => {
            cast_strictly(&cast_strictly(array, &DataType::Binary)?, target)
        }
        (DataType::Utf8View, DataType::Duration(unit)) => {
            let count_units = |text| {
                let unit_count = parse_duration(text, *unit).and_then(|count| count.to_i64());
                unit_count.ok_or_else(|| ArrowError::CastError("a duration is invalid".into()))
            };
            let texts = array.as_string_view().iter();
            let unit_counts = texts.map(|text| text.map(count_units).transpose());
            arrow_cast::cast(&unit_counts.collect::<Result<Int64Array, _>>()?, target)
        }
        (DataType::Utf8View, _) if is_instant_type(target) => {
            let texts = array.as_string_view().iter();
            let texts = texts.map(|text| text.filter(|text| !text.is_empty()));
            Ok(Arc::new(StringViewArray::from_iter(texts)))
        }
        (DataType::Timestamp(..), DataType::Date64) => {
            // Arrow's own cast drops the time of day.
            let milliseconds = DataType::Timestamp(TimeUnit::Millisecond, None);
            let times = cast_strictly(array, &milliseconds)?;
            if *cast_strictly(&times, array.data_type())? != **array {
                return Err(ArrowError::CastError("a value would change".into()));
            }
            cast_strictly(&cast_strictly(&times, &DataType::Int64)?, target)
        }
        (source, _) if source == target || !source.is_nested() => Ok(array.clone()),
        (DataType::List(_), DataType::Map(entries, _)) => {
            let (_, offsets, items, nulls) = array.as_list::<i32>().clone().into_parts();
            let items = apply_extra_casts(&items, entries.data_type())?;
            Ok(Arc::new(create_map(
                offsets,
                items.as_struct().clone(),
                nulls,
            )?))
        }
        _ => {
            let children = list_children(array)
                .into_iter()
                .zip(list_child_types(target));
            let children = children.map(|(child, target)| apply_extra_casts(&child, target));
            replace_children(array, &children.collect::<Result<Vec<_>, _>>()?)
        }
    }
}

/// Fails for a null key and a null entry.
pub(super) fn create_map(
    offsets: OffsetBuffer<i32>,
    entries: StructArray,
    nulls: Option<NullBuffer>,
) -> Result<MapArray, ArrowError> {
    let (fields, columns, entry_nulls) = entries.into_parts();
    let key_field = Arc::new(Field::clone(&fields[0]).with_nullable(false));
    let entries =
        StructArray::try_new([key_field, fields[1].clone()].into(), columns, entry_nulls)?;
    let field = Field::new("entries", entries.data_type().clone(), false);
    MapArray::try_new(field.into(), offsets, entries, nulls, false)
}

/// Fails if a map in `converted` that was a list in the canonical type `source` repeats a key.
pub(super) fn check_unique_keys(converted: &ArrayRef, source: &DataType) -> Result<(), ArrowError> {
    if let (Some(map), DataType::List(_)) = (converted.as_map_opt(), source) {
        check_map_keys(map)?;
    }
    let mut children = list_children(converted)
        .into_iter()
        .zip(list_child_types(source));
    children.try_for_each(|(child, source)| check_unique_keys(&child, source))
}

pub(super) fn check_map_keys(map: &MapArray) -> Result<(), ArrowError> {
    // JSON has one text for all floats that are not finite.
    let keys = if map.key_type().is_floating() {
        JsonColumn::encode(&cast_strictly(map.keys(), &DataType::Utf8View)?)
    } else {
        JsonColumn::encode(map.keys())
    };
    let keys = keys.map_err(|error| ArrowError::CastError(error.message))?;
    for offsets in map.value_offsets().windows(2) {
        let mut texts = HashSet::new();
        if !(offsets[0]..offsets[1]).all(|index| texts.insert(keys.get_text(index as usize))) {
            return Err(ArrowError::CastError("a map repeats a key".into()));
        }
    }
    Ok(())
}

pub(super) fn list_children(array: &dyn Array) -> Vec<ArrayRef> {
    let data = array.to_data();
    data.child_data().iter().cloned().map(make_array).collect()
}

/// Returns the list, map or struct `array` with `children`, whose types may differ from those of its own.
pub(super) fn replace_children(
    array: &dyn Array,
    children: &[ArrayRef],
) -> Result<ArrayRef, ArrowError> {
    use DataType::*;
    let replace_type = |field: &FieldRef, index: usize| {
        Arc::new(Field::clone(field).with_data_type(children[index].data_type().clone()))
    };
    let data_type = match array.data_type() {
        List(item) => List(replace_type(item, 0)),
        LargeList(item) => LargeList(replace_type(item, 0)),
        FixedSizeList(item, length) => FixedSizeList(replace_type(item, 0), *length),
        Map(entries, is_sorted) => Map(replace_type(entries, 0), *is_sorted),
        Struct(fields) => {
            let fields = fields.iter().enumerate();
            Struct(
                fields
                    .map(|(index, field)| replace_type(field, index))
                    .collect(),
            )
        }
        other => other.clone(),
    };
    let children = children.iter().map(Array::to_data).collect();
    let builder = array.to_data().into_builder().data_type(data_type);
    Ok(make_array(builder.child_data(children).build()?))
}
