use std::sync::Arc;

use arrow_array::types::Float64Type;
use arrow_array::*;
use arrow_cast::cast;
use arrow_schema::DataType;
use parquet::basic::{Compression, Encoding};
use parquet::file::properties::WriterVersion;
use stagedex_rows::create_arrow_schema;

use super::*;

fn create_ids(row_count: i64) -> ArrayRef {
    Arc::new(Int64Array::from_iter_values(0..row_count))
}

fn create_lists(rows: &[Option<&[Option<f64>]>]) -> ArrayRef {
    let rows = rows.iter().map(|row| row.map(<[_]>::to_vec));
    Arc::new(ListArray::from_iter_primitive::<Float64Type, _, _>(rows))
}

fn create_sample() -> RecordBatch {
    let vectors = [
        Some(&[Some(9.0), Some(9.0)][..]),
        None,
        Some(&[Some(0.5), Some(-2.0)]),
        Some(&[Some(3.0), Some(4.0)]),
    ];
    let texts = [
        Some("cut off"),
        Some("a string of over twelve bytes"),
        None,
        Some("é"),
    ];
    create_batch([
        ("id", create_ids(4)),
        ("vector", create_lists(&vectors)),
        ("text", Arc::new(StringArray::from(texts.to_vec()))),
    ])
}

#[test]
fn every_spelling_of_a_sliced_table_loads_alike() {
    let expected = json!([
        {"id": 1, "vector": null, "text": "a string of over twelve bytes"},
        {"id": 2, "vector": [0.5, -2.0], "text": null},
        {"id": 3, "vector": [3.0, 4.0], "text": "é"},
    ]);
    let sample = create_sample();
    let (schema, _) = load_first(&create_inputs(&sample)[0]).unwrap();
    let dictionary = |values| DataType::Dictionary(DataType::Int8.into(), Box::new(values));
    let text_types = [
        DataType::Utf8,
        DataType::LargeUtf8,
        DataType::Utf8View,
        dictionary(DataType::Utf8),
        dictionary(DataType::LargeUtf8),
    ];
    for element in [DataType::Float16, DataType::Float32, DataType::Float64] {
        let list_types = [
            DataType::new_list(element.clone(), true),
            DataType::new_large_list(element.clone(), true),
            DataType::new_fixed_size_list(element, 2, true),
        ];
        for (list_type, text_type) in list_types
            .iter()
            .flat_map(|l| text_types.iter().map(move |t| (l, t)))
        {
            let batch = create_batch([
                ("id", create_ids(4)),
                ("vector", cast(sample.column(1), list_type).unwrap()),
                ("text", cast(sample.column(2), text_type).unwrap()),
            ]);
            for input in create_inputs(&batch.slice(1, 3)) {
                let (inferred, rows) = load_first(&input).unwrap();
                assert_eq!(rows, expected);
                assert_eq!(create_arrow_schema(&inferred), create_arrow_schema(&schema));
                assert_eq!(schema.merge_types(&inferred).unwrap(), schema);
            }
            for input in create_inputs(&batch.slice(1, 3).project(&[2, 0, 1]).unwrap()) {
                assert_eq!(load_rows(&input, &schema).unwrap(), expected);
            }
        }
    }
}

#[test]
fn every_codec_and_page_version_loads_alike() {
    let sample = create_sample();
    let batch = arrow_select::concat::concat_batches(&sample.schema(), vec![&sample; 500]).unwrap();
    let expected = load_first(&create_input(
        InputFormat::ArrowStream,
        encode_stream(&batch),
    ))
    .unwrap();
    for codec in [
        "snappy",
        "gzip(6)",
        "brotli(1)",
        "lz4",
        "lz4_raw",
        "zstd(1)",
    ] {
        for version in [WriterVersion::PARQUET_1_0, WriterVersion::PARQUET_2_0] {
            let properties = WriterProperties::builder()
                .set_compression(codec.parse::<Compression>().unwrap())
                .set_writer_version(version)
                .set_dictionary_enabled(version == WriterVersion::PARQUET_1_0)
                .set_column_encoding("text".into(), Encoding::DELTA_BYTE_ARRAY);
            let input = create_input(
                InputFormat::Parquet,
                encode_parquet(&batch, Some(properties.build())),
            );
            assert!(load_first(&input).unwrap() == expected, "{codec}");
        }
    }
}

#[test]
fn invalid_vectors_are_refused_with_their_row_and_column() {
    let cases: [(&[Option<f64>], &str); 6] = [
        (&[Some(1.0)], "the vector has dimension 1, expected 2"),
        (&[Some(1.0); 3], "the vector has dimension 3, expected 2"),
        (&[Some(1.0), None], "element 1 of the vector is null"),
        (
            &[Some(f64::NAN), Some(1.0)],
            "element 0 of the vector is NaN",
        ),
        (
            &[Some(1.0), Some(f64::NEG_INFINITY)],
            "element 1 of the vector is infinity",
        ),
        (
            &[Some(1e39), Some(1.0)],
            "element 0 of the vector is 1e39, which is outside the range of float32",
        ),
    ];
    for (vector, problem) in cases {
        let vectors = create_lists(&[None, Some(&[Some(1.0), Some(2.0)]), Some(vector)]);
        for input in create_inputs(&create_batch([("id", create_ids(3)), ("vector", vectors)])) {
            assert_refused(
                load_first(&input),
                &format!("row 2, column \"vector\": {problem}"),
            );
        }
    }
}

#[test]
fn only_a_fixed_size_list_gives_a_dimension_to_null_vectors() {
    let lists = create_lists(&[None, None]);
    let fixed = cast(
        &lists,
        &DataType::new_fixed_size_list(DataType::Float32, 3, true),
    )
    .unwrap();
    let [fixed, lists] = [fixed, lists]
        .map(|v| create_inputs(&create_batch([("id", create_ids(2)), ("vector", v)])));
    for (fixed, lists) in fixed.iter().zip(&lists) {
        let (schema, rows) = load_first(fixed).unwrap();
        assert_eq!(
            rows,
            json!([{"id": 0, "vector": null}, {"id": 1, "vector": null}])
        );
        assert_refused(load_first(lists), "the dimension is unknown");
        assert_eq!(load_rows(lists, &schema).unwrap(), rows);
    }
}

#[test]
fn keys_are_present_integers_or_strings() {
    let cases: [(&str, ArrayRef, &str); 3] = [
        (
            "id",
            Arc::new(StringArray::from(vec![Some("a"), None])),
            "row 1, column \"id\": the key is null",
        ),
        (
            "id",
            Arc::new(Float64Array::from(vec![1.0])),
            "expected an integer or a string",
        ),
        ("other", create_ids(1), "the key is missing"),
    ];
    for (name, keys, expected) in cases {
        for input in create_inputs(&create_batch([(name, keys)])) {
            assert_refused(load_first(&input), expected);
        }
    }
}

#[test]
fn other_widths_convert_only_if_no_value_changes() {
    let create =
        |values: ArrayRef| create_inputs(&create_batch([("id", create_ids(2)), ("n", values)]));
    let (schema, _) = load_first(&create(Arc::new(Int16Array::from(vec![1, 2])))[0]).unwrap();
    for input in create(Arc::new(Float64Array::from(vec![None, Some(7.0)]))) {
        assert_eq!(
            load_rows(&input, &schema).unwrap(),
            json!([{"id": 0, "n": null}, {"id": 1, "n": 7}])
        );
    }
    for input in create(Arc::new(NullArray::new(2))) {
        assert_eq!(
            load_rows(&input, &schema).unwrap()[1],
            json!({"id": 1, "n": null})
        );
    }
    let refused: [(ArrayRef, &str); 3] = [
        (
            Arc::new(Float64Array::from(vec![1.0, 1.5])),
            "row 1, column \"n\": 1.5 cannot be stored",
        ),
        (
            Arc::new(Int64Array::from(vec![1, 70_000])),
            "row 1, column \"n\": 70000 cannot be stored",
        ),
        (
            Arc::new(StringArray::from(vec!["1", "02"])),
            "row 1, column \"n\": 02 cannot be stored",
        ),
    ];
    for (values, expected) in refused {
        create(values)
            .iter()
            .for_each(|input| assert_refused(load_rows(input, &schema), expected));
    }
}

#[test]
fn no_column_is_dropped_or_invented_but_the_row_numbers_of_pandas() {
    let create = |name| {
        create_inputs(&create_batch([
            ("id", create_ids(1)),
            (name, create_ids(1)),
        ]))
    };
    let [only_keys, _] = create_inputs(&create_batch([("id", create_ids(1))]));
    let (narrow, keys) = load_first(&only_keys).unwrap();
    let (wide, _) = load_first(&create("extra")[0]).unwrap();
    let [with_index, _] = create("__index_level_0__");
    let (indexed, rows) = load_first(&with_index).unwrap();
    let key = &keys[0]["id"];
    assert_eq!(rows, json!([{"id": key, "__index_level_0__": key}]));
    let expected = json!([{"id": key, "__index_level_0__": null}]);
    assert_eq!(load_rows(&only_keys, &indexed), Ok(expected));
    assert_eq!(load_rows(&with_index, &narrow), Ok(keys));
    assert_refused(
        load_rows(&create("extra")[0], &narrow),
        "column \"extra\" does not exist",
    );
    assert_refused(
        load_rows(&with_index, &wide),
        "column \"extra\": the table has",
    );
    assert_refused(load_first(&create("id")[1]), "occurs twice");
    assert_refused(load_first(&create("_score")[1]), "reserved");
}

#[test]
fn stored_pandas_index_is_omitted_like_any_column() {
    let rows = create_batch([("id", create_ids(1)), ("__index_level_0__", create_ids(1))]);
    let (schema, _) = load_first(&create_inputs(&rows)[0]).unwrap();
    let keys = create_inputs(&create_batch([("id", create_ids(1))]));
    let line = create_input(InputFormat::JsonLines, r#"{"id": 0}"#);
    for input in keys.into_iter().chain([line]) {
        let part = input.split_parts(1).unwrap().remove(0);
        let mut batches = input.read_partial_rows(&part, &schema).unwrap();
        let omissions = batches.next().unwrap().unwrap().omissions;
        assert_eq!(
            Vec::from_iter(omissions.into_keys()),
            [["__index_level_0__"]]
        );
    }
}

#[test]
fn an_input_without_rows_fixes_no_schema_and_fits_any() {
    let (schema, _) = load_first(&create_inputs(&create_sample())[0]).unwrap();
    let empty = create_inputs(&create_batch([("other", create_ids(0))]));
    for input in empty
        .into_iter()
        .chain([create_input(InputFormat::JsonLines, "\n")])
    {
        assert_eq!(input.infer_schema("id").unwrap(), None);
        assert_eq!(load_rows(&input, &schema).unwrap(), json!([]));
    }
}

#[test]
fn integers_that_a_vector_would_round_are_refused() {
    use arrow_array::types::Int64Type;

    let first = create_input(InputFormat::JsonLines, r#"{"id": 1, "vector": [1, 2]}"#);
    let (schema, _) = load_first(&first).unwrap();
    let create_rows = |tag| {
        let tags = arrow_array::ListArray::from_iter_primitive::<Int64Type, _, _>([Some([
            Some(1),
            Some(tag),
        ])]);
        let ids = arrow_array::Int64Array::from(vec![2]);
        create_inputs(&create_batch([
            ("id", Arc::new(ids)),
            ("vector", Arc::new(tags)),
        ]))
    };
    for (exact, inexact) in create_rows(1 << 25).iter().zip(create_rows((1 << 24) + 1)) {
        load_rows(exact, &schema).unwrap();
        assert_refused(
            load_rows(&inexact, &schema),
            "element 1 of the vector is an integer",
        );
    }
}

#[test]
fn wide_decimals_are_json_strings_at_any_depth() {
    let decimals = Decimal128Array::from(vec![Some(123_456_789_012_345_678_901), None]);
    let decimals = Arc::new(decimals.with_precision_and_scale(30, 2).unwrap());
    let field = arrow_schema::Field::new("price", decimals.data_type().clone(), true);
    let rows = StructArray::new(vec![field].into(), vec![decimals], None);
    assert_eq!(
        convert_to_json(&rows).unwrap(),
        [
            json!({"price": "1234567890123456789.01"}),
            json!({"price": null})
        ]
    );
}

#[test]
fn a_time_beyond_the_calendar_is_the_number_of_its_units() {
    let times = TimestampSecondArray::from(vec![0, i64::MAX]).with_timezone("UTC");
    let values = convert_to_json(&times).unwrap();
    assert_eq!(values[0], "1970-01-01T00:00:00Z");
    assert_eq!(values[1], i64::MAX);
    let dates = Date32Array::from(vec![0, i32::MAX]).slice(1, 1);
    assert_eq!(convert_to_json(&dates), Ok(vec![json!(i32::MAX)]));
    let durations = DurationSecondArray::from(vec![i64::MAX]);
    let expected = json!(format!("PT{}S", i64::MAX));
    assert_eq!(convert_to_json(&durations), Ok(vec![expected]));
}

#[test]
fn a_local_time_beyond_the_calendar_is_the_number_of_its_units() {
    let (first_second, last_second) = (-8_334_601_228_800, 8_210_266_876_799);
    for (zone, seconds) in [
        ("+01:00", last_second),
        ("Asia/Tokyo", last_second),
        ("-01:00", first_second),
    ] {
        let times = TimestampSecondArray::from(vec![seconds]).with_timezone(zone);
        assert_eq!(convert_to_json(&times), Ok(vec![json!(seconds)]));
        let times = TimestampMillisecondArray::from(vec![seconds * 1000]).with_timezone(zone);
        assert_eq!(convert_to_json(&times), Ok(vec![json!(seconds * 1000)]));
    }
}

fn create_stream_input(column: impl Array + 'static) -> Input {
    let batch = create_batch([("id", create_ids(1)), ("value", Arc::new(column))]);
    create_input(InputFormat::ArrowStream, encode_stream(&batch))
}

#[test]
fn a_type_that_parquet_cannot_store_is_an_input_error() {
    let hundreds = Decimal128Array::from(vec![1]).with_precision_and_scale(5, -2);
    let input = create_stream_input(hundreds.unwrap());
    assert_refused(load_first(&input), "is not supported");
}

#[test]
fn maps_convert_their_values_and_may_be_sorted() {
    let create_map = |values: &dyn Array, is_sorted| {
        let map = MapArray::new_from_strings(["a"].into_iter(), values, &[0, 1]).unwrap();
        let (field, offsets, entries, nulls, _) = map.into_parts();
        create_stream_input(MapArray::new(field, offsets, entries, nulls, is_sorted))
    };
    let expected = json!([{"id": 0, "value": {"a": 1}}]);
    let (schema, rows) = load_first(&create_map(&Int8Array::from(vec![1]), true)).unwrap();
    assert_eq!(rows, expected);
    let load_wide = |value| load_rows(&create_map(&Int64Array::from(vec![value]), false), &schema);
    assert_eq!(load_wide(1), Ok(expected));
    assert_refused(load_wide(300), "cannot be stored exactly");
}

#[test]
fn struct_with_duplicate_field_names_is_neither_created_nor_written_by_name() {
    use arrow_schema::{DataType, Field};

    let create_rows = |field_count| {
        let field = Arc::new(Field::new("a", create_ids(1).data_type().clone(), true));
        let values = arrow_array::StructArray::from(vec![(field, create_ids(1)); field_count]);
        create_batch([("id", create_ids(1)), ("pair", Arc::new(values))])
    };
    let rows = create_rows(2);
    let [stream, _] = create_inputs(&rows);
    assert_refused(load_first(&stream), "field \"a\" occurs twice");

    // An earlier release accepted that input.
    let (mut schema, _) = load_first(&create_inputs(&create_rows(1))[0]).unwrap();
    let pair_type: &DataType = rows.column(1).data_type();
    schema.columns[1].column_type = stagedex_core::ColumnType::Arrow(pair_type.to_string());
    load_rows(&stream, &schema).unwrap();
    let load_line = |line| load_rows(&create_input(InputFormat::JsonLines, line), &schema);
    load_line(r#"{"id": 1}"#).unwrap();
    assert_refused(load_line(r#"{"id": 1, "pair": {"a": 5}}"#), "occurs twice");
    assert_refused(load_line(r#"{"id": 1, "pair": {}}"#), "occurs twice");

    let (arrow_schema, columns, _) = create_rows(1).into_parts();
    let fields = arrow_schema.fields().iter().map(|field| {
        let metadata = [("stagedex:inferred".to_owned(), "true".to_owned())];
        Field::clone(field).with_metadata(std::collections::HashMap::from(metadata))
    });
    let arrow_schema = arrow_schema::Schema::new(Vec::from_iter(fields));
    let dicts = arrow_array::RecordBatch::try_new(arrow_schema.into(), columns).unwrap();
    let dicts = create_input(InputFormat::ArrowStream, encode_stream(&dicts));
    assert_refused(load_rows(&dicts, &schema), "the type is");
}
