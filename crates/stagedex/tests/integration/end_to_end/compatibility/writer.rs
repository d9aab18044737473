//! Writes a fixture through the HTTP API of any release.

use std::fs;
use std::ops::Range;
use std::path::Path;

use serde_json::{Value, json};
use stagedex::client::{Client, Rows};
use stagedex::local_cluster::Role;
use stagedex_table::Fingerprint;

use super::documents::{DOCUMENTS, list_document_queries, write_documents};
use super::fixture::*;
use crate::common::wait::wait_for;

/// String keys, `auto_index`, and indexes of every metric and of several tokenizers.
pub const CATALOG: &str = "catalog";
/// Integer keys, long vectors, unindexed rows, a restore and an earlier incarnation.
const EVENTS: &str = "Événements 2";

/// Each index's name is its metric.
const VECTOR_INDEXES: [(&str, &str); 3] = [("l2", "pq"), ("cosine", "rabitq"), ("dot", "pq")];
/// Each index's name is its tokenizer.
const TOKENIZERS: [&str; 5] = [
    "default",
    "english",
    "french+ascii_folding",
    "ngram3",
    "chinese",
];
const RARE_TITLES: [&str; 6] = [
    "Running shoes of the Straße",
    "ＵＳＢ cable for runners",
    "Les universités de l'été",
    "北京大学的学生 run",
    "⚠️Warning: running shoes",
    "STRASSE usb université",
];
const TEXT_QUERIES: [(&str, &str); 3] = [
    ("text", "Straße ＵＳＢ ⚠️Warning"),
    ("text", "runs universités 大学"),
    ("phrase", "running shoes"),
];

/// Returns a pseudo-random vector of multiples of 1/64.
pub fn create_vector(seed: u32, dimension: u32) -> Vec<f64> {
    let create_element = |index| {
        let Fingerprint(hash) = Fingerprint::compute(format!("{seed} {index}").as_bytes());
        f64::from(hash[0]) / 64.0 - 2.0
    };
    (0..dimension).map(create_element).collect()
}

/// `revision` changes the vectors, and not the keys.
pub fn create_catalog_rows(ids: Range<u32>, revision: u32) -> Rows {
    Rows::from_json(ids.map(|id| {
        let title = RARE_TITLES.get(id as usize % 151).unwrap_or(&"plain item");
        json!({
            "sku": format!("{}-{}", "ü".repeat(if id % 50 == 0 { 60 } else { 1 }), id * 7919 % 1000),
            "embedding": (id % 97 != 5).then(|| create_vector(id + 1000 * revision, 16)),
            "title": title,
            "body": (id % 11 != 0).then(|| format!("w{} ", id % 13).repeat(id as usize % 5)),
            "price": (id % 17 != 3).then_some(i64::from(id % 200) - 20),
            "rating": f64::from(id % 10) + 0.5,
            "brand": format!("brand {}", id % 61),
            "in_stock": id % 3 == 0,
            "tags": vec!["tag"; id as usize % 3],
        })
    }))
}

fn create_event_rows(ids: Range<u32>) -> Rows {
    Rows::from_json(ids.map(|id| {
        let note = format!("event kind{} {}", id % 9, "again ".repeat(id as usize % 4));
        json!({"id": i64::from(id) - 10, "embedding": create_vector(id, 384), "note": note})
    }))
}

/// Returns the id of a new build, once it is planned.
pub async fn submit_build(client: &Client, table: &str, indexes: &Value) -> String {
    let request = json!({"indexes": indexes, "task_row_count": 200});
    let build = post_json(client, &[table, "builds"], &request).await;
    let id = build["build_id"].as_str().unwrap();
    wait_for("the plan of a build", async || {
        let build = get_json(client, &[table, "builds", id], None).await;
        (build["stages"] != json!([])).then(|| id.into())
    })
    .await
}

pub async fn wait_for_commit(client: &Client, table: &str, build_id: &str) -> u64 {
    wait_for("the commit of a build", async || {
        let build = get_json(client, &[table, "builds", build_id], None).await;
        assert!(build["error"].is_null(), "{build}");
        build["committed_version"].as_u64()
    })
    .await
}

/// Returns the first version from `min_version` on in which every row of the catalog is indexed.
async fn wait_until_indexed(client: &Client, min_version: u64) -> u64 {
    wait_for("auto_index", async || {
        let table = get_json(client, &[CATALOG], None).await;
        let mut indexes = table["indexes"].as_array()?.iter();
        let is_indexed = indexes.all(|index| index["unindexed_row_count"] == 0);
        table["version"]
            .as_u64()
            .filter(|&version| is_indexed && version >= min_version)
    })
    .await
}

/// Returns the versions to query.
async fn write_catalog(client: &Client) -> Vec<u64> {
    let vector_indexes = VECTOR_INDEXES.map(|(metric, quantizer)| {
        json!({"name": metric, "type": "vector", "column": "embedding", "metric": metric,
            "quantizer": quantizer, "partition_count": 4})
    });
    let text_indexes = TOKENIZERS.map(|name| {
        json!({"name": name, "type": "text", "columns": ["title", "body"], "tokenizer": name,
            "positions": name != "chinese"})
    });
    let scalar_indexes = ["price", "rating", "brand"]
        .map(|name| json!({"name": name, "type": "scalar", "column": name}));
    let indexes = [&vector_indexes[..], &text_indexes, &scalar_indexes].concat();
    client.delete_rows(CATALOG, "price = 50").await.unwrap();
    let build_id = submit_build(client, CATALOG, &indexes.into()).await;
    let built_version = wait_for_commit(client, CATALOG, &build_id).await;
    let upsert = client
        .upsert(CATALOG, create_catalog_rows(395..460, 1))
        .await;
    wait_until_indexed(client, upsert.unwrap().version).await;
    let deletion = client.delete_rows(CATALOG, "price IN (-19, 30)").await;
    vec![built_version, deletion.unwrap().version]
}

fn list_catalog_queries() -> Vec<Value> {
    let mut requests = Vec::new();
    for (name, _) in VECTOR_INDEXES {
        for (seed, filter) in [(5000, None), (5001, None), (5002, Some("price < 40"))] {
            requests.push(
                json!({"vector": create_vector(seed, 16), "vector_index": name,
                "filter": filter, "exhaustive": true}),
            );
        }
    }
    for name in TOKENIZERS {
        for (kind, words) in TEXT_QUERIES
            .into_iter()
            .filter(|&(kind, _)| (name, kind) != ("chinese", "phrase"))
        {
            requests.push(json!({kind: words, "text_index": name, "limit": 1000}));
        }
    }
    let filters = [
        "price BETWEEN 28 AND 31",
        "brand = 'brand 7' AND rating > 3",
        "price IS NULL AND in_stock",
        "brand LIKE '% 60'",
    ];
    requests.extend(filters.map(|filter| json!({"filter": filter, "columns": ["price"]})));
    requests
}

/// Returns the versions to query.
async fn write_events(client: &Client) -> Vec<u64> {
    let table = json!({"name": EVENTS, "key": "id", "auto_index": false});
    post_json(client, &[], &table).await;
    client
        .append(EVENTS, create_event_rows(900..901))
        .await
        .unwrap();
    client.drop_table(EVENTS).await.unwrap();
    post_json(client, &[], &table).await;
    // Enough fragments to fill a chunk of the manifest.
    for start in (0..45).step_by(5) {
        client
            .append(EVENTS, create_event_rows(start..start + 5))
            .await
            .unwrap();
    }
    let indexes = json!([
        {"name": "vector", "type": "vector", "column": "embedding", "metric": "cosine"},
        {"name": "text", "type": "text", "columns": ["note"], "tokenizer": "whitespace"},
        {"name": "key", "type": "scalar", "column": "id"},
    ]);
    wait_for_commit(
        client,
        EVENTS,
        &submit_build(client, EVENTS, &indexes).await,
    )
    .await;
    let appended_version = client
        .append(EVENTS, create_event_rows(45..50))
        .await
        .unwrap()
        .version;
    let deletion = client.delete_rows(EVENTS, "id < -3").await.unwrap();
    let restore = json!({"version": appended_version});
    post_json(client, &[EVENTS, "restore"], &restore).await;
    vec![deletion.version, deletion.version + 1]
}

fn list_event_queries() -> Vec<Value> {
    vec![
        json!({"vector": create_vector(5000, 384), "exhaustive": true}),
        json!({"text": "kind1 kind2", "limit": 1000}),
        json!({"filter": "id < 0 OR id > 33", "limit": 1000}),
    ]
}

/// Opens an append in parts, and uploads one part.
async fn open_append(client: &Client, ids: Range<u32>) -> String {
    let id = client
        .open_transaction(CATALOG)
        .await
        .unwrap()
        .transaction_id;
    client
        .upload_part(CATALOG, &id, 0, create_catalog_rows(ids, 0))
        .await
        .unwrap();
    id
}

/// Writes a store with `executable`, and stops it with a running build and an open append.
pub async fn write_fixture(executable: &str, output_directory: &Path) {
    let directory = tempfile::tempdir().unwrap();
    let cluster = start_cluster(executable, directory.path(), "100years").await;
    let client = &cluster.create_client();
    post_json(client, &[], &json!({"name": CATALOG, "key": "sku"})).await;
    let committed_append_id = open_append(client, 0..250).await;
    client
        .commit_transaction(CATALOG, &committed_append_id, 1)
        .await
        .unwrap();
    client
        .append(CATALOG, create_catalog_rows(250..400, 0))
        .await
        .unwrap();

    let mut queries = Vec::new();
    for (table, versions, requests) in [
        (CATALOG, write_catalog(client).await, list_catalog_queries()),
        (EVENTS, write_events(client).await, list_event_queries()),
        (
            DOCUMENTS,
            write_documents(client).await,
            list_document_queries(),
        ),
    ] {
        for version in versions {
            for mut request in requests.clone() {
                request["version"] = version.into();
                let rows = query_rows(client, table, &request).await;
                assert!(!rows.is_empty(), "{request}");
                queries.push(RecordedQuery {
                    table: table.into(),
                    request,
                    rows,
                });
            }
        }
    }

    for worker in cluster.list_role(Role::Worker) {
        cluster.kill_process(&worker).await.unwrap();
    }
    let indexes = json!([{"name": "in_stock", "type": "scalar", "column": "in_stock"}]);
    let aborted_build_id = submit_build(client, CATALOG, &indexes).await;
    post_json(
        client,
        &[CATALOG, "builds", &aborted_build_id, "abort"],
        &json!({}),
    )
    .await;
    let closed_builds = get_json(client, &[CATALOG, "builds"], None).await["builds"].take();
    let mut histories = Vec::new();
    for table in [CATALOG, EVENTS, DOCUMENTS] {
        histories.push((table.into(), describe_history(client, table).await));
    }
    let expected = ExpectedResults {
        histories,
        queries,
        closed_builds: serde_json::from_value(closed_builds).unwrap(),
        running_build_id: submit_build(client, CATALOG, &indexes).await,
        committed_append_id,
        open_append_id: open_append(client, 500..503).await,
    };
    client.run_cleanup(false).await.unwrap();
    drop(cluster);
    copy_objects(directory.path(), output_directory);
    compress_objects(output_directory);
    let content = serde_json::to_vec(&expected).unwrap();
    fs::write(output_directory.join(EXPECTED_RESULTS), content).unwrap();
}
