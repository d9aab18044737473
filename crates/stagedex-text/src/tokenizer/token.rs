//! The input and output types of a tokenizer.

use stagedex_core::{Error, Result, record_steps};

/// The work to find and pass on one token.
const TOKEN_STEP_COUNT: usize = 16;

/// The length of the longest indexed term in bytes. A longer token only occupies a position.
pub const MAX_TERM_BYTES: usize = 255;

/// The number of unused positions between two elements of a list. No phrase has a gap this long.
pub const ELEMENT_GAP: u32 = 64;

/// The distance between two n-grams of one word, from version 3.
pub const NGRAM_DISTANCE: u32 = 2;

/// Terms whose positions are pairs: the start and the end of the n-grams that a phrase may skip. The
/// first is for the leading symbols of words, and the second for the trailing ones. No other term
/// starts with a space. Neither counts toward the length of a value.
pub const SKIP_TERMS: [&str; 2] = [" <", " >"];

/// Returns the index of `term` in [`SKIP_TERMS`].
#[inline]
pub fn find_skip_term(term: &[u8]) -> Option<usize> {
    SKIP_TERMS.iter().position(|it| it.as_bytes() == term)
}

/// What a text is. A document may have more tokens than a query with the same text.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum TextRole {
    Document,
    Words,
    Phrase,
}

#[derive(Clone, Copy)]
pub struct TextToken<'a> {
    /// At most [`MAX_TERM_BYTES`] long.
    pub term: &'a str,
    /// It never decreases within a text.
    pub position: u32,
    /// Whether this is a second stem of the preceding token's word.
    pub is_alternative: bool,
}

pub struct TokenSink<'a> {
    pub role: TextRole,
    /// The position of the current run.
    pub position: u32,
    visit: &'a mut dyn FnMut(TextToken<'_>) -> Result<()>,
    /// Once it is set, tokens are dropped, and a tokenizer should stop.
    error: Option<Error>,
}

impl<'a> TokenSink<'a> {
    pub fn new(role: TextRole, visit: &'a mut dyn FnMut(TextToken<'_>) -> Result<()>) -> Self {
        Self {
            role,
            position: 0,
            visit,
            error: None,
        }
    }

    #[inline]
    pub fn has_failed(&self) -> bool {
        self.error.is_some()
    }

    /// Returns the value of `result`, or keeps its error.
    #[inline]
    pub fn record_result<T>(&mut self, result: Result<T>) -> Option<T> {
        result
            .map_err(|error| {
                self.error.get_or_insert(error);
            })
            .ok()
    }

    pub fn get_status(&self) -> Result<()> {
        self.error.clone().map_or(Ok(()), Err)
    }

    /// Returns the number of positions, or the first error.
    pub fn finish_text(self) -> Result<u32> {
        self.error.map_or(Ok(self.position), Err)
    }

    /// Emits `term` at `offset` from the current position, unless it is too long.
    pub fn emit_term(&mut self, term: &str, offset: usize) {
        self.emit_token(term, self.position + offset as u32, false);
    }

    pub fn emit_alternative(&mut self, term: &str) {
        self.emit_token(term, self.position, true);
    }

    fn emit_token(&mut self, term: &str, position: u32, is_alternative: bool) {
        if term.len() <= MAX_TERM_BYTES && !self.has_failed() {
            let token = TextToken {
                term,
                position,
                is_alternative,
            };
            let result = record_steps(TOKEN_STEP_COUNT).and_then(|()| (self.visit)(token));
            self.record_result(result);
        }
    }
}
