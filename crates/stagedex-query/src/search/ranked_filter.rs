//! Applies a test of one indexed column row by row, without listing its matches first.
//!
//! See `journal/query-filters.md`.

use std::sync::Arc;

use stagedex_core::{FileSource, Result, Segment};
use stagedex_scalar::{Filter, SegmentRanks};

use crate::cache::{Admission, CacheKey, compute_object_key};
use crate::context::Context;
use crate::mask::{BucketRange, OffsetSet, RankedRows, RowMask};
use crate::snapshot::{IndexView, SegmentView, compute_segment_key, count_file_bytes};

/// With fewer matches than one in this many rows, listing them is cheaper than the cache misses of
/// testing ranks.
const MAX_SPARSITY: u64 = 64;
/// The same for a sharded search, which would list them on each node in each round, and for
/// a vector search that preselects rows by their buckets.
const MAX_PRESELECTED_SPARSITY: u64 = 2048;
/// Preselection pays if the buckets hold at most one in this many rows.
const MIN_BUCKET_SPARSITY: u32 = 16;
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
                &view.index.segments[segment.position].segment,
                files,
            )
        });
        let local = (cover.built.iter())
            .map(|(group, local)| (group.key, &local.segment, &local.files as &dyn FileSource));
        let (mut searches, mut match_count) = (Vec::new(), 0);
        for (key, segment, files) in committed.chain(local) {
            let ranges = test.find_ranks(segment, files)?;
            let count: u64 = ranges.iter().map(|range| range.len() as u64).sum();
            match_count += count;
            searches.extend((count > 0).then_some((key, segment, files, ranges, count)));
        }
        let live_rows = &self.snapshot.live_rows;
        if match_count * MAX_PRESELECTED_SPARSITY < live_rows.row_count() {
            return Ok(None);
        }
        let (mut sets, mut bucket_ranges) = (Vec::new(), Vec::new());
        for (segment_key, segment, files, ranges, count) in searches {
            let ranks = self.load_ranks(segment_key, segment, files)?;
            let (buckets, bucket_row_count) = ranks.find_buckets(&ranges);
            if bucket_row_count <= ranks.row_count() / MIN_BUCKET_SPARSITY {
                let segment = segment.clone();
                bucket_ranges.push(BucketRange {
                    segment_key,
                    segment,
                    buckets,
                });
            }
            let rows = RankedRows {
                selectivity: count as f64 / f64::from(ranks.row_count()),
                live_rows: live_rows.clone(),
                ranks,
                ranges,
            };
            sets.push((&segment.fragment_ids, Arc::new(rows)));
        }
        if match_count * MAX_SPARSITY < live_rows.row_count()
            && !self.node.is_sharded(self.snapshot.index_bytes, u64::MAX)
            && !self.is_largest_vector_segment_preselected(&bucket_ranges)
        {
            return Ok(None);
        }
        let mut mask = RowMask::new(&self.snapshot.manifest().fragments, |fragment| {
            let set = sets.iter().find(|(ids, _)| ids.contains(fragment.id));
            set.map_or(OffsetSet::Empty, |(_, rows)| {
                OffsetSet::Ranked(rows.clone(), fragment.id)
            })
        });
        mask.bucket_ranges = Some(bucket_ranges);
        Ok(Some(mask))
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
    pub(super) fn has_ranks(&self, index_bytes: u64) -> bool {
        index_bytes < (self.node.get_working_memory_bytes() / 2).min(4 * u64::from(u32::MAX))
    }

    pub(super) fn load_ranks(
        &self,
        segment_key: CacheKey,
        segment: &Segment,
        files: &dyn FileSource,
    ) -> Result<Arc<SegmentRanks>> {
        self.node.cache.get_object(get_ranks_key(segment_key), || {
            let ranks = SegmentRanks::compute(segment, files)?;
            let size_bytes = ranks.heap_bytes() as u64;
            Ok((ranks, size_bytes))
        })
    }
}

fn get_ranks_key(segment_key: CacheKey) -> CacheKey {
    compute_object_key(("ranks", segment_key))
}
