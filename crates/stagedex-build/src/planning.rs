//! Plans the jobs that index given fragments.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use stagedex_core::{
    Error, FileRef, IndexSpec, PlanRequest, Result, RowSpace, Schema, Segment, TaskGraph,
};
use stagedex_table::{Index, Manifest};

use crate::merge_policy::iterate_live_fragments;
use crate::query_sample::QuerySamples;
use crate::scheduler::FleetSummary;
use crate::sharding::ShardFragments;
use crate::{CoordinatorOptions, JobPlan, JobShard, SegmentPlanner};

/// Returns the number of row ranges into which `task_row_count` splits `index_count` indexes of
/// `row_count` rows. Fails if it exceeds the leader's limit.
pub(crate) fn count_row_ranges(
    options: &CoordinatorOptions,
    task_row_count: Option<u64>,
    row_count: u64,
    index_count: usize,
) -> Result<u32> {
    let Some(task_row_count) = task_row_count else {
        return Ok(0);
    };
    let (max_count, total_row_count) =
        (options.max_row_range_count, row_count * index_count as u64);
    let min_task_row_count = total_row_count.div_ceil(max_count.into()).max(1);
    if task_row_count < min_task_row_count {
        return Err(Error::invalid_input(format!(
            "task_row_count is {task_row_count}, but must be at least {min_task_row_count} for \
             {index_count} indexes of {row_count} rows, because at most {max_count} tasks of a \
             build read rows"
        )));
    }
    Ok(total_row_count.div_ceil(task_row_count) as u32)
}

/// What the model of a new segment comes from, beside its rows. See [`PlanRequest`].
#[derive(Clone, Copy, Default)]
pub(crate) struct ModelInputs<'a> {
    pub base_segment: Option<&'a Segment>,
    pub replaced_segment: Option<&'a Segment>,
    pub query_sample: Option<&'a FileRef>,
}

impl<'a> ModelInputs<'a> {
    /// `manifest` may have an earlier index of the same name.
    pub fn from_query_samples(
        spec: &IndexSpec,
        manifest: &'a Manifest,
        query_samples: &'a QuerySamples,
    ) -> Self {
        let is_replaced = |it: &&Index| {
            it.spec.name == spec.name && it.spec.kind.columns() == spec.kind.columns()
        };
        let replaced = manifest.indexes.iter().filter(is_replaced);
        let segments = replaced
            .flat_map(Index::iterate_base_segments)
            .map(Arc::as_ref);
        let count_bytes = |it: &&Segment| it.files.iter().map(|file| file.size_bytes).sum::<u64>();
        Self {
            base_segment: None,
            replaced_segment: segments.max_by_key(count_bytes),
            query_sample: spec
                .kind
                .columns()
                .first()
                .and_then(|it| query_samples.get(it)),
        }
    }

    pub fn from_base_segment(base_segment: Option<&'a Segment>) -> Self {
        Self {
            base_segment,
            ..Self::default()
        }
    }
}

/// The inputs that all jobs of a round share.
pub(crate) struct RoundPlanner<'a> {
    pub options: &'a CoordinatorOptions,
    pub schema: &'a Arc<Schema>,
    pub fleet: FleetSummary,
    pub task_row_count: Option<u64>,
}

impl RoundPlanner<'_> {
    /// Plans a segment of the index `spec` for each of `shards`.
    pub fn plan_segments(
        &self,
        spec: &Arc<IndexSpec>,
        shards: &[ShardFragments],
        model: ModelInputs<'_>,
    ) -> Result<Vec<JobPlan>> {
        let shards_per_job = if self.options.planner.shares_model(spec) {
            usize::MAX
        } else {
            1
        };
        let jobs = shards.chunks(shards_per_job);
        let parallelism = self.fleet.parallelism.div_ceil(jobs.len().max(1) as u32);
        jobs.map(|shards| self.plan_job(spec, shards, model, parallelism))
            .collect()
    }

    /// Plans further segments of `index`, which is one of `manifest`, with its model.
    pub fn plan_extension(
        &self,
        manifest: &Manifest,
        index: &Index,
        shards: &[ShardFragments],
    ) -> Result<Vec<JobPlan>> {
        let segments = index.iterate_base_segments().map(Arc::as_ref);
        let largest = segments.max_by_key(|segment| {
            iterate_live_fragments(manifest, segment)
                .map(|it| it.count_live_rows())
                .sum::<u64>()
        });
        let mut plans =
            self.plan_segments(&index.spec, shards, ModelInputs::from_base_segment(largest))?;
        for plan in &mut plans {
            plan.extended_build = Some(index.build_id);
        }
        Ok(plans)
    }

    fn plan_job(
        &self,
        spec: &Arc<IndexSpec>,
        shards: &[ShardFragments],
        model: ModelInputs<'_>,
        parallelism: u32,
    ) -> Result<JobPlan> {
        let (mut fragments, mut job_shards, mut start) = (Vec::new(), Vec::new(), 0);
        for shard in shards {
            let end = start + shard.count_rows();
            fragments.extend_from_slice(&shard.fragments);
            job_shards.push(JobShard {
                shard_index: shard.shard_index,
                rows: start..end,
            });
            start = end;
        }
        let request = PlanRequest {
            spec,
            schema: self.schema,
            rows: &RowSpace::new(fragments.clone()),
            shard_row_ranges: &Vec::from_iter(job_shards.iter().map(|shard| shard.rows.clone())),
            base_segment: model.base_segment,
            replaced_segment: model.replaced_segment,
            query_sample: model.query_sample,
            task_row_count: self.task_row_count,
            parallelism,
            task_memory_bytes: self.fleet.task_memory_bytes,
            min_read_bytes: self.options.min_read_bytes,
        };
        let graph = plan_graph(&*self.options.planner, &request)?;
        Ok(JobPlan {
            shards: job_shards,
            ..JobPlan::new(spec.clone(), self.schema.clone(), fragments, graph)
        })
    }
}

/// Fails if `spec` names a column that `schema` lacks, or one of a type that it cannot index.
pub(crate) fn check_index(
    planner: &dyn SegmentPlanner,
    spec: &IndexSpec,
    schema: &Schema,
) -> Result<()> {
    // Without rows, no size affects the plan.
    let rows = RowSpace::new(Vec::new());
    let request = PlanRequest {
        spec,
        schema,
        rows: &rows,
        shard_row_ranges: rows.as_single_shard(),
        base_segment: None,
        replaced_segment: None,
        query_sample: None,
        task_row_count: None,
        parallelism: 1,
        task_memory_bytes: 1 << 30,
        min_read_bytes: 1,
    };
    plan_graph(planner, &request).map(drop)
}

fn plan_graph(planner: &dyn SegmentPlanner, request: &PlanRequest<'_>) -> Result<TaskGraph> {
    // A panic would end the driver and leave the build open under every later leader.
    let graph = catch_unwind(AssertUnwindSafe(|| planner.plan_segment(request)));
    let report_panic = |_| Error::internal("the planner panicked; see the leader's log");
    let graph = graph.map_err(report_panic).flatten();
    // A malformed graph must fail its build before it is logged, or it would stop every successor.
    let graph = graph.and_then(|graph| {
        graph.validate(request.rows.row_count(), request.shard_row_ranges.len())?;
        Ok(graph)
    });
    graph.map_err(|error| error.with_context(format!("index {:?}", request.spec.name)))
}
