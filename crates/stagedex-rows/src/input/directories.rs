//! What the directories above an input file say about it.

use std::borrow::Cow;
use std::sync::Arc;

use arrow_array::{ArrayRef, RecordBatch, StringViewArray, UInt32Array};
use arrow_cast::{CastOptions, cast_with_options};
use arrow_schema::DataType;
use serde_json::Value;
use stagedex_core::{ColumnType, Error, Result, Schema};
use stagedex_index::get_arrow_type;

use super::RawBatches;
use super::json_numbers::keeps_integer;
use super::json_values::{check_value, report_unexpected};
use super::schema_inference::check_schema;

/// Beside these logs lie files whose rows were deleted, rewritten or never committed.
const TRANSACTION_LOGS: [(&str, &str); 3] = [
    ("_delta_log", "Delta Lake"),
    (".hoodie", "Hudi"),
    ("_spark_metadata", "Spark Structured Streaming"),
];
const NULL_PARTITION: &str = "__HIVE_DEFAULT_PARTITION__";

/// Whether the file or directory at `relative_path`, below a directory of inputs, is read. Spark
/// and Hadoop write `_SUCCESS`, `_temporary/` and `.NAME.crc` beside their output, but `_NAME=VALUE`
/// is a partition.
pub fn is_input_path(relative_path: &str) -> Result<bool> {
    let Some(hidden_name) = relative_path
        .split('/')
        .find(|name| name.starts_with(['.', '_']) && parse_partition(name).is_none())
    else {
        return Ok(true);
    };
    match TRANSACTION_LOGS
        .iter()
        .find(|(name, _)| *name == hidden_name)
    {
        Some((name, format)) => Err(Error::invalid_input(format!(
            "{name} marks a {format} table, whose files also hold deleted, replaced or uncommitted rows; \
             export its current rows as Parquet first"
        ))),
        None => Ok(false),
    }
}

/// Returns the name and value of each directory `NAME=VALUE` in `path`, innermost first. Writers of
/// such a Hive partition leave its column out of the files.
fn parse_partitions(path: &str) -> impl Iterator<Item = (Cow<'_, str>, &str)> {
    path.rsplit('/').skip(1).filter_map(parse_partition)
}

fn parse_partition(directory: &str) -> Option<(Cow<'_, str>, &str)> {
    let (name, value) = directory.split_once('=')?;
    let name = urlencoding::decode(name).ok()?;
    (!name.is_empty() && !name.starts_with('.')).then_some((name, value))
}

/// Adds a text column for each partition in `path` that the file at `path` lacks.
pub(super) fn add_partition_columns(mut schema: Schema, path: &str) -> Result<Schema> {
    for (name, _) in parse_partitions(path) {
        if schema.find_column(&name).is_err() {
            schema.add_column(name, ColumnType::Text);
        }
    }
    check_schema(schema)
}

/// Ends the widening of each column of `schema` to which `path` gives a value, which no survey reads.
pub(super) fn fix_partition_types(schema: &mut Schema, path: &str) {
    for (name, _) in parse_partitions(path) {
        for column in &mut schema.columns {
            column.can_widen &= column.name != name;
        }
    }
}

/// Gives the value of a partition in `path` to its column of `schema`, unless the file has values.
pub(super) fn fill_partition_columns(
    batches: RawBatches,
    path: &str,
    schema: &Schema,
) -> RawBatches {
    let values = schema.columns.iter().filter_map(|column| {
        let (_, text) = parse_partitions(path).find(|(name, _)| *name == column.name)?;
        let value = parse_value(text, &column.column_type)
            .map_err(|error| error.with_context(format!("directory {}={text}", column.name)));
        Some((column.name.clone(), value))
    });
    let values: Vec<_> = values.collect();
    if values.is_empty() {
        return batches;
    }
    Box::new(batches.map(move |batch| {
        let mut batch = batch?;
        for (name, value) in &values {
            // JSON Lines decodes a missing key as null.
            let column = batch.rows.column_by_name(name);
            if column.is_none_or(|column| column.logical_null_count() == column.len()) {
                batch.omissions.remove(std::slice::from_ref(name));
                batch.rows = replace_column(&batch.rows, name, &value.clone()?)?;
            }
        }
        Ok(batch)
    }))
}

/// Returns an array of one row.
fn parse_value(text: &str, column_type: &ColumnType) -> Result<ArrayRef> {
    let text = urlencoding::decode(text).map_err(Error::invalid_input)?;
    let value = StringViewArray::from(vec![(text != NULL_PARTITION).then_some(&*text)]);
    let strict = CastOptions {
        safe: false,
        ..CastOptions::default()
    };
    let data_type = get_arrow_type(column_type)?;
    if text != NULL_PARTITION {
        check_text(&text, &data_type)?;
    }
    cast_with_options(&value, &data_type, &strict).map_err(Error::invalid_input)
}

/// Applies the rules of JSON where a cast would round a number, truncate a time or invent a list.
fn check_text(text: &str, data_type: &DataType) -> Result<()> {
    // Text without digits is NaN, infinity or no number.
    if data_type.is_floating() && text.contains(|character: char| character.is_ascii_digit()) {
        let number = Value::from(text.trim().parse().unwrap_or(f64::NAN));
        if number.is_null() || !keeps_integer(text.trim(), &number) {
            return Err(report_unexpected(
                &text,
                &format!("a value of type {data_type}"),
            ));
        }
        return check_value(&number, data_type);
    }
    if data_type.is_temporal() || data_type.is_decimal() || data_type.is_nested() {
        return check_value(&text.into(), data_type);
    }
    Ok(())
}

fn replace_column(rows: &RecordBatch, name: &str, value: &ArrayRef) -> Result<RecordBatch> {
    let indexes = UInt32Array::from_value(0, rows.num_rows());
    let repeated = arrow_select::take::take(value, &indexes, None).map_err(Error::internal)?;
    let names = rows
        .schema_ref()
        .fields()
        .iter()
        .map(|field| field.name().as_str());
    let others = names
        .zip(rows.columns().iter().map(Arc::clone))
        .filter(|(other, _)| *other != name);
    RecordBatch::try_from_iter(others.chain([(name, repeated)])).map_err(Error::internal)
}
