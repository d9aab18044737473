//! The record in the store by which other processes find a query node.
//!
//! The record is also a lease. A node serves stale versions only within the `validity` of its last
//! write, and no other process deletes a valid record of a node that may be running. So a listing
//! has every node that can still serve a dropped table.
//!
//! The deletion of an expired record can be delayed, so a node never relies on its path again.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use stagedex_core::{Error, ErrorKind, Result};
use stagedex_table::Settings;

use crate::peer::Peer;
use crate::peers::Peers;
use crate::protocol::NodeAddress;

const RENEWAL_INTERVAL: Duration = Duration::from_secs(60);
/// A renewal may be this late without shortening the node's service during an outage.
const RENEWAL_MARGIN: Duration = Duration::from_secs(30);
const MIN_EXPIRY_CHECK_INTERVAL: Duration = Duration::from_secs(30);
const RENEWAL_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// Long enough for a very slow store.
const RENEWAL_ATTEMPT_TIMEOUT: Duration = Duration::from_secs(60);

/// A record outlasts the leases that its node can take before the next renewal.
fn compute_validity(settings: Settings) -> Duration {
    settings.pin_ttl / 2 + RENEWAL_INTERVAL + RENEWAL_MARGIN
}

/// What the record of an unknown node shows.
pub(crate) enum Registration {
    Readable(NodeRecord),
    /// A node with an unknown address may be running.
    Unreadable,
    Absent,
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct NodeRecord {
    pub address: NodeAddress,
    /// Whether the URL is the node's own socket on the loopback interface. At any other URL, a
    /// firewall or a proxy may refuse connections while the node serves its clients.
    has_loopback_url: bool,
    validity: Duration,
    /// The node's wall-clock time at the write. It is zero in memory, and from an earlier release.
    #[serde(default)]
    write_time: Duration,
}

impl Peers {
    /// Whether every other process can still find this node in the store.
    pub fn is_registered(&self) -> bool {
        Some(self.environment().now()) < *self.registration_deadline.lock()
    }

    pub(crate) fn create_record(
        &self,
        address: &NodeAddress,
        has_loopback_url: bool,
    ) -> NodeRecord {
        NodeRecord {
            address: address.clone(),
            has_loopback_url,
            validity: compute_validity(self.get_settings()),
            write_time: Duration::ZERO,
        }
    }

    pub(crate) async fn write_own_record(&self, record: &NodeRecord) -> Result<()> {
        let is_renewal = self.is_registered();
        if !is_renewal {
            self.record_generation.fetch_add(1, Relaxed);
        }
        let path = self.get_own_record_path(&record.address);
        let store = self.store.with_min_attempt_timeout(RENEWAL_ATTEMPT_TIMEOUT);
        let start_time = self.environment().now();
        let record = NodeRecord {
            write_time: self.environment().get_unix_time(),
            ..record.clone()
        };
        store.put_record(&path, &record).await?;
        if is_renewal && !self.is_registered() {
            let message = format!("the record {path} expired during its renewal");
            return Err(Error::unavailable(message));
        }
        if let Some(deadline) = &mut *self.registration_deadline.lock() {
            *deadline = start_time.saturating_add(record.validity);
        }
        Ok(())
    }

    pub(crate) async fn delete_own_record(&self, address: &NodeAddress) -> Result<()> {
        *self.registration_deadline.lock() = None;
        self.store
            .delete(&[self.get_own_record_path(address)])
            .await?;
        let expired_paths = self.list_record_paths(address).await?;
        self.store.delete(&expired_paths).await
    }

    fn get_own_record_path(&self, address: &NodeAddress) -> String {
        let prefix = self.get_record_prefix(address.instance_id);
        format!("{prefix}-{}", self.record_generation.load(Relaxed))
    }

    async fn list_record_paths(&self, address: &NodeAddress) -> Result<Vec<String>> {
        let objects = self
            .store
            .list_confirmed(&self.get_record_directory())
            .await?;
        let prefix = self.get_record_prefix(address.instance_id);
        let paths = objects.into_iter().map(|object| object.path);
        Ok(paths.filter(|path| path.starts_with(&prefix)).collect())
    }

    /// The inner error is that of a damaged or undecodable record.
    async fn decode_record(&self, path: &str) -> Result<Result<Option<NodeRecord>>> {
        Ok(match self.store.read_confirmed_payload(path).await {
            Err(error) if matches!(error.kind, ErrorKind::DamagedFile { .. }) => Err(error),
            result => result?.map(|record| record.value.decode()).transpose(),
        })
    }

    /// Deletes a damaged or undecodable record once it has expired. A node that reaches the store
    /// writes it again before that.
    pub(crate) async fn read_registration(&self, path: &str) -> Result<Registration> {
        let error = match self.decode_record(path).await? {
            Ok(record) => return Ok(record.map_or(Registration::Absent, Registration::Readable)),
            Err(error) => error,
        };
        if self.has_unreadable_record_expired(path).await != Ok(true) {
            return Ok(Registration::Unreadable);
        }
        tracing::warn!(%error, path, "deleting the unreadable record of a query node");
        self.store.delete(&[path]).await?;
        self.unreadable_record_times.lock().remove(path);
        Ok(Registration::Absent)
    }

    /// The store's clock may have stepped forward, so this process must also have read the record
    /// unchanged for its validity.
    async fn has_unreadable_record_expired(&self, path: &str) -> Result<bool> {
        let (modified_time, validity) = (
            self.store.read_modified_time(path).await?,
            self.estimate_validity(),
        );
        let unchanged_time = {
            let (now, mut record_times) = (
                self.environment().now(),
                self.unreadable_record_times.lock(),
            );
            let times = record_times
                .entry(path.into())
                .or_insert((modified_time, now));
            if times.0 != modified_time {
                *times = (modified_time, now);
            }
            now - times.1
        };
        Ok(unchanged_time >= validity && self.measure_validity(path, validity).await?.is_zero())
    }

    /// Returns the first time after `now` at which an unreadable record of an unknown node may expire.
    pub(crate) fn find_next_expiry(&self, now: Duration) -> Duration {
        let (validity, record_times) = (
            self.estimate_validity(),
            self.unreadable_record_times.lock(),
        );
        let times = record_times
            .values()
            .map(|(_, time)| time.saturating_add(validity));
        times
            .filter(|&time| time > now)
            .min()
            .unwrap_or(Duration::MAX)
    }

    /// Returns the validity of an unreadable record, which has no limit while `pin_ttl` is unknown.
    fn estimate_validity(&self) -> Duration {
        self.settings.lock().map_or(Duration::MAX, compute_validity)
    }

    /// Returns for how much longer `peer` may serve stale versions, unless it renews its record. That
    /// is zero if it is known to have exited.
    pub(crate) async fn measure_registration(&self, peer: &Peer) -> Result<Duration> {
        let paths = self.list_record_paths(&peer.address).await?;
        self.measure_records(peer, &paths).await
    }

    async fn measure_records(&self, peer: &Peer, paths: &[String]) -> Result<Duration> {
        let mut duration = Duration::ZERO;
        for path in paths {
            duration = duration.max(self.measure_record(peer, path).await?);
        }
        Ok(duration)
    }

    async fn measure_record(&self, peer: &Peer, path: &str) -> Result<Duration> {
        if peer.is_replaced() {
            return Ok(Duration::ZERO);
        }
        let (elapsed, validity) = match self.decode_record(path).await? {
            Ok(None) => return Ok(Duration::ZERO),
            Ok(Some(record)) if record.has_loopback_url && peer.probe_vacancy().await => {
                return Ok(Duration::ZERO);
            }
            // The store's clock may have stepped forward, and that of `peer` may be ahead of this node's.
            Ok(Some(record)) => {
                let unix_time = self.environment().get_unix_time();
                let elapsed = unix_time.saturating_sub(record.write_time);
                let unchanged_time = peer.measure_unchanged_time(path, record.write_time);
                (elapsed.max(unchanged_time), record.validity)
            }
            Err(_) => {
                let modified_time = self.store.read_modified_time(path).await?;
                let elapsed = peer.measure_unchanged_time(path, modified_time.unwrap_or_default());
                (elapsed, self.estimate_validity())
            }
        };
        let remaining_time = self.measure_validity(path, validity).await?;
        Ok(remaining_time.max(validity.saturating_sub(elapsed)))
    }

    async fn measure_validity(&self, path: &str, validity: Duration) -> Result<Duration> {
        let Some(write_time) = self.store.read_modified_time(path).await? else {
            return Ok(Duration::ZERO);
        };
        let duration = self
            .store
            .measure_remaining_time(path, write_time, validity)
            .await?;
        // The node may have renewed the record before the clock was read.
        if duration.is_zero() && self.store.read_modified_time(path).await? > Some(write_time) {
            return Ok(validity);
        }
        Ok(duration)
    }

    /// Returns once the record of `peer` has been deleted, because it expired or `peer` exited.
    pub(crate) async fn delete_record_when_expired(&self, peer: &Peer) {
        loop {
            let duration = self.delete_records_if_expired(peer).await;
            if duration == Ok(Duration::ZERO) {
                return;
            }
            let delay = duration.unwrap_or_default().max(MIN_EXPIRY_CHECK_INTERVAL);
            self.environment().sleep(delay).await;
        }
    }

    /// Returns the remaining validity, which is zero if the records were deleted.
    async fn delete_records_if_expired(&self, peer: &Peer) -> Result<Duration> {
        let paths = self.list_record_paths(&peer.address).await?;
        let duration = self.measure_records(peer, &paths).await?;
        if duration.is_zero() {
            self.store.delete(&paths).await?;
        }
        Ok(duration)
    }

    pub(crate) fn get_record_directory(&self) -> String {
        format!("{}/nodes", self.directory)
    }

    pub(crate) fn get_record_prefix(&self, instance_id: u64) -> String {
        format!("{}/{instance_id:016x}", self.get_record_directory())
    }
}

/// Renews `record`, whose first write has just ended, until the node is leaving.
pub(crate) async fn run_renewals(peers: Arc<Peers>, own_peer: Arc<Peer>, mut record: NodeRecord) {
    let environment = peers.environment();
    let mut write_time = environment.now();
    while !own_peer.is_leaving() {
        let next = peers.create_record(&record.address, record.has_loopback_url);
        let now = environment.now();
        if next != record || !peers.is_registered() || now >= write_time + RENEWAL_INTERVAL {
            match peers.write_own_record(&next).await {
                Ok(()) => (record, write_time) = (next, now),
                Err(error) => tracing::debug!(%error, "cannot renew the record of this node"),
            }
        }
        environment.sleep(RENEWAL_CHECK_INTERVAL).await;
    }
}
