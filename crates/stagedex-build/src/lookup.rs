//! How a leader answers questions about builds.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use stagedex_core::{Error, Result};
use stagedex_table::{TableState, TransactionId, TransactionState};

use crate::supervisor::fence_table;
use crate::term::Term;
use crate::{BuildState, BuildStatus, BuildTimeline};

/// A request queues behind a swap that waits for the store. After this time, it bypasses the queue.
const QUEUE_TIMEOUT: Duration = Duration::from_millis(500);

/// Returns the build's status once it is staged or final, or `timeout` has elapsed.
pub(crate) async fn wait_for_build(
    term: &Arc<Term>,
    table: &str,
    id: TransactionId,
    timeout: Duration,
) -> Result<BuildStatus> {
    let mut state = find_build(term, table, id).await?;
    if matches!(state, TransactionState::Open(_)) && !timeout.is_zero() {
        let poll = |TableState { head, .. }: &TableState| {
            (head.is_closed(id) || head.get_staged_build(id).is_ok()).then_some(())
        };
        term.environment
            .timeout(timeout, term.wait_for_table(table, poll))
            .await;
        state = find_build(term, table, id).await?;
    }
    Ok(describe_build(term, table, &state))
}

pub(crate) async fn list_builds(term: &Term, table: &str) -> Result<Vec<BuildStatus>> {
    let fallback = async { term.leader.list_acknowledged_builds(table).await.ok() };
    let states = read_with_fallback(term, term.leader.list_builds(table), fallback).await?;
    Ok(states
        .iter()
        .map(|state| describe_build(term, table, state))
        .collect())
}

pub(crate) async fn get_timeline(
    term: &Arc<Term>,
    table: &str,
    id: TransactionId,
) -> Result<BuildTimeline> {
    find_build(term, table, id).await?;
    let timeline = term.get_build_handle(table, id).and_then(|handle| {
        let key = *handle.key.get()?;
        let running = term
            .dispatcher
            .inspect(|scheduler| scheduler.get_timeline(key));
        running.or_else(|| handle.timeline.get().cloned())
    });
    Ok(timeline.unwrap_or_default())
}

pub(crate) fn describe_build(term: &Term, table: &str, state: &TransactionState) -> BuildStatus {
    let id = state.transaction().id;
    let mut status = BuildStatus::new(state, term.get_progress(table, id));
    if status.state == BuildState::Running {
        let capacity_wait = term.options.publisher.describe_capacity_wait(table, id);
        status.wait_reason = capacity_wait.or_else(|| describe_retries(term, table, id));
    }
    status
}

fn describe_retries(term: &Term, table: &str, id: TransactionId) -> Option<String> {
    let key = *term.get_build_handle(table, id)?.key.get()?;
    term.dispatcher.inspect(|scheduler| {
        let error = scheduler.get_retried_error(key)?;
        Some(format!("a task is repeated after this error: {error}"))
    })
}

/// Returns the build's transaction. If it is open, waits until its log is replayed, so that its
/// progress does not appear to restart after a change of leader.
pub(crate) async fn find_build(
    term: &Arc<Term>,
    table: &str,
    id: TransactionId,
) -> Result<TransactionState> {
    let fallback =
        async { select_build(term.leader.list_acknowledged_builds(table).await.ok()?, id) };
    let state = read_with_fallback(term, read_build(term, table, id), fallback).await?;
    if let Some(handle) = term.get_build_handle(table, id) {
        let timeout = term.options.settings.lease_timeout / 4;
        term.environment
            .timeout(timeout, handle.loaded.cancelled())
            .await;
    }
    Ok(state)
}

async fn read_build(term: &Arc<Term>, table: &str, id: TransactionId) -> Result<TransactionState> {
    let state = match term.leader.get_transaction(table, id).await {
        // To a writer, an outcome that is no longer recorded is unknown. To a client, the build
        // does not exist.
        Err(error) if error.is_retryable() => {
            select_build(term.leader.list_builds(table).await?, id)
        }
        result => Some(result?),
    };
    let state = state.filter(|state| state.transaction().operation.is_listed_build());
    let state =
        state.ok_or_else(|| Error::not_found(format!("table {table:?} has no build {id}")))?;
    if matches!(state, TransactionState::Open(_)) && term.get_build_handle(table, id).is_none() {
        fence_table(term, table).await?;
    }
    Ok(state)
}

fn select_build(builds: Vec<TransactionState>, id: TransactionId) -> Option<TransactionState> {
    builds
        .into_iter()
        .find(|state| state.transaction().id == id)
}

/// Returns the result of `read`, or after [`QUEUE_TIMEOUT`] that of `fallback` if it has one first.
async fn read_with_fallback<T>(
    term: &Term,
    read: impl Future<Output = Result<T>> + Send,
    fallback: impl Future<Output = Option<T>>,
) -> Result<T> {
    let mut read = pin!(read);
    if let Some(result) = term.environment.timeout(QUEUE_TIMEOUT, &mut read).await {
        return result;
    }
    tokio::select! {
        biased;
        result = read => result,
        Some(value) = fallback => Ok(value),
    }
}
