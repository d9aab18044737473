//! Seeded comparisons with brute force.

use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use serde_json::{Value, json};
use stagedex_core::Metric;
use stagedex_query::QueryEngine;
use stagedex_search::{VerifyRequest, describe_manifest};
use stagedex_table::Change;

use crate::brute_force::{assert_ranking, compute_recall, decode_ids, decode_ranking};
use crate::fixture::*;

type TestFilter = (Option<&'static str>, fn(&Row) -> bool);

const FILTERS: [TestFilter; 5] = [
    (None, |_| true),
    (Some("category < 50"), |row| row.category < 50),
    (Some("category = 3"), |row| row.category == 3),
    (Some("category > 9 AND id >= 2500"), |row| {
        row.category > 9 && row.id >= 2500
    }),
    (Some("id IN (7, 4000) OR title = 'w250'"), |row| {
        [7, 4000].contains(&row.id) || row.title == "w250"
    }),
];

/// Compares each kind of query, under each filter, with brute force.
pub async fn check_queries(fixture: &Fixture, engine: &QueryEngine, metric: Metric) {
    let random = &mut StdRng::seed_from_u64(fixture.rows.len() as u64);
    for (filter, matches) in FILTERS {
        let query = async |mut request: Value| {
            request["filter"] = json!(filter);
            run_query(engine, request).await.unwrap()
        };
        let mut recall = 0.0;
        for _ in 0..10 {
            let vector = generate_vector(random);
            let expected = fixture.rank_vectors(&vector, metric, matches);
            let actual = query(json!({"vector": vector, "metric": metric})).await;
            recall += compute_recall(&decode_ranking(&actual), &expected, 10) / 10.0;
            let exact =
                query(json!({"vector": vector, "metric": metric, "exhaustive": true})).await;
            assert_ranking(&decode_ranking(&exact), &expected, 10);
        }
        assert!(recall >= 0.95, "recall is {recall} with {filter:?}");
        for (word_count, limit) in [(1, 10), (3, 1), (4, 1500)] {
            let text = generate_words(random, word_count);
            let actual = query(json!({"text": text, "limit": limit})).await;
            assert_ranking(
                &decode_ranking(&actual),
                &fixture.rank_text(&text, matches),
                limit,
            );
        }
        let mut ids: Vec<_> = fixture
            .iterate_live_rows()
            .filter(|row| matches(row))
            .map(|row| row.id)
            .collect();
        ids.sort_unstable();
        for limit in [100_000, 700, 10] {
            ids.truncate(limit);
            assert_eq!(decode_ids(&query(json!({"limit": limit})).await), ids);
        }
    }
}

async fn check_table_through_its_life(metric: Metric) {
    let mut fixture = Fixture::new().await;
    let mut rows = generate_rows(0..6000);
    rows[3000..].shuffle(&mut StdRng::seed_from_u64(1));
    fixture.append(&rows, 1500).await;
    check_queries(&fixture, &fixture.engine, metric).await;

    let (transaction, indexes) = fixture.prepare_build(create_all_specs(metric), 3).await;
    fixture.commit(transaction, Change::Build(indexes)).await;
    check_queries(&fixture, &fixture.engine, metric).await;

    fixture.append(&generate_rows(-300..0), 7).await;
    fixture.append(&generate_rows(6000..15_000), 9000).await;
    fixture.delete(|row| row.id % 5 == 0).await;
    check_queries(&fixture, &fixture.engine, metric).await;
    let response = fixture
        .query(json!({"text": "w1", "vector": vec![1.0; DIMENSION]}))
        .await;
    assert_eq!(response.flat_scan_row_count, 9300 / 5 * 4);
    let description = describe_manifest(TABLE, &*fixture.load_manifest().await);
    for index in description.indexes {
        assert_eq!(
            (index.indexed_row_count, index.unindexed_row_count),
            (4800, 7440)
        );
        assert_eq!(response.indexes[&index.name], index.build_id);
    }
    let verification = fixture
        .engine
        .verify_table(TABLE, VerifyRequest::default(), None)
        .await
        .unwrap();
    assert_eq!((verification.ok, verification.errors), (true, Vec::new()));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn l2_table_matches_brute_force() {
    check_table_through_its_life(Metric::L2).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn cosine_table_matches_brute_force() {
    check_table_through_its_life(Metric::Cosine).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn dot_table_matches_brute_force() {
    check_table_through_its_life(Metric::Dot).await;
}

/// The table is large enough for the index to beat an exact scan of the matches.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn selective_filter_keeps_recall_with_preselected_rows() {
    let mut fixture = Fixture::new().await;
    fixture.append(&generate_rows(0..100_000), 30_000).await;
    let (transaction, indexes) = fixture.prepare_build(create_all_specs(Metric::L2), 3).await;
    fixture.commit(transaction, Change::Build(indexes)).await;
    fixture.delete(|row| row.id % 7 == 0).await;
    // This starts the warm-up, which computes the buckets.
    fixture.query(json!({})).await;
    let random = &mut StdRng::seed_from_u64(1);
    let filters: [TestFilter; 3] = [
        (Some("category = 0"), |row| row.category == 0),
        (Some("category IN (40, 42)"), |row| {
            [40, 42].contains(&row.category)
        }),
        (Some("category > 96"), |row| row.category > 96),
    ];
    for (filter, matches) in filters {
        let mut recall = 0.0;
        for _ in 0..20 {
            let vector = generate_vector(random);
            let expected = fixture.rank_vectors(&vector, Metric::L2, matches);
            let actual = decode_ranking(
                &fixture
                    .query(json!({"vector": vector, "filter": filter}))
                    .await,
            );
            assert!(
                actual
                    .iter()
                    .all(|hit| expected.iter().any(|row| row.0 == hit.0))
            );
            recall += compute_recall(&actual, &expected, 10) / 20.0;
        }
        assert!(recall >= 0.95, "recall is {recall} with {filter:?}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn cache_smaller_than_the_files_gives_the_same_answers() {
    let mut fixture = Fixture::new().await;
    fixture.append(&generate_rows(0..4000), 2000).await;
    fixture.build(create_all_specs(Metric::L2)).await;
    fixture.append(&generate_rows(4000..5000), 400).await;
    let directory = tempfile::tempdir().unwrap();
    for (cache_bytes, disk_bytes) in [
        (0, None),
        (400_000, Some(400_000)),
        (100_000, Some(1 << 30)),
    ] {
        let mut options = create_options(cache_bytes);
        options.cache.disk = disk_bytes.map(|bytes| (directory.path().into(), bytes));
        let engine = QueryEngine::start(fixture.store.clone(), options)
            .await
            .unwrap();
        wait_until(async || engine.is_ready()).await;
        check_queries(&fixture, &engine, Metric::L2).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn parallel_scans_match_brute_force() {
    let mut fixture = Fixture::new().await;
    fixture.append(&generate_rows(0..80_000), 40_000).await;
    fixture.append(&generate_rows(80_000..80_300), 1).await;
    let vector = generate_vector(&mut StdRng::seed_from_u64(1));
    let response = fixture
        .query(json!({"vector": vector, "filter": "category <> 3", "limit": 50}))
        .await;
    let expected = fixture.rank_vectors(&vector, Metric::L2, |row| row.category != 3);
    assert_ranking(&decode_ranking(&response), &expected, 50);
    assert_eq!(response.flat_scan_row_count, 80_300);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn hybrid_fuses_both_rankings_and_phrase_needs_adjacent_words() {
    let mut fixture = Fixture::new().await;
    fixture.append(&generate_rows(0..500), 200).await;
    fixture.build(vec![create_text_spec("words")]).await;
    fixture.append(&generate_rows(500..700), 200).await;
    let vector = fixture.rows[5].1.vector.clone().unwrap();
    let text = fixture.rows[5].1.title.clone();
    let mut expected = std::collections::BTreeMap::new();
    for request in [
        json!({"vector": vector, "limit": 100}),
        json!({"text": text, "limit": 100}),
    ] {
        for (rank, id) in (1..).zip(decode_ids(&fixture.query(request).await)) {
            *expected.entry(id).or_insert(0.0) += 1.0 / f64::from(60 + rank);
        }
    }
    let mut expected: Vec<_> = expected.into_iter().collect();
    expected.sort_by(|a, b| b.1.total_cmp(&a.1));
    let actual = decode_ranking(&fixture.query(json!({"vector": vector, "text": text})).await);
    assert_ranking(&actual, &expected, 10);

    let mut actual = decode_ids(
        &fixture
            .query(json!({"phrase": "W1, w2", "limit": 700}))
            .await,
    );
    actual.sort_unstable();
    let expected = fixture
        .iterate_live_rows()
        .filter(|row| format!(" {} ", row.title).contains(" w1 w2 "));
    assert_eq!(actual, expected.map(|row| row.id).collect::<Vec<_>>());
    assert!(actual.last() >= Some(&500));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn old_and_restored_versions_show_their_own_rows() {
    let mut fixture = Fixture::new().await;
    fixture.append(&generate_rows(0..600), 200).await;
    fixture.build(create_all_specs(Metric::L2)).await;
    fixture.append(&generate_rows(600..1000), 100).await;
    let vector = generate_vector(&mut StdRng::seed_from_u64(1));
    let requests = [
        json!({"text": "w1 w2"}),
        json!({"vector": vector}),
        json!({"filter": "category < 50"}),
    ];
    let list_ids = async |engine: &QueryEngine, version: Option<u64>| {
        let mut results = Vec::new();
        for mut request in requests.clone() {
            (request["version"], request["limit"]) = (json!(version), json!(1000));
            results.push(decode_ids(&run_query(engine, request).await.unwrap()));
        }
        results
    };
    let expected = list_ids(&fixture.engine, None).await;
    // The first fragment of each append leaves the table.
    let is_deleted = |id: i64| id < 200 || (600..700).contains(&id) || id % 2 == 0;
    fixture.delete(|row| is_deleted(row.id)).await;
    let engine = fixture.start_engine(LARGE_CACHE_BYTES).await;
    for (actual, expected) in list_ids(&engine, None).await.iter().zip(&expected) {
        assert_eq!(
            actual.len(),
            expected.iter().filter(|&&id| !is_deleted(id)).count()
        );
        assert!(!actual.iter().any(|&id| is_deleted(id)));
    }
    assert_eq!(list_ids(&engine, Some(4)).await, expected);
    fixture.client.restore_table(TABLE, 4, None).await.unwrap();
    assert_eq!(list_ids(&engine, None).await, expected);
}
