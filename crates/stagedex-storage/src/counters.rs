//! Request and byte counters.

use std::ops::{Add, Sub};
use std::sync::atomic::{AtomicU64, Ordering};

use serde::{Deserialize, Serialize};

/// Totals since the store was opened. Each attempt counts as a request.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoreCounters {
    /// GET and HEAD requests.
    pub get_count: u64,
    pub put_count: u64,
    /// Pages of up to 1,000 keys.
    pub list_count: u64,
    /// Batches of up to 1,000 keys.
    pub delete_count: u64,
    pub retry_count: u64,
    pub read_bytes: u64,
    pub written_bytes: u64,
}

impl StoreCounters {
    pub fn request_count(&self) -> u64 {
        self.get_count + self.put_count + self.list_count + self.delete_count
    }

    fn combine_fields(self, other: Self, operator: fn(u64, u64) -> u64) -> Self {
        Self {
            get_count: operator(self.get_count, other.get_count),
            put_count: operator(self.put_count, other.put_count),
            list_count: operator(self.list_count, other.list_count),
            delete_count: operator(self.delete_count, other.delete_count),
            retry_count: operator(self.retry_count, other.retry_count),
            read_bytes: operator(self.read_bytes, other.read_bytes),
            written_bytes: operator(self.written_bytes, other.written_bytes),
        }
    }
}

impl Add for StoreCounters {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        self.combine_fields(other, u64::add)
    }
}

impl Sub for StoreCounters {
    type Output = Self;

    fn sub(self, earlier: Self) -> Self {
        self.combine_fields(earlier, u64::sub)
    }
}

#[derive(Default)]
pub(crate) struct Counter(AtomicU64);

impl Counter {
    pub fn add(&self, amount: usize) {
        self.0.fetch_add(amount as u64, Ordering::Relaxed);
    }

    fn load(&self) -> u64 {
        self.0.load(Ordering::Relaxed)
    }
}

#[derive(Default)]
pub(crate) struct AtomicCounters {
    pub get_count: Counter,
    pub put_count: Counter,
    pub list_count: Counter,
    pub delete_count: Counter,
    pub retry_count: Counter,
    pub read_bytes: Counter,
    pub written_bytes: Counter,
}

impl AtomicCounters {
    pub fn load(&self) -> StoreCounters {
        StoreCounters {
            get_count: self.get_count.load(),
            put_count: self.put_count.load(),
            list_count: self.list_count.load(),
            delete_count: self.delete_count.load(),
            retry_count: self.retry_count.load(),
            read_bytes: self.read_bytes.load(),
            written_bytes: self.written_bytes.load(),
        }
    }
}
