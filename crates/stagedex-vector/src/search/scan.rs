//! Scans leaves, and passes the selected rows whose lower bounds are within the bound to the rescorer.

use std::num::NonZero;
use std::ops::Range;

use bytemuck::cast_slice;
use stagedex_core::Result;

use super::leaf_queue::{Leaf, LeafQueue, OpenList};
use super::near_partitions::MARGIN_SHARE;
use super::open_segment::ContentBatch;
use super::pool::{Candidate, ScanOrigin};
use super::request::SearchStatistics;
use super::rescore::Rescorer;
use super::selected_count::SelectedCount;
use crate::kernels::{ScannedRow, Tile};
use crate::list::{EXTRA_COPY_BIT, LEAF_ROW_COUNT, List, ListFormat};
use crate::simd::LANE_COUNT;

/// The number of leaves that are scanned with one bound. A batch has at most three times as many
/// leaves as were scanned before it, because the first ones tighten the bound most.
const BATCH_LENGTHS: std::ops::RangeInclusive<usize> = 4..=512;
/// The same for the rows of whole lists.
const LIST_BATCH_ROW_COUNT: u64 = 1 << 16;
/// How far the loads of a prefilter are ahead of its test.
const PREFETCHED_POSITION_COUNT: usize = 1024;
/// Below this selectivity, testing a candidate saves more than it costs.
const MAX_FILTER_FIRST_SELECTIVITY: f64 = 0.5;

/// Scans the best leaves of `queue`, until about `total_count` of them have been taken.
pub fn scan_best_leaves<'a>(
    queue: &mut LeafQueue<'a>,
    total_count: usize,
    rescorer: &mut Rescorer<'a, '_, '_>,
) -> Result<()> {
    let scanned_count = queue.taken_count;
    let leaves = queue.take_best(
        total_count.saturating_sub(scanned_count),
        scanned_count == 0,
    );
    scan_leaves(queue, &leaves, scanned_count, rescorer)
}

/// Scans `leaves`, which were taken from `queue` after `scanned_count` others.
pub fn scan_leaves<'a>(
    queue: &mut LeafQueue<'a>,
    mut leaves: &[Leaf],
    mut scanned_count: usize,
    rescorer: &mut Rescorer<'a, '_, '_>,
) -> Result<()> {
    while !leaves.is_empty() {
        rescorer.ranking.context.check_cancellation()?;
        let count = (3 * scanned_count)
            .clamp(*BATCH_LENGTHS.start(), *BATCH_LENGTHS.end())
            .min(leaves.len());
        let mut ranges = Vec::with_capacity(count);
        for leaf in &leaves[..count] {
            let list = &queue.lists[leaf.list as usize];
            let rows = list.list.get_leaf_rows(leaf.index);
            if list.min_distance <= rescorer.pool.bound {
                ranges.push((list, rows, leaf.is_tight));
            } else {
                queue.scanned_rows.add_pruned_rows(rows.len());
            }
        }
        scan_ranges(ranges, &mut queue.scanned_rows, rescorer)?;
        (leaves, scanned_count) = (&leaves[count..], scanned_count + count);
    }
    Ok(())
}

/// Scans all rows of `lists`, each of which follows the index of its segment. With a prefilter, a list
/// without selected rows needs no anchor.
pub fn scan_lists<'a>(
    mut lists: &[(u32, &'a List)],
    scanned_rows: &mut SelectedCount,
    rescorer: &mut Rescorer<'a, '_, '_>,
) -> Result<()> {
    while !lists.is_empty() {
        rescorer.ranking.context.check_cancellation()?;
        let (mut opened, mut uniform_lists, mut row_count) = (Vec::new(), Vec::new(), 0);
        while row_count < LIST_BATCH_ROW_COUNT
            && let Some(&(segment, list)) = lists.split_off_first()
        {
            if list.is_uniform != 0 {
                uniform_lists.push((segment, list));
                continue;
            }
            let file = rescorer.segments[segment as usize].get_list_file(list)?;
            opened.push(OpenList {
                segment,
                list,
                file,
                min_distance: f32::NEG_INFINITY,
                max_tight_margin: f32::INFINITY,
            });
            row_count += u64::from(list.row_count);
        }
        scan_ranges(
            Vec::from_iter(opened.iter().map(|it| (it, 0..it.list.row_count, true))),
            scanned_rows,
            rescorer,
        )?;
        rescorer.rescore_uniform_lists(&uniform_lists)?;
    }
    Ok(())
}

/// Rows of a list that start a leaf, and whether their leaves may be tight.
type ListRange<'a, 'b> = (&'b OpenList<'a>, Range<u32>, bool);

/// Returns the positions of the rows in their file.
#[inline]
fn get_positions((list, rows, _): &ListRange<'_, '_>) -> Range<usize> {
    let first = list.list.first_position as usize;
    first + rows.start as usize..first + rows.end as usize
}

/// Removes the ranges in which a prefilter selects no row. Returns the masks of the other ranges that have
/// a prefilter, each in whole words.
fn apply_prefilters(
    list_ranges: &mut Vec<ListRange<'_, '_>>,
    format: &ListFormat,
    scanned_rows: &mut SelectedCount,
    statistics: &mut SearchStatistics,
) -> Result<Vec<u64>> {
    let mut masks = Vec::new();
    if list_ranges.iter().all(|it| it.0.file.prefilter.is_none()) {
        return Ok(masks);
    }
    let mut selected = Vec::with_capacity(list_ranges.len());
    let (mut upcoming, mut prefetched_count) = (list_ranges.iter(), 0);
    let (mut mask_count, mut max_mask_count) = (0, 0);
    for (list, rows, _) in list_ranges.iter() {
        let range = format.locate_rows(list.list, rows.clone());
        list.file.file.check_range(&range)?;
        max_mask_count += count_mask_words(rows);
    }
    masks.resize(max_mask_count, 0);
    for range @ (list, rows, _) in list_ranges.iter() {
        let Some(prefilter) = &list.file.prefilter else {
            selected.push(range.clone());
            continue;
        };
        while prefetched_count < rows.len() + PREFETCHED_POSITION_COUNT
            && let Some(next) = upcoming.next()
        {
            if let Some(prefilter) = &next.0.file.prefilter {
                prefetched_count += next.1.len();
                prefilter.prefetch_positions(get_positions(next));
            }
        }
        prefetched_count -= rows.len();
        let words = &mut masks[mask_count..mask_count + count_mask_words(rows)];
        prefilter.select_positions(get_positions(range), words);
        statistics.scanned_bytes += rows.len() as u64;
        if words.iter().all(|&mask| mask == 0) {
            scanned_rows.add_rejected_rows(rows.len());
        } else {
            mask_count += words.len();
            selected.push(range.clone());
        }
    }
    masks.truncate(mask_count);
    *list_ranges = selected;
    Ok(masks)
}

#[inline]
fn count_mask_words(rows: &Range<u32>) -> usize {
    rows.len().div_ceil(u64::BITS as usize)
}

/// The tiles of one scan that have selected rows.
struct TileBatch<'a> {
    record_bytes: usize,
    tiles: Vec<Tile<'a>>,
    /// The segment and the origin of each leaf. A tile's tag is an index into this and into `limits`.
    leaves: Vec<(u32, ScanOrigin)>,
    limits: Vec<f32>,
}

impl<'a> TileBatch<'a> {
    /// Adds the tiles of the leaf that has `rows` of `content`, and of which `mask` selects some.
    #[inline(always)]
    fn push_tiles(&mut self, content: &'a [u8], rows: Range<usize>, mask: u32, anchor: u32) {
        let tag = self.leaves.len() as u32;
        for offset in [0, LANE_COUNT] {
            let mask = (mask >> offset) as u16;
            if mask != 0 {
                let tile = Tile::new(
                    content,
                    rows.start + offset..rows.end,
                    self.record_bytes,
                    anchor,
                );
                self.tiles.push(Tile { mask, tag, ..tile });
            }
        }
    }
}

fn scan_ranges<'a>(
    mut list_ranges: Vec<ListRange<'a, '_>>,
    scanned_rows: &mut SelectedCount,
    rescorer: &mut Rescorer<'a, '_, '_>,
) -> Result<()> {
    let (bound, anchors, statistics) = (
        rescorer.pool.bound,
        &mut rescorer.anchors,
        &mut rescorer.ranking.statistics,
    );
    let has_prefilter = list_ranges
        .first()
        .is_some_and(|it| it.0.file.prefilter.is_some());
    let format = anchors.format;
    let masks = apply_prefilters(&mut list_ranges, &format, scanned_rows, statistics)?;
    let (mut batch, mut buffers) = (ContentBatch::with_capacity(list_ranges.len()), Vec::new());
    for (list, rows, _) in &list_ranges {
        batch.push_range(list.file, format.locate_rows(list.list, rows.clone()))?;
    }
    let contents = batch.read_contents(rescorer.ranking.context.files(), &mut buffers)?;

    anchors.limit_memory();
    let capacity = masks.len().max(list_ranges.len());
    let mut batch = TileBatch {
        record_bytes: format.rows.record_bytes,
        tiles: Vec::with_capacity(2 * capacity),
        leaves: Vec::with_capacity(capacity),
        limits: Vec::with_capacity(capacity),
    };
    let (mut later_masks, mut samples) = (&masks[..], Vec::new());
    for ((list, rows, is_tight), content) in list_ranges.iter().zip(contents) {
        let (anchor, row_count) = (anchors.reserve_index(list.list.centroid), rows.len());
        let origin = ScanOrigin::new(list.list.centroid, *is_tight);
        let limit = rescorer.pool.near_partitions.get_limit(origin);
        let mut push_leaf = |leaf: usize, mask: u32| {
            let start = leaf * LEAF_ROW_COUNT as usize;
            let mask =
                mask & u32::MAX >> (start + LEAF_ROW_COUNT as usize).saturating_sub(row_count);
            batch.push_tiles(content, start..row_count, mask, anchor);
            batch.leaves.push((list.segment, origin));
            batch.limits.push(limit);
        };
        let (leaf_count, mut leaf_masks) = (row_count.div_ceil(LEAF_ROW_COUNT as usize), None);
        if list.file.prefilter.is_some() {
            let words;
            (words, later_masks) = later_masks.split_at(count_mask_words(rows));
            leaf_masks = Some(&cast_slice::<_, u32>(words)[..leaf_count]);
        }
        for leaf in 0..leaf_count {
            match leaf_masks.map_or(u32::MAX, |masks| masks[leaf]) {
                0 => {}
                mask => push_leaf(leaf, mask),
            }
        }
        let segment = &rescorer.segments[list.segment as usize];
        for row in scanned_rows.add_rows(segment, list.list, rows.clone()) {
            let index = row - rows.start;
            let get_bit = |masks: &[u32]| {
                masks[(index / LEAF_ROW_COUNT) as usize] >> (index % LEAF_ROW_COUNT) & 1
            };
            if leaf_masks.map(get_bit) != Some(0) {
                samples.push((list.segment, content, index as usize));
            }
        }
    }
    anchors.create_reserved_anchors();

    let TileBatch {
        record_bytes,
        tiles,
        leaves,
        limits,
    } = batch;
    let mut rows = Vec::with_capacity(tiles.len());
    let [row_count, record_count] = rescorer.query.model.kernels.scan_tiles(
        &anchors.get_row_queries(),
        &tiles,
        bound,
        &limits,
        MARGIN_SHARE,
        &mut rows,
    );
    statistics.scanned_row_count += row_count;
    statistics.scanned_bytes += record_count * record_bytes as u64;
    for (segment, content, index) in samples {
        scanned_rows.push_sample(segment, format.get_row_word(content, index));
    }

    let first_leaf = rescorer.pool.number_leaves(leaves.len());
    let get_segment = |row: &ScannedRow| leaves[row.tag as usize].0;
    let create_candidate = |row: &ScannedRow| Candidate {
        lower_bound: row.lower_bound,
        margin: row.margin,
        segment: get_segment(row),
        leaf: NonZero::new(first_leaf.wrapping_add(row.tag)),
        origin: leaves[row.tag as usize].1,
        row: row.row_word & !EXTRA_COPY_BIT,
    };

    // A filter tests the rows of one segment together, perhaps with one read.
    if rescorer.segments.len() > 1 {
        rows.sort_by_key(get_segment);
    }
    let mut candidates = Vec::with_capacity(rows.len());
    for rows in rows.chunk_by(|a, b| get_segment(a) == get_segment(b)) {
        let segment = &rescorer.segments[get_segment(&rows[0]) as usize];
        let found = rows.iter().map(create_candidate);
        if segment.rows.selectivity() < MAX_FILTER_FIRST_SELECTIVITY && !has_prefilter {
            let addresses = segment.select_rows(found.clone().map(|it| it.row))?;
            candidates.extend(
                found
                    .zip(addresses)
                    .filter_map(|(it, address)| address.map(|_| it)),
            );
        } else {
            candidates.extend(found);
        }
    }
    drop(rows);
    rescorer.rescore_in_order(&candidates)
}
