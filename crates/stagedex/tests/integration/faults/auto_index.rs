//! Changes of a table that race a merge of segments by `auto_index`.

use stagedex::local_cluster::Role;
use stagedex_check::history::{BuildState, Write};
use stagedex_check::rows::Filter;

use crate::common::fault_rules::RuleHandle;
use crate::common::wait::wait_until;
use crate::faults::cluster::TABLE;
use crate::faults::holds::PARTITION_FILE;
use crate::faults::scenario::{Scenario, ScenarioOptions};

/// Returns a table with three segments in each index, so that the next `auto_index` merges them.
async fn start_before_merge() -> Scenario {
    let options = ScenarioOptions {
        auto_index: true,
        ..ScenarioOptions::default()
    };
    let scenario = Scenario::start_with(options, |_| ()).await;
    for _ in 0..2 {
        scenario.append_rows(100).await;
    }
    assert_eq!(list_segment_counts(&scenario).await, [3; 3]);
    scenario
}

async fn list_segment_counts(scenario: &Scenario) -> Vec<u64> {
    scenario.map_indexes(|index| index.segment_count).await
}

async fn wait_for_merge(scenario: &Scenario, segment_count: u64) {
    wait_until("the merge", async || {
        list_segment_counts(scenario).await == [segment_count; 3]
    })
    .await;
    scenario.wait_for_coverage().await;
}

/// Returns the version whose rows the merge covers, and the hold on its seal.
async fn start_held_merge(scenario: &Scenario) -> (u64, RuleHandle) {
    let seal = scenario.hold_seal();
    let version = scenario.append_rows(100).await;
    seal.wait_for_request().await;
    (version, seal)
}

#[tokio::test]
async fn merge_keeps_concurrent_row_changes() {
    let scenario = start_before_merge().await;
    let script = async {
        let (_, seal) = start_held_merge(&scenario).await;
        scenario.change_rows(4980).await;
        scenario
            .commit_write(Write::Delete(Filter::KeyRange(5100, 5250)))
            .await;
        assert_eq!(list_segment_counts(&scenario).await, [6; 3]);
        drop(seal);
        wait_for_merge(&scenario, 3).await;
    };
    scenario.run_script(script).await;
}

#[tokio::test]
async fn restore_during_a_merge_covers_no_fragment_twice() {
    let scenario = start_before_merge().await;
    let script = async {
        let (version, seal) = start_held_merge(&scenario).await;
        // This version has three of the four segments that the merge replaces.
        scenario.commit_write(Write::Restore(version - 1)).await;
        assert_eq!(scenario.release_hold(seal).await, 200);
        assert_eq!(list_segment_counts(&scenario).await, [3; 3]);
        // Only one `auto_index` is open at a time, so the held merge has ended once this one has.
        scenario.append_rows(100).await;
        wait_for_merge(&scenario, 1).await;
    };
    scenario.run_script(script).await;
}

#[tokio::test]
async fn rebuild_during_a_merge_keeps_only_its_own_segments() {
    let scenario = start_before_merge().await;
    let script = async {
        let (_, seal) = start_held_merge(&scenario).await;
        let build_id = scenario.start_build().await;
        scenario
            .expect_outcome(&build_id, BuildState::Committed)
            .await;
        assert_eq!(scenario.release_hold(seal).await, 200);
        scenario.append_rows(100).await;
        assert_eq!(list_segment_counts(&scenario).await, [2; 3]);
        let files = scenario.list_files(TABLE, None).await;
        assert!(
            files
                .iter()
                .any(|key| key.contains(&build_id) && key.contains(PARTITION_FILE))
        );
        // Only one `auto_index` is open at a time, so the held merge has ended once this one has.
        scenario.append_rows(100).await;
        scenario.append_rows(100).await;
        wait_for_merge(&scenario, 1).await;
    };
    scenario.run_script(script).await;
}

#[tokio::test]
async fn merge_of_deleted_rows_is_resumed_by_the_next_leader() {
    let scenario = start_before_merge().await;
    let script = async {
        let (_, seal) = start_held_merge(&scenario).await;
        scenario.commit_write(Write::Delete(Filter::All)).await;
        let leader = scenario.get_process(Role::Coordinator, 0);
        scenario.restart_around(&leader, async { drop(seal) }).await;
        wait_for_merge(&scenario, 1).await;
        scenario.append_rows(100).await;
        assert_eq!(list_segment_counts(&scenario).await, [2; 3]);
    };
    scenario.run_script(script).await;
}

/// The checker's model has no drop, so this test runs without load.
#[tokio::test]
async fn merge_of_a_dropped_table_does_not_reach_its_successor() {
    let scenario = start_before_merge().await;
    let (_, seal) = start_held_merge(&scenario).await;
    scenario.client.drop_table(TABLE).await.unwrap();
    scenario.create_table(TABLE).await;
    assert_eq!(scenario.release_hold(seal).await, 200);
    assert_eq!(scenario.append_ids(TABLE, 0..20).await, 2);
    assert_eq!(scenario.list_ids(TABLE).await, Vec::from_iter(0..20));
    assert!(list_segment_counts(&scenario).await.is_empty());
}
