//! Requests between query nodes, multiplexed on one WebSocket for each peer.
//!
//! On a shared connection, the small requests of concurrent queries share
//! system calls and packets. See `journal/query-peer-transport.md`.
//!
//! A response that turns out large is only announced. The query reserves its memory, and then reads
//! it in chunks, between which other responses pass.

use std::collections::{BTreeMap, VecDeque};
use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use axum::extract::ws::rejection::WebSocketUpgradeRejection;
use axum::extract::{State, WebSocketUpgrade};
use axum::response::Response;
use bytes::Bytes;
use futures::StreamExt;
use futures::future::{AbortHandle, Abortable, BoxFuture};
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use serde::{Deserialize, Serialize};
use stagedex_core::{Error, Result, memory};
use stagedex_query::QueryEngine;
use tokio::sync::{mpsc, oneshot};
use tokio::time::Sleep;

use super::NodeClient;
use super::node_client::make_refusal_retryable;
use super::websocket::{Endpoint, accept_socket, relay_client_messages};
use crate::http::ApiResult;

pub(super) const PEER_PATH: &str = internal_path!("peer");
/// New requests use a new connection if the old one has answered nothing for this long. After a
/// partition, TCP may wait for minutes before it retransmits.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(2);
/// The largest request, and the largest response or chunk of one.
pub(super) const MAX_CONTENT_BYTES: usize = 1 << 20;
/// The connection closes if its peer reads no chunk of an announced response for this long.
const CHUNK_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Serialize, Deserialize)]
enum RequestMessage {
    Start(u64, Bytes),
    /// Asks for the next chunk of an announced response.
    Continue(u64),
    Cancel(u64),
}

#[derive(Serialize, Deserialize)]
enum ResponseBody {
    Content(Bytes),
    /// The length of the content.
    Announcement(usize),
}

type ResponseMessage = (u64, ResponseBody);
type Reply = oneshot::Sender<Result<ResponseBody>>;

pub(super) async fn accept_peer(
    State(engine): State<QueryEngine>,
    upgrade: Result<WebSocketUpgrade, WebSocketUpgradeRejection>,
) -> ApiResult<Response> {
    let upgrade = upgrade.map_err(Error::invalid_input)?;
    let server = Server {
        engine,
        responses: FuturesUnordered::new(),
        abort_handles: BTreeMap::new(),
        unread_contents: BTreeMap::new(),
        chunks: Vec::new(),
        chunk_timer: Box::pin(tokio::time::sleep(CHUNK_TIMEOUT)),
    };
    Ok(accept_socket(upgrade, server))
}

/// The receiving side of a connection. Dropping it cancels all running requests.
struct Server {
    engine: QueryEngine,
    responses: FuturesUnordered<Abortable<BoxFuture<'static, (u64, Bytes)>>>,
    abort_handles: BTreeMap<u64, AbortHandle>,
    /// The remainder of each announced response.
    unread_contents: BTreeMap<u64, Bytes>,
    chunks: Vec<ResponseMessage>,
    chunk_timer: Pin<Box<Sleep>>,
}

impl Server {
    fn keep_content(&mut self, id: u64, content: Bytes) {
        self.unread_contents.insert(id, content);
        let deadline = tokio::time::Instant::now() + CHUNK_TIMEOUT;
        self.chunk_timer.as_mut().reset(deadline);
    }
}

impl Endpoint for Server {
    type Sent = ResponseMessage;
    type Received = RequestMessage;

    fn receive_message(&mut self, message: RequestMessage) {
        match message {
            RequestMessage::Start(id, request) => {
                let (engine, (handle, registration)) =
                    (self.engine.clone(), AbortHandle::new_pair());
                let response = async move { (id, engine.handle_peer_request(&request).await) };
                self.responses
                    .push(Abortable::new(Box::pin(response), registration));
                self.abort_handles.insert(id, handle);
            }
            RequestMessage::Continue(id) => {
                if let Some(mut content) = self.unread_contents.remove(&id) {
                    let chunk = content.split_to(content.len().min(MAX_CONTENT_BYTES));
                    self.chunks.push((id, ResponseBody::Content(chunk)));
                    if !content.is_empty() {
                        self.keep_content(id, content);
                    }
                }
            }
            RequestMessage::Cancel(id) => {
                self.unread_contents.remove(&id);
                self.abort_handles.remove(&id).inspect(AbortHandle::abort);
            }
        }
    }

    fn poll_messages(
        &mut self,
        context: &mut Context<'_>,
        queue: &mut VecDeque<ResponseMessage>,
    ) -> Poll<()> {
        while let Poll::Ready(Some(response)) = self.responses.poll_next_unpin(context) {
            if let Ok((id, response)) = response {
                self.abort_handles.remove(&id);
                if response.len() <= MAX_CONTENT_BYTES {
                    queue.push_back((id, ResponseBody::Content(response)));
                } else {
                    queue.push_back((id, ResponseBody::Announcement(response.len())));
                    self.keep_content(id, self.engine.memory().track_buffer(response));
                }
            }
        }
        queue.extend(self.chunks.drain(..));
        if self.unread_contents.is_empty() {
            return Poll::Pending;
        }
        self.chunk_timer.as_mut().poll(context)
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

impl PendingRequest {
    async fn send_message(&self, url: &str, message: RequestMessage) -> Result<ResponseBody> {
        let (reply, response) = oneshot::channel();
        drop(self.socket.commands.send((message, Some(reply))));
        let create_error = |_| Error::unavailable(format!("the connection to node {url} closed"));
        let body = response.await.map_err(create_error)??;
        if let ResponseBody::Content(content) = &body {
            memory::adopt_bytes(content.len() as u64);
        }
        Ok(body)
    }

    async fn read_chunks(&self, url: &str, id: u64, length: usize) -> Result<Bytes> {
        let mut content = memory::try_allocate(length)?;
        while content.len() < length {
            match self.send_message(url, RequestMessage::Continue(id)).await? {
                ResponseBody::Content(chunk) => content.extend_from_slice(&chunk),
                ResponseBody::Announcement(_) => {
                    return Err(Error::internal(format!(
                        "node {url} announced a response twice"
                    )));
                }
            }
        }
        Ok(content.into())
    }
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
        let response = match pending
            .send_message(url, RequestMessage::Start(id, request))
            .await?
        {
            ResponseBody::Content(content) => content,
            ResponseBody::Announcement(length) => pending.read_chunks(url, id, length).await?,
        };
        pending.id = None;
        Ok(response)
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
        let endpoint = Requester {
            commands: receiver,
            replies: BTreeMap::new(),
            wait_start_time: wait_start_time.clone(),
        };
        tokio::spawn(run_socket(client, owned_url, endpoint));
        let socket = PeerSocket {
            commands,
            wait_start_time,
        };
        sockets.insert(url.into(), socket.clone());
        socket
    }
}

/// The state of the task behind a [`PeerSocket`].
struct Requester {
    commands: mpsc::UnboundedReceiver<(RequestMessage, Option<Reply>)>,
    replies: BTreeMap<u64, Reply>,
    wait_start_time: Arc<Mutex<Option<Instant>>>,
}

impl Endpoint for Requester {
    type Sent = RequestMessage;
    type Received = ResponseMessage;

    fn receive_message(&mut self, (id, response): ResponseMessage) {
        *self.wait_start_time.lock() = None;
        drop(
            self.replies
                .remove(&id)
                .map(|reply| reply.send(Ok(response))),
        );
    }

    fn poll_messages(
        &mut self,
        context: &mut Context<'_>,
        queue: &mut VecDeque<RequestMessage>,
    ) -> Poll<()> {
        while let Some((message, reply)) = std::task::ready!(self.commands.poll_recv(context)) {
            let (RequestMessage::Start(id, _)
            | RequestMessage::Continue(id)
            | RequestMessage::Cancel(id)) = message;
            match reply {
                Some(reply) => self.replies.insert(id, reply),
                None => self.replies.remove(&id),
            };
            queue.push_back(message);
        }
        Poll::Ready(())
    }
}

async fn run_socket(client: NodeClient, url: String, mut endpoint: Requester) {
    let mut queue = VecDeque::new();
    let stream = tokio::select! {
        biased;
        () = poll_fn(|context| endpoint.poll_messages(context, &mut queue)) => return,
        stream = client.open_websocket(&url, PEER_PATH) => stream,
    };
    match stream.map_err(make_refusal_retryable) {
        Ok(stream) => relay_client_messages(stream, endpoint, queue).await,
        Err(error) => {
            for reply in endpoint.replies.into_values() {
                drop(reply.send(Err(error.clone())));
            }
        }
    }
}
