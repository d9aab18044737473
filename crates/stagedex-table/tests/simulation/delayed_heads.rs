//! Requests that write a head, and that arrive after a later head has been lost.

use stagedex_core::{ErrorKind, Result};
use stagedex_simulation::Operation::{Create, Update};
use stagedex_simulation::{Fault, Rule};
use stagedex_table::*;

use crate::cluster::*;

/// With `is_overwritten`, the key gets content whose ETag is the same in every call.
async fn lose_head(cluster: &Cluster, is_overwritten: bool) {
    let (simulation, path) = (&cluster.simulation, cluster.layout.get_head_path());
    if is_overwritten {
        let store = simulation.store();
        store.write_file(&path, Vec::new()).await.unwrap();
    } else {
        simulation.object_store().remove_object(&path);
    }
}

/// Holds the first attempt of the next write of a placeholder, and that of the next write of a head.
fn hold_head_writes(cluster: &Cluster) -> [Rule; 2] {
    [true, false].map(|is_placeholder| {
        let objects = cluster.simulation.object_store();
        objects.add_rule(Fault::HoldRequest, move |request| {
            let head = request.decode_record::<Head>();
            matches!(request.operation, Create | Update)
                && head.is_some_and(|head| head.is_unwritten() == is_placeholder)
        })
    })
}

async fn release_in_order(cluster: &Cluster, rules: [Rule; 2]) {
    for rule in rules {
        rule.release();
        cluster.simulation.sleep(SECOND).await;
    }
}

async fn count_rows(reader: &TableReader) -> Result<u64> {
    let lease = reader.resolve_version(TABLE, ReadTarget::Strong, MINUTE);
    Ok(lease.await?.manifest().count_live_rows())
}

fn create_damage_kind(cluster: &Cluster) -> ErrorKind {
    let path = cluster.layout.get_head_path();
    ErrorKind::DamagedFile { path }
}

#[test]
fn delayed_requests_of_a_repair_bring_back_no_head() {
    for is_overwritten in [false, true] {
        run_scenario(async |cluster| {
            cluster.append_keys(0..1).await;
            lose_head(&cluster, is_overwritten).await;
            let rules = hold_head_writes(&cluster);
            cluster.repair_table(None).await;
            cluster.append_keys(1..3).await;
            let latest = cluster.get_head().latest.unwrap();

            lose_head(&cluster, is_overwritten).await;
            cluster.start_leader(create_settings());
            release_in_order(&cluster, rules).await;
            let result = count_rows(&cluster.start_reader().1).await;
            assert_eq!(get_error_kind(result), create_damage_kind(&cluster));
            cluster.repair_table(Some(latest.manifest)).await;
            cluster.check_recovery(3).await;
        });
    }
}

#[test]
fn delayed_requests_of_a_creation_bring_back_no_head() {
    run_scenario(async |cluster| {
        let objects = cluster.simulation.object_store();
        for path in objects.list_paths("") {
            objects.remove_object(&path);
        }
        cluster.start_leader(create_settings());
        let rules = hold_head_writes(&cluster);
        let creation = cluster.client.create_table(TABLE, "id", true, None);
        creation.await.unwrap();
        cluster.append_keys(0..2).await;
        let latest = cluster.get_head().latest.unwrap();

        lose_head(&cluster, false).await;
        cluster.start_leader(create_settings());
        release_in_order(&cluster, rules).await;
        let creation = cluster.client.create_table(TABLE, "id", true, None);
        assert_eq!(get_error_kind(creation.await), create_damage_kind(&cluster));
        cluster.repair_table(Some(latest.manifest)).await;
        cluster.check_recovery(2).await;
    });
}

/// The first leader has checked its lease and made its plan before the other repair.
#[test]
fn repair_does_not_write_a_plan_that_precedes_its_placeholder() {
    run_scenario(async |cluster| {
        cluster.append_keys(0..1).await;
        cluster.run_cleanup().await;
        lose_head(&cluster, false).await;
        let objects = cluster.simulation.object_store();
        let write = objects.add_rule(Fault::HoldRequest, |request| request.operation == Create);
        let (old_leader, repair) = (cluster.get_coordinator(), cluster.spawn_repair(false, None));
        write.wait_until_matched().await;
        old_leader.node.pause();
        cluster.start_leader(create_settings());
        cluster.repair_table(None).await;
        cluster.append_keys(1..3).await;

        lose_head(&cluster, false).await;
        write.release();
        old_leader.node.resume();
        assert!(repair.await.unwrap().unwrap_err().is_retryable());
        assert!(cluster.get_head().is_unwritten());
        cluster.repair_table(None).await;
        cluster.check_recovery(3).await;
    });
}

#[test]
fn table_is_damaged_and_not_absent_after_an_interrupted_repair() {
    run_scenario(async |cluster| {
        cluster.append_keys(0..1).await;
        cluster.run_cleanup().await;
        cluster.damage_head();
        let objects = cluster.simulation.object_store();
        let write = objects.add_rule(Fault::HoldResponse, is_head_swap);
        cluster.spawn_repair(false, None);
        write.wait_until_matched().await;
        cluster.get_coordinator().node.kill();
        cluster.start_leader(create_settings());

        let (reader, expected) = (cluster.start_reader().1, create_damage_kind(&cluster));
        assert_eq!(get_error_kind(count_rows(&reader).await), expected);
        assert_eq!(get_error_kind(cluster.try_append("1").await), expected);
        let tables = reader.list_tables_with_damage().await.unwrap();
        assert!(matches!(&tables[..], [(_, Some(error))] if error.kind == expected));
        cluster.repair_table(None).await;
        cluster.check_recovery(1).await;
    });
}

/// No condition fences a request on a store that applies `If-Match` to a missing key.
#[test]
fn reader_refuses_an_older_head_than_it_has_seen() {
    run_scenario(async |cluster| {
        let objects = cluster.simulation.object_store();
        objects.set_accepts_update_of_missing_key(true);
        let swap = objects.add_rule(Fault::HoldRequest, is_head_swap);
        cluster.append_keys(0..2).await;
        let (reader, newest) = (cluster.start_reader().1, cluster.get_head());
        assert_eq!(count_rows(&reader).await.unwrap(), 2);

        lose_head(&cluster, false).await;
        swap.release();
        cluster.simulation.sleep(SECOND).await;
        assert!(cluster.get_head().sequence < newest.sequence);
        let error = count_rows(&reader).await.unwrap_err();
        assert!(error.message.contains("it is an older copy"), "{error}");

        let (store, path) = (cluster.simulation.store(), cluster.layout.get_head_path());
        store.put_record(&path, &newest).await.unwrap();
        cluster.simulation.sleep(MINUTE).await;
        assert_eq!(count_rows(&reader).await.unwrap(), 2);
    });
}

/// Starts a leader that has found that the store applies `If-Match` to a missing key.
async fn start_leader_on_minio(cluster: &Cluster) -> Coordinator {
    let objects = cluster.simulation.object_store();
    objects.set_accepts_update_of_missing_key(true);
    let node = cluster.simulation.add_node("leader");
    let store = node.store();
    store.probe_updates_of_missing_keys().await.unwrap();
    cluster.start_leader_on(node, store, create_settings())
}

#[test]
fn late_swap_on_minio_hides_no_commit() {
    for lost_count in [1, 4] {
        run_scenario(async |cluster| {
            start_leader_on_minio(&cluster).await;
            cluster.append_keys(0..1).await;
            let objects = cluster.simulation.object_store();
            let swap = objects.add_rule(Fault::HoldRequest, is_head_swap);
            cluster.open_transaction(Operation::Append).await;
            // Its head is the one that comes back, with the same ETag.
            let idle_reader = cluster.start_reader().1;
            assert_eq!(count_rows(&idle_reader).await.unwrap(), 1);
            cluster.append_keys(1..1 + lost_count).await;
            let (paths, latest) = (cluster.list_paths(), cluster.get_head().latest.unwrap());

            lose_head(&cluster, false).await;
            swap.release();
            cluster.simulation.sleep(SECOND).await;
            assert_ne!(cluster.get_head().latest, Some(latest));
            let coordinator = start_leader_on_minio(&cluster).await;
            let expected = create_damage_kind(&cluster);
            for reader in [idle_reader, cluster.start_reader().1] {
                assert_eq!(get_error_kind(count_rows(&reader).await), expected);
            }
            assert_eq!(get_error_kind(cluster.try_append("new").await), expected);
            let pass = coordinator.spawn_cleanup(false).await.unwrap();
            assert_eq!(get_error_kind(pass), expected);
            assert_eq!(cluster.list_paths(), paths);

            let report = cluster.repair_table(None).await;
            assert!(report.version > Some(latest.id.number));
            cluster.check_recovery(1 + lost_count).await;
        });
    }
}

#[test]
fn replaced_leader_acknowledges_no_commit_on_a_lost_head_on_minio() {
    run_scenario(async |cluster| {
        let old_leader = start_leader_on_minio(&cluster).await.leader;
        let request = cluster.prepare_append(7).await;
        start_leader_on_minio(&cluster).await;
        cluster.append_keys(0..1).await;

        lose_head(&cluster, false).await;
        let (table, command) = (TABLE.into(), TableCommand::Commit(request));
        let expected = create_damage_kind(&cluster);
        let result = old_leader.handle_request(TableRequest { table, command });
        assert_eq!(get_error_kind(result.await), expected);
        assert_eq!(
            get_error_kind(count_rows(&cluster.start_reader().1).await),
            expected
        );
        let candidates = cluster.plan_repair().await.candidates;
        let committed = candidates.iter().find(|it| it.is_committed).unwrap();
        cluster.repair_table(Some(committed.manifest)).await;
        cluster.check_recovery(1).await;
    });
}

#[test]
fn damaged_watermark_is_replaced_and_other_stores_have_none() {
    run_scenario(async |cluster| {
        let objects = cluster.simulation.object_store();
        let path = cluster.layout.get_checkpoint_prefix() + "/watermark";
        let node = cluster.simulation.add_node("leader");
        let store = node.store();
        store.probe_updates_of_missing_keys().await.unwrap();
        cluster.start_leader_on(node, store, create_settings());
        cluster.append_keys(0..1).await;
        assert!(!cluster.has_object(&path));

        start_leader_on_minio(&cluster).await;
        cluster.append_keys(1..2).await;
        assert!(objects.corrupt_object(&path));
        assert_eq!(count_rows(&cluster.start_reader().1).await.unwrap(), 2);
        start_leader_on_minio(&cluster).await;
        cluster.append_keys(2..3).await;
        cluster
            .simulation
            .store()
            .read_payload(&path)
            .await
            .unwrap();
    });
}
