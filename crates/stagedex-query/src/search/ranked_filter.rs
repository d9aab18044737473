//! Applies a test of one indexed column row by row, without listing its matches first.
//!
//! See `journal/query-filters.md`.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use stagedex_core::{FileSource, Result, Segment};
use stagedex_scalar::{Filter, SegmentRanks, compute_ranks};

use crate::cache::{Admission, CacheKey, compute_object_key};
use crate::context::Context;
use crate::mask::{OffsetSet, RankedOffsets, RowMask};
use crate::snapshot::{IndexView, SegmentView, compute_segment_key, count_file_bytes};

/// With fewer matches than one in this many rows, listing them is cheaper than the cache misses of
/// testing ranks.
const MAX_SPARSITY: u64 = 64;
/// The same for a sharded search, which would list them on each node in each round.
const MAX_SHARDED_SPARSITY: u64 = 2048;
/// Ranks need all of a segment's files. Only the warm-up computes those of a larger segment.
const MAX_INLINE_SEGMENT_BYTES: u64 = 4 << 20;
/// Indexing this much of new fragments once costs less than listing a table's matches in every
/// query until the warm-up has done it.
const MAX_INLINE_BUILD_BYTES: u64 = 2 << 20;

impl Context<'_> {
    /// Returns a mask whose counts are estimates, if that suits `filter`.
    pub(super) fn create_ranked_mask(&self, filter: &Filter) -> Result<Option<RowMask>> {
        let Some(test) = filter.to_column_test() else {
            return Ok(None);
        };
        let has_ranks =
            |view: &&IndexView| self.has_ranks(view.segments.iter().map(|s| s.size_bytes).sum());
        let Some(view) = self.find_scalar_index(test.column).filter(has_ranks) else {
            return Ok(None);
        };
        let mut cover = self.find_cover(&view.uncovered);
        let is_ready = |segment: &SegmentView| {
            segment.size_bytes <= MAX_INLINE_SEGMENT_BYTES
                || (self
                    .node
                    .cache
                    .find_object::<SegmentRanks>(get_ranks_key(segment.key)))
                .is_some()
        };
        let missing_bytes: u64 = cover.missing.iter().map(|group| group.column_bytes).sum();
        if missing_bytes > MAX_INLINE_BUILD_BYTES || !view.segments.iter().all(is_ready) {
            return Ok(None);
        }
        for group in cover.missing {
            cover
                .built
                .push((group, self.get_local_segment(&view.uncovered, group)?));
        }
        let files: &dyn FileSource = self.get_files(Admission::Always);
        let committed = (view.segments.iter()).map(|segment| {
            (
                segment.key,
                &*view.index.segments[segment.position].segment,
                files,
            )
        });
        let local = (cover.built.iter())
            .map(|(group, local)| (group.key, &local.segment, &local.files as &dyn FileSource));
        let (mut searches, mut match_count) = (Vec::new(), 0);
        for (key, segment, files) in committed.chain(local) {
            let ranges: Arc<[Range<u32>]> = test.find_ranks(segment, files)?.into();
            let count: u64 = ranges.iter().map(|range| range.len() as u64).sum();
            match_count += count;
            searches.extend((count > 0).then_some((key, segment, files, ranges, count)));
        }
        let max_sparsity = match self.node.is_sharded(self.snapshot.index_bytes, u64::MAX) {
            true => MAX_SHARDED_SPARSITY,
            false => MAX_SPARSITY,
        };
        let (fragments, live_rows) = (
            &self.snapshot.manifest().fragments,
            &self.snapshot.live_rows,
        );
        if match_count * max_sparsity < live_rows.row_count() {
            return Ok(None);
        }
        let mut sets = BTreeMap::new();
        for (key, segment, files, ranges, count) in searches {
            let segment_ranks = self.load_ranks(key, segment, files)?;
            let row_count: u64 = segment_ranks.values().map(|ranks| ranks.len() as u64).sum();
            let selectivity = count as f64 / row_count as f64;
            let ranks = segment_ranks.iter();
            sets.extend(
                ranks.map(|(&id, ranks)| (id, (ranks.clone(), ranges.clone(), selectivity))),
            );
        }
        Ok(Some(RowMask::new(fragments, |fragment| {
            let Some((ranks, ranges, selectivity)) = sets.remove(&fragment.id) else {
                return OffsetSet::Empty;
            };
            let live_count = live_rows.count_fragment_rows(fragment);
            OffsetSet::Ranked(Arc::new(RankedOffsets {
                ranks,
                ranges,
                live: live_rows.get_offsets(fragment).clone(),
                estimated_count: (live_count as f64 * selectivity).ceil() as u32,
            }))
        })))
    }

    /// Computes what [`Self::create_ranked_mask`] needs of a segment that is or will be committed.
    pub fn warm_up_ranks(&self, segment: &Segment) -> Result<()> {
        if self.has_ranks(count_file_bytes(&segment.files)) {
            let files = self.get_files(Admission::Always);
            self.load_ranks(compute_segment_key(segment), segment, files)?;
        }
        Ok(())
    }

    /// An index stores 4 bytes for each row, and its ranks take as many.
    fn has_ranks(&self, index_bytes: u64) -> bool {
        index_bytes < (self.node.get_working_memory_bytes() / 2).min(4 * u64::from(u32::MAX))
    }

    fn load_ranks(
        &self,
        segment_key: CacheKey,
        segment: &Segment,
        files: &dyn FileSource,
    ) -> Result<Arc<SegmentRanks>> {
        self.node.cache.get_object(get_ranks_key(segment_key), || {
            let ranks = compute_ranks(segment, files)?;
            let size_bytes = ranks.values().map(|r| size_of_val(&**r) as u64).sum();
            Ok((ranks, size_bytes))
        })
    }
}

fn get_ranks_key(segment_key: CacheKey) -> CacheKey {
    compute_object_key(("ranks", segment_key))
}
