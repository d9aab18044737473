//! Plans and runs the tasks of the vector, text and scalar index types, of imports and of compaction.
//!
//! A coordinator takes [`IndexPlanner`], and a [`stagedex_build::Worker`] takes an [`Executor`].

mod attempt_memory;
mod column_check;
mod compaction;
mod compute_permits;
mod context;
mod executor;
mod fragment_writer;
mod import;
mod index_types;
mod key_lookup;
mod key_rows;
mod key_shuffle;
mod memory;
mod row_match;
mod row_resolution;
mod shared_files;
mod source_filters;
mod table_versions;
mod uploads;
mod verification;
mod write_history;

pub use executor::{Executor, ExecutorOptions};
pub use import::ParquetImportPlanner;
pub use index_types::{IndexPlanner, get_index_type};
pub use memory::{limit_retained_memory, measure_allocated_bytes};
