//! Under random faults every answer is right and every commit ends. Afterwards the tier is warm.

use std::time::Duration;

use futures::future::join;
use stagedex_simulation::{NetworkFaults, Simulation, StoreFaults, run_seeds};

use crate::cluster::{Cluster, MILLISECOND, SECOND};
use crate::traffic::run_traffic;
use crate::writer::{SHARD_BYTES, TABLE, Writer};

async fn inject_fault(cluster: &Cluster, node_count: usize) {
    let (simulation, objects) = (&cluster.simulation, cluster.simulation.object_store());
    let [index, other_index] = [(); 2].map(|()| simulation.draw_range(0..node_count));
    let (node, other_node) = (
        cluster.get_node(index).node,
        cluster.get_node(other_index).node,
    );
    match simulation.draw_range(0..10) {
        0 | 1 => {
            cluster.kill_node(index);
            cluster.start_node(index).await;
        }
        2 => node.pause_for(simulation.draw_range(Duration::ZERO..30 * SECOND)),
        3 => node.set_nodes_reachable(false),
        4 => node.set_store_reachable(false),
        5 => simulation.set_link_blocked(&node, &other_node, true),
        6 => objects.set_faults(StoreFaults::with_probability(0.01)),
        7 => simulation.set_network_faults(NetworkFaults {
            latency: MILLISECOND..=simulation.draw_range(MILLISECOND..100 * MILLISECOND),
            reset_probability: 0.01,
        }),
        8 => {
            for path in objects.list_paths("query-tier/") {
                let _ = simulation.draw_bool(0.3) && objects.corrupt_object(&path)
                    || simulation.draw_bool(0.3) && objects.remove_object(&path);
            }
        }
        _ => simulation.heal(),
    }
}

/// Returns the hash of the run.
fn run_seed(seed: u64) -> u64 {
    let simulation = Simulation::new(seed);
    let cluster = &Cluster::new(simulation.handle());
    let node_count = simulation.draw_range(2..6);
    simulation.block_on(async {
        let writer = Writer::new(cluster);
        writer
            .create_table(TABLE, simulation.draw_range(1..4))
            .await;
        cluster.start_nodes(0..node_count).await;
        let wait = || simulation.sleep(simulation.draw_range(Duration::ZERO..8 * SECOND));
        let inject_faults = async {
            for _ in 0..10 {
                inject_fault(cluster, node_count).await;
                wait().await;
            }
        };
        let rebuild = || writer.rebuild_index(TABLE, simulation.draw_range(1..4), SHARD_BYTES / 2);
        let commit_changes = async {
            for _ in 0..4 {
                writer
                    .add_segment(simulation.draw_range(1..SHARD_BYTES / 10))
                    .await;
                rebuild().await;
                wait().await;
            }
        };
        let event = async { join(inject_faults, commit_changes).await.0 };
        let event = async {
            event.await;
            simulation.heal();
        };
        let report = run_traffic(cluster, &[TABLE], |_| true, event).await;
        assert!(report.answer_count > 0);
        assert_eq!(report.errors.iter().find(|it| !it.is_retryable()), None);

        simulation.sleep(30 * SECOND).await;
        cluster.wait_until_ready().await;
        let report = run_traffic(cluster, &[TABLE], |_| true, rebuild()).await;
        report.assert_undisturbed(SECOND);
    });
    simulation.get_trace_hash()
}

#[test]
fn answers_are_correct_under_faults_and_the_tier_recovers() {
    run_seeds(0..30, |seed| {
        run_seed(seed);
    });
}

/// In these runs, a node lacks room for two announcements of a new layout. Its plans alternated
/// without end, so that the simulated time stopped (H141).
#[test]
#[expect(
    clippy::disallowed_methods,
    reason = "only a real timeout ends such a run"
)]
fn plan_of_two_announced_layouts_reaches_a_fixed_point() {
    let (sender, receiver) = std::sync::mpsc::channel();
    std::thread::spawn(move || sender.send([8_000_418, 8_000_609, 8_000_863].map(run_seed)));
    receiver.recv_timeout(300 * SECOND).unwrap();
}

/// An expected failure (H142): the node's own record is lost too, so no other node finds it.
#[test]
#[should_panic(expected = "errors: []")]
fn known_issue_node_that_starts_beside_damaged_records_joins_within_30_seconds() {
    run_seed(8_000_679);
}

#[test]
fn seed_replays_identically() {
    run_seeds(0..2, |seed| assert_eq!(run_seed(seed), run_seed(seed)));
}
