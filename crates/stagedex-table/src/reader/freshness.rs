//! Decides whether the last poll of a head may answer a request. No I/O, and no clock.
//!
//! A view that is older than [`MAX_STALENESS`] is served only if the store caused that. The
//! evidence is a later poll that stayed unanswered while this process kept running:
//!
//! ```text
//! slow store   view | tick, poll | tick | tick: unanswered for 500 ms | 1 s: served
//! pause        view | (no ticks)                                      | 1 s: waits for a poll
//! ```
//!
//! A poll that shares a listing may be late although reads are fast. Its delay counts only up to the
//! latency of the reads that were sent.

use std::sync::Arc;
use std::time::Duration;

use stagedex_core::{Error, Result};

use crate::format::{StoredHead, StoredManifest};

/// The maximum age of the view that a read uses, unless the store is slow or unreachable.
pub const MAX_STALENESS: Duration = Duration::from_secs(1);
/// The time between the ticks of a table in use. Each tick starts a poll.
const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// The time between the polls of an idle table that is followed. They make up for lost pushes.
pub(super) const IDLE_POLL_INTERVAL: Duration = Duration::from_secs(30);
/// The time between those polls while one is unanswered. A lost poll alone shows no outage.
pub(super) const IDLE_RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// A store that takes this long is slow. That is known one tick before [`MAX_STALENESS`] is reached.
pub(super) const SLOW_READ_LATENCY: Duration = Duration::from_millis(500);
/// The latency of a store may vary, so a slow read of the head counts for this long.
pub(super) const SLOW_PERIOD: Duration = Duration::from_secs(10);
/// A tick that is later than this shows a pause of the process.
const MAX_TICK_DELAY: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Freshness {
    Bounded,
    Strong,
}

/// A head, and the manifest of its latest version.
#[derive(Clone)]
pub(super) struct LoadedHead {
    pub stored: StoredHead,
    pub latest: Option<Arc<StoredManifest>>,
}

/// The result of one poll, as seen by one request.
pub(super) struct View {
    pub loaded: LoadedHead,
    /// Whether the poll began after the request.
    pub is_strong: bool,
    pub staleness: Duration,
}

/// The start of a poll, or the arrival of a request.
#[derive(Clone, Copy)]
pub(super) struct Timestamp {
    pub time: Duration,
    /// The number of the last poll that had begun. It orders events that have the same `time`.
    pub poll_number: u64,
    /// The value of [`PollHistory::running_time`].
    running_time: Duration,
}

struct SuccessfulPoll {
    start: Timestamp,
    /// The number of the last poll that began before this one ended.
    last_concurrent_number: u64,
    loaded: LoadedHead,
}

/// The polls of one head, which are numbered from 1 and may overlap.
#[derive(Default)]
pub(super) struct PollHistory {
    started_number: u64,
    /// The highest number of a poll that has ended, or whose result was invalidated.
    finished_number: u64,
    /// The number of the poll that a request needs.
    required_number: u64,
    /// Polls up to this number are not served.
    invalidated_number: u64,
    last_success: Option<SuccessfulPoll>,
    /// The start of the latest poll that has read the head, and the latency of that read.
    last_head_read: Option<(Timestamp, Duration)>,
    /// The start of the oldest running poll that has not read the head.
    pending_start: Option<Timestamp>,
    /// The end and the latency of each slow read of the head in the last [`SLOW_PERIOD`].
    slow_reads: Vec<(Duration, Duration)>,
    /// The number and the error of the last poll that failed since `last_success`.
    last_failure: Option<(u64, Error)>,
    /// Whether such a failure was retryable, and no pause of this process can have caused it or has
    /// passed since.
    is_unreachable: bool,
    last_tick_time: Option<Duration>,
    /// A lower bound on the time for which this process has run and polled.
    running_time: Duration,
    /// The first poll after the last pause or idle period.
    resumption: Option<Timestamp>,
    /// The end and the duration of a recent listing that a read had to follow. Polls take that much
    /// longer, which is no evidence of slow reads.
    listing_delay: Option<(Duration, Duration)>,
    /// The time of the last tick, if the table was idle and the store has not answered since.
    idle_poll_time: Option<Duration>,
    /// Twice the time before `resumption` in which no poll after `last_success` read the head. It covers
    /// at most [`MAX_STALENESS`] after the last of those polls, since the store may have recovered.
    excused_duration: Duration,
}

impl PollHistory {
    pub fn get_timestamp(&self, now: Duration) -> Timestamp {
        Timestamp {
            time: now,
            poll_number: self.started_number,
            running_time: self.running_time,
        }
    }

    pub fn get_loaded_head(&self) -> Option<&LoadedHead> {
        self.last_success.as_ref().map(|poll| &poll.loaded)
    }

    /// Whether the poll that began at `start`, or a later one, has read the head.
    pub fn has_read_head(&self, start: Timestamp) -> bool {
        self.last_head_read
            .is_some_and(|(latest, _)| start.poll_number <= latest.poll_number)
    }

    pub fn get_last_error(&self) -> Option<&Error> {
        self.last_failure.as_ref().map(|(_, error)| error)
    }

    /// Returns the time between ticks while the table is in use.
    pub fn get_poll_interval(&self) -> Duration {
        let existing = self
            .get_loaded_head()
            .filter(|loaded| loaded.latest.is_some());
        existing.map_or(POLL_INTERVAL, |loaded| {
            POLL_INTERVAL.min(loaded.stored.head.get_lease_duration() / 4)
        })
    }

    /// Aligned ticks are at multiples of `interval`, so those of all tables coincide.
    pub fn get_next_tick_time(&self, interval: Duration, is_aligned: bool) -> Duration {
        let interval = self
            .idle_poll_time
            .map_or(interval, |_| interval.min(IDLE_RETRY_INTERVAL));
        self.last_tick_time.map_or(Duration::ZERO, |time| {
            let phase = time.as_nanos().checked_rem(interval.as_nanos());
            time + interval - Duration::from_nanos(phase.filter(|_| is_aligned).unwrap_or(0) as u64)
        })
    }

    /// Requires a poll that begins after `arrival`, and that has not ended yet.
    pub fn require_poll(&mut self, arrival: Timestamp) {
        let number = arrival.poll_number.max(self.finished_number) + 1;
        self.required_number = self.required_number.max(number);
    }

    pub fn is_required_poll_started(&self) -> bool {
        self.required_number <= self.started_number
    }

    pub fn is_required_poll_finished(&self) -> bool {
        self.required_number <= self.finished_number
    }

    /// Stops serving the polls that have begun.
    pub fn invalidate_polls(&mut self) {
        self.invalidated_number = self.started_number;
        self.finished_number = self.started_number;
    }

    pub fn start_poll(&mut self, now: Duration) -> Timestamp {
        self.started_number += 1;
        self.get_timestamp(now)
    }

    /// Records a tick that was due `interval` after the previous one, and starts its poll.
    pub fn start_periodic_poll(&mut self, now: Duration, interval: Duration) -> Timestamp {
        let is_resumed = self.is_tick_overdue(POLL_INTERVAL, now);
        if self.is_tick_overdue(IDLE_RETRY_INTERVAL, now) {
            self.idle_poll_time = None;
        }
        // The store may have recovered during a long pause, or between the polls of an idle table.
        self.is_unreachable &= !self.is_tick_overdue(2 * MAX_STALENESS, now);
        if is_resumed
            && let Some(tick_time) = self.last_tick_time
            && let Some((head_start, _)) = self.last_head_read
            && let Some(poll) = &self.last_success
            && head_start.poll_number <= poll.start.poll_number
        {
            let wait_duration = self.measure_next_head_read(poll.start)
                + (now - self.idle_poll_time.unwrap_or(now));
            let max_duration = (tick_time + MAX_STALENESS).saturating_sub(poll.start.time);
            self.excused_duration = max_duration.min(self.excused_duration + 2 * wait_duration);
        }
        self.listing_delay
            .take_if(|(time, _)| now > *time + MAX_STALENESS);
        self.idle_poll_time = (interval == IDLE_POLL_INTERVAL).then_some(now);
        let previous_time = self.last_tick_time.replace(now).unwrap_or(now);
        self.running_time += POLL_INTERVAL.min(now - previous_time);
        let start = self.start_poll(now);
        if is_resumed {
            self.resumption = Some(start);
        }
        start
    }

    pub fn record_oldest_pending_poll(&mut self, start: Option<Timestamp>) {
        self.pending_start = start;
    }

    /// Records that the poll's listing did not confirm the head, and returns the start of the read
    /// that follows.
    pub fn record_listed_change(&mut self, start: Timestamp, now: Duration) -> Timestamp {
        // A shorter one adds no tick, and a longer one is itself a slow read.
        if (POLL_INTERVAL..SLOW_READ_LATENCY).contains(&(now - start.time)) {
            self.listing_delay = Some((now, now - start.time));
        }
        Timestamp { time: now, ..start }
    }

    /// The poll may still have to read the manifest.
    pub fn record_head_read(&mut self, start: Timestamp, now: Duration) {
        (self.idle_poll_time, self.excused_duration) = (None, Duration::ZERO);
        // This read also ends the wait for earlier ones, which may have been slower.
        let wait_time = self
            .last_head_read
            .map(|(previous, _)| self.measure_next_head_read(previous));
        let latency = wait_time.unwrap_or_default().max(now - start.time);
        self.slow_reads
            .retain(|&(time, _)| now < time + SLOW_PERIOD);
        if latency >= SLOW_READ_LATENCY {
            self.slow_reads.push((now, latency));
        }
        let is_earlier = |(other, _): (Timestamp, _)| other.poll_number < start.poll_number;
        if self.last_head_read.is_none_or(is_earlier) {
            self.last_head_read = Some((start, now - start.time));
        }
    }

    pub fn record_success(&mut self, start: Timestamp, mut loaded: LoadedHead) {
        self.finished_number = self.finished_number.max(start.poll_number);
        // The store may reorder concurrent reads. The higher head was then read after `start` too.
        if let Some(previous) = self.last_success.take()
            && start.poll_number <= previous.last_concurrent_number
            && loaded.stored.head.sequence < previous.loaded.stored.head.sequence
        {
            loaded = previous.loaded;
        }
        self.last_success = Some(SuccessfulPoll {
            start,
            last_concurrent_number: self.started_number,
            loaded,
        });
        self.last_failure = None;
        self.is_unreachable = false;
    }

    /// `interval` is the time between the last tick and the next one.
    pub fn record_failure(
        &mut self,
        start: Timestamp,
        error: Error,
        interval: Duration,
        now: Duration,
    ) {
        self.finished_number = self.finished_number.max(start.poll_number);
        let spans_pause = self.is_tick_overdue(interval, now)
            || self
                .resumption
                .is_some_and(|resumption| start.poll_number < resumption.poll_number);
        // A poll that was refused is no evidence that the store has been silent since.
        self.idle_poll_time.take_if(|time| *time == start.time);
        self.is_unreachable |= error.is_retryable() && !spans_pause;
        if self
            .last_failure
            .as_ref()
            .is_none_or(|(number, _)| *number < start.poll_number)
        {
            self.last_failure = Some((start.poll_number, error));
        }
    }

    /// Returns the answer to a request, or `None` if it must wait. The store's latency is taken to be
    /// at most `measure_max_latency`.
    pub fn find_view(
        &self,
        freshness: Freshness,
        arrival: Timestamp,
        now: Duration,
        measure_max_latency: impl Fn() -> Duration,
    ) -> Option<Result<View>> {
        let compute_limit = |start| self.compute_staleness_limit(start, measure_max_latency(), now);
        let poll = self.last_success.as_ref();
        let poll = poll.filter(|poll| poll.start.poll_number > self.invalidated_number);
        let is_bounded = freshness == Freshness::Bounded;
        if let Some(SuccessfulPoll { start, loaded, .. }) = poll {
            let has_lease = loaded.latest.is_none()
                || now - start.time < loaded.stored.head.get_lease_duration();
            let is_strong = start.poll_number > arrival.poll_number;
            let staleness = arrival.time.saturating_sub(start.time);
            let is_fresh = is_strong
                || (is_bounded
                    && (staleness <= MAX_STALENESS || staleness <= compute_limit(*start)));
            if has_lease && is_fresh {
                return Some(Ok(View {
                    loaded: loaded.clone(),
                    is_strong,
                    staleness,
                }));
            }
        }
        let (number, error) = self.last_failure.as_ref()?;
        let is_final = !error.is_retryable()
            || (is_bounded && poll.is_some_and(|poll| compute_limit(poll.start) == Duration::MAX));
        (*number > arrival.poll_number && is_final).then(|| Err(error.clone()))
    }

    /// Returns how stale a bounded read may get the result of the poll that began at `start`.
    fn compute_staleness_limit(
        &self,
        start: Timestamp,
        max_latency: Duration,
        now: Duration,
    ) -> Duration {
        let min_latency = self.estimate_read_latency(start, max_latency);
        let is_refused = self
            .get_last_error()
            .is_some_and(|error| !error.is_retryable());
        if min_latency < SLOW_READ_LATENCY || is_refused || self.is_tick_overdue(POLL_INTERVAL, now)
        {
            MAX_STALENESS
        } else if self.is_unreachable {
            Duration::MAX
        } else {
            // Earlier waits count only here, once a poll after `resumption` is slow too.
            MAX_STALENESS + 2 * min_latency + self.excused_duration
        }
    }

    /// Returns the latency of one read, from the polls after `start`.
    fn estimate_read_latency(&self, start: Timestamp, max_latency: Duration) -> Duration {
        let poll_duration = self.measure_next_poll(start);
        match self.last_head_read {
            // Without a push, a poll goes on to two more reads: the manifest, and then its chunks.
            Some((head_start, latency)) if head_start.poll_number > start.poll_number => {
                let latencies = self.slow_reads.iter().map(|&(_, latency)| latency);
                let latency = latency.max(self.measure_next_head_read(head_start));
                let latency = latencies.fold(latency, Duration::max).min(poll_duration);
                latency.min(max_latency).max((poll_duration - latency) / 2)
            }
            _ => poll_duration.min(max_latency),
        }
    }

    /// Returns for how long this process has run since the first periodic poll after `start`.
    fn measure_next_poll(&self, start: Timestamp) -> Duration {
        let resumption_time = self
            .resumption
            .map_or(Duration::ZERO, |resumption| resumption.running_time);
        let next_poll_time = resumption_time.max(start.running_time + POLL_INTERVAL);
        let (_, listing_delay) = self.listing_delay.unwrap_or_default();
        self.running_time
            .saturating_sub(next_poll_time + listing_delay)
    }

    /// Like [`Self::measure_next_poll`], without the polls that were cancelled, which show nothing.
    fn measure_next_head_read(&self, start: Timestamp) -> Duration {
        let pending_start = self.pending_start.filter(|_| self.last_failure.is_none());
        let pending_time = pending_start.map_or(Duration::ZERO, |it| it.running_time);
        self.measure_next_poll(start)
            .min(self.running_time - pending_time)
    }

    fn is_tick_overdue(&self, interval: Duration, now: Duration) -> bool {
        self.last_tick_time
            .is_none_or(|time| now > time + interval + MAX_TICK_DELAY)
    }
}
