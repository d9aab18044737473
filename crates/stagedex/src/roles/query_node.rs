//! `stagedex query-node`.

use std::net::SocketAddr;
use std::num::NonZero;
use std::sync::Arc;

use anyhow::Result;
use stagedex_core::Error;
use stagedex_query::{QueryEngine, QueryEngineOptions};
use stagedex_storage::{Store, StoreCounters};
use stagedex_tier::{DEFAULT_TIER_DIRECTORY, Impairment};
use stagedex_writer::WriterOptions;
use tokio_util::sync::CancellationToken;

use super::args::{ApiArgs, StoreArgs, parse_address};
use super::query_memory::QueryMemoryArgs;
use super::{follow_settings, retry_during_outage};
use crate::http::{Monitor, RoleMetric, Server};
use crate::query_log::QueryLog;
use crate::routes::{ApiNode, QueryService};
use crate::system;
use crate::transport::{LeaderClient, TierTransport, create_query_tier_routes, protect_routes};

#[derive(Debug, clap::Args)]
pub(crate) struct QueryNodeArgs {
    /// The address of the HTTP API
    #[arg(long, value_name = "HOST:PORT", default_value = "127.0.0.1:7700", value_parser = parse_address)]
    listen: SocketAddr,
    /// The number of queries that compute at once [default: the number of cores]
    #[arg(long, value_name = "N")]
    threads: Option<NonZero<usize>>,
    /// The node's failure domain. A shard's replicas go to different zones, and a query stays in its own
    #[arg(long, value_name = "NAME")]
    zone: Option<String>,
    #[command(flatten)]
    memory: QueryMemoryArgs,
    #[command(flatten)]
    api: ApiArgs,
    #[command(flatten)]
    store: StoreArgs,
}

impl QueryNodeArgs {
    pub fn get_thread_count(&self) -> usize {
        self.threads
            .map_or_else(system::get_core_count, NonZero::get)
    }
}

pub(crate) async fn run(args: QueryNodeArgs) -> Result<()> {
    let shutdown = system::listen_for_shutdown()?;
    args.api.keys.check_listener(args.listen)?;
    let trust = args.api.load_trust()?;
    let memory = args.memory.plan_memory(system::get_memory_bytes());
    memory.select_page_size();
    let pool = memory.create_pool();
    memory.watch_resident_size(pool.clone());
    let write_bytes = memory.get_write_bytes();
    let start = async {
        let store = args.store.open_store().await?;
        let file_store = args.store.open_store().await?;
        let client = args.api.create_node_client(&store, &trust)?;
        let transport = Arc::new(TierTransport::new(client.clone()));
        let (listener, advertised_url) = args.api.bind_listener(args.listen)?;
        let address = listener.socket.local_addr()?;
        let options = QueryEngineOptions {
            has_loopback_url: address.ip().is_loopback()
                && advertised_url.ends_with(&format!("//{address}")),
            zone: args
                .zone
                .as_deref()
                .filter(|zone| !zone.is_empty())
                .map(Arc::from),
            thread_count: args.get_thread_count(),
            cache: memory.cache.clone(),
            file_store: Some(file_store.clone()),
            memory: pool.clone(),
            tier_directory: DEFAULT_TIER_DIRECTORY.into(),
            advertised_url,
            transport: transport.clone(),
        };
        let engine =
            retry_during_outage(|| QueryEngine::start(store.clone(), options.clone())).await?;
        store.confirm_access();
        file_store.confirm_access();
        anyhow::Ok((store, file_store, client, transport, listener, engine))
    };
    let Some((store, file_store, client, transport, listener, engine)) =
        shutdown.run_until_cancelled(start).await.transpose()?
    else {
        return Ok(());
    };

    tokio::spawn(follow_settings(store.clone(), engine.peers().clone()));
    let queries = QueryService::Local(engine.clone());
    let mut server = Server::new(
        args.api.keys,
        Arc::new(QueryNodeMonitor {
            store: store.clone(),
            file_store,
            engine: engine.clone(),
            memory_limit_bytes: memory.get_limit_bytes(),
        }),
    );
    let query_log = Arc::new(QueryLog::new(args.api.slow_query_time.into()));
    server.set_query_log(query_log.clone());
    transport.register_metrics(server.registry_mut());
    server.limit_body_memory(engine.memory(), memory.working_bytes);
    let writer = WriterOptions::for_memory(engine.memory(), write_bytes);
    // Writes may borrow a quarter of a cache that is half empty. Loads can fill the other quarter.
    let (spare_bytes, monitored_engine) = (memory.cache.memory_bytes / 4, engine.clone());
    let spare_writer = WriterOptions::for_memory(engine.memory(), spare_bytes);
    let has_spare_memory = move || {
        let used_bytes = monitored_engine.get_cache_statistics().memory_bytes;
        spare_bytes > write_bytes && used_bytes <= 2 * spare_bytes
    };
    let leader = LeaderClient::new(&store, client.clone());
    let internal_routes = create_query_tier_routes(engine.clone(), leader, query_log);
    let internal_routes = protect_routes(internal_routes, &store);
    let routes = ApiNode::new(
        store,
        client,
        queries,
        writer,
        args.api.max_body_size.as_u64(),
    )
    .with_spare_memory(spare_writer, has_spare_memory)
    .into_router(server.registry_mut())
    .merge(internal_routes);
    let has_left = CancellationToken::new();
    let leave_tier = async {
        shutdown.cancelled().await;
        engine.leave_tier().await;
        has_left.cancel();
    };
    tokio::join!(server.serve(listener, routes, has_left.clone()), leave_tier);
    Ok(())
}

struct QueryNodeMonitor {
    store: Store,
    file_store: Store,
    engine: QueryEngine,
    memory_limit_bytes: u64,
}

impl Monitor for QueryNodeMonitor {
    fn check_readiness(&self) -> stagedex_core::Result<()> {
        if self.engine.is_ready() {
            return Ok(());
        }
        let impairments = self.engine.list_impairments();
        if impairments.is_empty() {
            return Err(Error::unavailable(
                "the node is loading its shards, or leaving",
            ));
        }
        let names = Vec::from_iter(impairments.into_iter().map(Impairment::as_str));
        Err(Error::unavailable(format!(
            "the node is degraded: {}",
            names.join(", ")
        )))
    }

    fn get_store_counters(&self) -> StoreCounters {
        self.store.get_counters() + self.file_store.get_counters()
    }

    fn list_gauges(&self) -> Vec<RoleMetric> {
        let cache = self.engine.get_cache_statistics();
        vec![
            (
                "cache_memory_bytes",
                "Data cached in memory",
                cache.memory_bytes,
            ),
            (
                "query_node_ready",
                "1 if /readyz succeeds",
                self.check_readiness().is_ok().into(),
            ),
            (
                "query_node_degraded",
                "1 while this query node is degraded",
                u64::from(!self.engine.list_impairments().is_empty()),
            ),
            ("cache_disk_bytes", "Data cached on disk", cache.disk_bytes),
            (
                "memory_limit_bytes",
                "The limit of the process",
                self.memory_limit_bytes,
            ),
            (
                "memory_used_bytes",
                "What the process has allocated or reserved",
                self.engine.memory().get_statistics().used_bytes,
            ),
        ]
    }

    fn list_counters(&self) -> Vec<RoleMetric> {
        let cache = self.engine.get_cache_statistics();
        vec![
            (
                "cache_store_read_bytes",
                "File content that loads and queries read from the store",
                cache.store_read_bytes,
            ),
            (
                "cache_disk_read_bytes",
                "Content that queries read from --cache-dir",
                cache.disk_read_bytes,
            ),
            (
                "cache_damaged_disk_reads",
                "Reads of --cache-dir that failed their checksum",
                cache.damaged_disk_read_count,
            ),
            (
                "memory_refusals",
                "Times that a query, a load or a write could not get more memory",
                self.engine.memory().get_statistics().refusal_count,
            ),
        ]
    }
}
