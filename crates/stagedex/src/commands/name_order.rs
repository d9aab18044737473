//! The order of file names, in which `day-9` precedes `day-10`.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

/// A number with more digits may be a timestamp, whose precision can differ between names.
const MAX_COUNTER_DIGIT_COUNT: usize = 7;

/// Returns a key for each of `paths`, by which numbers sort by value. A word that has the same length
/// in all paths sorts by bytes, since it may be hexadecimal or a ULID.
pub(super) fn create_sort_keys<'a>(paths: impl Iterator<Item = &'a Path>) -> Vec<PathBuf> {
    let names = Vec::from_iter(paths.map(Path::to_string_lossy));
    let mut word_lengths = BTreeMap::<usize, BTreeSet<usize>>::new();
    for (index, word) in names.iter().flat_map(|name| split_words(name).enumerate()) {
        if word.bytes().any(|byte| byte.is_ascii_digit()) {
            word_lengths.entry(index).or_default().insert(word.len());
        }
    }
    let encode_word = |(index, word): (usize, &str)| match word_lengths.get(&index) {
        Some(lengths) if lengths.len() > 1 => encode_numbers(word),
        _ => word.to_owned(),
    };
    let create_key = |name: &str| String::from_iter(split_words(name).enumerate().map(encode_word));
    names.iter().map(|name| create_key(name).into()).collect()
}

/// Whether `earlier`, whose key precedes that of `later`, is the older name under every reading: its
/// bytes precede too, or the first words that differ are counters of different lengths.
pub(super) fn is_order_unambiguous(earlier: &Path, later: &Path) -> bool {
    let names = [earlier, later].map(Path::to_string_lossy);
    let [left_words, right_words] = names.each_ref().map(|name| {
        split_words(name).map(|word| word.trim_end_matches(|it: char| !it.is_alphanumeric()))
    });
    let get_letters = |word: &str| word.replace(|it: char| it.is_ascii_digit(), "");
    let is_counter = |word: &str| {
        let mut numbers = word.split(|it: char| !it.is_ascii_digit());
        numbers.all(|number| number.len() <= MAX_COUNTER_DIGIT_COUNT)
    };
    let mut differences = (left_words.zip(right_words)).filter(|(left, right)| left != right);
    earlier <= later
        || differences.next().is_some_and(|(left, right)| {
            left.len() != right.len()
                && get_letters(left) == get_letters(right)
                && is_counter(left)
                && is_counter(right)
        })
}

/// Splits `name` after each character that is no letter or digit.
fn split_words(name: &str) -> impl Iterator<Item = &str> {
    name.split_inclusive(|character: char| !character.is_alphanumeric())
}

/// Replaces the leading zeros of each number in `word` by the count of its other digits.
fn encode_numbers(word: &str) -> String {
    let runs =
        (word.as_bytes()).chunk_by(|left, right| left.is_ascii_digit() == right.is_ascii_digit());
    let encode_run = |run: &[u8]| {
        let text = String::from_utf8_lossy(run);
        if !run[0].is_ascii_digit() {
            return text.into_owned();
        }
        let digits = text.trim_start_matches('0');
        format!("{:03}{digits}", digits.len())
    };
    runs.map(encode_run).collect()
}
