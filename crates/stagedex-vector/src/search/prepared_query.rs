//! A query in a model's space and in its code space.

use std::ops::Deref;

use super::query_vector::QueryVector;
use crate::model::VectorModel;

/// The second score of a partition is the distance of a row whose residual has this cosine with the query's.
const ROW_COSINE: f32 = 0.2;
/// Under dot, both scores are the products of rows whose residuals have these cosines with the query.
pub const DOT_COSINES: [f32; 2] = [0.3, 0.1];

/// The values by which partitions are ordered. The first suits hits that are much nearer to the query than
/// the other rows of their partitions. The second suits the other hits: the centroid of a wide partition is
/// nearer than its rows, while that of one document is as far as its rows.
pub type PartitionScores = [f32; 2];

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

    /// `distance` is that of the partition's centroid in the routing space.
    #[inline]
    pub fn score_partition(&self, partition: usize, distance: f32) -> PartitionScores {
        self.score_centroid(distance, self.model.header.squared_radii[partition])
    }

    /// Like [`Self::score_partition`], for a partition of `squared_radius`.
    #[inline(always)]
    pub fn score_centroid(&self, distance: f32, squared_radius: f32) -> PartitionScores {
        let scores = if self.is_dot {
            DOT_COSINES.map(|cosine| distance - cosine * squared_radius.sqrt())
        } else {
            let product = ROW_COSINE * (distance * squared_radius).max(0.0).sqrt();
            [distance, distance + squared_radius - 2.0 * product]
        };
        scores.map(|score| score.min(f32::MAX))
    }

    /// Returns the distance of the centroid of `partition` in the routing space.
    pub fn compute_routing_distance(&self, partition: usize, buffer: &mut Vec<f32>) -> f32 {
        let (kernels, vector) = (self.model.kernels, self.routing_vector());
        let centroid = &self.model.get_code_centroid(partition, buffer)[..vector.len()];
        if self.is_dot {
            -kernels.compute_dot(vector, centroid)
        } else {
            kernels.compute_squared_distance(vector, centroid)
        }
    }
}
