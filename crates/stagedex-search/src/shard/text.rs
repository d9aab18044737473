//! Text search through an index's segments, and through local segments of the other rows.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use roaring::RoaringBitmap;
use stagedex_core::{Fragment, FragmentId, Result, RowAddress, split_by_bytes};
use stagedex_index::{RowFilter, SearchContext, get_deletion_key, scan_in_parallel};
use stagedex_scalar::RowSet;
use stagedex_text::{
    AlternativeCounter, AlternativeCounts, CompletionCounter, CompletionCounts, CompletionLookup,
    DeletedRows, PartMatches, RowBoost, TextRequest, TextResult, TextScope, TextSegment,
    find_best_sums, search_text, visit_text_matches,
};

use super::segment_filter::SegmentFilter;
use super::selection::ShardSelection;
use super::task_context::{StepCounts, TaskContext};
use super::text_deletions::SegmentDeletions;
use crate::deleted_terms::omits_deleted_rows;
use crate::local_segment::{LocalContext, LocalSegment};
use crate::ranking::RepeatedRequest;
use crate::text_plan::{TextPlan, TextSource};
use crate::text_ranking::TextCandidates;

/// Bounds the text whose segments a task builds and holds at once, beyond one fragment.
const MAX_GROUP_BYTES: u64 = 64 << 20;
const BUILD_NANOSECONDS_PER_BYTE: f64 = 10.0;

/// The selected rows of a fragment that no index covers. Addresses hold the ordinal 0.
#[derive(Clone, Copy)]
struct UncoveredRows<'a> {
    shard: &'a ShardSelection<'a>,
    fragment: &'a Fragment,
    /// The key of the local segment, whose file paths are not unique.
    segment_key: u128,
}

impl RowFilter for UncoveredRows<'_> {
    fn get_table_address(&self, address: RowAddress) -> RowAddress {
        RowAddress::new(self.fragment.id, address.offset())
    }

    fn contains(&self, address: RowAddress) -> bool {
        self.shard.contains(self.get_table_address(address))
    }

    fn selectivity(&self) -> f64 {
        self.shard.selectivity()
    }
}

impl DeletedRows for UncoveredRows<'_> {
    fn compute_key(&self, _: &RangeInclusive<u32>) -> Option<u128> {
        Some(self.segment_key ^ get_deletion_key(self.fragment.deletions.as_ref()?))
    }

    fn load_offsets(&self, _: u32) -> Result<Option<Arc<RoaringBitmap>>> {
        self.shard.load_deleted_offsets(self.fragment).map(Some)
    }
}

/// Returns no candidates if `repeated_request` repeats another search.
pub(super) fn search_sources<'a>(
    context: &'a TaskContext<'a>,
    shards: &'a [ShardSelection<'a>],
    plan: &TextPlan,
    boost: Option<&dyn RowBoost>,
    repeated_request: Option<&RepeatedRequest>,
) -> Result<TextCandidates> {
    let search_source = |index: usize, request: &TextRequest| {
        search_shards(context, shards, &plan.sources[index], request, boost)
    };
    let mut candidates = TextCandidates::default();
    if let Some(RepeatedRequest::Text(requests)) = repeated_request {
        match &requests[..] {
            [request] => candidates.source_results = vec![search_source(0, request)?],
            _ => candidates.summed_hits = find_best_sums(requests, &search_source)?,
        }
    } else if repeated_request.is_none() {
        let sources = plan.sources.iter().enumerate();
        let results = sources.map(|(index, source)| search_source(index, &source.request));
        candidates.source_results = results.collect::<Result<_>>()?;
    }
    Ok(candidates)
}

/// Returns the first `limit` alternatives of each term of the source's expansion, whatever the filter.
pub(super) fn count_alternatives<'a>(
    context: &'a TaskContext<'a>,
    shards: &'a [ShardSelection<'a>],
    source: &TextSource,
    limit: usize,
) -> Result<Vec<AlternativeCounts>> {
    let Some(expansion) = &source.expansion else {
        return Ok(Vec::new());
    };
    let (step, mut counter) = (context.start_step(), AlternativeCounter::new(expansion));
    visit_segments(context, shards, source, &source.request, |segments, _| {
        counter.add_segments(segments, &context.cache)
    })?;
    let lists = counter.count_alternatives(limit, &context.cache)?;
    context.finish_step(step, "text_alternatives", || {
        StepCounts::from_rows(lists.iter().map(AlternativeCounts::count_entries).sum())
    });
    Ok(lists)
}

/// Returns the first `limit` further completions in the selected rows, unless those have every alternative.
pub(super) fn count_completions<'a>(
    context: &'a TaskContext<'a>,
    shards: &'a [ShardSelection<'a>],
    source: &TextSource,
    lookup: &CompletionLookup,
    limit: usize,
) -> Result<CompletionCounts> {
    let step = context.start_step();
    let mut counter = CompletionCounter::new(lookup, source.request.query());
    for visit in [
        CompletionCounter::find_alternatives,
        CompletionCounter::count_completions,
    ] {
        if counter.has_absent_terms() {
            visit_segments(context, shards, source, &source.request, |segments, _| {
                visit(&mut counter, segments)
            })?;
        }
    }
    // A filter that failed has rejected rows which may match.
    context.cache.check_cancellation()?;
    let counts = counter.finish_counts(limit)?;
    context.finish_step(step, "text_alternatives", || {
        StepCounts::from_rows(counts.count_entries())
    });
    Ok(counts)
}

/// Passes each selected row that matches `plan` to `visit` once. The addresses of a batch ascend.
pub(super) fn visit_matches<'a>(
    context: &'a TaskContext<'a>,
    shards: &'a [ShardSelection<'a>],
    plan: &TextPlan,
    visit: &mut dyn FnMut(&[RowAddress]) -> Result<()>,
) -> Result<()> {
    if let [source] = &plan.sources[..] {
        return visit_parts(context, shards, source, &mut |part| part.visit_rows(visit));
    }
    let mut matches = BTreeMap::<FragmentId, RoaringBitmap>::new();
    let mut add_rows = |rows: &[RowAddress]| {
        for group in rows.chunk_by(|a, b| a.fragment_id() == b.fragment_id()) {
            let offsets = RoaringBitmap::from_iter(group.iter().map(|row| row.offset()));
            *matches.entry(group[0].fragment_id()).or_default() |= offsets;
        }
        Ok(())
    };
    for source in &plan.sources {
        visit_parts(context, shards, source, &mut |part| {
            part.visit_rows(&mut add_rows)
        })?;
    }
    matches.into_iter().try_for_each(|(id, offsets)| {
        visit(&Vec::from_iter(
            offsets.iter().map(|offset| RowAddress::new(id, offset)),
        ))
    })
}

/// Returns the rows of [`visit_matches`] in a `shard` without a filter, and possibly deleted ones.
pub(super) fn collect_unfiltered_matches<'a>(
    context: &'a TaskContext<'a>,
    shard: &'a ShardSelection<'a>,
    plan: &TextPlan,
) -> Result<RowSet> {
    let mut rows = RowSet::default();
    for source in &plan.sources {
        visit_parts(context, std::slice::from_ref(shard), source, &mut |part| {
            if !part.is_dense() {
                return part.visit_rows(&mut |addresses| {
                    rows.insert_addresses(addresses);
                    Ok(())
                });
            }
            part.visit_unfiltered_offsets(&mut |id, offsets| rows.insert_offsets(id, offsets))
        })?;
    }
    Ok(rows)
}

/// Counts the rows of [`visit_matches`].
pub(super) fn count_matches<'a>(
    context: &'a TaskContext<'a>,
    shards: &'a [ShardSelection<'a>],
    plan: &TextPlan,
) -> Result<u64> {
    let mut row_count = 0;
    if let [source] = &plan.sources[..] {
        let has_filter = shards.iter().any(|shard| shard.filter.is_some());
        visit_parts(context, shards, source, &mut |part| {
            row_count += part.count_rows(has_filter, &context.cache)?;
            Ok(())
        })?;
    } else {
        visit_matches(context, shards, plan, &mut |rows| {
            row_count += rows.len() as u64;
            Ok(())
        })?;
    }
    Ok(row_count)
}

fn visit_parts<'a>(
    context: &'a TaskContext<'a>,
    shards: &'a [ShardSelection<'a>],
    source: &TextSource,
    visit: &mut dyn FnMut(PartMatches<'_>) -> Result<()>,
) -> Result<()> {
    visit_segments(context, shards, source, &source.request, |segments, _| {
        visit_text_matches(source.request.query(), segments, visit)
    })
}

fn search_shards<'a>(
    context: &'a TaskContext<'a>,
    shards: &'a [ShardSelection<'a>],
    source: &TextSource,
    request: &TextRequest,
    boost: Option<&dyn RowBoost>,
) -> Result<Vec<TextResult>> {
    let mut results = Vec::new();
    visit_segments(context, shards, source, request, |segments, scope| {
        let step = context.start_step();
        let mut result = search_text(request, segments, scope, boost, &context.cache)?;
        let hit_count = result.iterate_hits_mut().count();
        context.finish_step(step, "text_index", || StepCounts::from_rows(hit_count));
        results.push(result);
        Ok(())
    })?;
    Ok(results)
}

/// Passes groups of segments to `visit`. Together they have each row of `shards` that `request` needs.
fn visit_segments<'a>(
    context: &'a TaskContext<'a>,
    shards: &'a [ShardSelection<'a>],
    source: &TextSource,
    request: &TextRequest,
    mut visit: impl FnMut(&[TextSegment<'_>], TextScope<'_>) -> Result<()>,
) -> Result<()> {
    let (snapshot, cache) = (context.snapshot, context.cache.as_dyn());
    let (mut committed, mut replicated_files) = (Vec::new(), &[][..]);
    if let Some(position) = source.index_position {
        for filter in SegmentFilter::create_all(context, shards, position)? {
            let deletions = omits_deleted_rows(&source.kind)
                .then(|| SegmentDeletions::new(context, shards, &source.kind, &filter));
            committed.push((filter, deletions.transpose()?));
        }
        replicated_files = &snapshot.replicated_files[position];
    }
    let definition_key = LocalSegment::compute_definition_key(&source.kind, snapshot.schema());
    let get_key = |fragment: &Fragment| LocalSegment::get_key(definition_key, fragment);
    let (mut built, mut missing) = (Vec::new(), Vec::new());
    for shard in shards {
        for fragment in shard.view.list_uncovered_fragments(source.index_position) {
            if !request.needs_fragment(fragment.id) {
                continue;
            }
            let rows = UncoveredRows {
                shard,
                fragment,
                segment_key: get_key(fragment),
            };
            match cache.find_typed_object(rows.segment_key) {
                Some(segment) => built.push((rows, segment)),
                None => missing.push(rows),
            }
        }
    }
    let count_bytes = |rows: &UncoveredRows<'_>| {
        LocalSegment::estimate_bytes(&source.kind, snapshot.schema(), rows.fragment)
    };
    let build_segment = |&rows: &UncoveredRows<'a>| {
        let segment = cache.get_typed_object(rows.segment_key, |_| {
            LocalSegment::build(&source.kind, rows.fragment, &context.scanned_rows)
        });
        Ok((rows, segment?))
    };
    let groups: Vec<_> = split_by_bytes(&missing, MAX_GROUP_BYTES, count_bytes).collect();
    for index in 0..groups.len().max(1) {
        if let Some(group) = groups.get(index) {
            let step = context.start_step();
            let estimate = |rows: &_| count_bytes(rows) as f64 * BUILD_NANOSECONDS_PER_BYTE;
            let build_chunk =
                |chunk: &[_]| chunk.iter().map(build_segment).collect::<Result<Vec<_>>>();
            built.extend(
                scan_in_parallel(group, context.thread_count, estimate, build_chunk)?
                    .into_iter()
                    .flatten(),
            );
            context.finish_step(step, "text_scan", || StepCounts {
                scanned_row_count: group
                    .iter()
                    .map(|rows| u64::from(rows.fragment.row_count))
                    .sum(),
                ..StepCounts::default()
            });
        }
        let scope = if context.has_all_shards() && groups.len() <= 1 {
            TextScope::WholeVersion
        } else {
            TextScope::Partial { replicated_files }
        };
        let local_contexts = built
            .iter()
            .map(|(_, local): &(_, Arc<_>)| LocalContext { local, job: cache });
        let local_contexts = Vec::from_iter(local_contexts);
        let local_segments = built
            .iter()
            .zip(&local_contexts)
            .map(|((filter, _), context)| TextSegment {
                segment: &context.local.segment,
                filter,
                context,
                is_counted: true,
                deleted_rows: Some(filter),
            });
        let committed_segments = committed.iter().map(|(filter, deletions)| TextSegment {
            segment: &filter.view.segment,
            filter,
            context: cache,
            is_counted: deletions.is_some() || filter.has_first_shard(),
            deleted_rows: deletions.as_ref().map(|it| it as &dyn DeletedRows),
        });
        visit(
            &Vec::from_iter(committed_segments.chain(local_segments)),
            scope,
        )?;
        committed.clear();
        built.clear();
    }
    Ok(())
}
