//! A replica that runs its tasks slowly, or stalls briefly.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use stagedex_simulation::{Simulation, run_seeds};

use crate::cluster::{Cluster, MILLISECOND, QueryNode, SECOND};
use crate::events::warm_up;
use crate::load::run_load_with_cost;
use crate::traffic::run_traffic;
use crate::writer::{TABLE, Writer, run_scenario};

const TASK_DELAY: Duration = Duration::from_millis(200);

#[test]
fn stall_of_one_replica_is_hedged() {
    run_scenario(async |cluster, _| {
        warm_up(cluster).await;
        let slow_node = cluster.get_node(0);
        let stall = async {
            *slow_node.backend.task_delay.lock() = TASK_DELAY;
            cluster.simulation.sleep(SECOND).await;
            *slow_node.backend.task_delay.lock() = Duration::ZERO;
        };
        let slow_id = slow_node.node.id();
        let report = run_traffic(cluster, &[TABLE], |it| it.node.id() != slow_id, stall);
        report.await.assert_undisturbed(TASK_DELAY / 4);
    });
}

#[test]
fn expensive_task_is_hedged() {
    run_scenario(async |cluster, _| {
        warm_up(cluster).await;
        let run = |duration| run_load_with_cost(cluster, 50, duration, 50 * MILLISECOND);
        run(60 * SECOND).await;
        *cluster.get_node(0).backend.task_delay.lock() = 3 * SECOND;
        run(2 * SECOND).await.assert_p99_below(SECOND / 2);
    });
}

#[test]
fn hedges_add_at_most_a_tenth_when_all_nodes_are_slow() {
    let count_tasks = |cluster: &Cluster| -> u64 {
        let nodes = cluster.list_nodes().into_iter();
        nodes
            .map(|it| it.backend.shard_task_count.load(Relaxed))
            .sum()
    };
    run_scenario(async move |cluster, _| {
        let slow_down = async {
            cluster.simulation.sleep(SECOND).await;
            for node in cluster.list_nodes() {
                *node.backend.task_delay.lock() = 50 * MILLISECOND;
            }
        };
        let report = run_traffic(cluster, &[TABLE], |_| true, slow_down).await;
        assert_eq!(report.errors, []);
        let needed_count = 3 * report.answer_count as u64;
        let hedge_count = count_tasks(cluster) - needed_count;
        assert!(
            (1..=needed_count / 9).contains(&hedge_count),
            "{hedge_count} for {needed_count}"
        );
    });
}

#[test]
fn only_a_long_stall_moves_tasks_to_a_partly_loaded_replica() {
    run_seeds(0..3, |seed| {
        let simulation = Simulation::new(seed);
        let cluster = &Cluster::new(simulation.handle());
        simulation.block_on(async {
            Writer::new(cluster).create_table(TABLE, 1).await;
            cluster.start_nodes(0..1).await;
            for index in 1..3 {
                cluster.start_node_with_memory(index, 0).await;
            }
            cluster.wait_until_ready().await;
            warm_up(cluster).await;
            let loaded_node = cluster.get_node(0).node;
            let run_stall = async |duration| {
                let stall = async {
                    loaded_node.pause();
                    cluster.simulation.sleep(duration).await;
                    loaded_node.resume();
                };
                let is_entry = |it: &QueryNode| it.node.id() != loaded_node.id();
                run_traffic(cluster, &[TABLE], is_entry, stall).await
            };
            let short_stall = 200 * MILLISECOND;
            run_stall(short_stall)
                .await
                .assert_undisturbed(2 * short_stall);
            let report = run_stall(5 * SECOND).await;
            assert!(
                report.errors.is_empty() && report.cold_task_count > 0,
                "{report:?}"
            );
            assert!(report.max_latency < SECOND, "{report:?}");
        });
    });
}
