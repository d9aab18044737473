//! Runs a task on some shards of a version.

mod columns;
mod key_order;
mod matches;
mod segment_filter;
mod selection;
mod task_context;
mod text;
mod text_deletions;
mod text_match;
mod vector;

use stagedex_core::Result;
use stagedex_index::SearchContext;
use stagedex_scalar::{Filter, RowSet};
use stagedex_vector::RepeatOptions;

use self::selection::ShardSelection;
use self::task_context::{StepCounts, TaskContext};
use crate::collector::read_values;
use crate::context::JobState;
use crate::cost::Cost;
use crate::hit_list::list_sorted_addresses;
use crate::output::OutputFormat;
use crate::plan::Plan;
use crate::ranking::{Candidates, Ranking, RepeatedRequest};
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
        Operation::ReadValues { column, addresses } => {
            let mut values = Vec::new();
            for &index in shard_indexes {
                read_values(
                    context.get_shard_rows(&snapshot.views[index as usize]),
                    column,
                    addresses,
                    &mut values,
                )?;
            }
            ShardOutput::Values(values)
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
    if plan.fetch.columns.is_empty() {
        return Ok(ShardOutput::Complete(hits, ranking.collected, Vec::new()));
    }
    let addresses = list_sorted_addresses(&hits);
    Cost::for_columns(context.snapshot, &plan.fetch.columns, &addresses)?;
    let parts = columns::read_columns(context, &plan.fetch.columns, &addresses, format)?;
    Ok(ShardOutput::Complete(hits, ranking.collected, parts))
}

/// With `repeated_request`, it repeats only one of the searches.
fn find_candidates(
    context: &TaskContext<'_>,
    plan: &Plan,
    repeated_request: Option<&RepeatedRequest>,
) -> Result<Candidates> {
    let all_rows = Filter::default();
    let find_rows = |&index: &u32| text_match::find_text_match_rows(context, index, &plan.source);
    let text_match_rows: Vec<_> = context
        .shard_indexes
        .iter()
        .map(find_rows)
        .collect::<Result<_>>()?;
    let shards = &select_rows(
        context,
        plan.source.filter.as_ref(),
        &all_rows,
        &text_match_rows,
    )?;
    let default_options = RepeatOptions::default();
    let (vector_options, nearest_rows) = match repeated_request {
        None => (
            Some(&default_options),
            plan.source.vector.is_none().then_some(&[][..]),
        ),
        Some(RepeatedRequest::Vector(options)) => (Some(options), None),
        Some(RepeatedRequest::Text(_)) => (None, None),
        Some(RepeatedRequest::Collect(rows)) => (None, Some(&rows[..])),
    };
    let mut candidates = Candidates::default();
    if let Some((vector, options)) = plan.source.vector.as_ref().zip(vector_options) {
        candidates = vector::search_vectors(context, shards, vector, options)?;
    }
    if let Some(nearest_rows) = nearest_rows.filter(|_| !plan.collectors.is_empty()) {
        candidates.collected = matches::collect_matches(context, shards, plan, nearest_rows)?;
    }
    if let Some(text) = plan.find_ranked_text() {
        candidates.text = text::search_sources(context, shards, text, repeated_request)?;
    } else if plan.source.vector.is_none() && plan.needs_ranking() {
        candidates.hits =
            key_order::list_smallest_keys(context, shards, plan.source.candidate_count)?;
    }
    // A filter that failed has rejected rows which may match.
    context.cache.check_cancellation()?;
    Ok(candidates)
}

fn select_rows<'a>(
    context: &'a TaskContext<'a>,
    filter: Option<&'a Filter>,
    all_rows: &'a Filter,
    text_match_rows: &'a [Vec<RowSet>],
) -> Result<Vec<ShardSelection<'a>>> {
    let step = context.start_step();
    let shards = context.shard_indexes.iter().zip(text_match_rows);
    let shards =
        shards.map(|(&index, rows)| ShardSelection::new(context, index, filter, all_rows, rows));
    let shards = shards.collect::<Result<Vec<_>>>()?;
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
