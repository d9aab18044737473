//! Builds an index of generated rows in a directory, and measures its searches.
//!
//! No vector is stored, so one machine can hold a real shard of a table of billions of rows. Such a
//! table costs one route, and the search of that shard times the shard count.

mod build;
mod category_filter;
mod files;
mod search;

use std::path::PathBuf;

use clap::{Parser, Subcommand};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
struct Arguments {
    directory: PathBuf,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Writes the index, and the exact neighbors of the queries
    Build(build::BuildArguments),
    /// Prints the recall and the mean cost of a query
    Search(search::SearchArguments),
}

fn main() -> stagedex_core::Result<()> {
    let Arguments { directory, command } = Arguments::parse();
    match command {
        Command::Build(arguments) => build::build_index(&directory, arguments),
        Command::Search(arguments) => search::measure_searches(&directory, &arguments),
    }
}
