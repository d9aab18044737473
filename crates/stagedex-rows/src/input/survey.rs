//! Reads the columns whose types an input can change, before the input is decoded.
//!
//! Of JSON Lines, only the lines that a pattern selects are parsed.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use arrow_array::ArrayRef;
use arrow_schema::{DataType, FieldRef};
use regex::bytes::Regex;
use serde_json::Value;
use stagedex_core::{Column, Error, Result, Schema};
use stagedex_index::get_arrow_type;

use super::batches::{RawBatches, exclude_rows};
use super::csv::{FieldKind, JsonLineReader};
use super::descriptor::Input;
use super::format::InputFormat;
use super::ipc;
use super::json_lines::BATCH_VALUE_COUNT;
use super::json_numbers::RawEntries;
use super::line_chunks::{LineChunk, map_chunks};
use super::parquet_file::{ParquetFile, Selection};

/// What the values of one input require of one column. Invalid values are ignored, because decoding
/// reports them with their rows.
pub(super) trait ColumnSurvey: Sized {
    /// Returns `None` if this survey cannot change `column`, which has `data_type` and can widen.
    fn new(column: &Column, data_type: DataType, input: &Input) -> Option<Self>;
    /// Returns a pattern for at least the start of each JSON value that can change the column.
    fn get_value_pattern(&self) -> &'static str;
    fn add_json_value(&mut self, value: &Value);
    fn add_array(&mut self, field: &FieldRef, array: &ArrayRef) -> Result<()>;
    fn widen_column(self, column: &mut Column) -> Result<()>;
}

struct SurveyedColumn {
    schema_index: usize,
    name: String,
    value_pattern: &'static str,
}

/// Widens each column of `schema` to which `Survey` applies, as `input` requires.
pub(super) fn widen_columns<Survey: ColumnSurvey>(
    input: &Input,
    schema: &mut Schema,
) -> Result<()> {
    let (mut columns, mut surveys) = (Vec::new(), Vec::new());
    for (schema_index, column) in schema.columns.iter().enumerate() {
        if column.can_widen
            && let Some(survey) = Survey::new(column, get_arrow_type(&column.column_type)?, input)
        {
            columns.push(SurveyedColumn {
                schema_index,
                name: column.name.clone(),
                value_pattern: survey.get_value_pattern(),
            });
            surveys.push(survey);
        }
    }
    if columns.is_empty() {
        return Ok(());
    }
    if input.format.is_text() {
        // The fields of CSV decide the kind of a column that has no values yet.
        let get_kind = |name: &str| {
            let is_surveyed = columns.iter().any(|column| column.name == name);
            let column = schema.find_column(name).ok().filter(|_| is_surveyed);
            match column.filter(|(_, column)| column.is_untyped()) {
                Some((_, column)) if column.takes_any_type() => None,
                // The column allows empty strings already, and beside timestamps they are null.
                Some((_, column)) if column.widening_limits.requires_text_or_time() => {
                    Some(FieldKind::Text)
                }
                _ => Some(FieldKind::from_schema(schema, name)),
            }
        };
        visit_json_values(input, get_kind, &columns, |index, value| {
            surveys[index].add_json_value(value);
            ControlFlow::Continue(())
        })?;
    } else {
        visit_arrays(input, &columns, |index, field, array| {
            surveys[index].add_array(field, array)
        })?;
    }
    for (column, survey) in columns.iter().zip(surveys) {
        survey.widen_column(&mut schema.columns[column.schema_index])?;
    }
    Ok(())
}

/// Whether any row of `input`, even an excluded one, has a value other than null in the column `name`.
pub(super) fn has_values(input: &Input, name: &str) -> Result<bool> {
    let input = &input.with_all_rows();
    if input.format.is_text() {
        let column = SurveyedColumn {
            schema_index: 0,
            name: name.into(),
            value_pattern: r"[^n\s]",
        };
        let mut has_value = false;
        visit_json_values(
            input,
            |_| Some(FieldKind::Text),
            &[column],
            |_, value| {
                has_value = !value.is_null();
                if has_value {
                    ControlFlow::Break(())
                } else {
                    ControlFlow::Continue(())
                }
            },
        )?;
        return Ok(has_value);
    }
    for batch in read_columns(input, &[name.into()])? {
        match batch?.rows.column_by_name(name) {
            None => break,
            Some(array) if array.logical_null_count() < array.len() => return Ok(true),
            Some(_) => {}
        }
    }
    Ok(false)
}

/// Returns for each of `names` whether the rows of `input` have that column, even if only as null.
pub(super) fn find_columns(input: &Input, names: &[String]) -> Result<Vec<bool>> {
    let (input, mut are_present) = (&input.with_all_rows(), vec![false; names.len()]);
    if input.format.is_text() {
        let columns = Vec::from_iter(names.iter().map(|name| SurveyedColumn {
            schema_index: 0,
            name: name.clone(),
            value_pattern: r"\S",
        }));
        visit_json_values(
            input,
            |_| Some(FieldKind::Text),
            &columns,
            |index, _| {
                are_present[index] = true;
                if are_present.contains(&false) {
                    ControlFlow::Continue(())
                } else {
                    ControlFlow::Break(())
                }
            },
        )?;
    } else if let Some(batch) = read_columns(input, names)?.next().transpose()? {
        for (name, is_present) in names.iter().zip(&mut are_present) {
            *is_present = batch.rows.column_by_name(name).is_some();
        }
    }
    Ok(are_present)
}

/// Returns the rows of Parquet or Arrow, with at least those of the columns `names` that it has.
fn read_columns(input: &Input, names: &[String]) -> Result<RawBatches> {
    let part = input.selected_part.as_ref();
    let batches = match input.format {
        InputFormat::Parquet => ParquetFile::open(input)?.read_batches(Selection {
            part,
            column_names: Some(names),
            ..Selection::default()
        })?,
        _ => ipc::read_batches(&input.source),
    };
    Ok(exclude_rows(
        batches,
        input,
        part.map_or(0, |it| it.first_row),
    ))
}

/// Calls `visit` with an index into `columns` and each array of that column that has a value.
fn visit_arrays(
    input: &Input,
    columns: &[SurveyedColumn],
    mut visit: impl FnMut(usize, &FieldRef, &ArrayRef) -> Result<()>,
) -> Result<()> {
    let names: Vec<_> = columns.iter().map(|column| column.name.clone()).collect();
    for batch in read_columns(input, &names)? {
        let rows = batch?.rows;
        for (index, name) in names.iter().enumerate() {
            if let Some((field_index, field)) = rows.schema_ref().fields().find(name)
                && rows.column(field_index).logical_null_count() < rows.num_rows()
            {
                visit(index, field, rows.column(field_index))?;
            }
        }
    }
    Ok(())
}

/// Calls `visit` with an index into `columns` and a value of that column, in the order of the lines.
/// Invalid lines are skipped, because decoding reports them.
fn visit_json_values(
    input: &Input,
    get_kind: impl Fn(&str) -> Option<FieldKind>,
    columns: &[SurveyedColumn],
    mut visit: impl FnMut(usize, &Value) -> ControlFlow<()>,
) -> Result<()> {
    let mut reader = JsonLineReader::open(input, BATCH_VALUE_COUNT, get_kind)?;
    let line_filter = create_line_filter(columns)?;
    loop {
        let chunks = reader.read_group()?;
        if chunks.is_empty() {
            return Ok(());
        }
        for values in map_chunks(&chunks, |chunk| parse_values(chunk, columns, &line_filter)) {
            for (index, value) in values {
                if visit(index, &value).is_break() {
                    return Ok(());
                }
            }
        }
    }
}

/// Returns a pattern for a column's name before its `value_pattern`, or an escape that may spell a
/// name.
fn create_line_filter(columns: &[SurveyedColumn]) -> Result<Regex> {
    let mut name_bytes = columns.iter().flat_map(|column| column.name.bytes());
    let escape = if name_bytes.all(|byte| byte.is_ascii_alphanumeric() || byte == b'_') {
        r"\\u00[3-7]"
    } else {
        r"\\"
    };
    let mut suffixes = BTreeMap::<_, Vec<_>>::new();
    for SurveyedColumn {
        name,
        value_pattern,
        ..
    } in columns
    {
        // The end of a name suffices, and bounds the size of the pattern.
        let suffix = &name[name.ceil_char_boundary(name.len().saturating_sub(16))..];
        suffixes
            .entry(value_pattern)
            .or_default()
            .push(regex::escape(suffix));
    }
    let patterns = suffixes.iter().map(|(value_pattern, suffixes)| {
        format!(
            r#"(?:{})"(?-u:\s*:\s*(?:{value_pattern}))"#,
            suffixes.join("|")
        )
    });
    let patterns: Vec<_> = patterns.chain([escape.into()]).collect();
    Regex::new(&patterns.join("|")).map_err(Error::internal)
}

fn parse_values(
    chunk: &LineChunk,
    columns: &[SurveyedColumn],
    line_filter: &Regex,
) -> Vec<(usize, Value)> {
    let mut values = Vec::new();
    for (_, range) in &chunk.lines {
        let line = chunk.text[range.clone()].trim_ascii_end();
        if !line_filter.is_match(line) {
            continue;
        }
        let entries: RawEntries<'_> = serde_json::from_slice(line).unwrap_or_default();
        for (index, column) in columns.iter().enumerate() {
            if let Some(text) = entries.get(&column.name)
                && let Ok(value) = serde_json::from_str(text.get())
            {
                values.push((index, value));
            }
        }
    }
    values
}
