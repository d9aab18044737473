//! The order in which a Euclidean search probes a model's partitions.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use super::centroid_queue::CentroidQueue;
use super::prepared_query::PreparedQuery;
use crate::item::Item;

pub const TAIL_CODE_COUNT: u32 = 16;
const MAX_TAIL_CODE: f32 = (TAIL_CODE_COUNT - 1) as f32;
/// An offset keeps 8 bits of its mantissa.
const DROPPED_BIT_COUNT: u32 = 15;
/// Projected distances order the centroids only roughly. The next partition is the nearest of this
/// many that are next by projection, and one more for each `LOOKAHEAD_DIVISOR` earlier partitions.
const MIN_LOOKAHEAD_COUNT: usize = 16;
const LOOKAHEAD_DIVISOR: usize = 8;
/// The number of centroids whose loads are in flight.
const BATCH_LENGTH: usize = 4;

/// A partition, and the rounded squared distance of its centroid from the query. Without a projection,
/// that is only an estimate.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct RankedPartition {
    pub partition: u32,
    pub distance: f32,

    /// Is proportional to the root of the share of `distance` that the projection drops.
    pub tail_code: u32,
}

impl RankedPartition {
    #[inline]
    pub fn new(partition: u32, first_distance: f32, offset_code: i32, tail_code: u32) -> Self {
        let offset = f32::from_bits(offset_code.unsigned_abs() << DROPPED_BIT_COUNT);
        Self {
            partition,
            distance: (first_distance + offset.copysign(offset_code as f32)).min(f32::MAX),
            tail_code,
        }
    }

    /// Returns the part of `distance` that is in the scan space.
    #[inline]
    pub fn compute_scan_distance(self) -> f32 {
        self.distance * (1.0 - (self.tail_code as f32 / MAX_TAIL_CODE).powi(2))
    }
}

pub struct PartitionOrder<'a> {
    query: &'a PreparedQuery<'a>,
    queue: CentroidQueue<'a>,
    /// Partitions with exact distances. An identifier is the partition and its tail code.
    lookahead: BinaryHeap<Reverse<Item>>,
    measured_count: usize,
    first_distance: Option<f32>,
}

impl<'a> PartitionOrder<'a> {
    pub fn new(query: &'a PreparedQuery<'a>, group_factor: f32) -> Self {
        Self {
            query,
            queue: CentroidQueue::new(query, group_factor),
            lookahead: BinaryHeap::new(),
            measured_count: 0,
            first_distance: None,
        }
    }

    /// Returns the size of the centroids that were compared with the query.
    pub fn count_compared_bytes(&self) -> usize {
        let model = self.query.model;
        self.queue.compared_count * model.shape.scan_dimension
            + self.measured_count * model.centroid_bytes
    }

    /// Adds the next partitions of the queue to `lookahead`. Returns whether there were any.
    fn measure_batch(&mut self) -> bool {
        let batch = [(); BATCH_LENGTH].map(|()| {
            let (partition, _) = self.queue.pop_nearest()?;
            self.query.model.prefetch_centroid(partition as usize);
            Some(partition)
        });
        for partition in batch.into_iter().flatten() {
            let distance = self
                .query
                .compute_centroid_distance(partition)
                .min(f32::MAX);
            let tail_share = 1.0 - self.query.compute_scan_distance(partition) / distance;
            let tail_code = (MAX_TAIL_CODE * tail_share.max(0.0).sqrt() + 0.5) as u32;
            let id = partition * TAIL_CODE_COUNT + tail_code;
            self.lookahead.push(Reverse(Item::new(distance, id)));
            self.measured_count += 1;
        }
        batch[0].is_some()
    }

    /// Returns the next partition as an item of `lookahead`.
    fn pop_item(&mut self) -> Option<Item> {
        if !self.query.model.shape.is_projected {
            let (partition, distance) = self.queue.pop_nearest()?;
            return Some(Item::new(distance, partition * TAIL_CODE_COUNT));
        }
        while self.lookahead.len() < MIN_LOOKAHEAD_COUNT + self.measured_count / LOOKAHEAD_DIVISOR
            && self.measure_batch()
        {}
        self.lookahead.pop().map(|item| item.0)
    }
}

impl Iterator for PartitionOrder<'_> {
    type Item = RankedPartition;

    fn next(&mut self) -> Option<RankedPartition> {
        let item = self.pop_item()?;
        let first_distance = *self.first_distance.get_or_insert(item.priority());
        let offset = item.priority() - first_distance;
        let magnitude_code = (offset.abs().to_bits() >> DROPPED_BIT_COUNT) as i32;
        Some(RankedPartition::new(
            item.id() / TAIL_CODE_COUNT,
            first_distance,
            magnitude_code * offset.signum() as i32,
            item.id() % TAIL_CODE_COUNT,
        ))
    }
}
