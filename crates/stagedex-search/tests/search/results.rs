//! Seeded comparisons of every kind of query with brute force.

use std::collections::BTreeMap;

use rand::prelude::*;
use serde_json::{Value, json};
use stagedex_core::Metric;

use crate::brute_force::*;
use crate::common::*;
use crate::fixture::*;

type TestFilter = (Option<&'static str>, fn(&Row) -> bool);

pub const FILTERS: [TestFilter; 11] = [
    (None, |_| true),
    (Some("category < 50"), |row| row.category < 50),
    (Some("category = 3"), |row| row.category == 3),
    (
        Some("category BETWEEN 10 AND 29 AND brand LIKE 'Brand1%'"),
        |row| (10..30).contains(&row.category) && row.brand.starts_with("Brand1"),
    ),
    (
        Some("category IN (1, 50, 99) OR brand ILIKE '%D7'"),
        |row| [1, 50, 99].contains(&row.category) || row.brand == "Brand7",
    ),
    (Some("category > 9 AND id >= 2500"), |row| {
        row.category > 9 && row.id >= 2500
    }),
    (Some("id BETWEEN 6900 AND 7100"), |row| {
        (6900..=7100).contains(&row.id)
    }),
    (Some("id IN (-2, 7, 4000, 8500)"), |row| {
        [-2, 7, 4000, 8500].contains(&row.id)
    }),
    (Some("price < 2 OR title = 'w250'"), |row| {
        row.price.is_some_and(|price| price < 2.0) || row.title == "w250"
    }),
    (Some("category < 20 AND NOT price > 50"), |row| {
        row.category < 20 && row.price.is_some_and(|price| price <= 50.0)
    }),
    (Some("category = 100"), |_| false),
];

fn check_queries(fixture: &Fixture, node: &TestNode, metric: Metric) {
    let random = &mut StdRng::seed_from_u64(node.group_length as u64);
    for (filter, matches) in FILTERS {
        let rank = |mut request: Value| {
            request["filter"] = json!(filter);
            decode_ranking(&node.run_query(&request))
        };
        let mut recall = 0.0;
        for index in 0..20 {
            let vector = generate_vector(random);
            let expected = fixture.rank_vectors(&vector, metric, matches);
            let actual = rank(json!({"vector": vector, "metric": metric}));
            recall += compute_recall(&actual, &expected, 10) / 20.0;
            if index < 2 && node.may_read_store {
                let exact = rank(json!({"vector": vector, "metric": metric, "exhaustive": true}));
                assert_ranking(&exact, &expected, 10);
            }
        }
        assert!(recall >= 0.95, "recall is {recall} with {filter:?}");

        for (word_count, limit) in [(1, 10), (3, 1), (4, 500)] {
            let text = generate_words(random, word_count);
            let actual = rank(json!({"text": text, "text_columns": ["title"], "limit": limit}));
            assert_ranking(&actual, &fixture.rank_text(&text, matches), limit);
        }

        let list_ids = |is_match: &dyn Fn(&Row) -> bool| {
            let rows = fixture
                .iterate_live_rows()
                .filter(|row| matches(row) && is_match(row));
            let mut ids: Vec<_> = rows.map(|row| row.id).collect();
            ids.sort_unstable();
            ids
        };
        let mut actual = rank(json!({"phrase": "W1, w2", "limit": 10_000}));
        actual.sort_by_key(|&(id, _)| id);
        let expected = list_ids(&|row| format!(" {} ", row.title).contains(" w1 w2 "));
        assert!(actual.iter().map(|(id, _)| id).eq(&expected), "{filter:?}");

        let ids = list_ids(&|_| true);
        for (offset, limit) in [(0, 100_000), (0, 10), (700, 30)] {
            let actual = rank(json!({"offset": offset, "limit": limit}));
            let expected = ids.iter().skip(offset).take(limit);
            assert!(actual.iter().map(|(id, _)| id).eq(expected), "{filter:?}");
        }

        let (vector, text) = (generate_vector(random), generate_words(random, 2));
        let mut scores = BTreeMap::new();
        for request in [
            json!({"vector": vector, "limit": 100}),
            json!({"text": text, "limit": 100}),
        ] {
            for (position, (id, _)) in (1..).zip(rank(request)) {
                *scores.entry(id).or_insert(0.0) += 1.0 / f64::from(60 + position);
            }
        }
        let mut expected: Vec<_> = scores.into_iter().collect();
        expected.sort_by(|a, b| (b.1 as f32).total_cmp(&(a.1 as f32)));
        let actual = rank(json!({"vector": vector, "text": text}));
        assert_ranking(&actual, &expected, 10);
        assert!(
            actual.iter().zip(&expected).all(|(a, b)| a.0 == b.0),
            "{filter:?}"
        );
    }
}

fn check_aged_table(metric: Metric, shard_counts: [usize; 4]) {
    let fixture = Fixture::create_aged(metric, shard_counts);
    let shard_count = shard_counts.into_iter().max().unwrap();
    let mut warm_node = TestNode::create_warm(&fixture.table);
    assert_eq!(warm_node.snapshot.shard_count() as usize, shard_count);
    for group_length in (1..=shard_count).filter(|&length| length <= 2 || length == shard_count) {
        warm_node.group_length = group_length;
        check_queries(&fixture, &warm_node, metric);
    }
    let mut cold_node = TestNode::create_cold(&fixture.table, 1 << 20);
    cold_node.group_length = 2;
    check_queries(&fixture, &cold_node, metric);
}

#[test]
fn one_shard_matches_brute_force() {
    check_aged_table(Metric::Cosine, [1; 4]);
}

#[test]
fn several_shards_match_brute_force_in_any_grouping() {
    check_aged_table(Metric::L2, [5; 4]);
}

#[test]
fn vector_and_scalar_segments_that_span_shards_match_brute_force() {
    check_aged_table(Metric::Dot, [2, 3, 1, 2]);
}

#[test]
fn text_segments_that_span_shards_match_brute_force() {
    check_aged_table(Metric::L2, [4, 3, 4, 1]);
}

#[test]
fn table_without_indexes_matches_brute_force() {
    let mut fixture = Fixture::new();
    fixture.append_rows(&generate_rows(0..9000), 1500);
    fixture.append_rows(&generate_rows(-50..0), 7);
    fixture.delete_rows(|row| row.id % 5 == 0);
    check_queries(
        &fixture,
        &TestNode::create_cold(&fixture.table, 1 << 30),
        Metric::L2,
    );
}

#[test]
fn parallel_scans_match_brute_force() {
    let mut fixture = Fixture::new();
    fixture.append_rows(&generate_rows(0..200_000), 20_000);
    let mut node = TestNode::create_cold(&fixture.table, 0);
    node.thread_count = 4;
    let vector = generate_vector(&mut StdRng::seed_from_u64(1));
    let (filter, matches) = ("title LIKE '%w3%'", |row: &Row| row.title.contains("w3"));
    let response = node.run_query(&json!({"vector": vector, "filter": filter, "limit": 50}));
    assert_ranking(
        &decode_ranking(&response),
        &fixture.rank_vectors(&vector, Metric::L2, matches),
        50,
    );
    assert_eq!(response.flat_scan_row_count, 200_000);
    let response = node.run_query(&json!({"text": "w7 w99", "filter": filter}));
    assert_ranking(
        &decode_ranking(&response),
        &fixture.rank_text("w7 w99", matches),
        10,
    );
}
