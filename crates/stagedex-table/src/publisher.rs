//! The one path of every commit: write, announce, wait for the query tier, swap.

use async_trait::async_trait;
use bytes::Bytes;
use stagedex_core::Result;
use stagedex_storage::EncodedFile;

use crate::{Change, ManifestDelta, TransactionId, VersionId, VersionRecord};

/// The memory and the local disk that one shard may need, if no query tier exists to ask.
const DEFAULT_SHARD_RESIDENT_BYTES: u64 = 16 << 30;
const DEFAULT_SHARD_RANGE_BYTES: u64 = 128 << 30;

/// What a table will need of the query tier after a build. The sizes are those of one replica.
#[derive(Clone, Copy, Debug, Default)]
pub struct TableDemand {
    /// The index files that must be in memory.
    pub resident_bytes: u64,
    /// The index files that may be on local disk.
    pub index_range_bytes: u64,
    /// Columns and derived files. These may be on local disk too, and a rebuild keeps them.
    pub fragment_bytes: u64,
    pub replica_count: u32,
    pub current_shard_count: u32,
    /// If false, `current_shard_count` only follows the size of the data.
    pub is_indexed: bool,
}

/// How writers and the leader reach the query tier. Safety never depends on it.
#[async_trait]
pub trait Publisher: Send + Sync + 'static {
    /// Returns a sample of the vectors of recent queries of `column`, from the nodes that answer soon.
    async fn sample_queries(&self, _table: &str, _incarnation: u64, _column: &str) -> Vec<Bytes> {
        Vec::new()
    }

    fn start_publication(&self, table: &str, transaction: TransactionId) -> Box<dyn Publication>;

    fn choose_shard_count(&self, demand: &TableDemand) -> u32;

    /// Says why `transaction` waits, while the tier lacks the capacity to load it.
    fn describe_capacity_wait(&self, _table: &str, _transaction: TransactionId) -> Option<String> {
        None
    }

    /// The leader calls it after every swap that made a new latest version, with the difference to
    /// the previous one. It must not block.
    fn push_manifest(&self, table: &str, version: VersionRecord, delta: ManifestDelta);
}

/// The announcement of one transaction's change. Dropping it without [`Self::record_commit`]
/// withdraws the announcement.
#[async_trait]
pub trait Publication: Send + Sync {
    /// Replaces the announcement with a partial change, and returns at once. An unfinished segment
    /// has its `fragment_ids`, its `shard_index` and its final files so far.
    fn announce_change(&self, change: Change);

    /// Offers uploaded `files` to the owners of the next changes, which saves them a read of the store.
    fn attach_files(&self, _files: &[EncodedFile]) {}

    /// While it is set, later announcements take only the room that the served version leaves.
    fn set_staged(&self, _is_staged: bool) {}

    /// Lets later announcements unload what queries use only once the tier's load allows it. Until then,
    /// [`Self::prepare_change`] waits without a timeout.
    fn defer_displacement(&self) {}

    /// Announces the whole change and waits until the tier can serve it, or for `max_publish_wait`.
    /// Fails only with `DamagedFile`. It may be called again.
    async fn prepare_change(&self, change: Change) -> Result<()>;

    /// Call it after the swap.
    fn record_commit(&self, version: VersionId);
}

/// The publisher of a cluster without a query tier.
#[derive(Clone, Copy, Debug, Default)]
pub struct NoPublisher;

impl Publisher for NoPublisher {
    fn start_publication(&self, _: &str, _: TransactionId) -> Box<dyn Publication> {
        Box::new(Self)
    }

    fn choose_shard_count(&self, demand: &TableDemand) -> u32 {
        let range_bytes = demand.index_range_bytes + demand.fragment_bytes;
        let resident_count = demand.resident_bytes.div_ceil(DEFAULT_SHARD_RESIDENT_BYTES);
        let range_count = range_bytes.div_ceil(DEFAULT_SHARD_RANGE_BYTES);
        resident_count.max(range_count).max(1) as u32
    }

    fn push_manifest(&self, _: &str, _: VersionRecord, _: ManifestDelta) {}
}

#[async_trait]
impl Publication for NoPublisher {
    fn announce_change(&self, _: Change) {}

    async fn prepare_change(&self, _: Change) -> Result<()> {
        Ok(())
    }

    fn record_commit(&self, _: VersionId) {}
}
