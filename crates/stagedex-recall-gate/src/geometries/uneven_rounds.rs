//! Tables on which rounds of a search find nothing although hits remain (A100).

use stagedex_core::Metric;

use crate::case::Case;
use crate::dataset::Dataset;
use crate::sampler::{Matrix, Sampler, normalize_rows, select_rows};
use crate::selection::Selection;

pub fn list_cases() -> Vec<Case> {
    let cases = [
        Case::new("excluded_appended_source", generate_appended_source),
        Case::new("selected_appended_topics", generate_appended_topics),
        Case::new("tenants_with_long_documents", generate_tenants),
        Case::new("filtered_near_duplicate_groups", generate_duplicate_groups),
        Case::new("unseen_long_documents", generate_long_documents),
        Case::new("small_appends_of_one_source", generate_small_appends),
        Case::new("few_built_rows_of_a_source", generate_few_built_rows),
    ];
    cases
        .map(|case| case.expand_metrics(&[Metric::Cosine]))
        .concat()
}

/// Returns vectors of about length 1, whose deviation falls with the power `decay` of the axis.
pub fn draw_offsets(sampler: &Sampler, count: usize, dimension: usize, decay: f32) -> Matrix {
    let scales = Matrix::from_shape_fn((1, dimension), |(_, axis)| {
        (axis as f32 + 10.0).powf(-decay)
    });
    sampler.draw_normal(count, dimension) * normalize_rows(scales)
}

/// Returns the ascending document number of each of `row_count` chunks.
pub fn draw_documents(sampler: &Sampler, row_count: usize, median_length: f32) -> Vec<usize> {
    let draw_length = || 1 + (median_length * sampler.draw_log_normal(0.6)) as usize;
    let chunks = (0..).flat_map(|document| std::iter::repeat_n(document, draw_length()));
    chunks.take(row_count).collect()
}

/// The appended rows and the queries share an offset, as the texts of one language do. A filter excludes
/// all or nearly all of those rows, or nearly all are deleted.
fn generate_appended_source(sampler: &Sampler) -> Dataset {
    let draw = |count| draw_offsets(sampler, count, 64, 0.5);
    let (centers, offset) = (draw(300), normalize_rows(draw(1)) * 1.5);
    let draw_rows = |count| sampler.choose_rows(&centers, count) + draw(count);
    let built_count = sampler.scale_count(600_000);
    let mut dataset = Dataset::new(draw_rows(built_count))
        .with_appended_minority(sampler, 150_000, &|count| draw_rows(count) + &offset)
        .with_custom_filter(|row| row < built_count)
        .with_custom_filter(|row| row < built_count || row % 10_000 == 3)
        .with_custom_filter(|row| row < built_count || row % 3000 == 1);
    let is_live = |row| row < built_count || row % 10_000 == 0;
    dataset.selections.push(Selection {
        name: "delete_source".into(),
        is_selected: (0..dataset.rows.nrows()).map(is_live).collect(),
        is_filter: false,
    });
    dataset
}

/// Only 15 rows have the source of [`generate_appended_source`], and the build includes them. The filters
/// select them, and a part of the other rows.
fn generate_few_built_rows(sampler: &Sampler) -> Dataset {
    let draw = |count| draw_offsets(sampler, count, 64, 0.5);
    let (centers, offset) = (draw(300), normalize_rows(draw(1)) * 1.5);
    let draw_rows = |count| sampler.choose_rows(&centers, count) + draw(count);
    let dataset = Dataset::draw(sampler, 600_000, &draw_rows);
    let other_count = dataset.rows.nrows();
    dataset
        .with_rows(&(draw_rows(15) + &offset))
        .with_affected_queries(draw_rows(sampler.query_count) + &offset)
        .with_custom_filter(|row| row >= other_count || row.is_multiple_of(5))
        .with_custom_filter(|row| row >= other_count || row.is_multiple_of(25))
}

/// The filters select all appended rows, which are in 20 new topics, or two of those topics.
fn generate_appended_topics(sampler: &Sampler) -> Dataset {
    let draw = |count| draw_offsets(sampler, count, 64, 0.5);
    let (centers, topics) = (draw(300), draw(20) * 1.4);
    let dataset = Dataset::draw(sampler, 600_000, &|count| {
        sampler.choose_rows(&centers, count) + draw(count)
    });
    let (built_count, count) = (dataset.rows.nrows(), sampler.scale_count(150_000));
    dataset
        .with_append(&(select_rows(&topics, (0..count).map(|it| it % 20)) + draw(count) * 0.3))
        .with_custom_filter(|row| row >= built_count)
        .with_custom_filter(|row| row >= built_count && (row - built_count) % 20 < 2)
}

/// A tenth of the rows are in long documents, which have centroids of their own. The filters select a
/// quarter of those documents, and all of them.
fn generate_tenants(sampler: &Sampler) -> Dataset {
    let draw = |count| draw_offsets(sampler, count, 128, 0.5);
    let long_count = sampler.scale_count(60_000);
    let mut documents = draw_documents(sampler, long_count, 150.0);
    let first_short = documents[long_count - 1] + 1;
    documents.extend((0..9 * long_count).map(|it| first_short + it / 40));
    let centers = draw(documents[documents.len() - 1] + 1);
    let queries = sampler.choose_rows(&centers, sampler.query_count);
    Dataset::new(select_rows(&centers, documents.iter().copied()) + draw(documents.len()) * 0.25)
        .with_queries("ordinary", queries + draw(sampler.query_count) * 0.25)
        .with_custom_filter(|row| row < long_count && documents[row].is_multiple_of(4))
        .with_custom_filter(|row| row < long_count)
}

/// Half of the rows are near-duplicates of 400 rows. The filter is independent of the vectors.
fn generate_duplicate_groups(sampler: &Sampler) -> Dataset {
    let draw = |count| draw_offsets(sampler, count, 384, 0.5);
    let centers = draw(10_000);
    let draw_rows = |count| sampler.choose_rows(&centers, count) + draw(count) * 0.25;
    let count = sampler.scale_count(200_000);
    let duplicates = sampler.choose_rows(&draw_rows(400), count) + draw(count) * 0.05;
    Dataset::draw(sampler, 200_000, &draw_rows)
        .with_rows(&duplicates)
        .with_custom_filter(|row| row % 50 == 0)
        .with_custom_filter(|row| row % 16 == 0)
}

/// The nearest rows of a query, which is a chunk of a further document, are those of one or two documents.
fn generate_long_documents(sampler: &Sampler) -> Dataset {
    let draw = |count| draw_offsets(sampler, count, 48, 0.1);
    let documents = draw_documents(sampler, sampler.scale_count(2_000_000), 130.0);
    let centers = draw(documents[documents.len() - 1] + 1);
    Dataset::new(select_rows(&centers, documents.iter().copied()) + draw(documents.len()) * 0.2)
        .with_affected_queries(draw(2 * sampler.query_count))
}

/// The source of [`generate_appended_source`] is in 30 segments, whose leaves mix its clusters.
fn generate_small_appends(sampler: &Sampler) -> Dataset {
    let draw = |count| draw_offsets(sampler, count, 64, 0.5);
    let (centers, offset) = (draw(300), normalize_rows(draw(1)) * 1.5);
    let draw_rows = |count| sampler.choose_rows(&centers, count) + draw(count);
    let dataset = Dataset::new(draw_rows(sampler.scale_count(600_000)))
        .with_affected_queries(draw_rows(sampler.query_count) + &offset);
    (0..30).fold(dataset, |dataset, _| {
        dataset.with_append(&(draw_rows(sampler.scale_count(5000)) + &offset))
    })
}
