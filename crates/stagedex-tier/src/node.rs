//! The state of one query node, and the loop that keeps its loading and its status current.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Acquire;
use std::time::Duration;

use futures::future::select_all;
use parking_lot::{Mutex, RwLock};
use stagedex_core::SharedEnvironment;
use stagedex_core::memory::MemoryPool;
use tokio::sync::Notify;

use crate::admission::Admission;
use crate::assignment::Assignment;
use crate::backend::Backend;
use crate::catalog::Catalog;
use crate::eviction::{EvictionRoles, assign_roles};
use crate::health::HealthMonitor;
use crate::hedging::HedgePolicy;
use crate::load_plan::DemandKey;
use crate::loader::{DemandProgress, Loader};
use crate::metrics::create_labels;
use crate::ownership::{Ownership, TierView, collect_statuses};
use crate::peer::Peer;
use crate::peers::Peers;
use crate::protocol::NodeStatus;
use crate::query_limit::QueryLimiter;
use crate::query_sample::QuerySamples;
use crate::read_columns::ReadColumns;
use crate::switchover::Switchovers;

/// Events start a reconciliation at once. This interval covers what changes with time alone.
const RECONCILIATION_INTERVAL: Duration = Duration::from_millis(250);
/// A read that keeps failing while the store answers others for this long is of a faulty object.
pub(crate) const MIN_HEALTHY_DURATION: Duration = Duration::from_secs(25);

pub(crate) struct Node<B: Backend> {
    pub backend: Arc<B>,
    pub peers: Arc<Peers>,
    /// Holds this node's own status.
    pub own_peer: Arc<Peer>,
    pub catalog: Catalog<B>,
    pub loader: Arc<Loader<B>>,
    pub memory: MemoryPool,
    pub admission: Admission,
    pub query_samples: QuerySamples,
    pub read_columns: ReadColumns,
    pub query_limiter: Arc<QueryLimiter>,
    pub hedge_policy: HedgePolicy,
    pub status_lock: Mutex<()>,
    pub status_changed: Notify,
    pub assignment: RwLock<Arc<Assignment>>,
    /// Whether [`crate::assigner::check_first_assignment`] has ended.
    pub is_assignment_checked: AtomicBool,
    /// The result of the last reconciliation.
    pub view: RwLock<Option<Arc<TierView<B>>>>,
    pub reconciled: Notify,
    /// Since when every read and write of the assignment has succeeded.
    pub store_recovery_time: Mutex<Option<Duration>>,
}

impl<B: Backend> Node<B> {
    pub fn environment(&self) -> &SharedEnvironment {
        self.peers.environment()
    }

    pub fn get_status(&self) -> Arc<NodeStatus> {
        self.own_peer.get_status().unwrap_or_default()
    }

    pub fn update_status(&self, update: impl FnOnce(&mut NodeStatus)) {
        let _guard = self.status_lock.lock();
        let old_status = self.get_status();
        let mut status = NodeStatus::clone(&old_status);
        update(&mut status);
        if status != *old_status {
            status.revision += 1;
            self.own_peer.set_status(Arc::new(status));
            self.status_changed.notify_waiters();
            self.peers.changed.notify_waiters();
        }
    }

    pub fn record_store_result(&self, is_success: bool) {
        let mut time = self.store_recovery_time.lock();
        *time = is_success.then(|| time.unwrap_or(self.environment().now()));
    }

    pub fn is_store_healthy(&self) -> bool {
        let time = *self.store_recovery_time.lock();
        time.is_some_and(|time| self.environment().now() >= time + MIN_HEALTHY_DURATION)
    }

    pub fn get_assignment(&self) -> Arc<Assignment> {
        self.assignment.read().clone()
    }

    /// Ignores an assignment that is older than the node's.
    pub fn adopt_assignment(&self, assignment: Arc<Assignment>) {
        let mut current = self.assignment.write();
        if assignment.epoch >= current.epoch {
            self.update_status(|status| status.assignment_epoch = assignment.epoch);
            *current = assignment;
        }
    }

    fn reconcile_state(
        &self,
        ownership: &mut Ownership,
        monitor: &mut HealthMonitor,
        switchovers: &mut Switchovers,
    ) {
        // Read first, so that `assignment` is at least as new as the checked one.
        let is_assignment_checked = self.is_assignment_checked.load(Acquire);
        let (assignment, peers) = (self.get_assignment(), self.peers.list_live_peers());
        let statuses = collect_statuses(&peers);
        for name in statuses.values().flat_map(|it| &it.queried_tables) {
            self.catalog.get_table(name);
        }
        let mut view = TierView {
            own_key: self.own_peer.key,
            is_store_healthy: self.is_store_healthy(),
            tables: self.catalog.collect_views(&assignment),
            assignment,
            statuses,
            eviction_roles: EvictionRoles::new(),
        };
        if let Some(previous) = self.view.read().clone() {
            let (progress, now) = (self.loader.get_progress(), self.environment().now());
            switchovers.retain_served_views(&mut view, &previous, &progress, now);
            view.eviction_roles = assign_roles(&view, &previous.eviction_roles);
        }
        self.loader.record_store_health(view.is_store_healthy);
        self.loader.set_demands(ownership.list_demands(&view));
        let (progress, now) = (self.loader.get_progress(), self.environment().now());
        let served_shards = ownership.update_served_shards(&view, &progress, now);
        let queried_tables = self.catalog.list_queried_tables();
        // A node that hears of a peer only after its exit cannot tell that from a partition.
        let known_peers = peers
            .iter()
            .filter(|peer| peer.get_status().is_some_and(|status| !status.is_leaving));
        let addresses = known_peers.map(|peer| peer.address.clone()).collect();
        let committed = progress.keys().filter(|key| key.revision.is_none());
        let loading_shards = committed.filter(|key| !served_shards.contains_key(&key.shard));
        let loading_shards = loading_shards.map(|key| key.shard.clone()).collect();
        let interrupted_shards = (progress.iter())
            .filter(|(key, progress)| key.revision.is_none() && progress.has_interrupted_load)
            .map(|(key, _)| key.shard.clone())
            .collect();
        let diagnosis = monitor.diagnose_node(self);
        self.update_status(|status| {
            status.diagnosis = diagnosis;
            status.loading_shards = loading_shards;
            status.interrupted_shards = interrupted_shards;
            status.peers = addresses;
            status.queried_tables = queried_tables;
            status.read_columns = self.read_columns.list_keys(now);
            status.served_shards = served_shards;
        });
        view.statuses.insert(view.own_key, self.get_status());
        if !self.get_status().is_ready && is_assignment_checked && view.is_ready() {
            tracing::info!("the query node is ready");
            self.update_status(|status| status.is_ready = true);
        }
        self.export_progress(&progress);
        self.query_samples.expire_vectors(now);
        let thread_count = self.get_status().capacity.thread_count as f64;
        let utilization = self.admission.measure_utilization();
        self.backend.record_query_load(utilization * thread_count);
        self.loader.record_utilization(utilization);
        *self.view.write() = Some(Arc::new(view));
        self.reconciled.notify_waiters();
    }

    fn export_progress(&self, progress: &BTreeMap<DemandKey, DemandProgress>) {
        let mut totals = BTreeMap::<_, u64>::new();
        for (key, progress) in progress {
            let mut add = |state, bytes| {
                *totals.entry((&*key.shard.table, state)).or_default() += bytes;
            };
            if key.revision.is_some() {
                add("announced", progress.loading_bytes);
            } else {
                add("loading", progress.loading_bytes);
                add("loaded", progress.loaded_bytes);
                add("missing", progress.missing_bytes);
            }
        }
        let gauges = &self.peers.metrics.share_bytes;
        gauges.clear();
        for ((table, state), bytes) in totals {
            let labels = create_labels(&[("table", table), ("state", state)]);
            gauges.get_or_create(&labels).set(bytes as i64);
        }
    }
}

pub(crate) async fn run_reconciliations<B: Backend>(node: Arc<Node<B>>) {
    let (mut ownership, mut monitor) = (Ownership::default(), HealthMonitor::default());
    let mut switchovers = Switchovers::default();
    loop {
        let sources = [
            &*node.catalog.changed,
            &node.peers.changed,
            &node.loader.progressed,
        ];
        let events = select_all(sources.map(|source| Box::pin(source.notified())));
        let (environment, start_time) = (node.environment(), node.environment().now());
        node.reconcile_state(&mut ownership, &mut monitor, &mut switchovers);
        // A stream of commits to a large table must not occupy a thread.
        let duration = environment.now() - start_time;
        if duration >= Duration::from_millis(1) {
            environment
                .sleep(duration.min(RECONCILIATION_INTERVAL))
                .await;
        }
        environment.timeout(RECONCILIATION_INTERVAL, events).await;
    }
}
