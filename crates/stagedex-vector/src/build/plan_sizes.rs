//! The sizes that a build works with and produces, for estimates of its cost.
//!
//! They assume that long vectors get a projection. Without one, the index has about the size of
//! the projected index plus the refine codes.

use std::sync::Arc;

use stagedex_core::{Fragment, IndexSpec, QueryBytes, Result, Schema, TaskGraph};

use super::copy_marks::{HASH_BYTES, count_hash_sections};
use super::packed_row::get_packed_bytes;
use super::plan::{MIN_PROJECTED_ROW_COUNT, Plan, find_dimension, get_key_bytes};

use super::section_index::MAX_INDEXED_SECTION_COUNT;
use crate::list::{LEAF_ROW_COUNT, ListFormat};
use crate::model::get_centroid_bytes;
use crate::refine_file::get_refine_bytes;
use crate::row_record::get_record_bytes;
use crate::shape::CodeShape;
use crate::transform::get_padded_dimension;

#[derive(Clone, Copy, Debug)]
pub struct PlanSizes {
    pub row_count: u64,
    /// The size of one padded `f32` vector.
    pub vector_bytes: u64,
    /// The dimension in which rows are compared with centroids.
    pub scan_dimension: u64,
    /// The number of principal axes on which each row is projected.
    pub axis_count: u64,
    /// The fraction of the rows whose refine codes are read in place of their vectors.
    pub refined_fraction: f64,
    /// The size of the refine codes of all rows.
    pub refine_bytes: u64,
    /// The size of all shuffled rows.
    pub encoded_bytes: u64,
    /// The size of all record files.
    pub record_bytes: u64,
    /// The size of all partition files.
    pub partition_bytes: u64,
    /// The size of the hashes by which the copies in different shards are marked.
    pub hash_bytes: u64,
    pub model_bytes: u64,
    pub partition_count: u64,
    /// The number of tasks that write partitions.
    pub bucket_count: u64,
    /// Whether a section of a shuffle file costs one request and no further bytes.
    pub is_shuffle_indexed: bool,
    pub sample_row_count: u64,
    /// The size of the training sample in its exchange.
    pub packed_sample_bytes: u64,
    pub top_level_row_count: u64,
    pub held_out_row_count: u64,
}

impl PlanSizes {
    /// `graph` must have been planned by [`super::VectorIndex`].
    pub fn from_graph(graph: &TaskGraph) -> Result<Self> {
        let plan = Plan::decode(&graph.parameters)?;
        let (shape, dimension) = (plan.get_code_shape(), plan.padded_dimension());
        let bucket_counts = (0..graph.segment_count).map(|shard| plan.count_buckets(shard));
        let encoded_bytes: u64 = plan.shard_bytes.iter().sum();
        let key_bytes = plan.total_bytes - plan.row_count * get_refine_bytes(dimension) as u64;
        let keep_if_projected = |count: u64| u64::from(shape.is_projected) * count;
        Ok(Self {
            row_count: plan.row_count,
            vector_bytes: plan.get_vector_bytes(),
            scan_dimension: shape.get_routing_dimension() as u64,
            axis_count: keep_if_projected(shape.get_code_dimension() as u64),
            refined_fraction: keep_if_projected(plan.refined_row_count) as f64
                / plan.row_count.max(1) as f64,
            refine_bytes: keep_if_projected(plan.row_count) * get_refine_bytes(dimension) as u64,
            encoded_bytes,
            record_bytes: plan.row_count * get_record_bytes(shape) as u64 + key_bytes,
            partition_bytes: estimate_partition_bytes(plan.row_count, shape),
            hash_bytes: u64::from(count_hash_sections(&plan) > 0) * plan.row_count * HASH_BYTES,
            model_bytes: (plan.partition_count * get_centroid_bytes(shape)) as u64,
            partition_count: plan.partition_count as u64,
            bucket_count: bucket_counts.clone().map(u64::from).sum(),
            is_shuffle_indexed: bucket_counts.max() <= Some(MAX_INDEXED_SECTION_COUNT as u32),
            sample_row_count: plan.sample_row_count,
            packed_sample_bytes: plan.sample_row_count
                * get_packed_bytes(dimension, shape.is_projected) as u64,
            top_level_row_count: plan.top_level_row_count,
            held_out_row_count: plan.held_out_row_count,
        })
    }
}

fn estimate_partition_bytes(row_count: u64, shape: CodeShape) -> u64 {
    let (format, copy_count) = (
        ListFormat::new(shape, false),
        row_count * shape.get_copy_count() as u64,
    );
    copy_count * format.rows.record_bytes as u64
        + copy_count / u64::from(LEAF_ROW_COUNT) * format.leaves.record_bytes as u64
}

pub fn estimate_query_bytes(
    spec: &IndexSpec,
    schema: &Schema,
    fragments: &[Arc<Fragment>],
) -> QueryBytes {
    let dimension = find_dimension(schema, &spec.kind.columns()[0]).unwrap_or_default();
    let dimension = get_padded_dimension(dimension);
    let row_count: u64 = fragments.iter().map(|it| u64::from(it.row_count)).sum();
    let shape = CodeShape::new(dimension, row_count >= MIN_PROJECTED_ROW_COUNT);
    let key_bytes: u64 = fragments.iter().map(|it| get_key_bytes(schema, it)).sum();
    QueryBytes {
        resident_bytes: estimate_partition_bytes(row_count, shape)
            + row_count * get_record_bytes(shape) as u64
            + key_bytes,
        range_bytes: 0,
        derived_bytes: u64::from(shape.is_projected)
            * row_count
            * get_refine_bytes(dimension) as u64,
    }
}
