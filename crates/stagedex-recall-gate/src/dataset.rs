//! The rows of a table, and the queries for it.

use ndarray::Axis;

use crate::sampler::{Matrix, Sampler};
use crate::selection::Selection;

/// Returns the given number of new vectors.
pub trait Distribution: Fn(usize) -> Matrix {}

impl<F: Fn(usize) -> Matrix> Distribution for F {}

pub struct Dataset {
    /// The rows of the first build, and then those of each append.
    pub rows: Matrix,
    pub appended_row_counts: Vec<usize>,
    /// By kind. `ordinary` queries are distributed like most rows, and `affected` ones are those that
    /// the data set makes difficult.
    pub queries: Vec<(String, Matrix)>,
    /// The filters and deletes that are difficult on this data set. Each is judged by itself.
    pub selections: Vec<Selection>,
}

impl Dataset {
    pub fn new(rows: Matrix) -> Self {
        Self {
            rows,
            appended_row_counts: Vec::new(),
            queries: Vec::new(),
            selections: Vec::new(),
        }
    }

    /// Draws `row_count` rows, times the size factor, and the ordinary queries.
    pub fn draw(sampler: &Sampler, row_count: usize, draw_rows: &dyn Distribution) -> Self {
        Self::new(draw_rows(sampler.scale_count(row_count)))
            .with_queries("ordinary", draw_rows(sampler.query_count))
    }

    pub fn with_queries(mut self, kind: &str, queries: Matrix) -> Self {
        self.queries.push((kind.into(), queries));
        self
    }

    pub fn with_affected_queries(self, queries: Matrix) -> Self {
        self.with_queries("affected", queries)
    }

    /// Adds `row_count` rows, times the size factor, and affected queries of the same distribution.
    pub fn with_minority(
        self,
        sampler: &Sampler,
        row_count: usize,
        draw_rows: &dyn Distribution,
    ) -> Self {
        self.with_rows(&draw_rows(sampler.scale_count(row_count)))
            .with_affected_queries(draw_rows(sampler.query_count))
    }

    /// Like [`Self::with_minority`], but the rows are appended after the build.
    pub fn with_appended_minority(
        self,
        sampler: &Sampler,
        row_count: usize,
        draw_rows: &dyn Distribution,
    ) -> Self {
        self.with_append(&draw_rows(sampler.scale_count(row_count)))
            .with_affected_queries(draw_rows(sampler.query_count))
    }

    pub fn with_rows(mut self, rows: &Matrix) -> Self {
        self.rows
            .append(Axis(0), rows.view())
            .expect("the dimensions are equal");
        self
    }

    pub fn with_append(mut self, rows: &Matrix) -> Self {
        self.appended_row_counts.push(rows.nrows());
        self.with_rows(rows)
    }

    /// `is_match` takes a row's index.
    pub fn with_custom_filter(mut self, is_match: impl Fn(usize) -> bool) -> Self {
        self.selections.push(Selection {
            name: format!("filter_{}", self.selections.len() + 1),
            is_selected: (0..self.rows.nrows()).map(is_match).collect(),
            is_filter: true,
        });
        self
    }

    pub fn count_built_rows(&self) -> usize {
        self.rows.nrows() - self.appended_row_counts.iter().sum::<usize>()
    }
}
