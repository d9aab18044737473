//! The command line: parsing, dispatch and exit statuses.

use std::process::ExitCode;

use anyhow::Result;
use clap::builder::BoolishValueParser;
use clap::{ArgAction, CommandFactory, FromArgMatches};
use stagedex_core::{Error, ErrorKind, escape_controls};

use crate::api::ErrorCode;
use crate::client::ClientError;
use crate::logging::initialize_logging;
use crate::{commands, roles, system};

const CONFLICT_EXIT_STATUS: u8 = 3;
/// `delta_kernel` logs its errors with the metadata that they quote, and returns them too.
const DEFAULT_LOG_FILTER: &str = "warn,stagedex=info,delta_kernel=off";

// A repeated flag overrides a setting of a process. In a client command it is refused, because it
// may select rows or columns.
/// Crash-safe distributed builds of vector, text and scalar indexes
#[derive(Debug, clap::Parser)]
#[command(name = "stagedex", version, max_term_width = 100)]
enum Command {
    /// Start a whole cluster on this machine
    #[command(args_override_self = true)]
    Up(roles::up::UpArgs),
    /// Build three indexes on a temporary cluster while workers fail and queries run
    #[command(args_override_self = true)]
    Demo(commands::demo::DemoArgs),
    /// Write synthetic Parquet files: id, embedding, title, body and category
    Generate(commands::generate::GenerateArgs),
    /// Create, inspect, restore and drop tables
    Table(commands::table::TableArgs),
    /// Append Parquet, Arrow or JSON Lines files to a table, as one version
    #[command(visible_alias = "import")]
    Append(commands::rows::AppendArgs),
    /// Write a file's rows, replacing the rows that have the same keys
    Upsert(commands::rows::FileArgs),
    /// Change the rows that have a file's keys, and keep the values that it omits
    Update(commands::rows::FileArgs),
    /// Delete the rows that match a filter
    Delete(commands::rows::DeleteArgs),
    /// Build indexes and publish them in one commit
    Build(commands::build::BuildArgs),
    /// Search a table
    Query(commands::query::QueryArgs),
    /// Check every file and index of a table's version
    Verify(commands::query::VerifyArgs),
    /// Run a cleanup pass now
    Cleanup(commands::cluster::CleanupArgs),
    /// Show the leader, the query nodes and the workers
    Cluster(commands::ClientArgs),
    /// Run a coordinator, which plans builds, leases tasks, commits and cleans up
    #[command(args_override_self = true)]
    Coordinator(roles::coordinator::CoordinatorArgs),
    /// Run a worker, which runs the tasks of builds
    #[command(args_override_self = true)]
    Worker(roles::worker::WorkerArgs),
    /// Run a query node
    #[command(args_override_self = true)]
    QueryNode(roles::query_node::QueryNodeArgs),
    /// Run an S3-compatible file store for one machine, with the credentials in AWS_ACCESS_KEY_ID
    /// and AWS_SECRET_ACCESS_KEY
    #[command(args_override_self = true)]
    Store(roles::store::FileStoreArgs),
}

impl Command {
    async fn run(self) -> Result<()> {
        match self {
            Self::Up(args) => roles::up::run(args).await,
            Self::Demo(args) => commands::demo::run(args).await,
            Self::Generate(args) => commands::generate::run(args),
            Self::Table(args) => commands::table::run(args).await,
            Self::Append(args) => commands::rows::run_append(args).await,
            Self::Upsert(args) => commands::rows::run_upsert(args).await,
            Self::Update(args) => commands::rows::run_update(args).await,
            Self::Delete(args) => commands::rows::run_delete(args).await,
            Self::Build(args) => commands::build::run(args).await,
            Self::Query(args) => commands::query::run_query(args).await,
            Self::Verify(args) => commands::query::run_verify(args).await,
            Self::Cleanup(args) => commands::cluster::run_cleanup(args).await,
            Self::Cluster(args) => commands::cluster::run_cluster(args).await,
            Self::Coordinator(args) => roles::coordinator::run(args).await,
            Self::Worker(args) => roles::worker::run(args).await,
            Self::QueryNode(args) => roles::query_node::run(args).await,
            Self::Store(args) => roles::store::run(args).await,
        }
    }

    /// The number of threads for network I/O. Workers and query nodes compute on other threads.
    fn get_runtime_thread_count(&self) -> usize {
        match self {
            Self::Up(_) | Self::Generate(_) => 1,
            // These send one request at a time, which takes less than starting many threads.
            Self::Table(_)
            | Self::Upsert(_)
            | Self::Update(_)
            | Self::Delete(_)
            | Self::Build(_) => 1,
            Self::Query(_) | Self::Verify(_) | Self::Cleanup(_) | Self::Cluster(_) => 1,
            Self::Worker(args) => args.get_thread_count().div_ceil(2).max(2),
            Self::QueryNode(args) => args.get_thread_count().div_ceil(2).max(2),
            _ => system::get_core_count().clamp(2, 16),
        }
    }
}

/// Runs the command in this process's arguments, and returns its exit status.
pub fn run() -> ExitCode {
    let matches = add_environment_variables(Command::command()).get_matches();
    let command = Command::from_arg_matches(&matches).unwrap_or_else(|error| error.exit());
    if let Command::Worker(args) = &command {
        // Later threads inherit the priority. A refusal costs only the latency of other processes.
        _ = rustix::process::nice(args.niceness.into());
    }
    let thread_count = command.get_runtime_thread_count();
    run_command(command.run(), thread_count, DEFAULT_LOG_FILTER)
}

/// Runs `command` as the whole work of this process, on a runtime of `thread_count` threads.
pub fn run_command(
    command: impl Future<Output = Result<()>>,
    thread_count: usize,
    default_log_filter: &str,
) -> ExitCode {
    system::raise_descriptor_limit();
    match initialize_logging(default_log_filter)
        .and_then(|()| run_on_runtime(command, thread_count))
    {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            for line in format!("error: {error:#}").lines() {
                eprintln!("{}", escape_controls(line));
            }
            get_exit_status(&error)
        }
    }
}

fn run_on_runtime(command: impl Future<Output = Result<()>>, thread_count: usize) -> Result<()> {
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(thread_count)
        // A worker has up to ten attempts for each of these threads, and they wait for DNS lookups
        // in the same pool.
        .max_blocking_threads((16 * thread_count).max(512))
        .enable_all()
        .build()?;
    let result = runtime.block_on(command);
    // The process ends with the command. A shutdown would make threads that still wait on one of
    // the runtime's timers panic.
    std::mem::forget(runtime);
    result
}

/// Makes every flag of every subcommand also read `STAGEDEX_<FLAG>`, except `--version`: images and
/// installers set `STAGEDEX_VERSION` to a release, which must not select a table's version.
fn add_environment_variables(command: clap::Command) -> clap::Command {
    let command = command.mut_args(|argument| {
        let Some(flag) = argument.get_long().filter(|flag| *flag != "version") else {
            return argument;
        };
        let name = format!("STAGEDEX_{}", flag.to_uppercase().replace('-', "_"));
        let argument = argument.env(name).hide_env_values(true);
        match argument.get_action() {
            ArgAction::SetTrue => argument.value_parser(BoolishValueParser::new()),
            _ => argument,
        }
    });
    command.mut_subcommands(add_environment_variables)
}

fn get_exit_status(error: &anyhow::Error) -> ExitCode {
    let code = error.downcast_ref().and_then(ClientError::get_code);
    let kind = error.downcast_ref::<Error>().map(|error| &error.kind);
    if code == Some(ErrorCode::Conflict) || kind == Some(&ErrorKind::Conflict) {
        ExitCode::from(CONFLICT_EXIT_STATUS)
    } else {
        ExitCode::FAILURE
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn command_definitions_are_consistent() {
        add_environment_variables(Command::command()).debug_assert();
    }

    #[test]
    fn client_command_refuses_a_repeated_flag_that_has_one_value() {
        let parse = |line: &str| {
            let arguments = ["stagedex"].into_iter().chain(line.split(' '));
            let matches = Command::command().try_get_matches_from(arguments);
            matches.map(drop).map_err(|error| error.kind())
        };
        for line in [
            "delete t --filter a --filter b",
            "query t --filter a --filter b",
            "query t --text a --text b",
            "build t --vector a --vector b",
            "table create t --key a --key b",
            "table restore t --version 1 --version 2",
            "append t a --format jsonl --format parquet",
        ] {
            let expected = clap::error::ErrorKind::ArgumentConflict;
            assert_eq!(parse(line), Err(expected), "{line}");
        }
        for line in [
            "build t --scalar a --scalar b --url a --url b",
            "up --data-dir a --workers 1 --workers 2",
            "worker --store a --threads 1 --threads 2",
        ] {
            assert_eq!(parse(line), Ok(()), "{line}");
        }
    }
}
