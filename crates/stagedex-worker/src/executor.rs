//! Admits attempts by memory, and runs each on a thread of its own.

use std::sync::Arc;
use std::time::Instant;

use async_trait::async_trait;
use stagedex_build::{
    AttemptControl, COLUMN_CHECK_STAGE, FILTER_STAGE, HISTORY_STAGE, Lease, PARTITION_STAGE,
    RESOLUTION_STAGE, ROW_MATCH_STAGE, TaskExecutor, WorkerCapacity, run_file_check,
};
use stagedex_core::timing::get_thread_cpu_time;
use stagedex_core::{Error, IndexKind, Result, TaskOutput};
use stagedex_index::IndexType;
use stagedex_rows::FragmentCache;
use stagedex_storage::{SourceBuckets, Store};
use stagedex_table::ManifestLoader;
use tokio::runtime::Handle;

use crate::attempt_memory::AttemptMemory;
use crate::column_check::run_column_check;
use crate::compaction::run_compaction_task;
use crate::compute_permits::ComputePermits;
use crate::context::{AttemptFiles, run_attempt};
use crate::import::run_import_task;
use crate::index_types::{get_index_type, get_overhead_bytes};
use crate::key_lookup::run_key_lookup_task;
use crate::key_shuffle::run_partition_task;
use crate::memory::{CACHE_DIVISOR, MIB, MemoryBudget};
use crate::row_match::run_row_match;
use crate::row_resolution::run_resolution_task;
use crate::shared_files::SharedFiles;
use crate::source_filters::run_filter_task;
use crate::table_versions::TableVersions;
use crate::verification::run_verify_task;
use crate::write_history::run_history_task;

/// The smallest supported `memory_limit_bytes`.
const MIN_MEMORY_LIMIT_BYTES: u64 = 256 * MIB;

/// With this fraction, a limit of 3 GiB keeps a model of 262,144 centroids of 768 dimensions.
const SHARED_FILE_DIVISOR: u64 = 9;

/// Tasks of several stages share these reads, so their requests are counted as a stage of their own.
const SHARED_FILE_LABEL: &str = "model";

const MAX_THREAD_COUNT: u32 = 1024;

#[derive(Clone)]
pub struct ExecutorOptions {
    /// The number of tasks that compute at once.
    pub thread_count: u32,
    /// The upper limit on the memory of the whole process.
    pub memory_limit_bytes: u64,
}

/// What all attempts of a worker share.
pub(crate) struct Resources {
    pub store: Store,
    pub runtime: Handle,
    pub permits: Arc<ComputePermits>,
    pub memory: Arc<MemoryBudget>,
    pub fragments: FragmentCache,
    pub shared_files: SharedFiles,
}

/// Runs the tasks of the built-in index types against the store.
pub struct Executor {
    resources: Arc<Resources>,
    manifests: ManifestLoader,
    capacity: WorkerCapacity,
    get_index_type: fn(&IndexKind) -> &'static dyn IndexType,
    sources: Option<Arc<SourceBuckets>>,
}

impl Executor {
    /// Tasks run on the blocking threads of the current Tokio runtime, up to five for each of
    /// `options.thread_count`. The runtime keeps those threads from one task to the next.
    pub fn new(store: Store, options: ExecutorOptions) -> Result<Self> {
        let ExecutorOptions {
            thread_count,
            memory_limit_bytes,
        } = options;
        if !(1..=MAX_THREAD_COUNT).contains(&thread_count) {
            return Err(Error::invalid_input(format!(
                "--threads must be from 1 to {MAX_THREAD_COUNT}, but is {thread_count}"
            )));
        }
        if memory_limit_bytes < MIN_MEMORY_LIMIT_BYTES {
            return Err(Error::invalid_input(format!(
                "--memory-limit must be at least {} MiB, but is {memory_limit_bytes} bytes",
                MIN_MEMORY_LIMIT_BYTES / MIB
            )));
        }
        let memory = MemoryBudget::new(memory_limit_bytes);
        let memory_bytes = memory.get_capacity_bytes();
        let cache_bytes = memory_limit_bytes / CACHE_DIVISOR;
        store.limit_checksum_cache(cache_bytes);
        let shared_bytes = memory_limit_bytes / SHARED_FILE_DIVISOR;
        let resources = Resources {
            shared_files: SharedFiles::new(store.with_label(SHARED_FILE_LABEL), shared_bytes),
            store,
            runtime: Handle::current(),
            permits: ComputePermits::new(thread_count),
            memory,
            fragments: FragmentCache::new(cache_bytes),
        };
        Ok(Self {
            manifests: ManifestLoader::new(resources.store.clone()),
            resources: Arc::new(resources),
            capacity: WorkerCapacity {
                thread_count,
                memory_bytes,
            },
            get_index_type,
            sources: None,
        })
    }

    /// Enables the tasks of imports, which read from `sources`.
    #[must_use]
    pub fn with_sources(mut self, sources: SourceBuckets) -> Self {
        self.sources = Some(Arc::new(sources));
        self
    }

    /// Replaces the mapping from index definitions to their implementations.
    #[must_use]
    pub fn with_index_types(mut self, get: fn(&IndexKind) -> &'static dyn IndexType) -> Self {
        self.get_index_type = get;
        self
    }
}

#[async_trait]
impl TaskExecutor for Executor {
    fn get_capacity(&self) -> WorkerCapacity {
        self.capacity
    }

    async fn run_attempt(
        &self,
        mut lease: Lease,
        control: Arc<AttemptControl>,
    ) -> Result<TaskOutput> {
        let task = &mut lease.assignment.task;
        // A task that was planned for a larger worker runs alone, and writes smaller files.
        let overhead_bytes = get_overhead_bytes(task);
        task.memory_bytes = task
            .memory_bytes
            .min(self.capacity.memory_bytes)
            .saturating_sub(overhead_bytes);
        let memory = Arc::new(AttemptMemory::new(task.memory_bytes, overhead_bytes));
        let attempt = Arc::new((lease, control, memory));
        let result = loop {
            let result = self.run_once(attempt.clone()).await;
            let (_, _, memory) = &*attempt;
            if !memory.finish_run() || result.is_ok() {
                break result;
            }
        };
        tokio::spawn(self.resources.memory.clone().release_when_idle());
        result
    }
}

impl Executor {
    /// Waits for the attempt's memory, and runs it from its start.
    async fn run_once(
        &self,
        attempt: Arc<(Lease, Arc<AttemptControl>, Arc<AttemptMemory>)>,
    ) -> Result<TaskOutput> {
        let (lease, control, memory) = &*attempt;
        let start_time = Instant::now();
        control
            .run_cancellable(memory.start_run(&self.resources.memory))
            .await?;
        control.add_time(|it| &mut it.memory_wait_us, start_time.elapsed());
        if memory.is_exclusive() {
            self.resources.fragments.clear();
            self.resources.shared_files.clear_cache();
        }
        if lease.is_file_check() {
            let store = self.resources.store.with_label(&lease.stage);
            let check = run_file_check(&store, lease, control);
            let start_time = Instant::now();
            let result = control.run_cancellable(check).await;
            control.add_time(|it| &mut it.read_wait_us, start_time.elapsed());
            return result;
        }
        let index_type = (self.get_index_type)(&lease.assignment.spec.kind);
        let (resources, sources) = (self.resources.clone(), self.sources.clone());
        let manifests = self.manifests.clone();
        let span = tracing::info_span!("task", build_id = %lease.scope.transaction,
            task_id = %lease.attempt.task, attempt_id = %lease.attempt, stage = lease.stage);
        let thread = self.resources.runtime.spawn_blocking(move || {
            let (lease, control, memory) = &*attempt;
            let files = AttemptFiles::new(resources, lease, control.clone(), memory.clone());
            let start_cpu_time = get_thread_cpu_time();
            let result = span.in_scope(|| {
                let versions = TableVersions {
                    lease,
                    files: &files,
                    loader: &manifests,
                };
                if lease.is_compaction() {
                    run_compaction_task(lease, &files)
                } else if lease.is_key_lookup() {
                    run_key_lookup_task(lease, &files)
                } else if lease.stage == COLUMN_CHECK_STAGE {
                    run_column_check(lease, &files)
                } else if lease.stage == ROW_MATCH_STAGE {
                    run_row_match(versions)
                } else if lease.stage == HISTORY_STAGE {
                    run_history_task(versions)
                } else if lease.stage == PARTITION_STAGE {
                    run_partition_task(lease, &files)
                } else if lease.stage == FILTER_STAGE {
                    run_filter_task(lease, &files)
                } else if lease.stage == RESOLUTION_STAGE {
                    run_resolution_task(versions)
                } else if lease.is_verification() {
                    run_verify_task(lease, &files, &manifests)
                } else if lease.is_import() {
                    run_import_task(lease, Arc::new(files), sources)
                } else {
                    run_attempt(index_type, lease, &files)
                }
            });
            control.add_time(|it| &mut it.cpu_us, get_thread_cpu_time() - start_cpu_time);
            result
        });
        // The error of a panicked thread includes the panic's message.
        thread.await.map_err(Error::internal)?
    }
}
