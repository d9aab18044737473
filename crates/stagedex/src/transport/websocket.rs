//! Carries the typed messages of an [`Endpoint`] over a WebSocket.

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
use stagedex_core::{Error, Result, codec};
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

/// The library's buffers never shrink, so a larger message is split. A frame of exactly this size is
/// not the last of its message.
const MAX_FRAME_BYTES: usize = 64 * 1024;

pub(super) fn create_client_configuration() -> WebSocketConfig {
    WebSocketConfig::default()
        .read_buffer_size(READ_BUFFER_BYTES)
        .max_message_size(Some(MAX_FRAME_BYTES))
        .max_frame_size(Some(MAX_FRAME_BYTES))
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
        .max_message_size(MAX_FRAME_BYTES)
        .max_frame_size(MAX_FRAME_BYTES);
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

/// Returns the message that `payload` completes. `received` holds the earlier frames of that message.
fn decode_frame<T: DeserializeOwned>(
    mut payload: Bytes,
    received: &mut Vec<u8>,
) -> Result<Option<T>> {
    let is_last = payload.len() < MAX_FRAME_BYTES;
    if !is_last || !received.is_empty() {
        if received.len() + payload.len() > MAX_MESSAGE_BYTES {
            let message = format!("a message has more than {MAX_MESSAGE_BYTES} bytes");
            return Err(Error::invalid_input(message));
        }
        received.extend_from_slice(&payload);
        if !is_last {
            return Ok(None);
        }
        payload = std::mem::take(received).into();
    }
    codec::decode(&strip_checksum(&payload)?).map(Some)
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
    let (mut needs_flush, mut received, mut unsent) = (false, Vec::new(), None::<Bytes>);
    let relay = |context: &mut Context<'_>| {
        while let Poll::Ready(frame) = socket.poll_next_unpin(context) {
            let Some(Ok(frame)) = frame else {
                return Poll::Ready(());
            };
            let Some(payload) = get_payload(frame) else {
                continue;
            };
            match decode_frame(payload, &mut received) {
                Ok(Some(message)) => endpoint.receive_message(message),
                Ok(None) => {}
                Err(error) => {
                    tracing::warn!(%error, "closing a connection");
                    return Poll::Ready(());
                }
            }
        }
        let status = endpoint.poll_messages(context, &mut queue);
        // Queued messages share one write.
        let write = poll_fn(|context| {
            while unsent.is_some() || !queue.is_empty() {
                ready!(socket.poll_ready_unpin(context))?;
                let encode_next = || Some(append_checksum(codec::encode(&queue.pop_front()?)));
                let mut payload = unsent.take().or_else(encode_next).unwrap_or_default();
                if payload.len() >= MAX_FRAME_BYTES {
                    unsent = Some(payload.split_off(MAX_FRAME_BYTES));
                }
                socket.start_send_unpin(create_frame(payload))?;
                needs_flush = true;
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

#[cfg(test)]
mod tests {
    use tokio::sync::mpsc::unbounded_channel;
    use tokio_tungstenite::tungstenite::protocol::Role;

    use super::*;

    #[tokio::test]
    async fn messages_around_multiples_of_the_frame_size_arrive_whole() {
        let start_relay = async |stream, role| {
            let configuration = Some(create_client_configuration());
            let socket = WebSocketStream::from_raw_socket(stream, role, configuration).await;
            let ((sender, received), (sent, receiver)) = (unbounded_channel(), unbounded_channel());
            let endpoint = ChannelEndpoint::<Bytes, Bytes>::new(Connection { sender, receiver });
            tokio::spawn(relay_client_messages(socket, endpoint, VecDeque::new()));
            (sent, received)
        };
        let (left, right) = tokio::io::duplex(10_000);
        let (sender, _unused_receiver) = start_relay(left, Role::Client).await;
        let (_unused_sender, mut receiver) = start_relay(right, Role::Server).await;
        let ends = [16, MAX_FRAME_BYTES, 3 * MAX_FRAME_BYTES];
        let lengths = ends.into_iter().flat_map(|end| end - 16..end);
        let messages =
            lengths.map(|length| Bytes::from_iter((0..length).map(|it| (it % 251) as u8)));
        messages.clone().for_each(|it| sender.send(it).unwrap());
        for expected in messages {
            assert!(receiver.recv().await == Some(expected));
        }
    }
}
