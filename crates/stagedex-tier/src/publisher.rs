//! The writer's side of "announce, wait for the owners, swap".

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::{Either, RemoteHandle, select};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use stagedex_core::{Error, ErrorKind, FileRef, Result};
use stagedex_storage::EncodedFile;
use stagedex_table::{
    Change, ManifestDelta, Publication, Publisher, TableDemand, TableLayout, TransactionId,
    VersionId, VersionRecord,
};
use tokio::sync::Notify;

use crate::displacement::{Displacement, check_displacement};
use crate::health::Health;
use crate::metrics::{GaugeGuard, create_labels};
use crate::peer::Peer;
use crate::peers::{POLL_DURATION, Peers};
use crate::protocol::{
    ChangeFlags, EncodedChange, PreparationState, PrepareRequest, Progress, Request, ShardKey,
};
use crate::query_sample::{SampleRequest, collect_sample};
use crate::readiness::{Report, WaitReason, compute_write_delay, find_wait_reason};
use crate::usage::{MAX_PREDICTED_UTILIZATION, StallDetector};

/// The assignment's writer is replaced within two lease timeouts, unless the store is unreachable.
const MAX_ASSIGNMENT_LEASE_COUNT: u32 = 3;
/// Limits how often a large build sends its growing list of files to one node.
const PARTIAL_BYTES_PER_SECOND: f64 = 1e6;
const MAX_SMALL_MESSAGE_BYTES: usize = 256 << 10;
/// The most that a writer sends to all owners together. The store serves more than that faster.
const MAX_ATTACHED_BYTES: usize = 32 << 20;
const CHECK_INTERVAL: Duration = Duration::from_millis(100);

/// Publishes commits to the query nodes that its [`Peers`] know.
#[derive(Clone)]
pub struct TierPublisher(pub Arc<Peers>);

#[async_trait]
impl Publisher for TierPublisher {
    async fn sample_queries(&self, table: &str, incarnation: u64, column: &str) -> Vec<Bytes> {
        let request = SampleRequest {
            table: table.into(),
            incarnation,
            column: column.into(),
            vector_count: 0,
        };
        collect_sample(&self.0, request).await
    }

    fn start_publication(&self, table: &str, transaction: TransactionId) -> Box<dyn Publication> {
        let announcement = Arc::new(Announcement {
            peers: self.0.clone(),
            table: table.into(),
            transaction,
            state: Mutex::default(),
            revised: Notify::new(),
            progressed: Notify::new(),
        });
        let (task, _sender) = announcement.clone().run_senders().remote_handle();
        self.0.environment().spawn(Box::pin(task));
        Box::new(TierPublication {
            announcement,
            _sender,
        })
    }

    fn describe_capacity_wait(&self, table: &str, transaction: TransactionId) -> Option<String> {
        let utilization = *self
            .0
            .capacity_waits
            .lock()
            .get(&(table.into(), transaction))?;
        Some(format!(
            "the query nodes have no room for the new indexes beside the served ones, and unloading \
             replicas would raise a node's utilization to {:.0}% (limit {:.0}%); add query nodes, \
             raise --cache-size, set --cache-dir, or wait for fewer queries",
            100.0 * utilization,
            100.0 * MAX_PREDICTED_UTILIZATION
        ))
    }

    fn choose_shard_count(&self, demand: &TableDemand) -> u32 {
        self.0.choose_shard_count(demand)
    }

    fn push_manifest(&self, table: &str, version: VersionRecord, delta: ManifestDelta) {
        let request = Request::PushManifest {
            table: table.into(),
            version,
            delta,
        };
        broadcast_request(&self.0, request);
    }
}

/// Sends a hint to every node once.
pub(crate) fn broadcast_request(peers: &Peers, request: Request) {
    let (request, timeout) = (Arc::new(request), peers.get_settings().lease_timeout);
    for peer in peers.list_live_peers() {
        let (request, environment) = (request.clone(), peers.environment().clone());
        peers.environment().spawn(Box::pin(async move {
            let response = peer.send_request::<()>(&request, false);
            environment.timeout(timeout, response).await;
        }));
    }
}

#[derive(Clone)]
struct Revision {
    id: u64,
    change: EncodedChange,
    flags: ChangeFlags,
    /// The `instance_id` of each node that gets the attached files.
    file_recipients: BTreeSet<u64>,
}

#[derive(Default)]
struct State {
    attached_files: Vec<(FileRef, Bytes)>,
    is_staged: bool,
    defers_displacement: bool,
    /// When the commit last waited for capacity.
    capacity_wait_time: Duration,
    revision: Option<Revision>,
    /// For the current revision, by `instance_id`.
    progress: BTreeMap<u64, Progress>,
    committed_version: Option<VersionId>,
}

struct Announcement {
    peers: Arc<Peers>,
    table: Arc<str>,
    transaction: TransactionId,
    state: Mutex<State>,
    revised: Notify,
    progressed: Notify,
}

impl Announcement {
    fn set_change(&self, change: &Change, is_partial: bool) {
        let (file_recipients, change) = (
            self.list_file_recipients(change),
            EncodedChange::encode(change),
        );
        tracing::debug!(
            decompressed_bytes = change.decompressed_length,
            compressed_bytes = change.compressed.len(),
            "announcing a change"
        );
        let mut state = self.state.lock();
        let flags = ChangeFlags {
            is_partial,
            is_staged: state.is_staged,
            defers_displacement: state.defers_displacement && !state.is_staged,
        };
        let is_same = |old: &Revision| old.change == change && old.flags == flags;
        if !state.revision.as_ref().is_some_and(is_same) {
            state.revision = Some(Revision {
                id: self.peers.environment().generate_random(),
                change,
                flags,
                file_recipients,
            });
            state.progress.clear();
            self.revised.notify_waiters();
        }
    }

    /// Lets the change displace what queries use, once the tier can bear that. Returns why the commit
    /// must wait until then, or for the nodes' next reports.
    fn update_displacement(&self, reports: &[Report]) -> Option<WaitReason> {
        let (state, key) = (
            &mut *self.state.lock(),
            (self.table.clone(), self.transaction),
        );
        let revision = state
            .revision
            .as_mut()
            .filter(|it| it.flags.defers_displacement)?;
        match check_displacement(reports) {
            Displacement::Unneeded => {
                if reports
                    .iter()
                    .all(|it| it.find_shards().is_some() || it.health == Health::Down)
                {
                    self.end_capacity_wait();
                }
                None
            }
            Displacement::Undecided => Some(WaitReason::Loading),
            Displacement::Overloading(utilization) => {
                self.peers.capacity_waits.lock().insert(key, utilization);
                state.capacity_wait_time = self.peers.environment().now();
                Some(WaitReason::Capacity)
            }
            Displacement::Allowed => {
                self.end_capacity_wait();
                (
                    state.defers_displacement,
                    revision.flags.defers_displacement,
                ) = (false, false);
                revision.id = self.peers.environment().generate_random();
                state.progress.clear();
                self.revised.notify_waiters();
                Some(WaitReason::Capacity)
            }
        }
    }

    fn end_capacity_wait(&self) {
        let key = (self.table.clone(), self.transaction);
        self.peers.capacity_waits.lock().remove(&key);
    }

    /// Returns after `max_publish_wait`. A wait for capacity restarts it, because a commit without room
    /// would send all queries to the store.
    async fn wait_for_timeout(&self) {
        let environment = self.peers.environment();
        let (start_time, timeout) = (
            environment.now(),
            self.peers.get_settings().max_publish_wait,
        );
        let get_elapsed =
            || environment.now() - start_time.max(self.state.lock().capacity_wait_time);
        while let Some(delay) = timeout
            .checked_sub(get_elapsed())
            .filter(|it| !it.is_zero())
        {
            environment.sleep(delay).await;
        }
    }

    /// Returns the nodes that serve a shard which `change` may affect, unless they are too many.
    fn list_file_recipients(&self, change: &Change) -> BTreeSet<u64> {
        let size_bytes: usize = self
            .state
            .lock()
            .attached_files
            .iter()
            .map(|(_, object)| object.len())
            .sum();
        if size_bytes == 0 {
            return BTreeSet::new();
        }
        let segments = change.list_new_segments();
        let has_deletions = matches!(change, Change::Update(it) if !it.deletions.is_empty());
        let is_affected = |shard: &ShardKey| {
            let has_segment = segments.iter().any(|it| it.shard_index == shard.index);
            shard.table == self.table && (has_segment || has_deletions || segments.is_empty())
        };
        let mut owners = self.peers.list_live_peers();
        owners.retain(|peer| {
            peer.get_status()
                .is_some_and(|it| it.served_shards.keys().any(is_affected))
        });
        if owners.len() * size_bytes > MAX_ATTACHED_BYTES {
            return BTreeSet::new();
        }
        owners.iter().map(|it| it.address.instance_id).collect()
    }

    /// Keeps every node informed, also one that joins later.
    async fn run_senders(self: Arc<Self>) {
        let (mut senders, mut instance_ids) = (FuturesUnordered::new(), Vec::new());
        loop {
            let changed = self.peers.changed.notified();
            for peer in self.peers.list_live_peers() {
                if !instance_ids.contains(&peer.address.instance_id) {
                    instance_ids.push(peer.address.instance_id);
                    senders.push(self.run_sender(peer));
                }
            }
            tokio::select! {
                biased;
                Some(()) = senders.next() => {}
                () = changed => {}
            }
        }
    }

    async fn run_sender(&self, peer: Arc<Peer>) {
        let environment = self.peers.environment();
        loop {
            let revised = self.revised.notified();
            let Some(revision) = self.state.lock().revision.clone() else {
                revised.await;
                continue;
            };
            let superseded = async {
                let delay = revision.change.decompressed_length as f64 / PARTIAL_BYTES_PER_SECOND;
                let mut delay = environment.sleep(Duration::from_secs_f64(delay));
                revised.await;
                loop {
                    let revised = std::pin::pin!(self.revised.notified());
                    let is_partial = self
                        .state
                        .lock()
                        .revision
                        .iter()
                        .all(|it| it.flags.is_partial);
                    if !is_partial || matches!(select(&mut delay, revised).await, Either::Left(_)) {
                        return;
                    }
                }
            };
            tokio::select! {
                biased;
                () = superseded => {}
                () = self.poll_progress(&peer, &revision) => {}
            }
        }
    }

    async fn poll_progress(&self, peer: &Peer, revision: &Revision) {
        let (environment, instance_id) = (self.peers.environment(), peer.address.instance_id);
        let (mut known_state, mut files) = (None, Vec::new());
        if revision.file_recipients.contains(&instance_id) {
            files.clone_from(&self.state.lock().attached_files);
        }
        loop {
            let change = known_state.is_none().then(|| revision.change.clone());
            let is_large = !files.is_empty()
                || change
                    .iter()
                    .any(|it| it.compressed.len() > MAX_SMALL_MESSAGE_BYTES);
            let request = Request::Prepare(PrepareRequest {
                table: self.table.clone(),
                transaction: self.transaction,
                revision: revision.id,
                change,
                files: std::mem::take(&mut files),
                flags: revision.flags,
                known_state: known_state.take(),
            });
            let response = peer.send_request::<Option<Progress>>(&request, is_large);
            let timeout = self
                .peers
                .get_settings()
                .lease_timeout
                .max(4 * POLL_DURATION);
            let Some(Ok(Some(progress))) = environment.timeout(timeout, response).await else {
                let delay = CHECK_INTERVAL.max(peer.get_outage_duration() / 8);
                environment.sleep(delay).await;
                continue;
            };
            known_state = Some(progress.state.clone());
            let mut state = self.state.lock();
            if state.revision.iter().any(|it| it.id == revision.id) {
                state.progress.insert(instance_id, progress);
                self.progressed.notify_waiters();
            }
        }
    }

    /// Whether `error` is about a file that the change adds. A node also loads those of the version that
    /// it takes for the latest, which cleanup may have removed while the node was paused.
    fn is_damage_of_change(&self, revision: Option<&Revision>, error: &Error) -> Result<bool> {
        let (Some(revision), ErrorKind::DamagedFile { path }) = (revision, &error.kind) else {
            return Ok(true);
        };
        if TableLayout::new(&self.table).is_file_of(path, self.transaction) {
            return Ok(true);
        }
        let change = revision.change.decode()?;
        let segments = change.list_new_segments();
        let mut files = Vec::from_iter(segments.iter().flat_map(|segment| &segment.files));
        if let Change::Build(indexes) = &change {
            let derived_files = indexes.iter().flat_map(|index| &index.derived_files);
            files.extend(derived_files.map(|(_, derived)| &derived.file));
        }
        let is_restore = matches!(change, Change::Restore { .. });
        Ok(is_restore || files.iter().any(|file| *file.path == **path))
    }

    /// `detectors` are by `instance_id`. They also end the wait for a node that reports nothing.
    fn collect_reports(&self, detectors: &mut BTreeMap<u64, StallDetector>) -> Result<Vec<Report>> {
        let (state, now) = (self.state.lock(), self.peers.environment().now());
        let interval = self.peers.get_settings().lease_timeout;
        let dead_keys = self.peers.list_dead_keys();
        let create_report = |peer: Arc<Peer>| {
            let id = peer.address.instance_id;
            let mut progress = state.progress.get(&id).cloned().unwrap_or_default();
            let mut has_base_damage = false;
            if let PreparationState::Damaged(error) = &progress.state {
                if self.is_damage_of_change(state.revision.as_ref(), error)? {
                    return Err(error.clone());
                }
                has_base_damage = true;
            }
            // The assignment's writer may still reach these owners, and then never replaces them.
            if let PreparationState::Assigned { shards, .. } = &mut progress.state {
                for shard in shards {
                    shard.owners.retain(|key| !dead_keys.contains(key));
                }
            }
            let detector = detectors.entry(id).or_insert(StallDetector::new(now));
            let status = peer.get_status().unwrap_or_default();
            let diagnosis = &status.diagnosis;
            Ok(Report {
                key: peer.key,
                health: peer.get_health(),
                thread_count: status.capacity.thread_count,
                is_only_slow: diagnosis.is_only_slow(),
                is_stalled: detector.detect_stall(progress.loaded_bytes, interval, now)
                    || diagnosis.is_loading_blocked()
                    || has_base_damage,
                progress,
            })
        };
        let peers = self.peers.list_live_peers().into_iter();
        let peers = peers.filter(|peer| !peer.has_left());
        peers.map(create_report).collect()
    }

    /// Returns why the wait ended.
    async fn wait_until_ready(
        &self,
        adds_row_segments: bool,
        may_add_index: bool,
    ) -> Result<&'static str> {
        let (peers, environment) = (&self.peers, self.peers.environment());
        let start_time = environment.now();
        // A node that has just started learns of a table's first index only from its announcement.
        let discovery = async {
            if may_add_index {
                peers.discover_if_isolated().await?;
            }
            peers.discover_if_unlisted().await
        };
        let lease_timeout = peers.get_settings().lease_timeout;
        let is_listed = environment.timeout(lease_timeout, discovery).await == Some(Ok(()));
        if !is_listed && peers.list_live_peers().is_empty() {
            tracing::warn!("committing without a list of the query nodes; queries may be slow");
            return Ok("no_listing");
        }
        let (mut detectors, mut assignment_time, mut slow_owner_deadline) =
            (BTreeMap::new(), None, None);
        loop {
            let progressed = self.progressed.notified();
            let reports = self.collect_reports(&mut detectors)?;
            let now = environment.now();
            let is_delayed = adds_row_segments
                && now < start_time + compute_write_delay(&reports, lease_timeout);
            let displacement_reason = self.update_displacement(&reports);
            if displacement_reason == Some(WaitReason::Capacity) {
                // Nodes have nothing to load yet, so they are not stalled.
                (detectors, slow_owner_deadline) = (BTreeMap::new(), None);
            }
            let mut reason = displacement_reason.or_else(|| find_wait_reason(&reports));
            if let Some(timeout) =
                reason.and_then(|it| it.compute_timeout(now - start_time, lease_timeout))
            {
                slow_owner_deadline.get_or_insert(now + timeout);
            }
            // The substitutes that a slow owner gets meanwhile do not extend this wait.
            reason.take_if(|_| slow_owner_deadline.is_some_and(|time| now >= time));
            let Some(reason) = reason.or(is_delayed.then_some(WaitReason::Merge)) else {
                return Ok(if reports.is_empty() {
                    "no_node"
                } else {
                    "ready"
                });
            };
            if reason != WaitReason::Assignment {
                assignment_time = None;
            } else if now - *assignment_time.get_or_insert(now)
                < MAX_ASSIGNMENT_LEASE_COUNT * lease_timeout
            {
                // Nodes have nothing to load yet, so they are not stalled.
                detectors.clear();
            } else {
                return Ok("no_assignment");
            }
            let labels = create_labels(&[("table", &self.table), ("reason", reason.as_str())]);
            let _guard =
                GaugeGuard::new(peers.metrics.waiting_commits.get_or_create_owned(&labels));
            environment.timeout(CHECK_INTERVAL, progressed).await;
        }
    }
}

struct TierPublication {
    announcement: Arc<Announcement>,
    /// Dropping it stops the renewals.
    _sender: RemoteHandle<()>,
}

#[async_trait]
impl Publication for TierPublication {
    fn announce_change(&self, change: Change) {
        self.announcement.set_change(&change, true);
    }

    fn attach_files(&self, files: &[EncodedFile]) {
        let join_chunks = |it: &EncodedFile| (it.file.clone(), it.chunks.concat().into());
        self.announcement.state.lock().attached_files = files.iter().map(join_chunks).collect();
    }

    fn set_staged(&self, is_staged: bool) {
        self.announcement.state.lock().is_staged = is_staged;
    }

    fn defer_displacement(&self) {
        self.announcement.state.lock().defers_displacement = true;
    }

    async fn prepare_change(&self, change: Change) -> Result<()> {
        let Announcement { peers, table, .. } = &*self.announcement;
        let (environment, start_time) = (peers.environment(), peers.environment().now());
        self.announcement.set_change(&change, false);
        let adds_row_segments = matches!(change, Change::Append(_) | Change::Update(_))
            && !change.list_new_segments().is_empty();
        let may_add_index = !matches!(
            change,
            Change::Append(_) | Change::Update(_) | Change::AutoIndex(_)
        );
        let wait = self
            .announcement
            .wait_until_ready(adds_row_segments, may_add_index);
        let outcome = tokio::select! {
            biased;
            outcome = wait => Some(outcome?),
            () = self.announcement.wait_for_timeout() => None,
        };
        self.announcement.end_capacity_wait();
        if outcome.is_none() {
            tracing::warn!(%table, "committing after --max-publish-wait; queries may be slow");
            peers.metrics.publish_timeouts.inc();
        }
        let labels = create_labels(&[("table", table), ("end", outcome.unwrap_or("timeout"))]);
        let histogram = peers.metrics.publish_wait_seconds.get_or_create(&labels);
        histogram.observe((environment.now() - start_time).as_secs_f64());
        Ok(())
    }

    fn record_commit(&self, version: VersionId) {
        self.announcement.state.lock().committed_version = Some(version);
    }
}

impl Drop for TierPublication {
    fn drop(&mut self) {
        self.announcement.end_capacity_wait();
        let (announcement, state) = (&self.announcement, self.announcement.state.lock());
        if state.revision.is_some() {
            let request = Request::EndAnnouncement {
                table: announcement.table.clone(),
                transaction: announcement.transaction,
                committed_version: state.committed_version,
            };
            broadcast_request(&announcement.peers, request);
        }
    }
}
