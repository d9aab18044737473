//! Accepts connections, with or without TLS, and serves HTTP/1.1 on them.

use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use hyper::Request;
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use stagedex_file_store::{AnonymousConnections, ConnectionPermit, MAX_REQUEST_HEAD_BYTES};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::timeout;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::server::TlsStream;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// It also closes idle connections, so it exceeds the 90 s for which clients usually keep those.
const HEADER_TIMEOUT: Duration = Duration::from_secs(120);
/// The time that requests in flight get to finish after a shutdown signal.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(3);
/// Without this limit, a socket takes data only after a third of its buffer of megabytes has
/// drained, so a slow reader would count as stalled.
#[cfg(target_os = "linux")]
const MAX_UNSENT_BYTES: u32 = 128 << 10;

/// An extension of each request: whether its connection has TLS.
#[derive(Clone, Copy)]
pub(super) struct HasTls(pub bool);

pub(crate) struct Listener {
    pub socket: TcpListener,
    pub acceptor: Option<TlsAcceptor>,
}

impl Listener {
    /// Serves `router` until `shutdown` is cancelled and the requests in flight have finished.
    pub(super) async fn serve(mut self, router: Router, shutdown: CancellationToken) {
        let connections = TaskTracker::new();
        let anonymous_connections = Arc::new(AnonymousConnections::new(self.acceptor.is_some()));
        let idle_timeout = match self.acceptor {
            Some(_) => HANDSHAKE_TIMEOUT,
            None => HEADER_TIMEOUT,
        };
        // This `accept` waits and tries again after an error, such as a lack of descriptors.
        while let Some((stream, _)) = shutdown
            .run_until_cancelled(axum::serve::Listener::accept(&mut self.socket))
            .await
        {
            // It fails only for a connection that is already closed.
            let _ = stream.set_nodelay(true);
            #[cfg(target_os = "linux")]
            let _ = socket2::SockRef::from(&stream).set_tcp_notsent_lowat(MAX_UNSENT_BYTES);
            let (acceptor, router) = (self.acceptor.clone(), router.clone());
            // With its own token, a connection polls no lock that the others share.
            let shutdown = shutdown.child_token();
            let connection = anonymous_connections.admit_connection(&stream).await;
            let anonymous_connections = anonymous_connections.clone();
            connections.spawn(async move {
                let wait = connection.wait_for_data(&stream, idle_timeout);
                let Some(Some(permit)) = shutdown.run_until_cancelled(wait).await else {
                    return;
                };
                // The boxes keep the task of an unread connection small.
                let Some(acceptor) = acceptor else {
                    let serve = serve_connection(stream, router, permit, HasTls(false), shutdown);
                    return Box::pin(serve).await;
                };
                let accept = Box::pin(accept_tls(stream, acceptor, permit, &anonymous_connections));
                if let Some(Some((stream, permit))) = shutdown.run_until_cancelled(accept).await {
                    Box::pin(serve_connection(
                        stream,
                        router,
                        permit,
                        HasTls(true),
                        shutdown,
                    ))
                    .await;
                }
            });
        }
        drop(self.socket);
        connections.close();
        let _ = timeout(SHUTDOWN_TIMEOUT, connections.wait()).await;
    }
}

/// Completes the handshake, and waits for the first byte of a request. In between, the connection
/// gives up `permit`, because a client may open many connections before it uses any.
async fn accept_tls(
    socket: TcpStream,
    acceptor: TlsAcceptor,
    permit: Arc<ConnectionPermit>,
    connections: &AnonymousConnections,
) -> Option<(TlsStream<TcpStream>, Arc<ConnectionPermit>)> {
    let handshake = timeout(HANDSHAKE_TIMEOUT, acceptor.accept(socket));
    let stream = match permit.run_connection(handshake).await? {
        Ok(Ok(stream)) => stream,
        Ok(Err(error)) => {
            tracing::debug!(%error, "a TLS handshake failed");
            return None;
        }
        Err(_) => {
            tracing::debug!("a TLS handshake timed out");
            return None;
        }
    };
    let (socket, session) = stream.get_ref();
    // The request may have been read together with the end of the handshake.
    if !session.wants_read() {
        return Some((stream, permit));
    }
    let admission = connections.admit_idle_tls_connection(socket);
    let connection = permit.run_connection(admission).await?;
    drop(permit);
    let permit = connection.wait_for_data(socket, HEADER_TIMEOUT).await?;
    Some((stream, permit))
}

async fn serve_connection(
    stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    router: Router,
    permit: Arc<ConnectionPermit>,
    has_tls: HasTls,
    shutdown: CancellationToken,
) {
    let (router, request_permit) = (TowerToHyperService::new(router), permit.clone());
    let service = service_fn(move |mut request: Request<Incoming>| {
        request.extensions_mut().insert(request_permit.clone());
        request.extensions_mut().insert(has_tls);
        router.call(request)
    });
    let connection = http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(HEADER_TIMEOUT)
        .max_header_size(MAX_REQUEST_HEAD_BYTES)
        // This bounds the buffer of a refused body. One read may exceed it.
        .max_buf_size(MAX_REQUEST_HEAD_BYTES)
        .serve_connection(TokioIo::new(stream), service)
        .with_upgrades();
    let mut connection = std::pin::pin!(connection);
    let serve = async {
        if shutdown
            .run_until_cancelled(&mut connection)
            .await
            .is_none()
        {
            connection.as_mut().graceful_shutdown();
            // An error means that the client has gone, and there is no one to report it to.
            let _ = connection.await;
        }
    };
    permit.run_connection(serve).await;
}
