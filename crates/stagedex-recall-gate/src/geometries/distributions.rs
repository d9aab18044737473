//! Distributions that several data sets use.

use std::f32::consts::TAU;

use crate::dataset::Distribution;
use crate::sampler::{Matrix, Sampler, cycle_rows, normalize_rows};

/// Overlapping clusters whose variance decays over the dimensions.
pub fn create_decaying_clusters(sampler: &Sampler, dimension: usize) -> impl Distribution {
    let centers = sampler.draw_decaying(100, dimension);
    move |count| sampler.choose_rows(&centers, count) + sampler.draw_decaying(count, dimension)
}

/// Clusters with equal variance in every dimension. Row `i` is in cluster `i % cluster_count`.
pub fn create_spherical_clusters(
    sampler: &Sampler,
    dimension: usize,
    cluster_count: usize,
    spread: f32,
) -> impl Distribution {
    let centers = sampler.draw_normal(cluster_count, dimension);
    move |count| cycle_rows(&centers, count) + sampler.draw_normal(count, dimension) * spread
}

/// Clusters in a random subspace of at most 24 dimensions, with a little noise outside it. An element
/// has a variance of about 1.
pub fn create_low_rank_clusters(
    sampler: &Sampler,
    dimension: usize,
    cluster_count: usize,
    spread: f32,
) -> impl Distribution {
    let rank = dimension.min(24);
    let basis = sampler.draw_normal(rank, dimension) / (rank as f32).sqrt();
    let centers = sampler.draw_normal(cluster_count, rank);
    move |count| {
        let latent =
            sampler.choose_rows(&centers, count) + sampler.draw_normal(count, rank) * spread;
        sampler.draw_normal(count, dimension) * 0.05 + latent.dot(&basis)
    }
}

/// Unit vectors without clusters, with the parameters of `stagedex generate --distribution manifold`:
/// random Fourier features of 24 latent dimensions, with the spectrum of text embeddings.
pub fn create_manifold(sampler: &Sampler, dimension: usize) -> impl Distribution {
    let variances = Matrix::from_shape_fn((24, 1), |(axis, _)| (axis as f32 + 1.0).powf(-0.7));
    let deviations = (&variances * (2.2 / variances.sum())).sqrt();
    let gains = (sampler.draw_normal(1, dimension) * 0.5).exp();
    let frequencies = sampler.draw_normal(24, dimension) * deviations * gains;
    let phases = Matrix::from_shape_simple_fn((1, dimension), || TAU * sampler.draw_fraction());
    let scales = Matrix::from_shape_fn((1, dimension), |(_, column)| {
        let rank = column as f32 + 1.0;
        (rank.powf(-0.1) * (-rank / 160.0).exp()).sqrt()
    });
    move |count| {
        let angles = sampler.draw_normal(count, 24).dot(&frequencies) + &phases;
        normalize_rows(angles.mapv_into(f32::cos) * &scales)
    }
}

pub fn draw_unit_vectors(sampler: &Sampler, row_count: usize, dimension: usize) -> Matrix {
    normalize_rows(sampler.draw_normal(row_count, dimension))
}

/// The logarithm of an element has a mean of 0 and a standard deviation of `deviation`.
pub fn draw_log_normal(
    sampler: &Sampler,
    row_count: usize,
    dimension: usize,
    deviation: f32,
) -> Matrix {
    (sampler.draw_normal(row_count, dimension) * deviation).exp()
}

/// Returns an index below `length`, with a probability about proportional to `1 / (index + 1)`.
pub fn draw_zipf_index(sampler: &Sampler, length: usize) -> usize {
    ((length as f32 + 1.0).powf(sampler.draw_fraction()) as usize).min(length) - 1
}

/// Takes an element's row index, column index and value, and returns its new value.
pub type ElementMap = fn(usize, usize, f32) -> f32;

pub fn map_elements(mut rows: Matrix, map: impl Fn(usize, usize, f32) -> f32) -> Matrix {
    for ((row, column), value) in rows.indexed_iter_mut() {
        *value = map(row, column, *value);
    }
    rows
}
