//! The assignment: the owners of every shard of every table that the tier holds.

use std::collections::BTreeSet;
use std::ops::{Add, Sub};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::protocol::{NodeKey, ShardKey};

/// What the searches of a shard need.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ShardSize {
    pub memory_bytes: u64,
    /// The part of `memory_bytes` that can wait on local disk for its commit.
    pub staged_bytes: u64,
    /// These go to local disk, or else to memory.
    pub range_bytes: u64,
}

impl Add for ShardSize {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            memory_bytes: self.memory_bytes + other.memory_bytes,
            staged_bytes: self.staged_bytes + other.staged_bytes,
            range_bytes: self.range_bytes + other.range_bytes,
        }
    }
}

impl Sub for ShardSize {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self {
            memory_bytes: self.memory_bytes - other.memory_bytes,
            staged_bytes: self.staged_bytes - other.staged_bytes,
            range_bytes: self.range_bytes - other.range_bytes,
        }
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct AssignedShard {
    pub size: ShardSize,
    /// Empty if the tier has no room.
    pub owners: BTreeSet<NodeKey>,
}

/// Sizes change with every append, which is no reason to write a new assignment.
impl PartialEq for AssignedShard {
    fn eq(&self, other: &Self) -> bool {
        self.owners == other.owners
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct AssignedTable {
    pub name: Arc<str>,
    pub is_queried: bool,
    pub replica_count: usize,
    /// A **layout** is the shards of one shard count. A rebuild may announce a second one.
    pub layouts: Vec<Vec<AssignedShard>>,
    pub resharding: Option<Resharding>,
}

/// The state of a table that has another layout beside the served one.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Resharding {
    pub served_shard_count: u32,
    /// Whether a commit has waited for the other layout, whose sizes are therefore known.
    pub is_complete: bool,
    /// Whether the placement has made room for the other layout.
    pub is_switching: bool,
}

impl AssignedTable {
    /// Returns the resharding, if `shard_count` is that of its new layout.
    pub fn find_resharding_to(&self, shard_count: u32) -> Option<Resharding> {
        self.resharding
            .filter(|it| it.served_shard_count != shard_count)
    }

    pub fn find_layout(&self, shard_count: u32) -> Option<&[AssignedShard]> {
        let mut layouts = self.layouts.iter().map(Vec::as_slice);
        layouts.find(|shards| shards.len() == shard_count as usize)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Assignment {
    /// Increases with each change.
    pub epoch: u64,
    /// The node that holds the lease on the assignment.
    pub writer: Option<NodeKey>,
    pub nodes: BTreeSet<NodeKey>,
    /// The most recently queried first.
    pub tables: Vec<AssignedTable>,
}

impl Assignment {
    pub fn find_table(&self, name: &str) -> Option<&AssignedTable> {
        self.tables.iter().find(|table| *table.name == *name)
    }

    pub fn find_owners(&self, shard: &ShardKey) -> Option<&BTreeSet<NodeKey>> {
        let table = self.find_table(&shard.table)?;
        Some(&table.find_layout(shard.shard_count)?[shard.index as usize].owners)
    }
}
