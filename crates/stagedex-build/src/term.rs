//! One period of leadership. It knows the latest head of each table, and the builds that it runs.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use parking_lot::Mutex;
use stagedex_core::{SharedEnvironment, codec};
use stagedex_storage::Store;
use stagedex_table::{
    Leader, LeaderEvent, Operation, TableLayout, TableState, Transaction, TransactionClient,
    TransactionId, get_head_name,
};
use tokio::sync::{Notify, Semaphore, mpsc};
use tokio_util::sync::CancellationToken;

use crate::cleanup_failures::CleanupFailures;
use crate::dispatcher::Dispatcher;
use crate::leader_lease::get_poll_interval;
use crate::planning::check_index;
use crate::scheduler::{BuildKey, Scheduler};
use crate::statistics::has_last_failed;
use crate::{
    BuildProgress, BuildScope, BuildTimeline, CoordinatorOptions, LeaderStatistics, TableStatistics,
};

/// The number of tables that a leader takes over or cleans up at once.
pub(crate) const MAX_CONCURRENT_TABLE_COUNT: usize = 16;

/// The number of closed builds whose timeline and late completions a leader remembers.
const MAX_CLOSED_BUILD_COUNT: usize = 16;

/// What requests may see of a build that this term runs or ran.
#[derive(Default)]
pub(crate) struct BuildHandle {
    /// Set once the log is replayed.
    pub key: OnceLock<BuildKey>,
    /// The scheduler's progress time after the replay, and for how long the build had been idle then.
    pub inherited_idle_time: OnceLock<(Option<Duration>, Duration)>,
    /// Cancelled once `key` is set or the build is closed.
    pub loaded: CancellationToken,
    /// Set once the build is closed.
    pub timeline: OnceLock<BuildTimeline>,
    /// Whether a query waits until the staged build has resolved the latest writes.
    pub is_refresh_requested: AtomicBool,
}

/// A build that a head shows as open.
pub(crate) struct OpenBuild {
    pub scope: BuildScope,
    pub transaction: Transaction,
    pub handle: Arc<BuildHandle>,
    /// Whether it was opened in this term, and so has no older log.
    pub is_new: bool,
}

/// What a head shows that the term has not seen before.
#[derive(Default)]
pub(crate) struct Discoveries {
    pub is_new_table: bool,
    pub builds: Vec<OpenBuild>,
}

struct TableEntry {
    state: TableState,
    /// Transactions from this number on were opened in this term.
    first_own_number: u64,
    changed: Arc<Notify>,
    /// When the last complete cleanup pass began, or when this term first saw the table.
    cleaned_at: Duration,
    undeleted_orphan_count: u64,
}

#[derive(Default)]
struct Registry {
    tables: BTreeMap<String, TableEntry>,
    builds: BTreeMap<BuildScope, Arc<BuildHandle>>,
    closed_builds: VecDeque<BuildScope>,
    /// When this term first listed each other table, by the last segment of its head's path.
    unloaded_tables: BTreeMap<String, Duration>,
}

pub(crate) struct Term {
    pub epoch: u64,
    pub store: Store,
    pub environment: SharedEnvironment,
    pub options: Arc<CoordinatorOptions>,
    pub leader: Leader,
    pub client: TransactionClient,
    pub dispatcher: Dispatcher,
    /// Cancelling it ends the term and all of its futures.
    pub ended: CancellationToken,
    /// The highest epoch that a head showed.
    pub highest_epoch: AtomicU64,
    /// When the workers of the previous leader have had the time to connect.
    pub fleet_known_at: Duration,
    /// See [`CoordinatorOptions::max_row_range_count`].
    pub row_range_permits: Semaphore,
    /// By table, until when `auto_index` merges no key lookups, because that has failed. One damaged
    /// data file would otherwise stop the merges of all segments.
    pub key_lookup_retry_times: Mutex<BTreeMap<String, Duration>>,
    pub cleanup_failures: CleanupFailures,
    registry: Mutex<Registry>,
}

impl Term {
    pub fn new(
        store: &Store,
        options: &Arc<CoordinatorOptions>,
        epoch: u64,
    ) -> (Arc<Self>, mpsc::UnboundedReceiver<LeaderEvent>) {
        let environment = store.environment().clone();
        let planner = options.planner.clone();
        let (leader, events) = Leader::with_hooks(
            store.clone(),
            epoch,
            options.settings,
            Box::new(move |spec, schema| check_index(&*planner, spec, schema)),
            options.publisher.clone(),
        );
        let term = Arc::new(Self {
            epoch,
            store: store.clone(),
            options: options.clone(),
            fleet_known_at: environment.now()
                + get_poll_interval(&options.settings) * if epoch > 1 { 2 } else { 0 },
            row_range_permits: Semaphore::new(options.max_row_range_count as usize),
            client: TransactionClient::new(Arc::new(leader.clone()), environment.clone()),
            leader,
            dispatcher: Dispatcher::new(store, epoch, options),
            environment,
            ended: CancellationToken::new(),
            highest_epoch: AtomicU64::new(epoch),
            key_lookup_retry_times: Mutex::default(),
            cleanup_failures: CleanupFailures::default(),
            registry: Mutex::default(),
        });
        (term, events)
    }

    pub fn stop(&self) {
        self.ended.cancel();
        self.leader.stop();
        self.dispatcher.close_connections();
    }

    /// Runs a future until it completes or the term ends.
    pub fn spawn<F>(self: &Arc<Self>, create_future: impl FnOnce(Arc<Self>) -> F)
    where
        F: Future + Send + 'static,
    {
        let future = self.ended.clone();
        let future = future.run_until_cancelled_owned(create_future(self.clone()));
        self.environment.spawn(future.map(drop).boxed());
    }

    /// Records `state`, unless a later one is known. The caller must drive the discovered builds.
    pub fn record_table(&self, state: TableState) -> Discoveries {
        let head = state.head.clone();
        let mut discoveries = Discoveries::default();
        let registry = &mut *self.registry.lock();
        // A request for a table that never existed, whose sequence is 0, must leave nothing behind.
        let known = registry.tables.get(&head.name);
        if head.sequence <= known.map_or(0, |entry| entry.state.head.sequence) {
            return discoveries;
        }
        discoveries.is_new_table = known.is_none();
        if discoveries.is_new_table {
            let path = TableLayout::new(&head.name).get_head_path();
            registry.unloaded_tables.remove(get_head_name(&path));
        }
        let entry = registry.tables.entry(head.name.clone());
        let entry = entry.or_insert_with(|| TableEntry {
            state: state.clone(),
            first_own_number: head.next_transaction_number,
            changed: Arc::default(),
            cleaned_at: self.environment.now(),
            undeleted_orphan_count: 0,
        });
        entry.state = state;
        entry.changed.notify_waiters();
        let transactions = head.transactions.values();
        for transaction in transactions.filter(|open| open.operation.is_scheduled()) {
            let scope = BuildScope {
                table: head.name.clone(),
                transaction: transaction.id,
            };
            if !registry.builds.contains_key(&scope) {
                discoveries.builds.push(OpenBuild {
                    handle: registry.builds.entry(scope.clone()).or_default().clone(),
                    scope,
                    transaction: transaction.clone(),
                    is_new: transaction.id.number >= entry.first_own_number,
                });
            }
        }
        discoveries
    }

    /// Gives each of the listed tables that this term has not loaded an orphan age too.
    pub fn record_head_paths(&self, head_paths: &[String]) {
        let registry = &mut *self.registry.lock();
        let loaded = registry.tables.keys();
        let loaded = BTreeSet::from_iter(loaded.map(|name| TableLayout::new(name).get_head_path()));
        let unloaded = head_paths.iter().filter(|path| !loaded.contains(*path));
        let unloaded = unloaded.map(|path| get_head_name(path)).map(|name| {
            let time = registry.unloaded_tables.get(name).copied();
            (name.to_owned(), time.unwrap_or(self.environment.now()))
        });
        registry.unloaded_tables = unloaded.collect();
    }

    /// Restarts the orphan age of a listed path that has no head, as after an interrupted creation.
    pub fn record_missing_head(&self, head_path: &str) {
        let registry = &mut *self.registry.lock();
        registry.unloaded_tables.remove(get_head_name(head_path));
        self.cleanup_failures
            .record_success(get_head_name(head_path));
    }

    /// `cleaned_at` is the start of the age for this term alone.
    fn measure_orphan_age(&self, head_name: &str, cleaned_at: Duration) -> Duration {
        let start_time = self.cleanup_failures.get_start_time(head_name);
        let age = start_time.map(|time| self.environment.get_unix_time().saturating_sub(time));
        (self.environment.now().saturating_sub(cleaned_at)).max(age.unwrap_or_default())
    }

    /// Returns the latest state of `table` that this term has seen.
    pub fn get_table(&self, table: &str) -> Option<TableState> {
        Some(self.registry.lock().tables.get(table)?.state.clone())
    }

    /// See [`Self::key_lookup_retry_times`].
    pub fn get_key_lookup_delay(&self, table: &str) -> Duration {
        let retry_time = self.key_lookup_retry_times.lock().get(table).copied();
        retry_time
            .unwrap_or_default()
            .saturating_sub(self.environment.now())
    }

    pub fn get_statistics(&self) -> LeaderStatistics {
        let progress_times = self.dispatcher.inspect(Scheduler::list_progress_times);
        let attempts = self.dispatcher.inspect(Scheduler::get_attempt_totals);
        let now = self.environment.now();
        let registry = self.registry.lock();
        let measure_idle_time = |scope: &BuildScope, progress_time: Duration| {
            let handle = registry.builds.get(scope);
            let inherited = handle.and_then(|handle| handle.inherited_idle_time.get());
            let inherited = inherited.filter(|(load_time, _)| *load_time == Some(progress_time));
            now.saturating_sub(progress_time) + inherited.map_or(Duration::ZERO, |(_, time)| *time)
        };
        let describe_table = |(name, entry): (&String, &TableEntry)| {
            let builds = self.leader.list_cached_builds(name).unwrap_or_default();
            let head_path = TableLayout::new(name).get_head_path();
            TableStatistics {
                name: name.clone(),
                manifest: entry.state.manifest.clone(),
                build_idle_times: progress_times
                    .iter()
                    .filter(|(scope, _)| scope.table == *name)
                    .map(|(scope, time)| measure_idle_time(scope, *time))
                    .collect(),
                has_build_failed: has_last_failed(&builds, Operation::Build),
                has_import_failed: has_last_failed(&builds, Operation::Import),
                max_orphan_age: self
                    .measure_orphan_age(get_head_name(&head_path), entry.cleaned_at),
                undeleted_orphan_count: entry.undeleted_orphan_count,
            }
        };
        let unloaded = registry
            .unloaded_tables
            .iter()
            .map(|(name, time)| TableStatistics {
                name: name.clone(),
                manifest: None,
                build_idle_times: Vec::new(),
                has_build_failed: None,
                has_import_failed: None,
                max_orphan_age: self.measure_orphan_age(name, *time),
                undeleted_orphan_count: 0,
            });
        let tables = registry
            .tables
            .iter()
            .map(describe_table)
            .chain(unloaded)
            .collect();
        LeaderStatistics { tables, attempts }
    }

    /// Calls `poll` with each new state of `table`, which this term has seen, until it returns a
    /// value.
    pub async fn wait_for_table<T>(
        &self,
        table: &str,
        mut poll: impl FnMut(&TableState) -> Option<T>,
    ) -> T {
        let signal = self
            .registry
            .lock()
            .tables
            .get(table)
            .map(|e| e.changed.clone());
        let signal = signal.unwrap_or_default();
        loop {
            let changed = signal.notified();
            if let Some(output) = self.get_table(table).and_then(|state| poll(&state)) {
                return output;
            }
            changed.await;
        }
    }

    pub async fn wait_until_closed(&self, table: &str, id: TransactionId) {
        let poll = |state: &TableState| state.head.is_closed(id).then_some(());
        self.wait_for_table(table, poll).await;
    }

    pub fn get_build_handle(&self, table: &str, id: TransactionId) -> Option<Arc<BuildHandle>> {
        let scope = BuildScope {
            table: table.into(),
            transaction: id,
        };
        self.registry.lock().builds.get(&scope).cloned()
    }

    /// Forgets a closed build: at once, or if `is_visible`, after a number of later ones.
    pub fn retire_build(&self, scope: BuildScope, is_visible: bool) {
        let mut registry = self.registry.lock();
        let mut forgotten = Some(scope);
        if is_visible {
            registry.closed_builds.extend(forgotten.take());
            if registry.closed_builds.len() > MAX_CLOSED_BUILD_COUNT {
                forgotten = registry.closed_builds.pop_front();
            }
        }
        forgotten.map(|scope| registry.builds.remove(&scope));
    }

    pub fn get_progress(&self, table: &str, id: TransactionId) -> Option<BuildProgress> {
        let key = *self.get_build_handle(table, id)?.key.get()?;
        self.dispatcher
            .inspect(|scheduler| scheduler.get_progress(key))
    }

    /// Returns the `summary` of the build's outcome.
    pub fn encode_summary(&self, table: &str, id: TransactionId) -> Bytes {
        codec::encode_stored(&self.get_progress(table, id).unwrap_or_default())
    }

    /// Records a cleanup pass that began at `start_time`. It is complete if `undeleted_count` is 0.
    pub fn record_cleanup(&self, table: &str, start_time: Duration, undeleted_count: u64) {
        if let Some(entry) = self.registry.lock().tables.get_mut(table) {
            entry.undeleted_orphan_count = undeleted_count;
            if undeleted_count == 0 {
                entry.cleaned_at = entry.cleaned_at.max(start_time);
            }
        }
        if undeleted_count == 0 {
            let head_path = TableLayout::new(table).get_head_path();
            self.cleanup_failures
                .record_success(get_head_name(&head_path));
        }
    }
}
