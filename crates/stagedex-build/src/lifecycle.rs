//! Takes one open build from its request, or from its log, to its outcome.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use stagedex_core::{Error, ErrorKind, Result};
use stagedex_table::{Manifest, Operation, Rejection, TableState, Transaction};

use crate::announcer::Announcer;
use crate::auto_index::AutoIndex;
use crate::build_kind::BuildKind;
use crate::commit::run_to_commit;
use crate::description::BuildDescription;
use crate::driver::Driver;
use crate::erasure::{OverdueCompaction, has_overdue_fragments};
use crate::import::Import;
use crate::index_build::IndexBuild;
use crate::replacement::ReplacingImport;
use crate::request::ImportMode;
use crate::retry::retry_until_available;
use crate::scheduler::BuildKey;
use crate::term::{OpenBuild, Term};
use crate::upsert::UpsertingImport;

/// Runs the build until a head shows it closed, whoever closed it.
pub(crate) async fn run_build(term: &Term, build: OpenBuild) {
    let (table, build_id) = (&build.scope.table, build.transaction.id);
    let operation = build.transaction.operation;
    let is_resumed = !build.is_new;
    tracing::info!(table, %build_id, operation = operation.as_str(), is_resumed, "a build started");
    let mut announcer = Announcer::new(term, &build.scope);
    tokio::select! {
        biased;
        () = term.wait_until_closed(table, build_id) => {}
        never = commit_or_abort_build(term, &build, &mut announcer) => match never {},
    }
    let key = build.handle.key.get();
    if let Some(timeline) = key.and_then(|&key| term.dispatcher.remove_build(key)) {
        build.handle.timeline.get_or_init(|| timeline);
    }
    build.handle.loaded.cancel();
    tracing::info!(table, %build_id, "a build ended");
    term.retire_build(build.scope.clone(), operation.is_listed_build());
    announcer.report_outcome().await;
}

/// Never returns: its caller waits for the head to show the outcome.
async fn commit_or_abort_build(
    term: &Term,
    build: &OpenBuild,
    announcer: &mut Announcer<'_>,
) -> Infallible {
    let (table, build_id) = (&build.scope.table, build.transaction.id);
    if let Err(rejection) = commit_build(term, build, announcer).await {
        tracing::info!(table, %build_id, ?rejection, "a build will not commit");
        let summary = term.encode_summary(table, build_id);
        let abort = || {
            term.client
                .abort(table, build_id, rejection.clone(), summary.clone())
        };
        while let Err(error) = retry_until_available(&term.environment, abort).await {
            tracing::error!(table, %build_id, %error, "cannot abort a build");
            term.environment
                .sleep(term.options.settings.lease_timeout)
                .await;
        }
    }
    std::future::pending().await
}

async fn commit_build(
    term: &Term,
    build: &OpenBuild,
    announcer: &mut Announcer<'_>,
) -> Result<(), Rejection> {
    let base = load_base_manifest(term, build)
        .await
        .map_err(Rejection::Failed)?;
    let merges_key_lookups = term.get_key_lookup_delay(&build.scope.table).is_zero();
    let state = term.get_table(&build.scope.table);
    let has_open_rebuild = state.is_some_and(|state| state.head.has_open_rebuild());
    let (kind, submitted_at) = decode_request(
        &build.transaction,
        &base,
        merges_key_lookups,
        has_open_rebuild,
    )
    .map_err(Rejection::Failed)?;
    let base_version = base.version.number;
    let driver = Driver::load_build(term, build, &*kind, base, submitted_at);
    let driver = driver.await.map_err(Rejection::Failed)?;
    // The commit would be refused for the same reason, after occupying the fleet for nothing.
    let find_conflict = |state: &TableState| {
        let latest = state.manifest.as_ref()?;
        kind.check_conflict(&state.head, latest, base_version).err()
    };
    let (operation, key) = (build.transaction.operation, driver.key);
    let conflict = term.wait_for_table(&build.scope.table, find_conflict);
    tokio::select! {
        biased;
        error = conflict => Err(Rejection::Conflict(error.message)),
        result = run_to_commit(driver, announcer) => result.map_err(|error| match error.kind {
            ErrorKind::Conflict if build.transaction.rebuilds_stored_rows() => {
                Rejection::Conflict(error.message)
            }
            _ => Rejection::Failed(error),
        }),
        // It would hold every later version against expiry, and no client can abort it.
        timeout = wait_for_idle_timeout(term, key), if operation == Operation::AutoIndex => {
            Err(Rejection::Aborted(format!("it finished no task for {timeout:?}")))
        }
    }
}

/// Returns the timeout of an inactive transaction, once the build has made no progress for that long.
async fn wait_for_idle_timeout(term: &Term, key: BuildKey) -> Duration {
    let settings = &term.options.settings;
    let timeout = settings.orphan_timeout.max(settings.lease_timeout);
    loop {
        let now = term.environment.now();
        let progressed_at = term
            .dispatcher
            .inspect(|it| it.get_activity_time(key, timeout));
        let idle_time = now.saturating_sub(progressed_at.unwrap_or(now));
        if idle_time >= timeout {
            return timeout;
        }
        term.environment.sleep(timeout - idle_time).await;
    }
}

async fn load_base_manifest(term: &Term, build: &OpenBuild) -> Result<Arc<Manifest>> {
    let base = build.transaction.base.as_ref();
    let base = base.ok_or_else(|| Error::internal("the build has no base version"))?;
    let load = || term.leader.loader().load_manifest(&build.scope.table, base);
    retry_until_available(&term.environment, load).await
}

/// Returns what `transaction` builds, and the Unix time of its submission.
fn decode_request(
    transaction: &Transaction,
    base: &Arc<Manifest>,
    merges_key_lookups: bool,
    has_open_rebuild: bool,
) -> Result<(Box<dyn BuildKind>, Duration)> {
    if transaction.operation == Operation::Import {
        let BuildDescription {
            request,
            submitted_at,
            ..
        } = BuildDescription::decode(transaction)?;
        let import = Import {
            request,
            base: base.clone(),
        };
        let kind: Box<dyn BuildKind> = match import.request.mode {
            ImportMode::Append => Box::new(import),
            ImportMode::Upsert => Box::new(UpsertingImport(import)),
            ImportMode::Replace => Box::new(ReplacingImport::new(import)),
        };
        return Ok((kind, submitted_at));
    }
    let description = BuildDescription::decode(transaction)?;
    let kind: Box<dyn BuildKind> = if transaction.operation == Operation::AutoIndex {
        let auto_index = AutoIndex {
            base: base.clone(),
            merges_key_lookups,
        };
        match !has_open_rebuild && has_overdue_fragments(base) {
            true => Box::new(OverdueCompaction(auto_index)),
            false => Box::new(auto_index),
        }
    } else {
        Box::new(IndexBuild::new(description.request, base)?)
    };
    Ok((kind, description.submitted_at))
}
