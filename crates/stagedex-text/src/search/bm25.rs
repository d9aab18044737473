//! Tantivy's BM25 in `f32`, with Lucene's statistics: a column counts only the rows with a token in it.
//!
//! The scores of a row's clauses are summed as `f64`, in which their sum is exact for all practical
//! magnitudes.

use std::cmp::Reverse;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use stagedex_core::{Error, Result};
use tantivy::fieldnorm::FieldNormReader;

use super::query::{ColumnCombination, PhraseToken, TextQuery};
use super::statistics::TextStatistics;
use crate::format::column_totals::ColumnTotals;

pub const K1: f32 = 1.2;
pub const B: f32 = 0.75;

/// The inputs of the score of one clause in one row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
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
}

pub struct Weights {
    /// For each column of the query.
    pub average_lengths: Vec<f32>,
    /// The two columns with the most tokens, which mostly decide the order of a part's documents.
    pub largest_columns: [usize; 2],
    pub clauses: Vec<ClauseWeight>,
    combination: ColumnCombination,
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
        for (column, frequencies) in document_frequencies
            .chunks(query.terms.len().max(1))
            .enumerate()
        {
            let compute_inverse_frequency = |term_index: usize| {
                let frequency = frequencies[term_index];
                let other_count = columns[column].row_count.saturating_sub(frequency);
                // Adding 1 first would round away the ratio of a term that nearly every row has.
                ((other_count as f32 + 0.5) / (frequency as f32 + 0.5)).ln_1p()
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
                ClauseWeight {
                    column,
                    weight: inverse_frequency * (1.0 + K1) * query.column_weights[column],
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
            combination: query.combination,
        })
    }

    #[inline(always)]
    pub fn score_match(&self, clause_match: ClauseMatch) -> f64 {
        let ClauseWeight { column, weight } = self.clauses[clause_match.clause_index as usize];
        let length = FieldNormReader::id_to_fieldnorm(clause_match.norm);
        let length_term = K1 * (1.0 - B + B * length as f32 / self.average_lengths[column]);
        let frequency = clause_match.frequency as f32;
        (weight * (frequency / (frequency + length_term))).into()
    }

    #[inline(always)]
    pub fn score_row(&self, matches: impl Iterator<Item = ClauseMatch>) -> f32 {
        match self.combination {
            ColumnCombination::Sum => matches.map(|it| self.score_match(it)).sum::<f64>() as f32,
            ColumnCombination::Max => self.sum_best_columns(matches),
        }
    }

    fn sum_best_columns(&self, matches: impl Iterator<Item = ClauseMatch>) -> f32 {
        let column_clause_count = (self.clauses.len() / self.average_lengths.len()) as u32;
        let scores =
            matches.map(|it| (it.clause_index % column_clause_count, self.score_match(it)));
        let mut scores: SmallVec<[_; 8]> = scores.collect();
        scores.sort_unstable_by_key(|&(index, _)| index);
        let groups = scores.chunk_by(|left, right| left.0 == right.0);
        let maxima = groups.map(|group| group.iter().map(|it| it.1).fold(0.0, f64::max));
        maxima.sum::<f64>() as f32
    }
}
