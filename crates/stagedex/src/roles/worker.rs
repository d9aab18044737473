//! `stagedex worker`.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::num::NonZero;
use std::sync::Arc;

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use stagedex_build::Worker;
use stagedex_core::Error;
use stagedex_storage::{SourceBuckets, Store, StoreCounters};
use stagedex_worker::{Executor, ExecutorOptions, HeldFiles};

use super::args::{
    MonitoringArgs, StoreArgs, bind_advertised_listener, parse_address, parse_node_url,
};
use crate::http::{Gauge, Listener, Monitor, Server, TrustArgs};
use crate::system;
use crate::transport::{WebSocketConnector, create_held_file_routes};

#[derive(Debug, clap::Args)]
pub(crate) struct WorkerArgs {
    /// The number of tasks that compute at once [default: the number of cores]
    #[arg(long, value_name = "N")]
    threads: Option<NonZero<u16>>,
    /// The most memory that the worker uses [default: three quarters of the memory]
    #[arg(long, value_name = "SIZE")]
    memory_limit: Option<ByteSize>,
    // The direct shuffle saves a third or more of the store's bytes, and 11 to 19% of a build of
    // small tasks. It is off because a worker that is lost late reruns every partition task, and
    // because it needs an open port. Turn it on if the store is the limit and workers are seldom
    // lost. See `journal/direct-shuffle.md`.
    /// Keep intermediate files in memory instead of the store, and serve them to other workers here
    #[arg(long, value_name = "HOST:PORT", value_parser = parse_address)]
    shuffle_listen: Option<SocketAddr>,
    /// The URL at which other workers reach this one [default: from --shuffle-listen]
    #[arg(long, value_name = "URL", value_parser = parse_node_url, requires = "shuffle_listen")]
    shuffle_advertise: Option<String>,
    #[command(flatten)]
    monitoring: MonitoringArgs,
    #[command(flatten)]
    store: StoreArgs,
    #[command(flatten)]
    trust: TrustArgs,
}

impl WorkerArgs {
    pub fn get_thread_count(&self) -> usize {
        self.threads
            .map_or_else(system::get_core_count, |count| count.get().into())
    }

    /// Returns the listener of `--shuffle-listen` and the URL to advertise.
    fn bind_shuffle_listener(&self) -> Result<Option<(Listener, String)>> {
        let Some(address) = self.shuffle_listen else {
            return Ok(None);
        };
        self.monitoring.keys.check_listener(address)?;
        let identity = &self.monitoring.identity;
        ensure!(
            identity.is_enabled() || self.trust.tls_ca.is_none(),
            "--tls-ca with --shuffle-listen requires --tls-certificate"
        );
        bind_advertised_listener(address, self.shuffle_advertise.as_deref(), identity).map(Some)
    }
}

/// A shutdown signal drops the worker loop. That closes its connection, which returns its leases.
pub(crate) async fn run(args: WorkerArgs) -> Result<()> {
    let shutdown = system::listen_for_shutdown()?;
    args.monitoring.check_listener()?;
    let (shuffle_listener, holder_url) = args.bind_shuffle_listener()?.unzip();
    let work = async {
        let store = args.store.open_store().await?;
        let default_memory = || system::get_memory_bytes() / 4 * 3;
        let memory_limit_bytes = args
            .memory_limit
            .map_or_else(default_memory, |size| size.as_u64());
        let connector = Arc::new(WebSocketConnector::new(
            args.monitoring.keys.get_internal_key().cloned(),
            args.trust.tls_ca.clone(),
            holder_url.clone(),
        )?);
        let options = ExecutorOptions {
            thread_count: args.get_thread_count() as u32,
            memory_limit_bytes,
            holder_url,
            holder_transport: Some(connector.clone()),
        };
        let sources = SourceBuckets::new(args.store.to_options(), store.environment().clone());
        let executor = Arc::new(Executor::new(store.clone(), options)?.with_sources(sources));
        let monitor = Arc::new(WorkerMonitor {
            store: store.clone(),
            connector: connector.clone(),
            held_files: executor.get_held_files(),
        });
        args.monitoring.start_server(monitor.clone(), &shutdown)?;
        if let Some((listener, files)) = shuffle_listener.zip(executor.get_held_files()) {
            let server = Server::new(args.monitoring.keys.clone(), monitor);
            tokio::spawn(server.serve(listener, create_held_file_routes(files), shutdown.clone()));
        }
        let worker = Worker {
            store,
            connector,
            executor,
            host: system::get_host_name(),
            pid: std::process::id(),
        };
        match worker.run().await {}
    };
    shutdown.run_until_cancelled(work).await.unwrap_or(Ok(()))
}

struct WorkerMonitor {
    store: Store,
    connector: Arc<WebSocketConnector>,
    held_files: Option<Arc<HeldFiles>>,
}

impl Monitor for WorkerMonitor {
    fn check_readiness(&self) -> stagedex_core::Result<()> {
        match self.connector.count_connections() > 0 {
            true => Ok(()),
            false => Err(Error::unavailable(
                "the worker is not connected to a leader",
            )),
        }
    }

    fn get_store_counters(&self) -> StoreCounters {
        self.store.get_counters()
    }

    fn get_stage_counters(&self) -> BTreeMap<String, StoreCounters> {
        self.store.get_counters_by_label()
    }

    fn list_gauges(&self) -> Vec<Gauge> {
        let help = "Intermediate files that the worker keeps in memory";
        let sizes = self.held_files.iter().map(|files| files.get_size_bytes());
        sizes.map(|size| ("held_file_bytes", help, size)).collect()
    }
}
