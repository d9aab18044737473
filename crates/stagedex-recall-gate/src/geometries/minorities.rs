//! Small groups of rows that share a direction in which the other rows hardly vary.

use ndarray::{Axis, s};
use stagedex_core::Metric::{Cosine, Dot, L2};

use super::distributions::{create_low_rank_clusters, create_manifold, create_spherical_clusters};
use crate::case::{ALL_METRICS, Case};
use crate::dataset::{Dataset, Distribution};
use crate::sampler::{Matrix, Sampler, cycle_rows, normalize_rows};

pub fn list_cases() -> Vec<Case> {
    let create_family_case = |name: &str, member_count, family_size, cosine| {
        Case::new(name, move |it| {
            let draw_members = create_families(it, 768, member_count / family_size, cosine);
            draw_unrelated_rows(it, 40_000 - member_count).with_minority(
                it,
                member_count,
                &draw_members,
            )
        })
    };
    let create_spread_case = |dimension| {
        Case::new(format!("spread_topics_{dimension}"), move |it| {
            generate_spread_topics(it, dimension)
        })
    };
    [
        create_family_case("families_0.1%", 40, 6, 1.0).expand_metrics(&[L2, Dot]),
        create_family_case("families_0.75%", 300, 6, 1.0).expand_metrics(&[Dot]),
        create_family_case("families_1.5%", 600, 6, 1.0).expand_metrics(&[L2, Dot]),
        create_family_case("families_1.5%", 600, 6, 1.0)
            .with_shards(4)
            .with_filters()
            .expand_metrics(&[Cosine]),
        create_family_case("families_5%", 2000, 6, 1.0).expand_metrics(&[L2, Dot]),
        create_family_case("families_of_30", 600, 30, 1.0).expand_metrics(&[Dot]),
        create_family_case("families_aligned_0.5", 600, 6, 0.5).expand_metrics(&[Dot]),
        create_family_case("families_aligned_0.8", 600, 6, 0.8).expand_metrics(&[Dot]),
        Case::new("families_100%", |it| {
            Dataset::draw(it, 60_000, &create_families(it, 384, 6000, 1.0))
        })
        .expand_metrics(ALL_METRICS),
        Case::new("families_across_appends", |it| {
            generate_appended_families(it, 4200, 3, 4200)
        })
        .expand_metrics(&[L2, Dot]),
        Case::new("families_in_small_appends", |it| {
            generate_appended_families(it, 100, 20, 30)
        })
        .expand_metrics(&[L2, Dot]),
        Case::new("families_in_manifold_0.45", |it| {
            generate_manifold_families(it, 0.45)
        })
        .expand_metrics(&[Cosine]),
        Case::new("families_in_manifold_0.9", |it| {
            generate_manifold_families(it, 0.9)
        })
        .expand_metrics(&[Cosine]),
        Case::new("remote_topics", |it| {
            generate_remote_topics(it, 768, 100, false)
        })
        .expand_metrics(ALL_METRICS),
        Case::new("remote_topics_appended", |it| {
            generate_remote_topics(it, 384, 30, true)
        })
        .expand_metrics(ALL_METRICS),
        Case::new("short_topics_128", |it| generate_short_topics(it, 128)).expand_metrics(&[Dot]),
        Case::new("short_topics_384", |it| generate_short_topics(it, 384))
            .expand_metrics(ALL_METRICS),
        create_spread_case(128).expand_metrics(ALL_METRICS),
        create_spread_case(384).expand_metrics(ALL_METRICS),
        create_spread_case(384)
            .with_shards(8)
            .with_filters()
            .expand_metrics(&[Dot]),
    ]
    .concat()
}

/// Scales standard normal `offsets` to a norm of 1.8, and adds 128 features of decaying variance.
fn add_features(sampler: &Sampler, offsets: Matrix) -> Matrix {
    let (row_count, dimension) = offsets.dim();
    let mut rows = offsets * (1.8 / (dimension as f32).sqrt());
    rows.slice_mut(s![.., ..128])
        .scaled_add(1.0, &sampler.draw_decaying(row_count, 128));
    rows
}

fn draw_unrelated_rows(sampler: &Sampler, row_count: usize) -> Dataset {
    Dataset::draw(sampler, row_count, &|count| {
        add_features(sampler, sampler.draw_normal(count, 768))
    })
}

/// A35, A43: the members of a family have unrelated features, and `cosine` between their offsets.
fn create_families(
    sampler: &Sampler,
    dimension: usize,
    family_count: usize,
    cosine: f32,
) -> impl Distribution {
    let offsets = sampler.draw_normal(sampler.scale_count(family_count), dimension) * cosine.sqrt();
    move |count| {
        let noise = sampler.draw_normal(count, dimension) * (1.0 - cosine).sqrt();
        add_features(sampler, sampler.choose_rows(&offsets, count) + noise)
    }
}

/// A43: a segment has too few members of any family to show that their offsets are aligned.
fn generate_appended_families(
    sampler: &Sampler,
    family_count: usize,
    append_count: usize,
    append_row_count: usize,
) -> Dataset {
    let offsets = sampler.draw_normal(sampler.scale_count(family_count), 768);
    let append_row_count = sampler.scale_count(append_row_count);
    let members = add_features(
        sampler,
        cycle_rows(&offsets, append_count * append_row_count),
    );
    let appends = members.axis_chunks_iter(Axis(0), append_row_count);
    appends
        .fold(draw_unrelated_rows(sampler, 20_000), |dataset, rows| {
            dataset.with_append(&rows.to_owned())
        })
        .with_affected_queries(add_features(
            sampler,
            cycle_rows(&offsets, sampler.query_count),
        ))
}

/// A43: among rows like text embeddings, 1.5% add the offset of a family of six.
fn generate_manifold_families(sampler: &Sampler, offset_norm: f32) -> Dataset {
    let draw_rows = create_manifold(sampler, 768);
    let offsets = normalize_rows(sampler.draw_normal(sampler.scale_count(100), 768)) * offset_norm;
    Dataset::draw(sampler, 39_400, &draw_rows).with_minority(sampler, 600, &|count| {
        draw_rows(count) + sampler.choose_rows(&offsets, count)
    })
}

/// A24: wide topics outside the clusters' subspace, whose nearest rows are at the edges of many clusters.
fn generate_remote_topics(
    sampler: &Sampler,
    dimension: usize,
    topic_count: usize,
    is_appended: bool,
) -> Dataset {
    let dataset = Dataset::draw(
        sampler,
        20_000,
        &create_low_rank_clusters(sampler, dimension, 60, 0.7),
    );
    let draw_topics = create_spherical_clusters(
        sampler,
        dimension,
        sampler.scale_count(topic_count),
        0.8 / 0.3,
    );
    let draw_members = |count| draw_topics(count) * 0.3;
    if is_appended {
        dataset.with_appended_minority(sampler, 300, &draw_members)
    } else {
        dataset.with_minority(sampler, 300, &draw_members)
    }
}

/// A36: 7% of the rows are short, and in topics of five outside the clusters' subspace.
fn generate_short_topics(sampler: &Sampler, dimension: usize) -> Dataset {
    let draw_topics = create_spherical_clusters(sampler, dimension, sampler.scale_count(300), 0.4);
    Dataset::draw(
        sampler,
        20_000,
        &create_low_rank_clusters(sampler, dimension, 200, 0.5),
    )
    .with_minority(sampler, 1500, &|count| draw_topics(count) * 0.5)
}

/// A42: 0.6% of the rows add the offset of a topic, whose ten rows are in unrelated clusters.
fn generate_spread_topics(sampler: &Sampler, dimension: usize) -> Dataset {
    let draw_rows = create_low_rank_clusters(sampler, dimension, 200, 0.5);
    let offsets = sampler.draw_normal(sampler.scale_count(30), dimension) * 1.1;
    Dataset::draw(sampler, 50_000, &draw_rows).with_minority(sampler, 300, &|count| {
        draw_rows(count) + cycle_rows(&offsets, count)
    })
}
