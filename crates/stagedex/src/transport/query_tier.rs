//! Requests to query nodes: the tier's protocol, and the queries that a coordinator forwards.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use async_trait::async_trait;
use axum::Router;
use axum::body::{Body, HttpBody};
use axum::extract::State;
use axum::routing::{get, post};
use bytes::Bytes;
use futures::FutureExt;
use prometheus_client::registry::Registry;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use stagedex_core::{Environment, Error, Result, SystemEnvironment, codec, memory};
use stagedex_query::{QueryEngine, QueryError};
use stagedex_search::{OutputFormat, QueryOutput};
use stagedex_tier::{Peers, Transport};
use tokio::sync::watch;

use super::checksum::append_checksum;
use super::node_client::{decode_result, encode_result, read_message};
use super::peer_socket::{MAX_CONTENT_BYTES, PEER_PATH, PeerSockets, accept_peer};
use super::query_history::{HISTORY_PATH, answer_history_request, share_history};
use super::{LeaderClient, NodeClient};
use crate::api::{ErrorCode, QueryRequest, VerifyRequest, VerifyResponse};
use crate::http::{ApiError, ApiResult, get_request_id};
use crate::query_log::{NodeHistory, QueryLog};

const FORWARD_PATH: &str = internal_path!("forward");

/// A request is held in a buffer that has doubled, and with its task extracted.
const REQUEST_COPY_COUNT: u64 = 3;

/// The query node reports an invalid `timeout_ms` of 0.
const MIN_TIMEOUT: Duration = Duration::from_millis(100);
/// A query that has used this share of its timeout on one node also starts on the next. A node that
/// is cut off from the store still answers pings, and would hold the query until its timeout.
const HEDGE_TIMEOUT_FRACTION: f64 = 0.25;

/// Sends the tier's small requests over one WebSocket for each node, and large ones over HTTP.
pub(crate) struct TierTransport {
    client: NodeClient,
    sockets: PeerSockets,
}

impl TierTransport {
    pub fn new(client: NodeClient) -> Self {
        let sockets = PeerSockets::default();
        Self { client, sockets }
    }

    pub fn register_metrics(&self, registry: &mut Registry) {
        let help = "Requests to other query nodes";
        registry.register("peer_requests", help, self.sockets.request_count.clone());
    }
}

#[async_trait]
impl Transport for TierTransport {
    async fn send_request(&self, url: &str, request: Bytes, is_large: bool) -> Result<Bytes> {
        if is_large || request.len() > MAX_CONTENT_BYTES {
            // Each attempt sends a copy.
            memory::try_grow(request.len() as u64)?;
            self.client.send_message(url, PEER_PATH, request).await
        } else {
            self.sockets.send_request(&self.client, url, request).await
        }
    }

    async fn is_address_vacant(&self, url: &str) -> bool {
        self.client.is_address_vacant(url).await
    }
}

/// The body of a query's response.
#[derive(Serialize, Deserialize)]
pub(crate) struct EncodedOutput {
    pub staleness_ms: u64,
    pub body: Bytes,
}

impl From<QueryOutput> for EncodedOutput {
    fn from(output: QueryOutput) -> Self {
        let (staleness_ms, body) = match output {
            QueryOutput::Arrow(response) => (response.staleness_ms, response.stream),
            QueryOutput::Json(response) => (response.staleness_ms, response.encode_json()),
        };
        Self { staleness_ms, body }
    }
}

/// It travels as JSON, because the binary encoding cannot omit optional fields.
#[derive(Serialize, Deserialize)]
enum ForwardedRequest {
    Query {
        request_id: String,
        table: String,
        request: Box<QueryRequest>,
        format: OutputFormat,
        is_cache_only: bool,
    },
    Verify(String, VerifyRequest),
}

pub(crate) fn create_query_tier_routes(
    engine: QueryEngine,
    leader: LeaderClient,
    query_log: Arc<QueryLog>,
) -> Router {
    let history_route = post(answer_history_request).with_state(query_log.clone());
    let forward_route =
        post(answer_forwarded_request).with_state((engine.clone(), Arc::new(leader), query_log));
    Router::new()
        .route(PEER_PATH, get(accept_peer).post(answer_large_request))
        .route(FORWARD_PATH, forward_route)
        .route(HISTORY_PATH, history_route)
        .with_state(engine)
}

async fn answer_large_request(State(engine): State<QueryEngine>, body: Body) -> ApiResult<Bytes> {
    let length = body.size_hint().lower();
    let answer =
        async { Ok::<_, Error>(engine.handle_peer_request(&read_message(body).await?).await) };
    let response = if length > MAX_CONTENT_BYTES as u64 {
        let account = engine
            .memory()
            .reserve_account(REQUEST_COPY_COUNT * length)
            .await;
        account.charge_future(answer).await?
    } else {
        answer.await?
    };
    Ok(engine.memory().track_buffer(append_checksum(response)))
}

async fn answer_forwarded_request(
    State((engine, leader, query_log)): State<(QueryEngine, Arc<LeaderClient>, Arc<QueryLog>)>,
    body: Body,
) -> ApiResult<Bytes> {
    let request = serde_json::from_slice(&read_message(body).await?);
    let account = engine.memory().create_account();
    let result = match request.map_err(Error::invalid_input)? {
        ForwardedRequest::Query {
            request_id,
            table,
            request,
            format,
            is_cache_only,
        } => {
            let record = query_log.start_query(request_id, table.clone());
            let query = engine.run_profiled_query(
                &table,
                *request,
                format,
                record.profile.clone(),
                is_cache_only,
            );
            let result = query.await;
            let error = result.as_ref().err().cloned();
            record.finish_query(error.map(|error| ApiError::from(error).0));
            match result {
                // The sender fails over only after an error of the route itself.
                Err(error) if error.checked_version.is_none() => Err(error.into()),
                result => {
                    let result = result.map(EncodedOutput::from);
                    account.charge_call(|| codec::try_encode(&result))
                }
            }
        }
        ForwardedRequest::Verify(table, request) => {
            let response = engine.verify_table(&table, request, Some(&*leader)).await;
            response.map(|response| codec::encode(&response))
        }
    };
    Ok(engine.memory().track_buffer(encode_result(result)))
}

/// Sends a coordinator's queries to the query nodes.
pub(crate) struct QueryForwarder {
    pub peers: Arc<Peers>,
    client: NodeClient,
    /// The queries that failed without a response from any node. A node counts those that it answers.
    unanswered_history: watch::Sender<Option<NodeHistory>>,
}

impl QueryForwarder {
    pub fn new(peers: Arc<Peers>, client: NodeClient) -> Self {
        let (unanswered_history, receiver) = watch::channel(None);
        tokio::spawn(share_history(peers.clone(), client.clone(), receiver));
        Self {
            peers,
            client,
            unanswered_history,
        }
    }

    /// Returns `None` if a node has answered every query.
    pub fn get_unanswered_history(&self) -> Option<NodeHistory> {
        self.unanswered_history.borrow().clone()
    }

    pub async fn run_query(
        &self,
        table: String,
        request: QueryRequest,
        format: OutputFormat,
        is_cache_only: bool,
    ) -> Result<EncodedOutput, QueryError> {
        let timeout = request.get_timeout().max(MIN_TIMEOUT);
        let request = ForwardedRequest::Query {
            request_id: get_request_id().unwrap_or_default(),
            table,
            request: Box::new(request),
            format,
            is_cache_only,
        };
        let (start_time, has_response) = (Instant::now(), AtomicBool::new(false));
        let hedge_delay = timeout.mul_f64(HEDGE_TIMEOUT_FRACTION);
        let forward = self.forward_request(request, hedge_delay, &has_response);
        let result = tokio::time::timeout(timeout, forward).await;
        if !has_response.load(Ordering::Relaxed) {
            let (unix_time, duration) = (SystemEnvironment.get_unix_time(), start_time.elapsed());
            self.unanswered_history.send_modify(|history| {
                let history = history.get_or_insert_with(|| NodeHistory::new(unix_time));
                history.record_query(unix_time, duration, Some(ErrorCode::Unavailable));
            });
        }
        let milliseconds = timeout.as_millis();
        result.map_err(|_| {
            Error::unavailable(format!("the query exceeded timeout_ms {milliseconds}"))
        })??
    }

    pub async fn verify_table(
        &self,
        table: String,
        request: VerifyRequest,
    ) -> Result<VerifyResponse> {
        let request = ForwardedRequest::Verify(table, request);
        self.forward_request(request, Duration::MAX, &AtomicBool::default())
            .await
    }

    /// Sets `has_response` once any node has responded, even with an error.
    async fn forward_request<T: DeserializeOwned>(
        &self,
        request: ForwardedRequest,
        hedge_delay: Duration,
        has_response: &AtomicBool,
    ) -> Result<T> {
        let message = &Bytes::from(serde_json::to_vec(&request).map_err(Error::internal)?);
        let send = |url: String| {
            let (client, message) = (&self.client, message.clone());
            async move {
                let response = client.send_message(&url, FORWARD_PATH, message).await?;
                has_response.store(true, Ordering::Relaxed);
                decode_result(&url, &response)
            }
            .boxed()
        };
        codec::decode(&self.peers.forward_request(hedge_delay, &send).await?)
    }
}
