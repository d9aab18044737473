//! The order in which the ready tasks of one priority get leases. See `journal/store-utilization.md`.

use std::collections::{BTreeMap, BTreeSet};

use super::{BuildKey, SelectEndpoint, TaskKey};
use crate::TaskId;
use crate::job::Job;

/// Beyond this many readers, the tasks of a server yield to those of servers with fewer, so that all
/// servers work and a slow one does not collect every slot. The tasks of one server start in order, so
/// that the consumers of the first ones run beside the later ones.
const READERS_PER_SERVER: u32 = 4;

/// A build's shards take turns, because different query nodes load them: each gets its first files
/// early, and none gets all of its files last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct ReadyTask {
    pub shard_position: u32,
    pub task: TaskId,
}

/// Where a task of `build` reads its rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Source {
    build: BuildKey,
    /// That of the task's first fragment, if it reads rows.
    server: Option<usize>,
}

impl Source {
    /// Without `select_endpoint`, the store's servers are unknown, and each fragment counts as one.
    pub fn new(key: TaskKey, job: &Job, select_endpoint: Option<&SelectEndpoint>) -> Self {
        let fragment = job.find_first_fragment(key.task.task);
        let server = fragment.map(|fragment| match select_endpoint {
            Some(select_endpoint) => select_endpoint(&fragment.file.path),
            None => fragment.id as usize,
        });
        let build = key.build;
        Self { build, server }
    }
}

#[derive(Default)]
struct SourceTasks {
    ready_tasks: BTreeSet<ReadyTask>,
    attempt_count: u32,
}

/// The build, the load of the source, and its first task.
type Rank = (BuildKey, u32, ReadyTask);

impl SourceTasks {
    fn compute_rank(&self, source: Source) -> Option<Rank> {
        let reader_count = source.server.map_or(0, |_| self.attempt_count);
        let first_task = *self.ready_tasks.first()?;
        Some((source.build, reader_count / READERS_PER_SERVER, first_task))
    }
}

#[derive(Default)]
pub(super) struct ReadyQueue {
    sources: BTreeMap<Source, SourceTasks>,
    /// The sources that have ready tasks.
    ranked_sources: BTreeMap<Rank, Source>,
    task_count: usize,
}

impl ReadyQueue {
    pub fn count_tasks(&self) -> usize {
        self.task_count
    }

    /// Returns the first task of the builds from `min_build` on.
    pub fn get_first_task(&self, min_build: BuildKey) -> Option<(BuildKey, TaskId)> {
        let (&(build, _, ready), _) = self.find_first_source(min_build)?;
        Some((build, ready.task))
    }

    fn find_first_source(&self, min_build: BuildKey) -> Option<(&Rank, &Source)> {
        let first_task = ReadyTask {
            shard_position: 0,
            task: TaskId { job: 0, task: 0 },
        };
        self.ranked_sources
            .range((min_build, 0, first_task)..)
            .next()
    }

    pub fn remove_first_task(&mut self, min_build: BuildKey) {
        if let Some((_, &source)) = self.find_first_source(min_build) {
            self.update_source(source, |tasks| _ = tasks.ready_tasks.pop_first());
        }
    }

    pub fn insert_task(&mut self, source: Source, task: ReadyTask) {
        self.update_source(source, |tasks| _ = tasks.ready_tasks.insert(task));
    }

    pub fn remove_build(&mut self, build: BuildKey) {
        let sources = self.sources.keys().filter(|source| source.build == build);
        for source in Vec::from_iter(sources.copied()) {
            self.update_source(source, |tasks| tasks.ready_tasks.clear());
        }
    }

    pub fn add_attempt(&mut self, source: Source) {
        self.update_source(source, |tasks| tasks.attempt_count += 1);
    }

    pub fn remove_attempt(&mut self, source: Source) {
        self.update_source(source, |tasks| tasks.attempt_count -= 1);
    }

    fn update_source(&mut self, source: Source, update: impl FnOnce(&mut SourceTasks)) {
        let tasks = self.sources.entry(source).or_default();
        if let Some(rank) = tasks.compute_rank(source) {
            self.ranked_sources.remove(&rank);
        }
        self.task_count -= tasks.ready_tasks.len();
        update(tasks);
        self.task_count += tasks.ready_tasks.len();
        if let Some(rank) = tasks.compute_rank(source) {
            self.ranked_sources.insert(rank, source);
        } else if tasks.attempt_count == 0 {
            self.sources.remove(&source);
        }
    }
}
