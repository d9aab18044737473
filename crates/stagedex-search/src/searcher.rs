//! The entry points of the crate.

use std::sync::Arc;
use std::time::Duration;

use stagedex_cache::{Cache, Medium, Pin};
use stagedex_core::{Cancellation, Result};

use crate::api::QueryRequest;
use crate::context::JobState;
use crate::output::OutputFormat;
use crate::query::Query;
use crate::resource::Resource;
use crate::snapshot::Snapshot;
use crate::task::{Job, ShardResult, ShardTask};
use crate::{resource_list, shard};

/// Clones share one cache.
#[derive(Clone)]
pub struct Searcher {
    cache: Cache,
}

impl Searcher {
    pub fn new(cache: Cache) -> Self {
        Self { cache }
    }

    /// Returns all that a warm query of the shard needs, in the order in which to start loading it.
    /// With `is_partial`, segments may be unfinished, and it lists only what single files and
    /// finished segments need.
    pub fn list_resources(
        &self,
        snapshot: &Snapshot,
        shard_index: u32,
        is_partial: bool,
    ) -> Vec<Resource> {
        resource_list::list_resources(snapshot, shard_index, is_partial)
    }

    /// Returns the memory that `resource` takes once it is loaded. See [`Resource::needs_measurement`].
    pub fn measure_resource(
        &self,
        resource: &Resource,
        cancellation: &Cancellation,
    ) -> Result<u64> {
        resource.measure_memory(&self.cache, cancellation)
    }

    /// Loads `resource`, with its `range_bytes` in `medium`, until the result is dropped.
    pub fn load_resource(
        &self,
        resource: &Resource,
        medium: Medium,
        cancellation: &Cancellation,
    ) -> Result<Vec<Pin>> {
        resource.pin_content(&self.cache, medium, cancellation)
    }

    pub fn start_query(
        &self,
        snapshot: Arc<Snapshot>,
        request: QueryRequest,
        format: OutputFormat,
        staleness: Duration,
    ) -> Query {
        Query::new(self.cache.clone(), snapshot, request, format, staleness)
    }

    /// Runs `task` on the distinct shards `shard_indexes`. It may be repeated after any failure.
    pub fn run_task(
        &self,
        snapshot: &Snapshot,
        task: &ShardTask,
        shard_indexes: &[u32],
        job: &Job<'_>,
    ) -> Result<ShardResult> {
        let state = JobState::new(&self.cache, job.cancellation);
        job.cancellation
            .run_job(|| shard::run_task(snapshot, task, shard_indexes, job, &state))
    }
}
