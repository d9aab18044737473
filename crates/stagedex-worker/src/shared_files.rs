//! The files that most tasks of a build read whole. A worker reads each once, from its stripes.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use moka::sync::Cache;
use stagedex_core::{FileRef, Result};
use stagedex_storage::{EncodedFile, Store};
use stagedex_table::TableLayout;
use tokio::runtime::Handle;

/// The model of a vector segment, its calibration queries, and what its partition tasks measure for them.
const SHARED_FILE_SUFFIXES: [&str; 3] = ["-model", "-held-out", "-survey-plan"];
/// The files of earlier builds are freed after this long.
const IDLE_TIMEOUT: Duration = Duration::from_mins(10);

pub(crate) fn is_shared_file(path: &str) -> bool {
    (SHARED_FILE_SUFFIXES.iter()).any(|suffix| path.ends_with(suffix))
}

pub(crate) struct SharedFiles {
    store: Store,
    contents: Cache<Arc<str>, Bytes>,
}

impl SharedFiles {
    pub fn new(store: Store, capacity_bytes: u64) -> Self {
        let get_weight =
            |_: &Arc<str>, content: &Bytes| content.len().try_into().unwrap_or(u32::MAX);
        let contents = Cache::builder()
            .max_capacity(capacity_bytes)
            .weigher(get_weight)
            .time_to_idle(IDLE_TIMEOUT)
            .eviction_policy(moka::policy::EvictionPolicy::lru())
            .build();
        Self { store, contents }
    }

    /// Cleanup retains a stripe as long as its file, for the workers that index later appends.
    fn get_stripe_path(&self, layout: &TableLayout, path: &str, index: u64) -> String {
        let create_path = |variant: &str| layout.get_stripe_path(path, variant, index);
        self.store.choose_path(path, index, create_path)
    }

    pub fn get_cached_file(&self, file: &FileRef) -> Option<Bytes> {
        self.contents.get(&file.path)
    }

    pub fn clear_cache(&self) {
        self.contents.invalidate_all();
        self.contents.run_pending_tasks();
    }

    /// Blocks until `file` is read. Other attempts wait for the same read, so it is not cancellable.
    pub fn read_file(
        &self,
        runtime: &Handle,
        layout: &TableLayout,
        file: &FileRef,
    ) -> Result<Bytes> {
        let get_path = |index| self.get_stripe_path(layout, &file.path, index);
        let read = || runtime.block_on(self.store.read_striped_file(file, get_path));
        let content = self.contents.try_get_with(file.path.clone(), read);
        content.map_err(Arc::unwrap_or_clone)
    }

    pub async fn upload_file(&self, layout: &TableLayout, encoded: EncodedFile) -> Result<FileRef> {
        let path = encoded.file.path.clone();
        let get_path = |index| self.get_stripe_path(layout, &path, index);
        self.store.upload_striped_file(encoded, get_path).await
    }
}
