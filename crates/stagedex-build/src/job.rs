//! The accepted outputs of one task graph, and the tracking of its dependencies.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};
use stagedex_core::{
    DerivedFile, FileRef, Fragment, FragmentId, RowChecksum, RowSpace, Segment, TaskOutput,
};
use stagedex_table::NewFragment;

use crate::protocol::is_intermediate_file;
use crate::{AttemptId, JobInput, JobPlan, JobShard};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AcceptedAttempt {
    pub attempt: AttemptId,
    pub output: Arc<TaskOutput>,
    /// Microseconds since submission.
    pub start_us: u64,
    /// Microseconds since submission.
    pub end_us: u64,
}

impl AcceptedAttempt {
    fn get_duration_us(&self) -> u64 {
        self.end_us - self.start_us
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
struct TaskState {
    generation: u32,
    accepted: Option<AcceptedAttempt>,
}

/// Summarizes the accepted attempts of a stage. Times are microseconds since submission.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct StageStatistics {
    pub task_count: u64,
    pub completed_task_count: u64,
    pub first_start_us: Option<u64>,
    pub last_end_us: u64,
    pub task_time_us: u64,
}

/// The state of one [`JobPlan`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Job {
    /// Counted over all rounds of the build.
    pub number: u32,
    pub plan: Arc<JobPlan>,
    pub rows: Arc<RowSpace>,
    /// The committed fragments of the plan.
    pub fragment_ids: RoaringBitmap,
    /// The fragments of each of the plan's shards. Every announcement lists them.
    shard_fragment_ids: Arc<[RoaringBitmap]>,
    pub round: usize,
    /// Whether one of the plan's inputs was invalidated.
    pub is_discarded: bool,
    pub stages: Vec<StageStatistics>,
    /// The sum of the row checksums of the accepted outputs.
    pub indexed_rows: RowChecksum,
    tasks: Vec<TaskState>,
    /// For each task, the number of earlier tasks of its stage and shard.
    pub shard_positions: Arc<[u32]>,
    unaccepted_tasks: BTreeSet<u32>,
    /// For an unaccepted task, the runs of consecutive tasks with equal dependencies that wait
    /// for it. A run waits for one dependency at a time, so an all-to-all exchange has no edges.
    waiting_runs: BTreeMap<u32, Vec<Range<u32>>>,
}

impl Job {
    pub fn new(number: u32, plan: JobPlan, round: usize) -> Self {
        let graph = plan.graph.clone();
        let mut stages = vec![StageStatistics::default(); graph.stages.len()];
        let (mut shard_positions, mut task_counts) = (Vec::new(), BTreeMap::new());
        for task in &graph.tasks {
            stages[usize::from(task.stage)].task_count += 1;
            let count = task_counts
                .entry((task.stage, task.range_index))
                .or_insert(0);
            shard_positions.push(*count);
            *count += 1;
        }
        let rows = Arc::new(RowSpace::new(plan.fragments.clone()));
        let collect_ids = |shard: &JobShard| {
            let fragments = rows.slice_fragments(&shard.rows).iter();
            fragments.map(|fragment| fragment.id).collect()
        };
        Self {
            number,
            shard_fragment_ids: plan.shards.iter().map(collect_ids).collect(),
            rows,
            fragment_ids: plan
                .fragments
                .iter()
                .map(|fragment| fragment.id)
                .filter(|&id| plan.find_new_fragment_index(id).is_none())
                .collect(),
            round,
            is_discarded: false,
            stages,
            indexed_rows: RowChecksum::default(),
            tasks: vec![TaskState::default(); graph.tasks.len()],
            shard_positions: shard_positions.into(),
            unaccepted_tasks: (0..graph.tasks.len() as u32).collect(),
            waiting_runs: BTreeMap::new(),
            plan: Arc::new(plan),
        }
    }

    pub fn is_complete(&self) -> bool {
        self.unaccepted_tasks.is_empty()
    }

    pub fn get_generation(&self, task: u32) -> Option<u32> {
        self.tasks.get(task as usize).map(|task| task.generation)
    }

    pub fn get_accepted(&self, task: u32) -> Option<&AcceptedAttempt> {
        self.tasks.get(task as usize)?.accepted.as_ref()
    }

    /// Returns the accepted attempts in task order.
    pub fn list_accepted(&self) -> impl Iterator<Item = &AcceptedAttempt> {
        self.tasks.iter().filter_map(|task| task.accepted.as_ref())
    }

    pub fn has_accepted_all(&self, tasks: Range<u32>) -> bool {
        self.unaccepted_tasks.range(tasks).next().is_none()
    }

    /// Returns the input of a job that is planned from all outputs of this one.
    pub fn to_input(&self) -> JobInput {
        JobInput {
            job: self.number,
            tasks: 0..self.tasks.len() as u32,
        }
    }

    /// Returns the segment of each shard. An unfinished one has no metadata, and of its files the
    /// model and those of the accepted tasks that indexed rows, or that marked their other files
    /// as intermediate.
    pub fn list_segments(&self) -> Vec<Segment> {
        let graph = &self.plan.graph;
        let mut partial_outputs = vec![TaskOutput::default(); self.plan.shards.len()];
        for accepted in self.list_accepted() {
            let task = accepted.attempt.task.task;
            let files = accepted.output.files.iter();
            let files = files.filter(|file: &&FileRef| !is_intermediate_file(&file.path));
            let has_intermediate_files = files.clone().count() < accepted.output.files.len();
            if graph.model_task == Some(task) {
                for output in &mut partial_outputs {
                    output.files.extend(files.clone().cloned());
                }
            } else if accepted.output.rows.row_count > 0 || has_intermediate_files {
                let range_index = graph.tasks[task as usize].range_index;
                partial_outputs[range_index as usize]
                    .files
                    .extend(files.cloned());
            }
        }
        let shards = (0..).zip(&self.plan.shards).zip(&partial_outputs);
        let segments = shards.map(|((range_index, shard), partial_output)| {
            let accepted = self.get_accepted(graph.get_segment_task(range_index));
            let output = accepted.map_or(partial_output, |accepted| &accepted.output);
            let mut segment = Segment::from_output(&[], shard.shard_index, output);
            segment.fragment_ids = self.shard_fragment_ids[range_index as usize].clone();
            segment.fragment_id_map.first_new_ordinal = self.plan.first_new_ordinal.unwrap_or(0);
            segment
        });
        segments.collect()
    }

    /// Returns the derived files of committed fragments.
    pub fn list_derived_files(&self) -> Vec<(FragmentId, DerivedFile)> {
        self.iterate_derived_files()
            .filter(|(id, _)| self.fragment_ids.contains(*id))
            .cloned()
            .collect()
    }

    /// Adds the derived files of the build's own `fragments`, except what another index has derived.
    pub fn attach_derived_files(&self, fragments: &mut [NewFragment]) {
        let missing = self.iterate_derived_files().filter_map(|(id, new)| {
            let index = self.plan.find_new_fragment_index(*id)?;
            let mut existing = fragments.get(index)?.derived_files.iter();
            let exists =
                existing.any(|old| old.column_id == new.column_id && old.encoding == new.encoding);
            (!exists).then_some((index, new))
        });
        for (index, file) in Vec::from_iter(missing) {
            fragments[index].derived_files.push(file.clone());
        }
    }

    fn iterate_derived_files(&self) -> impl Iterator<Item = &(FragmentId, DerivedFile)> {
        self.list_accepted()
            .flat_map(|accepted| &accepted.output.derived_files)
    }

    /// Returns the first fragment of the rows that `task` reads.
    pub fn find_first_fragment(&self, task: u32) -> Option<Arc<Fragment>> {
        let rows = &self.plan.graph.tasks[task as usize].rows;
        let slices = self
            .rows
            .resolve_rows(rows.start..rows.end.min(rows.start + 1));
        slices.into_iter().next().map(|slice| slice.fragment)
    }

    pub fn get_stage_index(&self, task: u32) -> usize {
        usize::from(self.plan.graph.tasks[task as usize].stage)
    }

    /// Whether `task` has no accepted attempt and all of its dependencies have one.
    pub fn is_runnable(&self, task: u32) -> bool {
        self.unaccepted_tasks.contains(&task)
            && self.find_dependency(task, &self.unaccepted_tasks).is_none()
    }

    /// Returns the runnable tasks, and registers all other unaccepted tasks as waiting.
    pub fn restart_tracking(&mut self) -> Vec<u32> {
        self.waiting_runs.clear();
        let mut runnable_tasks = Vec::new();
        let graph = self.plan.graph.clone();
        let mut start = 0;
        for tasks in graph
            .tasks
            .chunk_by(|a, b| a.dependencies == b.dependencies)
        {
            let end = start + tasks.len() as u32;
            self.release_or_block(start..end, &mut runnable_tasks);
            start = end;
        }
        runnable_tasks
    }

    /// Records `accepted` for a runnable task, and returns the tasks that became runnable.
    pub fn accept_attempt(&mut self, accepted: AcceptedAttempt) -> Vec<u32> {
        let task = accepted.attempt.task.task;
        let stage_index = self.get_stage_index(task);
        let stage = &mut self.stages[stage_index];
        stage.completed_task_count += 1;
        stage.task_time_us += accepted.get_duration_us();
        stage.last_end_us = stage.last_end_us.max(accepted.end_us);
        let first_start_us = stage.first_start_us.unwrap_or(u64::MAX);
        stage.first_start_us = Some(first_start_us.min(accepted.start_us));
        self.indexed_rows += accepted.output.rows;
        self.tasks[task as usize].accepted = Some(accepted);
        self.unaccepted_tasks.remove(&task);
        let mut runnable_tasks = Vec::new();
        for run in self.waiting_runs.remove(&task).unwrap_or_default() {
            self.release_or_block(run, &mut runnable_tasks);
        }
        runnable_tasks
    }

    /// Raises the generation of `producer` and of all its dependents, and drops their outputs.
    pub fn invalidate_task(&mut self, producer: u32) {
        let mut invalid_tasks = BTreeSet::from([producer]);
        for task in producer + 1..self.tasks.len() as u32 {
            if self.find_dependency(task, &invalid_tasks).is_some() {
                invalid_tasks.insert(task);
            }
        }
        for task in invalid_tasks {
            let stage_index = self.get_stage_index(task);
            let state = &mut self.tasks[task as usize];
            state.generation += 1;
            if let Some(accepted) = state.accepted.take() {
                self.stages[stage_index].completed_task_count -= 1;
                self.stages[stage_index].task_time_us -= accepted.get_duration_us();
                self.indexed_rows = self.indexed_rows - accepted.output.rows;
                self.unaccepted_tasks.insert(task);
            }
        }
    }

    fn release_or_block(&mut self, run: Range<u32>, runnable_tasks: &mut Vec<u32>) {
        match self.find_dependency(run.start, &self.unaccepted_tasks) {
            Some(dependency) => self.waiting_runs.entry(dependency).or_default().push(run),
            None => runnable_tasks.extend(self.unaccepted_tasks.range(run)),
        }
    }

    /// Returns a dependency of `task` that is in `candidates`. It prefers the last one, which
    /// starts last, so that a waiting run is rarely examined again.
    fn find_dependency(&self, task: u32, candidates: &BTreeSet<u32>) -> Option<u32> {
        let mut ranges = self.plan.graph.tasks[task as usize]
            .dependencies
            .iter()
            .rev();
        ranges.find_map(|range| candidates.range(range.clone()).next_back().copied())
    }
}
