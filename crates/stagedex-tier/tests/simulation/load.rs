//! Open-loop load as a share of the highest rate, on nodes whose threads limit that rate.

use std::ops::Range;
use std::time::Duration;

use futures::future::join_all;
use stagedex_core::Error;
use stagedex_simulation::{Simulation, run_seeds};

use crate::cluster::{Cluster, QueryNode, THREAD_COUNT};
use crate::events::warm_up;
use crate::writer::{SHARD_BYTES, TABLE, Writer};

/// Of one shard.
pub const CPU_TIME: Duration = Duration::from_millis(4);

/// Runs `scenario` on three nodes that each hold two of the three shards of [`TABLE`].
pub fn run_load_scenario(scenario: impl AsyncFn(&Cluster, &Writer) + Sync) {
    run_seeds(0..3, |seed| {
        let simulation = Simulation::new(seed);
        let cluster = Cluster::new(simulation.handle());
        simulation.block_on(async {
            let writer = Writer::new(&cluster);
            writer.create_unindexed_table(TABLE).await;
            writer.rebuild_index(TABLE, 3, SHARD_BYTES / 3).await;
            cluster.start_nodes(0..3).await;
            warm_up(&cluster).await;
            cluster
                .list_nodes()
                .iter()
                .for_each(|node| set_slowdown(node, 1));
            scenario(&cluster, &writer).await;
        });
    });
}

pub fn set_slowdown(node: &QueryNode, slowdown: u32) {
    node.backend.hardware.lock().slowdown = Some(slowdown);
}

pub struct LoadReport {
    /// Of the answers, in ascending order.
    pub latencies: Vec<Duration>,
    pub errors: Vec<Error>,
}

impl LoadReport {
    pub fn get_p99(&self) -> Duration {
        self.latencies[self.latencies.len() * 99 / 100]
    }

    #[track_caller]
    pub fn assert_p99_below(&self, limit: Duration) {
        assert_eq!(self.errors.first(), None);
        assert!(
            self.get_p99() < limit,
            "p99 is {:?}, limit {limit:?}",
            self.get_p99()
        );
    }
}

/// Sends `percent` of the highest rate to random ready nodes for `duration`.
pub async fn run_load(cluster: &Cluster, percent: u32, duration: Duration) -> LoadReport {
    run_load_with_cost(cluster, percent, duration, CPU_TIME).await
}

/// Like [`run_load`], with tasks of `cpu_time`.
pub async fn run_load_with_cost(
    cluster: &Cluster,
    percent: u32,
    duration: Duration,
    cpu_time: Duration,
) -> LoadReport {
    let mean_interval = 100 * cpu_time / THREAD_COUNT as u32 / percent;
    run_queries(cluster, mean_interval, duration, cpu_time, || cpu_time).await
}

/// Sends queries whose tasks have the same `estimate`, but take what `draw_cpu_time` returns.
pub async fn run_queries(
    cluster: &Cluster,
    mean_interval: Duration,
    duration: Duration,
    estimate: Duration,
    draw_cpu_time: impl Fn() -> Duration,
) -> LoadReport {
    let (simulation, mut queries) = (&cluster.simulation, Vec::new());
    let intervals: Range<_> = Duration::ZERO..2 * mean_interval;
    let end_time = simulation.now() + duration;
    while simulation.now() < end_time {
        let mut nodes = cluster.list_nodes();
        nodes.retain(|node| node.tier.is_ready());
        assert!(!nodes.is_empty(), "no node is ready");
        let node = nodes.swap_remove(simulation.draw_range(0..nodes.len()));
        let (clock, start_time) = (simulation.clone(), simulation.now());
        let cpu_time = draw_cpu_time();
        queries.push(simulation.spawn(async move {
            let result = node.run_query(TABLE, estimate, cpu_time).await?;
            Some(result.map(|()| clock.now() - start_time))
        }));
        simulation
            .sleep(simulation.draw_range(intervals.clone()))
            .await;
    }
    let (mut latencies, mut errors) = (Vec::new(), Vec::new());
    for result in join_all(queries).await.into_iter().flatten().flatten() {
        match result {
            Ok(latency) => latencies.push(latency),
            Err(error) => errors.push(error),
        }
    }
    latencies.sort_unstable();
    LoadReport { latencies, errors }
}
