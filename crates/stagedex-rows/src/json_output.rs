//! Encoding of returned columns as JSON.

use std::sync::Arc;

use arrow_array::Array;
use arrow_array::cast::AsArray;
use arrow_array::temporal_conversions::{
    MICROSECONDS, MILLISECONDS, SECONDS_IN_DAY, timestamp_s_to_datetime,
};
use arrow_array::types::{Float16Type, Float32Type, Float64Type};
use arrow_cast::display::{ArrayFormatter, FormatOptions};
use arrow_json::writer::{Encoder, EncoderFactory, EncoderOptions, NullableEncoder, make_encoder};
use arrow_schema::{ArrowError, DataType, Field, FieldRef, TimeUnit};
use serde::Serialize;
use serde_json::Value;
use stagedex_core::{Error, Result, memory};

use crate::input::is_64_bit_integer;

/// The number of decimal digits that every `f64` preserves.
const EXACT_DIGIT_COUNT: u8 = 15;
/// How `arrow_cast` formats a duration that is out of range.
const INVALID_DURATION: &str = "<invalid>";

/// A column whose text may be longer reserves its memory first.
const MAX_UNRESERVED_BYTES: usize = 16 << 20;
/// The length of `\u0000`.
const MAX_ESCAPE_BYTES: usize = 6;

/// The JSON text of each row of an array.
///
/// Vectors become arrays of numbers, dates and times ISO 8601 strings, binary values hexadecimal
/// strings, and decimals of over 15 digits strings. A float that is not finite becomes a string, and a
/// date or timestamp beyond the calendar the number of its units. A map becomes an object, whose names are the
/// JSON text of its keys unless those are strings.
pub struct JsonColumn {
    text: Vec<u8>,
    /// The start of each row in `text`, and the end of the last.
    offsets: Vec<usize>,
}

impl JsonColumn {
    pub fn encode(array: &dyn Array) -> Result<Self> {
        let field = Arc::new(Field::new("", array.data_type().clone(), true));
        let options = EncoderOptions::default()
            .with_explicit_nulls(true)
            .with_encoder_factory(Arc::new(ScalarEncoders));
        let mut encoder = make_encoder(&field, array, &options).map_err(Error::internal)?;
        let (mut text, mut offsets) = (Vec::new(), vec![0]);
        if bound_json_bytes(array, |text| MAX_ESCAPE_BYTES * text.len()) > MAX_UNRESERVED_BYTES {
            text = memory::try_allocate(bound_json_bytes(array, count_escaped_bytes))?;
        }
        for row in 0..array.len() {
            encode_nullable(&mut encoder, row, &mut text);
            offsets.push(text.len());
        }
        Ok(Self { text, offsets })
    }

    pub fn get_text(&self, row: usize) -> &[u8] {
        &self.text[self.offsets[row]..self.offsets[row + 1]]
    }

    /// Returns the length of the text of all rows.
    pub fn count_bytes(&self) -> usize {
        self.text.len()
    }
}

/// Returns about the greatest length of the JSON text of `array`, given that of a string.
fn bound_json_bytes(array: &dyn Array, bound_string: fn(&str) -> usize) -> usize {
    let bound_child = |child: &dyn Array| bound_json_bytes(child, bound_string);
    let content_bytes = match array.data_type() {
        DataType::Utf8View => array
            .as_string_view()
            .iter()
            .flatten()
            .map(bound_string)
            .sum(),
        DataType::Utf8 => array
            .as_string::<i32>()
            .iter()
            .flatten()
            .map(bound_string)
            .sum(),
        DataType::LargeUtf8 => array
            .as_string::<i64>()
            .iter()
            .flatten()
            .map(bound_string)
            .sum(),
        DataType::BinaryView => 2 * array.as_binary_view().total_bytes_len(),
        DataType::List(_) => bound_child(array.as_list::<i32>().values()),
        DataType::LargeList(_) => bound_child(array.as_list::<i64>().values()),
        DataType::FixedSizeList(_, length) => {
            // A null vector has elements too, but no text.
            let row_bytes = bound_child(array.as_fixed_size_list().values()) / array.len().max(1);
            row_bytes.max(*length as usize) * (array.len() - array.null_count())
        }
        DataType::Map(..) => bound_child(array.as_map().entries()),
        DataType::Struct(fields) => {
            let name_bytes: usize = fields.iter().map(|it| bound_string(it.name()) + 3).sum();
            let columns = array.as_struct().columns().iter();
            name_bytes * array.len() + columns.map(|it| bound_child(it)).sum::<usize>()
        }
        data_type => match data_type.primitive_width() {
            Some(width) => (3 + usize::from(is_string(data_type))) * width * array.len(),
            None => 2 * array.get_buffer_memory_size(),
        },
    };
    content_bytes + "false,".len() * array.len()
}

/// Returns the length of `text` with the escape sequences of JSON.
pub fn count_escaped_bytes(text: &str) -> usize {
    let count_bytes = |byte| match byte {
        b'"' | b'\\' | b'\x08' | b'\t' | b'\n' | b'\x0c' | b'\r' => 2,
        0..0x20 => MAX_ESCAPE_BYTES,
        _ => 1,
    };
    text.bytes().map(count_bytes).sum()
}

/// Returns the value of each row of `array`, as [`JsonColumn`] encodes it.
pub fn convert_to_json(array: &dyn Array) -> Result<Vec<Value>> {
    let column = JsonColumn::encode(array)?;
    let parse = |row| serde_json::from_slice(column.get_text(row)).map_err(Error::internal);
    (0..array.len()).map(parse).collect()
}

/// `arrow_json` also writes times as strings, but one out of range as the text of an error.
fn is_string(data_type: &DataType) -> bool {
    match data_type {
        DataType::Decimal64(digits, _)
        | DataType::Decimal128(digits, _)
        | DataType::Decimal256(digits, _) => *digits > EXACT_DIGIT_COUNT,
        _ => data_type.is_temporal(),
    }
}

/// Replaces the encoders of floats, wide decimals, times and maps, at any depth.
#[derive(Debug)]
struct ScalarEncoders;

impl EncoderFactory for ScalarEncoders {
    fn make_default_encoder<'a>(
        &self,
        field: &'a FieldRef,
        array: &'a dyn Array,
        options: &'a EncoderOptions,
    ) -> Result<Option<NullableEncoder<'a>>, ArrowError> {
        let encoder: Box<dyn Encoder> = match array.data_type() {
            DataType::Float16 => {
                let values = array.as_primitive::<Float16Type>();
                let get_value = |row| values.value(row).to_f32();
                Box::new(FloatEncoder(get_value, SerdeEncoder(get_value)))
            }
            DataType::Float32 => {
                let values = array.as_primitive::<Float32Type>().values();
                Box::new(FloatEncoder(|row| values[row], Float32Encoder(values)))
            }
            DataType::Float64 => {
                let values = array.as_primitive::<Float64Type>();
                let get_value = |row| values.value(row);
                Box::new(FloatEncoder(get_value, SerdeEncoder(get_value)))
            }
            DataType::Map(..) => {
                let map = array.as_map();
                Box::new(MapEncoder {
                    offsets: map.value_offsets(),
                    keys: make_encoder(field, map.keys(), options)?,
                    values: make_encoder(field, map.values(), options)?,
                })
            }
            data_type if is_string(data_type) => {
                let options = FormatOptions::new().with_display_error(false);
                let formatter = ArrayFormatter::try_new(array, &options)?;
                let data = array.to_data();
                // Returns the integer that stores `row` of a temporal array.
                let count_time_units = move |row: usize| match data_type.primitive_width() {
                    Some(4) => data.buffer::<i32>(0)[row].into(),
                    _ => data.buffer::<i64>(0)[row],
                };
                Box::new(SerdeEncoder(move |row| {
                    let format = || formatter.value(row).try_to_string();
                    match has_local_time(data_type, || count_time_units(row)).then(format) {
                        Some(Ok(text)) if text != INVALID_DURATION => Value::String(text),
                        _ => match data_type {
                            DataType::Duration(unit) => {
                                format_long_duration(count_time_units(row), *unit).into()
                            }
                            _ => count_time_units(row).into(),
                        },
                    }
                }))
            }
            _ => return Ok(None),
        };
        Ok(Some(NullableEncoder::new(encoder, array.nulls().cloned())))
    }
}

/// Only a count of seconds or of milliseconds can exceed the formatter's range.
fn format_long_duration(unit_count: i64, unit: TimeUnit) -> String {
    let (sign, count) = (
        if unit_count < 0 { "-" } else { "" },
        unit_count.unsigned_abs(),
    );
    match unit {
        TimeUnit::Second => format!("{sign}PT{count}S"),
        _ => format!("{sign}PT{}.{:03}S", count / 1000, count % 1000),
    }
}

/// The formatter panics if a timestamp is within the calendar in UTC, but not in its zone.
fn has_local_time(data_type: &DataType, count_units: impl Fn() -> i64) -> bool {
    let units_per_second = match data_type {
        DataType::Timestamp(TimeUnit::Second, Some(_)) => 1,
        DataType::Timestamp(TimeUnit::Millisecond, Some(_)) => MILLISECONDS,
        DataType::Timestamp(TimeUnit::Microsecond, Some(_)) => MICROSECONDS,
        _ => return true,
    };
    let seconds = count_units() / units_per_second;
    // An offset from UTC is less than a day.
    [-SECONDS_IN_DAY, SECONDS_IN_DAY]
        .iter()
        .all(|&offset| timestamp_s_to_datetime(seconds.saturating_add(offset)).is_some())
}

/// Encodes what a function returns for each row.
struct SerdeEncoder<F>(F);

impl<T: Serialize, F: Fn(usize) -> T> Encoder for SerdeEncoder<F> {
    fn encode(&mut self, row: usize, output: &mut Vec<u8>) {
        serde_json::to_writer(output, &self.0(row)).expect("numbers and strings have a JSON form");
    }
}

/// Writes a value that JSON lacks as the string that input takes for it, and passes on the others.
struct FloatEncoder<F, E>(F, E);

impl<T: Into<f64>, F: Fn(usize) -> T, E: Encoder> Encoder for FloatEncoder<F, E> {
    fn encode(&mut self, row: usize, output: &mut Vec<u8>) {
        match self.0(row).into() {
            f64::INFINITY => output.extend(br#""Infinity""#),
            f64::NEG_INFINITY => output.extend(br#""-Infinity""#),
            value if value.is_nan() => output.extend(br#""NaN""#),
            _ => self.1.encode(row, output),
        }
    }
}

/// Writes every digit of an integer. The shortest text of one above 2^24 can name another integer,
/// which a write refuses.
struct Float32Encoder<'a>(&'a [f32]);

impl Encoder for Float32Encoder<'_> {
    fn encode(&mut self, row: usize, output: &mut Vec<u8>) {
        let value = self.0[row];
        if is_64_bit_integer(value.into()) {
            SerdeEncoder(|_| f64::from(value)).encode(row, output);
        } else {
            SerdeEncoder(|_| value).encode(row, output);
        }
    }
}

fn encode_nullable(encoder: &mut NullableEncoder<'_>, row: usize, output: &mut Vec<u8>) {
    if encoder.is_null(row) {
        output.extend_from_slice(b"null");
    } else {
        encoder.encode(row, output);
    }
}

/// Unlike the encoder of `arrow_json`, it takes keys of any type.
struct MapEncoder<'a> {
    offsets: &'a [i32],
    keys: NullableEncoder<'a>,
    values: NullableEncoder<'a>,
}

impl Encoder for MapEncoder<'_> {
    fn encode(&mut self, row: usize, output: &mut Vec<u8>) {
        let entries = self.offsets[row] as usize..self.offsets[row + 1] as usize;
        output.push(b'{');
        for entry in entries.clone() {
            if entry > entries.start {
                output.push(b',');
            }
            let key_start = output.len();
            encode_nullable(&mut self.keys, entry, output);
            if output[key_start] != b'"' {
                let key = output.split_off(key_start);
                SerdeEncoder(|_| String::from_utf8_lossy(&key)).encode(entry, output);
            }
            output.push(b':');
            encode_nullable(&mut self.values, entry, output);
        }
        output.push(b'}');
    }
}
