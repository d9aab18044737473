//! Places the layout of a rebuild that changes the shard count, beside the served layout.
//!
//! While the build runs, its shards get the owners that they would have after the commit, and those
//! load what fits. Once it is complete, its replicas displace served ones, down to one a shard.

use std::collections::BTreeMap;

use super::{Member, Placement};
use crate::assignment::{AssignedShard, AssignedTable};
use crate::protocol::NodeKey;

/// The part that a layout has in a placement.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum LayoutRole {
    Regular,
    /// The served layout of a complete rebuild. It gives up its room first.
    Superseded,
    /// The layout of a complete rebuild. It may fill a node, since the commit frees room.
    Successor,
}

fn is_served(table: &AssignedTable, layout: &[AssignedShard]) -> bool {
    let resharding = table.resharding;
    resharding.is_none_or(|it| it.served_shard_count as usize == layout.len())
}

/// Returns `None` for a layout that takes only the room which the others leave.
pub(super) fn find_role(table: &AssignedTable, layout: &[AssignedShard]) -> Option<LayoutRole> {
    let is_switching = table.resharding.is_some_and(|it| it.is_switching);
    match (is_switching, is_served(table, layout)) {
        (false, is_served) => is_served.then_some(LayoutRole::Regular),
        (true, true) => Some(LayoutRole::Superseded),
        (true, false) => Some(LayoutRole::Successor),
    }
}

/// Places each new layout as if it had replaced the served one, until its switch starts.
pub(super) fn place_successors(tables: &mut [AssignedTable], members: &BTreeMap<NodeKey, Member>) {
    let is_pending = |table: &AssignedTable| table.resharding.is_some_and(|it| !it.is_switching);
    if !tables.iter().any(is_pending) {
        return;
    }
    let mut committed = tables.to_vec();
    for shard in committed
        .iter_mut()
        .flat_map(|it| &mut it.layouts)
        .flatten()
    {
        shard.size.staged_bytes = 0;
    }
    let find_role = |table: &AssignedTable, layout: &[AssignedShard]| {
        (table.resharding.is_none() || !is_served(table, layout)).then_some(LayoutRole::Regular)
    };
    Placement::new(&mut committed, members, find_role).assign_owners();
    for (table, committed) in tables
        .iter_mut()
        .zip(committed)
        .filter(|it| is_pending(it.0))
    {
        for (index, layout) in committed.layouts.into_iter().enumerate() {
            if !is_served(table, &layout) {
                table.layouts[index] = layout;
            }
        }
        if let Some(resharding) = &mut table.resharding {
            resharding.is_switching = resharding.is_complete;
        }
    }
}
