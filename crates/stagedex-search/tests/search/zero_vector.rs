//! The zero vector does not make a search read every row (H112).

use rand::prelude::*;
use serde_json::json;
use stagedex_core::{ErrorKind, Metric};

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

#[test]
fn dot_returns_the_smallest_keys_without_reading_other_vectors() {
    let mut table = create_indexed_table(Metric::Dot, true, 2);
    append_vectors_from(&mut table, -3, &vec![vec![1.0; DIMENSION]; 3]);
    let node = create_node(&table);
    for filter in [json!(null), json!("category = 3"), json!("id > 39995")] {
        let mut request =
            json!({"vector": vec![0.0; DIMENSION], "filter": filter, "profile": true});
        let steps = node.run_query(&request).profile.unwrap().steps;
        let refined_count: u64 = steps.iter().map(|it| it.refined_row_count).sum();
        assert!(refined_count < 100, "{refined_count} rows under {filter}");
        let hits = find_hits(&node, &request);
        request["exhaustive"] = true.into();
        assert_eq!(hits, find_hits(&node, &request));
    }
}

#[test]
fn l2_refuses_only_if_many_rows_have_one_length() {
    let mut request = json!({"vector": vec![0.0; DIMENSION]});
    let node = create_node(&create_indexed_table(Metric::L2, false, 1));
    assert_eq!(find_hits(&node, &request).len(), 10);

    let node = create_node(&create_indexed_table(Metric::L2, true, 1));
    let error = node.try_query(&request).expect_err("the rows tie");
    assert_eq!(error.kind, ErrorKind::InvalidInput, "{error}");
    request["filter"] = "id < 5000".into();
    let hits = find_hits(&node, &request);
    request["exhaustive"] = true.into();
    assert_eq!(hits, find_hits(&node, &request));
}
