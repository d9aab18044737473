//! What a leader waits for, or refuses, before it plans a build.

use stagedex_build::{BuildRequest, BuildState, LogEntry};
use stagedex_core::ErrorKind;
use stagedex_simulated_cluster::create_build_request;

use crate::builds::fixture::*;

/// Replaces the coordinators with one that holds at most `max_row_range_count` row ranges.
fn restart_with_limit(cluster: &Fixture, max_row_range_count: u32) -> Fixture {
    let mut cluster = Fixture(cluster.0.clone());
    cluster.0.options.max_row_range_count = max_row_range_count;
    for entry in cluster.list_coordinators() {
        entry.node.kill();
    }
    cluster.add_coordinator();
    cluster
}

/// Returns a request with 8 row ranges for each index.
fn create_request(index_names: &[&str]) -> BuildRequest {
    BuildRequest {
        task_row_count: Some(100),
        ..create_build_request(index_names)
    }
}

#[test]
fn limit_on_tasks_applies_to_the_whole_build() {
    run_scenario(SMALL, async |cluster| {
        let cluster = restart_with_limit(cluster, 10);
        let request = create_request(&INDEXES);
        let error = cluster.submit_request(TABLE, &request).await.unwrap_err();
        assert_eq!(error.kind, ErrorKind::InvalidInput, "{error}");
        assert!(error.message.contains("at least 160"), "{error}");
    });
}

#[test]
fn stored_build_of_too_many_tasks_fails_before_its_log_is_read() {
    run_scenario(SMALL, async |cluster| {
        let request = create_request(&INDEXES);
        let build = cluster.submit_request(TABLE, &request).await.unwrap();
        cluster.wait_for_stage("scan").await;
        let cluster = restart_with_limit(cluster, 10);
        for path in cluster.find_files("/logs/") {
            cluster.simulation.object_store().corrupt_object(&path);
        }
        let status = cluster.expect_state(&build.build_id, BuildState::Failed);
        let error = status.await.error.unwrap();
        assert!(error.contains("task_row_count"), "{error}");
    });
}

#[test]
fn builds_whose_tasks_exceed_the_limit_together_run_in_turn() {
    run_scenario(SMALL, async |cluster| {
        let (cluster, mut build_ids) = (restart_with_limit(cluster, 10), Vec::new());
        for name in INDEXES {
            let build = cluster
                .submit_request(TABLE, &create_request(&[name]))
                .await;
            build_ids.push(build.unwrap().build_id);
        }
        for build_id in &build_ids {
            cluster.expect_commit(build_id).await;
        }
        let attempts = cluster.script.list_attempts();
        let turns = attempts.chunk_by(|a, b| a.build_id == b.build_id);
        assert_eq!(turns.count(), 2);
    });
}

#[test]
fn rows_that_are_appended_during_a_build_do_not_multiply_its_tasks() {
    run_scenario(SMALL, async |cluster| {
        let (cluster, request) = (restart_with_limit(cluster, 16), create_request(&INDEXES));
        let build = cluster.submit_request(TABLE, &request).await.unwrap();
        cluster.wait_for_stage("train").await;
        cluster.append_fragment(1600).await;
        let stages = cluster.expect_commit(&build.build_id).await.stages;
        let scan = stages.iter().find(|stage| stage.name == "scan").unwrap();
        assert_eq!(scan.task_count, 8 + 1);
    });
}

#[test]
fn rows_that_are_appended_before_the_plan_neither_fail_a_build_nor_multiply_its_tasks() {
    run_scenario(SMALL, async |cluster| {
        let (cluster, request) = (restart_with_limit(cluster, 16), create_request(&INDEXES));
        // The new leader still waits for its workers.
        let build = cluster.submit_request(TABLE, &request).await.unwrap();
        cluster.append_fragment(7200).await;
        let stages = cluster.expect_commit(&build.build_id).await.stages;
        let scan = stages.iter().find(|stage| stage.name == "scan").unwrap();
        assert_eq!(scan.task_count, 2 * 8);
    });
}

#[test]
fn new_leader_plans_only_after_the_workers_have_connected() {
    run_scenario(SMALL, async |cluster| {
        let cluster = restart_with_limit(cluster, 1000);
        let store = cluster.simulation.object_store();
        let plan = store.add_rule(stagedex_simulation::Fault::HoldRequest, |request| {
            let entries = decode_entries(request);
            entries.iter().any(|it| matches!(it, LogEntry::Plan(_)))
        });
        cluster.submit_default_build().await;
        plan.wait_until_matched().await;
        let workers = cluster.call_leader(|leader| async move { leader.list_workers() });
        assert_eq!(workers.await.unwrap().len(), SMALL.worker_count);
    });
}
