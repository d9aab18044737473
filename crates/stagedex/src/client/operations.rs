//! One method for each route of the HTTP API.

use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use reqwest::Method;
use stagedex_rows::PartitionTypes;

use super::{Client, ClientError, Request, Result, Rows};
use crate::api::{
    AddColumnResponse, BuildList, BuildPlan, BuildRequest, BuildState, BuildStatus, BuildTimeline,
    CleanupRequest, CleanupResponse, ClusterStatus, ColumnDescription, CommitTransactionRequest,
    CreateTableRequest, DeleteRequest, DropIndexResponse, ErrorCode, FileList, ImportRequest,
    PartResult, ProcessUsage, QueryRequest, QueryResponse, RepairRequest, RepairResponse,
    RestoreRequest, RestoreResponse, TableDescription, TableList, TransactionResponse,
    VerifyRequest, VerifyResponse, VersionList, WriteResult,
};

/// The time between reports of a build's progress. Its end is reported at once.
const BUILD_WAIT_MS: u64 = 100;
/// The time that the server has, beyond a query's own timeout, to report that timeout.
const QUERY_TIMEOUT_MARGIN: Duration = Duration::from_secs(2);

fn create_part_request(table: &str, id: &str, index: u32, rows: Rows) -> Request {
    let index = &index.to_string();
    Request::post(&["v1", "tables", table, "transactions", id, "parts", index]).with_rows(rows)
}

impl Client {
    pub async fn check_readiness(&self) -> Result<()> {
        self.send_raw(Request::get(&["readyz"])).await.map(drop)
    }

    /// Returns the totals of the one process that answers.
    pub async fn get_usage(&self) -> Result<ProcessUsage> {
        self.send(Request::get(&["metrics.json"])).await
    }

    pub async fn get_cluster(&self) -> Result<ClusterStatus> {
        self.send(Request::get(&["v1", "cluster"])).await
    }

    pub async fn run_cleanup(&self, dry_run: bool) -> Result<CleanupResponse> {
        let request = Request::post(&["v1", "cleanup"]).with_json(&CleanupRequest { dry_run });
        self.send(request.without_timeout()).await
    }

    pub async fn create_table(&self, request: &CreateTableRequest) -> Result<TableDescription> {
        let request = Request::post(&["v1", "tables"]).with_json(request);
        self.send(request).await
    }

    pub async fn list_tables(&self) -> Result<TableList> {
        self.send(Request::get(&["v1", "tables"])).await
    }

    pub async fn get_table(&self, table: &str, version: Option<u64>) -> Result<TableDescription> {
        let request = Request::get(&["v1", "tables", table]);
        self.send(request.with_parameter("version", version)).await
    }

    pub async fn drop_table(&self, table: &str) -> Result<()> {
        let request = Request::new(Method::DELETE, &["v1", "tables", table]);
        self.send_raw(request).await.map(drop)
    }

    pub async fn list_versions(&self, table: &str) -> Result<VersionList> {
        let request = Request::get(&["v1", "tables", table, "versions"]);
        self.send(request).await
    }

    pub async fn list_files(&self, table: &str, version: Option<u64>) -> Result<FileList> {
        let request = Request::get(&["v1", "tables", table, "files"]);
        self.send(request.with_parameter("version", version)).await
    }

    pub async fn repair_table(
        &self,
        table: &str,
        request: &RepairRequest,
    ) -> Result<RepairResponse> {
        let request = Request::post(&["v1", "tables", table, "repair"]).with_json(request);
        self.send(request.without_timeout()).await
    }

    pub async fn restore(
        &self,
        table: &str,
        version: u64,
        indexes_only: bool,
    ) -> Result<RestoreResponse> {
        let request = Request::post(&["v1", "tables", table, "restore"]);
        let request = request.with_json(&RestoreRequest {
            version,
            indexes_only,
        });
        self.send(request.without_timeout()).await
    }

    pub async fn append(&self, table: &str, rows: Rows) -> Result<WriteResult> {
        let request = Request::post(&["v1", "tables", table, "append"]);
        self.send(request.with_rows(rows)).await
    }

    pub async fn upsert(&self, table: &str, rows: Rows) -> Result<WriteResult> {
        self.upsert_if_greater(table, rows, None).await
    }

    /// With a `column`, a row replaces a stored one only if its value in that column is greater.
    pub async fn upsert_if_greater(
        &self,
        table: &str,
        rows: Rows,
        column: Option<&str>,
    ) -> Result<WriteResult> {
        self.change_rows((table, "upsert"), rows, column, &[]).await
    }

    /// Sends `rows` to the `route` upsert or update. The untyped columns `string_names` become `string`.
    pub(crate) async fn change_rows(
        &self,
        (table, route): (&str, &str),
        rows: Rows,
        if_greater: Option<&str>,
        string_names: &[String],
    ) -> Result<WriteResult> {
        let string_names = (!string_names.is_empty()).then(|| serde_json::json!(string_names));
        let request = Request::post(&["v1", "tables", table, route])
            .with_parameter("if_greater", if_greater)
            .with_parameter("string_column_names", string_names);
        self.send(request.with_rows(rows)).await
    }

    pub async fn update(&self, table: &str, rows: Rows) -> Result<WriteResult> {
        self.update_if_greater(table, rows, None).await
    }

    /// With a `column`, a row replaces a stored one only if its value in that column is greater.
    pub async fn update_if_greater(
        &self,
        table: &str,
        rows: Rows,
        column: Option<&str>,
    ) -> Result<WriteResult> {
        self.change_rows((table, "update"), rows, column, &[]).await
    }

    pub async fn add_column(
        &self,
        table: &str,
        column: &ColumnDescription,
    ) -> Result<AddColumnResponse> {
        let request = Request::post(&["v1", "tables", table, "columns"]);
        self.send(request.with_json(column)).await
    }

    pub async fn delete_rows(&self, table: &str, filter: &str) -> Result<WriteResult> {
        let filter = filter.to_owned();
        let request = Request::post(&["v1", "tables", table, "delete"]);
        let request = request.with_json(&DeleteRequest { filter });
        self.send(request.without_timeout()).await
    }

    /// Appends all `parts` as one version, uploading `concurrency` at once, or changes nothing.
    /// `on_part` receives the row count of each uploaded part.
    pub async fn append_parts(
        &self,
        table: &str,
        parts: Vec<Rows>,
        concurrency: usize,
        on_part: impl Fn(u64),
    ) -> Result<WriteResult> {
        self.append_parts_with_strings(table, parts, Vec::new(), concurrency, on_part)
            .await
    }

    /// Like [`Self::append_parts`], but the untyped columns `string_names` get the type `string`.
    pub async fn append_parts_with_strings(
        &self,
        table: &str,
        parts: Vec<Rows>,
        string_names: Vec<String>,
        concurrency: usize,
        on_part: impl Fn(u64),
    ) -> Result<WriteResult> {
        let description = self.get_table(table, None).await?;
        let mut has_schema = !description.schema.is_empty();
        let string_names = Rows::list_string_names(&parts, description, string_names).await;
        let string_names = string_names.map_err(|it| ClientError::InvalidRequest(it.message))?;
        let string_names = &(!string_names.is_empty()).then(|| serde_json::json!(string_names));
        let on_part = &on_part;
        let part_count = parts.len() as u32;
        let types = PartitionTypes::from_input_names(parts.iter().filter_map(Rows::get_file_name));
        let types = &(!has_schema && !types.is_empty()).then(|| serde_json::json!(types));
        let (names, example) = if has_schema {
            Default::default()
        } else {
            Rows::find_omitted_names(&parts).await
        };
        let example = &(!example.0.is_empty()).then(|| serde_json::json!(example));
        let names = &(!names.is_empty()).then(|| serde_json::json!(names));
        let transaction_id = &self.open_transaction(table).await?.transaction_id;
        let mut uploads = (0..).zip(parts).map(|(index, rows)| async move {
            let request = create_part_request(table, transaction_id, index, rows);
            let request = request.with_parameter("partition_types", types.as_ref());
            let request = request.with_parameter("column_names", names.as_ref());
            let request = request.with_parameter("example_row", example.as_ref());
            let request = request.with_parameter("string_column_names", string_names.as_ref());
            let response: PartResult = self.send(request).await?;
            on_part(response.row_count);
            Result::<u64>::Ok(response.row_count)
        });
        let result = async {
            // The first rows to arrive fix the schema, which must not depend on a race.
            while !has_schema && let Some(upload) = uploads.next() {
                has_schema = upload.await? > 0;
            }
            let uploads = stream::iter(uploads).buffer_unordered(concurrency.max(1));
            uploads.try_collect::<Vec<_>>().await?;
            self.commit_transaction(table, transaction_id, part_count)
                .await
        };
        let result = result.await;
        // With a reused key, the transaction is that of another append, which may be running.
        let may_be_shared = |error: &ClientError| {
            self.idempotency_key.is_some() && error.get_code() == Some(ErrorCode::Conflict)
        };
        if result
            .as_ref()
            .is_err_and(|error| !error.is_retryable() && !may_be_shared(error))
        {
            // If this fails too, the transaction ends after the orphan timeout.
            let client = self.clone().with_retry_timeout(Duration::ZERO);
            let _ = client.abort_transaction(table, transaction_id).await;
        }
        result
    }

    pub async fn open_transaction(&self, table: &str) -> Result<TransactionResponse> {
        let request = Request::post(&["v1", "tables", table, "transactions"]);
        self.send(request).await
    }

    /// Uploads part `index`, counted from 0, of the transaction `id`.
    pub async fn upload_part(
        &self,
        table: &str,
        id: &str,
        index: u32,
        rows: Rows,
    ) -> Result<PartResult> {
        self.send(create_part_request(table, id, index, rows)).await
    }

    pub async fn commit_transaction(
        &self,
        table: &str,
        id: &str,
        part_count: u32,
    ) -> Result<WriteResult> {
        let request = Request::post(&["v1", "tables", table, "transactions", id, "commit"]);
        let request = request.with_json(&CommitTransactionRequest { part_count });
        self.send(request.without_timeout()).await
    }

    pub async fn abort_transaction(&self, table: &str, id: &str) -> Result<()> {
        let request = Request::post(&["v1", "tables", table, "transactions", id, "abort"]);
        self.send_raw(request).await.map(drop)
    }

    pub async fn create_build(&self, table: &str, request: &BuildRequest) -> Result<BuildStatus> {
        self.create_build_with_key(table, request, None).await
    }

    /// A repeat with the same `idempotency_key` returns the first build.
    pub async fn create_build_with_key(
        &self,
        table: &str,
        request: &BuildRequest,
        idempotency_key: Option<String>,
    ) -> Result<BuildStatus> {
        let mut request = Request::post(&["v1", "tables", table, "builds"]).with_json(request);
        request.idempotency_key = idempotency_key;
        self.send(request).await
    }

    pub async fn drop_index(
        &self,
        table: &str,
        name: &str,
        next_default: Option<&str>,
    ) -> Result<DropIndexResponse> {
        let request = Request::new(Method::DELETE, &["v1", "tables", table, "indexes", name]);
        let request = request.with_parameter("next_default", next_default);
        self.send(request.without_timeout()).await
    }

    /// Starts an import. The methods for builds wait for it, abort it and retry it.
    pub async fn create_import(&self, table: &str, request: &ImportRequest) -> Result<BuildStatus> {
        let request = Request::post(&["v1", "tables", table, "imports"]).with_json(request);
        self.send(request).await
    }

    /// Returns the plan of `request` and its estimated cost, and starts no build.
    pub async fn plan_build(&self, table: &str, request: &BuildRequest) -> Result<BuildPlan> {
        let body = BuildRequest {
            dry_run: true,
            ..request.clone()
        };
        let request = Request::post(&["v1", "tables", table, "builds"]).with_json(&body);
        self.send(request).await
    }

    pub async fn list_builds(&self, table: &str) -> Result<BuildList> {
        let request = Request::get(&["v1", "tables", table, "builds"]);
        self.send(request).await
    }

    pub async fn get_build(&self, table: &str, build_id: &str) -> Result<BuildStatus> {
        let request = Request::get(&["v1", "tables", table, "builds", build_id]);
        self.send(request).await
    }

    pub async fn get_timeline(&self, table: &str, build_id: &str) -> Result<BuildTimeline> {
        let request = Request::get(&["v1", "tables", table, "builds", build_id, "timeline"]);
        self.send(request).await
    }

    pub async fn publish_build(&self, table: &str, build_id: &str) -> Result<BuildStatus> {
        let request = Request::post(&["v1", "tables", table, "builds", build_id, "publish"]);
        self.send(request).await
    }

    pub async fn abort_build(&self, table: &str, build_id: &str) -> Result<BuildStatus> {
        let request = Request::post(&["v1", "tables", table, "builds", build_id, "abort"]);
        self.send(request).await
    }

    pub async fn retry_build(&self, table: &str, build_id: &str) -> Result<BuildStatus> {
        self.retry_build_with_key(table, build_id, None).await
    }

    /// A repeat with the same `idempotency_key` returns the first retry.
    pub async fn retry_build_with_key(
        &self,
        table: &str,
        build_id: &str,
        idempotency_key: Option<String>,
    ) -> Result<BuildStatus> {
        let mut request = Request::post(&["v1", "tables", table, "builds", build_id, "retry"]);
        request.idempotency_key = idempotency_key;
        self.send(request).await
    }

    /// Polls a build until it is staged or reaches any final state. `on_progress` receives every response.
    pub async fn wait_for_build(
        &self,
        table: &str,
        build_id: &str,
        mut on_progress: impl FnMut(&BuildStatus),
    ) -> Result<BuildStatus> {
        loop {
            let build = self.poll_build(table, build_id).await?;
            on_progress(&build);
            if build.state != BuildState::Running {
                return Ok(build);
            }
        }
    }

    /// A build outlasts an outage of the store or the leader. Unless retries are disabled, polling
    /// therefore continues while a node answers with a retryable error.
    pub(crate) async fn poll_build(&self, table: &str, build_id: &str) -> Result<BuildStatus> {
        loop {
            let request = Request::get(&["v1", "tables", table, "builds", build_id]);
            let request = request.with_parameter("wait_ms", Some(BUILD_WAIT_MS));
            match self.send(request).await {
                Err(error @ ClientError::Api { .. })
                    if error.is_retryable() && !self.retry_timeout.is_zero() =>
                {
                    tracing::warn!(build_id, %error, "still waiting for the build");
                }
                result => return result,
            }
        }
    }

    pub async fn query(&self, table: &str, query: &QueryRequest) -> Result<QueryResponse> {
        self.send(create_query_request(table, query)).await
    }

    /// Like [`Self::query`], but returns the JSON text of the response.
    pub async fn query_raw(&self, table: &str, query: &QueryRequest) -> Result<Bytes> {
        self.send_raw(create_query_request(table, query)).await
    }

    pub async fn verify(&self, table: &str, version: Option<u64>) -> Result<VerifyResponse> {
        let request = Request::post(&["v1", "tables", table, "verify"]);
        let mut request = request.with_json(&VerifyRequest { version });
        request.is_write = false;
        self.send(request.without_timeout()).await
    }
}

fn create_query_request(table: &str, query: &QueryRequest) -> Request {
    let mut request = Request::post(&["v1", "tables", table, "query"]).with_json(query);
    request.is_write = false;
    request.timeout = Some(query.get_timeout().saturating_add(QUERY_TIMEOUT_MARGIN));
    request.max_retry_timeout = query.get_timeout();
    request
}
