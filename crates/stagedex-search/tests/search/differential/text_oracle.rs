//! The steps of the oracle that concern text: alternatives, BM25 and highlights.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use serde_json::{Value, json};

pub fn list_elements(value: &Value) -> &[Value] {
    match value {
        Value::Null => &[],
        Value::Array(elements) => elements,
        _ => std::slice::from_ref(value),
    }
}

pub fn list_tokens(value: &Value) -> Vec<&str> {
    let texts = list_elements(value).iter().filter_map(Value::as_str);
    texts.flat_map(str::split_whitespace).collect()
}

/// The optimal string alignment distance, if it is at most `max_distance`.
fn compute_distance(left: &[char], right: &[char], max_distance: u32) -> Option<u32> {
    if let ([first, left @ ..], [second, right @ ..]) = (left, right)
        && first == second
    {
        return compute_distance(left, right, max_distance);
    }
    if left == right {
        return Some(0);
    }
    let is_swap = matches!((left, right), ([a, b, ..], [c, d, ..]) if (a, b) == (d, c));
    let edits = [(1, 0), (0, 1), (1, 1)]
        .into_iter()
        .chain(is_swap.then_some((2, 2)));
    let distances = edits.filter_map(|(a, b)| {
        compute_distance(
            left.get(a..)?,
            right.get(b..)?,
            max_distance.checked_sub(1)?,
        )
    });
    distances.min().map(|distance| distance + 1)
}

fn find_cost(request: &Value, word: &str, token: &str) -> Option<u32> {
    if token == word || list_tokens(&request["synonyms"][word]).contains(&token) {
        return Some(0);
    }
    let [word_characters, token_characters] = [word, token].map(|it| Vec::from_iter(it.chars()));
    let max_edits = match word_characters.len() {
        _ if word.contains(char::is_numeric) || word_characters[0] != token_characters[0] => 0,
        0..4 => 0,
        4..8 => 1,
        _ => 2,
    };
    let max_edits = max_edits.min(request["max_edits"].as_u64().unwrap_or(0) as u32);
    let is_completion = request["prefix"] == true
        && list_tokens(&request["text"]).last() == Some(&word)
        && token.starts_with(word);
    is_completion
        .then_some(1)
        .or_else(|| compute_distance(&word_characters, &token_characters, max_edits))
}

struct Column<'a> {
    documents: Vec<Vec<&'a str>>,
    frequencies: BTreeMap<&'a str, usize>,
    document_count: usize,
    mean_length: f32,
    weight: f32,
}

pub struct TextModel<'a> {
    request: &'a Value,
    columns: Vec<Column<'a>>,
    /// For each distinct token of the text, the cost of each alternative.
    alternatives: Vec<BTreeMap<&'a str, u32>>,
    /// For each of `alternatives`, for each column.
    max_frequencies: Vec<Vec<usize>>,
}

impl<'a> TextModel<'a> {
    pub fn new(rows: &[&'a Value], request: &'a Value) -> Self {
        let create_column = |name: &str| {
            let documents = Vec::from_iter(rows.iter().map(|&row| list_tokens(&row[name])));
            let mut frequencies = BTreeMap::new();
            for &token in documents.iter().flat_map(BTreeSet::from_iter) {
                *frequencies.entry(token).or_default() += 1;
            }
            let document_count = documents.iter().filter(|tokens| !tokens.is_empty()).count();
            Column {
                mean_length: documents.iter().map(Vec::len).sum::<usize>() as f32
                    / document_count as f32,
                weight: request["text_weights"][name].as_f64().unwrap_or(1.0) as f32,
                documents,
                frequencies,
                document_count,
            }
        };
        let columns = Vec::from_iter(
            list_tokens(&request["text_columns"])
                .into_iter()
                .map(create_column),
        );
        let mut vocabulary = BTreeMap::<_, usize>::new();
        for (&token, frequency) in columns.iter().flat_map(|column| &column.frequencies) {
            *vocabulary.entry(token).or_default() += frequency;
        }
        let list_alternatives = |word: &str| {
            let entries = vocabulary.iter().filter_map(|(&token, &frequency)| {
                Some((find_cost(request, word, token)?, Reverse(frequency), token))
            });
            let first_entries = BTreeSet::from_iter(entries).into_iter().take(50);
            BTreeMap::from_iter(first_entries.map(|(cost, _, token)| (token, cost)))
        };
        let words = BTreeSet::from_iter(list_tokens(&request["text"]));
        let alternatives = Vec::from_iter(words.into_iter().map(list_alternatives));
        let list_max_frequencies = |costs: &BTreeMap<&str, u32>| {
            let find_max = |column: &Column<'_>| {
                costs
                    .keys()
                    .filter_map(|token| column.frequencies.get(token).copied())
                    .max()
            };
            columns
                .iter()
                .map(|column| find_max(column).unwrap_or(0))
                .collect()
        };
        let max_frequencies = alternatives.iter().map(list_max_frequencies).collect();
        Self {
            request,
            columns,
            alternatives,
            max_frequencies,
        }
    }

    /// Returns `None` unless the row matches. It rounds as the index does, so that the same rows tie.
    pub fn score_row(&self, row: usize) -> Option<f32> {
        let mut scores = Vec::new();
        for (costs, max_frequencies) in self.alternatives.iter().zip(&self.max_frequencies) {
            let score_column = |(column, &frequency): (&Column<'_>, &usize)| {
                let idf = (((column.document_count - frequency) as f32 + 0.5)
                    / (frequency as f32 + 0.5))
                    .ln_1p();
                let tokens = &column.documents[row];
                let norm = 1.2 * (0.25 + 0.75 * tokens.len() as f32 / column.mean_length);
                let score_token = |token: &&str| {
                    let weight = idf * 2.2 * column.weight * 0.5f32.powi(*costs.get(token)? as i32);
                    let count = tokens.iter().filter(|other| *other == token).count() as f32;
                    Some(f64::from(weight * (count / (count + norm))))
                };
                tokens.iter().filter_map(score_token).fold(0.0, f64::max)
            };
            let column_scores = self.columns.iter().zip(max_frequencies).map(score_column);
            scores.push(match self.request["combine"].as_str() {
                Some("max") => column_scores.fold(0.0, f64::max),
                _ => column_scores.sum(),
            });
        }
        let required_count = if self.request["operator"] == "and" {
            scores.len()
        } else {
            1
        };
        let match_count = scores.iter().filter(|&&score| score > 0.0).count();
        (match_count >= required_count).then(|| scores.iter().sum::<f64>() as f32)
    }

    pub fn find_highlights(&self, value: &Value) -> Value {
        let Some(text) = value.as_str() else {
            return list_elements(value)
                .iter()
                .map(|it| self.find_highlights(it))
                .collect();
        };
        let (mut ranges, mut start) = (Vec::new(), 0);
        for token in text.split(' ') {
            let end = start + token.chars().count();
            if self
                .alternatives
                .iter()
                .any(|costs| costs.contains_key(token))
            {
                ranges.push([start, end]);
            }
            start = end + 1;
        }
        json!(ranges)
    }
}
