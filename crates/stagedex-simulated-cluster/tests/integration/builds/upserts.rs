//! Imports that upsert, and their races with writers, compactions and leaders.

use std::time::Duration;

use stagedex_build::{BuildState, ImportMode, ImportRequest, LogEntry};
use stagedex_simulated_cluster::{Row, read_rows};
use stagedex_simulation::{Fault, Rule};

use crate::builds::compaction::{delete_rows, read_latest_rows};
use crate::builds::fixture::*;

/// The source has each of the keys 1 to 100 twice, last with the value 501.
async fn submit_upsert(cluster: &Fixture, if_greater: bool) -> String {
    let request = ImportRequest {
        source: "2".into(),
        mode: ImportMode::Upsert,
        if_greater: if_greater.then(|| "embedding".into()),
        ..ImportRequest::default()
    };
    cluster
        .submit_import(TABLE, &request)
        .await
        .unwrap()
        .build_id
}

/// Returns once the upsert has matched the table, and only its seal and commit remain.
async fn hold_upsert(cluster: &Fixture, if_greater: bool) -> (String, Rule) {
    let build_id = submit_upsert(cluster, if_greater).await;
    let (store, held_id) = (cluster.simulation.object_store(), build_id.clone());
    let seal = store.add_persistent_rule(Fault::HoldRequest, move |request| {
        request.path().contains(&held_id) && decode_entries(request).contains(&LogEntry::Seal)
    });
    seal.wait_until_matched().await;
    (build_id, seal)
}

async fn append_rows(cluster: &Fixture, rows: &[Row]) {
    cluster.append_given_rows(TABLE, rows).await.unwrap();
}

/// Asserts that the commit has the source's rows, except for those of the keys of `kept`, and `kept`.
async fn expect_rows(cluster: &Fixture, build_id: &str, kept: &[Row]) {
    let manifest = cluster.load_committed_manifest(build_id).await;
    let mut rows = read_rows(&cluster.simulation.store(), &manifest)
        .await
        .unwrap();
    assert_eq!(rows.drain(..800).filter(|row| row.0 == 0).count(), 800);
    let keys = (1..=100).filter(|key| kept.iter().all(|row| row.0 != *key));
    let mut expected = Vec::from_iter(keys.map(|key| (key, 501)).chain(kept.to_vec()));
    expected.sort_unstable();
    assert_eq!(rows, expected);
}

#[test]
fn upsert_replaces_rows_that_are_written_or_compacted_after_its_match() {
    for has_failover in [false, true] {
        run_scenario(AUTO_INDEXED, async |cluster| {
            append_rows(cluster, &[(1, 1), (2, 900), (200, 1), (201, 1)]).await;
            cluster.time_build().await;
            let (build_id, seal) = hold_upsert(cluster, false).await;
            delete_rows(cluster, 1, 3..4).await;
            if cluster.simulation.draw_bool(0.5) {
                assert!(
                    cluster
                        .build_shards(&[], None)
                        .await
                        .find_fragment(1)
                        .is_none()
                );
            }
            append_rows(cluster, &[(3, 1), (202, 1)]).await;
            if has_failover {
                cluster.wait_for_leader().await.node.kill();
            }
            seal.release();
            expect_rows(cluster, &build_id, &[(200, 1), (202, 1)]).await;
            let status = cluster.expect_state(&build_id, BuildState::Committed).await;
            assert_eq!(status.row_count, Some(100));
            // Only the last append may lack its segments.
            let manifest = cluster.load_committed_manifest(&build_id).await;
            for index in &manifest.indexes {
                let uncovered = manifest.list_uncovered_fragments(index);
                assert!(uncovered.iter().all(|fragment| fragment.row_count == 2));
            }
        });
    }
}

#[test]
fn upsert_commits_under_steady_appends_of_its_keys() {
    run_scenario(SMALL, async |cluster| {
        let build_id = submit_upsert(cluster, false).await;
        let append = async {
            loop {
                append_rows(cluster, &[(7, 1)]).await;
                cluster.sleep(Duration::from_millis(50)).await;
            }
        };
        tokio::select! {
            biased;
            () = expect_rows(cluster, &build_id, &[]) => {}
            () = append => {}
        }
    });
}

#[test]
fn slow_upsert_delays_writers_at_most_twice() {
    run_scenario(SMALL, async |cluster| {
        let build_id = submit_upsert(cluster, false).await;
        let (store, slow_id) = (cluster.simulation.object_store(), build_id.clone());
        let delay = Fault::Delay(Duration::from_secs(4));
        let _rule = store.add_persistent_rule(delay, move |it| it.path().contains(&slow_id));
        let mut long_waits = Vec::new();
        let append = async {
            loop {
                let start_time = cluster.simulation.now();
                append_rows(cluster, &[(7, 1)]).await;
                let wait = cluster.simulation.now() - start_time;
                long_waits.extend((wait > Duration::from_secs(2)).then_some(wait.as_secs()));
                cluster.sleep(Duration::from_millis(1500)).await;
            }
        };
        tokio::select! {
            biased;
            _ = cluster.expect_state(&build_id, BuildState::Failed) => {}
            () = append => {}
        }
        assert!(matches!(long_waits[..], [..=8, ..=16]), "{long_waits:?}");
    });
}

#[test]
fn upsert_compares_with_the_rows_of_the_version_before_its_commit() {
    run_scenario(SMALL, async |cluster| {
        append_rows(cluster, &[(1, 900), (2, 900), (3, 1), (4, 1)]).await;
        let (build_id, seal) = hold_upsert(cluster, true).await;
        // Other writers lower the value of key 2, and raise that of key 3.
        delete_rows(cluster, 1, 1..3).await;
        append_rows(cluster, &[(2, 1), (3, 900)]).await;
        seal.release();
        expect_rows(cluster, &build_id, &[(1, 900), (3, 900)]).await;
    });
}

#[test]
fn skipped_row_is_written_once_the_greater_row_is_deleted() {
    for has_failover in [false, true] {
        run_scenario(SMALL, async |cluster| {
            append_rows(cluster, &[(1, 900), (2, 900), (2, 1), (3, 900), (3, 1)]).await;
            let (build_id, seal) = hold_upsert(cluster, true).await;
            delete_rows(cluster, 1, 0..2).await;
            if has_failover {
                cluster.wait_for_leader().await.node.kill();
            }
            seal.release();
            expect_rows(cluster, &build_id, &[(3, 1), (3, 900)]).await;
        });
    }
}

#[test]
fn restore_refuses_an_upsert() {
    run_scenario(SMALL, async |cluster| {
        append_rows(cluster, &[(1, 1), (200, 1)]).await;
        delete_rows(cluster, 1, 0..1).await;
        let (build_id, seal) = hold_upsert(cluster, false).await;
        let client = cluster.create_client(&cluster.simulation.test_node());
        client.restore_table(TABLE, 3, None).await.unwrap();
        seal.release();
        cluster.expect_state(&build_id, BuildState::Conflict).await;
        assert_eq!(read_latest_rows(cluster).await.len(), 802);
    });
}
