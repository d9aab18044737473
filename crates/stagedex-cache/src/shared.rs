//! The state behind all handles of a cache, and the loading of its content.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use memmap2::MmapMut;
use stagedex_core::memory::{self, ExternalAllocation};
use stagedex_core::{
    AlignedBuffer, BUFFER_ALIGNMENT, Cancellation, Error, FileRef, FileSource, RangeRequest,
    Result, count_requested_bytes,
};

use crate::disk::{Disk, PendingOperations};
use crate::disk_extent::{DiskExtent, WriteChunk};
use crate::extents::{ExtentMap, LoadedContent, MAX_REQUEST_BYTES};
use crate::memory::{Entry, Memory};
use crate::objects::{ObjectMap, PendingObject};

/// Content of at least this size gets a mapping of its own. Huge pages load and scan faster, and
/// the memory returns to the system as soon as the content is dropped.
pub(crate) const HUGE_PAGE_BYTES: u64 = 2 << 20;
/// The disk is congested once this many jobs, so not only one large read, have each waited for it
/// for [`CONGESTED_WAIT`], which is about what a read of a cloud store takes.
const CONGESTED_JOB_COUNT: usize = 4;
const CONGESTED_WAIT: Duration = Duration::from_millis(50);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Medium {
    Memory,
    Disk,
}

struct Mapping {
    memory: MmapMut,
    _allocation: ExternalAllocation,
}

impl AsRef<[u8]> for Mapping {
    fn as_ref(&self) -> &[u8] {
        &self.memory
    }
}

pub(crate) struct Shared {
    pub store: Arc<dyn FileSource>,
    pub disk: Option<Arc<Disk>>,
    pub memory: Memory,
    pub extents: ExtentMap,
    pub objects: ObjectMap,
    /// Bounds the temporary memory of one load, and the time between its checks for cancellation.
    pub load_step_bytes: AtomicU64,
    pub disk_read_bytes: AtomicU64,
    pub store_read_bytes: AtomicU64,
    pub damaged_disk_read_count: AtomicU64,
    /// One for each batch of ranges that a reader waits for.
    pub disk_waits: PendingOperations,
    pub store_waits: PendingOperations,
}

impl Shared {
    /// Whether jobs wait long for the disk, and longer than for the store.
    pub fn is_disk_congested(&self) -> bool {
        let wait = self.disk_waits.measure_age(CONGESTED_JOB_COUNT - 1);
        wait > CONGESTED_WAIT && wait > self.store_waits.measure_age(CONGESTED_JOB_COUNT - 1)
    }

    pub fn read_store(&self, requests: &[RangeRequest<'_>]) -> Result<Vec<Bytes>> {
        if requests.is_empty() {
            return Ok(Vec::new());
        }
        if self.memory.is_pruning_due() {
            self.remove_evicted_entries();
        }
        let length = count_requested_bytes(requests);
        let buffers = memory::receive_bytes(length, || self.store.read_ranges(requests))?;
        self.store_read_bytes.fetch_add(length, Relaxed);
        Ok(buffers)
    }

    /// Reads a whole file or a large range for `object`, from its local copy if that exists. Otherwise
    /// the download also writes the copy.
    pub fn read_for_object(
        &self,
        request: &RangeRequest<'_>,
        object: &PendingObject,
        cancellation: &Cancellation,
    ) -> Result<Bytes> {
        let aligned = &(request.0, align_range(&request.1));
        let length = aligned.1.end - aligned.1.start;
        let charge = self.memory.reserve_bytes(length);
        object.charges.lock().push(charge);
        let content = collect_chunks(length, |append| {
            let mut download_result = None;
            let open_copy = |disk| {
                DiskExtent::open_copy(disk, aligned, &object.token, |write| {
                    // A failure of the disk loses only the copy.
                    let mut write_result = Ok(());
                    let result = self.stream_range(aligned, None, cancellation, &mut |chunk| {
                        if write_result.is_ok() {
                            write_result = write(chunk);
                        }
                        append(chunk)
                    });
                    download_result.insert(result).clone().and(write_result)
                })
            };
            let copy = self.disk.as_ref().and_then(open_copy);
            download_result
                .unwrap_or_else(|| self.stream_range(aligned, copy.as_ref(), cancellation, append))
        })?;
        Ok(content.slice((request.1.start - aligned.1.start) as usize..))
    }

    /// Reads `range` of `content`, which starts at `offset` of `file`, after a read found damage.
    /// Returns `None` if the disk cannot hold the blocks.
    pub fn repair_range(
        &self,
        (file, offset): (&FileRef, u64),
        content: &DiskExtent,
        range: Range<usize>,
    ) -> Result<Option<Bytes>> {
        tracing::warn!(path = %file.path, "a damaged cache entry is fetched again");
        self.damaged_disk_read_count.fetch_add(1, Relaxed);
        let blocks = content.widen_range(&range);
        let [start, end] = [blocks.start, blocks.end].map(|index| offset + index as u64);
        content.repair_blocks(blocks.start, &self.read_store(&[(file, start..end)])?[0]);
        Ok(content.read_range(range))
    }

    pub fn load_extent(
        &self,
        request: &RangeRequest<'_>,
        medium: Medium,
        cancellation: &Cancellation,
    ) -> Result<(LoadedContent, u64)> {
        let length = request.1.end - request.1.start;
        if medium == Medium::Disk {
            let disk = self.disk.clone();
            let disk = disk.ok_or_else(|| Error::internal("the cache has no directory"))?;
            let extent = DiskExtent::open(disk, request, |write| {
                self.stream_range(request, None, cancellation, write)
            })?;
            return Ok((LoadedContent::Disk(extent), 0));
        }
        let _charge = self.memory.reserve_bytes(length);
        let content = collect_chunks(length, |append| {
            self.stream_range(request, None, cancellation, append)
        })?;
        Ok((LoadedContent::Memory(content), length))
    }

    /// Passes the content of a range to `visit`, in order: from memory, else from its local `copy`,
    /// else from the store.
    fn stream_range(
        &self,
        (file, range): &RangeRequest<'_>,
        copy: Option<&DiskExtent>,
        cancellation: &Cancellation,
        visit: WriteChunk<'_>,
    ) -> Result<()> {
        if let Some(extent) = self.extents.find_loaded(file, range)
            && let Some(LoadedContent::Memory(content)) = extent.entry.find_value()
        {
            return visit(&content[extent.intersect_range(range)]);
        }
        let find_step = |start| {
            let mut steps = split_range(start..range.end, self.load_step_bytes.load(Relaxed));
            steps.find(|step| !step.is_empty())
        };
        for step in std::iter::successors(find_step(range.start), |step| find_step(step.end)) {
            cancellation.check()?;
            if let Some(copy) = copy {
                let part = (step.start - range.start) as usize..(step.end - range.start) as usize;
                let chunk = match copy.read_range(part.clone()) {
                    None => self.repair_range((file, range.start), copy, part)?,
                    chunk => chunk,
                };
                if let Some(chunk) = chunk {
                    visit(&chunk)?;
                    continue;
                }
            }
            let requests = split_range(step, MAX_REQUEST_BYTES).map(|range| (*file, range));
            for chunk in self.read_store(&requests.collect::<Vec<_>>())? {
                visit(&chunk)?;
            }
        }
        Ok(())
    }

    /// Gives `entry` a value. One thread runs `create`, and a failure is not kept.
    pub fn fill_entry_once<T>(
        &self,
        entry: &Entry<T>,
        cancellation: &Cancellation,
        create: impl FnOnce() -> Result<(T, u64)>,
    ) -> Result<()> {
        while entry.find_value().is_none() {
            if let Some(_guard) = entry.try_start_creation() {
                let (value, size_bytes) = create()?;
                self.memory.fill_entry(entry, value, size_bytes);
                break;
            }
            entry.wait_for_creation(cancellation)?;
        }
        Ok(())
    }

    pub fn remove_evicted_entries(&self) {
        self.extents.remove_evicted_entries();
        self.objects.remove_evicted_entries();
    }
}

/// Returns the `length` bytes that `read` passes to its argument, in a buffer that will stay in memory.
fn collect_chunks(length: u64, read: impl FnOnce(WriteChunk<'_>) -> Result<()>) -> Result<Bytes> {
    memory::try_grow(length)?;
    if length < HUGE_PAGE_BYTES {
        let mut buffer = AlignedBuffer::with_capacity(length as usize);
        read(&mut |chunk| {
            buffer.extend_from_slice(chunk);
            Ok(())
        })?;
        return Ok(buffer.into_bytes());
    }
    // The kernel aligns a mapping to huge pages only if its length is a multiple of them.
    let mut memory = MmapMut::map_anon(length.next_multiple_of(HUGE_PAGE_BYTES) as usize)
        .map_err(|error| Error::unavailable(format!("cannot map {length} bytes: {error}")))?;
    let _allocation = ExternalAllocation::new(length);
    // A kernel without huge pages refuses the advice, which costs only speed.
    #[cfg(target_os = "linux")]
    {
        let whole_page_bytes = (length - length % HUGE_PAGE_BYTES) as usize;
        let _ = memory.advise(memmap2::Advice::NoHugePage);
        let _ = memory.advise_range(memmap2::Advice::HugePage, 0, whole_page_bytes);
    }
    let mut offset = 0;
    read(&mut |chunk| {
        memory[offset..][..chunk.len()].copy_from_slice(chunk);
        offset += chunk.len();
        Ok(())
    })?;
    Ok(Bytes::from_owner(Mapping {
        memory,
        _allocation,
    })
    .slice(..length as usize))
}

/// Extends `range` so that an aligned buffer with its content keeps the promise of [`FileSource`].
pub(crate) fn align_range(range: &Range<u64>) -> Range<u64> {
    range.start - range.start % BUFFER_ALIGNMENT as u64..range.end
}

/// Splits `range` at the multiples of `max_length`.
fn split_range(range: Range<u64>, max_length: u64) -> impl Iterator<Item = Range<u64>> {
    let indexes = range.start / max_length..range.end.div_ceil(max_length);
    indexes.map(move |index| {
        range.start.max(index * max_length)..range.end.min((index + 1) * max_length)
    })
}
