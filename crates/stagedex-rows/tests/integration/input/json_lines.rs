use stagedex_core::{ColumnType, Schema};
use stagedex_rows::format_column_type;

use super::*;

const CLEAN: &str = r#"{"id": 1, "text": "é", "vector": [1.0, 0.1], "count": 5}
{"id": 2, "text": null, "vector": [0.0, 2.0], "count": null}
"#;

fn create_json(text: impl Into<Vec<u8>>) -> Input {
    create_input(InputFormat::JsonLines, text)
}

#[test]
fn files_as_people_save_them_give_the_same_table() {
    let expected = load_first(&create_json(CLEAN)).unwrap();
    assert_eq!(
        expected.1[0],
        json!({"id": 1, "text": "é", "vector": [1.0, 0.1], "count": 5})
    );
    let utf16 = format!("\u{feff}{CLEAN}")
        .encode_utf16()
        .flat_map(u16::to_le_bytes)
        .collect();
    let texts = [
        format!("\u{feff}{CLEAN}"),
        CLEAN.replace('\n', "\r\n"),
        format!("\n{}", CLEAN.replace('\n', "\n \t\r\n\n")),
        CLEAN.trim_end().into(),
        CLEAN.replace(".0", ""),
        CLEAN.replace("\"id\": 2", "\"id\": 2.0"),
        r#"{"count": 5, "vector": [1, 1e-1], "text": "\u00e9", "id": 1}
           {"vector": [0, 2], "id": 2}"#
            .into(),
    ];
    for text in texts.map(String::into_bytes).into_iter().chain([utf16]) {
        assert_eq!(load_first(&create_json(text)).unwrap(), expected);
    }
}

#[test]
fn inference_uses_every_line() {
    let text = r#"{"id": "a", "price": 1, "tags": [], "nothing": null, "owners": [16777217]}
{"id": "b", "price": 1.5, "tags": ["x"], "late": true, "size": {"w": 1}, "vec": [1, 0, 0]}
{"id": "c", "size": {"h": 18446744073709551615}}"#;
    let (schema, rows) = load_first(&create_json(text)).unwrap();
    let columns = schema
        .columns
        .iter()
        .map(|c| format!("{} {}", c.name, format_column_type(&c.column_type)));
    let expected = [
        "id Text",
        "late Boolean",
        "nothing Text",
        "owners List(Int64)",
        "price Float64",
        "size Struct(\"h\": UInt64, \"w\": Int64)",
        "tags List(Utf8View)",
        "vec Vector(3)",
    ];
    assert_eq!(columns.collect::<Vec<_>>(), expected);
    assert_eq!(rows[0]["owners"], json!([16_777_217]));
    assert_eq!(rows[1]["tags"], json!(["x"]));
    assert_eq!(rows[2]["size"], json!({"h": u64::MAX, "w": null}));
    let mixed = create_json("{\"id\": 1, \"n\": 1}\n{\"id\": 2, \"n\": \"1\"}");
    assert_refused(
        load_first(&mixed),
        "row 1 (line 2), column \"n\": found \"1\", expected a number",
    );
}

#[test]
fn bad_lines_are_refused_with_their_row_line_and_column() {
    let (schema, _) = load_first(&create_json(CLEAN)).unwrap();
    let cases: [(&[u8], &str); 15] = [
        (
            br#"{"id": 3, "vector": [NaN, 1]}"#,
            r#", column "vector": invalid JSON Lines at byte 22, near "\"vector\": [NaN, 1]}""#,
        ),
        (
            br#"{"id": 3, "vector": [1e999, 1]}"#,
            ", column \"vector\": invalid JSON",
        ),
        (
            br#"{"id": 3, "vector": [1e39, 1]}"#,
            ", column \"vector\": element 0",
        ),
        (
            br#"{"id": 3, "vector": [1, null]}"#,
            ", column \"vector\": found null",
        ),
        (
            br#"{"id": 3, "vector": [1]}"#,
            ", column \"vector\": the vector has dimension 1",
        ),
        (
            br#"{"id": 3, "count": 1.5}"#,
            ", column \"count\": found 1.5",
        ),
        (
            br#"{"id": 3, "count": "01"}"#,
            ", column \"count\": found \"01\"",
        ),
        (
            br#"{"id": 3, "count": 9223372036854775808}"#,
            ", column \"count\": found 92",
        ),
        (
            br#"{"id": 3, "text": 7}"#,
            ", column \"text\": found 7, expected a string",
        ),
        (
            b"{\"id\": 3, \"text\": \"\xE9\"}",
            ", column \"text\": invalid JSON",
        ),
        (br#"{"id": 3, "id": 4}"#, ", column \"id\": invalid JSON"),
        (
            br#"{"text": "x"}"#,
            ", column \"id\": the key is null or missing",
        ),
        (
            br#"{"id": 3, "txet": "x"}"#,
            ": column \"txet\" does not exist",
        ),
        (br#"[{"id": 3}]"#, ": invalid JSON"),
        (br#"{"id": 3} {"id": 4}"#, ": invalid JSON"),
    ];
    for (line, expected) in cases {
        let input = create_json([CLEAN.as_bytes(), b"\n", line].concat());
        assert_refused(
            load_rows(&input, &schema),
            &format!("row 2 (line 4){expected}"),
        );
    }
}

fn arrow_type(name: &str) -> ColumnType {
    ColumnType::Arrow(name.into())
}

/// Returns what a column of `column_type` stores for the JSON text `value`.
fn load_value(column_type: &ColumnType, value: &str) -> stagedex_core::Result<Value> {
    let columns = [("id", arrow_type("Int64")), ("value", column_type.clone())];
    let schema = Schema::new("id").with_columns(columns);
    let input = create_json(format!(r#"{{"id": 1, "value": {value}}}"#));
    Ok(load_rows(&input, &schema)?[0]["value"].take())
}

#[test]
fn durations_of_results_load_again() {
    let milliseconds = arrow_type("Duration(ms)");
    for text in ["PT1.5S", "-PT86400S", "P0D"] {
        let value = json!(text);
        assert_eq!(load_value(&milliseconds, &value.to_string()), Ok(value));
    }
    for text in [
        r#""PT0.0005S""#,
        r#""PT1M""#,
        r#""PT1e9S""#,
        "90000",
        "1e3",
        r#""5""#,
    ] {
        assert_refused(load_value(&milliseconds, text), "Duration(ms)");
    }
}

#[test]
fn nested_object_that_repeats_a_name_is_refused() {
    let input = create_json(r#"{"id": 1, "sizes": [{"w": 1, "h": 2, "w": 3}]}"#);
    assert_refused(load_first(&input), "the name occurs twice in the object");
}

#[test]
fn numbers_keep_the_digits_that_f64_lacks() {
    let cases = [
        (
            "Decimal128(38, 2)",
            "12345678901234567.89",
            json!("12345678901234567.89"),
        ),
        (
            "Decimal128(38, 0)",
            "100000000000000000000001",
            json!("100000000000000000000001"),
        ),
        ("Decimal128(38, 2)", "-1.25E+1", json!("-12.50")),
        (
            "Int64",
            "9007199254740993.0",
            json!(9_007_199_254_740_993_i64),
        ),
        (
            r#"Struct("a": List(Decimal128(38, 20)), "b": Float64)"#,
            r#"{"b": 0.1, "a": [null, 0.10000000000000000001]}"#,
            json!({"a": [null, "0.10000000000000000001"], "b": 0.1}),
        ),
    ];
    for (type_name, value, expected) in cases {
        assert_eq!(load_value(&arrow_type(type_name), value), Ok(expected));
    }
    let first_append = create_json(r#"{"id": 1, "hash": 123456789012345678901234567890}"#);
    assert_refused(load_first(&first_append), "write it as a string");
}

#[test]
fn values_that_their_column_would_change_are_refused() {
    let vector_type = || ColumnType::new_vector(2);
    let wide_decimal = || arrow_type("Decimal128(38, 2)");
    // Each case has a value that is stored exactly, and one that would not be.
    let cases = [
        (arrow_type("Decimal128(10, 2)"), "1.2300", "1.239"),
        (arrow_type("Decimal128(10, 2)"), r#""1.2300""#, r#""1.239""#),
        (wide_decimal(), "0e-999999999", "1.2300000000000000001"),
        (wide_decimal(), "1e30", "1e-999999999"),
        (arrow_type("Int64"), "1.0", "1.00000000000000000001"),
        (arrow_type("Int64"), "-0.0", "1e-400"),
        (arrow_type("UInt64"), "1e19", "18446744073709551616"),
        (
            arrow_type("Duration(ms)"),
            r#""PT1.000S""#,
            r#""PT1.00000000000000000001S""#,
        ),
        (
            arrow_type("List(Int64)"),
            "[1, 2.0]",
            "[1, 1.99999999999999999]",
        ),
        (
            arrow_type("Float64"),
            "9007199254740992.0",
            "9007199254740993",
        ),
        (
            arrow_type("Float64"),
            "9007199254740994.0",
            "9007199254740993.0",
        ),
        // The shortest digits of 2^70, and all of them.
        (
            arrow_type("Float64"),
            "1180591620717411300000",
            "1180591620717411300001",
        ),
        (
            arrow_type("Float64"),
            "1180591620717411303424",
            "1180591620717411303425",
        ),
        (vector_type(), "[1, 1e30]", "[1, 1180591620717411303425]"),
        (wide_decimal(), "12345678901234567891", "1e-3"),
        (arrow_type("List(Decimal128(10, 2))"), "[1.5]", "[1.555]"),
        (
            arrow_type("Timestamp(ms)"),
            r#""2024-01-02T03:04:05.678000""#,
            r#""2024-01-02T03:04:05.6789""#,
        ),
        (
            arrow_type("Date32"),
            r#""1960-01-02T00:00:00""#,
            r#""2024-01-02T12:00:00""#,
        ),
        (
            arrow_type("Date32"),
            r#""2024-01-02""#,
            r#""2024-01-02T00:00:00+02:00""#,
        ),
        (arrow_type("Time32(s)"), r#""03:04:05""#, r#""03:04:05.5""#),
        (arrow_type("Float32"), "0.100000001", "0.123456789"),
        (arrow_type("Float32"), "3e38", "1700000100"),
        (arrow_type("List(Float32)"), "[19.99]", "[1700000000.25]"),
        (arrow_type("Float16"), "0.1", "79.99"),
        (
            arrow_type("Timestamp(s)"),
            r#""2024-01-02T03:04:05Z""#,
            r#""2024-01-02T03:04:05+02:00""#,
        ),
        (
            arrow_type("Timestamp(ns)"),
            r#""2024-01-02T03:04:05.1234567890""#,
            r#""2024-01-02T03:04:05.1234567891""#,
        ),
        (
            arrow_type(
                r#"Map("entries": non-null Struct("key": non-null Int8, "value": Int8), unsorted)"#,
            ),
            r#"{"-1": 2}"#,
            r#"{"1.5": 2}"#,
        ),
        (arrow_type("Float16"), "65504", "70000"),
        (vector_type(), "[1, 33554432]", "[1, 16777217]"),
        (vector_type(), "[0.5, 16777217]", "[1, 1152921504606846977]"),
    ];
    for (column_type, exact, inexact) in cases {
        load_value(&column_type, exact).unwrap();
        assert_refused(
            load_value(&column_type, inexact),
            "row 0 (line 1), column \"value\": found",
        );
    }
}

#[test]
fn lines_that_are_parsed_in_parallel_keep_their_order_types_and_numbers() {
    let padding = "x".repeat(10_000);
    let create_line = |id| format!("{{\"id\": {id}, \"price\": 1, \"text\": \"{padding}\"}}\n\n");
    let mut lines: Vec<_> = (0..2500).map(create_line).collect();
    lines[700] = "{\"id\": 700, \"late\": true}\n\n".into();
    lines[2400] = "{\"id\": 2400, \"price\": 0.5}\n\n".into();
    let (schema, rows) = load_first(&create_json(lines.concat())).unwrap();
    let ids = rows.as_array().unwrap().iter().map(|row| row["id"].clone());
    assert!(ids.eq((0..2500).map(Value::from)));
    assert_eq!(
        (&rows[700]["late"], &rows[2400]["price"]),
        (&json!(true), &json!(0.5))
    );

    // These two chunks are in the group of line 700, and the earlier one's error wins.
    lines[1000] = "{\"id\": 1000, \"late\": 1}\n\n".into();
    lines[1300] = "{\n\n".into();
    let input = create_json(lines.concat());
    let expected = "row 1000 (line 2001), column \"late\"";
    assert_refused(input.infer_schema("id"), expected);
    assert_refused(load_rows(&input, &schema), expected);
}

#[test]
fn compressed_lines_load_unless_they_are_damaged() {
    let expected = load_first(&create_json(CLEAN)).unwrap();
    let mut gzip = Vec::new();
    // Concatenated gzip files are one gzip file.
    for line in CLEAN.split_inclusive('\n') {
        let mut encoder =
            flate2::read::GzEncoder::new(line.as_bytes(), flate2::Compression::fast());
        std::io::copy(&mut encoder, &mut gzip).unwrap();
    }
    for content in [gzip, zstd::encode_all(CLEAN.as_bytes(), 1).unwrap()] {
        assert_eq!(load_first(&create_json(&content[..])).unwrap(), expected);
        let truncated = create_json(&content[..content.len() - 1]);
        assert_refused(load_first(&truncated), "truncated or corrupt");
    }
}

#[test]
fn a_map_with_integer_keys_is_an_object() {
    let map =
        r#"Map("entries": non-null Struct("key": non-null Int64, "value": Utf8View), unsorted)"#;
    let value = json!({"-7": "a", "30": null});
    assert_eq!(load_value(&arrow_type(map), &value.to_string()), Ok(value));
}
