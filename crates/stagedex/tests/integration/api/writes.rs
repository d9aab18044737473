//! Idempotency keys and transactions.

use serde_json::json;
use stagedex::client::Rows;
use stagedex::local_cluster::Role;

use crate::api::fixture::{Fixture, JSON_LINES, assert_error, send_request};

#[tokio::test]
async fn repeated_writes_take_effect_once_across_a_crash() {
    let fixture = Fixture::start(|options| options).await;
    let rows = |id: u32| json!({"id": id, "title": "new"}).to_string();
    let build =
        |name| json!({"indexes": [{"name": name, "type": "scalar", "column": "id"}]}).to_string();
    let json_type = "application/json";
    let writes = [
        (
            "",
            json_type,
            r#"{"name": "a"}"#.into(),
            r#"{"name": "b"}"#.into(),
        ),
        (
            "/items/restore",
            json_type,
            r#"{"version": 2}"#.into(),
            r#"{"version": 3}"#.into(),
        ),
        ("/items/append", JSON_LINES, rows(7), rows(8)),
        ("/items/upsert", JSON_LINES, rows(1), rows(2)),
        (
            "/items/delete",
            json_type,
            r#"{"filter": "id = 0"}"#.into(),
            r#"{"filter": "id = 1"}"#.into(),
        ),
        ("/items/builds", json_type, build("first"), build("second")),
    ];
    let create_write = |route: &str, content_type: &str, body: &String| {
        let request =
            fixture.create_post(&format!("/v1/tables{route}"), content_type, body.clone());
        request.header("idempotency-key", format!("key{route}"))
    };
    let mut first_results = Vec::new();
    for (route, content_type, body, _) in &writes {
        let (status, response) = send_request(create_write(route, content_type, body)).await;
        assert!(status < 300, "{response}");
        first_results.push((status, response));
    }
    let build_id = first_results[5].1["build_id"].as_str().unwrap().to_owned();
    let client = fixture.cluster.create_client();
    client
        .wait_for_build("items", &build_id, |_| {})
        .await
        .unwrap();
    for role in [Role::Coordinator, Role::QueryNode] {
        let process = &fixture.cluster.list_role(role)[0];
        fixture.cluster.kill_process(process).await.unwrap();
        fixture.cluster.start_process(process).await.unwrap();
    }
    fixture.cluster.wait_until_ready().await.unwrap();

    for ((route, content_type, body, other_body), expected) in writes.iter().zip(first_results) {
        let (status, response) = send_request(create_write(route, content_type, body)).await;
        if route.ends_with("builds") {
            assert_eq!((status, &response["build_id"]), (202, &json!(build_id)))
        } else {
            assert_eq!((status, response), expected)
        }
        assert_error(
            create_write(route, content_type, other_body),
            409,
            "Idempotency-Key",
        )
        .await;
    }
    assert_eq!(fixture.get_version().await, 7);
}

#[tokio::test]
async fn transaction_spans_nodes_and_commits_one_version() {
    let fixture = Fixture::start(|options| options).await;
    let clients = [Role::QueryNode, Role::Coordinator].map(|role| {
        fixture
            .cluster
            .create_client_for([fixture.get_url(role, 0)])
    });
    let id = clients[0]
        .open_transaction("items")
        .await
        .unwrap()
        .transaction_id;
    for (index, client) in [0, 1, 1].map(|index| (index, &clients[index as usize])) {
        let rows = Rows::from_json([json!({"id": 10 + index, "title": "part"})]);
        client.upload_part("items", &id, index, rows).await.unwrap();
    }
    let error = clients[0]
        .commit_transaction("items", &id, 3)
        .await
        .unwrap_err();
    assert_eq!(error.get_status(), Some(400), "{error}");
    assert_eq!(fixture.get_version().await, 2);
    for client in &clients {
        let response = client.commit_transaction("items", &id, 2).await.unwrap();
        assert_eq!((response.version, response.row_count), (3, 2));
    }
}
