//! Keeps a compaction from refusing a build of other indexes, or from being refused by one.
//!
//! A compaction must replace every segment of its sources. Of builds without a common index, a later
//! one therefore starts only when no earlier one may compact, and compacts only if none is open. The
//! commit does not rely on this: it refuses whichever of the two comes second. No build waits for a
//! staged one, which instead adopts the indexes that are added meanwhile.

use std::time::Duration;

use stagedex_table::Operation;

use crate::BuildScope;
use crate::scheduler::BuildKey;
use crate::term::{OpenBuild, Term};

const POLL_INTERVAL: Duration = Duration::from_millis(50);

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
            .is_some_and(|state| !state.head.has_open_rebuild());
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
