//! A borrowed row-major matrix.

use std::ops::Range;
use std::slice::ChunksExact;

#[derive(Clone, Copy)]
pub struct Matrix<'a> {
    pub values: &'a [f32],
    /// The length of a row; at least 1.
    pub dimension: usize,
}

impl<'a> Matrix<'a> {
    pub fn new(values: &'a [f32], dimension: usize) -> Self {
        Self { values, dimension }
    }

    pub fn row_count(self) -> usize {
        self.values.len() / self.dimension
    }

    pub fn rows(self) -> ChunksExact<'a, f32> {
        self.values.chunks_exact(self.dimension)
    }

    #[inline(always)]
    pub fn get_row(self, row: usize) -> &'a [f32] {
        &self.values[row * self.dimension..][..self.dimension]
    }

    pub fn slice_rows(self, rows: Range<usize>) -> Self {
        let values = &self.values[rows.start * self.dimension..rows.end * self.dimension];
        Self { values, ..self }
    }

    /// Returns consecutive parts of at most `row_count` rows.
    pub fn split_rows(self, row_count: usize) -> impl Iterator<Item = Self> {
        let chunks = self.values.chunks(row_count * self.dimension);
        chunks.map(move |values| Self { values, ..self })
    }

    pub fn list_row_indexes(self) -> Vec<u32> {
        (0..self.row_count() as u32).collect()
    }

    /// Returns the median of each column over at most `sample_count` evenly spaced rows, or zeros
    /// if there are no rows. Unlike a mean, it stays among the rows when some are outliers.
    pub fn estimate_median(self, sample_count: usize) -> Vec<f32> {
        let count = sample_count.min(self.row_count());
        if count == 0 {
            return vec![0.0; self.dimension];
        }
        let rows = (0..count).map(|index| self.get_row(index * self.row_count() / count));
        let rows: Vec<_> = rows.collect();
        let mut values = Vec::with_capacity(count);
        let find_median = |column: usize| {
            values.clear();
            values.extend(rows.iter().map(|row| row[column]));
            *values.select_nth_unstable_by(count / 2, f32::total_cmp).1
        };
        (0..self.dimension).map(find_median).collect()
    }
}

/// Reorders `values`, and returns the one that about `fraction` of them are below, or zero if there
/// are none.
pub fn find_quantile(values: &mut [f32], fraction: f32) -> f32 {
    let Some(last_index) = values.len().checked_sub(1) else {
        return 0.0;
    };
    let index = last_index.min((fraction * values.len() as f32) as usize);
    *values.select_nth_unstable_by(index, f32::total_cmp).1
}
