//! Validation, the choice of indexes, returned columns and profiles.

use std::sync::Arc;

use arrow_array::cast::AsArray;
use arrow_array::types::Int64Type;
use arrow_ipc::reader::StreamReader;
use serde_json::{Value, json};
use stagedex_core::{ColumnType, ErrorKind, Metric, Schema};
use stagedex_search::{OutputFormat, QueryOutput};

use crate::brute_force::decode_ids;
use crate::common::*;
use crate::fixture::*;

const VECTOR: [f32; DIMENSION] = [1.0; DIMENSION];

#[test]
fn invalid_query_names_its_parameter() {
    let mut fixture = Fixture::new();
    fixture.append_rows(&generate_rows(0..100), 100);
    fixture
        .table
        .build_indexes(&create_all_specs(Metric::Cosine), 1);
    let node = TestNode::create_warm(&fixture.table);
    for (request, expected) in [
        (
            json!({"text": "w1", "text_index": "vectors"}),
            r#"text_index is "vectors"; it must be one of ["words"]"#,
        ),
        (
            json!({"text": "w1", "text_columns": ["id"]}),
            "text_columns",
        ),
        (json!({"vector": [1.0]}), "vector has dimension 1"),
        (json!({"vector": vec![0.0; DIMENSION]}), "vector is zero"),
        (
            json!({"vector": VECTOR, "metric": "l2"}),
            "metric is l2, but the index uses cosine",
        ),
        (
            json!({"vector": VECTOR, "vector_column": "title"}),
            "not a vector column",
        ),
        (
            json!({"columns": ["size"]}),
            r#"columns: column "size" does not exist"#,
        ),
        (json!({"filter": "size > 1"}), "size"),
        (json!({"offset": 1_000_000}), "offset + limit"),
    ] {
        let error = node.try_query(&request).unwrap_err();
        assert_eq!(error.kind, ErrorKind::InvalidInput);
        assert!(error.message.contains(expected), "{error}");
    }
}

#[test]
fn query_without_an_index_name_uses_the_oldest_index_that_fits() {
    let mut fixture = Fixture::new();
    fixture.append_rows(&generate_rows(0..500), 500);
    let old_specs = [
        create_vector_spec("old_vectors", "embedding", Metric::Cosine),
        create_text_spec("old_words", &["title"], false),
    ];
    let new_specs = [
        create_vector_spec("new_vectors", "embedding", Metric::Dot),
        create_text_spec("new_words", &["title", "brand"], true),
    ];
    let run_running_queries = |table: &TestTable| {
        let node = TestNode::create_warm(table);
        [json!({"vector": VECTOR}), json!({"text": "w5 brand3"})]
            .map(|it| decode_ids(&node.run_query(&it)))
    };
    fixture.table.build_indexes(&old_specs, 1);
    let expected = run_running_queries(&fixture.table);
    fixture.table.build_indexes(&new_specs, 1);
    assert_eq!(run_running_queries(&fixture.table), expected);

    fixture.table.build_indexes(&old_specs, 1);
    let node = TestNode::create_warm(&fixture.table);
    for (mut request, expected) in [
        (json!({"vector": VECTOR}), "old_vectors"),
        (json!({"vector": VECTOR, "metric": "dot"}), "new_vectors"),
        (
            json!({"vector": VECTOR, "vector_index": "new_vectors"}),
            "new_vectors",
        ),
        (
            json!({"text": "w1", "text_columns": ["title"]}),
            "old_words",
        ),
        (
            json!({"text": "w1", "text_columns": ["brand"]}),
            "new_words",
        ),
        (json!({"phrase": "w1 w2"}), "new_words"),
    ] {
        request["profile"] = true.into();
        let plan = node.run_query(&request).profile.unwrap().plan;
        assert_eq!(
            plan.vector_index.or(plan.text_index).unwrap(),
            expected,
            "{request}"
        );
    }
}

#[test]
fn vector_column_of_another_dimension_does_not_break_a_query_without_an_index() {
    let mut fixture = Fixture::new();
    fixture.append_rows(&generate_rows(0..100), 100);
    let run_query = |table: &TestTable| {
        let response = TestNode::create_cold(table, 0).try_query(&json!({"vector": VECTOR}));
        response.map(|response| decode_ids(&response))
    };
    let expected = run_query(&fixture.table).unwrap();
    let mut add_column = |name: &str, dimension| {
        Arc::make_mut(&mut fixture.table.manifest.schema)
            .add_column(name, ColumnType::new_vector(dimension));
        run_query(&fixture.table)
    };
    assert_eq!(add_column("short", 8), Ok(expected));
    let error = add_column("equal", DIMENSION as u32).unwrap_err();
    assert!(
        error.message.contains("vector_column is required"),
        "{error}"
    );
}

#[test]
fn index_of_another_column_does_not_change_a_query() {
    let mut fixture = Fixture::new();
    fixture.append_rows(&generate_rows(0..100), 100);
    Arc::make_mut(&mut fixture.table.manifest.schema)
        .add_column("short", ColumnType::new_vector(8));
    let run_queries = |table: &TestTable| {
        let node = TestNode::create_cold(table, 0);
        let requests = [
            json!({"vector": VECTOR}),
            json!({"vector": VECTOR, "metric": "dot", "exhaustive": true}),
            json!({"text": "w5 brand3", "text_columns": ["title"]}),
            json!({"text": "w5 brand3", "text_columns": ["title", "brand"]}),
        ];
        requests.map(|request| decode_ids(&node.run_query(&request)))
    };
    let expected = run_queries(&fixture.table);
    let specs = [
        create_vector_spec("vectors", "short", Metric::Cosine),
        create_text_spec("words", &["brand"], false),
    ];
    fixture.table.build_indexes(&specs, 1);
    assert_eq!(run_queries(&fixture.table), expected);
}

#[test]
fn table_without_a_schema_has_no_rows() {
    let table = TestTable::new(stagedex_core::Schema::new("id"));
    let response =
        TestNode::create_warm(&table).run_query(&json!({"text": "w1", "filter": "id = 1"}));
    assert_eq!(response.rows.get(), "[]");
}

#[test]
fn returned_columns_belong_to_their_rows_in_both_formats() {
    let (mut fixture, mut rows) = (Fixture::new(), generate_rows(0..6000));
    rows[9].title = "w1 \"quoted\" \\ \n <b>".into();
    fixture.append_rows(&rows, 1000);
    fixture
        .table
        .build_indexes(&[create_text_spec("words", &["title"], true)], 3);
    let mut node = TestNode::create_cold(&fixture.table, 1 << 30);
    let columns = ["title", "id", "embedding", "category", "title"];
    let request = json!({"text": "w1 w2 w3", "columns": columns, "limit": 5000});
    for group_length in [1, 2, 3] {
        (node.group_length, node.thread_count) = (group_length, group_length);
        let response = node.run_query(&request);
        let actual: Vec<Value> = response.decode_rows().unwrap();
        assert!(actual.len() > 2048);
        for row in actual {
            let expected = &rows[row["id"].as_u64().unwrap() as usize];
            let vector: Option<Vec<f32>> =
                serde_json::from_value(row["embedding"].clone()).unwrap();
            assert_eq!(
                (&row["title"], &row["category"]),
                (&json!(expected.title), &json!(expected.category))
            );
            assert_eq!(
                (&vector, row.as_object().unwrap().len()),
                (&expected.vector, 5)
            );
        }
        let output = node.run_steps(&request, OutputFormat::Arrow, &mut |_, run_task| run_task());
        let Ok(QueryOutput::Arrow(output)) = output else {
            panic!("{output:?} is not Arrow");
        };
        let mut ids = Vec::new();
        for batch in StreamReader::try_new(&output.stream[..], None)
            .unwrap()
            .map(Result::unwrap)
        {
            let batch_ids = batch["id"].as_primitive::<Int64Type>().values();
            let titles = batch_ids.iter().map(|&id| Some(&*rows[id as usize].title));
            assert!(batch["title"].as_string::<i32>().iter().eq(titles));
            ids.extend_from_slice(batch_ids);
        }
        assert_eq!(ids, decode_ids(&response));
    }
}

#[test]
fn search_is_one_step_and_columns_are_a_second_unless_one_task_has_all_shards() {
    let fixture = Fixture::create_aged(Metric::L2, [3; 4]);
    let mut node = TestNode::create_warm(&fixture.table);
    let request =
        json!({"vector": VECTOR, "text": "w7 w90", "columns": ["title"], "profile": true});
    for (group_length, expected_count) in [(3, 1), (1, 2)] {
        node.group_length = group_length;
        let steps = node.run_query(&request).profile.unwrap().steps;
        let waits = steps.iter().filter(|step| step.name == "wait_for_shards");
        assert_eq!(waits.count(), expected_count, "{steps:#?}");
    }
}

#[test]
fn profile_has_the_plan_and_the_steps_of_each_shard() {
    let fixture = Fixture::create_aged(Metric::L2, [2; 4]);
    let mut node = TestNode::create_warm(&fixture.table);
    node.group_length = 1;
    let mut request =
        json!({"vector": VECTOR, "filter": "category < 50 AND price > 1", "columns": ["title"]});
    let plain = node.run_query(&request);
    request["profile"] = true.into();
    let response = node.run_query(&request);
    assert_eq!(
        (plain.profile, plain.rows.get()),
        (None, response.rows.get())
    );
    let uncovered_rows = fixture.iterate_live_rows().filter(|row| row.id >= 8000);
    assert_eq!(response.flat_scan_row_count, uncovered_rows.count() as u64);
    let profile = response.profile.unwrap();
    assert_eq!(
        json!(profile.plan),
        json!({
            "kind": "vector", "vector_index": "vectors", "text_index": null,
            "scalar_indexes": ["category"], "unindexed_filter_columns": ["price"],
            "candidate_count": 10, "shard_count": 2,
        })
    );
    let find_steps =
        |name: &'static str| profile.steps.iter().filter(move |step| step.name == name);
    assert!(
        find_steps("vector_index")
            .map(|step| &step.shards[..])
            .eq([[1], [0]])
    );
    assert!(
        find_steps("vector_index").all(|step| step.scanned_row_count > 0 && step.read_bytes > 0)
    );
    assert!(find_steps("vector_scan").any(|step| step.scanned_row_count > 0));
    assert_eq!(
        find_steps("columns")
            .map(|step| step.row_count)
            .sum::<u64>(),
        10
    );
}

#[test]
fn exhaustive_query_scans_the_column_of_the_index_that_fits_its_metric() {
    let mut fixture = Fixture::new();
    fixture.append_rows(&generate_rows(0..100), 100);
    let table = &mut fixture.table;
    let schema = Schema::clone(&table.manifest.schema);
    let null_column = ("older", ColumnType::new_vector(DIMENSION as u32));
    table.manifest.schema = Arc::new(schema.with_columns([null_column]));
    table.build_indexes(&[create_vector_spec("a", "older", Metric::Cosine)], 1);
    table.build_indexes(&[create_vector_spec("b", "embedding", Metric::Dot)], 1);
    let node = TestNode::create_cold(table, 1 << 30);
    // No index has l2, so the oldest one gives the column.
    for (metric, expected_count) in [("dot", 10), ("cosine", 0), ("l2", 0)] {
        let request = json!({"vector": VECTOR, "metric": metric, "exhaustive": true});
        let row_count = decode_ids(&node.run_query(&request)).len();
        assert_eq!(row_count, expected_count, "{metric}");
    }
}
