//! A cache of recently used manifests.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use stagedex_core::Result;
use stagedex_storage::Store;

use super::{ManifestDelta, MetadataStore, StoredManifest};
use crate::{Manifest, ObjectId, VersionRecord};

/// Versions share the fragments and the segments that they do not change.
const CACHE_CAPACITY: usize = 128;

/// In order of last use, the most recent first.
type Entries = VecDeque<(Arc<str>, Arc<StoredManifest>)>;

/// Loads manifests, reading only the chunks that differ from the table's last one. Clones share
/// the cache.
#[derive(Clone)]
pub struct ManifestLoader {
    store: Store,
    entries: Arc<Mutex<Entries>>,
}

impl ManifestLoader {
    pub fn new(store: Store) -> Self {
        let entries = Arc::default();
        Self { store, entries }
    }

    /// Returns a clone whose reads wait at least `timeout` for each response.
    pub(crate) fn with_min_attempt_timeout(&self, timeout: Duration) -> Self {
        Self {
            store: self.store.with_min_attempt_timeout(timeout),
            entries: self.entries.clone(),
        }
    }

    /// `version` must be held by an open transaction or by some node's lease.
    pub async fn load_manifest(
        &self,
        table: &str,
        version: &VersionRecord,
    ) -> Result<Arc<Manifest>> {
        let stored = self.load_stored(table, version).await?;
        Ok(stored.manifest.clone())
    }

    /// Returns the manifest of `version` if it is cached.
    pub fn find_manifest(&self, table: &str, version: &VersionRecord) -> Option<Arc<Manifest>> {
        Some(self.find_stored(table, version.manifest)?.manifest.clone())
    }

    /// Returns the id of the newest cached manifest of `table`, which is the best base of a delta.
    pub fn find_latest_id(&self, table: &str) -> Option<ObjectId> {
        let entries = self.entries.lock();
        let cached = entries.iter().filter(|(name, _)| **name == *table);
        let (_, latest) = cached.max_by_key(|(_, stored)| stored.manifest.version)?;
        Some(latest.id)
    }

    /// Returns the difference of `version` to `base`, or all of it if `base` is not cached. Returns
    /// `None` if `version` is not cached.
    pub fn export_manifest(
        &self,
        table: &str,
        version: &VersionRecord,
        base: Option<ObjectId>,
    ) -> Option<ManifestDelta> {
        let base = base.and_then(|id| self.find_stored(table, id));
        Some(
            self.find_stored(table, version.manifest)?
                .compute_delta(base.as_deref()),
        )
    }

    /// Caches the manifest that `delta` describes. Returns `None` if its base is not cached.
    pub fn import_manifest(&self, table: &str, delta: &ManifestDelta) -> Option<Arc<Manifest>> {
        if let Some(stored) = self.find_stored(table, delta.manifest_id()) {
            return Some(stored.manifest.clone());
        }
        let base = delta.base.and_then(|id| self.find_stored(table, id));
        let stored = Arc::new(StoredManifest::apply_delta(delta, base.as_deref())?);
        self.insert(table, stored.clone());
        Some(stored.manifest.clone())
    }

    pub(crate) async fn load_stored(
        &self,
        table: &str,
        version: &VersionRecord,
    ) -> Result<Arc<StoredManifest>> {
        let id = version.manifest;
        let cached = self.find_closest(table, id);
        if let Some(stored) = cached.as_ref().filter(|stored| stored.id == id) {
            return Ok(stored.clone());
        }
        let metadata = MetadataStore::new(self.store.clone(), table);
        let stored =
            Arc::new(StoredManifest::load(&metadata, id, version.id, cached.as_deref()).await?);
        self.insert(table, stored.clone());
        Ok(stored)
    }

    pub(crate) fn insert(&self, table: &str, stored: Arc<StoredManifest>) {
        let mut entries = self.entries.lock();
        entries.retain(|(_, other)| other.id != stored.id);
        // Evicting a manifest that is in use, such as the latest one of an idle table, frees nothing.
        let mut unused_count = 0;
        entries.retain(|(_, other)| {
            let is_in_use = Arc::strong_count(other) > 1;
            unused_count += usize::from(!is_in_use);
            is_in_use || unused_count < CACHE_CAPACITY
        });
        entries.push_front((table.into(), stored));
    }

    pub(crate) fn find_stored(&self, table: &str, id: ObjectId) -> Option<Arc<StoredManifest>> {
        self.find_closest(table, id)
            .filter(|stored| stored.id == id)
    }

    /// Returns the manifest `id` if it is cached, and otherwise the last used one of `table`.
    fn find_closest(&self, table: &str, id: ObjectId) -> Option<Arc<StoredManifest>> {
        let mut entries = self.entries.lock();
        let is_match =
            |(name, stored): &(Arc<str>, Arc<StoredManifest>)| stored.id == id && **name == *table;
        if let Some(index) = entries.iter().position(is_match) {
            let entry = entries.remove(index)?;
            entries.push_front(entry);
        }
        let (_, stored) = entries.iter().find(|(name, _)| **name == *table)?;
        Some(stored.clone())
    }
}
