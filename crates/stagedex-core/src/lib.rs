//! Errors, identifiers and metadata types that every Stagedex crate shares.

mod aligned_buffer;
mod cancellation;
pub mod codec;
mod environment;
mod error;
mod file;
pub mod format_1;
mod fragment;
mod index;
pub mod memory;
mod prefetch;
mod read_ahead;
mod row;
mod schema;
mod task;
pub mod thread_priority;
pub mod timing;

pub use aligned_buffer::{AlignedBuffer, copy_aligned};
pub use cancellation::{Cancellation, check_job, inherit_job, record_steps};
pub use environment::{Environment, SharedEnvironment, SystemEnvironment};
pub use error::{Error, ErrorKind, Result, escape_controls};
pub use file::{
    BUFFER_ALIGNMENT, FORMAT_VERSION, FileRef, FileSource, MemoryFiles, RangeRequest,
    count_requested_bytes, split_by_bytes,
};
pub use fragment::{DeletionFile, DerivedFile, Fragment, FragmentId, FragmentSlice, RowSpace};
pub use index::{
    FragmentIdMap, IndexKind, IndexSpec, Metric, QuantizerKind, QueryBytes, Segment,
    TOKENIZER_VERSION, TargetRecall,
};
pub use prefetch::{prefetch_offset, prefetch_pages, prefetch_value};
pub use read_ahead::{READ_AHEAD_WINDOW_COUNT, visit_with_read_ahead};
pub use row::{Key, RowAddress, RowChecksum};
pub use schema::{
    Column, ColumnType, MAX_COLUMN_COUNT, MAX_LEAF_COUNT, Schema, VectorElementType, WideningLimits,
};
pub use task::{PlanRequest, Stage, TaskAssignment, TaskGraph, TaskOutput, TaskSpec};

/// The version of this release, which all crates share.
pub const RELEASE: &str = env!("CARGO_PKG_VERSION");
