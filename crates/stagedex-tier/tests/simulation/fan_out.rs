//! Queries that ask many shards of two replicas each, so that an entry node hears little of each peer.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use stagedex_simulation::{Simulation, run_seeds};

use crate::capacity::LARGE_SHARD_BYTES;
use crate::cluster::{Cluster, MILLISECOND, SECOND};
use crate::load::{LoadReport, run_queries, set_slowdown};
use crate::writer::{TABLE, Writer};

const SHARD_COUNT: u32 = 12;
/// A task's usual time in milliseconds. A node then runs at most 500 a second.
const SLOWDOWN: u32 = 4;

fn run_fan_out_scenario(scenario: impl AsyncFn(&Cluster, &Writer) + Sync) {
    run_seeds(0..2, |seed| {
        let simulation = Simulation::new(seed);
        let cluster = Cluster::new(simulation.handle());
        simulation.block_on(async {
            let writer = Writer::new(&cluster);
            writer.create_unindexed_table(TABLE).await;
            writer
                .rebuild_index(TABLE, SHARD_COUNT, LARGE_SHARD_BYTES)
                .await;
            cluster.start_nodes(0..2 * SHARD_COUNT as usize).await;
            cluster.simulation.sleep(20 * SECOND).await;
            for node in cluster.list_nodes() {
                set_slowdown(&node, SLOWDOWN);
            }
            run_uneven_load(&cluster, 400, 2 * SECOND).await;
            scenario(&cluster, &writer).await;
        });
    });
}

/// One query in 20 takes four times as long on every shard, although it has the same estimate.
async fn run_uneven_load(cluster: &Cluster, rate: u32, duration: Duration) -> LoadReport {
    let draw_cpu_time = || {
        let factor = if cluster.simulation.draw_range(0..20) == 0 {
            4
        } else {
            1
        };
        factor
            * cluster
                .simulation
                .draw_range(MILLISECOND / 2..MILLISECOND * 5 / 4)
    };
    run_queries(cluster, SECOND / rate, duration, MILLISECOND, draw_cpu_time).await
}

fn count_tasks(cluster: &Cluster) -> u64 {
    let nodes = cluster.list_nodes();
    nodes
        .iter()
        .map(|it| it.backend.shard_task_count.load(Relaxed))
        .sum()
}

/// Returns the report, and the tasks that ran beyond those needed, as a share of them.
async fn measure_load(cluster: &Cluster, rate: u32) -> (LoadReport, f64) {
    let start_count = count_tasks(cluster);
    let report = run_uneven_load(cluster, rate, 5 * SECOND).await;
    let needed_count = report.latencies.len() as f64 * f64::from(SHARD_COUNT);
    let hedged_share = (count_tasks(cluster) - start_count) as f64 / needed_count - 1.0;
    (report, hedged_share)
}

/// Slows one owner each of a third of the shards.
async fn slow_down_owners(cluster: &Cluster, writer: &Writer, slowdown: u32) {
    let (nodes, mut slowed_shards) = (
        writer.publisher.0.describe_nodes().await.unwrap(),
        Vec::new(),
    );
    for node in nodes {
        if slowed_shards.len() < SHARD_COUNT as usize / 3 && !slowed_shards.contains(&node.shards) {
            let index = node.url.trim_start_matches("query-").parse().unwrap();
            set_slowdown(&cluster.get_node(index), slowdown);
            slowed_shards.push(node.shards);
        }
    }
}

#[test]
fn query_that_is_slow_on_every_shard_is_not_hedged() {
    run_fan_out_scenario(async |cluster, _| {
        let (report, hedged_share) = measure_load(cluster, 500).await;
        report.assert_p99_below(30 * MILLISECOND);
        assert!(hedged_share < 0.01, "{hedged_share}");
    });
}

#[test]
fn replicas_share_tasks_by_their_speed() {
    run_fan_out_scenario(async |cluster, writer| {
        slow_down_owners(cluster, writer, 7).await;
        let (report, _) = measure_load(cluster, 550).await;
        report.assert_p99_below(60 * MILLISECOND);
    });
}

#[test]
fn ejected_replica_takes_what_the_other_has_no_room_for() {
    run_fan_out_scenario(async |cluster, writer| {
        slow_down_owners(cluster, writer, 3 * SLOWDOWN).await;
        let (report, _) = measure_load(cluster, 480).await;
        report.assert_p99_below(150 * MILLISECOND);
    });
}

#[test]
fn stall_of_one_replica_is_hedged() {
    run_fan_out_scenario(async |cluster, _| {
        let stalled_node = cluster.get_node(0);
        set_slowdown(&stalled_node, 100 * SLOWDOWN);
        let report = run_uneven_load(cluster, 200, SECOND).await;
        report.assert_p99_below(80 * MILLISECOND);
    });
}
