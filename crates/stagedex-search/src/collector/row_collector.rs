//! The interface between a source of matches and a collector.

use stagedex_core::{Result, Schema};
use stagedex_index::{RowSource, SearchContext};

use crate::snapshot::ShardView;

/// A collector's access to one shard.
#[derive(Clone, Copy)]
pub(crate) struct ShardRows<'a> {
    pub schema: &'a Schema,
    pub view: &'a ShardView,
    pub cache: &'a dyn SearchContext,
    /// Yields deleted rows too.
    pub rows: &'a dyn RowSource,
    pub thread_count: usize,
}

pub(crate) trait RowCollector {
    /// Returns `false` if no row of the fragment at `position` can change the result.
    fn needs_fragment(&mut self, _position: usize) -> bool {
        true
    }

    /// Takes matches of the fragment at `position`. `offsets` are ascending, and not empty.
    fn collect_rows(&mut self, position: usize, offsets: &[u32]) -> Result<()>;

    /// Adds the shard's result to those of the task.
    fn finish_shard(&mut self) -> Result<()>;
}
