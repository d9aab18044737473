//! Expected results from brute force and from one plain tantivy index. A row's id is its index.

use std::collections::BTreeSet;

use arrow_array::cast::AsArray;
use arrow_array::types::{Float32Type, Int64Type};
use arrow_array::{ArrayRef, RecordBatch};
use arrow_schema::DataType;
use tantivy::collector::TopDocs;
use tantivy::directory::RamDirectory;
use tantivy::query::QueryParser;
use tantivy::schema::{Schema, TEXT};
use tantivy::{Index, Searcher, SingleSegmentIndexWriter, doc};

pub struct Oracle {
    vectors: Vec<Vec<f32>>,
    pub titles: Vec<String>,
    pub bodies: Vec<String>,
    pub categories: Vec<i64>,
    searcher: Searcher,
    parser: QueryParser,
}

impl Oracle {
    pub fn new(rows: &RecordBatch) -> Self {
        let cast = |name, data_type| arrow_cast::cast(&rows[name], &data_type).unwrap();
        let [titles, bodies] = ["title", "body"].map(|name| -> Vec<String> {
            let texts = cast(name, DataType::Utf8);
            texts
                .as_string::<i32>()
                .iter()
                .flatten()
                .map(Into::into)
                .collect()
        });
        let mut schema = Schema::builder();
        let fields = ["title", "body"].map(|name| schema.add_text_field(name, TEXT));
        let builder = Index::builder().schema(schema.build());
        let writer = builder.single_segment_index_writer(RamDirectory::create(), 1 << 29);
        let mut writer: SingleSegmentIndexWriter = writer.unwrap();
        for (title, body) in titles.iter().zip(&bodies) {
            writer
                .add_document(doc!(fields[0] => &**title, fields[1] => &**body))
                .unwrap();
        }
        let index = writer.finalize().unwrap();
        let convert = |vector: ArrayRef| vector.as_primitive::<Float32Type>().values().to_vec();
        Self {
            vectors: rows["embedding"]
                .as_fixed_size_list()
                .iter()
                .flatten()
                .map(convert)
                .collect(),
            titles,
            bodies,
            categories: cast("category", DataType::Int64)
                .as_primitive::<Int64Type>()
                .values()
                .to_vec(),
            searcher: index.reader().unwrap().searcher(),
            parser: QueryParser::for_index(&index, fields.into()),
        }
    }

    pub fn compute_distance(&self, metric: &str, query: &[f32], id: i64) -> f32 {
        let row = &self.vectors[id as usize];
        let multiply = |a: &[f32], b: &[f32]| a.iter().zip(b).map(|(a, b)| a * b).sum::<f32>();
        match metric {
            "l2" => query.iter().zip(row).map(|(a, b)| (a - b) * (a - b)).sum(),
            "dot" => 1.0 - multiply(query, row),
            _ => 1.0 - multiply(query, row) / (multiply(query, query) * multiply(row, row)).sqrt(),
        }
    }

    /// Returns the ten nearest rows among those of `category`, or among all rows.
    pub fn find_neighbors(
        &self,
        metric: &str,
        query: &[f32],
        category: Option<i64>,
    ) -> BTreeSet<i64> {
        let ids = (0..)
            .zip(&self.categories)
            .filter(|(_, c)| category.is_none_or(|x| x == **c));
        let mut rows: Vec<_> = ids
            .map(|(id, _)| (self.compute_distance(metric, query, id), id))
            .collect();
        rows.select_nth_unstable_by(9, |left, right| left.0.total_cmp(&right.0));
        rows[..10].iter().map(|&(_, id)| id).collect()
    }

    /// Returns the id and score of every match of a query in tantivy's syntax, best first.
    pub fn search_text(&self, query: &str) -> Vec<(i64, f32)> {
        let query = self.parser.parse_query(query).unwrap();
        let collector = TopDocs::with_limit(self.titles.len()).order_by_score();
        let hits = self
            .searcher
            .search(&query, &collector)
            .unwrap()
            .into_iter();
        hits.map(|(score, address)| (address.doc_id.into(), score))
            .collect()
    }
}
