//! Clusters that run side by side: on a copy of a store, or at an address that another has used.

use std::time::Duration;

use serde_json::{Value, json};
use stagedex::api::{Consistency, CreateTableRequest, QueryRequest};
use stagedex::client::{Client, ClientError, Rows};
use stagedex::local_cluster::{ClusterOptions, LocalCluster, ProcessInfo, Role};
use tempfile::TempDir;

use crate::api::fixture::{EXECUTABLE, Fixture};
use crate::common::bucket::Bucket;
use crate::common::wait::wait_until;

/// A cluster on another prefix of a fixture's bucket.
struct OtherCluster {
    cluster: LocalCluster,
    _directory: TempDir,
}

impl OtherCluster {
    async fn start(
        fixture: &Fixture,
        prefix: &str,
        configure: impl FnOnce(ClusterOptions) -> ClusterOptions,
    ) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let options = ClusterOptions {
            worker_count: 1,
            store_url: Some(format!("s3://stagedex/{prefix}")),
            environment: fixture.cluster.get_store_environment().to_vec(),
            ..ClusterOptions::new(EXECUTABLE, directory.path())
        };
        let options = options
            .with_flags(Role::Worker, ["--threads=2"])
            .with_flags(Role::QueryNode, ["--threads=2"]);
        Self {
            cluster: LocalCluster::start(configure(options)).await.unwrap(),
            _directory: directory,
        }
    }

    /// Creates the table `items`, with the key 100.
    async fn create_table(&self) {
        let (client, request) = (
            self.cluster.create_client(),
            CreateTableRequest::new("items"),
        );
        client.create_table(&request).await.unwrap();
        append_row(&client, 100).await;
    }
}

fn shorten_lease(options: ClusterOptions) -> ClusterOptions {
    options.with_flags(Role::Coordinator, ["--lease-timeout=2s"])
}

fn create_client(cluster: &LocalCluster, role: Role) -> Client {
    cluster.create_client_for(&cluster.list_role(role)[0].url)
}

fn get_port(process: &ProcessInfo) -> u16 {
    let (_, port) = process.metrics_url.rsplit_once(':').unwrap();
    port.parse().unwrap()
}

async fn append_row(client: &Client, id: i64) {
    let rows = Rows::from_json([json!({"id": id, "title": "item"})]);
    client.append("items", rows).await.unwrap();
}

async fn list_keys(client: &Client) -> Result<Vec<i64>, ClientError> {
    let request = QueryRequest {
        consistency: Some(Consistency::Strong),
        ..QueryRequest::default()
    };
    let rows = client
        .query("items", &request)
        .await?
        .decode_rows::<Value>();
    let mut keys = Vec::from_iter(rows.unwrap().iter().map(|it| it["id"].as_i64().unwrap()));
    keys.sort_unstable();
    Ok(keys)
}

async fn stop_process(cluster: &LocalCluster, process: &ProcessInfo) {
    cluster.terminate_process(process).await.unwrap();
    let has_exited = async || cluster.list_role(process.role)[process.index].pid.is_none();
    wait_until("the exit of the process", has_exited).await;
}

/// Checks that the cluster has only its own nodes, and that its table has `expected_keys`.
async fn check_cluster(cluster: &LocalCluster, expected_keys: &[i64]) {
    let pid = cluster.list_role(Role::Worker)[0].pid.unwrap();
    for role in [Role::QueryNode, Role::Coordinator] {
        let client = create_client(cluster, role);
        for _ in 0..10 {
            assert_eq!(list_keys(&client).await.unwrap(), expected_keys);
        }
        let has_only_own_nodes = async || {
            let status = client.get_cluster().await.unwrap();
            let node_urls = status
                .iterate_live_query_nodes()
                .map(|node| node.url.clone());
            status.leader == cluster.list_role(Role::Coordinator)[0].url
                && node_urls.eq([cluster.get_url()])
                && status.workers.iter().map(|worker| worker.pid).eq([pid])
        };
        wait_until("a status with only the cluster's nodes", has_only_own_nodes).await;
        let verification = client.verify("items", None).await.unwrap();
        assert!(verification.ok, "{:?}", verification.errors);
    }
}

#[tokio::test]
async fn copy_of_a_running_cluster_is_independent_of_it() {
    let original = Fixture::start(shorten_lease).await;
    let bucket = Bucket::open(&original.cluster);
    bucket.copy_prefix("data", "copy").await;
    let copy = OtherCluster::start(&original, "copy", shorten_lease).await;

    let copy_client = create_client(&copy.cluster, Role::QueryNode);
    copy_client.delete_rows("items", "id = 0").await.unwrap();
    append_row(&create_client(&copy.cluster, Role::Coordinator), 100).await;
    append_row(&original.cluster.create_client(), 200).await;
    check_cluster(&original.cluster, &[0, 1, 2, 200]).await;
    check_cluster(&copy.cluster, &[1, 2, 100]).await;
    let has_no_challenge = async || {
        bucket
            .list_prefix("copy/cluster/challenges")
            .await
            .is_empty()
    };
    wait_until("the deletion of the challenges", has_no_challenge).await;
}

/// The steps of "Backup and restore" in `docs/operations.md`.
#[tokio::test]
async fn backup_is_restored_beside_the_running_original() {
    let original = Fixture::start(shorten_lease).await;
    let (cluster, bucket) = (&original.cluster, Bucket::open(&original.cluster));
    let coordinator = &cluster.list_role(Role::Coordinator)[0];
    stop_process(cluster, coordinator).await;
    bucket.copy_prefix("data", "backup").await;
    let client = create_client(cluster, Role::QueryNode);
    assert_eq!(list_keys(&client).await.unwrap(), [0, 1, 2]);
    cluster.start_process(coordinator).await.unwrap();
    client.delete_rows("items", "id >= 0").await.unwrap();

    bucket.copy_prefix("backup", "restored").await;
    let restored = OtherCluster::start(&original, "restored", shorten_lease).await;
    append_row(&restored.cluster.create_client(), 100).await;
    append_row(&client, 200).await;
    check_cluster(&restored.cluster, &[0, 1, 2, 100]).await;
    check_cluster(cluster, &[200]).await;
}

async fn drop_table_after_reuse_of_leader_address(other_cluster_key: Option<&str>) {
    let fixture = Fixture::start(|options| ClusterOptions {
        coordinator_count: 2,
        ..options
    })
    .await;
    let client = create_client(&fixture.cluster, Role::QueryNode);
    let leader_url = client.get_cluster().await.unwrap().leader;
    let coordinators = fixture.cluster.list_role(Role::Coordinator);
    let leader = coordinators.iter().find(|it| it.url == leader_url).unwrap();
    stop_process(&fixture.cluster, leader).await;
    let other = OtherCluster::start(&fixture, "other", |options| ClusterOptions {
        port: get_port(leader),
        query_node_count: 0,
        cluster_key: other_cluster_key.map(|key| key.parse().unwrap()),
        ..options
    })
    .await;
    other.create_table().await;

    client.drop_table("items").await.unwrap();
    let other_tables = other.cluster.create_client().list_tables().await.unwrap();
    assert_eq!(other_tables.tables.len(), 1);
    assert!(client.list_tables().await.unwrap().tables.is_empty());
}

#[tokio::test]
async fn drop_does_not_reach_another_cluster_at_the_former_leader_address() {
    drop_table_after_reuse_of_leader_address(None).await;
}

#[tokio::test]
async fn write_finds_the_leader_although_the_former_leader_address_answers_401() {
    drop_table_after_reuse_of_leader_address(Some("test-other-key")).await;
}

#[tokio::test]
async fn query_is_not_forwarded_to_another_cluster_at_the_address_of_a_dead_node() {
    // The coordinator keeps trying a dead node for a lease timeout.
    let flags = ["--lease-timeout=60s"];
    let fixture = Fixture::start(|options| options.with_flags(Role::Coordinator, flags)).await;
    let client = create_client(&fixture.cluster, Role::Coordinator);
    assert_eq!(list_keys(&client).await.unwrap(), [0, 1, 2]);
    let node = &fixture.cluster.list_role(Role::QueryNode)[0];
    fixture.cluster.kill_process(node).await.unwrap();
    let other = OtherCluster::start(&fixture, "other", |options| ClusterOptions {
        port: get_port(node),
        ..options
    })
    .await;
    other.create_table().await;

    let single_attempt_client = client.clone().with_retry_timeout(Duration::ZERO);
    let error = list_keys(&single_attempt_client).await.unwrap_err();
    assert!(error.is_retryable(), "{error}");

    drop(other);
    fixture.cluster.start_process(node).await.unwrap();
    assert_eq!(list_keys(&client).await.unwrap(), [0, 1, 2]);
}
