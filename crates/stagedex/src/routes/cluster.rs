//! The cluster's state, and cleanup on request.

use axum::Json;
use futures::future::join_all;
use utoipa_axum::routes;

use super::{NodeRouter, NodeState};
use crate::api::{
    CleanupRequest, CleanupResponse, ClusterStatus, QueryHistory, QueryNodeDescription,
};
use crate::http::{ApiResult, JsonBody};
use crate::query_log::merge_histories;
use crate::transport::{LeaderRequest, fetch_query_history};

pub(super) fn create_routes() -> NodeRouter {
    NodeRouter::new()
        .routes(routes!(get_cluster))
        .routes(routes!(get_query_history))
        .routes(routes!(run_cleanup))
}

/// Returns the leader, its workers and the query nodes.
#[utoipa::path(get, path = "/v1/cluster", tag = "cluster", responses((status = 200, body = ClusterStatus)))]
async fn get_cluster(node: NodeState) -> ApiResult<Json<ClusterStatus>> {
    let peers = node.queries.peers();
    let (leader, urls) = tokio::join!(node.leader.list_workers(), peers.list_urls());
    let (leader, workers) = match leader {
        Ok((leader, workers)) => (Some(leader), workers),
        Err(error) if error.is_retryable() => (None, Vec::new()),
        Err(error) => return Err(error.into()),
    };
    let describe_node = |url: String| QueryNodeDescription {
        release: peers.find_release(&url).unwrap_or_default(),
        url,
    };
    Ok(Json(ClusterStatus {
        leader: leader.as_ref().map(|leader| leader.url.clone()),
        leader_release: leader.and_then(|leader| leader.release),
        workers,
        query_nodes: Vec::from_iter(urls?.into_iter().map(describe_node)),
    }))
}

/// Returns the count, errors and latency of recent queries, summed over the query nodes.
#[utoipa::path(get, path = "/v1/cluster/queries", tag = "cluster", responses((status = 200, body = QueryHistory)))]
async fn get_query_history(node: NodeState) -> ApiResult<Json<QueryHistory>> {
    let urls = node.queries.peers().list_urls().await?;
    let unix_time = node.store.environment().get_unix_time();
    let results = join_all(
        urls.iter()
            .map(|url| fetch_query_history(&node.client, url)),
    )
    .await;
    let (mut histories, mut unreachable_nodes) = (Vec::new(), Vec::new());
    for (url, result) in urls.into_iter().zip(results) {
        match result {
            Ok(history) => histories.push(history),
            Err(_) => unreachable_nodes.push(url),
        }
    }
    Ok(Json(merge_histories(
        &histories,
        unreachable_nodes,
        unix_time,
    )))
}

/// Runs a cleanup pass over every table now. It obeys the same pins and timers as a periodic one.
#[utoipa::path(post, path = "/v1/cleanup", tag = "cluster",
    request_body = CleanupRequest, responses((status = 200, body = CleanupResponse)))]
async fn run_cleanup(
    node: NodeState,
    JsonBody(CleanupRequest { dry_run }): JsonBody<CleanupRequest>,
) -> ApiResult<Json<CleanupResponse>> {
    let tables = node
        .leader
        .call(LeaderRequest::RunCleanup { dry_run })
        .await?;
    Ok(Json(CleanupResponse { dry_run, tables }))
}
