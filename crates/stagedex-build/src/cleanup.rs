//! Cleanup passes over all tables, which also sweep the superseded attempts of running builds.

use std::collections::BTreeMap;
use std::future::ready;

use futures::{FutureExt, StreamExt, stream};
use stagedex_core::Result;
use stagedex_table::{CleanupReport, TransactionId, get_head_name};

use crate::term::{MAX_CONCURRENT_TABLE_COUNT, Term};
use crate::{AttemptId, LoggedBuild};

/// The result of a cleanup pass over one table.
#[derive(Clone, Debug)]
pub struct TableCleanup {
    /// If the head is unreadable, the last segment of its path, which may be a hash of the name.
    pub table: String,
    pub result: Result<CleanupReport>,
}

/// Runs one pass over all tables.
pub(crate) async fn run_cleanup(term: &Term, dry_run: bool) -> Result<Vec<TableCleanup>> {
    let run_pass = async |head_path: String| match term.leader.read_table_name(&head_path).await {
        Ok(table) => Some(clean_table(term, table?, dry_run).await),
        Err(error) => Some(TableCleanup {
            table: get_head_name(&head_path).into(),
            result: Err(error),
        }),
    };
    let head_paths = term.leader.list_head_paths().await?;
    let passes = stream::iter(head_paths).map(|head_path| run_pass(head_path).boxed());
    let passes = passes.buffer_unordered(MAX_CONCURRENT_TABLE_COUNT);
    let mut cleanups: Vec<_> = passes.filter_map(ready).collect().await;
    cleanups.sort_by(|left, right| left.table.cmp(&right.table));
    Ok(cleanups)
}

fn copy_logged_builds(term: &Term, table: &str) -> BTreeMap<TransactionId, LoggedBuild> {
    let copy_build = |id: &TransactionId| {
        let key = *term.get_build_handle(table, *id)?.key.get()?;
        let logged = term
            .dispatcher
            .inspect(|scheduler| scheduler.get_logged_build(key).cloned());
        Some((*id, logged?))
    };
    let state = term.get_table(table);
    let ids = state
        .iter()
        .flat_map(|state| state.head.transactions.keys());
    ids.filter_map(copy_build).collect()
}

pub(crate) async fn clean_table(term: &Term, table: String, dry_run: bool) -> TableCleanup {
    // Only logged decisions are permanent, and only those from before the pass reads the head:
    // a paused leader can append to a log that was swept after its build closed.
    let builds = copy_logged_builds(term, &table);
    let start_time = term.environment.now();
    let explain_garbage = |id: TransactionId, file_name: &str| {
        let attempt = AttemptId::parse_file_name(file_name)?;
        let is_garbage = builds.get(&id)?.is_garbage(&attempt);
        is_garbage.then(|| format!("attempt {attempt} of running build {id} was superseded"))
    };
    let result = term
        .leader
        .run_cleanup(&table, dry_run, &explain_garbage)
        .await;
    if let Some(error) = result
        .as_ref()
        .map_or_else(Some, |report| report.deletion_error.as_ref())
    {
        tracing::warn!(table, %error, "a cleanup pass failed");
    }
    if !dry_run && let Ok(report) = &result {
        term.record_cleanup(&table, start_time, report.undeleted_count);
    }
    TableCleanup { table, result }
}
