//! Task graphs: how an index type describes its build to a scheduler that knows no index types.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    DerivedFile, Error, FileRef, Fragment, FragmentId, FragmentSlice, IndexSpec, Result,
    RowChecksum, RowSpace, Schema, Segment,
};

/// Everything that determines the task graph of one segment.
#[derive(Clone, Copy, Debug)]
pub struct PlanRequest<'a> {
    pub spec: &'a IndexSpec,
    pub schema: &'a Schema,
    /// The fragments to cover. There may be none.
    pub rows: &'a RowSpace,
    /// Consecutive ranges of `rows`, each of whole fragments: one for each shard, and at least one.
    pub shard_row_ranges: &'a [Range<u64>],
    /// A segment of the same index whose model the new segment may reuse.
    pub base_segment: Option<&'a Segment>,
    /// A segment of the index that the new segment replaces, whose tuning it may keep. No file of it is read.
    pub replaced_segment: Option<&'a Segment>,
    /// Recent queries of the indexed column, as an encoded `Vec<Bytes>`. The build must not depend on it.
    pub query_sample: Option<&'a FileRef>,
    /// The upper limit on the table rows that a shuffle, text or scalar task reads.
    pub task_row_count: Option<u64>,
    /// The number of tasks that the fleet runs at once; at least 1.
    pub parallelism: u32,
    /// The upper limit on the memory of one task.
    pub task_memory_bytes: u64,
    /// The smallest ranged read that uses the store efficiently.
    pub min_read_bytes: u64,
}

/// A directed acyclic graph whose last tasks output the segments' files and metadata.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TaskGraph {
    /// Defined by the index type, and passed to every task.
    pub parameters: Bytes,
    pub stages: Vec<Stage>,
    /// In topological order. Every other task is a dependency, direct or not, of a segment's task.
    pub tasks: Vec<TaskSpec>,
    /// The last `segment_count` tasks each output a segment, in the order of `shard_row_ranges`.
    pub segment_count: u32,
    /// The task whose output, as a segment without fragments, is a valid `base_segment`.
    pub model_task: Option<u32>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Stage {
    /// The name in a build's status, such as `shuffle`.
    pub name: String,
    /// Among ready tasks, higher priority runs first.
    pub priority: u8,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TaskSpec {
    /// An index into [`TaskGraph::stages`].
    pub stage: u16,
    /// Ranges of earlier tasks whose outputs this task reads. Ranges keep an all-to-all exchange
    /// linear in size.
    pub dependencies: Vec<Range<u32>>,
    /// The table rows that the task may read, numbered by the request's [`RowSpace`].
    pub rows: Range<u64>,
    /// The index in the request's `shard_row_ranges` of the shard that gets the task's final files.
    pub range_index: u32,
    /// An upper estimate of the task's peak memory.
    pub memory_bytes: u64,
    /// Defined by the index type.
    pub parameters: Bytes,
}

/// The result of one attempt of a task.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TaskOutput {
    /// The files that the attempt wrote. The last task of a graph instead lists all files of the
    /// segment, including those of earlier tasks and of the base segment.
    pub files: Vec<FileRef>,
    /// Defined by the index type. It passes through the coordinator, so keep it small.
    pub metadata: Bytes,
    /// The rows that this task wrote to a final file or excluded for good, such as null vectors.
    /// The sum over a graph must equal the checksum of the live rows of its fragments.
    pub rows: RowChecksum,
    /// Files that the commit attaches to these fragments.
    pub derived_files: Vec<(FragmentId, DerivedFile)>,
}

/// Everything that a worker needs to run a task.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TaskAssignment {
    pub spec: Arc<IndexSpec>,
    pub schema: Arc<Schema>,
    pub graph_parameters: Bytes,
    pub task: TaskSpec,
    /// The resolved `task.rows`.
    pub slices: Vec<FragmentSlice>,
    /// The accepted outputs of each range in `task.dependencies`.
    pub inputs: Vec<Vec<Arc<TaskOutput>>>,
}

impl TaskGraph {
    /// Fails unless the graph is well formed for `row_count` rows in `range_count` shards.
    pub fn validate(&self, row_count: u64, range_count: usize) -> Result<()> {
        let (task_count, segment_count) = (self.tasks.len(), self.segment_count as usize);
        if segment_count != range_count
            || task_count < segment_count
            || self
                .model_task
                .is_some_and(|task| task as usize >= task_count)
        {
            return Err(Error::internal(format!(
                "a graph for {range_count} shards has {task_count} tasks, segment_count \
                 {segment_count} and model_task {:?}",
                self.model_task
            )));
        }
        for (index, task) in (0..).zip(&self.tasks) {
            let mut ranges = task.dependencies.iter();
            if usize::from(task.stage) >= self.stages.len()
                || task.rows.start > task.rows.end
                || task.rows.end > row_count
                || task.range_index >= self.segment_count
                || ranges.any(|range| range.start > range.end || range.end > index)
            {
                return Err(Error::internal(format!(
                    "task {index} is invalid: {task:?}"
                )));
            }
        }
        Ok(())
    }

    /// Returns the index of the task that outputs the segment of the range `range_index`.
    pub fn get_segment_task(&self, range_index: u32) -> u32 {
        self.tasks.len() as u32 - self.segment_count + range_index
    }

    /// Returns the assignment of task `task_index`, given the accepted output of each dependency.
    pub fn create_assignment(
        &self,
        task_index: u32,
        spec: &Arc<IndexSpec>,
        schema: &Arc<Schema>,
        rows: &RowSpace,
        get_output: impl Fn(u32) -> Arc<TaskOutput>,
    ) -> TaskAssignment {
        let task = self.tasks[task_index as usize].clone();
        let get_outputs = |range: &Range<u32>| range.clone().map(&get_output).collect();
        TaskAssignment {
            spec: spec.clone(),
            schema: schema.clone(),
            graph_parameters: self.parameters.clone(),
            slices: rows.resolve_rows(task.rows.clone()),
            inputs: task.dependencies.iter().map(get_outputs).collect(),
            task,
        }
    }
}

impl Segment {
    /// Returns the segment of `fragments` whose last task gave `output`.
    pub fn from_output(fragments: &[Arc<Fragment>], shard_index: u32, output: &TaskOutput) -> Self {
        Self {
            fragment_ids: fragments.iter().map(|fragment| fragment.id).collect(),
            shard_index,
            files: output.files.clone(),
            metadata: output.metadata.clone(),
            ..Self::default()
        }
    }
}
