//! `stagedex demo`: the main job with faults, appends and queries, in a few seconds.
//!
//! `stagedex-bench` runs the same job with any settings, and reuses its query load.

pub mod answer;
pub mod dataset;
mod faults;
pub mod indexes;
pub mod load;
pub mod load_report;
pub mod main_job;
mod report;
pub mod run_args;
mod stores;
pub mod target;
pub mod usage;
pub mod workload;

pub(super) use self::load_report::compute_percentile_ms;
use anyhow::Result;
use clap::Parser;

use self::main_job::MainJobArgs;

/// Benchmarks modify an existing table of this name, so no user table may have it by chance.
pub const TABLE: &str = "stagedex_benchmark";
pub const MIN_RECALL: f64 = 0.95;

/// The pause outlasts the lease, so the worker wakes up with a task that is no longer its own.
const JOB_FLAGS: &str = "--workers=8 --kill-workers=1 --pause-workers=1 --lease-timeout=3s \
                           --pause-duration=4s --append-percent=1.5 --query-rate=100 \
                           --idle-query-rate=100";
/// Small tables still get this many tasks in a stage, so that the faults find some to interrupt.
const MIN_TASK_COUNT: u64 = 64;

#[derive(Debug, clap::Args)]
pub(crate) struct DemoArgs {
    /// The number of rows
    #[arg(long, value_name = "N", default_value_t = 1_000_000, value_parser = clap::value_parser!(u64).range(1_000..))]
    rows: u64,
}

pub(crate) async fn run(args: DemoArgs) -> Result<()> {
    let (row_count, task_row_count) = (args.rows, args.rows / MIN_TASK_COUNT);
    let command = format!("demo --rows={row_count} --task-row-count={task_row_count} {JOB_FLAGS}");
    let mut args = MainJobArgs::try_parse_from(command.split_whitespace())?;
    args.run.executable = Some(std::env::current_exe()?);
    main_job::run(args).await
}
