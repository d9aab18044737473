//! The first step of a search: the corpus statistics that BM25 needs.

use std::ops::AddAssign;

use serde::{Deserialize, Serialize};
use stagedex_core::Result;

use super::TextQuery;
use crate::format::part::PartColumn;
use crate::{TextExcerpt, TextPart};

/// The number of lookups whose cache misses overlap.
const PREFETCH_LOOKUP_COUNT: usize = 256;

/// Statistics of some parts for one query. The default is that of no parts, and `+=` combines
/// those of disjoint parts.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TextStatistics {
    pub(crate) document_count: u64,
    /// For each column of the query.
    pub(crate) token_counts: Vec<u64>,
    /// For each column of the query, for each of its terms.
    pub(crate) document_frequencies: Vec<u64>,
}

impl TextStatistics {
    /// `excerpts` must have been opened with `query`.
    pub fn collect_excerpts(query: &TextQuery, excerpts: &[TextExcerpt<'_>]) -> Result<Self> {
        Self::collect(query, excerpts.iter().map(|excerpt| &excerpt.part))
    }

    pub fn collect<'a>(
        query: &TextQuery,
        parts: impl IntoIterator<Item = &'a TextPart>,
    ) -> Result<Self> {
        let term_count = query.terms.len();
        let mut statistics = Self {
            document_count: 0,
            token_counts: vec![0; query.columns.len()],
            document_frequencies: vec![0; query.columns.len() * term_count],
        };
        let mut columns = Vec::new();
        for part in parts {
            statistics.document_count += u64::from(part.row_count());
            for (index, name) in query.columns.iter().enumerate() {
                columns.push((part, index, part.find_column(name)?));
            }
        }
        for group in columns.chunks(PREFETCH_LOOKUP_COUNT.div_ceil(term_count.max(1))) {
            for prefetch in [PartColumn::prefetch_slot, PartColumn::prefetch_list] {
                for (_, _, column) in group {
                    query.terms.iter().for_each(|term| prefetch(column, term));
                }
            }
            for &(part, index, column) in group {
                statistics.token_counts[index] += column.token_count;
                let frequencies = &mut statistics.document_frequencies[index * term_count..];
                for (term, frequency) in query.terms.iter().zip(frequencies) {
                    let list = part.find_list(column, term)?;
                    *frequency += list.map_or(0, |list| u64::from(list.document_frequency));
                }
            }
        }
        Ok(statistics)
    }
}

impl AddAssign<&Self> for TextStatistics {
    fn add_assign(&mut self, other: &Self) {
        let add_counts = |sums: &mut Vec<u64>, counts: &[u64]| {
            sums.resize(sums.len().max(counts.len()), 0);
            for (sum, count) in sums.iter_mut().zip(counts) {
                *sum += count;
            }
        };
        self.document_count += other.document_count;
        add_counts(&mut self.token_counts, &other.token_counts);
        add_counts(&mut self.document_frequencies, &other.document_frequencies);
    }
}
