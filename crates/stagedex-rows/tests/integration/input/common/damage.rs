//! Loads an input whose content is arbitrary, for the mutation test and the fuzz target.

use std::sync::Arc;

use arrow_array::*;
use parquet::basic::{Compression, Encoding};
use parquet::file::properties::WriterVersion;
use stagedex_core::ErrorKind;

use super::*;

const JSON_LINES: &str = r#"{"id": 1, "text": "a", "vector": [1.0, 2], "size": {"w": [1e3]}}
{"id": 2, "text": "\u00e9", "vector": null, "tags": ["x"]}
{"id": 3, "flag": true}
"#;

const CSV: &str = "id,text,vector\r\n1,\"a,\"\"\n\",\"[1.0, 2]\"\n2,é,\n3,.5,[]\n";

/// Returns three rows in each format.
pub fn create_samples() -> Vec<Vec<u8>> {
    let vectors = [
        Some([Some(1.0), Some(2.0)]),
        None,
        Some([Some(3.0), Some(4.0)]),
    ];
    let batch = create_batch([
        ("id", Arc::new(Int64Array::from(vec![1, 2, 3]))),
        (
            "text",
            Arc::new(DictionaryArray::<types::Int8Type>::from_iter([
                "a", "b", "a",
            ])),
        ),
        (
            "vector",
            Arc::new(ListArray::from_iter_primitive::<types::Float32Type, _, _>(
                vectors,
            )),
        ),
    ]);
    let compressed = WriterProperties::builder().set_compression(Compression::SNAPPY);
    let delta_encoded = WriterProperties::builder()
        .set_writer_version(WriterVersion::PARQUET_2_0)
        .set_dictionary_enabled(false)
        .set_column_encoding("text".into(), Encoding::DELTA_BYTE_ARRAY);
    vec![
        encode_parquet(&batch, Some(compressed.build())),
        encode_parquet(&batch, Some(delta_encoded.build())),
        encode_stream(&batch),
        JSON_LINES.into(),
        CSV.into(),
    ]
}

pub fn detect_format(content: &[u8]) -> InputFormat {
    match content.first() {
        Some(b'P') => InputFormat::Parquet,
        Some(0xFF) => InputFormat::ArrowStream,
        Some(b'i') => InputFormat::Csv,
        _ => InputFormat::JsonLines,
    }
}

/// Returns the number of rows. Any error must blame the input.
pub fn read_sample(content: &[u8]) -> Result<usize> {
    let result = load_first(&create_input(detect_format(content), content));
    let (_, rows) = result.inspect_err(|error| {
        let is_input_error = matches!(error.kind, ErrorKind::InvalidInput | ErrorKind::TooLarge);
        assert!(is_input_error, "{error}");
    })?;
    Ok(rows.as_array().unwrap().len())
}
