//! What filters need to know about some fragments of one version, computed once.

use std::sync::{Arc, OnceLock};

use stagedex_core::Schema;
use stagedex_index::{Coverage, FragmentSet};

use super::key_ranges::KeyRanges;
use crate::blocks::RowBlocks;
use crate::row_set::RowSet;
use crate::value::Value;

pub struct FilterScope {
    pub(super) schema: Arc<Schema>,
    pub(super) fragments: Arc<FragmentSet>,
    indexes: Vec<(String, Arc<Coverage>)>,
    key_ranges: OnceLock<KeyRanges>,
    blocks: OnceLock<RowBlocks>,
    typical_position: OnceLock<Option<usize>>,
}

impl FilterScope {
    /// `indexes` has the column of each scalar index, and its coverage of `fragments`.
    pub fn new(
        schema: Arc<Schema>,
        fragments: Arc<FragmentSet>,
        indexes: Vec<(String, Arc<Coverage>)>,
    ) -> Self {
        Self {
            schema,
            fragments,
            indexes,
            key_ranges: OnceLock::new(),
            blocks: OnceLock::new(),
            typical_position: OnceLock::new(),
        }
    }

    /// Returns the index of `column` that covers the most rows.
    pub(super) fn find_index(&self, column: &str) -> Option<&Coverage> {
        let indexes = self.indexes.iter().filter(|(name, _)| name == column);
        let coverages = indexes.map(|(_, coverage)| &**coverage);
        coverages.min_by_key(|coverage| coverage.uncovered_row_count())
    }

    pub fn get_blocks(&self) -> &RowBlocks {
        self.blocks.get_or_init(|| RowBlocks::new(&self.fragments))
    }

    /// Returns the position of a fragment of the largest block, which gets memory last.
    pub(super) fn find_typical_position(&self) -> Option<usize> {
        *self.typical_position.get_or_init(|| {
            let blocks = self.get_blocks().blocks().iter();
            Some(blocks.max_by_key(|block| block.row_count)?.positions.start)
        })
    }

    /// Returns inclusive bounds on the keys of the fragment at `position`.
    pub fn get_key_bounds(&self, position: usize) -> [&Value<'static>; 2] {
        let range = self.get_key_ranges().get_range(position);
        [&range.min, &range.max]
    }

    /// Returns the positions of the fragments of `rows`, in ascending order of their smallest key.
    pub fn sort_fragments_by_key(&self, rows: &RowSet) -> Vec<usize> {
        let positions = rows
            .iter_fragments()
            .filter_map(|(id, _)| self.fragments.find_position(id));
        let mut positions = Vec::from_iter(positions);
        positions.sort_by_key(|&position| self.get_key_bounds(position)[0]);
        positions
    }

    pub(super) fn get_key_ranges(&self) -> &KeyRanges {
        self.key_ranges
            .get_or_init(|| KeyRanges::new(&self.fragments))
    }
}
