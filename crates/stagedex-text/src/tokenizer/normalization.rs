//! Maps the spellings of one text to one sequence of characters.

use std::borrow::Cow;

use icu_casemap::CaseMapperBorrowed;
use icu_normalizer::{ComposingNormalizerBorrowed, DecomposingNormalizerBorrowed};
use icu_properties::props::{
    DefaultIgnorableCodePoint, Emoji, ExtendedPictographic, GeneralCategory, GeneralCategoryGroup,
    Script,
};
use icu_properties::{CodePointMapData, CodePointSetData};

use super::runs::visit_runs_version_3;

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
        let mut has_run = version >= 4 && is_emoji(character);
        visit_runs_version_3(&normalize_character(character), |_, _| has_run = true);
        !has_run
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
    if text.is_ascii() && !is_turkic {
        return text.to_ascii_lowercase();
    }
    let ignorable = CodePointSetData::new::<DefaultIgnorableCodePoint>();
    let mut visible = String::with_capacity(text.len());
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
    }
    let composer = ComposingNormalizerBorrowed::new_nfkc();
    let composed = composer.normalize(&visible);
    let folded = if is_turkic {
        CaseMapperBorrowed::new().fold_turkic_string(&composed)
    } else {
        CaseMapperBorrowed::new().fold_string(&composed)
    };
    let mut normalized = String::with_capacity(folded.len());
    for character in composer.normalize(&folded).chars() {
        let mut pairs = RECOMPOSITIONS.iter();
        if let Some(pair) = pairs.find(|pair| pair.1 == character && normalized.ends_with(pair.0)) {
            normalized.pop();
            normalized.push(pair.2);
        } else if !is_optional_sign(character) {
            normalized.push(character);
        }
    }
    normalized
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
