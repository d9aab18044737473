//! Scores the leaves of the probed lists, and yields the best of those that were not scanned yet.

use stagedex_core::Result;

use super::anchors::push_tiles;
use super::open_segment::{ContentBatch, OpenFile};
use super::rescore::Rescorer;
use crate::item::Item;
use crate::list::List;
use crate::simd::LANE_COUNT;

/// A threshold is estimated from a sample in which about this many scores are below it.
const SAMPLED_RANK: usize = 64;
/// Bounds the work between two checks of the cancellation, and the bytes that are read at once.
const MAX_BATCH_LIST_COUNT: usize = 1024;

#[derive(Clone, Copy)]
pub struct OpenList<'a> {
    /// An index into the segments of one model.
    pub segment: u32,
    pub list: &'a List,
    pub file: &'a OpenFile<'a>,
    /// No row of the list is nearer.
    pub min_distance: f32,
}

#[derive(Clone, Copy)]
pub struct Leaf {
    /// An index into [`LeafQueue::lists`].
    pub list: u32,
    pub index: u32,
}

#[derive(Default)]
pub struct LeafQueue<'a> {
    pub lists: Vec<OpenList<'a>>,
    /// Infinite for the leaves that were taken, and for padding.
    scores: Vec<f32>,
    /// The first leaf of each [`LANE_COUNT`] scores.
    first_leaves: Vec<Leaf>,
    pub leaf_count: usize,
    pub taken_count: usize,
    /// The squared norm of the query's shortest residual, and the centroid that gives it.
    pub nearest_centroid: Option<Item>,
}

impl<'a> LeafQueue<'a> {
    /// Adds the leaves of those `lists` that their radius does not exclude. Each list follows the index
    /// of its segment. A uniform list has no leaves, and goes to `rescorer` at once.
    pub fn open_lists(
        &mut self,
        lists: &[(u32, &'a List)],
        rescorer: &mut Rescorer<'a, '_, '_>,
    ) -> Result<()> {
        for lists in lists.chunks(MAX_BATCH_LIST_COUNT) {
            let (context, anchors) = (rescorer.ranking.context, &mut rescorer.anchors);
            context.check_cancellation()?;
            anchors.limit_memory();
            let indexes = anchors.find_indexes(lists.iter().map(|(_, list)| list.centroid));
            let (mut batch, mut opened, mut uniform_lists) = (
                ContentBatch::with_capacity(lists.len()),
                Vec::with_capacity(lists.len()),
                Vec::new(),
            );
            for (&(segment, list), anchor) in lists.iter().zip(indexes) {
                let item = Item::new(anchors.get_anchor(anchor).squared_norm, list.centroid);
                self.nearest_centroid = Some(self.nearest_centroid.map_or(item, |it| it.min(item)));
                let min_distance = anchors.compute_min_distance(anchor, list);
                if min_distance > rescorer.pool.bound {
                    continue;
                }
                if list.is_uniform != 0 {
                    uniform_lists.push((segment, list));
                    continue;
                }
                let file = rescorer.segments[segment as usize].get_list_file(list)?;
                batch.push_range(file, anchors.format.locate_leaves(list))?;
                opened.push((self.lists.len() as u32, anchor, list.count_leaves()));
                self.lists.push(OpenList {
                    segment,
                    list,
                    file,
                    min_distance,
                });
            }
            let (mut buffers, mut tiles) = (Vec::new(), Vec::with_capacity(4 * opened.len()));
            let record_bytes = anchors.format.leaves.record_bytes;
            for (content, (list, anchor, leaf_count)) in batch
                .read_contents(context.files(), &mut buffers)?
                .into_iter()
                .zip(opened)
            {
                push_tiles(
                    content,
                    leaf_count as usize,
                    record_bytes,
                    anchor,
                    &mut tiles,
                );
                self.first_leaves.extend(
                    (0..leaf_count)
                        .step_by(LANE_COUNT)
                        .map(|index| Leaf { list, index }),
                );
                self.leaf_count += leaf_count as usize;
                rescorer.ranking.statistics.scanned_bytes +=
                    u64::from(leaf_count) * record_bytes as u64;
            }
            rescorer.query.model.kernels.score_tiles(
                &anchors.get_leaf_queries(),
                &tiles,
                &mut self.scores,
            );
            rescorer.rescore_uniform_lists(&uniform_lists)?;
        }
        Ok(())
    }

    /// Removes about `count` leaves with the lowest scores, and returns them in the order of their
    /// scores if `is_sorted`, and otherwise in that of their lists.
    pub fn take_best(&mut self, count: usize, is_sorted: bool) -> Vec<Leaf> {
        if count == 0 {
            return Vec::new();
        }
        let (remaining_count, mut threshold) = (self.leaf_count - self.taken_count, f32::INFINITY);
        if count < remaining_count {
            // An odd stride samples all lanes alike.
            let stride = (count / SAMPLED_RANK) | 1;
            let mut sample = Vec::from_iter(
                self.scores
                    .iter()
                    .step_by(stride)
                    .map(|&it| Item::new(it, 0)),
            );
            threshold = sample
                .select_nth_unstable((count - 1) / stride)
                .1
                .priority()
                .next_up();
        }
        let mut taken = Vec::with_capacity(count.min(remaining_count) * 5 / 4);
        crate::simd::Kernels::detect().take_values_below(&mut self.scores, threshold, &mut taken);
        self.taken_count += taken.len();
        if is_sorted {
            taken.sort_unstable_by_key(|&(position, score)| Item::new(score, position));
        }
        let get_leaf = |(position, _): (u32, f32)| {
            let first = self.first_leaves[position as usize / LANE_COUNT];
            Leaf {
                index: first.index + position % LANE_COUNT as u32,
                ..first
            }
        };
        taken.into_iter().map(get_leaf).collect()
    }
}
