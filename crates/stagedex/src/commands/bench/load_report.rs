//! The outcomes and latencies of a query load.

use std::time::{Duration, Instant};

use serde::Serialize;

use super::workload::Recall;

pub(super) enum Outcome {
    Answered(Recall),
    /// The node reported overload.
    Refused,
    Failed(anyhow::Error),
}

/// Percentiles are of the queries that were not refused.
#[derive(Debug, Default, Serialize)]
pub(super) struct LoadReport {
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
    /// Each whole second of the load, in order.
    pub seconds: Vec<SecondReport>,
}

/// The queries that were scheduled in one second.
#[derive(Debug, Serialize)]
pub(super) struct SecondReport {
    answered_count: usize,
    p50_ms: f64,
    p99_ms: f64,
}

/// What is recorded for one [`SecondReport`].
#[derive(Default)]
struct Interval {
    latencies: Vec<Duration>,
    answered_count: usize,
}

pub(super) struct Recorder {
    start_time: Instant,
    intervals: Vec<Interval>,
    recall: Recall,
    refused_count: usize,
    first_error: Option<String>,
}

impl Recorder {
    pub fn new() -> Self {
        Self {
            start_time: Instant::now(),
            intervals: Vec::new(),
            recall: Recall::default(),
            refused_count: 0,
            first_error: None,
        }
    }

    pub fn add_outcome(&mut self, scheduled_time: Instant, latency: Duration, outcome: Outcome) {
        let second = (scheduled_time - self.start_time).as_secs() as usize;
        let interval_count = self.intervals.len().max(second + 1);
        (self.intervals).resize_with(interval_count, Interval::default);
        let interval = &mut self.intervals[second];
        match outcome {
            Outcome::Refused => return self.refused_count += 1,
            Outcome::Failed(error) => drop(self.first_error.get_or_insert(format!("{error:#}"))),
            Outcome::Answered(recall) => {
                self.recall += recall;
                interval.answered_count += 1;
            }
        }
        interval.latencies.push(latency);
    }

    pub fn create_report(&mut self, stop_time: Instant) -> LoadReport {
        let duration = stop_time - self.start_time;
        let all_latencies = self.intervals.iter().flat_map(|i| &i.latencies);
        let mut latencies: Vec<_> = all_latencies.copied().collect();
        let answered_count: usize = self.intervals.iter().map(|i| i.answered_count).sum();
        let query_count = latencies.len() + self.refused_count;
        self.intervals.truncate(duration.as_secs().max(1) as usize);
        let report_second = |interval: &mut Interval| SecondReport {
            answered_count: interval.answered_count,
            p50_ms: compute_percentile_ms(&mut interval.latencies, 50),
            p99_ms: compute_percentile_ms(&mut interval.latencies, 99),
        };
        let seconds: Vec<_> = self.intervals.iter_mut().map(report_second).collect();
        let worst_second_p99_ms = seconds.iter().map(|s| s.p99_ms).fold(0.0, f64::max);
        let answered_counts = self.intervals.iter().map(|i| i.answered_count);
        let refusal = (self.refused_count > 0).then(|| "status 429".into());
        LoadReport {
            query_count,
            failed_count: query_count - answered_count,
            refused_count: self.refused_count,
            first_error: self.first_error.take().or(refusal),
            recall: self.recall.compute_ratio(),
            goodput: answered_count as f64 / duration.as_secs_f64(),
            worst_second_goodput: answered_counts.min().unwrap_or(0),
            p50_ms: compute_percentile_ms(&mut latencies, 50),
            p99_ms: compute_percentile_ms(&mut latencies, 99),
            worst_second_p99_ms,
            max_ms: compute_percentile_ms(&mut latencies, 100),
            seconds,
        }
    }
}

fn compute_percentile_ms(latencies: &mut [Duration], percent: usize) -> f64 {
    match (latencies.len() * percent).div_ceil(100).checked_sub(1) {
        Some(rank) => latencies.select_nth_unstable(rank).1.as_secs_f64() * 1e3,
        None => 0.0,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_slow_second_is_reported_and_refusals_count_as_failures() {
        let mut recorder = Recorder::new();
        let start_time = recorder.start_time;
        for index in 0..1000 {
            let latency = Duration::from_millis(if (300..305).contains(&index) { 80 } else { 1 });
            let outcome = match index {
                700..710 => Outcome::Refused,
                _ => Outcome::Answered(Recall::default()),
            };
            let scheduled_time = start_time + Duration::from_millis(10 * index);
            recorder.add_outcome(scheduled_time, latency, outcome);
        }
        let report = recorder.create_report(start_time + Duration::from_secs(10));
        assert_eq!((report.p99_ms, report.worst_second_p99_ms), (1.0, 80.0));
        assert_eq!((report.goodput, report.worst_second_goodput), (99.0, 90));
        assert_eq!((report.query_count, report.failed_count), (1000, 10));
    }
}
