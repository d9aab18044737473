//! The query nodes that a process knows.
//!
//! A node registers in the store when it starts. After that, nodes learn of each other and
//! of failures over their connections, and the store is listed only rarely.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use futures::FutureExt;
use futures::future::{RemoteHandle, try_join_all};
use parking_lot::{Mutex, RwLock};
use stagedex_core::{Result, SharedEnvironment};
use stagedex_storage::{ObjectInfo, Store};
use stagedex_table::{Settings, TransactionId};
use tokio::sync::Notify;

use crate::health::Health;
use crate::metrics::TierMetrics;
use crate::peer::{Peer, Transport};
use crate::protocol::{NodeAddress, NodeKey, PollResponse, Request};
use crate::registration::Registration;

/// Where the tier keeps its records in the store. It has the protocol version, because nodes that
/// cannot reach each other would delete each other's records and compete for the assignment.
pub const DEFAULT_TIER_DIRECTORY: &str = "query-tier/v6";

/// A long poll is answered after this time, even if nothing has changed.
pub(crate) const POLL_DURATION: Duration = Duration::from_millis(500);
/// The mean number of nodes whose round-trip time is measured again in each round of polls.
const PINGS_PER_POLL_ROUND: u64 = 12;
const POLL_TIMEOUT: Duration = Duration::from_millis(1500);
pub(crate) const FAILED_POLL_DELAY: Duration = Duration::from_millis(250);
const LISTING_INTERVAL: Duration = Duration::from_secs(30);
/// The same while no node answers, since none can then tell of a new one.
const ISOLATED_LISTING_INTERVAL: Duration = Duration::from_secs(2);
/// A dead node is polled for at least this long, in case it was only paused or cut off.
const DEAD_NODE_RETENTION: Duration = Duration::from_mins(10);

pub struct Peers {
    pub(crate) store: Store,
    pub(crate) directory: String,
    pub(crate) metrics: TierMetrics,
    /// For each of this process's commits that waits for capacity, the utilization that it would cause.
    pub(crate) capacity_waits: Mutex<BTreeMap<(Arc<str>, TransactionId), f64>>,
    /// Notified when a node's status or health changes.
    pub(crate) changed: Notify,
    /// When the last write of this node's record expires. `None` once the node has deregistered.
    pub(crate) registration_deadline: Mutex<Option<Duration>>,
    /// The timestamp of each unreadable record of an unknown node, and when it was first read.
    pub(crate) unreadable_record_times: Mutex<BTreeMap<String, (Option<Duration>, Duration)>>,
    /// The suffix of the path of this node's record.
    pub(crate) record_generation: AtomicU64,
    /// `None` if this process is no query node.
    own_address: Option<NodeAddress>,
    transport: Arc<dyn Transport>,
    /// `None` until those of the coordinators are known.
    pub(crate) settings: Mutex<Option<Settings>>,
    /// Whether the leader has another protocol, and so lists another directory.
    has_foreign_leader: AtomicBool,
    has_listed: AtomicBool,
    is_stopped: AtomicBool,
    /// By `instance_id`. A query node is among its own peers.
    peers: RwLock<BTreeMap<u64, Arc<Peer>>>,
}

impl Peers {
    /// Follows the tier in `directory` from a process that is no query node.
    pub fn follow_tier(store: &Store, directory: &str, transport: Arc<dyn Transport>) -> Arc<Self> {
        Self::start(store, directory, transport, None)
    }

    pub(crate) fn start(
        store: &Store,
        directory: &str,
        transport: Arc<dyn Transport>,
        own_address: Option<NodeAddress>,
    ) -> Arc<Self> {
        let peers = Arc::new(Self {
            store: store.with_retry_timeout(ISOLATED_LISTING_INTERVAL),
            directory: directory.into(),
            metrics: TierMetrics::default(),
            capacity_waits: Mutex::default(),
            changed: Notify::new(),
            registration_deadline: Mutex::new(Some(Duration::ZERO)),
            unreadable_record_times: Mutex::default(),
            record_generation: AtomicU64::new(0),
            own_address,
            transport,
            settings: Mutex::default(),
            has_foreign_leader: AtomicBool::new(false),
            has_listed: AtomicBool::new(false),
            is_stopped: AtomicBool::new(false),
            peers: RwLock::default(),
        });
        let listings = run_listings(peers.clone());
        store.environment().spawn(Box::pin(listings));
        peers
    }

    pub fn metrics(&self) -> &TierMetrics {
        &self.metrics
    }

    /// Replaces the default settings with those of the coordinators.
    pub fn set_settings(&self, settings: Settings) {
        *self.settings.lock() = Some(settings);
    }

    pub fn set_foreign_leader(&self, has_foreign_leader: bool) {
        self.has_foreign_leader.store(has_foreign_leader, Relaxed);
    }

    /// Whether the leader waits for this node before it reuses the name of a dropped table.
    pub fn is_known_to_leader(&self) -> bool {
        self.is_registered() && !self.has_foreign_leader.load(Relaxed)
    }

    pub fn count_live_nodes(&self) -> u32 {
        self.list_live_peers().len() as u32
    }

    pub(crate) fn environment(&self) -> &SharedEnvironment {
        self.store.environment()
    }

    pub(crate) fn get_settings(&self) -> Settings {
        self.settings.lock().unwrap_or_default()
    }

    /// Returns the nodes that have not been suspected for a whole lease timeout.
    pub(crate) fn list_live_peers(&self) -> Vec<Arc<Peer>> {
        let lease_timeout = self.get_settings().lease_timeout;
        let is_live = |peer: &&Arc<Peer>| peer.get_outage_duration() < lease_timeout;
        self.peers
            .read()
            .values()
            .filter(is_live)
            .cloned()
            .collect()
    }

    /// Like [`Self::list_live_peers`], with the nodes that count as dead but may only be cut off.
    pub(crate) fn list_known_peers(&self) -> Vec<Arc<Peer>> {
        self.peers.read().values().cloned().collect()
    }

    /// Returns the known nodes of which no process is live.
    pub(crate) fn list_dead_keys(&self) -> BTreeSet<NodeKey> {
        let mut keys = BTreeSet::from_iter(self.peers.read().values().map(|peer| peer.key));
        for peer in self.list_live_peers() {
            keys.remove(&peer.key);
        }
        keys
    }

    /// Whether the node is leaving or has just exited, rather than being cut off. A firewall that
    /// refuses connections looks like an exit, so a refusal counts only for a lease timeout.
    pub(crate) fn is_departing(&self, key: NodeKey) -> bool {
        let lease_timeout = self.get_settings().lease_timeout;
        let is_departing = |peer: &Arc<Peer>| {
            let has_exited = peer.is_vacant() && peer.get_outage_duration() < lease_timeout;
            peer.key == key && (peer.is_leaving() || has_exited)
        };
        !self.is_available(key) && self.peers.read().values().any(is_departing)
    }

    pub(crate) fn is_available(&self, key: NodeKey) -> bool {
        let is_match = |peer: &Arc<Peer>| peer.key == key && peer.is_available();
        self.peers.read().values().any(is_match)
    }

    /// Returns false once the node is known to be gone: it has no record, or it is down.
    pub(crate) fn may_be_running(&self, key: NodeKey) -> bool {
        let is_match = |peer: &Arc<Peer>| peer.key == key && peer.get_health() < Health::Down;
        self.peers.read().values().any(is_match)
    }

    /// Starts to poll the node at `address`, unless it is known.
    pub(crate) fn add_peer(self: &Arc<Self>, address: &NodeAddress) -> Arc<Peer> {
        if let Some(peer) = self.peers.read().get(&address.instance_id) {
            return peer.clone();
        }
        let create_peer = || {
            let (environment, transport) = (self.environment().clone(), self.transport.clone());
            let peer = Arc::new(Peer::new(address.clone(), environment, transport));
            if self.own_address.as_ref() != Some(address) {
                let polls = run_polls(self.clone(), peer.clone());
                self.environment().spawn(Box::pin(polls));
            }
            self.changed.notify_waiters();
            peer
        };
        let mut peers = self.peers.write();
        let entry = peers.entry(address.instance_id);
        entry.or_insert_with(create_peer).clone()
    }

    /// Fails only if the store has never been listed. Without nodes, it is listed often.
    pub(crate) async fn discover_if_unlisted(self: &Arc<Self>) -> Result<()> {
        if !self.has_listed.load(Relaxed) {
            self.discover_peers().await?;
        }
        Ok(())
    }

    /// Ends the background tasks.
    pub(crate) fn stop_tasks(&self) {
        self.is_stopped.store(true, Relaxed);
    }

    pub(crate) async fn discover_if_isolated(self: &Arc<Self>) -> Result<()> {
        if self.is_isolated() {
            self.discover_peers().await?;
        }
        Ok(())
    }

    /// Adds the nodes that have a record.
    pub(crate) async fn discover_peers(self: &Arc<Self>) -> Result<()> {
        let objects = self.store.list(&self.get_record_directory()).await?;
        self.add_listed_peers(objects).await.map(drop)
    }

    /// Adds the nodes whose records are `objects`. Returns the paths of the unreadable records of
    /// unknown nodes that may be running.
    pub(crate) async fn add_listed_peers(
        self: &Arc<Self>,
        mut objects: Vec<ObjectInfo>,
    ) -> Result<Vec<String>> {
        for &instance_id in self.peers.read().keys() {
            let prefix = self.get_record_prefix(instance_id);
            objects.retain(|object| !object.path.starts_with(&prefix));
        }
        let reads = objects
            .iter()
            .map(|object| self.read_registration(&object.path));
        let (registrations, mut unreadable_paths) = (try_join_all(reads).await?, Vec::new());
        for (registration, object) in registrations.into_iter().zip(objects) {
            match registration {
                Registration::Readable(record) => drop(self.add_peer(&record.address)),
                Registration::Unreadable => unreadable_paths.push(object.path),
                Registration::Absent => {}
            }
        }
        self.has_listed.store(true, Relaxed);
        Ok(unreadable_paths)
    }

    fn is_isolated(&self) -> bool {
        !self.peers.read().values().any(|peer| peer.is_available())
    }

    fn is_ping_due(&self, peer: &Peer) -> bool {
        let peer_count = self.peers.read().len() as u64;
        peer_count <= PINGS_PER_POLL_ROUND
            || !peer.has_round_trip_time()
            || self.environment().generate_random() % peer_count < PINGS_PER_POLL_ROUND
    }

    /// Returns whether the node answered.
    async fn poll_status(self: &Arc<Self>, peer: &Peer) -> bool {
        let request = Request::PollStatus {
            sender: self.own_address.clone(),
            known_revision: peer.get_status().map(|status| status.revision),
        };
        let (send_time, health) = (self.environment().now(), peer.get_health());
        let poll = peer.send_request::<PollResponse>(&request, false);
        let response = self.environment().timeout(POLL_TIMEOUT, poll).await;
        if let Some(Ok(response)) = &response {
            peer.set_job_times(response.job_times.clone());
            peer.record_load(response.load);
            peer.set_busy_thread_count(response.busy_thread_count);
        }
        match &response {
            Some(Ok(PollResponse {
                status: Some(status),
                ..
            })) => {
                peer.set_status(status.clone());
                for address in &status.peers {
                    self.add_peer(address);
                }
                self.changed.notify_waiters();
            }
            Some(Ok(_)) if self.is_ping_due(peer) => drop(peer.measure_network_delay().await),
            Some(_) => {}
            None => peer.record_timeout(send_time),
        }
        if peer.get_health() != health {
            self.changed.notify_waiters();
        }
        matches!(response, Some(Ok(_)))
    }
}

/// Follows one node's status. While it is dead, its record is deleted once that has expired.
async fn run_polls(peers: Arc<Peers>, peer: Arc<Peer>) {
    let (address, mut deletion) = (&peer.address, None::<RemoteHandle<()>>);
    while !peers.is_stopped.load(Relaxed) {
        if peers.poll_status(&peer).await {
            deletion = None;
            continue;
        }
        let outage_duration = peer.get_outage_duration();
        if outage_duration < POLL_TIMEOUT
            && peer.has_connection_failed()
            && !peer.is_vacant()
            && peer.probe_vacancy().await
        {
            peers.changed.notify_waiters();
        }
        if deletion.is_none() && outage_duration >= peers.get_settings().lease_timeout {
            tracing::info!(url = address.url, "a query node is dead");
            let (shared_peers, peer) = (peers.clone(), peer.clone());
            let task = async move { shared_peers.delete_record_when_expired(&peer).await };
            let (task, handle) = task.remote_handle();
            peers.environment().spawn(Box::pin(task));
            deletion = Some(handle);
        }
        if outage_duration >= DEAD_NODE_RETENTION
            && deletion
                .as_mut()
                .and_then(FutureExt::now_or_never)
                .is_some()
        {
            peers.peers.write().remove(&address.instance_id);
            return;
        }
        let delay = FAILED_POLL_DELAY.max(outage_duration.min(DEAD_NODE_RETENTION) / 64);
        peers.environment().sleep(delay).await;
    }
}

async fn run_listings(peers: Arc<Peers>) {
    let mut next_time = Duration::ZERO;
    while !peers.is_stopped.load(Relaxed) {
        let now = peers.environment().now();
        if now >= next_time || peers.is_isolated() {
            match peers.discover_peers().await {
                Ok(()) => next_time = peers.find_next_expiry(now).min(now + LISTING_INTERVAL),
                Err(error) => tracing::debug!(%error, "cannot list the query nodes"),
            }
        }
        peers.environment().sleep(ISOLATED_LISTING_INTERVAL).await;
    }
}
