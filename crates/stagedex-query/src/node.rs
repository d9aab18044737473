//! The caches, threads and connections that all queries of a process share.

use std::sync::{Arc, LazyLock, Weak};
use std::time::Duration;

use stagedex_core::{Result, SharedEnvironment};
use stagedex_rows::FragmentCache;
use stagedex_storage::Store;
use stagedex_table::TableReader;
use tokio::runtime::Handle;
use tokio::sync::Semaphore;

use crate::QueryEngineOptions;
use crate::bulk::BulkExecutor;
use crate::cache::Cache;
use crate::cluster::{Cluster, ManifestLoads};
use crate::compute::{Lane, LaneOptions, lower_thread_priority};
use crate::versions::ServedVersions;

/// A read that the store does not answer holds its thread for about this long.
const STORE_RETRY_TIMEOUT: Duration = Duration::from_secs(30);
/// The threads that may wait for the store, beyond those that compute.
const WAITING_THREAD_COUNT: usize = 256;
/// Refusing a shard wastes the work of its other shards, so overload is refused where queries enter.
const MAX_SHARD_QUEUE_DELAY: Duration = Duration::from_secs(1);
/// Snapshots with filter results, and Parquet footers, each get this fraction of the memory.
const METADATA_MEMORY_DIVISOR: u64 = 32;

/// Together, the permits stand for the working memory.
pub(crate) const MISS_PERMIT_COUNT: u32 = 1024;

type BuildPool = LazyLock<rayon::ThreadPool, Box<dyn FnOnce() -> rayon::ThreadPool + Send>>;

pub(crate) struct Node {
    pub options: QueryEngineOptions,
    pub store: Store,
    pub reader: TableReader,
    pub runtime: Handle,
    /// Files, and objects that outlive a version.
    pub cache: Cache,
    /// Objects of a single version. They are many and short-lived, so they have their own budget.
    pub version_cache: Cache,
    pub fragment_cache: FragmentCache,
    /// Bounds the size of the index files that queries fetch and search at once.
    pub miss_permits: Semaphore,
    pub query_lane: Arc<Lane>,
    /// Scans for fanned-out queries. They never wait for a peer, so nodes cannot deadlock.
    pub shard_lane: Arc<Lane>,
    pub background_lane: Arc<Lane>,
    pub verify_lane: Arc<Lane>,
    /// Runs shares of long searches while the other lanes leave cores idle.
    pub helper_lane: Arc<Lane>,
    pub bulk: BulkExecutor,
    /// Loads files. Its threads mostly wait, so they do not count against those of `bulk`.
    pub prefetch: BulkExecutor,
    /// Loads that nothing waits for, which must not delay the warm-up of a version.
    pub prefetch_lane: Arc<Lane>,
    /// Runs the tasks of large in-memory segments.
    pub build_pool: BuildPool,
    pub versions: ServedVersions,
    pub manifest_loads: ManifestLoads,
    pub cluster: Option<Cluster>,
}

impl Node {
    pub fn new(store: Store, mut options: QueryEngineOptions) -> Result<Self> {
        options.thread_count = options.thread_count.max(1);
        let thread_count = options.thread_count;
        let runtime = Handle::current();
        let store = store.with_low_latency();
        let files = store.with_retry_timeout(STORE_RETRY_TIMEOUT);
        let files = Arc::new(files.create_file_source(runtime.clone()));
        let memory_bytes = options.cache_size_bytes.min(options.memory_limit_bytes);
        let metadata_bytes = memory_bytes / METADATA_MEMORY_DIVISOR;
        let directory = options.cache_directory.as_deref();
        let disk = directory.map(|directory| (directory, options.cache_size_bytes));
        let max_bulk_query_count = 4 * thread_count.max(16);
        let query_lane = LaneOptions {
            name: "query",
            slot_count: thread_count,
            max_thread_count: thread_count + max_bulk_query_count + WAITING_THREAD_COUNT,
            max_queue_length: 1024 * thread_count.max(4),
            max_queue_delay: options.max_queue_delay,
            is_low_priority: false,
        };
        let background_lane = LaneOptions {
            name: "query-warm-up",
            slot_count: 8,
            max_thread_count: 32,
            max_queue_delay: Duration::MAX,
            is_low_priority: true,
            ..query_lane
        };
        let build_pool = move || {
            let builder = rayon::ThreadPoolBuilder::new().num_threads(thread_count);
            let builder = builder.thread_name(|_| "query-build".into());
            let pool = builder.start_handler(|_| lower_thread_priority()).build();
            pool.expect("the system can start threads")
        };
        Ok(Self {
            reader: TableReader::new(store.clone()),
            cache: Cache::new(files.clone(), memory_bytes - 2 * metadata_bytes, disk)?,
            version_cache: Cache::new(files, metadata_bytes, None)?,
            fragment_cache: FragmentCache::new(metadata_bytes),
            miss_permits: Semaphore::new(MISS_PERMIT_COUNT as usize),
            query_lane: Lane::new(query_lane),
            shard_lane: Lane::new(LaneOptions {
                name: "query-shard",
                max_queue_delay: MAX_SHARD_QUEUE_DELAY,
                ..query_lane
            }),
            background_lane: Lane::new(background_lane),
            verify_lane: Lane::new(LaneOptions {
                name: "query-verify",
                slot_count: thread_count,
                max_thread_count: thread_count,
                ..background_lane
            }),
            helper_lane: Lane::new(LaneOptions {
                name: "query-helper",
                max_thread_count: thread_count,
                ..query_lane
            }),
            bulk: BulkExecutor::new(thread_count, max_bulk_query_count),
            prefetch: BulkExecutor::new(2 * thread_count.max(8), max_bulk_query_count),
            prefetch_lane: Lane::new(LaneOptions {
                name: "query-prefetch",
                ..background_lane
            }),
            build_pool: LazyLock::new(Box::new(build_pool)),
            versions: ServedVersions::default(),
            manifest_loads: ManifestLoads::default(),
            cluster: options.cluster.clone().map(Cluster::new),
            options,
            store,
            runtime,
        })
    }

    pub fn environment(&self) -> &SharedEnvironment {
        self.store.environment()
    }

    /// Sleeps without keeping the node alive, and returns it unless it was dropped.
    pub async fn upgrade_after(node: &Weak<Self>, delay: Duration) -> Option<Arc<Self>> {
        let sleep = node.upgrade()?.environment().sleep(delay);
        sleep.await;
        node.upgrade()
    }

    /// The most memory that one query or one index's in-memory segments should occupy.
    pub fn get_working_memory_bytes(&self) -> u64 {
        self.cache.memory_capacity_bytes() / 4
    }
}
