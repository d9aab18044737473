//! Keeps a compaction from refusing a build of other indexes, or from being refused by one.
//!
//! A compaction must replace every segment of its sources. Of builds without a common index, a later
//! one therefore starts only when no earlier one may compact, and compacts only if none is open. The
//! commit does not rely on this: it refuses whichever of the two comes second. No build waits for a
//! staged one, which instead adopts the indexes that are added meanwhile. A purge adopts those of a staged
//! build that is published meanwhile.
//!
//! A rebuild may wait for the capacity of the query tier without a limit. It reads no further fragment
//! meanwhile, and lets `auto_index` compact those.

use std::time::Duration;

use stagedex_core::{FragmentId, Result};
use stagedex_table::{Operation, TableState};

use crate::BuildScope;
use crate::driver::Driver;
use crate::retry::retry_until_available;
use crate::scheduler::BuildKey;
use crate::term::{OpenBuild, Term};

const POLL_INTERVAL: Duration = Duration::from_millis(50);
const CAPACITY_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// Waits until the build may plan its first round, and returns whether that may compact.
pub(crate) async fn wait_for_earlier_builds(
    term: &Term,
    build: &OpenBuild,
    key: BuildKey,
    must_compact: bool,
) -> bool {
    if build.transaction.operation != Operation::Build {
        return term
            .get_table(&build.scope.table)
            .is_some_and(|state| state.head.find_first_compactable_id().is_some());
    }
    loop {
        let earlier = inspect_earlier_builds(term, &build.scope, key);
        let causes_wait = |it: &EarlierBuild| !it.is_staged && (must_compact || it.may_compact);
        if !earlier.iter().any(causes_wait) {
            return must_compact || earlier.is_empty();
        }
        term.environment.sleep(POLL_INTERVAL).await;
    }
}

impl Driver<'_> {
    /// Returns once the build is a rebuild that waits for the capacity of the query tier.
    pub async fn wait_until_capacity_is_lacking(&self) {
        let (term, BuildScope { table, transaction }) = (self.term, &self.build.scope);
        if self.build.transaction.operation != Operation::Build || self.find_staging().is_some() {
            return std::future::pending().await;
        }
        while (term.options.publisher)
            .describe_capacity_wait(table, *transaction)
            .is_none()
        {
            term.environment.sleep(CAPACITY_CHECK_INTERVAL).await;
        }
    }

    /// Lets `auto_index` compact the fragments that are added while `wait` runs. The future must not be
    /// cancelled unless the driver stops, since a swap in flight could outlast it.
    pub async fn allow_compaction<T>(&self, wait: impl Future<Output = T>) -> Result<T> {
        let first_id = self.create_view().latest.next_fragment_id;
        self.set_first_unread_id(Some(first_id)).await?;
        let output = wait.await;
        self.set_first_unread_id(None).await.map(|()| output)
    }

    /// Ends what [`Self::allow_compaction`] of an earlier leader has begun.
    pub async fn forbid_compaction(&self) -> Result<()> {
        let BuildScope { table, transaction } = &self.build.scope;
        let state = self.term.get_table(table);
        if state.is_some_and(|it| it.head.first_unread_ids.contains_key(transaction)) {
            self.set_first_unread_id(None).await?;
        }
        Ok(())
    }

    /// Afterwards the driver's view has every compaction that preceded the change.
    async fn set_first_unread_id(&self, id: Option<FragmentId>) -> Result<()> {
        let (term, BuildScope { table, transaction }) = (self.term, &self.build.scope);
        let send_request = || term.leader.set_first_unread_id(table, *transaction, id);
        let changed = retry_until_available(&term.environment, send_request).await?;
        let poll =
            |state: &TableState| (state.head.sequence >= changed.head.sequence).then_some(());
        term.wait_for_table(table, poll).await;
        Ok(())
    }
}

struct EarlierBuild {
    may_compact: bool,
    is_staged: bool,
}

/// Returns each earlier open build that has no index in common with this one.
fn inspect_earlier_builds(term: &Term, scope: &BuildScope, key: BuildKey) -> Vec<EarlierBuild> {
    let state = term.get_table(&scope.table);
    let earlier = state
        .iter()
        .flat_map(|state| state.head.transactions.range(..scope.transaction));
    let builds = earlier.filter(|(_, open)| open.rebuilds_stored_rows());
    let inspect_build = |id| {
        let handle = term.get_build_handle(&scope.table, id);
        let Some(other_key) = handle.and_then(|handle| handle.key.get().copied()) else {
            return Some(true);
        };
        term.dispatcher.inspect(|scheduler| {
            let logged = scheduler.get_logged_build(other_key)?;
            let may_compact = !logged.has_jobs() || logged.find_compaction_job().is_some();
            (!scheduler.has_conflict(key, other_key)).then_some(may_compact)
        })
    };
    let builds = builds.filter_map(|(&id, open)| {
        Some(EarlierBuild {
            may_compact: inspect_build(id)?,
            is_staged: open.is_staged(),
        })
    });
    builds.collect()
}
