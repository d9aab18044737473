//! `stagedex build compare`: replays queries against the served indexes and against a staged build.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use serde_json::value::RawValue;

use super::ClientArgs;
use super::demo::compute_percentile_ms;
use super::output::format_table;
use crate::api::{Consistency, QueryRequest, QueryResponse};
use crate::client::Client;

const LISTED_QUERY_COUNT: usize = 5;

#[derive(Debug, clap::Args)]
pub(super) struct CompareArgs {
    table: String,
    build_id: String,
    /// JSON Lines: the body of one query on each line
    file: PathBuf,
    /// Fail if the mean overlap is below this fraction
    #[arg(long, value_name = "FRACTION", value_parser = parse_fraction)]
    min_overlap: Option<f64>,
}

#[derive(Serialize)]
struct Comparison {
    query_count: usize,
    mean_overlap: f64,
    served: SideReport,
    staged: SideReport,
    /// The queries whose results differ most, lowest first.
    lowest_overlaps: Vec<QueryOverlap>,
}

#[derive(Serialize)]
struct QueryOverlap {
    line: usize,
    /// The rows that both results have, as a fraction of the longer one. It is 1 if both are empty.
    overlap: f64,
}

#[derive(Serialize)]
struct SideReport {
    p50_ms: f64,
    p99_ms: f64,
    empty_result_count: usize,
}

/// The responses of the served indexes, or those of the staged build.
#[derive(Default)]
struct Side {
    staged_build: Option<String>,
    latencies: Vec<Duration>,
    empty_result_count: usize,
}

impl Side {
    /// Returns the JSON text of each row's value in `key_column`.
    async fn run_query(
        &mut self,
        client: &Client,
        (table, key_column): (&str, &str),
        query: &QueryRequest,
    ) -> Result<BTreeSet<String>> {
        // Every read of a staged build reads the head, as a strong one does. A bounded one does not
        // also wait for a replacement to resolve the latest writes.
        let consistency = match self.staged_build {
            Some(_) => Consistency::Bounded,
            None => Consistency::Strong,
        };
        let request = QueryRequest {
            staged_build: self.staged_build.clone(),
            consistency: Some(consistency),
            ..query.clone()
        };
        let start_time = Instant::now();
        let response: QueryResponse = client.query(table, &request).await?;
        self.latencies.push(start_time.elapsed());
        let rows: Vec<BTreeMap<String, Box<RawValue>>> = response.decode_rows()?;
        self.empty_result_count += usize::from(rows.is_empty());
        let keys = rows.iter().filter_map(|row| row.get(key_column));
        Ok(keys.map(|key| key.get().to_owned()).collect())
    }

    fn create_report(mut self) -> SideReport {
        SideReport {
            p50_ms: compute_percentile_ms(&mut self.latencies, 50),
            p99_ms: compute_percentile_ms(&mut self.latencies, 99),
            empty_result_count: self.empty_result_count,
        }
    }
}

pub(super) async fn run(args: &CompareArgs, client: &Client, output: &ClientArgs) -> Result<()> {
    let queries = read_queries(args)?;
    let key_column = client.get_table(&args.table, None).await?.key;
    let mut sides = [None, Some(args.build_id.clone())].map(|staged_build| Side {
        staged_build,
        ..Side::default()
    });
    let mut overlaps = Vec::new();
    for (index, (line, query)) in queries.iter().enumerate() {
        let mut results = Vec::new();
        // The second query of a pair finds shared content in the cache, so the order alternates.
        for side in [index % 2, 1 - index % 2] {
            let result = sides[side].run_query(client, (&args.table, &key_column), query);
            results.push(result.await.with_context(|| describe_line(args, *line))?);
        }
        let overlap = match results[0].len().max(results[1].len()) {
            0 => 1.0,
            row_count => results[0].intersection(&results[1]).count() as f64 / row_count as f64,
        };
        overlaps.push(QueryOverlap {
            line: *line,
            overlap,
        });
    }
    let mean_overlap = overlaps.iter().map(|it| it.overlap).sum::<f64>() / queries.len() as f64;
    overlaps.retain(|it| it.overlap < 1.0);
    overlaps.sort_by(|left, right| left.overlap.total_cmp(&right.overlap));
    overlaps.truncate(LISTED_QUERY_COUNT);
    let [served, staged] = sides.map(Side::create_report);
    let comparison = Comparison {
        query_count: queries.len(),
        mean_overlap,
        served,
        staged,
        lowest_overlaps: overlaps,
    };
    output.print_response(&comparison, format_comparison)?;
    let min_overlap = args.min_overlap.unwrap_or(0.0);
    ensure!(
        mean_overlap >= min_overlap,
        "the mean overlap is {mean_overlap:.3}, below --min-overlap {min_overlap}"
    );
    Ok(())
}

/// Returns each query with its line number.
fn read_queries(args: &CompareArgs) -> Result<Vec<(usize, QueryRequest)>> {
    let path = args.file.display();
    let text =
        std::fs::read_to_string(&args.file).with_context(|| format!("cannot read {path}"))?;
    let mut queries = Vec::new();
    for (line, text) in (1..)
        .zip(text.lines())
        .filter(|(_, it)| !it.trim().is_empty())
    {
        let query: QueryRequest =
            serde_json::from_str(text).with_context(|| describe_line(args, line))?;
        ensure!(
            query.version.is_none(),
            "{} has version, but a staged build is compared on the latest",
            describe_line(args, line)
        );
        queries.push((line, query));
    }
    ensure!(!queries.is_empty(), "{path} has no query");
    Ok(queries)
}

fn describe_line(args: &CompareArgs, line: usize) -> String {
    format!("line {line} of {}", args.file.display())
}

fn parse_fraction(text: &str) -> Result<f64> {
    let fraction = text.parse()?;
    ensure!(
        (0.0..=1.0).contains(&fraction),
        "expected a number from 0 to 1"
    );
    Ok(fraction)
}

fn format_comparison(comparison: &Comparison) -> String {
    let sides = [
        ("served", &comparison.served),
        ("staged", &comparison.staged),
    ];
    let rows = sides.into_iter().map(|(name, side)| {
        [
            name.to_owned(),
            format!("{:.1} ms", side.p50_ms),
            format!("{:.1} ms", side.p99_ms),
            side.empty_result_count.to_string(),
        ]
    });
    let mut text = format!(
        "Mean overlap of {} queries: {:.3}\n\n{}",
        comparison.query_count,
        comparison.mean_overlap,
        format_table(&["INDEXES", "P50", "P99", "EMPTY RESULTS"], rows)
    );
    if !comparison.lowest_overlaps.is_empty() {
        let overlaps = comparison.lowest_overlaps.iter();
        let rows = overlaps.map(|it| [it.line.to_string(), format!("{:.3}", it.overlap)]);
        text += &format!("\n\n{}", format_table(&["LINE", "LOWEST OVERLAP"], rows));
    }
    text
}
