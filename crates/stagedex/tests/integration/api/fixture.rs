//! A cluster of real processes with one small table, and checks of its responses.

use std::process::{Command, Output};

use reqwest::{Method, RequestBuilder};
use serde_json::{Value, json};
use stagedex::api::{Consistency, CreateTableRequest, QueryRequest};
use stagedex::client::{Client, Rows};
use stagedex::local_cluster::{ClusterOptions, LocalCluster, Role};
use tempfile::TempDir;

pub const EXECUTABLE: &str = env!("CARGO_BIN_EXE_stagedex");
pub const JSON_LINES: &str = "application/x-ndjson";

pub struct Fixture {
    pub cluster: LocalCluster,
    pub http: reqwest::Client,
    pub directory: TempDir,
}

impl Fixture {
    /// Starts a cluster that has the table `items`, with 3 rows at version 2.
    pub async fn start(configure: impl FnOnce(ClusterOptions) -> ClusterOptions) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let options = ClusterOptions {
            worker_count: 1,
            ..ClusterOptions::new(EXECUTABLE, directory.path())
        };
        let options = options
            .with_flags(Role::Worker, ["--threads=2"])
            .with_flags(Role::QueryNode, ["--threads=2"]);
        let cluster = LocalCluster::start(configure(options)).await.unwrap();
        let client = cluster.create_client();
        client
            .create_table(&CreateTableRequest::new("items"))
            .await
            .unwrap();
        let rows = (0..3).map(|id| json!({"id": id, "title": format!("item {id}")}));
        client.append("items", Rows::from_json(rows)).await.unwrap();
        let http = reqwest::Client::builder().no_proxy().tls_certs_only([]);
        Self {
            cluster,
            http: http.build().unwrap(),
            directory,
        }
    }

    pub fn get_url(&self, role: Role, index: usize) -> String {
        self.cluster.list_role(role)[index].metrics_url.clone()
    }

    pub fn create_request(&self, method: Method, path: &str) -> RequestBuilder {
        self.http.request(method, self.cluster.get_url() + path)
    }

    pub fn create_post(
        &self,
        path: &str,
        content_type: &str,
        body: impl Into<reqwest::Body>,
    ) -> RequestBuilder {
        let request = self.create_request(Method::POST, path);
        request.header("content-type", content_type).body(body)
    }

    pub fn create_json_post(&self, path: &str, body: Value) -> RequestBuilder {
        self.create_post(path, "application/json", body.to_string())
    }

    pub async fn get_version(&self) -> u64 {
        let client = self.cluster.create_client();
        client.get_table("items", None).await.unwrap().version
    }

    pub fn run_command(&self, arguments: &[&str]) -> Output {
        let mut command = Command::new(EXECUTABLE);
        command
            .args(arguments)
            .env("STAGEDEX_URL", self.cluster.get_url());
        command.output().unwrap()
    }
}

/// Returns the status and the JSON body. Every error must have the documented shape.
pub async fn send_request(request: RequestBuilder) -> (u16, Value) {
    let response = request.send().await.unwrap();
    let status = response.status().as_u16();
    let body = serde_json::from_slice(&response.bytes().await.unwrap()).unwrap_or(Value::Null);
    if status >= 300 {
        assert!(
            [400, 401, 403, 404, 409, 410, 413, 429, 503].contains(&status),
            "{status}"
        );
        let error = &body["error"];
        assert!(
            error["code"].is_string() && error["message"].is_string(),
            "{body}"
        );
        assert!(error["retryable"].is_boolean(), "{body}");
    }
    (status, body)
}

pub async fn assert_error(request: RequestBuilder, expected_status: u16, expected_text: &str) {
    let (status, body) = send_request(request).await;
    assert_eq!(status, expected_status, "{body}");
    let message = body["error"]["message"].as_str().unwrap();
    assert!(
        message.contains(expected_text),
        "{message:?} lacks {expected_text:?}"
    );
}

pub async fn count_query_rows(client: &Client, consistency: Consistency) -> usize {
    let request = QueryRequest {
        text: Some("item".into()),
        consistency: Some(consistency),
        ..QueryRequest::default()
    };
    let response = client.query("items", &request).await.unwrap();
    response.decode_rows::<Value>().unwrap().len()
}
