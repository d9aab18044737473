//! Tells from a survey which of a query's neighbors a search would find.

use std::f32::consts::SQRT_2;

use super::survey::RouteSample;
use crate::search::prepared_query::PartitionScores;

#[derive(Clone, Copy)]
pub struct IndexSize {
    pub partition_count: f32,
    pub leaf_count: f32,
    /// The share of the leaves of its partitions that a search scans.
    pub leaf_share: f32,
}

/// The scores of the partition and the leaf of each copy of a row.
pub type RowScores = Vec<(PartitionScores, f32)>;

pub struct SimulatedSearch<'a> {
    pub route: &'a [RouteSample],
    /// The score, the index of the [`RouteSample`] and the weight of sampled leaves, in order of score.
    pub leaves: Vec<(f32, u32, f32)>,
    pub hits: Vec<RowScores>,
    pub planted: Vec<RowScores>,
    pub size: IndexSize,
    /// The factor by which this query's minimum exceeds the calibrated one.
    pub widening: f32,
}

impl SimulatedSearch<'_> {
    /// Returns how many hits and planted neighbors a scan of `fraction` of the leaves misses.
    pub fn count_missed_rows(&self, fraction: f32) -> [usize; 2] {
        if fraction >= 1.0 {
            return [0; 2];
        }
        let probe_count = (fraction / self.size.leaf_share * self.size.partition_count).ceil();
        let leaf_count = fraction * self.size.leaf_count;
        let sample_count = self
            .route
            .partition_point(|it| it.end_rank as f32 <= probe_count)
            .max(1);
        let max_scores = self.route[sample_count - 1].max_scores;
        let mut total_weight = 0.0;
        let last_leaf = self
            .leaves
            .iter()
            .filter(|it| (it.1 as usize) < sample_count)
            .find(|it| {
                total_weight += it.2;
                total_weight > leaf_count
            });
        let max_leaf_score = last_leaf.map_or(f32::INFINITY, |it| it.0);
        let is_missed = |row: &&RowScores| {
            !row.iter().any(|it| {
                (it.0[0] <= max_scores[0] || it.0[1] <= max_scores[1]) && it.1 < max_leaf_score
            })
        };
        [&self.hits, &self.planted].map(|rows| rows.iter().filter(is_missed).count())
    }

    /// Returns the hits that a search with `min_fraction` misses. Like the probing rule, it goes on while
    /// its last doubling has found any.
    pub fn count_missed_hits(&self, min_fraction: f32) -> usize {
        let mut fraction = self.widening * min_fraction;
        loop {
            let [earlier, missed] =
                [fraction / 2.0, fraction].map(|it| self.count_missed_rows(it)[0]);
            if missed == 0 || earlier <= missed {
                return missed;
            }
            fraction *= SQRT_2;
        }
    }
}
