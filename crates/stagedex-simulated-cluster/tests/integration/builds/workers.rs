//! Workers that die, pause, stall or fail.

use std::time::Duration;

use stagedex_build::BuildState;
use stagedex_core::Error;
use stagedex_simulated_cluster::{StartedAttempt, TaskBehavior};
use stagedex_simulation::run_seeds;

use crate::builds::fixture::*;

type WorkerFault = fn(&StartedAttempt, &mut TaskBehavior);

#[test]
fn lost_worker_in_any_stage_barely_delays_the_build() {
    let faults: [(&str, WorkerFault); 4] = [
        ("kill", |attempt, _| attempt.worker.kill()),
        ("pause", |attempt, _| attempt.worker.pause_for(PAUSE)),
        ("partition", |attempt, _| attempt.worker.isolate()),
        ("stall", |_, behavior| behavior.stall_time = PAUSE),
    ];
    let shape = Shape {
        worker_count: 33,
        row_count: 4000,
        ..SMALL
    };
    run_seeds(0..2, |seed| {
        let fault_free_time = run_once(seed, shape, Fixture::time_build);
        for stage in ["train", "shuffle", "partition", "scan", "collect"] {
            for (name, fault) in faults {
                let time = run_once(seed, shape, async |cluster| {
                    cluster.script.intercept_next(stage, fault);
                    cluster.time_build().await
                });
                let limit = fault_free_time.mul_f64(1.15) + Duration::from_secs(1);
                assert!(
                    time <= limit,
                    "{name} in {stage}: {time:?}, limit {limit:?}"
                );
            }
        }
    });
}

#[test]
fn slow_task_that_makes_progress_gets_a_backup() {
    run_scenario(SMALL, async |cluster| {
        cluster
            .script
            .intercept_next("shuffle", |_, behavior| behavior.compute_time = PAUSE);
        assert!(cluster.time_build().await < LEASE_TIMEOUT);
    });
}

#[test]
fn long_task_keeps_its_lease() {
    run_scenario(SMALL, async |cluster| {
        cluster
            .script
            .intercept_next("train", |_, behavior| behavior.compute_time = PAUSE);
        cluster.time_build().await;
        let attempts = cluster.script.list_attempts();
        assert_eq!(
            attempts
                .iter()
                .filter(|attempt| attempt.stage == "train")
                .count(),
            1
        );
    });
}

#[test]
fn late_output_of_paused_worker_is_rejected_and_swept() {
    // The worker wakes either while the build runs or after its commit.
    for collect_time in [PAUSE * 2, Duration::ZERO] {
        run_scenario(SMALL, async |cluster| {
            cluster
                .script
                .intercept_next("shuffle", |attempt, behavior| {
                    behavior.ignores_cancellation = true;
                    attempt.worker.pause_for(PAUSE);
                });
            cluster.script.add_callback(move |attempt, behavior| {
                if attempt.stage == "collect" {
                    behavior.compute_time = collect_time;
                }
            });
            let build_id = cluster.submit_default_build().await;
            let late_attempt = cluster.wait_for_stage("shuffle").await.id.to_string();
            cluster.sleep(PAUSE + Duration::from_secs(5)).await;
            let late_file = cluster.find_files(&format!("{late_attempt}-")).remove(0);
            assert!(cluster.clean_up(true).await.contains(&late_file));
            assert!(cluster.clean_up(false).await.contains(&late_file));
            assert!(
                cluster
                    .expect_commit(&build_id)
                    .await
                    .rejected_attempt_count
                    >= 1
            );
            cluster.expect_no_orphans().await;
        });
    }
}

#[test]
fn unresponsive_worker_leaves_the_cluster_view_and_returns() {
    run_scenario(SMALL, async |cluster| {
        let leader = cluster.wait_for_leader().await.coordinator;
        cluster.list_workers()[0].pause_for(PAUSE);
        cluster.sleep(LEASE_TIMEOUT * 2).await;
        assert_eq!(leader.list_workers().unwrap().len(), 3);
        cluster.sleep(PAUSE).await;
        assert_eq!(leader.list_workers().unwrap().len(), 4);
    });
}

#[test]
fn task_that_fails_everywhere_fails_the_build_with_its_cause() {
    for worker_count in [1, 2, 8] {
        run_scenario(
            Shape {
                worker_count,
                ..SMALL
            },
            async |cluster| {
                let build_id = cluster.submit_default_build().await;
                let failing_build = build_id.parse().unwrap();
                cluster.script.add_callback(move |attempt, behavior| {
                    if attempt.build_id == failing_build && attempt.stage == "partition" {
                        behavior.error = Some(Error::internal("index out of bounds"));
                    }
                });
                let error = cluster
                    .expect_state(&build_id, BuildState::Failed)
                    .await
                    .error
                    .unwrap();
                assert!(
                    error.contains("partition") && error.contains("index out of bounds"),
                    "{error}"
                );
                cluster.time_build().await;
            },
        );
    }
}

#[test]
fn workers_that_fail_everything_are_sidelined() {
    run_scenario(
        Shape {
            worker_count: 8,
            row_count: 4000,
            ..SMALL
        },
        async |cluster| {
            let broken_ids: Vec<_> = cluster.list_workers()[..3]
                .iter()
                .map(|node| node.id())
                .collect();
            let is_broken =
                move |attempt: &StartedAttempt| broken_ids.contains(&attempt.worker.id());
            let is_failing = is_broken.clone();
            cluster.script.add_callback(move |attempt, behavior| {
                if is_failing(attempt) {
                    behavior.compute_time = Duration::ZERO;
                    behavior.error = Some(Error::internal("the disk is broken"));
                }
            });
            cluster.time_build().await;
            let failure_count = cluster
                .script
                .list_attempts()
                .into_iter()
                .filter(is_broken)
                .count();
            assert!((3..=60).contains(&failure_count), "{failure_count}");
        },
    );
}

#[test]
fn store_outage_does_not_fail_the_build() {
    for has_leader_access in [true, false] {
        run_scenario(SMALL, async |cluster| {
            let build_id = cluster.submit_default_build().await;
            cluster.wait_for_stage("partition").await;
            cluster
                .simulation
                .object_store()
                .set_available(has_leader_access);
            for worker in cluster.list_workers() {
                worker.set_store_reachable(false);
            }
            cluster.sleep(Duration::from_mins(10)).await;
            cluster.simulation.heal();
            cluster.expect_commit(&build_id).await;
        });
    }
}

#[test]
fn stall_of_every_task_starts_few_backups() {
    let shape = Shape {
        worker_count: 60,
        row_count: 2000,
        ..SMALL
    };
    run_once(0, shape, async |cluster| {
        cluster
            .script
            .add_callback(|_, behavior| behavior.stall_time = PAUSE);
        cluster.submit_build(TABLE, &["scalar"]).await.unwrap();
        cluster.sleep(PAUSE / 2).await;
        assert_eq!(cluster.script.list_attempts().len(), 20 + 6);
    });
}
