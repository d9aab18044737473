//! The leader's lease: one record that names the leader and publishes its settings.
//!
//! The lease decides only who tries to lead. Safety comes from the epoch, which a leader writes
//! to each head and log before it acts on them.

use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use stagedex_core::{Error, ErrorKind, Result};
use stagedex_storage::{ObjectVersion, Record, Store, WriteOutcome};
use stagedex_table::Settings;

use crate::endpoint_loss::{EndpointComparison, watch_endpoints};

const LEASE_PATH: &str = "cluster/leader";

/// The upper limit on the time between a standby's reads of the lease.
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(1);

/// The latest leader, which may have died since.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeaderRecord {
    pub epoch: u64,
    /// The URL that the leader advertises.
    pub url: String,
    /// `None` in a record of format 1.
    pub release: Option<String>,
    pub settings: Settings,
    /// Whether the leader stopped cleanly or resigned, so that a standby need not wait.
    pub is_released: bool,
    /// The one of `--store-endpoints` that the leader cannot reach.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    lost_endpoint_index: Option<usize>,
    /// Random, and specific to the leader's process.
    holder_id: u64,
}

/// The lease as format 1 stored it. That encoding is positional, so this definition never changes.
#[derive(Deserialize)]
struct Format1Record {
    epoch: u64,
    url: String,
    timers: [Duration; 5],
    is_released: bool,
    holder_id: u64,
}

impl From<Format1Record> for LeaderRecord {
    fn from(record: Format1Record) -> Self {
        let settings = Settings {
            lease_timeout: record.timers[0],
            pin_ttl: record.timers[1],
            cleanup_interval: record.timers[2],
            orphan_timeout: record.timers[3],
            version_retention: record.timers[4],
            ..Settings::default()
        };
        Self {
            epoch: record.epoch,
            url: record.url,
            release: None,
            settings,
            is_released: record.is_released,
            lost_endpoint_index: None,
            holder_id: record.holder_id,
        }
    }
}

/// Returns the lease, or `None` if no coordinator has ever led.
pub async fn read_leader(store: &Store) -> Result<Option<LeaderRecord>> {
    match read_lease(store).await {
        // A coordinator replaces a damaged lease, so the caller should retry.
        Err(error) if is_damage(&error) => Err(Error::unavailable(error)),
        result => Ok(result?.map(|record| record.value)),
    }
}

async fn read_lease(store: &Store) -> Result<Option<Record<LeaderRecord>>> {
    store
        .read_versioned_record::<Format1Record, _>(LEASE_PATH)
        .await
}

fn is_damage(error: &Error) -> bool {
    matches!(error.kind, ErrorKind::DamagedFile { .. })
}

/// Returns the time between reads of the lease by a process that waits for a new leader.
pub(crate) fn get_poll_interval(settings: &Settings) -> Duration {
    MAX_POLL_INTERVAL.min(settings.lease_timeout / 8)
}

/// A coordinator's claim on the lease.
pub(crate) struct Candidate {
    store: Store,
    /// The record of this candidate's latest term.
    record: LeaderRecord,
    /// The version of `record` in the store, while this candidate holds the lease.
    version: Option<ObjectVersion>,
    comparison: EndpointComparison,
}

impl Candidate {
    pub fn new(store: &Store, url: String, settings: Settings) -> Self {
        let record = LeaderRecord {
            epoch: 0,
            url,
            release: Some(stagedex_core::RELEASE.into()),
            settings,
            is_released: false,
            lost_endpoint_index: None,
            holder_id: store.environment().generate_random(),
        };
        Self {
            store: store.with_retry_timeout(get_poll_interval(&settings)),
            record,
            version: None,
            comparison: EndpointComparison::default(),
        }
    }

    /// Waits until this candidate holds the lease, and returns its epoch. `on_read` receives the
    /// record of each other holder.
    pub async fn acquire_lease(&mut self, on_read: impl Fn(&LeaderRecord)) -> u64 {
        let environment = self.store.environment().clone();
        // The latest version seen, and when a read first returned it.
        let mut observed: Option<(ObjectVersion, Duration)> = None;
        let mut damaged_since = None;
        loop {
            let timeout = self.record.settings.lease_timeout;
            let attempt = self.try_acquire(&mut observed, &on_read);
            match environment.timeout(timeout, attempt).await {
                Some(Ok(true)) => return self.record.epoch,
                Some(Ok(false)) => damaged_since = None,
                None => {}
                Some(Err(error)) => {
                    tracing::warn!(%error, "cannot access the leader's lease");
                    // A damaged lease names no leader. Losing it is safe, since each head admits
                    // only one leader of an epoch.
                    let now = environment.now();
                    if is_damage(&error) && now >= *damaged_since.get_or_insert(now) + timeout {
                        damaged_since = None;
                        environment
                            .timeout(timeout, self.store.delete(&[LEASE_PATH]))
                            .await;
                    }
                }
            }
            let interval = get_poll_interval(&self.record.settings);
            environment.sleep(interval).await;
        }
    }

    async fn try_acquire(
        &mut self,
        observed: &mut Option<(ObjectVersion, Duration)>,
        on_read: &impl Fn(&LeaderRecord),
    ) -> Result<bool> {
        let read_started_at = self.store.environment().now();
        let current = read_lease(&self.store).await?;
        if let Some(Record { value, version, .. }) = &current {
            // This process listens on the URL, so an earlier holder of that URL has exited.
            let is_first_read = observed.is_none() && self.record.epoch == 0;
            let is_restart = is_first_read && value.url == self.record.url;
            observed.take_if(|(observed_version, _)| observed_version != version);
            let now = self.store.environment().now();
            let (_, observed_at) = observed.get_or_insert_with(|| (version.clone(), now));
            let is_expired = read_started_at >= *observed_at + value.settings.lease_timeout;
            let is_own = value.holder_id == self.record.holder_id;
            if !(value.is_released || is_expired || is_own || is_restart) {
                on_read(value);
                let loss = value.lost_endpoint_index.map(|index| (value.epoch, index));
                let (store, timeout) = (&self.store, value.settings.lease_timeout);
                if !self
                    .comparison
                    .is_standby_better(store, timeout, loss)
                    .await
                {
                    return Ok(false);
                }
                tracing::warn!("replacing a leader that has lost one of --store-endpoints");
            }
        }
        self.record.lost_endpoint_index = None;
        let previous_epoch = current.as_ref().map_or(0, |record| record.value.epoch);
        self.record.epoch = self.record.epoch.max(previous_epoch) + 1;
        let outcome = match &current {
            None => self.store.create_record(LEASE_PATH, &self.record).await?,
            Some(current) => self.update_lease(&current.version).await?,
        };
        self.version = match outcome {
            WriteOutcome::Applied(version) => Some(version),
            WriteOutcome::Refused | WriteOutcome::Unknown(_) => None,
        };
        Ok(self.version.is_some())
    }

    /// Makes the next term's epoch exceed `epoch`, which a head or a log holds. It matters only if
    /// the lease record was lost.
    pub fn observe_epoch(&mut self, epoch: u64) {
        self.record.epoch = self.record.epoch.max(epoch);
    }

    /// Renews the lease until it is lost, and returns the reason.
    pub async fn hold_lease(&mut self) -> Error {
        let (store, lease_timeout) = (self.store.clone(), self.record.settings.lease_timeout);
        let lost_endpoint_index = Mutex::new(None);
        let on_change = |index| *lost_endpoint_index.lock() = index;
        tokio::select! {
            biased;
            cause = self.run_renewals(&lost_endpoint_index) => cause,
            never = watch_endpoints(&store, lease_timeout, on_change) => never,
        }
    }

    async fn run_renewals(&mut self, lost_endpoint_index: &Mutex<Option<usize>>) -> Error {
        let environment = self.store.environment().clone();
        let lease_timeout = self.record.settings.lease_timeout;
        loop {
            environment.sleep(lease_timeout / 4).await;
            self.record.lost_endpoint_index = *lost_endpoint_index.lock();
            // A leader that cannot reach the store must close its connections, or its workers
            // would never look for its successor.
            let renewal = environment.timeout(lease_timeout * 3 / 4, self.renew_lease());
            match renewal.await {
                Some(true) => {}
                Some(false) => return Error::unavailable("another coordinator took the lease"),
                None => {
                    let message = format!("the lease was not renewed for {lease_timeout:?}");
                    return Error::unavailable(message);
                }
            }
        }
    }

    /// Rewrites the record until that succeeds, or returns false if the lease is another's.
    async fn renew_lease(&mut self) -> bool {
        loop {
            if let Some(version) = self.version.take()
                && let Ok(WriteOutcome::Applied(version)) = self.update_lease(&version).await
            {
                self.version = Some(version);
                return true;
            }
            // An earlier write of unknown outcome may have changed the version.
            match read_lease(&self.store).await {
                Ok(Some(current)) if current.value.holder_id == self.record.holder_id => {
                    self.version = Some(current.version);
                }
                Ok(_) => return false,
                Err(error) => tracing::warn!(%error, "cannot renew the leader's lease"),
            }
            let delay = get_poll_interval(&self.record.settings) / 8;
            self.store.environment().sleep(delay).await;
        }
    }

    /// Lets a standby take over at once. If the store does not answer, the lease times out.
    pub async fn release_lease(&mut self) {
        self.record.is_released = true;
        let environment = self.store.environment().clone();
        let timeout = self.record.settings.lease_timeout / 4;
        environment.timeout(timeout, self.renew_lease()).await;
        self.record.is_released = false;
    }

    async fn update_lease(&self, expected: &ObjectVersion) -> Result<WriteOutcome> {
        let store = &self.store;
        store
            .update_record(LEASE_PATH, &self.record, expected)
            .await
    }
}
