//! Runs cases of the recall gate in parallel, and prints their figures.

use std::num::NonZero;
use std::path::PathBuf;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Instant;

use anyhow::{Result, ensure};
use clap::Parser;
use regex::Regex;
use stagedex_recall_gate::{
    Case, Measurement, SampleOptions, check_recall, draw_case, list_embedding_cases,
    list_generated_cases, measure_case,
};

/// Prints the vector index's recall and its mean cost for a query, for each case and filter.
///
/// A line starts with FAIL if a recall is under 0.95, or if 1% of its queries have no true hit.
#[derive(Parser)]
struct Arguments {
    /// Regular expressions, of which a case's name must match one [default: all cases]
    patterns: Vec<Regex>,
    /// Prints only the names of the cases
    #[arg(long)]
    list: bool,
    /// Adds cases for the output directory of `python -m benchmarks.embeddings`
    #[arg(long, value_name = "DIRECTORY")]
    embeddings: Option<PathBuf>,
    /// Replaces the fixed cases with those that the generator draws from the seeds FIRST to LAST
    #[arg(long, num_args = 2, value_names = ["FIRST", "LAST"])]
    generate: Option<Vec<u64>>,
    /// The number of cases that are in memory at once [default: the number of cores]
    #[arg(long)]
    jobs: Option<NonZero<usize>>,
    #[command(flatten)]
    options: SampleOptions,
}

/// Prints the lines of `case`, and returns whether it passed.
fn run_case(case: &Case, options: SampleOptions, name_width: usize) -> bool {
    let (start_time, name) = (Instant::now(), &case.name);
    let measurements = match measure_case(case, options) {
        Ok(measurements) => measurements,
        Err(error) => {
            println!("ERROR {name} {error:#}");
            return false;
        }
    };
    let seconds = start_time.elapsed().as_secs_f64();
    let format_line = |group: &[Measurement]| {
        let status = match check_recall(group) {
            Ok(()) => "ok",

            Err(_) => "FAIL",
        };
        let columns = Vec::from_iter(group.iter().map(Measurement::to_string)).join(" | ");
        format!(
            "{status:5} {name:name_width$} {:13} {seconds:5.1} | {columns}",
            group[0].selection_name
        )
    };
    let groups = measurements.chunk_by(|a, b| a.selection_name == b.selection_name);
    let heading = case.description.iter().map(|it| format!("{name}: {it}"));
    let lines = Vec::from_iter(heading.chain(groups.map(format_line)));
    println!("{}", lines.join("\n"));
    check_recall(&measurements).is_ok()
}

fn main() -> Result<()> {
    let Arguments {
        patterns,
        list,
        embeddings,
        generate,
        jobs,
        options,
    } = Arguments::parse();
    let mut cases = embeddings.map_or(Ok(Vec::new()), |it| list_embedding_cases(&it))?;
    cases.extend(match generate {
        Some(seeds) => (seeds[0]..=seeds[1]).map(draw_case).collect(),
        None => list_generated_cases(),
    });
    cases.retain(|case| patterns.is_empty() || patterns.iter().any(|it| it.is_match(&case.name)));
    ensure!(
        !cases.is_empty(),
        "no case matches; --list prints the names"
    );
    if list {
        cases.iter().for_each(|case| println!("{}", case.name));
        return Ok(());
    }
    let name_width = cases.iter().map(|it| it.name.len()).fold(0, usize::max);
    println!(
        "      {:name_width$} rows        seconds | {}",
        "case",
        Measurement::HEADER
    );
    let (next_index, failure_count) = (AtomicUsize::new(0), AtomicUsize::new(0));
    // With Rayon, a thread that waits for a case's tasks would start further cases without limit.
    std::thread::scope(|scope| {
        for _ in 0..jobs.map_or_else(rayon::current_num_threads, NonZero::get) {
            scope.spawn(|| {
                while let Some(case) = cases.get(next_index.fetch_add(1, Relaxed)) {
                    failure_count
                        .fetch_add(usize::from(!run_case(case, options, name_width)), Relaxed);
                }
            });
        }
    });
    let failure_count = failure_count.into_inner();
    ensure!(
        failure_count == 0,
        "{failure_count} of {} cases failed",
        cases.len()
    );
    Ok(())
}
