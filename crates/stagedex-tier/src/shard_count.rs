//! Chooses a table's shard count, and tells whether the tier has room for its rebuild.
//! See `journal/shard-count.md`.

use std::collections::BTreeMap;

use stagedex_table::TableDemand;

use crate::assignment::ShardSize;
use crate::peers::Peers;
use crate::placement::{MAX_REPLICA_FILL, compute_fill};
use crate::protocol::Capacity;

/// The node that a tier of unknown size is assumed to have as many of as a table needs.
const DEFAULT_CAPACITY: Capacity = Capacity {
    memory_bytes: 16 << 30,
    disk_bytes: 256 << 30,
    thread_count: 8,
};

/// What fits on the nodes, from most to least.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum TierFit {
    /// All replicas of the indexes and of their rebuild, in memory.
    RebuildInMemory,
    /// All replicas of the indexes in memory, and of their rebuild on local disk.
    RebuildOnDisk,
    /// All replicas of the indexes. A rebuild displaces some of them.
    ReplicasOnly,
    /// Not even the replicas.
    Insufficient,
}

/// How a tier would hold a table.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct ShardPlan {
    pub node_count: u32,
    pub shard_count: u32,
    pub fit: TierFit,
    /// The fewest such nodes that give [`TierFit::RebuildInMemory`].
    pub needed_node_count: u32,
}

/// A tier of equal nodes.
#[derive(Clone, Copy)]
struct TierSize {
    node_count: u32,
    capacity: Capacity,
}

impl TierSize {
    /// Returns the fraction of the table that the fullest node holds.
    fn compute_node_share(self, demand: &TableDemand, shard_count: u32) -> f64 {
        let replica_count = demand.replica_count.min(self.node_count);
        let total_count = u64::from(shard_count) * u64::from(replica_count);
        total_count.div_ceil(self.node_count.into()) as f64 / f64::from(shard_count)
    }

    fn find_fit(self, demand: &TableDemand, shard_count: u32) -> TierFit {
        let share = self.compute_node_share(demand, shard_count);
        let has_capacity = |&fit: &TierFit| {
            compute_table_fill(demand, fit, self.capacity) as f64 * share <= MAX_REPLICA_FILL as f64
        };
        let fits = [
            TierFit::RebuildInMemory,
            TierFit::RebuildOnDisk,
            TierFit::ReplicasOnly,
        ];
        fits.into_iter()
            .find(has_capacity)
            .unwrap_or(TierFit::Insufficient)
    }

    /// Each shard costs every query a task, so further nodes give replicas and not shards.
    fn choose_shard_count(self, demand: &TableDemand) -> u32 {
        let min_count = count_min_shards(demand, self.capacity);
        let has_capacity = |&count: &u32| self.find_fit(demand, count) == TierFit::RebuildInMemory;
        if let Some(shard_count) = (min_count..=self.node_count).find(has_capacity) {
            return shard_count;
        }
        // Both counts give a node the least share. With the second, it has several shards, and so
        // keeps serving one while a rebuild displaces the others.
        let one_each = (self.node_count / demand.replica_count).max(1);
        let is_staged = self.find_fit(demand, one_each) == TierFit::RebuildOnDisk;
        let shard_count = if is_staged { one_each } else { self.node_count };
        // The missing nodes may only be down.
        let kept_count = match (demand.is_indexed, min_count > self.node_count) {
            (true, _) => demand.current_shard_count,
            (false, true) => demand.current_shard_count.min(min_count),
            (false, false) => 1,
        };
        shard_count.max(kept_count)
    }

    fn plan_shards(self, demand: &TableDemand, shard_count: u32) -> ShardPlan {
        ShardPlan {
            node_count: self.node_count,
            shard_count,
            fit: self.find_fit(demand, shard_count),
            needed_node_count: count_min_shards(demand, self.capacity)
                .saturating_mul(demand.replica_count),
        }
    }
}

/// Returns the fill of a node that holds the whole table as `fit` says.
fn compute_table_fill(demand: &TableDemand, fit: TierFit, capacity: Capacity) -> u64 {
    let version_count = if fit <= TierFit::RebuildOnDisk { 2 } else { 1 };
    let size = ShardSize {
        memory_bytes: version_count * demand.resident_bytes,
        staged_bytes: u64::from(fit == TierFit::RebuildOnDisk) * demand.resident_bytes,
        range_bytes: version_count * demand.index_range_bytes + demand.fragment_bytes,
    };
    compute_fill(size, capacity)
}

/// Returns the fewest shards of which one fits on a node together with its rebuild.
fn count_min_shards(demand: &TableDemand, capacity: Capacity) -> u32 {
    let fill = compute_table_fill(demand, TierFit::RebuildInMemory, capacity);
    u32::try_from(fill.div_ceil(MAX_REPLICA_FILL).max(1)).unwrap_or(u32::MAX)
}

fn choose_shard_count(tier: Option<TierSize>, demand: &TableDemand) -> u32 {
    match tier {
        Some(tier) => tier.choose_shard_count(demand),
        None => count_min_shards(demand, DEFAULT_CAPACITY).max(demand.current_shard_count),
    }
}

impl Peers {
    /// Returns `None` without nodes. Every node counts as the smallest one.
    fn measure_tier(&self, node_count: Option<u32>) -> Option<TierSize> {
        let peers = self.list_live_peers().into_iter();
        let capacities = peers.filter_map(|it| Some((it.key, it.get_status()?.capacity)));
        let capacities = BTreeMap::from_iter(capacities);
        let smallest = capacities.values().copied().reduce(|left, right| Capacity {
            memory_bytes: left.memory_bytes.min(right.memory_bytes),
            disk_bytes: left.disk_bytes.min(right.disk_bytes),
            ..left
        });
        let node_count = node_count.unwrap_or(capacities.len() as u32);
        (node_count > 0).then(|| TierSize {
            node_count,
            capacity: smallest.unwrap_or(DEFAULT_CAPACITY),
        })
    }

    pub(crate) fn choose_shard_count(&self, demand: &TableDemand) -> u32 {
        choose_shard_count(self.measure_tier(None), demand)
    }

    /// Returns `None` without nodes. The defaults are the live nodes, and the best count for them.
    pub fn plan_shards(
        &self,
        demand: &TableDemand,
        node_count: Option<u32>,
        shard_count: Option<u32>,
    ) -> Option<ShardPlan> {
        let tier = self.measure_tier(node_count)?;
        Some(tier.plan_shards(
            demand,
            shard_count.unwrap_or_else(|| tier.choose_shard_count(demand)),
        ))
    }
}

#[cfg(test)]
mod tests {
    use super::TierFit::*;
    use super::*;

    const GIB: u64 = 1 << 30;

    fn create_demand(resident_gib: u64, current_shard_count: u32) -> TableDemand {
        TableDemand {
            resident_bytes: resident_gib * GIB,
            replica_count: 2,
            current_shard_count,
            is_indexed: true,
            ..TableDemand::default()
        }
    }

    fn create_tier(node_count: u32, disk_gib: u64) -> TierSize {
        let capacity = Capacity {
            memory_bytes: 20 * GIB,
            disk_bytes: disk_gib * GIB,
            thread_count: 8,
        };
        TierSize {
            node_count,
            capacity,
        }
    }

    fn plan_table(resident_gib: u64, tier: TierSize) -> (u32, TierFit) {
        let demand = create_demand(resident_gib, 1);
        let shard_count = tier.choose_shard_count(&demand);
        (shard_count, tier.find_fit(&demand, shard_count))
    }

    #[test]
    fn further_nodes_add_no_shards() {
        for (resident_gib, expected_count) in [(9, 1), (10, 2), (71, 8), (570, 64)] {
            let plan = create_tier(3, 0).plan_shards(&create_demand(resident_gib, 1), 1);
            assert_eq!(plan.needed_node_count, 2 * expected_count);
            for node_count in 2 * expected_count..300 {
                let tier = create_tier(node_count, 0);
                assert_eq!(
                    plan_table(resident_gib, tier),
                    (expected_count, RebuildInMemory)
                );
            }
        }
    }

    #[test]
    fn rebuild_needs_room_for_the_index_files_twice_and_the_fragments_once() {
        let count_needed_nodes = |index_range_gib, fragment_gib| {
            let demand = TableDemand {
                index_range_bytes: index_range_gib * GIB,
                fragment_bytes: fragment_gib * GIB,
                ..create_demand(0, 1)
            };
            create_tier(2, 20).plan_shards(&demand, 1).needed_node_count
        };
        assert_eq!(count_needed_nodes(360, 0), 40);
        assert_eq!(count_needed_nodes(0, 360), 20);
    }

    #[test]
    fn all_replicas_must_fit() {
        // Two shards would put both on one of the nodes.
        assert_eq!(plan_table(13, create_tier(3, 0)), (3, RebuildInMemory));
    }

    #[test]
    fn full_tier_gives_each_node_the_least_share() {
        assert_eq!(plan_table(160, create_tier(24, 100)), (12, RebuildOnDisk));
        assert_eq!(plan_table(160, create_tier(24, 0)), (24, ReplicasOnly));
        assert_eq!(plan_table(240, create_tier(24, 0)), (24, Insufficient));
    }

    #[test]
    fn absent_nodes_do_not_lower_the_shard_count_but_a_smaller_table_does() {
        for node_count in [0, 1, 2, 5, 24] {
            let tier = (node_count > 0).then(|| create_tier(node_count, 0));
            assert!(choose_shard_count(tier, &create_demand(37, 5)) >= 5);
        }
        assert_eq!(
            create_tier(24, 0).choose_shard_count(&create_demand(8, 5)),
            1
        );
    }

    #[test]
    fn first_build_keeps_the_shards_only_of_a_table_that_exceeds_the_tier() {
        let choose = |resident_gib| {
            let demand = TableDemand {
                is_indexed: false,
                ..create_demand(resident_gib, 4)
            };
            create_tier(1, 0).choose_shard_count(&demand)
        };
        assert_eq!([4, 10, 400].map(choose), [1, 2, 4]);
    }
}
