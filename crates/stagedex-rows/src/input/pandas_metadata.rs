//! Refuses an input that has a column only in the metadata of pandas.

use arrow_schema::Schema;
use serde::Deserialize;
use stagedex_core::{Error, Result};

/// The metadata of a frame with a `RangeIndex`. Other indexes are names of columns, and do not parse.
#[derive(Deserialize)]
struct PandasMetadata {
    index_columns: [RangeIndex; 1],
}

#[derive(Deserialize)]
struct RangeIndex {
    name: String,
}

/// pandas writes only the bounds of a `RangeIndex`. They cannot replace its values, because Arrow
/// keeps the metadata when rows are sorted, filtered or split.
pub(super) fn check_range_index(schema: &Schema) -> Result<()> {
    let text = schema.metadata().get("pandas");
    match text.and_then(|text| serde_json::from_str(text).ok()) {
        Some(PandasMetadata {
            index_columns: [RangeIndex { name }],
        }) if schema.fields().find(&name).is_none() => Err(Error::invalid_input(format!(
            "column {name:?} is a pandas RangeIndex, whose values the input lacks; call \
                 reset_index() on the frame first, with drop=True to discard it"
        ))),
        _ => Ok(()),
    }
}
