//! The connection between a worker and the leader: one WebSocket message for each protocol message.

use std::collections::VecDeque;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use async_trait::async_trait;
use axum::Router;
use axum::extract::ws::rejection::WebSocketUpgradeRejection;
use axum::extract::{State, WebSocketUpgrade};
use axum::response::Response;
use axum::routing::get;
use stagedex_build::{Connection, ConnectionToLeader, Coordinator, LeaderConnector};
use stagedex_core::{Error, Result};
use stagedex_storage::Store;

use super::NodeClient;
use super::identity::InstanceVerifier;
use super::websocket::{ChannelEndpoint, accept_socket, relay_client_messages};
use crate::Secret;
use crate::http::{ApiResult, Trust};

const WORKER_PATH: &str = internal_path!("worker");
const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);

pub(crate) fn create_worker_routes(coordinator: Coordinator) -> Router {
    let router = Router::new().route(WORKER_PATH, get(accept_worker));
    router.with_state(coordinator)
}

async fn accept_worker(
    State(coordinator): State<Coordinator>,
    upgrade: Result<WebSocketUpgrade, WebSocketUpgradeRejection>,
) -> ApiResult<Response> {
    let upgrade = upgrade.map_err(Error::invalid_input)?;
    let (leader_end, socket_end) = Connection::create_pair();
    coordinator.attach_worker(leader_end)?;
    Ok(accept_socket(upgrade, ChannelEndpoint::new(socket_end)))
}

/// Connects a worker to the leader.
pub struct WebSocketConnector {
    verifier: InstanceVerifier,
    cluster_key: Option<Secret>,
    authority_path: Option<PathBuf>,
    connection_count: Arc<AtomicUsize>,
}

impl WebSocketConnector {
    pub fn new(
        store: &Store,
        cluster_key: Option<Secret>,
        authority_path: Option<PathBuf>,
    ) -> Result<Self> {
        // A wrong file is reported at start-up.
        Trust::load(authority_path.as_deref(), false)?;
        Ok(Self {
            verifier: InstanceVerifier::new(store),
            cluster_key,
            authority_path,
            connection_count: Arc::default(),
        })
    }

    pub fn count_connections(&self) -> usize {
        self.connection_count.load(Relaxed)
    }

    /// With `--tls-ca`, the cluster key must not travel over a plain connection.
    fn check_scheme(&self, leader_url: &str) -> Result<()> {
        if is_https(leader_url) || self.authority_path.is_none() {
            return Ok(());
        }
        let message = format!("--tls-ca is set, but the leader is at {leader_url}");
        Err(Error::invalid_input(message))
    }
}

fn is_https(url: &str) -> bool {
    url.starts_with("https:")
}

#[async_trait]
impl LeaderConnector for WebSocketConnector {
    async fn connect(&self, url: &str) -> Result<ConnectionToLeader> {
        self.check_scheme(url)
            .inspect_err(|error| tracing::error!("{error}"))?;
        let trust = Trust::load(self.authority_path.as_deref(), is_https(url))?;
        let client =
            NodeClient::with_verifier(self.verifier.clone(), self.cluster_key.clone(), &trust)?;
        let connect =
            tokio::time::timeout(CONNECT_TIMEOUT, client.open_websocket(url, WORKER_PATH));
        let create_timeout_error =
            |_| Error::unavailable(format!("{url} did not answer in {CONNECT_TIMEOUT:?}"));
        let socket = connect
            .await
            .map_err(create_timeout_error)?
            .inspect_err(|error| {
                if !error.is_retryable() {
                    tracing::error!("{error}");
                }
            })?;
        tracing::info!(leader = url, "connected to the leader");

        let (worker_end, socket_end) = Connection::create_pair();
        let connection_count = self.connection_count.clone();
        connection_count.fetch_add(1, Relaxed);
        tokio::spawn(async move {
            relay_client_messages(socket, ChannelEndpoint::new(socket_end), VecDeque::new()).await;
            connection_count.fetch_sub(1, Relaxed);
        });
        Ok(worker_end)
    }
}
