//! Expiry, unresponsive writers and the sweep.

use std::time::Duration;

use futures::future::join_all;
use stagedex_core::{ColumnType, DerivedFile, ErrorKind};
use stagedex_simulation::{Fault, Operation as StoreOperation};
use stagedex_storage::Payload;
use stagedex_table::*;

use crate::cluster::*;

#[test]
fn sweep_leaves_exactly_the_files_of_the_latest_version() {
    run_scenario(async |cluster| {
        join_all((0..9).map(|_| cluster.append_rows(2))).await;
        cluster.build_index("index", &[0, 1]).await;
        let refused = cluster.prepare_build("index", &[0]).await;
        let log_path = cluster.layout.get_log_path(refused.transaction, 0);
        cluster
            .simulation
            .store()
            .put_record(&log_path, &())
            .await
            .unwrap();
        cluster.build_index("index", &[0, 1]).await;
        cluster
            .commit_transaction(refused.clone())
            .await
            .unwrap_err();
        let merge = cluster.prepare_auto_index("index", &[0, 1, 2]).await;
        cluster.commit_transaction(merge).await.unwrap();
        cluster.prepare_append(1).await;
        cluster.run_cleanup_for(MINUTE * 30).await;
        // A paused worker writes after its build has ended.
        cluster.write_file(refused.transaction).await;
        cluster.run_cleanup_for(MINUTE * 10).await;
        assert_eq!(
            cluster.list_paths(),
            cluster.check_retained_versions().await
        );
        assert_eq!(
            cluster.load_latest().await.indexes[0]
                .iterate_files()
                .count(),
            2
        );
    });
}

#[test]
fn dry_run_reports_the_next_pass_and_changes_nothing() {
    run_scenario(async |cluster| {
        cluster.append_rows(1).await;
        cluster.replace_rows().await;
        let unresponsive = cluster.prepare_append(1).await.transaction;
        cluster.run_cleanup().await;
        cluster.simulation.sleep(MINUTE * 31).await;
        let before = (cluster.get_head(), cluster.list_paths());
        let report = cluster
            .get_coordinator()
            .spawn_cleanup(true)
            .await
            .unwrap()
            .unwrap();
        assert_eq!((cluster.get_head(), cluster.list_paths()), before);
        assert_eq!(report.aborted_transactions, [unresponsive]);
        assert_eq!(
            (report.expired_versions.len(), report.garbage.len()),
            (2, 5)
        );
        assert_eq!(cluster.run_cleanup().await, report);
    });
}

#[test]
fn retention_counts_from_the_next_version_and_survives_restarts() {
    run_scenario(async |cluster| {
        let version = cluster.append_rows(1).await;
        cluster.simulation.sleep(HOUR * 24 * 10).await;
        cluster.append_rows(1).await;
        for _ in 0..7 {
            let coordinator = cluster.start_leader(Settings::default());
            coordinator.node.shift_wall_clock(1_000_000);
            cluster.run_cleanup_for(HOUR).await;
            assert!(cluster.is_retained(version));
            cluster.simulation.sleep(HOUR * 23).await;
        }
        cluster.run_cleanup().await;
        assert!(!cluster.is_retained(version));
    });
}

#[test]
fn unresponsive_writer_is_aborted_across_restarts_and_a_live_one_is_not() {
    run_scenario(async |cluster| {
        let unresponsive = cluster.prepare_append(1).await;
        let live = cluster.prepare_append(2).await;
        let build = cluster.prepare_build("index", &[]).await;
        let status = cluster.client.keep_alive(TABLE, live.transaction).await;
        let Ok(TransactionStatus::Open(open)) = status else {
            panic!("expected an open transaction, got {status:?}");
        };
        let restarts = async {
            for _ in 0..8 {
                cluster.start_leader(create_settings());
                cluster.run_cleanup_for(MINUTE * 5).await;
            }
        };
        cluster
            .client
            .keep_alive_during(TABLE, &open, restarts)
            .await;
        let id = unresponsive.transaction;
        assert!(
            !cluster
                .list_paths()
                .iter()
                .any(|p| cluster.layout.is_file_of(p, id))
        );
        assert_eq!(
            get_error_kind(cluster.commit_transaction(unresponsive).await),
            ErrorKind::Conflict
        );
        cluster.commit_transaction(live).await.unwrap();
        cluster.commit_transaction(build).await.unwrap();
    });
}

#[test]
fn backward_step_of_the_store_clock_delays_no_orphan_timeout() {
    run_scenario(async |cluster| {
        let store = cluster.simulation.object_store();
        store.set_clock_offset(HOUR * 24);
        let version = cluster.append_rows(1).await;
        let unresponsive = cluster.prepare_append(1).await;
        let live = cluster.prepare_append(1).await;
        cluster.replace_rows().await;
        cluster.run_cleanup().await;
        let status = cluster.client.keep_alive(TABLE, live.transaction).await;
        let Ok(TransactionStatus::Open(open)) = status else {
            panic!("expected an open transaction, got {status:?}");
        };
        store.set_clock_offset(Duration::ZERO);

        let passes = cluster.run_cleanup_for(MINUTE * 40);
        cluster.client.keep_alive_during(TABLE, &open, passes).await;
        let open_ids: Vec<_> = cluster.get_head().transactions.into_keys().collect();
        assert_eq!(open_ids, [live.transaction]);
        let error_kind = get_error_kind(cluster.commit_transaction(unresponsive).await);
        assert_eq!(error_kind, ErrorKind::Conflict);
        cluster.commit_transaction(live).await.unwrap();
        cluster.run_cleanup().await;
        assert!(!cluster.is_retained(version));
    });
}

#[test]
fn backward_step_of_the_store_clock_delays_no_expiry() {
    run_scenario(async |cluster| {
        cluster.start_leader(Settings {
            version_retention: HOUR,
            ..Settings::default()
        });
        let store = cluster.simulation.object_store();
        store.set_clock_offset(HOUR * 24);
        let version = cluster.append_rows(1).await;
        cluster.append_rows(1).await;
        store.set_clock_offset(Duration::ZERO);
        cluster.run_cleanup_for(MINUTE * 55).await;
        assert!(cluster.is_retained(version));
        cluster.run_cleanup_for(MINUTE * 10).await;
        assert!(!cluster.is_retained(version));
    });
}

#[test]
fn build_holds_its_base_and_later_versions() {
    run_scenario(async |cluster| {
        let earlier = cluster.append_rows(1).await;
        let base = cluster.replace_rows().await;
        let build = cluster.prepare_build("index", &[1]).await;
        let later = cluster.replace_rows().await;
        cluster.replace_rows().await;
        let get_retention = || [earlier, base, later].map(|id| cluster.is_retained(id));
        cluster.run_cleanup_for(HOUR).await;
        assert_eq!(get_retention(), [false, true, true]);
        cluster.commit_transaction(build).await.unwrap();
        cluster.run_cleanup().await;
        assert_eq!(get_retention(), [false; 3]);
    });
}

#[test]
fn running_build_declares_its_garbage() {
    run_scenario(async |cluster| {
        let id = cluster.open_transaction(Operation::Build).await.id;
        let paths = ["winner", "loser"].map(|name| cluster.layout.get_file_path(id, name));
        for path in &paths {
            cluster
                .simulation
                .store()
                .put_record(path, &())
                .await
                .unwrap();
        }
        let explain = |build, name: &str| (build == id && name == "loser").then(|| "lost".into());
        let leader = cluster.get_coordinator().leader;
        let report = leader.run_cleanup(TABLE, false, &explain).await.unwrap();
        assert_eq!(report.garbage[0].reason, "lost");
        assert_eq!(paths.map(|path| cluster.has_object(&path)), [true, false]);
    });
}

#[test]
fn restore_cannot_revive_what_a_paused_sweeper_marked() {
    run_scenario(async |cluster| {
        let version = cluster.append_rows(1).await;
        cluster.replace_rows().await;
        cluster.run_cleanup().await;
        cluster.simulation.sleep(MINUTE * 16).await;
        let rule = cluster
            .simulation
            .object_store()
            .add_rule(Fault::HoldRequest, |r| {
                r.operation == StoreOperation::Delete
            });
        let old = cluster.get_coordinator();
        old.spawn_cleanup(false);
        rule.wait_until_matched().await;
        old.node.pause();
        cluster.start_leader(create_settings());
        let restore = cluster
            .client
            .restore_table(TABLE, version.number, None)
            .await;
        assert_eq!(get_error_kind(restore), ErrorKind::Expired);
        rule.release();
        cluster.simulation.sleep(SECOND).await;
    });
}

#[test]
fn commit_during_a_slow_listing_keeps_its_files() {
    run_scenario(async |cluster| {
        let early = cluster.prepare_append(1).await;
        let rule = cluster
            .simulation
            .object_store()
            .add_rule(Fault::HoldRequest, |r| r.operation == StoreOperation::List);
        let pass = cluster.get_coordinator().spawn_cleanup(false);
        rule.wait_until_matched().await;
        cluster.commit_transaction(early).await.unwrap();
        cluster.append_rows(1).await;
        let late = cluster.prepare_append(1).await;
        rule.release();
        assert_eq!(pass.await.unwrap().unwrap().garbage, []);
        cluster.commit_transaction(late).await.unwrap();
    });
}

#[test]
fn unreadable_manifest_stops_the_pass() {
    run_scenario(async |cluster| {
        cluster.append_rows(1).await;
        let manifest = cluster.get_head().latest.unwrap().manifest;
        let path = cluster.layout.get_metadata_path(manifest);
        cluster.replace_rows().await;
        cluster.simulation.object_store().corrupt_object(&path);
        let paths = cluster.list_paths();
        let result = cluster
            .get_coordinator()
            .spawn_cleanup(false)
            .await
            .unwrap();
        assert_eq!(get_error_kind(result), ErrorKind::DamagedFile { path });
        assert_eq!(cluster.list_paths(), paths);
        cluster.simulation.sleep(MINUTE * 16).await;
        cluster.run_cleanup().await;
        assert_eq!(
            cluster.list_paths(),
            cluster.check_retained_versions().await
        );
    });
}

#[test]
fn objects_of_a_failed_swap_are_swept_from_an_idle_table() {
    run_scenario(async |cluster| {
        let request = cluster.prepare_build("index", &[]).await;
        let paths = cluster.list_paths();
        let rule = cluster
            .simulation
            .object_store()
            .add_persistent_rule(Fault::Fail, is_head_swap);
        assert_eq!(
            get_error_kind(cluster.commit_transaction(request).await),
            ErrorKind::Unavailable
        );
        cluster.simulation.sleep(MINUTE * 5).await;
        rule.disable();
        assert_ne!(cluster.list_paths(), paths);
        cluster.run_cleanup().await;
        assert_eq!(cluster.list_paths(), paths);
    });
}

#[test]
fn table_that_lost_its_head_is_neither_created_nor_swept() {
    run_scenario(async |cluster| {
        cluster.append_rows(3).await;
        let (store, path) = (cluster.simulation.store(), cluster.layout.get_head_path());
        let (head, paths) = (cluster.get_head(), cluster.list_paths());
        cluster.simulation.object_store().remove_object(&path);
        for _ in 0..2 {
            let created = cluster.client.create_table(TABLE, "id", true, None).await;
            let expected = ErrorKind::DamagedFile { path: path.clone() };
            assert_eq!(get_error_kind(created), expected);
            let pass = cluster.get_coordinator().spawn_cleanup(false).await;
            assert_eq!(get_error_kind(pass.unwrap()), expected);
            assert_eq!(cluster.list_paths(), paths);
            cluster.start_leader(create_settings());
        }
        let similar_name = &TABLE[..TABLE.len() - 1];
        let created = cluster.client.create_table(similar_name, "id", true, None);
        created.await.unwrap();

        store.put_record(&path, &head).await.unwrap();
        cluster.append_rows(1).await;
        assert_eq!(cluster.load_latest().await.count_live_rows(), 4);
    });
}

#[test]
fn sweep_is_exact_around_restores_pins_and_dry_runs() {
    run_scenario(async |cluster| {
        let (_, reader) = cluster.start_reader();
        join_all((0..9).map(|_| cluster.append_rows(1))).await;
        let restored = cluster.build_index("index", &[0]).await;
        let restored_file = cluster.load_latest().await.fragments[0].file.clone();
        let held = cluster.replace_rows().await;
        let restore = cluster.client.restore_table(TABLE, restored.number, None);
        restore.await.unwrap();
        cluster.replace_rows().await;
        cluster.run_cleanup().await;

        // The dry run expires `held`, which the store's head still retains.
        cluster.simulation.sleep(MINUTE * 16).await;
        let dry_run = cluster.get_coordinator().spawn_cleanup(true).await;
        assert!(dry_run.unwrap().unwrap().expired_versions.contains(&held));
        let lease = reader.resolve_version(TABLE, ReadTarget::Exact(held.number), MINUTE);
        let lease = lease.await.unwrap();
        cluster.run_cleanup().await;
        cluster.check_files(&lease).await;
        assert!(!cluster.has_object(&restored_file.path));
        assert_eq!(
            cluster.list_paths(),
            cluster.check_retained_versions().await
        );
    });
}

#[test]
fn running_leader_refuses_an_older_copy_of_the_head() {
    run_scenario(async |cluster| {
        let older_head = cluster.get_head();
        cluster.append_rows(1).await;
        cluster.run_cleanup().await;
        let (store, path) = (cluster.simulation.store(), cluster.layout.get_head_path());
        let (newest_head, paths) = (cluster.get_head(), cluster.list_paths());
        store.put_record(&path, &older_head).await.unwrap();
        check_older_head_is_refused(&cluster).await;
        assert_eq!(
            (cluster.get_head(), cluster.list_paths()),
            (older_head, paths)
        );

        store.put_record(&path, &newest_head).await.unwrap();
        cluster.append_rows(1).await;
        cluster.run_cleanup().await;
        assert_eq!(cluster.load_latest().await.count_live_rows(), 2);
    });
}

async fn check_older_head_is_refused(cluster: &Cluster) {
    let path = cluster.layout.get_head_path();
    let expected = ErrorKind::DamagedFile { path };
    let pass = cluster.get_coordinator().spawn_cleanup(false).await;
    assert_eq!(get_error_kind(pass.unwrap()), expected);
    let request = OpenRequest::new(Operation::Append, None);
    let status = cluster.client.open(TABLE, request).await;
    assert_eq!(get_error_kind(status), expected);
}

/// The writes before the first pass reuse the numbers of the later commits. 40 reach the archive.
#[test]
fn sweep_keeps_the_commits_that_an_older_copy_of_the_head_lacks() {
    for racing_write_count in [0, 5, 40] {
        run_scenario(async |cluster| {
            let older_head = cluster.get_head();
            cluster.append_rows(1).await;
            cluster.append_rows(1).await;
            let fragments = cluster.load_latest().await.fragments.clone();
            let (store, path) = (cluster.simulation.store(), cluster.layout.get_head_path());
            store.put_record(&path, &older_head).await.unwrap();
            cluster.start_leader(create_settings());
            for _ in 0..racing_write_count {
                cluster.append_rows(1).await;
            }
            let paths = cluster.list_paths();
            for _ in 0..2 {
                check_older_head_is_refused(&cluster).await;
                cluster.simulation.sleep(HOUR * 3).await;
                cluster.start_leader(create_settings());
            }
            check_older_head_is_refused(&cluster).await;
            assert_eq!(cluster.list_paths(), paths);

            let (_, reader) = cluster.start_reader();
            let lease = reader.resolve_version(TABLE, ReadTarget::Strong, MINUTE);
            let errors = lease.await.unwrap().verify_archive().await.unwrap();
            for path in &paths {
                if errors.iter().any(|error| error.message.contains(path)) {
                    cluster.simulation.object_store().remove_object(path);
                }
            }
            assert!(
                fragments
                    .iter()
                    .all(|it| !cluster.has_object(&it.file.path))
            );
            cluster.run_cleanup().await;
            cluster.append_rows(1).await;
            cluster.run_cleanup().await;
            let row_count = cluster.load_latest().await.count_live_rows();
            assert_eq!(row_count, racing_write_count + 1);
        });
    }
}

#[test]
fn keep_alive_that_shares_an_earlier_write_gets_its_whole_timeout() {
    run_scenario(async |cluster| {
        let request = cluster.prepare_append(1).await;
        let keep_alive = || cluster.client.keep_alive(TABLE, request.transaction);
        keep_alive().await.unwrap();
        cluster.simulation.sleep(SECOND * 3 / 2).await;
        keep_alive().await.unwrap();
        cluster.start_leader(create_settings());
        cluster.simulation.sleep(MINUTE * 30 - SECOND / 4).await;
        assert_eq!(cluster.run_cleanup().await.aborted_transactions, []);
        cluster.commit_transaction(request).await.unwrap();
    });
}

#[test]
fn keep_alive_during_a_slow_listing_prevents_the_abort() {
    run_scenario(async |cluster| {
        let request = cluster.prepare_append(1).await;
        let keep_alive = || cluster.client.keep_alive(TABLE, request.transaction);
        keep_alive().await.unwrap();
        cluster.simulation.sleep(MINUTE * 30 - SECOND * 3).await;
        let store = cluster.simulation.object_store();
        let rule = store.add_rule(Fault::HoldResponse, |r| r.operation == StoreOperation::List);
        let pass = cluster.get_coordinator().spawn_cleanup(false);
        rule.wait_until_matched().await;
        cluster.simulation.sleep(SECOND).await;
        keep_alive().await.unwrap();
        cluster.simulation.sleep(SECOND * 5).await;
        rule.release();
        assert_eq!(pass.await.unwrap().unwrap().aborted_transactions, []);
        cluster.commit_transaction(request).await.unwrap();
    });
}

#[test]
fn version_whose_manifest_is_lost_expires() {
    run_scenario(async |cluster| {
        cluster.start_leader(Settings {
            version_retention: HOUR,
            ..create_settings()
        });
        let version = cluster.append_rows(1).await;
        let manifest = cluster.get_head().latest.unwrap().manifest;
        cluster.replace_rows().await;
        let path = cluster.layout.get_metadata_path(manifest);
        assert!(cluster.simulation.object_store().remove_object(&path));
        let pass = cluster.get_coordinator().spawn_cleanup(false);
        let result = pass.await.unwrap();
        assert_eq!(get_error_kind(result), ErrorKind::DamagedFile { path });
        cluster.simulation.sleep(HOUR + MINUTE).await;
        cluster.run_cleanup().await;
        assert!(!cluster.is_retained(version));
    });
}

/// Damages the latest manifest, and returns its path and its content. A new leader has no copy.
async fn damage_latest_manifest(cluster: &Cluster) -> (String, Payload) {
    let manifest = cluster.get_head().latest.unwrap().manifest;
    let path = cluster.layout.get_metadata_path(manifest);
    let record = cluster.simulation.store().read_payload(&path).await;
    cluster.simulation.object_store().corrupt_object(&path);
    cluster.start_leader(create_settings());
    (path, record.unwrap().unwrap().value)
}

#[test]
fn damaged_latest_manifest_stops_writes_and_cleanup_until_a_restore() {
    run_scenario(async |cluster| {
        let source = cluster.append_rows(1).await;
        cluster.append_rows(2).await;
        let (open_append, damaged) = (cluster.prepare_append(4).await, cluster.load_latest().await);
        let (path, _) = damage_latest_manifest(&cluster).await;
        let (expected, paths) = (ErrorKind::DamagedFile { path }, cluster.list_paths());
        let commit = cluster.commit_transaction(open_append.clone()).await;
        assert_eq!(get_error_kind(commit), expected);
        let coordinator = cluster.get_coordinator();
        let pass = coordinator.spawn_cleanup(false).await.unwrap();
        assert_eq!(get_error_kind(pass), expected);
        assert!(coordinator.take_events().is_empty());
        assert_eq!(cluster.list_paths(), paths);

        let (_, reader) = cluster.start_reader();
        let lease = reader.resolve_version(TABLE, ReadTarget::Exact(source.number), MINUTE);
        assert_eq!(lease.await.unwrap().manifest().count_live_rows(), 1);
        let restore = cluster.client.restore_table(TABLE, source.number, None);
        assert_eq!(restore.await.unwrap().version.number, 4);
        let restored = cluster.load_latest().await;
        assert_eq!(restored.next_fragment_id, damaged.next_fragment_id);
        assert!(restored.schema.next_column_id >= damaged.schema.next_column_id);
        cluster.commit_transaction(open_append).await.unwrap();
        assert_eq!(cluster.load_latest().await.count_live_rows(), 5);
        coordinator.spawn_cleanup(false).await.unwrap().unwrap_err();
        cluster.simulation.sleep(MINUTE * 16).await;
        cluster.run_cleanup().await;
    });
}

#[test]
fn table_with_a_damaged_latest_manifest_is_repaired_or_dropped() {
    run_scenario(async |cluster| {
        cluster.append_rows(1).await;
        let (path, content) = damage_latest_manifest(&cluster).await;
        let coordinator = cluster.get_coordinator();
        coordinator.leader.fence_table(TABLE).await.unwrap_err();
        let store = cluster.simulation.store();
        store.put_payload(&path, content).await.unwrap();
        let state = coordinator.leader.fence_table(TABLE).await.unwrap();
        assert_eq!(state.manifest.unwrap().count_live_rows(), 1);
        assert_eq!(coordinator.take_events().len(), 1);

        damage_latest_manifest(&cluster).await;
        cluster.client.drop_table(TABLE, None).await.unwrap();
        let pass = cluster.get_coordinator().spawn_cleanup(false);
        pass.await.unwrap().unwrap_err();
        cluster.simulation.sleep(MINUTE * 16).await;
        cluster.run_cleanup().await;
        assert!(cluster.list_paths().is_empty());
    });
}

#[test]
fn short_terms_add_up_to_the_delay_of_a_lowered_pin_ttl() {
    run_scenario(async |cluster| {
        let start_leader = |pin_ttl| {
            cluster.start_leader(Settings {
                pin_ttl,
                ..create_settings()
            })
        };
        start_leader(HOUR * 24);
        let earlier = cluster.append_rows(1).await;
        start_leader(MINUTE * 10);
        cluster.run_cleanup().await;
        let later = cluster.replace_rows().await;
        let pinned = cluster.replace_rows().await;
        cluster.replace_rows().await;
        let run_term = async || {
            start_leader(MINUTE * 10);
            cluster.run_cleanup_for(MINUTE * 5).await;
        };
        for _ in 0..2 {
            run_term().await;
        }
        assert!(cluster.is_retained(later));
        let (node, reader) = cluster.start_reader();
        let lease = reader.resolve_version(TABLE, ReadTarget::Exact(pinned.number), MINUTE);
        lease.await.unwrap();
        node.kill();
        for _ in 0..2 {
            run_term().await;
        }
        let retention = [earlier, later, pinned].map(|id| cluster.is_retained(id));
        assert_eq!(retention, [true, false, true]);
    });
}

/// A vector build that is open may have planned to use the files of the dropped index.
#[test]
fn build_removes_the_derived_files_of_unindexed_vectors_unless_another_is_open() {
    run_scenario(async |cluster| {
        let id = cluster.open_transaction(Operation::Append).await.id;
        let mut rows = create_rows(cluster.write_file(id).await, 1);
        rows.schema.columns[1].column_type = ColumnType::new_vector(4);
        for column in &rows.schema.columns {
            rows.fragments[0].derived_files.push(DerivedFile {
                column_id: column.id,
                encoding: "codes".into(),
                offsets: 0..1,
                file: cluster.write_file(id).await,
            });
        }
        let request = CommitRequest::new(id, Change::Append(rows));
        cluster.commit_transaction(request).await.unwrap();
        let count_files = async || cluster.load_latest().await.fragments[0].derived_files.len();
        let other_build = cluster.prepare_build("other", &[0]).await;
        cluster.build_index("index", &[0]).await;
        assert_eq!(count_files().await, 2);
        cluster.commit_transaction(other_build).await.unwrap();
        assert_eq!(count_files().await, 1);
    });
}

/// A paused reader may hold any version from before a change until the delay of its `pin_ttl` ends.
#[test]
fn versions_under_each_higher_pin_ttl_keep_their_files_while_later_ones_expire() {
    run_scenario(async |cluster| {
        let mut versions = Vec::new();
        for pin_ttl in [HOUR * 4, MINUTE * 10, MINUTE] {
            cluster.start_leader(Settings {
                pin_ttl,
                ..create_settings()
            });
            cluster.run_cleanup().await;
            for index in 0..3 {
                let id = cluster.replace_rows().await;
                let file = cluster.load_latest().await.fragments[0].file.clone();
                versions.push((id, file, pin_ttl == HOUR * 4 || index == 2));
            }
            cluster.run_cleanup_for(MINUTE * 30).await;
            for (id, file, is_kept) in &versions {
                let state = (cluster.is_retained(*id), cluster.has_object(&file.path));
                assert_eq!(state, (*is_kept, *is_kept), "{id:?}");
            }
        }
        assert!(cluster.get_head().held_serials.is_empty());
        cluster.run_cleanup_for(HOUR * 5).await;
        assert!(cluster.is_retained(versions[0].0));
        cluster.run_cleanup_for(HOUR).await;
        assert!(cluster.get_head().long_lease_serials.is_empty());
        let paths = cluster.list_paths();
        assert_eq!(paths, cluster.check_retained_versions().await);
    });
}

/// Release 0.3.0 drops the field in a pin, unless the head requires a feature.
#[test]
fn head_requires_a_feature_only_while_it_has_long_lease_serials() {
    run_scenario(async |cluster| {
        cluster.replace_rows().await;
        cluster.start_leader(Settings {
            pin_ttl: SECOND * 10,
            ..create_settings()
        });
        cluster.replace_rows().await;
        cluster.replace_rows().await;
        for (delay, expected_count) in [(Duration::ZERO, 0), (MINUTE, 1), (HOUR, 0)] {
            cluster.simulation.sleep(delay).await;
            cluster.run_cleanup().await;
            let head = cluster.get_head();
            assert_eq!(head.long_lease_serials.len(), expected_count);
            assert_eq!(head.required_features.len(), expected_count);
            cluster.check_retained_versions().await;
        }
    });
}

#[test]
fn raised_retention_keeps_the_versions_that_a_lowered_pin_ttl_left() {
    run_scenario(async |cluster| {
        let start_leader = |pin_ttl, version_retention| {
            cluster.start_leader(Settings {
                pin_ttl,
                version_retention,
                ..create_settings()
            })
        };
        start_leader(HOUR, Duration::ZERO);
        let earlier = cluster.append_rows(1).await;
        start_leader(MINUTE, Duration::ZERO);
        cluster.run_cleanup().await;
        let later = cluster.replace_rows().await;
        cluster.replace_rows().await;
        cluster.run_cleanup_for(MINUTE * 15).await;
        start_leader(MINUTE, HOUR * 4);
        cluster.run_cleanup_for(HOUR * 3).await;
        let retention = [earlier, later].map(|id| cluster.is_retained(id));
        assert_eq!(retention, [true, false]);
        cluster.run_cleanup_for(HOUR * 2).await;
        assert!(!cluster.is_retained(earlier));
    });
}

#[test]
fn raised_retention_keeps_a_version_that_a_pin_left() {
    run_scenario(async |cluster| {
        let pinned = cluster.append_rows(1).await;
        let later = cluster.replace_rows().await;
        cluster.replace_rows().await;
        cluster.run_cleanup_for(MINUTE * 10).await;
        let (node, reader) = cluster.start_reader();
        let lease = reader.resolve_version(TABLE, ReadTarget::Exact(pinned.number), MINUTE);
        lease.await.unwrap();
        node.kill();
        cluster.run_cleanup_for(MINUTE * 10).await;
        cluster.start_leader(Settings {
            version_retention: HOUR * 4,
            ..create_settings()
        });
        cluster.run_cleanup_for(HOUR * 3).await;
        let retention = [pinned, later].map(|id| cluster.is_retained(id));
        assert_eq!(retention, [true, false]);
        cluster.run_cleanup_for(HOUR * 2).await;
        assert!(!cluster.is_retained(pinned));
    });
}

#[test]
fn restore_replaces_lost_chunks_and_the_sweep_keeps_their_files() {
    run_scenario(async |cluster| {
        join_all((0..9).map(|_| cluster.append_rows(1))).await;
        cluster.build_index("index", &[0, 1]).await;
        let source = cluster.append_rows(1).await;
        cluster.append_rows(1).await;
        let pass = cluster.get_coordinator().spawn_cleanup(false);
        pass.await.unwrap().unwrap();
        let store = cluster.simulation.store();
        let mut paths = Vec::from_iter(cluster.list_paths());
        paths.retain(|path| path.contains("/metadata/"));
        store.delete_objects(&paths).await.unwrap();
        let restore = cluster.client.restore_table(TABLE, source.number, None);
        restore.await.unwrap();
        cluster.run_cleanup().await;
        cluster.simulation.sleep(MINUTE * 16).await;
        cluster.run_cleanup().await;

        let (_, reader) = cluster.start_reader();
        let lease = reader.resolve_version(TABLE, ReadTarget::Strong, MINUTE);
        let (lease, paths) = (lease.await.unwrap(), cluster.list_paths());
        assert_eq!(lease.manifest().count_live_rows(), 10);
        for file in lease.manifest().iterate_files() {
            assert!(paths.iter().any(|path| **path == *file.path));
        }
    });
}

#[test]
fn delayed_swap_does_not_shorten_the_retention_of_the_previous_version() {
    run_scenario(async |cluster| {
        let settings = Settings {
            version_retention: HOUR,
            ..Settings::default()
        };
        let node = cluster.start_leader(settings).node;
        let previous = cluster.append_rows(1).await;
        let request = cluster.prepare_append(1).await;
        let is_manifest =
            |request: &stagedex_simulation::Request| request.path().contains("/metadata/");
        let rule = cluster
            .simulation
            .object_store()
            .add_rule(Fault::HoldResponse, is_manifest);
        cluster.spawn_commit(request);
        rule.wait_until_matched().await;
        node.pause_for(MINUTE * 40);
        rule.release();
        while cluster.get_head().latest.unwrap().id == previous {
            cluster.simulation.sleep(SECOND).await;
        }
        for _ in 0..11 {
            cluster.start_leader(settings);
            cluster.run_cleanup_for(MINUTE * 5).await;
            assert!(cluster.is_retained(previous));
        }
        cluster.run_cleanup_for(MINUTE * 15).await;
        assert!(!cluster.is_retained(previous));
        let checkpoints = cluster.simulation.object_store().list_paths("checkpoints/");
        assert_eq!(checkpoints.len(), 2, "{checkpoints:?}");
    });
}

#[test]
fn stripes_are_retained_as_long_as_their_file() {
    run_scenario(async |cluster| {
        cluster.append_rows(2).await;
        cluster.build_index("index", &[0]).await;
        let manifest = cluster.load_latest().await;
        let file = manifest.indexes[0].iterate_files().next().unwrap();
        let Some(TableObject::File(id, name)) = cluster.layout.parse_path(&file.path) else {
            panic!("{} is not a file of a transaction", file.path);
        };
        let suffixes = ["stripe-0", "v12-stripe-63", "other-stripe-0", "stripe-x"];
        let paths = suffixes.map(|it| cluster.layout.get_file_path(id, &format!("{name}-{it}")));
        for path in &paths {
            let store = cluster.simulation.store();
            store.put_record(path, &()).await.unwrap();
        }
        let list_existence = || paths.each_ref().map(|path| cluster.has_object(path));
        cluster.run_cleanup_for(MINUTE * 30).await;
        assert_eq!(list_existence(), [true, true, false, false]);
        cluster.build_index("index", &[0]).await;
        cluster.run_cleanup_for(MINUTE * 30).await;
        assert!(!cluster.has_object(&file.path));
        assert_eq!(list_existence(), [false; 4]);
    });
}

#[test]
fn pass_deletes_garbage_while_the_store_refuses_its_summaries() {
    run_scenario(async |cluster| {
        cluster.append_keys(0..1100).await;
        let id = cluster.open_transaction(Operation::Append).await.id;
        let orphan = cluster.write_file(id).await;
        let rejection = Rejection::Aborted("test".into());
        let abort = cluster
            .client
            .abort(TABLE, id, rejection, Default::default());
        abort.await.unwrap();
        let objects = cluster.simulation.object_store();
        let refusal = objects.add_persistent_rule(Fault::Fail, |request| {
            request.operation == StoreOperation::Put && request.path().contains("/references/")
        });
        let has_summary = || {
            cluster
                .list_paths()
                .iter()
                .any(|it| it.contains("/references/"))
        };
        let pass = cluster.get_coordinator().spawn_cleanup(false).await;
        pass.unwrap().unwrap();
        assert!(!cluster.has_object(&orphan.path) && !has_summary());
        cluster.check_retained_versions().await;
        refusal.disable();
        cluster.run_cleanup().await;
        assert!(has_summary());
    });
}
