//! A wide fan-out on virtual machines whose speeds differ and change. See `journal/query-time.md`.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::join_all;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use stagedex_core::timing::{TimePart, TimeParts};
use stagedex_simulation::{Simulation, SimulationHandle, run_seeds};

use crate::capacity::LARGE_SHARD_BYTES;
use crate::cluster::{Cluster, MILLISECOND, QueryNode, SECOND};
use crate::host::{CORE_COUNT, Host, draw_exponential};
use crate::writer::{TABLE, Writer};

const PLAN_TIME: Duration = MILLISECOND;
/// The share of each kind of query, and its mean milliseconds on one shard of a fast host.
const QUERY_KINDS: [(f64, f64); 4] = [(0.7, 2.2), (0.15, 0.8), (0.1, 3.4), (0.05, 5.5)];
/// A host has a burst of contention for about a tenth of the time.
const MEAN_BURST_DURATIONS: [Duration; 2] = [Duration::from_secs(9), SECOND];

#[derive(Clone, Copy, Debug)]
struct Scenario {
    shard_count: u32,
    replica_count: u32,
    queries_per_second: u32,
    /// Appended segments make searches costlier.
    cost_factor: f64,
    /// The cores of each node that messages and loads take.
    occupied_core_count: usize,
    /// Chooses replicas from their true state instead of running the tier, as a limit.
    is_omniscient: bool,
}

/// A quarter of the hosts is always contended.
async fn vary_conditions(simulation: SimulationHandle, host: Arc<Host>, mut random: SmallRng) {
    let is_contended = random.random_bool(0.25);
    let base_share = random.random_range(if is_contended { 0.25..0.5 } else { 0.02..0.14 });
    for (index, mean_duration) in MEAN_BURST_DURATIONS.into_iter().enumerate().cycle() {
        let stolen_share = base_share + index as f64 * random.random_range(0.05..0.25);
        *host.stolen_share.lock() = stolen_share;
        let factor = -random.random_range(1e-9..1.0_f64).ln();
        simulation.sleep(mean_duration.mul_f64(factor)).await;
    }
}

/// Returns the estimate and the CPU time of one shard. One query in 100 costs 4 to 10 times its kind's mean.
fn draw_cost(simulation: &SimulationHandle, cost_factor: f64) -> (Duration, Duration) {
    let mut rank = simulation.draw_range(0.0..1.0);
    let kind = QUERY_KINDS.iter().find(|(share, _)| {
        rank -= share;
        rank < 1e-9
    });
    let mean = MILLISECOND.mul_f64(kind.unwrap().1);
    let is_heavy = simulation.draw_bool(0.01);
    let factor = simulation.draw_range(if is_heavy { 4.0..10.0 } else { 0.5..1.4 });
    let cpu_time = mean.mul_f64(factor * cost_factor);
    (mean / 2, cpu_time.min(39 * MILLISECOND))
}

fn get_host(node: &QueryNode) -> Arc<Host> {
    node.backend.host.get().unwrap().clone()
}

async fn run_omniscient_query(entry: Arc<Host>, shards: &[Vec<Arc<Host>>], cpu_time: Duration) {
    entry.run_search(PLAN_TIME).await;
    let run_task = async |replicas: &Vec<Arc<Host>>| {
        let host = replicas
            .iter()
            .min_by_key(|it| it.predict_latency(cpu_time));
        let host = host.unwrap();
        let reservation = host.reserve_thread();
        entry.send_message(host).await;
        drop(reservation);
        host.run_search(cpu_time).await;
        host.send_message(&entry).await;
    };
    join_all(shards.iter().map(run_task)).await;
}

struct Report {
    /// Of the answers, in ascending order of their total.
    times: Vec<TimeParts>,
    error_count: usize,
    /// The tasks that started beyond those needed, as a share of them.
    repeated_share: f64,
    failover_share: f64,
    busy_share: f64,
    ready_count: usize,
}

impl Report {
    fn get_percentile(&self, percent: f64) -> Duration {
        self.times[(self.times.len() as f64 * percent / 100.0) as usize].get_total()
    }

    /// Returns the mean parts, in milliseconds, of the queries between two percentiles.
    fn describe_parts(&self, start_percent: usize, end_percent: usize) -> String {
        let count = self.times.len();
        let times = &self.times[count * start_percent / 100..count * end_percent / 100];
        let mut sums = TimeParts::default();
        times.iter().for_each(|it| sums.add_parts(it));
        let describe = |(name, sum): (_, Duration)| {
            format!("{name} {:.1}", sum.as_secs_f64() * 1e3 / times.len() as f64)
        };
        Vec::from_iter(sums.iterate_parts().map(describe)).join(", ")
    }
}

async fn run_queries(
    cluster: &Cluster,
    shards: &Arc<Vec<Vec<Arc<Host>>>>,
    scenario: Scenario,
    duration: Duration,
) -> Report {
    let (simulation, nodes) = (&cluster.simulation, cluster.list_nodes());
    let (end_time, mut queries) = (simulation.now() + duration, Vec::new());
    for node in &nodes {
        node.backend.shard_task_count.store(0, Relaxed);
        *get_host(node).busy_time.lock() = Duration::ZERO;
    }
    let count_failovers = || -> u64 {
        nodes
            .iter()
            .map(|it| it.tier.peers().metrics().count_failovers())
            .sum()
    };
    let start_failover_count = count_failovers();
    let is_ready = |node: &QueryNode| match scenario.is_omniscient {
        true => *get_host(node).stolen_share.lock() < 0.35,
        false => node.tier.is_ready(),
    };
    while simulation.now() < end_time {
        let mut draws = std::iter::repeat_with(|| &nodes[simulation.draw_range(0..nodes.len())]);
        let node = draws.find(|it| is_ready(it)).unwrap().clone();
        let (estimate, cpu_time) = draw_cost(simulation, scenario.cost_factor);
        let (clock, start_time, shards) = (simulation.clone(), simulation.now(), shards.clone());
        queries.push(simulation.spawn(async move {
            let mut times = TimeParts::default();
            if scenario.is_omniscient {
                run_omniscient_query(get_host(&node), &shards, cpu_time).await;
            } else {
                let query = node.run_planned_query(TABLE, PLAN_TIME, estimate, cpu_time);
                times = query.await?.ok()?;
            }
            times.add_remainder(TimePart::Plan, clock.now() - start_time);
            Some(times)
        }));
        let mean_interval = SECOND / scenario.queries_per_second;
        simulation
            .sleep(draw_exponential(simulation, mean_interval))
            .await;
    }
    let query_count = queries.len();
    let mut times = Vec::from_iter(join_all(queries).await.into_iter().flatten().flatten());
    times.sort_by_key(TimeParts::get_total);
    let task_counts = nodes
        .iter()
        .map(|it| it.backend.shard_task_count.load(Relaxed));
    let needed_count = times.len() as f64 * f64::from(scenario.shard_count);
    let busy_time: Duration = nodes.iter().map(|it| *get_host(it).busy_time.lock()).sum();
    Report {
        error_count: query_count - times.len(),
        repeated_share: task_counts.sum::<u64>() as f64 / needed_count - 1.0,
        failover_share: (count_failovers() - start_failover_count) as f64 / needed_count,
        busy_share: busy_time.div_duration_f64(duration) / (nodes.len() * CORE_COUNT) as f64,
        ready_count: nodes.iter().filter(|it| is_ready(it)).count(),
        times,
    }
}

/// Measures for `duration`, after a warm-up of 3 s.
fn run_scenario(seed: u64, scenario: Scenario, duration: Duration) -> Report {
    let simulation = Simulation::new(seed);
    let mut cluster = Cluster::new(simulation.handle());
    cluster.thread_count = CORE_COUNT;
    simulation.block_on(async {
        let writer = Writer::new(&cluster);
        writer.create_unindexed_table(TABLE).await;
        writer
            .rebuild_index(TABLE, scenario.shard_count, LARGE_SHARD_BYTES)
            .await;
        let node_count = scenario.shard_count * scenario.replica_count;
        cluster.start_nodes(0..node_count as usize).await;
        cluster.simulation.sleep(5 * SECOND).await;
        // The hosts have a generator of their own, so that every program meets the same ones.
        let mut shards = BTreeMap::<_, Vec<_>>::new();
        for description in writer.publisher.0.describe_nodes().await.unwrap() {
            let index = description.url.trim_start_matches("query-").parse();
            let node = cluster.get_node(index.unwrap());
            shards.entry(description.shards).or_default().push(node);
        }
        let replica_counts = Vec::from_iter(shards.values().map(|it| it.len() as u32));
        assert_eq!(
            replica_counts,
            vec![scenario.replica_count; scenario.shard_count as usize]
        );
        let mut random = SmallRng::seed_from_u64(seed);
        let mut start_host = |node: &QueryNode| {
            let host = Arc::new(Host::new(
                cluster.simulation.clone(),
                scenario.occupied_core_count,
            ));
            let random = SmallRng::seed_from_u64(random.random());
            let variation = vary_conditions(cluster.simulation.clone(), host.clone(), random);
            cluster.simulation.spawn(variation);
            node.backend.host.get_or_init(|| host).clone()
        };
        let shards = shards.values();
        let shards = shards.map(|nodes| Vec::from_iter(nodes.iter().map(&mut start_host)));
        let shards = Arc::new(Vec::from_iter(shards));
        run_queries(&cluster, &shards, scenario, 3 * SECOND).await;
        run_queries(&cluster, &shards, scenario, duration).await
    })
}

const FLEET: Scenario = Scenario {
    shard_count: 11,
    replica_count: 6,
    queries_per_second: 5000,
    cost_factor: 1.0,
    occupied_core_count: 1,
    is_omniscient: false,
};
const FLEET_IN_REBUILD: Scenario = Scenario {
    cost_factor: 1.4,
    occupied_core_count: 2,
    ..FLEET
};
const SMALL_FLEET: Scenario = Scenario {
    replica_count: 3,
    queries_per_second: 2800,
    ..FLEET
};

#[test]
fn stalls_cause_few_failovers_and_a_tail_near_that_of_an_omniscient_choice() {
    run_seeds(0..2, |seed| {
        let [report, limit] = [false, true].map(|is_omniscient| {
            let scenario = Scenario {
                shard_count: 4,
                queries_per_second: 3000,
                is_omniscient,
                ..FLEET
            };
            run_scenario(seed, scenario, SECOND)
        });
        assert_eq!(report.error_count, 0);
        assert!(report.failover_share < 5e-4, "{}", report.failover_share);
        let [p99, limit] = [report, limit].map(|it| it.get_percentile(99.0));
        assert!(p99 < limit * 5 / 4, "p99 is {p99:?}, limit {limit:?}");
    });
}

#[test]
#[ignore = "a benchmark of several minutes; see journal/query-time.md"]
fn report_latency_of_the_fleet() {
    let selection = std::env::var("STAGEDEX_SCENARIOS").unwrap_or_default();
    for (name, scenario) in [
        ("steady", FLEET),
        ("rebuild", FLEET_IN_REBUILD),
        ("three-replicas", SMALL_FLEET),
    ] {
        for (name, is_omniscient) in [(name.into(), false), (format!("{name}-limit"), true)] {
            if !selection.is_empty() && !selection.split(',').any(|it| it == name) {
                continue;
            }
            let scenario = Scenario {
                is_omniscient,
                ..scenario
            };
            run_seeds(0..3, |seed| {
                let report = run_scenario(seed, scenario, 4 * SECOND);
                let [p50, p99] = [50.0, 99.0].map(|it| report.get_percentile(it).as_millis());
                let Report {
                    error_count,
                    repeated_share,
                    failover_share,
                    busy_share,
                    ready_count,
                    ..
                } = report;
                println!(
                    "{name} {seed}: p50 {p50} ms, p99 {p99} ms, {error_count} errors, \
                     {repeated_share:.3} repeated, {failover_share:.4} failovers, \
                     {busy_share:.2} busy, {ready_count} ready\n  \
                     typical: {}\n  slowest 1%: {}",
                    report.describe_parts(45, 55),
                    report.describe_parts(99, 100)
                );
            });
        }
    }
}
