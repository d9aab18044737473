//! The rescored rows that may be hits, and the bound that they give.
//!
//! Only selected rows enter the pool, in an order that depends on nothing but the index and the query.
//! Prefilters and the sizes of batches therefore change no result.

use std::num::NonZero;

use roaring::RoaringBitmap;
use stagedex_core::RowAddress;

use super::near_partitions::{NEAR_PARTITION_COUNT, NearPartitions};
use super::query_vector::Estimate;
use super::smallest_values::SmallestValues;

/// A bias of this share of the margin doubles the rows that the scan loses.
const MAX_BIAS_PER_MARGIN: f32 = 0.15;
/// A bound that is too low by this many standard deviations still leaves most of a row's margin.
const BOUND_TOLERANCE: f32 = 0.5;

/// The centroid of the list in which a row was scanned, and whether its leaf may be tight. They share a
/// word, because a search can hold all rows of a dense append as candidates.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct ScanOrigin(u32);

impl ScanOrigin {
    const UNKNOWN: Self = Self(u32::MAX);

    pub fn new(centroid: u32, is_tight: bool) -> Self {
        Self(centroid << 1 | u32::from(is_tight))
    }

    #[inline]
    pub fn get_centroid(self) -> u32 {
        self.0 >> 1
    }

    fn is_tight(self) -> bool {
        self.0 & 1 != 0
    }
}

/// A row whose record is worth reading.
#[derive(Clone, Copy, Debug)]
pub struct Candidate {
    /// From its scan code, or negative infinity if that was not read.
    pub lower_bound: f32,
    /// By how much the estimate from that code exceeds `lower_bound`.
    pub margin: f32,
    /// An index into the segments of one model.
    pub segment: u32,
    pub row: u32,
    /// Equal for the rows of one scanned leaf.
    pub leaf: Option<NonZero<u32>>,
    pub origin: ScanOrigin,
}

impl Candidate {
    pub fn without_bound(segment: u32, row: u32) -> Self {
        Self {
            lower_bound: f32::NEG_INFINITY,
            margin: 0.0,
            segment,
            row,
            leaf: None,
            origin: ScanOrigin::UNKNOWN,
        }
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Neighbor {
    pub candidate: Candidate,
    pub address: RowAddress,
    pub distance: Estimate,
}

/// One of the nearest rows, and when it was found.
#[derive(Clone, Copy)]
struct NearRow {
    distance: f32,
    candidate: Candidate,
    partition: u32,
    round: u32,
}

pub struct Pool {
    /// The number of rows that set the bound.
    pub hit_count: usize,
    /// A row is kept if its estimate is within this many standard deviations of the bound.
    pub deviation_count: f32,
    /// No hit is farther. It is infinite while there are too few rows.
    pub bound: f32,
    /// Estimates do not lower the bound below this.
    min_bound: f32,
    upper_estimates: SmallestValues,
    tolerated_estimates: SmallestValues,
    pub neighbors: Vec<Neighbor>,
    /// For each segment, the rows that entered. A row has several copies.
    known_rows: Vec<RoaringBitmap>,
    near_distances: SmallestValues,
    near_rows: Vec<NearRow>,
    pub near_partitions: NearPartitions,
    /// The number of the current round of probing.
    pub round: u32,
    leaf_count: u32,
}

impl Pool {
    /// The bound stays within `bounds`. The probing rule follows the nearest `near_row_count` rows.
    pub fn new(
        hit_count: usize,
        near_row_count: usize,
        [min_bound, bound]: [f32; 2],
        deviation_count: f32,
        segment_count: usize,
    ) -> Self {
        Self {
            hit_count,
            deviation_count,
            bound,
            min_bound,
            upper_estimates: SmallestValues::new(hit_count),
            tolerated_estimates: SmallestValues::new(hit_count),
            neighbors: Vec::new(),
            known_rows: vec![RoaringBitmap::new(); segment_count],
            near_distances: SmallestValues::new(near_row_count),
            near_rows: Vec::new(),
            near_partitions: NearPartitions::create_disabled(),
            round: 0,
            leaf_count: 0,
        }
    }

    #[inline]
    pub fn get_lower_bound(&self, candidate: &Candidate, distance: Estimate) -> f32 {
        candidate
            .lower_bound
            .max(distance.add_deviations(-self.deviation_count))
    }

    /// Returns the largest lower bound that [`Self::may_admit`] accepts.
    #[inline]
    pub fn get_scan_bound(&self) -> f32 {
        self.bound.max(self.near_partitions.limit)
    }

    /// Returns whether the record of `candidate` is worth reading.
    #[inline]
    pub fn may_admit(&self, candidate: &Candidate) -> bool {
        candidate.lower_bound <= self.bound || self.near_partitions.may_admit(candidate)
    }

    /// Returns whether no copy of a row at `distance` can be admitted any more.
    #[inline]
    pub fn excludes(&self, distance: Estimate) -> bool {
        distance.value >= self.near_distances.limit.max(self.near_partitions.limit)
            && distance.add_deviations(-self.deviation_count) > self.bound
    }

    /// Returns whether [`Self::push`] would have any effect.
    #[inline]
    pub fn admits(&self, candidate: &Candidate, partition: u32, distance: Estimate) -> bool {
        self.admits_neighbor(candidate, distance)
            || self
                .near_partitions
                .admits(candidate, partition, distance.value)
    }

    #[inline]
    fn admits_neighbor(&self, candidate: &Candidate, distance: Estimate) -> bool {
        let is_near =
            distance.value < self.near_distances.limit && candidate.lower_bound <= self.bound;
        (is_near || self.get_lower_bound(candidate, distance) <= self.bound)
            && !self.known_rows[candidate.segment as usize].contains(candidate.row)
    }

    /// `partition` is the one that the record of `neighbor` names.
    pub fn push(&mut self, neighbor: Neighbor, partition: u32) {
        let Neighbor {
            candidate,
            distance,
            ..
        } = neighbor;
        self.near_partitions
            .push(&candidate, partition, distance.value, self.round);
        if !self.admits_neighbor(&candidate, distance) {
            return;
        }
        self.known_rows[candidate.segment as usize].insert(candidate.row);
        if distance.value < self.near_distances.limit {
            self.near_distances.push(distance.value);
            self.near_rows.push(NearRow {
                distance: distance.value,
                candidate,
                partition,
                round: self.round,
            });
        }
        self.neighbors.push(neighbor);
        // With the lower bound, the rows that set the bound are within it themselves.
        self.upper_estimates
            .push(distance.add_deviations(1.0).max(candidate.lower_bound));
        self.bound = self
            .bound
            .min(self.upper_estimates.limit.max(self.min_bound));
        self.near_partitions.apply_bound(self.bound);
        self.tolerated_estimates
            .push(distance.add_deviations(1.0 + BOUND_TOLERANCE));
    }

    /// Returns whether the bound was too low for hits of which the last has `hit_distance`. Among rows
    /// that the records do not resolve, the lowest estimates are mostly error.
    pub fn has_low_bound(&self, hit_distance: f32) -> bool {
        hit_distance > self.bound.max(self.tolerated_estimates.limit)
    }

    /// Returns the first of `count` new numbers for [`Candidate::leaf`].
    pub fn number_leaves(&mut self, count: usize) -> u32 {
        let first = self.leaf_count.wrapping_add(1);
        self.leaf_count = self.leaf_count.wrapping_add(count as u32);
        first
    }

    /// Removes the rows that the bound excludes.
    pub fn prune_neighbors(&mut self) {
        let mut neighbors = std::mem::take(&mut self.neighbors);
        neighbors.retain(|it| self.get_lower_bound(&it.candidate, it.distance) <= self.bound);
        self.neighbors = neighbors;
    }

    /// Returns whether the scan codes put the nearest rows too far on average, beyond chance. The errors
    /// of rows that are far nearer to each other than to their centroid are not independent, so their
    /// lower bounds can all fail together.
    pub fn has_biased_scan(&self) -> bool {
        let rows = self
            .near_rows
            .iter()
            .filter(|it| it.distance <= self.near_distances.limit && it.candidate.margin > 0.0);
        let compute_error = |it: &NearRow| {
            (1.0 + (it.candidate.lower_bound - it.distance) / it.candidate.margin).clamp(-1.0, 1.0)
        };
        let count = rows.clone().count() as f32;
        rows.map(compute_error).sum::<f32>() > MAX_BIAS_PER_MARGIN * count + count.sqrt()
    }

    /// Returns the share of the nearest rows that the last `round_count` rounds found. It counts only rows
    /// that would still pass the scan, because later rounds find no others. Those of one leaf are found
    /// together, and so count as one. If they form few groups, the share of [`NearPartitions`] counts too.
    pub fn measure_recent_share(&mut self, round_count: u32) -> f32 {
        self.near_rows.retain(|it| {
            it.distance <= self.near_distances.limit && it.candidate.lower_bound <= self.bound
        });
        self.near_rows.sort_by_key(|it| it.candidate.leaf);
        let leaves = self
            .near_rows
            .chunk_by(|a, b| a.candidate.leaf.is_some() && a.candidate.leaf == b.candidate.leaf);
        let recent = leaves
            .clone()
            .filter(|rows| rows[0].round + round_count >= self.round);
        let share = recent.count() as f32 / leaves.count().max(1) as f32;
        if !self.has_few_groups() {
            return share;
        }
        let first_round = self.round.saturating_sub(round_count);
        share.max(self.near_partitions.measure_share(first_round))
    }

    /// Returns how many of the nearest rows are within `max_distance`.
    pub fn count_near_rows_within(&self, max_distance: f32) -> usize {
        let rows = self.near_rows.iter();
        rows.filter(|it| it.distance <= max_distance).count()
    }

    /// Returns the segment and the partition of each row that [`Self::measure_recent_share`] last counted.
    pub fn iterate_near_rows(&self) -> impl Iterator<Item = (u32, u32)> {
        self.near_rows
            .iter()
            .map(|it| (it.candidate.segment, it.partition))
    }

    /// Returns whether the nearest rows are too few independent finds, because they form groups or because
    /// precise scan codes pass little more than the hits. A group is a leaf, or the tight leaves of a partition.
    fn has_few_groups(&self) -> bool {
        let mut groups = Vec::with_capacity(NEAR_PARTITION_COUNT);
        for NearRow {
            candidate,
            partition,
            ..
        } in &self.near_rows
        {
            let leaf = candidate.leaf.filter(|_| !candidate.origin.is_tight());
            let group = leaf.ok_or(*partition);
            if !groups.contains(&group) {
                groups.push(group);
            }
            if groups.len() == NEAR_PARTITION_COUNT {
                return false;
            }
        }
        true
    }
}
