//! The plan of one job: a task graph, and the rows that it reads.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stagedex_core::{Fragment, IndexKind, IndexSpec, Schema, Stage, TaskGraph, TaskSpec, codec};
use stagedex_table::TransactionId;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobPlan {
    /// Its name is empty if the job builds no index.
    pub spec: Arc<IndexSpec>,
    pub schema: Arc<Schema>,
    /// In ascending order of shard, and within a shard of id.
    pub fragments: Vec<Arc<Fragment>>,
    /// One for each segment of `graph`.
    pub shards: Vec<JobShard>,
    pub graph: Arc<TaskGraph>,
    /// The accepted tasks whose outputs the plan refers to. Invalidating one discards the job.
    pub inputs: Vec<JobInput>,
    /// Whether the job indexes rows that were appended during its build.
    pub is_catch_up: bool,
    /// The earlier catch-up jobs of its index with these numbers add no segments, since it has their rows.
    #[serde(default)]
    pub replaced_jobs: Range<u32>,
    /// For a job that adds segments to a committed index, the build of that index.
    pub extended_build: Option<TransactionId>,
    /// From this id on, `fragments` are those that the build itself wrote, and that its commit numbers.
    pub first_new_ordinal: Option<u32>,
    /// In a build of indexes, the [`stagedex_table::ErasureState::purge_version`] when it was planned.
    #[serde(default)]
    pub purge_version: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobShard {
    pub shard_index: u32,
    /// A range of the rows of the job's `fragments`.
    pub rows: Range<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobInput {
    pub job: u32,
    pub tasks: Range<u32>,
}

impl JobPlan {
    /// Returns a job with one shard and no inputs.
    pub fn new(
        spec: Arc<IndexSpec>,
        schema: Arc<Schema>,
        fragments: Vec<Arc<Fragment>>,
        graph: TaskGraph,
    ) -> Self {
        let row_count = fragments.iter().map(|f| u64::from(f.row_count)).sum();
        Self {
            spec,
            schema,
            fragments,
            shards: vec![JobShard {
                shard_index: 0,
                rows: 0..row_count,
            }],
            graph: Arc::new(graph),
            inputs: Vec::new(),
            is_catch_up: false,
            replaced_jobs: 0..0,
            purge_version: 0,
            extended_build: None,
            first_new_ordinal: None,
        }
    }

    /// Returns a job that builds no index.
    pub(crate) fn new_without_index(
        schema: Arc<Schema>,
        fragments: Vec<Arc<Fragment>>,
        graph: TaskGraph,
    ) -> Self {
        let column = schema.key.clone();
        let spec = IndexSpec {
            name: String::new(),
            kind: IndexKind::Scalar { column },
        };
        Self::new(Arc::new(spec), schema, fragments, graph)
    }

    /// Returns a job without an index that has one task for each of `groups`, if there are any.
    pub(crate) fn from_fragment_groups(
        schema: &Arc<Schema>,
        stage: &str,
        groups: &[Vec<Arc<Fragment>>],
        compute_memory_bytes: impl Fn(&[Arc<Fragment>]) -> u64,
    ) -> Option<Self> {
        let mut start = 0;
        let create_task = |group: &Vec<Arc<Fragment>>| {
            let end = start + group.iter().map(|f| u64::from(f.row_count)).sum::<u64>();
            TaskSpec {
                stage: 0,
                dependencies: Vec::new(),
                rows: std::mem::replace(&mut start, end)..end,
                range_index: 0,
                memory_bytes: compute_memory_bytes(group),
                parameters: Bytes::new(),
            }
        };
        let graph = TaskGraph {
            parameters: Bytes::new(),
            stages: vec![Stage {
                name: stage.into(),
                priority: u8::MAX,
            }],
            tasks: groups.iter().map(create_task).collect(),
            segment_count: 1,
            model_task: None,
        };
        (!groups.is_empty())
            .then(|| Self::new_without_index(schema.clone(), groups.concat(), graph))
    }

    /// Returns a job without an index whose one task has no slices.
    pub(crate) fn new_without_rows(schema: &Arc<Schema>, stage: &str, memory_bytes: u64) -> Self {
        let plan = Self::from_fragment_groups(schema, stage, &[Vec::new()], |_| memory_bytes);
        plan.expect("there is a group")
    }

    pub(crate) fn with_parameters(mut self, parameters: &impl Serialize) -> Self {
        Arc::make_mut(&mut self.graph).parameters = codec::encode(parameters);
        self
    }

    /// Returns the name of the graph's first stage.
    pub(crate) fn get_first_stage(&self) -> &str {
        &self.graph.stages[0].name
    }

    /// Returns the index of the fragment `id` among those that the build wrote, if it is one.
    pub(crate) fn find_new_fragment_index(&self, id: u32) -> Option<usize> {
        Some(id.checked_sub(self.first_new_ordinal?)? as usize)
    }

    pub fn has_index(&self) -> bool {
        !self.spec.name.is_empty()
    }
}
