//! Tables, builds and searches for the tests and the benchmark.
#![allow(dead_code, reason = "each test binary uses a subset")]

pub mod corpus;
pub mod damage;
pub mod oracle;
mod segments;

use std::sync::Arc;

use arrow_array::{ArrayRef, Int64Array, RecordBatch, StringViewArray};
use rand::prelude::*;
use stagedex_core::{IndexKind, IndexSpec, MemoryFiles, PlanRequest, Result, RowSpace, Segment};
use stagedex_index::{LayeredFiles, MemoryTable, build_segment_locally};
use stagedex_text::TextIndex;

pub use self::segments::*;

pub const COLUMNS: [&str; 2] = ["title", "body"];

/// The values of [`COLUMNS`].
pub type Row = [Option<String>; 2];

pub fn create_batch(keys: impl Iterator<Item = i64>, rows: &[Row]) -> RecordBatch {
    let create_column = |index: usize| -> ArrayRef {
        let values = rows.iter().map(|row| row[index].as_deref());
        Arc::new(StringViewArray::from_iter(values).gc())
    };
    let keys: ArrayRef = Arc::new(Int64Array::from_iter_values(keys.take(rows.len())));
    let texts = (COLUMNS.into_iter()).zip([0, 1].map(create_column));
    RecordBatch::try_from_iter([("id", keys)].into_iter().chain(texts)).unwrap()
}

/// Returns a table whose keys are the indexes of `rows`.
pub fn create_table(rows: &[Row], fragment_row_count: usize) -> MemoryTable {
    let first_keys = (0..).step_by(fragment_row_count);
    let fragments = rows.chunks(fragment_row_count).zip(first_keys);
    let batches = fragments.map(|(rows, first_key)| create_batch(first_key.., rows));
    MemoryTable::new("id", batches.collect())
}

pub fn generate_table(row_count: usize, fragment_row_count: usize) -> MemoryTable {
    let random = &mut StdRng::seed_from_u64(3);
    let generate_row = |_| [2, 8].map(|count| Some(corpus::generate_text(random, count, 1..30)));
    let rows: Vec<Row> = (0..row_count).map(generate_row).collect();
    create_table(&rows, fragment_row_count)
}

pub fn create_spec(columns: &[&str], tokenizer: Option<&str>, positions: bool) -> IndexSpec {
    IndexSpec {
        name: "text".into(),
        kind: IndexKind::Text {
            columns: columns.iter().map(|&name| name.into()).collect(),
            tokenizer: tokenizer.map(Into::into),
            positions,
            tokenizer_version: stagedex_core::TOKENIZER_VERSION,
        },
    }
}

/// The inputs of a build, with defaults that a test may change.
pub struct Build<'a> {
    pub table: &'a MemoryTable,
    pub rows: RowSpace,
    pub spec: IndexSpec,
    pub task_row_count: Option<u64>,
    pub task_memory_bytes: u64,
    pub parallelism: u32,
    pub files: Arc<MemoryFiles>,
    pub path_prefix: String,
}

impl<'a> Build<'a> {
    pub fn new(table: &'a MemoryTable) -> Self {
        Self {
            table,
            rows: table.create_row_space(),
            spec: create_spec(&COLUMNS, None, true),
            task_row_count: None,
            task_memory_bytes: 1 << 30,
            parallelism: 1,
            files: Arc::default(),
            path_prefix: "text".into(),
        }
    }

    pub fn create_request(&self) -> PlanRequest<'_> {
        PlanRequest {
            spec: &self.spec,
            schema: &self.table.schema,
            rows: &self.rows,
            shard_row_ranges: self.rows.as_single_shard(),
            base_segment: None,
            replaced_segment: None,
            query_sample: None,
            task_row_count: self.task_row_count,
            parallelism: self.parallelism,
            task_memory_bytes: self.task_memory_bytes,
            min_read_bytes: 1 << 20,
        }
    }

    pub fn build_segment(&self) -> Result<Segment> {
        let (memory, fallback) = (&*self.files, &*self.files);
        let files = LayeredFiles { memory, fallback };
        build_segment_locally(
            &TextIndex,
            &self.create_request(),
            self.table,
            &files,
            &self.path_prefix,
        )
    }

    /// Returns a segment that is not loaded.
    pub fn store_parts(&self) -> Segments {
        Segments::new(vec![self.build_segment().unwrap()], &self.files)
    }

    pub fn build_parts(&self) -> Segments {
        self.store_parts().load_files().unwrap()
    }
}
