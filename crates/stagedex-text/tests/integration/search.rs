//! Search results against one plain tantivy index, and the rules of queries.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use crate::common::corpus::generate_text;
use crate::common::oracle::Oracle;
use crate::common::*;
use arrow_array::builder::{ListBuilder, StringViewBuilder};
use arrow_array::{ArrayRef, Int64Array, RecordBatch, StringViewArray};
use rand::prelude::*;
use stagedex_core::{ErrorKind, Key, RowAddress, RowSpace};
use stagedex_index::{AllRows, Hit, IndexType, MemoryTable, Prefilter, RowFilter};
use stagedex_text::{MatchMode, TextIndex, TextQuery};

const FRAGMENT_ROW_COUNT: usize = 9_000;

struct EveryNthRow(u32);

impl RowFilter for EveryNthRow {
    fn contains(&self, address: RowAddress) -> bool {
        address.offset().is_multiple_of(self.0)
    }

    fn selectivity(&self) -> f64 {
        1.0 / f64::from(self.0)
    }
}

/// The fragments differ in average length, so that a part's own average would give wrong bounds.
fn generate_fragments(random: &mut StdRng, row_count: usize, max_rank: u32) -> Vec<Row> {
    let mut rows: Vec<Row> = Vec::new();
    for max_length in [4, 150, 30, 10] {
        rows.extend((0..row_count).map(|_| {
            [6, max_length].map(|max_length| {
                let word_count = random.random_range(0..=max_length);
                Some(generate_text(random, word_count, 1..max_rank))
                    .filter(|_| random.random_ratio(9, 10))
            })
        }));
    }
    rows[20_000][1] = Some(generate_text(random, 2000, 1..4));
    rows
}

fn generate_rows(random: &mut StdRng) -> Vec<Row> {
    generate_fragments(random, FRAGMENT_ROW_COUNT, 3000)
}

fn create_query(mode: MatchMode, text: &str) -> TextQuery {
    TextQuery::new(&create_spec(&COLUMNS, None, true).kind, mode, text, None).unwrap()
}

fn build_bodies(bodies: &[&str]) -> Segments {
    let rows: Vec<Row> = bodies.iter().map(|&b| [None, Some(b.into())]).collect();
    Build::new(&create_table(&rows, 100)).build_parts()
}

fn find_keys(parts: &Segments, mode: MatchMode, text: &str) -> Vec<i64> {
    let hits = search_all(parts, &create_query(mode, text), 10);
    hits.iter().map(get_integer_key).collect()
}

fn get_integer_key(hit: &Hit) -> i64 {
    match hit.key {
        Key::Signed(key) => key,
        _ => panic!("the key of {hit:?} is not an integer"),
    }
}

/// `expected` holds every match that passes the filter, best first.
fn assert_matches_oracle(hits: &[Hit], expected: &[(f32, u32)], limit: usize, text: &str) {
    let is_close = |actual: f32, expected: f32| (actual - expected).abs() <= expected * 1e-5;
    let mut scores: BTreeMap<_, _> = expected.iter().map(|&(score, row)| (row, score)).collect();
    assert_eq!(hits.len(), expected.len().min(limit), "{text}");
    for (hit, &(score_at_rank, _)) in hits.iter().zip(expected) {
        let row = hit.address.fragment_id() * FRAGMENT_ROW_COUNT as u32 + hit.address.offset();
        assert_eq!(get_integer_key(hit), i64::from(row));
        assert!(is_close(hit.value as f32, score_at_rank), "{text}: {hit:?}");
        assert!(
            is_close(hit.value as f32, scores.remove(&row).unwrap()),
            "{text}"
        );
    }
}

#[test]
fn results_equal_those_of_tantivy_for_every_split() {
    let random = &mut StdRng::seed_from_u64(1);
    let rows = generate_rows(random);
    let (table, oracle) = (create_table(&rows, FRAGMENT_ROW_COUNT), Oracle::new(rows));
    let mut build = Build::new(&table);
    let stored = build.store_parts();
    let whole = stored.clone().load_files().unwrap();
    (build.path_prefix, build.task_row_count) = ("merged".into(), Some(333));
    let merged = build.build_parts();
    (build.path_prefix, build.task_memory_bytes) = ("small".into(), 2 << 20);
    let small = build.store_parts();
    assert!(small.segments[0].files.len() > 10);
    let by_fragment = build_fragment_segments(&table, 2 << 20);
    assert!(!by_fragment.replicated_files.is_empty());
    let mut without_tables = by_fragment.clone();
    without_tables.replicated_files.clear();
    let splits = [
        stored,
        merged,
        small.clone().load_files().unwrap(),
        small,
        by_fragment,
        without_tables,
    ];

    let mut repeat_count = 0;
    let mut phrase_hit_count = 0;
    for _ in 0..300 {
        let mode = *[MatchMode::Words, MatchMode::Phrase]
            .choose(random)
            .unwrap();
        let (word_count, max_rank) = match mode {
            MatchMode::Words | MatchMode::AllWords => {
                (*[1, 2, 3, 12, 400].choose(random).unwrap(), 4000)
            }
            MatchMode::Phrase => (random.random_range(1..5), 60),
        };
        let text = generate_text(random, word_count, 1..max_rank);
        let columns = COLUMNS.map(String::from);
        let columns = &columns[[0..2, 0..2, 0..1, 1..2].choose(random).unwrap().clone()];
        let limit = *[1, 10, 10, 300, 100_000].choose(random).unwrap();
        let filter = EveryNthRow(*[1, 1, 2, 500].choose(random).unwrap());

        let query = TextQuery::new(&build.spec.kind, mode, &text, Some(columns)).unwrap();
        let hits = whole.search_filtered(&query, limit, &filter).unwrap();
        let mut expected = oracle.search_rows(mode, &text, columns, 40_000);
        expected.retain(|&(_, row)| row.is_multiple_of(filter.0));
        assert_matches_oracle(&hits, &expected, limit, &text);
        for (index, split) in splits.iter().enumerate() {
            let (actual, round_count) = split.search_shards(1, &query, limit, &filter).unwrap();
            assert!(actual == hits, "{text} in split {index}");
            repeat_count += round_count - 1;
        }
        phrase_hit_count += usize::from(mode == MatchMode::Phrase && word_count > 1) * hits.len();
    }
    assert!(phrase_hit_count > 500 && repeat_count > 0);
}

fn build_fragment_segments(table: &MemoryTable, task_memory_bytes: u64) -> Segments {
    let mut build = Build::new(table);
    build.task_memory_bytes = task_memory_bytes;
    let mut segments = Vec::new();
    for fragment in table.create_row_space().fragments() {
        build.rows = RowSpace::new(vec![fragment.clone()]);
        build.path_prefix = fragment.id.to_string();
        segments.push(build.build_segment().unwrap());
    }
    Segments::new(segments, &build.files).load_files().unwrap()
}

#[test]
fn frequency_tables_make_a_second_round_rare() {
    let random = &mut StdRng::seed_from_u64(5);
    let table = create_table(&generate_fragments(random, 33_000, 11_000), 33_000);
    let segments = build_fragment_segments(&table, 1 << 30);
    assert_eq!(segments.replicated_files.len(), 4);
    let mut repeat_count = 0;
    for word_count in (1..=3).cycle().take(600) {
        let query = create_query(
            MatchMode::Words,
            &generate_text(random, word_count, 1..11_000),
        );
        let (hits, round_count) = segments.search_shards(1, &query, 10, &AllRows).unwrap();
        assert_eq!(hits, search_all(&segments, &query, 10));
        repeat_count += round_count - 1;
    }
    assert!(repeat_count <= 3, "{repeat_count}");
}

#[test]
fn match_in_a_mostly_empty_column_outranks_a_common_word() {
    let generate_row = |index: usize| {
        let part_number = index.is_multiple_of(100).then(|| format!("px{index}"));
        [
            part_number,
            Some(["bolt", "nut", "washer"][index % 3].into()),
        ]
    };
    let rows: Vec<Row> = (0..1000).map(generate_row).collect();
    let parts = Build::new(&create_table(&rows, 300)).build_parts();
    assert_eq!(find_keys(&parts, MatchMode::Words, "px500 bolt")[0], 500);
}

#[test]
fn phrase_never_spans_two_elements_of_a_list() {
    let mut lists = ListBuilder::new(StringViewBuilder::new());
    lists.append_value([Some("dark red"), None, Some("shoes")]);
    lists.append_null();
    lists.append_value([Some(""), Some("red shoes"), Some("dark")]);
    let keys: ArrayRef = Arc::new(Int64Array::from_iter_values(0..3));
    let batch = RecordBatch::try_from_iter([("id", keys), ("tags", Arc::new(lists.finish()))]);
    let table = MemoryTable::new("id", vec![batch.unwrap()]);
    for task_row_count in [None, Some(1)] {
        let mut build = Build::new(&table);
        (build.spec, build.task_row_count) = (
            create_spec(&["tags"], Some("english"), true),
            task_row_count,
        );
        let parts = build.build_parts();
        let search = |mode, text: &str| {
            TextQuery::new(&build.spec.kind, mode, text, None)
                .map(|query| search_all(&parts, &query, 10))
        };
        let hits = search(MatchMode::Words, "shoe").unwrap();
        assert!(hits.len() == 2 && hits[0].value == hits[1].value);
        let hits = search(MatchMode::Phrase, "red shoes").unwrap();
        assert_eq!(Vec::from_iter(hits.iter().map(get_integer_key)), [2]);
        for gap_length in 1..70 {
            let hits = search(
                MatchMode::Phrase,
                &format!("red {} shoes", "the ".repeat(gap_length)),
            );
            assert_eq!(hits.ok(), (gap_length < 64).then(Vec::new));
        }
    }
}

#[test]
fn stored_parts_may_have_long_records_long_footers_and_many_ties() {
    let rows = vec![[None, Some("same text".into())]; 300_000];
    let table = MemoryTable::new("id", vec![create_batch((0..300_000).rev(), &rows)]);
    let fragmented_table = create_table(&rows[..10_000], 1);
    for table in [&table, &fragmented_table] {
        let build = Build::new(table);
        let parts = build.store_parts();
        for mode in [MatchMode::Words, MatchMode::Phrase] {
            let query = create_query(mode, "same text");
            let hits = search_all(&parts, &query, 3);
            assert_eq!(Vec::from_iter(hits.iter().map(get_integer_key)), [0, 1, 2]);
        }
    }
}

#[test]
fn ties_go_to_the_smaller_key() {
    let rows = vec![[None, Some("same text".into())]; 500];
    let table = MemoryTable::new("id", vec![create_batch((0..500).rev(), &rows)]);
    let parts = Build::new(&table).build_parts();
    for mode in [MatchMode::Words, MatchMode::Phrase] {
        assert_eq!(find_keys(&parts, mode, "same text"), Vec::from_iter(0..10));
    }
}

#[test]
fn unspaced_chinese_is_found_by_one_word() {
    let parts = build_bodies(&["今天天气很好", "我喜欢向量数据库", "根据库存"]);
    assert_eq!(find_keys(&parts, MatchMode::Words, "数据库"), [1, 2]);
    assert_eq!(find_keys(&parts, MatchMode::Phrase, "数据库"), [1]);
}

#[test]
fn text_is_never_query_syntax() {
    let parts = build_bodies(&["red shoes", "title", "blue"]);
    let keys = find_keys(&parts, MatchMode::Words, "title:\"RED* -(");
    assert_eq!(keys, [1, 0]);
    for mode in [MatchMode::Words, MatchMode::Phrase] {
        assert!(find_keys(&parts, mode, " ?! ").is_empty());
    }
}

#[test]
fn removed_token_keeps_its_position_in_a_phrase() {
    let text = format!("red {} shoes", "x".repeat(256));
    let parts = build_bodies(&[&text, "red shoes"]);
    assert_eq!(find_keys(&parts, MatchMode::Phrase, "red shoes"), [1]);
    assert_eq!(find_keys(&parts, MatchMode::Phrase, &text), [0]);
}

#[test]
fn index_without_positions_gives_the_same_word_scores() {
    let table = create_table(&generate_rows(&mut StdRng::seed_from_u64(2)), 50_000);
    let mut build = Build::new(&table);
    let with_positions = build.build_parts();
    (build.spec, build.path_prefix) = (create_spec(&COLUMNS, None, false), "without".into());
    let parts = build.build_parts();
    assert!(parts.segments[0].files.len() < with_positions.segments[0].files.len());
    let query = create_query(MatchMode::Words, "daba fuba");
    let hits = search_all(&parts, &query, 100);
    assert_eq!(hits.len(), 100);
    assert_eq!(hits, search_all(&with_positions, &query, 100));
}

#[test]
fn invalid_queries_name_the_parameter() {
    let kind = create_spec(&COLUMNS, None, false).kind;
    let many_words: String = (0..2000).map(|word| format!("{word} ")).collect();
    let cases: [(_, &str, &[&str], _); 5] = [
        (MatchMode::Phrase, "a b", &["body"], "positions"),
        (
            MatchMode::Words,
            "a",
            &["price"],
            "text_columns lists \"price\"",
        ),
        (MatchMode::Words, "a", &["body", "body"], "twice"),
        (MatchMode::Words, "a", &[], "text_columns must list"),
        (
            MatchMode::Words,
            &many_words,
            &["body"],
            "the limit is 1024",
        ),
    ];
    for (mode, text, columns, expected) in cases {
        let columns: Vec<_> = columns.iter().map(|&name| name.to_owned()).collect();
        let error = TextQuery::new(&kind, mode, text, Some(&columns)).unwrap_err();
        assert_eq!(error.kind, ErrorKind::InvalidInput);
        assert!(error.message.contains(expected), "{error}");
    }
}

/// [`EveryNthRow`] with a prefilter for a segment of one part.
struct PrefilteredRows {
    rows: EveryNthRow,
    document_addresses: Vec<RowAddress>,
}

impl Prefilter for &PrefilteredRows {
    fn select_positions(&self, positions: Range<usize>, words: &mut [u64]) {
        words.fill(0);
        for (index, &address) in self.document_addresses[positions].iter().enumerate() {
            words[index / 64] |= u64::from(self.rows.contains(address)) << (index % 64);
        }
    }
}

impl RowFilter for PrefilteredRows {
    fn contains(&self, address: RowAddress) -> bool {
        self.rows.contains(address)
    }

    fn selectivity(&self) -> f64 {
        self.rows.selectivity()
    }

    fn open_prefilter(&self, _: usize) -> Option<Box<dyn Prefilter + '_>> {
        Some(Box::new(self))
    }
}

#[test]
fn pruning_keeps_the_best_rows_with_many_columns_and_prefilters() {
    const ROW_COUNT: usize = 20_000;
    let random = &mut StdRng::seed_from_u64(6);
    let names = ["a", "b", "c", "d", "e"];
    let keys: ArrayRef = Arc::new(Int64Array::from_iter_values((0..ROW_COUNT as i64).rev()));
    let columns = [1, 40, 3, 12, 2].map(|max_length| -> ArrayRef {
        let texts = (0..ROW_COUNT).map(|_| {
            let word_count = random.random_range(0..=max_length);
            generate_text(random, word_count, 1..5000)
        });
        Arc::new(StringViewArray::from_iter_values(texts))
    });
    let batch = RecordBatch::try_from_iter(names.into_iter().zip(columns).chain([("id", keys)]));
    let table = MemoryTable::new("id", vec![batch.unwrap()]);
    let mut build = Build::new(&table);
    build.spec = create_spec(&names, None, true);
    let (parts, mut addresses) = (build.build_parts(), Vec::new());
    let context = stagedex_index::MemoryContext::new(&*parts.files);
    TextIndex
        .visit_addresses(&parts.segments[0], 0, &context, &mut |rows| {
            addresses.extend_from_slice(rows)
        })
        .unwrap();
    for interval in [1, 5, 50, 2000] {
        let filter = PrefilteredRows {
            rows: EveryNthRow(interval),
            document_addresses: addresses.clone(),
        };
        for (mode, max_rank) in [(MatchMode::Words, 5000), (MatchMode::Phrase, 20)].repeat(25) {
            let word_count = random.random_range(1..5);
            let text = generate_text(random, word_count, 1..max_rank);
            let query = TextQuery::new(&build.spec.kind, mode, &text, None).unwrap();
            // A limit above the row count leaves nothing to prune.
            let mut expected = search_all(&parts, &query, ROW_COUNT + 1);
            expected.retain(|hit| filter.contains(hit.address));
            expected.truncate(5);
            assert_eq!(
                parts.search_filtered(&query, 5, &filter).unwrap(),
                expected,
                "{text}"
            );
        }
    }
}

/// Such a part has granules of several groups of sums, and lists with several windows.
#[test]
fn pruning_keeps_the_best_rows_of_a_large_part() {
    const ROW_COUNT: usize = 150_000;
    let random = &mut StdRng::seed_from_u64(7);
    let generate_row = |_| {
        [4, 20].map(|max_length| {
            let word_count = random.random_range(0..=max_length);
            Some(generate_text(random, word_count, 1..20_000) + " everywhere")
        })
    };
    let rows: Vec<Row> = (0..ROW_COUNT).map(generate_row).collect();
    let parts = Build::new(&create_table(&rows, ROW_COUNT)).build_parts();
    for word_count in [1, 2, 3, 8, 30].repeat(8) {
        let min_rank = *[1, 30, 300].choose(random).unwrap();
        let mut text = generate_text(random, word_count, min_rank..20_000);
        text += [" everywhere", "", "", ""].choose(random).unwrap();
        let query = create_query(MatchMode::Words, &text);
        let expected = search_all(&parts, &query, ROW_COUNT + 1);
        for limit in [1, 10, 1000] {
            let hits = search_all(&parts, &query, limit);
            assert!(hits == expected[..limit.min(expected.len())], "{text}");
        }
    }
}

/// Returns text whose length is spread over orders of magnitude, and that may repeat its start.
fn generate_skewed_text(random: &mut StdRng, max_length: f64, max_rank: u32) -> String {
    let word_count = max_length.powf(random.random::<f64>().powi(3)) as usize;
    let repeat_count = *[0, 0, 0, 0, 0, 0, 2, 3, word_count].choose(random).unwrap();
    let unit_length = random.random_range(1..3);
    let unit = generate_text(random, unit_length, 1..max_rank) + " ";
    unit.repeat(repeat_count) + &generate_text(random, word_count - 1, 1..max_rank)
}

#[test]
fn pruning_keeps_the_best_rows_under_skewed_lengths_and_frequencies() {
    for seed in 0..12 {
        let random = &mut StdRng::seed_from_u64(seed);
        let row_count = [70, 1500, 17_000, 40_000][seed as usize % 4];
        let max_rank = [6, 200, 30_000][seed as usize % 3];
        let names = &["a", "b", "c", "d"][..random.random_range(1..=4)];
        let keys: ArrayRef = Arc::new(Int64Array::from_iter_values(0..row_count as i64));
        let columns = names.iter().map(|&name| -> (_, ArrayRef) {
            let max_length = *[2.5, 10.0, 600.0].choose(random).unwrap();
            let texts = (0..row_count).map(|_| generate_skewed_text(random, max_length, max_rank));
            (name, Arc::new(StringViewArray::from_iter_values(texts)))
        });
        let batch = RecordBatch::try_from_iter(columns.chain([("id", keys)]));
        let table = MemoryTable::new("id", vec![batch.unwrap()]);
        let mut build = Build::new(&table);
        build.spec = create_spec(names, None, true);
        let parts = build.build_parts();
        let word_queries = [1, 2, 3, 6, 20, 100].map(|count| (MatchMode::Words, count, max_rank));
        let phrase_queries = [2, 3, 4].map(|count| (MatchMode::Phrase, count, 4));
        for (mode, word_count, max_rank) in [&word_queries[..], &phrase_queries].concat() {
            let text = generate_text(random, word_count, 1..max_rank);
            let query = TextQuery::new(&build.spec.kind, mode, &text, None).unwrap();
            let expected = search_all(&parts, &query, row_count + 1);
            for limit in [1, 10, 300] {
                let hits = search_all(&parts, &query, limit);
                let expected = &expected[..limit.min(expected.len())];
                assert!(hits == expected, "seed {seed}, limit {limit}: {text}");
            }
        }
    }
}

/// Only a loaded part uses its word pairs.
#[test]
fn word_pairs_do_not_change_the_results_of_phrases() {
    let random = &mut StdRng::seed_from_u64(8);
    let words = [
        "the",
        "élèves",
        "eleve",
        "été",
        "note¹",
        "note",
        "of",
        "数据库",
        "red",
        "red",
        "16",
        "GB",
        "16GB",
    ];
    let generate_words = |random: &mut StdRng, count: usize| {
        let generate_word = |_| match words.get(random.random_range(0..2 * words.len())) {
            Some(&word) => word.to_owned(),
            None => generate_text(random, 1, 1..5000),
        };
        Vec::from_iter((0..count).map(generate_word)).join(" ")
    };
    let generate_row =
        |index: usize| [index % 4, index % 50].map(|count| Some(generate_words(random, count)));
    let table = create_table(&Vec::from_iter((0..8001).map(generate_row)), 8000);
    for tokenizer in [
        "default",
        "whitespace",
        "english",
        "french+ascii_folding",
        "chinese",
    ] {
        let mut build = Build::new(&table);
        build.spec = create_spec(&COLUMNS, Some(tokenizer), true);
        let unpaired_bytes = build.build_parts().resident_bytes;
        // Only a large segment has pairs, so the last row's fragment claims to be large.
        let mut fragments = build.rows.fragments().to_vec();
        std::sync::Arc::make_mut(&mut fragments[1]).column_bytes = [8, 8, 10 << 30].into();
        (build.rows, build.path_prefix) =
            (stagedex_core::RowSpace::new(fragments), "paired".into());
        let stored = build.store_parts();
        let (loaded, mut hit_count) = (stored.clone().load_files().unwrap(), 0);
        assert!(
            loaded.resident_bytes > unpaired_bytes + unpaired_bytes / 50,
            "{tokenizer}"
        );
        for word_count in [2, 2, 3, 4].repeat(25) {
            let text = generate_words(random, word_count);
            let query = TextQuery::new(&build.spec.kind, MatchMode::Phrase, &text, None).unwrap();
            let hits = search_all(&loaded, &query, 8000);
            assert!(
                hits == search_all(&stored, &query, 8000),
                "{tokenizer}: {text}"
            );
            hit_count += hits.len();
        }
        assert!(hit_count > 1000);
    }
}
