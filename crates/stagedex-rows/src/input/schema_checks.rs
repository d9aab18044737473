//! The limits on the names, the number and the key of a table's columns.

use std::collections::BTreeSet;

use arrow_schema::{DataType, FieldRef, Fields};
use stagedex_core::{ColumnType, Error, MAX_COLUMN_COUNT, MAX_LEAF_COUNT, Result, Schema};
use stagedex_index::get_arrow_type;

use crate::column_type::get_item_type;
use crate::format_column_type;
use crate::leaves::count_leaves;

/// Query results add these names to a row's columns.
const RESERVED_NAMES: [&str; 2] = ["_distance", "_score"];
/// Every manifest holds the names, and a leader caches many manifests.
const MAX_NAME_BYTES: usize = 4096;

pub(super) fn check_unique_names(fields: &Fields) -> Result<()> {
    let mut names = BTreeSet::new();
    match fields.iter().find(|field| !names.insert(field.name())) {
        Some(field) => Err(Error::invalid_input(format!(
            "column {:?} occurs twice",
            field.name()
        ))),
        None => Ok(()),
    }
}

/// Fails if a struct in `data_type` has two fields of one name.
pub(super) fn check_unique_field_names(data_type: &DataType) -> Result<()> {
    let mut names = BTreeSet::new();
    match data_type {
        DataType::Struct(fields) => fields.iter().try_for_each(|field| {
            if !names.insert(field.name()) {
                return Err(Error::invalid_input(format!(
                    "field {:?} occurs twice in a struct, which JSON cannot represent",
                    field.name()
                )));
            }
            check_unique_field_names(field.data_type())
        }),
        DataType::Map(entries, _) => check_unique_field_names(entries.data_type()),
        _ => get_item_type(data_type).map_or(Ok(()), check_unique_field_names),
    }
}

pub(super) fn check_column_count(column_count: usize) -> Result<()> {
    if column_count > MAX_COLUMN_COUNT {
        let message = format!("there are more than {MAX_COLUMN_COUNT} columns");
        return Err(Error::invalid_input(message));
    }
    Ok(())
}

pub(super) fn create_schema(columns: Vec<(String, ColumnType)>, key: &str) -> Result<Schema> {
    check_schema(Schema::new(key).with_columns(columns))
}

/// Fails if `name`, or the name of a field nested in `data_type`, exceeds [`MAX_NAME_BYTES`].
pub(super) fn check_name_lengths(name: &str, data_type: &DataType) -> Result<()> {
    if name.len() > MAX_NAME_BYTES {
        return Err(Error::invalid_input(format!(
            "the column or field name that starts with {:?} has {} bytes; the limit is \
             {MAX_NAME_BYTES}",
            String::from_iter(name.chars().take(40)),
            name.len()
        )));
    }
    let check_field = |field: &FieldRef| check_name_lengths(field.name(), field.data_type());
    match data_type {
        DataType::Struct(fields) => fields.iter().try_for_each(check_field),
        DataType::Map(entries, _) => check_field(entries),
        _ => get_item_type(data_type).map_or(Ok(()), |item| check_name_lengths(name, item)),
    }
}

fn check_leaf_count(schema: &Schema) -> Result<()> {
    let types = schema
        .columns
        .iter()
        .map(|it| get_arrow_type(&it.column_type));
    let leaf_count: usize = types.map(|it| Ok(count_leaves(&it?))).sum::<Result<_>>()?;
    if leaf_count > MAX_LEAF_COUNT {
        return Err(Error::invalid_input(format!(
            "there are {leaf_count} columns and nested fields; the limit is {MAX_LEAF_COUNT}"
        )));
    }
    Ok(())
}

/// Applies the limits on fields to the columns whose types in `widened` differ from those in
/// `earlier`. The other columns may predate the limits.
pub(super) fn check_widened_schema(earlier: &Schema, widened: &Schema) -> Result<()> {
    let mut has_new_leaves = false;
    for (earlier, column) in earlier.columns.iter().zip(&widened.columns) {
        if earlier.column_type != column.column_type {
            let data_type = get_arrow_type(&column.column_type)?;
            check_name_lengths("", &data_type)?;
            has_new_leaves |= count_leaves(&data_type) > 1;
        }
    }
    if has_new_leaves {
        check_leaf_count(widened)?;
    }
    Ok(())
}

/// Returns `schema` if a table can have it.
pub(super) fn check_schema(schema: Schema) -> Result<Schema> {
    check_column_count(schema.columns.len())?;
    check_leaf_count(&schema)?;
    for column in &schema.columns {
        check_name_lengths(&column.name, &get_arrow_type(&column.column_type)?)?;
    }
    if let Some(name) = RESERVED_NAMES
        .iter()
        .find(|name| schema.find_column(name).is_ok())
    {
        let message = format!("column name {name:?} is reserved for query results");
        return Err(Error::invalid_input(message));
    }
    let key = &schema.key;
    let (_, key_column) = schema
        .find_column(key)
        .map_err(|e| e.with_context("the key is missing"))?;
    let key_type = get_arrow_type(&key_column.column_type)?;
    if key_type != DataType::Utf8View && !key_type.is_integer() {
        return Err(Error::invalid_input(format!(
            "key column {key:?} has type {}, expected an integer or a string",
            format_column_type(&key_column.column_type)
        )));
    }
    Ok(schema)
}
