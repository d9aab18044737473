//! The CPU time and store traffic of each stage.
//!
//! The constants are those of generated rows on one-core machines; see `journal/fleet-scaling.md`.
//! A measured build corrects the time of each stage, so they then only relate it to other sizes.

use serde::{Deserialize, Serialize};
use stagedex_build::{JobPlan, KEY_LOOKUP_STAGE};
use stagedex_core::{IndexKind, Result};
use stagedex_storage::CHECKSUM_BLOCK_SIZE;
use stagedex_vector::PlanSizes;

use super::level::Level;
use crate::api::StoreTraffic;

/// The mean size of a read while a task scans a column.
const SCAN_REQUEST_BYTES: u64 = 4 << 20;
/// The bytes that are read for one short run of sampled rows, beyond the rows themselves.
const SAMPLE_REQUEST_BYTES: u64 = 64 << 10;
const SAMPLE_RUN_ROW_COUNT: u64 = 32;
const TRAINING_RUN_BYTES: u64 = 256 << 10;
/// The bytes that are read beyond a range of a file: its footer or offsets, and whole blocks.
const RANGE_OVERHEAD_BYTES: u64 = 2 * CHECKSUM_BLOCK_SIZE;
/// The most buckets that a merge task writes.
const MAX_MERGED_BUCKET_COUNT: u64 = 3;
/// A task writes a file, and the leader logs its result.
const WRITES_PER_TASK: u64 = 2;

/// CPU nanoseconds for each byte that a task reads or writes.
const TRANSFER_NANOSECONDS: f64 = 1.5;
/// CPU nanoseconds for each byte of text or of a scalar column, beyond its transfer.
const TEXT_NANOSECONDS: f64 = 5.8;
const SCALAR_NANOSECONDS: f64 = 8.0;
/// CPU nanoseconds for each byte of a vector, to encode it and to compare it with one centroid.
const ENCODING_NANOSECONDS: f64 = 1.0;
const COMPARISON_NANOSECONDS: f64 = 0.0035;
/// A row is compared with the top level and with about five groups, each of `sqrt(partition_count)`.
const COMPARED_GROUP_COUNT: u64 = 6;
/// CPU nanoseconds for each byte of encoded rows.
const PARTITION_NANOSECONDS: f64 = 3.0;
/// CPU nanoseconds for each byte of the sample, in the two passes over it.
const TRAINING_NANOSECONDS: f64 = 8.0;
/// CPU nanoseconds for each byte of the sample from which one task trains the top level.
const TOP_LEVEL_NANOSECONDS: f64 = 30.0;
/// CPU nanoseconds for each decoded byte that a compaction rewrites.
const COMPACTION_NANOSECONDS: f64 = 12.0;
/// CPU nanoseconds to hash and sort one key.
const KEY_LOOKUP_NANOSECONDS: f64 = 80.0;

/// The size of an index relative to the decoded size of its columns.
const TEXT_INDEX_RATIO: f64 = 0.37;
const SCALAR_INDEX_RATIO: f64 = 1.0;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Cost {
    pub cpu_seconds: f64,
    pub traffic: StoreTraffic,
}

/// The sizes of one index's inputs.
pub(super) struct CostModel {
    /// The decoded size of the indexed columns.
    column_bytes: u64,
    key_bytes: u64,
    fragment_count: u64,
    worker_count: u64,
    kind: ModelKind,
}

enum ModelKind {
    Compaction {
        read_bytes: u64,
        written_bytes: u64,
        loaded_bytes: u64,
    },
    KeyLookup {
        row_count: u64,
    },
    Vector(PlanSizes),
    Inverted {
        nanoseconds: f64,
        size_ratio: f64,
    },
}

impl CostModel {
    /// `jobs` are those of one index, or the compaction job.
    pub fn new(jobs: &[JobPlan], worker_count: u64) -> Result<Self> {
        let job = &jobs[0];
        let fragments = Vec::from_iter(jobs.iter().flat_map(|job| &job.fragments));
        let sum_column_bytes = |name: &String| -> u64 {
            // Before its first append, a table has neither columns nor fragments.
            let index = job.schema.find_column(name).map(|(index, _)| index);
            index.map_or(0, |i| fragments.iter().map(|f| f.column_bytes[i]).sum())
        };
        let (column_bytes, kind) = match &job.spec.kind {
            _ if job.graph.stages[0].name == KEY_LOOKUP_STAGE => {
                let row_count = fragments.iter().map(|f| u64::from(f.row_count)).sum();
                (0, ModelKind::KeyLookup { row_count })
            }
            _ if !job.has_index() => {
                let (mut read_bytes, mut written_bytes) = (0, 0);
                for fragment in &fragments {
                    let size_bytes = fragment.file.size_bytes;
                    read_bytes += size_bytes;
                    written_bytes +=
                        size_bytes * fragment.count_live_rows() / u64::from(fragment.row_count);
                }
                (
                    fragments.iter().flat_map(|f| &f.column_bytes).sum(),
                    ModelKind::Compaction {
                        loaded_bytes: fragments
                            .iter()
                            .map(|f| f.estimate_loaded_bytes(&job.schema))
                            .sum(),
                        read_bytes,
                        written_bytes,
                    },
                )
            }
            IndexKind::Vector { column, .. } => (
                sum_column_bytes(column),
                ModelKind::Vector(PlanSizes::from_graph(&job.graph)?),
            ),
            IndexKind::Text { columns, .. } => (
                columns.iter().map(sum_column_bytes).sum(),
                ModelKind::Inverted {
                    nanoseconds: TEXT_NANOSECONDS,
                    size_ratio: TEXT_INDEX_RATIO,
                },
            ),
            IndexKind::Scalar { column } => (
                sum_column_bytes(column),
                ModelKind::Inverted {
                    nanoseconds: SCALAR_NANOSECONDS,
                    size_ratio: SCALAR_INDEX_RATIO,
                },
            ),
        };
        Ok(Self {
            column_bytes,
            key_bytes: sum_column_bytes(&job.schema.key),
            fragment_count: fragments.len() as u64,
            worker_count,
            kind,
        })
    }

    /// Returns the size of the new files that query nodes load.
    pub fn estimate_loaded_bytes(&self) -> u64 {
        match self.kind {
            ModelKind::Compaction { loaded_bytes, .. } => loaded_bytes,
            ModelKind::KeyLookup { .. } => 0,
            ModelKind::Vector(sizes) => {
                sizes.partition_bytes + sizes.record_bytes + sizes.model_bytes
            }
            ModelKind::Inverted { size_ratio, .. } => {
                (self.column_bytes as f64 * size_ratio) as u64
            }
        }
    }

    pub fn estimate_level(&self, level: &Level) -> Cost {
        let stage = level.stage.as_str();
        let mut cost = match self.kind {
            ModelKind::Compaction {
                read_bytes,
                written_bytes,
                ..
            } => {
                let mut cost = Cost::default();
                self.add_scan(&mut cost, level, read_bytes.saturating_sub(self.key_bytes));
                cost.traffic.written_bytes = written_bytes;
                cost.add_computation(self.column_bytes, COMPACTION_NANOSECONDS);
                cost
            }
            ModelKind::KeyLookup { row_count } => {
                let mut cost = Cost::default();
                self.add_scan(&mut cost, level, 0);
                cost.add_computation(row_count, KEY_LOOKUP_NANOSECONDS);
                cost.traffic.written_bytes = row_count * size_of::<u64>() as u64;
                cost
            }
            ModelKind::Vector(sizes) => self.estimate_vector_level(&sizes, stage, level),
            ModelKind::Inverted { nanoseconds, .. } => {
                let index_bytes = self.estimate_loaded_bytes();
                let mut cost = Cost::default();
                if level.row_count > 0 {
                    self.add_scan(&mut cost, level, self.column_bytes);
                    cost.add_computation(self.column_bytes, nanoseconds);
                    cost.traffic.written_bytes = index_bytes;
                } else if stage.ends_with("_merge") {
                    cost.add_exchange(level, index_bytes, index_bytes);
                    cost.add_computation(index_bytes, nanoseconds);
                }
                cost
            }
        };
        cost.traffic.write_request_count = WRITES_PER_TASK * level.task_count;
        let transferred_bytes = cost.traffic.read_bytes + cost.traffic.written_bytes;
        cost.add_computation(transferred_bytes, TRANSFER_NANOSECONDS);
        cost
    }

    fn estimate_vector_level(&self, sizes: &PlanSizes, stage: &str, level: &Level) -> Cost {
        let sample_bytes = sizes.sample_row_count * sizes.vector_bytes;
        let top_level_bytes = sizes.top_level_row_count * sizes.vector_bytes;
        let model_bytes = sizes.model_bytes;
        let read_refine_bytes = (sizes.refine_bytes as f64 * sizes.refined_fraction) as u64;
        let input_bytes =
            (self.column_bytes as f64 * (1.0 - sizes.refined_fraction)) as u64 + read_refine_bytes;
        let mut cost = Cost::default();
        match stage {
            "sample" => {
                let run_count =
                    sizes.top_level_row_count / SAMPLE_RUN_ROW_COUNT + sizes.held_out_row_count;
                let read_bytes = top_level_bytes + run_count * SAMPLE_REQUEST_BYTES;
                self.add_sparse_reads(&mut cost, run_count, read_bytes);
                cost.traffic.written_bytes = top_level_bytes;
            }
            "train" if level.row_count > 0 => {
                let drawn_bytes = input_bytes / sizes.row_count * sizes.sample_row_count;
                let run_count = drawn_bytes.div_ceil(TRAINING_RUN_BYTES);
                let read_bytes = drawn_bytes + run_count * CHECKSUM_BLOCK_SIZE;
                self.add_sparse_reads(&mut cost, run_count, read_bytes);
                cost.traffic.written_bytes = sizes.packed_sample_bytes;
            }
            "train" if level.task_count > 1 => {
                cost.add_exchange(level, sizes.packed_sample_bytes, model_bytes);
                cost.add_computation(sample_bytes, TRAINING_NANOSECONDS);
            }
            // One task trains the top level, and another assembles the model.
            "train" => {
                cost.add_exchange(level, (top_level_bytes + model_bytes) / 2, model_bytes / 2);
                cost.add_computation(top_level_bytes / 2, TOP_LEVEL_NANOSECONDS);
            }
            // A small table's only task does the work of every stage.
            "shuffle" | "partition" if level.row_count > 0 => {
                self.add_scan(&mut cost, level, input_bytes);
                let centroid_count = COMPARED_GROUP_COUNT * sizes.partition_count.isqrt();
                let compared_bytes =
                    centroid_count * sizes.scan_dimension * size_of::<f32>() as u64
                        + sizes.axis_count * sizes.vector_bytes;
                cost.add_computation(sizes.row_count * compared_bytes, COMPARISON_NANOSECONDS);
                cost.add_computation(self.column_bytes, ENCODING_NANOSECONDS);
                cost.traffic.written_bytes =
                    sizes.encoded_bytes + sizes.record_bytes + sizes.refine_bytes
                        - read_refine_bytes;
                // Each worker reads the model once.
                cost.traffic.read_bytes += model_bytes * self.worker_count.min(level.task_count);
            }
            "merge" => {
                // A round may omit some buckets.
                let bucket_count =
                    (MAX_MERGED_BUCKET_COUNT * level.task_count).min(sizes.bucket_count);
                let bytes = sizes.encoded_bytes / sizes.bucket_count.max(1) * bucket_count;
                if sizes.is_shuffle_indexed {
                    cost.add_indexed_exchange(level, bytes)
                } else {
                    cost.add_exchange(level, bytes, bytes)
                }
            }
            "partition" => {
                let bytes = sizes.encoded_bytes / sizes.bucket_count.max(1) * level.task_count;
                cost.add_indexed_exchange(level, bytes);
                cost.traffic.written_bytes = (sizes.partition_bytes + sizes.hash_bytes)
                    / sizes.bucket_count.max(1)
                    * level.task_count;
                cost.add_computation(bytes, PARTITION_NANOSECONDS);
            }
            // A later level merges only their marks.
            "copies" if level.input_count >= sizes.bucket_count => {
                cost.add_exchange(level, sizes.hash_bytes, 0)
            }
            _ => cost.add_exchange(level, model_bytes, 0),
        }
        cost
    }

    /// Adds a scan of `input_bytes` and of the key. Each task opens the fragments of its rows.
    fn add_scan(&self, cost: &mut Cost, level: &Level, input_bytes: u64) {
        let bytes = input_bytes + self.key_bytes;
        let slice_count = self.fragment_count + level.task_count;
        cost.traffic.read_bytes += bytes + slice_count * RANGE_OVERHEAD_BYTES;
        cost.traffic.read_request_count += bytes / SCAN_REQUEST_BYTES + 4 * slice_count;
    }

    fn add_sparse_reads(&self, cost: &mut Cost, run_count: u64, bytes: u64) {
        let fragment_count = self.fragment_count.min(run_count);
        let bytes = bytes + fragment_count * RANGE_OVERHEAD_BYTES;
        cost.traffic.read_bytes += bytes.min(self.column_bytes);
        cost.traffic.read_request_count += run_count + 2 * fragment_count;
    }
}

impl Cost {
    fn add_computation(&mut self, count: u64, nanoseconds_each: f64) {
        self.cpu_seconds += count as f64 * nanoseconds_each / 1e9;
    }

    /// Adds one exact read of each input, and a write of the same `bytes`.
    fn add_indexed_exchange(&mut self, level: &Level, bytes: u64) {
        self.traffic.read_bytes += bytes;
        self.traffic.written_bytes += bytes;
        self.traffic.read_request_count += level.input_count;
    }

    /// Adds reads of the outputs of earlier tasks: of each one's offsets, and then of its rows.
    fn add_exchange(&mut self, level: &Level, read_bytes: u64, written_bytes: u64) {
        // No task reads more than all of the inputs.
        let max_bytes = read_bytes * level.task_count;
        self.traffic.read_bytes +=
            max_bytes.min(read_bytes + level.input_count * RANGE_OVERHEAD_BYTES);
        self.traffic.written_bytes += written_bytes;
        self.traffic.read_request_count += 2 * level.input_count;
    }
}
