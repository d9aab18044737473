//! Queries and verification.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::FromRequestParts;
use axum::http::header::{ACCEPT, CONTENT_TYPE};
use axum::http::request::Parts;
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use stagedex_core::{Error, ErrorKind};
use stagedex_search::{Consistency, OutputFormat, SharedProfile};
use tokio_util::task::AbortOnDropHandle;
use utoipa_axum::routes;

use super::{NodeRouter, NodeState, QueryService};
use crate::api::{QueryRequest, QueryResponse, VerifyRequest, VerifyResponse};
use crate::http::{ApiResult, JsonBody, Path, ReservedRoom};
use crate::transport::{EncodedOutput, LeaderClient, LeaderRequest};

const ARROW_MEDIA_TYPE: &str = "application/vnd.apache.arrow.stream";
/// A query of a staged build that takes this long may be waiting for its refresh.
const REFRESH_REQUEST_DELAY: Duration = Duration::from_millis(250);

/// Whether the `Accept` header is the media type of Arrow streams.
struct AcceptsArrow(bool);

impl<S: Sync> FromRequestParts<S> for AcceptsArrow {
    type Rejection = Infallible;

    async fn from_request_parts(parts: &mut Parts, _state: &S) -> Result<Self, Infallible> {
        let accept = parts.headers.get(ACCEPT);
        Ok(Self(accept.is_some_and(|value| value == ARROW_MEDIA_TYPE)))
    }
}

pub(super) fn create_routes() -> NodeRouter {
    NodeRouter::new()
        .routes(routes!(query_table))
        .routes(routes!(verify_table))
}

/// Keeps asking the leader to resolve the latest writes for the staged build `build_id`.
async fn request_refreshes(leader: Arc<LeaderClient>, table: String, build_id: String) {
    let mut delay = REFRESH_REQUEST_DELAY;
    loop {
        tokio::time::sleep(delay).await;
        let (table, build_id) = (table.clone(), build_id.clone());
        // The query reports an invalid id, and ends at its own timeout.
        _ = leader
            .call::<()>(LeaderRequest::RefreshBuild { table, build_id })
            .await;
        delay *= 2;
    }
}

/// Searches one version of a table. With `Accept: application/vnd.apache.arrow.stream`, the rows
/// are an Arrow IPC stream whose schema metadata `stagedex` has the other fields as JSON.
// The Arrow stream is not a declared content type: generated clients would return the union of both
// types, which has none of the fields of `QueryResponse`.
#[utoipa::path(post, path = "/v1/tables/{table}/query", tag = "queries",
    request_body = QueryRequest, responses((status = 200, body = QueryResponse)))]
async fn query_table(
    node: NodeState,
    Path(table): Path<String>,
    AcceptsArrow(accepts_arrow): AcceptsArrow,
    reserved_room: Option<Extension<ReservedRoom>>,
    Extension(profile): Extension<SharedProfile>,
    JsonBody(request): JsonBody<QueryRequest>,
) -> ApiResult<Response> {
    let may_wait_for_store = request.consistency == Some(Consistency::Strong)
        || request.staged_build.is_some()
        || request.version.or(request.min_version).is_some();
    let is_cache_only = reserved_room.is_some();
    if may_wait_for_store && is_cache_only {
        let message = "the node has reached its limit of concurrent queries with strong consistency, version, min_version or staged_build";
        return Err(Error::new(ErrorKind::Overloaded, message).into());
    }
    let (format, media_type) = if accepts_arrow {
        (OutputFormat::Arrow, ARROW_MEDIA_TYPE)
    } else {
        (OutputFormat::Json, "application/json")
    };
    let allows_lag =
        request.consistency == Some(Consistency::Bounded) && request.min_version.is_none();
    let _refreshes = (request.staged_build.as_ref().filter(|_| !allows_lag)).map(|build_id| {
        let requests = request_refreshes(node.leader.clone(), table.clone(), build_id.clone());
        AbortOnDropHandle::new(tokio::spawn(requests))
    });
    let output = match &node.queries {
        QueryService::Local(engine) => {
            let query = engine.run_profiled_query(&table, request, format, profile, is_cache_only);
            let mut output = EncodedOutput::from(query.await?);
            output.body = engine.memory().track_buffer(output.body);
            output
        }
        QueryService::Remote(forwarder) => {
            forwarder
                .run_query(table, request, format, is_cache_only)
                .await?
        }
    };
    let EncodedOutput { staleness_ms, body } = output;
    node.query_staleness.observe(staleness_ms as f64 / 1000.0);
    Ok(([(CONTENT_TYPE, media_type)], body).into_response())
}

/// Reads every file of a version, and checks its checksums and the coverage of its indexes.
#[utoipa::path(post, path = "/v1/tables/{table}/verify", tag = "queries",
    request_body = VerifyRequest, responses((status = 200, body = VerifyResponse)))]
async fn verify_table(
    node: NodeState,
    Path(table): Path<String>,
    JsonBody(request): JsonBody<VerifyRequest>,
) -> ApiResult<Json<VerifyResponse>> {
    Ok(Json(match &node.queries {
        QueryService::Local(engine) => {
            engine
                .verify_table(&table, request, Some(&*node.leader))
                .await?
        }
        QueryService::Remote(forwarder) => forwarder.verify_table(table, request).await?,
    }))
}
