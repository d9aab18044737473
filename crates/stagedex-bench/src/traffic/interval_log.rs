//! A record of the load that is written while it runs, and so survives a failure of the client.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::Write;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use serde::Serialize;

const INTERVAL: Duration = Duration::from_secs(5);

/// The queries of one kind that ended in an interval.
#[derive(Debug, Default, Serialize)]
struct KindOutcomes {
    failed_count: u64,
    first_error: Option<String>,
    /// Of the right answers, by milliseconds. The counts of several intervals can be added.
    latency_counts: BTreeMap<u64, u64>,
}

/// Rounds up to whole milliseconds of two significant digits.
fn round_latency_ms(latency: Duration) -> u64 {
    let latency_ms = latency.as_micros().div_ceil(1000) as u64;
    latency_ms.next_multiple_of(10_u64.pow(latency_ms.max(10).ilog10() - 1))
}

pub(super) struct IntervalLog {
    kinds: Mutex<BTreeMap<&'static str, KindOutcomes>>,
    /// `None` after the report, which is the last line.
    file: Mutex<Option<File>>,
}

impl IntervalLog {
    /// Appends a line of JSON to the file at `path` after each [`INTERVAL`].
    pub fn start(path: &Path) -> Result<Arc<Self>> {
        let file = File::options().create(true).append(true).open(path);
        let file = file.with_context(|| format!("cannot open {}", path.display()))?;
        let log = Arc::new(Self {
            kinds: Mutex::default(),
            file: Mutex::new(Some(file)),
        });
        let weak_log = Arc::downgrade(&log);
        std::thread::spawn(move || {
            std::thread::sleep(INTERVAL);
            while let Some(log) = weak_log.upgrade() {
                if let Some(file) = &*log.file.lock() {
                    log.write_interval(file);
                }
                drop(log);
                std::thread::sleep(INTERVAL);
            }
        });
        Ok(log)
    }

    pub fn add_outcome(&self, kind: &'static str, latency: Duration, error: Option<&str>) {
        let mut kinds = self.kinds.lock();
        let outcomes = kinds.entry(kind).or_default();
        if let Some(error) = error {
            outcomes.failed_count += 1;
            outcomes.first_error.get_or_insert_with(|| error.into());
        } else {
            let counts = &mut outcomes.latency_counts;
            *counts.entry(round_latency_ms(latency)).or_default() += 1;
        }
    }

    /// Ends the last interval, and appends `report`.
    pub fn write_report(&self, report: &serde_json::Value) {
        if let Some(file) = &self.file.lock().take() {
            self.write_interval(file);
            write_line(file, report);
        }
    }

    /// Ends the current interval.
    fn write_interval(&self, file: &File) {
        let kinds = std::mem::take(&mut *self.kinds.lock());
        let unix_time = SystemTime::now().duration_since(UNIX_EPOCH);
        let unix_time = unix_time.unwrap_or_default().as_secs_f64();
        write_line(
            file,
            &serde_json::json!({"unix_time": unix_time, "kinds": kinds}),
        );
    }
}

/// A failure must not end the load, whose report also goes to standard output.
fn write_line(mut file: &File, value: &serde_json::Value) {
    if let Err(error) = file.write_all(format!("{value}\n").as_bytes()) {
        eprintln!("cannot write to --interval-log: {error}");
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn latencies_are_rounded_up() {
        let microseconds = [0, 1, 9001, 99_001, 100_000, 100_001, 1_234_000];
        let rounded = microseconds.map(|it| round_latency_ms(Duration::from_micros(it)));
        assert_eq!(rounded, [0, 1, 10, 100, 100, 110, 1300]);
    }
}
