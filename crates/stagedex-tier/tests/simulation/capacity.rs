//! A tier without spare memory or threads slows builds and writers, and not queries.

use std::time::Duration;

use futures::future::join_all;
use stagedex_core::{Schema, Segment};
use stagedex_simulation::{Fault, StoreFaults};
use stagedex_table::{Change, NewRows, Publisher, RowSegments, Settings, TransactionId};

use crate::cluster::{Cluster, MILLISECOND, NODE_MEMORY_BYTES, QueryNode, SECOND};
use crate::events::{count_read_bytes, warm_up};
use crate::traffic::run_traffic;
use crate::writer::{SHARD_BYTES, TABLE, Writer, run_scenario};

/// A node has room for one such shard, but not for its rebuild too.
pub const LARGE_SHARD_BYTES: u64 = NODE_MEMORY_BYTES / 10 * 6;
const MAX_LATENCY: Duration = Duration::from_millis(30);

#[test]
fn rebuild_without_room_is_loaded_by_one_owner_at_a_time() {
    run_scenario(async |cluster, writer| {
        writer.rebuild_index(TABLE, 3, LARGE_SHARD_BYTES).await;
        warm_up(cluster).await;
        let read_bytes = count_read_bytes(cluster);
        let rebuild = async {
            let (transaction, change) = writer
                .create_build(TABLE, 3, LARGE_SHARD_BYTES, "part")
                .await;
            let publication = writer.publisher.start_publication(TABLE, transaction);
            publication.prepare_change(change.clone()).await.unwrap();
            // A catch-up round for an append makes the announcement partial again.
            publication.announce_change(change.clone());
            writer.append_fragments(TABLE, 1).await;
            cluster.simulation.sleep(15 * SECOND).await;
            let commit = writer.commit_change(TABLE, transaction, change, publication);
            commit.await.unwrap();
        };
        let report = run_traffic(cluster, &[TABLE], |_| true, rebuild).await;
        report.assert_undisturbed(MAX_LATENCY);
        assert_eq!(
            count_read_bytes(cluster) - read_bytes,
            6 * LARGE_SHARD_BYTES
        );
    });
}

#[test]
fn full_tier_has_two_replicas_of_a_new_layout_at_its_commit() {
    run_scenario(async |cluster, writer| {
        writer.rebuild_index(TABLE, 3, LARGE_SHARD_BYTES).await;
        warm_up(cluster).await;
        let (nodes, mut stalled_links) = (cluster.list_nodes(), Vec::new());
        let rebuild = async {
            writer.rebuild_index(TABLE, 6, LARGE_SHARD_BYTES / 2).await;
            stalled_links = join_all(nodes.iter().map(|it| it.backend.link.lock())).await;
        };
        let report = run_traffic(cluster, &[TABLE], |_| true, rebuild).await;
        report.assert_undisturbed(MAX_LATENCY);
        let loss = async { cluster.kill_node(cluster.simulation.draw_range(0..nodes.len())) };
        let report = run_traffic(cluster, &[TABLE], |_| true, loss).await;
        report.assert_undisturbed(100 * MILLISECOND);
    });
}

#[test]
fn owners_keep_the_replaced_index_until_a_slow_store_has_shown_the_commit() {
    run_scenario(async |cluster, writer| {
        writer.rebuild_index(TABLE, 3, LARGE_SHARD_BYTES).await;
        warm_up(cluster).await;
        cluster.simulation.object_store().set_faults(StoreFaults {
            latency: SECOND / 2..=SECOND,
            ..StoreFaults::default()
        });
        for shard_count in [3, 6] {
            let shard_bytes = 3 * LARGE_SHARD_BYTES / u64::from(shard_count);
            let rebuild = writer.rebuild_index(TABLE, shard_count, shard_bytes);
            let report = run_traffic(cluster, &[TABLE], |_| true, rebuild).await;
            report.assert_undisturbed(MAX_LATENCY);
        }
    });
}

#[test]
fn owner_loads_the_served_version_again_after_a_withdrawn_rebuild() {
    run_scenario(async |cluster, writer| {
        writer.rebuild_index(TABLE, 3, LARGE_SHARD_BYTES).await;
        warm_up(cluster).await;
        let read_bytes = count_read_bytes(cluster);
        let rebuild = async {
            let (transaction, change) = writer
                .create_build(TABLE, 3, LARGE_SHARD_BYTES, "part")
                .await;
            let publication = writer.publisher.start_publication(TABLE, transaction);
            publication.prepare_change(change).await.unwrap();
        };
        let report = run_traffic(cluster, &[TABLE], |_| true, rebuild).await;
        report.assert_undisturbed(MAX_LATENCY);
        assert_eq!(
            count_read_bytes(cluster) - read_bytes,
            6 * LARGE_SHARD_BYTES
        );
    });
}

#[test]
fn staged_build_without_room_displaces_no_replica_until_it_is_published() {
    run_scenario(async |cluster, writer| {
        for shard_count in [3, 6] {
            writer.rebuild_index(TABLE, 3, LARGE_SHARD_BYTES).await;
            warm_up(cluster).await;
            let shard_bytes = 3 * LARGE_SHARD_BYTES / u64::from(shard_count);
            let build = writer.create_build(TABLE, shard_count, shard_bytes, "part");
            let (transaction, change) = build.await;
            let publication = writer.publisher.start_publication(TABLE, transaction);
            publication.set_staged(true);
            publication.prepare_change(change.clone()).await.unwrap();
            cluster.simulation.sleep(60 * SECOND).await;
            // With one replica of a shard, its queries would go to the store.
            for lost in cluster.list_nodes() {
                let is_reachable = |node: &QueryNode| node.node.id() != lost.node.id();
                let outage = async {
                    lost.node.set_nodes_reachable(false);
                    cluster.simulation.sleep(SECOND).await;
                    lost.node.set_nodes_reachable(true);
                };
                let report = run_traffic(cluster, &[TABLE], is_reachable, outage).await;
                report.assert_undisturbed(500 * MILLISECOND);
            }
            publication.set_staged(false);
            let commit = writer.commit_change(TABLE, transaction, change, publication);
            let report = run_traffic(cluster, &[TABLE], |_| true, async {
                commit.await.unwrap();
            })
            .await;
            report.assert_undisturbed(MAX_LATENCY);
        }
    });
}

#[test]
fn owner_without_the_store_keeps_the_served_version_during_a_rebuild() {
    run_scenario(async |cluster, writer| {
        writer.rebuild_index(TABLE, 3, LARGE_SHARD_BYTES).await;
        warm_up(cluster).await;
        let nodes = cluster.list_nodes();
        for node in &nodes {
            node.node.set_store_reachable(false);
        }
        cluster.simulation.sleep(5 * SECOND).await;
        writer.rebuild_index(TABLE, 3, LARGE_SHARD_BYTES).await;
        cluster.simulation.sleep(15 * SECOND).await;
        // Each shard has two owners, so queries survive the loss of any one node.
        for lost in &nodes {
            lost.node.set_nodes_reachable(false);
            for node in nodes.iter().filter(|it| it.node.id() != lost.node.id()) {
                let result = node.run_query(TABLE, MILLISECOND, MILLISECOND).await;
                assert_eq!(result, Some(Ok(())));
            }
            lost.node.set_nodes_reachable(true);
            cluster.simulation.sleep(5 * SECOND).await;
        }
    });
}

#[test]
fn full_nodes_keep_their_only_replicas_through_the_outage_of_one() {
    // The second outage outlasts the lease timeout.
    for duration in [3 * SECOND, 40 * SECOND] {
        run_scenario(async |cluster, writer| {
            writer.rebuild_index(TABLE, 6, LARGE_SHARD_BYTES).await;
            cluster.simulation.sleep(30 * SECOND).await;
            warm_up(cluster).await;
            let nodes = cluster.list_nodes();
            for absent in &nodes {
                let read_bytes = count_read_bytes(cluster);
                absent.node.pause();
                cluster.simulation.sleep(duration).await;
                absent.node.resume();
                cluster.simulation.sleep(30 * SECOND).await;
                // One node may fill its free room with a part of the shard.
                let max_bytes = NODE_MEMORY_BYTES - LARGE_SHARD_BYTES;
                let added_bytes = count_read_bytes(cluster) - read_bytes;
                assert!(added_bytes <= max_bytes, "{added_bytes}");
            }
        });
    }
}

/// Runs `event` while 4 clients of each node send queries of `cpu_time` back to back.
async fn saturate_nodes(cluster: &Cluster, cpu_time: Duration, event: impl Future<Output = ()>) {
    let nodes = cluster.list_nodes();
    let run_client = async |index: usize| {
        loop {
            let query = nodes[index % nodes.len()].run_query(TABLE, cpu_time, cpu_time);
            query.await.unwrap().unwrap();
        }
    };
    let run_event = async {
        cluster.simulation.sleep(3 * SECOND).await;
        event.await;
    };
    tokio::select! {
        biased;
        () = run_event => {}
        _ = join_all((0..4 * nodes.len()).map(run_client)) => {}
    }
}

/// Returns how long an append with a segment waits for the tier.
async fn measure_append_wait(cluster: &Cluster, writer: &Writer, id: TransactionId) -> Duration {
    let change = Change::Append(NewRows {
        schema: Schema::new("id"),
        fragments: Vec::new(),
        segments: vec![RowSegments {
            index_name: "index".into(),
            build_id: id,
            segments: vec![Segment::default()],
        }],
    });
    let publication = writer.publisher.start_publication(TABLE, id);
    let wait = async { publication.prepare_change(change).await.unwrap() };
    cluster.measure_duration(wait).await
}

#[test]
fn append_waits_in_proportion_to_the_unmerged_segments_only_while_an_owner_is_busy() {
    check_append_waits(10 * MILLISECOND);
}

#[test]
fn expensive_tasks_make_an_owner_busy() {
    check_append_waits(50 * MILLISECOND);
}

fn check_append_waits(cpu_time: Duration) {
    run_scenario(async |cluster, writer| {
        warm_up(cluster).await;
        let (append_id, _) = writer.create_build(TABLE, 3, 0, "unused").await;
        let measure_wait = || measure_append_wait(cluster, writer, append_id);
        // The shard has one segment, and merges may leave three.
        for (added_count, lease_count) in [(9, 0), (1, 1), (8, 2)] {
            for _ in 0..added_count {
                writer.add_segment(1000).await;
            }
            cluster.simulation.sleep(3 * SECOND).await;
            assert!(measure_wait().await < SECOND);
            saturate_nodes(cluster, cpu_time, async {
                let (wait, expected) = (
                    measure_wait().await,
                    Settings::default().lease_timeout * lease_count,
                );
                assert!((expected..expected + SECOND).contains(&wait), "{wait:?}");
            })
            .await;
        }
        saturate_nodes(cluster, cpu_time, async {
            let merge = async {
                cluster.simulation.sleep(3 * SECOND).await;
                writer.rebuild_index(TABLE, 3, 1000).await;
            };
            let (wait, merge_time) =
                futures::join!(measure_wait(), cluster.measure_duration(merge));
            assert!(
                (3 * SECOND..merge_time + SECOND).contains(&wait),
                "{wait:?}"
            );
            assert!(measure_wait().await < SECOND);
        })
        .await;
    });
}

#[test]
fn oversized_table_does_not_keep_a_later_one_from_being_loaded() {
    run_scenario(async |cluster, writer| {
        (1..6).for_each(|index| cluster.kill_node(index));
        writer.rebuild_index(TABLE, 1, 1000).await;
        for (table, size_bytes) in [("archive", 5 * NODE_MEMORY_BYTES), ("busy", SHARD_BYTES)] {
            writer.create_unindexed_table(table).await;
            writer.rebuild_index(table, 1, size_bytes).await;
            run_traffic(
                cluster,
                &[table],
                |_| true,
                cluster.simulation.sleep(30 * SECOND),
            )
            .await;
        }
        let report = run_traffic(cluster, &["busy"], |_| true, async {}).await;
        report.assert_undisturbed(10 * MILLISECOND);
    });
}

#[test]
fn isolated_node_does_not_make_the_others_unload_a_queried_table() {
    run_scenario(async |cluster, writer| {
        (3..6).for_each(|index| cluster.kill_node(index));
        writer.create_table("other", 3).await;
        let (tables, healthy_nodes) = ([TABLE, "other"], cluster.list_nodes());
        let is_entry = |it: &QueryNode| {
            healthy_nodes
                .iter()
                .any(|node| node.node.id() == it.node.id())
        };
        run_traffic(
            cluster,
            &tables,
            is_entry,
            cluster.simulation.sleep(60 * SECOND),
        )
        .await;
        let report = run_traffic(cluster, &tables, is_entry, async {}).await;
        report.assert_undisturbed(SECOND);
        let restart_isolated_node = async {
            for index in 0..4 {
                if index > 0 {
                    cluster.kill_node(6);
                }
                cluster.start_isolated_node(6).await;
                cluster.simulation.sleep(30 * SECOND).await;
            }
        };
        let report = run_traffic(cluster, &tables, is_entry, restart_isolated_node).await;
        report.assert_undisturbed(SECOND);
    });
}

/// One endpoint of the store fails, but not that of the assignment.
#[test]
fn old_owners_keep_their_shards_while_the_loads_of_new_owners_fail() {
    run_scenario(async |cluster, writer| {
        writer.rebuild_index(TABLE, 3, SHARD_BYTES / 2).await;
        (2..6).for_each(|index| cluster.kill_node(index));
        run_traffic(
            cluster,
            &[TABLE],
            |_| true,
            cluster.simulation.sleep(60 * SECOND),
        )
        .await;
        let objects = cluster.simulation.object_store();
        let rule =
            objects.add_persistent_rule(Fault::Fail, |request| request.path().contains("/files/"));
        join_all((6..12).map(|index| cluster.start_node(index))).await;
        cluster.simulation.sleep(300 * SECOND).await;
        let report = run_traffic(cluster, &[TABLE], |_| true, async {}).await;
        assert_eq!(report.cold_task_count, 0);
        let count_held_files =
            || (0..2).map(|it| cluster.get_node(it).backend.count_loaded_files());
        let held_count: usize = count_held_files().sum();
        rule.disable();
        let recovery = cluster.simulation.sleep(60 * SECOND);
        let report = run_traffic(cluster, &[TABLE], |_| true, recovery).await;
        assert_eq!(report.cold_task_count, 0);
        assert!(count_held_files().sum::<usize>() < held_count);
    });
}
