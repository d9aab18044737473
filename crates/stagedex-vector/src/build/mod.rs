//! Builds a segment: `sample -> train -> shuffle -> merge -> partition -> copies -> calibrate`.

mod assign;
mod balanced_clusters;
mod buckets;
mod calibrate;
mod copy_marks;
mod exchange;
mod graph;
#[cfg(test)]
mod graph_tests;
mod leaves;
mod neighbor_filter;
mod neighbors;
mod outlier_training;
mod packed_row;
mod partition;
mod plan;
mod plan_sizes;
mod principal_axes;
mod record;
mod refine_scan;
mod report;
mod row_encoder;
mod row_entries;
mod sample;
mod sampled_queries;
mod section_index;
mod segment;
mod shuffle;
mod shuffled_rows;
mod simulated_search;
mod single_task;
mod step;
mod survey;
mod train;

use stagedex_core::{
    Error, ErrorKind, PlanRequest, Result, TaskAssignment, TaskGraph, TaskOutput, TaskSpec, codec,
};
use stagedex_index::TaskContext;

use self::plan::Plan;
pub use self::plan_sizes::{PlanSizes, estimate_query_bytes};
pub use self::row_entries::EntryEncoder;
use self::step::{Step, TaskKind, TaskParameters};

pub fn plan_graph(request: &PlanRequest<'_>) -> Result<TaskGraph> {
    Ok(graph::create_graph(&Plan::new(request)?, request))
}

pub fn run_task(task: &TaskAssignment, context: &dyn TaskContext) -> Result<TaskOutput> {
    let mut plan = Plan::decode(&task.graph_parameters)?;
    let TaskParameters {
        kind,
        has_inputs,
        has_trained,
    } = codec::decode(&task.task.parameters)?;
    let input_range_count = match kind {
        // It has one input in each shard.
        TaskKind::MarkCopies { .. } => task.inputs.len(),
        _ => usize::from(has_inputs),
    };
    let (inputs, rest) = task.inputs.split_at(input_range_count);
    let (trained, side_inputs) = rest.split_at(usize::from(has_trained));
    let TaskSpec {
        rows, memory_bytes, ..
    } = &task.task;
    let required_bytes = graph::get_required_bytes(&plan, &kind, rows.end - rows.start);
    if required_bytes > *memory_bytes {
        let message = format!(
            "the task needs {required_bytes} bytes of memory, but the worker's --memory-limit \
                 leaves it {memory_bytes}; start a worker with a larger --memory-limit"
        );
        return Err(Error::new(ErrorKind::TooLarge, message));
    }
    plan.batch_bytes = graph::limit_batch_bytes(&plan, &kind, task.task.memory_bytes);
    let step = Step {
        plan: &plan,
        context,
        slices: &task.slices,
        first_row: task.task.rows.start,
        range_index: task.task.range_index,
        inputs: &inputs.concat(),
        trained: trained.first().map(|outputs| &*outputs[0]),
        side_inputs: side_inputs.first().map_or(&[], Vec::as_slice),
        partition_outputs: side_inputs.get(1).map_or(&[], Vec::as_slice),
        mark_outputs: side_inputs.get(2).map_or(&[], Vec::as_slice),
    };
    step.run(kind)
}
