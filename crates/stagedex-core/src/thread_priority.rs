//! Keeps the background work of a process from delaying its cheap queries.
//!
//! A thread's niceness also applies against the other processes of its scheduling group. So it is
//! high only while this process's queries need the cores. See `journal/thread-priority.md`.

use std::sync::LazyLock;
use std::thread::available_parallelism;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::process::{getpid, getpriority_process, nice};

/// Such a thread gets a third of the CPU time of a normal one.
const QUIET_NICENESS: i32 = 5;
/// Such a thread gets a ninth of the CPU time of a normal one.
const BUSY_NICENESS: i32 = 10;
/// A process is busy while its cheap jobs use more than this share of its cores.
const BUSY_CPU_SHARE: f64 = 0.25;
/// The backlog of a [`ForegroundMeter`] above which a process is busy.
const BUSY_BACKLOG: Duration = Duration::from_millis(250);
const MAX_BACKLOG: Duration = Duration::from_secs(1);

static FOREGROUND_METER: Mutex<ForegroundMeter> = Mutex::new(ForegroundMeter { empty_time: None });
static CORE_COUNT: LazyLock<usize> =
    LazyLock::new(|| available_parallelism().map_or(1, usize::from));

/// A leaky bucket of CPU time, which drains at [`BUSY_CPU_SHARE`] of the cores. Wall time would
/// mistake the load of other processes for that of queries.
#[derive(Default)]
struct ForegroundMeter {
    empty_time: Option<Instant>,
}

impl ForegroundMeter {
    fn get_backlog(&self, now: Instant) -> Duration {
        self.empty_time.unwrap_or(now).duration_since(now)
    }

    fn record_job(&mut self, cpu_time: Duration, core_count: usize, now: Instant) {
        let backlog = self.get_backlog(now) + cpu_time.div_f64(BUSY_CPU_SHARE * core_count as f64);
        self.empty_time = Some(now + backlog.min(MAX_BACKLOG));
    }

    fn choose_niceness(&self, now: Instant) -> i32 {
        if self.get_backlog(now) > BUSY_BACKLOG {
            BUSY_NICENESS
        } else {
            QUIET_NICENESS
        }
    }
}

/// Records the CPU time of a job that background work must not delay.
pub fn record_foreground_job(cpu_time: Duration) {
    let (core_count, now) = (*CORE_COUNT, Instant::now());
    FOREGROUND_METER
        .lock()
        .record_job(cpu_time, core_count, now);
}

/// Lowers the calling thread's priority, relative to the main thread, as far as the recent foreground
/// jobs require. An unprivileged thread cannot raise its priority, so this never does.
pub fn lower_thread_priority() {
    // Only Linux has a priority for each thread. A refusal costs only latency.
    if cfg!(target_os = "linux")
        && let Ok(process_niceness) = getpriority_process(Some(getpid()))
        && let Ok(thread_niceness) = getpriority_process(None)
    {
        let niceness = process_niceness + FOREGROUND_METER.lock().choose_niceness(Instant::now());
        if niceness > thread_niceness {
            _ = nice(niceness - thread_niceness);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn niceness_follows_the_cpu_share_of_foreground_jobs() {
        let (mut meter, mut now) = (ForegroundMeter::default(), Instant::now());
        // Each job adds its CPU time in milliseconds to the percentage of 10 cores.
        let mut run_jobs = |cpu_percent, job_count| {
            for _ in 0..job_count {
                now += Duration::from_millis(10);
                meter.record_job(Duration::from_millis(cpu_percent), 10, now);
            }
            meter.choose_niceness(now)
        };
        assert_eq!(run_jobs(20, 1000), QUIET_NICENESS);
        assert_eq!(run_jobs(100, 5), QUIET_NICENESS);
        assert_eq!(run_jobs(100, 5), BUSY_NICENESS);
        assert_eq!(run_jobs(30, 1000), BUSY_NICENESS);
        assert_eq!(run_jobs(0, 80), QUIET_NICENESS);
    }

    #[test]
    #[cfg(target_os = "linux")]
    fn inherited_niceness_does_not_accumulate() {
        fn lower_nested_threads(depth: u32) -> i32 {
            let run_thread = move || {
                lower_thread_priority();
                match depth {
                    0 => getpriority_process(None).unwrap(),
                    _ => lower_nested_threads(depth - 1),
                }
            };
            std::thread::spawn(run_thread).join().unwrap()
        }
        let process_niceness = getpriority_process(None).unwrap();
        assert_eq!(
            lower_nested_threads(2),
            (process_niceness + QUIET_NICENESS).min(19)
        );
        assert_eq!(getpriority_process(None).unwrap(), process_niceness);
    }
}
