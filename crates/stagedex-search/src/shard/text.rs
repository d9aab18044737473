//! Text search through an index's segments, and through local segments of the other rows.

use std::ops::RangeInclusive;
use std::sync::Arc;

use roaring::RoaringBitmap;
use stagedex_core::{Fragment, IndexKind, Result, RowAddress, split_by_bytes};
use stagedex_index::{RowFilter, get_deletion_key, scan_in_parallel};
use stagedex_text::{
    DeletedRows, TextRequest, TextResult, TextScope, TextSegment, find_best_sums, search_text,
};

use super::segment_filter::SegmentFilter;
use super::selection::ShardSelection;
use super::task_context::{StepCounts, TaskContext};
use crate::local_segment::{LocalContext, LocalSegment};
use crate::ranking::RepeatedRequest;
use crate::text_plan::{TextPlan, TextSource};
use crate::text_ranking::TextCandidates;

/// Bounds the text whose segments a task builds and holds at once, beyond one fragment.
const MAX_GROUP_BYTES: u64 = 64 << 20;
const BUILD_NANOSECONDS_PER_BYTE: f64 = 10.0;
/// The first `tokenizer_version` whose parts all have exact lengths. The statistics of an earlier index
/// include its deleted rows.
const MIN_EXACT_LENGTH_VERSION: u32 = 3;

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
    repeated_request: Option<&RepeatedRequest>,
) -> Result<TextCandidates> {
    let search_source = |index: usize, request: &TextRequest| {
        search_shards(context, shards, &plan.sources[index], request)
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

fn search_shards<'a>(
    context: &'a TaskContext<'a>,
    shards: &'a [ShardSelection<'a>],
    source: &TextSource,
    request: &TextRequest,
) -> Result<Vec<TextResult>> {
    let (snapshot, cache) = (context.snapshot, context.cache.as_dyn());
    let (mut filters, mut replicated_files) = (Vec::new(), &[][..]);
    if let Some(position) = source.index_position {
        filters = SegmentFilter::create_all(context, shards, position)?;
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
    let mut results = Vec::new();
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
        results.push(search_segments(
            context, source, request, scope, &filters, &built,
        )?);
        filters.clear();
        built.clear();
    }
    Ok(results)
}

fn search_segments(
    context: &TaskContext<'_>,
    source: &TextSource,
    request: &TextRequest,
    scope: TextScope<'_>,
    filters: &[SegmentFilter<'_>],
    local_segments: &[(UncoveredRows<'_>, Arc<LocalSegment>)],
) -> Result<TextResult> {
    let (step, job) = (context.start_step(), context.cache.as_dyn());
    let has_exact_lengths = matches!(source.kind, IndexKind::Text { tokenizer_version, .. }
        if tokenizer_version >= MIN_EXACT_LENGTH_VERSION);
    let committed = filters.iter().map(|filter| TextSegment {
        segment: &filter.view.segment,
        filter,
        context: job,
        is_counted: has_exact_lengths || filter.has_first_shard(),
        deleted_rows: has_exact_lengths.then_some(filter),
    });
    let local_contexts: Vec<_> = local_segments
        .iter()
        .map(|(_, local)| LocalContext { local, job })
        .collect();
    let local = local_segments.iter().zip(&local_contexts);
    let local = local.map(|((filter, local), context)| TextSegment {
        segment: &local.segment,
        filter,
        context,
        is_counted: true,
        deleted_rows: Some(filter),
    });
    let mut result = search_text(
        request,
        &committed.chain(local).collect::<Vec<_>>(),
        scope,
        job,
    )?;
    let hit_count = result.iterate_hits_mut().count();
    context.finish_step(step, "text_index", || StepCounts::from_rows(hit_count));
    Ok(result)
}
