//! Rows that are appended between builds.

use std::collections::BTreeSet;

use stagedex_build::{BuildRequest, BuildState, PublishMode};
use stagedex_table::Settings;

use crate::builds::fixture::*;
use crate::builds::staging::read_staged_build;

#[test]
fn auto_index_covers_appends_merges_segments_and_then_becomes_idle() {
    run_scenario(AUTO_INDEXED, async |cluster| {
        let build_id = cluster.submit_default_build().await;
        cluster.expect_commit(&build_id).await;
        for _ in 0..10 {
            cluster.append_fragment(20).await;
            cluster.append_fragment(30).await;
            cluster.sleep(LEASE_TIMEOUT).await;
            let manifest = cluster.verify_latest().await;
            assert!(is_fully_covered(&manifest));
            for index in &manifest.indexes {
                assert_eq!(index.build_id.to_string(), build_id);
                assert!(index.segments.len() <= 3);
            }
        }
        cluster.sleep(PAUSE).await;
        assert_eq!(cluster.verify_latest().await.version.number, 3 + 10 * 3);
        assert_eq!(cluster.find_files("-model").len(), 1);
        let builds = cluster.call_leader(|leader| async move { leader.list_builds(TABLE).await });
        assert_eq!(builds.await.unwrap().len(), 1);
    });
}

#[test]
fn auto_index_runs_before_a_rebuild_and_does_not_refuse_it() {
    run_scenario(
        Shape {
            row_count: 4000,
            ..AUTO_INDEXED
        },
        async |cluster| {
            cluster.time_build().await;
            let rebuild_id = cluster.submit_default_build().await;
            cluster.append_fragment(50).await;
            cluster.sleep(LEASE_TIMEOUT).await;
            let manifest = cluster.load_latest_manifest(TABLE).await.unwrap();
            assert!(is_fully_covered(&manifest));
            assert_ne!(manifest.indexes[0].build_id.to_string(), rebuild_id);
            cluster.expect_commit(&rebuild_id).await;
        },
    );
}

#[test]
fn auto_index_survives_failover_restore_drop_and_rebuild() {
    for event in ["failover", "restore", "drop", "rebuild"] {
        run_scenario(AUTO_INDEXED, async |cluster| {
            cluster.time_build().await;
            cluster.append_fragment(50).await;
            let attempt_count = cluster.script.list_attempts().len();
            cluster
                .script
                .intercept_next("shuffle", |_, behavior| behavior.compute_time = PAUSE);
            cluster
                .wait_until(|| cluster.script.list_attempts().get(attempt_count).cloned())
                .await;
            match event {
                "failover" => cluster.wait_for_leader().await.node.kill(),
                "restore" => {
                    let client = cluster.create_client(&cluster.simulation.test_node());
                    client.restore_table(TABLE, 4, None).await.unwrap();
                }
                "drop" => {
                    let client = cluster.create_client(&cluster.simulation.test_node());
                    client.drop_index(TABLE, "vector", None).await.unwrap();
                }
                _ => drop(
                    cluster
                        .expect_state(&cluster.submit_default_build().await, BuildState::Committed)
                        .await,
                ),
            }
            cluster.sleep(PAUSE * 2).await;
            let manifest = cluster.verify_latest().await;
            assert!(is_fully_covered(&manifest), "{event}");
            assert_eq!(manifest.find_index("vector").is_none(), event == "drop");
            assert!(cluster.get_head(TABLE).unwrap().transactions.is_empty());
        });
    }
}

#[test]
fn merge_whose_task_progresses_outlasts_the_orphan_timeout() {
    run_scenario(AUTO_INDEXED, async |cluster| {
        cluster.time_build().await;
        let timeout = Settings::default().orphan_timeout;
        cluster
            .script
            .add_callback(move |_, behavior| behavior.compute_time = timeout * 3 / 2);
        cluster.append_fragment(50).await;
        let list_open_ids =
            || Vec::from_iter(cluster.get_head(TABLE).unwrap().transactions.into_keys());
        cluster.sleep(PAUSE).await;
        let merge_ids = list_open_ids();
        assert!(!merge_ids.is_empty());
        cluster.sleep(timeout * 5 / 4).await;
        assert_eq!(list_open_ids(), merge_ids);
    });
}

#[test]
fn merge_that_finishes_tasks_outlasts_the_orphan_timeout() {
    run_scenario(AUTO_INDEXED, async |cluster| {
        cluster.time_build().await;
        let timeout = Settings::default().orphan_timeout;
        cluster
            .script
            .add_callback(move |_, behavior| behavior.compute_time = timeout * 3 / 4);
        cluster.append_fragment(50).await;
        let list_open_ids =
            || Vec::from_iter(cluster.get_head(TABLE).unwrap().transactions.into_keys());
        cluster.sleep(PAUSE).await;
        let merge_ids = list_open_ids();
        assert!(!merge_ids.is_empty());
        cluster.sleep(timeout * 5 / 4).await;
        assert_eq!(list_open_ids(), merge_ids);
    });
}

/// No compaction replaces the fragments of the appends while the build is open.
#[test]
fn merges_beside_a_staged_build_read_each_fragment_a_few_times() {
    run_scenario(AUTO_INDEXED, async |cluster| {
        cluster.time_build().await;
        let request = BuildRequest {
            publish: PublishMode::Manual,
            ..BuildRequest::default()
        };
        let status = cluster.submit_request(TABLE, &request).await.unwrap();
        cluster
            .expect_state(&status.build_id, BuildState::Staged)
            .await;
        let (mut segment_ids, mut read_count) = (BTreeSet::new(), 0);
        for append_count in 1..=240 {
            cluster.append_fragment(1).await;
            cluster.sleep(LEASE_TIMEOUT).await;
            let manifest = cluster.load_latest_manifest(TABLE).await.unwrap();
            let segments = &manifest.indexes[0].segments;
            for entry in segments.iter().filter(|it| segment_ids.insert(it.id)) {
                read_count += entry.segment.fragment_ids.len();
            }
            assert!(segments.len() <= 8 && manifest.count_unmerged_segments() == 0);
            if append_count == 48 || append_count == 240 {
                assert!(
                    read_count <= 10 * append_count,
                    "{append_count}: {read_count}"
                );
            }
        }
        let manifest = cluster.verify_latest().await;
        assert!(is_fully_covered(&manifest));
    });
}

#[test]
fn round_of_a_staged_build_does_not_read_all_earlier_appends_again() {
    run_scenario(AUTO_INDEXED, async |cluster| {
        cluster.time_build().await;
        let request = BuildRequest {
            publish: PublishMode::Manual,
            ..BuildRequest::default()
        };
        let build_id = cluster
            .submit_request(TABLE, &request)
            .await
            .unwrap()
            .build_id;
        cluster.expect_state(&build_id, BuildState::Staged).await;
        for append_count in [40, 160] {
            for _ in 0..append_count {
                cluster.append_fragment(1).await;
            }
            cluster.sleep(PAUSE).await;
            let mut read_count = 0;
            for _ in 0..4 {
                cluster.append_fragment(1).await;
                cluster.sleep(PAUSE).await;
                let (manifest, _) = read_staged_build(cluster, &build_id).await.unwrap();
                assert!(is_fully_covered(&manifest) && manifest.indexes[0].segments.len() <= 5);
                let ids = manifest.indexes[0].segments.iter();
                let ids = ids.map(|entry| &entry.segment.fragment_ids);
                read_count += ids.max_by_key(|ids| ids.max()).unwrap().len();
            }
            // One of the four rounds may double a segment.
            assert!(read_count <= 4 * 33 + 204, "{append_count}: {read_count}");
        }
    });
}
