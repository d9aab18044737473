//! The tier's Prometheus metrics.

use std::sync::atomic::AtomicU64;

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;
use stagedex_core::timing::TimeParts;

type Labels = Vec<(&'static str, String)>;

pub(crate) fn create_labels(labels: &[(&'static str, &str)]) -> Labels {
    let labels = labels.iter().map(|&(name, value)| (name, value.to_owned()));
    labels.collect()
}

/// Adds one to a gauge until it is dropped.
pub(crate) struct GaugeGuard(Gauge);

impl GaugeGuard {
    pub fn new(gauge: Gauge) -> Self {
        gauge.inc();
        Self(gauge)
    }
}

impl Drop for GaugeGuard {
    fn drop(&mut self) {
        self.0.dec();
    }
}

/// The upper bounds of the ranges of latency, in milliseconds.
const LATENCY_BUCKETS: [&str; 15] = [
    "1", "2", "4", "8", "16", "32", "64", "128", "256", "512", "1024", "2048", "4096", "8192",
    "+Inf",
];

/// Counts requests, and sums each part of their time, by their range of latency. So the slowest
/// requests have sums of their own, which any number of nodes and intervals can be added up for.
#[derive(Clone, Default)]
struct TimeBreakdown<const LABEL_COUNT: usize> {
    counts: Family<[(&'static str, &'static str); LABEL_COUNT], Counter>,
    seconds: Family<[(&'static str, &'static str); 2], Counter<f64, AtomicU64>>,
}

impl<const LABEL_COUNT: usize> TimeBreakdown<LABEL_COUNT> {
    /// Sums `times`, and returns the label of their range.
    fn add_times(&self, times: &TimeParts) -> (&'static str, &'static str) {
        let milliseconds = times.get_total().as_micros().div_ceil(1000);
        let index = milliseconds.next_power_of_two().ilog2() as usize;
        let bucket = (
            "max_ms",
            LATENCY_BUCKETS[index.min(LATENCY_BUCKETS.len() - 1)],
        );
        for (name, time) in times.iterate_parts() {
            let counter = self.seconds.get_or_create(&[bucket, ("part", name)]);
            counter.inc_by(time.as_secs_f64());
        }
        bucket
    }
}

/// Clones share their values.
#[derive(Clone)]
pub struct TierMetrics {
    query_seconds: Family<Labels, Histogram>,
    query_failures: Family<Labels, Counter>,
    query_times: TimeBreakdown<2>,
    task_times: TimeBreakdown<1>,
    pub(crate) queue_depth: Family<Labels, Gauge>,
    pub(crate) refusals: Family<Labels, Counter>,
    pub(crate) slow_jobs: Family<Labels, Counter>,
    pub(crate) failovers: Counter,
    pub(crate) hedges: Counter,
    pub(crate) share_bytes: Family<Labels, Gauge>,
    pub(crate) publish_wait_seconds: Family<Labels, Histogram>,
    pub(crate) waiting_commits: Family<Labels, Gauge>,
    pub(crate) publish_timeouts: Counter,
}

impl Default for TierMetrics {
    fn default() -> Self {
        // From 0.25 ms to 17 minutes.
        let create_histogram = || Histogram::new(exponential_buckets(0.000_25, 4.0, 12));
        Self {
            query_seconds: Family::new_with_constructor(create_histogram),
            query_failures: Family::default(),
            query_times: TimeBreakdown::default(),
            task_times: TimeBreakdown::default(),
            queue_depth: Family::default(),
            refusals: Family::default(),
            slow_jobs: Family::default(),
            failovers: Counter::default(),
            hedges: Counter::default(),
            share_bytes: Family::default(),
            publish_wait_seconds: Family::new_with_constructor(create_histogram),
            waiting_commits: Family::default(),
            publish_timeouts: Counter::default(),
        }
    }
}

impl TierMetrics {
    pub fn record_query(&self, table: &str, kind: &str, seconds: f64) {
        let labels = create_labels(&[("table", table), ("kind", kind)]);
        self.query_seconds.get_or_create(&labels).observe(seconds);
    }

    pub fn record_query_times(&self, kind: &'static str, times: &TimeParts) {
        let labels = [self.query_times.add_times(times), ("kind", kind)];
        self.query_times.counts.get_or_create(&labels).inc();
    }

    pub(crate) fn record_task_times(&self, times: &TimeParts) {
        let labels = [self.task_times.add_times(times)];
        self.task_times.counts.get_or_create(&labels).inc();
    }

    pub fn record_failure(&self, table: &str, kind: &str, cause: &str) {
        let labels = create_labels(&[("table", table), ("kind", kind), ("cause", cause)]);
        self.query_failures.get_or_create(&labels).inc();
    }

    pub fn count_failovers(&self) -> u64 {
        self.failovers.get()
    }

    pub fn count_repeated_requests(&self) -> u64 {
        self.failovers.get() + self.hedges.get()
    }

    pub fn register_metrics(&self, registry: &mut Registry) {
        let metrics = self.clone();
        let help = "The duration of queries that entered at this node";
        registry.register("query_duration_seconds", help, metrics.query_seconds);
        let help = "Queries that entered at this node and failed";
        registry.register("query_failures", help, metrics.query_failures);
        let help = "Answered queries that entered at this node, by range of latency";
        registry.register("timed_queries", help, metrics.query_times.counts);
        let help = "What the time of those queries was spent on";
        registry.register("query_part_seconds", help, metrics.query_times.seconds);
        let help = "Answered tasks of queries that entered at this node, by range of latency";
        registry.register("timed_tasks", help, metrics.task_times.counts);
        let help = "What the time of those tasks was spent on";
        registry.register("task_part_seconds", help, metrics.task_times.seconds);
        let help = "Queries that wait for admission, and jobs that wait for a thread or for memory";
        registry.register("query_queue_depth", help, metrics.queue_depth);
        registry.register(
            "query_refusals",
            "Refused queries and jobs",
            metrics.refusals,
        );
        let help = "Jobs that needed the store, or were expensive";
        registry.register("query_slow_jobs", help, metrics.slow_jobs);
        let help = "Requests that were also sent to a further node";
        registry.register("query_failovers", help, metrics.failovers);
        let help = "Cheap tasks that were repeated on a second replica, because the first was slow";
        registry.register("query_hedges", help, metrics.hedges);
        let help = "This node's share of a table: loaded, loading, announced or missing";
        registry.register("share_bytes", help, metrics.share_bytes);
        let help = "The waits of commits for the query tier, by the reason for their end";
        registry.register("publish_wait_seconds", help, metrics.publish_wait_seconds);
        let help = "Commits that wait for the query tier, by reason";
        registry.register("waiting_commits", help, metrics.waiting_commits);
        let help = "Commits that went ahead after --max-publish-wait";
        registry.register("publish_timeouts", help, metrics.publish_timeouts);
    }
}
