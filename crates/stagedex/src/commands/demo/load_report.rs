//! The outcomes and latencies of a query load.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use serde::Serialize;

use super::answer::Recall;

const OVERLOAD_STATUS: u16 = 429;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct Failure {
    /// 200 for a wrong answer; `None` if no response arrived.
    pub status: Option<u16>,
    pub body: String,
}

/// The queries that failed with one status and body.
#[derive(Debug, Serialize)]
pub struct ErrorReport {
    #[serde(flatten)]
    failure: Failure,
    count: usize,
    first_second: usize,
    last_second: usize,
}

/// Percentiles are of the queries that were not refused.
#[derive(Debug, Default, Serialize)]
pub struct LoadReport {
    pub query_count: usize,
    /// Queries that failed, timed out, were refused or returned a wrong answer.
    pub failed_count: usize,
    pub refused_count: usize,
    pub first_error: Option<String>,
    pub recall: Option<f64>,
    /// Right answers a second.
    pub goodput: f64,
    /// The fewest right answers to the queries of any whole second.
    pub worst_second_goodput: usize,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub worst_second_p99_ms: f64,
    pub max_ms: f64,
    /// From a query's scheduled time until the client sent it. The latencies include it.
    pub send_delay_p99_ms: f64,
    /// Each whole second of the load, in order.
    pub seconds: Vec<GroupReport>,
    pub kinds: BTreeMap<&'static str, GroupReport>,
    /// By the address of the node that answered.
    pub nodes: BTreeMap<Arc<str>, GroupReport>,
    /// Every failure, earliest first.
    pub errors: Vec<ErrorReport>,
}

/// The queries of one kind or node, or those that were scheduled in one second.
#[derive(Debug, Serialize)]
pub struct GroupReport {
    answered_count: usize,
    failed_count: usize,
    p50_ms: f64,
    p99_ms: f64,
}

/// What is recorded for one [`GroupReport`].
#[derive(Default)]
struct Group {
    latencies: Vec<Duration>,
    answered_count: usize,
    failed_count: usize,
}

impl Group {
    fn create_report(&mut self) -> GroupReport {
        GroupReport {
            answered_count: self.answered_count,
            failed_count: self.failed_count,
            p50_ms: compute_percentile_ms(&mut self.latencies, 50),
            p99_ms: compute_percentile_ms(&mut self.latencies, 99),
        }
    }
}

pub struct Recorder {
    start_time: Instant,
    total: Group,
    send_delays: Vec<Duration>,
    seconds: Vec<Group>,
    kinds: BTreeMap<&'static str, Group>,
    nodes: BTreeMap<Arc<str>, Group>,
    recall: Recall,
    errors: BTreeMap<Failure, ErrorReport>,
}

impl Recorder {
    pub fn start() -> Self {
        Self {
            start_time: Instant::now(),
            total: Group::default(),
            send_delays: Vec::new(),
            seconds: Vec::new(),
            kinds: BTreeMap::new(),
            nodes: BTreeMap::new(),
            recall: Recall::default(),
            errors: BTreeMap::new(),
        }
    }

    pub fn add_send_delay(&mut self, delay: Duration) {
        self.send_delays.push(delay);
    }

    pub fn add_outcome(
        &mut self,
        kind: &'static str,
        address: Option<Arc<str>>,
        scheduled_time: Instant,
        latency: Duration,
        outcome: Result<Recall, Failure>,
    ) {
        let second = (scheduled_time - self.start_time).as_secs() as usize;
        let second_count = self.seconds.len().max(second + 1);
        self.seconds.resize_with(second_count, Group::default);
        let is_refused =
            matches!(&outcome, Err(failure) if failure.status == Some(OVERLOAD_STATUS));
        let kind_group = self.kinds.entry(kind).or_default();
        let node_group = address.map(|address| self.nodes.entry(address).or_default());
        let groups = [&mut self.total, &mut self.seconds[second], kind_group];
        for group in groups.into_iter().chain(node_group) {
            group.answered_count += usize::from(outcome.is_ok());
            group.failed_count += usize::from(outcome.is_err());
            group.latencies.extend((!is_refused).then_some(latency));
        }
        match outcome {
            Ok(recall) => self.recall += recall,
            Err(failure) => {
                let report = self.errors.entry(failure.clone()).or_insert(ErrorReport {
                    failure,
                    count: 0,
                    first_second: second,
                    last_second: second,
                });
                report.count += 1;
                report.first_second = report.first_second.min(second);
                report.last_second = report.last_second.max(second);
            }
        }
    }

    pub fn create_report(&mut self, stop_time: Instant) -> LoadReport {
        let duration = stop_time - self.start_time;
        let total = self.total.create_report();
        let query_count = total.answered_count + total.failed_count;
        self.seconds.truncate(duration.as_secs().max(1) as usize);
        let seconds: Vec<_> = self.seconds.iter_mut().map(Group::create_report).collect();
        let mut errors = Vec::from_iter(std::mem::take(&mut self.errors).into_values());
        errors.sort_by_key(|error| error.first_second);
        LoadReport {
            query_count,
            failed_count: total.failed_count,
            refused_count: query_count - self.total.latencies.len(),
            first_error: errors.first().map(|error| error.failure.body.clone()),
            recall: self.recall.compute_ratio(),
            goodput: total.answered_count as f64 / duration.as_secs_f64(),
            worst_second_goodput: seconds.iter().map(|s| s.answered_count).min().unwrap_or(0),
            p50_ms: total.p50_ms,
            p99_ms: total.p99_ms,
            worst_second_p99_ms: seconds.iter().map(|s| s.p99_ms).fold(0.0, f64::max),
            max_ms: compute_percentile_ms(&mut self.total.latencies, 100),
            send_delay_p99_ms: compute_percentile_ms(&mut self.send_delays, 99),
            seconds,
            kinds: create_group_reports(&mut self.kinds),
            nodes: create_group_reports(&mut self.nodes),
            errors,
        }
    }
}

fn create_group_reports<K: Clone + Ord>(
    groups: &mut BTreeMap<K, Group>,
) -> BTreeMap<K, GroupReport> {
    let groups = groups.iter_mut();
    groups
        .map(|(key, group)| (key.clone(), group.create_report()))
        .collect()
}

pub(crate) fn compute_percentile_ms(latencies: &mut [Duration], percent: usize) -> f64 {
    match (latencies.len() * percent).div_ceil(100).checked_sub(1) {
        Some(rank) => latencies.select_nth_unstable(rank).1.as_micros() as f64 / 1e3,
        None => 0.0,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_slow_second_is_reported_and_refusals_count_as_failures() {
        let mut recorder = Recorder::start();
        let start_time = recorder.start_time;
        for index in 0..1000 {
            let latency = Duration::from_millis(if (300..305).contains(&index) { 80 } else { 1 });
            let outcome = match index {
                700..710 => Err(Failure {
                    status: Some(OVERLOAD_STATUS),
                    body: "overloaded".into(),
                }),
                _ => Ok(Recall::default()),
            };
            let scheduled_time = start_time + Duration::from_millis(10 * index);
            recorder.add_outcome(
                ["even", "odd"][index as usize % 2],
                Some(["first", "second"][index as usize / 500].into()),
                scheduled_time,
                latency,
                outcome,
            );
        }
        let report = recorder.create_report(start_time + Duration::from_secs(10));
        assert_eq!((report.p99_ms, report.worst_second_p99_ms), (1.0, 80.0));
        let failed_counts = report.nodes.values().map(|node| node.failed_count);
        assert_eq!(Vec::from_iter(failed_counts), [0, 10]);
        assert_eq!((report.goodput, report.worst_second_goodput), (99.0, 90));
        assert_eq!((report.query_count, report.failed_count), (1000, 10));
        assert_eq!(
            (report.refused_count, report.kinds["odd"].failed_count),
            (10, 5)
        );
        assert_eq!(
            (report.errors[0].count, report.errors[0].first_second),
            (10, 7)
        );
    }
}
