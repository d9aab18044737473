//! Character n-grams of each word, for matching parts of words.

use tantivy::tokenizer::{NgramTokenizer, PreTokenizedStream, Token, TokenStream, Tokenizer};

use super::create_stream;
use super::unicode::collect_tokens;

/// Gives n-grams consecutive positions, which tantivy's tokenizer does not, so that a phrase
/// matches a substring. A word shorter than an n-gram stays whole.
#[derive(Clone)]
pub(super) struct WordNgramTokenizer(NgramTokenizer);

impl WordNgramTokenizer {
    pub fn new(length: usize) -> Option<Self> {
        NgramTokenizer::all_ngrams(length, length).ok().map(Self)
    }
}

impl Tokenizer for WordNgramTokenizer {
    type TokenStream<'a> = PreTokenizedStream;

    fn token_stream<'a>(&'a mut self, text: &'a str) -> PreTokenizedStream {
        let (mut tokens, mut ngram_count) = (Vec::new(), 0);
        for word in collect_tokens(text) {
            let mut ngrams = Vec::new();
            (self.0.token_stream(&word.text)).process(&mut |ngram| ngrams.push(ngram.text.clone()));
            if ngrams.is_empty() {
                ngrams.push(word.text);
            }
            for text in ngrams {
                // Each word adds a gap, which keeps the n-grams of one query word from matching
                // across two words. So does a word that was removed for its length.
                let position = ngram_count + word.position;
                tokens.push(Token {
                    text,
                    position,
                    ..word
                });
                ngram_count += 1;
            }
        }
        create_stream(tokens)
    }
}
