//! What each named tokenizer finds, through a build and a search.

mod common;

use common::{Build, create_spec, create_table, search_all};
use stagedex_text::MatchMode::{self, Phrase, Words};
use stagedex_text::TextQuery;

fn find_rows(tokenizer: &str, texts: &[&str], mode: MatchMode, query: &str) -> Vec<u32> {
    let rows: Vec<_> = texts
        .iter()
        .map(|&text| [Some(text.into()), None])
        .collect();
    let table = create_table(&rows, rows.len());
    let mut build = Build::new(&table);
    build.spec = create_spec(&["title"], Some(tokenizer), true);
    let query = TextQuery::new(&build.spec.kind, mode, query, None).unwrap();
    let hits = search_all(&build.build_parts(), &query, 10);
    let mut offsets: Vec<_> = hits.iter().map(|hit| hit.address.offset()).collect();
    offsets.sort_unstable();
    offsets
}

#[test]
fn languages_stem_words_and_drop_stop_words() {
    let texts = ["The Running Shoes", "run to the shoe shop", "the end"];
    assert_eq!(find_rows("english", &texts, Words, "the runs"), [0, 1]);
    assert_eq!(find_rows("english", &texts, Phrase, "the run shoe"), [0]);
    assert_eq!(find_rows("english", &texts, Phrase, "run to a shoe"), [1]);
    assert_eq!(find_rows("english", &texts, Words, "the"), [0u32; 0]);
    assert_eq!(find_rows("english_stem", &texts, Words, "the"), [0, 1, 2]);
    assert_eq!(
        find_rows("german", &["Die Häuser", "die Maus"], Words, "die Haus"),
        [0]
    );
    assert_eq!(
        find_rows("russian", &["красные книги", "стол"], Words, "книга"),
        [0]
    );
}

#[test]
fn ascii_folding_ignores_accents() {
    let texts = ["Cafe\u{301} Zürich", "cafe", "tea"];
    assert_eq!(find_rows("default", &texts, Words, "café"), [0]);
    assert_eq!(
        find_rows("default+ascii_folding", &texts, Words, "café"),
        [0, 1]
    );
    assert_eq!(
        find_rows("default+ascii_folding", &texts, Words, "zurich"),
        [0]
    );
}

#[test]
fn ngram_phrase_matches_a_substring_of_a_word() {
    let texts = ["Waterproof boots", "pro roo", "an ox"];
    assert_eq!(find_rows("ngram3", &texts, Phrase, "proo"), [0]);
    assert_eq!(find_rows("ngram3", &texts, Phrase, "proof boo"), [0]);
    assert_eq!(find_rows("ngram3", &texts, Words, "proo"), [0, 1]);
    assert_eq!(find_rows("ngram3", &texts, Words, "ox"), [2]);
}

#[test]
fn chinese_matches_words_and_the_words_inside_compounds() {
    let texts = [
        "我在北京大学买了iPhone手机",
        "大家都在学习",
        "北京的大学很多",
    ];
    assert_eq!(find_rows("default", &texts, Words, "大学"), [0, 1, 2]);
    assert_eq!(find_rows("chinese", &texts, Words, "大学"), [0, 2]);
    assert_eq!(find_rows("chinese", &texts, Phrase, "北京大学"), [0]);
    assert_eq!(find_rows("chinese", &texts, Phrase, "iphone 手机"), [0]);
}

#[test]
fn phrase_does_not_match_across_a_removed_long_token() {
    let separated = format!("red {} hat", "y".repeat(256));
    for tokenizer in ["default", "whitespace", "english", "ngram3", "chinese"] {
        let rows = find_rows(tokenizer, &[&separated, "red hat"], Phrase, "red hat");
        assert_eq!(rows, [1], "{tokenizer}");
    }
}
