//! The hits of the zero vector, and the rows that its search reads (H112).

use rand::prelude::*;
use serde_json::{Value, json};
use stagedex_core::Metric;

use crate::common::*;
use crate::vector_fixture::*;

const DIMENSION: usize = 32;
const ROW_COUNT: usize = 20_000;

/// Has two fragments, of which the second has the smaller keys.
fn create_indexed_table(metric: Metric, is_normalized: bool, shard_count: usize) -> TestTable {
    let (mut table, random) = (create_table(DIMENSION), &mut StdRng::seed_from_u64(1));
    for first_id in [ROW_COUNT as i64, 0] {
        let mut rows = draw_vectors(random, ROW_COUNT, DIMENSION);
        for row in rows.iter_mut().filter(|_| is_normalized) {
            let norm = row.iter().map(|it| it * it).sum::<f32>().sqrt();
            *row = scale_vector(row, norm.recip());
        }
        append_vectors_from(&mut table, first_id, &rows);
    }
    build_index(&mut table, metric, shard_count);
    table
}

/// `request` must ask for a profile.
fn count_refined_rows(node: &TestNode, request: &Value) -> u64 {
    let steps = node.run_query(request).profile.unwrap().steps;
    steps.iter().map(|it| it.refined_row_count).sum()
}

#[test]
fn dot_returns_the_smallest_keys_without_reading_other_vectors() {
    let mut table = create_indexed_table(Metric::Dot, true, 2);
    append_vectors_from(&mut table, -3, &vec![vec![1.0; DIMENSION]; 3]);
    let node = create_node(&table);
    for filter in [json!(null), json!("category = 3"), json!("id > 39995")] {
        let mut request =
            json!({"vector": vec![0.0; DIMENSION], "filter": filter, "profile": true});
        let refined_count = count_refined_rows(&node, &request);
        assert!(refined_count < 100, "{refined_count} rows under {filter}");
        let hits = find_hits(&node, &request);
        request["exhaustive"] = true.into();
        assert_eq!(hits, find_hits(&node, &request));
    }
}

#[test]
fn dot_returns_the_smallest_keys_after_any_number_of_null_vectors() {
    let random = &mut StdRng::seed_from_u64(2);
    let rows = Clusters::new(random, DIMENSION).draw_rows(random, 220_000);
    let mut ids = Vec::from_iter(0..rows.len() as i64);
    ids.shuffle(random);
    // The second count exceeds the keys that a shard lists.
    for null_count in [11_000, 70_000] {
        let (mut table, validity) = (
            create_table(DIMENSION),
            ids.iter().map(|id| *id >= null_count),
        );
        append_nullable_vectors(&mut table, &ids, &rows, Some(validity.collect()));
        build_index(&mut table, Metric::Dot, 1);
        let node = create_node(&table);
        for (offset, limit, divisor) in [(0, 1, 1), (0, 20, 1), (20, 20, 1), (0, 20, 7)] {
            let filter = (divisor == 7).then_some("category = 0");
            let request = json!({
                "vector": vec![0.0; DIMENSION], "offset": offset, "limit": limit, "filter": filter
            });
            let actual = Vec::from_iter(find_hits(&node, &request).iter().map(|it| it.0));
            let selected_ids = (null_count..).filter(|id| id % divisor == 0);
            let expected = Vec::from_iter(selected_ids.skip(offset).take(limit));
            assert_eq!(actual, expected, "null_count is {null_count}");
        }
    }
}

#[test]
fn l2_ranks_rows_of_one_length_like_an_exhaustive_search() {
    let node = create_node(&create_indexed_table(Metric::L2, true, 1));
    for (offset, filter) in [(0, None), (40, None), (0, Some("id < 5000"))] {
        let mut request =
            json!({"vector": vec![0.0; DIMENSION], "offset": offset, "filter": filter});
        let hits = find_hits(&node, &request);
        request["exhaustive"] = true.into();
        assert_eq!((hits.len(), hits), (10, find_hits(&node, &request)));
    }
}

#[test]
fn l2_refines_few_of_the_rows_of_one_length() {
    let node = create_node(&create_indexed_table(Metric::L2, true, 1));
    let request = json!({"vector": vec![0.0; DIMENSION], "profile": true});
    assert!(
        count_refined_rows(&node, &request) < ROW_COUNT as u64,
        "the search refined most of the tied rows"
    );
}
