//! What the metadata of pandas says about the index and the time zones of an input's frame.

use std::collections::HashMap;
use std::sync::LazyLock;

use arrow_array::Array;
use arrow_array::cast::AsArray;
use arrow_array::types::Int64Type;
use arrow_schema::{DataType, Schema};
use regex::{Captures, Regex};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::Value;
use stagedex_core::{ColumnType, Error, Result};

use super::schema_inference::PANDAS_INDEX_NAME;

/// No frame has this many rows. Times in milliseconds since 2005, and most generated ids, are higher.
const MAX_ROW_NUMBER: i64 = 1 << 40;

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
/// frame's own columns, such as [`PANDAS_INDEX_NAME`].
pub(super) fn is_level_name(name: &str) -> bool {
    name.starts_with("__index_level_")
}

/// Returns the columns of `schema` that an update of a table with `table_schema` ignores: the levels of
/// an unnamed index that may hold row numbers. No level is updated without the others.
pub(super) fn list_ignored_levels(
    schema: &Schema,
    table_schema: &stagedex_core::Schema,
) -> Vec<String> {
    let levels = list_index_levels(schema);
    let mut names: Vec<_> = levels.iter().filter_map(Value::as_str).collect();
    names.retain(|name| is_level_name(name));
    let is_stored_as_integer = |name: &str| {
        let column_type = table_schema
            .find_column(name)
            .map(|(_, column)| &column.column_type);
        matches!(column_type, Ok(ColumnType::Arrow(text)) if text.parse().is_ok_and(|it: DataType| it.is_integer()))
    };
    let is_integer = |name: &str| {
        let field = schema.field_with_name(name);
        field.is_ok_and(|field| {
            let data_type = match field.data_type() {
                DataType::Dictionary(_, value_type) => value_type,
                data_type => data_type,
            };
            // A join makes row numbers floats or nulls if some are missing.
            data_type.is_integer()
                || ((data_type.is_floating() || data_type.is_null()) && is_stored_as_integer(name))
        })
    };
    if names.contains(&table_schema.key.as_str()) || !names.iter().any(|name| is_integer(name)) {
        return Vec::new();
    }
    // A level of other labels that the table lacks is refused like any unknown column.
    names.retain(|name| is_integer(name) || table_schema.find_column(name).is_ok());
    names.into_iter().map(String::from).collect()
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
