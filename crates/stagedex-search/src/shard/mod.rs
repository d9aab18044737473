//! Runs a task on some shards of a version.

mod boosts;
mod columns;
mod highlights;
mod key_order;
mod matches;
mod segment_filter;
mod selection;
mod task_context;
mod text;
mod text_deletions;
mod text_match;
mod vector;
mod vector_key;

use stagedex_core::Result;
use stagedex_index::SearchContext;
use stagedex_scalar::{Filter, RowSet};
use stagedex_text::RowBoost;
use stagedex_vector::RepeatOptions;

use self::boosts::{Booster, find_boost_text_rows};
use self::selection::ShardSelection;
use self::task_context::{StepCounts, TaskContext};
use crate::collector::read_values;
use crate::context::JobState;
use crate::cost::Cost;
use crate::hit_list::list_sorted_addresses;
use crate::output::OutputFormat;
use crate::plan::{Plan, SourcePlan};
use crate::projection::ProjectedRows;
use crate::ranking::{Candidates, Ranking, RepeatedRequest, needs_ties};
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
        Operation::ReadVectors(lookup) => {
            ShardOutput::Vectors(vector_key::read_vectors(&context, lookup)?)
        }
        Operation::CountAlternatives(plan, limit) => {
            let (all_rows, no_rows) = (Filter::default(), vec![Vec::new(); shard_indexes.len()]);
            let shards = select_rows(&context, None, &all_rows, &no_rows)?;
            ShardOutput::Alternatives(text::count_alternatives(
                &context,
                &shards,
                &plan.get_text_sources()[0],
                *limit,
            )?)
        }
        Operation::CountCompletions(plan, lookup, limit) => {
            let (all_rows, filter) = (Filter::default(), plan.source.filter.as_ref());
            let text_match_rows = find_text_match_rows(&context, &plan.source)?;
            let shards = select_rows(&context, filter, &all_rows, &text_match_rows)?;
            let source = &plan.get_text_sources()[0];
            ShardOutput::Completions(text::count_completions(
                &context, &shards, source, lookup, *limit,
            )?)
        }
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
        Operation::ReadColumns {
            projection,
            addresses,
        } => ShardOutput::Columns(columns::project_rows(
            &context,
            projection,
            addresses,
            task.format,
        )?),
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
        if let Some(hits) = ranking.merge_candidates(context.snapshot, plan, vec![candidates])? {
            break hits;
        }
    };
    if plan.fetch.projection.is_empty() {
        return Ok(ShardOutput::Complete(
            hits,
            ranking.collected,
            ProjectedRows::default(),
        ));
    }
    let addresses = list_sorted_addresses(&hits);
    Cost::for_columns(
        context.snapshot,
        &plan.fetch.projection.list_read_columns(),
        &addresses,
    )?;
    let rows = columns::project_rows(context, &plan.fetch.projection, &addresses, format)?;
    Ok(ShardOutput::Complete(hits, ranking.collected, rows))
}

/// With `repeated_request`, it repeats only one of the searches.
fn find_candidates(
    context: &TaskContext<'_>,
    plan: &Plan,
    repeated_request: Option<&RepeatedRequest>,
) -> Result<Candidates> {
    let (all_rows, mut candidates) = (Filter::default(), Candidates::default());
    if let Some(RepeatedRequest::Copies(lookup)) = repeated_request {
        // Usually no row is a copy, and the filter need not be evaluated.
        let no_rows = vec![Vec::new(); context.shard_indexes.len()];
        let shards = &select_rows(context, None, &all_rows, &no_rows)?;
        candidates.hits = vector::search_copies(context, shards, &plan.source, lookup)?;
        candidates.code_filters = vector::list_code_filters(context, shards, &plan.source, lookup)?;
        if candidates.hits.is_empty()
            || plan.source.filter.is_none() && plan.source.boosts.is_empty()
        {
            return Ok(candidates);
        }
    }
    let text_match_rows = find_text_match_rows(context, &plan.source)?;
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
        Some(RepeatedRequest::Copies(lookup)) => {
            candidates.hits = vector::search_copies(context, shards, &plan.source, lookup)?;
            (None, None)
        }
        Some(RepeatedRequest::Text(_)) => (None, None),
        Some(RepeatedRequest::Collect(rows)) => (None, Some(&rows[..])),
    };
    if let Some((vector, options)) = plan.source.vector.as_ref().zip(vector_options) {
        let needs_ties = needs_ties(&plan.source);
        candidates = vector::search_vectors(context, shards, vector, options, needs_ties)?;
    }
    if let Some(nearest_rows) = nearest_rows.filter(|_| !plan.collectors.is_empty()) {
        let collected_shards = (plan.source.collected_filter.as_ref())
            .map(|filter| select_rows(context, Some(filter), &all_rows, &text_match_rows))
            .transpose()?;
        let shards = collected_shards.as_ref().unwrap_or(shards);
        candidates.collected = matches::collect_matches(context, shards, plan, nearest_rows)?;
    }
    if plan.needs_ranking() && !matches!(repeated_request, Some(RepeatedRequest::Collect(_))) {
        rank_rows(
            context,
            shards,
            &plan.source,
            repeated_request,
            &mut candidates,
        )?;
    }
    // A filter that failed has rejected rows which may match.
    context.cache.check_cancellation()?;
    Ok(candidates)
}

/// Adds the best rows by text, by boosts or by key to `candidates`, which has those of the vector.
fn rank_rows<'a>(
    context: &'a TaskContext<'a>,
    shards: &'a [ShardSelection<'a>],
    source: &SourcePlan,
    repeated_request: Option<&RepeatedRequest>,
    candidates: &mut Candidates,
) -> Result<()> {
    let text_rows = find_boost_text_rows(context, &source.boosts)?;
    let booster = (!source.boosts.is_empty())
        .then(|| Booster::new(context, &source.boosts, &text_rows))
        .transpose()?;
    if let Some(text) = &source.text {
        // A hybrid query fuses the ranks of the scores without boosts.
        let boost = booster
            .as_ref()
            .filter(|_| source.vector.is_none())
            .map(|it| it as &dyn RowBoost);
        candidates.text = text::search_sources(context, shards, text, boost, repeated_request)?;
    }
    match (&source.vector, &source.text, booster) {
        (Some(_), _, Some(booster)) => {
            let mut addresses = candidates.text.list_addresses();
            let scanned_hits = candidates
                .estimates
                .iter()
                .flat_map(|it| &it.1.scanned_hits)
                .map(|it| &it.hit);
            addresses.extend(
                candidates
                    .hits
                    .iter()
                    .chain(scanned_hits)
                    .map(|it| it.address),
            );
            let factors = booster.compute_factors(&addresses)?;
            candidates.factors = addresses.into_iter().zip(factors).collect();
        }
        (None, None, Some(booster)) => {
            candidates.hits = booster.list_best_rows(shards, source.candidate_count)?
        }
        (None, None, None) => {
            candidates.hits =
                key_order::list_smallest_keys(context, shards, source.candidate_count)?
        }
        _ => {}
    }
    Ok(())
}

/// Returns the listed rows of the source's filter in each shard.
fn find_text_match_rows(
    context: &TaskContext<'_>,
    source: &SourcePlan,
) -> Result<Vec<Vec<RowSet>>> {
    let find_rows = |&index: &u32| text_match::find_listed_rows(context, index, source);
    context.shard_indexes.iter().map(find_rows).collect()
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
