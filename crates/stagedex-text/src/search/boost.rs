//! Factors that multiply the scores of rows. See `journal/boosts.md`.

use stagedex_core::{Result, RowAddress};

/// Each factor is from 1 to the request's `max_factor`. Addresses hold fragment ids, and have no order.
pub trait RowBoost: Sync {
    /// Returns the factor of each of `addresses`. It may read their values, so batches should be large.
    fn compute_factors(&self, addresses: &[RowAddress]) -> Result<Vec<f32>>;

    /// Returns at least the factor of each of `addresses`, without a read.
    fn bound_factors(&self, addresses: &[RowAddress]) -> Result<Vec<f32>>;
}
