//! `stagedex up`.

use std::num::NonZero;
use std::path::PathBuf;

use anyhow::Result;
use bytesize::ByteSize;

use super::args::{ImportArgs, SettingsArgs, StoreAccessArgs};
use crate::http::Keys;
use crate::local_cluster::{ClusterOptions, LocalCluster, Role};
use crate::system;

#[derive(Debug, clap::Args)]
pub(crate) struct UpArgs {
    /// The directory of the file store, the logs and cluster.json
    #[arg(long, value_name = "DIR")]
    data_dir: PathBuf,
    /// The number of worker processes, which share the cores and half of the memory
    #[arg(long, value_name = "N", default_value_t = system::get_core_count().clamp(2, 4))]
    workers: usize,
    /// The number of query nodes
    #[arg(long, value_name = "N", default_value_t = 1)]
    query_nodes: usize,
    /// The number of coordinators: one leads and the others stand by
    #[arg(long, value_name = "N", default_value_t = 1)]
    coordinators: usize,
    /// The loopback port of the HTTP API; 0 selects a free one
    #[arg(long, default_value_t = 7700)]
    port: u16,
    /// An existing store to use instead of a file store in the data directory
    #[arg(long, value_name = "URL")]
    store: Option<String>,
    #[command(flatten)]
    store_access: StoreAccessArgs,
    /// The threads of each worker [default: its share of the cores]
    #[arg(long, value_name = "N")]
    worker_threads: Option<NonZero<u16>>,
    /// The memory limit of each worker [default: its share of half of the memory]
    #[arg(long, value_name = "SIZE")]
    memory_limit: Option<ByteSize>,
    /// The cache size of each query node [default: its share of a quarter of the memory]
    #[arg(long, value_name = "SIZE")]
    cache_size: Option<ByteSize>,
    #[command(flatten)]
    settings: SettingsArgs,
    #[command(flatten)]
    import: ImportArgs,
    #[command(flatten)]
    keys: Keys,
}

pub(crate) async fn run(args: UpArgs) -> Result<()> {
    let shutdown = system::listen_for_shutdown()?;
    let settings = args.settings.to_settings()?;
    let mut options = ClusterOptions {
        worker_count: args.workers,
        query_node_count: args.query_nodes,
        coordinator_count: args.coordinators,
        port: args.port,
        store_url: args.store,
        restart: true,
        waits_for_loading: true,
        api_key: args.keys.api_key,
        read_api_key: args.keys.read_api_key,
        cluster_key: args.keys.cluster_key,
        ..ClusterOptions::new(std::env::current_exe()?, &args.data_dir)
    };
    // After a crash, the new coordinator waits for the lease of the old one.
    options.startup_timeout = options
        .startup_timeout
        .saturating_add(settings.lease_timeout);
    for role in [Role::Coordinator, Role::QueryNode, Role::Worker] {
        options = options.with_flags(role, args.store_access.to_flags());
    }
    let format_size =
        |flag, size: Option<ByteSize>| size.map(|size| format!("{flag}={}", size.as_u64()));
    let options = options
        .with_flags(Role::Coordinator, args.settings.to_flags())
        .with_flags(Role::Coordinator, args.import.to_flags())
        .with_flags(
            Role::Worker,
            args.worker_threads
                .map(|count| format!("--threads={count}")),
        )
        .with_flags(
            Role::Worker,
            format_size("--memory-limit", args.memory_limit),
        )
        .with_flags(
            Role::QueryNode,
            format_size("--cache-size", args.cache_size),
        );
    let start = LocalCluster::start(options);
    let Some(cluster) = shutdown.run_until_cancelled(start).await.transpose()? else {
        return Ok(());
    };
    println!("Stagedex is ready at {}", cluster.get_url());
    println!(
        "Logs are in {}. Ctrl-C stops every process.",
        args.data_dir.join("logs").display()
    );
    shutdown.cancelled().await;
    Ok(())
}
