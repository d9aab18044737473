//! `operator`, `text_weights`, `combine` and the statistics of deleted rows, against plain BM25.

use std::collections::BTreeSet;

use rand::prelude::*;
use serde_json::{Value, json};
use stagedex_core::{ErrorKind, Metric};

use crate::brute_force::{Ranking, assert_ranking, decode_ranking};
use crate::common::*;
use crate::fixture::*;

const COLUMNS: [&str; 2] = ["title", "brand"];

/// Returns the score of `words`, as a phrase, in one column of each row.
fn score_column(rows: &[Vec<&str>], words: &[&str]) -> Vec<f64> {
    let row_count = rows.iter().filter(|row| !row.is_empty()).count() as f64;
    let average_length = rows.iter().map(Vec::len).sum::<usize>() as f64 / row_count;
    let compute_weight = |word| {
        let frequency = rows.iter().filter(|row| row.contains(word)).count() as f64;
        (1.0 + (row_count - frequency + 0.5) / (frequency + 0.5)).ln()
    };
    let weight: f64 = words.iter().map(compute_weight).sum();
    let score_row = |row: &Vec<&str>| {
        let count = row.windows(words.len()).filter(|it| *it == words).count() as f64;
        weight * 2.2 * count / (count + 1.2 * (0.25 + 0.75 * row.len() as f64 / average_length))
    };
    rows.iter().map(score_row).collect()
}

fn rank_rows(rows: &[Row], request: &Value, max_category: i64) -> Ranking {
    let text = request["text"].as_str().or(request["phrase"].as_str());
    let words = Vec::from_iter(text.unwrap().split(' '));
    let tokens = BTreeSet::from_iter(words.chunks(if request["text"].is_null() {
        words.len()
    } else {
        1
    }));
    let columns = [0, 1].map(|index| {
        let texts = rows.iter().map(|row| [&row.title, &row.brand][index]);
        Vec::from_iter(texts.map(|text| Vec::from_iter(text.split_whitespace())))
    });
    let mut sums = vec![(0.0, true); rows.len()];
    for token in tokens {
        let scores = columns.each_ref().map(|rows| score_column(rows, token));
        let weights = COLUMNS.map(|name| request["text_weights"][name].as_f64().unwrap_or(1.0));
        for (index, (sum, has_all)) in sums.iter_mut().enumerate() {
            let [title, brand] = [0, 1].map(|column| scores[column][index] * weights[column]);
            *sum += if request["combine"] == "max" {
                title.max(brand)
            } else {
                title + brand
            };
            *has_all &= title + brand > 0.0;
        }
    }
    let matches = rows.iter().zip(sums).filter(|(row, (sum, has_all))| {
        row.category < max_category && *sum > 0.0 && (*has_all || request["operator"] != "and")
    });
    let mut ranking = Vec::from_iter(matches.map(|(row, (sum, _))| (row.id, sum)));
    ranking.sort_by(|left, right| right.1.total_cmp(&left.1));
    ranking
}

fn check_random_queries(nodes: &[&TestNode], rows: &[Row], random: &mut StdRng) {
    for _ in 0..25 {
        let limit = *[1, 10, 300].choose(random).unwrap();
        let max_category = *[100, 100, 40, 2].choose(random).unwrap();
        let weights = [
            json!(null),
            json!({"title": 3}),
            json!({"title": 0.001, "brand": 50}),
        ];
        let mut request = json!({
            "limit": limit,
            "filter": (max_category < 100).then(|| format!("category < {max_category}")),
            "text_weights": weights.choose(random),
            "combine": ([None, Some("sum"), Some("max")].choose(random)),
        });
        let word_count = random.random_range(1..5);
        if random.random_ratio(1, 4) {
            request["phrase"] = generate_words(random, word_count.min(2)).into();
        } else {
            request["text"] = generate_words(random, word_count).into();
            request["operator"] =
                json!([None, Some("or"), Some("and"), Some("and")].choose(random));
        }
        let expected = rank_rows(rows, &request, max_category);
        let rankings = Vec::from_iter(
            nodes
                .iter()
                .map(|node| decode_ranking(&node.run_query(&request))),
        );
        assert_ranking(&rankings[0], &expected, limit);
        assert!(rankings.iter().all(|it| *it == rankings[0]), "{request}");
    }
}

/// Text segments span shards unless `text_shard_count` is 3.
fn create_fixture(text_shard_count: usize, random: &mut StdRng) -> Fixture {
    let (mut fixture, mut rows) = (Fixture::new(), generate_rows(0..13_000));
    for row in &mut rows {
        row.brand = generate_words(random, row.id as usize % 4);
    }
    fixture.append_rows(&rows[..12_000], 1500);
    fixture.delete_rows(|row| row.id % 101 == 0);
    fixture
        .table
        .build_indexes(&[create_scalar_spec("category")], 3);
    let spec = create_text_spec("words", &COLUMNS, true);
    fixture.table.build_indexes(&[spec], text_shard_count);
    fixture.append_rows(&rows[12_000..12_500], 500);
    fixture.table.index_last_fragment(0);
    fixture.append_rows(&rows[12_500..], 500);
    fixture
}

#[test]
fn scores_are_exact_in_every_version_on_every_node() {
    let random = &mut StdRng::seed_from_u64(1);
    let deletions: [fn(&Row) -> bool; 6] = [
        |row| row.id == 5,
        |row| row.id % 4000 == 7,
        |row| row.id % 9 == 0,
        |row| (1500..3000).contains(&row.id),
        |row| row.id == 3001 || row.id == 12_001,
        |row| row.title.contains("w2 "),
    ];
    for text_shard_count in [1, 3] {
        let mut fixture = create_fixture(text_shard_count, random);
        let [mut loaded, mut unprepared] = [0, 1 << 30].map(|memory_bytes| {
            let mut node = TestNode::create_cold(&fixture.table, memory_bytes);
            node.load_snapshot(fixture.table.create_snapshot());
            node
        });
        (loaded.group_length, loaded.may_read_store) = (1, false);
        let mut versions = Vec::new();
        for is_deleted in deletions {
            fixture.delete_rows(is_deleted);
            let rows = Vec::from_iter(fixture.iterate_live_rows().cloned());
            versions.push((fixture.table.create_snapshot(), rows));
        }
        // The steps back are like restores.
        for index in [0, 1, 3, 4, 2, 5, 1] {
            let (snapshot, rows) = &versions[index];
            let mut cold = TestNode::create_cold(&fixture.table, 1 << 30);
            loaded.load_snapshot(snapshot.clone());
            (unprepared.snapshot, cold.snapshot) = (snapshot.clone(), snapshot.clone());
            check_random_queries(&[&loaded, &unprepared, &cold], rows, random);
        }
    }
}

#[test]
fn invalid_scoring_fields_are_named() {
    let node = TestNode::create_cold(&Fixture::create_aged(Metric::L2, [1; 4]).table, 1 << 30);
    for (request, expected) in [
        (json!({"operator": "or"}), "operator needs text"),
        (
            json!({"phrase": "w1 w2", "operator": "and"}),
            "operator needs text",
        ),
        (json!({"combine": "sum"}), "combine needs text or phrase"),
        (
            json!({"text_weights": {}}),
            "text_weights needs text or phrase",
        ),
        (
            json!({"text": "w1", "text_weights": {"title": 0}}),
            "text_weights[\"title\"] is 0",
        ),
        (
            json!({"text": "w1", "text_weights": {"title": 1e30}}),
            "between 0.000001 and 1000000",
        ),
        (
            json!({"text": "w1", "text_weights": {"brand": 2}}),
            "text_weights names \"brand\"",
        ),
        (
            json!({"text": "w1", "text_columns": COLUMNS, "operator": "and"}),
            "operator \"and\" needs one",
        ),
        (
            json!({"text": "w1", "text_columns": COLUMNS, "combine": "max"}),
            "combine \"max\" needs one",
        ),
    ] {
        let error = node.try_query(&request).unwrap_err();
        assert_eq!(error.kind, ErrorKind::InvalidInput);
        assert!(error.message.contains(expected), "{error}");
    }
}
