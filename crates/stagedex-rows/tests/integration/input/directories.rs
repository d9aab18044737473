use std::sync::Arc;

use arrow_array::Int64Array;
use stagedex_rows::is_listed_path;

use super::*;

/// Returns one row, whose only column is `id`, in each format.
fn create_files(directory: &str) -> [Input; 3] {
    let batch = create_batch([("id", Arc::new(Int64Array::from(vec![1])))]);
    [
        (InputFormat::Parquet, encode_parquet(&batch, None)),
        (InputFormat::ArrowStream, encode_stream(&batch)),
        (InputFormat::JsonLines, br#"{"id": 1}"#.into()),
    ]
    .map(|(format, content)| {
        Input::from_bytes(&format!("{directory}/a=b.data"), format, content.into())
    })
}

fn infer_schema(line: &str) -> Schema {
    load_first(&create_input(InputFormat::JsonLines, line))
        .unwrap()
        .0
}

#[test]
fn partitions_become_columns_of_a_new_table() {
    for input in create_files(
        "s3://b/.x=0/x-y%20z=1/_source=a/id=9/city=S%C3%A3o Paulo/day=__HIVE_DEFAULT_PARTITION__",
    ) {
        let (_, rows) = load_first(&input).unwrap();
        assert_eq!(
            rows,
            json!([{"id": 1, "city": "São Paulo", "day": null, "x-y z": 1, "_source": "a"}])
        );
    }
}

#[test]
fn partition_fills_its_column_or_is_refused() {
    let schema = infer_schema(r#"{"id": 0, "year": 1999}"#);
    for input in create_files("run=5/year=2024") {
        let error = load_rows(&input, &schema).unwrap_err();
        assert!(error.message.contains("directory run=5"), "{error}");
    }
    for input in create_files("year=2024") {
        assert_eq!(
            load_rows(&input, &schema).unwrap(),
            json!([{"id": 1, "year": 2024}])
        );
    }
    for input in create_files("year=1.5") {
        let error = load_rows(&input, &schema).unwrap_err();
        assert!(error.message.contains("directory year=1.5"), "{error}");
    }
}

#[test]
fn root_of_the_input_supplies_its_partitions() {
    let schema = infer_schema(r#"{"id": 0, "year": 1999}"#);
    for input in create_files("year=2024/run=5/./export") {
        assert_eq!(
            load_first(&input).unwrap().1,
            json!([{"id": 1, "run": 5, "year": 2024}])
        );
        assert_eq!(
            load_rows(&input, &schema),
            Ok(json!([{"id": 1, "year": 2024}]))
        );
    }
    let [.., input] = create_files("year=2024/jobs/.");
    assert_eq!(
        load_rows(&input, &schema),
        Ok(json!([{"id": 1, "year": 2024}]))
    );
}

#[test]
fn parent_segments_in_the_root_are_resolved() {
    for directory in [
        "year=2024/month=1/../month=2/.",
        "year=2024/month=1/.././month=2",
        "year=2024/month=1/./../month=2",
    ] {
        for input in create_files(directory) {
            let expected = json!([{"id": 1, "year": 2024, "month": 2}]);
            assert_eq!(load_first(&input).unwrap().1, expected, "{directory}");
        }
    }
}

#[test]
fn partition_replaces_no_null_of_a_file_that_has_values() {
    let schema = infer_schema(r#"{"id": 0, "year": 1999}"#);
    for last_year in [Some(2000), None] {
        let mut years = vec![None; 40_000];
        years.push(last_year);
        let lines = years
            .iter()
            .map(|year| format!("{}\n", json!({"id": 1, "year": year})));
        let lines: String = lines.collect();
        let batch = create_batch([
            ("id", Arc::new(Int64Array::from(vec![1; years.len()]))),
            ("year", Arc::new(Int64Array::from(years))),
        ]);
        let properties = WriterProperties::builder().set_max_row_group_row_count(Some(10_000));
        for (format, content) in [
            (
                InputFormat::Parquet,
                encode_parquet(&batch, Some(properties.build())),
            ),
            (InputFormat::ArrowStream, encode_stream(&batch)),
            (InputFormat::JsonLines, lines.into()),
        ] {
            let input = Input::from_bytes("year=2024/rows", format, content.into());
            let rows = load_rows(&input, &schema).unwrap();
            assert_eq!(
                rows[0]["year"],
                json!(last_year.xor(Some(2024))),
                "{format:?}"
            );
            assert_eq!(rows[40_000]["year"], last_year.unwrap_or(2024));
        }
    }
}

#[test]
fn compressed_file_of_zero_bytes_is_refused() {
    let schema = infer_schema(r#"{"id": 0}"#);
    for (name, is_valid) in [
        ("a.jsonl", true),
        ("a.jsonl.gz", false),
        ("a.jsonl.zst", false),
    ] {
        let input = Input::from_bytes(name, InputFormat::JsonLines, "".into());
        assert_eq!(load_first(&input).is_ok(), is_valid, "{name}");
        assert_eq!(load_rows(&input, &schema).is_ok(), is_valid, "{name}");
    }
}

#[test]
fn partition_that_its_column_would_round_is_refused() {
    let mut schema = infer_schema(r#"{"id": 0, "price": 1}"#);
    schema.columns[1].column_type = stagedex_core::ColumnType::Arrow("Decimal128(9, 2)".into());
    let [exact, inexact] = ["price=1.25", "price=1.255"].map(|directory| {
        let [input, ..] = create_files(directory);
        load_rows(&input, &schema)
    });
    assert_eq!(exact, Ok(json!([{"id": 1, "price": 1.25}])));
    assert!(
        inexact
            .unwrap_err()
            .message
            .contains("directory price=1.255")
    );
}

#[test]
fn markers_are_skipped_and_transaction_logs_refused() {
    assert_eq!(is_listed_path("day=1/_source=a/a_b.parquet"), Ok(true));
    for path in ["_SUCCESS", "day=1/.a.crc", "_backup/_delta_log/0.json"] {
        assert_eq!(is_listed_path(path), Ok(false), "{path}");
    }
    for path in [
        "_delta_log",
        "sales/_delta_log/0.json",
        ".hoodie/hoodie.properties",
        "_spark_metadata/0",
        "_temporary/0/a.parquet",
    ] {
        assert!(is_listed_path(path).is_err(), "{path}");
    }
}

#[test]
fn root_partition_in_another_case_is_refused_unless_its_column_has_values() {
    let schema = infer_schema(r#"{"id": 0, "day": 1}"#);
    for input in create_files("Day=5/.") {
        let error = load_rows(&input, &schema).unwrap_err();
        assert!(error.message.contains("differs in case"), "{error}");
    }
    for input in create_files("Day=5/ID=7/./day=6") {
        assert_eq!(load_rows(&input, &schema), Ok(json!([{"id": 1, "day": 6}])));
    }
}
