//! Orders the lists of the segments that share a model by their centroids.
//!
//! A Euclidean search follows the [`PartitionOrder`]. A group's centroid does not bound the inner
//! products of its rows, so dot ranks every list.

use super::centroid_queue::MAX_RELATIVE_ERROR;
use super::partition_order::{PartitionOrder, RankedPartition};
use super::prepared_query::PreparedQuery;
use super::probe_rule::{Cluster, Frontier, ProbeRule, RADIUS_MARGIN};
use crate::legacy::calibration::SearchParameters;
use crate::legacy::directory::Directory;
use crate::legacy::kernels::DistanceScratch;

/// The position of a list among the directories of a search.
#[derive(Clone, Copy)]
pub struct RoutedList {
    pub segment: u32,
    pub list: u32,
    /// The rank of its partition, from 1.
    pub rank: f32,
    /// `None` unless the search follows a [`PartitionOrder`].
    pub partition: Option<RankedPartition>,
}

pub struct Router<'a> {
    query: &'a PreparedQuery<'a>,
    /// Largest first.
    directories: Vec<&'a Directory>,
    /// `None` under dot.
    order: Option<PartitionOrder<'a>>,
    /// The partition at which the previous round stopped.
    pending: Option<RankedPartition>,
    /// It holds clusters only under dot. Their identifiers count the lists of all directories.
    frontier: Frontier,
    /// The probed partitions or, under dot, the identifiers of the probed lists.
    probed_ids: Vec<u32>,
    /// Under dot, the length of the query's residual from the centroid at the smallest angle to it,
    /// if the query is scaled so that the residual is orthogonal to that centroid.
    scaled_query_radius: f32,
    /// Under dot, the mean radius of the lists, by their weights.
    pub mean_list_radius: f32,
}

impl<'a> Router<'a> {
    pub fn new(
        query: &'a PreparedQuery<'a>,
        directories: Vec<&'a Directory>,
        parameters: &SearchParameters,
    ) -> Self {
        let mut router = Self {
            query,
            directories,
            order: (!query.is_dot)
                .then(|| PartitionOrder::new(query, parameters.get_group_factor())),
            pending: None,
            frontier: Frontier::default(),
            probed_ids: Vec::new(),
            scaled_query_radius: f32::INFINITY,
            mean_list_radius: 0.0,
        };
        if query.is_dot {
            router.push_all_lists();
        }
        router
    }

    /// Appends to `lists` those of the next partitions that `rule` admits, until the rank has grown
    /// by `max_count`. Returns whether it admitted any partition.
    pub fn route_round(
        &mut self,
        rule: &ProbeRule,
        max_count: f32,
        lists: &mut Vec<RoutedList>,
    ) -> bool {
        self.frontier.start_round(rule);
        let (max_rank, list_count) = (self.frontier.rank + max_count, lists.len());
        while self.frontier.rank < max_rank {
            if self.query.is_dot {
                let Some(id) = self.frontier.pop_admitted(rule) else {
                    break;
                };
                self.probed_ids.push(id);
                lists.push(self.locate_list(id));
            } else {
                self.pending = self.pending.or_else(|| self.order.as_mut()?.next());
                let is_admitted =
                    |it: &mut RankedPartition| self.frontier.admit_distance(rule, it.distance);
                let Some(partition) = self.pending.take_if(is_admitted) else {
                    break;
                };
                self.probed_ids.push(partition.partition);
                self.probe_partition(partition, lists);
            }
        }
        lists.len() > list_count
    }

    /// Under dot, appends to `lists` those whose radius reaches a multiple of the query within
    /// `bound`, up to a weight of `max_count`. A row that is nearly parallel to the query is in such a
    /// list, whatever the list's margin is. A search may call this once.
    pub fn route_parallel_rows(&mut self, bound: f32, max_count: f32, lists: &mut Vec<RoutedList>) {
        let (model, origin) = (self.query.model, &self.query.model.refine_origin);
        let origin_product = model.kernels.compute_dot(&self.query.vector, origin);
        let (mut reaching, mut id) = (Vec::new(), 0);
        self.probed_ids.sort_unstable();
        visit_wide_lists(
            self.query,
            &self.directories,
            |partition, cluster, weight| {
                let squared_distance = model.compute_centroid_distance(origin, partition as usize)
                    - (cluster.distance + origin_product).powi(2)
                    + (cluster.distance - bound).max(0.0).powi(2);
                let ratio = squared_distance / (RADIUS_MARGIN * cluster.radius).powi(2);
                if ratio <= 1.0 && self.probed_ids.binary_search(&id).is_err() {
                    reaching.push((ratio, id, weight));
                }
                id += 1;
            },
        );
        reaching.sort_by(|a, b| a.0.total_cmp(&b.0));
        let (mut ids, mut total_weight) = (Vec::new(), 0.0);
        for (_, id, weight) in reaching {
            if total_weight >= max_count {
                break;
            }
            total_weight += weight;
            ids.push(id);
        }
        ids.sort_unstable();
        self.frontier.mark_probed(&ids);
        self.probed_ids.extend(&ids);
        lists.extend(ids.into_iter().map(|id| self.locate_list(id)));
    }

    /// Returns the lists that were not probed, and whose radius exceeds `min_radius` and allows a
    /// row within `bound`.
    pub fn route_outlier_lists(mut self, min_radius: f32, bound: f32) -> Vec<RoutedList> {
        self.probed_ids.sort_unstable();
        let (query, mut lists) = (self.query, Vec::new());
        for (list, id) in self.directories.iter().flat_map(|it| &it.lists).zip(0..) {
            let probed_id = if query.is_dot { id } else { list.partition };
            if list.max_radius <= min_radius || self.probed_ids.binary_search(&probed_id).is_ok() {
                continue;
            }
            let distance = query.compute_centroid_distance(list.partition);
            let radius = RADIUS_MARGIN * list.max_radius;
            let min_distance = if query.is_dot {
                distance - radius
            } else {
                (distance.sqrt() - radius).max(0.0).powi(2)
            };
            if min_distance <= bound {
                lists.push(self.locate_list(id));
            }
        }
        lists
    }

    /// Returns the Euclidean length of the query's residual from its nearest centroid.
    pub fn get_query_radius(&self) -> f32 {
        if self.query.is_dot {
            self.scaled_query_radius
        } else {
            self.frontier.nearest_distance.max(0.0).sqrt()
        }
    }

    /// Returns the distance of the nearest centroid so far.
    pub fn get_nearest_distance(&self) -> f32 {
        self.frontier.nearest_distance
    }

    /// Returns the size of the centroids that this search compared with the query.
    pub fn count_compared_bytes(&self) -> usize {
        if self.query.is_dot {
            return self.query.model.partition_count() * self.query.vector.len();
        }
        self.order
            .as_ref()
            .map_or(0, PartitionOrder::count_compared_bytes)
    }

    fn probe_partition(&mut self, partition: RankedPartition, lists: &mut Vec<RoutedList>) {
        let (rank, list_count) = (self.frontier.rank, lists.len());
        for (directory, segment) in self.directories.iter().zip(0..) {
            if !directory.may_have_partition(partition.partition) {
                continue;
            }
            let create_list = |list| RoutedList {
                segment,
                list,
                rank,
                partition: Some(partition),
            };
            lists.extend(
                directory
                    .find_list_indexes(partition.partition)
                    .map(create_list),
            );
        }
        if lists.len() == list_count {
            self.frontier.rank -= 1.0;
        }
    }

    fn push_all_lists(&mut self) {
        let (model, origin) = (self.query.model, &self.query.model.refine_origin);
        let origin_product = model.kernels.compute_dot(&self.query.vector, origin);
        let norms = model.get_uncentered_norms();
        let (mut id, mut max_cosine, mut radius_sum, mut total_weight) = (0, 0.0, 0.0, 0.0);
        visit_wide_lists(
            self.query,
            &self.directories,
            |partition, cluster, weight| {
                let (product, norm) = (
                    -(cluster.distance + origin_product),
                    norms[partition as usize],
                );
                if norm > 0.0 && product > max_cosine * norm {
                    max_cosine = product / norm;
                    self.scaled_query_radius = norm * (max_cosine.powi(-2) - 1.0).max(0.0).sqrt();
                }
                radius_sum += weight * cluster.radius;
                total_weight += weight;
                self.frontier.nearest_distance =
                    self.frontier.nearest_distance.min(cluster.distance);
                self.frontier.push_wide_cluster(cluster, weight, id);
                id += 1;
            },
        );
        self.mean_list_radius = radius_sum / total_weight;
    }

    fn locate_list(&self, id: u32) -> RoutedList {
        let (mut segment, mut list) = (0, id);
        while list as usize >= self.directories[segment].lists.len() {
            list -= self.directories[segment].lists.len() as u32;
            segment += 1;
        }
        RoutedList {
            segment: segment as u32,
            list,
            rank: self.frontier.rank,
            partition: None,
        }
    }
}

/// Passes each list to `visit` as a cluster under dot, with its partition and its weight in ranks. A
/// short list counts little, so that the many lists of outliers do not use up the ranks.
fn visit_wide_lists(
    query: &PreparedQuery<'_>,
    directories: &[&Directory],
    mut visit: impl FnMut(u32, Cluster, f32),
) {
    let (model, mut scratch) = (query.model, DistanceScratch::default());
    let mut estimates = Vec::with_capacity(model.partition_count());
    for group in 0..model.group_count() {
        let matrix = model.get_group_matrix(group);
        let (distances, error) = matrix.compute_negated_dots(&query.vector, &mut scratch);
        let distances = &distances[..model.get_group_partitions(group).len()];
        estimates.extend(distances.iter().map(|&distance| (distance, error)));
    }
    let row_count: u64 = directories.iter().map(|it| it.row_count).sum();
    let mean_row_count = row_count as f32 / model.partition_count() as f32;
    let lists = directories.iter().flat_map(|directory| &directory.lists);
    let mut partition_row_counts = vec![0.0; model.partition_count()];
    for list in lists.clone() {
        partition_row_counts[list.partition as usize] += list.row_count as f32;
    }
    for list in lists {
        let (distance, error) = &mut estimates[list.partition as usize];
        if *error > MAX_RELATIVE_ERROR * list.max_radius {
            (*distance, *error) = (query.compute_centroid_distance(list.partition), 0.0);
        }
        let cluster = Cluster {
            distance: *distance,
            radius: list.max_radius,
        };
        let unit_row_count = mean_row_count.max(partition_row_counts[list.partition as usize]);
        visit(
            list.partition,
            cluster,
            list.row_count as f32 / unit_row_count,
        );
    }
}
