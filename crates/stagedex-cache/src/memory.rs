//! The capacity of the cache, and second-chance eviction of the entries that nothing pins.
//!
//! An entry lives as long as a pin, the eviction queue or a running read refers to it, and is
//! charged for exactly that long. The maps that find entries hold only weak references.

use std::collections::VecDeque;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use stagedex_core::{Cancellation, Result, memory};

/// The bookkeeping of one entry.
const ENTRY_OVERHEAD_BYTES: u64 = 256;
const CANCELLATION_CHECK_INTERVAL: Duration = Duration::from_millis(20);

pub(crate) struct Charge {
    size_bytes: u64,
    used_bytes: Arc<AtomicU64>,
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.used_bytes.fetch_sub(self.size_bytes, Relaxed);
    }
}

#[derive(Default)]
pub(crate) struct Usage {
    is_referenced: AtomicBool,
    is_queued: AtomicBool,
}

/// A value that one thread creates while others wait for it.
pub(crate) struct Entry<T> {
    value: OnceLock<(T, Charge)>,
    /// See [`Memory::retain_uncharged_entry`].
    late_charge: OnceLock<Charge>,
    creation_lock: Mutex<()>,
    usage: Usage,
}

impl<T> Default for Entry<T> {
    fn default() -> Self {
        Self {
            value: OnceLock::new(),
            late_charge: OnceLock::new(),
            creation_lock: Mutex::default(),
            usage: Usage::default(),
        }
    }
}

impl<T> Drop for Entry<T> {
    /// The job on this thread is about to free the value, which it has not allocated.
    fn drop(&mut self) {
        if self.value.get().is_some() {
            memory::adopt_bytes(self.count_charged_bytes());
        }
    }
}

impl<T> Entry<T> {
    pub fn find_value(&self) -> Option<&T> {
        let (value, _) = self.value.get()?;
        // An unconditional store would move a hot entry's cache line between cores.
        if !self.usage.is_referenced.load(Relaxed) {
            self.usage.is_referenced.store(true, Relaxed);
        }
        Some(value)
    }

    /// Whether it was filled with a `size_bytes` of 0, and has not been charged since.
    pub fn is_uncharged(&self) -> bool {
        self.count_charged_bytes() == ENTRY_OVERHEAD_BYTES
    }

    fn count_charged_bytes(&self) -> u64 {
        let first_charge = self.value.get().map(|(_, charge)| charge);
        let charges = first_charge.into_iter().chain(self.late_charge.get());
        charges.map(|charge| charge.size_bytes).sum()
    }

    /// Returns the right to create the value, unless it exists or another thread is creating it.
    pub fn try_start_creation(&self) -> Option<MutexGuard<'_, ()>> {
        let guard = self.creation_lock.try_lock()?;
        self.value.get().is_none().then_some(guard)
    }

    /// Returns once no thread is creating the value. That thread may have failed.
    pub fn wait_for_creation(&self, cancellation: &Cancellation) -> Result<()> {
        let lock = &self.creation_lock;
        while lock.try_lock_for(CANCELLATION_CHECK_INTERVAL).is_none() {
            cancellation.check()?;
        }
        Ok(())
    }
}

/// An [`Entry`] of any type.
pub(crate) trait Evictable: Send + Sync {
    fn usage(&self) -> &Usage;
    fn size_bytes(&self) -> u64;
}

impl<T: Send + Sync> Evictable for Entry<T> {
    fn usage(&self) -> &Usage {
        &self.usage
    }

    fn size_bytes(&self) -> u64 {
        self.count_charged_bytes()
    }
}

pub(crate) struct Memory {
    capacity_bytes: u64,
    used_bytes: Arc<AtomicU64>,
    queue: Mutex<VecDeque<Arc<dyn Evictable>>>,
    eviction_count: AtomicUsize,
}

impl Memory {
    pub fn new(capacity_bytes: u64) -> Self {
        Self {
            capacity_bytes,
            used_bytes: Arc::default(),
            queue: Mutex::default(),
            eviction_count: AtomicUsize::new(0),
        }
    }

    pub fn get_used_bytes(&self) -> u64 {
        self.used_bytes.load(Relaxed)
    }

    pub fn has_room(&self, size_bytes: u64) -> bool {
        self.get_used_bytes() + size_bytes <= self.capacity_bytes
    }

    /// Sets the value of `entry`, whose creation the caller has started.
    pub fn fill_entry<T>(&self, entry: &Entry<T>, value: T, size_bytes: u64) {
        let size_bytes = size_bytes + ENTRY_OVERHEAD_BYTES;
        memory::disown_bytes(size_bytes);
        let charge = self.reserve_bytes(size_bytes);
        entry.value.get_or_init(|| (value, charge));
    }

    /// Evicts entries until `size_bytes` fit, and keeps that room until the result is dropped.
    pub fn reserve_bytes(&self, size_bytes: u64) -> Charge {
        self.used_bytes.fetch_add(size_bytes, Relaxed);
        self.shrink_to(self.capacity_bytes);
        Charge {
            size_bytes,
            used_bytes: self.used_bytes.clone(),
        }
    }

    /// Keeps `entry` until it is evicted.
    pub fn retain_entry(&self, entry: Arc<dyn Evictable>) {
        if !entry.usage().is_queued.swap(true, Relaxed) {
            self.queue.lock().push_back(entry);
            self.shrink_to(self.capacity_bytes);
        }
    }

    /// Charges `size_bytes` for `entry`, whose creator did not keep it, and keeps it until it is evicted.
    pub fn retain_uncharged_entry<T: Send + Sync + 'static>(
        &self,
        entry: &Arc<Entry<T>>,
        size_bytes: u64,
    ) {
        entry
            .late_charge
            .get_or_init(|| self.reserve_bytes(size_bytes));
        self.retain_entry(entry.clone());
    }

    /// Evicts entries until the rest fits in `max_bytes`, or only pinned ones are left.
    pub fn shrink_to(&self, max_bytes: u64) {
        // After one pass, references no longer count. Otherwise hot entries could prevent an end.
        let mut second_chance_count = self.queue.lock().len();
        while self.get_used_bytes() > max_bytes && self.visit_oldest_entry(second_chance_count > 0)
        {
            second_chance_count = second_chance_count.saturating_sub(1);
        }
    }

    /// Evicts the entries that were not used since the last call.
    pub fn evict_idle_entries(&self) {
        let entry_count = self.queue.lock().len();
        for _ in 0..entry_count {
            self.visit_oldest_entry(true);
        }
    }

    /// Whether evicted entries outnumber queued ones since this last returned true. Removing their
    /// weak references then costs constant time for each eviction.
    pub fn is_pruning_due(&self) -> bool {
        let min_count = self.queue.lock().len().max(1 << 16);
        let reset = |count| (count >= min_count).then_some(0);
        let result = self.eviction_count.fetch_update(Relaxed, Relaxed, reset);
        result.is_ok()
    }

    /// Returns false if the queue is empty. The value is freed outside the lock.
    fn visit_oldest_entry(&self, gives_second_chance: bool) -> bool {
        let Some(entry) = self.queue.lock().pop_front() else {
            return false;
        };
        if entry.usage().is_referenced.swap(false, Relaxed) && gives_second_chance {
            self.queue.lock().push_back(entry);
        } else {
            entry.usage().is_queued.store(false, Relaxed);
            self.eviction_count.fetch_add(1, Relaxed);
        }
        true
    }
}
