//! Zones and replica counts.

use std::sync::atomic::Ordering::Relaxed;

use stagedex_simulation::{Simulation, run_seeds};
use stagedex_tier::{Health, ShardState};

use crate::cluster::{Cluster, MILLISECOND, SECOND};
use crate::events::warm_up;
use crate::traffic::run_traffic;
use crate::writer::{TABLE, Writer};

/// The nodes `index` and `index + 3` share a zone.
fn run_zone_scenario(scenario: impl AsyncFn(&Cluster, &Writer) + Sync) {
    run_seeds(0..3, |seed| {
        let simulation = Simulation::new(seed);
        let mut cluster = Cluster::new(simulation.handle());
        cluster.zone_count = 3;
        simulation.block_on(async {
            let writer = Writer::new(&cluster);
            writer.create_table(TABLE, 3).await;
            cluster.start_nodes(0..6).await;
            warm_up(&cluster).await;
            scenario(&cluster, &writer).await;
        });
    });
}

#[test]
fn loss_of_any_zone_sends_no_query_to_the_store_and_its_nodes_are_listed_as_down() {
    for zone_index in 0..3 {
        run_zone_scenario(async |cluster, writer| {
            let kill_zone = async {
                cluster.kill_node(zone_index);
                cluster.kill_node(zone_index + 3);
            };
            let report = run_traffic(cluster, &[TABLE], |_| true, kill_zone).await;
            report.assert_undisturbed(100 * MILLISECOND);
            let nodes = writer.publisher.0.describe_nodes().await.unwrap();
            assert_eq!(nodes.len(), 6);
            for node in nodes {
                let is_lost = node.zone == Some(format!("zone-{zone_index}").into());
                assert_eq!(
                    node.health,
                    if is_lost {
                        Health::Down
                    } else {
                        Health::Healthy
                    }
                );
                assert!(
                    node.shards
                        .iter()
                        .any(|it| it.1 == Some(ShardState::Loaded))
                );
            }
        });
    }
}

#[test]
fn query_stays_in_its_zone_while_that_has_a_replica() {
    run_zone_scenario(async |cluster, writer| {
        writer.set_replica_count(3).await;
        cluster.simulation.sleep(15 * SECOND).await;
        let nodes = cluster.list_nodes();
        let count_tasks_in_other_zones = async || {
            nodes
                .iter()
                .for_each(|it| it.backend.shard_task_count.store(0, Relaxed));
            for _ in 0..50 {
                assert_eq!(
                    nodes[0].run_query(TABLE, MILLISECOND, MILLISECOND).await,
                    Some(Ok(()))
                );
            }
            [1, 2, 4, 5].map(|index| nodes[index].backend.shard_task_count.load(Relaxed))
        };
        assert_eq!(count_tasks_in_other_zones().await, [0; 4]);
        cluster.kill_node(3);
        assert_ne!(count_tasks_in_other_zones().await, [0; 4]);
    });
}
