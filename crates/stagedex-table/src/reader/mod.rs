//! Resolves reads to a version and keeps it readable. It needs only the store, not the leader.

mod follower;
mod freshness;
mod head_listing;
mod lease;
mod pins;
mod read_latency;
mod staged;
mod watcher;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use stagedex_core::{Error, ErrorKind, Result};
use stagedex_storage::Store;

pub use self::follower::TableFollower;
pub use self::freshness::MAX_STALENESS;
use self::freshness::{Freshness, View};
use self::head_listing::HeadLister;
pub use self::lease::{FileKind, VersionFile, VersionLease};
use self::pins::SharedLeader;
use self::staged::ChangeCache;
pub use self::staged::StagedBuild;
use self::watcher::{HeadWatcher, PollBudget, Watchers};
use crate::format::{
    MetadataStore, StoredHead, VersionCursor, VersionPage, find_version, list_head_names,
    list_table_names, read_version_page,
};
use crate::{Head, ManifestLoader, TransactionClient, VersionRecord};

/// Polls overlap and pins repeat, so longer retries inside one request would only add load.
const HEAD_RETRY_TIMEOUT: Duration = Duration::from_millis(500);
/// A store that does not answer a read of the head within this time counts as unreachable. With a
/// shorter time, a store that is only slow would lift the limit on staleness.
const HEAD_ATTEMPT_TIMEOUT: Duration = Duration::from_secs(60);
const MIN_VERSION_POLL_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum ReadTarget {
    /// A version that was the latest at most 1 s ago, or longer while the store is slow or
    /// unreachable.
    #[default]
    Bounded,
    /// A version that is the latest at some time during the call.
    Strong,
    /// Like `Bounded`, but waits for a version with at least this number, and for the store.
    MinVersion(u64),
    Exact(u64),
}

/// The reading side of all tables in one process. Clones share all state.
#[derive(Clone)]
pub struct TableReader {
    store: Store,
    loader: ManifestLoader,
    leader: SharedLeader,
    watchers: Arc<Watchers>,
    /// The running polls of all tables.
    poll_budget: Arc<PollBudget>,
    staged_changes: Arc<ChangeCache>,
    head_lister: Arc<HeadLister>,
}

fn create_polling_store(store: &Store) -> Store {
    let store = store.with_retry_timeout(HEAD_RETRY_TIMEOUT);
    store.with_min_attempt_timeout(HEAD_ATTEMPT_TIMEOUT)
}

impl TableReader {
    pub fn new(store: Store) -> Self {
        Self {
            loader: ManifestLoader::new(store.clone()),
            head_lister: Arc::new(HeadLister::new(create_polling_store(&store))),
            store,
            leader: Arc::default(),
            watchers: Arc::default(),
            poll_budget: Arc::default(),
            staged_changes: Arc::default(),
        }
    }

    /// Lets a pin that keeps losing to the leader's swaps ask that leader. Later calls have no effect.
    pub fn set_leader(&self, leader: TransactionClient) {
        self.leader.set(leader).ok();
    }

    pub fn loader(&self) -> &ManifestLoader {
        &self.loader
    }

    /// Returns a version with a lease on it. For a table that is in use, `Bounded` reads never wait
    /// for the store, and repeated `Exact` reads wait only while it is slow.
    ///
    /// Fails with `NotFound` for a missing table, `Expired` for a missing exact version, and
    /// `Unavailable` after `timeout`.
    pub async fn resolve_version(
        &self,
        table: &str,
        target: ReadTarget,
        timeout: Duration,
    ) -> Result<VersionLease> {
        let watcher = self.get_watcher(&mut self.watchers.lock(), table);
        let resolution = async {
            match (self.resolve_target(&watcher, target).await, target) {
                // A view needs the latest manifest, but an exact version needs only the head.
                (Err(error), ReadTarget::Exact(number))
                    if matches!(error.kind, ErrorKind::DamagedFile { .. }) =>
                {
                    let stored = watcher.pins.metadata.read_head(None).await?;
                    watcher.pins.metadata.require_head(&stored)?;
                    self.pin_version(&watcher, &stored.head, number).await
                }
                (result, _) => result,
            }
        };
        let result = self.store.environment().timeout(timeout, resolution).await;
        result.unwrap_or_else(|| {
            let cause = match (watcher.get_last_error(), target) {
                (Some(error), _) => error.message,
                (None, ReadTarget::MinVersion(number)) => {
                    format!("min_version {number} has not been seen")
                }
                (None, _) => "the store did not answer".into(),
            };
            Err(Error::unavailable(format!(
                "no version of table {table:?} was resolved within {timeout:?}: {cause}"
            )))
        })
    }

    /// Makes the next read of `table` wait for the store, as after a create or a drop.
    pub fn invalidate_table(&self, table: &str) {
        let watcher = self.watchers.lock().get(table).cloned();
        watcher.inspect(|watcher| watcher.invalidate_view());
    }

    /// Like [`Self::invalidate_table`], unless the loaded head is of a later incarnation.
    pub fn invalidate_incarnation(&self, table: &str, incarnation: u64) {
        let watcher = self.watchers.lock().get(table).cloned();
        let loaded = watcher.and_then(|watcher| watcher.get_loaded_head());
        if loaded.and_then(|loaded| loaded.stored.head.get_incarnation()) <= Some(incarnation) {
            self.invalidate_table(table);
        }
    }

    /// Reads from the store whether the latest version of `table` has an index. It starts no polls.
    pub async fn has_index(&self, table: &str) -> Result<bool> {
        let metadata = MetadataStore::new(self.store.clone(), table);
        let Some(latest) = metadata.read_head(None).await?.head.latest else {
            return Ok(false);
        };
        let stored = self.loader.load_stored(table, &latest).await?;
        Ok(!stored.manifest.indexes.is_empty())
    }

    /// Reads from the store the [`crate::OpenRequest::text_columns`] of the open builds of `table`.
    pub async fn read_pending_text_columns(&self, table: &str) -> Result<Vec<String>> {
        let metadata = MetadataStore::new(self.store.clone(), table);
        Ok(metadata
            .read_head(None)
            .await?
            .head
            .list_pending_text_columns())
    }

    /// If `table` was dropped, returns a serial number that identifies the drop, and for how much longer
    /// a node without the store may serve the table. That is an upper bound, unless both the store's
    /// clock and this node's are ahead.
    pub async fn measure_lease_after_drop(&self, table: &str) -> Result<Option<(u64, Duration)>> {
        let metadata = MetadataStore::new(self.store.clone(), table);
        let stored = metadata.read_head(None).await?;
        if stored.head.is_unwritten() || stored.head.latest.is_some() {
            return Ok(None);
        }
        let (head, path) = (&stored.head, metadata.layout.get_head_path());
        let swap_time = self.store.read_modified_time(&path).await?;
        let duration = head.get_max_lease_duration();
        let remaining_duration = match head.get_drop_time().into_iter().chain(swap_time).min() {
            Some(time) => {
                self.store
                    .measure_remaining_time(&path, time, duration)
                    .await?
            }
            None => duration,
        };
        let drop_time = Duration::from_millis(head.drop_timestamp_ms);
        let elapsed = self
            .store
            .environment()
            .get_unix_time()
            .saturating_sub(drop_time);
        let remaining_duration = remaining_duration.max(duration.saturating_sub(elapsed));
        Ok(Some((head.next_serial, remaining_duration)))
    }

    /// Starts a read of the head of `table` now, if it is in use or followed. No reader waits for it.
    pub fn request_refresh(&self, table: &str) {
        let watcher = self.watchers.lock().get(table).cloned();
        watcher.inspect(|watcher| watcher.request_poll());
    }

    /// Keeps the latest manifest of `table` loaded. The first query of an idle table still reads the
    /// head, so following never makes a result stale.
    pub fn follow_table(&self, table: &str) -> TableFollower {
        let mut watchers = self.watchers.lock();
        TableFollower::new(self.get_watcher(&mut watchers, table))
    }

    /// Returns the names of the existing tables whose heads are intact, in order.
    pub async fn list_tables(&self) -> Result<Vec<String>> {
        let tables = self.list_tables_with_damage().await?.into_iter();
        Ok(tables
            .filter(|(_, error)| error.is_none())
            .map(|(name, _)| name)
            .collect())
    }

    /// Like [`Self::list_tables`], but may have dropped tables, and no unreadable head fails it. It reads
    /// only the heads whose path lacks the name, and omits one whose read fails or exceeds `timeout`.
    pub async fn list_head_names(&self, timeout: Duration) -> Result<Vec<String>> {
        list_head_names(&self.store, timeout).await
    }

    /// Like [`Self::list_tables`], but also has each damaged head, with its error.
    pub async fn list_tables_with_damage(&self) -> Result<Vec<(String, Option<Error>)>> {
        list_table_names(&self.store).await
    }

    /// Returns the retained versions, oldest first.
    pub async fn list_versions(&self, table: &str) -> Result<Vec<VersionRecord>> {
        let page = self.read_version_page(table, VersionCursor::After(0), usize::MAX);
        Ok(page.await?.versions)
    }

    /// Returns at most `limit` of the retained versions.
    pub async fn read_version_page(
        &self,
        table: &str,
        cursor: VersionCursor,
        limit: usize,
    ) -> Result<VersionPage> {
        let metadata = &MetadataStore::new(self.store.clone(), table);
        let read = |stored: StoredHead| async move {
            metadata.check_head_is_not_lost(&stored.head).await?;
            read_version_page(metadata, &stored.head, cursor, limit).await
        };
        metadata.read_with_head(None, read).await
    }

    /// Returns the version `number` without a lease, or `None` if it is not retained.
    pub async fn find_version(&self, table: &str, number: u64) -> Result<Option<VersionRecord>> {
        let metadata = &MetadataStore::new(self.store.clone(), table);
        let read = |stored: StoredHead| async move {
            match stored.head.resolve_version(number) {
                Err(error) if error.kind == ErrorKind::Expired => Ok(None),
                id => find_version(metadata, &stored.head, id?).await.map(Some),
            }
        };
        metadata.read_with_head(None, read).await
    }

    async fn resolve_target(
        &self,
        watcher: &Arc<HeadWatcher>,
        target: ReadTarget,
    ) -> Result<VersionLease> {
        let (freshness, min_number) = match target {
            ReadTarget::Bounded => (Freshness::Bounded, 1),
            ReadTarget::Strong => (Freshness::Strong, 1),
            ReadTarget::MinVersion(number) | ReadTarget::Exact(number) => {
                (Freshness::Bounded, number)
            }
        };
        let has_version = |view: &View| {
            let latest = view.loaded.stored.head.latest;
            latest.is_some_and(|latest| latest.id.number >= min_number)
        };
        let mut view = watcher.wait_for_view(freshness).await?;
        // In an older view, the requested number may be that of a table that has been dropped.
        let is_too_stale = target != ReadTarget::Bounded && view.staleness > MAX_STALENESS;
        // Only a read that began after the request proves that a table or version is missing.
        if (is_too_stale || !has_version(&view)) && !view.is_strong {
            view = watcher.wait_for_view(Freshness::Strong).await?;
        }
        let metadata = &watcher.pins.metadata;
        metadata
            .check_head_is_not_lost(&view.loaded.stored.head)
            .await?;
        if let ReadTarget::Exact(number) = target {
            return self
                .pin_version(watcher, &view.loaded.stored.head, number)
                .await;
        }
        loop {
            let latest = *view.loaded.stored.head.get_latest()?;
            if has_version(&view)
                && let Some(stored) = view.loaded.latest
            {
                let pins = watcher.pins.clone();
                return Ok(VersionLease::new(pins, latest, stored, view.staleness));
            }
            self.store
                .environment()
                .sleep(MIN_VERSION_POLL_INTERVAL)
                .await;
            view = watcher.wait_for_view(Freshness::Strong).await?;
        }
    }

    async fn pin_version(
        &self,
        watcher: &HeadWatcher,
        head: &Head,
        number: u64,
    ) -> Result<VersionLease> {
        let record = watcher
            .pins
            .acquire_lease(head.resolve_version(number)?)
            .await?;
        let timeout = watcher.pins.estimate_read_timeout();
        let loader = self.loader.with_min_attempt_timeout(timeout);
        let stored = loader.load_stored(&head.name, &record).await?;
        Ok(VersionLease::new(
            watcher.pins.clone(),
            record,
            stored,
            Duration::ZERO,
        ))
    }

    fn get_watcher(
        &self,
        watchers: &mut BTreeMap<String, Arc<HeadWatcher>>,
        table: &str,
    ) -> Arc<HeadWatcher> {
        if let Some(watcher) = watchers.get(table) {
            return watcher.clone();
        }
        let metadata = MetadataStore::new(create_polling_store(&self.store), table);
        let registry = Arc::downgrade(&self.watchers);
        let watcher = Arc::new(HeadWatcher::new(
            metadata,
            self.loader.clone(),
            self.leader.clone(),
            registry,
            self.poll_budget.clone(),
            self.head_lister.clone(),
        ));
        watchers.insert(table.into(), watcher.clone());
        watcher
    }
}
