//! Repairs of a head whose checkpoint is outdated, damaged or was never written.

use stagedex_core::ErrorKind;
use stagedex_simulation::{self as simulation, Fault, run_seeds};
use stagedex_table::*;

use crate::cluster::*;

fn is_checkpoint_write(request: &simulation::Request) -> bool {
    request.operation == simulation::Operation::Put && request.path().starts_with("checkpoints/")
}

impl Cluster {
    /// Returns the candidate that the manual recommends.
    async fn find_newest_candidate(&self) -> Option<ObjectId> {
        let report = self.plan_repair().await;
        report.candidates.first().map(|it| it.manifest)
    }

    async fn damage_and_repair_head(&self) -> RepairReport {
        let lost = self.damage_head();
        let report = self.repair_table(self.find_newest_candidate().await).await;
        let head = self.get_head();
        assert!(head.sequence > lost.sequence && head.next_serial > lost.next_serial);
        assert!(head.next_transaction_number >= lost.next_transaction_number);
        assert!(head.next_fragment_id >= lost.next_fragment_id);
        report
    }

    /// Kills the leader between the swap of a repair and its checkpoint.
    async fn interrupt_repair(&self) {
        self.damage_head();
        let manifest = self.find_newest_candidate().await;
        let objects = self.simulation.object_store();
        let rule = objects.add_rule(Fault::DropRequest, is_checkpoint_write);
        self.spawn_repair(false, manifest);
        rule.wait_until_matched().await;
        self.get_coordinator().node.kill();
        self.start_leader(create_settings());
    }

    fn damage_newest_checkpoint(&self) {
        let objects = self.simulation.object_store();
        let prefix = self.layout.get_checkpoint_prefix() + "/";
        let parse_sequence = |path: &String| {
            let (sequence, _) = path[prefix.len()..].split_once('-').unwrap();
            sequence.parse::<u64>().unwrap()
        };
        let paths = objects.list_paths(&prefix).into_iter();
        if let Some(path) = paths.max_by_key(parse_sequence) {
            objects.corrupt_object(&path);
        }
    }
}

#[test]
fn drop_since_the_last_cleanup_pass_stays() {
    for has_checkpoint in [false, true] {
        run_scenario(async |cluster| {
            cluster.append_rows(1).await;
            if has_checkpoint {
                cluster.run_cleanup().await;
            }
            cluster.client.drop_table(TABLE, None).await.unwrap();
            assert_eq!(cluster.damage_and_repair_head().await.version, None);
        });
    }
}

#[test]
fn repeated_drop_after_a_repair_keeps_the_next_table() {
    run_scenario(async |cluster| {
        cluster.run_cleanup().await;
        let client = &cluster.client;
        client.drop_table(TABLE, Some("drop")).await.unwrap();
        client.create_table(TABLE, "id", true, None).await.unwrap();
        cluster.append_keys(0..2).await;
        cluster.damage_and_repair_head().await;
        client.drop_table(TABLE, Some("drop")).await.unwrap();
        cluster.check_recovery(2).await;
    });
}

#[test]
fn repair_without_a_checkpoint_passes_its_idempotency_keys_to_the_next() {
    for later_key_count in 0..3 {
        run_scenario(async |cluster| {
            cluster.run_cleanup().await;
            cluster.append_keys(0..3).await;
            cluster.interrupt_repair().await;
            cluster.append_keys(3..3 + later_key_count).await;
            cluster.damage_and_repair_head().await;
            cluster.check_recovery(3 + later_key_count).await;
        });
    }
}

#[test]
fn cleanup_replaces_the_damaged_checkpoint_of_an_idle_table() {
    run_scenario(async |cluster| {
        cluster.append_keys(0..3).await;
        cluster.run_cleanup_for(MINUTE * 40).await;
        cluster.damage_newest_checkpoint();
        cluster.run_cleanup().await;
        cluster.damage_head();
        let report = cluster.repair_table(None).await;
        assert!(
            !report.losses.concat().contains("idempotency keys"),
            "{report:?}"
        );
        cluster.check_recovery(3).await;
    });
}

#[test]
fn repair_with_a_damaged_checkpoint_reports_the_loss_of_idempotency_keys() {
    run_scenario(async |cluster| {
        cluster.append_keys(0..3).await;
        cluster.run_cleanup_for(MINUTE * 40).await;
        cluster.damage_newest_checkpoint();
        let report = cluster.damage_and_repair_head().await;
        assert!(
            report.losses.concat().contains("idempotency keys"),
            "{report:?}"
        );
    });
}

#[test]
fn repeated_repairs_with_faulty_checkpoints_lose_no_row() {
    run_seeds(0..100, |seed| {
        run_seed(seed, async |cluster| {
            let (mut first_key, mut key_count) = (0, 0);
            // A damaged checkpoint may have the only copy of the keys of expired versions.
            let mut first_recoverable_key = 0;
            for _ in 0..30 {
                match cluster.simulation.draw_range(0..12) {
                    0 | 1 => drop(cluster.run_cleanup().await),
                    2 => cluster.simulation.sleep(MINUTE * 9).await,
                    3 => {
                        cluster.damage_newest_checkpoint();
                        first_recoverable_key = key_count;
                    }
                    4 => cluster.interrupt_repair().await,
                    5 | 6 => drop(cluster.damage_and_repair_head().await),
                    7 => {
                        let client = &cluster.client;
                        client.drop_table(TABLE, None).await.unwrap();
                        client.create_table(TABLE, "id", true, None).await.unwrap();
                        first_key = key_count;
                    }
                    _ => {
                        cluster.append_keys(key_count..key_count + 1).await;
                        key_count += 1;
                    }
                }
                let row_count = cluster.load_latest().await.count_live_rows();
                assert_eq!(row_count, u64::from(key_count - first_key));
            }
            for key in first_recoverable_key..first_key {
                let result = cluster.try_append(&key.to_string()).await;
                assert_eq!(get_error_kind(result), ErrorKind::Conflict);
            }
            cluster
                .append_keys(first_key.max(first_recoverable_key)..key_count)
                .await;
            let row_count = cluster.load_latest().await.count_live_rows();
            assert_eq!(
                row_count,
                u64::from(key_count - first_key),
                "a repeat was stored"
            );
            cluster.run_cleanup().await;
            cluster.check_retained_versions().await;
        })
    });
}
