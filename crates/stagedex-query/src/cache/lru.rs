//! A concurrent map with a byte budget, whose entries may grow after they are inserted.
//!
//! General-purpose caches fix an entry's weight at insertion and forget an evicted entry that is
//! still in use. Here, an entry stays accounted for as long as anyone refers to it.

use std::collections::HashSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU8, AtomicU32, AtomicU64};
use std::time::{Duration, Instant};

use dashmap::DashMap;
use parking_lot::Mutex;

/// Identifies an entry: a 128-bit hash of an immutable name.
pub(crate) type CacheKey = u128;

/// The resolution of access times. A hot entry's cache line is written only once a tick.
const TICK: Duration = Duration::from_millis(20);
/// An eviction pass frees this fraction of the capacity beyond what is needed.
const HEADROOM_DIVISOR: u64 = 32;

/// An entry that was not used for this long is outside the working set.
pub(super) const IDLE_TIME: Duration = Duration::from_secs(10);

/// How long an entry must have been unused to be evicted.
#[derive(Clone, Copy)]
pub(crate) struct EvictionPolicy {
    pub min_idle_time: Duration,
    /// The same for an entry that [has priority](Evictable::has_priority).
    pub min_priority_idle_time: Duration,
    /// Whether an entry with any [`Redundancy`] is evicted however recently it was used.
    pub evicts_replicas: bool,
}

/// Whether another node serves an entry's content if this one evicts it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Redundancy {
    None,
    /// It is evicted before other entries with priority.
    Secondary,
    /// It takes only memory that nothing else needs, so it is evicted before all entries in use.
    Spare,
}

/// Entries are evicted in this order, and within a class in order of last use.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum EvictionClass {
    Idle,
    Spare,
    Ordinary,
    Secondary,
    Priority,
}

impl EvictionPolicy {
    pub const ANY: Self = Self::after(Duration::ZERO);

    pub const fn after(min_idle_time: Duration) -> Self {
        Self {
            min_idle_time,
            min_priority_idle_time: min_idle_time,
            evicts_replicas: false,
        }
    }
}

pub(crate) struct Entry<V> {
    pub value: V,
    /// A [`Redundancy`].
    pub redundancy: AtomicU8,
    /// An entry that only `value` uses, and that is evicted together with this one.
    dependency: Option<CacheKey>,
    size_bytes: AtomicU64,
    last_used_tick: AtomicU32,
    total_bytes: Arc<AtomicU64>,
}

impl<V> Entry<V> {
    pub fn release_bytes(&self, bytes: u64) {
        self.size_bytes.fetch_sub(bytes, Relaxed);
        self.total_bytes.fetch_sub(bytes, Relaxed);
    }

    /// Records the actual size, even beyond the capacity.
    pub fn set_bytes(&self, bytes: u64) {
        let old_bytes = self.size_bytes.swap(bytes, Relaxed);
        self.total_bytes
            .fetch_add(bytes.wrapping_sub(old_bytes), Relaxed);
    }

    fn charge_bytes(&self, bytes: u64) {
        self.size_bytes.fetch_add(bytes, Relaxed);
        self.total_bytes.fetch_add(bytes, Relaxed);
    }
}

impl<V> Drop for Entry<V> {
    fn drop(&mut self) {
        self.total_bytes
            .fetch_sub(*self.size_bytes.get_mut(), Relaxed);
    }
}

/// A value that can be referred to without its [`Entry`].
pub(crate) trait Evictable {
    fn is_in_use(&self) -> bool {
        false
    }

    /// Whether, until it is idle, it is evicted only after all entries without priority.
    fn has_priority(&self) -> bool {
        false
    }
}

impl Evictable for () {}

type EvictionListener = Box<dyn Fn(CacheKey) + Send + Sync>;

pub(crate) struct LruMap<V> {
    entries: DashMap<CacheKey, Arc<Entry<V>>, foldhash::fast::RandomState>,
    capacity_bytes: u64,
    total_bytes: Arc<AtomicU64>,
    /// Serializes reservations, so that concurrent ones cannot exceed the capacity together.
    reservation_lock: Mutex<()>,
    origin: Instant,
    on_eviction: EvictionListener,
}

impl<V: Evictable> LruMap<V> {
    pub fn new(capacity_bytes: u64, on_eviction: EvictionListener) -> Self {
        Self {
            entries: DashMap::default(),
            capacity_bytes,
            total_bytes: Arc::default(),
            reservation_lock: Mutex::default(),
            origin: Instant::now(),
            on_eviction,
        }
    }

    pub fn capacity_bytes(&self) -> u64 {
        self.capacity_bytes
    }

    pub fn get_total_bytes(&self) -> u64 {
        self.total_bytes.load(Relaxed)
    }

    pub fn contains_key(&self, key: CacheKey) -> bool {
        self.entries.contains_key(&key)
    }

    pub fn get(&self, key: CacheKey) -> Option<Arc<Entry<V>>> {
        let entry = self.entries.get(&key)?.clone();
        let tick = self.get_tick();
        if entry.last_used_tick.load(Relaxed) != tick {
            entry.last_used_tick.store(tick, Relaxed);
        }
        Some(entry)
    }

    /// Inserts an entry of size zero, unless `key` has one. Returns the entry of `key`.
    pub fn insert(&self, key: CacheKey, value: V) -> Arc<Entry<V>> {
        self.insert_dependent(key, value, None)
    }

    /// Like [`Self::insert`], for a value that keeps the entry `dependency` in use.
    pub fn insert_dependent(
        &self,
        key: CacheKey,
        value: V,
        dependency: Option<CacheKey>,
    ) -> Arc<Entry<V>> {
        let create_entry = || {
            Arc::new(Entry {
                value,
                redundancy: AtomicU8::new(Redundancy::None as u8),
                dependency,
                size_bytes: AtomicU64::new(0),
                last_used_tick: AtomicU32::new(self.get_tick()),
                total_bytes: self.total_bytes.clone(),
            })
        };
        self.entries.entry(key).or_insert_with(create_entry).clone()
    }

    /// Grows `entry` by `bytes`, and evicts what `policy` allows if necessary.
    /// Returns false if that does not free enough.
    pub fn reserve_bytes(&self, entry: &Entry<V>, bytes: u64, policy: EvictionPolicy) -> bool {
        let _guard = self.reservation_lock.lock();
        let Some(max_bytes) = self.capacity_bytes.checked_sub(bytes) else {
            return false;
        };
        let has_room = self.shrink_to(max_bytes, policy);
        if has_room {
            entry.charge_bytes(bytes);
        }
        has_room
    }

    /// Evicts what `policy` allows until `bytes` are free, and returns whether they are.
    pub fn make_room(&self, bytes: u64, policy: EvictionPolicy) -> bool {
        let _guard = self.reservation_lock.lock();
        let max_bytes = self.capacity_bytes.checked_sub(bytes);
        max_bytes.is_some_and(|max_bytes| self.shrink_to(max_bytes, policy))
    }

    /// Evicts entries until the total is within the capacity, or all others are in use.
    pub fn enforce_capacity(&self) {
        let _guard = self.reservation_lock.lock();
        self.shrink_to(self.capacity_bytes, EvictionPolicy::ANY);
    }

    /// Evicts every entry that is not in use and was not used for `min_idle_time`, except those
    /// of `kept_keys` and their dependents.
    pub fn evict_idle(&self, min_idle_time: Duration, kept_keys: &HashSet<CacheKey>) {
        let now = self.get_tick();
        let idle_entries = self.entries.iter().filter(|entry| {
            TICK * now.saturating_sub(entry.last_used_tick.load(Relaxed)) >= min_idle_time
                && !kept_keys.contains(&entry.dependency.unwrap_or(*entry.key()))
        });
        let idle_keys: Vec<_> = idle_entries.map(|entry| *entry.key()).collect();
        for key in idle_keys {
            self.evict_entry(key);
        }
    }

    fn shrink_to(&self, max_bytes: u64, policy: EvictionPolicy) -> bool {
        let target_bytes = max_bytes.saturating_sub(self.capacity_bytes / HEADROOM_DIVISOR);
        // Evicting an entry can release the last outside reference to an older one.
        while self.get_total_bytes() > max_bytes {
            if self.evict_entries(target_bytes, max_bytes, policy) == 0 {
                return false;
            }
        }
        true
    }

    /// Evicts in order of last use until the total is `target_bytes`, but entries with priority
    /// that are in the working set only until it is `max_bytes`. Returns the entry count.
    fn evict_entries(&self, target_bytes: u64, max_bytes: u64, policy: EvictionPolicy) -> usize {
        let now = self.get_tick();
        let mut candidates: Vec<_> = (self.entries.iter())
            .filter_map(|entry| {
                let (tick, has_priority) = (
                    entry.last_used_tick.load(Relaxed),
                    entry.value.has_priority(),
                );
                let idle_time = TICK * now.saturating_sub(tick);
                let min_idle_time = match has_priority {
                    true => policy.min_priority_idle_time,
                    false => policy.min_idle_time,
                };
                let redundancy = entry.redundancy.load(Relaxed);
                let is_replica = redundancy != Redundancy::None as u8;
                let class = match has_priority {
                    _ if idle_time >= IDLE_TIME => EvictionClass::Idle,
                    _ if redundancy == Redundancy::Spare as u8 => EvictionClass::Spare,
                    false => EvictionClass::Ordinary,
                    true if is_replica => EvictionClass::Secondary,
                    true => EvictionClass::Priority,
                };
                let is_allowed = idle_time >= min_idle_time || is_replica && policy.evicts_replicas;
                is_allowed.then_some((class, tick, *entry.key()))
            })
            .collect();
        candidates.sort_unstable();
        (candidates.iter())
            .take_while(|(class, ..)| match *class > EvictionClass::Ordinary {
                true => self.get_total_bytes() > max_bytes,
                false => self.get_total_bytes() > target_bytes,
            })
            .filter(|&&(.., key)| self.evict_entry(key))
            .count()
    }

    fn evict_entry(&self, key: CacheKey) -> bool {
        let removed = self.entries.remove_if(&key, |&key, entry| {
            let is_unused = Arc::strong_count(entry) == 1 && !entry.value.is_in_use();
            if is_unused {
                (self.on_eviction)(key);
            }
            is_unused
        });
        let removed_dependency = removed.map(|(_, entry)| entry.dependency);
        if let Some(Some(dependency)) = removed_dependency {
            self.evict_entry(dependency);
        }
        removed_dependency.is_some()
    }

    fn get_tick(&self) -> u32 {
        (self.origin.elapsed().as_millis() as u64 / TICK.as_millis() as u64) as u32
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn insert_entry(map: &LruMap<()>, key: CacheKey, bytes: u64) -> bool {
        map.reserve_bytes(&map.insert(key, ()), bytes, EvictionPolicy::ANY)
    }

    #[test]
    fn least_recently_used_entry_is_evicted() {
        let map = LruMap::new(30, Box::new(|_| ()));
        assert!((1..=3).all(|key| insert_entry(&map, key, 10)));
        std::thread::sleep(TICK);
        map.get(1);
        assert!(insert_entry(&map, 4, 10));
        let is_present = [1, 2, 3, 4].map(|key| map.get(key).is_some());
        assert_eq!(is_present, [true, false, true, true]);
    }

    impl Evictable for bool {
        fn has_priority(&self) -> bool {
            *self
        }
    }

    #[test]
    fn replicas_are_evicted_before_other_entries_and_headroom_costs_no_priority_entry() {
        let map = LruMap::new(320, Box::new(|_| ()));
        let insert = |key, has_priority, redundancy: Redundancy, bytes| {
            let entry = map.insert(key, has_priority);
            entry.redundancy.store(redundancy as u8, Relaxed);
            assert!(map.reserve_bytes(&entry, bytes, EvictionPolicy::ANY));
            [1, 2, 3, 4].map(|key| map.get(key).is_some())
        };
        insert(1, true, Redundancy::None, 80);
        insert(2, true, Redundancy::Secondary, 80);
        insert(3, false, Redundancy::None, 80);
        insert(4, true, Redundancy::Spare, 80);
        let insert_primary = |key, bytes| insert(key, true, Redundancy::None, bytes);
        assert_eq!(insert_primary(5, 60), [true, true, true, false]);
        assert_eq!(insert_primary(6, 100), [true, true, false, false]);
        assert_eq!(insert_primary(7, 80), [true, false, false, false]);
    }

    #[test]
    fn entry_in_use_stays_accounted() {
        let map = LruMap::new(30, Box::new(|_| ()));
        assert!(insert_entry(&map, 1, 25));
        let entry = map.get(1);
        assert!(!insert_entry(&map, 2, 10));
        assert_eq!(map.get_total_bytes(), 25);
        drop(entry);
        assert!(insert_entry(&map, 2, 10));
        assert_eq!(map.get_total_bytes(), 10);
    }
}
