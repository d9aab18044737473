//! The `stagedex-bench` binary.

mod coordinator;
mod metadata;
mod operations;
mod queries;
mod table_args;
mod traffic;
mod upload;
mod writes;

use anyhow::Result;
use clap::Parser;
use stagedex::commands::demo::main_job;
use stagedex::commands::generate;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Benchmarks of Stagedex
#[derive(Debug, Parser)]
#[command(version, args_override_self = true, max_term_width = 100)]
enum Command {
    /// Measure builds, with optional faults, appends and queries, on a temporary cluster
    Build(main_job::MainJobArgs),
    /// Measure the coordinator with simulated workers, on a table that exists only as metadata
    Coordinator(coordinator::CoordinatorBenchArgs),
    /// Write generated rows as `stagedex generate` does, whichever release is measured
    Generate(generate::GenerateArgs),
    /// Measure appends, queries and commits on a table of many tiny fragments, with many processes
    Metadata(metadata::MetadataArgs),
    /// Time append, upsert, delete, auto_index, verify and cleanup on a temporary cluster
    Operations(operations::OperationsArgs),
    /// Measure the rates and latencies of a fixed set of queries, on a temporary or an existing cluster
    Queries(queries::QueryBenchArgs),
    /// Send an open-loop mix of new queries to a table of generated rows, and check every answer
    Traffic(traffic::TrafficArgs),
    /// Generate rows, send them to a table, and compute their exact neighbors
    Upload(upload::UploadArgs),
    /// Measure concurrent upserts, updates and deletes on a temporary cluster whose store has latency
    Writes(writes::WritesArgs),
}

impl Command {
    async fn run(self) -> Result<()> {
        match self {
            Self::Build(args) => main_job::run(args).await,
            Self::Coordinator(args) => coordinator::run(args).await,
            Self::Generate(args) => generate::run(args),
            Self::Metadata(args) => metadata::run(args).await,
            Self::Operations(args) => operations::run(args).await,
            Self::Queries(args) => queries::run(args).await,
            Self::Traffic(args) => traffic::run(args).await,
            Self::Upload(args) => upload::run(args).await,
            Self::Writes(args) => writes::run(args).await,
        }
    }
}

fn main() -> std::process::ExitCode {
    let command = Command::parse();
    let thread_count = match &command {
        Command::Queries(args) => args.get_thread_count(),
        Command::Traffic(_) | Command::Upload(_) => stagedex::system::get_core_count().min(4),
        _ => stagedex::system::get_core_count().clamp(2, 16),
    };
    stagedex::cli::run_command(command.run(), thread_count, "warn")
}
