//! The entry points of the crate.

use std::sync::Arc;
use std::time::Duration;

use stagedex_cache::{Cache, Medium, Pin};
use stagedex_core::{Cancellation, Result};

use crate::api::QueryRequest;
use crate::context::JobState;
use crate::key_budget::KeyBudget;
use crate::output::OutputFormat;
use crate::query::Query;
use crate::resource::Resource;
use crate::result_limit::ResultLimit;
use crate::snapshot::Snapshot;
use crate::task::{Job, ShardResult, ShardTask};
use crate::{resource_list, shard};

/// Clones share one cache.
#[derive(Clone)]
pub struct Searcher {
    cache: Cache,
    result_limit: ResultLimit,
    key_budget: Arc<KeyBudget>,
}

impl Searcher {
    pub fn new(cache: Cache) -> Self {
        let result_limit = ResultLimit {
            cache: cache.clone(),
            memory_bytes: u64::MAX,
            reserved_bytes: Arc::default(),
            reclaim_memory: Arc::default(),
        };
        Self {
            cache,
            result_limit,
            key_budget: Arc::default(),
        }
    }

    /// Refuses results whose copies fit neither in `memory_bytes` nor in the cache's spare room.
    #[must_use]
    pub fn with_result_memory(mut self, memory_bytes: u64) -> Self {
        self.result_limit.memory_bytes = memory_bytes;
        self
    }

    /// Lets loads hold `memory_bytes` of long keys, besides the largest column of such keys.
    #[must_use]
    pub fn with_key_memory(mut self, memory_bytes: u64) -> Self {
        self.key_budget = Arc::new(KeyBudget::new(memory_bytes));
        self
    }

    /// Calls `reclaim_memory` before a result is refused because of others. Only the first call counts.
    pub fn set_memory_reclaimer(&self, reclaim_memory: impl Fn() + Send + Sync + 'static) {
        let reclaimer = &self.result_limit.reclaim_memory;
        reclaimer.get_or_init(|| Box::new(reclaim_memory));
    }

    /// Returns all that a warm query of the shard needs, in the order in which to start loading it.
    /// With `is_partial`, segments may be unfinished, and it lists only what single files need.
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
        resource.pin_content(&self.cache, &self.key_budget, medium, cancellation)
    }

    pub fn start_query(
        &self,
        snapshot: Arc<Snapshot>,
        request: QueryRequest,
        format: OutputFormat,
        staleness: Duration,
    ) -> Query {
        Query::new(
            self.cache.clone(),
            self.result_limit.create_reservation(),
            snapshot,
            request,
            format,
            staleness,
        )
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
        let reservation = task.reservation.clone();
        let reservation = reservation.unwrap_or_else(|| self.result_limit.create_reservation());
        shard::run_task(snapshot, task, shard_indexes, job, &state, reservation)
    }
}
