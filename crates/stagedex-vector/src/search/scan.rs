//! Scans leaves, and passes the selected rows whose lower bounds are within the bound to the rescorer.

use stagedex_core::Result;

use super::anchors::push_tiles;
use super::leaf_queue::{Leaf, LeafQueue, OpenList};
use super::open_segment::read_contents;
use super::pool::Candidate;
use super::rescore::Rescorer;
use crate::list::EXTRA_COPY_BIT;
use crate::simd::LANE_COUNT;

/// The number of leaves that are scanned with one bound. A batch has at most three times as many
/// leaves as were scanned before it, because the first ones tighten the bound most.
const BATCH_LENGTHS: std::ops::RangeInclusive<usize> = 4..=512;
/// Below this selectivity, testing a candidate saves more than it costs.
const MAX_FILTER_FIRST_SELECTIVITY: f64 = 0.5;

/// Scans the best leaves of `queue`, until about `total_count` of them have been taken.
pub fn scan_best_leaves<'a>(
    queue: &mut LeafQueue<'a>,
    total_count: usize,
    rescorer: &mut Rescorer<'a, '_, '_>,
) -> Result<()> {
    let mut scanned_count = queue.taken_count;
    let leaves = queue.take_best(
        total_count.saturating_sub(scanned_count),
        scanned_count == 0,
    );
    let mut leaves = &leaves[..];
    while !leaves.is_empty() {
        rescorer.ranking.context.check_cancellation()?;
        let count = (3 * scanned_count)
            .clamp(*BATCH_LENGTHS.start(), *BATCH_LENGTHS.end())
            .min(leaves.len());
        let candidates = scan_leaves(&queue.lists, &leaves[..count], rescorer)?;
        rescorer.rescore_in_order(&candidates)?;
        (leaves, scanned_count) = (&leaves[count..], scanned_count + count);
    }
    Ok(())
}

/// Returns the positions of a leaf's rows in its file.
#[inline]
fn get_positions(list: &OpenList<'_>, leaf: Leaf) -> std::ops::Range<usize> {
    let (first, rows) = (
        list.list.first_position as usize,
        list.list.get_leaf_rows(leaf.index),
    );
    first + rows.start as usize..first + rows.end as usize
}

fn scan_leaves<'a>(
    lists: &[OpenList<'a>],
    leaves: &[Leaf],
    rescorer: &mut Rescorer<'a, '_, '_>,
) -> Result<Vec<Candidate>> {
    let (bound, anchors, statistics) = (
        rescorer.pool.bound,
        &mut rescorer.anchors,
        &mut rescorer.ranking.statistics,
    );
    for &leaf in leaves {
        let list = &lists[leaf.list as usize];
        if let Some(prefilter) = &list.file.prefilter {
            prefilter.prefetch_positions(get_positions(list, leaf));
        }
    }
    let (mut selected, mut ranges) = (
        Vec::with_capacity(leaves.len()),
        Vec::with_capacity(leaves.len()),
    );
    for &leaf in leaves {
        let list = &lists[leaf.list as usize];
        if list.min_distance > bound {
            continue;
        }
        let (positions, mut masks) = (get_positions(list, leaf), [u64::MAX]);
        if let Some(prefilter) = &list.file.prefilter {
            prefilter.select_positions(positions.clone(), &mut masks);
            statistics.scanned_bytes += positions.len() as u64;
        }
        if masks[0] != 0 {
            selected.push((list, positions.len(), masks[0]));
            ranges.push((
                list.file,
                anchors
                    .format
                    .locate_rows(list.list, list.list.get_leaf_rows(leaf.index)),
            ));
        }
    }

    anchors.limit_memory();
    let indexes = anchors.find_indexes(selected.iter().map(|it| it.0.list.centroid));
    let (mut buffers, mut tiles) = (Vec::new(), Vec::with_capacity(2 * selected.len()));
    let contents = read_contents(&ranges, rescorer.ranking.context.files(), &mut buffers)?;
    let record_bytes = anchors.format.rows.record_bytes;
    for (((list, row_count, mut mask), anchor), content) in
        selected.into_iter().zip(indexes).zip(contents)
    {
        let added = push_tiles(content, row_count, record_bytes, anchor, &mut tiles);
        for tile in &mut tiles[added] {
            (tile.mask, tile.tag) = (tile.mask & mask as u16, list.segment);
            mask >>= LANE_COUNT;
        }
    }
    tiles.retain(|tile| tile.mask != 0);
    for tile in &tiles {
        statistics.scanned_row_count += u64::from(tile.mask.count_ones());
        statistics.scanned_bytes += u64::from(tile.record_count) * record_bytes as u64;
    }
    let mut rows = Vec::with_capacity(tiles.len());
    rescorer
        .query
        .model
        .kernels
        .scan_tiles(&anchors.get_row_queries(), &tiles, bound, &mut rows);

    // A filter tests the rows of one segment together, perhaps with one read.
    rows.sort_by_key(|row| row.tag);
    let mut candidates = Vec::with_capacity(rows.len());
    for rows in rows.chunk_by(|a, b| a.tag == b.tag) {
        let segment = &rescorer.segments[rows[0].tag as usize];
        let found = rows.iter().map(|it| Candidate {
            lower_bound: it.lower_bound,
            margin: it.margin,
            segment: it.tag,
            row: it.row_word & !EXTRA_COPY_BIT,
        });
        if segment.rows.selectivity() < MAX_FILTER_FIRST_SELECTIVITY
            && lists[0].file.prefilter.is_none()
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
    Ok(candidates)
}
