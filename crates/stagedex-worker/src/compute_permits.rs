//! Limits the attempts that compute at once to `--threads`, and serves them in order of rank.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex, MutexGuard};
use stagedex_build::AttemptControl;
use stagedex_core::Result;

/// The time between a waiting attempt's checks for its cancellation.
const CANCELLATION_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Lower ranks compute first: higher priority, and then earlier arrival.
type Rank = (Reverse<u8>, u64);

struct State {
    free_count: u32,
    waiting_ranks: BTreeSet<Rank>,
    arrival_count: u64,
}

impl State {
    /// Whether so many lower ranks wait that they need all of `available_count` permits.
    fn is_outranked(&self, rank: Rank, available_count: u32) -> bool {
        self.waiting_ranks.range(..rank).count() >= available_count as usize
    }
}

pub(crate) struct ComputePermits {
    state: Mutex<State>,
    released: Condvar,
}

impl ComputePermits {
    pub fn new(permit_count: u32) -> Arc<Self> {
        let state = State {
            free_count: permit_count,
            waiting_ranks: BTreeSet::new(),
            arrival_count: 0,
        };
        Arc::new(Self {
            state: Mutex::new(state),
            released: Condvar::new(),
        })
    }

    /// Returns the claim of a new attempt, which holds no permit yet.
    pub fn create_claim(self: &Arc<Self>, priority: u8) -> PermitClaim {
        let mut state = self.state.lock();
        state.arrival_count += 1;
        PermitClaim {
            permits: self.clone(),
            rank: (Reverse(priority), state.arrival_count),
            is_held: false,
        }
    }
}

/// One attempt's use of the permits. Dropping it releases the permit.
pub(crate) struct PermitClaim {
    permits: Arc<ComputePermits>,
    rank: Rank,
    is_held: bool,
}

impl PermitClaim {
    /// Blocks until the attempt may compute. If it holds a permit that an attempt of lower rank
    /// waits for, it hands that over first.
    pub fn acquire(&mut self, control: &AttemptControl) -> Result<()> {
        let permits = self.permits.clone();
        let mut state = permits.state.lock();
        if self.is_held && !state.is_outranked(self.rank, state.free_count + 1) {
            return Ok(());
        }
        self.release_locked(&mut state);
        state.waiting_ranks.insert(self.rank);
        let (start_time, mut result) = (Instant::now(), Ok(()));
        while result.is_ok() && state.is_outranked(self.rank, state.free_count) {
            let released = &self.permits.released;
            released.wait_for(&mut state, CANCELLATION_POLL_INTERVAL);
            result = control.check_cancellation();
        }
        control.add_time(|it| &mut it.thread_wait_us, start_time.elapsed());
        state.waiting_ranks.remove(&self.rank);
        self.is_held = result.is_ok();
        state.free_count -= u32::from(self.is_held);
        result
    }

    pub fn release(&mut self) {
        self.release_locked(&mut self.permits.clone().state.lock());
    }

    fn release_locked(&mut self, state: &mut MutexGuard<'_, State>) {
        if std::mem::take(&mut self.is_held) {
            state.free_count += 1;
            self.permits.released.notify_all();
        }
    }
}

impl Drop for PermitClaim {
    fn drop(&mut self) {
        self.release();
    }
}

#[cfg(test)]
mod tests {
    use std::thread;

    use stagedex_core::ErrorKind;

    use super::*;

    fn wait_for_waiters(permits: &ComputePermits, count: usize) {
        while permits.state.lock().waiting_ranks.len() < count {
            thread::yield_now();
        }
    }

    #[test]
    fn holder_yields_only_to_lower_ranks() {
        let (permits, control) = (ComputePermits::new(1), AttemptControl::default());
        let order = Mutex::new(Vec::new());
        thread::scope(|scope| {
            let mut holder = permits.create_claim(1);
            holder.acquire(&control).unwrap();
            for (name, priority) in [("lower priority", 0), ("later", 1), ("higher priority", 2)] {
                let (mut claim, control, order) =
                    (permits.create_claim(priority), &control, &order);
                scope.spawn(move || {
                    claim.acquire(control).unwrap();
                    order.lock().push(name);
                });
            }
            wait_for_waiters(&permits, 3);
            holder.acquire(&control).unwrap();
            order.lock().push("holder");
        });
        assert_eq!(
            *order.lock(),
            ["higher priority", "holder", "later", "lower priority"]
        );
        assert_eq!(permits.state.lock().free_count, 1);
    }

    #[test]
    fn cancellation_ends_a_wait() {
        let (permits, control) = (ComputePermits::new(1), AttemptControl::default());
        let mut holder = permits.create_claim(0);
        holder.acquire(&control).unwrap();
        control.cancel();
        let error = permits.create_claim(0).acquire(&control).unwrap_err();
        assert_eq!(error.kind, ErrorKind::Cancelled);
        assert_eq!(permits.state.lock().free_count, 0);
    }
}
