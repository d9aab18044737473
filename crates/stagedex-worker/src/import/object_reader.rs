//! Serves the reads of one attempt's decoders from the objects that an import may read.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use stagedex_core::{Error, ErrorKind, Result};
use stagedex_lakehouse::TableStore;
use stagedex_rows::{Input, InputReader, join_input_path};
use stagedex_storage::{SourceBucket, SourceBuckets, SourceObject, SourceUrl};

use super::policy::SourcePolicy;
use super::{CONCURRENT_REQUEST_COUNT, MIN_BUFFER_BYTES, MIN_TASK_BYTES};
use crate::context::AttemptFiles;
use crate::memory::MIB;

/// `DECODER_MEMORY_BYTES` covers pages up to this total size.
const MAX_ORDINARY_PAGE_BYTES: u64 = 32 * MIB;
/// The limit on a commit, a manifest or a file of deletion vectors, which are read whole.
const MAX_METADATA_BYTES: u64 = 1024 * MIB;
/// The limit on the files of a Delta Lake log, from its last checkpoint on.
const MAX_LOG_FILE_COUNT: usize = 1_000_000;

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

#[derive(Clone)]
pub(super) struct SourceReader {
    buckets: Arc<SourceBuckets>,
    policy: Arc<SourcePolicy>,
    files: Arc<AttemptFiles>,
    /// A decoder reports a failed read as invalid input, or ignores it, so the cause is kept here.
    error: Arc<Mutex<Option<Error>>>,
    /// The sum of each [`stagedex_lakehouse::HeldMemory`].
    held_bytes: Arc<AtomicU64>,
}

impl SourceReader {
    pub fn new(
        buckets: Arc<SourceBuckets>,
        policy: SourcePolicy,
        files: Arc<AttemptFiles>,
    ) -> Self {
        Self {
            buckets,
            policy: Arc::new(policy),
            files,
            error: Arc::default(),
            held_bytes: Arc::default(),
        }
    }

    /// Calls `decode`. A failed read takes precedence over its result.
    pub fn run_decoder<T>(&self, decode: impl FnOnce() -> Result<T>) -> Result<T> {
        let result = decode();
        let error = self.error.lock().take();
        // To the scheduler, `TooLarge` means that a larger worker may succeed.
        error.map_or(result, Err).map_err(|error| match error.kind {
            ErrorKind::TooLarge => Error::invalid_input(error),
            _ => error,
        })
    }

    pub fn open_bucket(&self, url: &SourceUrl) -> Result<SourceBucket> {
        self.policy
            .authorize_url(url)
            .map_err(Error::invalid_input)?;
        // The cause lies in this worker's configuration, so another worker may succeed.
        self.buckets.open_bucket(url).map_err(Error::internal)
    }

    /// `object` was listed at or below the URL of `bucket`.
    pub fn open_object(
        &self,
        bucket: &SourceBucket,
        object: &SourceObject,
        buffer_bytes: u64,
    ) -> Input {
        let reader = Arc::new(ObjectReader {
            source: self.clone(),
            bucket: bucket.clone(),
            object: object.clone(),
            buffer_bytes,
        });
        let name = format_input_name(bucket.url(), &object.key);
        Input::from_reader(&name, reader, object.size_bytes)
    }

    /// Opens a file that a table's metadata lists with `size_bytes`.
    pub fn open_table_file(
        &self,
        url: &SourceUrl,
        size_bytes: u64,
        buffer_bytes: u64,
    ) -> Result<Input> {
        let bucket = self.open_bucket(url)?;
        match self.run_requests([bucket.get_object()])?.pop().flatten() {
            Some(object) if object.size_bytes == size_bytes => {
                Ok(self.open_object(&bucket, &object, buffer_bytes))
            }
            Some(object) => Err(Error::invalid_input(format!(
                "{url} has {} bytes, but its table lists {size_bytes}",
                object.size_bytes
            ))),
            None => Err(Error::invalid_input(format!(
                "{url} does not exist; a vacuum or an expiry may have removed it from the snapshot"
            ))),
        }
    }

    fn record_error<T>(&self, result: Result<T>) -> Result<T> {
        result.map_err(|error| self.error.lock().get_or_insert(error).clone())
    }

    fn run_requests<T>(
        &self,
        requests: impl IntoIterator<Item = impl Future<Output = Result<T>>>,
    ) -> Result<Vec<T>> {
        let responses = stream::iter(requests).buffered(CONCURRENT_REQUEST_COUNT);
        let responses = self.files.block_on(responses.try_collect());
        self.record_error(responses.and_then(|it| self.files.resume_computing().map(|()| it)))
    }

    /// Reserves `bytes` besides the held ones. `describe` names what needs the memory.
    fn reserve_memory(&self, bytes: u64, describe: impl FnOnce() -> String) -> Result<()> {
        let total_bytes = bytes.saturating_add(self.held_bytes.load(Relaxed));
        let extra_bytes = total_bytes.saturating_sub(MAX_ORDINARY_PAGE_BYTES);
        let result = self
            .files
            .memory
            .fit_overhead_bytes(extra_bytes, MIN_TASK_BYTES);
        self.record_error(result.map_err(|error| {
            let error = error.with_context(describe());
            // Unlike the input's own `TooLarge`, this must leave the task to another worker.
            match error.kind {
                ErrorKind::TooLarge => Error::internal(error),
                _ => error,
            }
        }))
    }
}

impl TableStore for SourceReader {
    fn read_objects(&self, urls: &[SourceUrl]) -> Result<Vec<Option<Bytes>>> {
        let buckets = urls.iter().map(|url| self.open_bucket(url)).collect();
        let buckets: Vec<_> = self.record_error(buckets)?;
        let objects = self.run_requests(buckets.iter().map(SourceBucket::get_object))?;
        let sizes = objects.iter().flatten().map(|object| object.size_bytes);
        // A response is joined in a copy, and then decoded.
        self.require_memory(sizes.fold(0, u64::saturating_add).saturating_mul(3))?;
        self.run_requests(buckets.iter().zip(&objects).map(async |(bucket, object)| {
            let Some(object) = object else {
                return Ok(None);
            };
            match object.size_bytes {
                0 => Ok(Some(Bytes::new())),
                size @ ..=MAX_METADATA_BYTES => bucket.read_range(object, 0..size).await.map(Some),
                _ => Err(Error::invalid_input(format!(
                    "{} has more than {MAX_METADATA_BYTES} bytes",
                    bucket.url()
                ))),
            }
        }))
    }

    fn list_objects_after(&self, directory: &SourceUrl, offset: &str) -> Result<Vec<SourceObject>> {
        let bucket = self.record_error(self.open_bucket(directory))?;
        let require_memory = |bytes| self.require_memory(bytes);
        let listing = bucket.list_objects_after(offset, MAX_LOG_FILE_COUNT, &require_memory);
        Ok(self.run_requests([listing])?.remove(0))
    }

    fn open_parquet(&self, url: &SourceUrl, size_bytes: u64) -> Result<Input> {
        self.open_table_file(url, size_bytes, MIN_BUFFER_BYTES)
    }

    fn require_memory(&self, bytes: u64) -> Result<()> {
        self.reserve_memory(bytes, || {
            let total_mib = bytes.saturating_add(self.held_bytes.load(Relaxed)) / MIB;
            format!("the table's metadata and deletes take {total_mib} MiB")
        })
    }

    fn change_held_bytes(&self, old_bytes: u64, new_bytes: u64) {
        self.held_bytes
            .fetch_add(new_bytes.wrapping_sub(old_bytes), Relaxed);
    }
}

struct ObjectReader {
    source: SourceReader,
    bucket: SourceBucket,
    object: SourceObject,
    buffer_bytes: u64,
}

impl InputReader for ObjectReader {
    fn read_ranges(&self, ranges: &[Range<u64>]) -> io::Result<Vec<Bytes>> {
        let requests = ranges
            .iter()
            .map(|range| self.bucket.read_range(&self.object, range.clone()));
        self.source.run_requests(requests).map_err(io::Error::other)
    }

    fn get_buffer_bytes(&self) -> u64 {
        self.buffer_bytes
    }

    fn require_memory(&self, bytes: u64) -> io::Result<()> {
        let describe = || {
            let (name, page_mib) = (
                self.bucket.url().format_object(&self.object.key),
                bytes / MIB,
            );
            format!("{name}: its pages take {page_mib} MiB at once, with its footer")
        };
        self.source
            .reserve_memory(bytes, describe)
            .map_err(io::Error::other)
    }
}
