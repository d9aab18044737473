//! Measures how busy and how fast a node is, and whether its loads progress.

use std::collections::BTreeMap;
use std::ops::Sub;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

/// Slower loading counts as none.
const MIN_LOAD_BYTES_PER_SECOND: f64 = 256e3;
/// About the age of what other nodes know, so that their reactions do not oscillate.
const LATENCY_TIME_CONSTANT: Duration = Duration::from_millis(500);

/// Returns the logarithm to base 4 of the milliseconds in `cpu_time`.
pub(crate) fn compute_cost_range(cpu_time: Duration) -> u32 {
    cpu_time.as_millis().max(1).ilog(4)
}

/// Totals of a node's jobs.
#[derive(Clone, Copy, Default)]
struct Usage {
    /// The time for which threads had a job. Unlike latency, it does not grow with the queue.
    busy_time: Duration,
    job_count: u64,
}

impl Sub for Usage {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self {
            busy_time: self.busy_time - other.busy_time,
            job_count: self.job_count - other.job_count,
        }
    }
}

/// The thread time and the estimated time of jobs, by a hash of their table and kind, and their range
/// of cost. The error of an estimate depends on these, so only equal keys show how fast a node is.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct JobTimes(BTreeMap<(u8, u8), JobTotals>);

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct JobTotals {
    estimated_seconds: f32,
    seconds: f32,
    /// An estimate of the part of `seconds` in which no job of a higher priority had the thread.
    running_seconds: f32,
}

impl JobTimes {
    pub fn record_job(&mut self, table: &str, kind: u8, time: Duration, estimate: Duration) {
        let hash = XxHash3_64::oneshot(table.as_bytes()) as u8 ^ kind;
        let totals = JobTotals {
            estimated_seconds: estimate.as_secs_f32(),
            seconds: time.as_secs_f32(),
            running_seconds: time.as_secs_f32(),
        };
        self.add_totals((hash, compute_cost_range(estimate) as u8), totals, 1.0);
    }

    /// The jobs of `other` had a thread for only `running_share` of their time.
    pub fn add_times(&mut self, other: Self, running_share: f64) {
        for (key, totals) in other.0 {
            self.add_totals(key, totals, running_share as f32);
        }
    }

    fn add_totals(&mut self, key: (u8, u8), added: JobTotals, running_share: f32) {
        let totals = self.0.entry(key).or_default();
        totals.estimated_seconds += added.estimated_seconds;
        totals.seconds += added.seconds;
        totals.running_seconds += running_share * added.running_seconds;
    }

    /// Returns at least how many times as long these jobs took as they would at the speed of `other`,
    /// or `None` if the two have no key in common.
    pub fn compute_slowdown(&self, other: &Self) -> Option<f64> {
        let (mut own_seconds, mut other_seconds) = (0.0, 0.0);
        for (key, own) in &self.0 {
            if let Some(other) = other.0.get(key) {
                // A few jobs must not decide about many, whether they are long or on the other node.
                let weight =
                    own.estimated_seconds.min(other.estimated_seconds) / 4_f32.powi(key.1.into());
                own_seconds += weight * own.running_seconds / own.estimated_seconds;
                other_seconds += weight * other.seconds / other.estimated_seconds;
            }
        }
        (other_seconds > 0.0).then(|| f64::from(own_seconds / other_seconds))
    }
}

/// The usage of one class of jobs.
#[derive(Default)]
pub(crate) struct UsageMeter {
    total: Usage,
    pub job_times: JobTimes,
    /// The thread time of a job that has always been running, if running jobs share the threads equally.
    pub service_time: Duration,
    running_count: u32,
    busy_thread_count: u32,
    update_time: Duration,
    /// When a job last ended, or a thread became busy.
    progress_time: Duration,
    /// When the current interval began, and the total then.
    interval_start: (Duration, Usage),
    /// Means of the last interval.
    mean_thread_count: f64,
    mean_job_time: Duration,
}

impl UsageMeter {
    pub fn set_running_count(&mut self, running_count: usize, thread_count: usize, now: Duration) {
        self.advance_time(now);
        let busy_thread_count = running_count.min(thread_count) as u32;
        if busy_thread_count > self.busy_thread_count {
            self.progress_time = now;
        }
        (self.running_count, self.busy_thread_count) = (running_count as u32, busy_thread_count);
    }

    pub fn record_job(&mut self, now: Duration) {
        self.total.job_count += 1;
        self.progress_time = now;
    }

    /// Returns the mean number of busy threads in the last second or so.
    pub fn measure_thread_count(&mut self, now: Duration) -> f64 {
        self.advance_time(now);
        self.mean_thread_count
    }

    /// Returns the wait behind `job_count` jobs on each thread. It grows while no job ends.
    pub fn predict_wait(&self, job_count: usize, now: Duration) -> Duration {
        if job_count == 0 {
            return Duration::ZERO;
        }
        (self.mean_job_time * job_count as u32).max(now.saturating_sub(self.progress_time))
    }

    fn advance_time(&mut self, now: Duration) {
        let busy_time = now.saturating_sub(self.update_time) * self.busy_thread_count;
        self.total.busy_time += busy_time;
        self.service_time += busy_time / self.running_count.max(1);
        self.update_time = now;
        let (start_time, start_usage) = self.interval_start;
        if now >= start_time + Duration::from_secs(1) {
            let usage = self.total - start_usage;
            self.mean_thread_count = usage.busy_time.div_duration_f64(now - start_time);
            self.mean_job_time = usage.busy_time / usage.job_count.max(1) as u32;
            self.interval_start = (now, self.total);
        }
    }
}

/// The recent mean time from a job's arrival to its end. It falls to zero without jobs, so that a node
/// which queries avoid gets tasks again.
#[derive(Default)]
pub(crate) struct LatencyMeter {
    /// Both decay with [`LATENCY_TIME_CONSTANT`].
    total_seconds: f64,
    job_count: f64,
    update_time: Duration,
}

impl LatencyMeter {
    pub fn record_latency(&mut self, latency: Duration, now: Duration) {
        self.advance_time(now);
        self.total_seconds += latency.as_secs_f64();
        self.job_count += 1.0;
    }

    pub fn measure_mean(&mut self, now: Duration) -> Duration {
        self.advance_time(now);
        Duration::from_secs_f64(self.total_seconds / (self.job_count + 1.0))
    }

    fn advance_time(&mut self, now: Duration) {
        let elapsed = now.saturating_sub(std::mem::replace(&mut self.update_time, now));
        let factor = (-elapsed.div_duration_f64(LATENCY_TIME_CONSTANT)).exp();
        self.total_seconds *= factor;
        self.job_count *= factor;
    }
}

/// Finds that a node has loaded less than [`MIN_LOAD_BYTES_PER_SECOND`] for a whole interval.
#[derive(Clone, Copy, Default)]
pub(crate) struct StallDetector {
    start_time: Duration,
    start_bytes: u64,
}

impl StallDetector {
    pub fn new(start_time: Duration) -> Self {
        Self {
            start_time,
            start_bytes: 0,
        }
    }

    /// `loaded_bytes` is the node's total.
    pub fn detect_stall(&mut self, loaded_bytes: u64, interval: Duration, now: Duration) -> bool {
        let min_bytes = (interval.as_secs_f64() * MIN_LOAD_BYTES_PER_SECOND) as u64;
        if loaded_bytes >= self.start_bytes.saturating_add(min_bytes) {
            (self.start_time, self.start_bytes) = (now, loaded_bytes);
        }
        now >= self.start_time + interval
    }
}
