//! One plain tantivy index.

use std::collections::{BTreeMap, BTreeSet};

use stagedex_text::MatchMode;
use tantivy::collector::TopDocs;
use tantivy::directory::RamDirectory;
use tantivy::query::{Bm25StatisticsProvider, BooleanQuery, PhraseQuery, Query};
use tantivy::schema::{Field, Schema, TEXT};
use tantivy::{Index, Searcher, SingleSegmentIndexWriter, TantivyDocument, Term};

use super::{COLUMNS, Row};

pub struct Oracle {
    searcher: Searcher,
    /// For each column, the number of rows with a word.
    row_counts: [u64; 2],
}

impl Oracle {
    pub fn new(rows: impl IntoIterator<Item = Row>) -> Self {
        let mut schema = Schema::builder();
        let fields = COLUMNS.map(|name| schema.add_text_field(name, TEXT));
        let builder = Index::builder().schema(schema.build());
        let writer = builder.single_segment_index_writer(RamDirectory::create(), 1 << 28);
        let mut writer: SingleSegmentIndexWriter = writer.unwrap();
        let mut row_counts = [0; 2];
        for row in rows {
            for (count, text) in row_counts.iter_mut().zip(&row) {
                *count += u64::from(text.as_ref().is_some_and(|text| !text.is_empty()));
            }
            let mut document = TantivyDocument::new();
            for (&field, text) in fields.iter().zip(&row) {
                text.iter().for_each(|text| document.add_text(field, text));
            }
            writer.add_document(document).unwrap();
        }
        let searcher = writer.finalize().unwrap().reader().unwrap().searcher();
        Self {
            searcher,
            row_counts,
        }
    }

    /// Returns the score and row index of the best matches of `text`, which is lowercase words.
    pub fn search_rows(
        &self,
        mode: MatchMode,
        text: &str,
        columns: &[String],
        limit: usize,
    ) -> Vec<(f32, u32)> {
        let mut scores = BTreeMap::new();
        for name in columns {
            let field = self.searcher.schema().get_field(name).unwrap();
            let terms = text
                .split(' ')
                .map(|word| Term::from_field_text(field, word));
            let query: Box<dyn Query> = if mode == MatchMode::Phrase && text.contains(' ') {
                Box::new(PhraseQuery::new(terms.collect()))
            } else {
                let distinct = Vec::from_iter(BTreeSet::from_iter(terms));
                Box::new(BooleanQuery::new_multiterms_query(distinct))
            };
            let collector = TopDocs::with_limit(self.searcher.num_docs() as usize).order_by_score();
            let statistics = ColumnStatistics {
                searcher: &self.searcher,
                row_count: self.row_counts[field.field_id() as usize],
            };
            let hits =
                self.searcher
                    .search_with_statistics_provider(&query, &collector, &statistics);
            for (score, hit) in hits.unwrap() {
                *scores.entry(hit.doc_id).or_insert(0.0) += score;
            }
        }
        let mut hits: Vec<(f32, u32)> = scores
            .into_iter()
            .map(|(row, score)| (score, row))
            .collect();
        hits.sort_by(|left, right| right.0.total_cmp(&left.0));
        hits.truncate(limit);
        hits
    }
}

/// Tantivy's own statistics count all rows for every column.
struct ColumnStatistics<'a> {
    searcher: &'a Searcher,
    row_count: u64,
}

impl Bm25StatisticsProvider for ColumnStatistics<'_> {
    fn total_num_tokens(&self, field: Field) -> tantivy::Result<u64> {
        self.searcher.total_num_tokens(field)
    }

    fn total_num_docs(&self) -> tantivy::Result<u64> {
        Ok(self.row_count)
    }

    fn doc_freq(&self, term: &Term) -> tantivy::Result<u64> {
        self.searcher.doc_freq(term)
    }
}
