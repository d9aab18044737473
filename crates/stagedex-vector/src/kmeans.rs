//! K-means with int8 assignment and a fixed number of iterations.
//!
//! In a small cluster, a row attracts its own centroid enough to stay in it. Rows therefore move by
//! Hartigan's criterion, the change of the total error once both centroids have followed.

use rand::Rng;
use rand::seq::{IndexedRandom, index};
use stagedex_core::Result;
use stagedex_index::TaskContext;

use crate::kernels::{CentroidMatrix, DistanceScratch, QuantizedRows};
use crate::matrix::Matrix;
use crate::simd::Kernels;

const ITERATION_COUNT: usize = 10;

/// At most the requested number of clusters. None is empty.
pub struct Clusters {
    pub centroids: Vec<f32>,
    pub row_counts: Vec<u32>,
}

/// Clusters `vectors`. Without rows there are no clusters.
pub fn find_clusters(
    vectors: Matrix<'_>,
    cluster_count: usize,
    random: &mut impl Rng,
    context: &dyn TaskContext,
) -> Result<Clusters> {
    let (kernels, dimension) = (Kernels::detect(), vectors.dimension);
    let cluster_count = cluster_count.min(vectors.row_count());
    let initial_rows = index::sample(random, vectors.row_count(), cluster_count).into_iter();
    let mut centroids: Vec<f32> = initial_rows
        .flat_map(|row| vectors.get_row(row))
        .copied()
        .collect();
    let mut row_clusters = vec![0; vectors.row_count()];
    let mut members = vec![Vec::new(); cluster_count];
    let (rows, mut scratch) = (vectors.list_row_indexes(), DistanceScratch::default());
    let (origin, mut quantized) = (vectors.estimate_median(15), QuantizedRows::default());
    quantized.assign(kernels, vectors.rows(), &origin);
    let mut sums = vec![0.0; centroids.len()];
    for iteration in 1..=ITERATION_COUNT {
        let matrix =
            CentroidMatrix::with_origin(kernels, Matrix::new(&centroids, dimension), &origin);
        let sizes = members
            .iter()
            .map(|members: &Vec<u32>| members.len().max(1) as f32);
        let join_weights: Vec<_> = sizes.clone().map(|size| size / (size + 1.0)).collect();
        let stay_weights: Vec<_> = sizes.map(|size| size / (size - 1.0).max(0.5)).collect();
        members.iter_mut().for_each(Vec::clear);
        sums.fill(0.0);
        for rows in rows.chunks(4096) {
            context.report_progress()?;
            matrix.visit_distances(&quantized, rows, &mut scratch, |row, distances| {
                let cluster = &mut row_clusters[row as usize];
                if iteration > 1 {
                    let own_distance = distances[*cluster];
                    for (distance, weight) in distances.iter_mut().zip(&join_weights) {
                        *distance *= weight;
                    }
                    distances[*cluster] = own_distance * stay_weights[*cluster];
                }
                *cluster = kernels.find_minimum(distances).0;
                // The row is still in the cache, which it would not be in a pass over each cluster.
                kernels.add_row(
                    &quantized,
                    row as usize,
                    &mut sums[*cluster * dimension..][..dimension],
                );
                members[*cluster].push(row)
            });
        }
        let clusters = members.iter().zip(sums.chunks_exact(dimension));
        for (centroid, (members, sums)) in centroids.chunks_exact_mut(dimension).zip(clusters) {
            if iteration == ITERATION_COUNT {
                write_mean(vectors, members, centroid);
            } else if !members.is_empty() {
                let weight = (members.len() as f32).recip();
                for ((value, origin), sum) in centroid.iter_mut().zip(&origin).zip(sums) {
                    *value = origin + weight * sum;
                }
            }
        }
        if iteration + 1 < ITERATION_COUNT {
            reseed_empty_clusters(vectors, &members, &mut centroids, random);
        }
    }
    let clusters = centroids
        .chunks_exact(dimension)
        .zip(&members)
        .filter(|(_, members)| !members.is_empty());
    Ok(Clusters {
        centroids: clusters
            .clone()
            .flat_map(|(centroid, _)| centroid)
            .copied()
            .collect(),
        row_counts: clusters.map(|(_, members)| members.len() as u32).collect(),
    })
}

/// Sums differences from one member, so that identical rows give exactly that row.
fn write_mean(vectors: Matrix<'_>, members: &[u32], mean: &mut [f32]) {
    let Some(&first) = members.first() else {
        return;
    };
    let first = vectors.get_row(first as usize);
    mean.fill(0.0);
    for &row in members {
        for ((sum, value), first) in mean
            .iter_mut()
            .zip(vectors.get_row(row as usize))
            .zip(first)
        {
            *sum += value - first;
        }
    }
    for (sum, first) in mean.iter_mut().zip(first) {
        *sum = first + *sum / members.len() as f32;
    }
}

/// Moves each empty cluster to a row drawn in proportion to its squared error, which is zero for
/// the duplicates that most often leave clusters empty.
fn reseed_empty_clusters(
    vectors: Matrix<'_>,
    members: &[Vec<u32>],
    centroids: &mut [f32],
    random: &mut impl Rng,
) {
    let empty_clusters: Vec<_> = (0..members.len())
        .filter(|&cluster| members[cluster].is_empty())
        .collect();
    if empty_clusters.is_empty() {
        return;
    }
    let (kernels, mut errors) = (Kernels::detect(), Vec::new());
    for (centroid, members) in centroids.chunks_exact(vectors.dimension).zip(members) {
        let rows = members.iter().map(|&row| vectors.get_row(row as usize));
        errors.extend(rows.map(|row| (row, kernels.compute_squared_distance(row, centroid))));
    }
    errors.retain(|(_, error)| error.is_normal());
    let rows = errors.choose_multiple_weighted(
        random,
        empty_clusters.len().min(errors.len()),
        |(_, error)| *error,
    );
    for (cluster, (row, _)) in empty_clusters.into_iter().zip(rows.into_iter().flatten()) {
        centroids[cluster * vectors.dimension..][..vectors.dimension].copy_from_slice(row);
    }
}
