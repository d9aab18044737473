//! The estimate of `y·r` in one band, for a query's residual `y` and a row's residual `r`.
//!
//! In a band of `n` dimensions whose code keeps the share `f` of the variance, the estimate is unbiased
//! and has the variance `|y|² |r|² (1 / f - 1) / n`, with the norms of that band. The only randomness is
//! that of the band's axes, so this holds for any row and any query.

use super::query_vector::QueryVector;
use crate::kernels::{BandTerms, QueryBand};
use crate::shape::Band;

/// The factors that are the same for all centroids.
#[derive(Clone, Copy)]
pub struct BandModel {
    pub band: Band,
    step_factor: f32,
    middle_level: f32,
    norm_variance: f32,
    step_variance: f32,
}

impl BandModel {
    pub fn new(band: Band, query: &QueryVector<'_>) -> Self {
        let (weight, kept_share) = (query.get_product_weight(), band.get_kept_share());
        let (variance, dimension) = (
            weight * weight / kept_share,
            query.error_dimension.min(band.dimension as f32),
        );
        Self {
            band,
            step_factor: weight * band.get_unit_scale(),
            middle_level: band.get_middle_level(),
            norm_variance: variance * (1.0 - kept_share) / dimension,
            step_variance: variance / 12.0,
        }
    }

    #[inline]
    pub fn create_terms(
        &self,
        QueryBand {
            step,
            sum,
            squared_norm,
        }: QueryBand,
    ) -> BandTerms {
        let factor = step * self.step_factor;
        BandTerms {
            factor,
            offset: -factor * self.middle_level * sum,
            variance: squared_norm * self.norm_variance + step * step * self.step_variance,
        }
    }
}
