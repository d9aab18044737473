//! Checks answers against the generator, which can reproduce any row from its id.

use std::collections::HashMap;
use std::sync::Arc;

use anyhow::{Result, ensure};
use parking_lot::Mutex;
use serde::Deserialize;
use stagedex::commands::demo::answer::{Answer, Recall, ResultRow};
use stagedex_generator::Generator;

use super::deleted_rows::DeletedRows;
use super::mix::{FilterTerm, Kind, LIMIT, Query};

#[derive(Default, Deserialize)]
pub(super) struct GroundTruth {
    /// The neighbors are the nearest among the ids below this one.
    row_count: i64,
    /// For each of the first vector queries, the ids of its nearest rows, nearest first.
    pub neighbors: Vec<Vec<i64>>,
}

/// The kind and the index of a repeated query, and the version that answered it.
type AnswerKey = (Kind, u64, u64);

pub(super) struct AnswerChecker {
    generator: Arc<Generator>,
    index_count: usize,
    ground_truth: GroundTruth,
    deleted_rows: DeletedRows,
    first_answers: Mutex<HashMap<AnswerKey, Vec<i64>>>,
}

impl AnswerChecker {
    pub fn new(
        generator: Arc<Generator>,
        index_count: usize,
        mut ground_truth: GroundTruth,
        deleted_rows: DeletedRows,
    ) -> Self {
        for neighbors in &mut ground_truth.neighbors {
            neighbors.retain(|&id| !deleted_rows.contains(id as u64));
        }
        Self {
            generator,
            index_count,
            ground_truth,
            deleted_rows,
            first_answers: Mutex::default(),
        }
    }

    /// Fails if the response `body` is wrong, and otherwise returns its recall.
    pub fn check_response(&self, query: &Query, body: &[u8]) -> Result<Recall> {
        let answer = Answer::parse(body)?;
        answer.check_structure(self.index_count, query.min_row_count..=LIMIT)?;
        for row in &answer.rows {
            self.check_row(query, row)?;
        }
        let Some(index) = query.repeated_index else {
            return Ok(Recall::default());
        };
        if query.request.vector.is_none() {
            // Text search is exact, so one version has one answer.
            let (mut answers, ids) = (self.first_answers.lock(), answer.list_ids());
            let entry = answers.entry((query.kind, index, answer.version));
            let first_ids = entry.or_insert_with(|| ids.clone());
            ensure!(
                *first_ids == ids,
                "the first answer had the ids {first_ids:?}"
            );
        }
        let neighbors = self.ground_truth.neighbors.get(index as usize);
        let neighbors = neighbors.filter(|_| query.kind == Kind::Vector);
        Ok(answer.compute_recall(
            neighbors.map_or(&[], Vec::as_slice),
            self.ground_truth.row_count,
        ))
    }

    fn check_row(&self, query: &Query, row: &ResultRow) -> Result<()> {
        let (id, request) = (row.id as u64, &query.request);
        ensure!(!self.deleted_rows.contains(id), "row {id} is deleted");
        let matches_term = |term: &FilterTerm| match term {
            FilterTerm::Ranges { categories, ids } => {
                categories.contains(&self.generator.generate_category(id))
                    && ids.as_ref().is_none_or(|ids| ids.contains(&id))
            }
            FilterTerm::TitleSubstring(text) => self.generator.generate_texts(id)[0].contains(text),
        };
        if let Some(filter) = &request.filter {
            ensure!(
                query.filter.iter().any(matches_term),
                "row {id} fails the filter {filter:.100}"
            );
        }
        if request.vector.is_some() && request.columns.is_none() {
            return Ok(());
        }
        let [title, body] = self.generator.generate_texts(id);
        if request.columns.is_some() {
            let is_equal = row.title.as_ref() == Some(&title) && row.body.as_ref() == Some(&body);
            ensure!(is_equal, "row {id} has a wrong title or body");
        }
        let content = format!(" {title} \n {body} ");
        let contains_words = |words: &str| content.contains(&format!(" {words} "));
        if let Some(phrase) = &request.phrase {
            ensure!(
                contains_words(phrase),
                "row {id} lacks the phrase {phrase:?}"
            );
        }
        if let (Some(text), None) = (&request.text, &request.vector) {
            ensure!(
                text.split(' ').any(contains_words),
                "row {id} has no word of {text:?}"
            );
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};
    use stagedex_generator::GeneratorOptions;

    use super::super::mix::{Mix, MixName};
    use super::*;

    #[test]
    fn wrong_answers_are_rejected() {
        let generator = Arc::new(Generator::new(GeneratorOptions::default()).unwrap());
        let deleted_rows = DeletedRows {
            deleted_percent: 1,
            deleted_end_id: 200,
        };
        let mix = Mix::new(generator.clone(), 1, deleted_rows, MixName::Full, &[]).unwrap();
        let checker =
            AnswerChecker::new(generator.clone(), 0, GroundTruth::default(), deleted_rows);
        let create_row = |id: u64, text_id| {
            let [title, body] = generator.generate_texts(text_id);
            json!({"id": id, "title": title, "body": body})
        };
        let check_rows = |kind, rows: &[Value]| {
            let body = json!({"version": 1, "indexes": {}, "rows": rows}).to_string();
            checker
                .check_response(&mix.create_query(kind, 0), body.as_bytes())
                .map(drop)
        };
        check_rows(Kind::Phrase, &[create_row(1, 1)]).unwrap();
        for (kind, rows, expected) in [
            (Kind::Phrase, vec![], "row count"),
            (Kind::Phrase, vec![create_row(200, 200)], "lacks the phrase"),
            (Kind::Words, vec![create_row(1, 1)], "has no word"),
            (Kind::Vector, vec![create_row(1, 2)], "wrong title"),
            (Kind::Vector, vec![create_row(100, 100)], "is deleted"),
            (Kind::Vector, vec![create_row(1, 1); 2], "repeated"),
            (Kind::Rare, vec![create_row(1, 1)], "fails the filter"),
        ] {
            let message = check_rows(kind, &rows).unwrap_err().to_string();
            assert!(message.contains(expected), "{message}");
        }
    }
}
