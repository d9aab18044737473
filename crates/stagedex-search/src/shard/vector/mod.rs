//! Vector search through an index's segments, and an exact scan of the rows that they do not cover.

mod zero_vector;

use std::sync::Arc;

use stagedex_core::{FragmentSlice, Result, RowAddress};
use stagedex_index::{Hit, RowFilter, RowSource, scan_in_parallel};
use stagedex_vector::{
    CodeFilter, ExactSearch, HitCode, RepeatOptions, ScannedHit, SearchScope, SearchedSegment,
    ShardEstimates, encode_scanned_hits, estimate_exact_nanoseconds, find_copies, get_code_filter,
    list_hit_codes, search_unless_scan_is_faster,
};

use self::zero_vector::list_zero_product_hits;
use super::segment_filter::SegmentFilter;
use super::selection::ShardSelection;
use super::task_context::{StepCounts, TaskContext};
use crate::copy_lookup::CopyLookup;
use crate::hit_list::{keep_lowest_hits, list_sorted_addresses};
use crate::plan::{SourcePlan, VectorPlan};
use crate::ranking::Candidates;
use crate::row_slices::{cover_addresses, cover_matches};

/// A scan keeps this many rows beyond the limit. The estimate of an indexed copy of one may be within it.
const EXTRA_SCANNED_HIT_COUNT: usize = 10;

/// With `needs_ties`, the result has the codes of the indexed hits that may have copies.
pub(super) fn search_vectors<'a>(
    context: &'a TaskContext<'a>,
    shards: &'a [ShardSelection<'a>],
    plan: &VectorPlan,
    options: &RepeatOptions,
    needs_ties: bool,
) -> Result<Candidates> {
    let mut candidates = Candidates::default();
    let is_searched = |shard: &&ShardSelection<'_>| {
        options
            .get_repeated_shards()
            .is_none_or(|it| it.contains(&shard.shard_index))
    };
    for shard in shards.iter().filter(is_searched) {
        if let Some(hits) = list_zero_product_hits(context, shard, plan)? {
            candidates.hits.extend(hits);
            keep_lowest_hits(&mut candidates.hits, plan.query.limit);
            continue;
        }
        let search = |position| search_index(context, shard, plan, position, options, needs_ties);
        let index_result = plan.index_position.map(search).transpose()?.flatten();
        let searched_position = plan.index_position.filter(|_| index_result.is_some());
        let limit = plan.query.limit;
        let scanned_count = limit + plan.index_position.map_or(0, |_| EXTRA_SCANNED_HIT_COUNT);
        let mut hits = scan_uncovered_rows(context, shard, plan, searched_position, scanned_count)?;
        keep_lowest_hits(&mut hits, scanned_count);
        if let Some(position) = plan.index_position {
            let first_hits = &hits[..limit.min(hits.len())];
            let (index_hits, mut estimates, codes) = match index_result {
                Some((index_hits, mut estimates, codes)) => {
                    estimates.add_scanned_hits(first_hits);
                    (index_hits, estimates, codes)
                }
                None => (
                    Vec::new(),
                    ShardEstimates::from_full_scan(first_hits),
                    Vec::new(),
                ),
            };
            let bound = estimates.compute_scan_bound(limit);
            let near_hits = &hits[..hits.partition_point(|hit| hit.value <= bound)];
            estimates.scanned_hits = encode_hits(context, shard, plan, position, near_hits)?;
            candidates.estimates.push((shard.shard_index, estimates));
            candidates.hit_codes.extend(codes);
            hits.extend(index_hits);
        }
        candidates.hits.extend(hits);
        keep_lowest_hits(&mut candidates.hits, plan.query.limit);
    }
    Ok(candidates)
}

/// Returns the rows that tie with a hit of `lookup`, and have a smaller key.
pub(super) fn search_copies<'a>(
    context: &'a TaskContext<'a>,
    shards: &'a [ShardSelection<'a>],
    source: &SourcePlan,
    lookup: &CopyLookup,
) -> Result<Vec<Hit>> {
    let Some((plan, position)) = source
        .vector
        .as_ref()
        .and_then(|it| Some((it, it.index_position?)))
    else {
        return Ok(Vec::new());
    };
    let step = context.start_step();
    let filters = SegmentFilter::create_unrefined(context, shards, position);
    let segments = &list_segments(&filters)?;
    let scope = create_scope(context, plan, segments)?;
    let copies = find_copies(&plan.query, &lookup.hits, &scope, &context.cache)?;
    context.finish_step(step, "vector_copies", || {
        StepCounts::from_rows(copies.len())
    });
    Ok(copies)
}

/// Returns those of the filters that `lookup` asks for whose segments are loaded, each after its key.
pub(super) fn list_code_filters<'a>(
    context: &'a TaskContext<'a>,
    shards: &'a [ShardSelection<'a>],
    source: &SourcePlan,
    lookup: &CopyLookup,
) -> Result<Vec<(u128, Arc<CodeFilter>)>> {
    let (position, mut filters) = (
        source.vector.as_ref().and_then(|it| it.index_position),
        Vec::new(),
    );
    if let Some(position) = position.filter(|_| !lookup.filter_keys.is_empty()) {
        for segment in list_segments(&SegmentFilter::create_unrefined(context, shards, position))? {
            let key = CodeFilter::compute_key(segment.segment);
            if lookup.filter_keys.contains(&key) {
                filters.extend(get_code_filter(&segment, &context.cache)?.map(|it| (key, it)));
            }
        }
    }
    Ok(filters)
}

fn list_segments<'a>(filters: &'a [SegmentFilter<'_>]) -> Result<Vec<SearchedSegment<'a>>> {
    let segments = filters.iter().map(|filter| {
        Ok(SearchedSegment {
            segment: &filter.view.segment,
            metadata: filter.view.get_vector_metadata()?,
            rows: filter,
        })
    });
    segments.collect()
}

fn create_scope<'a>(
    context: &TaskContext<'_>,
    plan: &'a VectorPlan,
    segments: &'a [SearchedSegment<'a>],
) -> Result<SearchScope<'a>> {
    Ok(SearchScope {
        segments,
        column_id: context.snapshot.schema().find_column(&plan.column)?.1.id,
        row_fraction: 1.0,
        exact_ranking_bound: None,
        route: plan.route.as_ref(),
    })
}

type IndexResult = (Vec<Hit>, ShardEstimates, Vec<(RowAddress, HitCode)>);

/// The search is approximate, so it must not use the hits of other shards. Its result would then depend
/// on which shards share a task, and so on the node that received the query. Returns `None` if a scan of the
/// shard is faster.
fn search_index<'a>(
    context: &'a TaskContext<'a>,
    shard: &'a ShardSelection<'a>,
    plan: &VectorPlan,
    index_position: usize,
    options: &RepeatOptions,
    needs_ties: bool,
) -> Result<Option<IndexResult>> {
    let step = context.start_step();
    shard.use_repeatable_estimate()?;
    let filters = SegmentFilter::create_all(context, std::slice::from_ref(shard), index_position)?;
    let segments = &list_segments(&filters)?;
    let row_fraction = if options.concentrated_shards.contains(&shard.shard_index) {
        1.0
    } else {
        shard.view.live_row_count as f64 / context.snapshot.count_live_rows().max(1) as f64
    };
    let scope = SearchScope {
        row_fraction,
        exact_ranking_bound: options.exact_ranking_bound,
        ..create_scope(context, plan, segments)?
    };
    let result = search_unless_scan_is_faster(&plan.query, &scope, &context.cache)?;
    let mut codes = Vec::new();
    if needs_ties {
        let min_key = context
            .snapshot
            .copy_scope
            .get_min_unmarked_key(index_position);
        codes = list_hit_codes(&result, &scope, min_key, &context.cache)?;
    }
    context.finish_step(step, "vector_index", || StepCounts {
        row_count: result.hits.len(),
        scanned_row_count: result.statistics.scanned_row_count,
        refined_row_count: result.statistics.refined_row_count + result.statistics.exact_row_count,
        scanned_bytes: result.statistics.scanned_bytes,
    });
    let hits = result.hits.into_iter().map(|(index, hit)| Hit {
        address: filters[index].get_table_address(hit.address),
        ..hit
    });
    Ok((!result.is_abandoned).then(|| (hits.collect(), result.estimates, codes)))
}

/// Encodes the scanned `hits` with the model of the largest segment of `shard`, if that has format 3.
fn encode_hits(
    context: &TaskContext<'_>,
    shard: &ShardSelection<'_>,
    plan: &VectorPlan,
    index_position: usize,
    hits: &[Hit],
) -> Result<Vec<ScannedHit>> {
    if hits.is_empty() {
        return Ok(Vec::new());
    }
    let segments = shard.view.indexes[index_position].segments.iter();
    let segments = segments.map(|view| Ok((&*view.segment, view.get_vector_metadata()?)));
    let segments = segments.collect::<Result<Vec<_>>>()?.into_iter();
    let largest = segments.max_by_key(|(_, metadata)| metadata.row_count);
    let Some((segment, metadata)) = largest.filter(|(_, it)| it.row_count > 0 && !it.is_legacy())
    else {
        return Ok(Vec::new());
    };
    let step = context.start_step();
    let slices = cover_addresses(context.snapshot.manifest(), &list_sorted_addresses(hits));
    let scanned_hits = encode_scanned_hits(
        &plan.query,
        hits,
        (segment, &metadata),
        &context.cache,
        |visit| {
            context
                .scanned_rows
                .scan_rows(&slices, &[&plan.column], visit)
        },
    )?;
    context.finish_step(step, "vector_encode", || {
        StepCounts::from_rows(scanned_hits.len())
    });
    Ok(scanned_hits)
}

/// Scans all rows of `shard` if `index_position` is `None`.
fn scan_uncovered_rows(
    context: &TaskContext<'_>,
    shard: &ShardSelection<'_>,
    plan: &VectorPlan,
    index_position: Option<usize>,
    hit_count: usize,
) -> Result<Vec<Hit>> {
    let fragments = shard.view.list_uncovered_fragments(index_position);
    if fragments.is_empty() {
        return Ok(Vec::new());
    }
    let (step, query) = (context.start_step(), &plan.query);
    let estimate_nanoseconds =
        |row_count| estimate_exact_nanoseconds(query.vector.len(), row_count);
    let row_count = fragments
        .iter()
        .map(|fragment| u64::from(fragment.row_count))
        .sum();
    let lists_matches = shard.filter.is_some()
        && shard.matcher.estimate_listing_nanoseconds() < estimate_nanoseconds(row_count);
    let matches = lists_matches
        .then(|| shard.matcher.get_matches())
        .transpose()?;
    let slices = cover_matches(&fragments, matches);
    let columns = [plan.column.as_str(), &context.snapshot.schema().key];
    let scan_chunk = |slices: &[FragmentSlice]| {
        let mut search = ExactSearch::new(&query.vector, plan.metric, hit_count)?;
        context
            .scanned_rows
            .scan_rows(slices, &columns, &mut |batch| {
                search.add_batch(&batch, shard)
            })?;
        Ok(search.finish())
    };
    let count_rows = |slice: &FragmentSlice| slice.offsets.len() as u64;
    let estimate_slice = |slice: &FragmentSlice| estimate_nanoseconds(count_rows(slice));
    let chunks = scan_in_parallel(&slices, context.thread_count, estimate_slice, scan_chunk)?;
    let hits: Vec<_> = chunks.into_iter().flatten().collect();
    context.finish_step(step, "vector_scan", || StepCounts {
        scanned_row_count: slices.iter().map(count_rows).sum(),
        ..StepCounts::from_rows(hits.len())
    });
    Ok(hits)
}
