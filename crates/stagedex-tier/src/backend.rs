//! What the tier needs from the code that understands index files.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use serde::Serialize;
use serde::de::DeserializeOwned;
use stagedex_core::{FileRef, Result};
use stagedex_table::Manifest;

use crate::admission::Permit;
use crate::resource_group::ResourceList;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ResourceKind {
    /// Searches need it, and a rebuild replaces it.
    Index,
    /// Searches need it, and it survives a rebuild.
    Rows,
    /// Only some queries need it, so it is loaded if there is room.
    Column,
}

/// The unit of loading.
#[derive(Clone, Debug)]
pub struct Resource<S> {
    /// The same in every version and announcement that needs the resource.
    pub id: u128,
    pub kind: ResourceKind,
    /// The part that must be in memory.
    pub memory_bytes: u64,
    /// The part that is read by ranges, from local disk or from memory.
    pub range_bytes: u64,
    /// Its size on local disk, if it can be [`Placement::Spilled`].
    pub spill_bytes: Option<u64>,
    /// Whether it is made from the resources before it, and is useful only if they are in memory.
    pub is_derived: bool,
    /// Whether it is a vector column. As a [`ResourceKind::Column`], it is placed after all others.
    pub is_vector_column: bool,
    /// See [`crate::compute_column_key`]. `None` unless it is of one column.
    pub column_key: Option<u64>,
    /// The resources of a shard get room and start loading in ascending order of this.
    pub load_order: u128,
    pub source: S,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Placement {
    Memory,
    /// The ranges are on local disk.
    Disk,
    /// For lack of memory, all of it is on local disk.
    Spilled,
}

/// The ages of the oldest pending operations of the local disk.
#[derive(Clone, Copy, Debug, Default)]
pub struct DiskDelays {
    pub read: Duration,
    pub write: Duration,
}

pub trait Backend: Send + Sync + 'static {
    type Snapshot: Send + Sync;
    /// Says how to load a resource.
    type Source: Send + Sync;
    /// Keeps a resource loaded until it is dropped.
    type Loaded: Send + Sync;
    type Task: Serialize + DeserializeOwned + Send + Sync;
    type TaskResult: Serialize + DeserializeOwned + Send;

    /// Returns a snapshot and its shard count, without I/O. It may share parts of `related`.
    fn open_snapshot(
        &self,
        table: &str,
        manifest: Arc<Manifest>,
        related: &[&Self::Snapshot],
    ) -> (Self::Snapshot, u32);

    /// Returns true only if [`Self::list_resources`] is the same for a shard that both snapshots have.
    fn has_same_resources(
        &self,
        left: &Self::Snapshot,
        right: &Self::Snapshot,
        shard_index: u32,
    ) -> bool;

    /// Adds what warm queries of a shard need to `list`. If the snapshot `is_partial`, its segments
    /// may be unfinished.
    fn list_resources(
        &self,
        snapshot: &Self::Snapshot,
        shard_index: u32,
        is_partial: bool,
        list: &mut ResourceList<'_, Self::Source>,
    );

    /// Returns the memory that a resource will hold, without allocating it, or `None` if that cannot
    /// be far above [`Resource::memory_bytes`].
    fn measure_resource(&self, _source: &Self::Source) -> Option<BoxFuture<'static, Result<u64>>> {
        None
    }

    /// Returns the number of the store's endpoints.
    fn count_endpoints(&self) -> usize {
        1
    }

    /// Returns the endpoint that holds a resource, or `None` if it may be made from other resources.
    fn find_endpoint(&self, _source: &Self::Source) -> Option<usize> {
        None
    }

    /// Also returns the memory that the resource holds. Dropping the future stops the work.
    fn load_resource(
        &self,
        source: &Self::Source,
        placement: Placement,
    ) -> BoxFuture<'static, Result<(Self::Loaded, u64)>>;

    /// Lets loads read `files` from their objects' bytes instead of the store, until the result is
    /// dropped. It ignores a file that fails its checksum or has no room.
    fn receive_files(
        &self,
        files: Vec<(FileRef, Bytes)>,
    ) -> BoxFuture<'static, Result<Self::Loaded>>;

    /// Makes each load request at most `step_bytes`, a power of two, from the store at once.
    fn limit_load_steps(&self, step_bytes: u64);

    /// Receives the recent mean number of running cheap jobs, so that loads can leave them room.
    fn record_query_load(&self, _job_count: f64) {}

    /// Returns the bytes that were read from the store so far, as evidence of progress.
    fn count_read_bytes(&self) -> u64;

    /// Returns the CPU time that loads have computed so far, the evidence of those that read nothing.
    fn measure_load_cpu_time(&self) -> Duration;

    fn measure_disk_delays(&self) -> DiskDelays;

    /// Runs `task` as `permit`'s class allows, and holds `permit` until the work has ended.
    fn run_task(
        &self,
        snapshot: &Self::Snapshot,
        task: &Arc<Self::Task>,
        shard_indexes: &[u32],
        permit: Permit,
    ) -> BoxFuture<'static, Result<Self::TaskResult>>;
}
