//! An extent in a local file, as blocks that each end with a checksum.
//!
//! Nothing is synced, because a torn, stale or damaged block fails its checksum and is repaired.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::sync::Arc;

use bytes::Bytes;
use stagedex_core::{AlignedBuffer, BUFFER_ALIGNMENT, Error, FileRef, RangeRequest, Result};
use twox_hash::{XxHash3_64, XxHash3_128};

use crate::disk::Disk;

/// Small, because a search reads single rows.
const STORED_BLOCK_BYTES: usize = 1024;
const CHECKSUM_BYTES: usize = 8;
const BLOCK_BYTES: usize = STORED_BLOCK_BYTES - CHECKSUM_BYTES;
/// Bounds the copies that a download makes of its chunks.
const MAX_WRITE_BYTES: usize = 256 << 10;

pub(crate) type WriteChunk<'a> = &'a mut dyn FnMut(&[u8]) -> Result<()>;

/// All ranges are relative to the start of the extent.
pub(crate) struct DiskExtent {
    disk: Arc<Disk>,
    key: u128,
    length: usize,
    file: Option<File>,
}

impl DiskExtent {
    /// Unless the local file is complete, `download` passes the content to its argument.
    pub fn open(
        disk: Arc<Disk>,
        request: &RangeRequest<'_>,
        download: impl FnOnce(WriteChunk<'_>) -> Result<()>,
    ) -> Result<Self> {
        let (key, length) = identify_extent(request);
        let stored_length = get_stored_offset(length);
        let stays_open = disk.acquire_file(key, stored_length);
        let mut extent = Self {
            disk,
            key,
            length,
            file: None,
        };
        let convert_error = |error| Error::internal(format!("cannot write --cache-dir: {error}"));
        let local_file = extent
            .disk
            .writes
            .track_operation(|| extent.open_file())
            .map_err(convert_error)?;
        if local_file.metadata().map_err(convert_error)?.len() != stored_length {
            let (mut offset, mut pending) = (0, Vec::new());
            download(&mut |chunk| {
                for piece in chunk.chunks(MAX_WRITE_BYTES) {
                    pending.extend_from_slice(piece);
                    let mut count = pending.len();
                    if offset + count < length {
                        count -= count % BLOCK_BYTES;
                    }
                    let result = extent.write_blocks(&local_file, offset, &pending[..count]);
                    result.map_err(convert_error)?;
                    pending.drain(..count);
                    offset += count;
                }
                Ok(())
            })?;
        }
        extent.file = stays_open.then_some(local_file);
        Ok(extent)
    }

    /// Like [`Self::open`], for a copy that only speeds up a restart. It takes only spare room, and
    /// stays while `object` is alive. Returns `None` without room, or after any error.
    pub fn open_copy(
        disk: &Arc<Disk>,
        request: &RangeRequest<'_>,
        object: &Arc<()>,
        download: impl FnOnce(WriteChunk<'_>) -> Result<()>,
    ) -> Option<Self> {
        let (key, length) = identify_extent(request);
        if !disk.has_spare_room(key, get_stored_offset(length)) {
            return None;
        }
        let extent = Self::open(disk.clone(), request, download).ok()?;
        disk.link_object(key, Arc::downgrade(object));
        Some(extent)
    }

    /// Returns the content of `range` if the kernel has it in memory. Otherwise the kernel starts
    /// to read it, and this returns at once.
    pub fn start_read(&self, range: Range<usize>) -> Option<Bytes> {
        self.read_and_verify(range, read_without_waiting)
    }

    /// Returns the content of `range`, unless it is damaged.
    pub fn read_range(&self, range: Range<usize>) -> Option<Bytes> {
        self.disk
            .reads
            .track_operation(|| self.read_and_verify(range, File::read_exact_at))
    }

    /// Returns the range of the blocks that hold `range`.
    pub fn widen_range(&self, range: &Range<usize>) -> Range<usize> {
        let end = range.end.next_multiple_of(BLOCK_BYTES);
        range.start - range.start % BLOCK_BYTES..end.min(self.length)
    }

    /// Writes `content`, the whole blocks at `offset`. A failure costs only a later miss.
    pub fn repair_blocks(&self, offset: usize, content: &[u8]) {
        if let Err(error) = self.use_file(|file| self.write_blocks(file, offset, content)) {
            tracing::warn!(%error, "cannot write --cache-dir");
        }
    }

    fn read_and_verify(
        &self,
        range: Range<usize>,
        read: fn(&File, &mut [u8], u64) -> io::Result<()>,
    ) -> Option<Bytes> {
        let blocks = self.widen_range(&range);
        let [start, end] = [blocks.start, blocks.end].map(get_stored_offset);
        let mut stored = vec![0; (end - start) as usize];
        self.use_file(|file| read(file, &mut stored, start)).ok()?;
        let padding = blocks.start % BUFFER_ALIGNMENT;
        let mut buffer = AlignedBuffer::with_capacity(padding + blocks.len());
        buffer.extend_from_slice(&[0; BUFFER_ALIGNMENT][..padding]);
        let offsets = blocks.clone().step_by(BLOCK_BYTES);
        for (offset, block) in offsets.zip(stored.chunks(STORED_BLOCK_BYTES)) {
            let (content, checksum) = block.split_last_chunk()?;
            if *checksum != self.compute_checksum(offset, content) {
                return None;
            }
            buffer.extend_from_slice(content);
        }
        let start = padding + range.start - blocks.start;
        Some(buffer.into_bytes().slice(start..start + range.len()))
    }

    fn write_blocks(&self, file: &File, offset: usize, content: &[u8]) -> io::Result<()> {
        let mut stored = Vec::with_capacity(get_stored_offset(content.len()) as usize);
        let offsets = (offset..).step_by(BLOCK_BYTES);
        for (offset, block) in offsets.zip(content.chunks(BLOCK_BYTES)) {
            stored.extend_from_slice(block);
            stored.extend(self.compute_checksum(offset, block));
        }
        self.disk
            .writes
            .track_operation(|| file.write_all_at(&stored, get_stored_offset(offset)))
    }

    /// The seed binds a block to its file and position.
    fn compute_checksum(&self, offset: usize, block: &[u8]) -> [u8; CHECKSUM_BYTES] {
        XxHash3_64::oneshot_with_seed(self.key as u64 ^ offset as u64, block).to_le_bytes()
    }

    fn use_file(&self, operation: impl FnOnce(&File) -> io::Result<()>) -> io::Result<()> {
        match &self.file {
            Some(file) => operation(file),
            None => operation(&self.open_file()?),
        }
    }

    fn open_file(&self) -> io::Result<File> {
        let mut options = File::options();
        options.read(true).write(true).create(true).mode(0o600);
        let file = options.truncate(false).open(self.disk.get_path(self.key))?;
        // Read-ahead would multiply the bytes of small reads. A refusal costs only speed.
        #[cfg(target_os = "linux")]
        let _ = rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::Random);
        Ok(file)
    }
}

impl Drop for DiskExtent {
    fn drop(&mut self) {
        self.disk.release_file(self.key);
    }
}

pub(crate) fn get_file_key(file: &FileRef) -> u128 {
    XxHash3_128::oneshot_with_seed(file.checksum, file.path.as_bytes())
}

/// Returns the key and the length.
fn identify_extent((file, range): &RangeRequest<'_>) -> (u128, usize) {
    let name = [get_file_key(file), range.start.into(), range.end.into()];
    let key = XxHash3_128::oneshot(name.map(u128::to_le_bytes).as_flattened());
    (key, (range.end - range.start) as usize)
}

/// `offset` is the start of a block, or the end of the extent.
fn get_stored_offset(offset: usize) -> u64 {
    (offset + offset.div_ceil(BLOCK_BYTES) * CHECKSUM_BYTES) as u64
}

#[cfg(target_os = "linux")]
fn read_without_waiting(file: &File, buffer: &mut [u8], offset: u64) -> io::Result<()> {
    let (length, flags) = (buffer.len(), rustix::io::ReadWriteFlags::NOWAIT);
    if rustix::io::preadv2(file, &mut [io::IoSliceMut::new(buffer)], offset, flags)? < length {
        return Err(io::ErrorKind::WouldBlock.into());
    }
    Ok(())
}

#[cfg(not(target_os = "linux"))]
fn read_without_waiting(_: &File, _: &mut [u8], _: u64) -> io::Result<()> {
    Err(io::ErrorKind::Unsupported.into())
}
