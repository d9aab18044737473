//! Estimates the cost of a build from the planner's task graphs and the rates of an earlier build.
//!
//! `docs/scaling.md` compares the estimates with measured builds.

mod calibration;
mod cost;
mod duration;
mod level;
mod measurements;
mod store_limits;
#[cfg(test)]
mod tests;
mod work;

use std::num::NonZero;

use stagedex_build::scheduler::FleetSummary;
use stagedex_build::{BuildRequest, Coordinator};
use stagedex_core::{Error, Result, codec};
use stagedex_storage::CloudProvider;
use stagedex_tier::Peers;

use self::calibration::fit_rates;
use self::duration::{Rates, Resources, estimate_build};
pub(crate) use self::measurements::encode_measurements;
use self::measurements::{BuildMeasurements, select_reference};
use self::store_limits::{get_default_limits, override_limits};
use self::work::BuildWork;
use crate::api::{BuildPlan, Fleet, ReferenceBuild, StoreTraffic};

/// A smaller value is a number without its unit.
const MIN_THREAD_MEMORY_BYTES: u64 = 1 << 20;

pub(crate) async fn plan_build(
    leader: &Coordinator,
    peers: &Peers,
    table: &str,
    request: &BuildRequest,
    fleet: Fleet,
) -> Result<BuildPlan> {
    if let Some(bytes) = fleet.thread_memory_bytes
        && bytes.get() < MIN_THREAD_MEMORY_BYTES
    {
        return Err(Error::invalid_input(format!(
            "thread_memory_bytes (--thread-memory) is {bytes} bytes, but must be at least \
             {MIN_THREAD_MEMORY_BYTES}"
        )));
    }
    let connected = leader.summarize_fleet()?;
    let workers = override_fleet(connected, fleet);
    let jobs = leader.plan_build(table, request, workers).await?;
    // Assumed workers have as many threads each as the connected ones.
    let connected_count = leader.list_workers()?.len().max(1) as u64;
    let worker_count =
        (u64::from(workers.parallelism) * connected_count).div_ceil(connected.parallelism.into());
    let mut work = BuildWork::from_jobs(&jobs, worker_count)?;
    drop(jobs);
    let (demand, shard_count) = leader.preview_shards(table, request).await?;
    let shard_plan = match fleet.query_node_count {
        Some(node_count) => peers.plan_shards(&demand, Some(node_count.get()), request.shard_count),
        None => peers.plan_shards(&demand, None, Some(shard_count)),
    };
    work.shard_count = NonZero::new(shard_plan.map_or(shard_count, |plan| plan.shard_count));
    // A build of another release may have no measurements, or incompatible ones.
    let builds = leader.list_build_measurements(table).await?.into_iter();
    let builds = builds.filter_map(|(id, bytes)| Some((id, codec::decode_stored(&bytes).ok()?)));
    let reference = select_reference(builds, &work);
    Ok(BuildPlan {
        query_tier: shard_plan.map(Into::into),
        ..create_plan(
            &work,
            workers,
            leader.get_cloud_provider()?,
            fleet,
            reference,
        )
    })
}

fn override_fleet(connected: FleetSummary, fleet: Fleet) -> FleetSummary {
    let compute_task_memory =
        |memory_bytes: NonZero<u64>| FleetSummary::estimate_task_memory(memory_bytes.get());
    FleetSummary {
        parallelism: fleet
            .thread_count
            .map_or(connected.parallelism, NonZero::get),
        task_memory_bytes: fleet
            .thread_memory_bytes
            .map_or(connected.task_memory_bytes, compute_task_memory),
    }
}

/// `reference` is the id and the measurements of the build whose rates apply.
fn create_plan(
    work: &BuildWork,
    workers: FleetSummary,
    provider: Option<CloudProvider>,
    fleet: Fleet,
    reference: Option<(String, BuildMeasurements)>,
) -> BuildPlan {
    let build = reference.as_ref().map(|(_, build)| build);
    let (rates, default_limits) = match build {
        Some(build) => fit_rates(build, provider, fleet),
        None => (Rates::default(), get_default_limits(provider)),
    };
    let resources = Resources {
        thread_count: workers.parallelism,
        store_limits: override_limits(default_limits, fleet),
        query_node_count: fleet.query_node_count.or_else(|| build?.query_node_count),
        appended_row_count: fleet
            .appended_row_count
            .unwrap_or_else(|| build.map_or(0, |build| build.appended_row_count)),
    };
    let estimate = estimate_build(work, &resources, &rates);
    let stages = estimate.stages;
    let mut traffic = StoreTraffic::default();
    stages.iter().for_each(|stage| traffic += stage.traffic);
    BuildPlan {
        row_count: work.row_count,
        thread_count: workers.parallelism,
        task_memory_limit_bytes: workers.task_memory_bytes,
        task_count: stages.iter().map(|stage| stage.task_count).sum(),
        traffic,
        cpu_seconds: stages.iter().map(|stage| stage.cpu_seconds).sum(),
        estimated_seconds: estimate.seconds,
        bottleneck: estimate.bottleneck,
        store_limits: resources.store_limits,
        reference_build: reference.map(|(build_id, build)| ReferenceBuild {
            build_id,
            row_count: build.work.row_count,
            thread_count: build.thread_count,
            seconds: build.task_seconds + build.publication_seconds,
        }),
        query_tier: None,
        stages,
    }
}
