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
use stagedex_core::{MemoryFiles, Result, TaskOutput, codec};

use super::exchange::{encode_sections, read_sections};
use super::outlier_training::{choose_score_limits, find_usual_radii, train_whitening};
use super::packed_row::{get_packed_bytes, pack_row, unpack_row};
use super::principal_axes::train_axes;
use super::sample::{
    HELD_OUT_SECTION, HeldOutRow, HeldOutRows, TOP_LEVEL_SECTION, visit_training_rows,
    write_queries,
};
use super::sampled_queries::read_sampled_queries;
use super::segment::create_metadata;
use super::step::{Step, convert_to_bytes, create_output};
use crate::kernels::{CentroidMatrix, DistanceScratch};
use crate::kmeans::{Clusters, find_clusters};
use crate::matrix::{Matrix, find_quantile};
use crate::model::{ModelHeader, VectorModel, encode_centroids};
use crate::projection::Projection;
use crate::segment_files::MODEL_FILE_NAME;
use crate::shape::CodeShape;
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
    squared_radii: Vec<f32>,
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
    held_out.shuffle(&mut random);
    let queries = transform_rows(&transform, held_out.iter().map(|row| &row.vector[..]));
    let trained = train_axes(
        step,
        &transform,
        rows,
        Matrix::new(&queries, rows.dimension),
    )?;
    let axes = trained.projection.map(convert_to_bytes);
    let projection = axes
        .clone()
        .and_then(|axes| Projection::new(axes, rows.dimension));
    let clusters = cluster_rows(
        step,
        projection.as_ref(),
        rows,
        plan.group_count,
        &mut random,
    )?;
    let mut centroids = clusters.compute_centroids(rows);
    // A sample of only nulls gives no centroid, but the table may hold a few vectors.
    centroids.resize(centroids.len().max(rows.dimension), 0.0);
    let group_count = centroids.len() / rows.dimension;
    let mut header = ModelHeader {
        scale: transform.scale,
        transform,
        axes,
        outlier_parameters: None,
        group_starts: (0..=group_count as u32).collect(),
        partition_weights: vec![1.0; group_count],
        squared_radii: vec![0.0; group_count],
        usual_squared_radii: [0.0; 2],
    };
    let centroids = encode_centroids(projection.as_ref(), Matrix::new(&centroids, rows.dimension));
    let mut chunks = vec![header.encode_prefix(), centroids.clone(), centroids];
    if !trained.planting.is_empty() {
        header.outlier_parameters = Some(train_whitening(step, &parse_model(&chunks)?, rows)?);
        chunks[0] = header.encode_prefix();
    }
    let model_file = step.context.write_intermediate_file("top-level", chunks)?;
    Ok(TaskOutput {
        files: vec![
            model_file,
            write_queries(step, held_out, trained.planting, Vec::new())?,
        ],
        ..TaskOutput::default()
    })
}

fn parse_model(chunks: &[Bytes]) -> Result<VectorModel> {
    let files = MemoryFiles::default();
    VectorModel::open(&files.insert(MODEL_FILE_NAME, chunks), &files)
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
    let shape = CodeShape::new(rows.dimension, projection.is_some());
    let projected = projection.map(|it| it.project_for_routing(rows));
    let rows = Matrix::new(
        projected.as_deref().unwrap_or(rows.values),
        shape.get_routing_dimension(),
    );
    find_clusters(rows, cluster_count, ITERATION_COUNT, random, step.context)
}

/// Draws a part of the sample, and writes it transformed, with one section for each group.
pub fn group_sample(step: Step<'_>) -> Result<TaskOutput> {
    let (plan, model, mut row_count) = (step.plan, step.open_model()?, 0u64);
    let group_centroids = model.decode_centroids(model.get_group_centroids());
    let group_centroids = Matrix::new(&group_centroids, model.shape.dimension);
    // The origin is that of `Assigner`. With other rounding errors, the rows of a tight cluster could be
    // assigned to groups that have no centroid in it.
    let origin = &ZEROS[..model.shape.dimension];
    let matrix = CentroidMatrix::with_origin(model.kernels, group_centroids, origin);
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
        let centroids = group_centroids.rows();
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
        .write_intermediate_file("grouped-sample", encode_sections(groups))?;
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
    let model = step.open_model()?;
    let rows_per_partition = (sample_row_count as f64
        / plan.limit_partition_count(model.shape) as f64)
        .max(plan.min_partition_sample_count as f64);
    let (mut reservoirs, capacity) = (
        vec![Reservoir::default(); groups.len()],
        plan.get_max_group_row_count(),
    );
    let group_centroids = model.decode_centroids(model.get_group_centroids());
    let group_centroids = Matrix::new(&group_centroids, model.shape.dimension);
    let packed_bytes = get_packed_bytes(dimension, model.shape.is_projected);
    let (centroids, mut row) = (
        group_centroids.rows().skip(groups.start as usize),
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
            model.projection.as_ref(),
            rows,
            cluster_count as usize,
            &mut random,
        )?;
        let row_weight = offered_count as f32 / rows.row_count() as f32;
        let centroids = clusters.compute_centroids(rows);
        let sizes = clusters.members.iter().map(Vec::len);
        let compute_squared_radius = |(members, centroid): (&Vec<u32>, &[f32])| {
            let distances = members.iter().map(|&row| {
                model
                    .kernels
                    .compute_squared_distance(rows.get_row(row as usize), centroid)
            });
            find_quantile(&mut Vec::from_iter(distances), 0.5)
        };
        let partitions = clusters
            .members
            .iter()
            .zip(centroids.chunks_exact(dimension));
        trained_groups.push(TrainedGroup {
            squared_radii: partitions.map(compute_squared_radius).collect(),
            centroids: encode_centroids(
                model.projection.as_ref(),
                Matrix::new(&centroids, dimension),
            ),
            weights: sizes.map(|size| size as f32 * row_weight).collect(),
        });
    }
    step.write_value("centroids", &trained_groups)
        .map(create_output)
}

/// The output is also a valid base segment.
pub fn write_model(step: Step<'_>) -> Result<TaskOutput> {
    let (top_level, mut groups) = (step.open_model()?, Vec::new());
    step.visit_input_values(|mut trained: Vec<TrainedGroup>| groups.append(&mut trained))?;
    let get_group_centroid =
        |group| Bytes::copy_from_slice(top_level.get_centroid_records(group..group + 1));
    if groups.iter().all(|group| group.weights.is_empty()) {
        // The sample held only nulls.
        groups[0] = TrainedGroup {
            centroids: get_group_centroid(0),
            weights: vec![1.0],
            squared_radii: vec![0.0],
        };
    }
    let mut header = ModelHeader {
        group_starts: vec![0],
        partition_weights: Vec::new(),
        squared_radii: Vec::new(),
        ..top_level.header.clone()
    };
    let (mut chunks, mut group_centroids) = (vec![Bytes::new()], Vec::new());
    for (index, group) in groups.into_iter().enumerate() {
        if !group.weights.is_empty() {
            group_centroids.push(get_group_centroid(index));
            header.partition_weights.extend(group.weights);
            header.squared_radii.extend(group.squared_radii);
            header
                .group_starts
                .push(header.partition_weights.len() as u32);
            chunks.push(group.centroids);
        }
    }
    chunks.extend(group_centroids);
    header.usual_squared_radii = find_usual_radii(&header);
    chunks[0] = header.encode_prefix();
    let (
        model,
        HeldOutRows {
            rows,
            planting_axes,
            ..
        },
    ) = (parse_model(&chunks)?, step.read_held_out_rows()?);
    if let Some((test, parameters)) = model
        .outlier_test
        .as_ref()
        .zip(header.outlier_parameters.as_mut())
    {
        let vectors = transform_rows(
            &model.header.transform,
            rows.iter().map(|row| &row.vector[..]),
        );
        parameters.limits =
            choose_score_limits(&model, test, Matrix::new(&vectors, model.shape.dimension));
        chunks[0] = header.encode_prefix();
    }
    let model_file = step.context.write_file(MODEL_FILE_NAME, chunks)?;
    Ok(TaskOutput {
        files: vec![
            model_file,
            write_queries(step, rows, planting_axes, read_sampled_queries(step)?)?,
        ],
        metadata: create_metadata(step.plan, Some(&model)).encode(),
        ..TaskOutput::default()
    })
}
