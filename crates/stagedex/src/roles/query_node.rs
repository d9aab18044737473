//! `stagedex query-node`.

use std::net::SocketAddr;
use std::num::NonZero;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use bytesize::ByteSize;
use stagedex_query::{ClusterOptions, QueryEngine, QueryEngineOptions};
use stagedex_storage::{Store, StoreCounters};

use super::args::{ApiArgs, StoreArgs, parse_address};
use super::retry_during_outage;
use crate::http::{Gauge, Monitor, Server};
use crate::routes::{Node, QueryService};
use crate::system;
use crate::transport::create_query_tier_routes;

/// If the store does not answer in this time, the node's membership times out instead.
const DEREGISTRATION_TIMEOUT: Duration = Duration::from_secs(2);
/// For threads, connections and responses.
const RESERVED_MEMORY_BYTES: u64 = 2 << 30;

#[derive(Debug, clap::Args)]
pub(crate) struct QueryNodeArgs {
    /// The address of the HTTP API
    #[arg(long, value_name = "HOST:PORT", default_value = "127.0.0.1:7700", value_parser = parse_address)]
    listen: SocketAddr,
    /// The number of queries that compute at once [default: the number of cores]
    #[arg(long, value_name = "N")]
    threads: Option<NonZero<usize>>,
    /// A directory for a disk cache, which survives restarts [default: memory only]
    #[arg(long, value_name = "DIR")]
    cache_dir: Option<PathBuf>,
    /// The most data that the node caches [default: half of the memory]
    #[arg(long, value_name = "SIZE")]
    cache_size: Option<ByteSize>,
    /// Evaluate every filter anew, to benchmark without that cache
    #[arg(long)]
    no_filter_cache: bool,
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

    /// Returns the most that the cache holds in memory on a machine of `memory_bytes`. Misses may
    /// hold a quarter more, and a disk cache needs the kernel's page cache.
    fn get_memory_limit_bytes(&self, memory_bytes: u64) -> u64 {
        let large_limit_bytes = (memory_bytes / 4 * 3).saturating_sub(RESERVED_MEMORY_BYTES);
        match self.cache_dir {
            Some(_) => memory_bytes / 2,
            None => large_limit_bytes.max(memory_bytes / 2),
        }
    }
}

pub(crate) async fn run(args: QueryNodeArgs) -> Result<()> {
    let shutdown = system::listen_for_shutdown()?;
    args.api.keys.check_listener(args.listen)?;
    let client = args.api.create_node_client()?;
    let start = async {
        let store = args.store.open_store().await?;
        let (listener, advertised_url) = args.api.bind_listener(args.listen)?;
        let memory_bytes = system::get_memory_bytes();
        let options = QueryEngineOptions {
            thread_count: args.get_thread_count(),
            cache_size_bytes: (args.cache_size).map_or(memory_bytes / 2, |size| size.as_u64()),
            memory_limit_bytes: args.get_memory_limit_bytes(memory_bytes),
            cache_directory: args.cache_dir.clone(),
            caches_filters: !args.no_filter_cache,
            cluster: Some(ClusterOptions {
                advertised_url,
                transport: Arc::new(client.clone()),
            }),
            ..QueryEngineOptions::default()
        };
        let engine =
            retry_during_outage(|| QueryEngine::start(store.clone(), options.clone())).await?;
        anyhow::Ok((store, listener, engine))
    };
    let Some((store, listener, engine)) = shutdown.run_until_cancelled(start).await.transpose()?
    else {
        return Ok(());
    };

    let queries = QueryService::Local(engine.clone());
    let mut server = Server::new(
        args.api.keys,
        Arc::new(QueryNodeMonitor {
            store: store.clone(),
            engine: engine.clone(),
        }),
    );
    client.register_metrics(server.registry_mut());
    let routes = Node::new(store, client, queries, args.api.max_body_size.as_u64())
        .into_router(server.registry_mut())
        .merge(create_query_tier_routes(engine.clone()));
    let leave_tier = async {
        shutdown.cancelled().await;
        let _ = tokio::time::timeout(DEREGISTRATION_TIMEOUT, engine.shut_down()).await;
    };
    tokio::join!(server.serve(listener, routes, shutdown.clone()), leave_tier);
    Ok(())
}

struct QueryNodeMonitor {
    store: Store,
    engine: QueryEngine,
}

impl Monitor for QueryNodeMonitor {
    /// A node stays ready while the store is unreachable, since it keeps serving from its cache.
    fn check_readiness(&self) -> stagedex_core::Result<()> {
        Ok(())
    }

    fn get_store_counters(&self) -> StoreCounters {
        self.store.get_counters()
    }

    fn list_gauges(&self) -> Vec<Gauge> {
        let cache = self.engine.get_cache_statistics();
        vec![
            (
                "cache_memory_bytes",
                "Data cached in memory",
                cache.memory_bytes,
            ),
            ("cache_disk_bytes", "Data cached on disk", cache.disk_bytes),
        ]
    }
}
