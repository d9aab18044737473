//! The last task of each shard, which assembles its segment.
//!
//! Each of these tasks calibrates from the reports of all shards. They run at the same time, so that
//! is faster than one more serial task.

use stagedex_core::{Metric, Result, TaskOutput};

use super::calibrate::calibrate_segment;
use super::plan::{Plan, TAIL_QUERY_COUNT};
use super::query_statistics::measure_queries;
use super::report::{Report, ReportedFile};
use super::rescore::apply_rescored_distances;
use super::step::{DIRECTORY_FILE_NAME, Step};
use crate::calibration::Calibration;
use crate::directory::{List, QueryStatistics, SegmentMetadata, encode_directory};
use crate::model::VectorModel;

/// Returns the metadata of a segment that has no rows, and whose model is not calibrated.
pub fn create_metadata(plan: &Plan, model: Option<&VectorModel>) -> SegmentMetadata {
    SegmentMetadata {
        dimension: plan.dimension,
        metric: plan.metric,
        partition_count: model.map_or(0, VectorModel::partition_count),
        model_row_count: plan.row_count,
        row_count: Some(0),
        refine_column_id: model
            .and_then(VectorModel::projection)
            .map(|_| plan.column_id),
        calibration: Calibration::create_exhaustive(plan.target_recall),
        query_statistics: QueryStatistics::default(),
    }
}

pub fn create_empty_segment(plan: &Plan) -> TaskOutput {
    TaskOutput {
        metadata: create_metadata(plan, None).encode(),
        ..TaskOutput::default()
    }
}

/// Returns the files of one shard, and their lists in order of partition.
fn select_shard(report: &Report, range_index: u32) -> (Vec<&ReportedFile>, Vec<List>) {
    let (mut files, mut file_numbers) = (Vec::new(), Vec::new());
    for file in &report.files {
        let is_selected = file.range_index == range_index;
        file_numbers.push(is_selected.then_some(files.len() as u32));
        files.extend(is_selected.then_some(file));
    }
    let renumber_list =
        |list: &List| file_numbers[list.file as usize].map(|file| List { file, ..*list });
    let mut lists: Vec<_> = report.lists.iter().filter_map(renumber_list).collect();
    lists.sort_by_key(|list| list.partition);
    (files, lists)
}

fn count_rows(lists: &[List]) -> u64 {
    lists.iter().map(|list| u64::from(list.row_count)).sum()
}

/// Returns the metadata of the segments of all shards, apart from their row counts.
fn create_shared_metadata(step: Step<'_>, report: &Report) -> Result<SegmentMetadata> {
    let inherited = step.plan.base.as_ref().map(|base| {
        let mut metadata = base.metadata;
        metadata.calibration.recall = None;
        metadata.query_statistics = step.plan.base_statistics;
        if metadata.metric == Metric::Dot {
            metadata.calibration = Calibration::create_exhaustive(step.plan.target_recall);
        }
        metadata
    });
    if let Some(metadata) = inherited.filter(|_| report.queries.is_empty()) {
        return Ok(metadata);
    }
    let model = step.open_model()?;
    let mut metadata = inherited.unwrap_or(SegmentMetadata {
        model_row_count: count_rows(&report.lists),
        ..create_metadata(step.plan, Some(&model))
    });
    let statistics = measure_queries(step, &model, &report.queries)?;
    // Fewer queries cannot tell whether 1% of them are undecided.
    if step.plan.held_out_row_count > TAIL_QUERY_COUNT {
        metadata.query_statistics.has_undecided_queries |= statistics.has_undecided_queries;
    }
    metadata.query_statistics.tail_error = statistics
        .tail_error
        .max(metadata.query_statistics.tail_error);
    if let Some(calibration) = calibrate_segment(step, &model, report)? {
        metadata.calibration = calibration;
        metadata.query_statistics.hit_distance = statistics.hit_distance;
    }
    Ok(metadata)
}

pub fn finish_segment(step: Step<'_>) -> Result<TaskOutput> {
    let mut report = Report::merge_inputs(step)?;
    apply_rescored_distances(step, &mut report)?;
    let (partition_files, lists) = select_shard(&report, step.range_index);
    if partition_files.is_empty() {
        return Ok(create_empty_segment(step.plan));
    }
    let metadata = SegmentMetadata {
        row_count: Some(count_rows(&lists)),
        ..create_shared_metadata(step, &report)?
    };
    let layouts: Vec<_> = partition_files.iter().map(|it| it.layout).collect();
    let directory = vec![encode_directory(&layouts, &lists)];
    let mut files = vec![
        step.get_model_file()?.clone(),
        step.context.write_file(DIRECTORY_FILE_NAME, directory)?,
    ];
    files.extend(partition_files.iter().map(|it| it.file.clone()));
    Ok(TaskOutput {
        files,
        metadata: metadata.encode(),
        ..TaskOutput::default()
    })
}
