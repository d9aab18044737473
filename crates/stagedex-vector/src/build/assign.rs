//! Finds the nearest partition of each row among the partitions of its nearest groups.
//!
//! A row probes its nearest group, and those of the next ones whose border with that group is near.
//! It is quantized once, relative to the model's center, for all of its groups. If it proves to be
//! so near a centroid that this was too coarse, it is compared again, relative to each group.

use bytemuck::cast;

use crate::compact_centroid::CompactVector;
use crate::item::Item;
use crate::kernels::{CentroidMatrix, DistanceScratch, QuantizedRows};
use crate::matrix::Matrix;
use crate::model::VectorModel;
use crate::simd::{as_lanes, define_kernel, prefetch_unaligned};
use crate::transform::ZEROS;

const MAX_PROBED_GROUP_COUNT: usize = 8;
/// A group is probed if the row's distance to the bisector between it and the nearest group is below
/// this fraction of the row's distance to the nearest group. See `journal/vector-training.md`.
const MAX_BORDER_RATIO: f32 = 0.17;
/// Above this squared distance, relative to the row's squared norm over the root of the dimension,
/// the error of a distance is at most a few percent.
const MIN_PRECISE_DISTANCE: f32 = 0.5;
/// The second partition of a row is one of this many of its nearest, of which each group supplies at
/// most half.
const CANDIDATE_COUNT: usize = 8;
const UNASSIGNED: (f32, u32) = (f32::INFINITY, 0);

#[derive(Clone, Copy)]
pub struct RowPartitions {
    pub nearest: u32,
    /// `None` if the model stores one copy of each row, or has one partition.
    pub second: Option<u32>,
}

pub struct Assigner<'a> {
    model: &'a VectorModel,
    center: &'static [f32],
    group_centroids: &'a [f32],
    top_level: CentroidMatrix,
    /// The centroids of each group relative to `center`, built on first use.
    group_matrices: Vec<Option<CentroidMatrix>>,
    /// For each group, its distances to all groups, computed on first use.
    group_distances: Vec<Vec<f32>>,
    scratch: DistanceScratch,
    /// The squared distances and the indexes of each row's nearest groups, nearest first.
    nearest_groups: Vec<(f32, u32)>,
    /// The rows that probe each group. A group's centroids then stay in cache for all of them.
    group_rows: Vec<Vec<u32>>,
    /// The squared distance and the partition of each row.
    nearest: Vec<(f32, u32)>,
    /// For two copies, the nearest partitions of each row, in order.
    candidates: Vec<[Item; CANDIDATE_COUNT]>,
}

#[inline(always)]
fn keep_nearer(nearest: &mut (f32, u32), distance: f32, partition: usize) {
    let candidate = (distance, partition as u32);
    *nearest = std::hint::select_unpredictable(distance < nearest.0, candidate, *nearest);
}

define_kernel! {
    /// Inserts each of `items` among the sorted candidates of its row. No position depends on another,
    /// so they compile to vector instructions.
    fn insert_candidates(_simd, items: &[(u32, Item)], candidates: &mut [[Item; CANDIDATE_COUNT]]) {
        for &(row, item) in items {
            let (old, new) = (candidates[row as usize], &mut candidates[row as usize]);
            let mut previous = [item; CANDIDATE_COUNT];
            previous[1..].copy_from_slice(&old[..CANDIDATE_COUNT - 1]);
            for index in 0..CANDIDATE_COUNT {
                new[index] = item.clamp_between(previous[index], old[index]);
            }
        }
    }
}

define_kernel! {
    /// Returns the inner products of the residuals of `vector` from `centroids` with the first of them.
    fn multiply_residuals(simd, vector: &[f32], centroids: &[CompactVector<'_>; CANDIDATE_COUNT]) -> [f32; CANDIDATE_COUNT] {
        let (vector, zeros) = (as_lanes(vector), simd.splat(0.0));
        let (mut sums, mut codes) = ([zeros; CANDIDATE_COUNT], [&[][..]; CANDIDATE_COUNT]);
        for (code, centroid) in codes.iter_mut().zip(centroids) {
            *code = &as_lanes(centroid.code)[..vector.len()];
        }
        for (index, &values) in vector.iter().enumerate() {
            let mut residuals = [zeros; CANDIDATE_COUNT];
            for candidate in 0..CANDIDATE_COUNT {
                let (code, factor) = (simd.widen_bytes(codes[candidate][index]), simd.splat(-centroids[candidate].step));
                residuals[candidate] = simd.multiply_add(code, factor, cast(values));
                sums[candidate] = simd.multiply_add(residuals[candidate], residuals[0], sums[candidate]);
            }
        }
        let mut products = [0.0; CANDIDATE_COUNT];
        for (product, sum) in products.iter_mut().zip(sums) {
            *product = simd.reduce_sum(sum);
        }
        products
    }
}

impl<'a> Assigner<'a> {
    pub fn new(model: &'a VectorModel) -> Self {
        let center = &ZEROS[..model.shape.get_routing_dimension()];
        let group_centroids = model.get_routing_groups().values;
        Self {
            model,
            top_level: CentroidMatrix::with_origin(
                model.kernels,
                Matrix::new(group_centroids, center.len()),
                center,
            ),
            group_centroids,
            center,
            group_matrices: (0..model.group_count()).map(|_| None).collect(),
            group_distances: vec![Vec::new(); model.group_count()],
            scratch: DistanceScratch::default(),
            nearest_groups: Vec::new(),
            group_rows: vec![Vec::new(); model.group_count()],
            nearest: Vec::new(),
            candidates: Vec::new(),
        }
    }

    /// Returns the partitions of each of `vectors`, whose first values are those of the routing space.
    /// `quantized` has those values, relative to the model's center.
    pub fn assign_rows(
        &mut self,
        vectors: Matrix<'_>,
        quantized: &QuantizedRows,
    ) -> Vec<RowPartitions> {
        let (shape, row_count) = (self.model.shape, vectors.row_count());
        let rows = vectors
            .rows()
            .map(|row| &row[..shape.get_routing_dimension()]);
        self.nearest.clear();
        self.nearest.resize(row_count, UNASSIGNED);
        self.candidates.clear();
        self.candidates.resize(
            (shape.get_copy_count() - 1) * row_count,
            [Item::new(f32::INFINITY, 0); CANDIDATE_COUNT],
        );
        self.route_rows(vectors, quantized);
        self.search_groups(quantized);
        // Training gives rows that are so near their centroids no projection.
        if !shape.is_projected {
            self.repeat_imprecise_rows(vectors, quantized);
        }
        let mut assigned = Vec::with_capacity(row_count);
        let mut upcoming = self.prefetch_candidates(0);
        for (row, vector) in rows.enumerate() {
            let centroids = std::mem::replace(&mut upcoming, self.prefetch_candidates(row + 1));
            assigned.push(match centroids {
                Some(centroids) => {
                    self.choose_partitions(vector, &self.candidates[row], &centroids)
                }
                None => RowPartitions {
                    nearest: self.nearest[row].1,
                    second: None,
                },
            });
        }
        assigned
    }

    /// Starts loading the projected centroids of the candidates of `row`, and returns them.
    #[inline]
    fn prefetch_candidates(&self, row: usize) -> Option<[CompactVector<'a>; CANDIDATE_COUNT]> {
        let mut centroids = [CompactVector {
            step: 0.0,
            code: &[],
        }; CANDIDATE_COUNT];
        for (candidate, centroid) in self.candidates.get(row)?.iter().zip(&mut centroids) {
            *centroid = self
                .model
                .get_compact_centroid(candidate.id() as usize)?
                .projected;
            prefetch_unaligned(bytemuck::cast_slice(&centroid.code[..self.center.len()]));
        }
        Some(centroids)
    }

    /// A query misses a row's nearest partition if it is parallel to the row's residual. So the second
    /// one should have a residual that is short and orthogonal to the first. This is the loss of SOAR.
    fn choose_partitions(
        &self,
        vector: &[f32],
        candidates: &[Item; CANDIDATE_COUNT],
        centroids: &[CompactVector<'_>; CANDIDATE_COUNT],
    ) -> RowPartitions {
        let products = self.model.kernels.multiply_residuals(vector, centroids);
        let inverse_norm = products[0].max(1e-30).sqrt().recip();
        let others = candidates.iter().zip(products).skip(1);
        let losses = others
            .filter(|(it, _)| it.priority() < f32::INFINITY)
            .map(|(it, product)| {
                Item::new(it.priority() + (inverse_norm * product).powi(2), it.id())
            });
        RowPartitions {
            nearest: candidates[0].id(),
            second: losses.min().map(Item::id),
        }
    }

    fn route_rows(&mut self, vectors: Matrix<'_>, quantized: &QuantizedRows) {
        self.group_rows.iter_mut().for_each(Vec::clear);
        let count = MAX_PROBED_GROUP_COUNT.min(self.model.group_count());
        let (kernels, centroids) = (
            self.model.kernels,
            Matrix::new(self.group_centroids, self.center.len()),
        );
        self.nearest_groups
            .resize(vectors.row_count() * count, UNASSIGNED);
        let mut lengths = vec![0u8; vectors.row_count()];
        self.top_level.visit_nearest_quantized(
            quantized,
            &vectors.list_row_indexes(),
            count,
            &mut self.scratch,
            |row, group, distance| {
                let length = &mut lengths[row as usize];
                self.nearest_groups[row as usize * count + usize::from(*length)] =
                    (distance, group as u32);
                *length += 1;
            },
        );
        let (mut probes, mut probe_count) = (vec![(0, 0); self.nearest_groups.len()], 0);
        let relative_error = self.top_level.get_relative_error();
        for (groups, row) in self.nearest_groups.chunks_exact(count).zip(0..) {
            let (nearest_distance, nearest_group) = (groups[0].0, groups[0].1 as usize);
            let group_distances = &mut self.group_distances[nearest_group];
            if group_distances.is_empty() {
                let nearest = centroids.get_row(nearest_group);
                let compute_distance =
                    |other| kernels.compute_squared_distance(nearest, other).sqrt();
                group_distances.extend(centroids.rows().map(compute_distance));
            }
            let error = relative_error * quantized.get_squared_norm(row as usize);
            let factor = 2.0 * MAX_BORDER_RATIO * nearest_distance.max(0.0).sqrt();
            for &(distance, group) in groups {
                let max_gap = error + factor * group_distances[group as usize];
                // Distances that overflowed give NaN, which excludes no group.
                let is_far = distance - nearest_distance > max_gap;
                // Unlike a conditional push, this has no branch to mispredict.
                probes[probe_count] = (group, row);
                probe_count += usize::from(!is_far);
            }
        }
        for &(group, row) in &probes[..probe_count] {
            self.group_rows[group as usize].push(row);
        }
    }

    fn search_groups(&mut self, quantized: &QuantizedRows) {
        let (model, mut found) = (self.model, Vec::new());
        let groups = self
            .group_rows
            .iter()
            .zip(&mut self.group_matrices)
            .enumerate();
        for (group, (rows, matrix)) in groups.filter(|(_, (rows, _))| !rows.is_empty()) {
            let partitions = model.get_group_partitions(group);
            let matrix = matrix.get_or_insert_with(|| {
                let centroids = model.decode_routing_centroids(partitions.clone());
                CentroidMatrix::with_origin(
                    model.kernels,
                    Matrix::new(&centroids, self.center.len()),
                    self.center,
                )
            });
            let count = if self.candidates.is_empty() {
                1
            } else {
                partitions.len().min(CANDIDATE_COUNT / 2)
            };
            matrix.visit_nearest_quantized(
                quantized,
                rows,
                count,
                &mut self.scratch,
                |row, index, distance| {
                    let partition = partitions.start + index;
                    keep_nearer(&mut self.nearest[row as usize], distance, partition);
                    found.push((row, Item::new(distance, partition as u32)));
                },
            );
            if !self.candidates.is_empty() {
                model
                    .kernels
                    .insert_candidates(&found, &mut self.candidates);
            }
            found.clear();
        }
    }

    /// A group's origin can be farther from a row than the center is, if many of its centroids are
    /// outliers. The candidates of both passes are therefore compared by their exact distances.
    fn repeat_imprecise_rows(&mut self, vectors: Matrix<'_>, quantized: &QuantizedRows) {
        let model = self.model;
        let compute_distance =
            |row, partition| model.compute_centroid_distance(vectors.get_row(row), partition);
        let factor = MIN_PRECISE_DISTANCE / (vectors.dimension as f32).sqrt();
        let mut is_imprecise = vec![false; self.nearest.len()];
        for (row, nearest) in self.nearest.iter_mut().enumerate() {
            if nearest.0 < factor * quantized.get_squared_norm(row) {
                is_imprecise[row] = true;
                nearest.0 = compute_distance(row, nearest.1 as usize);
            }
        }
        if !is_imprecise.contains(&true) {
            return;
        }
        for (group, rows) in self.group_rows.iter_mut().enumerate() {
            rows.retain(|&row| is_imprecise[row as usize]);
            if rows.is_empty() {
                continue;
            }
            let first_partition = model.get_group_partitions(group).start;
            let matrix = model.get_group_matrix(group);
            matrix.visit_nearest(vectors, rows, 1, &mut self.scratch, |row, index, _| {
                let (row, partition) = (row as usize, first_partition + index);
                keep_nearer(
                    &mut self.nearest[row],
                    compute_distance(row, partition),
                    partition,
                )
            });
        }
    }
}
