//! The one health signal of a node. See `journal/node-health.md`.
//!
//! A node diagnoses itself and publishes the result in its status, so all processes see the same
//! one. Only [`Health::Down`] is the observer's own finding.

use std::collections::BTreeSet;
use std::f64::consts::SQRT_2;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::backend::Backend;
use crate::node::{MIN_HEALTHY_DURATION, Node};
use crate::peer::Peer;
use crate::peers::POLL_DURATION;
use crate::protocol::NodeStatus;
use crate::usage::{JobTimes, MAX_PREDICTED_UTILIZATION};

/// The longest that a view of a head may be old, or an operation of the local disk may be pending.
pub(crate) const MAX_IO_DELAY: Duration = Duration::from_secs(3);
/// A sample is slow if its jobs took this many times as long as those of most other replicas.
const MAX_SLOWDOWN: f64 = 2.0;
/// Receiving, planning and merging take about a fifth of a query's CPU time, and cannot be passed to a
/// replica. So a node that is slower than this cannot serve its share of a busy tier's clients.
const MAX_ENTRY_SLOWDOWN: f64 = 8.0;
/// An ejected slow node returns once the others are expected to be busier than this.
const RETURN_UTILIZATION: f64 = 0.9;
const MIN_SAMPLE_JOB_COUNT: u64 = 16;
/// This many more bad than good samples start an impairment, so that one stall does not.
const BAD_SAMPLE_COUNT: u32 = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Health {
    Healthy,
    /// It answers, but has an [`Impairment`].
    Degraded,
    /// It does not answer.
    Down,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Impairment {
    /// Its jobs take much longer than those of other replicas.
    Slow,
    /// Most of its jobs fail for a cause other than their input.
    Errors,
    /// It has no recent view of the head of any table that is in use.
    Store,
    /// Its loads make almost no progress.
    Loading,
    DiskWrite,
    /// Jobs block on it, so the node gets no tasks.
    DiskRead,
}

impl Impairment {
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Slow => "slow",
            Self::Errors => "errors",
            Self::Store => "store",
            Self::Loading => "loading",
            Self::DiskWrite => "disk_write",
            Self::DiskRead => "disk_read",
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Diagnosis {
    pub impairments: BTreeSet<Impairment>,
    /// Whether `/readyz` fails. The node still runs the tasks for which other replicas lack capacity.
    pub is_ejected: bool,
    /// Whether it has been ejected for a lease timeout, so that its shards need further owners.
    pub needs_substitute: bool,
}

impl Diagnosis {
    pub fn has_impairment(&self, impairment: Impairment) -> bool {
        self.impairments.contains(&impairment)
    }

    pub fn is_only_slow(&self) -> bool {
        self.impairments.iter().eq(&[Impairment::Slow])
    }

    /// Whether a fault of the node, rather than of one object, stops its loads.
    pub fn is_loading_blocked(&self) -> bool {
        let causes = [
            Impairment::Store,
            Impairment::DiskWrite,
            Impairment::DiskRead,
        ];
        self.has_impairment(Impairment::Loading) && causes.iter().any(|&it| self.has_impairment(it))
    }
}

/// Turns noisy samples into a stable result.
#[derive(Default)]
struct Hysteresis {
    score: u32,
    is_active: bool,
}

impl Hysteresis {
    /// The longer a fault has lasted, the more good samples end it.
    fn record_sample(&mut self, is_bad: bool) {
        let score = self
            .score
            .saturating_add_signed(if is_bad { 1 } else { -1 });
        self.score = score.min(BAD_SAMPLE_COUNT.pow(2));
        self.is_active = self.score >= if self.is_active { 1 } else { BAD_SAMPLE_COUNT };
    }

    /// The sample is bad if most of `slowdowns` exceed `max_slowdown`.
    fn record_slowdowns(&mut self, slowdowns: &[f64], max_slowdown: f64) {
        // A node near the limit must not alternate between the two states.
        let factor = max_slowdown / if self.is_active { SQRT_2 } else { 1.0 };
        let faster_count = slowdowns.iter().filter(|&&it| it > factor).count();
        self.record_sample(2 * faster_count > slowdowns.len());
    }
}

/// Whether the healthy ones of `others` have at least half of the threads that accept queries.
fn can_eject(own: &NodeStatus, others: &[Arc<NodeStatus>]) -> bool {
    let (mut healthy_count, mut degraded_count) = (0, own.capacity.thread_count);
    for status in others.iter().filter(|it| it.is_ready && !it.is_leaving) {
        if status.diagnosis.impairments.is_empty() {
            healthy_count += status.capacity.thread_count;
        } else {
            degraded_count += status.capacity.thread_count;
        }
    }
    healthy_count >= degraded_count
}

/// Returns the utilization at which the healthy ones of `others` would do the work of all nodes.
fn predict_utilization(own_busy_count: f64, others: &[Arc<Peer>]) -> f64 {
    let (mut busy_count, mut thread_count) = (own_busy_count / MAX_SLOWDOWN, 0);
    for peer in others {
        let status = peer.get_status().unwrap_or_default();
        let is_slow = status.diagnosis.has_impairment(Impairment::Slow);
        busy_count += peer.get_busy_thread_count() / if is_slow { MAX_SLOWDOWN } else { 1.0 };
        if status.is_ready && status.diagnosis.impairments.is_empty() {
            thread_count += status.capacity.thread_count;
        }
    }
    busy_count / thread_count.max(1) as f64
}

#[derive(Default)]
pub(crate) struct HealthMonitor {
    /// When the current sample of jobs began, and the node's counts of jobs then.
    sample_start: (Duration, [u64; 2]),
    slowness: Hysteresis,
    /// See [`MAX_ENTRY_SLOWDOWN`].
    entry_slowness: Hysteresis,
    errors: Hysteresis,
    load_stall_time: Option<Duration>,
    ejection_time: Option<Duration>,
}

impl HealthMonitor {
    pub fn diagnose_node<B: Backend>(&mut self, node: &Node<B>) -> Diagnosis {
        let (own, now) = (node.get_status(), node.environment().now());
        let lease_timeout = node.peers.get_settings().lease_timeout;
        self.sample_jobs(node, now);
        let disk = node.backend.measure_disk_delays();
        if node.loader.is_stalled(lease_timeout) || disk.read.max(disk.write) >= lease_timeout {
            self.load_stall_time = Some(now);
        }
        // This spans the pause between two attempts of a load.
        self.load_stall_time
            .take_if(|time| now > *time + MAX_IO_DELAY);
        let checks = [
            (Impairment::Slow, self.slowness.is_active),
            (Impairment::Errors, self.errors.is_active),
            (Impairment::Store, node.catalog.are_all_heads_stale()),
            (Impairment::Loading, self.load_stall_time.is_some()),
            (Impairment::DiskWrite, disk.write > MAX_IO_DELAY),
            (Impairment::DiskRead, disk.read > MAX_IO_DELAY),
        ];
        let impairments = BTreeSet::from_iter(checks.iter().filter(|it| it.1).map(|it| it.0));
        let list_others = || {
            let mut peers = node.peers.list_live_peers();
            peers.retain(|peer| peer.key != node.own_peer.key && peer.is_available());
            peers
        };
        let own_busy_count = node.admission.measure_busy_threads(None);
        let is_dispensable = |others: Vec<Arc<Peer>>| {
            let max_utilization = match self.ejection_time {
                Some(_) => RETURN_UTILIZATION,
                None => MAX_PREDICTED_UTILIZATION,
            };
            let is_needed = impairments.iter().eq(&[Impairment::Slow])
                && !self.entry_slowness.is_active
                && predict_utilization(own_busy_count, &others) > max_utilization;
            let statuses = Vec::from_iter(others.iter().filter_map(|peer| peer.get_status()));
            !is_needed && can_eject(&own, &statuses)
        };
        // A node serves stale versions only while it is registered.
        let can_serve =
            !impairments.contains(&Impairment::Store) || node.peers.is_known_to_leader();
        let is_ejected = !can_serve || (!impairments.is_empty() && is_dispensable(list_others()));
        self.ejection_time = is_ejected.then(|| self.ejection_time.unwrap_or(now));
        if impairments != own.diagnosis.impairments {
            tracing::warn!(
                ?impairments,
                is_ejected,
                "the health of this node has changed"
            );
        }
        Diagnosis {
            impairments,
            is_ejected,
            needs_substitute: self
                .ejection_time
                .is_some_and(|time| now >= time + lease_timeout),
        }
    }

    fn sample_jobs<B: Backend>(&mut self, node: &Node<B>, now: Duration) {
        let ((start_time, start_counts), counts) = (self.sample_start, node.admission.count_jobs());
        let [job_count, failed_count] = [0, 1].map(|index| counts[index] - start_counts[index]);
        if job_count >= MIN_SAMPLE_JOB_COUNT && now >= start_time + POLL_DURATION {
            self.errors.record_sample(2 * failed_count > job_count);
            let job_times = node.admission.take_job_times();
            let slowdowns = list_slowdowns(node, &job_times);
            node.own_peer.set_job_times(job_times);
            self.slowness.record_slowdowns(&slowdowns, MAX_SLOWDOWN);
            self.entry_slowness
                .record_slowdowns(&slowdowns, MAX_ENTRY_SLOWDOWN);
        } else if now >= start_time + MIN_HEALTHY_DURATION {
            // An ejected node may get no jobs, and only jobs can show that it has recovered.
            (self.slowness, self.entry_slowness, self.errors) = Default::default();
            node.admission.take_job_times();
            node.own_peer.set_job_times(JobTimes::default());
        } else {
            return;
        }
        self.sample_start = (now, counts);
    }
}

/// Returns the slowdown of `job_times` against each other node that shares a shard with `node`.
fn list_slowdowns<B: Backend>(node: &Node<B>, job_times: &JobTimes) -> Vec<f64> {
    let own_shards = &node.get_status().served_shards;
    let shares_shard = |status: Arc<NodeStatus>| {
        status
            .served_shards
            .keys()
            .any(|it| own_shards.contains_key(it))
    };
    let mut peers = node.peers.list_live_peers();
    peers.retain(|peer| {
        peer.key != node.own_peer.key
            && peer.is_available()
            && peer.get_status().is_some_and(shares_shard)
    });
    peers
        .iter()
        .filter_map(|peer| job_times.compute_slowdown(&peer.get_job_times()))
        .collect()
}
