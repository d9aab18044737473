//! Requests while other processes are paused or dead.

use std::time::Duration;

use stagedex::api::Consistency::{Bounded, Strong};
use stagedex::local_cluster::{ClusterOptions, Role};

use crate::api::fixture::{Fixture, count_query_rows};

const MAX_BOUNDED_STALENESS: Duration = Duration::from_secs(1);

#[tokio::test]
async fn forwarding_survives_paused_and_dead_nodes() {
    let fixture = Fixture::start(|options| {
        let options = ClusterOptions {
            query_node_count: 2,
            coordinator_count: 2,
            ..options
        };
        options.with_flags(Role::Coordinator, ["--lease-timeout=2s"])
    })
    .await;
    let cluster = &fixture.cluster;
    let connect = |role, index| {
        cluster
            .create_client_for([fixture.get_url(role, index)])
            .with_retry_timeout(Duration::ZERO)
    };
    let (query_nodes, coordinators) = (
        cluster.list_role(Role::QueryNode),
        cluster.list_role(Role::Coordinator),
    );
    let (coordinator, query_node) = (connect(Role::Coordinator, 0), connect(Role::QueryNode, 1));
    // Afterwards a bounded query must include the fixture's append.
    tokio::time::sleep(MAX_BOUNDED_STALENESS).await;
    cluster.pause_process(&query_nodes[0]).await.unwrap();
    for _ in 0..4 {
        assert_eq!(count_query_rows(&coordinator, Bounded).await, 3);
    }
    cluster.kill_process(&query_nodes[0]).await.unwrap();
    assert_eq!(
        count_query_rows(&connect(Role::Coordinator, 1), Bounded).await,
        3
    );

    let leader_url = query_node.get_cluster().await.unwrap().leader;
    let leader = coordinators
        .iter()
        .find(|process| process.url == leader_url);
    cluster.pause_process(leader.unwrap()).await.unwrap();
    assert_eq!(
        query_node
            .delete_rows("items", "id = 0")
            .await
            .unwrap()
            .row_count,
        1
    );
    assert_ne!(query_node.get_cluster().await.unwrap().leader, leader_url);

    for process in &coordinators {
        cluster.kill_process(process).await.unwrap();
    }
    assert_eq!(count_query_rows(&query_node, Strong).await, 2);
    assert_eq!(
        query_node.list_tables().await.unwrap().tables[0].row_count,
        2
    );
    assert_eq!(
        query_node
            .list_versions("items")
            .await
            .unwrap()
            .versions
            .len(),
        3
    );
    assert_eq!(query_node.get_cluster().await.unwrap().leader, None);
}

#[tokio::test]
async fn nodes_start_during_a_store_outage() {
    let fixture = Fixture::start(|options| options).await;
    let processes = fixture.cluster.list_processes();
    for process in &processes {
        fixture.cluster.kill_process(process).await.unwrap();
    }
    for process in processes.iter().rev() {
        if process.role == Role::Store {
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
        fixture.cluster.start_process(process).await.unwrap();
    }
    fixture.cluster.wait_until_ready().await.unwrap();
    assert!(
        fixture
            .cluster
            .list_processes()
            .iter()
            .all(|process| process.pid.is_some())
    );
    assert_eq!(
        count_query_rows(&fixture.cluster.create_client(), Bounded).await,
        3
    );
}

/// A wait for a build continues only after an error that a node reported.
#[tokio::test]
async fn failed_read_reports_the_answer_of_a_node() {
    use axum::http::StatusCode;
    let node_error = r#"{"error": {"code": "unavailable", "message": "", "retryable": true}}"#;
    let mut urls = Vec::new();
    // The second server, a proxy, answers after the retry timeout.
    for (body, delay) in [(node_error, 0), ("", 1100)] {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        urls.push(format!("http://{}", listener.local_addr().unwrap()));
        let router = axum::Router::new().fallback(move || async move {
            tokio::time::sleep(Duration::from_millis(delay)).await;
            (StatusCode::SERVICE_UNAVAILABLE, body)
        });
        tokio::spawn(async move { axum::serve(listener, router).await });
    }
    let client = stagedex::client::Client::new(urls).unwrap();
    let client = client.with_retry_timeout(Duration::from_secs(1));
    let error = client.get_build("items", "1").await.unwrap_err();
    assert!(error.get_code().is_some(), "{error}");
}
