//! The cluster's state, and cleanup on request.

use axum::Json;
use futures::future::join_all;
use stagedex_tier::{Health, NodeDescription, ShardState};
use utoipa_axum::routes;

use super::{NodeRouter, NodeState, QueryService};
use crate::api::{
    CleanupRequest, CleanupResponse, ClusterStatus, NodeHealth, QueryHistory, QueryNodeDescription,
    ShardDescription, ShardLoadState,
};
use crate::http::{ApiResult, JsonBody};
use crate::query_log::{merge_histories, remove_older_copies};
use crate::transport::{LeaderRequest, exchange_histories};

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
    let (leader, query_nodes) = tokio::join!(node.leader.list_workers(), peers.describe_nodes());
    let (leader, workers) = match leader {
        Ok((leader, workers)) => (Some(leader), workers),
        Err(error) if error.is_retryable() => (None, Vec::new()),
        Err(error) => return Err(error.into()),
    };
    Ok(Json(ClusterStatus {
        leader: leader.as_ref().map(|leader| leader.url.clone()),
        leader_release: leader.and_then(|leader| leader.release),
        workers,
        query_nodes: Vec::from_iter(query_nodes?.into_iter().map(describe_node)),
    }))
}

/// Returns the count, errors and latency of recent queries, summed over the query nodes.
#[utoipa::path(get, path = "/v1/cluster/queries", tag = "cluster", responses((status = 200, body = QueryHistory)))]
async fn get_query_history(node: NodeState) -> ApiResult<Json<QueryHistory>> {
    let nodes = node.queries.peers().describe_nodes().await?;
    let list_urls = |is_down: bool| {
        let nodes = nodes
            .iter()
            .filter(|it| (it.health == Health::Down) == is_down);
        Vec::from_iter(nodes.map(|it| it.url.clone()))
    };
    let urls = list_urls(false);
    let unix_time = node.store.environment().get_unix_time();
    let results = join_all(
        urls.iter()
            .map(|url| exchange_histories(&node.client, url, None)),
    )
    .await;
    let (mut histories, mut unreachable_nodes) = (Vec::new(), list_urls(true));
    for (url, result) in urls.into_iter().zip(results) {
        match result {
            Ok(node_histories) => histories.extend(node_histories),
            Err(_) => unreachable_nodes.push(url),
        }
    }
    if let QueryService::Remote(forwarder) = &node.queries {
        histories.extend(forwarder.get_unanswered_history());
    }
    remove_older_copies(&mut histories);
    Ok(Json(merge_histories(
        &histories,
        unreachable_nodes,
        unix_time,
    )))
}

fn describe_node(node: NodeDescription) -> QueryNodeDescription {
    let shards = node
        .shards
        .into_iter()
        .map(|(shard, state)| ShardDescription {
            table: shard.table.to_string(),
            index: shard.index,
            shard_count: shard.shard_count,
            state: match state {
                Some(ShardState::Loaded) => ShardLoadState::Loaded,
                Some(ShardState::PartlyLoaded) => ShardLoadState::PartlyLoaded,
                Some(ShardState::LoadingColumns) | None => ShardLoadState::Loading,
            },
        });
    QueryNodeDescription {
        url: node.url,
        release: node.release,
        zone: node.zone.as_deref().map(String::from),
        health: match node.health {
            Health::Healthy => NodeHealth::Healthy,
            Health::Degraded => NodeHealth::Degraded,
            Health::Down => NodeHealth::Down,
        },
        impairments: node
            .impairments
            .iter()
            .map(|it| it.as_str().into())
            .collect(),
        shards: shards.collect(),
    }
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
