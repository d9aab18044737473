//! N-gram phrases in rows with attached symbols, compared with a search of the rows' strings.

use std::collections::BTreeMap;

use crate::common::*;
use rand::prelude::*;
use stagedex_index::IndexType;
use stagedex_text::{MatchMode, TextIndex, TextQuery};

/// The leading symbols, the letters and the trailing symbols.
type Word = [String; 3];

/// Each is one token of a phrase, and has no symbols.
const UNSPACED_WORDS: [&str; 2] = ["猫", "한글"];

fn generate_word(random: &mut StdRng) -> Word {
    if random.random_bool(0.1) {
        return ["", UNSPACED_WORDS.choose(random).unwrap(), ""].map(String::from);
    }
    let (letters, symbols) = (['e', 'e', '1', 'æ'], ['ᵉ', 'ᵉ', '¹', '⑪']);
    [(symbols, 0.3, 3), (letters, 1.0, 6), (symbols, 0.3, 3)].map(
        |(alphabet, probability, max_length)| {
            let length =
                random.random_range(1..=max_length) * usize::from(random.random_bool(probability));
            String::from_iter((0..length).map(|_| alphabet.choose(random).unwrap()))
        },
    )
}

fn normalize_text(text: &str, folds_accents: bool) -> String {
    let text = text.replace('ᵉ', "e").replace('¹', "1").replace('⑪', "11");
    text.replace('æ', if folds_accents { "ae" } else { "æ" })
}

/// Returns the normalized spellings by which a phrase finds `word`.
fn list_spellings(word: &Word, length: usize, folds_accents: bool) -> Vec<String> {
    let parts = word
        .each_ref()
        .map(|part| normalize_text(part, folds_accents));
    let mut spellings = vec![parts.concat(), parts[1].clone()];
    if parts[1].chars().count() >= length {
        spellings.extend([parts[..2].concat(), parts[1..].concat()]);
    }
    spellings
}

/// `row` has the spellings of each word. `phrase` has at least two words.
fn count_matches(row: &[Vec<String>], phrase: &[String], length: usize) -> usize {
    let matches_word = |index: usize, spelling: &String| {
        let word = &phrase[index];
        spelling == word
            || word.chars().count() >= length
                && (index == 0 && spelling.ends_with(word)
                    || index + 1 == phrase.len() && spelling.starts_with(word))
    };
    let matches = row.windows(phrase.len()).filter(|words| {
        (0..phrase.len()).all(|index| words[index].iter().any(|it| matches_word(index, it)))
    });
    matches.count()
}

/// Returns consecutive words of `row`, some without their symbols or other outer characters.
fn generate_phrase(random: &mut StdRng, row: &[Word]) -> String {
    let word_count = random.random_range(2..=4);
    let words = row.windows(word_count).choose(random).unwrap().iter();
    let words = words.map(|word| {
        let text = word[random.random_range(0..=1)..random.random_range(2..=3)].concat();
        let characters = Vec::from_iter(text.chars());
        if UNSPACED_WORDS.contains(&&*text) || random.random_bool(0.75) {
            return text;
        }
        let length = random.random_range(1..=characters.len());
        String::from_iter(characters.windows(length).choose(random).unwrap())
    });
    Vec::from_iter(words).join(" ")
}

#[test]
fn phrase_matches_and_scores_equal_those_of_a_string_search() {
    for (length, folds_accents) in [(2, false), (3, false), (3, true), (4, true), (5, false)] {
        let random = &mut StdRng::seed_from_u64(length as u64);
        let suffix = if folds_accents { "+ascii_folding" } else { "" };
        let spec = create_spec(&COLUMNS, Some(&format!("ngram{length}{suffix}")), true);
        let rows: Vec<Vec<Word>> = (0..300)
            .map(|_| (0..12).map(|_| generate_word(random)).collect())
            .collect();
        let list_row_spellings = |row: &Vec<Word>| {
            Vec::from_iter(
                row.iter()
                    .map(|it| list_spellings(it, length, folds_accents)),
            )
        };
        let spellings = Vec::from_iter(rows.iter().map(list_row_spellings));
        let values = rows.iter().enumerate().map(|(index, row)| {
            let text = Vec::from_iter(row.iter().map(|word| word.concat())).join(" ");
            [0, 1].map(|column| (index % 2 == column).then(|| text.clone()))
        });
        let table = create_table(&Vec::from_iter(values), 100);
        let mut build = Build::new(&table);
        (build.spec, build.task_row_count) = (spec, Some(100));
        let stored = build.store_parts();
        let loaded = stored.clone().load_files().unwrap();
        for index in 0..stored.segments[0].files.len() {
            TextIndex
                .visit_file_rows(&stored.segments[0], index, &*stored.files, &mut |_| {})
                .unwrap();
        }
        // A word counts as its n-grams, and as its letters if they are too few for an n-gram.
        let count_tokens = |word: &Vec<String>| {
            let is_short = word[0] != word[1] && word[1].chars().count() < length;
            match &*word[0] {
                "한글" => 3,
                text => text.chars().count().saturating_sub(length) + 1 + usize::from(is_short),
            }
        };
        let token_counts: Vec<usize> = spellings
            .iter()
            .map(|row| row.iter().map(count_tokens).sum())
            .collect();
        let compute_saturation = |row: usize, frequency: usize| {
            use tantivy::fieldnorm::FieldNormReader;
            let column_counts = token_counts[row % 2..].iter().step_by(2);
            let (row_count, total_count) = (column_counts.len(), column_counts.sum::<usize>());
            let norm = FieldNormReader::fieldnorm_to_id(token_counts[row] as u32);
            let length = FieldNormReader::id_to_fieldnorm(norm) as usize;
            let length_ratio = (length * row_count) as f64 / total_count as f64;
            frequency as f64 / (frequency as f64 + 1.2 * (0.25 + 0.75 * length_ratio))
        };
        for row in &rows {
            let phrase = generate_phrase(random, row);
            let words = phrase.split(' ');
            let words = Vec::from_iter(words.map(|word| normalize_text(word, folds_accents)));
            let frequencies = spellings.iter().map(|it| count_matches(it, &words, length));
            let expected = BTreeMap::from_iter(frequencies.enumerate().filter(|it| it.1 > 0));
            let query = TextQuery::new(&build.spec.kind, MatchMode::Phrase, &phrase, None).unwrap();
            for segments in [&stored, &loaded] {
                let hits = search_all(segments, &query, rows.len());
                let scores = BTreeMap::from_iter(hits.iter().map(|hit| {
                    let row = hit.address.fragment_id() * 100 + hit.address.offset();
                    (row as usize, hit.value)
                }));
                assert_eq!(
                    Vec::from_iter(scores.keys()),
                    Vec::from_iter(expected.keys()),
                    "ngram{length}{suffix}: {phrase:?}"
                );
                // The rows of one column share the phrase's weight.
                let mut weights = [None; 2];
                for (&row, &frequency) in &expected {
                    let weight = scores[&row] / compute_saturation(row, frequency);
                    let ratio = weight / *weights[row % 2].get_or_insert(weight);
                    assert!((ratio - 1.0).abs() < 1e-5, "{phrase:?}, row {row}: {ratio}");
                }
                assert_eq!(search_all(segments, &query, 2), hits[..hits.len().min(2)]);
            }
        }
    }
}
