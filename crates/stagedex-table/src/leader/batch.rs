//! The computation of one swap from a group of commands.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use stagedex_core::{Error, ErrorKind, Result};

use super::LeaderContext;
use crate::format::{Archive, CommitRecord, NewObjects, StoredHead, StoredManifest};
use crate::{
    ArchivedOutcomes, Change, CommitContext, CommitRequest, CommitResponse, GroupResponse, Head,
    Manifest, ObjectId, Observation, OpenRequest, OpenTransaction, Operation, Outcome, Rejection,
    RestoreRecord, TableCommand, TableResponse, Transaction, TransactionId, TransactionState,
    TransactionStatus,
};

/// A head and what the leader has loaded from it.
#[derive(Clone)]
pub(super) struct Snapshot {
    pub stored: StoredHead,
    pub latest: Option<Arc<StoredManifest>>,
    /// Set instead of `latest` if that is damaged. Only a drop or a restore can then commit.
    pub latest_error: Option<Error>,
    pub archive: Arc<Archive>,
}

impl Snapshot {
    /// Returns the running and the recorded builds of the current incarnation, oldest first.
    pub fn list_builds(&self) -> Result<Vec<TransactionState>> {
        let incarnation = self.stored.head.get_latest()?.id.incarnation;
        let mut builds: Vec<_> = self.iterate_builds().collect();
        builds.retain(|state| {
            let base = state.transaction().base;
            base.is_some_and(|base| base.id.incarnation == incarnation)
        });
        builds.sort_by_key(|state| state.transaction().id);
        Ok(builds)
    }

    /// Returns the running and the recorded builds of all incarnations.
    pub fn iterate_builds(&self) -> impl Iterator<Item = TransactionState> {
        let head = &self.stored.head;
        let archived = self.archive.build_outcomes.iterate_entries();
        let closed = archived
            .chain(&head.recent_outcomes)
            .cloned()
            .map(TransactionState::Closed);
        let open = head
            .transactions
            .values()
            .cloned()
            .map(TransactionState::Open);
        closed
            .chain(open)
            .filter(|state| state.transaction().operation.is_listed_build())
    }
}

/// The changes to the head that one cleanup pass has decided.
#[derive(Default)]
pub(super) struct CleanupPlan {
    pub unresponsive_transactions: Vec<TransactionId>,
    /// Oldest first, each with a lower bound of its age.
    pub observations: Vec<(Observation, Duration)>,
    /// The argument of [`Head::expire`].
    pub retention_serial: u64,
    pub expired_outcome_chunks: Vec<ObjectId>,
    /// The head must reach this sequence number, so that objects of a lost swap become garbage.
    pub min_sequence: u64,
    /// A new value of [`Head::drop_time`].
    pub drop_time: Option<(u64, Duration)>,
}

/// The successor of a snapshot while commands are applied to it.
pub(super) struct Batch<'a> {
    context: &'a LeaderContext,
    previous: &'a Snapshot,
    archived: &'a ArchivedOutcomes,
    pub head: Head,
    latest: Option<Arc<StoredManifest>>,
    latest_error: Option<Error>,
    new_manifests: Vec<Arc<StoredManifest>>,
    trimmed_archive: Option<Archive>,
    objects: NewObjects,
    is_forced: bool,
}

impl<'a> Batch<'a> {
    pub fn new(
        context: &'a LeaderContext,
        previous: &'a Snapshot,
        archived: &'a ArchivedOutcomes,
    ) -> Result<Self> {
        let mut head = previous.stored.head.create_successor();
        head.fence(context.epoch, context.leader_id, context.settings.pin_ttl)?;
        head.has_watermark = context.store.updates_missing_keys();
        Ok(Self {
            context,
            previous,
            archived,
            objects: NewObjects::new(head.sequence, context.store.environment().clone()),
            head,
            latest: previous.latest.clone(),
            latest_error: previous.latest_error.clone(),
            new_manifests: Vec::new(),
            trimmed_archive: None,
            is_forced: false,
        })
    }

    /// Fails if the latest manifest is damaged.
    pub fn check_latest(&self) -> Result<()> {
        self.latest_error.clone().map_or(Ok(()), Err)
    }

    /// `restore_source` is the manifest that a restore names, if the previous head retains it.
    pub fn apply_command(
        &mut self,
        command: &TableCommand,
        restore_source: Option<Arc<StoredManifest>>,
    ) -> Result<TableResponse> {
        match command {
            TableCommand::OpenUncontended { request_id, .. }
                if self.head.is_contended(*request_id) =>
            {
                let fencing_token = self.head.next_transaction_number;
                Ok(TableResponse::Contended { fencing_token })
            }
            TableCommand::Open {
                request_id,
                request,
            }
            | TableCommand::OpenUncontended {
                request_id,
                request,
            } => {
                if !matches!(request.operation, Operation::Drop | Operation::Restore) {
                    self.check_latest()?;
                }
                let state = self.head.open(self.archived, *request_id, request)?;
                Ok(self.create_status(state))
            }
            TableCommand::KeepAlive(id) => {
                let state = self.head.get_transaction(self.archived, *id);
                // A record that is gone never returns, so the caller must not repeat the request.
                let state = state.map_err(|error| match error.kind {
                    ErrorKind::Unavailable => Error::new(ErrorKind::Expired, error),
                    _ => error,
                })?;
                if let TransactionState::Closed(outcome) = &state
                    && outcome.result.is_ok()
                    && !outcome.transaction.operation.is_scheduled()
                {
                    self.head
                        .check_replay(outcome, &format!("transaction {id}"))?;
                }
                Ok(self.create_status(state))
            }
            TableCommand::Commit(request) => self
                .apply_commit(request, restore_source)
                .map(TableResponse::Commit),
            TableCommand::Abort {
                transaction,
                rejection,
                summary,
            } => self
                .head
                .abort(self.archived, *transaction, rejection, summary)
                .map(TableResponse::Abort),
            TableCommand::Pin(versions) => {
                for &version in versions {
                    // The sender finds the cause of a refusal in the head.
                    self.head.pin(version).ok();
                }
                Ok(TableResponse::Pin)
            }
            TableCommand::UpdateStaging(id, update) => {
                let state = self.head.update_staging(self.archived, *id, update)?;
                Ok(self.create_status(state))
            }
            TableCommand::FindOutcome {
                operation,
                idempotency_key,
            } => {
                let outcome =
                    self.head
                        .find_outcome_by_key(self.archived, *operation, idempotency_key)?;
                Ok(self.create_status(TransactionState::Closed(outcome)))
            }
            TableCommand::OpenGroup { request_id, writes } => {
                let mut response = GroupResponse {
                    excluded: self.head.find_excluded_writes(self.archived, writes),
                    ..GroupResponse::default()
                };
                if response.excluded.len() < writes.len() {
                    response.open = self.open_group(*request_id)?;
                }
                Ok(TableResponse::Group(response.into()))
            }
            TableCommand::CommitGroup {
                request,
                next_request_id,
            } => {
                let response = self.commit_group(request, *next_request_id)?;
                Ok(TableResponse::Group(response.into()))
            }
        }
    }

    fn open_group(&mut self, request_id: u64) -> Result<Option<OpenTransaction>> {
        self.check_latest()?;
        let request = OpenRequest::new(Operation::Write, None);
        Ok(match self.head.open(self.archived, request_id, &request)? {
            TransactionState::Open(transaction) => Some(self.describe_transaction(transaction)),
            TransactionState::Closed(_) => None,
        })
    }

    fn commit_group(
        &mut self,
        request: &CommitRequest,
        next_request_id: Option<u64>,
    ) -> Result<GroupResponse> {
        let mut response = GroupResponse::default();
        // A closed group has bound its own keys.
        if self.head.transactions.contains_key(&request.transaction) {
            response.excluded = self
                .head
                .find_excluded_writes(self.archived, &request.writes);
        }
        if response.excluded.is_empty() {
            response.commit = Some(self.apply_commit(request, None)?);
        }
        if let (Some(CommitResponse::Closed(_)), Some(id)) = (&response.commit, next_request_id) {
            // The next `OpenGroup` reports the cause of a refusal.
            response.open = self.open_group(id).unwrap_or_default();
        }
        Ok(response)
    }

    pub fn apply_cleanup(&mut self, plan: &CleanupPlan) -> Result<()> {
        self.check_latest()?;
        let timeout = self.context.settings.orphan_timeout;
        let rejection = Rejection::Aborted(format!("its writer was unresponsive for {timeout:?}"));
        for &id in &plan.unresponsive_transactions {
            self.head
                .abort(self.archived, id, &rejection, &Bytes::new())?;
        }
        let (observations, retention_serial) = (&plan.observations, plan.retention_serial);
        let find_aged = |delay| observations.iter().rfind(|(_, age)| *age >= delay);
        if let Some(&(observation, _)) = find_aged(self.head.get_expiry_delay()) {
            self.head.expire(observation, retention_serial);
        }
        if let Some(&(observation, _)) = find_aged(self.head.get_short_expiry_delay()) {
            self.head.expire_short_leases(observation, retention_serial);
        }
        self.head
            .update_expiry_timer(observations, retention_serial);
        self.head.drop_time = plan.drop_time.or(self.head.drop_time);
        let archive = &self.previous.archive;
        if !plan.expired_outcome_chunks.is_empty() {
            self.head.fence_forwarded_writes();
        }
        self.trimmed_archive = archive.trim(&self.head, &plan.expired_outcome_chunks);
        let archive = self.trimmed_archive.as_ref().unwrap_or(archive);
        self.head.expire_restores(archive.iterate_outcomes());
        self.is_forced |= plan.min_sequence >= self.head.sequence;
        Ok(())
    }

    /// Returns the next snapshot, which has no store version yet, and the objects to write first.
    /// Returns `None` if there is nothing to swap.
    pub fn finish(mut self) -> Option<(Snapshot, NewObjects)> {
        let previous = self.previous;
        let is_changed = self.is_forced
            || self.trimmed_archive.is_some()
            || self.head != previous.stored.head.create_successor();
        // A fence alone must not create a head.
        if !is_changed || self.head.next_transaction_number == 0 {
            return None;
        }
        let archive = self.trimmed_archive.as_ref().unwrap_or(&previous.archive);
        let spilled = archive.spill(&previous.stored.head, &mut self.head, &mut self.objects);
        let archive = match spilled.or(self.trimmed_archive) {
            Some(mut archive) => {
                self.head.archive = archive.encode(&mut self.objects);
                Arc::new(archive)
            }
            None => previous.archive.clone(),
        };
        let snapshot = Snapshot {
            stored: StoredHead::new(self.head),
            latest: self.latest,
            latest_error: self.latest_error,
            archive,
        };
        Some((snapshot, self.objects))
    }

    fn apply_commit(
        &mut self,
        request: &CommitRequest,
        restore_source: Option<Arc<StoredManifest>>,
    ) -> Result<CommitResponse> {
        let restore_source = restore_source.or_else(|| {
            let version = self.head.resolve_restored_version(request)?;
            let mut manifests = self.new_manifests.iter();
            manifests.find(|m| m.manifest.version == version).cloned()
        });
        let substitute = self.substitute_latest(request, restore_source.as_deref())?;
        let latest = self.latest.as_ref().map(|stored| &*stored.manifest);
        let environment = self.context.store.environment();
        let versions_without_writes = match request.change {
            Change::Restore { .. } => self.list_versions_without_writes(),
            _ => Vec::new(),
        };
        let context = CommitContext {
            versions_without_writes: &versions_without_writes,
            archived: self.archived,
            latest: latest.or(substitute.as_ref()),
            restore_source: restore_source.as_ref().map(|stored| &*stored.manifest),
            manifest_id: self.objects.generate_id(),
            timestamp_ms: environment.get_unix_time().as_millis() as u64,
            check_index: &*self.context.check_index,
        };
        let parent = self.head.latest.map(|latest| latest.manifest);
        let (response, manifest) = self.head.commit(request, &context)?;
        if let Some(manifest) = manifest {
            // A cached chunk may be damaged in the store, so a restore writes its chunks again.
            let is_restore = matches!(request.change, Change::Restore { .. });
            let predecessor = self.latest.as_deref().filter(|_| !is_restore);
            let outcome = self.head.recent_outcomes.last().filter(|outcome| {
                outcome.get_bound_key().is_some()
                    || !outcome.writes.is_empty()
                    || outcome.transaction.operation.is_listed_build()
            });
            let mut details = (*request.details).clone();
            if let Change::Compact(compaction, _) = &request.change {
                details.compacted_ids = compaction.sources.iter().map(|&(id, _)| id).collect();
            }
            let commit = CommitRecord {
                version: *self.head.get_latest()?,
                parent,
                transaction: Some(request.transaction),
                outcome: outcome.cloned(),
                failed_imports: match outcome.map(|it| it.transaction.operation) {
                    Some(Operation::Import) => self.list_failed_imports(),
                    _ => Vec::new(),
                },
                details,
                restore: RestoreRecord::from_change(&request.change, manifest.version),
            };
            let stored = StoredManifest::encode(commit, manifest, predecessor, &mut self.objects);
            self.latest = Some(Arc::new(stored));
            self.latest_error = None;
            self.new_manifests.extend(self.latest.clone());
        } else if self.head.latest.is_none() {
            if parent.is_some() {
                self.head.drop_timestamp_ms = context.timestamp_ms;
            }
            (self.latest, self.latest_error) = (None, None);
        }
        Ok(response)
    }

    /// Returns [`CommitRecord::failed_imports`] for the import that has just committed.
    fn list_failed_imports(&self) -> Vec<Outcome> {
        let archived = self.previous.archive.build_outcomes.iterate_entries();
        (archived.chain(&self.head.recent_outcomes).rev())
            .filter(|outcome| outcome.transaction.operation == Operation::Import)
            .skip(1)
            .take_while(|outcome| outcome.result.is_err())
            .cloned()
            .collect()
    }

    /// See [`CommitContext::versions_without_writes`].
    fn list_versions_without_writes(&self) -> Vec<u64> {
        let incarnation = self.head.get_incarnation();
        (self.previous.archive.iterate_versions(&self.head))
            .filter(|it| Some(it.id.incarnation) == incarnation && !it.operation.writes_rows())
            .map(|it| it.id.number)
            .collect()
    }

    /// If the latest manifest is damaged, returns what `request` uses instead, or fails.
    fn substitute_latest(
        &self,
        request: &CommitRequest,
        restore_source: Option<&StoredManifest>,
    ) -> Result<Option<Manifest>> {
        let is_open = self.head.transactions.contains_key(&request.transaction);
        let Some(error) = self.latest_error.as_ref().filter(|_| is_open) else {
            return Ok(None);
        };
        let substitute = match (&request.change, restore_source) {
            (Change::Drop, _) => return Ok(None),
            (Change::Restore { .. }, Some(source)) => self.head.substitute_latest(&source.manifest),
            _ => None,
        };
        substitute.map(Some).ok_or_else(|| error.clone())
    }

    fn create_status(&self, state: TransactionState) -> TableResponse {
        TableResponse::Status(match state {
            TransactionState::Closed(outcome) => TransactionStatus::Closed(outcome),
            TransactionState::Open(transaction) => {
                TransactionStatus::Open(self.describe_transaction(transaction))
            }
        })
    }

    fn describe_transaction(&self, transaction: Transaction) -> OpenTransaction {
        OpenTransaction {
            transaction,
            schema: self.latest.as_ref().map(|it| it.manifest.schema.clone()),
            pending_text_columns: self.head.list_pending_text_columns(),
            keep_alive_interval: self.context.settings.orphan_timeout / 4,
        }
    }
}
