//! Routine events must neither fail a query, nor slow it, nor send it to the store.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::{join, join_all};
use stagedex_core::ErrorKind;
use stagedex_simulation::{Fault, Operation, Simulation, StoreFaults, run_seeds};
use stagedex_table::{Change, Publisher, Settings};

use crate::backend::LOAD_BYTES_PER_SECOND;
use crate::cluster::{Cluster, MILLISECOND, NODE_MEMORY_BYTES, SECOND};
use crate::load::{CPU_TIME, set_slowdown};
use crate::traffic::run_traffic;
use crate::writer::{SHARD_BYTES, SHARD_FILE_COUNT, TABLE, Writer, create_file, run_scenario};

/// A first query also reads the head and the manifest.
const FIRST_LATENCY: Duration = Duration::from_millis(150);
/// One round trip, or two if a peer lacks the manifest.
pub const WARM_LATENCY: Duration = Duration::from_millis(15);
const FAILOVER_LATENCY: Duration = Duration::from_millis(100);

pub async fn warm_up(cluster: &Cluster) {
    let report = run_traffic(cluster, &[TABLE], |_| true, async {}).await;
    report.assert_undisturbed(FIRST_LATENCY);
}

async fn check_event(cluster: &Cluster, event: impl Future<Output = ()>) {
    warm_up(cluster).await;
    let report = run_traffic(cluster, &[TABLE], |_| true, event).await;
    report.assert_undisturbed(WARM_LATENCY);
}

pub fn count_read_bytes(cluster: &Cluster) -> u64 {
    let nodes = cluster.list_nodes();
    nodes
        .iter()
        .map(|it| it.backend.read_bytes.load(Relaxed))
        .sum()
}

fn count_loaded_files(cluster: &Cluster) -> Vec<usize> {
    let nodes = cluster.list_nodes();
    nodes
        .iter()
        .map(|it| it.backend.count_loaded_files())
        .collect()
}

#[test]
fn warm_query_runs_one_task_for_each_shard() {
    run_scenario(async |cluster, _| {
        warm_up(cluster).await;
        let nodes = cluster.list_nodes();
        let count_tasks = || -> u64 {
            let counts = nodes.iter().map(|it| &it.backend.shard_task_count);
            counts.map(|count| count.load(Relaxed)).sum()
        };
        for node in &nodes {
            for cpu_time in [MILLISECOND, 50 * MILLISECOND] {
                let start_count = count_tasks();
                assert_eq!(
                    node.run_query(TABLE, cpu_time, cpu_time).await,
                    Some(Ok(()))
                );
                assert_eq!(count_tasks() - start_count, 3);
            }
        }
    });
}

#[test]
fn small_commit_does_not_wait_for_the_reload_of_a_restarted_owner() {
    run_scenario(async |cluster, writer| {
        // The first shard gets more large files than a node loads at once.
        for _ in 0..20 {
            writer.add_segment(SHARD_BYTES / 12).await;
        }
        warm_up(cluster).await;
        for index in 0..6 {
            cluster.kill_node(index);
            cluster.start_node(index).await;
            cluster.simulation.sleep(SECOND).await;
            let duration = cluster.measure_duration(writer.add_segment(1000)).await;
            assert!(duration < 2 * SECOND, "{duration:?}");
            cluster.wait_until_ready().await;
        }
    });
}

#[test]
fn each_new_file_is_loaded_once_by_each_owner_before_its_commit() {
    run_scenario(async |cluster, writer| {
        check_event(cluster, async {
            let read_bytes = count_read_bytes(cluster);
            writer.add_segment(100_000_000).await;
            writer.rebuild_index(TABLE, 3, SHARD_BYTES).await;
            let expected = 2 * (100_000_000 + 3 * SHARD_BYTES);
            assert_eq!(count_read_bytes(cluster) - read_bytes, expected);
        })
        .await;
        assert_eq!(count_loaded_files(cluster), [SHARD_FILE_COUNT; 6]);
    });
}

#[test]
fn first_queries_avoid_owners_without_the_index_while_all_owners_load_columns() {
    run_scenario(async |cluster, writer| {
        let (table, slow_node) = ("unqueried", cluster.get_node(0));
        let _stalled_link = slow_node.backend.link.lock().await;
        writer.create_unindexed_table(table).await;
        let (transaction, mut change) = writer.create_build(table, 1, 10_000_000, "part").await;
        if let Change::Build(indexes) = &mut change {
            let column = create_file(table, transaction, "column", SHARD_BYTES);
            indexes[0].segments[0].files.push(column);
        }
        writer
            .publish_change(table, transaction, change)
            .await
            .unwrap();
        let report = run_traffic(
            cluster,
            &[table],
            |_| true,
            cluster.simulation.sleep(SECOND),
        )
        .await;
        report.assert_undisturbed(FIRST_LATENCY);
    });
}

#[test]
fn first_owner_that_has_loaded_the_columns_does_not_get_all_searches() {
    run_scenario(async |cluster, writer| {
        let (table, nodes) = ("unqueried", cluster.list_nodes());
        writer.create_unindexed_table(table).await;
        let (transaction, mut change) = writer.create_build(table, 1, 10_000_000, "part").await;
        if let Change::Build(indexes) = &mut change {
            let column = create_file(table, transaction, "column", SHARD_BYTES);
            indexes[0].segments[0].files.push(column);
        }
        writer
            .publish_change(table, transaction, change)
            .await
            .unwrap();
        nodes.iter().for_each(|node| set_slowdown(node, 1));
        let run_search = async || {
            let result = nodes[1].run_query(table, CPU_TIME, CPU_TIME).await;
            result.unwrap().unwrap();
        };
        run_search().await;
        let _stalled_links = join_all(nodes[1..].iter().map(|it| it.backend.link.lock())).await;
        let load_time = Duration::from_secs_f64(SHARD_BYTES as f64 / LOAD_BYTES_PER_SECOND);
        cluster.simulation.sleep(load_time + 2 * SECOND).await;
        set_slowdown(&nodes[0], 50);
        let duration = cluster.measure_duration(run_search()).await;
        assert!(duration < 10 * CPU_TIME, "{duration:?}");
    });
}

#[test]
fn rebuild_may_change_the_shard_count() {
    run_scenario(async |cluster, writer| {
        for shard_count in [2, 6, 1] {
            check_event(
                cluster,
                writer.rebuild_index(TABLE, shard_count, SHARD_BYTES),
            )
            .await;
        }
    });
}

#[test]
fn small_commit_does_not_wait_for_the_loading_of_a_rebuild() {
    run_scenario(async |cluster, writer| {
        let (transaction, change) = writer.create_build(TABLE, 3, 2 * SHARD_BYTES, "part").await;
        check_event(cluster, async {
            let publication = writer.publisher.start_publication(TABLE, transaction);
            publication.announce_change(change);
            cluster.simulation.sleep(SECOND).await;
            let duration = cluster.measure_duration(writer.add_segment(1000)).await;
            assert!(duration < SECOND / 2, "{duration:?}");
        })
        .await;
        let file_count: usize = count_loaded_files(cluster).iter().sum();
        assert_eq!(
            file_count,
            6 * SHARD_FILE_COUNT + 2,
            "the rebuild was withdrawn"
        );
    });
}

#[test]
fn slow_store_delays_commits_but_no_query() {
    run_scenario(async |cluster, writer| {
        check_event(cluster, async {
            for latency in [200 * MILLISECOND, SECOND] {
                cluster.simulation.object_store().set_faults(StoreFaults {
                    latency: latency..=latency,
                    ..StoreFaults::default()
                });
                for _ in 0..3 {
                    writer.add_segment(1000).await;
                }
                writer.rebuild_index(TABLE, 2, SHARD_BYTES).await;
            }
        })
        .await;
    });
}

#[test]
fn nodes_restart_join_and_leave() {
    run_scenario(async |cluster, _| {
        check_event(cluster, async {
            for index in 0..6 {
                cluster.stop_node(index).await;
                cluster.start_nodes(index..=index).await;
            }
            cluster.start_nodes(6..12).await;
            join_all((0..9).map(|index| cluster.stop_node(index))).await;
        })
        .await;
    });
}

#[test]
fn restarted_tier_is_warm_once_it_is_ready_without_a_coordinator() {
    run_scenario(async |cluster, writer| {
        writer.node.kill();
        for indexes in [0..6, 6..9] {
            (0..6).for_each(|index| cluster.kill_node(index));
            let report = run_traffic(cluster, &[TABLE], |_| true, cluster.start_nodes(indexes));
            report.await.assert_undisturbed(FIRST_LATENCY);
        }
    });
}

/// Runs `scenario` on one node that has just become ready, without tables.
fn run_on_new_node(scenario: impl AsyncFn(&Cluster, &Writer) + Sync) {
    run_seeds(0..3, |seed| {
        let simulation = Simulation::new(seed);
        let cluster = Cluster::new(simulation.handle());
        simulation.block_on(async {
            let writer = Writer::new(&cluster);
            // The writer lists the nodes every 2 s, and has just found none.
            cluster.simulation.sleep(100 * MILLISECOND).await;
            cluster.start_nodes(0..1).await;
            scenario(&cluster, &writer).await;
        });
    });
}

#[test]
fn first_index_is_loaded_by_a_node_that_has_just_started() {
    run_on_new_node(async |cluster, writer| {
        writer.create_table(TABLE, 1).await;
        assert!(count_read_bytes(cluster) >= SHARD_BYTES);
    });
}

#[test]
fn restarted_nodes_are_ready_only_with_a_table_that_was_indexed_while_they_were_down() {
    for node_count in [1, 3] {
        run_on_new_node(async |cluster, writer| {
            cluster.start_nodes(1..node_count).await;
            (0..node_count).for_each(|index| cluster.kill_node(index));
            writer.create_table(TABLE, 1).await;
            join_all((0..node_count).map(|index| cluster.start_node(index))).await;
            for _ in 0..1000 {
                for node in cluster.list_nodes() {
                    let file_count = node.backend.count_loaded_files();
                    assert!(!node.tier.is_ready() || file_count >= SHARD_FILE_COUNT);
                }
                cluster.simulation.sleep(20 * MILLISECOND).await;
            }
            assert!(cluster.list_nodes().iter().all(|it| it.tier.is_ready()));
        });
    }
}

#[test]
fn store_outage_during_a_start_does_not_make_a_node_ready_without_a_new_table() {
    run_on_new_node(async |cluster, writer| {
        cluster.kill_node(0);
        writer.create_table(TABLE, 1).await;
        let store = cluster.simulation.object_store();
        // The node gets the outdated assignment, and then loses the store.
        let head_reads =
            store.add_persistent_rule(Fault::HoldRequest, |it| it.path().starts_with("heads"));
        cluster.start_node(0).await;
        cluster.simulation.sleep(SECOND).await;
        let node = cluster.get_node(0);
        node.node.set_store_reachable(false);
        head_reads.release();
        cluster.simulation.sleep(90 * SECOND).await;
        assert!(!node.tier.is_ready());
        cluster.simulation.heal();
        cluster.wait_until_ready().await;
        assert_eq!(node.backend.count_loaded_files(), SHARD_FILE_COUNT);
    });
}

#[test]
fn restarted_node_becomes_ready_although_it_cannot_write_the_assignment() {
    run_on_new_node(async |cluster, writer| {
        cluster.kill_node(0);
        writer.create_table(TABLE, 1).await;
        let store = cluster.simulation.object_store();
        store.add_persistent_rule(Fault::Fail, |request| {
            request.operation != Operation::Get && request.paths[0].ends_with("/assignment")
        });
        cluster.start_nodes(0..1).await;
    });
}

#[test]
fn tables_that_fit_the_tier_but_not_one_node_are_all_warm() {
    run_scenario(async |cluster, writer| {
        let tables = [TABLE, "a", "b", "c", "d"];
        for table in &tables[1..] {
            writer.create_table(table, 2).await;
        }
        let report = run_traffic(cluster, &tables, |_| true, async {}).await;
        report.assert_undisturbed(FIRST_LATENCY);
    });
}

#[test]
fn rebuild_without_room_fails_no_query_and_ends_warm() {
    run_scenario(async |cluster, writer| {
        for _ in 0..2 {
            let rebuild = writer.rebuild_index(TABLE, 6, NODE_MEMORY_BYTES / 5 * 4);
            let report = run_traffic(cluster, &[TABLE], |_| true, rebuild).await;
            assert_eq!(report.errors, []);
            warm_up(cluster).await;
        }
    });
}

#[test]
fn lost_node_delays_a_commit_by_at_most_a_lease_timeout_and_a_reload() {
    run_scenario(async |cluster, writer| {
        // Each node takes a turn, so the one that writes the assignment fails too.
        for index in 0..6 {
            warm_up(cluster).await;
            let node = cluster.get_node(index).node;
            let fail_node = async {
                cluster.simulation.sleep(SECOND).await;
                match (index + cluster.simulation.seed() as usize) % 4 {
                    0 => node.kill(),
                    1 => node.pause(),
                    2 => node.set_nodes_reachable(false),
                    _ => node.set_store_reachable(false),
                }
            };
            let rebuild = async {
                for _ in 0..2 {
                    let rebuild = writer.rebuild_index(TABLE, 3, SHARD_BYTES / 2);
                    let duration = cluster.measure_duration(rebuild).await;
                    let load_seconds = 1.5 * SHARD_BYTES as f64 / LOAD_BYTES_PER_SECOND;
                    let limit = Settings::default().lease_timeout + SECOND.mul_f64(load_seconds);
                    assert!(duration < limit, "{duration:?}");
                }
            };
            let event = async { join(fail_node, rebuild).await.0 };
            let report = run_traffic(cluster, &[TABLE], |it| it.node.id() != node.id(), event);
            report.await.assert_undisturbed(FAILOVER_LATENCY);
            cluster.kill_node(index);
            cluster.start_nodes(index..=index).await;
        }
    });
}

#[test]
fn damaged_file_is_reported_to_its_writer_and_is_not_committed() {
    run_scenario(async |cluster, writer| {
        check_event(cluster, async {
            let (transaction, change) = writer.create_build(TABLE, 3, 1000, "damaged").await;
            let error = writer
                .publish_change(TABLE, transaction, change)
                .await
                .unwrap_err();
            assert!(matches!(error.kind, ErrorKind::DamagedFile { .. }));
        })
        .await;
    });
}

#[test]
fn node_starts_beside_a_record_that_has_only_an_address() {
    #[derive(serde::Serialize)]
    struct AddressRecord {
        url: &'static str,
        instance_id: u64,
        release: &'static str,
    }
    const PATH: &str = "query-tier/v6/nodes/0000000000000001";
    run_scenario(async |cluster, _| {
        let record = AddressRecord {
            url: "exited",
            instance_id: 1,
            release: "0.4.0",
        };
        let store = cluster.simulation.store();
        store.put_record(PATH, &record).await.unwrap();
        let start = store
            .environment()
            .timeout(10 * SECOND, cluster.start_node(6));
        assert!(start.await.is_some(), "the node did not join the tier");
        // The record expires after 91 s, and the next listing follows within 32 s.
        cluster.get_node(1).tier.peers().set_settings(Settings {
            pin_ttl: 2 * SECOND,
            ..Settings::default()
        });
        cluster.simulation.sleep(125 * SECOND).await;
        assert_eq!(store.get_object_info(PATH).await.unwrap().map(drop), None);
    });
}

#[test]
fn commit_proceeds_after_the_longest_wait_and_without_nodes() {
    run_scenario(async |cluster, writer| {
        let rebuild = || cluster.measure_duration(writer.rebuild_index(TABLE, 3, SHARD_BYTES));
        assert!(rebuild().await > 3 * SECOND);
        writer.publisher.0.set_settings(Settings {
            max_publish_wait: SECOND,
            ..Settings::default()
        });
        assert!((SECOND..2 * SECOND).contains(&rebuild().await));
        writer.publisher.0.set_settings(Settings::default());
        (0..6).for_each(|index| cluster.kill_node(index));
        assert!((9 * SECOND..12 * SECOND).contains(&rebuild().await));
        assert!(rebuild().await < SECOND);
    });
}

#[test]
fn idle_tier_rarely_uses_the_store() {
    run_scenario(async |cluster, _| {
        cluster.simulation.sleep(100 * SECOND).await;
        let counts = Arc::new([0, 0].map(AtomicU64::new));
        let shared_counts = counts.clone();
        cluster
            .simulation
            .object_store()
            .add_persistent_rule(Fault::Fail, move |request| {
                shared_counts[usize::from(request.operation == Operation::Get)]
                    .fetch_add(1, Relaxed);
                false
            });
        cluster.simulation.sleep(300 * SECOND).await;
        let [other_count, get_count] = counts.each_ref().map(|count| count.load(Relaxed));
        assert!((1..200).contains(&other_count), "{other_count}");
        assert!((1..600).contains(&get_count), "{get_count}");
    });
}
