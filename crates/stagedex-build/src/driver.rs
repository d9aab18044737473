//! Runs the jobs of one build: logs the scheduler's decisions, and announces the accepted files.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use stagedex_core::{Error, ErrorKind, Result};
use stagedex_table::{Change, Manifest, Operation, Staging, TableState};
use tokio::sync::{Mutex, SemaphorePermit};

use crate::announcer::{ANNOUNCEMENT_INTERVAL, Announcer};
use crate::build_kind::{BuildKind, BuildView};
use crate::catch_up_schedule::is_overlapped_round_due;
use crate::compaction::add_compaction;
use crate::compaction_order::wait_for_earlier_builds;
use crate::coverage::ExpectedChecksums;
use crate::final_files::FinalFiles;
use crate::log::BuildLog;
use crate::query_sample::{QuerySamples, store_query_samples};
use crate::resolved_rows::find_resolved_version;
use crate::retry::retry_until_available;
use crate::scheduler::{BuildKey, NewBuild, Scheduler};
use crate::term::{OpenBuild, Term};
use crate::{AttemptCounters, JobPlan, LogEntry, LoggedBuild};

/// The only writer of a build's log. Because it takes one step at a time, no entry can come
/// between the checks of a complete build and its seal.
pub(crate) struct Driver<'a> {
    pub term: &'a Term,
    pub build: &'a OpenBuild,
    pub kind: &'a dyn BuildKind,
    pub key: BuildKey,
    pub final_files: Arc<FinalFiles>,
    /// The last purge that [`Self::complete_jobs`] has planned for.
    pub planned_purge_version: u64,
    base: Arc<Manifest>,
    /// See [`BuildView::resolved`].
    resolved: Option<Arc<Manifest>>,
    /// The lock is never contended. It lets an announcement borrow the driver during an append.
    log: Mutex<BuildLog>,
    /// Equal to the scheduler's, whose lock planning would hold for too long.
    logged: LoggedBuild,
    checksums: ExpectedChecksums,
    query_samples: QuerySamples,
    /// The build's share of [`Term::row_range_permits`], from its first plan on.
    row_range_permit: Option<SemaphorePermit<'a>>,
}

impl<'a> Driver<'a> {
    /// Replays the log unless the build is new, and adds the build to the scheduler. `submitted_at`
    /// is a Unix time.
    pub async fn load_build(
        term: &'a Term,
        build: &'a OpenBuild,
        kind: &'a dyn BuildKind,
        base: Arc<Manifest>,
        submitted_at: Duration,
    ) -> Result<Self> {
        // An earlier release may have logged more tasks than a leader can load.
        let row_range_count = kind.count_row_ranges(&term.options)?;
        let mut log = BuildLog::new(term.store.clone(), &build.scope, term.epoch);
        let (logged, counters) = if build.is_new {
            Default::default()
        } else {
            step_down_if_fenced(term, log.replay_and_fence().await).await?
        };
        if build.transaction.operation == Operation::Import {
            log.check_import_plan()?;
        }
        let is_auto_index = build.transaction.operation == Operation::AutoIndex;
        let names = kind
            .list_index_names()
            .into_iter()
            .filter(|_| !is_auto_index);
        let key = term.dispatcher.add_build(NewBuild {
            scope: Arc::new(build.scope.clone()),
            logged: logged.clone(),
            counters,
            is_auto_index,
            replaced_index_names: names.map(Into::into).collect(),
            age: term
                .environment
                .get_unix_time()
                .saturating_sub(submitted_at),
        });
        if !build.is_new {
            let progress_time = log.progress_time.unwrap_or(submitted_at);
            let idle_time = term
                .environment
                .get_unix_time()
                .saturating_sub(progress_time);
            let load_time = term.dispatcher.inspect(|it| it.get_progress_time(key));
            build
                .handle
                .inherited_idle_time
                .get_or_init(|| (load_time, idle_time));
        }
        build.handle.key.get_or_init(|| key);
        build.handle.loaded.cancel();
        let mut checksums = ExpectedChecksums::new(term.environment.clone());
        checksums.start_computations(&logged);
        let permits = logged.has_jobs().then_some(&term.row_range_permits);
        Ok(Self {
            term,
            build,
            kind,
            key,
            final_files: Arc::default(),
            planned_purge_version: 0,
            base,
            resolved: None,
            log: Mutex::new(log),
            logged,
            checksums,
            query_samples: QuerySamples::new(),
            row_range_permit: permits.and_then(|it| it.try_acquire_many(row_range_count).ok()),
        })
    }

    pub fn create_view(&self) -> BuildView<'_> {
        let state = self.term.get_table(&self.build.scope.table);
        let first_compactable_id = state
            .as_ref()
            .and_then(|it| it.head.find_first_compactable_id());
        // Without a manifest the table is dropped, and the build is about to stop.
        let latest = state.and_then(|state| state.manifest);
        BuildView {
            options: &self.term.options,
            fleet: self.term.dispatcher.inspect(Scheduler::summarize_fleet),
            logged: &self.logged,
            resolved: self.resolved.as_ref(),
            first_compactable_id,
            query_samples: &self.query_samples,
            is_staged: self.find_staging().is_some_and(|it| !it.is_published),
            latest: latest.unwrap_or_else(|| self.base.clone()),
        }
    }

    /// Returns the build's staging in the latest head.
    pub fn find_staging(&self) -> Option<Box<Staging>> {
        let head = self.term.get_table(&self.build.scope.table)?.head;
        let transaction = head.transactions.get(&self.build.transaction.id)?;
        transaction.staging.clone()
    }

    /// While `is_staged`, later builds neither wait for this one's permits nor yield to its tasks.
    pub fn set_staged(&mut self, is_staged: bool) {
        self.row_range_permit = None;
        self.term
            .dispatcher
            .update(|scheduler, now| scheduler.set_staged(now, self.key, is_staged));
    }

    pub fn create_change(&self) -> Result<Change> {
        add_compaction(&self.logged, self.kind.create_change(&self.create_view())?)
    }

    pub async fn sample_queries(&mut self) {
        let (columns, incarnation) = (
            self.kind.list_sampled_columns(&self.logged),
            self.base.version.incarnation,
        );
        self.query_samples =
            store_query_samples(self.term, &self.build.scope, incarnation, columns).await;
    }

    /// Plans and runs rounds until every job that the commit requires is complete.
    pub async fn complete_jobs(&mut self, announcer: &mut Announcer<'_>) -> Result<()> {
        if !self.logged.has_jobs() {
            self.start_compaction().await?;
        }
        loop {
            self.run_planned_jobs(announcer).await?;
            if let Some(version) = find_resolved_version(&self.logged)? {
                let (loader, table) = (self.term.leader.loader(), &self.build.scope.table);
                let load = || loader.load_manifest(table, &version);
                self.resolved = Some(retry_until_available(&self.term.environment, load).await?);
            }
            let view = self.create_view();
            let plans = self.kind.plan_round(&view)?;
            self.planned_purge_version = view.latest.erasure.purge_version;
            if !self.start_round(plans).await? {
                return self.checksums.check_coverage(&self.logged).await;
            }
        }
    }

    async fn start_compaction(&mut self) -> Result<()> {
        let (term, must_compact) = (self.term, self.kind.must_compact());
        let delay = term.fleet_known_at.saturating_sub(term.environment.now());
        if !delay.is_zero() {
            term.environment.sleep(delay).await;
        }
        let may_compact = wait_for_earlier_builds(term, self.build, self.key, must_compact).await;
        // A build that held the permit during that wait could keep an earlier one from starting.
        let row_range_count = self.kind.count_row_ranges(&term.options)?;
        let permit = term.row_range_permits.acquire_many(row_range_count);
        self.row_range_permit = permit.await.ok();
        if may_compact {
            let plans = self.kind.plan_compaction(&self.create_view())?;
            self.start_round(plans).await?;
        }
        Ok(())
    }

    async fn run_planned_jobs(&mut self, announcer: &mut Announcer<'_>) -> Result<()> {
        let environment = &self.term.environment;
        let (mut is_announced, mut next_announcement_time) = (false, environment.now());
        while !self.logged.is_complete() {
            let view = self.create_view();
            let next_fragment_id = view.latest.next_fragment_id;
            if self.start_round(self.plan_overlapped_round(&view)?).await? {
                is_announced = false;
                continue;
            }
            if !is_announced && environment.now() >= next_announcement_time {
                is_announced = self.announce_progress(announcer)?;
                next_announcement_time = environment.now() + ANNOUNCEMENT_INTERVAL;
            }
            let delay = next_announcement_time.saturating_sub(environment.now());
            let (entries, counters) = tokio::select! {
                biased;
                result = self.wait_for_entries() => result?,
                () = self.wait_for_fragment(next_fragment_id) => continue,
                () = environment.sleep(delay), if !is_announced => continue,
            };
            let announcement = async {
                let delay = next_announcement_time.saturating_sub(environment.now());
                environment.sleep(delay).await;
                next_announcement_time = environment.now() + ANNOUNCEMENT_INTERVAL;
                self.announce_progress(announcer)
            };
            let entries = {
                let mut append = pin!(self.append_entries(entries, counters));
                tokio::select! {
                    biased;
                    result = &mut append => result?,
                    result = announcement, if !is_announced => result.and(append.await)?,
                }
            };
            self.apply_entries(entries);
            is_announced = false;
        }
        Ok(())
    }

    /// Returns the jobs that should start beside the unfinished ones.
    fn plan_overlapped_round(&self, view: &BuildView<'_>) -> Result<Vec<JobPlan>> {
        match self.logged.find_unindexed_compaction() {
            Some(compaction) if compaction.is_complete() => self.kind.plan_round(view),
            None if is_overlapped_round_due(&self.logged) => self.kind.plan_catch_up(view, 1),
            _ => Ok(Vec::new()),
        }
    }

    /// Returns false if the announcement must wait for the end of a conflicting build.
    fn announce_progress(&self, announcer: &mut Announcer<'_>) -> Result<bool> {
        // The tier keeps the staged change, which queries use, until its successor is complete.
        if self.find_staging().is_some() {
            return Ok(true);
        }
        if self
            .term
            .dispatcher
            .inspect(|scheduler| scheduler.is_expected_to_lose(self.key))
        {
            announcer.withdraw_announcement();
            return Ok(false);
        }
        // Before its segments are planned, a new fragment has no shard.
        if self.logged.list_index_jobs().next().is_some()
            && self.logged.find_unindexed_compaction().is_none()
        {
            announcer.announce_change(self.create_change()?);
        }
        Ok(true)
    }

    /// Waits until the table has had a fragment with `id`.
    pub async fn wait_for_fragment(&self, id: u32) {
        let poll =
            |state: &TableState| (state.manifest.as_ref()?.next_fragment_id > id).then_some(());
        self.term
            .wait_for_table(&self.build.scope.table, poll)
            .await;
    }

    /// Logs a round of `plans`, and returns whether there are any.
    pub async fn start_round(&mut self, plans: Vec<JobPlan>) -> Result<bool> {
        if plans.is_empty() {
            return Ok(false);
        }
        // A task of the round may find a file of a sealed job lost.
        self.unseal_staged_jobs().await?;
        self.log_entry(LogEntry::Plan(plans)).await.map(|()| true)
    }

    /// Invalidates the tasks that wrote the files of `damage`. Fails for a file that cannot be
    /// recomputed: one of the table, or a sealed one of a build that was not staged.
    pub async fn invalidate_files(&mut self, damage: Vec<Error>) -> Result<()> {
        self.unseal_staged_jobs().await?;
        for error in damage {
            if !self
                .term
                .dispatcher
                .update(|scheduler, _| scheduler.report_damage(self.key, &error))
            {
                return Err(error);
            }
        }
        self.flush_entries().await
    }

    pub async fn seal_jobs(&mut self) -> Result<()> {
        if self.logged.is_sealed() {
            return Ok(());
        }
        self.log_entry(LogEntry::Seal).await
    }

    async fn unseal_staged_jobs(&mut self) -> Result<()> {
        if self.find_staging().is_none() || !self.logged.is_job_sealed(0) {
            return Ok(());
        }
        self.log_entry(LogEntry::Unseal).await
    }

    async fn log_entry(&mut self, entry: LogEntry) -> Result<()> {
        self.term
            .dispatcher
            .update(|scheduler, _| scheduler.propose_entry(self.key, entry));
        self.flush_entries().await
    }

    async fn flush_entries(&mut self) -> Result<()> {
        let (entries, counters) = self.wait_for_entries().await?;
        let entries = self.append_entries(entries, counters).await?;
        self.apply_entries(entries);
        Ok(())
    }

    /// Returns the scheduler's next decisions, or the cause of the build's failure.
    async fn wait_for_entries(&self) -> Result<(Vec<LogEntry>, AttemptCounters)> {
        let poll = |scheduler: &mut Scheduler| match scheduler.get_failure(self.key) {
            Some(error) => Some(Err(error.clone())),
            None => scheduler.take_log_entries(self.key).map(Ok),
        };
        self.term.dispatcher.wait_until(self.key, poll).await
    }

    /// Returns `entries` once they are durable. The caller must apply them before any other step.
    async fn append_entries(
        &self,
        entries: Vec<LogEntry>,
        counters: AttemptCounters,
    ) -> Result<Vec<LogEntry>> {
        let result = self
            .log
            .lock()
            .await
            .append_entries(entries, counters)
            .await;
        step_down_if_fenced(self.term, result).await
    }

    fn apply_entries(&mut self, entries: Vec<LogEntry>) {
        let copy = entries.clone();
        self.term
            .dispatcher
            .update(|scheduler, now| scheduler.apply_log_entries(now, self.key, copy));
        for entry in entries {
            if let LogEntry::Accept(accepted) = &entry
                && let Some(job) = self.logged.get_job(accepted.attempt.task.job)
                && job.plan.has_index()
            {
                self.final_files.add_output(&accepted.output);
            }
            let is_plan = matches!(entry, LogEntry::Plan(_));
            self.logged.apply_entry(entry);
            if is_plan {
                self.checksums.start_computations(&self.logged);
            }
        }
    }
}

/// A higher epoch in the log ends the term instead of failing the build.
async fn step_down_if_fenced<T>(term: &Term, result: Result<T>) -> Result<T> {
    match result {
        Err(error) if error.kind == ErrorKind::Conflict => {
            tracing::warn!(%error, "stepping down");
            term.ended.cancel();
            std::future::pending().await
        }
        result => result,
    }
}
