//! Imports of Parquet objects, some of which are aborted and retried.

use std::sync::Arc;

use anyhow::Result;
use arrow_array::types::Float32Type;
use arrow_array::{ArrayRef, FixedSizeListArray, Int64Array, RecordBatch, StringArray};
use parquet::arrow::ArrowWriter;
use rand::Rng;

use super::Workload;
use super::bucket::Bucket;
use crate::history::{BuildState, Request};
use crate::rows::{DIMENSION, KeyType, Row, format_words};

const MAX_IMPORT_DELAY_MS: u64 = 6000;
const MAX_IMPORT_ROW_COUNT: u64 = 90;
const OBJECT_ROW_COUNT: usize = 30;
const ABORT_PROBABILITY: f64 = 0.3;

impl Workload {
    pub(super) async fn run_importer(self: Arc<Self>, bucket: Bucket) {
        let mut random = self.create_random();
        while self.is_running() {
            let rows = self.allocate_rows(random.random_range(1..=MAX_IMPORT_ROW_COUNT));
            // An upload fails only during a fault of the store, and is no request to the cluster.
            if let Ok(source) = self.upload_source(&bucket, &rows).await {
                let request = Request::StartImport { source, rows };
                let should_abort = random.random_bool(ABORT_PROBABILITY);
                if let Some(import) = self.run_build(&request, should_abort).await
                    && import.state != BuildState::Committed
                {
                    self.run_build(&Request::RetryBuild(import.build_id), false)
                        .await;
                }
            }
            self.sleep_up_to(MAX_IMPORT_DELAY_MS).await;
        }
    }

    /// Returns the URL of a new prefix whose objects hold `rows`.
    async fn upload_source(&self, bucket: &Bucket, rows: &[Row]) -> Result<String> {
        let prefix = format!("{}/", self.allocate_key());
        for (index, rows) in rows.chunks(OBJECT_ROW_COUNT).enumerate() {
            let content = encode_parquet(rows, self.options.key_type);
            let content = content.expect("the columns have equal lengths");
            bucket
                .put_object(&format!("{prefix}{index}.parquet"), content)
                .await?;
        }
        Ok(bucket.format_url(&prefix))
    }
}

fn encode_parquet(rows: &[Row], key_type: KeyType) -> Result<Vec<u8>> {
    let encode_integers = |get_value: fn(&Row) -> u64| -> ArrayRef {
        Arc::new(Int64Array::from_iter_values(
            rows.iter().map(|row| get_value(row) as i64),
        ))
    };
    let keys = match key_type {
        KeyType::Integer => encode_integers(|row| row.id),
        KeyType::String => {
            let keys: Vec<_> = rows.iter().map(|row| key_type.encode_key(row.id)).collect();
            Arc::new(StringArray::from_iter(keys.iter().map(|key| key.as_str())))
        }
    };
    let contents: Vec<_> = rows.iter().map(|row| row.generate_content()).collect();
    let titles =
        StringArray::from_iter_values(contents.iter().map(|content| format_words(&content.words)));
    let embeddings = FixedSizeListArray::from_iter_primitive::<Float32Type, _, _>(
        contents
            .iter()
            .map(|content| Some(content.embedding.map(Some))),
        DIMENSION as i32,
    );
    let batch = RecordBatch::try_from_iter([
        ("id", keys),
        ("row_id", encode_integers(|row| row.row_id)),
        ("category", encode_integers(|row| row.get_category())),
        ("title", Arc::new(titles)),
        ("embedding", Arc::new(embeddings)),
    ])?;
    let mut writer = ArrowWriter::try_new(Vec::new(), batch.schema(), None)?;
    writer.write(&batch)?;
    Ok(writer.into_inner()?)
}
