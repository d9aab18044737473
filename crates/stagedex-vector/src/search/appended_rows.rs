//! Searches on among the appended rows, if they are a small minority that has many of the nearest rows.
//!
//! Such rows are unlike the model, so the order of the partitions says little about them. The stopping rule
//! misses that, because the other rows supply most of its evidence.

use stagedex_core::Result;

use super::partition_order::PartitionOrder;
use super::rescore::Rescorer;
use super::scan::scan_lists;
use super::selected_count::SelectedCount;

/// The appended rows' share of the nearest rows must be this many times their share of the scanned rows.
const MIN_EXCESS: f32 = 10.0;
/// Each step multiplies the probed partitions by this.
const STEP_GROWTH: usize = 4;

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
