//! The handle of a coordinator process, which serves requests while it leads.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::FutureExt;
use parking_lot::Mutex;
use stagedex_core::{Error, Result};
use stagedex_storage::{CloudProvider, Store};
use stagedex_table::{
    IndexedRows, RepairOptions, RepairReport, SegmentClient, SegmentRequest, TableClient,
    TableDemand, TableRequest, TableResponse,
};
use tokio_util::sync::CancellationToken;

use crate::election::{ElectionState, Role, run_terms};
use crate::scheduler::{FleetSummary, Scheduler};
use crate::term::Term;
use crate::verification::{VerifyJob, run_verify_job};
use crate::{
    BuildRequest, BuildStatus, BuildTimeline, ConnectionToWorker, CoordinatorOptions,
    ImportRequest, JobPlan, LeaderStatistics, TableCleanup, WorkerStatus, cleanup, lookup,
    measurements, row_segments, submission,
};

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

    /// Fails with `Unavailable` unless this coordinator leads.
    pub fn get_table_leader(&self) -> Result<stagedex_table::Leader> {
        Ok(self.get_term()?.leader.clone())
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

    /// Returns the provider of the store, or `None` for a custom endpoint.
    pub fn get_cloud_provider(&self) -> Result<Option<CloudProvider>> {
        Ok(self.get_term()?.store.get_cloud_provider())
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
        run_in_term(&term, submission::plan_build(&term, table, request, fleet)).await
    }

    /// Returns what `table` would need of the query tier after the build, and its shard count.
    pub async fn preview_shards(
        &self,
        table: &str,
        request: &BuildRequest,
    ) -> Result<(TableDemand, u32)> {
        let term = self.get_term()?;
        let (build, manifest) =
            run_in_term(&term, submission::resolve_build(&term, table, request)).await?;
        Ok(build.preview_shards(&term.options, &manifest))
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
            submission::submit_build(&term, table, request, idempotency_key, None),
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
            submission::submit_import(&term, table, request, idempotency_key, None),
        )
        .await
    }

    pub async fn get_build(&self, table: &str, build_id: &str) -> Result<BuildStatus> {
        self.wait_for_build(table, build_id, Duration::ZERO).await
    }

    /// Returns the build's status as soon as it is staged or final, or after `timeout`.
    pub async fn wait_for_build(
        &self,
        table: &str,
        build_id: &str,
        timeout: Duration,
    ) -> Result<BuildStatus> {
        let term = self.get_term()?;
        run_in_term(
            &term,
            lookup::wait_for_build(&term, table, build_id.parse()?, timeout),
        )
        .await
    }

    /// Returns the table's builds, oldest first.
    pub async fn list_builds(&self, table: &str) -> Result<Vec<BuildStatus>> {
        let term = self.get_term()?;
        run_in_term(&term, lookup::list_builds(&term, table)).await
    }

    /// Returns the id of each recorded build that committed, oldest first, with the result of
    /// [`CoordinatorOptions::encode_measurements`]. That is empty for an import.
    pub async fn list_build_measurements(&self, table: &str) -> Result<Vec<(String, Bytes)>> {
        let term = self.get_term()?;
        run_in_term(&term, measurements::list_measurements(&term, table)).await
    }

    /// Returns the build's final status, which is `committed` if the commit came first.
    pub async fn abort_build(&self, table: &str, build_id: &str) -> Result<BuildStatus> {
        let term = self.get_term()?;
        run_in_term(
            &term,
            submission::abort_build(&term, table, build_id.parse()?),
        )
        .await
    }

    /// Lets a staged build commit, and returns its status once that decision is durable.
    pub async fn publish_build(&self, table: &str, build_id: &str) -> Result<BuildStatus> {
        let term = self.get_term()?;
        run_in_term(
            &term,
            submission::publish_build(&term, table, build_id.parse()?),
        )
        .await
    }

    /// Makes a staged replacement resolve the latest writes without its usual delay.
    pub fn request_refresh(&self, table: &str, build_id: &str) -> Result<()> {
        if let Some(handle) = self.get_term()?.get_build_handle(table, build_id.parse()?) {
            handle.is_refresh_requested.store(true, Ordering::Relaxed);
        }
        Ok(())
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
            submission::retry_build(&term, table, build_id.parse()?, idempotency_key),
        )
        .await
    }

    /// Returns the attempts of a running or recent build that this leader granted.
    pub async fn get_timeline(&self, table: &str, build_id: &str) -> Result<BuildTimeline> {
        let term = self.get_term()?;
        run_in_term(&term, lookup::get_timeline(&term, table, build_id.parse()?)).await
    }

    /// Runs `job` on the workers, and returns the output of each task. Fails with `NotFound` if no
    /// worker responds.
    pub async fn run_verify_job(&self, job: VerifyJob) -> Result<Vec<Bytes>> {
        let term = self.get_term()?;
        run_in_term(&term, run_verify_job(&term, job)).await
    }

    /// Runs a cleanup pass over all tables. With `dry_run`, it changes nothing.
    pub async fn run_cleanup(&self, dry_run: bool) -> Result<Vec<TableCleanup>> {
        let term = self.get_term()?;
        run_in_term(&term, cleanup::run_cleanup(&term, dry_run)).await
    }

    /// See [`stagedex_table::Leader::repair_table`].
    pub async fn repair_table(&self, table: &str, options: &RepairOptions) -> Result<RepairReport> {
        let term = &self.get_term()?;
        let check_lease = || {
            async move {
                match crate::read_leader(&term.store).await? {
                    Some(lease) if lease.epoch == term.epoch => Ok(()),
                    _ => Err(Error::unavailable("this coordinator has lost the lease")),
                }
            }
            .boxed()
        };
        run_in_term(term, term.leader.repair_table(table, options, &check_lease)).await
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

#[async_trait]
impl SegmentClient for Coordinator {
    async fn index_rows(&self, request: SegmentRequest) -> Result<IndexedRows> {
        let term = self.get_term()?;
        run_in_term(&term, row_segments::index_rows(&term, request)).await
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
