//! Moves the histories of queries between nodes, for the plots of `/ui`.
//!
//! Any node can find the query nodes, but none can find a standby coordinator. So a coordinator leaves
//! a copy of its history with the query nodes.

use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::extract::State;
use bytes::Bytes;
use futures::future::join_all;
use stagedex_core::{Environment, Error, Result, SystemEnvironment, codec};
use stagedex_tier::{Health, Peers};
use tokio::sync::watch;

use super::NodeClient;
use super::node_client::{encode_result, read_message};
use crate::http::ApiResult;
use crate::query_log::{NodeHistory, QueryLog};

pub(super) const HISTORY_PATH: &str = internal_path!("query-history");

const HISTORY_TIMEOUT: Duration = Duration::from_secs(1);
const SHARING_INTERVAL: Duration = Duration::from_secs(2);

/// Leaves `history` with the query node at `url`, and returns all that it has.
pub(crate) async fn exchange_histories(
    client: &NodeClient,
    url: &str,
    history: Option<&NodeHistory>,
) -> Result<Vec<NodeHistory>> {
    let request = client.call_route(url, HISTORY_PATH, codec::encode(&history));
    let response = tokio::time::timeout(HISTORY_TIMEOUT, request).await;
    codec::decode(&response.map_err(Error::unavailable)??)
}

pub(super) async fn answer_history_request(
    State(query_log): State<Arc<QueryLog>>,
    body: Body,
) -> ApiResult<Bytes> {
    let received = codec::decode(&read_message(body).await?).map_err(Error::invalid_input)?;
    let histories = query_log.exchange_histories(received);
    Ok(encode_result(Ok(codec::encode(&histories))))
}

/// Sends each change of `history` to the query nodes, until one has it or it is no longer recent.
pub(super) async fn share_history(
    peers: Arc<Peers>,
    client: NodeClient,
    mut history: watch::Receiver<Option<NodeHistory>>,
) {
    while history.changed().await.is_ok() {
        tokio::time::sleep(SHARING_INTERVAL).await;
        let copy = history.borrow_and_update().clone();
        let Some(copy) = copy.filter(|it| it.is_recent(SystemEnvironment.get_unix_time())) else {
            continue;
        };
        let nodes = peers.describe_nodes().await.unwrap_or_default();
        let live_nodes = nodes.iter().filter(|node| node.health != Health::Down);
        let sends = live_nodes.map(|node| exchange_histories(&client, &node.url, Some(&copy)));
        if join_all(sends).await.iter().all(Result::is_err) {
            history.mark_changed();
        }
    }
}
