//! An indexed table of generated rows, in a cluster whose requests to the store are logged.

use std::collections::HashSet;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::time::Instant;

use serde_json::json;
use stagedex::api::{BuildState, CreateTableRequest, RowFormat};
use stagedex::client::{Client, Rows};
use stagedex::local_cluster::{ClusterOptions, LocalCluster, Role};
use stagedex_generator::{Generator, GeneratorOptions, VectorDistribution, split_range};

use crate::common::fault_rules::ProxiedRequest;
use crate::common::network::FaultNetwork;
use crate::common::wait::wait_until;

pub const TABLE: &str = "products";

pub struct Table {
    pub generator: Generator,
    pub built_row_count: u64,
    pub coordinator: Client,
    pub query_node: Client,
    cluster: LocalCluster,
    network: Arc<FaultNetwork>,
}

impl Table {
    /// Starts a cluster on the store in `directory`, with one query node.
    pub async fn start_cluster(
        directory: &Path,
        cache_size: &str,
        dimension: u32,
        built_row_count: u64,
    ) -> Self {
        // The fleet decides the build's plan, so it must not depend on the machine.
        let mut options = ClusterOptions::new(env!("CARGO_BIN_EXE_stagedex"), directory)
            .with_flags(Role::Worker, ["--threads=2", "--memory-limit=2GiB"])
            .with_flags(Role::QueryNode, ["--threads=1", "--cache-size", cache_size]);
        options.worker_count = 1;
        let network = FaultNetwork::install(&mut options);
        let cluster = LocalCluster::start(options).await.unwrap();
        let create_client =
            |role| cluster.create_client_for([&cluster.list_role(role)[0].metrics_url]);
        let generator = Generator::new(GeneratorOptions {
            dimension,
            distribution: VectorDistribution::Manifold,
            ..GeneratorOptions::default()
        });
        Self {
            generator: generator.unwrap(),
            built_row_count,
            coordinator: create_client(Role::Coordinator),
            query_node: create_client(Role::QueryNode),
            cluster,
            network,
        }
    }

    /// The nodes release their leases, so that the next cluster does not wait for them.
    pub async fn stop_cluster(self) {
        for role in [Role::QueryNode, Role::Coordinator] {
            self.cluster
                .terminate_process(&self.cluster.list_role(role)[0])
                .await
                .unwrap();
        }
    }

    /// Creates the table, and builds indexes of each type in two shards.
    pub async fn load_rows(&self) {
        let client = &self.coordinator;
        client
            .create_table(&CreateTableRequest::new(TABLE))
            .await
            .unwrap();
        for ids in split_range(0..self.built_row_count, self.built_row_count / 4) {
            self.append_rows(ids).await;
        }
        let request = serde_json::from_value(json!({"shard_count": 2, "indexes": [
            {"name": "vector", "type": "vector", "column": "embedding", "metric": "cosine"},
            {"name": "text", "type": "text", "columns": ["title"]},
            {"name": "scalar", "type": "scalar", "column": "category"},
        ]}));
        let build = client.create_build(TABLE, &request.unwrap()).await.unwrap();
        let build = client
            .wait_for_build(TABLE, &build.build_id, |_| ())
            .await
            .unwrap();
        assert_eq!(build.state, BuildState::Committed, "{build:?}");
    }

    pub fn generate_rows(&self, ids: Range<u64>) -> Rows {
        Rows::Memory(
            RowFormat::Parquet,
            self.generator.encode_parquet(ids).unwrap(),
        )
    }

    pub async fn append_rows(&self, ids: Range<u64>) {
        self.coordinator
            .append(TABLE, self.generate_rows(ids))
            .await
            .unwrap();
    }

    pub async fn wait_until_loaded(&self) {
        let url = format!(
            "{}/metrics",
            self.cluster.list_role(Role::QueryNode)[0].metrics_url
        );
        let http = reqwest::Client::builder()
            .no_proxy()
            .tls_certs_only([])
            .build()
            .unwrap();
        let is_loaded = async || {
            let metrics = http.get(&url).send().await.unwrap().text().await.unwrap();
            let mut shares = metrics
                .lines()
                .filter(|it| it.starts_with("stagedex_share_bytes{") && !it.ends_with(" 0"));
            shares.next().is_some_and(|it| it.contains("\"loaded\"")) && shares.next().is_none()
        };
        wait_until("the query node to load the table", is_loaded).await;
    }

    /// Runs `action`, and returns the requests that `role` sent for the table meanwhile. It omits what
    /// timers cause: polls of the head, keep-alives, cleanup's listings, and repeats of a slow read.
    pub async fn record_store_requests<T>(
        &self,
        role: Role,
        action: impl Future<Output = T>,
    ) -> (T, Vec<ProxiedRequest>) {
        let start_time = Instant::now();
        let output = action.await;
        let mut requests = self.network.store.list_requests(|it| {
            let key = it.get_key();
            let is_of_table =
                key.contains("/tables/") && !key.ends_with("/keep-alive") || it.is_put("/heads/");
            it.arrival_time >= start_time && it.role == role && is_of_table
        });
        let mut reads = HashSet::new();
        requests.retain(|it| !it.is_get("") || reads.insert((it.target.clone(), it.range.clone())));
        (output, requests)
    }
}
