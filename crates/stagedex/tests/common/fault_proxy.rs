//! A loopback HTTP proxy whose link and requests can fail. It passes WebSockets through.

use std::net::Ipv4Addr;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, LazyLock};
use std::time::Instant;

use anyhow::Result;
use axum::body::{Body, to_bytes};
use hyper::body::Incoming;
use hyper::client::conn::http1::{SendRequest, handshake};
use hyper::service::service_fn;
use hyper::{Request, Response, StatusCode};
use hyper_util::rt::TokioIo;
use stagedex::local_cluster::ProcessInfo;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::{Mutex, watch};
use tokio_util::sync::{CancellationToken, DropGuard};

use super::fault_rules::{Fault, FaultRules, ProxiedRequest};

const BUFFER_BYTES: usize = 128 << 10;

/// Proxies keep running while a test blocks its own runtime, as dropping a cluster does.
static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    let mut builder = Builder::new_multi_thread();
    builder.worker_threads(4).enable_all().build().unwrap()
});

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LinkState {
    Open,
    /// Closes every connection, and each new one.
    Cut,
    /// Accepts connections, and delivers no byte in either direction until the state changes.
    BlackHole,
}

/// Dropping it closes its listener and connections.
pub struct FaultProxy {
    url: String,
    link: Arc<Link>,
    _shutdown: DropGuard,
}

struct Link {
    process: ProcessInfo,
    server_address: String,
    rules: FaultRules,
    state: watch::Sender<LinkState>,
    disruption_count: AtomicU64,
}

impl FaultProxy {
    /// Forwards to `server_url`, and logs each request as one of `process`.
    pub fn start(process: &ProcessInfo, server_url: &str, rules: FaultRules) -> Self {
        let listener = std::net::TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
        listener.set_nonblocking(true).unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let link = Arc::new(Link {
            process: process.clone(),
            server_address: server_url.strip_prefix("http://").unwrap().to_owned(),
            rules,
            state: watch::Sender::new(LinkState::Open),
            disruption_count: AtomicU64::new(0),
        });
        let shutdown = CancellationToken::new();
        let accept = link.clone().accept_connections(listener, shutdown.clone());
        RUNTIME.spawn(shutdown.clone().run_until_cancelled_owned(accept));
        Self {
            url,
            link,
            _shutdown: shutdown.drop_guard(),
        }
    }

    pub fn get_url(&self) -> &str {
        &self.url
    }

    pub fn set_link_state(&self, state: LinkState) {
        self.link.state.send_replace(state);
    }

    /// Returns how often the link has closed a connection or stalled a transfer.
    pub fn get_disruption_count(&self) -> u64 {
        self.link.disruption_count.load(Relaxed)
    }
}

impl Link {
    async fn accept_connections(
        self: Arc<Self>,
        listener: std::net::TcpListener,
        shutdown: CancellationToken,
    ) {
        let listener = TcpListener::from_std(listener).unwrap();
        loop {
            let (socket, _) = listener.accept().await.unwrap();
            let serve = self.clone().serve_connection(socket);
            tokio::spawn(shutdown.clone().run_until_cancelled_owned(serve));
        }
    }

    /// Bytes cross the link before they are parsed, so its faults also apply to WebSockets.
    async fn serve_connection(self: Arc<Self>, mut socket: TcpStream) -> Result<()> {
        socket.set_nodelay(true)?;
        let (link_end, http_end) = tokio::io::duplex(BUFFER_BYTES);
        let (link, connection) = (self.clone(), Arc::new(Mutex::new(None)));
        // A separate task outlives the connection, as a request in a real network does.
        let service = service_fn(move |request| {
            let task = tokio::spawn(link.clone().serve_request(connection.clone(), request));
            async { task.await? }
        });
        let server = hyper::server::conn::http1::Builder::new();
        let server = server.serve_connection(TokioIo::new(http_end), service);
        tokio::spawn(server.with_upgrades());

        let (socket_reader, socket_writer) = socket.split();
        let (link_reader, link_writer) = tokio::io::split(link_end);
        let mut state = self.state.subscribe();
        tokio::select! { biased;
            _ = state.wait_for(|state| *state == LinkState::Cut) => {
                self.disruption_count.fetch_add(1, Relaxed);
                Ok(())
            }
            result = self.copy_bytes(socket_reader, link_writer) => result,
            result = self.copy_bytes(link_reader, socket_writer) => result,
        }
    }

    async fn copy_bytes(
        &self,
        mut reader: impl AsyncRead + Unpin,
        mut writer: impl AsyncWrite + Unpin,
    ) -> Result<()> {
        let mut state = self.state.subscribe();
        let mut buffer = Vec::with_capacity(BUFFER_BYTES);
        loop {
            buffer.clear();
            reader.read_buf(&mut buffer).await?;
            if *state.borrow() == LinkState::BlackHole {
                self.disruption_count.fetch_add(1, Relaxed);
                state.wait_for(|state| *state == LinkState::Open).await?;
            }
            if buffer.is_empty() {
                return Ok(());
            }
            writer.write_all(&buffer).await?;
        }
    }

    async fn serve_request(
        self: Arc<Self>,
        connection: Arc<Mutex<Option<SendRequest<Body>>>>,
        mut request: Request<Incoming>,
    ) -> Result<Response<Body>> {
        let client_upgrade = hyper::upgrade::on(&mut request);
        let (head, body) = request.into_parts();
        let body = to_bytes(Body::new(body), usize::MAX).await?;
        let range = head.headers.get(hyper::header::RANGE);
        let (id, fault) = self.rules.admit_request(ProxiedRequest {
            id: 0,
            role: self.process.role,
            process_index: self.process.index,
            method: head.method.clone(),
            target: head.uri.to_string(),
            body: body.clone(),
            body_length: body.len(),
            range: range.map(|it| String::from_utf8_lossy(it.as_bytes()).into()),
            fault: None,
            arrival_time: Instant::now(),
            status: None,
        });
        match &fault {
            Some((Fault::Throttle, _)) => return create_response(StatusCode::SERVICE_UNAVAILABLE),
            Some((Fault::Deny, _)) => return create_response(StatusCode::FORBIDDEN),
            Some((Fault::HoldRequest, release)) => release.cancelled().await,
            _ => {}
        }

        // The `Host` header stays that of the proxy, because the request's signature covers it.
        let request = Request::from_parts(head, Body::from(body));
        let mut connection = connection.lock().await;
        let mut sender = self.prepare_connection(connection.take()).await?;
        let mut response = sender.send_request(request).await?;
        *connection = Some(sender);
        self.rules.record_status(id, response.status());
        match &fault {
            Some((Fault::FailAfterApplying, _)) => {
                return create_response(StatusCode::INTERNAL_SERVER_ERROR);
            }
            Some((Fault::HoldResponse, release)) => release.cancelled().await,
            _ => {}
        }

        if response.status() == StatusCode::SWITCHING_PROTOCOLS {
            let server_upgrade = hyper::upgrade::on(&mut response);
            tokio::spawn(async move {
                let mut client = TokioIo::new(client_upgrade.await?);
                let mut server = TokioIo::new(server_upgrade.await?);
                anyhow::Ok(tokio::io::copy_bidirectional(&mut client, &mut server).await?)
            });
        }
        Ok(response.map(Body::new))
    }

    /// Returns `previous` if it is still open, and otherwise a new connection to the server.
    async fn prepare_connection(
        &self,
        previous: Option<SendRequest<Body>>,
    ) -> Result<SendRequest<Body>> {
        if let Some(mut sender) = previous
            && sender.ready().await.is_ok()
        {
            return Ok(sender);
        }
        let socket = TcpStream::connect(&self.server_address).await?;
        socket.set_nodelay(true)?;
        let (sender, connection) = handshake(TokioIo::new(socket)).await?;
        tokio::spawn(connection.with_upgrades());
        Ok(sender)
    }
}

fn create_response(status: StatusCode) -> Result<Response<Body>> {
    Ok(Response::builder().status(status).body(Body::empty())?)
}
