//! Maps the spellings of one text to one sequence of characters.

use std::borrow::Cow;
use std::convert::Infallible;
use std::ops::ControlFlow::Break;

use icu_casemap::CaseMapperBorrowed;
use icu_normalizer::{ComposingNormalizerBorrowed, DecomposingNormalizerBorrowed};
use icu_properties::props::{
    DefaultIgnorableCodePoint, Emoji, ExtendedPictographic, GeneralCategory, GeneralCategoryGroup,
    Script,
};
use icu_properties::{CodePointMapData, CodePointSetData};

use stagedex_core::{Result, check_job, memory};

use super::runs::visit_runs_version_3;

/// A text is normalized in windows of at least this size.
const WINDOW_BYTES: usize = 64 << 10;
/// What one step allocates for a window. One that is much longer has only marks, which do not expand.
const WINDOW_COPY_COUNT: usize = 2;
/// NFKC turns U+FDFA into a phrase.
const MAX_EXPANSION_FACTOR: usize = 11;

const ZERO_WIDTH_SPACE: char = '\u{200B}';
pub const ZERO_WIDTH_JOINER: char = '\u{200D}';
const HALFWIDTH_VOICING_SIGNS: [char; 2] = ['\u{FF9E}', '\u{FF9F}'];

/// The start and the end of attached symbols in normalized text, across which nothing is composed.
/// Both are default-ignorable, so none remains from the input.
pub const PART_SEPARATORS: [char; 2] = [SYMBOL_START, SYMBOL_END];
const SYMBOL_START: char = '\u{2062}';
const SYMBOL_END: char = '\u{2063}';

/// Sequences that NFKC and case folding produce, with the spelling that queries and the Thai and
/// Lao dictionaries use.
const RECOMPOSITIONS: [(char, char, char); 5] = [
    ('i', '\u{307}', 'i'),
    ('\u{E4D}', '\u{E32}', '\u{E33}'),
    ('\u{ECD}', '\u{EB2}', '\u{EB3}'),
    (LAO_HO_SUNG, LAO_DIGRAPH_ENDS[0], '\u{EDC}'),
    (LAO_HO_SUNG, LAO_DIGRAPH_ENDS[1], '\u{EDD}'),
];
const LAO_HO_SUNG: char = '\u{EAB}';
const LAO_DIGRAPH_ENDS: [char; 2] = ['\u{E99}', '\u{EA1}'];

/// Returns `phrase` with each combination of the letters that complete a Lao digraph at its ends.
/// Normalization joins those with their neighbors in a document.
pub fn complete_digraphs(phrase: &str, version: u32) -> Vec<String> {
    // A symbol such as `™` is a word once it is normalized, and some letters are no word.
    let normalize_character =
        |character: char| normalize_text(character.encode_utf8(&mut [0; 4]), false, 2);
    let is_separator = |character: char| {
        !(version >= 4 && is_emoji(character))
            && visit_runs_version_3(&normalize_character(character), |_, _| Break(())).is_continue()
    };
    let phrase = phrase.trim_start_matches(is_separator);
    // A mark that starts no run still continues the last one, unless a separator precedes it.
    let mut end = phrase.trim_end_matches(is_separator).len();
    let suffix_start = end;
    for (offset, character) in phrase[suffix_start..].char_indices() {
        let normalized = normalize_character(character);
        if normalized.starts_with(is_mark) {
            end = suffix_start + offset + character.len_utf8();
        } else if !normalized.is_empty() {
            break;
        }
    }
    let phrase = &phrase[..end];
    let mut spellings = vec![phrase.to_owned()];
    if phrase.ends_with(LAO_HO_SUNG) {
        spellings.extend(LAO_DIGRAPH_ENDS.map(|end| format!("{phrase}{end}")));
    }
    if phrase.starts_with(LAO_DIGRAPH_ENDS) {
        let prefixed = spellings.iter().map(|it| format!("{LAO_HO_SUNG}{it}"));
        spellings.extend(Vec::from_iter(prefixed));
    }
    spellings.split_off(1)
}

/// Applies NFKC and case folding, and removes the characters that do not distinguish words.
/// `is_turkic` pairs `I` with `ı` instead of `i`. From `version` 3, it inserts [`PART_SEPARATORS`] around
/// each sequence of attached symbols and each Korean letter outside a syllable. From 4, it keeps the
/// sequences of emoji, without their skin tones.
pub fn normalize_text(text: &str, is_turkic: bool, version: u32) -> String {
    let reserve_bytes = |_| Ok::<_, Infallible>(());
    let Ok(normalized) = normalize_windows(text, is_turkic, version, WINDOW_BYTES, reserve_bytes);
    normalized
}

/// Like [`normalize_text`], but fails if the current job is cancelled or lacks the memory.
pub fn try_normalize_text(text: &str, is_turkic: bool, version: u32) -> Result<String> {
    if text.len() * MAX_EXPANSION_FACTOR <= WINDOW_BYTES {
        return Ok(normalize_text(text, is_turkic, version));
    }
    normalize_windows(text, is_turkic, version, WINDOW_BYTES, |size_bytes| {
        check_job()?;
        memory::try_grow(size_bytes as u64)
    })
}

/// Returns the bytes that `text` allocates in order to take `additional_bytes`.
pub fn count_growth_bytes(text: &String, additional_bytes: usize) -> usize {
    let needs_growth = text.len() + additional_bytes > text.capacity();
    usize::from(needs_growth) * text.capacity().max(additional_bytes)
}

/// Whether neither normalization nor case folding joins `character` with those before it.
fn starts_window(character: char) -> bool {
    const JOINING_JAMO: std::ops::RangeInclusive<char> = '\u{1160}'..='\u{11FF}';
    let mut parts =
        DecomposingNormalizerBorrowed::new_nfkd().normalize_iter([character].into_iter());
    // Some letters of Kirat Rai combine with the preceding one.
    parts.next().is_some_and(|first| {
        !is_mark(first)
            && !JOINING_JAMO.contains(&first)
            && !('\u{16D40}'..='\u{16D7F}').contains(&first)
    })
}

/// `reserve_bytes` precedes each window, and each large allocation.
fn normalize_windows<E>(
    text: &str,
    is_turkic: bool,
    version: u32,
    window_bytes: usize,
    reserve_bytes: impl Fn(usize) -> Result<(), E>,
) -> Result<String, E> {
    if text.is_ascii() && !is_turkic {
        reserve_bytes(text.len())?;
        return Ok(text.to_ascii_lowercase());
    }
    let (mut normalized, composer) = (String::new(), ComposingNormalizerBorrowed::new_nfkc());
    let mut append_window = |window: &str| {
        reserve_bytes(WINDOW_COPY_COUNT * window.len())?;
        let composed = composer.normalize(window);
        reserve_bytes(WINDOW_COPY_COUNT * composed.len())?;
        let folded = fold_case(&composed, is_turkic);
        reserve_bytes(WINDOW_COPY_COUNT * folded.len())?;
        let composed = composer.normalize(&folded);
        let length = composed
            .len()
            .max(text.len().saturating_sub(normalized.capacity()));
        reserve_bytes(count_growth_bytes(&normalized, length))?;
        normalized.reserve(length);
        append_recomposed(&composed, &mut normalized);
        Ok(())
    };
    let ignorable = CodePointSetData::new::<DefaultIgnorableCodePoint>();
    let mut visible = String::with_capacity(text.len().min(window_bytes));
    let mut follows_symbol = false;
    let keeps_emoji = version >= 4;
    for character in text.chars() {
        if keeps_emoji && is_skin_tone(character) {
            continue;
        }
        if version >= 3 && !is_mark(character) && !ignorable.contains(character) {
            let is_letter = is_compatibility_jamo(character);
            let is_symbol = is_letter || is_attached_symbol(character);
            if is_letter || is_symbol != follows_symbol {
                visible.push(if is_symbol { SYMBOL_START } else { SYMBOL_END });
            }
            follows_symbol = is_symbol;
        }
        if character.is_ascii() {
            visible.push(character);
        } else if character == ZERO_WIDTH_SPACE {
            visible.push(' ');
        } else if is_separate_symbol(character) && !(keeps_emoji && is_emoji(character)) {
            visible.extend([' ', character, ' ']);
        } else if !ignorable.contains(character)
            || keeps_emoji
                && continues_emoji(character)
                && visible.ends_with(|last| is_emoji(last) || is_emoji_tag(last))
        {
            visible.push(character);
        }
        if visible.len() > window_bytes
            && let Some((end, last)) = visible.char_indices().next_back()
        {
            if starts_window(last) {
                append_window(&visible[..end])?;
                visible.drain(..end);
            } else if let growth_bytes @ 1.. = count_growth_bytes(&visible, 16) {
                reserve_bytes(growth_bytes)?;
                visible.reserve(16);
            }
        }
    }
    append_window(&visible)?;
    Ok(normalized)
}

fn fold_case(text: &str, is_turkic: bool) -> Cow<'_, str> {
    if is_turkic {
        CaseMapperBorrowed::new().fold_turkic_string(text)
    } else {
        CaseMapperBorrowed::new().fold_string(text)
    }
}

/// Appends `composed` with the [`RECOMPOSITIONS`], and without optional signs.
fn append_recomposed(composed: &str, normalized: &mut String) {
    for character in composed.chars() {
        let mut pairs = RECOMPOSITIONS.iter();
        if let Some(pair) = pairs.find(|pair| pair.1 == character && normalized.ends_with(pair.0)) {
            normalized.pop();
            normalized.push(pair.2);
        } else if !is_optional_sign(character) {
            normalized.push(character);
        }
    }
}

/// Returns `run` without [`PART_SEPARATORS`].
pub fn remove_separators(run: &str) -> Cow<'_, str> {
    if run.is_ascii() {
        run.into()
    } else {
        run.replace(PART_SEPARATORS, "").into()
    }
}

/// Returns the word `run` with its attached symbols, and then without those at its ends.
pub fn iterate_spellings(run: &str) -> impl Iterator<Item = Cow<'_, str>> {
    let joined = remove_separators(run);
    let part = (joined.len() < run.len()).then(|| strip_symbols(run));
    [joined].into_iter().chain(part.flatten().map(Cow::from))
}

/// Returns `run` without the symbols at its ends, or `None` if that is empty or contains a symbol.
/// `run` has at least one of [`PART_SEPARATORS`].
pub fn strip_symbols(run: &str) -> Option<&str> {
    // A run may start inside a symbol, whose start is then not in the run.
    let parts = run.split(SYMBOL_START).enumerate();
    let parts = parts.filter_map(|(index, part)| match part.split_once(SYMBOL_END) {
        Some((_, suffix)) => Some(suffix),
        None => (index == 0).then_some(part),
    });
    let mut parts = parts.filter(|part| !part.is_empty());
    parts.next().filter(|_| parts.next().is_none())
}

/// Whether `character` starts an emoji. Signs that are mostly written as text do not, nor do those
/// that NFKC turns into letters.
pub fn is_emoji(character: char) -> bool {
    character > '®' && CodePointSetData::new::<Emoji>().contains(character) && is_nfkc(character)
}

/// Whether `character` is an invisible part of a sequence of emoji.
pub fn continues_emoji(character: char) -> bool {
    character == ZERO_WIDTH_JOINER || is_emoji_tag(character)
}

/// Whether `character` spells the region of a flag such as that of Scotland.
fn is_emoji_tag(character: char) -> bool {
    matches!(character, '\u{E0020}'..='\u{E007F}')
}

fn is_skin_tone(character: char) -> bool {
    matches!(character, '\u{1F3FB}'..='\u{1F3FF}')
}

fn is_nfkc(character: char) -> bool {
    ComposingNormalizerBorrowed::new_nfkc().is_normalized(character.encode_utf8(&mut [0; 4]))
}

/// Whether `character` is a letter that is still a letter once it is normalized. The presentation
/// forms include some that are not.
pub fn is_plain_letter(character: char) -> bool {
    let category = CodePointMapData::<GeneralCategory>::new().get(character);
    character < '\u{FB00}'
        && category != GeneralCategory::ModifierLetter
        && GeneralCategoryGroup::Letter.contains(category)
        && !CodePointSetData::new::<DefaultIgnorableCodePoint>().contains(character)
}

/// Whether NFKC may turn `character` into letters or digits that are no part of the adjacent word,
/// as in `Acme™` and `1½`.
fn is_separate_symbol(character: char) -> bool {
    matches!(character, '℠' | '№' | '℡' | '℻' | '¼'..='¾' | '⅐'..='⅞')
        || CodePointSetData::new::<ExtendedPictographic>().contains(character)
}

/// Whether `character` may continue the adjacent word, as in `H₂O`, or not, as in `footnote¹`.
fn is_attached_symbol(character: char) -> bool {
    match CodePointMapData::<GeneralCategory>::new().get(character) {
        GeneralCategory::OtherNumber | GeneralCategory::LetterNumber => true,
        // The halfwidth voicing signs must compose with their kana.
        _ if HALFWIDTH_VOICING_SIGNS.contains(&character) => false,
        category => {
            let categories =
                GeneralCategoryGroup::Symbol.union(GeneralCategoryGroup::ModifierLetter);
            categories.contains(category) && !is_nfkc(character)
        }
    }
}

/// Whether `character` is a Korean letter that NFKC would compose into a syllable with its neighbors.
fn is_compatibility_jamo(character: char) -> bool {
    matches!(character, '\u{3131}'..='\u{318E}' | '\u{FFA1}'..='\u{FFDC}')
}

/// Whether `character` is the Arabic elongation, or a vowel sign that most Arabic or Hebrew text
/// omits.
fn is_optional_sign(character: char) -> bool {
    match character {
        '\u{640}' | '\u{64B}'..='\u{652}' | '\u{670}' => true,
        '\u{591}'..='\u{5C7}' => is_mark(character),
        _ => false,
    }
}

/// Whether normalization may reorder `character`, or the marks after it, with the marks before it,
/// or remove it from an emoji or from between a letter and its mark.
pub fn continues_marks(character: char) -> bool {
    is_mark(character)
        || is_optional_sign(character)
        || is_skin_tone(character)
        || HALFWIDTH_VOICING_SIGNS.contains(&character)
        || character != ZERO_WIDTH_SPACE
            && CodePointSetData::new::<DefaultIgnorableCodePoint>().contains(character)
}

pub fn is_mark(character: char) -> bool {
    GeneralCategoryGroup::Mark.contains(CodePointMapData::<GeneralCategory>::new().get(character))
}

/// Removes the marks of Latin, Greek and Cyrillic letters, and the hamza and madda of an alef. In
/// other scripts a mark is a vowel or a tone.
pub fn remove_accents(word: &str) -> String {
    let mut decomposed = DecomposingNormalizerBorrowed::new_nfd()
        .normalize(word)
        .into_owned();
    let mut base = ' ';
    decomposed.retain(|character| {
        if !is_mark(character) {
            base = character;
            return true;
        }
        match CodePointMapData::<Script>::new().get(base) {
            Script::Latin | Script::Greek => false,
            // The breve makes the separate letters `й` and `ў`.
            Script::Cyrillic => character == '\u{306}',
            _ => base != '\u{627}',
        }
    });
    ComposingNormalizerBorrowed::new_nfc()
        .normalize(&decomposed)
        .into_owned()
}

#[cfg(test)]
mod tests {
    use icu_normalizer::properties::{
        CanonicalCombiningClassMapBorrowed, CanonicalDecompositionBorrowed, Decomposed,
    };
    use rand::prelude::*;

    use super::*;

    #[test]
    fn no_character_that_starts_a_window_joins_an_earlier_one() {
        let (mut joining, classes) = (
            std::collections::BTreeSet::new(),
            CanonicalCombiningClassMapBorrowed::new(),
        );
        let composer = ComposingNormalizerBorrowed::new_nfc();
        for character in '\0'..=char::MAX {
            if let Decomposed::Expansion(_, second) =
                CanonicalDecompositionBorrowed::new().decompose(character)
                && composer.is_normalized(character.encode_utf8(&mut [0; 4]))
            {
                joining.insert(second);
            }
        }
        for character in ('\0'..=char::MAX).filter(|&it| starts_window(it)) {
            let text = character.to_string();
            let composed = ComposingNormalizerBorrowed::new_nfkc().normalize(&text);
            for text in [
                text.as_str().into(),
                fold_case(&composed, false),
                fold_case(&composed, true),
            ] {
                let parts = DecomposingNormalizerBorrowed::new_nfkd().normalize(&text);
                let first = parts.chars().next().unwrap();
                assert!(
                    classes.get_u8(first) == 0 && !joining.contains(&first),
                    "{character:?}"
                );
            }
        }
    }

    #[test]
    fn windows_have_the_normalization_of_the_whole_text() {
        let characters = Vec::from_iter(
            "aIi Σßﬁİ™½¹e\u{301}\u{307}\u{338}\u{345}\u{AD}\u{200B}北ｶﾞ학\u{1112}\u{1161}\u{11A8}ㅎㅏ\
             \u{E4D}\u{E32}\u{E33}ຫນكَـ😀ﷺ👩\u{200D}🏽🇩\u{E0067}\u{FE0F}\u{16D63}\u{16D67}"
                .chars(),
        );
        let random = &mut StdRng::seed_from_u64(1);
        for index in 0..20_000 {
            let text = String::from_iter((0..12).flat_map(|_| characters.choose(random)));
            let (is_turkic, version) = (index % 2 == 0, 2 + index % 5);
            let [actual, expected] = [1, WINDOW_BYTES].map(|window_bytes| {
                normalize_windows(&text, is_turkic, version, window_bytes, |_| Ok::<_, ()>(()))
            });
            assert_eq!(actual, expected, "{text:?}");
        }
    }
}
