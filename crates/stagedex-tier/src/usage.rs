//! Measures how busy and how fast a node is, and whether its loads progress.

use std::collections::BTreeMap;
use std::ops::Sub;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

/// Slower loading counts as none.
const MIN_LOAD_BYTES_PER_SECOND: f64 = 256e3;

/// Totals of a node's jobs.
#[derive(Clone, Copy, Default)]
pub(crate) struct Usage {
    /// The time for which threads had a job. Unlike latency, it does not grow with the queue.
    pub busy_time: Duration,
    pub job_count: u64,
    pub failed_count: u64,
}

impl Sub for Usage {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self {
            busy_time: self.busy_time - other.busy_time,
            job_count: self.job_count - other.job_count,
            failed_count: self.failed_count - other.failed_count,
        }
    }
}

/// The thread time and the estimated time of jobs, by a hash of their table and kind. The error of an
/// estimate depends on both, so only jobs with the same key show how fast a node is.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct JobTimes(BTreeMap<u8, (Duration, Duration)>);

impl JobTimes {
    pub fn record_job(&mut self, table: &str, kind: u8, time: Duration, estimate: Duration) {
        let key = XxHash3_64::oneshot(table.as_bytes()) as u8 ^ kind;
        let totals = self.0.entry(key).or_default();
        *totals = (totals.0 + time, totals.1.saturating_add(estimate));
    }

    /// Returns how many times as long these jobs took as they would at the speed of `other`, or
    /// `None` if the two have no key in common.
    pub fn compute_slowdown(&self, other: &Self) -> Option<f64> {
        let (mut own_seconds, mut other_seconds) = (0.0, 0.0);
        for (key, (time, estimate)) in &self.0 {
            if let Some((other_time, other_estimate)) = other.0.get(key) {
                // A few jobs on one node must not decide about many on the other.
                let weight = estimate.min(other_estimate).as_secs_f64();
                own_seconds += weight * time.div_duration_f64(*estimate);
                other_seconds += weight * other_time.div_duration_f64(*other_estimate);
            }
        }
        (other_seconds > 0.0).then(|| own_seconds / other_seconds)
    }
}

/// The usage of one class of jobs.
#[derive(Default)]
pub(crate) struct UsageMeter {
    pub total: Usage,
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
