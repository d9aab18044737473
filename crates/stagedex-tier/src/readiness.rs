//! Decides from the nodes' reports whether a commit may proceed.

use std::time::Duration;

use crate::health::Health;
use crate::protocol::{NodeKey, PreparationState, Progress, ShardProgress};

/// Commits must not raise a node's utilization above this. The rest of its cores is for the network,
/// for loading and for bursts.
pub(crate) const MAX_UTILIZATION: f64 = 0.6;
/// Each unmerged segment of a shard makes its queries more expensive.
const MAX_UNMERGED_SEGMENT_COUNT: u32 = 8;

/// What a commit waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum WaitReason {
    NoLiveNode,
    Assignment,
    Loading,
    /// Each shard has a ready healthy owner, so this wait is short.
    SlowOwner,
    /// The same, but one ready owner would get all tasks of a shard.
    SlowSecondOwner,
    Merge,
    /// The change has room only in the place of what the queries need.
    Capacity,
}

impl WaitReason {
    /// Returns how much longer a commit waits for slow owners, if the healthy ones took `load_time`.
    pub fn compute_timeout(self, load_time: Duration, lease_timeout: Duration) -> Option<Duration> {
        match self {
            Self::SlowOwner => Some(lease_timeout / 2),
            Self::SlowSecondOwner => Some((lease_timeout / 2).max(load_time)),
            _ => None,
        }
    }

    pub fn as_str(self) -> &'static str {
        match self {
            Self::NoLiveNode => "no_live_node",
            Self::Assignment => "assignment",
            Self::Loading => "loading",
            Self::SlowOwner | Self::SlowSecondOwner => "slow_owner",
            Self::Merge => "merge",
            Self::Capacity => "capacity",
        }
    }
}

/// What is known of one node that is not dead.
pub(crate) struct Report {
    pub key: NodeKey,
    pub health: Health,
    pub thread_count: usize,
    /// Whether it is degraded, but can load.
    pub is_only_slow: bool,
    /// Whether it has loaded almost nothing for a lease timeout.
    pub is_stalled: bool,
    pub progress: Progress,
}

impl Report {
    pub fn find_shards(&self) -> Option<(u64, &[ShardProgress])> {
        match &self.progress.state {
            PreparationState::Assigned {
                assignment_epoch,
                shards,
            } => Some((*assignment_epoch, shards)),
            _ => None,
        }
    }
}

/// Returns for how long a write of new segments should wait for a merge, or for fewer queries.
pub(crate) fn compute_write_delay(reports: &[Report], lease_timeout: Duration) -> Duration {
    let is_healthy_owner = |report: &&Report| {
        let mut shards = report.find_shards().into_iter().flat_map(|(_, it)| it);
        report.health == Health::Healthy && shards.any(|shard| shard.owners.contains(&report.key))
    };
    let counts = reports
        .iter()
        .filter(is_healthy_owner)
        .map(|it| it.progress.unmerged_count);
    lease_timeout * (counts.max().unwrap_or(0) / MAX_UNMERGED_SEGMENT_COUNT)
}

/// Returns `None` if the commit may proceed.
pub(crate) fn find_wait_reason(reports: &[Report]) -> Option<WaitReason> {
    let live = Vec::from_iter(
        reports
            .iter()
            .filter(|report| report.health != Health::Down),
    );
    if live.is_empty() {
        return (!reports.is_empty()).then_some(WaitReason::NoLiveNode);
    }
    let has_state = |state| live.iter().any(|report| report.progress.state == state);
    let layouts = live.iter().filter_map(|report| report.find_shards());
    let Some((_, layout)) = layouts.max_by_key(|&(epoch, _)| epoch) else {
        if has_state(PreparationState::Unassigned) {
            return Some(WaitReason::Assignment);
        }
        let is_waiting = live.iter().any(|report| !report.is_stalled);
        return (is_waiting && !has_state(PreparationState::NotNeeded))
            .then_some(WaitReason::Loading);
    };
    let mut reason = None;
    for (index, ShardProgress { owners, .. }) in layout.iter().enumerate() {
        let (mut ready_count, mut live_count, mut load) = (0, 0, 0.0);
        let (mut is_loading, mut is_degraded_owner_loading) = (false, false);
        let (mut is_healthy_owner_ready, mut is_slow_owner_loading) = (false, false);
        for report in live.iter().filter(|report| owners.contains(&report.key)) {
            let shards = report.find_shards().map(|(_, shards)| shards);
            let shard = shards
                .filter(|it| it.len() == layout.len())
                .map(|it| &it[index]);
            live_count += 1;
            let is_ready = shard.is_some_and(|shard| shard.is_ready && !shard.loses_replica);
            let lacks_change = !report.is_stalled && !shard.is_some_and(|shard| shard.has_change);
            ready_count += usize::from(is_ready);
            if report.health == Health::Degraded {
                is_slow_owner_loading |= lacks_change && report.is_only_slow;
                is_degraded_owner_loading |= lacks_change;
            } else {
                is_loading |= lacks_change;
                is_healthy_owner_ready |= is_ready;
            }
            load += report.progress.utilization;
        }
        // A slow store degrades every owner, and the commit must still wait for them.
        is_loading |= is_degraded_owner_loading && !is_healthy_owner_ready;
        let needed_count = 2 + (load / MAX_UTILIZATION) as usize;
        if is_loading && ready_count < needed_count {
            return Some(WaitReason::Loading);
        }
        if live_count == 0 && !owners.is_empty() {
            reason = Some(WaitReason::Assignment);
        } else if is_slow_owner_loading && ready_count < needed_count {
            let reason = reason.get_or_insert(WaitReason::SlowOwner);
            if ready_count == 1 && *reason == WaitReason::SlowOwner {
                *reason = WaitReason::SlowSecondOwner;
            }
        }
    }
    reason
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Four nodes own one shard, and the first `ready_count` have loaded the change.
    fn create_reports(ready_count: u64, utilization: f64) -> Vec<Report> {
        let create_report = |key| Report {
            key: NodeKey(key),
            health: Health::Healthy,
            thread_count: 1,
            is_only_slow: false,
            is_stalled: false,
            progress: Progress {
                state: PreparationState::Assigned {
                    assignment_epoch: 1,
                    shards: vec![ShardProgress {
                        owners: (0..4).map(NodeKey).collect(),
                        has_change: key < ready_count,
                        is_ready: key < ready_count,
                        loses_replica: false,
                    }],
                },
                loaded_bytes: 0,
                utilization,
                ..Progress::default()
            },
        };
        (0..4).map(create_report).collect()
    }

    #[test]
    fn needed_replica_count_follows_the_traffic() {
        let count_needed = |utilization| {
            (0..5).find(|&count| find_wait_reason(&create_reports(count, utilization)).is_none())
        };
        assert_eq!(
            [0.0, 0.14, 0.16, 0.7].map(count_needed),
            [2, 2, 3, 4].map(Some)
        );
    }

    #[test]
    fn degraded_owners_are_waited_for_until_a_healthy_owner_is_ready() {
        let find_reason = |ready_count, healthy_count| {
            let mut reports = create_reports(ready_count, 0.0);
            for report in reports.iter_mut().skip(healthy_count) {
                report.health = Health::Degraded;
            }
            find_wait_reason(&reports)
        };
        assert_eq!(find_reason(1, 1), None);
        assert_eq!(find_reason(0, 1), Some(WaitReason::Loading));
        assert_eq!(find_reason(1, 0), Some(WaitReason::Loading));
    }

    #[test]
    fn nodes_that_are_down_or_stalled_are_not_waited_for() {
        let mut reports = create_reports(1, 0.0);
        (reports[1].health, reports[2].is_stalled) = (Health::Down, true);
        assert_eq!(find_wait_reason(&reports), Some(WaitReason::Loading));
        assert_eq!(find_wait_reason(&reports[..3]), None);
        let expected = Some(WaitReason::NoLiveNode);
        assert_eq!(find_wait_reason(&reports[1..2]), expected);
        assert_eq!(find_wait_reason(&[]), None);
    }
}
