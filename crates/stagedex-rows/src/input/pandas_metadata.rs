//! What the metadata of pandas says about the index of an input's frame.

use arrow_array::Array;
use arrow_array::cast::AsArray;
use arrow_array::types::Int64Type;
use arrow_schema::{DataType, Schema};
use serde::Deserialize;
use serde_json::Value;
use stagedex_core::{Error, Result};

use super::schema_inference::PANDAS_INDEX_NAME;

/// No frame has this many rows. Times in milliseconds since 2005, and most generated ids, are higher.
const MAX_ROW_NUMBER: i64 = 1 << 40;

#[derive(Deserialize)]
struct PandasMetadata {
    /// For each level, the name of its column, or an object that describes a `RangeIndex`.
    index_columns: Vec<Value>,
}

fn list_index_levels(schema: &Schema) -> Vec<Value> {
    let text = schema.metadata().get("pandas");
    let metadata = text.and_then(|text| serde_json::from_str::<PandasMetadata>(text).ok());
    metadata.map_or_else(Vec::new, |metadata| metadata.index_columns)
}

/// Returns the column that holds the frame's unnamed index. It gets a later number than 0 if the frame
/// has a column [`PANDAS_INDEX_NAME`] too.
pub(super) fn find_unnamed_index(schema: &Schema) -> Option<String> {
    let levels = list_index_levels(schema);
    let is_unnamed = |name: &&str| {
        *name == PANDAS_INDEX_NAME || (levels.len() == 1 && name.starts_with("__index_level_"))
    };
    let mut names = levels.iter().filter_map(Value::as_str);
    names.find(is_unnamed).map(String::from)
}

/// Fails unless `labels`, an unnamed integer index that the table does not store, can be row numbers.
pub(super) fn check_row_numbers(labels: &dyn Array) -> Result<()> {
    let labels = arrow_cast::cast(labels, &DataType::Int64).map_err(Error::internal)?;
    let mut labels = labels.as_primitive::<Int64Type>().iter();
    if labels.all(|label| label.is_some_and(|label| (0..=MAX_ROW_NUMBER).contains(&label))) {
        return Ok(());
    }
    Err(Error::invalid_input(format!(
        "the table has no column {PANDAS_INDEX_NAME:?}, and the pandas index holds values that are \
         not row numbers; name the index after a column, or discard it with reset_index(drop=True)"
    )))
}

/// pandas writes only the bounds of a `RangeIndex`. They cannot replace its values, because Arrow
/// keeps the metadata when rows are sorted, filtered or split.
pub(super) fn check_range_index(schema: &Schema) -> Result<()> {
    for level in list_index_levels(schema) {
        let name = match &level["name"] {
            Value::Null => continue,
            Value::String(name) => name.clone(),
            other => other.to_string(),
        };
        if schema.fields().find(&name).is_none() {
            return Err(Error::invalid_input(format!(
                "column {name:?} is a pandas RangeIndex, whose values the input lacks; call \
                 reset_index() on the frame first, with drop=True to discard it"
            )));
        }
    }
    Ok(())
}
