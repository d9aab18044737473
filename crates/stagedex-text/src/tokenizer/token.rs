//! The input and output types of a tokenizer.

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
    pub visit: &'a mut dyn FnMut(TextToken<'_>),
}

impl TokenSink<'_> {
    /// Emits `term` at `offset` from the current position, unless it is too long.
    pub fn emit_term(&mut self, term: &str, offset: usize) {
        self.emit_token(term, self.position + offset as u32, false);
    }

    pub fn emit_alternative(&mut self, term: &str) {
        self.emit_token(term, self.position, true);
    }

    fn emit_token(&mut self, term: &str, position: u32, is_alternative: bool) {
        let visit = &mut self.visit;
        if term.len() <= MAX_TERM_BYTES {
            visit(TextToken {
                term,
                position,
                is_alternative,
            });
        }
    }
}
