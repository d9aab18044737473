//! The memory and the threads that a process's writes share.

use std::path::PathBuf;
use std::sync::Arc;

use stagedex_core::memory::MemoryPool;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, SemaphorePermit};

use crate::key_budget::KeyMemory;
use crate::slots::{SMALL_INPUT_BYTES, Slots};

/// The default decoded size of a fragment.
pub const FRAGMENT_BYTES: u64 = 120 << 20;
/// The memory of one unit of parallelism, in multiples of `fragment_bytes`.
const FRAGMENT_COPY_COUNT: u64 = 6;
/// Above the size below which a rebuild merges fragments.
const MIN_FRAGMENT_BYTES: u64 = 36 << 20;
/// A request takes this much for its keys, its filter or its scan without waiting for larger ones.
pub(crate) const MAX_UNRESERVED_BYTES: u64 = 1 << 20;
/// Each search occupies one of Tokio's 512 blocking threads, which also resolve the store's name.
const MAX_SEARCH_COUNT: usize = 128;

#[derive(Clone, Debug)]
pub struct WriterOptions {
    /// A fragment ends with the batch that brings its decoded size to this.
    pub fragment_bytes: u64,
    /// The number of large inputs, or parts of one, that are encoded at once; at least 1. Each
    /// takes up to three times `fragment_bytes` of memory, and as much again to build its segments.
    pub parallelism: usize,
    /// The memory of inputs of up to 8 MiB: half for their bodies, and half for their files.
    pub small_write_bytes: u64,
    /// Where bodies of over 8 MiB, and those without memory, are kept until they are encoded.
    pub spool_directory: PathBuf,
    /// The upper limit on the memory for the keys of one upsert or update. An integer key takes 40 bytes.
    pub max_upsert_key_bytes: u64,
    /// The memory for the models of vector indexes. A larger model is cached alone.
    pub model_cache_bytes: u64,
    /// The pool in which the steps of writes are jobs.
    pub memory: MemoryPool,
}

impl Default for WriterOptions {
    fn default() -> Self {
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        Self {
            fragment_bytes: FRAGMENT_BYTES,
            parallelism: core_count.clamp(2, 8),
            small_write_bytes: 1 << 30,
            spool_directory: std::env::temp_dir(),
            max_upsert_key_bytes: 1 << 30,
            // Two models of 65,536 centroids with 768 dimensions.
            model_cache_bytes: 512 << 20,
            memory: MemoryPool::default(),
        }
    }
}

impl WriterOptions {
    /// Returns options whose writes take about `memory_bytes` of `memory`. Fragments shrink before
    /// parallelism does.
    pub fn for_memory(memory: &MemoryPool, memory_bytes: u64) -> Self {
        let (defaults, small_write_bytes) = (Self::default(), memory_bytes / 8);
        let total_bytes = (memory_bytes - small_write_bytes) / FRAGMENT_COPY_COUNT;
        let parallelism =
            ((total_bytes / MIN_FRAGMENT_BYTES) as usize).clamp(1, defaults.parallelism);
        let fragment_bytes = (total_bytes / parallelism as u64).clamp(1, FRAGMENT_BYTES);
        Self {
            small_write_bytes,
            fragment_bytes,
            parallelism,
            max_upsert_key_bytes: defaults.max_upsert_key_bytes.min(memory_bytes),
            model_cache_bytes: defaults.model_cache_bytes.min(memory_bytes / 4),
            memory: memory.clone(),
            ..defaults
        }
    }
}

pub(crate) struct WriteLimits {
    pub options: WriterOptions,
    /// These have one permit for each byte.
    pub body_memory: Arc<Semaphore>,
    small_file_memory: Semaphore,
    pub decoder_slots: Slots,
    pub upload_slots: Slots,
    pub segment_slots: Slots,
    pub key_memory: KeyMemory,
    /// A delete reserves its filter before its scan.
    pub filter_memory: SearchMemory,
    pub scan_memory: SearchMemory,
    pub search_threads: Arc<Semaphore>,
}

impl WriteLimits {
    pub fn new(options: WriterOptions) -> Self {
        assert!(
            options.parallelism > 0 && options.fragment_bytes > 0,
            "invalid {options:?}"
        );
        Self {
            body_memory: Semaphore::new(options.small_write_bytes as usize / 2).into(),
            small_file_memory: Semaphore::new(options.small_write_bytes as usize / 2),
            decoder_slots: Slots::new(options.parallelism),
            upload_slots: Slots::new(options.parallelism),
            segment_slots: Slots::new(options.parallelism),
            key_memory: KeyMemory::new(options.max_upsert_key_bytes, &options.memory),
            filter_memory: SearchMemory::new(&options),
            scan_memory: SearchMemory::new(&options),
            search_threads: Semaphore::new(MAX_SEARCH_COUNT).into(),
            options,
        }
    }

    /// Waits for the memory of a small input's fragment and segments, each about as large as the input.
    pub async fn reserve_small_files(&self, input_bytes: u64) -> Option<SemaphorePermit<'_>> {
        if input_bytes > SMALL_INPUT_BYTES {
            return None;
        }
        let size_bytes = (2 * input_bytes).min(self.options.small_write_bytes / 2);
        self.small_file_memory
            .acquire_many(size_bytes as u32)
            .await
            .ok()
    }
}

/// A budget of a third of the memory of large inputs.
pub(crate) struct SearchMemory {
    /// One permit for each byte.
    permits: Arc<Semaphore>,
    /// Half of them, so that one slow request does not stop all others.
    max_permit_count: u32,
}

impl SearchMemory {
    fn new(options: &WriterOptions) -> Self {
        let bytes = options
            .fragment_bytes
            .saturating_mul(options.parallelism as u64);
        let max_permit_count = bytes.try_into().unwrap_or(u32::MAX);
        Self {
            permits: Semaphore::new(2 * max_permit_count as usize).into(),
            max_permit_count,
        }
    }

    pub async fn reserve_bytes(&self, size_bytes: u64) -> Option<OwnedSemaphorePermit> {
        if size_bytes <= MAX_UNRESERVED_BYTES {
            return None;
        }
        let permit_count = size_bytes.min(self.max_permit_count.into()) as u32;
        self.permits
            .clone()
            .acquire_many_owned(permit_count)
            .await
            .ok()
    }
}
