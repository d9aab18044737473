//! Records the keep-alives of a table's writers, in memory and in the store.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use stagedex_core::Result;

use crate::TransactionId;
use crate::format::{MetadataStore, is_damage};

/// GCS allows one write a second to an object.
const MAX_STORED_LAG: Duration = Duration::from_secs(2);

#[derive(Default)]
struct KeepAlive {
    /// The monotonic time of the last keep-alive.
    receipt_time: Duration,
    /// The monotonic time at which the last confirmed write began. It is locked during a write.
    write_time: Arc<tokio::sync::Mutex<Option<Duration>>>,
}

pub(super) struct KeepAlives {
    /// The stored timestamp may precede an acknowledged keep-alive by this much.
    pub stored_lag: Duration,
    orphan_timeout: Duration,
    entries: Mutex<BTreeMap<TransactionId, KeepAlive>>,
}

impl KeepAlives {
    pub fn new(orphan_timeout: Duration) -> Self {
        Self {
            stored_lag: MAX_STORED_LAG.min(orphan_timeout / 16),
            orphan_timeout,
            entries: Mutex::default(),
        }
    }

    /// Returns once the next leader would count this keep-alive too.
    pub async fn record_keep_alive(
        &self,
        metadata: &MetadataStore,
        id: TransactionId,
    ) -> Result<()> {
        let environment = metadata.store.environment();
        let receipt_time = environment.now();
        let write_time = {
            let mut entries = self.entries.lock();
            let entry = entries.entry(id).or_default();
            entry.receipt_time = entry.receipt_time.max(receipt_time);
            entry.write_time.clone()
        };
        let mut write_time = write_time.lock().await;
        if write_time.is_none_or(|time| time + self.stored_lag < receipt_time) {
            let (path, start_time) = (metadata.layout.get_keep_alive_path(id), environment.now());
            write_keep_alive(metadata, &path).await?;
            *write_time = Some(start_time);
        }
        Ok(())
    }

    /// Removes from `ids` the writers that sent this leader a keep-alive within the orphan timeout.
    pub fn remove_live_writers(&self, ids: &mut Vec<TransactionId>, now: Duration) {
        let mut entries = self.entries.lock();
        entries.retain(|_, entry| now.saturating_sub(entry.receipt_time) < self.orphan_timeout);
        ids.retain(|id| !entries.contains_key(id));
    }
}

/// Writes the leader's wall-clock time to the keep-alive at `path`.
pub(super) async fn write_keep_alive(metadata: &MetadataStore, path: &str) -> Result<()> {
    let write_time = metadata.store.environment().get_unix_time();
    metadata.store.put_record(path, &write_time).await
}

/// Returns the time in the keep-alive at `path`, or zero if that is damaged or of an earlier release.
pub(super) async fn read_write_time(metadata: &MetadataStore, path: &str) -> Result<Duration> {
    match metadata.store.read_confirmed_payload(path).await {
        Err(error) if is_damage(&error) => Ok(Duration::ZERO),
        result => Ok((result?.and_then(|record| record.value.decode().ok())).unwrap_or_default()),
    }
}
