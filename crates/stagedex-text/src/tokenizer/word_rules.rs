//! The terms of one word: accent folding, n-grams and stems.

use std::borrow::Cow;

use super::normalization::{PART_SEPARATORS, remove_accents};
use super::quantity::find_offset;
use super::token::{NGRAM_DISTANCE, SKIP_TERMS, TextRole, TokenSink};
use super::word_filters::{LanguageFilters, fold_to_ascii};

/// Ends the term of a stop word, which therefore equals no stem.
const STOP_WORD_SUFFIX: char = ' ';

/// Whether `term` is a stop word that the index keeps only for its accented spellings.
pub fn is_stop_word_term(term: &[u8]) -> bool {
    term.last() == Some(&(STOP_WORD_SUFFIX as u8))
}

/// Turns one word into terms.
#[derive(Clone, Copy)]
pub struct WordRules {
    pub folds_accents: bool,
    pub is_version_1: bool,
    pub has_version_3_rules: bool,
    pub allows_empty_stems: bool,
}

impl WordRules {
    pub fn fold_word(self, word: &str) -> Cow<'_, str> {
        if !self.folds_accents || word.is_ascii() {
            word.into()
        } else if self.is_version_1 {
            fold_to_ascii(word)
        } else {
            fold_to_ascii(&remove_accents(word)).into_owned().into()
        }
    }

    /// Version 1 folds only the results of stemming and of splitting into n-grams.
    pub fn fold_input_word(self, word: &str) -> Cow<'_, str> {
        if self.is_version_1 {
            word.into()
        } else {
            self.fold_word(word)
        }
    }

    pub fn get_ngram_distance(self) -> u32 {
        if self.has_version_3_rules {
            NGRAM_DISTANCE
        } else {
            1
        }
    }

    /// The n-grams have equidistant positions, so that a phrase matches a substring. The gap after
    /// each word keeps it from matching across two words. A short word stays whole.
    ///
    /// From version 3 the distance is 2 inside a word and 3 between words. Neither is a multiple of
    /// the other, so the n-grams of one word cannot match those of two.
    pub fn emit_ngrams(self, word: &str, length: usize, sink: &mut TokenSink<'_>) {
        let word = self.fold_input_word(word);
        let starts = word.char_indices().map(|(offset, _)| offset);
        let ends = starts.clone().skip(length).chain([word.len()]);
        for (start, end) in starts.zip(ends) {
            if sink.has_failed() {
                return;
            }
            sink.emit_term(&self.fold_word(&word[start..end]), 0);
            sink.position += self.get_ngram_distance();
        }
    }

    /// Returns the ascending offsets and the terms by which a phrase matches `part`, the slice of
    /// `run` without its outer symbols, as a whole word among the n-grams of `run`.
    pub fn list_skip_tokens(self, run: &str, part: &str, length: usize) -> Vec<(usize, String)> {
        let count_characters = |text: &str| {
            let joined = text.replace(PART_SEPARATORS, "");
            self.fold_word(&joined).chars().count()
        };
        let part_offset = find_offset(run, part);
        let [part_start, part_end, word_end] = [part_offset, part_offset + part.len(), run.len()]
            .map(|offset| count_characters(&run[..offset]));
        let distance = NGRAM_DISTANCE as usize;
        let last_offset = word_end.saturating_sub(length) * distance;
        let mut tokens = Vec::new();
        let (start, end) = if part_end >= part_start + length {
            (part_start * distance, (part_end - length) * distance)
        } else {
            // A short `part` is a term. Between two n-grams, it shares no skip with either.
            let offset = last_offset.min(1);
            if (part_start, part_end) != (0, word_end) {
                tokens.push((offset, self.fold_word(&self.fold_word(part)).into_owned()));
            }
            (offset, offset)
        };
        for (term, offsets) in SKIP_TERMS.into_iter().zip([[0, start], [end, last_offset]]) {
            if offsets[0] < offsets[1] {
                tokens.extend(offsets.map(|offset| (offset, term.to_owned())));
            }
        }
        tokens.sort_unstable();
        tokens
    }

    /// A stemmer may take a whole word for a suffix. Such a word stays, without the accents that the
    /// Greek stemmer would remove.
    fn stem_word(self, word: &str, filters: &mut LanguageFilters) -> String {
        let stem = filters.stem_word(word);
        if stem.is_empty() && !self.allows_empty_stems {
            return remove_accents(word);
        }
        stem
    }

    /// Folding first makes a word equal to its unaccented spelling, but hides accented suffixes
    /// from the stemmer. So the result of stemming first is a second term, if it differs.
    pub fn emit_stems(self, word: &str, filters: &mut LanguageFilters, sink: &mut TokenSink<'_>) {
        let folded = self.fold_input_word(word);
        if self.has_version_3_rules && self.folds_accents && filters.is_stop_word(&folded) {
            // The query `té` must find `te`, so a document keeps the stop word, but not its stem.
            let is_stop_word = filters.is_stop_word(word);
            if sink.role == TextRole::Document || !is_stop_word {
                sink.emit_term(&format!("{folded}{STOP_WORD_SUFFIX}"), 0);
            }
            if !is_stop_word {
                sink.emit_alternative(&self.fold_word(&self.stem_word(word, filters)));
            }
            return;
        }
        // A document keeps a stop word whose unaccented spelling a phrase would look up.
        if filters.is_stop_word(word)
            && (sink.role != TextRole::Document || folded == word || filters.is_stop_word(&folded))
        {
            return;
        }
        let stem = self.stem_word(&folded, filters);
        let term = self.fold_word(&stem);
        sink.emit_term(&term, 0);
        if folded != word {
            let stem = self.stem_word(word, filters);
            let alternative = self.fold_word(&stem);
            if alternative != term {
                sink.emit_alternative(&alternative);
            }
        }
    }
}
