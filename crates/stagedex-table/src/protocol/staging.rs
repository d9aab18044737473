//! The rules of a build that waits for a client to publish it, and the race that each prevents.
//!
//! | Rule | Without it |
//! | --- | --- |
//! | The head records the decision to publish | A new leader waits for a decision that was acknowledged |
//! | A staged build commits only after that decision | A faulty driver publishes unchecked indexes |
//! | The timeout aborts only an unpublished build | It aborts a build whose publication was acknowledged |
//! | A query checks the conflict rules itself | After a restore, it misses the revived rows until the leader aborts the build |
//! | A staged append conflicts with a restore or a replacement | It doubles the rows that those have brought |
//! | A query applies a [`crate::Resolution`] only to the rows that it has evaluated | It omits later writes, and deletes the wrong rows |
//! | A closed build keeps its files like a superseded version | Cleanup deletes them under a query |

use std::sync::Arc;

use bytes::Bytes;
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};
use stagedex_core::{DeletionFile, Error, ErrorKind, FileRef, Result, RowAddress};

use super::rebase::Rebase;
use crate::{
    ArchivedOutcomes, Change, Compaction, Head, Index, Manifest, Rejection, Rewrite, Transaction,
    TransactionId, TransactionState,
};

/// The state of a build from the swap that first staged it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Staging {
    /// The stored encoding of a [`StagedChange`]. It is replaced as the build keeps up with writes.
    pub change_file: FileRef,
    /// The first `change_file`. A later leader counts the timeout from the store's timestamp of it.
    pub first_change_path: Arc<str>,
    /// The leader's wall-clock time at that swap, in milliseconds since the Unix epoch. It must
    /// confirm that age.
    pub timestamp_ms: u64,
    pub is_published: bool,
}

/// What a staged build would commit. It refers only to sealed jobs, whose files never become garbage
/// while the build is open.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StagedChange {
    pub change: Change,
    /// The tasks of the change's compaction, in the order of its new fragments.
    pub rewrites: Vec<Rewrite>,
}

/// A staged build that has closed, and that queries may still use.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct HeldBuild {
    /// The build refers to files of this version and of later ones.
    pub base_serial: u64,
    /// The sequence number of the swap that closed it, or of its last pin.
    pub sequence: u64,
}

/// Each has no effect in a state that it does not name.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum StagingUpdate {
    /// Stages a running build, or replaces the change of a staged one.
    SetChange { file: FileRef, timestamp_ms: u64 },
    /// Lets a staged build commit.
    Publish,
    /// Aborts a staged build.
    Expire { cause: String, summary: Bytes },
    /// See [`Head::pin_build`].
    Pin,
}

impl Transaction {
    /// Whether the build, if it is open, waits for the decision to publish it.
    pub fn is_staged(&self) -> bool {
        self.staging.as_ref().is_some_and(|it| !it.is_published)
    }

    pub fn is_published(&self) -> bool {
        self.staging.as_ref().is_some_and(|it| it.is_published)
    }
}

impl Head {
    /// Applies `update`, and returns the resulting state of the build.
    pub fn update_staging(
        &mut self,
        archived: &ArchivedOutcomes,
        id: TransactionId,
        update: &StagingUpdate,
    ) -> Result<TransactionState> {
        let open = self.transactions.get_mut(&id);
        let open = open.filter(|it| it.operation.is_listed_build() && !it.is_published());
        match (update, open.map(|it| &mut it.staging)) {
            (StagingUpdate::SetChange { file, .. }, Some(Some(staging))) => {
                staging.change_file = file.clone();
            }
            (StagingUpdate::SetChange { file, timestamp_ms }, Some(staging)) => {
                *staging = Some(Box::new(Staging {
                    change_file: file.clone(),
                    first_change_path: file.path.clone(),
                    timestamp_ms: *timestamp_ms,
                    is_published: false,
                }));
            }
            (StagingUpdate::Publish, Some(Some(staging))) => staging.is_published = true,
            (StagingUpdate::Expire { cause, summary }, Some(Some(_))) => {
                self.abort(archived, id, &Rejection::Aborted(cause.clone()), summary)?;
            }
            (StagingUpdate::Pin, _) => drop(self.pin_build(id)?),
            _ => {}
        }
        self.get_transaction(archived, id)
    }

    /// Restarts the expiry delay of the files of a build that was staged. Returns false if the build
    /// is open, and so needs no pin.
    pub fn pin_build(&mut self, id: TransactionId) -> Result<bool> {
        if self.transactions.contains_key(&id) {
            return Ok(false);
        }
        self.check_features()?;
        let held = self.held_builds.get_mut(&id).ok_or_else(|| {
            let message = format!("staged build {id} of table {:?} has expired", self.name);
            Error::new(ErrorKind::Expired, message)
        })?;
        held.sequence = self.sequence;
        Ok(true)
    }

    /// Call it in the swap that closes `transaction`.
    pub(super) fn hold_staged_files(&mut self, transaction: &Transaction) {
        if let (Some(_), Some(base_serial)) = (&transaction.staging, transaction.get_held_serial())
        {
            let held = HeldBuild {
                base_serial,
                sequence: self.sequence,
            };
            self.held_builds.insert(transaction.id, held);
        }
    }

    /// Returns the build `id` and its `change_file`, or `Conflict` unless it is staged.
    pub fn get_staged_build(&self, id: TransactionId) -> Result<(&Transaction, &FileRef)> {
        self.get_latest()?;
        let open = self.transactions.get(&id);
        let cause = match open.map(|it| (it, &it.staging)) {
            Some((open, Some(staging))) if open.is_staged() => {
                return Ok((open, &staging.change_file));
            }
            Some((_, Some(_))) => "it is being published",
            Some((_, None)) => "it is running",
            None => "it has ended, or does not exist",
        };
        Err(Error::conflict(format!(
            "build {id} of table {:?} is not staged: {cause}",
            self.name
        )))
    }

    /// Whether `change` has segments of a fragment that was compacted since. If a purge did that, the
    /// build stages another change, and otherwise it ends.
    pub(crate) fn has_obsolete_segments(&self, transaction: &Transaction, change: &Change) -> bool {
        matches!(change, Change::Build(_))
            && self.check_compaction_conflict(transaction, change).is_err()
    }

    /// Fails with `Conflict` if no further work can let `transaction` commit `change` after `latest`.
    pub fn check_staged_change(
        &self,
        transaction: &Transaction,
        change: &Change,
        latest: &Manifest,
    ) -> Result<()> {
        let base_version = transaction.base.map_or(0, |base| base.id.number);
        let index_change = match change {
            Change::Append(_) => return self.check_build_conflict(latest, base_version, &[]),
            Change::Replace(replacement) => {
                replacement.check_conflict(latest)?;
                // Its next catch-up follows the rows through a compaction.
                let resolution = replacement.resolution.as_ref();
                if resolution.is_some_and(|it| !latest.has_rows_of(it.evaluated_version)) {
                    return Ok(());
                }
                return self.check_compaction_conflict(transaction, change);
            }
            Change::Compact(_, change) => change,
            change => change,
        };
        let Change::Build(indexes) = index_change else {
            return Ok(());
        };
        // The build may have adopted a later index. If the name is its own, the leader aborts it.
        let may_adopt = |current: &Index| current.creation_version > base_version;
        self.check_index_conflicts(latest, base_version, indexes, may_adopt)?;
        self.check_compaction_conflict(transaction, change)
    }
}

impl Manifest {
    /// Returns the content that a commit of `change` after this version would give, under the number of
    /// this version. For a compaction, `deleted_offsets` has those of each new fragment whose sources
    /// have lost further rows, by its index.
    pub(crate) fn apply_staged_change(
        &self,
        table: &str,
        id: TransactionId,
        change: &Change,
        deleted_offsets: Vec<(u32, RoaringBitmap)>,
    ) -> Result<Self> {
        let start_rebase = |latest| Rebase::new(table, id, self.version.number, latest);
        let mut next = match change {
            Change::Append(rows) => start_rebase(self).apply_append(rows)?,
            Change::Replace(replacement) => start_rebase(self).apply_replacement(replacement)?,
            Change::Build(indexes) => start_rebase(self).apply_build(indexes)?,
            Change::Compact(compaction, change) => {
                let mut next = start_rebase(self).apply_compaction(compaction, change)?;
                // The build has yet to adopt an index that was committed after its change.
                let source_ids = compaction.collect_source_ids();
                for index in &mut next.indexes {
                    let segments = &mut index.segments;
                    segments.retain(|it| it.segment.fragment_ids.is_disjoint(&source_ids));
                }
                for (index, offsets) in deleted_offsets {
                    next.delete_compacted_rows(compaction, self.next_fragment_id, index, offsets)?;
                }
                compaction.check_result(self, &next)?;
                next
            }
            _ => return Err(Error::internal("only a build or an import can be staged")),
        };
        next.version = self.version;
        Ok(next)
    }

    /// Makes `offsets` the deleted rows of the new fragment of `compaction` at `index`.
    fn delete_compacted_rows(
        &mut self,
        compaction: &Compaction,
        first_id: u32,
        index: u32,
        mut offsets: RoaringBitmap,
    ) -> Result<()> {
        let id = first_id + index;
        let Some(fragment) = self.fragments.find_mut(id) else {
            return Ok(());
        };
        let mut deletions = DeletionFile {
            rows: offsets.iter().map(|it| RowAddress::new(id, it)).collect(),
            ..fragment.deletions.take().unwrap_or_default()
        };
        let mut carried = compaction.deletions.iter();
        if let Some(carried) = carried.find(|it| it.fragment_index == index) {
            offsets -= deletions.decode_offsets(&carried.content)?;
        }
        deletions.inline_offsets = offsets.iter().collect();
        fragment.deletions = (deletions.rows.row_count > 0).then_some(deletions);
        if fragment.count_live_rows() == 0 {
            self.fragments.remove(id);
        }
        Ok(())
    }
}
