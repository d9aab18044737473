//! Locates the tokens of a text in its code points before normalization.

use std::ops::Range;

use stagedex_core::{Result, memory, record_steps};

use super::compounds::{join_word, visit_compound_spellings};
use super::names::BaseTokenizer;
use super::normalization::{PART_SEPARATORS, continues_marks};
use super::quantity::{find_offset, is_compound_gap};
use super::runs::{RunClass, break_if};
use super::token::TokenSink;
use super::unspaced::Clusters;
use super::{TextRole, TextToken, Tokenizer};

/// Normalization joins at most this many characters, marks aside.
const MAX_JOINED_LENGTH: usize = 32;
/// The offset and the start of a cluster, each in a vector that has doubled.
const CLUSTER_BYTES: usize = 4 * size_of::<usize>();
/// The work to normalize or fold one character.
const CHARACTER_STEP_COUNT: usize = 16;

impl Tokenizer {
    /// Passes each token that a build indexes for `text` to `visit`, with its range of code points.
    pub fn visit_located_tokens(
        &mut self,
        text: &str,
        visit: &mut dyn FnMut(TextToken<'_>, Range<u32>) -> Result<()>,
    ) -> Result<()> {
        let (splitter, mut position) = (self.get_splitter(), 0);
        let normalized = splitter.try_normalize_text(text)?;
        let origins = (!text.is_ascii()).then(|| {
            list_origins(text, &normalized, |it| {
                splitter.normalize_text(it).into_owned()
            })
        });
        let origins = origins.transpose()?;
        let (emits_compounds, version) = (self.emits_compounds(), self.version);
        // The byte offset and the index of the first character of the current slice.
        let (mut offset, mut first_index) = (0, 0);
        // Emits `run`, which is `slice` of `normalized` or its joined words, after `gap` positions.
        let mut emit_slice = |class: RunClass, slice: &str, run: &str, gap: u32| {
            let previous_offset = std::mem::replace(&mut offset, find_offset(&normalized, slice));
            let count_characters = |range| iterate_characters(&normalized[range]).count();
            if previous_offset <= offset {
                first_index += count_characters(previous_offset..offset);
            } else {
                first_index -= count_characters(offset..previous_offset);
            }
            let (layout, first_position) = (self.describe_run(class, slice)?, position + gap);
            let mut locate_token = |token: TextToken<'_>| {
                let indexes =
                    layout.locate_token(token.term, (token.position - first_position) as usize);
                // A word between whitespace may have only invisible separators.
                if indexes.is_empty() {
                    return Ok(());
                }
                let [first, last] =
                    [indexes.start, indexes.end - 1].map(|index| first_index + index);
                visit(
                    token,
                    match &origins {
                        Some(origins) => origins[first].start..origins[last].end,
                        None => first as u32..last as u32 + 1,
                    },
                )
            };
            let mut sink = TokenSink::new(TextRole::Document, &mut locate_token);
            sink.position = first_position;
            self.emit_normalized_run(class, run, &mut sink);
            position = sink.finish_text()?;
            Ok(())
        };
        let mut status = Ok(());
        splitter.visit_runs(&normalized, |class, run| {
            status = emit_slice(class, run, run, 0);
            break_if(status.is_err())
        });
        if emits_compounds && status.is_ok() {
            visit_compound_spellings(&normalized, version, |words| {
                for (index, slice) in words.iter().enumerate() {
                    if status.is_ok() {
                        let word = String::from_iter(join_word(slice));
                        status = emit_slice(RunClass::Word, slice, &word, u32::from(index == 0));
                    }
                }
            });
        }
        status
    }

    fn describe_run(&self, class: RunClass, run: &str) -> Result<RunLayout> {
        let mut layout = RunLayout {
            length: iterate_characters(run).count(),
            stride: 1,
            ..RunLayout::default()
        };
        if let RunClass::Quantity(quantity) = class {
            let lengths = quantity
                .split_run(run)
                .map(|it| iterate_characters(it).count());
            layout.quantity_lengths = Some(lengths);
        } else if class == RunClass::Emoji {
            // Its token is the whole run.
        } else if class != RunClass::Word {
            memory::try_grow((2 * run.len() + layout.length * CLUSTER_BYTES) as u64)?;
            let joined = String::from_iter(iterate_characters(run));
            let clusters = Clusters::new(&joined, self.joins_marks(class));
            let lengths = (0..clusters.cluster_count())
                .map(|index| clusters.get_text((index, index + 1)).chars().count());
            layout.starts = lengths
                .scan(0, |end, length| Some(std::mem::replace(end, *end + length)))
                .collect();
            layout.stride = self.get_cluster_stride();
        } else if matches!(self.base, BaseTokenizer::Ngram { .. }) {
            layout.starts = memory::try_allocate(layout.length)?;
            let characters = iterate_characters(run).enumerate();
            for (index, character) in characters.filter(|it| !is_compound_gap(it.1)) {
                let length = self
                    .rules
                    .fold_input_word(character.encode_utf8(&mut [0; 4]))
                    .chars()
                    .count();
                record_steps(CHARACTER_STEP_COUNT)?;
                memory::try_reserve(&mut layout.starts, length)?;
                layout.starts.extend(std::iter::repeat_n(index, length));
            }
            (layout.stride, layout.is_folded) = (self.rules.get_ngram_distance() as usize, true);
        }
        Ok(layout)
    }
}

/// How the positions of a run's tokens correspond to its characters.
#[derive(Default)]
struct RunLayout {
    /// The number of characters.
    length: usize,
    /// The first character of the tokens at every `stride` positions. It is empty if each token is the
    /// whole run.
    starts: Vec<usize>,
    stride: usize,
    /// Whether a character of a term is an element of `starts`, instead of a character of the run.
    is_folded: bool,
    /// The numbers of characters of a quantity's number and of its unit.
    quantity_lengths: Option<[usize; 2]>,
}

impl RunLayout {
    /// Returns the indexes of its characters. `position` is relative to the run.
    fn locate_token(&self, term: &str, position: usize) -> Range<usize> {
        match self.quantity_lengths {
            Some([_, unit_length]) if position > 0 => {
                return self.length - unit_length..self.length;
            }
            Some([number_length, _]) if !term.contains(char::is_alphabetic) => {
                return 0..number_length;
            }
            _ => {}
        }
        let (index, term_length) = (position / self.stride, term.chars().count().max(1));
        let Some(&start) = self.starts.get(index) else {
            return 0..self.length;
        };
        let last = if self.is_folded {
            self.starts.get(index + term_length - 1).copied()
        } else {
            Some(start + term_length - 1)
        };
        start..last.map_or(self.length, |last| self.length.min(last + 1))
    }
}

fn iterate_characters(normalized: &str) -> impl Iterator<Item = char> + Clone {
    normalized
        .chars()
        .filter(|character| !PART_SEPARATORS.contains(character))
}

/// Returns for each of [`iterate_characters`] of `normalized` the code points of `text` that produced it.
///
/// They are the shortest piece of `text`, with its marks, whose normalization continues `normalized`.
fn list_origins(
    text: &str,
    normalized: &str,
    normalize: impl Fn(&str) -> String,
) -> Result<Vec<Range<u32>>> {
    let mut origins = memory::try_allocate(normalized.chars().count())?;
    let mut remaining = iterate_characters(normalized);
    let (mut start_offset, mut start, mut end, mut joined_length) = (0, 0, 0, 0);
    let mut characters = text.char_indices().peekable();
    while let Some((offset, character)) = characters.next() {
        record_steps(CHARACTER_STEP_COUNT)?;
        end += 1;
        if characters
            .peek()
            .is_some_and(|&(_, next)| !next.is_ascii() && continues_marks(next))
        {
            continue;
        }
        let end_offset = offset + character.len_utf8();
        let mut rest = remaining.clone();
        let is_unchanged = |next: char| next.eq_ignore_ascii_case(&character);
        let mut length = 1;
        if offset != start_offset || !rest.next().is_some_and(is_unchanged) {
            let piece = normalize(&text[start_offset..end_offset]);
            (rest, length) = (remaining.clone(), iterate_characters(&piece).count());
            if !iterate_characters(&piece).eq(rest.by_ref().take(length)) {
                joined_length += 1;
                if joined_length == MAX_JOINED_LENGTH {
                    break;
                }
                continue;
            }
        }
        origins.extend(std::iter::repeat_n(start..end, length));
        (remaining, start_offset, start, joined_length) = (rest, end_offset, end, 0);
    }
    let end = end + characters.count() as u32;
    origins.extend(remaining.map(|_| start.min(end - 1)..end));
    Ok(origins)
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn located_tokens_are_the_indexed_ones_and_ascend_within_the_text() {
        let pieces = "a|I|the|Running| | |-|<|7|é|e|\u{301}|\u{338}|ß|æ|ﬁ|Σ|İ|\u{307}|™|½|¹|₂|\u{AD}|\u{200B}|b\u{2062}|北京|大学|ｶ|ﾞ|ー|\
                      학|\u{1112}|\u{1161}|\u{11A8}|ㅎ|\u{302E}|ข้าว|\u{E4D}|\u{E32}|ຫ|ນ|كَ|ـ|😀|ﷺ|\
                      16|7|.|,| | |-|GB|m|m2|/|1/|2|¾|¹|\u{AD}|👩|㎏|５|гб|\u{A0}|\u{2011}|\u{200D}|🏽|🇩|\u{E0067}|\u{FE0F}";
        let (pieces, random) = (
            Vec::from_iter(pieces.split('|')),
            &mut StdRng::seed_from_u64(1),
        );
        for name in [
            "default",
            "whitespace",
            "chinese",
            "turkish",
            "french+ascii_folding",
            "ngram2",
            "ngram3+ascii_folding",
        ] {
            for version in 1..=stagedex_core::TOKENIZER_VERSION {
                let mut tokenizer = Tokenizer::new(Some(name), version).unwrap();
                for (index, length) in (0..12).chain([60]).cycle().take(6000).enumerate() {
                    // The last pieces form numbers, units and emoji, and they often must be adjacent.
                    let pieces = &pieces[index % 2 * (pieces.len() - 26)..];
                    let mut text =
                        String::from_iter((0..length).map(|_| *pieces.choose(random).unwrap()));
                    let (mut expected, mut actual, mut last_range) = (Vec::new(), Vec::new(), 0..0);
                    text.push_str(" xy");
                    let length = text.chars().count() as u32;
                    let mut terms = Vec::new();
                    tokenizer
                        .visit_document_terms(&text, &mut |term| {
                            terms.push(term.to_vec());
                            Ok(())
                        })
                        .unwrap();
                    tokenizer
                        .visit_tokens(&text, TextRole::Document, &mut |token| {
                            expected.push((token.term.to_owned(), token.position));
                            Ok(())
                        })
                        .unwrap();
                    tokenizer
                        .visit_located_tokens(&text, &mut |token, range| {
                            assert!(
                                !range.is_empty() && range.end <= length,
                                "{name} {version} {text:?}"
                            );
                            actual.push((token.term.to_owned(), token.position));
                            if token.term == "xy" {
                                last_range = range;
                            }
                            Ok(())
                        })
                        .unwrap();
                    assert_eq!(actual, expected, "{name} {version} {text:?}");
                    let actual_terms = actual.iter().map(|(term, _)| term.as_bytes());
                    assert!(actual_terms.eq(&terms), "{name} {version} {text:?}");
                    assert_eq!(last_range, length - 2..length, "{name} {version} {text:?}");
                }
            }
        }
    }
}
