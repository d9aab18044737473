#![no_main]

use std::sync::LazyLock;

use arrow_schema::{DataType, Field, Schema};
use serde_json::{Value, json};
use stagedex_fuzz::sample_table::{SampleTable, encode_parquet};

/// The Z85 of a bitmap with the position 1.
const DELETION_VECTOR: &str = "^Bg9^0rr910000000000iXQKl0rr91000005c8Xg0rr91";

fn encode_commit(actions: &[Value]) -> Vec<u8> {
    Vec::from_iter(actions.iter().map(Value::to_string))
        .join("\n")
        .into()
}

fn encode_checkpoint(actions: &[Value]) -> Vec<u8> {
    let create_field = |name, data_type| Field::new(name, data_type, true);
    let text = |name| create_field(name, DataType::Utf8);
    let list = |name| create_field(name, DataType::new_list(DataType::Utf8, true));
    let map = |name| {
        Field::new_map(
            name,
            "key_value",
            text("key").with_nullable(false),
            text("value"),
            false,
            true,
        )
    };
    let record = |name, fields: Vec<Field>| Field::new_struct(name, fields, true);
    let versions =
        ["minReaderVersion", "minWriterVersion"].map(|it| create_field(it, DataType::Int32));
    let numbers = ["size", "modificationTime"].map(|it| create_field(it, DataType::Int64));
    let format = record("format", vec![text("provider"), map("options")]);
    let add = [
        text("path"),
        map("partitionValues"),
        create_field("dataChange", DataType::Boolean),
    ];
    let schema = Schema::new(vec![
        record(
            "protocol",
            [versions, ["readerFeatures", "writerFeatures"].map(list)].concat(),
        ),
        record(
            "metaData",
            vec![
                text("id"),
                format,
                text("schemaString"),
                list("partitionColumns"),
                map("configuration"),
            ],
        ),
        record("add", [&add[..], &numbers].concat()),
        record(
            "sidecar",
            vec![
                text("path"),
                create_field("sizeInBytes", DataType::Int64),
                numbers[1].clone(),
            ],
        ),
    ]);
    let text = std::io::Cursor::new(encode_commit(actions));
    let mut batches = arrow_json::ReaderBuilder::new(schema.into())
        .build(text)
        .unwrap();
    encode_parquet(&batches.next().unwrap().unwrap())
}

/// A checkpoint's sidecar adds the data file, and a commit deletes one of its rows.
static TABLE: LazyLock<SampleTable> = LazyLock::new(|| {
    let create_field =
        |name, it: Value| json!({"name": name, "type": it, "nullable": true, "metadata": {}});
    let sizes = json!({"type": "array", "elementType": "float", "containsNull": true});
    let fields = [
        ("id", "long".into()),
        ("day", "date".into()),
        ("sizes", sizes),
        ("price", "decimal(5,2)".into()),
    ];
    let schema =
        json!({"type": "struct", "fields": fields.map(|(name, it)| create_field(name, it))});
    let features = ["deletionVectors", "v2Checkpoint"];
    let protocol = json!({"protocol": {
        "minReaderVersion": 3, "minWriterVersion": 7, "readerFeatures": features, "writerFeatures": features,
    }});
    let metadata = json!({"metaData": {
        "id": "t", "format": {"provider": "parquet", "options": {}}, "schemaString": schema.to_string(),
        "partitionColumns": ["day", "price"], "configuration": {},
    }});
    let mut add = json!({"add": {
        "path": "rows.parquet", "partitionValues": {"day": "2024-01-31", "price": "1.5"}, "size": 9,
        "modificationTime": 0, "dataChange": true,
    }});
    let sidecar = encode_checkpoint(std::slice::from_ref(&add));
    let reference = json!({"sidecar": {"path": "a.parquet", "sizeInBytes": sidecar.len(), "modificationTime": 0}});
    let checkpoint = encode_checkpoint(&[protocol.clone(), metadata.clone(), reference]);
    add["add"]["deletionVector"] = json!({"storageType": "i", "pathOrInlineDv": DELETION_VECTOR, "sizeInBytes": 34, "cardinality": 1});
    let remove = json!({"remove": {"path": "rows.parquet", "dataChange": true}});
    let hint = json!({"version": 0, "size": 3});
    SampleTable {
        source: "s3://lake/t",
        metadata_files: vec![
            (
                "t/_delta_log/00000000000000000000.checkpoint.parquet",
                checkpoint,
            ),
            (
                "t/_delta_log/00000000000000000001.json",
                encode_commit(&[protocol, metadata, remove, add]),
            ),
            ("t/_delta_log/_last_checkpoint", hint.to_string().into()),
            ("t/_delta_log/_sidecars/a.parquet", sidecar),
        ],
        list_snapshot: stagedex_lakehouse::list_delta_snapshot,
    }
});

libfuzzer_sys::fuzz_target!(
    init: {
        stagedex_fuzz::write_corpus(TABLE.create_samples(2));
        stagedex_fuzz::ignore_foreign_panics();
    },
    |sample: &[u8]| drop(TABLE.read_sample(sample))
);
