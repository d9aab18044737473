//! What the metadata of pandas says about the index and the time zones of an input's frame.

use std::collections::HashMap;
use std::sync::LazyLock;

use arrow_schema::Schema;
use regex::{Captures, Regex};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::Value;
use stagedex_core::{Error, Result};

#[derive(Deserialize)]
struct PandasMetadata {
    /// For each level, the name of its column, or an object that describes a `RangeIndex`.
    index_columns: Vec<Value>,
}

#[derive(Deserialize)]
struct PandasColumns {
    columns: Vec<PandasColumn>,
}

#[derive(Deserialize)]
struct PandasColumn {
    field_name: Option<String>,
    metadata: Option<ZoneMetadata>,
}

#[derive(Deserialize)]
struct ZoneMetadata {
    timezone: Option<String>,
}

/// Replaces the `NaN` and `Infinity` that Python writes for `DataFrame.attrs`, and JSON lacks, with null.
fn replace_non_finite_numbers(text: &str) -> String {
    static STRING_OR_NON_FINITE: LazyLock<Regex> = LazyLock::new(|| {
        Regex::new(r#"("(?:[^"\\]|\\.)*")|NaN|-?Infinity"#).expect("the pattern is valid")
    });
    let replace_token = |token: &Captures| {
        token
            .get(1)
            .map_or("null", |string| string.as_str())
            .to_owned()
    };
    STRING_OR_NON_FINITE.replace_all(text, replace_token).into()
}

fn parse_metadata<T: DeserializeOwned>(schema: &Schema) -> Option<T> {
    let text = schema.metadata().get("pandas")?;
    let parse = |text: &str| serde_json::from_str(text).ok();
    parse(text).or_else(|| parse(&replace_non_finite_numbers(text)))
}

/// Returns the time zone of each column that has one, by the column's name.
pub(super) fn read_time_zones(schema: &Schema) -> HashMap<String, String> {
    let columns = parse_metadata::<PandasColumns>(schema).map_or_else(Vec::new, |it| it.columns);
    let get_zone = |column: PandasColumn| Some((column.field_name?, column.metadata?.timezone?));
    columns.into_iter().filter_map(get_zone).collect()
}

fn list_index_levels(schema: &Schema) -> Vec<Value> {
    let metadata = parse_metadata::<PandasMetadata>(schema);
    metadata.map_or_else(Vec::new, |metadata| metadata.index_columns)
}

/// Whether pyarrow may have given `name` to an unnamed index level. It skips the numbers of the
/// frame's own columns, such as `__index_level_0__`.
pub(super) fn is_level_name(name: &str) -> bool {
    name.starts_with("__index_level_")
}

/// Fails if a column of `schema` is a level of an unnamed index, which may hold labels or the row numbers
/// of a sorted or filtered frame. Both are the same input.
pub(super) fn check_unnamed_levels(schema: &Schema) -> Result<()> {
    let levels = list_index_levels(schema);
    let mut names = levels.iter().filter_map(Value::as_str);
    match names.find(|name| is_level_name(name) && schema.fields().find(name).is_some()) {
        Some(name) => Err(Error::invalid_input(format!(
            "the table stores a pandas index, and the unnamed index {name:?} of the input may hold row \
             numbers; write the frame with index=False or preserve_index=False, and to store the index, \
             first make it a column with reset_index(names={name:?})"
        ))),
        None => Ok(()),
    }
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
