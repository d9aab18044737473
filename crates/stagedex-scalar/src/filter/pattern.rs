//! The patterns of `LIKE` and `ILIKE`.

use std::sync::OnceLock;

use arrow_buffer::{BooleanBuffer, BooleanBufferBuilder};
use regex::bytes::{Regex, RegexBuilder};
use serde::{Deserialize, Serialize};
use stagedex_core::{Error, Result};

use super::{CheckCancellation, Test};
use crate::value::{Value, ValueSet};

const MAX_PATTERN_BYTES: usize = 1024;
/// The amount of text that is matched between checks for cancellation.
const BYTES_PER_CHECK: usize = 64 << 10;
/// Starting a match costs about as much as matching this many bytes.
const MATCH_OVERHEAD_BYTES: usize = 32;
/// A match can take a step for each byte and token. Above this many steps, it runs in windows.
const MAX_UNCHECKED_STEP_COUNT: usize = 32 << 20;
/// Matches of at most this many steps may run by the thousand without a check for cancellation.
const MAX_QUICK_STEP_COUNT: usize = 8 << 10;
const WINDOW_BYTES: usize = MAX_UNCHECKED_STEP_COUNT / MAX_PATTERN_BYTES;
const MAX_CHARACTER_BYTES: usize = 4;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Pattern {
    tokens: Vec<Token>,
    ignores_case: bool,
    is_negated: bool,
    /// Compiled on demand, since the node that parses a filter may never evaluate it.
    #[serde(skip)]
    regex: OnceLock<Result<Regex>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
enum Token {
    AnyText,
    AnyCharacter,
    Character(char),
}

impl Pattern {
    /// The capacity of the states that a compiled pattern caches.
    pub(super) const CACHE_BYTES: usize = 128 << 10;

    /// A backslash in `text` escapes the next character.
    pub(super) fn new(text: String, ignores_case: bool, is_negated: bool) -> Result<Self> {
        if text.len() > MAX_PATTERN_BYTES {
            return Err(Error::invalid_input(format!(
                "a LIKE pattern has {} bytes; the limit is {MAX_PATTERN_BYTES}",
                text.len()
            )));
        }
        let (mut tokens, mut characters) = (Vec::new(), text.chars());
        while let Some(character) = characters.next() {
            tokens.push(match character {
                '%' => Token::AnyText,
                '_' => Token::AnyCharacter,
                '\\' => Token::Character(characters.next().unwrap_or('\\')),
                other => Token::Character(other),
            });
        }
        Ok(Self {
            tokens,
            ignores_case,
            is_negated,
            regex: OnceLock::new(),
        })
    }

    /// A pattern that is a constant or a prefix becomes a range, which an index finds at once.
    pub(super) fn into_test(self) -> Test {
        let characters = self.tokens.iter().map_while(|token| match token {
            Token::Character(character) => Some(character),
            _ => None,
        });
        let prefix: String = characters.collect();
        let start = Value::Text(prefix.clone().into_bytes().into());
        let end = match self.tokens[prefix.chars().count()..] {
            [] if !self.ignores_case => start.get_successor(),
            [Token::AnyText] if !self.ignores_case => Value::from_prefix_end(&prefix),
            _ => return Test::Like(self),
        };
        Test::In(ValueSet::from_ranges(vec![(start, end)]).complement_if(self.is_negated))
    }

    fn get_regex(&self) -> &Result<Regex> {
        self.regex.get_or_init(|| self.compile_regex())
    }

    pub fn precompile_regex(&self) {
        self.get_regex();
    }

    /// Whether [`Self::match_short_text`] may get texts of up to `max_length` bytes.
    pub fn is_match_quick(&self, max_length: usize) -> bool {
        max_length * self.tokens.len() <= MAX_QUICK_STEP_COUNT && self.get_regex().is_ok()
    }

    pub fn match_short_text(&self, text: &[u8]) -> bool {
        let regex = self.get_regex().as_ref();
        regex.is_ok_and(|regex| regex.is_match(text) != self.is_negated)
    }

    /// Returns which of `count` texts pass. A text that is `None` never does.
    pub fn match_texts<'a>(
        &self,
        count: usize,
        get_text: impl Fn(usize) -> Result<Option<&'a [u8]>>,
        check_cancellation: CheckCancellation<'_>,
    ) -> Result<BooleanBuffer> {
        check_cancellation()?;
        let regex = self.get_regex().as_ref().map_err(Error::clone)?;
        let (mut matches, mut unchecked_bytes) = (BooleanBufferBuilder::new(count), 0);
        for index in 0..count {
            let text = get_text(index)?;
            let is_match = match text {
                Some(text) if text.len() * self.tokens.len() > MAX_UNCHECKED_STEP_COUNT => {
                    Some(self.match_long_text(text, check_cancellation)?)
                }
                text => text.map(|text| regex.is_match(text)),
            };
            matches.append(is_match == Some(!self.is_negated));
            unchecked_bytes += text.map_or(0, |text| text.len() + MATCH_OVERHEAD_BYTES);
            if unchecked_bytes >= BYTES_PER_CHECK {
                unchecked_bytes = 0;
                check_cancellation()?;
            }
        }
        Ok(matches.finish())
    }

    /// The parts between `%` have fixed lengths in characters, so the earliest match of each one leaves
    /// the most room for the later ones.
    fn match_long_text(
        &self,
        mut text: &[u8],
        check_cancellation: CheckCancellation<'_>,
    ) -> Result<bool> {
        let parts = Vec::from_iter(self.tokens.split(|token| *token == Token::AnyText));
        let [first, inner_parts @ .., last] = &parts[..] else {
            return Ok(self.compile_regex()?.is_match(text));
        };
        let Some(prefix) = self.compile_tokens(first, ["^", ""])?.find(text) else {
            return Ok(false);
        };
        text = &text[prefix.end()..];
        for part in inner_parts {
            let regex = self.compile_tokens(part, ["", ""])?;
            loop {
                check_cancellation()?;
                let end = text
                    .len()
                    .min(WINDOW_BYTES + MAX_CHARACTER_BYTES * part.len());
                if let Some(found) = regex.find(&text[..end]) {
                    text = &text[found.end()..];
                    break;
                }
                if end == text.len() {
                    return Ok(false);
                }
                text = &text[WINDOW_BYTES..];
            }
        }
        let suffix = &text[text.len().saturating_sub(MAX_CHARACTER_BYTES * last.len())..];
        Ok(self.compile_tokens(last, ["", "$"])?.is_match(suffix))
    }

    fn compile_regex(&self) -> Result<Regex> {
        // Without `.*` at its ends, a regular expression can skip ahead to its literals.
        let (mut tokens, mut anchors) = (&self.tokens[..], ["^", "$"]);
        while let [Token::AnyText, rest @ ..] = tokens {
            (tokens, anchors[0]) = (rest, "");
        }
        while let [rest @ .., Token::AnyText] = tokens {
            (tokens, anchors[1]) = (rest, "");
        }
        self.compile_tokens(tokens, anchors)
    }

    fn compile_tokens(&self, tokens: &[Token], anchors: [&str; 2]) -> Result<Regex> {
        let pieces = tokens.iter().map(|token| match token {
            Token::AnyText => ".*".into(),
            Token::AnyCharacter => ".".into(),
            Token::Character(character) => regex::escape(&character.to_string()),
        });
        RegexBuilder::new(&anchors.join(&pieces.collect::<String>()))
            .case_insensitive(self.ignores_case)
            .dot_matches_new_line(true)
            .dfa_size_limit(Self::CACHE_BYTES)
            .build()
            .map_err(|error| Error::invalid_input(format!("invalid LIKE pattern: {error}")))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn windows_match_the_same_texts_as_one_expression() {
        let patterns = [
            "",
            "%",
            "x%",
            "é%",
            "%b",
            "%x",
            "%a_b%",
            "%é𝄞B%",
            "%A%a%",
            "%b%a%",
            "%a%%b",
            "_%é_b",
            "%éb%",
            "%𝄞%𝄞b",
            "é%é%é_b%x",
        ];
        let mut match_count = 0;
        for offset in [0].into_iter().chain(WINDOW_BYTES - 9..WINDOW_BYTES + 3) {
            for suffix in ["", "x", &"é".repeat(WINDOW_BYTES)] {
                let text = format!("é{}aé𝄞b{suffix}", "x".repeat(offset));
                for (source, ignores_case) in
                    patterns.iter().flat_map(|it| [(it, false), (it, true)])
                {
                    let pattern = Pattern::new((*source).into(), ignores_case, false).unwrap();
                    let expected = pattern.compile_regex().unwrap().is_match(text.as_bytes());
                    let actual = pattern.match_long_text(text.as_bytes(), &|| Ok(()));
                    assert_eq!(actual, Ok(expected), "{source} at offset {offset}");
                    match_count += usize::from(expected);
                }
            }
        }
        assert!(match_count > 0);
    }
}
