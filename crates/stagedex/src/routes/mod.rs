//! The public HTTP API. Coordinators and query nodes serve the same routes.

mod builds;
mod cluster;
mod creation_keys;
mod openapi;
mod parameters;
mod queries;
mod repair;
mod rows;
mod tables;
mod ui;
mod versions;

use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use prometheus_client::metrics::histogram::Histogram;
use prometheus_client::registry::Registry;
use stagedex_query::QueryEngine;
use stagedex_storage::Store;
use stagedex_table::{ReadTarget, TableReader, TransactionClient};
use stagedex_tier::Peers;
use stagedex_tier::TierPublisher;
use stagedex_writer::{Writer, WriterOptions};
use utoipa_axum::router::OpenApiRouter;

use crate::transport::{LeaderClient, NodeClient, QueryForwarder};

const REFRESH_TIMEOUT: Duration = Duration::from_millis(250);
const STALENESS_BUCKET_SECONDS: [f64; 8] = [0.25, 0.5, 1.0, 2.5, 10.0, 30.0, 100.0, 300.0];

/// Where a node runs queries. A coordinator forwards them, so that it holds no index data.
pub(crate) enum QueryService {
    Local(QueryEngine),
    Remote(QueryForwarder),
}

impl QueryService {
    fn peers(&self) -> &Arc<Peers> {
        match self {
            Self::Local(engine) => engine.peers(),
            Self::Remote(forwarder) => &forwarder.peers,
        }
    }
}

/// What the handlers of one node share.
pub(crate) struct ApiNode {
    store: Store,
    tables: TableReader,
    client: NodeClient,
    leader: Arc<LeaderClient>,
    transactions: TransactionClient,
    writer: Writer,
    queries: QueryService,
    max_body_bytes: u64,
    query_staleness: Histogram,
}

impl ApiNode {
    pub fn new(
        store: Store,
        client: NodeClient,
        queries: QueryService,
        writer_options: WriterOptions,
        max_body_bytes: u64,
    ) -> Self {
        let leader = Arc::new(LeaderClient::new(&store, client.clone()));
        let tables = match &queries {
            QueryService::Local(engine) => engine.reader().clone(),
            QueryService::Remote(_) => TableReader::new(store.clone()),
        };
        let writer = Writer::new(store.clone(), leader.clone(), writer_options)
            .with_loader(tables.loader().clone())
            .with_group_client(leader.clone())
            .with_segment_client(leader.clone())
            .with_publisher(Arc::new(TierPublisher(queries.peers().clone())));
        let transactions = TransactionClient::new(leader.clone(), store.environment().clone());
        tables.set_leader(transactions.clone());
        Self {
            tables,
            transactions,
            writer,
            store,
            client,
            leader,
            queries,
            max_body_bytes,
            query_staleness: Histogram::new(STALENESS_BUCKET_SECONDS),
        }
    }

    /// See [`Writer::with_spare_memory`].
    pub fn with_spare_memory(
        self,
        options: WriterOptions,
        has_spare_memory: impl Fn() -> bool + Send + Sync + 'static,
    ) -> Self {
        let writer = self.writer.with_spare_memory(options, has_spare_memory);
        Self { writer, ..self }
    }

    pub fn writer(&self) -> &Writer {
        &self.writer
    }

    pub fn into_router(self, registry: &mut Registry) -> Router {
        let help = "The staleness of the version that answered a query";
        registry.register(
            "query_staleness_seconds",
            help,
            self.query_staleness.clone(),
        );
        self.queries.peers().metrics().register_metrics(registry);
        let (router, document) = OpenApiRouter::new()
            .merge(tables::create_routes())
            .merge(repair::create_routes())
            .merge(rows::create_routes())
            .merge(builds::create_routes())
            .merge(queries::create_routes())
            .merge(cluster::create_routes())
            .split_for_parts();
        let router =
            parameters::refuse_undeclared_queries(router.with_state(Arc::new(self)), &document);
        router
            .merge(openapi::create_route(document))
            .merge(ui::create_routes())
    }

    /// Lets this node's next query see a commit that the node is about to acknowledge. The writer
    /// waits for the read, so that queries do not. It is a convenience, not a guarantee.
    async fn refresh_table(&self, table: &str) {
        if let QueryService::Local(_) = &self.queries {
            let read = self
                .tables
                .resolve_version(table, ReadTarget::Strong, REFRESH_TIMEOUT);
            let _ = read.await;
        }
    }
}

type NodeState = axum::extract::State<Arc<ApiNode>>;
type NodeRouter = OpenApiRouter<Arc<ApiNode>>;
