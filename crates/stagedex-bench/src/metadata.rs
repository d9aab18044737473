//! `stagedex-bench metadata`: what the numbers of fragments, shards and nodes add to each operation.

use std::collections::BTreeMap;
use std::num::NonZero;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use serde::Serialize;
use stagedex_generator::{Generator, split_range};

use stagedex::api::{Consistency, CreateTableRequest, QueryRequest};
use stagedex::client::Client;
use stagedex::commands::demo::TABLE;
use stagedex::commands::demo::answer::Answer;
use stagedex::commands::demo::dataset::encode_rows;
use stagedex::commands::demo::indexes::{IndexArgs, build_indexes};
use stagedex::commands::demo::run_args::RunArgs;
use stagedex::commands::demo::usage::UsageSnapshot;
use stagedex::commands::generate::GeneratorArgs;
use stagedex::commands::output::format_table;
use stagedex::local_cluster::{ClusterOptions, LocalCluster, Role};

const UPLOAD_CONCURRENCY: usize = 32;
const APPEND_ROW_COUNT: u64 = 16;
const MEASURED_ROLES: [Role; 3] = [Role::Coordinator, Role::QueryNode, Role::Store];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
enum Operation {
    /// A sleep of 100 ms, which shows the background CPU time that the other operations include
    Idle,
    KeyQuery,
    VectorQuery,
    TextQuery,
    Append,
    /// A build of all indexes but the last, since a build of all would compact the fragments
    Rebuild,
}

#[derive(Debug, clap::Args)]
pub(crate) struct MetadataArgs {
    /// The number of rows. Below 16,384 for each shard, auto_index compacts the fragments
    #[arg(long, value_name = "N", default_value = "1280000")]
    rows: NonZero<u64>,
    /// The number of fragments into which the rows are divided
    #[arg(long, value_name = "N", default_value = "80000")]
    fragments: NonZero<u64>,
    /// The number of row shards
    #[arg(long, value_name = "N", default_value_t = 64)]
    shards: u32,
    /// The number of query node processes
    #[arg(long, value_name = "N", default_value = "100")]
    query_nodes: NonZero<usize>,
    /// The number of worker processes
    #[arg(long, value_name = "N", default_value = "400")]
    workers: NonZero<usize>,
    /// The operations to measure, in this order
    #[arg(
        long,
        value_delimiter = ',',
        default_value = "idle,key-query,vector-query,text-query,append,rebuild"
    )]
    operations: Vec<Operation>,
    /// For how long each operation is repeated
    #[arg(long, value_parser = humantime::parse_duration, default_value = "5s")]
    duration: Duration,
    /// The number of queries in flight
    #[arg(long, value_name = "N", default_value = "1")]
    query_concurrency: NonZero<usize>,
    #[command(flatten)]
    generator: GeneratorArgs,
    #[command(flatten)]
    indexes: IndexArgs,
    #[command(flatten)]
    run: RunArgs,
}

#[derive(Serialize)]
struct Measurement {
    operation: Operation,
    count: usize,
    /// For a rebuild, from its last task to its commit.
    median_ms: f64,
    /// For each repetition.
    cpu_ms: BTreeMap<Role, f64>,
}

pub(crate) async fn run(args: MetadataArgs) -> Result<()> {
    let directory = args.run.create_cluster_directory()?;
    let mut options = ClusterOptions::new(args.run.find_executable()?, directory.path());
    options.worker_count = args.workers.get();
    options.query_node_count = args.query_nodes.get();
    let cluster = LocalCluster::start(options).await?;
    let benchmark = Benchmark {
        args: &args,
        cluster: &cluster,
        client: cluster.create_client(),
        generator: Arc::new(args.generator.create_generator()?),
    };
    let measurements = tokio::select! {
        result = benchmark.measure_operations() => result?,
        _ = tokio::signal::ctrl_c() => anyhow::bail!("interrupted"),
    };
    let rows = measurements.iter().map(|it| {
        let [leader, tier, store] = MEASURED_ROLES.map(|role| format!("{:.2}", it.cpu_ms[&role]));
        let (operation, median) = (
            format!("{:?}", it.operation),
            format!("{:.2}", it.median_ms),
        );
        [operation, it.count.to_string(), median, leader, tier, store]
    });
    let header = [
        "OPERATION",
        "COUNT",
        "MEDIAN MS",
        "LEADER CPU MS",
        "TIER CPU MS",
        "STORE CPU MS",
    ];
    args.run
        .print_report(&measurements, format_table(&header, rows))
}

struct Benchmark<'a> {
    args: &'a MetadataArgs,
    cluster: &'a LocalCluster,
    client: Client,
    generator: Arc<Generator>,
}

impl Benchmark<'_> {
    async fn measure_operations(&self) -> Result<Vec<Measurement>> {
        self.load_table().await?;
        let mut measurements: Vec<Measurement> = Vec::new();
        for &operation in &self.args.operations {
            eprintln!("measuring {operation:?}");
            let first_index = measurements.iter().map(|it| it.count as u64).sum();
            measurements.push(self.measure_operation(operation, first_index).await?);
        }
        let appends = measurements
            .iter()
            .filter(|it| it.operation == Operation::Append);
        let append_count: u64 = appends.map(|it| it.count as u64).sum();
        let expected = self.args.rows.get() + append_count * APPEND_ROW_COUNT;
        let actual = self.client.get_table(TABLE, None).await?.row_count;
        ensure!(
            actual == expected,
            "the table has {actual} rows; expected {expected}"
        );
        Ok(measurements)
    }

    async fn load_table(&self) -> Result<()> {
        let (client, row_count) = (&self.client, self.args.rows.get());
        client.create_table(&CreateTableRequest::new(TABLE)).await?;
        let parts = split_range(0..row_count, row_count.div_ceil(self.args.fragments.get()));
        let parts = stream::iter(parts).map(|ids| encode_rows(&self.generator, ids));
        let parts = parts.buffered(UPLOAD_CONCURRENCY).try_collect().await?;
        eprintln!("appending the fragments");
        client
            .append_parts(TABLE, parts, UPLOAD_CONCURRENCY, |_| ())
            .await?;
        let mut request = self.args.indexes.create_request();
        request.shard_count = Some(self.args.shards);
        eprintln!("building the indexes");
        build_indexes(client, TABLE, &request).await?;
        self.measure_operation(Operation::KeyQuery, 0).await?;
        Ok(())
    }

    async fn measure_operation(
        &self,
        operation: Operation,
        first_index: u64,
    ) -> Result<Measurement> {
        let concurrency = match operation {
            Operation::Idle | Operation::Append | Operation::Rebuild => 1,
            _ => self.args.query_concurrency.get(),
        };
        let workers = self.cluster.list_role(Role::Worker);
        let workers = Vec::from_iter(&workers);
        let start_usage = UsageSnapshot::take(self.cluster, &workers).await?;
        let deadline = Instant::now() + self.args.duration;
        let indexes =
            (first_index..).take_while(|&it| it == first_index || Instant::now() < deadline);
        let runs = stream::iter(indexes).map(|index| self.run_operation(operation, index));
        let mut durations: Vec<_> = runs.buffer_unordered(concurrency).try_collect().await?;
        let usage = UsageSnapshot::take(self.cluster, &workers)
            .await?
            .subtract(&start_usage);
        durations.sort_unstable();
        let count = durations.len();
        let divide_cpu_time = |role| (role, 1e3 * usage[&role].cpu_seconds / count as f64);
        Ok(Measurement {
            operation,
            count,
            median_ms: 1e3 * durations[count / 2].as_secs_f64(),
            cpu_ms: MEASURED_ROLES.map(divide_cpu_time).into(),
        })
    }

    async fn run_operation(&self, operation: Operation, index: u64) -> Result<Duration> {
        let (start_time, row_count) = (Instant::now(), self.args.rows.get());
        let mut query = QueryRequest {
            consistency: Some(Consistency::Bounded),
            ..QueryRequest::default()
        };
        match operation {
            Operation::Idle => tokio::time::sleep(Duration::from_millis(100)).await,
            Operation::KeyQuery => {
                let id = (index * 1_000_003 % row_count) as i64;
                query.filter = Some(format!("id = {id}"));
                let ids = self.fetch_ids(&query).await?;
                ensure!(ids == [id], "the query for id {id} returned {ids:?}");
            }
            Operation::VectorQuery => {
                query.vector = Some(self.generator.generate_vector_query(index));
                let ids = self.fetch_ids(&query).await?;
                ensure!(
                    ids.len() == query.get_limit(),
                    "a vector query returned {ids:?}"
                );
            }
            Operation::TextQuery => {
                query.text = Some(self.generator.generate_text_query(index));
                self.fetch_ids(&query).await?;
            }
            Operation::Append => {
                let first_id = row_count + index * APPEND_ROW_COUNT;
                let rows = encode_rows(&self.generator, first_id..first_id + APPEND_ROW_COUNT);
                self.client.append(TABLE, rows.await?).await?;
            }
            Operation::Rebuild => {
                let mut request = self.args.indexes.create_request();
                ensure!(
                    request.indexes.len() > 1,
                    "rebuild needs at least 2 --indexes"
                );
                request.indexes.pop();
                let build = build_indexes(&self.client, TABLE, &request).await?;
                let last_task_ms = build.stages.iter().filter_map(|it| it.end_ms).max();
                let last_task_time = start_time + Duration::from_millis(last_task_ms.unwrap_or(0));
                return Ok(last_task_time.elapsed());
            }
        }
        Ok(start_time.elapsed())
    }

    async fn fetch_ids(&self, query: &QueryRequest) -> Result<Vec<i64>> {
        let body = self.client.query_raw(TABLE, query).await?;
        Ok(Answer::parse(&body)?.list_ids())
    }
}
