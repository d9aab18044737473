//! Stores written by released versions. Every later release must open them unchanged.

mod documents;
mod fixture;
mod writer;

use std::fs;
use std::path::{Path, PathBuf};

use serde_json::{Value, json};
use stagedex::api::{BuildState, QueryRequest};
use stagedex::client::Client;
use stagedex_core::FORMAT_VERSION;

use self::fixture::*;
use self::writer::{CATALOG, create_catalog_rows, wait_for_commit};
use crate::common::wait::wait_until;
use crate::end_to_end::cluster::{EXECUTABLE, ResultRow, TABLE};

/// The newest format whose fixture is in the repository.
const RELEASED_FORMAT_VERSION: u16 = 3;

fn get_fixture_directory(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR"))
        .join("tests/fixtures")
        .join(name)
}

fn get_catalog_directory(format_version: u16) -> PathBuf {
    get_fixture_directory(&format!("format-{format_version}-catalog"))
}

async fn verify_versions(client: &Client, table: &str) {
    for version in client.list_versions(table).await.unwrap().versions {
        let verification = client.verify(table, Some(version.version)).await.unwrap();
        assert!(verification.ok, "{:?}", verification.errors);
    }
}

/// Checks the exact results, and the recall of the vector indexes against them.
async fn check_queries(client: &Client, queries: &[RecordedQuery]) {
    let (mut found_count, mut expected_count) = (0, 0);
    for RecordedQuery {
        table,
        request,
        rows,
    } in queries
    {
        let actual = query_rows(client, table, request).await;
        assert_contains(&actual.into(), &rows.clone().into(), &request.to_string());
        if request["exhaustive"] == true {
            let mut request = request.clone();
            request["exhaustive"] = false.into();
            let get_key = |row: &Value| [row["id"].clone(), row["sku"].clone()];
            let keys: Vec<_> = rows.iter().map(get_key).collect();
            let actual = query_rows(client, table, &request).await;
            found_count += actual
                .iter()
                .filter(|row| keys.contains(&get_key(row)))
                .count();
            expected_count += keys.len();
        }
    }
    assert!(
        found_count * 100 >= expected_count * 95,
        "the indexes found {found_count} of {expected_count} neighbours"
    );
}

/// Checks that the transactions of format 1 were aborted, and that later ones continue.
async fn check_transactions(client: &Client, expected: &ExpectedResults, format_version: u16) {
    for build in &expected.closed_builds {
        let id = build["build_id"].as_str().unwrap();
        assert_contains(
            &get_json(client, &[CATALOG, "builds", id], None).await,
            build,
            id,
        );
    }
    let repeat = client.commit_transaction(CATALOG, &expected.committed_append_id, 1);
    assert_eq!(repeat.await.unwrap().version, 2);
    let commit = client
        .commit_transaction(CATALOG, &expected.open_append_id, 1)
        .await;
    let mut build = client
        .get_build(CATALOG, &expected.running_build_id)
        .await
        .unwrap();
    if format_version == 1 {
        assert_eq!(build.state, BuildState::Aborted);
        for cause in [commit.unwrap_err().to_string(), build.error.unwrap()] {
            assert!(
                cause.contains("the upgrade from storage format 1"),
                "{cause}"
            );
        }
        build = client.retry_build(CATALOG, &build.build_id).await.unwrap();
    } else {
        assert_eq!(commit.unwrap().row_count, 3);
    }
    wait_for_commit(client, CATALOG, &build.build_id).await;
}

/// Adds rows and segments to the stored ones, and then restores the last queried version. Returns
/// its queries, directed at the latest version.
async fn change_and_restore(
    client: &Client,
    mut queries: Vec<RecordedQuery>,
) -> Vec<RecordedQuery> {
    client
        .append(CATALOG, create_catalog_rows(600..610, 0))
        .await
        .unwrap();
    client
        .upsert(CATALOG, create_catalog_rows(150..160, 2))
        .await
        .unwrap();
    client.delete_rows(CATALOG, "price = 7").await.unwrap();
    let request =
        json!({"phrase": "ＵＳＢ cable", "text_index": "default", "consistency": "strong"});
    assert_eq!(query_rows(client, CATALOG, &request).await.len(), 4);
    verify_versions(client, CATALOG).await;

    queries.retain(|query| query.table == CATALOG);
    let version = queries.last().unwrap().request["version"].clone();
    post_json(client, &[CATALOG, "restore"], &json!({"version": version})).await;
    queries.retain_mut(|query| query.request["version"].take() == version);
    queries
}

async fn check_fixture(fixture: &Path, format_version: u16) {
    let content = fs::read(fixture.join(EXPECTED_RESULTS)).unwrap();
    let expected: ExpectedResults = serde_json::from_slice(&content).unwrap();
    let directory = tempfile::tempdir().unwrap();
    copy_objects(fixture, directory.path());
    let cluster = start_cluster(EXECUTABLE, directory.path(), "100years").await;
    let client = &cluster.create_client();
    for (table, expected) in &expected.histories {
        verify_versions(client, table).await;
        let mut history = describe_history(client, table).await;
        // A running build may have committed since.
        history
            .as_array_mut()
            .unwrap()
            .truncate(expected.as_array().unwrap().len());
        assert_contains(&history, expected, table);
    }
    check_queries(client, &expected.queries).await;
    check_transactions(client, &expected, format_version).await;
    let mut tables = expected.histories.iter().map(|(table, _)| table);
    let has_documents = tables.any(|table| table == documents::DOCUMENTS);
    if has_documents {
        documents::check_merge(client).await;
    }
    let queries = change_and_restore(client, expected.queries).await;
    drop(cluster);

    let cluster = start_cluster(EXECUTABLE, directory.path(), "0s").await;
    let client = &cluster.create_client();
    wait_until("the expiry of all superseded versions", async || {
        client.run_cleanup(false).await.unwrap();
        client.list_versions(CATALOG).await.unwrap().versions.len() == 1
    })
    .await;
    check_queries(client, &queries).await;
    if has_documents {
        documents::check_tokenizer_upgrade(client, format_version >= 3).await;
    }
    for (table, _) in &expected.histories {
        verify_versions(client, table).await;
        let build = post_json(client, &[table, "builds"], &json!({})).await;
        let version = wait_for_commit(client, table, build["build_id"].as_str().unwrap()).await;
        assert!(client.verify(table, Some(version)).await.unwrap().ok);
    }
}

#[tokio::test]
async fn every_released_format_opens() {
    for format_version in 1..=RELEASED_FORMAT_VERSION {
        check_fixture(&get_catalog_directory(format_version), format_version).await;
    }
}

#[tokio::test]
async fn store_of_release_0_4_0_opens() {
    check_fixture(&get_fixture_directory("release-0.4.0"), 2).await;
}

#[tokio::test]
async fn store_of_the_current_format_opens() {
    let fixture = tempfile::tempdir().unwrap();
    writer::write_fixture(EXECUTABLE, fixture.path()).await;
    check_fixture(fixture.path(), FORMAT_VERSION).await;
}

#[tokio::test]
#[ignore = "writes the fixture of a new format version; run it once, before the release"]
async fn write_fixture() {
    let fixture = get_catalog_directory(FORMAT_VERSION);
    assert!(!fixture.exists(), "a released fixture never changes");
    let executable = std::env::var("STAGEDEX_TEST_FIXTURE_EXECUTABLE");
    writer::write_fixture(executable.as_deref().unwrap_or(EXECUTABLE), &fixture).await;
}

async fn query_ids(client: &Client, request: &QueryRequest) -> Vec<i64> {
    let rows = client
        .query(TABLE, request)
        .await
        .unwrap()
        .decode_rows::<ResultRow>();
    rows.unwrap().iter().map(|row| row.id).collect()
}

async fn build_indexes(client: &Client) {
    let request = json!({"indexes": [
        {"name": "product", "type": "vector", "column": "embedding", "quantizer": "pq"},
        {"name": "rabitq", "type": "vector", "column": "embedding", "quantizer": "rabitq", "metric": "cosine"},
        {"name": "text", "type": "text", "columns": ["title", "body"]},
        {"name": "scalar", "type": "scalar", "column": "category"},
    ]});
    let build = client
        .create_build(TABLE, &serde_json::from_value(request).unwrap())
        .await;
    let build = client
        .wait_for_build(TABLE, &build.unwrap().build_id, |_| ())
        .await
        .unwrap();
    assert_eq!(build.state, BuildState::Committed, "{build:?}");
}

/// This fixture has generated rows, and enough versions that the oldest are in the archive.
#[tokio::test]
async fn archive_of_format_1_opens() {
    let (fixture, directory) = (
        get_fixture_directory("format-1"),
        tempfile::tempdir().unwrap(),
    );
    copy_objects(&fixture, directory.path());
    let cluster = start_cluster(EXECUTABLE, directory.path(), "100years").await;
    let client = cluster.create_client();
    let versions = client.list_versions(TABLE).await.unwrap().versions;
    verify_versions(&client, TABLE).await;
    assert_eq!(client.list_builds(TABLE).await.unwrap().builds.len(), 1);
    let cases = fs::read(fixture.join(EXPECTED_RESULTS)).unwrap();
    for (request, expected) in
        serde_json::from_slice::<Vec<(QueryRequest, Vec<i64>)>>(&cases).unwrap()
    {
        assert_eq!(query_ids(&client, &request).await, expected, "{request:?}");
    }
    let deletion = client.delete_rows(TABLE, "id = 100").await.unwrap();
    assert_eq!(
        (deletion.version, deletion.row_count),
        (versions.len() as u64 + 1, 1)
    );
    build_indexes(&client).await;
}
