//! Keeps a complete build staged until a client publishes it. See `journal/staged-builds.md`.
//!
//! Each step is a commit's own: complete the jobs, check and load the files, seal. Its swap then only
//! names the change, which queries with `staged_build` apply to the latest version.

use std::convert::Infallible;
use std::sync::atomic::Ordering;
use std::time::Duration;

use stagedex_core::{Error, Result, codec};
use stagedex_storage::EncodedFile;
use stagedex_table::{
    Change, Manifest, StagedChange, Staging, StagingUpdate, TableLayout, TableState, Transaction,
};

use crate::JobPlan;
use crate::announcer::Announcer;
use crate::catch_up_schedule::{FinalRounds, LARGE_ROUND_ROW_COUNT};
use crate::commit::PendingCommit;
use crate::compaction::CompactedFragments;
use crate::driver::Driver;
use crate::retry::retry_until_available;
use crate::term::{OpenBuild, Term};

/// Starts the stored cause of the abort of a build that has stayed staged for too long.
pub(crate) const EXPIRY_CAUSE: &str = "it was not published within staged_timeout_ms";

/// The shortest time between two changes of a staged build.
const MIN_REFRESH_INTERVAL: Duration = Duration::from_secs(1);
/// Few new rows wait for this fraction of the time that the build has been staged. That gives about 240
/// changes in 6 hours, each of which stays in the store until the build ends.
const REFRESH_INTERVAL_DIVISOR: u32 = 32;

impl PendingCommit<'_> {
    /// Returns once the build is published. It aborts the build `timeout` after it was first staged.
    pub async fn wait_for_publication(
        &mut self,
        announcer: &mut Announcer<'_>,
        timeout: Duration,
    ) -> Result<()> {
        let Driver { term, build, .. } = self.driver;
        if build.transaction.is_published() {
            return Ok(());
        }
        announcer.set_staged(true);
        tokio::select! {
            biased;
            result = self.keep_staged(announcer) => result?,
            never = expire_build(term, build, timeout) => match never {},
        }
        // The wait may have lasted for days, and a compaction's files replace the only other copy.
        self.driver.final_files.discard_checks().await;
        announcer.set_staged(false);
        self.driver.set_staged(false);
        self.rounds = FinalRounds::new(term.environment.now());
        Ok(())
    }

    async fn keep_staged(&mut self, announcer: &mut Announcer<'_>) -> Result<()> {
        let environment = &self.driver.term.environment;
        let (mut staged_change, mut start_time) = (None, None);
        if let Some(staging) = self.driver.find_staging() {
            self.driver.set_staged(true);
            // The previous leader's announcement expires, and the next round may wait for workers.
            if let Some(change) = self.read_change(&staging).await {
                announcer.prepare_change(change).await.ok();
            }
        }
        loop {
            self.driver.complete_jobs(announcer).await?;
            if self.driver.find_staging().is_some_and(|it| it.is_published) {
                return Ok(());
            }
            if self.driver.find_staging().is_none() && self.start_serial_round().await? {
                continue;
            }
            let view = self.driver.create_view();
            let latest = view
                .find_outdated_resolution()
                .cloned()
                .unwrap_or(view.latest);
            let change = self.create_change().await?;
            let conflict_check = self.check_conflict(&change);
            let purge_version = self.driver.create_view().latest.erasure.purge_version;
            if purge_version > self.driver.planned_purge_version {
                continue;
            }
            conflict_check?;
            if staged_change.as_ref() != Some(&change) {
                if !self.prepare_files(&change, announcer).await? {
                    continue;
                }
                self.stage_change(change.clone()).await?;
                staged_change = Some(change);
                announcer.set_staged(true);
            }
            let now = environment.now();
            let interval = (now - *start_time.get_or_insert(now)) / REFRESH_INTERVAL_DIVISOR;
            let plans = tokio::select! {
                biased;
                () = self.wait_until_published() => return Ok(()),
                plans = self.wait_for_refresh(&latest, interval) => plans?,
            };
            self.driver.start_round(plans).await?;
        }
    }

    /// The result is only a hint, so a damaged file gives none.
    async fn read_change(&self, staging: &Staging) -> Option<Change> {
        let Term {
            store, environment, ..
        } = self.driver.term;
        let content = retry_until_available(environment, || store.read_file(&staging.change_file));
        let staged: StagedChange = codec::decode_stored(&content.await.ok()?).ok()?;
        Some(staged.change)
    }

    fn check_conflict(&self, change: &Change) -> Result<()> {
        let Driver { term, build, .. } = self.driver;
        match term.get_table(&build.scope.table) {
            Some(TableState {
                head,
                manifest: Some(latest),
            }) => head.check_staged_change(&build.transaction, change, &latest),
            _ => Ok(()),
        }
    }

    async fn stage_change(&mut self, change: Change) -> Result<()> {
        self.driver.seal_jobs().await?;
        let Driver { term, build, .. } = self.driver;
        let (table, id, environment) =
            (&build.scope.table, build.transaction.id, &term.environment);
        let compacted = CompactedFragments::from_log(self.driver.create_view().logged)?;
        let rewrites = compacted.map_or_else(Vec::new, |it| it.rewrites);
        let content = codec::encode_stored(&StagedChange { change, rewrites });
        let upload = || {
            let name = format!("change-{:016x}", environment.generate_random());
            let path = TableLayout::new(table).get_file_path(id, &name);
            let file = EncodedFile::encode(&path, vec![content.clone()], 0);
            term.store.upload_verified_file(file)
        };
        let update = StagingUpdate::SetChange {
            file: retry_until_available(environment, upload).await?,
            timestamp_ms: environment.get_unix_time().as_millis() as u64,
        };
        let send = || term.client.update_staging(table, id, update.clone());
        retry_until_available(environment, send).await?;
        wait_for_transaction(term, build, |it| it.staging.as_ref().map(drop)).await;
        self.driver.set_staged(true);
        Ok(())
    }

    async fn wait_until_published(&self) {
        let Driver { term, build, .. } = self.driver;
        wait_for_transaction(term, build, |it| it.is_published().then_some(())).await;
    }

    /// Waits until the table differs from `staged` in its indexes or by many rows, or in any way after
    /// `interval` or while a query waits for it. Returns the jobs that index the new rows.
    async fn wait_for_refresh(
        &self,
        staged: &Manifest,
        interval: Duration,
    ) -> Result<Vec<JobPlan>> {
        let Driver { term, build, .. } = self.driver;
        let (deadline, mut version) = (term.environment.now() + interval, staged.version);
        let list_builds = |it: &Manifest| Vec::from_iter(it.indexes.iter().map(|it| it.build_id));
        let poll = |state: &TableState| (state.head.latest?.id > staged.version).then_some(());
        term.wait_for_table(&build.scope.table, poll).await;
        loop {
            term.environment.sleep(MIN_REFRESH_INTERVAL).await;
            let latest = self.driver.create_view().latest;
            let is_requested = self.driver.kind.compares_stored_rows()
                && build
                    .handle
                    .is_refresh_requested
                    .swap(false, Ordering::Relaxed);
            if is_requested
                || term.environment.now() >= deadline
                || list_builds(&latest) != list_builds(staged)
            {
                return self.plan_catch_up(1);
            }
            if std::mem::replace(&mut version, latest.version) != version {
                let plans = self.plan_catch_up(LARGE_ROUND_ROW_COUNT)?;
                if !plans.is_empty() {
                    return Ok(plans);
                }
            }
        }
    }
}

async fn wait_for_transaction<T>(
    term: &Term,
    build: &OpenBuild,
    poll: impl Fn(&Transaction) -> Option<T>,
) -> T {
    let poll = |state: &TableState| poll(state.head.transactions.get(&build.transaction.id)?);
    term.wait_for_table(&build.scope.table, poll).await
}

/// Aborts the build once it has been staged for `timeout`, unless it is published by then.
async fn expire_build(term: &Term, build: &OpenBuild, timeout: Duration) -> Infallible {
    let (table, id, environment) = (&build.scope.table, build.transaction.id, &term.environment);
    let staging = wait_for_transaction(term, build, |it| it.staging.clone()).await;
    let mut remaining_time = timeout;
    if build.transaction.is_staged() {
        let path = &staging.first_change_path;
        let measure = || async {
            let time = term.store.read_modified_time(path).await?;
            let time = time.ok_or_else(|| Error::damaged_file(path, "it does not exist"))?;
            term.store.measure_remaining_time(path, time, timeout).await
        };
        remaining_time = retry_until_available(environment, measure)
            .await
            .unwrap_or(timeout);
        // The store's clock may have stepped forward, so the leaders' clocks must confirm the age.
        let staging_time = Duration::from_millis(staging.timestamp_ms);
        let elapsed = environment.get_unix_time().saturating_sub(staging_time);
        remaining_time = remaining_time.max(timeout.saturating_sub(elapsed));
    }
    environment.sleep(remaining_time).await;
    let update = StagingUpdate::Expire {
        cause: format!("{EXPIRY_CAUSE} = {}", timeout.as_millis()),
        summary: term.encode_summary(table, id),
    };
    while let Err(error) = term.client.update_staging(table, id, update.clone()).await {
        tracing::warn!(table, build_id = %id, %error, "cannot abort a staged build");
        environment.sleep(term.options.settings.lease_timeout).await;
    }
    std::future::pending().await
}
