//! The order in which a search probes a model's partitions.
//!
//! It is computed in stages of growing length. Each takes the best of the remaining centroids in the
//! query's nearest groups. It depends only on the model and the query, so one node can compute the
//! first stages for all shards.

use super::prepared_query::PreparedQuery;
use crate::item::Item;
use crate::kernels::DistanceScratch;

const STAGE_GROWTH: usize = 3;
const MIN_GROUP_COUNT: usize = 12;
/// A stage compares at least this many centroids for each partition of the order.
const COMPARED_RATIO: usize = 4;
/// It also compares a share of the groups that is this many times the root of its share of the
/// partitions, because the nearest partitions are at the borders of many groups.
const GROUP_SHARE_FACTOR: f32 = 1.5;
/// A centroid's int8 distance is used if its error is at most this fraction of the distance or, under
/// dot, of the typical radius.
const MAX_RELATIVE_ERROR: f32 = 0.05;

pub struct PartitionOrder<'a> {
    query: &'a PreparedQuery<'a>,
    first_length: usize,
    partitions: Vec<u32>,
    /// Those of `partitions` that another node computed, in ascending order.
    routed: Vec<u32>,
    /// Nearest first.
    groups: Vec<Item>,
    compared_group_count: usize,
    compared_count: usize,
    /// The compared partitions that are not yet in `partitions`.
    candidates: Vec<Item>,
}

impl<'a> PartitionOrder<'a> {
    /// `routed` are whole stages.
    pub fn new(query: &'a PreparedQuery<'a>, first_length: usize, routed: Vec<u32>) -> Self {
        Self {
            query,
            first_length,
            partitions: routed,
            routed: Vec::new(),
            groups: Vec::new(),
            compared_group_count: 0,
            compared_count: 0,
            candidates: Vec::new(),
        }
    }

    /// Returns the first `count` partitions, or all if there are fewer.
    pub fn get_nearest(&mut self, count: usize) -> &[u32] {
        let partition_count = self.query.model.partition_count();
        let count = count.min(partition_count);
        while self.partitions.len() < count {
            self.add_stage(
                self.first_length
                    .max(STAGE_GROWTH * self.partitions.len())
                    .min(partition_count),
            );
        }
        &self.partitions[..count]
    }

    pub fn into_partitions(self) -> Vec<u32> {
        self.partitions
    }

    /// Returns the size of the centroids that were compared with the query.
    pub fn count_compared_bytes(&self) -> usize {
        (self.compared_count + self.groups.len() * size_of::<f32>())
            * self.query.routing_vector().len()
    }

    /// Extends the order to `length` partitions.
    fn add_stage(&mut self, length: usize) {
        let (model, vector) = (self.query.model, self.query.routing_vector());
        if self.groups.is_empty() {
            let create_item = |(centroid, group)| {
                Item::new(
                    model.kernels.compute_squared_distance(vector, centroid),
                    group,
                )
            };
            self.groups
                .extend(model.get_routing_groups().rows().zip(0..).map(create_item));
            self.groups.sort_unstable();
            self.routed.clone_from(&self.partitions);
            self.routed.sort_unstable();
        }
        // A group's centroid does not bound the inner products of its partitions.
        let share = if self.query.is_dot {
            1.0
        } else {
            GROUP_SHARE_FACTOR * (length as f32 / model.partition_count() as f32).sqrt()
        };
        let group_count = MIN_GROUP_COUNT + (share * self.groups.len() as f32) as usize;
        let mut scratch = DistanceScratch::default();
        while let Some(group) = self.groups.get(self.compared_group_count)
            && (self.compared_group_count < group_count
                || self.compared_count < COMPARED_RATIO * length)
        {
            self.compare_group(group.id() as usize, &mut scratch);
        }
        let count = length - self.partitions.len();
        self.candidates.select_nth_unstable(count - 1);
        self.candidates[..count].sort_unstable();
        self.partitions
            .extend(self.candidates.drain(..count).map(Item::id));
    }

    fn compare_group(&mut self, group: usize, scratch: &mut DistanceScratch) {
        let (query, model) = (self.query, self.query.model);
        let (partitions, matrix) = (
            model.get_group_partitions(group),
            model.get_group_matrix(group),
        );
        let (distances, error) = if query.is_dot {
            matrix.compute_negated_dots(query.routing_vector(), scratch)
        } else {
            matrix.compute_distances(query.routing_vector(), scratch)
        };
        self.compared_group_count += 1;
        self.compared_count += partitions.len();
        let (radius, mut buffer) = (model.typical_squared_radius().sqrt(), Vec::new());
        self.candidates.reserve(partitions.len());
        for (partition, &distance) in partitions.zip(distances) {
            let mut score = distance + query.get_partition_bias(partition);
            if error > MAX_RELATIVE_ERROR * if query.is_dot { radius } else { distance } {
                score = query.compute_partition_score(partition as u32, &mut buffer);
            }
            if self.routed.binary_search(&(partition as u32)).is_err() {
                self.candidates
                    .push(Item::new(score.min(f32::MAX), partition as u32));
            }
        }
    }
}
