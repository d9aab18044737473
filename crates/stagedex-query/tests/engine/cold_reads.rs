//! Queries whose reads depend on what the node has in memory.

use rand::SeedableRng;
use rand::rngs::StdRng;
use serde_json::{Value, json};
use stagedex_core::Metric;

use crate::fixture::*;

#[tokio::test(flavor = "multi_thread")]
async fn cold_query_reads_ranges_once_and_gives_the_warm_answer() {
    let vector = generate_vector(&mut StdRng::seed_from_u64(1));
    check_cold_queries(vec![
        (json!({"vector": vector}), "vectors"),
        (json!({"text": "w120 w250"}), "words"),
        (json!({"phrase": "w30 w200"}), "words"),
        (
            json!({"vector": vector, "text": "w250", "candidate_count": 10}),
            "vectors",
        ),
        (json!({"text": "w250", "filter": "category = 7"}), "words"),
    ])
    .await;
}

/// An expected failure (K23): each of the 100 rescored vectors is in another block of 64 KiB, and
/// this index has only about 300.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "over a third of the index")]
async fn known_issue_cold_hybrid_query_reads_under_a_third_of_the_index() {
    let vector = generate_vector(&mut StdRng::seed_from_u64(1));
    check_cold_queries(vec![(json!({"vector": vector, "text": "w250"}), "vectors")]).await;
}

/// Runs each request twice on a cold node, and limits its reads by the size of the named index.
async fn check_cold_queries(requests: Vec<(serde_json::Value, &str)>) {
    let mut fixture = Fixture::new().await;
    fixture.append(&generate_rows(0..300_000), 100_000).await;
    fixture.build(create_all_specs(Metric::L2)).await;
    let manifest = fixture.load_manifest().await;
    // Nodes load only the latest version.
    fixture.delete(|_| true).await;
    let count_index_bytes = |name: &str| -> u64 {
        let index = manifest.indexes.iter().find(|i| i.spec.name == name);
        let files = index.unwrap().iterate_files();
        files.map(|file| file.content_length).sum()
    };
    for (mut request, index_name) in requests {
        request["version"] = manifest.version.number.into();
        let engine = fixture.start_engine(16 << 20).await;
        // Until the node has seen the latest version, it would load the queried one.
        wait_until(async || engine.is_ready()).await;
        let mut read_bytes = Vec::new();
        for _ in 0..2 {
            let actual = run_query(&engine, request.clone()).await.unwrap();
            let expected = fixture.query(request.clone()).await;
            assert_eq!(actual.rows.get(), expected.rows.get(), "{request}");
            read_bytes.push(engine.get_cache_statistics().store_read_bytes);
        }
        assert!(
            read_bytes[0] < count_index_bytes(index_name) / 3,
            "{request} read {read_bytes:?} bytes, over a third of the index"
        );
        assert_eq!(read_bytes[0], read_bytes[1], "{request}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn selective_filter_keeps_recall_once_the_row_positions_are_computed() {
    let mut fixture = Fixture::new().await;
    fixture.append(&generate_rows(0..200_000), 70_000).await;
    fixture.build(create_all_specs(Metric::L2)).await;
    fixture.delete(|row| row.id % 3 == 0).await;
    let random = &mut StdRng::seed_from_u64(2);
    let find_ids = async |request: Value| {
        let rows: Vec<Value> =
            serde_json::from_str(fixture.query(request).await.rows.get()).unwrap();
        Vec::from_iter(rows.iter().map(|row| row["id"].as_i64().unwrap()))
    };
    let mut found_count = 0;
    for _ in 0..100 {
        let mut request = json!({"vector": generate_vector(random), "filter": "category = 7"});
        let actual = find_ids(request.clone()).await;
        request["exhaustive"] = true.into();
        let expected = find_ids(request).await;
        assert!(actual.len() == 10 && actual.iter().all(|id| id % 3 != 0));
        found_count += expected.iter().filter(|id| actual.contains(id)).count();
    }
    assert!(found_count >= 950, "found {found_count} of 1,000 rows");
}
