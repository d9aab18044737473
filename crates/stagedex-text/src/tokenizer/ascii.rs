//! The fast path of the default tokenizer: splits text at ASCII separators, 64 bytes at a time.

use std::mem::take;

use wide::u8x16;

use super::ShortTerm;
use super::normalization::is_plain_letter;
use super::quantity::{
    MAX_UNIT_BYTES, is_compound_gap, is_decimal_separator, is_hyphen, is_in_number, is_number,
    is_unit,
};
use crate::memory::{prefetch_offset, reserve_values};

const CHUNK_BYTES: usize = 64;
pub const MAX_SPAN_TOKEN_COUNT: usize = 128;

/// The strings of a batch are adjacent in memory, so this far ahead is the text of a later row.
const PREFETCH_DISTANCE_BYTES: usize = 1024;

#[derive(Default)]
pub struct SpanBuffers {
    padded: Vec<u8>,
    terms: Vec<ShortTerm>,
}

/// Which separators may be inside a span.
#[derive(Clone, Copy)]
pub struct SpanRules {
    /// Those inside a decimal number, and between a number and its unit.
    pub joins_numbers: bool,
    /// A hyphen between any two words. It requires `joins_numbers`.
    pub joins_hyphens: bool,
    /// A slash between two numbers, and a point before a quantity. It requires `joins_numbers`.
    pub joins_fractions: bool,
}

pub enum Span<'a> {
    /// Consecutive lowercase tokens, at most [`MAX_SPAN_TOKEN_COUNT`]. There may be none.
    Tokens(&'a [ShortTerm]),
    /// A number with its unit, and its three terms in a document: the number, both at the same
    /// position, and the unit.
    Quantity(&'a str, &'a [ShortTerm]),
    /// Text for the general path: a long word, one that is not ASCII, or several joined ones.
    Text(&'a str),
}

#[inline(always)]
fn is_in_range(bytes: u8x16, first: u8, last: u8) -> u8x16 {
    let offsets = bytes - u8x16::splat(first);
    offsets.min(u8x16::splat(last - first)).simd_eq(offsets)
}

/// Returns a bit for each byte of `chunk` for which `select` sets the high bit.
#[inline(always)]
fn compute_mask(chunk: &[u8; CHUNK_BYTES], select: impl Fn(u8x16) -> u8x16) -> u64 {
    let mut mask = 0;
    for (index, &bytes) in chunk.as_chunks::<16>().0.iter().enumerate() {
        mask |= u64::from(select(u8x16::from_array(bytes)).to_bitmask()) << (16 * index);
    }
    mask
}

fn is_word_byte(byte: u8) -> bool {
    byte.is_ascii_alphanumeric() || !byte.is_ascii()
}

/// Returns the end of the span that starts at `start` of `text`. The general path joins no two words
/// across it, however it normalizes the characters that are not ASCII.
fn find_span_end(text: &str, padded: &[u8], mut start: usize, rules: SpanRules) -> usize {
    let find_word_end = |start: usize| {
        let bytes = padded[start..].iter();
        start + bytes.take_while(|&&byte| is_word_byte(byte)).count()
    };
    let mut end = find_word_end(start);
    while rules.joins_numbers && is_word_byte(padded[end + 1]) {
        let (separator, word) = (char::from(padded[end]), &text[start..end]);
        let may_end_number = word.ends_with(|last: char| {
            last.is_ascii_digit() || !last.is_ascii() && !is_plain_letter(last)
        });
        let is_joined = if is_decimal_separator(separator) {
            may_end_number && !padded[end + 1].is_ascii_alphabetic()
        } else {
            start = end + 1;
            rules.joins_hyphens && is_hyphen(separator)
                || rules.joins_fractions
                    && separator == '/'
                    && may_end_number
                    && !padded[start].is_ascii_alphabetic()
                || may_end_number
                    && is_compound_gap(separator)
                    && (is_number(word) || !word.is_ascii())
                    && {
                        let next = &text[start..find_word_end(start)];
                        !next.is_ascii() || is_unit_in_any_case(next)
                    }
        };
        if !is_joined {
            break;
        }
        end = find_word_end(end + 1);
    }
    end
}

fn is_unit_in_any_case(word: &str) -> bool {
    let mut buffer = [0; MAX_UNIT_BYTES];
    buffer.get_mut(..word.len()).is_some_and(|lowercase| {
        lowercase.copy_from_slice(word.as_bytes());
        lowercase.make_ascii_lowercase();
        str::from_utf8(lowercase).is_ok_and(is_unit)
    })
}

/// The terms of a span that needs no general path.
enum SpanTerms {
    Word(ShortTerm),
    Quantity([ShortTerm; 3]),
}

/// Returns the end of the span that starts at `start` of `text`, and its terms if they are short.
#[inline(never)]
fn parse_span(
    text: &str,
    padded: &[u8],
    start: usize,
    rules: SpanRules,
) -> (usize, Option<SpanTerms>) {
    let end = find_span_end(text, padded, start, rules);
    let create_term = |start: usize, length: usize| {
        ShortTerm::from_ascii_word(padded[start..].first_chunk()?, length)
    };
    let parse_terms = || {
        let (span, word) = (&text[start..end], create_term(start, end - start)?);
        let suffix = span.trim_start_matches(is_in_number);
        let unit = suffix.trim_start_matches(is_compound_gap);
        if suffix.len() == span.len() || !is_unit_in_any_case(unit) {
            let is_word = !span.contains(|it| is_compound_gap(it) || it == '/');
            return is_word.then_some(SpanTerms::Word(word));
        }
        (!rules.joins_fractions || !text[..start].ends_with('.')).then_some(())?;
        let number = create_term(start, span.len() - suffix.len())?;
        let unit = create_term(end - unit.len(), unit.len())?;
        Some(SpanTerms::Quantity([
            number,
            number.append_term(unit),
            unit,
        ]))
    };
    (end, parse_terms())
}

/// Returns the offset from which the general path reads the span at `start`. NFC composes `<`, `=` and `>`
/// with a following U+0338, so that includes the span's separator. Whether a point starts a number depends
/// on the byte before it.
fn find_context_start(padded: &[u8], start: usize, rules: SpanRules) -> usize {
    match padded[..start] {
        [.., previous, b'.'] if rules.joins_fractions && is_word_byte(previous) => start,
        [.., _, b'.'] if rules.joins_fractions => start - 2,
        _ => start.saturating_sub(1),
    }
}

/// Passes the spans of `text` to `visit` in order.
#[inline(always)]
pub fn visit_spans(
    text: &str,
    rules: SpanRules,
    buffers: &mut SpanBuffers,
    mut visit: impl FnMut(Span<'_>),
) {
    let (padded, mut count) = (&mut buffers.padded, 0);
    let terms = reserve_values(&mut buffers.terms, MAX_SPAN_TOKEN_COUNT);
    padded.clear();
    padded.extend_from_slice(text.as_bytes());
    padded.extend_from_slice(&[0; CHUNK_BYTES + 16]);
    let mut offset = 0;
    while offset < text.len() {
        prefetch_offset(text.as_bytes(), offset + PREFETCH_DISTANCE_BYTES);
        let window: &[u8; CHUNK_BYTES + 16] = padded[offset..].first_chunk().expect("padded");
        let chunk = window.first_chunk().expect("the window is longer");
        let digits = compute_mask(chunk, |bytes| is_in_range(bytes, b'0', b'9'));
        let mask = digits
            | compute_mask(chunk, |bytes| {
                is_in_range(bytes | u8x16::splat(0x20), b'a', b'z') | bytes
            });
        let (mut starts, mut ends) = (mask & !(mask << 1), !mask & (mask << 1));
        // The start or the end of each word that `rules` may join with the next, or split.
        let mut joints = 0;
        if digits != 0 && rules.joins_numbers {
            let separators = compute_mask(chunk, |bytes| is_in_range(bytes, b',', b'.'));
            joints = starts & digits | digits << 1 & separators;
        }
        if rules.joins_hyphens {
            joints |= ends & compute_mask(chunk, |bytes| bytes.simd_eq(u8x16::splat(b'-')));
        }
        ends &= joints.wrapping_sub(1) & !joints;
        while ends != 0 {
            let start = starts.trailing_zeros() as usize % CHUNK_BYTES;
            let length = ends.trailing_zeros() as usize - start;
            let bytes = window[start..].first_chunk().expect("the window is longer");
            let Some(term) = ShortTerm::from_ascii_word(bytes, length) else {
                break;
            };
            terms[count] = term;
            count += 1;
            starts &= starts - 1;
            ends &= ends - 1;
        }
        // The next chunk starts at the first remaining word, if there is one.
        offset += starts.trailing_zeros() as usize;
        if ends | joints != 0 || mask == u64::MAX {
            let (end, span_terms) = parse_span(text, padded, offset, rules);
            if let Some(SpanTerms::Word(term)) = span_terms {
                terms[count] = term;
                count += 1;
            } else {
                visit(Span::Tokens(&terms[..take(&mut count)]));
                match span_terms {
                    Some(SpanTerms::Quantity(it)) => visit(Span::Quantity(&text[offset..end], &it)),
                    _ => visit(Span::Text(
                        &text[find_context_start(padded, offset, rules)..end],
                    )),
                }
            }
            offset = end;
        }
        if count >= MAX_SPAN_TOKEN_COUNT - CHUNK_BYTES / 2 || offset >= text.len() {
            visit(Span::Tokens(&terms[..take(&mut count)]));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::super::normalization::normalize_text;
    use super::*;

    #[test]
    fn no_plain_letter_ends_a_number() {
        for letter in ('\0'..=char::MAX).filter(|&it| is_plain_letter(it)) {
            let normalized = normalize_text(&format!("1{letter}"), false, 4);
            assert!(!normalized.ends_with(is_in_number), "{letter:?}");
        }
    }
}
