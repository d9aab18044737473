//! Limits the bytes that loads have in flight, so that they do not fill the network's queues ahead
//! of queries.
//!
//! The signal is the delay of pings beyond the least one seen, as in delay-based congestion control.
//! A network with spare bandwidth shows none, and loads at full speed with large requests.
//! Receiving also takes CPU time in the kernel, which no thread priority limits, so the window
//! shrinks too while tasks wait for a thread. See `journal/query-time.md`.

use std::future::ready;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;

use crate::backend::Backend;
use crate::loader::MAX_LARGE_LOAD_COUNT;
use crate::node::Node;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(25);
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(5);
/// This node's queue delays every ping, but a slow peer only its own. So the fastest one counts.
const PINGED_PEER_COUNT: usize = 4;
/// What one load requests at once. Several small steps fill a window more evenly than a large one.
const MIN_STEP_BYTES: u64 = 1 << 20;
const MAX_LOAD_STEP_BYTES: u64 = 8 << 20;
/// Keeps a commit's wait finite on a network that something else congests.
const MIN_WINDOW_BYTES: u64 = 8 * MIN_STEP_BYTES;
const MIN_BUSY_WINDOW_BYTES: u64 = 2 * MIN_STEP_BYTES;

/// What one sample has found.
#[derive(Clone, Copy)]
enum Congestion {
    None,
    Network,
    Threads,
}

/// Returns the next window of `load_count` large loads.
fn adjust_window(window_bytes: u64, load_count: u64, congestion: Congestion) -> u64 {
    match congestion {
        Congestion::Threads => MIN_BUSY_WINDOW_BYTES.max(window_bytes / 10 * 9),
        Congestion::Network if window_bytes >= MIN_WINDOW_BYTES => {
            MIN_WINDOW_BYTES.max(window_bytes / 10 * 9)
        }
        _ if window_bytes >= MIN_WINDOW_BYTES.max(load_count * MAX_LOAD_STEP_BYTES) => window_bytes,
        _ => window_bytes + MIN_STEP_BYTES / 8 + window_bytes / 128,
    }
}

pub(crate) async fn run_pacing<B: Backend>(node: Arc<Node<B>>) {
    let (environment, mut window_bytes) = (node.environment(), MIN_WINDOW_BYTES);
    loop {
        let reconciled = node.reconciled.notified();
        let mut peers = node.peers.list_live_peers();
        peers.retain(|peer| peer.is_available() && peer.key != node.own_peer.key);
        let is_paced = !peers.is_empty() && node.admission.measure_utilization() > 0.0;
        let load_count = apply_window(&node, if is_paced { window_bytes } else { u64::MAX });
        let mut congestion = Congestion::Network;
        if is_paced && load_count > 0 {
            let start = environment.generate_random() as usize % peers.len();
            peers.rotate_left(start);
            let pings = peers.iter().take(PINGED_PEER_COUNT);
            let pings = FuturesUnordered::from_iter(pings.map(|peer| peer.measure_network_delay()));
            let is_prompt =
                |delay: Option<Duration>| ready(delay.is_some_and(|it| it <= MAX_QUEUE_DELAY));
            if pings.any(is_prompt).await {
                congestion = Congestion::None;
            }
            environment.sleep(SAMPLE_INTERVAL).await;
            if !node
                .admission
                .report_load()
                .get_wait(Duration::ZERO)
                .is_zero()
            {
                congestion = Congestion::Threads;
            }
        } else {
            reconciled.await;
        }
        window_bytes = adjust_window(window_bytes, load_count, congestion);
    }
}

/// Divides `window_bytes` among the large loads, and returns their count.
fn apply_window<B: Backend>(node: &Node<B>, window_bytes: u64) -> u64 {
    let max_count = MAX_LARGE_LOAD_COUNT.min((window_bytes / MIN_STEP_BYTES) as usize);
    let load_count = node.loader.limit_large_loads(max_count) as u64;
    let sharing_count = if load_count == 0 {
        max_count as u64
    } else {
        load_count
    };
    let step_bytes = (window_bytes / sharing_count).clamp(MIN_STEP_BYTES, MAX_LOAD_STEP_BYTES);
    node.backend.limit_load_steps(1 << step_bytes.ilog2());
    load_count
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the whole MiB of the window after many repeats of `samples`.
    fn settle_window(start_bytes: u64, samples: &[Congestion]) -> u64 {
        let samples = samples.iter().cycle().take(2000);
        samples.fold(start_bytes, |bytes, &it| adjust_window(bytes, 4, it)) >> 20
    }

    #[test]
    fn only_a_node_whose_tasks_often_wait_goes_below_the_least_window_of_the_network() {
        use Congestion::{Network, None, Threads};
        for start_bytes in [MIN_BUSY_WINDOW_BYTES, 32 << 20] {
            assert_eq!(settle_window(start_bytes, &[None]), 32);
            assert_eq!(settle_window(start_bytes, &[Network]), 8);
            assert_eq!(settle_window(start_bytes, &[None, Threads]), 2);
            let rare_waits = [&[Threads][..], &[None; 9]].concat();
            assert!(settle_window(start_bytes, &rare_waits) >= 8);
        }
    }
}
