//! Validates a request and chooses the sizes of the model, the sample and the tasks.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stagedex_core::{
    ColumnType, Error, FileRef, Fragment, IndexKind, Metric, PlanRequest, Result, RowSpace, Schema,
    codec,
};

use super::graph::{INDEXED_READ_DIVISOR, MAX_INDEXED_INPUT_COUNT};
use super::partition::MAX_FILE_BYTES;
use super::principal_axes::AXIS_SAMPLE_COUNT;
use super::record::{LABEL_BYTES, get_copy_bytes};
use crate::calibration::{DEFAULT_TARGET_RECALL, MIN_CALIBRATED_ROW_COUNT};
use crate::directory::MAX_PARTITION_COUNT;
use crate::list::EXTRA_COPY_BIT;
use crate::metadata::SegmentMetadata;
use crate::model::get_centroid_bytes;
use crate::refine_file::{get_refine_bytes, has_refine_files};
use crate::segment_files::MODEL_FILE_INDEX;
use crate::shape::CodeShape;
use crate::transform::{MAX_DIMENSION, get_padded_dimension};

/// Starts an encoded plan. One of 0.5.0 starts with `[0, 3]`, and an earlier one with the length of a
/// column's name.
const PLAN_PREFIX: [u8; 2] = [0, 4];
const MAX_DEFAULT_PARTITION_COUNT: u64 = 262_144;
/// Opening a partition costs a search as much as scoring the leaves of about this many rows.
const MIN_DEFAULT_PARTITION_ROW_COUNT: u64 = 256;
const SAMPLE_ROWS_PER_PARTITION: u64 = 48;

const SAMPLE_ROWS_PER_GROUP: u64 = 128;
const MIN_SAMPLE_ROW_COUNT: u64 = 2048;
/// Fewer rows give poor principal axes, and are no larger than the axes would be.
pub const MIN_PROJECTED_ROW_COUNT: u64 = 4096;
/// A model serves segments of up to this many times the rows that it was trained for. Those that
/// are this many times smaller inherit its calibration.
const MAX_MODEL_GROWTH: u64 = 4;
pub const QUERY_COUNT: usize = 256;
pub const SAMPLED_QUERY_COUNT: usize = 128;

const MIB: u64 = 1 << 20;
/// The limit on the memory of an opened model. It does not depend on the workers, because the
/// partition count defines the index.
const MAX_MODEL_BYTES: u64 = 1024 * MIB;
/// The size of encoded rows below which a task's fixed costs dominate.
pub const MIN_TASK_BYTES: u64 = 4 * MIB;

#[derive(Clone, Serialize, Deserialize)]
pub struct BaseModel {
    pub model_file: FileRef,
    pub metadata: SegmentMetadata,
}

/// The parameters that all tasks of a graph share.
#[derive(Clone, Serialize, Deserialize)]
pub struct Plan {
    pub column: String,
    pub column_id: u32,
    pub key_column: String,
    /// Zero if the table has no schema.
    pub dimension: usize,
    pub metric: Metric,
    /// Whether the model has a projection or, if it is yet to be trained, will have one unless the
    /// rows are unsuitable.
    pub expects_projection: bool,
    pub target_recall: f32,
    /// Deleted and null rows are included.
    pub row_count: u64,
    /// Those of the rows that have refine codes already.
    pub refined_row_count: u64,
    pub base: Option<BaseModel>,
    pub query_sample: Option<FileRef>,
    /// What sampled queries have taught the index that the new segments replace or extend.
    pub inherited_widening: Option<f32>,
    /// An upper limit; duplicates and nulls give fewer partitions.
    pub partition_count: usize,
    /// A partition is trained from at least this many sampled rows, on average.
    pub min_partition_sample_count: usize,
    pub group_count: usize,
    /// The memory of the opened model.
    pub model_bytes: u64,
    pub sample_row_count: u64,
    pub top_level_row_count: u64,
    /// The number of rows to draw for calibration, which exceeds the number used because of nulls.
    pub held_out_row_count: u64,
    /// Whether one task builds each shard.
    pub is_single_task: bool,
    /// The first row of each shard.
    pub shard_starts: Vec<u64>,
    /// The expected size of each shard's shuffled copies.
    pub shard_bytes: Vec<u64>,
    /// About the size of all rows as 8-bit codes, which the time of a shuffle follows.
    pub total_bytes: u64,
    /// The expected input size of a merge or partition task.
    pub task_bytes: u64,
    /// The most row data that a task buffers before it writes a file, whatever the skew.
    pub batch_bytes: u64,
    /// The memory for the refine codes that a task holds, or for a list that it clusters.
    pub window_bytes: u64,
    /// The most sampled vectors that a task holds.
    pub training_bytes: u64,
}

impl Plan {
    pub fn new(request: &PlanRequest<'_>) -> Result<Self> {
        let IndexKind::Vector {
            column,
            metric,
            partition_count: requested_count,
            target_recall,
            ..
        } = &request.spec.kind
        else {
            return Err(Error::internal(format!(
                "index {:?} is not a vector index",
                request.spec.name
            )));
        };
        let dimension = find_dimension(request.schema, column)?;
        let shard_row_counts = request
            .shard_row_ranges
            .iter()
            .map(|rows| rows.end - rows.start);
        if let Some(count) = shard_row_counts
            .max()
            .filter(|&it| it > EXTRA_COPY_BIT.into())
        {
            return Err(Error::invalid_input(format!(
                "a shard has {count} rows, but a vector index supports {EXTRA_COPY_BIT} in each; raise shard_count"
            )));
        }
        let padded_dimension = get_padded_dimension(dimension.max(1));
        let row_count = request.rows.row_count();
        let base = find_base_model(request, dimension, *metric)?;
        let may_project = match &base {
            Some(base) => base.metadata.is_projected,
            None => row_count >= MIN_PROJECTED_ROW_COUNT,
        };
        let shape = CodeShape::new(padded_dimension, may_project);
        let (partition_count, model_bytes) = match &base {
            Some(base) => {
                let count = base.metadata.partition_count as u64;
                (count, count * get_partition_bytes(shape))
            }
            None => choose_model_size(row_count, *requested_count, shape)?,
        };
        let memory_bytes = fit_task_memory(request, model_bytes);
        let group_count = match partition_count {
            ..=256 => 1,
            257..=1024 => 16,
            // The matrix kernel works on tiles of 32 centroids.
            _ => (partition_count.isqrt() + 8) / 32 * 32,
        };
        let vector_bytes = (padded_dimension * size_of::<f32>()) as u64;
        let sample_row_count = (partition_count * SAMPLE_ROWS_PER_PARTITION)
            .max(MIN_SAMPLE_ROW_COUNT)
            .min(row_count);
        let top_level_row_count = (group_count * SAMPLE_ROWS_PER_GROUP)
            .max(if shape.is_projected {
                AXIS_SAMPLE_COUNT as u64
            } else {
                MIN_SAMPLE_ROW_COUNT
            })
            .min(memory_bytes / 4 / vector_bytes)
            .max(if shape.is_projected {
                MIN_PROJECTED_ROW_COUNT
            } else {
                1
            });

        let count_bytes = |rows: &RowSpace, shape| -> u64 {
            rows.fragments()
                .iter()
                .map(|fragment| get_encoded_bytes(request.schema, shape, fragment))
                .sum()
        };
        let shards = request
            .shard_row_ranges
            .iter()
            .map(|rows| select_shard_rows(request, rows));
        let shard_bytes: Vec<_> = shards.map(|rows| count_bytes(&rows, shape)).collect();
        let expected_bytes: u64 = shard_bytes.iter().sum();
        let input_sizes = request
            .rows
            .fragments()
            .iter()
            .map(|it| get_input_bytes(request.schema, padded_dimension, it));
        let total_bytes: u64 = input_sizes.sum();
        let sample_bytes = if base.is_some() {
            0
        } else {
            4 * sample_row_count * vector_bytes
        };
        let model_row_count = base.as_ref().map_or(0, |it| it.metadata.model_row_count);
        let min_calibrated_row_count =
            MIN_CALIBRATED_ROW_COUNT.max(model_row_count / MAX_MODEL_GROWTH);

        let is_small = total_bytes <= MIN_TASK_BYTES * if base.is_some() { 4 } else { 1 };
        let is_single_task = row_count == 0
            || (is_small || request.parallelism == 1)
                && (base.is_some() || shard_bytes.len() == 1)
                && row_count <= request.task_row_count.unwrap_or(u64::MAX)
                && 4 * total_bytes + sample_bytes <= memory_bytes / 2;

        // Larger tasks may save the merge round, unless `task_row_count` gives too many inputs anyway.
        // Then they only need to keep their sections well above the smallest indexed read.
        let shard_count = shard_bytes.len() as u64;
        let min_input_count =
            row_count / shard_count / request.task_row_count.unwrap_or(u64::MAX).max(1);
        let read_bytes = if min_input_count > MAX_INDEXED_INPUT_COUNT {
            request.min_read_bytes / (INDEXED_READ_DIVISOR / 4)
        } else {
            request.min_read_bytes
        };
        // With tasks of at least this size, one merge round gives reads of `read_bytes`.
        let exchange_bytes = (expected_bytes / shard_count)
            .saturating_mul(read_bytes)
            .isqrt()
            .min(32 * MIB);
        let is_calibrated = row_count >= min_calibrated_row_count;
        let min_task_bytes = exchange_bytes.max(MIN_TASK_BYTES);
        // Query nodes load a task's files when it ends, so a thread has four tasks if each still
        // fills a file, and otherwise two.
        let thread_bytes = expected_bytes / u64::from(request.parallelism);
        let task_bytes = (MAX_FILE_BYTES as u64 * 7 / 8)
            .clamp(thread_bytes / 4, thread_bytes / 2)
            .max(min_task_bytes)
            .min(256 * MIB)
            .min(memory_bytes / 8)
            .max(1);
        let task_bytes = if is_single_task {
            expected_bytes.max(total_bytes).max(1)
        } else {
            task_bytes
        };
        let column_id = request.schema.find_column(column).map_or(0, |it| it.1.id);
        let refined = request
            .rows
            .fragments()
            .iter()
            .filter(|it| has_refine_files(it, column_id));
        Ok(Self {
            column: column.clone(),
            column_id,
            key_column: request.schema.key.clone(),
            dimension,
            metric: *metric,
            expects_projection: shape.is_projected,
            target_recall: target_recall.map_or(DEFAULT_TARGET_RECALL, |it| f64::from(it) as f32),
            row_count,
            refined_row_count: refined.map(|it| u64::from(it.row_count)).sum(),
            shard_starts: request
                .shard_row_ranges
                .iter()
                .map(|rows| rows.start)
                .collect(),
            base,
            query_sample: request.query_sample.filter(|_| is_calibrated).cloned(),
            inherited_widening: find_inherited_widening(request, dimension, *metric),
            partition_count: partition_count as usize,
            min_partition_sample_count: if requested_count.is_some() { 1 } else { 16 },
            group_count: group_count as usize,
            model_bytes,
            sample_row_count,
            top_level_row_count,
            held_out_row_count: if is_calibrated {
                (row_count / 8).min(4 * QUERY_COUNT as u64)
            } else {
                0
            },
            is_single_task,
            shard_bytes,
            total_bytes,
            task_bytes,
            batch_bytes: (3 * task_bytes).min(memory_bytes / 5).max(task_bytes),
            window_bytes: (memory_bytes / 16).min(32 * MIB),
            training_bytes: (memory_bytes / 4).max(1),
        })
    }

    pub fn encode(&self) -> Bytes {
        [&PLAN_PREFIX, &codec::encode(self)[..]].concat().into()
    }

    pub fn decode(parameters: &[u8]) -> Result<Self> {
        let message = "an earlier release planned this build of a vector index; submit it again";
        codec::decode(
            parameters
                .strip_prefix(&PLAN_PREFIX)
                .ok_or_else(|| Error::invalid_input(message))?,
        )
    }

    /// Returns the number of partition tasks of a shard. A build that marks copies gives all shards with
    /// rows the same buckets.
    pub fn count_buckets(&self, range_index: u32) -> u32 {
        let mut shard_bytes = self.shard_bytes[range_index as usize];
        if shard_bytes > 0 && self.base.is_none() {
            shard_bytes = self.shard_bytes.iter().copied().fold(0, u64::max);
        }
        shard_bytes.div_ceil(self.task_bytes) as u32
    }

    pub fn padded_dimension(&self) -> usize {
        get_padded_dimension(self.dimension.max(1))
    }

    /// Returns the expected codes. A task uses those of its model.
    pub fn get_code_shape(&self) -> CodeShape {
        CodeShape::new(self.padded_dimension(), self.expects_projection)
    }

    pub fn get_vector_bytes(&self) -> u64 {
        (self.padded_dimension() * size_of::<f32>()) as u64
    }

    /// Returns the partitions of a model of `shape`. One that lacks the expected projection may have fewer.
    pub fn limit_partition_count(&self, shape: CodeShape) -> usize {
        self.partition_count
            .min((self.model_bytes / get_partition_bytes(shape)) as usize)
    }

    /// Returns the memory of the calibration queries in their several forms.
    pub fn get_query_bytes(&self) -> u64 {
        let sampled_count = usize::from(self.query_sample.is_some()) * SAMPLED_QUERY_COUNT;
        6 * (QUERY_COUNT + sampled_count) as u64 * self.get_vector_bytes()
    }

    /// Returns the most sampled rows from which one group's centroids are trained.
    pub fn get_max_group_row_count(&self) -> u64 {
        let mean = self.sample_row_count.div_ceil(self.group_count as u64);
        (4 * mean)
            .min(self.sample_row_count)
            .min(self.training_bytes / self.get_vector_bytes())
            .max(1)
    }
}

/// Returns the fragments of one of `shard_row_ranges`.
pub fn select_shard_rows(request: &PlanRequest<'_>, rows: &Range<u64>) -> RowSpace {
    let slices = request.rows.resolve_rows(rows.clone()).into_iter();
    RowSpace::new(slices.map(|slice| slice.fragment).collect())
}

/// Returns about the size of a fragment's packed keys.
pub fn get_key_bytes(schema: &Schema, fragment: &Fragment) -> u64 {
    let text_bytes = match schema.find_column(&schema.key) {
        Ok((index, key)) if key.column_type == ColumnType::Text => fragment.column_bytes[index],
        _ => 0,
    };
    u64::from(fragment.row_count) * size_of::<u32>() as u64 + text_bytes
}

/// Returns the size of a fragment's copies in the exchange, with their labels and keys.
fn get_encoded_bytes(schema: &Schema, shape: CodeShape, fragment: &Fragment) -> u64 {
    let record_bytes = u64::from(fragment.row_count) * (get_copy_bytes(shape) + LABEL_BYTES) as u64;
    shape.get_copy_count() as u64 * (record_bytes + get_key_bytes(schema, fragment))
}

/// Returns the size of a fragment's rows as 8-bit codes, with their keys.
pub fn get_input_bytes(schema: &Schema, padded_dimension: usize, fragment: &Fragment) -> u64 {
    u64::from(fragment.row_count) * get_refine_bytes(padded_dimension) as u64
        + get_key_bytes(schema, fragment)
}

/// Returns what a task holds for each partition: its centroid, and twice the size of its int8 routing
/// vector, for the matrices and for the rows that are assigned together.
fn get_partition_bytes(shape: CodeShape) -> u64 {
    (get_centroid_bytes(shape) + 2 * shape.get_routing_dimension() + 48) as u64
}

/// Returns the memory of a task: that of `request`, or more if the model needs it. Such tasks go to
/// the workers that have room for them.
pub fn fit_task_memory(request: &PlanRequest<'_>, model_bytes: u64) -> u64 {
    request.task_memory_bytes.max(2 * model_bytes)
}

pub fn find_dimension(schema: &Schema, column: &str) -> Result<usize> {
    if schema.columns.is_empty() {
        return Ok(0);
    }
    match schema.find_column(column)?.1.column_type {
        ColumnType::Vector { dimension, .. }
            if (1..=MAX_DIMENSION).contains(&(dimension as usize)) =>
        {
            Ok(dimension as usize)
        }
        ColumnType::Vector { dimension, .. } => Err(Error::invalid_input(format!(
            "column {column:?} has dimension {dimension}, but a vector index supports 1 to {MAX_DIMENSION}"
        ))),
        _ => Err(Error::invalid_input(format!(
            "column {column:?} is not a vector column; if it holds embeddings, create the table \
             with a schema that gives it the type vector[DIMENSION]"
        ))),
    }
}

/// A rebuild must not depend on the replaced index, so damaged metadata gives `None`.
fn find_inherited_widening(
    request: &PlanRequest<'_>,
    dimension: usize,
    metric: Metric,
) -> Option<f32> {
    let segment = request.replaced_segment.or(request.base_segment)?;
    let metadata = SegmentMetadata::decode(segment).ok()?;
    let is_comparable = (metadata.dimension, metadata.metric) == (dimension, metric);
    metadata
        .calibration
        .get_widening()
        .filter(|_| is_comparable)
}

fn find_base_model(
    request: &PlanRequest<'_>,
    dimension: usize,
    metric: Metric,
) -> Result<Option<BaseModel>> {
    let Some(segment) = request.base_segment else {
        return Ok(None);
    };
    let metadata = SegmentMetadata::decode(segment)?;
    let is_suitable = (metadata.dimension, metadata.metric) == (dimension, metric)
        && !metadata.is_legacy()
        && request.rows.row_count() <= MAX_MODEL_GROWTH * metadata.model_row_count;
    let model_file = segment.files.get(MODEL_FILE_INDEX).filter(|_| is_suitable);
    Ok(model_file.cloned().map(|model_file| BaseModel {
        model_file,
        metadata,
    }))
}

/// Returns the partition count and [`Plan::model_bytes`].
fn choose_model_size(
    row_count: u64,
    requested_count: Option<u32>,
    shape: CodeShape,
) -> Result<(u64, u64)> {
    // A task needs twice the memory of the model, and has about 1 GiB on a worker of 4 GiB.
    let max_bytes = MAX_MODEL_BYTES / if requested_count.is_some() { 1 } else { 2 };
    let max_count = max_bytes / get_partition_bytes(shape);
    let count = match requested_count {
        None => (3 * row_count.isqrt())
            .min(row_count / MIN_DEFAULT_PARTITION_ROW_COUNT)
            .min(MAX_DEFAULT_PARTITION_COUNT.min(max_count)),
        Some(count @ 1..=MAX_PARTITION_COUNT) => u64::from(count).min(row_count),
        Some(count) => {
            return Err(Error::invalid_input(format!(
                "partition_count is {count}, but it must be from 1 to {MAX_PARTITION_COUNT}"
            )));
        }
    };
    if count > max_count {
        return Err(Error::invalid_input(format!(
            "partition_count is {count}, but a model of at most {MAX_MODEL_BYTES} bytes has room for {max_count} centroids of this dimension"
        )));
    }
    // Training may find that the rows do not suit a projection, and their centroids are then larger.
    let (count, unprojected) = (count.max(1), CodeShape::new(shape.dimension, false));
    Ok((
        count,
        max_bytes.min(count * get_partition_bytes(unprojected)),
    ))
}
