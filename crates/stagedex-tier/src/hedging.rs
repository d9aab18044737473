//! Decides when a task is also sent to a second replica, because the first one is slow.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};

use crate::usage::compute_cost_range;

/// Each task earns this share of a hedge, so hedges add at most that much to an overload.
const HEDGES_PER_TASK: f64 = 0.1;
const MAX_HEDGE_BURST: f64 = 100.0;
/// Shorter delays are ordinary scheduling noise.
pub(crate) const MIN_DELAY: Duration = Duration::from_millis(3);
const MEDIAN_STEP: f64 = 1.01;
/// With fewer nodes in a query, one or two slow ones would hide each other.
const MIN_COMPARED_GROUP_COUNT: usize = 4;

#[derive(Default)]
struct State {
    median_latency: Option<Duration>,
    budget: f64,
}

#[derive(Clone, Copy)]
pub(crate) struct HedgedTask {
    pub is_local: bool,
    /// See [`crate::Cost::kind`].
    pub kind: u8,
    /// The estimate of all of its shards.
    pub cpu_time: Duration,
}

/// Local and remote tasks of each kind and range of cost have their own median and budget.
#[derive(Default)]
pub(crate) struct HedgePolicy(Mutex<BTreeMap<(bool, u8, u32), State>>);

impl HedgePolicy {
    fn lock_state(&self, task: HedgedTask) -> MappedMutexGuard<'_, State> {
        let key = (task.is_local, task.kind, compute_cost_range(task.cpu_time));
        MutexGuard::map(self.0.lock(), |states| states.entry(key).or_default())
    }

    pub fn record_latency(&self, task: HedgedTask, latency: Duration) {
        let mut state = self.lock_state(task);
        state.budget = MAX_HEDGE_BURST.min(state.budget + HEDGES_PER_TASK);
        let median = state.median_latency.get_or_insert(latency);
        *median = if latency > *median {
            median.mul_f64(MEDIAN_STEP)
        } else {
            median.div_f64(MEDIAN_STEP).max(MIN_DELAY / 2)
        };
    }

    /// Returns how long `task` may take before it is hedged.
    pub fn get_delay(&self, task: HedgedTask) -> Option<Duration> {
        Some(2 * (self.lock_state(task).median_latency? + task.cpu_time))
    }

    /// Returns whether the budget allows `count` more hedges, and charges them if so.
    pub fn try_start_hedges(&self, task: HedgedTask, count: usize) -> bool {
        let mut state = self.lock_state(task);
        let is_allowed = state.budget >= count as f64;
        if is_allowed {
            state.budget -= count as f64;
        }
        is_allowed
    }
}

/// The latencies of one task on the nodes that have answered it. A task that is slow on most of them
/// is costlier than its estimate, or its entry node is stalled. A hedge would then only add load.
pub(crate) struct GroupLatencies {
    group_count: usize,
    /// Of one shard, in ascending order.
    latencies: Mutex<Vec<Duration>>,
}

impl GroupLatencies {
    /// The task is first sent to `group_count` nodes.
    pub fn new(group_count: usize) -> Self {
        Self {
            group_count,
            latencies: Mutex::default(),
        }
    }

    pub fn record_latency(&self, latency: Duration, shard_count: usize) {
        if self.group_count >= MIN_COMPARED_GROUP_COUNT {
            let (latency, mut latencies) = (latency / shard_count as u32, self.latencies.lock());
            let index = latencies.partition_point(|&it| it <= latency);
            latencies.insert(index, latency);
        }
    }

    /// Whether a group that has run for `elapsed` is twice as slow as the median one.
    pub fn is_outlier(&self, elapsed: Duration, shard_count: usize) -> bool {
        if self.group_count < MIN_COMPARED_GROUP_COUNT {
            return true;
        }
        let median = self
            .latencies
            .lock()
            .get((self.group_count - 1) / 2)
            .copied();
        median.is_some_and(|median| elapsed >= 2 * median * shard_count as u32)
    }
}
