//! A coordinator's queries survive a query node that answers probes but cannot reach the store.

use std::time::Duration;

use crate::common::fault_proxy::LinkState;
use crate::common::network::FaultNetwork;
use futures::future::try_join_all;
use serde_json::json;
use stagedex::api::{Consistency, CreateTableRequest, QueryRequest};
use stagedex::client::Rows;
use stagedex::local_cluster::{ClusterOptions, LocalCluster, Role};

#[tokio::test]
async fn a_query_moves_on_from_a_node_that_is_cut_off_from_the_store() {
    let directory = tempfile::tempdir().unwrap();
    let mut options = ClusterOptions {
        worker_count: 0,
        query_node_count: 2,
        ..ClusterOptions::new(env!("CARGO_BIN_EXE_stagedex"), directory.path())
    };
    let network = FaultNetwork::install(&mut options);
    let cluster = LocalCluster::start(options).await.unwrap();
    let client = cluster.create_client_for(&cluster.list_role(Role::Coordinator)[0].url);
    let request = CreateTableRequest::new("items");
    client.create_table(&request).await.unwrap();
    let rows = Rows::from_json([json!({"id": 1})]);
    client.append("items", rows).await.unwrap();
    let query = QueryRequest {
        filter: Some("id = 1".to_owned()),
        consistency: Some(Consistency::Strong),
        timeout_ms: Some(8000),
        ..QueryRequest::default()
    };
    client.query("items", &query).await.unwrap();

    let proxy = network.get_store_proxy(&cluster.list_role(Role::QueryNode)[0]);
    proxy.set_link_state(LinkState::BlackHole);
    // The coordinator takes the nodes in turn, so half of these start at the one that is cut off.
    let client = client.with_retry_timeout(Duration::ZERO);
    let responses = try_join_all((0..4).map(|_| client.query("items", &query))).await;
    assert!(proxy.get_disruption_count() > 0);
    proxy.set_link_state(LinkState::Open);
    for response in responses.unwrap() {
        assert_eq!(response.rows.get(), r#"[{"id":1}]"#);
    }
}
