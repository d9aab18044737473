//! Limits the long computations that run at once to as many as can finish in time.
//!
//! They share the cores and the store, so too many of them would all time out. See
//! `journal/query-scheduling.md`.

use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// An earlier cancellation is more likely a hedge or a closed connection than a timeout.
const MIN_TIMEOUT: Duration = Duration::from_millis(500);
/// After a timeout, the limit grows by one in this time.
const GROWTH_INTERVAL: Duration = Duration::from_secs(1);
const MIN_LIMIT: usize = 2;

#[derive(Default)]
struct State {
    running_count: usize,
    /// The limit that the last timeout set, and its time.
    reduction: Option<(usize, Instant)>,
}

pub(crate) struct BulkAdmission {
    max_count: usize,
    state: Mutex<State>,
}

/// Counts a computation as running until it is dropped.
pub(crate) struct BulkPermit<'a> {
    admission: &'a BulkAdmission,
    start_time: Instant,
}

impl BulkAdmission {
    pub fn new(max_count: usize) -> Self {
        let state = Mutex::default();
        Self { max_count, state }
    }

    fn compute_limit(&self, state: &State, now: Instant) -> usize {
        let limit = state.reduction.map_or(usize::MAX, |(limit, time)| {
            limit + (now - time).div_duration_f64(GROWTH_INTERVAL) as usize
        });
        limit.min(self.max_count)
    }

    pub fn try_admit(&self, now: Instant) -> Option<BulkPermit<'_>> {
        let mut state = self.state.lock();
        (state.running_count < self.compute_limit(&state, now)).then(|| {
            state.running_count += 1;
            BulkPermit {
                admission: self,
                start_time: now,
            }
        })
    }
}

impl BulkPermit<'_> {
    /// Lowers the limit to half of the running computations, if this one ran long while most of
    /// the limit was in use. Otherwise the cause is not overload, but for example a store outage.
    pub fn record_cancellation(self, now: Instant) {
        let mut state = self.admission.state.lock();
        let is_busy = state.running_count > self.admission.compute_limit(&state, now) / 2;
        if now - self.start_time >= MIN_TIMEOUT && is_busy {
            state.reduction = Some((MIN_LIMIT.max(state.running_count / 2), now));
        }
    }
}

impl Drop for BulkPermit<'_> {
    fn drop(&mut self) {
        self.admission.state.lock().running_count -= 1;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn timeout_halves_the_limit_which_then_recovers() {
        let (admission, start_time) = (BulkAdmission::new(16), Instant::now());
        let admit_all = |seconds| {
            let now = start_time + Duration::from_secs(seconds);
            Vec::from_iter(std::iter::from_fn(|| admission.try_admit(now)))
        };
        admit_all(0).remove(0).record_cancellation(start_time);
        let mut permits = admit_all(0);
        assert_eq!(permits.len(), 16);
        (permits.remove(0)).record_cancellation(start_time + Duration::from_secs(5));
        drop(permits);
        assert_eq!(
            [5, 8, 100].map(|seconds| admit_all(seconds).len()),
            [8, 11, 16]
        );
    }

    #[test]
    fn timeouts_of_a_few_computations_keep_the_limit() {
        let (admission, start) = (BulkAdmission::new(64), Instant::now());
        let permits = Vec::from_iter((0..10).filter_map(|_| admission.try_admit(start)));
        let now = start + 10 * MIN_TIMEOUT;
        permits
            .into_iter()
            .for_each(|permit| permit.record_cancellation(now));
        assert_eq!(
            Vec::from_iter(std::iter::from_fn(|| admission.try_admit(now))).len(),
            64
        );
    }
}
