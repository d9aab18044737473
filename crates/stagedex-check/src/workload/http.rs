//! The HTTP form of each [`Request`] and [`Reply`].

use std::time::Duration;

use anyhow::Result;
use reqwest::{Client, RequestBuilder};
use serde::de::DeserializeOwned;
use serde_json::{Value, json};

use super::WorkloadOptions;
use crate::history::{Consistency, Credential, IndexName, Query, Reply, Request, Write};
use crate::rows::{Filter, KeyType, Metric, Row, format_words};

/// Small enough that each stage of a build has several tasks.
const TASK_ROW_COUNT: usize = 1000;
const BUILD_WAIT_MS: u64 = 500;

pub(super) struct HttpClient {
    table: String,
    auto_index: bool,
    metric: Metric,
    key_type: KeyType,
    api_key: Option<String>,
    read_api_key: Option<String>,
    query_timeout: Duration,
}

impl HttpClient {
    pub fn new(options: &WorkloadOptions) -> Self {
        Self {
            table: options.table.clone(),
            auto_index: options.auto_index,
            metric: options.metric,
            key_type: options.key_type,
            api_key: options.api_key.clone(),
            read_api_key: options.read_api_key.clone(),
            query_timeout: options.query_timeout,
        }
    }

    /// Fails if no complete response arrives within `timeout`.
    pub async fn send_request(
        &self,
        client: &Client,
        node: &str,
        request: &Request,
        idempotency_key: Option<&str>,
        timeout: Duration,
    ) -> Result<Reply> {
        let mut builder = self.encode_request(client, node, request).timeout(timeout);
        if let Some(api_key) = self.select_api_key(request) {
            builder = builder.bearer_auth(api_key);
        }
        if let Some(idempotency_key) = idempotency_key {
            builder = builder.header("Idempotency-Key", idempotency_key);
        }
        let response = builder.send().await?;
        let (status, body) = (response.status().as_u16(), response.text().await?);
        Ok(
            decode_reply(request, status, &body).unwrap_or_else(|error| {
                Reply::Malformed(format!("{error} in status {status} with {body:.300}"))
            }),
        )
    }

    fn select_api_key(&self, request: &Request) -> Option<&str> {
        match request {
            Request::DeleteWithoutPermission(Credential::Missing) => None,
            Request::DeleteWithoutPermission(Credential::Unknown) => Some("unknown-key"),
            Request::DeleteWithoutPermission(Credential::ReadOnly) => self.read_api_key.as_deref(),
            Request::Query(_) | Request::GetTable | Request::ListVersions => {
                self.read_api_key.as_deref().or(self.api_key.as_deref())
            }
            _ => self.api_key.as_deref(),
        }
    }

    fn encode_request(&self, client: &Client, node: &str, request: &Request) -> RequestBuilder {
        let format_url = |path: &str| format!("{node}/v1/tables/{}{path}", self.table);
        let get = |path: &str| client.get(format_url(path));
        let post = |path: &str| client.post(format_url(path));
        let post_json = |path: &str, body: Value| attach_json(post(path), &body);
        let post_delete = |filter: Filter| {
            post_json(
                "/delete",
                json!({"filter": filter.format_sql(self.key_type)}),
            )
        };
        let post_rows = |path: &str, rows: &[Row]| {
            let body: String = rows
                .iter()
                .map(|row| row.format_json_line(self.key_type))
                .collect();
            let builder = post(path).header("Content-Type", "application/x-ndjson");
            builder.body(body)
        };
        match request {
            Request::CreateTable => {
                let body = json!({"name": self.table, "key": "id", "auto_index": self.auto_index});
                attach_json(client.post(format!("{node}/v1/tables")), &body)
            }
            Request::Write(Write::Append(rows)) => post_rows("/append", rows),
            Request::Write(Write::Upsert(rows)) => post_rows("/upsert", rows),
            Request::Write(Write::Delete(filter)) | Request::ReuseKey(filter) => {
                post_delete(*filter)
            }
            Request::DeleteWithoutPermission(_) => post_delete(Filter::All),
            Request::DropTable => client.delete(format_url("")),
            Request::Write(Write::Restore(version)) => {
                post_json("/restore", json!({"version": version}))
            }
            Request::Write(Write::Commit {
                transaction_id,
                parts,
            }) => post_json(
                &format!("/transactions/{transaction_id}/commit"),
                json!({"part_count": parts.len()}),
            ),
            Request::OpenTransaction => post("/transactions"),
            Request::UploadPart {
                transaction_id,
                index,
                rows,
            } => post_rows(
                &format!("/transactions/{transaction_id}/parts/{index}"),
                rows,
            ),
            Request::StartBuild(names) => {
                let indexes: Vec<_> = names
                    .iter()
                    .map(|&name| encode_index(name, self.metric))
                    .collect();
                let body = json!({"indexes": indexes, "task_row_count": TASK_ROW_COUNT});
                post_json("/builds", body)
            }
            Request::StartImport { source, .. } => post_json("/imports", json!({"source": source})),
            Request::RetryBuild(id) => post(&format!("/builds/{id}/retry")),
            Request::GetBuild(id) => get(&format!("/builds/{id}?wait_ms={BUILD_WAIT_MS}")),
            Request::AbortBuild(id) => post(&format!("/builds/{id}/abort")),
            Request::Query(query) => post_json("/query", self.encode_query(query)),
            Request::GetTable => get(""),
            Request::ListVersions => get("/versions"),
            Request::ListFiles => get("/files"),
            Request::Verify => post_json("/verify", json!({})),
            Request::ListObjects => unreachable!("objects are listed through the store"),
        }
    }

    fn encode_query(&self, query: &Query) -> Value {
        let timeout_ms = self.query_timeout.as_millis() as u64;
        let mut body =
            json!({"limit": query.limit, "columns": ["row_id"], "timeout_ms": timeout_ms});
        if let Some(vector) = &query.vector {
            body["vector"] = json!(vector);
            body["exhaustive"] = json!(query.exhaustive);
        }
        if let Some(words) = &query.words {
            body[if query.is_phrase { "phrase" } else { "text" }] = json!(format_words(words));
        }
        if let Some(filter) = query.filter {
            body["filter"] = json!(filter.format_sql(self.key_type));
        }
        match query.consistency {
            Consistency::Bounded => {}
            Consistency::Strong => body["consistency"] = json!("strong"),
            Consistency::MinVersion(version) => body["min_version"] = json!(version),
            Consistency::Version(version) => body["version"] = json!(version),
        }
        body
    }
}

fn attach_json(builder: RequestBuilder, body: &Value) -> RequestBuilder {
    let builder = builder.header("Content-Type", "application/json");
    builder.body(body.to_string())
}

fn encode_index(name: IndexName, metric: Metric) -> Value {
    match name {
        IndexName::Vector => {
            json!({"name": name, "type": "vector", "column": "embedding", "metric": metric})
        }
        IndexName::Text => json!({"name": name, "type": "text", "columns": ["title"]}),
        IndexName::Scalar => json!({"name": name, "type": "scalar", "column": "category"}),
    }
}

fn decode_reply(request: &Request, status: u16, body: &str) -> serde_json::Result<Reply> {
    use serde_json::from_str;
    if status >= 300 {
        let error = decode_field(body, "error")?;
        return Ok(Reply::Error { status, error });
    }
    Ok(match request {
        Request::CreateTable | Request::GetTable => Reply::Table(from_str(body)?),
        Request::DropTable => Reply::Dropped,
        Request::Write(_) | Request::ReuseKey(_) | Request::DeleteWithoutPermission(_) => {
            Reply::Written(from_str(body)?)
        }
        Request::OpenTransaction => Reply::Transaction(decode_field(body, "transaction_id")?),
        Request::UploadPart { .. } => Reply::PartUploaded,
        Request::StartBuild(_)
        | Request::StartImport { .. }
        | Request::RetryBuild(_)
        | Request::GetBuild(_)
        | Request::AbortBuild(_) => Reply::Build(from_str(body)?),
        Request::Query(_) => Reply::Rows(from_str(body)?),
        Request::ListVersions => Reply::Versions(decode_field(body, "versions")?),
        Request::ListFiles => Reply::Files(from_str(body)?),
        Request::Verify => Reply::Verified(from_str(body)?),
        Request::ListObjects => unreachable!("objects are listed through the store"),
    })
}

fn decode_field<T: DeserializeOwned>(body: &str, name: &str) -> serde_json::Result<T> {
    let object: Value = serde_json::from_str(body)?;
    T::deserialize(&object[name])
}
