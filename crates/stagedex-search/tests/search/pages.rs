//! Pages of vector and hybrid queries without `candidate_count`.

use std::collections::BTreeSet;

use rand::prelude::*;
use serde_json::{Value, json};
use stagedex_core::Metric;
use stagedex_search::OutputFormat;

use crate::common::*;
use crate::fixture::*;

fn fetch_page(node: &TestNode, request: &Value, offset: usize, limit: usize) -> Vec<Value> {
    let mut request = request.clone();
    (request["offset"], request["limit"]) = (offset.into(), limit.into());
    request["columns"] = json!(["category"]);
    node.run_query(&request).decode_rows().unwrap()
}

#[test]
fn pages_list_each_match_once_on_any_node() {
    let random = &mut StdRng::seed_from_u64(1);
    // Without clusters, a search misses some neighbors.
    let mut draw_vector = || Vec::from_iter((0..DIMENSION).map(|_| random.random::<f32>()));
    let (mut fixture, mut rows) = (Fixture::new(), generate_rows(0..12_200));
    for row in &mut rows {
        row.vector = Some(draw_vector());
    }
    fixture.append_rows(&rows[..12_000], 2000);
    fixture.table.task_row_count = None;
    fixture
        .table
        .build_indexes(&create_all_specs(Metric::L2), 3);
    fixture.append_rows(&rows[12_000..], 200);
    fixture.delete_rows(|row| row.id % 9 == 0);
    let mut nodes = [
        TestNode::create_warm(&fixture.table),
        TestNode::create_cold(&fixture.table, 1 << 30),
    ];
    (nodes[0].group_length, nodes[0].may_read_store) = (1, true);
    for (limit, page_count, category_count) in
        [(1, 20, 100), (7, 20, 30), (24, 18, 3), (150, 6, 100)]
    {
        for (text, field, sign) in [(None, "_distance", 1.0), (Some("w5 w9"), "_score", -1.0)] {
            let filter = format!("category < {category_count}");
            let request = json!({"vector": draw_vector(), "text": text, "filter": filter});
            let matches = fixture
                .iterate_live_rows()
                .filter(|row| row.category < category_count);
            let mut remaining: BTreeSet<_> = matches.map(|row| [row.id, row.category]).collect();
            for index in 0..page_count {
                let page = fetch_page(&nodes[index % 2], &request, index * limit, limit);
                assert_eq!(page.len(), limit.min(remaining.len()));
                assert!(page.is_sorted_by_key(|row| sign * row[field].as_f64().unwrap()));
                for row in page {
                    let values = ["id", "category"].map(|name| row[name].as_i64().unwrap());
                    assert!(
                        remaining.remove(&values),
                        "page {index} of {limit} rows repeats {row}"
                    );
                }
            }
            assert_eq!(remaining.is_empty(), category_count == 3);
        }
    }
}

#[test]
fn page_takes_one_search_for_each_window_up_to_its_own() {
    let fixture = Fixture::create_aged(Metric::L2, [1; 4]);
    let node = TestNode::create_cold(&fixture.table, 1 << 30);
    for (mut request, expected_count) in [
        (json!({"columns": ["title"]}), 1),
        (json!({"offset": 30}), 2),
        (json!({"offset": 40}), 3),
        (json!({"offset": 41}), 1),
        (json!({"offset": 40, "exhaustive": true}), 1),
        (json!({"offset": 40, "candidate_count": 50}), 1),
        (json!({"offset": 90, "text": "w5"}), 1),
        (json!({"offset": 100, "text": "w5"}), 2),
        (json!({"offset": 999_990, "filter": "id < 20"}), 2),
    ] {
        request["vector"] = json!(vec![0.5; DIMENSION]);
        let mut task_count = 0;
        let output = node.run_steps(&request, OutputFormat::Json, &mut |_, run_task| {
            task_count += 1;
            run_task()
        });
        assert!(output.is_ok());
        assert_eq!(task_count, expected_count, "{request}");
    }
}
