//! Divides the latency of a query, or of one request to a shard, into what it was spent on.

use std::cell::Cell;
use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

/// `docs/operations.md` defines each part.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TimePart {
    Version,
    Admission,
    EntryQueue,
    Plan,
    HedgeDelay,
    Transit,
    Queue,
    Restart,
    Handoff,
    Compute,
    Descheduled,
    Disk,
    Store,
    LaterRounds,
    Merge,
    Other,
}

/// In the order of [`TimePart`].
const PART_NAMES: [&str; TimePart::Other as usize + 1] = [
    "version",
    "admission",
    "entry_queue",
    "plan",
    "hedge_delay",
    "transit",
    "queue",
    "restart",
    "handoff",
    "compute",
    "descheduled",
    "disk",
    "store",
    "later_rounds",
    "merge",
    "other",
];

/// The microseconds of each [`TimePart`]. The parts do not overlap.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimeParts([u32; PART_NAMES.len()]);

impl TimeParts {
    pub fn get_time(&self, part: TimePart) -> Duration {
        Duration::from_micros(self.0[part as usize].into())
    }

    pub fn get_total(&self) -> Duration {
        Duration::from_micros(self.0.iter().copied().map(u64::from).sum())
    }

    pub fn add_time(&mut self, part: TimePart, time: Duration) {
        let added = u32::try_from(time.as_micros()).unwrap_or(u32::MAX);
        self.0[part as usize] = self.0[part as usize].saturating_add(added);
    }

    pub fn add_parts(&mut self, other: &Self) {
        for (own, added) in self.0.iter_mut().zip(other.0) {
            *own = own.saturating_add(added);
        }
    }

    /// Adds to `part` what the parts so far lack of `total`.
    pub fn add_remainder(&mut self, part: TimePart, total: Duration) {
        self.add_time(part, total.saturating_sub(self.get_total()));
    }

    /// Yields the name and the time of each part other than zero.
    pub fn iterate_parts(&self) -> impl Iterator<Item = (&'static str, Duration)> {
        let parts = PART_NAMES.into_iter().zip(self.0).filter(|it| it.1 > 0);
        parts.map(|(name, micros)| (name, Duration::from_micros(micros.into())))
    }
}

thread_local! {
    /// Of the calls of [`measure_wait`] since the start of [`measure_thread`].
    static WAITS: Cell<TimeParts> = Cell::default();
}

pub fn get_thread_cpu_time() -> Duration {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    time.try_into().unwrap_or_default()
}

/// Returns the output of `work`, its elapsed time, and its CPU time.
fn run_timed<T>(work: impl FnOnce() -> T) -> (T, Duration, Duration) {
    let (start_time, start_cpu_time) = (Instant::now(), get_thread_cpu_time());
    let output = work();
    let cpu_time = get_thread_cpu_time().saturating_sub(start_cpu_time);
    (output, start_time.elapsed(), cpu_time)
}

/// Counts the time for which `work` does not run on a core as `part`. Calls must not be nested.
pub fn measure_wait<T>(part: TimePart, work: impl FnOnce() -> T) -> T {
    let (output, elapsed, cpu_time) = run_timed(work);
    let mut waits = WAITS.get();
    waits.add_time(part, elapsed.saturating_sub(cpu_time));
    WAITS.set(waits);
    output
}

/// Divides the time of `work` into computing, its calls of [`measure_wait`], and being descheduled.
pub fn measure_thread<T>(work: impl FnOnce() -> T) -> (T, TimeParts) {
    WAITS.take();
    let (output, elapsed, cpu_time) = run_timed(work);
    let mut parts = WAITS.take();
    parts.add_time(TimePart::Compute, cpu_time);
    parts.add_remainder(TimePart::Descheduled, elapsed);
    (output, parts)
}

#[cfg(test)]
mod tests {
    use super::*;

    const STEP: Duration = Duration::from_millis(20);

    #[test]
    fn thread_time_is_divided_into_computing_and_waits() {
        measure_wait(TimePart::Store, || std::thread::sleep(STEP));
        let ((), parts) = measure_thread(|| {
            let start_time = get_thread_cpu_time();
            while get_thread_cpu_time() < start_time + STEP {}
            measure_wait(TimePart::Disk, || std::thread::sleep(STEP));
            std::thread::sleep(STEP);
        });
        let names = Vec::from_iter(parts.iterate_parts().map(|(name, _)| name));
        assert_eq!(names, ["compute", "descheduled", "disk"]);
        assert!(parts.iterate_parts().all(|(_, time)| time > STEP / 2));
    }
}
