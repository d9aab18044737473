//! The sweep of each kind of orphan, and its races with commits.

use std::collections::BTreeSet;

use stagedex::api::CleanupResponse;
use stagedex::local_cluster::Role;
use stagedex_check::history::{BuildState, Request};
use tokio::process::Command;

use crate::common::fault_rules::{Fault, ProxiedRequest};
use crate::common::wait::wait_until;
use crate::faults::cluster::{EXECUTABLE, FaultCluster, TABLE, add_flags, encode_rows};
use crate::faults::expiry::start_with_short_retention;
use crate::faults::holds::{PARTITION_FILE, SHUFFLE_FILE};
use crate::faults::scenario::Scenario;

fn is_table_listing(request: &ProxiedRequest) -> bool {
    request.is_get("list-type") && request.target.contains(TABLE)
}

async fn run_cleanup_command(cluster: &FaultCluster, flags: &[&str]) -> String {
    let mut command = Command::new(EXECUTABLE);
    command.args(["cleanup", "--url", &cluster.processes.get_url()]);
    let output = command.args(flags).output().await.unwrap();
    assert!(output.status.success(), "{output:?}");
    String::from_utf8(output.stdout).unwrap()
}

#[tokio::test]
async fn dry_run_names_each_kind_of_orphan_and_the_next_pass_removes_them() {
    let scenario = Scenario::start(|_| ()).await;
    let (bucket, client) = (&scenario.bucket, &scenario.client);
    let script = async {
        let seal = scenario.hold_seal();
        let refused_id = scenario.start_build().await;
        seal.wait_for_request().await;
        let (aborted_id, outputs) = scenario.start_held_build(PARTITION_FILE).await;
        scenario
            .send_request(Request::AbortBuild(aborted_id.clone()))
            .await;
        let late_key = outputs.wait_for_request().await.get_key().to_owned();
        assert_eq!(scenario.release_hold(outputs).await, 200);
        let committed_id = scenario.start_build().await;
        scenario
            .expect_outcome(&committed_id, BuildState::Committed)
            .await;
        scenario
            .expect_outcome(&refused_id, BuildState::Conflict)
            .await;
        assert_eq!(scenario.release_hold(seal).await, 200);
        // A running build has files that no version refers to, and that must stay.
        let seal = scenario.hold_seal();
        let running_id = scenario.start_build().await;
        seal.wait_for_request().await;

        let mut orphans = bucket.list_keys(&refused_id).await;
        orphans.extend(bucket.list_keys(&aborted_id).await);
        let committed_files = scenario.list_files(TABLE, None).await;
        let intermediates = &bucket.list_keys(&committed_id).await - &committed_files;
        assert!(intermediates.iter().any(|key| key.contains(SHUFFLE_FILE)));
        assert!(intermediates.iter().any(|key| key.contains("/logs/")));
        assert!(orphans.contains(&late_key));
        orphans.extend(intermediates);

        let keys_before = bucket.list_keys("").await;
        let text = run_cleanup_command(&scenario, &["--dry-run"]).await;
        let json = run_cleanup_command(&scenario, &["--dry-run", "--json"]).await;
        assert!(keys_before.is_subset(&bucket.list_keys("").await));
        let mut plan: CleanupResponse = serde_json::from_str(&json).unwrap();
        let objects = plan.tables.remove(0).objects;
        for object in objects
            .iter()
            .filter(|object| orphans.contains(&object.path))
        {
            let line = text.lines().find(|line| line.contains(&object.path));
            assert!(line.unwrap().contains(&object.reason), "{text}");
        }
        let planned: BTreeSet<_> = objects.into_iter().map(|object| object.path).collect();
        assert_eq!(&orphans - &planned, BTreeSet::new());

        run_cleanup_command(&scenario, &[]).await;
        assert_eq!(
            &keys_before - &bucket.list_keys("").await,
            &planned & &keys_before
        );
        drop(seal);
        scenario
            .expect_outcome(&running_id, BuildState::Committed)
            .await;
        assert!(client.verify(TABLE, None).await.unwrap().ok);
    };
    scenario.run_script(script).await;
}

#[tokio::test]
async fn periodic_passes_remove_an_abandoned_append_and_its_late_write() {
    let timers = ["--cleanup-interval=100ms", "--orphan-timeout=2s"];
    let cluster = FaultCluster::start(|o| add_flags(o, Role::Coordinator, &timers)).await;
    let (bucket, client) = (&cluster.bucket, &cluster.client);
    cluster.create_table(TABLE).await;
    cluster.append_ids(TABLE, 0..100).await;
    let id = client.open_transaction(TABLE).await.unwrap().transaction_id;
    client
        .upload_part(TABLE, &id, 0, encode_rows(100..200))
        .await
        .unwrap();
    assert!(!bucket.list_keys(&id).await.is_empty());

    // The node dies with the file of a second part in flight.
    let hold = cluster.hold_requests(|r| r.role == Role::QueryNode && r.is_put(".parquet"));
    tokio::select! {
        result = client.upload_part(TABLE, &id, 1, encode_rows(200..300)) => panic!("{result:?}"),
        _ = hold.wait_for_request() => {}
    }
    cluster
        .restart_around(&cluster.get_process(Role::QueryNode, 0), async {})
        .await;
    let is_swept = async || bucket.list_keys(&id).await.is_empty();
    wait_until("the sweep of the abandoned append", is_swept).await;
    assert_eq!(cluster.release_hold(hold).await, 200);
    wait_until("the sweep of the late write", is_swept).await;

    let error = client.commit_transaction(TABLE, &id, 1).await.unwrap_err();
    assert_eq!(error.get_status(), Some(409), "{error}");
    assert_eq!(cluster.list_ids(TABLE).await, Vec::from_iter(0..100));
    cluster.assert_exact_files(TABLE).await;
}

#[tokio::test]
async fn cleanup_that_lists_a_commit_in_flight_keeps_its_files() {
    let scenario = start_with_short_retention().await;
    let rules = scenario.get_store_rules();
    let script = async {
        let old_files = scenario.list_files(TABLE, None).await;
        let (build_id, outputs) = scenario.start_held_build(PARTITION_FILE).await;
        let commit = scenario.hold_commit(&scenario.wait_for_leader().await, &build_id);
        drop(outputs);
        // The manifest is written now, and no head refers to it or to the index files.
        let swap = commit.wait_for_request().await;
        let finish_commit = async {
            wait_until("the listing of the cleanup pass", async || {
                let listings = rules.list_requests(|r| r.id > swap.id && is_table_listing(r));
                listings.iter().any(|listing| listing.status.is_some())
            })
            .await;
            scenario.release_hold(commit).await;
        };
        tokio::join!(scenario.run_cleanup(TABLE), finish_commit);
        scenario
            .expect_outcome(&build_id, BuildState::Committed)
            .await;

        // Queries continue, some on the old version, until the replaced index is swept.
        let replaced_files = &old_files - &scenario.list_files(TABLE, None).await;
        assert!(
            replaced_files
                .iter()
                .any(|key| key.contains(PARTITION_FILE))
        );
        let is_swept = async || {
            scenario.run_cleanup(TABLE).await;
            replaced_files.is_disjoint(&scenario.bucket.list_keys("").await)
        };
        wait_until("the sweep of the replaced index", is_swept).await;
    };
    scenario.run_script(script).await;
}

#[tokio::test]
async fn commit_between_the_steps_of_a_sweep_keeps_its_files() {
    let scenario = start_with_short_retention().await;
    let rules = scenario.get_store_rules();
    let script = async {
        for is_listing_held in [true, false] {
            let seal = scenario.hold_seal();
            let build_id = scenario.start_build().await;
            seal.wait_for_request().await;
            let step = if is_listing_held {
                rules.inject_fault(Fault::HoldResponse, is_table_listing)
            } else {
                // The intermediate files of the previous build are garbage.
                scenario.hold_requests(|request| request.target.contains("?delete"))
            };
            let commit_meanwhile = async {
                let request = step.wait_for_request().await;
                if is_listing_held {
                    rules.wait_for_status(&request).await;
                }
                drop(seal);
                scenario
                    .expect_outcome(&build_id, BuildState::Committed)
                    .await;
                scenario.change_rows(u64::from(is_listing_held) * 100).await;
                drop(step);
            };
            let (report, ()) = tokio::join!(scenario.run_cleanup(TABLE), commit_meanwhile);
            assert!(!report.objects.is_empty());
            // The next round needs garbage of its own.
            let build_id = scenario.start_build().await;
            scenario.send_request(Request::Verify).await;
            scenario
                .expect_outcome(&build_id, BuildState::Committed)
                .await;
        }
    };
    scenario.run_script(script).await;
}
