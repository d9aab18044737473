//! The tasks that assemble the segment of each shard.
//!
//! Each last task calibrates from the reports of all shards. They run at the same time, so that is
//! faster than one more serial task.

use stagedex_core::{Result, TaskOutput, codec};

use super::calibrate::calibrate_segment;
use super::copy_marks::read_marks;
use super::neighbors::Neighbors;
use super::plan::Plan;
use super::report::{PartitionFiles, Report, ShuffleReport};
use super::step::Step;
use super::survey::SurveyPlan;
use crate::calibration::Calibration;
use crate::directory::Directory;
use crate::metadata::SegmentMetadata;
use crate::model::VectorModel;
use crate::segment_files::DIRECTORY_FILE_NAME;

/// Returns the metadata of a segment that has no rows, and whose model is not calibrated.
pub fn create_metadata(plan: &Plan, model: Option<&VectorModel>) -> SegmentMetadata {
    SegmentMetadata {
        dimension: plan.dimension,
        metric: plan.metric,
        is_projected: model.is_some_and(|it| it.shape.is_projected),
        partition_count: model.map_or(0, VectorModel::partition_count),
        model_row_count: plan.row_count,
        centroid_distance: model.map_or(0.0, VectorModel::typical_squared_radius),
        row_count: 0,
        copy_count: 0,
        marked_row_count: None,
        calibration: Calibration::create_unmeasured(plan.target_recall),
        legacy: None,
    }
}

pub fn create_empty_segment(plan: &Plan) -> TaskOutput {
    TaskOutput {
        metadata: create_metadata(plan, None).encode(),
        ..TaskOutput::default()
    }
}

/// Merges the reports of one shard's shuffle tasks. It outputs the [`Neighbors`], a [`SurveyPlan`] and
/// the rest of the report, and the number of vectors as its metadata.
pub fn collect_rows(step: Step<'_>) -> Result<TaskOutput> {
    let mut merged = ShuffleReport::merge_inputs(step)?;
    let neighbors = std::mem::take(&mut merged.neighbors);
    Ok(TaskOutput {
        files: vec![
            step.write_value("neighbors", &neighbors)?,
            step.write_value("survey-plan", &SurveyPlan::new(step, &neighbors)?)?,
            step.write_value("shard-report", &merged)?,
        ],
        metadata: codec::encode(&merged.rows.count_vectors()),
        ..TaskOutput::default()
    })
}

/// Returns the neighbors of the held-out rows among the rows of all shards.
fn merge_shard_neighbors(step: Step<'_>) -> Result<Neighbors> {
    let mut neighbors = Neighbors::default();
    if step.plan.held_out_row_count > 0 {
        step.visit_values(step.side_inputs, 0, |shard| neighbors.merge(shard))?;
    }
    Ok(neighbors)
}

/// Returns the partition files of the task's shard, with their lists in order of centroid.
fn merge_partition_files(step: Step<'_>) -> Result<PartitionFiles> {
    let mut merged = PartitionFiles::default();
    step.visit_values(step.partition_outputs, 1, |files| merged.append(files))?;
    merged.lists.sort_by_key(|list| list.centroid);
    Ok(merged)
}

/// Returns the metadata of the segments of all shards, apart from their row counts. `collected` is
/// the result of [`collect_rows`] for the task's shard.
fn create_shared_metadata(
    step: Step<'_>,
    report: &Report,
    neighbors: &Neighbors,
    collected: &TaskOutput,
) -> Result<SegmentMetadata> {
    let inherited = step.plan.base.as_ref().map(|base| SegmentMetadata {
        calibration: Calibration {
            recall: None,
            ..base.metadata.calibration
        },
        ..base.metadata
    });
    if let Some(metadata) = inherited.filter(|_| step.plan.held_out_row_count == 0) {
        return Ok(metadata);
    }
    let model = step.open_model()?;
    let mut metadata = inherited.unwrap_or(create_metadata(step.plan, Some(&model)));
    if step.plan.held_out_row_count == 0 {
        return Ok(metadata);
    }
    let mut vector_count = 0;
    for shard in step.side_inputs {
        vector_count += codec::decode::<u64>(&shard.metadata)?;
    }
    if inherited.is_none() {
        metadata.model_row_count = vector_count;
    }
    let plan: SurveyPlan = step.read_value(&collected.files[1])?;
    if let Some(measured) = calibrate_segment(step, &model, report, &plan.routes, neighbors)? {
        let has_undecided_queries =
            measured.has_undecided_queries || metadata.calibration.has_undecided_queries;
        metadata.calibration = Calibration {
            has_undecided_queries,
            ..measured
        };
    }
    Ok(metadata)
}

pub fn finish_segment(step: Step<'_>) -> Result<TaskOutput> {
    let collected = &step.side_inputs[(step.range_index as usize).min(step.side_inputs.len() - 1)];
    let ShuffleReport {
        record_files, rows, ..
    } = step.read_value(&collected.files[2])?;
    if rows.count_vectors() == 0 {
        return Ok(create_empty_segment(step.plan));
    }
    let neighbors = merge_shard_neighbors(step)?;
    let report = Report::merge_inputs_for_neighbors(step, &neighbors)?;
    let PartitionFiles {
        files: partition_files,
        lists,
        mut marked_rows,
    } = merge_partition_files(step)?;
    read_marks(
        step,
        step.mark_outputs,
        step.range_index,
        std::slice::from_mut(&mut marked_rows),
    )?;
    let metadata = SegmentMetadata {
        row_count: rows.count_vectors(),
        copy_count: lists.iter().map(|list| u64::from(list.row_count)).sum(),
        marked_row_count: step.plan.base.is_none().then(|| marked_rows.len()),
        ..create_shared_metadata(step, &report, &neighbors, collected)?
    };
    let directory = step.context.write_file(
        DIRECTORY_FILE_NAME,
        Directory::encode(&rows, &lists, &marked_rows),
    )?;
    Ok(TaskOutput {
        files: [
            vec![step.get_model_file()?.clone(), directory],
            partition_files,
            record_files,
        ]
        .concat(),
        metadata: metadata.encode(),
        ..TaskOutput::default()
    })
}
