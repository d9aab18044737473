//! Rows that are appended during a build.

use std::pin::pin;
use std::time::Duration;

use futures::future::{Either, select};
use stagedex_build::LogEntry;
use stagedex_simulation::Fault;

use crate::builds::fixture::*;

const SECOND: Duration = Duration::from_secs(1);

/// Appends until the build ends, and returns the duration of each append.
async fn append_during_build(cluster: &Fixture, build_id: &str) -> Vec<Duration> {
    let mut end = pin!(cluster.wait_for_build(TABLE, build_id));
    let mut durations = Vec::new();
    while let Either::Right(_) = select(&mut end, pin!(cluster.sleep(SECOND / 4))).await {
        let start_time = cluster.simulation.now();
        cluster.append_fragment(1).await;
        durations.push(cluster.simulation.now() - start_time);
    }
    durations
}

fn count_delayed_appends(durations: &[Duration]) -> usize {
    durations
        .iter()
        .filter(|&&duration| duration > SECOND)
        .count()
}

#[test]
fn build_catches_up_with_the_same_model() {
    run_scenario(SMALL, async |cluster| {
        let build_id = cluster.submit_default_build().await;
        cluster.wait_for_stage("shuffle").await;
        cluster.append_fragment(150).await;
        let status = cluster.expect_commit(&build_id).await;
        assert_eq!(
            (status.stages[0].task_count, status.stages[1].task_count),
            (1, 10)
        );
        assert!(is_fully_covered(&*cluster.verify_latest().await));
    });
}

#[test]
fn steady_appends_do_not_keep_a_build_from_committing() {
    run_scenario(SMALL, async |cluster| {
        let build_id = cluster.submit_default_build().await;
        while cluster
            .load_latest_manifest(TABLE)
            .await
            .unwrap()
            .indexes
            .is_empty()
        {
            cluster.append_fragment(10).await;
            cluster.sleep(Duration::from_millis(300)).await;
        }
        cluster.expect_commit(&build_id).await;
        let manifest = cluster.verify_latest().await;
        assert!(!is_fully_covered(&manifest));
        cluster.sleep(PAUSE).await;
        assert_eq!(cluster.verify_latest().await, manifest, "auto_index is off");
    });
}

#[test]
fn appended_rows_are_indexed_before_the_first_partition() {
    run_scenario(
        Shape {
            row_count: 4000,
            ..AUTO_INDEXED
        },
        async |cluster| {
            let build_id = cluster.submit_default_build().await;
            cluster.wait_for_stage("train").await;
            cluster.append_fragment(100).await;
            assert!(is_fully_covered(
                &*cluster.load_committed_manifest(&build_id).await
            ));
            let attempts = cluster.script.list_attempts();
            let find_start = |job: u32, stage: &str| {
                let mut attempts = attempts.iter();
                attempts
                    .find(|a| a.id.task.job == job && a.stage == stage)
                    .unwrap()
                    .started_at
            };
            assert!(find_start(2, "collect") < find_start(0, "partition"));
            assert_eq!(cluster.find_files("-model").len(), 1);
        },
    );
}

#[test]
fn rebuild_under_steady_appends_covers_every_row_and_delays_writers_once() {
    run_scenario(
        Shape {
            row_count: 17_000,
            worker_count: 12,
            ..AUTO_INDEXED
        },
        async |cluster| {
            cluster.time_build().await;
            let build_id = cluster.submit_default_build().await;
            let durations = append_during_build(cluster, &build_id).await;
            let manifest = cluster.load_committed_manifest(&build_id).await;
            assert!(is_fully_covered(&manifest));
            assert!(durations.len() > 50);
            assert!(
                manifest
                    .indexes
                    .iter()
                    .all(|index| index.segments.len() <= 7),
                "{durations:?}"
            );
            assert_eq!(count_delayed_appends(&durations), 1, "{durations:?}");
            assert!(durations.iter().all(|&duration| duration < SECOND * 4));
        },
    );
}

#[test]
fn writers_do_not_wait_while_the_query_tier_loads_the_indexes() {
    run_scenario(
        Shape {
            row_count: 8000,
            worker_count: 40,
            ..AUTO_INDEXED
        },
        async |cluster| {
            cluster.tier.lock().load_time = SECOND / 4;
            let (start_time, build_id) = (
                cluster.simulation.now(),
                cluster.submit_default_build().await,
            );
            let durations = append_during_build(cluster, &build_id).await;
            assert!(cluster.simulation.now() - start_time > SECOND * 40);
            assert_eq!(count_delayed_appends(&durations), 1, "{durations:?}");
            assert!(durations.iter().all(|&duration| duration < SECOND * 4));
            assert!(is_fully_covered(
                &*cluster.load_committed_manifest(&build_id).await
            ));
        },
    );
}

#[test]
fn neither_writers_nor_the_build_starve_if_the_last_round_is_always_slow() {
    for is_tier_slow in [false, true] {
        run_once(
            0,
            Shape {
                row_count: 100,
                ..AUTO_INDEXED
            },
            async |cluster| {
                let max_duration = if is_tier_slow {
                    cluster.tier.lock().load_time = SECOND * 8;
                    SECOND * 8
                } else {
                    cluster
                        .script
                        .add_callback(|_, behavior| behavior.compute_time = SECOND * 6);
                    SECOND * 17
                };
                let build_id = cluster.submit_default_build().await;
                let durations = append_during_build(cluster, &build_id).await;
                assert_eq!(count_delayed_appends(&durations), 2);
                assert!(
                    durations.iter().all(|&duration| duration < max_duration),
                    "{durations:?}"
                );
                cluster.expect_commit(&build_id).await;
                cluster.sleep(PAUSE * 10).await;
                assert!(is_fully_covered(&*cluster.verify_latest().await));
            },
        );
    }
}

#[test]
fn successor_indexes_the_rows_that_arrived_after_the_seal() {
    run_scenario(AUTO_INDEXED, async |cluster| {
        let store = cluster.simulation.object_store();
        let seal = store.add_rule(Fault::HoldResponse, |request| {
            decode_entries(request).contains(&LogEntry::Seal)
        });
        let build_id = cluster.submit_default_build().await;
        seal.wait_until_matched().await;
        cluster.sleep(SECOND / 4).await;
        let replay = store.add_persistent_rule(Fault::HoldRequest, |request| {
            request.path().contains("/logs/")
        });
        cluster.wait_for_leader().await.node.kill();
        cluster.append_fragment(10).await;
        replay.release();
        let manifest = cluster.load_committed_manifest(&build_id).await;
        assert_eq!(manifest.fragments.len(), 2);
        assert!(is_fully_covered(&manifest));
    });
}
