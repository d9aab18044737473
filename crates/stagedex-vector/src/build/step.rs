//! The kinds of task, and what every one of them receives.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use serde::Serialize;
use serde::de::DeserializeOwned;
use stagedex_core::{Error, FileRef, FragmentSlice, Result, TaskOutput, codec, split_by_bytes};
use stagedex_index::TaskContext;

use super::plan::Plan;
use super::sample::HeldOutRows;
use super::{
    copy_marks, exchange, partition, report, sample, segment, shuffle, single_task, survey, train,
};
use crate::model::VectorModel;

/// The most stored input that a task holds while it decodes values. Its fixed memory covers that.
const MAX_INPUT_READ_BYTES: u64 = 4 << 20;

#[derive(Clone, Debug, Serialize, serde::Deserialize)]
pub enum TaskKind {
    /// All steps of a small build.
    Single,
    Sample,
    TrainTopLevel,
    GroupSample,
    TrainGroups {
        groups: Range<u32>,
    },
    WriteModel,
    Shuffle,
    Merge {
        sections: Range<u32>,
    },
    Partition {
        section: u32,
    },
    MergeReports,
    /// Merges the reports of one shard's shuffle tasks, and plans the survey of its leaves.
    CollectRows,
    /// Outputs one shard's segment.
    Calibrate,
    /// Draws the calibration queries of a segment that reuses a model.
    SampleQueries,
    /// Compares a section of one bucket's rows across the shards.
    MarkCopies {
        section: u32,
    },
    MergeMarks,
    /// Merges the reports of consecutive shuffle tasks, for [`Self::CollectRows`].
    MergeShuffleReports,
    /// Orders the partitions for each calibration query, while the shuffle runs.
    PlanRoutes,
}

/// A task's dependencies are its inputs, if it has any, the task that trained what it uses, and
/// then any side inputs.
#[derive(Serialize, serde::Deserialize)]
pub struct TaskParameters {
    pub kind: TaskKind,
    pub has_inputs: bool,
    pub has_trained: bool,
}

#[derive(Clone, Copy)]
pub struct Step<'a> {
    pub plan: &'a Plan,
    pub context: &'a dyn TaskContext,
    pub slices: &'a [FragmentSlice],
    /// The index of the task's first row among the rows of all shards.
    pub first_row: u64,
    /// The shard that the task works for.
    pub range_index: u32,
    pub inputs: &'a [Arc<TaskOutput>],
    /// The latest model, unless the plan has a base model, and then the held-out rows.
    pub trained: Option<&'a TaskOutput>,
    /// The outputs of [`TaskKind::CollectRows`]: that of the task's shard or, if the last tasks
    /// calibrate, those of all shards. That task itself has the output of [`TaskKind::PlanRoutes`].
    pub side_inputs: &'a [Arc<TaskOutput>],
    /// For [`TaskKind::Calibrate`], the outputs of its shard's partition tasks.
    pub partition_outputs: &'a [Arc<TaskOutput>],
    /// For [`TaskKind::Calibrate`], the outputs of [`TaskKind::MarkCopies`] or of their merges.
    pub mark_outputs: &'a [Arc<TaskOutput>],
}

impl Step<'_> {
    pub fn run(self, kind: TaskKind) -> Result<TaskOutput> {
        self.context.report_progress()?;
        match kind {
            TaskKind::Single => single_task::run_all_steps(self),
            TaskKind::Sample => sample::draw_top_level_sample(self),
            TaskKind::SampleQueries => sample::draw_queries(self),
            TaskKind::TrainTopLevel => train::train_top_level(self),
            TaskKind::GroupSample => train::group_sample(self),
            TaskKind::TrainGroups { groups } => train::train_groups(self, groups),
            TaskKind::WriteModel => train::write_model(self),
            TaskKind::Shuffle => shuffle::shuffle_rows(self),
            TaskKind::Merge { sections } => exchange::merge_sections(self, sections),
            TaskKind::Partition { section } => partition::write_partitions(self, section),
            TaskKind::MarkCopies { section } => copy_marks::mark_copies(self, section),
            TaskKind::MergeMarks => copy_marks::merge_marks(self),
            TaskKind::MergeReports => report::Report::merge_inputs(self)?
                .write(self)
                .map(create_output),
            TaskKind::MergeShuffleReports => report::ShuffleReport::merge_inputs(self)?
                .write(self)
                .map(create_output),
            TaskKind::PlanRoutes => self
                .write_value("routes", &survey::plan_routes(self)?)
                .map(create_output),
            TaskKind::CollectRows => segment::collect_rows(self),
            TaskKind::Calibrate => segment::finish_segment(self),
        }
    }

    pub fn create_random(self) -> SmallRng {
        SmallRng::seed_from_u64(self.first_row)
    }

    pub fn write_value(self, name: &str, value: &impl Serialize) -> Result<FileRef> {
        self.context
            .write_intermediate_file(name, vec![codec::encode(value)])
    }

    pub fn read_value<T: DeserializeOwned>(self, file: &FileRef) -> Result<T> {
        codec::decode(&self.context.files().read_file(file)?)
    }

    /// Decodes the first file of each input, in order.
    pub fn visit_input_values<T: DeserializeOwned>(self, visit: impl FnMut(T)) -> Result<()> {
        self.visit_values(self.inputs, 0, visit)
    }

    /// Decodes the file at `file_index` of each of `outputs`, in order.
    pub fn visit_values<T: DeserializeOwned>(
        self,
        outputs: &[Arc<TaskOutput>],
        file_index: usize,
        mut visit: impl FnMut(T),
    ) -> Result<()> {
        let get_bytes = |output: &Arc<TaskOutput>| output.files[file_index].content_length;
        let groups = split_by_bytes(outputs, MAX_INPUT_READ_BYTES, get_bytes);
        for outputs in groups.flat_map(|outputs| outputs.chunks(64)) {
            let files = outputs.iter().map(|output| &output.files[file_index]);
            let requests: Vec<_> = files.map(|file| (file, 0..file.content_length)).collect();
            for content in self.context.files().read_ranges(&requests)? {
                visit(codec::decode(&content)?);
            }
            self.context.report_progress()?;
        }
        Ok(())
    }

    pub fn get_model_file(&self) -> Result<&FileRef> {
        let trained = self.trained.map(|output| &output.files[0]);
        let file = self
            .plan
            .base
            .as_ref()
            .map(|base| &base.model_file)
            .or(trained);
        file.ok_or_else(|| Error::internal("the task has no model"))
    }

    pub fn open_model(self) -> Result<VectorModel> {
        VectorModel::open(self.get_model_file()?, self.context.files())
    }

    /// Returns the calibration queries.
    pub fn read_held_out_rows(self) -> Result<HeldOutRows> {
        match self.trained.and_then(|trained| trained.files.last()) {
            Some(file) => self.read_value(file),
            None => Ok(HeldOutRows::default()),
        }
    }
}

pub fn create_output(file: FileRef) -> TaskOutput {
    TaskOutput {
        files: vec![file],
        ..TaskOutput::default()
    }
}

/// Converts `values` without a copy.
pub fn convert_to_bytes<T: bytemuck::Pod + Send>(values: Vec<T>) -> Bytes {
    struct Owner<T>(Vec<T>);
    impl<T: bytemuck::Pod> AsRef<[u8]> for Owner<T> {
        fn as_ref(&self) -> &[u8] {
            bytemuck::cast_slice(&self.0)
        }
    }
    Bytes::from_owner(Owner(values))
}
