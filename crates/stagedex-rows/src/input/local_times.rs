//! Casts text to timestamps in spellings that Arrow lacks, and without its outdated zone rules.

use arrow_array::{Array, ArrayRef, StringViewArray, cast::AsArray, make_array};
use arrow_cast::{CastOptions, cast_with_options};
use arrow_schema::{ArrowError, DataType};
use stagedex_index::time_text::resolve_local_time;

use crate::leaves::list_child_types;

/// Casts `array` to `target`, and fails for a value that does not convert.
pub(super) fn cast_strictly(array: &ArrayRef, target: &DataType) -> Result<ArrayRef, ArrowError> {
    let options = CastOptions {
        safe: false,
        ..CastOptions::default()
    };
    cast_with_options(&resolve_local_times(array, target)?, target, &options)
}

fn has_timestamp(data_type: &DataType) -> bool {
    matches!(data_type, DataType::Timestamp(..)) || list_child_types(data_type).any(has_timestamp)
}

fn resolve_local_times(array: &ArrayRef, target: &DataType) -> Result<ArrayRef, ArrowError> {
    if let (Some(texts), DataType::Timestamp(_, zone)) = (array.as_string_view_opt(), target) {
        let zone = zone.as_deref().unwrap_or("UTC");
        let texts = texts
            .iter()
            .map(|text| Some(resolve_local_time(text?, zone)));
        return Ok(make_array(StringViewArray::from_iter(texts).into_data()));
    }
    let is_container = matches!(
        array.data_type(),
        DataType::List(_) | DataType::Struct(_) | DataType::Map(..)
    );
    if !is_container || !has_timestamp(target) || array.data_type() == target {
        return Ok(array.clone());
    }
    let data = array.to_data();
    let children = data.child_data().iter().zip(list_child_types(target));
    let children = children
        .map(|(child, target)| {
            Ok(resolve_local_times(&make_array(child.clone()), target)?.to_data())
        })
        .collect::<Result<_, ArrowError>>()?;
    Ok(make_array(
        data.into_builder().child_data(children).build()?,
    ))
}
