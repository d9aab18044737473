//! Measures how long the reads of heads take, without the listings and slots that precede them.

use std::collections::VecDeque;
use std::time::Duration;

/// Reads that are sent within this time share one entry.
const RESOLUTION: Duration = Duration::from_millis(50);
const MAX_ENTRY_COUNT: usize = 64;

/// The reads of one head, or of all heads of an endpoint.
#[derive(Default)]
pub(super) struct ReadLatency {
    /// Of the reads that were sent after all answered ones, in ascending order. A cancelled read stays
    /// until a later one is answered.
    send_times: VecDeque<Duration>,
    /// The send time and the latency of the answered read that was sent last.
    last_answer: (Duration, Duration),
}

impl ReadLatency {
    pub fn record_request(&mut self, now: Duration) {
        let last_time = self.send_times.back();
        if self.send_times.len() < MAX_ENTRY_COUNT
            && last_time.is_none_or(|&time| now >= time + RESOLUTION)
        {
            self.send_times.push_back(now);
        }
    }

    pub fn record_answer(&mut self, send_time: Duration, now: Duration) {
        self.send_times.retain(|&time| time > send_time);
        if send_time >= self.last_answer.0 {
            self.last_answer = (send_time, now - send_time);
        }
    }

    /// Returns the latency of the last read, or a lower bound on that of the later ones if it is more.
    pub fn measure_latency(&self, now: Duration) -> Duration {
        let wait_time = self.send_times.front().map(|&it| now.saturating_sub(it));
        wait_time.unwrap_or_default().max(self.last_answer.1)
    }
}
