//! Turns a plan into a task graph.

use std::ops::Range;

use stagedex_core::{PlanRequest, Stage, TaskGraph, TaskSpec, codec};

use super::copy_marks::{count_hash_sections, estimate_hash_bytes};
use super::packed_row::get_packed_bytes;
use super::plan::{MIN_TASK_BYTES, Plan, fit_task_memory, get_input_bytes, select_shard_rows};
use super::principal_axes::get_axis_training_bytes;
use super::refine_scan::estimate_scan_bytes;
use super::section_index::MAX_INDEXED_SECTION_COUNT;
use super::shuffled_rows::RowPosition;
use super::step::{TaskKind, TaskParameters};

use crate::refine_file::has_refine_files;

/// The name and the priority of each stage. A shard's partition tasks precede the shuffle tasks of
/// others, so that query nodes can load its final files early.
const STAGES: [(&str, u8); 7] = [
    ("sample", 6),
    ("train", 6),
    ("shuffle", 3),
    ("merge", 4),
    ("partition", 5),
    ("copies", 6),
    ("calibrate", 6),
];
/// Limits the sample's exchange, which has no merge round, unless memory requires more tasks.
const MAX_TRAINING_TASK_COUNT: u64 = 256;
/// Files are read in checksummed blocks of this size, so a consumer pays at least one for its
/// offsets and one for its section of each producer's file.
const MIN_SECTION_BYTES: u64 = 64 << 10;
/// A task with no more inputs than this reads them directly, however small they are. At 80 inputs,
/// another merge round was slower than the small reads (`journal/fleet-scaling.md`).
const MAX_DIRECT_INPUT_COUNT: u64 = 128;
/// The same for inputs with a section index, each of which costs one request and no extra bytes.
pub const MAX_INDEXED_INPUT_COUNT: u64 = 1024;
/// Such a read may be this many times smaller than `min_read_bytes`, which bounds the requests.
pub const INDEXED_READ_DIVISOR: u64 = 128;
/// A report has up to a few megabytes. More than this many are merged in two levels of equal fan-in,
/// because all other tasks have ended by then.
const MAX_DIRECT_REPORT_COUNT: u64 = 48;
/// The same for the reports of a shard's shuffle tasks, which are small. Its partition tasks wait for them.
const MAX_DIRECT_SHUFFLE_REPORT_COUNT: u64 = 128;
/// Writing a fragment's refine file takes as long as encoding rows of this size.
const REFINE_FILE_COST_BYTES: u64 = 256 << 10;
/// Row batches, read buffers and other memory that does not depend on the plan.
const FIXED_MEMORY_BYTES: u64 = 16 << 20;
/// What the task that writes a directory holds for each partition.
const REPORTED_LIST_BYTES: u64 = 128;

pub fn create_graph(plan: &Plan, request: &PlanRequest<'_>) -> TaskGraph {
    let mut builder = GraphBuilder {
        plan,
        request,
        tasks: Vec::new(),
        range_index: 0,
    };
    let mut model_task = None;
    if plan.is_single_task {
        builder.visit_shards(|graph, rows| {
            graph.add_task(TaskKind::Single, 0..0, None, rows.clone());
        });
    } else if plan.base.is_none() {
        model_task = Some(builder.add_training());
        builder.add_indexing(model_task);
    } else {
        let queries = (plan.held_out_row_count > 0)
            .then(|| builder.add_task(TaskKind::SampleQueries, 0..0, None, 0..plan.row_count));
        builder.add_indexing(queries);
    }
    let mut tasks = builder.tasks;
    let mut stages: Vec<u16> = tasks.iter().map(|task| task.stage).collect();
    stages.sort_unstable();
    stages.dedup();
    for task in &mut tasks {
        task.stage = stages.partition_point(|&stage| stage < task.stage) as u16;
    }
    let create_stage = |&stage: &u16| {
        let (name, priority) = STAGES[usize::from(stage)];
        let name = name.into();
        Stage { name, priority }
    };
    TaskGraph {
        parameters: plan.encode(),
        stages: stages.iter().map(create_stage).collect(),
        tasks,
        segment_count: request.shard_row_ranges.len() as u32,
        model_task,
    }
}

/// Returns the memory of a task beside its model, queries, sample and batches.
fn get_fixed_bytes(plan: &Plan, kind: &TaskKind) -> u64 {
    let window_bytes = plan.window_bytes.min(4 * plan.total_bytes);
    let is_projected = plan.expects_projection;
    let scratch_bytes = match kind {
        TaskKind::Partition { .. } => window_bytes + estimate_hash_bytes(plan),
        TaskKind::Shuffle | TaskKind::GroupSample if is_projected => {
            estimate_scan_bytes(plan, window_bytes)
        }
        TaskKind::TrainTopLevel | TaskKind::Single if is_projected && plan.base.is_none() => {
            get_axis_training_bytes(plan.padded_dimension())
        }
        _ => 0,
    };
    FIXED_MEMORY_BYTES + scratch_bytes
}

/// Returns the `batch_bytes` of a task whose worker may have less memory than the plan assumed.
pub fn limit_batch_bytes(plan: &Plan, kind: &TaskKind, memory_bytes: u64) -> u64 {
    let available_bytes = memory_bytes.saturating_sub(get_fixed_bytes(plan, kind));
    let row_memory_bytes =
        available_bytes.saturating_sub(plan.model_bytes + plan.get_query_bytes());
    let copy_count = plan.row_count * plan.get_code_shape().get_copy_count() as u64;
    let record_bytes = plan.shard_bytes.iter().sum::<u64>() / copy_count.max(1);
    let max_bytes = match kind {
        TaskKind::Shuffle => row_memory_bytes * 2 / 5,
        // It holds the records, the file, and two positions for each row while it sorts them.
        TaskKind::Partition { .. } => {
            let row_bytes = 2 * (record_bytes + size_of::<RowPosition>() as u64);
            (row_memory_bytes / row_bytes * record_bytes).min(row_memory_bytes * 2 / 5)
        }
        TaskKind::Merge { .. } => available_bytes / 2,
        _ => u64::MAX,
    };
    plan.batch_bytes.min(max_bytes.max(MIN_TASK_BYTES))
}

/// Returns the memory of what a task must hold at once, however small its batches are.
pub fn get_required_bytes(plan: &Plan, kind: &TaskKind, row_count: u64) -> u64 {
    let (model_bytes, vector_bytes) = (plan.model_bytes, plan.get_vector_bytes());
    let sample_bytes = plan.sample_row_count * vector_bytes;
    match kind {
        TaskKind::Single if plan.base.is_some() => model_bytes + 3 * plan.total_bytes,
        TaskKind::Single => model_bytes + 3 * plan.total_bytes.max(sample_bytes),
        TaskKind::TrainTopLevel => {
            let axis_bytes = get_axis_training_bytes(plan.padded_dimension());
            3 * plan.top_level_row_count * vector_bytes
                + u64::from(plan.expects_projection) * axis_bytes
        }
        TaskKind::GroupSample => {
            2 * plan.sample_row_count * row_count / plan.row_count * vector_bytes
        }
        TaskKind::TrainGroups { groups } => {
            groups.len() as u64 * plan.get_max_group_row_count() * vector_bytes
        }
        TaskKind::WriteModel => 2 * model_bytes,
        TaskKind::Shuffle | TaskKind::Partition { .. } | TaskKind::Calibrate => model_bytes,
        _ => 0,
    }
}

/// Splits `0..length` into `count` ranges of nearly equal length, none of them empty.
fn split_evenly(length: u64, count: u64) -> impl Iterator<Item = Range<u64>> {
    let count = count.clamp(1, length.max(1));
    (0..count).map(move |index| index * length / count..(index + 1) * length / count)
}

fn split_range(range: Range<u32>, count: u64) -> impl Iterator<Item = Range<u32>> {
    let parts = split_evenly(range.len() as u64, count);
    parts.map(move |part| range.start + part.start as u32..range.start + part.end as u32)
}

/// Tasks whose files all have the same sections, one for each of `section_count` buckets.
struct Exchange {
    producers: Range<u32>,
    section_count: u32,
}

struct GraphBuilder<'a> {
    plan: &'a Plan,
    request: &'a PlanRequest<'a>,
    /// Until the graph is complete, a task's stage is an index into [`STAGES`].
    tasks: Vec<TaskSpec>,
    /// The shard of the tasks that are being added.
    range_index: u32,
}

impl GraphBuilder<'_> {
    fn add_task(
        &mut self,
        kind: TaskKind,
        inputs: Range<u32>,
        trained: Option<u32>,
        rows: Range<u64>,
    ) -> u32 {
        let stage = match kind {
            TaskKind::Sample | TaskKind::SampleQueries => 0,
            TaskKind::TrainTopLevel
            | TaskKind::GroupSample
            | TaskKind::TrainGroups { .. }
            | TaskKind::WriteModel => 1,
            TaskKind::Shuffle => 2,
            TaskKind::Merge { .. } => 3,
            TaskKind::Partition { .. } | TaskKind::Single => 4,
            TaskKind::MarkCopies { .. } | TaskKind::MergeMarks => 5,
            TaskKind::PlanRoutes
            | TaskKind::MergeShuffleReports
            | TaskKind::CollectRows
            | TaskKind::MergeReports
            | TaskKind::Calibrate => 6,
        };
        let has_inputs = !inputs.is_empty();
        // Training may exceed the memory that the request gives a task.
        let required_bytes = get_required_bytes(self.plan, &kind, rows.end - rows.start);
        let memory_bytes = self.estimate_memory(&kind).max(required_bytes);
        let dependencies = [
            has_inputs.then_some(inputs),
            trained.map(|task| task..task + 1),
        ];
        self.tasks.push(TaskSpec {
            stage,
            dependencies: dependencies.into_iter().flatten().collect(),
            rows,
            memory_bytes,
            parameters: codec::encode(&TaskParameters {
                kind,
                has_inputs,
                has_trained: trained.is_some(),
            }),
            range_index: self.range_index,
        });
        self.tasks.len() as u32 - 1
    }

    /// Calls `add_task` for each of `items`, and returns the indexes of the added tasks.
    fn add_tasks<T>(
        &mut self,
        items: impl IntoIterator<Item = T>,
        add_task: impl Fn(&mut Self, T) -> u32,
    ) -> Range<u32> {
        let start = self.tasks.len() as u32;
        for item in items {
            add_task(self, item);
        }
        start..self.tasks.len() as u32
    }

    fn estimate_memory(&self, kind: &TaskKind) -> u64 {
        let (plan, vector_bytes) = (self.plan, self.plan.get_vector_bytes());
        let (model_bytes, query_bytes) = (plan.model_bytes, plan.get_query_bytes());
        let sample_bytes = plan.sample_row_count * vector_bytes;
        let bytes = match kind {
            TaskKind::Single => model_bytes + query_bytes + 4 * (plan.total_bytes + sample_bytes),
            TaskKind::Sample => {
                2 * (plan.top_level_row_count * vector_bytes + query_bytes)
                    / self.count_training_tasks()
            }
            TaskKind::GroupSample => query_bytes + 3 * sample_bytes / self.count_sample_tasks(),
            TaskKind::SampleQueries => 2 * query_bytes,
            TaskKind::TrainTopLevel => 3 * plan.top_level_row_count * vector_bytes + query_bytes,
            TaskKind::TrainGroups { groups } => {
                plan.batch_bytes
                    + 2 * groups.len() as u64 * plan.get_max_group_row_count() * vector_bytes
            }
            TaskKind::WriteModel => 2 * model_bytes,
            TaskKind::Shuffle | TaskKind::Partition { .. } => {
                model_bytes + query_bytes + plan.batch_bytes * 5 / 2
            }
            TaskKind::Merge { .. } => 2 * plan.batch_bytes,
            TaskKind::MarkCopies { .. } | TaskKind::MergeMarks => 2 * plan.task_bytes,
            TaskKind::MergeShuffleReports => FIXED_MEMORY_BYTES,
            TaskKind::PlanRoutes | TaskKind::MergeReports | TaskKind::CollectRows => {
                model_bytes + query_bytes + FIXED_MEMORY_BYTES
            }
            TaskKind::Calibrate => {
                let list_count = plan.partition_count as u64;
                model_bytes + query_bytes + FIXED_MEMORY_BYTES + list_count * REPORTED_LIST_BYTES
            }
        };
        let max_bytes = fit_task_memory(self.request, model_bytes);
        (bytes + get_fixed_bytes(plan, kind)).min(max_bytes)
    }

    /// Returns the number of tasks among which one step of training is worth dividing.
    fn count_training_tasks(&self) -> u64 {
        let plan = self.plan;
        let packed_bytes = plan.sample_row_count
            * get_packed_bytes(plan.padded_dimension(), plan.expects_projection) as u64;
        plan.total_bytes
            .div_ceil(MIN_TASK_BYTES)
            .min((packed_bytes / MIN_SECTION_BYTES).isqrt().max(1))
            .min(self.request.parallelism.into())
            .min(MAX_TRAINING_TASK_COUNT)
    }

    fn count_sample_tasks(&self) -> u64 {
        let sample_bytes = self.plan.sample_row_count * self.plan.get_vector_bytes();
        self.count_training_tasks()
            .max((2 * sample_bytes).div_ceil(self.plan.training_bytes))
    }

    /// Returns the task that writes the model.
    fn add_training(&mut self) -> u32 {
        let plan = self.plan;
        let row_ranges = split_evenly(plan.row_count, self.count_training_tasks());
        let samples = self.add_tasks(row_ranges, |graph, rows| {
            graph.add_task(TaskKind::Sample, 0..0, None, rows)
        });
        let top_level = Some(self.add_task(TaskKind::TrainTopLevel, samples, None, 0..0));
        let row_ranges = split_evenly(plan.row_count, self.count_sample_tasks());
        let grouped = self.add_tasks(row_ranges, |graph, rows| {
            graph.add_task(TaskKind::GroupSample, 0..0, top_level, rows)
        });
        let group_bytes = plan.get_max_group_row_count() * plan.get_vector_bytes();
        let required_count =
            (plan.group_count as u64).div_ceil((plan.training_bytes / group_bytes).max(1));
        let group_ranges = split_range(
            0..plan.group_count as u32,
            self.count_training_tasks().max(required_count),
        );
        let centroids = self.add_tasks(group_ranges, |graph, groups| {
            graph.add_task(
                TaskKind::TrainGroups { groups },
                grouped.clone(),
                top_level,
                0..0,
            )
        });
        self.add_task(TaskKind::WriteModel, centroids, top_level, 0..0)
    }

    /// Calls `add_tasks` with the rows of each shard, and returns the indexes of the added tasks.
    fn visit_shards(&mut self, mut add_tasks: impl FnMut(&mut Self, &Range<u64>)) -> Range<u32> {
        let start = self.tasks.len() as u32;
        for (rows, range_index) in self.request.shard_row_ranges.iter().zip(0..) {
            self.range_index = range_index;
            add_tasks(self, rows);
        }
        start..self.tasks.len() as u32
    }

    /// Adds the shuffle and merge tasks of the shard with `rows`. Returns the former, and the
    /// exchanges that the partition tasks read.
    fn add_shuffle(
        &mut self,
        rows: &Range<u64>,
        model: Option<u32>,
    ) -> (Range<u32>, Vec<Exchange>) {
        if rows.is_empty() {
            return (0..0, Vec::new());
        }
        let (plan, request) = (self.plan, self.request);
        // Several tasks for each core shorten the stage's tail. A task's time follows the size of
        // its rows without a projection, and its output their expected size.
        let reduction = (plan.total_bytes / plan.shard_bytes.iter().sum::<u64>()).max(1);
        let shuffle_bytes = (plan.total_bytes / (3 * u64::from(request.parallelism)) + 1024)
            .max(MIN_TASK_BYTES)
            .min(reduction * plan.task_bytes);
        let max_row_count = request.task_row_count.unwrap_or(u64::MAX);

        let row_ranges =
            select_shard_rows(request, rows).split_rows(shuffle_bytes, max_row_count, |fragment| {
                let needs_file =
                    plan.expects_projection && !has_refine_files(fragment, plan.column_id);
                get_input_bytes(request.schema, plan.padded_dimension(), fragment)
                    .max(u64::from(needs_file) * REFINE_FILE_COST_BYTES)
            });
        let producers = self.add_tasks(row_ranges, |graph, part| {
            let rows = rows.start + part.start..rows.start + part.end;
            graph.add_task(TaskKind::Shuffle, 0..0, model, rows)
        });
        let section_count = plan.count_buckets(self.range_index);
        (
            producers.clone(),
            self.add_merges(Exchange {
                producers,
                section_count,
            }),
        )
    }

    fn add_indexing(&mut self, model: Option<u32>) {
        let is_calibrated = self.plan.held_out_row_count > 0;
        let routes = self.add_tasks(is_calibrated.then_some(model), |graph, model| {
            graph.add_task(TaskKind::PlanRoutes, 0..0, model, 0..0)
        });
        let mut shuffles = Vec::new();
        self.visit_shards(|graph, rows| {
            let (tasks, exchanges) = graph.add_shuffle(rows, model);
            let (kind, max_count) = (
                &TaskKind::MergeShuffleReports,
                MAX_DIRECT_SHUFFLE_REPORT_COUNT,
            );
            shuffles.push((graph.add_report_merges(tasks, kind, max_count), exchanges));
        });
        let collections = self.visit_shards(|graph, _| {
            let reports = shuffles[graph.range_index as usize].0.clone();
            let task = graph.add_task(TaskKind::CollectRows, reports, model, 0..0);
            graph.add_side_inputs(task, routes.clone());
        });
        let get_collection = |shard: u32| collections.start + shard..collections.start + shard + 1;
        let mut partition_tasks = Vec::new();
        let reports = self.visit_shards(|graph, _| {
            let first_task = graph.tasks.len() as u32;
            for exchange in &shuffles[graph.range_index as usize].1 {
                for section in 0..exchange.section_count {
                    let producers = exchange.producers.clone();
                    let task =
                        graph.add_task(TaskKind::Partition { section }, producers, model, 0..0);
                    if is_calibrated {
                        graph.add_side_inputs(task, get_collection(graph.range_index));
                    }
                }
            }
            partition_tasks.push(first_task..graph.tasks.len() as u32);
        });
        let marks = self.add_copy_marking(&partition_tasks);
        let marks = self.add_report_merges(marks, &TaskKind::MergeMarks, MAX_DIRECT_REPORT_COUNT);
        let reports =
            self.add_report_merges(reports, &TaskKind::MergeReports, MAX_DIRECT_REPORT_COUNT);
        self.visit_shards(|graph, _| {
            let task = graph.add_task(TaskKind::Calibrate, reports.clone(), model, 0..0);
            let own = get_collection(graph.range_index);
            graph.add_side_inputs(
                task,
                if is_calibrated {
                    collections.clone()
                } else {
                    own
                },
            );
            graph.add_side_inputs(task, partition_tasks[graph.range_index as usize].clone());
            if !partition_tasks[graph.range_index as usize].is_empty() {
                graph.add_side_inputs(task, marks.clone());
            }
        });
    }

    /// Returns `reports` or, if there are more than `max_count`, new tasks of `kind` that merge them.
    fn add_report_merges(
        &mut self,
        reports: Range<u32>,
        kind: &TaskKind,
        max_count: u64,
    ) -> Range<u32> {
        let report_count = reports.len() as u64;
        if report_count <= max_count {
            return reports;
        }
        self.add_tasks(split_range(reports, report_count.isqrt()), |graph, part| {
            graph.add_task(kind.clone(), part, None, 0..0)
        })
    }

    /// Adds the tasks that compare each bucket across the shards, each of which has `partition_tasks`.
    fn add_copy_marking(&mut self, partition_tasks: &[Range<u32>]) -> Range<u32> {
        let bucket_count = partition_tasks.iter().map(Range::len).fold(0, usize::max);
        let sections = 0..count_hash_sections(self.plan);
        let parts =
            (0..bucket_count).flat_map(|bucket| sections.clone().map(move |it| (bucket, it)));
        self.add_tasks(parts, |graph, (bucket, section)| {
            let task = graph.add_task(TaskKind::MarkCopies { section }, 0..0, None, 0..0);
            for input in partition_tasks
                .iter()
                .filter_map(|it| it.clone().nth(bucket))
            {
                graph.add_side_inputs(task, input..input + 1);
            }
            task
        })
    }

    fn add_side_inputs(&mut self, task: u32, inputs: Range<u32>) {
        self.tasks[task as usize]
            .dependencies
            .extend((!inputs.is_empty()).then_some(inputs));
    }

    /// Adds merge rounds until each bucket is read in few or large ranges. Returns the resulting
    /// exchanges in the order of their buckets.
    fn add_merges(&mut self, exchange: Exchange) -> Vec<Exchange> {
        let (producer_count, section_count) = (
            exchange.producers.len() as u64,
            u64::from(exchange.section_count),
        );
        let bucket_bytes = self.plan.shard_bytes[self.range_index as usize]
            / u64::from(self.plan.count_buckets(self.range_index));
        let min_read_bytes = self.request.min_read_bytes.max(1);
        let read_bytes = bucket_bytes / producer_count.max(1);
        let is_indexed = section_count <= MAX_INDEXED_SECTION_COUNT as u64;
        if producer_count <= MAX_DIRECT_INPUT_COUNT
            || read_bytes >= min_read_bytes
            || is_indexed
                && producer_count <= MAX_INDEXED_INPUT_COUNT
                && read_bytes >= min_read_bytes / INDEXED_READ_DIVISOR
        {
            return vec![exchange];
        }
        // Each merge task reads one of `part_count` parts of its inputs, and writes about one
        // bucket's worth of rows. If the inputs are already of that size, only splitting helps.
        let file_bytes = bucket_bytes * section_count / producer_count;
        let min_part_count = if producer_count < 2 * section_count {
            4
        } else {
            1
        };
        let part_count = (file_bytes / min_read_bytes).max(min_part_count);
        let mut exchanges = Vec::new();
        for sections in split_range(0..exchange.section_count, part_count) {
            let section_count = sections.len() as u32;
            // A task that would read very many small inputs is bound by their latency.
            let mut task_count = u64::from(section_count).max(producer_count / 256);
            // Fewer and larger tasks save the next round, if each still writes only one file.
            let bytes = u64::from(section_count) * bucket_bytes;
            if bytes / MAX_DIRECT_INPUT_COUNT <= self.plan.batch_bytes * 3 / 4 {
                task_count = task_count.min(MAX_DIRECT_INPUT_COUNT);
            }
            let producers = self.add_tasks(
                split_range(exchange.producers.clone(), task_count),
                |graph, inputs| {
                    graph.add_task(
                        TaskKind::Merge {
                            sections: sections.clone(),
                        },
                        inputs,
                        None,
                        0..0,
                    )
                },
            );
            exchanges.extend(self.add_merges(Exchange {
                producers,
                section_count,
            }));
        }
        exchanges
    }
}
