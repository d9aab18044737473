//! Stemming with a cache, since most tokens repeat a few words.

use std::collections::HashMap;

use tantivy::tokenizer::{
    Language, RawTokenizer, Stemmer, TextAnalyzer, Token, TokenFilter, TokenStream, Tokenizer,
};

/// With these limits, a cache takes at most about 5 MiB. Frequent words are short, and come early.
const MAX_CACHED_WORD_COUNT: usize = 50_000;
const MAX_CACHED_WORD_BYTES: usize = 24;

/// Gives the same tokens as tantivy's [`Stemmer`].
#[derive(Clone)]
pub(super) struct CachedStemmer {
    stemmer: TextAnalyzer,
    stems: HashMap<Box<str>, Box<str>>,
}

impl CachedStemmer {
    pub fn new(language: Language) -> Self {
        let builder = TextAnalyzer::builder(RawTokenizer::default());
        Self {
            stemmer: builder.filter(Stemmer::new(language)).build(),
            stems: HashMap::new(),
        }
    }

    fn stem_word(&mut self, word: &mut String) {
        if let Some(stem) = self.stems.get(word.as_str()) {
            word.clear();
            return word.push_str(stem);
        }
        let stem = self
            .stemmer
            .token_stream(word)
            .next()
            .map(|token| token.text.clone());
        let original = std::mem::replace(word, stem.unwrap_or_default());
        if self.stems.len() < MAX_CACHED_WORD_COUNT && original.len() <= MAX_CACHED_WORD_BYTES {
            self.stems
                .insert(original.as_str().into(), word.as_str().into());
        }
    }
}

impl TokenFilter for CachedStemmer {
    type Tokenizer<T: Tokenizer> = Stemmed<T, Self>;

    fn transform<T: Tokenizer>(self, words: T) -> Stemmed<T, Self> {
        let stemmer = self;
        Stemmed { words, stemmer }
    }
}

/// A tokenizer that owns its stemmer, or its stream, which borrows it.
#[derive(Clone)]
pub(super) struct Stemmed<T, S> {
    words: T,
    stemmer: S,
}

impl<T: Tokenizer> Tokenizer for Stemmed<T, CachedStemmer> {
    type TokenStream<'a> = Stemmed<T::TokenStream<'a>, &'a mut CachedStemmer>;

    fn token_stream<'a>(&'a mut self, text: &'a str) -> Self::TokenStream<'a> {
        Stemmed {
            words: self.words.token_stream(text),
            stemmer: &mut self.stemmer,
        }
    }
}

impl<T: TokenStream> TokenStream for Stemmed<T, &mut CachedStemmer> {
    fn advance(&mut self) -> bool {
        let has_token = self.words.advance();
        if has_token {
            self.stemmer.stem_word(&mut self.words.token_mut().text);
        }
        has_token
    }

    fn token(&self) -> &Token {
        self.words.token()
    }

    fn token_mut(&mut self) -> &mut Token {
        self.words.token_mut()
    }
}

#[cfg(test)]
mod tests {
    use tantivy::tokenizer::WhitespaceTokenizer;

    use super::*;

    fn list_tokens(filter: impl TokenFilter, text: &str) -> Vec<Token> {
        let builder = TextAnalyzer::builder(WhitespaceTokenizer::default());
        let (mut analyzer, mut tokens) = (builder.filter(filter).build(), Vec::new());
        (analyzer.token_stream(text)).process(&mut |token| tokens.push(token.clone()));
        tokens
    }

    #[test]
    fn cached_and_uncached_words_give_the_tokens_of_the_plain_stemmer() {
        let words = (0..MAX_CACHED_WORD_COUNT + 10).map(|index| format!("a{index}ings running "));
        let text =
            (words.collect::<String>() + "häuser pseudopseudohypoparathyroidisms ").repeat(2);
        for language in [Language::English, Language::German] {
            let expected = list_tokens(Stemmer::new(language), &text);
            assert!(list_tokens(CachedStemmer::new(language), &text) == expected);
        }
    }
}
