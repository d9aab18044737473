//! Requests to query nodes: their peer protocol, and the queries that a coordinator forwards.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use axum::Router;
use axum::body::Body;
use axum::extract::State;
use axum::routing::{get, post};
use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use stagedex_core::{Error, ErrorKind, Result, codec};
use stagedex_query::{ArrowQueryResponse, Peer, QueryEngine};
use stagedex_storage::Store;

use super::NodeClient;
use super::node_client::{encode_result, read_message};
use super::peer_socket::{PEER_PATH, accept_peer};
use crate::api::{QueryRequest, QueryResponse, VerifyRequest, VerifyResponse};
use crate::http::ApiResult;

const FORWARD_PATH: &str = internal_path!("forward");

/// The age at which the list of query nodes is read again.
const MEMBERSHIP_TTL: Duration = Duration::from_secs(1);
/// How long a node that is being avoided gets to answer a ping.
const PING_TIMEOUT: Duration = Duration::from_secs(1);
const MIN_TIMEOUT: Duration = Duration::from_millis(100);
/// A query that has used this share of its timeout on one node also starts on the next. A node that
/// is cut off from the store still answers pings, and would hold the query until its timeout.
const HEDGE_TIMEOUT_FRACTION: f64 = 0.25;
/// Bounds a verification whose every candidate node is unresponsive.
const UNRESPONSIVE_TIMEOUT: Duration = Duration::from_secs(60);

/// It travels as JSON, because the binary encoding cannot omit optional fields.
#[derive(Serialize, Deserialize)]
enum ForwardedRequest {
    Query(String, Box<QueryRequest>),
    ArrowQuery(String, Box<QueryRequest>),
    Verify(String, VerifyRequest),
}

pub(crate) fn create_query_tier_routes(engine: QueryEngine) -> Router {
    Router::new()
        .route(PEER_PATH, get(accept_peer))
        .route(FORWARD_PATH, post(answer_forwarded_request))
        .with_state(engine)
}

async fn answer_forwarded_request(
    State(engine): State<QueryEngine>,
    body: Body,
) -> ApiResult<Bytes> {
    let request = serde_json::from_slice(&read_message(body).await?);
    Ok(encode_result(
        match request.map_err(Error::invalid_input)? {
            ForwardedRequest::Query(table, request) => {
                engine.query(&table, *request).await.and_then(encode_json)
            }
            ForwardedRequest::ArrowQuery(table, request) => {
                let response = engine.query_as_arrow(&table, *request).await;
                response.map(|response| codec::encode(&response))
            }
            ForwardedRequest::Verify(table, request) => {
                engine.verify(&table, request).await.and_then(encode_json)
            }
        },
    ))
}

fn encode_json(value: impl Serialize) -> Result<Bytes> {
    Ok(serde_json::to_vec(&value).map_err(Error::internal)?.into())
}

/// Sends a coordinator's queries to the query nodes in turn, and to another node when one fails or
/// stops responding.
pub(crate) struct QueryForwarder {
    store: Store,
    client: NodeClient,
    membership: Arc<Mutex<Membership>>,
    request_count: AtomicUsize,
}

#[derive(Default)]
struct Membership {
    nodes: Vec<Arc<Peer>>,
    refresh_time: Option<Instant>,
}

impl QueryForwarder {
    pub fn new(store: &Store, client: NodeClient) -> Self {
        Self {
            store: store.with_retry_timeout(MEMBERSHIP_TTL),
            client,
            membership: Arc::default(),
            request_count: AtomicUsize::new(0),
        }
    }

    pub async fn query(&self, table: String, request: QueryRequest) -> Result<QueryResponse> {
        let timeout = request.get_timeout();
        let request = ForwardedRequest::Query(table, Box::new(request));
        let response = self.forward_query(request, timeout).await?;
        serde_json::from_slice(&response).map_err(Error::internal)
    }

    pub async fn query_as_arrow(
        &self,
        table: String,
        request: QueryRequest,
    ) -> Result<ArrowQueryResponse> {
        let timeout = request.get_timeout();
        let request = ForwardedRequest::ArrowQuery(table, Box::new(request));
        codec::decode(&self.forward_query(request, timeout).await?)
    }

    async fn forward_query(&self, request: ForwardedRequest, timeout: Duration) -> Result<Bytes> {
        // The query node reports an invalid timeout_ms of 0.
        let timeout = timeout.max(MIN_TIMEOUT);
        let hedge_delay = timeout.mul_f64(HEDGE_TIMEOUT_FRACTION);
        let forward = self.forward_request(request, Some(hedge_delay));
        let result = tokio::time::timeout(timeout, forward).await;
        let milliseconds = timeout.as_millis();
        result.map_err(|_| {
            Error::unavailable(format!("the query exceeded timeout_ms {milliseconds}"))
        })?
    }

    pub async fn verify(&self, table: String, request: VerifyRequest) -> Result<VerifyResponse> {
        let request = ForwardedRequest::Verify(table, request);
        let response = self.forward_request(request, None).await?;
        serde_json::from_slice(&response).map_err(Error::internal)
    }

    async fn forward_request(
        &self,
        request: ForwardedRequest,
        hedge_delay: Option<Duration>,
    ) -> Result<Bytes> {
        let message = encode_json(request)?;
        let known_nodes = self.list_candidates();
        let mut result = self.try_nodes(&known_nodes, &message, hedge_delay).await;
        if result.as_ref().is_err_and(needs_other_node) {
            // A node may have joined since the list was read.
            refresh_membership(self.store.clone(), self.membership.clone()).await;
            let mut new_nodes = self.list_candidates();
            new_nodes.retain(|node| known_nodes.iter().all(|known| known.url != node.url));
            if !new_nodes.is_empty() {
                result = self.try_nodes(&new_nodes, &message, hedge_delay).await;
            }
        }
        result
    }

    /// Returns the first answer that another node could not improve on. An attempt on a silent
    /// node, or one that exceeds `hedge_delay`, keeps running beside the next: it may only be slow.
    async fn try_nodes(
        &self,
        nodes: &[Arc<Peer>],
        message: &Bytes,
        hedge_delay: Option<Duration>,
    ) -> Result<Bytes> {
        let mut last_error = Error::unavailable("no query node is running");
        let mut attempts = FuturesUnordered::new();
        for node in nodes {
            attempts.push(async move { (&node.url, self.call_node(node, message.clone()).await) });
            let silence = node.wait_until_silent(self.store.environment(), &self.client);
            let silence = tokio::time::timeout(hedge_delay.unwrap_or(Duration::MAX), silence);
            let mut silence = std::pin::pin!(silence);
            loop {
                tokio::select! {
                    Some((answering_url, result)) = attempts.next() => match result {
                        Err(error) if needs_other_node(&error) => {
                            last_error = error;
                            if *answering_url == node.url {
                                break;
                            }
                        }
                        result => return result,
                    },
                    _ = &mut silence => {
                        let url = &node.url;
                        last_error = Error::unavailable(format!("query node {url} does not respond"));
                        break;
                    }
                }
            }
        }
        // A hedged query may be healthy and slow, and its own timeout ends this wait.
        let timeout = hedge_delay.map_or(UNRESPONSIVE_TIMEOUT, |_| Duration::MAX);
        let timeout = tokio::time::sleep(timeout);
        let mut attempts = std::pin::pin!(attempts.take_until(timeout));
        while let Some((_, result)) = attempts.next().await {
            match result {
                Err(error) if needs_other_node(&error) => last_error = error,
                result => return result,
            }
        }
        Err(last_error)
    }

    async fn call_node(&self, node: &Peer, message: Bytes) -> Result<Bytes> {
        let response = (self.client.send_message(&node.url, FORWARD_PATH, message)).await;
        node.record_outcome(response.is_ok());
        codec::decode::<Result<Bytes>>(&response?)?
    }

    /// Returns the known nodes in the order in which to try them. It never waits for the store.
    fn list_candidates(&self) -> Vec<Arc<Peer>> {
        let mut membership = self.membership.lock();
        let (mut nodes, suspects): (Vec<_>, Vec<_>) =
            (membership.nodes.iter().cloned()).partition(|node| !node.is_suspect());
        if (membership.refresh_time).is_none_or(|time| time.elapsed() >= MEMBERSHIP_TTL) {
            membership.refresh_time = Some(Instant::now());
            tokio::spawn(refresh_membership(
                self.store.clone(),
                self.membership.clone(),
            ));
            for node in &suspects {
                let (node, client) = (node.clone(), self.client.clone());
                let ping = async move { node.ping(&client).await };
                tokio::spawn(tokio::time::timeout(PING_TIMEOUT, ping));
            }
        }
        let rotation = self.request_count.fetch_add(1, Relaxed) % nodes.len().max(1);
        nodes.rotate_left(rotation);
        nodes.extend(suspects);
        nodes
    }
}

/// The nodes share the load evenly, so repeating a refused query would only multiply the overload.
fn needs_other_node(error: &Error) -> bool {
    error.is_retryable() && error.kind != ErrorKind::Overloaded
}

/// Keeps the old list while the store is unreachable: the nodes keep serving then too.
async fn refresh_membership(store: Store, membership: Arc<Mutex<Membership>>) {
    let members = match stagedex_query::list_query_nodes(&store).await {
        Ok(members) => members,
        Err(error) => return tracing::debug!(%error, "cannot list the query nodes"),
    };
    let nodes = &mut membership.lock().nodes;
    let find_node = |url: &str| nodes.iter().find(|node| node.url == url).cloned();
    *nodes = (members.iter())
        .map(|member| find_node(&member.url).unwrap_or_else(|| Arc::new(Peer::new(&member.url))))
        .collect();
}
