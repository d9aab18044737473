//! Ties, limits and pages.

use std::sync::Arc;

use arrow_array::{ArrayRef, FixedSizeListArray, Float32Array, Int64Array, RecordBatch};
use arrow_schema::{DataType, Field};
use rand::prelude::*;
use serde_json::{Value, json};
use stagedex_core::{ColumnType, Metric, Schema};
use stagedex_rows::create_arrow_schema;

use crate::brute_force::decode_ids;
use crate::common::*;
use crate::fixture::*;

fn find_ids(node: &TestNode, request: &Value, offset: usize, limit: usize) -> Vec<i64> {
    let mut request = request.clone();
    (request["offset"], request["limit"]) = (offset.into(), limit.into());
    decode_ids(&node.run_query(&request))
}

#[test]
fn ties_are_ordered_by_key_also_at_the_cut_off() {
    let random = &mut StdRng::seed_from_u64(1);
    let (mut fixture, mut rows) = (Fixture::new(), generate_rows(0..3000));
    let tied_vector = generate_vector(random);
    for row in rows.iter_mut().step_by(10) {
        (row.vector, row.title) = (Some(tied_vector.clone()), "equal text".into());
    }
    rows.shuffle(random);
    let vector: Vec<_> = tied_vector
        .iter()
        .map(|component| component + 0.05)
        .collect();
    let check_requests = |node: &TestNode| {
        for request in [
            json!({"vector": vector}),
            json!({"vector": tied_vector}),
            json!({"vector": vector, "exhaustive": true}),
            json!({"vector": vector, "filter": "category >= 0"}),
            json!({"text": "equal"}),
            json!({"phrase": "equal text"}),
            json!({"vector": vector, "text": "equal"}),
            json!({"filter": "title = 'equal text'"}),
        ] {
            for limit in [1, 2, 3, 10, 150] {
                let expected: Vec<_> = (0..).step_by(10).take(limit).collect();
                let (actual, shard_count) = (
                    find_ids(node, &request, 0, limit),
                    node.snapshot.shard_count(),
                );
                assert_eq!(actual, expected, "{shard_count} shards: {request}");
            }
        }
    };
    fixture.append_rows(&rows, 500);
    check_requests(&TestNode::create_cold(&fixture.table, 1 << 30));
    for (shard_count, group_length) in [(1, 1), (3, 1), (3, 2), (3, 3)] {
        fixture
            .table
            .build_indexes(&create_all_specs(Metric::L2), shard_count);
        let mut node = TestNode::create_warm(&fixture.table);
        (node.group_length, node.may_read_store) = (group_length, true);
        check_requests(&node);
    }
}

#[test]
fn hybrid_result_does_not_depend_on_a_limit_below_candidate_count() {
    let fixture = Fixture::create_aged(Metric::L2, [2; 4]);
    let (node, random) = (
        TestNode::create_warm(&fixture.table),
        &mut StdRng::seed_from_u64(1),
    );
    for _ in 0..20 {
        let mut request =
            json!({"vector": generate_vector(random), "text": generate_words(random, 3)});
        assert_eq!(
            find_ids(&node, &request, 0, 10),
            find_ids(&node, &request, 0, 100)[..10]
        );
        request["candidate_count"] = 3.into();
        assert!((3..=6).contains(&find_ids(&node, &request, 0, 10).len()));
    }
}

#[test]
fn pages_neither_repeat_nor_skip_a_row() {
    let fixture = Fixture::create_aged(Metric::L2, [3; 4]);
    let mut node = TestNode::create_warm(&fixture.table);
    let vector = generate_vector(&mut StdRng::seed_from_u64(1));
    for group_length in [1, 3] {
        node.group_length = group_length;
        for request in [
            json!({"vector": vector, "candidate_count": 140}),
            json!({"vector": vector, "text": "w5 w9", "candidate_count": 140}),
            json!({"text": "w5"}),
            json!({"filter": "category < 30"}),
        ] {
            let expected = find_ids(&node, &request, 0, 140);
            let pages = (0..140)
                .step_by(7)
                .flat_map(|offset| find_ids(&node, &request, offset, 7));
            assert_eq!(
                (pages.collect(), 140),
                (expected.clone(), expected.len()),
                "{request}"
            );
            assert!(find_ids(&node, &request, 50_000, 10).is_empty());
        }
    }
}

#[test]
fn approximate_results_do_not_depend_on_the_grouping_of_shards() {
    let random = &mut StdRng::seed_from_u64(1);
    // Without clusters, a search misses some neighbors, and which ones depends on its bound.
    let mut draw_vector = || Vec::from_iter((0..DIMENSION).map(|_| random.random::<f32>()));
    let (mut fixture, mut rows) = (Fixture::new(), generate_rows(0..30_000));
    rows.iter_mut()
        .for_each(|row| row.vector = Some(draw_vector()));
    fixture.append_rows(&rows, 5000);
    fixture.table.task_row_count = None;
    fixture
        .table
        .build_indexes(&create_all_specs(Metric::L2), 3);
    let mut node = TestNode::create_warm(&fixture.table);
    let cold_node = TestNode::create_cold(&fixture.table, 1 << 30);
    for _ in 0..40 {
        for request in [
            json!({"vector": draw_vector()}),
            json!({"vector": draw_vector(), "limit": 60}),
            json!({"vector": draw_vector(), "text": "w5 w90", "limit": 60}),
            json!({"vector": draw_vector(), "filter": "category < 30"}),
        ] {
            let results = [1, 2, 3].map(|group_length| {
                node.group_length = group_length;
                node.run_query(&request).rows.to_string()
            });
            assert!(
                results.iter().all(|rows| *rows == results[0]),
                "{results:#?}"
            );
            if request.get("filter").is_none() {
                assert_eq!(cold_node.run_query(&request).rows.get(), results[0]);
            }
        }
    }
}

#[test]
fn rows_with_equal_keys_and_values_are_in_table_order_in_all_segments() {
    let (mut fixture, mut rows) = (Fixture::new(), generate_rows(0..50));
    rows[49].title = "red shoes".into();
    let vector = generate_vector(&mut StdRng::seed_from_u64(1));
    rows[49].vector = Some(vector.clone());
    fixture.append_rows(&rows, 20);
    fixture
        .table
        .build_indexes(&create_all_specs(Metric::L2), 1);
    rows[49].category = 100;
    // Each is nearer to the start of its fragment than the last. No segment covers the last two.
    for copy_index in 0..24 {
        let mut appended = generate_rows(100..124 - copy_index);
        appended.push(rows[49].clone());
        fixture.append_rows(&appended, usize::MAX);
        if copy_index < 22 {
            fixture.table.index_last_fragment(0);
        }
        rows[49].category += 1;
    }
    let node = TestNode::create_cold(&fixture.table, 1 << 30);
    for mut request in [json!({"text": "shoes"}), json!({"vector": vector})] {
        (request["columns"], request["limit"]) = (json!(["category"]), 1.into());
        for offset in 1..25 {
            request["offset"] = offset.into();
            let rows: Value = serde_json::from_str(node.run_query(&request).rows.get()).unwrap();
            assert_eq!(rows[0]["category"], 99 + offset, "{request}");
        }
    }
}

#[test]
fn result_with_candidate_count_does_not_depend_on_the_cache() {
    check_tables_on_cold_nodes(Some(30));
}

#[test]
fn result_without_candidate_count_does_not_depend_on_the_cache() {
    check_tables_on_cold_nodes(None);
}

fn check_tables_on_cold_nodes(candidate_count: Option<u32>) {
    let random = &mut StdRng::seed_from_u64(1);
    let mut draw_vector = || Vec::from_iter((0..DIMENSION).map(|_| random.random::<f32>()));
    let (mut fixture, mut rows) = (Fixture::new(), generate_rows(0..60_000));
    rows.iter_mut()
        .for_each(|row| row.vector = Some(draw_vector()));
    fixture.append_rows(&rows, 10_000);
    fixture.table.task_row_count = None;
    fixture
        .table
        .build_indexes(&create_all_specs(Metric::L2), 1);
    check_cache_independence(&fixture, candidate_count, &mut draw_vector);
    for metric in [Metric::Cosine, Metric::Dot] {
        check_cache_independence(
            &Fixture::create_aged(metric, [2, 2, 3, 1]),
            candidate_count,
            &mut draw_vector,
        );
    }
}

fn check_cache_independence(
    fixture: &Fixture,
    candidate_count: Option<u32>,
    draw_vector: &mut dyn FnMut() -> Vec<f32>,
) {
    let mut warm_node = TestNode::create_warm(&fixture.table);
    (warm_node.may_read_store, warm_node.group_length) = (true, 1);
    let cold_nodes = [0, 1 << 30].map(|bytes| TestNode::create_cold(&fixture.table, bytes));
    let filters = [
        None,
        Some("category < 30"),
        Some("category = 1"),
        Some("category = 1 AND brand = 'Brand2'"),
        Some("category < 5 AND price < 50"),
    ];
    for filter in filters.into_iter().cycle().take(200) {
        let request = json!({"vector": draw_vector(), "filter": filter, "candidate_count": candidate_count, "limit": 30});
        let expected = warm_node.run_query(&request).rows;
        for node in &cold_nodes {
            assert_eq!(node.run_query(&request).rows.get(), expected.get());
        }
    }
}

const SHORT_DIMENSION: usize = 16;

/// Returns one shard whose fragments have 100,000 rows each, and interleaved keys. `category` has an
/// index, `price` has none, and both are from 0 to 999,999.
fn create_large_table(fragment_count: i64) -> TestTable {
    const ROW_COUNT: i64 = 100_000;
    let integers = ["id", "category", "price"].map(|it| (it, ColumnType::Arrow("Int64".into())));
    let embedding = ("embedding", ColumnType::new_vector(SHORT_DIMENSION as u32));
    let mut table = TestTable::new(
        Schema::new("id")
            .with_columns(integers)
            .with_columns([embedding]),
    );
    let random = &mut StdRng::seed_from_u64(1);
    for fragment_index in 0..fragment_count {
        let ids = (0..ROW_COUNT).map(|offset| offset * fragment_count + fragment_index);
        let mut columns: Vec<ArrayRef> = vec![Arc::new(Int64Array::from_iter_values(ids))];
        for _ in 0..2 {
            let values = (0..ROW_COUNT).map(|_| random.random_range(0..1_000_000));
            columns.push(Arc::new(Int64Array::from_iter_values(values)));
        }
        let elements = (0..ROW_COUNT as usize * SHORT_DIMENSION).map(|_| random.random());
        columns.push(Arc::new(FixedSizeListArray::new(
            Arc::new(Field::new_list_field(DataType::Float32, false)),
            SHORT_DIMENSION as i32,
            Arc::new(Float32Array::from_iter_values(elements)),
            None,
        )));
        let schema = create_arrow_schema(&table.manifest.schema).unwrap();
        table.append_batch(&RecordBatch::try_new(schema, columns).unwrap());
    }
    let specs = [
        create_vector_spec("vectors", "embedding", Metric::L2),
        create_scalar_spec("category"),
    ];
    (table.task_row_count, table.parallelism) = (None, 4);
    table.build_indexes(&specs, 1);
    table
}

/// Returns those of `filters` for which a loaded and a cold node differ in one of `query_count` queries.
fn list_cache_dependent_filters<'a>(
    table: &TestTable,
    filters: &[&'a str],
    query_count: usize,
) -> Vec<&'a str> {
    let mut warm_node = TestNode::create_warm(table);
    warm_node.may_read_store = true;
    let random = &mut StdRng::seed_from_u64(2);
    let mut is_result_different = |filter| {
        let vector: [f32; SHORT_DIMENSION] = random.random();
        let request = json!({"vector": vector, "filter": filter, "limit": 30});
        let cold_rows = TestNode::create_cold(table, 1 << 30)
            .run_query(&request)
            .rows;
        cold_rows.get() != warm_node.run_query(&request).rows.get()
    };
    let filters = filters.iter().copied();
    filters
        .filter(|&filter| (0..query_count).any(|_| is_result_different(filter)))
        .collect()
}

/// The shard is too large to count the matches of most of these filters before the search.
#[test]
fn estimate_of_a_filter_does_not_depend_on_the_cache() {
    let filters = [
        "price < 400000",
        "price < 30000",
        "price < 3000",
        "price < 50",
        "id < 20000",
        "id < 100",
        "id <> 7",
        "id IN (7, 700, 70000)",
        "id < 100000 AND category < 300000",
        "id < 10000 OR category < 10000",
        "category < 300000 AND price < 100000",
    ];
    let different = list_cache_dependent_filters(&create_large_table(8), &filters, 20);
    assert!(different.is_empty(), "{different:?}");
}

/// H70.
#[test]
fn cold_node_reads_only_the_matches_of_a_rare_filter() {
    for fragment_count in [1, 81] {
        let table = create_large_table(fragment_count);
        for id in [0, 3, 7] {
            let node = TestNode::create_cold(&table, 1 << 30);
            let (vector, filter) = (vec![0.5; SHORT_DIMENSION], format!("id = {id}"));
            let request = json!({"vector": vector, "filter": filter, "profile": true});
            let steps = node.run_query(&request).profile.unwrap().steps;
            let step = steps.iter().find(|it| it.name == "vector_index").unwrap();
            assert_eq!(step.row_count, 1);
            // The filter reads the 800,000 bytes of keys of each fragment whose key range has `id`.
            let max_bytes = 1_000_000 * fragment_count.min(id + 1) as u64;
            let read_bytes = step.read_bytes;
            println!("{fragment_count} fragments, {filter}: {read_bytes} bytes were read");
            assert!(read_bytes < max_bytes);
        }
    }
}

#[test]
fn filtered_result_of_a_large_shard_does_not_depend_on_the_cache() {
    let filters = [
        "id = 7",
        "category < 3",
        "category < 300",
        "category < 30000",
        "price < 3",
    ];
    let different = list_cache_dependent_filters(&create_large_table(81), &filters, 2);
    assert!(different.is_empty(), "{different:?}");
}
