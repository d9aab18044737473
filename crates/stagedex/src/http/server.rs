//! The HTTP server of every role: authentication, admission, metrics, probes and shutdown.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Instant;

use anyhow::Context;
use axum::extract::{MatchedPath, Path, Request, State};
use axum::http::header::CONTENT_TYPE;
use axum::middleware::{Next, from_fn_with_state};
use axum::response::{IntoResponse, Response};
use axum::{Json, RequestExt, Router};
use prometheus_client::registry::Registry;
use stagedex_core::memory::MemoryPool;
use stagedex_core::{Error, Result};
use stagedex_file_store::ConnectionPermit;
use stagedex_storage::StoreCounters;
use tokio::net::{TcpListener, TcpSocket};
use tokio_util::sync::CancellationToken;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::admission::RequestLimits;
use super::auth::Access;
use super::listener::HasTls;
use super::metrics::{self, Metrics};
use super::request_id::{REQUEST_ID, REQUEST_ID_HEADER, choose_request_id};
use super::{ApiError, ApiResult, Keys, LimitedBody, Listener};
use crate::api::ProcessUsage;
use crate::query_log::QueryLog;

pub(super) const QUERY_ROUTE: &str = "/v1/tables/{table}/query";

/// A whole fleet connects to a new leader at once.
const LISTEN_BACKLOG: u32 = 4096;

/// The name, description and value of a role's own metric.
pub(crate) type RoleMetric = (&'static str, &'static str, u64);

/// The state that a role reports through its probes and metrics.
pub(crate) trait Monitor: Send + Sync + 'static {
    fn check_readiness(&self) -> Result<()>;

    fn get_store_counters(&self) -> StoreCounters;

    fn get_stage_counters(&self) -> BTreeMap<String, StoreCounters> {
        BTreeMap::new()
    }

    fn list_gauges(&self) -> Vec<RoleMetric> {
        Vec::new()
    }

    fn list_counters(&self) -> Vec<RoleMetric> {
        Vec::new()
    }
}

pub(crate) fn bind_listener(address: SocketAddr) -> anyhow::Result<TcpListener> {
    let bind = || {
        let socket = match address {
            SocketAddr::V4(_) => TcpSocket::new_v4()?,
            SocketAddr::V6(_) => TcpSocket::new_v6()?,
        };
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        socket.listen(LISTEN_BACKLOG)
    };
    bind().with_context(|| format!("cannot listen on {address}"))
}

pub(crate) struct Server {
    keys: Keys,
    admission: RequestLimits,
    monitor: Arc<dyn Monitor>,
    metrics: Metrics,
    query_log: Option<Arc<QueryLog>>,
}

impl Server {
    pub fn new(keys: Keys, monitor: Arc<dyn Monitor>) -> Self {
        Self {
            keys,
            admission: RequestLimits::default(),
            metrics: Metrics::new(monitor.clone()),
            monitor,
            query_log: None,
        }
    }

    /// A role that serves [`QUERY_ROUTE`] must call this.
    pub fn set_query_log(&mut self, query_log: Arc<QueryLog>) {
        self.query_log = Some(query_log);
    }

    /// Keeps clients from holding more than a part of `working_bytes` in JSON bodies and unread
    /// responses. `memory` frees the responses of stalled clients before it refuses a job.
    pub fn limit_body_memory(&mut self, memory: &MemoryPool, working_bytes: u64) {
        self.admission = RequestLimits::new(working_bytes / 32, working_bytes / 4);
        let responses = self.admission.responses.clone();
        memory.add_reclaimer(move |_| responses.abort_stalled_transfers());
    }

    /// Where a role adds its own metrics.
    pub fn registry_mut(&mut self) -> &mut Registry {
        &mut self.metrics.registry
    }

    /// The routes that every process has.
    pub fn create_monitoring_routes() -> OpenApiRouter<Arc<Self>> {
        OpenApiRouter::new()
            .routes(routes!(check_liveness))
            .routes(routes!(check_readiness))
            .routes(routes!(get_metrics))
            .routes(routes!(get_usage))
    }

    /// Serves `routes` and the monitoring routes until `shutdown` is cancelled.
    pub async fn serve(self, listener: Listener, routes: Router, shutdown: CancellationToken) {
        let server = Arc::new(self);
        let router = Router::from(Self::create_monitoring_routes())
            .with_state(server.clone())
            .merge(routes)
            .fallback(reject_route)
            .method_not_allowed_fallback(reject_route)
            .layer(from_fn_with_state(server, handle_request))
            .with_state(());
        listener.serve(router, shutdown).await;
    }
}

/// The only middleware. It wraps the whole router, so a new route cannot miss it.
async fn handle_request(
    State(server): State<Arc<Server>>,
    mut request: Request,
    next: Next,
) -> Response {
    let start_time = Instant::now();
    let (method, request_id) = (
        request.method().clone(),
        choose_request_id(request.headers()),
    );
    let route = request.extensions().get::<MatchedPath>().cloned();
    let route = route.as_ref().map(MatchedPath::as_str);
    let mut query_record = None;
    if let (Some(query_log), Some(QUERY_ROUTE)) = (&server.query_log, route) {
        let table = request.extract_parts().await.map(|Path(table)| table);
        let record = query_log.start_query(request_id.clone(), table.unwrap_or_default());
        request.extensions_mut().insert(record.profile.clone());
        query_record = Some(record);
    }
    let response = admit_request(&server, route, request, next);
    let mut response = REQUEST_ID.scope(request_id.clone(), response).await;
    if let Some(record) = query_record {
        record.finish_query(response.extensions_mut().remove());
    }
    let (status, duration) = (response.status(), start_time.elapsed());
    server
        .metrics
        .record_request(&method, route, status, duration);
    ([(REQUEST_ID_HEADER, request_id)], response).into_response()
}

async fn admit_request(
    server: &Server,
    route: Option<&str>,
    mut request: Request,
    next: Next,
) -> Response {
    let required = Access::get_required(request.method(), route);
    let admission = async {
        let has_tls = request.extensions().get::<HasTls>().is_some_and(|it| it.0);
        server
            .keys
            .authorize(required, request.headers(), has_tls)?;
        if required > Access::Public
            && let Some(permit) = request.extensions().get::<Arc<ConnectionPermit>>()
        {
            permit.release_connection();
        }
        server.admission.admit(route, &mut request).await
    };
    match admission.await {
        Ok(None) => next.run(request).await,
        Ok(Some(permit)) => {
            let response = permit.admit_response(next.run(request).await).await;
            response.map_err(ApiError::from).into_response()
        }
        Err(error) => {
            LimitedBody::discard(request.into_body());
            ApiError::from(error).into_response()
        }
    }
}

async fn reject_route(request: Request) -> ApiError {
    let message = format!("no route for {} {}", request.method(), request.uri().path());
    LimitedBody::discard(request.into_body());
    Error::not_found(message).into()
}

/// Succeeds while the process is running.
#[utoipa::path(get, path = "/healthz", tag = "monitoring", security(()), responses((status = 200, description = "Running")))]
async fn check_liveness() -> &'static str {
    "ok\n"
}

/// Succeeds if the process can do its job.
#[utoipa::path(get, path = "/readyz", tag = "monitoring", security(()), responses((status = 200, description = "Ready")))]
async fn check_readiness(State(server): State<Arc<Server>>) -> ApiResult<&'static str> {
    server.monitor.check_readiness()?;
    Ok("ok\n")
}

/// Returns the metrics of this process for Prometheus.
#[utoipa::path(get, path = "/metrics", tag = "monitoring", responses((status = 200, description = "OpenMetrics text")))]
async fn get_metrics(State(server): State<Arc<Server>>) -> impl IntoResponse {
    let content_type = "application/openmetrics-text; version=1.0.0; charset=utf-8";
    ([(CONTENT_TYPE, content_type)], server.metrics.encode())
}

/// Returns the CPU time, peak memory and store traffic of this process.
#[utoipa::path(get, path = "/metrics.json", tag = "monitoring", responses((status = 200, body = ProcessUsage)))]
async fn get_usage(State(server): State<Arc<Server>>) -> Json<ProcessUsage> {
    Json(metrics::get_usage(&*server.monitor))
}
