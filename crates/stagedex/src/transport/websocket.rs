//! Carries the typed messages of an [`Endpoint`] over a WebSocket, one frame for each.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::task::{Context, Poll, ready};

use axum::extract::{WebSocketUpgrade, ws};
use axum::response::Response;
use bytes::Bytes;
use futures::future::BoxFuture;
use futures::{FutureExt, Sink, SinkExt, Stream, StreamExt};
use serde::Serialize;
use serde::de::DeserializeOwned;
use stagedex_build::Connection;
use stagedex_core::codec;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::task::coop::unconstrained;
use tokio_tungstenite::WebSocketStream;
use tokio_tungstenite::tungstenite::Message;
use tokio_tungstenite::tungstenite::protocol::WebSocketConfig;

use super::MAX_MESSAGE_BYTES;
use super::checksum::{append_checksum, strip_checksum};

/// Each read clears this buffer. The default of 128 KiB would also cost a leader over 1 GiB for
/// 10,000 workers.
const READ_BUFFER_BYTES: usize = 8 * 1024;

pub(super) fn create_client_configuration() -> WebSocketConfig {
    WebSocketConfig::default()
        .read_buffer_size(READ_BUFFER_BYTES)
        .max_message_size(Some(MAX_MESSAGE_BYTES))
        .max_frame_size(Some(MAX_MESSAGE_BYTES))
}

/// One side of a socket. It runs in the socket's task, so a message passes no further channel.
pub(super) trait Endpoint {
    type Sent: Serialize;
    type Received: DeserializeOwned;

    fn receive_message(&mut self, message: Self::Received);

    /// Moves the available messages to `queue`. It is ready when the socket should close.
    fn poll_messages(
        &mut self,
        context: &mut Context<'_>,
        queue: &mut VecDeque<Self::Sent>,
    ) -> Poll<()>;
}

/// Passes messages to and from another task.
pub(super) struct ChannelEndpoint<Received, Sent> {
    connection: Connection<Received, Sent>,
    /// Ends when that task has dropped its receiver.
    closed: BoxFuture<'static, ()>,
}

impl<Received: Send + 'static, Sent> ChannelEndpoint<Received, Sent> {
    pub fn new(connection: Connection<Received, Sent>) -> Self {
        let sender = connection.sender.clone();
        let closed = Box::pin(async move { sender.closed().await });
        Self { connection, closed }
    }
}

impl<Received: DeserializeOwned, Sent: Serialize> Endpoint for ChannelEndpoint<Received, Sent> {
    type Sent = Sent;
    type Received = Received;

    fn receive_message(&mut self, message: Received) {
        drop(self.connection.sender.send(message));
    }

    fn poll_messages(&mut self, context: &mut Context<'_>, queue: &mut VecDeque<Sent>) -> Poll<()> {
        while let Poll::Ready(message) = self.connection.receiver.poll_recv(context) {
            let Some(message) = message else {
                return Poll::Ready(());
            };
            queue.push_back(message);
        }
        self.closed.as_mut().poll(context)
    }
}

/// Returns the response that opens the socket, and then relays the messages of `endpoint`.
pub(super) fn accept_socket(
    upgrade: WebSocketUpgrade,
    endpoint: impl Endpoint<Sent: Send> + Send + 'static,
) -> Response {
    let upgrade = upgrade
        .read_buffer_size(READ_BUFFER_BYTES)
        .max_message_size(MAX_MESSAGE_BYTES)
        .max_frame_size(MAX_MESSAGE_BYTES);
    let get_payload = |message| match message {
        ws::Message::Binary(bytes) => Some(bytes),
        _ => None,
    };
    upgrade.on_upgrade(move |socket| {
        relay_messages(
            socket,
            endpoint,
            VecDeque::new(),
            get_payload,
            ws::Message::Binary,
        )
    })
}

/// It first sends the messages in `queue`.
pub(super) async fn relay_client_messages<E: Endpoint>(
    socket: WebSocketStream<impl AsyncRead + AsyncWrite + Unpin>,
    endpoint: E,
    queue: VecDeque<E::Sent>,
) {
    let get_payload = |message| match message {
        Message::Binary(bytes) => Some(bytes),
        _ => None,
    };
    relay_messages(socket, endpoint, queue, get_payload, Message::Binary).await;
}

/// Copies messages both ways until either side closes. A write to a paused peer blocks, but stops
/// neither reading nor `endpoint`, and does not keep the socket open.
async fn relay_messages<Frame, SocketError, E: Endpoint>(
    mut socket: impl Stream<Item = Result<Frame, SocketError>>
    + Sink<Frame, Error = SocketError>
    + Unpin,
    mut endpoint: E,
    mut queue: VecDeque<E::Sent>,
    get_payload: fn(Frame) -> Option<Bytes>,
    create_frame: fn(Bytes) -> Frame,
) {
    let mut needs_flush = false;
    let relay = |context: &mut Context<'_>| {
        while let Poll::Ready(frame) = socket.poll_next_unpin(context) {
            let Some(Ok(frame)) = frame else {
                return Poll::Ready(());
            };
            match get_payload(frame).map(|bytes| codec::decode(&strip_checksum(&bytes)?)) {
                Some(Ok(message)) => endpoint.receive_message(message),
                Some(Err(error)) => {
                    tracing::warn!(%error, "closing a connection");
                    return Poll::Ready(());
                }
                None => {}
            }
        }
        let status = endpoint.poll_messages(context, &mut queue);
        // Queued messages share one write.
        let write = poll_fn(|context| {
            while let Some(message) = queue.front() {
                ready!(socket.poll_ready_unpin(context))?;
                socket.start_send_unpin(create_frame(append_checksum(codec::encode(message))))?;
                needs_flush = true;
                queue.pop_front();
            }
            if needs_flush {
                ready!(socket.poll_flush_unpin(context))?;
                needs_flush = false;
            }
            Poll::Ready(Ok::<_, SocketError>(()))
        });
        // The steps above may have used up the task's budget, which must not starve the write.
        match unconstrained(write).poll_unpin(context) {
            Poll::Ready(Err(_)) => Poll::Ready(()),
            _ => status,
        }
    };
    poll_fn(relay).await;
}
