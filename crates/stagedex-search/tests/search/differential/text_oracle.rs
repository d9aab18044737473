//! The steps of the oracle that concern text: alternatives, BM25 and highlights.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use serde_json::{Value, json};

use super::tokens::{Token, list_terms, tokenize_document, tokenize_query};

pub fn list_elements(value: &Value) -> &[Value] {
    match value {
        Value::Null => &[],
        Value::Array(elements) => elements,
        _ => std::slice::from_ref(value),
    }
}

pub fn list_words(value: &Value) -> Vec<&str> {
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

fn find_cost(request: &Value, (word, is_prefix): (&str, bool), token: &str) -> Option<u32> {
    if token == word || list_words(&request["synonyms"][word]).contains(&token) {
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
    let is_completion = is_prefix && token.starts_with(word);
    is_completion
        .then_some(1)
        .or_else(|| compute_distance(&word_characters, &token_characters, max_edits))
}

struct Column<'a> {
    documents: Vec<Vec<Token<'a>>>,
    frequencies: BTreeMap<&'a str, usize>,
    document_count: usize,
    mean_length: f32,
    weight: f32,
}

impl Column<'_> {
    fn compute_idf(&self, frequency: usize) -> f32 {
        (((self.document_count - frequency) as f32 + 0.5) / (frequency as f32 + 0.5)).ln_1p()
    }

    /// `count` is the number of occurrences in `row`.
    fn compute_score(&self, row: usize, idf: f32, cost: u32, count: usize) -> f64 {
        let norm = 1.2 * (0.25 + 0.75 * self.documents[row].len() as f32 / self.mean_length);
        let weight = idf * 2.2 * self.weight * 0.5f32.powi(cost as i32);
        f64::from(weight * (count as f32 / (count as f32 + norm)))
    }
}

/// Returns the tokens of each occurrence of `phrase` in `document`.
fn find_phrases<'a>(document: &[Token<'a>], phrase: &[Token<'_>]) -> Vec<Vec<Token<'a>>> {
    let match_at = |first: &Token<'_>| {
        let find_token = |expected: &Token<'_>| {
            let key = (expected.term, first.position + expected.position);
            document.iter().find(|it| (it.term, it.position) == key)
        };
        phrase.iter().map(|it| find_token(it).copied()).collect()
    };
    let firsts = document.iter().filter(|it| it.term == phrase[0].term);
    firsts.filter_map(match_at).collect()
}

pub struct TextModel<'a> {
    request: &'a Value,
    tokenizer_version: u32,
    /// Empty unless the request has a phrase of several tokens.
    phrase: Vec<Token<'a>>,
    columns: Vec<Column<'a>>,
    distinct_words: Vec<&'a str>,
    /// For each of `distinct_words`, the cost of each alternative.
    alternatives: Vec<BTreeMap<&'a str, u32>>,
    /// For each of `alternatives`, for each column.
    max_frequencies: Vec<Vec<usize>>,
}

impl<'a> TextModel<'a> {
    /// `eligible` has the indexes of the rows that pass the filter.
    pub fn new(
        rows: &[&'a Value],
        eligible: &[usize],
        request: &'a Value,
        tokenizer_version: u32,
    ) -> Self {
        let create_column = |name: &str| {
            let documents = Vec::from_iter(
                rows.iter()
                    .map(|&row| tokenize_document(&row[name], tokenizer_version)),
            );
            let mut frequencies = BTreeMap::new();
            for token in documents
                .iter()
                .flat_map(|it| BTreeSet::from_iter(list_terms(it)))
            {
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
            list_words(&request["text_columns"])
                .into_iter()
                .map(create_column),
        );
        let mut vocabulary = BTreeMap::<_, usize>::new();
        for (&token, frequency) in columns.iter().flat_map(|column| &column.frequencies) {
            *vocabulary.entry(token).or_default() += frequency;
        }
        let text = request.get("phrase").unwrap_or(&request["text"]);
        let mut phrase = tokenize_query(text.as_str().unwrap(), tokenizer_version);
        let words = list_terms(&phrase);
        if request.get("phrase").is_none() || phrase.len() == 1 {
            phrase.clear();
        }
        let is_completed = |word: &str| {
            let is_repeated = words.iter().filter(|it| **it == word).count() > 1;
            request["prefix"] == true
                && words.last() == Some(&word)
                && !(is_repeated && request["operator"] == "and")
        };
        let list_alternatives = |word: &str, vocabulary: &BTreeMap<&'a str, usize>| {
            let entries = vocabulary.iter().filter_map(|(&token, &frequency)| {
                let cost = find_cost(request, (word, is_completed(word)), token)?;
                (token == word || !words.contains(&token)).then_some(())?;
                Some((cost, Reverse(frequency), token))
            });
            let first_entries = BTreeSet::from_iter(entries).into_iter().take(50);
            BTreeMap::from_iter(first_entries.map(|(cost, _, token)| (token, cost)))
        };
        let distinct_words = Vec::from_iter(BTreeSet::from_iter(words.clone()));
        let mut alternatives = Vec::from_iter(
            distinct_words
                .iter()
                .map(|word| list_alternatives(word, &vocabulary)),
        );
        if let Some(index) = distinct_words.iter().position(|word| is_completed(word)) {
            let (word, mut counts) = (distinct_words[index], BTreeMap::<_, usize>::new());
            for &row in eligible {
                let terms = columns
                    .iter()
                    .map(|it| BTreeSet::from_iter(list_terms(&it.documents[row])));
                let terms = Vec::from_iter(terms.flatten());
                let has_word =
                    |other: usize| terms.iter().any(|it| alternatives[other].contains_key(it));
                let mut others = (0..alternatives.len()).filter(|&other| other != index);
                if request["operator"] != "and" || others.all(has_word) {
                    terms
                        .into_iter()
                        .for_each(|term| *counts.entry(term).or_default() += 1);
                }
            }
            if alternatives[index]
                .keys()
                .any(|term| !counts.contains_key(term))
            {
                counts.retain(|term, _| {
                    term.starts_with(word) && !alternatives[index].contains_key(term)
                });
                alternatives[index].extend(list_alternatives(word, &counts));
            }
        }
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
            tokenizer_version,
            phrase,
            columns,
            distinct_words,
            alternatives,
            max_frequencies,
        }
    }

    fn combine_columns(&self, scores: impl Iterator<Item = f64>) -> f64 {
        match self.request["combine"].as_str() {
            Some("max") => scores.fold(0.0, f64::max),
            _ => scores.sum(),
        }
    }

    fn score_phrase(&self, row: usize) -> f64 {
        self.combine_columns(self.columns.iter().map(|column| {
            let get_frequency = |term| column.frequencies.get(term).copied().unwrap_or(0);
            let idfs = self
                .phrase
                .iter()
                .map(|it| column.compute_idf(get_frequency(it.term)));
            let count = find_phrases(&column.documents[row], &self.phrase).len();
            column.compute_score(row, idfs.sum(), 0, count)
        }))
    }

    /// Returns `None` unless the row matches. It rounds as the index does, so that the same rows tie.
    pub fn score_row(&self, row: usize) -> Option<f32> {
        if !self.phrase.is_empty() {
            return Some(self.score_phrase(row) as f32).filter(|&score| score > 0.0);
        }
        let mut scores = Vec::new();
        for (index, word) in self.distinct_words.iter().enumerate() {
            let (costs, max_frequencies) =
                (&self.alternatives[index], &self.max_frequencies[index]);
            let used_columns = self
                .columns
                .iter()
                .zip(max_frequencies)
                .filter(|it| *it.1 > 0);
            let idfs = used_columns.map(|(column, &frequency)| column.compute_idf(frequency));
            let lowest_idf = idfs.fold(f32::INFINITY, f32::min);
            let score_column = |(column, &frequency): (&Column<'_>, &usize)| {
                let (idf, tokens) = (column.compute_idf(frequency), &column.documents[row]);
                let score_token = |token: &Token<'_>| {
                    let cost = *costs.get(token.term)?;
                    let count = tokens.iter().filter(|it| it.term == token.term).count();
                    let idf = if token.term == *word { idf } else { lowest_idf };
                    Some(column.compute_score(row, idf, cost, count))
                };
                tokens.iter().filter_map(score_token).fold(0.0, f64::max)
            };
            let columns = self.columns.iter().zip(max_frequencies);
            scores.push(self.combine_columns(columns.map(score_column)));
        }
        let is_match = scores.iter().any(|&score| score > 0.0)
            && (self.request["operator"] != "and" || self.has_distinct_terms(row, &[]));
        is_match.then(|| scores.iter().sum::<f64>() as f32)
    }

    /// Whether `row` has another term for each word after the first ones, which have `taken_terms`.
    fn has_distinct_terms(&self, row: usize, taken_terms: &[&str]) -> bool {
        let Some(costs) = self.alternatives.get(taken_terms.len()) else {
            return true;
        };
        let mut tokens = self.columns.iter().flat_map(|it| &it.documents[row]);
        tokens.any(|Token { term, .. }| {
            costs.contains_key(term)
                && !taken_terms.contains(term)
                && self.has_distinct_terms(row, &[taken_terms, &[term]].concat())
        })
    }

    pub fn find_highlights(&self, value: &Value) -> Value {
        if !value.is_string() {
            return list_elements(value)
                .iter()
                .map(|it| self.find_highlights(it))
                .collect();
        }
        let mut tokens = tokenize_document(value, self.tokenizer_version);
        if self.phrase.is_empty() {
            tokens.retain(|token| {
                self.alternatives
                    .iter()
                    .any(|it| it.contains_key(token.term))
            });
        } else {
            tokens = find_phrases(&tokens, &self.phrase).concat();
        }
        let indexes = tokens.iter().flat_map(|it| it.range[0]..it.range[1]);
        let indexes = Vec::from_iter(BTreeSet::from_iter(indexes));
        let ranges = indexes.chunk_by(|left, right| left + 1 == *right);
        ranges.map(|it| json!([it[0], it[0] + it.len()])).collect()
    }
}
