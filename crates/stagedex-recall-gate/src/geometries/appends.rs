//! A2, A3: appended rows that the model of the build does not describe.

use ndarray::array;
use stagedex_core::Metric::{Cosine, Dot, L2};

use super::distributions::{create_low_rank_clusters, create_manifold};
use crate::case::{ALL_METRICS, Case};
use crate::dataset::{Dataset, Distribution};
use crate::sampler::{Sampler, normalize_rows, reverse_columns};

/// How the appended rows differ from those of the build.
#[derive(Clone, Copy)]
enum Append {
    /// Other clusters in another subspace, multiplied by `scale`.
    Drifted { scale: f32 },
    /// The usual rows, with their columns in reverse order.
    Reversed,
    /// One cluster with a relative radius of `spread`, at `scale` times the usual norm.
    Dense { scale: f32, spread: f32 },
    /// Like `Dense`, but every row has a norm of 100.
    DenseOnSphere { spread: f32 },
    /// The usual rows, multiplied by `scale`.
    Scaled { scale: f32 },
    /// The usual rows. In one of 50, `value` replaces one element or all of them.
    Extreme { value: f32 },
}

/// The name of each append, and its number of rows.
#[rustfmt::skip]
const APPENDS: [(&str, usize, Append); 13] = [
    ("drifted", 3000, Append::Drifted { scale: 1.0 }),
    ("drifted_long", 300, Append::Drifted { scale: 30.0 }),
    ("dense", 6000, Append::Dense { scale: 1.0, spread: 0.1 }),
    ("very_dense", 3000, Append::Dense { scale: 1.0, spread: 0.003 }),
    ("dense_long", 400, Append::Dense { scale: 50.0, spread: 0.001 }),
    ("dense", 6000, Append::DenseOnSphere { spread: 0.1 }),
    ("very_dense", 3000, Append::DenseOnSphere { spread: 0.003 }),
    ("scaled_1e-42", 400, Append::Scaled { scale: 1e-42 }),
    ("scaled_1e-3", 3000, Append::Scaled { scale: 1e-3 }),
    ("scaled_1e25", 400, Append::Scaled { scale: 1e25 }),
    ("element_1e12", 3000, Append::Extreme { value: 1e12 }),
    ("element_-1e23", 400, Append::Extreme { value: -1e23 }),
    ("element_3e38", 400, Append::Extreme { value: 3e38 }),
];

pub fn list_cases() -> Vec<Case> {
    let mut cases = Case::new("append_city", generate_cities).expand_metrics(&[L2]);
    for (position, (name, row_count, append)) in APPENDS.into_iter().enumerate() {
        let create_case = |dimension| {
            Case::new(format!("append_{name}_{dimension}"), move |it| {
                generate_append(
                    it,
                    &create_low_rank_clusters(it, dimension, 40, 0.7),
                    6000,
                    row_count,
                    append,
                )
            })
        };
        let metrics = match append {
            // Under dot, all its queries would have the same hits, which is a sample of one query.
            Append::Dense { .. } => &[L2, Cosine][..],
            Append::DenseOnSphere { .. } => &[Dot],
            _ => ALL_METRICS,
        };
        cases.extend(create_case(384).expand_metrics(metrics));
        cases.extend(create_case(384).with_rebuild().expand_metrics(metrics));
        let short_case = create_case([16, 64][position % 2]);
        cases.extend(short_case.clone().with_shards(4).expand_metrics(metrics));
        cases.extend(short_case.with_rebuild().expand_metrics(&[L2]));
    }
    for (name, metric, append) in [
        ("reversed", Cosine, Append::Reversed),
        (
            "dense",
            Cosine,
            Append::Dense {
                scale: 1.0,
                spread: 0.2,
            },
        ),
        ("scaled_0.1", L2, Append::Scaled { scale: 0.1 }),
        ("scaled_1.4", L2, Append::Scaled { scale: 1.4 }),
    ] {
        let case = Case::new(format!("append_{name}_manifold"), move |it| {
            generate_append(it, &create_manifold(it, 768), 24_000, 8000, append)
        });
        cases.extend(case.expand_metrics(&[metric]));
    }
    for dimension in [64, 384] {
        let case = Case::new(format!("append_six_longer_{dimension}"), move |it| {
            generate_longer_appends(it, dimension)
        });
        cases.extend(case.expand_metrics(&[Dot]));
    }
    cases
}

/// Under dot, every list of these appends is wider than its partition.
fn generate_longer_appends(sampler: &Sampler, dimension: usize) -> Dataset {
    let draw_rows = create_low_rank_clusters(sampler, dimension, 400, 0.7);
    (0..6).fold(Dataset::draw(sampler, 100_000, &draw_rows), |dataset, _| {
        dataset.with_append(&(draw_rows(sampler.scale_count(500)) * 3.0))
    })
}

fn generate_append(
    sampler: &Sampler,
    draw_rows: &dyn Distribution,
    built_row_count: usize,
    appended_row_count: usize,
    append: Append,
) -> Dataset {
    let center = draw_rows(1);
    let draw_drifted = create_low_rank_clusters(sampler, center.ncols(), 40, 0.7);
    let draw_appended = |count| match append {
        Append::Drifted { scale } => draw_drifted(count) * scale,
        Append::Reversed => reverse_columns(draw_rows(count)),
        Append::Dense { scale, spread } => (draw_rows(count) * spread + &center) * scale,
        Append::DenseOnSphere { spread } => {
            normalize_rows(draw_rows(count) * spread + &center) * 100.0
        }
        Append::Scaled { scale } => draw_rows(count) * scale,
        Append::Extreme { value } => {
            let mut rows = draw_rows(count);
            for (index, mut row) in rows.outer_iter_mut().enumerate() {
                match index % 100 {
                    0 => row[sampler.draw_index(center.ncols())] = value,
                    50 => row.fill(value),
                    _ => {}
                }
            }
            rows
        }
    };
    Dataset::draw(sampler, built_row_count, draw_rows).with_appended_minority(
        sampler,
        appended_row_count,
        &draw_appended,
    )
}

/// Coordinates in 40 cities of one continent, and then in one city of another.
fn generate_cities(sampler: &Sampler) -> Dataset {
    let cities = sampler.draw_normal(40, 2) * 7.0 + array![[49.0, 10.0]];
    let draw_offsets = |count| sampler.draw_normal(count, 2) * 0.05;
    Dataset::draw(sampler, 50_000, &|count| {
        draw_offsets(count) + sampler.choose_rows(&cities, count)
    })
    .with_appended_minority(sampler, 10_000, &|count| {
        draw_offsets(count) + array![[40.7, -74.0]]
    })
    .with_custom_filter(|row| row % 7 < 3)
}
