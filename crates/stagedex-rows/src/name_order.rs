//! The order of file names, in which `day-9` precedes `day-10`.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

/// Returns a key for each of `paths`, by which numbers sort by value. A word that has the same length
/// in all paths sorts by bytes, since it may be hexadecimal or a ULID.
pub fn create_sort_keys<'a>(paths: impl Iterator<Item = &'a Path>) -> Vec<PathBuf> {
    let names = Vec::from_iter(paths.map(encode_negative_partitions));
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

/// Sorts `items` by the [`create_sort_keys`] of their paths.
pub fn sort_by_name<T>(items: Vec<T>, get_path: impl Fn(&T) -> &Path) -> Vec<T> {
    let keys = create_sort_keys(items.iter().map(get_path));
    let mut entries = Vec::from_iter(keys.into_iter().zip(items));
    entries.sort_by(|(left, _), (right, _)| left.cmp(right));
    entries.into_iter().map(|(_, item)| item).collect()
}

/// Whether `earlier`, whose key precedes that of `later`, is the older name under both orders: its bytes
/// precede too, or the names first differ in a counter that has gained digits.
pub fn is_order_unambiguous(earlier: &Path, later: &Path) -> bool {
    let names = [earlier, later].map(encode_negative_partitions);
    if Path::new(&names[0]) <= Path::new(&names[1]) {
        return true;
    }
    let [left_runs, right_runs] = names
        .each_ref()
        .map(|name| Vec::from_iter(split_runs(name)));
    let difference = (left_runs.iter().zip(&right_runs)).position(|(left, right)| left != right);
    difference.is_some_and(|index| {
        let (shorter, longer) = (left_runs[index], right_runs[index]);
        let is_fraction = index > 1 && left_runs[index - 1] == b".";
        let [left_suffix, right_suffix] = [&left_runs, &right_runs].map(|runs| {
            let run = runs.get(index + 1).copied().unwrap_or_default();
            run.iter().take_while(|byte| byte.is_ascii_alphabetic())
        });
        // Other numbers may be times of two precisions, or parts of a hexadecimal word or ULID.
        shorter[0].is_ascii_digit()
            && (b'1'..=b'9').contains(&longer[0])
            && (longer.len() == shorter.len() + 1 || shorter.len() < longer.len().min(4))
            && left_suffix.eq(right_suffix)
            && !is_fraction
    })
}

/// Returns `path` with a complement of fixed length for the digits of each partition such as `day=-10`,
/// which then precedes `day=-9`. In any other name, a hyphen is no sign.
fn encode_negative_partitions(path: &Path) -> String {
    let encode_segment = |segment: &str| {
        let (name, number) = segment.split_once("=-")?;
        let (whole, fraction) = number.split_once('.').unwrap_or((number, ""));
        let complement_digit = |it: char| char::from_digit(9 - it.to_digit(10)?, 10);
        let digits = format!("{whole:0>20}{fraction:0<20}");
        let complement: Option<String> = digits.chars().map(complement_digit).collect();
        Some(format!("{name}=-{}", complement?))
    };
    let text = path.to_string_lossy();
    let segments = text.split('/');
    Vec::from_iter(segments.map(|it| encode_segment(it).unwrap_or_else(|| it.to_owned()))).join("/")
}

/// Splits `text` between digits and other characters.
fn split_runs(text: &str) -> impl Iterator<Item = &[u8]> {
    (text.as_bytes()).chunk_by(|left, right| left.is_ascii_digit() == right.is_ascii_digit())
}

/// Splits `name` after each character that is no letter or digit.
fn split_words(name: &str) -> impl Iterator<Item = &str> {
    name.split_inclusive(|character: char| !character.is_alphanumeric())
}

/// Replaces the leading zeros of each number in `word` by the count of its other digits.
fn encode_numbers(word: &str) -> String {
    let encode_run = |run: &[u8]| {
        let text = String::from_utf8_lossy(run);
        if !run[0].is_ascii_digit() {
            return text.into_owned();
        }
        let digits = text.trim_start_matches('0');
        format!("{:03}{digits}", digits.len())
    };
    split_runs(word).map(encode_run).collect()
}
