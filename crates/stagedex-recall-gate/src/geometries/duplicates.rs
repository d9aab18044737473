//! A4: copies of rows, and rows that differ by less than their codes resolve.

use stagedex_core::Metric::{Cosine, L2};

use super::distributions::{create_decaying_clusters, create_manifold, map_elements};
use crate::case::{ALL_METRICS, Case};
use crate::dataset::Dataset;
use crate::sampler::{Sampler, cycle_rows};

pub fn list_cases() -> Vec<Case> {
    let mut cases = Case::new("duplicates_of_built_rows", generate_appended_duplicates)
        .expand_metrics(&[Cosine]);
    for dimension in [32, 384] {
        for (group_size, spread) in [
            (15, 0.0),
            (2000, 0.0),
            (20, 1e-4),
            (200, 1e-6),
            (1000, 1e-3),
        ] {
            let case = Case::new(
                format!("duplicates_{group_size}_within_{spread:e}_{dimension}"),
                move |it| generate_groups(it, dimension, group_size, spread),
            );
            // Under dot, the queries of a group have the same hits, so a few groups are too small a sample.
            let metrics = if group_size < 100 {
                ALL_METRICS
            } else {
                &[L2, Cosine]
            };
            cases.extend(case.clone().expand_metrics(metrics));
            cases.extend(
                case.with_shards(2)
                    .with_rebuild()
                    .expand_metrics(&[L2, Cosine]),
            );
        }
        let case = Case::new(format!("duplicates_of_one_row_{dimension}"), move |it| {
            generate_copies(it, dimension)
        });
        cases.extend(case.expand_metrics(ALL_METRICS));
    }
    cases
}

/// An append has groups of `group_size` rows with relative differences of `spread`.
fn generate_groups(sampler: &Sampler, dimension: usize, group_size: usize, spread: f32) -> Dataset {
    let draw_rows = create_decaying_clusters(sampler, dimension);
    let centers = draw_rows(sampler.scale_count(6000 / group_size));
    Dataset::draw(sampler, 6000, &draw_rows).with_appended_minority(sampler, 6000, &|count| {
        cycle_rows(&centers, count) + draw_rows(count) * spread
    })
}

/// An append has 10 copies and 20 near-duplicates of each of 200 rows.
fn generate_appended_duplicates(sampler: &Sampler) -> Dataset {
    let dataset = Dataset::draw(sampler, 30_000, &create_manifold(sampler, 768));
    let originals = sampler.choose_rows(&dataset.rows, sampler.scale_count(200));
    let draw_variants = |count| {
        cycle_rows(&originals, count) + sampler.draw_normal(count, 768) * (0.02 / 768f32.sqrt())
    };
    dataset
        .with_appended_minority(sampler, 4000, &draw_variants)
        .with_append(&cycle_rows(&originals, 10 * originals.nrows()))
}

/// Every other row is a copy of one vector, around which the affected queries lie. The filter keeps
/// four of the copies.
fn generate_copies(sampler: &Sampler, dimension: usize) -> Dataset {
    let draw_rows = create_decaying_clusters(sampler, dimension);
    let (mut dataset, original) = (Dataset::draw(sampler, 20_000, &draw_rows), draw_rows(1));
    dataset.rows = map_elements(dataset.rows, |row, column, value| {
        if row % 2 == 0 {
            original[(0, column)]
        } else {
            value
        }
    });
    dataset
        .with_affected_queries(
            sampler.draw_decaying(sampler.query_count, dimension) * 0.5 + original,
        )
        .with_custom_filter(|row| row % 2 == 1 || row < 8)
}
