//! How a leader starts, retries and aborts builds.

use std::collections::BTreeSet;
use std::sync::Arc;

use stagedex_core::{Error, IndexKind, IndexSpec, Result, codec};
use stagedex_table::{
    Fingerprint, Manifest, OpenRequest, Operation, Outcome, Rejection, StagingUpdate, TableState,
    Transaction, TransactionId, TransactionState,
};

use crate::description::{BuildDescription, StoredRequest};
use crate::import::get_import_planner;
use crate::index_build::IndexBuild;
use crate::lookup::{describe_build, find_build};
use crate::scheduler::{FleetSummary, Scheduler};
use crate::supervisor::fence_table;
use crate::term::Term;
use crate::{
    BuildRequest, BuildState, BuildStatus, ImportMode, ImportRequest, JobPlan, LogEntry,
    LoggedBuild,
};

/// Plans the indexes of `request` on the latest version.
pub(crate) async fn plan_build(
    term: &Arc<Term>,
    table: &str,
    request: &BuildRequest,
    fleet: FleetSummary,
) -> Result<Vec<JobPlan>> {
    let (build, manifest) = resolve_build(term, table, request).await?;
    build.preview_plan(&term.options, fleet, &manifest)
}

/// Returns the build that `request` describes on the latest version, and that version.
pub(crate) async fn resolve_build(
    term: &Arc<Term>,
    table: &str,
    request: &BuildRequest,
) -> Result<(IndexBuild, Arc<Manifest>)> {
    request.validate()?;
    let state = fence_table(term, table).await?;
    state.head.get_latest()?;
    let manifest = state
        .manifest
        .ok_or_else(|| Error::internal("the table has no manifest"))?;
    Ok((IndexBuild::new(request.clone(), &manifest)?, manifest))
}

/// `retried_build` tells a retry from a submission of the same request under the same key.
pub(crate) async fn submit_build(
    term: &Arc<Term>,
    table: &str,
    request: BuildRequest,
    idempotency_key: Option<&str>,
    retried_build: Option<&Outcome>,
) -> Result<BuildStatus> {
    let submission = Submission {
        term,
        table,
        idempotency_key,
        retried_build,
    };
    // This plan refuses a bad request before it changes anything. The driver makes its own.
    let fleet = term.dispatcher.inspect(Scheduler::summarize_fleet);
    let plans = plan_build(term, table, &request, fleet).await;
    let plans = submission.admit_request(plans).await?;
    let named_plans = (request.indexes.iter())
        .filter_map(|definition| plans.iter().find(|it| it.spec.name == definition.name()));
    let named_plans = Vec::from_iter(named_plans);
    let fingerprint = submission.compute_fingerprint(&request);
    let mut status = submission
        .open_build(
            Operation::Build,
            request,
            fingerprint,
            &named_plans,
            None,
            None,
        )
        .await?;
    if status.state == BuildState::Running && status.stages.is_empty() {
        status.stages = LoggedBuild::from_entries([LogEntry::Plan(plans)]).summarize_stages();
    }
    Ok(status)
}

/// Returns [`OpenRequest::text_columns`] for a build of the indexes of `plans`.
fn list_untyped_text_columns(plans: &[&JobPlan]) -> Vec<String> {
    let mut names = BTreeSet::new();
    for plan in plans {
        if let IndexKind::Text { columns, .. } = &plan.spec.kind {
            let untyped = plan.schema.columns.iter().filter(|it| it.is_untyped());
            names.extend(untyped.map(|it| &it.name).filter(|it| columns.contains(it)));
        }
    }
    names.into_iter().cloned().collect()
}

pub(crate) async fn submit_import(
    term: &Arc<Term>,
    table: &str,
    mut request: ImportRequest,
    idempotency_key: Option<&str>,
    retried_build: Option<&Outcome>,
) -> Result<BuildStatus> {
    let submission = Submission {
        term,
        table,
        idempotency_key,
        retried_build,
    };
    let check = async {
        get_import_planner(&term.options)?.authorize_request(&request)?;
        let state = fence_table(term, table).await?;
        request.validate(state.head.get_latest()?.id.number)?;
        let mut since_version = request.since_version;
        if request.mode == ImportMode::Replace && since_version.is_none() {
            let resolved = resolve_since_version(term, table, &state).await;
            since_version = Some(match retried_build.and_then(|it| it.transaction.base) {
                // Only release 0.5.0 recorded none. The source is no newer than that submission.
                Some(base) => resolved.map(|_| base.id.number).map_err(|error| {
                    error.with_context("cannot retry this import; submit it again")
                })?,
                None => resolved?,
            });
        }
        Ok((submission.check_earlier_retries().await?, since_version))
    };
    let (first_import, since_version) = submission.admit_request(check.await).await?;
    let fingerprint = submission.compute_fingerprint(&request);
    // A write between the check and the opening of the transaction is then after `since_version`.
    request.since_version = since_version.or(request.since_version);
    let held_version = request
        .since_version
        .filter(|_| request.if_greater.is_some());
    submission
        .open_build(
            Operation::Import,
            request,
            fingerprint,
            &[],
            first_import,
            held_version,
        )
        .await
}

/// Returns the `since_version` of a replacement that names none. Fails unless the table's rows are those
/// of its creation or of a recorded replacement, because no export is as new as its submission. One with
/// `if_greater` does not count: it may have kept writes that its source lacked.
async fn resolve_since_version(term: &Term, table: &str, state: &TableState) -> Result<u64> {
    let manifest = state.manifest.as_ref();
    let manifest = manifest.ok_or_else(|| Error::internal("the table has no manifest"))?;
    let (latest_version, write_version) = (manifest.version.number, manifest.write_version);
    let is_last_write = |state: &TransactionState| {
        let TransactionState::Closed(Outcome {
            transaction,
            result: Ok(committed),
            ..
        }) = state
        else {
            return false;
        };
        committed.version.number == write_version
            && transaction.operation == Operation::Import
            && BuildDescription::<ImportRequest>::decode(transaction).is_ok_and(|it| {
                it.request.mode == ImportMode::Replace && it.request.if_greater.is_none()
            })
    };
    // Version 1 creates the table, without rows.
    if write_version == 1
        || term
            .leader
            .list_builds(table)
            .await?
            .iter()
            .any(is_last_write)
    {
        return Ok(latest_version);
    }
    Err(Error::invalid_input(format!(
        "since_version is required, because version {write_version} wrote rows that the source may \
         lack; pass the table's version from before the export, which `stagedex table show` and GET \
         /v1/tables/TABLE return, or the latest version {latest_version} to discard all writes so far"
    )))
}

pub(crate) async fn retry_build(
    term: &Arc<Term>,
    table: &str,
    id: TransactionId,
    idempotency_key: Option<&str>,
) -> Result<BuildStatus> {
    let create_refusal = |state: &str| {
        Error::conflict(format!(
            "build {id} is {state}; only a build in state conflict, aborted or failed can be retried"
        ))
    };
    let outcome = match find_build(term, table, id).await? {
        TransactionState::Closed(outcome) => outcome,
        TransactionState::Open(open) if open.is_staged() => return Err(create_refusal("staged")),
        TransactionState::Open(_) => return Err(create_refusal("running")),
    };
    if outcome.result.is_ok() {
        return Err(create_refusal("committed"));
    }
    if outcome.transaction.operation == Operation::Import {
        let request = BuildDescription::<ImportRequest>::decode(&outcome.transaction)?.request;
        return submit_import(term, table, request, idempotency_key, Some(&outcome)).await;
    }
    let first = BuildDescription::<BuildRequest>::decode(&outcome.transaction)?;
    let mut request = first.request;
    if let Some(latest) = fence_table(term, table).await?.manifest {
        request.inherit_dropped_options(&first.resolved_indexes, &latest);
    }
    submit_build(term, table, request, idempotency_key, Some(&outcome)).await
}

pub(crate) async fn abort_build(
    term: &Arc<Term>,
    table: &str,
    id: TransactionId,
) -> Result<BuildStatus> {
    let mut state = find_build(term, table, id).await?;
    if matches!(state, TransactionState::Open(_)) {
        let summary = term.encode_summary(table, id);
        let rejection = Rejection::Aborted("a client aborted the build".into());
        state = TransactionState::Closed(term.client.abort(table, id, rejection, summary).await?);
    }
    Ok(describe_build(term, table, &state))
}

pub(crate) async fn publish_build(
    term: &Arc<Term>,
    table: &str,
    id: TransactionId,
) -> Result<BuildStatus> {
    let mut state = find_build(term, table, id).await?;
    if matches!(state, TransactionState::Open(_)) {
        let update = term
            .client
            .update_staging(table, id, StagingUpdate::Publish);
        state = update.await?.into();
    }
    let status = describe_build(term, table, &state);
    if state.transaction().is_published() {
        return Ok(status);
    }
    Err(Error::conflict(format!(
        "build {id} is {}; only a build in state staged can be published",
        status.state.as_str()
    )))
}

fn compute_retry_fingerprint(retried_build: TransactionId) -> Fingerprint {
    Fingerprint::compute(&codec::encode_stored(&retried_build))
}

/// Whether both are imports of one source in format 1, which recorded no link from a retry to its
/// predecessor. The later one may then be a retry of the earlier.
fn is_same_legacy_import(left: &Transaction, right: &Transaction) -> bool {
    let [left, right] = [left, right].map(|transaction| {
        let is_legacy =
            transaction.format_version == 1 && transaction.operation == Operation::Import;
        let decode = || BuildDescription::<ImportRequest>::decode(transaction).ok();
        is_legacy
            .then(decode)
            .flatten()
            .map(|description| description.request)
    });
    left.is_some() && left == right
}

/// Fails if `retry`, an earlier retry of an import, has appended the rows or may still do so.
fn check_retry_has_failed(retry: &TransactionState) -> Result<()> {
    let state = match retry {
        TransactionState::Open(_) => "running",
        TransactionState::Closed(outcome) if outcome.result.is_ok() => "committed",
        TransactionState::Closed(_) => return Ok(()),
    };
    Err(Error::conflict(format!(
        "the import was already retried as build {}, which is {state}; to write its rows again, \
         start a new import",
        retry.transaction().id
    )))
}

struct Submission<'a> {
    term: &'a Term,
    table: &'a str,
    idempotency_key: Option<&'a str>,
    retried_build: Option<&'a Outcome>,
}

impl Submission<'_> {
    /// Returns `check`, the validation of a request, unless it failed and the request repeats its
    /// idempotency key. A repeat gets the first result, even if it would be refused now.
    async fn admit_request<T: Default>(&self, check: Result<T>) -> Result<T> {
        let (Err(error), Some(key)) = (&check, self.idempotency_key) else {
            return check;
        };
        if error.is_retryable() {
            return check;
        }
        match self.term.leader.is_build_key(self.table, key).await {
            Ok(true) => Ok(T::default()),
            Err(error) if error.is_retryable() => Err(error),
            Ok(false) | Err(_) => check,
        }
    }

    /// Returns the first listed import from which the retried one descends, and fails if a listed
    /// retry of that is running or has committed. Unlike [`Self::open_import_retry`] it is not
    /// atomic, but it also finds the retries of release 0.3.0, which form a tree.
    async fn check_earlier_retries(&self) -> Result<Option<TransactionId>> {
        let Some(retried) = self.retried_build else {
            return Ok(None);
        };
        let builds = self.term.leader.list_builds(self.table).await?;
        let mut first = &retried.transaction;
        for transaction in builds.iter().rev().map(TransactionState::transaction) {
            if first.fingerprint == Some(compute_retry_fingerprint(transaction.id)) {
                first = transaction;
            }
        }
        let is_earlier_failure = |state: &&TransactionState| {
            check_retry_has_failed(state).is_ok()
                && is_same_legacy_import(state.transaction(), first)
        };
        let first = builds
            .iter()
            .find(is_earlier_failure)
            .map_or(first, TransactionState::transaction);
        let mut fingerprints = vec![compute_retry_fingerprint(first.id)];
        for state in &builds {
            let Transaction {
                id, fingerprint, ..
            } = *state.transaction();
            if fingerprint.is_some_and(|fingerprint| fingerprints.contains(&fingerprint))
                || (id > first.id && is_same_legacy_import(state.transaction(), first))
            {
                check_retry_has_failed(state)?;
                fingerprints.push(compute_retry_fingerprint(id));
            }
        }
        Ok(Some(first.id))
    }

    /// Opens the successor of the last retry of import `id`, or of `id` itself. A successor's
    /// `request_id` follows from its predecessor, so the head admits one, and one commit for them all.
    /// `retried_id`, which the client named, is `id` or descends from it.
    async fn open_import_retry(
        &self,
        mut id: TransactionId,
        retried_id: TransactionId,
        request: OpenRequest,
    ) -> Result<TransactionState> {
        let key = self.idempotency_key;
        let key_hash = key.map(|key| Fingerprint::compute(key.as_bytes()));
        loop {
            let request_id = u128::from_le_bytes(compute_retry_fingerprint(id).0) as u64;
            let client = &self.term.client;
            let status = client.open_with_id(self.table, request_id, request.clone());
            let state = TransactionState::from(status.await?);
            let check = check_retry_has_failed(&state);
            let transaction = state.transaction();
            let is_repeat = transaction.key_hash == key_hash && transaction.id > retried_id;
            if is_repeat && (key.is_some() || check.is_err()) {
                return Ok(state);
            }
            check?;
            id = state.transaction().id;
        }
    }

    /// `request` is as the client gave it. That of a retry depends on the table, so only the retried
    /// build identifies it.
    fn compute_fingerprint(&self, request: &impl StoredRequest) -> Fingerprint {
        match self.retried_build {
            Some(retried) => compute_retry_fingerprint(retried.transaction.id),
            None => Fingerprint::compute(&request.encode_identity()),
        }
    }

    /// Opens the transaction of a build. The head that shows it starts its driver. `named_plans` has
    /// a plan of each index that `request` names.
    async fn open_build(
        &self,
        operation: Operation,
        request: impl StoredRequest,
        fingerprint: Fingerprint,
        named_plans: &[&JobPlan],
        first_import: Option<TransactionId>,
        since_version: Option<u64>,
    ) -> Result<BuildStatus> {
        let description = BuildDescription {
            request,
            resolved_indexes: Vec::from_iter(
                named_plans.iter().map(|it| IndexSpec::clone(&it.spec)),
            ),
            submitted_at: self.term.environment.get_unix_time(),
        };
        let request = OpenRequest {
            fingerprint: self.idempotency_key.map(|_| fingerprint),
            incarnation: self.retried_build.and_then(Outcome::get_incarnation),
            description: codec::encode_stored(&description),
            is_purge: description.request.is_purge(),
            text_columns: list_untyped_text_columns(named_plans),
            since_version,
            ..OpenRequest::new(operation, self.idempotency_key)
        };
        let state = match self.retried_build {
            Some(retried) if operation == Operation::Import => {
                let retried_id = retried.transaction.id;
                self.open_import_retry(first_import.unwrap_or(retried_id), retried_id, request)
                    .await?
            }
            _ => self.term.client.open(self.table, request).await?.into(),
        };
        Ok(describe_build(self.term, self.table, &state))
    }
}
