//! Writes and verified reads of immutable files.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use futures::future::{BoxFuture, OptionFuture, try_join};
use futures::{FutureExt, StreamExt, TryFutureExt, TryStreamExt, stream};
use object_store::GetOptions;
use roaring::RoaringBitmap;
use stagedex_core::{
    AlignedBuffer, Error, FileRef, FileSource, Fragment, RangeRequest, Result,
    count_requested_bytes, memory,
};
use tokio::runtime::Handle;

use crate::checksum::check_object_size;
use crate::confirmation::confirm_damage;
use crate::read_window::ReadQueue;
use crate::retry::{Failure, LARGE_REQUEST_TIMEOUT};
use crate::store::MAX_LOW_LATENCY_READS;
use crate::{CHECKSUM_BLOCK_SIZE, ChecksumTable, EncodedFile, Store};

/// Reading this many unneeded bytes costs about as much as one more request to a local store.
const MAX_GAP_BYTES: u64 = 256 << 10;

/// What the requests of one [`Store::read_ranges`] are planned for.
#[derive(Clone, Copy)]
pub(crate) enum ReadGoal {
    /// Few requests, and a fair share of the connections for each task.
    Throughput,
    /// All requests at once, and none so long that one connection's bandwidth delays the read.
    /// Stalled requests are hedged.
    Latency,
}

impl ReadGoal {
    fn get_max_concurrent_count(self) -> usize {
        match self {
            Self::Throughput => 32,
            Self::Latency => MAX_LOW_LATENCY_READS,
        }
    }

    /// Neighboring ranges are not coalesced beyond this length.
    fn get_max_span_bytes(self) -> u64 {
        match self {
            Self::Throughput => u64::MAX,
            Self::Latency => 4 << 20,
        }
    }
}

/// Whole blocks of one file that one GET fetches, and the requests that they serve.
struct Span<'a> {
    file: &'a FileRef,
    range: Range<u64>,
    request_indexes: Vec<usize>,
}

/// Rounds `requests` to blocks and coalesces those that are close to each other.
fn plan_spans<'a>(requests: &[RangeRequest<'a>], max_span_bytes: u64) -> Result<Vec<Span<'a>>> {
    let mut order: Vec<usize> = (0..requests.len()).collect();
    order.sort_by_key(|&index| (requests[index].0, requests[index].1.start));
    let mut spans: Vec<Span<'a>> = Vec::new();
    for index in order {
        let (file, ref range) = requests[index];
        file.check_range(range)?;
        // An empty file is still fetched, so that reading it whole proves that it exists.
        if range.is_empty() && file.content_length > 0 {
            continue;
        }
        let start = range.start - range.start % CHECKSUM_BLOCK_SIZE;
        let end = range.end.next_multiple_of(CHECKSUM_BLOCK_SIZE);
        let end = end.min(file.content_length);
        let can_extend = |span: &&mut Span<'_>| {
            span.file == file
                && start <= span.range.end + MAX_GAP_BYTES
                && (start < span.range.end || end - span.range.start <= max_span_bytes)
        };
        match spans.last_mut().filter(can_extend) {
            Some(span) => {
                span.range.end = span.range.end.max(end);
                span.request_indexes.push(index);
            }
            None => spans.push(Span {
                file,
                range: start..end,
                request_indexes: vec![index],
            }),
        }
    }
    Ok(spans)
}

impl Store {
    /// Makes each read finish sooner, with more requests and connections.
    #[must_use]
    pub fn with_low_latency(mut self) -> Self {
        self.read_goal = ReadGoal::Latency;
        self
    }

    /// Writes the concatenation of `content`. No other content may ever be written to `path`.
    pub async fn write_file(&self, path: &str, content: Vec<Bytes>) -> Result<FileRef> {
        self.upload_file(EncodedFile::encode(path, content, 0))
            .await
    }

    /// Like [`Self::write_file`], for a file that has a footer or was hashed on another thread.
    pub async fn upload_file(&self, encoded: EncodedFile) -> Result<FileRef> {
        let payload = encoded.chunks.into_iter().collect();
        let _permit = self.shared.transfer_permits.acquire().await;
        self.upload(&self.locate(&encoded.file.path)?, payload)
            .await?;
        Ok(encoded.file)
    }

    /// Returns the verified content of `file`, with one request.
    pub async fn read_file(&self, file: &FileRef) -> Result<Bytes> {
        self.read_range(file, 0..file.content_length).await
    }

    /// Returns the offsets of the deleted rows of `fragment`.
    pub async fn read_deleted_offsets(&self, fragment: &Fragment) -> Result<RoaringBitmap> {
        let deletions = fragment.deletions.clone().unwrap_or_default();
        match &deletions.file {
            Some(file) => deletions.decode_offsets(&self.read_file(file).await?),
            None => deletions.decode_offsets(&[]),
        }
    }

    pub async fn read_range(&self, file: &FileRef, range: Range<u64>) -> Result<Bytes> {
        Ok(self.read_ranges(&[(file, range)]).await?.swap_remove(0))
    }

    /// The asynchronous form of [`FileSource::read_ranges`], with the same guarantees.
    ///
    /// Each result keeps all the blocks that were fetched with it in memory.
    pub async fn read_ranges(&self, requests: &[RangeRequest<'_>]) -> Result<Vec<Bytes>> {
        self.read_ranges_with_progress(requests, || ()).await
    }

    /// Like [`Self::read_ranges`]. Calls `on_progress` after each response.
    pub async fn read_ranges_with_progress(
        &self,
        requests: &[RangeRequest<'_>],
        on_progress: impl Fn(),
    ) -> Result<Vec<Bytes>> {
        let spans = plan_spans(requests, self.read_goal.get_max_span_bytes())?;
        let reads: Vec<BoxFuture<'_, _>> = spans
            .iter()
            .map(|span| async move { Ok((span, self.read_span(span).await?)) }.boxed())
            .collect();
        let mut reads =
            stream::iter(reads).buffer_unordered(self.read_goal.get_max_concurrent_count());
        let mut buffers = vec![Bytes::new(); requests.len()];
        while let Some((span, blocks)) = reads.try_next().await? {
            on_progress();
            for &index in &span.request_indexes {
                let range = &requests[index].1;
                let start = (range.start - span.range.start) as usize;
                buffers[index] = blocks.slice(start..(range.end - span.range.start) as usize);
            }
        }
        Ok(buffers)
    }

    /// The asynchronous form of [`FileSource::read_unverified_ranges`]. Calls `on_progress` after each response.
    pub async fn read_unverified_ranges(
        &self,
        requests: &[RangeRequest<'_>],
        on_progress: impl Fn(),
    ) -> Result<Vec<Bytes>> {
        let mut reads: Vec<BoxFuture<'_, _>> = requests
            .iter()
            .enumerate()
            .map(|(index, (file, range))| {
                let read = self.read_unverified_range(file, range.clone());
                read.map_ok(move |content| (index, content)).boxed()
            })
            .collect();
        // The readers of an exchange start together, and must not all ask the same endpoints first.
        let random = self.environment().generate_random() as usize;
        reads.rotate_left(random.checked_rem(requests.len()).unwrap_or(0));
        let reads = stream::iter(reads).buffer_unordered(self.read_goal.get_max_concurrent_count());
        let contents: BTreeMap<_, _> = reads.inspect(move |_| on_progress()).try_collect().await?;
        Ok(contents.into_values().collect())
    }

    async fn read_unverified_range(&self, file: &FileRef, range: Range<u64>) -> Result<Bytes> {
        file.check_range(&range)?;
        let table_range = ChecksumTable::get_object_range(file)?;
        let is_before_table = range.start < table_range.start;
        if range.is_empty() || is_before_table && range.end > table_range.start {
            return self.read_range(file, range).await;
        }
        let shift = u64::from(!is_before_table) * (table_range.end - table_range.start);
        let content = self.download_range(file, range.start + shift..range.end + shift);
        Ok(content.await?.into_bytes())
    }

    /// Returns the object's bytes, checksum table included, in an aligned buffer. Only the size is
    /// checked: pass them to [`verify_object`](crate::verify_object) before use.
    ///
    /// An object counts as damaged if MinIO keeps failing to read it, but reads its own record.
    pub async fn read_unverified_object(&self, file: &FileRef) -> Result<Bytes> {
        let read =
            |store: Self| async move { store.download_range(file, 0..file.size_bytes).await };
        let index = self.select_endpoint(&file.path);
        let check = |store: Self| async move { store.check_endpoint(index).await.is_ok() };
        let object = self.detect_unreadable_object(&file.path, read, check).await;
        Ok(object?.into_bytes())
    }

    /// Returns the verified checksum table of `file`, from the cache if possible.
    pub async fn read_checksum_table(&self, file: &FileRef) -> Result<ChecksumTable> {
        let range = ChecksumTable::get_object_range(file)?;
        let download = || async {
            let table = self.download_range(file, range).await?;
            ChecksumTable::decode(file, table.into_bytes())
        };
        let cell = self.shared.tables.get_cell(file, self.environment().now());
        cell.get_or_try_init(download).await.cloned()
    }

    /// Returns a blocking [`FileSource`] whose connections and timers run on `runtime`.
    pub fn create_file_source(&self, runtime: Handle) -> StoreFileSource {
        let store = self.clone();
        StoreFileSource { store, runtime }
    }

    async fn read_span(&self, span: &Span<'_>) -> Result<Bytes> {
        confirm_damage(|| self.download_blocks(span.file, &span.range)).await
    }

    async fn download_blocks(&self, file: &FileRef, range: &Range<u64>) -> Result<Bytes> {
        let table_range = ChecksumTable::get_object_range(file)?;
        let table_length = table_range.end - table_range.start;
        let (blocks, table) = if (range.start..=range.end).contains(&table_range.start) {
            let object_range = range.start..range.end + table_length;
            let mut blocks = self.download_range(file, object_range).await?;
            let table_offset = (table_range.start - range.start) as usize;
            let table = blocks.remove(table_offset, table_length as usize);
            let table = ChecksumTable::decode(file, table)?;
            if range.end - range.start < file.content_length {
                // The cell is already full, or being filled, if this fails.
                _ = self
                    .shared
                    .tables
                    .get_cell(file, self.environment().now())
                    .set(table.clone());
            }
            (blocks, table)
        } else {
            let shift = table_length * u64::from(range.start > table_range.start);
            let blocks = self.download_range(file, range.start + shift..range.end + shift);
            try_join(blocks, self.read_checksum_table(file)).await?
        };
        let blocks = blocks.into_bytes();
        table.verify_blocks(file, range.start, &blocks)?;
        Ok(blocks)
    }

    /// Returns exactly the bytes of the object in `range`.
    async fn download_range(&self, file: &FileRef, range: Range<u64>) -> Result<AlignedBuffer> {
        let location = self.locate(&file.path)?;
        let is_partial = range != (0..file.size_bytes);
        let length = range.end - range.start;
        let options = GetOptions::new().with_range(is_partial.then_some(range));
        let socket_permits = match self.read_goal {
            ReadGoal::Throughput => &self.shared.transfer_permits,
            ReadGoal::Latency => &self.shared.low_latency_permits,
        };
        let queue = self.shared.read_windows.as_ref().map(|windows| ReadQueue {
            windows: windows.get_windows(self.select_endpoint(&file.path), &file.path),
            socket_permits,
            length,
            environment: self.environment(),
        });
        let _permit = OptionFuture::from(queue.is_none().then(|| socket_permits.acquire())).await;
        let response = self.download(&location, &options, LARGE_REQUEST_TIMEOUT, queue.as_ref());
        match response.await {
            Ok((metadata, body)) => check_object_size(file, metadata.size).map(|()| body),
            Err(failure @ (Failure::NotFound | Failure::RangeNotSatisfiable)) => {
                Err(Error::damaged_file(&file.path, failure))
            }
            Err(failure) => Err(failure.into_error("read", &file.path)),
        }
    }
}

/// A blocking [`FileSource`] over a [`Store`]. Copying and hashing run on the calling thread.
#[derive(Clone)]
pub struct StoreFileSource {
    store: Store,
    runtime: Handle,
}

impl FileSource for StoreFileSource {
    fn read_ranges(&self, requests: &[RangeRequest<'_>]) -> Result<Vec<Bytes>> {
        let read = || self.runtime.block_on(self.store.read_ranges(requests));
        memory::receive_bytes(count_requested_bytes(requests), read)
    }
}
