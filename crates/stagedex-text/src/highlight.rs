//! Finds the ranges of a text whose tokens match a query.

use std::ops::Range;

use stagedex_core::{IndexKind, Result, memory, record_steps};
use stagedex_index::SearchContext;

use crate::definition::TextDefinition;
use crate::search::{PhraseToken, TextQuery};
use crate::tokenizer::{Tokenizer, find_skip_term};

pub struct Highlighter<'a> {
    query: &'a TextQuery,
    tokenizer: Tokenizer,
}

/// The work to look up one token of a phrase.
const LOOKUP_STEP_COUNT: usize = 16;

/// A position and the index of a term of the query, and the token's code points.
type Occurrence = ((u32, u32), Range<u32>);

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
        let (terms, has_phrases) = (&self.query.terms, !self.query.phrases.is_empty());
        let (mut ranges, mut occurrences) = (Vec::new(), Vec::new());
        self.tokenizer
            .visit_located_tokens(text, &mut |token, range| {
                let Ok(term_index) = terms.binary_search_by_key(&token.term, String::as_str) else {
                    return Ok(());
                };
                if find_skip_term(token.term.as_bytes()).is_some() {
                    return Ok(());
                }
                if !has_phrases {
                    return add_range(&mut ranges, &range);
                }
                memory::try_reserve(&mut occurrences, 1)?;
                occurrences.push(((token.position, term_index as u32), range));
                Ok(())
            })?;
        if has_phrases {
            for (_, range) in &self.select_phrases(occurrences)? {
                add_range(&mut ranges, range)?;
            }
        }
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
    fn select_phrases(&self, mut occurrences: Vec<Occurrence>) -> Result<Vec<Occurrence>> {
        // The positions already ascend.
        for group in occurrences.chunk_by_mut(|left, right| left.0.0 == right.0.0) {
            group.sort_unstable_by_key(|&(key, _)| key);
        }
        let mut is_selected = memory::try_allocate(occurrences.len())?;
        is_selected.resize(occurrences.len(), false);
        for &((start, first_term_index), _) in &occurrences {
            record_steps(self.query.phrases.len())?;
            for tokens in &self.query.phrases {
                let list_terms = |token: &PhraseToken| {
                    [token.term_index]
                        .into_iter()
                        .chain(token.alternative_index)
                };
                if !list_terms(&tokens[0]).any(|index| index == first_term_index as usize) {
                    continue;
                }
                record_steps(tokens.len() * LOOKUP_STEP_COUNT)?;
                let find_token = |token: &PhraseToken| {
                    let position = start.checked_add(token.position - tokens[0].position)?;
                    list_terms(token).find_map(|index| {
                        occurrences
                            .binary_search_by_key(&(position, index as u32), |it| it.0)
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

/// Appends `range`, or joins it to the last of `ranges`.
fn add_range(ranges: &mut Vec<[u32; 2]>, range: &Range<u32>) -> Result<()> {
    match ranges.last_mut() {
        Some([start, end]) if range.start <= *end && *start <= range.end => {
            (*start, *end) = (range.start.min(*start), range.end.max(*end));
        }
        _ => {
            memory::try_reserve(ranges, 1)?;
            ranges.push([range.start, range.end]);
        }
    }
    Ok(())
}
