//! Paces the loading of files that no query waits for, so that it builds no queue on the network.
//!
//! See `journal/query-replica-sets.md`.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;

use crate::node::Node;

/// The paced rate. Machines have at least twice this much network bandwidth for each core.
const BYTES_PER_SECOND_PER_THREAD: u64 = 25_000_000;
const MIN_BYTES_PER_SECOND: u64 = 100_000_000;
/// A response of this size delays the packets behind it by a few milliseconds at most.
pub(crate) const PACED_STEP_BYTES: u64 = 1 << 20;
const UNPACED_STEP_BYTES: u64 = 4 << 20;
/// A ping that returns within this time proves that the network has no queue, which lifts the limit.
const MAX_IDLE_ROUND_TRIP: Duration = Duration::from_millis(1);
const PING_INTERVAL: Duration = Duration::from_millis(20);
/// A commit that has waited this long for a node lifts the limit, so as not to reach its timeout.
const MAX_PACED_COMMIT_WAIT: Duration = Duration::from_secs(35);

/// Times on the node's clock.
#[derive(Default)]
struct PacerState {
    next_step_time: Duration,
    next_ping_time: Duration,
    unpaced_until: Duration,
}

#[derive(Default)]
pub(super) struct Pacer(Mutex<PacerState>);

impl Pacer {
    fn lift_limit(&self, now: Duration) {
        self.0.lock().unpaced_until = now + 2 * PING_INTERVAL;
    }

    fn claim_ping(&self, now: Duration) -> bool {
        let mut state = self.0.lock();
        let is_due = now >= state.next_ping_time;
        if is_due {
            state.next_ping_time = now + PING_INTERVAL;
        }
        is_due
    }

    /// Returns the delay and the size of the next step.
    fn reserve_step(&self, now: Duration, bytes_per_second: u64) -> (Duration, u64) {
        let mut state = self.0.lock();
        if now < state.unpaced_until {
            return (Duration::ZERO, UNPACED_STEP_BYTES);
        }
        let start_time = state.next_step_time.max(now);
        let seconds = PACED_STEP_BYTES as f64 / bytes_per_second as f64;
        state.next_step_time = start_time + Duration::from_secs_f64(seconds);
        (start_time - now, PACED_STEP_BYTES)
    }
}

impl Node {
    /// Blocks until the node may load more of `table`, and returns how many bytes.
    pub fn wait_for_load_step(self: &Arc<Self>, table: &str) -> u64 {
        let now = self.environment().now();
        // Only queries keep the head of a table fresh.
        let cluster = (self.cluster.as_ref()).filter(|_| !self.versions.is_stale(table, now));
        let Some(cluster) = cluster.filter(|cluster| !cluster.get_placement().peers.is_empty())
        else {
            return UNPACED_STEP_BYTES;
        };
        if cluster.pacer.claim_ping(now) {
            self.runtime.spawn(self.clone().measure_round_trip());
        }
        let rate = BYTES_PER_SECOND_PER_THREAD * self.options.thread_count as u64;
        let (delay, step_bytes) = (cluster.pacer).reserve_step(now, rate.max(MIN_BYTES_PER_SECOND));
        std::thread::sleep(delay);
        step_bytes
    }

    /// Lifts the limit while a commit has waited too long. It never returns.
    pub async fn lift_limit_for_commit<T>(&self) -> T {
        self.environment().sleep(MAX_PACED_COMMIT_WAIT).await;
        loop {
            if let Some(cluster) = &self.cluster {
                cluster.pacer.lift_limit(self.environment().now());
            }
            self.environment().sleep(PING_INTERVAL).await;
        }
    }

    async fn measure_round_trip(self: Arc<Self>) -> Option<()> {
        let (cluster, environment) = (self.cluster.as_ref()?, self.environment());
        let peers = &cluster.get_placement().peers;
        let peer = &peers[(environment.generate_random() as usize).checked_rem(peers.len())?];
        let start_time = environment.now();
        let ping = peer.ping(&*cluster.options.transport);
        environment.timeout(PING_INTERVAL, ping).await?;
        let now = environment.now();
        (now < start_time + MAX_IDLE_ROUND_TRIP && !peer.is_suspect())
            .then(|| cluster.pacer.lift_limit(now))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn steps_are_spaced_except_while_the_limit_is_lifted() {
        let (pacer, second) = (Pacer::default(), Duration::from_secs(1));
        let reserve_step = |now| pacer.reserve_step(now, PACED_STEP_BYTES);
        assert_eq!(reserve_step(second), (Duration::ZERO, PACED_STEP_BYTES));
        assert_eq!(reserve_step(second), (second, PACED_STEP_BYTES));
        pacer.lift_limit(second);
        assert_eq!(reserve_step(second), (Duration::ZERO, UNPACED_STEP_BYTES));
        // Idle time earns no burst.
        assert_eq!(reserve_step(9 * second), (Duration::ZERO, PACED_STEP_BYTES));
        assert_eq!(reserve_step(9 * second), (second, PACED_STEP_BYTES));
    }
}
