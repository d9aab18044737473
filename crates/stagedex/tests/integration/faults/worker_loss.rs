//! Workers that are paused, terminated, killed or cut off while they hold a task.

use std::collections::BTreeSet;
use std::sync::Arc;

use parking_lot::Mutex;
use stagedex::local_cluster::Role;
use stagedex_check::history::BuildState;

use crate::common::fault_proxy::LinkState;
use crate::common::fault_rules::Fault;
use crate::common::wait::wait_until;
use crate::faults::cluster::{SHORT_LEASE, TABLE, add_flags};
use crate::faults::holds::{PARTITION_FILE, SHUFFLE_FILE};
use crate::faults::scenario::Scenario;

/// Two workers pause past their leases, each with a write in flight. One write lands after the
/// replacement was accepted and before the commit, and the other after the commit.
async fn check_late_outputs(stage: &str, pattern: &'static str) {
    let scenario = Scenario::start(|options| {
        options.worker_count = 3;
        add_flags(options, Role::Coordinator, &[SHORT_LEASE]);
    });
    let scenario = scenario.await;
    let script = async {
        let senders = Arc::new(Mutex::new(BTreeSet::new()));
        let [early_write, late_write] = [senders.clone(), senders].map(|senders| {
            scenario
                .get_store_rules()
                .inject_fault_once(Fault::HoldRequest, move |request| {
                    request.is_put(pattern) && senders.lock().insert(request.process_index)
                })
        });
        // Without this, a backup attempt would win before the leases time out.
        let replacements = scenario.hold_outputs(pattern);
        let seal = scenario.hold_seal();
        let build_id = scenario.start_build().await;

        let mut paused = Vec::new();
        for hold in [&early_write, &late_write] {
            let request = hold.wait_for_request().await;
            let worker = scenario.get_sender(&request);
            let worker_id = scenario.get_worker_id(&worker).await;
            scenario.processes.pause_process(&worker).await.unwrap();
            paused.push((worker, worker_id, request.get_key().to_owned()));
        }
        for (_, worker_id, _) in &paused {
            scenario
                .wait_for_lost_lease(&build_id, worker_id, stage)
                .await;
        }
        drop(replacements);
        seal.wait_for_request().await;

        let resume_and_sweep = async |index: usize, hold, expected_reason: &str| {
            let (worker, _, key) = &paused[index];
            assert!(!scenario.bucket.has_key(key).await);
            scenario.processes.resume_process(worker).await.unwrap();
            assert_eq!(scenario.release_hold(hold).await, 200);
            assert!(!scenario.list_files(TABLE, None).await.contains(key));
            let swept = scenario.run_cleanup(TABLE).await.objects;
            let object = swept.iter().find(|object| object.path == *key).unwrap();
            assert!(object.reason.contains(expected_reason), "{object:?}");
            assert!(!scenario.bucket.has_key(key).await);
        };
        resume_and_sweep(0, early_write, "of running build").await;
        drop(seal);
        scenario
            .expect_outcome(&build_id, BuildState::Committed)
            .await;
        resume_and_sweep(1, late_write, "is closed").await;
    };
    scenario.run_script(script).await;
}

#[tokio::test]
async fn late_shuffle_outputs_of_paused_workers_are_orphans() {
    check_late_outputs("shuffle", SHUFFLE_FILE).await;
}

#[tokio::test]
async fn late_partition_outputs_of_paused_workers_are_orphans() {
    check_late_outputs("partition", PARTITION_FILE).await;
}

/// The lease timeout exceeds the test's own, so only the closed connection can end a lease.
#[tokio::test]
async fn terminated_or_killed_worker_returns_its_leases_at_once() {
    let scenario = Scenario::start(|options| {
        options.worker_count = 3;
        add_flags(options, Role::Coordinator, &["--lease-timeout=10m"]);
    });
    let scenario = scenario.await;
    let script = async {
        let partitions = scenario.hold_outputs(PARTITION_FILE);
        let (build_id, shuffles) = scenario.start_held_build(SHUFFLE_FILE).await;
        for (stage, hold) in [("shuffle", shuffles), ("partition", partitions)] {
            let worker = scenario.get_sender(&hold.wait_for_request().await);
            let worker_id = scenario.get_worker_id(&worker).await;
            match stage {
                "shuffle" => scenario.processes.terminate_process(&worker).await.unwrap(),
                _ => scenario.processes.kill_process(&worker).await.unwrap(),
            }
            scenario
                .wait_for_lost_lease(&build_id, &worker_id, stage)
                .await;
            let has_exited = async || {
                scenario
                    .get_process(Role::Worker, worker.index)
                    .pid
                    .is_none()
            };
            wait_until("the exit of the worker", has_exited).await;
        }
        scenario
            .expect_outcome(&build_id, BuildState::Committed)
            .await;
    };
    scenario.run_script(script).await;
}

#[tokio::test]
async fn build_resumes_after_a_partition_between_the_leader_and_all_other_nodes() {
    let scenario = Scenario::start(|options| add_flags(options, Role::Coordinator, &[SHORT_LEASE]));
    let scenario = scenario.await;
    let leader = scenario.get_process(Role::Coordinator, 0);
    let proxy = scenario.network.get_node_proxy(&leader);
    let direct_client = scenario.processes.create_client_for(&leader.url);
    let script = async {
        for state in [LinkState::Cut, LinkState::BlackHole] {
            let (build_id, outputs) = scenario.start_held_build(SHUFFLE_FILE).await;
            proxy.set_link_state(state);
            // The workers finish their writes, but cannot report them.
            drop(outputs);
            wait_until("the loss of all workers", async || {
                direct_client
                    .get_cluster()
                    .await
                    .unwrap()
                    .workers
                    .is_empty()
            })
            .await;
            scenario.read_all_rows().await;
            proxy.set_link_state(LinkState::Open);
            scenario
                .expect_outcome(&build_id, BuildState::Committed)
                .await;
        }
    };
    scenario.run_script(script).await;
}
