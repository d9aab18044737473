//! The scalar index: for each range of rows, a part that groups the rows by value.
//!
//! `scalar` tasks each write one part. If they are small, `scalar_merge` tasks combine their
//! parts, so that the cost of a lookup does not depend on the number of tasks.

mod builder;
mod loaded_part;
mod part;
mod part_match;
mod time_groups;

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use stagedex_core::{
    ColumnType, Error, FileRef, FileSource, Fragment, IndexKind, IndexSpec, PlanRequest, Result,
    RowAddress, Segment, Stage, TaskAssignment, TaskGraph, TaskOutput, TaskSpec, split_by_bytes,
};
use stagedex_index::{FileAccess, IndexType, SharedObject, TaskContext, get_arrow_type};

use self::builder::PartBuilder;
use self::loaded_part::LoadedPart;
use self::part::Part;
pub(crate) use self::part_match::{PartMatch, match_parts};
use crate::value::{Domain, find_element_type};

const SCAN_STAGE: u16 = 0;
const MERGE_STAGE: u16 = 1;
const LIST_STAGE: u16 = 2;
const STAGE_NAMES: [&str; 3] = ["scalar", "scalar_merge", "scalar_finish"];

const MAX_PART_ROW_COUNT: u64 = 1 << 21;
/// Bounds the requests of one merge task.
const MAX_MERGE_INPUT_COUNT: usize = 256;
/// Peak memory when every value is distinct: this much a row, plus [`VALUE_COPY_COUNT`] times the
/// values' size for the input, the dictionary as it grows, and the output.
const ROW_MEMORY_BYTES: u64 = 64;
const VALUE_COPY_COUNT: u64 = 4;
/// A task writes no part before its rows take this much memory.
const MIN_PART_MEMORY_BYTES: u64 = 16 << 20;

pub struct ScalarIndex;

impl IndexType for ScalarIndex {
    fn plan_segment(&self, request: &PlanRequest<'_>) -> Result<TaskGraph> {
        let mut tasks = Vec::new();
        let mut part_tasks = Vec::new();
        if !request.schema.columns.is_empty() {
            plan_parts(request, &mut tasks, &mut part_tasks)?;
        }
        // A graph with one part needs no task that lists the parts.
        if part_tasks.len() != 1 {
            tasks.push(create_task(LIST_STAGE, part_tasks, 0..0, 0));
        }
        // The files are small, so these tasks run while query nodes load those of other indexes.
        let stages = STAGE_NAMES.iter().map(|&name| Stage {
            name: name.into(),
            priority: 0,
        });
        Ok(TaskGraph {
            parameters: Bytes::new(),
            stages: stages.collect(),
            tasks,
            segment_count: 1,
            model_task: None,
        })
    }

    fn run_task(&self, task: &TaskAssignment, context: &dyn TaskContext) -> Result<TaskOutput> {
        let inputs = task.inputs.iter().flatten();
        let files: Vec<_> = inputs.flat_map(|input| input.files.clone()).collect();
        if task.task.stage == LIST_STAGE {
            return Ok(TaskOutput {
                files,
                ..TaskOutput::default()
            });
        }
        let mut builder = PartBuilder::default();
        let columns = [get_column(&task.spec)?];
        let mut output = TaskOutput::default();
        let mut write_part = |builder: PartBuilder| {
            let is_final = task.task.parameters.is_empty();
            let name = format!("{}.scalar", output.files.len());
            output.files.push(if is_final {
                output.rows += builder.compute_checksum();
                context.write_file(&name, builder.encode()?)?
            } else {
                context.write_intermediate_file(&name, builder.encode()?)?
            });
            Result::<()>::Ok(())
        };
        // Skewed values, or a worker smaller than the plan assumed, give several parts.
        let max_bytes = task.task.memory_bytes.max(MIN_PART_MEMORY_BYTES);
        let is_full = |builder: &PartBuilder| {
            let (row_count, value_bytes) = builder.measure_size();
            estimate_part_memory(row_count, value_bytes) > max_bytes + max_bytes / 16
        };
        for files in split_by_bytes(&files, max_bytes / VALUE_COPY_COUNT, |it| it.content_length) {
            // The input, the dictionary and the output each hold the values of a part.
            context.check_memory(3 * files[0].content_length)?;
            for part in Part::open_all(files, context.files())? {
                if is_full(&builder) {
                    write_part(std::mem::take(&mut builder))?;
                }
                builder.append_part(&part)?;
                context.report_progress()?;
            }
        }
        context
            .rows()
            .scan_rows(&task.slices, &columns, &mut |batch| {
                if is_full(&builder) {
                    write_part(std::mem::take(&mut builder))?;
                }
                builder.append_batch(&batch)?;
                let (row_count, value_bytes) = builder.measure_size();
                context.require_memory(estimate_part_memory(row_count, value_bytes))?;
                context.report_progress()
            })?;
        write_part(builder)?;
        Ok(output)
    }

    fn visit_file_rows(
        &self,
        segment: &Segment,
        file_index: usize,
        files: &dyn FileSource,
        visit: &mut dyn FnMut(&[RowAddress]),
    ) -> Result<()> {
        let file = &segment.files[file_index];
        visit(&Part::open(file, files.read_file(file)?)?.list_addresses()?);
        Ok(())
    }

    fn check_column_type(
        &self,
        file: &FileRef,
        column_type: &ColumnType,
        files: &dyn FileSource,
    ) -> Result<()> {
        let header = Part::open(file, files.read_file(file)?)?.header;
        if header.fits_column(&get_arrow_type(column_type)?) {
            return Ok(());
        }
        let cause = "it holds values of another type than its column; rebuild the index";
        Err(Error::damaged_file(&file.path, cause))
    }

    fn get_file_access(&self, file: &FileRef) -> FileAccess {
        let memory_bytes = LoadedPart::estimate_bytes(file);
        FileAccess::Resident { memory_bytes }
    }

    fn open_file(&self, file: &FileRef, files: &dyn FileSource) -> Result<(SharedObject, u64)> {
        let part = LoadedPart::new(Part::open(file, files.read_file(file)?)?)?;
        let size_bytes = part.count_bytes();
        Ok((Arc::new(part), size_bytes))
    }
}

/// Appends the tasks that write parts to `tasks`, and the writer of each final part to
/// `part_tasks`.
fn plan_parts(
    request: &PlanRequest<'_>,
    tasks: &mut Vec<TaskSpec>,
    part_tasks: &mut Vec<Range<u32>>,
) -> Result<()> {
    let (column_index, column) = request.schema.find_column(get_column(request.spec)?)?;
    let data_type = get_arrow_type(&column.column_type)?;
    if Domain::from_type(&data_type).is_none() && find_element_type(&data_type).is_none() {
        return Err(Error::invalid_input(format!(
            "column {:?} has type {data_type}, which a scalar index does not support",
            column.name
        )));
    }
    let get_memory = |fragment: &Fragment| {
        estimate_part_memory(
            fragment.row_count.into(),
            fragment.column_bytes[column_index],
        )
    };
    let estimate_memory = |rows: &Range<u64>| -> u64 {
        let slices = request.rows.resolve_rows(rows.clone()).into_iter();
        let shares = slices.map(|slice| {
            let row_bytes = get_memory(&slice.fragment) / u64::from(slice.fragment.row_count);
            row_bytes * slice.offsets.len() as u64
        });
        shares.sum()
    };
    let task_row_count = request.task_row_count.unwrap_or(u64::MAX).max(1);
    let max_row_count = task_row_count.saturating_mul(MAX_MERGE_INPUT_COUNT as u64);
    let max_row_count = max_row_count.min(MAX_PART_ROW_COUNT);
    // Offsets inside a part have 32 bits.
    let max_bytes = request.task_memory_bytes.min(u32::MAX.into());
    let mut merge_tasks = Vec::new();
    for rows in request
        .rows
        .split_rows(max_bytes, max_row_count, get_memory)
    {
        let first_task = tasks.len() as u32;
        let needs_merge = rows.end - rows.start > task_row_count;
        for start in rows.clone().step_by(task_row_count as usize) {
            let rows = start..start.saturating_add(task_row_count).min(rows.end);
            let memory_bytes = estimate_memory(&rows);
            tasks.push(TaskSpec {
                // A non-empty parameter marks a part as the input of a merge.
                parameters: vec![1; needs_merge.into()].into(),
                ..create_task(SCAN_STAGE, Vec::new(), rows, memory_bytes)
            });
        }
        let scan_tasks = first_task..tasks.len() as u32;
        if needs_merge {
            let memory_bytes = estimate_memory(&rows);
            merge_tasks.push(create_task(
                MERGE_STAGE,
                vec![scan_tasks],
                0..0,
                memory_bytes,
            ));
        } else {
            part_tasks.push(scan_tasks);
        }
    }
    for task in merge_tasks {
        part_tasks.push(tasks.len() as u32..tasks.len() as u32 + 1);
        tasks.push(task);
    }
    Ok(())
}

fn estimate_part_memory(row_count: u64, value_bytes: u64) -> u64 {
    row_count * ROW_MEMORY_BYTES + value_bytes * VALUE_COPY_COUNT
}

fn create_task(
    stage: u16,
    dependencies: Vec<Range<u32>>,
    rows: Range<u64>,
    memory_bytes: u64,
) -> TaskSpec {
    TaskSpec {
        stage,
        dependencies,
        rows,
        memory_bytes,
        parameters: Bytes::new(),
        range_index: 0,
    }
}

fn get_column(spec: &IndexSpec) -> Result<&str> {
    match &spec.kind {
        IndexKind::Scalar { column } => Ok(column),
        _ => Err(Error::internal(format!(
            "index {:?} is not scalar",
            spec.name
        ))),
    }
}
