//! Decides whether the next cluster, a partition or a sublist, is worth probing.
//!
//! A cluster is probed while its score is at most a calibrated threshold:
//!
//! `score = MARGIN_WEIGHT * margin + ln(rank) - HIT_RANK_WEIGHT * ln(hit_rank) - EXCESS_WEIGHT * excess`
//!
//! Let `d` be the distance from the query to the cluster's centroid, `d1` the smallest such distance,
//! and `r` the distance of the last hit.
//!
//! - `margin = (d - max(d1, r)) / r`. A row is stored under its nearest centroid, so a hit's margin
//!   is at most 2, and in many dimensions far less. A filter, deleted rows or a large limit raise `r`
//!   above `d1`, and so does a centroid at copies of the query. Under dot, the margin is the cosine
//!   with the query that a residual of the cluster's largest radius needs to be a hit.
//! - `rank` counts the probed clusters. Those at a similar distance share the neighbors among them.
//! - `hit_rank` is the mean rank at which the hits were found. The neighbors of a query that does
//!   not resemble the rows are spread over more clusters than calibration saw.
//! - `excess = min(0, 1 - d1 / r)` narrows a search whose hits are nearer than any centroid. It is at
//!   least its typical value, because a smaller one means that the rows have drifted from the
//!   centroids. Under dot it is zero.
//!
//! `journal/vector-probing.md` has the measurements behind the weights.

use super::priority_queue::PriorityQueue;
use crate::item::Item;

pub const MARGIN_WEIGHT: f32 = 16.0;
const HIT_RANK_WEIGHT: f32 = 0.7;
const EXCESS_WEIGHT: f32 = 15.0;
/// Widens the search by how far the excess is below its lower limit.
const DEFICIT_WEIGHT: f32 = 4.0;
/// Clusters are probed up to this many times the hits' mean rank, whatever their scores. If the
/// centroids say little about a query's neighbors, its hits are spread evenly over the ranks.
pub const MIN_RANK_RATIO: f32 = 8.0;
/// The logarithm of that ratio falls by this share of what a threshold is lowered by.
const MIN_RANK_EXPONENT: f32 = 1.0 / 3.0;
/// The ratio does not apply from this Euclidean margin on.
const DECISIVE_MARGIN: f32 = 0.25;
/// A hit below this fraction of the last one's squared distance is in the first clusters however the
/// other hits are spread, so its rank does not count.
const NEAR_COPY_RATIO: f32 = 0.25;
/// Covers rounding in the bounds that a cluster's radius gives.
pub const RADIUS_MARGIN: f32 = 1.01;
/// Under dot, the cosine that orders the clusters until the search has a bound.
const INITIAL_COSINE: f32 = 0.3;

#[derive(Clone, Copy)]
pub struct ProbeRule {
    pub is_dot: bool,
    pub threshold: f32,
    /// The distance of the last hit, or infinity while there are too few.
    pub hit_distance: f32,
    hit_rank: f32,
    min_excess: f32,
    /// Clusters without a decisive margin are probed up to this rank.
    min_rank: f32,
}

/// A centroid's distance from the query and the radius of its cluster.
#[derive(Clone, Copy, Debug, Default, serde::Serialize, serde::Deserialize)]
pub struct Cluster {
    pub distance: f32,
    pub radius: f32,
}

impl ProbeRule {
    /// `hits` gives the distance of each hit, and the rank of its cluster.
    pub fn new(
        is_dot: bool,
        min_excess: f32,
        threshold: f32,
        hit_distance: f32,
        hits: impl IntoIterator<Item = (f32, f32)>,
    ) -> Self {
        let (mut rank_sum, mut hit_count) = (0.0, 0.0f32);
        for (distance, rank) in hits {
            if is_dot || distance >= NEAR_COPY_RATIO * hit_distance {
                rank_sum += rank;
                hit_count += 1.0;
            }
        }
        let hit_rank = rank_sum / hit_count.max(1.0);
        Self {
            is_dot,
            min_excess,
            threshold,
            hit_distance,
            hit_rank,
            min_rank: hit_rank * threshold.exp().min(MIN_RANK_RATIO),
        }
    }

    /// Makes the rule probe at least `rank` clusters, unless their margins are decisive.
    pub fn raise_min_rank(self, rank: f32) -> Self {
        Self {
            min_rank: self.min_rank.max(rank),
            ..self
        }
    }

    /// Lowers the Euclidean minimum rank as the threshold falls below that of a search of all rows. A
    /// shard's hits are spread over more clusters than the few of them that are among the table's.
    pub fn narrow_from(self, table_threshold: f32) -> Self {
        if self.is_dot {
            return self;
        }
        let narrowing = (table_threshold - self.threshold).max(0.0);
        Self {
            min_rank: self.min_rank * (-MIN_RANK_EXPONENT * narrowing).exp(),
            ..self
        }
    }

    /// `nearest_distance` is the smallest distance of any cluster.
    #[inline]
    pub fn compute_margin(&self, cluster: Cluster, nearest_distance: f32) -> f32 {
        if self.is_dot {
            let rounding_error = 1e-4 * cluster.distance.abs() + f32::MIN_POSITIVE;
            return (cluster.distance - self.hit_distance) / (cluster.radius + rounding_error);
        }
        (cluster.distance.max(0.0).sqrt() - self.compute_reference_radius(nearest_distance))
            / self.hit_distance.max(f32::MIN_POSITIVE).sqrt()
    }

    /// Returns `max(d1, r)`.
    #[inline]
    fn compute_reference_radius(&self, nearest_distance: f32) -> f32 {
        nearest_distance.max(self.hit_distance).max(0.0).sqrt()
    }

    /// Returns the largest priority of a cluster that is probed after `rank` others.
    pub fn compute_max_priority(&self, rank: f32, nearest_distance: f32) -> f32 {
        if !self.is_bounded() {
            return f32::MAX;
        }
        let max_score = self.threshold + self.compute_widening(nearest_distance);
        let mut margin = (max_score - compute_score(0.0, rank)) / MARGIN_WEIGHT;
        let is_unsettled = rank < self.min_rank;
        if self.is_dot && (is_unsettled || margin > self.get_max_wide_margin()) {
            margin = self.get_max_wide_margin();
        } else if is_unsettled {
            margin = margin.max(DECISIVE_MARGIN);
        }
        self.convert_to_priority(margin, nearest_distance)
            .min(f32::MAX)
    }

    /// Under dot, margins only grow, and no hit's rank exceeds that of a later cluster.
    fn get_max_wide_margin(&self) -> f32 {
        RADIUS_MARGIN.min(self.threshold / MARGIN_WEIGHT)
    }

    /// Returns the priority of a cluster under dot.
    #[inline]
    pub fn compute_wide_priority(&self, cluster: Cluster) -> f32 {
        if self.is_bounded() {
            self.compute_margin(cluster, 0.0)
        } else {
            cluster.distance - INITIAL_COSINE * cluster.radius
        }
    }

    /// Returns the priority in a [`Frontier`] of a cluster with `margin`.
    fn convert_to_priority(&self, margin: f32, nearest_distance: f32) -> f32 {
        if self.is_dot {
            return margin;
        }
        let distance =
            self.compute_reference_radius(nearest_distance) + margin * self.hit_distance.sqrt();
        distance * distance.abs()
    }

    /// Returns the terms that are subtracted from the score of every cluster.
    pub fn compute_widening(&self, nearest_distance: f32) -> f32 {
        let widening = HIT_RANK_WEIGHT * self.hit_rank.max(1.0).ln();
        if self.is_dot {
            return widening;
        }
        let excess = compute_excess(nearest_distance, self.hit_distance);
        let deficit = (self.min_excess - excess.max(-1.0)).max(0.0);
        widening + EXCESS_WEIGHT * excess.max(self.min_excess) + DEFICIT_WEIGHT * deficit
    }

    /// Returns whether a cluster with `margin` is probed after `rank` others, whatever its score.
    #[inline]
    pub fn is_unsettled(&self, margin: f32, rank: f32) -> bool {
        rank < self.min_rank && (self.is_dot || margin < DECISIVE_MARGIN)
    }

    pub fn is_bounded(&self) -> bool {
        self.hit_distance < f32::INFINITY
    }
}

pub fn compute_excess(nearest_distance: f32, hit_distance: f32) -> f32 {
    (1.0 - (nearest_distance.max(0.0) / hit_distance).sqrt()).min(0.0)
}

/// Returns a cluster's score without the widening.
#[inline]
pub fn compute_score(margin: f32, rank: f32) -> f32 {
    MARGIN_WEIGHT * margin + rank.max(1.0).ln()
}

struct WideCluster {
    cluster: Cluster,
    id: u32,
    /// What the cluster adds to the rank of later ones.
    weight: f32,
    is_probed: bool,
}

/// The clusters that a search has not probed, in the order in which it would.
pub struct Frontier {
    queue: PriorityQueue,
    /// Under dot, the order depends on the bound, so each round fills `queue` from these.
    wide_clusters: Vec<WideCluster>,
    pub nearest_distance: f32,
    /// The threshold plus the widening.
    max_score: f32,
    /// A cluster up to this priority is admitted while the rank is at most `safe_rank`.
    safe_priority: f32,
    safe_rank: f32,
    /// The total weight of the probed clusters.
    pub rank: f32,
}

impl Default for Frontier {
    fn default() -> Self {
        Self {
            queue: PriorityQueue::default(),
            wide_clusters: Vec::new(),
            nearest_distance: f32::INFINITY,
            max_score: f32::INFINITY,
            safe_priority: f32::MIN,
            safe_rank: -1.0,
            rank: 0.0,
        }
    }
}

impl Frontier {
    /// Adds a cluster under dot, for the next round.
    #[inline]
    pub fn push_wide_cluster(&mut self, cluster: Cluster, weight: f32, id: u32) {
        self.wide_clusters.push(WideCluster {
            cluster,
            id,
            weight,
            is_probed: false,
        });
    }

    /// Counts the clusters with the ascending `ids` as probed, from the next round on.
    pub fn mark_probed(&mut self, ids: &[u32]) {
        for pending in &mut self.wide_clusters {
            pending.is_probed |= ids.binary_search(&pending.id).is_ok();
        }
    }

    pub fn start_round(&mut self, rule: &ProbeRule) {
        self.safe_rank = -1.0;
        self.max_score = rule.threshold + rule.compute_widening(self.nearest_distance);
        if !rule.is_dot {
            return;
        }
        let max_margin = rule.get_max_wide_margin();
        self.queue = PriorityQueue::default();
        self.wide_clusters.retain(|pending| {
            let (cluster, index) = (pending.cluster, self.queue.len() as u32);
            let margin = rule.compute_margin(cluster, 0.0);
            if pending.is_probed || margin > max_margin {
                return false;
            }
            self.queue
                .push(Item::new(rule.compute_wide_priority(cluster), index));
            true
        });
    }

    /// Returns the identifier of the next cluster under dot, if the round's `rule` admits it.
    #[inline]
    pub fn pop_admitted(&mut self, rule: &ProbeRule) -> Option<u32> {
        let item = self.queue.peek()?;
        self.is_admitted(rule, item.priority())
            .then(|| self.queue.pop())?;
        let pending = &mut self.wide_clusters[item.id() as usize];
        pending.is_probed = true;
        self.rank += pending.weight;
        Some(pending.id)
    }

    /// Counts the next cluster of a Euclidean search as probed, if the round's `rule` admits it.
    #[inline]
    pub fn admit_distance(&mut self, rule: &ProbeRule, distance: f32) -> bool {
        let is_admitted = self.is_admitted(rule, distance);
        if is_admitted {
            self.rank += 1.0;
        }
        is_admitted
    }

    #[inline]
    fn is_admitted(&mut self, rule: &ProbeRule, priority: f32) -> bool {
        // This spares most clusters the logarithm and the square roots.
        if priority <= self.safe_priority && self.rank <= self.safe_rank {
            return true;
        }
        let mut margin = priority;
        if !rule.is_dot {
            let (distance, radius) = (priority, 0.0);
            if distance < self.nearest_distance {
                self.nearest_distance = distance;
                self.max_score = rule.threshold + rule.compute_widening(distance);
            }
            margin = rule.compute_margin(Cluster { distance, radius }, self.nearest_distance);
        }
        self.safe_rank = 1.25 * self.rank;
        let safe_margin = (self.max_score - compute_score(0.0, self.safe_rank)) / MARGIN_WEIGHT;
        self.safe_priority = rule.convert_to_priority(safe_margin, self.nearest_distance);
        !rule.is_bounded()
            || rule.is_unsettled(margin, self.rank)
            || compute_score(margin, self.rank) <= self.max_score
    }
}
