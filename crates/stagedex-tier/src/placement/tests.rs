use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::*;
use crate::assignment::Resharding;

const CAPACITY: Capacity = Capacity {
    memory_bytes: 1000,
    disk_bytes: 0,
    thread_count: 8,
};

fn create_members(count: u64) -> BTreeMap<NodeKey, Member> {
    let member = Member {
        capacity: CAPACITY,
        is_available: true,
        needs_substitute: false,
        is_only_slow: false,
        loaded_shards: BTreeSet::new(),
        zone: None,
    };
    (0..count)
        .map(|key| (NodeKey(key), member.clone()))
        .collect()
}

fn create_size(memory_bytes: u64) -> ShardSize {
    ShardSize {
        memory_bytes,
        ..ShardSize::default()
    }
}

fn create_table(shard_count: usize, shard_bytes: u64, is_queried: bool) -> AssignedTable {
    let shard = AssignedShard {
        size: create_size(shard_bytes),
        ..AssignedShard::default()
    };
    AssignedTable {
        name: "table".into(),
        is_queried,
        replica_count: 2,
        resharding: None,
        layouts: vec![vec![shard; shard_count]],
    }
}

fn count_owners(table: &AssignedTable) -> Vec<usize> {
    let shards = table.layouts[0].iter();
    shards.map(|shard| shard.owners.len()).collect()
}

/// Places the shards of `table` on `node_count` nodes, and returns the number of new replicas.
fn count_moves(table: &mut AssignedTable, node_count: u64) -> usize {
    let old_shards = table.layouts[0].clone();
    place_shards(std::slice::from_mut(table), &create_members(node_count));
    let pairs = table.layouts[0].iter().zip(&old_shards);
    let counts = pairs.map(|(new, old)| new.owners.difference(&old.owners).count());
    counts.sum()
}

#[test]
fn every_node_owns_a_table_of_one_shard_even_without_room() {
    for shard_bytes in [1, 5000] {
        assert_eq!(count_moves(&mut create_table(1, shard_bytes, true), 5), 5);
    }
}

#[test]
fn changes_of_membership_move_only_what_they_must() {
    let table = &mut create_table(3, 300, true);
    assert_eq!(count_moves(table, 3), 6);
    assert_eq!(count_moves(table, 6), 3);
    assert_eq!(count_owners(table), [2; 3]);
    assert_eq!(count_moves(table, 5), 1);
    assert_eq!(count_moves(table, 12), 7);
    assert_eq!(count_owners(table), [4; 3]);
    assert_eq!(count_moves(table, 11), 0);
}

#[test]
fn spare_owner_takes_a_shard_from_a_node_that_has_two() {
    let table = &mut create_table(3, 300, true);
    let owners = [&[0, 1][..], &[1, 2], &[3, 4, 5]];
    for (shard, keys) in table.layouts[0].iter_mut().zip(owners) {
        shard.owners = keys.iter().copied().map(NodeKey).collect();
    }
    assert_eq!(count_moves(table, 6), 1);
    assert_eq!(count_owners(table), [2; 3]);
}

#[test]
fn queried_table_displaces_second_replicas_and_then_idle_tables() {
    let mut tables = vec![create_table(1, 600, false); 2];
    let mut add_queried_table = || {
        tables.insert(0, create_table(1, 600, true));
        place_shards(&mut tables, &create_members(4));
        Vec::from_iter(tables.iter().flat_map(count_owners))
    };
    assert_eq!(add_queried_table(), [2, 1, 1]);
    assert_eq!(add_queried_table(), [1, 1, 1, 1]);
    assert_eq!(add_queried_table(), [1, 1, 1, 1, 0]);
}

#[test]
fn oversized_table_takes_no_replica_from_a_queried_one() {
    let mut tables = vec![create_table(1, 300, true)];
    place_shards(&mut tables, &create_members(2));
    tables.push(AssignedTable {
        name: "oversized".into(),
        ..create_table(2, 5000, true)
    });
    place_shards(&mut tables, &create_members(2));
    assert_eq!(
        Vec::from_iter(tables.iter().flat_map(count_owners)),
        [2, 1, 1]
    );
}

#[test]
fn unavailable_node_keeps_only_shards_that_have_an_available_owner() {
    let (mut tables, mut members) = (vec![create_table(2, 300, true)], create_members(4));
    place_shards(&mut tables, &members);
    let original = tables.clone();
    let owners = Vec::from_iter(&original[0].layouts[0][0].owners);
    members.get_mut(owners[0]).unwrap().is_available = false;
    place_shards(&mut tables, &members);
    assert_eq!(tables, original);
    members.get_mut(owners[1]).unwrap().is_available = false;
    place_shards(&mut tables, &members);
    assert_eq!(tables[0].layouts[0][0], original[0].layouts[0][1]);
}

#[test]
fn random_changes_leave_every_queried_shard_an_owner_and_reach_a_fixed_point() {
    // The later seeds add zones, degraded nodes and other replica counts.
    for seed in 0..2000 {
        let random = &mut StdRng::seed_from_u64(seed);
        let table_count = random.random_range(1..6);
        let tables = (0..table_count).map(|_| create_table(random.random_range(1..7), 0, false));
        let mut tables = Vec::from_iter(tables);
        for (index, table) in tables.iter_mut().enumerate() {
            table.name = index.to_string().into();
        }
        for _ in 0..6 {
            let mut members = create_members(random.random_range(1..10));
            for member in members.values_mut().skip(1) {
                member.is_available = random.random_bool(0.9);
            }
            for table in &mut tables {
                table.is_queried = random.random();
                let size = create_size(1500 >> random.random_range(0..6));
                table.layouts[0].iter_mut().for_each(|it| it.size = size);
            }
            if seed >= 300 {
                for member in members.values_mut() {
                    member.zone = Some(random.random_range(0..3).to_string().into());
                    member.needs_substitute = random.random_bool(0.1);
                }
                for table in &mut tables {
                    table.replica_count = random.random_range(1..5);
                }
            }
            for _ in 0..3 {
                place_shards(&mut tables, &members);
                let queried = tables.iter().filter(|table| table.is_queried);
                for shard in queried.flat_map(|table| &table.layouts[0]) {
                    let is_owned = shard.owners.iter().any(|key| members[key].is_available);
                    assert!(is_owned, "seed {seed}");
                }
            }
            let expected = tables.clone();
            place_shards(&mut tables, &members);
            assert_eq!(tables, expected, "seed {seed}");
        }
    }
}

fn count_zones(shard: &AssignedShard, members: &BTreeMap<NodeKey, Member>) -> usize {
    BTreeSet::from_iter(shard.owners.iter().map(|key| &members[key].zone)).len()
}

#[test]
fn replicas_are_in_different_zones_after_any_change_of_membership() {
    for seed in 0..300 {
        let random = &mut StdRng::seed_from_u64(seed);
        let mut tables = [create_table(random.random_range(1..13), 10, true)];
        for _ in 0..6 {
            let mut members = create_members(random.random_range(1..13));
            for member in members.values_mut() {
                member.zone = Some(random.random_range(0..3).to_string().into());
            }
            let replica_count = random.random_range(1..5);
            tables[0].replica_count = replica_count;
            place_shards(&mut tables, &members);
            let zone_count = BTreeSet::from_iter(members.values().map(|it| &it.zone)).len();
            for shard in &tables[0].layouts[0] {
                assert!(
                    shard.owners.len() >= replica_count.min(members.len()),
                    "seed {seed}"
                );
                assert!(
                    count_zones(shard, &members) >= replica_count.min(zone_count),
                    "seed {seed}"
                );
            }
        }
    }
}

#[test]
fn full_nodes_exchange_shards_whose_replicas_share_a_zone() {
    let (mut tables, mut members) = ([create_table(3, 800, true)], create_members(6));
    place_shards(&mut tables, &members);
    for (index, shard) in tables[0].layouts[0].iter().enumerate() {
        for key in &shard.owners {
            members.get_mut(key).unwrap().zone = Some(index.to_string().into());
        }
    }
    place_shards(&mut tables, &members);
    assert_eq!(count_owners(&tables[0]), [2; 3]);
    assert!(
        tables[0].layouts[0]
            .iter()
            .all(|shard| count_zones(shard, &members) == 2)
    );
}

#[test]
fn degraded_node_keeps_its_shards_and_has_substitutes_until_it_recovers() {
    let (mut tables, mut members) = ([create_table(3, 200, true)], create_members(3));
    for (needs_substitute, expected_count) in [(false, 6), (true, 8), (false, 6)] {
        members.get_mut(&NodeKey(0)).unwrap().needs_substitute = needs_substitute;
        place_shards(&mut tables, &members);
        assert_eq!(
            count_owners(&tables[0]).iter().sum::<usize>(),
            expected_count
        );
    }
}

/// Returns a table of `served_count` placed shards that fill `table_bytes`, and its complete rebuild.
fn reshard_table(
    node_count: u64,
    table_bytes: u64,
    served_count: usize,
    new_count: usize,
) -> (AssignedTable, AssignedTable) {
    let mut served = create_table(served_count, table_bytes / served_count as u64, true);
    count_moves(&mut served, node_count);
    let mut table = served.clone();
    table
        .layouts
        .extend(create_table(new_count, table_bytes / new_count as u64, true).layouts);
    for is_complete in [false, true] {
        assert_eq!(table.layouts[0], served.layouts[0]);
        table.resharding = Some(Resharding {
            served_shard_count: served_count as u32,
            is_complete,
            is_switching: false,
        });
        count_moves(&mut table, node_count);
    }
    let expected = table.clone();
    count_moves(&mut table, node_count);
    assert_eq!(table, expected);
    (served, table)
}

#[test]
fn split_shards_stay_with_their_owners_and_do_not_move_after_the_commit() {
    for (node_count, served_count) in [(8, 2), (24, 6), (134, 32)] {
        let (served, mut table) = reshard_table(
            node_count,
            600 * served_count as u64,
            served_count,
            2 * served_count,
        );
        assert_eq!(table.layouts.remove(0), served.layouts[0]);
        for (shard, parent) in table.layouts[0]
            .iter()
            .zip(served.layouts[0].iter().cycle())
        {
            assert!(shard.owners.len() >= 2 && shard.owners.is_subset(&parent.owners));
        }
        table.resharding = None;
        assert_eq!(count_moves(&mut table, node_count), 0);
    }
}

#[test]
fn complete_rebuild_displaces_served_replicas_on_a_full_tier() {
    for served_count in [2, 12, 32] {
        let (_, table) = reshard_table(
            2 * served_count as u64,
            630 * served_count as u64,
            served_count,
            2 * served_count,
        );
        assert_eq!(count_owners(&table), vec![1; served_count]);
        assert!(table.layouts[1].iter().all(|it| it.owners.len() == 2));
    }
}

#[test]
fn rebuild_in_place_is_staged_on_disk_or_else_leaves_each_node_a_shard() {
    for node_count in [3, 7, 24, 134] {
        for (disk_bytes, expected_count) in [(1000, 2), (0, 1)] {
            let mut tables = [create_table(node_count, 400, true)];
            let mut members = create_members(node_count as u64);
            for member in members.values_mut() {
                member.capacity.disk_bytes = disk_bytes;
            }
            place_shards(&mut tables, &members);
            for shard in &mut tables[0].layouts[0] {
                (shard.size.memory_bytes, shard.size.staged_bytes) = (800, 400);
            }
            place_shards(&mut tables, &members);
            assert_eq!(count_owners(&tables[0]), vec![expected_count; node_count]);
            let owners = tables[0].layouts[0].iter().flat_map(|it| &it.owners);
            assert_eq!(BTreeSet::from_iter(owners).len(), node_count);
        }
    }
}

#[test]
fn substitutes_displace_no_replica_of_a_full_tier() {
    let mut tables = [create_table(9, 800, true)];
    place_shards(&mut tables, &create_members(36));
    let expected = tables.clone();
    let mut random = StdRng::seed_from_u64(0);
    for probability in [0.1, 0.5, 0.9, 0.3, 0.0] {
        let mut members = create_members(36);
        for member in members.values_mut() {
            member.needs_substitute = random.random_bool(probability);
        }
        place_shards(&mut tables, &members);
        assert_eq!(tables, expected);
    }
}

#[test]
fn substitute_of_a_slow_owner_leaves_room_for_a_rebuild() {
    for (is_only_slow, size, expected_count) in [(true, 200, 3), (true, 400, 2), (false, 400, 3)] {
        let (mut tables, mut members) = ([create_table(4, size, true)], create_members(8));
        place_shards(&mut tables, &members);
        let owner = *tables[0].layouts[0][0].owners.first().unwrap();
        let member = members.get_mut(&owner).unwrap();
        (member.needs_substitute, member.is_only_slow) = (true, is_only_slow);
        place_shards(&mut tables, &members);
        assert_eq!(tables[0].layouts[0][0].owners.len(), expected_count);
    }
}
