//! A node that answers, but is slow or has a faulty disk or store connection.

use std::time::Duration;

use stagedex_simulation::{Fault, Simulation, run_seeds};
use stagedex_table::Settings;
use stagedex_tier::{Health, Impairment};

use crate::backend::DERIVED_LOAD_TIME;
use crate::capacity::LARGE_SHARD_BYTES;
use crate::cluster::{Cluster, MILLISECOND, QueryNode, SECOND};
use crate::load::{run_load, run_load_scenario, run_load_with_cost, set_slowdown};
use crate::traffic::run_traffic;
use crate::writer::{SHARD_BYTES, SHARD_FILE_COUNT, TABLE, Writer};

fn list_readiness(cluster: &Cluster) -> Vec<bool> {
    cluster
        .list_nodes()
        .iter()
        .map(|node| node.tier.is_ready())
        .collect()
}

fn set_fault(node: &QueryNode, impairment: Impairment, is_faulty: bool) {
    let (mut hardware, now) = (node.backend.hardware.lock(), node.node.environment().now());
    match impairment {
        Impairment::Slow => hardware.slowdown = Some(if is_faulty { 3 } else { 1 }),
        Impairment::Errors => hardware.fails_tasks = is_faulty,
        Impairment::DiskRead => hardware.disk_hang_time = is_faulty.then_some(now),
        _ => node.node.set_store_reachable(!is_faulty),
    }
}

/// The node is ejected within 5 s, delays neither queries nor a commit much, and returns.
fn check_fault(impairment: Impairment, load_percent: u32) {
    run_load_scenario(async |cluster, writer| {
        let rebuild = || cluster.measure_duration(writer.rebuild_index(TABLE, 3, SHARD_BYTES / 3));
        let usual_duration = rebuild().await;
        let usual_p99 = run_load(cluster, load_percent, 3 * SECOND).await.get_p99();
        let node = cluster.get_node(0);
        set_fault(&node, impairment, true);
        assert_eq!(run_load(cluster, load_percent, 5 * SECOND).await.errors, []);
        assert_eq!(list_readiness(cluster), [false, true, true]);
        let description = &writer.publisher.0.describe_nodes().await.unwrap()[0];
        assert_eq!(description.health, Health::Degraded);
        assert_eq!(description.impairments, [impairment]);

        let stalled_link = node.backend.link.lock().await;
        let (report, duration) =
            futures::join!(run_load(cluster, load_percent, 15 * SECOND), rebuild());
        report.assert_p99_below(3 * usual_p99);
        assert!(duration < usual_duration + 6 * SECOND, "{duration:?}");
        assert_eq!(list_readiness(cluster), [false, true, true]);

        drop(stalled_link);
        set_fault(&node, impairment, false);
        run_load(cluster, 10, 40 * SECOND)
            .await
            .assert_p99_below(3 * usual_p99);
        assert_eq!(list_readiness(cluster), [true; 3]);
    });
}

#[test]
fn slow_node_is_ejected() {
    check_fault(Impairment::Slow, 60);
}

#[test]
fn slow_node_is_ejected_if_all_tasks_are_expensive() {
    run_load_scenario(async |cluster, _| {
        let run = |duration| run_load_with_cost(cluster, 60, duration, 30 * MILLISECOND);
        let usual_p99 = run(30 * SECOND).await.get_p99();
        assert_eq!(list_readiness(cluster), [true; 3]);
        set_slowdown(&cluster.get_node(0), 3);
        assert_eq!(run(8 * SECOND).await.errors, []);
        assert_eq!(list_readiness(cluster), [false, true, true]);
        run(15 * SECOND).await.assert_p99_below(3 * usual_p99);
    });
}

#[test]
fn node_whose_disk_hangs_is_ejected() {
    check_fault(Impairment::DiskRead, 60);
}

#[test]
fn node_whose_tasks_fail_is_ejected() {
    check_fault(Impairment::Errors, 60);
}

#[test]
fn node_without_the_store_is_ejected() {
    check_fault(Impairment::Store, 60);
}

#[test]
fn ejected_node_runs_the_tasks_for_which_the_others_lack_capacity() {
    run_load_scenario(async |cluster, _| {
        set_slowdown(&cluster.get_node(0), 3);
        run_load(cluster, 30, 6 * SECOND).await;
        // The two healthy nodes can serve 67%.
        run_load(cluster, 71, 20 * SECOND)
            .await
            .assert_p99_below(150 * MILLISECOND);
        assert_eq!(list_readiness(cluster), [false, true, true]);
    });
}

#[test]
fn slow_node_is_ejected_only_while_the_others_can_take_its_load() {
    run_load_scenario(async |cluster, _| {
        set_slowdown(&cluster.get_node(0), 3);
        for (load_percent, is_ready) in [(110, true), (40, false), (110, true)] {
            assert_eq!(
                run_load(cluster, load_percent, 10 * SECOND).await.errors,
                []
            );
            assert_eq!(list_readiness(cluster), [is_ready, true, true]);
        }
    });
}

#[test]
fn node_that_is_too_slow_for_its_clients_is_ejected_from_a_busy_tier() {
    run_load_scenario(async |cluster, _| {
        set_slowdown(&cluster.get_node(0), 12);
        run_load(cluster, 90, 15 * SECOND).await;
        assert_eq!(list_readiness(cluster), [false, true, true]);
    });
}

#[test]
fn no_node_is_ejected_if_most_are_degraded() {
    for impairment in [Impairment::Slow, Impairment::Store] {
        run_load_scenario(async |cluster, _| {
            for faulty_count in [2, 3] {
                for node in &cluster.list_nodes()[..faulty_count] {
                    set_fault(node, impairment, true);
                }
                run_load(cluster, 20, 10 * SECOND)
                    .await
                    .assert_p99_below(100 * MILLISECOND);
                assert_eq!(list_readiness(cluster), [true; 3]);
            }
        });
    }
}

#[test]
fn nodes_that_may_no_longer_serve_stale_versions_are_not_ready() {
    run_load_scenario(async |cluster, _| {
        let nodes = cluster.list_nodes();
        nodes
            .iter()
            .for_each(|it| it.node.set_store_reachable(false));
        cluster
            .simulation
            .sleep(Settings::default().pin_ttl / 2 + 91 * SECOND)
            .await;
        assert_eq!(list_readiness(cluster), [false; 3]);
        cluster.simulation.heal();
        cluster.wait_until_ready().await;
    });
}

#[test]
fn shards_of_a_node_that_cannot_load_have_substitutes_until_it_recovers() {
    run_load_scenario(async |cluster, writer| {
        let count_shards = || {
            let nodes = cluster.list_nodes().into_iter();
            Vec::from_iter(nodes.map(|it| it.backend.count_loaded_files() / SHARD_FILE_COUNT))
        };
        let wait = async |duration: Duration| {
            let report = run_traffic(
                cluster,
                &[TABLE],
                |_| true,
                cluster.simulation.sleep(duration),
            );
            report.await.assert_undisturbed(100 * MILLISECOND);
        };
        let node = cluster.get_node(0);
        let stalled_link = node.backend.link.lock().await;
        writer.rebuild_index(TABLE, 3, SHARD_BYTES / 3).await;
        wait(15 * SECOND).await;
        assert_eq!(count_shards(), [0, 3, 3]);
        drop(stalled_link);
        wait(15 * SECOND).await;
        assert_eq!(count_shards(), [2; 3]);
    });
}

#[test]
fn unreadable_index_file_of_an_idle_table_ejects_no_node() {
    run_seeds(0..3, |seed| {
        let simulation = Simulation::new(seed);
        let cluster = &Cluster::new(simulation.handle());
        simulation.block_on(async {
            let writer = Writer::new(cluster);
            writer.create_table(TABLE, 3).await;
            writer.create_unindexed_table("idle").await;
            writer.commit_damaged_index("idle").await;
            // The owners diagnose themselves while these reads are pending.
            let objects = cluster.simulation.object_store();
            let reads = objects
                .add_persistent_rule(Fault::Delay(SECOND), |it| it.path().ends_with("damaged"));
            for index in 0..3 {
                cluster.start_nodes(index..=index).await;
                cluster.simulation.sleep(2 * SECOND).await;
            }
            let read_count = reads.match_count();
            let check_readiness = async {
                for _ in 0..4000 {
                    cluster.simulation.sleep(20 * MILLISECOND).await;
                    assert_eq!(list_readiness(cluster), [true; 3]);
                }
            };
            let report = run_traffic(cluster, &[TABLE], |_| true, check_readiness).await;
            assert_eq!(report.errors, []);
            assert!(reads.match_count() >= read_count + 2, "no load was retried");
        });
    });
}

#[test]
fn some_node_stays_ready_if_all_become_degraded_at_once() {
    for impairment in [Impairment::Store, Impairment::DiskRead] {
        run_load_scenario(async |cluster, _| {
            run_load(cluster, 20, SECOND).await;
            for node in cluster.list_nodes() {
                set_fault(&node, impairment, true);
            }
            for _ in 0..6000 {
                cluster.simulation.sleep(MILLISECOND).await;
                assert_ne!(list_readiness(cluster), [false; 3]);
            }
        });
    }
}

#[test]
fn node_that_computes_without_reading_stays_healthy_and_is_waited_for() {
    run_load_scenario(async |cluster, writer| {
        let build = writer.create_build(TABLE, 3, SHARD_BYTES / 3, "derived");
        let (transaction, change) = build.await;
        let commit = async {
            let result = writer.publish_change(TABLE, transaction, change).await;
            result.unwrap();
        };
        let check_health = async {
            for _ in 0..DERIVED_LOAD_TIME.as_secs() {
                cluster.simulation.sleep(SECOND).await;
                for node in writer.publisher.0.describe_nodes().await.unwrap() {
                    assert_eq!(node.impairments, []);
                }
            }
        };
        let (duration, ()) = futures::join!(cluster.measure_duration(commit), check_health);
        assert!(duration >= DERIVED_LOAD_TIME, "{duration:?}");
    });
}

#[test]
fn ejected_owners_of_a_full_tier_make_no_other_node_load() {
    run_load_scenario(async |cluster, writer| {
        cluster.start_nodes(3..8).await;
        writer.rebuild_index(TABLE, 2, LARGE_SHARD_BYTES).await;
        cluster.simulation.sleep(60 * SECOND).await;
        let list_shards = async || {
            let nodes = writer.publisher.0.describe_nodes().await.unwrap();
            Vec::from_iter(nodes.into_iter().map(|node| node.shards))
        };
        let (expected, nodes) = (list_shards().await, cluster.list_nodes());
        let owners = (0..8).filter(|&index| expected[index] == expected[0]);
        for index in owners.take(2) {
            set_fault(&nodes[index], Impairment::DiskRead, true);
        }
        cluster.simulation.sleep(60 * SECOND).await;
        assert_eq!(list_readiness(cluster).iter().filter(|it| !**it).count(), 2);
        assert_eq!(list_shards().await, expected);
    });
}

#[test]
fn commit_waits_for_a_slow_second_owner_as_long_as_for_the_first() {
    run_load_scenario(async |cluster, writer| {
        // No node has room for the substitute of a slow one.
        cluster.start_nodes(3..6).await;
        let measure_commit = async |node_slowdown| {
            for (index, node) in cluster.list_nodes().iter().enumerate() {
                set_slowdown(node, if index == 0 { node_slowdown } else { 1 });
            }
            run_load(cluster, 30, 10 * SECOND).await;
            let build = writer.create_build(TABLE, 3, SHARD_BYTES, "derived");
            let (transaction, change) = build.await;
            let commit = cluster.measure_duration(async {
                let result = writer.publish_change(TABLE, transaction, change).await;
                result.unwrap();
            });
            let load = run_load(cluster, 10, 5 * DERIVED_LOAD_TIME);
            let (duration, report) = futures::join!(commit, load);
            assert_eq!(report.errors, []);
            duration
        };
        let usual_duration = measure_commit(1).await;
        let ratio = measure_commit(5).await.div_duration_f64(usual_duration);
        assert!((1.5..2.2).contains(&ratio), "{ratio}");
    });
}
