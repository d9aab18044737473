//! Under dot, searches the lists that the order of the partitions ranks too late.
//!
//! The order assumes one cosine between the query and a residual, and the radii of the build. If a hit needs
//! a larger cosine, all dense partitions precede a wide one that has better rows, and an appended list can be
//! far wider than its partition. The rounds then find nothing, so the stopping rule cannot notice.

use foldhash::HashMap;
use stagedex_core::Result;

use super::leaf_queue::LeafQueue;
use super::prepared_query::DOT_COSINES;
use super::rescore::Rescorer;
use super::scan::scan_best_leaves;
use crate::item::Item;
use crate::model::get_routing_centroid_bytes;

/// The order is about right for radii of up to this many times the median of the probed partitions.
const MIN_RADIUS_RATIO: f32 = 1.25;
/// The largest radius of a list is about this many times the radius of a partition of its rows.
const MAX_RADIUS_RATIO: f32 = 1.3;

/// Opens the wide lists whose rows need a smaller cosine to be hits than those of the median partition of
/// `probed`, but no more lists than those partitions, and scans `leaf_share` of their leaves.
pub fn probe_wide_lists(
    probed: &[u32],
    leaf_share: f32,
    rescorer: &mut Rescorer<'_, '_, '_>,
) -> Result<()> {
    let (query, segments, bound) = (rescorer.query, rescorer.segments, rescorer.pool.bound);
    let get_radius = |partition: u32| query.model.header.squared_radii[partition as usize].sqrt();
    let compute_cosine = |distance, radius: f32| (distance - bound) / radius.max(f32::MIN_POSITIVE);
    let min_radius = MIN_RADIUS_RATIO * compute_median(probed, get_radius);
    let max_cosine = compute_median(probed, |it| {
        compute_cosine(query.compute_centroid_distance(it), get_radius(it))
    });
    let mut is_unprobed = vec![true; query.model.partition_count()];
    for &partition in probed {
        is_unprobed[partition as usize] = false;
    }
    // Small segments have lists in the same partitions. The routing space suffices, as it does for the order.
    let (mut lists, mut distances, mut buffer) = (Vec::new(), HashMap::default(), Vec::new());
    for (index, segment) in (0..).zip(segments) {
        // Up to its own cosine, the order ranks the wide partitions of the build early enough.
        if !segment.is_appended() && max_cosine <= DOT_COSINES[0] {
            continue;
        }
        for list in &segment.directory.lists {
            if is_unprobed.get(list.centroid as usize) != Some(&true) {
                continue;
            }
            let mut radius = get_radius(list.centroid);
            if segment.is_appended() {
                radius = radius.max(list.max_radius / MAX_RADIUS_RATIO);
            }
            if radius > min_radius {
                let distance = *distances.entry(list.centroid).or_insert_with(|| {
                    query.compute_routing_distance(list.centroid as usize, &mut buffer)
                });
                let cosine = compute_cosine(distance, radius);
                if cosine < max_cosine {
                    lists.push((cosine, (index, list)));
                }
            }
        }
    }
    rescorer.ranking.statistics.scanned_bytes +=
        (distances.len() * get_routing_centroid_bytes(query.model.shape)) as u64;
    lists.sort_by_key(|&(cosine, _)| Item::new(cosine, 0));
    let lists = Vec::from_iter(lists.into_iter().take(probed.len()).map(|(_, list)| list));
    let mut queue = LeafQueue::default();
    queue.open_lists(&lists, rescorer)?;
    let count = (leaf_share * queue.leaf_count as f32).ceil() as usize;
    scan_best_leaves(&mut queue, count, rescorer)
}

/// `partitions` must not be empty.
fn compute_median(partitions: &[u32], get_value: impl Fn(u32) -> f32) -> f32 {
    let mut values = Vec::from_iter(partitions.iter().map(|&it| get_value(it)));
    let index = (values.len() - 1) / 2;
    *values.select_nth_unstable_by(index, f32::total_cmp).1
}
