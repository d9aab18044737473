//! `stagedex build compare`: replays queries against the served indexes and against a staged build.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use serde_json::value::RawValue;

use super::ClientArgs;
use super::demo::compute_percentile_ms;
use super::output::format_table;
use crate::api::{Consistency, FacetCount, QueryRequest, QueryResponse};
use crate::client::{Client, ClientError};

const LISTED_QUERY_COUNT: usize = 5;
/// The rounding error that a mean of fractions may have.
const OVERLAP_TOLERANCE: f64 = 1e-9;

/// One part of a response, as the count of each item: its keys, its matches, or a facet's values.
type ItemCounts = BTreeMap<String, u64>;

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
    /// The queries that find nothing on either side. The mean omits them.
    skipped_query_count: usize,
    mean_overlap: f64,
    served: SideReport,
    staged: SideReport,
    /// The queries whose results differ most, lowest first.
    lowest_overlaps: Vec<QueryOverlap>,
}

#[derive(Serialize)]
struct QueryOverlap {
    line: usize,
    /// The lowest of those of the rows, of `match_count` and of each facet.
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
    /// Returns the parts of the response, or none if this side lacks the row of `vector_key`.
    async fn run_query(
        &mut self,
        client: &Client,
        (table, key_column): (&str, &str),
        query: &QueryRequest,
    ) -> Result<Vec<ItemCounts>> {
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
        let response = client.query(table, &request).await;
        self.latencies.push(start_time.elapsed());
        let parts = match response {
            Err(ClientError::Api {
                status: 404,
                detail,
            }) if detail.version.is_some() && query.vector_key.is_some() => Vec::new(),
            response => list_parts(&response?, key_column)?,
        };
        self.empty_result_count += usize::from(parts.iter().all(|part| count_items(part) == 0));
        Ok(parts)
    }

    fn create_report(mut self) -> SideReport {
        SideReport {
            p50_ms: compute_percentile_ms(&mut self.latencies, 50),
            p99_ms: compute_percentile_ms(&mut self.latencies, 99),
            empty_result_count: self.empty_result_count,
        }
    }
}

fn list_parts(response: &QueryResponse, key_column: &str) -> Result<Vec<ItemCounts>> {
    let rows: Vec<BTreeMap<String, Box<RawValue>>> = response.decode_rows()?;
    let keys = rows.iter().filter_map(|row| row.get(key_column));
    let mut parts = vec![
        keys.map(|key| (key.get().to_owned(), 1)).collect(),
        ItemCounts::from_iter(response.match_count.map(|count| (String::new(), count))),
    ];
    for facet in response.facets.iter().flatten() {
        let mut counts = ItemCounts::new();
        for entry in facet {
            let (item, count) = match entry {
                FacetCount::Value { value, count } => (value.to_string(), count),
                FacetCount::Range { from, to, count } => (format!("{from}..{to}"), count),
            };
            *counts.entry(item).or_default() += count;
        }
        parts.push(counts);
    }
    Ok(parts)
}

fn count_items(part: &ItemCounts) -> u64 {
    part.values().sum()
}

/// Returns the lowest overlap of any part: the items that both sides have, as a fraction of the
/// larger side. Returns `None` if neither has any item.
fn compute_overlap(left: &[ItemCounts], right: &[ItemCounts]) -> Option<f64> {
    let empty = ItemCounts::new();
    let overlaps = (0..left.len().max(right.len())).filter_map(|index| {
        let [left, right] = [left, right].map(|parts| parts.get(index).unwrap_or(&empty));
        let shared = left
            .iter()
            .filter_map(|(item, count)| Some(count.min(right.get(item)?)));
        let total_count = count_items(left).max(count_items(right));
        (total_count > 0).then(|| shared.sum::<u64>() as f64 / total_count as f64)
    });
    overlaps.reduce(f64::min)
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
        let line = *line;
        let overlap = compute_overlap(&results[0], &results[1]);
        overlaps.extend(overlap.map(|overlap| QueryOverlap { line, overlap }));
    }
    ensure!(
        !overlaps.is_empty(),
        "no query of {} finds a row on either side, so nothing was compared",
        args.file.display()
    );
    let skipped_query_count = queries.len() - overlaps.len();
    let mean_overlap = overlaps.iter().map(|it| it.overlap).sum::<f64>() / overlaps.len() as f64;
    overlaps.retain(|it| it.overlap < 1.0);
    overlaps.sort_by(|left, right| left.overlap.total_cmp(&right.overlap));
    overlaps.truncate(LISTED_QUERY_COUNT);
    let [served, staged] = sides.map(Side::create_report);
    let comparison = Comparison {
        query_count: queries.len(),
        skipped_query_count,
        mean_overlap,
        served,
        staged,
        lowest_overlaps: overlaps,
    };
    output.print_response(&comparison, format_comparison)?;
    let min_overlap = args.min_overlap.unwrap_or(0.0);
    ensure!(
        mean_overlap + OVERLAP_TOLERANCE >= min_overlap,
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
        .zip(text.trim_start_matches('\u{FEFF}').lines())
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
        comparison.query_count - comparison.skipped_query_count,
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
