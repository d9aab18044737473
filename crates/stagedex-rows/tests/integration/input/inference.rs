use std::sync::Arc;

use arrow_array::types::{Float32Type, Float64Type};
use arrow_array::{Int64Array, ListArray};
use stagedex_rows::format_column_type;

use super::*;

fn create_rows(name: &str, values: &Value) -> Input {
    let rows = values.as_array().unwrap().iter().enumerate();
    let lines = rows.map(|(id, value)| format!("{}\n", json!({"id": id, name: value})));
    create_input(InputFormat::JsonLines, lines.collect::<String>())
}

fn infer_type(input: &Input) -> String {
    let schema = input.infer_schema("id").unwrap().unwrap();
    format_column_type(&schema.columns.last().unwrap().column_type)
}

fn create_list(length: u32, get_value: fn(f64) -> f64) -> Vec<f64> {
    (0..length).map(f64::from).map(get_value).collect()
}

#[test]
fn number_lists_are_vectors_only_on_evidence() {
    let sines = |length| create_list(length, f64::sin);
    let narrow_sines = |length| create_list(length, |x| (x as f32).sin().into());
    let cases = [
        ("embedding", json!([[0.1, 0.9]]), "Vector(2)"),
        ("titleVec2", json!([[1], [1, 0], [0, 1]]), "Vector(2)"),
        (
            "image",
            json!([narrow_sines(384), narrow_sines(383)]),
            "Vector(384)",
        ),
        ("image", json!([sines(384), sines(383)]), "List(Float64)"),
        ("residuals", json!([sines(384)]), "List(Float64)"),
        ("embedding", json!([sines(384)]), "Vector(384)"),
        (
            "image",
            json!([create_list(16, |x| (x as f32)
                .sin()
                .abs()
                .to_string()
                .parse()
                .unwrap())]),
            "Vector(16)",
        ),
        (
            "glove",
            json!([create_list(25, |x| (x.sin() * 1e5).round() / 1e5)]),
            "Vector(25)",
        ),
        (
            "normalized",
            json!([create_list(16, |x| (x / 120.0).sqrt())]),
            "List(Float64)",
        ),
        (
            "probabilities",
            json!([create_list(16, |x| 0.123_456_789_012 + x / 100.0)]),
            "List(Float64)",
        ),
        (
            "softmax",
            json!([create_list(1000, |x| x / 499_500.0)]),
            "List(Float64)",
        ),
        (
            "peaked",
            json!([create_list(100, |x| (-20.0 * x).exp())]),
            "List(Float64)",
        ),
        ("returns", json!([sines(63)]), "List(Float64)"),
        (
            "image",
            json!([create_list(99, |x| f64::from(x as f32 * 1.1))]),
            "Vector(99)",
        ),
        ("sift", json!([Vec::from_iter(0..128)]), "Vector(128)"),
        ("vec", json!([[1_700_000_000.25, 3.5]]), "List(Float64)"),
        ("embedding_ids", json!([[3, 4]]), "List(Int64)"),
        (
            "location",
            json!([[48.856_614, 2.352_221]]),
            "List(Float64)",
        ),
        ("tokens", json!([Vec::from_iter(0..512)]), "List(Int64)"),
        (
            "times",
            json!([create_list(100, |x| 1.7e9 + x / 7.0)]),
            "List(Float64)",
        ),
        (
            "degrees",
            json!([create_list(24, |x| (x - 9.0) / 10.0)]),
            "List(Float64)",
        ),
        (
            "signal",
            json!([sines(20), sines(30), sines(40)]),
            "List(Float64)",
        ),
    ];
    for (name, values, expected) in cases {
        assert_eq!(infer_type(&create_rows(name, &values)), expected, "{name}");
    }
}

#[test]
fn one_late_double_keeps_a_list_from_becoming_a_vector() {
    let untyped = create_rows("image", &json!([null]))
        .infer_schema("id")
        .unwrap()
        .unwrap();
    for (last_value, expected) in [(0.5, "Vector(16)"), (0.123_456_789_012, "List(Float64)")] {
        let mut lists = vec![create_list(16, |x| (x as f32).sin().into()); 300];
        lists[299][15] = last_value;
        let rows = lists
            .iter()
            .map(|list| Some(list.iter().copied().map(Some)));
        let array = ListArray::from_iter_primitive::<Float64Type, _, _>(rows);
        let ids = Int64Array::from_iter_values(0..300);
        let batch = create_batch([("id", Arc::new(ids)), ("image", Arc::new(array))]);
        for input in create_inputs(&batch)
            .into_iter()
            .chain([create_rows("image", &json!(lists))])
        {
            assert_eq!(infer_type(&input), expected);
            let widened = input.choose_schema(&untyped).unwrap();
            assert_eq!(
                format_column_type(&widened.columns[1].column_type),
                expected
            );
        }
    }
}

#[test]
fn timestamps_are_not_inferred_beside_an_empty_string_of_their_input() {
    let time = "2024-01-31 12:00:00";
    for values in [
        json!(["", time]),
        json!([[time, ""]]),
        json!([{"a": time}, {"a": ""}]),
    ] {
        assert_refused(load_first(&create_rows("time", &values)), "empty strings");
    }
    let mut schema = Schema::new("id");
    for (text, expected) in [
        ("2024-01-31", "Text"),
        ("", "Text"),
        (time, "Timestamp(µs)"),
    ] {
        schema = create_rows("time", &json!([text]))
            .choose_schema(&schema)
            .unwrap();
        assert_eq!(format_column_type(&schema.columns[1].column_type), expected);
    }
}

#[test]
fn short_float32_lists_are_vectors_if_they_have_one_length() {
    for (length, expected) in [(2, "Vector(2)"), (3, "List(Float32)")] {
        let lists = [2, length].map(|length| Some(vec![Some(0.1); length]));
        let lists = ListArray::from_iter_primitive::<Float32Type, _, _>(lists);
        let ids = Int64Array::from(vec![1, 2]);
        let rows = create_batch([("id", Arc::new(ids)), ("scores", Arc::new(lists))]);
        for input in create_inputs(&rows) {
            assert_eq!(infer_type(&input), expected);
            load_first(&input).unwrap();
        }
    }
}

#[test]
fn strings_are_times_only_if_all_of_them_are() {
    let cases = [
        (json!(["2024-01-31", null, "9999-12-31"]), "Text"),
        (json!(["2024-01-31", "n/a"]), "Text"),
        (json!(["", "2024-01-31 12:00:00", "later"]), "Text"),
        (
            json!([["2024-01-31 12:00:00", null]]),
            "List(Timestamp(µs))",
        ),
        (json!(["0001-01-01T00:00:00.0000000"]), "Timestamp(µs)"),
        (
            json!(["2024-01-31", "2024-01-31 12:00:00"]),
            "Timestamp(µs)",
        ),
        (
            json!(["9999-12-31T12:00:00.123+02:00"]),
            "Timestamp(µs, \"UTC\")",
        ),
        (json!(["2024-01-31 12:00:00 UTC"]), "Timestamp(µs, \"UTC\")"),
        (
            json!(["2024-01-31T12:00:00.1234567Z"]),
            "Timestamp(ns, \"UTC\")",
        ),
        (json!(["2024-01-31", "2024-02-31"]), "Text"),
        (json!(["2024-01-31", ""]), "Text"),
        (json!(["20240131"]), "Text"),
        (json!(["2024-01-31 12:00:00 Japan"]), "Text"),
        (json!(["2024-01-31 12:00:00 - started"]), "Text"),
        (json!(["2024-01-31 123456"]), "Text"),
    ];
    for (values, expected) in cases {
        let input = create_rows("time", &values);
        assert_eq!(infer_type(&input), expected, "{values}");
        load_first(&input).unwrap();
    }
    assert_eq!(
        infer_type(&create_rows("id", &json!(["2024-01-31"]))),
        "Text"
    );
}

/// A later append parses only the lines that a pattern selects, whereas the first parses all.
#[test]
fn any_string_after_a_date_gives_the_schema_of_one_append() {
    let date = "2023-02-11";
    let infer = |values| {
        create_rows("day", &values)
            .infer_schema("id")
            .unwrap()
            .unwrap()
    };
    let first = infer(json!([date]));
    for index in 0..=date.len() {
        let (start, rest) = (&date[..index], date.get(index + 1..).unwrap_or_default());
        let replacements = "0123456789-x é\""
            .chars()
            .map(|new| format!("{start}{new}{rest}"));
        for text in replacements.chain([start.into(), "2023-02-29".into()]) {
            let later = create_rows("day", &json!([text])).choose_schema(&first);
            let [actual, expected] = [later.unwrap(), infer(json!([date, text]))];
            assert_eq!(
                actual.columns[1].is_untyped(),
                expected.columns[1].is_untyped(),
                "{text}"
            );
            assert!(
                !expected.columns[1].is_untyped() || actual == expected,
                "{text}"
            );
        }
    }
}

#[test]
fn inferred_integers_widen_only_where_a_fraction_occurs() {
    let widen = |schema: &Schema, value| {
        let input = create_rows("size", &json!([value]));
        let schema = input.choose_schema(schema)?;
        load_rows(&input, &schema).map(|_| schema)
    };
    let first = widen(&Schema::new("id"), json!({"h": [1], "w": 2})).unwrap();
    assert_eq!(widen(&first, json!({"h": [1.0], "w": 2e3})).unwrap(), first);
    let widened = widen(&first, json!({"w": 2.5})).unwrap();
    assert_eq!(
        format_column_type(&widened.columns[1].column_type),
        r#"Struct("h": List(Int64), "w": Float64)"#
    );
    for schema in [&first, &Schema::new("id")] {
        let fixed = widen(schema, json!({"w": (1u64 << 53) + 1})).unwrap();
        assert_refused(widen(&fixed, json!({"w": 2.5})), "found 2.5");
    }
}

#[test]
fn every_spelling_of_a_fraction_or_large_integer_changes_the_schema() {
    let create_row =
        |entry: String| create_input(InputFormat::JsonLines, format!(r#"{{"id": 1, {entry}}}"#));
    for entry in [
        r#""price":N"#,
        "\"price\" \t: -N",
        r#""pr\u0069ce": N"#,
        r#""größe (cm)": N"#,
        r#""gr\u00f6\u00dfe": N"#,
        r#""a\/b": N"#,
        r#""sizes_of_more_than_16_bytes": [[1, null], [N]]"#,
        r#""boxes": [{"unit": "cm", "width": N}]"#,
    ] {
        let choose = |schema: &Schema, number| {
            create_row(entry.replace('N', number))
                .choose_schema(schema)
                .unwrap()
        };
        let first = choose(&Schema::new("id"), "1");
        assert_eq!(choose(&first, "9007199254740991"), first);
        for number in ["0.5", "5e-1", "5E-1", "9007199254740993"] {
            assert_ne!(choose(&first, number), first, "{entry} {number}");
        }
    }
}
