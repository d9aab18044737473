//! When a build indexes the rows that are appended meanwhile.
//!
//! Each round adds segments, and under steady appends each finds rows, so their number is bounded:
//!
//! | Phase | A round starts |
//! | --- | --- |
//! | The build's tasks run | At once, and then each time that the remaining tasks have halved |
//! | The query tier loads | At intervals that grow fourfold |
//! | Nothing else is left | For many rows; for few, while the leader delays all writers |
//!
//! An import that must compare every row first repeats its round for as long as that gets shorter.

use std::time::Duration;

use crate::LoggedBuild;

/// The limit in each of the first two phases.
const MAX_OVERLAPPED_ROUND_COUNT: u32 = 5;
const FIRST_LOADING_INTERVAL: Duration = Duration::from_millis(500);

const MAX_SERIAL_ROUND_COUNT: u32 = 3;
/// Writers would wait too long for a round of this many rows.
pub(crate) const LARGE_ROUND_ROW_COUNT: u64 = 100_000;

/// The longest time for which writers wait, in each attempt to finish. A writer retries for 60 s.
/// After the last attempt the build commits, and `auto_index` covers the remaining rows.
const RESERVATION_DURATIONS: [Duration; 2] = [Duration::from_secs(8), Duration::from_secs(16)];

/// Writers wait for the query tier for at most this fraction of a reservation.
const RESERVED_LOADING_DIVISOR: u32 = 4;

/// Whether a round may start while other jobs run.
pub(crate) fn is_overlapped_round_due(logged: &LoggedBuild) -> bool {
    let (mut task_count, mut remaining_count) = (0, 0);
    let jobs = logged.list_index_jobs().filter(|job| !job.plan.is_catch_up);
    for stage in jobs.flat_map(|job| &job.stages) {
        task_count += stage.task_count;
        remaining_count += stage.task_count - stage.completed_task_count;
    }
    let round_count = logged.count_rounds(|plan| plan.is_catch_up);
    round_count < MAX_OVERLAPPED_ROUND_COUNT
        && (1..=task_count >> round_count).contains(&remaining_count)
}

/// The rounds that one leader has started since the build's own tasks completed.
#[derive(Default)]
pub(crate) struct FinalRounds {
    pub loading_round_count: u32,
    pub serial_round_count: u32,
    reservation_count: usize,
    /// The deadline and the duration of the latest reservation, unless it was released.
    reservation: Option<(Duration, Duration)>,
    /// The time of the last call of [`Self::is_converging`], or else of the creation.
    check_time: Duration,
    /// From the call before that.
    check_interval: Option<Duration>,
}

impl FinalRounds {
    pub fn new(now: Duration) -> Self {
        Self {
            check_time: now,
            ..Self::default()
        }
    }

    /// Whether the writes since the previous call should be compared before writers wait. A round takes
    /// time for each write, so it is shorter than the previous one until only its fixed costs remain.
    pub fn is_converging(&mut self, now: Duration) -> bool {
        let interval = now - std::mem::replace(&mut self.check_time, now);
        let previous = self.check_interval.replace(interval);
        self.reservation_count == 0
            && interval > RESERVATION_DURATIONS[0] / 2
            && previous.is_none_or(|it| interval < it * 3 / 4)
    }

    /// Returns how long the query tier loads before a round starts beside it.
    pub fn get_loading_interval(&self) -> Option<Duration> {
        let count = self.loading_round_count;
        (count < MAX_OVERLAPPED_ROUND_COUNT).then(|| FIRST_LOADING_INTERVAL * 4_u32.pow(count))
    }

    /// Returns the fewest rows for which a round delays the commit, but not the writers.
    pub fn get_serial_row_threshold(&self, delays_writers: bool) -> u64 {
        match self.serial_round_count {
            0 if !delays_writers => 1,
            MAX_SERIAL_ROUND_COUNT.. => u64::MAX,
            _ => LARGE_ROUND_ROW_COUNT,
        }
    }

    pub fn get_next_reservation_duration(&self) -> Option<Duration> {
        RESERVATION_DURATIONS.get(self.reservation_count).copied()
    }

    pub fn record_reservation(&mut self, now: Duration, duration: Duration) {
        self.reservation_count += 1;
        self.reservation = Some((now + duration, duration));
    }

    pub fn record_release(&mut self) {
        self.reservation = None;
    }

    /// While writers wait, returns how long they may wait for the query tier.
    pub fn get_reserved_loading_timeout(&self, now: Duration) -> Option<Duration> {
        let (deadline, duration) = self.reservation?;
        (now < deadline).then(|| duration / RESERVED_LOADING_DIVISOR)
    }

    pub fn is_reserved(&self, now: Duration) -> bool {
        self.get_reserved_loading_timeout(now).is_some()
    }
}
