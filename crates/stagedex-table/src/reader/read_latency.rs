//! Measures how long the reads of heads take, without the listings and slots that precede them.

use std::collections::VecDeque;
use std::time::Duration;

use super::freshness::{SLOW_PERIOD, SLOW_READ_LATENCY};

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
    /// The expiry time and the latency of each slow read that no later one has exceeded, oldest first.
    slow_reads: VecDeque<(Duration, Duration)>,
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
        self.record_latency(now - send_time, now);
    }

    /// Records that a read has taken at least `latency`.
    pub fn record_latency(&mut self, latency: Duration, now: Duration) {
        if latency >= SLOW_READ_LATENCY {
            self.slow_reads
                .retain(|&(expiry_time, other)| now < expiry_time && other > latency);
            self.slow_reads.push_back((now + SLOW_PERIOD, latency));
        }
    }

    /// Returns the maximum of the latency of the last read, a lower bound on that of the later ones,
    /// and the latency of the slow reads in the last [`SLOW_PERIOD`].
    pub fn measure_latency(&self, now: Duration) -> Duration {
        let wait_time = self.send_times.front().map(|&it| now.saturating_sub(it));
        let slowest_read = self.slow_reads.iter().find(|&&(time, _)| now < time);
        let max_latency = wait_time.max(slowest_read.map(|&(_, latency)| latency));
        max_latency.unwrap_or_default().max(self.last_answer.1)
    }
}
