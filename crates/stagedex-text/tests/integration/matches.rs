//! The enumeration of all matches, and the term counts of deleted rows.

use std::collections::BTreeMap;

use rand::prelude::*;
use stagedex_core::RowAddress;
use stagedex_index::AllRows;
use stagedex_text::{
    FragmentRows, MatchMode, TermCounter, TextQuery, TextSegment, visit_text_matches,
};

use crate::common::corpus::generate_text;
use crate::common::*;

const TOKENIZERS: [&str; 7] = [
    "default",
    "whitespace",
    "english",
    "french+ascii_folding",
    "turkish",
    "ngram3",
    "chinese",
];

const TEXTS: [&str; 6] = [
    "The Élèves are running; the élève ran to İstanbul",
    "我喜欢向量数据库 USB-C ＵＳＢ H₂O note¹ ²note",
    "ภาษาไทยง่าย 한국어를 배우다",
    "the",
    "",
    "supercalifragilisticexpialidocious supercalifragilisticexpialidocious Straße 5.5mm",
];

fn list_matches(parts: &Segments, query: &TextQuery) -> Vec<RowAddress> {
    let segment = TextSegment {
        segment: &parts.segments[0],
        filter: &AllRows,
        context: parts,
        is_counted: true,
        deleted_rows: None,
    };
    let mut matches = Vec::new();
    let result = visit_text_matches(query, &[segment], &mut |part| {
        let start = matches.len();
        part.visit_rows(&mut |rows| {
            matches.extend_from_slice(rows);
            Ok(())
        })?;
        assert_eq!(
            part.count_rows(false, parts)?,
            (matches.len() - start) as u64
        );
        Ok(())
    });
    result.unwrap();
    matches
}

#[test]
fn matches_are_the_rows_that_have_the_words() {
    let random = &mut StdRng::seed_from_u64(1);
    let generate_row = |index: usize| {
        [index % 3, index % 23].map(|count| Some(generate_text(random, count, 1..2000)))
    };
    let rows: Vec<Row> = (0..20_001).map(generate_row).collect();
    let table = create_table(&rows, 7000);
    let mut build = Build::new(&table);
    let whole = build.build_parts();
    (build.path_prefix, build.task_memory_bytes) = ("small".into(), 3 << 20);
    let stored = build.store_parts();
    let modes = [MatchMode::Words, MatchMode::AllWords, MatchMode::Phrase];
    for mode in modes.repeat(25) {
        let (word_count, max_rank) = (
            random.random_range(1..5),
            *[5, 50, 4000].choose(random).unwrap(),
        );
        let text = generate_text(random, word_count, 1..max_rank);
        let words = Vec::from_iter(text.split(' '));
        let is_match = |row: &Row| {
            let columns = row
                .each_ref()
                .map(|it| Vec::from_iter(it.as_ref().unwrap().split(' ')));
            let has_word = |word| columns.iter().any(|column| column.contains(word));
            match mode {
                MatchMode::Words => words.iter().any(has_word),
                MatchMode::AllWords => words.iter().all(has_word),
                MatchMode::Phrase => columns
                    .iter()
                    .any(|it| it.windows(word_count).any(|it| it == words)),
            }
        };
        let indexes = (0..rows.len() as u32).filter(|&index| is_match(&rows[index as usize]));
        let expected =
            Vec::from_iter(indexes.map(|index| RowAddress::new(index / 7000, index % 7000)));
        let query = TextQuery::new(&build.spec.kind, mode, &text, None).unwrap();
        for parts in [&whole, &stored] {
            assert!(list_matches(parts, &query) == expected, "{mode:?} {text}");
            assert_eq!(search_all(parts, &query, rows.len()).len(), expected.len());
        }
    }
}

#[test]
fn text_has_all_of_its_own_words_with_every_tokenizer() {
    let rows = TEXTS.map(|text| [None, Some(text.to_owned())]);
    let table = create_table(&rows, 100);
    for tokenizer in TOKENIZERS {
        let mut build = Build::new(&table);
        build.spec = create_spec(&COLUMNS, Some(tokenizer), true);
        let parts = build.build_parts();
        for index in [0, 1, 2, 5] {
            let query = TextQuery::new(&build.spec.kind, MatchMode::AllWords, TEXTS[index], None);
            let expected = [RowAddress::new(0, index as u32)];
            assert_eq!(
                list_matches(&parts, &query.unwrap()),
                expected,
                "{tokenizer}"
            );
        }
    }
}

#[test]
fn term_counts_from_text_equal_those_from_lists() {
    let random = &mut StdRng::seed_from_u64(2);
    let mut rows =
        Vec::from_iter((0..12_000).map(|_| [None, Some(generate_text(random, 20, 1..100_000))]));
    for (row, text) in rows[100..].iter_mut().zip(TEXTS) {
        *row = [TEXTS.choose(random).unwrap(), text].map(|text| Some(text.to_owned()));
    }
    let table = create_table(&rows, rows.len());
    for tokenizer in TOKENIZERS {
        let mut build = Build::new(&table);
        build.spec = create_spec(&COLUMNS, Some(tokenizer), true);
        let parts = build.build_parts();
        let count_terms = |fragment, max_cost| {
            let counter = TermCounter {
                kind: &build.spec.kind,
                segment: &parts.segments[0],
                context: &parts,
                cached_rows: &table,
                stored_rows: None,
                max_cost,
            };
            let offsets = Some((99..100 + TEXTS.len() as u32).collect());
            let rows = BTreeMap::from([(0, FragmentRows { fragment, offsets })]);
            counter.count_terms(&rows).unwrap()
        };
        // This cost suffices to read the rows, but not to scan the part.
        let max_cost = parts.resident_bytes - 1;
        assert_eq!(count_terms(None, max_cost), None);
        let from_text = count_terms(Some(build.rows.fragments()[0].clone()), max_cost).unwrap();
        assert!(!from_text.is_empty());
        assert_eq!(Some(from_text), count_terms(None, u64::MAX), "{tokenizer}");
    }
}
