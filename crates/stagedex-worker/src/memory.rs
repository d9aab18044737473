//! Keeps the resident size of the process under `--memory-limit`.
//!
//! Attempts reserve the memory that they may use. The allocator keeps what they free, because
//! reusing a page is far cheaper than faulting in a new one, but only while the resident size plus
//! all reservations fits the limit. See `journal/worker-memory.md`.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use mimalloc::sys;
use parking_lot::Mutex;
use stagedex_core::{Error, Result};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

pub(crate) const MIB: u64 = 1 << 20;

/// The memory of the process without tasks: code, runtime, connections and their buffers.
const BASE_MEMORY_BYTES: u64 = 64 * MIB;

/// The caches of footers and of checksums each hold up to this fraction of the memory limit.
pub(crate) const CACHE_DIVISOR: u64 = 32;

/// The shortest time between two reads of the resident size by running attempts.
const CHECK_INTERVAL: Duration = Duration::from_millis(5);

/// What an attempt may free between two checks, as its buffers double for one huge row.
const MAX_UNCHECKED_FREE_BYTES: u64 = 512 * MIB;

/// Unused memory is kept at least this long while the limit leaves room for it.
const RETENTION_TIME: Duration = Duration::from_secs(10);

/// The memory that all attempts of a worker share.
pub(crate) struct MemoryBudget {
    limit_bytes: u64,
    capacity_mib: u32,
    /// The leader admits by memory too, but it does not know the attempts of earlier connections.
    free_mib: Arc<Semaphore>,
    reservation_count: AtomicU64,
    last_check: Mutex<Instant>,
}

impl MemoryBudget {
    pub fn new(limit_bytes: u64) -> Arc<Self> {
        // By default, blocks of 32 MiB and more return to the kernel as soon as they are freed.
        mimalloc::option_set(sys::mi_option_arena_purge_immediate_size, i32::MAX.into());
        mimalloc::option_set(sys::mi_option_remap_threshold, 0);
        // The last fifth is for the caches and for partly used pages.
        let capacity_mib = (limit_bytes - BASE_MEMORY_BYTES) / 5 * 4 / MIB;
        let capacity_mib = capacity_mib.try_into().unwrap_or(u32::MAX);
        Arc::new(Self {
            limit_bytes,
            capacity_mib,
            free_mib: Arc::new(Semaphore::new(capacity_mib as usize)),
            reservation_count: AtomicU64::new(0),
            last_check: Mutex::new(Instant::now()),
        })
    }

    /// Returns the upper limit on the sum of all reservations.
    pub fn get_capacity_bytes(&self) -> u64 {
        u64::from(self.capacity_mib) * MIB
    }

    /// Returns what an attempt may use if it runs alone, and only the cache of checksums is kept.
    pub fn get_exclusive_bytes(&self) -> u64 {
        self.get_allocatable_bytes() - self.limit_bytes / CACHE_DIVISOR
    }

    /// Returns what the attempts and the caches may allocate together.
    pub fn get_allocatable_bytes(&self) -> u64 {
        self.limit_bytes - BASE_MEMORY_BYTES
    }

    /// Waits until `bytes` are free. More than the capacity reserves all of it.
    pub async fn reserve_memory(self: &Arc<Self>, bytes: u64) -> Result<Reservation> {
        let permit = self.free_mib.clone();
        let permit = permit.acquire_many_owned(self.convert_to_mib(bytes)).await;
        self.reservation_count.fetch_add(1, Ordering::Relaxed);
        self.update_retention();
        Ok(Reservation {
            budget: self.clone(),
            permit: permit.map_err(Error::internal)?,
        })
    }

    /// Returns `None` unless `bytes` are free.
    pub fn try_reserve_memory(self: &Arc<Self>, bytes: u64) -> Option<Reservation> {
        let free_mib = self.free_mib.clone();
        let permit = free_mib
            .try_acquire_many_owned(self.convert_to_mib(bytes))
            .ok()?;
        let budget = self.clone();
        Some(Reservation { budget, permit })
    }

    /// Applies the limit to the memory that was freed since the last check.
    pub fn check_resident_size(&self) {
        let last_check = self.last_check.try_lock();
        if last_check.is_some_and(|time| time.elapsed() >= CHECK_INTERVAL) {
            self.update_retention();
        }
    }

    /// Returns unused memory to the kernel if no attempt starts for a while. The allocator itself
    /// does so only when it is called.
    pub async fn release_when_idle(self: Arc<Self>) {
        let reservation_count = self.reservation_count.load(Ordering::Relaxed);
        tokio::time::sleep(RETENTION_TIME).await;
        if self.reservation_count.load(Ordering::Relaxed) == reservation_count {
            tokio::task::spawn_blocking(|| mimalloc::collect(true));
        }
    }

    fn convert_to_mib(&self, bytes: u64) -> u32 {
        bytes.div_ceil(MIB).min(self.capacity_mib.into()) as u32
    }

    fn update_retention(&self) {
        let mut last_check = self.last_check.lock();
        let free_bytes = self.free_mib.available_permits() as u64 * MIB;
        let reserved_bytes = self.get_capacity_bytes() - free_bytes;
        // In the worst case, no reserved byte is resident yet, and none reuses a freed page.
        let growth_bytes = reserved_bytes + reserved_bytes.min(MAX_UNCHECKED_FREE_BYTES);
        limit_retained_memory(
            self.limit_bytes
                .saturating_sub(growth_bytes + BASE_MEMORY_BYTES),
            RETENTION_TIME,
        );
        *last_check = Instant::now();
    }
}

/// Makes the allocator keep freed memory for `retention_time` if the process is within
/// `max_resident_bytes`, and otherwise return it to the kernel at once, until the next call. In the
/// second case it returns the resident size that remains.
pub fn limit_retained_memory(max_resident_bytes: u64, retention_time: Duration) -> Option<u64> {
    let has_room = read_resident_sizes().is_some_and(|[bytes, _]| bytes <= max_resident_bytes);
    let delay = if has_room {
        retention_time.as_millis()
    } else {
        0
    };
    mimalloc::option_set(sys::mi_option_purge_delay, delay as _);
    if has_room {
        return None;
    }
    mimalloc::collect(true);
    read_resident_sizes().map(|[bytes, _]| bytes)
}

/// Returns the resident size without mapped files, or `None` without `/proc`. If that exceeds
/// `max_bytes`, it first returns freed memory to the kernel.
pub fn measure_allocated_bytes(max_bytes: u64) -> Option<u64> {
    let read_bytes = || read_resident_sizes().map(|[all, mapped]| all.saturating_sub(mapped));
    read_bytes()
        .filter(|&bytes| bytes <= max_bytes)
        .or_else(|| {
            mimalloc::collect(true);
            read_bytes()
        })
}

/// Returns the resident size, and its part in mapped files; or `None` without `/proc`.
fn read_resident_sizes() -> Option<[u64; 2]> {
    let sizes = std::fs::read_to_string("/proc/self/statm").ok()?;
    let mut page_counts = sizes.split(' ').skip(1).map(str::parse::<u64>);
    let page_counts = [page_counts.next()?.ok()?, page_counts.next()?.ok()?];
    Some(page_counts.map(|count| count * rustix::param::page_size() as u64))
}

/// One attempt's share of a [`MemoryBudget`].
pub(crate) struct Reservation {
    budget: Arc<MemoryBudget>,
    permit: OwnedSemaphorePermit,
}

impl Reservation {
    pub fn budget(&self) -> &MemoryBudget {
        &self.budget
    }

    /// Grows to `bytes` if they are free. Waiting for them could deadlock with another attempt.
    pub fn try_grow(&mut self, bytes: u64) -> bool {
        let held_mib = self.permit.num_permits() as u32;
        let missing_mib = self.budget.convert_to_mib(bytes).saturating_sub(held_mib);
        if missing_mib == 0 {
            return true;
        }
        let free_mib = self.budget.free_mib.clone();
        let Ok(permit) = free_mib.try_acquire_many_owned(missing_mib) else {
            return false;
        };
        self.permit.merge(permit);
        self.budget.update_retention();
        true
    }
}
