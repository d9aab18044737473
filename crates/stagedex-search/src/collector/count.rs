//! `count`: the number of matches.

use stagedex_core::Result;

use super::row_collector::RowCollector;

/// A query without another collector asks its source for the count instead.
pub(super) struct CountCollector<'a>(pub &'a mut u64);

impl RowCollector for CountCollector<'_> {
    fn collect_rows(&mut self, _: usize, offsets: &[u32]) -> Result<()> {
        *self.0 += offsets.len() as u64;
        Ok(())
    }

    fn finish_shard(&mut self) -> Result<()> {
        Ok(())
    }
}
