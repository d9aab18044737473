//! The cache of immutable files and of the objects that are opened from them.
//!
//! Files and objects share one memory budget. Content enters only through checksummed reads, and
//! names are immutable, so nothing is ever invalidated.

mod disk;
mod files;
mod lru;
mod objects;
mod replicas;
mod sparse_file;
#[cfg(test)]
mod tests;

use std::collections::HashSet;
use std::hash::Hash;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use stagedex_core::{FileRef, FileSource, Result};
use xxhash_rust::xxh3::{Xxh3, xxh3_128_with_seed};

pub(crate) use files::{Admission, PREFETCH_STEP_BYTES, WaitForStep};
pub(crate) use lru::{CacheKey, Redundancy};

use disk::DiskCache;
use lru::{Evictable, LruMap};
use objects::ObjectSlot;
use sparse_file::{BLOCK_BYTES, SparseFile};

/// What an entry costs before it has content: a partly used page, and bookkeeping.
const ENTRY_OVERHEAD_BYTES: u64 = 4096;

enum CacheValue {
    File(SparseFile),
    Object(ObjectSlot),
}

impl Evictable for CacheValue {
    fn is_in_use(&self) -> bool {
        matches!(self, Self::Object(slot) if slot.is_in_use())
    }

    /// A page of rows costs one small read to restore, and an index file stalls every query.
    fn has_priority(&self) -> bool {
        match self {
            Self::File(file) => file.is_prefetched.load(Relaxed),
            Self::Object(_) => true,
        }
    }
}

pub(crate) struct Cache {
    memory: LruMap<CacheValue>,
    disk: Option<Arc<DiskCache>>,
    store: Arc<dyn FileSource>,
    disk_read_bytes: AtomicU64,
    store_read_bytes: AtomicU64,
}

/// Sizes and cumulative counters of a node's cache.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct CacheStatistics {
    pub memory_bytes: u64,
    pub disk_bytes: u64,
    pub disk_read_bytes: u64,
    pub store_read_bytes: u64,
    pub damaged_disk_read_count: u64,
}

impl Cache {
    /// `disk` is the directory and the capacity in bytes of the disk tier.
    pub fn new(
        store: Arc<dyn FileSource>,
        memory_bytes: u64,
        disk: Option<(&Path, u64)>,
    ) -> Result<Self> {
        let disk = disk.map(|(directory, bytes)| DiskCache::open(directory, bytes));
        Ok(Self {
            memory: LruMap::new(memory_bytes, Box::new(|_| ())),
            disk: disk.transpose()?.map(Arc::new),
            store,
            disk_read_bytes: AtomicU64::new(0),
            store_read_bytes: AtomicU64::new(0),
        })
    }

    pub fn memory_capacity_bytes(&self) -> u64 {
        self.memory.capacity_bytes()
    }

    /// Whether any part of `file` is in memory. It does not count as a use.
    pub fn has_file(&self, file: &FileRef) -> bool {
        self.memory.contains_key(get_file_key(file))
    }

    /// Returns the memory of entries that were not used for `min_idle_time` to the system, except
    /// that of `kept_files` and of their opened objects.
    pub fn evict_idle<'a>(
        &self,
        min_idle_time: Duration,
        kept_files: impl IntoIterator<Item = &'a FileRef>,
    ) {
        let kept_keys: HashSet<_> = kept_files.into_iter().map(get_file_key).collect();
        self.memory.evict_idle(min_idle_time, &kept_keys);
    }

    pub fn get_statistics(&self) -> CacheStatistics {
        let disk = self.disk.as_deref();
        CacheStatistics {
            memory_bytes: self.memory.get_total_bytes(),
            disk_bytes: disk.map_or(0, DiskCache::get_total_bytes),
            disk_read_bytes: self.disk_read_bytes.load(Relaxed),
            store_read_bytes: self.store_read_bytes.load(Relaxed),
            damaged_disk_read_count: disk.map_or(0, |disk| disk.damaged_read_count.load(Relaxed)),
        }
    }
}

/// The key depends on the block size, so a disk cache with other blocks is evicted, not misread.
fn get_file_key(file: &FileRef) -> CacheKey {
    xxh3_128_with_seed(file.path.as_bytes(), file.checksum ^ BLOCK_BYTES)
}

/// Returns the key of the object that `name` identifies for good.
pub(crate) fn compute_object_key(name: impl Hash) -> CacheKey {
    let mut hasher = Xxh3::new();
    name.hash(&mut hasher);
    hasher.digest128()
}
