//! Carries the orphan age of the tables whose cleanup fails from one leader to the next.
//!
//! The record changes only when a table's pass fails or is slow, and when one then completes. Only a metric depends on
//! it, so any leader may overwrite it, and a successor that cannot read it restarts the ages.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use stagedex_storage::Store;
use tokio::sync::watch;

use crate::retry::retry_until_available;

const RECORD_PATH: &str = "cluster/cleanup-failures";
/// GCS allows one write a second to an object.
const WRITE_INTERVAL: Duration = Duration::from_secs(1);

/// By the last segment of a head's path, the Unix time from which the table's orphan age counts.
type StartTimes = BTreeMap<String, Duration>;

#[derive(Default)]
pub(crate) struct CleanupFailures(watch::Sender<StartTimes>);

impl CleanupFailures {
    /// Returns the start of the orphan age, if the table's last pass was incomplete.
    pub fn get_start_time(&self, head_name: &str) -> Option<Duration> {
        self.0.borrow().get(head_name).copied()
    }

    pub fn record_failure(&self, head_name: &str, start_time: Duration) {
        if self.get_start_time(head_name).is_none() {
            (self.0).send_modify(|times| _ = times.insert(head_name.into(), start_time));
        }
    }

    pub fn record_success(&self, head_name: &str) {
        (self.0).send_if_modified(|times| times.remove(head_name).is_some());
    }

    /// Adds the failures of earlier leaders. Call it before the first pass.
    pub async fn load_record(&self, store: &Store) {
        let store = store.with_retry_timeout(Duration::ZERO);
        if let Ok(Some(record)) = store.read_record::<StartTimes>(RECORD_PATH).await {
            self.0.send_if_modified(|times| {
                times.extend(record.value);
                false
            });
        }
    }

    /// Stores each change that follows the call.
    pub async fn store_changes(&self, store: &Store) -> Infallible {
        let mut receiver = self.0.subscribe();
        loop {
            receiver.changed().await.expect("self has the sender");
            let write = || {
                let times = self.0.borrow().clone();
                async move { store.put_record(RECORD_PATH, &times).await }
            };
            if let Err(error) = retry_until_available(store.environment(), write).await {
                tracing::warn!(%error, "cannot store the failures of cleanup");
            }
            store.environment().sleep(WRITE_INTERVAL).await;
        }
    }
}
