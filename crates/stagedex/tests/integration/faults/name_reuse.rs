//! A table is dropped and created again while a query node that serves it lacks the store.

use std::sync::Arc;
use std::time::Duration;

use serde_json::json;
use stagedex::api::{CreateTableRequest, QueryRequest};
use stagedex::client::Client;
use stagedex::local_cluster::{ClusterOptions, LocalCluster, Role};
use stagedex_build::read_leader;
use stagedex_core::SystemEnvironment;
use stagedex_storage::{Store, StoreOptions};

use crate::common::fault_proxy::LinkState;
use crate::common::wait::wait_until;
use crate::faults::cluster::{EXECUTABLE, FaultCluster, TABLE, add_flags, decode_ids};

/// Returns a cluster whose only query node has the table in its cache and is cut off from the store,
/// and a client of its coordinator.
async fn start_cluster(flags: &[&str]) -> (FaultCluster, Client) {
    let cluster = FaultCluster::start(|options| add_flags(options, Role::Coordinator, flags)).await;
    cluster.create_table(TABLE).await;
    cluster.append_ids(TABLE, 0..3).await;
    assert_eq!(cluster.list_ids(TABLE).await, [0, 1, 2]);
    let url = cluster.get_process(Role::Coordinator, 0).url;
    let client = cluster.processes.create_client_for(url);
    // The coordinator can verify the node only while that has the store.
    client.query(TABLE, &QueryRequest::default()).await.unwrap();
    let node = cluster.get_process(Role::QueryNode, 0);
    let proxy = cluster.network.get_store_proxy(&node);
    proxy.set_link_state(LinkState::Cut);
    (cluster, client)
}

async fn reuse_name(client: &Client) {
    client.drop_table(TABLE).await.unwrap();
    let request = CreateTableRequest::new(TABLE);
    client.create_table(&request).await.unwrap();
}

async fn check_no_rows_are_served(cluster: &FaultCluster) {
    let request = json!({"filter": "id >= 0", "limit": 100_000, "timeout_ms": 2000});
    let result = cluster.query(TABLE, request).await;
    let error = result.map(|response| decode_ids(&response)).unwrap_err();
    assert!(error.is_retryable(), "{error}");
}

#[tokio::test]
async fn node_without_the_store_stops_serving_a_dropped_table() {
    let (cluster, client) = start_cluster(&[]).await;
    // A refused creation must not end the node's service of the existing table.
    let request = CreateTableRequest::new(TABLE);
    let error = client.create_table(&request).await.unwrap_err();
    assert_eq!(error.get_status(), Some(409));
    let request = json!({"filter": "id >= 0", "limit": 100_000});
    let response = cluster.query(TABLE, request).await.unwrap();
    assert_eq!(decode_ids(&response), [0, 1, 2]);

    reuse_name(&client).await;
    check_no_rows_are_served(&cluster).await;
}

#[tokio::test]
async fn reuse_of_a_name_waits_for_the_lease_of_an_unreachable_node() {
    let (cluster, client) = start_cluster(&["--pin-ttl=12s"]).await;
    let node = cluster.get_process(Role::QueryNode, 0);
    let proxy = cluster.network.get_node_proxy(&node);
    proxy.set_link_state(LinkState::Cut);
    reuse_name(&client).await;
    check_no_rows_are_served(&cluster).await;
}

/// That leader cannot find the node, so it would reuse a name without waiting for it.
#[tokio::test]
async fn node_serves_no_stale_version_under_a_leader_of_another_protocol() {
    let cluster = FaultCluster::start(|_| ()).await;
    cluster.create_table(TABLE).await;
    cluster.append_ids(TABLE, 0..3).await;
    let processes = &cluster.processes;
    let [leader, node] = [Role::Coordinator, Role::QueryNode].map(|it| cluster.get_process(it, 0));
    for process in [&leader, &node] {
        processes.kill_process(process).await.unwrap();
    }
    let options = StoreOptions {
        url: processes.get_store_url(),
        variables: processes.get_store_environment().iter().cloned().collect(),
        ..StoreOptions::default()
    };
    let store = Store::open(&options, Arc::new(SystemEnvironment))
        .await
        .unwrap();
    let mut lease = read_leader(&store).await.unwrap().unwrap();
    lease.release = Some("0.4.0".into());
    store.put_record("cluster/leader", &lease).await.unwrap();
    processes.start_process(&node).await.unwrap();

    let request = json!({"filter": "id >= 0", "consistency": "bounded", "timeout_ms": 2000});
    let is_served = async || cluster.query(TABLE, request.clone()).await.is_ok();
    wait_until("an answer", &is_served).await;
    let proxy = cluster.network.get_store_proxy(&node);
    proxy.set_link_state(LinkState::Cut);
    wait_until("a refusal", async || !is_served().await).await;
}

#[tokio::test]
async fn reuse_of_a_name_does_not_wait_for_a_node_that_has_exited() {
    // A fault proxy would accept connections in place of the node.
    let directory = tempfile::tempdir().unwrap();
    let options = ClusterOptions {
        worker_count: 0,
        ..ClusterOptions::new(EXECUTABLE, directory.path())
    };
    let cluster = LocalCluster::start(options).await.unwrap();
    let client = cluster.create_client_for(&cluster.list_role(Role::Coordinator)[0].url);
    let client = client.with_retry_timeout(Duration::ZERO);
    let request = CreateTableRequest::new(TABLE);
    client.create_table(&request).await.unwrap();
    let node = &cluster.list_role(Role::QueryNode)[0];
    cluster.kill_process(node).await.unwrap();
    reuse_name(&client).await;
    cluster.start_process(node).await.unwrap();
    cluster.wait_until_ready().await.unwrap();
    reuse_name(&client).await;
}
