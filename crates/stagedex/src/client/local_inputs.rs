//! Reads the files of a write before their upload, since a node sees only one at a time.

mod edit_check;

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};

use stagedex_core::{Column, ColumnType, Error, ErrorKind, Result, Schema};
use stagedex_rows::{ExampleRow, Input, InputSpool, parse_column_type};

use super::Rows;
use super::request::format_input_path;
use crate::api::{RowFormat, TableDescription};

impl Rows {
    /// Returns the columns and the nested fields that the first file of JSON Lines among `parts` omits, as
    /// exports do with nulls, and that a later one has. A file that cannot be read is skipped, since its
    /// upload reports that.
    pub(super) async fn find_omitted_names(parts: &[Self]) -> (Vec<String>, ExampleRow) {
        let inputs = open_files(parts, RowFormat::JsonLines);
        let create_row = |input: Input| {
            input
                .create_example_row()
                .ok()
                .filter(|it| !it.0.is_empty())
        };
        let scan = tokio::task::spawn_blocking(move || {
            let mut rows = inputs.filter_map(create_row);
            let (first, mut later) = (rows.next().unwrap_or_default(), ExampleRow::default());
            rows.for_each(|row| later.merge_row(row));
            let names = later.0.keys().filter(|name| !first.0.contains_key(*name));
            let (names, mut example) = (
                Vec::from_iter(names.cloned()),
                first.find_added_fields(&later),
            );
            example.truncate_for_url(&names);
            (names, example)
        });
        scan.await.unwrap_or_default()
    }

    /// Returns `names`, and the columns whose first values in the CSV files among `parts` are strings.
    /// Another file may have only digits in them.
    pub(super) async fn list_string_names(
        parts: &[Self],
        table: TableDescription,
        names: Vec<String>,
    ) -> Result<BTreeSet<String>> {
        let inputs = open_files(parts, RowFormat::Csv);
        let scan = tokio::task::spawn_blocking(move || {
            let found_names = match create_schema(&table) {
                Ok(schema) => find_string_names(inputs, &schema, &names)?,
                Err(_) => Vec::new(),
            };
            Ok(names.into_iter().chain(found_names).collect())
        });
        scan.await.map_err(Error::internal)?
    }
}

/// Returns the columns without values in `table_schema` that `inputs` make strings, if they are read in
/// turn. It stops once the schema that a node gives to a later input decides the rest.
fn find_string_names(
    inputs: impl Iterator<Item = Input>,
    table_schema: &Schema,
    string_names: &[String],
) -> Result<Vec<String>> {
    let had_no_values = |column: &Column| {
        let stored = table_schema.find_column(&column.name);
        stored.map_or(true, |(_, stored)| stored.takes_any_type())
    };
    let mut schema = table_schema.clone();
    for (index, input) in inputs.enumerate() {
        // Only in a new table do the later parts start from the schema of the first.
        let is_shared = table_schema.columns.is_empty() && index == 1;
        let is_undecided = |column: &Column| {
            column.takes_any_type() || (!is_shared && column.is_untyped() && had_no_values(column))
        };
        if !schema.columns.is_empty() && !schema.columns.iter().any(is_undecided) {
            break;
        }
        let input = input.with_string_column_names(string_names.to_vec());
        match input.choose_schema(&schema) {
            Ok(chosen) => schema = chosen,
            Err(error) if error.kind == ErrorKind::InvalidInput => return Err(error),
            Err(_) => {}
        }
    }
    let strings = schema.columns.into_iter().filter(|column| {
        column.column_type == ColumnType::Text && !column.can_widen && had_no_values(column)
    });
    Ok(strings.map(|column| column.name).collect())
}

/// Returns a schema that takes the values that `table` takes.
fn create_schema(table: &TableDescription) -> Result<Schema> {
    let mut schema = Schema::new(&table.key);
    for (id, column) in (0..).zip(&table.schema) {
        let limits = (table.widening_columns.as_ref()).and_then(|it| it.get(&column.name));
        schema.columns.push(Column {
            id,
            name: column.name.clone(),
            column_type: parse_column_type(&column.name, &column.column_type, column.dimension)?,
            can_widen: limits.is_some(),
            is_optional: false,
            widening_limits: limits.copied().unwrap_or_default(),
            is_inferred_partition: table.inferred_partition_columns.contains(&column.name),
        });
    }
    Ok(schema)
}

fn open_file(format: RowFormat, path: &Path) -> Result<Input> {
    let name = format_input_path(path);
    let file = File::open(path).map_err(Error::unavailable)?;
    if format.is_text() {
        return Input::from_text_file(&name, format, file).map_err(Error::unavailable);
    }
    // The other decoders map their file into memory, so it must be one that cannot change.
    let mut spool = InputSpool::new(&std::env::temp_dir());
    let mut reader = BufReader::with_capacity(1 << 20, file);
    loop {
        let bytes = reader.fill_buf().map_err(Error::unavailable)?;
        let length = bytes.len();
        if length == 0 {
            return Ok(spool.finish(&name, format));
        }
        spool.push_bytes(bytes)?;
        reader.consume(length);
    }
}

/// Iterates over the whole text files of `format` among `parts` that can be opened, if there are several.
fn open_files(parts: &[Rows], format: RowFormat) -> impl Iterator<Item = Input> + use<> {
    let mut paths = Vec::from_iter(parts.iter().filter_map(|rows| match rows {
        Rows::File(own_format, path) if *own_format == format => Some(path.clone()),
        _ => None,
    }));
    if paths.len() < 2 {
        paths.clear();
    }
    // The node alone knows the types of partitions.
    let open = move |path: PathBuf| Some(open_file(format, &path).ok()?.without_partitions());
    paths.into_iter().filter_map(open)
}
