//! The tier's Prometheus metrics.

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;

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

/// Clones share their values.
#[derive(Clone)]
pub struct TierMetrics {
    query_seconds: Family<Labels, Histogram>,
    query_failures: Family<Labels, Counter>,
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
