//! What a writer asks the leader to open and to commit.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stagedex_core::{
    ColumnType, DeletionFile, DerivedFile, FileRef, FragmentId, IndexSpec, Key, Schema, Segment,
};

use crate::{
    Fingerprint, GroupedWrite, Operation, Outcome, SegmentId, TransactionId, VersionRecord,
};

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct OpenRequest {
    pub operation: Operation,
    pub idempotency_key: Option<String>,
    /// Set it when the transaction itself is the response, as for a build or an append that spans
    /// several requests: the key is then bound at once, and a repeat gets the same transaction.
    ///
    /// Otherwise give the fingerprint to the commit. A repeat then opens its own transaction
    /// without waiting for a writer that may be dead, and only the first commit takes effect.
    pub fingerprint: Option<Fingerprint>,
    /// Stored in the transaction and in its outcome. At most 64 KiB.
    pub description: Bytes,
    /// If set, the request fails with `NotFound` unless the table has this incarnation.
    pub incarnation: Option<u64>,
    /// Sets [`crate::Transaction::since_serial`]. A number above that of the base version stands for it.
    pub since_version: Option<u64>,
    /// Sets [`crate::Head::last_purge_number`].
    pub is_purge: bool,
    /// For a build, the columns of its text indexes that have no type yet. Writers keep them text.
    pub text_columns: Vec<String>,
}

impl OpenRequest {
    pub fn new(operation: Operation, idempotency_key: Option<&str>) -> Self {
        Self {
            operation,
            idempotency_key: idempotency_key.map(String::from),
            fingerprint: None,
            description: Bytes::new(),
            incarnation: None,
            since_version: None,
            is_purge: false,
            text_columns: Vec::new(),
        }
    }
}

/// A fragment that gets its id from the commit.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct NewFragment {
    pub file: FileRef,
    pub row_count: u32,
    /// In the column order of [`NewRows::schema`].
    pub column_bytes: Vec<u64>,
    /// See [`stagedex_core::Fragment::key_range`].
    pub key_range: Option<(Key, Key)>,
    /// See [`stagedex_core::Fragment::has_sorted_keys`].
    #[serde(default)]
    pub has_sorted_keys: bool,
    /// Their `column_id` is that of [`NewRows::schema`].
    pub derived_files: Vec<DerivedFile>,
}

/// The segments that cover a commit's new fragments in one index.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RowSegments {
    pub index_name: String,
    /// The build whose definition and model the segments have.
    pub build_id: TransactionId,
    /// Their `fragment_ids` are ordinals of [`NewRows::fragments`].
    pub segments: Vec<Segment>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct NewRows {
    /// Fixes the table's schema if it has none. Otherwise it must equal the table's, except for
    /// the order of columns, unless it has no columns and there are no fragments.
    pub schema: Schema,
    pub fragments: Vec<NewFragment>,
    pub segments: Vec<RowSegments>,
}

/// The effect of an upsert, an update or a delete.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RowUpdate {
    /// The number of the version that `deletions` were computed from. If rows have changed since,
    /// the response is [`CommitResponse::Stale`].
    pub evaluated_version: u64,
    /// These get consecutive ids from the `next_fragment_id` of the evaluated version.
    pub new_rows: Option<NewRows>,
    /// The complete new deletion file of each affected fragment, which may be one of `new_rows`.
    pub deletions: Vec<(FragmentId, DeletionFile)>,
    /// Key lookups for existing fragments; see [`NewIndex::derived_files`].
    pub derived_files: Vec<(FragmentId, DerivedFile)>,
    /// The `row_count` of the response.
    pub row_count: u64,
}

/// An index that a build creates or replaces.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct NewIndex {
    pub spec: IndexSpec,
    pub segments: Vec<Segment>,
    /// The commit attaches each to its fragment, unless that is gone. If the fragment already has
    /// files of the same column and encoding, a file only replaces the one with the same offsets,
    /// which repairs a damaged file.
    pub derived_files: Vec<(FragmentId, DerivedFile)>,
}

/// The segments that `auto_index` adds to one index, and those that they replace.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct IndexUpdate {
    /// Empty if the update only attaches `derived_files`.
    pub name: String,
    pub build_id: TransactionId,
    pub replaced_segments: Vec<SegmentId>,
    pub new_segments: Vec<Segment>,
    /// See [`NewIndex::derived_files`].
    pub derived_files: Vec<(FragmentId, DerivedFile)>,
}

impl IndexUpdate {
    /// Returns an update of no index.
    pub fn from_derived_files(derived_files: Vec<(FragmentId, DerivedFile)>) -> Self {
        Self {
            name: String::new(),
            build_id: TransactionId {
                number: 0,
                request_id: 0,
            },
            replaced_segments: Vec::new(),
            new_segments: Vec::new(),
            derived_files,
        }
    }
}

/// Replaces all indexes by those of an earlier version, and keeps the rows.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct IndexRestore {
    pub version: u64,
    /// The number of the version whose rows `updates` were computed for. If rows have changed since,
    /// the response is [`CommitResponse::Stale`].
    pub evaluated_version: u64,
    /// The changes to the indexes of `version`.
    pub updates: Vec<IndexUpdate>,
}

/// Replaces fragments by new ones that hold their live rows.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Compaction {
    /// Each replaced fragment, and its number of live rows in the version that `deletions` were
    /// computed from. If one has changed since, the response is [`CommitResponse::Stale`]. They are
    /// in the order in which `rows` has their rows.
    pub sources: Vec<(FragmentId, u64)>,
    /// It has no segments, and no empty fragment.
    pub rows: NewRows,
    pub deletions: Vec<CarriedDeletions>,
}

/// The rows of a compaction's new fragment that were deleted from its sources after it was written.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct CarriedDeletions {
    /// An index into the fragments of [`Compaction::rows`].
    pub fragment_index: u32,
    pub file: FileRef,
    /// The content of `file`. The checksum of the rows depends on the id that the commit assigns.
    pub content: Bytes,
}

/// Every file must belong to the transaction; a segment may also share those of a current index.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Change {
    Create {
        /// It may have no columns.
        schema: Schema,
        auto_index: bool,
    },
    Append(NewRows),
    /// For [`Operation::Upsert`], [`Operation::Update`] and [`Operation::Delete`].
    Update(RowUpdate),
    Build(Vec<NewIndex>),
    AutoIndex(Vec<IndexUpdate>),
    Restore {
        version: u64,
    },
    Drop,
    AddColumn {
        name: String,
        column_type: ColumnType,
    },
    DropIndex {
        name: String,
    },
    /// For [`Operation::Restore`].
    RestoreIndexes(IndexRestore),
    /// A `Build` or an `AutoIndex` that replaces every segment of the compaction's sources. A segment
    /// whose `first_new_ordinal` is not 0 numbers the new fragments from there, in `fragment_ids` too.
    Compact(Compaction, Box<Change>),
    /// For [`Operation::Restore`]: a restore of whichever version is the latest, which like any
    /// other gives it [valid column ids](crate::Manifest::has_valid_column_ids).
    RepairColumnIds,
    /// For [`Operation::DropIndex`]. It is separate from `DropIndex`, whose encoding stored fingerprints
    /// depend on.
    DropDefaultIndex {
        name: String,
        next_default: String,
    },
    /// For [`Operation::Import`].
    Replace(crate::Replacement),
}

impl Change {
    /// Returns the index that inherits the age of the one that this change drops.
    pub(super) fn get_next_default(&self) -> Option<&str> {
        match self {
            Self::DropDefaultIndex { next_default, .. } => Some(next_default),
            _ => None,
        }
    }

    pub fn list_new_segments(&self) -> Vec<&Segment> {
        match self {
            Self::Build(indexes) => indexes.iter().flat_map(|index| &index.segments).collect(),
            Self::Replace(replacement) => {
                let segments = replacement.indexes.iter().flat_map(|it| &it.segments);
                segments
                    .chain(replacement.iterate_kept_segments())
                    .collect()
            }
            Self::AutoIndex(updates) | Self::RestoreIndexes(IndexRestore { updates, .. }) => {
                updates
                    .iter()
                    .flat_map(|update| &update.new_segments)
                    .collect()
            }
            Self::Append(rows)
            | Self::Update(RowUpdate {
                new_rows: Some(rows),
                ..
            }) => rows
                .segments
                .iter()
                .flat_map(|index| &index.segments)
                .collect(),
            Self::Compact(_, change) => change.list_new_segments(),
            _ => Vec::new(),
        }
    }

    /// Whether the change makes others stale, or can be stale itself.
    pub fn is_row_change(&self) -> bool {
        matches!(
            self,
            Self::Append(_)
                | Self::Update(_)
                | Self::Restore { .. }
                | Self::RestoreIndexes(_)
                | Self::Compact(..)
                | Self::Replace(_)
                | Self::RepairColumnIds
        )
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct CommitRequest {
    pub transaction: TransactionId,
    pub change: Change,
    /// Required if the transaction has an idempotency key and was opened without a fingerprint.
    pub fingerprint: Option<Fingerprint>,
    /// Stored in the outcome.
    pub summary: Bytes,
    /// Whether a change that [lacks segments](Change::lacks_segments) gets the response
    /// [`CommitResponse::StaleSegments`]. Otherwise its rows are committed uncovered. A build gets that
    /// response too if it has overlapped a purge, or lacks an index that it must adopt.
    pub requires_segments: bool,
    /// The indexes that a purge added to its build after its base version. Each may replace an
    /// index of any age that has the same definition.
    pub adopted_index_names: Vec<String>,
    /// For a build, sets [`crate::ErasureState::purge_version`].
    pub is_purge: bool,
    /// For a build, the [`crate::ErasureState::purge_version`] for which its jobs are complete.
    pub planned_purge_version: u64,
    /// Sets [`crate::Manifest::replica_count`].
    pub replica_count: Option<u32>,
    /// For [`Operation::Write`], the writes whose combined effect `change` is.
    pub writes: Vec<GroupedWrite>,
    /// Stored in the manifest of the new version.
    pub details: Box<crate::WriteDetails>,
}

impl CommitRequest {
    pub fn new(transaction: TransactionId, change: Change) -> Self {
        Self {
            transaction,
            change,
            fingerprint: None,
            summary: Bytes::new(),
            requires_segments: false,
            adopted_index_names: Vec::new(),
            is_purge: false,
            planned_purge_version: 0,
            replica_count: None,
            writes: Vec::new(),
            details: Default::default(),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[expect(
    clippy::large_enum_variant,
    reason = "most commits close their transaction"
)]
pub enum CommitResponse {
    /// The transaction is closed, by this request or an earlier one.
    Closed(Outcome),
    /// Rows have changed since `evaluated_version`, and the transaction is still open. Evaluate
    /// against `latest` and commit again; the leader delays other row changes meanwhile.
    Stale { latest: VersionRecord },
    /// An index of `latest` would not cover the new rows, and the transaction is still open. Build
    /// their segments and commit again; the leader delays nothing meanwhile.
    StaleSegments { latest: VersionRecord },
}
