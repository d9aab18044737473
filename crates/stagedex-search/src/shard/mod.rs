//! Runs a task on some shards of a version.

mod columns;
mod key_order;
mod segment_filter;
mod selection;
mod task_context;
mod text;
mod text_deletions;
mod vector;

use stagedex_core::Result;
use stagedex_index::SearchContext;
use stagedex_scalar::Filter;
use stagedex_vector::RepeatOptions;

use self::selection::ShardSelection;
use self::task_context::{StepCounts, TaskContext};
use crate::context::JobState;
use crate::cost::Cost;
use crate::output::OutputFormat;
use crate::plan::Plan;
use crate::ranking::{Candidates, Ranking, RepeatedRequest, list_sorted_addresses};
use crate::snapshot::Snapshot;
use crate::task::{Job, Operation, ShardOutput, ShardResult, ShardTask};

pub(crate) fn run_task(
    snapshot: &Snapshot,
    task: &ShardTask,
    shard_indexes: &[u32],
    job: &Job<'_>,
    state: &JobState<'_>,
) -> Result<ShardResult> {
    let context = TaskContext::new(snapshot, shard_indexes, job, state)?;
    let output = match &task.operation {
        Operation::Search(plan) if context.has_all_shards() => {
            complete_query(&context, plan, task.format)?
        }
        Operation::Search(plan) => ShardOutput::Candidates(find_candidates(&context, plan, None)?),
        Operation::Repeat(plan, request) => {
            ShardOutput::Candidates(find_candidates(&context, plan, Some(request))?)
        }
        Operation::ReadColumns { columns, addresses } => ShardOutput::Columns(
            columns::read_columns(&context, columns, addresses, task.format)?,
        ),
    };
    let steps = context.into_steps();
    Ok(ShardResult { output, steps })
}

/// Ranks the rows and reads their columns here, which saves the query a round trip.
fn complete_query(
    context: &TaskContext<'_>,
    plan: &Plan,
    format: OutputFormat,
) -> Result<ShardOutput> {
    let mut ranking = Ranking::default();
    let hits = loop {
        let candidates = find_candidates(context, plan, ranking.repeated_request.as_ref())?;
        if let Some(hits) = ranking.merge_candidates(plan, vec![candidates])? {
            break hits;
        }
    };
    if plan.columns.is_empty() {
        return Ok(ShardOutput::Complete(hits, Vec::new()));
    }
    let addresses = list_sorted_addresses(&hits);
    Cost::for_columns(context.snapshot, &plan.columns, &addresses)?;
    let parts = columns::read_columns(context, &plan.columns, &addresses, format)?;
    Ok(ShardOutput::Complete(hits, parts))
}

/// With `repeated_request`, it repeats only one of the searches.
fn find_candidates(
    context: &TaskContext<'_>,
    plan: &Plan,
    repeated_request: Option<&RepeatedRequest>,
) -> Result<Candidates> {
    let all_rows = Filter::default();
    let shards = &select_rows(context, plan.filter.as_ref(), &all_rows)?;
    let default_options = RepeatOptions::default();
    let vector_options = match repeated_request {
        None => Some(&default_options),
        Some(RepeatedRequest::Vector(options)) => Some(options),
        Some(RepeatedRequest::Text(_)) => None,
    };
    let mut candidates = Candidates::default();
    if let Some((vector, options)) = plan.vector.as_ref().zip(vector_options) {
        candidates = vector::search_vectors(context, shards, vector, options)?;
    }
    if let Some(text) = &plan.text {
        candidates.text = text::search_sources(context, shards, text, repeated_request)?;
    }
    if plan.vector.is_none() && plan.text.is_none() {
        candidates.hits = key_order::list_smallest_keys(context, shards, plan)?;
    }
    // A filter that failed has rejected rows which may match.
    context.cache.check_cancellation()?;
    Ok(candidates)
}

fn select_rows<'a>(
    context: &'a TaskContext<'a>,
    filter: Option<&'a Filter>,
    all_rows: &'a Filter,
) -> Result<Vec<ShardSelection<'a>>> {
    let step = context.start_step();
    let select = |&index: &u32| ShardSelection::new(context, index, filter, all_rows);
    let shards: Vec<_> = context
        .shard_indexes
        .iter()
        .map(select)
        .collect::<Result<_>>()?;
    if filter.is_some() {
        context.finish_step(step, "filter", || {
            let counts = shards
                .iter()
                .map(|shard| shard.matcher.estimate_match_count());
            StepCounts::from_rows(counts.sum::<f64>() as usize)
        });
    }
    Ok(shards)
}
