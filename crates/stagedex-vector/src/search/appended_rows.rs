//! Searches on among the appended rows, where the order of the search says little about them.
//!
//! A small minority that has many of the nearest rows is unlike the model. The stopping rule misses that,
//! because the other rows supply most of its evidence. The leaves of many small segments mix clusters.

use stagedex_core::Result;

use super::leaf_queue::LeafQueue;
use super::partition_order::PartitionOrder;
use super::rescore::Rescorer;
use super::scan::{scan_leaves, scan_lists};
use super::selected_count::SelectedCount;

/// The appended rows' share of the nearest rows must be this many times their share of the scanned rows.
const MIN_EXCESS: f32 = 10.0;
/// Each step multiplies the probed partitions by this.
const STEP_GROWTH: usize = 4;
/// A segment is small if the appended rows would fill more than this many of its size.
const SMALL_SEGMENT_RATIO: u64 = 4;

/// Scans the remaining leaves of small segments in `queue`, if those segments have most of the nearest rows.
/// A cluster that is divided among them fills no leaf, so the scores of the leaves hide its rows.
pub fn scan_small_segments<'a>(
    queue: &mut LeafQueue<'a>,
    rescorer: &mut Rescorer<'a, '_, '_>,
) -> Result<()> {
    let segments = rescorer.segments;
    let appended = segments.iter().filter(|it| it.is_appended());
    let appended_count: u64 = appended.map(|it| it.metadata.copy_count).sum();
    let is_small = |index: u32| {
        let segment = &segments[index as usize];
        segment.is_appended() && segment.metadata.copy_count < appended_count / SMALL_SEGMENT_RATIO
    };
    let list_near_rows = || rescorer.pool.iterate_near_rows();
    if 2 * list_near_rows().filter(|it| is_small(it.0)).count() <= list_near_rows().count() {
        return Ok(());
    }
    let (scanned_count, leaves) = (queue.taken_count, queue.take_segment_leaves(is_small));
    scan_leaves(queue, &leaves, scanned_count, rescorer)
}

/// Returns whether the appended rows, which are `scanned_share` of the selected rows that were scanned, need
/// a wider search than the others.
pub fn needs_wider_search(scanned_share: f32, rescorer: &Rescorer<'_, '_, '_>) -> bool {
    let (mut partitions, mut near_count) = (Vec::new(), 0);
    for (segment, partition) in rescorer.pool.iterate_near_rows() {
        near_count += 1;
        if rescorer.segments[segment as usize].is_appended() {
            partitions.push(partition);
        }
    }
    let row_count = partitions.len();
    partitions.sort_unstable();
    partitions.dedup();
    // Rows that share few partitions are a document or a topic, which the order has found.
    partitions.len() >= row_count.div_ceil(2).max(2)
        && row_count as f32 > MIN_EXCESS * scanned_share * near_count as f32
}

/// Scans the appended lists of the first `probe_count` partitions, and of more until a step finds no near row.
pub fn probe_appended_rows(
    order: &mut PartitionOrder<'_>,
    mut probe_count: usize,
    rescorer: &mut Rescorer<'_, '_, '_>,
) -> Result<()> {
    let (segments, mut start) = (rescorer.segments, 0);
    while start < rescorer.query.model.partition_count() {
        probe_count *= STEP_GROWTH;
        let (partitions, mut lists) = (&order.get_nearest(probe_count)[start..], Vec::new());
        for (index, segment) in (0..).zip(segments).filter(|it| it.1.is_appended()) {
            let directory = &segment.directory;
            directory.visit_lists(partitions, |list| lists.push((index, list)));
        }
        start += partitions.len();
        scan_lists(&lists, &mut SelectedCount::default(), rescorer)?;
        rescorer.pool.round += 1;
        if rescorer.pool.measure_recent_share(1) == 0.0 {
            break;
        }
    }
    Ok(())
}
