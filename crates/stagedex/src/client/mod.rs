//! An asynchronous client of the HTTP API, with failover and safe retries.

mod error;
mod file_part;
mod local_inputs;
mod operations;
mod request;

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use bytes::Bytes;
use reqwest::Url;
use reqwest::header::AUTHORIZATION;
use serde::de::DeserializeOwned;

pub use self::error::ClientError;
pub use self::file_part::FilePart;
pub use self::request::{Request, Rows};
use crate::Secret;
use crate::http::{Trust, create_http_client, parse_base_url};

pub type Result<T, E = ClientError> = std::result::Result<T, E>;

const DEFAULT_RETRY_TIMEOUT: Duration = Duration::from_secs(60);
const MIN_RETRY_DELAY: Duration = Duration::from_millis(20);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);
/// During a request without a timeout, the node must answer liveness checks.
const LIVENESS_INTERVAL: Duration = Duration::from_secs(5);
const LIVENESS_TIMEOUT: Duration = Duration::from_secs(20);

/// A client of one cluster. Clones share connections.
///
/// A request that fails with a retryable error moves to the next URL. All attempts of a write carry
/// one idempotency key, so it takes effect once. Until the client has connected once, it gives up
/// as soon as every URL has refused the connection: that is a wrong address, not an outage.
#[derive(Clone)]
pub struct Client {
    endpoints: Arc<Endpoints>,
    http: reqwest::Client,
    api_key: Option<Secret>,
    idempotency_key: Option<String>,
    retry_timeout: Duration,
    request_timeout: Option<Duration>,
}

struct Endpoints {
    urls: Vec<Url>,
    preferred_index: AtomicUsize,
    has_connected: AtomicBool,
}

impl Client {
    /// `urls` are those of coordinators or query nodes, in order of preference.
    pub fn new(urls: impl IntoIterator<Item = impl AsRef<str>>) -> Result<Self> {
        Self::with_authority(urls, None)
    }

    /// Like [`Self::new`], but trusts the PEM certificates in `authority_path`, if given, instead
    /// of the system's. If any URL is `https://`, all must be.
    pub fn with_authority(
        urls: impl IntoIterator<Item = impl AsRef<str>>,
        authority_path: Option<&Path>,
    ) -> Result<Self> {
        let urls = urls.into_iter().map(|url| parse_base_url(url.as_ref()));
        let urls: Vec<_> = urls
            .collect::<Result<_, _>>()
            .map_err(|error| ClientError::InvalidRequest(error.message))?;
        if urls.is_empty() {
            let message = "a client needs at least 1 URL";
            return Err(ClientError::InvalidRequest(message.into()));
        }
        let uses_tls = urls.iter().any(|url| url.scheme() == "https");
        let http =
            Trust::load(authority_path, uses_tls).and_then(|trust| create_http_client(&trust));
        Ok(Self {
            http: http.map_err(|error| ClientError::InvalidRequest(error.message))?,
            endpoints: Arc::new(Endpoints {
                urls,
                preferred_index: AtomicUsize::new(0),
                has_connected: AtomicBool::new(false),
            }),
            api_key: None,
            idempotency_key: None,
            retry_timeout: DEFAULT_RETRY_TIMEOUT,
            request_timeout: None,
        })
    }

    #[must_use]
    pub fn with_api_key(self, api_key: Option<Secret>) -> Self {
        Self { api_key, ..self }
    }

    /// Returns a client for one write, which carries `key` instead of a random idempotency key.
    #[must_use]
    pub fn with_idempotency_key(mut self, key: String) -> Self {
        self.idempotency_key = Some(key);
        self
    }

    /// Once each URL has had an attempt, starts none later than `retry_timeout` after the first one
    /// failed. The default is 60 s; zero disables retries and failover.
    #[must_use]
    pub fn with_retry_timeout(mut self, retry_timeout: Duration) -> Self {
        self.retry_timeout = retry_timeout;
        self
    }

    /// Limits each attempt of every request, instead of the default for its route.
    #[must_use]
    pub fn with_request_timeout(mut self, request_timeout: Duration) -> Self {
        self.request_timeout = Some(request_timeout);
        self
    }

    pub fn get_urls(&self) -> &[Url] {
        &self.endpoints.urls
    }

    /// Whether a request of this client, or of a clone, may have reached a node.
    pub(crate) fn has_connected(&self) -> bool {
        self.endpoints.has_connected.load(Relaxed)
    }

    pub(crate) fn get_api_key(&self) -> Option<&Secret> {
        self.api_key.as_ref()
    }

    /// Sends `request`, with retries, and decodes the JSON response.
    pub async fn send<T: DeserializeOwned>(&self, request: Request) -> Result<T> {
        let body = self.send_raw(request).await?;
        serde_json::from_slice(&body).map_err(ClientError::InvalidResponse)
    }

    /// Sends `request`, with retries, and returns the body of the successful response.
    pub async fn send_raw(&self, request: Request) -> Result<Bytes> {
        let Endpoints {
            urls,
            preferred_index,
            has_connected,
        } = &*self.endpoints;
        let idempotency_key = request.is_write.then(|| {
            let key = request.idempotency_key.as_ref();
            let key = key.or(self.idempotency_key.as_ref()).cloned();
            key.unwrap_or_else(crate::api::generate_idempotency_key)
        });
        let retry_timeout = self.retry_timeout.min(request.max_retry_timeout);
        let mut first_failure_time = None;
        let mut delay = MIN_RETRY_DELAY;
        let mut url_index = preferred_index.load(Relaxed);
        let mut attempt_count = 0;
        let mut node_error = None;
        let mut has_pending_write = false;
        loop {
            let url = &urls[url_index];
            let result = self
                .send_once(url, &request, idempotency_key.as_deref())
                .await;
            if !result.as_ref().is_err_and(ClientError::is_connect_failure) {
                has_connected.store(true, Relaxed);
            }
            let error = match result {
                Err(error) if error.is_retryable() => error,
                Err(error) if has_pending_write && matches!(error.get_status(), Some(400..500)) => {
                    return Err(ClientError::UnknownOutcome(error.into()));
                }
                result => return result,
            };
            has_pending_write |=
                request.is_write && !error.is_connect_failure() && error.get_status() != Some(429);
            url_index = (url_index + 1) % urls.len();
            preferred_index.store(url_index, Relaxed);
            attempt_count += 1;
            let has_tried_all = attempt_count % urls.len() == 0;
            let elapsed = first_failure_time
                .get_or_insert_with(Instant::now)
                .elapsed();
            let is_exhausted = elapsed >= retry_timeout || !has_connected.load(Relaxed);
            if self.retry_timeout.is_zero() || (is_exhausted && attempt_count >= urls.len()) {
                // A read reports a node's answer to one of the last attempts, which names the cause.
                return Err(match node_error {
                    Some((attempt, node_error))
                        if error.get_code().is_none() && attempt_count - attempt < urls.len() =>
                    {
                        node_error
                    }
                    _ => error,
                });
            }
            tracing::debug!(%url, %error, "retrying a request");
            if !request.is_write && error.get_code().is_some() {
                node_error = Some((attempt_count, error));
            }
            if has_tried_all {
                tokio::time::sleep(delay.mul_f64(rand::random_range(0.5..1.0))).await;
                delay = (delay * 2).min(MAX_RETRY_DELAY);
            }
        }
    }

    async fn send_once(
        &self,
        base_url: &Url,
        request: &Request,
        idempotency_key: Option<&str>,
    ) -> Result<Bytes> {
        let mut builder = request.create_builder(&self.http, base_url).await?;
        if let Some(api_key) = &self.api_key {
            builder = builder.header(AUTHORIZATION, api_key.to_bearer_header());
        }
        if let Some(key) = idempotency_key {
            builder = builder.header(crate::api::IDEMPOTENCY_KEY_HEADER, key);
        }
        if let Some(timeout) = self.request_timeout.or(request.timeout) {
            return ClientError::read_response(builder.timeout(timeout).send().await?).await;
        }
        tokio::select! {
            result = async { ClientError::read_response(builder.send().await?).await } => result,
            error = self.wait_until_unresponsive(base_url) => Err(error),
        }
    }

    /// The kernel of a paused node keeps its connections open, so only a request shows the pause.
    async fn wait_until_unresponsive(&self, base_url: &Url) -> ClientError {
        let request = Request::get(&["healthz"]);
        let mut answer_time = Instant::now();
        loop {
            tokio::time::sleep(LIVENESS_INTERVAL).await;
            // A node that shuts down refuses new connections while it finishes its requests. With a
            // full accept queue, a connection times out before `LIVENESS_TIMEOUT`.
            if let Ok(builder) = request.create_builder(&self.http, base_url).await
                && let Err(error) = builder.timeout(LIVENESS_TIMEOUT).send().await
                && error.is_timeout()
            {
                if answer_time.elapsed() >= LIVENESS_TIMEOUT {
                    return ClientError::Unresponsive(error);
                }
            } else {
                answer_time = Instant::now();
            }
        }
    }
}
