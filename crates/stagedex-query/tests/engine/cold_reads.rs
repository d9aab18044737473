//! Queries of index files that are not in memory.

use rand::SeedableRng;
use rand::rngs::StdRng;
use serde_json::json;
use stagedex_core::Metric;
use stagedex_query::QueryEngineOptions;

use crate::fixture::*;

#[tokio::test(flavor = "multi_thread")]
async fn cold_query_reads_ranges_once_and_gives_the_warm_answer() {
    let mut fixture = Fixture::new().await;
    fixture.append(&generate_rows(0..300_000), 100_000).await;
    fixture.build(create_all_specs(Metric::L2)).await;
    let manifest = fixture.load_manifest().await;
    let count_index_bytes = |name: &str| -> u64 {
        let index = manifest.indexes.iter().find(|i| i.spec.name == name);
        let files = index.unwrap().iterate_files();
        files.map(|file| file.content_length).sum()
    };
    let vector = generate_vector(&mut StdRng::seed_from_u64(1));
    for (mut request, index_name) in [
        (json!({"vector": vector}), "vectors"),
        (json!({"text": "w120 w250"}), "words"),
        (json!({"phrase": "w30 w200"}), "words"),
        (json!({"vector": vector, "text": "w250"}), "vectors"),
        (json!({"text": "w250", "filter": "category = 7"}), "words"),
    ] {
        // A query that names its version starts no warm-up.
        request["version"] = manifest.version.number.into();
        let options = QueryEngineOptions {
            cache_size_bytes: 16 << 20,
            ..Fixture::create_options()
        };
        let engine = fixture.start_engine(options).await;
        let mut read_bytes = Vec::new();
        for _ in 0..2 {
            let actual = run_query(&engine, request.clone()).await.unwrap();
            let expected = fixture.query(request.clone()).await;
            assert_eq!(actual.rows.get(), expected.rows.get(), "{request}");
            read_bytes.push(engine.get_cache_statistics().store_read_bytes);
        }
        let max_bytes = count_index_bytes(index_name) / 3;
        assert!(read_bytes[0] < max_bytes, "{request}: {read_bytes:?}");
        assert_eq!(read_bytes[0], read_bytes[1], "{request}");
    }
}
