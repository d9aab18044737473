//! Finds the exact neighbors of the held-out rows and the sampled queries while a shuffle reads the table.
//!
//! It also plants neighbors. A few rows may share an offset outside the principal axes, which decide
//! their partitions, and no held-out row need be among them. So sampled rows are given a query's values
//! outside those axes, and those that would then be its hits show how far such a family is spread.

use rand::Rng;
use rand::rngs::SmallRng;
use serde::{Deserialize, Serialize};
use stagedex_core::RowAddress;

use super::neighbor_filter::{NeighborFilter, RowTile};
use super::sample::HeldOutRows;
use super::step::Step;
use crate::calibration::CALIBRATED_LIMIT;
use crate::matrix::Matrix;
use crate::model::VectorModel;
use crate::search::query_vector::QueryVector;

/// More than the hits, so that the gaps after the last one are known.
const NEIGHBOR_COUNT: usize = 16;
/// The number of rows that are tried as planted neighbors of each query.
pub const PLANTING_TRIAL_COUNT: f64 = 128.0;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Neighbor {
    pub shard: u32,
    pub row: u32,
    pub distance: f32,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct QueryNeighbors {
    /// In order of distance.
    pub nearest: Vec<Neighbor>,
    /// With the distances that they would have.
    pub planted: Vec<Neighbor>,
}

impl QueryNeighbors {
    fn get_distance(&self, rank: usize) -> f32 {
        self.nearest
            .get(rank - 1)
            .map_or(f32::INFINITY, |it| it.distance)
    }
}

/// One entry for each of [`HeldOutRows::iterate_queries`].
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Neighbors(pub Vec<QueryNeighbors>);

impl Neighbors {
    pub fn merge(&mut self, other: Self) {
        self.0
            .resize_with(self.0.len().max(other.0.len()), QueryNeighbors::default);
        for (query, other) in self.0.iter_mut().zip(other.0) {
            query.nearest.extend(other.nearest);
            query
                .nearest
                .sort_by(|a, b| a.distance.total_cmp(&b.distance));
            query.nearest.truncate(NEIGHBOR_COUNT);
            let hit_distance = query.get_distance(CALIBRATED_LIMIT);
            query.planted.extend(other.planted);
            query.planted.retain(|it| it.distance < hit_distance);
        }
    }
}

struct Query<'a> {
    vector: QueryVector<'a>,
    /// That of a held-out row, which is not its own neighbor.
    address: Option<RowAddress>,
    /// The coordinates of `vector` on the planting axes.
    head: Vec<f32>,
    /// The distance that a row with the held-out row's tail has outside those axes.
    tail_distance: f32,
}

pub struct NeighborSearch<'a> {
    model: &'a VectorModel,
    shard: u32,
    queries: Vec<Query<'a>>,
    /// The first queries are held-out rows, and only those get planted neighbors.
    held_out_count: usize,
    planting_axes: Vec<f32>,
    /// The mean number of queries for which one row is planted.
    trial_rate: f64,
    random: SmallRng,
    filter: NeighborFilter,
    neighbors: Neighbors,
}

impl<'a> NeighborSearch<'a> {
    /// Returns `None` without held-out rows.
    pub fn new(step: Step<'_>, model: &'a VectorModel, held_out: HeldOutRows) -> Option<Self> {
        let (kernels, transform, dimension) = (
            model.kernels,
            &model.header.transform,
            model.shape.dimension,
        );
        let axes = Matrix::new(&held_out.planting_axes, dimension);
        let project_vector = |vector: &[f32]| {
            Vec::from_iter(axes.rows().map(|axis| kernels.compute_dot(axis, vector)))
        };
        let (mut queries, mut vectors) = (Vec::new(), Vec::new());
        for (values, address) in held_out.iterate_queries() {
            let vector =
                QueryVector::new(transform, &model.origin, model.shape.is_projected, values);
            let (head, mut tail_distance) = (project_vector(&vector.vector), 0.0);
            if vector.is_dot {
                let mut own_row = Vec::new();
                transform.append_row(kernels, values, &mut own_row);
                tail_distance = kernels.compute_dot(&head, &project_vector(&own_row))
                    - kernels.compute_dot(&vector.vector, &own_row);
            }
            vectors.extend_from_slice(&vector.vector);
            queries.push(Query {
                vector,
                address,
                head,
                tail_distance,
            });
        }
        let is_dot = queries.first()?.vector.is_dot;
        let mut filter = NeighborFilter::new(model, Matrix::new(&vectors, dimension), is_dot);
        for (threshold, query) in filter.thresholds.iter_mut().zip(&queries) {
            // The search for a query that is out of range is exact.
            if !query.vector.is_out_of_range() {
                *threshold = f32::NEG_INFINITY;
            }
        }
        let trial_count = if axes.values.is_empty() {
            0.0
        } else {
            PLANTING_TRIAL_COUNT
        };
        Some(Self {
            model,
            shard: step.range_index,
            trial_rate: trial_count * held_out.rows.len() as f64 / step.plan.row_count as f64,
            random: step.create_random(),
            filter,
            neighbors: Neighbors(vec![QueryNeighbors::default(); queries.len()]),
            queries,
            held_out_count: held_out.rows.len(),
            planting_axes: held_out.planting_axes,
        })
    }

    /// `rows` has the number and the address of each row of `tile`.
    pub fn add_rows(&mut self, tile: RowTile<'_>, rows: &[(u32, RowAddress)]) {
        let mut pairs = Vec::new();
        self.filter.find_pairs(tile, &mut pairs);
        for (index, query) in pairs {
            let (row, address) = rows[index];
            if self.queries[query].address != Some(address) {
                self.offer_neighbor(query, tile.vectors.get_row(index), row);
            }
        }
        for (vector, &(row, _)) in tile.vectors.rows().zip(rows) {
            let trial_count = (self.trial_rate + self.random.random::<f64>()) as usize;
            if trial_count > 0 {
                self.plant_row(vector, row, trial_count);
            }
        }
    }

    pub fn finish(self) -> Neighbors {
        let mut neighbors = Neighbors::default();
        neighbors.merge(self.neighbors);
        neighbors
    }

    fn compute_distance(&self, query: &[f32], vector: &[f32]) -> f32 {
        if self.queries[0].vector.is_dot {
            -self.model.kernels.compute_dot(query, vector)
        } else {
            self.model.kernels.compute_squared_distance(query, vector)
        }
    }

    fn offer_neighbor(&mut self, index: usize, vector: &[f32], row: u32) {
        let query = &self.queries[index].vector;
        let distance = self.compute_distance(&query.vector, vector);
        let neighbors = &mut self.neighbors.0[index];
        if distance >= neighbors.get_distance(NEIGHBOR_COUNT) {
            return;
        }
        let rank = neighbors
            .nearest
            .partition_point(|it| it.distance <= distance);
        neighbors.nearest.insert(
            rank,
            Neighbor {
                shard: self.shard,
                row,
                distance,
            },
        );
        neighbors.nearest.truncate(NEIGHBOR_COUNT);
        let max_distance = neighbors.get_distance(NEIGHBOR_COUNT);
        self.filter.thresholds[index] = if query.is_dot {
            -max_distance
        } else {
            0.5 * (query.norm.powi(2) - max_distance)
        };
    }

    fn plant_row(&mut self, vector: &[f32], row: u32, trial_count: usize) {
        let axes = self.planting_axes.chunks_exact(vector.len());
        let head = Vec::from_iter(axes.map(|axis| self.model.kernels.compute_dot(axis, vector)));
        for _ in 0..trial_count {
            let index = self.random.random_range(0..self.held_out_count);
            let distance = self.compute_distance(&self.queries[index].head, &head)
                + self.queries[index].tail_distance;
            self.neighbors.0[index].planted.push(Neighbor {
                shard: self.shard,
                row,
                distance,
            });
        }
    }
}
