//! What clients that stall, or have no key, can hold on a node and on the file store.

use std::time::Duration;

use futures::future::join_all;
use futures::stream;
use serde_json::json;
use stagedex::client::Rows;
use stagedex::local_cluster::{ClusterOptions, Role};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;

use crate::api::fixture::{Fixture, send_request};
use crate::common::wait::{WAIT_TIMEOUT, wait_until};

const API_KEY: &str = "test-full-key";
const MAX_ANONYMOUS_CONNECTION_COUNT: usize = 512;
const QUERY_PATH: &str = "/v1/tables/items/query";

type Connection = BufReader<TcpStream>;

async fn start_request(url: &str, content: &str) -> Connection {
    let address = url.strip_prefix("http://").unwrap();
    let mut connection = BufReader::new(TcpStream::connect(address).await.unwrap());
    // The server may close the connection before it has read everything.
    let _ = connection.write_all(content.as_bytes()).await;
    connection
}

/// Returns an empty string if the server has closed the connection.
async fn read_status_line(connection: &mut Connection) -> String {
    let mut line = String::new();
    let read = tokio::time::timeout(WAIT_TIMEOUT / 3, connection.read_line(&mut line));
    let _ = read.await.expect("the server neither answers nor closes");
    line
}

fn format_query_head(body_bytes: usize) -> String {
    format!(
        "POST {QUERY_PATH} HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {API_KEY}\r\n\
         Content-Type: application/json\r\nContent-Length: {body_bytes}\r\n\r\n"
    )
}

async fn start_fixture() -> Fixture {
    let configure = |options| ClusterOptions {
        api_key: API_KEY.parse().ok(),
        ..options
    };
    // The budget of JSON bodies is then 12 MiB.
    let flags = ["--memory-limit=576MiB"];
    Fixture::start(|options| configure(options).with_flags(Role::QueryNode, flags)).await
}

#[tokio::test]
async fn oldest_connection_without_a_key_is_closed_for_a_new_one() {
    let fixture = start_fixture().await;
    let client = fixture.cluster.create_client();
    // The node answers this head once it has checked the key and wants the body.
    let head = format_query_head(2).replace("Host:", "Expect: 100-continue\r\nHost:");
    let mut authenticated = start_request(&fixture.cluster.get_url(), &head).await;
    assert!(read_status_line(&mut authenticated).await.contains("100"));
    assert_eq!(read_status_line(&mut authenticated).await, "\r\n");

    for role in [Role::QueryNode, Role::Store] {
        let url = fixture.cluster.list_role(role)[0].url.clone().unwrap();
        // The server orders connections by their first read, and this one's is the earliest.
        let head = "HEAD /v1/tables HTTP/1.1\r\nHost: localhost\r\n\r\n";
        let mut connections = vec![start_request(&url, head).await];
        loop {
            let line = read_status_line(&mut connections[0]).await;
            assert!(!line.is_empty() && line != "connection: close\r\n");
            if line == "\r\n" {
                break;
            }
        }
        let partial_head = "GET / HTTP/1.1\r\nX-Padding: a";
        connections[0]
            .write_all(partial_head.as_bytes())
            .await
            .unwrap();
        for _ in 0..MAX_ANONYMOUS_CONNECTION_COUNT {
            connections.push(start_request(&url, partial_head).await);
        }
        assert_eq!(read_status_line(&mut connections[0]).await, "");
        let rows = Rows::from_json([json!({"id": 3 + role as u8})]);
        let new_client = fixture.cluster.create_client();
        new_client.append("items", rows).await.unwrap();
        if role == Role::QueryNode {
            authenticated.write_all(b"{}").await.unwrap();
            assert!(read_status_line(&mut authenticated).await.contains("200"));
        }
    }
    assert_eq!(client.get_table("items", None).await.unwrap().version, 4);
}

#[tokio::test]
async fn oversized_request_head_is_refused() {
    let fixture = start_fixture().await;
    for role in [Role::QueryNode, Role::Coordinator, Role::Store] {
        let url = fixture.cluster.list_role(role)[0].url.clone().unwrap();
        let complete = [65_000, 65_536, 70_000, 100_000].map(|bytes| (bytes, "\r\n\r\n"));
        for (padding_bytes, end) in complete.into_iter().chain([(200_000, "")]) {
            let padding = "a".repeat(padding_bytes);
            let head = format!("GET / HTTP/1.1\r\nX-Padding: {padding}{end}");
            let line = read_status_line(&mut start_request(&url, &head).await).await;
            // The close of a socket with unread data resets it, which may discard the response.
            let is_refused = line.contains("431") || line.is_empty();
            assert_eq!(
                is_refused,
                padding_bytes > 65_000,
                "{role:?}, {padding_bytes}: {line}"
            );
        }
    }
}

#[tokio::test]
async fn file_store_refuses_a_form_upload_before_its_body() {
    let fixture = start_fixture().await;
    let url = fixture.cluster.list_role(Role::Store)[0].url.clone();
    let head = "POST /stagedex HTTP/1.1\r\nHost: localhost\r\nContent-Length: 1000000000\r\n\
                Content-Type: Multipart/Form-Data; boundary=x\r\n\r\n";
    let line = read_status_line(&mut start_request(&url.unwrap(), head).await).await;
    assert!(line.contains("501"), "{line}");
}

#[tokio::test]
async fn stalled_json_bodies_give_way_to_other_requests() {
    const BODY_BYTES: usize = 1 << 20;
    let fixture = start_fixture().await;
    let (url, mut stalled) = (fixture.cluster.get_url(), Vec::new());
    let partial_request = format_query_head(BODY_BYTES) + &" ".repeat(BODY_BYTES - 1);
    for _ in 0..20 {
        stalled.push(start_request(&url, &partial_request).await);
    }
    let body = "{}".to_owned() + &" ".repeat(BODY_BYTES - 2);
    let is_served = async || {
        let request = fixture.create_post(QUERY_PATH, "application/json", body.clone());
        send_request(request.bearer_auth(API_KEY)).await.0 == 200
    };
    // This is less than the 60 s after which a stalled body ends anyway.
    let wait = wait_until("an answer beside the stalled bodies", is_served);
    tokio::time::timeout(WAIT_TIMEOUT / 3, wait).await.unwrap();
}

#[tokio::test]
async fn chunked_body_is_charged_for_its_bytes() {
    const QUERY_COUNT: usize = 40;
    let fixture = start_fixture().await;
    // `min_version` keeps the queries running until the append.
    let send_query = |_| {
        let body = json!({"min_version": 3}).to_string();
        let body = reqwest::Body::wrap_stream(stream::iter([std::io::Result::Ok(body)]));
        let request = fixture.create_post(QUERY_PATH, "application/json", body);
        send_request(request.bearer_auth(API_KEY))
    };
    let append = async {
        tokio::time::sleep(Duration::from_secs(1)).await;
        let (client, row) = (fixture.cluster.create_client(), json!({"id": 3}));
        client.append("items", Rows::from_json([row])).await
    };
    let (responses, append) = tokio::join!(join_all((0..QUERY_COUNT).map(send_query)), append);
    append.unwrap();
    let statuses = Vec::from_iter(responses.iter().map(|(status, _)| *status));
    assert_eq!(statuses, [200; QUERY_COUNT]);
}
