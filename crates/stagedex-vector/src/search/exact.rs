//! Exact search over a table's own vectors, for flat and exhaustive scans.
//!
//! An `f32` estimate rejects most rows. The others are ranked in `f64`, in which no square or
//! product of `f32` values overflows or underflows.

use stagedex_core::{Metric, Result};
use stagedex_index::{Hit, RowBatch, RowFilter, read_key};

use crate::simd::{Kernels, LANE_COUNT};
use crate::vectors::{VectorColumn, check_query_dimension, check_query_values};

/// Below this, an `f32` sum may have lost terms to underflow.
const MIN_PRECISE_SUM: f64 = 1e-30;

/// Exact top-k search over a table's own vectors.
pub struct ExactSearch {
    kernels: Kernels,
    metric: Metric,
    query: Vec<f32>,
    query_norm: f64,
    /// Bounds the rounding error of an `f32` sum, relative to the sum of its terms' magnitudes.
    relative_error: f64,
    limit: usize,
    hits: Vec<Hit>,
    /// No row with a larger value is in the result.
    max_value: f64,
}

impl ExactSearch {
    pub fn new(vector: &[f32], metric: Metric, limit: usize) -> Result<Self> {
        check_query_values(vector, metric)?;
        let rounding_count = vector.len() / LANE_COUNT + 2 * LANE_COUNT;
        Ok(Self {
            kernels: Kernels::detect(),
            metric,
            query: vector.to_vec(),
            query_norm: compute_exact_dot(vector, vector).sqrt(),
            relative_error: rounding_count as f64 * f64::from(f32::EPSILON),
            limit,
            hits: Vec::new(),
            max_value: f64::INFINITY,
        })
    }

    /// `batch.columns` must be the vector column and the key column.
    pub fn add_batch(&mut self, batch: &RowBatch, filter: &dyn RowFilter) -> Result<()> {
        let vectors = VectorColumn::new(&batch.columns[0], self.metric)?;
        check_query_dimension(&self.query, vectors.dimension())?;
        for (row, &address) in batch.addresses.iter().enumerate() {
            let Some(vector) = vectors.get_vector(row) else {
                continue;
            };
            if self.is_too_far(vector) || !filter.contains(address) {
                continue;
            }
            let value = self.compute_value(vector);
            if value > self.max_value {
                continue;
            }
            self.hits.push(Hit {
                address,
                key: read_key(&batch.columns[1], row)?,
                value,
            });
            if self.hits.len() / 2 >= self.limit {
                self.truncate_hits();
            }
        }
        Ok(())
    }

    /// Returns the best `limit` hits by ascending value and then key.
    pub fn finish(mut self) -> Vec<Hit> {
        self.truncate_hits();
        self.hits.sort_unstable_by(Hit::compare_ascending);
        self.hits
    }

    fn truncate_hits(&mut self) {
        if self.hits.len() > self.limit {
            let (_, next, _) = self
                .hits
                .select_nth_unstable_by(self.limit, Hit::compare_ascending);
            self.max_value = next.value;
            self.hits.truncate(self.limit);
        }
    }

    /// Returns whether the value of `vector` exceeds `max_value` by more than any rounding error.
    #[inline]
    fn is_too_far(&self, vector: &[f32]) -> bool {
        let (kernels, relative_error) = (self.kernels, self.relative_error);
        if self.metric == Metric::L2 {
            let distance = kernels.compute_squared_distance(&self.query, vector);
            let lower_bound = f64::from(distance.min(f32::MAX)) * (1.0 - relative_error);
            return lower_bound > self.max_value.max(MIN_PRECISE_SUM);
        }
        let product = f64::from(kernels.compute_dot(&self.query, vector));
        let squared_norm = f64::from(kernels.compute_dot(vector, vector));
        let norm_product = self.query_norm * squared_norm.sqrt();
        let min_product = match self.metric {
            Metric::Dot => -self.max_value,
            _ => (1.0 - self.max_value) * norm_product,
        };
        product + relative_error * norm_product < min_product
            && (product + norm_product).is_finite()
            && squared_norm.min(norm_product) > MIN_PRECISE_SUM
    }

    fn compute_value(&self, vector: &[f32]) -> f64 {
        match self.metric {
            Metric::L2 => sum_terms(&self.query, vector, |a, b| (a - b).powi(2)),
            // Negation would give -0.0, which sorts before 0.0.
            Metric::Dot => 0.0 - compute_exact_dot(&self.query, vector),
            Metric::Cosine => {
                // `1 - cosine` cancels for near rows; the distance of unit vectors does not.
                let query_factor = self.query_norm.recip();
                let row_factor = compute_exact_dot(vector, vector).sqrt().recip();
                let compute_term = |a: f64, b: f64| (a * query_factor - b * row_factor).powi(2);
                round_cosine_distance(0.5 * sum_terms(&self.query, vector, compute_term))
            }
        }
    }
}

/// Removes the rounding error of the normalization, so that multiples of one vector tie.
fn round_cosine_distance(distance: f64) -> f64 {
    const DROPPED_BITS: u64 = (1 << 16) - 1;
    if distance < 1e-28 {
        return 0.0;
    }
    f64::from_bits((distance.to_bits() + DROPPED_BITS / 2) & !DROPPED_BITS)
}

pub(super) fn compute_exact_dot(a: &[f32], b: &[f32]) -> f64 {
    sum_terms(a, b, |a, b| a * b)
}

#[inline]
fn sum_terms(a: &[f32], b: &[f32], compute_term: impl Fn(f64, f64) -> f64) -> f64 {
    let mut sums = [0.0; 8];
    for (a, b) in a.chunks(sums.len()).zip(b.chunks(sums.len())) {
        for ((sum, &a), &b) in sums.iter_mut().zip(a).zip(b) {
            *sum += compute_term(a.into(), b.into());
        }
    }
    sums.iter().sum()
}
