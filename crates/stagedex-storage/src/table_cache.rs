//! A bounded cache of checksum tables.

use std::sync::Arc;
use std::time::Duration;

use lru::LruCache;
use parking_lot::Mutex;
use stagedex_core::FileRef;
use tokio::sync::OnceCell;

use crate::ChecksumTable;

/// Covers about 500 GiB of content.
const DEFAULT_CAPACITY_BYTES: u64 = 64 << 20;
const ENTRY_OVERHEAD_BYTES: u64 = 256;
/// Otherwise the entries of deleted files would accumulate until the cache is full.
const IDLE_TIMEOUT: Duration = Duration::from_mins(10);

/// Filled by the first reader, while concurrent readers of the file wait.
pub(crate) type TableCell = Arc<OnceCell<ChecksumTable>>;

struct Entries {
    /// Each with the time of its last use.
    cells: LruCache<FileRef, (TableCell, Duration)>,
    size_bytes: u64,
    capacity_bytes: u64,
}

pub(crate) struct TableCache(Mutex<Entries>);

impl Default for TableCache {
    fn default() -> Self {
        Self(Mutex::new(Entries {
            cells: LruCache::unbounded(),
            size_bytes: 0,
            capacity_bytes: DEFAULT_CAPACITY_BYTES,
        }))
    }
}

fn get_entry_size(file: &FileRef) -> u64 {
    file.size_bytes - file.content_length + ENTRY_OVERHEAD_BYTES
}

impl TableCache {
    pub fn set_capacity(&self, capacity_bytes: u64) {
        self.0.lock().capacity_bytes = capacity_bytes;
    }

    /// `now` is a monotonic time.
    pub fn get_cell(&self, file: &FileRef, now: Duration) -> TableCell {
        let mut entries = self.0.lock();
        if let Some((cell, use_time)) = entries.cells.get_mut(file) {
            *use_time = now;
            return cell.clone();
        }
        let cell = TableCell::default();
        entries.cells.put(file.clone(), (cell.clone(), now));
        entries.size_bytes += get_entry_size(file);
        while let Some((_, &(_, use_time))) = entries.cells.peek_lru()
            && (entries.size_bytes > entries.capacity_bytes || use_time + IDLE_TIMEOUT < now)
            && let Some((evicted, _)) = entries.cells.pop_lru()
        {
            entries.size_bytes -= get_entry_size(&evicted);
        }
        cell
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::EncodedFile;

    #[test]
    fn idle_entries_do_not_accumulate() {
        let create_file = |name: &str| EncodedFile::encode(name, vec!["content".into()], 0).file;
        let (cache, busy_file) = (TableCache::default(), create_file("busy"));
        let busy_cell = cache.get_cell(&busy_file, Duration::ZERO);
        for minute in 0..60 {
            let now = Duration::from_mins(minute);
            cache.get_cell(&create_file(&minute.to_string()), now);
            assert!(Arc::ptr_eq(&cache.get_cell(&busy_file, now), &busy_cell));
        }
        assert_eq!(cache.0.lock().cells.len(), 12);
    }
}
