//! The order in which a search probes a model's partitions.
//!
//! It is computed in stages of growing length. Each takes the best of the remaining centroids in the
//! query's nearest groups, by turns of their two scores. It depends only on the model and the
//! query, so one node can compute the first stages for all shards.

use super::prepared_query::{PartitionScores, PreparedQuery};
use super::smallest_items::list_smallest_items;
use crate::item::Item;
use crate::kernels::DistanceScratch;
use crate::simd::LANE_COUNT;

const STAGE_GROWTH: usize = 3;
/// These first partitions are those with the best first score, because a copy of the query is in one of them.
const FIRST_SCORE_COUNT: usize = 4;
/// The order then has this many partitions by the first score for each one by the second.
const FIRST_SCORE_RATIO: usize = 3;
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
    /// For each of `partitions` that this node computed, the scores up to which the order is complete.
    max_scores: Vec<PartitionScores>,
    /// By partition, whether it is in `partitions`.
    is_ordered: Vec<bool>,
    /// Nearest first.
    groups: Vec<Item>,
    compared_group_count: usize,
    /// The compared partitions.
    candidates: Vec<u32>,
    /// Each score of `candidates`. It is infinite once the partition is in `partitions`.
    scores: [Vec<f32>; 2],
}

impl<'a> PartitionOrder<'a> {
    /// `routed` are whole stages.
    pub fn new(query: &'a PreparedQuery<'a>, first_length: usize, routed: Vec<u32>) -> Self {
        Self {
            query,
            first_length,
            partitions: routed,
            max_scores: Vec::new(),
            is_ordered: Vec::new(),
            groups: Vec::new(),
            compared_group_count: 0,
            candidates: Vec::new(),
            scores: Default::default(),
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

    /// Returns the scores up to which the first `count` partitions are complete. No stage may be routed.
    pub fn get_max_scores(&self, count: usize) -> PartitionScores {
        self.max_scores[count - 1]
    }

    pub fn into_partitions(self) -> Vec<u32> {
        self.partitions
    }

    /// Returns the size of the centroids that were compared with the query.
    pub fn count_compared_bytes(&self) -> usize {
        (self.candidates.len() + self.groups.len() * size_of::<f32>())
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
            self.is_ordered.resize(model.partition_count(), false);
            for &partition in &self.partitions {
                if let Some(is_ordered) = self.is_ordered.get_mut(partition as usize) {
                    *is_ordered = true;
                }
            }
        }
        // A group's centroid does not bound the inner products of its partitions.
        let share = if self.query.is_dot {
            1.0
        } else {
            GROUP_SHARE_FACTOR * (length as f32 / model.partition_count() as f32).sqrt()
        };
        let group_count = MIN_GROUP_COUNT + (share * self.groups.len() as f32) as usize;
        let (mut scratch, mut distances) = (DistanceScratch::default(), Vec::new());
        let first_index = self.candidates.len();
        // The groups near a query are often larger than the others.
        let capacity = model
            .partition_count()
            .min(2 * group_count * model.partition_count() / self.groups.len())
            .saturating_sub(first_index);
        self.candidates.reserve(capacity);
        distances.reserve(capacity);
        while let Some(group) = self.groups.get(self.compared_group_count)
            && (self.compared_group_count < group_count
                || self.candidates.len() < COMPARED_RATIO * length)
        {
            self.compare_group(group.id() as usize, &mut scratch, &mut distances);
        }
        let count = length - self.partitions.len();
        self.append_scores(first_index, &distances);
        let best = [
            self.sort_best_candidates(0, count),
            self.sort_best_candidates(1, count.div_ceil(FIRST_SCORE_RATIO)),
        ];
        let mut max_scores = self.max_scores.last().copied().unwrap_or([f32::MIN; 2]);
        let mut taken_counts = [0; 2];
        while self.partitions.len() < length {
            let kind = usize::from(
                self.partitions.len() >= FIRST_SCORE_COUNT
                    && FIRST_SCORE_RATIO * taken_counts[1] < taken_counts[0],
            );
            let item = best[kind][taken_counts[kind]];
            taken_counts[kind] += 1;
            max_scores[kind] = max_scores[kind].max(item.priority());
            if !std::mem::replace(&mut self.is_ordered[item.id() as usize], true) {
                self.partitions.push(item.id());
                self.max_scores.push(max_scores);
            }
        }
    }

    /// Adds the partitions of `group` to the candidates, and their distances to `distances`.
    fn compare_group(
        &mut self,
        group: usize,
        scratch: &mut DistanceScratch,
        distances: &mut Vec<f32>,
    ) {
        let (query, model) = (self.query, self.query.model);
        let (partitions, matrix) = (
            model.get_group_partitions(group),
            model.get_group_matrix(group),
        );
        let (estimates, error) = if query.is_dot {
            matrix.compute_negated_dots(query.routing_vector(), scratch)
        } else {
            matrix.compute_distances(query.routing_vector(), scratch)
        };
        self.compared_group_count += 1;
        self.candidates
            .extend(partitions.start as u32..partitions.end as u32);
        let (radius, start) = (model.typical_squared_radius().sqrt(), distances.len());
        distances.extend_from_slice(&estimates[..partitions.len()]);
        let is_imprecise =
            |distance| error > MAX_RELATIVE_ERROR * if query.is_dot { radius } else { distance };
        // Unlike `any`, this compiles to vector instructions.
        if distances[start..]
            .iter()
            .fold(false, |result, &it| result | is_imprecise(it))
        {
            let mut buffer = Vec::new();
            for (partition, distance) in partitions.zip(&mut distances[start..]) {
                if is_imprecise(*distance) {
                    *distance = query.compute_routing_distance(partition, &mut buffer);
                }
            }
        }
    }

    /// Scores the candidates from `first_index` on, which have `distances`, and removes the ordered ones.
    fn append_scores(&mut self, first_index: usize, distances: &[f32]) {
        let (query, radii) = (self.query, &self.query.model.header.squared_radii);
        let radii = Vec::from_iter(
            self.candidates[first_index..]
                .iter()
                .map(|&it| radii[it as usize]),
        );
        for (kind, scores) in self.scores.iter_mut().enumerate() {
            scores.truncate(first_index);
            scores.reserve(distances.len() + LANE_COUNT);
            let operands = distances.iter().zip(&radii);
            match kind {
                0 => scores
                    .extend(operands.map(|(&it, &radius)| query.score_centroid(it, radius)[0])),
                _ => scores
                    .extend(operands.map(|(&it, &radius)| query.score_centroid(it, radius)[1])),
            }
            if !self.partitions.is_empty() {
                for (score, &partition) in scores.iter_mut().zip(&self.candidates) {
                    if self.is_ordered[partition as usize] {
                        *score = f32::INFINITY;
                    }
                }
            }
            scores.resize(scores.len().next_multiple_of(LANE_COUNT), f32::INFINITY);
        }
    }

    /// Returns at least the best `count` partitions by the score of `kind`, in that order.
    fn sort_best_candidates(&mut self, kind: usize, count: usize) -> Vec<Item> {
        let items = list_smallest_items(&mut self.scores[kind], count);
        let mut items = Vec::from_iter(
            items.map(|it| Item::new(it.priority(), self.candidates[it.id() as usize])),
        );
        items.sort_unstable();
        items
    }
}
