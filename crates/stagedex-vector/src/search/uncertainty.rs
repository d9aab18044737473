//! Decides whether estimated distances determine the hits, in one shard and in the merge of all.

use serde::{Deserialize, Serialize};
use stagedex_core::Metric;
use stagedex_index::Hit;

use super::scanned_hits::ScannedHit;
use crate::calibration::CALIBRATED_LIMIT;

/// Rows within this many standard deviations of the last hit count as crowding it. They are more than
/// can change places with it, so that their number varies little by chance.
pub const CROWDING_DEVIATION_COUNT: f32 = 12.0;

/// The standard deviation of a value, relative to its magnitude, up to which it counts as precise.
pub const MAX_RELATIVE_DEVIATION: f64 = 0.01;
/// `1 - dot` may round estimates with a smaller deviation to one distance, which then looks like a tie.
pub const MIN_DOT_DEVIATION: f64 = 1e-12;
/// The codes may be expected to misrank this many rows, as they do if five rows tie,
const MAX_MISRANKED_COUNT: f64 = 1.25;
/// or this many if at least `MIN_DENSE_ROW_COUNT` rows crowd the last hit, so that it is not chance,
const MAX_DENSE_MISRANKED_COUNT: f64 = 0.6;
const MIN_DENSE_ROW_COUNT: usize = 12;
/// and also this share of the hits beyond the calibrated limit.
const MAX_MISRANKED_SHARE: f64 = 0.025;
/// Two values are apart if they differ by this many times the sum of their deviations.
const APART_DEVIATION_COUNT: f64 = 4.0;
/// The share of the queries that are repeated because chance gave a shard too many of the hits.
const MAX_REPEAT_PROBABILITY: f64 = 0.005;

/// A row's value, and the standard deviation of its error, which is zero if the value is exact.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ValueEstimate {
    pub value: f64,
    pub deviation: f64,
}

impl ValueEstimate {
    fn from_exact_hit(hit: &Hit) -> Self {
        Self {
            value: hit.value,
            deviation: 0.0,
        }
    }

    /// Returns whether the row has the query's code, as a copy and a near-duplicate both do.
    pub fn may_be_copy(self) -> bool {
        self.value == 0.0 && self.deviation > 0.0
    }

    pub fn is_imprecise(self, magnitude: f64) -> bool {
        self.deviation > MAX_RELATIVE_DEVIATION * magnitude
    }

    /// Returns whether a response may show the value.
    pub fn is_precise(self, metric: Metric) -> bool {
        if metric != Metric::Dot {
            return !self.is_imprecise(self.value);
        }
        // Either the product or `1 - dot` can be arbitrarily near zero.
        let magnitude = self.value.abs().max((1.0 + self.value).abs());
        !self.is_imprecise(magnitude) && self.deviation >= MIN_DOT_DEVIATION
    }

    fn overlaps(self, other: Self) -> bool {
        (self.value - other.value).abs()
            < APART_DEVIATION_COUNT * (self.deviation + other.deviation)
    }
}

/// Returns whether the original vectors must rank the ascending `rows`.
pub fn is_order_uncertain(rows: &[ValueEstimate], limit: usize) -> bool {
    let copy = rows.iter().take(limit).find(|row| row.may_be_copy());
    let has_near_duplicate =
        copy.is_some_and(|copy| rows.iter().filter(|row| copy.overlaps(**row)).count() > 1);
    has_near_duplicate || has_too_many_misranked_rows(rows, limit)
}

/// Estimates how many of the first `limit` of the ascending `rows` are not hits. Also returns the
/// number of rows that are close to the cutoff.
pub fn estimate_misranked_count(rows: &[ValueEstimate], limit: usize) -> (f64, usize) {
    let Some([last, next, ..]) = rows.get(limit - 1..) else {
        return (0.0, 0);
    };
    let cutoff = last.value.midpoint(next.value);
    let (mut misranked_count, mut close_count) = (0.0, 0);
    for row in rows.iter().filter(|row| row.deviation > 0.0) {
        let deviation_count = (row.value - cutoff).abs() / row.deviation;
        if deviation_count < f64::from(CROWDING_DEVIATION_COUNT) {
            // A logistic function approximates the probability that the row is on the other side.
            // Two such rows make one wrong hit.
            misranked_count += 0.5 / (1.0 + (1.7 * deviation_count).exp());
            close_count += 1;
        }
    }
    (misranked_count, close_count)
}

fn has_too_many_misranked_rows(rows: &[ValueEstimate], limit: usize) -> bool {
    let (misranked_count, close_count) = estimate_misranked_count(rows, limit);
    let max_count = if close_count >= MIN_DENSE_ROW_COUNT {
        MAX_DENSE_MISRANKED_COUNT
    } else {
        MAX_MISRANKED_COUNT
    };
    misranked_count
        > max_count + MAX_MISRANKED_SHARE * limit.saturating_sub(CALIBRATED_LIMIT) as f64
}

/// Returns the value up to which a row may be among the first `limit` of the ascending `rows`.
pub fn compute_hit_bound(rows: &[ValueEstimate], limit: usize) -> f64 {
    let upper_values = rows
        .iter()
        .take(limit)
        .map(|row| row.value + APART_DEVIATION_COUNT * row.deviation);
    upper_values.fold(f64::MIN, f64::max)
}

/// Returns how many hits a shard with `hit_share` of the rows searches for. Chance rarely gives it that
/// many of the table's `limit`.
pub fn count_shard_hits(limit: usize, hit_share: f32) -> usize {
    let share = f64::from(hit_share);
    if share <= 0.0 || share >= 1.0 {
        return limit;
    }
    let (mut log_probability, mut tail_probability) = (limit as f64 * (-share).ln_1p(), 1.0);
    for count in 1..limit {
        tail_probability -= log_probability.exp();
        if tail_probability <= MAX_REPEAT_PROBABILITY * share {
            return count;
        }
        log_probability += ((limit + 1 - count) as f64 / count as f64 * share / (1.0 - share)).ln();
    }
    limit
}

/// What the merge needs to check the result of one shard.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ShardEstimates {
    /// The hits from the index, and the rows that closely follow them.
    pub(super) indexed_rows: Vec<ValueEstimate>,
    scanned_rows: Vec<ValueEstimate>,
    /// The scanned rows that may be hits, or copies of hits.
    pub scanned_hits: Vec<ScannedHit>,
    /// The smallest estimates of the rows that got exact values, in ascending order.
    pub(super) replaced_values: Vec<f64>,
    /// The share of the table's hits for which the shard searched.
    pub(super) hit_share: f32,
}

impl ShardEstimates {
    pub(super) fn new(indexed_rows: Vec<ValueEstimate>, hit_share: f32) -> Self {
        Self {
            indexed_rows,
            hit_share,
            ..Self::default()
        }
    }

    /// Takes the ascending `hits` of a shard that scanned its indexed rows too.
    pub fn from_full_scan(hits: &[Hit]) -> Self {
        Self::new(
            hits.iter().map(ValueEstimate::from_exact_hit).collect(),
            1.0,
        )
    }

    /// Adds the exact hits among the rows that no segment covers.
    pub fn add_scanned_hits(&mut self, hits: &[Hit]) {
        self.scanned_rows
            .extend(hits.iter().map(ValueEstimate::from_exact_hit));
    }

    /// Returns the value up to which a scanned row, or its indexed copy, may be among the table's first
    /// `limit` rows. A shard with more hits than it searched for is searched again.
    pub fn compute_scan_bound(&self, limit: usize) -> f64 {
        let hit_count = count_shard_hits(limit.max(CALIBRATED_LIMIT), self.hit_share);
        match self.indexed_rows.len() < hit_count {
            true => f64::INFINITY,
            false => compute_hit_bound(&self.indexed_rows, hit_count),
        }
    }

    pub(super) fn has_exact_indexed_rows(&self) -> bool {
        self.indexed_rows.iter().any(|row| row.deviation == 0.0)
    }

    /// Returns whether all the hits that the shard searched for are within `bound`, so that it may have more.
    fn is_concentrated(&self, bound: f64, limit: usize) -> bool {
        let hit_count = self
            .indexed_rows
            .iter()
            .filter(|row| row.value < bound)
            .count();
        self.hit_share < 1.0
            && hit_count > 0
            && hit_count >= count_shard_hits(limit, self.hit_share)
    }
}

/// How the shards search again. The default is that of the first search.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RepeatOptions {
    /// The shards that search as if they had all hits.
    pub concentrated_shards: Vec<u32>,
    /// See [`super::SearchScope::exact_ranking_bound`].
    pub exact_ranking_bound: Option<f64>,
}

impl RepeatOptions {
    /// Returns the shards that search again, if the results of the others stay valid.
    pub fn get_repeated_shards(&self) -> Option<&[u32]> {
        (self.exact_ranking_bound.is_none() && !self.concentrated_shards.is_empty())
            .then_some(&self.concentrated_shards)
    }

    /// Takes the result of each shard under these options, after its index. Returns `None` if they
    /// decide the hits, which is so after at most two repeats.
    pub fn find_next(&self, shards: &[(u32, ShardEstimates)], limit: usize) -> Option<Self> {
        if self.exact_ranking_bound.is_some() {
            return None;
        }
        let limit = limit.max(CALIBRATED_LIMIT);
        let shard_rows = shards
            .iter()
            .flat_map(|(_, it)| [&it.indexed_rows, &it.scanned_rows]);
        let mut rows: Vec<_> = shard_rows.flatten().copied().collect();
        rows.sort_by(|a, b| {
            a.value
                .total_cmp(&b.value)
                .then(a.deviation.total_cmp(&b.deviation))
        });
        let mut next = self.clone();
        if self.concentrated_shards.is_empty() {
            let omitted_value = rows.get(limit).map_or(f64::INFINITY, |row| row.value);
            let concentrated = shards
                .iter()
                .filter(|(_, it)| it.is_concentrated(omitted_value, limit));
            next.concentrated_shards
                .extend(concentrated.map(|&(index, _)| index));
            if !next.concentrated_shards.is_empty() {
                return Some(next);
            }
        }
        let bound = compute_hit_bound(&rows, limit);
        next.exact_ranking_bound = Some(bound);
        (is_order_uncertain(&rows, limit) || has_mixed_values(shards, bound)).then_some(next)
    }
}

/// Returns whether an estimate within `bound` may be that of a copy of a row with an exact value in another
/// shard. Their keys must order the two. Copies have equal estimates, whose error can be many deviations for
/// sparse vectors. A row that never had an estimate is compared by its exact value.
fn has_mixed_values(shards: &[(u32, ShardEstimates)], bound: f64) -> bool {
    let is_near = |row: &&ValueEstimate| row.value - APART_DEVIATION_COUNT * row.deviation <= bound;
    let split_rows = |(_, shard): &(u32, ShardEstimates)| -> (Vec<ValueEstimate>, Vec<_>) {
        let rows = shard.indexed_rows.iter().filter(is_near);
        rows.partition(|row| row.deviation == 0.0)
    };
    let (exact_rows, estimated_rows): (Vec<_>, Vec<_>) = shards.iter().map(split_rows).unzip();
    (0..shards.len()).any(|index| {
        let (exact_rows, replaced_values) = (&exact_rows[index], &shards[index].1.replaced_values);
        let may_have_exact_copy = |row: &ValueEstimate| {
            let next = exact_rows.partition_point(|it| it.value < row.value);
            let mut neighbors = exact_rows[next.saturating_sub(1)..].iter().take(2);
            let replaced = replaced_values.binary_search_by(|it| it.total_cmp(&row.value));
            replaced.is_ok() || neighbors.any(|it| it.overlaps(*row))
        };
        let others = estimated_rows.iter().enumerate();
        let mut others = others.filter(|it| it.0 != index).flat_map(|it| it.1);
        !exact_rows.is_empty() && others.any(may_have_exact_copy)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shard_searches_for_a_rare_number_of_hits() {
        for (limit, shard_count, expected) in [
            (10, 1, 10),
            (10, 2, 10),
            (10, 8, 6),
            (10, 64, 4),
            (100, 64, 9),
        ] {
            assert_eq!(count_shard_hits(limit, 1.0 / shard_count as f32), expected);
        }
        assert!((5100..5200).contains(&count_shard_hits(10_000, 0.5)));
    }

    #[test]
    fn exact_value_overlaps_the_estimate_of_another_shard_behind_one_of_its_own() {
        let create_shard = |rows: &[(f64, f64)]| {
            let rows = rows.iter();
            let rows = rows.map(|&(value, deviation)| ValueEstimate { value, deviation });
            ShardEstimates::new(rows.collect(), 1.0)
        };
        for (value, expected) in [(1.002, true), (1.005, false)] {
            let shards = [
                (0, create_shard(&[(1.0, 0.0), (1.001, 0.001)])),
                (1, create_shard(&[(value, 0.001)])),
            ];
            let next = RepeatOptions::default().find_next(&shards, 10);
            assert_eq!(next.is_some(), expected, "value = {value}");
        }
    }

    #[test]
    fn shard_is_repeated_if_the_others_cannot_fill_the_limit() {
        for (row_count, expected) in [(3, None), (4, Some(vec![7]))] {
            let rows = (0..row_count).map(|it| ValueEstimate {
                value: f64::from(it),
                deviation: 0.0,
            });
            let shards = [
                (0, ShardEstimates::default()),
                (7, ShardEstimates::new(rows.collect(), 1.0 / 64.0)),
            ];
            assert_eq!(
                RepeatOptions::default()
                    .find_next(&shards, 10)
                    .map(|it| it.concentrated_shards),
                expected
            );
        }
    }
}
