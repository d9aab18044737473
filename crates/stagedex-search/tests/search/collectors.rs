//! Counts, facets, sorting and collapsing, in the cases that `differential` does not generate.

use std::collections::BTreeSet;
use std::sync::Arc;

use arrow_array::{Int64Array, RecordBatch, StringArray};
use serde_json::{Value, json};
use stagedex_core::{ColumnType, ErrorKind, Metric, Schema};
use stagedex_rows::create_arrow_schema;
use stagedex_search::OutputFormat;

use crate::brute_force::decode_ids;
use crate::common::*;
use crate::fixture::*;

#[test]
fn every_ordered_type_is_sorted_and_counted_in_its_json_form() {
    let wide_decimal = format!("{}.25", "9".repeat(50));
    for (column_type, ascending) in [
        ("Int8", ["-128", "0", "127"]),
        (
            "Int64",
            ["-9223372036854775808", "0", "9223372036854775807"],
        ),
        (
            "Int64",
            ["-9223372036854775807", "0", "9223372036854775807"],
        ),
        ("UInt32", ["0", "1", "4294967295"]),
        ("Float16", ["-2", "0.1", "7"]),
        ("Float32", ["-0.1", "0", "0.1"]),
        ("Float64", ["-inf", "1e300", "NaN"]),
        ("Decimal32(5, 2)", ["-1.25", "0", "999.99"]),
        ("Decimal128(20, 2)", ["-1.25", "0", "123456789012345678.5"]),
        ("Decimal256(60, 2)", ["-1.25", "0", &wide_decimal]),
        ("Date64", ["1969-12-31", "1970-01-01", "2024-02-29"]),
        ("Time32(s)", ["00:00:00", "12:00:01", "23:59:59"]),
        ("Time64(ns)", ["00:00:00", "12:00:01.5", "23:59:59"]),
        (
            "Timestamp(ms, \"Asia/Tokyo\")",
            [
                "1960-01-01T00:00:00Z",
                "2024-01-01T00:00:00Z",
                "2024-01-01T00:00:00.001Z",
            ],
        ),
    ] {
        let columns = [("id", "Int64"), ("value", column_type)]
            .map(|(name, it)| (name, ColumnType::Arrow(it.into())));
        let mut table = TestTable::new(Schema::new("id").with_columns(columns));
        let schema = create_arrow_schema(&table.manifest.schema).unwrap();
        let texts = StringArray::from_iter((0..100).map(|id| ascending.get(id % 4)));
        let values = arrow_cast::cast(&texts, schema.field(1).data_type()).unwrap();
        let ids = Arc::new(Int64Array::from_iter_values(0..100));
        table.append_batch(&RecordBatch::try_new(schema, vec![ids, values]).unwrap());
        for node in [
            TestNode::create_warm(&table),
            TestNode::create_cold(&table, 0),
        ] {
            let response = node.run_query(&json!({
                "order_by": [{"column": "value", "descending": true}],
                "collapse": "value",
                "facets": [{"column": "value"}],
                "columns": ["value"],
                "limit": 5,
            }));
            assert_eq!(decode_ids(&response), [2, 1, 0, 3, 7], "{column_type}");
            let rows: Vec<Value> = response.decode_rows().unwrap();
            let expected = [2, 1, 0].map(|row| json!({"value": rows[row]["value"], "count": 25}));
            assert_eq!(json!(response.facets), json!([expected]), "{column_type}");
        }
    }
}

#[test]
fn invalid_field_is_refused_by_name() {
    let mut fixture = Fixture::new();
    fixture.append_rows(&generate_rows(0..10), 10);
    let node = TestNode::create_cold(&fixture.table, 0);
    let column = json!({"column": "price"});
    for (request, expected) in [
        (json!({"limit": 0, "count": false}), "limit is 0"),
        (
            json!({"facets": [column, {"column": "absent"}]}),
            "facets[1]",
        ),
        (json!({"facets": [{"column": "embedding"}]}), "no order"),
        (
            json!({"facets": [{"column": "price", "limit": 0}]}),
            "facets[0].limit is 0",
        ),
        (
            json!({"facets": [{"column": "price", "limit": 1, "bounds": [1]}]}),
            "both limit and bounds",
        ),
        (
            json!({"facets": [{"column": "price", "bounds": []}]}),
            "facets[0].bounds is 0",
        ),
        (
            json!({"facets": [{"column": "price", "bounds": [2, 1]}]}),
            "1 follows 2",
        ),
        (
            json!({"facets": [{"column": "price", "bounds": [2, 2]}]}),
            "2 follows 2",
        ),
        (
            json!({"facets": [{"column": "price", "bounds": ["a"]}]}),
            "bounds",
        ),
        (
            json!({"facets": [{"column": "brand", "bounds": [1]}]}),
            "bounds",
        ),
        (json!({"facets": vec![&column; 65]}), "facets is 65"),
        (json!({"order_by": []}), "order_by is 0"),
        (json!({"order_by": vec![&column; 4]}), "order_by is 4"),
        (json!({"order_by": [{"column": "embedding"}]}), "order_by"),
        (json!({"collapse": "absent"}), "collapse"),
        (json!({"filter": "text_match(price, 'a')"}), "text_match"),
        (json!({"filter": "text_match(absent, 'a')"}), "absent"),
        (
            json!({"filter": "text_match(title, 1)"}),
            "text_match(column, 'words')",
        ),
    ] {
        let error = node.try_query(&request).unwrap_err();
        assert_eq!(error.kind, ErrorKind::InvalidInput, "{request}");
        assert!(error.message.contains(expected), "{request}: {error}");
    }
}

#[test]
fn table_without_a_schema_has_no_matches() {
    let node = TestNode::create_cold(&TestTable::new(Schema::new("id")), 0);
    let response = node.run_query(
        &json!({"count": true, "facets": [{"column": "a"}, {"column": "a", "bounds": [1]}]}),
    );
    assert_eq!(response.match_count, Some(0));
    let ranges = json!([{"from": null, "to": 1, "count": 0}, {"from": 1, "to": null, "count": 0}]);
    assert_eq!(json!(response.facets), json!([[], ranges]));
}

#[test]
fn collectors_of_text_and_filters_take_one_round_trip() {
    let mut node = TestNode::create_warm(&Fixture::create_aged(Metric::L2, [2; 4]).table);
    node.group_length = 1;
    for text in [json!("w1 w2"), Value::Null] {
        let request = json!({"text": text, "filter": "category < 50", "count": true, "facets": [{"column": "brand"}], "order_by": [{"column": "price"}]});
        let mut task_count = 0;
        let output = node.run_steps(&request, OutputFormat::Json, &mut |_, run_task| {
            task_count += 1;
            run_task()
        });
        output.unwrap();
        assert_eq!(task_count, 2);
    }
}

#[test]
fn vector_pages_are_full_and_distinct_and_have_the_same_counts() {
    let fixture = Fixture::create_aged(Metric::L2, [2; 4]);
    let node = TestNode::create_warm(&fixture.table);
    let vector = fixture
        .iterate_live_rows()
        .find_map(|row| row.vector.clone());
    for (text, collapse, page_count) in [
        (None, None, 8),
        (Some("w1"), None, 8),
        (None, Some("category"), 4),
        (Some("w1"), Some("category"), 4),
    ] {
        let (mut values, mut summaries) = (BTreeSet::new(), BTreeSet::new());
        for page in 0..page_count {
            let response = node.run_query(&json!({
                "vector": vector, "text": text, "collapse": collapse, "count": true,
                "facets": [{"column": "brand"}], "columns": ["category"], "limit": 25, "offset": 25 * page,
            }));
            assert!(response.match_count >= Some(100));
            summaries.insert(json!([response.match_count, response.facets]).to_string());
            let rows: Vec<Value> = response.decode_rows().unwrap();
            values.extend(
                rows.iter()
                    .map(|row| row[collapse.unwrap_or("id")].as_i64()),
            );
        }
        assert_eq!((values.len(), summaries.len()), (25 * page_count, 1));
    }
}
