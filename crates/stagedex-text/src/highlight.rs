//! Finds the ranges of a text whose tokens match a query.

use std::ops::Range;

use stagedex_core::{IndexKind, Result};
use stagedex_index::SearchContext;

use crate::definition::TextDefinition;
use crate::search::{PhraseToken, TextQuery};
use crate::tokenizer::{Tokenizer, find_skip_term};

pub struct Highlighter<'a> {
    query: &'a TextQuery,
    tokenizer: Tokenizer,
}

/// The index of a term of the query and its position, and its code points.
type Occurrence = ((usize, u32), Range<u32>);

impl<'a> Highlighter<'a> {
    /// `query` is one for the text index `index`.
    pub fn new(index: &IndexKind, query: &'a TextQuery) -> Result<Self> {
        let tokenizer = TextDefinition::parse(index)?.tokenizer;
        Ok(Self { query, tokenizer })
    }

    /// Returns the start and the end of each range of code points, sorted and merged.
    pub fn find_ranges(
        &mut self,
        text: &str,
        context: &dyn SearchContext,
    ) -> Result<Vec<[u32; 2]>> {
        context.check_cancellation()?;
        let copy_count = if text.is_ascii() { 1 } else { 16 };
        context.try_grow(copy_count * text.len() as u64)?;
        let (terms, mut occurrences) = (&self.query.terms, Vec::new());
        self.tokenizer
            .visit_located_tokens(text, &mut |token, range| {
                if let Ok(term_index) = terms.binary_search_by_key(&token.term, String::as_str)
                    && find_skip_term(token.term.as_bytes()).is_none()
                {
                    occurrences.push(((term_index, token.position), range));
                }
            });
        if !self.query.phrases.is_empty() {
            occurrences = self.select_phrases(occurrences, context)?;
        }
        let mut ranges = Vec::from_iter(occurrences.into_iter().map(|(_, it)| [it.start, it.end]));
        ranges.sort_unstable();
        ranges.dedup_by(|later, earlier| {
            let is_joined = later[0] <= earlier[1];
            if is_joined {
                earlier[1] = earlier[1].max(later[1]);
            }
            is_joined
        });
        Ok(ranges)
    }

    /// Keeps the `occurrences` that belong to an occurrence of a phrase.
    fn select_phrases(
        &self,
        mut occurrences: Vec<Occurrence>,
        context: &dyn SearchContext,
    ) -> Result<Vec<Occurrence>> {
        occurrences.sort_unstable_by_key(|&(key, _)| key);
        let mut is_selected = vec![false; occurrences.len()];
        for &((first_term_index, start), _) in &occurrences {
            context.check_cancellation()?;
            for tokens in &self.query.phrases {
                let list_terms = |token: &PhraseToken| {
                    [token.term_index]
                        .into_iter()
                        .chain(token.alternative_index)
                };
                if !list_terms(&tokens[0]).any(|index| index == first_term_index) {
                    continue;
                }
                let find_token = |token: &PhraseToken| {
                    let position = start.checked_add(token.position - tokens[0].position)?;
                    list_terms(token).find_map(|index| {
                        occurrences
                            .binary_search_by_key(&(index, position), |it| it.0)
                            .ok()
                    })
                };
                let indexes: Option<Vec<_>> = tokens.iter().map(find_token).collect();
                indexes
                    .into_iter()
                    .flatten()
                    .for_each(|index| is_selected[index] = true);
            }
        }
        let mut is_selected = is_selected.into_iter();
        occurrences.retain(|_| is_selected.next() == Some(true));
        Ok(occurrences)
    }
}
