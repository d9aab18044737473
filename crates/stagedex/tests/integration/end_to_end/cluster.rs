//! A local cluster with one table of generated rows.

use std::ops::Range;

use serde::Deserialize;
use serde_json::{Value, json};
use stagedex::api::{BuildState, BuildStatus, CreateTableRequest, QueryResponse, RowFormat};
use stagedex::client::{Client, Rows};
use stagedex::local_cluster::{ClusterOptions, LocalCluster, Role};
use stagedex_generator::{Generator, GeneratorOptions};
use tempfile::TempDir;

pub const TABLE: &str = "products";
pub const EXECUTABLE: &str = env!("CARGO_BIN_EXE_stagedex");

#[derive(Debug, Deserialize)]
pub struct ResultRow {
    pub id: i64,
    #[serde(alias = "_distance", alias = "_score", default)]
    pub value: f32,
    pub title: Option<String>,
}

pub struct TestCluster {
    pub client: Client,
    pub generator: Generator,
    pub processes: LocalCluster,
    pub directory: TempDir,
}

impl TestCluster {
    /// Starts three workers, and creates an empty table without `auto_index`.
    pub async fn start(configure: impl FnOnce(&mut ClusterOptions)) -> Self {
        Self::start_with_auto_index(false, configure).await
    }

    pub async fn start_with_auto_index(
        auto_index: bool,
        configure: impl FnOnce(&mut ClusterOptions),
    ) -> Self {
        let directory = TempDir::new().unwrap();
        let mut options = ClusterOptions::new(EXECUTABLE, directory.path())
            .with_flags(Role::Worker, ["--threads=2"])
            .with_flags(Role::QueryNode, ["--threads=4"]);
        options.worker_count = 3;
        configure(&mut options);
        let processes = LocalCluster::start(options).await.unwrap();
        let client = processes.create_client();
        let request = CreateTableRequest {
            auto_index,
            ..CreateTableRequest::new(TABLE)
        };
        client.create_table(&request).await.unwrap();
        let options = GeneratorOptions {
            dimension: 40,
            seed: 7,
            ..GeneratorOptions::default()
        };
        let generator = Generator::new(options).unwrap();
        Self {
            client,
            generator,
            processes,
            directory,
        }
    }

    pub fn encode_rows(&self, ids: Range<u64>) -> Rows {
        let content = self.generator.encode_parquet(ids).unwrap();
        Rows::Memory(RowFormat::Parquet, content)
    }

    pub async fn append_rows(&self, ids: Range<u64>) -> u64 {
        let rows = self.encode_rows(ids);
        self.client.append(TABLE, rows).await.unwrap().version
    }

    /// Submits a build of all three indexes, and returns its id.
    pub async fn submit_build(&self, metric: &str, task_row_count: Option<u64>) -> String {
        let request = json!({"task_row_count": task_row_count, "indexes": [
            {"name": "vector", "type": "vector", "column": "embedding", "metric": metric},
            {"name": "text", "type": "text", "columns": ["title", "body"]},
            {"name": "scalar", "type": "scalar", "column": "category"},
        ]});
        let request = serde_json::from_value(request).unwrap();
        self.client
            .create_build(TABLE, &request)
            .await
            .unwrap()
            .build_id
    }

    pub async fn wait_for_build(&self, build_id: &str) -> BuildStatus {
        self.client
            .wait_for_build(TABLE, build_id, |_| ())
            .await
            .unwrap()
    }

    pub async fn build_indexes(&self, metric: &str, task_row_count: Option<u64>) -> BuildStatus {
        let build = self
            .wait_for_build(&self.submit_build(metric, task_row_count).await)
            .await;
        assert_eq!(build.state, BuildState::Committed, "{build:?}");
        build
    }

    /// Runs `action` while every worker is stopped, so that no build can finish meanwhile.
    pub async fn run_with_paused_workers<T>(&self, action: impl Future<Output = T>) -> T {
        let workers = self.processes.list_role(Role::Worker);
        for worker in &workers {
            self.processes.pause_process(worker).await.unwrap();
        }
        let result = action.await;
        for worker in &workers {
            self.processes.resume_process(worker).await.unwrap();
        }
        result
    }

    /// Queries the latest version.
    pub async fn query(&self, mut request: Value) -> QueryResponse {
        request["consistency"] = "strong".into();
        let request = serde_json::from_value(request).unwrap();
        self.client.query(TABLE, &request).await.unwrap()
    }

    pub async fn query_rows(&self, request: Value) -> Vec<ResultRow> {
        self.query(request).await.decode_rows().unwrap()
    }
}
