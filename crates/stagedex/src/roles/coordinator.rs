//! `stagedex coordinator`.

use std::net::SocketAddr;
use std::sync::Arc;

use anyhow::Result;
use bytesize::ByteSize;
use stagedex_build::{Coordinator, CoordinatorOptions};
use stagedex_core::Error;
use stagedex_storage::{Store, StoreCounters};
use stagedex_tier::{DEFAULT_TIER_DIRECTORY, Peers, TierPublisher};
use stagedex_worker::{Executor, ExecutorOptions, IndexPlanner, ParquetImportPlanner};

use super::args::{ApiArgs, ImportArgs, SettingsArgs, StoreArgs, parse_address};
use super::leader_metrics::LeaderCollector;
use super::retry_during_outage;
use crate::estimate::encode_measurements;
use crate::http::{Monitor, RoleMetric, Server};
use crate::query_log::QueryLog;
use crate::routes::{ApiNode, QueryService};
use crate::system;
use crate::transport::{
    QueryForwarder, TierTransport, create_leader_routes, create_worker_routes, create_write_routes,
    delete_abandoned_challenges, protect_routes,
};

/// What the leader spends on `auto_index` while no worker responds.
const FALLBACK_OPTIONS: ExecutorOptions = ExecutorOptions {
    thread_count: 2,
    memory_limit_bytes: 1 << 30,
};

#[derive(Debug, clap::Args)]
pub(crate) struct CoordinatorArgs {
    /// The address of the HTTP API, which workers also use
    #[arg(long, value_name = "HOST:PORT", default_value = "127.0.0.1:7701", value_parser = parse_address)]
    listen: SocketAddr,
    /// The smallest ranged read that uses the store efficiently; builds are planned around it
    #[arg(long, value_name = "SIZE", default_value = "4MiB")]
    min_read_size: ByteSize,
    #[command(flatten)]
    api: ApiArgs,
    #[command(flatten)]
    store: StoreArgs,
    #[command(flatten)]
    settings: SettingsArgs,
    #[command(flatten)]
    import: ImportArgs,
}

pub(crate) async fn run(args: CoordinatorArgs) -> Result<()> {
    let shutdown = system::listen_for_shutdown()?;
    args.api.keys.check_listener(args.listen)?;
    let settings = args.settings.to_settings()?;
    let open = async {
        let store = args.store.open_store().await?;
        retry_during_outage(|| store.probe_conditional_writes()).await?;
        retry_during_outage(|| store.probe_updates_of_missing_keys()).await?;
        store.confirm_access();
        anyhow::Ok(store)
    };
    let Some(store) = shutdown.run_until_cancelled(open).await.transpose()? else {
        return Ok(());
    };

    let (listener, url) = args.api.bind_listener(args.listen)?;
    let client = args
        .api
        .create_node_client(&store, &args.api.load_trust()?)?;
    let import_planner =
        ParquetImportPlanner::new(args.import.import_prefixes, &args.store.to_options().url)?;
    let transport = Arc::new(TierTransport::new(client.clone()));
    let peers = Peers::follow_tier(&store, DEFAULT_TIER_DIRECTORY, transport);
    peers.set_settings(settings);
    let tier_peers = peers.clone();
    let fallback_executor = Executor::new(store.clone(), FALLBACK_OPTIONS)?;
    let options = CoordinatorOptions {
        import_planner: Some(Arc::new(import_planner)),
        fallback_executor: Some(Arc::new(fallback_executor)),
        min_read_bytes: args.min_read_size.as_u64(),
        publisher: Arc::new(TierPublisher(peers.clone())),
        encode_measurements: Arc::new(move |build| {
            encode_measurements(build, tier_peers.count_live_nodes())
        }),
        ..CoordinatorOptions::new(url, settings, Arc::new(IndexPlanner))
    };
    let coordinator = Coordinator::start(store.clone(), options)?;
    let queries = QueryService::Remote(QueryForwarder::new(peers.clone(), client.clone()));
    let monitor = CoordinatorMonitor {
        store: store.clone(),
        coordinator: coordinator.clone(),
    };
    let mut server = Server::new(args.api.keys, Arc::new(monitor));
    let query_log = Arc::new(QueryLog::new(args.api.slow_query_time.into()));
    server.set_query_log(query_log);
    let registry = server.registry_mut();
    registry.register_collector(Box::new(LeaderCollector(coordinator.clone())));
    let node = ApiNode::new(
        store.clone(),
        client,
        queries,
        Default::default(),
        args.api.max_body_size.as_u64(),
    );
    let internal_routes = create_leader_routes(coordinator.clone(), peers)
        .merge(create_worker_routes(coordinator.clone()))
        .merge(create_write_routes(
            coordinator.clone(),
            node.writer().clone(),
        ));
    let internal_routes = protect_routes(internal_routes, &store);
    tokio::spawn(delete_abandoned_challenges(store.clone()));
    let routes = node.into_router(registry).merge(internal_routes);
    // The lease is released at once, so that requests in flight can finish at the next leader.
    let release_lease = async {
        shutdown.cancelled().await;
        coordinator.stop().await;
    };
    tokio::join!(
        server.serve(listener, routes, shutdown.clone()),
        release_lease
    );
    Ok(())
}

struct CoordinatorMonitor {
    store: Store,
    coordinator: Coordinator,
}

impl Monitor for CoordinatorMonitor {
    fn check_readiness(&self) -> stagedex_core::Result<()> {
        let leader_url = self.coordinator.get_leader_url();
        leader_url
            .map(drop)
            .ok_or_else(|| Error::unavailable("no leader is known"))
    }

    fn get_store_counters(&self) -> StoreCounters {
        self.store.get_counters()
    }

    fn list_gauges(&self) -> Vec<RoleMetric> {
        let is_leader = self.coordinator.get_epoch().is_some();
        let workers = self.coordinator.list_workers().unwrap_or_default();
        let task_count = workers.iter().map(|worker| worker.tasks.len() as u64).sum();
        vec![
            ("leader", "1 if this coordinator leads", is_leader.into()),
            ("workers", "Connected workers", workers.len() as u64),
            ("leased_tasks", "Attempts that workers hold", task_count),
        ]
    }
}
