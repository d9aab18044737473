//! The parameters and the outputs of the tasks with which a replacement applies `if_greater`.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use stagedex_core::{FileRef, Fragment, FragmentId, Key, Schema};
use stagedex_table::{RowMove, VersionRecord};

use crate::RowSet;

/// A task reads the writes of consecutive versions, and fails with `Conflict` if one cannot be resolved.
pub const HISTORY_STAGE: &str = "history";
/// A task applies deletes to one group of the source's fragments, and compares it with its slices.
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
    /// Whether one of the files has [`Deletes::filters`].
    pub has_filters: bool,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Deletes {
    /// Those that a filter listed, and those of the deleted rows.
    pub keys: Vec<Key>,
    /// The filters that are more than a list of keys.
    pub filters: Vec<String>,
}

/// The `parameters` of a graph of [`RESOLUTION_STAGE`].
#[derive(Serialize, Deserialize)]
pub struct ResolutionParameters {
    pub if_greater: String,
    /// Their ids are ordinals.
    pub source: Vec<Arc<Fragment>>,
    /// The rows of `source` that the deletes of earlier rounds have matched.
    pub deleted_rows: RowSet,
    /// Each is a [`Deletes`].
    pub delete_files: Vec<FileRef>,
}

/// The `metadata` of the output of a task of [`RESOLUTION_STAGE`], or the union of several.
#[derive(Default, Serialize, Deserialize)]
pub struct ResolvedRows {
    /// Of the source: those that a delete matches.
    pub deleted: RowSet,
    /// Of the source: those that have a greater stored row.
    pub lesser: RowSet,
    /// Of the table: those that are greater than a row of the source.
    pub greater: RowSet,
    /// Of the table: those for which the source has an equal or greater row that is not deleted.
    pub replaced: RowSet,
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
