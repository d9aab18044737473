//! Runs the main job on a local cluster, measures it and checks its results.

use std::num::NonZero;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use bytesize::ByteSize;

use super::TABLE;
use super::dataset::{Dataset, DatasetArgs};
use super::faults::{FaultArgs, FaultInjector};
use super::indexes::{IndexArgs, IndexChoice, build_indexes, wait_for_commit};
use super::load::QueryLoad;
use super::report::{BuildReport, Report};
use super::run_args::RunArgs;
use super::stores::StoreArgs;
use super::target::Target;
use super::usage::UsageSnapshot;
use super::workload::Workload;
use crate::api::CreateTableRequest;
use crate::client::Client;
use crate::local_cluster::{ClusterOptions, LocalCluster, Role};

/// Bounds the time that exhaustive searches take when the data set has no ground truth.
const EXHAUSTIVE_QUERY_COUNT: usize = 300;

#[derive(Debug, clap::Parser)]
pub struct MainJobArgs {
    #[command(flatten)]
    dataset: DatasetArgs,
    #[command(flatten)]
    indexes: IndexArgs,
    /// The number of measured builds
    #[arg(long, value_name = "N", default_value = "1")]
    builds: NonZero<usize>,
    /// The number of worker processes, which share this process's cores
    #[arg(long, value_name = "N", default_value = "8")]
    workers: NonZero<usize>,
    /// The memory limit of each worker [default: a share of the machine]
    #[arg(long, value_name = "SIZE")]
    memory_limit: Option<ByteSize>,
    /// The time after which an unresponsive worker loses its tasks
    #[arg(long, value_name = "DURATION", default_value = "10s")]
    lease_timeout: humantime::Duration,
    /// Queries a second during each build. If it is not 0, an unmeasured build runs first
    #[arg(long, value_name = "N", default_value_t = 0)]
    query_rate: u32,
    /// How long queries continue after each commit
    #[arg(long, value_name = "DURATION", default_value = "2s")]
    query_duration: humantime::Duration,
    /// Queries a second after the last build
    #[arg(long, value_name = "N", default_value_t = 500)]
    idle_query_rate: u32,
    #[command(flatten)]
    faults: FaultArgs,
    #[command(flatten)]
    stores: StoreArgs,
    #[command(flatten)]
    pub(super) run: RunArgs,
}

impl MainJobArgs {
    /// Returns the fault stage of each measured build.
    fn list_builds(&self) -> impl Iterator<Item = &str> {
        (0..self.builds.get()).flat_map(|_| self.faults.fault_stage.iter().map(String::as_str))
    }

    /// Several builds of a large table would fill the store. Queries need the default pins.
    fn discards_old_indexes(&self) -> bool {
        self.list_builds().count() > 2 && self.query_rate == 0
    }
}

pub async fn run(args: MainJobArgs) -> Result<()> {
    let mut dataset = Dataset::open(&args.dataset)?;
    if args.indexes.indexes.contains(&IndexChoice::Vector) {
        dataset.compute_ground_truth(args.indexes.metric, EXHAUSTIVE_QUERY_COUNT);
    }
    let dataset = Arc::new(dataset);
    let directory = args.run.create_cluster_directory()?;
    let mut options = ClusterOptions::new(args.run.find_executable()?, directory.path())
        .with_flags(
            Role::Coordinator,
            [format!("--lease-timeout={}", args.lease_timeout)],
        )
        .with_flags(
            Role::Worker,
            args.memory_limit
                .map(|limit| format!("--memory-limit={}", limit.0)),
        );
    if args.discards_old_indexes() {
        let flags = ["--version-retention=0s", "--pin-ttl=2s"];
        options = options.with_flags(Role::Coordinator, flags);
    }
    options.worker_count = args.workers.get();
    let options = args.stores.configure_cluster(options);
    eprintln!(
        "Starting the store, a coordinator, a query node and {} workers",
        args.workers
    );
    let cluster = LocalCluster::start(options).await?;
    let benchmark = Benchmark {
        args: &args,
        client: cluster.create_client(),
        target: Arc::new(Target::new(
            &cluster.create_client_for([cluster.get_url()]),
            TABLE,
        )?),
        cluster: &cluster,
        dataset,
    };
    // Returning, rather than dying of the signal, removes the temporary directory.
    let report = tokio::select! {
        report = benchmark.run() => report?,
        _ = tokio::signal::ctrl_c() => anyhow::bail!("interrupted"),
    };
    args.run.print_report(&report, &report)?;
    ensure!(report.failures.is_empty(), "{}", report.failures.join("; "));
    Ok(())
}

struct Benchmark<'a> {
    args: &'a MainJobArgs,
    cluster: &'a LocalCluster,
    client: Client,
    target: Arc<Target>,
    dataset: Arc<Dataset>,
}

impl Benchmark<'_> {
    async fn run(&self) -> Result<Report> {
        let (args, client) = (self.args, &self.client);
        eprintln!("Loading the table");
        let start = Instant::now();
        client.create_table(&CreateTableRequest::new(TABLE)).await?;
        let row_count = self.dataset.load_table(client).await?;
        let load_seconds = start.elapsed().as_secs_f64();

        let mut workload = None;
        if args.query_rate > 0 {
            eprintln!("Building the indexes that serve queries during the rebuild");
            build_indexes(client, TABLE, &args.indexes.create_request()).await?;
            workload = Some(self.prepare_workload(row_count).await?);
        }
        let (mut builds, mut expected_row_count) = (Vec::new(), row_count);
        for fault_stage in args.list_builds() {
            if args.discards_old_indexes() && !builds.is_empty() {
                self.remove_old_versions().await?;
            }
            eprintln!("Building the indexes");
            let build = self
                .measure_build(fault_stage, expected_row_count, workload.as_ref())
                .await?;
            expected_row_count += build.appended_row_count;
            builds.push(build);
        }

        eprintln!("Checking the result");
        let workload = match workload {
            Some(workload) => workload,
            None => self.prepare_workload(row_count).await?,
        };
        let recall = workload.measure_recall(client).await?;
        let load = QueryLoad::start_open_loop(&self.target, &workload, args.idle_query_rate);
        tokio::time::sleep(*args.query_duration).await;
        let mut report = Report {
            row_count,
            dimension: self.dataset.get_dimension(),
            core_count: crate::system::get_core_count(),
            load_seconds,
            builds,
            recall,
            idle_queries: load.stop().await?,
            table: client.get_table(TABLE, None).await?,
            failures: client.verify(TABLE, None).await?.errors,
        };
        report.check_results(expected_row_count, args.memory_limit);
        Ok(report)
    }

    async fn prepare_workload(&self, row_count: u64) -> Result<Arc<Workload>> {
        let indexes = &self.args.indexes.indexes;
        let workload = Workload::prepare_mix(
            &self.client,
            &self.dataset,
            indexes,
            row_count,
            EXHAUSTIVE_QUERY_COUNT,
        );
        Ok(Arc::new(workload.await?))
    }

    async fn remove_old_versions(&self) -> Result<()> {
        loop {
            self.client.run_cleanup(false).await?;
            if self.client.list_versions(TABLE).await?.versions.len() == 1 {
                return Ok(());
            }
            tokio::time::sleep(Duration::from_millis(250)).await;
        }
    }

    async fn measure_build(
        &self,
        fault_stage: &str,
        row_count: u64,
        workload: Option<&Arc<Workload>>,
    ) -> Result<BuildReport> {
        let (args, client) = (self.args, &self.client);
        let extra_rows = self.dataset.encode_extra_rows(row_count).await?;
        let usage_before = UsageSnapshot::take(self.cluster, &[]).await?;
        let load = workload
            .map(|workload| QueryLoad::start_open_loop(&self.target, workload, args.query_rate));
        let mut injector = FaultInjector::new(self.cluster, &args.faults, fault_stage);

        let start = Instant::now();
        let build_id = client
            .create_build(TABLE, &args.indexes.create_request())
            .await?
            .build_id;
        let time_commit = async {
            let build = wait_for_commit(client, TABLE, &build_id).await?;
            anyhow::Ok((build, start.elapsed().as_secs_f64()))
        };
        let append_rows = async {
            let mut row_count = 0;
            for rows in extra_rows {
                row_count += client.append(TABLE, rows).await?.row_count;
            }
            anyhow::Ok(row_count)
        };
        let ((status, seconds), appended_row_count, ()) =
            tokio::try_join!(time_commit, append_rows, injector.inject_faults(&build_id))?;
        let usage = UsageSnapshot::take(self.cluster, &injector.list_targets()).await?;

        let query_duration = load
            .as_ref()
            .map_or(Duration::ZERO, |_| *args.query_duration);
        let planned_fault_count = injector.count_planned_faults();
        let (faults, ()) = tokio::join!(
            injector.restore_workers(*args.lease_timeout),
            tokio::time::sleep(query_duration)
        );
        Ok(BuildReport {
            seconds,
            row_count,
            appended_row_count,
            status,
            timeline: client.get_timeline(TABLE, &build_id).await?,
            usage: usage.subtract(&usage_before),
            stage_traffic: usage.subtract_stages(&usage_before),
            faults: faults?,
            planned_fault_count,
            queries: match load {
                Some(load) => Some(load.stop().await?),
                None => None,
            },
        })
    }
}
