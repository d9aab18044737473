//! Runs all steps of a small build in one task, with the intermediate files in memory.

use std::sync::Arc;

use bytes::Bytes;
use stagedex_core::{FileRef, FileSource, MemoryFiles, Result, TaskOutput};
use stagedex_index::{LayeredFiles, RowSource, TaskContext};

use super::segment::create_empty_segment;
use super::step::{Step, TaskKind};

struct ScratchContext<'a> {
    task: &'a dyn TaskContext,
    files: LayeredFiles<'a>,
}

impl TaskContext for ScratchContext<'_> {
    fn files(&self) -> &dyn FileSource {
        &self.files
    }

    fn rows(&self) -> &dyn RowSource {
        self.task.rows()
    }

    fn write_file(&self, name: &str, chunks: Vec<Bytes>) -> Result<FileRef> {
        self.task.write_file(name, chunks)
    }

    fn write_intermediate_file(&self, name: &str, chunks: Vec<Bytes>) -> Result<FileRef> {
        Ok(self
            .files
            .memory
            .insert(&format!("scratch:{name}"), &chunks))
    }

    fn report_progress(&self) -> Result<()> {
        self.task.report_progress()
    }
}

pub fn run_all_steps(task: Step<'_>) -> Result<TaskOutput> {
    if task.slices.is_empty() {
        return Ok(create_empty_segment(task.plan));
    }
    let files = LayeredFiles {
        memory: &MemoryFiles::default(),
        fallback: task.context.files(),
    };
    let context = &ScratchContext {
        task: task.context,
        files,
    };
    let run_with_side_input =
        |kind, inputs: [Option<&TaskOutput>; 2], trained: Option<&TaskOutput>| {
            let [inputs, side_inputs] =
                &inputs.map(|input| Vec::from_iter(input.cloned().map(Arc::new)));
            let step = Step {
                context,
                inputs,
                trained,
                side_inputs,
                partition_outputs: inputs,
                ..task
            };
            step.run(kind)
        };
    let run = |kind, input: Option<&TaskOutput>, trained: Option<&TaskOutput>| {
        run_with_side_input(kind, [input, None], trained)
    };
    let mut model = None;
    if task.plan.base.is_none() {
        let sample = run(TaskKind::Sample, None, None)?;
        let top_level = run(TaskKind::TrainTopLevel, Some(&sample), None)?;
        let grouped = run(TaskKind::GroupSample, None, Some(&top_level))?;
        let groups = 0..task.plan.group_count as u32;
        let centroids = run(
            TaskKind::TrainGroups { groups },
            Some(&grouped),
            Some(&top_level),
        )?;
        model = Some(run(
            TaskKind::WriteModel,
            Some(&centroids),
            Some(&top_level),
        )?);
    } else if task.plan.held_out_row_count > 0 {
        model = Some(run(TaskKind::SampleQueries, None, None)?);
    }
    let shuffled = run(TaskKind::Shuffle, None, model.as_ref())?;
    let model = model.as_ref();
    let collected = run(TaskKind::CollectRows, Some(&shuffled), model)?;
    let kind = TaskKind::Partition { section: 0 };
    let partitioned = run_with_side_input(kind, [Some(&shuffled), Some(&collected)], model)?;
    let segment = run_with_side_input(
        TaskKind::Calibrate,
        [Some(&partitioned), Some(&collected)],
        model,
    )?;
    Ok(TaskOutput {
        rows: shuffled.rows + partitioned.rows,
        derived_files: shuffled.derived_files,
        ..segment
    })
}
