//! BM25 with the statistics of a whole version.
//!
//! Exactly the live rows with a word in a column count, so the interval of a score only allows for rounding.

use std::collections::BTreeMap;

use super::Promise;
use super::model::Snapshot;
use super::results::{Check, Contents, Interval};
use crate::history::{Hit, Query};
use crate::rows::{Row, TextColumn};

const K1: f32 = 1.2;
const B: f32 = 0.75;
const SCORE_TOLERANCE: f32 = 1e-4;

/// The permitted `_score` of each row that contains the query's words.
pub(super) type TextScores = BTreeMap<Row, Interval>;

struct Statistics {
    row_count: usize,
    token_count: usize,
    /// For each word of the query, the number of rows that contain it.
    document_frequencies: Vec<usize>,
}

impl Statistics {
    fn compute(
        words: &[u32],
        column: TextColumn,
        rows: impl Iterator<Item = Row>,
        contents: &mut Contents,
    ) -> Self {
        let mut statistics = Self {
            row_count: 0,
            token_count: 0,
            document_frequencies: vec![0; words.len()],
        };
        for row in rows {
            let text = contents.get_content(row).get_words(column);
            statistics.row_count += usize::from(!text.is_empty());
            statistics.token_count += text.len();
            for (frequency, word) in statistics.document_frequencies.iter_mut().zip(words) {
                *frequency += usize::from(text.contains(word));
            }
        }
        statistics
    }
}

struct Scorer {
    /// For each word of the query.
    inverse_frequencies: Vec<f32>,
    average_length: f32,
}

impl Scorer {
    fn new(statistics: &Statistics) -> Self {
        let compute_inverse_frequency = |&containing_count: &usize| {
            let other_count = statistics.row_count - containing_count;
            ((other_count as f32 + 0.5) / (containing_count as f32 + 0.5)).ln_1p()
        };
        let frequencies = statistics.document_frequencies.iter();
        Self {
            inverse_frequencies: frequencies.map(compute_inverse_frequency).collect(),
            average_length: statistics.token_count as f32 / statistics.row_count as f32,
        }
    }

    fn compute_score(&self, words: &[u32], is_phrase: bool, text: &[u32]) -> f32 {
        let length_norm = K1 * (1.0 - B + B * text.len() as f32 / self.average_length);
        let compute_weight = |term: &[u32]| {
            let frequency = text
                .windows(term.len())
                .filter(|&window| window == term)
                .count() as f32;
            frequency * (K1 + 1.0) / (frequency + length_norm)
        };
        let terms = words
            .chunks(1)
            .map(|word| if is_phrase { words } else { word });
        let pairs = terms.zip(&self.inverse_frequencies);
        pairs
            .map(|(term, inverse_frequency)| inverse_frequency * compute_weight(term))
            .sum()
    }
}

pub(super) fn compute_scores(
    query: &Query,
    words: &[u32],
    snapshot: &Snapshot,
    rows: &[Row],
    contents: &mut Contents,
) -> TextScores {
    let mut words = words.to_vec();
    if !query.is_phrase {
        words.sort_unstable();
        words.dedup();
    }
    let mut scores = TextScores::new();
    for column in query.list_text_columns() {
        let live = Statistics::compute(&words, column, snapshot.rows.iter().copied(), contents);
        let scorer = Scorer::new(&live);
        for &row in rows.iter().filter(|_| live.token_count > 0) {
            let text = contents.get_content(row).get_words(column);
            let score = scorer.compute_score(&words, query.is_phrase, text);
            if score > 0.0 {
                let sum = scores.entry(row).or_insert(0.0..=0.0);
                *sum = sum.start() + score * (1.0 - SCORE_TOLERANCE)
                    ..=sum.end() + score * (1.0 + SCORE_TOLERANCE);
            }
        }
    }
    scores
}

/// Checks the score of each hit, and that no omitted row scores higher than the last one.
pub(super) fn check_hits(hits: &[Hit], mut scores: TextScores) -> Check {
    for hit in hits {
        let expected = scores.remove(&hit.get_row());
        if !expected
            .as_ref()
            .zip(hit.score)
            .is_some_and(|(expected, actual)| expected.contains(&actual))
        {
            let problem = format!("got {hit:?}, expected a score in {expected:?}");
            return Err((Promise::TextScores, problem));
        }
    }
    let last_score = hits.last().and_then(|hit| hit.score).unwrap_or(0.0);
    if let Some((row, score)) = scores.iter().find(|(_, score)| *score.start() > last_score) {
        let problem = format!("{row:?} scores {score:?}, but the last hit only {last_score}");
        return Err((Promise::TextScores, problem));
    }
    Ok(())
}
