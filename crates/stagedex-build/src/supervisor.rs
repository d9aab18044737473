//! The background work of a term: a driver for each open build, `auto_index`, and cleanup.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::{OptionFuture, join};
use stagedex_core::{ErrorKind, Result, codec};
use stagedex_storage::Store;
use stagedex_table::{
    LeaderEvent, OpenRequest, Operation, Outcome, Rejection, TableState, TransactionState,
    TransactionStatus, get_head_name,
};
use tokio::sync::{Semaphore, mpsc};

use crate::auto_index::{is_auto_index_due, is_key_lookup_merge_due};
use crate::cleanup::{TableCleanup, clean_table};
use crate::description::BuildDescription;
use crate::erasure::is_overdue_compaction_due;
use crate::fallback_worker::run_fallback_worker;
use crate::lifecycle::run_build;
use crate::retry::retry_until_available;
use crate::scheduler::Scheduler;
use crate::term::{MAX_CONCURRENT_TABLE_COUNT, Term};
use crate::{BuildRequest, CoordinatorOptions};

const MAX_AUTO_INDEX_FAILURE_DELAY: Duration = Duration::from_mins(10);
const KEY_LOOKUP_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// A table whose takeover or cleanup takes longer no longer counts against the limit of tables.
const MAX_PERMIT_DURATION: Duration = Duration::from_secs(5);
const MAX_FIRST_CLEANUP_INTERVAL: Duration = Duration::from_secs(10);

pub(crate) fn start_term(
    store: &Store,
    options: &Arc<CoordinatorOptions>,
    epoch: u64,
) -> Arc<Term> {
    let (term, events) = Term::new(store, options, epoch);
    term.spawn(|term| follow_events(term, events));
    term.spawn(|term| async move { term.dispatcher.run_ticks().await });
    term.spawn(|term| async move { term.cleanup_failures.store_changes(&term.store).await });
    term.spawn(maintain_tables);
    if let Some(executor) = term.options.fallback_executor.clone() {
        term.spawn(|term| run_fallback_worker(term, executor));
    }
    term
}

/// Writes the term's epoch to the table's head if necessary, and returns its latest state.
pub(crate) async fn fence_table(term: &Arc<Term>, table: &str) -> Result<TableState> {
    let state = term.leader.fence_table(table).await?;
    observe_table(term, state.clone());
    Ok(state)
}

async fn follow_events(term: Arc<Term>, mut events: mpsc::UnboundedReceiver<LeaderEvent>) {
    while let Some(event) = events.recv().await {
        match event {
            LeaderEvent::Changed(state) => observe_table(&term, state),
            LeaderEvent::Deposed { epoch } => {
                term.highest_epoch.fetch_max(epoch, Ordering::Relaxed);
                term.ended.cancel();
            }
        }
    }
}

fn observe_table(term: &Arc<Term>, state: TableState) {
    let table = state.head.name.clone();
    let discoveries = term.record_table(state);
    if discoveries.is_new_table {
        term.spawn(|term| async move { schedule_auto_index(&term, &table).await });
    }
    for build in discoveries.builds {
        term.spawn(|term| async move { run_build(&term, build).await });
    }
}

async fn fence_and_repair_table(term: &Arc<Term>, table: &str) -> Result<()> {
    let manifest = fence_table(term, table).await?.manifest;
    if manifest.is_some_and(|manifest| !manifest.has_valid_column_ids()) {
        let version = term.client.repair_column_ids(table).await?.version.number;
        tracing::warn!(
            table,
            version,
            "repaired the ids of columns; rebuild the vector indexes"
        );
    }
    Ok(())
}

/// Bounds the tables in progress. The limits are separate, so that no cleanup delays a takeover.
struct MaintenancePermits {
    takeover: Semaphore,
    cleanup: Semaphore,
}

/// Runs `work` once one of `permits` is free, and holds that for at most [`MAX_PERMIT_DURATION`].
async fn run_with_permit<T>(term: &Term, permits: &Semaphore, work: impl Future<Output = T>) -> T {
    let permit = permits.acquire().await;
    run_with_slow_action(term, work, || drop(permit)).await
}

/// Runs `work`, and calls `action` once that has taken [`MAX_PERMIT_DURATION`].
async fn run_with_slow_action<T>(
    term: &Term,
    work: impl Future<Output = T>,
    action: impl FnOnce(),
) -> T {
    let mut work = pin!(work);
    match (term.environment.timeout(MAX_PERMIT_DURATION, &mut work)).await {
        Some(output) => output,
        None => {
            action();
            work.await
        }
    }
}

/// Starts one [`maintain_table`] for each table, so that no table waits for a slow or failing one.
async fn maintain_tables(term: Arc<Term>) -> Infallible {
    let permits = Arc::new(MaintenancePermits {
        takeover: Semaphore::new(MAX_CONCURRENT_TABLE_COUNT),
        cleanup: Semaphore::new(MAX_CONCURRENT_TABLE_COUNT),
    });
    let mut known_paths = BTreeSet::new();
    let mut loading = Some(term.cleanup_failures.load_record(&term.store));
    loop {
        let listing = retry_until_available(&term.environment, || term.leader.list_head_paths());
        let (listing, _) = join(listing, OptionFuture::from(loading.take())).await;
        let listing = listing.inspect(|paths| term.record_head_paths(paths));
        let head_paths = listing.unwrap_or_else(|error| {
            tracing::error!(%error, "cannot list the tables");
            Vec::new()
        });
        for head_path in head_paths {
            if known_paths.insert(head_path.clone()) {
                term.spawn(|term| maintain_table(term, head_path, permits.clone()));
            }
        }
        let interval = term.options.settings.cleanup_interval;
        term.environment.sleep(interval).await;
    }
}

/// Resumes the builds of the table whose head is at `head_path`, and cleans it up periodically.
async fn maintain_table(
    term: Arc<Term>,
    head_path: String,
    permits: Arc<MaintenancePermits>,
) -> Infallible {
    let take_over_table = || async {
        match term.leader.read_table_name(&head_path).await? {
            Some(table) => fence_and_repair_table(&term, &table).await.map(|()| true),
            None => Ok(false),
        }
    };
    // Returns whether the pass is complete, and whether a wait for expiry began before it and continues.
    let run_pass = || async {
        match term.leader.read_table_name(&head_path).await {
            Ok(Some(table)) => {
                let had_timer = has_expiry_timer(&term, &table);
                let TableCleanup { table, result } = clean_table(&term, table, false).await;
                let is_waiting = had_timer && result.is_ok() && has_expiry_timer(&term, &table);
                (result.is_ok_and(|it| it.undeleted_count == 0), is_waiting)
            }
            Ok(None) => {
                term.record_missing_head(&head_path);
                (true, false)
            }
            Err(error) => {
                tracing::warn!(head_path, %error, "a cleanup pass failed");
                (false, false)
            }
        }
    };
    let settings = &term.options.settings;
    // Only a pass stores the time that this leader has waited for expiry. So if it inherits a wait, its
    // first passes come early, or a series of short terms would never end that.
    let mut early_interval = MAX_FIRST_CLEANUP_INTERVAL.min(settings.pin_ttl / 4);
    let mut is_taken_over = false;
    let mut cleanup_time = term.environment.get_unix_time();
    loop {
        let (failures, unix_time) = (&term.cleanup_failures, term.environment.get_unix_time());
        let record_failure = || failures.record_failure(get_head_name(&head_path), cleanup_time);
        let maintenance = async {
            if !is_taken_over {
                let attempt = || run_with_permit(&term, &permits.takeover, take_over_table());
                match retry_until_available(&term.environment, attempt).await {
                    Ok(has_head) => is_taken_over = has_head,
                    Err(error) => tracing::error!(head_path, %error, "cannot take over a table"),
                }
            }
            let start_time = term.environment.now();
            (
                start_time,
                run_with_permit(&term, &permits.cleanup, run_pass()).await,
            )
        };
        // The store retries for longer than a term may last, so a slow pass counts as failed until it ends.
        let (start_time, (is_complete, is_waiting)) =
            run_with_slow_action(&term, maintenance, record_failure).await;
        match is_complete {
            true => cleanup_time = unix_time,
            false => record_failure(),
        }
        let mut interval = settings.cleanup_interval;
        if is_waiting {
            interval = interval.min(early_interval);
        }
        early_interval = interval.saturating_mul(2);
        let pass_duration = term.environment.now() - start_time;
        term.environment
            .sleep(interval.saturating_sub(pass_duration))
            .await;
    }
}

fn has_expiry_timer(term: &Term, table: &str) -> bool {
    term.get_table(table)
        .is_some_and(|state| state.head.expiry_timer.is_some())
}

/// Waits for a version of which `is_due` is true. That takes time for each fragment, so it is called at
/// most once in [`KEY_LOOKUP_CHECK_INTERVAL`].
async fn wait_for_version(term: &Term, table: &str, is_due: impl Fn(&TableState) -> bool) {
    let mut checked = None;
    loop {
        let poll = |state: &TableState| {
            let is_idle = !state.head.has_open_transaction(Operation::AutoIndex);
            (is_idle && state.head.latest != checked).then(|| state.clone())
        };
        let state = term.wait_for_table(table, poll).await;
        if is_due(&state) {
            return;
        }
        checked = state.head.latest;
        drop(state);
        term.environment.sleep(KEY_LOOKUP_CHECK_INTERVAL).await;
    }
}

/// Opens an `auto_index` transaction whenever one is due. Its driver does the rest.
async fn schedule_auto_index(term: &Term, table: &str) -> Infallible {
    let mut delay = term.options.auto_index_delay;
    let has_work =
        |state: &TableState| is_auto_index_due(state) || is_overdue_compaction_due(state);
    loop {
        let retry_delay = term.get_key_lookup_delay(table);
        let is_lookup_due =
            |state: &TableState| retry_delay.is_zero() && is_key_lookup_merge_due(term, state);
        let poll = |state: &TableState| has_work(state).then_some(());
        tokio::select! {
            biased;
            () = term.wait_for_table(table, poll) => {}
            () = wait_for_version(term, table, is_lookup_due) => {}
            () = term.environment.sleep(retry_delay), if !retry_delay.is_zero() => continue,
        }
        // The delay lets a burst of appends share one segment.
        term.environment.sleep(delay).await;
        // An open transaction holds versions against expiry, so it must be able to finish.
        let state = term.get_table(table);
        let merges_key_lookups = state.as_ref().is_some_and(is_lookup_due);
        let is_due = merges_key_lookups || state.as_ref().is_some_and(has_work);
        if !is_due || !term.dispatcher.inspect(Scheduler::can_run_auto_index) {
            continue;
        }
        delay = match run_auto_index(term, table).await {
            Ok(()) => term.options.auto_index_delay,
            Err(error) => {
                tracing::warn!(table, %error, "auto_index failed");
                if merges_key_lookups && error.kind != ErrorKind::Cancelled && !error.is_retryable()
                {
                    let retry_time = term.environment.now() + MAX_AUTO_INDEX_FAILURE_DELAY;
                    term.key_lookup_retry_times
                        .lock()
                        .insert(table.into(), retry_time);
                }
                MAX_AUTO_INDEX_FAILURE_DELAY.min(delay * 2 + Duration::from_secs(1))
            }
        };
    }
}

async fn run_auto_index(term: &Term, table: &str) -> Result<()> {
    let description = BuildDescription {
        request: BuildRequest::default(),
        resolved_indexes: Vec::new(),
        submitted_at: term.environment.get_unix_time(),
    };
    let request = OpenRequest {
        description: codec::encode_stored(&description),
        ..OpenRequest::new(Operation::AutoIndex, None)
    };
    let TransactionStatus::Open(open) = term.client.open(table, request).await? else {
        return Ok(());
    };
    term.wait_until_closed(table, open.transaction.id).await;
    match term
        .leader
        .get_transaction(table, open.transaction.id)
        .await?
    {
        TransactionState::Closed(Outcome {
            result: Err(Rejection::Failed(error)),
            ..
        }) => Err(error),
        _ => Ok(()),
    }
}
