//! Builds, appends and queries through the HTTP API.

use std::collections::{BTreeMap, BTreeSet};

use serde_json::json;
use stagedex::api::{BuildState, QueryRequest};

use crate::end_to_end::cluster::{TABLE, TestCluster};
use crate::end_to_end::oracle::Oracle;

const QUERY_COUNT: u64 = 100;

async fn check_every_row_appears_once(cluster: &TestCluster, row_count: i64) {
    let vector = cluster.generator.generate_vector_query(0);
    for mut request in [
        json!({"vector": vector}),
        json!({"filter": "category >= 0"}),
    ] {
        request["limit"] = 100_000.into();
        let mut ids: Vec<_> = cluster
            .query_rows(request)
            .await
            .iter()
            .map(|row| row.id)
            .collect();
        ids.sort_unstable();
        assert!(
            ids.iter().copied().eq(0..row_count),
            "{} rows of {row_count}",
            ids.len()
        );
    }
    let verification = cluster.client.verify(TABLE, None).await.unwrap();
    assert!(verification.ok, "{:?}", verification.errors);
}

async fn check_recall(cluster: &TestCluster, oracle: &Oracle, metric: &str, category: Option<i64>) {
    let mut found_count = 0;
    for index in 0..QUERY_COUNT {
        let vector = cluster.generator.generate_vector_query(index);
        let expected = oracle.find_neighbors(metric, &vector, category);
        let filter = category.map(|category| format!("category = {category}"));
        let request = json!({"vector": vector, "filter": filter, "columns": ["title"]});
        let rows = cluster.query_rows(request).await;
        assert_eq!(rows.len(), 10);
        for row in &rows {
            let distance = oracle.compute_distance(metric, &vector, row.id);
            let tolerance = 0.05 * distance.abs().max(0.1);
            assert!(
                (row.value - distance).abs() <= tolerance,
                "{row:?}, expected {distance}"
            );
            assert_eq!(row.title.as_ref(), Some(&oracle.titles[row.id as usize]));
        }
        found_count += rows.iter().filter(|row| expected.contains(&row.id)).count() as u64;
    }
    assert!(
        found_count * 100 >= QUERY_COUNT * 10 * 95,
        "{metric} {category:?}: found {found_count}"
    );
}

async fn check_text_scores(cluster: &TestCluster, oracle: &Oracle) {
    for index in 0..20 {
        let words = cluster.generator.generate_text_query(index);
        let words: Vec<_> = BTreeSet::from_iter(words.split(' ')).into_iter().collect();
        let phrase: Vec<_> = oracle.bodies[index as usize * 997]
            .split(' ')
            .take(2)
            .collect();
        let (words, phrase) = (words.join(" "), phrase.join(" "));
        for (field, text, query) in [
            ("text", &words, words.clone()),
            ("phrase", &phrase, format!("\"{phrase}\"")),
        ] {
            let expected = oracle.search_text(&query);
            let scores: BTreeMap<_, _> = expected.iter().copied().collect();
            for limit in [10, 100_000] {
                let rows = cluster
                    .query_rows(json!({field: text, "limit": limit}))
                    .await;
                assert_eq!(rows.len(), expected.len().min(limit), "{query}");
                assert_eq!(
                    BTreeSet::from_iter(rows.iter().map(|row| row.id)).len(),
                    rows.len()
                );
                // Rows that tie may swap, so a row is compared by rank and by id.
                for (row, &(_, score_at_rank)) in rows.iter().zip(&expected) {
                    for score in [score_at_rank, scores[&row.id]] {
                        assert!(
                            (row.value - score).abs() <= 1e-5 * score,
                            "{query}: {row:?}, expected {score}"
                        );
                    }
                }
            }
        }
    }
}

async fn run_main_job(cluster: &TestCluster) {
    cluster.append_rows(0..25_000).await;
    let base_version = cluster.append_rows(25_000..40_000).await;
    let build_id = cluster
        .run_with_paused_workers(async {
            let build_id = cluster.submit_build("l2", Some(3_000)).await;
            cluster.append_rows(40_000..42_000).await;
            build_id
        })
        .await;
    let build = cluster.wait_for_build(&build_id).await;
    assert_eq!(
        (build.base_version, build.committed_version),
        (base_version, Some(base_version + 2))
    );
    cluster.append_rows(42_000..43_000).await;

    let vector = cluster.generator.generate_vector_query(0);
    let response = cluster.query(json!({"vector": vector})).await;
    assert!(
        response.indexes.values().eq([&build_id; 3]),
        "{:?}",
        response.indexes
    );
    assert!((1_000..=3_000).contains(&response.flat_scan_row_count));
    let oracle = Oracle::new(&cluster.generator.generate_batch(0..43_000));
    check_every_row_appears_once(cluster, 43_000).await;
    check_recall(cluster, &oracle, "l2", None).await;
    check_text_scores(cluster, &oracle).await;

    let request = QueryRequest {
        vector: Some(vector),
        version: Some(base_version),
        ..QueryRequest::default()
    };
    let old = cluster.client.query(TABLE, &request).await.unwrap();
    assert_eq!((old.indexes.len(), old.flat_scan_row_count), (0, 40_000));
}

#[tokio::test]
async fn main_job_runs_on_the_file_store() {
    run_main_job(&TestCluster::start(|_| ()).await).await;
}

#[tokio::test]
#[ignore = "needs MinIO; run `make test-minio`"]
async fn main_job_runs_on_minio() {
    let endpoint = std::env::var("STAGEDEX_TEST_MINIO_URL").unwrap();
    let variables = [
        ("AWS_ENDPOINT_URL", endpoint.as_str()),
        ("AWS_REGION", "us-east-1"),
        ("AWS_ACCESS_KEY_ID", "stagedex-test"),
        ("AWS_SECRET_ACCESS_KEY", "stagedex-test-secret"),
        ("AWS_ALLOW_HTTP", "true"),
    ];
    let cluster = TestCluster::start(|options| {
        options.store_url = Some("s3://stagedex/main-job".into());
        options.environment = variables
            .map(|(name, value)| (name.into(), value.into()))
            .into();
    });
    run_main_job(&cluster.await).await;
}

#[tokio::test]
async fn results_hold_for_every_metric_and_task_size() {
    let cluster = TestCluster::start(|_| ()).await;
    let oracle = Oracle::new(&cluster.generator.generate_batch(0..30_000));
    cluster.append_rows(0..30_000).await;
    check_text_scores(&cluster, &oracle).await;
    for (metric, task_row_count) in [("l2", Some(211)), ("cosine", None), ("dot", Some(10_000))] {
        cluster.build_indexes(metric, task_row_count).await;
        check_every_row_appears_once(&cluster, 30_000).await;
        check_text_scores(&cluster, &oracle).await;
        check_recall(&cluster, &oracle, metric, None).await;
        check_recall(&cluster, &oracle, metric, Some(oracle.categories[0])).await;
    }
}

#[tokio::test]
async fn hybrid_search_fuses_ranks() {
    let cluster = TestCluster::start(|_| ()).await;
    let oracle = Oracle::new(&cluster.generator.generate_batch(0..5_000));
    cluster.append_rows(0..5_000).await;
    cluster.build_indexes("l2", None).await;
    let row = cluster
        .query(json!({"filter": "id = 77", "columns": ["embedding"]}))
        .await;
    let vector = &row.decode_rows::<serde_json::Value>().unwrap()[0]["embedding"];
    let rows = cluster
        .query_rows(json!({"vector": vector, "text": oracle.bodies[77]}))
        .await;
    assert_eq!(rows[0].id, 77);
    assert!((rows[0].value - 2.0 / 61.0).abs() < 1e-6, "{:?}", rows[0]);
}

#[tokio::test]
async fn exactly_one_of_eight_racing_builds_commits() {
    let cluster = TestCluster::start(|_| ()).await;
    let base_version = cluster.append_rows(0..5_000).await;
    let submissions = futures::future::join_all((0..8).map(|_| cluster.submit_build("l2", None)));
    let build_ids = cluster.run_with_paused_workers(submissions).await;
    let builds =
        futures::future::join_all(build_ids.iter().map(|id| cluster.wait_for_build(id))).await;
    let (winners, losers): (Vec<_>, Vec<_>) = builds
        .iter()
        .partition(|b| b.state == BuildState::Committed);
    assert_eq!(winners.len(), 1, "{builds:?}");
    for loser in &losers {
        assert_eq!(loser.state, BuildState::Conflict);
        assert!(
            loser.error.as_ref().unwrap().contains(&winners[0].build_id),
            "{loser:?}"
        );
    }
    let table = cluster.client.get_table(TABLE, None).await.unwrap();
    assert_eq!(table.version, base_version + 1);
    assert!(
        table
            .indexes
            .iter()
            .map(|index| &index.build_id)
            .eq([&winners[0].build_id; 3])
    );
    check_every_row_appears_once(&cluster, 5_000).await;

    let retry = cluster
        .client
        .retry_build(TABLE, &losers[0].build_id)
        .await
        .unwrap();
    let retry = cluster.wait_for_build(&retry.build_id).await;
    assert_eq!(retry.committed_version, Some(base_version + 2));
}
