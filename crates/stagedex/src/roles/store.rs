//! `stagedex store`.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result};
use stagedex_file_store::{FileStore, FileStoreOptions};
use stagedex_storage::StoreCounters;

use super::args::{MonitoringArgs, parse_address};
use crate::http::{Monitor, bind_listener};
use crate::system;

#[derive(Debug, clap::Args)]
pub(crate) struct FileStoreArgs {
    /// The directory of the bucket `stagedex`
    #[arg(long, value_name = "DIR")]
    data_dir: PathBuf,
    /// The address of the S3 API
    #[arg(long, value_name = "HOST:PORT", default_value = "127.0.0.1:7702", value_parser = parse_address)]
    listen: SocketAddr,
    /// A delay for every request, to imitate a cloud store in benchmarks
    #[arg(long, value_name = "DURATION", default_value = "0s")]
    latency: humantime::Duration,
    /// Refuse requests beyond S3's rates for a prefix, to imitate it in benchmarks
    #[arg(long)]
    throttle: bool,
    #[command(flatten)]
    monitoring: MonitoringArgs,
}

pub(crate) async fn run(args: FileStoreArgs) -> Result<()> {
    let shutdown = system::listen_for_shutdown()?;
    args.monitoring.check_listener()?;
    // On a slow disk, hundreds of blocking threads would each hold several huge pages.
    system::disable_huge_pages();
    let access_key = read_credential("AWS_ACCESS_KEY_ID")?;
    let secret_key = read_credential("AWS_SECRET_ACCESS_KEY")?;
    let options = FileStoreOptions {
        latency: args.latency.into(),
        throttle: args.throttle,
        ..FileStoreOptions::new(&args.data_dir, &access_key, &secret_key)
    };
    let store = FileStore::open(options);
    let store = store.with_context(|| format!("cannot open {}", args.data_dir.display()))?;
    let listener = bind_listener(args.listen)?;
    tracing::info!(address = %listener.local_addr()?, "listening");
    args.monitoring
        .start_server(Arc::new(store.clone()), &shutdown)?;
    Ok(store.serve(listener, shutdown.cancelled_owned()).await?)
}

fn read_credential(name: &str) -> Result<String> {
    let value = std::env::var(name).ok().filter(|value| !value.is_empty());
    value.with_context(|| format!("{name} must be set to the credential that clients will use"))
}

impl Monitor for FileStore {
    fn check_readiness(&self) -> stagedex_core::Result<()> {
        let health = self.check_health();
        health.map_err(|error| stagedex_core::Error::unavailable(error.to_string()))
    }

    /// The server counts listings as reads, and deletions as writes.
    fn get_store_counters(&self) -> StoreCounters {
        let counters = self.get_counters();
        StoreCounters {
            get_count: counters.read_request_count,
            put_count: counters.request_count - counters.read_request_count,
            retry_count: counters.throttled_request_count,
            read_bytes: counters.read_bytes,
            written_bytes: counters.written_bytes,
            ..StoreCounters::default()
        }
    }
}
