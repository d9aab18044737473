//! The repair of a damaged head or archive.

use futures::FutureExt;
use futures::future::{join, join_all};
use stagedex_core::{Error, ErrorKind, Result};
use stagedex_simulation::{self as simulation, Fault};
use stagedex_table::*;

use crate::cluster::*;

impl Cluster {
    /// Runs a repair on the current leader. Its lease ends when the next one starts.
    pub fn spawn_repair(
        &self,
        dry_run: bool,
        manifest: Option<ObjectId>,
    ) -> simulation::JoinHandle<Result<RepairReport>> {
        let (Coordinator { node, leader, .. }, cluster) = (self.get_coordinator(), self.clone());
        let (node_id, manifest) = (node.id(), manifest.map(|id| id.to_string()));
        node.spawn(async move {
            let check_lease = || {
                let has_lease = cluster.get_coordinator().node.id() == node_id;
                std::future::ready(
                    has_lease
                        .then_some(())
                        .ok_or(Error::unavailable("no lease")),
                )
                .boxed()
            };
            leader
                .repair_table(TABLE, &RepairOptions { dry_run, manifest }, &check_lease)
                .await
        })
    }

    pub async fn repair_table(&self, manifest: Option<ObjectId>) -> RepairReport {
        let report = self.spawn_repair(false, manifest).await.unwrap().unwrap();
        assert_eq!(report.state, RepairState::Repaired);
        assert_eq!(self.plan_repair().await, RepairReport::default());
        report
    }

    /// Checks that the dry run changes nothing.
    pub async fn plan_repair(&self) -> RepairReport {
        let objects = self.simulation.object_store();
        let get_state = || {
            (
                objects.list_paths(""),
                objects.get_object(&self.layout.get_head_path()),
            )
        };
        let state = get_state();
        let report = self.spawn_repair(true, None).await.unwrap().unwrap();
        assert_eq!(get_state(), state);
        report
    }

    /// Starts a leader without a cache too. Returns the lost head.
    pub fn damage_head(&self) -> Head {
        let head = self.get_head();
        self.simulation
            .object_store()
            .corrupt_object(&self.layout.get_head_path());
        self.start_leader(create_settings());
        head
    }

    pub fn damage_metadata(&self, id: ObjectId) {
        assert!(
            self.simulation
                .object_store()
                .corrupt_object(&self.layout.get_metadata_path(id))
        );
    }

    pub async fn append_keys(&self, keys: std::ops::Range<u32>) {
        for key in keys {
            self.try_append(&key.to_string()).await.unwrap();
        }
    }

    /// Repeats the appends `0..key_count`, adds one, and checks the table before and after its expiry.
    pub async fn check_recovery(&self, key_count: u32) {
        assert_eq!(self.verify_archive().await, []);
        self.append_keys(0..key_count + 1).await;
        self.run_cleanup().await;
        self.check_retained_versions().await;
        self.run_cleanup_for(MINUTE * 25).await;
        assert_eq!(self.count_versions().await, 1);
        assert_eq!(
            self.load_latest().await.count_live_rows(),
            u64::from(key_count) + 1
        );
    }

    async fn count_versions(&self) -> usize {
        self.start_reader()
            .1
            .list_versions(TABLE)
            .await
            .unwrap()
            .len()
    }
}

#[test]
fn head_with_a_current_checkpoint_is_repaired_without_a_choice() {
    for is_missing in [false, true] {
        run_scenario(async |cluster| {
            cluster.append_keys(0..40).await;
            let open_append = cluster.prepare_append(1).await;
            cluster.run_cleanup().await;
            let without_files = cluster.open_transaction(Operation::Append).await.id;
            cluster.damage_head();
            if is_missing {
                cluster
                    .simulation
                    .object_store()
                    .remove_object(&cluster.layout.get_head_path());
            }
            assert_eq!(cluster.plan_repair().await.state, RepairState::Repairable);
            // The open append has a file, so it may have committed version 42.
            let version = cluster.repair_table(None).await.version;
            assert_eq!(version, Some(43 + Head::VERSION_MARGIN));
            assert_eq!(cluster.count_versions().await, 42);
            assert!(cluster.get_head().is_closed(without_files));
            assert_eq!(
                get_error_kind(cluster.commit_transaction(open_append).await),
                ErrorKind::Conflict
            );
            cluster.check_recovery(40).await;
        });
    }
}

#[test]
fn leader_that_wrote_the_damaged_head_loses_nothing() {
    run_scenario(async |cluster| {
        cluster.append_keys(0..3).await;
        let open_append = cluster.prepare_append(1).await;
        cluster
            .simulation
            .object_store()
            .corrupt_object(&cluster.layout.get_head_path());
        let report = cluster.repair_table(None).await;
        assert_eq!((report.version, report.losses), (Some(4), vec![]));
        cluster.commit_transaction(open_append).await.unwrap();
    });
}

#[test]
fn commits_after_the_checkpoint_are_recovered_with_their_idempotency_keys() {
    for has_checkpoint in [false, true] {
        run_scenario(async |cluster| {
            cluster.append_keys(0..5).await;
            if has_checkpoint {
                cluster.run_cleanup().await;
            }
            cluster.append_keys(5..40).await;
            let latest = cluster.damage_head().latest.unwrap();
            cluster.repair_table(Some(latest.manifest)).await;
            assert_eq!(cluster.count_versions().await, 42);
            cluster.check_recovery(40).await;
        });
    }
}

#[test]
fn manifest_of_a_delayed_swap_needs_a_choice_and_its_ids_are_not_reused() {
    run_scenario(async |cluster| {
        cluster.append_keys(0..2).await;
        let request = cluster.prepare_append(7).await;
        let swap = cluster
            .simulation
            .object_store()
            .add_rule(Fault::HoldRequest, is_head_swap);
        let commit = cluster.spawn_commit(request);
        swap.wait_until_matched().await;
        let old_leader = cluster.get_coordinator().node;
        old_leader.pause();
        let latest = cluster.damage_head().latest.unwrap();

        let report = cluster.plan_repair().await;
        let candidates = report
            .candidates
            .iter()
            .map(|it| (it.version, it.row_count, it.is_committed));
        assert_eq!(Vec::from_iter(candidates), [(4, 9, false), (3, 2, true)]);
        assert_eq!(report.state, RepairState::NeedsManifest);
        let unknown = ObjectId {
            nonce: 0,
            ..latest.manifest
        };
        for (manifest, expected) in [
            (None, ErrorKind::Conflict),
            (Some(unknown), ErrorKind::InvalidInput),
        ] {
            assert_eq!(
                get_error_kind(cluster.spawn_repair(false, manifest).await.unwrap()),
                expected
            );
        }
        let report = cluster.repair_table(Some(latest.manifest)).await;
        assert_eq!(report.version, Some(5 + Head::VERSION_MARGIN));
        assert!(
            report.losses.concat().contains("after version 3"),
            "{report:?}"
        );
        swap.release();
        old_leader.resume();
        commit.await.unwrap().unwrap_err();
        cluster.check_recovery(2).await;
        let ids = Vec::from_iter(cluster.load_latest().await.fragments.iter().map(|it| it.id));
        assert_eq!(ids, [0, 1, 3]);
    });
}

#[test]
fn failed_repair_does_not_prove_the_commit_of_its_manifest() {
    run_scenario(async |cluster| {
        cluster.append_keys(0..3).await;
        let latest = cluster.damage_head().latest.unwrap();
        let expected = cluster.plan_repair().await;
        let swap = cluster
            .simulation
            .object_store()
            .add_rule(Fault::DropRequest, is_head_swap);
        cluster.spawn_repair(false, Some(latest.manifest));
        swap.wait_until_matched().await;
        cluster.get_coordinator().node.kill();
        cluster.start_leader(create_settings());
        assert_eq!(cluster.plan_repair().await, expected);
        // The discarded append has released its idempotency key.
        cluster
            .repair_table(Some(expected.candidates[1].manifest))
            .await;
        cluster.check_recovery(3).await;
    });
}

#[test]
fn damaged_last_manifest_needs_a_choice_and_its_ids_are_not_reused() {
    for has_checkpoint in [false, true] {
        run_scenario(async |cluster| {
            cluster.append_keys(0..2).await;
            cluster.run_cleanup().await;
            cluster.append_rows(1).await;
            if has_checkpoint {
                cluster.run_cleanup().await;
            }
            let head = cluster.damage_head();
            cluster.damage_metadata(head.latest.unwrap().manifest);
            let report = cluster.plan_repair().await;
            assert_eq!(
                (report.state, report.candidates[0].version),
                (RepairState::NeedsManifest, 3)
            );
            assert_eq!(
                cluster
                    .repair_table(Some(report.candidates[0].manifest))
                    .await
                    .version,
                Some(5 + Head::VERSION_MARGIN)
            );
            assert!(cluster.get_head().next_fragment_id >= head.next_fragment_id);
            // A retained version with a damaged manifest stops the sweep until it expires.
            let pass = cluster
                .get_coordinator()
                .spawn_cleanup(false)
                .await
                .unwrap();
            assert_eq!(pass.is_err(), has_checkpoint);
            cluster.simulation.sleep(MINUTE * 16).await;
            cluster.check_recovery(2).await;
        });
    }
}

#[test]
fn paused_sweeper_deletes_nothing_that_the_repaired_head_retains() {
    for (operation, prefix) in [
        (simulation::Operation::Put, "checkpoints/"),
        (simulation::Operation::Delete, "tables/"),
    ] {
        run_scenario(async |cluster| {
            cluster.append_rows(1).await;
            cluster.replace_rows().await;
            cluster.run_cleanup().await;
            cluster.simulation.sleep(MINUTE * 16).await;
            let is_match = move |it: &simulation::Request| {
                it.operation == operation && it.path().starts_with(prefix)
            };
            let rule = cluster
                .simulation
                .object_store()
                .add_rule(Fault::HoldRequest, is_match);
            let sweeper = cluster.get_coordinator();
            let pass = sweeper.spawn_cleanup(false);
            rule.wait_until_matched().await;
            sweeper.node.pause();
            cluster.damage_head();
            cluster.repair_table(None).await;
            rule.release();
            sweeper.node.resume();
            let has_swept = pass.await.unwrap().is_ok();
            assert_eq!(has_swept, prefix == "tables/");
            assert_eq!(
                cluster.count_versions().await,
                if has_swept { 2 } else { 4 }
            );
        });
    }
}

#[test]
fn pin_in_the_lost_head_holds_its_version() {
    run_scenario(async |cluster| {
        let pinned = cluster.append_rows(1).await;
        cluster.replace_rows().await;
        cluster.run_cleanup_for(MINUTE * 10).await;
        cluster.simulation.sleep(MINUTE * 4).await;
        let (_, reader) = cluster.start_reader();
        let lease = reader
            .resolve_version(TABLE, ReadTarget::Exact(pinned.number), MINUTE)
            .await
            .unwrap();
        cluster
            .simulation
            .object_store()
            .corrupt_object(&cluster.layout.get_head_path());
        cluster.repair_table(None).await;
        cluster.run_cleanup_for(MINUTE * 10).await;
        cluster.check_files(&lease).await;
        cluster.run_cleanup_for(MINUTE * 10).await;
        assert!(!cluster.is_retained(pinned));
    });
}

#[test]
fn replaced_leader_does_not_repair() {
    run_scenario(async |cluster| {
        let repair = cluster.spawn_repair(false, None);
        cluster.damage_head();
        assert_eq!(
            get_error_kind(repair.await.unwrap()),
            ErrorKind::Unavailable
        );
        let manifest = cluster.plan_repair().await.candidates[0].manifest;
        cluster.repair_table(Some(manifest)).await;
        assert_eq!(cluster.get_head().epoch, 2);
    });
}

#[test]
fn damaged_checkpoint_brings_back_no_version_that_may_have_been_swept() {
    run_scenario(async |cluster| {
        cluster.append_keys(0..2).await;
        cluster.run_cleanup().await;
        cluster.append_keys(2..4).await;
        cluster.run_cleanup().await;
        let (objects, head) = (cluster.simulation.object_store(), cluster.damage_head());
        let prefix = format!(
            "{}/{}-",
            cluster.layout.get_checkpoint_prefix(),
            head.sequence
        );
        objects.corrupt_object(&objects.list_paths(&prefix)[0]);
        let report = cluster
            .repair_table(Some(head.latest.unwrap().manifest))
            .await;
        assert!(
            report.losses.concat().contains("4 earlier versions"),
            "{report:?}"
        );
        assert_eq!(cluster.count_versions().await, 2);
        cluster.check_recovery(4).await;
    });
}

#[test]
fn dropped_table_stays_dropped_and_its_name_is_reusable() {
    run_scenario(async |cluster| {
        let dropped = cluster.append_rows(1).await;
        cluster.client.drop_table(TABLE, None).await.unwrap();
        cluster.run_cleanup().await;
        cluster.damage_head();
        assert_eq!(cluster.repair_table(None).await.version, None);
        let created = cluster
            .client
            .create_table(TABLE, "id", true, None)
            .await
            .unwrap();
        assert!(created.version.serial() > dropped.serial() && cluster.is_retained(dropped));
        cluster.check_recovery(0).await;
        assert!(!cluster.is_retained(dropped));
    });
}

#[test]
fn damaged_archive_is_rebuilt_without_a_new_version_or_an_abort() {
    // The bits select the record, and the chunks of versions, of builds and of other outcomes.
    for selection in [0b0001, 0b0010, 0b0100, 0b1000, 0b1111] {
        run_scenario(async |cluster| {
            cluster.build_index("index", &[]).await;
            cluster.append_keys(0..40).await;
            let open_append = cluster.prepare_append(1).await;
            cluster.run_cleanup().await;
            let archive = cluster.get_archive();
            let record_id = cluster.get_head().archive.unwrap();
            let ids = [
                record_id,
                archive.versions[0].1,
                archive.build_outcomes[0],
                archive.other_outcomes[0],
            ];
            for index in (0..ids.len()).filter(|index| selection >> index & 1 == 1) {
                cluster.damage_metadata(ids[index]);
            }
            let leader = cluster.start_leader(create_settings()).leader;
            assert_eq!(cluster.plan_repair().await.state, RepairState::Repairable);
            assert_eq!(cluster.repair_table(None).await.version, Some(42));
            assert_eq!(cluster.count_versions().await, 42);
            assert_eq!(leader.list_builds(TABLE).await.unwrap().len(), 1);
            cluster.commit_transaction(open_append).await.unwrap();
            cluster.client.restore_table(TABLE, 42, None).await.unwrap();
            cluster.check_recovery(40).await;
        });
    }
}

#[test]
fn archive_of_many_versions_is_repaired_under_continuous_commits() {
    run_seed(0, async |cluster| {
        cluster.append_keys(0..3000).await;
        cluster.run_cleanup().await;
        cluster.damage_metadata(cluster.get_archive().versions[1].1);
        cluster.start_leader(create_settings());
        let start_time = cluster.simulation.now();
        let repair = async {
            let report = cluster.spawn_repair(false, None).await.unwrap().unwrap();
            println!(
                "the repair took {:?}",
                cluster.simulation.now() - start_time
            );
            report
        };
        let (report, ()) = futures::join!(repair, cluster.append_keys(3000..3200));
        assert!(
            report.state == RepairState::Repaired && report.version < Some(3200),
            "{report:?}"
        );
        assert_eq!(cluster.count_versions().await, 3201);
    });
}

/// A chunk never has the latest version, so it proves only the earlier commits of the last swap.
#[test]
fn archive_chunk_of_a_failed_swap_hides_no_commit_of_the_previous_one() {
    for is_damaged in [false, true] {
        run_scenario(async |cluster| {
            cluster.append_keys(0..28).await;
            let mut requests = Vec::new();
            for _ in 0..3 {
                requests.push(cluster.prepare_append(1).await);
            }
            let objects = cluster.simulation.object_store();
            let swap = objects.add_rule(Fault::Delay(SECOND), is_head_swap);
            let other = cluster
                .client
                .open(TABLE, OpenRequest::new(Operation::Append, None));
            let commits = async {
                swap.wait_until_matched().await;
                join_all(requests.into_iter().map(|it| cluster.spawn_commit(it))).await
            };
            _ = join(other, commits).await;
            let (latest, paths) = (cluster.get_head().latest.unwrap(), cluster.list_paths());
            objects.remove_object(&cluster.layout.get_head_path());
            cluster.try_append("refused").await.unwrap_err();
            assert!(
                cluster.list_paths().len() > paths.len(),
                "no chunk was written"
            );

            cluster.start_leader(create_settings());
            if is_damaged {
                cluster.damage_metadata(latest.manifest);
                let report = cluster.plan_repair().await;
                assert_eq!(report.state, RepairState::NeedsManifest);
                cluster
                    .repair_table(Some(report.candidates[0].manifest))
                    .await;
            } else {
                cluster.repair_table(None).await;
            }
            let row_count = cluster.load_latest().await.count_live_rows();
            assert_eq!(row_count, 31 - u64::from(is_damaged));
        });
    }
}

#[test]
fn version_is_neither_expired_nor_absent_while_its_head_is_missing() {
    run_scenario(async |cluster| {
        cluster.append_keys(0..3).await;
        let (reader, path) = (cluster.start_reader().1, cluster.layout.get_head_path());
        let resolve = |target| reader.resolve_version(TABLE, target, MINUTE);
        resolve(ReadTarget::Strong).await.unwrap();
        cluster.simulation.object_store().remove_object(&path);
        // The first request still has a fresh view of the lost head.
        for _ in 0..3 {
            let expected = ErrorKind::DamagedFile { path: path.clone() };
            let result = resolve(ReadTarget::Exact(2)).await;
            assert_eq!(get_error_kind(result), expected);
            cluster.simulation.sleep(SECOND * 2).await;
        }
        cluster.repair_table(None).await;
        resolve(ReadTarget::Exact(2)).await.unwrap();
    });
}
