//! Encodes inputs, and loads them as a table would.
#![allow(dead_code, reason = "the fuzz target uses a subset")]

pub mod damage;

use arrow_array::{ArrayRef, RecordBatch};
use arrow_ipc::writer::StreamWriter;
use parquet::arrow::ArrowWriter;
use parquet::file::properties::WriterProperties;
use serde_json::{Value, json};
use stagedex_core::{Result, Schema};
use stagedex_rows::{FragmentEncoder, Input, InputFormat, convert_to_json};

pub fn create_batch<const N: usize>(columns: [(&str, ArrayRef); N]) -> RecordBatch {
    RecordBatch::try_from_iter_with_nullable(columns.map(|(name, array)| (name, array, true)))
        .unwrap()
}

pub fn encode_parquet(batch: &RecordBatch, properties: Option<WriterProperties>) -> Vec<u8> {
    let mut writer = ArrowWriter::try_new(Vec::new(), batch.schema(), properties).unwrap();
    writer.write(batch).unwrap();
    writer.into_inner().unwrap()
}

pub fn encode_stream(batch: &RecordBatch) -> Vec<u8> {
    let mut writer = StreamWriter::try_new(Vec::new(), &batch.schema()).unwrap();
    writer.write(batch).unwrap();
    writer.into_inner().unwrap()
}

pub fn create_input(format: InputFormat, content: impl Into<Vec<u8>>) -> Input {
    Input::from_bytes("input", format, content.into().into())
}

/// Returns `batch` as Parquet with one row in each row group, and as an Arrow stream.
pub fn create_inputs(batch: &RecordBatch) -> [Input; 2] {
    let properties = WriterProperties::builder()
        .set_max_row_group_row_count(Some(1))
        .build();
    [
        create_input(
            InputFormat::Parquet,
            encode_parquet(batch, Some(properties)),
        ),
        create_input(InputFormat::ArrowStream, encode_stream(batch)),
    ]
}

/// Returns the rows of `input` as JSON objects, after checking that they can be stored.
pub fn load_rows(input: &Input, schema: &Schema) -> Result<Value> {
    let (mut rows, mut encoder) = (Vec::new(), FragmentEncoder::new(schema)?);
    for part in input.split_parts(1)? {
        for batch in input.read_part(&part, schema)? {
            let (batch, start) = (batch?, rows.len());
            encoder.push_batch(&batch)?;
            rows.resize(start + batch.num_rows(), json!({}));
            for (column, array) in schema.columns.iter().zip(batch.columns()) {
                for (row, value) in rows[start..].iter_mut().zip(convert_to_json(array)?) {
                    row[&column.name] = value;
                }
            }
        }
    }
    encoder.finish()?;
    Ok(rows.into())
}

/// Loads `input` as the first append to a table whose key is `id`.
pub fn load_first(input: &Input) -> Result<(Schema, Value)> {
    let Some(schema) = input.infer_schema("id")? else {
        return Ok((Schema::new("id"), json!([])));
    };
    let rows = load_rows(input, &schema)?;
    Ok((schema, rows))
}
