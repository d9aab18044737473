//! Surveys a partition file for the held-out rows, which are calibration's queries.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use stagedex_core::{MemoryFiles, Metric, Result, RowAddress};
use stagedex_index::MemoryContext;

use super::assign::Assigner;
use super::sample::HeldOutRow;
use super::step::Step;
use crate::directory::List;
use crate::kernels::{CentroidMatrix, DistanceScratch};
use crate::matrix::Matrix;
use crate::model::{VectorModel, convert_to_scan_space};
use crate::partition_file::PartitionFile;
use crate::search::{Estimate, OpenFile, PreparedQuery, Survey, Surveyor};

/// A query's neighbors are searched in its nearest partitions, at least one in this many of all,
const SEARCHED_DIVISOR: usize = 20;
/// at least this many,
const MIN_SEARCHED_PARTITION_COUNT: usize = 256;
/// and all within this many times the distance of the nearest, which in unclustered data is most.
const SEARCHED_DISTANCE_RATIO: f32 = 1.35;
/// The number of sampled centroids that fall within the searched rank.
const QUANTILE_SAMPLE_COUNT: usize = 32;
/// Under dot, a few long rows are the neighbors of every query, and are easy to find. A filter or a
/// larger limit needs the others, so most queries skip lists whose rows may be this many times as
/// far from the center as the query is.
const MAX_NORM_RATIO: f32 = 2.5;
/// One in this many queries skips no list.
const UNRESTRICTED_QUERY_PERIOD: usize = 4;

/// Each query has separate surveys of at most this many shards, which bounds the size of a report.
const MAX_SEPARATE_SHARD_COUNT: usize = 8;

/// The surveys of one query by shard. All shards without their own share the key `None`.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct QueryReport(BTreeMap<Option<usize>, Survey>);

impl QueryReport {
    pub fn merge_report(&mut self, other: Self) {
        for (shard, other) in other.0 {
            let survey = self.0.entry(shard).or_default();
            survey.merge_survey(&other);
            survey.reduce_size();
        }
    }

    pub fn merge_shards(&self) -> Survey {
        let mut merged = Survey::default();
        self.0
            .values()
            .for_each(|survey| merged.merge_survey(survey));
        merged.reduce_size();
        merged
    }

    pub fn list_shards(&self) -> impl Iterator<Item = (usize, &Survey)> {
        self.0
            .iter()
            .filter_map(|(&shard, survey)| Some((shard?, survey)))
    }

    /// Returns the rows that may be among the table's nearest.
    pub fn list_uncertain_rows(&self) -> Vec<RowAddress> {
        self.merge_shards()
            .rows
            .iter()
            .map(|row| row.address)
            .collect()
    }

    pub fn set_distance(&mut self, address: RowAddress, distance: Estimate) {
        let mut rows = self.0.values_mut().flat_map(|survey| &mut survey.rows);
        if let Some(row) = rows.find(|row| row.address == address) {
            row.distance = distance;
        }
    }
}

/// Sets how far the search for each query's neighbors reaches: several times as far as a calibrated
/// search will, but usually over a small part of the table.
pub fn limit_neighbor_search(
    step: Step<'_>,
    model: &VectorModel,
    queries: &mut [HeldOutRow],
) -> Result<()> {
    let (partition_count, dimension) = (model.partition_count(), model.padded_dimension());
    let rank = (partition_count / SEARCHED_DIVISOR).max(MIN_SEARCHED_PARTITION_COUNT);
    // A centroid does not bound the inner products of its rows.
    if model.metric() == Metric::Dot || rank >= partition_count {
        return Ok(());
    }
    let mut vectors = Vec::new();
    for query in queries.iter() {
        model
            .header
            .transform
            .append_row(model.kernels, &query.vector, &mut vectors);
    }
    let vectors = Matrix::new(&vectors, dimension);
    let projected = convert_to_scan_space(model.projection(), vectors);
    let partitions =
        Assigner::new(model).assign_rows(Matrix::new(&projected, model.shape.scan_dimension));
    let mut sampled = Vec::new();
    for partition in (0..partition_count).step_by(rank / QUANTILE_SAMPLE_COUNT) {
        sampled.extend_from_slice(&model.decode_centroids(partition..partition + 1));
    }
    let matrix = CentroidMatrix::new(model.kernels, Matrix::new(&sampled, dimension));
    let mut scratch = DistanceScratch::default();
    for ((query, vector), partition) in queries.iter_mut().zip(vectors.rows()).zip(partitions) {
        step.context.report_progress()?;
        let (distances, error) = matrix.compute_distances(vector, &mut scratch);
        let distance_at_rank = *distances
            .to_vec()
            .select_nth_unstable_by(QUANTILE_SAMPLE_COUNT - 1, f32::total_cmp)
            .1;
        let nearest_distance = model.compute_centroid_distance(vector, partition as usize);
        query.max_centroid_distance =
            (distance_at_rank + error).max(SEARCHED_DISTANCE_RATIO.powi(2) * nearest_distance);
    }
    Ok(())
}

/// Surveys `file`, whose lists are `lists`, for each of `queries`.
pub fn find_neighbors(
    step: Step<'_>,
    model: &VectorModel,
    queries: &[HeldOutRow],
    file: &PartitionFile,
    lists: &[List],
) -> Result<Vec<QueryReport>> {
    if queries.is_empty() {
        return Ok(Vec::new());
    }
    // The file has not been written yet, and is never read through its reference.
    let files = MemoryFiles::default();
    let (context, reference) = (MemoryContext::new(&files), files.insert("surveyed", &[]));
    let file = OpenFile::from_loaded(&reference, file.clone());
    let prepare_query = |query: &HeldOutRow| PreparedQuery::new(model, &query.vector);
    let prepared: Vec<_> = queries.iter().map(prepare_query).collect();
    let max_norms = queries
        .iter()
        .enumerate()
        .map(|(index, it)| compute_max_norm(model, index, it));
    let max_norms: Vec<_> = max_norms.collect();
    let mut surveyors: Vec<_> = queries.iter().map(|_| None).collect();
    let origin = vec![0.0; model.padded_dimension()];
    for list in lists {
        step.context.report_progress()?;
        let norm = model
            .compute_centroid_distance(&origin, list.partition as usize)
            .sqrt();
        for (index, query) in prepared.iter().enumerate() {
            let max_distance = queries[index].max_centroid_distance;
            let is_far = norm.max(list.max_radius) > max_norms[index]
                || max_distance.is_finite()
                    && query.compute_centroid_distance(list.partition) > max_distance;
            // A search for a query that is out of range is exact.
            if !is_far && !query.is_out_of_range() {
                let surveyor =
                    surveyors[index].get_or_insert_with(|| Surveyor::new(query, &context));
                surveyor.add_list(&file, list)?;
            }
        }
    }
    let period = step
        .plan
        .shard_bytes
        .len()
        .div_ceil(MAX_SEPARATE_SHARD_COUNT);
    let mut reports = vec![QueryReport::default(); queries.len()];
    for (index, surveyor) in surveyors.into_iter().enumerate() {
        if let Some(surveyor) = surveyor {
            let shard = Some(step.range_index as usize).filter(|it| it % period == index % period);
            reports[index]
                .0
                .insert(shard, surveyor.finish(queries[index].address)?);
        }
    }
    Ok(reports)
}

fn compute_max_norm(model: &VectorModel, query_index: usize, query: &HeldOutRow) -> f32 {
    if model.metric() != Metric::Dot || query_index.is_multiple_of(UNRESTRICTED_QUERY_PERIOD) {
        return f32::INFINITY;
    }
    let mut vector = Vec::new();
    model
        .header
        .transform
        .append_row(model.kernels, &query.vector, &mut vector);
    MAX_NORM_RATIO * model.kernels.compute_dot(&vector, &vector).sqrt()
}
