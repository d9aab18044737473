//! The handle of a coordinator process, which serves requests while it leads.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use parking_lot::Mutex;
use stagedex_core::{Error, FileRef, IndexSpec, Result, Segment};
use stagedex_storage::Store;
use stagedex_table::{NewIndex, Settings, TableClient, TableRequest, TableResponse};
use tokio_util::sync::CancellationToken;

use crate::election::{ElectionState, Role, run_terms};
use crate::scheduler::{FleetSummary, Scheduler};
use crate::term::Term;
use crate::{
    BuildRequest, BuildScope, BuildStatus, BuildTimeline, ConnectionToWorker, ImportPlanner,
    ImportRequest, JobPlan, LeaderStatistics, SegmentPlanner, TableCleanup, WorkerStatus,
};

/// Lets query nodes load new segments before the commit that publishes them.
#[async_trait]
pub trait CommitHook: Send + Sync + 'static {
    /// Called when all tasks are accepted. For `auto_index`, `indexes` has only the new segments.
    /// It may fail only with `DamagedFile`, after which the build recomputes that file.
    async fn prepare_commit(&self, scope: &BuildScope, indexes: &[NewIndex]) -> Result<()>;

    /// Called periodically while a build runs, with what has become final since the last call:
    /// finished `segments`, and accepted `files` of unfinished ones.
    async fn announce_files(
        &self,
        _scope: &BuildScope,
        _segments: Vec<(Arc<IndexSpec>, Segment)>,
        _files: Vec<(Arc<IndexSpec>, Vec<FileRef>)>,
    ) {
    }
}

#[derive(Clone)]
pub struct CoordinatorOptions {
    /// The URL at which other processes reach this coordinator. No other process may use it.
    pub url: String,
    pub settings: Settings,
    pub planner: Arc<dyn SegmentPlanner>,
    /// Without it, every import is refused.
    pub import_planner: Option<Arc<dyn ImportPlanner>>,
    /// The smallest ranged read that uses the store efficiently. The default suits a cloud store.
    pub min_read_bytes: u64,
    /// The time from an append until `auto_index` starts.
    pub auto_index_delay: Duration,
    pub commit_hook: Option<Arc<dyn CommitHook>>,
    /// The time after which a commit stops waiting for `commit_hook`.
    pub commit_hook_timeout: Duration,
    /// The upper limit on the bytes of a build's final files that the leader reads and verifies
    /// before the commit. Of the other files it checks the size.
    pub max_verified_bytes: u64,
}

impl CoordinatorOptions {
    pub fn new(url: String, settings: Settings, planner: Arc<dyn SegmentPlanner>) -> Self {
        Self {
            url,
            settings,
            planner,
            import_planner: None,
            min_read_bytes: 4 << 20,
            auto_index_delay: Duration::from_secs(1),
            commit_hook: None,
            commit_hook_timeout: Duration::from_secs(2),
            max_verified_bytes: 32 << 20,
        }
    }
}

/// A handle to a running coordinator.
///
/// Unless the coordinator leads, its requests fail with `Unavailable`. So does a request during
/// which it loses the lease, and the outcome of such a write is unknown.
#[derive(Clone)]
pub struct Coordinator(Arc<ElectionState>);

impl Coordinator {
    /// Starts to compete for the lease. Call it after binding the listener of `options.url`.
    pub fn start(store: Store, options: CoordinatorOptions) -> Result<Self> {
        options.settings.validate()?;
        let state = Arc::new(ElectionState {
            role: Mutex::new(Role::Standby(None)),
            stop_requested: CancellationToken::new(),
            stopped: CancellationToken::new(),
        });
        let environment = store.environment().clone();
        environment.spawn(Box::pin(run_terms(state.clone(), store, Arc::new(options))));
        Ok(Self(state))
    }

    /// Ends the term, closes the workers' connections and releases the lease.
    pub async fn stop(&self) {
        self.0.stop_requested.cancel();
        self.0.stopped.cancelled().await;
    }

    /// Returns the epoch if this coordinator leads.
    pub fn get_epoch(&self) -> Option<u64> {
        self.get_term().ok().map(|term| term.epoch)
    }

    /// Returns the URL of the latest known leader, without reading the store.
    pub fn get_leader_url(&self) -> Option<String> {
        match &*self.0.role.lock() {
            Role::Standby(url) => url.clone(),
            Role::Leader(term) => Some(term.options.url.clone()),
        }
    }

    /// Serves a worker in the background until either side closes `connection`.
    pub fn attach_worker(&self, connection: ConnectionToWorker) -> Result<()> {
        let serve = |term: Arc<Term>| async move { term.dispatcher.serve_worker(connection).await };
        self.get_term()?.spawn(serve);
        Ok(())
    }

    /// Returns the connected workers, idle ones included.
    pub fn list_workers(&self) -> Result<Vec<WorkerStatus>> {
        Ok(self.get_term()?.dispatcher.inspect(Scheduler::list_workers))
    }

    pub fn get_statistics(&self) -> Result<LeaderStatistics> {
        Ok(self.get_term()?.get_statistics())
    }

    /// Describes the connected workers, or a small default fleet if there are none.
    pub fn summarize_fleet(&self) -> Result<FleetSummary> {
        let term = self.get_term()?;
        Ok(term.dispatcher.inspect(Scheduler::summarize_fleet))
    }

    /// Returns the jobs that a build would run on `fleet`, without starting it.
    pub async fn plan_build(
        &self,
        table: &str,
        request: &BuildRequest,
        fleet: FleetSummary,
    ) -> Result<Vec<JobPlan>> {
        let term = self.get_term()?;
        run_in_term(&term, term.plan_build(table, request, fleet)).await
    }

    /// Starts a build. A repeat with the same `idempotency_key` returns the first build.
    pub async fn submit_build(
        &self,
        table: &str,
        request: BuildRequest,
        idempotency_key: Option<&str>,
    ) -> Result<BuildStatus> {
        let term = self.get_term()?;
        run_in_term(
            &term,
            term.submit_build(table, request, idempotency_key, None),
        )
        .await
    }

    /// Starts an import, which the methods for builds then observe, abort and retry.
    pub async fn submit_import(
        &self,
        table: &str,
        request: ImportRequest,
        idempotency_key: Option<&str>,
    ) -> Result<BuildStatus> {
        let term = self.get_term()?;
        run_in_term(
            &term,
            term.submit_import(table, request, idempotency_key, None),
        )
        .await
    }

    pub async fn get_build(&self, table: &str, build_id: &str) -> Result<BuildStatus> {
        self.wait_for_build(table, build_id, Duration::ZERO).await
    }

    /// Returns the build's status as soon as it is final, or after `timeout`.
    pub async fn wait_for_build(
        &self,
        table: &str,
        build_id: &str,
        timeout: Duration,
    ) -> Result<BuildStatus> {
        let term = self.get_term()?;
        run_in_term(
            &term,
            term.wait_for_build(table, build_id.parse()?, timeout),
        )
        .await
    }

    /// Returns the table's builds, oldest first.
    pub async fn list_builds(&self, table: &str) -> Result<Vec<BuildStatus>> {
        let term = self.get_term()?;
        run_in_term(&term, term.list_builds(table)).await
    }

    /// Returns the build's final status, which is `committed` if the commit came first.
    pub async fn abort_build(&self, table: &str, build_id: &str) -> Result<BuildStatus> {
        let term = self.get_term()?;
        run_in_term(&term, term.abort_build(table, build_id.parse()?)).await
    }

    /// Submits the request of a `conflict`, `aborted` or `failed` build again.
    pub async fn retry_build(
        &self,
        table: &str,
        build_id: &str,
        idempotency_key: Option<&str>,
    ) -> Result<BuildStatus> {
        let term = self.get_term()?;
        run_in_term(
            &term,
            term.retry_build(table, build_id.parse()?, idempotency_key),
        )
        .await
    }

    /// Returns the attempts of a running or recent build that this leader granted.
    pub async fn get_timeline(&self, table: &str, build_id: &str) -> Result<BuildTimeline> {
        let term = self.get_term()?;
        run_in_term(&term, term.get_timeline(table, build_id.parse()?)).await
    }

    /// Runs a cleanup pass over all tables. With `dry_run`, it changes nothing.
    pub async fn run_cleanup(&self, dry_run: bool) -> Result<Vec<TableCleanup>> {
        let term = self.get_term()?;
        run_in_term(&term, term.run_cleanup(dry_run)).await
    }

    fn get_term(&self) -> Result<Arc<Term>> {
        match &*self.0.role.lock() {
            Role::Leader(term) if !term.ended.is_cancelled() => Ok(term.clone()),
            _ => Err(Error::unavailable("this coordinator is not the leader")),
        }
    }
}

#[async_trait]
impl TableClient for Coordinator {
    async fn send_request(&self, request: TableRequest) -> Result<TableResponse> {
        let term = self.get_term()?;
        run_in_term(&term, term.leader.handle_request(request)).await
    }
}

async fn run_in_term<T>(term: &Term, request: impl Future<Output = Result<T>>) -> Result<T> {
    let result = term.ended.run_until_cancelled(request).await;
    result.unwrap_or_else(|| {
        Err(Error::unavailable(
            "the leader stepped down during the request",
        ))
    })
}
