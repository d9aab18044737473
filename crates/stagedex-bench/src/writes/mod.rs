//! `stagedex-bench writes`: concurrent small writes on a store with latency. It checks every result.

mod load;
mod proxy;
mod query_cost;

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZero;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use serde::Serialize;
use serde_json::json;
use stagedex::api::CreateTableRequest;
use stagedex::client::Client;
use stagedex::commands::demo::TABLE;
use stagedex::commands::demo::dataset::encode_rows;
use stagedex::commands::demo::indexes::{IndexArgs, build_indexes};
use stagedex::commands::demo::run_args::RunArgs;
use stagedex::commands::generate::GeneratorArgs;
use stagedex::local_cluster::{ClusterOptions, LocalCluster, Role};
use stagedex::system::get_core_count;
use stagedex_generator::{Generator, split_range};

use self::load::{CompletedWrite, Operation, WriteLoad, format_key_filter, replay_writes};
use self::proxy::StoreProxy;
use self::query_cost::measure_query_cpu;

const SAMPLE_ROW_COUNT: u64 = 20_000;
const CHECKED_KEY_COUNT: usize = 1000;

#[derive(Debug, clap::Args)]
pub(crate) struct WritesArgs {
    /// The number of rows in the table
    #[arg(long, value_name = "N", default_value_t = 200_000, value_parser = clap::value_parser!(u64).range(SAMPLE_ROW_COUNT..))]
    rows: u64,
    /// The number of appends that load the table
    #[arg(long, value_name = "N", default_value = "10")]
    data_files: NonZero<u64>,
    /// The number of clients, each of which sends one write at a time
    #[arg(long, value_name = "N", default_value = "1000")]
    clients: NonZero<u32>,
    /// The writes that all clients together start in a second [default: as many as they can]
    #[arg(long, value_name = "N")]
    rate: Option<NonZero<u32>>,
    /// The number of keys in each write
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..=10_000))]
    write_rows: u16,
    /// The operations, which are equally frequent
    #[arg(long, value_delimiter = ',', default_value = "upsert,update,delete")]
    operations: Vec<Operation>,
    /// Choose keys uniformly, instead of by Zipf's law
    #[arg(long)]
    uniform_keys: bool,
    /// The time in which writes start
    #[arg(long, value_name = "DURATION", default_value = "20s")]
    duration: humantime::Duration,
    /// The delay of each request to the store
    #[arg(long, value_name = "DURATION", default_value = "30ms")]
    store_latency: humantime::Duration,
    /// The store refuses a write of the head for this long after another; 1s is the limit of GCS
    #[arg(long, value_name = "DURATION", default_value = "0s")]
    head_interval: humantime::Duration,
    /// The number of workers during the writes
    #[arg(long, value_name = "N", default_value_t = 1)]
    workers: usize,
    /// Start a rebuild of all indexes together with the writes
    #[arg(long)]
    rebuild: bool,
    /// Measure the CPU time of this many queries before the writes, and again after them
    #[arg(long, value_name = "N")]
    queries: Option<NonZero<u64>>,
    #[command(flatten)]
    generator: GeneratorArgs,
    #[command(flatten)]
    indexes: IndexArgs,
    #[command(flatten)]
    run: RunArgs,
}

#[derive(Serialize)]
struct Report {
    writes_per_second: u64,
    rows_per_second: u64,
    failure_count: usize,
    p50_ms: u128,
    p99_ms: u128,
    max_ms: u128,
    version_count: usize,
    store_request_count: u64,
    rebuild_ms: Option<u128>,
    /// Of the query nodes for each query of a kind, before the writes and after them.
    query_cpu_us: [BTreeMap<&'static str, u64>; 2],
    /// Of the last version, by kind.
    file_counts: BTreeMap<String, u64>,
    /// During the writes, by process.
    cpu_ms: BTreeMap<String, u64>,
    peak_memory_mib: BTreeMap<String, u64>,
}

pub(crate) async fn run(args: WritesArgs) -> Result<()> {
    ensure!(
        args.workers > 0 || !args.rebuild,
        "--rebuild needs at least 1 worker"
    );
    let (directory, proxy) = (
        args.run.create_cluster_directory()?,
        StoreProxy::start().await?,
    );
    let mut options = ClusterOptions::new(args.run.find_executable()?, directory.path());
    (options.worker_count, options.query_node_count) = (args.workers.max(1), 2);
    options.command_hooks.push(proxy.clone().create_hook());
    let cluster = LocalCluster::start(options).await?;
    let report = tokio::select! {
        report = measure_writes(&args, &cluster, &proxy) => report?,
        _ = tokio::signal::ctrl_c() => anyhow::bail!("interrupted"),
    };
    args.run
        .print_report(&report, serde_json::to_string_pretty(&report)?)
}

async fn load_table(args: &WritesArgs, client: &Client, generator: &Arc<Generator>) -> Result<()> {
    client.create_table(&CreateTableRequest::new(TABLE)).await?;
    let parts = stream::iter(split_range(
        0..args.rows,
        args.rows.div_ceil(args.data_files.get()),
    ));
    let append = async |ids| {
        client
            .append_parts(TABLE, vec![encode_rows(generator, ids).await?], 1, |_| ())
            .await?;
        anyhow::Ok(())
    };
    parts
        .map(Ok)
        .try_for_each_concurrent(get_core_count(), append)
        .await?;
    build_indexes(client, TABLE, &args.indexes.create_request())
        .await
        .map(drop)
}

/// Returns the CPU milliseconds and the peak MiB of each running process.
async fn read_usage(cluster: &LocalCluster) -> Result<[BTreeMap<String, u64>; 2]> {
    let (mut cpu_ms, mut peak_memory_mib) = (BTreeMap::new(), BTreeMap::new());
    for process in cluster
        .list_processes()
        .iter()
        .filter(|it| it.pid.is_some())
    {
        let usage = cluster
            .create_client_for([&process.metrics_url])
            .get_usage()
            .await?;
        cpu_ms.insert(process.to_string(), (usage.cpu_seconds * 1000.0) as u64);
        peak_memory_mib.insert(process.to_string(), usage.peak_memory_bytes >> 20);
    }
    Ok([cpu_ms, peak_memory_mib])
}

async fn measure_writes(
    args: &WritesArgs,
    cluster: &LocalCluster,
    proxy: &StoreProxy,
) -> Result<Report> {
    let (client, generator) = (
        cluster.create_client(),
        Arc::new(args.generator.create_generator()?),
    );
    load_table(args, &client, &generator).await?;
    for worker in cluster.list_role(Role::Worker).iter().skip(args.workers) {
        cluster.terminate_process(worker).await?;
    }
    let sample_rows = generator.generate_batch(args.rows..args.rows + SAMPLE_ROW_COUNT);
    let measure_queries =
        || measure_query_cpu(cluster, &generator, args.queries.map_or(0, NonZero::get));
    let earlier_query_cpu_us = measure_queries().await?;
    let [earlier_cpu_ms, _] = read_usage(cluster).await?;
    {
        let mut state = proxy.state.lock();
        (state.latency, state.head_interval) = (*args.store_latency, *args.head_interval);
        state.request_count = 0;
    }
    let start = Instant::now();
    let load = Arc::new(WriteLoad {
        operations: args.operations.clone(),
        table_row_count: args.rows,
        write_row_count: args.write_rows.into(),
        has_uniform_keys: args.uniform_keys,
        sample_rows,
        deadline: start + *args.duration,
        interval: args.rate.map_or(Duration::ZERO, |rate| {
            Duration::from_secs(args.clients.get().into()) / rate.get()
        }),
    });
    let urls = cluster
        .list_role(Role::QueryNode)
        .into_iter()
        .flat_map(|node| node.url);
    let clients = Vec::from_iter(urls.map(|url| {
        cluster
            .create_client_for([url])
            .with_retry_timeout(Duration::ZERO)
    }));
    let tasks = (0..args.clients.get().into()).zip(clients.iter().cycle());
    let tasks =
        tasks.map(|(seed, client)| tokio::spawn(load.clone().run_client(client.clone(), seed)));
    let write = async {
        let writes = try_join_all(tasks.map(|task| async { task.await? })).await?;
        anyhow::Ok((
            Vec::from_iter(writes.into_iter().flatten()),
            start.elapsed(),
        ))
    };
    let rebuild = async {
        if args.rebuild {
            build_indexes(&client, TABLE, &args.indexes.create_request()).await?;
        }
        Ok(args.rebuild.then(|| start.elapsed().as_millis()))
    };
    let ((mut writes, duration), rebuild_ms) = tokio::try_join!(write, rebuild)?;
    let store_request_count = proxy.state.lock().request_count;
    let [mut cpu_ms, peak_memory_mib] = read_usage(cluster).await?;
    for (name, milliseconds) in &mut cpu_ms {
        *milliseconds -= earlier_cpu_ms[name];
    }

    writes.sort_by_key(|write| write.latency);
    let get_latency_ms = |percent: usize| {
        writes
            .get(writes.len().saturating_sub(1) * percent / 100)
            .map_or(0, |it| it.latency.as_millis())
    };
    let versions = Vec::from_iter(writes.iter().filter_map(|it| Some(it.result?.version)));
    if versions.len() == writes.len() {
        check_table(&client, args.rows, &writes).await?;
    }
    let mut file_counts = BTreeMap::new();
    for file in client.list_files(TABLE, None).await?.files {
        *file_counts.entry(file.kind).or_default() += 1;
    }
    let rate = versions.len() as f64 / duration.as_secs_f64();
    Ok(Report {
        writes_per_second: rate.round() as u64,
        rows_per_second: (rate * f64::from(args.write_rows)).round() as u64,
        failure_count: writes.len() - versions.len(),
        p50_ms: get_latency_ms(50),
        p99_ms: get_latency_ms(99),
        max_ms: get_latency_ms(100),
        version_count: BTreeSet::from_iter(versions).len(),
        store_request_count,
        rebuild_ms,
        query_cpu_us: [earlier_query_cpu_us, measure_queries().await?],
        file_counts,
        cpu_ms,
        peak_memory_mib,
    })
}

/// Compares the table with the result of `writes`: its row count, and the rows of some written keys.
async fn check_table(
    client: &Client,
    initial_row_count: u64,
    writes: &[CompletedWrite],
) -> Result<()> {
    let categories = replay_writes(writes)?;
    let expected = initial_row_count - categories.values().filter(|it| it.is_none()).count() as u64;
    let row_count = client.get_table(TABLE, None).await?.row_count;
    ensure!(
        row_count == expected,
        "the table has {row_count} rows; expected {expected}"
    );
    let step = categories.len().div_ceil(CHECKED_KEY_COUNT).max(1);
    let checked = BTreeMap::from_iter(categories.into_iter().step_by(step));
    let query = json!({
        "filter": format_key_filter(checked.keys()),
        "columns": ["id", "category"],
        "limit": CHECKED_KEY_COUNT,
        "consistency": "strong",
    });
    let rows = client
        .query(TABLE, &serde_json::from_value(query)?)
        .await?
        .rows;
    let expected = checked
        .iter()
        .filter_map(|(id, category)| Some(json!({"id": id, "category": (*category)?})));
    ensure!(
        json!(rows) == json!(Vec::from_iter(expected)),
        "the rows differ from the acknowledged writes"
    );
    let errors = client.verify(TABLE, None).await?.errors;
    ensure!(errors.is_empty(), "{}", errors.join("; "));
    Ok(())
}
