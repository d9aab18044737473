//! Splits text into runs: maximal sequences of letters, digits and marks of one class of scripts.

use std::ops::ControlFlow::{self, Break, Continue};

use icu_properties::CodePointMapData;
use icu_properties::props::{GeneralCategory, GeneralCategoryGroup, Script};
use icu_segmenter::GraphemeClusterSegmenter;

use super::normalization::{
    PART_SEPARATORS, ZERO_WIDTH_JOINER, continues_emoji, is_emoji, is_mark,
};
use super::quantity::{Quantity, is_decimal_separator};

const WORD_CATEGORIES: GeneralCategoryGroup = GeneralCategoryGroup::Letter
    .union(GeneralCategoryGroup::Number)
    .union(GeneralCategoryGroup::Mark);

/// Length and voicing signs that both kana scripts use, so that their script is `Common`.
const SHARED_KANA: [char; 4] = ['\u{30FC}', '\u{FF70}', '\u{FF9E}', '\u{FF9F}'];

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum RunClass {
    /// One word of a script that separates words.
    Word,
    /// A number and its unit, as one word or two.
    Quantity(Quantity),
    /// One emoji, which may be a sequence of characters.
    Emoji,
    Han,
    Katakana,
    /// Korean, which attaches particles to words.
    Hangul,
    /// A script without spaces for which ICU4X has a dictionary.
    Dictionary(Script),
    /// Any other script without spaces.
    Syllables,
}

/// Returns `None` for a separator.
fn classify_character_version_1(character: char) -> Option<RunClass> {
    let category = CodePointMapData::<GeneralCategory>::new().get(character);
    let class = match CodePointMapData::<Script>::new().get(character) {
        Script::Han => RunClass::Han,
        Script::Hiragana | Script::Katakana => RunClass::Syllables,
        Script::Common if SHARED_KANA.contains(&character) => RunClass::Syllables,
        _ => RunClass::Word,
    };
    WORD_CATEGORIES.contains(category).then_some(class)
}

/// Returns `None` for a separator. `previous` is the class of the preceding character.
fn classify_character(character: char, previous: Option<RunClass>) -> Option<RunClass> {
    match CodePointMapData::<GeneralCategory>::new().get(character) {
        GeneralCategory::NonspacingMark | GeneralCategory::SpacingMark => return previous,
        GeneralCategory::EnclosingMark => return None,
        GeneralCategory::DecimalNumber => return Some(RunClass::Word),
        _ => {}
    }
    classify_script(character)
}

/// Like [`classify_character`], but a mark of a script without spaces may start a run, because a
/// phrase may start inside a cluster.
fn classify_character_version_3(character: char, previous: Option<RunClass>) -> Option<RunClass> {
    if PART_SEPARATORS.contains(&character) {
        previous
    } else if previous.is_none() && is_mark(character) {
        classify_script(character)
            .filter(|class| matches!(class, RunClass::Dictionary(_) | RunClass::Syllables))
    } else {
        classify_character(character, previous)
    }
}

/// Like [`classify_character_version_3`], for the character at `offset` of `text`. As in Unicode's word
/// boundaries, a point or a comma joins two digits, and emoji and katakana form words.
fn classify_character_version_4(
    text: &str,
    (offset, character): (usize, char),
    previous: Option<RunClass>,
) -> Option<RunClass> {
    if character.is_ascii() {
        let is_digit = |offset: usize| text.as_bytes().get(offset).is_some_and(u8::is_ascii_digit);
        let is_in_word = character.is_ascii_alphanumeric()
            || is_decimal_separator(character)
                && is_digit(offset.wrapping_sub(1))
                && is_digit(offset + 1);
        return is_in_word.then_some(RunClass::Word);
    }
    let follows_emoji = previous == Some(RunClass::Emoji);
    match classify_character_version_3(character, previous.filter(|_| !follows_emoji)) {
        None if is_emoji(character) || follows_emoji && continues_emoji(character) => {
            Some(RunClass::Emoji)
        }
        Some(RunClass::Syllables)
            if CodePointMapData::<Script>::new().get(character) == Script::Katakana
                || SHARED_KANA.contains(&character) && previous != Some(RunClass::Syllables) =>
        {
            Some(RunClass::Katakana)
        }
        class => class,
    }
}

fn classify_script(character: char) -> Option<RunClass> {
    let class = classify_character_version_1(character)?;
    Some(match CodePointMapData::<Script>::new().get(character) {
        Script::Hangul => RunClass::Hangul,
        script @ (Script::Thai | Script::Lao | Script::Khmer | Script::Myanmar) => {
            RunClass::Dictionary(script)
        }
        Script::Balinese
        | Script::Bopomofo
        | Script::Buginese
        | Script::Javanese
        | Script::NewTaiLue
        | Script::Nushu
        | Script::TaiLe
        | Script::TaiTham
        | Script::TaiViet
        | Script::Tangut
        | Script::Yi => RunClass::Syllables,
        _ => class,
    })
}

#[inline]
pub fn break_if(condition: bool) -> ControlFlow<()> {
    if condition { Break(()) } else { Continue(()) }
}

fn split_runs<'a>(
    text: &'a str,
    classify: impl Fn((usize, char), Option<RunClass>) -> Option<RunClass>,
    mut visit: impl FnMut(RunClass, &'a str) -> ControlFlow<()>,
) -> ControlFlow<()> {
    let (mut start, mut previous) = (0, None);
    for (offset, character) in text.char_indices().chain([(text.len(), ' ')]) {
        let class = classify((offset, character), previous);
        if class != previous {
            if let Some(previous) = previous {
                visit(previous, &text[start..offset])?;
            }
            (start, previous) = (offset, class);
        }
    }
    Continue(())
}

/// Passes each run of `normalized_text` to `visit`.
pub fn visit_runs(
    normalized_text: &str,
    visit: impl FnMut(RunClass, &str) -> ControlFlow<()>,
) -> ControlFlow<()> {
    let classify = |(_, character), previous| classify_character(character, previous);
    split_runs(normalized_text, classify, visit)
}

/// Like [`visit_runs`], as tokenizer version 3 defines. A run may contain [`PART_SEPARATORS`].
pub fn visit_runs_version_3(
    normalized_text: &str,
    visit: impl FnMut(RunClass, &str) -> ControlFlow<()>,
) -> ControlFlow<()> {
    let classify = |(_, character), previous| classify_character_version_3(character, previous);
    split_runs(normalized_text, classify, visit)
}

/// Like [`visit_runs_version_3`], as tokenizer version 4 defines, but no run is a quantity.
pub fn visit_runs_version_4<'a>(
    normalized_text: &'a str,
    mut visit: impl FnMut(RunClass, &'a str) -> ControlFlow<()>,
) -> ControlFlow<()> {
    let classify = |it, previous| classify_character_version_4(normalized_text, it, previous);
    split_runs(normalized_text, classify, |class, run| {
        if class != RunClass::Emoji {
            return visit(class, run);
        }
        let mut start = 0;
        for end in GraphemeClusterSegmenter::new().segment_str(run).skip(1) {
            visit(class, run[start..end].trim_end_matches(ZERO_WIDTH_JOINER))?;
            start = end;
        }
        Continue(())
    })
}

/// Like [`visit_runs_version_4`], but a number and its unit are one run.
pub fn visit_runs_with_quantities(
    normalized_text: &str,
    mut visit: impl FnMut(RunClass, &str) -> ControlFlow<()>,
) -> ControlFlow<()> {
    // A word that the next run may be the unit of.
    let mut pending_word = None;
    visit_runs_version_4(normalized_text, |class, run| {
        let is_word = class == RunClass::Word;
        if let Some(word) = pending_word.take() {
            match Quantity::parse_words(normalized_text, [word, run]).filter(|_| is_word) {
                Some((run, quantity)) => return visit(RunClass::Quantity(quantity), run),
                None => visit(RunClass::Word, word)?,
            }
        }
        if !is_word {
            visit(class, run)
        } else if let Some(quantity) = Quantity::parse_word(run) {
            visit(RunClass::Quantity(quantity), run)
        } else {
            pending_word = Some(run);
            Continue(())
        }
    })?;
    pending_word.map_or(Continue(()), |word| visit(RunClass::Word, word))
}

/// Like [`visit_runs`], as tokenizer version 1 defines.
pub fn visit_runs_version_1(
    normalized_text: &str,
    visit: impl FnMut(RunClass, &str) -> ControlFlow<()>,
) -> ControlFlow<()> {
    split_runs(
        normalized_text,
        |(_, character), _| classify_character_version_1(character),
        visit,
    )
}
