//! The columns that recent queries have read. A rebuild must not take their room.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use parking_lot::Mutex;
use twox_hash::XxHash3_64;

const READ_TIMEOUT: Duration = Duration::from_mins(1);

/// Returns the [`crate::Resource::column_key`] of `column`.
pub fn compute_column_key(table: &str, column: &str) -> u64 {
    XxHash3_64::oneshot_with_seed(XxHash3_64::oneshot(table.as_bytes()), column.as_bytes())
}

/// The time of the last read of each column by a query that entered this node.
#[derive(Default)]
pub(crate) struct ReadColumns(Mutex<BTreeMap<u64, Duration>>);

impl ReadColumns {
    pub fn record_read(&self, table: &str, column: &str, now: Duration) {
        self.0.lock().insert(compute_column_key(table, column), now);
    }

    pub fn list_keys(&self, now: Duration) -> BTreeSet<u64> {
        let mut times = self.0.lock();
        times.retain(|_, time| now < *time + READ_TIMEOUT);
        times.keys().copied().collect()
    }
}
