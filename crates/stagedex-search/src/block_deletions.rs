//! The deleted rows of a block as one bit set. A search that tests rows of many fragments then looks up
//! one object for the block, and not one for each fragment.

use stagedex_core::{Result, prefetch_value};
use stagedex_rows::FragmentMetadata;
use stagedex_scalar::RowBlock;

use crate::context::CacheContext;

pub(crate) struct BlockDeletions(Box<[u8]>);

impl BlockDeletions {
    /// Returns `None` if the fragments' own deletions serve as well.
    pub fn find_key(block: &RowBlock) -> Option<u128> {
        block.deletion_key.filter(|_| block.fragments.len() > 1)
    }

    pub fn count_bytes(block: &RowBlock) -> u64 {
        block.row_count.div_ceil(8)
    }

    pub fn compute(block: &RowBlock, context: &CacheContext<'_>) -> Result<Self> {
        let files = Vec::from_iter(block.fragments.iter().flat_map(|it| &it.deletions));
        let mut deletions = context.load_deletions(&files, context)?.into_iter();
        let (mut bytes, mut first_row) = (vec![0; Self::count_bytes(block) as usize], 0);
        for fragment in &*block.fragments {
            if fragment.deletions.is_some() {
                let offsets = deletions.next().unwrap_or_default();
                offsets.range(..fragment.row_count).for_each(|offset| {
                    let row = first_row + offset;
                    bytes[row as usize / 8] |= 1 << (row % 8);
                });
            }
            first_row += fragment.row_count;
        }
        Ok(Self(bytes.into()))
    }

    #[inline]
    pub fn contains(&self, row: u32) -> bool {
        self.0
            .get(row as usize / 8)
            .is_some_and(|byte| byte >> (row % 8) & 1 == 1)
    }

    #[inline]
    pub fn prefetch_row(&self, row: u32) {
        if let Some(byte) = self.0.get(row as usize / 8) {
            prefetch_value(byte);
        }
    }
}
