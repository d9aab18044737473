//! Scores the leaves of the probed lists, and yields the best of those that were not scanned yet.

use stagedex_core::Result;

use super::anchors::{LEAF_COSINE, push_tiles};
use super::open_segment::{ContentBatch, OpenFile, OpenSegment};
use super::rescore::Rescorer;
use super::selected_count::SelectedCount;
use super::smallest_items::list_smallest_items;
use crate::item::Item;
use crate::list::{List, ListFormat};
use crate::simd::{Kernels, LANE_COUNT};

/// A threshold is estimated from a sample in which about this many scores are below it.
const SAMPLED_RANK: usize = 64;
/// The usual score ranks wide leaves before tight ones whose rows are nearer, so a leaf is also scanned if
/// its score at this cosine is within the bound.
const NEAR_LEAF_COSINE: f32 = 0.1;
/// The share of a leaf's margin by which that score exceeds the usual one.
const NEAR_MARGIN_SHARE: f32 = 1.0 - NEAR_LEAF_COSINE / LEAF_COSINE;
/// A leaf is tight if its spread is at most this share of the query's distance from the centroid.
const MAX_TIGHT_SPREAD: f32 = 0.55;
/// Bounds the work between two checks of the cancellation, and the bytes that are read at once.
const MAX_BATCH_LIST_COUNT: usize = 1024;
const MAX_RESERVED_TILE_COUNT: usize = 4096;

#[derive(Clone, Copy)]
pub struct OpenList<'a> {
    /// An index into the segments of one model.
    pub segment: u32,
    pub list: &'a List,
    pub file: &'a OpenFile<'a>,
    /// No row of the list is nearer.
    pub min_distance: f32,
    /// The largest margin in the score of a tight leaf.
    pub max_tight_margin: f32,
}

#[derive(Clone, Copy)]
pub struct Leaf {
    /// An index into [`LeafQueue::lists`].
    pub list: u32,
    pub index: u32,
    /// Whether its rows are much nearer to each other than to the query, as the chunks of a document are.
    pub is_tight: bool,
}

#[derive(Default)]
pub struct LeafQueue<'a> {
    pub lists: Vec<OpenList<'a>>,
    /// At [`LEAF_COSINE`] and at [`NEAR_LEAF_COSINE`]. The first is infinite for the leaves that were taken,
    /// and both are for padding.
    scores: [Vec<f32>; 2],
    /// The list and the index of the first leaf of each [`LANE_COUNT`] scores.
    first_leaves: Vec<(u32, u32)>,
    pub leaf_count: usize,
    pub taken_count: usize,
    /// Those of the taken leaves that [`Self::take_near_leaves`] returned.
    pub near_count: usize,
    /// The squared norm of the query's shortest residual, and the centroid that gives it.
    pub nearest_centroid: Option<Item>,
    pub opened_rows: SelectedCount,
    pub scanned_rows: SelectedCount,
}

impl<'a> LeafQueue<'a> {
    /// The first round is expected to open `opened_count` selected rows, and to scan `leaf_share` of them.
    pub fn new(opened_count: f32, leaf_share: f32) -> Self {
        Self {
            opened_rows: SelectedCount::new(opened_count),
            scanned_rows: SelectedCount::new(leaf_share.min(1.0) * opened_count),
            ..Self::default()
        }
    }

    /// Reserves the scores of `leaf_count` leaves in `list_count` lists, so that growth does not copy them.
    pub fn reserve_leaves(&mut self, leaf_count: usize, list_count: usize) {
        let tile_count = (leaf_count / LANE_COUNT + list_count).min(MAX_RESERVED_TILE_COUNT);
        self.lists.reserve(list_count.min(tile_count));
        self.first_leaves.reserve(tile_count);
        for scores in &mut self.scores {
            scores.reserve(tile_count * LANE_COUNT);
        }
    }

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
                    self.opened_rows.add_pruned_rows(list.row_count as usize);
                    self.scanned_rows.add_pruned_rows(list.row_count as usize);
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
                    max_tight_margin: anchors.compute_leaf_margin(anchor, list, MAX_TIGHT_SPREAD),
                });
            }
            let (format, list_count) = (anchors.format, opened.len());
            let samples = self.sample_lists(list_count, rescorer.segments, &format, &mut batch)?;
            let (mut buffers, mut tiles) = (Vec::new(), Vec::with_capacity(4 * opened.len()));
            let record_bytes = anchors.format.leaves.record_bytes;
            let contents = batch.read_contents(context.files(), &mut buffers)?;
            for (content, (segment, lane)) in contents[list_count..].iter().zip(samples) {
                self.opened_rows
                    .push_sample(segment, format.get_row_word(content, lane));
            }
            for (content, (list, anchor, leaf_count)) in contents.into_iter().zip(opened) {
                push_tiles(
                    content,
                    leaf_count as usize,
                    record_bytes,
                    anchor,
                    &mut tiles,
                );
                for tile in 0..leaf_count.div_ceil(LANE_COUNT as u32) {
                    self.first_leaves.push((list, tile * LANE_COUNT as u32));
                }
                self.leaf_count += leaf_count as usize;
                rescorer.ranking.statistics.scanned_bytes +=
                    u64::from(leaf_count) * record_bytes as u64;
            }
            rescorer.query.model.kernels.score_tiles(
                &anchors.get_leaf_queries(),
                &tiles,
                NEAR_MARGIN_SHARE,
                &mut self.scores,
            );
            rescorer.rescore_uniform_lists(&uniform_lists)?;
        }
        Ok(())
    }

    /// Counts the rows of the last `list_count` lists, and adds the tile of each sample to `batch`. Returns
    /// the segment and the lane of each.
    fn sample_lists<'b>(
        &mut self,
        list_count: usize,
        segments: &[OpenSegment<'_>],
        format: &ListFormat,
        batch: &mut ContentBatch<'b>,
    ) -> Result<Vec<(u32, usize)>>
    where
        'a: 'b,
    {
        let (mut samples, mut positions) = (Vec::new(), Vec::new());
        for opened in &self.lists[self.lists.len() - list_count..] {
            let (segment, list) = (&segments[opened.segment as usize], opened.list);
            let rows = self.opened_rows.add_rows(segment, list, 0..list.row_count);
            positions.extend(rows.map(|row| list.first_position.wrapping_add(row)));
            if let Some(prefilter) = &opened.file.prefilter
                && !positions.is_empty()
            {
                let range = format.locate_rows(list, 0..list.row_count);
                opened.file.file.check_range(&range)?;
                prefilter.retain_positions(&mut positions);
            }
            for position in positions.drain(..) {
                let row = position.wrapping_sub(list.first_position);
                let start = row - row % LANE_COUNT as u32;
                let tile = start..list.row_count.min(start.saturating_add(LANE_COUNT as u32));
                batch.push_range(opened.file, format.locate_rows(list, tile))?;
                samples.push((opened.segment, row as usize % LANE_COUNT));
            }
        }
        Ok(samples)
    }

    /// Removes and returns the leaves whose scores at [`NEAR_LEAF_COSINE`] are below `limit`.
    pub fn take_near_leaves(&mut self, limit: f32) -> Vec<Leaf> {
        let mut taken = Vec::new();
        Kernels::detect().take_values_below(&mut self.scores[1], limit, &mut taken);
        let mut leaves = Vec::new();
        for (position, near_score) in taken {
            let score = std::mem::replace(&mut self.scores[0][position as usize], f32::INFINITY);
            if score < f32::INFINITY {
                leaves.push(self.create_leaf(position, [score, near_score]));
            }
        }
        self.taken_count += leaves.len();
        self.near_count += leaves.len();
        leaves
    }

    /// Removes and returns the remaining leaves of the segments whose index passes `is_taken`.
    pub fn take_segment_leaves(&mut self, is_taken: impl Fn(u32) -> bool) -> Vec<Leaf> {
        let mut leaves = Vec::new();
        for tile in 0..self.first_leaves.len() {
            if !is_taken(self.lists[self.first_leaves[tile].0 as usize].segment) {
                continue;
            }
            for position in tile * LANE_COUNT..(tile + 1) * LANE_COUNT {
                let score = std::mem::replace(&mut self.scores[0][position], f32::INFINITY);
                if score < f32::INFINITY {
                    let scores = [score, self.scores[1][position]];
                    leaves.push(self.create_leaf(position as u32, scores));
                }
            }
        }
        self.taken_count += leaves.len();
        leaves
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
            let (scores, rank) = (&self.scores[0], (count - 1) / stride);
            let length = scores.len().div_ceil(stride);
            let mut sample = Vec::with_capacity(length + LANE_COUNT);
            sample.extend((0..length).map(|index| scores[index * stride]));
            sample.resize(length.next_multiple_of(LANE_COUNT), f32::INFINITY);
            let mut items = Vec::from_iter(list_smallest_items(&mut sample, rank + 1));
            if rank < items.len() {
                threshold = items.select_nth_unstable(rank).1.priority().next_up();
            }
        }
        let mut taken = Vec::with_capacity(count.min(remaining_count) * 5 / 4);
        Kernels::detect().take_values_below(&mut self.scores[0], threshold, &mut taken);
        self.taken_count += taken.len();
        if is_sorted {
            taken.sort_unstable_by_key(|&(position, score)| Item::new(score, position));
        }
        let create_leaf = |(position, score): (u32, f32)| {
            self.create_leaf(position, [score, self.scores[1][position as usize]])
        };
        taken.into_iter().map(create_leaf).collect()
    }

    /// `position` is that of the leaf's scores.
    #[inline]
    fn create_leaf(&self, position: u32, [score, near_score]: [f32; 2]) -> Leaf {
        let (list, first_index) = self.first_leaves[position as usize / LANE_COUNT];
        let max_margin = self.lists[list as usize].max_tight_margin;
        Leaf {
            list,
            index: first_index + position % LANE_COUNT as u32,
            is_tight: near_score - score <= NEAR_MARGIN_SHARE * max_margin,
        }
    }
}
