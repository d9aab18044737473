//! Plans the jobs that index the rows that are appended during a build.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use roaring::RoaringBitmap;
use stagedex_core::{Fragment, Result, Segment};
use stagedex_table::{MAX_MERGED_SEGMENT_ROW_COUNT, SegmentSize, compute_merge_tier};

use crate::build_kind::BuildView;
use crate::erasure::is_purged_job;
use crate::job::Job;
use crate::planning::{ModelInputs, RoundPlanner};
use crate::sharding::ShardMap;
use crate::{JobInput, JobPlan};

/// In one round, `task_row_count` gives at most this fraction of the leader's limit on row ranges.
const ROW_RANGE_DIVISOR: u32 = 1000;
/// A round that has more small fragments is replaced only by one of at least half of its cost.
const MAX_FREE_FRAGMENT_COUNT: u64 = 32;

/// Returns a job for the fragments that each index lacks, provided that some index lacks at least
/// `min_row_count` rows and that every model is trained. In a staged build, which runs any number of
/// rounds, the jobs also replace the latest ones that are not much larger.
pub(crate) fn plan_catch_up(
    view: &BuildView<'_>,
    task_row_count: Option<u64>,
    min_row_count: u64,
) -> Result<Vec<JobPlan>> {
    let is_covering = |job: &Job| !is_purged_job(&job.plan, &view.latest);
    plan_uncovered_fragments(view, task_row_count, min_row_count, &|_| true, &is_covering)
}

/// Like [`plan_catch_up`], for a build that commits only the segments of the jobs that are `is_current`.
pub(crate) fn plan_current_jobs(
    view: &BuildView<'_>,
    task_row_count: Option<u64>,
    min_row_count: u64,
    is_current: &dyn Fn(&Job) -> bool,
) -> Result<Vec<JobPlan>> {
    plan_uncovered_fragments(view, task_row_count, min_row_count, is_current, &|_| true)
}

/// A current job for which `is_covering` is false gives the new jobs only its definition and model.
fn plan_uncovered_fragments(
    view: &BuildView<'_>,
    task_row_count: Option<u64>,
    min_row_count: u64,
    is_current: &dyn Fn(&Job) -> bool,
    is_covering: &dyn Fn(&Job) -> bool,
) -> Result<Vec<JobPlan>> {
    let mut gaps = list_uncovered_fragments(view, &(0..0), is_current, is_covering);
    let is_large = |fragments: &[Arc<Fragment>]| {
        fragments.iter().map(|f| f.count_live_rows()).sum::<u64>() >= min_row_count
    };
    let is_trained =
        |job: &Job| find_model_task(view, job).is_none_or(|task| job.get_accepted(task).is_some());
    if !gaps.iter().any(|(_, fragments)| is_large(fragments))
        || !gaps.iter().all(|(job, _)| is_trained(job))
    {
        return Ok(Vec::new());
    }
    let mut replaced_jobs = 0..0;
    if view.is_staged {
        let sizes = gaps.iter().map(|(_, it)| measure_fragments(it.iter()));
        let size = sizes.max_by_key(|size| size.row_count);
        replaced_jobs = select_replaced_jobs(view, size.unwrap_or_default());
        gaps = list_uncovered_fragments(view, &replaced_jobs, is_current, is_covering);
    }
    // Appends can bring any number of rows after the build's tasks were counted.
    let fragments = gaps.iter().flat_map(|(_, fragments)| fragments);
    let row_count: u64 = fragments.map(|it| u64::from(it.row_count)).sum();
    let max_range_count = view.options.max_row_range_count.div_ceil(ROW_RANGE_DIVISOR);
    let min_task_row_count = row_count.div_ceil(max_range_count.into());
    let task_row_count = task_row_count.map(|count| count.max(min_task_row_count));
    let planner = RoundPlanner {
        options: view.options,
        schema: &view.latest.schema,
        fleet: view.fleet,
        task_row_count,
    };
    let mut shard_map = create_shard_map(view);
    let mut plans = Vec::new();
    for (first_job, fragments) in gaps {
        let (mut inputs, mut model) = (first_job.plan.inputs.clone(), None);
        if let Some(task) = find_model_task(view, first_job) {
            inputs.push(JobInput {
                job: first_job.number,
                tasks: task..task + 1,
            });
            model = first_job
                .get_accepted(task)
                .map(|accepted| Segment::from_output(&[], 0, &accepted.output));
        }
        let shards = shard_map.group_fragments(&fragments);
        let model = ModelInputs::from_base_segment(model.as_ref());
        for plan in planner.plan_segments(&first_job.plan.spec, &shards, model)? {
            plans.push(JobPlan {
                inputs: inputs.clone(),
                is_catch_up: true,
                purge_version: view.latest.erasure.purge_version,
                replaced_jobs: replaced_jobs.clone(),
                ..plan
            });
        }
    }
    Ok(plans)
}

fn measure_fragments<'a>(fragments: impl Iterator<Item = &'a Arc<Fragment>>) -> SegmentSize {
    fragments.fold(SegmentSize::default(), |size, fragment| SegmentSize {
        row_count: size.row_count + fragment.count_live_rows(),
        fragment_count: size.fragment_count + 1,
    })
}

/// Returns the jobs that a round of new fragments of `size` replaces, so that one round of each merge
/// tier remains, and one for each doubling of the small fragments.
fn select_replaced_jobs(view: &BuildView<'_>, mut size: SegmentSize) -> Range<u32> {
    let (mut rounds, mut end) = (BTreeMap::<usize, (u32, RoaringBitmap)>::new(), 0);
    for job in view
        .logged
        .list_unreplaced_jobs()
        .filter(|job| job.plan.is_catch_up)
    {
        let (_, fragment_ids) = rounds
            .entry(job.round)
            .or_insert((job.number, RoaringBitmap::new()));
        *fragment_ids |= &job.fragment_ids;
        end = job.number + 1;
    }
    let mut start = end;
    for (first_number, fragment_ids) in rounds.into_values().rev() {
        let fragments = fragment_ids
            .iter()
            .filter_map(|id| view.latest.find_fragment(id));
        let round = measure_fragments(fragments);
        let has_too_many_fragments = round.fragment_count > MAX_FREE_FRAGMENT_COUNT
            && round.compute_merge_cost() > round.row_count.max(2 * size.compute_merge_cost());
        if compute_merge_tier(round.row_count) > compute_merge_tier(size.row_count)
            || size.row_count + round.row_count > MAX_MERGED_SEGMENT_ROW_COUNT
            || has_too_many_fragments
        {
            break;
        }
        start = first_number;
        size.row_count += round.row_count;
        size.fragment_count += round.fragment_count;
    }
    start..end
}

/// Returns the first job of each index, and the fragments that none of its jobs covers, apart from the
/// catch-up jobs among `replaced_jobs`.
fn list_uncovered_fragments<'a>(
    view: &BuildView<'a>,
    replaced_jobs: &Range<u32>,
    is_current: &dyn Fn(&Job) -> bool,
    is_covering: &dyn Fn(&Job) -> bool,
) -> Vec<(&'a Job, Vec<Arc<Fragment>>)> {
    let source_ids = view
        .logged
        .find_compaction_job()
        .map(|job| &job.fragment_ids);
    let mut indexes = Vec::<(&Job, RoaringBitmap)>::new();
    let is_kept = |job: &&Job| {
        is_current(job) && !(job.plan.is_catch_up && replaced_jobs.contains(&job.number))
    };
    for job in view.logged.list_unreplaced_jobs().filter(is_kept) {
        // A replacement has the jobs of each definition that an index has had since its submission.
        let position = (indexes.iter()).position(|(first, _)| first.plan.spec == job.plan.spec);
        let position = position.unwrap_or_else(|| {
            indexes.push((job, source_ids.cloned().unwrap_or_default()));
            indexes.len() - 1
        });
        if is_covering(job) {
            indexes[position].1 |= &job.fragment_ids;
        }
    }
    let list_fragments = |(job, coverage): (&'a Job, RoaringBitmap)| {
        let fragments = view
            .latest
            .fragments
            .iter()
            .filter(|f| !coverage.contains(f.id));
        (job, fragments.cloned().collect())
    };
    indexes.into_iter().map(list_fragments).collect()
}

/// Returns the task of `job` whose output is the `base_segment` of later jobs.
fn find_model_task(view: &BuildView<'_>, job: &Job) -> Option<u32> {
    let JobPlan { spec, graph, .. } = &*job.plan;
    let task = graph
        .model_task
        .unwrap_or_else(|| graph.get_segment_task(0));
    view.options.planner.shares_model(spec).then_some(task)
}

/// If the build has kept the table's shards, a new fragment stays where query nodes hold it.
pub(crate) fn create_shard_map(view: &BuildView<'_>) -> ShardMap {
    let mut planned = ShardMap::new(1);
    let mut new_ordinals = RoaringBitmap::new();
    for job in view.logged.list_index_jobs() {
        for shard in &job.plan.shards {
            for fragment in job.rows.slice_fragments(&shard.rows) {
                if job.fragment_ids.contains(fragment.id) {
                    planned.insert_fragment(fragment, shard.shard_index);
                } else if new_ordinals.insert(fragment.id) {
                    planned.add_size(fragment, shard.shard_index);
                }
            }
        }
    }
    let current = ShardMap::from_manifest(&view.latest);
    let is_empty = view
        .logged
        .list_index_jobs()
        .next()
        .is_some_and(|job| job.rows.row_count() == 0);
    if !view.latest.indexes.is_empty() && (is_empty || planned.agrees_with(&current)) {
        return current;
    }
    planned
}
