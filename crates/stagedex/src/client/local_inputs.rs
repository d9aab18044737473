//! Reads the files of a write before their upload, since a node sees only one at a time.

use std::collections::BTreeSet;
use std::fs::File;

use stagedex_core::{Column, ColumnType, Result, Schema, WideningLimits};
use stagedex_rows::{Input, parse_column_type};

use super::Rows;
use crate::api::{RowFormat, TableDescription};

impl Rows {
    /// Returns the columns that the first file of JSON Lines among `parts` omits, as exports do with
    /// nulls, and that a later one has. A file that cannot be read is skipped, since its upload reports that.
    pub(super) async fn list_omitted_names(parts: &[Self]) -> Vec<String> {
        let inputs = open_files(parts, RowFormat::JsonLines);
        let list_names = |input: Input| input.list_json_names().ok().filter(|it| !it.is_empty());
        let scan = tokio::task::spawn_blocking(move || {
            let mut files = inputs.filter_map(list_names);
            let first_names = files.next().unwrap_or_default();
            Vec::from_iter(&files.flatten().collect::<BTreeSet<_>>() - &first_names)
        });
        scan.await.unwrap_or_default()
    }

    /// Returns `names`, and the columns whose first values in the CSV files among `parts` are strings.
    /// Another file may have only digits in them. It reads files until each column has had a value.
    pub(super) async fn list_string_names(
        parts: &[Self],
        table: TableDescription,
        names: Vec<String>,
    ) -> BTreeSet<String> {
        let (inputs, mut string_names) = (open_files(parts, RowFormat::Csv), BTreeSet::new());
        let has_no_values = |column: &Column| {
            column.is_untyped() && column.widening_limits == WideningLimits::default()
        };
        string_names.extend(names.clone());
        let scan = tokio::task::spawn_blocking(move || {
            let mut schema = create_schema(&table).ok()?;
            let decided = schema.columns.iter().filter(|it| !has_no_values(it));
            let decided_names = BTreeSet::from_iter(decided.map(|it| it.name.clone()));
            for input in inputs {
                if !schema.columns.is_empty() && !schema.columns.iter().any(has_no_values) {
                    break;
                }
                let input = input.with_string_column_names(names.clone());
                schema = input.choose_schema(&schema).unwrap_or(schema);
            }
            Some(schema.columns.into_iter().filter_map(move |column| {
                let is_string = column.column_type == ColumnType::Text && !column.can_widen;
                (is_string && !decided_names.contains(&column.name)).then_some(column.name)
            }))
        });
        string_names.extend(scan.await.ok().flatten().into_iter().flatten());
        string_names
    }
}

/// Returns a schema that takes the values that `table` takes.
fn create_schema(table: &TableDescription) -> Result<Schema> {
    let mut schema = Schema::new(&table.key);
    for (id, column) in (0..).zip(&table.schema) {
        let limits = (column.column_type == "string").then(WideningLimits::default);
        schema.columns.push(Column {
            id,
            name: column.name.clone(),
            column_type: parse_column_type(&column.name, &column.column_type, column.dimension)?,
            can_widen: limits.is_some(),
            is_optional: false,
            widening_limits: limits.unwrap_or_default(),
            is_inferred_partition: false,
        });
    }
    Ok(schema)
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
    let open = move |path| Input::from_text_file("", format, File::open(path).ok()?).ok();
    paths.into_iter().filter_map(open)
}
