//! What happens to a table after its build.

use ndarray::Axis;

use super::filters::{RowLabels, select_groups};
use super::geometry::Space;
use crate::dataset::Dataset;
use crate::sampler::{Matrix, Sampler};
use crate::selection::select_half_space;

/// Each appended row is `spread` times an ordinary row, plus the offset of one of the sources.
#[derive(Clone, Copy, Debug)]
pub struct Append {
    /// The share of the table's rows.
    share: f32,
    batch_count: usize,
    source_count: usize,
    /// Relative to the norm of a row.
    offset_length: f32,
    spread: f32,
}

impl Append {
    pub fn draw(sampler: &Sampler) -> Self {
        let (source_count, offset_length, spread) = match sampler.draw_index(4) {
            0 => (1, 0.0, 1.0),
            1 => (
                sampler.choose_value(&[1, 1, 3]),
                sampler.draw_log_uniform([0.5, 2.0]),
                1.0,
            ),
            _ => (
                sampler.choose_value(&[2, 8, 20, 100]),
                sampler.draw_log_uniform([0.7, 1.4]),
                sampler.draw_log_uniform([0.1, 0.6]),
            ),
        };
        Self {
            share: sampler.choose_value(&[0.0, 0.04, 0.1, 0.2, 0.3]),
            batch_count: sampler.choose_value(&[1, 2, 5]),
            source_count,
            offset_length,
            spread,
        }
    }

    pub fn count_rows(&self, table_row_count: usize) -> usize {
        (self.share * table_row_count as f32) as usize / self.batch_count * self.batch_count
    }

    /// Adds `row_count` rows with their labels, and queries that are like them.
    pub fn apply(
        &self,
        space: &Space<'_>,
        mut dataset: Dataset,
        labels: &mut RowLabels,
        row_count: usize,
    ) -> Dataset {
        if row_count == 0 {
            return dataset;
        }
        let offsets =
            space.draw_offsets(self.source_count) * self.offset_length * space.get_row_norm();
        for _ in 0..self.batch_count {
            let (mut rows, groups) = space.draw_rows(row_count / self.batch_count);
            let first_group = labels.groups.last().map_or(0, |last| last + 1);
            for (mut row, group) in rows.axis_iter_mut(Axis(0)).zip(groups) {
                let source = (first_group + group) as usize % self.source_count;
                row *= self.spread;
                row += &offsets.row(source);
                labels.groups.push(first_group + group);
                labels.sources.push(1 + source as u32);
            }
            dataset = dataset.with_append(&rows);
        }
        let query_count = space.sampler.query_count;
        let queries = space.draw_unseen_rows(query_count) * self.spread
            + space.sampler.choose_rows(&offsets, query_count);
        dataset.with_queries("appended", queries)
    }
}

/// Each value is the share of the rows that stay.
#[derive(Clone, Copy, Debug)]
pub enum Deletion {
    Random(f32),
    Groups(f32),
    Region(f32),
    /// Deletes only appended rows.
    Appended(f32),
}

impl Deletion {
    pub fn draw(sampler: &Sampler) -> Self {
        let share = sampler.draw_log_uniform([0.05, 0.9]);
        sampler.choose_value(&[
            Self::Random(1.0),
            Self::Random(1.0),
            Self::Random(share),
            Self::Groups(share),
            Self::Region(share),
            Self::Appended(share.powi(3) / 20.0),
        ])
    }

    /// Returns whether each row is live.
    pub fn select_rows(self, sampler: &Sampler, rows: &Matrix, labels: &RowLabels) -> Vec<bool> {
        let sources = labels.sources.iter();
        match self {
            Self::Random(share) => sources.map(|_| sampler.draw_fraction() < share).collect(),
            Self::Groups(share) => select_groups(sampler, labels, share, 1),
            Self::Region(share) => select_half_space(rows, share.into(), sampler),
            Self::Appended(share) => sources
                .map(|&source| source == 0 || sampler.draw_fraction() < share)
                .collect(),
        }
    }
}
