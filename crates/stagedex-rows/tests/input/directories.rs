use std::sync::Arc;

use arrow_array::Int64Array;
use stagedex_rows::is_input_path;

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
fn partitions_become_text_columns_of_a_new_table() {
    for input in create_files(
        "s3://b/.x=0/x-y%20z=1/_source=a/id=9/city=S%C3%A3o Paulo/day=__HIVE_DEFAULT_PARTITION__",
    ) {
        let (_, rows) = load_first(&input).unwrap();
        assert_eq!(
            rows,
            json!([{"id": 1, "city": "São Paulo", "day": null, "x-y z": "1", "_source": "a"}])
        );
    }
}

#[test]
fn partitions_fill_only_the_columns_that_the_table_has() {
    let schema = infer_schema(r#"{"id": 0, "year": 1999}"#);
    for input in create_files("run=5/year=2024") {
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
    assert_eq!(is_input_path("day=1/_source=a/a_b.parquet"), Ok(true));
    for path in ["_SUCCESS", "day=1/.a.crc", "_temporary/_delta_log/0.json"] {
        assert_eq!(is_input_path(path), Ok(false), "{path}");
    }
    for path in [
        "_delta_log",
        "sales/_delta_log/0.json",
        ".hoodie/hoodie.properties",
        "_spark_metadata/0",
    ] {
        assert!(is_input_path(path).is_err(), "{path}");
    }
}
