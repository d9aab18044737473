//! Requests between query nodes, multiplexed on one WebSocket for each peer.
//!
//! On a shared connection, the small requests of concurrent queries share
//! system calls and packets. See `journal/query-peer-transport.md`.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::extract::ws::rejection::WebSocketUpgradeRejection;
use axum::extract::{State, WebSocketUpgrade};
use axum::response::Response;
use bytes::Bytes;
use futures::StreamExt;
use futures::future::abortable;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use serde::{Deserialize, Serialize};
use stagedex_build::Connection;
use stagedex_core::{Error, Result};
use stagedex_query::QueryEngine;
use tokio::sync::{mpsc, oneshot};

use super::NodeClient;
use super::node_client::make_refusal_retryable;
use super::websocket::{accept_socket, relay_client_messages};
use crate::http::ApiResult;

pub(super) const PEER_PATH: &str = internal_path!("peer");
/// New requests use a new connection if the old one has answered nothing for this long. After a
/// partition, TCP may wait for minutes before it retransmits.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Serialize, Deserialize)]
enum RequestMessage {
    Start(u64, Bytes),
    Cancel(u64),
}

type ResponseMessage = (u64, Bytes);
type Reply = oneshot::Sender<Result<Bytes>>;

pub(super) async fn accept_peer(
    State(engine): State<QueryEngine>,
    upgrade: Result<WebSocketUpgrade, WebSocketUpgradeRejection>,
) -> ApiResult<Response> {
    let upgrade = upgrade.map_err(Error::invalid_input)?;
    let (node_end, socket_end) = Connection::create_pair();
    tokio::spawn(answer_requests(engine, node_end));
    Ok(accept_socket(upgrade, socket_end))
}

/// Returns, and so cancels all running requests, when the connection closes.
async fn answer_requests(
    engine: QueryEngine,
    mut connection: Connection<ResponseMessage, RequestMessage>,
) {
    let (mut responses, mut handles) = (FuturesUnordered::new(), BTreeMap::new());
    let engine = &engine;
    loop {
        tokio::select! {
            message = connection.receiver.recv() => match message {
                Some(RequestMessage::Start(id, request)) => {
                    let (response, handle) =
                        abortable(async move { (id, engine.handle_peer_request(&request).await) });
                    responses.push(response);
                    handles.insert(id, handle);
                }
                Some(RequestMessage::Cancel(id)) => {
                    handles.remove(&id).inspect(|handle| handle.abort());
                }
                None => return,
            },
            Some(response) = responses.next() => {
                if let Ok((id, response)) = response {
                    handles.remove(&id);
                    drop(connection.sender.send((id, response)));
                }
            }
        }
    }
}

/// The sending side of a connection, which closes when all clones have been dropped.
#[derive(Clone)]
struct PeerSocket {
    commands: mpsc::UnboundedSender<(RequestMessage, Option<Reply>)>,
    /// When the first request since the last response was sent.
    wait_start_time: Arc<Mutex<Option<Instant>>>,
}

/// The connections of one node to its peers.
#[derive(Default)]
pub(super) struct PeerSockets {
    sockets: Mutex<BTreeMap<String, PeerSocket>>,
    pub request_count: Counter,
}

/// Cancels its request on the peer, unless the response has arrived.
struct PendingRequest {
    socket: PeerSocket,
    id: Option<u64>,
}

impl Drop for PendingRequest {
    fn drop(&mut self) {
        if let Some(id) = self.id {
            drop(
                self.socket
                    .commands
                    .send((RequestMessage::Cancel(id), None)),
            );
        }
    }
}

impl PeerSockets {
    pub async fn send_request(
        &self,
        client: &NodeClient,
        url: &str,
        request: Bytes,
    ) -> Result<Bytes> {
        let id = self.request_count.inc();
        let mut pending = PendingRequest {
            socket: self.get_socket(client, url),
            id: Some(id),
        };
        let (reply, response) = oneshot::channel();
        drop(
            pending
                .socket
                .commands
                .send((RequestMessage::Start(id, request), Some(reply))),
        );
        let response = response.await;
        pending.id = None;
        response.map_err(|_| Error::unavailable(format!("the connection to node {url} closed")))?
    }

    fn get_socket(&self, client: &NodeClient, url: &str) -> PeerSocket {
        let (mut sockets, now) = (self.sockets.lock(), Instant::now());
        if let Some(socket) = sockets.get(url)
            && !socket.commands.is_closed()
            && now < *socket.wait_start_time.lock().get_or_insert(now) + RESPONSE_TIMEOUT
        {
            return socket.clone();
        }
        sockets.retain(|_, socket| !socket.commands.is_closed());
        let (commands, receiver) = mpsc::unbounded_channel();
        let wait_start_time = Arc::new(Mutex::new(Some(now)));
        let (client, owned_url) = (client.clone(), url.to_owned());
        tokio::spawn(run_socket(
            client,
            owned_url,
            receiver,
            wait_start_time.clone(),
        ));
        let socket = PeerSocket {
            commands,
            wait_start_time,
        };
        sockets.insert(url.into(), socket.clone());
        socket
    }
}

async fn run_socket(
    client: NodeClient,
    url: String,
    mut commands: mpsc::UnboundedReceiver<(RequestMessage, Option<Reply>)>,
    wait_start_time: Arc<Mutex<Option<Instant>>>,
) {
    let (mut node_end, socket_end) = Connection::<RequestMessage, ResponseMessage>::create_pair();
    let mut replies = BTreeMap::<u64, Reply>::new();
    let relay = async {
        let stream = client.open_websocket(&url, PEER_PATH).await;
        relay_client_messages(stream.map_err(make_refusal_retryable)?, socket_end).await;
        Ok::<_, Error>(())
    };
    let mut relay = std::pin::pin!(relay);
    let result = loop {
        tokio::select! {
            biased;
            Some((id, response)) = node_end.receiver.recv() => {
                *wait_start_time.lock() = None;
                drop(replies.remove(&id).map(|reply| reply.send(Ok(response))));
            }
            command = commands.recv() => {
                let Some((message, reply)) = command else { return };
                let (RequestMessage::Start(id, _) | RequestMessage::Cancel(id)) = message;
                match reply {
                    Some(reply) => replies.insert(id, reply),
                    None => replies.remove(&id),
                };
                drop(node_end.sender.send(message));
            }
            result = &mut relay => break result,
        }
    };
    if let Err(error) = result {
        for reply in replies.into_values() {
            drop(reply.send(Err(error.clone())));
        }
    }
}
