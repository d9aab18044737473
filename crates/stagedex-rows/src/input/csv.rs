//! Rewrites CSV as JSON Lines, so that both have one set of rules for types and values.
//!
//! A field has no type of its own. Its column decides whether it becomes a JSON string or a literal.

use std::cell::LazyCell;
use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use arrow_array::RecordBatch;
use arrow_array::cast::AsArray;
use arrow_schema::{DataType, Field, SchemaRef};
use serde::de::IgnoredAny;
use stagedex_core::{ColumnType, Error, Result, Schema};
use stagedex_index::get_arrow_type;

use super::csv_dialect::AMBIGUOUS_NUMBER_CAUSE;
use super::csv_inference::infer_kinds;
use super::csv_records::find_quoted_fields;
use super::descriptor::Input;
use super::format::InputFormat;
use super::line_chunks::{LineChunk, LineChunkReader, map_chunks};
use super::number_text::{is_number, may_be_code, may_be_rounded_integer};
use super::schema_checks::{check_column_count, check_name_lengths, check_unique_names};
use super::text_values::is_non_finite_word;
use super::value_errors::format_location;

/// The metadata key of a field's name in the header, if its column has another case.
const HEADER_NAME_KEY: &str = "header_name";

/// The JSON value that the fields of a column stand for.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum FieldKind {
    Text,
    /// Like `Text`, but `""` is an empty string. In other columns, also of dates, it is null.
    TextOrEmpty,
    /// For a column that has no other value yet. It is `Text` in a record that has only quoted
    /// fields, like its header, since such a writer spells null as `""` too. Otherwise `TextOrEmpty`.
    UntypedText,
    Integer,
    Number,
    Boolean,
    Nested,
}

impl FieldKind {
    /// Returns the kind of the column `name` of `schema`. Decoding refuses any other name.
    pub fn from_schema(schema: &Schema, name: &str) -> Self {
        let Ok((_, column)) = schema.find_column(name) else {
            return Self::Text;
        };
        let is_string = column.column_type == ColumnType::Text && name != schema.key;
        match get_arrow_type(&column.column_type) {
            _ if is_string && !column.is_untyped() => Self::TextOrEmpty,
            _ if is_string && column.widening_limits.has_only_empty_text => Self::UntypedText,
            Ok(DataType::BinaryView) => Self::TextOrEmpty,
            Ok(DataType::Boolean) => Self::Boolean,
            Ok(data_type) if data_type.is_integer() => Self::Integer,
            Ok(data_type) if data_type.is_numeric() => Self::Number,
            Ok(data_type) if data_type.is_nested() => Self::Nested,
            _ => Self::Text,
        }
    }

    /// A field that is not of this kind becomes a string, which its column may refuse.
    fn write_field(self, field: &str, output: &mut Vec<u8>) {
        let trimmed = field.trim_ascii();
        let is_any = |words: [&str; 3]| words.iter().any(|it| it.eq_ignore_ascii_case(trimmed));
        match self {
            Self::Integer
                if is_number(trimmed)
                    && !(may_be_code(trimmed) || may_be_rounded_integer(trimmed)) =>
            {
                write_number(trimmed, output)
            }
            Self::Number if is_number(trimmed) => write_number(trimmed, output),
            Self::Number if is_non_finite_word(trimmed) => Self::Text.write_field(trimmed, output),
            Self::Boolean if is_any(["true", "t", "1"]) => output.extend(b"true"),
            Self::Boolean if is_any(["false", "f", "0"]) => output.extend(b"false"),
            Self::Nested if trimmed.starts_with(['[', '{']) && is_json(trimmed) => {
                output.extend(trimmed.as_bytes());
            }
            _ => serde_json::to_writer(output, field).expect("a string has a JSON form"),
        }
    }
}

pub(super) fn is_json(text: &str) -> bool {
    serde_json::from_str::<IgnoredAny>(text).is_ok()
}

fn write_number(text: &str, output: &mut Vec<u8>) {
    let Some((whole, fraction)) = text.split_once('.') else {
        return output.extend(text.as_bytes());
    };
    let is_digit = |character: char| character.is_ascii_digit();
    let point = match (whole.ends_with(is_digit), fraction.starts_with(is_digit)) {
        (false, _) => "0.",
        (_, false) => ".0",
        _ => ".",
    };
    for piece in [whole, point, fraction] {
        output.extend(piece.as_bytes());
    }
}

/// Returns the fields of the records of `chunk`, which have been checked. An empty one is null.
fn decode_records(chunk: &LineChunk, schema: &SchemaRef) -> Result<RecordBatch> {
    let mut decoder = arrow_csv::ReaderBuilder::new(schema.clone())
        .with_delimiter(chunk.dialect.delimiter)
        .with_batch_size(chunk.lines.len())
        .build_decoder();
    // The decoder would drop U+FEFF from the start of its input.
    for text in [b"\n", &chunk.text[..]] {
        decoder.decode(text).map_err(Error::invalid_input)?;
    }
    let batch = decoder.flush().map_err(Error::invalid_input)?;
    batch
        .filter(|batch| batch.num_rows() == chunk.lines.len())
        .ok_or_else(|| Error::internal("the CSV decoder found another number of records"))
}

/// Like [`decode_records`], but refuses a repeat of the header, which concatenated files have.
pub(super) fn decode_rows(chunk: &LineChunk, schema: &SchemaRef) -> Result<RecordBatch> {
    let rows = decode_records(chunk, schema)?;
    let columns = Vec::from_iter(rows.columns().iter().map(|it| it.as_string_view()));
    let is_header = |&row: &usize| {
        let mut pairs = schema.fields().iter().zip(&columns);
        pairs.all(|(field, column)| {
            let name = field
                .metadata()
                .get(HEADER_NAME_KEY)
                .unwrap_or(field.name());
            column.value(row).trim_start_matches('\u{FEFF}') == name
        })
    };
    match (0..rows.num_rows()).find(is_header) {
        Some(row) if columns.len() > 1 => {
            let location =
                format_location(chunk.first_row + row as u64, Some(chunk.lines[row].0), None);
            let message = "the record repeats the header; remove it, or load the files separately";
            Err(Error::invalid_input(message).with_context(location))
        }
        _ => Ok(rows),
    }
}

/// A name that `column_names` lacks becomes the only one of them that differs just in case, unless the
/// header has that too.
fn create_text_schema(names: &[String], column_names: &[String]) -> SchemaRef {
    let [header, columns] = [names, column_names].map(HashSet::<&String>::from_iter);
    let fields = names.iter().map(|name| {
        let field = Field::new(name, DataType::Utf8View, true);
        if columns.contains(name) {
            return field;
        }
        match Vec::from_iter(
            column_names
                .iter()
                .filter(|it| it.eq_ignore_ascii_case(name)),
        )[..]
        {
            [column_name] if !header.contains(column_name) => field
                .with_name(column_name)
                .with_metadata(HashMap::from([(HEADER_NAME_KEY.to_owned(), name.clone())])),
            _ => field,
        }
    });
    Arc::new(arrow_schema::Schema::new(Vec::from_iter(fields)))
}

/// Returns a reader of the records after the header, and a text column for each of its names.
pub(super) fn open_records(
    input: &Input,
    max_row_count: usize,
) -> Result<(LineChunkReader, SchemaRef)> {
    let mut reader = LineChunkReader::new(input, max_row_count)?;
    let Some((header, field_count)) = reader.read_csv_header()? else {
        return Ok((reader, create_text_schema(&[], &[])));
    };
    check_column_count(field_count)?;
    let unnamed = create_text_schema(&vec![String::new(); field_count], &[]);
    let mut names = Vec::new();
    for (index, column) in decode_records(&header, &unnamed)?
        .columns()
        .iter()
        .enumerate()
    {
        let name = column.as_string_view().iter().next().flatten();
        let name = name.ok_or_else(|| {
            Error::invalid_input(format!(
                "field {} of the header is empty; name every column, and write a pandas frame with \
                 index=False",
                index + 1
            ))
        })?;
        check_name_lengths(name, &DataType::Null)?;
        names.push(name.to_owned());
    }
    if let [name] = &names[..]
        && name.contains([';', '\t', '|'])
    {
        return Err(Error::invalid_input(format!(
            "the header {name:.80?} has no comma; separate the fields of CSV with commas or semicolons"
        )));
    }
    let schema = create_text_schema(&names, &input.table_column_names);
    check_unique_names(schema.fields())?;
    Ok((reader, schema))
}

/// The lines of JSON Lines, or those that the records of CSV stand for.
pub(super) struct JsonLineReader {
    chunks: LineChunkReader,
    /// The header of CSV, and the kind of each of its columns.
    csv_columns: Option<(SchemaRef, Vec<FieldKind>)>,
}

impl JsonLineReader {
    /// `get_kind` takes the name of a column of CSV, and returns `None` if its fields decide.
    pub fn open(
        input: &Input,
        max_chunk_row_count: usize,
        get_kind: impl Fn(&str) -> Option<FieldKind>,
    ) -> Result<Self> {
        Self::open_with_key(input, max_chunk_row_count, None, get_kind)
    }

    /// Like [`Self::open`], for a table without a schema whose key column is `key`.
    pub fn open_with_key(
        input: &Input,
        max_chunk_row_count: usize,
        key: Option<&str>,
        get_kind: impl Fn(&str) -> Option<FieldKind>,
    ) -> Result<Self> {
        if input.format != InputFormat::Csv {
            return Ok(Self {
                chunks: LineChunkReader::new(input, max_chunk_row_count)?,
                csv_columns: None,
            });
        }
        let (chunks, schema) = open_records(input, max_chunk_row_count)?;
        if let Some(key) = key {
            check_first_header(&schema, key, chunks.has_unterminated_line())?;
        }
        let names = schema.fields().iter().map(|field| field.name().as_str());
        let kinds = Vec::from_iter(names.clone().map(get_kind));
        let undecided = Vec::from_iter(names.enumerate().filter(|it| kinds[it.0].is_none()));
        let mut inferred = infer_kinds(input, &undecided, key)?.into_iter();
        let kinds = kinds.iter().filter_map(|it| it.or_else(|| inferred.next()));
        Ok(Self {
            chunks,
            csv_columns: Some((schema, kinds.collect())),
        })
    }

    /// Returns the index of the column `name` in the header of CSV.
    pub fn find_header_index(&self, name: &str) -> Option<usize> {
        self.csv_columns.as_ref()?.0.index_of(name).ok()
    }

    /// Fails if the header of CSV has a name that `table_schema` lacks. It may be the only record.
    pub fn check_header(&self, table_schema: &Schema) -> Result<()> {
        let Some((schema, _)) = self.csv_columns.as_ref() else {
            return Ok(());
        };
        for field in schema
            .fields()
            .iter()
            .filter(|_| !table_schema.columns.is_empty())
        {
            table_schema.find_column(field.name()).map_err(|error| {
                error.with_context("the first line is the header, and must name the columns")
            })?;
        }
        Ok(())
    }

    /// See [`LineChunkReader::read_group`].
    pub fn read_group(&mut self) -> Result<Vec<LineChunk>> {
        let chunks = self.chunks.read_group()?;
        let Some((schema, kinds)) = &self.csv_columns else {
            return Ok(chunks);
        };
        let has_quoted_header = self.chunks.has_quoted_header();
        let rewritten = map_chunks(&chunks, |chunk| {
            rewrite_chunk(chunk, schema, kinds, has_quoted_header)
        });
        rewritten.into_iter().collect()
    }
}

/// Fails if `header` may be a record, and so gives a table whose key column is `key` no row.
fn check_first_header(header: &SchemaRef, key: &str, is_unterminated: bool) -> Result<()> {
    if !header.fields().is_empty() && header.index_of(key).is_err() {
        return Err(Error::invalid_input(format!(
            "the header has no key column {key:?}; the first line must name the columns, and their \
             spaces must match"
        )));
    }
    if !header.fields().is_empty() && is_unterminated {
        return Err(Error::invalid_input(
            "the input has no line break, so all of it is the header; with curl, use --data-binary",
        ));
    }
    Ok(())
}

fn rewrite_chunk(
    chunk: &LineChunk,
    schema: &SchemaRef,
    kinds: &[FieldKind],
    has_quoted_header: bool,
) -> Result<LineChunk> {
    let rows = decode_rows(chunk, schema)?;
    let columns = Vec::from_iter(rows.columns().iter().map(|it| it.as_string_view()));
    let (mut text, mut lines) = (Vec::with_capacity(2 * chunk.text.len()), Vec::new());
    for (row, (line_number, range)) in chunk.lines.iter().enumerate() {
        let (start, are_quoted) = (
            text.len(),
            LazyCell::new(|| {
                find_quoted_fields(&chunk.text[range.clone()], chunk.dialect.delimiter)
            }),
        );
        for (index, (field, column)) in schema.fields().iter().zip(&columns).enumerate() {
            let kind = kinds[index];
            text.push(if text.len() == start { b'{' } else { b',' });
            FieldKind::Text.write_field(field.name(), &mut text);
            text.push(b':');
            match column.value(row) {
                "" if kind == FieldKind::TextOrEmpty && are_quoted[index] => text.extend(b"\"\""),
                "" if kind == FieldKind::UntypedText
                    && are_quoted[index]
                    && !(has_quoted_header && are_quoted.iter().all(|&it| it)) =>
                {
                    text.extend(b"\"\"")
                }
                "" => text.extend(b"null"),
                value if matches!(kind, FieldKind::Integer | FieldKind::Number) => {
                    let number = chunk.dialect.normalize_number(value).ok_or_else(|| {
                        let row = chunk.first_row + row as u64;
                        Error::invalid_input(format!(
                            "found {value:.60?}, {AMBIGUOUS_NUMBER_CAUSE}"
                        ))
                        .with_context(format_location(
                            row,
                            Some(*line_number),
                            Some(field.name()),
                        ))
                    })?;
                    kind.write_field(&number, &mut text);
                }
                value => kind.write_field(value, &mut text),
            }
        }
        text.push(b'}');
        lines.push((*line_number, start..text.len()));
    }
    Ok(LineChunk {
        text,
        lines,
        first_row: chunk.first_row,
        dialect: chunk.dialect,
    })
}
