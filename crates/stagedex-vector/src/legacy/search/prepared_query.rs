//! A query in a model's space.

use std::cell::OnceCell;

use crate::legacy::directory::List;
use crate::legacy::model::VectorModel;
use crate::transform::MAX_NORM;

use crate::search::query_vector::{Estimate, QueryVector, REFINE_ERROR};

pub struct PreparedQuery<'a> {
    pub model: &'a VectorModel,
    query: QueryVector<'a>,
    projected: OnceCell<Vec<f32>>,
}

impl<'a> std::ops::Deref for PreparedQuery<'a> {
    type Target = QueryVector<'a>;

    fn deref(&self) -> &Self::Target {
        &self.query
    }
}

impl<'a> PreparedQuery<'a> {
    pub fn new(model: &'a VectorModel, query: &[f32]) -> Self {
        let (transform, origin) = (&model.header.transform, &model.refine_origin);
        Self {
            model,
            query: QueryVector::new(transform, origin, model.shape.is_projected, query),
            projected: OnceCell::new(),
        }
    }

    /// The query in the scan space.
    #[inline]
    pub fn scan_vector(&self) -> &[f32] {
        match self.model.projection() {
            Some(projection) => self
                .projected
                .get_or_init(|| projection.project_query(&self.vector)),
            None => &self.vector,
        }
    }

    /// Returns the squared Euclidean distance to a centroid in the scan space.
    #[inline]
    pub fn compute_scan_distance(&self, partition: u32) -> f32 {
        match self.model.get_compact_centroid(partition as usize) {
            Some(centroid) => centroid
                .projected
                .compute_distance(self.model.kernels, self.scan_vector()),
            None => self
                .model
                .compute_centroid_distance(&self.vector, partition as usize),
        }
    }

    #[inline]
    pub fn compute_centroid_distance(&self, partition: u32) -> f32 {
        if self.is_dot {
            -self
                .model
                .compute_centroid_dot(&self.vector, partition as usize)
        } else {
            self.model
                .compute_centroid_distance(&self.vector, partition as usize)
        }
    }

    /// Returns the largest norm of a row of `list` in the model's space.
    #[inline]
    pub fn get_max_row_norm(&self, list: &List) -> f32 {
        self.model.get_centroid_norms().0[list.partition as usize] + list.max_radius.min(f32::MAX)
    }

    /// Returns whether the codes of `list` bound no inner product, because a row may be shortened.
    #[inline]
    pub fn is_unbounded(&self, list: &List) -> bool {
        self.is_dot && self.get_max_row_norm(list) >= MAX_NORM / 2.0
    }

    /// Returns the standard deviation that the scan codes and extensions of `list` inherit from the
    /// vectors that they encode, which are rounded and perhaps decoded from refine codes.
    pub fn compute_input_deviation(&self, list: &List, centroid_distance: f32) -> f32 {
        let row_norm = if self.is_dot {
            self.get_max_row_norm(list)
        } else {
            0.0
        };
        let mut squared_error = 0.0;
        if self.model.shape.is_projected {
            squared_error = (REFINE_ERROR * (self.refine_norm + row_norm)).powi(2);
        }
        self.compute_deviation(2.0 * centroid_distance, squared_error, row_norm)
    }

    /// See [`QueryVector::create_estimate`]. `partition` is that of the residual's centroid.
    #[inline]
    pub fn finish_distance(&self, distance: f32, squared_error: f32, partition: u32) -> Estimate {
        let centroid_norm = self
            .is_dot
            .then(|| self.model.get_centroid_norms().0[partition as usize]);
        self.create_estimate(distance, squared_error, centroid_norm.unwrap_or(0.0))
    }
}
