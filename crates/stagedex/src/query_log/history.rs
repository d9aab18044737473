//! The counts and durations of a node's recent queries, and their sum over nodes.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use stagedex_core::{Environment, SystemEnvironment};

use crate::api::{ErrorCode, QueryHistory, QueryInterval};

const INTERVAL_SECONDS: u64 = 5;
const MAX_INTERVAL_COUNT: u64 = 180;
const BUCKETS_PER_DOUBLING: f64 = 4.0;

#[derive(Clone, Default, Serialize, Deserialize)]
struct IntervalCounts {
    refused_count: u64,
    failed_count: u64,
    client_error_count: u64,
    /// The queries other than refusals and client errors, by the logarithm of their microseconds.
    duration_histogram: BTreeMap<u8, u64>,
}

/// Intervals by their index since the Unix epoch. The wall clock only aligns the nodes' plots.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct NodeHistory {
    /// Random. Of the copies with one `id`, the latest has the highest `query_count`.
    id: u64,
    query_count: u64,
    start_index: u64,
    intervals: BTreeMap<u64, IntervalCounts>,
}

fn compute_index(unix_time: Duration) -> u64 {
    unix_time.as_secs() / INTERVAL_SECONDS
}

impl NodeHistory {
    pub fn new(unix_time: Duration) -> Self {
        Self {
            id: SystemEnvironment.generate_random(),
            query_count: 0,
            start_index: compute_index(unix_time),
            intervals: BTreeMap::new(),
        }
    }

    /// Whether any of its queries is recent enough for the plots at `unix_time`.
    pub fn is_recent(&self, unix_time: Duration) -> bool {
        let mut indexes = self.intervals.keys();
        indexes.any(|index| index.abs_diff(compute_index(unix_time)) <= MAX_INTERVAL_COUNT)
    }

    pub fn record_query(
        &mut self,
        unix_time: Duration,
        duration: Duration,
        code: Option<ErrorCode>,
    ) {
        use ErrorCode::{DamagedFile, Internal, Overloaded, Unavailable};
        let index = compute_index(unix_time);
        if !self.intervals.contains_key(&index) {
            self.intervals
                .retain(|other, _| other.abs_diff(index) <= MAX_INTERVAL_COUNT);
        }
        self.query_count += 1;
        let counts = self.intervals.entry(index).or_default();
        match code {
            None | Some(Unavailable | DamagedFile | Internal) => {
                let bucket = (duration.as_micros() as f64).log2() * BUCKETS_PER_DOUBLING;
                *counts
                    .duration_histogram
                    .entry(bucket.ceil() as u8)
                    .or_default() += 1;
                counts.failed_count += u64::from(code.is_some());
            }
            Some(Overloaded) => counts.refused_count += 1,
            Some(_) => counts.client_error_count += 1,
        }
    }
}

/// Keeps only the latest copy of each of `histories`.
pub(crate) fn remove_older_copies(histories: &mut Vec<NodeHistory>) {
    histories.sort_by_key(|history| (history.id, Reverse(history.query_count)));
    histories.dedup_by_key(|history| history.id);
}

/// Sums the intervals of `histories` that are complete at `unix_time`.
pub(crate) fn merge_histories(
    histories: &[NodeHistory],
    unreachable_nodes: Vec<String>,
    unix_time: Duration,
) -> QueryHistory {
    let end_index = compute_index(unix_time);
    let start_index = histories.iter().map(|history| history.start_index).min();
    let start_index = start_index.unwrap_or(end_index);
    let indexes = start_index.max(end_index.saturating_sub(MAX_INTERVAL_COUNT))..end_index;
    QueryHistory {
        interval_ms: INTERVAL_SECONDS * 1000,
        intervals: Vec::from_iter(indexes.map(|index| merge_interval(histories, index))),
        unreachable_nodes,
    }
}

fn merge_interval(histories: &[NodeHistory], index: u64) -> QueryInterval {
    let mut total = IntervalCounts::default();
    for counts in histories
        .iter()
        .filter_map(|history| history.intervals.get(&index))
    {
        total.refused_count += counts.refused_count;
        total.failed_count += counts.failed_count;
        total.client_error_count += counts.client_error_count;
        for (&bucket, count) in &counts.duration_histogram {
            *total.duration_histogram.entry(bucket).or_default() += count;
        }
    }
    let timed_count: u64 = total.duration_histogram.values().sum();
    let compute_percentile_ms = |percent: u64| {
        let mut rank = 0;
        let (&bucket, _) = total.duration_histogram.iter().find(|&(_, count)| {
            rank += count;
            100 * rank >= percent * timed_count
        })?;
        Some((f64::from(bucket) / BUCKETS_PER_DOUBLING).exp2().round() / 1000.0)
    };
    QueryInterval {
        start_time_ms: index * INTERVAL_SECONDS * 1000,
        query_count: timed_count + total.refused_count + total.client_error_count,
        refused_count: total.refused_count,
        failed_count: total.failed_count,
        client_error_count: total.client_error_count,
        p50_ms: compute_percentile_ms(50),
        p99_ms: compute_percentile_ms(99),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const START_TIME: Duration = Duration::from_secs(1000);
    const INTERVAL: Duration = Duration::from_secs(INTERVAL_SECONDS);

    #[test]
    fn percentiles_are_those_of_the_queries_of_all_nodes() {
        let mut histories = [START_TIME; 2].map(NodeHistory::new);
        for (node_index, query_count, duration_ms, code) in [
            (0, 98, 10, None),
            (0, 500, 0, Some(ErrorCode::Overloaded)),
            (1, 2, 3000, Some(ErrorCode::Unavailable)),
            (1, 7, 0, Some(ErrorCode::NotFound)),
        ] {
            for _ in 0..query_count {
                histories[node_index].record_query(
                    START_TIME,
                    Duration::from_millis(duration_ms),
                    code,
                );
            }
        }
        let history = merge_histories(&histories, Vec::new(), START_TIME + 2 * INTERVAL);
        let [busy, idle] = &history.intervals[..] else {
            panic!("expected two intervals: {history:?}");
        };
        let error_counts = (
            busy.refused_count,
            busy.failed_count,
            busy.client_error_count,
        );
        assert_eq!((busy.query_count, error_counts), (607, (500, 2, 7)));
        assert!((10.0..11.9).contains(&busy.p50_ms.unwrap()));
        assert!((3000.0..3570.0).contains(&busy.p99_ms.unwrap()));
        assert_eq!((idle.query_count, idle.p50_ms), (0, None));
    }

    #[test]
    fn history_is_bounded_and_has_no_interval_without_a_node() {
        assert_eq!(merge_histories(&[], Vec::new(), START_TIME).intervals, []);
        let mut history = NodeHistory::new(START_TIME);
        for index in 0..1000 {
            history.record_query(START_TIME + index * INTERVAL, Duration::ZERO, None);
        }
        assert_eq!(history.intervals.len(), 181);
        let merged = merge_histories(&[history], Vec::new(), START_TIME + 999 * INTERVAL);
        let query_counts = merged.intervals.iter().map(|interval| interval.query_count);
        assert_eq!(Vec::from_iter(query_counts), [1; 180]);
    }
}
