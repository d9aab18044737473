//! The entry points of a query node.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use stagedex_core::{Error, ErrorKind, Result, codec};
use stagedex_storage::Store;
use stagedex_table::ReadTarget;

use crate::context::Context;
use crate::idle_state::free_idle_state;
use crate::node::Node;
use crate::verify::verify_version;
use crate::versions::ResolvedVersion;
use crate::{
    ArrowQueryResponse, CacheStatistics, QueryEngineOptions, QueryRequest, QueryResponse,
    TableDescription, VerifyRequest, VerifyResponse, describe_manifest,
};

const RESOLVE_TIMEOUT: Duration = Duration::from_secs(30);
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(2);

/// Answers queries. Clones share caches and threads.
#[derive(Clone)]
pub struct QueryEngine {
    node: Arc<Node>,
}

impl QueryEngine {
    /// Opens the cache and, with `options.cluster`, joins the query tier. Background tasks run on
    /// the current Tokio runtime until the last clone is dropped.
    pub async fn start(store: Store, options: QueryEngineOptions) -> Result<Self> {
        let node = Arc::new(Node::new(store, options)?);
        node.join_cluster().await?;
        node.environment()
            .spawn(Box::pin(free_idle_state(Arc::downgrade(&node))));
        Ok(Self { node })
    }

    /// Runs `request` on one version of `table`. Dropping the future stops the work.
    pub async fn query(&self, table: &str, request: QueryRequest) -> Result<QueryResponse> {
        self.run_on_version(table, request, |context, request, staleness| {
            Box::pin(context.run_query(request, staleness))
        })
        .await
    }

    /// Like [`Self::query`], with the rows as an Arrow IPC stream.
    pub async fn query_as_arrow(
        &self,
        table: &str,
        request: QueryRequest,
    ) -> Result<ArrowQueryResponse> {
        self.run_on_version(table, request, |context, request, staleness| {
            Box::pin(context.run_arrow_query(request, staleness))
        })
        .await
    }

    async fn run_on_version<T: Send + 'static>(
        &self,
        table: &str,
        request: QueryRequest,
        run_query: for<'a> fn(
            &'a Context<'a>,
            &'a QueryRequest,
            Duration,
        ) -> BoxFuture<'a, Result<T>>,
    ) -> Result<T> {
        request.validate()?;
        let environment = self.node.environment();
        let (arrival_time, timeout) = (environment.now(), request.get_timeout());
        let ResolvedVersion {
            version,
            lease,
            latest_time,
        } = self
            .node
            .select_version(table, &request, arrival_time)
            .await?;
        let (node, staleness) = (self.node.clone(), arrival_time.saturating_sub(latest_time));
        let is_exact = request.version.is_some();
        let work = self
            .node
            .query_lane
            .run_async(move |cancellation| async move {
                let context = Context::new(&node, &version, &cancellation)?;
                run_query(&context, &request, staleness).await
            });
        let remaining_time = (arrival_time + timeout).saturating_sub(environment.now());
        let result = environment
            .timeout(remaining_time, lease.protect(work))
            .await;
        // The node was paused or cut off past its pin. A repeat reads a version that is retained.
        if let Some(Err(error)) = &result
            && error.kind == ErrorKind::Expired
            && !is_exact
        {
            return Err(Error::unavailable(format!("{error} during the query")));
        }
        result.unwrap_or_else(|| {
            let timeout_ms = timeout.as_millis();
            Err(Error::unavailable(format!(
                "the query exceeded timeout_ms = {timeout_ms}"
            )))
        })
    }

    /// Reads every file of a version from the store, checks its checksums, and checks that each
    /// index holds each live row of the fragments that it covers exactly once.
    pub async fn verify(&self, table: &str, request: VerifyRequest) -> Result<VerifyResponse> {
        let ResolvedVersion { version, lease, .. } =
            self.resolve_version(table, request.version).await?;
        let number = version.record.id.number;
        let mut errors = Vec::new();
        let work = async {
            match lease.verify_manifest().await {
                Err(Error {
                    kind: ErrorKind::DamagedFile { .. },
                    message,
                }) => errors.push(message),
                result => result?,
            }
            errors.extend(verify_version(&self.node, &version).await?);
            Ok(())
        };
        lease.protect(work).await?;
        if !errors.is_empty() {
            // Files are missing for a good reason if the version expired while the node was paused.
            self.resolve_version(table, Some(number)).await?;
        }
        Ok(VerifyResponse {
            ok: errors.is_empty(),
            version: number,
            errors,
        })
    }

    /// Describes `version` of `table`, or its latest version.
    pub async fn describe_table(
        &self,
        table: &str,
        version: Option<u64>,
    ) -> Result<TableDescription> {
        let resolved = self.resolve_version(table, version).await?;
        Ok(describe_manifest(table, &resolved.version.manifest))
    }

    /// Answers what a [`crate::PeerTransport`] sent. Errors are encoded in the response.
    pub async fn handle_peer_request(&self, request: Bytes) -> Bytes {
        codec::encode(&self.node.handle_peer_request(&request).await)
    }

    pub fn get_cache_statistics(&self) -> CacheStatistics {
        let mut statistics = self.node.cache.get_statistics();
        statistics.memory_bytes += self.node.version_cache.get_statistics().memory_bytes;
        statistics
    }

    /// Makes the next query of `table` wait for the store, as after a create or a drop.
    pub fn invalidate_table(&self, table: &str) {
        self.node.reader.invalidate_table(table);
        self.node.versions.remove_table(table);
    }

    /// Leaves the query tier. The engine still answers the requests that reach it.
    pub async fn shut_down(&self) {
        let result = self
            .node
            .environment()
            .timeout(SHUTDOWN_TIMEOUT, self.node.leave_cluster())
            .await;
        if result != Some(Ok(())) {
            tracing::warn!(
                ?result,
                "cannot leave the query tier; its other nodes remove this one"
            );
        }
    }

    async fn resolve_version(&self, table: &str, version: Option<u64>) -> Result<ResolvedVersion> {
        let target = version.map_or(ReadTarget::Strong, ReadTarget::Exact);
        self.node
            .resolve_version(table, target, RESOLVE_TIMEOUT)
            .await
    }
}
