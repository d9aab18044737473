//! The columns that the partition directories above an input file supply.

use std::collections::BTreeSet;
use std::sync::Arc;

use arrow_array::{ArrayRef, RecordBatch, StringViewArray, UInt32Array, new_null_array};
use arrow_schema::Field;
use serde_json::Value;
use stagedex_core::{Column, ColumnType, Error, Result, Schema};
use stagedex_index::get_arrow_type;

use super::batches::RawBatches;
use super::descriptor::Input;
use super::json_numbers::keeps_integer;
use super::json_values::{check_value, create_array};
use super::local_times::cast_strictly;
use super::normalizer::MissingColumns;
use super::number_text::{is_float, keeps_float_digits};
use super::partition_paths::{NULL_PARTITION, Partition, parse_partitions};
use super::partition_types::{PartitionTypes, check_inferred_integer};
use super::schema_checks::check_schema;
use super::survey::{find_columns, has_values};
use super::value_errors::report_unexpected;

/// Extends `hash` by each partition of `input`. Without any it stays the same, as it was stored before.
pub(super) fn hash_partitions(input: &Input, hash: u128) -> u128 {
    list_partitions(input).fold(hash, |hash, partition| {
        let text = format!("{hash}/{}/{}", partition.name, partition.text);
        twox_hash::XxHash3_128::oneshot(text.as_bytes())
    })
}

/// Returns the partitions of `input`, innermost first.
fn list_partitions(input: &Input) -> impl Iterator<Item = Partition<'_>> {
    parse_partitions(if input.has_partitions {
        &input.name
    } else {
        ""
    })
}

pub(super) fn has_partition(input: &Input, name: &str) -> bool {
    list_partitions(input).any(|partition| partition.name == name)
}

/// Adds a column for each partition that the file lacks, and types those that it has as untyped nulls.
pub(super) fn add_partition_columns(mut schema: Schema, input: &Input) -> Result<Schema> {
    for Partition { name, .. } in list_partitions(input) {
        let index = match schema.find_column(&name) {
            Ok((index, column))
                if column.can_widen
                    && column.column_type == ColumnType::Text
                    && !has_values(input, &name)? =>
            {
                index
            }
            Ok(_) => continue,
            Err(_) => {
                schema.add_column(name, ColumnType::Text);
                schema.columns.len() - 1
            }
        };
        schema.columns[index].is_inferred_partition = true;
        schema.columns[index].can_widen = false;
    }
    PartitionTypes::from_input_names([&input.name]).apply_to_schema(&mut schema);
    input.partition_types.apply_to_schema(&mut schema);
    check_schema(schema)
}

/// Ends the widening of each column of `schema` to which a partition gives a value, which no survey
/// reads.
pub(super) fn fix_partition_types(schema: &mut Schema, input: &Input) {
    for Partition { name, .. } in list_partitions(input) {
        for column in &mut schema.columns {
            column.can_widen &= column.name != name;
        }
    }
}

/// Gives the value of each partition to its column of `schema`, unless the file has values for it.
pub(super) fn fill_partition_columns(
    batches: RawBatches,
    input: &Input,
    schema: &Schema,
    missing_columns: MissingColumns,
) -> Result<RawBatches> {
    // An error applies only if the file has rows.
    let (mut values, mut names) = (Vec::new(), BTreeSet::new());
    for Partition {
        name,
        text,
        is_root,
        is_distant,
    } in list_partitions(input)
    {
        if !names.insert(name.clone()) {
            continue;
        }
        let value = match schema.find_column(&name) {
            Ok(_) if has_values(input, &name)? => continue,
            // The name of the root must not replace a stored value, and null must not replace the name.
            Ok(_) if is_root && missing_columns == MissingColumns::Allow => {
                Err(Error::invalid_input(format!(
                    "the file has no values for column {name:?}, and an upsert takes none from its path; \
                 write them into the file, or move it out of this directory"
                )))
            }
            Ok(_) if is_distant && text != NULL_PARTITION && has_column(input, &name)? => {
                Err(Error::invalid_input(format!(
                    "column {name:?} is null in the file, and this directory may be no partition; to keep \
                     the nulls, load the file by a path without this directory; to store the directory's \
                     value, remove the column from the file"
                )))
            }
            Ok((_, column)) => parse_value(text, column),
            Err(_) if is_root => match find_column_ignoring_case(schema, &name) {
                Some(column) if !has_partition(input, column) && !has_values(input, column)? => {
                    Err(Error::invalid_input(format!(
                        "the name differs in case from column {column:?}, for which the file has no \
                         values; rename the directory"
                    )))
                }
                _ => continue,
            },
            Err(error) => Err(Error::invalid_input(format!(
                "{error}; add the column to the table, or load this directory by itself to ignore its name"
            ))),
        };
        let value = value.map_err(|error| error.with_context(format!("directory {name}={text}")));
        values.push((name.into_owned(), value));
    }
    Ok(Box::new(batches.map(move |batch| {
        let mut batch = batch?;
        if batch.rows.num_rows() > 0 {
            for (name, value) in &values {
                batch.omissions.remove(std::slice::from_ref(name));
                batch.rows = replace_column(&batch.rows, name, &value.clone()?)?;
            }
        }
        Ok(batch)
    })))
}

/// Whether the file has the column `name`, even with only nulls.
fn has_column(input: &Input, name: &str) -> Result<bool> {
    Ok(find_columns(input, &[name.into()])?.contains(&true))
}

fn find_column_ignoring_case<'a>(schema: &'a Schema, name: &str) -> Option<&'a str> {
    let name = name.to_lowercase();
    let mut names = schema.columns.iter().map(|column| column.name.as_str());
    names.find(|other| other.to_lowercase() == name)
}

/// Returns an array of one row.
fn parse_value(text: &str, column: &Column) -> Result<ArrayRef> {
    let text = urlencoding::decode(text).map_err(Error::invalid_input)?;
    let data_type = get_arrow_type(&column.column_type)?;
    if text == NULL_PARTITION {
        return Ok(new_null_array(&data_type, 1));
    }
    check_inferred_integer(column, &text)?;
    let value = if data_type.is_temporal() || data_type.is_decimal() || data_type.is_nested() {
        Value::from(&*text)
    } else if data_type.is_floating() && text.contains(|it: char| it.is_ascii_digit()) {
        // Text without digits is NaN, infinity or no number.
        let number = Value::from(text.trim().parse().unwrap_or(f64::NAN));
        let has_lost_digits = is_float(text.trim()) && !keeps_float_digits(text.trim());
        if number.is_null() || has_lost_digits || !keeps_integer(text.trim(), &number) {
            let expected = format!("a value of type {data_type}");
            return Err(report_unexpected(&text, &expected));
        }
        number
    } else {
        // Unlike a value in a file, this may be a padded integer, a boolean or raw bytes.
        let value: ArrayRef = Arc::new(StringViewArray::from(vec![&*text]));
        return cast_strictly(&value, &data_type).map_err(Error::invalid_input);
    };
    check_value(&value, &data_type)?;
    // An empty string is a null time in a file, but here null has a spelling of its own.
    let value =
        create_array(&data_type, &[value]).map_err(|it| Error::invalid_input(it.message))?;
    if value.is_null(0) {
        return Err(report_unexpected(&r#""""#, NULL_PARTITION));
    }
    Ok(value)
}

fn replace_column(rows: &RecordBatch, name: &str, value: &ArrayRef) -> Result<RecordBatch> {
    let indexes = UInt32Array::from_value(0, rows.num_rows());
    let repeated = arrow_select::take::take(value, &indexes, None).map_err(Error::internal)?;
    // The other fields keep their metadata, which names their extension types.
    let fields = rows.schema_ref().fields().iter().cloned();
    let others = fields
        .zip(rows.columns().iter().map(Arc::clone))
        .filter(|(field, _)| field.name() != name);
    let field = Arc::new(Field::new(name, repeated.data_type().clone(), true));
    let (fields, columns): (Vec<_>, Vec<_>) = others.chain([(field, repeated)]).unzip();
    RecordBatch::try_new(arrow_schema::Schema::new(fields).into(), columns).map_err(Error::internal)
}
