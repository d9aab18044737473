//! Nodes that reach each other, but not the store.

use std::sync::atomic::Ordering::Relaxed;

use stagedex_simulation::{Fault, Operation, StoreFaults};
use stagedex_table::{Publisher, Settings};
use stagedex_tier::DEFAULT_TIER_DIRECTORY;

use crate::cluster::{MILLISECOND, SECOND};
use crate::events::{WARM_LATENCY, count_read_bytes, warm_up};
use crate::traffic::run_traffic;
use crate::writer::{SHARD_BYTES, TABLE, run_scenario};

#[test]
fn warm_expensive_queries_succeed_during_a_store_outage() {
    run_scenario(async |cluster, _| {
        warm_up(cluster).await;
        let nodes = cluster.list_nodes();
        for node in &nodes {
            node.node.set_store_reachable(false);
        }
        let (end_time, cpu_time) = (cluster.simulation.now() + 10 * SECOND, 50 * MILLISECOND);
        while cluster.simulation.now() < end_time {
            for node in &nodes {
                // An underestimated query starts in the cheap class.
                for estimate in [cpu_time, MILLISECOND] {
                    let query = async {
                        assert_eq!(
                            node.run_query(TABLE, estimate, cpu_time).await,
                            Some(Ok(()))
                        );
                    };
                    let latency = cluster.measure_duration(query).await;
                    assert!(latency < 2 * cpu_time + WARM_LATENCY, "{latency:?}");
                }
            }
        }
    });
}

#[test]
fn owner_that_cannot_reach_the_store_delays_no_commit() {
    for is_queried in [true, false] {
        run_scenario(async |cluster, writer| {
            if is_queried {
                warm_up(cluster).await;
            }
            let node = cluster.get_node(cluster.simulation.draw_range(0..6)).node;
            node.set_store_reachable(false);
            if is_queried {
                cluster.simulation.sleep(5 * SECOND).await;
            } else {
                // Without queries, only an announcement makes the node check the head.
                let duration = cluster
                    .measure_duration(writer.rebuild_index(TABLE, 3, 1000))
                    .await;
                assert!(duration < 6 * SECOND, "{duration:?}");
            }
            for _ in 0..5 {
                let duration = cluster
                    .measure_duration(writer.rebuild_index(TABLE, 3, 1000))
                    .await;
                assert!(duration < SECOND, "{duration:?}");
                cluster.simulation.sleep(2 * SECOND).await;
            }
        });
    }
}

#[test]
fn store_outage_of_all_owners_delays_commits_by_one_lease_timeout_in_total() {
    run_scenario(async |cluster, writer| {
        warm_up(cluster).await;
        for node in cluster.list_nodes() {
            node.node.set_store_reachable(false);
        }
        let commits = async {
            for _ in 0..5 {
                writer.add_segment(1000).await;
            }
        };
        let duration = cluster.measure_duration(commits).await;
        let lease_timeout = Settings::default().lease_timeout;
        assert!(
            (lease_timeout..lease_timeout * 3 / 2).contains(&duration),
            "{duration:?}"
        );
    });
}

#[test]
fn commit_waits_for_all_owners_if_the_store_is_only_slow() {
    // `latency` applies in each direction. The higher one makes every node's view of the head stale.
    for latency in [SECOND, 2 * SECOND] {
        run_scenario(async |cluster, writer| {
            warm_up(cluster).await;
            let (transaction, change) = writer.create_build(TABLE, 3, SHARD_BYTES, "part").await;
            cluster.simulation.object_store().set_faults(StoreFaults {
                latency: latency..=latency,
                ..StoreFaults::default()
            });
            cluster.simulation.sleep(20 * SECOND).await;
            let start_bytes = count_read_bytes(cluster);
            let publication = writer.publisher.start_publication(TABLE, transaction);
            publication.prepare_change(change).await.unwrap();
            assert_eq!(
                count_read_bytes(cluster) - start_bytes,
                6 * SHARD_BYTES,
                "{latency:?}"
            );
        });
    }
}

#[test]
fn node_without_the_manifest_and_the_store_answers_its_peers() {
    run_scenario(async |cluster, writer| {
        warm_up(cluster).await;
        let owner = cluster.get_node(0);
        owner.node.set_store_reachable(false);
        cluster
            .simulation
            .set_link_blocked(&writer.node, &owner.node, true);
        // Each shard gets a fragment, so an answer from the previous manifest would be wrong.
        writer.append_fragments(TABLE, 3).await;
        cluster.simulation.sleep(SECOND).await;
        owner.backend.shard_task_count.store(0, Relaxed);
        let report = run_traffic(
            cluster,
            &[TABLE],
            |it| it.node.id() != owner.node.id(),
            async {},
        );
        report.await.assert_undisturbed(WARM_LATENCY);
        assert!(owner.backend.shard_task_count.load(Relaxed) > 0);
    });
}

#[test]
fn record_of_a_cut_off_node_is_deleted_only_after_the_node_counts_it_as_expired() {
    run_scenario(async |cluster, _| {
        let (simulation, cut_off) = (&cluster.simulation, cluster.get_node(0));
        let count_records = || {
            simulation
                .object_store()
                .list_paths("query-tier/v6/nodes")
                .len()
        };
        let record_count = count_records();
        cut_off.node.set_nodes_reachable(false);
        simulation.sleep(400 * SECOND).await;
        cut_off.node.set_store_reachable(false);
        let lease_deadline = simulation.now() + Settings::default().pin_ttl / 2;
        while cut_off.tier.peers().is_registered() {
            assert_eq!(count_records(), record_count);
            assert!(simulation.now() < lease_deadline + 91 * SECOND);
            simulation.sleep(SECOND).await;
        }
        assert!(simulation.now() > lease_deadline);
        simulation.sleep(40 * SECOND).await;
        assert_eq!(count_records(), record_count - 1);
    });
}

#[test]
fn delayed_deletion_of_an_expired_record_does_not_hide_a_node_that_registered_again() {
    run_scenario(async |cluster, _| {
        let (simulation, cut_off) = (&cluster.simulation, cluster.get_node(0));
        let store = simulation.object_store();
        let deletions = store.add_persistent_rule(Fault::HoldRequest, |request| {
            request.operation == Operation::Delete && request.path().contains("/nodes/")
        });
        cut_off.node.set_nodes_reachable(false);
        cut_off.node.set_store_reachable(false);
        simulation.sleep(450 * SECOND).await;
        assert!(deletions.match_count() > 0);
        cut_off.node.set_store_reachable(true);
        while !cut_off.tier.peers().is_registered() {
            simulation.sleep(100 * MILLISECOND).await;
        }
        cut_off.node.set_store_reachable(false);
        deletions.release();
        simulation.sleep(SECOND).await;
        let peers = cluster.get_node(1).tier.peers().clone();
        let unconfirmed_urls = peers.confirm_drop(TABLE, 10 * SECOND).await.unwrap();
        assert!(cut_off.tier.peers().is_registered());
        assert_eq!(unconfirmed_urls.len(), 1);
    });
}

#[test]
fn undecodable_node_record_stops_no_node_from_joining() {
    run_scenario(async |cluster, writer| {
        let path = format!("{DEFAULT_TIER_DIRECTORY}/nodes/0123456789abcdef");
        let store = cluster.simulation.store();
        store.put_record(&path, "another type").await.unwrap();
        let environment = cluster.simulation.environment();
        let join = environment.timeout(60 * SECOND, cluster.start_nodes(6..7));
        join.await.expect("the node joins the tier");
        writer.append_fragments(TABLE, 1).await;
        let query = cluster.get_node(6);
        let result = query.run_query(TABLE, MILLISECOND, MILLISECOND).await;
        assert_eq!(result, Some(Ok(())));
    });
}

#[test]
fn unreadable_record_of_an_unknown_node_delays_a_drop_until_it_expires() {
    run_scenario(async |cluster, _| {
        let (simulation, peers) = (
            &cluster.simulation,
            cluster.get_node(1).tier.peers().clone(),
        );
        let path = format!("{DEFAULT_TIER_DIRECTORY}/nodes/0123456789abcdef-1");
        simulation
            .store()
            .put_record(&path, "record")
            .await
            .unwrap();
        simulation.object_store().corrupt_object(&path);
        // The record is valid for 690 s. The other nodes do not know `pin_ttl`, and must keep it.
        peers.set_settings(stagedex_table::Settings {
            pin_ttl: 1200 * SECOND,
            ..Default::default()
        });
        let unconfirmed = peers.confirm_drop(TABLE, 685 * SECOND).await.unwrap();
        assert_eq!(unconfirmed, [path.clone()].into());
        let unconfirmed = peers.confirm_drop(TABLE, 15 * SECOND).await.unwrap();
        assert_eq!(unconfirmed, [].into());
        assert!(simulation.object_store().get_object(&path).is_none());
    });
}

#[test]
fn unreadable_record_of_an_unknown_node_outlasts_a_forward_step() {
    run_scenario(async |cluster, _| {
        let simulation = &cluster.simulation;
        let path = format!("{DEFAULT_TIER_DIRECTORY}/nodes/0123456789abcdef-1");
        simulation.store().put_record(&path, &()).await.unwrap();
        simulation.object_store().corrupt_object(&path);
        simulation.object_store().set_clock_offset(3600 * SECOND);
        let peers = cluster.get_node(1).tier.peers().clone();
        peers.set_settings(stagedex_table::Settings::default());
        let unconfirmed = peers.confirm_drop(TABLE, 60 * SECOND).await.unwrap();
        assert_eq!(unconfirmed, [path].into());
        let unconfirmed = peers.confirm_drop(TABLE, 400 * SECOND).await.unwrap();
        assert_eq!(unconfirmed, [].into());
    });
}

#[test]
fn record_of_a_cut_off_node_lasts_for_its_validity_despite_forward_steps() {
    run_scenario(async |cluster, _| {
        let (simulation, cut_off) = (&cluster.simulation, cluster.get_node(0));
        cut_off.node.shift_wall_clock(86_400);
        simulation.sleep(70 * SECOND).await;
        cut_off.node.set_nodes_reachable(false);
        cut_off.node.set_store_reachable(false);
        simulation.object_store().set_clock_offset(3600 * SECOND);
        let peers = cluster.get_node(1).tier.peers().clone();
        let unconfirmed_urls = peers.confirm_drop(TABLE, 60 * SECOND).await.unwrap();
        assert!(cut_off.tier.peers().is_registered());
        assert_eq!(unconfirmed_urls.len(), 1);
        let unconfirmed_urls = peers.confirm_drop(TABLE, 400 * SECOND).await.unwrap();
        assert_eq!(unconfirmed_urls, [].into());
    });
}

#[test]
fn damaged_record_of_a_cut_off_node_lasts_for_its_validity_despite_a_forward_step() {
    run_scenario(async |cluster, _| {
        let (simulation, cut_off) = (&cluster.simulation, cluster.get_node(0));
        cut_off.node.set_nodes_reachable(false);
        cut_off.node.set_store_reachable(false);
        let directory = format!("{DEFAULT_TIER_DIRECTORY}/nodes");
        for object in simulation.store().list(&directory).await.unwrap() {
            simulation.object_store().corrupt_object(&object.path);
        }
        simulation.object_store().set_clock_offset(3600 * SECOND);
        let peers = cluster.get_node(1).tier.peers().clone();
        peers.set_settings(stagedex_table::Settings::default());
        let unconfirmed_urls = peers.confirm_drop(TABLE, 60 * SECOND).await.unwrap();
        assert!(cut_off.tier.peers().is_registered());
        assert_eq!(unconfirmed_urls.len(), 1);
        let unconfirmed_urls = peers.confirm_drop(TABLE, 400 * SECOND).await.unwrap();
        assert_eq!(unconfirmed_urls, [].into());
    });
}

#[test]
fn node_restarts_while_the_store_accepts_no_write_and_registers_later() {
    run_scenario(async |cluster, _| {
        let simulation = &cluster.simulation;
        let writes = (simulation.object_store()).add_persistent_rule(Fault::Fail, |request| {
            matches!(
                request.operation,
                Operation::Put | Operation::Create | Operation::Update
            )
        });
        cluster.kill_node(0);
        cluster.start_node(0).await;
        let restarted = cluster.get_node(0);
        simulation.sleep(100 * SECOND).await;
        assert!(restarted.backend.count_loaded_files() > 0);
        assert!(!restarted.tier.peers().is_known_to_leader());
        writes.disable();
        simulation.sleep(5 * SECOND).await;
        assert!(restarted.tier.peers().is_known_to_leader());
        assert!(restarted.tier.is_ready());
    });
}
