//! Seeded random matrices, with one vector in each row.

use std::cell::RefCell;

use ndarray::{Array2, Axis};
use rand::{Rng, SeedableRng};
use rand_distr::StandardNormal;
use rand_xoshiro::Xoshiro256PlusPlus;

pub type Matrix = Array2<f32>;

#[derive(Clone, Copy, clap::Args)]
pub struct SampleOptions {
    /// Multiplies the number of rows. A set of real embeddings can only shrink
    #[arg(long, default_value_t = Self::DEFAULT.size_factor)]
    pub size_factor: f64,
    /// Selects the generated rows, the queries and the filters
    #[arg(long, default_value_t = Self::DEFAULT.seed)]
    pub seed: u64,
    /// The number of queries of each kind
    #[arg(long, default_value_t = Self::DEFAULT.query_count)]
    pub query_count: usize,
}

impl SampleOptions {
    pub const DEFAULT: Self = Self {
        size_factor: 1.0,
        seed: 1,
        query_count: 250,
    };
}

/// Its methods take `&self`, so that several distributions can share it.
pub struct Sampler {
    random: RefCell<Xoshiro256PlusPlus>,
    size_factor: f64,
    pub query_count: usize,
}

impl Sampler {
    pub fn new(options: SampleOptions) -> Self {
        Self {
            random: Xoshiro256PlusPlus::seed_from_u64(options.seed).into(),
            size_factor: options.size_factor,
            query_count: options.query_count,
        }
    }

    /// Returns a sampler with the same options, whose values also depend on `stream`.
    pub fn fork_stream(&self, stream: u64) -> Self {
        let seed = self.random.borrow_mut().random::<u64>() ^ stream;
        Self {
            random: Xoshiro256PlusPlus::seed_from_u64(seed).into(),
            ..*self
        }
    }

    /// Multiplies `count` by the size factor.
    pub fn scale_count(&self, count: usize) -> usize {
        ((count as f64 * self.size_factor) as usize).max(1)
    }

    pub fn draw_fraction(&self) -> f32 {
        self.random.borrow_mut().random()
    }

    pub fn draw_index(&self, length: usize) -> usize {
        self.random.borrow_mut().random_range(0..length)
    }

    pub fn choose_value<T: Copy>(&self, values: &[T]) -> T {
        values[self.draw_index(values.len())]
    }

    pub fn draw_log_uniform(&self, [min, max]: [f32; 2]) -> f32 {
        min * (max / min).powf(self.draw_fraction())
    }

    /// The median is 1, and the logarithm has the standard deviation `deviation`.
    pub fn draw_log_normal(&self, deviation: f32) -> f32 {
        (deviation * self.random.borrow_mut().sample::<f32, _>(StandardNormal)).exp()
    }

    pub fn draw_normal(&self, row_count: usize, dimension: usize) -> Matrix {
        let mut random = self.random.borrow_mut();
        Matrix::from_shape_simple_fn((row_count, dimension), || random.sample(StandardNormal))
    }

    /// The variance of column `i`, from 1, is `1 / i`.
    pub fn draw_decaying(&self, row_count: usize, dimension: usize) -> Matrix {
        let scales = Matrix::from_shape_fn((1, dimension), |(_, column)| {
            (column as f32 + 1.0).powf(-0.5)
        });
        self.draw_normal(row_count, dimension) * scales
    }

    /// Samples `rows` with replacement.
    pub fn choose_rows(&self, rows: &Matrix, count: usize) -> Matrix {
        select_rows(rows, (0..count).map(|_| self.draw_index(rows.nrows())))
    }
}

pub fn select_rows(rows: &Matrix, indexes: impl Iterator<Item = usize>) -> Matrix {
    rows.select(Axis(0), &Vec::from_iter(indexes))
}

/// Repeats `rows` in order until there are `count`.
pub fn cycle_rows(rows: &Matrix, count: usize) -> Matrix {
    select_rows(rows, (0..rows.nrows()).cycle().take(count))
}

pub fn normalize_rows(mut rows: Matrix) -> Matrix {
    for mut row in rows.rows_mut() {
        row /= row.dot(&row).sqrt();
    }
    rows
}

pub fn reverse_columns(mut rows: Matrix) -> Matrix {
    rows.invert_axis(Axis(1));
    rows.as_standard_layout().into_owned()
}

pub fn get_row(rows: &Matrix, index: usize) -> &[f32] {
    rows.row(index)
        .to_slice()
        .expect("the matrix is in row-major order")
}
