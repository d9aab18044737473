//! Runs a task graph in this process and keeps its files in memory.

use std::sync::Arc;

use bytes::Bytes;
use rayon::prelude::*;
use stagedex_core::{
    DerivedFile, FileRef, FileSource, FragmentId, MemoryFiles, PlanRequest, RangeRequest, Result,
    RowChecksum, Segment, TaskAssignment, TaskOutput, memory,
};

use crate::{IndexType, RowSource, TaskContext};

/// Reads a file from `memory` if it is there, and otherwise from `fallback`.
pub struct LayeredFiles<'a> {
    pub memory: &'a MemoryFiles,
    pub fallback: &'a dyn FileSource,
}

impl FileSource for LayeredFiles<'_> {
    fn read_ranges(&self, requests: &[RangeRequest<'_>]) -> Result<Vec<Bytes>> {
        let read = |(file, range): &RangeRequest<'_>| match self.memory.get(&file.path) {
            Some(_) => self.memory.read_range(file, range.clone()),
            None => self.fallback.read_range(file, range.clone()),
        };
        requests.iter().map(read).collect()
    }
}

struct LocalContext<'a> {
    path_prefix: String,
    files: &'a LayeredFiles<'a>,
    rows: &'a dyn RowSource,
}

impl TaskContext for LocalContext<'_> {
    fn files(&self) -> &dyn FileSource {
        self.files
    }

    fn rows(&self) -> &dyn RowSource {
        self.rows
    }

    fn write_file(&self, name: &str, chunks: Vec<Bytes>) -> Result<FileRef> {
        let path = format!("{}-{name}", self.path_prefix);
        Ok(self.files.memory.insert(&path, &chunks))
    }

    fn report_progress(&self) -> Result<()> {
        stagedex_core::check_job()
    }
}

/// The result of [`build_segments_locally`].
#[derive(Clone, Debug)]
pub struct LocalBuild {
    /// One for each of the request's `shard_row_ranges`, whose position is its `shard_index`.
    pub segments: Vec<Segment>,
    pub derived_files: Vec<(FragmentId, DerivedFile)>,
}

/// Returns only the segment of [`build_segments_locally`], for a request with one shard.
pub fn build_segment_locally(
    index_type: &dyn IndexType,
    request: &PlanRequest<'_>,
    rows: &dyn RowSource,
    files: &LayeredFiles<'_>,
    path_prefix: &str,
) -> Result<Segment> {
    let mut build = build_segments_locally(index_type, request, rows, files, path_prefix)?;
    Ok(build.segments.swap_remove(0))
}

/// Runs one graph. Its files, intermediate ones included, are added to `files.memory` under
/// `path_prefix`. Tasks use the current Rayon pool if `request.parallelism` exceeds 1.
pub fn build_segments_locally(
    index_type: &dyn IndexType,
    request: &PlanRequest<'_>,
    rows: &dyn RowSource,
    files: &LayeredFiles<'_>,
    path_prefix: &str,
) -> Result<LocalBuild> {
    run_graph_locally(index_type, request, &|task, index| {
        let context = LocalContext {
            path_prefix: format!("{path_prefix}/{index}"),
            files,
            rows,
        };
        index_type.run_task(task, &context)
    })
}

/// Plans one graph, and passes each task with its index to `run_assignment`.
pub fn run_graph_locally(
    index_type: &dyn IndexType,
    request: &PlanRequest<'_>,
    run_assignment: &(dyn Fn(&TaskAssignment, u32) -> Result<TaskOutput> + Sync),
) -> Result<LocalBuild> {
    let graph = index_type.plan_segment(request)?;
    graph.validate(request.rows.row_count(), request.shard_row_ranges.len())?;
    let (spec, schema) = (request.spec.clone().into(), request.schema.clone().into());
    let mut outputs: Vec<Arc<TaskOutput>> = Vec::new();
    while outputs.len() < graph.tasks.len() {
        let start = outputs.len() as u32;
        let later_tasks = graph.tasks[outputs.len() + 1..].iter();
        let ready_count = later_tasks
            .take_while(|task| task.dependencies.iter().all(|range| range.end <= start))
            .count() as u32;
        let run_task = |index: u32| {
            let get_output = |index: u32| outputs[index as usize].clone();
            let task = graph.create_assignment(index, &spec, &schema, request.rows, get_output);
            run_assignment(&task, index).map(Arc::new)
        };
        let run_task = &run_task;
        let ready = (start..=start + ready_count)
            .map(|index| memory::inherit_account(move || run_task(index)));
        let results: Result<Vec<_>> = match request.parallelism {
            1 => ready.map(|run| run()).collect(),
            _ => Vec::from_iter(ready)
                .into_par_iter()
                .map(|run| run())
                .collect(),
        };
        outputs.extend(results?);
    }
    let indexed_rows: RowChecksum = outputs.iter().map(|output| output.rows).sum();
    request.rows.check_coverage(indexed_rows)?;
    let final_outputs = &outputs[graph.get_segment_task(0) as usize..];
    let ranges = (0..).zip(request.shard_row_ranges);
    let segments = ranges.zip(final_outputs).map(|((index, rows), output)| {
        Segment::from_output(request.rows.slice_fragments(rows), index, output)
    });
    let derived_files = outputs.iter().flat_map(|output| &output.derived_files);
    Ok(LocalBuild {
        segments: segments.collect(),
        derived_files: derived_files.cloned().collect(),
    })
}
