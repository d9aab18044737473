//! Measures how busy and how fast a node is, and whether its loads progress.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use crate::admission::Cost;

/// Slower loading counts as none.
const MIN_LOAD_BYTES_PER_SECOND: f64 = 256e3;
/// Of the mean time of jobs, and of the trust in a reported queue. See `journal/query-time.md`.
const LOAD_TIME_CONSTANT: Duration = Duration::from_millis(200);
/// Of [`ThreadUsage`]. One quiet second must not pass for spare capacity.
const USAGE_TIME_CONSTANT: Duration = Duration::from_secs(2);
/// A table that uses fewer threads counts as idle.
const MIN_THREAD_COUNT: f64 = 1e-4;
/// The tier gives up capacity only if no node is then expected to be busier than this.
pub(crate) const MAX_PREDICTED_UTILIZATION: f64 = 0.8;

/// Returns the weight of a measurement of load that has the given `age`.
pub(crate) fn compute_load_weight(age: Duration) -> f64 {
    (-age.div_duration_f64(LOAD_TIME_CONSTANT)).exp()
}

/// Returns the logarithm to base 4 of the milliseconds in `cpu_time`.
pub(crate) fn compute_cost_range(cpu_time: Duration) -> u32 {
    cpu_time.as_millis().max(1).ilog(4)
}

/// The thread time and the estimated time of jobs, by a hash of their table, kind and shard count, and
/// their range of cost. The error of an estimate depends on these, so only equal keys show how fast a
/// node is.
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
    pub fn record_job(&mut self, table: &str, cost: Cost, time: Duration, estimate: Duration) {
        let seed = cost.shard_count.into();
        let hash = XxHash3_64::oneshot_with_seed(seed, table.as_bytes()) as u8 ^ cost.kind;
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

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct ClassLoad {
    /// The recent mean time for which a job had a thread. Unlike latency, it does not grow with the queue.
    pub job_time: Duration,
    /// How long a new job would wait for a thread. It grows while no job ends.
    pub wait: Duration,
}

/// The usage of one class of jobs.
#[derive(Default)]
pub(crate) struct UsageMeter {
    pub job_times: JobTimes,
    pub thread_usage: ThreadUsage,
    /// The thread time of a job that has always been running, if running jobs share the threads equally.
    pub service_time: Duration,
    running_count: u32,
    busy_thread_count: u32,
    update_time: Duration,
    /// When a job last ended, or a thread became busy.
    progress_time: Duration,
    /// When the current interval began, and the time for which threads have had a job since.
    interval: (Duration, Duration),
    /// Of the last interval.
    mean_thread_count: f64,
    /// The time for which threads had a job, and the jobs that ended, with [`compute_load_weight`].
    recent_busy_seconds: f64,
    recent_job_count: f64,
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

    /// `wait_time` is the part of the job in which it did not count as running.
    pub fn record_job(&mut self, wait_time: Duration, now: Duration) {
        self.recent_busy_seconds += wait_time.as_secs_f64();
        self.recent_job_count += 1.0;
        self.progress_time = now;
    }

    /// Returns the mean number of busy threads in the last second or so.
    pub fn measure_thread_count(&mut self, now: Duration) -> f64 {
        self.advance_time(now);
        self.mean_thread_count
    }

    /// `excess_share` is the jobs that have no thread, counting a new one, for each thread.
    pub fn measure_load(&mut self, excess_share: f64, now: Duration) -> ClassLoad {
        self.advance_time(now);
        // It falls to zero without jobs, so that a node which queries avoid gets tasks again.
        let seconds = self.recent_busy_seconds / (self.recent_job_count + 1.0);
        let (job_time, mut wait) = (Duration::from_secs_f64(seconds), Duration::ZERO);
        if excess_share > 0.0 {
            let stall_duration = now.saturating_sub(self.progress_time);
            wait = job_time.mul_f64(excess_share).max(stall_duration);
        }
        ClassLoad { job_time, wait }
    }

    fn advance_time(&mut self, now: Duration) {
        let elapsed = now.saturating_sub(std::mem::replace(&mut self.update_time, now));
        let (busy_time, weight) = (
            elapsed * self.busy_thread_count,
            compute_load_weight(elapsed),
        );
        self.service_time += busy_time / self.running_count.max(1);
        self.recent_busy_seconds = weight * self.recent_busy_seconds + busy_time.as_secs_f64();
        self.recent_job_count *= weight;
        let (start_time, interval_busy_time) = &mut self.interval;
        *interval_busy_time += busy_time;
        if now >= *start_time + Duration::from_secs(1) {
            self.mean_thread_count = interval_busy_time.div_duration_f64(now - *start_time);
            self.interval = (now, Duration::ZERO);
        }
    }
}

/// The mean number of threads that the jobs of each table have used in the last few seconds.
#[derive(Default)]
pub(crate) struct ThreadUsage {
    thread_counts: BTreeMap<Arc<str>, f64>,
    update_time: Duration,
}

impl ThreadUsage {
    pub fn record_job(&mut self, table: &Arc<str>, thread_time: Duration) {
        let added_count = thread_time.div_duration_f64(USAGE_TIME_CONSTANT);
        match self.thread_counts.get_mut(table) {
            Some(count) => *count += added_count,
            None => drop(self.thread_counts.insert(table.clone(), added_count)),
        }
    }

    /// Returns the threads of `table`, or of all tables. Call it several times a second.
    pub fn measure_thread_count(&mut self, table: Option<&str>, now: Duration) -> f64 {
        let elapsed = now.saturating_sub(std::mem::replace(&mut self.update_time, now));
        let weight = (-elapsed.div_duration_f64(USAGE_TIME_CONSTANT)).exp();
        self.thread_counts.retain(|_, count| {
            *count *= weight;
            *count >= MIN_THREAD_COUNT
        });
        match table {
            Some(table) => self.thread_counts.get(table).copied().unwrap_or_default(),
            None => self.thread_counts.values().sum(),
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
