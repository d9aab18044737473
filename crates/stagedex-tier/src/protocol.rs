//! The messages that query nodes receive from each other and from writers.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stagedex_core::timing::TimeParts;
use stagedex_core::{Error, FileRef, Result, codec};
use stagedex_table::{
    Change, ManifestDelta, ObjectId, StagedBuild, TransactionId, VersionId, VersionRecord,
};
use twox_hash::XxHash3_64;

use crate::admission::{Cost, LoadReport};
use crate::health::Diagnosis;
use crate::query_sample::SampleRequest;
use crate::usage::JobTimes;

/// Identifies a node across its restarts, so that it keeps its shards: a hash of its URL.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct NodeKey(pub u64);

/// Identifies one process.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct NodeAddress {
    pub url: String,
    /// Random. A process that gets the URL later, perhaps of another cluster, has another.
    pub instance_id: u64,
    pub release: String,
    pub zone: Option<Arc<str>>,
}

impl NodeAddress {
    pub fn compute_key(&self) -> NodeKey {
        NodeKey(XxHash3_64::oneshot(self.url.as_bytes()))
    }
}

/// Identifies a shard in all versions of its table that have the same shard count.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ShardKey {
    pub table: Arc<str>,
    pub shard_count: u32,
    pub index: u32,
}

/// What a node offers to its shards.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Capacity {
    pub memory_bytes: u64,
    pub disk_bytes: u64,
    pub thread_count: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum ShardState {
    /// Searches need no store.
    Loaded,
    /// Loading has ended, but some resources failed or had no room.
    PartlyLoaded,
    /// Only columns are still loading. The node declines the tasks that need them.
    LoadingColumns,
}

/// What a node tells the others about itself. Appends do not change it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct NodeStatus {
    pub revision: u64,
    pub capacity: Capacity,
    pub is_ready: bool,
    pub is_leaving: bool,
    pub diagnosis: Diagnosis,
    pub assignment_epoch: u64,
    pub peers: Vec<NodeAddress>,
    pub queried_tables: BTreeSet<Arc<str>>,
    /// See [`crate::read_columns`].
    pub read_columns: BTreeSet<u64>,
    pub served_shards: BTreeMap<ShardKey, ShardState>,
    /// The other shards of committed versions that the node owns.
    pub loading_shards: BTreeSet<ShardKey>,
    /// The shards of committed versions of which the node lacks a part until the store serves it.
    pub interrupted_shards: BTreeSet<ShardKey>,
}

impl NodeStatus {
    /// Whether `/readyz` passes.
    pub fn accepts_queries(&self) -> bool {
        self.is_ready && !self.is_leaving && !self.diagnosis.is_ejected
    }

    /// Whether the node has finished loading `shard`.
    pub fn has_loaded(&self, shard: &ShardKey) -> bool {
        let state = self.served_shards.get(shard);
        state.is_some_and(|&state| state != ShardState::LoadingColumns)
    }
}

/// A message is the recipient's `instance_id` and a request. The response is an
/// `Option<Result<T>>`, which is `None` if the recipient is another process.
#[derive(Serialize, Deserialize)]
pub(crate) enum Request {
    /// Returns a [`LoadReport`].
    Ping,
    /// Waits briefly for a status with another revision. Returns [`PollResponse`].
    PollStatus {
        sender: Option<NodeAddress>,
        known_revision: Option<u64>,
    },
    GetAssignment,
    /// Returns `Option<Progress>`, which is `None` if the node needs the change.
    Prepare(PrepareRequest),
    EndAnnouncement {
        table: Arc<str>,
        transaction: TransactionId,
        committed_version: Option<VersionId>,
    },
    PushManifest {
        table: Arc<str>,
        version: VersionRecord,
        delta: ManifestDelta,
    },
    /// Returns [`TaskResponse`].
    RunTask(TaskRequest),
    /// The table was dropped, so its next query must read the head.
    InvalidateTable(Arc<str>),
    /// Like `InvalidateTable`, but without effect on a later incarnation of the table.
    InvalidateIncarnation {
        table: Arc<str>,
        incarnation: u64,
    },
    /// Returns [`crate::query_sample::SampleResponse`].
    GetQuerySample(SampleRequest),
}

#[derive(Serialize, Deserialize)]
pub(crate) struct PollResponse {
    /// `None` if the sender has this revision.
    pub status: Option<Arc<NodeStatus>>,
    /// The last sample of jobs. It changes too often to be in the status.
    pub job_times: JobTimes,
    pub load: LoadReport,
    /// See [`crate::Admission::measure_busy_threads`].
    pub busy_thread_count: f64,
}

/// Announces a change, or renews its announcement, and waits briefly for progress.
#[derive(Serialize, Deserialize)]
pub(crate) struct PrepareRequest {
    pub table: Arc<str>,
    pub transaction: TransactionId,
    /// Random, and new for each change.
    pub revision: u64,
    /// `None` if the node has this revision.
    pub change: Option<EncodedChange>,
    /// Files of `change`, each with the bytes of its object.
    pub files: Vec<(FileRef, Bytes)>,
    pub flags: ChangeFlags,
    pub known_state: Option<PreparationState>,
}

/// A compressed [`Change`]. It is mostly similar paths, and one writer sends it to every node.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct EncodedChange {
    pub decompressed_length: usize,
    pub compressed: Bytes,
}

impl EncodedChange {
    pub fn encode(change: &Change) -> Self {
        let content = codec::encode(change);
        Self {
            decompressed_length: content.len(),
            compressed: lz4_flex::block::compress(&content).into(),
        }
    }

    pub fn decode(&self) -> Result<Change> {
        let content = lz4_flex::block::decompress(&self.compressed, self.decompressed_length);
        codec::decode(&content.map_err(Error::internal)?)
    }
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ChangeFlags {
    pub is_partial: bool,
    /// See [`stagedex_table::Publication::set_staged`].
    pub is_staged: bool,
    /// Whether it must not yet displace a replica, or a column that queries read; see [`crate::displacement`].
    pub defers_displacement: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum PreparationState {
    /// The node has not read the table yet.
    #[default]
    Unknown,
    /// The tier does not hold the table, since it has neither an index nor queries.
    NotNeeded,
    /// The assignment lacks the shards of the change.
    Unassigned,
    Assigned {
        assignment_epoch: u64,
        shards: Vec<ShardProgress>,
    },
    Damaged(Error),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ShardProgress {
    pub owners: BTreeSet<NodeKey>,
    /// Whether this node has finished loading what the change adds.
    pub has_change: bool,
    /// Whether it has finished loading the rest of the shard too.
    pub is_ready: bool,
    /// Whether it holds all of the committed version, but not all of the change.
    pub loses_replica: bool,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Progress {
    pub state: PreparationState,
    /// Increases while the node loads anything.
    pub loaded_bytes: u64,
    /// The recent share of the node's threads that queries used.
    pub utilization: f64,
    /// See [`crate::catalog::Table::count_unmerged_segments`]. It is 0 unless the node is busy.
    pub unmerged_count: u32,
    /// `utilization` over a few seconds, and the part of that which is of the change's table.
    pub mean_utilization: f64,
    pub table_utilization: f64,
    /// While displacement is deferred: the indexes of the shards whose change has no room on the node.
    pub crowded_shards: BTreeSet<u32>,
    /// While displacement is deferred, and the shard count changes: the most owners of a served shard.
    pub served_owner_count: Option<usize>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct TaskRequest {
    pub table: Arc<str>,
    pub version: VersionRecord,
    /// The task reads what this build makes of `version`.
    pub staged_build: Option<StagedBuild>,
    /// Sent after [`TaskResponse::MissingManifest`], so that a peer never waits for the store.
    pub manifest: Option<ManifestDelta>,
    pub task: Bytes,
    pub shard_indexes: Vec<u32>,
    /// The cost of one shard.
    pub cost: Cost,
    pub timeout: Duration,
    /// Otherwise a node that is still loading fails with `NotCached`, since another may be warm.
    pub is_forced: bool,
    /// See [`crate::Session::forbid_store_reads`].
    pub is_cache_only: bool,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum TaskResponse<T> {
    Done {
        result: T,
        /// From the task's arrival in its queue to its result.
        times: TimeParts,
        load: LoadReport,
    },
    /// Names a manifest that the node has.
    MissingManifest(Option<ObjectId>),
}
