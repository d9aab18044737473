//! Requests that are refused, and names that need escaping.

use reqwest::Method;
use serde_json::json;
use stagedex::api::CreateTableRequest;
use stagedex::client::Rows;
use stagedex::local_cluster::Role;

use crate::api::fixture::{Fixture, JSON_LINES, assert_error};

#[tokio::test]
async fn invalid_requests_name_their_cause_and_change_nothing() {
    let fixture = Fixture::start(|options| options).await;
    for (method, path, status, text) in [
        (Method::GET, "/v2/tables", 404, "/v2/tables"),
        (Method::PUT, "/v1/tables", 404, "PUT"),
        (Method::GET, "/v1/tables/missing", 404, "missing"),
        (Method::DELETE, "/v1/tables/missing", 404, "missing"),
        (Method::GET, "/v1/tables/%FF", 400, "UTF-8"),
        (
            Method::GET,
            "/v1/tables/items?version=latest",
            400,
            "version",
        ),
        (Method::GET, "/v1/tables/items?verison=1", 400, "verison"),
        (
            Method::GET,
            "/v1/tables/items/builds/unknown",
            404,
            "unknown",
        ),
        (
            Method::GET,
            "/v1/tables/items/builds/1-0?wait_ms=99999",
            400,
            "wait_ms",
        ),
    ] {
        assert_error(fixture.create_request(method, path), status, text).await;
    }
    for (route, body, status, text) in [
        ("", r#"{"name": "items"}"#, 409, "items"),
        ("", r#"{"name": ".."}"#, 400, "table name"),
        ("", r#"{"name": "new", "keys": "id"}"#, 400, "keys"),
        ("", r#"["new"]"#, 400, "object"),
        ("", "", 400, "name"),
        ("/items/query", r#"{"text": "#, 400, "JSON"),
        ("/items/query", r#"{"limit": "ten"}"#, 400, "limit"),
        ("/items/query", r#"{"limit": 100001}"#, 400, "limit"),
        ("/items/query", r#"{"filter": "price > 1"}"#, 400, "price"),
        ("/missing/query", "{}", 404, "missing"),
        ("/items/delete", r#"{"filter": "id ="}"#, 400, "filter"),
        ("/items/builds", r#"{"indexes": []}"#, 400, "indexes"),
        (
            "/items/builds",
            r#"{"indexes": [{"name": "a", "type": "graph"}]}"#,
            400,
            "graph",
        ),
        (
            "/items/builds",
            r#"{"indexes": [{"name": "a", "type": "scalar", "column": "price"}]}"#,
            400,
            "price",
        ),
    ] {
        for role in [Role::QueryNode, Role::Coordinator] {
            let url = format!("{}/v1/tables{route}", fixture.get_url(role, 0));
            let request = fixture
                .http
                .post(url)
                .header("content-type", "application/json");
            assert_error(request.body(body), status, text).await;
        }
    }
    let path = "/v1/tables/items/append?file_name=bad.jsonl";
    let request = fixture.create_post(path, JSON_LINES, r#"{"id": null, "title": "a"}"#);
    assert_error(request, 400, "bad.jsonl").await;
    assert_eq!(fixture.get_version().await, 2);
}

#[tokio::test]
async fn table_name_stays_text_in_urls_and_store_keys() {
    let fixture = Fixture::start(|options| options).await;
    let client = fixture.cluster.create_client();
    for name in ["../items", "items/query?a=#b", "%69tems", "Käse 表"] {
        client
            .create_table(&CreateTableRequest::new(name))
            .await
            .unwrap();
        client
            .append(name, Rows::from_json([json!({"id": 1})]))
            .await
            .unwrap();
        let table = client.get_table(name, None).await.unwrap();
        assert_eq!((table.name.as_str(), table.row_count), (name, 1));
        client.drop_table(name).await.unwrap();
    }
    let tables = client.list_tables().await.unwrap().tables;
    assert!(matches!(&tables[..], [table] if table.name == "items" && table.version == 2));
}

#[tokio::test]
async fn oversized_bodies_are_refused() {
    let fixture =
        Fixture::start(|options| options.with_flags(Role::QueryNode, ["--max-body-size=1MiB"]))
            .await;
    let request = fixture.create_json_post(
        "/v1/tables/items/query",
        json!({"text": "a".repeat(1 << 20)}),
    );
    assert_error(request, 413, "1048576").await;

    // Larger than the socket buffers, so the client is still sending when it is refused.
    let rows = "{\"id\": 1, \"title\": \"a\"}\n".repeat(1 << 20);
    let request = fixture.create_post("/v1/tables/items/append", JSON_LINES, rows.clone());
    assert_error(request, 413, "1048576").await;
    let chunked = futures::stream::iter([Ok::<_, std::io::Error>(rows)]);
    let request = fixture.create_post(
        "/v1/tables/items/append",
        JSON_LINES,
        reqwest::Body::wrap_stream(chunked),
    );
    assert_error(request, 413, "1048576").await;
    assert_eq!(fixture.get_version().await, 2);
}
