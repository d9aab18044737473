//! The rows that may be among the nearest, given the errors of their distances.

use std::collections::BinaryHeap;

use stagedex_core::RowAddress;

use crate::item::Item;
use crate::legacy::kernels::Candidate;
use crate::search::query_vector::Estimate;
use crate::search::uncertainty::CROWDING_DEVIATION_COUNT;

/// Bounds the memory of the rows beyond twice the limit.
const MAX_EXTRA_ROW_COUNT: usize = 1 << 18;
/// Limits the slack relative to the bound, because it may have been measured among far longer rows.
const MAX_SLACK_RATIO: f32 = 0.3;

/// A row that passed the filter.
#[derive(Clone, Copy, Debug)]
pub struct Neighbor {
    pub candidate: Candidate,
    pub address: RowAddress,
    pub distance: Estimate,
}

pub struct Pool {
    pub limit: usize,
    /// A row is kept if its distance is within this many standard deviations of the bound.
    pub deviation_count: f32,
    /// The standard deviations that the bound adds to the distance of the last hit.
    pub bound_deviation_count: f32,
    /// How much nearer than its estimates any row may be, beyond their deviations.
    pub slack: f32,
    /// The largest `slack` that applies, relative to the bound.
    pub max_slack_ratio: f32,
    /// The most rows that are kept.
    pub max_row_count: usize,
    /// The smallest distance that a row which was dropped because of that may have.
    min_dropped_distance: f32,
    neighbors: Vec<Neighbor>,
    /// `neighbors` is pruned when it reaches this length.
    max_length: usize,
    /// The smallest `limit` sums of a distance and its deviation.
    upper_estimates: BinaryHeap<Item>,
    /// The scan's lower bounds that exceed their row's distance, which is the item's identifier.
    overestimates: BinaryHeap<Item>,
    /// The estimated distance of the last hit, or infinity while there are too few.
    pub bound: f32,
}

/// Returns `bound` widened by [`Pool::slack`].
#[inline]
pub fn add_slack(bound: f32, slack: f32, max_ratio: f32) -> f32 {
    bound + slack.min(max_ratio * bound.abs())
}

impl Pool {
    pub fn new(limit: usize, bound: f32) -> Self {
        Self {
            limit,
            deviation_count: CROWDING_DEVIATION_COUNT,
            bound_deviation_count: 1.0,
            slack: 0.0,
            max_slack_ratio: MAX_SLACK_RATIO,
            max_row_count: 2 * limit + MAX_EXTRA_ROW_COUNT,
            min_dropped_distance: f32::INFINITY,
            neighbors: Vec::new(),
            max_length: 4 * limit,
            upper_estimates: BinaryHeap::new(),
            overestimates: BinaryHeap::new(),
            bound,
        }
    }

    #[inline]
    pub fn admits(&self, neighbor: &Neighbor) -> bool {
        neighbor.distance.add_deviations(-self.deviation_count)
            <= add_slack(self.bound, self.slack, self.max_slack_ratio)
    }

    pub fn push(&mut self, neighbor: Neighbor) {
        if !self.admits(&neighbor) {
            return;
        }
        self.neighbors.push(neighbor);
        let lower_bound = neighbor.candidate.lower_bound;
        if lower_bound > neighbor.distance.value {
            let item = Item::new(lower_bound, neighbor.distance.value.to_bits());
            self.overestimates.push(item);
        }
        let upper_estimate = neighbor
            .distance
            .add_deviations(self.bound_deviation_count)
            .min(f32::MAX);
        self.upper_estimates.push(Item::new(upper_estimate, 0));
        if self.upper_estimates.len() > self.limit {
            self.upper_estimates.pop();
        }
        if self.upper_estimates.len() == self.limit
            && let Some(last) = self.upper_estimates.peek()
        {
            self.bound = self.bound.min(last.priority());
        }
        if self.neighbors.len() >= self.max_length {
            self.prune_neighbors();
        }
    }

    /// Returns the largest lower bound that a scan must accept. It includes those of the hits, so
    /// that all copies of a hit's vector are found, and their keys decide among them.
    pub fn get_scan_bound(&mut self) -> f32 {
        while let Some(item) = self.overestimates.peek() {
            if f32::from_bits(item.id()) <= self.bound {
                return item.priority().max(add_slack(
                    self.bound,
                    self.slack,
                    self.max_slack_ratio,
                ));
            }
            self.overestimates.pop();
        }
        add_slack(self.bound, self.slack, self.max_slack_ratio)
    }

    /// Returns the nearest `limit` rows, in no particular order.
    pub fn select_hits(&mut self) -> &[Neighbor] {
        self.select_nearest(self.limit);
        &self.neighbors[..self.limit.min(self.neighbors.len())]
    }

    /// Returns the nearest `count` hits, and the bound that a pool with that limit has. It is infinite
    /// as long as this pool's is.
    pub fn select_first_hits(&mut self, count: usize) -> (&[Neighbor], f32) {
        let has_more_hits = self.select_nearest(count).is_some() && count < self.limit;
        let hits = &self.neighbors[..count.min(self.neighbors.len())];
        if !has_more_hits || self.bound == f32::INFINITY {
            return (hits, self.bound);
        }
        let upper_estimates = hits
            .iter()
            .map(|hit| hit.distance.add_deviations(self.bound_deviation_count));
        (
            hits,
            upper_estimates.fold(f32::MIN, f32::max).min(self.bound),
        )
    }

    /// Removes the rows but keeps the bounds, for a scan that finds the rows again.
    pub fn clear(&mut self) {
        self.neighbors.clear();
        self.upper_estimates.clear();
    }

    pub fn take_neighbors(&mut self) -> Vec<Neighbor> {
        self.prune_neighbors();
        std::mem::take(&mut self.neighbors)
    }

    /// Returns whether a row that may be a hit was dropped, because there were too many.
    pub fn has_overflowed(&self) -> bool {
        self.min_dropped_distance < self.bound
    }

    /// Moves the nearest `count` rows to the front, and returns the distance of the next.
    fn select_nearest(&mut self, count: usize) -> Option<f32> {
        let compare = |a: &Neighbor, b: &Neighbor| a.distance.value.total_cmp(&b.distance.value);
        let neighbors = &mut self.neighbors;
        (count < neighbors.len()).then(|| {
            neighbors
                .select_nth_unstable_by(count, compare)
                .1
                .distance
                .value
        })
    }

    fn prune_neighbors(&mut self) {
        let mut neighbors = std::mem::take(&mut self.neighbors);
        neighbors.retain(|neighbor| self.admits(neighbor));
        self.neighbors = neighbors;
        if self.select_nearest(self.max_row_count).is_some() {
            for dropped in self.neighbors.drain(self.max_row_count..) {
                let distance = dropped.distance.add_deviations(-self.deviation_count);
                self.min_dropped_distance = self.min_dropped_distance.min(distance);
            }
        }
        self.max_length = self.max_length.max(2 * self.neighbors.len());
    }
}
