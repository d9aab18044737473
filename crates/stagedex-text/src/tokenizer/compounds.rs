//! The further spellings under which an n-gram tokenizer indexes part numbers and quantities, from
//! version 4.
//!
//! Their n-grams follow the last token of the text. So the words keep their positions, and a phrase
//! that spells a part number with spaces still matches.

use std::ops::ControlFlow::Continue;

use super::normalization::PART_SEPARATORS;
use super::quantity::{Quantity, find_gap, is_compound_gap, is_hyphen, join_slices};
use super::runs::{RunClass, visit_runs_version_4};

/// Passes the words of each further spelling to `visit`, as slices of normalized `text` that
/// [`join_word`] turns into words.
pub fn visit_compound_spellings(text: &str, version: u32, mut visit: impl FnMut(&[&str])) {
    // The first and the last of the preceding words that hyphens join.
    let mut chain: Option<[&str; 2]> = None;
    let mut first_quantity = None;
    let get_compound = |words @ [first, last]: [&str; 2]| {
        (first.as_ptr() != last.as_ptr()).then(|| join_slices(text, words))
    };
    let _ = visit_runs_version_4(text, |class, run| {
        let word = (class == RunClass::Word).then_some(run);
        match chain.zip(word) {
            Some(([first, last], _)) if find_gap(text, [last, run]).is_some_and(is_hyphen) => {
                chain = Some([first, run]);
                // A quantity that is the whole chain is visited as that.
                let quantity = Quantity::parse_words(text, [last, run]).filter(|_| version >= 5);
                let quantity = quantity.map(|it| it.0);
                if first.as_ptr() == last.as_ptr() {
                    first_quantity = quantity;
                } else {
                    let quantities = first_quantity.take().into_iter().chain(quantity);
                    quantities.for_each(|it| visit(&[it]));
                }
            }
            pair => {
                let quantity = pair.and_then(|it| Quantity::parse_words(text, [it.0[1], run]));
                let compounds = [chain.and_then(get_compound), quantity.map(|it| it.0)];
                compounds.into_iter().flatten().for_each(|it| visit(&[it]));
                chain = word.map(|word| [word; 2]);
            }
        }
        if let Some(quantity) = word.and_then(Quantity::parse_word) {
            visit(&quantity.split_run(run));
        }
        Continue(())
    });
    if let Some(compound) = chain.and_then(get_compound) {
        visit(&[compound]);
    }
}

/// Returns the characters of `slice` without those between its words.
pub fn join_word(slice: &str) -> impl Iterator<Item = char> {
    let characters = slice.chars();
    characters.filter(|it| !is_compound_gap(*it) && !PART_SEPARATORS.contains(it))
}

/// Returns normalized `phrase` without the hyphens between its words, if it has any.
pub fn remove_hyphens(phrase: &str) -> Option<String> {
    let (mut joined, mut previous, mut has_hyphen) = (String::new(), None, false);
    let _ = visit_runs_version_4(phrase, |class, run| {
        if let Some((previous_class, previous)) = previous.replace((class, run)) {
            let is_joined = [previous_class, class] == [RunClass::Word; 2]
                && find_gap(phrase, [previous, run]).is_some_and(is_hyphen);
            has_hyphen |= is_joined;
            if !is_joined {
                let both = join_slices(phrase, [previous, run]);
                joined.push_str(&both[previous.len()..both.len() - run.len()]);
            }
        }
        joined.push_str(run);
        Continue(())
    });
    has_hyphen.then_some(joined)
}
