//! Builds a segment: `sample -> train -> shuffle -> merge -> partition -> calibrate`.

mod assign;
mod balanced_clusters;
mod block_packing;
mod calibrate;
mod exchange;
mod file_check;
mod graph;
#[cfg(test)]
mod graph_tests;
mod packed_row;
mod partition;
mod plan;
mod plan_sizes;
mod principal_axes;
mod query_report;
mod query_statistics;
mod record;
mod refine_scan;
mod report;
mod rescore;
mod resident_file;
mod sample;
mod section_index;
mod segment;
mod shuffle;
mod shuffled_rows;
mod simulated_search;
mod single_task;
mod step;
mod sublists;
mod tail_alignment;
#[cfg(test)]
mod tests;
mod threshold_search;
mod train;

use std::sync::Arc;

use stagedex_core::{
    Error, ErrorKind, FileRef, FileSource, Fragment, IndexSpec, PlanRequest, Result, RowAddress,
    Schema, Segment, TaskAssignment, TaskGraph, TaskOutput, TaskSpec, codec,
};
use stagedex_index::{FileAccess, IndexType, QueryBytes, SharedObject, TaskContext};

use self::plan::Plan;
pub use self::plan_sizes::PlanSizes;
use self::step::{Step, TaskParameters};
use crate::PartitionFile;

pub struct VectorIndex;

impl IndexType for VectorIndex {
    fn plan_segment(&self, request: &PlanRequest<'_>) -> Result<TaskGraph> {
        Ok(graph::create_graph(&Plan::new(request)?, request))
    }

    fn shares_model(&self) -> bool {
        true
    }

    fn estimate_query_bytes(
        &self,
        spec: &IndexSpec,
        schema: &Schema,
        fragments: &[Arc<Fragment>],
    ) -> QueryBytes {
        plan_sizes::estimate_query_bytes(spec, schema, fragments)
    }

    fn run_task(&self, task: &TaskAssignment, context: &dyn TaskContext) -> Result<TaskOutput> {
        let TaskParameters { kind, has_inputs } = codec::decode(&task.task.parameters)?;
        let (inputs, trained) = task.inputs.split_at(usize::from(has_inputs));
        let mut plan: Plan = codec::decode(&task.graph_parameters)?;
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
            seed: task.task.rows.start,
            range_index: task.task.range_index,
            inputs: inputs.first().map_or(&[], Vec::as_slice),
            trained: trained.first().map(|outputs| &*outputs[0]),
            side_inputs: trained.get(1).map_or(&[], Vec::as_slice),
        };
        step.run(kind)
    }

    fn get_file_access(&self, file: &FileRef) -> FileAccess {
        resident_file::get_file_access(file)
    }

    fn open_file(&self, file: &FileRef, files: &dyn FileSource) -> Result<(SharedObject, u64)> {
        resident_file::open_file(file, files)
    }

    fn visit_addresses(&self, open_file: &SharedObject, visit: &mut dyn FnMut(&[RowAddress])) {
        if let Some(file) = open_file.downcast_ref::<PartitionFile>() {
            visit(&file.iterate_addresses().collect::<Vec<_>>());
        }
    }

    fn visit_file_rows(
        &self,
        segment: &Segment,
        file_index: usize,
        files: &dyn FileSource,
        visit: &mut dyn FnMut(&[RowAddress]),
    ) -> Result<()> {
        file_check::visit_file_rows(segment, file_index, files, visit)
    }
}
