//! What the metadata of pandas says about the index of an input's frame.

use arrow_schema::Schema;
use serde::Deserialize;
use serde_json::Value;
use stagedex_core::{Error, Result};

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

/// Whether the column `name` holds a level of the frame's index, and not one of its columns.
pub(super) fn is_index_level(schema: &Schema, name: &str) -> bool {
    list_index_levels(schema).iter().any(|level| level == name)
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
