//! Tables under dot whose sources differ in density and in length (A100).
//!
//! The loss depends on where the sources lie, so each case uses a random stream in which it showed.

use stagedex_core::Metric;

use super::uneven_rounds::{draw_documents, draw_offsets};
use crate::case::Case;
use crate::dataset::Dataset;
use crate::sampler::{Matrix, Sampler, select_rows};

pub fn list_cases() -> Vec<Case> {
    let cases = [
        Case::new("mixed_dense_appends", generate_dense_appends),
        Case::new("mixed_offset_documents", generate_offset_documents),
        Case::new("mixed_long_rows", generate_long_rows).with_shards(2),
    ];
    cases
        .map(|case| case.expand_metrics(&[Metric::Dot]))
        .concat()
}

/// Documents on topics that share an offset.
struct Source<'a> {
    sampler: &'a Sampler,
    topics: Matrix,
    /// The distance of a document from its topic.
    spread: f32,
}

impl<'a> Source<'a> {
    /// `scale` multiplies the topics and the spread.
    fn new(
        sampler: &'a Sampler,
        (topic_count, dimension): (usize, usize),
        [offset_length, spread, scale]: [f32; 3],
    ) -> Self {
        let draw = |count| draw_offsets(sampler, count, dimension, 0.5);
        Self {
            sampler,
            topics: (draw(topic_count) + draw(1) * offset_length) * scale,
            spread: spread * scale,
        }
    }

    fn draw_noise(&self, count: usize, length: f32) -> Matrix {
        draw_offsets(self.sampler, count, self.topics.ncols(), 0.5) * length
    }

    fn draw_centers(&self, count: usize) -> Matrix {
        self.sampler.choose_rows(&self.topics, count) + self.draw_noise(count, self.spread)
    }

    /// Returns `row_count` chunks, times the size factor, each at about `noise` from its document.
    fn draw_chunks(&self, row_count: usize, median_length: f32, noise: f32) -> Matrix {
        let count = self.sampler.scale_count(row_count);
        let documents = draw_documents(self.sampler, count, median_length);
        let centers = self.draw_centers(documents[count - 1] + 1);
        select_rows(&centers, documents.into_iter()) + self.draw_noise(count, noise)
    }

    fn draw_queries(&self) -> Matrix {
        let count = 2 * self.sampler.query_count;
        self.draw_centers(count) + self.draw_noise(count, 0.3)
    }
}

/// Many leaves of the dense sources are near the query, but its hits are long, diffuse, built rows.
fn generate_dense_appends(sampler: &Sampler) -> Dataset {
    let sampler = &sampler.fork_stream(25);
    let create_source = |topic_count, shape| Source::new(sampler, (topic_count, 48), shape);
    let dense = create_source(30, [2.0, 0.4, 0.5]);
    let appended = create_source(30, [2.0, 0.8, 0.5]);
    Dataset::new(dense.draw_chunks(64_000, 4.0, 0.02))
        .with_rows(&create_source(300, [0.5, 0.4, 1.5]).draw_chunks(208_000, 400.0, 0.15))
        .with_rows(&create_source(300, [0.5, 1.2, 1.5]).draw_chunks(256_000, 0.0, 0.4))
        .with_append(&appended.draw_chunks(80_000, 15.0, 0.02))
        .with_append(&appended.draw_chunks(75_000, 15.0, 0.02))
        .with_affected_queries(dense.draw_queries())
}

/// Appended documents of near-duplicates are far outside the radii of their partitions.
fn generate_offset_documents(sampler: &Sampler) -> Dataset {
    let sampler = &sampler.fork_stream(2);
    let create_source = |topic_count, shape| Source::new(sampler, (topic_count, 16), shape);
    let appended = create_source(30, [2.0, 0.15, 1.5]);
    let dataset = Dataset::new(create_source(3, [0.0, 1.2, 1.0]).draw_chunks(260_000, 0.0, 0.02))
        .with_affected_queries(create_source(30, [0.0, 0.15, 1.0]).draw_queries());
    (0..8).fold(dataset, |dataset, _| {
        dataset.with_append(&appended.draw_chunks(20_000, 400.0, 0.02))
    })
}

/// The queries are in dense topics, whose partitions precede those of long, diffuse hits.
fn generate_long_rows(sampler: &Sampler) -> Dataset {
    let sampler = &sampler.fork_stream(6);
    let create_source = |topic_count, shape| Source::new(sampler, (topic_count, 32), shape);
    let dense = create_source(3, [2.0, 0.8, 0.5]);
    let rows = Dataset::new(dense.draw_chunks(170_000, 15.0, 0.4))
        .with_rows(&create_source(300, [0.0, 1.2, 1.5]).draw_chunks(220_000, 4.0, 0.02))
        .with_rows(&create_source(3, [1.0, 0.15, 0.5]).draw_chunks(80_000, 0.0, 0.02))
        .with_rows(&create_source(3, [0.5, 0.4, 0.5]).draw_chunks(200_000, 4.0, 0.4))
        .rows;
    // Each shard gets half of each source.
    let indexes = [0, 1].map(|first| (first..rows.nrows()).step_by(2));
    Dataset::new(select_rows(&rows, indexes.into_iter().flatten()))
        .with_affected_queries(dense.draw_queries())
        .with_custom_filter(|row| row / 4 % 10 == 0)
}
