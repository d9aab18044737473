#![no_main]

use std::io::Write;
use std::sync::LazyLock;

use serde_json::{Value, json};
use stagedex_fuzz::sample_table::SampleTable;

/// Encodes a number, a string, or the fields of a record. Unions and arrays are spelled out as those.
fn encode_value(value: &Value) -> Vec<u8> {
    match value {
        Value::String(text) => [encode_value(&text.len().into()), text.clone().into()].concat(),
        Value::Array(fields) => fields.iter().flat_map(encode_value).collect(),
        _ => {
            let (mut rest, mut bytes) = (value.as_u64().unwrap() << 1, Vec::new());
            while rest > 0x7f {
                bytes.push(rest as u8 | 0x80);
                rest >>= 7;
            }
            [bytes, vec![rest as u8]].concat()
        }
    }
}

fn compress_block(block: Vec<u8>, codec: &str) -> Vec<u8> {
    match codec {
        "deflate" => {
            let mut encoder = flate2::write::DeflateEncoder::new(Vec::new(), Default::default());
            encoder.write_all(&block).unwrap();
            encoder.finish().unwrap()
        }
        "snappy" => {
            let mut crc = flate2::Crc::new();
            crc.update(&block);
            let stored = snap::raw::Encoder::new().compress_vec(&block).unwrap();
            [&stored[..], &crc.sum().to_be_bytes()].concat()
        }
        "zstandard" => zstd::encode_all(&block[..], 0).unwrap(),
        _ => block,
    }
}

fn encode_avro(schema: &Value, records: &Value, codec: &str) -> Vec<u8> {
    let header = json!([2, "avro.schema", schema.to_string(), "avro.codec", codec, 0]);
    let (block, marker) = (compress_block(encode_value(records), codec), [0; 16]);
    let sizes = encode_value(&json!([records.as_array().unwrap().len(), block.len()]));
    [
        b"Obj\x01",
        &encode_value(&header)[..],
        &marker,
        &sizes,
        &block,
        &marker,
    ]
    .concat()
}

fn create_record(fields: &[(u32, &str, Value)]) -> Value {
    let fields = fields
        .iter()
        .map(|(id, name, it)| json!({"field-id": id, "name": name, "type": it}));
    json!({"type": "record", "name": "r", "fields": Vec::from_iter(fields)})
}

/// `content` is 0 for data, and 2 for equality deletes.
fn encode_manifest(content: u32, sequence_numbers: &[u32], codec: &str) -> Vec<u8> {
    let price = json!({"type": "fixed", "name": "d", "size": 1, "logicalType": "decimal"});
    let partition = [
        (1000, "a_x20b", json!(["null", "string"])),
        (1001, "price", price),
    ];
    let bound = create_record(&[(126, "key", "int".into()), (127, "value", "bytes".into())]);
    let file = create_record(&[
        (134, "content", "int".into()),
        (100, "file_path", "string".into()),
        (101, "file_format", "string".into()),
        (102, "partition", create_record(&partition)),
        (103, "record_count", "long".into()),
        (104, "file_size_in_bytes", "long".into()),
        (
            125,
            "lower_bounds",
            json!({"type": "array", "items": bound}),
        ),
        (
            135,
            "equality_ids",
            json!({"type": "array", "items": "int"}),
        ),
    ]);
    let schema = create_record(&[
        (0, "status", "int".into()),
        (3, "sequence_number", json!(["null", "long"])),
        (2, "data_file", file),
    ]);
    let url = "s3://lake/t/rows.parquet";
    let file = json!([
        content,
        url,
        "PARQUET",
        [1, "eu", 5],
        3,
        9,
        [1, 1, "a", 0],
        [1, 1, 0]
    ]);
    let entries = sequence_numbers
        .iter()
        .map(|number| json!([1, 1, number, file]));
    encode_avro(&schema, &entries.collect(), codec)
}

/// Equality deletes remove the rows of the first of two data files.
static TABLE: LazyLock<SampleTable> = LazyLock::new(|| {
    let list_schema = create_record(&[
        (500, "manifest_path", "string".into()),
        (502, "partition_spec_id", "int".into()),
        (517, "content", "int".into()),
    ]);
    let manifests = json!([
        ["s3://lake/t/data.avro", 0, 0],
        ["s3://lake/t/deletes.avro", 0, 1]
    ]);
    let sizes =
        json!({"type": "list", "element-id": 5, "element": "float", "element-required": false});
    let metadata = json!({
        "format-version": 3,
        "current-schema-id": 0,
        "schemas": [{"type": "struct", "schema-id": 0, "fields": [
            {"id": 1, "name": "id", "required": false, "type": "long"},
            {"id": 2, "name": "a b", "required": false, "type": "string"},
            {"id": 3, "name": "price", "required": false, "type": "decimal(2, 1)", "initial-default": "1.5"},
            {"id": 4, "name": "sizes", "required": false, "type": sizes},
        ]}],
        "partition-specs": [{"spec-id": 0, "fields": [
            {"source-id": 2, "field-id": 1000, "name": "a b", "transform": "identity"},
            {"source-id": 3, "field-id": 1001, "name": "price", "transform": "identity"},
        ]}],
        "properties": {"schema.name-mapping.default": r#"[{"field-id": 1, "names": ["id"]}]"#},
        "current-snapshot-id": 1,
        "snapshots": [{"snapshot-id": 1, "schema-id": 0, "manifest-list": "s3://lake/t/list.avro"}],
    });
    SampleTable {
        source: "s3://lake/t/1.metadata.json",
        metadata_files: vec![
            ("t/1.metadata.json", metadata.to_string().into()),
            ("t/list.avro", encode_avro(&list_schema, &manifests, "null")),
            ("t/data.avro", encode_manifest(0, &[1, 2], "null")),
            ("t/deletes.avro", encode_manifest(2, &[2], "null")),
        ],
        list_snapshot: stagedex_lakehouse::list_iceberg_snapshot,
    }
});

libfuzzer_sys::fuzz_target!(
    init: {
        let mut samples = TABLE.create_samples(3);
        for codec in ["deflate", "snappy", "zstandard"] {
            // The sample replaces `data.avro`.
            let sample = [vec![2], encode_manifest(0, &[1, 2], codec)].concat();
            assert_eq!(TABLE.read_sample(&sample), Ok(3));
            samples.push(sample);
        }
        stagedex_fuzz::write_corpus(samples);
        stagedex_fuzz::ignore_foreign_panics();
    },
    |sample: &[u8]| drop(TABLE.read_sample(sample))
);
