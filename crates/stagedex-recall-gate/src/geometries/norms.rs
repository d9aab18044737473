//! Rows whose norms, offsets or columns differ by up to many orders of magnitude.

use stagedex_core::Metric::{Dot, L2};

use super::distributions::{ElementMap, create_decaying_clusters, create_manifold, map_elements};
use crate::case::{ALL_METRICS, Case};
use crate::dataset::{Dataset, Distribution};
use crate::sampler::{Matrix, Sampler};

/// The factors by which the rows are multiplied. The queries are not.
#[derive(Clone, Copy)]
enum Norms {
    /// One row in `period` has `factor`.
    Periodic {
        period: usize,
        factor: f32,
    },
    LogNormal {
        deviation: f32,
    },
}

#[rustfmt::skip]
const NORMS: [(&str, Norms); 7] = [
    ("5%_times_3", Norms::Periodic { period: 20, factor: 3.0 }),
    ("0.3%_times_1e3", Norms::Periodic { period: 300, factor: 1e3 }),
    ("0.1%_times_1e8", Norms::Periodic { period: 1000, factor: 1e8 }),
    ("50%_times_1e3", Norms::Periodic { period: 2, factor: 1e3 }),
    ("50%_times_1e-3", Norms::Periodic { period: 2, factor: 1e-3 }),
    ("log_normal_0.5", Norms::LogNormal { deviation: 0.5 }),
    ("log_normal_2", Norms::LogNormal { deviation: 2.0 }),
];

#[rustfmt::skip]
const ELEMENT_MAPS: [(&str, ElementMap); 6] = [
    ("offset_0.4", |_, _, value| value + 0.4),
    ("offset_1e4", |_, _, value| value + 1e4),
    ("scale_1e-12", |_, _, value| value * 1e-12),
    ("scale_1e15", |_, _, value| value * 1e15),
    ("dominant_column", |_, column, value| if column == 3 { value * 1e3 } else { value }),
    ("distant_groups", |row, column, value| if row % 3 == column { value + 1e3 } else { value }),
];

pub fn list_cases() -> Vec<Case> {
    let mut cases = Vec::new();
    for (name, norms) in NORMS {
        let mixture = Case::new(format!("norms_{name}_mixture_64"), move |it| {
            generate_norms(it, 30_000, &create_decaying_clusters(it, 64), norms)
        });
        let isotropic = Case::new(format!("norms_{name}_isotropic_64"), move |it| {
            generate_norms(it, 30_000, &|count| it.draw_normal(count, 64), norms)
        });
        let manifold = Case::new(format!("norms_{name}_manifold_384"), move |it| {
            generate_norms(it, 15_000, &create_manifold(it, 384), norms)
        });
        cases.extend(mixture.expand_metrics(ALL_METRICS));
        cases.extend(isotropic.expand_metrics(&[L2, Dot]));
        cases.extend(manifold.expand_metrics(&[L2, Dot]));
    }
    let one_direction = Case::new("norms_in_one_direction", |it| {
        let norms = Norms::Periodic {
            period: 300,
            factor: 1e3,
        };
        generate_norms(it, 30_000, &|count| it.draw_normal(count, 64) + 3.0, norms)
    });
    cases.extend(one_direction.expand_metrics(ALL_METRICS));
    let sharded = Case::new("norms_log_normal_0.3", |it| {
        generate_norms(
            it,
            50_000,
            &create_manifold(it, 768),
            Norms::LogNormal { deviation: 0.3 },
        )
    });
    cases.extend(sharded.with_shards(4).with_filters().expand_metrics(&[Dot]));
    for (name, map) in ELEMENT_MAPS {
        for dimension in [32, 600] {
            let case = Case::new(format!("{name}_{dimension}"), move |it| {
                let draw_rows = create_decaying_clusters(it, dimension);
                Dataset::draw(it, 12_000, &|count| map_elements(draw_rows(count), map))
            });
            cases.extend(case.expand_metrics(&[L2, Dot]));
        }
    }
    cases
}

/// The filter excludes the lengthened rows, which are otherwise the hits of every query under `dot`.
fn generate_norms(
    sampler: &Sampler,
    row_count: usize,
    draw_rows: &dyn Distribution,
    norms: Norms,
) -> Dataset {
    let mut dataset = Dataset::draw(sampler, row_count, draw_rows);
    let row_count = dataset.rows.nrows();
    let factors =
        match norms {
            Norms::Periodic { period, factor } => Matrix::from_shape_fn(
                (row_count, 1),
                |(row, _)| if row % period == 0 { factor } else { 1.0 },
            ),
            Norms::LogNormal { deviation } => (sampler.draw_normal(row_count, 1) * deviation).exp(),
        };
    dataset.rows *= &factors;
    dataset.with_custom_filter(|row| factors[(row, 0)] <= 1.0)
}
