//! Appends of so many fragments that the workers index them before the commit.

use stagedex::local_cluster::Role;
use stagedex_check::history::{BuildState, Reply, Request, Write};

use crate::common::wait::wait_until;
use crate::faults::holds::parse_attempt;
use crate::faults::scenario::{Scenario, ScenarioOptions};

const PART_COUNT: usize = 6;

async fn start_scenario() -> Scenario {
    let options = ScenarioOptions {
        auto_index: true,
        ..ScenarioOptions::default()
    };
    Scenario::start_with(options, |_| ()).await
}

/// Returns the id of the transaction, and its commit.
async fn upload_parts(scenario: &Scenario) -> (String, Write) {
    let reply = scenario.send_request(Request::OpenTransaction).await;
    let Reply::Transaction(transaction_id) = reply else {
        panic!("{reply:?}");
    };
    let parts = Vec::from_iter((0..PART_COUNT).map(|_| scenario.allocate_rows(50)));
    for (index, rows) in parts.iter().cloned().enumerate() {
        let request = Request::UploadPart {
            transaction_id: transaction_id.clone(),
            index,
            rows,
        };
        assert_eq!(scenario.send_request(request).await, Reply::PartUploaded);
    }
    let commit = Write::Commit {
        transaction_id: transaction_id.clone(),
        parts,
    };
    (transaction_id, commit)
}

/// Commits the append, and returns the segment count of each index before any merge.
async fn commit_and_count_segments(scenario: &Scenario, commit: Write) -> Vec<u64> {
    let _seal = scenario.hold_seal();
    scenario.commit_write(commit).await;
    let unindexed_counts = scenario.map_indexes(|index| index.unindexed_row_count);
    assert_eq!(unindexed_counts.await, [0; 3]);
    scenario.read_all_rows().await;
    scenario.map_indexes(|index| index.segment_count).await
}

#[tokio::test]
async fn append_of_many_parts_adds_one_segment() {
    let scenario = start_scenario().await;
    let script = async {
        let (_, commit) = upload_parts(&scenario).await;
        assert_eq!(commit_and_count_segments(&scenario, commit).await, [2; 3]);
    };
    scenario.run_script(script).await;
}

#[tokio::test]
async fn append_that_a_rebuild_overtakes_on_the_workers_adds_one_segment() {
    let scenario = start_scenario().await;
    let script = async {
        let (transaction_id, commit) = upload_parts(&scenario).await;
        // The leader's check of the workers' files comes after the choice of the index.
        let hold = scenario.hold_requests(move |request| {
            let key = request.get_key();
            request.role == Role::Coordinator
                && key.contains(&transaction_id)
                && parse_attempt(key).is_some()
        });
        let rebuild = async {
            hold.wait_for_request().await;
            let build_id = scenario.start_build().await;
            let outcome = scenario.expect_outcome(&build_id, BuildState::Committed);
            outcome.await;
            drop(hold);
        };
        tokio::join!(scenario.commit_write(commit), rebuild);
        scenario.read_all_rows().await;
        assert_eq!(
            scenario.map_indexes(|index| index.segment_count).await,
            [2; 3]
        );
    };
    scenario.run_script(script).await;
}

#[tokio::test]
async fn append_keeps_its_own_segments_when_all_workers_are_lost() {
    let scenario = start_scenario().await;
    let script = async {
        let (transaction_id, commit) = upload_parts(&scenario).await;
        // This also holds the leader's own attempts, which start once no worker is left.
        let hold = scenario.hold_requests(move |request| {
            request.is_put(&transaction_id) && parse_attempt(request.get_key()).is_some()
        });
        let kill_workers = async {
            hold.wait_for_request().await;
            for worker in scenario.processes.list_role(Role::Worker) {
                scenario.processes.kill_process(&worker).await.unwrap();
            }
        };
        let (counts, ()) = tokio::join!(commit_and_count_segments(&scenario, commit), kill_workers);
        assert_eq!(counts, [1 + PART_COUNT as u64; 3]);
        drop(hold);
        wait_until("the merge by the leader", async || {
            scenario.map_indexes(|index| index.segment_count).await == [1; 3]
        })
        .await;
    };
    scenario.run_script(script).await;
}
