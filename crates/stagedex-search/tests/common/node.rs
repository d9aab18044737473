//! Drives queries as a tier would, with one cache for all shards.

use std::sync::Arc;
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use serde_json::Value;
use stagedex_cache::{Cache, CacheOptions, Medium, Pin};
use stagedex_core::{Cancellation, Result, codec};
use stagedex_search::{
    Cost, Job, OutputFormat, QueryOutput, QueryResponse, Searcher, ShardResult, ShardTask,
    Snapshot, Step,
};

use super::table::TestTable;

pub struct TestNode {
    pub cache: Cache,
    pub searcher: Searcher,
    pub snapshot: Arc<Snapshot>,
    pub may_read_store: bool,
    pub cancellation: Cancellation,
    pub thread_count: usize,
    /// The number of shards of one task.
    pub group_length: usize,
    pins: Vec<Pin>,
}

impl TestNode {
    /// Returns a node that has loaded nothing, and caches up to `memory_bytes`.
    pub fn create_cold(table: &TestTable, memory_bytes: u64) -> Self {
        let options = CacheOptions {
            memory_bytes,
            disk: None,
        };
        let cache = Cache::open(table.files.clone(), options).unwrap();
        Self {
            searcher: Searcher::new(cache.clone()),
            cache,
            snapshot: table.create_snapshot(),
            may_read_store: true,
            cancellation: Cancellation::default(),
            thread_count: 1,
            group_length: usize::MAX,
            pins: Vec::new(),
        }
    }

    /// Returns a node that has loaded all resources, and may not read the store.
    pub fn create_warm(table: &TestTable) -> Self {
        // Without spare memory, the cache keeps nothing that no resource pins.
        let mut node = Self::create_cold(table, 0);
        node.load_snapshot(node.snapshot.clone());
        node.may_read_store = false;
        node
    }

    /// Loads the resources of `snapshot`, and then releases those of the previous one.
    pub fn load_snapshot(&mut self, snapshot: Arc<Snapshot>) {
        let (searcher, mut pins) = (&self.searcher, Vec::new());
        for shard_index in 0..snapshot.shard_count() {
            for resource in searcher.list_resources(&snapshot, shard_index, false) {
                let result = searcher.load_resource(&resource, Medium::Memory, &self.cancellation);
                pins.extend(result.unwrap());
            }
        }
        (self.snapshot, self.pins) = (snapshot, pins);
    }

    pub fn run_query(&self, request: &Value) -> QueryResponse {
        self.try_query(request)
            .unwrap_or_else(|error| panic!("{request} failed: {error}"))
    }

    pub fn try_query(&self, request: &Value) -> Result<QueryResponse> {
        match self.run_steps(request, OutputFormat::Json, &mut |_, run_task| run_task())? {
            QueryOutput::Json(response) => Ok(response),
            QueryOutput::Arrow(_) => panic!("the output is not JSON"),
        }
    }

    /// `observe_task` gets the cost of each task, and a function that runs it.
    pub fn run_steps(
        &self,
        request: &Value,
        format: OutputFormat,
        observe_task: ObserveTask<'_>,
    ) -> Result<QueryOutput> {
        let request = serde::Deserialize::deserialize(request).unwrap();
        let mut query =
            self.searcher
                .start_query(self.snapshot.clone(), request, format, Duration::ZERO);
        let mut results = Vec::new();
        loop {
            match query.advance_query(std::mem::take(&mut results))? {
                Step::Done(output) => return Ok(output),
                Step::Run {
                    task,
                    shard_indexes,
                    cost,
                } => {
                    for group in shard_indexes.rchunks(self.group_length) {
                        results.push(observe_task(cost, &|| self.run_task(&task, group))?);
                    }
                }
            }
        }
    }

    /// Passes both messages through their encoding.
    pub fn run_task(&self, task: &ShardTask, shard_indexes: &[u32]) -> Result<ShardResult> {
        let job = Job {
            may_read_store: self.may_read_store,
            cancellation: &self.cancellation,
            thread_count: self.thread_count,
        };
        let task = codec::decode(&codec::encode(task))?;
        let result = self
            .searcher
            .run_task(&self.snapshot, &task, shard_indexes, &job)?;
        codec::decode(&codec::encode(&result))
    }
}

type ObserveTask<'a> =
    &'a mut dyn FnMut(Cost, &dyn Fn() -> Result<ShardResult>) -> Result<ShardResult>;

pub fn get_thread_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap()
}
