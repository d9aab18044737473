//! Carries the typed messages of a [`Connection`] over a WebSocket, one frame for each.

use axum::extract::{WebSocketUpgrade, ws};
use axum::response::Response;
use bytes::Bytes;
use futures::{Sink, SinkExt, Stream, StreamExt};
use serde::Serialize;
use serde::de::DeserializeOwned;
use stagedex_build::Connection;
use stagedex_core::codec;
use tokio::io::{AsyncRead, AsyncWrite};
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

/// Returns the response that opens the socket, and then relays the messages of `connection`.
pub(super) fn accept_socket(
    upgrade: WebSocketUpgrade,
    connection: Connection<impl DeserializeOwned + Send + 'static, impl Serialize + Send + 'static>,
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
        relay_messages(socket, connection, get_payload, ws::Message::Binary)
    })
}

pub(super) async fn relay_client_messages(
    socket: WebSocketStream<impl AsyncRead + AsyncWrite + Unpin>,
    connection: Connection<impl DeserializeOwned, impl Serialize>,
) {
    let get_payload = |message| match message {
        Message::Binary(bytes) => Some(bytes),
        _ => None,
    };
    relay_messages(socket, connection, get_payload, Message::Binary).await;
}

/// Copies messages both ways until either side closes. The directions are independent, so two
/// large messages that cross cannot block each other.
async fn relay_messages<Frame, SocketError, Incoming, Outgoing>(
    socket: impl Stream<Item = Result<Frame, SocketError>> + Sink<Frame>,
    connection: Connection<Incoming, Outgoing>,
    get_payload: fn(Frame) -> Option<Bytes>,
    create_frame: fn(Bytes) -> Frame,
) where
    Incoming: DeserializeOwned,
    Outgoing: Serialize,
{
    let Connection {
        sender,
        mut receiver,
    } = connection;
    let (mut sink, mut stream) = socket.split();
    let receive = async {
        while let Some(Ok(frame)) = stream.next().await {
            match get_payload(frame).map(|bytes| codec::decode(&strip_checksum(&bytes)?)) {
                Some(Ok(message)) => drop(sender.send(message)),
                Some(Err(error)) => return tracing::warn!(%error, "closing a connection"),
                None => {}
            }
        }
    };
    let send = async {
        // Queued messages share one write.
        let messages = futures::stream::poll_fn(|context| receiver.poll_recv(context));
        let mut frames =
            messages.map(|message| Ok(create_frame(append_checksum(codec::encode(&message)))));
        let _ = sink.send_all(&mut frames).await;
    };
    tokio::select! {
        () = receive => {}
        () = send => {}
        // A write to a paused peer blocks, and must not keep the socket open.
        () = sender.closed() => {}
    }
}
