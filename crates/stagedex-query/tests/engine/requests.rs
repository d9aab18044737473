//! Validation, returned columns, freshness and timeouts.

use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use serde_json::{Value, json};
use stagedex_core::{Environment, ErrorKind, Metric, SystemEnvironment};
use stagedex_query::QueryEngine;
use stagedex_storage::Store;

use crate::brute_force::decode_ids;
use crate::fixture::*;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn invalid_query_names_its_parameter() {
    let mut fixture = Fixture::new().await;
    fixture.append(&generate_rows(0..100), 100).await;
    let specs = vec![
        create_vector_spec(Metric::Cosine),
        create_text_spec("a"),
        create_text_spec("b"),
    ];
    fixture.build(specs).await;
    let vector = vec![1.0; DIMENSION];
    for (request, expected) in [
        (
            json!({"text": "w1", "text_index": "vectors"}),
            r#"text_index is "vectors""#,
        ),
        (
            json!({"text": "w1", "text_index": "a", "text_columns": ["id"]}),
            "text_columns",
        ),
        (json!({"vector": [1.0]}), "vector has dimension 1"),
        (json!({"vector": vec![0.0; DIMENSION]}), "vector is zero"),
        (
            json!({"vector": vector, "metric": "l2"}),
            "metric is l2, but the index uses cosine",
        ),
        (
            json!({"vector": vector, "vector_column": "title"}),
            "not a vector column",
        ),
        (
            json!({"columns": ["price"]}),
            r#"columns: column "price" does not exist"#,
        ),
        (json!({"filter": "price > 1"}), "price"),
    ] {
        let error = run_query(&fixture.engine, request).await.unwrap_err();
        assert_eq!(error.kind, ErrorKind::InvalidInput);
        assert!(error.message.contains(expected), "{error}");
    }
    assert!(
        !decode_ids(
            &fixture
                .query(json!({"text": "w1", "text_index": "b"}))
                .await
        )
        .is_empty()
    );
    let error = run_request(&fixture.engine, "absent", Default::default())
        .await
        .unwrap_err();
    assert_eq!(error.kind, ErrorKind::NotFound);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn returned_columns_belong_to_their_rows_and_warm_queries_read_nothing() {
    let mut fixture = Fixture::new().await;
    assert_eq!(
        fixture
            .query(json!({"text": "w1", "filter": "id = 1"}))
            .await
            .rows
            .get(),
        "[]"
    );
    let mut rows = generate_rows(0..5000);
    rows[9].title = "w1 \"quoted\" \\ \n <b>".into();
    fixture.append(&rows, 2000).await;
    fixture.build(create_all_specs(Metric::L2)).await;
    let columns = ["title", "id", "embedding", "category", "title"];
    let request = json!({"text": "w1 w2 w3", "columns": columns, "limit": 5000});
    let actual: Vec<Value> = fixture.query(request.clone()).await.decode_rows().unwrap();
    assert!(actual.len() > 2048);
    for row in actual {
        let expected = &rows[row["id"].as_u64().unwrap() as usize];
        let vector: Option<Vec<f32>> = serde_json::from_value(row["embedding"].clone()).unwrap();
        assert_eq!(
            (&row["title"], &row["category"]),
            (&json!(expected.title), &json!(expected.category))
        );
        assert_eq!(
            (vector, row.as_object().unwrap().len()),
            (expected.vector.clone(), 5)
        );
    }
    let files = fixture.load_manifest().await;
    let index_files = files.indexes.iter().flat_map(|index| index.iterate_files());
    let files: Vec<_> = index_files
        .chain(files.fragments.iter().map(|f| &f.file))
        .collect();
    fixture
        .store
        .delete(&Vec::from_iter(files.iter().map(|file| &file.path)))
        .await
        .unwrap();
    fixture.query(request).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn freshness_options_select_the_version() {
    let mut fixture = Fixture::new().await;
    let get_version = async |fixture: &Fixture, mut request: Value| {
        request["consistency"] = json!("bounded");
        run_query(&fixture.engine, request).await.map(|response| {
            assert_eq!(decode_ids(&response).len() as u64, response.version - 1);
            response.version
        })
    };
    assert_eq!(get_version(&fixture, json!({})).await, Ok(1));
    fixture.append(&generate_rows(0..1), 1).await;
    assert_eq!(
        get_version(&fixture, json!({"min_version": 2})).await,
        Ok(2)
    );
    assert_eq!(get_version(&fixture, json!({})).await, Ok(2));
    assert_eq!(get_version(&fixture, json!({"version": 1})).await, Ok(1));
    fixture.append(&generate_rows(1..2), 1).await;
    tokio::time::sleep(Duration::from_millis(1050)).await;
    assert_eq!(get_version(&fixture, json!({})).await, Ok(3));
    let error = get_version(&fixture, json!({"min_version": 9, "timeout_ms": 50})).await;
    assert_eq!(error.unwrap_err().kind, ErrorKind::Unavailable);

    fixture.client.drop_table(TABLE, None).await.unwrap();
    fixture
        .client
        .create_table(TABLE, "id", false, None)
        .await
        .unwrap();
    assert_eq!(fixture.query(json!({})).await.version, 1);
    assert_eq!(get_version(&fixture, json!({})).await, Ok(1));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn query_times_out_and_a_later_one_succeeds() {
    let mut fixture = Fixture::new().await;
    fixture.append(&generate_rows(0..50_000), 50_000).await;
    fixture.query(json!({"limit": 1})).await;
    let request = json!({"text": "w1", "limit": 50_000, "timeout_ms": 1, "version": 2});
    let error = run_query(&fixture.engine, request).await.unwrap_err();
    assert_eq!(error.kind, ErrorKind::Unavailable);
    assert_eq!(
        decode_ids(&fixture.query(json!({"text": "w1"})).await).len(),
        10
    );
}

/// Short timers fire late, as when the thread that drives them waits for a core.
struct LateTimers;

impl Environment for LateTimers {
    fn now(&self) -> Duration {
        SystemEnvironment.now()
    }

    fn get_unix_time(&self) -> Duration {
        SystemEnvironment.get_unix_time()
    }

    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        SystemEnvironment.sleep(duration.max(Duration::from_secs(1)))
    }

    fn generate_random(&self) -> u64 {
        SystemEnvironment.generate_random()
    }

    fn spawn(&self, future: BoxFuture<'static, ()>) {
        SystemEnvironment.spawn(future);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn query_times_out_although_its_timer_is_late() {
    let mut fixture = Fixture::new().await;
    fixture.append(&generate_rows(0..50_000), 50_000).await;
    let store = Store::new(fixture.objects.clone(), Arc::new(LateTimers));
    let engine = QueryEngine::start(store, create_options(LARGE_CACHE_BYTES));
    let engine = engine.await.unwrap();
    run_query(&engine, json!({"limit": 1})).await.unwrap();
    let request = json!({"text": "w1", "limit": 50_000, "timeout_ms": 1, "version": 2});
    let error = run_query(&engine, request).await.map(drop).unwrap_err();
    assert_eq!(error.kind, ErrorKind::Unavailable);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn profile_names_the_queue_of_a_query_that_reads_the_store() {
    let mut fixture = Fixture::new().await;
    fixture.append(&generate_rows(0..100), 100).await;
    let request = json!({"filter": "category = 3", "profile": true});
    let response = run_query(&fixture.start_engine(0).await, request).await;
    let steps = response.unwrap().profile.unwrap().steps;
    let names = Vec::from_iter(steps.iter().take(4).map(|step| &step.name));
    assert_eq!(
        names,
        [
            "resolve_version",
            "plan",
            "wait_for_shards",
            "wait_in_cold_queue"
        ]
    );
}
