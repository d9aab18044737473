//! `stagedex worker`.

use std::collections::BTreeMap;
use std::num::NonZero;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use bytesize::ByteSize;
use stagedex_build::Worker;
use stagedex_core::Error;
use stagedex_storage::{SourceBuckets, Store, StoreCounters};
use stagedex_worker::{Executor, ExecutorOptions};

use super::args::{MonitoringArgs, StoreArgs};
use super::worker_health::start_health_monitor;
use crate::http::{Monitor, TrustArgs};
use crate::system;
use crate::transport::WebSocketConnector;

#[derive(Debug, clap::Args)]
pub(crate) struct WorkerArgs {
    /// The number of tasks that compute at once [default: the number of cores]
    #[arg(long, value_name = "N")]
    threads: Option<NonZero<u16>>,
    /// The most memory that the worker uses [default: three quarters of the memory]
    #[arg(long, value_name = "SIZE")]
    memory_limit: Option<ByteSize>,
    /// Lowers the worker's CPU priority, as `nice -n N` does, for a machine that also serves queries
    #[arg(long, value_name = "N", default_value_t = 0, value_parser = clap::value_parser!(u8).range(..=19))]
    pub niceness: u8,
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
}

/// A shutdown signal drops the worker loop. That closes its connection, which returns its leases.
pub(crate) async fn run(args: WorkerArgs) -> Result<()> {
    let shutdown = system::listen_for_shutdown()?;
    args.monitoring.check_listener()?;
    let work = async {
        let store = args.store.open_store().await?;
        // A worker that may not write would fail each of its tasks. An outage is no reason to wait.
        let write_check = store.with_retry_timeout(Duration::ZERO);
        if let Err(error) = write_check.get_store_time("").await
            && !error.is_retryable()
        {
            return Err(error.into());
        }
        store.confirm_access();
        let default_memory = || system::get_memory_bytes() / 4 * 3;
        let memory_limit_bytes = args
            .memory_limit
            .map_or_else(default_memory, |size| size.as_u64());
        let connector = Arc::new(WebSocketConnector::new(
            &store,
            args.monitoring.keys.get_internal_key().cloned(),
            args.trust.tls_ca.clone(),
        )?);
        let options = ExecutorOptions {
            thread_count: args.get_thread_count() as u32,
            memory_limit_bytes,
        };
        let sources = SourceBuckets::new(args.store.to_options(), store.environment().clone());
        let executor = Arc::new(Executor::new(store.clone(), options)?.with_sources(sources));
        let monitor = Arc::new(WorkerMonitor {
            store: store.clone(),
            connector: connector.clone(),
        });
        args.monitoring.start_server(monitor, &shutdown)?;
        let worker = Worker {
            store,
            connector,
            executor,
            host: system::get_host_name(),
            pid: std::process::id(),
            health: start_health_monitor(memory_limit_bytes)?,
        };
        match worker.run().await {}
    };
    shutdown.run_until_cancelled(work).await.unwrap_or(Ok(()))
}

struct WorkerMonitor {
    store: Store,
    connector: Arc<WebSocketConnector>,
}

impl Monitor for WorkerMonitor {
    fn check_readiness(&self) -> stagedex_core::Result<()> {
        if self.connector.count_connections() > 0 {
            Ok(())
        } else {
            Err(Error::unavailable(
                "the worker is not connected to a leader",
            ))
        }
    }

    fn get_store_counters(&self) -> StoreCounters {
        self.store.get_counters()
    }

    fn get_stage_counters(&self) -> BTreeMap<String, StoreCounters> {
        self.store.get_counters_by_label()
    }
}
