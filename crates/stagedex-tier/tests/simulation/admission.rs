//! A query pays its own cost.

use std::cell::Cell;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use stagedex_core::ErrorKind;
use stagedex_simulation::Simulation;
use stagedex_tier::{Admission, Cost, Permit, TierMetrics};

use crate::cluster::{Cluster, MILLISECOND, SECOND, THREAD_COUNT};
use crate::load::{CPU_TIME, run_load, run_load_scenario};
use crate::traffic::run_traffic;
use crate::writer::{TABLE, run_scenario};

/// Sends `count` queries to one node within `duration`, and returns how many it refused.
async fn send_burst(
    cluster: &Cluster,
    table: &'static str,
    (estimate, cpu_time): (Duration, Duration),
    (count, duration): (u32, Duration),
) -> usize {
    let queries = (0..count).map(|index| {
        let (node, delay) = (
            cluster.get_node(0),
            cluster.simulation.sleep(duration / count * index),
        );
        cluster.simulation.spawn(async move {
            delay.await;
            node.run_query(table, estimate, cpu_time).await?.err()
        })
    });
    let errors = Vec::from_iter(join_all(queries).await.into_iter().flatten().flatten());
    assert_eq!(
        errors.iter().find(|it| it.kind != ErrorKind::Overloaded),
        None
    );
    errors.len()
}

#[test]
fn lasting_overload_is_refused_and_delays_no_other_queries() {
    run_scenario(async |cluster, writer| {
        writer.rebuild_index(TABLE, 1, 1000).await;
        writer.create_table("other", 1).await;
        (1..6).for_each(|index| cluster.kill_node(index));
        run_traffic(cluster, &[TABLE, "other"], |_| true, async {}).await;
        for (estimate_ms, cpu_ms, count, tables, max_latency_ms) in [
            (500, 500, 200, &[TABLE, "other"][..], 15),
            (10, 10, 8000, &[TABLE, "other"], 25),
            (3, 3, 20_000, &[TABLE], 15),
        ] {
            let overload = async {
                let cost = (estimate_ms * MILLISECOND, cpu_ms * MILLISECOND);
                let refused_count = send_burst(cluster, "other", cost, (count, 6 * SECOND)).await;
                assert!(
                    (1..count as usize * 3 / 4).contains(&refused_count),
                    "{refused_count}"
                );
            };
            let report = run_traffic(cluster, tables, |_| true, overload).await;
            report.assert_undisturbed(max_latency_ms * MILLISECOND);
        }
    });
}

#[test]
fn burst_is_queued_and_an_underestimated_query_completes() {
    run_scenario(async |cluster, _| {
        let (cheap, underestimated) = ((MILLISECOND, MILLISECOND), (MILLISECOND, SECOND));
        assert_eq!(
            send_burst(cluster, TABLE, cheap, (3000, Duration::ZERO)).await,
            0
        );
        assert_eq!(
            send_burst(cluster, TABLE, underestimated, (10, SECOND)).await,
            0
        );
    });
}

#[test]
fn planning_does_not_wait_behind_queued_tasks() {
    run_load_scenario(async |cluster, _| {
        let node = cluster.get_node(0);
        let backlog = join_all((0..200).map(|_| node.run_query(TABLE, CPU_TIME / 4, CPU_TIME)));
        let plan = async {
            cluster.simulation.sleep(2 * CPU_TIME).await;
            node.measure_planning_wait(TABLE).await
        };
        let (duration, wait) = futures::join!(cluster.measure_duration(backlog.map(drop)), plan);
        assert!(
            duration > 20 * CPU_TIME && wait <= CPU_TIME,
            "{duration:?} {wait:?}"
        );
    });
}

#[test]
fn short_queue_behind_stalled_expensive_jobs_is_not_refused() {
    run_scenario(async |cluster, writer| {
        writer.create_table("other", 1).await;
        (1..6).for_each(|index| cluster.kill_node(index));
        run_traffic(cluster, &["other"], |_| true, async {}).await;
        let (estimate, stall_duration) = (30 * MILLISECOND, 10 * SECOND);
        let stalled = send_burst(
            cluster,
            "other",
            (estimate, stall_duration),
            (3, Duration::ZERO),
        );
        let queued = send_burst(cluster, "other", (estimate, estimate), (30, stall_duration));
        assert_eq!(futures::future::join(stalled, queued).await, (0, 0));
    });
}

#[test]
fn spike_keeps_goodput_and_latency_and_a_refused_query_runs_no_task() {
    run_load_scenario(async |cluster, _| {
        let nodes = cluster.list_nodes();
        let take_task_count = || -> u64 {
            nodes
                .iter()
                .map(|it| it.backend.shard_task_count.swap(0, Relaxed))
                .sum()
        };
        let half_load = run_load(cluster, 50, 10 * SECOND).await;
        take_task_count();
        let spike = run_load(cluster, 150, 10 * SECOND).await;
        let (answer_count, capacity) = (spike.latencies.len(), 2 * half_load.latencies.len());
        assert!(
            spike
                .errors
                .iter()
                .all(|it| it.kind == ErrorKind::Overloaded)
        );
        assert!(
            100 * answer_count > 95 * capacity,
            "{answer_count} of {capacity}"
        );
        assert!(spike.get_p99() < 250 * MILLISECOND, "{:?}", spike.get_p99());
        let hedge_count: u64 = nodes
            .iter()
            .map(|it| it.tier.peers().metrics().count_repeated_requests())
            .sum();
        let extra_count = take_task_count() - 3 * answer_count as u64;
        assert!(
            extra_count <= 2 * hedge_count,
            "{extra_count} tasks, {hedge_count} hedges"
        );
        run_load(cluster, 50, 5 * SECOND)
            .await
            .assert_p99_below(100 * MILLISECOND);
    });
}

#[test]
fn spike_that_drains_within_two_seconds_is_not_refused() {
    run_load_scenario(async |cluster, _| {
        let (base, spike) = futures::join!(
            run_load(cluster, 30, 5 * SECOND),
            run_load(cluster, 120, SECOND)
        );
        assert_eq!([base.errors, spike.errors].concat(), []);
    });
}

/// Returns the longest latency of `client_count` closed-loop clients of node 0, and when each failure occurred.
async fn run_closed_loop(
    cluster: &Cluster,
    client_count: usize,
    duration: Duration,
) -> (Duration, Vec<Duration>) {
    let (simulation, node) = (&cluster.simulation, cluster.get_node(0));
    let start_time = simulation.now();
    let run_client = async |_| {
        let (mut max_latency, mut failure_times) = (Duration::ZERO, Vec::new());
        while simulation.now() < start_time + duration {
            let send_time = simulation.now();
            match node.run_query(TABLE, CPU_TIME, CPU_TIME).await.unwrap() {
                Ok(()) => max_latency = max_latency.max(simulation.now() - send_time),
                Err(_) => failure_times.push(simulation.now() - start_time),
            }
        }
        (max_latency, failure_times)
    };
    let clients = join_all((0..client_count).map(run_client)).await;
    let (latencies, failure_times): (Vec<_>, Vec<_>) = clients.into_iter().unzip();
    (latencies.into_iter().max().unwrap(), failure_times.concat())
}

#[test]
fn refusals_of_closed_loop_clients_end_after_a_spike() {
    run_load_scenario(async |cluster, _| {
        let ((_, failure_times), spike) = futures::join!(
            run_closed_loop(cluster, 48 * THREAD_COUNT, 24 * SECOND),
            run_load(cluster, 200, 5 * SECOND)
        );
        assert!(!spike.errors.is_empty());
        let last_failure_time = failure_times.into_iter().max().unwrap_or_default();
        assert!(last_failure_time < 17 * SECOND, "{last_failure_time:?}");
    });
}

#[test]
fn many_closed_loop_clients_are_neither_refused_nor_starved() {
    run_load_scenario(async |cluster, _| {
        let (max_latency, failure_times) =
            run_closed_loop(cluster, 128 * THREAD_COUNT, 8 * SECOND).await;
        assert_eq!(failure_times.len(), 0);
        assert!(max_latency < 3 * SECOND, "{max_latency:?}");
    });
}

#[test]
fn backlog_that_drains_for_over_two_seconds_is_not_refused() {
    run_load_scenario(async |cluster, _| {
        let node = cluster.get_node(0);
        let run_query = |_| node.run_query(TABLE, CPU_TIME, CPU_TIME);
        let (base, backlog) = futures::join!(
            run_load(cluster, 40, 6 * SECOND),
            join_all((0..450 * THREAD_COUNT).map(run_query))
        );
        assert_eq!(base.errors.first(), None);
        assert_eq!(backlog.into_iter().flatten().find_map(Result::err), None);
    });
}

/// The jobs of one table take 30 times their estimate.
#[test]
fn tables_share_the_time_that_their_jobs_have_used() {
    let simulation = Simulation::new(0);
    let environment = simulation.environment();
    let admission = Admission::new(&environment, &TierMetrics::default(), 1);
    let cost = Cost {
        cpu_time: MILLISECOND,
        ..Cost::default()
    };
    let run_jobs = async |table: &str, duration: Duration| {
        let (table, mut used_time) = (table.into(), Duration::ZERO);
        let run = async |_permit| environment.sleep(duration).map(Ok).await;
        while environment.now() < 10 * SECOND {
            let job = admission.run_job(&table, cost, Duration::MAX, || true, run);
            job.await.unwrap();
            used_time += duration;
        }
        used_time
    };
    let run_clients = async |table, duration| {
        let times = join_all((0..8).map(|_| run_jobs(table, duration))).await;
        times.into_iter().sum::<Duration>()
    };
    simulation.block_on(async {
        let (long_time, short_time) = futures::join!(
            run_clients("long", 30 * MILLISECOND),
            run_clients("short", MILLISECOND)
        );
        assert!(
            long_time < short_time * 5 / 4,
            "{long_time:?} {short_time:?}"
        );
    });
}

#[test]
fn jobs_that_wait_leave_their_slots_to_others() {
    for (cpu_time, is_store_wait) in [(MILLISECOND, false), (SECOND, false), (SECOND, true)] {
        let simulation = Simulation::new(0);
        let environment = simulation.environment();
        let admission = Admission::new(&environment, &TierMetrics::default(), 1);
        let (table, max_waiting_count) = (TABLE.into(), Cell::new(0));
        let waiting_count = Cell::new(0);
        let cost = Cost {
            cpu_time,
            ..Cost::default()
        };
        let wait = async |permit: Permit| {
            if is_store_wait {
                permit.begin_store_wait()?;
            } else {
                permit.begin_disk_wait();
            }
            waiting_count.set(waiting_count.get() + 1);
            max_waiting_count.set(max_waiting_count.get().max(waiting_count.get()));
            environment.sleep(30 * SECOND).await;
            waiting_count.set(waiting_count.get() - 1);
            permit.end_wait();
            Ok(())
        };
        let waiting_jobs =
            (0..20).map(|_| admission.run_job(&table, cost, Duration::MAX, || true, wait));
        let cached_job = async {
            environment.sleep(2 * SECOND).await;
            let run = async |permit: Permit| Ok(permit.get_wait_time());
            let job = admission.run_job(&table, cost, Duration::MAX, || true, run);
            assert_eq!(job.await, Ok(Duration::ZERO));
            assert!(admission.measure_utilization() < 0.01);
        };
        simulation.block_on(async {
            let (results, ()) = futures::join!(join_all(waiting_jobs), cached_job);
            assert_eq!(results, vec![Ok(()); 20]);
        });
        assert_eq!(max_waiting_count.get(), if is_store_wait { 3 } else { 20 });
    }
}
