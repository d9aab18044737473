//! The I/O of one attempt. While it blocks, another attempt gets its compute permit.

use std::sync::Arc;
use std::thread::{self, ThreadId};
use std::time::Instant;

use bytes::Bytes;
use futures::FutureExt;
use parking_lot::Mutex;
use stagedex_build::{AttemptControl, AttemptTimes, INTERMEDIATE_FILE_PREFIX, Lease};
use stagedex_core::memory::MemoryAccount;
use stagedex_core::{FileRef, FileSource, RangeRequest, Result, Schema, TaskOutput};
use stagedex_index::{IndexType, RowSource, TaskContext};
use stagedex_rows::RowReader;
use stagedex_storage::{EncodedFile, Store};
use stagedex_table::TableLayout;

use crate::attempt_memory::AttemptMemory;
use crate::compute_permits::PermitClaim;
use crate::executor::Resources;
use crate::index_types::{SCAN_WINDOW_COUNT, THREAD_MEMORY_BYTES};
use crate::shared_files::is_shared_file;
use crate::uploads::Uploads;

/// Runs the attempt on the calling thread, until all of its files are durable.
pub(crate) fn run_attempt(
    index_type: &dyn IndexType,
    lease: &Lease,
    files: &AttemptFiles,
) -> Result<TaskOutput> {
    let schema = lease.assignment.schema.clone();
    let fragments = FragmentFiles(files);
    let context = AttemptContext {
        lease,
        files,
        rows: fragments.create_reader(schema),
    };
    context.report_progress()?;
    let output = index_type.run_task(&lease.assignment, &context)?;
    files.wait_for_write(files.uploads.wait_for_files(|_| true))?;
    Ok(output)
}

pub(crate) struct AttemptFiles {
    resources: Arc<Resources>,
    layout: TableLayout,
    /// Counts requests under the name of the task's stage.
    pub store: Store,
    control: Arc<AttemptControl>,
    pub memory: Arc<AttemptMemory>,
    claim: Mutex<PermitClaim>,
    uploads: Uploads,
    /// A scan prefetches on another thread, while this one keeps computing under the permit.
    task_thread: ThreadId,
}

impl AttemptFiles {
    /// The calling thread becomes the task's thread.
    pub fn new(
        resources: Arc<Resources>,
        lease: &Lease,
        control: Arc<AttemptControl>,
        memory: Arc<AttemptMemory>,
    ) -> Self {
        Self {
            claim: Mutex::new(resources.permits.create_claim(lease.priority)),
            uploads: Uploads::default(),
            task_thread: thread::current().id(),
            layout: TableLayout::new(&lease.scope.table),
            store: resources.store.with_label(&lease.stage),
            resources,
            control,
            memory,
        }
    }

    /// A path is written only once, and an earlier run may have used `name`.
    fn get_unique_name(&self, name: &str) -> String {
        match self.memory.get_restart_count() {
            0 => name.to_owned(),
            count => format!("restart{count}-{name}"),
        }
    }

    /// The attempts of a stage have mostly consecutive leases and equal file names, so their files
    /// fill the store's endpoints evenly.
    pub fn get_file_path(&self, lease: &Lease, name: &str) -> String {
        let name = self.get_unique_name(name);
        let create_path = |prefix: &str| lease.get_file_path(&format!("{prefix}{name}"));
        self.store
            .choose_path(&name, lease.attempt.lease, create_path)
    }

    /// Like [`Self::get_file_path`], but avoids a slow endpoint.
    fn choose_responsive_path(&self, lease: &Lease, name: &str) -> Result<String> {
        let name = self.get_unique_name(name);
        let create_path = |prefix: &str| lease.get_file_path(&format!("{prefix}{name}"));
        let path = (self.store).choose_responsive_path(&name, lease.attempt.lease, create_path);
        let _transfer = self.control.track_transfer();
        self.wait_for_write(path.map(Ok))
    }

    fn create_upload(&self, encoded: EncodedFile) -> impl Future<Output = Result<FileRef>> + use<> {
        let (resources, layout) = (self.resources.clone(), self.layout.clone());
        let (store, control) = (self.store.clone(), self.control.clone());
        async move {
            let _transfer = control.track_transfer();
            let file = if is_shared_file(&encoded.file.path) {
                resources.shared_files.upload_file(&layout, encoded).await?
            } else {
                store.upload_file(encoded).await?
            };
            control.record_progress();
            Ok(file)
        }
    }

    /// Most tasks end with a write, so the permit is taken again only by the next read or report.
    pub fn upload_file(&self, encoded: EncodedFile) -> Result<FileRef> {
        self.wait_for_write(self.create_upload(encoded))
    }

    /// Returns before the file is durable, if the worker has the memory to hold it meanwhile.
    fn start_upload(&self, encoded: EncodedFile) -> Result<FileRef> {
        self.wait_for_write(self.uploads.wait_for_vacancy())?;
        let (file, resources) = (encoded.file.clone(), &self.resources);
        let Some(reservation) = resources.memory.try_reserve_memory(file.size_bytes) else {
            return self.upload_file(encoded);
        };
        let upload = self.create_upload(encoded);
        let upload = async move {
            let _reservation = reservation;
            upload.await.map(drop)
        };
        self.uploads
            .start_upload(&resources.runtime, file.path.clone(), upload);
        Ok(file)
    }

    /// Runs `read` once the attempt's own files among `requests` exist.
    fn read_after_uploads(
        &self,
        requests: &[RangeRequest<'_>],
        read: impl Future<Output = Result<Vec<Bytes>>>,
    ) -> Result<Vec<Bytes>> {
        self.wait_for_read(async {
            let is_read = |path: &str| requests.iter().any(|(file, _)| *file.path == *path);
            self.uploads.wait_for_files(is_read).await?;
            read.await
        })
    }

    fn is_task_thread(&self) -> bool {
        thread::current().id() == self.task_thread
    }

    /// On the task's thread, releases the permit and adds the time of `wait` to the field `select`.
    fn wait_without_permit<T>(
        &self,
        select: fn(&mut AttemptTimes) -> &mut u64,
        wait: impl FnOnce() -> T,
    ) -> T {
        if !self.is_task_thread() {
            return wait();
        }
        self.claim.lock().release();
        let (start_time, output) = (Instant::now(), wait());
        self.control.add_time(select, start_time.elapsed());
        output
    }

    /// Reports progress, and blocks the task's thread until it may compute.
    pub fn resume_computing(&self) -> Result<()> {
        self.control.report_progress()?;
        self.resources.memory.check_resident_size();
        if self.is_task_thread() {
            self.claim.lock().acquire(&self.control)
        } else {
            Ok(())
        }
    }

    fn run_request<T>(&self, request: impl Future<Output = Result<T>>) -> Result<T> {
        let request = self.control.run_cancellable(request);
        self.resources.runtime.block_on(request)
    }

    /// Waits for a read, and does not take the permit again.
    pub fn block_on<T>(&self, request: impl Future<Output = Result<T>>) -> Result<T> {
        self.wait_without_permit(|it| &mut it.read_wait_us, || self.run_request(request))
    }

    fn wait_for_write<T>(&self, request: impl Future<Output = Result<T>>) -> Result<T> {
        self.wait_without_permit(|it| &mut it.write_wait_us, || self.run_request(request))
    }

    /// Returns the stored object of `file`, with its checksum table.
    pub fn read_unverified_object(&self, file: &FileRef) -> Result<Bytes> {
        self.wait_for_read(self.store.read_unverified_object(file))
    }

    fn read_shared_file(&self, file: &FileRef) -> Result<Bytes> {
        let shared_files = &self.resources.shared_files;
        if let Some(content) = shared_files.get_cached_file(file) {
            return Ok(content);
        }
        self.block_on(self.uploads.wait_for_files(|path| *path == *file.path))?;
        let read = || {
            let _read = self.control.track_transfer();
            shared_files.read_file(&self.resources.runtime, &self.layout, file)
        };
        let content = self.wait_without_permit(|it| &mut it.read_wait_us, read)?;
        self.resume_computing().map(|()| content)
    }

    pub fn wait_for_read<T>(&self, request: impl Future<Output = Result<T>>) -> Result<T> {
        let content = self.block_on(async {
            let _read = self.control.track_transfer();
            request.await
        })?;
        self.resume_computing().map(|()| content)
    }
}

impl FileSource for AttemptFiles {
    fn read_ranges(&self, requests: &[RangeRequest<'_>]) -> Result<Vec<Bytes>> {
        if let [(file, range)] = requests
            && *range == (0..file.content_length)
            && is_shared_file(&file.path)
        {
            return Ok(vec![self.read_shared_file(file)?]);
        }
        let record_progress = || self.control.record_progress();
        let read = self
            .store
            .read_ranges_with_progress(requests, record_progress);
        self.read_after_uploads(requests, read)
    }

    fn read_unverified_ranges(&self, requests: &[RangeRequest<'_>]) -> Result<Vec<Bytes>> {
        let record_progress = || self.control.record_progress();
        let read = self.store.read_unverified_ranges(requests, record_progress);
        self.read_after_uploads(requests, read)
    }

    fn wait_for_prefetch(&self, wait: &mut dyn FnMut()) -> Result<()> {
        self.wait_without_permit(|it| &mut it.read_wait_us, wait);
        self.resume_computing()
    }
}

/// Reserves memory for each window of a scan before it is read.
pub(crate) struct FragmentFiles<'a>(pub &'a AttemptFiles);

impl FragmentFiles<'_> {
    pub fn create_reader(&self, schema: Arc<Schema>) -> RowReader<&Self> {
        RowReader::new(schema, self, self.0.resources.fragments.clone()).with_prefetch()
    }
}

impl FileSource for FragmentFiles<'_> {
    fn read_ranges(&self, requests: &[RangeRequest<'_>]) -> Result<Vec<Bytes>> {
        let lengths = requests
            .iter()
            .map(|(_, range)| range.end.saturating_sub(range.start));
        let bytes = THREAD_MEMORY_BYTES + SCAN_WINDOW_COUNT * lengths.sum::<u64>();
        self.0.memory.require_overhead_bytes(bytes)?;
        self.0.read_ranges(requests)
    }

    fn wait_for_prefetch(&self, wait: &mut dyn FnMut()) -> Result<()> {
        self.0.wait_for_prefetch(wait)
    }
}

struct AttemptContext<'a> {
    lease: &'a Lease,
    files: &'a AttemptFiles,
    rows: RowReader<&'a FragmentFiles<'a>>,
}

impl TaskContext for AttemptContext<'_> {
    fn files(&self) -> &dyn FileSource {
        self.files
    }

    fn rows(&self) -> &dyn RowSource {
        &self.rows
    }

    fn write_file(&self, name: &str, chunks: Vec<Bytes>) -> Result<FileRef> {
        let path = self.files.choose_responsive_path(self.lease, name)?;
        self.files
            .start_upload(EncodedFile::encode(&path, chunks, 0))
    }

    fn write_intermediate_file(&self, name: &str, chunks: Vec<Bytes>) -> Result<FileRef> {
        let name = format!("{INTERMEDIATE_FILE_PREFIX}{name}");
        let path = self.files.choose_responsive_path(self.lease, &name)?;
        // With all content after the checksum table, the read of a file's first block gets both.
        let length = chunks.iter().map(|chunk| chunk.len() as u64).sum();
        self.files
            .start_upload(EncodedFile::encode(&path, chunks, length))
    }

    fn require_memory(&self, bytes: u64) -> Result<()> {
        self.files.memory.require_task_bytes(bytes)
    }

    fn check_memory(&self, bytes: u64) -> Result<()> {
        self.files.memory.check_task_bytes(bytes)
    }

    fn find_memory_account(&self, max_bytes: u64) -> Result<Option<MemoryAccount>> {
        self.files.memory.create_account(max_bytes)
    }

    fn report_progress(&self) -> Result<()> {
        self.files.resume_computing()
    }
}
