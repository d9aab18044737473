//! Takes a build from complete jobs to its commit: prepare, index the last rows, seal, swap.

use std::convert::Infallible;
use std::pin::pin;
use std::time::Duration;

use futures::future::join;
use stagedex_core::{Error, Result};
use stagedex_table::{Change, CommitRequest, CommitResponse, Operation, TableState};

use crate::announcer::{ANNOUNCEMENT_INTERVAL, Announcer};
use crate::carried_deletions::DeletionTranslator;
use crate::catch_up_schedule::FinalRounds;
use crate::compaction::CompactedFragments;
use crate::driver::Driver;
use crate::final_files::CHECK_VALIDITY;
use crate::import::MAX_INDEX_ROUND_COUNT;
use crate::measurements::encode_commit_summary;
use crate::resolved_rows::KeptRows;
use crate::retry::retry_until_available;
use crate::scheduler::BuildKey;
use crate::term::Term;
use crate::upsert_deletions::UpsertDeletions;
use crate::{BuildScope, JobPlan};

/// A build whose seal and swap take longer than this lets a conflicting build overtake it.
const COMMIT_TURN_TIMEOUT: Duration = Duration::from_secs(2);

/// How long writers wait while the query tier loads the last deletion files of a compaction.
const DELETION_LOADING_TIMEOUT: Duration = Duration::from_millis(500);

/// An import that compares stored rows gives up after this many. They delay no writer.
const MAX_STALE_COMPARISON_COUNT: u32 = 8;

/// Runs the build until its transaction is closed.
pub(crate) async fn run_to_commit(driver: Driver<'_>, announcer: &mut Announcer<'_>) -> Result<()> {
    let (term, build, final_files) = (driver.term, driver.build, driver.final_files.clone());
    tokio::select! {
        biased;
        result = run_rounds(driver, announcer) => result,
        never = final_files.verify_accepted_files(term, &build.scope) => match never {},
    }
}

async fn run_rounds(driver: Driver<'_>, announcer: &mut Announcer<'_>) -> Result<()> {
    let now = driver.term.environment.now();
    let mut commit = PendingCommit {
        deletions: DeletionTranslator::new(&driver.term.store, &driver.build.scope),
        driver,
        rounds: FinalRounds::new(now),
        stale_segments_count: 0,
        stale_plan: None,
        stale_comparison_count: 0,
        upsert_deletions: UpsertDeletions::default(),
    };
    commit.driver.forbid_compaction().await?;
    commit.driver.sample_queries().await;
    if let Some(timeout) = commit.driver.kind.get_staged_timeout()? {
        commit.wait_for_publication(announcer, timeout).await?;
    }
    loop {
        commit.driver.complete_jobs(announcer).await?;
        commit.wait_for_turn(announcer).await;
        let Some(change) = commit.prepare_commit(announcer).await? else {
            continue;
        };
        let Driver { term, key, .. } = commit.driver;
        let is_closed = tokio::select! {
            biased;
            result = commit.send_commit(change, announcer) => result?,
            never = expire_turn(term, key) => match never {},
        };
        if is_closed {
            return Ok(());
        }
    }
}

async fn expire_turn(term: &Term, key: BuildKey) -> Infallible {
    term.environment.sleep(COMMIT_TURN_TIMEOUT).await;
    term.dispatcher
        .update(|scheduler, _| scheduler.stop_publishing(key));
    std::future::pending().await
}

/// How a wait for the query tier ended.
enum Loading {
    Ready,
    Damaged(Error),
    /// These jobs should run meanwhile.
    CatchUp(Vec<JobPlan>),
    /// Writers have waited for it for long enough.
    TimedOut,
}

pub(crate) struct PendingCommit<'a> {
    pub driver: Driver<'a>,
    pub rounds: FinalRounds,
    stale_segments_count: u32,
    /// The job count and `planned_purge_version` of the last commit that lacked segments.
    stale_plan: Option<(usize, u64)>,
    stale_comparison_count: u32,
    upsert_deletions: UpsertDeletions,
    deletions: DeletionTranslator<'a>,
}

impl PendingCommit<'_> {
    /// Of conflicting builds, the query tier loads only the first whose jobs are complete.
    async fn wait_for_turn(&self, announcer: &mut Announcer<'_>) {
        let Driver { term, key, .. } = self.driver;
        while !term
            .dispatcher
            .update(|scheduler, _| scheduler.start_publishing(key))
        {
            announcer.withdraw_announcement();
            term.environment.sleep(ANNOUNCEMENT_INTERVAL).await;
        }
    }

    /// Returns the change to commit, or `None` if the build has further work.
    async fn prepare_commit(&mut self, announcer: &mut Announcer<'_>) -> Result<Option<Change>> {
        if self.start_serial_round().await? {
            return Ok(None);
        }
        let change = self.create_change().await?;
        if !self.prepare_files(&change, announcer).await? {
            return Ok(None);
        }
        if self.rounds.is_reserved(self.driver.term.environment.now()) {
            return Ok(Some(change));
        }
        if self.start_serial_round().await? || self.start_converging_round().await? {
            return Ok(None);
        }
        let plans = match self.rounds.get_next_reservation_duration() {
            Some(duration) if self.delays_writers() => {
                self.reserve_rows(duration).await?;
                self.rounds
                    .record_reservation(self.driver.term.environment.now(), duration);
                self.plan_catch_up(1)?
            }
            // The table's indexes may have changed during the wait.
            _ => self.driver.kind.plan_round(&self.driver.create_view())?,
        };
        Ok((!self.driver.start_round(plans).await?).then_some(change))
    }

    pub async fn create_change(&mut self) -> Result<Change> {
        let (mut change, view) = (self.driver.create_change()?, self.driver.create_view());
        if let Change::Compact(compaction, _) = &mut change
            && let Some(compacted) = CompactedFragments::from_log(view.logged)?
        {
            self.deletions
                .update_compaction(compaction, &compacted.rewrites, &view.latest)
                .await?;
        }
        if let Change::Replace(replacement) = &mut change
            && let (Some(resolution), Some(resolved)) = (&mut replacement.resolution, view.resolved)
        {
            let (kept, rows) = (
                KeptRows::from_log(view.logged, resolved)?,
                replacement.rows.clone(),
            );
            let update = (self.upsert_deletions).create_update(
                &self.deletions,
                rows,
                &kept.deleted,
                resolved,
            );
            resolution.deletions = update.await?.deletions;
            resolution.kept_ids = kept.fragments.iter().map(|it| it.id).collect();
            resolution.evaluated_version = resolved.version.number;
        }
        let (upsert, rows) = match (self.driver.kind.as_upsert(), change) {
            (Some(upsert), Change::Append(rows)) => (upsert, rows),
            (_, change) => return Ok(change),
        };
        let matched = upsert.collect_matched_rows(&view, &rows)?;
        let update =
            self.upsert_deletions
                .create_update(&self.deletions, rows, &matched, &view.latest);
        let mut update = update.await?;
        if upsert.has_matched_latest(&view)? {
            update.evaluated_version = view.latest.version.number;
        }
        Ok(Change::Update(update))
    }

    /// Whether the commit must match every row, or should cover every row as the indexes that it
    /// replaces do.
    fn delays_writers(&self) -> bool {
        self.driver.kind.compares_stored_rows()
            || (self.driver.build.transaction.operation == Operation::Build
                && self.driver.create_view().latest.auto_index)
    }

    pub fn plan_catch_up(&self, min_row_count: u64) -> Result<Vec<JobPlan>> {
        self.driver
            .kind
            .plan_catch_up(&self.driver.create_view(), min_row_count)
    }

    pub async fn start_serial_round(&mut self) -> Result<bool> {
        let plans =
            self.plan_catch_up(self.rounds.get_serial_row_threshold(self.delays_writers()))?;
        self.rounds.serial_round_count += u32::from(!plans.is_empty());
        self.driver.start_round(plans).await
    }

    /// Shortens the round for which writers will wait, if the commit is stale without that round.
    async fn start_converging_round(&mut self) -> Result<bool> {
        let now = self.driver.term.environment.now();
        if !self.driver.kind.compares_stored_rows() || !self.rounds.is_converging(now) {
            return Ok(false);
        }
        self.driver.start_round(self.plan_catch_up(1)?).await
    }

    /// Checks the final files while the query tier loads them. Returns whether both succeeded.
    pub async fn prepare_files(
        &mut self,
        change: &Change,
        announcer: &mut Announcer<'_>,
    ) -> Result<bool> {
        let Driver { term, build, .. } = self.driver;
        let final_files = self.driver.final_files.clone();
        let check_files = || final_files.find_damaged_files(term, &build.scope, change);
        let check_expiry_time = term.environment.now() + CHECK_VALIDITY;
        let loading = async {
            let mut preparation = pin!(announcer.prepare_change(change.clone()));
            let delays_writers = self.rounds.is_reserved(term.environment.now());
            let result = tokio::select! {
                biased;
                result = &mut preparation => result,
                interruption = self.wait_for_interruption() => return interruption,
                () = self.driver.wait_until_capacity_is_lacking(), if !delays_writers => {
                    self.driver.allow_compaction(preparation).await?
                }
            };
            Ok(result.map_or_else(Loading::Damaged, |()| Loading::Ready))
        };
        let (damage, loading) = join(check_files(), loading).await;
        let (mut damage, loading) = (damage?, loading?);
        match &loading {
            Loading::Damaged(error) => damage.push(error.clone()),
            Loading::Ready if damage.is_empty() && term.environment.now() >= check_expiry_time => {
                damage = check_files().await?;
            }
            _ => {}
        }
        match loading {
            Loading::Ready if damage.is_empty() => return Ok(true),
            // After a release, no writer would wait again, and any write would make the commit stale.
            Loading::TimedOut
                if damage.is_empty()
                    && self.driver.kind.compares_stored_rows()
                    && self.rounds.get_next_reservation_duration().is_none() =>
            {
                return Ok(true);
            }
            Loading::CatchUp(plans) if damage.is_empty() => {
                self.rounds.loading_round_count += 1;
                self.driver.start_round(plans).await?;
            }
            _ => self.release_rows().await?,
        }
        let damaged_count = damage.len();
        damage.retain(|error| !self.deletions.discard_damaged_file(error));
        if damage.len() < damaged_count {
            self.upsert_deletions = UpsertDeletions::default();
        }
        if !damage.is_empty() {
            self.driver.invalidate_files(damage).await?;
        }
        Ok(false)
    }

    async fn wait_for_interruption(&self) -> Result<Loading> {
        let environment = &self.driver.term.environment;
        if let Some(timeout) = self.rounds.get_reserved_loading_timeout(environment.now()) {
            environment.sleep(timeout).await;
            return Ok(Loading::TimedOut);
        }
        let Some(interval) = self.rounds.get_loading_interval() else {
            return std::future::pending().await;
        };
        environment.sleep(interval).await;
        loop {
            let next_fragment_id = self.driver.create_view().latest.next_fragment_id;
            let plans = self.plan_catch_up(1)?;
            if !plans.is_empty() {
                return Ok(Loading::CatchUp(plans));
            }
            self.driver.wait_for_fragment(next_fragment_id).await;
        }
    }

    /// Delays all writers for `duration`. Afterwards the driver's view has their last commit.
    async fn reserve_rows(&self, duration: Duration) -> Result<()> {
        let Driver { term, build, .. } = self.driver;
        let BuildScope { table, transaction } = &build.scope;
        let reserve = || term.leader.reserve_rows(table, *transaction, duration);
        let reserved = retry_until_available(&term.environment, reserve).await?;
        let poll =
            |state: &TableState| (state.head.sequence >= reserved.head.sequence).then_some(());
        term.wait_for_table(table, poll).await;
        Ok(())
    }

    async fn release_rows(&mut self) -> Result<()> {
        if self.rounds.is_reserved(self.driver.term.environment.now()) {
            self.rounds.record_release();
            self.reserve_rows(Duration::ZERO).await?;
        }
        Ok(())
    }

    /// Fails if a build of indexes has planned nothing since its last stale commit, because every
    /// further commit would be stale too.
    fn record_stale_segments(&mut self) -> Result<()> {
        // Only an import may commit without segments. A build would keep purged values in an index.
        if self.driver.build.transaction.operation == Operation::Import {
            self.stale_segments_count += 1;
            return Ok(());
        }
        let job_count = self.driver.create_view().logged.list_jobs().count();
        let plan = (job_count, self.driver.planned_purge_version);
        if self.stale_plan.replace(plan) == Some(plan) {
            return Err(Error::conflict(
                "another build added an index that this build must replace and cannot; retry it",
            ));
        }
        Ok(())
    }

    /// Seals the jobs and commits them. A compaction is stale if its sources have lost further rows.
    /// The leader then delays the writers for a second or more. Returns false if the change lacks the
    /// segments of an index or of a purge that was just committed, or the comparison of an import with
    /// new rows.
    async fn send_commit(
        &mut self,
        mut change: Change,
        announcer: &mut Announcer<'_>,
    ) -> Result<bool> {
        self.driver.seal_jobs().await?;
        let Driver { term, build, .. } = self.driver;
        let BuildScope { table, transaction } = &build.scope;
        loop {
            let logged = self.driver.create_view().logged;
            let request = CommitRequest {
                adopted_index_names: self.driver.kind.list_adopted_index_names(logged),
                is_purge: self.driver.kind.must_compact(),
                planned_purge_version: self.driver.planned_purge_version,
                replica_count: self.driver.kind.get_replica_count(),
                summary: encode_commit_summary(&self.driver),
                requires_segments: self.stale_segments_count < MAX_INDEX_ROUND_COUNT,
                ..CommitRequest::new(*transaction, change)
            };
            let commit = || term.client.commit(table, request.clone());
            let response = retry_until_available(&term.environment, commit).await?;
            let (CommitResponse::Stale { latest } | CommitResponse::StaleSegments { latest }) =
                response
            else {
                return Ok(true);
            };
            let poll =
                |state: &TableState| (state.head.next_serial > latest.id.serial()).then_some(());
            term.wait_for_table(table, poll).await;
            if matches!(response, CommitResponse::StaleSegments { .. }) {
                self.record_stale_segments()?;
                return Ok(false);
            }
            if self.driver.kind.compares_stored_rows() {
                // The response has granted a further reservation, beyond those of `rounds`.
                self.rounds.record_release();
                self.reserve_rows(Duration::ZERO).await?;
                self.stale_comparison_count += 1;
                if self.stale_comparison_count > MAX_STALE_COMPARISON_COUNT {
                    return Err(Error::conflict(format!(
                        "other writes committed first {MAX_STALE_COMPARISON_COUNT} times while the \
                         workers matched their rows; retry with more workers or a smaller source"
                    )));
                }
                if self.driver.start_round(self.plan_catch_up(1)?).await? {
                    return Ok(false);
                }
            }
            change = self.create_change().await?;
            let preparation = pin!(announcer.prepare_change(change.clone()));
            term.environment
                .timeout(DELETION_LOADING_TIMEOUT, preparation)
                .await
                .transpose()?;
        }
    }
}
