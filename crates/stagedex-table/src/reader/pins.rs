//! One process's leases on versions of one table, and the swaps that extend them.
//!
//! Processes share pins, because GCS allows one write a second to the head. A pin that a read did
//! not show was applied after that read began, so it grants a lease from then, whoever wrote it:
//!
//! ```text
//! node A   read head 7 | swap 7 -> 8, pins V
//! node B   t: read head 7 | swap refused | read head 8: V pinned at 8 > 7 | lease on V from t
//! ```
//!
//! A leader that commits without a gap wins every swap against a node that is further from the
//! store. Such a node asks the leader to write the pin, and gets its lease in the same way.
//!
//! Conversely, pins without a gap win every swap against a commit, which first writes its manifest. So
//! after a swap that has pinned, a node asks the leader first. It swaps as soon as that misses a probe,
//! which needs no swap, and otherwise after a few seconds.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use stagedex_core::{Error, Result, SharedEnvironment};
use stagedex_storage::WriteOutcome;

use super::HEAD_ATTEMPT_TIMEOUT;
use crate::format::{MetadataStore, StoredHead, find_version};
use crate::{Head, StagingUpdate, TransactionClient, TransactionId, VersionId, VersionRecord};

/// A pin competes with the leader's swaps, which may follow each other without a gap.
const MAX_ATTEMPT_COUNT: usize = 256;
/// A pin waits at least this long for each response, and repeats a lost request only then.
const MIN_ATTEMPT_TIMEOUT: Duration = Duration::from_secs(10);
const LEADER_TIMEOUT: Duration = Duration::from_secs(10);
/// Pins do not wait for a leader that takes longer to answer a probe.
const PROBE_TIMEOUT: Duration = Duration::from_millis(200);
/// They wait this long for one that answers, or for [`LEADER_ROUND_TRIP_COUNT`] requests to the store.
const MIN_LEADER_WAIT: Duration = Duration::from_secs(3);
/// The batch that is in flight, and the next one after a lost race.
const LEADER_ROUND_TRIP_COUNT: u32 = 8;

/// Set once the process can send requests to the leader.
pub(super) type SharedLeader = Arc<OnceLock<TransactionClient>>;

/// The permission to use a version. Times are on this process's monotonic clock.
#[derive(Clone, Copy, Default)]
struct Lease {
    /// `None` if the lease comes from the pin of another process, and has not been used.
    record: Option<VersionRecord>,
    /// Halfway to the deadline. A use after it extends the lease.
    renewal_time: Duration,
    deadline: Duration,
    is_renewing: bool,
}

#[derive(Default)]
struct Leases {
    by_serial: BTreeMap<u64, Lease>,
    /// The highest sequence number read, and a time before the swap of any higher one.
    last_observation: Option<(u64, Duration)>,
    /// The duration of the last read of the head.
    read_latency: Duration,
    /// When the first probe of the leader since its last answer was sent.
    probe_time: Option<Duration>,
    /// When the first renewal since the last pin began to wait for the leader. A query may end sooner.
    wait_time: Option<Duration>,
}

impl Leases {
    fn extend_lease(
        &mut self,
        serial: u64,
        start_time: Duration,
        duration: Duration,
    ) -> &mut Lease {
        let lease = self.by_serial.entry(serial).or_default();
        let deadline = start_time.saturating_add(duration);
        if lease.deadline < deadline {
            lease.deadline = deadline;
            lease.renewal_time = start_time.saturating_add(duration / 2);
        }
        lease
    }
}

pub(super) struct Pins {
    pub metadata: MetadataStore,
    leader: SharedLeader,
    /// Held during a request to the leader.
    leader_request: Arc<tokio::sync::Mutex<()>>,
    /// Held during a probe of the leader.
    leader_probe: Arc<tokio::sync::Mutex<()>>,
    leases: Mutex<Leases>,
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
    pub fn new(metadata: MetadataStore, leader: SharedLeader) -> Self {
        Self {
            metadata,
            leader,
            leader_request: Arc::default(),
            leader_probe: Arc::default(),
            leases: Mutex::default(),
            renewal: tokio::sync::Mutex::default(),
            waiting_versions: Mutex::default(),
        }
    }

    pub fn environment(&self) -> &SharedEnvironment {
        self.metadata.store.environment()
    }

    /// Takes leases on the latest version of `head`, and on those pinned since the previous head.
    ///
    /// `start_time` is when the read or swap that gave `head` began. It must not be when that
    /// returned, since the process may have been paused in between.
    pub fn observe_head(&self, head: &Head, start_time: Duration) {
        let duration = head.get_lease_duration();
        let mut leases = self.leases.lock();
        leases.read_latency = self.environment().now().saturating_sub(start_time);
        leases
            .by_serial
            .retain(|_, lease| lease.deadline > start_time);
        if let Some(latest) = head.latest {
            leases
                .extend_lease(latest.id.serial(), start_time, duration)
                .record = Some(latest);
        }
        let (sequence, time) = leases
            .last_observation
            .unwrap_or((head.sequence, start_time));
        for (&serial, _) in head.pins.iter().filter(|&(_, &pin)| pin > sequence) {
            leases.extend_lease(serial, time, duration);
        }
        leases.last_observation = Some((sequence.max(head.sequence), time.max(start_time)));
    }

    /// Returns a timeout that the store's current latency does not exceed.
    pub fn estimate_read_timeout(&self) -> Duration {
        HEAD_ATTEMPT_TIMEOUT.min(2 * self.leases.lock().read_latency)
    }

    fn create_timed_metadata(&self) -> MetadataStore {
        let timeout = self.estimate_read_timeout().max(MIN_ATTEMPT_TIMEOUT);
        MetadataStore {
            store: self.metadata.store.with_min_attempt_timeout(timeout),
            ..self.metadata.clone()
        }
    }

    pub fn get_time_until_renewal(&self, version: VersionId) -> Duration {
        let lease = self.get_lease(version);
        lease.renewal_time.saturating_sub(self.environment().now())
    }

    /// Returns once `version` may be used. A lease past half its duration is renewed in the
    /// background; only a use starts that, so that the pin of an unused version ends.
    pub async fn acquire_lease(self: &Arc<Self>, version: VersionId) -> Result<VersionRecord> {
        loop {
            if let Some(record) = self.use_lease(version) {
                return Ok(record);
            }
            match self.renew_lease(version).await {
                Err(error) if error.is_retryable() => self.back_off(Duration::from_secs(1)).await,
                result => result?,
            }
        }
    }

    /// Extends the lease on `version` unless it is recent. Fails if the version has expired.
    pub async fn renew_lease(self: &Arc<Self>, version: VersionId) -> Result<()> {
        self.waiting_versions.lock().insert(version);
        let _waiting = WaitingVersion(self, version);
        let _guard = self.renewal.lock().await;
        let (mut records, mut has_asked_leader) = (Vec::new(), false);
        for attempt_index in 0..MAX_ATTEMPT_COUNT {
            if self.has_recent_lease(version) {
                return Ok(());
            }
            let start_time = self.environment().now();
            let read = |stored| self.find_records(stored, version, &records);
            let stored;
            (stored, records) = self
                .create_timed_metadata()
                .read_with_head(None, read)
                .await?;
            let read_duration = self.environment().now() - start_time;
            self.observe_head(&stored.head, start_time);
            let unpinned = self.list_unpinned(&stored.head, &records);
            if unpinned.iter().all(|record| record.id != version) {
                self.leases.lock().wait_time = None;
                return Ok(());
            }
            let head = &stored.head;
            let follows_pins = head.pins.values().any(|&pin| pin == head.sequence);
            if follows_pins
                && !std::mem::replace(&mut has_asked_leader, true)
                && self.wait_for_leader(&unpinned).await
            {
                continue;
            }
            if self.pin_versions(&stored, &unpinned).await? {
                return Ok(());
            }
            // The first swap may have lost to the same pin of another process.
            if attempt_index > 0 {
                self.request_pins(unpinned);
            }
            // The random delay desynchronizes this pin from the swaps that it lost to.
            self.back_off(read_duration).await;
        }
        Err(Error::unavailable(format!(
            "version {} of table {:?} was not pinned in {MAX_ATTEMPT_COUNT} attempts",
            version.number, self.metadata.table
        )))
    }

    /// Extends the lease on the files of a build that was staged. Fails if they have expired.
    pub async fn pin_build(&self, id: TransactionId) -> Result<()> {
        let metadata = self.create_timed_metadata();
        let stored = metadata.read_head(None).await?;
        metadata.require_head(&stored)?;
        let mut next = stored.head.create_successor();
        if !next.pin_build(id)?
            || matches!(
                metadata.swap_pins(&stored, &next).await?,
                WriteOutcome::Applied(_)
            )
        {
            return Ok(());
        }
        let create_error = || Error::unavailable(format!("staged build {id} was not pinned"));
        let leader = self.leader.get().ok_or_else(create_error)?;
        let request = leader.update_staging(&metadata.table, id, StagingUpdate::Pin);
        let response = self.environment().timeout(LEADER_TIMEOUT, request).await;
        response.ok_or_else(create_error)?.map(drop)
    }

    /// Asks the leader once to pin `records`, and returns whether it has.
    async fn send_pins(&self, records: &[VersionRecord]) -> bool {
        let Some(leader) = self.leader.get() else {
            return false;
        };
        let versions = records.iter().map(|record| record.id).collect();
        let request = leader.pin_versions(&self.metadata.table, versions);
        let response = self.environment().timeout(LEADER_TIMEOUT, request).await;
        matches!(response, Some(Ok(())))
    }

    /// Returns whether the leader has pinned `records`. It gives up on one that is silent or slow.
    async fn wait_for_leader(self: &Arc<Self>, records: &[VersionRecord]) -> bool {
        let (environment, mut request) = (self.environment(), pin!(self.send_pins(records)));
        loop {
            self.probe_leader();
            {
                let (mut leases, now) = (self.leases.lock(), environment.now());
                let max_wait = MIN_LEADER_WAIT.max(leases.read_latency * LEADER_ROUND_TRIP_COUNT);
                if now >= *leases.wait_time.get_or_insert(now) + max_wait
                    || leases
                        .probe_time
                        .is_some_and(|time| now >= time + PROBE_TIMEOUT)
                {
                    return false;
                }
            }
            if let Some(is_pinned) = environment.timeout(PROBE_TIMEOUT, &mut request).await {
                self.leases.lock().wait_time = None;
                return is_pinned;
            }
        }
    }

    /// Sends a request without versions in the background, unless one is in flight.
    fn probe_leader(self: &Arc<Self>) {
        let Ok(guard) = self.leader_probe.clone().try_lock_owned() else {
            return;
        };
        let (pins, now) = (self.clone(), self.environment().now());
        self.leases.lock().probe_time.get_or_insert(now);
        self.environment().spawn(Box::pin(async move {
            if pins.send_pins(&[]).await {
                pins.leases.lock().probe_time = None;
            }
            drop(guard);
        }));
    }

    /// Runs [`Self::send_pins`] in the background, unless such a request is in flight.
    fn request_pins(self: &Arc<Self>, records: Vec<VersionRecord>) {
        let Ok(guard) = self.leader_request.clone().try_lock_owned() else {
            return;
        };
        let pins = self.clone();
        self.environment().spawn(Box::pin(async move {
            pins.send_pins(&records).await;
            drop(guard);
        }));
    }

    /// Completes the leases on `records` that the pins of others have granted, and returns those that
    /// still lack a recent one. `head` has just been observed.
    fn list_unpinned(&self, head: &Head, records: &[VersionRecord]) -> Vec<VersionRecord> {
        let mut unpinned = Vec::new();
        for &record in records {
            if let Some(lease) = self.leases.lock().by_serial.get_mut(&record.id.serial()) {
                lease.record = Some(record);
            }
            if !self.has_recent_lease(record.id) && head.latest != Some(record) {
                unpinned.push(record);
            }
        }
        unpinned
    }

    /// Takes leases on `records` by one swap. Returns false if that is not confirmed.
    async fn pin_versions(&self, stored: &StoredHead, records: &[VersionRecord]) -> Result<bool> {
        let mut next = stored.head.create_successor();
        records.iter().try_for_each(|record| next.pin(record.id))?;
        let (start_time, duration) = (self.environment().now(), stored.head.get_lease_duration());
        let metadata = self.create_timed_metadata();
        let WriteOutcome::Applied(_) = metadata.swap_pins(stored, &next).await? else {
            return Ok(false);
        };
        let mut leases = self.leases.lock();
        leases.wait_time = None;
        for &record in records {
            leases
                .extend_lease(record.id.serial(), start_time, duration)
                .record = Some(record);
        }
        Ok(true)
    }

    fn get_lease(&self, version: VersionId) -> Lease {
        let leases = self.leases.lock();
        leases
            .by_serial
            .get(&version.serial())
            .copied()
            .unwrap_or_default()
    }

    fn has_recent_lease(&self, version: VersionId) -> bool {
        let lease = self.get_lease(version);
        lease.record.is_some() && self.environment().now() < lease.renewal_time
    }

    fn use_lease(self: &Arc<Self>, version: VersionId) -> Option<VersionRecord> {
        let mut leases = self.leases.lock();
        let now = self.environment().now();
        let lease = leases.by_serial.get_mut(&version.serial())?;
        let record = lease.record.filter(|_| now < lease.deadline)?;
        if now >= lease.renewal_time && !std::mem::replace(&mut lease.is_renewing, true) {
            let pins = self.clone();
            self.environment().spawn(Box::pin(async move {
                if let Err(error) = pins.renew_lease(version).await {
                    tracing::warn!(table = %pins.metadata.table, %error, "pin renewal failed");
                }
                if let Some(lease) = pins.leases.lock().by_serial.get_mut(&version.serial()) {
                    lease.is_renewing = false;
                }
            }));
        }
        Some(record)
    }

    /// Returns `stored`, and the records of `version` and of the other retained versions that wait.
    async fn find_records(
        &self,
        stored: StoredHead,
        version: VersionId,
        known_records: &[VersionRecord],
    ) -> Result<(StoredHead, Vec<VersionRecord>)> {
        self.metadata.require_head(&stored)?;
        let mut others = self.waiting_versions.lock().clone();
        others.retain(|&other| other != version && !self.has_recent_lease(other));
        let find_record = async |id: VersionId| {
            stored.head.check_retention(id)?;
            let known = known_records.iter().find(|record| record.id == id);
            match known.copied().or(self.get_lease(id).record) {
                Some(record) => Ok(record),
                None => find_version(&self.create_timed_metadata(), &stored.head, id).await,
            }
        };
        let other_records = join_all(others.into_iter().map(&find_record));
        let (record, other_records) = tokio::join!(biased; find_record(version), other_records);
        // The others get their errors in their own renewals.
        let records = other_records
            .into_iter()
            .flatten()
            .chain([record?])
            .collect();
        Ok((stored, records))
    }

    /// Sleeps for a random part of `limit`, and for less than a second.
    pub async fn back_off(&self, limit: Duration) {
        let fraction = (self.environment().generate_random() % 1000) as u32;
        let delay = limit.min(Duration::from_secs(1)) * fraction / 1000;
        self.environment().sleep(delay).await;
    }
}
