//! Refuses a result that is too large for a response, or for the node's memory.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use parking_lot::Mutex;
use stagedex_cache::Cache;
use stagedex_core::{Error, ErrorKind, Key, Result};
use stagedex_index::Hit;

use crate::output::OutputFormat;

/// The largest size of the columns of one response.
pub(crate) const MAX_COLUMN_BYTES: u64 = 512 << 20;
/// The admission of its jobs covers a smaller result, which a large one must not cause to fail.
const MIN_RESERVED_BYTES: u64 = 1 << 20;

#[derive(Clone)]
pub(crate) struct ResultLimit {
    pub cache: Cache,
    /// What the copies of all results may take outside the cache.
    pub memory_bytes: u64,
    /// The sum of all reservations.
    pub reserved_bytes: Arc<Mutex<u64>>,
    /// Frees the responses that their clients do not read.
    pub reclaim_memory: Arc<OnceLock<Box<dyn Fn() + Send + Sync>>>,
}

/// The memory of one result, from its first row until its response is sent.
pub struct ResultReservation {
    limit: ResultLimit,
    /// It changes only under the lock of `reserved_bytes`.
    size_bytes: AtomicU64,
}

struct ReservedBody {
    content: Bytes,
    _reservation: Arc<ResultReservation>,
}

impl AsRef<[u8]> for ReservedBody {
    fn as_ref(&self) -> &[u8] {
        &self.content
    }
}

impl ResultLimit {
    pub fn create_reservation(&self) -> Arc<ResultReservation> {
        Arc::new(ResultReservation {
            limit: self.clone(),
            size_bytes: AtomicU64::new(0),
        })
    }

    /// Makes room in the cache for the part of `size_bytes` that does not fit outside it.
    fn make_room(&self, size_bytes: u64) -> bool {
        let excess_bytes = size_bytes.saturating_sub(self.memory_bytes);
        excess_bytes == 0 || self.cache.make_room(excess_bytes)
    }
}

impl ResultReservation {
    /// Grows to the copies of the encoded `column_bytes` and of `key_bytes`.
    pub(crate) fn reserve_copies(
        &self,
        format: OutputFormat,
        column_bytes: u64,
        key_bytes: u64,
    ) -> Result<()> {
        // The shards' parts and the response. Arrow also copies one batch, and misaligned parts.
        let copy_count = match format {
            OutputFormat::Json => 2,
            OutputFormat::Arrow => 3,
        };
        // Keys are in the hits and in the response.
        self.reserve_bytes(
            copy_count * column_bytes + 2 * key_bytes,
            column_bytes + key_bytes,
        )
    }

    /// Grows to `size_bytes`, for a result of which one copy has `encoded_bytes`.
    pub(crate) fn reserve_bytes(&self, size_bytes: u64, encoded_bytes: u64) -> Result<()> {
        let limit = &self.limit;
        if !limit.make_room(size_bytes) {
            let message = format!(
                "a response of {encoded_bytes} bytes or more does not fit in the query node's \
                 --memory-limit, so lower limit or request fewer columns"
            );
            return Err(Error::new(ErrorKind::TooLarge, message));
        }
        if encoded_bytes < MIN_RESERVED_BYTES || self.try_grow(size_bytes) {
            return Ok(());
        }
        if let Some(reclaim_memory) = limit.reclaim_memory.get() {
            reclaim_memory();
        }
        if self.try_grow(size_bytes) {
            return Ok(());
        }
        let message = format!(
            "a response of {encoded_bytes} bytes or more does not fit in the query node's \
             --memory-limit beside the other responses in progress"
        );
        Err(Error::new(ErrorKind::Overloaded, message))
    }

    /// Returns `content`, the only copy that is left, which stays reserved until it is dropped.
    pub fn attach_to_body(self: Arc<Self>, content: Bytes) -> Bytes {
        if self.size_bytes.load(Relaxed) == 0 {
            return content;
        }
        self.shrink_to(content.len() as u64);
        Bytes::from_owner(ReservedBody {
            content,
            _reservation: self,
        })
    }

    fn try_grow(&self, size_bytes: u64) -> bool {
        let mut reserved_bytes = self.limit.reserved_bytes.lock();
        let added_bytes = size_bytes.saturating_sub(self.size_bytes.load(Relaxed));
        let has_room = added_bytes == 0 || self.limit.make_room(*reserved_bytes + added_bytes);
        if has_room {
            *reserved_bytes += added_bytes;
            self.size_bytes.fetch_add(added_bytes, Relaxed);
        }
        has_room
    }

    fn shrink_to(&self, size_bytes: u64) {
        if self.size_bytes.load(Relaxed) > size_bytes {
            let mut reserved_bytes = self.limit.reserved_bytes.lock();
            let old_bytes = self.size_bytes.fetch_min(size_bytes, Relaxed);
            *reserved_bytes -= old_bytes.saturating_sub(size_bytes);
        }
    }
}

impl Drop for ResultReservation {
    fn drop(&mut self) {
        self.shrink_to(0);
    }
}

/// Returns the total length of the string keys of `hits`.
pub(crate) fn count_key_bytes<'a>(hits: impl IntoIterator<Item = &'a Hit>) -> u64 {
    let lengths = hits.into_iter().map(|hit| match &hit.key {
        Key::Text(key) => key.len() as u64,
        Key::Signed(_) | Key::Unsigned(_) => 0,
    });
    lengths.sum()
}

pub(crate) fn check_column_bytes(column_bytes: u64, row_count: usize) -> Result<()> {
    if column_bytes <= MAX_COLUMN_BYTES {
        return Ok(());
    }
    let message = format!(
        "the requested columns of {row_count} rows hold about {column_bytes} bytes or more; the \
         limit is {MAX_COLUMN_BYTES}, so lower limit or request fewer columns"
    );
    Err(Error::new(ErrorKind::TooLarge, message))
}
