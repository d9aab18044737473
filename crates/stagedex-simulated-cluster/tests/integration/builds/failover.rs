//! Leaders that die, pause, stop or lose the store.

use std::collections::BTreeSet;
use std::time::Duration;

use stagedex_build::{BuildState, LogEntry, LogRecord};
use stagedex_simulated_cluster::CoordinatorNode;
use stagedex_simulation::{Fault, NetworkFaults, StoreFaults, run_seeds};

use crate::builds::fixture::*;

type LeaderFault = fn(&CoordinatorNode);

/// Returns how much longer a build takes if `fault` is applied to its leader during `stage`.
fn measure_delay(
    seed: u64,
    stage: &str,
    fault: impl AsyncFnOnce(&Fixture, CoordinatorNode),
) -> Duration {
    let fault_free_time = run_once(seed, SMALL, Fixture::time_build);
    let time = run_once(seed, SMALL, async |cluster| {
        let inject_fault = async {
            cluster.wait_for_stage(stage).await;
            fault(cluster, cluster.wait_for_leader().await).await;
        };
        tokio::join!(biased; cluster.time_build(), inject_fault).0
    });
    time.saturating_sub(fault_free_time)
}

#[test]
fn lost_leader_delays_a_build_by_at_most_two_lease_timeouts() {
    let faults: [LeaderFault; 4] = [
        |leader| leader.node.kill(),
        |leader| leader.node.pause_for(PAUSE),
        |leader| leader.node.isolate(),
        |leader| leader.node.set_store_reachable(false),
    ];
    run_seeds(0..8, |seed| {
        for (index, fault) in faults.into_iter().enumerate() {
            for stage in ["train", "partition", "collect"] {
                let delay = measure_delay(seed, stage, async |_, leader| fault(&leader));
                assert!(
                    delay <= LEASE_TIMEOUT * 2,
                    "fault {index} in {stage}: {delay:?}"
                );
            }
        }
    });
}

#[test]
fn leader_that_reaches_only_the_store_resigns() {
    run_seeds(0..8, |seed| {
        for stage in ["train", "partition", "collect"] {
            let delay = measure_delay(seed, stage, async |_, leader| {
                leader.node.set_nodes_reachable(false);
            });
            assert!(delay <= LEASE_TIMEOUT * 3, "{stage}: {delay:?}");
        }
    });
}

#[test]
fn leader_stays_while_a_worker_reaches_it_or_none_tries() {
    run_scenario(SMALL, async |cluster| {
        let leader = cluster.wait_for_leader().await.coordinator;
        let epoch = leader.get_epoch();
        let workers = cluster.list_workers();
        workers[0].set_nodes_reachable(false);
        cluster.sleep(LEASE_TIMEOUT * 10).await;
        // The report of the first worker stays in the store.
        assert!(
            !cluster
                .simulation
                .object_store()
                .list_paths("cluster/unreachable")
                .is_empty()
        );
        workers.iter().for_each(|worker| worker.pause());
        cluster.sleep(LEASE_TIMEOUT * 10).await;
        assert_eq!(leader.get_epoch(), epoch);
    });
}

#[test]
fn leader_that_most_workers_cannot_reach_resigns_at_doubling_intervals() {
    run_scenario(SMALL, async |cluster| {
        let get_epoch = async || {
            cluster
                .wait_for_leader()
                .await
                .coordinator
                .get_epoch()
                .unwrap()
        };
        let first_epoch = get_epoch().await;
        let workers = cluster.list_workers();
        assert!(workers.len() > 2);
        workers[1..]
            .iter()
            .for_each(|worker| worker.set_nodes_reachable(false));
        cluster.sleep(LEASE_TIMEOUT * 5).await;
        assert!(get_epoch().await > first_epoch);
        cluster.sleep(LEASE_TIMEOUT * 120).await;
        let term_count = get_epoch().await - first_epoch;
        assert!((4..=12).contains(&term_count), "{term_count}");
    });
}

#[test]
fn terms_lengthen_while_no_coordinator_can_be_reached() {
    run_scenario(SMALL, async |cluster| {
        let coordinators = cluster.list_coordinators();
        for coordinator in &coordinators {
            coordinator.node.set_nodes_reachable(false);
        }
        cluster.sleep(LEASE_TIMEOUT * 120).await;
        let epoch = cluster.wait_for_leader().await.coordinator.get_epoch();
        assert!((4..=14).contains(&epoch.unwrap()), "{epoch:?}");
        cluster.simulation.heal();
        assert!(cluster.time_build().await < LEASE_TIMEOUT * 3);
    });
}

#[test]
fn clean_stop_and_restart_need_no_timeout() {
    run_seeds(0..8, |seed| {
        let delay = measure_delay(seed, "partition", async |_, leader| {
            leader
                .call(|leader| async move { leader.stop().await })
                .await;
        });
        assert!(delay <= LEASE_TIMEOUT / 2, "stop: {delay:?}");
        let delay = measure_delay(seed, "partition", async |cluster, leader| {
            leader.node.kill();
            cluster.add_coordinator_at(leader.node.name());
        });
        assert!(delay <= LEASE_TIMEOUT / 2, "restart: {delay:?}");
    });
}

#[test]
fn successor_repeats_no_accepted_task() {
    run_scenario(SMALL, async |cluster| {
        let build_id = cluster.submit_default_build().await;
        cluster.wait_for_stage("partition").await;
        cluster.wait_for_leader().await.node.kill();
        cluster.sleep(Duration::from_secs(1)).await;
        let store = cluster.simulation.object_store();
        let mut accepted_tasks = BTreeSet::new();
        for path in store.list_paths("tables/products/logs/") {
            for entry in store.get_record::<LogRecord>(&path).unwrap().entries {
                if let LogEntry::Accept(accepted) = entry {
                    accepted_tasks.insert(accepted.attempt.task);
                }
            }
        }
        assert!(accepted_tasks.len() >= 9);
        let earlier_count = cluster.script.list_attempts().len();
        assert!(cluster.expect_commit(&build_id).await.attempt_count >= 27);
        let later_attempts = cluster.script.list_attempts().split_off(earlier_count);
        assert!(
            later_attempts
                .iter()
                .all(|attempt| !accepted_tasks.contains(&attempt.id.task))
        );
        cluster.expect_no_orphans().await;
    });
}

#[test]
fn successor_plans_a_build_whose_plan_was_not_logged() {
    run_scenario(SMALL, async |cluster| {
        let plan = cluster
            .simulation
            .object_store()
            .add_rule(Fault::HoldRequest, |request| {
                matches!(decode_entries(request)[..], [LogEntry::Plan(_)])
            });
        let build_id = cluster.submit_default_build().await;
        plan.wait_until_matched().await;
        cluster.wait_for_leader().await.node.kill();
        cluster.wait_for_stage("shuffle").await;
        plan.release();
        cluster.expect_commit(&build_id).await;
    });
}

/// Race 9 of the design: a paused old leader must not write its lower epoch over the new one.
#[test]
fn paused_leader_cannot_lower_the_epoch_or_extend_the_log() {
    run_scenario(SMALL, async |cluster| {
        cluster.script.add_callback(|attempt, behavior| {
            if attempt.stage == "collect" {
                behavior.compute_time = PAUSE * 2;
            }
        });
        let (store, old_leader) = (
            cluster.simulation.object_store(),
            cluster.wait_for_leader().await,
        );
        let build_id = cluster.submit_default_build().await;
        cluster.wait_for_stage("partition").await;
        let old_id = old_leader.node.id();
        let writes = store.add_persistent_rule(Fault::HoldRequest, move |request| {
            request.node == old_id && !request.body.is_empty()
        });
        let (coordinator, id) = (old_leader.coordinator.clone(), build_id.clone());
        let abort = old_leader
            .node
            .spawn(async move { coordinator.abort_build(TABLE, &id).await });
        cluster
            .wait_until(|| (writes.match_count() >= 2).then_some(()))
            .await;
        old_leader.node.pause();
        cluster.sleep(PAUSE).await;
        let epoch = cluster.wait_for_leader().await.coordinator.get_epoch();
        assert_eq!(cluster.get_head(TABLE).map(|head| head.epoch), epoch);
        writes.release();
        old_leader.node.resume();
        assert!(abort.await.unwrap().unwrap_err().is_retryable());
        cluster.sleep(LEASE_TIMEOUT).await;
        assert_eq!(old_leader.coordinator.get_epoch(), None);
        assert_eq!(cluster.get_head(TABLE).map(|head| head.epoch), epoch);
        let paths = store.list_paths("tables/products/logs/");
        let records = paths
            .iter()
            .map(|path| store.get_record::<LogRecord>(path).unwrap());
        assert!(records.map(|record| record.epoch).is_sorted());
        cluster.expect_commit(&build_id).await;
    });
}

#[test]
fn delayed_commit_of_old_leader_has_no_second_effect() {
    run_scenario(SMALL, async |cluster| {
        let commit = cluster
            .simulation
            .object_store()
            .add_rule(Fault::HoldRequest, is_commit_swap);
        let build_id = cluster.submit_default_build().await;
        commit.wait_until_matched().await;
        cluster.wait_for_leader().await.node.kill();
        let attempt_count = cluster.script.list_attempts().len();
        let status = cluster.expect_commit(&build_id).await;
        cluster.append_fragment(10).await;
        commit.release();
        cluster.sleep(LEASE_TIMEOUT).await;
        assert_eq!(
            cluster.expect_state(&build_id, BuildState::Committed).await,
            status
        );
        assert_eq!(cluster.verify_latest().await.version.number, 4);
        assert_eq!(cluster.script.list_attempts().len(), attempt_count);
    });
}

#[test]
fn lost_lease_record_does_not_stop_the_cluster() {
    run_scenario(SMALL, async |cluster| {
        cluster.wait_for_leader().await.node.kill();
        cluster.append_fragment(10).await;
        cluster.wait_for_leader().await.node.kill();
        assert!(
            cluster
                .simulation
                .object_store()
                .remove_object("cluster/leader")
        );
        cluster.add_coordinator();
        cluster.time_build().await;
    });
}

#[test]
fn build_commits_under_random_faults() {
    run_seeds(0..40, |seed| {
        run_once(seed, SMALL, async |cluster| {
            let simulation = &cluster.simulation;
            simulation
                .object_store()
                .set_faults(StoreFaults::with_probability(0.02));
            simulation.set_network_faults(NetworkFaults {
                reset_probability: 0.002,
                ..NetworkFaults::default()
            });
            let build_id = cluster.submit_default_build().await;
            for _ in 0..8 {
                cluster
                    .sleep(simulation.draw_range(Duration::ZERO..LEASE_TIMEOUT / 2))
                    .await;
                let worker = cluster
                    .list_workers()
                    .swap_remove(simulation.draw_range(0..4));
                match simulation.draw_range(0..4) {
                    0 => cluster.wait_for_leader().await.node.pause_for(PAUSE),
                    1 => worker.pause_for(PAUSE),
                    2 => drop(cluster.clean_up(false).await),
                    _ => {
                        for path in cluster.find_files("-shuffle").iter().take(1) {
                            simulation.object_store().corrupt_object(path);
                        }
                    }
                }
            }
            simulation.heal();
            cluster.expect_commit(&build_id).await;
        });
    });
}

#[test]
fn large_fleet_spreads_its_reads_of_the_lease() {
    let shape = Shape {
        worker_count: 500,
        ..SMALL
    };
    run_once(0, shape, async |cluster| {
        cluster.sleep(LEASE_TIMEOUT).await;
        let store = cluster.simulation.object_store();
        let reads = store.add_persistent_rule(Fault::Delay(Duration::ZERO), |request| {
            request.path() == "cluster/leader"
        });
        cluster.wait_for_leader().await.node.kill();
        cluster.sleep(Duration::from_millis(200)).await;
        let read_count = reads.match_count();
        assert!((1..=550).contains(&read_count), "{read_count} reads");
        cluster.time_build().await;
    });
}
