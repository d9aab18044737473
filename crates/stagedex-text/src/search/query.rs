//! A tokenized and validated text query. It is a tree with three levels:
//!
//! 1. The root matches any of its **tokens**, or all of them, and sums their scores.
//! 2. A token is one term or phrase, and its alternative stems and spellings. It sums their scores.
//! 3. A term or phrase has a **clause** in each column, and takes the sum or the maximum of their
//!    weighted scores. A term with **alternatives** has a clause for each, and in each column takes the
//!    best.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use stagedex_core::{Error, IndexKind, Result};

use super::alternatives::Alternatives;
use crate::definition::{TextDefinition, check_column_list};
use crate::format::word_pair::encode_pair_term;
use crate::tokenizer::{ELEMENT_GAP, SKIP_TERMS, TextRole, Tokenizer};

const MAX_QUERY_TOKEN_COUNT: usize = 1024;
/// Each combination of alternative stems is a phrase of its own, which decodes all its positions again.
/// These bound their number and tokens.
const MAX_COMBINATION_COUNT: usize = 4;
const MAX_COMBINED_TOKEN_COUNT: usize = 2 * MAX_QUERY_TOKEN_COUNT;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MatchMode {
    /// A row matches if it has any of the words. A repeated word counts once.
    Words,
    /// A row matches if it has all of the words, each in any column.
    AllWords,
    /// A row matches if one column has the words consecutively.
    Phrase,
}

/// How the scores of one term or phrase in several columns are joined.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ColumnCombination {
    Sum,
    Max,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct PhraseToken {
    pub term_index: usize,
    pub position: u32,
    /// The index of a second term that may stand at `position` instead.
    pub alternative_index: Option<usize>,
    /// The index among [`TextQuery::pair_terms`] of this token and the next.
    pub pair_index: Option<usize>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct TermOrigin {
    /// The index of the text's term that this is an alternative of.
    pub index: u32,
    pub cost: u8,
    /// Whether it is that term itself.
    pub is_original: bool,
}

/// A term, its position, and a second term that may stand there instead.
type QueryToken = (String, u32, Option<String>);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TextQuery {
    /// The index of each searched column among those of the text index.
    pub(crate) columns: Vec<usize>,
    pub(crate) indexed_column_count: usize,
    /// Sorted. A term is repeated if it is an alternative of several.
    pub(crate) terms: Vec<String>,
    /// For each of `terms`, unless the query has no alternatives.
    pub(crate) term_origins: Vec<TermOrigin>,
    /// Empty if any term matches. Otherwise the phrase, and its alternative stems and spellings.
    pub(crate) phrases: Vec<Vec<PhraseToken>>,
    /// The terms of the consecutive tokens of `phrases` in a part's dictionary of word pairs.
    pub(crate) pair_terms: Vec<Vec<u8>>,
    /// The term indexes of each token, if there are several tokens and a row must match all.
    pub(crate) required_tokens: Vec<Vec<usize>>,
    pub(crate) requires_all_words: bool,
    /// For each of `columns`.
    pub(crate) column_weights: Vec<f32>,
    pub(crate) combination: ColumnCombination,
}

impl TextQuery {
    /// Returns the number of posting lists that the query looks up in each part.
    pub fn count_lookups(&self) -> usize {
        self.columns.len() * self.terms.len()
    }

    /// Whether a row must match several tokens.
    pub fn has_required_tokens(&self) -> bool {
        !self.required_tokens.is_empty()
    }

    /// A clause is one term, or one phrase, in one column. Clauses are ordered by column.
    pub(crate) fn count_column_clauses(&self) -> usize {
        if self.phrases.is_empty() {
            self.terms.len()
        } else {
            self.phrases.len()
        }
    }

    /// Returns the index in `columns` of the text index's column `column_index`.
    #[inline]
    pub(crate) fn find_column(&self, column_index: u32) -> Option<usize> {
        self.columns
            .iter()
            .position(|&index| index == column_index as usize)
    }

    /// Tokenizes `text` for the text index `index`. `text_columns` selects some of its columns.
    pub fn new(
        index: &IndexKind,
        mode: MatchMode,
        text: &str,
        text_columns: Option<&[String]>,
    ) -> Result<Self> {
        let definition = TextDefinition::parse(index)?;
        let (indexed, columns) = (definition.columns, text_columns);
        let columns = columns.unwrap_or(indexed);
        check_column_list("text_columns", columns)?;
        if let Some(name) = columns.iter().find(|name| !indexed.contains(name)) {
            return Err(Error::invalid_input(format!(
                "text_columns lists {name:?}, but the searchable columns are {indexed:?}"
            )));
        }
        if mode == MatchMode::Phrase && !definition.has_positions {
            return Err(Error::invalid_input(
                "phrase needs an index with positions; rebuild the text index with positions = true",
            ));
        }
        let (parameter, role) = match mode {
            MatchMode::Words | MatchMode::AllWords => ("text", TextRole::Words),
            MatchMode::Phrase => ("phrase", TextRole::Phrase),
        };
        let mut tokenizer = definition.tokenizer;
        let mut variants = tokenize_variants(&mut tokenizer, text, role)?;
        if mode == MatchMode::Phrase {
            for spelling in tokenizer.list_other_spellings(text) {
                variants.extend(tokenize_variants(&mut tokenizer, &spelling, role)?);
            }
        }
        let mut terms: Vec<_> = variants
            .iter()
            .flatten()
            .flat_map(|(term, _, alternative)| alternative.iter().chain([term]))
            .cloned()
            .collect();
        let is_phrase = mode == MatchMode::Phrase && variants[0].len() > 1;
        if is_phrase && tokenizer.emits_skip_terms() {
            terms.extend(SKIP_TERMS.map(String::from));
        }
        terms.sort_unstable();
        terms.dedup();
        let token_count = if is_phrase {
            variants[0].len()
        } else {
            terms.len()
        };
        if token_count > MAX_QUERY_TOKEN_COUNT {
            return Err(Error::invalid_input(format!(
                "{parameter} has {token_count} tokens; the limit is {MAX_QUERY_TOKEN_COUNT}"
            )));
        }
        if is_phrase
            && variants[0]
                .array_windows()
                .any(|[left, right]| right.1 - left.1 > ELEMENT_GAP)
        {
            return Err(Error::invalid_input(format!(
                "phrase has {ELEMENT_GAP} or more consecutive stop words or overlong words"
            )));
        }
        let find_term_index = |term: &String| terms.partition_point(|other| other < term);
        let create_token = |(term, position, alternative): &QueryToken| PhraseToken {
            term_index: find_term_index(term),
            position: *position,
            alternative_index: alternative.as_ref().map(find_term_index),
            pair_index: None,
        };
        let phrases = variants.iter().filter(|_| is_phrase);
        let mut phrases =
            Vec::from_iter(phrases.map(|tokens| tokens.iter().map(create_token).collect()));
        let mut required_tokens = Vec::new();
        if mode == MatchMode::AllWords {
            required_tokens = list_required_tokens(&mut tokenizer, text, &terms)?;
        }
        Ok(Self {
            required_tokens,
            requires_all_words: mode == MatchMode::AllWords,
            term_origins: Vec::new(),
            column_weights: vec![1.0; columns.len()],
            combination: ColumnCombination::Sum,
            columns: (0..indexed.len())
                .filter(|&index| columns.contains(&indexed[index]))
                .collect(),
            indexed_column_count: indexed.len(),
            // With skips, the distance of two tokens varies.
            pair_terms: if tokenizer.emits_skip_terms() {
                Vec::new()
            } else {
                link_word_pairs(&mut phrases, &terms)
            },
            phrases,
            terms,
        })
    }

    /// `get_weight` returns the positive weight of the text index's column at an index.
    #[must_use]
    pub fn with_column_scoring(
        self,
        combination: ColumnCombination,
        get_weight: impl Fn(usize) -> f32,
    ) -> Self {
        Self {
            column_weights: self.columns.iter().copied().map(get_weight).collect(),
            combination,
            ..self
        }
    }

    /// Replaces each term with its alternatives, which must be those of an expansion of this query.
    #[must_use]
    pub fn with_alternatives(self, alternatives: &Alternatives) -> Self {
        let mut entries = Vec::new();
        for (list, index) in alternatives.0.iter().zip(0..) {
            entries.extend(list.iter().map(|it| {
                (
                    it.term.clone(),
                    TermOrigin {
                        index,
                        cost: it.cost,
                        is_original: it.term == self.terms[index as usize],
                    },
                )
            }));
        }
        entries.sort_by(|left, right| left.0.cmp(&right.0));
        let (terms, term_origins): (_, Vec<_>) = entries.into_iter().unzip();
        let mut term_indexes = vec![Vec::new(); self.terms.len()];
        for (term_index, origin) in term_origins.iter().enumerate() {
            term_indexes[origin.index as usize].push(term_index);
        }
        let expand_token = |token: &Vec<usize>| {
            token
                .iter()
                .flat_map(|&index| &term_indexes[index])
                .copied()
                .collect()
        };
        Self {
            required_tokens: self.required_tokens.iter().map(expand_token).collect(),
            terms,
            term_origins,
            ..self
        }
    }
}

/// Sets the `pair_index` of the tokens of `phrases`, and returns [`TextQuery::pair_terms`].
fn link_word_pairs(phrases: &mut [Vec<PhraseToken>], terms: &[String]) -> Vec<Vec<u8>> {
    let (mut pair_terms, mut pair_indexes) = (Vec::new(), BTreeMap::new());
    for tokens in phrases {
        for index in 1..tokens.len() {
            let pair = [tokens[index - 1], tokens[index]];
            if pair[0].position + 1 == pair[1].position
                && pair.iter().all(|token| token.alternative_index.is_none())
                && let Some(term) = encode_pair_term(pair.map(|it| terms[it.term_index].as_bytes()))
            {
                let entry = pair_indexes.entry(pair.map(|token| token.term_index));
                tokens[index - 1].pair_index = Some(*entry.or_insert_with(|| {
                    pair_terms.push(term);
                    pair_terms.len() - 1
                }));
            }
        }
    }
    pair_terms
}

/// Returns the terms of each token of `text`: one, or the stems of one word.
pub(super) fn list_tokens(tokenizer: &mut Tokenizer, text: &str) -> Result<Vec<Vec<String>>> {
    let (mut tokens, mut position) = (Vec::<Vec<String>>::new(), None);
    tokenizer.visit_tokens(text, TextRole::Words, &mut |token| {
        let has_same_position = position.replace(token.position) == Some(token.position);
        match tokens.last_mut() {
            Some(last) if token.is_alternative && has_same_position => last.push(token.term.into()),
            _ => tokens.push(vec![token.term.into()]),
        }
        Ok(())
    })?;
    Ok(tokens)
}

/// Returns [`TextQuery::required_tokens`] for `text`, which has the sorted `terms`.
fn list_required_tokens(
    tokenizer: &mut Tokenizer,
    text: &str,
    terms: &[String],
) -> Result<Vec<Vec<usize>>> {
    let find_indexes = |token: Vec<String>| {
        Vec::from_iter(
            token
                .iter()
                .filter_map(|term| terms.binary_search(term).ok()),
        )
    };
    let mut tokens = Vec::from_iter(list_tokens(tokenizer, text)?.into_iter().map(find_indexes));
    tokens.retain(|indexes| !indexes.is_empty());
    tokens.sort_unstable();
    tokens.dedup();
    Ok(if tokens.len() > 1 { tokens } else { Vec::new() })
}

/// Returns the terms and positions of `text`, and further lists if it has alternative stems.
fn tokenize_variants(
    tokenizer: &mut Tokenizer,
    text: &str,
    role: TextRole,
) -> Result<Vec<Vec<QueryToken>>> {
    let mut variants = vec![Vec::new(), Vec::new()];
    tokenizer.visit_tokens(text, role, &mut |token| {
        if token.is_alternative {
            variants[1].pop_if(|(_, position, _)| *position == token.position);
        } else {
            variants[0].push((token.term.to_owned(), token.position, None));
        }
        variants[1].push((token.term.to_owned(), token.position, None));
        Ok(())
    })?;
    variants.dedup();
    if let [stems, alternatives] = &variants[..]
        && role == TextRole::Phrase
        && stems.len() == alternatives.len()
    {
        return Ok(combine_stems(stems, alternatives));
    }
    Ok(variants)
}

/// Returns each choice between `stems` and `alternatives`, starting with `stems`. The tokens beyond the
/// limits on combinations have both stems in each.
fn combine_stems(stems: &[QueryToken], alternatives: &[QueryToken]) -> Vec<Vec<QueryToken>> {
    let indexes = Vec::from_iter((0..stems.len()).filter(|&at| stems[at] != alternatives[at]));
    let max_count = (MAX_COMBINED_TOKEN_COUNT / stems.len()).clamp(2, MAX_COMBINATION_COUNT);
    let choice_count = indexes.len().min(max_count.ilog2() as usize);
    let create_combination = |choices: usize| {
        let mut tokens = stems.to_vec();
        for (rank, &index) in indexes.iter().enumerate() {
            if rank >= choice_count {
                tokens[index].2 = Some(alternatives[index].0.clone());
            } else if choices & (1 << rank) != 0 {
                tokens[index].clone_from(&alternatives[index]);
            }
        }
        tokens
    };
    (0..1 << choice_count).map(create_combination).collect()
}
