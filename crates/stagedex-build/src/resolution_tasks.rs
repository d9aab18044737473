//! The parameters and the outputs of the tasks with which a replacement applies `if_greater`.

use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use stagedex_core::{Column, FileRef, Fragment, FragmentId, Key, Schema};
use stagedex_table::{RowMove, VersionRecord};

use crate::{FieldPath, RowSet};

/// A task reads the writes of consecutive versions, and fails with `Conflict` if one cannot be resolved.
pub const HISTORY_STAGE: &str = "history";
/// A task divides the keys, the values of `if_greater` and the addresses of its slices into partitions.
pub const PARTITION_STAGE: &str = "key_shuffle";
/// A task applies the filters of deletes to its slices, which are of the source, and outputs a [`RowSet`].
pub const FILTER_STAGE: &str = "filter";
/// A task finds all rows of some keys, in the source and in the table, and decides which of them stay.
pub const RESOLUTION_STAGE: &str = "resolve";

/// The `parameters` of a task of [`HISTORY_STAGE`].
#[derive(Serialize, Deserialize)]
pub struct HistoryParameters {
    pub if_greater: String,
    pub since_version: u64,
    /// The task reads the writes after this version.
    pub first_version: u64,
    pub last_version: u64,
}

/// The `metadata` of the output of a task of [`HISTORY_STAGE`]. Each of its files is a [`Deletes`].
#[derive(Serialize, Deserialize)]
pub struct HistoryOutput {
    pub last_version: VersionRecord,
    /// That of `last_version`.
    pub next_fragment_id: FragmentId,
    /// The id and the number of rows of each fragment that a write added.
    pub written_fragments: Vec<(FragmentId, u32)>,
    /// The compactions, oldest first, of the fragments that were added after `since_version`.
    pub row_moves: Vec<RowMove>,
    /// The sources of all compactions.
    pub compacted_ids: Vec<FragmentId>,
    /// Whether one of the files has [`Deletes::filters`].
    pub has_filters: bool,
    /// The number of keys in each of the files.
    pub key_counts: Vec<u64>,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Deletes {
    /// Those that a filter listed.
    pub listed_keys: Vec<Key>,
    /// The filters that list keys and also test something else, each with those keys.
    pub keyed_filters: Vec<(String, Vec<Key>)>,
    /// The filters that list no keys.
    pub filters: Vec<String>,
    /// Those of the rows that both kinds of filter deleted. Other rows of these keys may remain.
    pub matched_keys: Vec<Key>,
    /// Those of the rows that an update may have replaced. A filter that deletes the new row need not
    /// match the source's copy of the old one.
    pub updated_keys: Vec<Key>,
    /// The filters of both kinds that tested a column that could still widen.
    pub widenable_filters: Vec<WidenableFilter>,
}

/// A filter whose meaning a later widening can change.
#[derive(Serialize, Deserialize)]
pub struct WidenableFilter {
    /// The number of the delete's version.
    pub version: u64,
    pub text: String,
    /// The columns that it tested and that could widen, as that version has them.
    pub columns: Vec<Column>,
}

impl Deletes {
    /// Iterates over the keys of which the source may lose a row.
    pub fn iterate_deleted_keys(&self) -> impl Iterator<Item = &Key> {
        let filtered = self.keyed_filters.iter().flat_map(|(_, keys)| keys);
        (self.listed_keys.iter().chain(&self.matched_keys)).chain(filtered)
    }
}

/// The `parameters` of a graph of [`PARTITION_STAGE`].
#[derive(Serialize, Deserialize)]
pub struct PartitionParameters {
    pub if_greater: String,
    pub partition_count: u32,
    /// Whether the slices are of the source. The last file of a task then has their `Vec<Fragment>`.
    pub is_source: bool,
}

/// The `metadata` of the output of a task of [`PARTITION_STAGE`]: for each of its files of rows, the
/// length of each partition.
pub type PartitionLengths = Vec<Vec<u32>>;

/// The `parameters` of a graph of [`FILTER_STAGE`].
#[derive(Serialize, Deserialize)]
pub struct FilterParameters {
    /// The column of `if_greater`, if the task must check that every row has a value there.
    pub checked_column: Option<String>,
    /// Each is a [`Deletes`].
    pub delete_files: Vec<FileRef>,
}

/// The `parameters` of a graph of [`RESOLUTION_STAGE`].
#[derive(Serialize, Deserialize)]
pub struct ResolutionParameters {
    pub if_greater: String,
    /// The number of the resolved version.
    pub version: u64,
    /// Each is a `Vec<Fragment>`, and together they list the source. The ids are ordinals.
    pub source_lists: Vec<FileRef>,
    /// In the first round, the files of [`PARTITION_STAGE`] for the source and for the table.
    pub partition_files: [Vec<FileRef>; 2],
    /// The rows of `version` that were written after `since_version`.
    pub written_rows: RowSet,
    /// What the filters, and the keys of earlier rounds, have done to the source.
    pub deletions: SourceDeletions,
    /// The [`Deletes`] whose keys `deletions` lacks.
    pub delete_files: Vec<FileRef>,
    /// The task fails if it drops a stored row that has a value in one of these.
    pub missing_columns: Vec<FieldPath>,
}

/// The `parameters` of a task of [`RESOLUTION_STAGE`].
#[derive(Serialize, Deserialize)]
pub enum ResolvedKeys {
    /// Those of one partition that were written or deleted, or have a greater row in the table.
    Partition(KeyPartition),
    /// The task searches the source and the table for them.
    Selection(KeySelection),
}

#[derive(Serialize, Deserialize)]
pub struct KeyPartition {
    pub index: u32,
    pub partition_count: u32,
    /// Its bytes in each of [`ResolutionParameters::partition_files`].
    pub ranges: [Vec<Range<u64>>; 2],
}

/// The keys of all of these.
#[derive(Default, Serialize, Deserialize)]
pub struct KeySelection {
    pub stored_rows: RowSet,
    pub source_rows: RowSet,
    /// Each is a [`Deletes`].
    pub delete_files: Vec<FileRef>,
}

/// Rows of the source. No later write removes one from any of the sets.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct SourceDeletions {
    pub deleted: RowSet,
    /// Those whose key is among the [`Deletes::matched_keys`], and still had a row from `since_version`.
    pub of_matched_keys: RowSet,
    /// Likewise for the [`Deletes::updated_keys`].
    pub of_updated_keys: RowSet,
}

/// The `metadata` of the output of a task of [`RESOLUTION_STAGE`]. It overrides earlier rounds.
#[derive(Default, Serialize, Deserialize)]
pub struct ResolvedRows {
    pub deletions: SourceDeletions,
    pub kept_stored_rows: RowSet,
    pub dropped_stored_rows: RowSet,
    pub kept_source_rows: RowSet,
    pub dropped_source_rows: RowSet,
}

/// Returns `fragment`, which is of an earlier version, with the columns that `schema` has gained since.
pub fn extend_columns(fragment: &Arc<Fragment>, schema: &Schema) -> Arc<Fragment> {
    let mut fragment = fragment.clone();
    if fragment.column_bytes.len() < schema.columns.len() {
        let column_bytes = &mut Arc::make_mut(&mut fragment).column_bytes;
        column_bytes.resize(schema.columns.len(), 0);
    }
    fragment
}
