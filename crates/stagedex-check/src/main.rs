//! The command line of the checker. The exit status is 1 for a violation or an error.

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Instant;

use anyhow::{Context, Result};
use clap::{Args, Parser};
use humantime::Duration;
use stagedex_check::rows::{KeyType, Metric};
use stagedex_check::{
    BucketOptions, History, Report, Timers, Workload, WorkloadOptions, WriteMix, check_history,
};

/// Checks a Stagedex cluster against its promises.
#[derive(Parser)]
enum Command {
    /// Runs the workload on a new table, records it and checks the record.
    Run(Box<RunArguments>),
    /// Checks records, each of one table.
    Check {
        /// A JSON Lines file of the faults that were injected meanwhile.
        #[arg(long)]
        faults: Option<PathBuf>,
        #[arg(required = true)]
        history_files: Vec<PathBuf>,
    },
}

#[derive(Args)]
struct RunArguments {
    /// The URLs of the coordinators and query nodes.
    #[arg(long, required = true, value_delimiter = ',')]
    url: Vec<String>,
    #[arg(long, env = "STAGEDEX_API_KEY", hide_env_values = true)]
    api_key: Option<String>,
    /// The key of reads. It adds writes that the cluster must refuse.
    #[arg(long, env = "STAGEDEX_READ_API_KEY", hide_env_values = true)]
    read_api_key: Option<String>,
    /// The PEM certificates that `https://` URLs are verified against.
    #[arg(long, env = "STAGEDEX_TLS_CA")]
    tls_ca: Option<PathBuf>,
    /// The JSON Lines file that receives the record.
    #[arg(long)]
    history: PathBuf,
    /// Leaves the record to `check`, which can take the faults into account.
    #[arg(long)]
    record_only: bool,
    /// The length of the load. All faults must be healed before it ends.
    #[arg(long, default_value = "60s")]
    duration: Duration,
    /// Drops the table after this much load, and creates it again with other rows. Each table has
    /// its own record, whose name is that of --history with a number as its extension.
    #[arg(long)]
    table_lifetime: Option<Duration>,
    #[arg(long, value_enum, default_value_t)]
    metric: Metric,
    #[arg(long, value_enum, default_value_t)]
    key_type: KeyType,
    #[arg(long, value_enum, default_value_t)]
    write_mix: WriteMix,
    /// Adds nulls, more column types, a second text column, Parquet and Arrow bodies, Arrow
    /// responses and `verify` of a version.
    #[arg(long)]
    extended: bool,
    /// Adds bursts of this many queries, and of appends. No other client may use the cluster.
    #[arg(long, default_value_t = 0)]
    burst_queries: usize,
    /// With `--write-mix none`, damages and repairs the files of the checker's own table.
    #[arg(long, requires = "store")]
    damage_files: bool,
    /// The seed of the rows and of the clients' choices. The table is named `check-SEED`.
    #[arg(long, default_value_t = 1)]
    seed: u32,
    /// The initial number of rows.
    #[arg(long, default_value_t = 5000, value_parser = clap::value_parser!(u64).range(1..=100_000))]
    rows: u64,
    #[arg(long, default_value_t = 50, value_parser = clap::value_parser!(u32).range(1..=10_000))]
    queries_per_second: u32,
    #[arg(long, default_value = "10s")]
    query_timeout: Duration,
    /// The cluster's `s3://BUCKET/PREFIX`, with AWS_ENDPOINT_URL, AWS_ACCESS_KEY_ID and
    /// AWS_SECRET_ACCESS_KEY. It adds the cleanup check, which waits for old versions to expire.
    #[arg(long)]
    store: Option<String>,
    /// The cluster's value, which replaces AWS_ENDPOINT_URL for --store.
    #[arg(long, env = "STAGEDEX_STORE_ENDPOINTS", value_delimiter = ',')]
    store_endpoints: Vec<String>,
    /// An `s3://BUCKET/PREFIX` within the cluster's --import-prefixes. It adds imports, whose
    /// sources are written there and not deleted.
    #[arg(long)]
    import_prefix: Option<String>,
    /// The coordinators' value.
    #[arg(long, env = "STAGEDEX_PIN_TTL", default_value = "10m")]
    pin_ttl: Duration,
    /// The coordinators' value.
    #[arg(long, env = "STAGEDEX_CLEANUP_INTERVAL", default_value = "5m")]
    cleanup_interval: Duration,
    /// The coordinators' value.
    #[arg(long, env = "STAGEDEX_ORPHAN_TIMEOUT", default_value = "30m")]
    orphan_timeout: Duration,
    /// The coordinators' value.
    #[arg(long, env = "STAGEDEX_VERSION_RETENTION", default_value = "7d")]
    version_retention: Duration,
}

fn read_bucket_options(store_url: String, endpoint_urls: &[String]) -> Result<BucketOptions> {
    let read =
        |name| std::env::var(name).with_context(|| format!("access to {store_url} needs {name}"));
    Ok(BucketOptions {
        endpoint_urls: match endpoint_urls {
            [] => vec![read("AWS_ENDPOINT_URL")?],
            _ => endpoint_urls.to_vec(),
        },
        access_key_id: read("AWS_ACCESS_KEY_ID")?,
        secret_access_key: read("AWS_SECRET_ACCESS_KEY")?,
        store_url,
    })
}

fn create_options(arguments: RunArguments) -> Result<WorkloadOptions> {
    let bucket = arguments
        .store
        .map(|url| read_bucket_options(url, &arguments.store_endpoints))
        .transpose()?;
    let import_bucket = arguments
        .import_prefix
        .map(|url| read_bucket_options(url, &[]));
    Ok(WorkloadOptions {
        nodes: arguments.url,
        api_key: arguments.api_key,
        read_api_key: arguments.read_api_key,
        tls_ca_path: arguments.tls_ca,
        table: format!("check-{}", arguments.seed),
        auto_index: true,
        metric: arguments.metric,
        key_type: arguments.key_type,
        write_mix: arguments.write_mix,
        drops_table: arguments.table_lifetime.is_some(),
        seed: arguments.seed,
        initial_row_count: arguments.rows,
        queries_per_second: arguments.queries_per_second,
        query_timeout: arguments.query_timeout.into(),
        verify_timeout: None,
        timers: Timers {
            pin_ttl_ms: arguments.pin_ttl.as_millis() as u64,
            cleanup_interval_ms: arguments.cleanup_interval.as_millis() as u64,
            orphan_timeout_ms: arguments.orphan_timeout.as_millis() as u64,
            version_retention_ms: arguments.version_retention.as_millis() as u64,
        },
        is_extended: arguments.extended,
        burst_query_count: arguments.burst_queries,
        damaged_bucket: bucket.clone().filter(|_| arguments.damage_files),
        bucket,
        import_bucket: import_bucket.transpose()?,
        history_path: arguments.history,
    })
}

async fn run_table(options: WorkloadOptions, duration: std::time::Duration) -> Result<PathBuf> {
    let history_path = options.history_path.clone();
    let workload = Workload::prepare(options).await?;
    workload.run(tokio::time::sleep(duration)).await?;
    Ok(history_path)
}

/// Returns the path of each table's record.
async fn run_workload(arguments: RunArguments) -> Result<Vec<PathBuf>> {
    let (duration, table_lifetime) = (*arguments.duration, arguments.table_lifetime);
    let options = create_options(arguments)?;
    let Some(table_lifetime) = table_lifetime else {
        return Ok(vec![run_table(options, duration).await?]);
    };
    let (start, mut history_paths) = (Instant::now(), Vec::new());
    for index in 0.. {
        let remaining_time = duration.saturating_sub(start.elapsed());
        // Only the last table is free of faults, and no successor's files hide its cleanup.
        let is_last = remaining_time.is_zero();
        let table_options = WorkloadOptions {
            seed: options.seed.wrapping_add(index),
            bucket: options.bucket.clone().filter(|_| is_last),
            history_path: options.history_path.with_extension(index.to_string()),
            ..options.clone()
        };
        history_paths.push(run_table(table_options, remaining_time.min(*table_lifetime)).await?);
        if is_last {
            break;
        }
    }
    Ok(history_paths)
}

fn check_files(history_files: &[PathBuf], faults: Option<&PathBuf>) -> Result<Report> {
    let mut report = Report::default();
    report.count_worker_faults(&History::read_files(faults.as_slice())?.faults);
    for history_file in history_files {
        let paths: Vec<_> = faults.into_iter().chain([history_file]).collect();
        report.merge_report(check_history(&History::read_files(&paths)?));
    }
    Ok(report)
}

#[tokio::main]
async fn main() -> Result<ExitCode> {
    let report = match Command::parse() {
        Command::Run(arguments) if arguments.record_only => {
            run_workload(*arguments).await?;
            return Ok(ExitCode::SUCCESS);
        }
        Command::Run(arguments) => check_files(&run_workload(*arguments).await?, None)?,
        Command::Check {
            faults,
            history_files,
        } => check_files(&history_files, faults.as_ref())?,
    };
    println!("{report}");
    Ok(ExitCode::from(u8::from(!report.violations.is_empty())))
}
