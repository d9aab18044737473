//! The recall and the work of each kind of query.

use std::collections::{BTreeMap, BTreeSet};

use serde_json::{Value, json};
use stagedex::api::{Consistency, QueryRequest, QueryResponse};
use stagedex::local_cluster::Role;
use stagedex_search::StepProfile;

use super::limits::{Counter, Counts};
use super::table::{TABLE, Table};
use crate::common::wait::WAIT_TIMEOUT;

const QUERY_COUNT: u64 = 100;
const COLD_QUERY_COUNT: u64 = 3;

/// Returns the query with `index` of each kind.
fn create_queries(table: &Table, index: u64) -> Vec<(&'static str, Value)> {
    let generator = &table.generator;
    let (vector, text) = (
        generator.generate_vector_query(index),
        generator.generate_text_query(index),
    );
    let id = (2 * index + 1) * table.built_row_count / (2 * QUERY_COUNT);
    let [title, _] = generator.generate_texts(id);
    let phrase = Vec::from_iter(title.split(' ').take(2)).join(" ");
    let [category, rare_category] = [7, 130].map(|it| format!("category = {}", it + index % 5));
    vec![
        ("vector", json!({"vector": vector})),
        (
            "vector_100_titles",
            json!({"vector": vector, "limit": 100, "columns": ["title"]}),
        ),
        (
            "vector_filter_30%",
            json!({"vector": vector, "filter": "category < 5"}),
        ),
        (
            "vector_filter_1%",
            json!({"vector": vector, "filter": category}),
        ),
        (
            "vector_filter_0.1%",
            json!({"vector": vector, "filter": rare_category}),
        ),
        ("hybrid", json!({"vector": vector, "text": text})),
        ("text", json!({"text": text})),
        (
            "text_sentence",
            json!({"text": generator.generate_sentence(index, 8)}),
        ),
        ("text_filter_1%", json!({"text": text, "filter": category})),
        ("phrase", json!({"phrase": phrase})),
        ("filter", json!({"filter": category, "limit": 100})),
        (
            "key",
            json!({"filter": format!("id = {id}"), "columns": ["title"]}),
        ),
    ]
}

/// Returns `query_count` requests of each kind.
fn create_requests(table: &Table, query_count: u64) -> BTreeMap<&'static str, Vec<QueryRequest>> {
    let mut requests = BTreeMap::<_, Vec<_>>::new();
    for (kind, mut query) in (0..query_count).flat_map(|index| create_queries(table, index)) {
        query["profile"] = true.into();
        query["timeout_ms"] = json!(WAIT_TIMEOUT.as_millis());
        query["consistency"] = json!(Consistency::Strong);
        requests
            .entry(kind)
            .or_default()
            .push(serde_json::from_value(query).unwrap());
    }
    requests
}

/// Returns the response, and the number of requests to the store.
async fn run_query(table: &Table, request: &QueryRequest) -> (QueryResponse, usize) {
    let query = table.query_node.query(TABLE, request);
    let (response, store_requests) = table.record_store_requests(Role::QueryNode, query).await;
    (response.unwrap(), store_requests.len())
}

fn decode_ids(response: &QueryResponse) -> BTreeSet<u64> {
    let rows: Vec<Value> = response.decode_rows().unwrap();
    rows.iter().map(|row| row["id"].as_u64().unwrap()).collect()
}

/// Returns the recall of the vector search in each of `requests`. An `exhaustive` query would read all
/// vectors from the store, so this ranks the generated vectors of the rows that match the filter.
async fn measure_recall(table: &Table, requests: &[QueryRequest]) -> f64 {
    let (mut found_count, mut expected_count) = (0, 0);
    for filter in BTreeSet::from_iter(requests.iter().map(|it| &it.filter)) {
        let group = Vec::from_iter(requests.iter().filter(|it| it.filter == *filter));
        let mut products = vec![Vec::new(); group.len()];
        let vectors = Vec::from_iter(group.iter().map(|it| it.vector.as_ref().unwrap().to_vec()));
        let mut row = vectors[0].clone();
        for id in list_matching_ids(table, filter.as_deref().unwrap_or("id >= 0")).await {
            table.generator.generate_embedding(id, &mut row);
            for (vector, products) in vectors.iter().zip(&mut products) {
                products.push((vector.iter().zip(&row).map(|(a, b)| a * b).sum::<f32>(), id));
            }
        }
        for (request, mut products) in group.into_iter().zip(products) {
            let actual = decode_ids(&run_query(table, request).await.0);
            // The vectors have unit norm.
            let (expected, ..) =
                products.select_nth_unstable_by(request.get_limit(), |a, b| b.0.total_cmp(&a.0));
            found_count += expected.iter().filter(|it| actual.contains(&it.1)).count();
            expected_count += expected.len();
        }
    }
    found_count as f64 / expected_count as f64
}

async fn list_matching_ids(table: &Table, filter: &str) -> BTreeSet<u64> {
    let mut ids = BTreeSet::new();
    loop {
        let filter = format!("{filter} AND id >= {}", ids.last().map_or(0, |id| id + 1));
        let request = json!({"filter": filter, "limit": 100_000, "consistency": "strong"});
        let page = decode_ids(
            &run_query(table, &serde_json::from_value(request).unwrap())
                .await
                .0,
        );
        if page.is_empty() {
            return ids;
        }
        ids.extend(page);
    }
}

/// Returns the means for one query on a node that has loaded the table.
pub async fn measure_queries(table: &Table) -> Counts {
    table.wait_until_loaded().await;
    let mut counts = Counts::new();
    for (kind, requests) in create_requests(table, QUERY_COUNT) {
        let (mut steps, mut store_request_count) = (Vec::new(), 0);
        for request in &requests {
            let (response, request_count) = run_query(table, request).await;
            steps.extend(response.profile.unwrap().steps);
            store_request_count += request_count;
        }
        let compute_mean = |get_count: fn(&StepProfile) -> u64| {
            steps.iter().map(get_count).sum::<u64>() as f64 / QUERY_COUNT as f64
        };
        let mut values = vec![
            (Counter::READ_KB, compute_mean(|it| it.read_bytes) / 1e3),
            (
                Counter::SCANNED_ROWS,
                compute_mean(|it| it.scanned_row_count),
            ),
            (
                Counter::REFINED_ROWS,
                compute_mean(|it| it.refined_row_count),
            ),
            (Counter::TESTED_ROWS, compute_mean(|it| it.tested_row_count)),
            (
                Counter::WARM_STORE_READS,
                store_request_count as f64 / QUERY_COUNT as f64,
            ),
        ];
        if kind.starts_with("vector") {
            values.push((Counter::RECALL, measure_recall(table, &requests).await));
        }
        counts.push((kind.into(), values));
    }
    counts
}

/// Returns the means for one query on a node whose cache is too small for any index.
pub async fn measure_cold_queries(table: &Table) -> Counts {
    let mut counts = Counts::new();
    for (kind, requests) in create_requests(table, COLD_QUERY_COUNT) {
        // The first query of a node also reads the manifest.
        run_query(table, &requests[0]).await;
        let mut store_request_count = 0;
        for request in &requests {
            store_request_count += run_query(table, request).await.1;
        }
        let mean_count = store_request_count as f64 / COLD_QUERY_COUNT as f64;
        counts.push((kind.into(), vec![(Counter::STORE_READS, mean_count)]));
    }
    counts
}
