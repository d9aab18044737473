//! BM25 search in two steps: the statistics of the whole version, then the best rows.

use std::sync::Arc;

use futures::future::try_join;
use serde::{Deserialize, Serialize};
use stagedex_core::{FileRef, Result, split_by_bytes};
use stagedex_index::{Hit, RowFilter};
use stagedex_text::{ScoreThreshold, TextExcerpt, TextPart, TextQuery, TextSearch, TextStatistics};

use super::filter::SelectedRows;
use super::ranking::{Order, keep_best_hits};
use crate::cache::Admission;
use crate::cluster::{FilePosition, ShardItem, ShardOperation, ShardResult};
use crate::context::Context;
use crate::local_segment::{LocalSegment, RelativeRows};
use crate::mask::RowMask;
use crate::plan::TextPlan;
use crate::snapshot::IndexView;
use crate::uncovered::{FragmentGroup, UncoveredFragments};

/// Indexing more text than this, about 0.2 s of work, runs in parallel and at low priority.
const MAX_INLINE_BUILD_BYTES: u64 = 8 << 20;

/// A lookup in a part that is not in memory holds about two blocks of the cache.
const LOOKUP_BYTES: u64 = 128 << 10;

/// One step of a text search.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct TextOperation {
    query: TextQuery,
    pub limit: usize,
    /// `None` in the step that collects them.
    statistics: Option<TextStatistics>,
}

impl TextOperation {
    /// Applies the step to `parts`, and adds the outcome to `result`.
    fn apply<'p>(
        &self,
        parts: impl IntoIterator<Item = &'p TextPart>,
        bounds: (&RowMask, &ScoreThreshold),
        result: &mut ShardResult,
    ) -> Result<()> {
        let Some(statistics) = &self.statistics else {
            result.statistics += &TextStatistics::collect(&self.query, parts)?;
            return Ok(());
        };
        let hits = self
            .create_search(statistics, bounds.0, bounds.1)
            .search_parts(parts)?;
        self.add_hits(hits, result);
        Ok(())
    }

    /// Like [`Self::apply`], for in-memory segments.
    fn apply_to_groups(
        &self,
        segments: &[(&FragmentGroup, Arc<LocalSegment>)],
        (mask, threshold): (&RowMask, &ScoreThreshold),
        result: &mut ShardResult,
    ) -> Result<()> {
        let Some(statistics) = &self.statistics else {
            let parts = segments.iter().flat_map(|(_, segment)| &segment.text_parts);
            return self.apply(parts, (mask, threshold), result);
        };
        for (group, segment) in segments {
            let rows = RelativeRows::new(group, mask);
            let search = self.create_search(statistics, &rows, threshold);
            let mut hits = search.search_parts(&segment.text_parts)?;
            rows.translate_hits(&mut hits);
            self.add_hits(hits, result);
        }
        Ok(())
    }

    fn create_search<'a>(
        &'a self,
        statistics: &'a TextStatistics,
        filter: &'a dyn RowFilter,
        threshold: &'a ScoreThreshold,
    ) -> TextSearch<'a> {
        TextSearch {
            query: &self.query,
            statistics,
            limit: self.limit,
            filter,
            threshold,
        }
    }

    fn add_hits(&self, hits: Vec<Hit>, result: &mut ShardResult) {
        result.hits.extend(hits);
        keep_best_hits(&mut result.hits, Order::DescendingValue, self.limit);
    }
}

/// The sources of the text of a version.
#[derive(Default)]
struct TextSources<'a> {
    sharded_files: Vec<ShardItem>,
    local_files: Vec<&'a FileRef>,
    local_segments: Vec<(&'a FragmentGroup, Arc<LocalSegment>)>,
    /// Too many to keep in memory together, so each step may build them again.
    transient_groups: Vec<&'a FragmentGroup>,
}

impl Context<'_> {
    pub(super) async fn search_text(
        &self,
        plan: &TextPlan,
        limit: usize,
        rows: &SelectedRows<'_>,
    ) -> Result<Vec<Hit>> {
        let sources = self.find_text_sources(plan).await?;
        let mut operation = TextOperation {
            query: plan.query.clone(),
            limit,
            statistics: None,
        };
        let first_step = self.run_text_step(plan, &sources, &operation, rows).await?;
        operation.statistics = Some(first_step.statistics);
        let second_step = self.run_text_step(plan, &sources, &operation, rows).await?;
        Ok(second_step.hits)
    }

    /// Whether this node would wait for the store. It tests the file that the warm-up loads last.
    pub(super) fn is_text_cold(&self, plan: &TextPlan) -> bool {
        let view = (plan.coverage.index_position).map(|index| &self.snapshot.indexes[index]);
        let is_cold = |view: &IndexView| {
            let files = view.index.iterate_files();
            !self.node.is_sharded(self.snapshot.index_bytes, u64::MAX)
                && (files.max_by_key(|file| &file.path))
                    .is_some_and(|file| !self.node.cache.is_file_in_memory(file))
        };
        view.is_some_and(is_cold)
    }

    /// Applies `operation` to committed `files` on this node.
    pub fn read_text_files(
        &self,
        files: &[&FileRef],
        operation: &TextOperation,
        bounds: (&RowMask, &ScoreThreshold),
    ) -> Result<ShardResult> {
        let mut result = ShardResult::default();
        let parts = self.open_loaded_files(files, Self::open_text_part)?;
        let loaded = Vec::from_iter(parts.iter().flatten().map(|part| &**part));
        match &operation.statistics {
            None => operation.apply(loaded, bounds, &mut result)?,
            Some(statistics) => {
                let search = operation.create_search(statistics, bounds.0, bounds.1);
                let hits = self.node.share_items(&loaded, |parts| {
                    search.search_parts(
                        parts
                            .copied()
                            .take_while(|_| self.cancellation.check().is_ok()),
                    )
                })?;
                operation.add_hits(hits.concat(), &mut result);
            }
        }
        // This discards the partial result of a cancelled step.
        self.cancellation.check()?;
        let cold = files.iter().zip(&parts).filter(|(_, part)| part.is_none());
        let cold: Vec<_> = cold.map(|(&file, _)| file).collect();
        let part_bytes = (operation.query.count_lookups() as u64 + 1) * LOOKUP_BYTES;
        for files in split_by_bytes(&cold, self.node.get_working_memory_bytes(), |_| part_bytes) {
            let permit = self.reserve_miss_memory(files.len() as u64 * part_bytes)?;
            let source = self.get_files(Admission::Always);
            let excerpts = TextExcerpt::open_all(files, &operation.query, source)?;
            drop(permit);
            self.read_text_excerpts(excerpts, operation, bounds, &mut result)?;
        }
        Ok(result)
    }

    /// Like [`TextOperation::apply`], for parts that are not in memory.
    fn read_text_excerpts(
        &self,
        mut excerpts: Vec<TextExcerpt<'_>>,
        operation: &TextOperation,
        bounds: (&RowMask, &ScoreThreshold),
        result: &mut ShardResult,
    ) -> Result<()> {
        let Some(statistics) = &operation.statistics else {
            result.statistics += &TextStatistics::collect_excerpts(&operation.query, &excerpts)?;
            return Ok(());
        };
        let search = operation.create_search(statistics, bounds.0, bounds.1);
        let sizes: Vec<_> = excerpts
            .iter()
            .map(TextExcerpt::count_missing_bytes)
            .collect();
        for sizes in split_by_bytes(&sizes, self.node.get_working_memory_bytes(), |&size| size) {
            let _permit = self.reserve_miss_memory(sizes.iter().sum())?;
            let batch = excerpts.drain(..sizes.len()).collect();
            let hits = search.search_excerpts(batch, self.get_files(Admission::Always))?;
            operation.add_hits(hits, result);
        }
        Ok(())
    }

    async fn find_text_sources<'p>(&'p self, plan: &'p TextPlan) -> Result<TextSources<'p>> {
        let mut sources = TextSources::default();
        if let Some(position) = plan.coverage.index_position {
            let view = &self.snapshot.indexes[position];
            for segment in &view.segments {
                let files = &view.index.segments[segment.position].segment.files;
                if self
                    .node
                    .is_sharded(self.snapshot.index_bytes, segment.size_bytes)
                {
                    sources
                        .sharded_files
                        .extend((0..files.len() as u32).map(|file| ShardItem::IndexFile {
                            position: FilePosition {
                                index: position as u32,
                                segment: segment.position as u32,
                                file,
                            },
                            probes: None,
                        }));
                } else {
                    sources.local_files.extend(files);
                }
            }
        }
        let uncovered: &UncoveredFragments = &plan.coverage.uncovered;
        let cover = self.wait_for_cover(uncovered).await;
        sources.local_segments = cover.built;
        let build =
            |&group: &&'p FragmentGroup| Ok((group, self.get_local_segment(uncovered, group)?));
        let missing_bytes: u64 = cover.missing.iter().map(|group| group.column_bytes).sum();
        if missing_bytes <= MAX_INLINE_BUILD_BYTES {
            for group in &cover.missing {
                sources.local_segments.push(build(group)?);
            }
        } else if missing_bytes <= self.node.get_working_memory_bytes() {
            sources
                .local_segments
                .extend(self.node.bulk.map(&cover.missing, build)?);
        } else {
            sources.transient_groups = cover.missing;
        }
        Ok(sources)
    }

    async fn run_text_step(
        &self,
        plan: &TextPlan,
        sources: &TextSources<'_>,
        operation: &TextOperation,
        rows: &SelectedRows<'_>,
    ) -> Result<ShardResult> {
        let read_local = async { self.read_local_text(plan, sources, operation, &rows.mask) };
        if sources.sharded_files.is_empty() {
            return read_local.await;
        }
        let rows = SelectedRows {
            mask: rows.mask.clone(),
            filter: rows.filter.filter(|_| operation.statistics.is_some()),
        };
        let step = ShardOperation::Text(operation.clone());
        // The requests go first, so that the local work overlaps their round trip.
        let fan_out = self.fan_out(&rows, step, sources.sharded_files.clone());
        let (shards, mut result) = try_join(fan_out, read_local).await?;
        for shard in shards {
            result.statistics += &shard.statistics;
            operation.add_hits(shard.hits, &mut result);
        }
        Ok(result)
    }

    fn read_local_text(
        &self,
        plan: &TextPlan,
        sources: &TextSources<'_>,
        operation: &TextOperation,
        mask: &RowMask,
    ) -> Result<ShardResult> {
        let bounds = (mask, &ScoreThreshold::default());
        let mut result = self.read_text_files(&sources.local_files, operation, bounds)?;
        operation.apply_to_groups(&sources.local_segments, bounds, &mut result)?;
        let max_bytes = self.node.get_working_memory_bytes();
        for groups in split_by_bytes(&sources.transient_groups, max_bytes, |group| {
            group.column_bytes
        }) {
            let uncovered = &plan.coverage.uncovered;
            let build = |&group: &_| Ok((group, self.get_local_segment(uncovered, group)?));
            self.node.bulk.run(|| {
                let segments = self.node.bulk.map(groups, build)?;
                operation.apply_to_groups(&segments, bounds, &mut result)
            })?;
        }
        Ok(result)
    }
}
