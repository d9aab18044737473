//! Workers that hold intermediate files, and are killed, restarted or paused before others read them.

use stagedex::api::AttemptOutcome;
use stagedex::local_cluster::{ProcessInfo, Role};
use stagedex_check::history::BuildState;

use crate::cluster::{SHORT_LEASE, add_flags};
use crate::common::fault_rules::RuleHandle;
use crate::common::wait::wait_until;
use crate::holds::{SHUFFLE_FILE, parse_attempt};
use crate::scenario::Scenario;

#[derive(Clone, Copy, Debug)]
enum HolderFault {
    Kill,
    Pause,
}

async fn start_scenario() -> Scenario {
    let scenario = Scenario::start(|options| {
        options.worker_count = 3;
        add_flags(options, Role::Coordinator, &[SHORT_LEASE]);
        add_flags(options, Role::Worker, &["--shuffle-listen=127.0.0.1:0"]);
    });
    scenario.await
}

/// Starts a build, and holds its partition tasks before they read the shuffle's files.
async fn start_shuffled_build(scenario: &Scenario) -> (String, RuleHandle) {
    // The first read of a partition task is that of the queries which were written with the model.
    let mut has_model = false;
    let hold = scenario.hold_requests(move |request| {
        has_model |= request.is_put("-model");
        has_model && request.is_get("-held-out")
    });
    let build_id = scenario.start_build().await;
    hold.wait_for_request().await;
    (build_id, hold)
}

/// Returns the worker of the first accepted shuffle task.
async fn find_holder(scenario: &Scenario, build_id: &str) -> ProcessInfo {
    let mut attempts = scenario.list_attempts(build_id).await.into_iter();
    let attempt = attempts.find(|a| a.stage == "shuffle" && a.outcome == AttemptOutcome::Accepted);
    let worker_id = attempt.unwrap().worker;
    let workers = scenario.client.get_cluster().await.unwrap().workers;
    let pid = workers.iter().find(|w| w.id == worker_id).unwrap().pid;
    let mut processes = scenario.processes.list_role(Role::Worker).into_iter();
    processes.find(|process| process.pid == Some(pid)).unwrap()
}

/// Returns the generation of each file of the build that matches `pattern` and went to the store.
fn list_stored_generations(scenario: &Scenario, build_id: &str, pattern: &str) -> Vec<u32> {
    let rules = scenario.get_store_rules();
    let writes = rules.list_requests(|request| request.is_put(build_id) && request.is_put(pattern));
    let attempts = writes.iter().filter_map(|w| parse_attempt(w.get_key()));
    attempts.map(|attempt| attempt.generation).collect()
}

async fn count_held_bytes(scenario: &Scenario) -> u64 {
    let mut held_bytes = 0;
    for worker in scenario.processes.list_role(Role::Worker) {
        let request = reqwest::Client::builder().no_proxy().build().unwrap();
        let request = request.get(format!("{}/metrics", worker.metrics_url));
        let metrics = request.send().await.unwrap().text().await.unwrap();
        let value =
            (metrics.lines()).find_map(|line| line.strip_prefix("stagedex_held_file_bytes "));
        held_bytes += value.unwrap().parse::<u64>().unwrap();
    }
    held_bytes
}

#[tokio::test]
async fn held_files_outlast_the_leader_and_are_released_after_the_build() {
    let scenario = start_scenario().await;
    let script = async {
        let (build_id, hold) = start_shuffled_build(&scenario).await;
        let leader = scenario.get_process(Role::Coordinator, 0);
        scenario.restart_around(&leader, async {}).await;
        assert!(count_held_bytes(&scenario).await > 0);
        drop(hold);
        (scenario.expect_outcome(&build_id, BuildState::Committed)).await;
        for pattern in [SHUFFLE_FILE, ".run"] {
            assert!(!list_stored_generations(&scenario, &build_id, pattern).contains(&0));
        }
        let is_released = async || count_held_bytes(&scenario).await == 0;
        wait_until("the release of all held files", is_released).await;
    };
    scenario.run_script(script).await;
}

/// A new leader does not know the holders, so it learns of the loss only from the readers.
async fn check_lost_holder(fault: HolderFault, has_new_leader: bool) {
    let scenario = start_scenario().await;
    let processes = &scenario.processes;
    let script = async {
        let (build_id, hold) = start_shuffled_build(&scenario).await;
        let holder = find_holder(&scenario, &build_id).await;
        if has_new_leader {
            let leader = scenario.get_process(Role::Coordinator, 0);
            scenario.restart_around(&leader, async {}).await;
        }
        match fault {
            HolderFault::Kill => processes.kill_process(&holder).await.unwrap(),
            HolderFault::Pause => processes.pause_process(&holder).await.unwrap(),
        }
        let is_recomputed =
            async || !list_stored_generations(&scenario, &build_id, SHUFFLE_FILE).is_empty();
        if !has_new_leader {
            wait_until("a recomputation before any read", is_recomputed).await;
        }
        drop(hold);
        (scenario.expect_outcome(&build_id, BuildState::Committed)).await;
        assert!(is_recomputed().await);
        assert!(!list_stored_generations(&scenario, &build_id, SHUFFLE_FILE).contains(&0));
        scenario.read_all_rows().await;
        processes.start_process(&holder).await.unwrap();
        processes.resume_process(&holder).await.unwrap();
    };
    scenario.run_script(script).await;
}

#[tokio::test]
async fn leader_recomputes_the_files_of_a_killed_holder() {
    check_lost_holder(HolderFault::Kill, false).await;
}

#[tokio::test]
async fn leader_recomputes_the_files_of_a_paused_holder() {
    check_lost_holder(HolderFault::Pause, false).await;
}

#[tokio::test]
async fn readers_report_a_killed_holder_to_a_new_leader() {
    check_lost_holder(HolderFault::Kill, true).await;
}

#[tokio::test]
async fn readers_report_a_paused_holder_to_a_new_leader() {
    check_lost_holder(HolderFault::Pause, true).await;
}
