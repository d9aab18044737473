//! Plans a segment as parts whose size does not depend on `task_row_count`.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stagedex_core::{FragmentSlice, PlanRequest, Result, Stage, TaskGraph, TaskSpec, codec};

use super::word_pairs::MIN_PAIRED_TEXT_BYTES;
use crate::definition::TextDefinition;

const MIB: u64 = 1 << 20;

/// A query pays a fixed cost for each part, so a table has this many parts at most, until its
/// parts reach [`TYPICAL_PART_BYTES`].
const MAX_SMALL_PART_COUNT: u64 = 16;

const MIN_PART_BYTES: u64 = 16 * MIB;

/// The text that one core inverts in about two seconds. Smaller parts repeat more terms.
const TYPICAL_PART_BYTES: u64 = 256 * MIB;

/// Once each thread has this many parts to build, parts grow up to [`MAX_PART_BYTES`].
const MAX_ROUND_COUNT: u64 = 2;

/// They also grow once a segment has this many, however many threads build them.
const MAX_TYPICAL_PART_COUNT: u64 = 50;

const MAX_PART_BYTES: u64 = 1024 * MIB;

/// The memory for input batches and vocabularies.
const FIXED_MEMORY_BYTES: u64 = 64 * MIB;

/// The memory for each byte of ordinary text. A task that needs more writes several files.
const MEMORY_PER_TEXT_BYTE: f64 = 2.25;

/// The cost of a row's key, address and norms, in bytes of text.
const ROW_OVERHEAD_BYTES: u64 = 16;

/// The memory of the task that merges the frequent terms of all parts.
const COLLECT_MEMORY_BYTES: u64 = 64 * MIB;

#[derive(Serialize, Deserialize)]
pub struct TaskParameters {
    pub kind: TaskKind,
    /// Whether the task outputs the segment.
    pub is_last: bool,
    pub has_word_pairs: bool,
}

#[derive(Clone, Serialize, Deserialize)]
pub enum TaskKind {
    /// Reads rows and writes parts.
    Invert,
    /// Reads rows and writes runs.
    Tokenize,
    /// Reads runs and writes parts. `column_bytes` is the size of the runs' text.
    Merge { column_bytes: Vec<u64> },
    /// Lists the parts of its inputs.
    Collect,
}

/// Estimates the size of each of the schema's `columns` in `slices`.
pub fn estimate_column_bytes(slices: &[FragmentSlice], columns: &[usize]) -> Vec<u64> {
    let estimate_slice = |slice: &FragmentSlice, column: usize| {
        let fraction = slice.offsets.len() as f64 / f64::from(slice.fragment.row_count);
        (slice.fragment.column_bytes[column] as f64 * fraction) as u64
    };
    let estimate_column = |&column| slices.iter().map(|s| estimate_slice(s, column)).sum();
    columns.iter().map(estimate_column).collect()
}

struct Planner<'a> {
    request: &'a PlanRequest<'a>,
    columns: Vec<usize>,
    has_one_part: bool,
    has_word_pairs: bool,
    graph: TaskGraph,
}

pub fn plan_segment(request: &PlanRequest<'_>) -> Result<TaskGraph> {
    let definition = TextDefinition::parse(&request.spec.kind)?;
    let mut planner = Planner {
        request,
        columns: definition.resolve_columns(request.schema)?,
        has_one_part: false,
        has_word_pairs: false,
        graph: TaskGraph {
            parameters: Bytes::new(),
            stages: Vec::new(),
            tasks: Vec::new(),
            segment_count: 1,
            model_task: None,
        },
    };
    let parts = planner.split_parts();
    planner.has_one_part = parts.len() == 1;
    let fragments = request.rows.fragments().iter();
    let sizes = fragments.flat_map(|fragment| {
        planner
            .columns
            .iter()
            .map(|&column| fragment.column_bytes[column])
    });
    planner.has_word_pairs = sizes.sum::<u64>() >= MIN_PAIRED_TEXT_BYTES;
    let max_row_count = request.task_row_count.unwrap_or(u64::MAX).max(1);
    planner.add_stage("text");
    if parts.iter().all(|p| p.end - p.start <= max_row_count) {
        for rows in &parts {
            planner.add_reader(&TaskKind::Invert, rows.clone());
        }
    } else {
        planner.add_runs_and_merges(&parts, max_row_count);
    }
    if parts.len() > 1 {
        let end = planner.graph.tasks.len() as u32;
        let name = "text_collect".into();
        planner.graph.stages.push(Stage { name, priority: 0 });
        let producers = end - parts.len() as u32..end;
        planner.add_task(
            &TaskKind::Collect,
            Some(producers),
            0..0,
            COLLECT_MEMORY_BYTES,
        );
    }
    Ok(planner.graph)
}

impl Planner<'_> {
    /// Returns the rows of each part. A table without rows has one empty range.
    fn split_parts(&self) -> Vec<Range<u64>> {
        let rows = self.request.rows;
        let get_bytes = |fragment: &stagedex_core::Fragment| {
            let column_bytes = self.columns.iter().map(|&c| fragment.column_bytes[c]);
            column_bytes.sum::<u64>() + u64::from(fragment.row_count) * ROW_OVERHEAD_BYTES
        };
        let total_bytes: u64 = rows.fragments().iter().map(|f| get_bytes(f)).sum();
        let part_count = total_bytes.div_ceil(self.choose_part_bytes(total_bytes));
        // The slack keeps rounding from adding a tiny last part.
        let part_bytes = total_bytes as f64 / part_count.max(1) as f64 * 1.001 + 1.0;
        let mut parts = rows.split_rows(part_bytes as u64, u64::MAX, get_bytes);
        if parts.is_empty() {
            parts.push(0..0);
        }
        parts
    }

    fn choose_part_bytes(&self, total_bytes: u64) -> u64 {
        let parallelism = u64::from(self.request.parallelism.max(1));
        let large_part_bytes =
            total_bytes.div_ceil(MAX_TYPICAL_PART_COUNT.min(MAX_ROUND_COUNT * parallelism));
        let max_bytes = large_part_bytes.clamp(TYPICAL_PART_BYTES, MAX_PART_BYTES);
        let memory_bytes = self.request.task_memory_bytes;
        let text_memory_bytes = memory_bytes - FIXED_MEMORY_BYTES.min(memory_bytes / 2);
        let fitting_bytes = (text_memory_bytes as f64 / MEMORY_PER_TEXT_BYTE) as u64;
        let small_part_bytes = total_bytes.div_ceil(parallelism.min(MAX_SMALL_PART_COUNT));
        let mut part_count =
            total_bytes.div_ceil(small_part_bytes.clamp(MIN_PART_BYTES, max_bytes));
        // With few rounds of tasks, a partial last round would leave most threads idle.
        if (parallelism..4 * MAX_SMALL_PART_COUNT).contains(&part_count) {
            part_count = (part_count + parallelism * 3 / 4) / parallelism * parallelism;
        }
        total_bytes
            .div_ceil(part_count.max(1))
            .min(fitting_bytes)
            .max(1)
    }

    fn add_runs_and_merges(&mut self, parts: &[Range<u64>], max_row_count: u64) {
        let mut inputs = Vec::new();
        for rows in parts {
            let row_count = rows.end - rows.start;
            let run_row_count = row_count.div_ceil(row_count.div_ceil(max_row_count));
            let first_task = self.graph.tasks.len() as u32;
            for start in rows.clone().step_by(run_row_count as usize) {
                let end = rows.end.min(start + run_row_count);
                self.add_reader(&TaskKind::Tokenize, start..end);
            }
            inputs.push(first_task..self.graph.tasks.len() as u32);
        }
        self.add_stage("text_merge");
        for (rows, runs) in parts.iter().zip(inputs) {
            let (column_bytes, memory_bytes) = self.estimate_sizes(rows);
            let kind = TaskKind::Merge { column_bytes };
            self.add_task(&kind, Some(runs), 0..0, memory_bytes);
        }
    }

    /// Returns the size of each text column in `rows`, and the memory to invert them.
    fn estimate_sizes(&self, rows: &Range<u64>) -> (Vec<u64>, u64) {
        let slices = self.request.rows.resolve_rows(rows.clone());
        let column_bytes = estimate_column_bytes(&slices, &self.columns);
        let bytes = column_bytes.iter().sum::<u64>() + (rows.end - rows.start) * ROW_OVERHEAD_BYTES;
        let memory_bytes = FIXED_MEMORY_BYTES + (bytes as f64 * MEMORY_PER_TEXT_BYTE) as u64;
        (column_bytes, memory_bytes)
    }

    fn add_stage(&mut self, name: &str) {
        // Text gives query nodes the most bytes to load for each second of work. It precedes the
        // shuffle of a vector index, so that they load it while that writes no final file.
        let priority = if self.graph.stages.is_empty() { 4 } else { 5 };
        let name = name.into();
        self.graph.stages.push(Stage { name, priority });
    }

    fn add_reader(&mut self, kind: &TaskKind, rows: Range<u64>) {
        let (_, memory_bytes) = self.estimate_sizes(&rows);
        self.add_task(kind, None, rows, memory_bytes);
    }

    /// Adds a task to the last stage.
    fn add_task(
        &mut self,
        kind: &TaskKind,
        dependencies: Option<Range<u32>>,
        rows: Range<u64>,
        memory_bytes: u64,
    ) {
        let is_last = match kind {
            TaskKind::Invert | TaskKind::Merge { .. } => self.has_one_part,
            TaskKind::Tokenize => false,
            TaskKind::Collect => true,
        };
        self.graph.tasks.push(TaskSpec {
            stage: self.graph.stages.len() as u16 - 1,
            dependencies: dependencies.into_iter().collect(),
            rows,
            memory_bytes: memory_bytes.min(self.request.task_memory_bytes),
            parameters: codec::encode(&TaskParameters {
                kind: kind.clone(),
                is_last,
                has_word_pairs: self.has_word_pairs,
            }),
            range_index: 0,
        });
    }
}
