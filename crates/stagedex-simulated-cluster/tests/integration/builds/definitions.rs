//! Rebuilding indexes as they are defined, and dropping them.

use std::time::Duration;

use stagedex_build::{BuildRequest, BuildState, IndexDefinition, LogEntry};
use stagedex_core::{ErrorKind, IndexKind, Metric, Result};
use stagedex_simulation::Fault;
use stagedex_table::Committed;

use crate::builds::fixture::*;

async fn drop_index(cluster: &Fixture, name: &str) -> Result<Committed> {
    let client = cluster.create_client(&cluster.simulation.test_node());
    client.drop_index(TABLE, name, None).await
}

async fn submit_vector_build(cluster: &Fixture, metric: Option<Metric>) -> String {
    let request = BuildRequest {
        indexes: vec![IndexDefinition::Vector {
            name: "vector".into(),
            column: "embedding".into(),
            metric,
            partition_count: None,
            quantizer: None,
            target_recall: None,
        }],
        ..BuildRequest::default()
    };
    cluster
        .submit_request(TABLE, &request)
        .await
        .unwrap()
        .build_id
}

async fn retry_until_commit(cluster: &Fixture, build_id: &str) {
    let retry = cluster.call_leader(|leader| {
        let build_id = build_id.to_owned();
        async move { leader.retry_build(TABLE, &build_id, Some(&build_id)).await }
    });
    cluster.expect_commit(&retry.await.unwrap().build_id).await;
}

async fn get_metric(cluster: &Fixture) -> Option<Metric> {
    match cluster
        .verify_latest()
        .await
        .find_index("vector")?
        .spec
        .kind
    {
        IndexKind::Vector { metric, .. } => Some(metric),
        _ => None,
    }
}

#[test]
fn dropped_index_ends_its_build_and_is_not_rebuilt_by_the_retry() {
    run_scenario(SMALL, async |cluster| {
        cluster.time_build().await;
        let build_id = cluster.submit_build(TABLE, &[]).await.unwrap().build_id;
        drop_index(cluster, "vector").await.unwrap();
        let status = cluster.expect_state(&build_id, BuildState::Conflict).await;
        assert!(status.error.unwrap().contains("\"vector\" was dropped"));
        assert!(
            status.attempt_count < 27,
            "the conflict must end the build early"
        );
        retry_until_commit(cluster, &build_id).await;
        assert_eq!(get_metric(cluster).await, None);
        let error = drop_index(cluster, "vector").await.unwrap_err();
        assert_eq!(error.kind, ErrorKind::NotFound);
        assert!(cluster.get_head(TABLE).unwrap().dropped_indexes.is_empty());
    });
}

#[test]
fn drop_that_races_the_commit_of_a_build_always_removes_the_index() {
    let run_race = |seed: u64| {
        run_once(seed, SMALL, async |cluster| {
            cluster.time_build().await;
            let store = cluster.simulation.object_store();
            let seal = store.add_rule(Fault::Delay(Duration::from_millis(seed * 10)), |request| {
                decode_entries(request).contains(&LogEntry::Seal)
            });
            let build_id = cluster.submit_default_build().await;
            seal.wait_until_matched().await;
            drop_index(cluster, "vector").await.unwrap();
            let status = cluster.wait_for_build(TABLE, &build_id).await.unwrap();
            assert_eq!(get_metric(cluster).await, None);
            status.state
        })
    };
    let states: Vec<_> = (0..30).map(run_race).collect();
    assert!(states.contains(&BuildState::Conflict) && states.contains(&BuildState::Committed));
}

#[test]
fn drop_of_another_index_does_not_end_a_build() {
    run_scenario(SMALL, async |cluster| {
        cluster.time_build().await;
        let build_id = submit_vector_build(cluster, None).await;
        drop_index(cluster, "scalar").await.unwrap();
        cluster.expect_commit(&build_id).await;
        assert_eq!(cluster.verify_latest().await.indexes.len(), 1);
    });
}

#[test]
fn retry_takes_omitted_options_from_the_winner_or_from_the_dropped_index() {
    run_scenario(SMALL, async |cluster| {
        cluster.time_build().await;
        let winner = submit_vector_build(cluster, Some(Metric::Cosine)).await;
        let loser = submit_vector_build(cluster, None).await;
        cluster.expect_commit(&winner).await;
        cluster.expect_state(&loser, BuildState::Conflict).await;
        retry_until_commit(cluster, &loser).await;
        assert_eq!(get_metric(cluster).await, Some(Metric::Cosine));

        let build_id = submit_vector_build(cluster, None).await;
        drop_index(cluster, "vector").await.unwrap();
        cluster.expect_state(&build_id, BuildState::Conflict).await;
        for _ in 0..2 {
            retry_until_commit(cluster, &build_id).await;
        }
        assert_eq!(get_metric(cluster).await, Some(Metric::Cosine));
    });
}

#[test]
fn new_leader_repairs_a_reused_column_id() {
    run_scenario(SMALL, async |cluster| {
        let mut schema = stagedex_core::Schema::clone(&cluster.verify_latest().await.schema);
        schema.columns[1].id = schema.columns[0].id;
        let client = cluster.create_client(&cluster.simulation.test_node());
        let create = client.create_table_with_schema("harmed", schema, false, None);
        create.await.unwrap();
        cluster.wait_for_leader().await.node.kill();
        cluster.sleep(PAUSE).await;
        let repaired = cluster.load_latest_manifest("harmed").await.unwrap();
        assert_ne!(repaired.schema.columns[0].id, repaired.schema.columns[1].id);
        assert_eq!(cluster.verify_latest().await.version.number, 2);
    });
}
