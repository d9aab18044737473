//! Requests to the internal routes of other nodes.

use std::io;
use std::time::Duration;

use axum::body::Body;
use bytes::Bytes;
use futures::FutureExt;
use reqwest::header::{
    AUTHORIZATION, CONNECTION, CONTENT_TYPE, SEC_WEBSOCKET_KEY, SEC_WEBSOCKET_VERSION, UPGRADE,
};
use reqwest::{RequestBuilder, Response, StatusCode, Upgraded};
use stagedex_core::{Error, ErrorKind, RELEASE, Result, codec, memory};
use stagedex_storage::Store;
use tokio_tungstenite::WebSocketStream;
use tokio_tungstenite::tungstenite::handshake::client::generate_key;
use tokio_tungstenite::tungstenite::protocol::Role;

use super::MAX_MESSAGE_BYTES;
use super::checksum::{append_checksum, strip_checksum};
use super::heartbeat::{limit_silence, skip_heartbeats};
use super::identity::{CHALLENGE_PATH, INSTANCE_HEADER, INSTANCE_PATH, InstanceVerifier};
use super::websocket::create_client_configuration;
use crate::Secret;
use crate::client::ClientError;
use crate::http::{LimitedBody, Trust, create_http_client};

const LIVENESS_TIMEOUT: Duration = Duration::from_millis(250);

/// Reaches only processes that use the same store.
#[derive(Clone)]
pub struct NodeClient {
    http: reqwest::Client,
    cluster_key: Option<Secret>,
    verifier: InstanceVerifier,
}

impl NodeClient {
    pub fn new(store: &Store, cluster_key: Option<Secret>, trust: &Trust) -> Result<Self> {
        Self::with_verifier(InstanceVerifier::new(store), cluster_key, trust)
    }

    pub(super) fn with_verifier(
        verifier: InstanceVerifier,
        cluster_key: Option<Secret>,
        trust: &Trust,
    ) -> Result<Self> {
        Ok(Self {
            http: create_http_client(trust)?,
            cluster_key,
            verifier,
        })
    }

    /// Makes one attempt, without a timeout, and returns the response's body.
    pub async fn send_message(&self, url: &str, path: &str, message: Bytes) -> Result<Bytes> {
        let create_request = || self.create_post(url, path, message.clone());
        let exchange = async {
            let response = self.send_verified(url, create_request).await?;
            read_response(url, response).await
        };
        check_response(url, &exchange.await.map_err(make_refusal_retryable)?)
    }

    /// Makes one attempt, without a timeout. Fails with `Unauthorized` if the node has another key.
    pub(super) async fn open_websocket(
        &self,
        url: &str,
        path: &str,
    ) -> Result<WebSocketStream<Upgraded>> {
        let create_request = || {
            self.authorize_request(self.http.get(format!("{url}{path}")))
                .header(CONNECTION, "upgrade")
                .header(UPGRADE, "websocket")
                .header(SEC_WEBSOCKET_VERSION, "13")
                .header(SEC_WEBSOCKET_KEY, generate_key())
        };
        let response = self.send_verified(url, create_request).await?;
        let stream = match response.status() {
            StatusCode::SWITCHING_PROTOCOLS => response.upgrade().await.map_err(ClientError::from),
            status => Err(ClientError::UnexpectedStatus(status)),
        };
        let stream = stream.map_err(|error| convert_error(url, error))?;
        let configuration = Some(create_client_configuration());
        Ok(WebSocketStream::from_raw_socket(stream, Role::Client, configuration).await)
    }

    /// Addresses a request to the process at `url`, once that has shown that it uses the same store.
    async fn send_verified(
        &self,
        url: &str,
        create_request: impl Fn() -> RequestBuilder,
    ) -> Result<Response> {
        let send = |id: u64| send_request(url, create_request().header(INSTANCE_HEADER, id));
        if let Some(instance_id) = self.verifier.find_instance(url) {
            let response = send(instance_id).await?;
            // Otherwise another process has the address now, and the request had no effect.
            if response.status() != StatusCode::MISDIRECTED_REQUEST {
                return Ok(response);
            }
        }
        let instance_id = self.identify_instance(url).await?.ok_or_else(|| {
            Error::unavailable(format!(
                "node {url} belongs to a cluster with another --store"
            ))
        })?;
        send(instance_id).await
    }

    /// Returns the instance id of the process at `url`, if it uses the same store.
    async fn identify_instance(&self, url: &str) -> Result<Option<u64>> {
        let response =
            send_request(url, self.create_post(url, INSTANCE_PATH, Bytes::new())).await?;
        let instance_id = codec::decode::<u64>(&read_response(url, response).await?)
            .map_err(|_| Error::unavailable(format!("{url} is not a Stagedex node")))?;
        let send_challenge = |message| {
            let (request, url) = (
                self.create_post(url, CHALLENGE_PATH, message),
                url.to_owned(),
            );
            let exchange = async move {
                let request = request.header(INSTANCE_HEADER, instance_id);
                let response = read_response(&url, send_request(&url, request).await?).await?;
                decode_result(&url, &check_response(&url, &response)?)
            };
            exchange.boxed()
        };
        let verification = self
            .verifier
            .verify_instance(url, instance_id, send_challenge);
        Ok(verification.await?.then_some(instance_id))
    }

    fn create_post(&self, url: &str, path: &str, message: Bytes) -> RequestBuilder {
        self.authorize_request(self.http.post(format!("{url}{path}")))
            .header(CONTENT_TYPE, "application/octet-stream")
            .body(append_checksum(message))
    }

    fn authorize_request(&self, request: RequestBuilder) -> RequestBuilder {
        match &self.cluster_key {
            Some(key) => request.header(AUTHORIZATION, key.to_bearer_header()),
            None => request,
        }
    }

    /// Like [`Self::send_message`], for a route that answers with [`encode_result`].
    pub async fn call_route(&self, url: &str, path: &str, message: Bytes) -> Result<Bytes> {
        decode_result(url, &self.send_message(url, path, message).await?)
    }

    /// Like [`Self::call_route`], for a route that sends heartbeats.
    pub(super) async fn call_with_heartbeats(
        &self,
        url: &str,
        path: &str,
        message: Bytes,
    ) -> Result<Bytes> {
        let create_request = || self.create_post(url, path, message.clone());
        let exchange = async {
            let response = limit_silence(url, self.send_verified(url, create_request)).await??;
            if response.status().is_success() {
                skip_heartbeats(url, response).await
            } else {
                limit_silence(url, read_response(url, response)).await?
            }
        };
        let response = exchange.await.map_err(make_refusal_retryable)?;
        decode_result(url, &check_response(url, &response)?)
    }

    /// Whether nothing listens at `url`, or a process that is no node of this cluster.
    pub(super) async fn is_address_vacant(&self, url: &str) -> bool {
        let is_refusal = |cause: &(dyn std::error::Error + 'static)| {
            let cause = cause.downcast_ref::<io::Error>();
            cause.is_some_and(|cause| cause.kind() == io::ErrorKind::ConnectionRefused)
        };
        match self
            .create_post(url, INSTANCE_PATH, Bytes::new())
            .send()
            .await
        {
            Err(error) => anyhow::Chain::new(&error).any(is_refusal),
            Ok(response) if response.status() == StatusCode::NOT_FOUND => true,
            Ok(_) => matches!(self.identify_instance(url).await, Ok(None)),
        }
    }

    /// Tells a node that is busy with a slow request from one that is paused or cut off.
    pub async fn is_responsive(&self, url: &str) -> bool {
        let request = self.http.get(format!("{url}/healthz"));
        request.timeout(LIVENESS_TIMEOUT).send().await.is_ok()
    }
}

fn check_response(url: &str, response: &Bytes) -> Result<Bytes> {
    strip_checksum(response).map_err(|error| error.with_context(url))
}

pub(super) fn decode_result(url: &str, response: &[u8]) -> Result<Bytes> {
    // Another program may have the address of a node that has exited.
    codec::decode::<Result<Bytes>>(response)
        .map_err(|error| Error::unavailable(format!("{url} is not a Stagedex node: {error}")))?
}

async fn send_request(url: &str, request: RequestBuilder) -> Result<Response> {
    let response = request.send().await;
    response.map_err(|error| convert_error(url, error.into()))
}

/// Reserves the memory of the body before it arrives.
async fn read_response(url: &str, mut response: Response) -> Result<Bytes> {
    let convert = |error| convert_error(url, error);
    if !response.status().is_success() {
        return ClientError::read_response(response).await.map_err(convert);
    }
    let (length, mut body) = (response.content_length().unwrap_or(0), Vec::new());
    memory::try_grow(length)?;
    body.try_reserve_exact(length as usize)
        .map_err(Error::unavailable)?;
    while let Some(chunk) = response.chunk().await.map_err(|it| convert(it.into()))? {
        memory::adopt_bytes(chunk.len() as u64);
        body.extend_from_slice(&chunk);
    }
    Ok(body.into())
}

/// A node with another key may be of another cluster, at the address of a node that has exited. The
/// sender must then look for the new leader, or ask another query node.
pub(super) fn make_refusal_retryable(error: Error) -> Error {
    match error.kind {
        ErrorKind::Unauthorized => Error::unavailable(error.message),
        _ => error,
    }
}

fn convert_error(url: &str, error: ClientError) -> Error {
    match error.get_status() {
        Some(401 | 403) => {
            let message = format!("node {url} refused this node's --cluster-key");
            Error::new(ErrorKind::Unauthorized, message)
        }
        // Retryable, because a rolling upgrade ends the mismatch.
        Some(404) => {
            let version = protocol_version!();
            let message = format!(
                "node {url} does not serve protocol {version} of release {RELEASE} in the expected role"
            );
            Error::unavailable(message)
        }
        Some(413) => Error::new(ErrorKind::TooLarge, error),
        _ => Error::unavailable(format!("cannot reach node {url}: {error}")),
    }
}

pub(super) async fn read_message(body: Body) -> Result<Bytes> {
    let body = LimitedBody::new(body, MAX_MESSAGE_BYTES as u64)?;
    strip_checksum(&body.read_to_end().await?)
}

/// Encodes a response so that an error keeps its exact kind.
pub(super) fn encode_result(result: Result<Bytes>) -> Bytes {
    append_checksum(codec::encode(&result))
}

#[cfg(test)]
mod tests {
    use axum::Router;
    use axum::routing::post;

    use super::*;
    use crate::transport::protect_routes;

    #[tokio::test]
    async fn node_of_another_protocol_version_receives_no_message() {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let router = Router::new()
            .route(
                "/internal/v6/same",
                post(async || append_checksum("answer".into())),
            )
            .route("/internal/v1/other", post(async || "answer"))
            .route("/internal/0.2.0/other", post(async || "answer"));
        let store = Store::new_in_memory();
        let router = protect_routes(router, &store);
        tokio::spawn(async { axum::serve(listener, router).await });
        let client = NodeClient::new(&store, None, &Trust::load(None, false).unwrap()).unwrap();
        let send_message = |path| client.send_message(&url, path, Bytes::new());

        assert_eq!(
            send_message(internal_path!("same")).await.unwrap(),
            "answer"
        );
        let error = send_message(internal_path!("other")).await.unwrap_err();
        assert!(
            error.is_retryable() && error.message.contains("release"),
            "{error}"
        );
    }
}
