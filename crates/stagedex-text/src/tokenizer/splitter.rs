//! The first two steps of a tokenizer: normalization, and the split into runs.

use std::borrow::Cow;
use std::ops::ControlFlow;

use icu_normalizer::ComposingNormalizerBorrowed;

use stagedex_core::{Result, memory};

use super::normalization::{normalize_text, try_normalize_text};
use super::runs::{
    RunClass, visit_runs, visit_runs_version_1, visit_runs_version_3, visit_runs_version_4,
    visit_runs_with_quantities,
};

#[derive(Clone, Copy)]
pub struct RunSplitter {
    pub version: u32,
    pub splits_at_whitespace: bool,
    pub is_turkic: bool,
    /// N-grams cross the boundary of a number and its unit, so those are no run.
    pub emits_ngrams: bool,
}

impl RunSplitter {
    /// Version 1 converts each run to lowercase later.
    pub fn normalize_text(self, text: &str) -> Cow<'_, str> {
        match (self.splits_at_whitespace, self.version) {
            (true, 1) => text.into(),
            (true, _) | (false, 1) => ComposingNormalizerBorrowed::new_nfc().normalize(text),
            (false, version) => normalize_text(text, self.is_turkic, version).into(),
        }
    }

    /// Like [`Self::normalize_text`], for a text that may be long.
    pub fn try_normalize_text(self, text: &str) -> Result<Cow<'_, str>> {
        if !self.splits_at_whitespace && self.version > 1 {
            return Ok(try_normalize_text(text, self.is_turkic, self.version)?.into());
        }
        if !text.is_ascii() {
            // NFC rarely makes a text longer.
            memory::try_grow(2 * text.len() as u64)?;
        }
        Ok(self.normalize_text(text))
    }

    /// Each run is a slice of `normalized_text`. It ends when `visit` breaks.
    pub fn visit_runs(
        self,
        normalized_text: &str,
        mut visit: impl FnMut(RunClass, &str) -> ControlFlow<()>,
    ) {
        let _ = match (self.splits_at_whitespace, self.version) {
            (true, _) => {
                let words = normalized_text.split(|character| self.is_whitespace(character));
                words
                    .filter(|word| !word.is_empty())
                    .try_for_each(|word| visit(RunClass::Word, word))
            }
            (false, 1) => visit_runs_version_1(normalized_text, visit),
            (false, 2) => visit_runs(normalized_text, visit),
            (false, 3) => visit_runs_version_3(normalized_text, visit),
            (false, _) if self.emits_ngrams => visit_runs_version_4(normalized_text, visit),
            (false, 4) => visit_runs_with_quantities(normalized_text, visit),
            (false, _) => visit_runs_with_quantities(normalized_text, |class, run| match class {
                RunClass::Quantity(quantity) => visit(
                    RunClass::Quantity(quantity.with_fraction(normalized_text, run)),
                    run,
                ),
                _ => visit(class, run),
            }),
        };
    }

    fn is_whitespace(self, character: char) -> bool {
        character.is_ascii_whitespace()
            || character.is_whitespace()
                && (self.version >= 3 || self.version == 2 && !character.is_ascii())
    }
}
