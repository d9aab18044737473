//! The transition that commits a transaction.

use std::sync::Arc;

use bytes::Bytes;
use stagedex_core::{Error, ErrorKind, IndexSpec, Result, Schema};

use super::grouped_writes::get_common_operation;
use super::head::create_key_error;
use super::rebase::{Rebase, check_build_conflict};
use crate::{
    ArchivedOutcomes, Change, CommitRequest, CommitResponse, Committed, Compaction, FragmentList,
    Head, Index, IndexRestore, LayoutCache, Manifest, NewIndex, ObjectId, Operation, Outcome,
    Rejection, RestoreRecord, Transaction, TransactionState, VersionId, VersionRecord,
    WriteRecords,
};

/// Above the number of columns of any table.
const MAX_COLUMN_IDS_PER_VERSION: u64 = 2048;

/// Fails if an index cannot be built on the columns of a schema.
pub type IndexCheck = dyn Fn(&IndexSpec, &Schema) -> Result<()> + Send + Sync;

/// What a commit needs besides the head.
#[derive(Clone, Copy)]
pub struct CommitContext<'a> {
    pub archived: &'a ArchivedOutcomes,
    /// The manifest of the head's latest version.
    pub latest: Option<&'a Manifest>,
    /// For a restore, the manifest of the requested version if it is retained.
    pub restore_source: Option<&'a Manifest>,
    /// For a restore, the numbers of the retained versions that wrote no rows, in ascending order.
    pub versions_without_writes: &'a [u64],
    /// Where the caller stores the new manifest before it swaps the head.
    pub manifest_id: ObjectId,
    pub timestamp_ms: u64,
    pub check_index: &'a IndexCheck,
}

impl CommitContext<'_> {
    /// A build on a table without a schema cannot check its columns, so whichever of that build
    /// and the first append commits later does. `next` is the manifest that `change` gives.
    fn check_indexes(&self, change: &Change, next: &Manifest) -> Result<()> {
        let check = |spec| (self.check_index)(spec, &next.schema);
        let lacked_schema = self
            .latest
            .is_some_and(|latest| latest.schema.columns.is_empty());
        match change {
            Change::Build(indexes) => indexes.iter().try_for_each(|index| check(&index.spec)),
            Change::RestoreIndexes(_) | Change::Replace(_) => {
                next.indexes.iter().try_for_each(|index| check(&index.spec))
            }
            Change::Append(_) | Change::Update(_) if lacked_schema => {
                let result = next.indexes.iter().try_for_each(|index| check(&index.spec));
                result.map_err(|error| {
                    Error::invalid_input(format!(
                        "the table's first rows do not fit its {error}; change the rows, or drop \
                         the empty table and create it again without that index"
                    ))
                })
            }
            Change::Append(_) | Change::Update(_)
                if self
                    .latest
                    .is_some_and(|latest| latest.schema != next.schema) =>
            {
                let result = next.indexes.iter().try_for_each(|index| check(&index.spec));
                result.map_err(|error| {
                    Error::invalid_input(format!(
                        "a column's first values do not fit the table's {error}; change the rows, \
                         or drop that index"
                    ))
                })
            }
            _ => Ok(()),
        }
    }
}

impl Head {
    /// Closes the transaction, as committed or refused, unless it is closed or stale. Returns the
    /// response, and the manifest of the new version if there is one.
    pub fn commit(
        &mut self,
        request: &CommitRequest,
        context: &CommitContext<'_>,
    ) -> Result<(CommitResponse, Option<Manifest>)> {
        let mut transaction = match self.get_transaction(context.archived, request.transaction)? {
            TransactionState::Closed(outcome) => {
                return Ok((CommitResponse::Closed(outcome), None));
            }
            TransactionState::Open(transaction) if transaction.is_staged() => {
                let message = format!("build {} is staged, and not published", transaction.id);
                return Err(Error::invalid_input(message));
            }
            TransactionState::Open(transaction) => transaction,
        };
        let mut manifest = None;
        let result = if let Some(first) = self.replay_key(&transaction, request, context) {
            first
        } else if request.requires_segments
            && let Some((latest, manifest)) = self.latest.zip(context.latest)
            && (request.has_outdated_plan(manifest)
                || (request.change).lacks_segments(manifest, &self.name, transaction.id))
        {
            return Ok((CommitResponse::StaleSegments { latest }, None));
        } else if let Some(latest) = self.detect_stale_update(&request.change, context) {
            return Ok((CommitResponse::Stale { latest }, None));
        } else {
            let result = self.apply_change(&transaction, request, context);
            result.map(|(committed, new_manifest)| {
                transaction.fingerprint = transaction.fingerprint.or(request.fingerprint);
                manifest = new_manifest;
                committed
            })
        };
        let result = result.map_err(|error| match error.kind {
            ErrorKind::Conflict => Rejection::Conflict(error.message),
            _ => Rejection::Failed(error),
        });
        let outcome = if transaction.operation == Operation::Write && manifest.is_some() {
            self.record_outcome(Outcome {
                transaction,
                result,
                summary: Bytes::new(),
                writes: WriteRecords::new(&request.writes),
            })
        } else {
            self.close(transaction, result, &request.summary)
        };
        Ok((CommitResponse::Closed(outcome), manifest))
    }

    /// Fails, naming the winner, if a build of `index_names` from `base_version` cannot commit.
    /// `latest` is the manifest of the latest version.
    pub fn check_build_conflict(
        &self,
        latest: &Manifest,
        base_version: u64,
        index_names: &[&str],
    ) -> Result<()> {
        for &name in index_names {
            let drop_version = self.dropped_indexes.get(name).map_or(0, |id| id.number);
            if drop_version > base_version {
                return Err(Error::conflict(format!(
                    "index {name:?} was dropped in version {drop_version}, after base version \
                     {base_version}"
                )));
            }
        }
        check_build_conflict(latest, base_version, index_names.iter().copied())
    }

    /// [`Self::check_build_conflict`] for `indexes`. An adopted index is exempt: one that `latest` has with
    /// the same definition, and for which `may_adopt` is true.
    pub(super) fn check_index_conflicts(
        &self,
        latest: &Manifest,
        base_version: u64,
        indexes: &[NewIndex],
        may_adopt: impl Fn(&Index) -> bool,
    ) -> Result<()> {
        let is_adopted = |spec: &IndexSpec| {
            let current = latest.find_index(&spec.name);
            current.is_some_and(|index| *index.spec == *spec && may_adopt(index))
        };
        let checked = indexes.iter().filter(|index| !is_adopted(&index.spec));
        let names = Vec::from_iter(checked.map(|index| index.spec.name.as_str()));
        self.check_build_conflict(latest, base_version, &names)
    }

    /// Returns the version whose manifest `request` needs as its `restore_source`.
    pub fn resolve_restored_version(&self, request: &CommitRequest) -> Option<VersionId> {
        match request.change {
            Change::Restore { version } | Change::RestoreIndexes(IndexRestore { version, .. })
                if self.transactions.contains_key(&request.transaction) =>
            {
                self.resolve_version(version).ok()
            }
            _ => None,
        }
    }

    /// Returns what a restore of `source` can use instead of a damaged latest manifest: its counters,
    /// or upper bounds of them. Returns `None` if that would skip most column ids.
    pub fn substitute_latest(&self, source: &Manifest) -> Option<Manifest> {
        let version = self.latest?.id;
        let mut schema = Schema::clone(&source.schema);
        let version_count = self.subtract_margins(version.number - source.version.number) + 1;
        let id_count = version_count * MAX_COLUMN_IDS_PER_VERSION;
        let next_column_id = i32::try_from(u64::from(schema.next_column_id) + id_count).ok()?;
        schema.next_column_id = next_column_id as u32;
        Some(Manifest {
            version,
            schema: Arc::new(schema),
            next_fragment_id: self.next_fragment_id,
            ..source.clone()
        })
    }

    /// Whether a transaction other than `transaction` may commit vector segments that need the
    /// derived files of existing fragments.
    fn may_reuse_derived_files(&self, transaction: &Transaction) -> bool {
        self.transactions.values().any(|open| {
            open.id != transaction.id
                && (open.rebuilds_stored_rows()
                    || matches!(open.operation, Operation::AutoIndex | Operation::Restore))
        })
    }

    /// Returns the result for a transaction that cannot bind its idempotency key.
    fn replay_key(
        &self,
        transaction: &Transaction,
        request: &CommitRequest,
        context: &CommitContext<'_>,
    ) -> Option<Result<Committed>> {
        let key = transaction
            .key_hash
            .filter(|_| transaction.fingerprint.is_none())?;
        if request.fingerprint.is_none() {
            let message = "a commit with an idempotency key needs a fingerprint";
            return Some(Err(Error::invalid_input(message)));
        }
        let key = transaction.operation.qualify_key(key);
        Some(match self.find_by_key(context.archived, key)? {
            TransactionState::Open(owner) => Err(create_key_error(&owner)),
            TransactionState::Closed(first) => first
                .transaction
                .check_repeat(transaction.operation, request.fingerprint)
                .and_then(|()| first.to_result()),
        })
    }

    fn detect_stale_update(
        &self,
        change: &Change,
        context: &CommitContext<'_>,
    ) -> Option<VersionRecord> {
        if let (Change::Compact(compaction, _), Some(latest)) = (change, context.latest) {
            return self.latest.filter(|_| compaction.is_stale(latest));
        }
        let evaluated_version = match change {
            Change::Update(update) => update.evaluated_version,
            Change::RestoreIndexes(restore) => restore.evaluated_version,
            Change::Replace(replacement) => replacement.resolution.as_ref()?.evaluated_version,
            _ => return None,
        };
        let latest = context.latest?;
        self.latest
            .filter(|_| !latest.has_rows_of(evaluated_version))
    }

    fn apply_change(
        &mut self,
        transaction: &Transaction,
        request: &CommitRequest,
        context: &CommitContext<'_>,
    ) -> Result<(Committed, Option<Manifest>)> {
        if transaction.operation == Operation::Write {
            self.check_group_keys(context.archived, &request.writes)?;
        }
        let change = &request.change;
        let start_rebase = || match (transaction.base, context.latest) {
            (Some(base), Some(latest)) => Ok(Rebase::new(
                &self.name,
                transaction.id,
                base.id.number,
                latest,
            )),
            _ => Err(Error::internal("the latest manifest was not provided")),
        };
        let get_source = |version| {
            let id = self.resolve_version(version)?;
            let source = context.restore_source.filter(|source| source.version == id);
            source.ok_or_else(|| Error::internal("the restored manifest was not provided"))
        };
        let (mut row_count, mut build_id) = (0, None);
        let whole_change = change;
        let (compaction, change) = match change {
            Change::Compact(compaction, change)
                if matches!(**change, Change::Build(_) | Change::AutoIndex(_)) =>
            {
                (Some(compaction), &**change)
            }
            change => (None, change),
        };
        let mut manifest = match (transaction.operation, change) {
            (Operation::Create, Change::Create { schema, auto_index }) => {
                self.fence_forwarded_writes();
                self.create_first_manifest(schema, *auto_index)?
            }
            (Operation::Append | Operation::Import | Operation::Write, Change::Append(rows)) => {
                row_count = rows.fragments.iter().map(|f| u64::from(f.row_count)).sum();
                let rebase = start_rebase()?;
                if transaction.is_published() {
                    self.check_staged_change(transaction, change, rebase.latest)?;
                }
                rebase.apply_append(rows)?
            }
            (
                Operation::Import
                | Operation::Upsert
                | Operation::Update
                | Operation::Delete
                | Operation::Write,
                Change::Update(update),
            ) => {
                row_count = update.row_count;
                let rebase = start_rebase()?;
                let (latest, next) = (rebase.latest, rebase.apply_update(update)?);
                self.check_copied_rows(transaction, latest, &next)?;
                next
            }
            (Operation::Import, Change::Replace(replacement)) => {
                let rebase = start_rebase()?;
                replacement.check_conflict(rebase.latest)?;
                self.check_compaction_conflict(transaction, change)?;
                let manifest = rebase.apply_replacement(replacement)?;
                (row_count, build_id) = (manifest.count_live_rows(), Some(transaction.id));
                manifest
            }
            (Operation::Build, Change::Build(indexes)) => {
                build_id = Some(transaction.id);
                let rebase = start_rebase()?;
                let may_adopt = |it: &Index| request.adopted_index_names.contains(&it.spec.name);
                self.check_index_conflicts(rebase.latest, rebase.base_version, indexes, may_adopt)?;
                self.check_compaction_conflict(transaction, whole_change)?;
                let mut manifest = match compaction {
                    Some(compaction) => self.compact_fragments(rebase, compaction, change)?,
                    None => rebase.apply_build(indexes)?,
                };
                if request.is_purge {
                    manifest.record_purge();
                }
                if !self.may_reuse_derived_files(transaction) {
                    manifest.remove_unused_derived_files();
                }
                manifest
            }
            (Operation::AutoIndex, Change::AutoIndex(updates)) => {
                let update = updates.iter().find(|update| !update.name.is_empty());
                build_id = update.map(|update| update.build_id);
                self.check_compaction_conflict(transaction, whole_change)?;
                match compaction {
                    Some(compaction) => {
                        self.compact_fragments(start_rebase()?, compaction, change)?
                    }
                    None => start_rebase()?.apply_auto_index(updates)?,
                }
            }
            (Operation::Restore, Change::Restore { version }) => {
                let restored = start_rebase()?.apply_restore(get_source(*version)?);
                restored.repair_column_ids()
            }
            (Operation::Restore, Change::RepairColumnIds) => {
                let rebase = start_rebase()?;
                let latest = rebase.latest;
                rebase.apply_restore(latest).repair_column_ids()
            }
            (Operation::Restore, Change::RestoreIndexes(restore)) => start_rebase()?
                .apply_index_restore(get_source(restore.version)?, &restore.updates)?,
            (Operation::AddColumn, Change::AddColumn { name, column_type }) => {
                start_rebase()?.apply_column_addition(name, column_type)?
            }
            (
                Operation::DropIndex,
                change @ (Change::DropIndex { name } | Change::DropDefaultIndex { name, .. }),
            ) => {
                let manifest = start_rebase()?.apply_index_drop(name, change.get_next_default())?;
                self.dropped_indexes.insert(name.clone(), manifest.version);
                manifest
            }
            (Operation::Drop, Change::Drop) => return Ok((self.drop_table(transaction)?, None)),
            (operation, _) => {
                return Err(Error::invalid_input(format!(
                    "transaction {} was opened for operation {}",
                    transaction.id,
                    operation.as_str()
                )));
            }
        };
        manifest.replica_count = request.replica_count.unwrap_or(manifest.replica_count);
        context.check_indexes(change, &manifest)?;
        let version = manifest.version;
        let record = VersionRecord {
            id: version,
            operation: match transaction.operation {
                Operation::Import if matches!(change, Change::Replace(_)) => Operation::Replace,
                Operation::Import if matches!(change, Change::Update(_)) => Operation::Upsert,
                Operation::Import => Operation::Append,
                Operation::Write => get_common_operation(&request.writes),
                operation => operation,
            },
            build_id,
            timestamp_ms: context.timestamp_ms,
            manifest: context.manifest_id,
        };
        let undone_version_count = match *change {
            Change::Restore { version } => {
                self.count_undone_versions(version, context.versions_without_writes)
            }
            _ => 0,
        };
        self.restores
            .extend(RestoreRecord::from_change(change, version));
        if request.is_purge {
            self.record_purge(version);
        }
        self.latest = Some(record);
        self.recent_versions.push(record);
        self.next_serial += 1;
        self.next_fragment_id = manifest.next_fragment_id;
        Ok((
            Committed {
                version,
                row_count,
                sequence: 0,
                undone_version_count,
            },
            Some(manifest),
        ))
    }

    fn compact_fragments(
        &mut self,
        rebase: Rebase<'_>,
        compaction: &Compaction,
        change: &Change,
    ) -> Result<Manifest> {
        let latest = rebase.latest;
        let next = rebase.apply_compaction(compaction, change)?;
        compaction.check_result(latest, &next)?;
        let source_ids = compaction.collect_source_ids().into_iter().collect();
        self.compacted_fragments.push((next.version, source_ids));
        Ok(next)
    }

    fn create_first_manifest(&self, schema: &Schema, auto_index: bool) -> Result<Manifest> {
        self.check_absence()?;
        Ok(Manifest {
            version: VersionId {
                incarnation: self.next_serial,
                number: 1,
            },
            schema: Arc::new(schema.clone()),
            auto_index,
            replica_count: Manifest::get_default_replica_count(),
            fragments: FragmentList::default(),
            indexes: Vec::new(),
            next_fragment_id: self.next_fragment_id,
            row_version: 1,
            write_version: 1,
            restore_version: 0,
            erasure: Default::default(),
            layout_cache: LayoutCache::default(),
        })
    }

    /// Closes all other transactions, so that none can commit to a later incarnation. Repeats of this
    /// drop get its result, and the rest are aborted.
    fn drop_table(&mut self, transaction: &Transaction) -> Result<Committed> {
        let committed = Committed {
            version: self.get_latest()?.id,
            row_count: 0,
            sequence: 0,
            undone_version_count: 0,
        };
        self.latest = None;
        self.restores.clear();
        self.transactions.remove(&transaction.id);
        let repeats = self.transactions.values().filter(|open| {
            open.operation == Operation::Drop
                && open.key_hash.is_some()
                && open.key_hash == transaction.key_hash
        });
        for repeat in Vec::from_iter(repeats.cloned()) {
            self.close(repeat, Ok(committed), &Bytes::new());
        }
        self.abort_transactions(&format!("table {:?} was dropped", self.name));
        Ok(committed)
    }
}
