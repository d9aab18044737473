//! Builds, and dropping an index. The leader answers all of these.

use std::time::Duration;

use axum::Json;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use stagedex_core::Error;
use utoipa::IntoParams;
use utoipa_axum::routes;

use super::{ApiNode, NodeRouter, NodeState};
use crate::api::{
    BuildList, BuildPlan, BuildRequest, BuildStatus, BuildTimeline, DropIndexResponse,
    ImportRequest, generate_idempotency_key,
};
use crate::http::{ApiResult, IdempotencyHeader, JsonBody, Path, Query};
use crate::transport::LeaderRequest;

const MAX_WAIT_MS: u64 = 20_000;
/// The time that the leader has, beyond `wait_ms`, to answer a read of builds.
const STATUS_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct WaitParameter {
    /// Delays the response while the build is running, by at most this long: 0 to 20,000.
    wait_ms: Option<u64>,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct NextDefaultParameter {
    /// The index that inherits the age of the dropped one. Without it, a drop that would move queries to
    /// an index of another column, metric or tokenizer gets a 409.
    next_default: Option<String>,
}

pub(super) fn create_routes() -> NodeRouter {
    NodeRouter::new()
        .routes(routes!(list_builds, create_build))
        .routes(routes!(create_import))
        .routes(routes!(get_build))
        .routes(routes!(get_timeline))
        .routes(routes!(publish_build))
        .routes(routes!(abort_build))
        .routes(routes!(retry_build))
        .routes(routes!(drop_index))
}

/// Starts a build of one or more indexes, which one commit will publish.
#[utoipa::path(post, path = "/v1/tables/{table}/builds", tag = "builds", params(IdempotencyHeader),
    request_body = BuildRequest, responses((status = 202, body = BuildStatus),
    (status = 200, body = BuildPlan, description = "The result of `dry_run`")))]
async fn create_build(
    node: NodeState,
    Path(table): Path<String>,
    IdempotencyHeader(key): IdempotencyHeader,
    JsonBody(body): JsonBody<BuildRequest>,
) -> ApiResult<Response> {
    let request = stagedex_build::BuildRequest {
        indexes: body.indexes,
        task_row_count: body.task_row_count,
        shard_count: body.shard_count,
        replica_count: body.replica_count,
        purge: body.purge,
        publish: body.publish,
        staged_timeout_ms: body.staged_timeout_ms,
    };
    if body.dry_run {
        let fleet = body.fleet.unwrap_or_default();
        let request = LeaderRequest::PlanBuild {
            table,
            request,
            fleet,
        };
        let plan: BuildPlan = node.leader.call(request).await?;
        return Ok(Json(plan).into_response());
    }
    if body.fleet.is_some() {
        return Err(Error::invalid_input("fleet requires dry_run to be true").into());
    }
    let request = LeaderRequest::SubmitBuild {
        table,
        request,
        // This node's own retries need a key even if the client sent none.
        idempotency_key: key.unwrap_or_else(generate_idempotency_key),
    };
    let status: BuildStatus = node.leader.call(request).await?;
    Ok((StatusCode::ACCEPTED, Json(status)).into_response())
}

/// Starts an import of Parquet objects, whose rows one commit will write. It is a build: the routes
/// of builds report its progress, abort it and retry it.
#[utoipa::path(post, path = "/v1/tables/{table}/imports", tag = "builds", params(IdempotencyHeader),
    request_body = ImportRequest, responses((status = 202, body = BuildStatus)))]
async fn create_import(
    node: NodeState,
    Path(table): Path<String>,
    IdempotencyHeader(key): IdempotencyHeader,
    JsonBody(request): JsonBody<ImportRequest>,
) -> ApiResult<(StatusCode, Json<BuildStatus>)> {
    let request = LeaderRequest::SubmitImport {
        table,
        request,
        idempotency_key: key.unwrap_or_else(generate_idempotency_key),
    };
    Ok((StatusCode::ACCEPTED, Json(node.leader.call(request).await?)))
}

/// Lists the builds of a table.
#[utoipa::path(get, path = "/v1/tables/{table}/builds", tag = "builds",
    responses((status = 200, body = BuildList)))]
async fn list_builds(node: NodeState, Path(table): Path<String>) -> ApiResult<Json<BuildList>> {
    let request = LeaderRequest::ListBuilds { table };
    let builds = read_from_leader(&node, request, Duration::ZERO).await?;
    Ok(Json(BuildList { builds }))
}

/// Returns the status of a build.
#[utoipa::path(get, path = "/v1/tables/{table}/builds/{build_id}", tag = "builds",
    params(WaitParameter), responses((status = 200, body = BuildStatus)))]
async fn get_build(
    node: NodeState,
    Path((table, build_id)): Path<(String, String)>,
    Query(parameter): Query<WaitParameter>,
) -> ApiResult<Json<BuildStatus>> {
    let wait_ms = parameter.wait_ms.unwrap_or_default();
    if wait_ms > MAX_WAIT_MS {
        let message = format!("wait_ms is {wait_ms}; it must be at most {MAX_WAIT_MS}");
        return Err(Error::invalid_input(message).into());
    }
    let wait = Duration::from_millis(wait_ms);
    let request = LeaderRequest::GetBuild {
        table: table.clone(),
        build_id,
        wait,
    };
    let status = read_from_leader(&node, request, wait).await?;
    refresh_if_committed(&node, &table, &status).await;
    Ok(Json(status))
}

/// Returns the task attempts of a running or recent build, by worker.
#[utoipa::path(get, path = "/v1/tables/{table}/builds/{build_id}/timeline", tag = "builds",
    responses((status = 200, body = BuildTimeline)))]
async fn get_timeline(
    node: NodeState,
    Path((table, build_id)): Path<(String, String)>,
) -> ApiResult<Json<BuildTimeline>> {
    let request = LeaderRequest::GetTimeline { table, build_id };
    let timeline = read_from_leader(&node, request, Duration::ZERO).await?;
    Ok(Json(timeline))
}

/// Lets a staged build commit. The decision is durable, and the build is `running` until its commit. A
/// repeat returns the build's status. A build that is neither staged nor published gets a 409.
#[utoipa::path(post, path = "/v1/tables/{table}/builds/{build_id}/publish", tag = "builds",
    responses((status = 200, body = BuildStatus)))]
async fn publish_build(
    node: NodeState,
    Path((table, build_id)): Path<(String, String)>,
) -> ApiResult<Json<BuildStatus>> {
    let request = LeaderRequest::PublishBuild {
        table: table.clone(),
        build_id,
    };
    let status = node.leader.call(request).await?;
    refresh_if_committed(&node, &table, &status).await;
    Ok(Json(status))
}

/// Aborts a build and returns its final status, which is `committed` if the commit came first.
#[utoipa::path(post, path = "/v1/tables/{table}/builds/{build_id}/abort", tag = "builds",
    responses((status = 200, body = BuildStatus)))]
async fn abort_build(
    node: NodeState,
    Path((table, build_id)): Path<(String, String)>,
) -> ApiResult<Json<BuildStatus>> {
    let request = LeaderRequest::AbortBuild {
        table: table.clone(),
        build_id,
    };
    let status = node.leader.call(request).await?;
    refresh_if_committed(&node, &table, &status).await;
    Ok(Json(status))
}

/// Repeats a `conflict`, `aborted` or `failed` build on the latest version, as a new build.
#[utoipa::path(post, path = "/v1/tables/{table}/builds/{build_id}/retry", tag = "builds",
    params(IdempotencyHeader), responses((status = 200, body = BuildStatus)))]
async fn retry_build(
    node: NodeState,
    Path((table, build_id)): Path<(String, String)>,
    IdempotencyHeader(key): IdempotencyHeader,
) -> ApiResult<Json<BuildStatus>> {
    let idempotency_key = key.unwrap_or_else(generate_idempotency_key);
    let request = LeaderRequest::RetryBuild {
        table,
        build_id,
        idempotency_key,
    };
    Ok(Json(node.leader.call(request).await?))
}

/// Commits a version without the index. A running build of that index ends in `conflict`.
#[utoipa::path(delete, path = "/v1/tables/{table}/indexes/{name}", tag = "builds",
    params(IdempotencyHeader, NextDefaultParameter), responses((status = 200, body = DropIndexResponse)))]
async fn drop_index(
    node: NodeState,
    Path((table, name)): Path<(String, String)>,
    IdempotencyHeader(key): IdempotencyHeader,
    Query(parameter): Query<NextDefaultParameter>,
) -> ApiResult<Json<DropIndexResponse>> {
    let version = node
        .writer
        .drop_index(&table, &name, parameter.next_default, key.as_deref())
        .await?;
    node.refresh_table(&table).await;
    Ok(Json(DropIndexResponse { version }))
}

/// Fails after `wait` plus [`STATUS_TIMEOUT`]. A leader without the store cannot answer from its
/// memory, because a successor may have ended the build.
async fn read_from_leader<T: DeserializeOwned>(
    node: &ApiNode,
    request: LeaderRequest,
    wait: Duration,
) -> Result<T, Error> {
    let timeout = wait + STATUS_TIMEOUT;
    let result = tokio::time::timeout(timeout, node.leader.call(request)).await;
    result.map_err(|_| {
        Error::unavailable(format!(
            "the build status is unknown after {timeout:?}: the store does not respond, or no \
             leader is reachable; running builds resume when both are available"
        ))
    })?
}

async fn refresh_if_committed(node: &ApiNode, table: &str, status: &BuildStatus) {
    if status.committed_version.is_some() {
        node.refresh_table(table).await;
    }
}
