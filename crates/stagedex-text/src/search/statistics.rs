//! The corpus statistics that BM25 needs: exact for local parts, and estimated for the others.

use std::ops::{AddAssign, SubAssign};

use serde::{Deserialize, Serialize};

use super::query::{PhraseToken, TextQuery};
use super::term_counts::TermCounts;
use crate::format::column_totals::ColumnTotals;
use crate::format::dictionary::find_payloads;
use crate::format::format_1_excerpt::Excerpt;
use crate::format::frequency_table::{FrequencyTable, TermCount, add_counts};
use crate::format::postings::PayloadReader;
use crate::format::term_group::Payload;

/// Statistics of some parts for one query. `+=` combines those of disjoint parts.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TextStatistics {
    /// Includes rows without tokens. Only estimates use it.
    pub document_count: u64,
    /// For each column of the query.
    pub columns: Vec<ColumnTotals>,
    /// For each column of the query, for each of its terms.
    pub document_frequencies: Vec<u64>,
}

impl TextStatistics {
    /// Returns the statistics of no parts.
    pub fn new(query: &TextQuery) -> Self {
        Self {
            document_count: 0,
            columns: vec![ColumnTotals::default(); query.columns.len()],
            document_frequencies: vec![0; query.count_lookups()],
        }
    }

    /// Returns `None` unless `columns` has a value for each column of the index.
    pub fn add_rows(
        &mut self,
        query: &TextQuery,
        row_count: u64,
        columns: &[ColumnTotals],
    ) -> Option<()> {
        (columns.len() == query.indexed_column_count).then_some(())?;
        self.document_count = self.document_count.saturating_add(row_count);
        for (sum, &column) in self.columns.iter_mut().zip(&query.columns) {
            *sum += columns[column];
        }
        Some(())
    }

    /// `payloads` has the start of each term's payload in one part. Returns `None` if one is invalid.
    pub fn add_terms(
        &mut self,
        query: &TextQuery,
        payloads: &[Option<Payload<'_>>],
        reader: &mut PayloadReader,
    ) -> Option<()> {
        for (term_index, &payload) in payloads.iter().enumerate() {
            let Some(payload) = payload else { continue };
            reader.read_headers(payload)?;
            for header in &reader.headers {
                if let Some(column) = query.find_column(header.column_index) {
                    self.document_frequencies[column * payloads.len() + term_index] +=
                        u64::from(header.document_frequency);
                }
            }
        }
        Some(())
    }

    /// `counts` must be those of rows of the index of `query`.
    pub fn add_counts(&mut self, query: &TextQuery, counts: &TermCounts) {
        self.document_count += counts.row_count;
        let frequencies = self.document_frequencies.chunks_mut(query.terms.len());
        for ((totals, sums), &index) in self.columns.iter_mut().zip(frequencies).zip(&query.columns)
        {
            let column = &counts.columns[index];
            *totals += column.totals;
            for (sum, term) in sums.iter_mut().zip(&query.terms) {
                *sum += u64::from(column.get_frequency(term.as_bytes()));
            }
        }
    }

    /// Adds the whole part of `excerpt`, which has `columns`. Returns `None` if it is invalid.
    pub fn add_excerpt(
        &mut self,
        query: &TextQuery,
        excerpt: &Excerpt<'_>,
        columns: &[ColumnTotals],
    ) -> Option<()> {
        self.add_rows(query, excerpt.get_row_count().into(), columns)?;
        for (lookup, frequency) in excerpt.list_document_frequencies()? {
            let column = query.find_column(lookup.column_index as u32)?;
            self.document_frequencies[column * query.terms.len() + lookup.term_index] += frequency;
        }
        Some(())
    }

    /// Returns for each clause of `query` an upper bound on the rows of these parts that match it.
    pub fn bound_match_counts(&self, query: &TextQuery) -> Vec<u64> {
        if query.phrases.is_empty() {
            return self.document_frequencies.clone();
        }
        let columns = self.document_frequencies.chunks(query.terms.len());
        let clauses = columns.flat_map(|counts| {
            let phrases = query.phrases.iter();
            let bound_token = |token: &PhraseToken| {
                counts[token.term_index] + token.alternative_index.map_or(0, |index| counts[index])
            };
            phrases.filter_map(move |tokens| tokens.iter().map(bound_token).min())
        });
        clauses.collect()
    }

    /// Estimates the statistics of these parts together with the segments of `tables`. Where a term
    /// is not frequent, it is assumed to be as frequent as here, up to the tables' minimum.
    pub fn estimate_total(&self, query: &TextQuery, tables: &[&FrequencyTable]) -> Self {
        let (mut total, mut min_listed_frequency) = (self.clone(), 0.0);
        let mut dictionaries = Vec::new();
        for FrequencyTable { footer, dictionary } in tables {
            total.document_count = total.document_count.saturating_add(footer.row_count);
            for (index, local) in self.columns.iter().enumerate() {
                let density = (local.row_count + 1) as f64 / (self.document_count + 1) as f64;
                total.columns[index] += footer.estimate_totals(query.columns[index], density);
            }
            min_listed_frequency += footer.min_listed_frequency as f64;
            dictionaries.push(dictionary);
        }
        let remote_row_count = total.document_count - self.document_count;
        let mut unlisted_row_counts = vec![remote_row_count; query.count_lookups()];
        let payloads = find_payloads(dictionaries.into_iter(), &query.terms);
        for (payload, term_index) in payloads.iter().zip((0..query.terms.len()).cycle()) {
            let Some(payload) = payload else { continue };
            for count in TermCount::decode_all(payload.bytes, payload.length as usize) {
                if let Some(column) = query.find_column(count.column_index) {
                    let index = column * query.terms.len() + term_index;
                    total.document_frequencies[index] += u64::from(count.document_frequency);
                    unlisted_row_counts[index] =
                        unlisted_row_counts[index].saturating_sub(count.row_count.into());
                }
            }
        }
        let max_rate = min_listed_frequency / remote_row_count.max(1) as f64;
        for (index, row_count) in unlisted_row_counts.into_iter().enumerate() {
            // A weight that is too high costs a few rows, and one that is too low a second round.
            let local_count = self.document_frequencies[index] as f64;
            let local_rate = (local_count - 2.0 * local_count.sqrt()).max(0.0)
                / self.document_count.max(1) as f64;
            let frequency = &mut total.document_frequencies[index];
            *frequency =
                frequency.saturating_add((local_rate.min(max_rate) * row_count as f64) as u64);
        }
        total
    }
}

impl AddAssign<&Self> for TextStatistics {
    fn add_assign(&mut self, other: &Self) {
        self.document_count += other.document_count;
        for (sum, &totals) in self.columns.iter_mut().zip(&other.columns) {
            *sum += totals;
        }
        add_counts(&mut self.document_frequencies, &other.document_frequencies);
    }
}

/// `other` must describe a subset of the rows. Only an invalid part saturates a count.
impl SubAssign<&Self> for TextStatistics {
    fn sub_assign(&mut self, other: &Self) {
        self.document_count -= other.document_count;
        for (sum, &totals) in self.columns.iter_mut().zip(&other.columns) {
            *sum -= totals;
        }
        let sums = self.document_frequencies.iter_mut();
        for (sum, &count) in sums.zip(&other.document_frequencies) {
            *sum = sum.saturating_sub(count);
        }
    }
}
