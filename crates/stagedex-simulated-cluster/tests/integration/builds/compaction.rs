//! Compaction, and its races with writers, other builds and damage.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use roaring::RoaringBitmap;
use stagedex_build::{BuildRequest, LogEntry};
use stagedex_core::{DeletionFile, ErrorKind, RowAddress};
use stagedex_simulated_cluster::{Row, create_build_request, read_fragment, read_rows};
use stagedex_simulation::Fault;
use stagedex_simulation::Operation::{Get, Put};
use stagedex_table::{
    Change, CommitRequest, Manifest, OpenRequest, Operation, RowUpdate, TableLayout,
    TransactionStatus,
};

use crate::builds::fixture::*;

/// No other change of rows may be in progress.
pub async fn delete_rows(cluster: &Fixture, fragment_id: u32, offsets: Range<u32>) {
    let (store, client) = (
        cluster.simulation.store(),
        cluster.create_client(&cluster.simulation.test_node()),
    );
    let status = client.open(TABLE, OpenRequest::new(Operation::Delete, None));
    let TransactionStatus::Open(open) = status.await.unwrap() else {
        unreachable!("the request has no idempotency key")
    };
    let manifest = cluster.load_latest_manifest(TABLE).await.unwrap();
    let fragment = manifest.find_fragment(fragment_id).unwrap();
    let live_rows = read_fragment(&store, fragment).await.unwrap();
    let mut deleted = RoaringBitmap::from_iter(0..fragment.row_count);
    deleted -= RoaringBitmap::from_iter(live_rows.iter().map(|(offset, _)| offset));
    deleted.insert_range(offsets);
    let path = TableLayout::new(TABLE).get_file_path(open.transaction.id, "deletions");
    let deletions = DeletionFile::new(
        store
            .write_file(&path, vec![DeletionFile::encode_offsets(&deleted)])
            .await
            .unwrap(),
        deleted
            .iter()
            .map(|offset| RowAddress::new(fragment_id, offset))
            .collect(),
    );
    let change = Change::Update(RowUpdate {
        evaluated_version: manifest.version.number,
        new_rows: None,
        deletions: vec![(fragment_id, deletions)],
        row_count: 0,
        derived_files: Vec::new(),
    });
    let outcome = client.commit_and_close(TABLE, CommitRequest::new(open.transaction.id, change));
    outcome.await.unwrap().to_result().unwrap();
}

pub async fn read_latest_rows(cluster: &Fixture) -> Vec<Row> {
    read_rows(&cluster.simulation.store(), &*cluster.verify_latest().await)
        .await
        .unwrap()
}

fn count_stored_rows(manifest: &Manifest) -> u32 {
    manifest.fragments.iter().map(|f| f.row_count).sum()
}

#[test]
fn carried_deletion_file_that_is_lost_before_the_commit_is_written_again() {
    // The first read of the file follows its upload, and the second precedes the commit.
    for read_count in [0, 1] {
        run_scenario(SMALL, async |cluster| {
            cluster.time_build().await;
            delete_rows(cluster, 0, 100..200).await;
            let store = cluster.simulation.object_store();
            let operation = [Put, Get][read_count];
            let request = store.add_rule(Fault::HoldResponse, move |request| {
                request.operation == operation && request.path().contains("/deletions-")
            });
            let build_id = cluster.submit_default_build().await;
            cluster.wait_for_stage("compact").await;
            delete_rows(cluster, 0, 50..250).await;
            let expected = read_latest_rows(cluster).await;
            assert!(store.remove_object(request.wait_until_matched().await.path()));
            request.release();
            cluster.expect_commit(&build_id).await;
            assert_eq!(read_latest_rows(cluster).await, expected);
        });
    }
}

#[test]
fn rebuild_erases_deleted_rows_and_carries_later_deletions_over() {
    for has_failover in [false, true] {
        run_scenario(SMALL, async |cluster| {
            cluster.append_fragment(10).await;
            cluster.time_build().await;
            delete_rows(cluster, 0, 100..200).await;
            let seal = cluster
                .simulation
                .object_store()
                .add_rule(Fault::HoldResponse, |request| {
                    decode_entries(request).contains(&LogEntry::Seal)
                });
            let build_id = cluster.submit_default_build().await;
            cluster.wait_for_stage("compact").await;
            delete_rows(cluster, 0, 50..250).await;
            cluster.sleep(Duration::from_secs(1)).await;
            cluster.append_fragment(30).await;
            seal.wait_until_matched().await;
            // The first range spans both new fragments, and the second is a whole source.
            delete_rows(cluster, 0, 400..500).await;
            delete_rows(cluster, 1, 0..10).await;
            let expected = read_latest_rows(cluster).await;
            if has_failover {
                cluster.wait_for_leader().await.node.kill();
            }
            seal.release();
            let manifest = cluster.load_committed_manifest(&build_id).await;
            assert!(is_fully_covered(&manifest));
            assert_eq!((count_stored_rows(&manifest), expected.len()), (740, 530));
            assert_eq!(read_latest_rows(cluster).await, expected);
            assert_eq!(
                count_stored_rows(&*cluster.build_shards(&[], None).await),
                530
            );
            assert_eq!(read_latest_rows(cluster).await, expected);
        });
    }
}

#[test]
fn only_a_build_of_all_indexes_compacts_or_purges() {
    run_scenario(SMALL, async |cluster| {
        cluster.time_build().await;
        delete_rows(cluster, 0, 0..400).await;
        assert_eq!(
            count_stored_rows(&*cluster.build_shards(&["vector"], None).await),
            800
        );
        let request = BuildRequest {
            purge: true,
            ..create_build_request(&["vector"])
        };
        let error = cluster.submit_request(TABLE, &request).await.unwrap_err();
        assert_eq!(error.kind, ErrorKind::InvalidInput);
        assert!(error.message.contains("scalar"), "{error}");
    });
}

#[test]
fn purge_adopts_the_index_of_an_earlier_build_across_a_leader_change() {
    run_scenario(SMALL, async |cluster| {
        cluster.time_build().await;
        delete_rows(cluster, 0, 0..400).await;
        let first = cluster.submit_build(TABLE, &["other"]).await.unwrap();
        let request = BuildRequest {
            purge: true,
            ..BuildRequest::default()
        };
        let purge = cluster.submit_request(TABLE, &request).await.unwrap();
        cluster.expect_commit(&first.build_id).await;
        cluster.wait_for_leader().await.node.kill();
        cluster.expect_commit(&purge.build_id).await;
        let manifest = cluster.verify_latest().await;
        assert_eq!(count_stored_rows(&manifest), 400);
        assert_eq!(manifest.indexes.len(), INDEXES.len() + 1);
        for index in &manifest.indexes {
            assert!(manifest.list_uncovered_fragments(index).is_empty());
        }
    });
}

#[test]
fn rebuild_and_build_of_another_index_both_commit_in_either_order() {
    let (rebuild, other): (&[&str], &[&str]) = (&INDEXES, &["other"]);
    for (order, expected_row_count) in [([rebuild, other], 400), ([other, rebuild], 800)] {
        run_scenario(SMALL, async |cluster| {
            cluster.time_build().await;
            delete_rows(cluster, 0, 0..400).await;
            let first = cluster.submit_build(TABLE, order[0]).await.unwrap();
            let second = cluster.submit_build(TABLE, order[1]).await.unwrap();
            cluster.wait_for_leader().await.node.kill();
            cluster.expect_commit(&first.build_id).await;
            cluster.expect_commit(&second.build_id).await;
            let manifest = cluster.verify_latest().await;
            assert_eq!(count_stored_rows(&manifest), expected_row_count);
            for index in &manifest.indexes {
                assert!(
                    index
                        .compute_coverage()
                        .iter()
                        .eq(manifest.fragments.iter().map(|f| f.id))
                );
            }
        });
    }
}

#[test]
fn lost_fragment_is_written_and_indexed_again() {
    run_scenario(SMALL, async |cluster| {
        cluster.time_build().await;
        delete_rows(cluster, 0, 0..1).await;
        let build_id = cluster.submit_default_build().await;
        cluster
            .wait_until(|| cluster.find_files("j2-t0-").pop())
            .await;
        delete_rows(cluster, 0, 390..410).await;
        let expected = read_latest_rows(cluster).await;
        for path in cluster.find_files("-1-data") {
            cluster.simulation.object_store().remove_object(&path);
        }
        cluster.expect_commit(&build_id).await;
        assert!(!cluster.find_files("j0-t0-g1-").is_empty());
        assert_eq!(read_latest_rows(cluster).await, expected);
    });
}

#[test]
fn kept_fragments_are_indexed_beside_the_compaction_through_faults() {
    for (has_failover, has_lost_fragment) in [(false, false), (true, false), (false, true)] {
        run_scenario(SMALL, async |cluster| {
            for _ in 0..4 {
                cluster.append_large_fragment(TABLE, 400).await.unwrap();
            }
            let base = cluster.build_shards(&INDEXES, Some(2)).await;
            delete_rows(cluster, 0, 0..100).await;
            let request = BuildRequest {
                shard_count: Some(2),
                ..create_build_request(&INDEXES)
            };
            let build_id = cluster
                .submit_request(TABLE, &request)
                .await
                .unwrap()
                .build_id;
            cluster.wait_for_stage("compact").await;
            if has_failover {
                cluster.wait_for_leader().await.node.kill();
            }
            cluster.append_fragment(30).await;
            // Jobs 1 and 2 index the kept fragments, and job 3 is the vector index.
            cluster
                .wait_until(|| cluster.find_files("j3-t0-").pop())
                .await;
            for path in cluster
                .find_files("-1-data")
                .iter()
                .filter(|_| has_lost_fragment)
            {
                cluster.simulation.object_store().remove_object(path);
            }
            cluster.append_fragment(20).await;
            delete_rows(cluster, 0, 390..410).await;
            delete_rows(cluster, 1, 0..10).await;
            let expected = BTreeSet::from_iter(read_latest_rows(cluster).await);

            let stages = cluster.expect_commit(&build_id).await.stages;
            let find_stage = |name| stages.iter().find(|stage| stage.name == name).unwrap();
            assert!(find_stage("scan").start_ms < find_stage("compact").end_ms);
            assert_eq!(
                cluster.find_files("j0-t0-g1-").is_empty(),
                !has_lost_fragment
            );
            let manifest = cluster.verify_latest().await;
            assert!(is_fully_covered(&manifest));
            assert_eq!(count_stored_rows(&manifest), 2350);
            assert_eq!(manifest.assign_shards()[..4], base.assign_shards()[1..]);
            assert_eq!(
                BTreeSet::from_iter(read_latest_rows(cluster).await),
                expected
            );
        });
    }
}

#[test]
fn preview_of_a_compaction_has_the_files_and_shards_of_its_commit() {
    run_scenario(SMALL, async |cluster| {
        cluster.append_fragment(800).await;
        cluster.build_shards(&INDEXES, Some(2)).await;
        cluster.tier.lock().max_shard_bytes = Some(2000);
        cluster.tier.lock().load_time = LEASE_TIMEOUT;
        delete_rows(cluster, 0, 0..1).await;
        let build_id = cluster.submit_default_build().await;
        cluster.sleep(PAUSE).await;
        let change = cluster
            .tier
            .lock()
            .announcements
            .values()
            .next()
            .cloned()
            .unwrap();
        let preview = cluster
            .verify_latest()
            .await
            .preview_change(build_id.parse().unwrap(), &change);
        assert_eq!(preview.assign_shards(), [1, 0, 0]);
        assert_eq!(preview, *cluster.load_committed_manifest(&build_id).await);
    });
}

#[test]
fn auto_index_bounds_tiny_fragments_while_a_rebuild_waits_for_the_tier() {
    let shape = Shape {
        row_count: 10,
        ..AUTO_INDEXED
    };
    for failover_index in [None, Some(40), Some(79)] {
        run_scenario(shape, async |cluster| {
            cluster.time_build().await;
            cluster.tier.lock().lacks_capacity = true;
            let build_id = cluster.submit_default_build().await;
            cluster.sleep(PAUSE).await;
            for index in 0..80 {
                cluster.append_fragment(1).await;
                cluster.sleep(Duration::from_secs(1)).await;
                // A new leader first indexes the appended fragments, which then stay.
                assert!(cluster.verify_latest().await.fragments.len() <= 32);
                assert!(
                    cluster
                        .get_head(TABLE)
                        .unwrap()
                        .compacted_fragments
                        .is_empty()
                );
                if Some(index) == failover_index {
                    cluster.wait_for_leader().await.node.kill();
                }
            }
            let appends = async {
                for _ in 0..20 {
                    cluster.append_fragment(1).await;
                }
            };
            cluster.tier.lock().lacks_capacity = false;
            futures::join!(appends, cluster.expect_commit(&build_id));
            cluster.sleep(PAUSE).await;
            let manifest = cluster.verify_latest().await;
            assert!(is_fully_covered(&manifest) && manifest.count_live_rows() == 110);
            assert_eq!(manifest.indexes[0].build_id.to_string(), build_id);
            assert!(cluster.get_head(TABLE).unwrap().first_unread_ids.is_empty());
        });
    }
}

#[test]
fn auto_index_bounds_tiny_fragments() {
    run_scenario(
        Shape {
            row_count: 10,
            ..AUTO_INDEXED
        },
        async |cluster| {
            cluster.time_build().await;
            for row_count in 11..100 {
                cluster.append_fragment(1).await;
                cluster.sleep(Duration::from_secs(1)).await;
                let manifest = cluster.verify_latest().await;
                assert_eq!(manifest.count_live_rows(), row_count);
                assert!(manifest.fragments.len() <= 16);
            }
            cluster.sleep(PAUSE).await;
            let manifest = cluster.verify_latest().await;
            assert!(is_fully_covered(&manifest) && manifest.fragments.len() < 8);
            cluster.sleep(PAUSE).await;
            assert_eq!(cluster.verify_latest().await, manifest);
        },
    );
}
