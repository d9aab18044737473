//! A leader that is killed, paused or cut off during a build or its commit.

use std::collections::BTreeSet;

use stagedex::api::AttemptOutcome;
use stagedex::local_cluster::{ProcessInfo, Role};
use stagedex_build::{LogEntry, LogRecord, TaskId};
use stagedex_check::history::{BuildState, Reply, Request};
use stagedex_storage::decode_record;

use crate::common::bucket::Damage;
use crate::common::fault_proxy::LinkState;
use crate::common::fault_rules::RuleHandle;
use crate::common::wait::wait_until;
use crate::faults::cluster::{FaultCluster, SHORT_LEASE, TABLE, add_flags};
use crate::faults::holds::{PARTITION_FILE, parse_attempt};
use crate::faults::scenario::Scenario;

#[derive(Clone, Copy)]
enum LeaderFault {
    Kill,
    Pause,
    /// The leader keeps its workers, but its store requests go unanswered.
    LoseStore,
}

async fn start_with_standby() -> Scenario {
    Scenario::start(|options| {
        options.coordinator_count = 2;
        add_flags(options, Role::Coordinator, &[SHORT_LEASE]);
    })
    .await
}

async fn wait_for_successor(scenario: &Scenario, leader: &ProcessInfo) {
    let has_changed = async || scenario.wait_for_leader().await.index != leader.index;
    wait_until("another leader", has_changed).await;
}

/// Returns the tasks that the build's log has accepted, and its highest epoch.
async fn read_log(scenario: &Scenario, build_id: &str) -> (BTreeSet<TaskId>, u64) {
    let (mut tasks, mut epoch) = (BTreeSet::new(), 0);
    for key in scenario
        .bucket
        .list_keys(&format!("/logs/{build_id}/"))
        .await
    {
        let object = scenario.bucket.read_object(&key).await;
        let record: LogRecord = decode_record(key.trim_start_matches("data/"), &object).unwrap();
        epoch = epoch.max(record.epoch);
        for entry in record.entries {
            if let LogEntry::Accept(accepted) = entry {
                assert!(tasks.insert(accepted.attempt.task), "{accepted:?}");
            }
        }
    }
    (tasks, epoch)
}

async fn check_failover_during_build(fault: LeaderFault) {
    let scenario = start_with_standby().await;
    let processes = &scenario.processes;
    let script = async {
        let (build_id, hold) = scenario.start_held_build(PARTITION_FILE).await;
        let leader = scenario.wait_for_leader().await;
        let store_proxy = scenario.network.get_store_proxy(&leader);
        let (accepted_tasks, old_epoch) = read_log(&scenario, &build_id).await;
        assert!(accepted_tasks.len() > 5, "{accepted_tasks:?}");
        match fault {
            LeaderFault::Kill => processes.kill_process(&leader).await.unwrap(),
            LeaderFault::Pause => processes.pause_process(&leader).await.unwrap(),
            LeaderFault::LoseStore => store_proxy.set_link_state(LinkState::BlackHole),
        }
        wait_for_successor(&scenario, &leader).await;
        drop(hold);
        let outcome = scenario
            .expect_outcome(&build_id, BuildState::Committed)
            .await;

        let writes = scenario
            .get_store_rules()
            .list_requests(|r| r.is_put(&build_id));
        let attempts = writes
            .iter()
            .filter_map(|write| parse_attempt(write.get_key()));
        let new_attempts: Vec<_> = attempts
            .filter(|attempt| attempt.epoch > old_epoch)
            .collect();
        assert!(!new_attempts.is_empty());
        for attempt in new_attempts {
            assert!(
                !accepted_tasks.contains(&attempt.task),
                "{attempt} is a repeat"
            );
        }
        // The timeline also shows the tasks that write no file.
        let attempts = scenario.list_attempts(&build_id).await;
        let accepted = attempts
            .iter()
            .filter(|a| a.outcome == AttemptOutcome::Accepted);
        let stages = scenario.wait_for_outcome(TABLE, &build_id).await.stages;
        let task_count: u64 = stages.iter().map(|stage| stage.task_count).sum();
        assert!(accepted.count() + accepted_tasks.len() <= task_count as usize);

        match fault {
            LeaderFault::Kill => processes.start_process(&leader).await.unwrap(),
            LeaderFault::Pause => processes.resume_process(&leader).await.unwrap(),
            LeaderFault::LoseStore => store_proxy.set_link_state(LinkState::Open),
        }
        processes.wait_until_ready().await.unwrap();
        scenario.change_rows(0).await;
        assert_eq!(
            scenario
                .expect_outcome(&build_id, BuildState::Committed)
                .await,
            outcome
        );
    };
    scenario.run_script(script).await;
}

#[tokio::test]
async fn successor_of_a_killed_leader_repeats_no_accepted_task() {
    check_failover_during_build(LeaderFault::Kill).await;
}

#[tokio::test]
async fn successor_of_a_paused_leader_repeats_no_accepted_task() {
    check_failover_during_build(LeaderFault::Pause).await;
}

#[tokio::test]
async fn successor_of_a_leader_without_a_store_repeats_no_accepted_task() {
    check_failover_during_build(LeaderFault::LoseStore).await;
}

/// Returns a sealed build, its leader, and the hold on that leader's commit.
async fn start_delayed_commit(scenario: &Scenario) -> (String, ProcessInfo, RuleHandle) {
    let (build_id, outputs) = scenario.start_held_build(PARTITION_FILE).await;
    let leader = scenario.wait_for_leader().await;
    let commit = scenario.hold_commit(&leader, &build_id);
    drop(outputs);
    commit.wait_for_request().await;
    (build_id, leader, commit)
}

#[tokio::test]
async fn delayed_commit_of_a_paused_leader_cannot_replace_a_newer_head() {
    let scenario = start_with_standby().await;
    let script = async {
        let (build_id, leader, commit) = start_delayed_commit(&scenario).await;
        scenario.processes.pause_process(&leader).await.unwrap();
        let outcome = scenario
            .expect_outcome(&build_id, BuildState::Committed)
            .await;
        let version = scenario.append_rows(10).await;
        scenario.run_cleanup(TABLE).await;

        assert_eq!(scenario.release_hold(commit).await, 412);
        scenario.processes.resume_process(&leader).await.unwrap();
        let request = Request::GetBuild(build_id);
        let reply = scenario
            .send_request_to(leader.url.as_ref().unwrap(), request)
            .await;
        assert_eq!(reply, Reply::Build(outcome));
        assert_eq!(scenario.append_rows(10).await, version + 1);
    };
    scenario.run_script(script).await;
}

#[tokio::test]
async fn delayed_commit_cannot_publish_swept_files() {
    let scenario = start_with_standby().await;
    let script = scenario.record_fault("a sealed file and the leader are lost", async {
        let (build_id, leader, commit) = start_delayed_commit(&scenario).await;
        let mut keys = scenario.bucket.list_keys(&build_id).await;
        keys.retain(|key| key.contains(PARTITION_FILE));
        for key in &keys {
            scenario.bucket.damage_object(key, Damage::Delete).await;
        }
        scenario.processes.kill_process(&leader).await.unwrap();
        let build = scenario.expect_outcome(&build_id, BuildState::Failed).await;
        let error = build.error.unwrap().to_string();
        assert!(
            keys.iter()
                .any(|key| error.contains(key.trim_start_matches("data/"))),
            "{error}"
        );
        scenario.run_cleanup(TABLE).await;
        assert_eq!(scenario.bucket.list_keys(&build_id).await, BTreeSet::new());

        assert_eq!(scenario.release_hold(commit).await, 412);
        scenario.commit_retry(&build_id).await;
    });
    scenario.run_script(script).await;
}

/// Without workers, only the node that forwards the write can report the leader.
#[tokio::test]
async fn write_reaches_the_successor_of_a_leader_that_reaches_only_the_store() {
    let cluster = FaultCluster::start(|options| {
        (options.coordinator_count, options.worker_count) = (2, 0);
        add_flags(options, Role::Coordinator, &[SHORT_LEASE]);
    })
    .await;
    cluster.create_table(TABLE).await;
    for (state, expected_version) in [(LinkState::BlackHole, 2), (LinkState::Cut, 3)] {
        let leader = cluster.wait_for_leader().await;
        let proxy = cluster.network.get_node_proxy(&leader);
        proxy.set_link_state(state);
        assert_eq!(cluster.append_ids(TABLE, 0..10).await, expected_version);
        assert_ne!(cluster.wait_for_leader().await.index, leader.index);
        proxy.set_link_state(LinkState::Open);
    }
}
