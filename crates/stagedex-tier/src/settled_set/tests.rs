use std::ops::Range;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::*;
use crate::load_plan::DemandKey;
use crate::protocol::ShardKey;
use crate::resource_group::{GroupCache, ResourceGroups};

const FILE_COUNT: u64 = 1000;
/// The kind, the memory, and the mean size of the ranges of each resource of a file.
const PARTS: [(ResourceKind, u64, u64); 4] = [
    (ResourceKind::Rows, 1000, 0),
    (ResourceKind::Rows, 0, 2000),
    (ResourceKind::Column, 0, 4000),
    (ResourceKind::Column, 0, 8000),
];

fn create_resources(file_id: u64) -> Vec<Resource<()>> {
    let random = &mut StdRng::seed_from_u64(file_id);
    let create_resource =
        |(index, (kind, memory_bytes, range_bytes)): (u64, (_, _, u64))| Resource {
            id: (4 * file_id + index).into(),
            kind,
            memory_bytes,
            range_bytes: random.random_range(range_bytes / 2..=3 * range_bytes / 2),
            spill_bytes: None,
            is_derived: false,
            is_vector_column: false,
            column_key: None,
            load_order: 0,
            source: (),
        };
    (0..).zip(PARTS).map(create_resource).collect()
}

/// A loader whose loads end at once.
struct Node {
    capacity: Capacity,
    cache: GroupCache<()>,
    settled: SettledSet<(), Settlement>,
    entries: ResourceMap<Settlement>,
}

impl Node {
    fn new(memory_bytes: u64, disk_bytes: u64) -> Self {
        let capacity = Capacity {
            memory_bytes,
            disk_bytes,
            thread_count: 1,
        };
        Self {
            capacity,
            cache: GroupCache::default(),
            settled: SettledSet::new(capacity),
            entries: ResourceMap::default(),
        }
    }

    fn list_groups(&mut self, file_ids: Range<u64>) -> ResourceGroups<()> {
        self.cache.collect_groups(|list| {
            for id in file_ids {
                list.add_group(Some(id.into()), || create_resources(id));
            }
        })
    }

    /// Returns the number of resources that the plan has placed, and the demand's missing bytes.
    fn load_files(&mut self, file_ids: Range<u64>) -> (usize, u64) {
        let shard = ShardKey {
            table: "table".into(),
            shard_count: 1,
            index: 0,
        };
        let mut demands = [Demand {
            key: DemandKey {
                shard,
                revision: None,
            },
            groups: self.list_groups(file_ids),
            resources: Vec::new(),
            includes_columns: true,
            is_attached: false,
            may_evict_shard: false,
            is_staged: false,
            is_served: true,
            spares_read_columns: false,
            read_columns: None,
        }];
        let plan = (self.settled).create_plan(&mut demands, &mut self.entries, |_| None);
        self.entries.clear();
        for &(id, footprint) in &plan.order {
            let settlement = Settlement {
                footprint: plan.placements[&id].map(|_| footprint),
                size_bytes: footprint.count_bytes(),
            };
            self.entries.insert(id, settlement);
        }
        let mut resources = demands[0].resources.iter();
        assert!(
            resources
                .all(|it| { it.kind == ResourceKind::Column || plan.placements[&it.id].is_some() })
        );
        (self.settled).settle_resources(&mut self.entries, |it| Some(*it));

        let settled = self.settled.resources.values().map(|it| &it.settlement);
        let mut free = SettledSet::<(), ()>::new(self.capacity).free;
        for settlement in settled.chain(self.entries.values()) {
            assert!(free.try_subtract(settlement.footprint.unwrap_or_default()));
        }
        let (mut total_bytes, mut missing_bytes) = (0, 0);
        self.settled.visit_settled_bytes(|_, bytes| {
            total_bytes += bytes.loaded_bytes + bytes.missing_bytes;
            missing_bytes += bytes.missing_bytes;
        });
        for entry in self.entries.values() {
            total_bytes += entry.size_bytes;
            missing_bytes += entry.footprint.map_or(entry.size_bytes, |_| 0);
        }
        let sizes = demands[0].groups.iter().map(|it| it.size);
        let expected_bytes: u64 = sizes.map(|it| it.memory_bytes + it.range_bytes).sum();
        assert_eq!(total_bytes, expected_bytes);
        (plan.order.len(), missing_bytes)
    }
}

/// All files fit; some columns lack room on the disk; some lack room on a node without a disk.
const CAPACITIES: [(u64, u64); 3] = [
    (4_000_000, 40_000_000),
    (2_000_000, 8_000_000),
    (9_000_000, 0),
];

#[test]
fn plan_of_an_append_places_few_of_the_shards_resources() {
    for (memory_bytes, disk_bytes) in CAPACITIES {
        let mut node = Node::new(memory_bytes, disk_bytes);
        let (total_count, _) = node.load_files(0..FILE_COUNT);
        let counts = (1..=100).map(|it| node.load_files(0..FILE_COUNT + it).0);
        let mean_count = counts.sum::<usize>() / 100;
        // Each file is 0.1% of the shard, so one in four or five plans uses up a margin.
        let max_count = if disk_bytes > 8_000_000 {
            4
        } else {
            total_count / 2
        };
        assert!(mean_count <= max_count, "{mean_count} of {total_count}");
        let counts = (0..10).map(|_| node.load_files(0..FILE_COUNT + 100).0);
        assert!(counts.max() < Some(total_count / 20));
    }
}

#[test]
fn incremental_plans_stay_within_the_margin_of_full_plans() {
    let random = &mut StdRng::seed_from_u64(1);
    for (memory_bytes, disk_bytes) in CAPACITIES {
        let (mut node, mut file_ids) = (Node::new(memory_bytes, disk_bytes), 0..FILE_COUNT);
        for _ in 0..60 {
            let max_step = if random.random_bool(0.1) { 200 } else { 3 };
            file_ids.start += random.random_range(0..max_step);
            file_ids.end += random.random_range(0..max_step);
            let (_, actual) = node.load_files(file_ids.clone());
            let (_, expected) = Node::new(memory_bytes, disk_bytes).load_files(file_ids.clone());
            let margin_bytes = (memory_bytes + disk_bytes) / MARGIN_DIVISOR;
            assert!(
                actual.abs_diff(expected) <= 2 * margin_bytes,
                "{actual} and {expected}"
            );
        }
    }
}
