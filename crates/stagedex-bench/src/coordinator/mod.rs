//! `stagedex-bench coordinator`: real coordinators and a real store, with simulated workers and a
//! table that exists only as metadata.

mod table;
mod workers;

use std::num::NonZero;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use serde::Serialize;
use stagedex_build::WorkerCapacity;
use stagedex_core::SystemEnvironment;
use stagedex_generator::{Generator, GeneratorOptions};
use stagedex_storage::{Store, StoreOptions};
use stagedex_table::TransactionClient;

use self::workers::{SimulatedExecutor, SimulatedFleet};
use stagedex::Trust;
use stagedex::api::{BuildState, BuildStatus, CreateTableRequest};
use stagedex::client::Client;
use stagedex::commands::demo::TABLE;
use stagedex::commands::demo::dataset::encode_rows;
use stagedex::commands::demo::indexes::{IndexArgs, wait_for_commit};
use stagedex::commands::demo::run_args::RunArgs;
use stagedex::commands::output::{format_count, format_size, format_table};
use stagedex::local_cluster::{ClusterOptions, LocalCluster, ProcessInfo, Role};
use stagedex::{LeaderClient, NodeClient};

/// The size of the appends of real rows, before and after the build.
const APPEND_ROW_COUNT: u64 = 1_000;
const POLL_INTERVAL: Duration = Duration::from_millis(20);
const WAIT_TIMEOUT: Duration = Duration::from_mins(10);

#[derive(Debug, clap::Args)]
pub(crate) struct CoordinatorBenchArgs {
    /// The number of rows that the table's metadata describes
    #[arg(long, value_name = "N", default_value_t = 2_000_000_000, value_parser = clap::value_parser!(u64).range(2 * APPEND_ROW_COUNT..))]
    rows: u64,
    /// The length of each embedding
    #[arg(long, value_name = "N", default_value_t = 768)]
    dimension: u32,
    #[command(flatten)]
    indexes: IndexArgs,
    /// The number of simulated workers, each of which has its own connection
    #[arg(long, value_name = "N", default_value = "400")]
    workers: NonZero<u32>,
    /// The threads that each worker offers
    #[arg(long, value_name = "N", default_value = "8")]
    worker_threads: NonZero<u32>,
    /// The memory that each worker offers for each thread
    #[arg(long, value_name = "SIZE", default_value = "3GiB")]
    thread_memory: ByteSize,
    /// The time for which each task sleeps
    #[arg(long, value_name = "DURATION", default_value = "0s")]
    task_duration: humantime::Duration,
    /// Write no object for each task, so that the store holds only the log and the metadata
    #[arg(long)]
    skip_task_files: bool,
    /// Kill the leader once half of the tasks are complete
    #[arg(long)]
    kill_leader: bool,
    #[command(flatten)]
    run: RunArgs,
}

/// One phase, and what it cost the coordinator that led at its end.
#[derive(Serialize)]
struct Measurement {
    phase: &'static str,
    /// Workers, fragments, tasks, rows or objects, as `phase` says.
    count: u64,
    seconds: f64,
    cpu_seconds: f64,
    /// Since the coordinator started.
    peak_memory_bytes: u64,
    request_count: u64,
    read_bytes: u64,
    written_bytes: u64,
}

#[derive(Default, Serialize)]
struct Report {
    phases: Vec<Measurement>,
    task_count: u64,
    attempt_count: u64,
    /// From submission to commit, a takeover included.
    build_seconds: f64,
    /// The workers' reads of the leader's lease from the kill until all had reconnected.
    lease_read_count: u64,
}

pub(crate) async fn run(args: CoordinatorBenchArgs) -> Result<()> {
    let directory = args.run.create_cluster_directory()?;
    // The plan is that for a cloud store.
    let mut options = ClusterOptions::new(args.run.find_executable()?, directory.path())
        .with_flags(Role::Coordinator, ["--min-read-size=4MiB"]);
    (options.worker_count, options.query_node_count) = (0, 0);
    options.coordinator_count = 2;
    let cluster = LocalCluster::start(options).await?;
    let store_options = StoreOptions {
        url: cluster.get_store_url(),
        variables: cluster.get_store_environment().iter().cloned().collect(),
        ..StoreOptions::default()
    };
    let leader_url = cluster.create_client().get_cluster().await?.leader;
    let mut coordinators = cluster.list_role(Role::Coordinator);
    coordinators.sort_by_key(|process| process.url != leader_url);
    let benchmark = Benchmark {
        args: &args,
        cluster: &cluster,
        store: Store::open(&store_options, Arc::new(SystemEnvironment)).await?,
        client: cluster.create_client_for([&coordinators[1].metrics_url]),
        coordinators,
        phases: Default::default(),
    };
    let report = tokio::select! {
        report = benchmark.run() => report?,
        _ = tokio::signal::ctrl_c() => anyhow::bail!("interrupted"),
    };
    args.run.print_report(&report, format_report(&report))
}

fn format_report(report: &Report) -> String {
    let header = [
        "PHASE", "COUNT", "SECONDS", "CPU", "MEMORY", "REQUESTS", "READ", "WRITTEN",
    ];
    let rows = report.phases.iter().map(|measurement| {
        [
            measurement.phase.into(),
            format_count(measurement.count),
            format!("{:.2}", measurement.seconds),
            format!("{:.2}", measurement.cpu_seconds),
            format_size(measurement.peak_memory_bytes),
            format_count(measurement.request_count),
            format_size(measurement.read_bytes),
            format_size(measurement.written_bytes),
        ]
    });
    format!(
        "{}\n{} tasks and {} attempts in {:.2} s: {:.0} tasks/s; {} reads of the lease",
        format_table(&header, rows),
        format_count(report.task_count),
        format_count(report.attempt_count),
        report.build_seconds,
        report.task_count as f64 / report.build_seconds,
        format_count(report.lease_read_count),
    )
}

/// Calls `poll` until it returns a value.
async fn wait_until<T>(poll: impl AsyncFn() -> Result<Option<T>>) -> Result<T> {
    let deadline = Instant::now() + WAIT_TIMEOUT;
    loop {
        if let Some(output) = poll().await? {
            return Ok(output);
        }
        ensure!(Instant::now() < deadline, "timeout of {WAIT_TIMEOUT:?}");
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Returns the numbers of completed tasks and of all tasks.
fn count_tasks(build: &BuildStatus) -> (u64, u64) {
    build
        .stages
        .iter()
        .fold((0, 0), |(completed_count, count), stage| {
            (
                completed_count + stage.completed_task_count,
                count + stage.task_count,
            )
        })
}

struct Benchmark<'a> {
    args: &'a CoordinatorBenchArgs,
    cluster: &'a LocalCluster,
    store: Store,
    /// A client of the standby, which forwards requests until it leads.
    client: Client,
    /// The first leader and its standby.
    coordinators: Vec<ProcessInfo>,
    phases: parking_lot::Mutex<Vec<Measurement>>,
}

impl Benchmark<'_> {
    async fn run(self) -> Result<Report> {
        let (args, client) = (self.args, &self.client);
        let generator = Arc::new(Generator::new(GeneratorOptions {
            dimension: args.dimension,
            ..GeneratorOptions::default()
        })?);
        self.load_table(&generator).await?;
        let fleet = self.start_fleet().await?;
        let mut report = self.measure_build(&fleet).await?;

        let leader = usize::from(args.kill_leader);
        let rows = encode_rows(&generator, args.rows..args.rows + APPEND_ROW_COUNT).await?;
        let append = async { Ok(client.append(TABLE, rows).await?.row_count) };
        self.measure("append rows", leader, append).await?;
        for phase in ["sweep objects", "sweep again"] {
            let sweep = async {
                let table = client.run_cleanup(false).await?.tables.swap_remove(0);
                ensure!(table.error.is_none(), "cleanup failed: {:?}", table.error);
                Ok(table.objects.len() as u64)
            };
            self.measure(phase, leader, sweep).await?;
        }
        let table = client.get_table(TABLE, None).await?;
        let mut indexes = table.indexes.iter();
        ensure!(
            table.row_count == args.rows + APPEND_ROW_COUNT
                && indexes.len() == args.indexes.indexes.len()
                && indexes.all(|index| index.unindexed_row_count == APPEND_ROW_COUNT),
            "the table is wrong after the build: {table:?}"
        );
        report.phases = self.phases.into_inner();
        Ok(report)
    }

    /// Times `action`, and records its cost to the coordinator at index `coordinator`.
    async fn measure(
        &self,
        phase: &'static str,
        coordinator: usize,
        action: impl Future<Output = Result<u64>>,
    ) -> Result<u64> {
        let url = &self.coordinators[coordinator].metrics_url;
        let client = self.cluster.create_client_for([url]);
        let (before, start) = (client.get_usage().await?, Instant::now());
        let count = action.await.context(phase)?;
        let (seconds, after) = (start.elapsed().as_secs_f64(), client.get_usage().await?);
        self.phases.lock().push(Measurement {
            phase,
            count,
            seconds,
            cpu_seconds: after.cpu_seconds - before.cpu_seconds,
            peak_memory_bytes: after.peak_memory_bytes,
            request_count: after.store.request_count() - before.store.request_count(),
            read_bytes: after.store.read_bytes - before.store.read_bytes,
            written_bytes: after.store.written_bytes - before.store.written_bytes,
        });
        Ok(count)
    }

    /// A few real rows give the table its schema.
    async fn load_table(&self, generator: &Arc<Generator>) -> Result<()> {
        let request = CreateTableRequest {
            auto_index: false,
            ..CreateTableRequest::new(TABLE)
        };
        self.client.create_table(&request).await?;
        let rows = encode_rows(generator, 0..APPEND_ROW_COUNT).await?;
        self.client.append(TABLE, rows).await?;
        let node_client = NodeClient::new(&self.store, None, &Trust::load(None, false)?)?;
        let leader = Arc::new(LeaderClient::new(&self.store, node_client));
        let client = TransactionClient::new(leader, self.store.environment().clone());
        let ids = APPEND_ROW_COUNT..self.args.rows;
        let (request, fragment_count) = table::prepare_append(&client, &self.store, ids).await?;
        let commit = async {
            client.commit_and_close(TABLE, request).await?.to_result()?;
            Ok(fragment_count)
        };
        self.measure("commit fragments", 0, commit).await.map(drop)
    }

    async fn start_fleet(&self) -> Result<SimulatedFleet> {
        let (args, thread_count) = (self.args, self.args.worker_threads.get());
        let executor = SimulatedExecutor {
            store: self.store.clone(),
            capacity: WorkerCapacity {
                thread_count,
                memory_bytes: args.thread_memory.as_u64() * u64::from(thread_count),
            },
            task_duration: *args.task_duration,
            writes_files: !args.skip_task_files,
        };
        let fleet = SimulatedFleet::start(executor, args.workers.get())?;
        self.measure("connect workers", 0, self.wait_for_fleet(&fleet))
            .await?;
        Ok(fleet)
    }

    async fn wait_for_fleet(&self, fleet: &SimulatedFleet) -> Result<u64> {
        let worker_count = self.args.workers.get() as usize;
        wait_until(async || {
            let is_registered = fleet.is_connected()
                && self.client.get_cluster().await?.workers.len() == worker_count;
            Ok(is_registered.then_some(worker_count as u64))
        })
        .await
    }

    /// Returns the numbers of completed tasks and of all tasks once `condition` holds for them.
    async fn wait_for_tasks(
        &self,
        build_id: &str,
        condition: impl Fn(u64, u64) -> bool,
    ) -> Result<(u64, u64)> {
        wait_until(async || {
            let build = self.client.get_build(TABLE, build_id).await?;
            let is_healthy = matches!(build.state, BuildState::Running | BuildState::Committed);
            ensure!(is_healthy, "the build ended: {:?}", build.error);
            let (completed_count, count) = count_tasks(&build);
            Ok(
                (count > 0 && condition(completed_count, count))
                    .then_some((completed_count, count)),
            )
        })
        .await
    }

    async fn measure_build(&self, fleet: &SimulatedFleet) -> Result<Report> {
        let (start, mut report) = (Instant::now(), Report::default());
        let mut build_id = String::new();
        let plan = async {
            let request = self.args.indexes.create_request();
            build_id = self.client.create_build(TABLE, &request).await?.build_id;
            Ok(self.wait_for_tasks(&build_id, |_, _| true).await?.1)
        };
        report.task_count = self.measure("plan and log tasks", 0, plan).await?;
        let mut completed_count = 0;
        if self.args.kill_leader {
            let first_half = async {
                let is_half = |completed_count, count| completed_count >= count / 2;
                Ok(self.wait_for_tasks(&build_id, is_half).await?.0)
            };
            self.measure("run tasks", 0, first_half).await?;
            let read_count = self.store.get_counters().get_count;
            completed_count = self.measure_takeover(&build_id, fleet).await?;
            report.lease_read_count = self.store.get_counters().get_count - read_count;
        }
        let leader = usize::from(self.args.kill_leader);
        let run_tasks = async {
            let is_complete = |completed_count, count| completed_count == count;
            Ok(self.wait_for_tasks(&build_id, is_complete).await?.0 - completed_count)
        };
        self.measure("run tasks", leader, run_tasks).await?;
        let commit = async {
            let build = wait_for_commit(&self.client, TABLE, &build_id).await?;
            report.attempt_count = build.attempt_count;
            Ok(self.args.indexes.indexes.len() as u64)
        };
        self.measure("commit indexes", leader, commit).await?;
        report.build_seconds = start.elapsed().as_secs_f64();
        Ok(report)
    }

    /// Kills the leader. Returns the number of completed tasks once all workers have reconnected.
    async fn measure_takeover(&self, build_id: &str, fleet: &SimulatedFleet) -> Result<u64> {
        // It ends when the successor has replayed the log and logged a further task.
        let take_over = async {
            self.cluster.kill_process(&self.coordinators[0]).await?;
            let (replayed_count, _) = self.wait_for_tasks(build_id, |_, _| true).await?;
            let has_resumed =
                |completed_count, count| completed_count > replayed_count.min(count - 1);
            self.wait_for_tasks(build_id, has_resumed).await?;
            Ok(replayed_count)
        };
        self.measure("take over tasks", 1, take_over).await?;
        self.measure("reconnect workers", 1, self.wait_for_fleet(fleet))
            .await?;
        Ok(self.wait_for_tasks(build_id, |_, _| true).await?.0)
    }
}
