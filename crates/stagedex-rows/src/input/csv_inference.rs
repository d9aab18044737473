//! Decides from all fields of a CSV column whether it holds numbers, and refuses a field that would
//! make a column of numbers or dates text.

use std::collections::HashMap;

use arrow_array::cast::AsArray;
use heck::ToSnakeCase;
use stagedex_core::{Column, Error, Result};

use super::csv::{FieldKind, decode_rows, open_records};
use super::csv_dialect::AMBIGUOUS_NUMBER_CAUSE;
use super::csv_fields::{CLASS_COUNT, FieldClass};
use super::descriptor::Input;
use super::line_chunks::{LineChunk, map_chunks};
use super::number_text::{is_float, is_number};
use super::value_errors::format_location;

/// A column that is mostly text after this many fields is read no further.
const TEXT_SAMPLE_COUNT: u64 = 1000;
/// Bounds the memory of the search for two spellings of a number.
const MAX_SPELLING_COUNT: usize = 1 << 18;
const INTEGER_PAIR_CAUSE: &str = "which may be a number with a decimal comma or a list of two \
    integers, and no other field shows which; use a decimal point, or declare a type such as Float64";
const PADDED_VERSION_CAUSE: &str = "which would lose its last zero, although the column's name \
    suggests a version; remove the zero, or declare a type such as Float64";
const STRING_REMEDY: &str = "to keep the column as text, name it in --string-columns \
    (string_column_names over HTTP) or declare it as string";

#[derive(Clone)]
struct Field {
    row: u64,
    line_number: u64,
    class: FieldClass,
    /// Truncated.
    text: String,
}

impl Field {
    fn new(chunk: &LineChunk, index: usize, class: FieldClass, text: &str) -> Self {
        Self {
            row: chunk.first_row + index as u64,
            line_number: chunk.lines[index].0,
            class,
            text: text.chars().take(60).collect(),
        }
    }

    fn create_error(&self, column: &str, cause: &str) -> Error {
        let message = format!("found {:?}, {cause}; {STRING_REMEDY}", self.text);
        let location = format_location(self.row, Some(self.line_number), Some(column));
        Error::invalid_input(message).with_context(location)
    }
}

/// The fields of one column that are not empty.
#[derive(Clone, Default)]
struct ColumnSummary {
    counts: [u64; CLASS_COUNT],
    first_fields: [Option<Field>; CLASS_COUNT],
    /// The fewest digits after the point of any number that has some.
    min_scale: Option<usize>,
    /// The most digits after the point of any number that ends in a zero there.
    max_padded_scale: usize,
    /// Whether a number cannot be that of a release, like `-1.5`, `2.05` or `1e-3`.
    excludes_releases: bool,
    /// The first number with a trailing zero after another decimal digit, like `3.10`.
    first_padded_number: Option<Field>,
    /// The first number that is also a list of two integers, like `38,40`.
    first_integer_pair: Option<Field>,
    /// Whether a number cannot be such a list, like `2,05`, `-1,5` or `2.5`.
    excludes_lists: bool,
}

impl ColumnSummary {
    fn add_field(&mut self, chunk: &LineChunk, index: usize, field: &str) {
        let number = chunk.dialect.normalize_number(field);
        let class = match number.as_deref() {
            None => FieldClass::AmbiguousNumber,
            Some(text) if chunk.dialect.delimiter == b';' => {
                FieldClass::classify_localized_field(text)
            }
            Some(text) => FieldClass::classify_field(text),
        };
        let text = &*number.unwrap_or_default();
        self.counts[class as usize] += 1;
        self.first_fields[class as usize]
            .get_or_insert_with(|| Field::new(chunk, index, class, field));
        if class != FieldClass::Float {
            return;
        }
        if is_integer_pair(field) {
            self.first_integer_pair
                .get_or_insert_with(|| Field::new(chunk, index, class, field));
        } else {
            self.excludes_lists = true;
        }
        let fraction = get_fraction(text);
        self.excludes_releases |= !text.starts_with(|it: char| it.is_ascii_digit())
            || fraction.is_none_or(|it| it.len() > 1 && it.starts_with('0'));
        if let Some(fraction) = fraction {
            self.min_scale = self.min_scale.into_iter().chain([fraction.len()]).min();
            if fraction.ends_with('0') {
                self.max_padded_scale = self.max_padded_scale.max(fraction.len());
                if fraction.bytes().any(|digit| digit != b'0') {
                    self.first_padded_number
                        .get_or_insert_with(|| Field::new(chunk, index, class, field));
                }
            }
        }
    }

    fn merge_summary(&mut self, later: Self) {
        self.max_padded_scale = self.max_padded_scale.max(later.max_padded_scale);
        for (index, field) in later.first_fields.into_iter().enumerate() {
            self.counts[index] += later.counts[index];
            self.first_fields[index] = self.first_fields[index].take().or(field);
        }
        self.min_scale = self.min_scale.into_iter().chain(later.min_scale).min();
        self.excludes_releases |= later.excludes_releases;
        self.first_padded_number = self
            .first_padded_number
            .take()
            .or(later.first_padded_number);
        self.first_integer_pair = self.first_integer_pair.take().or(later.first_integer_pair);
        self.excludes_lists |= later.excludes_lists;
    }

    fn count_fields(&self, classes: &[FieldClass]) -> u64 {
        classes.iter().map(|&it| self.counts[it as usize]).sum()
    }

    fn count_all_fields(&self) -> u64 {
        self.counts.iter().sum()
    }

    fn is_text(&self) -> bool {
        let text_count = self.count_fields(&[FieldClass::Code, FieldClass::Text]);
        text_count >= TEXT_SAMPLE_COUNT && 2 * text_count >= self.count_all_fields()
    }

    /// Whether `classes` have more than half of the fields that hold a value.
    fn has_majority(&self, classes: &[FieldClass]) -> bool {
        use FieldClass::{NonFinite, NullMarker, Placeholder};
        let missing_count = self.count_fields(&[NullMarker, Placeholder, NonFinite]);
        2 * self.count_fields(classes) > self.count_all_fields() - missing_count
    }

    fn find_first_except(&self, classes: &[FieldClass]) -> Option<&Field> {
        let fields = self.first_fields.iter().flatten();
        let others = fields.filter(|field| !classes.contains(&field.class));
        others.min_by_key(|field| field.row)
    }

    fn choose_kind(&self, name: &str, is_key: bool) -> Result<FieldKind> {
        use FieldClass::*;
        if self.count_all_fields() == 0 && !is_key {
            return Ok(FieldKind::UntypedText);
        }
        for (class, kind) in [(Boolean, FieldKind::Boolean), (Nested, FieldKind::Nested)] {
            if self.count_fields(&[class]) == self.count_all_fields().max(1) {
                return Ok(kind);
            }
        }
        // As text, the column would also take the numbers of a later file for text.
        if self.count_fields(&[NullMarker, NonFinite]) == self.count_all_fields()
            && let Some(field) = self.find_first_except(&[])
        {
            let cause =
                "and no other value shows the column's type; leave the field empty for null";
            return Err(field.create_error(name, cause));
        }
        // Integers beside a code, like `94107` beside `02134`, are codes too.
        let has_codes = self.count_fields(&[Code, DateOrCode]) > 0
            && self.count_fields(&[Float, AmbiguousNumber]) == 0;
        if !has_codes
            && self.has_majority(&[Integer, Float, LongFloat, FormattedNumber, AmbiguousNumber])
        {
            let Some(field) = self.find_first_except(&[Integer, Float, NonFinite]) else {
                return self.check_numbers(name).map(|()| FieldKind::Number);
            };
            let cause = match field.class {
                LongFloat => {
                    "which Float64 would round; round it to 15 digits, or declare a type such as \
                     Decimal128(38, 18)"
                }
                FormattedNumber => {
                    "expected a number such as -1234.5; remove its symbols and separators, and use a \
                     decimal point"
                }
                AmbiguousNumber => AMBIGUOUS_NUMBER_CAUSE,
                _ => "but the column has numbers; correct the field, or leave it empty for null",
            };
            return Err(field.create_error(name, cause));
        }
        // `20.10.17` stays a code unless another field or the name shows that the column has dates.
        let has_dates = self.count_fields(&[Date, FormattedDate]) > 0 || is_date_name(name);
        if !is_key && has_dates && self.has_majority(&[Date, FormattedDate, DateOrCode]) {
            self.check_dates(name, "the column has dates")?;
        }
        Ok(FieldKind::Text)
    }

    /// Fails if the numbers of the column `name` may be lists, or versions that a float would change.
    fn check_numbers(&self, name: &str) -> Result<()> {
        // A `release` may also be an amount, whereas versions may be like `18.04`.
        let words = list_words(name);
        let has_versions = words.last().is_some_and(|word| word == "version")
            || (words == ["release"] && !self.excludes_releases);
        match (&self.first_integer_pair, &self.first_padded_number) {
            (Some(field), _) if !self.excludes_lists => {
                Err(field.create_error(name, INTEGER_PAIR_CAUSE))
            }
            (_, Some(field)) if has_versions => Err(field.create_error(name, PADDED_VERSION_CAUSE)),
            _ => Ok(()),
        }
    }

    fn check_dates(&self, name: &str, reason: &str) -> Result<()> {
        self.find_first_except(&[FieldClass::Date])
            .map_or(Ok(()), |field| {
                let cause = format!(
                    "but {reason}; write a date as YYYY-MM-DD without padding, or leave the field \
                     empty for null"
                );
                Err(field.create_error(name, &cause))
            })
    }
}

/// Returns the words of `name`, which may be in camel case, in lowercase.
fn list_words(name: &str) -> Vec<String> {
    Vec::from_iter(name.to_snake_case().split('_').map(String::from))
}

/// Whether `name` is like `date_of_birth`, `orderDay`, `created_at` or the German `Lieferdatum`.
fn is_date_name(name: &str) -> bool {
    let is_date_word = |word: &String| word == "date" || word == "day" || word.ends_with("datum");
    let words = list_words(name);
    words.iter().any(is_date_word)
        || matches!(&words[..], [.., verb, last] if verb.ends_with("ed") && (last == "at" || last == "on"))
}

/// Whether `field` is two integers without a sign or a leading zero, separated by a comma.
fn is_integer_pair(field: &str) -> bool {
    let is_integer = |text: &str| is_number(text) && text.bytes().all(|it| it.is_ascii_digit());
    let parts = field.trim_ascii().split_once(',');
    parts.is_some_and(|(first, second)| is_integer(first) && is_integer(second))
}

/// Returns the digits after the point of `number`, unless it has an exponent.
fn get_fraction(number: &str) -> Option<&str> {
    let (_, fraction) = number.trim_ascii().split_once('.')?;
    (!fraction.is_empty() && !is_float(fraction)).then_some(fraction)
}

fn summarize_columns(input: &Input, indexes: &[usize]) -> Result<Vec<ColumnSummary>> {
    let (mut reader, schema) = open_records(input, usize::MAX)?;
    let mut summaries = vec![ColumnSummary::default(); indexes.len()];
    while !summaries.iter().all(ColumnSummary::is_text) {
        let chunks = reader.read_group()?;
        if chunks.is_empty() {
            break;
        }
        let chunk_summaries = map_chunks(&chunks, |chunk| -> Result<Vec<_>> {
            let rows = decode_rows(chunk, &schema)?;
            let summarize = |(&index, earlier): (&usize, &ColumnSummary)| {
                let mut summary = ColumnSummary::default();
                if !earlier.is_text() {
                    for (row, field) in rows.column(index).as_string_view().iter().enumerate() {
                        field.inspect(|field| summary.add_field(chunk, row, field));
                    }
                }
                summary
            };
            Ok(indexes.iter().zip(&summaries).map(summarize).collect())
        });
        for others in chunk_summaries {
            for (summary, other) in summaries.iter_mut().zip(others?) {
                summary.merge_summary(other);
            }
        }
    }
    Ok(summaries)
}

/// Returns `3.9` for `3.10`, and `3.99` for `3.100`: the release before one that gains a digit.
fn find_previous_release(number: &str) -> Option<String> {
    let (whole, fraction) = number.split_once('.')?;
    let zeros = fraction.strip_prefix('1')?;
    (!zeros.is_empty() && zeros.bytes().all(|it| it == b'0'))
        .then(|| format!("{whole}.{}", "9".repeat(zeros.len())))
}

/// Fails if the column `index` shows that a trailing zero is no padding: it has `3.10` beside `3.1`, or,
/// if it `may_have_releases`, beside `3.9`. Outside the key, `3` beside `3.0` is one number.
fn check_trailing_zeros(
    input: &Input,
    index: usize,
    is_key: bool,
    may_have_releases: bool,
) -> Result<()> {
    let (mut reader, schema) = open_records(input, usize::MAX)?;
    let name = schema.field(index).name();
    let (mut spellings, mut successors) = (HashMap::<String, String>::new(), Vec::new());
    loop {
        let chunks = reader.read_group()?;
        if chunks.is_empty() {
            break;
        }
        for chunk in &chunks {
            let rows = decode_rows(chunk, &schema)?;
            for (row, field) in rows.column(index).as_string_view().iter().enumerate() {
                let field = field.unwrap_or_default().trim_ascii();
                let text = &*chunk.dialect.normalize_number(field).unwrap_or_default();
                let number = match get_fraction(text) {
                    Some(_) => text.trim_end_matches('0').trim_end_matches('.'),
                    None if is_key => text,
                    None => continue,
                };
                let create_field = || Field::new(chunk, row, FieldClass::Float, field);
                match spellings.get(number) {
                    Some(earlier) if earlier != text => {
                        let cause = format!(
                            "which would become the same number as the earlier {earlier:?}; spell \
                             them alike, or declare a type such as Float64"
                        );
                        return Err(create_field().create_error(name, &cause));
                    }
                    None if spellings.len() < MAX_SPELLING_COUNT => {
                        spellings.insert(number.into(), text.into());
                        let previous = find_previous_release(text).filter(|_| may_have_releases);
                        successors.extend(previous.map(|it| (it, create_field())));
                    }
                    _ => {}
                }
            }
        }
    }
    let mut successors = successors.into_iter();
    let Some((previous, field)) = successors.find(|(it, _)| spellings.get(it) == Some(it)) else {
        return Ok(());
    };
    let cause = format!(
        "which would lose its last zero, although it may be the release after {previous:?}; give all \
         numbers the same number of decimals, or declare a type such as Float64"
    );
    Err(field.create_error(name, &cause))
}

/// Returns the kind of each of `columns`, which are indexes into the header with their names.
pub(super) fn infer_kinds(
    input: &Input,
    columns: &[(usize, &str)],
    key: Option<&str>,
) -> Result<Vec<FieldKind>> {
    let indexes = Vec::from_iter(columns.iter().map(|(index, _)| *index));
    // An excluded row such as `1.2.3` still shows that the `3.10` of another is text.
    let input = &input.with_all_rows();
    let summaries = summarize_columns(input, &indexes)?;
    let infer_kind = |(&(index, name), summary): (_, ColumnSummary)| {
        let is_key = key == Some(name);
        let kind = summary.choose_kind(name, is_key)?;
        let has_integer_keys = is_key && summary.count_fields(&[FieldClass::Integer]) > 0;
        let min_scale = summary.min_scale.filter(|_| !has_integer_keys);
        if kind == FieldKind::Number && summary.max_padded_scale > min_scale.unwrap_or(0) {
            check_trailing_zeros(input, index, is_key, !summary.excludes_releases)?;
        }
        Ok(kind)
    };
    columns.iter().zip(summaries).map(infer_kind).collect()
}

/// Fails if the fields of `column`, which has held only dates or empty strings, must not make it text:
/// after dates any other field, and after the empty strings of another format numbers, booleans or arrays.
pub(super) fn check_later_text(input: &Input, column: &Column) -> Result<()> {
    let (name, (_, schema)) = (&column.name, open_records(input, 1)?);
    let indexes = Vec::from_iter(schema.index_of(name));
    let Some(summary) = summarize_columns(input, &indexes)?.pop() else {
        return Ok(());
    };
    if column.widening_limits.has_dates() {
        return summary.check_dates(name, "the column has held dates");
    }
    let kind = summary.choose_kind(name, false)?;
    match summary.find_first_except(&[]) {
        Some(field) if kind != FieldKind::Text => {
            let cause = "but the column has held empty strings, which only text and times hold";
            Err(field.create_error(name, cause))
        }
        _ => Ok(()),
    }
}
