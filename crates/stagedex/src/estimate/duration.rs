//! How long a build's work takes on given machines.

use std::collections::BTreeMap;
use std::num::NonZero;

use stagedex_build::KEY_LOOKUP_STAGE;

use super::store_limits::compute_store_time;
use super::work::{BuildWork, IndexWork, LevelWork};
use crate::api::{Bottleneck, StagePlan, StoreLimits, StoreTraffic};

/// The bytes that one worker thread moves in a second in which it does not compute.
const THREAD_BYTES_PER_SECOND: f64 = 130e6;
/// The time that one request adds to a task, which has several in flight.
const REQUEST_SECONDS: f64 = 0.0005;
/// Granting a task, its first request, and logging its result, as far as other tasks do not hide them.
const TASK_SECONDS: f64 = 0.008;
/// Planning, checking coverage and committing.
const COMMIT_SECONDS: f64 = 0.2;
/// The standard deviation of the durations of a stage's tasks, relative to their mean.
const TASK_DURATION_SPREAD: f64 = 0.25;
/// The bytes that one query node loads in a second while it answers queries.
const QUERY_NODE_BYTES_PER_SECOND: f64 = 130e6;
const MIN_QUERY_REPLICA_COUNT: f64 = 2.0;
/// The fraction of the tasks' time that passes before query nodes have final files to load.
pub(super) const LOAD_START_FRACTION: f64 = 0.6;
/// A catch-up round is a chain of few, small tasks. That of a vector index has four steps.
const CATCH_UP_SECONDS: f64 = 3.5;

/// The machines that an estimate is for.
pub(super) struct Resources {
    pub thread_count: u32,
    pub store_limits: StoreLimits,
    pub query_node_count: Option<NonZero<u32>>,
    pub appended_row_count: u64,
}

/// The speed of those machines. The default is for a table without a measured build.
#[derive(Clone, Debug)]
pub(super) struct Rates {
    /// The time of the workers, relative to [`compute_thread_seconds`].
    pub worker_factor: f64,
    /// A further factor for each stage. The default is 1.
    pub weights_by_stage: BTreeMap<String, f64>,
    /// Of one query node.
    pub load_seconds_per_byte: f64,
    pub catch_up_seconds: f64,
    pub commit_seconds: f64,
}

impl Default for Rates {
    fn default() -> Self {
        Self {
            worker_factor: 1.0,
            weights_by_stage: BTreeMap::new(),
            load_seconds_per_byte: 1.0 / QUERY_NODE_BYTES_PER_SECOND,
            catch_up_seconds: CATCH_UP_SECONDS,
            commit_seconds: COMMIT_SECONDS,
        }
    }
}

pub(super) struct Estimate {
    pub stages: Vec<StagePlan>,
    pub seconds: f64,
    pub bottleneck: Bottleneck,
}

struct LevelTime {
    /// If the level has the fleet to itself.
    seconds: f64,
    /// The level's share of the time of a fleet and a store that are always busy.
    saturated_seconds: f64,
    tail_seconds: f64,
    bottleneck: Bottleneck,
}

/// Estimates the time from submission to commit.
pub(super) fn estimate_build(work: &BuildWork, resources: &Resources, rates: &Rates) -> Estimate {
    let mut estimate = estimate_tasks(work, resources, rates);
    let load_start_seconds = LOAD_START_FRACTION * estimate.seconds;
    if resources.appended_row_count > 0 {
        estimate.seconds += rates.catch_up_seconds;
    }
    if let Some(node_count) = resources.query_node_count {
        let node_bytes = compute_node_bytes(work, node_count);
        let traffic = StoreTraffic {
            read_bytes: (f64::from(node_count.get()) * node_bytes) as u64,
            ..StoreTraffic::default()
        };
        let (store_seconds, store_limit) = compute_store_time(&resources.store_limits, &traffic);
        let node_seconds = node_bytes * rates.load_seconds_per_byte;
        let overlapped_seconds = estimate.seconds - load_start_seconds;
        estimate.bottleneck = find_bottleneck(&[
            (overlapped_seconds, estimate.bottleneck),
            (store_seconds, store_limit),
            (node_seconds, Bottleneck::QueryNodes),
        ]);
        estimate.seconds = load_start_seconds
            + combine_limits(overlapped_seconds, node_seconds.max(store_seconds));
    }
    estimate.seconds += rates.commit_seconds;
    estimate
}

/// The tasks last as long as any compaction and the slowest index would alone, or as long as all of
/// their work takes on a saturated fleet or store and one stage's tail, whichever is longer.
pub(super) fn estimate_tasks(work: &BuildWork, resources: &Resources, rates: &Rates) -> Estimate {
    let mut stages = Vec::new();
    let [mut compaction_seconds, mut slowest_index_seconds] = [0.0_f64; 2];
    let [mut saturated_seconds, mut longest_tail_seconds] = [0.0_f64; 2];
    for index in &work.indexes {
        let levels = index.levels.iter();
        let times = Vec::from_iter(levels.map(|level| estimate_level(level, resources, rates)));
        stages.extend(summarize_stages(index, &times));
        let index_seconds = times.iter().map(|time| time.seconds).sum();
        if index.name.is_empty() && index.levels[0].stage != KEY_LOOKUP_STAGE {
            compaction_seconds = index_seconds;
        } else {
            slowest_index_seconds = slowest_index_seconds.max(index_seconds);
        }
        for time in times {
            saturated_seconds += time.saturated_seconds;
            longest_tail_seconds = longest_tail_seconds.max(time.tail_seconds);
        }
    }
    let appended_fraction = resources.appended_row_count as f64 / work.row_count.max(1) as f64;
    let stage_times = stages
        .iter()
        .map(|stage| (stage.estimated_seconds, stage.bottleneck));
    Estimate {
        seconds: (compaction_seconds + slowest_index_seconds)
            .max(saturated_seconds + longest_tail_seconds)
            + saturated_seconds * appended_fraction,
        bottleneck: find_bottleneck(&Vec::from_iter(stage_times)),
        stages,
    }
}

fn estimate_level(level: &LevelWork, resources: &Resources, rates: &Rates) -> LevelTime {
    let thread_count = u64::from(resources.thread_count);
    let weight = rates.weights_by_stage.get(&level.stage).unwrap_or(&1.0);
    let thread_seconds = compute_thread_seconds(level) * rates.worker_factor * weight;
    let (store_seconds, store_limit) =
        compute_store_time(&resources.store_limits, &level.cost.traffic);
    let task_seconds = thread_seconds / level.task_count as f64;
    let tail_seconds = estimate_tail(task_seconds, level.task_count.min(thread_count));
    let worker_seconds = task_seconds * level.task_count.div_ceil(thread_count) as f64;
    LevelTime {
        seconds: combine_limits(worker_seconds, store_seconds) + tail_seconds,
        saturated_seconds: combine_limits(thread_seconds / thread_count as f64, store_seconds),
        tail_seconds,
        bottleneck: find_bottleneck(&[
            (store_seconds, store_limit),
            (worker_seconds, Bottleneck::Workers),
        ]),
    }
}

/// `times` has one element for each level of `index`.
fn summarize_stages(index: &IndexWork, times: &[LevelTime]) -> Vec<StagePlan> {
    let mut stages: Vec<StagePlan> = Vec::new();
    for name in index.levels.iter().map(|level| &level.stage) {
        if stages.iter().any(|stage| stage.name == *name) {
            continue;
        }
        let mut stage = StagePlan {
            index: index.name.clone(),
            name: name.clone(),
            ..StagePlan::default()
        };
        let mut level_times = Vec::new();
        for (level, time) in index.levels.iter().zip(times) {
            if level.stage == *name {
                stage.task_count += level.task_count;
                stage.task_memory_bytes = stage.task_memory_bytes.max(level.max_memory_bytes);
                stage.traffic += level.cost.traffic;
                stage.cpu_seconds += level.cost.cpu_seconds;
                stage.estimated_seconds += time.seconds;
                level_times.push((time.seconds, time.bottleneck));
            }
        }
        stage.bottleneck = find_bottleneck(&level_times);
        stages.push(stage);
    }
    stages
}

/// Returns the limit with the largest sum of seconds in `times`.
fn find_bottleneck(times: &[(f64, Bottleneck)]) -> Bottleneck {
    let sum_seconds = |limit: Bottleneck| -> f64 {
        let matching_times = times.iter().filter(|(_, other)| *other == limit);
        matching_times.map(|(seconds, _)| seconds).sum()
    };
    let limits = times.iter().map(|&(_, limit)| limit);
    limits
        .max_by(|&left, &right| sum_seconds(left).total_cmp(&sum_seconds(right)))
        .unwrap_or_default()
}

/// Returns what one query node loads: one shard, or its share of the replicas if that is more.
pub(super) fn compute_node_bytes(work: &BuildWork, node_count: NonZero<u32>) -> f64 {
    let shard_share = 1.0 / f64::from(work.shard_count.unwrap_or(node_count).get());
    let share = (MIN_QUERY_REPLICA_COUNT / f64::from(node_count.get())).clamp(shard_share, 1.0);
    share * work.loaded_bytes as f64
}

/// Returns how much later than the mean the last of `task_count` concurrent tasks ends. The maximum
/// of `n` normal values is about `sqrt(2 ln n)` standard deviations above their mean.
fn estimate_tail(task_seconds: f64, task_count: u64) -> f64 {
    task_seconds * TASK_DURATION_SPREAD * (2.0 * (task_count as f64).ln()).sqrt()
}

/// A smooth maximum: two resources that are both near their limits also wait for each other.
fn combine_limits(first_seconds: f64, second_seconds: f64) -> f64 {
    (first_seconds.powi(3) + second_seconds.powi(3)).cbrt()
}

/// Returns the time that [`combine_limits`] combines with `other_seconds` to `combined_seconds`.
pub(super) fn separate_limit(combined_seconds: f64, other_seconds: f64) -> f64 {
    (combined_seconds.powi(3) - other_seconds.powi(3))
        .max(0.0)
        .cbrt()
}

/// Returns the time of one thread at the default rates.
pub(super) fn compute_thread_seconds(level: &LevelWork) -> f64 {
    let traffic = &level.cost.traffic;
    level.cost.cpu_seconds
        + (traffic.read_bytes + traffic.written_bytes) as f64 / THREAD_BYTES_PER_SECOND
        + (traffic.read_request_count + traffic.write_request_count) as f64 * REQUEST_SECONDS
        + level.task_count as f64 * TASK_SECONDS
}
