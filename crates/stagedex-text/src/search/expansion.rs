//! Finds the alternatives of a query's terms: synonyms, completions of a prefix, and corrections of typos.
//!
//! See `journal/text-alternatives.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use stagedex_core::{Error, IndexKind, Result};
use stagedex_index::SearchContext;

use super::alternatives::{Alternative, AlternativeCounts, Alternatives, MAX_ALTERNATIVE_COUNT};
use super::completions::CompletionLookup;
use super::edits::visit_near_terms;
use super::query::{TextQuery, list_tokens};
use super::request::TextSegment;
use super::term_counts::TermCounts;
use super::vocabulary::Vocabulary;
use crate::definition::TextDefinition;
use crate::tokenizer::is_stop_word_term;

/// The most terms of a query with `max_edits`.
const MAX_EDITED_TERM_COUNT: usize = 64;

/// The fewest code points of a term with one edit, and of one with two.
const MIN_EDITED_LENGTHS: [usize; 2] = [4, 8];

const PREFIX_COST: u8 = 1;

#[derive(Clone, Copy)]
pub struct ExpansionOptions<'a> {
    pub synonyms: &'a BTreeMap<String, Vec<String>>,
    pub max_edits: u8,
    /// Whether the last token is a prefix.
    pub has_prefix: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TermExpansion {
    /// For each term of the query, in ascending order.
    rules: Vec<TermRule>,
    /// Like [`TextQuery::columns`].
    columns: Vec<usize>,
    indexed_column_count: usize,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct TermRule {
    term: String,
    /// The term and its synonyms.
    exact_terms: BTreeSet<String>,
    max_edits: u8,
    /// Empty unless the term is completed.
    prefixes: Vec<String>,
}

impl TermRule {
    fn needs_vocabulary(&self) -> bool {
        !self.prefixes.is_empty()
            || self.max_edits > 0
            || self.exact_terms.len() > MAX_ALTERNATIVE_COUNT
    }

    /// Passes the index and the cost of each alternative to `visit`, possibly several times.
    fn visit_alternatives(
        &self,
        initial: char,
        vocabulary: &Vocabulary,
        mut visit: impl FnMut(usize, u8),
    ) {
        for term in self
            .exact_terms
            .iter()
            .filter(|term| term.starts_with(initial))
        {
            let first = vocabulary.find_prefix(term.as_bytes()).next();
            if let Some(index) =
                first.filter(|&index| vocabulary.get_term(index) == term.as_bytes())
            {
                visit(index, 0);
            }
        }
        for prefix in self.prefixes.iter().filter(|it| it.starts_with(initial)) {
            vocabulary
                .find_prefix(prefix.as_bytes())
                .for_each(|index| visit(index, PREFIX_COST));
        }
        if self.max_edits > 0 && self.term.starts_with(initial) {
            visit_near_terms(vocabulary, &self.term, self.max_edits, visit);
        }
    }
}

/// Returns the last `term` of `text`, and its spelling in a fraction whose unit is still being typed: the
/// rows with `1/2in` have no term that starts with `2i`.
fn list_prefixes(text: &str, term: &str) -> Vec<String> {
    let (text, is_digit) = (text.trim_end().to_lowercase(), |it: char| {
        it.is_ascii_digit()
    });
    let is_quantity = term.starts_with(is_digit) && !term.ends_with(is_digit);
    let before = text
        .strip_suffix(term)
        .filter(|_| is_quantity)
        .unwrap_or_default();
    let numerator = before
        .strip_suffix('/')
        .and_then(|it| it.rsplit(|it| !is_digit(it)).next());
    let fraction = numerator.map(|numerator| format!("{numerator}/{term}"));
    let decimal = before.ends_with('.').then(|| format!("0.{term}"));
    [term.to_owned()]
        .into_iter()
        .chain(fraction)
        .chain(decimal)
        .collect()
}

impl TermExpansion {
    /// `query` has the words of `text`, for the text index `index`.
    pub fn new(
        index: &IndexKind,
        query: &TextQuery,
        text: &str,
        options: ExpansionOptions<'_>,
    ) -> Result<Self> {
        if options.max_edits > 0 && query.terms.len() > MAX_EDITED_TERM_COUNT {
            return Err(Error::invalid_input(format!(
                "text has {} tokens; the limit with max_edits is {MAX_EDITED_TERM_COUNT}",
                query.terms.len()
            )));
        }
        let tokenizer = &mut TextDefinition::parse(index)?.tokenizer;
        let mut tokens = list_tokens(tokenizer, text)?;
        // A repeated word counts once, so its completions would stand for the earlier occurrence too.
        let prefixes = tokens
            .pop()
            .filter(|last| {
                options.has_prefix && !(query.requires_all_words && tokens.contains(last))
            })
            .unwrap_or_default();
        let create_rule = |term: &String| {
            let length = term.chars().count();
            let edit_count = MIN_EDITED_LENGTHS
                .iter()
                .filter(|&&min| length >= min)
                .count();
            let max_edits = if term.contains(char::is_numeric) || is_stop_word_term(term.as_bytes())
            {
                0
            } else {
                edit_count as u8
            };
            TermRule {
                term: term.clone(),
                exact_terms: [term.clone()].into(),
                max_edits: max_edits.min(options.max_edits),
                prefixes: match prefixes.contains(term) {
                    true => list_prefixes(text, term),
                    false => Vec::new(),
                },
            }
        };
        let mut rules = Vec::from_iter(query.terms.iter().map(create_rule));
        let mut tokenize_word = |word: &String| {
            let [terms] = list_tokens(tokenizer, word)?
                .try_into()
                .map_err(|tokens: Vec<_>| {
                    Error::invalid_input(format!(
                        "synonyms has {:?}, which gives {} tokens; each string must give one",
                        String::from_iter(word.chars().take(60)),
                        tokens.len()
                    ))
                })?;
            Result::<Vec<String>>::Ok(terms)
        };
        for (word, synonyms) in options.synonyms {
            let synonyms = synonyms
                .iter()
                .map(&mut tokenize_word)
                .collect::<Result<Vec<_>>>()?;
            // A word with two stems gets its synonyms once.
            if let Ok(index) = query.terms.binary_search(&tokenize_word(word)?[0]) {
                let synonyms = synonyms.into_iter().flatten();
                let is_absent = |term: &String| query.terms.binary_search(term).is_err();
                rules[index].exact_terms.extend(synonyms.filter(is_absent));
            }
        }
        Ok(Self {
            rules,
            columns: query.columns.clone(),
            indexed_column_count: query.indexed_column_count,
        })
    }

    /// Whether `term` may be a completion or a correction. A word of the query stands only for itself.
    fn may_be_inexact_match(&self, term: &[u8]) -> bool {
        let found = self
            .rules
            .binary_search_by(|it| it.term.as_bytes().cmp(term));
        found.is_err() && !is_stop_word_term(term)
    }

    pub(super) fn get_prefixes(&self, term_index: usize) -> &[String] {
        &self.rules[term_index].prefixes
    }

    /// `term` starts with a prefix of the term at `term_index`. Returns `None` if it is no alternative.
    pub(super) fn find_completion_cost(&self, term_index: usize, term: &[u8]) -> Option<u8> {
        let exact_terms = &self.rules[term_index].exact_terms;
        if str::from_utf8(term).is_ok_and(|term| exact_terms.contains(term)) {
            return Some(0);
        }
        self.may_be_inexact_match(term).then_some(PREFIX_COST)
    }

    /// Returns a lookup for each prefix that may have more completions than `alternatives`.
    pub fn list_completion_lookups(&self, alternatives: &Alternatives) -> Vec<CompletionLookup> {
        let may_be_truncated = |&index: &usize| {
            !self.rules[index].prefixes.is_empty()
                && alternatives.0[index].len() == MAX_ALTERNATIVE_COUNT
        };
        let create_lookup = |term_index| CompletionLookup {
            expansion: self.clone(),
            term_index,
        };
        let indexes = (0..self.rules.len()).filter(may_be_truncated);
        indexes.map(create_lookup).collect()
    }

    /// Whether the alternatives depend on the terms of the table.
    pub fn needs_vocabulary(&self) -> bool {
        self.rules.iter().any(TermRule::needs_vocabulary)
    }

    /// Returns the number of terms whose alternatives are looked up.
    pub fn count_lookups(&self) -> usize {
        self.rules
            .iter()
            .filter(|rule| rule.needs_vocabulary())
            .count()
    }

    /// `counts` must cover every segment of the version once, or be empty unless it
    /// [needs the vocabulary](Self::needs_vocabulary). Returns `None` if longer lists must be counted.
    pub fn choose_alternatives(&self, counts: &[Vec<AlternativeCounts>]) -> Option<Alternatives> {
        let choose = |(index, rule): (usize, &TermRule)| {
            let create_exact = |term: &String| Alternative {
                term: term.clone(),
                cost: 0,
            };
            if !rule.needs_vocabulary() {
                return Some(rule.exact_terms.iter().map(create_exact).collect());
            }
            AlternativeCounts::choose_first(&Vec::from_iter(
                counts.iter().map(|lists| &lists[index]),
            ))
        };
        self.rules
            .iter()
            .enumerate()
            .map(choose)
            .collect::<Option<_>>()
            .map(Alternatives)
    }
}

/// The vocabularies of some segments, for one expansion.
pub struct AlternativeCounter<'a> {
    expansion: &'a TermExpansion,
    /// By their first character, each with the counts of its deleted rows.
    vocabularies: BTreeMap<char, Vec<SegmentVocabulary>>,
}

type SegmentVocabulary = (Arc<Vocabulary>, Vec<Arc<TermCounts>>);

impl<'a> AlternativeCounter<'a> {
    pub fn new(expansion: &'a TermExpansion) -> Self {
        let rules = expansion
            .rules
            .iter()
            .filter(|rule| rule.needs_vocabulary());
        let initials = rules
            .flat_map(|rule| rule.exact_terms.iter().chain(&rule.prefixes))
            .filter_map(|term| term.chars().next());
        Self {
            expansion,
            vocabularies: initials.map(|initial| (initial, Vec::new())).collect(),
        }
    }

    /// `cache` keeps the deleted documents.
    pub fn add_segments(
        &mut self,
        segments: &[TextSegment<'_>],
        cache: &dyn SearchContext,
    ) -> Result<()> {
        for segment in segments.iter().filter(|segment| segment.is_counted) {
            for (&initial, vocabularies) in &mut self.vocabularies {
                let vocabulary =
                    Vocabulary::load(segment, initial, self.expansion.indexed_column_count, cache)?;
                vocabularies.push((
                    vocabulary,
                    segment.get_deleted_terms().unwrap_or_default().to_vec(),
                ));
            }
        }
        Ok(())
    }

    /// Returns the first `limit` alternatives of each term, by their live rows in the added segments.
    pub fn count_alternatives(
        &self,
        limit: usize,
        context: &dyn SearchContext,
    ) -> Result<Vec<AlternativeCounts>> {
        let count_rule = |rule: &TermRule| {
            let mut entries = Vec::new();
            let vocabularies = self.vocabularies.iter().filter(|_| rule.needs_vocabulary());
            for (&initial, segments) in vocabularies {
                for (vocabulary, deleted_terms) in segments {
                    context.check_cancellation()?;
                    let mut matches = Vec::new();
                    rule.visit_alternatives(initial, vocabulary, |index, cost| {
                        if cost == 0
                            || self
                                .expansion
                                .may_be_inexact_match(vocabulary.get_term(index))
                        {
                            matches.push((index, cost));
                        }
                    });
                    matches.sort();
                    matches.dedup_by_key(|&mut (index, _)| index);
                    context.try_grow((matches.len() * size_of::<(&[u8], u8, u64)>()) as u64)?;
                    entries.extend(matches.into_iter().map(|(index, cost)| {
                        let frequency = self.count_live_rows(vocabulary, deleted_terms, index);
                        (vocabulary.get_term(index), cost, frequency)
                    }));
                }
            }
            Ok(AlternativeCounts::new(entries, limit))
        };
        self.expansion.rules.iter().map(count_rule).collect()
    }

    /// Sums the frequencies of a term over the searched columns.
    fn count_live_rows(
        &self,
        vocabulary: &Vocabulary,
        deleted_terms: &[Arc<TermCounts>],
        index: usize,
    ) -> u64 {
        let (term, frequencies) = (
            vocabulary.get_term(index),
            vocabulary.get_frequencies(index),
        );
        let columns = self
            .expansion
            .columns
            .iter()
            .filter(|&&column| frequencies[column] > 0);
        let count_column = |&column: &usize| {
            let deleted = deleted_terms
                .iter()
                .map(|counts| u64::from(counts.columns[column].get_frequency(term)));
            frequencies[column].saturating_sub(deleted.sum())
        };
        columns.map(count_column).sum()
    }
}
