//! The rows of a text segment that the statistics of one task omit.

use std::ops::RangeInclusive;
use std::sync::Arc;

use roaring::RoaringBitmap;
use stagedex_core::{IndexKind, Result};
use stagedex_text::{DeletedRows, TermCounter, TermCounts};

use super::segment_filter::SegmentFilter;
use super::selection::ShardSelection;
use super::task_context::TaskContext;
use crate::deleted_terms::{DeletedTerms, SegmentFragments};

/// Bounds the work of a query on the term counts of one segment, if its node has not loaded its version.
const MAX_COUNTING_COST: u64 = 4 << 20;

/// Omits the rows that are not live in the task's shards, so that the tasks of a step count each live
/// row once, and none needs the deletion files of another.
pub(super) struct SegmentDeletions<'a> {
    shards: &'a [ShardSelection<'a>],
    fragments: Arc<SegmentFragments>,
    terms: Option<Arc<DeletedTerms>>,
}

impl<'a> SegmentDeletions<'a> {
    /// `filter` is one of `shards`, for a segment of an index of `kind`.
    pub fn new(
        context: &TaskContext<'_>,
        shards: &'a [ShardSelection<'a>],
        kind: &IndexKind,
        filter: &SegmentFilter<'_>,
    ) -> Result<Self> {
        let fragments = filter.get_fragments();
        let counter = TermCounter {
            kind,
            segment: &filter.view.segment,
            context: &context.cache,
            cached_rows: &context.local_rows,
            stored_rows: None,
            max_cost: MAX_COUNTING_COST,
        };
        Ok(Self {
            shards,
            terms: DeletedTerms::find_or_compute(&fragments, &counter, context.cache)?,
            fragments,
        })
    }
}

impl DeletedRows for SegmentDeletions<'_> {
    fn compute_key(&self, ordinals: &RangeInclusive<u32>) -> Option<u128> {
        let has_deleted_rows = self
            .get_term_counts()
            .is_none_or(|layers| !layers.is_empty());
        has_deleted_rows.then(|| self.fragments.compute_range_key(ordinals))?
    }

    fn load_offsets(&self, ordinal: u32) -> Result<Option<Arc<RoaringBitmap>>> {
        let offsets = self.fragments.find_fragment(ordinal).and_then(|fragment| {
            let mut shards = self.shards.iter();
            let shard = shards.find(|it| it.view.fragments.find_position(fragment.id).is_some())?;
            Some(shard.load_deleted_offsets(fragment))
        });
        offsets.transpose()
    }

    fn get_term_counts(&self) -> Option<&[Arc<TermCounts>]> {
        Some(&self.terms.as_ref()?.layers)
    }
}
