//! Searches in which most matches tie, against searches that score every match.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use arrow_array::{ArrayRef, Int64Array, RecordBatch, StringViewArray};
use rand::prelude::*;
use stagedex_core::{Result, RowAddress, RowSpace};
use stagedex_index::{Hit, MemoryTable, RowFilter};
use stagedex_text::{
    MatchMode, RowBoost, TextOutcome, TextQuery, TextRequest, TextScope, merge_text_results,
    search_text,
};

use crate::common::*;

const FRAGMENT_COUNT: usize = 4;
const SEGMENT_FRAGMENT_COUNT: usize = 2;
const MAX_FACTOR: f32 = 3.0;

#[derive(Clone, Copy, Debug)]
enum KeyOrder {
    Ascending,
    /// Keys are consecutive in each fragment, and later fragments have smaller ones.
    DescendingFragments,
    Descending,
    Shuffled,
    ShuffledText,
    /// Each key occurs in several rows.
    Repeated,
}

const KEY_ORDERS: [KeyOrder; 6] = [
    KeyOrder::Ascending,
    KeyOrder::DescendingFragments,
    KeyOrder::Descending,
    KeyOrder::Shuffled,
    KeyOrder::ShuffledText,
    KeyOrder::Repeated,
];

fn create_keys(order: KeyOrder, row_count: usize, random: &mut StdRng) -> ArrayRef {
    let mut keys = Vec::from_iter(-100..row_count as i64 - 100);
    match order {
        KeyOrder::Ascending => {}
        KeyOrder::DescendingFragments => {
            keys = Vec::from_iter(keys.rchunks(row_count / FRAGMENT_COUNT).flatten().copied());
        }
        KeyOrder::Descending => keys.reverse(),
        _ => keys.shuffle(random),
    }
    let keys = keys.into_iter();
    match order {
        KeyOrder::ShuffledText => Arc::new(StringViewArray::from_iter_values(
            keys.map(|key| format!("key {key}")),
        )),
        KeyOrder::Repeated => Arc::new(Int64Array::from_iter_values(keys.map(|key| key / 7))),
        _ => Arc::new(Int64Array::from_iter_values(keys)),
    }
}

fn store_segments(rows: &[Row], order: KeyOrder, random: &mut StdRng) -> Segments {
    let (batch, length) = (create_batch(0.., rows), rows.len() / FRAGMENT_COUNT);
    let mut columns = batch.columns().to_vec();
    columns[0] = create_keys(order, rows.len(), random);
    let names = ["id"].into_iter().chain(COLUMNS);
    let batch = RecordBatch::try_from_iter(names.zip(columns)).unwrap();
    let batches = (0..FRAGMENT_COUNT).map(|index| batch.slice(index * length, length));
    let table = MemoryTable::new("id", batches.collect());
    let (mut build, mut segments) = (Build::new(&table), Vec::new());
    let space = table.create_row_space();
    for fragments in space.fragments().chunks(SEGMENT_FRAGMENT_COUNT) {
        build.rows = RowSpace::new(fragments.to_vec());
        build.path_prefix = segments.len().to_string();
        segments.push(build.build_segment().unwrap());
    }
    Segments::new(segments, &build.files)
}

fn build_segments(rows: &[Row], order: KeyOrder, random: &mut StdRng) -> Segments {
    store_segments(rows, order, random).load_files().unwrap()
}

fn hash_address(address: RowAddress) -> u64 {
    (address.0 ^ address.0 >> 29).wrapping_mul(0x9E37_79B9_7F4A_7C15) >> 40
}

/// Passes one in `divisor` rows, and counts the rows that it tests.
struct CountingFilter {
    divisor: u64,
    tested_count: AtomicUsize,
}

impl CountingFilter {
    fn new(divisor: u64) -> Self {
        Self {
            divisor,
            tested_count: AtomicUsize::new(0),
        }
    }
}

impl RowFilter for CountingFilter {
    fn contains(&self, address: RowAddress) -> bool {
        self.tested_count.fetch_add(1, Relaxed);
        hash_address(address).is_multiple_of(self.divisor)
    }

    fn selectivity(&self) -> f64 {
        1.0 / self.divisor as f64
    }
}

struct TestBoost {
    /// Rows have these with equal probability.
    factors: Vec<f32>,
    has_exact_bounds: bool,
}

impl RowBoost for TestBoost {
    fn compute_factors(&self, addresses: &[RowAddress]) -> Result<Vec<f32>> {
        let get_factor = |&it| self.factors[hash_address(it) as usize / 97 % self.factors.len()];
        Ok(addresses.iter().map(get_factor).collect())
    }

    fn bound_factors(&self, addresses: &[RowAddress]) -> Result<Vec<f32>> {
        match self.has_exact_bounds {
            true => self.compute_factors(addresses),
            false => Ok(vec![MAX_FACTOR; addresses.len()]),
        }
    }
}

struct Search<'a> {
    segments: &'a Segments,
    query: TextQuery,
    filter: CountingFilter,
    boost: Option<TestBoost>,
}

impl Search<'_> {
    /// With `has_shards`, each segment is searched alone, with estimated statistics.
    fn find_hits(&self, limit: usize, has_shards: bool) -> Vec<Hit> {
        let (segments, context) = (self.segments.list_segments(&self.filter), self.segments);
        let replicated_files = &context.replicated_files;
        let (shard_length, scope) = match has_shards {
            true => (1, TextScope::Partial { replicated_files }),
            false => (segments.len(), TextScope::WholeVersion),
        };
        let boost = self.boost.as_ref().map(|it| it as &dyn RowBoost);
        let mut request = TextRequest::new(self.query.clone(), limit)
            .with_max_factor(boost.map_or(1.0, |_| MAX_FACTOR));
        loop {
            let results = (segments.chunks(shard_length))
                .map(|shard| search_text(&request, shard, scope, boost, context).unwrap());
            match merge_text_results(&request, results.collect()).unwrap() {
                TextOutcome::Hits(hits) => return hits,
                TextOutcome::Repeat(next_request) => request = *next_request,
            }
        }
    }
}

fn create_query(mode: MatchMode, text: &str) -> TextQuery {
    TextQuery::new(&create_spec(&COLUMNS, None, true).kind, mode, text, None).unwrap()
}

const WORDS: [&str; 5] = ["all", "red", "blue", "shoe", "rare"];

/// Most rows have one of a few texts. The others have random words, so they outrank or nearly tie with those.
fn generate_rows(random: &mut StdRng) -> Vec<Row> {
    let generate_text = |random: &mut StdRng, words: &[&str]| {
        let chosen = (0..random.random_range(0..6)).map(|_| *words.choose(random).unwrap());
        Some(Vec::from_iter(chosen).join(" "))
    };
    let mut generate_template = |_| {
        let [title, body] = [(); 2].map(|()| generate_text(random, &WORDS[..4]));
        [title.map(|title| title + " all"), body]
    };
    let templates = Vec::from_iter((0..4).map(&mut generate_template));
    let noise = *[0.0, 0.0003, 0.02].choose(random).unwrap();
    let is_clustered = random.random_bool(0.5);
    let generate_row = |index: usize| match random.random_bool(noise) {
        true => [(); 2].map(|()| generate_text(random, &WORDS)),
        false if is_clustered => templates[index / 1700 % templates.len()].clone(),
        false => templates.choose(random).unwrap().clone(),
    };
    (0..10_000).map(generate_row).collect()
}

#[test]
fn hits_equal_the_first_of_all_matches() {
    let mut pruned_count = 0;
    for (seed, order) in KEY_ORDERS.into_iter().cycle().take(12).enumerate() {
        let random = &mut StdRng::seed_from_u64(seed as u64);
        let rows = generate_rows(random);
        let segments = build_segments(&rows, order, random);
        for _ in 0..15 {
            let modes = [MatchMode::Words, MatchMode::AllWords, MatchMode::Phrase];
            let row = rows.choose(random).unwrap().iter().flatten();
            let words = row.flat_map(|text| text.split_whitespace());
            let mut words = Vec::from_iter(words.take(random.random_range(1..4)));
            words.extend(WORDS.choose(random).filter(|_| random.random_bool(0.3)));
            let text = words.join(" ");
            let factors = match random.random_range(0..8) {
                0 => Some(vec![1.0]),
                1 => Some(vec![1.0, 2.0, MAX_FACTOR]),
                2 => Some([vec![1.0; 2000], vec![MAX_FACTOR]].concat()),
                3 => Some(Vec::from_iter((0..900).map(|it| 1.0 + it as f32 / 1e5))),
                _ => None,
            };
            let search = Search {
                segments: &segments,
                query: create_query(*modes.choose(random).unwrap(), &text),
                filter: CountingFilter::new(*[1, 1, 2, 9].choose(random).unwrap()),
                boost: factors.map(|factors| TestBoost {
                    factors,
                    has_exact_bounds: random.random_bool(0.7),
                }),
            };
            let all_hits = search.find_hits(rows.len(), false);
            for (limit, has_shards) in [(1, true), (10, false), (10, true), (150, seed % 2 == 0)] {
                search.filter.tested_count.store(0, Relaxed);
                let (hits, query) = (search.find_hits(limit, has_shards), &search.query);
                let expected = &all_hits[..limit.min(all_hits.len())];
                assert!(hits == expected, "seed {seed}, limit {limit}: {query:?}");
                let is_tied = |hit: &&Hit| Some(hit.value) == hits.last().map(|it| it.value);
                let tied_count = all_hits.iter().filter(is_tied).count();
                pruned_count += usize::from(search.filter.tested_count.load(Relaxed) < tied_count);
            }
        }
    }
    assert!(pruned_count > 100, "{pruned_count}");
}

#[test]
fn search_tests_few_of_the_rows_that_tie() {
    const ROW_COUNT: usize = 60_000;
    let create_row = |index: usize| {
        let title = match index {
            777 => "rare red shoe all all twice twice",
            _ if index.is_multiple_of(2) => "all red shoe twice twice",
            _ => "all blue shoe twice twice",
        };
        [Some(title.into()), Some("body ".repeat(1 + index % 3))]
    };
    let rows = Vec::from_iter((0..ROW_COUNT).map(create_row));
    for order in KEY_ORDERS {
        let segments = build_segments(&rows, order, &mut StdRng::seed_from_u64(1));
        for (mode, text, factors) in [
            (MatchMode::Words, "all", None),
            (MatchMode::Words, "twice", None),
            (MatchMode::Words, "rare all", None),
            (MatchMode::Words, "red blue", None),
            (MatchMode::AllWords, "red shoe", None),
            (MatchMode::Phrase, "red shoe", None),
            (MatchMode::Words, "shoe", Some(vec![1.0])),
            (MatchMode::Words, "shoe", Some(vec![1.0, MAX_FACTOR])),
        ] {
            let search = Search {
                segments: &segments,
                query: create_query(mode, text),
                filter: CountingFilter::new(2),
                boost: factors.map(|factors| TestBoost {
                    factors,
                    has_exact_bounds: true,
                }),
            };
            for has_shards in [false, true] {
                assert_eq!(search.find_hits(10, has_shards).len(), 10);
                let count = search.filter.tested_count.swap(0, Relaxed);
                assert!(count < ROW_COUNT / 10, "{order:?}, {text}: {count} rows");
            }
        }
    }
}

/// The sums of these parts end early in several windows. The few best rows are spread over all of them.
#[test]
fn windows_with_many_candidates_omit_no_row() {
    let create_row = |index: usize| {
        let title = ["red shoe", "blue shoe", "red blue", "red"][index % 4];
        [
            Some(title.into()),
            index.is_multiple_of(9973).then(|| "red".into()),
        ]
    };
    let rows = Vec::from_iter((0..400_000).map(create_row));
    let segments = build_segments(&rows, KeyOrder::Shuffled, &mut StdRng::seed_from_u64(1));
    let search = Search {
        segments: &segments,
        query: create_query(MatchMode::Words, "red blue shoe"),
        filter: CountingFilter::new(1),
        boost: None,
    };
    let all_hits = search.find_hits(rows.len(), false);
    assert_eq!(all_hits.len(), rows.len());
    assert!(search.find_hits(100, false) == all_hits[..100]);
}

/// An expected failure (H112).
#[test]
#[should_panic(expected = "tested every tied row")]
fn known_issue_search_of_stored_parts_tests_few_of_the_rows_that_tie() {
    let rows = vec![[Some("shoe".into()), None]; 20_000];
    let search = Search {
        segments: &store_segments(&rows, KeyOrder::Ascending, &mut StdRng::seed_from_u64(1)),
        query: create_query(MatchMode::Words, "shoe"),
        filter: CountingFilter::new(1),
        boost: None,
    };
    assert_eq!(search.find_hits(10, false).len(), 10);
    let count = search.filter.tested_count.load(Relaxed);
    assert!(count < rows.len(), "the search tested every tied row");
}
