//! Rewrites CSV as JSON Lines, so that both have one set of rules for types and values.
//!
//! A field has no type of its own. Its column decides whether it becomes a JSON string or a literal.

use std::sync::{Arc, LazyLock};

use arrow_array::RecordBatch;
use arrow_array::cast::AsArray;
use arrow_schema::{DataType, Field, SchemaRef};
use regex::bytes::Regex;
use serde::de::IgnoredAny;
use stagedex_core::{Error, Result, Schema};
use stagedex_index::get_arrow_type;

use super::descriptor::Input;
use super::format::InputFormat;
use super::line_chunks::{LineChunk, LineChunkReader, map_chunks};
use super::schema_checks::{check_column_count, check_name_lengths, check_unique_names};

/// The JSON value that the fields of a column stand for.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum FieldKind {
    Text,
    Integer,
    Number,
    Boolean,
    Nested,
}

impl FieldKind {
    /// Returns the kind of the column `name` of `schema`. Decoding refuses any other name.
    pub fn from_schema(schema: &Schema, name: &str) -> Self {
        let column = schema.find_column(name);
        match column.and_then(|(_, column)| get_arrow_type(&column.column_type)) {
            Ok(DataType::Boolean) => Self::Boolean,
            Ok(data_type) if data_type.is_integer() => Self::Integer,
            Ok(data_type) if data_type.is_numeric() => Self::Number,
            Ok(data_type) if data_type.is_nested() => Self::Nested,
            _ => Self::Text,
        }
    }

    /// Returns the kind that `field` implies. One that a number would not preserve is text: `007`,
    /// `+4930123456`, `12e3`, and one with more digits than 64 bits hold.
    fn infer_from_field(field: &str) -> Self {
        if field.eq_ignore_ascii_case("true") || field.eq_ignore_ascii_case("false") {
            Self::Boolean
        } else if field.starts_with('[') && is_json(field) {
            Self::Nested
        } else if is_number(field) && (is_int64(field) || is_float64(field)) {
            Self::Number
        } else {
            Self::Text
        }
    }

    /// A field that is not of this kind becomes a string, which its column may refuse.
    fn write_field(self, field: &str, output: &mut Vec<u8>) {
        let trimmed = field.trim_ascii();
        let is_any = |words: [&str; 3]| words.iter().any(|it| it.eq_ignore_ascii_case(trimmed));
        match self {
            Self::Integer if is_number(trimmed) && !may_be_code(trimmed) => {
                write_number(trimmed, output)
            }
            Self::Number if is_number(trimmed) => write_number(trimmed, output),
            Self::Boolean if is_any(["true", "t", "1"]) => output.extend(b"true"),
            Self::Boolean if is_any(["false", "f", "0"]) => output.extend(b"false"),
            Self::Nested if trimmed.starts_with(['[', '{']) && is_json(trimmed) => {
                output.extend(trimmed.as_bytes());
            }
            _ => serde_json::to_writer(output, field).expect("a string has a JSON form"),
        }
    }
}

fn is_json(text: &str) -> bool {
    serde_json::from_str::<IgnoredAny>(text).is_ok()
}

fn is_int64(text: &str) -> bool {
    text.parse::<i64>().is_ok()
}

/// Whether the number `text` is also hexadecimal, like `12e3`. Programs write `1.2e4` or `1e+04`.
fn may_be_code(text: &str) -> bool {
    text.contains(['e', 'E']) && text.bytes().all(|it| it.is_ascii_hexdigit())
}

fn list_significant_digits(number: &str) -> String {
    let mantissa = number.split(['e', 'E']).next().unwrap_or_default();
    mantissa
        .replace(['-', '.'], "")
        .trim_matches('0')
        .to_owned()
}

/// Whether the number `text` is written as a float, and `f64` preserves all of its digits.
fn is_float64(text: &str) -> bool {
    if !text.contains(['.', 'e', 'E']) || may_be_code(text) {
        return false;
    }
    if text.len() <= f64::DIGITS as usize && !text.contains(['e', 'E']) {
        return true;
    }
    let (digits, value) = (
        list_significant_digits(text),
        text.parse().unwrap_or(f64::NAN),
    );
    let precision = digits.len().clamp(1, u8::MAX.into()) - 1;
    list_significant_digits(&format!("{value:e}")) == digits
        || list_significant_digits(&format!("{value:.precision$e}")) == digits
}

/// Whether `text` is a JSON number, or one like `.5` or `5.`, which databases write.
fn is_number(text: &str) -> bool {
    static PATTERN: LazyLock<Regex> = LazyLock::new(|| {
        let pattern = r"(?-u)^-?(?:(?:0|[1-9]\d*)(?:\.\d*)?|\.\d+)(?:[eE][-+]?\d{1,3})?$";
        Regex::new(pattern).expect("the pattern is valid")
    });
    PATTERN.is_match(text.as_bytes())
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

fn create_text_schema(names: impl Iterator<Item = String>) -> SchemaRef {
    let fields = names.map(|name| Field::new(name, DataType::Utf8View, true));
    Arc::new(arrow_schema::Schema::new(Vec::from_iter(fields)))
}

/// Returns a reader of the records after the header, and a text column for each of its names.
fn open_records(input: &Input, max_row_count: usize) -> Result<(LineChunkReader, SchemaRef)> {
    let mut reader = LineChunkReader::new(&input.source, max_row_count)?;
    let Some((header, field_count)) = reader.read_csv_header()? else {
        return Ok((reader, create_text_schema(std::iter::empty())));
    };
    check_column_count(field_count)?;
    let unnamed = create_text_schema(std::iter::repeat_n(String::new(), field_count));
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
            "the header {name:.80?} has no comma; separate the fields of CSV with commas"
        )));
    }
    let schema = create_text_schema(names.into_iter());
    check_unique_names(schema.fields())?;
    Ok((reader, schema))
}

/// Returns the kind that all fields of each column share, or else text. It stops reading once each of
/// the columns `indexes` has text.
fn infer_kinds(input: &Input, indexes: &[usize]) -> Result<Vec<FieldKind>> {
    let (mut reader, schema) = open_records(input, usize::MAX)?;
    let merge = |kind: Option<FieldKind>, other: FieldKind| match kind {
        Some(kind) if kind != other => Some(FieldKind::Text),
        _ => Some(other),
    };
    let mut kinds = vec![None; indexes.len()];
    while kinds.iter().any(|kind| *kind != Some(FieldKind::Text)) {
        let chunks = reader.read_group()?;
        if chunks.is_empty() {
            break;
        }
        let chunk_kinds = map_chunks(&chunks, |chunk| -> Result<Vec<_>> {
            let rows = decode_records(chunk, &schema)?;
            let infer_column = |&index: &usize| {
                let fields = rows.column(index).as_string_view().iter().flatten();
                fields.map(FieldKind::infer_from_field).fold(None, merge)
            };
            Ok(indexes.iter().map(infer_column).collect())
        });
        for others in chunk_kinds {
            for (kind, other) in kinds.iter_mut().zip(others?) {
                *kind = other.map_or(*kind, |other| merge(*kind, other));
            }
        }
    }
    let kinds = kinds.into_iter();
    Ok(kinds.map(|kind| kind.unwrap_or(FieldKind::Text)).collect())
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
        if input.format != InputFormat::Csv {
            return Ok(Self {
                chunks: LineChunkReader::new(&input.source, max_chunk_row_count)?,
                csv_columns: None,
            });
        }
        let (chunks, schema) = open_records(input, max_chunk_row_count)?;
        let kinds = Vec::from_iter(schema.fields().iter().map(|field| get_kind(field.name())));
        let undecided = Vec::from_iter((0..kinds.len()).filter(|&index| kinds[index].is_none()));
        let mut inferred = infer_kinds(input, &undecided)?.into_iter();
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

    /// See [`LineChunkReader::read_group`].
    pub fn read_group(&mut self) -> Result<Vec<LineChunk>> {
        let chunks = self.chunks.read_group()?;
        let Some((schema, kinds)) = &self.csv_columns else {
            return Ok(chunks);
        };
        let rewritten = map_chunks(&chunks, |chunk| rewrite_chunk(chunk, schema, kinds));
        rewritten.into_iter().collect()
    }
}

fn rewrite_chunk(chunk: &LineChunk, schema: &SchemaRef, kinds: &[FieldKind]) -> Result<LineChunk> {
    let rows = decode_records(chunk, schema)?;
    let columns = Vec::from_iter(rows.columns().iter().map(|it| it.as_string_view()));
    let (mut text, mut lines) = (Vec::with_capacity(2 * chunk.text.len()), Vec::new());
    for (row, (line_number, _)) in chunk.lines.iter().enumerate() {
        let start = text.len();
        for ((field, column), kind) in schema.fields().iter().zip(&columns).zip(kinds) {
            text.push(if text.len() == start { b'{' } else { b',' });
            FieldKind::Text.write_field(field.name(), &mut text);
            text.push(b':');
            match column.value(row) {
                "" => text.extend(b"null"),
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
    })
}
