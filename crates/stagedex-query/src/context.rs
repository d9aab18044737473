//! One job's access to one snapshot: cancellable reads and opened index files.

use std::any::Any;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use stagedex_core::{FileRef, FileSource, RangeRequest, Result, Segment};
use stagedex_rows::RowReader;
use stagedex_text::TextPart;
use stagedex_vector::{PartitionFile, VectorModel, VectorSegment};
use tokio::sync::SemaphorePermit;

use crate::cache::{Admission, Cache, CacheKey, compute_object_key};
use crate::compute::{Cancellation, release_slot_during};
use crate::node::{MISS_PERMIT_COUNT, Node};
use crate::snapshot::{Snapshot, TableVersion};

const CANCELLATION_CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// Reading this much takes about as long as the further round trips of reading only some ranges.
const MAX_WHOLE_READ_BYTES: u64 = 8 << 20;
/// Reading over a gap saves a lookup in the cache, and never a request to the store.
const COALESCING_GAP_BYTES: u64 = 4 << 10;

/// Reads through the cache, and fails once the job is cancelled.
pub(crate) struct QueryFiles<'a> {
    cache: &'a Cache,
    cancellation: &'a Cancellation,
    admission: Admission,
}

impl FileSource for QueryFiles<'_> {
    fn read_ranges(&self, requests: &[RangeRequest<'_>]) -> Result<Vec<Bytes>> {
        self.cancellation.check()?;
        self.cache.read_with_admission(requests, self.admission)
    }
}

pub(crate) struct Context<'a> {
    pub node: &'a Arc<Node>,
    pub snapshot: Arc<Snapshot>,
    pub cancellation: &'a Cancellation,
    files: QueryFiles<'a>,
    scanned_files: QueryFiles<'a>,
}

impl<'a> Context<'a> {
    pub fn new(
        node: &'a Arc<Node>,
        version: &TableVersion,
        cancellation: &'a Cancellation,
    ) -> Result<Self> {
        let create_files = |admission| QueryFiles {
            cache: &node.cache,
            cancellation,
            admission,
        };
        let files = create_files(Admission::Always);
        Ok(Self {
            node,
            snapshot: Snapshot::load(node, version, &files)?,
            cancellation,
            files,
            scanned_files: create_files(Admission::IfIdleSpace),
        })
    }

    pub fn get_files(&self, admission: Admission) -> &QueryFiles<'a> {
        match admission {
            Admission::Always => &self.files,
            Admission::IfIdleSpace => &self.scanned_files,
        }
    }

    pub fn create_row_reader(&self, admission: Admission) -> RowReader<&QueryFiles<'a>> {
        let schema = self.snapshot.manifest().schema.clone();
        RowReader::new(
            schema,
            self.get_files(admission),
            self.node.fragment_cache.clone(),
        )
        .with_coalescing_gap(COALESCING_GAP_BYTES)
    }

    pub fn open_vector_segment(
        &self,
        key: CacheKey,
        segment: &Segment,
    ) -> Result<Arc<VectorSegment>> {
        self.node.cache.get_object(key, || {
            // The model and the directory come first. Reading them together saves a round trip.
            let requests = segment
                .files
                .iter()
                .take(2)
                .map(|f| (f, 0..f.content_length));
            self.files.read_ranges(&requests.collect::<Vec<_>>())?;
            let open_model = |file: &FileRef| self.open_vector_model(file);
            let opened = VectorSegment::open_with_model(segment, &self.files, &open_model)?;
            let size_bytes = opened.heap_bytes() as u64;
            Ok((opened, size_bytes))
        })
    }

    pub fn open_vector_model(&self, file: &FileRef) -> Result<Arc<VectorModel>> {
        let key = compute_object_key(("vector model", file));
        let open = || {
            let model = VectorModel::open(file, &self.files)?;
            let size_bytes = model.heap_bytes() as u64;
            Ok((model, size_bytes))
        };
        self.node.cache.get_object(key, open)
    }

    pub fn open_partition_file(&self, file: &FileRef) -> Result<Arc<PartitionFile>> {
        let open = || PartitionFile::open(file, &self.files);
        self.node.cache.open_file(file, open)
    }

    pub fn open_text_part(&self, file: &FileRef) -> Result<Arc<TextPart>> {
        self.node
            .cache
            .open_file(file, || TextPart::open(file, &self.files))
    }

    /// Opens those of `files` that are in memory, after loading the others if they are small.
    /// A query reads only ranges of the rest; loading them is left to the warm-up.
    pub fn open_loaded_files<T: Any + Send + Sync>(
        &self,
        files: &[&FileRef],
        open_file: fn(&Self, &FileRef) -> Result<Arc<T>>,
    ) -> Result<Vec<Option<Arc<T>>>> {
        let cache = &self.node.cache;
        let mut opened: Vec<_> = files.iter().map(|f| cache.find_open_file(f)).collect();
        let unopened = files.iter().zip(&opened).filter(|(_, file)| file.is_none());
        let missing = (unopened.map(|(&file, _)| file)).filter(|f| !cache.is_file_in_memory(f));
        let requests: Vec<_> = missing.map(|file| (file, 0..file.content_length)).collect();
        let missing_bytes = requests.iter().map(|(_, range)| range.end).sum();
        if (1..=MAX_WHOLE_READ_BYTES.min(self.node.get_working_memory_bytes()))
            .contains(&missing_bytes)
        {
            let _permit = self.reserve_miss_memory(missing_bytes)?;
            self.files.read_ranges(&requests)?;
        }
        for (file, opened) in files.iter().zip(&mut opened) {
            if opened.is_none() && cache.is_file_in_memory(file) {
                *opened = Some(open_file(self, file)?);
            }
        }
        Ok(opened)
    }

    /// Waits until this job may hold `bytes` of index files that may not be cached. Content that
    /// finds no room in the cache is held outside it, and hundreds of queries may miss at once.
    pub fn reserve_miss_memory(&self, bytes: u64) -> Result<Option<SemaphorePermit<'a>>> {
        let max_bytes = self.node.get_working_memory_bytes().max(1);
        let permit_count = bytes.min(max_bytes) * u64::from(MISS_PERMIT_COUNT) / max_bytes;
        let permit = self.wait_for(self.node.miss_permits.acquire_many(permit_count as u32))?;
        Ok(permit.ok())
    }

    /// Blocks until `future` is ready or the job is cancelled, and lets another job compute.
    pub fn wait_for<T>(&self, future: impl Future<Output = T>) -> Result<T> {
        let mut future = std::pin::pin!(future);
        if let Some(output) = (&mut future).now_or_never() {
            return Ok(output);
        }
        let wait = async {
            let environment = self.node.environment();
            loop {
                match (environment.timeout(CANCELLATION_CHECK_INTERVAL, &mut future)).await {
                    Some(output) => return Ok(output),
                    None => self.cancellation.check()?,
                }
            }
        };
        release_slot_during(|| self.node.runtime.block_on(wait))
    }
}
