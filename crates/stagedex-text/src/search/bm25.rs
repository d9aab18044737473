//! Tantivy's BM25 in `f32`, with Lucene's statistics: a column counts only the rows with a token in it.
//!
//! The scores of a row's clauses are summed as `f64`, in which their sum is exact for all practical
//! magnitudes.

use std::cmp::Reverse;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use stagedex_core::{Error, Result};
use tantivy::fieldnorm::FieldNormReader;

use super::query::{ColumnCombination, PhraseToken, TermOrigin, TextQuery};
use super::statistics::TextStatistics;
use crate::format::column_totals::ColumnTotals;

pub const K1: f32 = 1.2;
pub const B: f32 = 0.75;

/// The inputs of the score of one clause in one row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ClauseMatch {
    pub clause_index: u32,
    pub frequency: u32,
    pub norm: u8,
}

/// The matches of one row, in order of clause.
pub type RowMatches = SmallVec<[ClauseMatch; 4]>;

#[derive(Clone, Copy)]
pub struct ClauseWeight {
    /// The index among the query's columns.
    pub column: usize,
    /// The limit of the score as the frequency grows.
    pub weight: f32,
    /// Of the clauses of one group, only the best scores.
    pub group: u32,
}

pub struct Weights {
    /// For each column of the query.
    pub average_lengths: Vec<f32>,
    /// The two columns with the most tokens, which mostly decide the order of a part's documents.
    pub largest_columns: [usize; 2],
    pub clauses: Vec<ClauseWeight>,
    /// Whether a group may have several clauses.
    pub has_groups: bool,
}

fn compute_inverse_frequency(column: &ColumnTotals, frequency: u64) -> f32 {
    let other_count = column.row_count.saturating_sub(frequency);
    // Adding 1 first would round away the ratio of a term that nearly every row has.
    ((other_count as f32 + 0.5) / (frequency as f32 + 0.5)).ln_1p()
}

/// The inverse frequencies of terms with alternatives. A rare misspelling must not outscore its word, so
/// in each column the word has that of its most frequent alternative, and the others the lowest of these.
#[derive(Default)]
struct SharedFrequencies {
    /// For each column, for each term of the text.
    by_column: Vec<Vec<f32>>,
    /// For each term of the text, over the columns that have any of its alternatives.
    lowest: Vec<f32>,
}

impl SharedFrequencies {
    fn new<'a>(
        query: &TextQuery,
        columns: &[ColumnTotals],
        column_frequencies: impl Iterator<Item = &'a [u64]>,
    ) -> Self {
        let Some(max_index) = query.term_origins.iter().map(|it| it.index as usize).max() else {
            return Self::default();
        };
        let (mut by_column, mut lowest) = (Vec::new(), vec![f32::INFINITY; max_index + 1]);
        for (column, frequencies) in columns.iter().zip(column_frequencies) {
            let mut maxima = vec![0; lowest.len()];
            for (origin, &frequency) in query.term_origins.iter().zip(frequencies) {
                maxima[origin.index as usize] = frequency.max(maxima[origin.index as usize]);
            }
            let values = Vec::from_iter(
                maxima
                    .iter()
                    .map(|&it| compute_inverse_frequency(column, it)),
            );
            for index in (0..lowest.len()).filter(|&index| maxima[index] > 0) {
                lowest[index] = lowest[index].min(values[index]);
            }
            by_column.push(values);
        }
        Self { by_column, lowest }
    }

    fn get_inverse_frequency(&self, column: usize, origin: &TermOrigin) -> f32 {
        let value = self.by_column[column][origin.index as usize];
        if origin.is_original {
            value
        } else {
            value.min(self.lowest[origin.index as usize])
        }
    }
}

impl Weights {
    pub fn new(query: &TextQuery, statistics: &TextStatistics) -> Result<Self> {
        let TextStatistics {
            columns,
            document_frequencies,
            ..
        } = statistics;
        if columns.len() != query.columns.len()
            || document_frequencies.len() != query.count_lookups()
        {
            return Err(Error::internal("the statistics belong to another query"));
        }
        let mut clauses = Vec::with_capacity(document_frequencies.len());
        let column_frequencies = document_frequencies.chunks(query.terms.len().max(1));
        let shared = SharedFrequencies::new(query, columns, column_frequencies.clone());
        for (column, frequencies) in column_frequencies.enumerate() {
            let compute_inverse_frequency =
                |term_index: usize| match query.term_origins.get(term_index) {
                    Some(origin) => shared.get_inverse_frequency(column, origin),
                    None => compute_inverse_frequency(&columns[column], frequencies[term_index]),
                };
            let sum_tokens = |tokens: &Vec<PhraseToken>| {
                tokens
                    .iter()
                    .map(|token| compute_inverse_frequency(token.term_index))
                    .sum()
            };
            clauses.extend((0..query.count_column_clauses()).map(|index| {
                let inverse_frequency = query
                    .phrases
                    .get(index)
                    .map_or_else(|| compute_inverse_frequency(index), sum_tokens);
                let origin = query.term_origins.get(index);
                let (group, cost) = origin.map_or((index as u32, 0), |it| (it.index, it.cost));
                let weight = inverse_frequency * (1.0 + K1) * query.column_weights[column];
                ClauseWeight {
                    column,
                    weight: weight / f32::from(1u8 << cost),
                    group: match query.combination {
                        ColumnCombination::Sum => group * columns.len() as u32 + column as u32,
                        ColumnCombination::Max => group,
                    },
                }
            }));
        }
        let mut by_size: SmallVec<[usize; 4]> = (0..columns.len()).collect();
        by_size.sort_by_key(|&column| Reverse(columns[column].token_count));
        Ok(Self {
            largest_columns: [by_size[0], by_size[1 % by_size.len()]],
            average_lengths: columns
                .iter()
                .map(ColumnTotals::compute_average_length)
                .collect(),
            clauses,
            has_groups: query.combination == ColumnCombination::Max
                || !query.term_origins.is_empty(),
        })
    }

    #[inline(always)]
    pub fn score_match(&self, clause_match: ClauseMatch) -> f64 {
        let ClauseWeight { column, weight, .. } = self.clauses[clause_match.clause_index as usize];
        let length = FieldNormReader::id_to_fieldnorm(clause_match.norm);
        let length_term = K1 * (1.0 - B + B * length as f32 / self.average_lengths[column]);
        let frequency = clause_match.frequency as f32;
        (weight * (frequency / (frequency + length_term))).into()
    }

    #[inline(always)]
    pub fn score_row(&self, matches: impl Iterator<Item = ClauseMatch>) -> f32 {
        if self.has_groups {
            self.sum_best_clauses(matches)
        } else {
            matches.map(|it| self.score_match(it)).sum::<f64>() as f32
        }
    }

    fn sum_best_clauses(&self, matches: impl Iterator<Item = ClauseMatch>) -> f32 {
        let scores = matches.map(|it| {
            (
                self.clauses[it.clause_index as usize].group,
                self.score_match(it),
            )
        });
        let mut scores: SmallVec<[_; 8]> = scores.collect();
        scores.sort_unstable_by_key(|&(index, _)| index);
        let groups = scores.chunk_by(|left, right| left.0 == right.0);
        let maxima = groups.map(|group| group.iter().map(|it| it.1).fold(0.0, f64::max));
        maxima.sum::<f64>() as f32
    }
}
