//! Lost and corrupt files, generations, the seal and the row checksum.

use std::time::Duration;

use stagedex_build::{BuildState, LogEntry};
use stagedex_simulation::{Fault, Operation};

use crate::builds::fixture::*;

const SECOND: Duration = Duration::from_secs(1);

#[test]
fn damaged_intermediate_file_is_recomputed_with_its_dependents() {
    for is_corrupt in [true, false] {
        run_scenario(SMALL, async |cluster| {
            let build_id = cluster.submit_default_build().await;
            // Some partition tasks have then already read the file.
            cluster
                .wait_until(|| cluster.find_files("j0-t9-g0").pop())
                .await;
            let store = cluster.simulation.object_store();
            for path in cluster.find_files("j0-t1-g0") {
                assert!(if is_corrupt {
                    store.corrupt_object(&path)
                } else {
                    store.remove_object(&path)
                });
            }
            cluster.expect_commit(&build_id).await;
            let mut repeated = cluster.script.list_attempts();
            repeated.retain(|attempt| attempt.id.generation > 0);
            assert!(repeated.iter().any(|attempt| attempt.id.task.task == 9));
            repeated.retain(|attempt| attempt.stage != "partition" && attempt.stage != "collect");
            assert!(repeated.iter().all(|attempt| attempt.id.task.task == 1));
            cluster.expect_no_orphans().await;
        });
    }
}

#[test]
fn final_file_that_is_lost_before_the_seal_is_recomputed() {
    run_scenario(SMALL, async |cluster| {
        let build_id = cluster.submit_default_build().await;
        cluster.wait_for_stage("partition").await;
        // The catch-up round reuses the model, so it must be planned again.
        cluster.append_fragment(150).await;
        cluster
            .wait_until(|| cluster.find_files("j2-t2-").pop())
            .await;
        for path in cluster.find_files("-model") {
            cluster.simulation.object_store().remove_object(&path);
        }
        cluster.expect_commit(&build_id).await;
        let manifest = cluster.verify_latest().await;
        assert!(
            manifest
                .indexes
                .iter()
                .all(|index| index.compute_coverage().len() == 2)
        );
        cluster.expect_no_orphans().await;
    });
}

/// No task reads the file, and its size is correct. The leader reads a small index itself. The
/// workers read a large one, whether or not the query tier does.
#[test]
fn final_file_that_is_corrupted_before_the_seal_is_recomputed() {
    for (is_large, is_loaded) in [(false, false), (true, true), (true, false)] {
        run_scenario(SMALL, async |cluster| {
            let mut cluster = Fixture(cluster.0.clone());
            if is_large {
                cluster.tier.lock().verifies_files = is_loaded;
                cluster.0.options.max_verified_bytes = 0;
                for entry in cluster.list_coordinators() {
                    entry.node.kill();
                }
                cluster.add_coordinator();
            }
            let build = cluster.submit_build(TABLE, &["scalar"]).await.unwrap();
            cluster.wait_for_stage("collect").await;
            for path in cluster.find_files("j0-t3-g0-") {
                assert!(cluster.simulation.object_store().corrupt_object(&path));
            }
            cluster.expect_commit(&build.build_id).await;
        });
    }
}

/// In the second build, the store damages a file between its upload and its check.
#[test]
fn index_files_are_verified_before_the_last_task_ends() {
    run_scenario(SMALL, async |cluster| {
        let mut cluster = Fixture(cluster.0.clone());
        cluster.tier.lock().verifies_files = false;
        cluster.0.options.max_verified_bytes = 0;
        cluster.0.options.min_early_check_bytes = 1;
        for entry in cluster.list_coordinators() {
            entry.node.kill();
        }
        cluster.add_coordinator();
        cluster.script.add_callback(|attempt, behavior| {
            if attempt.stage == "collect" {
                behavior.compute_time = SECOND * 10;
            }
        });
        let count_checks = || {
            let attempts = cluster.script.list_attempts();
            attempts
                .iter()
                .filter(|it| it.stage == "file_check")
                .count()
        };
        let build = cluster.submit_build(TABLE, &["scalar"]).await.unwrap();
        cluster.wait_for_stage("collect").await;
        cluster.sleep(SECOND * 5).await;
        let early_count = count_checks();
        cluster.expect_commit(&build.build_id).await;
        assert!(early_count > 0);
        assert_eq!(count_checks(), early_count);

        let store = cluster.simulation.object_store();
        let read = store.add_rule(Fault::HoldRequest, |request| {
            request.operation == Operation::Get && request.path().contains("/j0-t3-g0-")
        });
        let build = cluster.submit_build(TABLE, &["scalar"]).await.unwrap();
        assert!(store.corrupt_object(read.wait_until_matched().await.path()));
        read.release();
        cluster.expect_commit(&build.build_id).await;
        let attempts = cluster.script.list_attempts();
        assert!(attempts.iter().any(|it| it.id.generation > 0));
    });
}

#[test]
fn file_that_is_always_lost_fails_the_build() {
    run_scenario(SMALL, async |cluster| {
        let fixture = Fixture(cluster.0.clone());
        cluster.script.add_callback(move |_, _| {
            for path in fixture.find_files("-model") {
                fixture.simulation.object_store().remove_object(&path);
            }
        });
        let status = cluster
            .expect_state(&cluster.submit_default_build().await, BuildState::Failed)
            .await;
        assert!(status.error.unwrap().contains("-model"));
    });
}

#[test]
fn damaged_table_data_fails_the_build_and_names_the_file() {
    run_scenario(SMALL, async |cluster| {
        let path = cluster.find_files("rows").remove(0);
        cluster.simulation.object_store().corrupt_object(&path);
        let status = cluster
            .expect_state(&cluster.submit_default_build().await, BuildState::Failed)
            .await;
        assert!(status.error.unwrap().contains(&path));
    });
}

#[test]
fn row_checksum_refuses_one_lost_and_one_duplicated_row() {
    run_scenario(SMALL, async |cluster| {
        cluster
            .script
            .add_callback(|attempt, behavior| behavior.duplicates_row = attempt.stage == "scan");
        let status = cluster
            .expect_state(&cluster.submit_default_build().await, BuildState::Failed)
            .await;
        assert!(
            status
                .error
                .unwrap()
                .contains("row checksum of index \"scalar\"")
        );
        assert!(cluster.verify_latest().await.indexes.is_empty());
    });
}

/// Race 1 of the design: the sweeper marks a losing attempt and pauses, the winner is invalidated,
/// and the loser completes. It must not be accepted, because the sweeper then deletes its file.
#[test]
fn loser_is_not_accepted_after_the_winner_is_invalidated() {
    run_scenario(SMALL, async |cluster| {
        let store = cluster.simulation.object_store();
        cluster.script.add_callback(|attempt, behavior| {
            behavior.ignores_cancellation = true;
            // The build waits for the sweeper, and the invalidated task for the loser.
            if attempt.stage == "collect" || attempt.id.generation > 0 {
                behavior.compute_time = SECOND * 3;
            }
        });
        let loser_write = store.add_rule(Fault::HoldResponse, |request| {
            request.operation == Operation::Put && request.path().contains("/j0-t0-g0-")
        });
        let build_id = cluster
            .submit_build(TABLE, &["scalar"])
            .await
            .unwrap()
            .build_id;
        let loser_file = loser_write.wait_until_matched().await.path().to_owned();
        cluster.wait_for_stage("collect").await;

        let delete = store.add_persistent_rule(Fault::HoldRequest, |request| {
            request.operation == Operation::Delete
        });
        let leader = cluster.wait_for_leader().await;
        leader
            .node
            .spawn(async move { leader.coordinator.run_cleanup(false).await });
        assert!(
            delete
                .wait_until_matched()
                .await
                .paths
                .contains(&loser_file)
        );

        for path in cluster
            .find_files("j0-t0-g0-")
            .iter()
            .filter(|path| **path != loser_file)
        {
            store.remove_object(path);
        }
        let is_invalidated = || {
            cluster
                .script
                .list_attempts()
                .iter()
                .any(|a| a.id.generation > 0)
        };
        cluster.wait_until(|| is_invalidated().then_some(())).await;
        loser_write.release();
        let status = cluster.expect_commit(&build_id).await;
        assert!(status.rejected_attempt_count >= 1);
        delete.release();
        cluster.sleep(SECOND).await;
        assert_eq!(store.get_object(&loser_file), None);
        cluster.verify_latest().await;
    });
}

/// Race 2 of the design: a commit is delayed, one of its outputs is invalidated and swept, and the
/// commit lands. After the seal no leader may invalidate, so a successor fails the build.
#[test]
fn sealed_build_is_never_invalidated() {
    run_scenario(SMALL, async |cluster| {
        let store = cluster.simulation.object_store();
        let commit = store.add_persistent_rule(Fault::HoldRequest, is_commit_swap);
        let invalidation = store.add_rule(Fault::Delay(Duration::ZERO), |request| {
            decode_entries(request)
                .iter()
                .any(|entry| matches!(entry, LogEntry::Invalidate(_)))
        });
        let build_id = cluster.submit_default_build().await;
        commit.wait_until_matched().await;
        let model = cluster.find_files("-model").remove(0);
        store.remove_object(&model);
        cluster.wait_for_leader().await.node.kill();
        commit.disable();
        let status = cluster.expect_state(&build_id, BuildState::Failed).await;
        assert!(status.error.unwrap().contains(&model));
        assert_eq!(invalidation.match_count(), 0);
        cluster.expect_no_orphans().await;
        commit.release();
        cluster.sleep(PAUSE).await;
        assert!(cluster.verify_latest().await.indexes.is_empty());
    });
}

#[test]
fn repair_of_a_lost_head_aborts_the_running_build_and_admits_the_next() {
    run_scenario(SMALL, async |cluster| {
        let build_id = cluster.submit_default_build().await;
        let head_path = stagedex_table::TableLayout::new(TABLE).get_head_path();
        assert!(cluster.simulation.object_store().remove_object(&head_path));
        let repair = cluster.call_leader(|leader| async move {
            leader.repair_table(TABLE, &Default::default()).await
        });
        assert_eq!(
            repair.await.unwrap().state,
            stagedex_table::RepairState::Repaired
        );
        cluster.expect_state(&build_id, BuildState::Aborted).await;
        cluster
            .expect_commit(&cluster.submit_default_build().await)
            .await;
    });
}
