//! The expected results, computed from the fixture's copy of the rows.

use std::collections::BTreeSet;

use serde_json::Value;
use stagedex_core::Metric;
use stagedex_search::QueryResponse;

use crate::fixture::{Fixture, Row};

/// Keys with their distance or score.
pub type Ranking = Vec<(i64, f64)>;

pub fn decode_ranking(response: &QueryResponse) -> Ranking {
    let decode = |row: Value| {
        let value = row["_distance"].as_f64().or(row["_score"].as_f64());
        (row["id"].as_i64().unwrap(), value.unwrap_or_default())
    };
    response
        .decode_rows()
        .unwrap()
        .into_iter()
        .map(decode)
        .collect()
}

pub fn decode_ids(response: &QueryResponse) -> Vec<i64> {
    decode_ranking(response)
        .into_iter()
        .map(|(id, _)| id)
        .collect()
}

/// Checks that `actual` is the start of `expected`, up to the order of values that nearly tie.
pub fn assert_ranking(actual: &Ranking, expected: &Ranking, limit: usize) {
    let is_close = |a: f64, b: f64| (a - b).abs() <= 1e-4 * a.abs().max(1.0);
    assert_eq!(actual.len(), expected.len().min(limit));
    assert_eq!(
        actual
            .iter()
            .map(|hit| hit.0)
            .collect::<BTreeSet<_>>()
            .len(),
        actual.len()
    );
    for (hit, expected_hit) in actual.iter().zip(expected) {
        assert!(
            is_close(hit.1, expected_hit.1),
            "{hit:?} is not {expected_hit:?}"
        );
        assert!(
            expected
                .iter()
                .any(|&(id, value)| id == hit.0 && is_close(value, hit.1)),
            "{hit:?}"
        );
    }
    assert!(
        actual.is_sorted_by(|a, b| a.1 != b.1 || a.0 < b.0),
        "ties are not in key order"
    );
}

/// Returns the fraction of the first `limit` of `expected` that `actual` holds.
pub fn compute_recall(actual: &Ranking, expected: &Ranking, limit: usize) -> f64 {
    assert_eq!(actual.len(), expected.len().min(limit));
    assert!(
        actual
            .iter()
            .all(|hit| expected.iter().any(|other| other.0 == hit.0))
    );
    let found = expected
        .iter()
        .take(limit)
        .filter(|hit| actual.iter().any(|a| a.0 == hit.0));
    1.0 - (actual.len() - found.count()) as f64 / actual.len().max(1) as f64
}

impl Fixture {
    pub fn rank_vectors(
        &self,
        query: &[f32],
        metric: Metric,
        filter: impl Fn(&Row) -> bool,
    ) -> Ranking {
        let dot = |a: &[f32], b: &[f32]| {
            a.iter()
                .zip(b)
                .map(|(&x, &y)| f64::from(x) * f64::from(y))
                .sum::<f64>()
        };
        let get_distance = |v: &[f32]| match metric {
            Metric::L2 => dot(v, v) + dot(query, query) - 2.0 * dot(v, query),
            Metric::Cosine => 1.0 - dot(v, query) / (dot(v, v) * dot(query, query)).sqrt(),
            Metric::Dot => 1.0 - dot(v, query),
        };
        let rows = self.iterate_live_rows().filter(|row| filter(row));
        let mut ranking: Ranking = rows
            .filter_map(|row| Some((row.id, get_distance(row.vector.as_ref()?))))
            .collect();
        ranking.sort_by(|a, b| a.1.total_cmp(&b.1));
        ranking
    }

    /// BM25 with the statistics of the live rows.
    pub fn rank_text(&self, text: &str, filter: impl Fn(&Row) -> bool) -> Ranking {
        let count_word =
            |row: &Row, word| row.title.split(' ').filter(|other| *other == word).count() as f64;
        let get_length = |row: &Row| row.title.split(' ').count() as f64;
        let live_rows: Vec<_> = self.iterate_live_rows().collect();
        let all_rows = live_rows.iter().copied();
        let row_count = all_rows.clone().count() as f64;
        let average_length = all_rows.clone().map(get_length).sum::<f64>() / row_count;
        let get_weight = |word| {
            let frequency = all_rows
                .clone()
                .filter(|row| count_word(row, word) > 0.0)
                .count() as f64;
            (
                word,
                (1.0 + (row_count - frequency + 0.5) / (frequency + 0.5)).ln(),
            )
        };
        let weights: Vec<_> = text
            .split(' ')
            .collect::<BTreeSet<_>>()
            .into_iter()
            .map(get_weight)
            .collect();
        let get_score = |row: &Row| -> f64 {
            let norm = 1.2 * (0.25 + 0.75 * get_length(row) / average_length);
            let counts = weights
                .iter()
                .map(|&(word, weight)| (count_word(row, word), weight));
            counts
                .map(|(count, weight)| weight * 2.2 * count / (count + norm))
                .sum()
        };
        let rows = self.iterate_live_rows().filter(|row| filter(row));
        let mut ranking: Ranking = rows
            .map(|row| (row.id, get_score(row)))
            .filter(|hit| hit.1 > 0.0)
            .collect();
        ranking.sort_by(|a, b| b.1.total_cmp(&a.1));
        ranking
    }
}
