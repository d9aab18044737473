//! Changes of a table that race a build or each other.

use serde_json::json;
use stagedex::api::ErrorCode;
use stagedex::local_cluster::Role;
use stagedex_check::history::{BuildState, Reply, Request, Write};
use stagedex_check::rows::Filter;

use crate::common::wait::wait_until;
use crate::faults::cluster::{
    FaultCluster, SHORT_RETENTION, TABLE, add_flags, create_build_request, decode_ids, encode_rows,
};
use crate::faults::expiry::{start_with_short_retention, wait_for_expiry_delay};
use crate::faults::holds::{PARTITION_FILE, SHUFFLE_FILE, parse_attempt};
use crate::faults::scenario::Scenario;

async fn list_unindexed_row_counts(scenario: &Scenario) -> Vec<u64> {
    scenario
        .map_indexes(|index| index.unindexed_row_count)
        .await
}

#[tokio::test]
async fn one_of_two_builds_commits_with_the_rows_appended_after_training() {
    let scenario = Scenario::start(|_| ()).await;
    let script = async {
        for winner_index in [0, 1] {
            // A partition task runs only after training and the shuffle have been accepted.
            let (first_id, outputs) = scenario.start_held_build(PARTITION_FILE).await;
            scenario.append_rows(200).await;
            let build_ids = [first_id, scenario.start_build().await];
            let (winner_id, loser_id) = (&build_ids[winner_index], &build_ids[1 - winner_index]);
            let loser_log = format!("/logs/{loser_id}/");
            let loser_hold = scenario.hold_requests(move |request| request.is_put(&loser_log));
            scenario.append_rows(200).await;
            drop(outputs);

            scenario
                .expect_outcome(winner_id, BuildState::Committed)
                .await;
            assert_eq!(list_unindexed_row_counts(&scenario).await, [0; 3]);
            drop(loser_hold);
            let error = scenario
                .expect_outcome(loser_id, BuildState::Conflict)
                .await
                .error;
            assert!(error.unwrap().to_string().contains(winner_id));
            scenario.commit_retry(loser_id).await;
        }
    };
    scenario.run_script(script).await;
}

#[tokio::test]
async fn row_changes_survive_at_each_step_of_a_build() {
    let scenario = Scenario::start(|_| ()).await;
    let script = async {
        let reads = scenario.hold_requests(|r| r.role == Role::Worker && r.is_get("/files/"));
        let (outputs, seal) = (scenario.hold_outputs(PARTITION_FILE), scenario.hold_seal());
        let build_id = scenario.start_build().await;
        for (first_key, hold) in [(0, reads), (10, outputs), (5, seal)] {
            hold.wait_for_request().await;
            scenario.change_rows(first_key).await;
        }
        scenario
            .expect_outcome(&build_id, BuildState::Committed)
            .await;
        // Only the last change missed the catch-up round: 20 upserted and 100 appended rows.
        assert_eq!(list_unindexed_row_counts(&scenario).await, [120; 3]);
        scenario.change_rows(0).await;
    };
    scenario.run_script(script).await;
}

#[tokio::test]
async fn abort_or_restore_ends_a_build_and_its_retry_commits() {
    let scenario = Scenario::start(|_| ()).await;
    let script = async {
        for expected in [BuildState::Aborted, BuildState::Conflict] {
            for is_complete in [false, true] {
                let old_version = scenario.append_rows(10).await;
                scenario.change_rows(old_version * 100).await;
                let hold = if is_complete {
                    scenario.hold_seal()
                } else {
                    scenario.hold_outputs(SHUFFLE_FILE)
                };
                let build_id = scenario.start_build().await;
                hold.wait_for_request().await;
                let request = match expected {
                    BuildState::Aborted => Request::AbortBuild(build_id.clone()),
                    _ => Request::Write(Write::Restore(old_version)),
                };
                scenario.send_request(request).await;
                scenario.expect_outcome(&build_id, expected).await;
                wait_until("idle workers", async || {
                    let workers = scenario.client.get_cluster().await.unwrap().workers;
                    workers.iter().all(|worker| worker.tasks.is_empty())
                })
                .await;
                assert_eq!(scenario.release_hold(hold).await, 200);
                scenario.commit_retry(&build_id).await;
                scenario.expect_outcome(&build_id, expected).await;
            }
        }
    };
    scenario.run_script(script).await;
}

/// Each write is held at its first file while each other write of the same keys commits.
#[tokio::test]
async fn overlapping_writes_equal_a_serial_order() {
    const OPERATIONS: [&str; 4] = ["append", "upsert", "delete", "restore"];
    let scenario = Scenario::start(|_| ()).await;
    let coordinator_url = scenario.get_process(Role::Coordinator, 0).url.unwrap();
    let script = async {
        let mut first_key = 0;
        // A restore writes no file.
        for held_operation in &OPERATIONS[..3] {
            for other_operation in OPERATIONS {
                first_key += 100;
                let old_version = scenario.append_rows(1).await;
                // A restore of `old_version` revives the rows that this upsert replaces.
                let rows = scenario.allocate_rows_at(first_key, 10);
                scenario.commit_write(Write::Upsert(rows)).await;
                let create_write = |operation: &str, key: u64| match operation {
                    "append" => Write::Append(scenario.allocate_rows_at(key, 20)),
                    "upsert" => Write::Upsert(scenario.allocate_rows_at(key, 20)),
                    "delete" => Write::Delete(Filter::KeyRange(key, key + 19)),
                    _ => Write::Restore(old_version),
                };
                let hold = scenario.hold_requests(|request| {
                    request.role == Role::Coordinator && request.is_put("/files/")
                });
                let held_write = Request::Write(create_write(held_operation, first_key));
                let commit_other = async {
                    hold.wait_for_request().await;
                    let write = create_write(other_operation, first_key + 5);
                    let version = scenario.commit_write(write).await;
                    drop(hold);
                    version
                };
                let held = scenario.send_request_to(&coordinator_url, held_write);
                let (reply, other_version) = tokio::join!(held, commit_other);
                assert!(
                    matches!(reply, Reply::Written(w) if w.version == other_version + 1),
                    "{held_operation} after {other_operation}: {reply:?}"
                );
                scenario.read_all_rows().await;
            }
        }
    };
    scenario.run_script(script).await;
}

#[tokio::test]
async fn catch_up_survives_row_changes_and_a_crash_of_the_leader() {
    let scenario = Scenario::start(|_| ()).await;
    let script = async {
        let (build_id, outputs) = scenario.start_held_build(PARTITION_FILE).await;
        let appended_rows = scenario.allocate_rows(1500);
        let first_key = appended_rows[0].id;
        scenario.commit_write(Write::Append(appended_rows)).await;
        // The first round has one job for each of the three indexes.
        let catch_up = scenario.hold_requests(|request| {
            let attempt = parse_attempt(request.get_key());
            request.is_put("") && attempt.is_some_and(|attempt| attempt.task.job >= 3)
        });
        drop(outputs);
        catch_up.wait_for_request().await;
        scenario.change_rows(first_key).await;
        let leader = scenario.get_process(Role::Coordinator, 0);
        scenario
            .restart_around(&leader, async { drop(catch_up) })
            .await;
        scenario
            .expect_outcome(&build_id, BuildState::Committed)
            .await;
        assert_eq!(list_unindexed_row_counts(&scenario).await, [0; 3]);
    };
    scenario.run_script(script).await;
}

/// A fragment leaves the table with its last row, so only the build keeps its file from cleanup.
#[tokio::test]
async fn build_commits_after_all_of_its_rows_are_deleted() {
    let scenario = start_with_short_retention().await;
    let script = async {
        let reads = scenario.hold_requests(|r| r.role == Role::Worker && r.is_get("/files/"));
        let build_id = scenario.start_build().await;
        reads.wait_for_request().await;
        scenario.commit_write(Write::Delete(Filter::All)).await;
        scenario.append_rows(100).await;
        wait_for_expiry_delay(&scenario).await;
        drop(reads);
        scenario
            .expect_outcome(&build_id, BuildState::Committed)
            .await;
        assert_eq!(list_unindexed_row_counts(&scenario).await, [0; 3]);
    };
    scenario.run_script(script).await;
}

#[tokio::test]
async fn writers_of_a_dropped_table_do_not_reach_its_successor() {
    let cluster = FaultCluster::start(|o| add_flags(o, Role::Coordinator, &SHORT_RETENTION)).await;
    cluster.create_table(TABLE).await;
    cluster.append_ids(TABLE, 0..3000).await;
    let seal = cluster.hold_seal();
    let build_id = cluster
        .submit_build(TABLE, create_build_request(1000))
        .await;
    seal.wait_for_request().await;

    let writes = cluster.hold_requests(|r| r.role == Role::QueryNode && r.is_put("/files/"));
    let client = &cluster.client;
    let replace_table = async {
        wait_until("a held file of each writer", async || {
            let requests = writes.list_requests();
            let ids = requests
                .iter()
                .map(|request| request.get_key().split('/').nth(5));
            ids.collect::<std::collections::BTreeSet<_>>().len() >= 3
        })
        .await;
        client.drop_table(TABLE).await.unwrap();
        cluster.create_table(TABLE).await;
        drop((writes, seal));
    };
    let (append, upsert, delete, ()) = tokio::join!(
        client.append(TABLE, encode_rows(5000..5010)),
        client.upsert(TABLE, encode_rows(0..10)),
        client.delete_rows(TABLE, "id < 100"),
        replace_table,
    );
    for result in [append, upsert, delete] {
        assert_eq!(result.unwrap_err().get_code(), Some(ErrorCode::Conflict));
    }
    assert_eq!(cluster.append_ids(TABLE, 0..20).await, 2);
    assert_eq!(cluster.list_ids(TABLE).await, Vec::from_iter(0..20));
    let response = cluster
        .query(TABLE, json!({"text": "common"}))
        .await
        .unwrap();
    assert!(response.indexes.is_empty(), "{response:?}");
    cluster.assert_exact_files(TABLE).await;
    assert!(cluster.bucket.list_keys(&build_id).await.is_empty());
}

#[tokio::test]
async fn no_node_answers_from_a_dropped_table_after_its_name_is_reused() {
    let cluster = FaultCluster::start(|options| options.query_node_count = 2).await;
    for id in 0..3 {
        cluster.create_table(TABLE).await;
        let version = cluster.append_ids(TABLE, id..id + 1).await;
        for node in cluster.processes.list_role(Role::QueryNode) {
            let client = cluster.processes.create_client_for(node.url);
            for request in [json!({"min_version": version}), json!({"version": version})] {
                let request = serde_json::from_value(request).unwrap();
                let response = client.query(TABLE, &request).await.unwrap();
                assert_eq!(decode_ids(&response), [id], "{request:?}");
            }
        }
        cluster.client.drop_table(TABLE).await.unwrap();
    }
}
