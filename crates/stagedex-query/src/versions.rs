//! Chooses the version that a query reads, and switches to a new one once it is warm.
//!
//! A bounded query may read a version that was the latest up to a second ago. The node uses that
//! second to open a new version's files and index its new fragments, so that no query waits.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join;
use parking_lot::Mutex;
use stagedex_core::{FileRef, Result};
use stagedex_table::{MAX_STALENESS, Manifest, ReadTarget, VersionId, VersionLease};

use crate::context::Context;
use crate::node::Node;
use crate::snapshot::TableVersion;
use crate::{Consistency, PrefetchRequest, QueryRequest};

/// A superseded version is served until it is this stale.
const MAX_SWITCH_STALENESS: Duration = Duration::from_millis(900);
/// A version in use is warmed again this often, since placement changes and warm-ups can fail.
const WARM_UP_INTERVAL: Duration = Duration::from_secs(5);
const PEER_TRACKING_INTERVAL: Duration = Duration::from_millis(500);
/// A build counts as running for this long after the leader has sent its files.
const BUILD_TIMEOUT: Duration = Duration::from_secs(5);
/// A table counts as being queried for this long after a query.
const ACTIVITY_TIMEOUT: Duration = Duration::from_mins(10);

#[derive(Clone)]
pub(crate) struct ResolvedVersion {
    pub version: TableVersion,
    pub lease: VersionLease,
    /// When the version was last known to be the latest, on the node's clock.
    pub latest_time: Duration,
}

struct TableState {
    served: ResolvedVersion,
    /// The version and start time of the last warm-up.
    warm_up: Option<(VersionId, Duration)>,
    is_warming: bool,
    is_merging: bool,
    is_replicating: bool,
    /// When the leader last sent files of a build.
    build_time: Option<Duration>,
    /// The checksums of the files of the running builds' finished segments.
    placed_files: BTreeSet<u64>,
}

/// The tables that are being queried.
#[derive(Default)]
pub(crate) struct ServedVersions {
    tables: Mutex<BTreeMap<Arc<str>, TableState>>,
    /// When a peer's request last made the node resolve each table.
    peer_query_times: Mutex<BTreeMap<Arc<str>, Duration>>,
}

impl ServedVersions {
    /// Returns the version that is served, if `table` is being queried.
    pub fn find_version(&self, table: &str) -> Option<TableVersion> {
        self.tables
            .lock()
            .get(table)
            .map(|state| state.served.version.clone())
    }

    /// Whether the node has not read the head of `table` lately, as when it cannot reach the store.
    pub fn is_stale(&self, table: &str, now: Duration) -> bool {
        let latest_time = self.update_table(table, |state| state.served.latest_time);
        latest_time.is_some_and(|time| now > time + 2 * MAX_STALENESS)
    }

    pub fn record_build(&self, finished: &PrefetchRequest, now: Duration) {
        let is_running = self.is_build_running(&finished.table, now);
        self.update_table(&finished.table, |state| {
            state.build_time = Some(now);
            if !is_running {
                state.placed_files.clear();
            }
            let files = finished.segments.iter().flat_map(|(_, it)| &it.files);
            state.placed_files.extend(files.map(|file| file.checksum));
        });
    }

    /// Whether `file` is in a finished segment of a running build, so that its owners are known.
    pub fn is_placed(&self, table: &str, file: &FileRef) -> bool {
        self.update_table(table, |state| state.placed_files.contains(&file.checksum)) == Some(true)
    }

    pub fn is_build_running(&self, table: &str, now: Duration) -> bool {
        let build_time = self.update_table(table, |state| state.build_time).flatten();
        build_time.is_some_and(|time| now < time + BUILD_TIMEOUT)
    }

    pub fn remove_table(&self, table: &str) {
        self.tables.lock().remove(table);
    }

    pub fn list_manifests(&self) -> Vec<(Arc<str>, Arc<Manifest>)> {
        let tables = self.tables.lock();
        let versions = tables.values().map(|state| &state.served.version);
        (versions.map(|version| (version.table.clone(), version.manifest.clone()))).collect()
    }

    pub fn remove_inactive_tables(&self, now: Duration) {
        (self.tables.lock()).retain(|_, state| now < state.served.latest_time + ACTIVITY_TIMEOUT);
        (self.peer_query_times.lock()).retain(|_, time| now < *time + ACTIVITY_TIMEOUT);
    }

    fn update_table<T>(&self, table: &str, update: impl FnOnce(&mut TableState) -> T) -> Option<T> {
        self.tables.lock().get_mut(table).map(update)
    }
}

impl TableState {
    fn advance_to(&mut self, resolved: &ResolvedVersion) {
        let get_order = |r: &ResolvedVersion| (r.version.record.id, r.latest_time);
        if get_order(resolved) > get_order(&self.served) {
            self.served = resolved.clone();
        }
    }
}

impl Node {
    pub async fn resolve_version(
        &self,
        table: &str,
        target: ReadTarget,
        timeout: Duration,
    ) -> Result<ResolvedVersion> {
        let start_time = self.environment().now();
        let lease = self.reader.resolve_version(table, target, timeout).await?;
        Ok(ResolvedVersion {
            version: TableVersion {
                table: table.into(),
                record: *lease.record(),
                manifest: lease.manifest().clone(),
            },
            latest_time: start_time.saturating_sub(lease.staleness()),
            lease,
        })
    }

    /// Returns the version that `request`, which arrived at `arrival_time`, reads.
    pub async fn select_version(
        self: &Arc<Self>,
        table: &str,
        request: &QueryRequest,
        arrival_time: Duration,
    ) -> Result<ResolvedVersion> {
        let resolve = |target| self.resolve_version(table, target, request.get_timeout());
        if let Some(number) = request.version {
            return resolve(ReadTarget::Exact(number)).await;
        }
        let is_strong = request.consistency == Some(Consistency::Strong);
        let min_number = request.min_version.unwrap_or(0);
        let mut latest = resolve(if is_strong {
            ReadTarget::Strong
        } else {
            ReadTarget::Bounded
        })
        .await?;
        let is_too_stale = min_number > 0 && latest.lease.staleness() > MAX_STALENESS;
        if is_too_stale || latest.version.record.id.number < min_number {
            latest = resolve(ReadTarget::MinVersion(min_number)).await?;
        }

        let mut tables = self.versions.tables.lock();
        let state = tables
            .entry(latest.version.table.clone())
            .or_insert_with(|| TableState {
                served: latest.clone(),
                warm_up: None,
                is_warming: false,
                is_merging: false,
                is_replicating: false,
                build_time: None,
                placed_files: BTreeSet::new(),
            });
        let (served_id, latest_id) = (state.served.version.record.id, latest.version.record.id);
        let needs_warm_up = !state.is_warming
            && state
                .warm_up
                .is_none_or(|(id, time)| id < latest_id || arrival_time > time + WARM_UP_INTERVAL);
        if needs_warm_up {
            (state.is_warming, state.warm_up) = (true, Some((latest_id, arrival_time)));
            self.environment()
                .spawn(Box::pin(self.clone().warm_up(latest.clone())));
        }
        let delays_switch = state.is_warming
            && !is_strong
            && (min_number..latest_id.number).contains(&served_id.number)
            && served_id.incarnation == latest_id.incarnation
            && arrival_time <= state.served.latest_time + MAX_SWITCH_STALENESS;
        if delays_switch {
            return Ok(state.served.clone());
        }
        state.advance_to(&latest);
        Ok(latest)
    }

    /// Makes a table that only peers ask about count as being queried, so that it is kept warm.
    pub fn track_peer_query(self: &Arc<Self>, table: &Arc<str>) {
        let now = self.environment().now();
        let mut times = self.versions.peer_query_times.lock();
        if times
            .get(table)
            .is_none_or(|&time| now > time + PEER_TRACKING_INTERVAL)
        {
            times.insert(table.clone(), now);
            let (node, table) = (self.clone(), table.clone());
            self.environment().spawn(Box::pin(async move {
                drop(
                    node.select_version(&table, &QueryRequest::default(), now)
                        .await,
                );
            }));
        }
    }

    async fn warm_up(self: Arc<Self>, resolved: ResolvedVersion) {
        let table = &resolved.version.table;
        let warm_up = self.run_in_background(&resolved, |context| context.warm_up_version());
        join(warm_up, self.send_version_to_peers(&resolved.version)).await;
        self.versions.update_table(table, |state| {
            state.is_warming = false;
            state.advance_to(&resolved);
        });
        let merge = self.run_unless_running(
            &resolved,
            |state| &mut state.is_merging,
            |context| context.merge_local_segments(),
        );
        let replicate = self.run_unless_running(
            &resolved,
            |state| &mut state.is_replicating,
            |context| context.load_secondary_replicas(),
        );
        join(merge, replicate).await;
    }

    /// Runs `job` in the background, unless the flag that `get_flag` returns shows that it runs.
    async fn run_unless_running(
        self: &Arc<Self>,
        resolved: &ResolvedVersion,
        get_flag: fn(&mut TableState) -> &mut bool,
        job: fn(&Context<'_>) -> Result<()>,
    ) {
        let replace_flag = |is_running| {
            let replace = |state: &mut _| std::mem::replace(get_flag(state), is_running);
            self.versions.update_table(&resolved.version.table, replace)
        };
        if replace_flag(true) == Some(false) {
            self.run_in_background(resolved, job).await;
            replace_flag(false);
        }
    }

    /// A failure is only logged: a query that needs the result does the work and reports it.
    async fn run_in_background(
        self: &Arc<Self>,
        resolved: &ResolvedVersion,
        job: fn(&Context<'_>) -> Result<()>,
    ) {
        let (node, version) = (self.clone(), resolved.version.clone());
        let work = (self.background_lane)
            .run(move |cancellation| job(&Context::new(&node, &version, cancellation)?));
        if let Err(error) = resolved.lease.protect(work).await {
            tracing::warn!(table = %resolved.version.table, %error, "cannot warm up a version");
        }
    }
}
