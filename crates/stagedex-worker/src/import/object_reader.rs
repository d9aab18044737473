//! Reads the ranges of one source object that a Parquet decoder asks for.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use stagedex_core::{Error, ErrorKind, Result};
use stagedex_rows::{Input, InputReader, join_input_path};
use stagedex_storage::{SourceBucket, SourceObject, SourceUrl};

use super::{CONCURRENT_REQUEST_COUNT, MIN_TASK_BYTES};
use crate::context::AttemptFiles;
use crate::memory::MIB;

/// `DECODER_MEMORY_BYTES` covers pages up to this total size.
const MAX_ORDINARY_PAGE_BYTES: u64 = 32 * MIB;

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
    buffer_bytes: u64,
    /// The decoder reports every failed read as invalid input, so the cause is kept here.
    error: Mutex<Option<Error>>,
}

impl ObjectReader {
    /// Calls `decode` with `object` as its input. A failed read takes precedence over its result.
    pub fn decode_object<T>(
        bucket: &SourceBucket,
        object: &SourceObject,
        files: &Arc<AttemptFiles>,
        buffer_bytes: u64,
        decode: impl FnOnce(&Input) -> Result<T>,
    ) -> Result<T> {
        let reader = Arc::new(Self {
            bucket: bucket.clone(),
            object: object.clone(),
            files: files.clone(),
            buffer_bytes,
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
}

impl InputReader for ObjectReader {
    fn read_ranges(&self, ranges: &[Range<u64>]) -> io::Result<Vec<Bytes>> {
        let requests = ranges
            .iter()
            .map(|range| self.bucket.read_range(&self.object, range.clone()));
        let responses = stream::iter(requests).buffered(CONCURRENT_REQUEST_COUNT);
        let contents = self.files.block_on(responses.try_collect());
        contents
            .and_then(|contents| self.files.resume_computing().map(|()| contents))
            .map_err(|error| self.record_error(error))
    }

    fn get_buffer_bytes(&self) -> u64 {
        self.buffer_bytes
    }

    fn require_memory(&self, bytes: u64) -> io::Result<()> {
        let result = self.reserve_pages(bytes);
        result.map_err(|error| self.record_error(error))
    }
}
