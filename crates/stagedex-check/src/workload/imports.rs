//! Imports of Parquet objects, some of which are aborted and retried.

use std::sync::Arc;

use anyhow::Result;
use rand::Rng;

use super::Workload;
use super::bucket::Bucket;
use super::formats::encode_parquet;
use crate::history::{BuildState, Request};
use crate::rows::Row;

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
    pub(super) async fn upload_source(&self, bucket: &Bucket, rows: &[Row]) -> Result<String> {
        let prefix = format!("{}/", self.allocate_key());
        for (index, rows) in rows.chunks(OBJECT_ROW_COUNT).enumerate() {
            let content = encode_parquet(rows, self.options.key_type);
            bucket
                .put_object(&format!("{prefix}{index}.parquet"), content)
                .await?;
        }
        Ok(bucket.format_url(&prefix))
    }
}
