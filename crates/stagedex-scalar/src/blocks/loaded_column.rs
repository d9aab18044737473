//! One query's access to the [`ColumnValues`] of a column. It looks each block up at most once.

use std::sync::{Arc, OnceLock};

use stagedex_core::Column;
use stagedex_index::SearchContext;

use super::column_values::ColumnValues;
use super::row_blocks::RowBlocks;

pub struct LoadedColumn<'a> {
    blocks: &'a RowBlocks,
    context: &'a dyn SearchContext,
    column_key: u128,
    values: Vec<OnceLock<Option<Arc<ColumnValues>>>>,
}

impl<'a> LoadedColumn<'a> {
    pub fn new(column: &Column, blocks: &'a RowBlocks, context: &'a dyn SearchContext) -> Self {
        Self {
            blocks,
            context,
            column_key: ColumnValues::compute_column_key(column),
            values: vec![OnceLock::new(); blocks.blocks().len()],
        }
    }

    /// Returns the values of the block of the fragment at `position`, if they are loaded, and the number
    /// of the fragment's first row in them.
    #[inline]
    pub fn find_values(&self, position: usize) -> Option<(&Arc<ColumnValues>, u32)> {
        let (index, first_row) = self.blocks.locate_fragment(position);
        let values = self.values[index].get_or_init(|| {
            let key = ColumnValues::get_key(self.column_key, &self.blocks.blocks()[index]);
            self.context.find_typed_object(key)
        });
        Some((values.as_ref()?, first_row))
    }
}
