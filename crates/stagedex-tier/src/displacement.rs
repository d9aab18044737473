//! Decides from the nodes' reports whether a rebuild may displace what queries use.
//! See `journal/rebuild-under-load.md`.

use std::collections::{BTreeMap, BTreeSet};

use crate::eviction::select_keepers;
use crate::health::Health;
use crate::protocol::{NodeKey, PreparationState, Progress};
use crate::readiness::Report;
use crate::usage::MAX_PREDICTED_UTILIZATION;

/// With fewer replicas, more tasks are remote, and routing cannot even out shards of unequal cost.
const FEWER_REPLICAS_COST_FACTOR: f64 = 1.5;
/// Of a query that reads its columns from the store.
const UNCACHED_COST_FACTOR: f64 = 2.0;
/// A table that adds less to a node's utilization does not wait for the load of other tables.
const MIN_ADDED_UTILIZATION: f64 = 0.02;
/// A prediction divides the load of a shard into this many parts for each replica.
const PART_COUNT: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Displacement {
    /// No node has asked for it.
    Unneeded,
    /// A node has not yet reported its load.
    Undecided,
    Allowed,
    /// With the highest utilization that it would cause.
    Overloading(f64),
}

pub(crate) fn check_displacement(reports: &[Report]) -> Displacement {
    let live = Vec::from_iter(reports.iter().filter(|it| it.health != Health::Down));
    let lacks_room = live.iter().any(|it| !it.progress.crowded_shards.is_empty());
    let served_owner_count = live
        .iter()
        .filter_map(|it| it.progress.served_owner_count)
        .max();
    if !lacks_room && served_owner_count.is_none() {
        return Displacement::Unneeded;
    }
    let is_pending = |it: &&Report| {
        it.health == Health::Healthy
            && !it.is_stalled
            && matches!(
                it.progress.state,
                PreparationState::Unknown | PreparationState::Unassigned
            )
    };
    if live.iter().any(is_pending) {
        return Displacement::Undecided;
    }
    let table_loads = match served_owner_count {
        _ if !lacks_room => Vec::new(),
        // Every new node also owns a served shard. With a factor of `count`, further nodes would
        // never end the wait, so it is at most that of a switch in two halves.
        Some(count) => {
            let max_factor = 2.0 * FEWER_REPLICAS_COST_FACTOR;
            let factor = (count as f64).clamp(UNCACHED_COST_FACTOR, max_factor);
            let scale = |it: &&Report| (it.key, it.progress.table_utilization * factor);
            live.iter().map(scale).collect()
        }
        None => predict_table_loads(&live),
    };
    let find_overload = |(key, table_utilization): (NodeKey, f64)| {
        let progress: &Progress = &live.iter().find(|it| it.key == key)?.progress;
        let added = table_utilization - progress.table_utilization;
        let utilization = progress.mean_utilization + added;
        (added >= MIN_ADDED_UTILIZATION && utilization > MAX_PREDICTED_UTILIZATION)
            .then_some(utilization)
    };
    let overloads = table_loads.into_iter().filter_map(find_overload);
    overloads
        .reduce(f64::max)
        .map_or(Displacement::Allowed, Displacement::Overloading)
}

/// Returns the utilization of each owner by the table's queries, before the commit and again after it.
fn predict_table_loads(reports: &[&Report]) -> Vec<(NodeKey, f64)> {
    let layouts = reports.iter().filter_map(|report| report.find_shards());
    let layout = layouts
        .max_by_key(|&(epoch, _)| epoch)
        .unwrap_or_default()
        .1;
    let reports = BTreeMap::from_iter(reports.iter().map(|report| (report.key, report)));
    let live_keys = BTreeSet::from_iter(reports.keys().copied());
    let owners = Vec::from_iter(layout.iter().map(|shard| &shard.owners & &live_keys));
    let mut shard_counts = BTreeMap::<NodeKey, f64>::new();
    for &key in owners.iter().flatten() {
        *shard_counts.entry(key).or_default() += 1.0;
    }
    let get_thread_count = |key: &NodeKey| reports[key].thread_count.max(1) as f64;
    let count_busy_threads = |key: &NodeKey| {
        reports[key].progress.table_utilization * get_thread_count(key) / shard_counts[key]
    };
    let all_keepers = select_keepers(&owners);
    let predict_loads = |is_committed: bool| {
        let describe_shard = |((index, keepers), owners): ((u32, &BTreeSet<_>), &BTreeSet<_>)| {
            let is_crowded = |key: &NodeKey| reports[key].progress.crowded_shards.contains(&index);
            let mut servers = owners.clone();
            let mut factor = 1.0;
            if keepers.is_empty() && owners.iter().any(is_crowded) {
                factor = UNCACHED_COST_FACTOR;
            } else {
                servers.retain(|key| !is_crowded(key) || keepers.contains(key) != is_committed);
            }
            if servers.len() < owners.len() {
                factor = FEWER_REPLICAS_COST_FACTOR;
            }
            (
                servers,
                factor * owners.iter().map(count_busy_threads).sum::<f64>(),
            )
        };
        let shards = Vec::from_iter((0..).zip(&all_keepers).zip(&owners).map(describe_shard));
        // Like routing, it gives each part of a shard's tasks to the least busy replica.
        let mut loads = BTreeMap::from_iter(shard_counts.keys().map(|&key| (key, 0.0)));
        let (fixed, flexible): (Vec<_>, Vec<_>) = shards.iter().partition(|it| it.0.len() == 1);
        for (servers, busy_count) in fixed
            .repeat(PART_COUNT)
            .into_iter()
            .chain(flexible.repeat(PART_COUNT))
        {
            for _ in 0..servers.len() {
                let key = servers
                    .iter()
                    .min_by(|a, b| f64::total_cmp(&loads[a], &loads[b]));
                if let Some((key, load)) = key.and_then(|key| Some((key, loads.get_mut(key)?))) {
                    *load +=
                        busy_count / (PART_COUNT * servers.len()) as f64 / get_thread_count(key);
                }
            }
        }
        loads
    };
    [false, true].into_iter().flat_map(predict_loads).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// All nodes own the only served shard, share `busy_thread_count`, and lack room for its split.
    fn check_split(node_count: usize, busy_thread_count: f64) -> Displacement {
        let utilization = busy_thread_count / node_count as f64;
        let create_report = |key| Report {
            key: NodeKey(key as u64),
            health: Health::Healthy,
            thread_count: 1,
            is_only_slow: false,
            is_stalled: false,
            progress: Progress {
                state: PreparationState::Assigned {
                    assignment_epoch: 1,
                    shards: Vec::new(),
                },
                mean_utilization: utilization,
                table_utilization: utilization,
                crowded_shards: BTreeSet::from([0]),
                served_owner_count: Some(node_count),
                ..Progress::default()
            },
        };
        check_displacement(&Vec::from_iter((0..node_count).map(create_report)))
    }

    #[test]
    fn further_nodes_end_the_wait_of_a_rebuild_that_splits_a_shard() {
        assert!(matches!(check_split(6, 2.4), Displacement::Overloading(_)));
        assert_eq!(check_split(12, 2.4), Displacement::Allowed);
    }
}
