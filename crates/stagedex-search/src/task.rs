//! The messages between the node that receives a query and the nodes that hold its shards.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use stagedex_core::{Cancellation, RowAddress};
use stagedex_index::Hit;
use stagedex_text::{AlternativeCounts, CompletionCounts, CompletionLookup};

use crate::collector::{Collected, RowValues};
use crate::output::OutputFormat;
use crate::plan::Plan;
use crate::profile::StepProfile;
use crate::projection::{ProjectedRows, Projection};
use crate::ranking::{Candidates, RepeatedRequest};
use crate::vector_key::{StoredVector, VectorLookup};

/// One step of a query, the same for all shards. It is valid only for the version that planned it.
#[derive(Clone, Serialize, Deserialize)]
pub struct ShardTask {
    pub(crate) operation: Operation,
    pub(crate) format: OutputFormat,
}

impl ShardTask {
    /// Returns a number that is equal for tasks with the same operation, rankings and use of a filter.
    pub fn compute_kind(&self) -> u8 {
        let (operation, plan) = match &self.operation {
            Operation::ReadColumns { .. } | Operation::ReadValues { .. } => return 0,
            Operation::ReadVectors(_) => return 1,
            Operation::CountAlternatives(..) => return 2,
            Operation::CountCompletions(..) => return 4,
            Operation::Repeat(_, request) if matches!(**request, RepeatedRequest::Copies(_)) => {
                return 3;
            }
            Operation::Search(plan) => (1, plan),
            Operation::Repeat(plan, _) => (2, plan),
        };
        let flags = [
            plan.source.vector.is_some(),
            plan.source.text.is_some(),
            plan.source.filter.is_some(),
            plan.collectors.is_empty() && plan.source.boosts.is_empty(),
            plan.fetch.projection.is_empty(),
        ];
        flags
            .into_iter()
            .fold(operation, |kind, flag| 2 * kind + u8::from(flag))
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Operation {
    ReadVectors(Arc<VectorLookup>),
    /// Lists at most this many alternatives of each term of the plan's expansion.
    CountAlternatives(Arc<Plan>, usize),
    /// Lists at most this many further completions in the rows that the plan selects.
    CountCompletions(Arc<Plan>, Arc<CompletionLookup>, usize),
    Search(Arc<Plan>),
    Repeat(Arc<Plan>, Arc<RepeatedRequest>),
    ReadValues {
        column: String,
        /// Ascending, and of all shards.
        addresses: Arc<[RowAddress]>,
    },
    ReadColumns {
        projection: Arc<Projection>,
        /// Ascending, and of all shards.
        addresses: Arc<[RowAddress]>,
    },
}

/// The result of a task on some shards.
#[derive(Serialize, Deserialize)]
pub struct ShardResult {
    pub(crate) output: ShardOutput,
    pub(crate) steps: Vec<StepProfile>,
}

impl ShardResult {
    /// Removes the profile, which is all that differs between attempts of a task.
    #[must_use]
    pub fn without_profile(mut self) -> Self {
        self.steps.clear();
        self
    }

    /// Adds the time for which the task waited in the queue of `class` to its profile.
    pub fn record_queue_time(&mut self, shard_indexes: &[u32], class: &str, time: Duration) {
        let mut step = StepProfile::for_wait(&format!("wait_in_{class}_queue"), time);
        step.shards = shard_indexes.into();
        self.steps.insert(0, step);
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) enum ShardOutput {
    Vectors(Vec<StoredVector>),
    /// For each term.
    Alternatives(Vec<AlternativeCounts>),
    Completions(CompletionCounts),
    Candidates(Candidates),
    /// The final hits and their columns, from a search of all shards.
    Complete(Vec<Hit>, Collected, ProjectedRows),
    Values(RowValues),
    Columns(ProjectedRows),
}

/// The conditions of one attempt of a task.
pub struct Job<'a> {
    /// If it is false, the task fails with `NotCached` instead.
    pub may_read_store: bool,
    pub cancellation: &'a Cancellation,
    /// The number of threads that a long scan may use, the calling one included.
    pub thread_count: usize,
}
