//! The cache and its pins.

use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use stagedex_core::{Cancellation, FileRef, FileSource, Result, copy_aligned};

use crate::disk::{Disk, PendingOperations};
use crate::extents::{ExtentMap, LoadedContent, MAX_REQUEST_BYTES};
use crate::job_slot::JobSlot;
use crate::memory::{Evictable, Memory};
use crate::objects::{CreateObject, ObjectMap};
use crate::reader::{CacheReader, StoreAccess};
use crate::shared::{Medium, Shared, align_range};

#[derive(Clone, Debug)]
pub struct CacheOptions {
    /// Unpinned content is evicted to stay within this. The caller must keep its pins below it.
    pub memory_bytes: u64,
    /// The directory and the capacity in bytes of [`Medium::Disk`].
    pub disk: Option<(PathBuf, u64)>,
}

/// Sizes and cumulative counters.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct CacheStatistics {
    pub memory_bytes: u64,
    pub disk_bytes: u64,
    pub disk_read_bytes: u64,
    pub store_read_bytes: u64,
    pub damaged_disk_read_count: u64,
}

/// Clones share all content.
#[derive(Clone)]
pub struct Cache(Arc<Shared>, Option<Arc<dyn JobSlot>>);

/// Keeps content in the cache. After it is dropped, content in memory stays until it is evicted.
#[must_use]
pub struct Pin {
    cache: Arc<Shared>,
    entries: Vec<Arc<dyn Evictable>>,
    /// Whether the content stays after the pin is dropped.
    is_retained: bool,
}

impl Pin {
    pub fn count_memory_bytes(&self) -> u64 {
        self.entries.iter().map(|entry| entry.size_bytes()).sum()
    }
}

impl Drop for Pin {
    fn drop(&mut self) {
        if self.is_retained {
            for entry in self.entries.drain(..) {
                self.cache.memory.retain_entry(entry);
            }
        }
    }
}

impl Cache {
    /// Adopts what an earlier process left in the directory of `options.disk`.
    pub fn open(store: Arc<dyn FileSource>, options: CacheOptions) -> Result<Self> {
        let open_disk = |(directory, capacity_bytes)| Disk::open(directory, capacity_bytes);
        let shared = Shared {
            store,
            disk: options.disk.map(open_disk).transpose()?.map(Arc::new),
            memory: Memory::new(options.memory_bytes),
            extents: ExtentMap::default(),
            objects: ObjectMap::default(),
            load_step_bytes: AtomicU64::new(MAX_REQUEST_BYTES),
            disk_read_bytes: AtomicU64::new(0),
            store_read_bytes: AtomicU64::new(0),
            damaged_disk_read_count: AtomicU64::new(0),
            disk_waits: PendingOperations::default(),
            store_waits: PendingOperations::default(),
        };
        Ok(Self(Arc::new(shared), None))
    }

    /// Returns a handle whose readers report their waits to `slot`.
    #[must_use]
    pub fn with_job_slot(&self, slot: Arc<dyn JobSlot>) -> Self {
        Self(self.0.clone(), Some(slot))
    }

    pub fn create_reader<'a>(
        &'a self,
        access: StoreAccess,
        cancellation: &'a Cancellation,
    ) -> CacheReader<'a> {
        CacheReader::new(&self.0, access, cancellation, self.1.as_deref())
    }

    /// Loads `ranges` of `file`. A later read needs no store if it lies within one of them.
    pub fn pin_ranges(
        &self,
        file: &FileRef,
        ranges: &[Range<u64>],
        medium: Medium,
        cancellation: &Cancellation,
    ) -> Result<Pin> {
        let mut pin = self.create_pin(medium);
        for range in ranges {
            file.check_range(range)?;
            let range = align_range(range);
            let is_suitable =
                |content: &_| matches!(content, LoadedContent::Disk(_)) == (medium == Medium::Disk);
            let extent = self.0.extents.get_pinned(file, range.clone(), is_suitable);
            let load = || self.0.load_extent(&(file, range), medium, cancellation);
            self.0.fill_entry_once(&extent.entry, cancellation, load)?;
            pin.entries.push(extent.entry);
        }
        Ok(pin)
    }

    /// Serves reads and loads of `file` from its verified `content` until the pin is dropped. Returns
    /// `None` if pins leave no room for it.
    pub fn pin_content(&self, file: &FileRef, content: Bytes) -> Option<Pin> {
        let (length, memory) = (file.content_length, &self.0.memory);
        drop(memory.reserve_bytes(length));
        if !memory.has_room(length) {
            return None;
        }
        let is_in_memory = |content: &_| matches!(content, LoadedContent::Memory(_));
        let extent = self.0.extents.get_pinned(file, 0..length, is_in_memory);
        if let Some(_guard) = extent.entry.try_start_creation() {
            let content = LoadedContent::Memory(copy_aligned(&[content]));
            memory.fill_entry(&extent.entry, content, length);
        }
        Some(Pin {
            cache: self.0.clone(),
            entries: vec![extent.entry],
            is_retained: false,
        })
    }

    /// Evicts `size_bytes` of unpinned content, or all that there is.
    pub fn evict_bytes(&self, size_bytes: u64) {
        let memory = &self.0.memory;
        memory.shrink_to(memory.get_used_bytes().saturating_sub(size_bytes));
    }

    /// Returns the ages of the oldest pending read and of the oldest pending write of the disk.
    pub fn measure_disk_delays(&self) -> [Duration; 2] {
        let measure = |disk: &Disk| [&disk.reads, &disk.writes].map(|it| it.measure_age(0));
        self.0.disk.as_deref().map(measure).unwrap_or_default()
    }

    /// Creates the object of `key`, unless it is cached.
    pub fn pin_object(
        &self,
        key: u128,
        cancellation: &Cancellation,
        create: &mut CreateObject<'_>,
    ) -> Result<Pin> {
        let mut pin = self.create_pin(Medium::Memory);
        let reader = self.create_reader(StoreAccess::Uncached, cancellation);
        let entry = reader.create_object(key, create)?;
        pin.entries.push(entry);
        Ok(pin)
    }

    /// Sets what each running and later load requests at once. `step_bytes` is a power of two.
    pub fn limit_load_steps(&self, step_bytes: u64) {
        self.0.load_step_bytes.store(step_bytes, Relaxed);
    }

    /// Frees the unpinned content that was not used since the last call.
    pub fn evict_idle_content(&self) {
        self.0.memory.evict_idle_entries();
        self.0.remove_evicted_entries();
        if let Some(disk) = &self.0.disk {
            disk.remove_idle_files();
        }
    }

    pub fn get_statistics(&self) -> CacheStatistics {
        CacheStatistics {
            memory_bytes: self.0.memory.get_used_bytes(),
            disk_bytes: self.0.disk.as_deref().map_or(0, Disk::get_used_bytes),
            disk_read_bytes: self.0.disk_read_bytes.load(Relaxed),
            store_read_bytes: self.0.store_read_bytes.load(Relaxed),
            damaged_disk_read_count: self.0.damaged_disk_read_count.load(Relaxed),
        }
    }

    fn create_pin(&self, medium: Medium) -> Pin {
        Pin {
            cache: self.0.clone(),
            entries: Vec::new(),
            is_retained: medium == Medium::Memory,
        }
    }
}
