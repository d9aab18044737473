//! The sharded tier: membership, placement of index files, and fan-out.
//!
//! Placement affects only speed. Any node can read any file from the store, so nodes need not
//! agree on the members, and a lost node costs only time.

mod fan_out;
mod file_rows;
mod manifests;
mod membership;
mod pacing;
mod peer;
mod placement;
mod prefetch;
mod protocol;
mod replica_sets;
mod routing;
mod shard;

use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Mutex, RwLock};
use stagedex_core::IndexKind;

pub(crate) use manifests::ManifestLoads;
pub use membership::{QueryNodeDescription, list_query_nodes, remove_dead_query_nodes};
pub(crate) use pacing::PACED_STEP_BYTES;
pub use peer::Peer;
pub(crate) use placement::FileRole;
pub use prefetch::{
    BuildAnnouncement, PrefetchRequest, announce_build_files, prefetch_fragments, prefetch_segments,
};
pub(crate) use protocol::{FilePosition, ShardItem, ShardOperation, ShardResult};

use crate::ClusterOptions;
use crate::context::Context;
use crate::node::Node;
use crate::snapshot::IndexView;
use pacing::Pacer;
use placement::Placement;

/// A segment smaller than this fraction of a node's memory is not worth a round trip.
const SMALL_SEGMENT_DIVISOR: u64 = 64;
/// The same for the columns of a table, of which each node caches only the pages that it reads.
const SMALL_COLUMN_DIVISOR: u64 = 16;
/// A node in replica sets holds about this fraction of its memory of one version. A larger share
/// would narrow the fan-out, but a commit waits until every node has loaded its share.
const VERSION_SHARE_DIVISOR: u64 = 4;
/// An index is whole on each node if it takes at most this share of the memory, and less among more
/// than two sharded indexes. Its searches then need no round trip.
const MAX_WHOLE_INDEX_PERCENT: u64 = 30;
/// A tier of this size also shards a version that fits in memory but leaves no room for its rebuild.
const MIN_LARGE_TIER_NODE_COUNT: usize = 8;

pub(crate) struct Cluster {
    options: ClusterOptions,
    placement: RwLock<Arc<Placement>>,
    pacer: Pacer,
    /// The start of the first heartbeat since the last one that succeeded.
    heartbeat_start: Mutex<Option<Duration>>,
    /// Held during a heartbeat, so that none follows the removal of the node's record.
    has_left: tokio::sync::Mutex<bool>,
}

impl Cluster {
    pub fn new(options: ClusterOptions) -> Self {
        Self {
            placement: RwLock::new(Arc::new(Placement::new(
                &options.advertised_url,
                Vec::new(),
            ))),
            options,
            pacer: Pacer::default(),
            heartbeat_start: Mutex::default(),
            has_left: false.into(),
        }
    }

    pub fn get_placement(&self) -> Arc<Placement> {
        self.placement.read().clone()
    }
}

impl Node {
    /// Whether a segment of `segment_bytes`, in a version whose indexes total `index_bytes`, is
    /// searched on the nodes that own its files.
    pub fn is_sharded(&self, index_bytes: u64, segment_bytes: u64) -> bool {
        let memory_bytes = self.cache.memory_capacity_bytes();
        let is_too_large = |cluster: &Cluster| match cluster.placement.read().peers.len() + 1 {
            1 => false,
            MIN_LARGE_TIER_NODE_COUNT.. => index_bytes > memory_bytes / 2,
            _ => index_bytes > memory_bytes / 8 * 7,
        };
        segment_bytes > memory_bytes / SMALL_SEGMENT_DIVISOR
            && self.cluster.as_ref().is_some_and(is_too_large)
    }

    /// Whether this node can cache `column_bytes` of rows beside the indexes.
    pub fn is_small_column(&self, column_bytes: u64) -> bool {
        column_bytes <= self.cache.memory_capacity_bytes() / SMALL_COLUMN_DIVISOR
    }

    /// Returns the number of replica sets of an index of `size_bytes`, in a version whose indexes
    /// have `kinds`. The sharded indexes get equal parts of a node's share.
    pub fn count_replica_sets<'k>(
        &self,
        size_bytes: u64,
        kinds: impl Iterator<Item = &'k IndexKind>,
    ) -> usize {
        let sharded_kinds = kinds.filter(|kind| !matches!(kind, IndexKind::Scalar { .. }));
        let (memory_bytes, index_count) = (
            self.cache.memory_capacity_bytes(),
            sharded_kinds.count() as u64,
        );
        if size_bytes <= memory_bytes / 100 * MAX_WHOLE_INDEX_PERCENT * 2 / index_count.max(2) {
            return 1;
        }
        let shard_bytes = memory_bytes / VERSION_SHARE_DIVISOR / index_count.max(1);
        size_bytes.div_ceil(shard_bytes.max(1)) as usize
    }
}

impl Context<'_> {
    pub fn count_replica_sets(&self, view: &IndexView) -> usize {
        let kinds = self.snapshot.indexes.iter().map(|it| &it.index.spec.kind);
        self.node.count_replica_sets(view.size_bytes, kinds)
    }

    /// Returns the fewest nodes that share a search of `view`.
    pub fn count_searching_nodes(&self, view: &IndexView) -> usize {
        let is_sharded = self.node.is_sharded(self.snapshot.index_bytes, u64::MAX);
        let cluster = self.node.cluster.as_ref().filter(|_| is_sharded);
        cluster.map_or(1, |cluster| {
            (cluster.placement.read()).count_searching_nodes(self.count_replica_sets(view))
        })
    }

    /// Whether `columns` are read on the nodes that own the fragments.
    pub fn are_columns_sharded(&self, columns: &[&str]) -> bool {
        let column_bytes = self.snapshot.count_column_bytes(columns);
        !self.node.is_small_column(column_bytes)
            && (self.node).is_sharded(self.snapshot.index_bytes + column_bytes, column_bytes)
    }

    /// Whether sharded `columns` are small enough to be cached in both replica groups.
    fn are_columns_replicated(&self, columns: &[String], node_count: usize) -> bool {
        let columns = Vec::from_iter(columns.iter().map(String::as_str));
        let share_bytes = 2 * self.snapshot.count_column_bytes(&columns) / node_count as u64;
        self.node.is_small_column(share_bytes)
    }
}
