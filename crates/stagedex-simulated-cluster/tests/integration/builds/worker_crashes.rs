//! Tasks that end their workers' processes, preemptions that resemble them, and oversized reports.

use std::time::Duration;

use futures::future::{Either, select};
use stagedex_build::{BuildState, BuildStatus, ImportRequest, ProcessHealth};
use stagedex_simulated_cluster::StartedAttempt;
use stagedex_simulation::{SimulationHandle, run_seeds};

use crate::builds::fixture::*;

const RESTART_INTERVAL: Duration = Duration::from_millis(200);
const REPORT_DURATION: Duration = Duration::from_millis(20);

async fn submit_import(cluster: &Fixture, task_count: u32) -> String {
    let submit = cluster.call_leader(|leader| async move {
        let request = ImportRequest {
            source: task_count.to_string(),
            ..ImportRequest::default()
        };
        leader.submit_import(TABLE, request, Some("import")).await
    });
    submit.await.unwrap().build_id
}

fn count_killed_workers(cluster: &Fixture) -> usize {
    let workers = cluster.list_workers();
    workers.iter().filter(|node| node.is_killed()).count()
}

/// Waits for the end of the build. Each `interval`, it calls `inject_fault` and replaces the workers that
/// had been killed before.
async fn wait_with_restarts(
    cluster: &Fixture,
    build_id: &str,
    interval: Duration,
    mut inject_fault: impl FnMut(),
) -> BuildStatus {
    let worker_count = cluster.list_workers().len() - count_killed_workers(cluster);
    let supervise = async {
        loop {
            cluster.sleep(interval).await;
            let killed_count = count_killed_workers(cluster);
            inject_fault();
            while cluster.list_workers().len() < worker_count + killed_count {
                cluster.add_worker();
            }
        }
    };
    let build = cluster.wait_for_build(TABLE, build_id);
    match select(Box::pin(build), Box::pin(supervise)).await {
        Either::Left((status, _)) => status.unwrap(),
        Either::Right((never, _)) => never,
    }
}

/// Makes the worker of `attempt` report `health` after `delay`, and then ends its process.
fn crash_worker(
    simulation: &SimulationHandle,
    attempt: &StartedAttempt,
    delay: Duration,
    health: ProcessHealth,
) {
    let (environment, attempt) = (simulation.environment(), attempt.clone());
    simulation.test_node().spawn(async move {
        environment.sleep(delay).await;
        attempt.worker_health.send_replace(health);
        environment.sleep(REPORT_DURATION).await;
        attempt.worker.kill();
    });
}

/// Makes each attempt of `build_id` that `is_fatal` accepts end its worker's process.
fn kill_workers(
    cluster: &Fixture,
    build_id: &str,
    health: ProcessHealth,
    is_fatal: impl Fn(&StartedAttempt) -> bool + Send + 'static,
) {
    let build_id = build_id.parse().unwrap();
    let simulation = cluster.simulation.clone();
    cluster.script.add_callback(move |attempt, behavior| {
        if attempt.build_id == build_id && is_fatal(attempt) {
            behavior.compute_time = PAUSE;
            crash_worker(&simulation, attempt, Duration::ZERO, health);
        }
    });
}

#[test]
fn task_that_ends_its_workers_fails_its_import_and_names_its_input() {
    let health_values = [ProcessHealth::Aborting, ProcessHealth::OverMemoryLimit];
    let cases = [1, 4, 400].map(|count| health_values.map(|health| (count, health)));
    for (worker_count, health) in cases.concat() {
        let shape = Shape {
            worker_count,
            ..SMALL
        };
        run_seeds(0..3, |seed| {
            run_once(seed, shape, async |cluster| {
                let build_id = submit_import(cluster, 3).await;
                kill_workers(cluster, &build_id, health, |attempt| {
                    attempt.id.task.task == 1
                });
                let status = wait_with_restarts(cluster, &build_id, RESTART_INTERVAL, || ()).await;
                let (error, killed_count) = (status.error.unwrap(), count_killed_workers(cluster));
                assert!(killed_count <= 8, "{killed_count}: {error}");
                assert!(error.contains("the generated rows"), "{error}");
            });
        });
    }
}

#[test]
fn stage_whose_tasks_all_end_their_workers_fails_after_few_restarts_of_the_fleet() {
    let shape = Shape {
        worker_count: 8,
        row_count: 20_000,
        ..SMALL
    };
    run_scenario(shape, async |cluster| {
        let build_id = cluster.submit_default_build().await;
        kill_workers(cluster, &build_id, ProcessHealth::Aborting, |attempt| {
            attempt.stage == "shuffle"
        });
        let status = wait_with_restarts(cluster, &build_id, Duration::from_secs(1), || ()).await;
        let (error, killed_count) = (status.error.unwrap(), count_killed_workers(cluster));
        assert!(killed_count <= 16 * 8, "{killed_count}: {error}");
        let fragment_path = &cluster.verify_latest().await.fragments.to_vec()[0]
            .file
            .path
            .clone();
        assert!(error.contains(&**fragment_path), "{error}");
    });
}

#[test]
fn tasks_that_end_their_workers_after_varying_times_fail_their_build() {
    let shape = Shape {
        worker_count: 20,
        row_count: 20_000,
        ..SMALL
    };
    for fatal_interval in [1, 10] {
        run_scenario(shape, async |cluster| {
            let simulation = cluster.simulation.clone();
            cluster.script.add_callback(move |attempt, behavior| {
                if attempt.stage == "scan" && attempt.id.task.task % fatal_interval == 0 {
                    behavior.compute_time = PAUSE;
                    let environment = simulation.environment();
                    let delay = Duration::from_millis(500 + environment.generate_random() % 1500);
                    crash_worker(&simulation, attempt, delay, ProcessHealth::OverMemoryLimit);
                }
            });
            let build = cluster.submit_build(TABLE, &["scalar"]).await.unwrap();
            let status =
                wait_with_restarts(cluster, &build.build_id, RESTART_INTERVAL, || ()).await;
            let killed_count = count_killed_workers(cluster);
            assert_eq!(status.state, BuildState::Failed);
            assert!(killed_count <= 16 * 20, "{killed_count}");
        });
    }
}

#[test]
fn two_builds_that_end_their_workers_both_fail() {
    run_scenario(SMALL, async |cluster| {
        let simulation = cluster.simulation.clone();
        cluster.script.add_callback(move |attempt, behavior| {
            behavior.compute_time = PAUSE;
            crash_worker(
                &simulation,
                attempt,
                Duration::ZERO,
                ProcessHealth::Aborting,
            );
        });
        let build = cluster.submit_build(TABLE, &["vector"]).await.unwrap();
        let build_ids = [build.build_id, submit_import(cluster, 1).await];
        for build_id in &build_ids {
            let status = wait_with_restarts(cluster, build_id, RESTART_INTERVAL, || ()).await;
            assert_eq!(status.state, BuildState::Failed);
            cluster.add_worker();
        }
        assert!(count_killed_workers(cluster) <= 20);
    });
}

#[test]
fn build_that_shares_the_only_worker_with_a_fatal_task_commits() {
    let shape = Shape {
        worker_count: 1,
        ..SMALL
    };
    run_scenario(shape, async |cluster| {
        let build_id = cluster.submit_default_build().await;
        let import_id = submit_import(cluster, 1).await;
        kill_workers(cluster, &import_id, ProcessHealth::Aborting, |_| true);
        let status = wait_with_restarts(cluster, &import_id, RESTART_INTERVAL, || ()).await;
        assert_eq!(status.state, BuildState::Failed);
        cluster.add_worker();
        cluster.expect_commit(&build_id).await;
    });
}

#[test]
fn task_that_ends_its_workers_without_a_report_fails_its_import_and_names_its_input() {
    run_scenario(SMALL, async |cluster| {
        let build_id = submit_import(cluster, 3).await;
        kill_workers(cluster, &build_id, ProcessHealth::Healthy, |attempt| {
            attempt.id.task.task == 1
        });
        let status = wait_with_restarts(cluster, &build_id, RESTART_INTERVAL, || ()).await;
        let (error, killed_count) = (status.error.unwrap(), count_killed_workers(cluster));
        assert!(killed_count <= 12, "{killed_count}: {error}");
        assert!(error.contains("the generated rows"), "{error}");
    });
}

#[test]
fn task_that_ends_its_workers_without_a_report_is_isolated_from_a_busy_fleet() {
    let shape = Shape {
        row_count: 40_000,
        ..SMALL
    };
    run_scenario(shape, async |cluster| {
        let simulation = cluster.simulation.clone();
        cluster.script.add_callback(move |attempt, behavior| {
            behavior.compute_time = Duration::from_secs(1);
            if attempt.stage == "scan" && attempt.id.task.task == 0 {
                crash_worker(&simulation, attempt, Duration::ZERO, ProcessHealth::Healthy);
            }
        });
        let build = cluster.submit_build(TABLE, &["scalar"]).await.unwrap();
        let status = wait_with_restarts(cluster, &build.build_id, RESTART_INTERVAL, || ()).await;
        assert_eq!(status.state, BuildState::Failed);
        let killed_count = count_killed_workers(cluster);
        assert!(killed_count <= 32, "{killed_count}");
    });
}

#[test]
fn host_whose_worker_keeps_restarting_fails_no_build() {
    const INTERVAL: Duration = Duration::from_secs(2);
    const RESTART_COUNT: u32 = 40;
    let shape = Shape {
        worker_count: 2,
        ..SMALL
    };
    run_scenario(shape, async |cluster| {
        (cluster.script).add_callback(|_, it| it.compute_time = INTERVAL * RESTART_COUNT);
        let build_id = submit_import(cluster, 1).await;
        for restart_index in 0..RESTART_COUNT {
            cluster.sleep(INTERVAL).await;
            // After two other losses, the task is on the newest worker.
            let worker = match restart_index {
                0 | 1 => cluster.script.list_attempts().pop().unwrap().worker,
                _ => cluster.list_workers().pop().unwrap(),
            };
            worker.kill();
            cluster.add_worker();
        }
        let status = cluster.wait_for_build(TABLE, &build_id).await.unwrap();
        assert_eq!(status.state, BuildState::Committed, "{:?}", status.error);
    });
}

#[test]
fn rolling_restart_during_one_task_fails_no_build() {
    // Restarts that are less than a second apart count as one.
    let cases = [
        (8, 8, 700),
        (1, 6, 700),
        (1, 31, 2000),
        (31, 31, 2000),
        (50, 50, 400),
    ];
    for (worker_count, restart_count, interval_ms) in cases {
        let shape = Shape {
            worker_count,
            ..SMALL
        };
        run_seeds(0..3, |seed| {
            run_once(seed, shape, async |cluster| {
                let interval = Duration::from_millis(interval_ms);
                cluster.script.add_callback(move |_, behavior| {
                    behavior.compute_time = interval * (restart_count as u32 + 1);
                });
                let build_id = submit_import(cluster, 1).await;
                for _ in 0..restart_count {
                    cluster.sleep(interval).await;
                    // In the worst order, each restart ends the task's attempt.
                    cluster.script.list_attempts().pop().unwrap().worker.kill();
                    cluster.add_worker();
                }
                let status = cluster.wait_for_build(TABLE, &build_id).await.unwrap();
                assert_eq!(status.state, BuildState::Committed, "{:?}", status.error);
                assert_eq!(count_killed_workers(cluster), restart_count);
            });
        });
    }
}

#[test]
fn rolling_restart_of_many_workers_ends_few_attempts_of_a_slow_task() {
    const WORKER_COUNT: usize = 40;
    const INTERVAL: Duration = Duration::from_secs(2);
    let shape = Shape {
        worker_count: WORKER_COUNT,
        ..SMALL
    };
    run_seeds(0..3, |seed| {
        run_once(seed, shape, async |cluster| {
            cluster.script.add_callback(move |_, behavior| {
                behavior.compute_time = INTERVAL * (WORKER_COUNT as u32 + 1);
            });
            // The first workers connect in a random order, and their successors in the order of `old_workers`.
            for worker in cluster.list_workers() {
                worker.kill();
                cluster.add_worker();
                cluster.sleep(INTERVAL).await;
            }
            let old_workers = cluster.list_workers().split_off(WORKER_COUNT);
            let build_id = submit_import(cluster, 1).await;
            for worker in old_workers {
                cluster.sleep(INTERVAL).await;
                worker.kill();
                cluster.add_worker();
            }
            let status = cluster.wait_for_build(TABLE, &build_id).await.unwrap();
            assert_eq!(status.state, BuildState::Committed, "{:?}", status.error);
            assert!(status.attempt_count <= 4, "{}", status.attempt_count);
        });
    });
}

#[test]
fn repeated_preemption_of_100_of_400_workers_fails_no_build() {
    // A task of 20 s survives one attempt in 18, so some lose over 32 workers. One of 60 s hardly ever does.
    for (task_count, task_seconds) in [(1200, 3), (400, 20), (400, 60)] {
        let shape = Shape {
            worker_count: 400,
            row_count: task_count * 100,
            ..SMALL
        };
        run_once(0, shape, async |cluster| {
            cluster.script.add_callback(move |attempt, behavior| {
                if attempt.stage == "scan" {
                    behavior.compute_time = Duration::from_secs(task_seconds);
                }
            });
            let build = cluster.submit_build(TABLE, &["scalar"]).await.unwrap();
            let (environment, mut preemption_count) = (cluster.simulation.environment(), 0);
            let preempt_workers = || {
                preemption_count += 1;
                let mut workers = cluster.list_workers();
                workers.retain(|node| !node.is_killed());
                workers.sort_by_cached_key(|_| environment.generate_random());
                for node in workers
                    .iter()
                    .take(if preemption_count <= 80 { 100 } else { 0 })
                {
                    node.kill();
                    cluster.add_worker();
                }
            };
            let interval = Duration::from_secs(2);
            let status =
                wait_with_restarts(cluster, &build.build_id, interval, preempt_workers).await;
            assert_eq!(status.state, BuildState::Committed, "{:?}", status.error);
            assert!(count_killed_workers(cluster) >= 500);
        });
    }
}

#[test]
fn output_beyond_the_limit_fails_its_build_without_reaching_the_leader() {
    run_once(0, SMALL, async |cluster| {
        cluster.script.intercept_next("scan", |_, behavior| {
            behavior.metadata_bytes = Some((256 << 20) + 1);
        });
        let build_id = cluster.submit_default_build().await;
        let status = cluster.expect_state(&build_id, BuildState::Failed).await;
        let error = status.error.unwrap();
        assert!(error.contains("stage scan has 268435457 bytes"), "{error}");
    });
}
