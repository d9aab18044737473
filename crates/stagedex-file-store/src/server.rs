//! The HTTP server, with its options and counters.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use hyper::body::Incoming;
use hyper::header::{CONTENT_LENGTH, CONTENT_TYPE, HeaderMap};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Method, Request, StatusCode};
use hyper_util::rt::{TokioIo, TokioTimer};
use parking_lot::Mutex;
use s3s::auth::SimpleAuth;
use s3s::service::{S3Service, S3ServiceBuilder};
use s3s::{HttpError, HttpResponse, s3_error};
use serde::{Deserialize, Serialize};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;
use tracing::Dispatch;
use tracing::instrument::WithSubscriber;

use crate::anonymous::{
    AnonymousConnections, ConnectionPermit, MAX_REQUEST_HEAD_BYTES, has_scarce_descriptor,
};
use crate::api::{AccessCheck, Api};
use crate::bucket::Bucket;
use crate::multipart::Uploads;
use crate::send_window::SendWindow;
use crate::throttle::Throttle;
use crate::upload::discard_body;

/// Longer than clients keep an idle connection, so that they never reuse a closing one.
const CONNECTION_IDLE_TIMEOUT: Duration = Duration::from_secs(600);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);

/// It has no `Debug`, since it holds the secret key.
#[derive(Clone)]
pub struct FileStoreOptions {
    pub data_directory: PathBuf,
    pub access_key: String,
    pub secret_key: String,
    /// Free space that only small objects may use. The default is 64 MiB.
    pub reserved_bytes: u64,
    /// A multipart upload that is unused for this long is discarded. The default is 30 minutes.
    pub upload_idle_timeout: Duration,
    /// Added to every request. Zero by default; set it to measure how a workload would fare on a
    /// cloud store (`journal/file-store.md`).
    pub latency: Duration,
    /// Answers 503 above S3's rates for a prefix: 3,500 writes and 5,500 reads a second. Off by
    /// default, since it only slows clients; it has the same use as `latency`.
    pub throttle: bool,
    /// How many leading directories of a key form its prefix for `throttle`. The default is 2.
    pub throttle_prefix_depth: usize,
}

impl FileStoreOptions {
    pub fn new(
        data_directory: impl Into<PathBuf>,
        access_key: impl Into<String>,
        secret_key: impl Into<String>,
    ) -> Self {
        Self {
            data_directory: data_directory.into(),
            access_key: access_key.into(),
            secret_key: secret_key.into(),
            reserved_bytes: 64 << 20,
            upload_idle_timeout: Duration::from_secs(1800),
            latency: Duration::ZERO,
            throttle: false,
            throttle_prefix_depth: 2,
        }
    }
}

/// Totals since the store was opened.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileStoreCounters {
    pub request_count: u64,
    /// GET and HEAD requests, listings included. All others write or delete.
    pub read_request_count: u64,
    pub throttled_request_count: u64,
    /// The sizes of the objects and ranges in successful responses.
    pub read_bytes: u64,
    /// The sizes of the bodies of successful PUT requests.
    pub written_bytes: u64,
}

struct Shared {
    service: S3Service,
    bucket: Arc<Bucket>,
    uploads: Arc<Uploads>,
    send_window: Arc<SendWindow>,
    throttle: Option<Throttle>,
    options: FileStoreOptions,
    counters: Mutex<FileStoreCounters>,
}

/// An open data directory. It stays locked until the last clone is dropped.
#[derive(Clone)]
pub struct FileStore(Arc<Shared>);

impl FileStore {
    /// Locks and loads the data directory, which is created if need be. It blocks.
    pub fn open(options: FileStoreOptions) -> io::Result<Self> {
        if options.access_key.is_empty() || options.secret_key.is_empty() {
            let message = "the access key and the secret key must not be empty";
            return Err(io::Error::new(io::ErrorKind::InvalidInput, message));
        }
        let bucket = Bucket::open(&options.data_directory, options.reserved_bytes);
        let bucket = bucket.map_err(|error| {
            let path = options.data_directory.display();
            io::Error::new(
                error.kind(),
                format!("cannot open data directory {path}: {error}"),
            )
        })?;
        let (bucket, uploads) = (Arc::new(bucket), Arc::<Uploads>::default());
        let mut builder = S3ServiceBuilder::new(Api {
            bucket: bucket.clone(),
            uploads: uploads.clone(),
        });
        builder.set_auth(SimpleAuth::from_single(
            &options.access_key,
            &*options.secret_key,
        ));
        builder.set_access(AccessCheck);
        Ok(Self(Arc::new(Shared {
            service: builder.build(),
            bucket,
            uploads,
            send_window: SendWindow::new(),
            throttle: options
                .throttle
                .then(|| Throttle::new(options.throttle_prefix_depth)),
            options,
            counters: Mutex::default(),
        })))
    }

    /// Fails if the store refuses all writes until it is restarted.
    pub fn check_health(&self) -> io::Result<()> {
        self.0.bucket.directory.check_health()
    }

    pub fn get_counters(&self) -> FileStoreCounters {
        *self.0.counters.lock()
    }

    /// Serves until `shutdown` completes, then closes all connections; each write in progress is
    /// applied whole or not at all.
    pub async fn serve(
        &self,
        listener: TcpListener,
        shutdown: impl Future<Output = ()>,
    ) -> io::Result<()> {
        let idle_timeout = self.0.options.upload_idle_timeout;
        let mut expiry = tokio::time::interval(idle_timeout / 10 + Duration::from_millis(1));
        let mut connections = JoinSet::new();
        let anonymous_connections = AnonymousConnections::new(false);
        let mut shutdown = std::pin::pin!(shutdown);
        loop {
            tokio::select! {
                () = &mut shutdown => break,
                _ = expiry.tick() => self.0.uploads.remove_idle(idle_timeout),
                Some(_) = connections.join_next() => {}
                accepted = listener.accept() => match accepted {
                    Ok((socket, _)) => {
                        let connection = anonymous_connections.admit_connection(&socket).await;
                        let server = self.clone();
                        connections.spawn(async move {
                            let wait = connection.wait_for_data(&socket, CONNECTION_IDLE_TIMEOUT);
                            if let Some(permit) = wait.await {
                                // The box keeps the task of an unread connection small.
                                Box::pin(server.serve_connection(socket, permit)).await;
                            }
                        });
                    }
                    Err(error) => {
                        tracing::warn!(%error, "cannot accept a connection");
                        tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                    }
                },
            }
        }
        connections.shutdown().await;
        Ok(())
    }

    async fn serve_connection(self, mut socket: TcpStream, permit: Arc<ConnectionPermit>) {
        // This fails only on a connection that is already closed.
        _ = socket.set_nodelay(true);
        let windowed_connection = self.0.send_window.add_connection(&socket);
        let service = service_fn(|mut request: Request<Incoming>| {
            if let Some(connection) = &windowed_connection {
                request.extensions_mut().insert(connection.clone());
            }
            request.extensions_mut().insert(permit.clone());
            self.handle_request(request)
        });
        let connection = http1::Builder::new()
            // Otherwise idle connections could hold the descriptors that requests need for files.
            .keep_alive(!has_scarce_descriptor(&socket))
            .timer(TokioTimer::new())
            .header_read_timeout(CONNECTION_IDLE_TIMEOUT)
            .max_header_size(MAX_REQUEST_HEAD_BYTES)
            .serve_connection(TokioIo::new(&mut socket), service);
        let serve = async {
            if let Err(error) = connection.await {
                tracing::debug!(%error, "a connection ended");
            }
        };
        permit.run_connection(serve).await;
    }

    async fn handle_request(&self, request: Request<Incoming>) -> Result<HttpResponse, HttpError> {
        let shared = &*self.0;
        if !shared.options.latency.is_zero() {
            tokio::time::sleep(shared.options.latency).await;
        }
        let request = request.map(s3s::Body::from);
        let (method, uri) = (request.method().clone(), request.uri().clone());
        let request_length = get_content_length(request.headers());
        let is_read = matches!(method, Method::GET | Method::HEAD);
        let key = uri.path().splitn(3, '/').nth(2).unwrap_or_default();
        let is_throttled = shared
            .throttle
            .as_ref()
            .is_some_and(|throttle| !throttle.try_admit(key, !is_read, Instant::now()));
        let response = if is_throttled {
            discard_body(request.into_body().into()).await;
            let response = s3_error!(SlowDown).to_http_response();
            response.map_err(|error| HttpError::new(error.into()))?
        } else if is_form_upload(&request) {
            // `s3s` would collect the whole file in memory before it checks the signature.
            let error = s3_error!(NotImplemented, "form uploads are not supported");
            let response = error.to_http_response();
            response.map_err(|error| HttpError::new(error.into()))?
        } else {
            // `s3s` logs every 304, 404 and 412 as an error.
            let response = shared.service.call(request);
            response.with_subscriber(Dispatch::none()).await?
        };

        let status = response.status();
        if matches!(
            status,
            StatusCode::INTERNAL_SERVER_ERROR | StatusCode::INSUFFICIENT_STORAGE
        ) {
            let body = response.body().bytes().unwrap_or_default();
            tracing::error!(%method, path = uri.path(), ?body, "a request failed");
        }
        let mut counters = shared.counters.lock();
        counters.request_count += 1;
        counters.read_request_count += u64::from(is_read);
        counters.throttled_request_count += u64::from(is_throttled);
        match (method, status.is_success()) {
            (Method::GET, true) => counters.read_bytes += get_content_length(response.headers()),
            (Method::PUT, true) => counters.written_bytes += request_length,
            _ => {}
        }
        Ok(response)
    }
}

fn is_form_upload<B>(request: &Request<B>) -> bool {
    let mut media_types = request.headers().get_all(CONTENT_TYPE).iter();
    request.method() == Method::POST
        && media_types.any(|value| {
            let media_type = value.as_bytes().trim_ascii_start().to_ascii_lowercase();
            media_type.starts_with(b"multipart/form-data")
        })
}

fn get_content_length(headers: &HeaderMap) -> u64 {
    let value = headers.get(CONTENT_LENGTH);
    value
        .and_then(|value| value.to_str().ok()?.parse().ok())
        .unwrap_or(0)
}
