//! Tables of one distribution, at several dimensions, with filters, deletes and shards.

use ndarray::s;
use stagedex_core::Metric::{Cosine, Dot, L2};

use super::distributions::{
    create_decaying_clusters, create_manifold, create_spherical_clusters, map_elements,
};
use crate::case::{ALL_METRICS, Case};
use crate::dataset::Dataset;
use crate::sampler::{Matrix, Sampler, normalize_rows, select_rows};

pub fn list_cases() -> Vec<Case> {
    let create_manifold_case = |dimension, row_count| {
        Case::new(format!("manifold_{dimension}"), move |it| {
            Dataset::draw(it, row_count, &create_manifold(it, dimension))
        })
    };
    let create_mixture_case = |dimension, row_count| {
        Case::new(format!("mixture_{dimension}"), move |it| {
            Dataset::draw(it, row_count, &create_decaying_clusters(it, dimension))
        })
    };
    let create_isotropic_case = |dimension, row_count| {
        Case::new(format!("isotropic_{dimension}"), move |it| {
            Dataset::draw(it, row_count, &|count| it.draw_normal(count, dimension))
        })
    };
    let sorted_topics = Case::new("sorted_topics", generate_sorted_topics).with_shards(16);
    let small_appends = Case::new("manifold_appends", generate_small_appends).with_shards(4);
    let mut cases = vec![
        create_manifold_case(768, 50_000)
            .with_filters()
            .expand_metrics(ALL_METRICS),
        create_manifold_case(768, 100_000)
            .with_shards(8)
            .expand_metrics(&[Cosine]),
        create_manifold_case(768, 40_000)
            .with_limit(100)
            .expand_metrics(&[Cosine]),
        create_manifold_case(64, 200_000)
            .with_shards(8)
            .with_filters()
            .expand_metrics(&[Cosine, Dot]),
        small_appends
            .clone()
            .with_filters()
            .expand_metrics(&[Cosine, Dot]),
        small_appends.with_rebuild().expand_metrics(ALL_METRICS),
        create_mixture_case(64, 100_000)
            .with_filters()
            .expand_metrics(ALL_METRICS),
        create_isotropic_case(48, 20_000).expand_metrics(ALL_METRICS),
        create_isotropic_case(600, 12_000).expand_metrics(ALL_METRICS),
        sorted_topics.clone().expand_metrics(ALL_METRICS),
        sorted_topics.with_limit(100).expand_metrics(&[Cosine]),
        Case::new("small_clusters", generate_small_clusters).expand_metrics(ALL_METRICS),
        Case::new("separated_clusters", generate_separated_clusters)
            .with_filters()
            .expand_metrics(ALL_METRICS),
        Case::new("uneven_clusters", generate_uneven_clusters).expand_metrics(ALL_METRICS),
        Case::new("drifting_rows", generate_drifting_rows)
            .with_shards(4)
            .expand_metrics(&[L2]),
        Case::new("tfidf", generate_tfidf).expand_metrics(ALL_METRICS),
        Case::new("one_hot", generate_one_hot).expand_metrics(ALL_METRICS),
    ];
    for (dimension, row_count) in [
        (1, 20_000),
        (2, 20_000),
        (7, 20_000),
        (16, 50_000),
        (33, 20_000),
        (128, 30_000),
        (200, 20_000),
        (300, 5000),
        (600, 12_000),
        (4096, 700),
    ] {
        cases.push(create_mixture_case(dimension, row_count).expand_metrics(ALL_METRICS));
    }
    cases.concat()
}

/// Twelve appends add 1.5% to the table.
fn generate_small_appends(sampler: &Sampler) -> Dataset {
    let draw_rows = create_manifold(sampler, 384);
    (0..12).fold(Dataset::draw(sampler, 40_000, &draw_rows), |dataset, _| {
        dataset.with_append(&draw_rows(sampler.scale_count(50)))
    })
}

/// A5: each sixteenth of the table has one topic, so one shard has all hits of a query.
fn generate_sorted_topics(sampler: &Sampler) -> Dataset {
    let (topics, basis) = (
        sampler.draw_normal(16, 16) * 2.0,
        sampler.draw_normal(16, 64),
    );
    Dataset::draw(sampler, 160_000, &|count| {
        let centers = select_rows(&topics, (0..count).map(|row| row * 16 / count));
        normalize_rows((centers + sampler.draw_normal(count, 16)).dot(&basis))
    })
}

/// A partition has several clusters of about 30 rows.
fn generate_small_clusters(sampler: &Sampler) -> Dataset {
    let centers = sampler.draw_decaying(sampler.scale_count(1000), 1024);
    Dataset::draw(sampler, 30_000, &|count| {
        sampler.choose_rows(&centers, count) + sampler.draw_decaying(count, 1024)
    })
}

/// The affected queries are far from all clusters, and the filter excludes every other cluster.
fn generate_separated_clusters(sampler: &Sampler) -> Dataset {
    Dataset::draw(
        sampler,
        30_000,
        &create_spherical_clusters(sampler, 32, 50, 0.1),
    )
    .with_affected_queries(sampler.draw_normal(sampler.query_count, 32))
    .with_custom_filter(|row| row % 2 == 1)
}

/// A third of the clusters are much wider than the others.
fn generate_uneven_clusters(sampler: &Sampler) -> Dataset {
    let centers = sampler.draw_normal(150, 64);
    Dataset::draw(sampler, 60_000, &|count| {
        map_elements(sampler.draw_normal(count, 64), |row, column, noise| {
            centers[(row % 150, column)] + noise * if row % 3 == 0 { 0.8 } else { 0.3 }
        })
    })
}

/// The mean moves steadily from the first row to the last.
fn generate_drifting_rows(sampler: &Sampler) -> Dataset {
    let draw_rows = create_decaying_clusters(sampler, 32);
    Dataset::draw(sampler, 60_000, &|count| {
        map_elements(draw_rows(count), |row, _, value| {
            value + 6.0 * row as f32 / count as f32
        })
    })
}

/// A23: documents of 20 words, whose frequencies are inversely proportional to their ranks.
fn generate_tfidf(sampler: &Sampler) -> Dataset {
    Dataset::draw(sampler, 20_000, &|count| {
        let mut rows = Matrix::zeros((count, 768));
        for word in 0..20 * count {
            let rank = 768f32.powf(sampler.draw_fraction());
            rows[(word / 20, rank as usize - 1)] += 1.0 + rank.floor().ln();
        }
        rows
    })
}

/// A23: 128 dense features, and one of 896 categories.
fn generate_one_hot(sampler: &Sampler) -> Dataset {
    Dataset::draw(sampler, 10_000, &|count| {
        let mut rows = Matrix::zeros((count, 1024));
        rows.slice_mut(s![.., ..128])
            .assign(&sampler.draw_decaying(count, 128));
        for mut row in rows.rows_mut() {
            row[128 + sampler.draw_index(896)] = 1.5;
        }
        rows
    })
}
