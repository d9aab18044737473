//! Repairs beside writers, takeovers, paused leaders and cleanup, under seeded faults.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join_all, join3};
use parking_lot::Mutex;
use stagedex_simulation::Operation::{Create, Update};
use stagedex_simulation::{Fault, StoreFaults, run_seeds};
use stagedex_storage::decode_record;
use stagedex_table::*;

use crate::cluster::*;

const FAULT_DURATION: Duration = Duration::from_mins(60);

/// What the store has applied, whether or not it was damaged since.
struct History {
    head: Head,
    committed_manifests: BTreeSet<ObjectId>,
}

/// Also checks that no counter of the head ever decreases, and that no placeholder replaces a head.
fn record_history(cluster: &Cluster) -> Arc<Mutex<History>> {
    let head = cluster.get_head();
    let committed_manifests = [head.latest.unwrap().manifest].into();
    let shared = Arc::new(Mutex::new(History {
        head,
        committed_manifests,
    }));
    let history = shared.clone();
    cluster
        .simulation
        .object_store()
        .add_observer(move |event| {
            let Some(body) = event
                .body
                .as_ref()
                .filter(|_| event.path.starts_with("heads/"))
            else {
                return;
            };
            let (head, history) = (
                decode_record::<Head>(&event.path, body).unwrap(),
                &mut *history.lock(),
            );
            if head.is_unwritten() {
                let replaced = event.previous_body.as_ref();
                let replaced = replaced.and_then(|it| decode_record::<Head>(&event.path, it).ok());
                assert!(replaced.is_none_or(|it| it.is_unwritten()));
                return;
            }
            let previous = &history.head;
            assert!(head.sequence > previous.sequence && head.epoch >= previous.epoch);
            assert!(head.next_serial >= previous.next_serial);
            assert!(head.next_fragment_id >= previous.next_fragment_id);
            assert!(head.next_transaction_number >= previous.next_transaction_number);
            assert!(head.transactions.keys().all(|&id| !previous.is_closed(id)));
            history
                .committed_manifests
                .extend(head.recent_versions.iter().map(|it| it.manifest));
            history.head = head;
        });
    shared
}

/// Sleeps for up to `max_delay`, and returns whether the faults continue.
async fn wait_for_next_step(cluster: &Cluster, max_delay: Duration) -> bool {
    let simulation = &cluster.simulation;
    simulation
        .sleep(simulation.draw_range(Duration::ZERO..max_delay))
        .await;
    simulation.now() < FAULT_DURATION
}

/// Returns the number of appended rows.
async fn run_appends(cluster: &Cluster, writer_index: u32) -> u64 {
    let mut row_count = 0;
    while wait_for_next_step(cluster, MINUTE * 2).await {
        while cluster
            .try_append(&format!("{writer_index}-{row_count}"))
            .await
            .is_err()
        {
            cluster.simulation.sleep(SECOND * 5).await;
        }
        row_count += 1;
    }
    row_count
}

async fn run_coordinators(cluster: &Cluster) {
    while wait_for_next_step(cluster, MINUTE * 3).await {
        let coordinator = cluster.get_coordinator();
        coordinator.spawn_cleanup(false);
        if cluster.simulation.draw_bool(0.3) {
            wait_for_next_step(cluster, SECOND / 2).await;
            coordinator
                .node
                .pause_for(cluster.simulation.draw_range(SECOND..MINUTE * 20));
            cluster.start_leader(create_settings());
        }
    }
}

/// Damages the head or the archive, and repairs it.
async fn run_repairs(cluster: &Cluster, history: &Mutex<History>) {
    let (simulation, head_path) = (&cluster.simulation, cluster.layout.get_head_path());
    let objects = simulation.object_store();
    while wait_for_next_step(cluster, MINUTE * 10).await {
        if simulation.draw_bool(0.5) {
            let delay = Fault::Delay(simulation.draw_range(Duration::ZERO..SECOND * 2));
            let swap = objects.add_rule(delay, is_head_swap);
            simulation
                .environment()
                .timeout(MINUTE, swap.wait_until_matched())
                .await;
        }
        match (simulation.draw_range(0..3), history.lock().head.archive) {
            (0, Some(id)) => objects.corrupt_object(&cluster.layout.get_metadata_path(id)),
            (1, _) => objects.remove_object(&head_path),
            _ => objects.corrupt_object(&head_path),
        };
        if simulation.draw_bool(0.5) {
            cluster.start_leader(create_settings());
        }
        repair_until_intact(cluster, history).await;
    }
}

/// Repairs the table like an operator who knows which commit was the last.
async fn repair_until_intact(cluster: &Cluster, history: &Mutex<History>) {
    loop {
        let report = match cluster.spawn_repair(true, None).await.unwrap() {
            Err(error) if error.is_retryable() => continue,
            result => result.unwrap(),
        };
        if report.state == RepairState::Intact {
            break;
        }
        let was_committed =
            |it: &&RepairCandidate| history.lock().committed_manifests.contains(&it.manifest);
        let mut candidates = report.candidates.iter();
        assert!(
            candidates
                .clone()
                .all(|it| !it.is_committed || was_committed(&it))
        );
        let manifest = (report.state == RepairState::NeedsManifest)
            .then(|| candidates.find(was_committed).unwrap().manifest);
        cluster.spawn_repair(false, manifest).await;
    }
}

/// Makes the head missing again and again, while writes of it are delayed for minutes.
async fn run_head_losses(cluster: &Cluster, history: &Mutex<History>) {
    let (simulation, head_path) = (&cluster.simulation, cluster.layout.get_head_path());
    while wait_for_next_step(cluster, MINUTE * 2).await {
        for operation in [Create, Update] {
            let delay = Fault::Delay(simulation.draw_range(SECOND * 5..MINUTE * 5));
            (simulation.object_store()).add_rule(delay, move |it| it.operation == operation);
        }
        simulation.object_store().remove_object(&head_path);
        wait_for_next_step(cluster, MINUTE).await;
        repair_until_intact(cluster, history).await;
    }
}

async fn run_workload(cluster: Cluster, damage: impl AsyncFn(&Cluster, &Mutex<History>)) {
    let history = record_history(&cluster);
    cluster
        .simulation
        .object_store()
        .set_faults(StoreFaults::with_probability(0.03));
    let writers = join_all((0..3).map(|index| run_appends(&cluster, index)));
    let (row_counts, (), ()) = join3(
        writers,
        run_coordinators(&cluster),
        damage(&cluster, &history),
    )
    .await;
    cluster.simulation.heal();
    for (writer_index, &row_count) in row_counts.iter().enumerate() {
        for row_index in 0..row_count {
            cluster
                .try_append(&format!("{writer_index}-{row_index}"))
                .await
                .unwrap();
        }
    }
    cluster.simulation.sleep(MINUTE * 21).await;
    cluster.check_retained_versions().await;
    cluster.run_cleanup_for(MINUTE * 60).await;
    assert_eq!(cluster.verify_archive().await, []);
    assert_eq!(
        cluster.load_latest().await.count_live_rows(),
        row_counts.iter().sum::<u64>()
    );
    assert!(cluster.get_head().repair_id.is_some());
}

#[test]
fn repairs_under_random_faults_lose_no_row_and_reuse_no_id() {
    run_seeds(0..100, |seed| {
        run_seed(seed, async |cluster| {
            run_workload(cluster, run_repairs).await
        })
    });
}

#[test]
fn delayed_writes_of_a_head_that_is_lost_repeatedly_lose_no_row() {
    run_seeds(0..20, |seed| {
        run_seed(seed, async |cluster| {
            run_workload(cluster, run_head_losses).await
        })
    });
}
