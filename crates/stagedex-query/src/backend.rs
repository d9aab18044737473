//! Runs the search crate's blocking work for the tier.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use stagedex_cache::{Cache, JobSlot, Medium, Pin, WaitCause};
use stagedex_core::memory::MemoryPool;
use stagedex_core::{Cancellation, FileRef, Result};
use stagedex_search::{
    Job, Resource, ResourceKind, Searcher, ShardResult, ShardTask, Snapshot, visit_resource_groups,
};
use stagedex_storage::{Store, verify_object};
use stagedex_table::Manifest;
use stagedex_tier::{Backend, DiskDelays, JobClass, Permit, Placement, ResourceList};
use tokio::sync::Semaphore;

use crate::thread_pools::ThreadPools;

pub(crate) struct SearchBackend {
    pub cache: Cache,
    pub searcher: Searcher,
    pub pools: Arc<ThreadPools>,
    pub memory: MemoryPool,
    /// The store that `cache` reads.
    store: Store,
    /// The further threads over which expensive jobs may spread their scans.
    scan_threads: Arc<Semaphore>,
}

impl SearchBackend {
    pub fn new(
        cache: Cache,
        store: Store,
        pools: ThreadPools,
        scan_thread_count: usize,
        memory: MemoryPool,
    ) -> Self {
        Self {
            searcher: Searcher::new(cache.clone()),
            memory,
            cache,
            store,
            pools: Arc::new(pools),
            scan_threads: Arc::new(Semaphore::new(scan_thread_count)),
        }
    }

    /// Runs `load` on a thread for loads, and again if it lacked memory.
    fn run_load<T: Send + 'static>(
        &self,
        load: impl FnOnce(&Cancellation) -> Result<T> + Clone + Send + 'static,
    ) -> BoxFuture<'static, Result<T>> {
        let (memory, pools) = (self.memory.clone(), self.pools.clone());
        let start_attempt = move || pools.run_load(load.clone());
        Box::pin(async move { memory.run_job(Duration::MAX, start_attempt).await })
    }
}

struct PermitSlot(Arc<Permit>);

impl JobSlot for PermitSlot {
    fn begin_wait(&self, cause: WaitCause) -> Result<()> {
        match cause {
            WaitCause::Disk => self.0.begin_disk_wait(),
            WaitCause::Store => self.0.begin_store_wait()?,
        }
        Ok(())
    }

    fn end_wait(&self) {
        self.0.end_wait();
    }

    fn may_bypass_disk(&self) -> bool {
        self.0.may_bypass_disk()
    }
}

impl Backend for SearchBackend {
    type Snapshot = Arc<Snapshot>;
    type Source = Resource;
    type Loaded = Vec<Pin>;
    type Task = ShardTask;
    type TaskResult = ShardResult;

    fn open_snapshot(
        &self,
        table: &str,
        manifest: Arc<Manifest>,
        related: &[&Arc<Snapshot>],
    ) -> (Arc<Snapshot>, u32) {
        let related = Vec::from_iter(related.iter().map(|it| it.as_ref()));
        let snapshot = Snapshot::new(table, manifest, &related);
        let shard_count = snapshot.shard_count();
        (Arc::new(snapshot), shard_count)
    }

    fn has_same_resources(
        &self,
        left: &Arc<Snapshot>,
        right: &Arc<Snapshot>,
        shard_index: u32,
    ) -> bool {
        left.has_same_resources(right, shard_index)
    }

    fn list_resources(
        &self,
        snapshot: &Arc<Snapshot>,
        shard_index: u32,
        is_partial: bool,
        list: &mut ResourceList<'_, Resource>,
    ) {
        let convert = |resource: Resource| stagedex_tier::Resource {
            id: resource.id,
            kind: match resource.kind {
                ResourceKind::Index => stagedex_tier::ResourceKind::Index,
                ResourceKind::Rows => stagedex_tier::ResourceKind::Rows,
                ResourceKind::Column => stagedex_tier::ResourceKind::Column,
            },
            memory_bytes: resource.memory_bytes,
            range_bytes: resource.range_bytes,
            spill_bytes: resource.resident_file().map(|file| file.content_length),
            is_derived: resource.is_derived(),
            is_vector_column: resource.is_vector_column(),
            column_key: resource
                .find_column()
                .map(|it| stagedex_tier::compute_column_key(snapshot.table(), it)),
            load_order: resource.get_load_order(),
            source: resource,
        };
        visit_resource_groups(snapshot, shard_index, is_partial, &mut |key, create| {
            list.add_group(key, || create().into_iter().map(convert).collect());
        });
    }

    fn measure_resource(&self, resource: &Resource) -> Option<BoxFuture<'static, Result<u64>>> {
        resource.needs_measurement().then(|| {
            let (searcher, resource) = (self.searcher.clone(), resource.clone());
            self.run_load(move |cancellation| searcher.measure_resource(&resource, cancellation))
        })
    }

    fn count_endpoints(&self) -> usize {
        self.store.count_endpoints()
    }

    fn find_endpoint(&self, resource: &Resource) -> Option<usize> {
        let file = resource.find_source_file()?;
        Some(self.store.select_endpoint(&file.path))
    }

    fn load_resource(
        &self,
        resource: &Resource,
        placement: Placement,
    ) -> BoxFuture<'static, Result<(Vec<Pin>, u64)>> {
        let (cache, searcher) = (self.cache.clone(), self.searcher.clone());
        let resource = resource.clone();
        self.run_load(move |cancellation| {
            let pins = match (placement, resource.resident_file()) {
                (Placement::Spilled, Some(file)) => {
                    let range = 0..file.content_length;
                    vec![cache.pin_ranges(file, &[range], Medium::Disk, cancellation)?]
                }
                (Placement::Memory, _) => {
                    searcher.load_resource(&resource, Medium::Memory, cancellation)?
                }
                _ => searcher.load_resource(&resource, Medium::Disk, cancellation)?,
            };
            let memory_bytes = pins.iter().map(Pin::count_memory_bytes).sum();
            Ok((pins, memory_bytes))
        })
    }

    fn receive_files(&self, files: Vec<(FileRef, Bytes)>) -> BoxFuture<'static, Result<Vec<Pin>>> {
        let cache = self.cache.clone();
        self.pools.run_in_background(move |_| {
            let pin_file = |(file, object): &(FileRef, Bytes)| {
                cache.pin_content(file, verify_object(file, object).ok()?)
            };
            Ok(files.iter().filter_map(pin_file).collect())
        })
    }

    fn limit_load_steps(&self, step_bytes: u64) {
        self.cache.limit_load_steps(step_bytes);
    }

    fn record_query_load(&self, job_count: f64) {
        self.pools.load_cores.record_query_load(job_count);
    }

    /// It counts each chunk, since a slow endpoint may take longer for one step than a stall lasts.
    fn count_read_bytes(&self) -> u64 {
        self.store.get_counters().read_bytes
    }

    fn measure_load_cpu_time(&self) -> Duration {
        *self.pools.load_cpu_time.lock()
    }

    fn measure_disk_delays(&self) -> DiskDelays {
        let [read, write] = self.cache.measure_disk_delays();
        DiskDelays { read, write }
    }

    fn run_task(
        &self,
        snapshot: &Arc<Snapshot>,
        task: &Arc<ShardTask>,
        shard_indexes: &[u32],
        permit: Permit,
    ) -> BoxFuture<'static, Result<ShardResult>> {
        let (permit, snapshot, task) = (Arc::new(permit), snapshot.clone(), task.clone());
        let slot = Arc::new(PermitSlot(permit.clone()));
        let searcher = Searcher::new(self.cache.with_job_slot(slot));
        let (shard_indexes, class) = (shard_indexes.to_vec(), permit.class());
        let scan_threads = (class == JobClass::Expensive).then(|| {
            let idle_count = self.scan_threads.available_permits() as u32;
            self.scan_threads.clone().try_acquire_many_owned(idle_count)
        });
        let (may_read_store, wait_time) = (permit.may_read_store(), permit.get_wait_time());
        self.pools.run_job(permit, move |cancellation| {
            let scan_threads = scan_threads.and_then(Result::ok);
            let job = Job {
                may_read_store,
                cancellation,
                thread_count: 1 + scan_threads.as_ref().map_or(0, |it| it.num_permits()),
            };
            let mut result = searcher.run_task(&snapshot, &task, &shard_indexes, &job)?;
            result.record_queue_time(&shard_indexes, class.as_str(), wait_time);
            Ok(result)
        })
    }
}
