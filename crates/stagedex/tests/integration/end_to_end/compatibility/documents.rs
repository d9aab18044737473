//! The table of a fixture that has an archive, and enough long vectors for a projected index.

use std::ops::Range;

use serde_json::{Value, json};
use stagedex::client::{Client, Rows};

use super::fixture::{get_json, post_json, query_rows};
use super::writer::{create_vector, submit_build, wait_for_commit};
use crate::common::wait::wait_until;

pub const DOCUMENTS: &str = "documents";
const DIMENSION: usize = 272;

/// Repeats 16 elements, so that the data file compresses well.
fn create_embedding(seed: u32) -> Vec<f64> {
    create_vector(seed, 16).repeat(DIMENSION / 16)
}

async fn append_documents(client: &Client, ids: Range<u32>) -> u64 {
    let rows = Rows::from_json(ids.map(|id| {
        let body = format!("topic{} {}", id % 400, "word ".repeat(id as usize % 5));
        json!({"id": id, "embedding": create_embedding(id), "body": body, "year": id % 300})
    }));
    client.append(DOCUMENTS, rows).await.unwrap().version
}

/// Returns the versions to query.
pub async fn write_documents(client: &Client) -> Vec<u64> {
    post_json(client, &[], &json!({"name": DOCUMENTS, "key": "id"})).await;
    // These versions move to the archive. They leave no fragment that the build would compact.
    append_documents(client, 0..32).await;
    for id in 0..32 {
        client
            .delete_rows(DOCUMENTS, &format!("id = {id}"))
            .await
            .unwrap();
    }
    append_documents(client, 0..4100).await;
    let indexes = json!([
        {"name": "vector", "type": "vector", "column": "embedding", "partition_count": 8},
        {"name": "text", "type": "text", "columns": ["body"]},
        {"name": "year", "type": "scalar", "column": "year"},
    ]);
    let build_id = submit_build(client, DOCUMENTS, &indexes).await;
    let built_version = wait_for_commit(client, DOCUMENTS, &build_id).await;
    append_documents(client, 4100..4130).await;
    let deletion = client.delete_rows(DOCUMENTS, "year IN (7, 210)").await;
    vec![built_version, deletion.unwrap().version]
}

pub fn list_document_queries() -> Vec<Value> {
    let mut requests = vec![
        json!({"text": "topic7 topic110", "limit": 1000}),
        json!({"filter": "year BETWEEN 209 AND 211", "limit": 1000}),
    ];
    for (seed, filter) in [
        (7, None),
        (4120, None),
        (9000, None),
        (9001, Some("year < 100")),
    ] {
        requests
            .push(json!({"vector": create_embedding(seed), "filter": filter, "exhaustive": true}));
    }
    requests
}

async fn count_models(client: &Client, version: u64) -> usize {
    let listing = get_json(client, &[DOCUMENTS, "files"], Some(version)).await;
    let is_model = |file: &&Value| file["path"].as_str().unwrap().ends_with("model");
    let files = listing["files"].as_array().unwrap();
    files.iter().filter(is_model).count()
}

/// Appends until `auto_index` merges new segments with the stored ones, and searches for rows of both.
pub async fn check_merge(client: &Client) {
    for start in (4130..4610).step_by(30) {
        let version = append_documents(client, start..start + 30).await;
        if start < 4220 {
            let model_count = count_models(client, version).await;
            assert!(
                model_count <= 2,
                "the appends may add one model, but the index has {model_count}"
            );
        }
    }
    wait_until("a merge of segments", async || {
        let versions = client.list_versions(DOCUMENTS).await.unwrap().versions;
        versions
            .iter()
            .any(|version| version.operation == "auto_index")
    })
    .await;
    for id in [5, 4120, 4140, 4600] {
        let request = json!({"vector": create_embedding(id), "consistency": "strong"});
        assert_eq!(query_rows(client, DOCUMENTS, &request).await[0]["id"], id);
    }
    let verification = client.verify(DOCUMENTS, None).await.unwrap();
    assert!(verification.ok, "{:?}", verification.errors);
}

/// Checks that an appended row has the tokenizer version of the stored index, until a rebuild.
pub async fn check_tokenizer_upgrade(client: &Client, is_current: bool) {
    let row =
        json!({"id": 9000, "embedding": create_embedding(0), "body": "7.5 x 16 GB", "year": 0});
    let rows = Rows::from_json([row]);
    client.append(DOCUMENTS, rows).await.unwrap();
    let check_matches = async |is_current: bool| {
        for (text, expected) in [("7", !is_current), ("16GB", is_current), ("7.5", true)] {
            let request = json!({"text": text, "consistency": "strong"});
            let rows = query_rows(client, DOCUMENTS, &request).await;
            assert_eq!(rows.len(), usize::from(expected), "{text}");
        }
    };
    check_matches(is_current).await;
    let indexes = json!([{"name": "text", "type": "text", "columns": ["body"]}]);
    let build_id = submit_build(client, DOCUMENTS, &indexes).await;
    wait_for_commit(client, DOCUMENTS, &build_id).await;
    check_matches(true).await;
}
