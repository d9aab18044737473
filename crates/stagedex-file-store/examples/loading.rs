//! Many nodes load the same files at once, with the requests of a query node's loader.
//!
//! `journal/slow-endpoint.md` runs it with one of the stores behind `benchmarks/slow_tunnel.py`.

#[path = "../tests/common/mod.rs"]
mod common;

use std::future::pending;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::Result;
use bytes::Bytes;
use clap::Parser;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use stagedex_core::FileRef;
use stagedex_file_store::FileStore;
use stagedex_storage::{Store, StoreCounters, StoreOptions};
use tokio::net::TcpListener;
use tokio::time::sleep;

const CONCURRENT_LOAD_COUNT: usize = 64;
const REQUESTS_PER_FILE: u64 = 2;
const READ_RETRY_TIMEOUT: Duration = Duration::from_secs(30);
const LOAD_RETRY_DELAY: Duration = Duration::from_secs(1);
const CHECK_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Parser)]
enum Command {
    /// Run a file store
    Serve { directory: PathBuf, address: String },
    /// Write files, and load them on all nodes
    Load(LoadArgs),
}

#[derive(clap::Args)]
struct LoadArgs {
    #[arg(long, default_value_t = 66)]
    node_count: usize,
    #[arg(long, default_value_t = 16)]
    files_per_endpoint: usize,
    #[arg(long, default_value_t = 2 << 20)]
    request_bytes: u64,
    /// Read as a worker does, instead of as a query node
    #[arg(long)]
    is_worker: bool,
    endpoints: Vec<String>,
}

async fn write_files(store: &Store, args: &LoadArgs) -> Result<Vec<FileRef>> {
    let content = &Bytes::from(vec![1; (REQUESTS_PER_FILE * args.request_bytes) as usize]);
    let write_file = async |ordinal: u64| {
        let path = store.choose_path("file", ordinal, |prefix| format!("{prefix}{ordinal}"));
        store.write_file(&path, vec![content.clone()]).await
    };
    let ordinals = 0..(args.files_per_endpoint * args.endpoints.len()) as u64;
    let writes = stream::iter(ordinals).map(write_file).buffered(4);
    Ok(writes.try_collect().await?)
}

/// Like the loader, it starts again after a failure.
async fn load_file(store: Store, file: FileRef) {
    let length = file.content_length / REQUESTS_PER_FILE;
    let read_part = |index| store.read_range(&file, index * length..(index + 1) * length);
    while try_join_all((0..REQUESTS_PER_FILE).map(read_part))
        .await
        .is_err()
    {
        sleep(LOAD_RETRY_DELAY).await;
    }
}

async fn load_files(store: Store, files: Vec<FileRef>) -> (Instant, StoreCounters) {
    let load = |file| load_file(store.clone(), file);
    stream::iter(files)
        .for_each_concurrent(CONCURRENT_LOAD_COUNT, load)
        .await;
    (Instant::now(), store.get_counters())
}

/// Measures how long a small record of every endpoint takes.
async fn measure_records(store: &Store, durations: &mut Vec<Duration>) -> ! {
    loop {
        let start = Instant::now();
        _ = store.check_endpoints().await;
        durations.push(start.elapsed());
        sleep(CHECK_INTERVAL).await;
    }
}

fn format_quantiles(mut durations: Vec<Duration>) -> String {
    durations.sort();
    let quantiles = [50, 90, 100].map(|percent| {
        let index = durations.len().saturating_sub(1) * percent / 100;
        let duration = durations.get(index).copied().unwrap_or(Duration::MAX);
        format!("{percent}% {:.3} s", duration.as_secs_f64())
    });
    quantiles.join(", ")
}

async fn run_loads(args: LoadArgs) -> Result<()> {
    let options = StoreOptions {
        endpoints: args.endpoints.clone(),
        ..common::create_store_options(&args.endpoints[0])
    };
    let store = common::open_store(&options).await?;
    let files = write_files(&store, &args).await?;
    let mut nodes = Vec::new();
    for _ in 0..args.node_count {
        let node = common::open_store(&options).await?;
        let node = node.with_retry_timeout(READ_RETRY_TIMEOUT);
        nodes.push(match args.is_worker {
            true => node,
            false => node.with_low_latency(),
        });
    }
    let (start, mut record_durations) = (Instant::now(), Vec::new());
    let spawn_node = |node| tokio::spawn(load_files(node, files.clone()));
    let results = tokio::select! {
        results = try_join_all(nodes.into_iter().map(spawn_node)) => results?,
        never = measure_records(&store, &mut record_durations) => never,
    };
    let counters = results.iter().map(|(_, counters)| *counters);
    let counters = counters.fold(StoreCounters::default(), |sum, it| sum + it);
    let file_bytes: u64 = files.iter().map(|file| file.size_bytes).sum();
    let needed_bytes = file_bytes * args.node_count as u64;
    let durations = results.iter().map(|(end, _)| *end - start).collect();
    println!("nodes: {}", format_quantiles(durations));
    println!("records: {}", format_quantiles(record_durations));
    println!(
        "{} MB from each endpoint; {} MB more received; {} requests, {} retries",
        needed_bytes / args.endpoints.len() as u64 / 1_000_000,
        counters.read_bytes.saturating_sub(needed_bytes) / 1_000_000,
        counters.get_count,
        counters.retry_count,
    );
    Ok(())
}

#[tokio::main]
async fn main() -> Result<()> {
    match Command::parse() {
        Command::Serve { directory, address } => {
            let store = FileStore::open(common::create_options(&directory))?;
            let listener = TcpListener::bind(address).await?;
            Ok(store.serve(listener, pending()).await?)
        }
        Command::Load(args) => run_loads(args).await,
    }
}
