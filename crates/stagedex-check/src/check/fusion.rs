//! Reciprocal rank fusion. Each distance and score is an interval, so each rank is one too.

use std::ops::RangeInclusive;

use super::Promise;
use super::results::{Check, Contents, Interval};
use super::text_scores::TextScores;
use super::vector_distances::VectorSearch;
use crate::history::Hit;
use crate::rows::Row;

const RANK_OFFSET: f32 = 60.0;
const SCORE_TOLERANCE: f32 = 1e-5;

/// The sorted bounds of the values by which the rows of a ranking ascend.
struct Ranking {
    lower_bounds: Vec<f32>,
    upper_bounds: Vec<f32>,
}

impl Ranking {
    fn new(values: impl Iterator<Item = Interval>) -> Self {
        let (mut lower_bounds, mut upper_bounds): (Vec<_>, Vec<_>) =
            values.map(Interval::into_inner).unzip();
        lower_bounds.sort_by(f32::total_cmp);
        upper_bounds.sort_by(f32::total_cmp);
        Self {
            lower_bounds,
            upper_bounds,
        }
    }

    /// Returns the ranks, counted from 1, that a row of the ranking with `value` can have.
    fn find_ranks(&self, value: &Interval) -> RangeInclusive<usize> {
        let preceding_count = self
            .upper_bounds
            .partition_point(|bound| bound < value.start());
        preceding_count + 1
            ..=self
                .lower_bounds
                .partition_point(|bound| bound <= value.end())
    }
}

pub(super) fn check_hits(
    hits: &[Hit],
    limit: usize,
    search: &VectorSearch,
    text_scores: &TextScores,
    matches: &[Row],
    contents: &mut Contents,
) -> Check {
    let negate = |score: &Interval| -score.end()..=-score.start();
    let text_ranking = Ranking::new(text_scores.values().map(negate));
    let vector_ranking = Ranking::new(
        matches
            .iter()
            .filter(|row| row.has_vector())
            .map(|&row| search.compute_interval(row, contents)),
    );
    // The number of fused candidates is not documented, so a rank beyond `limit` may count nothing.
    let compute_share = |ranks: RangeInclusive<usize>| {
        let invert = |rank: usize| 1.0 / (RANK_OFFSET + rank as f32);
        let min = if *ranks.end() > limit {
            0.0
        } else {
            invert(*ranks.end())
        };
        (min, invert(*ranks.start()))
    };
    for hit in hits {
        let row = hit.get_row();
        // An approximate search may miss this row, or those before it.
        let vector_ranks =
            row.has_vector()
                .then(|| match search.is_exact || matches.len() <= limit {
                    true => vector_ranking.find_ranks(&search.compute_interval(row, contents)),
                    false => 1..=usize::MAX,
                });
        let (vector_min, vector_max) = vector_ranks.map_or((0.0, 0.0), compute_share);
        let text_ranks = text_scores
            .get(&row)
            .map(|score| text_ranking.find_ranks(&negate(score)));
        let (text_min, text_max) = text_ranks.map_or((0.0, 0.0), compute_share);
        let expected = (vector_min + text_min) * (1.0 - SCORE_TOLERANCE)
            ..=(vector_max + text_max) * (1.0 + SCORE_TOLERANCE);
        if !hit.score.is_some_and(|actual| expected.contains(&actual)) {
            let problem = format!("got {hit:?}, expected a score in {expected:?}");
            return Err((Promise::FusedScores, problem));
        }
    }
    Ok(())
}
