//! Serves a Parquet decoder's short reads from a bounded cache of blocks of one source object.

use std::collections::VecDeque;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join_all;
use parking_lot::Mutex;
use stagedex_core::{Error, ErrorKind, Result};
use stagedex_rows::{Input, InputReader, join_input_path};
use stagedex_storage::{SourceBucket, SourceObject, SourceUrl};

use super::MIN_TASK_BYTES;
use crate::context::AttemptFiles;
use crate::memory::MIB;

const CACHE_BYTES: u64 = 32 * MIB;
pub(super) const MIN_BLOCK_BYTES: u64 = 64 << 10;
const MAX_BLOCK_BYTES: u64 = 4 * MIB;

/// `DECODER_MEMORY_BYTES` covers pages up to this total size.
const MAX_ORDINARY_PAGE_BYTES: u64 = 32 * MIB;
/// The upper limit on one page or footer.
const MAX_READ_BYTES: u64 = 256 * MIB;

/// Returns a block size at which the cache holds a block for each column, since a decoder
/// alternates between the columns of a row group.
pub(super) fn choose_block_bytes(column_count: usize) -> u64 {
    (CACHE_BYTES / (column_count as u64 + 2)).clamp(MIN_BLOCK_BYTES, MAX_BLOCK_BYTES)
}

/// The root of an object that is itself the source is its directory.
fn format_input_name(url: &SourceUrl, key: &str) -> String {
    let root = match key.strip_prefix(url.key()) {
        Some("") => key.rsplit_once('/').unwrap_or_default().0,
        _ => url.key(),
    };
    let relative_path = key[root.len()..].trim_start_matches('/');
    let path = join_input_path(url.format_object(root).as_ref(), relative_path.as_ref());
    path.display().to_string()
}

pub(super) struct ObjectReader {
    bucket: SourceBucket,
    object: SourceObject,
    files: Arc<AttemptFiles>,
    block_bytes: u64,
    /// Blocks and their offsets, least recently used first.
    blocks: Mutex<VecDeque<(u64, Bytes)>>,
    /// The decoder reports every failed read as invalid input, so the cause is kept here.
    error: Mutex<Option<Error>>,
}

impl ObjectReader {
    /// Calls `decode` with `object` as its input. A failed read takes precedence over its result.
    pub fn decode_object<T>(
        bucket: &SourceBucket,
        object: &SourceObject,
        files: &Arc<AttemptFiles>,
        block_bytes: u64,
        decode: impl FnOnce(&Input) -> Result<T>,
    ) -> Result<T> {
        let reader = Arc::new(Self {
            bucket: bucket.clone(),
            object: object.clone(),
            files: files.clone(),
            block_bytes,
            blocks: Mutex::default(),
            error: Mutex::default(),
        });
        let name = format_input_name(bucket.url(), &object.key);
        let result = decode(&Input::from_reader(
            &name,
            reader.clone(),
            object.size_bytes,
        ));
        let error = reader.error.lock().take();
        // To the scheduler, `TooLarge` means that a larger worker may succeed.
        error.map_or(result, Err).map_err(|error| match error.kind {
            ErrorKind::TooLarge => Error::invalid_input(error),
            _ => error,
        })
    }

    fn record_error(&self, error: Error) -> io::Error {
        io::Error::other(self.error.lock().get_or_insert(error).clone())
    }

    fn reserve_pages(&self, bytes: u64) -> Result<()> {
        let extra_bytes = bytes.saturating_sub(MAX_ORDINARY_PAGE_BYTES);
        let result = self
            .files
            .memory
            .fit_overhead_bytes(extra_bytes, MIN_TASK_BYTES);
        result.map_err(|error| {
            let name = self.bucket.url().format_object(&self.object.key);
            let page_mib = bytes / MIB;
            let error = error.with_context(format!(
                "{name}: its pages take {page_mib} MiB at once, with its footer"
            ));
            // Unlike the input's own `TooLarge`, this must leave the task to another worker.
            match error.kind {
                ErrorKind::TooLarge => Error::internal(error),
                _ => error,
            }
        })
    }

    fn read_bytes(&self, range: Range<u64>) -> Result<Bytes> {
        let length = range.end - range.start;
        if length > MAX_READ_BYTES {
            let name = self.bucket.url().format_object(&self.object.key);
            let message =
                format!("{name}: a page has {length} bytes; the limit is {MAX_READ_BYTES}");
            return Err(Error::new(ErrorKind::TooLarge, message));
        }
        self.reserve_pages(length)?;
        // A copy keeps a page that the decoder retains from holding a whole block in memory.
        let mut content = Vec::with_capacity(length as usize);
        let mut position = range.start;
        while position < range.end {
            let offset = position - position % self.block_bytes;
            let block = self.read_block(offset, range.end)?;
            let end = range.end.min(offset + block.len() as u64);
            content
                .extend_from_slice(&block[(position - offset) as usize..(end - offset) as usize]);
            position = end;
        }
        Ok(content.into())
    }

    /// Returns the block at `offset`. A miss also fetches following blocks before `end`, at once.
    fn read_block(&self, offset: u64, end: u64) -> Result<Bytes> {
        let mut blocks = self.blocks.lock();
        if let Some(index) = blocks.iter().rposition(|(start, _)| *start == offset) {
            let entry = blocks.remove(index).expect("the index was just found");
            blocks.push_back(entry.clone());
            return Ok(entry.1);
        }
        let end = end.min(offset + CACHE_BYTES / 2);
        let fetch = |start: u64| async move {
            let range = start..self.object.size_bytes.min(start + self.block_bytes);
            Ok((start, self.bucket.read_range(&self.object, range).await?))
        };
        let fetches = (offset..end).step_by(self.block_bytes as usize).map(fetch);
        let kept_count = ((CACHE_BYTES / self.block_bytes) as usize)
            .saturating_sub((end - offset).div_ceil(self.block_bytes) as usize);
        let evicted_count = blocks.len().saturating_sub(kept_count);
        blocks.drain(..evicted_count);
        let fetched = self.files.block_on(try_join_all(fetches))?;
        self.files.resume_computing()?;
        let block = fetched[0].1.clone();
        blocks.extend(fetched);
        Ok(block)
    }
}

impl InputReader for ObjectReader {
    fn read_range(&self, range: Range<u64>) -> io::Result<Bytes> {
        self.read_bytes(range)
            .map_err(|error| self.record_error(error))
    }

    fn require_memory(&self, bytes: u64) -> io::Result<()> {
        let result = self.reserve_pages(bytes);
        result.map_err(|error| self.record_error(error))
    }
}
