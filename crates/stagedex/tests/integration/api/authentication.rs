//! Keys, and the protection of a cluster that has none.

use std::process::Command;

use reqwest::Method;
use serde_json::json;
use stagedex::api::Consistency::Strong;
use stagedex::local_cluster::{ClusterOptions, Role};

use crate::api::fixture::{EXECUTABLE, Fixture, assert_error, count_query_rows, send_request};

const PROTOCOL_VERSION: &str = "v6";
const API_KEY: &str = "test-full-key";
const READ_KEY: &str = "test-read-key";
const CLUSTER_KEY: &str = "test-cluster-key";

#[tokio::test]
async fn every_route_checks_its_key() {
    let fixture = Fixture::start(|options| ClusterOptions {
        api_key: API_KEY.parse().ok(),
        read_api_key: READ_KEY.parse().ok(),
        cluster_key: CLUSTER_KEY.parse().ok(),
        ..options
    })
    .await;
    let request = fixture.create_request(Method::GET, "/openapi.json");
    let (_, document) = send_request(request.bearer_auth(READ_KEY)).await;
    let paths = document["paths"].as_object().unwrap();
    assert!(paths.len() >= 24, "{:?}", paths.keys().collect::<Vec<_>>());
    for url in [Role::QueryNode, Role::Coordinator].map(|role| fixture.get_url(role, 0)) {
        for (pattern, operations) in paths {
            let path = pattern.replace("{table}", "items").replace(['{', '}'], "");
            for method in operations.as_object().unwrap().keys() {
                let method: Method = method.to_uppercase().parse().unwrap();
                let request = || fixture.http.request(method.clone(), format!("{url}{path}"));
                if ["/healthz", "/readyz"].contains(&path.as_str()) {
                    assert_eq!(send_request(request()).await.0, 200);
                    continue;
                }
                assert_error(request(), 401, "Authorization").await;
                assert_error(request().bearer_auth("test-full-kez"), 401, "not valid").await;
                let (status, _) = send_request(request().bearer_auth(READ_KEY)).await;
                let is_read = method == Method::GET || path.ends_with("/query");
                assert_eq!(![401, 403].contains(&status), is_read, "{method} {path}");
            }
        }
    }
    for (role, method, route) in [
        (Role::Coordinator, Method::POST, "leader"),
        (Role::Coordinator, Method::GET, "worker"),
        (Role::QueryNode, Method::POST, "peer"),
        (Role::QueryNode, Method::POST, "forward"),
        (Role::QueryNode, Method::POST, "instance"),
        (Role::Coordinator, Method::POST, "challenge"),
    ] {
        let url = format!(
            "{}/internal/{PROTOCOL_VERSION}/{route}",
            fixture.get_url(role, 0)
        );
        let request = || fixture.http.request(method.clone(), &url);
        assert_error(request(), 401, "Authorization").await;
        assert_error(request().bearer_auth(READ_KEY), 403, "cluster key").await;
        assert_error(request().bearer_auth(API_KEY), 403, "cluster key").await;
    }
    assert_eq!(fixture.get_version().await, 2);

    let coordinator = fixture
        .cluster
        .create_client_for([fixture.get_url(Role::Coordinator, 0)]);
    assert_eq!(
        count_query_rows(&coordinator.with_api_key(READ_KEY.parse().ok()), Strong).await,
        3
    );
    for process in fixture.cluster.list_processes() {
        let request = fixture.http.get(format!("{}/metrics", process.metrics_url));
        assert_error(request, 401, "Authorization").await;
        let mut text = std::fs::read_to_string(&process.log_path).unwrap();
        if cfg!(target_os = "linux") {
            text += &std::fs::read_to_string(format!("/proc/{}/cmdline", process.pid.unwrap()))
                .unwrap();
        }
        assert!(
            [API_KEY, READ_KEY, CLUSTER_KEY]
                .iter()
                .all(|key| !text.contains(key)),
            "{text}"
        );
    }
}

#[tokio::test]
async fn web_page_cannot_use_a_cluster_without_keys() {
    let fixture = Fixture::start(|options| options).await;
    let body = json!({"filter": "id >= 0"});
    let delete = || fixture.create_json_post("/v1/tables/items/delete", body.clone());
    for origin in ["https://page.example", "http://127.0.0.1:1", "null"] {
        assert_error(delete().header("origin", origin), 403, "Origin").await;
    }
    let read = || fixture.create_request(Method::GET, "/v1/tables");
    assert_error(read().header("host", "page.example:7700"), 403, "Host").await;
    for content_type in ["text/plain", "application/x-www-form-urlencoded"] {
        let request =
            fixture.create_post("/v1/tables/items/delete", content_type, body.to_string());
        assert_error(request, 400, "Content-Type").await;
        let request = fixture.create_post("/v1/tables/items/append", content_type, r#"{"id": 9}"#);
        assert_error(request, 400, "Content-Type").await;
    }
    let socket_url =
        fixture.get_url(Role::Coordinator, 0) + &format!("/internal/{PROTOCOL_VERSION}/worker");
    let request = fixture
        .http
        .get(socket_url)
        .header("origin", "https://page.example");
    assert_error(request, 403, "Origin").await;
    assert_eq!(fixture.get_version().await, 2);
    assert_eq!(
        send_request(read().header("origin", fixture.cluster.get_url()))
            .await
            .0,
        200
    );
}

#[test]
fn node_without_keys_refuses_a_public_listener() {
    // The store URL is invalid, so the node never listens even if the check of keys is broken.
    let run_node = |listen: &str| {
        let mut command = Command::new(EXECUTABLE);
        command
            .env_clear()
            .args(["query-node", "--store=invalid", "--listen", listen]);
        let output = command.output().unwrap();
        assert_eq!(output.status.code(), Some(1));
        String::from_utf8(output.stderr).unwrap()
    };
    assert!(run_node("0.0.0.0:0").contains("--api-key and --cluster-key"));
    assert!(run_node("127.0.0.1:0").contains("s3://BUCKET/PREFIX"));
}
