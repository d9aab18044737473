//! The best row of each of the nearest partitions, and when it was found.
//!
//! The nearest rows of a query can all be chunks of one document. They are then found together, and say
//! nothing about the documents that are still missing. The best rows of several partitions do.

use super::pool::{Candidate, ScanOrigin};
use super::prepared_query::PreparedQuery;

/// The number of independent finds that the stopping rule needs.
pub const NEAR_PARTITION_COUNT: usize = 16;
/// Hits whose squared distance is this many times smaller than that of other partitions' rows stand out,
/// and those rows are no evidence about them.
const MAX_DISTANCE_RATIO: f32 = 1.5;
/// A row counts as at least as far as its scan code's lower bound plus this share of the margin, so that
/// few further rows are rescored.
pub const MARGIN_SHARE: f32 = 0.5;

struct BestRow {
    partition: u32,
    /// The segment and the row number.
    row: (u32, u32),
    distance: f32,
    round: u32,
}

pub struct NearPartitions {
    /// Nearest first.
    rows: Vec<BestRow>,
    /// The union of [`get_partition_bit`] over `rows`, which saves most searches of them.
    partition_bits: u128,
    /// Zero or, under dot, the distance of a typical row that has the query's direction.
    zero_distance: f32,
    /// Only nearer rows are added. It never grows.
    pub limit: f32,
}

#[inline]
fn get_partition_bit(partition: u32) -> u128 {
    1 << (partition % u128::BITS)
}

impl NearPartitions {
    /// Returns a set that admits no row.
    pub fn create_disabled() -> Self {
        Self {
            rows: Vec::new(),
            partition_bits: 0,
            zero_distance: 0.0,
            limit: f32::NEG_INFINITY,
        }
    }

    pub fn new(query: &PreparedQuery<'_>, first_partition: u32) -> Self {
        let (model, partition) = (query.model, first_partition as usize);
        let mut zero_distance = 0.0;
        if query.is_dot {
            let radius = model.header.squared_radii[partition].sqrt();
            let norm = model.get_centroid_norms(partition).uncentered.hypot(radius);
            zero_distance = -norm - query.origin_product;
        }
        Self {
            rows: Vec::new(),
            partition_bits: 0,
            zero_distance,
            limit: f32::INFINITY,
        }
    }

    #[inline]
    fn get_min_distance(candidate: &Candidate) -> f32 {
        candidate.lower_bound + MARGIN_SHARE * candidate.margin
    }

    /// Returns the distance below which a row that is scanned at `origin` may be added.
    #[inline]
    pub fn get_limit(&self, origin: ScanOrigin) -> f32 {
        let centroid = origin.get_centroid();
        if self.partition_bits & get_partition_bit(centroid) == 0 {
            return self.limit;
        }
        let best = self.rows.iter().find(|it| it.partition == centroid);
        best.map_or(self.limit, |it| it.distance.min(self.limit))
    }

    #[inline]
    pub fn may_admit(&self, candidate: &Candidate) -> bool {
        let distance = Self::get_min_distance(candidate);
        distance < self.limit && distance < self.get_limit(candidate.origin)
    }

    #[inline]
    pub fn admits(&self, candidate: &Candidate, partition: u32, distance: f32) -> bool {
        let distance = distance.max(Self::get_min_distance(candidate));
        let row = (candidate.segment, candidate.row);
        let is_as_near =
            |it: &BestRow| it.partition == partition && (it.distance <= distance || it.row == row);
        distance < self.limit && self.may_admit(candidate) && !self.rows.iter().any(is_as_near)
    }

    pub fn push(&mut self, candidate: &Candidate, partition: u32, distance: f32, round: u32) {
        if !self.admits(candidate, partition, distance) {
            return;
        }
        let best = BestRow {
            partition,
            row: (candidate.segment, candidate.row),
            distance: distance.max(Self::get_min_distance(candidate)),
            round,
        };
        self.rows.retain(|it| it.partition != partition);
        let index = self.rows.partition_point(|it| it.distance <= best.distance);
        self.rows.insert(index, best);
        if let Some(last) = self.rows.get(NEAR_PARTITION_COUNT - 1) {
            self.limit = self.limit.min(last.distance);
            self.rows.truncate(NEAR_PARTITION_COUNT);
        }
        let bits = self.rows.iter().map(|it| get_partition_bit(it.partition));
        self.partition_bits = bits.fold(0, |union, bit| union | bit);
    }

    /// `bound` is the distance that no hit exceeds.
    pub fn apply_bound(&mut self, bound: f32) {
        let gap = (MAX_DISTANCE_RATIO - 1.0) * (bound - self.zero_distance).max(0.0);
        self.limit = self.limit.min(bound + gap);
    }

    /// Returns the share of the rows that were found in `first_round` or later. The rows are few, so any
    /// such find counts as one more.
    pub fn measure_share(&self, first_round: u32) -> f32 {
        let rows = self.rows.iter().filter(|it| it.distance <= self.limit);
        match rows.clone().filter(|it| it.round >= first_round).count() {
            0 => 0.0,
            recent_count => (recent_count + 1) as f32 / rows.count() as f32,
        }
    }
}
