//! Runs a case's queries, and compares their hits with the ground truth.

use std::collections::BTreeSet;
use std::fmt;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rayon::prelude::*;
use rustix::time::{ClockId, clock_gettime};
use stagedex_core::MemoryFiles;

use crate::adapter::{Index, SearchOutcome, Searcher};
use crate::case::Case;
use crate::ground_truth::{compute_distance, compute_tie_bound, find_nearest_distances};
use crate::sampler::{SampleOptions, Sampler, get_row};
use crate::selection::{Selection, create_selections};

struct QueryResult {
    recall: f64,
    cpu_time: Duration,
    outcome: SearchOutcome,
}

/// The results of one kind of query under one selection.
pub struct Measurement {
    pub selection_name: String,
    pub query_kind: String,
    results: Vec<QueryResult>,
}

impl Measurement {
    /// Names the displayed columns, which are means for one query.
    pub const HEADER: &str =
        "queries   recall ±error no hit      kB scanned refined  exact  CPU µs";

    pub fn compute_recall(&self) -> f64 {
        self.compute_mean(|it| it.recall)
    }

    /// Returns the share of the queries that got none of their true hits.
    pub fn compute_no_hit_share(&self) -> f64 {
        self.compute_mean(|it| f64::from(it.recall == 0.0))
    }

    pub fn compute_read_bytes(&self) -> f64 {
        self.compute_mean(|it| it.outcome.read_bytes as f64)
    }

    fn compute_mean(&self, get_value: impl Fn(&QueryResult) -> f64) -> f64 {
        self.results.iter().map(get_value).sum::<f64>() / self.results.len() as f64
    }
}

impl fmt::Display for Measurement {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let recall = self.compute_recall();
        let variance = self.compute_mean(|it| (it.recall - recall).powi(2));
        write!(
            formatter,
            "{:10} {recall:.3} ±{:.3} {:6.3} {:7.0} {:7.0} {:7.0} {:6.0} {:7.0}",
            self.query_kind,
            (variance / self.results.len() as f64).sqrt(),
            self.compute_no_hit_share(),
            self.compute_read_bytes() / 1e3,
            self.compute_mean(|it| it.outcome.scanned_row_count as f64),
            self.compute_mean(|it| it.outcome.refine_read_count as f64),
            self.compute_mean(|it| it.outcome.exact_read_count as f64),
            self.compute_mean(|it| it.cpu_time.as_secs_f64() * 1e6),
        )
    }
}

/// Returns the measurements by selection and then by kind of query.
pub fn measure_case(case: &Case, options: SampleOptions) -> Result<Vec<Measurement>> {
    let (sampler, files) = (Sampler::new(options), MemoryFiles::default());
    let dataset = (case.create_dataset)(&sampler)?;
    let selections = create_selections(&dataset, case.has_filters, &sampler);
    let index = Index::build(case, &dataset, &files)?;
    let (metric, rows) = (case.metric, &dataset.rows);
    let ground_truths = Vec::from_iter(dataset.queries.iter().map(|(_, queries)| {
        find_nearest_distances(metric, rows, queries, &selections, case.limit)
    }));
    let mut measurements = Vec::new();
    for (selection_index, selection) in selections.iter().enumerate() {
        let searcher = Searcher::new(&index, selection)?;
        for ((kind, queries), ground_truth) in dataset.queries.iter().zip(&ground_truths) {
            let run_query = |query_index| {
                let query = get_row(queries, query_index);
                let start_time = get_thread_cpu_time()?;
                let outcome = searcher.search(query, case.limit)?;
                let cpu_time = get_thread_cpu_time()? - start_time;
                let expected = &ground_truth[(query_index, selection_index)];
                check_hits(&outcome.row_indexes, selection, expected.len())?;
                let recall = expected.last().map_or(1.0, |&last| {
                    let distances = outcome
                        .row_indexes
                        .iter()
                        .map(|&it| compute_distance(metric, query, get_row(rows, it)));
                    let found_count = distances
                        .filter(|&it| it <= compute_tie_bound(metric, last))
                        .count();
                    found_count as f64 / expected.len() as f64
                });
                Ok(QueryResult {
                    recall,
                    cpu_time,
                    outcome,
                })
            };
            let results: Result<Vec<_>> = (0..queries.nrows())
                .into_par_iter()
                .map(run_query)
                .collect();
            let results = results.with_context(|| format!("{kind} queries, {}", selection.name))?;
            measurements.push(Measurement {
                selection_name: selection.name.clone(),
                query_kind: kind.clone(),
                results,
            });
        }
    }
    Ok(measurements)
}

fn get_thread_cpu_time() -> Result<Duration> {
    Ok(clock_gettime(ClockId::ThreadCPUTime).try_into()?)
}

fn check_hits(row_indexes: &[usize], selection: &Selection, expected_count: usize) -> Result<()> {
    let selected = BTreeSet::from_iter(row_indexes.iter().filter(|&&it| selection.is_selected[it]));
    ensure!(
        row_indexes.len() == expected_count && selected.len() == expected_count,
        "expected {expected_count} distinct selected rows, got {row_indexes:?}"
    );
    Ok(())
}
