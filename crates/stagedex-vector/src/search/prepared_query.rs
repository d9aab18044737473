//! A query in a model's space and in its code space.

use std::ops::Deref;

use super::query_vector::QueryVector;
use crate::model::VectorModel;

/// Under dot, the cosine with the query that orders partitions by the products of their best rows.
const PARTITION_COSINE: f32 = 0.3;

pub struct PreparedQuery<'a> {
    pub model: &'a VectorModel,
    query: QueryVector<'a>,
    pub code_vector: Vec<f32>,
    /// Under dot, [`VectorModel::origin`] in the code space.
    pub code_origin: Vec<f32>,
}

impl<'a> Deref for PreparedQuery<'a> {
    type Target = QueryVector<'a>;

    fn deref(&self) -> &Self::Target {
        &self.query
    }
}

impl<'a> PreparedQuery<'a> {
    pub fn new(model: &'a VectorModel, vector: &[f32]) -> Self {
        let query = QueryVector::new(
            &model.header.transform,
            &model.origin,
            model.shape.is_projected,
            vector,
        );
        let convert_vector = |vector: &[f32]| match &model.projection {
            Some(projection) => projection.project_query(vector),
            None => vector.to_vec(),
        };
        Self {
            model,
            code_vector: convert_vector(&query.vector),
            code_origin: if query.is_dot {
                convert_vector(&model.origin)
            } else {
                Vec::new()
            },
            query,
        }
    }

    pub fn routing_vector(&self) -> &[f32] {
        &self.code_vector[..self.model.shape.get_routing_dimension()]
    }

    #[inline]
    pub fn compute_centroid_distance(&self, centroid: u32) -> f32 {
        if self.is_dot {
            -self
                .model
                .compute_centroid_dot(&self.vector, centroid as usize)
        } else {
            self.model
                .compute_centroid_distance(&self.vector, centroid as usize)
        }
    }

    /// Returns what the score of `partition` has beside the distance of its centroid.
    #[inline]
    pub fn get_partition_bias(&self, partition: usize) -> f32 {
        if self.is_dot {
            -PARTITION_COSINE * self.model.header.squared_radii[partition].sqrt()
        } else {
            0.0
        }
    }

    /// Returns the value by which partitions are ordered.
    pub fn compute_partition_score(&self, partition: u32, buffer: &mut Vec<f32>) -> f32 {
        let (kernels, vector) = (self.model.kernels, self.routing_vector());
        let centroid = &self.model.get_code_centroid(partition as usize, buffer)[..vector.len()];
        let distance = if self.is_dot {
            -kernels.compute_dot(vector, centroid)
        } else {
            kernels.compute_squared_distance(vector, centroid)
        };
        distance + self.get_partition_bias(partition as usize)
    }
}
