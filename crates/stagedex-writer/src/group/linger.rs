//! Delays a group while the clients of the previous one, or those of a burst, send their writes.
//!
//! Without it, clients that wait for each response form two sets that take turns, and each write waits
//! for two groups. See `journal/group-commit.md`.

use std::time::Duration;

use stagedex_core::SharedEnvironment;

/// The rate of arrivals is measured over this fraction of a group's duration.
const INTERVAL_DIVISOR: u32 = 12;
const MAX_INTERVAL: Duration = Duration::from_millis(100);
const MAX_INTERVAL_COUNT: usize = 6;
/// A group waits for all intervals while it has less than this fraction of the previous one's writes.
const MIN_GROUP_DIVISOR: usize = 4;
/// Fewer writes in one round trip to the store are no burst.
const MIN_BURST_WRITE_COUNT: usize = 8;
/// A burst has ended once a round trip adds less than this fraction of its writes.
const BURST_GROWTH_DIVISOR: usize = 4;
const POLLS_PER_INTERVAL: u32 = 8;

/// Returns once `count_arrivals` reaches the `write_count` of the previous group, which took
/// `group_duration`, or once writes arrive no faster than that group committed them. The group already
/// has `queued_count` writes.
pub(super) async fn wait_for_clients(
    environment: &SharedEnvironment,
    write_count: usize,
    queued_count: usize,
    group_duration: Duration,
    count_arrivals: impl Fn() -> usize,
) {
    let interval = MAX_INTERVAL.min(group_duration / INTERVAL_DIVISOR);
    for index in 0..MAX_INTERVAL_COUNT {
        let earlier_count = count_arrivals();
        for _ in 0..POLLS_PER_INTERVAL {
            if count_arrivals() >= write_count {
                return;
            }
            environment.sleep(interval / POLLS_PER_INTERVAL).await;
        }
        // The responses are on their way in the first interval, or longer if there are many. A far
        // smaller group would delay all those clients by its whole duration.
        let total_count = count_arrivals();
        if index > 0
            && (total_count - earlier_count) * INTERVAL_DIVISOR as usize <= write_count
            && (queued_count + total_count) * MIN_GROUP_DIVISOR >= write_count
        {
            return;
        }
    }
}

/// Whether a burst continues if a round trip to the store has raised `earlier_count` writes to `count`.
pub(super) fn is_burst(earlier_count: usize, count: usize) -> bool {
    count >= earlier_count + MIN_BURST_WRITE_COUNT.max(count / BURST_GROWTH_DIVISOR)
}

/// Returns once a burst of writes to an idle table has ended. `count_arrivals` counts the writes since
/// its first group began to open, which took `round_trip`.
pub(super) async fn wait_for_burst(
    environment: &SharedEnvironment,
    round_trip: Duration,
    count_arrivals: impl Fn() -> usize,
) {
    let mut earlier_count = 0;
    for _ in 0..MAX_INTERVAL_COUNT {
        let count = count_arrivals();
        if !is_burst(earlier_count, count) {
            return;
        }
        earlier_count = count;
        environment.sleep(MAX_INTERVAL.min(round_trip)).await;
    }
}
