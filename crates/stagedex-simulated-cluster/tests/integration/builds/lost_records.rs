//! Lost and damaged leases, log records and heads, and logs that are swept under an old leader.

use std::time::Duration;

use stagedex_build::{BuildState, LogEntry, LogRecord};
use stagedex_core::Error;
use stagedex_simulation::{Fault, Operation};
use stagedex_table::{Head, Settings};

use crate::builds::fixture::*;

const LEASE_PATH: &str = "cluster/leader";
const LOG_PREFIX: &str = "tables/products/logs/";

/// A standby that finds no lease starts again at epoch 1. If it acted with that epoch, it would
/// give its attempts the keys of its predecessor's, whose late writes would replace their files.
#[test]
fn epoch_is_not_reused_after_the_lease_is_lost() {
    run_scenario(SMALL, async |cluster| {
        let store = cluster.simulation.object_store();
        let old_leader = cluster.wait_for_leader().await;
        let late_writes = store.add_persistent_rule(Fault::HoldRequest, |request| {
            request.operation == Operation::Put && request.path().ends_with("-part")
        });
        let build = cluster.submit_build(TABLE, &["scalar"]).await.unwrap();
        late_writes.wait_until_matched().await;
        old_leader.node.kill();
        cluster.sleep(Duration::from_millis(50)).await;
        late_writes.disable();
        store.remove_object(LEASE_PATH);
        cluster.expect_commit(&build.build_id).await;
        let mut attempts = Vec::new();
        for attempt in cluster.script.list_attempts() {
            assert!(!attempts.contains(&attempt.id), "{} ran twice", attempt.id);
            attempts.push(attempt.id);
        }
        late_writes.release();
        cluster.sleep(LEASE_TIMEOUT).await;
        cluster.expect_no_orphans().await;
    });
}

#[test]
fn damaged_lease_is_replaced_and_fails_no_request() {
    run_scenario(SMALL, async |cluster| {
        cluster.wait_for_leader().await.node.kill();
        cluster.sleep(LEASE_TIMEOUT / 10).await;
        assert!(cluster.simulation.object_store().corrupt_object(LEASE_PATH));
        cluster.append_fragment(10).await;
        cluster.time_build().await;
    });
}

#[test]
fn lost_or_damaged_log_record_fails_only_its_build() {
    // The first successor may die after its fence has filled the gap.
    for (is_lost, successor_dies) in [(false, false), (true, false), (true, true)] {
        run_scenario(SMALL, async |cluster| {
            let store = cluster.simulation.object_store();
            let build_id = cluster.submit_default_build().await;
            cluster.wait_for_stage("partition").await;
            cluster.wait_for_leader().await.node.kill();
            let path = store.list_paths(LOG_PREFIX).remove(1);
            assert!(if is_lost {
                store.remove_object(&path)
            } else {
                store.corrupt_object(&path)
            });
            if successor_dies {
                let fence = store.add_rule(Fault::HoldResponse, move |request| {
                    request.operation == Operation::Create && request.path() == path
                });
                fence.wait_until_matched().await;
                cluster.wait_for_leader().await.node.kill();
                cluster.add_coordinator();
            }
            let status = cluster.expect_state(&build_id, BuildState::Failed).await;
            assert!(status.error.unwrap().contains(LOG_PREFIX));
            cluster.time_build().await;
            cluster.expect_no_orphans().await;
        });
    }
}

/// The delayed record accepts another model than the one that the successor's shuffle tasks read.
/// The row checksum cannot detect that.
#[test]
fn delayed_record_that_replaces_a_lost_fence_fails_the_build() {
    for has_second_fence in [false, true] {
        run_scenario(SMALL, async |cluster| {
            let store = cluster.simulation.object_store();
            let replace_leader = async || {
                cluster.wait_for_leader().await.node.kill();
                cluster.add_coordinator();
            };
            let acceptance = store.add_rule(Fault::HoldRequest, |request| {
                matches!(decode_entries(request)[..], [LogEntry::Accept(_)])
            });
            let build = cluster.submit_build(TABLE, &["vector"]).await.unwrap();
            let path = acceptance.wait_until_matched().await.path().to_owned();
            replace_leader().await;
            if has_second_fence {
                let fence = store.add_rule(Fault::HoldResponse, |request| {
                    request.operation == Operation::Create && request.path().starts_with(LOG_PREFIX)
                });
                fence.wait_until_matched().await;
                cluster.wait_until(|| store.get_object(&path)).await;
                replace_leader().await;
            }
            cluster.wait_for_stage("partition").await;
            replace_leader().await;
            assert!(store.remove_object(&path));
            acceptance.release();
            cluster.wait_until(|| store.get_object(&path)).await;
            assert_eq!(
                store.get_record::<LogRecord>(&path).unwrap().entries.len(),
                1
            );
            let status = cluster
                .expect_state(&build.build_id, BuildState::Failed)
                .await;
            assert!(status.error.unwrap().contains(LOG_PREFIX));
            cluster.time_build().await;
            cluster.expect_no_orphans().await;
        });
    }
}

#[test]
fn log_record_that_is_damaged_before_its_read_back_fails_the_build() {
    run_scenario(SMALL, async |cluster| {
        let store = cluster.simulation.object_store();
        let write = store.add_rule(Fault::DropResponse, |request| {
            !decode_entries(request).is_empty()
        });
        let build_id = cluster.submit_default_build().await;
        let path = write.wait_until_matched().await.path().to_owned();
        assert!(store.corrupt_object(&path));
        let status = cluster.expect_state(&build_id, BuildState::Failed).await;
        assert!(status.error.unwrap().contains(&path));
    });
}

#[test]
fn damaged_head_does_not_stop_the_cleanup_of_other_tables() {
    run_scenario(SMALL, async |cluster| {
        cluster.create_table("other", false).await.unwrap();
        assert!(
            cluster
                .simulation
                .object_store()
                .corrupt_object("heads/other")
        );
        cluster.time_build().await;
        cluster.expect_no_orphans().await;
    });
}

#[test]
fn placeholder_of_an_interrupted_creation_has_no_growing_orphan_age() {
    run_scenario(SMALL, async |cluster| {
        let (store, placeholder) = (cluster.simulation.store(), Head::new("other"));
        let write = store.write_unique_record("heads/other", &placeholder, None);
        write.await.unwrap();
        let interval = Settings::default().cleanup_interval;
        cluster.sleep(interval * 9 / 2).await;
        let statistics = cluster.wait_for_leader().await.coordinator.get_statistics();
        for table in statistics.unwrap().tables {
            assert!(table.max_orphan_age < interval * 2, "{table:?}");
        }
    });
}

#[test]
fn unreadable_table_delays_no_takeover_or_cleanup_of_another() {
    let faults = [
        (Fault::Fail, "heads/other"),
        (Fault::Fail, "tables/other/metadata/"),
        (Fault::HoldRequest, "tables/other/"),
    ];
    for (fault, prefix) in faults {
        run_scenario(SMALL, async |cluster| {
            let store = cluster.simulation.object_store();
            cluster.create_table("other", false).await.unwrap();
            let build_id = cluster.submit_default_build().await;
            cluster.wait_for_stage("partition").await;
            cluster.wait_for_leader().await.node.kill();
            store.add_persistent_rule(fault, move |request| request.path().starts_with(prefix));
            // No request names the table, since that would start its takeover.
            cluster.sleep(LEASE_TIMEOUT * 5).await;
            let head: Head = store.get_record("heads/products").unwrap();
            assert!(head.transactions.is_empty());
            cluster.sleep(Settings::default().cleanup_interval).await;
            assert!(store.list_paths(LOG_PREFIX).is_empty());
            cluster.expect_commit(&build_id).await;
        });
    }
}

/// A leader pauses in a sweep, after its read of the head. Its successor commits the build and
/// sweeps the log, so the old leader's delayed invalidation is applied. It must not sweep by it.
#[test]
fn paused_leader_does_not_sweep_by_an_entry_in_a_swept_log() {
    run_scenario(SMALL, async |cluster| {
        let store = cluster.simulation.object_store();
        let old_leader = cluster.wait_for_leader().await;
        let old_id = old_leader.node.id();
        let fixture = Fixture(cluster.0.clone());
        cluster
            .script
            .intercept_next("collect", move |_, behavior| {
                let model = fixture.find_files("-model").remove(0);
                behavior.error = Some(Error::damaged_file(
                    &model,
                    "two reads were damaged in transit",
                ));
            });
        let invalidation = store.add_persistent_rule(Fault::HoldRequest, move |request| {
            let entries = decode_entries(request);
            request.node == old_id
                && entries
                    .iter()
                    .any(|entry| matches!(entry, LogEntry::Invalidate(_)))
        });
        let build = cluster.submit_build(TABLE, &["vector"]).await.unwrap();
        let log_path = invalidation.wait_until_matched().await.path().to_owned();

        // The sweep reads manifests after its last read of the head.
        let manifest_read = store.add_persistent_rule(Fault::HoldResponse, move |request| {
            request.node == old_id && request.path().contains("/metadata/")
        });
        let coordinator = old_leader.coordinator.clone();
        let sweep = old_leader
            .node
            .spawn(async move { coordinator.run_cleanup(false).await });
        manifest_read.wait_until_matched().await;
        old_leader.node.pause();
        store.add_persistent_rule(Fault::DropRequest, move |request| {
            request.node == old_id && request.path() == LEASE_PATH
        });
        cluster.expect_commit(&build.build_id).await;
        cluster.expect_no_orphans().await;

        invalidation.release();
        cluster.wait_until(|| store.get_object(&log_path)).await;
        cluster.sleep(Duration::from_secs(1)).await;
        old_leader.node.resume();
        cluster.sleep(Duration::from_secs(1)).await;
        manifest_read.release();
        // It fails if the pause also interrupted a renewal of the lease.
        _ = sweep.await;
        cluster.sleep(LEASE_TIMEOUT).await;
        cluster.expect_no_orphans().await;
    });
}
