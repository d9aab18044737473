//! A local cluster whose connections pass through fault proxies.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use serde_json::{Value, json};
use stagedex::api::{
    AttemptOutcome, AttemptRecord, BuildState, BuildStatus, CreateTableRequest, QueryResponse,
    TableCleanup,
};
use stagedex::client::{Client, ClientError, Rows};
use stagedex::local_cluster::{ClusterOptions, LocalCluster, ProcessInfo, Role};
use stagedex_check::rows::Row;
use tempfile::TempDir;

use crate::common::bucket::Bucket;
use crate::common::fault_rules::FaultRules;
use crate::common::network::FaultNetwork;
use crate::common::wait::{WAIT_TIMEOUT, wait_for, wait_until};

pub const EXECUTABLE: &str = env!("CARGO_BIN_EXE_stagedex");
pub const TABLE: &str = "products";
pub const SHORT_LEASE: &str = "--lease-timeout=2s";
/// A superseded version that is not in use can expire after 1.5 s.
pub const SHORT_RETENTION: [&str; 2] = ["--pin-ttl=1s", "--version-retention=0s"];

/// The fields are dropped in order, so the processes stop before their proxies do.
pub struct FaultCluster {
    pub client: Client,
    pub bucket: Bucket,
    pub processes: LocalCluster,
    pub network: Arc<FaultNetwork>,
    pub directory: TempDir,
}

pub fn add_flags(options: &mut ClusterOptions, role: Role, flags: &[&str]) {
    let flags = flags.iter().map(ToString::to_string);
    options.flags.entry(role).or_default().extend(flags);
}

impl FaultCluster {
    /// Starts two workers and one of each other role. Unless a test shortens the timers, cleanup
    /// runs only on request and at the start of a leader's term.
    pub async fn start(configure: impl FnOnce(&mut ClusterOptions)) -> Self {
        let directory = TempDir::new().unwrap();
        let mut options = ClusterOptions::new(EXECUTABLE, directory.path())
            .with_flags(Role::Worker, ["--threads=2"])
            .with_flags(Role::QueryNode, ["--threads=2"]);
        configure(&mut options);
        let network = FaultNetwork::install(&mut options);
        let processes = LocalCluster::start(options).await.unwrap();
        Self {
            client: processes.create_client(),
            bucket: Bucket::open(&processes),
            processes,
            network,
            directory,
        }
    }

    /// The faults and the log of requests to the store.
    pub fn get_store_rules(&self) -> &FaultRules {
        &self.network.store
    }

    pub fn get_process(&self, role: Role, index: usize) -> ProcessInfo {
        self.processes.list_role(role).remove(index)
    }

    pub async fn wait_for_leader(&self) -> ProcessInfo {
        wait_for("a leader", async || {
            let url = self.client.get_cluster().await.ok()?.leader?;
            let mut coordinators = self.processes.list_role(Role::Coordinator).into_iter();
            coordinators.find(|process| self.network.get_node_proxy(process).get_url() == url)
        })
        .await
    }

    /// Kills `process`, runs `action`, and starts the process again with empty memory.
    pub async fn restart_around<T>(
        &self,
        process: &ProcessInfo,
        action: impl Future<Output = T>,
    ) -> T {
        self.processes.kill_process(process).await.unwrap();
        let output = action.await;
        self.processes.start_process(process).await.unwrap();
        self.processes.wait_until_ready().await.unwrap();
        output
    }

    /// Creates `table` without `auto_index`.
    pub async fn create_table(&self, table: &str) {
        let request = CreateTableRequest {
            auto_index: false,
            ..CreateTableRequest::new(table)
        };
        self.client.create_table(&request).await.unwrap();
    }

    /// Returns the new version.
    pub async fn append_ids(&self, table: &str, ids: Range<u64>) -> u64 {
        let result = self.client.append(table, encode_rows(ids)).await;
        result.unwrap().version
    }

    /// Returns the build's id.
    pub async fn submit_build(&self, table: &str, request: Value) -> String {
        let request = serde_json::from_value(request).unwrap();
        let build = self.client.create_build(table, &request).await;
        build.unwrap().build_id
    }

    pub async fn wait_for_outcome(&self, table: &str, build_id: &str) -> BuildStatus {
        let build = self.client.wait_for_build(table, build_id, |_| ());
        let build = tokio::time::timeout(WAIT_TIMEOUT, build).await;
        build.expect("the build did not end").unwrap()
    }

    pub async fn commit_build(&self, table: &str, request: Value) -> BuildStatus {
        let build_id = self.submit_build(table, request).await;
        let build = self.wait_for_outcome(table, &build_id).await;
        assert_eq!(build.state, BuildState::Committed, "{build:?}");
        build
    }

    /// Returns the attempts that the current leader granted.
    pub async fn list_attempts(&self, build_id: &str) -> Vec<AttemptRecord> {
        let timeline = self.client.get_timeline(TABLE, build_id).await;
        timeline.unwrap().attempts
    }

    pub async fn get_worker_id(&self, worker: &ProcessInfo) -> String {
        let mut workers = self.client.get_cluster().await.unwrap().workers.into_iter();
        let status = workers.find(|status| Some(status.pid) == worker.pid);
        status.unwrap().id
    }

    pub async fn wait_for_lost_lease(&self, build_id: &str, worker_id: &str, stage: &str) {
        let is_lost = |attempt: &AttemptRecord| {
            (&*attempt.worker, &*attempt.stage, attempt.outcome)
                == (worker_id, stage, AttemptOutcome::Lost)
        };
        let condition = async || self.list_attempts(build_id).await.iter().any(is_lost);
        wait_until(&format!("the loss of a lease of stage {stage}"), condition).await;
    }

    /// Sends one query, without retries, to the first query node.
    pub async fn query(&self, table: &str, request: Value) -> Result<QueryResponse, ClientError> {
        let client = self.processes.create_client_for([self.processes.get_url()]);
        let client = client.with_retry_timeout(std::time::Duration::ZERO);
        let request = serde_json::from_value(request).unwrap();
        client.query(table, &request).await
    }

    /// Returns the keys of all rows of the latest version, in order.
    pub async fn list_ids(&self, table: &str) -> Vec<u64> {
        let request = json!({"filter": "id >= 0", "limit": 100_000, "consistency": "strong"});
        decode_ids(&self.query(table, request).await.unwrap())
    }

    pub async fn list_files(&self, table: &str, version: Option<u64>) -> BTreeSet<String> {
        let files = self.client.list_files(table, version).await.unwrap().files;
        files.into_iter().map(|file| file.path).collect()
    }

    /// Runs one pass over all tables, and returns the report of `table`.
    pub async fn run_cleanup(&self, table: &str) -> TableCleanup {
        let response = self.client.run_cleanup(false).await.unwrap();
        let mut reports = response.tables.into_iter();
        let report = reports.find(|report| report.table == table).unwrap();
        assert_eq!(report.error, None);
        report
    }

    /// Runs cleanup until the table's files are exactly those of its retained versions.
    pub async fn assert_exact_files(&self, table: &str) {
        wait_until("the sweep of all orphans", async || {
            self.run_cleanup(table).await;
            let mut referenced = BTreeSet::new();
            for entry in self.client.list_versions(table).await.unwrap().versions {
                let Ok(list) = self.client.list_files(table, Some(entry.version)).await else {
                    return false;
                };
                referenced.extend(list.files.into_iter().map(|file| file.path));
            }
            let mut keys = self.bucket.list_keys(&format!("/tables/{table}/")).await;
            referenced.retain(|key| !key.contains("/heads/"));
            let missing: Vec<_> = referenced.difference(&keys).collect();
            assert!(missing.is_empty(), "{missing:?}");
            // No version refers to the archive.
            keys.retain(|key| !key.contains("/metadata/"));
            keys.is_subset(&referenced)
        })
        .await;
        let verification = self.client.verify(table, None).await.unwrap();
        assert!(verification.ok, "{verification:?}");
        // An incomplete multipart upload would be an orphan that no listing shows.
        let uploads = self
            .network
            .store
            .list_requests(|request| request.target.contains("upload"));
        assert!(uploads.is_empty(), "{uploads:?}");
    }
}

impl Drop for FaultCluster {
    fn drop(&mut self) {
        if std::thread::panicking() {
            self.directory.disable_cleanup(true);
            eprintln!("the logs are in {}", self.directory.path().display());
        }
    }
}

pub fn generate_embedding(id: u64) -> Vec<f32> {
    let row = Row { id, row_id: id };
    row.generate_content().embedding.to_vec()
}

pub fn encode_rows(ids: Range<u64>) -> Rows {
    Rows::from_json(ids.map(|id| {
        let title = format!("common w{}", id % 7);
        json!({"id": id, "category": id % 10, "title": title, "embedding": generate_embedding(id)})
    }))
}

/// Returns a build of all three index types over the columns of [`encode_rows`].
pub fn create_build_request(task_row_count: u64) -> Value {
    json!({"task_row_count": task_row_count, "indexes": [
        {"name": "vector", "type": "vector", "column": "embedding"},
        {"name": "text", "type": "text", "columns": ["title"]},
        {"name": "scalar", "type": "scalar", "column": "category"},
    ]})
}

pub fn decode_ids(response: &QueryResponse) -> Vec<u64> {
    let rows: Vec<Value> = response.decode_rows().unwrap();
    rows.iter().map(|row| row["id"].as_u64().unwrap()).collect()
}
