//! Decides when a cheap task is also sent to a second replica, because the first one is slow.

use std::time::Duration;

use parking_lot::Mutex;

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

#[derive(Default)]
pub(crate) struct HedgePolicy(Mutex<State>);

impl HedgePolicy {
    /// Records the latency of a task.
    pub fn record_latency(&self, latency: Duration) {
        let mut state = self.0.lock();
        state.budget = MAX_HEDGE_BURST.min(state.budget + HEDGES_PER_TASK);
        let median = state.median_latency.get_or_insert(latency);
        *median = if latency > *median {
            median.mul_f64(MEDIAN_STEP)
        } else {
            median.div_f64(MEDIAN_STEP).max(MIN_DELAY / 2)
        };
    }

    /// Returns how long a task with the estimate `cpu_time` may take before it is hedged.
    pub fn get_delay(&self, cpu_time: Duration) -> Option<Duration> {
        Some(2 * (self.0.lock().median_latency? + cpu_time))
    }

    /// Returns whether the budget allows `count` more hedges, and charges them if so.
    pub fn try_start_hedges(&self, count: usize) -> bool {
        let mut state = self.0.lock();
        let is_allowed = state.budget >= count as f64;
        if is_allowed {
            state.budget -= count as f64;
        }
        is_allowed
    }
}
