//! The entry points of a query node.

use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::FutureExt;
use parking_lot::Mutex;
use stagedex_cache::{Cache, CacheStatistics};
use stagedex_core::memory::MemoryPool;
use stagedex_core::timing::{TimePart, TimeParts};
use stagedex_core::{Cancellation, Error, ErrorKind, Result};
use stagedex_search::{
    Consistency, OutputFormat, Query, QueryOutput, QueryRequest, SharedProfile, Step,
    VerifyRequest, VerifyResponse,
};
use stagedex_storage::Store;
use stagedex_table::{MAX_STALENESS, ReadTarget, TableReader, VersionLease};
use stagedex_tier::{Cost, Impairment, Peers, Session, SessionTimes, Tier};

use crate::backend::SearchBackend;
use crate::error::{CheckedVersion, QueryError};
use crate::options::QueryEngineOptions;
use crate::store_files::StoreFiles;
use crate::thread_pools::{ThreadPool, ThreadPools};
use crate::verify::{Verifier, VerifyWorkers};

const RESOLVE_TIMEOUT: Duration = Duration::from_secs(30);
/// A read that the store does not answer holds its thread for about this long.
const STORE_RETRY_TIMEOUT: Duration = Duration::from_secs(30);
/// Content that no shard needs is freed after one to two times this long without use.
const EVICTION_INTERVAL: Duration = Duration::from_mins(5);

/// Answers queries. Clones share caches and threads.
#[derive(Clone)]
pub struct QueryEngine(Arc<Shared>);

struct Shared {
    store: Store,
    reader: TableReader,
    backend: Arc<SearchBackend>,
    tier: Tier<SearchBackend>,
    thread_count: usize,
}

impl QueryEngine {
    /// Opens the cache and joins the query tier. Background tasks run on the current Tokio runtime
    /// until the last clone is dropped.
    pub async fn start(store: Store, options: QueryEngineOptions) -> Result<Self> {
        let (store, thread_count) = (store.with_low_latency(), options.thread_count);
        let file_store = options.file_store.as_ref().unwrap_or(&store);
        let files = Arc::new(StoreFiles {
            store: file_store
                .with_retry_timeout(STORE_RETRY_TIMEOUT)
                .with_low_latency(),
            network_pool: ThreadPool::for_network(thread_count.div_ceil(4))?,
        });
        let cache = Cache::open(files, options.cache.clone())?;
        let pools = ThreadPools::new(thread_count, options.cache.disk.is_some())?;
        let memory = options.memory.clone();
        let backend = Arc::new(SearchBackend::new(
            cache,
            file_store.clone(),
            pools,
            thread_count - 1,
            memory,
        ));
        let weak_backend = Arc::downgrade(&backend);
        options.memory.add_reclaimer(move |missing_bytes| {
            if let Some(backend) = weak_backend.upgrade() {
                backend.cache.evict_bytes(missing_bytes);
            }
        });
        tokio::spawn(run_evictions(Arc::downgrade(&backend)));
        let reader = TableReader::new(store.clone());
        let tier = Tier::join(
            &store,
            reader.clone(),
            backend.clone(),
            options.to_tier_options(),
        );
        Ok(Self(Arc::new(Shared {
            tier: tier.await?,
            store,
            reader,
            backend,
            thread_count,
        })))
    }

    /// Runs `request` on one version of `table`. Dropping the future stops the work.
    pub async fn run_query(
        &self,
        table: &str,
        request: QueryRequest,
        format: OutputFormat,
    ) -> Result<QueryOutput, QueryError> {
        self.run_profiled_query(table, request, format, SharedProfile::default(), false)
            .await
    }

    /// Like [`Self::run_query`]. `profile` receives each finished step, also if a later one fails.
    /// A query that `is_cache_only` fails with `Overloaded` instead of waiting for the store.
    pub async fn run_profiled_query(
        &self,
        table: &str,
        request: QueryRequest,
        format: OutputFormat,
        profile: SharedProfile,
        is_cache_only: bool,
    ) -> Result<QueryOutput, QueryError> {
        request.validate()?;
        let environment = self.0.store.environment();
        let (arrival_time, timeout) = (environment.now(), request.get_timeout());
        let (deadline, is_exact) = (arrival_time + timeout, request.version.is_some());
        let selection = self.select_version(table, &request, deadline);
        let selected = if is_cache_only {
            selection
                .now_or_never()
                .ok_or_else(create_cache_only_error)?
        } else {
            selection.await
        };
        let lease = match selected {
            Err(error) if error.is_retryable() && environment.now() >= deadline => {
                let context = format!("the query exceeded timeout_ms = {}", timeout.as_millis());
                return Err(error.with_context(context).into());
            }
            result => result?,
        };
        let mut session = self.0.tier.start_session(table, &lease, deadline);
        session.record_query();
        if is_cache_only {
            session.forbid_store_reads();
        }
        if let Some(build) = lease.staged_build() {
            let loading = lease.protect(session.apply_staged_build(build));
            let remaining_time = deadline.saturating_sub(environment.now());
            let result = environment.timeout(remaining_time, loading).await;
            result.ok_or_else(|| create_timeout_error(timeout))??;
        }
        let (kind, version_time) = (request.get_kind(), environment.now() - arrival_time);
        let entry_times = Mutex::default();
        let start_attempt = || {
            let (searcher, snapshot) = (&self.0.backend.searcher, session.snapshot().clone());
            let mut query =
                searcher.start_query(snapshot, request.clone(), format, lease.staleness());
            query.start_profile(profile.clone(), version_time);
            self.run_steps(&session, query, &entry_times)
        };
        let work = lease.protect(self.memory().run_job(timeout / 2, start_attempt));
        let remaining_time = deadline.saturating_sub(environment.now());
        let result = environment.timeout(remaining_time, work).await;
        // On a busy machine, the work can end after the deadline but before its timer fires.
        let result = result.filter(|result| result.is_err() || environment.now() <= deadline);
        let result = result.map(|result| {
            result.map_err(|error| match error.kind {
                ErrorKind::NotCached if is_cache_only => create_cache_only_error(),
                _ => error,
            })
        });
        let (duration, metrics) = (environment.now() - arrival_time, self.peers().metrics());
        let SessionTimes {
            parts: mut times,
            last_node,
        } = session.get_times();
        times.add_parts(&entry_times.into_inner());
        times.add_time(TimePart::Version, version_time);
        times.add_remainder(TimePart::Other, duration);
        metrics.record_query(table, kind, duration.as_secs_f64());
        match find_failure_cause(result.as_ref()) {
            Some(cause) => metrics.record_failure(table, kind, cause),
            None => metrics.record_query_times(kind, &times),
        }
        let mut profile = profile.lock();
        (profile.times, profile.last_node) = (times, last_node);
        match result {
            // The node was paused or cut off past its pin. A repeat reads a version that is retained.
            Some(Err(error)) if error.kind == ErrorKind::Expired && !is_exact => {
                Err(Error::unavailable(format!("{error} during the query")).into())
            }
            Some(Err(error))
                if matches!(
                    error.kind,
                    ErrorKind::InvalidInput | ErrorKind::TooLarge | ErrorKind::NotFound
                ) =>
            {
                let checked_version = Some(CheckedVersion {
                    number: lease.record().id.number,
                    staleness_ms: lease.staleness().as_millis() as u64,
                });
                Err(QueryError {
                    error,
                    checked_version,
                })
            }
            Some(result) => Ok(result?),
            None => Err(create_timeout_error(timeout).into()),
        }
    }

    /// Reads every file of a version from the store, checks its checksums, and checks that each
    /// index holds each live row of the fragments that it covers exactly once.
    pub async fn verify_table(
        &self,
        table: &str,
        request: VerifyRequest,
        workers: Option<&dyn VerifyWorkers>,
    ) -> Result<VerifyResponse> {
        let Shared {
            store,
            reader,
            backend,
            tier,
            thread_count,
        } = &*self.0;
        let target = request
            .version
            .map_or(ReadTarget::Strong, ReadTarget::Exact);
        let lease = reader
            .resolve_version(table, target, RESOLVE_TIMEOUT)
            .await?;
        let session = tier.start_session(table, &lease, Duration::MAX);
        let (version, mut errors) = (lease.record().id.number, Vec::new());
        let verifier = Verifier {
            session: &session,
            backend,
            store,
            workers,
            parallelism: *thread_count,
        };
        let work = async {
            match lease.verify_manifest().await {
                Err(Error {
                    kind: ErrorKind::DamagedFile { .. },
                    message,
                }) => errors.push(message),
                result => result?,
            }
            let archive_errors = lease.verify_archive().await?;
            errors.extend(archive_errors.into_iter().map(|error| error.message));
            errors.extend(verifier.verify_version(table, *lease.record()).await?);
            Ok(())
        };
        lease.protect(work).await?;
        if !errors.is_empty() {
            // Files are missing for a good reason if the version expired while the node was paused.
            let target = ReadTarget::Exact(version);
            let current_lease = reader
                .resolve_version(table, target, RESOLVE_TIMEOUT)
                .await?;
            if current_lease.record().id != lease.record().id {
                let message = format!(
                    "table {table:?} was dropped and created again during the verification of \
                     version {version}"
                );
                return Err(Error::new(ErrorKind::Expired, message));
            }
        }
        Ok(VerifyResponse {
            ok: errors.is_empty(),
            version,
            errors,
        })
    }

    /// Answers what a [`stagedex_tier::Transport`] sent. Errors are encoded in the response.
    pub async fn handle_peer_request(&self, request: &[u8]) -> Bytes {
        self.0.tier.handle_request(request).await
    }

    /// The reader through which queries see versions.
    pub fn reader(&self) -> &TableReader {
        &self.0.reader
    }

    pub fn peers(&self) -> &Arc<Peers> {
        self.0.tier.peers()
    }

    pub fn memory(&self) -> &MemoryPool {
        &self.0.backend.memory
    }

    /// See [`Tier::is_ready`].
    pub fn is_ready(&self) -> bool {
        self.0.tier.is_ready()
    }

    pub fn list_impairments(&self) -> Vec<Impairment> {
        self.0.tier.list_impairments()
    }

    pub fn get_cache_statistics(&self) -> CacheStatistics {
        self.0.backend.cache.get_statistics()
    }

    /// Hands the node's shards over. The engine still answers the requests that reach it.
    pub async fn leave_tier(&self) {
        self.0.tier.leave().await;
    }

    async fn select_version(
        &self,
        table: &str,
        request: &QueryRequest,
        deadline: Duration,
    ) -> Result<VersionLease> {
        let (reader, environment) = (&self.0.reader, self.0.store.environment());
        let get_timeout = || {
            let timeout = deadline.saturating_sub(environment.now());
            // Error messages quote the timeout.
            Duration::from_millis(timeout.as_micros().div_ceil(1000) as u64)
        };
        let resolve = |target| reader.resolve_version(table, target, get_timeout());
        if let Some(build_id) = &request.staged_build {
            let id = build_id.parse().map_err(|_| {
                Error::conflict(format!(
                    "staged_build {build_id:?} is not the id of a build"
                ))
            })?;
            let min_version = request.min_version.unwrap_or(1);
            let allows_lag = request.consistency == Some(Consistency::Bounded);
            let resolution =
                reader.resolve_staged_build(table, id, min_version, allows_lag, get_timeout());
            return resolution.await;
        }
        if let Some(number) = request.version {
            return resolve(ReadTarget::Exact(number)).await;
        }
        let latest = match request.consistency.unwrap_or_default() {
            Consistency::Strong => resolve(ReadTarget::Strong).await?,
            Consistency::Bounded => resolve(ReadTarget::Bounded).await?,
        };
        let is_stale = latest.staleness() > MAX_STALENESS;
        match request.min_version {
            Some(number) if latest.record().id.number < number || is_stale => {
                resolve(ReadTarget::MinVersion(number)).await
            }
            // Nothing tells a node that the leader cannot find that the table was dropped.
            _ if is_stale && !self.peers().is_known_to_leader() => {
                resolve(ReadTarget::Strong).await
            }
            _ => Ok(latest),
        }
    }

    /// `times` receives the time of this node's own steps.
    async fn run_steps(
        &self,
        session: &Session<SearchBackend>,
        query: Query,
        times: &Mutex<TimeParts>,
    ) -> Result<QueryOutput> {
        let state = Arc::new(Mutex::new((query, Vec::new())));
        let advance_query = |state: &Mutex<(Query, _)>| {
            let (query, results) = &mut *state.lock();
            let start_time = Instant::now();
            let step = query.advance_query(std::mem::take(results))?;
            Ok((step, start_time.elapsed()))
        };
        let (mut task_cost, mut part) = (Cost::default(), TimePart::Plan);
        loop {
            let is_cheap = {
                let (query, results) = &*state.lock();
                query.is_next_step_cheap(results)
            };
            let start_time = Instant::now();
            let (step, step_time) = if is_cheap {
                advance_query(&state)?
            } else {
                {
                    // Apart from facets, a merge costs no more than the task whose results it merges.
                    let results = &state.lock().1;
                    task_cost.holds_input = !results.is_empty();
                    let facet_time = Query::estimate_facet_merge_time(results);
                    task_cost.cpu_time = task_cost.cpu_time.max(facet_time);
                }
                // A step consumes its input, so it cannot restart after a cheap job's CPU budget.
                let interest = Arc::new(());
                let job = session.run_job(task_cost, |permit| {
                    let (state, interest) = (state.clone(), Arc::downgrade(&interest));
                    let cancellation = Cancellation::new(move || match interest.strong_count() {
                        0 => Err(Error::unavailable("the query has ended")),
                        _ => Ok(()),
                    });
                    self.0.backend.pools.run_job(permit, move |_| {
                        cancellation.run_job(|| advance_query(&state))
                    })
                });
                job.await?
            };
            let wait_time = start_time.elapsed().saturating_sub(step_time);
            times.lock().add_time(TimePart::EntryQueue, wait_time);
            times.lock().add_time(part, step_time);
            part = TimePart::Merge;
            match step {
                Step::Done(output) => {
                    if let Some((column, vector)) = state.lock().0.get_searched_vector() {
                        session.record_query_vector(column, vector);
                    }
                    return Ok(output);
                }
                Step::Run {
                    task,
                    shard_indexes,
                    cost,
                } => {
                    task_cost = Cost {
                        cpu_time: cost.cpu_time,
                        kind: task.compute_kind(),
                        result_bytes: cost.result_bytes,
                        ..Cost::default()
                    };
                    session.record_read_columns(task.list_columns());
                    let results = session.run_task(task, &shard_indexes, task_cost).await?;
                    state.lock().1 = results;
                }
            }
        }
    }
}

fn create_cache_only_error() -> Error {
    let message = "the node has reached its limit of concurrent queries that wait for the store";
    Error::new(ErrorKind::Overloaded, message)
}

fn create_timeout_error(timeout: Duration) -> Error {
    let timeout_ms = timeout.as_millis();
    Error::unavailable(format!("the query exceeded timeout_ms = {timeout_ms}"))
}

/// `result` is `None` after a timeout.
fn find_failure_cause(result: Option<&Result<QueryOutput>>) -> Option<&'static str> {
    match result {
        Some(Ok(_)) => None,
        Some(Err(error)) if error.kind == ErrorKind::Overloaded => Some("overloaded"),
        Some(Err(error)) if error.is_retryable() => Some("unavailable"),
        Some(Err(_)) => Some("other"),
        None => Some("timeout"),
    }
}

async fn run_evictions(backend: Weak<SearchBackend>) {
    loop {
        tokio::time::sleep(EVICTION_INTERVAL).await;
        let Some(cache) = backend.upgrade().map(|backend| backend.cache.clone()) else {
            return;
        };
        tokio::task::spawn_blocking(move || cache.evict_idle_content());
    }
}
