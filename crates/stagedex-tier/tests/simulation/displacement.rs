//! A rebuild without room unloads only what the load does not need.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use stagedex_table::{Change, Publisher, Settings, TransactionId};

use crate::capacity::LARGE_SHARD_BYTES;
use crate::cluster::{MILLISECOND, NODE_MEMORY_BYTES, SECOND};
use crate::events::warm_up;
use crate::load::{run_load, run_load_scenario, run_load_with_cost, set_slowdown};
use crate::writer::{TABLE, Writer, create_file, run_scenario};

/// Expensive tasks keep the threads busy with few simulated queries.
const CPU_TIME: Duration = Duration::from_millis(100);

/// Starts a rebuild into `shard_count` shards on six full nodes at 70% of their highest rate.
fn check_capacity_wait(shard_count: u32) {
    run_scenario(async |cluster, writer| {
        writer.rebuild_index(TABLE, 3, LARGE_SHARD_BYTES).await;
        warm_up(cluster).await;
        cluster
            .list_nodes()
            .iter()
            .for_each(|it| set_slowdown(it, 1));
        // The percentage is of the rate of three nodes.
        let run =
            |percent: u32, duration| run_load_with_cost(cluster, 2 * percent, duration, CPU_TIME);
        let usual_p99 = run(70, 30 * SECOND).await.get_p99();
        let shard_bytes = 3 * LARGE_SHARD_BYTES / u64::from(shard_count);
        let (transaction, change) = writer
            .create_build(TABLE, shard_count, shard_bytes, "part")
            .await;
        let describe_wait = || writer.publisher.describe_capacity_wait(TABLE, transaction);
        let commit = async {
            writer
                .publish_change(TABLE, transaction, change)
                .await
                .unwrap();
            cluster.simulation.now()
        };
        let traffic = async {
            let duration = Settings::default().max_publish_wait + 20 * SECOND;
            run(70, duration).await.assert_p99_below(2 * usual_p99);
            assert!(describe_wait().unwrap().contains("no room"));
            let quiet_time = cluster.simulation.now();
            run(20, 60 * SECOND).await.assert_p99_below(2 * usual_p99);
            quiet_time
        };
        cluster.cold_task_count.store(0, Relaxed);
        let (commit_time, quiet_time) = futures::join!(commit, traffic);
        assert!((quiet_time..quiet_time + 40 * SECOND).contains(&commit_time));
        assert_eq!(cluster.cold_task_count.load(Relaxed), 0);
        assert_eq!(describe_wait(), None);
    });
}

#[test]
fn rebuild_waits_until_the_load_can_spare_a_replica() {
    check_capacity_wait(3);
}

#[test]
fn change_of_the_shard_count_waits_until_the_load_can_spare_a_replica() {
    check_capacity_wait(6);
}

#[test]
fn nodes_with_two_shards_each_serve_one_during_a_rebuild() {
    run_load_scenario(async |cluster, writer| {
        let shard_bytes = NODE_MEMORY_BYTES / 100 * 44;
        writer.rebuild_index(TABLE, 3, shard_bytes).await;
        warm_up(cluster).await;
        cluster.simulation.sleep(30 * SECOND).await;
        run_load(cluster, 60, 5 * SECOND).await;
        cluster.cold_task_count.store(0, Relaxed);
        let rebuild = cluster.measure_duration(writer.rebuild_index(TABLE, 3, shard_bytes));
        let (duration, report) = futures::join!(rebuild, run_load(cluster, 60, 20 * SECOND));
        assert!(duration < 10 * SECOND, "{duration:?}");
        report.assert_p99_below(50 * MILLISECOND);
        assert_eq!(cluster.cold_task_count.load(Relaxed), 0);
    });
}

#[test]
fn unfinished_rebuild_takes_no_shard_from_its_owners() {
    run_load_scenario(async |cluster, writer| {
        let shard_bytes = NODE_MEMORY_BYTES / 100 * 44;
        writer.rebuild_index(TABLE, 3, shard_bytes).await;
        cluster.simulation.sleep(30 * SECOND).await;
        let list_shards = async || {
            let nodes = writer.publisher.0.describe_nodes().await.unwrap();
            Vec::from_iter(nodes.into_iter().map(|node| node.shards))
        };
        let expected = list_shards().await;
        assert!(expected.iter().all(|shards| shards.len() == 2));
        let (transaction, change) = writer.create_build(TABLE, 3, shard_bytes, "part").await;
        let publication = writer.publisher.start_publication(TABLE, transaction);
        publication.announce_change(change);
        cluster.simulation.sleep(30 * SECOND).await;
        assert_eq!(list_shards().await, expected);
    });
}

/// A node has room for the index and the column of one shard, or for two indexes.
async fn create_build_with_column(writer: &Writer) -> (TransactionId, Change) {
    let size_bytes = NODE_MEMORY_BYTES / 100 * 40;
    let (transaction, mut change) = writer.create_build(TABLE, 3, size_bytes, "part").await;
    let Change::Build(indexes) = &mut change else {
        unreachable!("create_build returns a build")
    };
    for segment in &mut indexes[0].segments {
        let name = format!("{}-column", segment.shard_index);
        segment
            .files
            .push(create_file(TABLE, transaction, &name, size_bytes));
    }
    (transaction, change)
}

#[test]
fn rebuild_displaces_only_a_column_that_no_query_reads() {
    for is_column_read in [true, false] {
        run_scenario(async |cluster, writer| {
            let (transaction, change) = create_build_with_column(writer).await;
            writer
                .publish_change(TABLE, transaction, change)
                .await
                .unwrap();
            cluster.simulation.sleep(30 * SECOND).await;
            warm_up(cluster).await;
            if is_column_read {
                cluster.get_node(0).record_read_column(TABLE).await;
            }
            cluster.simulation.sleep(SECOND).await;
            let (transaction, change) = create_build_with_column(writer).await;
            let publication = writer.publisher.start_publication(TABLE, transaction);
            publication.defer_displacement();
            publication.prepare_change(change).await.unwrap();
            for node in cluster.list_nodes() {
                assert_eq!(node.backend.holds_column(), is_column_read);
            }
        });
    }
}
