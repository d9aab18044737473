//! The contract between an index type and the build and query engines.
//!
//! An index type is blocking code without network access. It plans a task graph, runs each task
//! against a [`TaskContext`], and searches the resulting segment through a
//! [`stagedex_core::FileSource`].

mod coverage;
mod index_type;
mod integer_packing;
mod key_column;
mod key_lookup;
mod key_scan;
mod local_build;
mod memory_table;
mod parallel_scan;
mod ranged_read;
mod row_source;
mod search;
mod search_context;
pub mod time_text;

pub use coverage::{Coverage, FragmentSet};
pub use index_type::{IndexType, TaskContext};
pub use integer_packing::IntegerPacking;
pub use key_column::{KeyColumn, KeyColumnBuilder, StoredKeyColumn, read_key, read_stored_keys};
pub use key_lookup::{
    KEY_LOOKUP_ENCODING, MAX_KEY_LOOKUP_ROW_COUNT, describe_key_lookup, encode_key_lookup,
    find_key_lookup, narrow_key_search,
};
pub use key_scan::scan_key_rows;
pub use local_build::{
    LayeredFiles, LocalBuild, build_segment_locally, build_segments_locally, run_graph_locally,
};
pub use memory_table::MemoryTable;
pub use parallel_scan::scan_in_parallel;
pub use ranged_read::read_until_complete;
pub use row_source::{RowBatch, RowSource, get_arrow_type};
pub use search::{AllRows, Hit, Prefilter, RowFilter};
pub use search_context::{
    CreateObject, FileAccess, MemoryContext, SearchContext, SharedObject, compute_object_key,
    get_deletion_key, get_file_key,
};
