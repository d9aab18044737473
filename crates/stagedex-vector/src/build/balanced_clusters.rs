//! K-means whose clusters have given sizes.
//!
//! Each cluster has a penalty, which is added to its distances and rises while it has too many rows.
//! That makes the sizes nearly right. The fullest cluster then gives its excess to the others and is
//! closed, until none has an excess.
//!
//! A row's squared norm is a term of its distance from every query, and so is one more coordinate.

use stagedex_core::Result;

use crate::kernels::{QuantizedRows, RowTiles, TiledCentroid};
use crate::simd::Kernels;

const ITERATION_COUNT: usize = 6;
/// The extra coordinate is this many times a row's squared norm, divided by the typical norm.
const NORM_WEIGHT: f32 = 0.8;
/// The share of a cluster's excess that one iteration removes. Sizes oscillate at much more.
const PENALTY_RATE: f32 = 0.55;

/// The rows of one cluster.
#[derive(Clone)]
pub struct BalancedCluster {
    pub members: Vec<usize>,
    pub sum: Vec<f32>,
    extra_sum: f32,
    row_count: f32,
    penalty: f32,
}

/// Returns one cluster for each of `sizes`, which are positive and sum to the number of `rows`.
pub fn find_balanced_clusters(
    rows: &QuantizedRows,
    dimension: usize,
    sizes: &[usize],
    report_progress: &dyn Fn() -> Result<()>,
) -> Result<Vec<BalancedCluster>> {
    let mut clustering = Clustering::new(rows, dimension, sizes);
    if sizes.len() == 1 {
        return clustering.enforce_sizes(Vec::new(), report_progress);
    }
    let (mut tiles, mut moved_rows) = (RowTiles::default(), Vec::new());
    let stay_weight = clustering.compute_stay_weight();
    for (row, &cluster) in clustering.row_clusters.iter().enumerate() {
        let stay_penalty = stay_weight * rows.get_squared_norm(row);
        tiles.push_row(
            rows,
            row,
            clustering.extra_coordinates[row],
            cluster,
            stay_penalty,
        );
    }
    for _ in 0..ITERATION_COUNT {
        report_progress()?;
        clustering.update_centroids();
        let centroids = &clustering.centroids;
        let mean_margin =
            clustering
                .kernels
                .assign_row_tiles(&mut tiles, centroids, &mut moved_rows);
        for row in moved_rows.drain(..) {
            clustering.move_row(row, tiles.get_assignment(row).0);
        }
        if mean_margin.is_finite() {
            clustering.update_penalties(mean_margin);
        }
    }
    let costs = (0..clustering.row_clusters.len()).map(|row| tiles.get_assignment(row).1);
    clustering.enforce_sizes(costs.collect(), report_progress)
}

struct Clustering<'a> {
    kernels: Kernels,
    rows: &'a QuantizedRows,
    sizes: &'a [usize],
    extra_coordinates: Vec<f32>,
    row_clusters: Vec<usize>,
    /// Their members are listed only at the end.
    clusters: Vec<BalancedCluster>,
    centroids: Vec<TiledCentroid>,
}

impl<'a> Clustering<'a> {
    fn new(rows: &'a QuantizedRows, dimension: usize, sizes: &'a [usize]) -> Self {
        let row_clusters = create_initial_clusters(rows, dimension, sizes);
        let squared_norms = (0..row_clusters.len()).map(|row| rows.get_squared_norm(row));
        let weight = (row_clusters.len() as f32).recip();
        let mean = squared_norms.clone().map(|it| weight * it).sum::<f32>();
        let factor = NORM_WEIGHT / mean.max(f32::MIN_POSITIVE).sqrt();
        let empty_cluster = BalancedCluster {
            members: Vec::new(),
            sum: vec![0.0; dimension],
            extra_sum: 0.0,
            row_count: 0.0,
            penalty: 0.0,
        };
        let mut clustering = Self {
            kernels: Kernels::detect(),
            rows,
            sizes,
            extra_coordinates: squared_norms.map(|it| (it - mean) * factor).collect(),
            row_clusters,
            clusters: vec![empty_cluster; sizes.len()],
            centroids: vec![TiledCentroid::default(); sizes.len()],
        };
        for row in 0..clustering.row_clusters.len() {
            clustering.add_row(row, 1.0);
        }
        clustering
    }

    /// A row attracts its own centroid. Hartigan's criterion discounts that by adding twice its squared
    /// distance, divided by the cluster's size. Returns about that, relative to the row's squared norm.
    fn compute_stay_weight(&self) -> f32 {
        let row_count = self.row_clusters.len();
        let squares = (0..row_count).map(|row| self.rows.get_squared_norm(row));
        let compute_square =
            |it: &BalancedCluster| self.kernels.compute_dot(&it.sum, &it.sum) / it.row_count;
        let explained_share =
            self.clusters.iter().map(compute_square).sum::<f32>() / squares.sum::<f32>();
        (1.0 - explained_share).max(0.0) * 2.0 * self.sizes.len() as f32 / row_count as f32
    }

    /// Adds `weight` times `row` to the sums of its cluster.
    #[inline]
    fn add_row(&mut self, row: usize, weight: f32) {
        let cluster = &mut self.clusters[self.row_clusters[row]];
        self.kernels
            .add_row(self.rows, row, weight, &mut cluster.sum);
        cluster.extra_sum += weight * self.extra_coordinates[row];
        cluster.row_count += weight;
    }

    #[inline]
    fn move_row(&mut self, row: usize, cluster: usize) {
        self.add_row(row, -1.0);
        self.row_clusters[row] = cluster;
        self.add_row(row, 1.0);
    }

    fn update_centroids(&mut self) {
        let mut mean = Vec::new();
        for (centroid, cluster) in self.centroids.iter_mut().zip(&self.clusters) {
            // The origin counts as one more row, so that an empty cluster has a centroid.
            let weight = (cluster.row_count + 1.0).recip();
            mean.clear();
            mean.extend(cluster.sum.iter().map(|sum| weight * sum));
            centroid.assign(
                self.kernels,
                &mean,
                weight * cluster.extra_sum,
                cluster.penalty,
            );
        }
    }

    /// In many dimensions, a penalty of `mean_margin` divides the size of a cluster by about e.
    fn update_penalties(&mut self, mean_margin: f32) {
        for (cluster, &size) in self.clusters.iter_mut().zip(self.sizes) {
            let ratio = (cluster.row_count + 1.0) / (size as f32 + 1.0);
            cluster.penalty += PENALTY_RATE * mean_margin * ratio.ln();
        }
    }

    /// `costs` has that of each row in its present cluster.
    fn enforce_sizes(
        mut self,
        mut costs: Vec<f32>,
        report_progress: &dyn Fn() -> Result<()>,
    ) -> Result<Vec<BalancedCluster>> {
        for (cluster, &size) in self.clusters.iter_mut().zip(self.sizes) {
            cluster.members.reserve(2 * size);
        }
        for (row, &cluster) in self.row_clusters.iter().enumerate() {
            self.clusters[cluster].members.push(row);
        }
        // `self.centroids` keeps the same order.
        let mut open_clusters = Vec::from_iter(0..self.sizes.len());
        let (mut tiles, mut moved_rows) = (RowTiles::default(), Vec::new());
        while let Some((excess_count, index)) = self.find_largest_excess(&open_clusters) {
            report_progress()?;
            let cluster = open_clusters.swap_remove(index);
            self.centroids.swap_remove(index);
            let members = std::mem::take(&mut self.clusters[cluster].members);
            tiles.clear();
            for &row in &members {
                tiles.push_row(self.rows, row, self.extra_coordinates[row], 0, 0.0);
            }
            self.kernels
                .assign_row_tiles(&mut tiles, &self.centroids, &mut moved_rows);
            moved_rows.clear();
            let add_loss = |(index, row): (usize, usize)| {
                (tiles.get_assignment(index).1 - costs[row], index, row)
            };
            let mut members = Vec::from_iter(members.into_iter().enumerate().map(add_loss));
            members.select_nth_unstable_by(excess_count, |a, b| a.0.total_cmp(&b.0));
            for &(_, index, row) in &members[..excess_count] {
                let (destination, cost) = tiles.get_assignment(index);
                costs[row] = cost;
                self.move_row(row, open_clusters[destination]);
                self.clusters[open_clusters[destination]].members.push(row);
            }
            self.clusters[cluster].members =
                members[excess_count..].iter().map(|it| it.2).collect();
        }
        Ok(self.clusters)
    }

    /// Returns the largest positive excess of `clusters`, and its index among them.
    fn find_largest_excess(&self, clusters: &[usize]) -> Option<(usize, usize)> {
        let count_excess = |&cluster: &usize| {
            self.clusters[cluster]
                .members
                .len()
                .saturating_sub(self.sizes[cluster])
        };
        clusters
            .iter()
            .map(count_excess)
            .zip(0..)
            .max()
            .filter(|it| it.0 > 0)
    }
}

/// Returns the cluster of each row in a k-d tree. Its clusters have the right sizes, which those around
/// random rows are far from in many dimensions.
fn create_initial_clusters(rows: &QuantizedRows, dimension: usize, sizes: &[usize]) -> Vec<usize> {
    let mut row_clusters = vec![0; sizes.iter().sum()];
    // The low half of an item is a row, and the high half orders it along an axis.
    let mut items = Vec::from_iter(0..row_clusters.len() as i64);
    let mut nodes = vec![(&mut items[..], 0..sizes.len(), 0)];
    while let Some((items, clusters, axis)) = nodes.pop() {
        if clusters.len() == 1 {
            for &item in &*items {
                row_clusters[item as u32 as usize] = clusters.start;
            }
            continue;
        }
        for item in items.iter_mut() {
            let row = *item as u32;
            let bits = rows.get_value(row as usize, axis).to_bits() as i32;
            *item = i64::from(bits ^ (bits >> 31 & i32::MAX)) << 32 | i64::from(row);
        }
        let (middle, next_axis) = (
            clusters.start.midpoint(clusters.end),
            (axis + 1) % dimension,
        );
        let left_count = sizes[clusters.start..middle].iter().sum();
        items.select_nth_unstable(left_count);
        let (left, right) = items.split_at_mut(left_count);
        nodes.push((left, clusters.start..middle, next_axis));
        nodes.push((right, middle..clusters.end, next_axis));
    }
    row_clusters
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    const DIMENSION: usize = 32;

    /// Returns the members of each cluster, after checking that they have `sizes` and all rows.
    fn cluster_rows(
        sizes: &[usize],
        mut get_value: impl FnMut(usize, usize) -> f32,
    ) -> Vec<Vec<usize>> {
        let (mut rows, row_count) = (QuantizedRows::default(), sizes.iter().sum());
        for row in 0..row_count {
            let vector: [f32; DIMENSION] = std::array::from_fn(|axis| get_value(row, axis));
            rows.push_row(Kernels::detect(), &vector, &[0.0; DIMENSION]);
        }
        let clusters = find_balanced_clusters(&rows, DIMENSION, sizes, &|| Ok(())).unwrap();
        let members = Vec::from_iter(clusters.into_iter().map(|cluster| cluster.members));
        assert_eq!(Vec::from_iter(members.iter().map(Vec::len)), sizes);
        let mut all_rows = members.concat();
        all_rows.sort_unstable();
        assert!(all_rows.into_iter().eq(0..row_count));
        members
    }

    #[test]
    fn sizes_are_exact_for_any_values() {
        let mut random = SmallRng::seed_from_u64(1);
        for sizes in [&[5][..], &[1, 64, 64, 64, 1], &[64; 40]] {
            for scale in [0.0, 1e-25, 1.0, 1e18, 1e30] {
                cluster_rows(sizes, |_, _| scale * random.random_range(-1.0..1.0));
                cluster_rows(sizes, |row, _| scale * (row % 2) as f32);
            }
        }
    }

    #[test]
    fn rows_on_a_line_form_intervals() {
        let get_position = |row: usize| row * 389 % 1024;
        let get_value = |row, axis| (get_position(row) as f32 - 512.0) * (1.0 + axis as f32).sin();
        let members = cluster_rows(&[64; 16], get_value);
        for rows in members {
            let positions = rows.into_iter().map(get_position);
            let mean = positions.clone().sum::<usize>() / 64;
            let deviation = positions.map(|it| it.abs_diff(mean)).sum::<usize>() / 64;
            // An interval has 16, and random rows have 256.
            assert!(deviation < 32, "the mean deviation is {deviation}");
        }
    }
}
