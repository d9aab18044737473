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

#[derive(Default)]
struct State {
    median_latency: Option<Duration>,
    budget: f64,
}

#[derive(Clone, Copy)]
pub(crate) struct HedgedTask {
    pub is_local: bool,
    /// The estimate of all of its shards.
    pub cpu_time: Duration,
}

/// Local and remote tasks of each range of cost have their own median and budget.
#[derive(Default)]
pub(crate) struct HedgePolicy(Mutex<BTreeMap<(bool, u32), State>>);

impl HedgePolicy {
    fn lock_state(&self, task: HedgedTask) -> MappedMutexGuard<'_, State> {
        let key = (task.is_local, compute_cost_range(task.cpu_time));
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
