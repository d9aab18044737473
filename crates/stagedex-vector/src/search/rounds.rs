//! Makes each round of a search a larger sample of the selected rows.
//!
//! The stopping rule takes rounds that find nothing as evidence. They are none if a filter or deletions
//! exclude their rows, or if they only scan more leaves of the same lists.

use stagedex_core::Result;

use super::leaf_queue::LeafQueue;
use super::rescore::Rescorer;
use super::scan::{scan_best_leaves, scan_leaves, scan_lists};
use crate::list::List;

/// The first extension of a round has this share of the leaves that were planned.
const FIRST_EXTENSION_SHARE: f32 = 0.125;

/// Opens `lists`, and scans until the best `leaf_count` leaves of `queue` are taken. Returns whether that
/// completes a round, or needs more lists. Each list follows the index of its segment.
pub fn scan_leaf_round<'a>(
    queue: &mut LeafQueue<'a>,
    lists: &[(u32, &'a List)],
    has_later_lists: bool,
    leaf_count: usize,
    rescorer: &mut Rescorer<'a, '_, '_>,
) -> Result<bool> {
    queue.open_lists(lists, rescorer)?;
    // Near leaves are outside the order, so they must not replace the leaves that it has next.
    scan_best_leaves(queue, leaf_count.saturating_add(queue.near_count), rescorer)?;
    let limit = rescorer.pool.get_scan_bound();
    if limit.is_finite() {
        let (scanned_count, leaves) = (queue.taken_count, queue.take_near_leaves(limit));
        scan_leaves(queue, &leaves, scanned_count, rescorer)?;
    }
    queue.opened_rows.update_estimate(rescorer.segments)?;
    queue.scanned_rows.update_estimate(rescorer.segments)?;
    if has_later_lists && !queue.opened_rows.has_grown() {
        return Ok(false);
    }
    let mut extra_count = (FIRST_EXTENSION_SHARE * leaf_count as f32).ceil() as usize;
    while !queue.scanned_rows.has_grown() && queue.taken_count < queue.leaf_count {
        scan_best_leaves(
            queue,
            queue.taken_count.saturating_add(extra_count),
            rescorer,
        )?;
        queue.scanned_rows.update_estimate(rescorer.segments)?;
        extra_count = extra_count.saturating_mul(2).max(1);
    }
    queue.opened_rows.finish_round();
    queue.scanned_rows.finish_round();
    Ok(true)
}

/// Like [`scan_leaf_round`], for a search that scans whole lists.
pub fn scan_list_round<'a>(
    queue: &mut LeafQueue<'a>,
    lists: &[(u32, &'a List)],
    rescorer: &mut Rescorer<'a, '_, '_>,
) -> Result<bool> {
    let rows = &mut queue.scanned_rows;
    scan_lists(lists, rows, rescorer)?;
    rows.update_estimate(rescorer.segments)?;
    let has_grown = rows.has_grown();
    if has_grown {
        rows.finish_round();
    }
    Ok(has_grown)
}
