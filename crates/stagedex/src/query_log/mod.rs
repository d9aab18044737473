//! Logs slow and failed queries, and counts all of them for `/ui`.

mod history;

use std::collections::{BTreeMap, HashMap};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use stagedex_core::{Environment, SystemEnvironment};
use stagedex_search::SharedProfile;
use stagedex_table::validate_table_name;

pub(crate) use self::history::{NodeHistory, merge_histories, remove_older_copies};
use crate::api::{ErrorCode, ErrorDetail};

/// For each error code, so that a flood of one error hides neither other errors nor slow queries.
const MAX_LINES_PER_SECOND: u64 = 10;

#[derive(Default)]
struct RateLimit {
    second: u64,
    line_count: u64,
    omitted_count: u64,
}

impl RateLimit {
    /// If a line may be written in `second`, returns the number of lines omitted since the last.
    fn admit_line(&mut self, second: u64) -> Option<u64> {
        if std::mem::replace(&mut self.second, second) != second {
            self.line_count = 0;
        }
        self.line_count += 1;
        if self.line_count > MAX_LINES_PER_SECOND {
            self.omitted_count += 1;
            return None;
        }
        Some(std::mem::take(&mut self.omitted_count))
    }
}

pub(crate) struct QueryLog {
    slow_query_time: Duration,
    rate_limits: Mutex<HashMap<Option<ErrorCode>, RateLimit>>,
    history: Mutex<NodeHistory>,
    /// The copies that coordinators have sent, of the queries that they could not forward.
    received_histories: Mutex<Vec<NodeHistory>>,
}

impl QueryLog {
    pub fn new(slow_query_time: Duration) -> Self {
        Self {
            slow_query_time,
            rate_limits: Mutex::default(),
            history: Mutex::new(NodeHistory::new(SystemEnvironment.get_unix_time())),
            received_histories: Mutex::default(),
        }
    }

    pub fn start_query(&self, request_id: String, table: String) -> QueryRecord<'_> {
        QueryRecord {
            log: self,
            request_id,
            table,
            start_time: Instant::now(),
            profile: SharedProfile::default(),
            is_finished: false,
            error: None,
        }
    }

    /// Keeps `received`, and returns all recent histories, including this node's.
    pub fn exchange_histories(&self, received: Option<NodeHistory>) -> Vec<NodeHistory> {
        let (mut histories, own) = (self.received_histories.lock(), self.history.lock().clone());
        histories.extend(received);
        histories.retain(|history| history.is_recent(SystemEnvironment.get_unix_time()));
        remove_older_copies(&mut histories);
        histories.iter().cloned().chain([own]).collect()
    }
}

/// A running query. It is recorded when it is dropped, so also if its client disconnects.
pub(crate) struct QueryRecord<'a> {
    log: &'a QueryLog,
    request_id: String,
    table: String,
    start_time: Instant,
    pub profile: SharedProfile,
    is_finished: bool,
    error: Option<ErrorDetail>,
}

impl QueryRecord<'_> {
    pub fn finish_query(mut self, error: Option<ErrorDetail>) {
        (self.is_finished, self.error) = (true, error);
    }

    fn write_line(&self, duration: Duration, omitted_count: u64) {
        use ErrorCode::{DamagedFile, Expired, Overloaded, Unavailable};
        let event = match (&self.error, self.is_finished) {
            (Some(_), _) => "a query failed",
            (None, true) => "a query was slow",
            (None, false) => "a slow query was cancelled",
        };
        let error = self.error.as_ref();
        let code = error.map(|error| serde_json::json!(error.code));
        // The messages of other codes may quote the request's values.
        let error = error
            .filter(|error| matches!(error.code, DamagedFile | Expired | Overloaded | Unavailable));
        let profile = self.profile.lock();
        let (parts, last_node) = (profile.times.iterate_parts(), profile.last_node.clone());
        let parts = parts.map(|(name, time)| (name, time.as_micros() as f64 / 1e3));
        let parts_ms = Some(BTreeMap::from_iter(parts)).filter(|it| !it.is_empty());
        let profile = (!profile.steps.is_empty()).then(|| serde_json::json!(*profile).to_string());
        tracing::warn!(
            request_id = self.request_id,
            table = validate_table_name(&self.table)
                .is_ok()
                .then_some(&self.table),
            duration_ms = duration.as_micros() as f64 / 1e3,
            code = code.as_ref().and_then(|code| code.as_str()),
            error = error.map(|error| &error.message),
            omitted_count = (omitted_count > 0).then_some(omitted_count),
            parts_ms = parts_ms.map(|it| tracing::field::display(serde_json::json!(it))),
            last_node,
            profile = profile.map(tracing::field::display),
            "{event}"
        );
    }
}

impl Drop for QueryRecord<'_> {
    fn drop(&mut self) {
        let (duration, unix_time) = (self.start_time.elapsed(), SystemEnvironment.get_unix_time());
        let code = self.error.as_ref().map(|error| error.code);
        self.log
            .history
            .lock()
            .record_query(unix_time, duration, code);
        if code.is_none() && duration < self.log.slow_query_time {
            return;
        }
        let admission = self
            .log
            .rate_limits
            .lock()
            .entry(code)
            .or_default()
            .admit_line(unix_time.as_secs());
        if let Some(omitted_count) = admission {
            self.write_line(duration, omitted_count);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn next_line_reports_the_lines_over_the_rate_limit() {
        let mut limit = RateLimit::default();
        let admissions = Vec::from_iter((0..25).filter_map(|_| limit.admit_line(1)));
        assert_eq!(admissions, [0; 10]);
        assert_eq!(
            [2, 2].map(|second| limit.admit_line(second)),
            [Some(15), Some(0)]
        );
    }
}
