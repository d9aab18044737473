//! Queries that are unlike every row, so that held-out rows do not predict their recall.

use stagedex_core::Metric::{Cosine, L2};

use super::distributions::{
    create_decaying_clusters, create_low_rank_clusters, create_manifold, create_spherical_clusters,
};
use crate::case::{ALL_METRICS, Case};
use crate::dataset::{Dataset, Distribution};
use crate::sampler::{Matrix, Sampler, cycle_rows, normalize_rows, reverse_columns};

pub fn list_cases() -> Vec<Case> {
    [
        Case::new("between_2_clusters", |it| generate_mean_queries(it, 2))
            .expand_metrics(ALL_METRICS),
        Case::new("between_8_clusters", |it| generate_mean_queries(it, 8))
            .expand_metrics(&[Cosine]),
        Case::new("between_families_of_20", |it| {
            generate_family_queries(it, 32, 20)
        })
        .expand_metrics(ALL_METRICS),
        Case::new("between_families_of_100", |it| {
            generate_family_queries(it, 32, 100)
        })
        .expand_metrics(&[L2]),
        Case::new("between_families_of_20_64d", |it| {
            generate_family_queries(it, 64, 20)
        })
        .expand_metrics(&[L2]),
        Case::new("scattered_brands", generate_brands).expand_metrics(ALL_METRICS),
        Case::new("scattered_neighbors", generate_scattered_neighbors).expand_metrics(ALL_METRICS),
        Case::new("scattered_neighbors", generate_scattered_neighbors)
            .with_shards(8)
            .expand_metrics(&[L2]),
        Case::new("low_variance_manifold_768", |it| {
            generate_low_variance_queries(it, &create_manifold(it, 768))
        })
        .expand_metrics(ALL_METRICS),
        Case::new("low_variance_mixture_384", |it| {
            generate_low_variance_queries(it, &create_decaying_clusters(it, 384))
        })
        .expand_metrics(ALL_METRICS),
        Case::new("low_variance_mixture_64", |it| {
            generate_low_variance_queries(it, &create_decaying_clusters(it, 64))
        })
        .expand_metrics(ALL_METRICS),
    ]
    .concat()
}

/// A5: each affected query is the mean of `term_count` rows, as for a user with several interests.
fn generate_mean_queries(sampler: &Sampler, term_count: usize) -> Dataset {
    let cluster_count = sampler.scale_count(700);
    let draw_rows = create_spherical_clusters(sampler, 384, cluster_count, 0.7);
    let draw_terms = || sampler.choose_rows(&draw_rows(cluster_count), sampler.query_count);
    let sums = (1..term_count).fold(draw_terms(), |sums, _| sums + draw_terms());
    Dataset::draw(sampler, 42_000, &draw_rows).with_affected_queries(sums / term_count as f32)
}

/// A row's neighbors are its own family. An affected query is about equally far from many families, so a
/// search finds its near rows in few, large steps.
fn generate_family_queries(sampler: &Sampler, dimension: usize, family_size: usize) -> Dataset {
    let centers = sampler.draw_normal(sampler.scale_count(300_000 / family_size), dimension);
    let draw_rows =
        |count| sampler.choose_rows(&centers, count) + sampler.draw_normal(count, dimension) * 0.5;
    Dataset::draw(sampler, 300_000, &draw_rows)
        .with_affected_queries(sampler.draw_normal(sampler.query_count, dimension))
}

/// Imitates product titles. A row is one of about four variants of a product, which has a cluster and
/// the small offset of a brand. An affected query is mostly a brand's offset.
fn generate_brands(sampler: &Sampler) -> Dataset {
    let draw_types = create_low_rank_clusters(sampler, 384, 100, 0.3);
    let brands = sampler.draw_normal(500, 384);
    let product_count = sampler.scale_count(12_000);
    let products = draw_types(product_count) + sampler.choose_rows(&brands, product_count) * 0.25;
    let draw_variants = |count| {
        normalize_rows(sampler.choose_rows(&products, count) + sampler.draw_decaying(count, 384))
    };
    let queries = cycle_rows(&brands, sampler.query_count) + draw_types(sampler.query_count) * 0.15;
    Dataset::draw(sampler, 50_000, &draw_variants).with_affected_queries(normalize_rows(queries))
}

/// For each of 40 points, twelve unrelated rows move toward it until they are its nearest. They stay
/// closer to their origins than to that point, and add no new direction to the table.
fn generate_scattered_neighbors(sampler: &Sampler) -> Dataset {
    let basis = sampler.draw_normal(96, 384);
    let embed_rows = |latent: Matrix| normalize_rows(latent.dot(&basis));
    let draw_latent = create_spherical_clusters(sampler, 96, 200, 0.5);
    let points = sampler.draw_normal(sampler.scale_count(40), 96);
    let moved_count = 12 * points.nrows();
    let origins = sampler.choose_rows(&draw_latent(10 * moved_count), moved_count);
    let noise = sampler.draw_normal(sampler.query_count, 96) * 0.2;
    Dataset::draw(sampler, 50_000, &|count| embed_rows(draw_latent(count)))
        .with_rows(&embed_rows(
            origins + cycle_rows(&points, moved_count) * 0.6,
        ))
        .with_affected_queries(embed_rows(cycle_rows(&points, sampler.query_count) + noise))
}

/// The affected queries have 90% of their variance in the reverse of the rows' decaying spectrum.
fn generate_low_variance_queries(sampler: &Sampler, draw_rows: &dyn Distribution) -> Dataset {
    let queries = reverse_columns(draw_rows(sampler.query_count)) * 0.95
        + draw_rows(sampler.query_count) * 0.3;
    Dataset::draw(sampler, 30_000, draw_rows).with_affected_queries(queries)
}
