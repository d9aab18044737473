//! The store handle, and the mapping from paths to endpoints and keys.

use std::collections::BTreeMap;
use std::ops::Add;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use object_store::ObjectStore;
use object_store::memory::InMemory;
use object_store::path::Path;
use parking_lot::Mutex;
use stagedex_core::{Error, Result, SharedEnvironment, SystemEnvironment};
use tokio::sync::Semaphore;
use twox_hash::XxHash3_64;

use crate::clients::{Clients, Endpoint};
use crate::counters::{AtomicCounters, StoreCounters};
use crate::file::ReadGoal;
use crate::hedge::MAX_COPY_COUNT;
use crate::options::{CloudProvider, StoreOptions};
use crate::read_window::WindowMap;
use crate::table_cache::TableCache;

/// The limit of a single PUT on Azure, which is lower than those of S3 and GCS. Nothing is uploaded
/// in parts, so no upload can be orphaned.
pub const MAX_OBJECT_SIZE: u64 = 5000 << 20;

/// The directory of this crate's own objects, which listings omit.
pub(crate) const RESERVED_DIRECTORY: &str = "_store";

/// The directory that has an object for each table. A store without one holds no data.
pub const HEAD_DIRECTORY: &str = "heads";

/// Bounds the sockets of a process, however many of its threads use files. Records are exempt, so
/// that a lease renewal never waits behind row data.
pub(crate) const MAX_CONCURRENT_TRANSFERS: usize = 128;
/// The same for the reads of queries. A cold one needs hundreds of small ranges in one round trip.
pub(crate) const MAX_LOW_LATENCY_READS: usize = 512;

const DEFAULT_RETRY_TIMEOUT: Duration = Duration::from_secs(60);

pub(crate) struct Shared {
    cloud_provider: Option<CloudProvider>,
    pub endpoints: Vec<Endpoint>,
    pub record_refusal: Box<dyn Fn() + Send + Sync>,
    /// See [`Store::confirm_access`].
    pub is_access_confirmed: AtomicBool,
    /// See [`Store::probe_updates_of_missing_keys`].
    pub updates_missing_keys: AtomicBool,
    /// Whether this process has seen the record of each endpoint, whose absence then shows a loss.
    pub has_endpoint_records: AtomicBool,
    /// The write id of each endpoint's record, which identifies its volume.
    pub record_write_ids: Vec<Mutex<Option<u64>>>,
    /// See [`Store::bind_volume`].
    pub is_volume_bound: AtomicBool,
    /// Empty, or ends with a slash.
    pub prefix: String,
    pub environment: SharedEnvironment,
    /// The label of a new store is empty.
    counters_by_label: Mutex<BTreeMap<String, Arc<AtomicCounters>>>,
    pub tables: TableCache,
    /// A single endpoint has none, since a cloud store needs all of the
    /// reads in flight that the permits allow, however long each takes.
    pub read_windows: Option<WindowMap>,
    pub transfer_permits: Semaphore,
    pub low_latency_permits: Semaphore,
    pub hedge_permits: Semaphore,
}

/// A path, resolved to the endpoint that holds it and its key there.
pub(crate) struct Location<'a> {
    pub endpoint_index: usize,
    pub client: &'a dyn ObjectStore,
    pub path: &'a str,
    pub key: Path,
}

/// A handle to the object store. Clones share connections, counters and cached checksum tables.
///
/// Paths are relative to the store's prefix and consist of non-empty segments separated by
/// slashes. Dropping the future of a write leaves its outcome unknown.
#[derive(Clone)]
pub struct Store {
    pub(crate) shared: Arc<Shared>,
    pub(crate) retry_timeout: Duration,
    pub(crate) min_attempt_timeout: Duration,
    /// The counters of this handle's label.
    pub(crate) counters: Arc<AtomicCounters>,
    pub(crate) read_goal: ReadGoal,
    /// See [`Store::with_unreadable_records_as_damage`].
    pub(crate) reports_unreadable_records: bool,
}

impl Store {
    /// Connects to the store and checks `options.endpoints` against the recorded list.
    pub async fn open(options: &StoreOptions, environment: SharedEnvironment) -> Result<Self> {
        let (clients, prefix) = options.build_clients(&environment)?;
        let store = Self::from_clients(options.get_cloud_provider(), clients, prefix, environment);
        store.check_token().await?;
        store.check_endpoint_list(&options.endpoints).await?;
        (store.shared.has_endpoint_records).store(true, Ordering::Relaxed);
        Ok(store)
    }

    /// Wraps `client`, which should not retry writes by itself.
    pub fn new(client: Arc<dyn ObjectStore>, environment: SharedEnvironment) -> Self {
        Self::new_with_endpoints(vec![client], environment)
    }

    /// Like [`Self::new`], with one of `clients`, which must not be empty, for each endpoint.
    pub fn new_with_endpoints(
        clients: Vec<Arc<dyn ObjectStore>>,
        environment: SharedEnvironment,
    ) -> Self {
        let clients = Clients::from_clients(clients);
        Self::from_clients(None, clients, String::new(), environment)
    }

    /// Returns an empty store in this process's memory, on the system's clocks.
    pub fn new_in_memory() -> Self {
        Self::new(Arc::new(InMemory::new()), Arc::new(SystemEnvironment))
    }

    pub(crate) fn from_clients(
        cloud_provider: Option<CloudProvider>,
        clients: Clients,
        prefix: String,
        environment: SharedEnvironment,
    ) -> Self {
        let counters = Arc::<AtomicCounters>::default();
        let read_windows = (clients.endpoints.len() > 1).then(WindowMap::new);
        let shared = Shared {
            read_windows,
            cloud_provider,
            record_write_ids: Vec::from_iter(clients.endpoints.iter().map(|_| Mutex::default())),
            is_volume_bound: AtomicBool::new(
                clients.endpoints.len() > 1 || cloud_provider.is_some(),
            ),
            endpoints: clients.endpoints,
            record_refusal: clients.record_refusal,
            is_access_confirmed: AtomicBool::new(false),
            has_endpoint_records: AtomicBool::new(false),
            updates_missing_keys: AtomicBool::new(false),
            prefix,
            environment,
            counters_by_label: Mutex::new([(String::new(), counters.clone())].into()),
            tables: TableCache::default(),
            transfer_permits: Semaphore::new(MAX_CONCURRENT_TRANSFERS),
            low_latency_permits: Semaphore::new(MAX_LOW_LATENCY_READS),
            hedge_permits: Semaphore::new(MAX_COPY_COUNT),
        };
        Self {
            shared: Arc::new(shared),
            retry_timeout: DEFAULT_RETRY_TIMEOUT,
            min_attempt_timeout: Duration::ZERO,
            counters,
            read_goal: ReadGoal::Throughput,
            reports_unreadable_records: false,
        }
    }

    /// Records that the process has passed its start-up checks, so its credentials and permissions
    /// were right. From now on every handle treats a 403 as an outage: it retries the request, and
    /// then returns a retryable error. Only a denied deletion still fails at once.
    pub fn confirm_access(&self) {
        self.shared
            .is_access_confirmed
            .store(true, Ordering::Relaxed);
    }

    /// Returns `None` for a custom endpoint.
    pub fn get_cloud_provider(&self) -> Option<CloudProvider> {
        self.shared.cloud_provider
    }

    /// Returns a handle that starts no new attempt after `retry_timeout` (by default 60 s).
    #[must_use]
    pub fn with_retry_timeout(&self, retry_timeout: Duration) -> Self {
        Self {
            retry_timeout,
            ..self.clone()
        }
    }

    /// Returns a handle whose every attempt waits at least `min_attempt_timeout` for the store.
    #[must_use]
    pub fn with_min_attempt_timeout(&self, min_attempt_timeout: Duration) -> Self {
        Self {
            min_attempt_timeout,
            ..self.clone()
        }
    }

    /// Returns a handle whose requests are counted under `label`. Labels are never removed.
    #[must_use]
    pub fn with_label(&self, label: &str) -> Self {
        let mut counters = self.shared.counters_by_label.lock();
        Self {
            counters: counters.entry(label.into()).or_default().clone(),
            ..self.clone()
        }
    }

    /// Sets the memory of cached checksum tables, which all clones share; 64 MiB by default.
    pub fn limit_checksum_cache(&self, capacity_bytes: u64) {
        self.shared.tables.set_capacity(capacity_bytes);
    }

    pub fn environment(&self) -> &SharedEnvironment {
        &self.shared.environment
    }

    /// Returns the totals of all handles.
    pub fn get_counters(&self) -> StoreCounters {
        let counters = self.shared.counters_by_label.lock();
        let counters = counters.values().map(|counters| counters.load());
        counters.fold(StoreCounters::default(), Add::add)
    }

    /// Returns the totals of each label that was passed to [`Self::with_label`].
    pub fn get_counters_by_label(&self) -> BTreeMap<String, StoreCounters> {
        let counters = self.shared.counters_by_label.lock();
        counters
            .iter()
            .filter(|(label, _)| !label.is_empty())
            .map(|(label, counters)| (label.clone(), counters.load()))
            .collect()
    }

    /// Returns the key of `path` in the bucket, which includes the store's prefix.
    pub fn get_bucket_key(&self, path: &str) -> String {
        [&self.shared.prefix, path].concat()
    }

    pub(crate) fn parse_key(&self, path: &str) -> Result<Path> {
        Path::parse(self.get_bucket_key(path))
            .map_err(|error| Error::invalid_input(format!("invalid store path {path:?}: {error}")))
    }

    pub fn count_endpoints(&self) -> usize {
        self.shared.endpoints.len()
    }

    /// Returns the index of the endpoint that holds `path`.
    pub fn select_endpoint(&self, path: &str) -> usize {
        (XxHash3_64::oneshot(path.as_bytes()) % self.shared.endpoints.len() as u64) as usize
    }

    pub(crate) fn locate<'a>(&'a self, path: &'a str) -> Result<Location<'a>> {
        self.locate_on(self.select_endpoint(path), path)
    }

    pub(crate) fn locate_on<'a>(
        &'a self,
        endpoint_index: usize,
        path: &'a str,
    ) -> Result<Location<'a>> {
        Ok(Location {
            endpoint_index,
            client: &*self.shared.endpoints[endpoint_index].client,
            path,
            key: self.parse_key(path)?,
        })
    }
}
