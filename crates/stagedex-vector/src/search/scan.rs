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
const TILES_PER_MASK: usize = u64::BITS as usize / LANE_COUNT;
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
        scan_ranges(&ranges, &mut queue.scanned_rows, rescorer)?;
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
            &Vec::from_iter(opened.iter().map(|it| (it, 0..it.list.row_count, true))),
            scanned_rows,
            rescorer,
        )?;
        rescorer.rescore_uniform_lists(&uniform_lists)?;
    }
    Ok(())
}

/// Rows of a list that start a tile, and whether their leaves may be tight.
type ListRange<'a, 'b> = (&'b OpenList<'a>, Range<u32>, bool);

/// Returns the positions of the rows in their file.
#[inline]
fn get_positions((list, rows, _): &ListRange<'_, '_>) -> Range<usize> {
    let first = list.list.first_position as usize;
    first + rows.start as usize..first + rows.end as usize
}

/// Returns those of `list_ranges` in which a prefilter may select rows. Each has the start of its masks
/// in `masks`, unless its file has no prefilter.
fn apply_prefilters<'a, 'b, 'c>(
    list_ranges: &'c [ListRange<'a, 'b>],
    format: &ListFormat,
    masks: &mut Vec<u64>,
    statistics: &mut SearchStatistics,
) -> Result<Vec<(&'c ListRange<'a, 'b>, Option<u32>)>> {
    let mut selected = Vec::with_capacity(list_ranges.len());
    let (mut upcoming, mut prefetched_count) = (list_ranges.iter(), 0);
    for range @ (list, rows, _) in list_ranges {
        let Some(prefilter) = &list.file.prefilter else {
            selected.push((range, None));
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
        let start = masks.len();
        list.file
            .file
            .check_range(&format.locate_rows(list.list, rows.clone()))?;
        masks.resize(start + rows.len().div_ceil(u64::BITS as usize), u64::MAX);
        prefilter.select_positions(get_positions(range), &mut masks[start..]);
        statistics.scanned_bytes += rows.len() as u64;
        if masks[start..].iter().all(|&mask| mask == 0) {
            masks.truncate(start);
        } else {
            selected.push((range, Some(start as u32)));
        }
    }
    Ok(selected)
}

fn scan_ranges<'a>(
    list_ranges: &[ListRange<'a, '_>],
    scanned_rows: &mut SelectedCount,
    rescorer: &mut Rescorer<'a, '_, '_>,
) -> Result<()> {
    let (bound, anchors, statistics) = (
        rescorer.pool.bound,
        &mut rescorer.anchors,
        &mut rescorer.ranking.statistics,
    );
    let mut masks = Vec::new();
    let selected = apply_prefilters(list_ranges, &anchors.format, &mut masks, statistics)?;
    let count_rows = |(_, rows, _): &ListRange<'_, '_>| rows.len();
    scanned_rows.add_rejected_rows(
        list_ranges.iter().map(count_rows).sum::<usize>()
            - selected.iter().map(|it| count_rows(it.0)).sum::<usize>(),
    );
    let mut batch = ContentBatch::with_capacity(selected.len());
    for ((list, rows, _), _) in &selected {
        batch.push_range(
            list.file,
            anchors.format.locate_rows(list.list, rows.clone()),
        )?;
    }

    anchors.limit_memory();
    let indexes = anchors.find_indexes(selected.iter().map(|((list, ..), _)| list.list.centroid));
    let (mut buffers, mut tiles) = (Vec::new(), Vec::with_capacity(2 * selected.len()));
    let contents = batch.read_contents(rescorer.ranking.context.files(), &mut buffers)?;
    let record_bytes = anchors.format.rows.record_bytes;
    // The segment and the origin of each leaf. A tile's tag is an index into this.
    let mut leaves = Vec::with_capacity(selected.len());
    let (tile_masks, mut row_count, mut record_count) = (cast_slice::<_, u16>(&masks), 0, 0);
    for ((&((list, rows, is_tight), start), anchor), content) in
        selected.iter().zip(indexes).zip(&contents)
    {
        for index in 0..rows.len().div_ceil(LANE_COUNT) {
            let mask = start.map_or(u16::MAX, |start| {
                tile_masks[start as usize * TILES_PER_MASK + index]
            });
            if (index * LANE_COUNT).is_multiple_of(LEAF_ROW_COUNT as usize) {
                leaves.push((list.segment, ScanOrigin::new(list.list.centroid, *is_tight)));
            }
            if mask == 0 {
                continue;
            }
            let tile = Tile::new(
                content,
                index * LANE_COUNT..rows.len(),
                record_bytes,
                anchor,
            );
            let tile = Tile {
                mask: tile.mask & mask,
                tag: leaves.len() as u32 - 1,
                ..tile
            };
            if tile.mask != 0 {
                row_count += u64::from(tile.mask.count_ones());
                record_count += u64::from(tile.record_count);
                tiles.push(tile);
            }
        }
    }
    statistics.scanned_row_count += row_count;
    statistics.scanned_bytes += record_count * record_bytes as u64;

    let mut limits = Vec::with_capacity(leaves.len());
    for leaves in leaves.chunk_by(|a, b| a.1 == b.1) {
        let limit = rescorer.pool.near_partitions.get_limit(leaves[0].1);
        limits.resize(limits.len() + leaves.len(), limit);
    }
    let mut rows = Vec::with_capacity(tiles.len());
    rescorer.query.model.kernels.scan_tiles(
        &anchors.get_row_queries(),
        &tiles,
        bound,
        &limits,
        MARGIN_SHARE,
        &mut rows,
    );

    for (&((list, rows, _), start), content) in selected.iter().zip(&contents) {
        let segment = &rescorer.segments[list.segment as usize];
        let masks = start.map(|start| &masks[start as usize..]);
        for row in scanned_rows.add_rows(segment, list.list, rows.clone()) {
            let index = (row - rows.start) as usize;
            if masks.is_none_or(|masks| masks[index / 64] >> (index % 64) & 1 != 0) {
                scanned_rows.push_sample(list.segment, anchors.format.get_row_word(content, index));
            }
        }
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
    rows.sort_by_key(get_segment);
    let mut candidates = Vec::with_capacity(rows.len());
    for rows in rows.chunk_by(|a, b| get_segment(a) == get_segment(b)) {
        let segment = &rescorer.segments[get_segment(&rows[0]) as usize];
        let found = rows.iter().map(create_candidate);
        if segment.rows.selectivity() < MAX_FILTER_FIRST_SELECTIVITY
            && list_ranges[0].0.file.prefilter.is_none()
        {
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
