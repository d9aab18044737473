//! Boosts, alternatives, highlights and the options of a vector, in the cases that `differential` does not
//! generate.

use std::sync::Arc;

use arrow_array::{Int64Array, RecordBatch, StringArray};
use serde_json::{Value, json};
use stagedex_core::{ColumnType, ErrorKind, Metric, Schema};
use stagedex_rows::create_arrow_schema;

use crate::brute_force::decode_ids;
use crate::common::*;
use crate::fixture::*;

/// Each row has its index as `id`, and one of `texts` as `value`.
fn create_table(column_type: ColumnType, texts: &[Option<&str>]) -> TestTable {
    let columns = [
        ("id", ColumnType::Arrow("Int64".into())),
        ("value", column_type),
    ];
    let mut table = TestTable::new(Schema::new("id").with_columns(columns));
    let schema = create_arrow_schema(&table.manifest.schema).unwrap();
    let values = arrow_cast::cast(
        &StringArray::from(texts.to_vec()),
        schema.field(1).data_type(),
    )
    .unwrap();
    let ids = Arc::new(Int64Array::from_iter_values(0..texts.len() as i64));
    table.append_batch(&RecordBatch::try_new(schema, vec![ids, values]).unwrap());
    table
}

#[test]
fn every_numeric_and_time_type_is_boosted() {
    let saturation = json!({"column": "value", "midpoint": 2.5});
    let decay =
        json!({"column": "value", "origin": "2024-01-02T09:00:00+09:00", "half_life": 86400});
    let numeric_decay = json!({"column": "value", "origin": 7, "half_life": 2});
    for (column_type, boost, texts) in [
        ("Float32", &saturation, ["inf", "2.5", "NaN"]),
        ("Float64", &numeric_decay, ["7", "5", "NaN"]),
        ("Int8", &numeric_decay, ["7", "9", "-128"]),
        (
            "Decimal128(38, 2)",
            &saturation,
            ["100000000000000000000000", "2.5", "-1"],
        ),
        (
            "Decimal256(60, 2)",
            &saturation,
            ["100000000000000000000000", "2.5", "0"],
        ),
        ("Date32", &decay, ["2024-01-02", "2024-01-01", "1969-01-01"]),
        (
            "Timestamp(ns, \"Asia/Tokyo\")",
            &decay,
            [
                "2024-01-02T00:00:00Z",
                "2024-01-03T00:00:00Z",
                "2100-01-01T00:00:00Z",
            ],
        ),
    ] {
        let texts = [None, Some(texts[2]), Some(texts[1]), Some(texts[0])];
        let table = create_table(ColumnType::Arrow(column_type.into()), &texts);
        for node in [
            TestNode::create_warm(&table),
            TestNode::create_cold(&table, 0),
        ] {
            let rows: Vec<Value> = node
                .run_query(&json!({"boosts": [boost]}))
                .decode_rows()
                .unwrap();
            let expected = [(3, 2.0), (2, 1.5), (0, 1.0), (1, 1.0)]
                .map(|(id, score)| json!({"id": id, "_score": score}));
            assert_eq!(rows, expected, "{column_type}");
        }
    }
}

#[test]
fn boosts_multiply_the_sum_of_several_indexes() {
    let mut fixture = Fixture::new();
    fixture.append_rows(&generate_rows(0..3000), 500);
    let specs = [
        create_text_spec("titles", &["title"], true),
        create_text_spec("brands", &["brand"], true),
    ];
    fixture.table.build_indexes(&specs, 2);
    let mut request = json!({"text": "w1 w7 brand3", "limit": 3000, "columns": ["price"]});
    let mut node = TestNode::create_warm(&fixture.table);
    node.group_length = 1;
    let mut rows: Vec<Value> = node.run_query(&request).decode_rows().unwrap();
    let compute_score = |row: &Value| {
        let price = row["price"].as_f64().unwrap_or(0.0);
        row["_score"].as_f64().unwrap() * (1.0 + 5.0 * price / (price + 40.0))
    };
    rows.sort_by(|a, b| compute_score(b).total_cmp(&compute_score(a)));
    request["boosts"] = json!([{"column": "price", "midpoint": 40, "weight": 5}]);
    request["limit"] = 30.into();
    let expected = Vec::from_iter(rows[..30].iter().map(|row| row["id"].as_i64().unwrap()));
    assert_eq!(decode_ids(&node.run_query(&request)), expected);
    let error = node
        .try_query(&json!({"text": "w1", "prefix": true}))
        .unwrap_err();
    assert!(
        error.message.contains("prefix needs one text index"),
        "{error}"
    );
}

#[test]
fn pages_of_a_boosted_vector_query_neither_repeat_nor_end_early() {
    let mut fixture = Fixture::new();
    fixture.append_rows(&generate_rows(0..2000), 500);
    fixture
        .table
        .build_indexes(&create_all_specs(Metric::Dot), 2);
    let (node, mut ids) = (TestNode::create_warm(&fixture.table), Vec::new());
    let key = fixture
        .rows
        .iter()
        .find(|(_, row)| row.vector.is_some())
        .unwrap()
        .1
        .id;
    for offset in (0..300).step_by(30) {
        let request = json!({"vector_key": key, "boosts": [{"filter": "category < 20"}], "limit": 30, "offset": offset});
        ids.extend(decode_ids(&node.run_query(&request)));
    }
    ids.sort_unstable();
    ids.dedup();
    assert!(ids.len() == 300 && !ids.contains(&key));

    let mut request = json!({"vector_key": key, "candidate_count": 100, "limit": 20});
    let rows: Vec<Value> = node.run_query(&request).decode_rows().unwrap();
    request["max_distance"] = (rows[6]["_distance"].as_f64().unwrap() + 1e-9).into();
    assert_eq!(
        node.run_query(&request).decode_rows::<Value>().unwrap(),
        rows[..7]
    );
}

#[test]
fn phrase_highlights_only_its_occurrences() {
    let texts = [
        Some("Red hat, RED shoes; red-shoes, shoes"),
        Some("shoes red"),
    ];
    let node = TestNode::create_cold(&create_table(ColumnType::Text, &texts), 1 << 20);
    let response = node.run_query(&json!({"phrase": "red shoes", "highlight": ["value"]}));
    assert_eq!(
        json!(response.highlights),
        json!([{"value": [[9, 12], [13, 18], [20, 23], [24, 29]]}])
    );
    let response = node.run_query(&json!({"text": "absent", "highlight": ["value"]}));
    assert_eq!(json!(response.highlights), json!([]));
}

#[test]
fn invalid_field_is_refused_by_name() {
    let (mut fixture, mut rows) = (Fixture::new(), generate_rows(0..10));
    (rows[1].id, rows[2].vector) = (0, None);
    fixture.append_rows(&rows, 10);
    let node = TestNode::create_cold(&fixture.table, 0);
    let boost = |boost: Value| json!({"boosts": [{"filter": "id = 1"}, boost]});
    let long_text = Vec::from_iter((0..65).map(|index| format!("w{index}"))).join(" ");
    for (request, expected) in [
        (json!({"phrase": "a", "prefix": true}), "prefix needs text"),
        (json!({"max_edits": 1}), "max_edits needs text"),
        (json!({"synonyms": {}}), "synonyms needs text"),
        (
            json!({"highlight": ["title"]}),
            "highlight needs text or phrase",
        ),
        (
            json!({"text": "a", "max_distance": 1}),
            "max_distance needs vector",
        ),
        (
            json!({"vector_key": 3, "vector_weight": 1}),
            "vector_weight needs",
        ),
        (
            json!({"vector_key": 3, "text": "a", "vector_weight": -1}),
            "vector_weight is -1",
        ),
        (
            json!({"vector_key": 3, "vector": [1]}),
            "vector and vector_key",
        ),
        (json!({"vector_key": 1.5}), "vector_key must be"),
        (json!({"vector_key": "3"}), "vector_key: type Int64"),
        (json!({"vector_key": 0}), "several rows"),
        (json!({"vector_key": 2}), "is null"),
        (
            json!({"vector_key": 3, "vector_column": "title"}),
            "not a vector column",
        ),
        (json!({"text": "a", "max_edits": 3}), "max_edits is 3"),
        (
            json!({"text": long_text, "max_edits": 1}),
            "limit with max_edits is 64",
        ),
        (
            json!({"text": "a", "synonyms": {"b": ["c d"]}}),
            "\"c d\", which gives 2 tokens",
        ),
        (
            json!({"text": "a", "synonyms": {"": ["c"]}}),
            "which gives 0 tokens",
        ),
        (
            json!({"text": "a", "synonyms": {"a": vec![""; 70_000]}}),
            "size of synonyms",
        ),
        (
            json!({"text": "a", "highlight": []}),
            "highlight must not be empty",
        ),
        (
            json!({"text": "a", "highlight": ["price"]}),
            "highlight lists \"price\"",
        ),
        (
            json!({"boosts": [{"filter": "id = 1"}], "order_by": [{"column": "id"}]}),
            "boosts and order_by",
        ),
        (
            json!({"boosts": vec![json!({"filter": "id = 1"}); 17]}),
            "length of boosts is 17",
        ),
        (
            boost(json!({"column": "price"})),
            "boosts[1]: a boost must have",
        ),
        (
            boost(json!({"column": "title", "midpoint": 1})),
            "must hold numbers",
        ),
        (
            boost(json!({"column": "price", "midpoint": 0})),
            "midpoint is 0",
        ),
        (
            boost(json!({"column": "price", "origin": "2024-01-01", "half_life": 1})),
            "origin must be a number",
        ),
        (
            boost(json!({"column": "price", "origin": 1, "half_life": -1})),
            "half_life is -1",
        ),
        (
            boost(json!({"filter": "absent = 1"})),
            "boosts[1]: invalid filter",
        ),
        (
            boost(json!({"filter": "id = 1", "weight": -1})),
            "weight is -1",
        ),
    ] {
        let error = node.try_query(&request).unwrap_err();
        assert_eq!(error.kind, ErrorKind::InvalidInput, "{error}");
        assert!(error.message.contains(expected), "{expected}: {error}");
    }
    let error = node.try_query(&json!({"vector_key": 77})).unwrap_err();
    assert_eq!(error.kind, ErrorKind::NotFound, "{error}");
}
