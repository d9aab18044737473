//! Text queries whose columns span indexes, against one index of all columns.

use rand::prelude::*;
use serde_json::{Value, json};
use stagedex_core::Metric;

use crate::brute_force::{Ranking, assert_ranking, decode_ranking};
use crate::common::*;
use crate::fixture::*;

/// Returns the ranking of `request` on `node`, after comparing it with that of the index `both`.
fn check_ranking(node: &TestNode, reference: &TestNode, request: &Value) -> Ranking {
    let actual = decode_ranking(&node.run_query(request));
    let (mut request, limit) = (request.clone(), request["limit"].as_u64().unwrap());
    (request["text_index"], request["limit"]) = ("both".into(), (limit + 100).into());
    let expected = decode_ranking(&reference.run_query(&request));
    assert_ranking(&actual, &expected, limit as usize);
    actual
}

fn create_reference(fixture: &mut Fixture) -> TestNode {
    let spec = create_text_spec("both", &["title", "brand"], true);
    fixture.table.build_indexes(&[spec], 1);
    TestNode::create_cold(&fixture.table, 1 << 30)
}

#[test]
fn sums_do_not_depend_on_shards_caches_or_coverage() {
    let random = &mut StdRng::seed_from_u64(1);
    for brand_shard_count in [None, Some(2), Some(3)] {
        let mut fixture = Fixture::create_aged(Metric::L2, [3; 4]);
        let mut rows = generate_rows(10_000..13_000);
        for row in &mut rows {
            row.brand = generate_words(random, row.id as usize % 4);
        }
        fixture.append_rows(&rows[..2500], 500);
        if let Some(shard_count) = brand_shard_count {
            let spec = create_text_spec("brands", &["brand"], true);
            fixture.table.build_indexes(&[spec], shard_count);
        }
        fixture.append_rows(&rows[2500..], 500);
        fixture.delete_rows(|row| row.id % 11 == 0);
        let mut nodes = [
            TestNode::create_warm(&fixture.table),
            TestNode::create_cold(&fixture.table, 1 << 30),
        ];
        (nodes[0].group_length, nodes[0].may_read_store) = (1, brand_shard_count.is_none());
        let reference = create_reference(&mut fixture);
        for index in 0..60 {
            let mut request = json!({
                "text_columns": ["title", "brand"],
                "limit": ([1, 10, 300, 20_000].choose(random)),
                "filter": ([None, Some("category < 40"), Some("category = 7")].choose(random)),
            });
            match index % 5 {
                0 => request["phrase"] = generate_words(random, 2).into(),
                1 => request["text"] = format!("brand3 {}", generate_words(random, 1)).into(),
                count => request["text"] = generate_words(random, count - 1).into(),
            }
            let [warm, cold] = nodes
                .each_ref()
                .map(|node| check_ranking(node, &reference, &request));
            assert_eq!(warm, cold, "{request}");
        }
    }
}

#[test]
fn best_sum_is_found_among_more_ties_than_one_search_lists() {
    let (mut fixture, mut rows) = (Fixture::new(), generate_rows(0..150_000));
    let expected_ids = [30_000, 77_777, 120_002, 149_999];
    for row in &mut rows {
        let has_both = expected_ids.contains(&row.id);
        row.title = if has_both || row.id % 2 == 0 {
            "shoes"
        } else {
            "hats"
        }
        .into();
        row.brand = if has_both || row.id % 2 == 1 {
            "acme"
        } else {
            "other"
        }
        .into();
    }
    fixture.append_rows(&rows, 40_000);
    fixture.table.task_row_count = None;
    let specs = ["title", "brand"].map(|name| create_text_spec(name, &[name], true));
    fixture.table.build_indexes(&specs, 1);
    let node = TestNode::create_warm(&fixture.table);
    let request = json!({"text": "acme shoes", "limit": 6});
    let ranking = check_ranking(&node, &create_reference(&mut fixture), &request);
    let ids = Vec::from_iter(ranking.iter().map(|hit| hit.0));
    assert_eq!(ids, [&expected_ids[..], &[0, 1]].concat());
}
