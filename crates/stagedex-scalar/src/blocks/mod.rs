//! What a query node computes from the rows of a block of fragments, so that queries decode no pages.
//!
//! None of it depends on an index, so it survives a rebuild. See `journal/column-values.md`.

mod column_values;
mod key_hashes;
mod loaded_column;
mod row_blocks;

pub use column_values::{ColumnValues, NULL_CODE};
pub use key_hashes::KeyHashes;
pub use loaded_column::LoadedColumn;
pub use row_blocks::{RowBlock, RowBlocks};
