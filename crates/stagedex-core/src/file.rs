//! References to immutable files, and blocking access to their content.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::RwLock;
use serde::{Deserialize, Serialize};

use crate::{Error, Result, copy_aligned};

/// The storage format version that this release writes into every file.
pub const FORMAT_VERSION: u16 = 3;

/// The alignment that [`FileSource`] guarantees, in bytes.
pub const BUFFER_ALIGNMENT: usize = 64;

/// Identifies an immutable object and authenticates its content.
///
/// The object is the content with one checksum table inserted at `checksum_offset`: at the end,
/// or before the footer of a Parquet file, where other readers ignore it. Readers address the
/// content and never see the table.
#[derive(Clone, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FileRef {
    /// The key below the store's prefix.
    pub path: Arc<str>,
    pub format_version: u16,
    /// The size of the object, checksum table included.
    pub size_bytes: u64,
    pub content_length: u64,
    pub checksum_offset: u64,
    /// The hash of the checksum table.
    pub checksum: u64,
}

impl FileRef {
    /// Fails unless `range` lies within the content.
    pub fn check_range(&self, range: &Range<u64>) -> Result<()> {
        if range.start > range.end || range.end > self.content_length {
            let cause = format!("range {range:?} is out of bounds");
            return Err(Error::damaged_file(&self.path, cause));
        }
        Ok(())
    }
}

/// A byte range of a file's content.
pub type RangeRequest<'a> = (&'a FileRef, Range<u64>);

pub fn count_requested_bytes(requests: &[RangeRequest<'_>]) -> u64 {
    // A range beyond its file's end is damage, which must not look like a lack of memory.
    let get_length = |(file, range): &RangeRequest<'_>| {
        (range.end.min(file.content_length)).saturating_sub(range.start)
    };
    requests.iter().map(get_length).sum()
}

/// Blocking, verified reads for compute threads. Never call it on an async runtime's thread.
///
/// A missing file or a checksum mismatch is [`crate::ErrorKind::DamagedFile`]. For a range that
/// ends at or before `checksum_offset`, the buffer's address is congruent to the range's start
/// modulo [`BUFFER_ALIGNMENT`], so that aligned sections can be cast without a copy.
pub trait FileSource: Send + Sync {
    /// Returns one buffer for each request. The requests are fetched concurrently.
    fn read_ranges(&self, requests: &[RangeRequest<'_>]) -> Result<Vec<Bytes>>;

    /// Like [`Self::read_ranges`], for content that has checksums of its own: the buffers may be
    /// corrupt and unaligned. A range of an intermediate file then costs one request of its length.
    fn read_unverified_ranges(&self, requests: &[RangeRequest<'_>]) -> Result<Vec<Bytes>> {
        self.read_ranges(requests)
    }

    /// Calls `wait`, which blocks until reads on other threads end. A source that gives the caller's
    /// core to other work during a read does so during this wait too.
    fn wait_for_prefetch(&self, wait: &mut dyn FnMut()) -> Result<()> {
        wait();
        Ok(())
    }

    /// Lets a cache fetch `requests` in one round trip, so that later reads of their parts need none.
    fn prefetch_ranges(&self, requests: &[RangeRequest<'_>]) -> Result<()> {
        self.read_ranges(requests).map(drop)
    }

    fn read_range(&self, file: &FileRef, range: Range<u64>) -> Result<Bytes> {
        Ok(self.read_ranges(&[(file, range)])?.swap_remove(0))
    }

    fn read_file(&self, file: &FileRef) -> Result<Bytes> {
        self.read_range(file, 0..file.content_length)
    }
}

/// Splits `items` into consecutive non-empty chunks of at most `max_bytes`, or of one item.
pub fn split_by_bytes<T>(
    mut items: &[T],
    max_bytes: u64,
    get_bytes: impl Fn(&T) -> u64,
) -> impl Iterator<Item = &[T]> {
    std::iter::from_fn(move || {
        let mut total_bytes = get_bytes(items.first()?);
        let later_items = items[1..].iter().take_while(|item| {
            total_bytes += get_bytes(item);
            total_bytes <= max_bytes
        });
        items.split_off(..1 + later_items.count())
    })
}

/// Files that exist only in this process's memory.
#[derive(Default)]
pub struct MemoryFiles(RwLock<BTreeMap<Arc<str>, Bytes>>);

impl MemoryFiles {
    /// Stores the concatenation of `chunks` at `path`.
    pub fn insert(&self, path: &str, chunks: &[Bytes]) -> FileRef {
        let content = copy_aligned(chunks);
        let length = content.len() as u64;
        let path: Arc<str> = path.into();
        self.0.write().insert(path.clone(), content);
        FileRef {
            path,
            format_version: FORMAT_VERSION,
            size_bytes: length,
            content_length: length,
            checksum_offset: length,
            checksum: 0,
        }
    }

    pub fn get(&self, path: &str) -> Option<Bytes> {
        self.0.read().get(path).cloned()
    }

    /// Removes every file that is not in `files`.
    pub fn retain(&self, files: &[FileRef]) {
        let is_listed = |path: &Arc<str>| files.iter().any(|file| file.path == *path);
        self.0.write().retain(|path, _| is_listed(path));
    }
}

impl FileSource for MemoryFiles {
    fn read_ranges(&self, requests: &[RangeRequest<'_>]) -> Result<Vec<Bytes>> {
        let read = |(file, range): &RangeRequest<'_>| match self.get(&file.path) {
            Some(content) if range.start <= range.end && range.end <= content.len() as u64 => {
                Ok(content.slice(range.start as usize..range.end as usize))
            }
            Some(_) => Err(Error::damaged_file(
                &file.path,
                format!("range {range:?} is out of bounds"),
            )),
            None => Err(Error::damaged_file(&file.path, "it does not exist")),
        };
        requests.iter().map(read).collect()
    }
}
