//! Trains the model.
//!
//! One task trains the projection and a draft model whose partitions are the top level's groups.
//! The sample is then exchanged by group, and each group's centroids are trained independently.

use std::ops::Range;

use bytemuck::pod_collect_to_vec;
use bytes::Bytes;
use rand::Rng;
use rand::seq::SliceRandom;
use serde::{Deserialize, Serialize};
use stagedex_core::{FileRef, MemoryFiles, Result, TaskOutput, codec};

use super::exchange::{encode_sections, read_sections};
use super::packed_row::{get_packed_bytes, pack_row, unpack_row};
use super::principal_axes::train_projection;
use super::query_report::limit_neighbor_search;
use super::sample::{
    HELD_OUT_SECTION, HeldOutRow, TOP_LEVEL_SECTION, visit_training_rows, write_queries,
};
use super::segment::create_metadata;
use super::step::{MODEL_FILE_NAME, Step, create_output};
use crate::kernels::{CentroidMatrix, DistanceScratch};
use crate::kmeans::{Clusters, find_clusters};
use crate::matrix::Matrix;
use crate::model::{ModelHeader, VectorModel, convert_to_scan_space, encode_centroids};
use crate::projection::{Projection, get_code_shape};
use crate::quantizer::Quantizer;
use crate::simd::Kernels;
use crate::transform::{Transform, ZEROS};

/// The number of sampled rows that are grouped at once.
const CHUNK_ROW_COUNT: usize = 1024;
const ITERATION_COUNT: usize = 10;

/// The partitions of one group.
#[derive(Serialize, Deserialize)]
struct TrainedGroup {
    centroids: Bytes,
    weights: Vec<f32>,
}

pub fn train_top_level(step: Step<'_>) -> Result<TaskOutput> {
    let (plan, mut random) = (step.plan, step.create_random());
    let (mut held_out, mut rows) = (Vec::<HeldOutRow>::new(), Vec::new());
    read_sections(
        step,
        HELD_OUT_SECTION..TOP_LEVEL_SECTION + 1,
        u64::MAX,
        |sections| {
            for content in &sections[HELD_OUT_SECTION as usize] {
                held_out.append(&mut codec::decode(content)?);
            }
            rows.extend(
                sections[TOP_LEVEL_SECTION as usize]
                    .iter()
                    .flat_map(|content| pod_collect_to_vec::<u8, f32>(content)),
            );
            Ok(())
        },
    )?;
    let transform = Transform::fit_to_rows(plan.metric, Matrix::new(&rows, plan.dimension));
    rows = transform_rows(&transform, rows.chunks_exact(plan.dimension));
    let rows = Matrix::new(&rows, plan.padded_dimension());
    let mut projection = None;
    if plan.get_code_shape().is_projected {
        held_out.shuffle(&mut random);
        let queries = transform_rows(&transform, held_out.iter().map(|row| &row.vector[..]));
        projection = train_projection(
            step,
            &transform,
            rows,
            Matrix::new(&queries, rows.dimension),
        )?;
    }
    let projection = projection.as_ref();
    let clusters = cluster_rows(step, projection, rows, plan.group_count, &mut random)?;
    let mut centroids = clusters.compute_centroids(rows);
    // A sample of only nulls gives no centroid, but the table may hold a few vectors.
    centroids.resize(centroids.len().max(rows.dimension), 0.0);
    let quantizer = Quantizer::new(get_code_shape(rows.dimension, projection.is_some()));
    let group_count = centroids.len() / rows.dimension;
    let header = ModelHeader {
        transform,
        quantizer,
        group_centroids: centroids.clone(),
        group_starts: (0..=group_count as u32).collect(),
        partition_weights: vec![1.0; group_count],
    };
    let centroids = encode_centroids(projection, Matrix::new(&centroids, rows.dimension));
    let chunks = vec![header.encode_prefix(projection), centroids];
    write_outputs(
        step,
        step.context.write_file("top-level", chunks)?,
        held_out,
    )
}

fn write_outputs(
    step: Step<'_>,
    model_file: FileRef,
    held_out: Vec<HeldOutRow>,
) -> Result<TaskOutput> {
    Ok(TaskOutput {
        files: vec![model_file, write_queries(step, held_out)?],
        ..TaskOutput::default()
    })
}

fn transform_rows<'a>(
    transform: &Transform,
    rows: impl ExactSizeIterator<Item = &'a [f32]>,
) -> Vec<f32> {
    let mut transformed = Vec::with_capacity(rows.len() * transform.padded_dimension());
    rows.for_each(|row| transform.append_row(Kernels::detect(), row, &mut transformed));
    transformed
}

/// Clusters `rows`, which are in the model's space, by their distances in the scan space.
fn cluster_rows(
    step: Step<'_>,
    projection: Option<&Projection>,
    rows: Matrix<'_>,
    cluster_count: usize,
    random: &mut impl Rng,
) -> Result<Clusters> {
    let shape = get_code_shape(rows.dimension, projection.is_some());
    let rows = convert_to_scan_space(projection, rows);
    let rows = Matrix::new(&rows, shape.scan_dimension);
    find_clusters(rows, cluster_count, ITERATION_COUNT, random, step.context)
}

/// Draws a part of the sample, and writes it transformed, with one section for each group.
pub fn group_sample(step: Step<'_>) -> Result<TaskOutput> {
    let (plan, model, mut row_count) = (step.plan, step.open_model()?, 0u64);
    // The origin is that of `Assigner`. With other rounding errors, the rows of a tight cluster could be
    // assigned to groups that have no centroid in it.
    let origin = &ZEROS[..model.padded_dimension()];
    let matrix = CentroidMatrix::with_origin(model.kernels, model.group_centroids(), origin);
    let (mut groups, mut scratch) = (
        vec![Vec::new(); plan.group_count],
        DistanceScratch::default(),
    );
    let packed_bytes = get_packed_bytes(plan.padded_dimension(), model.shape.is_projected);
    let mut add_chunk = |rows: Matrix<'_>| {
        row_count += rows.row_count() as u64;
        let mut group_rows = vec![Vec::new(); plan.group_count];
        matrix.visit_nearest(
            rows,
            &rows.list_row_indexes(),
            1,
            &mut scratch,
            |row, group, _| {
                group_rows[group].push(rows.get_row(row as usize));
            },
        );
        let centroids = model.group_centroids().rows();
        for ((buffers, rows), centroid) in groups.iter_mut().zip(group_rows).zip(centroids) {
            let mut packed = vec![0; rows.len() * packed_bytes];
            for (row, packed) in rows.into_iter().zip(packed.chunks_exact_mut(packed_bytes)) {
                pack_row(row, centroid, packed);
            }
            buffers.push(packed.into());
        }
        step.context.report_progress()
    };
    visit_training_rows(step, &model, |rows| {
        rows.split_rows(CHUNK_ROW_COUNT)
            .try_for_each(&mut add_chunk)
    })?;
    let file = step
        .context
        .write_file("grouped-sample", encode_sections(groups))?;
    Ok(TaskOutput {
        metadata: codec::encode(&row_count),
        ..create_output(file)
    })
}

/// A uniform sample of bounded size.
#[derive(Clone, Default)]
struct Reservoir {
    values: Vec<f32>,
    offered_count: u64,
}

impl Reservoir {
    fn offer_row(&mut self, row: &[f32], capacity: u64, random: &mut impl Rng) {
        self.offered_count += 1;
        if self.offered_count <= capacity {
            return self.values.extend_from_slice(row);
        }
        let slot = random.random_range(0..self.offered_count);
        if slot < capacity {
            self.values[slot as usize * row.len()..][..row.len()].copy_from_slice(row);
        }
    }
}

/// Trains the centroids of each of `groups`, in proportion to the group's share of the sample.
pub fn train_groups(step: Step<'_>, groups: Range<u32>) -> Result<TaskOutput> {
    let (plan, dimension, mut random) = (
        step.plan,
        step.plan.padded_dimension(),
        step.create_random(),
    );
    let row_counts = step
        .inputs
        .iter()
        .map(|input| codec::decode::<u64>(&input.metadata));
    let sample_row_count = row_counts.sum::<Result<u64>>()?;
    let rows_per_partition = (sample_row_count as f64 / plan.partition_count as f64)
        .max(plan.min_partition_sample_count as f64);
    let (mut reservoirs, capacity) = (
        vec![Reservoir::default(); groups.len()],
        plan.get_max_group_row_count(),
    );
    let model = step.open_model()?;
    let packed_bytes = get_packed_bytes(dimension, model.shape.is_projected);
    let (centroids, mut row) = (
        model.group_centroids().rows().skip(groups.start as usize),
        vec![0.0; dimension],
    );
    read_sections(step, groups, plan.batch_bytes, |sections| {
        for ((reservoir, contents), centroid) in
            reservoirs.iter_mut().zip(sections).zip(centroids.clone())
        {
            let value_count =
                contents.iter().map(Bytes::len).sum::<usize>() / packed_bytes * dimension;
            let free_count = capacity as usize * dimension - reservoir.values.len();
            reservoir.values.reserve_exact(value_count.min(free_count));
            for content in contents {
                for packed in content.chunks_exact(packed_bytes) {
                    unpack_row(packed, centroid, &mut row);
                    reservoir.offer_row(&row, capacity, &mut random);
                }
            }
        }
        Ok(())
    })?;
    let mut trained_groups = Vec::new();
    for Reservoir {
        values,
        offered_count,
    } in reservoirs
    {
        let rows = Matrix::new(&values, dimension);
        // A group far above the mean size is mostly duplicates, which no centroids split.
        let cluster_count = (offered_count.min(4 * capacity) as f64 / rows_per_partition)
            .round()
            .max(1.0);
        let clusters = cluster_rows(
            step,
            model.projection(),
            rows,
            cluster_count as usize,
            &mut random,
        )?;
        let row_weight = offered_count as f32 / rows.row_count() as f32;
        let centroids = clusters.compute_centroids(rows);
        let sizes = clusters.members.iter().map(Vec::len);
        trained_groups.push(TrainedGroup {
            centroids: encode_centroids(model.projection(), Matrix::new(&centroids, dimension)),
            weights: sizes.map(|size| size as f32 * row_weight).collect(),
        });
    }
    step.write_value("centroids", &trained_groups)
        .map(create_output)
}

/// The output is also a valid base segment.
pub fn write_model(step: Step<'_>) -> Result<TaskOutput> {
    let top_level = step.open_model()?;
    let (group_centroids, projection) = (top_level.group_centroids(), top_level.projection());
    let mut groups = Vec::new();
    step.visit_input_values(|mut trained: Vec<TrainedGroup>| groups.append(&mut trained))?;
    if groups.iter().all(|group| group.weights.is_empty()) {
        // The sample held only nulls.
        let centroids = encode_centroids(projection, group_centroids.slice_rows(0..1));
        groups[0] = TrainedGroup {
            centroids,
            weights: vec![1.0],
        };
    }
    let mut header = ModelHeader {
        transform: top_level.header.transform.clone(),
        quantizer: top_level.quantizer().clone(),
        group_centroids: Vec::new(),
        group_starts: vec![0],
        partition_weights: Vec::new(),
    };
    let mut chunks = Vec::new();
    for (group, centroid) in groups.into_iter().zip(group_centroids.rows()) {
        if !group.weights.is_empty() {
            header.group_centroids.extend_from_slice(centroid);
            header.partition_weights.extend(group.weights);
            header
                .group_starts
                .push(header.partition_weights.len() as u32);
            chunks.push(group.centroids);
        }
    }
    chunks.insert(0, header.encode_prefix(projection));
    let (mut held_out, files) = (step.read_held_out_rows()?, MemoryFiles::default());
    let model = VectorModel::open(&files.insert(MODEL_FILE_NAME, &chunks), &files)?;
    limit_neighbor_search(step, &model, &mut held_out)?;
    let model_file = step.context.write_file(MODEL_FILE_NAME, chunks)?;
    Ok(TaskOutput {
        metadata: create_metadata(step.plan, Some(&model)).encode(),
        ..write_outputs(step, model_file, held_out)?
    })
}
