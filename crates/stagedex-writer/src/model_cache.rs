//! The trained models with which a process encodes new rows.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use moka::policy::EvictionPolicy;
use moka::sync::Cache;
use stagedex_core::memory::run_uncharged;
use stagedex_core::{FileRef, FileSource, RangeRequest, Result};

const IDLE_TIMEOUT: Duration = Duration::from_hours(1);

#[derive(Clone)]
pub(crate) struct ModelCache(Cache<FileRef, Bytes>);

impl ModelCache {
    pub fn new(capacity_bytes: u64) -> Self {
        let builder = Cache::builder()
            .eviction_policy(EvictionPolicy::lru())
            .time_to_idle(IDLE_TIMEOUT);
        // Every append would read a model again if it were too heavy to be cached.
        let get_weight = move |file: &FileRef, _: &Bytes| {
            file.size_bytes
                .min(capacity_bytes)
                .try_into()
                .unwrap_or(u32::MAX)
        };
        Self(
            builder
                .weigher(get_weight)
                .max_capacity(capacity_bytes)
                .build(),
        )
    }
}

/// Reads `model_file` through `cache`, once for all concurrent writes, and other files from `store`.
pub(crate) struct ModelSource<'a> {
    pub cache: &'a ModelCache,
    pub model_file: Option<&'a FileRef>,
    pub store: &'a dyn FileSource,
}

impl FileSource for ModelSource<'_> {
    fn read_ranges(&self, requests: &[RangeRequest<'_>]) -> Result<Vec<Bytes>> {
        match requests {
            [(file, range)] if Some(*file) == self.model_file => {
                file.check_range(range)?;
                // The refusal of one job must not fail the others that wait for this read.
                let content = self
                    .cache
                    .0
                    .try_get_with_by_ref(*file, || run_uncharged(|| self.store.read_file(file)));
                // The cache would otherwise evict only after several more insertions.
                self.cache.0.run_pending_tasks();
                let content = content.map_err(Arc::unwrap_or_clone)?;
                Ok(vec![
                    content.slice(range.start as usize..range.end as usize),
                ])
            }
            _ => self.store.read_ranges(requests),
        }
    }
}
