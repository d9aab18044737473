//! Staged builds, and their races with leaders, clients, writers and cleanup.

use std::time::Duration;

use futures::future::join;
use stagedex_build::{BuildRequest, BuildState, ImportRequest, LogEntry, PublishMode};
use stagedex_core::{ErrorKind, Result};
use stagedex_simulated_cluster::{Row, check_indexes, create_build_request, read_rows};
use stagedex_simulation::{Fault, Operation, Request};
use stagedex_table::{Change, CommitRequest, Head, Manifest, TableReader, VersionLease};

use crate::builds::compaction::{delete_rows, read_latest_rows};
use crate::builds::fixture::*;

const MINUTE: Duration = Duration::from_mins(1);

fn create_manual_request(names: &[&str]) -> BuildRequest {
    BuildRequest {
        publish: PublishMode::Manual,
        ..create_build_request(names)
    }
}

async fn stage_build(cluster: &Fixture, request: &BuildRequest) -> String {
    let build_id = cluster
        .submit_request(TABLE, request)
        .await
        .unwrap()
        .build_id;
    cluster.expect_state(&build_id, BuildState::Staged).await;
    build_id
}

/// Stages a rebuild that compacts fragment 0, whose rows 100 to 199 are deleted.
async fn stage_compaction(cluster: &Fixture) -> String {
    cluster.time_build().await;
    delete_rows(cluster, 0, 100..200).await;
    stage_build(cluster, &create_manual_request(&[])).await
}

async fn resolve_build(reader: &TableReader, build_id: &str) -> Result<VersionLease> {
    reader
        .resolve_staged_build(TABLE, build_id.parse()?, 1, false, PAUSE)
        .await
}

/// Reads every file that a query of `lease` needs.
async fn read_lease(cluster: &Fixture, lease: &VersionLease) -> Result<(Manifest, Vec<Row>)> {
    let (store, build) = (cluster.simulation.store(), lease.staged_build().unwrap());
    let reader = TableReader::new(store.clone());
    let manifest = reader
        .load_staged_manifest(TABLE, lease.manifest(), build)
        .await?;
    check_indexes(&store, &manifest).await?;
    let rows = read_rows(&store, &manifest).await?;
    Ok((manifest, rows))
}

pub async fn read_staged_build(cluster: &Fixture, build_id: &str) -> Result<(Manifest, Vec<Row>)> {
    let reader = TableReader::new(cluster.simulation.store());
    read_lease(cluster, &resolve_build(&reader, build_id).await?).await
}

/// Asserts that a query of the build sees the latest rows, and returns its manifest.
async fn expect_latest_rows(cluster: &Fixture, build_id: &str) -> Manifest {
    let (manifest, rows) = read_staged_build(cluster, build_id).await.unwrap();
    assert_eq!(rows, read_latest_rows(cluster).await);
    manifest
}

async fn publish_and_commit(cluster: &Fixture, build_id: &str) {
    let expected = read_latest_rows(cluster).await;
    cluster.publish_build(TABLE, build_id).await.unwrap();
    cluster.expect_commit(build_id).await;
    assert_eq!(read_latest_rows(cluster).await, expected);
}

fn decode_swap(request: &Request) -> Option<Head> {
    let is_swap = request.operation == Operation::Update && request.path().starts_with("heads/");
    is_swap.then(|| request.decode_record()).flatten()
}

#[test]
fn staged_build_is_loaded_and_invisible_until_it_is_published() {
    run_scenario(SMALL, async |cluster| {
        cluster.tier.lock().load_time = LEASE_TIMEOUT;
        let status = cluster
            .submit_request(TABLE, &create_manual_request(&INDEXES))
            .await;
        let build_id = status.unwrap().build_id;
        for error in [
            cluster.publish_build(TABLE, &build_id).await.unwrap_err(),
            read_staged_build(cluster, &build_id).await.unwrap_err(),
        ] {
            assert_eq!(error.kind, ErrorKind::Conflict, "{error}");
        }
        cluster.expect_state(&build_id, BuildState::Staged).await;
        let (staged_time, manifest) = (
            cluster.simulation.now(),
            expect_latest_rows(cluster, &build_id).await,
        );
        assert!(is_fully_covered(&manifest) && manifest.indexes.len() == INDEXES.len());
        for file in manifest.indexes.iter().flat_map(|it| it.iterate_files()) {
            assert!(cluster.tier.lock().file_times[&file.path].1 <= staged_time);
        }
        let client = cluster.create_client(&cluster.simulation.test_node());
        let commit = CommitRequest::new(build_id.parse().unwrap(), Change::Build(Vec::new()));
        assert!(client.commit(TABLE, commit).await.is_err());

        // This exceeds `orphan_timeout`, and includes several cleanup passes.
        cluster.sleep(40 * MINUTE).await;
        assert!(cluster.verify_latest().await.indexes.is_empty());
        publish_and_commit(cluster, &build_id).await;
        let repeat = cluster.publish_build(TABLE, &build_id).await.unwrap();
        assert_eq!(repeat.state, BuildState::Committed);
        let error = read_staged_build(cluster, &build_id).await.unwrap_err();
        assert_eq!(error.kind, ErrorKind::Conflict, "{error}");
    });
}

#[test]
fn successor_announces_a_staged_build_without_workers_and_keeps_its_timeout() {
    run_scenario(SMALL, async |cluster| {
        let request = BuildRequest {
            staged_timeout_ms: Some(10 * 60_000),
            ..create_manual_request(&INDEXES)
        };
        let build_id = stage_build(cluster, &request).await;
        let staged_time = cluster.simulation.now();
        cluster.list_workers().iter().for_each(|it| it.kill());
        cluster.append_fragment(10).await;
        cluster.sleep(5 * MINUTE).await;
        for entry in cluster.list_coordinators() {
            entry.node.shift_wall_clock(3600);
        }
        cluster.wait_for_leader().await.node.kill();
        cluster.sleep(MINUTE).await;
        assert!(!cluster.tier.lock().announcements.is_empty());
        expect_latest_rows(cluster, &build_id).await;
        cluster
            .wait_until(|| {
                cluster
                    .get_head(TABLE)?
                    .transactions
                    .is_empty()
                    .then_some(())
            })
            .await;
        let elapsed = cluster.simulation.now() - staged_time;
        assert!(elapsed.abs_diff(10 * MINUTE) < LEASE_TIMEOUT, "{elapsed:?}");
        let status = cluster.expect_state(&build_id, BuildState::Aborted).await;
        assert!(status.error.unwrap().contains("staged_timeout_ms"));
    });
}

#[test]
fn decision_to_publish_survives_its_leader_and_the_timeout() {
    run_scenario(SMALL, async |cluster| {
        let request = BuildRequest {
            staged_timeout_ms: Some(60_000),
            ..create_manual_request(&INDEXES)
        };
        let build_id = stage_build(cluster, &request).await;
        // The build cannot commit before it has indexed these rows.
        cluster
            .list_workers()
            .iter()
            .for_each(|it| it.pause_for(3 * MINUTE));
        cluster.append_fragment(10).await;
        cluster.sleep(LEASE_TIMEOUT).await;
        let status = cluster.publish_build(TABLE, &build_id).await.unwrap();
        assert_eq!(status.state, BuildState::Running);
        cluster.sleep(2 * MINUTE).await;
        cluster.wait_for_leader().await.node.kill();
        cluster.expect_commit(&build_id).await;
    });
}

#[test]
fn publish_and_abort_agree_on_one_outcome() {
    for abort_delay_ms in [0, 30, 100, 1000] {
        run_scenario(SMALL, async |cluster| {
            let build_id = stage_build(cluster, &create_manual_request(&INDEXES)).await;
            let abort = async {
                cluster.sleep(Duration::from_millis(abort_delay_ms)).await;
                cluster.abort_build(TABLE, &build_id).await.unwrap()
            };
            let (aborted, published) = join(abort, cluster.publish_build(TABLE, &build_id)).await;
            cluster.expect_state(&build_id, aborted.state).await;
            let is_committed = !cluster.verify_latest().await.indexes.is_empty();
            assert_eq!(is_committed, aborted.state == BuildState::Committed);
            assert!(published.is_ok() || !is_committed);
            let repeat = cluster.publish_build(TABLE, &build_id).await;
            assert_eq!(
                repeat.ok().map(|it| it.state),
                published.ok().map(|_| aborted.state)
            );
        });
    }
}

#[test]
fn delayed_decision_of_a_replaced_leader_does_not_undo_an_abort() {
    run_scenario(SMALL, async |cluster| {
        let build_id = stage_build(cluster, &create_manual_request(&INDEXES)).await;
        let swap = cluster
            .simulation
            .object_store()
            .add_rule(Fault::HoldRequest, |request| {
                decode_swap(request)
                    .is_some_and(|head| head.transactions.values().any(|it| it.is_published()))
            });
        let (leader, id) = (cluster.wait_for_leader().await, build_id.clone());
        leader
            .node
            .spawn(async move { leader.coordinator.publish_build(TABLE, &id).await });
        swap.wait_until_matched().await;
        cluster.wait_for_leader().await.node.pause_for(PAUSE);
        let status = cluster.abort_build(TABLE, &build_id).await.unwrap();
        assert_eq!(status.state, BuildState::Aborted);
        swap.release();
        cluster.sleep(2 * PAUSE).await;
        assert!(cluster.verify_latest().await.indexes.is_empty());
        let error = cluster.publish_build(TABLE, &build_id).await.unwrap_err();
        assert_eq!(error.kind, ErrorKind::Conflict, "{error}");
    });
}

#[test]
fn files_of_an_aborted_build_outlast_its_queries_and_no_longer() {
    for (is_running, duration) in [(false, 10 * MINUTE), (true, 25 * MINUTE)] {
        run_scenario(SMALL, async |cluster| {
            let build_id = stage_compaction(cluster).await;
            let reader = TableReader::new(cluster.simulation.store());
            let lease = resolve_build(&reader, &build_id).await.unwrap();
            cluster.abort_build(TABLE, &build_id).await.unwrap();
            let query = async {
                cluster.sleep(duration).await;
                cluster.clean_up(false).await;
                read_lease(cluster, &lease).await
            };
            let result = if is_running {
                lease.protect(query).await
            } else {
                query.await
            };
            assert_eq!(result.unwrap().1.len(), 700);

            cluster.sleep(26 * MINUTE).await;
            cluster.expect_no_orphans().await;
            assert!(cluster.find_files("change-").is_empty());
            let error = lease
                .protect(read_lease(cluster, &lease))
                .await
                .unwrap_err();
            assert_eq!(error.kind, ErrorKind::Expired, "{error}");
        });
    }
}

/// The replaced outputs stay, because a query of the staged build may still read them.
#[test]
fn file_that_is_lost_while_staged_is_recomputed_and_frees_no_other_file() {
    for replaces_leader in [false, true] {
        run_scenario(SMALL, async |cluster| {
            let build_id = stage_build(cluster, &create_manual_request(&INDEXES)).await;
            let manifest = expect_latest_rows(cluster, &build_id).await;
            let files = manifest.indexes.iter().flat_map(|it| it.iterate_files());
            let (store, model) = (
                cluster.simulation.object_store(),
                cluster.find_files("-model").remove(0),
            );
            store.remove_object(&model);
            if replaces_leader {
                cluster.wait_for_leader().await.node.kill();
            }
            cluster.tier.lock().load_time = MINUTE / 2;
            cluster.publish_build(TABLE, &build_id).await.unwrap();
            while cluster.find_files("-model").is_empty() {
                cluster.sleep(MINUTE / 60).await;
            }
            cluster.clean_up(false).await;
            for file in files.filter(|it| *it.path != model) {
                cluster.simulation.store().read_file(file).await.unwrap();
            }
            cluster.expect_commit(&build_id).await;
            cluster.sleep(40 * MINUTE).await;
            cluster.expect_no_orphans().await;
        });
    }
}

#[test]
fn file_that_is_lost_while_the_tier_loads_is_recomputed() {
    run_scenario(SMALL, async |cluster| {
        cluster.tier.lock().verifies_files = false;
        cluster.tier.lock().load_time = 3 * MINUTE;
        let build_id = cluster.submit_default_build().await;
        cluster.sleep(2 * MINUTE).await;
        let model = cluster.find_files("-model").remove(0);
        cluster.simulation.object_store().remove_object(&model);
        cluster.sleep(10 * MINUTE).await;
        cluster.expect_commit(&build_id).await;
    });
}

#[test]
fn staged_compaction_shows_every_write_at_once() {
    run_scenario(SMALL, async |cluster| {
        cluster.append_fragment(10).await;
        let build_id = stage_compaction(cluster).await;
        // The third range spans both new fragments, and the last is a whole source.
        for (fragment_id, offsets) in [(0, 50..250), (0, 700..701), (0, 400..500), (1, 0..10)] {
            delete_rows(cluster, fragment_id, offsets).await;
            expect_latest_rows(cluster, &build_id).await;
            cluster.append_fragment(5).await;
            expect_latest_rows(cluster, &build_id).await;
            cluster
                .sleep(cluster.simulation.draw_range(Duration::ZERO..LEASE_TIMEOUT))
                .await;
        }
        cluster.sleep(MINUTE).await;
        assert!(is_fully_covered(
            &expect_latest_rows(cluster, &build_id).await
        ));
        delete_rows(cluster, 0, 0..300).await;
        assert!(
            expect_latest_rows(cluster, &build_id)
                .await
                .find_fragment(0)
                .is_none()
        );
        publish_and_commit(cluster, &build_id).await;
    });
}

#[test]
fn staged_build_keeps_up_with_appends_in_few_segments() {
    run_scenario(AUTO_INDEXED, async |cluster| {
        cluster.time_build().await;
        let build_id = stage_build(cluster, &create_manual_request(&[])).await;
        for _ in 0..20 {
            cluster.append_fragment(10).await;
            cluster.sleep(LEASE_TIMEOUT).await;
        }
        cluster.sleep(MINUTE).await;
        assert!(is_fully_covered(&*cluster.verify_latest().await));
        let manifest = expect_latest_rows(cluster, &build_id).await;
        assert!(is_fully_covered(&manifest));
        assert!(manifest.indexes.iter().all(|it| it.segments.len() == 2));
        publish_and_commit(cluster, &build_id).await;
    });
}

#[test]
fn query_is_refused_after_a_restore_that_the_leader_has_not_seen() {
    run_scenario(SMALL, async |cluster| {
        let build_id = stage_compaction(cluster).await;
        let abort = cluster
            .simulation
            .object_store()
            .add_persistent_rule(Fault::HoldRequest, |request| {
                decode_swap(request).is_some_and(|head| !head.held_builds.is_empty())
            });
        let client = cluster.create_client(&cluster.simulation.test_node());
        client.restore_table(TABLE, 3, None).await.unwrap();
        let error = read_staged_build(cluster, &build_id).await.unwrap_err();
        assert!(error.message.contains("was restored"), "{error}");
        abort.release();
        cluster.sleep(LEASE_TIMEOUT).await;
        cluster.expect_state(&build_id, BuildState::Conflict).await;
    });
}

#[test]
fn later_rebuild_is_not_delayed_and_wins() {
    run_scenario(SMALL, async |cluster| {
        let undisturbed_time = cluster.time_build().await;
        let build_id = stage_build(cluster, &create_manual_request(&[])).await;
        let elapsed = cluster.time_build().await;
        assert!(elapsed < 2 * undisturbed_time, "{elapsed:?}");
        cluster.sleep(LEASE_TIMEOUT).await;
        cluster.expect_state(&build_id, BuildState::Conflict).await;
    });
}

#[test]
fn staged_compaction_adopts_an_index_that_a_later_build_adds() {
    run_scenario(SMALL, async |cluster| {
        let build_id = stage_compaction(cluster).await;
        cluster.build_shards(&["vector2"], None).await;
        expect_latest_rows(cluster, &build_id).await;
        cluster
            .sleep(cluster.simulation.draw_range(Duration::ZERO..MINUTE))
            .await;
        publish_and_commit(cluster, &build_id).await;
        let manifest = cluster.verify_latest().await;
        assert!(is_fully_covered(&manifest) && manifest.find_fragment(0).is_none());
        assert_eq!(manifest.indexes.len(), 3);
    });
}

#[test]
fn purge_does_not_wait_for_a_staged_build_which_indexes_the_moved_rows() {
    for (has_failover, is_published_at_once) in [(false, false), (true, false), (false, true)] {
        run_scenario(SMALL, async |cluster| {
            cluster.time_build().await;
            cluster.append_large_fragment(TABLE, 400).await.unwrap();
            let request = create_manual_request(&["vector2", "other"]);
            let build_id = stage_build(cluster, &request).await;
            for fragment_id in [0, 2] {
                delete_rows(cluster, fragment_id, 100..200).await;
                let request = BuildRequest {
                    purge: true,
                    ..BuildRequest::default()
                };
                let purge = cluster.submit_request(TABLE, &request).await.unwrap();
                let manifest = cluster.load_committed_manifest(&purge.build_id).await;
                assert!(manifest.find_fragment(fragment_id).is_none());
                if has_failover && fragment_id == 2 {
                    cluster.wait_for_leader().await.node.kill();
                }
            }
            if !is_published_at_once {
                cluster.sleep(MINUTE).await;
                assert!(is_fully_covered(
                    &expect_latest_rows(cluster, &build_id).await
                ));
            }
            publish_and_commit(cluster, &build_id).await;
            let manifest = cluster.verify_latest().await;
            assert_eq!(manifest.indexes.len(), INDEXES.len() + 2);
            let fragment_ids = manifest.fragments.iter().map(|it| it.id).collect();
            for index in &manifest.indexes {
                assert_eq!(index.compute_coverage(), fragment_ids);
            }
        });
    }
}

#[test]
fn purge_and_publication_both_commit_in_any_order() {
    for (names, has_failover) in [(&INDEXES[..0], false), (&INDEXES, false), (&[], true)] {
        run_scenario(AUTO_INDEXED, async |cluster| {
            cluster.tier.lock().load_time = Duration::from_millis(300);
            let duration = cluster.time_build().await;
            let build_id = stage_build(cluster, &create_manual_request(&["vector2"])).await;
            delete_rows(cluster, 0, 100..200).await;
            let request = BuildRequest {
                purge: true,
                ..create_build_request(names)
            };
            let purge = cluster.submit_request(TABLE, &request).await.unwrap();
            let delays = Duration::from_millis(100)..2 * duration;
            cluster.sleep(cluster.simulation.draw_range(delays)).await;
            cluster.append_fragment(10).await;
            let expected = read_latest_rows(cluster).await;
            cluster.publish_build(TABLE, &build_id).await.unwrap();
            if has_failover {
                cluster.wait_for_leader().await.node.kill();
            }
            cluster.load_committed_manifest(&purge.build_id).await;
            cluster.load_committed_manifest(&build_id).await;
            assert_eq!(read_latest_rows(cluster).await, expected);
            let manifest = cluster.verify_latest().await;
            assert!(manifest.find_fragment(0).is_none());
            assert_eq!(manifest.indexes.len(), INDEXES.len() + 1);
            for coverage in manifest.indexes.iter().map(|it| it.compute_coverage()) {
                let count_rows = |id| manifest.find_fragment(id).unwrap().count_live_rows();
                assert!(coverage.iter().map(count_rows).sum::<u64>() >= 700);
            }
        });
    }
}

#[test]
fn purge_rebuilds_the_index_of_each_publication_that_overtakes_its_commit() {
    for deleted_rows in [0..0, 100..200, 0..SMALL.row_count] {
        run_scenario(SMALL, async |cluster| {
            cluster.time_build().await;
            let mut staged_ids = Vec::new();
            for name in ["scalar1", "scalar2", "scalar3", "scalar4"] {
                staged_ids.push(stage_build(cluster, &create_manual_request(&[name])).await);
            }
            if !deleted_rows.is_empty() {
                delete_rows(cluster, 0, deleted_rows.clone()).await;
            }
            let hold_purge_seal = || {
                let (store, staged_ids) = (cluster.simulation.object_store(), staged_ids.clone());
                store.add_rule(Fault::HoldResponse, move |request| {
                    let is_seal = |entry: &LogEntry| matches!(entry, LogEntry::Seal);
                    !staged_ids.iter().any(|id| request.path().contains(id))
                        && decode_entries(request).iter().any(is_seal)
                })
            };
            let mut seal = hold_purge_seal();
            let request = BuildRequest {
                purge: true,
                ..BuildRequest::default()
            };
            let purge = cluster.submit_request(TABLE, &request).await.unwrap();
            for build_id in &staged_ids {
                seal.wait_until_matched().await;
                publish_and_commit(cluster, build_id).await;
                std::mem::replace(&mut seal, hold_purge_seal()).release();
            }
            seal.release();
            let manifest = cluster.load_committed_manifest(&purge.build_id).await;
            let build_ids = manifest.indexes.iter().map(|it| it.build_id.to_string());
            let expected = vec![purge.build_id; INDEXES.len() + staged_ids.len()];
            assert_eq!(Vec::from_iter(build_ids), expected);
        });
    }
}

#[test]
fn staged_import_follows_a_rebuild() {
    run_scenario(AUTO_INDEXED, async |cluster| {
        cluster.time_build().await;
        let request = ImportRequest {
            source: "2".into(),
            publish: PublishMode::Manual,
            ..ImportRequest::default()
        };
        let import_id = cluster
            .submit_import(TABLE, &request)
            .await
            .unwrap()
            .build_id;
        cluster.expect_state(&import_id, BuildState::Staged).await;
        cluster.time_build().await;
        assert_eq!(
            read_staged_build(cluster, &import_id)
                .await
                .unwrap()
                .1
                .len(),
            1000
        );
        cluster.sleep(MINUTE).await;
        let (manifest, rows) = read_staged_build(cluster, &import_id).await.unwrap();
        assert!(is_fully_covered(&manifest));
        assert_eq!(read_latest_rows(cluster).await.len(), 800);
        cluster.publish_build(TABLE, &import_id).await.unwrap();
        cluster.load_committed_manifest(&import_id).await;
        assert_eq!(read_latest_rows(cluster).await, rows);
    });
}
