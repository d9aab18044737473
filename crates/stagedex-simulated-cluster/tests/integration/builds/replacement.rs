//! Imports that replace all rows, and their races with writers, builds and leaders.

use std::sync::Arc;
use std::time::Duration;

use stagedex_build::{BuildState, ImportMode, ImportRequest, LogEntry, PublishMode};
use stagedex_core::{ErrorKind, codec};
use stagedex_simulated_cluster::read_rows;
use stagedex_simulation::{Fault, Rule};
use stagedex_table::{
    Change, CommitRequest, CommitResponse, Manifest, NewRows, Operation, Replacement, Resolution,
};
use stagedex_table::{OpenRequest, TransactionState};

use crate::builds::compaction::{delete_rows, read_latest_rows};
use crate::builds::fixture::*;
use crate::builds::staging::read_staged_build;

/// The source has 300 rows.
fn create_request() -> ImportRequest {
    ImportRequest {
        source: "3".into(),
        mode: ImportMode::Replace,
        ..ImportRequest::default()
    }
}

/// The source reflects the latest version.
async fn submit_replacement(cluster: &Fixture, request: &ImportRequest) -> String {
    let request = ImportRequest {
        since_version: cluster
            .get_head(TABLE)
            .unwrap()
            .latest
            .map(|it| it.id.number),
        ..request.clone()
    };
    cluster
        .submit_import(TABLE, &request)
        .await
        .unwrap()
        .build_id
}

/// Submits a replacement, and returns once its seal is held, which is its last step before the commit.
async fn hold_replacement(cluster: &Fixture) -> (String, Rule) {
    let build_id = submit_replacement(cluster, &create_request()).await;
    let (store, held_id) = (cluster.simulation.object_store(), build_id.clone());
    let seal = store.add_persistent_rule(Fault::HoldRequest, move |request| {
        request.path().contains(&held_id) && decode_entries(request).contains(&LogEntry::Seal)
    });
    seal.wait_until_matched().await;
    (build_id, seal)
}

async fn expect_replacement(cluster: &Fixture, build_id: &str) -> Arc<Manifest> {
    let manifest = cluster.load_committed_manifest(build_id).await;
    assert!(is_fully_covered(&manifest));
    assert!(
        manifest
            .indexes
            .iter()
            .all(|it| it.build_id.to_string() == build_id)
    );
    assert!(
        manifest
            .fragments
            .iter()
            .all(|it| it.file.path.contains(build_id))
    );
    assert_eq!(manifest.count_live_rows(), 300);
    manifest
}

#[test]
fn replacement_commits_its_rows_and_loaded_indexes_in_one_version() {
    for has_failover in [false, true] {
        run_scenario(SMALL, async |cluster| {
            let built = cluster.build_shards(&INDEXES, None).await;
            cluster.tier.lock().load_time = Duration::from_secs(1);
            cluster.tier.lock().max_shard_bytes = Some(100);
            let build_id = submit_replacement(cluster, &create_request()).await;
            if has_failover {
                cluster
                    .sleep(cluster.simulation.draw_range(Duration::ZERO..LEASE_TIMEOUT))
                    .await;
                cluster.wait_for_leader().await.node.kill();
                cluster.list_workers()[0].kill();
            }
            let manifest = expect_replacement(cluster, &build_id).await;
            assert_eq!(manifest.version.number, built.version.number + 1);
            assert_eq!(manifest.indexes.len(), INDEXES.len());
            assert!(manifest.count_shards() > 1);
            let latest = cluster.get_head(TABLE).unwrap().latest.unwrap();
            assert_eq!(latest.operation, Operation::Replace);
            for file in manifest.indexes.iter().flat_map(|it| it.iterate_files()) {
                assert!(cluster.tier.lock().file_times[&file.path].1 <= cluster.simulation.now());
            }
        });
    }
}

#[test]
fn write_during_a_replacement_is_kept_and_refuses_its_retry_too() {
    for write_index in 0..3 {
        run_scenario(SMALL, async |cluster| {
            cluster.time_build().await;
            let (build_id, seal) = hold_replacement(cluster).await;
            let client = cluster.create_client(&cluster.simulation.test_node());
            match write_index {
                0 => cluster.append_fragment(10).await,
                1 => delete_rows(cluster, 0, 0..1).await,
                _ => drop(client.restore_table(TABLE, 2, None).await.unwrap()),
            }
            let expected = read_latest_rows(cluster).await;
            seal.release();
            let status = cluster.expect_state(&build_id, BuildState::Conflict).await;
            assert!(
                status
                    .error
                    .unwrap()
                    .contains("version 4 wrote rows after since_version 3")
            );
            let retry = cluster.call_leader(|leader| {
                let build_id = build_id.clone();
                async move { leader.retry_build(TABLE, &build_id, Some("retry")).await }
            });
            cluster
                .expect_state(&retry.await.unwrap().build_id, BuildState::Conflict)
                .await;
            assert_eq!(read_latest_rows(cluster).await, expected);
        });
    }
}

/// The leader aborts a replacement when it sees the write, but a commit may already be on its way.
#[test]
fn head_refuses_a_replacement_that_would_undo_a_write() {
    run_scenario(SMALL, async |cluster| {
        let import_id = submit_replacement(cluster, &create_request()).await;
        let head = cluster.get_head(TABLE).unwrap();
        let request = OpenRequest {
            description: head.transactions[&import_id.parse().unwrap()]
                .description
                .clone(),
            ..OpenRequest::new(Operation::Import, None)
        };
        cluster.abort_build(TABLE, &import_id).await.unwrap();
        let client = cluster.create_client(&cluster.simulation.test_node());
        let open = TransactionState::from(client.open(TABLE, request).await.unwrap());
        let change = Change::Replace(Replacement {
            since_version: 1,
            rows: NewRows {
                schema: stagedex_simulated_cluster::create_schema(),
                fragments: Vec::new(),
                segments: Vec::new(),
            },
            indexes: Vec::new(),
            resolution: None,
        });
        let commit =
            client.commit_and_close(TABLE, CommitRequest::new(open.transaction().id, change));
        let error = commit.await.unwrap().to_result().unwrap_err();
        assert_eq!(error.kind, ErrorKind::Conflict, "{error}");
        assert_eq!(read_latest_rows(cluster).await.len(), 800);
    });
}

/// A write can commit between the last comparison of a replacement with `if_greater` and its commit.
#[test]
fn head_commits_a_resolution_only_after_the_version_that_it_evaluated() {
    run_scenario(SMALL, async |cluster| {
        let import_id = submit_replacement(cluster, &create_request()).await;
        let head = cluster.get_head(TABLE).unwrap();
        let request = OpenRequest {
            description: head.transactions[&import_id.parse().unwrap()]
                .description
                .clone(),
            since_version: Some(1),
            ..OpenRequest::new(Operation::Import, None)
        };
        cluster.abort_build(TABLE, &import_id).await.unwrap();
        let client = cluster.create_client(&cluster.simulation.test_node());
        let open = TransactionState::from(client.open(TABLE, request).await.unwrap());
        let commit = async |evaluated_version| {
            let change = Change::Replace(Replacement {
                since_version: 1,
                rows: NewRows {
                    schema: stagedex_simulated_cluster::create_schema(),
                    fragments: Vec::new(),
                    segments: Vec::new(),
                },
                indexes: Vec::new(),
                resolution: Some(Box::new(Resolution {
                    evaluated_version,
                    kept_ids: vec![0],
                    ..Resolution::default()
                })),
            });
            let request = CommitRequest::new(open.transaction().id, change);
            client.commit(TABLE, request).await.unwrap()
        };
        let CommitResponse::Stale { latest } = commit(1).await else {
            panic!("the replacement omits the rows of version 2");
        };
        assert_eq!(read_latest_rows(cluster).await.len(), 800);
        let CommitResponse::Closed(outcome) = commit(latest.id.number).await else {
            panic!("no row has changed");
        };
        // The source is empty, and the kept fragment has all rows.
        assert_eq!(outcome.to_result().unwrap().row_count, 800);
        assert_eq!(read_latest_rows(cluster).await.len(), 800);
    });
}

#[test]
fn replacement_follows_a_compaction_and_changes_of_the_indexes() {
    run_scenario(SMALL, async |cluster| {
        cluster.time_build().await;
        delete_rows(cluster, 0, 100..200).await;
        let (build_id, seal) = hold_replacement(cluster).await;
        assert!(
            cluster
                .build_shards(&[], None)
                .await
                .find_fragment(0)
                .is_none()
        );
        let client = cluster.create_client(&cluster.simulation.test_node());
        client.drop_index(TABLE, "scalar", None).await.unwrap();
        cluster.build_shards(&["vector2"], None).await;
        seal.release();
        let manifest = expect_replacement(cluster, &build_id).await;
        let names = manifest.indexes.iter().map(|it| it.spec.name.as_str());
        assert!(names.eq(["vector", "vector2"]));
    });
}

#[test]
fn build_of_the_replaced_rows_is_refused() {
    run_scenario(SMALL, async |cluster| {
        let (replacement_id, seal) = hold_replacement(cluster).await;
        cluster
            .script
            .add_callback(|_, behavior| behavior.compute_time = PAUSE);
        let build_id = cluster.submit_default_build().await;
        seal.release();
        expect_replacement(cluster, &replacement_id).await;
        let status = cluster.expect_state(&build_id, BuildState::Conflict).await;
        assert!(status.error.unwrap().contains("replaced"));
    });
}

#[test]
fn later_since_version_than_the_latest_is_refused() {
    run_scenario(SMALL, async |cluster| {
        let mut request = create_request();
        request.since_version = Some(3);
        let error = cluster.submit_import(TABLE, &request).await.unwrap_err();
        assert_eq!(error.kind, ErrorKind::InvalidInput, "{error}");
        assert_eq!(read_latest_rows(cluster).await.len(), 800);
    });
}

#[test]
fn staged_replacement_is_published_unless_rows_are_written() {
    for has_write in [false, true] {
        run_scenario(AUTO_INDEXED, async |cluster| {
            cluster.time_build().await;
            let mut request = create_request();
            request.publish = PublishMode::Manual;
            let build_id = submit_replacement(cluster, &request).await;
            cluster.expect_state(&build_id, BuildState::Staged).await;
            cluster.build_shards(&["vector2"], None).await;
            let (_, rows) = read_staged_build(cluster, &build_id).await.unwrap();
            assert_eq!(
                (rows.len(), read_latest_rows(cluster).await.len()),
                (300, 800)
            );
            if has_write {
                cluster.append_fragment(10).await;
                let error = read_staged_build(cluster, &build_id).await.unwrap_err();
                assert_eq!(error.kind, ErrorKind::Conflict, "{error}");
                cluster.sleep(LEASE_TIMEOUT).await;
                cluster.expect_state(&build_id, BuildState::Conflict).await;
                return;
            }
            cluster.publish_build(TABLE, &build_id).await.unwrap();
            let manifest = expect_replacement(cluster, &build_id).await;
            assert_eq!(
                read_rows(&cluster.simulation.store(), &manifest)
                    .await
                    .unwrap(),
                rows
            );
        });
    }
}

/// Returns the id of an aborted replacement without `since_version`, as release 0.5.0 recorded it.
async fn abort_replacement_of_release_0_5(cluster: &Fixture) -> String {
    let description = (create_request(), Vec::<()>::new(), Duration::ZERO);
    let request = OpenRequest {
        description: codec::encode_stored(&description),
        ..OpenRequest::new(Operation::Import, None)
    };
    let client = cluster.create_client(&cluster.simulation.test_node());
    let state = TransactionState::from(client.open(TABLE, request).await.unwrap());
    let build_id = state.transaction().id.to_string();
    cluster.abort_build(TABLE, &build_id).await.unwrap();
    build_id
}

#[test]
fn retry_of_a_replacement_of_release_0_5_without_since_version_undoes_no_write() {
    run_scenario(SMALL, async |cluster| {
        let retry = async |build_id: &String| {
            let retry = cluster.call_leader(|leader| {
                let build_id = build_id.clone();
                async move { leader.retry_build(TABLE, &build_id, None).await }
            });
            retry.await.map(|status| status.build_id)
        };
        let after_write = abort_replacement_of_release_0_5(cluster).await;
        let error = retry(&after_write).await.unwrap_err();
        assert!(
            error.message.contains("since_version is required"),
            "{error}"
        );

        // A later replacement is a write too, although a new submission may follow it.
        expect_replacement(
            cluster,
            &submit_replacement(cluster, &create_request()).await,
        )
        .await;
        let outdated = retry(&after_write).await.unwrap();
        cluster.expect_state(&outdated, BuildState::Conflict).await;

        let after_replacement = abort_replacement_of_release_0_5(cluster).await;
        expect_replacement(cluster, &retry(&after_replacement).await.unwrap()).await;
    });
}
