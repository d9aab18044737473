//! The tokens of some rows, in order of row and then column.

use stagedex_core::{Result, memory};

use super::vocabulary::{ELEMENT_END_TOKEN, GAP_TOKEN, SAME_POSITION, TermList, Token, Vocabulary};
use crate::instruction_set::run_kernel;
use crate::memory::request_huge_pages;
use crate::tokenizer::ascii::{Span, SpanBuffers, visit_spans};
use crate::tokenizer::{ELEMENT_GAP, ShortTerm, TextRole, Tokenizer};

/// Few texts have more tokens than one for this many bytes.
const MIN_EXPECTED_TOKEN_BYTES: usize = 5;

/// Enough for the many distinct terms of a short text, so that its table rarely grows.
const TABLE_BYTES_PER_TEXT_BYTE: usize = 6;

/// Holds 262,144 terms.
const MAX_INITIAL_TABLE_BYTES: usize = 8 << 20;

/// A value is one column of one row.
pub struct TokenStream {
    pub column_count: usize,
    pub terms: TermList,
    pub tokens: Vec<Token>,
    /// The index of the first token of each value, and then the number of tokens.
    pub offsets: Vec<u32>,
    /// An upper bound on the positions of any value.
    pub max_position_count: u64,
}

impl TokenStream {
    pub fn count_values(&self) -> usize {
        self.offsets.len() - 1
    }

    #[inline(always)]
    pub fn get_value(&self, index: usize) -> &[Token] {
        &self.tokens[self.offsets[index] as usize..self.offsets[index + 1] as usize]
    }
}

pub struct TokenStreamBuilder {
    pub vocabulary: Vocabulary,
    /// It lacks its terms, and the ids of the tokens in the vocabulary's queue.
    pub stream: TokenStream,
    scratch: SpanBuffers,
}

impl TokenStreamBuilder {
    /// The hash table starts with at most about `max_table_bytes`.
    pub fn new(
        column_count: usize,
        expected_text_bytes: usize,
        max_table_bytes: usize,
        hash_seed: u64,
    ) -> Self {
        let table_bytes = (expected_text_bytes * TABLE_BYTES_PER_TEXT_BYTE)
            .min(max_table_bytes.min(MAX_INITIAL_TABLE_BYTES));
        let token_count = expected_text_bytes / MIN_EXPECTED_TOKEN_BYTES;
        Self {
            vocabulary: Vocabulary::new(table_bytes, hash_seed),
            stream: TokenStream {
                column_count,
                terms: TermList::default(),
                tokens: request_huge_pages(Vec::with_capacity(token_count)),
                offsets: vec![0],
                max_position_count: 0,
            },
            scratch: SpanBuffers::default(),
        }
    }

    /// Appends one value: a string, or the elements of a list.
    #[inline]
    pub fn push_value<'a>(
        &mut self,
        elements: impl Iterator<Item = &'a str>,
        tokenizer: &mut Tokenizer,
    ) -> Result<()> {
        let (start, mut gap_count) = (self.stream.tokens.len(), 0);
        for (index, text) in elements.enumerate() {
            if index > 0 {
                self.stream.tokens.push(ELEMENT_END_TOKEN);
                gap_count += u64::from(ELEMENT_GAP);
            }
            self.push_text(text, tokenizer)?;
        }
        let (end, stream) = (self.stream.tokens.len(), &mut self.stream);
        stream.offsets.push(end as u32);
        stream.max_position_count = stream
            .max_position_count
            .max((end - start) as u64 + gap_count);
        Ok(())
    }

    pub fn build(mut self) -> Result<TokenStream> {
        self.vocabulary.resolve_queue(&mut self.stream.tokens);
        Ok(TokenStream {
            terms: self.vocabulary.into_terms()?,
            ..self.stream
        })
    }

    fn push_text(&mut self, text: &str, tokenizer: &mut Tokenizer) -> Result<()> {
        if tokenizer.keeps_ascii_words() {
            let (mut scratch, mut status) = (std::mem::take(&mut self.scratch), Ok(()));
            run_kernel(
                #[inline(always)]
                || {
                    visit_spans(
                        text,
                        tokenizer.get_span_rules(),
                        &mut scratch,
                        #[inline(always)]
                        |span| match span {
                            Span::Tokens(terms) => {
                                self.vocabulary
                                    .push_short_terms(terms, 0, &mut self.stream.tokens)
                            }
                            Span::Quantity(_, terms) => self.push_quantity(terms),
                            Span::Text(text) if status.is_ok() => {
                                status = self.push_tokens(text, tokenizer)
                            }
                            Span::Text(_) => {}
                        },
                    )
                },
            );
            self.scratch = scratch;
            status
        } else {
            self.push_tokens(text, tokenizer)
        }
    }

    #[inline(never)]
    fn push_quantity(&mut self, terms: &[ShortTerm]) {
        let tokens = &mut self.stream.tokens;
        let joined_index = tokens.len() + 1;
        self.vocabulary.push_short_terms(terms, 0, tokens);
        tokens[joined_index] |= SAME_POSITION;
    }

    #[inline(never)]
    fn push_tokens(&mut self, text: &str, tokenizer: &mut Tokenizer) -> Result<()> {
        let mut next_position = 0;
        let position_count = tokenizer.visit_tokens(text, TextRole::Document, &mut |token| {
            let gap_count = token.position.saturating_sub(next_position) as usize;
            memory::try_reserve(&mut self.stream.tokens, gap_count + 1)?;
            let flags = SAME_POSITION * Token::from(token.position < next_position);
            self.stream
                .tokens
                .extend((next_position..token.position).map(|_| GAP_TOKEN));
            self.vocabulary
                .push_term(token.term.as_bytes(), flags, &mut self.stream.tokens);
            next_position = token.position + 1;
            self.vocabulary.get_status()
        })?;
        self.stream
            .tokens
            .extend((next_position..position_count).map(|_| GAP_TOKEN));
        Ok(())
    }
}
