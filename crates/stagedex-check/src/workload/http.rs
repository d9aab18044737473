//! The HTTP form of each [`Request`] and [`Reply`].

use std::time::Duration;

use anyhow::Result;
use reqwest::{Client, RequestBuilder};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};

use super::WorkloadOptions;
use super::formats::{ARROW_CONTENT_TYPE, convert_arrow_result, encode_rows};
use crate::history::{
    ALL_INDEXES, Consistency, Credential, IndexName, Query, QueryResult, Reply, Request, Write,
    Written,
};
use crate::rows::{Columns, Filter, Row, format_words};

/// Small enough that each stage of a build has several tasks.
const TASK_ROW_COUNT: usize = 1000;
const BUILD_WAIT_MS: u64 = 500;

pub(super) struct HttpClient {
    options: WorkloadOptions,
}

impl HttpClient {
    pub fn new(options: &WorkloadOptions) -> Self {
        let options = options.clone();
        Self { options }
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
        let (status, body) = (response.status().as_u16(), response.bytes().await?);
        let reply = decode_reply(request, status, &body).unwrap_or_else(|error| {
            let body = String::from_utf8_lossy(&body);
            Reply::Malformed(format!("{error} in status {status} with {body:.300}"))
        });
        // The refusal of an undone write's repeat may be the only reply that has its first result.
        let Reply::Error { status: 409, error } = &reply else {
            return Ok(reply);
        };
        if request.is_build_submission()
            && let Some(build_id) = find_word_after(&error.message, ", build_id ")
            && let Some(undoing_version) = find_undoing_version(&error.message)
        {
            let request = Request::GetBuild(build_id.into());
            let mut reply =
                Box::pin(self.send_request(client, node, &request, None, timeout)).await?;
            if let Reply::Build(build) = &mut reply {
                build.undoing_version = Some(undoing_version);
            }
            return Ok(reply);
        }
        let written = match request {
            Request::Write(write) => decode_undone_write(write, &error.message),
            _ => None,
        };
        Ok(written.map_or(reply, Reply::Written))
    }

    fn select_api_key(&self, request: &Request) -> Option<&str> {
        match request {
            Request::DeleteWithoutPermission(Credential::Missing) => None,
            Request::DeleteWithoutPermission(Credential::Unknown) => Some("unknown-key"),
            Request::DeleteWithoutPermission(Credential::ReadOnly) => {
                self.options.read_api_key.as_deref()
            }
            Request::Query(_) | Request::GetTable | Request::ListVersions => self
                .options
                .read_api_key
                .as_deref()
                .or(self.options.api_key.as_deref()),
            _ => self.options.api_key.as_deref(),
        }
    }

    fn encode_request(&self, client: &Client, node: &str, request: &Request) -> RequestBuilder {
        let format_url = |path: &str| format!("{node}/v1/tables/{}{path}", self.options.table);
        let get = |path: &str| client.get(format_url(path));
        let post = |path: &str| client.post(format_url(path));
        let post_json = |path: &str, body: Value| attach_json(post(path), &body);
        let post_delete =
            |filter: Filter| post_json("/delete", json!({"filter": self.format_filter(filter)}));
        let post_rows = |path: &str, rows: &[Row]| {
            let (content_type, body) =
                encode_rows(rows, self.options.key_type, !path.starts_with("/upsert"));
            post(path).header("Content-Type", content_type).body(body)
        };
        match request {
            Request::CreateTable => {
                let body = json!({"name": self.options.table, "key": "id", "auto_index": self.options.auto_index});
                attach_json(client.post(format!("{node}/v1/tables")), &body)
            }
            Request::Write(Write::Append(rows)) => post_rows("/append", rows),
            Request::Write(Write::Upsert(rows)) => post_rows("/upsert", rows),
            Request::Write(Write::UpsertIfGreater(rows)) => {
                post_rows("/upsert?if_greater=row_id", rows)
            }
            Request::Write(Write::Update(keys)) => {
                let lines = keys
                    .clone()
                    .map(|id| json!({"id": self.options.key_type.encode_key(id)}).to_string());
                post("/update")
                    .header("Content-Type", "application/x-ndjson")
                    .body(Vec::from_iter(lines).join("\n"))
            }
            Request::Write(Write::AddColumn) => {
                post_json("/columns", json!({"name": "stock", "type": "Int64"}))
            }
            Request::Write(Write::Delete(filter)) | Request::ReuseKey(filter) => {
                post_delete(*filter)
            }
            Request::DeleteWithoutPermission(_) => post_delete(Filter::All),
            Request::DropTable => client.delete(format_url("")),
            Request::Write(Write::Restore(version)) => {
                post_json("/restore", json!({"version": version}))
            }
            Request::Write(Write::RestoreIndexes(version)) => post_json(
                "/restore",
                json!({"version": version, "indexes_only": true}),
            ),
            Request::Write(Write::DropIndex(name)) => {
                client.delete(format_url(&format!("/indexes/{name:?}").to_lowercase()))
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
            Request::StartBuild(names) => post_json("/builds", self.encode_build(names, false)),
            Request::StartPurge => post_json("/builds", self.encode_build(&ALL_INDEXES, true)),
            Request::StartImport { source, .. } => post_json("/imports", json!({"source": source})),
            Request::StageBuild => {
                let mut body = self.encode_build(&ALL_INDEXES, false);
                body["publish"] = json!("manual");
                post_json("/builds", body)
            }
            Request::StartReplacement {
                source,
                is_staged,
                since_version,
                ..
            } => {
                let publish = if *is_staged { "manual" } else { "auto" };
                post_json(
                    "/imports",
                    json!({"source": source, "mode": "replace", "publish": publish, "since_version": since_version}),
                )
            }
            Request::PublishBuild(id) => post(&format!("/builds/{id}/publish")),
            Request::RetryBuild(id) => post(&format!("/builds/{id}/retry")),
            Request::GetBuild(id) => get(&format!("/builds/{id}?wait_ms={BUILD_WAIT_MS}")),
            Request::AbortBuild(id) => post(&format!("/builds/{id}/abort")),
            Request::Query(query) => {
                let builder = post_json("/query", self.encode_query(query));
                if query.accepts_arrow {
                    builder.header("Accept", ARROW_CONTENT_TYPE)
                } else {
                    builder
                }
            }
            Request::GetTable => get(""),
            Request::ListVersions => get("/versions"),
            Request::ListFiles => get("/files"),
            Request::Verify | Request::VerifyDamage(_) => post_json("/verify", json!({})),
            Request::VerifyVersion(version) => post_json("/verify", json!({"version": version})),
            Request::ListObjects => unreachable!("objects are listed through the store"),
        }
    }

    fn encode_build(&self, names: &[IndexName], purge: bool) -> serde_json::Value {
        let indexes: Vec<_> = names.iter().map(|&name| self.encode_index(name)).collect();
        json!({"indexes": indexes, "task_row_count": TASK_ROW_COUNT, "purge": purge})
    }

    fn format_filter(&self, filter: Filter) -> String {
        filter.format_sql(self.options.key_type, self.options.is_extended)
    }

    fn encode_index(&self, name: IndexName) -> Value {
        let WorkloadOptions {
            metric,
            is_extended,
            ..
        } = self.options;
        let mut index = match name {
            IndexName::Vector => json!({"type": "vector", "column": "embedding", "metric": metric}),
            IndexName::Text if is_extended => json!({"type": "text", "columns": ["title", "body"]}),
            IndexName::Text => json!({"type": "text", "columns": ["title"]}),
            IndexName::Scalar => json!({"type": "scalar", "column": "category"}),
        };
        index["name"] = json!(name);
        index
    }

    fn encode_query(&self, query: &Query) -> Value {
        let timeout_ms = self.options.query_timeout.as_millis() as u64;
        let mut body =
            json!({"limit": query.limit, "columns": ["row_id"], "timeout_ms": timeout_ms});
        if let Some(vector) = &query.vector {
            body["vector"] = json!(vector);
            body["exhaustive"] = json!(query.exhaustive);
        }
        if let Some(words) = &query.words {
            body[if query.is_phrase { "phrase" } else { "text" }] = json!(format_words(words));
            if let Some(column) = query.text_column {
                body["text_columns"] = json!([column]);
            }
        }
        if query.returns_all_columns {
            let columns = json!(Columns::default());
            let names = columns
                .as_object()
                .into_iter()
                .flat_map(|fields| fields.keys());
            body["columns"] = names.map(String::as_str).chain(["row_id"]).collect();
        }
        if let Some(filter) = query.filter {
            body["filter"] = json!(self.format_filter(filter));
        }
        if let Some(build_id) = &query.staged_build {
            body["staged_build"] = json!(build_id);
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

fn find_word_after<'a>(message: &'a str, prefix: &str) -> Option<&'a str> {
    message.split_once(prefix)?.1.split([' ', ',', ')']).next()
}

fn find_undoing_version(message: &str) -> Option<u64> {
    find_word_after(message, "a write that version ")?
        .parse()
        .ok()
}

fn decode_undone_write(write: &Write, message: &str) -> Option<Written> {
    let find_number = |prefix| find_word_after(message, prefix)?.parse::<u64>().ok();
    let has_row_count = write.can_share_version() || matches!(write, Write::Commit { .. });
    Some(Written {
        version: find_number("first result: version ")?,
        row_count: Some(find_number("row_count ")? as usize).filter(|_| has_row_count),
        sequence: find_number("sequence ")? as usize,
        undoing_version: Some(find_undoing_version(message)?),
    })
}

fn decode_reply(request: &Request, status: u16, body: &[u8]) -> Result<Reply> {
    use serde_json::from_slice;
    if status >= 300 {
        let error = decode_field(body, "error")?;
        return Ok(Reply::Error { status, error });
    }
    Ok(match request {
        Request::CreateTable | Request::GetTable => Reply::Table(from_slice(body)?),
        Request::DropTable => Reply::Dropped,
        Request::Write(_) | Request::ReuseKey(_) | Request::DeleteWithoutPermission(_) => {
            Reply::Written(from_slice(body)?)
        }
        Request::OpenTransaction => Reply::Transaction(decode_field(body, "transaction_id")?),
        Request::UploadPart { .. } => Reply::PartUploaded,
        Request::StartBuild(_)
        | Request::StartPurge
        | Request::StartImport { .. }
        | Request::StageBuild
        | Request::StartReplacement { .. }
        | Request::PublishBuild(_)
        | Request::RetryBuild(_)
        | Request::GetBuild(_)
        | Request::AbortBuild(_) => Reply::Build(from_slice(body)?),
        Request::Query(query) => Reply::Rows(decode_result(query, body)?),
        Request::ListVersions => Reply::Versions(decode_field(body, "versions")?),
        Request::ListFiles => Reply::Files(from_slice(body)?),
        Request::Verify | Request::VerifyVersion(_) | Request::VerifyDamage(_) => {
            Reply::Verified(from_slice(body)?)
        }
        Request::ListObjects => unreachable!("objects are listed through the store"),
    })
}

fn decode_result(query: &Query, body: &[u8]) -> Result<QueryResult> {
    let value = match query.accepts_arrow {
        true => convert_arrow_result(body)?,
        false if query.returns_all_columns => serde_json::from_slice(body)?,
        // Skips the intermediate value, which is slow for a result of all rows.
        false => return Ok(serde_json::from_slice(body)?),
    };
    let mut result = QueryResult::deserialize(&value)?;
    if query.returns_all_columns {
        result.columns = Vec::deserialize(&value["rows"])?;
    }
    Ok(result)
}

fn decode_field<T: DeserializeOwned>(body: &[u8], name: &str) -> serde_json::Result<T> {
    let object: Value = serde_json::from_slice(body)?;
    T::deserialize(&object[name])
}
