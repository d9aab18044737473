//! Imports Parquet objects, or a snapshot of a Delta Lake or Iceberg table, in four rounds of tasks.
//!
//! ```text
//! list -> inspect -> import -> recheck
//! ```
//!
//! `list` fixes the objects and their ETags, `inspect` splits each at row groups, `import` writes
//! the fragments, and `recheck` confirms that no listed object has changed since. If an upsert would
//! widen a column and discards rows, `select` and `rewrite` repeat `inspect` and `import` without those.

mod excluded_rows;
mod listing;
mod object_reader;
mod planner;
mod policy;
mod sources;
mod tasks;

use std::collections::BTreeSet;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use stagedex_core::{Result, Schema, codec};
use stagedex_lakehouse::TableLayout;
use stagedex_rows::{FieldPath, InputPart};
use stagedex_storage::{SourceObject, SourceUrl};
use stagedex_table::NewFragment;

use self::excluded_rows::ExcludedRows;
use self::policy::SourcePolicy;
use self::sources::{SourceFile, SourceOptions};
use crate::fragment_writer::{FRAGMENT_COPY_COUNT, MIN_FRAGMENT_BYTES};
use crate::memory::MIB;

pub use planner::ParquetImportPlanner;
pub(crate) use tasks::run_import_task;

/// What a task needs besides its fragment: the least buffer, pages of ordinary size, and one batch.
const DECODER_MEMORY_BYTES: u64 = 80 * MIB;

/// The least memory for fetched blocks. A row group of many columns needs one for each.
const MIN_BUFFER_BYTES: u64 = 32 * MIB;

const CONCURRENT_REQUEST_COUNT: usize = 16;

const MIN_TASK_BYTES: u64 = DECODER_MEMORY_BYTES + FRAGMENT_COPY_COUNT * MIN_FRAGMENT_BYTES;

/// Decodes a logged message, also one of 0.5.0, which lacks the last field of [`RoundParameters`] and of
/// [`WrittenRows`]. A zero byte encodes `false` and an empty set.
fn decode_logged<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    codec::decode(bytes).or_else(|_| codec::decode(&[bytes, &[0]].concat()))
}

/// The `parameters` of a round's graph.
#[derive(Serialize, Deserialize)]
struct RoundParameters {
    source: SourceUrl,
    policy: SourcePolicy,
    /// Present for a snapshot, once it is listed.
    layout: Option<TableLayout>,
    /// The schema of the new fragments. Before the `import` round it may have no columns.
    schema: Schema,
    /// Whether the objects are read by the rules of an upsert, and not by those of an append.
    is_upsert: bool,
}

/// The `parameters` of a task. Each variant names the `metadata` of its output.
#[derive(Serialize, Deserialize)]
enum ImportTask {
    /// Outputs [`sources::SourceFiles`].
    List(SourceOptions),
    /// Outputs [`Inspection`].
    Inspect(Vec<SourceFile>),
    /// Outputs [`WrittenRows`].
    Import {
        parts: Vec<(SourceFile, InputPart)>,
        /// The part of the task's memory that enlarges its buffer beyond `MIN_BUFFER_BYTES`.
        extra_buffer_bytes: u64,
    },
    /// Outputs nothing.
    Recheck(Vec<SourceObject>),
    /// Outputs each distinct [`Schema`] that a part of an `Import` requires without `excluded_rows`.
    Select {
        parts: Vec<(SourceFile, InputPart)>,
        excluded_rows: ExcludedRows,
    },
    /// Like `Import`, without `excluded_rows`.
    Rewrite {
        parts: Vec<(SourceFile, InputPart)>,
        extra_buffer_bytes: u64,
        excluded_rows: ExcludedRows,
    },
}

#[derive(Default, Serialize, Deserialize)]
struct Inspection {
    /// The parts of each of the task's objects.
    parts: Vec<Vec<InputPart>>,
    /// For a table without a schema, the one that the task's first object with rows implies, widened
    /// as its later objects require. An error matters only if no earlier task has such an object. For
    /// a table with a column that can widen, its schema as all of the objects require it.
    schema: Option<Result<Schema>>,
}

#[derive(Default, Serialize, Deserialize)]
struct WrittenRows {
    fragments: Vec<NewFragment>,
    /// The columns that one of the task's objects has, even if they are null.
    supplied_columns: BTreeSet<String>,
    /// The columns that some rows lack.
    omitted_columns: BTreeSet<String>,
    /// The struct fields that some rows omit.
    omitted_fields: BTreeSet<FieldPath>,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn written_rows_of_0_5_decode_without_omitted_fields() {
        let logged = codec::encode(&(Vec::<NewFragment>::new(), vec!["id"], vec!["tag"]));
        let rows: WrittenRows = decode_logged(&logged).unwrap();
        assert_eq!(Vec::from_iter(rows.supplied_columns), ["id"]);
        assert_eq!(Vec::from_iter(rows.omitted_columns), ["tag"]);
        assert!(rows.omitted_fields.is_empty());
        assert!(decode_logged::<WrittenRows>(&logged[..5]).is_err());
    }
}
