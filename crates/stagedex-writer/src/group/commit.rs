//! Evaluates, uploads and commits one group, again until no other row change comes first.

use std::ops::Range;
use std::sync::Arc;

use arrow_array::RecordBatch;
use stagedex_core::{Error, ErrorKind, Result};
use stagedex_rows::{Omissions, PartialRows};
use stagedex_table::{
    Change, CommitRequest, CommitResponse, GroupResponse, Leader, Manifest, NewRows,
    OpenTransaction, Rejection, RowUpdate, TableCommand, TableRequest, TableResponse, WriteDetails,
};

use super::decoding::{Action, DecodedWrite};
use super::evaluation::{GroupEffect, evaluate_writes};
use super::isolation::find_failing_writes;
use super::lookup_merges::LookupMerges;
use super::member::Group;
use super::stored_rows::StoredRows;
use crate::deletion_files::MatchedRows;
use crate::slots::SMALL_INPUT_BYTES;
use crate::small_write::GroupOutcome;
use crate::transaction::WriteTransaction;
use crate::value_batches::measure_batch;
use crate::{Writer, run_blocking};

/// Sends `command` to the leader of the owner's own term, whose successor fences it.
pub(super) async fn send_group_command(
    writer: &Writer,
    leader: &Leader,
    table: &str,
    command: TableCommand,
) -> Result<GroupResponse> {
    let opening_id = match command {
        TableCommand::OpenGroup { request_id, .. } => Some(request_id),
        TableCommand::CommitGroup {
            next_request_id, ..
        } => next_request_id,
        _ => None,
    };
    let request = TableRequest {
        table: table.into(),
        command,
    };
    let response = leader.handle_request(request).await;
    if let Some(request_id) = opening_id.filter(|_| response.is_err()) {
        writer.abort_unconfirmed_group(table, request_id);
    }
    match response? {
        TableResponse::Group(response) => Ok(*response),
        response => Err(Error::internal(format!("unexpected {response:?}"))),
    }
}

#[expect(clippy::large_enum_variant, reason = "most groups commit")]
pub(super) enum GroupEnd {
    /// With the transaction that the same swap has opened.
    Closed(Option<OpenTransaction>),
    /// No member is left, and the transaction is still open.
    Empty,
}

/// The steps of a group in which one write can cause an error.
#[derive(Clone, Copy, PartialEq)]
enum Step {
    Evaluation,
    Upload,
}

async fn evaluate_on_manifest(
    transaction: &WriteTransaction<'_>,
    manifest: &Arc<Manifest>,
    writes: Vec<Arc<DecodedWrite>>,
) -> Result<GroupEffect> {
    let stored = StoredRows::read_rows(transaction, manifest, writes.clone()).await?;
    let schema = manifest.schema.clone();
    run_blocking(move || evaluate_writes(&schema, &writes, &stored)).await
}

pub(super) struct GroupCommit<'a> {
    transaction: &'a WriteTransaction<'a>,
    lookup_merges: &'a LookupMerges,
    /// The rows of the last attempt. A compaction or a rebuild leaves them unchanged.
    uploaded: Option<(Vec<RecordBatch>, NewRows)>,
    /// The change of the last attempt, unless that only appended.
    update: Option<RowUpdate>,
}

impl<'a> GroupCommit<'a> {
    pub fn new(transaction: &'a WriteTransaction<'a>, lookup_merges: &'a LookupMerges) -> Self {
        Self {
            transaction,
            lookup_merges,
            uploaded: None,
            update: None,
        }
    }

    /// Removes the members that have a reply from `group`. If `has_next_group`, the commit also opens
    /// a transaction.
    pub async fn commit_group(
        mut self,
        group: &mut Group,
        leader: &Leader,
        has_next_group: impl Fn() -> bool,
    ) -> Result<GroupEnd> {
        let WriteTransaction { writer, table, .. } = self.transaction;
        let environment = writer.store.environment();
        // While it is open, the transaction holds all versions after its base.
        let cached = leader.find_cached_state(table);
        let cached = cached.filter(|it| it.head.transactions.contains_key(&self.transaction.id()));
        let mut manifest = match cached.and_then(|state| state.manifest) {
            Some(manifest) => manifest,
            None => self.transaction.load_base_manifest().await?,
        };
        let mut attempts = self.transaction.start_commit();
        loop {
            let start_time = environment.now();
            let mut effect = match self.evaluate_group(group, &manifest).await {
                Ok(effect) => effect,
                Err(error) => {
                    self.shrink_group(group, &manifest, Step::Evaluation, error)
                        .await?;
                    continue;
                }
            };
            if group.members.is_empty() {
                return Ok(GroupEnd::Empty);
            }
            let evaluation_time = environment.now();
            let filters = group.members.iter().flat_map(|it| it.write.filter.clone());
            let details = WriteDetails {
                compacted_ids: Vec::new(),
                delete_filters: filters.collect(),
                unraised_columns: std::mem::take(&mut effect.unraised_columns),
            };
            let change = match self.create_change(group, effect, &manifest).await {
                Ok(change) => change,
                Err(error) => {
                    self.shrink_group(group, &manifest, Step::Upload, error)
                        .await?;
                    continue;
                }
            };
            let upload_time = environment.now();
            let mut request = CommitRequest {
                writes: group.list_identities(),
                details: details.into(),
                ..CommitRequest::new(self.transaction.id(), change)
            };
            attempts.prepare_commit(&mut request, &manifest).await?;
            let loading_time = environment.now();
            let opens_next = !group.deferred.is_empty() || has_next_group();
            let next_request_id = opens_next.then(|| environment.generate_random());
            let command = TableCommand::CommitGroup {
                request,
                next_request_id,
            };
            let response = send_group_command(writer, leader, table, command).await?;
            tracing::debug!(
                table,
                write_count = group.members.len(),
                evaluation = ?(evaluation_time - start_time),
                upload = ?(upload_time - evaluation_time),
                loading = ?(loading_time - upload_time),
                commit = ?(environment.now() - loading_time),
                is_closed = matches!(response.commit, Some(CommitResponse::Closed(_))),
                "sent the commit of a write group"
            );
            group.remove_excluded(response.excluded);
            let Some(commit) = response.commit else {
                continue;
            };
            attempts.record_response(&commit);
            match commit {
                CommitResponse::Closed(outcome) => {
                    let latest = leader.find_cached_state(table).and_then(|it| it.manifest);
                    // The next group may succeed. After any other rejection, each write reports it.
                    if let Err(rejection) = &outcome.result
                        && (matches!(rejection, Rejection::Aborted(_))
                            || latest.is_some_and(|it| it.schema != manifest.schema))
                    {
                        let error = Error::unavailable(rejection.to_error());
                        group.remove_members(|_, _| Some(GroupOutcome::Failed(error.clone())));
                    }
                    group.remove_members(|_, member| {
                        let outcome = outcome.resolve_key(member.identity.key_hash)?;
                        Some(outcome.to_result().into())
                    });
                    return Ok(GroupEnd::Closed(response.open));
                }
                CommitResponse::Stale { latest } | CommitResponse::StaleSegments { latest } => {
                    attempts.check_deadline()?;
                    manifest = writer.loader.load_manifest(table, &latest).await?;
                }
            }
        }
    }

    /// Removes at least one member after `error` in `step`, or else returns that. It declines those that
    /// fail alone. If they fail only together, it defers half of them.
    async fn shrink_group(
        &self,
        group: &mut Group,
        manifest: &Arc<Manifest>,
        step: Step,
        error: Error,
    ) -> Result<()> {
        if error.is_retryable() || group.members.len() <= 1 {
            return Err(error);
        }
        if error.kind != ErrorKind::TooLarge {
            let writes = group.list_writes();
            let probe =
                |range: Range<usize>| self.probe_writes(writes[range].to_vec(), manifest, step);
            let indexes = find_failing_writes(writes.len(), probe).await?;
            let (table, write_count) = (self.transaction.table, indexes.len());
            tracing::warn!(table, kind = ?error.kind, write_count, "writes of a group failed");
            if write_count > 0 {
                group.remove_members(|index, _| {
                    indexes.contains(&index).then_some(GroupOutcome::Declined)
                });
                return Ok(());
            }
        }
        group.defer_half();
        Ok(())
    }

    /// Runs the steps up to `last_step` for a group of `writes`. No commit refers to the files.
    async fn probe_writes(
        &self,
        writes: Vec<Arc<DecodedWrite>>,
        manifest: &Arc<Manifest>,
        last_step: Step,
    ) -> Result<()> {
        let WriteTransaction {
            writer,
            table,
            open,
            ..
        } = self.transaction;
        let transaction = WriteTransaction::new(writer, table, open.clone());
        let effect = evaluate_on_manifest(&transaction, manifest, writes).await?;
        if last_step == Step::Upload {
            let mut matches = MatchedRows::default();
            matches.add_rows(effect.deleted_rows);
            let mut commit = GroupCommit::new(&transaction, self.lookup_merges);
            futures::try_join!(
                commit.upload_rows(effect.new_rows, manifest),
                transaction.unite_deletions(manifest, &mut matches)
            )?;
        }
        Ok(())
    }

    /// Leaves only the members that take effect after `manifest`.
    async fn evaluate_group(
        &self,
        group: &mut Group,
        manifest: &Arc<Manifest>,
    ) -> Result<GroupEffect> {
        group.remove_members(|_, member| {
            (member.write.schema != manifest.schema).then(|| {
                GroupOutcome::Failed(Error::unavailable(
                    "the schema changed while the write was queued",
                ))
            })
        });
        let mut effect =
            evaluate_on_manifest(self.transaction, manifest, group.list_writes()).await?;
        group.apply_decisions(std::mem::take(&mut effect.decisions));
        Ok(effect)
    }

    async fn create_change(
        &mut self,
        group: &Group,
        effect: GroupEffect,
        manifest: &Arc<Manifest>,
    ) -> Result<Change> {
        let (transaction, earlier_update) = (self.transaction, self.update.take());
        let mut actions = group.members.iter().map(|member| &member.write.action);
        let only_appends = actions.clone().all(|it| matches!(it, Action::Append(..)));
        let searches_keys = actions.any(|action| !action.list_keys().is_empty());
        let lookup_merges = self.lookup_merges;
        let upload = self.upload_rows(effect.new_rows, manifest);
        if only_appends {
            return Ok(Change::Append(upload.await?));
        }
        let mut matches = MatchedRows::default();
        matches.add_rows(effect.deleted_rows);
        let key_lookups = async {
            if let Some(update) = earlier_update {
                return Ok(update.derived_files);
            }
            let WriteTransaction { writer, table, .. } = transaction;
            let take_lookup = || lookup_merges.take_or_start_merge(writer, table, manifest);
            match searches_keys.then(take_lookup).flatten() {
                Some(lookup) => {
                    transaction
                        .upload_key_lookup(&manifest.schema, lookup)
                        .await
                }
                None => Ok(Vec::new()),
            }
        };
        let deletions = transaction.unite_deletions(manifest, &mut matches);
        let (rows, deletions, derived_files) = futures::try_join!(upload, deletions, key_lookups)?;
        let row_counts = group
            .members
            .iter()
            .map(|it| u64::from(it.identity.row_count));
        let update = self.update.insert(RowUpdate {
            evaluated_version: manifest.version.number,
            new_rows: Some(rows).filter(|rows| !rows.fragments.is_empty()),
            deletions,
            derived_files,
            row_count: row_counts.sum(),
        });
        Ok(Change::Update(update.clone()))
    }

    async fn upload_rows(
        &mut self,
        batches: Vec<RecordBatch>,
        manifest: &Arc<Manifest>,
    ) -> Result<NewRows> {
        let transaction = self.transaction;
        let mut rows = match self.uploaded.take() {
            Some((uploaded, rows)) if rows.schema == *manifest.schema && uploaded == batches => {
                rows
            }
            _ => {
                let targets = Arc::new(transaction.create_index_targets(manifest.clone()));
                let encoder = transaction.create_encoder(&manifest.schema, &targets, 0, None);
                // Many clients wait for a group, so it never queues behind a bulk load.
                let size_bytes = SMALL_INPUT_BYTES.min(batches.iter().map(measure_batch).sum());
                let shared_batches = batches.clone();
                let upload =
                    transaction.upload_part(encoder, size_bytes, move |encoder, outputs| {
                        let batches = shared_batches.iter().cloned().map(|rows| {
                            let omissions = Omissions::new();
                            Ok(PartialRows { rows, omissions })
                        });
                        encoder.encode_fragments(batches, outputs)
                    });
                upload.await?.rows
            }
        };
        transaction
            .complete_segments(&mut rows, &Default::default(), manifest)
            .await?;
        self.uploaded = Some((batches, rows.clone()));
        Ok(rows)
    }
}
