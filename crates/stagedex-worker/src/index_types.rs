//! The mapping from index definitions to their implementations.

use std::sync::Arc;

use stagedex_build::SegmentPlanner;
use stagedex_core::{
    Fragment, IndexKind, IndexSpec, PlanRequest, QueryBytes, Result, Schema, TaskGraph, TaskSpec,
};
use stagedex_index::IndexType;
use stagedex_rows::MAX_ORDINARY_WINDOW_BYTES;
use stagedex_scalar::ScalarIndex;
use stagedex_table::Manifest;
use stagedex_text::TextIndex;
use stagedex_vector::VectorIndex;

use crate::memory::MIB;

/// An attempt's stack, allocator pages and connection buffers.
pub(crate) const THREAD_MEMORY_BYTES: u64 = 4 * MIB;

/// A scan holds the window that it decodes, and the one that it prefetches.
pub(crate) const SCAN_WINDOW_COUNT: u64 = 2;

/// Each fragment costs a task two requests or more, however few rows it has.
const MAX_MEAN_FRAGMENT_COUNT: u64 = 256;

/// Returns the memory that a worker needs for `task` beyond the estimate of its index type.
pub(crate) fn get_overhead_bytes(task: &TaskSpec) -> u64 {
    let window_count = if task.rows.is_empty() {
        0
    } else {
        SCAN_WINDOW_COUNT
    };
    THREAD_MEMORY_BYTES + window_count * MAX_ORDINARY_WINDOW_BYTES
}

pub fn get_index_type(kind: &IndexKind) -> &'static dyn IndexType {
    match kind {
        IndexKind::Vector { .. } => &VectorIndex,
        IndexKind::Text { .. } => &TextIndex,
        IndexKind::Scalar { .. } => &ScalarIndex,
    }
}

/// Plans a segment with the index type of its definition.
pub struct IndexPlanner;

impl SegmentPlanner for IndexPlanner {
    fn plan_segment(&self, request: &PlanRequest<'_>) -> Result<TaskGraph> {
        let request = PlanRequest {
            task_row_count: limit_task_rows(request),
            ..*request
        };
        let mut graph = get_index_type(&request.spec.kind).plan_segment(&request)?;
        for task in &mut graph.tasks {
            task.memory_bytes += get_overhead_bytes(task);
        }
        prioritize_last_stage(&mut graph);
        Ok(graph)
    }

    fn plan_key_lookups(
        &self,
        schema: &Schema,
        fragments: &[Arc<Fragment>],
    ) -> Vec<Vec<Arc<Fragment>>> {
        stagedex_writer::plan_build_lookups(schema, fragments)
    }

    fn plan_key_lookup_merges(
        &self,
        schema: &Schema,
        fragments: &[Arc<Fragment>],
        max_row_count: u64,
    ) -> Vec<Vec<Arc<Fragment>>> {
        stagedex_writer::plan_lookup_merges(schema, fragments, max_row_count)
    }

    fn shares_model(&self, spec: &IndexSpec) -> bool {
        get_index_type(&spec.kind).shares_model()
    }

    fn estimate_query_bytes(&self, spec: &IndexSpec, manifest: &Manifest) -> QueryBytes {
        let index_type = get_index_type(&spec.kind);
        index_type.estimate_query_bytes(spec, &manifest.schema, &manifest.fragments.to_vec())
    }
}

/// Index types size their tasks by bytes, which would give one task thousands of tiny fragments.
fn limit_task_rows(request: &PlanRequest<'_>) -> Option<u64> {
    let task_count = request.rows.fragments().len() as u64 / MAX_MEAN_FRAGMENT_COUNT;
    let limit = (task_count > 1).then(|| request.rows.row_count().div_ceil(task_count));
    limit.into_iter().chain(request.task_row_count).min()
}

/// An index type ranks only its own stages. A task that finishes a graph must not wait for the
/// tasks of other indexes, or it would run alone after them.
fn prioritize_last_stage(graph: &mut TaskGraph) {
    if let [.., _, last_task] = &graph.tasks[..] {
        graph.stages[usize::from(last_task.stage)].priority = u8::MAX;
    }
}
