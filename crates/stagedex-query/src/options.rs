//! The configuration of a query node.

use std::sync::Arc;

use stagedex_cache::CacheOptions;
use stagedex_core::memory::MemoryPool;
use stagedex_storage::Store;
use stagedex_tier::{Capacity, TierOptions, Transport};

#[derive(Clone)]
pub struct QueryEngineOptions {
    /// The number of cheap queries that compute at once; at least 1.
    pub thread_count: usize,
    pub cache: CacheOptions,
    /// The same store with other connections, for the cache's reads, which have a low priority.
    pub file_store: Option<Store>,
    /// It evicts unpinned content of the cache before it refuses a query or a load.
    pub memory: MemoryPool,
    /// Nodes with the same directory in the store form one tier.
    pub tier_directory: String,
    /// The URL at which other processes reach this node.
    pub advertised_url: String,
    /// See [`TierOptions::has_loopback_url`].
    pub has_loopback_url: bool,
    /// See [`TierOptions::zone`].
    pub zone: Option<Arc<str>>,
    pub transport: Arc<dyn Transport>,
}

impl QueryEngineOptions {
    /// Shards get most of the cache. The rest of its memory serves reads of what is not loaded, and
    /// the rest of its disk holds checksums.
    pub(crate) fn to_tier_options(&self) -> TierOptions {
        let disk_bytes = self.cache.disk.as_ref().map_or(0, |(_, bytes)| *bytes);
        TierOptions {
            directory: self.tier_directory.clone(),
            url: self.advertised_url.clone(),
            has_loopback_url: self.has_loopback_url,
            zone: self.zone.clone(),
            transport: self.transport.clone(),
            capacity: Capacity {
                memory_bytes: self.cache.memory_bytes / 16 * 15,
                disk_bytes: disk_bytes / 64 * 63,
                thread_count: self.thread_count,
            },
            memory: self.memory.clone(),
        }
    }
}
