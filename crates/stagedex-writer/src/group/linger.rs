//! Delays a group while the clients of the previous one send their next writes.
//!
//! Without it, clients that wait for each response form two sets that take turns, and each write waits
//! for two groups. See `journal/group-commit.md`.

use std::time::Duration;

use stagedex_core::SharedEnvironment;

/// The rate of arrivals is measured over this fraction of a group's duration.
const INTERVAL_DIVISOR: u32 = 12;
const MAX_INTERVAL: Duration = Duration::from_millis(100);
const MAX_INTERVAL_COUNT: usize = 6;
const POLLS_PER_INTERVAL: u32 = 8;

/// Returns once `count_arrivals` reaches the `write_count` of the previous group, which took
/// `group_duration`, or once writes arrive no faster than that group committed them.
pub(super) async fn wait_for_clients(
    environment: &SharedEnvironment,
    write_count: usize,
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
        // In the first interval, the responses are still on their way.
        let arrival_count = count_arrivals() - earlier_count;
        if index > 0 && arrival_count * INTERVAL_DIVISOR as usize <= write_count {
            return;
        }
    }
}
