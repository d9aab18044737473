//! The oracle's tokenizer, for the catalog's lowercase words with single spaces between them.

use serde_json::Value;

use super::text_oracle::list_elements;

/// Each number of the catalog with each unit.
const QUANTITIES: [&str; 6] = ["5gb", "5mm", "16gb", "16mm", "5.5gb", "5.5mm"];

/// The catalog's words that the tokenizer versions 3 and 4 split differently, and their parts.
pub const PRODUCT_WORDS: [&str; 12] = [
    "5", "5", "16", "5.5", "gb", "mm", "16gb", "16 gb", "5.5mm", "5.5 mm", "5 mm", "🔥",
];

#[derive(Clone, Copy)]
pub struct Token<'a> {
    pub term: &'a str,
    pub position: usize,
    /// Its code points.
    pub range: [usize; 2],
}

/// Returns the number and the unit of `word`, if it is a quantity.
fn split_quantity(word: &str) -> Option<(&str, &str)> {
    QUANTITIES
        .contains(&word)
        .then(|| word.split_at(word.len() - 2))
}

pub fn tokenize_query(text: &str, version: u32) -> Vec<Token<'_>> {
    let (mut tokens, mut start, mut position) = (Vec::new(), 0, 0);
    for term in text.split(|it| it == ' ' || it == '.' && version < 4) {
        let range = [start, start + term.chars().count()];
        start = range[1] + 1;
        if !term.is_empty() && (version >= 4 || term != "🔥") {
            tokens.push(Token {
                term,
                position,
                range,
            });
            position += 1 + usize::from(version >= 4 && split_quantity(term).is_some());
        }
    }
    tokens
}

/// Returns the tokens of a string or of a list.
pub fn tokenize_document(value: &Value, version: u32) -> Vec<Token<'_>> {
    let mut tokens = Vec::new();
    for (index, text) in list_elements(value).iter().enumerate() {
        let words = tokenize_query(text.as_str().unwrap(), version);
        for (word_index, word) in words.iter().enumerate() {
            let [start, end] = word.range;
            let mut add_token = |term, offset: usize, range| {
                tokens.push(Token {
                    term,
                    position: 1000 * index + word.position + offset,
                    range,
                });
            };
            add_token(word.term, 0, word.range);
            if version < 4 {
                continue;
            }
            if let Some((number, unit)) = split_quantity(word.term) {
                add_token(number, 0, [start, end - 2]);
                add_token(unit, 1, [end - 2, end]);
            } else if let Some(next) = words.get(word_index + 1) {
                let is_joined = |it: &&str| split_quantity(it) == Some((word.term, next.term));
                if let Some(joined) = QUANTITIES.into_iter().find(is_joined) {
                    add_token(joined, 0, [start, next.range[1]]);
                }
            }
        }
    }
    tokens
}

pub fn list_terms<'a>(tokens: &[Token<'a>]) -> Vec<&'a str> {
    tokens.iter().map(|token| token.term).collect()
}
