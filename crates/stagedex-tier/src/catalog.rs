//! The tables that a node follows: their latest versions, and the changes announced for them.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use parking_lot::{Mutex, RwLock};
use stagedex_core::{Result, SharedEnvironment};
use stagedex_table::{
    Change, Manifest, ObjectId, ReadTarget, StagedBuild, TableReader, TransactionId, VersionId,
    VersionRecord,
};
use tokio::sync::Notify;
use twox_hash::XxHash3_64;

use crate::assignment::{Assignment, ShardSize};
use crate::backend::Backend;
use crate::health::MAX_IO_DELAY;
use crate::protocol::ChangeFlags;
use crate::resource_group::{GroupCache, ResourceGroups};

/// A table counts as queried for this long after a query. One that the tier does not hold is also
/// forgotten after this long without an event.
const ACTIVITY_TIMEOUT: Duration = Duration::from_mins(10);
const HEAD_CHECK_INTERVAL: Duration = Duration::from_secs(1);
const MAX_VIEW_COUNT: usize = 16;
const VIEW_IDLE_TIMEOUT: Duration = Duration::from_secs(30);
/// An announcement that its writer has not renewed for this long is withdrawn.
const ANNOUNCEMENT_TIMEOUT: Duration = Duration::from_secs(60);
/// The revision of a pushed version that queries cannot use yet. Those of announcements are random.
pub(crate) const PUSHED_REVISION: u64 = 0;

/// What is computed from one shard of a view, at its first use.
struct ShardCache<S> {
    resources: OnceLock<ResourceGroups<S>>,
    size: OnceLock<ShardSize>,
}

impl<S> Default for ShardCache<S> {
    fn default() -> Self {
        Self {
            resources: OnceLock::new(),
            size: OnceLock::new(),
        }
    }
}

/// A snapshot of a version, or of the preview of a change.
pub(crate) struct View<B: Backend> {
    pub snapshot: B::Snapshot,
    pub shard_count: u32,
    pub is_partial: bool,
    /// Whether its commit waits for a client, so that it must displace nothing that is served.
    pub is_staged: bool,
    /// See [`ChangeFlags::defers_displacement`]. Only a view that replaces an index has it.
    pub defers_displacement: bool,
    pub manifest: Arc<Manifest>,
    backend: Arc<B>,
    group_cache: Arc<Mutex<GroupCache<B::Source>>>,
    /// Views share the entry of a shard in which they do not differ.
    shards: Vec<Arc<ShardCache<B::Source>>>,
    unmerged_count: OnceLock<u32>,
}

impl<B: Backend> View<B> {
    /// Whether the tier holds the view. A table that is only being filled is not loaded.
    pub fn is_needed(&self, is_queried: bool) -> bool {
        is_queried || !self.manifest.indexes.is_empty()
    }

    /// Whether the view is a commit that waits only for the tier.
    pub fn is_final(&self) -> bool {
        !self.is_partial && !self.is_staged && !self.defers_displacement
    }

    pub fn get_resources(&self, shard_index: u32) -> &ResourceGroups<B::Source> {
        self.shards[shard_index as usize].resources.get_or_init(|| {
            let (backend, snapshot) = (&self.backend, &self.snapshot);
            self.group_cache.lock().collect_groups(|list| {
                backend.list_resources(snapshot, shard_index, self.is_partial, list);
            })
        })
    }

    /// Calls `measure` only once for all views that share the shard.
    pub fn get_shard_size(
        &self,
        shard_index: u32,
        measure: impl FnOnce() -> ShardSize,
    ) -> ShardSize {
        *self.shards[shard_index as usize].size.get_or_init(measure)
    }
}

/// Whether `new` has one of the indexes of `old` from another build.
pub(crate) fn has_rebuilt_index(new: &Manifest, old: &Manifest) -> bool {
    old.indexes.iter().any(|old| {
        let mut indexes = new.indexes.iter();
        indexes.any(|new| new.spec.name == old.spec.name && new.build_id != old.build_id)
    })
}

/// One table at one moment.
pub(crate) struct TableViews<B: Backend> {
    pub is_resolved: bool,
    /// Whether the node's view of the head is older than [`MAX_IO_DELAY`].
    pub is_stale: bool,
    /// For how long the node has followed the table.
    pub follow_duration: Duration,
    /// `None` if the table does not exist, or is not resolved.
    pub committed: Option<Arc<View<B>>>,
    /// The latest version in the last head that was read.
    pub confirmed: Option<Arc<View<B>>>,
    /// By the revision of the announcement.
    pub announced: BTreeMap<u64, Arc<View<B>>>,
    /// The revisions whose files came with their announcement.
    pub attached_revisions: BTreeSet<u64>,
}

impl<B: Backend> TableViews<B> {
    /// Iterates over the committed view, which has no revision, and then the announced ones.
    pub fn iterate_views(&self) -> impl Iterator<Item = (Option<u64>, &Arc<View<B>>)> {
        let announced = self.announced.iter().map(|(&it, view)| (Some(it), view));
        let committed = self.committed.iter().map(|view| (None, view));
        committed.chain(announced)
    }

    /// Keeps `served` as the committed view, and treats the later one as announced.
    pub fn hold_back_commit(&mut self, served: Arc<View<B>>) {
        let pushed = self.committed.replace(served);
        self.announced
            .extend(pushed.map(|view| (PUSHED_REVISION, view)));
    }

    /// Whether `view` has the shards of the committed view, and an index of another build.
    pub fn is_rebuild_in_place(&self, view: &View<B>) -> bool {
        self.committed.as_ref().is_some_and(|committed| {
            let indexes = &committed.manifest.indexes;
            let is_committed = |build_id| indexes.iter().any(|it| it.build_id == build_id);
            view.shard_count == committed.shard_count
                && (view.manifest.indexes.iter()).any(|it| !is_committed(it.build_id))
        })
    }
}

#[derive(Clone)]
pub(crate) enum AnnouncedContent {
    Change(Arc<Change>),
    /// The manifest that a restore brings back.
    Manifest(Arc<Manifest>),
}

struct Announcement<B: Backend> {
    revision: u64,
    content: AnnouncedContent,
    flags: ChangeFlags,
    attached_files: Option<B::Loaded>,
    renewal_time: Duration,
    committed_version: Option<VersionId>,
    /// With the version on which it is based.
    preview: Option<(VersionId, Arc<View<B>>)>,
}

struct State<B: Backend> {
    /// With the time at which it was first seen.
    latest: Option<(Duration, ObjectId, Arc<View<B>>)>,
    /// The latest version in the last head that was read. A push can make `latest` newer.
    confirmed: Option<Arc<View<B>>>,
    /// Other versions, with the time of their last use, the most recent first.
    views: VecDeque<(Duration, ObjectId, Arc<View<B>>)>,
    announcements: BTreeMap<TransactionId, Announcement<B>>,
    activity: Activity,
}

#[derive(Clone, Copy, Default)]
struct Activity {
    is_resolved: bool,
    is_stale: bool,
    is_queried_anywhere: bool,
    query_time: Option<Duration>,
    event_time: Duration,
}

pub(crate) struct Table<B: Backend> {
    pub name: Arc<str>,
    backend: Arc<B>,
    environment: SharedEnvironment,
    changed: Arc<Notify>,
    follow_time: Duration,
    group_cache: Arc<Mutex<GroupCache<B::Source>>>,
    state: Mutex<State<B>>,
}

impl<B: Backend> Table<B> {
    /// Returns the view of a committed version, if the node has it.
    pub fn find_view(&self, version: &VersionRecord) -> Option<Arc<View<B>>> {
        self.find_view_by_id(version.manifest)
    }

    fn find_view_by_id(&self, id: ObjectId) -> Option<Arc<View<B>>> {
        let mut state = self.state.lock();
        if let Some((_, latest_id, view)) = &state.latest
            && *latest_id == id
        {
            return Some(view.clone());
        }
        let index = state.views.iter().position(|it| it.1 == id)?;
        let (_, id, view) = state.views.remove(index)?;
        let now = self.environment.now();
        state.views.push_front((now, id, view.clone()));
        Some(view)
    }

    /// Returns the view of a committed version, which becomes the latest if it is newer.
    pub fn add_version(&self, version: &VersionRecord, manifest: &Arc<Manifest>) -> Arc<View<B>> {
        if let Some(view) = self.find_view(version) {
            return view;
        }
        let view = self.open_view(manifest.clone(), ChangeFlags::default());
        let (mut state, now) = (self.state.lock(), self.environment.now());
        let mut entry = Some((now, version.manifest, view.clone()));
        let latest = state.latest.as_ref();
        if latest.is_none_or(|(.., latest)| latest.manifest.version < version.id) {
            std::mem::swap(&mut state.latest, &mut entry);
            state.activity.is_resolved = true;
            state.activity.event_time = now;
            self.changed.notify_waiters();
        }
        if let Some(entry) = entry {
            state.views.truncate(MAX_VIEW_COUNT - 1);
            state.views.push_front(entry);
        }
        view
    }

    /// Returns the view of what `build` makes of `version`, whose manifest is `manifest`.
    pub async fn load_staged_view(
        &self,
        reader: &TableReader,
        version: &VersionRecord,
        manifest: &Manifest,
        build: &StagedBuild,
    ) -> Result<Arc<View<B>>> {
        let id = ObjectId {
            nonce: version.manifest.nonce ^ XxHash3_64::oneshot(build.change_file.path.as_bytes()),
            ..version.manifest
        };
        if let Some(view) = self.find_view_by_id(id) {
            return Ok(view);
        }
        let manifest = reader
            .load_staged_manifest(&self.name, manifest, build)
            .await?;
        let view = self.open_view(manifest.into(), ChangeFlags::default());
        let views = &mut self.state.lock().views;
        views.truncate(MAX_VIEW_COUNT - 1);
        views.push_front((self.environment.now(), id, view.clone()));
        Ok(view)
    }

    fn confirm_version(&self, version: &VersionRecord, manifest: &Arc<Manifest>) {
        let view = self.add_version(version, manifest);
        self.state.lock().confirmed = Some(view);
    }

    pub fn record_query(&self) {
        let now = self.environment.now();
        if self.state.lock().activity.query_time.replace(now).is_none() {
            self.changed.notify_waiters();
        }
    }

    pub fn is_stale(&self) -> bool {
        self.state.lock().activity.is_stale
    }

    /// Returns the [`Manifest::count_unmerged_segments`] of the latest version, or 0 without queries.
    pub fn count_unmerged_segments(&self) -> u32 {
        let state = self.state.lock();
        let latest = state
            .latest
            .clone()
            .filter(|_| state.activity.is_queried_anywhere);
        drop(state);
        latest.map_or(0, |(.., view)| {
            *view
                .unmerged_count
                .get_or_init(|| view.manifest.count_unmerged_segments())
        })
    }

    /// Replaces the announcement of `transaction`.
    pub fn add_announcement(
        &self,
        transaction: TransactionId,
        revision: u64,
        content: AnnouncedContent,
        flags: ChangeFlags,
        attached_files: Option<B::Loaded>,
    ) {
        let announcement = Announcement {
            revision,
            content,
            flags,
            attached_files,
            renewal_time: self.environment.now(),
            committed_version: None,
            preview: None,
        };
        let mut state = self.state.lock();
        state.announcements.insert(transaction, announcement);
        self.changed.notify_waiters();
    }

    /// Returns false if the node lacks this revision.
    pub fn renew_announcement(&self, transaction: TransactionId, revision: u64) -> bool {
        let (state, now) = (&mut *self.state.lock(), self.environment.now());
        state.activity.event_time = now;
        let announcement = state.announcements.get_mut(&transaction);
        let announcement = announcement.filter(|it| it.revision == revision);
        announcement.map(|it| it.renewal_time = now).is_some()
    }

    /// A committed announcement stays until the node has seen its version.
    pub fn end_announcement(&self, transaction: TransactionId, version: Option<VersionId>) {
        let announcements = &mut self.state.lock().announcements;
        match announcements.get_mut(&transaction) {
            Some(announcement) if version.is_some() => announcement.committed_version = version,
            _ => drop(announcements.remove(&transaction)),
        }
        self.changed.notify_waiters();
    }

    pub fn find_preview(&self, revision: u64) -> Option<Arc<View<B>>> {
        let state = self.state.lock();
        let mut announcements = state.announcements.values();
        let announcement = announcements.find(|it| it.revision == revision)?;
        announcement.preview.as_ref().map(|(_, view)| view.clone())
    }

    /// Returns the view of the latest version, and then the previews.
    fn list_current_views(&self) -> Vec<Arc<View<B>>> {
        let state = self.state.lock();
        let previews = state.announcements.values().flat_map(|it| &it.preview);
        let latest = state.latest.iter().map(|(.., view)| view);
        latest
            .chain(previews.map(|(_, view)| view))
            .cloned()
            .collect()
    }

    fn open_view(&self, manifest: Arc<Manifest>, flags: ChangeFlags) -> Arc<View<B>> {
        let related = self.list_current_views();
        let snapshots = Vec::from_iter(related.iter().map(|view| &view.snapshot));
        let backend = self.backend.clone();
        let (snapshot, shard_count) =
            backend.open_snapshot(&self.name, manifest.clone(), &snapshots);
        let share_cache = |index: u32| {
            let equal_view = related.iter().find(|view| {
                (view.shard_count, view.is_partial) == (shard_count, flags.is_partial)
                    && backend.has_same_resources(&view.snapshot, &snapshot, index)
            });
            equal_view.map_or_else(Arc::default, |view| view.shards[index as usize].clone())
        };
        Arc::new(View {
            shards: (0..shard_count).map(share_cache).collect(),
            snapshot,
            shard_count,
            is_partial: flags.is_partial,
            is_staged: flags.is_staged,
            defers_displacement: flags.defers_displacement,
            manifest,
            backend,
            group_cache: self.group_cache.clone(),
            unmerged_count: OnceLock::new(),
        })
    }

    /// Returns whether the table is still in use.
    fn remove_expired_state(&self, assignment: &Assignment) -> bool {
        let (state, now) = (&mut *self.state.lock(), self.environment.now());
        let latest = state.latest.as_ref().map(|(.., it)| it.manifest.version);
        state.announcements.retain(|_, announcement| {
            let committed_version = announcement.committed_version;
            now < announcement.renewal_time + ANNOUNCEMENT_TIMEOUT
                && (committed_version.is_none() || committed_version > latest)
        });
        state.views.retain(|it| now < it.0 + VIEW_IDLE_TIMEOUT);
        let (activity, assigned) = (&mut state.activity, assignment.find_table(&self.name));
        let is_expired = |time: &mut Duration| now >= *time + ACTIVITY_TIMEOUT;
        activity.query_time.take_if(is_expired);
        activity.is_queried_anywhere = assigned.is_some_and(|table| table.is_queried);
        assigned.is_some() || activity.query_time.is_some() || !is_expired(&mut activity.event_time)
    }

    /// Computes the outdated previews outside the lock, which every query takes.
    fn collect_views(&self) -> TableViews<B> {
        let state = self.state.lock();
        let attached = state
            .announcements
            .values()
            .filter(|it| it.attached_files.is_some());
        let mut views = TableViews {
            attached_revisions: attached.map(|it| it.revision).collect(),
            is_resolved: state.activity.is_resolved,
            is_stale: state.activity.is_stale,
            follow_duration: self.environment.now() - self.follow_time,
            committed: state.latest.as_ref().map(|(.., view)| view.clone()),
            confirmed: state.confirmed.clone(),
            announced: BTreeMap::new(),
        };
        let announcements = state.announcements.iter();
        let announcements = Vec::from_iter(announcements.map(|(&transaction, it)| {
            let key = (transaction, it.revision);
            (key, it.content.clone(), it.flags, it.preview.clone())
        }));
        let confirmed = state.confirmed.clone().filter(|_| state.activity.is_stale);
        drop(state);
        let Some(base) = views.committed.as_ref().map(|view| &view.manifest) else {
            return views;
        };
        for ((transaction, revision), content, mut flags, preview) in announcements {
            // The push of a commit can overtake the end of its announcement.
            if base.indexes.iter().any(|it| it.build_id == transaction) {
                continue;
            }
            let view = match (preview, content) {
                (Some((version, view)), _) if version == base.version => view,
                (_, AnnouncedContent::Manifest(manifest)) => {
                    self.open_view(manifest, ChangeFlags::default())
                }
                (_, AnnouncedContent::Change(change)) => {
                    let manifest = base.preview_change(transaction, &change);
                    // The commit of a first or a further index frees no room, so a wait gains nothing.
                    flags.defers_displacement &= has_rebuilt_index(&manifest, base);
                    self.open_view(manifest.into(), flags)
                }
            };
            let mut state = self.state.lock();
            let announcement = state.announcements.get_mut(&transaction);
            if let Some(announcement) = announcement.filter(|it| it.revision == revision) {
                announcement.preview = Some((base.version, view.clone()));
            }
            views.announced.insert(revision, view);
        }
        // Without the store, queries stay on the confirmed version, so it must stay loaded.
        if let Some(confirmed) = confirmed.filter(|view| view.manifest.version < base.version) {
            views.hold_back_commit(confirmed);
        }
        views
    }

    /// Records that a read which began at `start_time` found no table.
    fn record_absence(&self, start_time: Duration) {
        let mut state = self.state.lock();
        state.latest.take_if(|(time, ..)| *time <= start_time);
        state.views.clear();
        state.confirmed = None;
        state.activity.is_resolved = true;
        self.changed.notify_waiters();
    }

    /// Reads the head as a query does. That keeps it fresh on every node of a queried table, and
    /// shows whether the store is reachable and the head is readable.
    async fn check_head(&self, reader: &TableReader) {
        let activity = self.state.lock().activity;
        let is_idle = !activity.is_queried_anywhere && self.state.lock().announcements.is_empty();
        if activity.is_resolved && !activity.is_stale && is_idle {
            return;
        }
        let start_time = self.environment.now();
        let read = reader.resolve_version(&self.name, ReadTarget::Bounded, MAX_IO_DELAY);
        let is_stale = match read.await {
            Ok(lease) => {
                self.confirm_version(lease.record(), lease.manifest());
                lease.staleness() > MAX_IO_DELAY
            }
            Err(error) if error.is_retryable() => true,
            Err(error) => {
                tracing::debug!(table = %self.name, %error, "cannot read a table");
                self.record_absence(start_time);
                false
            }
        };
        self.state.lock().activity.is_stale = is_stale;
    }
}

async fn run_follower<B: Backend>(table: Weak<Table<B>>, reader: TableReader, name: Arc<str>) {
    let mut follower = reader.follow_table(&name);
    while let Some(table) = table.upgrade() {
        let (environment, change) = (&table.environment, follower.wait_for_change());
        match environment.timeout(HEAD_CHECK_INTERVAL, change).await {
            Some(Some((version, manifest))) => {
                table.confirm_version(&version, &manifest);
                table.state.lock().activity.is_stale = false;
            }
            Some(None) => table.record_absence(environment.now()),
            None => table.check_head(&reader).await,
        }
    }
}

pub(crate) struct Catalog<B: Backend> {
    pub reader: TableReader,
    /// Notified when a table has a new version or announcement, or its first query.
    pub changed: Arc<Notify>,
    backend: Arc<B>,
    environment: SharedEnvironment,
    tables: RwLock<BTreeMap<Arc<str>, Arc<Table<B>>>>,
}

impl<B: Backend> Catalog<B> {
    pub fn new(reader: TableReader, backend: Arc<B>, environment: SharedEnvironment) -> Self {
        Self {
            reader,
            changed: Arc::default(),
            backend,
            environment,
            tables: RwLock::default(),
        }
    }

    pub fn find_table(&self, name: &str) -> Option<Arc<Table<B>>> {
        self.tables.read().get(name).cloned()
    }

    /// Starts to follow the table, unless the node does.
    pub fn get_table(&self, name: &str) -> Arc<Table<B>> {
        self.find_table(name).unwrap_or_else(|| {
            let mut tables = self.tables.write();
            let entry = tables.entry(name.into());
            entry.or_insert_with(|| self.follow_table(name)).clone()
        })
    }

    /// Forgets what is no longer in use, and returns the views of the other tables.
    pub fn collect_views(&self, assignment: &Assignment) -> BTreeMap<Arc<str>, TableViews<B>> {
        for table in &assignment.tables {
            self.get_table(&table.name);
        }
        let mut tables = self.tables.read().clone();
        for (name, _) in tables.extract_if(.., |_, table| !table.remove_expired_state(assignment)) {
            self.tables.write().remove(&name);
        }
        let tables = tables.into_iter();
        let views = tables.map(|(name, table)| (name, table.collect_views()));
        views.collect()
    }

    /// Whether tables are in use, and the node has no recent view of the head of any of them.
    pub fn are_all_heads_stale(&self) -> bool {
        let find_staleness = |table: &Arc<Table<B>>| {
            let state = table.state.lock();
            let is_in_use = state.activity.is_queried_anywhere || !state.announcements.is_empty();
            let is_stale = state.activity.is_stale;
            (state.latest.is_some() && (is_in_use || is_stale)).then_some(is_stale)
        };
        self.tables.read().values().filter_map(find_staleness).min() == Some(true)
    }

    pub fn list_queried_tables(&self) -> BTreeSet<Arc<str>> {
        let tables = self.tables.read();
        let is_queried = |table: &&Arc<Table<B>>| table.state.lock().activity.query_time.is_some();
        let queried = tables.values().filter(is_queried);
        queried.map(|table| table.name.clone()).collect()
    }

    fn follow_table(&self, name: &str) -> Arc<Table<B>> {
        let table = Arc::new(Table {
            name: name.into(),
            backend: self.backend.clone(),
            environment: self.environment.clone(),
            changed: self.changed.clone(),
            follow_time: self.environment.now(),
            group_cache: Arc::default(),
            state: Mutex::new(State {
                latest: None,
                confirmed: None,
                views: VecDeque::new(),
                announcements: BTreeMap::new(),
                activity: Activity {
                    event_time: self.environment.now(),
                    ..Activity::default()
                },
            }),
        });
        let follower = run_follower(Arc::downgrade(&table), self.reader.clone(), name.into());
        self.environment.spawn(Box::pin(follower));
        table
    }
}
