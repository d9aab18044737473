//! A value is stored as it was sent, or refused.

use std::sync::Arc;

use arrow_array::*;
use arrow_cast::cast;
use arrow_cast::display::array_value_to_string;
use arrow_schema::{DataType, Field};
use bigdecimal::BigDecimal;
use rand::prelude::*;
use stagedex_rows::{declare_schema, parse_column_type};

use super::*;

const NUMBER_TYPES: [&str; 13] = [
    "Int8",
    "Int32",
    "Int64",
    "UInt8",
    "UInt64",
    "Float16",
    "Float32",
    "Float64",
    "Decimal32(5, 1)",
    "Decimal64(12, 2)",
    "Decimal128(9, 2)",
    "Decimal128(38, 0)",
    "Decimal256(60, 10)",
];

fn create_schema(type_name: &str) -> Schema {
    let columns = [("id", "Int64"), ("value", type_name)].map(|(name, type_name)| {
        (
            name.into(),
            parse_column_type(name, type_name, None).unwrap(),
        )
    });
    declare_schema("id", columns.into()).unwrap()
}

fn create_stream(values: ArrayRef) -> Input {
    let ids = Int64Array::from_iter_values(0..values.len() as i64);
    let batch = create_batch([("id", Arc::new(ids)), ("value", values)]);
    create_input(InputFormat::ArrowStream, encode_stream(&batch))
}

fn create_json(text: &str) -> Input {
    let line = format!(r#"{{"id": 1, "value": {text}}}"#);
    create_input(InputFormat::JsonLines, line)
}

fn create_partition(text: &str) -> Input {
    let name = format!("input: /value={text}/rows.jsonl");
    Input::from_bytes(&name, InputFormat::JsonLines, r#"{"id": 1}"#.into())
}

/// Returns a list of one struct, whose field `a` has the one value of `array`.
fn nest_value(array: ArrayRef) -> ArrayRef {
    let field = Field::new("a", array.data_type().clone(), true);
    let items = StructArray::new(vec![field].into(), vec![array], None);
    let item = Field::new_list_field(items.data_type().clone(), true);
    let offsets = arrow_buffer::OffsetBuffer::from_lengths([1]);
    Arc::new(ListArray::new(item.into(), offsets, Arc::new(items), None))
}

/// Returns the first value of the column `value`, or the one nested in it, unless it is refused.
fn load_value(input: &Input, schema: &Schema) -> Option<ArrayRef> {
    use arrow_array::cast::AsArray;
    let part = input.split_parts(1).unwrap().remove(0);
    let rows = input.read_part(&part, schema).unwrap().next().unwrap();
    let kind = stagedex_core::ErrorKind::InvalidInput;
    let rows = rows.inspect_err(|error| assert_eq!(error.kind, kind, "{error}"));
    let array = rows.ok()?.column(1).clone();
    Some(match array.as_list_opt::<i32>() {
        Some(lists) => lists.values().as_struct().column(0).clone(),
        None => array,
    })
}

/// Returns every digit of the first number of `array`.
fn read_number(array: &ArrayRef) -> Option<BigDecimal> {
    use arrow_array::cast::AsArray;
    if !array.data_type().is_floating() {
        return array_value_to_string(array, 0).ok()?.parse().ok();
    }
    let floats = cast(array, &DataType::Float64).unwrap();
    BigDecimal::try_from(floats.as_primitive::<types::Float64Type>().value(0)).ok()
}

fn generate_number(random: &mut StdRng) -> String {
    let exponent = *[0, 7, 8, 11, 16, 24, 31, 53, 63, 64, 100, 126]
        .choose(random)
        .unwrap();
    let integer = (1i128 << exponent) + random.random_range(-1..=1);
    let sign = ["", "", "-"].choose(random).unwrap();
    let fraction = ["", "", "", ".5", ".25", ".125"].choose(random).unwrap();
    format!("{sign}{integer}{fraction}")
}

#[test]
fn random_numbers_keep_their_value_in_every_pair_of_types() {
    let random = &mut StdRng::seed_from_u64(1);
    let mut stored_count = 0;
    for type_name in NUMBER_TYPES {
        let schema = create_schema(type_name);
        let nested_schema = create_schema(&format!(r#"List(Struct("a": {type_name}))"#));
        let mut check_input = |input: Input, schema: &Schema, sent: &BigDecimal| {
            let Some(array) = load_value(&input, schema) else {
                return;
            };
            stored_count += 1;
            let stored = read_number(&array).unwrap_or_else(|| panic!("{sent} as {type_name}"));
            // A float may differ beyond the digits that were sent, as 0.1 does, or beyond those
            // of `f64` if it is no 64-bit integer.
            let is_equal = if !array.data_type().is_floating()
                || (sent.is_integer() && sent.abs() <= u64::MAX)
            {
                stored == *sent
            } else {
                let precision = sent.normalized().digits().min(15);
                stored.sign() == sent.sign()
                    && stored.abs().with_prec(precision) == sent.abs().with_prec(precision)
            };
            assert!(is_equal, "{sent} is {stored} as {type_name}");
        };
        for _ in 0..150 {
            let text = generate_number(random);
            let sent: BigDecimal = text.parse().unwrap();
            // Text with a fraction is first parsed as `f64`.
            if sent.is_integer() || sent.digits() <= 15 || !type_name.starts_with("Float") {
                check_input(create_json(&text), &schema, &sent);
                let nested_text = format!(r#"[{{"a": {text}}}]"#);
                check_input(create_json(&nested_text), &nested_schema, &sent);
                check_input(create_partition(&text), &schema, &sent);
            }
            let texts = StringArray::from(vec![text]);
            for source_type in NUMBER_TYPES {
                let array = cast(&texts, &source_type.parse().unwrap()).unwrap();
                if let Some(mut sent) = read_number(&array) {
                    // Unless it is a 64-bit integer, a float stands for its shortest digits.
                    if type_name.starts_with("Decimal")
                        && (!sent.is_integer() || sent.abs() > 1u128 << 64)
                    {
                        sent = array_value_to_string(&array, 0).unwrap().parse().unwrap();
                    }
                    check_input(create_stream(array.clone()), &schema, &sent);
                    check_input(create_stream(nest_value(array)), &nested_schema, &sent);
                }
            }
        }
    }
    assert!(stored_count > 10_000, "{stored_count}");
}

#[test]
fn float_keeps_its_shortest_digits_as_a_decimal() {
    let schema = create_schema("Decimal128(38, 18)");
    for text in ["123456789", "1234567.89", "0.1", "1e-7", "1e19"] {
        let input = create_stream(Arc::new(Float64Array::from(vec![text.parse().ok(), None])));
        assert_eq!(
            read_number(&load_value(&input, &schema).unwrap()),
            text.parse().ok()
        );
    }
    for float in [1e-19, 1e20, f64::NAN] {
        let input = create_stream(Arc::new(Float64Array::from(vec![float])));
        assert!(load_value(&input, &schema).is_none(), "{float}");
    }
}

#[test]
fn decimal_beyond_its_precision_is_refused() {
    for (units, is_valid) in [(999_999_999, true), (3_000_000_000, false)] {
        let decimals = Decimal128Array::from(vec![units]).with_precision_and_scale(9, 2);
        let decimals: ArrayRef = Arc::new(decimals.unwrap());
        for array in [nest_value(decimals.clone()), decimals] {
            let result = load_first(&create_stream(array));
            if is_valid {
                result.unwrap();
            } else {
                assert_refused(result, "row 0, column \"value\"");
            }
        }
    }
}

#[test]
fn text_that_a_parser_would_change_is_refused() {
    for (type_name, exact, inexact) in [
        (
            "Date32",
            "2024-01-31T00:00:00Z",
            "2024-01-31T19:00:00-05:00",
        ),
        ("Date32", " 2024-01-31", " 2024-01-31T12:00:00"),
        ("Date32", "2024-01-31 ", "2024-01-31T12:00:00Z "),
        (
            "Timestamp(s)",
            "2024-01-31T12:00:00",
            " 2024-01-31T12:00:00.5",
        ),
        (
            r#"Timestamp(s, "UTC")"#,
            "2024-01-31T12:00:00+05:59",
            "2024-01-31T12:00:00+05:99",
        ),
        (
            r#"Timestamp(s, "UTC")"#,
            "2024-01-31T12:00:00-09",
            "2024-01-31T12:00:00-0060",
        ),
        ("Time32(s)", "12:00:00", " 12:00:00.5"),
        ("Binary", "ab0c", "abc"),
        ("FixedSizeBinary(2)", "ab0c", "abc"),
    ] {
        let schema = create_schema(type_name);
        let mut creators: Vec<fn(&str) -> Input> = vec![|text| create_json(&format!("{text:?}"))];
        if type_name.starts_with("Date") || type_name.starts_with("Timestamp") {
            creators.push(|text| create_stream(Arc::new(StringArray::from(vec![text]))));
            creators.push(create_partition);
        }
        for create in creators {
            assert!(load_value(&create(exact), &schema).is_some(), "{exact}");
            assert!(load_value(&create(inexact), &schema).is_none(), "{inexact}");
        }
    }
}

#[test]
fn partition_that_a_float_would_change_is_refused() {
    for (type_name, text, is_stored) in [
        ("Float32", "0.1", true),
        ("Float32", "NaN", true),
        ("Float32", "-Infinity", true),
        ("Float32", "1e39", false),
        ("Float64", "1e999", false),
        ("List(Float32)", "16777217", false),
    ] {
        let value = load_value(&create_partition(text), &create_schema(type_name));
        assert_eq!(value.is_some(), is_stored, "{text} as {type_name}");
    }
}

#[test]
fn invalid_utf16_is_refused() {
    let encoders: [fn(u16) -> [u8; 2]; 2] = [u16::to_le_bytes, u16::to_be_bytes];
    for encode_unit in encoders {
        let encode = |units: &[u16]| -> Vec<u8> {
            let start = "\u{feff}{\"id\": 1, \"value\": \"".encode_utf16();
            let units = start.chain(units.to_vec()).chain("\"}".encode_utf16());
            units.flat_map(encode_unit).collect()
        };
        let load = |content| load_first(&create_input(InputFormat::JsonLines, content));
        // Some of these pairs span two reads.
        let text = "a😀\u{fffd}".repeat(50_000);
        let (_, rows) = load(encode(&Vec::from_iter(text.encode_utf16()))).unwrap();
        assert_eq!(rows[0]["value"], text);
        for units in [&[0xD83D][..], &[0xDE00, 0x61], &[0xD83D, 0xD83D, 0xDE00]] {
            assert_refused(load(encode(units)), "UTF-16");
        }
    }
}

#[test]
fn pandas_period_is_not_stored_as_its_ordinal() {
    let metadata = [(
        "ARROW:extension:name".to_owned(),
        "pandas.period".to_owned(),
    )];
    let period = Field::new("value", DataType::Int64, true)
        .with_metadata(std::collections::HashMap::from(metadata));
    let schema = arrow_schema::Schema::new(vec![Field::new("id", DataType::Int64, true), period]);
    let ordinals: ArrayRef = Arc::new(Int64Array::from(vec![648]));
    let batch = RecordBatch::try_new(schema.into(), vec![ordinals; 2]).unwrap();
    for input in create_inputs(&batch) {
        assert_refused(load_first(&input), "pandas.period");
    }
}
