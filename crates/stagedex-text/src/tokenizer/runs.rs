//! Splits text into runs: maximal sequences of letters, digits and marks of one class of scripts.

use icu_properties::CodePointMapData;
use icu_properties::props::{GeneralCategory, GeneralCategoryGroup, Script};

use super::normalization::{PART_SEPARATORS, is_mark};

const WORD_CATEGORIES: GeneralCategoryGroup = GeneralCategoryGroup::Letter
    .union(GeneralCategoryGroup::Number)
    .union(GeneralCategoryGroup::Mark);

/// Length and voicing signs that both kana scripts use, so that their script is `Common`.
const SHARED_KANA: [char; 4] = ['\u{30FC}', '\u{FF70}', '\u{FF9E}', '\u{FF9F}'];

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum RunClass {
    /// One word of a script that separates words.
    Word,
    Han,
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

fn split_runs(
    text: &str,
    classify: impl Fn(char, Option<RunClass>) -> Option<RunClass>,
    mut visit: impl FnMut(RunClass, &str),
) {
    let (mut start, mut previous) = (0, None);
    for (offset, character) in text.char_indices().chain([(text.len(), ' ')]) {
        let class = classify(character, previous);
        if class != previous {
            if let Some(previous) = previous {
                visit(previous, &text[start..offset]);
            }
            (start, previous) = (offset, class);
        }
    }
}

/// Passes each run of `normalized_text` to `visit`.
pub fn visit_runs(normalized_text: &str, visit: impl FnMut(RunClass, &str)) {
    split_runs(normalized_text, classify_character, visit);
}

/// Like [`visit_runs`], as tokenizer version 3 defines. A run may contain [`PART_SEPARATORS`].
pub fn visit_runs_version_3(normalized_text: &str, visit: impl FnMut(RunClass, &str)) {
    split_runs(normalized_text, classify_character_version_3, visit);
}

/// Like [`visit_runs`], as tokenizer version 1 defines.
pub fn visit_runs_version_1(normalized_text: &str, visit: impl FnMut(RunClass, &str)) {
    split_runs(
        normalized_text,
        |character, _| classify_character_version_1(character),
        visit,
    );
}
