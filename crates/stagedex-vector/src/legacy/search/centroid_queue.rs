//! Yields a model's partitions by the estimated Euclidean distances of their centroids.
//!
//! It compares the centroids of the query's nearest groups, and adds groups as it goes. Estimates are
//! in the scan space, in which the rows were assigned.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use super::prepared_query::PreparedQuery;
use crate::item::Item;
use crate::legacy::kernels::DistanceScratch;
use crate::simd::LANE_COUNT;

const MIN_GROUP_COUNT: usize = 12;
const MIN_PARTITION_COUNT: usize = 512;
/// A centroid's int8 distance is used if its error is at most this fraction of the distance or,
/// under dot, of the list's radius.
pub const MAX_RELATIVE_ERROR: f32 = 0.05;
/// About this many estimates enter the heap first. Each later batch doubles their number.
const MIN_BATCH_LENGTH: usize = 64;
/// The cutoff of a batch is the value of this rank in a sample of the estimates.
const SAMPLED_RANK: usize = 4;

pub struct CentroidQueue<'a> {
    query: &'a PreparedQuery<'a>,
    /// Nearest first.
    groups: Vec<Item>,
    /// The centroids of this many of `groups` have been compared.
    expanded_group_count: usize,
    /// That is at least this many times the rank of any group with a yielded partition.
    group_factor: f32,
    /// Infinite for padding, and for the estimates that have entered `heap`.
    estimates: Vec<f32>,
    /// For each `LANE_COUNT` of `estimates`, the first partition and the rank of its group, from 1.
    origins: Vec<(u32, u32)>,
    /// Has all estimates below `cutoff` that were not yielded. Identifiers index `estimates`.
    heap: BinaryHeap<Reverse<Item>>,
    cutoff: f32,
    yielded_count: usize,
    pub compared_count: usize,
    taken: Vec<(u32, f32)>,
    scratch: DistanceScratch,
}

impl<'a> CentroidQueue<'a> {
    pub fn new(query: &'a PreparedQuery<'a>, group_factor: f32) -> Self {
        let (model, vector) = (query.model, query.scan_vector());
        let create_item = |(centroid, group)| {
            Item::new(
                model.kernels.compute_squared_distance(vector, centroid),
                group,
            )
        };
        let centroids = model.get_scan_group_centroids().rows();
        let mut groups: Vec<_> = centroids.zip(0..).map(create_item).collect();
        groups.sort_unstable();
        let mut queue = Self {
            query,
            groups,
            expanded_group_count: 0,
            group_factor,
            estimates: Vec::with_capacity(16 * MIN_PARTITION_COUNT),
            origins: Vec::with_capacity(16 * MIN_PARTITION_COUNT / LANE_COUNT),
            heap: BinaryHeap::with_capacity(4 * MIN_BATCH_LENGTH),
            cutoff: f32::NEG_INFINITY,
            yielded_count: 0,
            compared_count: 0,
            taken: Vec::with_capacity(4 * MIN_BATCH_LENGTH),
            scratch: DistanceScratch::default(),
        };
        queue.expand_groups(MIN_GROUP_COUNT);
        queue
    }

    /// Returns the next partition and its estimated distance.
    pub fn pop_nearest(&mut self) -> Option<(u32, f32)> {
        while self.cutoff < f32::INFINITY
            && self
                .heap
                .peek()
                .is_none_or(|top| top.0.priority() >= self.cutoff)
        {
            self.raise_cutoff();
        }
        let Reverse(item) = self.heap.pop()?;
        let (partition, group_rank) = self.locate_estimate(item.id());
        self.yielded_count += 1;
        self.expand_groups((self.group_factor * group_rank as f32) as usize);
        Some((partition, item.priority()))
    }

    /// Returns the partition of `self.estimates[index]`, and the rank of its group.
    fn locate_estimate(&self, index: u32) -> (u32, u32) {
        let (first_partition, group_rank) = self.origins[index as usize / LANE_COUNT];
        (first_partition + index % LANE_COUNT as u32, group_rank)
    }

    fn raise_cutoff(&mut self) {
        let stride = (self.yielded_count.max(MIN_BATCH_LENGTH) / SAMPLED_RANK) | 1;
        let mut sample: Vec<_> = self.estimates.iter().copied().step_by(stride).collect();
        sample.resize(sample.len().max(SAMPLED_RANK), f32::INFINITY);
        let (_, value, _) = sample.select_nth_unstable_by(SAMPLED_RANK - 1, f32::total_cmp);
        self.cutoff = value.next_up();
        self.push_estimates(0, f32::NEG_INFINITY);
    }

    /// Moves the estimates from `start` on that are below the cutoff to the heap. Those below
    /// `min_precise_distance` are moved too, and replaced with exact distances.
    fn push_estimates(&mut self, start: usize, min_precise_distance: f32) {
        let (kernels, limit) = (
            self.query.model.kernels,
            self.cutoff.max(min_precise_distance),
        );
        self.taken.clear();
        kernels.take_values_below(&mut self.estimates[start..], limit, &mut self.taken);
        for &(offset, mut distance) in &self.taken {
            let index = start as u32 + offset;
            if distance < min_precise_distance {
                let (partition, _) = self.locate_estimate(index);
                distance = self.query.compute_scan_distance(partition).min(f32::MAX);
            }
            self.heap.push(Reverse(Item::new(distance, index)));
        }
    }

    #[inline]
    fn expand_groups(&mut self, min_group_count: usize) {
        while let Some(group) = self.groups.get(self.expanded_group_count)
            && (self.expanded_group_count < min_group_count
                || self.compared_count - self.yielded_count < MIN_PARTITION_COUNT)
        {
            self.expand_group(group.id() as usize);
        }
    }

    fn expand_group(&mut self, group: usize) {
        let (model, start) = (self.query.model, self.estimates.len());
        let (partitions, matrix) = (
            model.get_group_partitions(group),
            model.get_group_matrix(group),
        );
        let (distances, error) =
            matrix.compute_distances(self.query.scan_vector(), &mut self.scratch);
        self.expanded_group_count += 1;
        self.compared_count += partitions.len();
        let distances = distances[..partitions.len()].iter();
        self.estimates.extend(distances.map(|it| it.min(f32::MAX)));
        let create_origin = |first| (first as u32, self.expanded_group_count as u32);
        self.origins
            .extend(partitions.step_by(LANE_COUNT).map(create_origin));
        self.estimates
            .resize(self.origins.len() * LANE_COUNT, f32::INFINITY);
        self.push_estimates(start, error / MAX_RELATIVE_ERROR);
    }
}
