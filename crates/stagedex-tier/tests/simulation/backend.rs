//! A search that returns its shards' fragments, and that counts its reads of the store.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use stagedex_core::{Error, ErrorKind, FileRef, FragmentId, Result};
use stagedex_storage::Store;
use stagedex_table::{Manifest, Shard};
use stagedex_tier::{
    Backend, DiskDelays, JobClass, Permit, Placement, Resource, ResourceKind, ResourceList,
};
use twox_hash::XxHash3_64;

use crate::cluster::{SECOND, THREAD_COUNT};
use crate::host::Host;
use crate::writer::TABLE;

pub const LOAD_BYTES_PER_SECOND: f64 = 100e6;
/// A derived resource computes for this long without reading, on a twentieth of a core.
pub const DERIVED_LOAD_TIME: Duration = Duration::from_secs(40);
/// The column of [`TABLE`] that all files of [`ResourceKind::Column`] hold.
pub const COLUMN: &str = "column";
const CHUNK_BYTES: u64 = 1 << 20;

#[derive(Clone, Copy, Default)]
pub struct Hardware {
    /// If set, tasks take this many times their CPU time, and only `THREAD_COUNT` compute at once.
    pub slowdown: Option<u32>,
    /// Since when the disk has answered no read.
    pub disk_hang_time: Option<Duration>,
    pub fails_tasks: bool,
}

#[derive(Clone)]
pub struct FakeBackend {
    store: Store,
    loaded: Arc<Mutex<BTreeMap<Arc<str>, Weak<()>>>>,
    /// Loads share the node's bandwidth.
    pub link: Arc<tokio::sync::Mutex<()>>,
    pub read_bytes: Arc<AtomicU64>,
    load_cpu_time: Arc<Mutex<Duration>>,
    pub cold_task_count: Arc<AtomicU64>,
    /// The calls of `run_task`, counted once for each of their shards.
    pub shard_task_count: Arc<AtomicU64>,
    /// Added to the duration of every task.
    pub task_delay: Arc<Mutex<Duration>>,
    pub hardware: Arc<Mutex<Hardware>>,
    /// If set, tasks compute on it.
    pub host: Arc<OnceLock<Arc<Host>>>,
    threads: Arc<tokio::sync::Semaphore>,
}

impl FakeBackend {
    pub fn new(store: Store, cold_task_count: Arc<AtomicU64>) -> Self {
        Self {
            store,
            loaded: Arc::default(),
            link: Arc::default(),
            read_bytes: Arc::default(),
            load_cpu_time: Arc::default(),
            cold_task_count,
            shard_task_count: Arc::default(),
            task_delay: Arc::default(),
            hardware: Arc::default(),
            host: Arc::default(),
            threads: Arc::new(tokio::sync::Semaphore::new(THREAD_COUNT)),
        }
    }

    pub fn count_loaded_files(&self) -> usize {
        let loaded = self.loaded.lock();
        loaded.values().filter(|it| it.strong_count() > 0).count()
    }

    pub fn holds_column(&self) -> bool {
        let loaded = self.loaded.lock();
        loaded
            .iter()
            .any(|(path, it)| path.ends_with(COLUMN) && it.strong_count() > 0)
    }

    fn is_loaded(&self, file: &FileRef) -> bool {
        let loaded = self.loaded.lock();
        loaded
            .get(&file.path)
            .is_some_and(|it| it.strong_count() > 0)
    }
}

fn iterate_files(shard: &Shard) -> impl Iterator<Item = &FileRef> {
    let segments = shard.segments.iter().flatten();
    segments.flat_map(|entry| &entry.segment.files)
}

fn get_resource_kind(file: &FileRef) -> ResourceKind {
    if file.path.ends_with("column") {
        ResourceKind::Column
    } else {
        ResourceKind::Index
    }
}

impl Backend for FakeBackend {
    type Snapshot = Vec<Arc<Shard>>;
    type Source = FileRef;
    type Loaded = Arc<()>;
    /// The time for which the task computes.
    type Task = Duration;
    type TaskResult = Vec<FragmentId>;

    fn open_snapshot(
        &self,
        _: &str,
        manifest: Arc<Manifest>,
        _: &[&Self::Snapshot],
    ) -> (Vec<Arc<Shard>>, u32) {
        let shards = manifest.compute_layout().shards().to_vec();
        let shard_count = shards.len() as u32;
        (shards, shard_count)
    }

    fn has_same_resources(
        &self,
        left: &Self::Snapshot,
        right: &Self::Snapshot,
        index: u32,
    ) -> bool {
        left[index as usize] == right[index as usize]
    }

    fn list_resources(
        &self,
        shards: &Vec<Arc<Shard>>,
        index: u32,
        _: bool,
        list: &mut ResourceList<'_, FileRef>,
    ) {
        let create_resource = |file: &FileRef| Resource {
            id: XxHash3_64::oneshot(file.path.as_bytes()).into(),
            kind: get_resource_kind(file),
            memory_bytes: file.content_length,
            range_bytes: 0,
            spill_bytes: None,
            is_derived: file.path.ends_with("derived"),
            is_vector_column: false,
            column_key: Some(stagedex_tier::compute_column_key(TABLE, COLUMN)),
            load_order: 0,
            source: file.clone(),
        };
        let mut paths = BTreeSet::new();
        for file in iterate_files(&shards[index as usize]).filter(|it| paths.insert(&it.path)) {
            let resource = create_resource(file);
            list.add_group(Some(resource.id), || vec![resource]);
        }
    }

    fn load_resource(
        &self,
        file: &FileRef,
        _: Placement,
    ) -> BoxFuture<'static, Result<(Arc<()>, u64)>> {
        let (backend, file) = (self.clone(), file.clone());
        Box::pin(async move {
            backend.store.get_object_info(&file.path).await?;
            if file.path.ends_with("damaged") {
                return Err(Error::damaged_file(&file.path, "its checksum is wrong"));
            }
            if file.path.ends_with("derived") {
                for _ in 0..DERIVED_LOAD_TIME.as_secs() {
                    let slowdown = backend.hardware.lock().slowdown.unwrap_or(1);
                    backend.store.environment().sleep(SECOND * slowdown).await;
                    *backend.load_cpu_time.lock() += SECOND / 20;
                }
            }
            for offset in (0..file.content_length).step_by(CHUNK_BYTES as usize) {
                let _link = backend.link.lock().await;
                let length = CHUNK_BYTES.min(file.content_length - offset);
                let duration = Duration::from_secs_f64(length as f64 / LOAD_BYTES_PER_SECOND);
                backend.store.environment().sleep(duration).await;
                backend.read_bytes.fetch_add(length, Relaxed);
            }
            let handle = Arc::new(());
            backend
                .loaded
                .lock()
                .insert(file.path, Arc::downgrade(&handle));
            Ok((handle, file.content_length))
        })
    }

    fn receive_files(&self, _: Vec<(FileRef, Bytes)>) -> BoxFuture<'static, Result<Arc<()>>> {
        unreachable!("the simulated writer attaches no files")
    }

    /// `CHUNK_BYTES` is already the smallest step.
    fn limit_load_steps(&self, step_bytes: u64) {
        assert!(step_bytes >= CHUNK_BYTES && step_bytes.is_power_of_two());
    }

    fn count_read_bytes(&self) -> u64 {
        self.read_bytes.load(Relaxed)
    }

    fn measure_load_cpu_time(&self) -> Duration {
        *self.load_cpu_time.lock()
    }

    fn measure_disk_delays(&self) -> DiskDelays {
        let now = self.store.environment().now();
        DiskDelays {
            read: now - self.hardware.lock().disk_hang_time.unwrap_or(now),
            write: Duration::ZERO,
        }
    }

    fn run_task(
        &self,
        shards: &Vec<Arc<Shard>>,
        task: &Arc<Duration>,
        shard_indexes: &[u32],
        permit: Permit,
    ) -> BoxFuture<'static, Result<Vec<FragmentId>>> {
        self.shard_task_count
            .fetch_add(shard_indexes.len() as u64, Relaxed);
        let shards = shard_indexes.iter().map(|&index| &*shards[index as usize]);
        let is_warm = shards
            .clone()
            .flat_map(iterate_files)
            .all(|file| get_resource_kind(file) == ResourceKind::Column || self.is_loaded(file));
        let ids = shards
            .flat_map(|shard| &shard.fragments)
            .map(|it| it.id)
            .collect();
        let (backend, cpu_time) = (self.clone(), **task);
        Box::pin(async move {
            let (environment, is_cheap) = (
                backend.store.environment(),
                permit.class() == JobClass::Cheap,
            );
            if !is_warm && !permit.may_read_store() {
                return Err(Error::new(ErrorKind::NotCached, "a file is not loaded"));
            }
            if is_cheap && cpu_time > JobClass::CHEAP_CPU_BUDGET {
                environment.sleep(JobClass::CHEAP_CPU_BUDGET).await;
                return Err(Error::new(ErrorKind::Cancelled, "over budget"));
            }
            if !is_warm {
                backend.cold_task_count.fetch_add(1, Relaxed);
                backend.store.get_object_info("range").await?;
            }
            let delay = *backend.task_delay.lock();
            while backend.hardware.lock().disk_hang_time.is_some() {
                environment.sleep(SECOND).await;
            }
            let hardware = *backend.hardware.lock();
            if hardware.fails_tasks {
                return Err(Error::internal("injected failure"));
            }
            if let Some(host) = backend.host.get() {
                permit.record_thread_times(host.run_search(cpu_time).await);
            } else if let Some(slowdown) = hardware.slowdown {
                let _thread = backend.threads.acquire().await;
                environment.sleep(cpu_time * slowdown).await;
            } else {
                environment.sleep(cpu_time + delay).await;
            }
            Ok(ids)
        })
    }
}
