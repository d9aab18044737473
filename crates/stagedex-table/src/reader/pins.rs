//! One process's rights to use versions of one table, and the swaps that extend them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use stagedex_core::{Error, Result, SharedEnvironment};
use stagedex_storage::WriteOutcome;

use crate::format::{MetadataStore, StoredHead, find_version};
use crate::{Head, VersionId, VersionRecord};

/// A pin competes with the leader's swaps, which may follow each other without a gap.
const MAX_ATTEMPT_COUNT: usize = 256;

/// The right to use a version. Times are on this process's monotonic clock.
#[derive(Clone, Copy)]
struct Right {
    record: VersionRecord,
    /// Halfway to the deadline. A use after it extends the right.
    renewal_time: Duration,
    deadline: Duration,
    is_renewing: bool,
}

pub(super) struct Pins {
    pub metadata: MetadataStore,
    rights: Mutex<BTreeMap<VersionId, Right>>,
    /// Held during a renewal, so that concurrent queries share one swap.
    renewal: tokio::sync::Mutex<()>,
    /// The versions that wait for `renewal`. One swap pins them all.
    waiting_versions: Mutex<BTreeSet<VersionId>>,
}

/// Keeps a version in [`Pins::waiting_versions`].
struct WaitingVersion<'a>(&'a Pins, VersionId);

impl Drop for WaitingVersion<'_> {
    fn drop(&mut self) {
        self.0.waiting_versions.lock().remove(&self.1);
    }
}

impl Pins {
    pub fn new(metadata: MetadataStore) -> Self {
        Self {
            metadata,
            rights: Mutex::default(),
            renewal: tokio::sync::Mutex::default(),
            waiting_versions: Mutex::default(),
        }
    }

    pub fn environment(&self) -> &SharedEnvironment {
        self.metadata.store.environment()
    }

    /// `start_time` is when the read or swap that gave `head` began. It must not be when that
    /// returned, since the process may have been paused in between.
    pub fn record_right(&self, record: VersionRecord, start_time: Duration, head: &Head) {
        let duration = head.get_usage_duration();
        let right = Right {
            record,
            renewal_time: start_time.saturating_add(duration / 2),
            deadline: start_time.saturating_add(duration),
            is_renewing: false,
        };
        let mut rights = self.rights.lock();
        rights.retain(|_, right| right.deadline > start_time);
        let current = rights.entry(record.id).or_insert(right);
        if current.deadline < right.deadline {
            *current = right;
        }
    }

    pub fn get_time_until_renewal(&self, version: VersionId) -> Duration {
        let renewal_time = self.rights.lock().get(&version).map(|r| r.renewal_time);
        (renewal_time.unwrap_or_default()).saturating_sub(self.environment().now())
    }

    /// Returns once `version` may be used. An ageing right is renewed in the background; only a
    /// use starts that, so that the pin of an unused version ends.
    pub async fn acquire_right(self: &Arc<Self>, version: VersionId) -> Result<VersionRecord> {
        loop {
            if let Some(record) = self.use_right(version) {
                return Ok(record);
            }
            match self.renew_right(version).await {
                Err(error) if error.is_retryable() => self.back_off(Duration::from_secs(1)).await,
                result => result?,
            }
        }
    }

    /// Extends the right to `version` unless it is young. Fails if the version has expired.
    pub async fn renew_right(&self, version: VersionId) -> Result<()> {
        self.waiting_versions.lock().insert(version);
        let _waiting = WaitingVersion(self, version);
        let _guard = self.renewal.lock().await;
        let mut records = BTreeMap::new();
        for _ in 0..MAX_ATTEMPT_COUNT {
            if !self.get_time_until_renewal(version).is_zero() {
                return Ok(());
            }
            let start_time = self.environment().now();
            let read = |stored| self.prepare_pins(stored, version, &records);
            let (stored, next, pinned) = self.metadata.read_with_head(None, read).await?;
            if let Some(latest) = stored.head.latest.filter(|latest| latest.id == version) {
                self.record_right(latest, start_time, &stored.head);
                return Ok(());
            }
            records = pinned;
            let send_time = self.environment().now();
            if let WriteOutcome::Applied(_) = self.metadata.swap_head(&stored, &next).await? {
                for record in records.into_values() {
                    self.record_right(record, send_time, &next);
                }
                return Ok(());
            }
            // The delay shifts this pin against the rhythm of the swaps that it lost to.
            self.back_off(send_time - start_time).await;
        }
        Err(Error::unavailable(format!(
            "version {} of table {:?} was not pinned in {MAX_ATTEMPT_COUNT} attempts",
            version.number, self.metadata.table
        )))
    }

    fn use_right(self: &Arc<Self>, version: VersionId) -> Option<VersionRecord> {
        let mut rights = self.rights.lock();
        let now = self.environment().now();
        let right = rights.get_mut(&version).filter(|r| now < r.deadline)?;
        if now >= right.renewal_time && !std::mem::replace(&mut right.is_renewing, true) {
            let pins = self.clone();
            self.environment().spawn(Box::pin(async move {
                if let Err(error) = pins.renew_right(version).await {
                    tracing::warn!(table = %pins.metadata.table, %error, "pin renewal failed");
                }
                if let Some(right) = pins.rights.lock().get_mut(&version) {
                    right.is_renewing = false;
                }
            }));
        }
        Some(right.record)
    }

    /// Returns `stored`, its successor with pins of `version` and of the other waiting versions
    /// that can be pinned, and their records.
    async fn prepare_pins(
        &self,
        stored: StoredHead,
        version: VersionId,
        known_records: &BTreeMap<VersionId, VersionRecord>,
    ) -> Result<(StoredHead, Head, BTreeMap<VersionId, VersionRecord>)> {
        let mut next = stored.head.create_successor();
        next.pin(version)?;
        let mut others = self.waiting_versions.lock().clone();
        others.retain(|&other| other != version && self.get_time_until_renewal(other).is_zero());
        let find_record = async |id: VersionId| {
            let held = self.rights.lock().get(&id).map(|right| right.record);
            match held.or(known_records.get(&id).copied()) {
                Some(record) => Ok(record),
                None => find_version(&self.metadata, &stored.head, id).await,
            }
        };
        let other_records = join_all(others.into_iter().map(&find_record));
        let (record, other_records) = tokio::join!(biased; find_record(version), other_records);
        let mut records = BTreeMap::from([(version, record?)]);
        // The others get their errors in their own renewals.
        let other_records = other_records.into_iter().flatten();
        let pinned = other_records.filter(|record| next.pin(record.id).is_ok());
        records.extend(pinned.map(|record| (record.id, record)));
        Ok((stored, next, records))
    }

    /// Sleeps for a random part of `limit`, and for less than a second.
    pub async fn back_off(&self, limit: Duration) {
        let fraction = (self.environment().generate_random() % 1000) as u32;
        let delay = limit.min(Duration::from_secs(1)) * fraction / 1000;
        self.environment().sleep(delay).await;
    }
}
